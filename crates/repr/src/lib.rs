//! Timestamps, identifiers, datums, rows and updates.

#![cfg_attr(not(test), warn(clippy::disallowed_methods, clippy::disallowed_types))]

mod batch;
mod binary;
pub mod datetime;
mod datum;
mod encoding;
mod error;
mod exclusion;
pub mod hash;
mod id;
pub mod jsonb;
mod key;
pub mod limits;
mod located_rows;
pub mod memory;
mod numeric;
mod object_name;
pub mod panic_scope;
mod partition;
pub mod planted;
mod prefetch;
pub mod prefetchable_table;
pub mod record;
mod row;
mod scalar_type;
pub mod shared_bytes;
pub mod short_bytes;
mod small_bytes;
mod text;
pub mod work;

pub use batch::{RowBatch, RowBatchBuilder, RowBatchIter, SummingWriter, UpdateBatch, consolidate};
pub use binary::{parse_binary, write_binary};
pub use datetime::{Interval, TimeZone};
pub use datum::{Arena, Datum, DatumBuffer};
pub use encoding::EncodedNumber;
pub use error::{SqlError, SqlErrorFields, SqlResult, SqlState};
pub use exclusion::Exclusion;
pub use id::{ClusterId, CollectionId, Incarnation, LogId, LogPosition, NodeId};
pub use key::{Key, KeyPacker, compute_partition};
pub use located_rows::{LocatedRows, RowIndex};
pub use numeric::{Numeric, Rounding, compute_power_of_ten, report_division_by_zero, report_numeric_overflow};
pub use partition::{HashRange, PartitionId, Stage, hash_key};
pub use prefetch::{WorkingSet, prefetch_end, prefetch_value, prefetch_whole_value};
pub use row::{Datums, Row, RowPacker, RowRef};
pub use scalar_type::{Column, ElementType, ScalarType, TYPE_DESCRIPTORS, TypeDescriptor};
pub use text::{
    apply_modifier, check_integer, decode_hex, decode_utf8, encode_hex, parse_text, report_integer_overflow, to_text,
    try_to_text, write_text,
};

/// Milliseconds on the single timeline of a deployment.
pub type Timestamp = u64;

/// A change in the multiplicity of a row.
pub type Diff = i64;
