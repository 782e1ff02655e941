//! Comparisons of `mz_now()` with a function of the row, and the timestamps at which their results change.

use std::ops::Range;

use tidemark_repr::{Arena, Datum, ScalarType, TimeZone, Timestamp};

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

/// Returns the only argument that is not a literal.
fn find_operand(arguments: &[ScalarExpr]) -> Option<&ScalarExpr> {
    let mut operands = arguments.iter().filter(|argument| argument.as_literal().is_none());
    operands.next().filter(|_| operands.next().is_none())
}

/// Returns whether the clock `expression` changes only once a day. Calendar arithmetic then keeps the order of its values.
fn is_daily(expression: &ScalarExpr) -> bool {
    expression.contains(|node| match node {
        ScalarExpr::Call { function: Function::Cast(cast), .. } => cast.to == ScalarType::Date,
        ScalarExpr::Call { function: Function::Builtin(builtin), arguments } => {
            builtin.get_name() == "date_trunc" && is_one_of(&arguments[0], &["day", "week", "month", "quarter", "year"])
        }
        _ => false,
    })
}

fn is_one_of(expression: &ScalarExpr, words: &[&str]) -> bool {
    matches!(expression.as_literal(), Some(Datum::Text(text)) if words.iter().any(|word| text.eq_ignore_ascii_case(word)))
}

/// Returns whether `expression` is a non-decreasing function of `mz_now()` alone.
fn is_clock(expression: &ScalarExpr) -> bool {
    use ScalarType::{Date, Float8, Numeric, Timestamp, TimestampTz};
    let ScalarExpr::Call { function, arguments } = expression else { return is_mz_now(expression) };
    let Some(operand) = find_operand(arguments).filter(|operand| is_clock(operand)) else { return false };
    match function {
        Function::Cast(cast) if is_mz_now(operand) => matches!(cast.to, Numeric(None) | Float8 | TimestampTz),
        Function::Cast(cast) => match (cast.from, cast.to) {
            (Timestamp | TimestampTz, Date) | (Date, Timestamp | TimestampTz) => true,
            // Local time moves back at the end of daylight saving time.
            (Timestamp | TimestampTz, Timestamp | TimestampTz) => cast.zone == TimeZone::UTC || is_daily(operand),
            _ => false,
        },
        Function::Builtin(builtin) => match (builtin.get_name(), arguments.get(1).and_then(ScalarExpr::as_literal)) {
            ("+" | "-", Some(Datum::Int(_) | Datum::Numeric(_))) => true,
            // Months have no fixed length, and neither have days in a zone with daylight saving time.
            ("+" | "-", Some(Datum::Interval(offset))) => {
                is_daily(operand) || (offset.months == 0 && (offset.days == 0 || builtin.zone == TimeZone::UTC))
            }
            ("date_trunc", None) => true,
            ("extract" | "date_part", None) => is_one_of(&arguments[0], &["epoch"]),
            ("timezone", None) => is_one_of(&arguments[0], &["utc"]),
            _ => false,
        },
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
    let Range { start, end } = find_operand(arguments).map_or(0..0, find_valid_timestamps);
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
