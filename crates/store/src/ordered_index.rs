//! An ordered index over the slots of a table.
//!
//! The index contains `(key, slot)` whenever a readable version of `slot` has that key, with the end of the
//! latest such version. Readers take the visible version from the slot and check its key again. An update that
//! leaves the indexed columns alone therefore does not touch the tree.

use std::sync::Arc;

use tidemark_repr::RowRef;

use crate::item_tree::{ENDED_ITEM_BYTES, ItemTree, Lifetime, Position};
use crate::pinned_versions::PinnedVersions;
use crate::selection::{extract_key, inspect_key};
use crate::version::{Sequence, Slot, Version};

/// The columns of an index. A cursor's clone keeps the index from being dropped.
pub(crate) type IndexHandle = Arc<[usize]>;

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

    fn update_item(&mut self, key: &[u8], slot: Slot, update: impl FnOnce(Option<Lifetime>) -> Option<Lifetime>) {
        let position = Position::new(key, slot);
        let [old, new] = self.tree.update_item(position, update);
        let measure_ended_bytes = |lifetime: Option<Lifetime>| match lifetime.map(Lifetime::get_end) {
            None | Some(Lifetime::NO_END) => 0,
            Some(_) => ENDED_ITEM_BYTES + position.tail.len(),
        };
        self.ended_bytes = self.ended_bytes + measure_ended_bytes(new) - measure_ended_bytes(old);
        self.item_count = self.item_count + usize::from(new.is_some()) - usize::from(old.is_some());
    }

    fn add_key(&mut self, key: &[u8], slot: Slot, end: Sequence) {
        self.update_item(key, slot, |old| match old {
            None => Some(Lifetime::new(end, false)),
            Some(old) => Some(Lifetime::new(end.max(old.get_end()), true)),
        });
    }

    /// Indexes a version that the change `end` has ended, or a current one with [`Lifetime::NO_END`].
    pub fn add_version(&mut self, version: &Version<'_>, end: Sequence) {
        if let Some(row) = version.get_present_row() {
            self.add_key(&extract_key(row, &self.columns), version.slot, end);
        }
    }

    /// Records that the change `sequence` replaced `old` by `new`. Returns whether that ended an item.
    pub fn apply_change(&mut self, old: &Version<'_>, new: &Version<'_>, sequence: Sequence) -> bool {
        let find_key = |version: &Version<'_>| version.get_present_row().map(|row| extract_key(row, &self.columns));
        let (old_key, new_key) = (find_key(old), find_key(new));
        if old_key == new_key {
            return false;
        }
        if let Some(key) = &old_key {
            self.update_item(key, old.slot, |old| Some(Lifetime::new(sequence, old.is_some_and(Lifetime::has_gaps))));
        }
        if let Some(key) = &new_key {
            self.add_key(key, new.slot, Lifetime::NO_END);
        }
        old_key.is_some()
    }

    /// Removes the item of `version` if only versions that ended before `first_live`, and are not pinned, had it.
    pub fn remove_item_if_unused(&mut self, version: &Version<'_>, first_live: Sequence, pinned: &PinnedVersions) {
        let Some(row) = version.get_present_row().filter(|_| self.ended_bytes > 0) else { return };
        let (key, columns) = (extract_key(row, &self.columns), self.columns.clone());
        let has_key = |row: &RowRef| inspect_key(row, &columns, |other| other == key.as_bytes());
        let is_used = |lifetime: &Lifetime| {
            // Without gaps, a snapshot sees the key only if the latest one before its end does.
            let version_count = if lifetime.has_gaps() { usize::MAX } else { 1 };
            let mut versions = pinned.iter_chain(version.slot, lifetime.get_end()).take(version_count);
            lifetime.get_end() >= first_live
                || versions.any(|(_, pinned)| pinned.get_present_row().is_some_and(has_key))
        };
        self.update_item(&key, version.slot, |lifetime| lifetime.filter(is_used));
    }
}
