//! The worker's side: a registry of partitions, and the services that read them.

mod budget;
mod maintenance;
mod replica;

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use arc_swap::ArcSwap;
use parking_lot::Mutex;
use tidemark_client::ControlClient;
use tidemark_protocol::control::Report;
use tidemark_protocol::replica::Refusal;
use tidemark_repr::hash::HashMap;
use tidemark_repr::{CollectionId, PartitionId, SqlError, Timestamp, UpdateBatch, WorkingSet};
use tidemark_runtime::pool::AdmissionQueue;
use tidemark_runtime::task::JoinSet;
use tidemark_runtime::{Connection, Listener, Message, Sender, Service, batch_writes, serve_requests};
use tidemark_store::{Change, Changes, Partition, Scan, Selection};
use tokio::sync::{Notify, Semaphore, watch};

pub(crate) use replica::{Replica, StreamHold};

use tidemark_client::ClusterView;
use tidemark_protocol::replica::PartitionStatus;
use tidemark_protocol::stream::StreamResponse;

use crate::{peek, stream};

/// A request for an unknown partition waits this long for it, because a client can learn of a
/// placement before its worker does.
const REGISTRATION_TIMEOUT: Duration = Duration::from_secs(1);

/// The limits of a [`PartitionHost`].
#[derive(Clone, Debug, clap::Args)]
pub struct HostConfig {
    /// Bytes of history that a worker keeps in memory. Past it, the oldest holds are revoked, and
    /// RETAIN HISTORY throttles writes.
    #[arg(long, env = "TIDEMARK_HISTORY_BUDGET_BYTES", default_value_t = Self::default().history_budget_bytes)]
    pub history_budget_bytes: usize,
    /// Peeks that may wait for a timestamp or for a scan thread on a worker. Further ones fail.
    #[arg(long, default_value_t = Self::default().max_parked_peeks)]
    pub max_parked_peeks: usize,
    /// The scans for large snapshots of views and subscriptions that a worker runs at a time.
    #[arg(long, default_value_t = Self::default().scan_threads)]
    pub scan_threads: usize,
}

impl Default for HostConfig {
    fn default() -> Self {
        let core_count = tidemark_runtime::thread::get_core_count();
        Self { history_budget_bytes: 2 << 30, max_parked_peeks: 1 << 17, scan_threads: (core_count / 2).clamp(1, 4) }
    }
}

/// The state that the services and the maintenance thread share.
pub(crate) struct HostState {
    pub cluster: ClusterView,
    pub config: HostConfig,
    pub replicas: ArcSwap<HashMap<PartitionId, Arc<Replica>>>,
    /// Admits the scans of large snapshots.
    pub snapshot_admissions: AdmissionQueue,
    pub parking_slots: Arc<Semaphore>,
    /// The stream connections whose writes wait for [`PartitionHost::flush_streams`] or for their delay.
    pub delayed_connections: Mutex<Vec<Weak<Sender<StreamResponse>>>>,
    /// Why a partition that is placed here is not registered, for as long as the error is referenced.
    failures: Mutex<HashMap<PartitionId, Weak<SqlError>>>,
    has_registered: Notify,
    /// The history that the budget cannot revoke, as of the last maintenance round.
    retained_bytes: AtomicUsize,
    throttles: watch::Sender<Vec<CollectionId>>,
}

impl HostState {
    pub async fn wait_for_replica(&self, partition: PartitionId) -> Result<Arc<Replica>, Refusal> {
        let registration = async {
            loop {
                let has_registered = self.has_registered.notified();
                if let Some(replica) = self.replicas.load().get(&partition) {
                    return Ok(replica.clone());
                }
                if let Some(error) = self.failures.lock().get(&partition).and_then(Weak::upgrade) {
                    return Err(Refusal::Failed(SqlError::clone(&error)));
                }
                has_registered.await;
            }
        };
        tokio::time::timeout(REGISTRATION_TIMEOUT, registration).await.unwrap_or(Err(Refusal::Unavailable))
    }

    /// Starts reading `selection` of `replica` at `timestamp`, wherever its history is.
    pub async fn open_scan(
        self: &Arc<Self>,
        replica: &Replica,
        timestamp: Timestamp,
        selection: Selection,
    ) -> Result<Scan, Refusal> {
        replica.start_scan(timestamp, selection)
    }

    /// Like [`Partition::get_changes`], wherever the history of `replica` is.
    pub async fn read_changes(
        self: &Arc<Self>,
        replica: &Replica,
        after: Timestamp,
        limit_bytes: usize,
    ) -> Result<Changes, Refusal> {
        replica.read_store(|store| store.get_changes(after, limit_bytes))
    }

    fn list_statuses(&self) -> Vec<PartitionStatus> {
        self.replicas.load().values().map(|replica| replica.get_status(self.cluster.node_id)).collect()
    }
}

/// Serves peeks, update streams and introspection for the partitions of one worker. It also builds
/// the catalog's indexes, compacts, and enforces the history budget.
///
/// The services stop when the last clone is dropped.
#[derive(Clone)]
pub struct PartitionHost {
    state: Arc<HostState>,
    _services: Arc<JoinSet<()>>,
}

impl PartitionHost {
    /// Starts the services on the current runtime.
    pub fn start(cluster: impl Into<ClusterView>, config: HostConfig) -> anyhow::Result<Self> {
        anyhow::ensure!(config.scan_threads > 0, "--scan-threads must be at least 1");
        let state = Arc::new(HostState {
            cluster: cluster.into(),
            replicas: ArcSwap::default(),
            snapshot_admissions: AdmissionQueue::new(config.scan_threads),
            parking_slots: Arc::new(Semaphore::new(config.max_parked_peeks.min(Semaphore::MAX_PERMITS))),
            delayed_connections: Mutex::default(),
            failures: Mutex::default(),
            has_registered: Notify::new(),
            retained_bytes: AtomicUsize::new(0),
            throttles: watch::Sender::default(),
            config,
        });
        maintenance::start_thread(Arc::downgrade(&state))?;
        let network = &state.cluster.network;
        let mut services = JoinSet::new();
        for service in [Service::Peek, Service::Scan] {
            services.spawn(accept_connections(network.listen(service), state.clone(), peek::serve_connection));
        }
        services.spawn(accept_connections(network.listen(Service::Stream), state.clone(), stream::serve_connection));
        let introspected = state.clone();
        services.spawn(serve_requests(network, Service::Introspection, move |(): ()| {
            std::future::ready(introspected.list_statuses())
        }));
        Ok(Self { state, _services: Arc::new(services) })
    }

    /// Registers an empty partition with `since = upper = as_of`. Reads wait until it has advanced.
    pub fn create_partition(&self, id: PartitionId, key_columns: Vec<usize>, as_of: Timestamp) -> HostedPartition {
        self.register_partition(id, Arc::new(Partition::new(key_columns, as_of)))
    }

    /// Serves `store` as `id`, replacing an earlier registration. From now on its upper must advance
    /// only through [`HostedPartition::advance_upper`].
    pub fn register_partition(&self, id: PartitionId, store: Arc<Partition>) -> HostedPartition {
        self.register_replica(Replica::new(id, store))
    }

    /// Like [`PartitionHost::create_partition`], with [`HostedPartition::set_restoring_history`] set
    /// before any request can see the partition.
    pub fn create_restoring_partition(
        &self,
        id: PartitionId,
        key_columns: Vec<usize>,
        as_of: Timestamp,
    ) -> HostedPartition {
        let replica = Replica::new(id, Arc::new(Partition::new(key_columns, as_of)));
        replica.is_restoring_history.store(true, Ordering::SeqCst);
        self.register_replica(replica)
    }

    fn register_replica(&self, replica: Replica) -> HostedPartition {
        let (id, replica) = (replica.id, Arc::new(replica));
        replica.update_indexes(&self.state.cluster.get_metadata().catalog);
        let previous = self.state.replicas.rcu(|replicas| {
            let mut replicas = HashMap::clone(replicas);
            replicas.insert(id, replica.clone());
            replicas
        });
        if let Some(replaced) = previous.get(&id) {
            replaced.retire();
        }
        self.state.has_registered.notify_waiters();
        HostedPartition { host: self.state.clone(), replica }
    }

    /// Refuses requests for the unregistered partition `id` with `error`, until `error` is dropped. A
    /// client reports it once no other replica can serve the request.
    pub fn record_failure(&self, id: PartitionId, error: &Arc<SqlError>) {
        let mut failures = self.state.failures.lock();
        failures.retain(|_, error| error.strong_count() > 0);
        failures.insert(id, Arc::downgrade(error));
        self.state.has_registered.notify_waiters();
    }

    /// Returns the collections whose retained history exceeds the budget.
    pub fn list_throttles(&self) -> Vec<CollectionId> {
        self.state.throttles.borrow().clone()
    }

    /// Reports [`PartitionHost::list_throttles`] and its changes to the coordinator, until the host stops.
    pub fn report_throttles(&self, control: ControlClient) -> impl Future<Output = ()> + use<> {
        let mut throttles = self.state.throttles.subscribe();
        throttles.mark_changed();
        async move {
            while throttles.changed().await.is_ok() {
                let collections = throttles.borrow_and_update().clone();
                control.send_report(Report::Throttles(collections));
            }
        }
    }

    /// Returns how much history a rebuilt view may restore.
    pub fn get_restorable_bytes(&self) -> usize {
        let retained_bytes = self.state.retained_bytes.load(Ordering::Relaxed);
        budget::compute_restorable_bytes(self.state.config.history_budget_bytes, retained_bytes)
    }

    /// Ends the write delay of the streams. Call it before reporting an upper, so that their consumers have
    /// a timestamp when it is published.
    pub fn flush_streams(&self) {
        let mut connections = self.state.delayed_connections.lock();
        batch_writes(move || connections.retain(|sender| sender.upgrade().inspect(|sender| sender.flush()).is_some()));
    }

    /// Returns the state of every registered partition.
    pub fn list_statuses(&self) -> Vec<PartitionStatus> {
        self.state.list_statuses()
    }
}

async fn accept_connections<Out: Message, In: Message, Serve: Future<Output = ()> + Send + 'static>(
    mut listener: Listener<Out, In>,
    host: Arc<HostState>,
    serve_connection: fn(Arc<HostState>, Connection<Out, In>) -> Serve,
) {
    let mut connections = JoinSet::new();
    while let Some(connection) = listener.accept().await {
        while connections.try_join_next().is_some() {}
        connections.spawn(serve_connection(host.clone(), connection));
    }
}

/// The writer's handle to a registered partition. Dropping it unregisters the partition, and sends
/// its parked peeks and its streams to other replicas.
pub struct HostedPartition {
    host: Arc<HostState>,
    replica: Arc<Replica>,
}

impl HostedPartition {
    /// Returns the store.
    pub fn get_store(&self) -> &Arc<Partition> {
        &self.replica.store
    }

    /// See [`Partition::append`].
    pub fn append(&self, batch: UpdateBatch) {
        self.replica.store.append(batch);
    }

    /// See [`Partition::apply_upserts`].
    pub fn apply_upserts<'a>(&self, timestamp: Timestamp, changes: impl IntoIterator<Item = Change<'a>>) {
        self.replica.store.apply_upserts(timestamp, changes);
    }

    /// Declares the times below `upper` complete, wakes the parked peeks, and evaluates and sends the
    /// new updates for every stream on the calling thread. Advance several partitions inside one
    /// [`batch_writes`] to share the system calls.
    pub fn advance_upper(&self, upper: Timestamp) {
        batch_writes(|| self.replica.advance_upper(upper));
    }

    /// Adds the memory that [`HostedPartition::advance_upper`] uses to `working_set`.
    pub fn list_working_set(&self, working_set: &mut WorkingSet) {
        working_set.add_value(self);
        self.replica.list_working_set(working_set);
    }

    /// Waits while the partition's history is so far above the budget that it must not change. That
    /// happens only to views that change without writes.
    pub async fn wait_for_history_room(&self) {
        while self.replica.is_paused.load(Ordering::Relaxed) {
            tokio::time::sleep(maintenance::ROUND_INTERVAL).await;
        }
    }

    /// While set, a request below the since is retried by its client instead of failing, because
    /// [`Partition::restore_history`] is still to come.
    pub fn set_restoring_history(&self, is_restoring: bool) {
        self.replica.is_restoring_history.store(is_restoring, Ordering::SeqCst);
    }
}

impl Drop for HostedPartition {
    fn drop(&mut self) {
        self.host.replicas.rcu(|replicas| {
            let mut replicas = HashMap::clone(replicas);
            replicas.retain(|_, replica| !Arc::ptr_eq(replica, &self.replica));
            replicas
        });
        self.replica.retire();
    }
}
