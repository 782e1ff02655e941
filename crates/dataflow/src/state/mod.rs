//! The containers that hold operator state.
//!
//! Keys are skewed, so most containers hold one or two elements and a few hold a large share of a
//! collection. Each container therefore has a compact form and a scalable form.

mod equal_rows;
mod groups;
mod key_table;
mod ordered_multiset;
mod packed_entries;
mod paged_vec;
mod row_multiset;
mod sort_entry;

pub(crate) use equal_rows::EqualRows;
pub(crate) use groups::{Group, GroupChange};
pub(crate) use key_table::{EntryId, KeyTable, Lookups, Slot, shorten_hash};
pub(crate) use ordered_multiset::{OrderedMultiset, SortEntry};
pub(crate) use packed_entries::{PackedEntries, PackedEntry};
pub(crate) use row_multiset::RowMultiset;
pub(crate) use sort_entry::{SortEntryPacker, split_sort_entry};
