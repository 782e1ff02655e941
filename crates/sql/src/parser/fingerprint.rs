//! The identity of a statement apart from its literals, its spacing and the case of its keywords.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;

use super::lexer::{Token, TokenKind};

/// Later tokens do not count, so a bulk `INSERT` is not read twice.
const MAX_TOKEN_COUNT: usize = 4096;
const MAX_TEXT_BYTES: usize = 2048;

/// What `pg_stat_statements` and the log show of a statement. It has no literal, and so no password.
#[derive(Clone, Debug, Default)]
pub struct Fingerprint {
    /// The same on all frontends of one build.
    pub query_id: u64,
    /// The start of the statement, with parameters for its literals.
    pub text: Arc<str>,
}

impl Fingerprint {
    /// Returns the fingerprint of the statement with the `tokens` of `source`.
    pub(super) fn new(source: &str, tokens: &[Token], mut parameter_count: usize) -> Self {
        let (mut hasher, mut text) = (DefaultHasher::new(), String::new());
        let mut previous_end = tokens.first().map_or(0, |token| token.start);
        for token in tokens.iter().take(MAX_TOKEN_COUNT) {
            let spelling = &source[token.start as usize..token.end as usize];
            let is_literal = matches!(token.kind, TokenKind::Number | TokenKind::String);
            match token.kind {
                TokenKind::Number | TokenKind::String | TokenKind::Parameter => {}
                TokenKind::Word => spelling.bytes().for_each(|byte| hasher.write_u8(byte.to_ascii_lowercase())),
                _ => spelling.hash(&mut hasher),
            }
            hasher.write_u8(0);
            if text.len() < MAX_TEXT_BYTES {
                text.extend((std::mem::replace(&mut previous_end, token.end) < token.start).then_some(' '));
                parameter_count += usize::from(is_literal);
                if is_literal { text += &format!("${parameter_count}") } else { text += spelling }
            }
        }
        Self { query_id: hasher.finish(), text: text[..text.floor_char_boundary(MAX_TEXT_BYTES)].into() }
    }
}
