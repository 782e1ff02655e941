//! Builds ordered indexes within the worker's memory.
//!
//! A read scans the rows while its index is incomplete, so an index that does not fit costs time and never an answer. Its
//! build waits for spills, and is then *suspended*: it frees its items, and starts again once more memory is free.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tidemark_repr::PartitionId;
use tidemark_repr::memory::{MemoryClass, MemoryPool};
use tokio::time::Instant;

use super::Replica;

/// The most rows, and the most bytes of average rows, that are indexed between two checks of the pool.
const CHUNK_ENTRY_COUNT: usize = 4096;
const CHUNK_BYTES: usize = 1 << 20;
/// A build waits this long for memory. Writes wait longer, so a build that does not fit fails none.
const MEMORY_TIMEOUT: Duration = Duration::from_millis(1500);

struct Suspension {
    /// The incomplete indexes. A change of them ends the suspension.
    column_lists: Vec<Vec<usize>>,
    /// The free memory that ends it.
    required_bytes: usize,
}

/// The builds of one worker.
#[derive(Default)]
pub(super) struct IndexBuilds {
    waiting_since: Option<Instant>,
    suspensions: BTreeMap<PartitionId, Suspension>,
}

/// Builds have half a step more than writes, so that a full worker can rebuild its indexes after a restart.
fn get_free_bytes(pool: &MemoryPool) -> usize {
    pool.get_attainable_bytes(MemoryClass::Growth, pool.get_step_bytes() / 2)
}

impl IndexBuilds {
    /// Continues the builds of `replicas` until `deadline`.
    pub fn build_indexes(&mut self, replicas: &[Arc<Replica>], deadline: Instant) {
        let pool = MemoryPool::get_current();
        if pool.get_excess_bytes(MemoryClass::Cut) > 0 {
            // The indexes of the logs that were loaded first must not displace the rows of the others.
            return self.suspend_after_timeout(&Vec::from_iter(replicas), true);
        }
        let (mut building, mut previous) = (Vec::new(), std::mem::take(&mut self.suspensions));
        for replica in replicas {
            let column_lists = replica.list_incomplete_indexes();
            match previous.remove(&replica.id) {
                _ if column_lists.is_empty() => {}
                Some(found) if found.column_lists == column_lists && get_free_bytes(pool) < found.required_bytes => {
                    self.suspensions.insert(replica.id, found);
                }
                _ => building.push(replica),
            }
        }
        metrics::gauge!("tidemark_suspended_index_builds").set(self.suspensions.len() as f64);
        loop {
            building.retain(|replica| get_free_bytes(pool) == 0 || !self.build_chunk(replica));
            if building.is_empty() {
                self.waiting_since = None;
                return;
            } else if get_free_bytes(pool) == 0 {
                return self.suspend_after_timeout(&building, false);
            } else if Instant::now() >= deadline {
                return;
            }
        }
    }

    /// Returns whether the indexes of `replica` are complete.
    fn build_chunk(&mut self, replica: &Replica) -> bool {
        self.waiting_since = None;
        let stats = replica.store.get_stats();
        let entry_count = CHUNK_BYTES.saturating_mul(stats.row_count + 1) / stats.live_bytes.max(1);
        replica.store.build_indexes(entry_count.clamp(1, CHUNK_ENTRY_COUNT))
    }

    fn suspend_after_timeout(&mut self, replicas: &[&Arc<Replica>], includes_complete: bool) {
        if self.waiting_since.get_or_insert_with(Instant::now).elapsed() < MEMORY_TIMEOUT {
            return;
        }
        self.waiting_since = None;
        let freed_bytes: usize = replicas.iter().map(|replica| replica.clear_indexes(includes_complete)).sum();
        let required_bytes = freed_bytes + freed_bytes / 4 + MemoryPool::get_current().get_step_bytes() / 2;
        for replica in replicas {
            let column_lists = replica.list_incomplete_indexes();
            if !column_lists.is_empty() {
                tracing::warn!(partition = ?replica.id, "an index does not fit --memory-limit-bytes; reads scan the rows");
                self.suspensions.insert(replica.id, Suspension { column_lists, required_bytes });
            }
        }
    }
}
