//! Batches of typed columns, their stream encoding and their kernels.
//!
//! | Item | Job |
//! |---|---|
//! | [`Column`] | The values of one column: an array if they have one fixed-width type, and otherwise encoded bytes |
//! | [`ColumnBatch`] | Columns, diffs and errors. It converts from and to a [`RowBatch`](tidemark_repr::RowBatch) |
//! | [`Selection`] | The rows that an operation reads, so that consumers share one batch without copying it |
//! | [`KeyColumns`] | Hashes, equality and partitions of keys |
//! | [`PackedRows`] | Some columns of a batch as encoded rows, which is how operators store them |
//! | [`stream`] | The encoding of batches between nodes |
//! | [`BatchEvaluator`] | Map, filter and project |
//!
//! **Invariant:** the [`ColumnType`] of a column affects only speed. Rows, hashes, comparisons and errors depend on the
//! values alone. This matters because the values choose the type: one NaN makes a `numeric` column encoded, so a row
//! and its retraction can arrive in different types. Every kernel therefore has a general path over
//! [`Column::get_datum`], and its typed paths must give the same result.
//!
//! Operations write to a buffer of the caller, so a small cut allocates nothing. Like those of `RowBatch`, they charge no
//! [work](tidemark_repr::work); only [`BatchEvaluator`] does. An index that is out of range is a bug, and panics.
//!
//! ```
//! use tidemark_columnar::{ColumnBatch, Selection};
//! use tidemark_repr::{Datum, Row, RowBatch};
//!
//! let pack_row = |id, name| Row::pack([Datum::Int(id), Datum::Text(name)]);
//! let rows = RowBatch::from_iter([(pack_row(7, "a"), 1), (pack_row(8, "b"), -1)]);
//! let batch = ColumnBatch::from_rows(&rows);
//! assert_eq!(batch.get_columns()[0].as_fixed64(), Some(&[7, 8][..]));
//! assert_eq!(batch.to_rows(), rows);
//!
//! let mut gathered = ColumnBatch::default();
//! gathered.extend_from(&batch, Selection::Indexes(&[1]));
//! assert_eq!(gathered.to_rows(), RowBatch::from_iter([(pack_row(8, "b"), -1)]));
//! ```

#![forbid(unsafe_code)]
#![cfg_attr(not(test), warn(clippy::disallowed_methods, clippy::disallowed_types))]

mod arithmetic;
mod batch;
mod bitmap;
mod column;
mod column_type;
mod evaluator;
mod expression;
mod key;
mod packed_rows;
mod predicate;
mod program;
mod rows;
mod selection;
pub mod stream;

pub use batch::ColumnBatch;
pub use bitmap::Bitmap;
pub use column::Column;
pub use column_type::ColumnType;
pub use evaluator::BatchEvaluator;
pub use key::{KeyColumns, KeyHasher};
pub use packed_rows::PackedRows;
pub use selection::Selection;
