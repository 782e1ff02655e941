//! The per-node owner of all groups.
//!
//! The groups run on a runtime of their own, so that a backlog of the node's other tasks cannot
//! delay heartbeats and cause an election.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::io;
use std::sync::Arc;

use futures::FutureExt;
use parking_lot::Mutex;
use tidemark_repr::NodeId;
use tidemark_runtime::task::{Handle, Runtime};
use tidemark_runtime::timing::BACKGROUND_INTERVAL;
use tidemark_runtime::{Network, Service, Superseded, serve_requests};
use tokio::runtime::Builder;
use tokio::sync::watch;

use crate::budget::enforce_budgets;
use crate::clock::{self, RoundTrips};
use crate::closed_reports::ClosedReports;
use crate::disk_space::DiskSpace;
use crate::rejoin::Report;
use crate::replica::Replica;
use crate::supervisor::supervise_replica;
use crate::transport::{Envelope, Request, Response, Transport};
use crate::{Error, Group, GroupConfig, GroupId, IncarnationSource, Incarnations, Result};

/// One commit passes through about ten small tasks. With a second thread, most hops between them wake
/// that thread, which costs more than the task (journal/decisions/log-throughput.md).
const WORKER_THREAD_COUNT: usize = 1;

/// Returns the current RPC address of a node. It is called for every request, so it must be cheap.
pub type AddressResolver = Arc<dyn Fn(NodeId) -> Option<String> + Send + Sync>;

/// The parameters of [`RaftHost::start`].
pub struct HostConfig {
    /// This node.
    pub node_id: NodeId,
    /// Orders the processes of this node and of its peers.
    pub incarnations: IncarnationSource,
    /// Written into every file. A replica refuses the files of another deployment.
    pub deployment_id: String,
    /// The node's port.
    pub network: Network,
    /// Maps peers to addresses.
    pub resolve_address: AddressResolver,
}

/// Runs the groups of one node. Clones share the host, and it stops when the last clone and the last
/// [`Group`] are dropped.
#[derive(Clone)]
pub struct RaftHost(Arc<HostState>);

pub(crate) type Replicas = Arc<Mutex<HashMap<GroupId, Arc<Replica>>>>;

type SharedClosedReports = Arc<Mutex<ClosedReports>>;

struct HostState {
    node_id: NodeId,
    deployment_id: String,
    transport: Arc<Transport>,
    replicas: Replicas,
    closed_reports: SharedClosedReports,
    disk_space: Arc<DiskSpace>,
    runtime: Runtime,
}

impl Drop for HostState {
    fn drop(&mut self) {
        for (_, replica) in self.replicas.lock().drain() {
            replica.is_closing.set(()).ok();
            replica.wal.close();
            replica.raft.send_replace(None);
        }
    }
}

impl RaftHost {
    /// Starts serving Raft requests.
    pub fn start(config: HostConfig) -> Result<Self> {
        let HostConfig { node_id, incarnations, deployment_id, network, resolve_address } = config;
        let runtime = Runtime::start(
            Builder::new_multi_thread().worker_threads(WORKER_THREAD_COUNT).thread_name("raft").enable_all(),
        )?;
        let replicas = Replicas::default();
        let transport = Arc::new(Transport::new(node_id, incarnations, &network, resolve_address));
        let closed_reports = SharedClosedReports::default();
        let shared = (transport.clone(), replicas.clone(), closed_reports.clone());
        let handler = move |envelope: Envelope| {
            let (transport, replicas, closed_reports) = shared.clone();
            let is_append = matches!(envelope.request, Request::Append(_) | Request::AppendNext(_));
            let mut reply = Box::pin(async move {
                transport
                    .answer_envelope(envelope, |envelope| {
                        dispatch_request(replicas, closed_reports, &transport, envelope)
                    })
                    .await
            });
            // Tasks start in any order. The first poll queues an append in Raft, so it happens here, in the order of arrival.
            let early_reply = if is_append { tokio::task::unconstrained(&mut reply).now_or_never() } else { None };
            async move {
                match early_reply {
                    Some(reply) => reply,
                    None => reply.await,
                }
            }
        };
        runtime.spawn(serve_requests(&network, Service::Raft, handler));
        runtime.spawn(probe_voters(node_id, transport.clone(), replicas.clone()));
        runtime.spawn(adapt_clock(node_id, transport.clone(), replicas.clone()));
        let disk_space = Arc::<DiskSpace>::default();
        runtime.spawn(enforce_budgets(replicas.clone(), disk_space.clone()));
        Ok(Self(Arc::new(HostState {
            node_id,
            deployment_id,
            transport,
            replicas,
            closed_reports,
            disk_space,
            runtime,
        })))
    }

    /// Waits until a peer knows a later process of this node. The peers refuse this one from then on.
    pub async fn wait_until_superseded(&self) -> Superseded {
        self.0.transport.incarnations.is_superseded.wait().await;
        Superseded
    }

    /// Watches the incarnations that this host accepts.
    pub fn watch_incarnations(&self) -> watch::Receiver<Incarnations> {
        self.0.transport.incarnations.watch_current()
    }

    /// Opens the local replica of a group. It returns once the files are read; the replica rejoins
    /// its peers in the background.
    pub async fn open_group(&self, config: GroupConfig) -> Result<Group> {
        let host = self.clone();
        let opening = self.0.runtime.spawn_blocking(move || host.start_replica(config));
        opening.await.map_err(|_| Error::Closed)?
    }

    /// Sets whether an error keeps the replica of `group` closed. The host then tells a rejoining peer what that replica may
    /// hold, so that the peer waits for the repair only if no other member has those entries.
    pub fn set_group_failed(&self, group: GroupId, has_failed: bool) {
        self.0.closed_reports.lock().set_failed(group, has_failed);
    }

    fn start_replica(&self, config: GroupConfig) -> Result<Group> {
        let HostState { node_id, deployment_id, transport, replicas, closed_reports, disk_space, runtime } = &*self.0;
        let (id, directory, known_committed) = (config.id, config.directory.clone(), config.known_committed);
        remove_closed_replicas(replicas, closed_reports);
        let is_open = replicas.lock().contains_key(&id);
        let replica = if is_open {
            Err(io::Error::other("the group is already open"))
        } else {
            Replica::open(config, *node_id, deployment_id, transport.clone(), disk_space.clone())
                .inspect_err(|_| closed_reports.lock().record_failed_opening(id, known_committed))
        };
        let replica = Arc::new(replica.map_err(|error| {
            io::Error::new(error.kind(), format!("cannot open {id} in {}: {error}", directory.display()))
        })?);
        closed_reports.lock().record_opening(id);
        replicas.lock().insert(id, replica.clone());
        let (supervised, replicas, closed_reports) = (replica.clone(), replicas.clone(), closed_reports.clone());
        runtime.spawn(async move {
            supervise_replica(supervised).await;
            remove_closed_replicas(&replicas, &closed_reports);
        });
        Ok(Group::new(self.clone(), replica))
    }

    /// Returns the runtime on which all connections between replicas are created.
    pub(crate) fn get_runtime(&self) -> &Handle {
        &self.0.runtime
    }
}

/// Replaces each replica that has released its directory with its last report.
fn remove_closed_replicas(replicas: &Replicas, closed_reports: &SharedClosedReports) {
    for (group, replica) in replicas.lock().extract_if(|_, replica| replica.is_closed.initialized()) {
        closed_reports.lock().record_closing(group, replica.build_report());
    }
}

/// Keeps track of which other voters of the open groups accept connections.
async fn probe_voters(node_id: NodeId, transport: Arc<Transport>, replicas: Replicas) {
    let mut interval = tokio::time::interval(BACKGROUND_INTERVAL);
    interval.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    loop {
        interval.tick().await;
        let mut peers: BTreeSet<_> =
            replicas.lock().values().flat_map(|replica| replica.status.borrow().voters.clone()).collect();
        peers.remove(&node_id);
        let probes = peers.into_iter().map(async |peer| (peer, transport.probe_peer(peer).await));
        let probes = futures::future::join_all(probes).await;
        let mut reachability = transport.reachability.lock();
        reachability.record_probes(&probes);
        let unreachable_count = probes.iter().filter(|(peer, _)| !reachability.is_reachable(*peer)).count();
        metrics::gauge!("tidemark_raft_unreachable_peers").set(unreachable_count as f64);
    }
}

/// Keeps the timers of all groups in proportion to the round trips to their members.
async fn adapt_clock(node_id: NodeId, transport: Arc<Transport>, replicas: Replicas) {
    let mut round_trips = RoundTrips::default();
    loop {
        tokio::time::sleep(BACKGROUND_INTERVAL).await;
        let list_members = |replica: &Arc<Replica>| (replica.id, replica.members.lock().list_nodes().collect());
        let groups: BTreeMap<GroupId, Vec<NodeId>> = replicas.lock().values().map(list_members).collect();
        let mut peers: BTreeMap<_, _> =
            groups.iter().flat_map(|(group, members)| members.iter().map(|member| (*member, *group))).collect();
        peers.remove(&node_id);
        let pings =
            peers.into_iter().map(async |(peer, group)| Some((peer, transport.measure_round_trip(peer, group).await?)));
        round_trips.record_samples(futures::future::join_all(pings).await.into_iter().flatten());
        let longest = groups.values().map(|members| round_trips.compute_majority_round_trip(members)).max();
        clock::set_round_trip(longest.unwrap_or_default());
        for replica in replicas.lock().values() {
            replica.liveness.lock().set_min_timeout(replica.get_election_timeout());
        }
    }
}

async fn dispatch_request(
    replicas: Replicas,
    closed_reports: SharedClosedReports,
    transport: &Transport,
    envelope: Envelope,
) -> Result<Response, String> {
    let Envelope { sender, group, request, .. } = envelope;
    let replica = replicas.lock().get(&group).cloned();
    let replica = replica.filter(|replica| !replica.is_closing.initialized());
    if replica.is_none()
        && matches!(request, Request::Announce | Request::GetReport)
        && let Some(report) = closed_reports.lock().find_report(group)
    {
        let incarnations = transport.incarnations.watch_current().borrow().clone();
        return Ok(Response::Report(Report { incarnations, ..report }));
    }
    let replica = replica.ok_or_else(|| format!("it has no open replica of {group}"))?;
    replica.handle_request(sender, request).await.map_err(|error| format!("{error:#}"))
}
