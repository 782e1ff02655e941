//! An ordered set of keys, each of which stays until it has no row at any readable time.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound;

use tidemark_repr::{Diff, Key, Timestamp};

use crate::undo_log::release_capacity;

#[derive(Default)]
pub(super) struct KeySet {
    /// The sum of each key's diffs, and the time of the last one.
    row_counts: BTreeMap<Key, (Diff, Timestamp)>,
    /// The times at which a sum has become zero, in order.
    emptied_keys: VecDeque<(Timestamp, Key)>,
}

impl KeySet {
    #[inline(always)]
    pub fn is_empty(&self) -> bool {
        self.row_counts.is_empty()
    }

    #[inline]
    pub fn contains_key(&self, key: &[u8]) -> bool {
        self.row_counts.contains_key(key)
    }

    /// Adds `key`, and changes its number of rows by `diff`.
    pub fn add_rows(&mut self, key: Key, diff: Diff, timestamp: Timestamp) {
        let (row_count, changed_at) = self.row_counts.entry(key.clone()).or_default();
        (*row_count, *changed_at) = (row_count.wrapping_add(diff), timestamp);
        if *row_count == 0 {
            self.emptied_keys.push_back((timestamp, key));
        }
    }

    /// Iterates over the keys from `lower` that are below `upper`.
    pub fn iter_range<'a>(&'a self, lower: &Key, upper: &Key) -> impl DoubleEndedIterator<Item = &'a Key> + use<'a> {
        let bounds = (Bound::Included(lower), Bound::Excluded(upper.max(lower)));
        self.row_counts.range::<Key, _>(bounds).map(|(key, _)| key)
    }

    /// Removes the keys that have had no row since a time before `since`.
    pub fn remove_empty_keys(&mut self, since: Timestamp) {
        while let Some((timestamp, key)) = self.emptied_keys.pop_front_if(|(timestamp, _)| *timestamp < since) {
            if self.row_counts.get(&key) == Some(&(0, timestamp)) {
                self.row_counts.remove(&key);
            }
        }
        release_capacity(&mut self.emptied_keys);
    }
}
