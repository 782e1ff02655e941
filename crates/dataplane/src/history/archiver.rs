//! Keeps an ingest worker's copies of archives current, and reports them to the coordinator.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tidemark_client::ControlClient;
use tidemark_protocol::control::Report;
use tidemark_protocol::history::ArchiveStatus;
use tidemark_protocol::replica::Refusal;
use tidemark_repr::PartitionId;
use tidemark_runtime::task::JoinSet;
use tidemark_runtime::timing::BACKGROUND_INTERVAL;
use tidemark_timeline::{Backoff, HoldKind};
use tokio::sync::Semaphore;
use tokio::time::Instant;

use super::ArchiveCopier;
use crate::host::HostState;

/// The inputs of a view keep their changes until they are copied. At half of the default history that costs nothing.
/// The interval doubles after each failure of the disk, because an attempt may write a whole snapshot.
const COPY_INTERVAL: Backoff = Backoff::new(Duration::from_secs(5), Duration::from_secs(80));
/// How often a copy asks the others for the times that it lacks. A table is copied only then, because its log has made
/// the changes durable already.
const COMPARISON_INTERVAL: Duration = Duration::from_secs(30);
/// The archives that a worker copies at the same time, which bounds their load on the disk of the logs.
const MAX_CONCURRENT_COPIES: usize = 4;

struct RunningArchive {
    is_complete: Arc<AtomicBool>,
    _task: JoinSet<()>,
}

/// Runs until it is dropped.
pub(crate) async fn maintain_archives(host: Arc<HostState>, control: ControlClient) {
    let slots = Arc::new(Semaphore::new(MAX_CONCURRENT_COPIES));
    let (mut archives, mut reported) = (BTreeMap::<PartitionId, RunningArchive>::new(), BTreeMap::new());
    loop {
        let metadata = host.cluster.get_metadata();
        let is_local = |archive: &PartitionId| metadata.is_archiver(host.cluster.node_id, *archive);
        archives.retain(|archive, _| is_local(archive));
        for archive in metadata.catalog.list_archives().filter(is_local) {
            archives.entry(archive).or_insert_with(|| {
                let (is_complete, mut task) = (Arc::<AtomicBool>::default(), JoinSet::new());
                task.spawn(follow_archive(host.clone(), archive, slots.clone(), is_complete.clone()));
                RunningArchive { is_complete, _task: task }
            });
        }
        let describe = |(archive, running): (&PartitionId, &RunningArchive)| {
            (*archive, build_status(&host, *archive, running.is_complete.load(Ordering::Acquire)))
        };
        let statuses: BTreeMap<_, _> = archives.iter().map(describe).collect();
        if statuses != reported {
            reported.clone_from(&statuses);
            control.send_report(Report::Archives(statuses));
        }
        tokio::time::sleep(BACKGROUND_INTERVAL).await;
    }
}

fn build_status(host: &HostState, archive: PartitionId, is_complete: bool) -> ArchiveStatus {
    let files = host.history.get_files(archive);
    let required_since = host.cluster.compaction.borrow().find_hold(HoldKind::Retention, archive.collection);
    let intervals = files.list_intervals();
    ArchiveStatus {
        since: intervals.first().map_or(0, |interval| interval.start),
        upper: intervals.last().map_or(0, |interval| interval.end),
        gap_count: intervals.len().saturating_sub(1) as u64,
        byte_count: files.count_bytes(),
        is_truncated: required_since.is_some_and(|since| since < files.truncated_since),
        is_complete,
    }
}

async fn follow_archive(
    host: Arc<HostState>,
    archive: PartitionId,
    slots: Arc<Semaphore>,
    is_complete: Arc<AtomicBool>,
) {
    // Until then, the replicas may compact what follows a snapshot that is being copied.
    let mut compactions = host.cluster.compaction.clone();
    drop(compactions.wait_for(|holds| holds.find_hold(HoldKind::Retention, archive.collection).is_some()).await);
    let is_table = host.cluster.get_metadata().get_log(archive).is_some();
    let mut copier = ArchiveCopier::new(host.history_client.clone(), host.history.clone(), archive);
    let (mut interval, mut next_comparison_at, mut known_lost_file_count) = (COPY_INTERVAL, Instant::now(), 0);
    loop {
        let (upper, required_since) = (copier.get_upper(), copier.get_required_since());
        let lost_file_count = host.history.get_files(archive).lost_file_count;
        if lost_file_count != known_lost_file_count {
            (known_lost_file_count, next_comparison_at) = (lost_file_count, Instant::now());
        }
        let is_comparison = upper == 0 || Instant::now() >= next_comparison_at;
        if is_comparison || !is_table {
            let _slot = slots.acquire().await;
            let last_timestamp = upper.checked_sub(1).unwrap_or(required_since);
            let lower = if is_comparison { last_timestamp.min(required_since) } else { last_timestamp };
            let result = copier.copy_missing_times(lower..host.cluster.get_published_timestamp() + 1).await;
            if is_comparison && matches!(result, Ok(true)) {
                is_complete.store(true, Ordering::Release);
                next_comparison_at = Instant::now() + COMPARISON_INTERVAL;
            }
            match result {
                Ok(_) => interval = COPY_INTERVAL,
                // The source has stopped or compacted, and the next attempt chooses another.
                Err(error)
                    if matches!(error.downcast_ref(), Some(Refusal::Unavailable | Refusal::Compacted { .. })) => {}
                Err(error) => {
                    metrics::counter!("tidemark_history_write_failures_total").increment(1);
                    tracing::warn!(collection = %archive.collection, "cannot archive retained history: {error:#}");
                    interval.record_failure();
                }
            }
        }
        tokio::time::sleep(interval.get_delay()).await;
    }
}
