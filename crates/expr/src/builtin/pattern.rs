//! Pattern matching functions: `LIKE`, `SIMILAR TO` and regular expressions.

use tidemark_repr::work::{COMPARISON_WORK, charge_work};
use tidemark_repr::{Datum, SqlError, SqlResult, SqlState};

use super::regex::{Match, Regex};
use super::string::change_case;
use super::{Call, Definition, build_array, check_value_size, define};
use crate::cost::list_charged_characters;

pub(super) const TABLE: &[Definition] = &[
    define("~~(text, text) -> bool", |call| Ok(test_like(call, false)?.into())),
    define("!~~(text, text) -> bool", |call| Ok((!test_like(call, false)?).into())),
    define("~~*(text, text) -> bool", |call| Ok(test_like(call, true)?.into())),
    define("!~~*(text, text) -> bool", |call| Ok((!test_like(call, true)?).into())),
    define("~(text, text) -> bool", |call| Ok(match_regex(call, "")?.into())),
    define("!~(text, text) -> bool", |call| Ok((!match_regex(call, "")?).into())),
    define("~*(text, text) -> bool", |call| Ok(match_regex(call, "i")?.into())),
    define("!~*(text, text) -> bool", |call| Ok((!match_regex(call, "i")?).into())),
    define("~~(bpchar, text) -> bool", |call| Ok(test_like(call, false)?.into())),
    define("!~~(bpchar, text) -> bool", |call| Ok((!test_like(call, false)?).into())),
    define("~~*(bpchar, text) -> bool", |call| Ok(test_like(call, true)?.into())),
    define("!~~*(bpchar, text) -> bool", |call| Ok((!test_like(call, true)?).into())),
    define("~(bpchar, text) -> bool", |call| Ok(match_regex(call, "")?.into())),
    define("!~(bpchar, text) -> bool", |call| Ok((!match_regex(call, "")?).into())),
    define("~*(bpchar, text) -> bool", |call| Ok(match_regex(call, "i")?.into())),
    define("!~*(bpchar, text) -> bool", |call| Ok((!match_regex(call, "i")?).into())),
    define("like_escape(text, text) -> text", convert_like_escape),
    define("similar_to_escape(text) -> text", convert_similar_pattern),
    define("similar_to_escape(text, text) -> text", convert_similar_pattern),
    define("regexp_like(text, text) -> bool", |call| Ok(match_regex(call, "")?.into())),
    define("regexp_like(text, text, text) -> bool", |call| Ok(match_regex(call, call.get_text(2)?)?.into())),
    define("regexp_count(text, text) -> int4", |call| {
        Ok(Datum::Int(Regex::compile(call.get_text(1)?, "")?.list_matches(call.get_text(0)?).count() as i64))
    }),
    define("regexp_match(text, text) -> text[]", store_first_match),
    define("regexp_match(text, text, text) -> text[]", store_first_match),
    define("regexp_substr(text, text) -> text", |call| {
        Ok(find_first_match(call)?.and_then(|found| found.groups[0]).into())
    }),
    define("substring(text, text) -> text", extract_first_capture),
    define("substring(text, text, text) -> text", |call| {
        let pattern = convert_similar_pattern(&Call { arguments: &call.arguments[1..], ..*call })?;
        extract_first_capture(&Call { arguments: &[call.get_datum(0), pattern], ..*call })
    }),
    define("regexp_replace(text, text, text) -> text", replace_matches),
    define("regexp_replace(text, text, text, text) -> text", replace_matches),
    define("regexp_split_to_array(text, text) -> text[]", split_to_array),
    define("regexp_split_to_array(text, text, text) -> text[]", split_to_array),
];

fn report_invalid_escape(message: &str) -> SqlError {
    SqlError::new(SqlState::INVALID_ESCAPE_SEQUENCE, message)
}

fn test_like(call: &Call<'_, '_>, ignores_case: bool) -> SqlResult<bool> {
    match_like(call.get_padded_text(0)?, call.get_text(1)?, ignores_case)
}

/// Matches without recursion: after a mismatch, only the last `%` needs to consume more input.
fn match_like(text: &str, pattern: &str, ignores_case: bool) -> SqlResult<bool> {
    let (mut text, mut pattern) = (text.chars(), pattern.chars());
    let mut retry = None;
    loop {
        charge_work(COMPARISON_WORK);
        let is_match = match pattern.next() {
            Some('%') if pattern.as_str().is_empty() => return Ok(true),
            Some('%') => {
                retry = Some((text.clone(), pattern.clone()));
                continue;
            }
            None if text.as_str().is_empty() => return Ok(true),
            None => false,
            Some(_) if text.as_str().is_empty() => return Ok(false),
            Some('_') => text.next().is_some(),
            Some(symbol) => {
                let expected = if symbol == '\\' { pattern.next() } else { Some(symbol) };
                let expected =
                    expected.ok_or_else(|| report_invalid_escape("LIKE pattern must not end with escape character"))?;
                text.next().is_some_and(|actual| {
                    actual == expected || ignores_case && change_case(actual, false) == change_case(expected, false)
                })
            }
        };
        if !is_match {
            let Some((retry_text, retry_pattern)) = &mut retry else { return Ok(false) };
            if retry_text.next().is_none() {
                return Ok(false);
            }
            (text, pattern) = (retry_text.clone(), retry_pattern.clone());
        }
    }
}

fn get_escape_character(call: &Call<'_, '_>) -> SqlResult<Option<char>> {
    let mut characters = call.get_text_or(1, "\\").chars();
    let escape = characters.next();
    characters.next().map_or(Ok(escape), |_| Err(report_invalid_escape("invalid escape string")))
}

/// Rewrites a `LIKE` pattern so that its escape character is the backslash.
fn convert_like_escape<'a>(call: &Call<'a, '_>) -> SqlResult<Datum<'a>> {
    let escape = get_escape_character(call)?;
    let (mut result, mut characters) = (String::new(), call.get_text(0)?.chars());
    while let Some(character) = characters.next() {
        match character {
            _ if Some(character) == escape => result.extend(std::iter::once('\\').chain(characters.next())),
            '\\' => result.push_str("\\\\"),
            _ => result.push(character),
        }
    }
    call.store_text(&result)
}

/// The position of a scan among the bracket expressions of a pattern.
#[derive(Default)]
struct BracketState {
    depth: usize,
    /// Whether the outermost expression has no member yet, so that a `]` is a member.
    is_empty: bool,
    is_negated: bool,
}

impl BracketState {
    fn consume_character(&mut self, character: char) {
        match character {
            '[' => *self = Self { depth: self.depth + 1, is_empty: self.depth == 0, is_negated: false },
            '^' if self.is_empty && !self.is_negated => self.is_negated = true,
            ']' if !self.is_empty => self.depth = self.depth.saturating_sub(1),
            _ => self.is_empty = false,
        }
    }
}

/// Rewrites a `SIMILAR TO` pattern as a regular expression.
fn convert_similar_pattern<'a>(call: &Call<'a, '_>) -> SqlResult<Datum<'a>> {
    let escape = get_escape_character(call)?;
    let (mut result, mut characters) = (String::from("^(?:"), call.get_text(0)?.chars());
    let mut brackets = BracketState::default();
    // Two escaped quotes enclose the part that `substring` returns.
    let mut separators = ["){1,1}?(", "){1,1}(?:"].into_iter();
    while let Some(character) = characters.next() {
        let is_in_class = brackets.depth > 0;
        brackets.consume_character(if Some(character) == escape { '\\' } else { character });
        match character {
            _ if Some(character) == escape => match characters.next() {
                Some('"') if !is_in_class => result.push_str(separators.next().ok_or_else(|| {
                    let message = "a SIMILAR TO pattern cannot have more than two escape-double-quote separators";
                    SqlError::new(SqlState::INVALID_USE_OF_ESCAPE_CHARACTER, message)
                })?),
                escaped => result.extend(escaped.into_iter().flat_map(|next| ['\\', next])),
            },
            '\\' => result.push_str("\\\\"),
            _ if is_in_class => result.push(character),
            '%' => result.push_str(".*"),
            '_' => result.push('.'),
            '(' => result.push_str("(?:"),
            '.' | '^' | '$' => result.extend(['\\', character]),
            _ => result.push(character),
        }
    }
    call.store_text(&(result + ")$"))
}

fn match_regex(call: &Call<'_, '_>, flags: &str) -> SqlResult<bool> {
    Ok(Regex::compile_non_global(call.get_text(1)?, flags)?.is_match(call.get_padded_text(0)?))
}

fn find_first_match<'a>(call: &Call<'a, '_>) -> SqlResult<Option<Match<'a>>> {
    Ok(Regex::compile_non_global(call.get_text(1)?, call.get_text_or(2, ""))?.find_match(call.get_text(0)?, 0))
}

fn extract_first_capture<'a>(call: &Call<'a, '_>) -> SqlResult<Datum<'a>> {
    Ok(find_first_match(call)?.and_then(|found| found.list_captures().next()).into())
}

fn store_first_match<'a>(call: &Call<'a, '_>) -> SqlResult<Datum<'a>> {
    find_first_match(call)?.map_or(Ok(Datum::Null), |found| build_array(found.list_captures(), call.arena))
}

fn replace_matches<'a>(call: &Call<'a, '_>) -> SqlResult<Datum<'a>> {
    let (text, replacement) = (call.get_text(0)?, call.get_text(2)?);
    let (mut result, mut copied_length) = (String::new(), 0);
    for Match { range, groups } in
        Regex::compile(call.get_text(1)?, call.get_text_or(3, ""))?.list_selected_matches(text)
    {
        result.push_str(&text[copied_length..range.start]);
        copied_length = range.end;
        let mut characters = list_charged_characters(replacement);
        while let Some(character) = characters.next() {
            match (character == '\\').then(|| characters.next()).flatten() {
                Some('&') => result.push_str(&text[range.clone()]),
                Some(digit @ '1'..='9') => result.extend(groups.get(digit as usize - '0' as usize).copied().flatten()),
                Some('\\') | None => result.push(character),
                Some(other) => result.extend([character, other]),
            }
            check_value_size(result.len())?;
        }
    }
    call.store_text(&(result + &text[copied_length..]))
}

/// Splits the first argument at the matches of the second. Empty matches at either end or directly
/// after another match do not split. The parts are not collected, because a list of them can be 24 times as large as the text.
pub(crate) fn split_by_regex<'a, T>(
    call: &Call<'a, '_>,
    consume_parts: impl FnOnce(&mut dyn Iterator<Item = Datum<'a>>) -> SqlResult<T>,
) -> SqlResult<T> {
    let (text, regex) = (call.get_text(0)?, Regex::compile_non_global(call.get_text(1)?, call.get_text_or(2, ""))?);
    let mut start = 0;
    let separators = regex.list_matches(text).map(|found| Some(found.range)).chain([None]);
    consume_parts(&mut separators.filter_map(|separator| match separator {
        Some(range) if range.end <= start || range.start == text.len() => None,
        Some(range) => Some(Datum::Text(&text[std::mem::replace(&mut start, range.end)..range.start])),
        None => Some(Datum::Text(&text[start..])),
    }))
}

fn split_to_array<'a>(call: &Call<'a, '_>) -> SqlResult<Datum<'a>> {
    split_by_regex(call, |parts| build_array(parts, call.arena))
}
