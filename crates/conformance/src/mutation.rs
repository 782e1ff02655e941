//! Seeded mutation of SQL statements, for fuzzing.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

/// Text that is not among the tokens of ordinary statements.
const UNUSUAL_TOKENS: &[&str] = &[
    "'",
    "\"",
    "$",
    "$$",
    "$1",
    "$0",
    "/*",
    "--",
    "E'\\",
    "E'\\u",
    "\u{e9}",
    "\u{1f69a}",
    ".",
    "::",
    "[",
    "]",
    ":",
    "\\",
    "1e",
    "1e999",
    "-9223372036854775808",
    "2147483647",
    "0",
    "NULL",
    "''",
    "DEFAULT",
    "()",
];

/// An endless source of statements that differ from those of a corpus by a few tokens.
pub struct Mutator<'a> {
    corpus: Vec<Vec<&'a str>>,
    random: StdRng,
}

/// Splits `text` into words, runs of operator characters, quoted strings and other single characters.
fn split_tokens(mut text: &str) -> Vec<&str> {
    let is_word = |character: char| character.is_alphanumeric() || "_$.".contains(character);
    let is_operator = |character: char| "<>=!~|:-@".contains(character);
    let mut tokens = Vec::new();
    while let Some(first) = text.chars().next() {
        let length = match first {
            '\'' | '"' => text[1..].find(first).map(|index| index + 2),
            _ if is_word(first) => text.find(|character| !is_word(character)),
            _ if is_operator(first) => text.find(|character| !is_operator(character)),
            _ => Some(first.len_utf8()),
        };
        let (token, rest) = text.split_at(length.unwrap_or(text.len()));
        tokens.extend((!first.is_whitespace()).then_some(token));
        text = rest;
    }
    tokens
}

/// Returns the index after the token at `start`, or after the parenthesized group that it opens.
fn find_group_end(tokens: &[&str], start: usize) -> usize {
    let mut depth = 0;
    let closing = tokens[start..].iter().position(|token| {
        depth += i32::from(*token == "(") - i32::from(*token == ")");
        depth <= 0
    });
    closing.map_or(tokens.len(), |distance| start + distance + 1)
}

impl<'a> Mutator<'a> {
    /// Creates a mutator of `statements`, of which at least one is not empty.
    pub fn new(statements: impl IntoIterator<Item = &'a str>, seed: u64) -> Self {
        let corpus = statements.into_iter().map(split_tokens).filter(|tokens| !tokens.is_empty()).collect();
        Self { corpus, random: StdRng::seed_from_u64(seed) }
    }

    /// Returns the next statement.
    pub fn generate_statement(&mut self) -> String {
        let Self { corpus, random } = self;
        let mut tokens = corpus[random.random_range(0..corpus.len())].clone();
        for _ in 0..random.random_range(1..=3) {
            let donor = &corpus[random.random_range(0..corpus.len())];
            let start = random.random_range(0..tokens.len());
            let end = find_group_end(&tokens, start);
            // A fragment that follows the same token as the replaced one is more likely to be valid.
            let follows_same_token = |index: &usize| start > 0 && donor[index - 1] == tokens[start - 1];
            let similar: Vec<_> = (1..donor.len()).filter(follows_same_token).collect();
            let donor_start = similar.choose(random).copied().unwrap_or_else(|| random.random_range(0..donor.len()));
            let (replaced, replacement) = match random.random_range(0..10) {
                0 if end - start < tokens.len() => (start..end, &[][..]),
                1 => (
                    start..start + 1,
                    std::slice::from_ref(&UNUSUAL_TOKENS[random.random_range(0..UNUSUAL_TOKENS.len())]),
                ),
                2 => (start..start, &donor[donor_start..(donor_start + random.random_range(1..5)).min(donor.len())]),
                3 | 4 => (start..tokens.len(), &donor[donor_start..]),
                _ => (start..end, &donor[donor_start..find_group_end(donor, donor_start)]),
            };
            tokens.splice(replaced, replacement.iter().copied());
        }
        tokens.join(" ")
    }
}
