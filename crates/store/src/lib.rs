//! Multi-version indexes and their compaction.
//!
//! A [`Partition`] holds one partition of a table or a materialized view. It has one writer and any
//! number of readers on other threads.
//!
//! # Invariant
//!
//! A read at `t` returns exactly the sum of the updates at times `<= t`, or an error. It holds because
//!
//! - the writer only adds updates at times `>= upper`, and a read is refused unless `t < upper`;
//! - compaction removes a version only if no readable time and no running [`Scan`] can see it;
//! - the check that `t` is readable shares one lock with the read, or with the pin of the scan.
//!
//! # Readable times
//!
//! The indexes answer from [`Retention::index_since`] onwards and at the held snapshots below it. The
//! changelog reaches back to [`Retention::since`]; it serves update streams, and scans at older times
//! by undoing changes. Both sets only shrink at their lower end, so a hold that returns after it was
//! released revives nothing.
//!
//! # Layout
//!
//! | Versions | Stored in | Memory account |
//! |---|---|---|
//! | Current | Packed cells, found through a hash index and by slot | `collection` |
//! | Superseded after the index's since | The undo log | `history` |
//! | Older, and seen by a held snapshot | One segment per snapshot | `hold` |
//!
//! # Example
//!
//! ```
//! use tidemark_repr::{Datum, Row};
//! use tidemark_store::{Change, Partition, Selection};
//!
//! let partition = Partition::new(vec![0], 10);
//! let (old, new) = (Row::pack([Datum::Int(1), Datum::Int(5)]), Row::pack([Datum::Int(1), Datum::Int(6)]));
//! partition.apply_upserts(10, [Change::Upsert(&old)]);
//! partition.apply_upserts(12, [Change::Upsert(&new)]);
//! partition.advance_upper(13);
//!
//! let mut rows = Vec::new();
//! partition.read(11, &Selection::All, |row, _| rows.push(row.to_owned())).unwrap();
//! assert_eq!(rows, [old]);
//! assert!(partition.read(13, &Selection::All, |_, _| {}).is_err());
//! ```

#![cfg_attr(not(test), warn(clippy::disallowed_methods, clippy::disallowed_types))]

mod cell_heap;
mod chain_shortcuts;
mod change_block;
mod change_reader;
mod changelog;
mod current_rows;
mod cursor;
mod error_history;
mod hash_index;
mod item_tree;
mod latest_rows;
mod lookup;
mod ordered_index;
mod partition;
mod pinned_versions;
mod row_class;
mod row_key;
mod scan;
mod selection;
mod slot_table;
mod sort_window;
mod table;
mod undo_log;
mod update_pairs;
mod upper;
mod version;
mod version_page;

pub use change_reader::ChangeReader;
pub use lookup::prefetch_lookups;
pub use ordered_index::INDEX_ITEM_BYTES;
pub use partition::{AppliedSlice, Change, Changes, Laziness, Partition, PartitionStats, ReadError};
pub use pinned_versions::SnapshotBytes;
pub use row_class::RowClass;
pub use scan::Scan;
pub use selection::{Columns, KeyRange, ScanOrder, Selection};
pub use tidemark_timeline::Retention;
