//! A page of superseded versions, for the undo log and for pinned segments.

use tidemark_repr::prefetch_end;

/// A mask of 128 bits covers a page.
pub(crate) const PAGE_RECORD_COUNT: usize = u128::BITS as usize - 1;
/// A page of rows of about 100 bytes is smaller than this, and so is never copied.
const MIN_DISCARDED_BYTES: usize = 16 << 10;

/// Up to [`PAGE_RECORD_COUNT`] encoded versions, back to back.
#[derive(Default)]
pub(crate) struct VersionPage {
    end_offsets: Vec<usize>,
    bytes: Vec<u8>,
}

/// Makes room for `added_count` elements. Growing by a quarter wastes less than doubling.
fn reserve_tightly<T>(buffer: &mut Vec<T>, added_count: usize) {
    if buffer.capacity() - buffer.len() < added_count {
        buffer.reserve_exact(added_count.max(buffer.len() / 4));
    }
}

impl VersionPage {
    /// Allocates both buffers, so that they stay in the current memory account when they grow.
    pub fn with_capacity(byte_count: usize) -> Self {
        Self { end_offsets: Vec::with_capacity(PAGE_RECORD_COUNT), bytes: Vec::with_capacity(byte_count.max(1)) }
    }

    #[inline]
    pub fn get_record_count(&self) -> usize {
        self.end_offsets.len()
    }

    #[inline]
    pub fn is_full(&self) -> bool {
        self.end_offsets.len() == PAGE_RECORD_COUNT
    }

    pub fn get_used_bytes(&self) -> usize {
        self.bytes.len()
    }

    #[inline]
    fn get_start_offset(&self, index: usize) -> usize {
        index.checked_sub(1).map_or(0, |previous| self.end_offsets[previous])
    }

    #[inline]
    pub fn get_record(&self, index: usize) -> &[u8] {
        &self.bytes[self.get_start_offset(index)..self.end_offsets[index]]
    }

    #[inline]
    pub fn push_record(&mut self, record: &[u8]) {
        reserve_tightly(&mut self.bytes, record.len());
        self.bytes.extend_from_slice(record);
        reserve_tightly(&mut self.end_offsets, 1);
        self.end_offsets.push(self.bytes.len());
    }

    /// Starts loading the memory that the next record is written to.
    pub fn prefetch_end(&self) {
        prefetch_end(&self.end_offsets);
        prefetch_end(&self.bytes);
    }

    /// Frees the bytes of the records before `index` if they are many, so that a page of large rows does not keep them all.
    pub fn discard_records_before(&mut self, index: usize) {
        let byte_count = self.get_start_offset(index);
        if byte_count > MIN_DISCARDED_BYTES.max(self.bytes.len() / 2) {
            self.bytes = self.bytes[byte_count..].to_vec();
            self.end_offsets.iter_mut().for_each(|offset| *offset = offset.saturating_sub(byte_count));
        }
    }

    /// Moves the records to allocations of their size. Shrinking in place would keep the whole blocks.
    pub fn shrink_to_fit(&mut self) {
        *self = Self { end_offsets: self.end_offsets.clone(), bytes: self.bytes.clone() };
    }
}
