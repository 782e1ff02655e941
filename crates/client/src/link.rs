//! Client connections that many callers share, one per worker and service.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use tidemark_catalog::metadata::{Metadata, NodeDescriptor};
use tidemark_repr::hash::HashMap;
use tidemark_repr::{NodeId, PartitionId, Timestamp};
use tidemark_runtime::task::Handle;
use tidemark_runtime::timing::RETRY_INTERVAL;
use tidemark_runtime::{Frame, Message, Network, RpcError, Sender, Service};
use tokio::time::Instant;

use crate::cluster::{ClusterView, Routing, is_node_down};

/// A worker that lost a race against another replica is avoided for at least this long.
const PENALTY_DURATION: Duration = Duration::from_millis(500);

/// The client-side state of one request or stream, which receives the responses that name its id.
pub(crate) trait Route: Sized + Send + 'static {
    type Request: Message;
    type Response: Message;
    /// What all links of a pool share.
    type Context: Clone + Default + Send + Sync;

    /// Receives all messages that one read from the socket has completed, in order.
    fn dispatch_responses(link: &Link<Self>, responses: impl Iterator<Item = Self::Response>);

    /// Called once if the link fails while the route is registered under `id`.
    fn report_disconnect(self, id: u64);
}

enum Transport<Request> {
    Connecting(Vec<Frame<Request>>),
    Open(Sender<Request>),
    Closed,
}

/// One connection attempt to one incarnation of a worker.
pub(crate) struct Link<R: Route> {
    pub node: NodeId,
    pub context: R::Context,
    incarnation: u64,
    created_at: Instant,
    transport: RwLock<Transport<R::Request>>,
    /// `None` once the link has failed.
    pub routes: Mutex<Option<HashMap<u64, R>>>,
    is_closed: AtomicBool,
    /// Set by a failure or a penalty, and cleared by a handshake or a response.
    is_unresponsive: AtomicBool,
    is_tunneled: AtomicBool,
    has_connected: AtomicBool,
    /// Milliseconds after `created_at`; zero if there is no penalty.
    penalty_end_ms: AtomicU64,
    response_count: AtomicU64,
}

impl<R: Route> Link<R> {
    /// Registers `route` and sends `request`. Returns the route if the link has already failed.
    pub fn open_route(&self, id: u64, route: R, request: &R::Request) -> Result<(), R> {
        match self.routes.lock().as_mut() {
            Some(routes) => routes.insert(id, route),
            None => return Err(route),
        };
        self.send(request);
        Ok(())
    }

    /// Unregisters the route `id`, and returns whether it was registered.
    pub fn close_route(&self, id: u64) -> bool {
        let route = self.routes.lock().as_mut().and_then(|routes| routes.remove(&id));
        route.is_some()
    }

    /// Queues `request`. A failure surfaces as the disconnection of all routes.
    pub fn send(&self, request: &R::Request) {
        if let Transport::Open(sender) = &*self.transport.read() {
            return drop(sender.send(request));
        }
        match &mut *self.transport.write() {
            Transport::Connecting(backlog) => backlog.extend(Frame::encode(request)),
            Transport::Open(sender) => drop(sender.send(request)),
            Transport::Closed => {}
        }
    }

    /// Returns the node and its incarnation, if the link has been connected, so that requests may have reached that process.
    pub fn get_connected_process(&self) -> Option<(NodeId, u64)> {
        self.has_connected.load(Ordering::Relaxed).then_some((self.node, self.incarnation))
    }

    /// Returns a number that changes whenever a response arrives.
    pub fn get_response_count(&self) -> u64 {
        self.response_count.load(Ordering::Relaxed)
    }

    /// Makes other replicas preferred for a while, and until the next response.
    pub fn apply_penalty(&self) {
        self.apply_timed_penalty();
        self.is_unresponsive.store(true, Ordering::Relaxed);
    }

    /// Makes other replicas preferred for a while.
    pub fn apply_timed_penalty(&self) {
        let end = self.created_at.elapsed() + PENALTY_DURATION;
        self.penalty_end_ms.store(end.as_millis() as u64, Ordering::Relaxed);
    }

    pub fn is_suspect(&self) -> bool {
        let penalty_end_ms = self.penalty_end_ms.load(Ordering::Relaxed);
        if penalty_end_ms != 0 && self.created_at.elapsed() >= Duration::from_millis(penalty_end_ms) {
            self.penalty_end_ms.store(0, Ordering::Relaxed);
        }
        penalty_end_ms != 0 || self.is_unresponsive.load(Ordering::Relaxed)
    }

    fn needs_replacement(&self, node: &NodeDescriptor) -> bool {
        self.incarnation < node.incarnation
            || self.is_closed.load(Ordering::Relaxed) && self.created_at.elapsed() >= RETRY_INTERVAL
    }

    async fn receive_responses(&self, network: Network, address: String, service: Service) -> Result<(), RpcError> {
        let (sender, mut receiver) = network.connect::<R::Request, R::Response>(&address, service).await?;
        self.is_tunneled.store(network.is_unreachable(&address), Ordering::Relaxed);
        self.has_connected.store(true, Ordering::Relaxed);
        drop(network);
        {
            let mut transport = self.transport.write();
            let Transport::Connecting(backlog) = &*transport else { return Ok(()) };
            backlog.iter().try_for_each(|frame| sender.send_frame(frame))?;
            *transport = Transport::Open(sender);
        }
        loop {
            if self.is_unresponsive.load(Ordering::Relaxed) {
                self.is_unresponsive.store(false, Ordering::Relaxed);
            }
            let first = receiver.receive().await?;
            // An error is final, so the next call of `receive` returns it.
            let buffered = std::iter::from_fn(|| receiver.try_receive().ok().flatten());
            R::dispatch_responses(self, std::iter::once(first).chain(buffered));
            self.response_count.fetch_add(1, Ordering::Relaxed);
        }
    }

    fn close(&self) {
        if let Transport::Open(sender) = std::mem::replace(&mut *self.transport.write(), Transport::Closed) {
            sender.close();
        }
        self.is_unresponsive.store(true, Ordering::Relaxed);
        self.is_closed.store(true, Ordering::Relaxed);
        let routes = self.routes.lock().take();
        for (id, route) in routes.into_iter().flatten() {
            route.report_disconnect(id);
        }
    }
}

/// How promising a replica is; lower is better.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ReplicaRank {
    is_down: bool,
    /// How far the replica is known to be from completing the timestamp.
    lag_ms: u64,
    is_suspect: bool,
    is_tunneled: bool,
    /// A retiring replica stops receiving entries once its replacement is a voter.
    is_retiring: bool,
    is_in_other_lane: bool,
    /// Spreads clients and partitions over equally good replicas.
    rotation: usize,
}

impl ReplicaRank {
    fn is_healthy(&self) -> bool {
        !self.is_down && self.lag_ms == 0 && !self.is_suspect && !self.is_tunneled
    }

    /// Returns whether the replica is healthy and in another lane than `best`.
    pub fn is_alternative_to(&self, best: &Self) -> bool {
        self.is_healthy() && self.is_in_other_lane != best.is_in_other_lane
    }

    /// Returns whether a stream that makes progress on `current` should move to this replica.
    pub fn is_clearly_better(&self, current: &Self) -> bool {
        // Two replicas that lag alike must not take turns.
        let lags_less = !self.is_down && !self.is_suspect && self.lag_ms < current.lag_ms / 2;
        lags_less || self.is_healthy() && !self.is_retiring && current.is_in_other_lane && !self.is_in_other_lane
    }
}

/// The links of one service.
pub(crate) struct LinkPool<R: Route> {
    pub context: R::Context,
    node_id: NodeId,
    network: Network,
    service: Service,
    runtime: Handle,
    links: RwLock<HashMap<NodeId, Arc<Link<R>>>>,
}

impl<R: Route> LinkPool<R> {
    /// The links do their I/O on the current runtime.
    pub fn new(cluster: &ClusterView, service: Service) -> Self {
        let network = cluster.network.clone();
        Self {
            context: R::Context::default(),
            node_id: cluster.node_id,
            network,
            service,
            runtime: Handle::current(),
            links: RwLock::default(),
        }
    }

    /// Returns the link to `node`, and dials if there is none or it has failed.
    pub fn get_link(&self, metadata: &Metadata, node: NodeId) -> Option<Arc<Link<R>>> {
        let node = metadata.get_node(node)?;
        let find_current = |links: &HashMap<NodeId, Arc<Link<R>>>| {
            links.get(&node.id).filter(|link| !link.needs_replacement(node)).cloned()
        };
        if let Some(link) = find_current(&self.links.read()) {
            return Some(link);
        }
        let mut links = self.links.write();
        Some(find_current(&links).unwrap_or_else(|| {
            let link = self.dial_node(node, links.contains_key(&node.id));
            if let Some(replaced) = links.insert(node.id, link.clone()) {
                // Routes are notified under no lock of the caller.
                self.runtime.spawn(async move { replaced.close() });
            }
            link
        }))
    }

    fn dial_node(&self, node: &NodeDescriptor, has_failed: bool) -> Arc<Link<R>> {
        let link = Arc::new(Link {
            node: node.id,
            context: self.context.clone(),
            incarnation: node.incarnation,
            created_at: Instant::now(),
            transport: RwLock::new(Transport::Connecting(Vec::new())),
            routes: Mutex::new(Some(HashMap::default())),
            is_closed: AtomicBool::new(false),
            is_unresponsive: AtomicBool::new(has_failed),
            is_tunneled: AtomicBool::new(false),
            has_connected: AtomicBool::new(false),
            penalty_end_ms: AtomicU64::new(0),
            response_count: AtomicU64::new(0),
        });
        let (task_link, network, address, service) =
            (link.clone(), self.network.clone(), node.address.clone(), self.service);
        self.runtime.spawn(async move {
            if let Err(error) = task_link.receive_responses(network, address, service).await {
                tracing::debug!(node = %task_link.node, ?service, %error, "the link failed");
            }
            task_link.close();
        });
        link
    }

    /// Ranks each replica of `partition` for a read at `timestamp`.
    pub fn rank_replicas<'a>(
        &'a self,
        Routing { metadata, summary, lane, .. }: &'a Routing,
        partition: PartitionId,
        timestamp: Timestamp,
    ) -> impl Iterator<Item = (ReplicaRank, NodeId)> + 'a {
        let replicas = metadata.get_replicas(partition);
        // A client reads all tables of a log from one replica, which then sends it one packet per cut.
        let group = metadata.get_log(partition).map_or(partition.collection.0, |log| log.0);
        let offset = group as usize + self.node_id.0 as usize;
        metadata.list_readable_replicas(partition).enumerate().map(move |(position, node)| {
            let upper = summary.get_lagging_upper(partition, node).unwrap_or(Timestamp::MAX);
            let link = self.get_link(metadata, node);
            let rank = ReplicaRank {
                is_down: is_node_down(metadata, node),
                lag_ms: timestamp.saturating_add(1).saturating_sub(upper),
                is_suspect: link.as_ref().is_none_or(|link| link.is_suspect()),
                is_tunneled: link.is_some_and(|link| link.is_tunneled.load(Ordering::Relaxed)),
                is_retiring: position >= replicas.len(),
                is_in_other_lane: lane.is_some() && metadata.get_lane(node) != *lane,
                rotation: (position + offset) % replicas.len(),
            };
            (rank, node)
        })
    }
}

impl<R: Route> Drop for LinkPool<R> {
    fn drop(&mut self) {
        self.links.get_mut().values().for_each(|link| link.close());
    }
}
