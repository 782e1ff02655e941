//! The differences in strings, patterns, JSON and arrays that `docs/reference/functions.md` lists.

use crate::case::{Answer, Case};

/// Parts of the messages of the rare forms that are refused with 0A000.
const REFUSALS: &[&str] = &[
    "a multidimensional array",
    "a back reference",
    "the collating element",
    "regular expression option",
    "an array with",
    "the type with OID",
];

/// Returns the documented reason for which `actual` is not PostgreSQL's answer `expected`.
pub fn explain_text_difference(case: &Case, actual: &Answer, expected: &str) -> Option<&'static str> {
    if actual.text == "error 0A000" {
        return REFUSALS.iter().copied().find(|part| actual.error_message.contains(part));
    }
    let has_type = |name| case.arguments.iter().any(|(type_name, _)| type_name == name);
    let has_text = |part| case.arguments.iter().any(|(_, text)| text.contains(part));
    let is_ascii = case.arguments.iter().all(|(_, text)| text.is_ascii());
    let is_ordering = matches!(case.name.as_str(), "min" | "max" | "mode" | "percentile_disc" | "greatest" | "least");
    let depends_on_locale = case.name.starts_with("regexp_") || case.name.contains('~') || case.name == "substring";
    match (expected, actual.text.as_str()) {
        ("error 42804" | "error 42725", _) if has_type("unknown") && is_polymorphic(&case.name) => {
            Some("an untyped argument is text")
        }
        ("error 42883", _) if has_type("int4[]") && has_type("numeric[]") => Some("arrays are cast implicitly"),
        ("error 42883", _) if is_ordering => Some("every type has an order"),
        ("error 22P05" | "error 22003", "error 22P02")
            if case.name == "jsonb" && (has_text("\\u0000") || has_text("e")) =>
        {
            Some("invalid jsonb has another SQLSTATE")
        }
        _ if has_type("name") && !is_ascii && depends_on_locale => Some("the binder applies the collation of name"),
        _ => None,
    }
}

fn is_polymorphic(name: &str) -> bool {
    name.starts_with("array_") || ["cardinality", "to_json", "to_jsonb", "&&", "@>", "<@", "?|"].contains(&name)
}
