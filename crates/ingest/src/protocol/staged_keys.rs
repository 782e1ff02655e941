//! The leader's validation of the keys that large transactions have read. Its cost is spread over their chunks, so a commit
//! takes constant time and delays no other table of the log.
//!
//! # Invariant
//!
//! The read keys of a chunk are unchanged from the read timestamp until the chunk is appended, as for any transaction. Each
//! write that is appended later in the same term is compared with them, and marks the stage. So an unmarked stage whose chunks
//! were all appended in this term has read nothing that has changed. Keys are compared by 64-bit hashes, and a collision
//! causes only a false conflict.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::BuildHasher;

use tidemark_protocol::write::{CommitRequest, PartitionWrites, StageId};
use tidemark_repr::hash::{HashMap, RandomState};
use tidemark_repr::{Key, PartitionId, Timestamp};

use super::validation::extract_keys;

const READ: u8 = 1;
const WRITTEN: u8 = 2;

/// The flags of each hash. The first byte selects a map, so that no resize takes long.
#[derive(Default)]
struct KeyFlags(HashMap<u8, HashMap<[u8; 7], u8>>);

impl KeyFlags {
    fn get_flags(&self, hash: u64) -> u8 {
        let [first, rest @ ..] = hash.to_le_bytes();
        self.0.get(&first).and_then(|flags| flags.get(&rest)).copied().unwrap_or(0)
    }

    fn add_flag(&mut self, hash: u64, flag: u8) {
        let [first, rest @ ..] = hash.to_le_bytes();
        *self.0.entry(first).or_default().entry(rest).or_default() |= flag;
    }
}

#[derive(Default)]
struct IndexedStage {
    lease_end: Timestamp,
    chunk_indexes: BTreeSet<u32>,
    keys: KeyFlags,
    read_partitions: BTreeSet<PartitionId>,
    /// The other stages that write a key that this one has read.
    conflicting_stages: BTreeSet<StageId>,
    has_conflict: bool,
    /// Whether it writes rows whose keys it does not name.
    has_clear: bool,
    /// Whether its commit or prepare was appended, and `keys` then had those of all its chunks.
    is_complete: bool,
}

/// The keys of the chunks that were appended in one term.
#[derive(Default)]
pub struct StagedKeys {
    hasher: RandomState,
    stages: BTreeMap<StageId, IndexedStage>,
}

fn hash_key(hasher: &RandomState, partition: PartitionId, key: &Key) -> u64 {
    hasher.hash_one((partition, key.as_bytes()))
}

impl StagedKeys {
    /// Records that `request` is appended as the chunk `index` of the stage `id`.
    pub fn record_chunk(&mut self, id: StageId, index: u32, request: &CommitRequest) {
        let mut stage = self.stages.remove(&id).unwrap_or_default();
        stage.chunk_indexes.insert(index);
        stage.has_clear |= request.writes.iter().any(PartitionWrites::may_change_any_row);
        stage.read_partitions.extend(request.reads.iter().map(|reads| reads.partition));
        let mut add_key = |partition, key: &Key, flag| {
            let hash = hash_key(&self.hasher, partition, key);
            stage.keys.add_flag(hash, flag);
            for (other_id, other) in &mut self.stages {
                match other.keys.get_flags(hash) & !flag {
                    READ => drop(other.conflicting_stages.insert(id)),
                    WRITTEN => drop(stage.conflicting_stages.insert(*other_id)),
                    _ => {}
                }
            }
        };
        for reads in &request.reads {
            reads.keys.iter().for_each(|key| add_key(reads.partition, key, READ));
        }
        for writes in &request.writes {
            extract_keys(writes).for_each(|key| add_key(writes.partition, &key, WRITTEN));
        }
        self.stages.insert(id, stage);
    }

    /// Keeps the keys of the stage `id` until `lease_end`.
    pub fn renew_lease(&mut self, id: StageId, lease_end: Timestamp) {
        self.stages.entry(id).and_modify(|stage| stage.lease_end = stage.lease_end.max(lease_end));
    }

    /// Records that the commit or prepare of the stage `id` is appended. `writes` are its placeholders.
    pub fn record_stage_commit(&mut self, id: StageId, chunk_count: u32, writes: &[PartitionWrites]) {
        let (is_complete, is_indexed) = (self.is_indexed(id, chunk_count), self.has_written_keys(id, chunk_count));
        self.stages.entry(id).and_modify(|stage| stage.is_complete = is_complete);
        for (_, other) in self.stages.iter_mut().filter(|(other_id, _)| **other_id != id) {
            other.has_conflict |= match is_indexed {
                true => other.conflicting_stages.contains(&id),
                false => writes.iter().any(|writes| other.read_partitions.contains(&writes.partition)),
            };
        }
    }

    /// Records that `writes` of a transaction without a stage are appended.
    pub fn record_writes(&mut self, writes: &[PartitionWrites]) {
        for stage in self.stages.values_mut().filter(|stage| !stage.has_conflict) {
            let mut candidates = writes.iter().filter(|writes| stage.read_partitions.contains(&writes.partition));
            stage.has_conflict = candidates.any(|writes| {
                let mut hashes = extract_keys(writes).map(|key| hash_key(&self.hasher, writes.partition, &key));
                writes.may_change_any_row() || hashes.any(|hash| stage.keys.get_flags(hash) & READ != 0)
            });
        }
    }

    /// Returns whether all `chunk_count` chunks of the stage `id` were appended in this term.
    pub fn is_indexed(&self, id: StageId, chunk_count: u32) -> bool {
        self.stages.get(&id).map_or(0, |stage| stage.chunk_indexes.len()) == chunk_count as usize
    }

    fn has_written_keys(&self, id: StageId, chunk_count: u32) -> bool {
        self.is_indexed(id, chunk_count) && !self.stages.get(&id).is_some_and(|stage| stage.has_clear)
    }

    /// Returns whether the stage `id`, which has `chunk_count` chunks, may write one of `keys` of `partition`.
    pub fn may_write<'a>(
        &self,
        (id, chunk_count): (StageId, u32),
        partition: PartitionId,
        keys: impl IntoIterator<Item = &'a Key>,
    ) -> bool {
        let stage = self.stages.get(&id).filter(|_| self.has_written_keys(id, chunk_count));
        stage.is_none_or(|stage| self.has_flag(stage, WRITTEN, partition, keys))
    }

    /// Returns whether the prepared stage `id` may have read one of `keys` of `partition`.
    pub fn may_have_read(&self, id: StageId, partition: PartitionId, keys: &[Key]) -> bool {
        let stage = self.stages.get(&id).filter(|stage| stage.is_complete);
        stage.is_none_or(|stage| self.has_flag(stage, READ, partition, keys))
    }

    fn has_flag<'a>(
        &self,
        stage: &IndexedStage,
        flag: u8,
        partition: PartitionId,
        keys: impl IntoIterator<Item = &'a Key>,
    ) -> bool {
        keys.into_iter().any(|key| stage.keys.get_flags(hash_key(&self.hasher, partition, key)) & flag != 0)
    }

    /// Returns whether a write to a read key of the stage `id` was appended after its chunk.
    pub fn has_conflict(&self, id: StageId) -> bool {
        self.stages.get(&id).is_some_and(|stage| stage.has_conflict)
    }

    /// Forgets the stages whose lease has ended before `timestamp`.
    pub fn expire_stages(&mut self, timestamp: Timestamp) {
        self.stages.retain(|_, stage| timestamp <= stage.lease_end);
    }

    /// Forgets the stage `id`.
    pub fn remove_stage(&mut self, id: StageId) {
        self.stages.remove(&id);
    }
}
