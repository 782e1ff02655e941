//! Hash tables of rows in a temporary file. Only the heads of their chains are in memory.
//!
//! A record has a [`RecordHeader`] and a row. A replaced record is unlinked from its chain, and its space is not reused.
//!
//! # Invariant
//!
//! Each key has at most one linked record, which is in the bucket of its hash.

use std::hash::BuildHasher;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use tidemark_repr::hash::RandomState;
use tidemark_repr::memory::MemoryPool;
use tidemark_repr::{Key, Row, RowBatch, RowBatchBuilder, RowRef};
use tidemark_runtime::fs::{File, NamedTempFile};

/// The offset that ends a chain.
const NO_RECORD: u64 = u64::MAX;
const HEADER_BYTES: usize = size_of::<RecordHeader>();
const MIN_BUCKET_COUNT: usize = 16;
/// The factor by which the buckets grow, once there are more rows than buckets.
const GROWTH_FACTOR: usize = 4;

#[derive(Clone, Copy)]
struct RecordHeader {
    next_offset: u64,
    key_hash: u64,
    row_hash: u64,
    row_bytes: u64,
}

/// The file of several [`RowIndex`]es. Its methods block. After an error, all its indexes must be discarded.
pub struct RowFile {
    file: File,
    length: u64,
    hasher: RandomState,
}

/// The rows of one table in a [`RowFile`].
pub struct RowIndex {
    key_columns: Vec<usize>,
    /// The offset of the first record of each bucket.
    heads: Vec<u64>,
    row_count: usize,
    /// The buckets before this one are empty.
    first_bucket: usize,
}

/// A linked record.
struct Record {
    /// The record before it in its chain.
    previous_offset: Option<u64>,
    next_offset: u64,
    row: Row,
}

impl RowIndex {
    pub fn new(key_columns: &[usize]) -> Self {
        Self {
            key_columns: key_columns.into(),
            heads: vec![NO_RECORD; MIN_BUCKET_COUNT],
            row_count: 0,
            first_bucket: 0,
        }
    }

    fn get_bucket(&self, key_hash: u64) -> usize {
        key_hash as usize % self.heads.len()
    }
}

fn report_corruption(cause: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("the temporary file of a replay is corrupt: {cause}"))
}

impl RowFile {
    /// Creates a file without a name in `directory`.
    pub fn create(directory: &Path) -> io::Result<Self> {
        Ok(Self { file: NamedTempFile::new_in(directory)?.into_file(), length: 0, hasher: RandomState::default() })
    }

    pub fn get_length(&self) -> u64 {
        self.length
    }

    fn read_header(&self, offset: u64) -> io::Result<RecordHeader> {
        let mut fields = [[0; size_of::<u64>()]; HEADER_BYTES / size_of::<u64>()];
        self.file.read_exact_at(fields.as_flattened_mut(), offset)?;
        let [next_offset, key_hash, row_hash, row_bytes] = fields.map(u64::from_le_bytes);
        if row_bytes > self.length {
            return Err(report_corruption("a row is longer than the file"));
        }
        Ok(RecordHeader { next_offset, key_hash, row_hash, row_bytes })
    }

    fn read_row(&self, offset: u64, header: RecordHeader) -> io::Result<Row> {
        let mut bytes = vec![0; header.row_bytes as usize];
        self.file.read_exact_at(&mut bytes, offset + HEADER_BYTES as u64)?;
        if self.hasher.hash_one((header.key_hash, &bytes[..])) != header.row_hash {
            return Err(report_corruption("a row differs from its hash"));
        }
        Ok(RowRef::from_bytes(&bytes).to_row())
    }

    fn write_link(&self, offset: u64, next_offset: u64) -> io::Result<()> {
        self.file.write_all_at(&next_offset.to_le_bytes(), offset)
    }

    fn find_record(&self, index: &RowIndex, key: &Key, key_hash: u64) -> io::Result<Option<Record>> {
        let (mut previous_offset, mut offset) = (None, index.heads[index.get_bucket(key_hash)]);
        while offset != NO_RECORD {
            let header = self.read_header(offset)?;
            if header.key_hash == key_hash {
                let row = self.read_row(offset, header)?;
                if Key::from_columns(&row, &index.key_columns) == *key {
                    return Ok(Some(Record { previous_offset, next_offset: header.next_offset, row }));
                }
            }
            (previous_offset, offset) = (Some(offset), header.next_offset);
        }
        Ok(None)
    }

    /// Returns the row of `key`.
    pub fn find_row(&self, index: &RowIndex, key: &Key) -> io::Result<Option<Row>> {
        Ok(self.find_record(index, key, self.hasher.hash_one(&key[..]))?.map(|record| record.row))
    }

    /// Makes `row` the row of `key`, or deletes that for `None`. Returns the previous row.
    pub fn replace_row(&mut self, index: &mut RowIndex, key: &Key, row: Option<&RowRef>) -> io::Result<Option<Row>> {
        let key_hash = self.hasher.hash_one(&key[..]);
        let (bucket, old) = (index.get_bucket(key_hash), self.find_record(index, key, key_hash)?);
        if let Some(Record { previous_offset, next_offset, .. }) = old {
            match previous_offset {
                Some(offset) => self.write_link(offset, next_offset)?,
                None => index.heads[bucket] = next_offset,
            }
            index.row_count -= 1;
        }
        if let Some(bytes) = row.map(RowRef::as_bytes) {
            let fields = [index.heads[bucket], key_hash, self.hasher.hash_one((key_hash, bytes)), bytes.len() as u64];
            let record = [fields.map(u64::to_le_bytes).as_flattened(), bytes].concat();
            self.file.write_all_at(&record, self.length)?;
            (index.heads[bucket], index.first_bucket) = (self.length, 0);
            self.length += record.len() as u64;
            index.row_count += 1;
            self.grow_buckets(index)?;
        }
        Ok(old.map(|record| record.row))
    }

    /// Shortens the chains of `index`, unless its buckets have their share of the memory.
    fn grow_buckets(&self, index: &mut RowIndex) -> io::Result<()> {
        let bucket_count = GROWTH_FACTOR * index.heads.len();
        if index.row_count <= index.heads.len()
            || bucket_count * size_of::<u64>() > MemoryPool::get_current().get_step_bytes()
        {
            return Ok(());
        }
        for mut offset in std::mem::replace(&mut index.heads, vec![NO_RECORD; bucket_count]) {
            while offset != NO_RECORD {
                let header = self.read_header(offset)?;
                let bucket = index.get_bucket(header.key_hash);
                self.write_link(offset, std::mem::replace(&mut index.heads[bucket], offset))?;
                offset = header.next_offset;
            }
        }
        Ok(())
    }

    /// Removes and returns about `limit_bytes` of the rows of `index`, or `None` if it has none.
    pub fn take_rows(&self, index: &mut RowIndex, limit_bytes: usize) -> io::Result<Option<RowBatch>> {
        let mut rows = RowBatchBuilder::new();
        while rows.get_byte_size() < limit_bytes && index.row_count > 0 {
            let head = index.heads.get_mut(index.first_bucket).ok_or_else(|| report_corruption("rows are missing"))?;
            if *head == NO_RECORD {
                index.first_bucket += 1;
                continue;
            }
            let header = self.read_header(*head)?;
            rows.push(&self.read_row(*head, header)?, 1);
            *head = header.next_offset;
            index.row_count -= 1;
        }
        Ok((!rows.is_empty()).then(|| rows.finish()))
    }
}
