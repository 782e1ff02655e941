//! The files of the write-ahead log.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use super::record::{LogEntry, Record, decode_body, split_frame};

const EXTENSION: &str = "wal";

/// A segment that exists on disk.
pub struct Segment {
    pub sequence: u64,
    /// One more than the highest index that was ever written to the segment.
    pub end_index: u64,
}

/// The frame of an entry on disk.
#[derive(Clone)]
pub struct Location {
    pub file: Arc<File>,
    pub offset: u64,
    pub length: usize,
}

impl Location {
    pub fn read_entry(&self) -> io::Result<LogEntry> {
        let mut frame = vec![0; self.length];
        self.file.read_exact_at(&mut frame, self.offset)?;
        match split_frame(&frame).map(|(body, _)| decode_body(body)) {
            Some(Ok(Record::Entry(entry))) => Ok(entry),
            _ => Err(io::Error::new(
                io::ErrorKind::InvalidData,
                format!("the log record at segment offset {} is corrupt", self.offset),
            )),
        }
    }
}

pub fn get_segment_path(directory: &Path, sequence: u64) -> PathBuf {
    directory.join(format!("{sequence:012}.{EXTENSION}"))
}

/// Returns the sequence numbers of the segments in `directory`, sorted.
pub fn list_segments(directory: &Path) -> io::Result<Vec<u64>> {
    let mut sequences = Vec::new();
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        if path.extension().is_some_and(|extension| extension == EXTENSION) {
            sequences.extend(path.file_stem().and_then(|stem| stem.to_str()?.parse::<u64>().ok()));
        }
    }
    sequences.sort_unstable();
    Ok(sequences)
}

/// Makes the creations, renames and deletions in `directory` durable.
pub fn sync_directory(directory: &Path) -> io::Result<()> {
    File::open(directory)?.sync_all()
}
