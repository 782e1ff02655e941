//! Decides what leaves memory above the history budget. It does no I/O.
//!
//! Changes can move to disk, and row versions cannot. So versions may take most of the budget before a hold is revoked,
//! and changes are revoked only if the disk does not take them and no archive needs them.

use tidemark_repr::Timestamp;
use tidemark_repr::memory::{MemoryClass, MemoryPart, MemoryPool};
use tidemark_store::SnapshotBytes;

/// Changelogs keep this fraction of the budget whatever the versions take, so that spilled files are not tiny.
const CHANGELOG_SHARE_DIVISOR: usize = 4;
/// A spill frees this fraction of the budget beyond the excess, for the same reason.
const HEADROOM_DIVISOR: usize = 16;
/// The changes that may wait for a slow or full disk, unless a quarter of the budget is more. It covers the largest
/// transaction.
const MIN_SPILL_BACKLOG_BYTES: usize = 512 << 20;

/// The history in the memory of a worker.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct HistoryUsage {
    pub budget_bytes: usize,
    pub changelog_bytes: usize,
    pub version_bytes: usize,
}

impl HistoryUsage {
    /// Lowers the budget to what `pool` has left for history. Half a step remains, so that short transactions keep their holds.
    /// The pool does not count the `compression_savings_bytes` of the changelogs, so a spill cannot return them.
    pub fn fit_budget(self, pool: &MemoryPool, compression_savings_bytes: usize) -> Self {
        let resident_bytes = self.changelog_bytes + self.version_bytes - compression_savings_bytes;
        let attainable_bytes = pool.get_attainable_bytes(MemoryClass::Spillable, resident_bytes);
        Self { budget_bytes: self.budget_bytes.min(attainable_bytes.max(pool.get_step_bytes() / 2)), ..self }
    }

    pub fn is_above_budget(self) -> bool {
        self.changelog_bytes + self.version_bytes > self.budget_bytes
    }

    fn get_version_limit_bytes(self) -> usize {
        self.budget_bytes - self.budget_bytes / CHANGELOG_SHARE_DIVISOR
    }

    /// Returns how many of the `revocable_bytes` of versions must be freed.
    pub fn count_excess_version_bytes(self, revocable_bytes: usize) -> usize {
        let excess_bytes = (self.changelog_bytes + self.version_bytes).saturating_sub(self.budget_bytes);
        revocable_bytes.saturating_sub(self.get_version_limit_bytes()).min(excess_bytes)
    }

    /// Returns how many bytes of changes should leave memory.
    pub fn count_excess_change_bytes(self) -> usize {
        let limit_bytes = self.budget_bytes - self.version_bytes.min(self.get_version_limit_bytes());
        match self.changelog_bytes.saturating_sub(limit_bytes) {
            0 => 0,
            excess_bytes => excess_bytes + self.budget_bytes / HEADROOM_DIVISOR,
        }
    }

    /// Returns how many of those bytes cannot wait for the disk any longer.
    pub fn count_overdue_change_bytes(self) -> usize {
        self.count_excess_change_bytes().saturating_sub(self.get_backlog_limit_bytes())
    }

    /// Returns how many bytes of changes may wait for the disk.
    pub fn get_backlog_limit_bytes(self) -> usize {
        MemoryPart::SpillBacklog.bound_bytes(MIN_SPILL_BACKLOG_BYTES.max(self.budget_bytes / 4))
    }
}

/// Returns those of the ascending `snapshots` that free the most per revoked hold, up to about `required_bytes`, and
/// the bytes that the best of them frees. Versions that several snapshots share are freed by revoking the oldest ones.
pub(super) fn choose_snapshots(snapshots: &[SnapshotBytes], required_bytes: usize) -> (Vec<Timestamp>, usize) {
    let (mut prefix_length, mut bytes_per_hold, mut prefix_bytes) = (0, 0, 0);
    for (index, snapshot) in snapshots.iter().enumerate() {
        prefix_bytes += snapshot.latest_bytes;
        if prefix_bytes.div_ceil(index + 1) > bytes_per_hold {
            (prefix_length, bytes_per_hold) = (index + 1, prefix_bytes.div_ceil(index + 1));
        }
    }
    let mut ranked = Vec::from_iter(snapshots);
    ranked.sort_by_key(|snapshot| std::cmp::Reverse(snapshot.exclusive_bytes));
    let best_single_bytes = ranked.first().map_or(0, |snapshot| snapshot.exclusive_bytes);
    let is_prefix_better = bytes_per_hold > best_single_bytes;
    let best_bytes = bytes_per_hold.max(best_single_bytes);
    let candidates: Vec<_> = match is_prefix_better {
        true => snapshots.iter().map(|snapshot| (snapshot.timestamp, snapshot.latest_bytes)).collect(),
        false => ranked.iter().map(|snapshot| (snapshot.timestamp, snapshot.exclusive_bytes)).collect(),
    };
    let (mut chosen, mut freed_bytes) = (Vec::new(), 0);
    for (timestamp, byte_count) in candidates {
        let is_required = is_prefix_better && chosen.len() < prefix_length;
        // A much smaller hold waits for the next measurement, which may find a better choice.
        if !is_required && (freed_bytes >= required_bytes || 2 * byte_count <= best_bytes) {
            break;
        }
        chosen.push(timestamp);
        freed_bytes += byte_count;
    }
    (chosen, best_bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each snapshot is its exclusive and its latest bytes, and its index is its timestamp.
    fn choose_indexes(sizes: &[(usize, usize)], required_bytes: usize) -> Vec<Timestamp> {
        let describe =
            |(&(exclusive_bytes, latest_bytes), timestamp)| SnapshotBytes { timestamp, exclusive_bytes, latest_bytes };
        choose_snapshots(&sizes.iter().zip(0..).map(describe).collect::<Vec<_>>(), required_bytes).0
    }

    #[test]
    fn the_snapshot_that_frees_the_most_is_revoked_and_not_the_oldest() {
        let sizes = [(10, 10), (900, 900), (10, 50), (600, 600)];
        assert_eq!(choose_indexes(&sizes, 500), [1]);
        assert_eq!(choose_indexes(&sizes, 5000), [1, 3]);
        assert_eq!(choose_indexes(&[(0, 0), (0, 0)], 500), []);
    }

    #[test]
    fn snapshots_that_share_their_versions_are_revoked_together() {
        let mut sizes = vec![(0, 0); 1000];
        sizes.extend([(0, 1_000_000), (30, 30)]);
        assert_eq!(choose_indexes(&sizes, 1), Vec::from_iter(0..=1000));
    }

    #[test]
    fn compressed_changes_do_not_raise_the_budget_above_the_limit() {
        let pool = tidemark_repr::memory::NodeMemory::create().get_pool();
        pool.set_limit_bytes(256 << 20);
        pool.record_sample(110 << 20);
        let usage = HistoryUsage { budget_bytes: 2 << 30, changelog_bytes: 375 << 20, version_bytes: 0 };
        assert_eq!(usage.fit_budget(pool, 365 << 20).budget_bytes, (192 - 100) << 20);
    }

    #[test]
    fn changes_leave_memory_before_a_version_is_revoked() {
        let build_usage =
            |changelog_bytes, version_bytes| HistoryUsage { budget_bytes: 1600, changelog_bytes, version_bytes };
        for (usage, expected) in [
            (build_usage(100, 1500), (0, 0)),
            (build_usage(700, 1200), (400, 0)),
            (build_usage(400, 1500), (0, 300)),
            (build_usage(900, 1500), (600, 300)),
        ] {
            let actual = (usage.count_excess_change_bytes(), usage.count_excess_version_bytes(usage.version_bytes));
            assert_eq!((actual, usage.count_overdue_change_bytes()), (expected, 0), "{usage:?}");
        }
        assert!(build_usage(1 << 30, 0).count_overdue_change_bytes() > 0);
    }
}
