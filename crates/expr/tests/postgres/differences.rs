//! The differences from PostgreSQL that `docs/functions.md` lists. Every other difference fails the test.

use crate::case::{Answer, Case, Kind};
use crate::text_differences::explain_text_difference;

/// Parts of the messages of the rare forms that are refused with 0A000.
#[rustfmt::skip]
const REFUSALS: &[&str] = &[
    "a multidimensional array",

    "an infinite numeric value",
    "NULLIF of",
];

/// Returns the documented reason for which `actual` is not PostgreSQL's answer `expected`.
pub fn explain_difference(case: &Case, actual: &Answer, expected: &str) -> Option<&'static str> {
    let refusal = REFUSALS.iter().find(|part| actual.text == "error 0A000" && actual.error_message.contains(**part));
    refusal
        .copied()
        .or_else(|| explain_text_difference(case, actual, expected))
        .or_else(|| explain_float_difference(case, &actual.text, expected))
}

fn explain_float_difference(case: &Case, actual: &str, expected: &str) -> Option<&'static str> {
    let ((actual_type, actual), (expected_type, expected)) = (actual.rsplit_once(' ')?, expected.rsplit_once(' ')?);
    let (actual, expected) = (actual.parse::<f64>().ok()?, expected.parse::<f64>().ok()?);
    let epsilon = match (actual_type, expected_type) {
        ("double precision", "double precision") => f64::EPSILON,
        ("real", "real") => f32::EPSILON.into(),
        _ => return None,
    };
    let is_near = (actual - expected).abs() <= 4.0 * epsilon * expected.abs();
    match (case.kind, case.name.as_str()) {
        (Kind::Aggregate, _) if is_near => Some("a float sum is rounded once"),
        (_, "cbrt" | "||/") if is_near => Some("the C library rounds differently"),
        _ => None,
    }
}
