//! The recent updates of a partition in timestamp order.
//!
//! Most of a long changelog is never read, so its older batches are compressed. A compressed block can begin at or before
//! the since, and readers skip those times.

use std::collections::VecDeque;
use std::sync::Arc;

use tidemark_repr::memory::{MemoryAccount, measure_retained_bytes};
use tidemark_repr::{Timestamp, UpdateBatch, prefetch_value};

use crate::change_block::ChangeBlock;
use crate::undo_log::release_capacity;

/// Batches are compressed together once they take this much memory. It is the window of LZ4.
const BLOCK_BYTES: usize = 64 << 10;
/// A stream reads a larger batch in several passes, each of which would decompress it.
const MAX_COMPRESSED_BATCH_BYTES: usize = 1 << 20;

/// A block with its last timestamp and its memory before compression, so that searches and truncation read no block.
pub(crate) type ChangelogEntry = (Timestamp, usize, Arc<ChangeBlock>);

/// Charges `memory` with the batch that `allocate_batch` returns.
pub(crate) fn create_entry(memory: &MemoryAccount, allocate_batch: impl FnOnce() -> UpdateBatch) -> ChangelogEntry {
    let _scope = memory.enter();
    let (block, byte_count) = measure_retained_bytes(|| Arc::new(ChangeBlock::new(allocate_batch())));
    (block.get_first_timestamp(), byte_count, block)
}

/// Like [`create_entry`], for a copy of `batch`. The original can be a slice of a much larger message.
pub(crate) fn copy_entry(memory: &MemoryAccount, batch: &UpdateBatch) -> ChangelogEntry {
    let UpdateBatch { timestamp, rows, errors } = batch;
    create_entry(memory, || UpdateBatch { timestamp: *timestamp, rows: rows.copy_unshared(), errors: errors.clone() })
}

#[derive(Default)]
pub(crate) struct Changelog {
    blocks: VecDeque<ChangelogEntry>,
    byte_count: usize,
    /// No batch through this time is left to compress.
    compressed_timestamp: Timestamp,
}

impl Changelog {
    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    pub fn count_bytes_after(&self, after: Timestamp) -> usize {
        let later_blocks = self.blocks.iter().rev().take_while(|(timestamp, ..)| *timestamp > after);
        later_blocks.map(|(_, byte_count, _)| byte_count).sum()
    }

    /// Starts loading the position of the latest batch, which the next one usually shares a cache line with.
    pub fn prefetch_end(&self) {
        self.blocks.back().into_iter().for_each(prefetch_value);
    }

    pub fn push_back(&mut self, entry: ChangelogEntry) {
        self.byte_count += entry.1;
        self.blocks.push_back(entry);
    }

    pub fn push_front(&mut self, entry: ChangelogEntry) {
        self.byte_count += entry.1;
        self.blocks.push_front(entry);
    }

    /// Iterates over the blocks that end after `after` and begin below `upper`.
    pub fn iter_between(&self, after: Timestamp, upper: Timestamp) -> impl Iterator<Item = &Arc<ChangeBlock>> {
        // Most readers need only the last batch or none.
        let start = match self.blocks.iter().rev().take(4).position(|(timestamp, ..)| *timestamp <= after) {
            Some(later_count) => self.blocks.len() - later_count,
            None => self.blocks.partition_point(|(timestamp, ..)| *timestamp <= after),
        };
        self.blocks
            .range(start..)
            .take_while(move |(timestamp, _, block)| {
                *timestamp < upper || block.get_first_timestamp().max(after + 1) < upper
            })
            .map(|(.., block)| block)
    }

    /// Returns the next plain blocks after `as_of` and below `upper` that should be compressed together.
    pub fn find_compressible_blocks(&mut self, as_of: Timestamp, upper: Timestamp) -> Option<Vec<Arc<ChangeBlock>>> {
        let after = self.compressed_timestamp.max(as_of);
        let (mut start, mut total_bytes) = (self.blocks.partition_point(|(timestamp, ..)| *timestamp <= after), 0);
        for (index, (timestamp, byte_count, _)) in (start..).zip(self.blocks.range(start..)) {
            total_bytes += byte_count;
            if *timestamp >= upper {
                break;
            } else if total_bytes >= BLOCK_BYTES {
                self.compressed_timestamp = *timestamp;
                let blocks = self.blocks.range(start..=index).map(|(.., block)| block);
                if *byte_count <= MAX_COMPRESSED_BATCH_BYTES
                    && blocks.clone().all(|block| block.get_errors().is_empty())
                {
                    return Some(blocks.cloned().collect());
                }
                (start, total_bytes) = (index + 1, 0);
            }
        }
        None
    }

    /// Replaces `plain_blocks` by `compressed`, unless some of them have been removed.
    pub fn replace_blocks(&mut self, plain_blocks: &[Arc<ChangeBlock>], compressed: Arc<ChangeBlock>) {
        let earlier_count =
            self.blocks.partition_point(|(timestamp, ..)| *timestamp < compressed.get_first_timestamp());
        let offset = self.blocks.range(earlier_count..).position(|(.., block)| Arc::ptr_eq(block, &plain_blocks[0]));
        let Some(start) = offset.map(|offset| earlier_count + offset) else { return };
        let earlier_bytes: usize =
            self.blocks.drain(start..start + plain_blocks.len() - 1).map(|(_, bytes, _)| bytes).sum();
        let (_, byte_count, block) = &mut self.blocks[start];
        (*byte_count, *block) = (*byte_count + earlier_bytes, compressed);
    }

    /// Removes the blocks through `since`, and returns them to be freed outside the lock.
    pub fn truncate(&mut self, since: Timestamp) -> Vec<Arc<ChangeBlock>> {
        let mut removed = Vec::new();
        while let Some((_, byte_count, block)) = self.blocks.pop_front_if(|(timestamp, ..)| *timestamp <= since) {
            self.byte_count -= byte_count;
            removed.push(block);
        }
        release_capacity(&mut self.blocks);
        removed
    }
}
