//! The bytes that a connection has read and not decoded.
//!
//! Messages may keep slices of the buffer (see [`tidemark_repr::shared_bytes`]). Its allocation is reused once they
//! are dropped, and replaced otherwise. A large frame gets an allocation of its own size, which is not kept afterwards.

use bytes::{Buf, BytesMut};
use serde::de::DeserializeOwned;
use tidemark_repr::shared_bytes::{MAX_PINNED_RATIO, decode_shared};

use super::FRAME_HEADER_BYTES;

const MIN_ALLOCATION_BYTES: usize = 32 << 10;
/// The free space beyond the current frame. A read that does not fill the buffer shows that the socket is empty,
/// which saves a system call.
const MIN_SPARE_BYTES: usize = 8 << 10;
/// A larger allocation is released as soon as its frame is decoded.
const MAX_RETAINED_BYTES: usize = 64 << 10;

#[derive(Default)]
pub(super) struct ReceiveBuffer {
    bytes: BytesMut,
    /// The size of the allocation of which `bytes` is the end.
    allocation_bytes: usize,
}

impl ReceiveBuffer {
    /// Returns the length in the header of the first frame, once that header is complete.
    pub fn get_frame_length(&self) -> Option<usize> {
        self.bytes.first_chunk().map(|header| u32::from_le_bytes(*header) as usize)
    }

    /// Returns whether the first frame, whose header has `length`, is complete.
    pub fn has_frame(&self, length: usize) -> bool {
        self.bytes.len() >= FRAME_HEADER_BYTES + length
    }

    /// Returns the length of the first frame, if it needs a large allocation that it does not have yet.
    #[inline]
    pub fn find_unallocated_frame_bytes(&self) -> Option<usize> {
        self.get_frame_length().filter(|length| *length > self.bytes.capacity().max(MAX_RETAINED_BYTES))
    }

    /// Returns the buffer with capacity for the whole first frame, which must be incomplete.
    pub fn reserve_frame(&mut self) -> &mut BytesMut {
        let required_bytes = FRAME_HEADER_BYTES + self.get_frame_length().unwrap_or(0) + MIN_SPARE_BYTES;
        let is_oversized = self.allocation_bytes > required_bytes.max(MAX_RETAINED_BYTES);
        if !is_oversized {
            // The start of the allocation is the part that is still in the cache. This fails while a slice is alive.
            _ = self.bytes.try_reclaim(self.allocation_bytes - self.bytes.len());
        }
        if is_oversized || self.bytes.capacity() < required_bytes {
            self.allocation_bytes = required_bytes.max(MIN_ALLOCATION_BYTES);
            let received = std::mem::replace(&mut self.bytes, BytesMut::with_capacity(self.allocation_bytes));
            self.bytes.extend_from_slice(&received);
        }
        &mut self.bytes
    }

    /// Removes the first frame, which is complete and has `length`. A heartbeat has no message.
    pub fn decode_frame<T: DeserializeOwned>(&mut self, length: usize) -> postcard::Result<Option<T>> {
        let decode = |body: &[u8]| super::version::decode_body(body).map(Some);
        self.bytes.advance(FRAME_HEADER_BYTES);
        if length * MAX_PINNED_RATIO >= self.allocation_bytes {
            return decode_shared(&self.bytes.split_to(length).freeze(), self.allocation_bytes, decode);
        }
        // No part of this frame is long enough to be shared.
        let message = if length == 0 { Ok(None) } else { decode(&self.bytes[..length]) };
        self.bytes.advance(length);
        message
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use tidemark_repr::{Datum, Row, RowBatch};

    use super::*;

    fn build_batch(byte_count: usize) -> RowBatch {
        [(Row::pack([Datum::Bytes(&vec![byte_count as u8; byte_count])]), 1)].into_iter().collect()
    }

    /// Passes `batch` through `buffer` in reads of 1,000 bytes. Also returns the addresses at which its frame was.
    fn transfer_batch(buffer: &mut ReceiveBuffer, batch: &RowBatch) -> (RowBatch, Range<*const u8>) {
        let body = postcard::to_stdvec(&(crate::PROTOCOL_VERSION, batch)).unwrap();
        for chunk in [&(body.len() as u32).to_le_bytes(), &body[..]].concat().chunks(1000) {
            let bytes = buffer.reserve_frame();
            assert!(bytes.capacity() - bytes.len() >= chunk.len());
            bytes.extend_from_slice(chunk);
        }
        let frame_addresses = buffer.bytes.as_ptr_range();
        (buffer.decode_frame(body.len()).unwrap().unwrap(), frame_addresses)
    }

    #[test]
    fn long_batches_are_slices_that_later_frames_do_not_change() {
        let (mut buffer, mut batches) = (ReceiveBuffer::default(), Vec::new());
        for (byte_count, expected_sharing) in [(10, false), (2_000, true), (500, false), (80_000, true), (9_000, true)]
        {
            let (batch, frame_addresses) = transfer_batch(&mut buffer, &build_batch(byte_count));
            let is_shared = frame_addresses.contains(&batch.clone().into_parts().1.as_ptr());
            assert_eq!(is_shared, expected_sharing, "{byte_count} bytes");
            batches.push((byte_count, batch));
        }
        assert!(batches.iter().all(|(byte_count, batch)| *batch == build_batch(*byte_count)));
    }

    #[test]
    fn the_allocation_of_a_large_frame_is_released_and_a_small_one_is_reused() {
        let mut buffer = ReceiveBuffer::default();
        let (large_batch, _) = transfer_batch(&mut buffer, &build_batch(10 << 20));
        buffer.reserve_frame();
        assert!(large_batch.into_parts().1.is_unique());
        let [first, second] = [0; 2].map(|_| transfer_batch(&mut buffer, &build_batch(5_000)).1);
        assert_eq!((first, buffer.allocation_bytes), (second, MIN_ALLOCATION_BYTES));
    }
}
