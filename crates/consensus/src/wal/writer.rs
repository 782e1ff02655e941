//! The thread that writes records: one write and one `fdatasync` for all that are queued.
//!
//! Invariant: records reach the disk in queue order, and a callback runs only after all earlier
//! records are durable. A failed batch is written again in full, because the kernel may have
//! dropped its dirty pages, so a full disk delays the replica and does not stop it.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tidemark_repr::LogPosition;

use super::frame::{Framing, Salt, encode_header_frame};
use super::record::{Record, Vote};
use super::segment::{Location, Segment, SegmentFile, create_temporary_file, get_segment_path, sync_directory};
use super::stored::{SegmentHeader, StoredRecord};
use super::sync_mark::SyncMark;
use super::{Batch, Wal};
use crate::snapshot_writer::release_page_cache;

const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// Small batches are written into a zero-filled region of this size, so that their `fdatasync`
/// needs no file system journal commit (journal/consensus.md).
const PADDING_BYTES: usize = 256 << 10;
/// Larger batches are not padded, because padding writes every byte twice.
const MAX_PADDED_BATCH_BYTES: usize = 16 << 10;
/// The cached pages of a segment are released in steps of this size. Recent entries are read from memory.
const PAGE_CACHE_WINDOW_BYTES: u64 = 1 << 20;
/// The encoding buffer is shrunk to this capacity after a larger batch.
const RETAINED_BUFFER_BYTES: usize = 8 << 20;

/// The files to which a batch is written.
struct Output {
    segment: Arc<SegmentFile>,
    salt: Salt,
    mark_file: File,
}

pub struct Writer {
    wal: Arc<Wal>,
    /// A restart always begins a new segment.
    output: Option<Arc<Output>>,
    sequence: u64,
    /// The record bytes of segment `sequence`, all of which are fsynced.
    length: u64,
    /// The size of that segment, including padding.
    padded_length: u64,
    vote: Option<Vote>,
    buffer: Vec<u8>,
}

impl Writer {
    pub fn new(wal: Arc<Wal>, SyncMark { sequence, length }: SyncMark) -> Self {
        let vote = wal.lock_index().vote;
        Self { wal, output: None, sequence, length, padded_length: 0, vote, buffer: Vec::new() }
    }

    /// Writes batches until the log is closed. The callbacks of unwritten records are dropped.
    pub fn write_batches(mut self) {
        while let Some(batch) = self.wal.take_batch() {
            while let Err(error) = self.write_batch(&batch) {
                self.wal.set_error(Some(&error));
                if self.wal.is_closed() {
                    return;
                }
                std::thread::sleep(RETRY_INTERVAL);
            }
            self.wal.set_error(None);
            self.wal.finish_batch(batch);
        }
    }

    fn write_batch(&mut self, batch: &Batch) -> io::Result<()> {
        if batch.records.is_empty() {
            return Ok(());
        }
        let output = match &self.output {
            Some(output) if self.length < self.wal.config.options.segment_bytes => output.clone(),
            _ => self.create_segment()?,
        };
        let file = &output.segment.file;
        let locations = self.encode_records(&batch.records, &output)?;
        let byte_count = self.buffer.len();
        let end = self.length + byte_count as u64;
        if end > self.padded_length && byte_count <= MAX_PADDED_BATCH_BYTES {
            self.buffer.resize(PADDING_BYTES, 0);
        }
        let start_time = Instant::now();
        file.write_all_at(&self.buffer, self.length)?;
        file.sync_data()?;
        SyncMark { sequence: self.sequence, length: end }.write_to(&output.mark_file)?;
        metrics::histogram!("tidemark_wal_write_seconds").record(start_time.elapsed());
        metrics::counter!("tidemark_wal_written_bytes_total").increment(byte_count as u64);
        self.padded_length = self.padded_length.max(self.length + self.buffer.len() as u64);
        if end / PAGE_CACHE_WINDOW_BYTES > self.length / PAGE_CACHE_WINDOW_BYTES {
            release_page_cache(file, end - end % PAGE_CACHE_WINDOW_BYTES);
        }
        self.length = end;
        self.wal.set_locations(locations);
        Ok(())
    }

    fn encode_records(&mut self, records: &[Record], output: &Output) -> io::Result<Vec<(LogPosition, Location)>> {
        self.buffer.clear();
        self.buffer.shrink_to(RETAINED_BUFFER_BYTES);
        let mut locations = Vec::with_capacity(records.len());
        for record in records {
            let start = self.buffer.len();
            output.salt.encode_frame(&StoredRecord::from(record), self.length, &mut self.buffer)?;
            match record {
                Record::Vote(vote) => self.vote = Some(*vote),
                Record::Truncate { .. } => {}
                Record::Entry(entry) => {
                    let (offset, length) = (self.length + start as u64, self.buffer.len() - start);
                    locations.push((entry.position, Location { segment: output.segment.clone(), offset, length }));
                }
            }
        }
        Ok(locations)
    }

    /// The segment gets its name only when its header is durable, so an invalid header is always corruption.
    fn create_segment(&mut self) -> io::Result<Arc<Output>> {
        let config = &self.wal.config;
        let (sequence, salt) = (self.sequence + 1, Salt(rand::random()));
        let frame = encode_header_frame(&SegmentHeader {
            identity: (&config.identity).into(),
            previous_length: self.length,
            vote: self.vote.map(Into::into),
            salt: Some(salt.0),
        })?;
        let mark_file = SyncMark::open_file(&config.directory)?;
        let file = create_temporary_file(&config.directory)?;
        file.as_file().write_all_at(&frame, 0)?;
        file.as_file().sync_data()?;
        let file = file.persist(get_segment_path(&config.directory, sequence))?;
        sync_directory(&config.directory)?;
        self.wal.segments.lock().push_back(Segment { sequence, end_index: 0 });
        self.sequence = sequence;
        self.length = frame.len() as u64;
        self.padded_length = self.length;
        let segment = Arc::new(SegmentFile { file, framing: Framing::Version2 { salt } });
        Ok(self.output.insert(Arc::new(Output { segment, salt, mark_file })).clone())
    }
}
