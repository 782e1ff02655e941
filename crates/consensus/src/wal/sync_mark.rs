//! The file that records how much of the log is fsynced.
//!
//! Invariant: the mark never exceeds what is durable, because it is written after the fsync. A replica without
//! peers fsyncs it before it acknowledges the batch. Any other recovers from its peers whether its tail is torn or corrupt,
//! so it saves that fsync, and its mark can be older after a crash of the host.

use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use tidemark_runtime::fs::{self, File};

const FILE_NAME: &str = "wal.synced";

/// An offset in the sequence of segments.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct SyncMark {
    pub sequence: u64,
    pub length: u64,
}

impl SyncMark {
    /// Returns both fields and their CRC-32, little endian.
    fn to_bytes(self) -> [u8; 20] {
        let mut bytes = [0; 20];
        bytes[..16].copy_from_slice([self.sequence, self.length].map(u64::to_le_bytes).as_flattened());
        let checksum = crc32fast::hash(&bytes[..16]);
        bytes[16..].copy_from_slice(&checksum.to_le_bytes());
        bytes
    }

    /// Reads the mark in `directory`. A missing or invalid file, which a crash of the host can leave, is the lowest mark.
    pub fn read_from(directory: &Path) -> io::Result<Self> {
        let bytes = match fs::read(directory.join(FILE_NAME)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
            result => result?,
        };
        let fields = bytes.as_chunks().0.first_chunk().map(|fields| fields.map(u64::from_le_bytes));
        let mark = fields.map(|[sequence, length]| Self { sequence, length });
        Ok(mark.filter(|mark| bytes == mark.to_bytes()).unwrap_or_default())
    }

    /// Opens the file for [`SyncMark::write_to`], and keeps its mark.
    pub fn open_file(directory: &Path) -> io::Result<File> {
        File::options().write(true).create(true).truncate(false).open(directory.join(FILE_NAME))
    }

    pub fn write_to(self, file: &File) -> io::Result<()> {
        file.write_all_at(&self.to_bytes(), 0)
    }

    /// Durably removes the mark in `directory`.
    pub fn remove_file(directory: &Path) -> io::Result<()> {
        fs::remove_file(directory.join(FILE_NAME))?;
        fs::sync_directory(directory)
    }
}
