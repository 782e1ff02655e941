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
use tidemark_expr::ScalarExpr;
pub(crate) use tidemark_expr::clock::uses_mz_now;
use tidemark_expr::clock::{ClockComparison, replace_mz_now};
use tidemark_repr::{Datum, Diff, Row, RowRef, SqlError, SqlResult, Timestamp};

use super::decoder::{DecodedRow, RowDecoder};
use crate::graph::{Operator, Output};

/// Creates the error for a use of `mz_now()` that is not a temporal filter.
pub(crate) fn report_misplaced_mz_now() -> SqlError {
    SqlError::unsupported("this use of mz_now() in a materialized view or subscription")
        .with_hint("Compare mz_now() with an expression of the row, in a condition of WHERE or HAVING.")
}

type Breakpoints = SmallVec<[Timestamp; 4]>;

/// Future updates of rows and errors.
#[derive(Default)]
struct Schedule {
    updates: BTreeMap<(Timestamp, SqlResult<Row>), Diff>,
}

impl Schedule {
    /// Emits the update if `timestamp` has been reached, and keeps it otherwise.
    fn add_update(
        &mut self,
        timestamp: Timestamp,
        result: &SqlResult<Row>,
        diff: Diff,
        output: &mut Output,
    ) -> SqlResult<()> {
        if timestamp <= output.get_timestamp() {
            return output.emit_result(result, diff);
        }
        match self.updates.entry((timestamp, result.clone())) {
            Entry::Vacant(entry) => {
                entry.insert(diff);
            }
            Entry::Occupied(entry) if *entry.get() == -diff => {
                entry.remove();
            }
            Entry::Occupied(entry) => *entry.into_mut() += diff,
        }
        Ok(())
    }
}

/// Returns whether `row` passes all `predicates`. One that rejects the row suppresses the errors of the others.
fn evaluate_predicates<'a>(predicates: &'a [ScalarExpr], row: &DecodedRow<'a>) -> SqlResult<bool> {
    let mut result = Ok(true);
    for predicate in predicates {
        result = combine_results(result, row.evaluate(predicate).map(|datum| datum.is_true()));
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
fn list_breakpoints<'a>(conditions: &'a [ClockComparison], row: &DecodedRow<'a>) -> Breakpoints {
    let mut breakpoints = Breakpoints::from_slice(&[0]);
    for condition in conditions {
        // A bound that fails gives the same result at every timestamp.
        let bound = row.evaluate(&condition.bound).unwrap_or(Datum::Null);
        breakpoints.extend(condition.list_breakpoints(bound, row.arena));
    }
    breakpoints.sort_unstable();
    breakpoints.dedup();
    breakpoints
}

/// A filter whose predicate compares `mz_now()`.
pub(crate) struct TemporalFilter {
    /// They read the timestamp from the column after the decoded ones.
    temporal_predicates: Vec<ScalarExpr>,
    /// The predicates of the same filter that do not read the timestamp.
    row_predicates: Vec<ScalarExpr>,
    conditions: Vec<ClockComparison>,
    decoder: RowDecoder,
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
        let decoder = RowDecoder::new(temporal_predicates.iter().chain(&row_predicates));
        let bind_timestamp = |predicate| replace_mz_now(predicate, decoder.get_column_count());
        let temporal_predicates = temporal_predicates.iter().map(bind_timestamp).collect();
        Ok(Self { temporal_predicates, row_predicates, conditions, decoder, schedule: Schedule::default() })
    }
}

impl Operator for TemporalFilter {
    fn push_row(&mut self, _: usize, row: &RowRef, diff: Diff, output: &mut Output) -> SqlResult<()> {
        let mut decoded = self.decoder.decode_row(row);
        let breakpoints = list_breakpoints(&self.conditions, &decoded);
        let current_index = breakpoints.partition_point(|start| *start <= output.get_timestamp()) - 1;
        let row_result = evaluate_predicates(&self.row_predicates, &decoded);
        // The later updates are scheduled also after a failure, because the next wakeup bounds its duration.
        let (mut previous, mut outcome) = (None, Ok(()));
        for &start in &breakpoints[current_index..] {
            decoded.columns.push(Datum::Int(start as i64));
            let is_accepted =
                combine_results(row_result.clone(), evaluate_predicates(&self.temporal_predicates, &decoded));
            decoded.columns.pop();
            let current = is_accepted.map(|is_accepted| is_accepted.then(|| row.to_row())).transpose();
            if current != previous {
                for (result, diff) in [(&previous, -diff), (&current, diff)] {
                    if let Some(result) = result {
                        outcome = outcome.and(self.schedule.add_update(start, result, diff, output));
                    }
                }
            }
            previous = current;
        }
        outcome
    }

    fn flush_step(&mut self, output: &mut Output) -> SqlResult<()> {
        while let Some(entry) = self.schedule.updates.first_entry()
            && entry.key().0 <= output.get_timestamp()
        {
            let ((_, result), diff) = entry.remove_entry();
            output.emit_result(&result, diff)?;
        }
        Ok(())
    }

    fn get_next_wakeup(&self) -> Option<Timestamp> {
        let ((timestamp, _), _) = self.schedule.updates.first_key_value()?;
        Some(*timestamp)
    }

    fn count_entries(&self) -> usize {
        self.schedule.updates.len()
    }
}
