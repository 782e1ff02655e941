//! Keeps one copy of an archive current, and compares it with the other copies.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tidemark_catalog::{Item, RetainedTimes};
use tidemark_client::HistorySource;
use tidemark_protocol::history::ArchiveStatus;
use tidemark_protocol::replica::Refusal;
use tidemark_repr::{NodeId, PartitionId, Timestamp};
use tidemark_runtime::fs::is_disk_full;
use tidemark_runtime::timing::BACKGROUND_INTERVAL;
use tidemark_timeline::{Backoff, CollectionGraph, HoldKind, sort_by_dependencies};
use tokio::sync::Semaphore;
use tokio::time::Instant;

use super::completeness::{Completeness, Peers};
use super::copier::list_gaps;
use super::{ArchiveCopier, FilePurpose, HISTORY_FILE_BYTES, HistoryDirectory};
use crate::host::HostState;

/// The inputs of a view keep their changes until they are copied. At half of the default history that costs nothing.
/// The interval doubles after each failure of the disk, because an attempt may write a whole snapshot.
pub(super) const COPY_INTERVAL: Backoff = Backoff::new(Duration::from_secs(5), Duration::from_secs(80));
/// How often a copy asks the others for the times that it lacks. A table is copied only then, because its log has made
/// the changes durable already.
const COMPARISON_INTERVAL: Duration = Duration::from_secs(30);
/// With less space for history, a table is copied as often as a view. Its log and two checkpoints each keep the unarchived
/// changes, so those of a comparison interval can leave no room for the archive that would free them.
const LOW_DISK_BYTES: u64 = 512 << 20;
/// A refusal of a source is normal while it stops or compacts. Once refusals have prevented all progress for this long,
/// each counts as a failure.
const STALL_TIMEOUT: Duration = Duration::from_secs(60);

pub(super) fn build_status(host: &HostState, archive: PartitionId, is_complete: bool, is_full: bool) -> ArchiveStatus {
    let files = host.history.get_files(archive);
    let required_since = host.cluster.compaction.borrow().find_hold(HoldKind::Retention, archive.collection);
    let mut intervals = files.list_intervals();
    let upper = intervals.last().map_or(0, |interval| interval.end);
    // The files of an expired interval stay until the gap after it has expired too.
    intervals.retain(|interval| interval.end == upper || Some(interval.end) > required_since);
    let (since, catalog) =
        (intervals.first().map_or(0, |interval| interval.start), &host.cluster.get_metadata().catalog);
    let gaps = list_gaps(
        &files,
        catalog,
        archive.collection,
        required_since.unwrap_or(Timestamp::MAX),
        RetainedTimes::Certain,
    );
    let has_lost_start = gaps.first().is_some_and(|gap| gap.start < since);
    ArchiveStatus {
        since,
        upper,
        gap_count: intervals
            .windows(2)
            .filter(|pair| !files.has_errors_throughout(&(pair[0].end..pair[1].start)))
            .count() as u64
            + u64::from(has_lost_start),
        byte_count: files.count_bytes(),
        is_full,
        is_complete,
    }
}

/// Runs until it is dropped. `is_new` says that the archive began while this worker had the complete history of its log.
/// It maintains `is_full`, which is [`ArchiveStatus::is_full`].
pub(super) async fn follow_archive(
    host: Arc<HostState>,
    archive: PartitionId,
    slots: Arc<Semaphore>,
    completeness: Arc<Completeness>,
    is_full: Arc<AtomicBool>,
    is_new: bool,
) {
    // Until then, the replicas may compact what follows a snapshot that is being copied.
    let mut compactions = host.cluster.compaction.clone();
    drop(compactions.wait_for(|holds| holds.find_hold(HoldKind::Retention, archive.collection).is_some()).await);
    let is_table = host.cluster.get_metadata().get_log(archive).is_some();
    let copier = ArchiveCopier::new(host.history_client.clone(), host.history.clone(), archive);
    let mut archiver = Archiver {
        host,
        archive,
        copier,
        slots,
        completeness,
        next_comparison_at: Instant::now(),
        outage: None,
        is_new,
    };
    let (mut interval, mut progress) = (COPY_INTERVAL, CopyProgress::default());
    loop {
        let missing_bytes = find_missing_bytes(&archiver.host.history);
        let is_comparison = archiver.copier.get_upper() == 0
            || Instant::now() >= archiver.next_comparison_at
            || !archiver.completeness.is_complete(&archiver.host, archive);
        let mut result = if is_comparison { archiver.compare_copies().await } else { Ok(()) };
        let is_left_to_log = is_table
            && !is_full.load(Ordering::Relaxed)
            && !archiver.host.is_history_full()
            && !archiver.host.history.lacks_space(LOW_DISK_BYTES, FilePurpose::RetainedChanges);
        // Old times that cannot be copied must not stop the new ones.
        if result.is_err() || !(is_comparison || is_left_to_log) {
            result = result.and(archiver.copy_new_times().await);
        }
        let lacks_space = result.as_ref().is_err_and(|error| error.downcast_ref().is_some_and(is_disk_full));
        is_full.store(lacks_space && !archiver.host.history.is_negligible(0), Ordering::Relaxed);
        let is_stalled = progress.record_attempt(archiver.copier.get_upper(), result.is_ok());
        match result {
            Ok(()) => interval = COPY_INTERVAL,
            Err(error) if is_stalled && error.is::<Refusal>() => report_copy_failure(archive, &error),
            Err(error) => record_copy_error(archive, &error, &mut interval),
        }
        let is_urgent = interval.get_delay() == COPY_INTERVAL.get_delay()
            && !archiver.completeness.is_complete(&archiver.host, archive);
        let delay = if is_urgent { BACKGROUND_INTERVAL } else { interval.get_delay() };
        tokio::select! {
            biased;
            () = archiver.completeness.wait_for_absence() => {}
            () = wait_for_next_copy(&archiver.host.history, delay, missing_bytes) => {}
        }
    }
}

/// Returns the size of the smallest or else the largest file of changes, if `directory` has no space for it.
pub(super) fn find_missing_bytes(directory: &HistoryDirectory) -> Option<u64> {
    [0, 2 * HISTORY_FILE_BYTES as u64]
        .into_iter()
        .find(|size| directory.lacks_space(*size, FilePurpose::RetainedChanges))
}

/// Waits for `delay`, or until there is space for the `missing_bytes` of the last attempt. Until the next attempt, the
/// history has one copy less, and writes may be refused.
pub(super) async fn wait_for_next_copy(directory: &HistoryDirectory, delay: Duration, missing_bytes: Option<u64>) {
    let deadline = Instant::now() + delay;
    let Some(byte_count) = missing_bytes else { return tokio::time::sleep_until(deadline).await };
    loop {
        let poll_time = deadline.min(Instant::now() + BACKGROUND_INTERVAL);
        tokio::time::sleep_until(poll_time).await;
        if poll_time == deadline || !directory.lacks_space(byte_count, FilePurpose::RetainedChanges) {
            return;
        }
    }
}

/// Reports `error` and lengthens `interval`, unless the source has stopped or compacted and another will be chosen.
pub(super) fn record_copy_error(partition: PartitionId, error: &anyhow::Error, interval: &mut Backoff) {
    if !matches!(error.downcast_ref(), Some(Refusal::Unavailable | Refusal::Compacted { .. })) {
        report_copy_failure(partition, error);
        interval.record_failure();
    }
}

fn report_copy_failure(partition: PartitionId, error: &anyhow::Error) {
    metrics::counter!("tidemark_history_write_failures_total").increment(1);
    tracing::warn!(collection = %partition.collection, "cannot archive retained history: {error:#}");
}

/// Detects an archive whose attempts keep failing at one upper.
#[derive(Default)]
pub(super) struct CopyProgress {
    upper: Timestamp,
    /// The end of the first failed attempt at `upper`.
    failed_at: Option<Instant>,
}

impl CopyProgress {
    /// Returns whether the attempts have failed at `upper` for [`STALL_TIMEOUT`]. A success without progress changes
    /// nothing, because the archive of a table skips most attempts.
    pub(super) fn record_attempt(&mut self, upper: Timestamp, is_success: bool) -> bool {
        if upper != self.upper {
            *self = Self { upper, failed_at: None };
        }
        !is_success && self.failed_at.get_or_insert_with(Instant::now).elapsed() >= STALL_TIMEOUT
    }
}

struct Archiver {
    host: Arc<HostState>,
    archive: PartitionId,
    copier: ArchiveCopier,
    slots: Arc<Semaphore>,
    completeness: Arc<Completeness>,
    is_new: bool,
    next_comparison_at: Instant,
    /// The peers that were down at the last comparison, and the upper at the first comparison that found them so.
    outage: Option<(Vec<NodeId>, Timestamp)>,
}

impl Archiver {
    async fn copy_new_times(&mut self) -> anyhow::Result<()> {
        let Some(last_timestamp) = self.copier.get_upper().checked_sub(1) else { return Ok(()) };
        let _slot = self.slots.acquire().await;
        self.copier.copy_missing_times(last_timestamp..self.host.cluster.get_published_timestamp() + 1).await.map(drop)
    }

    /// Copies every missing time, and records whether the files then have all that the other copies had before.
    async fn compare_copies(&mut self) -> anyhow::Result<()> {
        let (host, archive) = (&*self.host, self.archive);
        discard_replaceable_files(host, archive, self.copier.get_required_since()).await;
        let peers = Peers::list(host, archive);
        let (replies, is_conclusive) = peers.call_all(|source| host.history_client.fetch_intervals(source)).await;
        let _slot = self.slots.acquire().await;
        let (started_at, upper) = (Instant::now(), host.cluster.get_published_timestamp() + 1);
        let last_timestamp = self.copier.get_upper().checked_sub(1).unwrap_or(Timestamp::MAX);
        let result = self.copier.copy_missing_times(last_timestamp.min(self.copier.get_required_since())..upper).await;
        let files = host.history.get_files(archive);
        // All copies were equal, namely empty, when the archive began.
        if self.is_new && files.lost_file_count == 0 && files.compared_upper.is_none() {
            host.history.record_full_comparison(archive, &files, 0);
        }
        let times = self.copier.get_required_since()..upper;
        let own_intervals = files.list_intervals();
        // A copy without a gap lacks no time of the peers that are down, however many they are.
        self.outage.take_if(|(down_nodes, _)| down_nodes != peers.get_down_nodes());
        let (_, outage_upper) = *self.outage.get_or_insert_with(|| (peers.get_down_nodes().to_vec(), upper));
        let metadata = host.cluster.get_metadata();
        let retention_start = metadata.catalog.get_item(archive.collection).map_or(0, |item| item.retention_start);
        let has_no_gap =
            own_intervals.iter().any(|own| own.start <= times.start.max(retention_start) && outage_upper <= own.end);
        // A peer that is down may have been in a majority with a worker that has lost its disk since.
        let is_conclusive = is_conclusive
            && (peers.get_down_nodes().is_empty()
                || !self.lacks_retained_times(outage_upper).await
                || peers.are_intact(host, archive).await);
        let is_conclusive = is_conclusive || (has_no_gap && replies.len() == peers.count_up_nodes());
        // After a longer copy, the other copies are ahead by more than the holds cover.
        let is_recent = started_at.elapsed() < COMPARISON_INTERVAL;
        if !replies.iter().all(|(_, intervals)| contains_intervals(&own_intervals, intervals, &times)) {
            self.completeness.clear();
        } else if is_conclusive && is_recent {
            if peers.get_down_nodes().is_empty()
                && replies.len() == peers.count_up_nodes()
                && matches!(result, Ok(true))
            {
                host.history.record_full_comparison(archive, &files, upper);
            }
            self.completeness.record_comparison(peers);
            if matches!(result, Ok(true)) {
                self.next_comparison_at = Instant::now() + COMPARISON_INTERVAL;
            }
        }
        result.map(drop)
    }

    /// Returns whether a retained time below `upper` is neither in the files nor computable from the tables' changes.
    async fn lacks_retained_times(&self, upper: Timestamp) -> bool {
        !self.copier.list_gaps(RetainedTimes::Possible).is_empty()
            || (self.copier.get_upper() < upper && !self.can_view_continue().await)
    }

    /// Returns whether the archive is that of a view, and workers that are up have all later changes of its base tables.
    /// The archive's hold keeps those until the view runs again.
    async fn can_view_continue(&self) -> bool {
        let (metadata, view) = (self.host.cluster.get_metadata(), self.archive.collection);
        let last_timestamp = self.copier.get_upper().saturating_sub(1).max(self.copier.get_required_since());
        let is_computed = |item: &Arc<Item>| item.as_table().is_none() && item.created_at <= last_timestamp;
        if !metadata.catalog.get_item(view).is_some_and(is_computed) {
            return false;
        }
        let inputs = sort_by_dependencies([view], |id| metadata.list_inputs(id));
        let inputs = Vec::from_iter(inputs.into_iter().filter_map(|id| metadata.catalog.get_stored_item(id)));
        let lacks_definition = |view: &&Arc<Item>| {
            let definition = metadata.catalog.find_definition_at(view.id, last_timestamp);
            definition.is_some_and(|(_, item)| item.revision.defined_at > last_timestamp.max(item.created_at))
        };
        if inputs.iter().filter(|item| item.as_materialized_view().is_some()).any(lacks_definition) {
            return false;
        }
        for table in Vec::from_iter(inputs.into_iter().filter(|item| item.as_table().is_some())) {
            for partition in Vec::from_iter(metadata.list_partitions(table.id)) {
                if !self.has_live_changes(partition, last_timestamp.max(table.created_at)).await {
                    return false;
                }
            }
        }
        true
    }

    /// Returns whether a replica of `partition` has every change after `since`.
    async fn has_live_changes(&self, partition: PartitionId, since: Timestamp) -> bool {
        let (client, metadata) = (&self.host.history_client, self.host.cluster.get_metadata());
        for &node in metadata.get_replicas(partition) {
            let span = client.fetch_span(HistorySource::new(node, partition), since).await;
            if span.is_ok_and(|span| span.is_some_and(|span| span.is_live && span.since == since)) {
                return true;
            }
        }
        false
    }
}

/// Discards the unreadable files of `archive` whose times from `since` on a peer has intact. Two workers never rely on
/// each other, because each marks its file before it asks.
async fn discard_replaceable_files(host: &HostState, archive: PartitionId, since: Timestamp) {
    let files = host.history.get_files(archive).list_unreadable_files();
    if files.is_empty() {
        return;
    }
    let peers = Peers::list(host, archive);
    let (replies, _) = peers.call_all(|source| host.history_client.fetch_intact_intervals(source)).await;
    for file in files {
        let first_timestamp = file.get_snapshot_timestamp().unwrap_or_else(|| file.extent.lower - 1).max(since);
        let mut intervals = replies.iter().flat_map(|(_, intervals)| intervals);
        if intervals.any(|interval| interval.contains(&first_timestamp) && file.extent.upper <= interval.end) {
            host.history.discard_file(&file);
        }
    }
}

/// Returns whether one of `outer` contains the part within `times` of each of `inner`. An interval that ends with the
/// first of `times` is no span, so it cannot be copied and is ignored.
fn contains_intervals(outer: &[Range<Timestamp>], inner: &[Range<Timestamp>], times: &Range<Timestamp>) -> bool {
    let parts = inner.iter().map(|interval| interval.start.max(times.start)..interval.end.min(times.end));
    let mut parts = parts.filter(|part| !part.is_empty() && part.end > times.start + 1);
    parts.all(|part| outer.iter().any(|interval| interval.start <= part.start && part.end <= interval.end))
}
