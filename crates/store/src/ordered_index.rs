//! An ordered index over the entries of a table.
//!
//! The index contains `(key, slot)` if and only if some version in `slot` has that key. It stores no
//! timestamps: readers take the visible versions from the entry and check their key again. An update
//! that leaves the indexed columns alone therefore does not touch the tree.

use std::collections::BTreeSet;
use std::sync::Arc;

use tidemark_repr::{Key, RowRef};

use crate::entry::{Entry, Slab, Slot};
use crate::selection::extract_key;

/// The columns of an index. A cursor's clone keeps the index from being dropped.
pub(crate) type IndexHandle = Arc<[usize]>;

pub(crate) struct OrderedIndex {
    pub columns: IndexHandle,
    pub tree: BTreeSet<(Key, Slot)>,
    /// The first slot that the initial build has not visited; `None` once the index is complete.
    build_position: Option<Slot>,
}

impl OrderedIndex {
    pub fn new(columns: &[usize]) -> Self {
        Self { columns: columns.into(), tree: BTreeSet::new(), build_position: Some(0) }
    }

    pub fn is_complete(&self) -> bool {
        self.build_position.is_none()
    }

    pub fn is_in_use(&self) -> bool {
        Arc::strong_count(&self.columns) > 1
    }

    /// Indexes up to `slot_limit` more of the entries that existed before the index.
    pub fn continue_build(&mut self, entries: &Slab, slot_limit: Slot) {
        let Some(start) = self.build_position else {
            return;
        };
        let end = entries.get_slot_count().min(start.saturating_add(slot_limit));
        for slot in start..end {
            for version in &entries[slot].versions {
                self.tree.insert((extract_key(&version.row, &self.columns), slot));
            }
        }
        self.build_position = (end < entries.get_slot_count()).then_some(end);
    }

    /// Indexes `row`, which is about to be added to `entry`.
    pub fn add_row(&mut self, slot: Slot, entry: &Entry, row: &RowRef) {
        let key = extract_key(row, &self.columns);
        if entry.versions.last().is_none_or(|last| extract_key(&last.row, &self.columns) != key) {
            self.tree.insert((key, slot));
        }
    }

    /// Forgets `row`, which was removed from `entry`.
    pub fn remove_row(&mut self, slot: Slot, entry: &Entry, row: &RowRef) {
        let key = extract_key(row, &self.columns);
        if entry.versions.iter().rev().all(|other| extract_key(&other.row, &self.columns) != key) {
            self.tree.remove(&(key, slot));
        }
    }
}
