//! Keeps the indexes readable at the old times that peeks currently ask for.
//!
//! Below the index's since a peek undoes the changelog, which costs time in proportion to its age.
//! Stale reads behind a lagging view do that all the time, at timestamps that creep forward. While
//! such reads arrive, the index's since waits for them, and they become plain lookups. This affects
//! cost only: the same times are readable either way.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use arc_swap::ArcSwap;
use parking_lot::Mutex;
use tidemark_repr::Timestamp;
use tidemark_timeline::Compaction;

/// A read counts for this many calls of [`OldReads::update_window`].
const WINDOW_ROUND_COUNT: usize = 30;
/// Older reads are served from the changelog, so that they cannot double the size of a long history.
const MAX_AGE_MS: u64 = 30_000;
/// Reads this close to the index's since count too, because the next ones may be below it.
const MARGIN_MS: u64 = 200;

pub(crate) struct OldReads {
    compaction: ArcSwap<Compaction>,
    /// The times that count are `oldest_counted..newest_counted`.
    oldest_counted: AtomicU64,
    newest_counted: AtomicU64,
    oldest_in_round: AtomicU64,
    oldest_by_round: Mutex<VecDeque<Timestamp>>,
}

impl Default for OldReads {
    fn default() -> Self {
        Self {
            compaction: ArcSwap::default(),
            oldest_counted: AtomicU64::new(0),
            newest_counted: AtomicU64::new(0),
            oldest_in_round: AtomicU64::new(Timestamp::MAX),
            oldest_by_round: Mutex::default(),
        }
    }
}

impl OldReads {
    #[inline]
    pub fn record_read(&self, timestamp: Timestamp) {
        if timestamp < self.newest_counted.load(Ordering::Relaxed)
            && timestamp >= self.oldest_counted.load(Ordering::Relaxed)
            && self.compaction.load().snapshots.binary_search(&timestamp).is_err()
        {
            self.oldest_in_round.fetch_min(timestamp, Ordering::Relaxed);
        }
    }

    /// Ends a round, and returns the oldest time that was read lately, or `Timestamp::MAX`.
    pub fn update_window(&self, compaction: &Arc<Compaction>, published: Timestamp) -> Timestamp {
        self.compaction.store(compaction.clone());
        self.oldest_counted.store(published.saturating_sub(MAX_AGE_MS), Ordering::Relaxed);
        self.newest_counted.store(compaction.index_since + MARGIN_MS, Ordering::Relaxed);
        let mut rounds = self.oldest_by_round.lock();
        rounds.push_front(self.oldest_in_round.swap(Timestamp::MAX, Ordering::Relaxed));
        rounds.truncate(WINDOW_ROUND_COUNT);
        rounds.iter().copied().fold(Timestamp::MAX, Ord::min)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_recent_reads_that_no_hold_covers_count_and_only_for_a_while() {
        let reads = OldReads::default();
        let compaction = Arc::new(Compaction { index_since: 99_000, snapshots: vec![80_000], ..Compaction::default() });
        let update_window = || reads.update_window(&compaction, 100_000);
        update_window();
        [10_000, 80_000, 100_000].into_iter().for_each(|timestamp| reads.record_read(timestamp));
        assert_eq!(update_window(), Timestamp::MAX);
        reads.record_read(95_000);
        assert!((0..WINDOW_ROUND_COUNT).all(|_| update_window() == 95_000));
        assert_eq!(update_window(), Timestamp::MAX);
    }
}
