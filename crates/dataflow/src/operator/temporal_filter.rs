//! Filters that compare `mz_now()` with a function of the row.
//!
//! For one row, each such comparison changes its value at no more than two timestamps, and at two
//! more if its clock overflows. Between those breakpoints
//! the whole predicate is constant, however it combines the comparisons. It is evaluated
//! once per segment, and the row is inserted or retracted wherever the result changes.
//!
//! Future updates wait in a schedule, where a retraction cancels its insertion, so the state is
//! bounded by the live rows.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use smallvec::SmallVec;
use tidemark_columnar::ColumnBatch;
use tidemark_expr::ScalarExpr;
pub(crate) use tidemark_expr::clock::uses_mz_now;
use tidemark_expr::clock::{ClockComparison, replace_mz_now};
use tidemark_repr::{Arena, Datum, Diff, RowRef, SqlError, SqlResult, Timestamp};

use super::stateless::{list_read_columns, pack_needed_columns};
use crate::graph::{Operator, Output, RowEmitter, list_needed_columns};
use crate::state::RowMultiset;

/// Creates the error for a use of `mz_now()` that is not a temporal filter.
pub(crate) fn report_misplaced_mz_now() -> SqlError {
    SqlError::unsupported("this use of mz_now() in a materialized view or subscription")
        .with_hint("Compare mz_now() with an expression of the row, in a condition of WHERE or HAVING.")
}

type Breakpoints = SmallVec<[Timestamp; 4]>;

/// Future updates of rows and errors.
#[derive(Default)]
struct Schedule {
    /// No multiset is empty.
    rows: BTreeMap<Timestamp, RowMultiset>,
    errors: BTreeMap<(Timestamp, SqlError), Diff>,
}

impl Schedule {
    fn add_update(&mut self, timestamp: Timestamp, result: Result<&RowRef, &SqlError>, diff: Diff) {
        match result {
            Ok(row) => match self.rows.entry(timestamp) {
                Entry::Vacant(entry) => entry.insert(RowMultiset::default()).update_row(row, diff, 0),
                Entry::Occupied(mut entry) => {
                    entry.get_mut().update_row(row, diff, 0);
                    if entry.get().is_empty() {
                        entry.remove();
                    }
                }
            },
            Err(error) => {
                let key = (timestamp, error.clone());
                let multiplicity = diff + self.errors.remove(&key).unwrap_or(0);
                self.errors.extend((multiplicity != 0).then_some((key, multiplicity)));
            }
        }
    }
}

/// Returns whether `row` passes all `predicates`. One that rejects the row suppresses the errors of the others.
fn evaluate_predicates<'a>(predicates: &'a [ScalarExpr], row: &[Datum<'a>], arena: &'a Arena) -> SqlResult<bool> {
    let mut result = Ok(true);
    for predicate in predicates {
        result = combine_results(result, predicate.evaluate_predicate(row, arena));
    }
    result
}

fn combine_results(first: SqlResult<bool>, second: SqlResult<bool>) -> SqlResult<bool> {
    match (first, second) {
        (Ok(false), _) | (_, Ok(false)) => Ok(false),
        (first, second) => first.and(second),
    }
}

/// Returns the first timestamp of each segment of `row`, ascending.
fn list_breakpoints<'a>(conditions: &'a [ClockComparison], row: &[Datum<'a>], arena: &'a Arena) -> Breakpoints {
    let mut breakpoints = Breakpoints::from_slice(&[0]);
    for condition in conditions {
        // A bound that fails gives the same result at every timestamp.
        let bound = condition.bound.evaluate(row, arena).unwrap_or(Datum::Null);
        breakpoints.extend(condition.list_breakpoints(bound, arena));
    }
    breakpoints.sort_unstable();
    breakpoints.dedup();
    breakpoints
}

/// A filter whose predicate compares `mz_now()`.
pub(crate) struct TemporalFilter {
    /// They read the timestamp from the column after the last of `read_columns`.
    temporal_predicates: Vec<ScalarExpr>,
    /// The predicates of the same filter that do not read the timestamp.
    row_predicates: Vec<ScalarExpr>,
    conditions: Vec<ClockComparison>,
    read_columns: Vec<usize>,
    schedule: Schedule,
}

impl TemporalFilter {
    pub fn new(temporal_predicates: &[ScalarExpr], row_predicates: Vec<ScalarExpr>) -> SqlResult<Self> {
        let mut conditions = Vec::new();
        let is_supported =
            ClockComparison::collect_comparisons(&ScalarExpr::And(temporal_predicates.to_vec()), &mut conditions);
        if !is_supported {
            return Err(report_misplaced_mz_now());
        }
        let read_columns = list_read_columns(temporal_predicates.iter().chain(&row_predicates));
        let bind_timestamp = |predicate| replace_mz_now(predicate, read_columns.last().map_or(0, |column| column + 1));
        let temporal_predicates = temporal_predicates.iter().map(bind_timestamp).collect();
        Ok(Self { temporal_predicates, row_predicates, conditions, read_columns, schedule: Schedule::default() })
    }
}

impl Operator for TemporalFilter {
    fn push_batch(&mut self, _: usize, batch: &ColumnBatch, output: &mut Output) -> SqlResult<()> {
        let clock_column = self.read_columns.last().map_or(0, |column| column + 1);
        let (mut datums, mut arena) = (vec![Datum::Null; clock_column + 1], Arena::new());
        // The later updates are scheduled also after a failure, because the next wakeup bounds its duration.
        let (mut emitter, mut outcome) = (RowEmitter::default(), Ok(()));
        let rows = pack_needed_columns(batch, &output.consumers.is_needed);
        for (index, (row, &diff)) in rows.iter().zip(batch.get_diffs()).enumerate() {
            arena.reset();
            self.read_columns
                .iter()
                .for_each(|column| batch.get_columns()[*column].load_datum(index, &mut datums[*column]));
            let breakpoints = list_breakpoints(&self.conditions, &datums, &arena);
            let current_index = breakpoints.partition_point(|start| *start <= output.get_timestamp()) - 1;
            let (row_result, mut previous) = (evaluate_predicates(&self.row_predicates, &datums, &arena), Ok(false));
            for &start in &breakpoints[current_index..] {
                datums[clock_column] = Datum::Int(start as i64);
                let current = combine_results(
                    row_result.clone(),
                    evaluate_predicates(&self.temporal_predicates, &datums, &arena),
                );
                for (result, diff) in [(&previous, -diff), (&current, diff)] {
                    if current == previous || *result == Ok(false) {
                        continue;
                    }
                    match result.as_ref().map(|_| row) {
                        result if start > output.get_timestamp() => self.schedule.add_update(start, result, diff),
                        Ok(row) => outcome = emitter.emit_row(row, diff, output),
                        Err(error) => outcome = output.emit_error(error.clone(), diff),
                    }
                }
                previous = current;
            }
            outcome.clone()?;
        }
        emitter.flush_rows(output)
    }

    fn list_input_columns(&self, _: usize, is_needed: &[bool]) -> Vec<usize> {
        list_needed_columns(is_needed).chain(self.read_columns.iter().copied()).collect()
    }

    fn flush_step(&mut self, output: &mut Output) -> SqlResult<()> {
        let mut emitter = RowEmitter::default();
        while let Some(entry) = self.schedule.rows.first_entry().filter(|entry| *entry.key() <= output.get_timestamp())
        {
            entry.remove().visit_rows(|row, diff| emitter.emit_row(row, diff, output))?;
        }
        while let Some(entry) =
            self.schedule.errors.first_entry().filter(|entry| entry.key().0 <= output.get_timestamp())
        {
            let ((_, error), diff) = entry.remove_entry();
            output.emit_error(error, diff)?;
        }
        emitter.flush_rows(output)
    }

    fn get_next_wakeup(&self) -> Option<Timestamp> {
        let Schedule { rows, errors } = &self.schedule;
        rows.keys().next().into_iter().chain(errors.keys().next().map(|(timestamp, _)| timestamp)).min().copied()
    }

    fn count_entries(&self) -> usize {
        self.schedule.rows.values().map(RowMultiset::get_row_count).sum::<usize>() + self.schedule.errors.len()
    }
}
