//! An ordered multiset that knows its size in memory.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use tidemark_repr::{Diff, Key, Row, SqlError};

/// An element of a [`Multiset`].
pub trait Element: Ord {
    /// Returns the bytes that the element owns on the heap.
    fn measure_heap(&self) -> usize;
}

impl Element for Row {
    fn measure_heap(&self) -> usize {
        self.get_heap_size()
    }
}

impl Element for (Key, Row) {
    fn measure_heap(&self) -> usize {
        self.0.get_heap_size() + self.1.get_heap_size()
    }
}

impl Element for SqlError {
    fn measure_heap(&self) -> usize {
        let texts = [Some(&self.message), self.detail.as_ref(), self.hint.as_ref()];
        size_of_val(&**self) + texts.into_iter().flatten().map(String::len).sum::<usize>()
    }
}

/// Elements with multiplicities other than zero.
pub struct Multiset<T> {
    counts: BTreeMap<T, Diff>,
    byte_size: usize,
}

impl<T> Default for Multiset<T> {
    fn default() -> Self {
        Self { counts: BTreeMap::new(), byte_size: 0 }
    }
}

impl<T: Element> Multiset<T> {
    /// Adds `diff` to the multiplicity of `element`, and returns the sum.
    pub fn update_count(&mut self, element: T, diff: Diff) -> Diff {
        // The nodes of a B-tree are at least half full.
        let entry_bytes = 2 * size_of::<(T, Diff)>() + element.measure_heap();
        let mut entry = match self.counts.entry(element) {
            Entry::Occupied(entry) => entry,
            Entry::Vacant(entry) => {
                self.byte_size += entry_bytes;
                entry.insert_entry(0)
            }
        };
        *entry.get_mut() += diff;
        let count = *entry.get();
        if count == 0 {
            entry.remove();
            self.byte_size -= entry_bytes;
        }
        count
    }

    pub fn get_counts(&self) -> &BTreeMap<T, Diff> {
        &self.counts
    }

    pub fn is_empty(&self) -> bool {
        self.counts.is_empty()
    }

    pub fn get_byte_size(&self) -> usize {
        self.byte_size
    }
}
