//! One message per machine: a worker that passes requests on to the other workers of its machine.
//!
//! A round of lookups reaches nearly every worker, and a packet between machines costs far more than one within a
//! machine. So a frontend sends the requests that cannot wait to one worker of each machine, and gets all responses in
//! one packet. Those requests are optional, so a gateway that fails costs the frontend only a direct request.

use std::sync::Arc;

use parking_lot::Mutex;
use tidemark_catalog::metadata::{Metadata, NodeStatus, Role};
use tidemark_protocol::peek::{PeekRequest, PeekResponse};
use tidemark_repr::NodeId;
use tidemark_repr::hash::HashMap;
use tidemark_runtime::{Sender, Service, batch_writes};

use crate::cluster::{ClusterView, Routing};
use crate::link::{Link, LinkPool, Route};

/// Returns the gateway of each live worker on another machine than `client`. Different clients use different ones.
pub(super) fn choose_gateways(routing: &Routing, client: NodeId) -> HashMap<NodeId, NodeId> {
    let own_host = routing.metadata.get_node(client).map(|node| node.get_host());
    let mut machines = HashMap::<&str, Vec<NodeId>>::default();
    for worker in routing.metadata.list_nodes(Role::Compute) {
        let is_live = worker.status == NodeStatus::Up && !routing.summary.lagging_nodes.contains_key(&worker.id);
        if is_live && Some(worker.get_host()) != own_host {
            machines.entry(worker.get_host()).or_default().push(worker.id);
        }
    }
    let list_pairs = |workers: Vec<NodeId>| {
        let gateway = workers[client.0 as usize % workers.len()];
        workers.into_iter().map(move |worker| (worker, gateway))
    };
    machines.into_values().flat_map(list_pairs).collect()
}

/// A gateway's connections to the other workers of its machine.
pub struct PeekGateway(LinkPool<Arc<ResponseBatch>>);

impl PeekGateway {
    /// Creates a gateway whose connections do their I/O on the current runtime.
    pub fn new(cluster: &ClusterView) -> Self {
        Self(LinkPool::new(cluster, Service::Peek))
    }

    /// Sends a read to the worker that it names, and adds the response to `batch`.
    pub fn forward_read(&self, metadata: &Metadata, request: &PeekRequest, batch: &Arc<ResponseBatch>) {
        if let PeekRequest::Read { id, node, .. } = *request
            && let Some(link) = self.0.get_link(metadata, node)
        {
            link.open_route(id, batch.clone(), request).ok();
        }
    }
}

/// The responses to the requests of one packet. They are sent together when the last reference is dropped.
pub struct ResponseBatch {
    sender: Sender<PeekResponse>,
    responses: Mutex<Vec<PeekResponse>>,
}

impl ResponseBatch {
    /// Creates an empty batch for the connection of `sender`.
    pub fn new(sender: Sender<PeekResponse>) -> Arc<Self> {
        Arc::new(Self { sender, responses: Mutex::default() })
    }

    /// Adds `response`.
    pub fn push_response(&self, response: PeekResponse) {
        self.responses.lock().push(response);
    }
}

impl Drop for ResponseBatch {
    fn drop(&mut self) {
        batch_writes(|| self.responses.get_mut().iter().try_for_each(|response| self.sender.send(response))).ok();
    }
}

/// A request that was passed on. It gets exactly one response, unless its link fails.
impl Route for Arc<ResponseBatch> {
    type Request = PeekRequest;
    type Response = PeekResponse;
    type Context = ();

    fn dispatch_responses(link: &Link<Self>, responses: impl Iterator<Item = PeekResponse>) {
        for response in responses {
            let batch = link.routes.lock().as_mut().and_then(|routes| routes.remove(&response.id));
            if let Some(batch) = batch {
                batch.push_response(response);
            }
        }
    }

    fn report_disconnect(self, _: u64) {}
}
