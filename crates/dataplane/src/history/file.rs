//! The format of a history file. All functions block.
//!
//! A file is a sequence of blocks, a footer that lists them, and a trailer with the footer's length and CRC-32 and the
//! format version. Blocks and footer are MessagePack with named fields. A block divides a timestamp only if that
//! exceeds [`CHUNK_BYTES`], or if it was written in several calls.

use std::collections::VecDeque;
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tidemark_protocol::history::Extent;
use tidemark_repr::{CollectionId, Diff, PartitionId, RowBatch, SqlError, Timestamp, UpdateBatch};
use tidemark_runtime::fs::{self, File, NamedTempFile};
use tidemark_store::Changes;

use super::chunks::{CHUNK_BYTES, check_block_memory, split_chunk};

const FORMAT_VERSION: u32 = 2;
const TRAILER_BYTES: u64 = 12;
/// Follows the random number in the name of the file of an error interval.
const ERROR_SUFFIX: &str = ".error";
/// The unit of reading. A stream's credit covers a few of them.
const BLOCK_BYTES: usize = 256 << 10;
/// A durable file is synced after every so many bytes. One large sync would stall the syncs of the logs.
const SYNC_INTERVAL_BYTES: u64 = 2 << 20;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct StoredBatch {
    #[serde(rename = "t")]
    timestamp: u64,
    /// The parts of a [`RowBatch`].
    #[serde(rename = "r")]
    rows: (usize, Bytes),
    #[serde(rename = "e", default, skip_serializing_if = "Vec::is_empty")]
    errors: Vec<(SqlError, Diff)>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct BlockEntry {
    offset: u64,
    length: u32,
    checksum: u32,
    first_timestamp: u64,
    /// Whether the previous block ends with updates at `first_timestamp`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_continuation: bool,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Footer {
    collection: u32,
    index: u32,
    lower: u64,
    upper: u64,
    blocks: Vec<BlockEntry>,
}

/// A complete file.
#[derive(Debug)]
pub struct HistoryFile {
    /// The partition whose updates it has.
    pub partition: PartitionId,
    pub(super) extent: Extent,
    pub(super) byte_count: u64,
    pub(super) path: PathBuf,
}

impl HistoryFile {
    /// Describes the file at `path`, unless its name is not that of a history file. A name has no generation, because
    /// only the files of tables and archives outlive their process.
    pub fn load_description(path: PathBuf) -> io::Result<Option<Self>> {
        let Some((partition, extent)) = parse_name(&path) else { return Ok(None) };
        Ok(Some(Self { partition, extent, byte_count: File::open(&path)?.get_length()?, path }))
    }

    /// Returns the time of its rows, if it is a snapshot.
    pub fn get_snapshot_timestamp(&self) -> Option<Timestamp> {
        self.extent.is_snapshot().then(|| self.extent.get_last_timestamp())
    }
}

fn parse_name(path: &Path) -> Option<(PartitionId, Extent)> {
    let parts: Vec<_> = path.file_name()?.to_str()?.strip_suffix(".history")?.split('-').collect();
    let [collection, index, lower, upper, nonce] = parts[..] else { return None };
    let partition = PartitionId::new(CollectionId(collection.parse().ok()?), index.parse().ok()?);
    let extent =
        Extent { lower: lower.parse().ok()?, upper: upper.parse().ok()?, is_error: nonce.ends_with(ERROR_SUFFIX) };
    (extent.lower < extent.upper).then_some((partition, extent))
}

/// Writes one file, which is removed unless it is finished.
pub(super) struct FileWriter {
    directory: PathBuf,
    file: NamedTempFile,
    is_durable: bool,
    length: u64,
    synced_length: u64,
    blocks: Vec<BlockEntry>,
    pending_batches: Vec<StoredBatch>,
    pending_bytes: usize,
    /// The last timestamp in `blocks`.
    last_timestamp: Option<Timestamp>,
}

impl FileWriter {
    pub fn create(directory: &Path, is_durable: bool) -> io::Result<Self> {
        Ok(Self {
            directory: directory.into(),
            file: NamedTempFile::new_in(directory)?,
            is_durable,
            length: 0,
            synced_length: 0,
            blocks: Vec::new(),
            pending_batches: Vec::new(),
            pending_bytes: 0,
            last_timestamp: None,
        })
    }

    pub fn get_length(&self) -> u64 {
        self.length
    }

    /// Appends `batches` as whole blocks. They are changes in timestamp order, or a part of a snapshot.
    pub fn write_batches(&mut self, batches: Vec<UpdateBatch>) -> io::Result<()> {
        let mut batches = VecDeque::from(batches);
        let chunks = std::iter::from_fn(|| Some(split_chunk(&mut batches)).filter(|chunk| !chunk.is_empty()));
        for batch in chunks.flatten() {
            let is_later = self.pending_batches.last().is_some_and(|last| last.timestamp < batch.timestamp);
            if self.pending_bytes >= if is_later { BLOCK_BYTES } else { CHUNK_BYTES } {
                self.write_block()?;
            }
            self.pending_bytes += batch.get_byte_size();
            let UpdateBatch { timestamp, rows, errors } = batch;
            self.pending_batches.push(StoredBatch { timestamp, rows: rows.into_parts(), errors });
        }
        self.write_block()
    }

    fn write_block(&mut self) -> io::Result<()> {
        let batches = std::mem::take(&mut self.pending_batches);
        let Some(first) = batches.first() else { return Ok(()) };
        let offset = self.length;
        let (length, checksum) = self.write_value(&batches)?;
        let is_continuation = self.last_timestamp == Some(first.timestamp);
        self.blocks.push(BlockEntry { offset, length, checksum, first_timestamp: first.timestamp, is_continuation });
        self.last_timestamp = batches.last().map(|batch| batch.timestamp);
        self.pending_bytes = 0;
        if self.is_durable && self.length - self.synced_length >= SYNC_INTERVAL_BYTES {
            self.file.as_file().sync_data()?;
            self.synced_length = self.length;
        }
        Ok(())
    }

    /// Returns the length and the checksum of the written bytes.
    fn write_value(&mut self, value: &impl Serialize) -> io::Result<(u32, u32)> {
        let bytes = rmp_serde::to_vec_named(value).map_err(io::Error::other)?;
        self.file.write_all(&bytes)?;
        self.length += bytes.len() as u64;
        Ok((bytes.len().try_into().map_err(io::Error::other)?, crc32fast::hash(&bytes)))
    }

    pub fn finish(mut self, partition: PartitionId, extent: Extent) -> io::Result<HistoryFile> {
        let (Extent { lower, upper, is_error }, collection, index) = (extent, partition.collection.0, partition.index);
        let blocks = std::mem::take(&mut self.blocks);
        let (length, checksum) = self.write_value(&Footer { collection, index, lower, upper, blocks })?;
        self.file.write_all([length, checksum, FORMAT_VERSION].map(u32::to_le_bytes).as_flattened())?;
        if self.is_durable {
            self.file.as_file().sync_data()?;
        }
        let suffix = if is_error { ERROR_SUFFIX } else { "" };
        // A file with the same extent may still await its removal.
        let name = format!("{collection}-{index}-{lower}-{upper}-{:08x}{suffix}.history", rand::random::<u32>());
        let path = self.directory.join(name);
        self.file.persist(&path)?;
        if self.is_durable {
            fs::sync_directory(&self.directory)?;
        }
        Ok(HistoryFile { partition, extent, byte_count: self.length + TRAILER_BYTES, path })
    }
}

/// Reads the updates of one file at some times. Corruption is reported as [`io::ErrorKind::InvalidData`].
pub(super) struct FileReader {
    file: File,
    blocks: std::vec::IntoIter<BlockEntry>,
    times: Range<Timestamp>,
    /// The updates of the last block that exceed a chunk.
    pending_batches: VecDeque<UpdateBatch>,
    is_exhausted: bool,
}

impl FileReader {
    /// `times` must be within the extent of `description`, and all of it for a snapshot.
    pub fn open(description: &HistoryFile, times: Range<Timestamp>) -> io::Result<Self> {
        let file = File::open(&description.path)?;
        let Footer { collection, index, lower, upper, mut blocks } = read_footer(&file)?;
        let HistoryFile { partition, extent, .. } = *description;
        if (collection, index, Extent { lower, upper, ..extent }) != (partition.collection.0, partition.index, extent) {
            return Err(build_corruption_error("its footer does not match its name"));
        }
        if !extent.is_snapshot() {
            blocks.retain(|block| block.first_timestamp < times.end);
            // The block before a continuation has updates of its first timestamp too.
            let earlier_count =
                blocks.partition_point(|block| (block.first_timestamp, block.is_continuation) <= (times.start, false));
            blocks.drain(..earlier_count.saturating_sub(1));
        }
        Ok(Self { file, blocks: blocks.into_iter(), times, pending_batches: VecDeque::new(), is_exhausted: false })
    }

    /// Returns whether [`Self::read_block`] has returned the last block.
    pub fn is_exhausted(&self) -> bool {
        self.is_exhausted
    }

    /// Verifies the checksum of the next block, with little memory whatever its size. Returns false if there is none.
    pub fn verify_block(&mut self) -> io::Result<bool> {
        let Some(BlockEntry { offset, length, checksum, .. }) = self.blocks.next() else { return Ok(false) };
        let (mut hasher, mut buffer) = (crc32fast::Hasher::new(), vec![0; BLOCK_BYTES]);
        for start in (0..length as usize).step_by(BLOCK_BYTES) {
            let bytes = &mut buffer[..BLOCK_BYTES.min(length as usize - start)];
            self.file.read_exact_at(bytes, offset + start as u64)?;
            hasher.update(bytes);
        }
        if hasher.finalize() == checksum { Ok(true) } else { Err(build_corruption_error("a checksum does not match")) }
    }

    /// Returns the next chunk of updates, which may be empty. Its `upper` is the first time that may be incomplete.
    pub fn read_block(&mut self) -> io::Result<Changes> {
        if self.pending_batches.is_empty()
            && let Some(block) = self.blocks.next()
        {
            check_block_memory(block.length as usize)?;
            let stored: Vec<StoredBatch> = read_value(&self.file, block.offset, block.length, block.checksum)?;
            let selected = stored.into_iter().filter(|batch| self.times.contains(&batch.timestamp));
            let load_batch = |StoredBatch { timestamp, rows, errors }| UpdateBatch {
                timestamp,
                rows: RowBatch::from_parts(rows),
                errors,
            };
            self.pending_batches = selected.map(load_batch).collect();
        }
        let batches = split_chunk(&mut self.pending_batches);
        let next_timestamp = (self.pending_batches.front().map(|batch| batch.timestamp)).or(self
            .blocks
            .as_slice()
            .first()
            .map(|block| block.first_timestamp));
        self.is_exhausted = next_timestamp.is_none();
        Ok(Changes { batches, upper: next_timestamp.unwrap_or(self.times.end) })
    }
}

fn build_corruption_error(cause: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, cause)
}

fn read_footer(file: &File) -> io::Result<Footer> {
    let report_truncation = || build_corruption_error("it is truncated");
    let trailer_offset = file.get_length()?.checked_sub(TRAILER_BYTES).ok_or_else(report_truncation)?;
    let mut trailer = [[0; 4]; 3];
    file.read_exact_at(trailer.as_flattened_mut(), trailer_offset)?;
    let [length, checksum, version] = trailer.map(u32::from_le_bytes);
    // A directory or a backup of a later format is refused as a whole, before any of these files is read.
    if version != FORMAT_VERSION {
        return Err(build_corruption_error("it does not end with its format version"));
    }
    read_value(file, trailer_offset.checked_sub(length.into()).ok_or_else(report_truncation)?, length, checksum)
}

fn read_value<T: DeserializeOwned>(file: &File, offset: u64, length: u32, checksum: u32) -> io::Result<T> {
    let mut bytes = vec![0; length as usize];
    file.read_exact_at(&mut bytes, offset)?;
    if crc32fast::hash(&bytes) != checksum || bytes.is_empty() {
        return Err(build_corruption_error("a checksum does not match"));
    }
    let describe_error = |cause| io::Error::other(format!("cannot decode it ({cause}); run the build that wrote it"));
    rmp_serde::from_slice(&bytes).map_err(describe_error)
}

#[cfg(test)]
mod tests {
    use tidemark_repr::{Datum, Row};

    use super::*;

    fn build_batch(timestamp: Timestamp, text_bytes: usize) -> UpdateBatch {
        let row = Row::pack([Datum::Int(timestamp as i64), Datum::Text(&"x".repeat(text_bytes))]);
        UpdateBatch { timestamp, rows: [(row, -2)].into_iter().collect(), errors: vec![(SqlError::internal("e"), 1)] }
    }

    fn write_file(directory: &Path, batches: &[UpdateBatch]) -> HistoryFile {
        let mut writer = FileWriter::create(directory, false).unwrap();
        writer.write_batches(batches.to_vec()).unwrap();
        let file = writer.finish(PartitionId::new(CollectionId(7), 1), Extent::new_changes(8..24)).unwrap();
        HistoryFile::load_description(file.path).unwrap().unwrap()
    }

    fn read_file(file: &HistoryFile, times: Range<Timestamp>) -> io::Result<Vec<UpdateBatch>> {
        let (mut reader, mut batches, mut lower) = (FileReader::open(file, times.clone())?, Vec::new(), times.start);
        while !reader.is_exhausted() {
            let changes = reader.read_block()?;
            assert!(changes.upper > lower);
            assert!(changes.batches.iter().all(|batch| (lower..changes.upper).contains(&batch.timestamp)));
            lower = changes.upper;
            batches.extend(changes.batches);
        }
        assert_eq!(lower, times.end);
        Ok(batches)
    }

    #[test]
    fn every_range_of_a_file_has_exactly_its_updates() {
        let directory = tempfile::tempdir().unwrap();
        let batches = [10, 10, 10, 10, 12, 14, 14, 16, 18, 20, 20, 20].map(|timestamp| build_batch(timestamp, 100_000));
        let file = write_file(directory.path(), &batches);
        for times in (8..24).flat_map(|lower| (lower + 1..=24).map(move |upper| lower..upper)) {
            let expected = batches.iter().filter(|batch| times.contains(&batch.timestamp));
            assert!(read_file(&file, times.clone()).unwrap().iter().eq(expected), "{times:?}");
        }
    }

    #[test]
    fn every_changed_byte_and_every_truncation_is_corruption() {
        let directory = tempfile::tempdir().unwrap();
        let file = write_file(directory.path(), &[build_batch(10, 5), build_batch(12, 5)]);
        let bytes = fs::read(&file.path).unwrap();
        for offset in 0..bytes.len() {
            let mut changed = bytes.clone();
            changed[offset] ^= 1;
            for damaged in [&changed[..], &bytes[..offset]] {
                fs::write(&file.path, damaged).unwrap();
                assert_eq!(read_file(&file, 8..24).unwrap_err().kind(), io::ErrorKind::InvalidData, "offset {offset}");
            }
        }
    }
}
