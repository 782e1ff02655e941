//! The recent updates of a partition in timestamp order.

use std::collections::VecDeque;
use std::sync::Arc;

use tidemark_repr::{Timestamp, UpdateBatch};

#[derive(Default)]
pub(crate) struct Changelog {
    batches: VecDeque<Arc<UpdateBatch>>,
    byte_count: usize,
}

impl Changelog {
    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    pub fn push_back(&mut self, batch: Arc<UpdateBatch>) {
        self.byte_count += batch.get_byte_size();
        self.batches.push_back(batch);
    }

    pub fn push_front(&mut self, batch: Arc<UpdateBatch>) {
        self.byte_count += batch.get_byte_size();
        self.batches.push_front(batch);
    }

    /// Iterates over the batches with `after < timestamp < upper`.
    pub fn iter_between(&self, after: Timestamp, upper: Timestamp) -> impl Iterator<Item = &Arc<UpdateBatch>> {
        let start = self.batches.partition_point(|batch| batch.timestamp <= after);
        self.batches.range(start..).take_while(move |batch| batch.timestamp < upper)
    }

    /// Removes the batches through `since`, and returns them to be freed outside the lock.
    pub fn truncate(&mut self, since: Timestamp) -> Vec<Arc<UpdateBatch>> {
        let count = self.batches.partition_point(|batch| batch.timestamp <= since);
        let removed: Vec<_> = self.batches.drain(..count).collect();
        self.byte_count -= removed.iter().map(|batch| batch.get_byte_size()).sum::<usize>();
        removed
    }
}
