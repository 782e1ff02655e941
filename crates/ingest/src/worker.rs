//! Starts and stops log replicas as the metadata assigns them, and routes writes to them.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use futures::StreamExt;
use parking_lot::{Mutex, RwLock};
use tidemark_catalog::Item;
use tidemark_catalog::metadata::{LogDescriptor, Metadata};
use tidemark_client::{ControlClient, NodeContext};
use tidemark_consensus::{GroupConfig, GroupId, GroupOptions, IncarnationSource, RaftHost};
use tidemark_dataplane::PartitionHost;
use tidemark_protocol::control::{LogStatus, Report};
use tidemark_protocol::write::{LogAdminRequest, LogReplicaStatus, MAX_SUBMISSION_BYTES, WriteRequest, WriteResponse};
use tidemark_repr::memory::{MemoryPart, MemoryPool};
use tidemark_repr::{LogId, LogPosition, PartitionId, Timestamp};
use tidemark_runtime::{Service, fs, serve_requests};
use tidemark_timeline::CutHistory;
use tokio::sync::{Semaphore, mpsc};
use tokio::time::Instant;

use crate::Config;
use crate::closed_replicas::follow_closed_replicas;
use crate::frontiers::FrontierReporter;
use crate::load::{report_disk_space, report_loads};
use crate::memory_grants::MemoryGrants;
use crate::replica::{ReplicaHandle, RowPeaks, is_memory_failure};
use crate::sequential_recovery::{RecoveryState, SequentialRecovery};

/// The pause before a log is opened again after an error of its disk. Each attempt logs an error.
const OPEN_RETRY_INTERVAL: std::time::Duration = std::time::Duration::from_secs(1);
/// The same after a replica has not fitted the memory. Each attempt delays the writes of the other logs.
const MEMORY_RETRY_INTERVAL: std::time::Duration = std::time::Duration::from_secs(15);
/// The least time between two replays of a log on disk. One that has failed shows that the current rows do not fit.
const DISK_REPLAY_INTERVAL: std::time::Duration = std::time::Duration::from_secs(600);
/// The memory of a worker without rows, with the buffers of a replay.
const BASE_MEMORY_BYTES: u64 = 64 << 20;

/// What the replicas of one worker share.
pub struct WorkerContext {
    /// The worker's settings.
    pub config: Config,
    /// The connection to the coordinators.
    pub control: ControlClient,
    /// Serves the tables.
    pub host: PartitionHost,
    /// Reports the tables' uppers.
    pub frontiers: FrontierReporter,
    /// Admits writes by the memory of their replicas.
    pub(crate) memory_grants: Arc<MemoryGrants>,
    /// The memory that a restart would need for each log.
    pub(crate) row_peaks: RowPeaks,
    /// One permit for each byte of the writes that may wait for memory.
    pub delayed_write_bytes: Arc<Semaphore>,
    /// Receives the errors that stop the worker.
    pub failures: mpsc::Sender<anyhow::Error>,
    /// Receives the errors that stop only one replica, which sends at most one.
    pub storage_failures: mpsc::UnboundedSender<(LogId, anyhow::Error)>,
}

struct Worker {
    context: Arc<WorkerContext>,
    raft: RaftHost,
    /// Holds one directory per replica, named after the log's identifier.
    log_directory: PathBuf,
    replicas: RwLock<BTreeMap<LogId, ReplicaHandle>>,
    /// Why each of the other assigned logs has no running replica.
    storage_errors: RwLock<BTreeMap<LogId, String>>,
    /// Why the directories of unassigned logs cannot be deleted. It shows a failed disk after its replicas have moved.
    removal_errors: RwLock<BTreeMap<LogId, String>>,
    /// The logs that existed once this process had registered. No earlier process of the node has had any other.
    preexisting_logs: BTreeSet<LogId>,
    /// The logs whose replica has failed in this process.
    restarted_logs: RwLock<BTreeSet<LogId>>,
    /// When each replica that has not fitted the memory may start again.
    retry_times: RwLock<BTreeMap<LogId, Instant>>,
    /// The memory that each of those replicas needs at most.
    missing_bytes: Mutex<BTreeMap<LogId, u64>>,
    recovery: Mutex<SequentialRecovery>,
    /// The logs whose next start replays on disk, because their last replay has not fitted the memory.
    disk_replay_logs: Mutex<BTreeSet<LogId>>,
    /// When each log was last added to those.
    disk_replay_times: Mutex<BTreeMap<LogId, Instant>>,
}

/// Runs the worker until a replica violates an invariant or another process supersedes it.
pub async fn run_worker(node: NodeContext, config: Config) -> anyhow::Result<()> {
    let control = node.control.clone();
    let (resolver, registry) = (control.clone(), control.clone());
    let raft = RaftHost::start(tidemark_consensus::HostConfig {
        node_id: control.get_node_id(),
        incarnations: IncarnationSource::Assigned {
            own_number: control.get_incarnation(),
            find_number: Arc::new(move |id| registry.get_metadata().get_node(id).map(|node| node.incarnation)),
        },
        deployment_id: node.deployment_id.clone(),
        network: node.network.clone(),
        resolve_address: Arc::new(move |id| resolver.get_metadata().get_node(id).map(|node| node.address.clone())),
    })?;
    control.wait_for_metadata(control.get_incarnation()).await;
    let preexisting_logs = control.get_metadata().logs.keys().copied().collect();
    let host = PartitionHost::start_with_archives(&node, config.host.clone())?;
    let (failures, mut failure) = mpsc::channel(1);
    let (storage_failures, storage_failure_receiver) = mpsc::unbounded_channel();
    let frontiers = FrontierReporter::new(control.clone(), host.clone());
    let context = Arc::new(WorkerContext {
        memory_grants: Arc::new(MemoryGrants::new(control.clone(), config.write_memory_limit_bytes)),
        delayed_write_bytes: Arc::new(Semaphore::new(
            MemoryPart::DelayedWrites.bound_bytes(config.max_queued_write_bytes),
        )),
        row_peaks: RowPeaks::default(),
        config,
        control,
        host,
        frontiers,
        failures,
        storage_failures,
    });
    let log_directory = node.data_directory.join("logs");
    let worker = Arc::new(Worker {
        context: context.clone(),
        raft,
        log_directory,
        replicas: RwLock::default(),
        storage_errors: RwLock::default(),
        removal_errors: RwLock::default(),
        preexisting_logs,
        restarted_logs: RwLock::default(),
        retry_times: RwLock::default(),
        missing_bytes: Mutex::default(),
        recovery: Mutex::default(),
        disk_replay_logs: Mutex::default(),
        disk_replay_times: Mutex::default(),
    });
    let (router, administered) = (worker.clone(), worker.clone());
    let handle_admin_request = move |request| std::future::ready(administered.handle_admin_request(&request));
    tokio::select! {
        () = serve_requests(&node.network, Service::Write, move |request| router.route_request(request)) => Ok(()),
        () = serve_requests(&node.network, Service::Admin, handle_admin_request) => Ok(()),
        () = context.frontiers.follow_publications() => Ok(()),
        () = context.memory_grants.exchange_grants(&node.network) => Ok(()),
        () = report_loads(&context) => Ok(()),
        () = report_disk_space(&context, &worker.log_directory) => Ok(()),
        () = follow_closed_replicas(context.host.get_history_client()) => Ok(()),
        result = worker.follow_metadata(storage_failure_receiver) => result,
        superseded = worker.raft.wait_until_superseded() => Err(superseded.into()),
        Some(error) = failure.recv() => Err(error),
    }
}

/// Lists the table partitions of `log` with their definitions.
pub fn list_tables(metadata: &Metadata, log: LogId) -> impl Iterator<Item = (PartitionId, &Item)> {
    let tables = metadata.catalog.list_stored_items().filter(|item| item.as_table().is_some());
    tables.filter_map(move |item| {
        let mut partitions = metadata.list_partitions(item.id);
        Some((partitions.find(|&partition| metadata.get_log(partition) == Some(log))?, item.as_ref()))
    })
}

/// Returns the size of the readable files in `directory`. Blocks.
fn count_file_bytes(directory: &Path) -> u64 {
    let paths = fs::list_directory(directory).unwrap_or_default();
    paths.iter().filter_map(|path| fs::File::open(path).ok()?.get_length().ok()).sum()
}

/// Returns how many logs may be opened at the same time. Each reads one whole segment at a time.
fn compute_max_opening_count() -> usize {
    (MemoryPart::Snapshots.bound_bytes(usize::MAX) / GroupOptions::default().segment_bytes as usize).max(1)
}

/// Returns whether the disk has failed an operation. Other errors refuse the contents of the files.
fn is_disk_error(error: &tidemark_consensus::Error) -> bool {
    use std::io::ErrorKind::{InvalidData, InvalidInput, Other, Unsupported};
    let tidemark_consensus::Error::Storage(error) = error else { return false };
    !matches!(error.kind(), InvalidData | InvalidInput | Other | Unsupported)
}

impl Worker {
    fn route_request(&self, request: WriteRequest) -> impl Future<Output = WriteResponse> + use<> {
        let response = self.replicas.read().get(&request.log).map(|replica| replica.send_operation(request.operation));
        async move {
            match response {
                Some(response) => response.await.unwrap_or(WriteResponse::Interrupted),
                None => WriteResponse::NotLeader,
            }
        }
    }

    fn handle_admin_request(&self, request: &LogAdminRequest) -> Vec<LogReplicaStatus> {
        let replicas = self.replicas.read();
        let listed = replicas.values().filter(|replica| match request {
            LogAdminRequest::ListReplicas => true,
            LogAdminRequest::ForceRejoin { lost_nodes } => replica.force_rejoin(lost_nodes),
        });
        let (errors, removal_errors) = (self.storage_errors.read(), self.removal_errors.read());
        let failed =
            errors.iter().chain(removal_errors.iter()).filter(|_| matches!(request, LogAdminRequest::ListReplicas));
        let failed = failed.map(|(&log, error)| LogReplicaStatus {
            log,
            is_leader: false,
            is_voter: false,
            awaited_peers: Vec::new(),
            applied_timestamp: 0,
            checkpoint_timestamp: 0,
            storage_error: Some(error.clone()),
            has_complete_history: false,
            node: self.context.control.get_node_id(),
            is_recoverable: false,
        });
        listed.map(ReplicaHandle::get_status).chain(failed).collect()
    }

    async fn follow_metadata(
        &self,
        mut storage_failures: mpsc::UnboundedReceiver<(LogId, anyhow::Error)>,
    ) -> anyhow::Result<()> {
        let mut updates = self.context.control.watch_metadata();
        loop {
            let metadata = updates.borrow_and_update().clone();
            self.apply_metadata(&metadata).await?;
            loop {
                let has_errors = !self.storage_errors.read().is_empty() || !self.removal_errors.read().is_empty();
                tokio::select! {
                    result = updates.changed() => break result?,
                    () = tokio::time::sleep(OPEN_RETRY_INTERVAL), if has_errors => break,
                    Some((log, error)) = storage_failures.recv() => self.close_failed_replica(log, &error).await,
                }
            }
        }
    }

    async fn close_failed_replica(&self, log: LogId, error: &anyhow::Error) {
        self.restarted_logs.write().insert(log);
        let state = self.replicas.read().get(&log).map(ReplicaHandle::get_recovery_state);
        state.into_iter().for_each(|state| self.recovery.lock().record_failure(log, state, is_memory_failure(error)));
        let mut message = format!("{error:#}");
        if is_memory_failure(error) {
            self.retry_times.write().insert(log, Instant::now() + MEMORY_RETRY_INTERVAL);
            if matches!(state, Some(RecoveryState::Loading { .. })) {
                self.schedule_disk_replay(log);
            }
            message +=
                &format!("; the replica needs up to --memory-limit-bytes={}", self.estimate_limit_bytes(log).await);
        }
        self.record_storage_error(log, message);
        self.stop_replica(log).await;
    }

    fn schedule_disk_replay(&self, log: LogId) {
        let mut times = self.disk_replay_times.lock();
        times.retain(|_, scheduled_at| scheduled_at.elapsed() < DISK_REPLAY_INTERVAL);
        times.entry(log).or_insert_with(|| {
            self.disk_replay_logs.lock().insert(log);
            Instant::now()
        });
    }

    /// Estimates the limit under which all replicas fit, after that of `failed_log` has not. For one that does not serve, it
    /// takes all its files for current rows.
    async fn estimate_limit_bytes(&self, failed_log: LogId) -> u64 {
        let is_loading =
            |replica: &ReplicaHandle| matches!(replica.get_recovery_state(), RecoveryState::Loading { .. });
        let logs = Vec::from_iter(
            self.replicas
                .read()
                .iter()
                .filter(|(log, replica)| **log == failed_log || is_loading(replica))
                .map(|(log, _)| *log),
        );
        let mut loading_bytes = 0;
        for log in logs {
            let directory = self.log_directory.join(log.to_string());
            let file_bytes =
                tidemark_runtime::task::spawn_blocking(move || count_file_bytes(&directory)).await.unwrap_or(0);
            let byte_count =
                self.replicas.read().get(&log).map_or(0, |replica| replica.estimate_memory_bytes(file_bytes));
            match log == failed_log {
                true => drop(self.missing_bytes.lock().insert(log, byte_count)),
                false => loading_bytes += byte_count,
            }
        }
        let (mut missing_bytes, errors) = (self.missing_bytes.lock(), self.storage_errors.read());
        missing_bytes.retain(|log, _| *log == failed_log || errors.contains_key(log));
        let served_bytes: usize = self.context.host.list_statuses().iter().map(|status| status.live_bytes).sum();
        let row_bytes = served_bytes as u64 + loading_bytes + missing_bytes.values().sum::<u64>();
        // The rows have not fitted, so the files can lack some that a peer has.
        let row_bytes = row_bytes.max(MemoryPool::get_current().get_limit_bytes() as u64);
        (row_bytes + row_bytes / 4 + BASE_MEMORY_BYTES).next_multiple_of(1 << 20)
    }

    /// Stops the replicas that must yield their memory to the recovery of another one, which it returns.
    async fn enforce_exclusive_recovery(&self, assigned: &BTreeSet<LogId>) -> Option<LogId> {
        let states = self.replicas.read().iter().map(|(log, replica)| (*log, replica.get_recovery_state())).collect();
        let exclusive_log = self.recovery.lock().choose_exclusive_log(assigned, &states)?;
        // The logs whose turn has ended start with the others.
        self.retry_times.write().clear();
        for log in states.into_keys().filter(|log| *log != exclusive_log) {
            self.restarted_logs.write().insert(log);
            self.record_storage_error(
                log,
                format!("the replica yields its memory to the recovery of log {exclusive_log}"),
            );
            self.stop_replica(log).await;
        }
        Some(exclusive_log)
    }

    fn record_storage_error(&self, log: LogId, error: String) {
        tracing::error!(%log, "{error}; repair the disk or free disk space or memory, and the replica starts by itself");
        self.storage_errors.write().insert(log, error);
        self.raft.set_group_failed(GroupId::Log(log), true);
        self.context.control.report_log_status(LogStatus {
            log,
            recoverable_timestamp: 0,
            is_leader: false,
            confirmed_version: None,
            awaited_peers: Vec::new(),
            has_failed: true,
        });
    }

    fn clear_storage_error(&self, log: LogId) {
        self.storage_errors.write().remove(&log);
        self.raft.set_group_failed(GroupId::Log(log), false);
    }

    async fn stop_replica(&self, log: LogId) {
        let replica = self.replicas.write().remove(&log);
        if let Some(replica) = replica {
            replica.stop().await;
        }
    }

    async fn apply_metadata(&self, metadata: &Metadata) -> anyhow::Result<()> {
        let node = self.context.control.get_node_id();
        let (assigned, unassigned): (BTreeMap<_, _>, BTreeMap<_, _>) =
            metadata.logs.iter().partition(|(_, log)| log.replicas.contains(&node) || log.retiring.contains(&node));
        let list_partitions = |log| list_tables(metadata, log).map(|(partition, _)| partition).collect::<BTreeSet<_>>();
        let partitions = assigned.keys().map(|&&log| (log, list_partitions(log))).collect();
        self.context.frontiers.set_partitions(metadata.version, partitions);
        self.retry_times.write().retain(|_, retry_time| Instant::now() < *retry_time);
        let exclusive_log = self.enforce_exclusive_recovery(&assigned.keys().map(|log| **log).collect()).await;
        let missing = assigned.into_iter().filter(|(log, _)| !self.replicas.read().contains_key(log));
        let missing = missing.filter(|(log, _)| exclusive_log.is_none_or(|exclusive_log| exclusive_log == **log));
        let missing = missing.filter(|(log, _)| !self.retry_times.read().contains_key(log));
        let starts: Vec<_> =
            missing.map(|(&log, descriptor)| self.start_replica(log, descriptor, exclusive_log.is_some())).collect();
        let results: Vec<_> =
            futures::stream::iter(starts).buffer_unordered(compute_max_opening_count()).collect().await;
        let mut removal_errors = BTreeMap::new();
        for &log in unassigned.into_keys() {
            if let Err(error) = self.remove_replica(log).await {
                tracing::warn!(%log, %error, "cannot delete the files of a removed log replica");
                removal_errors.insert(log, format!("cannot delete the directory of this unassigned log: {error}"));
            }
        }
        self.set_removal_errors(removal_errors);
        results.into_iter().collect()
    }

    fn set_removal_errors(&self, errors: BTreeMap<LogId, String>) {
        let has_failed = !errors.is_empty();
        let had_failed = !std::mem::replace(&mut *self.removal_errors.write(), errors).is_empty();
        if has_failed != had_failed {
            self.context.control.send_report(Report::RemovalFailure(has_failed));
        }
    }

    /// Returns the last entry of `log` that a cut names. It waits for as long as the coordinators have no leader.
    async fn fetch_cut_position(&self, log: LogId) -> Option<LogPosition> {
        loop {
            match self.context.control.fetch_cuts(log, Timestamp::MAX).await {
                Ok(CutHistory::Cuts { position, .. }) => return position,
                Ok(CutHistory::Compacted { through }) => unreachable!("cuts after all time are compacted to {through}"),
                Err(error) => tracing::warn!(%log, %error, "cannot fetch the position of the last cut"),
            }
        }
    }

    /// Returns the size of the entries that one log may keep in memory once they are on disk.
    fn compute_cache_bytes(&self) -> u64 {
        let (metadata, node) = (self.context.control.get_metadata(), self.context.control.get_node_id());
        let log_count = metadata.logs.values().filter(|log| log.replicas.contains(&node)).count();
        GroupOptions::default()
            .cache_bytes
            .min((MemoryPart::LogCache.bound_bytes(usize::MAX) / log_count.max(1)) as u64)
    }

    /// A replica that `is_exclusive` has the whole memory, and tries that before the disk, which may be full.
    async fn start_replica(&self, log: LogId, descriptor: &LogDescriptor, is_exclusive: bool) -> anyhow::Result<()> {
        let is_restart = self.restarted_logs.read().contains(&log);
        let config = GroupConfig {
            id: GroupId::Log(log),
            directory: self.log_directory.join(log.to_string()),
            members: descriptor.replicas.clone(),
            former_members: descriptor.retiring.clone(),
            may_initialize: !descriptor.is_initialized,
            is_founder: !descriptor.is_initialized && !self.preexisting_logs.contains(&log) && !is_restart,
            known_committed: if descriptor.is_initialized { self.fetch_cut_position(log).await } else { None },
            // The sequencer bounds the uncommitted bytes, and admits one transaction of any valid size.
            options: GroupOptions {
                pending_bytes: 2 * MAX_SUBMISSION_BYTES as u64,
                cache_bytes: self.compute_cache_bytes(),
                ..GroupOptions::default()
            },
        };
        let group = match self.raft.open_group(config).await {
            Ok(group) => group,
            // An exit would also stop the replicas that are open, and a restart would fail in the same way.
            Err(error) if is_restart || is_disk_error(&error) => {
                self.record_storage_error(log, error.to_string());
                return Ok(());
            }
            Err(error) => return Err(anyhow::Error::new(error).context(format!("cannot open log {log}"))),
        };
        self.clear_storage_error(log);
        let replay_directory = (!is_exclusive && self.disk_replay_logs.lock().remove(&log))
            .then(|| self.log_directory.join(log.to_string()));
        let replica =
            ReplicaHandle::start(self.context.clone(), log, descriptor.created_at, group, replay_directory, is_restart);
        self.replicas.write().insert(log, replica);
        tracing::info!(%log, "started a log replica");
        Ok(())
    }

    /// Stops the replica of a log whose other members no longer need it, and deletes its files.
    async fn remove_replica(&self, log: LogId) -> std::io::Result<()> {
        self.stop_replica(log).await;
        self.clear_storage_error(log);
        let directory = self.log_directory.join(log.to_string());
        let removal = tidemark_runtime::task::spawn_blocking(|| tidemark_runtime::fs::remove_dir_all(directory));
        match removal.await.unwrap_or_else(|error| Err(error.into())) {
            Ok(()) => tracing::info!(%log, "removed a log replica"),
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => {}
            Err(error) => return Err(error),
        }
        Ok(())
    }
}
