//! An ordered multiset that is compact when small.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use serde::{Deserialize, Serialize};
use tidemark_repr::{Datum, Diff, Row};

/// The greatest number of entries in a sorted vector, whose insertions take linear time.
const MAX_VECTOR_ENTRIES: usize = 64;

/// A row that is ordered by its datums, and then by its bytes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct SortedRow(pub Row);

impl SortedRow {
    pub fn pack(datums: &[Datum<'_>]) -> Self {
        Self(Row::pack(datums.iter().copied()))
    }

    pub fn get_value(&self) -> Datum<'_> {
        self.0.get_datum(0)
    }
}

impl Ord for SortedRow {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        self.0.iter().cmp(other.0.iter()).then_with(|| self.0.cmp(&other.0))
    }
}

impl PartialOrd for SortedRow {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

/// What a [`Multiset`] can hold.
pub(super) trait Element: Ord {
    fn get_heap_size(&self) -> usize;
}

impl Element for SortedRow {
    fn get_heap_size(&self) -> usize {
        self.0.get_heap_size()
    }
}

impl Element for i64 {
    fn get_heap_size(&self) -> usize {
        0
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Tree<T: Ord> {
    entries: BTreeMap<T, Diff>,
    element_bytes: usize,
}

/// Elements with nonzero counts. At most one of the two containers has entries.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Multiset<T: Ord = SortedRow> {
    vector: Vec<(T, Diff)>,
    tree: Option<Box<Tree<T>>>,
}

impl<T: Ord> Default for Multiset<T> {
    fn default() -> Self {
        Self { vector: Vec::new(), tree: None }
    }
}

impl<T: Element> Multiset<T> {
    pub fn update(&mut self, element: T, diff: Diff) {
        if diff == 0 {
            return;
        }
        if let Some(tree) = &mut self.tree {
            return tree.update(element, diff);
        }
        match self.vector.binary_search_by(|entry| entry.0.cmp(&element)) {
            Ok(index) => match self.vector[index].1.wrapping_add(diff) {
                0 => drop(self.vector.remove(index)),
                count => self.vector[index].1 = count,
            },
            Err(index) if self.vector.len() < MAX_VECTOR_ENTRIES => {
                self.vector.reserve_exact(usize::from(self.vector.is_empty()));
                self.vector.insert(index, (element, diff));
            }
            Err(_) => {
                let tree = self.tree.insert(Box::new(Tree { entries: BTreeMap::new(), element_bytes: 0 }));
                for (element, diff) in std::mem::take(&mut self.vector).into_iter().chain([(element, diff)]) {
                    tree.update(element, diff);
                }
            }
        }
    }

    /// Returns the entries in ascending order.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (&T, Diff)> {
        let tree_entries = self.tree.iter().flat_map(|tree| &tree.entries);
        self.vector
            .iter()
            .map(|(element, diff)| (element, *diff))
            .chain(tree_entries.map(|(element, diff)| (element, *diff)))
    }

    /// Returns the greatest or the least element with a positive count.
    #[inline]
    pub fn find_extreme(&self, is_max: bool) -> Option<&T> {
        let entry = match (&self.tree, is_max) {
            (None, false) => self.vector.first().map(|(element, diff)| (element, diff)),
            (None, true) => self.vector.last().map(|(element, diff)| (element, diff)),
            (Some(tree), false) => tree.entries.first_key_value(),
            (Some(tree), true) => tree.entries.last_key_value(),
        }?;
        if *entry.1 > 0 {
            return Some(entry.0);
        }
        let mut present = self.iter().filter(|entry| entry.1 > 0).map(|entry| entry.0);
        if is_max { present.next_back() } else { present.next() }
    }

    pub fn get_heap_size(&self) -> usize {
        let entry_size = size_of::<(T, Diff)>();
        match &self.tree {
            Some(tree) => tree.entries.len() * entry_size * 3 / 2 + tree.element_bytes,
            None => {
                let element_bytes = self.vector.first().map_or(0, |entry| entry.0.get_heap_size());
                self.vector.capacity() * entry_size + self.vector.len() * element_bytes
            }
        }
    }
}

impl<T: Element> Tree<T> {
    fn update(&mut self, element: T, diff: Diff) {
        let byte_count = element.get_heap_size();
        match self.entries.entry(element) {
            Entry::Vacant(entry) => {
                entry.insert(diff);
                self.element_bytes += byte_count;
            }
            Entry::Occupied(mut entry) => match entry.get().wrapping_add(diff) {
                0 => {
                    entry.remove();
                    self.element_bytes = self.element_bytes.saturating_sub(byte_count);
                }
                count => *entry.get_mut() = count,
            },
        }
    }
}
