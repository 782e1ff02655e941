//! One version of a row, and its encoding in cells, the undo log and pinned segments.
//!
//! | Bytes | Content |
//! |---|---|
//! | 4 | The slot |
//! | 6 | The sequence number of the change that created the version |
//! | 1 | Three flags, and the length of the padding |
//! | 0 or 8 | The multiplicity, unless it is zero or one |
//! | any | The row |
//! | any | Padding, which fills a cell. A long one ends with its length |

use tidemark_repr::{Diff, RowRef};

/// The identity of a row across its versions. It is not reused while any of them is readable.
pub(crate) type Slot = u32;

/// The number of a change. Changes are numbered from one in timestamp order, and the initial contents have zero.
///
/// A read's *horizon* is the number of the first change after its timestamp. It sees exactly the changes below that.
pub(crate) type Sequence = u64;

/// At a million changes per second, a partition reaches it after nine years in one process.
pub(crate) const MAX_SEQUENCE: Sequence = (1 << 48) - 1;

const SLOT_BYTES: usize = size_of::<Slot>();
const FLAGS_OFFSET: usize = SLOT_BYTES + 6;
pub(crate) const HEADER_BYTES: usize = FLAGS_OFFSET + 1;
const IS_DELETED: u8 = 1 << 7;
const HAS_COUNT: u8 = 1 << 6;
const IS_HASHED_BY_ROW: u8 = 1 << 5;
/// The bits of the padding's length. If all are set, the last four bytes have it.
const LONG_PADDING: u8 = IS_HASHED_BY_ROW - 1;
/// Marks a free cell.
const NO_SLOT: Slot = Slot::MAX;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Version<'a> {
    pub slot: Slot,
    /// The change that created this version. Its undo record is the version before.
    pub begin: Sequence,
    /// The multiplicity. If it is zero, `row` serves only to find the slot again.
    pub count: Diff,
    /// Whether the primary index has the hash of the whole row instead of its key. It is fixed for a slot.
    pub is_hashed_by_row: bool,
    pub row: &'a RowRef,
}

impl<'a> Version<'a> {
    #[inline(always)]
    pub fn decode(bytes: &'a [u8]) -> Self {
        let (header, mut body) = bytes.split_first_chunk::<HEADER_BYTES>().expect("a version has a header");
        let [s0, s1, s2, s3, b0, b1, b2, b3, b4, b5, flags] = *header;
        let padding_bytes = match flags & LONG_PADDING {
            LONG_PADDING => u32::from_le_bytes(*body.last_chunk().expect("a long padding has a length")) as usize,
            padding_bytes => usize::from(padding_bytes),
        };
        let mut count = Diff::from(flags & IS_DELETED == 0);
        if flags & HAS_COUNT != 0 {
            let (count_bytes, rest) = body.split_first_chunk().expect("the flags announce a multiplicity");
            (count, body) = (Diff::from_le_bytes(*count_bytes), rest);
        }
        Self {
            slot: Slot::from_le_bytes([s0, s1, s2, s3]),
            begin: Sequence::from_le_bytes([b0, b1, b2, b3, b4, b5, 0, 0]),
            count,
            is_hashed_by_row: flags & IS_HASHED_BY_ROW != 0,
            row: RowRef::from_bytes(&body[..body.len() - padding_bytes]),
        }
    }

    #[inline]
    fn get_count_bytes(&self) -> usize {
        if matches!(self.count, 0 | 1) { 0 } else { size_of::<Diff>() }
    }

    /// Returns the size of the encoding without padding.
    #[inline]
    pub fn get_encoded_bytes(&self) -> usize {
        HEADER_BYTES + self.get_count_bytes() + self.row.as_bytes().len()
    }

    /// Writes the version, padded to the length of `bytes`.
    #[inline]
    pub fn encode(&self, bytes: &mut [u8]) {
        let (row_offset, row_end) = (HEADER_BYTES + self.get_count_bytes(), self.get_encoded_bytes());
        let padding_bytes = bytes.len() - row_end;
        let mut flags = padding_bytes.min(LONG_PADDING.into()) as u8;
        if flags == LONG_PADDING {
            *bytes.last_chunk_mut().expect("the padding is long") = (padding_bytes as u32).to_le_bytes();
        }
        match self.count {
            0 => flags |= IS_DELETED,
            1 => {}
            count => {
                flags |= HAS_COUNT;
                bytes[HEADER_BYTES..row_offset].copy_from_slice(&count.to_le_bytes());
            }
        }
        bytes[..SLOT_BYTES].copy_from_slice(&self.slot.to_le_bytes());
        bytes[SLOT_BYTES..FLAGS_OFFSET].copy_from_slice(&self.begin.to_le_bytes()[..FLAGS_OFFSET - SLOT_BYTES]);
        bytes[FLAGS_OFFSET] = if self.is_hashed_by_row { flags | IS_HASHED_BY_ROW } else { flags };
        bytes[row_offset..row_end].copy_from_slice(self.row.as_bytes());
    }

    /// Returns the row, unless the version is a deletion.
    #[inline]
    pub fn get_present_row(&self) -> Option<&'a RowRef> {
        (self.count != 0).then_some(self.row)
    }
}

pub(crate) fn mark_cell_free(cell: &mut [u8]) {
    cell[..SLOT_BYTES].copy_from_slice(&NO_SLOT.to_le_bytes());
}

pub(crate) fn is_cell_free(cell: &[u8]) -> bool {
    cell[..SLOT_BYTES] == NO_SLOT.to_le_bytes()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn versions_decode_with_every_padding() {
        for padding_bytes in 0..70 {
            for (count, begin) in [(0, 0), (1, MAX_SEQUENCE), (2, 1 << 32), (Diff::MIN, 7)] {
                let row = RowRef::from_bytes(&[0xff; 9][..padding_bytes % 10]);
                let version = Version { slot: 1 << 31, begin, count, is_hashed_by_row: padding_bytes % 3 == 0, row };
                let mut bytes = vec![0xff; version.get_encoded_bytes() + padding_bytes];
                version.encode(&mut bytes);
                assert_eq!((Version::decode(&bytes), is_cell_free(&bytes)), (version, false));
            }
        }
    }
}
