//! Delays a write while a replica of its log lacks the memory for it, and refuses it if that lasts.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tidemark_protocol::write::{ADD_COPY, MOVE, PartitionWrites, StageId, StageStep, Submission, UPSERT};
use tidemark_repr::{Key, SqlResult};
use tidemark_runtime::timing::SPILL_TIMEOUT;
use tidemark_store::{Columns, INDEX_ITEM_BYTES};
use tidemark_timeline::TransactionId;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::Instant;

use super::{ReplicaContext, Responder};
use crate::memory_grants::{WriteCharge, WriteCost};
use crate::protocol::{LogState, Record};
use crate::tables::Tables;

/// The time for a renewal. A write waits no longer while the previous one of its kind has been refused.
const MIN_DELAY: Duration = Duration::from_millis(300);
/// A deletion waits this long for the memory of its history, which keeps its table readable while it is applied.
const SPILLED_DELETION_DELAY: Duration = Duration::from_secs(1);
/// A change is in a message, in the changelog and in the table.
const COPY_COUNT: usize = 3;
/// The slot, the item of the primary index and the version of one change.
const CHANGE_OVERHEAD_BYTES: usize = 64;
/// Smaller writes count as if every index had all their columns, which saves reading them.
const MIN_SAMPLED_BYTES: usize = 16 << 10;
/// The first rows of a write, from which the size of its index keys is estimated.
const SAMPLE_ROW_COUNT: usize = 16;

/// A submission with its responder, and whether it may be appended.
pub(super) type Decision = (Submission, Responder, SqlResult<()>);

struct DelayedWrite {
    submission: Submission,
    responder: Responder,
    costs: Costs,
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
    /// The admitted transactions that no cut has decided.
    charges: Vec<(TransactionId, WriteCharge)>,
}

/// The memory that each replica needs to apply a write.
#[derive(Clone, Copy)]
struct Costs {
    full: WriteCost,
    /// For a deletion, the cost if its rows go to disk as they are deleted.
    spilled: Option<WriteCost>,
}

/// Returns the memory of the items that `writes` can add to `indexes`.
fn estimate_index_bytes(writes: &PartitionWrites, indexes: &[Columns]) -> usize {
    let (changes, item_bytes) = (&writes.changes, writes.changes.len() * indexes.len() * INDEX_ITEM_BYTES);
    if indexes.is_empty() || changes.get_byte_size() < MIN_SAMPLED_BYTES {
        return item_bytes + indexes.len() * changes.get_byte_size();
    }
    let (mut row_bytes, mut key_bytes) = (1, 0);
    for (row, _) in changes.iter().filter(|(_, kind)| matches!(*kind, UPSERT | ADD_COPY)).take(SAMPLE_ROW_COUNT) {
        let column_count = row.count_columns();
        let present_indexes = indexes.iter().filter(|columns| columns.iter().all(|column| *column < column_count));
        key_bytes += present_indexes.map(|columns| Key::from_columns(row, columns).len()).sum::<usize>();
        row_bytes += row.as_bytes().len();
    }
    item_bytes + (changes.get_byte_size() as f64 * key_bytes as f64 / row_bytes as f64) as usize
}

/// Returns the costs of a submission or a record with `writes` and `stage`.
fn estimate_costs(
    writes: &[PartitionWrites],
    stage: Option<(StageId, StageStep)>,
    state: &LogState,
    tables: &Tables,
) -> Costs {
    let mut cost = WriteCost { byte_count: 0, has_upsert: false };
    let mut partitions = BTreeMap::<_, (usize, Vec<Columns>)>::new();
    let mut add_writes = |writes: &PartitionWrites, copy_count: usize, is_applied: bool| {
        let has_rows = writes.changes.iter().any(|(_, kind)| matches!(kind, UPSERT | MOVE | ADD_COPY));
        if is_applied {
            let (change_count, indexes) =
                partitions.entry(writes.partition).or_insert_with(|| (0, tables.list_indexes(writes.partition)));
            *change_count += writes.changes.len();
            cost.byte_count += if has_rows { estimate_index_bytes(writes, indexes) } else { 0 };
        }
        cost.byte_count += copy_count * writes.changes.get_byte_size();
        cost.has_upsert |= has_rows;
    };
    match stage {
        None => writes.iter().for_each(|writes| add_writes(writes, COPY_COUNT, true)),
        Some((id, StageStep::Commit(_))) => {
            let stages = state.stages.list_stages().filter(|(stage_id, _)| *stage_id == id);
            let staged_writes = stages.flat_map(|(_, stage)| stage.chunks.values().flatten());
            staged_writes.for_each(|writes| add_writes(writes, COPY_COUNT - 1, true));
        }
        Some(_) => writes.iter().for_each(|writes| add_writes(writes, 1, false)),
    }
    for (partition, (change_count, _)) in partitions {
        // A row that is replaced or deleted is copied to the changelog and to the old versions.
        cost.byte_count +=
            change_count * CHANGE_OVERHEAD_BYTES + 2 * tables.estimate_row_bytes(partition, change_count);
    }
    let message_bytes = writes.iter().map(|writes| writes.changes.get_byte_size()).sum();
    Costs { full: cost, spilled: (!cost.has_upsert).then_some(WriteCost { byte_count: message_bytes, ..cost }) }
}

impl WriteAdmission {
    pub fn new(context: Arc<ReplicaContext>) -> Self {
        Self { context, queues: Default::default(), charges: Vec::new() }
    }

    /// Charges the undecided `records` of earlier terms.
    pub fn inherit_records<'a>(
        &mut self,
        records: impl Iterator<Item = &'a Record>,
        state: &LogState,
        tables: &Tables,
    ) {
        for record in records {
            let cost = estimate_costs(&record.writes, record.stage, state, tables).full;
            self.charges.push((record.id, self.context.worker.memory_grants.charge_write(self.context.log, cost)));
        }
    }

    /// Ends the charges of the transactions that have been applied or aborted.
    pub fn release_charges(&mut self, is_undecided: impl Fn(TransactionId) -> bool) {
        self.charges.retain(|(id, _)| is_undecided(*id));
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
        let (worker, request) = (&self.context.worker, &submission.request);
        let costs = estimate_costs(&request.writes, request.stage, state, tables);
        let result = worker.memory_grants.admit_write(self.context.log, costs.full);
        let result = result.map(|charge| self.charges.push((submission.id, charge)));
        let queue = &mut self.queues[usize::from(costs.full.has_upsert)];
        // The first write may have any size, because a large one always waits for its grant.
        let byte_count = if queue.writes.is_empty() { 0 } else { submission.request.get_byte_size() as u32 };
        if result.is_err()
            && let Ok(_permit) = worker.delayed_write_bytes.clone().try_acquire_many_owned(byte_count)
        {
            metrics::counter!("tidemark_memory_delayed_writes_total").increment(1);
            queue.writes.push_back(DelayedWrite { submission, responder, costs, delayed_at: Instant::now(), _permit });
            return None;
        }
        Some((submission, responder, result))
    }

    /// Removes the delayed writes that fit now or have waited for too long.
    pub fn take_decisions(&mut self) -> Vec<Decision> {
        let mut decisions = Vec::new();
        for queue in &mut self.queues {
            while let Some(write) = queue.writes.pop_front() {
                let (grants, log) = (&self.context.worker.memory_grants, self.context.log);
                let result = grants.admit_write(log, write.costs.full).or_else(|error| match write.costs.spilled {
                    Some(cost) if write.delayed_at.elapsed() >= SPILLED_DELETION_DELAY => grants.admit_write(log, cost),
                    _ => Err(error),
                });
                let result = result.map(|charge| self.charges.push((write.submission.id, charge)));
                let max_delay =
                    if queue.is_refusing && write.costs.spilled.is_none() { MIN_DELAY } else { SPILL_TIMEOUT };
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
