//! The unit of the changelog: one batch, or a compressed run of older ones.

use std::borrow::Cow;
use std::hash::BuildHasher;
use std::ops::RangeInclusive;
use std::sync::OnceLock;

use foldhash::fast::FixedState;
use tidemark_repr::{Diff, Key, RowRef, SqlError, Timestamp, UpdateBatch};

use crate::selection::extract_key;

enum Contents {
    Plain(UpdateBatch),
    /// Batches without errors, in postcard and LZ4.
    Compressed {
        bytes: Box<[u8]>,
        first_timestamp: Timestamp,
        row_count: usize,
        batch_bytes: usize,
    },
}

/// It is immutable, and read outside the partition's lock.
pub(crate) struct ChangeBlock {
    contents: Contents,
    /// The hash of each row's primary key, from the first lookup that undoes this block onwards.
    key_hashes: OnceLock<Box<[u32]>>,
}

/// Returns the hash by which [`ChangeBlock::visit_rows`] finds `key`.
pub(crate) fn hash_key(key: &Key) -> u32 {
    FixedState::default().hash_one(key.as_bytes()) as u32
}

impl ChangeBlock {
    pub fn new(batch: UpdateBatch) -> Self {
        Self { contents: Contents::Plain(batch), key_hashes: OnceLock::new() }
    }

    /// There must be at least one of `batches`, and none may have errors.
    pub fn compress_batches(batches: &[&UpdateBatch]) -> Self {
        let batch_bytes = batches.iter().map(|batch| batch.get_byte_size()).sum();
        let buffer = Vec::with_capacity(batch_bytes + batches.len() * size_of::<UpdateBatch>());
        let encoded = postcard::to_io(batches, buffer).expect("a vector takes any batch");
        let contents = Contents::Compressed {
            bytes: lz4_flex::block::compress_prepend_size(&encoded)[..].into(),
            first_timestamp: batches[0].timestamp,
            row_count: batches.iter().map(|batch| batch.rows.len()).sum(),
            batch_bytes,
        };
        Self { contents, key_hashes: OnceLock::new() }
    }

    /// Returns `None` if the block is compressed.
    pub fn get_plain_batch(&self) -> Option<&UpdateBatch> {
        if let Contents::Plain(batch) = &self.contents { Some(batch) } else { None }
    }

    pub fn get_errors(&self) -> &[(SqlError, Diff)] {
        self.get_plain_batch().map_or(&[], |batch| &batch.errors)
    }

    pub fn get_first_timestamp(&self) -> Timestamp {
        match &self.contents {
            Contents::Plain(batch) => batch.timestamp,
            Contents::Compressed { first_timestamp, .. } => *first_timestamp,
        }
    }

    pub fn get_row_count(&self) -> usize {
        match &self.contents {
            Contents::Plain(batch) => batch.rows.len(),
            Contents::Compressed { row_count, .. } => *row_count,
        }
    }

    /// Returns the size of the result of [`Self::read_batches`].
    pub fn get_batch_bytes(&self) -> usize {
        match &self.contents {
            Contents::Plain(batch) => batch.get_byte_size(),
            Contents::Compressed { batch_bytes, .. } => *batch_bytes,
        }
    }

    pub fn read_batches(&self) -> Cow<'_, [UpdateBatch]> {
        match &self.contents {
            Contents::Plain(batch) => Cow::Borrowed(std::slice::from_ref(batch)),
            Contents::Compressed { bytes, .. } => {
                let encoded =
                    lz4_flex::block::decompress_size_prepended(bytes).expect("this process compressed the block");
                Cow::Owned(postcard::from_bytes(&encoded).expect("this process encoded the batches"))
            }
        }
    }

    /// Returns the number of rows, if a search for `hash` needs to compute no hash and to decompress nothing.
    pub fn count_quickly_searched_rows(&self, hash: u32) -> Option<usize> {
        let hashes = self.key_hashes.get()?;
        (self.get_plain_batch().is_some() || !hashes.contains(&hash)).then_some(hashes.len())
    }

    /// Calls `visit` with the rows at `times`. With a `key`, it skips those whose columns have another hash. Every call must
    /// pass the same columns.
    pub fn visit_rows(
        &self,
        times: RangeInclusive<Timestamp>,
        key: Option<(&[usize], u32)>,
        mut visit: impl FnMut(&RowRef, Diff),
    ) {
        if key.zip(self.key_hashes.get()).is_some_and(|((_, hash), hashes)| !hashes.contains(&hash)) {
            return;
        }
        let batches = self.read_batches();
        let rows = batches.iter().flat_map(|batch| batch.rows.iter().map(|(row, diff)| (batch.timestamp, row, diff)));
        let filter = key.map(|(columns, hash)| {
            let hash_rows = || rows.clone().map(|(_, row, _)| hash_key(&extract_key(row, columns))).collect();
            (self.key_hashes.get_or_init(hash_rows), hash)
        });
        for (index, (timestamp, row, diff)) in rows.enumerate() {
            if filter.is_none_or(|(hashes, hash)| hashes[index] == hash) && times.contains(&timestamp) {
                visit(row, diff);
            }
        }
    }
}
