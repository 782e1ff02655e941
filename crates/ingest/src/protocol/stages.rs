//! The chunks of large transactions that no cut has committed yet. This is part of the state that every replica derives.
//!
//! # Invariant
//!
//! A stage exists until a cut commits it or passes the end of its lease, and a lease only grows. The leader appends a
//! commit only if all its chunks are applied and their lease covers its deadline. So the committing cut finds them.

use std::collections::BTreeMap;

use tidemark_protocol::write::{PartitionWrites, StageId};
use tidemark_repr::Timestamp;

/// A lease ends this long after the deadline of the last step. It is also how long the stage of a dead client takes memory.
const LEASE_MS: u64 = 20_000;

/// The chunks of one transaction.
#[derive(Clone, Debug, Default)]
pub struct Stage {
    /// The last timestamp at which it can commit.
    pub lease_end: Timestamp,
    /// The writes by the index of their chunk.
    pub chunks: BTreeMap<u32, Vec<PartitionWrites>>,
}

/// The stages of one log.
#[derive(Clone, Debug, Default)]
pub struct Stages {
    stages: BTreeMap<StageId, Stage>,
    byte_size: usize,
}

fn measure_writes<'a>(writes: impl IntoIterator<Item = &'a PartitionWrites>) -> usize {
    writes.into_iter().map(|writes| writes.changes.get_byte_size()).sum()
}

impl Stages {
    /// Returns the size of all staged changes.
    pub fn get_byte_size(&self) -> usize {
        self.byte_size
    }

    /// Lists the stages.
    pub fn list_stages(&self) -> impl Iterator<Item = (StageId, &Stage)> {
        self.stages.iter().map(|(id, stage)| (*id, stage))
    }

    /// Returns the end of the lease that a step with `deadline` grants.
    pub fn compute_lease_end(deadline: Timestamp) -> Timestamp {
        deadline.saturating_add(LEASE_MS)
    }

    /// Extends the lease of the stage `id`, which is created if it is absent.
    pub fn renew_lease(&mut self, id: StageId, lease_end: Timestamp) {
        let stage = self.stages.entry(id).or_default();
        stage.lease_end = stage.lease_end.max(lease_end);
    }

    /// Stores a chunk. A repeated one replaces its earlier copy.
    pub fn insert_chunk(&mut self, id: StageId, index: u32, writes: Vec<PartitionWrites>) {
        self.byte_size += measure_writes(&writes);
        let replaced = self.stages.entry(id).or_default().chunks.insert(index, writes);
        self.byte_size -= measure_writes(replaced.iter().flatten());
    }

    /// Returns whether the stage `id` has `chunk_count` chunks, and keeps them through `deadline`.
    pub fn is_complete(&self, id: StageId, chunk_count: u32, deadline: Timestamp) -> bool {
        let stage = self.stages.get(&id).filter(|stage| deadline <= stage.lease_end);
        stage.map_or(0, |stage| stage.chunks.len()) == chunk_count as usize
    }

    /// Removes the stage `id`, and returns its writes in order.
    pub fn take_writes(&mut self, id: StageId) -> Vec<PartitionWrites> {
        let writes = Vec::from_iter(self.stages.remove(&id).unwrap_or_default().chunks.into_values().flatten());
        self.byte_size -= measure_writes(&writes);
        writes
    }

    /// Removes the stages whose lease has ended before `timestamp`.
    pub fn expire_stages(&mut self, timestamp: Timestamp) {
        for (_, stage) in self.stages.extract_if(.., |_, stage| stage.lease_end < timestamp) {
            self.byte_size -= measure_writes(stage.chunks.values().flatten());
        }
    }
}
