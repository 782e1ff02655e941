//! The recent updates of a partition in timestamp order.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::sync::{Arc, OnceLock};

use foldhash::fast::FixedState;
use tidemark_repr::memory::{MemoryAccount, measure_retained_bytes};
use tidemark_repr::{Diff, Key, RowRef, Timestamp, UpdateBatch, prefetch_value};

use crate::selection::extract_key;
use crate::undo_log::release_capacity;

/// A batch of the changelog. It is read outside the partition's lock.
pub(crate) struct LoggedBatch {
    pub batch: UpdateBatch,
    /// The hash of each row's primary key, from the first lookup that undoes this batch onwards.
    key_hashes: OnceLock<Box<[u32]>>,
}

/// Returns the hash by which [`LoggedBatch::iter_candidates`] finds `key`.
pub(crate) fn hash_key(key: &Key) -> u32 {
    FixedState::default().hash_one(key.as_bytes()) as u32
}

impl LoggedBatch {
    /// Returns the number of rows, if their keys are hashed.
    pub fn count_key_hashes(&self) -> Option<usize> {
        self.key_hashes.get().map(|hashes| hashes.len())
    }

    /// Iterates over the rows whose `key_columns` have `hash`. Every call must pass the same columns.
    pub fn iter_candidates(&self, key_columns: &[usize], hash: u32) -> impl Iterator<Item = (&RowRef, Diff)> {
        let hash_row = |(row, _)| hash_key(&extract_key(row, key_columns));
        let hashes = self.key_hashes.get_or_init(|| self.batch.rows.iter().map(hash_row).collect());
        let hashes = if hashes.contains(&hash) { &hashes[..] } else { &[] };
        let rows = hashes.iter().zip(self.batch.rows.iter());
        rows.filter(move |(row_hash, _)| **row_hash == hash).map(|(_, update)| update)
    }
}

/// A batch with its timestamp and its memory, so that searches and truncation read no batch.
pub(crate) type ChangelogEntry = (Timestamp, usize, Arc<LoggedBatch>);

/// Charges `memory` with the batch that `allocate_batch` returns.
pub(crate) fn create_entry(memory: &MemoryAccount, allocate_batch: impl FnOnce() -> UpdateBatch) -> ChangelogEntry {
    let _scope = memory.enter();
    let (logged, byte_count) =
        measure_retained_bytes(|| Arc::new(LoggedBatch { batch: allocate_batch(), key_hashes: OnceLock::new() }));
    (logged.batch.timestamp, byte_count, logged)
}

/// Like [`create_entry`], for a copy of `batch`. The original can be a slice of a much larger message.
pub(crate) fn copy_entry(memory: &MemoryAccount, batch: &UpdateBatch) -> ChangelogEntry {
    let UpdateBatch { timestamp, rows, errors } = batch;
    create_entry(memory, || UpdateBatch { timestamp: *timestamp, rows: rows.copy_unshared(), errors: errors.clone() })
}

#[derive(Default)]
pub(crate) struct Changelog {
    batches: VecDeque<ChangelogEntry>,
    byte_count: usize,
}

impl Changelog {
    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    pub fn count_bytes_after(&self, after: Timestamp) -> usize {
        let later_batches = self.batches.iter().rev().take_while(|(timestamp, ..)| *timestamp > after);
        later_batches.map(|(_, byte_count, _)| byte_count).sum()
    }

    /// Starts loading the position of the latest batch, which the next one usually shares a cache line with.
    pub fn prefetch_end(&self) {
        self.batches.back().into_iter().for_each(prefetch_value);
    }

    pub fn push_back(&mut self, entry: ChangelogEntry) {
        self.byte_count += entry.1;
        self.batches.push_back(entry);
    }

    pub fn push_front(&mut self, entry: ChangelogEntry) {
        self.byte_count += entry.1;
        self.batches.push_front(entry);
    }

    /// Iterates over the batches with `after < timestamp < upper`.
    pub fn iter_between(&self, after: Timestamp, upper: Timestamp) -> impl Iterator<Item = &Arc<LoggedBatch>> {
        // Most readers need only the last batch or none.
        let start = match self.batches.iter().rev().take(4).position(|(timestamp, ..)| *timestamp <= after) {
            Some(later_count) => self.batches.len() - later_count,
            None => self.batches.partition_point(|(timestamp, ..)| *timestamp <= after),
        };
        self.batches.range(start..).take_while(move |(timestamp, ..)| *timestamp < upper).map(|(.., batch)| batch)
    }

    /// Removes the batches through `since`, and returns them to be freed outside the lock.
    pub fn truncate(&mut self, since: Timestamp) -> Vec<Arc<LoggedBatch>> {
        let mut removed = Vec::new();
        while let Some((_, byte_count, batch)) = self.batches.pop_front_if(|(timestamp, ..)| *timestamp <= since) {
            self.byte_count -= byte_count;
            removed.push(batch);
        }
        release_capacity(&mut self.batches);
        removed
    }
}
