//! Bounds the chunks that the streams of one client hold beyond their windows, such as the copies of one bulk write.
//!
//! A stream takes its share for all its sources at once, by their estimates, and only when each of them has begun the
//! timestamp or passed it. If an estimate was too low and the budget is empty, it takes the *overdraft*, which has no limit.
//! The holder of the overdraft waits for no other stream, so streams that hold shares cannot deadlock.

use std::sync::Arc;
use std::time::Duration;

use tidemark_repr::Timestamp;
use tidemark_repr::memory::MemoryPart;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

const BUDGET_BYTES: usize = 256 << 20;
/// A new share exceeds its estimate by this fraction, so that most never grow.
const HEADROOM_DIVISOR: usize = 16;
/// A share expires, so that endless computations delay the other streams and do not stop them. A step over the largest
/// transaction usually takes less.
const SHARE_TIMEOUT: Duration = Duration::from_secs(10);

/// Clones share the budget.
#[derive(Clone)]
pub(super) struct ChunkBudget {
    /// One permit per byte.
    bytes: Arc<Semaphore>,
    overdraft: Arc<Semaphore>,
    /// A share of this size has no limit, so one timestamp arrives while another is processed, whatever their sizes.
    max_share_bytes: usize,
}

impl ChunkBudget {
    pub fn new() -> Self {
        let budget_bytes = MemoryPart::Chunks.bound_bytes(BUDGET_BYTES);
        Self {
            max_share_bytes: budget_bytes / 2,
            bytes: Arc::new(Semaphore::new(budget_bytes)),
            overdraft: Arc::new(Semaphore::new(1)),
        }
    }

    fn try_take_bytes(&self, byte_count: usize) -> Option<OwnedSemaphorePermit> {
        self.bytes.clone().try_acquire_many_owned(byte_count.min(self.max_share_bytes) as u32).ok()
    }
}

struct Share {
    bytes: OwnedSemaphorePermit,
    overdraft: Option<OwnedSemaphorePermit>,
    timestamp: Timestamp,
    taken_at: Instant,
}

/// One stream's use of the budget.
#[derive(Default)]
pub(super) struct ChunkReservation {
    /// Without one, every reservation succeeds.
    pub budget: Option<ChunkBudget>,
    share: Option<Share>,
}

impl ChunkReservation {
    /// Returns whether the stream may hold `byte_count` bytes of `timestamp` in all.
    pub fn try_reserve_bytes(&mut self, timestamp: Timestamp, byte_count: usize) -> bool {
        let Some(budget) = &self.budget else { return true };
        let Some(share) = &mut self.share else {
            let bytes = budget.try_take_bytes(byte_count.saturating_add(byte_count / HEADROOM_DIVISOR));
            self.share = bytes.map(|bytes| Share { bytes, overdraft: None, timestamp, taken_at: Instant::now() });
            return self.share.is_some();
        };
        let missing_bytes = byte_count.min(budget.max_share_bytes).saturating_sub(share.bytes.num_permits());
        if let Some(added) = budget.try_take_bytes(missing_bytes) {
            share.bytes.merge(added);
            share.overdraft = None;
            return true;
        }
        share.overdraft = share.overdraft.take().or_else(|| budget.overdraft.clone().try_acquire_owned().ok());
        share.overdraft.is_some()
    }

    /// Returns the share if it has expired, or if the reader has processed the times below `processed_upper`.
    pub fn release_share(&mut self, processed_upper: Timestamp) {
        self.share.take_if(|share| share.timestamp < processed_upper || share.taken_at.elapsed() > SHARE_TIMEOUT);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn streams_whose_estimates_were_too_low_complete_one_at_a_time() {
        let budget = ChunkBudget::new();
        let mut streams = [(); 5].map(|()| ChunkReservation { budget: Some(budget.clone()), share: None });
        let reserve_all = |streams: &mut [ChunkReservation], byte_count| {
            Vec::from_iter(streams.iter_mut().map(|stream| stream.try_reserve_bytes(7, byte_count)))
        };
        assert_eq!(reserve_all(&mut streams, 60 << 20), [true, true, true, true, false]);
        assert_eq!(reserve_all(&mut streams, 500 << 20), [true, false, false, false, false]);
        streams[0].release_share(7);
        assert_eq!(reserve_all(&mut streams[1..], 500 << 20), [false; 4]);
        streams[0].release_share(8);
        assert_eq!(reserve_all(&mut streams[1..], 500 << 20), [true, true, false, false]);
    }
}
