//! An ordered index over the entries of a table.
//!
//! The index contains `(key, slot)` whenever a readable version of `slot` has that key, and maps it to
//! the end of the latest such version. Readers take the visible version from the entry and check its key
//! again. An update that leaves the indexed columns alone therefore does not touch the tree.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use tidemark_repr::{Key, RowRef, Timestamp};

use crate::entry::Slot;
use crate::pinned_versions::PinnedVersions;
use crate::selection::extract_key;

/// The end of a current version.
pub(crate) const LIVE: Timestamp = Timestamp::MAX;

/// The columns of an index. A cursor's clone keeps the index from being dropped.
pub(crate) type IndexHandle = Arc<[usize]>;
pub(crate) type IndexItem = (Key, Slot);

pub(crate) struct OrderedIndex {
    pub columns: IndexHandle,
    pub tree: BTreeMap<IndexItem, Timestamp>,
    /// The first slot that the initial build has not visited; `None` once the index is complete.
    pub build_position: Option<Slot>,
    /// Items that may be removable once the index's since has reached the timestamp.
    garbage: VecDeque<(Timestamp, IndexItem)>,
    /// The memory of `garbage`, and of the items of `tree` that no current version has.
    version_bytes: usize,
}

/// Returns the memory of `item` in a tree node or a queue, both of which can be half empty.
fn measure_item((key, _): &IndexItem) -> usize {
    2 * size_of::<(IndexItem, Timestamp)>() + key.get_heap_size()
}

impl OrderedIndex {
    pub fn new(columns: &[usize]) -> Self {
        Self {
            columns: columns.into(),
            tree: BTreeMap::new(),
            build_position: Some(0),
            garbage: VecDeque::new(),
            version_bytes: 0,
        }
    }

    pub fn get_version_bytes(&self) -> usize {
        self.version_bytes
    }

    /// Records that the latest version with `item` ends at `end`.
    fn set_end(&mut self, item: IndexItem, end: Timestamp) {
        let item_bytes = measure_item(&item);
        if end != LIVE {
            self.garbage.push_back((end, item.clone()));
            self.version_bytes += 2 * item_bytes;
        }
        let previous_end = self.tree.insert(item, end);
        if previous_end.is_some_and(|previous_end| previous_end != LIVE) {
            self.version_bytes -= item_bytes;
        }
    }

    pub fn is_complete(&self) -> bool {
        self.build_position.is_none()
    }

    pub fn is_in_use(&self) -> bool {
        Arc::strong_count(&self.columns) > 1
    }

    /// Indexes a version that existed before the index.
    pub fn add_version(&mut self, slot: Slot, row: &RowRef, end: Timestamp) {
        let item = (extract_key(row, &self.columns), slot);
        if self.tree.get(&item).is_none_or(|latest_end| *latest_end < end) {
            self.set_end(item, end);
        }
    }

    /// Records that the row of `slot` changed from `old` to `new` at `timestamp`.
    pub fn apply_change(&mut self, slot: Slot, old: Option<&RowRef>, new: Option<&RowRef>, timestamp: Timestamp) {
        let [old, new] = [old, new].map(|row| row.map(|row| (extract_key(row, &self.columns), slot)));
        if old == new {
            return;
        }
        if let Some(item) = old {
            self.set_end(item, timestamp);
        }
        if let Some(item) = new {
            self.set_end(item, LIVE);
        }
    }

    /// Examines one item of the garbage through `expired_time`. Returns false if there is none.
    pub fn collect_item(&mut self, expired_time: Timestamp, pinned: &PinnedVersions) -> bool {
        let Some((_, item)) = self.garbage.pop_front_if(|(end, _)| *end <= expired_time) else {
            self.garbage.shrink_to(4 * self.garbage.len().max(256));
            return false;
        };
        self.version_bytes -= measure_item(&item);
        self.remove_item_if_unused(item, expired_time, pinned);
        true
    }

    /// Removes `item` if only versions that ended through `expired_time`, and are not pinned, had it.
    pub fn remove_item_if_unused(&mut self, item: IndexItem, expired_time: Timestamp, pinned: &PinnedVersions) {
        if let Entry::Occupied(entry) = self.tree.entry(item)
            && let (key, slot) = entry.key()
            && *entry.get() <= expired_time
            && pinned.iter_versions(*slot).all(|version| extract_key(version.row, &self.columns) != *key)
        {
            self.version_bytes -= measure_item(entry.key());
            entry.remove();
        }
    }
}
