//! The partitions whose peeks were recently slower than their recomputation.
//!
//! The frontier summary reports a paused worker only after about 100 ms. Until then, this record lets reads skip
//! the hedge delay that an earlier read has already paid.

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidemark_repr::PartitionId;

/// How long a partition counts as delayed. It exceeds the time until the summary reports a paused worker.
const RETENTION: Duration = Duration::from_millis(200);

/// Holds at most one entry for each partition, and none for longer than [`RETENTION`] while reads continue.
#[derive(Default)]
pub(super) struct RecentDelays {
    /// Keeps the lock off the path of reads while nothing is delayed.
    has_entries: AtomicBool,
    expiry_times: Mutex<HashMap<PartitionId, Instant>>,
}

impl RecentDelays {
    pub(super) fn record_delay(&self, partitions: &[PartitionId], now: Instant) {
        let mut expiry_times = self.expiry_times.lock();
        expiry_times.extend(partitions.iter().map(|partition| (*partition, now + RETENTION)));
        self.has_entries.store(true, Ordering::Relaxed);
    }

    /// Returns those of `partitions` that count as delayed. It calls `get_now` only if any entry exists.
    pub(super) fn list_delayed(
        &self,
        partitions: impl Iterator<Item = PartitionId>,
        get_now: impl FnOnce() -> Instant,
    ) -> Vec<PartitionId> {
        if !self.has_entries.load(Ordering::Relaxed) {
            return Vec::new();
        }
        let (now, mut expiry_times) = (get_now(), self.expiry_times.lock());
        expiry_times.retain(|_, expires_at| *expires_at > now);
        self.has_entries.store(!expiry_times.is_empty(), Ordering::Relaxed);
        partitions.filter(|partition| expiry_times.contains_key(partition)).collect()
    }
}

#[cfg(test)]
mod tests {
    use tidemark_repr::CollectionId;

    use super::*;

    #[test]
    fn a_partition_counts_as_delayed_until_its_entry_expires() {
        let partitions = [0, 1].map(|index| PartitionId { collection: CollectionId(1), index });
        let (delays, start) = (RecentDelays::default(), Instant::now());
        delays.record_delay(&partitions[..1], start);
        assert_eq!(delays.list_delayed(partitions.into_iter(), || start + RETENTION / 2), partitions[..1]);
        assert_eq!(delays.list_delayed(partitions.into_iter(), || start + RETENTION), []);
        assert_eq!(delays.list_delayed(partitions.into_iter(), || unreachable!("no entry is left")), []);
    }
}
