//! The values of one aggregate before and after a step.
//!
//! A group does not store its output row. Most aggregates are cheap to finish, so their old value is computed when a step
//! first changes the group. The others keep their last result in a cell.

use tidemark_columnar::{Column, ColumnType};
use tidemark_expr::{AggregateFunction, AggregateKind};
use tidemark_repr::work::charge_rows;
use tidemark_repr::{Arena, Datum, Row, ScalarType, SqlError, SqlResult};

use super::accumulators::Groups;
use crate::state::EntryId;

/// Returns whether the result of `function` takes constant time and no arithmetic on large numbers.
pub(super) fn is_cheap_to_finish(function: &AggregateFunction) -> bool {
    use AggregateKind::{BoolAnd, BoolOr, Count, Max, Min, Sum};
    matches!(function.kind, Count | Sum(ScalarType::Int8 | ScalarType::Numeric(_)) | Min | Max | BoolAnd | BoolOr)
}

/// A sequence of values, some of which have failed.
#[derive(Default)]
pub(super) struct Values {
    /// NULL where the value has failed.
    pub column: Column,
    /// By ascending index in `column`.
    pub errors: Vec<(usize, SqlError)>,
}

impl Values {
    #[inline(always)]
    fn push_result(&mut self, result: SqlResult<Datum<'_>>) {
        match result {
            Ok(datum) => self.column.push(datum),
            Err(error) => {
                self.errors.push((self.column.len(), error));
                self.column.push_nulls(1);
            }
        }
    }

    fn push_stored(&mut self, result: &SqlResult<Row>) {
        self.push_result(result.as_ref().map(|row| row.get_datum(0)).map_err(SqlError::clone));
    }
}

/// One output column that an accumulator computes.
pub(super) struct AggregateResult {
    function: AggregateFunction,
    accumulator_index: usize,
    /// The cell with the last result, unless that is cheap to finish.
    result_index: Option<usize>,
    /// The old values of the changed groups that were in the output, in the order of their changes.
    previous: Values,
    /// How many of `previous` are emitted.
    emitted_count: usize,
}

impl AggregateResult {
    pub fn new(function: AggregateFunction, accumulator_index: usize, result_index: Option<usize>) -> Self {
        Self { function, accumulator_index, result_index, previous: Values::default(), emitted_count: 0 }
    }

    /// Records the values of `entries`, which are in the output, before their first update in a step.
    pub fn record_previous(&mut self, entries: &[EntryId], groups: &mut Groups) {
        if self.result_index.is_none() {
            let mut previous = std::mem::take(&mut self.previous);
            self.append_values(entries, groups, &mut previous);
            self.previous = previous;
        }
    }

    /// Replaces the stored result of a changed group, if it has one. `presence` says whether the group was and is in
    /// the output. Returns the size of both values.
    pub fn refresh_stored(
        &mut self,
        entry: EntryId,
        [was_present, is_present]: [bool; 2],
        groups: &mut Groups,
        arena: &mut Arena,
    ) -> usize {
        let (Some(result_index), cells) = (self.result_index, groups.get_cells_mut(entry)) else { return 0 };
        charge_rows(1);
        arena.reset();
        let current = match is_present {
            true => Row::try_pack([cells[self.accumulator_index].as_accumulator().finish(&self.function, arena)]),
            false => Ok(Row::EMPTY),
        };
        let measure_result = |result: &SqlResult<Row>| result.as_ref().map_or(0, |row| row.as_bytes().len());
        let stored = cells[result_index].as_result();
        if was_present {
            self.previous.push_stored(stored);
        }
        measure_result(&std::mem::replace(stored, current)) + measure_result(stored)
    }

    /// Returns the next `previous_count` old values, followed by the new values of `entries`.
    pub fn take_values(&mut self, previous_count: usize, entries: &[EntryId], groups: &mut Groups) -> Values {
        let (start, end) = (self.emitted_count, self.emitted_count + previous_count);
        let mut values = if previous_count == self.previous.column.len() {
            std::mem::take(&mut self.previous)
        } else {
            let Values { column, errors } = &self.previous;
            let [first, last] = [start, end].map(|bound| errors.partition_point(|(index, _)| *index < bound));
            let errors = errors[first..last].iter().map(|(index, error)| (index - start, error.clone())).collect();
            self.emitted_count = end;
            Values { column: column.gather_rows((start..end).into()), errors }
        };
        if self.emitted_count == self.previous.column.len() && self.emitted_count > 0 {
            (self.previous, self.emitted_count) = Default::default();
        }
        self.append_values(entries, groups, &mut values);
        values
    }

    fn append_values(&self, entries: &[EntryId], groups: &mut Groups, values: &mut Values) {
        values.column.reserve_rows(entries.len());
        if let Some(result_index) = self.result_index {
            return entries
                .iter()
                .for_each(|entry| values.push_stored(groups.get_cells_mut(*entry)[result_index].as_result()));
        }
        let mut arena = Arena::new();
        for entry in entries {
            let accumulator = groups.get_cells_mut(*entry)[self.accumulator_index].as_accumulator();
            match accumulator.finish_as_word(&self.function) {
                Some((word, scale)) => {
                    values.column.push_word(scale.map_or(ColumnType::Int, ColumnType::Numeric64), word)
                }
                None => {
                    arena.reset();
                    values.push_result(accumulator.finish(&self.function, &arena));
                }
            }
        }
    }
}
