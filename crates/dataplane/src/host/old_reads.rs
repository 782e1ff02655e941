//! Keeps an index readable at the old times that peeks currently ask it for.
//!
//! Below the index's since a peek undoes the changelog, which costs time in proportion to its age.
//! Stale reads behind a lagging view do that all the time, at timestamps that creep forward. While
//! such reads arrive, the index's since waits for them, and they become plain lookups. This affects
//! cost only: the same times are readable either way.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use tidemark_repr::Timestamp;
use tidemark_timeline::Compaction;

/// A read counts for this many calls of [`OldReads::end_round`].
const WINDOW_ROUND_COUNT: usize = 30;
/// Older reads are served from the changelog, so that they cannot double the size of a long history.
const MAX_AGE_MS: u64 = 60_000;
/// Reads this close to the index's since count too, because the next ones may be below it.
const MARGIN_MS: u64 = 200;

/// Returns whether a read at `timestamp` is about to need the changelog, because no hold covers it.
pub(crate) fn is_old_read(timestamp: Timestamp, compaction: &Compaction) -> bool {
    (compaction.index_since.saturating_sub(MAX_AGE_MS)..compaction.index_since + MARGIN_MS).contains(&timestamp)
        && compaction.snapshots.binary_search(&timestamp).is_err()
}

/// The old reads of one replica.
pub(crate) struct OldReads {
    oldest_in_round: AtomicU64,
    oldest_by_round: Mutex<VecDeque<Timestamp>>,
}

impl Default for OldReads {
    fn default() -> Self {
        Self { oldest_in_round: AtomicU64::new(Timestamp::MAX), oldest_by_round: Mutex::default() }
    }
}

impl OldReads {
    pub fn record_read(&self, timestamp: Timestamp) {
        self.oldest_in_round.fetch_min(timestamp, Ordering::Relaxed);
    }

    /// Returns the oldest time that was read lately, or `Timestamp::MAX`.
    pub fn end_round(&self) -> Timestamp {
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
    fn only_reads_of_the_last_minute_that_no_hold_covers_are_old() {
        let compaction = Compaction { index_since: 99_000, snapshots: vec![80_000], ..Compaction::default() };
        let results = [10_000, 80_000, 95_000, 100_000].map(|timestamp| is_old_read(timestamp, &compaction));
        assert_eq!(results, [false, false, true, false]);
    }

    #[test]
    fn a_read_counts_for_a_limited_number_of_rounds() {
        let reads = OldReads::default();
        reads.record_read(95_000);
        assert!((0..WINDOW_ROUND_COUNT).all(|_| reads.end_round() == 95_000));
        assert_eq!(reads.end_round(), Timestamp::MAX);
    }
}
