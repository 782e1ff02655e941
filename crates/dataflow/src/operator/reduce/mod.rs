//! Grouped aggregation.
//!
//! A batch of updates changes the accumulators of its groups in place, one aggregate at a time. Each changed group is
//! emitted once per step, so a hot key costs one retraction and one insertion however many updates it receives.

mod accumulators;
mod output;
mod results;

use accumulators::{AccumulatorInput, Cell, Groups, append_operands};
use output::GroupRows;
use results::{AggregateResult, Values, is_cheap_to_finish};
use tidemark_columnar::{Column, ColumnType};
use tidemark_expr::{Accumulator, AggregateExpr, AggregateKind, Mfp, ScalarExpr};
use tidemark_repr::work::charge_rows;
use tidemark_repr::{Arena, Diff, Row, SqlResult, WorkingSet};

use super::keyed::KeyedOperator;
use super::operands::Updates;
use crate::graph::{BATCH_BYTES, BATCH_ROWS, Output};
use crate::state::{Group, GroupChange};

/// `GROUP BY` with aggregates.
pub(crate) struct Reduce {
    group_key: Vec<ScalarExpr>,
    /// The aggregate that owns each accumulator. `min` and `max` of one expression share one, and so do `sum` and `avg`.
    owners: Vec<AggregateExpr>,
    inputs: Vec<AccumulatorInput>,
    /// One for each aggregate. `None` is `count(*)`, which is the size of the group.
    results: Vec<Option<AggregateResult>>,
    stored_result_count: usize,
    is_monotonic: bool,
    is_first_step: bool,
    changes: Vec<GroupChange>,
}

/// Returns the index in `owners` of the accumulator of `aggregate`, which it adds if necessary. `count(*)` has none.
fn assign_accumulator(aggregate: &AggregateExpr, owners: &mut Vec<AggregateExpr>, is_monotonic: bool) -> Option<usize> {
    let AggregateExpr { function, arguments, filter, is_distinct, .. } = aggregate;
    if function.kind == AggregateKind::Count && arguments.is_empty() && filter.is_none() && !is_distinct {
        return None;
    }
    let can_share = |owner: &AggregateExpr| {
        !is_monotonic
            && Accumulator::can_share_state(&owner.function, function)
            && (&owner.arguments, &owner.filter, &owner.is_distinct) == (arguments, filter, is_distinct)
    };
    owners.iter().position(can_share).or_else(|| {
        owners.push(aggregate.clone());
        Some(owners.len() - 1)
    })
}

impl Reduce {
    pub fn new(group_key: &[ScalarExpr], aggregates: &[AggregateExpr], is_monotonic: bool) -> Self {
        let (mut owners, mut inputs, mut stored_result_count) = (Vec::new(), Vec::<AccumulatorInput>::new(), 0);
        let indexes =
            Vec::from_iter(aggregates.iter().map(|aggregate| assign_accumulator(aggregate, &mut owners, is_monotonic)));
        for owner in &owners {
            inputs
                .push(AccumulatorInput::new(owner, inputs.last().map_or(group_key.len(), |input| input.arguments.end)));
        }
        let create_result = |(AggregateExpr { function, .. }, accumulator_index): (&AggregateExpr, Option<usize>)| {
            let result_index = (!is_cheap_to_finish(function)).then_some(owners.len() + stored_result_count);
            stored_result_count += usize::from(result_index.is_some());
            Some(AggregateResult::new(function.clone(), accumulator_index?, result_index))
        };
        Self {
            results: aggregates.iter().zip(indexes).map(create_result).collect(),
            group_key: group_key.to_vec(),
            owners,
            inputs,
            stored_result_count,
            is_monotonic,
            is_first_step: true,
            changes: Vec::new(),
        }
    }

    /// Returns whether a group of `row_count` rows is in the output. The only group of an aggregate without keys always is.
    #[inline(always)]
    fn is_present(&self, row_count: Diff) -> bool {
        row_count > 0 || self.group_key.is_empty()
    }

    #[inline(always)]
    fn was_present(&self, change: &GroupChange) -> bool {
        self.is_present(change.previous_row_count) && !self.is_first_step
    }

    /// Emits as many of `changes` as fit one batch, and returns their number.
    fn emit_batch(&mut self, changes: &[GroupChange], groups: &mut Groups, output: &mut Output) -> SqlResult<usize> {
        let mut rows = GroupRows::with_capacity(changes.len());
        let (mut present_entries, mut unused_entries) = (Vec::with_capacity(changes.len()), Vec::new());
        let (mut row_counts, mut current_counts) =
            (Vec::with_capacity(2 * changes.len()), Vec::with_capacity(changes.len()));
        let (mut byte_count, mut arena) = (0, Arena::new());
        for change in changes {
            let slot = groups.get_slot_mut(change.entry);
            let presence @ [was_present, is_present] =
                [self.was_present(change), self.is_present(slot.value.row_count)];
            byte_count += rows.push_group(slot, presence);
            if was_present {
                row_counts.push(change.previous_row_count);
            }
            if is_present {
                current_counts.push(slot.value.row_count);
                present_entries.push(change.entry);
            }
            if slot.value.finish_step() && !is_present {
                unused_entries.push(change.entry);
            }
            if self.stored_result_count > 0 {
                for result in self.results.iter_mut().flatten() {
                    byte_count += result.refresh_stored(change.entry, presence, groups, &mut arena);
                    output.check_limits(0)?;
                }
            }
            if byte_count >= BATCH_BYTES {
                break;
            }
        }
        let (group_count, previous_count) = (rows.get_group_count(), row_counts.len());
        row_counts.extend(current_counts);
        for result in &mut self.results {
            rows.push_column(match result {
                Some(result) => result.take_values(previous_count, &present_entries, groups),
                None => Values { column: Column::from_words(ColumnType::Int, row_counts.clone()), errors: Vec::new() },
            });
            output.check_limits(0)?;
        }
        unused_entries.into_iter().for_each(|entry| groups.remove_entry(entry));
        charge_rows(group_count);
        rows.emit_changes(self.group_key.len(), output).map(|()| group_count)
    }
}

impl KeyedOperator for Reduce {
    type State = Group;
    type Cell = Cell;

    fn get_key_arity(&self) -> usize {
        self.group_key.len()
    }

    fn create_cells(&self) -> Vec<Cell> {
        let create_accumulator = if self.is_monotonic { Accumulator::new_monotonic } else { Accumulator::new };
        let accumulators = self.owners.iter().map(|owner| create_accumulator(&owner.function, owner.is_distinct));
        accumulators
            .map(Cell::Accumulator)
            .chain(vec![Cell::Result(Ok(Row::EMPTY)); self.stored_result_count])
            .collect()
    }

    /// All operands of a row are evaluated before any is used, so a row is counted by all aggregates or by none.
    fn project_operands(&self, _: usize, input: Mfp) -> Mfp {
        let input_arity = input.get_output_arity();
        let mfp = self.owners.iter().fold(input.map(self.group_key.iter().cloned()), append_operands);
        let arity = mfp.get_output_arity();
        mfp.project(input_arity..arity)
    }

    fn apply_updates(&mut self, _: usize, updates: Updates, groups: &mut Groups, _: &mut Output) -> SqlResult<()> {
        let lookups = groups.find_or_insert_keys(&updates.columns[..self.group_key.len()], updates.diffs.len());
        for (cell_index, input) in self.inputs.iter().enumerate() {
            input.prefetch_updates(updates, &lookups.entries, groups, cell_index);
        }
        let change_count = self.changes.len();
        groups.count_rows(&lookups, updates.diffs, &mut self.changes);
        let mut entries = Vec::with_capacity(self.changes.len() - change_count);
        entries.extend(
            self.changes[change_count..].iter().filter(|change| self.was_present(change)).map(|change| change.entry),
        );
        self.results.iter_mut().flatten().for_each(|result| result.record_previous(&entries, groups));
        for (cell_index, input) in self.inputs.iter().enumerate() {
            input.apply_updates(updates, &lookups.entries, groups, cell_index);
        }
        Ok(())
    }

    fn flush_step(&mut self, groups: &mut Groups, output: &mut Output) -> SqlResult<()> {
        if self.is_first_step && self.group_key.is_empty() {
            let lookups = groups.find_or_insert_keys(&[], 1);
            groups.count_rows(&lookups, &[0], &mut self.changes);
        }
        let changes = std::mem::take(&mut self.changes);
        let mut rest = &changes[..];
        while !rest.is_empty() {
            let batch = &rest[..rest.len().min(BATCH_ROWS / 2)];
            if changes.len() > BATCH_ROWS {
                batch.iter().for_each(|change| groups.prefetch_entry(change.entry));
            }
            rest = &rest[self.emit_batch(batch, groups, output)?..];
        }
        self.is_first_step = false;
        Ok(())
    }

    fn list_working_set(&self, working_set: &mut WorkingSet) {
        working_set.add_value(&self.inputs[..]);
        working_set.add_value(&self.results[..]);
    }
}
