//! The recent updates of a partition in timestamp order.

use std::collections::VecDeque;
use std::sync::Arc;

use tidemark_repr::{Timestamp, UpdateBatch};

#[derive(Default)]
pub(crate) struct Changelog {
    /// Each batch with its timestamp and size, so that searches and truncation read no batch.
    batches: VecDeque<(Timestamp, usize, Arc<UpdateBatch>)>,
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

    pub fn push_back(&mut self, batch: Arc<UpdateBatch>) {
        self.byte_count += batch.get_byte_size();
        self.batches.push_back((batch.timestamp, batch.get_byte_size(), batch));
    }

    pub fn push_front(&mut self, batch: Arc<UpdateBatch>) {
        self.byte_count += batch.get_byte_size();
        self.batches.push_front((batch.timestamp, batch.get_byte_size(), batch));
    }

    /// Iterates over the batches with `after < timestamp < upper`.
    pub fn iter_between(&self, after: Timestamp, upper: Timestamp) -> impl Iterator<Item = &Arc<UpdateBatch>> {
        // Most readers need only the last batch or none.
        let start = match self.batches.iter().rev().take(4).position(|(timestamp, ..)| *timestamp <= after) {
            Some(later_count) => self.batches.len() - later_count,
            None => self.batches.partition_point(|(timestamp, ..)| *timestamp <= after),
        };
        self.batches.range(start..).take_while(move |(timestamp, ..)| *timestamp < upper).map(|(.., batch)| batch)
    }

    /// Removes the batches through `since`, and returns them to be freed outside the lock.
    pub fn truncate(&mut self, since: Timestamp) -> Vec<Arc<UpdateBatch>> {
        let mut removed = Vec::new();
        while let Some((_, byte_count, batch)) = self.batches.pop_front_if(|(timestamp, ..)| *timestamp <= since) {
            self.byte_count -= byte_count;
            removed.push(batch);
        }
        removed
    }
}
