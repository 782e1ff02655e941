//! An ordered index over the slots of a table.
//!
//! The index contains `(key, slot)` whenever a readable version of `slot` has that key, with the end of the
//! latest such version. Readers take the visible version from the slot and check its key again. An update that
//! leaves the indexed columns alone therefore does not touch the tree.
//!
//! Changes of items are collected and applied in batches, so that their cache misses overlap.

use std::sync::Arc;

use smallvec::SmallVec;
use tidemark_repr::{Key, RowRef};

use crate::item_tree::{ENDED_ITEM_BYTES, ItemTree, Lifetime, PREFETCHED_PATH_COUNT, Position};
use crate::pinned_versions::PinnedVersions;
use crate::selection::{Columns, extract_key, inspect_key};
use crate::version::{Sequence, Slot, Version};

/// The memory of an item of an ordered index without its key, in a node that is not full.
pub const INDEX_ITEM_BYTES: usize = 32;
/// The columns of an index. A cursor's clone keeps the index from being dropped.
pub(crate) type IndexHandle = Arc<[usize]>;

/// A change of one item.
#[derive(Clone, Copy)]
enum ItemChange {
    /// A version with this end has the key.
    Add(Sequence),
    /// The current version no longer has the key after this change.
    End(Sequence),
}

impl ItemChange {
    fn update_lifetime(self, old: Option<Lifetime>) -> Lifetime {
        match (self, old) {
            (Self::Add(end), None) => Lifetime::new(end, false),
            (Self::Add(end), Some(old)) => Lifetime::new(end.max(old.get_end()), true),
            (Self::End(end), old) => Lifetime::new(end, old.is_some_and(Lifetime::has_gaps)),
        }
    }
}

pub(crate) struct OrderedIndex {
    pub columns: IndexHandle,
    pub tree: ItemTree,
    /// The first slot that the initial build has not visited; `None` once the index is complete.
    pub build_position: Option<Slot>,
    item_count: usize,
    /// The memory of the items that no current version has.
    ended_bytes: usize,
}

impl OrderedIndex {
    pub fn new(columns: &[usize]) -> Self {
        Self {
            columns: columns.into(),
            tree: ItemTree::default(),
            build_position: Some(0),
            item_count: 0,
            ended_bytes: 0,
        }
    }

    #[inline]
    pub fn get_item_count(&self) -> usize {
        self.item_count
    }

    pub fn get_ended_bytes(&self) -> usize {
        self.ended_bytes
    }

    pub fn is_complete(&self) -> bool {
        self.build_position.is_none()
    }

    pub fn is_in_use(&self) -> bool {
        Arc::strong_count(&self.columns) > 1
    }

    fn update_item(&mut self, position: Position<&[u8]>, update: impl FnOnce(Option<Lifetime>) -> Option<Lifetime>) {
        let [old, new] = self.tree.update_item(position, update);
        let measure_ended_bytes = |lifetime: Option<Lifetime>| match lifetime.map(Lifetime::get_end) {
            None | Some(Lifetime::NO_END) => 0,
            Some(_) => ENDED_ITEM_BYTES + position.tail.len(),
        };
        self.ended_bytes = self.ended_bytes + measure_ended_bytes(new) - measure_ended_bytes(old);
        self.item_count = self.item_count + usize::from(new.is_some()) - usize::from(old.is_some());
    }

    /// Replaces the lifetime of each of `items`, in order, by the result of `update`.
    fn update_items<T>(
        &mut self,
        mut items: impl Iterator<Item = (Key, Slot, T)>,
        update: impl Fn(&(Key, Slot, T), Option<Lifetime>) -> Option<Lifetime>,
    ) {
        let mut batch = SmallVec::<[_; PREFETCHED_PATH_COUNT]>::new();
        loop {
            batch.clear();
            batch.extend(items.by_ref().take(PREFETCHED_PATH_COUNT));
            if batch.is_empty() {
                return;
            }
            let mut positions = SmallVec::<[_; PREFETCHED_PATH_COUNT]>::new();
            positions.extend(batch.iter().map(|(key, slot, _)| Position::new(key, *slot)));
            self.tree.prefetch_paths(&positions);
            for (item, position) in batch.iter().zip(&positions) {
                self.update_item(*position, |old| update(item, old));
            }
        }
    }

    /// Indexes a version that the change `end` has ended, or a current one with [`Lifetime::NO_END`].
    pub fn add_version(&mut self, version: &Version<'_>, end: Sequence) {
        if let Some(row) = version.get_present_row() {
            let key = extract_key(row, &self.columns);
            self.update_item(Position::new(&key, version.slot), |old| Some(ItemChange::Add(end).update_lifetime(old)));
        }
    }

    /// Records that each of `changes` replaced its first version by its second. Calls `record_end` with those that end an item.
    pub fn apply_changes<'a>(
        &mut self,
        changes: impl Iterator<Item = &'a (Sequence, [Version<'a>; 2])>,
        mut record_end: impl FnMut(Sequence),
    ) {
        let columns = Columns::from_slice(&self.columns);
        let list_item_changes = |&(sequence, [old, new]): &(Sequence, [Version<'a>; 2])| {
            let find_key = |version: Version<'_>| version.get_present_row().map(|row| extract_key(row, &columns));
            let (old_key, new_key) = Some((find_key(old), find_key(new))).filter(|(old, new)| old != new)?;
            let ended = old_key.inspect(|_| record_end(sequence)).map(|key| (key, old.slot, ItemChange::End(sequence)));
            Some(ended.into_iter().chain(new_key.map(|key| (key, new.slot, ItemChange::Add(Lifetime::NO_END)))))
        };
        let item_changes = changes.filter_map(list_item_changes).flatten();
        self.update_items(item_changes, |(.., change), old| Some(change.update_lifetime(old)));
    }

    /// Removes the item of each of `versions` if only versions that ended before `first_live`, and are not pinned, had it.
    pub fn remove_unused_items<'a>(
        &mut self,
        versions: impl Iterator<Item = Version<'a>>,
        first_live: Sequence,
        pinned: &PinnedVersions,
    ) {
        if self.ended_bytes == 0 {
            return;
        }
        let columns = Columns::from_slice(&self.columns);
        let items =
            versions.filter_map(|version| Some((extract_key(version.get_present_row()?, &columns), version.slot, ())));
        self.update_items(items, |(key, slot, ()), lifetime| {
            let has_key = |row: &RowRef| inspect_key(row, &columns, |other| other == key.as_bytes());
            lifetime.filter(|lifetime| {
                // Without gaps, a snapshot sees the key only if the latest one before its end does.
                let version_count = if lifetime.has_gaps() { usize::MAX } else { 1 };
                let mut versions = pinned.iter_chain(*slot, lifetime.get_end()).take(version_count);
                lifetime.get_end() >= first_live
                    || versions.any(|(_, pinned)| pinned.get_present_row().is_some_and(has_key))
            })
        });
    }
}
