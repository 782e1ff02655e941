//! The versioned rows of a partition, and their indexes.
//!
//! A slot has at most one visible version at any time: its current one, one in the undo log, or a pinned one.
//!
//! The first row of a key is hashed by that key, and its slot takes the key's later rows. A row whose key is taken gets a slot
//! that is hashed by the whole row and listed in the index of duplicates. A write therefore finds its row with two probes,
//! and a read resumes anywhere within a key, however many rows the key has. Every row of a keyless collection is hashed whole.

mod garbage_collection;
mod write;

use tidemark_repr::memory::{MemoryAccount, MemoryKind};
use tidemark_repr::{CollectionId, Key, Timestamp};

pub(crate) use self::write::SEALED_RECORD_COUNT;
use crate::current_rows::CurrentRows;
use crate::item_tree::Lifetime;
use crate::ordered_index::OrderedIndex;
use crate::pinned_versions::{PinnedVersions, SnapshotBytes};
use crate::undo_log::UndoLog;
use crate::version::{Sequence, Version};

/// A pinned version takes several dependent cache misses, where a current one is prefetched.
const PINNED_ENTRY_COST: usize = 8;

/// The rows and the indexes are charged to the account that the caller has entered.
pub(crate) struct Table {
    pub rows: CurrentRows,
    /// The slots that are hashed by their row, by primary key. It is empty in a keyless collection.
    pub duplicates: OrderedIndex,
    pub indexes: Vec<OrderedIndex>,
    undo_log: UndoLog,
    /// The time of the initial contents.
    as_of: Timestamp,
    written_timestamp: Timestamp,
    /// The first record of the write in progress, or the end of the undo log.
    first_unsealed: Sequence,
    /// About the size of the old and the new rows of the write in progress.
    pub unsealed_bytes: usize,
    /// The changes through this time expire, and are below `expiry_horizon`.
    expiry_time: Timestamp,
    expiry_horizon: Sequence,
    pinned: PinnedVersions,
}

impl Table {
    /// Returns an empty table, and the account of its rows and indexes.
    pub fn new(key_columns: &[usize], as_of: Timestamp) -> (Self, MemoryAccount) {
        let (undo_log, memory) = (UndoLog::new(), MemoryAccount::new(MemoryKind::Collection));
        let table = memory.charge_allocations(|| Self {
            rows: CurrentRows::new(key_columns),
            duplicates: OrderedIndex::new(key_columns),
            indexes: Vec::new(),
            as_of,
            written_timestamp: as_of,
            first_unsealed: undo_log.get_live_range().end,
            unsealed_bytes: 0,
            undo_log,
            expiry_time: 0,
            expiry_horizon: 0,
            pinned: PinnedVersions::new(),
        });
        (table, memory)
    }

    pub fn set_collection(&self, collection: CollectionId) {
        self.undo_log.memory.set_collection(collection);
        self.pinned.memory.set_collection(collection);
    }

    /// Returns whether a key may have several slots.
    #[inline]
    pub fn has_duplicates(&self) -> bool {
        self.rows.has_slots_hashed_by_row() && !self.rows.key.columns.is_empty()
    }

    fn iter_indexes(&self) -> impl Iterator<Item = &OrderedIndex> {
        self.indexes.iter().chain([&self.duplicates])
    }

    /// Returns the part of the rows and the indexes that exists only for versions that are no longer current.
    pub fn get_deleted_bytes(&self) -> usize {
        self.rows.get_deleted_bytes() + self.iter_indexes().map(OrderedIndex::get_ended_bytes).sum::<usize>()
    }

    /// Returns the memory of the superseded versions.
    pub fn get_superseded_bytes(&self) -> usize {
        self.undo_log.memory.get_bytes() + self.pinned.memory.get_bytes()
    }

    /// Lists the held snapshots. They share the deleted slots and items with the undo log, in proportion to their size.
    pub fn list_snapshot_bytes(&self) -> Vec<SnapshotBytes> {
        let pinned_bytes = self.pinned.memory.get_bytes();
        let pinned_share = pinned_bytes as f64 / self.get_superseded_bytes().max(1) as f64;
        self.pinned.list_snapshot_bytes(pinned_bytes + (self.get_deleted_bytes() as f64 * pinned_share) as usize)
    }

    /// Returns the number of items in the primary index and in the ordered indexes.
    pub fn count_index_items(&self) -> usize {
        self.rows.get_slot_count() + self.indexes.iter().map(OrderedIndex::get_item_count).sum::<usize>()
    }

    /// Returns the number of the first change after `timestamp`, which must be readable.
    #[inline]
    pub fn find_horizon(&self, timestamp: Timestamp) -> Sequence {
        if timestamp >= self.written_timestamp {
            return self.undo_log.get_live_range().end;
        }
        let held_horizon = if timestamp < self.expiry_time { self.pinned.find_horizon(timestamp) } else { None };
        held_horizon.unwrap_or_else(|| self.undo_log.find_horizon(timestamp))
    }

    /// Returns about how many times longer an entry takes to read at `timestamp` than at the present.
    #[inline]
    pub fn get_entry_cost(&self, timestamp: Timestamp) -> usize {
        if timestamp < self.expiry_time.min(self.written_timestamp) { PINNED_ENTRY_COST } else { 1 }
    }

    /// Returns the version that `horizon` sees in the slot of `current`, unless the slot has no row then.
    #[inline(always)]
    pub fn find_visible_version<'a>(&'a self, current: Version<'a>, horizon: Sequence) -> Option<Version<'a>> {
        let version = if current.begin < horizon { current } else { self.find_old_version(&current, horizon)? };
        (version.count != 0).then_some(version)
    }

    fn find_old_version(&self, current: &Version<'_>, horizon: Sequence) -> Option<Version<'_>> {
        // The chain of a hot key is long, so a horizon that precedes all of it tries the pinned versions first.
        if horizon < self.undo_log.get_live_range().start
            && let Some(version) = self.pinned.find_sampled_version(current.slot, horizon)
        {
            return Some(version);
        }
        match self.undo_log.find_old_version(current, horizon) {
            Ok((_, version)) => Some(version),
            Err(expired_change) => self.pinned.find_version(current.slot, horizon, expired_change),
        }
    }

    /// Returns the first time after `timestamp` at which the slot that is hashed by `key` changed. `timestamp` must be at
    /// least the index's since.
    pub fn find_next_change(&self, key: &Key, timestamp: Timestamp) -> Option<Timestamp> {
        let horizon = self.find_horizon(timestamp);
        let (_, current) = self.rows.find_by_key(self.rows.key.hash_bytes(key), key)?;
        if current.begin < horizon {
            return None;
        }
        let change = self.undo_log.find_old_version(&current, horizon).ok();
        let time = change.and_then(|(sequence, _)| self.undo_log.find_time(sequence));
        Some(time.expect("the undo log has every change after the index's since"))
    }

    /// Indexes up to `slot_limit` more slots for an incomplete index. Returns false if there is none.
    pub fn continue_index_build(&mut self, mut slot_limit: usize) -> bool {
        let Self { rows, indexes, undo_log, pinned, first_unsealed, .. } = self;
        let Some(index) = indexes.iter_mut().find(|index| !index.is_complete()) else { return false };
        let start = index.build_position.unwrap_or(0);
        index.build_position = rows.get_slots().visit_slots(start, 0, &mut slot_limit, |address| {
            let mut current = rows.get_version(address);
            // Sealing will apply an unsealed change, so until then the saved version counts as current.
            if current.begin >= *first_unsealed {
                current = Version::decode(undo_log.get_record(current.begin));
            }
            index.add_version(&current, Lifetime::NO_END);
            let (slot, mut end) = (current.slot, current.begin);
            while let Some(version) = undo_log.find_version(end) {
                index.add_version(&version, end);
                let begin = version.begin;
                undo_log.mark_for_cleanup(end);
                end = begin;
            }
            pinned.iter_chain(slot, end).for_each(|(end, version)| index.add_version(&version, end));
        });
        true
    }
}
