//! Entry points into long version chains, which readers leave for each other.
//!
//! A hot key has a version per timestamp, and reads behind a lagging view ask for one that is seconds old.
//! Their timestamps creep forward, so a record shortly after one read's timestamp serves the next ones too.
//!
//! A shortcut is only a hint. It is used if it names a live record of the same slot that ends after the
//! timestamp. A slot is reused only once all its records have expired, so that record is in the chain.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};

use tidemark_repr::{RowRef, Timestamp};

use crate::entry::{Entry, Slot};
use crate::undo_log::{UndoLog, UndoRecord};

/// A shortcut leads to the version that is visible this long after the read that leaves it.
const LEAD_MS: Timestamp = 500;
/// Slots share this many shortcuts.
const SHORTCUT_COUNT: usize = 4096;

/// Allocated by the first read that needs it.
#[derive(Default)]
pub(crate) struct ChainShortcuts(OnceLock<Box<[AtomicU64]>>);

impl ChainShortcuts {
    /// Returns the superseded version of `entry` that is visible at `timestamp`, unless it has expired.
    pub fn find_record<'a>(
        &self,
        log: &'a UndoLog,
        (slot, entry): (Slot, &Entry),
        timestamp: Timestamp,
    ) -> Option<(&'a UndoRecord, &'a RowRef)> {
        let mut start = entry.previous;
        if entry.begin - timestamp > 2 * LEAD_MS {
            let shortcuts = self.0.get_or_init(|| (0..SHORTCUT_COUNT).map(|_| AtomicU64::new(0)).collect());
            let shortcut = &shortcuts[slot as usize % SHORTCUT_COUNT];
            let hint = shortcut.load(Ordering::Relaxed);
            if log.get_record(hint).is_some_and(|(record, _)| record.slot == slot && record.end > timestamp) {
                start = hint;
            }
            let later_records = log.iter_chain(start).take_while(|(record, _)| record.begin > timestamp + LEAD_MS);
            start = later_records.last().map_or(start, |(record, _)| record.previous);
            shortcut.store(start, Ordering::Relaxed);
        }
        log.iter_chain(start).find(|(record, _)| record.begin <= timestamp)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};
    use tidemark_repr::{Datum, Key, Row};

    use super::*;
    use crate::{Change, Partition, Retention, Selection};

    /// Two of the keys share a shortcut, and compaction expires the records that shortcuts name.
    #[test]
    fn old_reads_in_any_order_find_their_version() {
        let mut random = StdRng::seed_from_u64(0);
        let build_row = |key: i64, time: Timestamp| Row::pack([Datum::Int(key), Datum::Int(time as i64)]);
        let partition = Partition::new(vec![0], 0);
        let initial_rows: Vec<_> = (0..=SHORTCUT_COUNT as i64).map(|key| build_row(key, 0)).collect();
        partition.apply_upserts(0, initial_rows.iter().map(|row| Change::Upsert(row)));
        let hot_keys = [0, 1, SHORTCUT_COUNT as i64];
        for time in (10..20_000).step_by(10) {
            let rows = hot_keys.map(|key| build_row(key, time));
            partition.apply_upserts(time, rows.iter().map(|row| Change::Upsert(row)));
            partition.advance_upper(time + 1);
            let since = time.saturating_sub(5_000);
            partition.compact(&Retention { since, index_since: since, snapshots: Vec::new() });
            let (key, timestamp) = (hot_keys[random.random_range(0..3)], random.random_range(since..=time));
            let selection = Selection::for_key(&[0], Key::pack([Datum::Int(key)]));
            let rows = partition.try_lookup(timestamp, &selection, 1).unwrap().unwrap();
            assert_eq!(Vec::from_iter(&rows), [(&*build_row(key, timestamp / 10 * 10), 1)]);
        }
    }
}
