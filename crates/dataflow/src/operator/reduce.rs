//! Grouped aggregation.
//!
//! An update changes its group's accumulators in place. Each changed group is finished once per
//! step, so a hot key costs one retraction and one insertion however many updates it receives.

use std::ops::Range;

use smallvec::SmallVec;
use tidemark_expr::{Accumulator, AggregateExpr, AggregateFunction, ScalarExpr};
use tidemark_repr::{Arena, Diff, KeyPacker, Row, RowPacker, RowRef, SqlError, SqlResult};

use super::RETAINED_LIST_CAPACITY;
use super::decoder::{DecodedRow, RowDecoder};
use crate::graph::{Operator, Output};
use crate::state::{EqualRows, KeyTable, SlotIndex};

#[derive(Default)]
struct Group {
    /// The key as a row, once per input row.
    key_rows: EqualRows,
    accumulators: Box<[Accumulator]>,
    /// What the group contributes to the output so far.
    emitted: Option<Result<Row, SqlError>>,
    is_changed: bool,
}

/// `GROUP BY` with aggregates.
pub(crate) struct Reduce {
    group_key: Vec<ScalarExpr>,
    /// The inputs of each accumulator.
    aggregates: Vec<AggregateExpr>,
    /// The function and the accumulator of each output column. `min` and `max` of one expression
    /// share an accumulator, and so do `sum` and `avg`.
    results: Vec<(AggregateFunction, usize)>,
    empty_accumulators: Box<[Accumulator]>,
    decoder: RowDecoder,
    key_packer: KeyPacker,
    row_packer: RowPacker,
    arena: Arena,
    groups: KeyTable<Group>,
    changed_slots: Vec<SlotIndex>,
    accumulator_bytes: usize,
}

/// Appends the arguments of `aggregate` to the columns of `row`, and returns their positions.
/// Returns `None` if the aggregate's filter rejects the row.
#[inline]
pub(super) fn append_arguments<'a>(
    aggregate: &'a AggregateExpr,
    columns: &mut Vec<tidemark_repr::Datum<'a>>,
    arena: &'a Arena,
) -> SqlResult<Option<Range<usize>>> {
    if let Some(filter) = &aggregate.filter
        && !filter.evaluate(columns, arena)?.is_true()
    {
        return Ok(None);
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
    pub fn new(group_key: &[ScalarExpr], aggregates: &[AggregateExpr], is_monotonic: bool) -> Self {
        let create_accumulator = match is_monotonic {
            true => Accumulator::new_monotonic,
            false => Accumulator::new,
        };
        let (aggregates, results) = share_accumulators(aggregates, is_monotonic);
        let arguments = aggregates.iter().flat_map(AggregateExpr::list_scalars);
        let mut reduce = Self {
            group_key: group_key.to_vec(),
            aggregates: aggregates.to_vec(),
            results,
            empty_accumulators: (aggregates.iter())
                .map(|aggregate| create_accumulator(&aggregate.function, aggregate.is_distinct))
                .collect(),
            decoder: RowDecoder::new(group_key.iter().chain(arguments)),
            key_packer: KeyPacker::new(),
            row_packer: RowPacker::new(),
            arena: Arena::new(),
            groups: KeyTable::default(),
            changed_slots: Vec::new(),
            accumulator_bytes: 0,
        };
        if group_key.is_empty() {
            // One extra key row keeps the only group in the output when the input is empty.
            let slot_index = reduce.groups.find_or_insert(&[]);
            let group = reduce.groups.get_value(slot_index);
            group.key_rows.update_row(&Row::EMPTY, 1);
            group.accumulators = reduce.empty_accumulators.clone();
            group.is_changed = true;
            reduce.accumulator_bytes = measure_accumulators(&group.accumulators);
            reduce.changed_slots.push(slot_index);
        }
        reduce
    }

    /// Fails before it changes any state, so that a row is counted by all aggregates or by none.
    #[inline]
    fn accumulate_row(&mut self, row: &RowRef, diff: Diff) -> SqlResult<()> {
        let mut decoded = self.decoder.decode_row(row);
        pack_group_key(&self.group_key, &decoded, &mut self.key_packer, &mut self.row_packer)?;
        let mut ranges = ArgumentRanges::new();
        for aggregate in &self.aggregates {
            ranges.push(append_arguments(aggregate, &mut decoded.columns, decoded.arena)?);
        }

        let slot_index = self.groups.find_or_insert(self.key_packer.as_bytes());
        let group = self.groups.get_value(slot_index);
        if !group.is_changed {
            group.is_changed = true;
            self.changed_slots.push(slot_index);
            if group.key_rows.is_empty() {
                group.accumulators = self.empty_accumulators.clone();
                self.accumulator_bytes += measure_accumulators(&group.accumulators);
            }
        }
        group.key_rows.update_row(self.row_packer.as_row(), diff);
        for (accumulator, range) in group.accumulators.iter_mut().zip(&ranges) {
            if let Some(range) = range {
                self.accumulator_bytes -= accumulator.get_heap_size();
                accumulator.update(&decoded.columns[range.clone()], diff);
                self.accumulator_bytes += accumulator.get_heap_size();
            }
        }
        Ok(())
    }

    fn flush_group(&mut self, slot_index: SlotIndex, output: &mut Output) -> SqlResult<()> {
        let group = self.groups.get_value(slot_index);
        group.is_changed = false;
        self.arena.reset();
        let result = group.key_rows.get_representative().map(|key_row| {
            self.row_packer.clear();
            self.row_packer.push_row(key_row);
            for (function, index) in &self.results {
                (self.row_packer).push(group.accumulators[*index].finish(function, &self.arena)?);
            }
            Ok(self.row_packer.finish())
        });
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
            self.accumulator_bytes -= measure_accumulators(&group.accumulators);
            self.groups.remove_entry(slot_index);
        }
        Ok(())
    }
}

#[inline]
fn pack_group_key<'a>(
    group_key: &'a [ScalarExpr],
    decoded: &DecodedRow<'a>,
    key_packer: &mut KeyPacker,
    row_packer: &mut RowPacker,
) -> SqlResult<()> {
    key_packer.clear();
    row_packer.clear();
    for expression in group_key {
        let datum = decoded.evaluate(expression)?;
        key_packer.push(datum);
        row_packer.push(datum);
    }
    Ok(())
}

fn measure_accumulators(accumulators: &[Accumulator]) -> usize {
    size_of_val(accumulators) + (accumulators.iter().map(Accumulator::get_heap_size)).sum::<usize>()
}

impl Operator for Reduce {
    fn push_row(&mut self, _: usize, row: &RowRef, diff: Diff, output: &mut Output) -> SqlResult<()> {
        self.accumulate_row(row, diff).or_else(|error| output.emit_error(error, diff))
    }

    fn flush_step(&mut self, output: &mut Output) -> SqlResult<()> {
        while let Some(slot_index) = self.changed_slots.pop() {
            self.flush_group(slot_index, output)?;
        }
        self.changed_slots.shrink_to(RETAINED_LIST_CAPACITY);
        self.groups.compact_if_sparse();
        Ok(())
    }

    fn get_state_bytes(&self) -> usize {
        self.groups.get_byte_size() + self.accumulator_bytes
    }
}
