//! Entry points into long version chains, which readers leave for each other.
//!
//! A hot key has a version per timestamp, and reads behind a lagging view ask for one that is seconds old.
//! Their timestamps creep forward, so a record shortly after one read's horizon serves the next ones too.
//!
//! A shortcut is only a hint. It is used if it names a live record of the same slot that ends at or after the
//! horizon. A slot is reused only once all its records have expired, so that record is in the chain.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};

use crate::undo_log::UndoLog;
use crate::version::{Sequence, Version};

/// A strict read is fewer cuts old than this, and so never touches a shortcut.
const SHORT_CHAIN_LENGTH: usize = 16;
/// A shortcut leads to a record between one and two times this many versions after the one that was read.
const LEAD_VERSION_COUNT: usize = 32;
/// Slots share this many shortcuts.
const SHORTCUT_COUNT: usize = 4095;

/// Allocated by the first read that needs it.
#[derive(Default)]
pub(crate) struct ChainShortcuts(OnceLock<Box<[AtomicU64]>>);

impl UndoLog {
    /// Returns the version that `horizon` sees instead of the later `current`, with the change that ended it. If that version
    /// has expired, the error is the last expired change of the slot.
    pub fn find_old_version(
        &self,
        current: &Version<'_>,
        horizon: Sequence,
    ) -> Result<(Sequence, Version<'_>), Sequence> {
        let (mut end, mut shortcut) = (current.begin, None);
        let mut milestones = [end; 2];
        for version_count in 1.. {
            let version = self.find_version(end).ok_or(end)?;
            if version.begin < horizon {
                shortcut.inspect(|shortcut: &&AtomicU64| shortcut.store(milestones[0], Ordering::Relaxed));
                return Ok((end, version));
            }
            end = version.begin;
            if version_count == SHORT_CHAIN_LENGTH {
                let hint = shortcut.insert(self.get_shortcut(current)).load(Ordering::Relaxed);
                if (horizon..end).contains(&hint)
                    && self.find_version(hint).is_some_and(|other| other.slot == current.slot)
                {
                    (end, milestones) = (hint, [hint; 2]);
                }
            } else if version_count % LEAD_VERSION_COUNT == 0 {
                milestones = [milestones[1], end];
            }
        }
        unreachable!("a chain is shorter than the undo log")
    }

    fn get_shortcut(&self, version: &Version<'_>) -> &AtomicU64 {
        let create_shortcuts = || (0..SHORTCUT_COUNT).map(|_| AtomicU64::new(0)).collect();
        let shortcuts = self.shortcuts.0.get_or_init(|| self.memory.charge_allocations(create_shortcuts));
        &shortcuts[version.slot as usize % SHORTCUT_COUNT]
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};
    use tidemark_repr::{Datum, Key, Row, Timestamp};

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
