//! `LIKE`, `SIMILAR TO` and regular expressions.
//!
//! Regular expressions run on the `regex` crate, in time linear in the input. Back references and
//! lookaround are therefore refused.

use std::cell::RefCell;
use std::collections::HashMap;
use std::rc::Rc;

use regex::{Captures, Regex, RegexBuilder};
use tidemark_repr::{Arena, Datum, SqlError, SqlResult, SqlState};

use super::{Call, Definition, check_value_size, define, report_invalid_parameter};

const MAX_CACHED_PATTERNS: usize = 128;
const MAX_COMPILED_BYTES: usize = 2 << 20;

pub(super) const TABLE: &[Definition] = &[
    define("~~(text, text) -> bool", |call| Ok(match_like(call.get_text(0)?, call.get_text(1)?, false)?.into())),
    define("!~~(text, text) -> bool", |call| Ok((!match_like(call.get_text(0)?, call.get_text(1)?, false)?).into())),
    define("~~*(text, text) -> bool", |call| Ok(match_like(call.get_text(0)?, call.get_text(1)?, true)?.into())),
    define("!~~*(text, text) -> bool", |call| Ok((!match_like(call.get_text(0)?, call.get_text(1)?, true)?).into())),
    define("like_escape(text, text) -> text", convert_like_escape),
    define("similar_to_escape(text) -> text", convert_similar_pattern),
    define("similar_to_escape(text, text) -> text", convert_similar_pattern),
    define("~(text, text) -> bool", |call| Ok(match_regex(call, "")?.into())),
    define("!~(text, text) -> bool", |call| Ok((!match_regex(call, "")?).into())),
    define("~*(text, text) -> bool", |call| Ok(match_regex(call, "i")?.into())),
    define("!~*(text, text) -> bool", |call| Ok((!match_regex(call, "i")?).into())),
    define("regexp_like(text, text) -> bool", |call| Ok(match_regex(call, "")?.into())),
    define("regexp_like(text, text, text) -> bool", |call| Ok(match_regex(call, call.get_text(2)?)?.into())),
    define("regexp_count(text, text) -> int4", |call| {
        Ok(Datum::Int(compile_regex(call.get_text(1)?, "")?.find_iter(call.get_text(0)?).count() as i64))
    }),
    define("regexp_match(text, text) -> text[]", find_first_match),
    define("regexp_match(text, text, text) -> text[]", find_first_match),
    define("regexp_substr(text, text) -> text", |call| {
        Ok(compile_regex(call.get_text(1)?, "")?.find(call.get_text(0)?).map(|found| found.as_str()).into())
    }),
    define("substring(text, text) -> text", |call| {
        let captures = compile_regex(call.get_text(1)?, "")?.captures(call.get_text(0)?);
        Ok(captures.and_then(|captures| list_groups(&captures).next()).unwrap_or_default())
    }),
    define("regexp_replace(text, text, text) -> text", replace_matches),
    define("regexp_replace(text, text, text, text) -> text", replace_matches),
    define("regexp_split_to_array(text, text) -> text[]", split_to_array),
    define("regexp_split_to_array(text, text, text) -> text[]", split_to_array),
];

fn report_invalid_escape(message: &str) -> SqlError {
    SqlError::new(SqlState::INVALID_ESCAPE_SEQUENCE, message)
}

/// Matches without recursion: after a mismatch, only the last `%` needs to consume more input.
fn match_like(text: &str, pattern: &str, ignores_case: bool) -> SqlResult<bool> {
    let (mut text, mut pattern) = (text.chars(), pattern.chars());
    let mut retry = None;
    loop {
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
                    actual == expected || ignores_case && actual.to_lowercase().eq(expected.to_lowercase())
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

/// Rewrites a `SIMILAR TO` pattern as a regular expression.
fn convert_similar_pattern<'a>(call: &Call<'a, '_>) -> SqlResult<Datum<'a>> {
    let escape = get_escape_character(call)?;
    let (mut result, mut characters) = (String::from("^(?:"), call.get_text(0)?.chars());
    let mut is_in_class = false;
    while let Some(character) = characters.next() {
        is_in_class = (is_in_class || character == '[') && character != ']';
        match character {
            _ if Some(character) == escape => {
                result.extend(characters.next().into_iter().flat_map(|next| ['\\', next]))
            }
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

/// Translates the parts of PostgreSQL's syntax that the `regex` crate spells differently.
fn translate_regex(pattern: &str) -> String {
    let (mut result, mut characters) = (String::new(), pattern.chars());
    // The length of `result` at the first member of the open bracket expression.
    let mut class_start = None;
    while let Some(character) = characters.next() {
        let rest = characters.as_str();
        match (character, class_start) {
            ('\\', _) => match characters.next() {
                Some('y') => result.push_str("\\b"),
                Some('Y') => result.push_str("\\B"),
                Some('m') => result.push_str("\\b{start}"),
                Some('M') => result.push_str("\\b{end}"),
                Some('Z') => result.push_str("\\z"),
                Some('b') => result.push_str("\\x08"),
                Some(plain) if matches!(plain, '<' | '>') || !plain.is_ascii() => result.push(plain),
                next => result.extend(std::iter::once('\\').chain(next)),
            },
            ('[', None) => {
                result.push('[');
                result.extend(rest.starts_with('^').then(|| characters.next()).flatten());
                class_start = Some(result.len());
            }
            ('[', Some(_)) if rest.starts_with(':') => {
                result.extend(
                    std::iter::once('[').chain(characters.by_ref().take_while(|next| *next != ']')).chain([']']),
                );
            }
            (']', Some(start)) if start < result.len() => {
                result.push(']');
                class_start = None;
            }
            ('[' | ']' | '&' | '~', Some(_)) => result.extend(['\\', character]),
            ('{', None) if !rest.starts_with(|next: char| next.is_ascii_digit()) => result.push_str("\\{"),
            _ => result.push(character),
        }
    }
    result
}

/// A pattern's compilations by their flags.
type Compilations = Vec<(String, Rc<Regex>)>;

thread_local! {
    static REGEX_CACHE: RefCell<HashMap<String, Compilations>> = RefCell::default();
}

/// Returns the compiled `pattern` from this thread's cache. The flag `g` has no effect here.
pub(crate) fn compile_regex(pattern: &str, flags: &str) -> SqlResult<Rc<Regex>> {
    REGEX_CACHE.with_borrow_mut(|cache| {
        if let Some((_, regex)) = cache.get(pattern).into_iter().flatten().find(|entry| entry.0 == flags) {
            return Ok(regex.clone());
        }
        let regex = Rc::new(build_regex(pattern, flags)?);
        if cache.values().map(Vec::len).sum::<usize>() >= MAX_CACHED_PATTERNS {
            cache.clear();
        }
        cache.entry(pattern.to_owned()).or_default().push((flags.to_owned(), regex.clone()));
        Ok(regex)
    })
}

fn build_regex(pattern: &str, flags: &str) -> SqlResult<Regex> {
    let mut builder =
        RegexBuilder::new(&if flags.contains('q') { regex::escape(pattern) } else { translate_regex(pattern) });
    builder.dot_matches_new_line(true).size_limit(MAX_COMPILED_BYTES);
    for flag in flags.chars() {
        match flag {
            'i' | 'c' => builder.case_insensitive(flag == 'i'),
            'n' | 'm' | 'p' | 'w' | 's' => {
                builder.multi_line(matches!(flag, 'n' | 'm' | 'w')).dot_matches_new_line(matches!(flag, 's' | 'w'))
            }
            'x' | 't' => builder.ignore_whitespace(flag == 'x'),
            'g' | 'q' => continue,
            _ => return Err(report_invalid_parameter(format!("invalid regular expression option: \"{flag}\""))),
        };
    }
    builder.build().map_err(|error| {
        let description = error.to_string();
        let cause = description.lines().last().unwrap_or("").trim_start_matches("error: ");
        let is_unsupported = cause.contains("not supported");
        let state = if is_unsupported { SqlState::FEATURE_NOT_SUPPORTED } else { SqlState::INVALID_REGULAR_EXPRESSION };
        SqlError::new(state, format!("invalid regular expression: {cause}"))
    })
}

fn compile_without_global_flag(pattern: &str, flags: &str) -> SqlResult<Rc<Regex>> {
    if flags.contains('g') {
        return Err(report_invalid_parameter("this function does not support the \"global\" option"));
    }
    compile_regex(pattern, flags)
}

fn match_regex(call: &Call<'_, '_>, flags: &str) -> SqlResult<bool> {
    Ok(compile_without_global_flag(call.get_text(1)?, flags)?.is_match(call.get_text(0)?))
}

/// Lists the capture groups, or the whole match if the pattern has none.
fn list_groups<'a>(captures: &Captures<'a>) -> impl Iterator<Item = Datum<'a>> {
    captures.iter().skip(usize::from(captures.len() > 1)).map(|group| group.map(|group| group.as_str()).into())
}

pub(crate) fn store_groups<'a>(captures: &Captures<'_>, arena: &'a Arena) -> Datum<'a> {
    arena.store_array(list_groups(captures))
}

fn find_first_match<'a>(call: &Call<'a, '_>) -> SqlResult<Datum<'a>> {
    let captures = compile_without_global_flag(call.get_text(1)?, call.get_text_or(2, ""))?.captures(call.get_text(0)?);
    Ok(captures.map(|captures| store_groups(&captures, call.arena)).into())
}

/// Lists the first match, or all with the flag `g`. Unlike the iterators of the `regex` crate,
/// this reports an empty match directly after another match, as PostgreSQL does.
pub(crate) fn list_matches<'a>(
    text: &'a str,
    pattern: &str,
    flags: &str,
) -> SqlResult<impl Iterator<Item = Captures<'a>> + use<'a>> {
    let regex = compile_regex(pattern, flags)?;
    let mut start = Some(0);
    let matches = std::iter::from_fn(move || {
        let captures = regex.captures_at(text, start?)?;
        let whole = captures.get(0)?;
        start = match whole.is_empty() {
            true => text[whole.end()..].chars().next().map(|next| whole.end() + next.len_utf8()),
            false => Some(whole.end()),
        };
        Some(captures)
    });
    Ok(matches.take(if flags.contains('g') { usize::MAX } else { 1 }))
}

fn replace_matches<'a>(call: &Call<'a, '_>) -> SqlResult<Datum<'a>> {
    let (text, replacement) = (call.get_text(0)?, call.get_text(2)?);
    let (mut result, mut copied_length) = (String::new(), 0);
    for captures in list_matches(text, call.get_text(1)?, call.get_text_or(3, ""))? {
        let whole = captures.get_match();
        result.push_str(&text[copied_length..whole.start()]);
        copied_length = whole.end();
        let mut characters = replacement.chars();
        while let Some(character) = characters.next() {
            match (character == '\\').then(|| characters.next()).flatten() {
                Some('&') => result.push_str(whole.as_str()),
                Some(digit @ '1'..='9') => {
                    result.extend(captures.get(digit as usize - '0' as usize).map(|group| group.as_str()))
                }
                Some('\\') | None => result.push(character),
                Some(other) => result.extend([character, other]),
            }
            check_value_size(result.len())?;
        }
    }
    call.store_text(&(result + &text[copied_length..]))
}

/// Splits the first argument at the matches of the second. Empty matches at either end or directly
/// after another match do not split.
pub(crate) fn split_by_regex<'a>(call: &Call<'a, '_>) -> SqlResult<Vec<Datum<'a>>> {
    let text = call.get_text(0)?;
    let (mut parts, mut start) = (Vec::new(), 0);
    for found in compile_without_global_flag(call.get_text(1)?, call.get_text_or(2, ""))?.find_iter(text) {
        if found.end() > start && found.start() < text.len() {
            parts.push(Datum::Text(&text[start..found.start()]));
            start = found.end();
        }
    }
    parts.push(Datum::Text(&text[start..]));
    Ok(parts)
}

fn split_to_array<'a>(call: &Call<'a, '_>) -> SqlResult<Datum<'a>> {
    Ok(call.arena.store_array(split_by_regex(call)?))
}
