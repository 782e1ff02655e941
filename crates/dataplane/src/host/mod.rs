//! The worker's side: a registry of partitions, and the services that read them.

mod budget;
mod eviction;
mod index_builds;
mod maintenance;
mod replica;
mod restoration;
mod shared_upper;
mod skip_requests;
mod snapshot_requests;
mod unregistered;

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use anyhow::Context;
use arc_swap::ArcSwap;
use parking_lot::Mutex;
use tidemark_client::{ControlClient, HistoryClient, NodeContext};
use tidemark_protocol::replica::Refusal;
use tidemark_repr::hash::HashMap;
use tidemark_repr::{
    CollectionId, LogId, PartitionId, SqlError, SqlResult, SqlState, Timestamp, UpdateBatch, WorkingSet,
};
use tidemark_runtime::fs;
use tidemark_runtime::pool::{self, AdmissionQueue, Priority, TaskControl};
use tidemark_runtime::task::JoinSet;
use tidemark_runtime::{Connection, Listener, Message, Sender, Service, batch_writes, serve_requests};
use tidemark_store::{Change, Changes, Partition};
use tidemark_timeline::HoldKind;
use tokio::sync::{Notify, Semaphore};

pub(crate) use replica::{Replica, StreamHold};
pub use skip_requests::{SkipRequests, SkipResult, SkipStore};
pub use snapshot_requests::SnapshotRequests;

use tidemark_client::ClusterView;
use tidemark_protocol::replica::PartitionStatus;
use tidemark_protocol::stream::{StreamResponse, WINDOW_BYTES};

use crate::history::{FilePurpose, HistoryDirectory, HistoryServer, ReadLimits, maintain_archives};
use crate::{peek, stream};

/// A request for an unknown partition waits this long for it, because a client can learn of a
/// placement before its worker does.
const REGISTRATION_TIMEOUT: Duration = Duration::from_secs(1);

/// The limits of a [`PartitionHost`].
#[derive(Clone, Debug, clap::Args)]
pub struct HostConfig {
    /// Bytes of history that a worker keeps in memory. Past it, changes move to disk, and the transactions that
    /// keep the most row versions lose their holds.
    #[arg(long, env = "TIDEMARK_HISTORY_BUDGET_BYTES", default_value_t = Self::default().history_budget_bytes)]
    pub history_budget_bytes: usize,
    /// Bytes of history that a worker keeps on disk. Past it, writes that retained history depends on are refused
    /// [default: the space that the logs do not need].
    #[arg(long, env = "TIDEMARK_HISTORY_QUOTA_BYTES")]
    pub history_quota_bytes: Option<u64>,
    /// Peeks that may wait for a timestamp or for a scan thread on a worker. Further ones fail.
    #[arg(long, default_value_t = Self::default().max_parked_peeks)]
    pub max_parked_peeks: usize,
    /// The scans for large snapshots of views and subscriptions that a worker runs at a time.
    #[arg(long, default_value_t = Self::default().scan_threads)]
    pub scan_threads: usize,
    /// The size of a message of an update stream that is behind. A larger timestamp is sent in several.
    #[arg(long, default_value_t = Self::default().stream_chunk_bytes)]
    pub stream_chunk_bytes: usize,
}

impl Default for HostConfig {
    fn default() -> Self {
        let core_count = tidemark_runtime::thread::get_core_count();
        Self {
            history_budget_bytes: 2 << 30,
            history_quota_bytes: None,
            max_parked_peeks: 1 << 17,
            scan_threads: (core_count / 2).clamp(1, 4),
            stream_chunk_bytes: stream::CHUNK_BYTES,
        }
    }
}

/// The state that the services and the maintenance share.
pub(crate) struct HostState {
    pub cluster: ClusterView,
    pub config: HostConfig,
    pub replicas: ArcSwap<HashMap<PartitionId, Arc<Replica>>>,
    unregistered_stores: Mutex<unregistered::UnregisteredStores>,
    shared_uppers: Mutex<HashMap<u64, Arc<shared_upper::SharedUpper>>>,
    /// Admits the scans of large snapshots.
    pub snapshot_admissions: AdmissionQueue,
    /// Admits the builds that choose their timestamp afterwards. Their scans then pass `snapshot_admissions` like others.
    pub build_admissions: AdmissionQueue,
    pub parking_slots: Arc<Semaphore>,
    pub scan_slots: peek::ScanSlots,
    /// The stream connections whose writes wait for [`PartitionHost::flush_streams`] or for their delay.
    pub delayed_connections: Mutex<Vec<Weak<Sender<StreamResponse>>>>,
    /// Why a partition that is placed here is not registered, for as long as the error is referenced.
    failures: Mutex<HashMap<PartitionId, Weak<SqlError>>>,
    has_registered: Notify,
    pub history: Arc<HistoryDirectory>,
    pub history_client: HistoryClient,
    pub history_server: HistoryServer,
    pub read_limits: ReadLimits,
    /// See [`PartitionHost::has_complete_history`].
    pub complete_logs: Mutex<BTreeSet<LogId>>,
    is_history_full: AtomicBool,
}

impl HostState {
    /// Returns whether this worker has no space for further changes that retained history depends on.
    pub fn is_history_full(&self) -> bool {
        self.is_history_full.load(Ordering::Relaxed)
    }

    fn choose_file_purpose(&self, partition: PartitionId) -> FilePurpose {
        FilePurpose::for_replica(partition, &self.cluster.compaction.borrow())
    }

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

    fn list_statuses(&self) -> Vec<PartitionStatus> {
        self.replicas.load().values().map(|replica| replica.get_status(self.cluster.node_id, &self.history)).collect()
    }
}

/// Serves peeks, update streams and introspection for the partitions of one worker. It also builds
/// the catalog's indexes, compacts, and enforces the history budget.
///
/// The services stop when the last clone is dropped.
#[derive(Clone)]
pub struct PartitionHost {
    pub(crate) state: Arc<HostState>,
    _services: Arc<JoinSet<()>>,
}

impl PartitionHost {
    /// Starts the services on the current runtime. History files are under `data_directory`, until the process ends.
    pub fn start(cluster: impl Into<ClusterView>, config: HostConfig, data_directory: &Path) -> anyhow::Result<Self> {
        Self::start_services(cluster.into(), config, data_directory, None)
    }

    /// Like [`PartitionHost::start`] for an ingest worker, whose history files are durable and include archives.
    pub fn start_with_archives(node: &NodeContext, config: HostConfig) -> anyhow::Result<Self> {
        Self::start_services(node.into(), config, &node.data_directory, Some(node.control.clone()))
    }

    /// Returns the client with which this worker copies history from its peers.
    pub fn get_history_client(&self) -> &HistoryClient {
        &self.state.history_client
    }

    fn start_services(
        cluster: ClusterView,
        config: HostConfig,
        data_directory: &Path,
        archive_reporter: Option<ControlClient>,
    ) -> anyhow::Result<Self> {
        let path = data_directory.join("history");
        let history = open_history_directory(&path, &config, archive_reporter.is_some());
        let history = history.with_context(|| format!("cannot open {}", path.display()))?;
        anyhow::ensure!(config.scan_threads > 0, "--scan-threads must be at least 1");
        anyhow::ensure!(
            (1..=WINDOW_BYTES as usize).contains(&config.stream_chunk_bytes),
            "--stream-chunk-bytes must be between 1 and {WINDOW_BYTES}"
        );
        let state = Arc::new(HostState {
            history_client: HistoryClient::new(cluster.clone()),
            cluster,
            replicas: ArcSwap::default(),
            unregistered_stores: Mutex::default(),
            shared_uppers: Mutex::default(),
            snapshot_admissions: AdmissionQueue::new(config.scan_threads),
            build_admissions: AdmissionQueue::new(config.scan_threads),
            parking_slots: Arc::new(Semaphore::new(config.max_parked_peeks.min(Semaphore::MAX_PERMITS))),
            scan_slots: peek::ScanSlots::new(archive_reporter.is_some()),
            delayed_connections: Mutex::default(),
            failures: Mutex::default(),
            has_registered: Notify::new(),
            history,
            history_server: HistoryServer::new(),
            read_limits: ReadLimits::new(),
            complete_logs: Mutex::default(),
            is_history_full: AtomicBool::new(false),
            config,
        });
        let network = &state.cluster.network;
        let mut services = JoinSet::new();
        for service in [Service::Peek, Service::Scan] {
            services.spawn(accept_connections(network.listen(service), state.clone(), peek::serve_connection));
        }
        services.spawn(accept_connections(network.listen(Service::PagedPeek), state.clone(), peek::serve_paged_peeks));
        services.spawn(accept_connections(network.listen(Service::Stream), state.clone(), stream::serve_connection));
        let admission_listener = network.listen(Service::SnapshotAdmission);
        services.spawn(accept_connections(admission_listener, state.clone(), stream::serve_admission));
        let (foreground, background) = (TaskControl::new(Priority::Foreground), TaskControl::new(Priority::Background));
        services.spawn(pool::spawn_task(foreground, maintenance::maintain_replicas(state.clone())));
        services.spawn(pool::spawn_task(background, maintenance::maintain_files(state.clone())));
        if let Some(control) = archive_reporter {
            services.spawn(state.history.clone().verify_files());
            services.spawn(pool::spawn_task(
                TaskControl::new(Priority::Background),
                maintain_archives(state.clone(), control),
            ));
        }
        let history_host = state.clone();
        services.spawn(serve_requests(network, Service::History, move |request| {
            HistoryServer::handle_request(history_host.clone(), request)
        }));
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
    /// before any request can see the partition. Unless it is a copy, the caller must serve
    /// [`HostedPartition::get_snapshot_requests`].
    pub fn create_restoring_partition(
        &self,
        id: PartitionId,
        key_columns: Vec<usize>,
        as_of: Timestamp,
    ) -> HostedPartition {
        let replica = Replica::new(id, Arc::new(Partition::new(key_columns, as_of)));
        replica.is_restoring_history.store(true, Ordering::SeqCst);
        if !id.is_copy() {
            replica.snapshot_requests.enable_requests(as_of);
        }
        self.register_replica(replica)
    }

    fn register_replica(&self, replica: Replica) -> HostedPartition {
        let (id, replica) = (replica.id, Arc::new(replica));
        replica.update_indexes(&self.state.cluster.get_metadata().catalog);
        self.state.unregistered_stores.lock().remove(&id);
        let previous = self.state.replicas.rcu(|replicas| {
            let mut replicas = HashMap::clone(replicas);
            replicas.insert(id, replica.clone());
            replicas
        });
        if let Some(replaced) = previous.get(&id) {
            replaced.retire();
        }
        self.state.has_registered.notify_waiters();
        HostedPartition { host: self.state.clone(), replica, stream_chunk_bytes: self.state.config.stream_chunk_bytes }
    }

    /// Refuses requests for the unregistered partition `id` with `error`, until `error` is dropped. A
    /// client reports it once no other replica can serve the request.
    pub fn record_failure(&self, id: PartitionId, error: &Arc<SqlError>) {
        let mut failures = self.state.failures.lock();
        failures.retain(|_, error| error.strong_count() > 0);
        failures.insert(id, Arc::downgrade(error));
        self.state.has_registered.notify_waiters();
    }

    /// Writes `changes` of the partition `id`, which follow `after`, to a file. They are readable once files or the
    /// changelog have all later ones.
    pub async fn spill_changes(&self, id: PartitionId, after: Timestamp, changes: Changes) -> std::io::Result<()> {
        self.state.history.write_changes(id, after, changes, self.state.choose_file_purpose(id)).await
    }

    /// Ends the write delay of the streams. Call it before reporting an upper, so that their consumers have
    /// a timestamp when it is published.
    pub fn flush_streams(&self) {
        let mut connections = self.state.delayed_connections.lock();
        batch_writes(move || connections.retain(|sender| sender.upgrade().inspect(|sender| sender.flush()).is_some()));
    }

    /// Returns whether this worker has the archives of `log` and the held changes of its tables, as far as the other
    /// replicas have them.
    pub fn has_complete_history(&self, log: LogId) -> bool {
        self.state.complete_logs.lock().contains(&log)
    }

    /// Returns whether the view `partition` must compute no further change, because this worker has no space for one that
    /// retained history depends on. A view with less than a file of changes continues, which lets its inputs free theirs.
    pub fn is_history_backlog_full(&self, partition: &HostedPartition) -> bool {
        self.state.is_history_full()
            && self.state.choose_file_purpose(partition.replica.id) != FilePurpose::Spill
            && partition.get_store().get_stats().changelog_bytes > crate::HISTORY_FILE_BYTES
    }

    /// Fails with 53100 if retained history depends on one of `tables`, and this worker or the archive has no space for it.
    pub fn check_history_space(&self, mut tables: impl Iterator<Item = CollectionId>) -> SqlResult<()> {
        let kind = if self.state.is_history_full() { HoldKind::Archive } else { HoldKind::FullArchive };
        let compaction = self.state.cluster.compaction.borrow();
        if tables.all(|table| compaction.find_hold(kind, table).is_none()) {
            return Ok(());
        }
        Err(SqlError::new(SqlState::DISK_FULL, "cannot append to the log: retained history cannot be written to disk")
            .with_detail("The table, or a view that reads it, has RETAIN HISTORY. See tidemark.archives.")
            .with_hint("Free disk space on the ingest workers, shorten RETAIN HISTORY, or raise --history-quota-bytes if it is set."))
    }

    /// Returns the state of every registered partition.
    pub fn list_statuses(&self) -> Vec<PartitionStatus> {
        self.state.list_statuses()
    }
}

fn open_history_directory(
    path: &Path,
    config: &HostConfig,
    is_durable: bool,
) -> std::io::Result<Arc<HistoryDirectory>> {
    fs::create_private_directory(path)?;
    HistoryDirectory::open(path.into(), is_durable, config.history_quota_bytes.unwrap_or(u64::MAX))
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
    /// A copy of the setting, so that an advance need not read `host`.
    stream_chunk_bytes: usize,
}

impl HostedPartition {
    /// Returns the store.
    pub fn get_store(&self) -> &Arc<Partition> {
        &self.replica.store
    }

    /// See [`Partition::append`]. The maintenance builds the indexes that it drops again, as far as they fit.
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
        batch_writes(|| self.replica.advance_upper(upper, self.stream_chunk_bytes));
    }

    /// Adds the memory that [`HostedPartition::advance_upper`] uses to `working_set`.
    pub fn list_working_set(&self, working_set: &mut WorkingSet) {
        working_set.add_value(self);
        self.replica.list_working_set(working_set);
    }

    /// While set, a request below the since is retried by its client instead of failing, because
    /// [`Partition::restore_history`] is still to come.
    pub fn set_restoring_history(&self, is_restoring: bool) {
        self.replica.is_restoring_history.store(is_restoring, Ordering::SeqCst);
    }

    /// Records that the replay has ended, and that each time from `since` which it has not restored cannot be computed.
    pub fn finish_history_replay(&self, since: Timestamp) {
        *self.replica.archive_continuity.replayed_since.lock() = Some(since);
        self.set_restoring_history(false);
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
