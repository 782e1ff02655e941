//! The names and strings that occur in a text, whatever their role in its grammar.

use std::collections::BTreeSet;
use std::ops::Range;

use super::lexer::{Tokens, tokenize};
use super::{TokenKind, parse_completely, parse_object_name};
use crate::ast::ObjectName;

/// A superset of the relation names of a text, and its string literals.
#[derive(Default)]
pub(crate) struct ReferencedNames {
    /// Each identifier with the one that qualifies it, and each string that a cast to `regclass` would accept.
    pub names: BTreeSet<ObjectName>,
    pub strings: BTreeSet<String>,
}

impl ReferencedNames {
    /// Scans `text`, which the parser has accepted before.
    pub fn scan(text: &str) -> Self {
        let result = parse_completely(text, |parser| {
            let (mut mentions, mut schema) = (Self::default(), None);
            loop {
                match parser.peek_kind() {
                    TokenKind::End => return Ok(mentions),
                    TokenKind::String => {
                        let string = parser.parse_string()?;
                        mentions.names.extend(parse_object_name(&string));
                        mentions.strings.insert(string);
                    }
                    TokenKind::Word | TokenKind::QuotedIdentifier => {
                        let name = parser.parse_label()?;
                        mentions.names.insert(ObjectName { schema, name: name.clone() });
                        schema = parser.accept(".").then_some(name);
                    }
                    _ => parser.index += 1,
                }
            }
        });
        result.unwrap_or_default()
    }
}

/// Returns the byte range and the value of each string literal of `text`, which the parser has accepted before.
pub(crate) fn list_string_literals(text: &str) -> Vec<(Range<usize>, String)> {
    let Ok(Tokens { tokens, strings }) = tokenize(text) else { return Vec::new() };
    let literals = tokens.iter().filter(|token| token.kind == TokenKind::String);
    literals.map(|token| (token.start as usize..token.end as usize, strings[token.value as usize].clone())).collect()
}

/// Like [`list_string_literals`], for the strings and numbers that `::` does not follow.
pub(crate) fn list_uncast_literals(text: &str) -> Vec<(Range<usize>, String)> {
    let Ok(Tokens { tokens, strings }) = tokenize(text) else { return Vec::new() };
    let literals = tokens.iter().filter_map(|token| {
        let range = token.start as usize..token.end as usize;
        match token.kind {
            TokenKind::String => Some((range, strings[token.value as usize].clone())),
            TokenKind::Number => Some((range.clone(), text[range].to_owned())),
            _ => None,
        }
    });
    literals.filter(|(range, _)| !text[range.end..].trim_start().starts_with("::")).collect()
}
