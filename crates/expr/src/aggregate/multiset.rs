//! An ordered multiset that is compact when small.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use serde::{Deserialize, Serialize};
use tidemark_repr::{Datum, Diff, Row, prefetch_value};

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

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Tree<T: Ord> {
    entries: BTreeMap<T, Diff>,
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

impl<T: Ord + Clone> Multiset<T> {
    /// `entries` have distinct elements and nonzero counts.
    pub fn from_entries(mut entries: Vec<(T, Diff)>) -> Self {
        entries.sort_unstable();
        if entries.len() <= MAX_VECTOR_ENTRIES {
            return Self { vector: entries, tree: None };
        }
        Self { vector: Vec::new(), tree: Some(Box::new(Tree { entries: entries.into_iter().collect() })) }
    }

    pub fn into_entries(self) -> impl Iterator<Item = (T, Diff)> {
        self.vector.into_iter().chain(self.tree.into_iter().flat_map(|tree| tree.entries))
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.tree.as_ref().map_or(self.vector.len(), |tree| tree.entries.len())
    }

    /// Starts loading a short vector.
    #[inline]
    pub fn prefetch_entries(&self) {
        prefetch_value(&self.vector[..]);
    }

    pub fn update(&mut self, element: T, diff: Diff) {
        self.replace_count(&element, |count| count.wrapping_add(diff));
    }

    /// Replaces the count of `element`, which is zero if it is absent, by `compute_count` of it. Returns the old count.
    pub fn replace_count(&mut self, element: &T, compute_count: impl Fn(Diff) -> Diff) -> Diff {
        if let Some(tree) = &mut self.tree {
            return tree.replace_count(element.clone(), compute_count);
        }
        let position = self.vector.binary_search_by(|entry| entry.0.cmp(element));
        let old_count = position.map_or(0, |index| self.vector[index].1);
        match (position, compute_count(old_count)) {
            (Ok(index), 0) => drop(self.vector.remove(index)),
            (Ok(index), count) => self.vector[index].1 = count,
            (Err(_), 0) => {}
            (Err(index), count) => {
                // Most sets stay tiny, and a vector's own growth starts at four entries.
                if self.vector.len() < 2 {
                    self.vector.reserve_exact(1);
                }
                self.vector.insert(index, (element.clone(), count));
                if self.vector.len() > MAX_VECTOR_ENTRIES {
                    *self = Self::from_entries(std::mem::take(&mut self.vector));
                }
            }
        }
        old_count
    }

    /// Returns the entries in ascending order.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (&T, Diff)> {
        let tree_entries = self.tree.iter().flat_map(|tree| &tree.entries);
        self.vector
            .iter()
            .map(|(element, diff)| (element, *diff))
            .chain(tree_entries.map(|(element, diff)| (element, *diff)))
    }

    /// Returns the greatest or the least element with its count.
    #[inline]
    pub fn get_end(&self, is_max: bool) -> Option<(&T, Diff)> {
        let (element, count) = match (&self.tree, is_max) {
            (None, false) => self.vector.first().map(|(element, diff)| (element, diff)),
            (None, true) => self.vector.last().map(|(element, diff)| (element, diff)),
            (Some(tree), false) => tree.entries.first_key_value(),
            (Some(tree), true) => tree.entries.last_key_value(),
        }?;
        Some((element, *count))
    }

    /// Returns the greatest or the least element with a positive count.
    #[inline]
    pub fn find_extreme(&self, is_max: bool) -> Option<&T> {
        if let (element, 1..) = self.get_end(is_max)? {
            return Some(element);
        }
        let mut present = self.iter().filter(|entry| entry.1 > 0).map(|entry| entry.0);
        if is_max { present.next_back() } else { present.next() }
    }
}

impl<T: Ord + Clone> Tree<T> {
    fn replace_count(&mut self, element: T, compute_count: impl Fn(Diff) -> Diff) -> Diff {
        let entry = self.entries.entry(element);
        let old_count = if let Entry::Occupied(entry) = &entry { *entry.get() } else { 0 };
        match (entry, compute_count(old_count)) {
            (Entry::Vacant(_), 0) => {}
            (Entry::Vacant(entry), count) => {
                entry.insert(count);
            }
            (Entry::Occupied(entry), 0) => {
                entry.remove();
            }
            (Entry::Occupied(entry), count) => *entry.into_mut() = count,
        }
        old_count
    }
}
