//! The [work](tidemark_repr::work) of scalar functions.
//!
//! Every call is charged for the size of its arguments before it starts, which covers a function that reads them once or
//! twice. One that is slower per byte, is not linear, or builds a larger result charges more as it proceeds.

use tidemark_repr::Datum;
use tidemark_repr::memory::check_growth;
use tidemark_repr::work::{Work, charge_work};

/// The work of a call with arguments of fixed size.
pub(crate) const CALL_WORK: Work = 16;
/// The work of parsing, searching or hashing one byte.
const BYTE_WORK: Work = 2;
/// The work of decoding, mapping and encoding one character.
const CHARACTER_WORK: Work = 8;
/// Converting a wide `numeric` of `n` digits to binary and back takes about `n * n` divided by this.
const NUMERIC_WORK_DIVISOR: usize = 64;
/// A copy of smaller arguments needs no check of the node's memory.
const MIN_CHECKED_BYTES: usize = 1 << 20;

/// Accounts for one call with `arguments`, and checks that the node has memory for a copy of them.
#[inline]
pub(crate) fn charge_call(arguments: &[Datum<'_>]) {
    let byte_count = arguments.iter().map(measure_argument).sum::<usize>();
    charge_work(CALL_WORK + BYTE_WORK * byte_count as Work);
    // The work of a wide number exceeds its size.
    if byte_count >= MIN_CHECKED_BYTES && !arguments.iter().any(|argument| matches!(argument, Datum::Numeric(_))) {
        check_growth(byte_count);
    }
}

/// Returns the number of bytes whose reading costs as much as using `argument`.
#[inline]
fn measure_argument(argument: &Datum<'_>) -> usize {
    match argument {
        Datum::Text(text) | Datum::PaddedText(text) | Datum::Json(text) | Datum::Jsonb(text) => text.len(),
        Datum::Bytes(bytes) => bytes.len(),
        Datum::Array(elements) => elements.as_bytes().len(),
        Datum::Numeric(value) => value.get_wide_length() * (1 + value.get_wide_length() / NUMERIC_WORK_DIVISOR),
        _ => 0,
    }
}

/// Accounts for one more pass over `byte_count` bytes.
#[inline]
pub(crate) fn charge_bytes(byte_count: usize) {
    charge_work(BYTE_WORK * byte_count as Work);
}

/// Iterates over the characters of `text`, and charges for each.
pub(crate) fn list_charged_characters(text: &str) -> impl DoubleEndedIterator<Item = char> + Clone {
    text.chars().inspect(|_| charge_work(CHARACTER_WORK))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tidemark_repr::work::{INLINE_QUOTA, Interrupt, run_interruptibly, try_within_quota};
    use tidemark_repr::{Arena, Numeric, ScalarType, TimeZone};

    use super::*;
    use crate::{CastContext, Function, ScalarExpr, resolve_cast, resolve_function};

    fn find_function(name: &str, types: &[ScalarType]) -> Function {
        resolve_function(name, types, TimeZone::UTC).unwrap().function
    }

    #[test]
    fn a_call_with_small_arguments_is_charged_for_what_it_builds() {
        use ScalarType::{Char, Int4, Jsonb, Text};
        const NUMERIC: ScalarType = ScalarType::NUMERIC;
        let find_cast = |from, to| resolve_cast(from, to, CastContext::Explicit, TimeZone::UTC).unwrap().unwrap();
        let (number, document) = (Datum::from(Numeric::from(123_456)), format!("[{}0]", "1e1999,".repeat(200)));
        for (function, arguments) in [
            (find_function("trunc", &[NUMERIC, Int4]), vec![number, Datum::Int(-100_000)]),
            (find_function("power", &[NUMERIC, NUMERIC]), vec![number, Numeric::from(8_000).into()]),
            (find_function("format", &[Text, Text]), vec!["%-900000s".into(), "".into()]),
            (find_cast(Char(Some(900_000)), Char(None)), vec!["".into()]),
            (find_cast(Text, NUMERIC), vec!["1e130000".into()]),
            (find_cast(Text, Jsonb), vec![document.as_str().into()]),
        ] {
            let apply = || function.apply(&arguments, &Arena::new()).map(drop).unwrap();
            assert_eq!(try_within_quota(INLINE_QUOTA, apply), None, "{function}");
        }
    }

    struct NoInterrupt;

    impl Interrupt for NoInterrupt {
        fn is_raised(&self) -> bool {
            false
        }
    }

    #[test]
    fn a_statement_folds_a_bounded_total_of_large_constants() {
        let repeat = find_function("repeat", &[ScalarType::Text, ScalarType::Int4]);
        let is_folded = |length: i64| {
            let mut call = ScalarExpr::new_call(
                repeat.clone(),
                vec![ScalarExpr::new_literal("a"), ScalarExpr::new_literal(length)],
            );
            call.fold();
            call.as_literal().is_some()
        };
        for _ in 0..2 {
            let outcomes = run_interruptibly(Arc::new(NoInterrupt), || {
                [50_000_000, 50_000_000, 50_000_000, 50_000_000, 9].map(is_folded)
            });
            assert_eq!(outcomes, Some([true, true, true, false, true]));
        }
    }
}
