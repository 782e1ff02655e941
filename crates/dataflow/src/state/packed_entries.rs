//! A short list of counted byte strings in one buffer, which is inline if it fits.
//!
//! An entry starts with its length if that is below 128, its multiplicity is 1 and its match count is 0. Any other
//! starts with 128 plus a width in bytes, and then has those three numbers in that width.

use std::ops::Range;

use tidemark_repr::memory::ALLOCATION_TAG_BYTES;
use tidemark_repr::short_bytes::{copy_bytes, load_word};
use tidemark_repr::{Diff, prefetch_value};

pub(super) const INLINE_BYTES: usize = 21;
const LONG_HEADER_FLAG: u8 = 0x80;
/// The bounds on the linear search and on the bytes that an update moves. A few entries may have any size.
pub(super) const MAX_ENTRY_COUNT: usize = 16;
const MAX_BYTES: usize = 1024;

/// One element of [`PackedEntries`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct PackedEntry<'a> {
    pub bytes: &'a [u8],
    pub multiplicity: Diff,
    /// The total multiplicity of a row's join partners, where the join tracks it per row.
    pub match_count: Diff,
}

impl PackedEntry<'_> {
    /// Returns the width of the numbers in a long header, or zero for a short one.
    #[inline(always)]
    fn get_number_width(self) -> usize {
        let numbers = self.list_numbers();
        if matches!(numbers, [..0x80, 1, 0]) {
            return 0;
        }
        let bits = numbers.iter().fold(0, |bits, number| bits | (number ^ (number >> 63)));
        (72 - bits.leading_zeros() as usize) / 8
    }

    #[inline(always)]
    fn list_numbers(self) -> [i64; 3] {
        [self.bytes.len() as i64, self.multiplicity, self.match_count]
    }

    #[inline(always)]
    fn get_size(self) -> usize {
        1 + 3 * self.get_number_width() + self.bytes.len()
    }

    #[inline(always)]
    fn write_to(self, target: &mut [u8]) {
        let width = self.get_number_width();
        target[0] = if width == 0 { self.bytes.len() as u8 } else { LONG_HEADER_FLAG | width as u8 };
        if width > 0 {
            for (target, number) in target[1..].chunks_mut(width).zip(self.list_numbers()) {
                target.copy_from_slice(&number.to_le_bytes()[..width]);
            }
        }
        copy_bytes(self.bytes, &mut target[1 + 3 * width..]);
    }
}

/// Entries in the order that their user chooses.
pub(crate) enum PackedEntries {
    Inline { entry_count: u8, length: u8, buffer: [u8; INLINE_BYTES] },
    Heap { entry_count: u8, length: u32, buffer: Box<[u8]> },
}

impl Default for PackedEntries {
    #[inline]
    fn default() -> Self {
        Self::Inline { entry_count: 0, length: 0, buffer: [0; INLINE_BYTES] }
    }
}

impl PackedEntries {
    #[inline(always)]
    pub fn get_entry_count(&self) -> usize {
        let (Self::Inline { entry_count, .. } | Self::Heap { entry_count, .. }) = self;
        usize::from(*entry_count)
    }

    #[inline(always)]
    fn as_bytes(&self) -> &[u8] {
        match self {
            Self::Inline { length, buffer, .. } => &buffer[..usize::from(*length)],
            Self::Heap { length, buffer, .. } => &buffer[..*length as usize],
        }
    }

    /// Returns the empty range after the last entry.
    #[inline(always)]
    pub fn get_end(&self) -> Range<usize> {
        self.as_bytes().len()..self.as_bytes().len()
    }

    /// Returns whether the entries should move to a structure that scales.
    #[inline(always)]
    pub fn is_too_long(&self) -> bool {
        let entry_count = self.get_entry_count();
        entry_count > MAX_ENTRY_COUNT || entry_count > MAX_ENTRY_COUNT / 4 && self.as_bytes().len() > MAX_BYTES
    }

    /// Starts loading the first entries.
    #[inline(always)]
    pub fn prefetch_entries(&self) {
        if let Self::Heap { .. } = self {
            let (first, rest) = self.as_bytes().split_at(self.as_bytes().len().min(MAX_BYTES / 4));
            prefetch_value(first);
            prefetch_value(rest);
        }
    }

    /// Returns each entry with its range in the buffer.
    #[inline(always)]
    pub fn iter(&self) -> EntryIter<'_> {
        self.iter_from(0)
    }

    /// Like [`Self::iter`], from the entry whose range starts at `offset`.
    #[inline(always)]
    pub fn iter_from(&self, offset: usize) -> EntryIter<'_> {
        EntryIter { buffer: self.as_bytes(), offset }
    }

    /// Appends `entry`, whose multiplicity is not zero.
    #[inline(always)]
    pub fn push_entry(&mut self, entry: PackedEntry<'_>) {
        let (start, entry_count) = (self.as_bytes().len(), self.get_entry_count() as u8);
        let end = start + entry.get_size();
        entry.write_to(&mut self.resize_buffer(entry_count.checked_add(1).expect("a list is short"), end)[start..end]);
    }

    /// Replaces `range`, which is that of an entry or is empty and between entries, with `entry`. One whose multiplicity
    /// is zero is not stored. Returns the offset of the next entry.
    #[inline]
    pub fn replace_entry(&mut self, range: Range<usize>, entry: PackedEntry<'_>) -> usize {
        let new_count = self.get_entry_count() + usize::from(entry.multiplicity != 0) - usize::from(!range.is_empty());
        if new_count == 0 {
            *self = Self::default();
            return 0;
        }
        let entry_end = range.start + if entry.multiplicity == 0 { 0 } else { entry.get_size() };
        let old_length = self.as_bytes().len();
        let buffer = self.resize_buffer(new_count as u8, entry_end + old_length - range.end);
        if range.end < old_length {
            buffer.copy_within(range.end..old_length, entry_end);
        }
        if entry.multiplicity != 0 {
            entry.write_to(&mut buffer[range.start..entry_end]);
        }
        if buffer.len() > 2 * MAX_BYTES {
            self.shrink_buffer();
        }
        entry_end
    }

    /// Moves a small buffer to a larger size class of the allocator. A buffer of the same class would fill a gap that
    /// deleted rows have left, and keep that whole page resident.
    pub fn relocate_small_buffer(&mut self) {
        if let Self::Heap { entry_count, length, .. } = *self
            && length as usize <= MAX_BYTES
        {
            self.grow_buffer(length as usize * 5 / 4);
            self.resize_buffer(entry_count, length as usize);
        }
    }

    /// Frees the room that large entries have left.
    #[cold]
    fn shrink_buffer(&mut self) {
        if let Self::Heap { length, buffer, .. } = self
            && buffer.len() > 2 * *length as usize
        {
            *buffer = buffer[..*length as usize].into();
        }
    }

    /// Returns a buffer that starts with the old contents, and has at least `new_length` bytes.
    #[inline(always)]
    fn resize_buffer(&mut self, new_count: u8, new_length: usize) -> &mut [u8] {
        let capacity = if let Self::Heap { buffer, .. } = self { buffer.len() } else { INLINE_BYTES };
        if new_length > capacity {
            self.grow_buffer(new_length + if new_count > 2 { new_length.min(MAX_BYTES) / 2 } else { 0 });
        }
        match self {
            Self::Inline { entry_count, length, buffer } => {
                (*entry_count, *length) = (new_count, new_length as u8);
                buffer
            }
            Self::Heap { entry_count, length, buffer } => {
                (*entry_count, *length) = (new_count, new_length as u32);
                buffer
            }
        }
    }

    fn grow_buffer(&mut self, min_capacity: usize) {
        let capacity = (min_capacity + ALLOCATION_TAG_BYTES).next_multiple_of(16) - ALLOCATION_TAG_BYTES;
        assert!(u32::try_from(capacity).is_ok(), "{capacity} bytes exceed the limit on the size of a row");
        let mut buffer = Vec::with_capacity(capacity);
        buffer.extend_from_slice(self.as_bytes());
        buffer.resize(capacity, 0);
        *self = Self::Heap { entry_count: 0, length: 0, buffer: buffer.into() };
    }
}

/// The result of [`PackedEntries::iter`].
pub(crate) struct EntryIter<'a> {
    buffer: &'a [u8],
    offset: usize,
}

impl<'a> Iterator for EntryIter<'a> {
    type Item = (Range<usize>, PackedEntry<'a>);

    #[inline(always)]
    fn next(&mut self) -> Option<Self::Item> {
        let (start, first_byte) = (self.offset, *self.buffer.get(self.offset)?);
        let (header_size, [length, multiplicity, match_count]) = match first_byte.checked_sub(LONG_HEADER_FLAG) {
            None => (1, [first_byte.into(), 1, 0]),
            Some(width) => (1 + 3 * usize::from(width), read_numbers(&self.buffer[start + 1..], width.into())),
        };
        self.offset += header_size + length as usize;
        let bytes = &self.buffer[start + header_size..self.offset];
        Some((start..self.offset, PackedEntry { bytes, multiplicity, match_count }))
    }
}

fn read_numbers(bytes: &[u8], width: usize) -> [i64; 3] {
    let shift = 64 - 8 * width;
    std::array::from_fn(|index| (load_word(&bytes[index * width..]) << shift) as i64 >> shift)
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::seq::IndexedRandom;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn replacements_with_every_header_match_a_vector() {
        let (mut random, bytes) = (SmallRng::seed_from_u64(0), Vec::from_iter((0..=u8::MAX).cycle().take(400)));
        let (mut entries, mut expected) = (PackedEntries::default(), Vec::new());
        for _ in 0..20_000 {
            let counts = [0, 0, 0, 0, 0, 1, 1, 1, -1, 127, 128, -129, Diff::MIN, Diff::MAX];
            let [multiplicity, match_count] = [(); 2].map(|()| *counts.choose(&mut random).unwrap());
            let length = *[0, 1, 5, 20, 21, 127, 128, 300].choose(&mut random).unwrap();
            let entry =
                PackedEntry { bytes: &bytes[random.random_range(0..100)..][..length], multiplicity, match_count };
            let index = random.random_range(0..=expected.len().min(MAX_ENTRY_COUNT - 1));
            entries.replace_entry(entries.iter().nth(index).map_or(entries.get_end(), |(range, _)| range), entry);
            expected.splice(index..expected.len().min(index + 1), (multiplicity != 0).then_some(entry));
            assert_eq!(Vec::from_iter(entries.iter().map(|(_, entry)| entry)), expected);
            assert_eq!(entries.get_entry_count(), expected.len());
        }
    }
}
