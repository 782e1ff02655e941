//! Purges the log below the snapshot and deletes its segments.

use std::sync::atomic::Ordering;

use openraft::async_runtime::WatchReceiver;
use tidemark_runtime::timing::{MAINTENANCE_INTERVAL, sleep_until_tick};

use crate::raft::{Raft, to_position};
use crate::replica::{Replica, run_blocking};

/// The entries that all logs of a host keep below their snapshots. Their slots in the index take 14 MiB.
const RETAINED_ENTRY_COUNT: u64 = 1 << 18;
/// The disk space is measured again after this many [`MAINTENANCE_INTERVAL`]s, which keeps idle logs cheap.
const MEASUREMENT_PERIOD: u64 = 10;

/// Tells Raft about registered snapshots, and has it purge the entries that are not retained.
pub async fn compact_log(replica: &Replica, raft: &Raft) -> anyhow::Result<()> {
    let (mut compacted_snapshot, mut requested_index) = (None, None);
    for iteration in 0u64.. {
        sleep_until_tick(MAINTENANCE_INTERVAL).await;
        replica.snapshots.transfers.expire_transfers();
        let Some(snapshot) = replica.snapshots.get_position() else { continue };
        if raft.metrics().borrow_watched().snapshot.map(to_position) < Some(snapshot) {
            raft.trigger().snapshot().await?;
            continue;
        }
        let discarded = replica.first_retained_index.load(Ordering::Relaxed).checked_sub(1);
        let mut purge_index = replica.wal.lock_index().purged.map(|purged| purged.index).max(discarded);
        if replica.wal.get_error().is_some() {
            purge_index = Some(snapshot.index);
        } else if compacted_snapshot != Some(snapshot) || iteration.is_multiple_of(MEASUREMENT_PERIOD) {
            purge_index = purge_index.max(find_purge_index(replica, snapshot.index).await);
            compacted_snapshot = Some(snapshot);
        }
        // Raft purges no further than the snapshot that it knows.
        if let Some(index) = purge_index.min(Some(snapshot.index)).filter(|index| Some(*index) > requested_index) {
            raft.trigger().purge_log(index).await?;
            requested_index = Some(index);
        }
    }
    Ok(())
}

async fn find_purge_index(replica: &Replica, snapshot_index: u64) -> Option<u64> {
    let disk_space = replica.wal.get_disk_space();
    let share_bytes = disk_space.compute_share_bytes(replica.wal.measure_spare_bytes().await);
    let retained_bytes = replica.options.retained_bytes.min(share_bytes);
    let by_count = snapshot_index.checked_sub(RETAINED_ENTRY_COUNT / disk_space.get_log_count());
    replica.wal.lock_index().find_purge_index(snapshot_index, retained_bytes).max(by_count)
}

/// Deletes purged segments, and purges all entries below the snapshot while the log cannot be written.
///
/// It does not go through Raft, which neither starts nor continues before its vote is written. Only a leader reads
/// those entries. A leader has written its vote, so [`compact_log`] works for it.
pub async fn reclaim_disk_space(replica: &Replica) -> std::convert::Infallible {
    loop {
        sleep_until_tick(MAINTENANCE_INTERVAL).await;
        if let Some(snapshot) = replica.snapshots.get_position().filter(|_| replica.wal.get_error().is_some()) {
            let is_running = replica.raft.borrow().is_some();
            let mut index = replica.wal.lock_index();
            let has_won = index.vote.is_some_and(|vote| vote.is_committed && vote.term.leader == replica.node_id);
            if !(is_running && has_won) && index.get_position(snapshot.index) == Some(snapshot) {
                index.purge_entries(snapshot);
                replica.wal.has_changed.notify_waiters();
            }
        }
        if replica.wal.find_obsolete_segment().is_some() {
            let wal = replica.wal.clone();
            if let Err(error) = run_blocking(move || wal.delete_obsolete_segments()).await {
                tracing::warn!(group = %replica.id, %error, "cannot delete a log segment; retrying");
            }
        }
    }
}
