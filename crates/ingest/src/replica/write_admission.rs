//! Delays a write while a replica of its log lacks the memory for it, and refuses it if that lasts.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tidemark_protocol::write::{PartitionWrites, StageStep, Submission, UPSERT};
use tidemark_repr::SqlResult;
use tidemark_runtime::timing::SPILL_TIMEOUT;
use tidemark_timeline::TransactionId;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::Instant;

use super::{ReplicaContext, Responder};
use crate::memory_grants::WriteCost;
use crate::protocol::LogState;
use crate::tables::Tables;

/// The time for a renewal. A write waits no longer while the previous one of its kind has been refused.
const MIN_DELAY: Duration = Duration::from_millis(300);
/// A change is in a message, in the changelog and in the table.
const COPY_COUNT: usize = 3;
/// The slot, the index items and the version of one change.
const CHANGE_OVERHEAD_BYTES: usize = 64;

/// A submission with its responder, and whether it may be appended.
pub(super) type Decision = (Submission, Responder, SqlResult<()>);

struct DelayedWrite {
    submission: Submission,
    responder: Responder,
    cost: WriteCost,
    delayed_at: Instant,
    _permit: OwnedSemaphorePermit,
}

#[derive(Default)]
struct Queue {
    writes: VecDeque<DelayedWrite>,
    is_refusing: bool,
}

/// The writes that wait for memory in one term of one log.
pub(super) struct WriteAdmission {
    context: Arc<ReplicaContext>,
    /// The deletions and the other writes, so that no deletion waits behind an insertion.
    queues: [Queue; 2],
}

/// Returns the memory that each replica needs to apply `submission`.
fn estimate_cost(submission: &Submission, state: &LogState, tables: &Tables) -> WriteCost {
    let mut cost = WriteCost { byte_count: 0, has_upsert: false };
    let mut change_counts = BTreeMap::<_, usize>::new();
    let mut add_writes = |writes: &PartitionWrites, copy_count: usize, is_applied: bool| {
        if is_applied {
            *change_counts.entry(writes.partition).or_default() += writes.changes.len();
        }
        cost.byte_count += copy_count * writes.changes.get_byte_size();
        cost.has_upsert |= writes.changes.iter().any(|(_, diff)| diff == UPSERT);
    };
    let request = &submission.request;
    match request.stage {
        None => request.writes.iter().for_each(|writes| add_writes(writes, COPY_COUNT, true)),
        Some((id, StageStep::Commit(_))) => {
            let stages = state.stages.list_stages().filter(|(stage_id, _)| *stage_id == id);
            let staged_writes = stages.flat_map(|(_, stage)| stage.chunks.values().flatten());
            staged_writes.for_each(|writes| add_writes(writes, COPY_COUNT - 1, true));
        }
        Some(_) => request.writes.iter().for_each(|writes| add_writes(writes, 1, false)),
    }
    for (partition, change_count) in change_counts {
        // A row that is replaced or deleted is copied to the changelog and to the old versions.
        cost.byte_count +=
            change_count * CHANGE_OVERHEAD_BYTES + 2 * tables.estimate_row_bytes(partition, change_count);
    }
    cost
}

impl WriteAdmission {
    pub fn new(context: Arc<ReplicaContext>) -> Self {
        Self { context, queues: Default::default() }
    }

    pub fn has_delayed_writes(&self) -> bool {
        self.queues.iter().any(|queue| !queue.writes.is_empty())
    }

    /// Decides `submission` now, or leaves it to [`Self::take_decisions`]. A write that fits passes the delayed ones.
    pub fn admit_write(
        &mut self,
        submission: Submission,
        responder: Responder,
        state: &LogState,
        tables: &Tables,
    ) -> Option<Decision> {
        let (worker, cost) = (&self.context.worker, estimate_cost(&submission, state, tables));
        let result = worker.memory_grants.admit_write(self.context.log, cost);
        let queue = &mut self.queues[usize::from(cost.has_upsert)];
        // The first write may have any size, because a large one always waits for its grant.
        let byte_count = if queue.writes.is_empty() { 0 } else { submission.request.get_byte_size() as u32 };
        if result.is_err()
            && let Ok(_permit) = worker.delayed_write_bytes.clone().try_acquire_many_owned(byte_count)
        {
            metrics::counter!("tidemark_memory_delayed_writes_total").increment(1);
            queue.writes.push_back(DelayedWrite { submission, responder, cost, delayed_at: Instant::now(), _permit });
            return None;
        }
        Some((submission, responder, result))
    }

    /// Removes the delayed writes that fit now or have waited for too long.
    pub fn take_decisions(&mut self) -> Vec<Decision> {
        let mut decisions = Vec::new();
        for queue in &mut self.queues {
            while let Some(write) = queue.writes.pop_front() {
                let result = self.context.worker.memory_grants.admit_write(self.context.log, write.cost);
                let max_delay = if queue.is_refusing { MIN_DELAY } else { SPILL_TIMEOUT };
                if result.is_err() && write.delayed_at.elapsed() < max_delay {
                    queue.writes.push_front(write);
                    break;
                }
                queue.is_refusing = result.is_err();
                decisions.push((write.submission, write.responder, result));
            }
        }
        decisions
    }

    /// Removes the delayed writes whose transaction `is_removed`, and returns their responders.
    pub fn remove_writes(&mut self, is_removed: impl Fn(TransactionId) -> bool) -> Vec<Responder> {
        let mut responders = Vec::new();
        for queue in &mut self.queues {
            let removed: VecDeque<_>;
            (removed, queue.writes) = queue.writes.drain(..).partition(|write| is_removed(write.submission.id));
            responders.extend(removed.into_iter().map(|write| write.responder));
        }
        responders
    }
}
