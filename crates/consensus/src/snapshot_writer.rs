//! Writes a large file without delaying the write-ahead logs on the same disk.

use std::io::{self, Write};
use std::sync::Arc;
use std::time::Duration;

use tidemark_runtime::fs::NamedTempFile;
use tokio::time::Instant;

use crate::disk_space::{DiskSpace, StagedBytes};

/// The file is synced after every so many bytes. One large sync would stall the syncs of the logs.
const SYNC_INTERVAL_BYTES: u64 = 2 << 20;
const MAX_PAUSE: Duration = Duration::from_millis(60);

/// A temporary file for [`Group::register_snapshot`](crate::Group::register_snapshot). Writes block and
/// are not buffered. After an error the writer must be discarded.
pub struct SnapshotWriter {
    pub(crate) file: NamedTempFile,
    pub(crate) hasher: crc32fast::Hasher,
    pub(crate) staged_bytes: StagedBytes,
    length: u64,
    synced_length: u64,
    pause_ratio: u32,
    /// The end of the last pause.
    resumed_at: Instant,
}

impl SnapshotWriter {
    pub(crate) fn new(file: NamedTempFile, disk_space: &Arc<DiskSpace>) -> Self {
        let (hasher, staged_bytes) = (crc32fast::Hasher::new(), StagedBytes::new(disk_space));
        Self { file, hasher, staged_bytes, length: 0, synced_length: 0, pause_ratio: 0, resumed_at: Instant::now() }
    }

    /// Makes the writer pause `pause_ratio` times as long as it and its caller have worked, which
    /// leaves the rest of the disk's and the processor's time to others.
    pub fn set_pause_ratio(&mut self, pause_ratio: u32) {
        self.pause_ratio = pause_ratio;
    }

    /// Returns the number of bytes written.
    pub fn get_length(&self) -> u64 {
        self.length
    }
}

impl Write for SnapshotWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.length - self.synced_length >= SYNC_INTERVAL_BYTES {
            self.file.as_file().sync_data()?;
            self.synced_length = self.length;
            self.file.as_file().release_page_cache(self.length);
            tidemark_runtime::thread::sleep(MAX_PAUSE.min(self.pause_ratio * self.resumed_at.elapsed()));
            self.resumed_at = Instant::now();
        }
        let written_bytes = self.file.write(&bytes[..bytes.len().min(SYNC_INTERVAL_BYTES as usize)])?;
        self.hasher.update(&bytes[..written_bytes]);
        self.length += written_bytes as u64;
        self.staged_bytes.add_bytes(written_bytes as u64);
        Ok(written_bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
