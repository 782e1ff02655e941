//! The thread that writes records: one write and one `fdatasync` for all that are queued.
//!
//! Invariant: records reach the disk in queue order, and a callback runs only after all earlier
//! records are durable. A failed batch is written again in full, because the kernel may have
//! dropped its dirty pages, so a full disk delays the replica and does not stop it.

use std::io;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use tidemark_repr::LogPosition;
use tidemark_runtime::fs::{self, File};
use tokio::time::Instant;

use super::frame::{Framing, Salt, encode_header_frame};
use super::record::{Body, LogEntry, Record, Vote};
use super::segment::{Location, Segment, SegmentFile, get_segment_path};
use super::stored::{SegmentHeader, StoredRecord};
use super::sync_mark::SyncMark;
use super::{Batch, RETRY_INTERVAL, Wal};
use crate::GroupId;

/// Segments and their padding shrink to this size as the disk fills, because no snapshot frees the open segment of a log.
/// With smaller ones, the fsyncs of their creation would outnumber those of the batches.
const MIN_SEGMENT_BYTES: u64 = 32 << 10;
/// Small batches are written into a zero-filled region of this size, so that their `fdatasync`
/// needs no file system journal commit (journal/decisions/consensus.md).
const PADDING_BYTES: usize = 256 << 10;
/// Larger batches are not padded, because padding writes every byte twice.
const MAX_PADDED_BATCH_BYTES: usize = 16 << 10;
/// The cached pages of a segment are released in steps of this size. Recent entries are read from memory.
const PAGE_CACHE_WINDOW_BYTES: u64 = 1 << 20;
/// The encoding buffer is shrunk to this capacity after a larger batch.
const RETAINED_BUFFER_BYTES: usize = 8 << 20;

/// The files to which a batch is written.
struct Output {
    file: File,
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
    /// The size of the next zero-filled region.
    padding_bytes: usize,
    vote: Option<Vote>,
    buffer: Vec<u8>,
}

impl Drop for Writer {
    fn drop(&mut self) {
        self.wal.config.disk_space.remove_log();
    }
}

impl Writer {
    pub fn new(wal: Arc<Wal>, SyncMark { sequence, length }: SyncMark) -> Self {
        let vote = wal.lock_index().vote;
        wal.config.disk_space.add_log();
        Self {
            wal,
            output: None,
            sequence,
            length,
            padded_length: 0,
            padding_bytes: PADDING_BYTES,
            vote,
            buffer: Vec::new(),
        }
    }

    /// Writes batches until the log is closed. The callbacks of unwritten records are dropped.
    pub fn write_batches(mut self) {
        while let Some(batch) = self.wal.take_batch() {
            if batch.starts_segment {
                let Some(_) = self.retry_until_closed(Self::create_segment) else { return };
            }
            if !batch.records.is_empty() {
                // A failed write can leave valid frames, so it must be repeated in the same segment.
                let Some(output) = self.retry_until_closed(|writer| writer.prepare_output(&batch)) else { return };
                let Some(()) = self.retry_until_closed(|writer| writer.write_batch(&batch, &output)) else { return };
            }
            self.wal.set_error(None);
            self.wal.finish_batch(batch);
        }
    }

    fn retry_until_closed<T>(&mut self, operation: impl Fn(&mut Self) -> io::Result<T>) -> Option<T> {
        loop {
            match operation(self) {
                Ok(result) => return Some(result),
                Err(error) => self.wal.set_error(Some(&error)),
            }
            if self.wal.is_closed() {
                return None;
            }
            tidemark_runtime::thread::sleep(RETRY_INTERVAL);
        }
    }

    /// Returns the segment for `batch`. Fails if its payloads would use the disk's reserve. Other records may, so that
    /// a leader can be elected. A full segment is closed first, because only then can a snapshot free it.
    fn prepare_output(&mut self, batch: &Batch) -> io::Result<Arc<Output>> {
        let config = &self.wal.config;
        let is_allocated = self.length + batch.byte_count <= self.padded_length;
        let spare_bytes =
            if is_allocated { u64::MAX } else { config.disk_space.measure_spare_bytes(&config.directory) };
        let share_bytes = config.disk_space.compute_share_bytes(spare_bytes).max(MIN_SEGMENT_BYTES);
        if !is_allocated {
            self.padding_bytes = share_bytes.min(PADDING_BYTES as u64) as usize;
        }
        let output = match &self.output {
            Some(output) if self.length < config.options.segment_bytes.min(share_bytes) => output.clone(),
            _ => self.create_segment()?,
        };
        let is_payload = |record: &Record| matches!(record, Record::Entry(LogEntry { body: Body::Payload(_), .. }));
        let config = &self.wal.config;
        let has_space = batch.byte_count <= spare_bytes
            || (config.identity.group == GroupId::Coordinator
                && config.disk_space.admits_coordinator_write(&config.directory, batch.byte_count));
        if !has_space && batch.records.iter().any(is_payload) {
            let reserve_bytes = config.disk_space.get_reserve_bytes();
            let message = format!("the disk is full, except for at most {reserve_bytes} bytes kept for a checkpoint");
            return Err(io::Error::new(io::ErrorKind::StorageFull, message));
        }
        Ok(output)
    }

    fn write_batch(&mut self, batch: &Batch, output: &Output) -> io::Result<()> {
        let file = &output.file;
        let locations = self.encode_records(&batch.records, output)?;
        let byte_count = self.buffer.len();
        let end = self.length + byte_count as u64;
        if end > self.padded_length && byte_count <= MAX_PADDED_BATCH_BYTES {
            self.buffer.resize(self.padding_bytes.max(byte_count), 0);
        }
        let start_time = Instant::now();
        file.write_all_at(&self.buffer, self.length)?;
        file.sync_data()?;
        SyncMark { sequence: self.sequence, length: end }.write_to(&output.mark_file)?;
        if !self.wal.config.has_peers {
            output.mark_file.sync_data()?;
        }
        metrics::histogram!("tidemark_wal_write_seconds").record(start_time.elapsed());
        metrics::counter!("tidemark_wal_written_bytes_total").increment(byte_count as u64);
        self.padded_length = self.padded_length.max(self.length + self.buffer.len() as u64);
        if end / PAGE_CACHE_WINDOW_BYTES > self.length / PAGE_CACHE_WINDOW_BYTES {
            file.release_page_cache(end - end % PAGE_CACHE_WINDOW_BYTES);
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
        let file = fs::NamedTempFile::new_in(&config.directory)?;
        file.as_file().write_all_at(&frame, 0)?;
        file.as_file().sync_data()?;
        let path = get_segment_path(&config.directory, sequence);
        let file = file.persist(&path)?;
        fs::sync_directory(&config.directory)?;
        let segment = Arc::new(SegmentFile { path, framing: Framing::Version2 { salt } });
        self.wal.segments.lock().push_back(Segment { sequence, end_index: 0, file: segment.clone() });
        self.sequence = sequence;
        self.length = frame.len() as u64;
        self.padded_length = self.length;
        Ok(self.output.insert(Arc::new(Output { file, segment, salt, mark_file })).clone())
    }
}
