//! Bounds the large timestamps that the streams of one client hold, such as the copies of one bulk write.
//!
//! A stream takes its share for all its sources at once, and only when each of them has announced the timestamp or passed
//! it. The holder of a share therefore waits for no other stream.

use std::sync::Arc;
use std::time::Duration;

use tidemark_repr::Timestamp;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

const BUDGET_BYTES: usize = 256 << 20;
/// One timestamp arrives while another is processed, whatever their sizes.
const MAX_SHARE_BYTES: usize = BUDGET_BYTES / 2;
/// A share expires, so that endless computations delay the other streams and do not stop them. A step over the largest
/// transaction usually takes less.
const SHARE_TIMEOUT: Duration = Duration::from_secs(10);

/// Returns a budget with one permit per byte.
pub(super) fn create_budget() -> Arc<Semaphore> {
    Arc::new(Semaphore::new(BUDGET_BYTES))
}

struct Share {
    _permit: OwnedSemaphorePermit,
    timestamp: Timestamp,
    taken_at: Instant,
}

/// One stream's use of the budget.
#[derive(Default)]
pub(super) struct LargeTimestamps {
    /// Without one, every timestamp is admitted.
    pub budget: Option<Arc<Semaphore>>,
    share: Option<Share>,
}

impl LargeTimestamps {
    /// Returns whether the `byte_count` bytes of `timestamp` may be received now.
    pub fn try_admit(&mut self, timestamp: Timestamp, byte_count: usize) -> bool {
        let Some(budget) = &self.budget else { return true };
        if self.share.is_none() {
            let permit = budget.clone().try_acquire_many_owned(byte_count.min(MAX_SHARE_BYTES) as u32).ok();
            self.share = permit.map(|_permit| Share { _permit, timestamp, taken_at: Instant::now() });
        }
        self.share.is_some()
    }

    /// Returns the share if it has expired, or if the reader has processed the times below `processed_upper`.
    pub fn release_share(&mut self, processed_upper: Timestamp) {
        self.share.take_if(|share| share.timestamp < processed_upper || share.taken_at.elapsed() > SHARE_TIMEOUT);
    }
}
