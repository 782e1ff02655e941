//! The encoding of batches between nodes. It is not a disk format.
//!
//! A chunk holds some rows and errors, and is decoded without any other chunk. The transport delimits chunks. Counts,
//! minimums and errors are in the encoding of `postcard`, whose integers are varints.
//!
//! | Part | Contents |
//! |---|---|
//! | Chunk | Row count, column count, error count, the diffs as an array, the columns, the errors, CRC-32 of all that |
//! | Column | Tag, scale of a numeric type, bitmap of NULLs if flagged, bitmap of missing rows if flagged, values |
//! | Tag | The type in bits 0 to 5, and the flags of the two bitmaps in bits 6 and 7 |
//! | Values | None for NULL; one array for 64 bits; two, low words first, for 128 bits; or the encoded datums |
//! | Array | None for no rows. Otherwise the minimum and, for several rows, a width of 0 to 8 and each element's difference from the minimum in that many little-endian bytes |
//!
//! So a value in a single-row chunk has about its size in a row, and a constant array has no bytes per row.
//!
//! ```
//! use tidemark_columnar::ColumnBatch;
//! use tidemark_columnar::stream::{ChunkEncoder, decode_chunk};
//! use tidemark_repr::{Datum, Row};
//!
//! let batch = ColumnBatch::from_rows(&(0..1000).map(|id| (Row::pack([Datum::Int(id)]), 1)).collect());
//! let (mut encoder, mut decoded, mut received) = (ChunkEncoder::default(), ColumnBatch::default(), ColumnBatch::default());
//! for part in batch.split_by_bytes(batch.select_all(), 4096) {
//!     let mut chunk = Vec::new();
//!     encoder.encode_chunk(&batch, part, &[], &mut chunk);
//!     assert!(decode_chunk(&chunk[1..], 8192, &mut decoded).is_err());
//!     decode_chunk(&chunk, 8192, &mut decoded)?;
//!     received.push_batch(&decoded);
//! }
//! assert_eq!(received.to_rows(), batch.to_rows());
//! # Ok::<(), tidemark_columnar::stream::DecodeError>(())
//! ```

/// Calls `function::<WIDTH>` for a `width` of 1 to 8, so that each width has its own loop.
macro_rules! dispatch_width {
    ($width:expr, $function:ident $arguments:tt) => {
        match $width {
            1 => $function::<1> $arguments,
            2 => $function::<2> $arguments,
            3 => $function::<3> $arguments,
            4 => $function::<4> $arguments,
            5 => $function::<5> $arguments,
            6 => $function::<6> $arguments,
            7 => $function::<7> $arguments,
            _ => $function::<8> $arguments,
        }
    };
}

mod decoder;
mod encoder;

pub use decoder::{DecodeError, decode_chunk};
pub use encoder::ChunkEncoder;

use crate::ColumnType;

const HAS_NULLS: u8 = 1 << 6;
const HAS_MISSING_ROWS: u8 = 1 << 7;

/// Returns the types in the order of their tags.
#[inline(always)]
fn list_types(scale: u8) -> [ColumnType; 13] {
    use ColumnType::*;
    let (narrow, wide) = (Numeric64(scale), Numeric128(scale));
    [Int, Encoded, Null, narrow, wide, TimestampTz, Timestamp, Bool, Float, Date, Time, Interval, Uuid]
}

#[inline(always)]
fn get_scale(column_type: ColumnType) -> Option<u8> {
    match column_type {
        ColumnType::Numeric64(scale) | ColumnType::Numeric128(scale) => Some(scale),
        _ => None,
    }
}
