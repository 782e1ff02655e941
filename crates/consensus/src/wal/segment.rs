//! The files of the write-ahead log.

use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use tidemark_runtime::fs::{self, File};
use tidemark_runtime::timing::OPERATION_TIMEOUT;
use tokio::time::Instant;

use super::frame::Framing;
use super::record::{LogEntry, Record};
use super::stored::StoredRecord;

const EXTENSION: &str = "wal";

/// A segment that exists on disk.
pub struct Segment {
    pub sequence: u64,
    /// One more than the highest index that was ever written to the segment.
    pub end_index: u64,
    /// The file is not deleted while a reader shares this.
    pub file: Arc<SegmentFile>,
}

/// How to read a segment. It holds no descriptor, because a log can have any number of segments.
pub struct SegmentFile {
    pub path: PathBuf,
    pub framing: Framing,
}

/// The frame of an entry on disk.
#[derive(Clone)]
pub struct Location {
    pub segment: Arc<SegmentFile>,
    pub offset: u64,
    pub length: usize,
}

/// Reads entries with one descriptor, which it keeps for as long as they are in the same segment.
#[derive(Default)]
pub struct SegmentReader {
    current: Option<(Arc<SegmentFile>, File)>,
}

impl SegmentReader {
    pub fn read_entry(&mut self, location: &Location) -> io::Result<LogEntry> {
        let current = self.current.take().filter(|(segment, _)| Arc::ptr_eq(segment, &location.segment));
        let (_, file) = self.current.insert(match current {
            Some(current) => current,
            None => (location.segment.clone(), open_with_retries(&location.segment.path)?),
        });
        location.read_entry(file)
    }
}

/// Opens `path`, waiting up to [`OPERATION_TIMEOUT`] for a free descriptor.
fn open_with_retries(path: &Path) -> io::Result<File> {
    let deadline = Instant::now() + OPERATION_TIMEOUT;
    loop {
        let error = match File::open(path) {
            Ok(file) => return Ok(file),
            Err(error) => error,
        };
        if !matches!(error.raw_os_error(), Some(libc::EMFILE | libc::ENFILE)) || Instant::now() >= deadline {
            return Err(io::Error::new(error.kind(), format!("cannot open {}: {error}", path.display())));
        }
        tidemark_runtime::thread::sleep(super::RETRY_INTERVAL);
    }
}

impl Location {
    fn read_entry(&self, file: &File) -> io::Result<LogEntry> {
        let mut frame = vec![0; self.length];
        let framing = &self.segment.framing;
        file.read_exact_at(&mut frame, self.offset)?;
        let decode_record = |(body, _)| framing.get_format().decode_value::<StoredRecord>(body).map(Record::from);
        match framing.split_frame(&frame, self.offset).map(decode_record) {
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
    for path in fs::list_directory(directory)? {
        if path.extension().is_some_and(|extension| extension == EXTENSION) {
            sequences.extend(path.file_stem().and_then(|stem| stem.to_str()?.parse::<u64>().ok()));
        }
    }
    sequences.sort_unstable();
    Ok(sequences)
}

/// Returns `PATH.RANDOM.EXTENSION`, so that a copy of discarded data never replaces an earlier one.
pub fn build_copy_path(path: &Path, extension: &str) -> PathBuf {
    path.with_added_extension(format!("{:08x}.{extension}", rand::random::<u32>()))
}
