//! Makes a checkpoint due once a restart would need much more memory than the current rows.
//!
//! A recovery passes through every state since the checkpoint. Deletions take a few bytes of the log, while other logs get their
//! memory at once.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use tidemark_repr::LogId;
use tidemark_repr::memory::{MemoryClass, MemoryPool};

/// A log that has lost half of its peak takes a checkpoint if that is this much.
const MIN_FREED_BYTES: usize = 16 << 20;

/// The memory of the rows and the stages of one log.
#[derive(Clone, Copy, Default)]
struct RowSizes {
    /// The maximum since the last checkpoint started.
    peak_bytes: usize,
    current_bytes: usize,
}

impl RowSizes {
    fn get_freed_bytes(&self) -> usize {
        self.peak_bytes - self.current_bytes
    }
}

/// The sizes of the logs of one worker.
#[derive(Default)]
pub struct RowPeaks(Mutex<BTreeMap<LogId, RowSizes>>);

impl RowPeaks {
    pub(super) fn record_size(&self, log: LogId, current_bytes: usize) {
        let mut logs = self.0.lock();
        let sizes = logs.entry(log).or_default();
        *sizes = RowSizes { peak_bytes: sizes.peak_bytes.max(current_bytes), current_bytes };
    }

    /// Forgets the sizes of `log`, at a checkpoint or when its replica stops.
    pub(super) fn remove_log(&self, log: LogId) {
        self.0.lock().remove(&log);
    }

    /// Returns whether `log` has lost half of its peak, or at least the average while the peaks together crowd `pool`.
    pub(super) fn is_checkpoint_due(&self, log: LogId, pool: &MemoryPool) -> bool {
        let logs = self.0.lock();
        let own = logs.get(&log).copied().unwrap_or_default();
        let freed_bytes: usize = logs.values().map(RowSizes::get_freed_bytes).sum();
        let peak_bytes: usize = logs.values().map(|sizes| sizes.peak_bytes).sum();
        own.get_freed_bytes() >= MIN_FREED_BYTES.max(own.peak_bytes / 2)
            || (peak_bytes > pool.get_threshold_bytes(MemoryClass::Spillable)
                && freed_bytes > pool.get_step_bytes()
                && own.get_freed_bytes() * logs.len() >= freed_bytes)
    }
}

#[cfg(test)]
mod tests {
    use tidemark_repr::memory::NodeMemory;

    use super::*;

    #[test]
    fn a_checkpoint_is_due_when_the_peaks_no_longer_fit_or_half_of_one_is_freed() {
        let pool = NodeMemory::create().get_pool();
        pool.set_limit_bytes(1600 << 20);
        for (sizes_mib, expected) in [
            ([[600, 310], [500, 500]], [false, false]),
            ([[600, 300], [500, 500]], [true, false]),
            ([[600, 450], [800, 790]], [true, false]),
            ([[600, 550], [800, 790]], [false, false]),
            ([[20, 10], [0, 0]], [false, false]),
        ] {
            let peaks = RowPeaks::default();
            for (sizes_mib, log) in sizes_mib.into_iter().zip(0..) {
                sizes_mib.into_iter().for_each(|size_mib: usize| peaks.record_size(LogId(log), size_mib << 20));
            }
            assert_eq!([0, 1].map(|log| peaks.is_checkpoint_due(LogId(log), pool)), expected, "{sizes_mib:?}");
        }
    }
}
