//! The disk space that the logs of one host may use.
//!
//! A log shrinks only after a snapshot, and a snapshot needs space next to the one that it replaces. Logs therefore
//! leave a reserve free, so that they cannot fill the disk in a way that no snapshot can undo.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

/// The reserve besides the largest snapshot. It covers manifests, segment headers, votes and a small first snapshot.
const BASE_RESERVE_BYTES: u64 = 8 << 20;
/// The part of [`BASE_RESERVE_BYTES`] that a coordinator's log may use. No other group on its host needs a first snapshot.
const COORDINATOR_ALLOWANCE_BYTES: u64 = BASE_RESERVE_BYTES / 2;

/// Shared by the replicas of a host, whose directories are taken to be on one file system.
#[derive(Default)]
pub struct DiskSpace {
    largest_snapshot_bytes: AtomicU64,
    log_count: AtomicU64,
    /// The sum of all [`StagedBytes`].
    staged_bytes: AtomicU64,
}

impl DiskSpace {
    /// Must precede the first write of the log, because the padding of an idle log is never freed.
    pub fn add_log(&self) {
        self.log_count.fetch_add(1, Ordering::Relaxed);
    }

    pub fn remove_log(&self) {
        self.log_count.fetch_sub(1, Ordering::Relaxed);
    }

    pub fn record_largest_snapshot(&self, largest_snapshot_bytes: u64) {
        self.largest_snapshot_bytes.store(largest_snapshot_bytes, Ordering::Relaxed);
    }

    pub fn get_log_count(&self) -> u64 {
        self.log_count.load(Ordering::Relaxed).max(1)
    }

    pub fn get_reserve_bytes(&self) -> u64 {
        let staged_bytes = self.staged_bytes.load(Ordering::Relaxed);
        BASE_RESERVE_BYTES + self.largest_snapshot_bytes.load(Ordering::Relaxed).saturating_sub(staged_bytes)
    }

    /// Returns the free bytes of the file system of `directory` beyond the reserve. A file system that reports no
    /// size counts as unlimited; its writes report their own errors.
    pub fn measure_spare_bytes(&self, directory: &Path) -> u64 {
        let free_bytes = tidemark_runtime::fs::measure_free_bytes(directory);
        free_bytes.map_or(u64::MAX, |free_bytes| free_bytes.saturating_sub(self.get_reserve_bytes()))
    }

    /// Returns whether a coordinator's log in `directory` may write `byte_count` bytes that exceed the spare bytes.
    pub fn admits_coordinator_write(&self, directory: &Path, byte_count: u64) -> bool {
        let required_bytes = byte_count + self.get_reserve_bytes() - COORDINATOR_ALLOWANCE_BYTES;
        tidemark_runtime::fs::measure_free_bytes(directory).unwrap_or(u64::MAX) >= required_bytes
    }

    /// Returns the limit on a log's open segment, and on its entries below the snapshot. No snapshot frees either,
    /// so those of all logs get at most half of `spare_bytes`.
    pub fn compute_share_bytes(&self, spare_bytes: u64) -> u64 {
        spare_bytes / (4 * self.get_log_count())
    }
}

/// The size of a snapshot that is being written. It is taken from the reserve, not from the space of the logs.
pub struct StagedBytes {
    disk_space: Arc<DiskSpace>,
    byte_count: u64,
}

impl StagedBytes {
    pub fn new(disk_space: &Arc<DiskSpace>) -> Self {
        Self { disk_space: disk_space.clone(), byte_count: 0 }
    }

    pub fn add_bytes(&mut self, byte_count: u64) {
        self.byte_count += byte_count;
        self.disk_space.staged_bytes.fetch_add(byte_count, Ordering::Relaxed);
    }
}

impl Drop for StagedBytes {
    fn drop(&mut self) {
        self.disk_space.staged_bytes.fetch_sub(self.byte_count, Ordering::Relaxed);
    }
}
