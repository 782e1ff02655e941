//! Divides the memory and the disk of a host among its logs, so that their total does not grow with their number.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tidemark_repr::memory::MemoryPart;

use crate::GroupId;
use crate::disk_space::DiskSpace;
use crate::host::Replicas;
use crate::replica::Replica;

/// Users and healthy followers read an entry within this time of its commit.
const BUDGET_INTERVAL: Duration = Duration::from_millis(500);
/// The bodies that all logs keep in memory for longer than [`BUDGET_INTERVAL`] after their commit.
const CACHE_BYTES: usize = 32 << 20;
/// The entries that all logs may have after their snapshots. Their slots in the index take 28 MiB.
const MAX_ENTRY_COUNT: u64 = 1 << 19;
/// A snapshot that only frees slots may cost this much per slot. A log with fewer entries has an index of less than 6 %
/// of its snapshot's size.
const MAX_SNAPSHOT_BYTES_PER_ENTRY: u64 = 1024;

/// A log's snapshot, and the committed entries after it.
#[derive(Clone, Copy)]
struct LogUsage {
    snapshot_bytes: u64,
    entry_count: u64,
    entry_bytes: u64,
}

/// Trims the caches of `replicas` and requests their snapshots, until the host stops.
pub async fn enforce_budgets(replicas: Replicas, disk_space: Arc<DiskSpace>) {
    let mut previous_commits = HashMap::<GroupId, u64>::new();
    loop {
        tokio::time::sleep(BUDGET_INTERVAL).await;
        let replicas: Vec<_> = replicas.lock().values().cloned().collect();
        let Some(first) = replicas.first() else { continue };
        for replica in &replicas {
            let end_index = previous_commits.insert(replica.id, count_committed_entries(replica)).unwrap_or(0);
            let mut index = replica.wal.lock_index();
            index.evict_bodies((MemoryPart::LogCache.bound_bytes(CACHE_BYTES) / replicas.len()) as u64, end_index);
            index.release_capacity();
        }
        let usages: Vec<_> = replicas.iter().map(|replica| measure_usage(replica)).collect();
        disk_space.record_largest_snapshot(usages.iter().map(|usage| usage.snapshot_bytes).max().unwrap_or(0));
        let requested = choose_snapshots(&usages, first.wal.measure_spare_bytes().await);
        for (index, replica) in replicas.iter().enumerate() {
            replica.is_snapshot_requested.store(requested.contains(&index), Ordering::Relaxed);
        }
        let memory_bytes: u64 = replicas.iter().map(|replica| replica.wal.lock_index().update_memory_account()).sum();
        metrics::gauge!("tidemark_wal_memory_bytes").set(memory_bytes as f64);
    }
}

fn count_committed_entries(replica: &Replica) -> u64 {
    replica.committed.borrow().map_or(0, |position| position.index + 1)
}

fn measure_usage(replica: &Replica) -> LogUsage {
    let snapshot = replica.snapshots.get_current();
    let first_index = snapshot.as_ref().map_or(0, |snapshot| snapshot.descriptor.position.index + 1);
    let end_index = count_committed_entries(replica).max(first_index);
    LogUsage {
        snapshot_bytes: snapshot.map_or(0, |snapshot| snapshot.descriptor.length),
        entry_count: end_index - first_index,
        entry_bytes: replica.wal.lock_index().sum_entry_bytes(first_index..end_index),
    }
}

/// Returns the indexes of the `usages` that need a snapshot, because all logs together have too many entries, or have
/// taken half of the disk space that they may use. Only logs of at least the average size are chosen.
fn choose_snapshots(usages: &[LogUsage], spare_bytes: u64) -> Vec<usize> {
    let log_count = usages.len() as u64;
    let total_count: u64 = usages.iter().map(|usage| usage.entry_count).sum();
    let total_bytes: u64 = usages.iter().map(|usage| usage.entry_bytes).sum();
    let frees_disk = |usage: &LogUsage| total_bytes >= spare_bytes && usage.entry_bytes * log_count >= total_bytes;
    let frees_memory = |usage: &LogUsage| {
        total_count > MAX_ENTRY_COUNT
            && usage.entry_count * log_count >= total_count
            && usage.entry_count * MAX_SNAPSHOT_BYTES_PER_ENTRY >= usage.snapshot_bytes
    };
    let mut candidates: Vec<_> =
        usages.iter().enumerate().filter(|(_, usage)| frees_disk(usage) || frees_memory(usage)).collect();
    candidates.sort_by_key(|(_, usage)| Reverse(usage.entry_bytes));
    // The reserve holds one snapshot. Further ones that do not fit would make all of them fail.
    let (mut chosen, mut remaining_bytes) = (Vec::new(), spare_bytes);
    for (index, usage) in candidates {
        let required_bytes = if chosen.is_empty() { 0 } else { usage.snapshot_bytes };
        if required_bytes <= remaining_bytes {
            remaining_bytes -= required_bytes;
            chosen.push(index);
        }
    }
    chosen
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_usage(snapshot_bytes: u64, entry_count: u64) -> LogUsage {
        LogUsage { snapshot_bytes, entry_count, entry_bytes: 200 * entry_count }
    }

    #[test]
    fn the_entries_of_a_host_are_bounded_for_any_log_count() {
        for log_count in [1, 16, 256] {
            let mut usages = vec![create_usage(4096, 0); log_count];
            for _ in 0..2000 {
                usages.iter_mut().for_each(|usage| *usage = create_usage(4096, usage.entry_count + 1000));
                for index in choose_snapshots(&usages, u64::MAX) {
                    usages[index] = create_usage(4096, 0);
                }
                assert!(usages.iter().map(|usage| usage.entry_count).sum::<u64>() <= MAX_ENTRY_COUNT);
            }
        }
    }

    #[test]
    fn a_large_snapshot_is_not_rewritten_to_free_a_small_index() {
        assert!(choose_snapshots(&[create_usage(10 << 30, 1 << 20)], u64::MAX).is_empty());
    }

    #[test]
    fn a_low_disk_gets_only_the_snapshots_that_fit() {
        let usages = [create_usage(5000, 100), create_usage(5000, 1), create_usage(5000, 120)];
        assert!(choose_snapshots(&usages, 50_000).is_empty());
        assert_eq!(choose_snapshots(&usages, 40_000), [2, 0]);
        assert_eq!(choose_snapshots(&usages, 0), [2]);
    }
}
