//! Finds old versions of hot keys in amortized constant time, by shortcuts that readers leave for each other.
//!
//! A hot key has a version per timestamp. While writes are ahead of the published time, and behind a lagging view, reads ask
//! for one that is many versions old, at timestamps that creep forward. A reader therefore leaves the record that it found, and
//! links each record that it passed to the next newer one. The next reader starts there. Writers do none of this work.
//!
//! A shortcut is only a hint. It is used if it names a live record of the same slot. A slot is reused only once all its
//! records have expired, so that record is in the chain.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering};

use crate::undo_log::UndoLog;
use crate::version::{Sequence, Slot, Version};
use crate::version_page::PAGE_RECORD_COUNT;

/// Walking this many records costs no more cache misses than using a shortcut.
const SHORT_CHAIN_LENGTH: usize = 3;
/// Slots share this many shortcuts, which fill an allocation of 8 KiB.
const SHORTCUT_COUNT: usize = 1023;
/// Reads whose ages differ by this factor use different shortcuts, so strict reads do not displace those of stale ones.
const AGE_CLASS_FACTOR: Sequence = 8;
/// The distance between a slot's shortcuts for successive ages. It is large, because hot slots are often adjacent.
const AGE_CLASS_STRIDE: usize = 389;

/// Allocated by the first read that needs it.
#[derive(Default)]
pub(crate) struct ChainShortcuts(OnceLock<Box<[AtomicU64; SHORTCUT_COUNT]>>);

/// For each record of a page, the distance to the next change of its slot, or zero if no reader has passed it.
#[derive(Default)]
pub(crate) struct ForwardLinks(OnceLock<Box<[AtomicU32; PAGE_RECORD_COUNT]>>);

/// A version with the change that ended it. If the version has expired, the error is the last expired change of its slot.
type OldVersion<'a> = Result<(Sequence, Version<'a>), Sequence>;

impl UndoLog {
    /// Returns the version that `horizon` sees instead of the later `current`.
    pub fn find_old_version(&self, current: &Version<'_>, horizon: Sequence) -> OldVersion<'_> {
        let mut end = current.begin;
        for _ in 0..SHORT_CHAIN_LENGTH {
            let version = self.find_version(end).ok_or(end)?;
            if version.begin < horizon {
                return Ok((end, version));
            }
            end = version.begin;
        }
        let shortcut = self.get_shortcut(current.slot, horizon);
        let hint = shortcut.load(Ordering::Relaxed);
        let is_closer = hint.abs_diff(horizon) < end - horizon;
        if is_closer && self.find_version(hint).is_some_and(|version| version.slot == current.slot) {
            let mut changes = std::iter::successors(Some(hint), |change| self.find_linked_change(*change));
            end = changes.find(|change| *change >= horizon).unwrap_or(end);
        }
        self.walk_and_link_chain(end, horizon, shortcut)
    }

    /// Walks back from the record `end`, and points `shortcut` at the last one that it reaches.
    fn walk_and_link_chain(&self, mut end: Sequence, horizon: Sequence, shortcut: &AtomicU64) -> OldVersion<'_> {
        let mut version = self.find_version(end).ok_or(end)?;
        while version.begin >= horizon
            && let Some(earlier) = self.find_version(version.begin)
        {
            let (ForwardLinks(links), index) = self.get_forward_links(version.begin);
            let distance = u32::try_from(end - version.begin).unwrap_or(0);
            links.get_or_init(|| self.allocate_zeros())[index].store(distance, Ordering::Relaxed);
            (end, version) = (version.begin, earlier);
        }
        shortcut.store(end, Ordering::Relaxed);
        if version.begin < horizon { Ok((end, version)) } else { Err(version.begin) }
    }

    /// Returns the next change of the slot of the live record `sequence`, if a reader has linked it.
    fn find_linked_change(&self, sequence: Sequence) -> Option<Sequence> {
        let (ForwardLinks(links), index) = self.get_forward_links(sequence);
        let distance = links.get()?[index].load(Ordering::Relaxed);
        (distance > 0).then(|| sequence + Sequence::from(distance))
    }

    fn get_shortcut(&self, slot: Slot, horizon: Sequence) -> &AtomicU64 {
        let age_class = (self.get_live_range().end - horizon).ilog(AGE_CLASS_FACTOR) as usize;
        let shortcuts = self.shortcuts.0.get_or_init(|| self.allocate_zeros());
        &shortcuts[(slot as usize + age_class * AGE_CLASS_STRIDE) % SHORTCUT_COUNT]
    }

    fn allocate_zeros<T: Default, const LENGTH: usize>(&self) -> Box<[T; LENGTH]> {
        self.memory.charge_allocations(|| Box::new(std::array::from_fn(|_| T::default())))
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
