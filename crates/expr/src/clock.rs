//! Comparisons of `mz_now()` with a function of the row, and the timestamps at which their results change.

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

/// The comparison `clock comparison bound`.
#[derive(Clone, Debug)]
pub struct ClockComparison {
    /// A non-decreasing function of column 0, which is the timestamp.
    clock: ScalarExpr,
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
        Some(Self { clock: replace_mz_now(clock, 0), comparison, bound: bound.clone() })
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
        let (mut low, mut high) = (0, END_OF_TIME);
        while low < high {
            let middle = low.midpoint(high);
            match self.clock.evaluate(&[Datum::Int(middle as i64)], arena) {
                Ok(clock) if clock < bound || (clock == bound && is_strict) => low = middle + 1,
                // A clock fails by overflow, which counts as exceeding the bound.
                _ => high = middle,
            }
        }
        low
    }

    /// Lists the timestamps at which the result changes for a row whose bound has the value `bound`.
    pub fn list_breakpoints(&self, bound: Datum, arena: &Arena) -> impl Iterator<Item = Timestamp> {
        let strictness: &[bool] = match self.comparison {
            _ if bound.is_null() => &[],
            Comparison::Lt | Comparison::GtEq => &[false],
            Comparison::LtEq | Comparison::Gt => &[true],
            Comparison::Eq | Comparison::NotEq => &[false, true],
        };
        let crossings = strictness.iter().map(move |is_strict| self.find_crossing(bound, *is_strict, arena));
        crossings.filter(|crossing| *crossing < END_OF_TIME)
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
