//! Relates the files of a replica to the memory of their rows, so that one that does not fit can name the limit that it needs.

use std::sync::atomic::{AtomicU64, Ordering};

use tidemark_repr::RowBatch;

use crate::memory_grants::ROW_OVERHEAD_BYTES;

/// The rows that a replica has read from checkpoints and entries.
#[derive(Default)]
pub(super) struct InputSizes {
    row_count: AtomicU64,
    byte_count: AtomicU64,
    /// The slices of a replay on disk.
    slice_count: AtomicU64,
}

impl InputSizes {
    pub fn record_rows(&self, rows: &RowBatch) {
        self.row_count.fetch_add(rows.len() as u64, Ordering::Relaxed);
        self.byte_count.fetch_add(rows.get_byte_size() as u64, Ordering::Relaxed);
    }

    pub fn record_progress(&self) {
        self.slice_count.fetch_add(1, Ordering::Relaxed);
    }

    /// Returns a number that grows with each input and each slice.
    pub fn get_progress(&self) -> u64 {
        self.byte_count.load(Ordering::Relaxed) + self.slice_count.load(Ordering::Relaxed)
    }

    /// Returns the memory of `file_bytes` of such rows, if none replaces another.
    pub fn estimate_memory_bytes(&self, file_bytes: u64) -> u64 {
        let [row_count, byte_count] = [&self.row_count, &self.byte_count].map(|count| count.load(Ordering::Relaxed));
        let overhead_ratio = (row_count * ROW_OVERHEAD_BYTES as u64) as f64 / byte_count.max(1) as f64;
        (file_bytes as f64 * (1.0 + overhead_ratio)) as u64
    }
}
