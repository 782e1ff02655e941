//! A sequence of entries with random access.
//!
//! An entry is a varint with twice its key's length plus one for a tombstone, the key, and the value. The entries are followed
//! by their start offsets and their common end, each of 32 bits.

use integer_encoding::VarInt;

use super::Entry;

const OFFSET_BYTES: usize = size_of::<u32>();

#[inline]
fn decode_entry(bytes: &[u8]) -> Entry<'_> {
    let (header, header_bytes) = usize::decode_var(bytes).expect("an entry has a header");
    let (key, value) = bytes[header_bytes..].split_at(header / 2);
    (key, (header % 2 == 0).then_some(value))
}

#[derive(Default)]
pub(super) struct Block {
    bytes: Vec<u8>,
    offsets_start: usize,
    pub entry_count: usize,
}

impl Block {
    pub fn from_bytes(bytes: Vec<u8>) -> Option<Self> {
        let offsets_start = u32::from_le_bytes(*bytes.last_chunk()?) as usize;
        let entry_count = bytes.len().checked_sub(offsets_start + OFFSET_BYTES)? / OFFSET_BYTES;
        Some(Self { bytes, offsets_start, entry_count })
    }

    #[inline]
    pub fn get_entry(&self, index: usize) -> Entry<'_> {
        let offsets = self.bytes[self.offsets_start..].as_chunks().0;
        let [start, end] = [index, index + 1].map(|index| u32::from_le_bytes(offsets[index]) as usize);
        decode_entry(&self.bytes[start..end])
    }

    /// Returns the number of entries whose key is below `key`.
    pub fn count_entries_below(&self, key: &[u8]) -> usize {
        let (mut lower, mut upper) = (0, self.entry_count);
        while lower < upper {
            let middle = lower.midpoint(upper);
            if self.get_entry(middle).0 < key { lower = middle + 1 } else { upper = middle }
        }
        lower
    }
}

#[derive(Default)]
pub(super) struct BlockBuilder {
    bytes: Vec<u8>,
    offsets: Vec<u32>,
}

impl BlockBuilder {
    fn push_offset(&mut self) {
        self.offsets.push(self.bytes.len().try_into().expect("a block is smaller than 4 GiB"));
    }

    #[inline]
    pub fn push_entry(&mut self, (key, value): Entry<'_>) {
        self.push_offset();
        let mut header = [0; 10];
        let header_bytes = (2 * key.len() + usize::from(value.is_none())).encode_var(&mut header);
        for bytes in [&header[..header_bytes], key, value.unwrap_or_default()] {
            self.bytes.extend_from_slice(bytes);
        }
    }

    #[inline]
    pub fn get_entry(&self, index: usize) -> Entry<'_> {
        let end = self.offsets.get(index + 1).map_or(self.bytes.len(), |offset| *offset as usize);
        decode_entry(&self.bytes[self.offsets[index] as usize..end])
    }

    pub fn get_last_key(&self) -> Option<&[u8]> {
        Some(self.get_entry(self.offsets.len().checked_sub(1)?).0)
    }

    pub fn get_entry_count(&self) -> usize {
        self.offsets.len()
    }

    pub fn get_byte_size(&self) -> usize {
        self.bytes.len() + OFFSET_BYTES * self.offsets.len()
    }

    /// Calls `consume` with the encoded block, and then removes all entries.
    pub fn finish_block<T>(&mut self, consume: impl FnOnce(&[u8]) -> T) -> T {
        self.push_offset();
        self.bytes.extend(self.offsets.drain(..).flat_map(u32::to_le_bytes));
        let result = consume(&self.bytes);
        self.bytes.clear();
        result
    }
}
