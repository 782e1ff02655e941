//! Has a snapshot admitted by the workers of all its sources, and only then chooses its timestamp.
//!
//! # Absence of deadlock
//!
//! A request holds no admission while it waits for a source to hydrate, which may itself need one. It then acquires its
//! workers in ascending order, so it never waits for a worker below one that it holds, and no cycle of waits can form.
//!
//! An admission only orders work. A snapshot is right without one, so a worker that does not answer is left out.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, WeakShared, try_join_all};
use parking_lot::Mutex;
use tidemark_protocol::replica::Refusal;
use tidemark_protocol::stream::{AdmissionRequest, AdmissionResponse};
use tidemark_repr::{NodeId, PartitionId, Timestamp};
use tidemark_runtime::timing::CALL_TIMEOUT;
use tidemark_runtime::{Connection, Service};

use crate::ClusterView;

/// How long a request waits for others with the same sources. They get one timestamp, and so share their scans.
const GATHER_DELAY: Duration = Duration::from_millis(10);

/// The partitions that a snapshot reads on each worker.
pub(super) type Assignment = BTreeMap<NodeId, Vec<PartitionId>>;
type WorkerConnection = Connection<AdmissionRequest, AdmissionResponse>;
type Request = BoxFuture<'static, Result<SnapshotAdmission, MissingSource>>;

/// A worker has not registered a source yet.
#[derive(Clone)]
pub(super) struct MissingSource;

/// The workers admit their next snapshots once all clones are dropped.
#[derive(Clone)]
pub struct SnapshotAdmission {
    /// The published timestamp when the last worker admitted the snapshot.
    pub published: Timestamp,
    /// The first time that all sources have.
    pub min_as_of: Timestamp,
    _connections: Arc<Mutex<Vec<WorkerConnection>>>,
}

/// The requests of one client that are not admitted yet.
#[derive(Default)]
pub(super) struct AdmissionRequests(Mutex<BTreeMap<Assignment, WeakShared<Request>>>);

impl AdmissionRequests {
    /// Starts a request for `assignment`, or joins one that waits.
    pub fn request_admission(
        &self,
        cluster: &ClusterView,
        assignment: Assignment,
    ) -> impl Future<Output = Result<SnapshotAdmission, MissingSource>> + use<> {
        let mut requests = self.0.lock();
        let find_waiting = |request: &WeakShared<Request>| request.upgrade().filter(|request| request.peek().is_none());
        requests.get(&assignment).and_then(find_waiting).unwrap_or_else(|| {
            requests.retain(|_, request| find_waiting(request).is_some());
            let request = acquire_workers(cluster.clone(), assignment.clone()).boxed().shared();
            requests.insert(assignment, request.downgrade().expect("the request has not been polled"));
            request
        })
    }
}

async fn acquire_workers(cluster: ClusterView, assignment: Assignment) -> Result<SnapshotAdmission, MissingSource> {
    tokio::time::sleep(GATHER_DELAY).await;
    let preparations = assignment.into_iter().map(|(node, partitions)| prepare_worker(&cluster, node, partitions));
    let (mut connections, mut min_as_of) = (Vec::new(), 0);
    for (sender, mut receiver) in try_join_all(preparations).await?.into_iter().flatten() {
        sender.send(&AdmissionRequest::Acquire).ok();
        if let Ok(Ok(as_of)) = receiver.receive().await {
            min_as_of = as_of.max(min_as_of);
            connections.push((sender, receiver));
        }
    }
    let published = cluster.get_published_timestamp();
    Ok(SnapshotAdmission { published, min_as_of, _connections: Arc::new(Mutex::new(connections)) })
}

/// Waits until `node` has hydrated `partitions`. Returns `None` if it is unreachable or one of them has failed.
async fn prepare_worker(
    cluster: &ClusterView,
    node: NodeId,
    partitions: Vec<PartitionId>,
) -> Result<Option<WorkerConnection>, MissingSource> {
    let Some(address) = cluster.get_metadata().get_node(node).map(|node| node.address.clone()) else { return Ok(None) };
    let connection = tokio::time::timeout(CALL_TIMEOUT, cluster.network.connect(&address, Service::SnapshotAdmission));
    let Ok(Ok::<WorkerConnection, _>((sender, mut receiver))) = connection.await else { return Ok(None) };
    sender.send(&AdmissionRequest::Prepare(partitions)).ok();
    match receiver.receive().await {
        Ok(Ok(_)) => Ok(Some((sender, receiver))),
        Ok(Err(Refusal::Unavailable)) => Err(MissingSource),
        _ => Ok(None),
    }
}
