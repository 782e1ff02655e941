//! When a table [moves](TableMove) to a new generation, and when a former one is removed: pure functions of the metadata.
//!
//! One table moves at a time, because each needs its size again in logs that other tables share.

use std::collections::BTreeSet;

use tidemark_catalog::metadata::{MetadataChange, Role};
use tidemark_catalog::{
    CatalogOp, FIRST_DEDICATED_SLOT, Item, MAX_PARTITION_COUNT, MoveStep, TableGeneration, TableMove,
};
use tidemark_protocol::operation::{Cause, Subject, WaitReason};
use tidemark_repr::{CollectionId, NodeId, PartitionId, Timestamp};

use crate::generations::Review;
use crate::placement::{WorkerHealth, is_eligible, is_up};
use crate::reconciler::{Action, Operation, Proposals};

/// A move is cancelled, and writes continue, if its copier has not switched this long after the freeze. It needs about five cuts.
const FREEZE_TIMEOUT_MS: u64 = 2_000;
/// The pause after a cancelled move doubles from 1 s this often.
const MAX_BACKOFF_EXPONENT: u32 = 9;
/// Each generation has all rows, so a further move waits until the oldest is removed.
const MAX_GENERATION_COUNT: usize = 8;
/// A hot table stays unless the other tables of its log have this fraction of the threshold. In a log of its own, its
/// transactions with them would need the coordinator.
const COMPETING_RATE_DIVISOR: u64 = 16;

fn build_change(id: CollectionId, generation: u32, step: MoveStep) -> MetadataChange {
    MetadataChange::Catalog(vec![CatalogOp::MoveTable { id, generation, step }])
}

/// Lists the tables. A restore allows no change to the catalog, so there are none meanwhile.
fn list_tables<'a>(review: &Review<'a, impl WorkerHealth>) -> impl Iterator<Item = &'a Item> {
    let catalog = &review.metadata.catalog;
    let items = catalog.check_no_restore().into_iter().flat_map(|()| catalog.list_items());
    items.filter(|item| item.as_table().is_some()).map(AsRef::as_ref)
}

/// Cancels the moves that cannot succeed, and removes the generations that no hold needs.
pub(crate) fn settle_moves(review: &Review<impl WorkerHealth>) -> Vec<MetadataChange> {
    let Review { metadata, compaction, .. } = *review;
    let mut changes = Vec::new();
    for item in list_tables(review) {
        if let Some(running) = metadata.catalog.get_table_move(item.id) {
            let has_copier =
                is_up(metadata, running.copier) && metadata.nodes[&running.copier].incarnation == running.incarnation;
            let is_overdue =
                running.frozen_at.is_some_and(|frozen_at| metadata.timestamp > frozen_at + FREEZE_TIMEOUT_MS);
            if !has_copier || is_overdue || !running.is_needed_by(item) {
                tracing::warn!(table = %item.name, has_copier, is_overdue, "cancelling the move of a table");
                changes.push(build_change(item.id, running.target.id, MoveStep::Cancel));
            }
        }
        let mut generations = item.as_table().into_iter().flat_map(|table| table.list_generations());
        if let Some((oldest, successor)) = generations.next().zip(generations.next())
            && compaction.get_since(item.id).min(compaction.find_oldest_global_hold()) >= successor.valid_from
        {
            metrics::counter!("tidemark_table_generation_removals_total").increment(1);
            changes.push(build_change(item.id, oldest.id, MoveStep::Retire));
        }
    }
    changes
}

/// Proposes the moves that `SET (PARTITIONS)` has requested, and that of a hot table.
pub(crate) fn propose_moves(review: &Review<impl WorkerHealth>, proposals: &mut Proposals) {
    let catalog = &review.metadata.catalog;
    let requests =
        list_tables(review).filter_map(|item| Some((item, item.as_table()?.layout.requested_partition_count?, 1)));
    let is_busy = catalog.list_table_moves().next().is_some();
    for (item, partition_count, first_slot) in
        requests.chain(find_hot_table(review).map(|(item, slot)| (item, 1, slot)))
    {
        let Some(table_move) = plan_move(review, item, partition_count, first_slot) else { continue };
        let retry_at = catalog.get_move_attempts(item.id).and_then(|attempts| {
            Some(attempts.cancelled_at? + (1000 << (attempts.count - 1).min(MAX_BACKOFF_EXPONENT)))
        });
        let has_size =
            |partition| review.metadata.get_replicas(partition).iter().any(|node| review.loads.nodes.has_sizes(*node));
        let action = if retry_at > Some(review.metadata.timestamp) {
            Action::Wait((WaitReason::Retry, None))
        } else if catalog.list_stored_generations(item).count() >= MAX_GENERATION_COUNT {
            Action::Wait((WaitReason::History, None))
        } else if !item.list_partitions().all(has_size) {
            Action::Wait((WaitReason::Measurement, None))
        } else if is_busy {
            Action::Wait((WaitReason::OtherOperation, None))
        } else {
            Action::Change(vec![build_change(item.id, table_move.target.id, MoveStep::Start(table_move))])
        };
        proposals.operations.push((build_operation(review, item.id, &table_move), action));
    }
}

/// Returns the operation of the move of `table` that an earlier leader has started.
pub(crate) fn adopt_move(review: &Review<impl WorkerHealth>, table: CollectionId) -> Option<Operation> {
    Some(build_operation(review, table, review.metadata.catalog.get_table_move(table)?))
}

fn list_workers(review: &Review<impl WorkerHealth>) -> Vec<NodeId> {
    review.metadata.list_nodes(Role::Ingest).filter(is_eligible).map(|node| node.id).collect()
}

/// Returns the table that should leave the default log, and the slot of its own. There is at most one such log per worker.
fn find_hot_table<'a>(review: &Review<'a, impl WorkerHealth>) -> Option<(&'a Item, u32)> {
    let (metadata, catalog) = (review.metadata, &review.metadata.catalog);
    let get_rate = |item: &&Item| review.loads.nodes.get_size(metadata, item.get_partition(0)).change_bytes_per_second;
    let tables = Vec::from_iter(
        list_tables(review).filter(|item| item.as_table().is_some_and(|table| table.get_generation().first_slot == 0)),
    );
    // A source commits each batch together with its progress table.
    let is_movable = |item: &&Item| {
        get_rate(item) >= review.hot_table_bytes_per_second
            && catalog.check_no_source(item.id).is_ok()
            && item.as_table().is_some_and(|table| table.layout.requested_partition_count.is_none())
    };
    let hottest = tables.iter().copied().filter(is_movable).max_by_key(get_rate)?;
    let competing_rate = tables.iter().map(get_rate).sum::<u64>() - get_rate(&hottest);
    let used_logs = catalog.list_used_logs();
    let mut slots = (FIRST_DEDICATED_SLOT..FIRST_DEDICATED_SLOT + MAX_PARTITION_COUNT).take(list_workers(review).len());
    let slot = slots.find(|slot| !used_logs.contains(&catalog.get_slot_log(*slot)))?;
    (competing_rate > review.hot_table_bytes_per_second / COMPETING_RATE_DIVISOR).then_some((hottest, slot))
}

/// Returns the next move of `item`, unless one is in progress. The workers take turns as its copier.
fn plan_move(
    review: &Review<impl WorkerHealth>,
    item: &Item,
    partition_count: u32,
    first_slot: u32,
) -> Option<TableMove> {
    let (metadata, workers) = (review.metadata, list_workers(review));
    let (previous_id, attempt_count) = match metadata.catalog.get_move_attempts(item.id) {
        Some(attempts) => attempts.cancelled_at.map(|_| (attempts.latest.target.id, attempts.count))?,
        None => (item.get_partition(0).generation, 0),
    };
    let id = PartitionId::build_table_generation(previous_id, partition_count)?;
    let copier = workers[(item.id.0 as usize + attempt_count as usize).checked_rem(workers.len())?];
    Some(TableMove {
        target: TableGeneration { id, partition_count, first_slot, valid_from: Timestamp::MAX },
        copier,
        incarnation: metadata.nodes[&copier].incarnation,
        started_at: metadata.timestamp,
        frozen_at: None,
    })
}

fn build_operation(review: &Review<impl WorkerHealth>, table: CollectionId, table_move: &TableMove) -> Operation {
    let (metadata, target) = (review.metadata, table_move.target);
    // The logs that do not exist yet will be spread evenly.
    let mut workers = list_workers(review).into_iter().cycle();
    let list_replicas = |slot| match metadata.logs.get(&metadata.catalog.get_slot_log(slot)) {
        Some(log) => log.replicas.iter().copied().filter(|node| is_up(metadata, *node)).collect(),
        None => workers.by_ref().take(review.log_replica_count).collect(),
    };
    Operation {
        subject: Subject::Table(table),
        cause: if target.first_slot < FIRST_DEDICATED_SLOT { Cause::PartitionsOption } else { Cause::HotTable },
        bottleneck_percent: None,
        targets: vec![(0, table_move.copier)],
        replaced: None,
        lanes: BTreeSet::new(),
        demands: review.get_costs().estimate_table_copy(table, &Vec::from_iter(target.list_slots().map(list_replicas))),
    }
}
