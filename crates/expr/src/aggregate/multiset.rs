//! An ordered multiset of rows that is compact when small.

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

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Tree {
    entries: BTreeMap<SortedRow, Diff>,
    row_bytes: usize,
}

/// Rows with nonzero counts. At most one of the two containers has entries.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Multiset {
    vector: Vec<(SortedRow, Diff)>,
    tree: Option<Box<Tree>>,
}

impl Multiset {
    pub fn update(&mut self, row: SortedRow, diff: Diff) {
        if diff == 0 {
            return;
        }
        if let Some(tree) = &mut self.tree {
            return tree.update(row, diff);
        }
        match self.vector.binary_search_by(|entry| entry.0.cmp(&row)) {
            Ok(index) => match self.vector[index].1.wrapping_add(diff) {
                0 => drop(self.vector.remove(index)),
                count => self.vector[index].1 = count,
            },
            Err(index) if self.vector.len() < MAX_VECTOR_ENTRIES => {
                self.vector.reserve_exact(usize::from(self.vector.is_empty()));
                self.vector.insert(index, (row, diff));
            }
            Err(_) => {
                let tree = self.tree.insert(Box::default());
                for (row, diff) in std::mem::take(&mut self.vector).into_iter().chain([(row, diff)]) {
                    tree.update(row, diff);
                }
            }
        }
    }

    /// Returns the entries in ascending order.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (&SortedRow, Diff)> {
        let tree_entries = self.tree.iter().flat_map(|tree| &tree.entries);
        self.vector.iter().map(|(row, diff)| (row, *diff)).chain(tree_entries.map(|(row, diff)| (row, *diff)))
    }

    pub fn get_heap_size(&self) -> usize {
        let entry_size = size_of::<(SortedRow, Diff)>();
        match &self.tree {
            Some(tree) => tree.entries.len() * entry_size * 3 / 2 + tree.row_bytes,
            None => {
                let row_bytes = self.vector.first().map_or(0, |entry| entry.0.0.get_heap_size());
                self.vector.capacity() * entry_size + self.vector.len() * row_bytes
            }
        }
    }
}

impl Tree {
    fn update(&mut self, row: SortedRow, diff: Diff) {
        let byte_count = row.0.get_heap_size();
        match self.entries.entry(row) {
            Entry::Vacant(entry) => {
                entry.insert(diff);
                self.row_bytes += byte_count;
            }
            Entry::Occupied(mut entry) => match entry.get().wrapping_add(diff) {
                0 => {
                    entry.remove();
                    self.row_bytes = self.row_bytes.saturating_sub(byte_count);
                }
                count => *entry.get_mut() = count,
            },
        }
    }
}
