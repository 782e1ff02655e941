//! Reads at any time: from memory, else from the worker's own files, else from the archive on other workers.

use std::sync::Arc;

use tidemark_client::HistorySource;
use tidemark_protocol::replica::Refusal;
use tidemark_repr::memory::{MemoryAccount, MemoryClass, MemoryKind, MemoryPool};
use tidemark_repr::{Diff, PartitionId, Stage, Timestamp, UpdateBatch, work};
use tidemark_runtime::pool::{self, Priority};
use tidemark_store::{Changes, Partition, RowClass, Scan, Selection};
use tokio::sync::Semaphore;

use super::chunks::{ChangePrefix, ChangeReader};
use super::file_set::{FilePart, FileSet, count_part_bytes};
use crate::host::{HostState, Replica};

/// The scans of a worker that read files at the same time. More would only divide the disk among them.
const MAX_LOADING_SCAN_COUNT: usize = 8;

/// Bounds the scans of a worker at times that are not in memory.
pub(crate) struct ReadLimits {
    loading_slots: Semaphore,
    /// The rows that those scans have read and not returned.
    pub(super) account: Arc<MemoryAccount>,
}

impl ReadLimits {
    pub fn new() -> Self {
        Self {
            loading_slots: Semaphore::new(MAX_LOADING_SCAN_COUNT),
            account: Arc::new(MemoryAccount::new(MemoryKind::History)),
        }
    }

    async fn add_changes(&self, mut scan: Scan, batches: Vec<UpdateBatch>, sign: Diff) -> Result<Scan, Refusal> {
        // A scan's table of changes grows in large increments.
        let required_bytes =
            self.account.get_bytes() / 2 + batches.iter().map(UpdateBatch::get_byte_size).sum::<usize>();
        MemoryPool::get_current().check_allocation(MemoryClass::Query, required_bytes).map_err(Refusal::Failed)?;
        let account = self.account.clone();
        let add_batches = move || {
            for batch in &batches {
                work::charge_rows(batch.rows.len());
                let _scope = account.enter();
                scan.add_changes(batch, sign);
            }
            scan
        };
        Ok(pool::run_job(Priority::Background, add_batches).await)
    }
}

/// The rows at one time, as the sum of `scan` and of `sign` times the updates in `parts`.
pub(super) struct ScanPlan {
    pub scan: Scan,
    pub parts: Vec<FilePart>,
    pub sign: Diff,
}

/// Returns a scan whose result is what is added to it.
fn create_empty_scan(timestamp: Timestamp, selection: Selection) -> Scan {
    let partition = Arc::new(Partition::new(Vec::new(), timestamp));
    partition.advance_upper(timestamp + 1);
    partition.scan(timestamp, selection).expect("a new partition is readable at its first time")
}

/// A read of a time before the since in memory.
struct MemoryMiss<'a> {
    since: Timestamp,
    /// The replica, if it was restoring its history.
    restoring_replica: Option<&'a Replica>,
}

/// Returns the result of `read` on `replica`, unless `timestamp` is not in its memory.
fn read_memory<T>(
    replica: Option<&Replica>,
    timestamp: Timestamp,
    read: impl FnOnce(&Replica) -> Result<T, Refusal>,
) -> Result<Result<T, MemoryMiss<'_>>, Refusal> {
    let Some(replica) = replica else { return Ok(Err(MemoryMiss { since: Timestamp::MAX, restoring_replica: None })) };
    match read(replica) {
        Err(Refusal::Compacted { since }) => Ok(Err(MemoryMiss { since, restoring_replica: None })),
        Err(Refusal::Unavailable) => match replica.store.get_since() {
            since if timestamp < since => Ok(Err(MemoryMiss { since, restoring_replica: Some(replica) })),
            _ => Err(Refusal::Unavailable),
        },
        result => result.map(Ok),
    }
}

/// Returns the refusal of `timestamp`, with the next time that is readable.
fn build_refusal(files: &FileSet, timestamp: Timestamp, miss: &MemoryMiss) -> Refusal {
    if let Some(replica) = miss.restoring_replica {
        replica.record_requested_time(timestamp);
        return Refusal::Unavailable;
    } else if timestamp < files.damaged_upper {
        return Refusal::Unavailable;
    }
    let next_snapshot = files.find_next_snapshot(timestamp).unwrap_or(Timestamp::MAX);
    Refusal::Compacted { since: files.extend_since(miss.since).min(next_snapshot) }
}

impl HostState {
    /// Starts reading the rows of `selection` and `row_class` of `replica` at `timestamp`, wherever its history is.
    /// Without `accepts_earlier_results`, the rows always lead to those that this build computes.
    pub async fn open_scan(
        &self,
        replica: &Replica,
        timestamp: Timestamp,
        selection: Selection,
        row_class: RowClass,
        accepts_earlier_results: bool,
    ) -> Result<Scan, Refusal> {
        // This precedes the read, which may miss a snapshot that is stored meanwhile.
        let is_final = replica.snapshot_requests.has_request_ended(timestamp);
        let result = self.open_stored_scan(replica, timestamp, selection, row_class, accepts_earlier_results).await;
        let is_pending = matches!(result, Err(Refusal::Compacted { .. }))
            && !is_final
            && replica.snapshot_requests.request_snapshot(timestamp, &self.cluster.compaction.borrow());
        if is_pending { Err(Refusal::Unavailable) } else { result }
    }

    async fn open_stored_scan(
        &self,
        replica: &Replica,
        timestamp: Timestamp,
        selection: Selection,
        row_class: RowClass,
        accepts_earlier_results: bool,
    ) -> Result<Scan, Refusal> {
        let open_archived = |since, _| self.open_archived_scan(replica.id, timestamp, &selection, row_class, since);
        let local_result = self.open_local_scan(replica.id, Some(replica), timestamp, &selection, row_class).await;
        self.fall_back_to_archive(replica, timestamp, accepts_earlier_results, true, local_result, open_archived).await
    }

    /// Returns `local_result`, or calls `read_archive` if `replica` will never have `timestamp`. Its arguments are the local
    /// since and the last time whose changes it may return.
    async fn fall_back_to_archive<T, Read: Future<Output = Result<T, Refusal>>>(
        &self,
        replica: &Replica,
        timestamp: Timestamp,
        accepts_earlier_results: bool,
        reads_snapshot: bool,
        local_result: Result<T, Refusal>,
        read_archive: impl FnOnce(Timestamp, Timestamp) -> Read,
    ) -> Result<T, Refusal> {
        let get_since =
            || replica.store.get_since().min(self.cluster.compaction.borrow().get_partition_since(replica.id));
        match local_result {
            // The holds of a dependent extend to this view's inputs, so the replica attempts to replay the times that it needs.
            Err(refusal)
                if !accepts_earlier_results
                    && self.cluster.may_have_earlier_results(replica.id.collection, timestamp) =>
            {
                match refusal {
                    Refusal::Compacted { since } if self.has_replay_failed(replica, timestamp) => {
                        let last = Box::pin(self.check_archive_continuity(replica, timestamp, since, reads_snapshot));
                        let last = last.await?;
                        Box::pin(read_archive(since, last)).await
                    }
                    refusal => Err(refusal),
                }
            }
            Err(Refusal::Compacted { since }) => Box::pin(read_archive(since, Timestamp::MAX)).await,
            // A replay can take any time, so the times before it must not wait for it.
            Err(Refusal::Unavailable) if timestamp < get_since() => {
                Box::pin(read_archive(Timestamp::MAX, Timestamp::MAX)).await.map_err(|_| Refusal::Unavailable)
            }
            result => result,
        }
    }

    /// Like [`Self::open_scan`], from the other copies of the archive of `partition`. This worker can read from `since`.
    pub async fn open_archived_scan(
        &self,
        partition: PartitionId,
        timestamp: Timestamp,
        selection: &Selection,
        row_class: RowClass,
        since: Timestamp,
    ) -> Result<Scan, Refusal> {
        let fetch_scan = |source| async move {
            let mut remote_scan = self.history_client.create_scan(source, timestamp, selection.clone());
            let mut scan = create_empty_scan(timestamp, selection.clone());
            scan.restrict_rows(row_class);
            while let Some(batch) = remote_scan.fetch_batch().await? {
                scan = self.read_limits.add_changes(scan, vec![batch], 1).await?;
            }
            Ok(scan)
        };
        self.ask_archivers(partition, since, fetch_scan).await
    }

    /// Like [`Partition::get_changes`], wherever the history of `replica` is.
    pub async fn read_changes(
        &self,
        replica: &Replica,
        after: Timestamp,
        limit_bytes: usize,
        accepts_earlier_results: bool,
    ) -> Result<ChangePrefix, Refusal> {
        self.check_restore_ended(replica.id, after).await?;
        let local_result = match self.open_local_changes(replica.id, Some(replica), after, limit_bytes) {
            Ok(reader) => reader.read_prefix(after).await.map_err(|_| Refusal::Unavailable),
            Err(refusal) => Err(refusal),
        };
        let read_archive = |since, last| async move {
            self.fetch_archived_changes(replica.id, after, last, since).await.map(ChangePrefix::Whole)
        };
        self.fall_back_to_archive(replica, after, accepts_earlier_results, false, local_result, read_archive).await
    }

    /// Returns archived changes of at least one time after `after`, and of none after `last`. This worker can read from `since`.
    pub(super) async fn fetch_archived_changes(
        &self,
        partition: PartitionId,
        after: Timestamp,
        last: Timestamp,
        since: Timestamp,
    ) -> Result<Changes, Refusal> {
        let fetch_changes = |source| self.history_client.fetch_changes(source, after);
        let mut changes = self.ask_archivers(partition, since, fetch_changes).await?;
        changes.upper = changes.upper.min(last.saturating_add(1));
        changes.batches.retain(|batch| batch.timestamp <= last);
        if last > after { Ok(changes) } else { Err(Refusal::Unavailable) }
    }

    /// Returns the first success of `fetch` on the other copies of the archive of `partition`. This worker can read
    /// from `since`.
    pub(super) async fn ask_archivers<T, Fetch: Future<Output = Result<T, Refusal>>>(
        &self,
        partition: PartitionId,
        mut since: Timestamp,
        fetch: impl Fn(HistorySource) -> Fetch,
    ) -> Result<T, Refusal> {
        let metadata = self.cluster.get_metadata();
        // The reader's metadata is older. It asks the next generation, which reads the archive.
        if metadata.is_retired(partition) && partition.stage == Stage::Output {
            return Err(Refusal::Unavailable);
        }
        let Some(archive) = metadata.find_archive(partition) else { return Err(Refusal::Compacted { since }) };
        let (mut failure, mut down_count) = (None, 0);
        for node in Vec::from_iter(metadata.list_archivers(archive).filter(|node| *node != self.cluster.node_id)) {
            match fetch(HistorySource::new(node, archive)).await {
                Ok(result) => {
                    metrics::counter!("tidemark_history_reads_total", "source" => "peer").increment(1);
                    return Ok(result);
                }
                Err(Refusal::Compacted { since: next_since }) => since = since.min(next_since),
                Err(Refusal::Unavailable) if self.history_client.is_node_down(node) => down_count += 1,
                Err(refusal) => failure = failure.max(Some(refusal)),
            }
        }
        // A majority has each archived time, so the others cannot show that it is gone.
        let may_have_time = down_count > metadata.get_archive_replicas(archive).len() / 2;
        Err(failure.unwrap_or(if may_have_time { Refusal::Unavailable } else { Refusal::Compacted { since } }))
    }

    /// Like [`Self::open_scan`], from what this worker has of `partition`.
    pub(super) async fn open_local_scan(
        &self,
        partition: PartitionId,
        replica: Option<&Replica>,
        timestamp: Timestamp,
        selection: &Selection,
        row_class: RowClass,
    ) -> Result<Scan, Refusal> {
        self.check_restore_ended(partition, timestamp).await?;
        let mut plan = match self.find_earlier_results(partition, timestamp).filter(|_| replica.is_none()) {
            Some(parts) => ScanPlan { scan: create_empty_scan(timestamp, selection.clone()), parts, sign: 1 },
            None => self.plan_local_scan(partition, replica, timestamp, selection)?,
        };
        plan.scan.restrict_rows(row_class);
        self.load_parts(plan).await
    }

    /// Returns the rows of a `timestamp` before an upgrade without a snapshot at that very time. The next build stores its
    /// first snapshot at the last archived time, as the base of the later ones.
    fn find_earlier_results(&self, partition: PartitionId, timestamp: Timestamp) -> Option<Vec<FilePart>> {
        let precedes_upgrade = timestamp < self.cluster.upgraded_at
            || self.cluster.get_metadata().catalog.find_restored_upgrade_after(timestamp).is_some();
        let files = precedes_upgrade.then(|| self.history.get_files(partition))?;
        files.find_contents_from(timestamp.checked_sub(1)?, timestamp)
    }

    /// Chooses the cheapest way to read `selection` at `timestamp` from what this worker has of `partition`.
    pub(super) fn plan_local_scan(
        &self,
        partition: PartitionId,
        replica: Option<&Replica>,
        timestamp: Timestamp,
        selection: &Selection,
    ) -> Result<ScanPlan, Refusal> {
        let miss = match read_memory(replica, timestamp, |replica| replica.start_scan(timestamp, selection.clone()))? {
            Ok(scan) => return Ok(ScanPlan { scan, parts: Vec::new(), sign: 1 }),
            Err(miss) => miss,
        };
        let (files, memory_since) = (self.history.get_files(partition), miss.since);
        let undo = replica.and_then(|replica| Some((replica, files.find_changes(timestamp + 1..memory_since + 1)?)));
        let undo_bytes = undo.as_ref().map_or(u64::MAX, |(_, parts)| count_part_bytes(parts));
        if let Some(parts) = files.find_contents(timestamp).filter(|parts| count_part_bytes(parts) < undo_bytes) {
            metrics::counter!("tidemark_history_reads_total", "source" => "snapshot").increment(1);
            return Ok(ScanPlan { scan: create_empty_scan(timestamp, selection.clone()), parts, sign: 1 });
        }
        let (replica, parts) = undo.ok_or_else(|| build_refusal(&files, timestamp, &miss))?;
        // If a compaction has intervened, a retry finds the files that replace its changes.
        let scan = replica.start_scan(memory_since, selection.clone()).map_err(|_| Refusal::Unavailable)?;
        metrics::counter!("tidemark_history_reads_total", "source" => "changes").increment(1);
        Ok(ScanPlan { scan, parts, sign: -1 })
    }

    /// Sums the files of a plan into its scan, within the [`ReadLimits`].
    pub(super) async fn load_parts(&self, ScanPlan { mut scan, parts, sign }: ScanPlan) -> Result<Scan, Refusal> {
        if parts.is_empty() {
            return Ok(scan);
        }
        let _slot = self.read_limits.loading_slots.acquire().await;
        let mut reader = self.history.create_reader(parts);
        while let Some(changes) = reader.read_block().await.map_err(|_| Refusal::Unavailable)? {
            scan = self.read_limits.add_changes(scan, changes.batches, sign).await?;
        }
        Ok(scan)
    }

    /// Like [`Self::read_changes`], from what this worker has of `partition`.
    pub(super) fn open_local_changes(
        &self,
        partition: PartitionId,
        replica: Option<&Replica>,
        after: Timestamp,
        limit_bytes: usize,
    ) -> Result<ChangeReader, Refusal> {
        let read_changelog = |replica: &Replica| replica.read_store(|store| store.get_changes(after, limit_bytes));
        let miss = match read_memory(replica, after, read_changelog)? {
            Ok(changes) => return Ok(ChangeReader::Memory(changes.batches.into(), changes.upper)),
            Err(miss) => miss,
        };
        let files = self.history.get_files(partition);
        let part = files.list_changes_from(after + 1).next().ok_or_else(|| build_refusal(&files, after, &miss))?;
        metrics::counter!("tidemark_history_reads_total", "source" => "changes").increment(1);
        Ok(ChangeReader::File(Box::new(self.history.create_reader(vec![part]))))
    }
}
