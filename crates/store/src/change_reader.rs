//! Reads a part of the changelog of any size, with one block decompressed at a time.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::Arc;

use tidemark_repr::{Timestamp, UpdateBatch, planted};

use crate::change_block::ChangeBlock;
use crate::changelog::Changelog;
use crate::{Partition, ReadError};

/// The batches of an interval of times, in timestamp order. It keeps the unread ones in memory, whatever is compacted.
#[derive(Clone)]
pub struct ChangeReader {
    times: RangeInclusive<Timestamp>,
    blocks: VecDeque<Arc<ChangeBlock>>,
    batches: std::vec::IntoIter<UpdateBatch>,
}

impl ChangeReader {
    pub(crate) fn new(changelog: &Changelog, after: Timestamp, through: Timestamp) -> Self {
        let blocks = changelog.iter_between(after, through + 1).cloned().collect();
        Self { times: after + 1..=through, blocks, batches: Vec::new().into_iter() }
    }

    /// Returns an upper bound on the size of the unread batches.
    pub fn count_batch_bytes(&self) -> usize {
        let block_bytes = self.blocks.iter().map(|block| block.get_batch_bytes());
        block_bytes.chain(self.batches.as_slice().iter().map(UpdateBatch::get_byte_size)).sum()
    }
}

impl Iterator for ChangeReader {
    type Item = UpdateBatch;

    fn next(&mut self) -> Option<UpdateBatch> {
        loop {
            if let Some(batch) = self.batches.find(|batch| self.times.contains(&batch.timestamp)) {
                return Some(batch);
            }
            self.batches = self.blocks.pop_front()?.read_batches().into_owned().into_iter();
        }
    }
}

impl Partition {
    /// Returns the updates after `after` and through `through`. `through` must be complete.
    pub fn read_changes(&self, after: Timestamp, through: Timestamp) -> Result<ChangeReader, ReadError> {
        let (since, changes) = self.read_remaining_changes(after, through);
        if after < since && !planted::is_active("skipped-since-check") {
            return Err(ReadError::Compacted { since });
        }
        Ok(changes)
    }

    /// Like [`Partition::read_changes`], after `after` or the since, whichever is later. It also returns that time, which is at
    /// most `through`.
    pub fn read_remaining_changes(&self, after: Timestamp, through: Timestamp) -> (Timestamp, ChangeReader) {
        let state = self.state.read();
        let since = after.max(state.retention.since).min(through);
        (since, ChangeReader::new(&state.changelog, since, through))
    }
}
