//! The times at which the rows of a replica are those of its partition.
//!
//! The store of a table's generation has all times of its log. Before the switch to it, it has an incomplete copy, and after
//! the switch from it, it misses the writes.
//!
//! # Invariant
//!
//! The end is set before the store's upper passes it. So a reader that tests the times after it has read the upper or the
//! rows uses no later time, however old its own metadata is.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};

use tidemark_protocol::replica::Refusal;
use tidemark_repr::{Timestamp, planted};
use tidemark_store::Changes;

use super::HostedPartition;

/// See [`Catalog::get_valid_times`](tidemark_catalog::Catalog::get_valid_times).
pub(crate) struct ValidTimes {
    start: AtomicU64,
    end: AtomicU64,
}

impl Default for ValidTimes {
    fn default() -> Self {
        Self { start: AtomicU64::new(0), end: AtomicU64::new(Timestamp::MAX) }
    }
}

impl ValidTimes {
    pub fn set_times(&self, times: Range<Timestamp>) {
        if !planted::is_active("old-generation-after-switch") {
            self.end.fetch_min(times.end, Ordering::SeqCst);
        }
        self.start.store(times.start, Ordering::SeqCst);
    }

    pub fn get_start(&self) -> Timestamp {
        self.start.load(Ordering::SeqCst)
    }

    pub fn has_end(&self) -> bool {
        self.end.load(Ordering::SeqCst) < Timestamp::MAX
    }

    /// Returns whether `timestamp` and all later times that the store has had so far are valid.
    pub fn includes_all_from(&self, timestamp: Timestamp) -> bool {
        self.get_start() <= timestamp && !self.has_end()
    }

    /// Refuses `timestamp` unless it is valid. Only a reader that finds no earlier generation asks for an earlier time.
    pub fn check_timestamp(&self, timestamp: Timestamp) -> Result<(), Refusal> {
        match self.get_start() {
            Timestamp::MAX => Err(Refusal::Unavailable),
            since if timestamp < since => Err(Refusal::Compacted { since }),
            _ if timestamp >= self.end.load(Ordering::SeqCst) => Err(Refusal::Unavailable),
            _ => Ok(()),
        }
    }

    /// Returns the valid part of `changes`, which start at `frontier`. No update is later than the end.
    pub fn clamp_changes(&self, changes: Changes, frontier: Timestamp) -> Result<Changes, Refusal> {
        let upper = changes.upper.min(self.end.load(Ordering::SeqCst));
        self.check_timestamp(frontier).map(|()| Changes { upper, ..changes })
    }
}

impl HostedPartition {
    /// Restricts reads to `times`, which the upper must not have passed. The fan-out returns its streams once there is an end.
    pub fn set_valid_times(&self, times: Range<Timestamp>) {
        let valid_times = &self.replica.valid_times;
        // The registration may have used later metadata.
        valid_times.set_times(times.start.min(valid_times.get_start())..times.end);
        if valid_times.has_end() {
            self.replica.detach_streams();
        }
    }
}
