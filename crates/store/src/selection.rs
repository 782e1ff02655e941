//! Which rows a read returns.

use std::cell::RefCell;
use std::ops::Bound;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tidemark_repr::{Key, KeyPacker, RowRef};

/// A list of zero-based column indexes.
pub type Columns = SmallVec<[usize; 2]>;

/// The rows to read. Every column list is valid; one that no index covers costs a full scan. A
/// column beyond the end of a row counts as NULL.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Selection {
    /// Every row.
    All,
    /// The rows whose `columns` equal one of `keys`. NULL equals NULL.
    Keys {
        /// The columns that each key encodes, in order.
        columns: Columns,
        /// Distinct keys.
        keys: SmallVec<[Key; 1]>,
    },
    /// The rows in a range of keys.
    Range(Box<KeyRange>),
}

/// A range in the order of [`Key`].
///
/// A bound may encode only a prefix of `columns`. It then stands for all keys with that prefix: an
/// included bound includes them all, and an excluded bound excludes them all.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyRange {
    /// The columns to compare, in order.
    pub columns: Columns,
    /// The lower bound.
    pub lower: Bound<Key>,
    /// The upper bound.
    pub upper: Bound<Key>,
    /// The order of the result.
    pub order: ScanOrder,
}

/// The order in which a range is returned. Rows with equal keys come in any order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ScanOrder {
    /// The cheapest order.
    Any,
    /// Smallest key first.
    Ascending,
    /// Largest key first.
    Descending,
}

impl KeyRange {
    pub(crate) fn is_above_lower(&self, key: &Key) -> bool {
        match &self.lower {
            Bound::Unbounded => true,
            Bound::Included(lower) => key >= lower,
            Bound::Excluded(lower) => key > lower && !has_prefix(key, lower),
        }
    }

    pub(crate) fn is_below_upper(&self, key: &Key) -> bool {
        match &self.upper {
            Bound::Unbounded => true,
            Bound::Included(upper) => key < upper || has_prefix(key, upper),
            Bound::Excluded(upper) => key < upper,
        }
    }
}

impl Selection {
    /// Selects the rows whose `columns` equal `key`.
    pub fn for_key(columns: &[usize], key: Key) -> Self {
        Self::Keys { columns: columns.into(), keys: SmallVec::from_buf([key]) }
    }

    /// Returns the columns that the selection compares.
    pub fn get_columns(&self) -> &[usize] {
        match self {
            Self::All => &[],
            Self::Keys { columns, .. } => columns,
            Self::Range(range) => &range.columns,
        }
    }

    pub(crate) fn get_order(&self) -> ScanOrder {
        match self {
            Self::Range(range) => range.order,
            _ => ScanOrder::Any,
        }
    }

    /// Prepares the selection for [`Selection::matches_row`].
    pub fn sort_keys(&mut self) {
        if let Self::Keys { keys, .. } = self {
            keys.sort_unstable();
        }
    }

    /// Returns whether the selection has `row`. Its keys must be sorted.
    pub fn matches_row(&self, row: &RowRef) -> bool {
        match self {
            Self::All => true,
            Self::Keys { columns, keys } => keys.binary_search(&extract_key(row, columns)).is_ok(),
            Self::Range(range) => {
                let key = extract_key(row, &range.columns);
                range.is_above_lower(&key) && range.is_below_upper(&key)
            }
        }
    }
}

/// Calls `inspect` with the key of `columns` in `row`. `inspect` must not encode another key.
#[inline]
pub(crate) fn inspect_key<T>(row: &RowRef, columns: &[usize], inspect: impl FnOnce(&[u8]) -> T) -> T {
    thread_local! {
        static PACKER: RefCell<KeyPacker> = RefCell::default();
    }
    PACKER.with_borrow_mut(|packer| inspect(packer.pack_columns(row, columns)))
}

pub(crate) fn extract_key(row: &RowRef, columns: &[usize]) -> Key {
    inspect_key(row, columns, Key::from_bytes)
}

fn has_prefix(key: &Key, prefix: &Key) -> bool {
    key.as_bytes().starts_with(prefix.as_bytes())
}
