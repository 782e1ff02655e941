//! Splits the peek of a whole view into peeks of its partitions, and merges their answers.
//!
//! Every partition has all errors of its view, so a lookup asks only those that can have its keys.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidemark_catalog::metadata::Metadata;
use tidemark_dataflow::{Limits, evaluate_operator_with_limits};
use tidemark_expr::{RelationExpr, ScalarExpr};
use tidemark_protocol::peek::{Peek, PeekPlan, Reduction};
use tidemark_repr::{HashRange, Key, PartitionId, RowBatch, RowBatchBuilder, SqlResult, Stage, Timestamp, hash_key};
use tidemark_store::Selection;

/// Returns the function from a key of `selection` to the index of its partition in the generation of `partition`, if the
/// selection is a lookup by the columns that split the view.
fn find_router(
    metadata: &Metadata,
    partition: PartitionId,
    selection: &Selection,
) -> Option<impl Fn(&Key) -> u32 + use<>> {
    let Selection::Keys { columns, .. } = selection else { return None };
    let generation = metadata.get_generation(partition)?;
    let count = generation.count_partitions(Stage::Output);
    let is_routable = count == 1 || generation.plan.as_ref()?.columns.as_deref() == Some(columns);
    is_routable.then_some(move |key: &Key| HashRange::compute_index(hash_key(key), count))
}

/// Returns the only partition that `peek` needs at `timestamp`, if there is just one.
pub(super) fn find_only_partition(metadata: &Metadata, timestamp: Timestamp, peek: &Peek) -> Option<PartitionId> {
    let mut partitions = metadata.resolve_partition(peek.partition, timestamp);
    let first = partitions.next()?;
    if partitions.len() == 0 {
        return Some(first);
    }
    let Selection::Keys { keys, .. } = &peek.selection else { return None };
    let mut indexes = keys.iter().map(find_router(metadata, first, &peek.selection)?);
    let index = indexes.next().unwrap_or(0);
    indexes.all(|other| other == index).then_some(PartitionId { index, ..first })
}

/// Returns whether `part`, a result of [`SplitPeeks::split_call`], has the same answer in the whole collection.
pub(super) fn is_complete_part(metadata: &Metadata, part: &Peek) -> bool {
    match part.partition.generation {
        0 => metadata.catalog.get_item(part.partition.collection).is_some_and(|item| item.get_partition_count() == 1),
        _ => find_router(metadata, part.partition, &part.selection).is_some(),
    }
}

/// How the answer of one peek derives from consecutive parts.
struct Merge {
    part_count: usize,
    /// A `Reduce` of the concatenated answers, with its memory limit.
    aggregation: Option<(RelationExpr, usize)>,
}

/// Returns the plan of the parts of a peek with `plan`, and the aggregation that completes it. Aggregates that cannot be
/// combined run only in the latter.
fn split_plan(plan: &Arc<PeekPlan>) -> (Arc<PeekPlan>, Option<RelationExpr>) {
    let Reduction::Aggregate { group_key, aggregates } = &plan.reduction else { return (plan.clone(), None) };
    let build_reduce = |input_arity, group_key, aggregates| {
        Some(RelationExpr::Reduce { input: Box::new(RelationExpr::new_empty(input_arity)), group_key, aggregates })
    };
    let combiners =
        aggregates.iter().zip(group_key.len()..).map(|(aggregate, column)| aggregate.build_combiner(column));
    match combiners.collect::<Option<Vec<_>>>() {
        Some(combiners) => {
            let key = (0..group_key.len()).map(ScalarExpr::Column).collect();
            (plan.clone(), build_reduce(group_key.len() + aggregates.len(), key, combiners))
        }
        None => (
            Arc::new(PeekPlan { mfp: plan.mfp.clone(), reduction: Reduction::None }),
            build_reduce(plan.mfp.get_output_arity(), group_key.clone(), aggregates.clone()),
        ),
    }
}

/// Appends the parts of `peek` to `parts`.
fn split_peek(metadata: &Metadata, timestamp: Timestamp, peek: &Peek, parts: &mut Vec<Peek>) -> Merge {
    if let Some(partition) = find_only_partition(metadata, timestamp, peek) {
        parts.push(Peek { partition, ..peek.clone() });
        return Merge { part_count: 1, aggregation: None };
    }
    let partitions: Vec<_> = metadata.resolve_partition(peek.partition, timestamp).collect();
    let selections: Vec<_> = match (&peek.selection, find_router(metadata, partitions[0], &peek.selection)) {
        (Selection::Keys { columns, keys }, Some(route_key)) => {
            let mut groups = BTreeMap::<_, Vec<_>>::new();
            keys.iter()
                .for_each(|key| groups.entry(partitions[route_key(key) as usize]).or_default().push(key.clone()));
            let select_keys = |keys: Vec<Key>| Selection::Keys { columns: columns.clone(), keys: keys.into() };
            groups.into_iter().map(|(partition, keys)| (partition, select_keys(keys))).collect()
        }
        _ => partitions.into_iter().map(|partition| (partition, peek.selection.clone())).collect(),
    };
    let (plan, aggregation) = peek.plan.as_ref().map(split_plan).unzip();
    let part_count = selections.len();
    parts.extend(selections.into_iter().map(|(partition, selection)| Peek {
        partition,
        selection,
        plan: plan.clone(),
        ..*peek
    }));
    Merge { part_count, aggregation: aggregation.flatten().map(|reduce| (reduce, peek.max_bytes)) }
}

/// The peeks of a call as its caller gave them.
pub(super) struct SplitPeeks {
    pub originals: Arc<Vec<Peek>>,
    merges: Vec<Merge>,
}

impl SplitPeeks {
    /// Returns the parts of `peeks` at `timestamp`, unless all of them name their partitions already.
    pub fn split_call(metadata: &Metadata, timestamp: Timestamp, peeks: &Arc<Vec<Peek>>) -> Option<(Self, Vec<Peek>)> {
        if peeks.iter().all(|peek| find_only_partition(metadata, timestamp, peek) == Some(peek.partition)) {
            return None;
        }
        let mut parts = Vec::with_capacity(peeks.len());
        let merges = peeks.iter().map(|peek| split_peek(metadata, timestamp, peek, &mut parts)).collect();
        Some((Self { originals: peeks.clone(), merges }, parts))
    }

    /// Returns the answers of the original peeks, given those of their parts. A limit applies to each part.
    pub fn merge_answers(&self, answers: Vec<RowBatch>) -> SqlResult<Vec<RowBatch>> {
        let mut answers = answers.into_iter();
        let merge_next = |Merge { part_count, aggregation }: &Merge| {
            let rows = concatenate_batches(answers.by_ref().take(*part_count));
            let Some((reduce, memory_limit_bytes)) = aggregation else { return Ok(rows) };
            let limits = Limits::new(*memory_limit_bytes);
            evaluate_operator_with_limits(reduce, &[&rows], limits)
        };
        self.merges.iter().map(merge_next).collect()
    }
}

/// Concatenates the answers to the peeks of one collection.
pub fn concatenate_batches(mut batches: impl ExactSizeIterator<Item = RowBatch>) -> RowBatch {
    if batches.len() <= 1 {
        return batches.next().unwrap_or_default();
    }
    let mut rows = RowBatchBuilder::new();
    batches.for_each(|batch| rows.push_batch(&batch));
    rows.finish()
}
