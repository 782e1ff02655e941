//! An unordered multiset of encoded rows, with constant-time updates.

use std::hash::BuildHasher;

use hashbrown::HashTable;
use hashbrown::hash_table::Entry;
use tidemark_repr::hash::RandomState;
use tidemark_repr::{Diff, Row, RowRef, prefetch_value};

/// The largest number of distinct rows that is searched linearly.
const MAX_VECTOR_LENGTH: usize = 8;

/// One distinct row of a [`RowMultiset`].
pub(crate) struct StoredRow {
    pub row: Row,
    /// Never zero. It is negative while a retraction precedes its insertion within a step.
    pub multiplicity: Diff,
    /// The total multiplicity of the row's join partners, where the join tracks it per row.
    pub match_count: Diff,
}

pub(crate) struct RowTable {
    hasher: RandomState,
    rows: HashTable<StoredRow>,
}

/// The rows of one join input that share a key.
#[derive(Default)]
pub(crate) enum RowMultiset {
    #[default]
    Empty,
    Single(StoredRow),
    Vector(Vec<StoredRow>),
    Table(Box<RowTable>),
}

impl RowMultiset {
    /// Returns the number of distinct rows.
    #[inline]
    pub fn get_row_count(&self) -> usize {
        match self {
            Self::Empty => 0,
            Self::Single(_) => 1,
            Self::Vector(rows) => rows.len(),
            Self::Table(table) => table.rows.len(),
        }
    }

    /// Starts loading what an update of `row` reads.
    #[inline]
    pub fn prefetch_row(&self, row: &RowRef) {
        match self {
            Self::Table(table) => {
                // Reads only the control bytes. The first candidate is almost always the row.
                table.rows.iter_hash(table.hasher.hash_one(row)).take(1).for_each(prefetch_value);
            }
            _ => self.prefetch_all_rows(),
        }
    }

    /// Starts loading the rows of a small multiset.
    #[inline]
    pub fn prefetch_all_rows(&self) {
        match self {
            Self::Single(stored) => prefetch_value(&*stored.row),
            Self::Vector(rows) => prefetch_value(&rows[..]),
            Self::Empty | Self::Table(_) => {}
        }
    }

    /// Adds `diff` to the multiplicity of `row`. A new row starts with `match_count`.
    pub fn update_row(&mut self, row: &RowRef, diff: Diff, match_count: Diff) {
        let create_row = || StoredRow { row: row.to_row(), multiplicity: diff, match_count };
        match self {
            Self::Empty => *self = Self::Single(create_row()),
            Self::Single(stored) if *stored.row == *row => {
                stored.multiplicity += diff;
                if stored.multiplicity == 0 {
                    *self = Self::Empty;
                }
            }
            Self::Single(_) => {
                if let Self::Single(stored) = std::mem::take(self) {
                    *self = Self::Vector(vec![stored, create_row()]);
                }
            }
            Self::Vector(rows) => {
                match rows.iter().position(|stored| *stored.row == *row) {
                    Some(index) if rows[index].multiplicity == -diff => {
                        rows.swap_remove(index);
                    }
                    Some(index) => rows[index].multiplicity += diff,
                    None => rows.push(create_row()),
                }
                if rows.len() > MAX_VECTOR_LENGTH {
                    *self = Self::Table(Box::new(RowTable::from_rows(std::mem::take(rows))));
                } else if rows.len() <= 1 {
                    *self = rows.pop().map_or(Self::Empty, Self::Single);
                }
            }
            Self::Table(table) => {
                table.update_row(row, diff, create_row);
                if table.rows.len() <= MAX_VECTOR_LENGTH / 2 {
                    *self = Self::Vector(table.rows.drain().collect());
                }
            }
        }
    }

    /// Calls `visit` on each distinct row until it fails. `visit` may change only `match_count`.
    #[inline]
    pub fn visit_rows<E>(&mut self, visit: impl FnMut(&mut StoredRow) -> Result<(), E>) -> Result<(), E> {
        match self {
            Self::Empty => Ok(()),
            Self::Single(row) => std::iter::once(row).try_for_each(visit),
            Self::Vector(rows) => rows.iter_mut().try_for_each(visit),
            Self::Table(table) => table.rows.iter_mut().try_for_each(visit),
        }
    }
}

impl RowTable {
    fn from_rows(stored_rows: Vec<StoredRow>) -> Self {
        let hasher = RandomState::default();
        let hash_row = |stored: &StoredRow| hasher.hash_one(&*stored.row);
        let mut rows = HashTable::with_capacity(stored_rows.len());
        for row in stored_rows {
            rows.insert_unique(hash_row(&row), row, hash_row);
        }
        Self { hasher, rows }
    }

    fn update_row(&mut self, row: &RowRef, diff: Diff, create_row: impl FnOnce() -> StoredRow) {
        let hash_row = |stored: &StoredRow| self.hasher.hash_one(&*stored.row);
        let hash = self.hasher.hash_one(row);
        match self.rows.entry(hash, |stored| *stored.row == *row, hash_row) {
            Entry::Vacant(entry) => {
                entry.insert(create_row());
            }
            Entry::Occupied(mut entry) if entry.get().multiplicity != -diff => {
                entry.get_mut().multiplicity += diff;
            }
            Entry::Occupied(entry) => {
                entry.remove();
                // Iteration costs the capacity, so the capacity must follow the row count.
                if self.rows.len() * 8 < self.rows.capacity() {
                    self.rows.shrink_to(self.rows.len() * 2, hash_row);
                }
            }
        }
    }
}
