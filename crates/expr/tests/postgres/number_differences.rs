//! The differences in numbers, dates, times and intervals that `docs/reference/functions.md` lists.

use tidemark_repr::{Arena, Interval, Numeric};

use crate::case::{Answer, Case, Kind};

/// Parts of the messages of the rare forms that are refused with 0A000.
const REFUSALS: &[&str] = &[
    "an infinite numeric value",
    "NULLIF of",
    "the POSIX time zone rule",
    "the format pattern \"EEEE\"",
    "the format pattern \"RN\"",
    "the format pattern \"V\"",
    "\" for an interval",
];

/// Returns the documented reason for which `actual` is not PostgreSQL's answer `expected`.
pub fn explain_number_difference(case: &Case, actual: &Answer, expected: &str) -> Option<&'static str> {
    let name = case.name.split([' ', '(']).next()?;
    let has_argument = |part: &str| case.arguments.iter().any(|(_, text)| text.contains(part));
    let has_magnitude_above = |limit: f64| list_magnitudes(case).any(|magnitude| magnitude > limit);
    let is_input = matches!(name, "to_date" | "to_timestamp")
        || case.kind == Kind::Cast
            && ["int", "oid", "float", "date", "time"].iter().any(|prefix| name.starts_with(prefix));
    Some(match (name, actual.text.strip_prefix("error "), expected.strip_prefix("error ")) {
        (_, Some("0A000"), _) => REFUSALS.iter().find(|part| actual.error_message.contains(**part))?,
        (_, Some("22P02" | "22003"), Some("22P02" | "22003"))
        | (_, Some("22007" | "22008" | "22023"), Some("22007" | "22008" | "22009"))
            if is_input =>
        {
            "another of several faults in the input is reported"
        }
        ("min" | "max", None, Some("42883")) | ("trunc" | "pg_size_pretty", _, Some("42725")) => {
            "PostgreSQL has no unique overload"
        }
        ("to_date" | "to_timestamp", None, Some("22007")) | ("to_date" | "to_timestamp", Some("22007"), None)
            if has_repeated_field(case) =>
        {
            "a template repeats the year or the weekday"
        }
        ("timezone" | "date_trunc" | "make_timestamptz", Some("22023"), None) if has_malformed_zone(actual) => {
            "the name in a POSIX zone consists of letters"
        }
        (_, Some("22008"), None)
            if has_argument("5874897-") || has_argument("4714-11-24 BC") || expected.contains("zone 2942") =>
        {
            "a date or a result is outside the range of timestamps"
        }
        ("age", Some("22008"), None) if has_argument("infinity") => "PostgreSQL overflows silently",
        // 2^63 microseconds are 9.2e12 seconds, or 2,562,047,788 hours.
        ("make_interval", Some("22008"), None) if has_magnitude_above(9.2e12) => "PostgreSQL overflows silently",
        ("make_interval", Some("22008"), None) if has_argument("214748364") => "PostgreSQL overflows silently",
        ("timezone", Some("22008"), None) if has_argument("2562047788 hours") => "PostgreSQL overflows silently",
        ("+", None, None) if has_argument("2562047788 hours") && expected.starts_with("time without") => {
            "PostgreSQL overflows silently"
        }
        ("width_bucket", Some("22003"), None) if expected == "integer -2147483648" => "PostgreSQL overflows silently",
        // Whether a running sum of values or of their squares overflows depends on the order of the rows.
        (_, None, Some("22003")) if case.kind == Kind::Aggregate && !actual.text.starts_with("numeric") => {
            let limit = if actual.text.starts_with("real") { 1e38 } else { 1e150 };
            has_magnitude_above(limit).then_some("a partial sum overflows in PostgreSQL")?
        }
        ("sum" | "avg", None, Some("22008")) => "a partial sum overflows in PostgreSQL",
        ("min" | "max" | "mode" | "percentile_disc", None, None) if are_equal_values(&actual.text, expected) => {
            "the choice among equal values depends on the order of the rows"
        }
        (_, None, None) => explain_float_difference(case, &actual.text, expected)?,
        _ => return None,
    })
}

fn list_magnitudes(case: &Case) -> impl Iterator<Item = f64> {
    case.arguments.iter().filter_map(|(_, text)| text.parse().ok()).map(f64::abs).filter(|value| value.is_finite())
}

fn has_repeated_field(case: &Case) -> bool {
    let mut template = case.arguments[case.arguments.len() - 1].1.replace("DDD", "").replace("DD", "");
    for year_pattern in ["Y,YYY", "YYYY", "YYY", "YY", "Y"] {
        template = template.replace(year_pattern, "#");
    }
    template.matches('D').count() > 1 || template.matches('#').count() > 1
}

fn has_malformed_zone(actual: &Answer) -> bool {
    let zone =
        actual.error_message.strip_prefix("time zone \"").and_then(|rest| rest.strip_suffix("\" not recognized"));
    let name = zone.and_then(|zone| zone.split_once(|next: char| next.is_ascii_digit())).map_or("", |parts| parts.0);
    name.contains(|character: char| !character.is_ascii_alphabetic() && !"+-/<".contains(character))
}

/// Returns whether two answers are spellings of one value, such as `1.0` and `1.00`.
fn are_equal_values(actual: &str, expected: &str) -> bool {
    let arena = Arena::new();
    match (actual.split_once(' '), expected.split_once(' ')) {
        (Some(("numeric", left)), Some(("numeric", right))) => {
            Numeric::parse(left, &arena) == Numeric::parse(right, &arena)
        }
        (Some(("interval", left)), Some(("interval", right))) => Interval::parse(left) == Interval::parse(right),
        _ => actual.replace(" -0", " 0") == expected.replace(" -0", " 0") && actual.ends_with('0'),
    }
}

fn explain_float_difference(case: &Case, actual: &str, expected: &str) -> Option<&'static str> {
    let ((actual_type, actual), (expected_type, expected)) = (actual.rsplit_once(' ')?, expected.rsplit_once(' ')?);
    let (actual, expected) = (actual.parse::<f64>().ok()?, expected.parse::<f64>().ok()?);
    let epsilon = match (actual_type, expected_type) {
        ("double precision", "double precision") => f64::EPSILON,
        ("real", "real") => f32::EPSILON.into(),
        _ => return None,
    };
    if case.kind != Kind::Aggregate {
        // The GNU C library states an error of up to 4 units in the last digit for `cbrt`.
        let is_near = (actual - expected).abs() <= 4.0 * epsilon * expected.abs();
        let names = "cbrt ||/ exp ln log log10 pow power ^ sin cos tan cot asin acos atan atan2 sinh cosh tanh";
        return (is_near && names.split(' ').any(|name| name == case.name))
            .then_some("the C library rounds differently");
    }
    // PostgreSQL rounds after each row, and each rounding errs in proportion to the running sum.
    let (error_factor, magnitude_sum) = (epsilon * case.arguments.len() as f64, list_magnitudes(case).sum::<f64>());
    let is_variance_near =
        |left: f64, right: f64| (left - right).abs() <= 2.0 * error_factor * magnitude_sum * left.max(right).sqrt();
    let is_near = match case.name.as_str() {
        "sum" | "avg" => (actual - expected).abs() <= error_factor * magnitude_sum,
        "variance" | "var_samp" | "var_pop" => is_variance_near(actual, expected),
        "stddev" | "stddev_samp" | "stddev_pop" => is_variance_near(actual * actual, expected * expected),
        _ => false,
    };
    is_near.then_some("a float sum is rounded once")
}
