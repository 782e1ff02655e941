//! Comparisons of `mz_now()` with a function of the row, and the timestamps at which their results change.

use std::ops::Range;

use tidemark_repr::{Arena, Datum, ScalarType, Timestamp};

use crate::{Comparison, ContextValue, Function, ScalarExpr};

/// A timestamp that is never reached (the year 6429) and converts to every supported type.
const END_OF_TIME: Timestamp = 1 << 47;

fn is_mz_now(expression: &ScalarExpr) -> bool {
    matches!(expression, ScalarExpr::Context(ContextValue::MzNow))
}

/// Returns whether `expression` depends on the timestamp.
pub fn uses_mz_now(expression: &ScalarExpr) -> bool {
    expression.contains(is_mz_now)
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

/// Returns `expression` with the column `column` in place of `mz_now()`.
pub fn replace_mz_now(expression: &ScalarExpr, column: usize) -> ScalarExpr {
    let mut expression = expression.clone();
    expression.visit_mut(&mut |node| {
        if is_mz_now(node) {
            *node = ScalarExpr::Column(column);
        }
    });
    expression
}

/// Returns the first of `timestamps` that satisfies `predicate`, or their end. All later ones must satisfy it too.
fn find_first_timestamp(timestamps: Range<Timestamp>, predicate: impl Fn(Timestamp) -> bool) -> Timestamp {
    let Range { start: mut low, end: mut high } = timestamps;
    while low < high {
        let middle = low.midpoint(high);
        if predicate(middle) { high = middle } else { low = middle + 1 }
    }
    low
}

/// Returns the timestamps at which `clock`, a function of column 0, does not overflow.
fn find_valid_timestamps(clock: &ScalarExpr) -> Range<Timestamp> {
    let ScalarExpr::Call { arguments, .. } = clock else { return 0..END_OF_TIME };
    let Range { start, end } = find_valid_timestamps(&arguments[0]);
    let is_valid = |timestamp: Timestamp| clock.evaluate(&[Datum::Int(timestamp as i64)], &Arena::new()).is_ok();
    // One offset overflows at only one end of the range of its operand.
    match (start < end).then(|| (is_valid(start), is_valid(end - 1))) {
        Some((true, true)) => start..end,
        Some((true, false)) => start..find_first_timestamp(start..end, |timestamp| !is_valid(timestamp)),
        Some((false, true)) => find_first_timestamp(start..end, is_valid)..end,
        Some((false, false)) | None => 0..0,
    }
}

/// The comparison `clock comparison bound`.
#[derive(Clone, Debug)]
pub struct ClockComparison {
    /// A non-decreasing function of column 0, which is the timestamp.
    clock: ScalarExpr,
    /// At any other timestamp, `clock` fails.
    valid_timestamps: Range<Timestamp>,
    comparison: Comparison,
    /// An expression that does not depend on the timestamp.
    pub bound: ScalarExpr,
}

impl ClockComparison {
    /// Returns `expression` as such a comparison, if it is one.
    pub fn from_expression(expression: &ScalarExpr) -> Option<Self> {
        let (comparison, left, right) = expression.as_comparison()?;
        let orders = [(comparison, left, right), (comparison.commute(), right, left)];
        let (comparison, clock, bound) =
            orders.into_iter().find(|(_, clock, bound)| is_clock(clock) && !uses_mz_now(bound))?;
        let clock = replace_mz_now(clock, 0);
        Some(Self { valid_timestamps: find_valid_timestamps(&clock), clock, comparison, bound: bound.clone() })
    }

    /// Adds the comparisons within `expression`. Returns `false` if it has another use of `mz_now()`.
    pub fn collect_comparisons(expression: &ScalarExpr, comparisons: &mut Vec<Self>) -> bool {
        if let Some(comparison) = Self::from_expression(expression) {
            comparisons.push(comparison);
            return true;
        }
        let mut is_supported = !is_mz_now(expression);
        expression.visit_children(|child| is_supported &= Self::collect_comparisons(child, comparisons));
        is_supported
    }

    /// Returns the first timestamp at which the clock reaches `bound`, or exceeds it if `is_strict`.
    fn find_crossing(&self, bound: Datum, is_strict: bool, arena: &Arena) -> Timestamp {
        if let (ScalarExpr::Column(_), Datum::Int(bound)) = (&self.clock, bound) {
            return bound.saturating_add(is_strict.into()).clamp(0, END_OF_TIME as i64) as Timestamp;
        }
        find_first_timestamp(self.valid_timestamps.clone(), |timestamp| {
            let clock = self.clock.evaluate(&[Datum::Int(timestamp as i64)], arena);
            !clock.is_ok_and(|clock| clock < bound || (clock == bound && is_strict))
        })
    }

    /// Lists the timestamps at which the result changes, also to or from an error, for a row whose bound has the value `bound`.
    pub fn list_breakpoints(&self, bound: Datum, arena: &Arena) -> impl Iterator<Item = Timestamp> {
        let strictness: &[bool] = match self.comparison {
            _ if bound.is_null() => &[],
            Comparison::Lt | Comparison::GtEq => &[false],
            Comparison::LtEq | Comparison::Gt => &[true],
            Comparison::Eq | Comparison::NotEq => &[false, true],
        };
        let crossings = strictness.iter().map(move |is_strict| self.find_crossing(bound, *is_strict, arena));
        let Range { start, end } = self.valid_timestamps;
        crossings.chain((start > 0).then_some(start)).chain([end]).filter(|breakpoint| *breakpoint < END_OF_TIME)
    }

    /// Returns a predicate for the rows that have a breakpoint after `mz_now()`.
    pub fn build_future_predicate(&self) -> ScalarExpr {
        let comparison = match self.comparison {
            Comparison::Lt | Comparison::GtEq => Comparison::Gt,
            _ => Comparison::GtEq,
        };
        let mut clock = self.clock.clone();
        clock.replace_columns(|_| ScalarExpr::Context(ContextValue::MzNow));
        ScalarExpr::new_comparison(comparison, self.bound.clone(), clock)
    }
}
