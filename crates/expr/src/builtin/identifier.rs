//! Functions that split a qualified name into its identifiers.

use tidemark_repr::{Datum, SqlResult};

use super::{Call, Definition, define, report_invalid_parameter};

pub(super) const TABLE: &[Definition] = &[
    define("parse_ident(text) -> text[]", |call| store_names(call, is_plain_identifier)),
    // The binder's form for `regclass` input, in which only dots and whitespace need quotes.
    define("parse_object_name(text) -> text[]", |call| store_names(call, |_| true)),
];

fn is_plain_identifier(word: &str) -> bool {
    !word.starts_with(|first: char| first.is_ascii_digit() || first == '$')
        && word.chars().all(|next| next.is_ascii_alphanumeric() || matches!(next, '_' | '$' | '\u{80}'..))
}

fn store_names<'a>(call: &Call<'a, '_>, is_valid_word: fn(&str) -> bool) -> SqlResult<Datum<'a>> {
    let text = call.get_text(0)?;
    let names = split_qualified_name(text, is_valid_word)
        .ok_or_else(|| report_invalid_parameter(format!("string is not a valid identifier: \"{text}\"")))?;
    Ok(call.arena.store_array(names.iter().map(|name| Datum::Text(name))))
}

fn split_qualified_name(mut text: &str, is_valid_word: fn(&str) -> bool) -> Option<Vec<String>> {
    let mut names = Vec::new();
    loop {
        let (name, rest) =
            split_identifier(text.trim_ascii_start(), is_valid_word).filter(|(name, _)| !name.is_empty())?;
        names.push(name);
        match rest.trim_ascii_start() {
            "" => return Some(names),
            rest => text = rest.strip_prefix('.')?,
        }
    }
}

/// Returns the name that the identifier at the start of `text` stands for, and the text after it.
fn split_identifier(text: &str, is_valid_word: fn(&str) -> bool) -> Option<(String, &str)> {
    if !text.starts_with('"') {
        let length = text.find(|next: char| next == '.' || next.is_ascii_whitespace()).unwrap_or(text.len());
        let (word, rest) = text.split_at(length);
        return is_valid_word(word).then(|| (word.to_ascii_lowercase(), rest));
    }
    let (mut parts, mut rest) = (Vec::new(), text);
    while let Some(quoted) = rest.strip_prefix('"') {
        let (part, tail) = quoted.split_once('"')?;
        parts.push(part);
        rest = tail;
    }
    Some((parts.join("\""), rest))
}
