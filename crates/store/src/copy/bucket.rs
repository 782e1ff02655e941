//! The rows of the keys that share a hash bucket, packed into one byte string.
//!
//! A bucket takes two cache lines. It keeps a few small rows inline, and more or larger ones in one allocation.

use smallvec::SmallVec;
use tidemark_repr::short_bytes::{append_bytes, are_bytes_equal, copy_bytes};
use tidemark_repr::{RowRef, prefetch_value};

use super::diff_log::LogPosition;

/// The size of the entries that a bucket holds without an allocation.
pub(super) const INLINE_BYTES: usize = 112;
/// A bucket of this size takes no further diff. That bounds the search for a retracted row, and lets a length fit in 16 bits.
const MAX_BUCKET_BYTES: usize = u16::MAX as usize;
/// The tag, the count and the length of an entry.
const HEADER_BYTES: usize = 4;
/// Only this much of an allocation is prefetched. The processor then detects the sequential reads.
const MAX_PREFETCHED_BYTES: usize = 1024;

/// Copies of one row.
#[derive(Clone, Copy)]
pub(super) struct Entry<'a> {
    /// Bits of the hash of the row's key that do not select the bucket.
    pub tag: u8,
    pub count: i8,
    pub row: &'a RowRef,
}

impl<'a> Entry<'a> {
    /// Returns the entry at the start of `bytes`, unless they are empty.
    #[inline(always)]
    pub fn decode(bytes: &'a [u8]) -> Option<Self> {
        let (&[tag, count, length @ ..], rest) = bytes.split_first_chunk::<HEADER_BYTES>()?;
        let row = RowRef::from_bytes(&rest[..usize::from(u16::from_le_bytes(length))]);
        Some(Self { tag, count: count.cast_signed(), row })
    }

    #[inline(always)]
    pub fn encode(&self, output: &mut Vec<u8>) {
        output.extend_from_slice(&self.encode_header());
        append_bytes(self.row.as_bytes(), output);
    }

    #[inline(always)]
    fn encode_header(&self) -> [u8; HEADER_BYTES] {
        let length = u16::try_from(self.row.as_bytes().len()).expect("the row fits in a bucket").to_le_bytes();
        [self.tag, self.count.cast_unsigned(), length[0], length[1]]
    }

    #[inline(always)]
    fn get_byte_size(&self) -> usize {
        HEADER_BYTES + self.row.as_bytes().len()
    }
}

/// A sequence of entries in no particular order. Several may have the same row, but then their counts have one sign.
#[derive(Default)]
#[repr(C, align(64))]
pub(super) struct Bucket {
    /// The latest change of a key of this bucket, or of the bucket that it was split from.
    pub last_change: LogPosition,
    bytes: SmallVec<[u8; INLINE_BYTES]>,
}

impl Bucket {
    /// Iterates over the entries, each with its offset.
    #[inline(always)]
    pub fn iter_entries(&self) -> impl Iterator<Item = (usize, Entry<'_>)> {
        let (bytes, mut end) = (&self.bytes[..], 0);
        std::iter::from_fn(move || {
            let (offset, entry) = (end, Entry::decode(&bytes[end..])?);
            end += entry.get_byte_size();
            Some((offset, entry))
        })
    }

    /// Returns how much of the inline capacity the entries need.
    #[inline(always)]
    pub fn get_load_bytes(&self) -> usize {
        self.bytes.len().min(INLINE_BYTES)
    }

    #[inline(always)]
    pub fn has_room(&self, row: &RowRef) -> bool {
        self.bytes.len() + HEADER_BYTES + row.as_bytes().len() <= MAX_BUCKET_BYTES
    }

    /// Starts loading the entries, if they are not inline.
    #[inline(always)]
    pub fn prefetch_allocation(&self) {
        if self.bytes.spilled() {
            self.bytes.iter().take(MAX_PREFETCHED_BYTES).step_by(align_of::<Self>()).for_each(prefetch_value);
            self.bytes.last().into_iter().for_each(prefetch_value);
        }
    }

    /// Appends `entry`. The bucket must have no entry of that row with the opposite sign.
    #[inline]
    pub fn push_entry(&mut self, entry: Entry<'_>) {
        if self.bytes.len() + entry.get_byte_size() > self.bytes.capacity() {
            self.bytes.reserve_exact(entry.get_byte_size() + self.bytes.len() / 4);
        }
        self.bytes.extend_from_slice(&entry.encode_header());
        self.bytes.extend_from_slice(entry.row.as_bytes());
    }

    /// Returns the offset and the count of the first entry of `row`.
    #[inline(always)]
    fn find_row(&self, tag: u8, row: &RowRef) -> Option<(usize, i8)> {
        let is_match = |entry: &Entry<'_>| entry.tag == tag && are_bytes_equal(entry.row.as_bytes(), row.as_bytes());
        self.iter_entries().find(|(_, entry)| is_match(entry)).map(|(offset, entry)| (offset, entry.count))
    }

    /// Adds as much of the count of `entry` as the entries of its row with the opposite sign cancel. Returns the rest.
    #[inline]
    pub fn cancel_entries(&mut self, entry: Entry<'_>) -> i8 {
        let mut remaining_count = entry.count;
        while remaining_count != 0
            && let Some((offset, count)) = self.find_row(entry.tag, entry.row)
            && count.signum() != remaining_count.signum()
        {
            remaining_count += count;
            if remaining_count.signum() == count.signum() {
                self.bytes[offset + 1] = remaining_count.cast_unsigned();
                return 0;
            }
            self.bytes.copy_within(offset + entry.get_byte_size().., offset);
            self.bytes.truncate(self.bytes.len() - entry.get_byte_size());
        }
        remaining_count
    }

    /// Overwrites the row of `old` with `new_row`, if the bucket has exactly that entry and both rows have one length.
    #[inline(always)]
    pub fn try_overwrite_row(&mut self, old: Entry<'_>, new_row: &RowRef) -> bool {
        let length = new_row.as_bytes().len();
        if old.row.as_bytes().len() == length
            && let Some((offset, count)) = self.find_row(old.tag, old.row)
            && count == old.count
        {
            copy_bytes(new_row.as_bytes(), &mut self.bytes[offset + HEADER_BYTES..][..length]);
            return true;
        }
        false
    }

    /// Frees the unused part of an allocation that is less than half full.
    #[inline(always)]
    pub fn release_capacity(&mut self) {
        if self.bytes.spilled() && self.bytes.len() < self.bytes.capacity() / 2 {
            self.bytes.shrink_to_fit();
        }
    }
}
