//! The differences in strings, patterns, JSON and arrays that `docs/functions.md` lists.

use crate::case::{Answer, Case};

/// Parts of the messages of the rare forms that are refused with 0A000.
const REFUSALS: &[&str] = &["a back reference", "the collating element", "regular expression option", "an array with"];

/// Returns the documented reason for which `actual` is not PostgreSQL's answer `expected`.
pub fn explain_text_difference(case: &Case, actual: &Answer, _expected: &str) -> Option<&'static str> {
    if actual.text == "error 0A000" {
        return REFUSALS.iter().copied().find(|part| actual.error_message.contains(part));
    }
    let has_name = case.arguments.iter().any(|(type_name, _)| type_name == "name");
    let is_ascii = case.arguments.iter().all(|(_, text)| text.is_ascii());
    (has_name && !is_ascii && case.name.starts_with("regexp_")).then_some("name has no collation of its own")
}
