//! Finds a repeated primary key among more rows than fit in memory.
//!
//! The keys are spilled to buckets by their hash. Equal keys share a bucket, so one bucket at a time is in memory.

use std::hash::BuildHasher;

use tidemark_protocol::write::{Extent, SpillFile};
use tidemark_repr::hash::{HashMap, RandomState};
use tidemark_repr::work::charge_rows;
use tidemark_repr::{Diff, Key, KeyPacker, Row, RowBatch, RowBatchBuilder, RowPacker, RowRef, SqlResult};

/// A billion integer keys then need about 300 MB.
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

    /// Writes the `key_columns` of `rows` to `file`, each with `count`.
    pub(super) fn add_rows(
        &mut self,
        rows: &[&RowRef],
        count: Diff,
        key_columns: &[usize],
        file: &mut SpillFile,
    ) -> SqlResult<()> {
        let mut batches = vec![RowBatchBuilder::new(); BUCKET_COUNT];
        let (mut row_packer, mut key_packer) = (RowPacker::new(), KeyPacker::new());
        for row in rows {
            charge_rows(1);
            let values = row_packer.pack(key_columns.iter().map(|column| row.get_datum(*column)));
            batches[self.hasher.hash_one(key_packer.pack(values)) as usize % BUCKET_COUNT].push(values, count);
        }
        for (bucket, batch) in self.buckets.iter_mut().zip(&mut batches).filter(|(_, batch)| !batch.is_empty()) {
            let (row_count, bytes) = batch.finish().into_parts();
            bucket.push((row_count, file.append_bytes(&bytes)?));
        }
        Ok(())
    }

    /// Returns the values of a key whose counts add up to more than one.
    pub(super) fn find_duplicate(&self) -> SqlResult<Option<Row>> {
        let mut counts = HashMap::<Key, Diff>::default();
        for bucket in &self.buckets {
            let read_batch = |(row_count, extent): &(usize, Extent)| {
                Ok(RowBatch::from_parts((*row_count, extent.read_bytes()?.into())))
            };
            let batches = bucket.iter().map(read_batch).collect::<SqlResult<Vec<_>>>()?;
            let entries = || batches.iter().inspect(|batch| charge_rows(batch.len())).flatten();
            counts.clear();
            entries().for_each(|(values, count)| *counts.entry(Key::pack(values)).or_default() += count);
            if counts.values().any(|count| *count > 1) {
                return Ok(entries()
                    .find(|(values, _)| counts[&Key::pack(*values)] > 1)
                    .map(|(values, _)| values.to_row()));
            }
        }
        Ok(None)
    }
}
