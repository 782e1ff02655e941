//! Grouped aggregation.
//!
//! An update changes its group's accumulators in place. Each changed group is finished once per
//! step, so a hot key costs one retraction and one insertion however many updates it receives.

use std::ops::Range;

use smallvec::SmallVec;
use tidemark_expr::{Accumulator, AggregateExpr, AggregateFunction, Mfp, MfpEvaluator, ScalarExpr};
use tidemark_repr::limits::ValueTotal;
use tidemark_repr::{Arena, Datum, Diff, KeyPacker, Row, RowPacker, SqlError, SqlResult, WorkingSet, prefetch_value};

use super::RETAINED_LIST_CAPACITY;
use super::decoder::{KeyEvaluator, RowDecoder};
use super::keyed::{KeyedOperator, Update};
use crate::graph::Output;
use crate::state::{EqualRows, KeyTable, SlotIndex};

#[derive(Default)]
pub(crate) struct Group {
    /// The key as a row, once per input row.
    key_rows: EqualRows,
    accumulators: Box<[Accumulator]>,
    /// What the group contributes to the output so far.
    emitted: Option<Result<Row, SqlError>>,
    is_changed: bool,
    /// Whether the key has only one encoding, which `key_rows` already holds.
    is_key_row_known: bool,
}

/// The number of updates of accumulators whose cache misses overlap.
const MAX_PREFETCHED_UPDATES: usize = 32;

/// An update of one accumulator, which waits until the accumulator's memory is in the cache.
struct PrefetchedUpdate {
    slot_index: SlotIndex,
    accumulator_index: usize,
    argument: Datum<'static>,
    diff: Diff,
}

/// `GROUP BY` with aggregates.
pub(crate) struct Reduce {
    key_evaluator: KeyEvaluator,
    /// Whether the only group of an aggregate without keys is still to be created.
    lacks_global_group: bool,
    /// The inputs of each accumulator.
    aggregates: Vec<AggregateExpr>,
    /// The function and the accumulator of each output column. `min` and `max` of one expression
    /// share an accumulator, and so do `sum` and `avg`.
    results: Vec<(AggregateFunction, usize)>,
    empty_accumulators: Box<[Accumulator]>,
    /// Applied to the key and the results of a group.
    output_evaluator: Option<MfpEvaluator>,
    prefetched_updates: Vec<PrefetchedUpdate>,
    decoder: RowDecoder,
    row_packer: RowPacker,
    arena: Arena,
    changed_slots: Vec<SlotIndex>,
}

/// Returns the positions of the arguments of `aggregate` in `columns`, to which it appends computed ones.
/// Returns `None` if the aggregate's filter rejects the row.
#[inline(always)]
pub(super) fn append_arguments<'a>(
    aggregate: &'a AggregateExpr,
    columns: &mut Vec<Datum<'a>>,
    arena: &'a Arena,
) -> SqlResult<Option<Range<usize>>> {
    if let Some(filter) = &aggregate.filter
        && !filter.evaluate_predicate(columns, arena)?
    {
        return Ok(None);
    }
    if let [ScalarExpr::Column(column)] = aggregate.arguments[..] {
        return Ok(Some(column..column + 1));
    }
    let start = columns.len();
    for argument in &aggregate.arguments {
        columns.push(argument.evaluate(columns, arena)?);
    }
    Ok(Some(start..columns.len()))
}

type ArgumentRanges = SmallVec<[Option<Range<usize>>; 8]>;

/// Returns the aggregates that need an accumulator, and the function and accumulator of each result.
fn share_accumulators(
    aggregates: &[AggregateExpr],
    is_monotonic: bool,
) -> (Vec<AggregateExpr>, Vec<(AggregateFunction, usize)>) {
    let (mut owners, mut results) = (Vec::<AggregateExpr>::new(), Vec::new());
    for aggregate in aggregates {
        let can_share = |owner: &AggregateExpr| {
            !is_monotonic
                && Accumulator::can_share_state(&owner.function, &aggregate.function)
                && (&owner.arguments, &owner.filter, owner.is_distinct)
                    == (&aggregate.arguments, &aggregate.filter, aggregate.is_distinct)
        };
        let index = owners.iter().position(can_share).unwrap_or_else(|| {
            owners.push(aggregate.clone());
            owners.len() - 1
        });
        results.push((aggregate.function.clone(), index));
    }
    (owners, results)
}

impl Reduce {
    pub fn new(group_key: &[ScalarExpr], aggregates: &[AggregateExpr], output_mfp: &Mfp, is_monotonic: bool) -> Self {
        let create_accumulator = match is_monotonic {
            true => Accumulator::new_monotonic,
            false => Accumulator::new,
        };
        let (aggregates, results) = share_accumulators(aggregates, is_monotonic);
        Self {
            key_evaluator: KeyEvaluator::new(group_key.to_vec()),
            lacks_global_group: group_key.is_empty(),
            results,
            output_evaluator: (!output_mfp.is_identity()).then(|| MfpEvaluator::new(output_mfp.clone())),
            prefetched_updates: Vec::new(),
            empty_accumulators: (aggregates.iter())
                .map(|aggregate| create_accumulator(&aggregate.function, aggregate.is_distinct))
                .collect(),
            decoder: RowDecoder::new(aggregates.iter().flat_map(AggregateExpr::list_scalars)),
            aggregates,
            row_packer: RowPacker::new(),
            arena: Arena::new(),
            changed_slots: Vec::new(),
        }
    }

    /// Lists `group` for the end of the step, and creates its accumulators if it is new.
    #[inline]
    fn mark_changed(&mut self, group: &mut Group, slot_index: SlotIndex) {
        if std::mem::replace(&mut group.is_changed, true) {
            return;
        }
        self.changed_slots.push(slot_index);
        if group.key_rows.is_empty() {
            group.accumulators = self.empty_accumulators.clone();
        }
    }

    /// Fails before it changes `group`, so that a row is counted by all aggregates or by none.
    #[inline]
    fn accumulate_row(
        &mut self,
        Update { row, diff, .. }: Update,
        group: &mut Group,
        slot_index: SlotIndex,
    ) -> SqlResult<()> {
        let mut decoded = self.decoder.decode_row(row);
        let mut ranges = ArgumentRanges::new();
        for aggregate in &self.aggregates {
            ranges.push(append_arguments(aggregate, &mut decoded.columns, decoded.arena)?);
        }
        let mut total = ValueTotal::default();
        ranges.iter().flatten().try_for_each(|range| total.add_values(&decoded.columns[range.clone()]))?;
        if group.is_key_row_known {
            group.key_rows.update_only_row(diff);
        } else {
            self.row_packer.clear();
            let mut is_unique = true;
            self.key_evaluator.visit_key(row, |datum| {
                is_unique &= has_unique_encoding(&datum);
                self.row_packer.push(datum);
            })?;
            group.key_rows.update_row(self.row_packer.as_row(), diff);
            group.is_key_row_known = is_unique;
        }
        for (accumulator_index, (accumulator, range)) in group.accumulators.iter_mut().zip(&ranges).enumerate() {
            let Some(arguments) = range.clone().map(|range| &decoded.columns[range]) else { continue };
            match accumulator.prefetch_update(arguments) {
                Some(argument) => {
                    self.prefetched_updates.push(PrefetchedUpdate { slot_index, accumulator_index, argument, diff })
                }
                None => accumulator.update(arguments, diff),
            }
        }
        Ok(())
    }

    /// Applies the oldest `update_count` of the prefetched updates.
    fn apply_prefetched_updates(&mut self, update_count: usize, groups: &mut KeyTable<Group>) {
        for update in self.prefetched_updates.drain(..update_count) {
            let accumulator = &mut groups.get_value(update.slot_index).accumulators[update.accumulator_index];
            accumulator.update(&[update.argument], update.diff);
        }
    }

    /// Returns what `group` contributes to the output.
    #[inline]
    fn finish_group(&mut self, group: &Group) -> SqlResult<Option<Row>> {
        let Some(key_row) = group.key_rows.get_representative() else { return Ok(None) };
        self.arena.reset();
        self.row_packer.clear();
        self.row_packer.push_row(key_row);
        for (function, index) in &self.results {
            self.row_packer.try_extend([group.accumulators[*index].finish(function, &self.arena)?])?;
        }
        let row = match &mut self.output_evaluator {
            Some(evaluator) => evaluator.evaluate(self.row_packer.as_row())?,
            None => Some(self.row_packer.as_row()),
        };
        Ok(row.map(Row::from))
    }

    fn flush_group(
        &mut self,
        groups: &mut KeyTable<Group>,
        slot_index: SlotIndex,
        output: &mut Output,
    ) -> SqlResult<()> {
        let group = groups.get_value(slot_index);
        group.is_changed = false;
        let result = self.finish_group(group).transpose();
        if result != group.emitted {
            if let Some(previous) = &group.emitted {
                output.emit_result(previous, -1)?;
            }
            if let Some(current) = &result {
                output.emit_result(current, 1)?;
            }
            group.emitted = result;
        }
        if group.key_rows.is_empty() {
            groups.remove_entry(slot_index);
        }
        Ok(())
    }
}

/// Returns whether every datum that equals `datum` has the same bytes in a row. Text does not, because a
/// `bpchar` equals the same text with trailing spaces.
fn has_unique_encoding(datum: &Datum) -> bool {
    use Datum::{Bool, Bytes, Date, Int, Null, Time, Timestamp, TimestampTz, Uuid};
    matches!(datum, Null | Bool(_) | Int(_) | Date(_) | Time(_) | Timestamp(_) | TimestampTz(_) | Uuid(_) | Bytes(_))
}

impl KeyedOperator for Reduce {
    type State = Group;

    #[inline]
    fn encode_key(&mut self, update: Update, key: &mut KeyPacker, output: &mut Output) -> SqlResult<bool> {
        key.clear();
        match self.key_evaluator.visit_key(update.row, |datum| key.push(datum)) {
            Ok(()) => Ok(true),
            Err(error) => output.emit_error(error, update.diff).map(|()| false),
        }
    }

    #[inline]
    fn prefetch_state(&self, group: &Group, _: Update) {
        prefetch_value(&*group.accumulators);
    }

    #[inline]
    fn apply_update(
        &mut self,
        update: Update,
        groups: &mut KeyTable<Self::State>,
        slot_index: SlotIndex,
        output: &mut Output,
    ) -> SqlResult<()> {
        if self.prefetched_updates.len() >= MAX_PREFETCHED_UPDATES {
            // The loads for the newer half are still in progress.
            self.apply_prefetched_updates(self.prefetched_updates.len() - MAX_PREFETCHED_UPDATES / 2, groups);
        }
        let group = groups.get_value(slot_index);
        self.mark_changed(group, slot_index);
        self.accumulate_row(update, group, slot_index).or_else(|error| output.emit_error(error, update.diff))
    }

    fn flush_step(&mut self, groups: &mut KeyTable<Group>, output: &mut Output) -> SqlResult<()> {
        self.apply_prefetched_updates(self.prefetched_updates.len(), groups);
        if std::mem::take(&mut self.lacks_global_group) {
            // One extra key row keeps the only group in the output when the input is empty.
            let slot_index = groups.find_or_insert(groups.hash_key(&[]), &[]);
            let group = groups.get_value(slot_index);
            self.mark_changed(group, slot_index);
            group.key_rows.update_row(&Row::EMPTY, 1);
        }
        while let Some(slot_index) = self.changed_slots.pop() {
            self.flush_group(groups, slot_index, output)?;
        }
        self.changed_slots.shrink_to(RETAINED_LIST_CAPACITY);
        Ok(())
    }

    fn list_working_set(&self, working_set: &mut WorkingSet) {
        self.key_evaluator.list_working_set(working_set);
        self.decoder.list_working_set(working_set);
        working_set.add_value(&self.aggregates[..]);
        self.aggregates
            .iter()
            .flat_map(AggregateExpr::list_scalars)
            .for_each(|scalar| scalar.list_working_set(working_set));
        working_set.add_buffer(&self.results);
        self.row_packer.list_working_set(working_set);
        working_set.add_buffer(&self.changed_slots);
    }
}
