//! Finds a repeated primary key among more rows than fit in memory.
//!
//! The keys are spilled to buckets by their hash. Equal keys share a bucket, so one bucket at a time is in memory.

use std::hash::BuildHasher;

use tidemark_protocol::write::{Extent, SpillFile};
use tidemark_repr::hash::{HashSet, RandomState};
use tidemark_repr::work::charge_rows;
use tidemark_repr::{Key, KeyPacker, Row, RowBatch, RowBatchBuilder, RowPacker, RowRef, SqlResult};

/// A billion integer keys then need about 200 MB.
const BUCKET_COUNT: usize = 256;

pub(super) struct DuplicateFinder {
    hasher: RandomState,
    /// The parts of the batches of each bucket. Their rows are the key columns.
    buckets: Vec<Vec<(usize, Extent)>>,
}

impl DuplicateFinder {
    pub(super) fn new() -> Self {
        Self { hasher: RandomState::default(), buckets: vec![Vec::new(); BUCKET_COUNT] }
    }

    /// Writes the `key_columns` of `rows` to `file`.
    pub(super) fn add_rows(&mut self, rows: &[&RowRef], key_columns: &[usize], file: &mut SpillFile) -> SqlResult<()> {
        let mut batches = vec![RowBatchBuilder::new(); BUCKET_COUNT];
        let (mut row_packer, mut key_packer) = (RowPacker::new(), KeyPacker::new());
        for row in rows {
            charge_rows(1);
            let values = row_packer.pack(key_columns.iter().map(|column| row.get_datum(*column)));
            batches[self.hasher.hash_one(key_packer.pack(values)) as usize % BUCKET_COUNT].push(values, 1);
        }
        for (bucket, batch) in self.buckets.iter_mut().zip(&mut batches).filter(|(_, batch)| !batch.is_empty()) {
            let (row_count, bytes) = batch.finish().into_parts();
            bucket.push((row_count, file.append_bytes(&bytes)?));
        }
        Ok(())
    }

    /// Returns the values of a key that was added twice.
    pub(super) fn find_duplicate(&self) -> SqlResult<Option<Row>> {
        let mut keys = HashSet::default();
        for bucket in &self.buckets {
            keys.clear();
            for (row_count, extent) in bucket {
                charge_rows(*row_count);
                let batch = RowBatch::from_parts((*row_count, extent.read_bytes()?.into()));
                if let Some((values, _)) = batch.iter().find(|(values, _)| !keys.insert(Key::pack(*values))) {
                    return Ok(Some(values.to_row()));
                }
            }
        }
        Ok(None)
    }
}
