//! Rewrites the forms of a stored text that Tidemark's parser accepts and that of PostgreSQL 15 does not.

use crate::parser::keywords::has_keyword_operator;
use crate::parser::{Reference, ReferencedNames, rewrite_references};

/// Returns the stored query `text` in PostgreSQL's grammar.
pub(super) fn format_portable_query(text: &str) -> String {
    insert_omitted_tokens(text, true)
}

/// Returns the stored default or check `text` in PostgreSQL's grammar. It has no subquery, so only a subscript can differ.
pub(crate) fn format_portable_expression(text: &str) -> String {
    if text.contains('[') { insert_omitted_tokens(text, false) } else { text.to_owned() }
}

/// Returns the stored default `text` as PostgreSQL accepts it in `CREATE TABLE`.
pub(crate) fn format_portable_default(text: &str) -> String {
    let text = format_portable_expression(text);
    if has_keyword_operator(&text) { format!("({text})") } else { text }
}

fn insert_omitted_tokens(text: &str, is_query: bool) -> String {
    let names = ReferencedNames::scan(text).names;
    let mut aliases = (1..usize::MAX)
        .map(|number| format!("subquery_{number}"))
        .filter(|alias| names.iter().all(|other| other.name != *alias));
    let rewritten = rewrite_references(text, is_query, |reference| match reference {
        Reference::OmittedToken(token) => Some((*token).to_owned()),
        Reference::OmittedAlias => Some(format!(" {}", aliases.next()?)),
        _ => None,
    });
    rewritten.unwrap_or_else(|_| text.to_owned())
}
