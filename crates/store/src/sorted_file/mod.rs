//! An immutable file of entries that are sorted by key. An entry has a value, or is a tombstone.
//!
//! | Part | Contents |
//! |---|---|
//! | Segments | Up to 32 data blocks of about 4 KiB, a Bloom filter of their keys if the file has filters, and an index block |
//! | Root | The last key and the offsets of each segment |
//! | Footer | The version, the offset of the root, the number of entries and the size of their values |
//!
//! Each part is a *frame*: its bytes, compressed with LZ4 if that saves space, a flag for that, and a CRC-32 that also covers
//! its offset. The filter is Parquet's split block Bloom filter over XXH3.
//!
//! Only the root is in memory, and the page cache is the only other cache. Every read checks its frame.

mod block;
mod cursor;
mod merge;
mod sorter;
mod writer;

use std::io::{self, Write};
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use tidemark_repr::Key;

use self::block::Block;
pub(crate) use self::cursor::FileCursor;
pub(crate) use self::merge::MergeCursor;
pub(crate) use self::sorter::Sorter;
pub(crate) use self::writer::FileWriter;
use crate::version::Sequence;

const VERSION: u64 = 1;
const CHECKSUM_BYTES: usize = 4;
const FOOTER_BYTES: u64 = (4 * size_of::<u64>() + 1 + CHECKSUM_BYTES) as u64;

/// A key, and its value unless it is a tombstone.
pub(crate) type Entry<'a> = (&'a [u8], Option<&'a [u8]>);

/// A complete file. The store does its I/O only through this trait and [`FileFactory`].
pub trait StoredFile: Send + Sync {
    /// Returns the number by which a manifest names the file.
    fn get_id(&self) -> u64;

    /// Returns the size in bytes.
    fn get_length(&self) -> u64;

    /// Fills `buffer` with the bytes at `offset`. Blocks.
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()>;

    /// Notes that a read has failed with `error`, and returns an error that names the file.
    fn record_corruption(&self, error: io::Error) -> io::Error;

    /// Returns why a read has failed, if one has.
    fn get_corruption(&self) -> Option<&str>;
}

/// A file that is being written. Dropping it discards it.
pub trait NewFile: Write {
    /// Makes the contents durable. Blocks.
    fn finish_file(self: Box<Self>) -> io::Result<Arc<dyn StoredFile>>;
}

/// Creates the files of one job.
pub trait FileFactory {
    /// Creates an empty file.
    fn create_file(&self) -> io::Result<Box<dyn NewFile>>;

    /// Returns the memory that a sort may use.
    fn get_sort_buffer_bytes(&self) -> usize;
}

/// An open sorted file.
pub struct SortedFile {
    file: Arc<dyn StoredFile>,
    root: Block,
    pub(crate) entry_count: u64,
    pub(crate) value_bytes: u64,
    /// No read from this horizon on sees an entry below this key. Scans find that out; it is not stored.
    pub(crate) outdated_prefix: Mutex<(Sequence, Key)>,
}

impl SortedFile {
    /// Reads the footer and the root of `file`. Blocks.
    pub fn open(file: Arc<dyn StoredFile>) -> io::Result<Arc<Self>> {
        let footer_offset = file.get_length().saturating_sub(FOOTER_BYTES);
        let [version, root_offset, entry_count, value_bytes] =
            read_frame(&*file, footer_offset..file.get_length(), |bytes| decode_integers(&bytes))?;
        if version != VERSION {
            return Err(io::Error::other(format!(
                "a table file has version {version}, and this build reads {VERSION}"
            )));
        }
        let root = read_frame(&*file, root_offset..footer_offset, Block::from_bytes)?;
        Ok(Arc::new(Self { file, root, entry_count, value_bytes, outdated_prefix: Mutex::default() }))
    }

    /// Returns the underlying file.
    pub fn get_file(&self) -> &dyn StoredFile {
        &*self.file
    }
}

fn encode_integers<const COUNT: usize>(integers: [u64; COUNT]) -> Vec<u8> {
    integers.map(u64::to_le_bytes).concat()
}

fn decode_integers<const COUNT: usize>(bytes: &[u8]) -> Option<[u64; COUNT]> {
    Some(<[_; COUNT]>::try_from(bytes.as_chunks().0).ok()?.map(u64::from_le_bytes))
}

/// The offset makes a frame invalid anywhere else, and a range of zeros too.
fn compute_checksum(offset: u64, bytes: &[u8]) -> [u8; CHECKSUM_BYTES] {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&offset.to_le_bytes());
    hasher.update(bytes);
    hasher.finalize().to_le_bytes()
}

/// Reads the frame at `range`, and passes its contents to `decode`. Any failure marks the file as corrupt.
fn read_frame<T>(file: &dyn StoredFile, range: Range<u64>, decode: impl FnOnce(Vec<u8>) -> Option<T>) -> io::Result<T> {
    let mut bytes = vec![0; range.end.saturating_sub(range.start) as usize];
    file.read_exact_at(&mut bytes, range.start).map_err(|error| file.record_corruption(error))?;
    let decode_frame = || {
        let (covered, checksum) = bytes.split_last_chunk()?;
        let (is_compressed, body) =
            covered.split_last().filter(|_| compute_checksum(range.start, covered) == *checksum)?;
        if *is_compressed != 0 {
            return decode(lz4_flex::block::decompress_size_prepended(body).ok()?);
        }
        bytes.truncate(body.len());
        decode(bytes)
    };
    decode_frame().ok_or_else(|| {
        let message = format!("its checksum does not match at offset {}", range.start);
        file.record_corruption(io::Error::new(io::ErrorKind::InvalidData, message))
    })
}
