//! Filters that compare `mz_now()` with a function of the row.
//!
//! The predicates hold for each row during one interval of timestamps. The row is emitted at the
//! interval's start and retracted at its end. Future updates wait in a schedule, where a
//! retraction cancels its insertion, so the state is bounded by the live rows.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Range;

use tidemark_expr::{Comparison, ContextValue, Function, ScalarExpr};
use tidemark_repr::{Arena, Datum, Diff, Row, RowRef, ScalarType, SqlError, SqlResult, Timestamp};

use super::decoder::RowDecoder;
use crate::graph::{Operator, Output};
use crate::state::ELEMENT_OVERHEAD_BYTES;

/// A timestamp that is never reached (the year 6429) and converts to every supported type.
const END_OF_TIME: Timestamp = 1 << 47;

fn is_mz_now(expression: &ScalarExpr) -> bool {
    matches!(expression, ScalarExpr::Context(ContextValue::MzNow))
}

/// Returns whether `expression` depends on the timestamp.
pub(crate) fn uses_mz_now(expression: &ScalarExpr) -> bool {
    expression.contains(is_mz_now)
}

/// Creates the error for a use of `mz_now()` that is not a temporal filter.
pub(crate) fn report_misplaced_mz_now() -> SqlError {
    SqlError::unsupported("this use of mz_now() in a materialized view or subscription").with_hint(
        "Compare mz_now() by <, <=, =, >= or > with an expression of the row, in a condition of \
         WHERE or HAVING that is combined with others only by AND.",
    )
}

/// Returns whether `expression` is a non-decreasing function of `mz_now()` alone.
fn is_clock(expression: &ScalarExpr) -> bool {
    let ScalarExpr::Call { function, arguments } = expression else {
        return is_mz_now(expression);
    };
    // Months have no fixed length, and neither have days in a zone with daylight saving time.
    let is_fixed_offset = |operand: &ScalarExpr| match operand.as_literal() {
        Some(Datum::Interval(interval)) => interval.months == 0 && interval.days == 0,
        literal => matches!(literal, Some(Datum::Int(_) | Datum::Numeric(_))),
    };
    match (function, &arguments[..]) {
        (Function::Cast(cast), [operand]) => {
            use ScalarType::{Float8, Numeric, TimestampTz};
            is_mz_now(operand) && matches!(cast.to, Numeric(None) | Float8 | TimestampTz)
        }
        (Function::Builtin(builtin), [operand, offset]) => {
            matches!(builtin.get_name(), "+" | "-") && is_fixed_offset(offset) && is_clock(operand)
        }
        _ => false,
    }
}

/// The predicate `clock comparison bound`.
struct Condition {
    /// A non-decreasing function of column 0, which is the timestamp.
    clock: ScalarExpr,
    comparison: Comparison,
    bound: ScalarExpr,
}

impl Condition {
    fn new(predicate: &ScalarExpr) -> Option<Self> {
        let (comparison, clock, bound) = match predicate {
            ScalarExpr::Call { function: Function::Not, arguments } => {
                let (comparison, left, right) = arguments.first()?.as_comparison()?;
                (comparison.negate(), left, right)
            }
            _ => predicate.as_comparison()?,
        };
        let (comparison, clock, bound) = match uses_mz_now(bound) {
            true => (comparison.commute(), bound, clock),
            false => (comparison, clock, bound),
        };
        if comparison == Comparison::NotEq || !is_clock(clock) || uses_mz_now(bound) {
            return None;
        }
        let mut clock = clock.clone();
        clock.visit_mut(&mut |expression| {
            if is_mz_now(expression) {
                *expression = ScalarExpr::Column(0);
            }
        });
        Some(Self { clock, comparison, bound: bound.clone() })
    }

    /// Returns the first timestamp at which the clock reaches `bound`, or exceeds it if `is_strict`.
    fn find_crossing(&self, bound: Datum, is_strict: bool, arena: &Arena) -> SqlResult<Timestamp> {
        if let (ScalarExpr::Column(_), Datum::Int(bound)) = (&self.clock, bound) {
            let crossing = bound.saturating_add(is_strict.into());
            return Ok(crossing.clamp(0, END_OF_TIME as i64) as Timestamp);
        }
        let (mut low, mut high) = (0, END_OF_TIME);
        while low < high {
            let middle = low.midpoint(high);
            let clock = self.clock.evaluate(&[Datum::Int(middle as i64)], arena)?;
            if clock > bound || (clock == bound && !is_strict) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        Ok(low)
    }

    /// Returns the timestamps at which the condition holds for the value `bound`.
    fn find_interval(&self, bound: Datum, arena: &Arena) -> SqlResult<Range<Timestamp>> {
        let find_crossing = |is_strict| self.find_crossing(bound, is_strict, arena);
        Ok(match self.comparison {
            _ if bound.is_null() => 0..0,
            Comparison::Lt => 0..find_crossing(false)?,
            Comparison::LtEq => 0..find_crossing(true)?,
            Comparison::Gt => find_crossing(true)?..END_OF_TIME,
            Comparison::GtEq => find_crossing(false)?..END_OF_TIME,
            Comparison::Eq | Comparison::NotEq => find_crossing(false)?..find_crossing(true)?,
        })
    }
}

/// A conjunction of comparisons with `mz_now()`.
pub(crate) struct TemporalFilter {
    conditions: Vec<Condition>,
    decoder: RowDecoder,
    schedule: BTreeMap<(Timestamp, Row), Diff>,
    schedule_bytes: usize,
}

impl TemporalFilter {
    pub fn new(predicates: &[ScalarExpr]) -> SqlResult<Self> {
        let conditions: Option<Vec<_>> = predicates.iter().map(Condition::new).collect();
        Ok(Self {
            conditions: conditions.ok_or_else(report_misplaced_mz_now)?,
            decoder: RowDecoder::new(predicates),
            schedule: BTreeMap::new(),
            schedule_bytes: 0,
        })
    }

    /// Returns the timestamps at which all conditions hold for `row`.
    fn find_interval(&mut self, row: &RowRef) -> SqlResult<Range<Timestamp>> {
        let decoded = self.decoder.decode_row(row);
        let mut interval = 0..END_OF_TIME;
        for condition in &self.conditions {
            let bound = decoded.evaluate(&condition.bound)?;
            let other = condition.find_interval(bound, decoded.arena)?;
            interval = interval.start.max(other.start)..interval.end.min(other.end);
        }
        Ok(interval)
    }

    fn schedule_update(&mut self, timestamp: Timestamp, row: &RowRef, diff: Diff) {
        match self.schedule.entry((timestamp, row.to_row())) {
            Entry::Vacant(entry) => {
                entry.insert(diff);
                self.schedule_bytes += measure_row(row);
            }
            Entry::Occupied(entry) if *entry.get() == -diff => {
                entry.remove();
                self.schedule_bytes -= measure_row(row);
            }
            Entry::Occupied(entry) => *entry.into_mut() += diff,
        }
    }
}

fn measure_row(row: &RowRef) -> usize {
    row.as_bytes().len() + ELEMENT_OVERHEAD_BYTES
}

impl Operator for TemporalFilter {
    fn push_row(&mut self, _: usize, row: &RowRef, diff: Diff, output: &mut Output) -> SqlResult<()> {
        let now = output.get_timestamp();
        let Range { start, end } = match self.find_interval(row) {
            Ok(interval) => interval,
            Err(error) => return output.emit_error(error, diff),
        };
        if end <= start.max(now) {
            return Ok(());
        }
        if end < END_OF_TIME {
            self.schedule_update(end, row, -diff);
        }
        if start <= now {
            return output.emit_row(row, diff);
        }
        self.schedule_update(start, row, diff);
        Ok(())
    }

    fn flush_step(&mut self, output: &mut Output) -> SqlResult<()> {
        while let Some(entry) = self.schedule.first_entry()
            && entry.key().0 <= output.get_timestamp()
        {
            let ((_, row), diff) = entry.remove_entry();
            self.schedule_bytes -= measure_row(&row);
            output.emit_row(&row, diff)?;
        }
        Ok(())
    }

    fn get_next_wakeup(&self) -> Option<Timestamp> {
        let ((timestamp, _), _) = self.schedule.first_key_value()?;
        Some(*timestamp)
    }

    fn get_state_bytes(&self) -> usize {
        self.schedule_bytes
    }
}
