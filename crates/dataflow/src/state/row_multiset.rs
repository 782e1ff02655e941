//! An unordered multiset of encoded rows, with constant-time updates.

use tidemark_repr::prefetchable_table::{PrefetchableTable, TableEntry};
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

impl TableEntry for StoredRow {
    type Key = RowRef;

    #[inline]
    fn get_key(&self) -> &RowRef {
        &self.row
    }
}

/// The rows of one join input that share a key.
#[derive(Default)]
pub(crate) enum RowMultiset {
    #[default]
    Empty,
    Single(StoredRow),
    Vector(Vec<StoredRow>),
    Table(PrefetchableTable<StoredRow>),
}

impl RowMultiset {
    /// Returns the number of distinct rows.
    #[inline]
    pub fn get_row_count(&self) -> usize {
        match self {
            Self::Empty => 0,
            Self::Single(_) => 1,
            Self::Vector(rows) => rows.len(),
            Self::Table(table) => table.len(),
        }
    }

    /// Starts loading what an update of `row` reads.
    #[inline]
    pub fn prefetch_row(&self, row: &RowRef) {
        match self {
            Self::Table(table) => table.prefetch_entry(row),
            _ => self.prefetch_all_rows(),
        }
    }

    /// Starts loading the rows of a small multiset.
    #[inline]
    pub fn prefetch_all_rows(&self) {
        match self {
            Self::Single(stored) if stored.row.get_heap_size() > 0 => prefetch_value(&*stored.row),
            Self::Vector(rows) => prefetch_value(&rows[..]),
            Self::Empty | Self::Single(_) | Self::Table(_) => {}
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
                    *self = Self::Table(PrefetchableTable::from_entries(rows.drain(..)));
                } else if rows.len() <= 1 {
                    *self = rows.pop().map_or(Self::Empty, Self::Single);
                }
            }
            Self::Table(table) => {
                let add_diff = |stored: &mut StoredRow| {
                    stored.multiplicity += diff;
                    stored.multiplicity != 0
                };
                let was_present = table.update_entry(row, add_diff);
                if !was_present {
                    table.insert_entry(create_row());
                } else if table.len() <= MAX_VECTOR_LENGTH / 2 {
                    *self = Self::Vector(table.take_entries().collect());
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
            Self::Table(table) => table.iter_mut().try_for_each(visit),
        }
    }
}
