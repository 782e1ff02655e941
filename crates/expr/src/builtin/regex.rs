//! Regular expressions with PostgreSQL's syntax and its leftmost-longest matches.
//!
//! They run on finite automata, so back references and lookaround are refused.

use std::cell::RefCell;
use std::collections::HashMap;
use std::ops::Range;
use std::rc::Rc;

use regex_automata::util::syntax;
use regex_automata::{Anchored, Input, MatchKind, meta};
use tidemark_repr::{Datum, SqlError, SqlResult, SqlState};

use super::report_invalid_parameter;

const MAX_CACHED_PATTERNS: usize = 128;
const MAX_COMPILED_BYTES: usize = 2 << 20;

/// A compiled regular expression.
pub(crate) struct Regex {
    leftmost: meta::Regex,
    /// Finds the longest match at a given start. A pattern with a lazy quantifier has none.
    longest: Option<meta::Regex>,
    is_global: bool,
}

/// One match.
pub(crate) struct Match<'a> {
    pub range: Range<usize>,
    /// The whole match, and then each capture group.
    pub groups: Vec<Option<&'a str>>,
}

impl<'a> Match<'a> {
    /// Lists the capture groups, or the whole match if the pattern has none.
    pub fn list_captures(&self) -> impl Iterator<Item = Datum<'a>> {
        self.groups.iter().skip(usize::from(self.groups.len() > 1)).map(|group| (*group).into())
    }
}

/// A pattern's compilations by their flags.
type Compilations = Vec<(String, Rc<Regex>)>;

thread_local! {
    static CACHE: RefCell<HashMap<String, Compilations>> = RefCell::default();
}

impl Regex {
    /// Returns the compiled `pattern` from this thread's cache.
    pub fn compile(pattern: &str, flags: &str) -> SqlResult<Rc<Self>> {
        CACHE.with_borrow_mut(|cache| {
            if let Some((_, regex)) = cache.get(pattern).into_iter().flatten().find(|entry| entry.0 == flags) {
                return Ok(regex.clone());
            }
            let regex = Rc::new(Self::build(pattern, flags)?);
            if cache.values().map(Vec::len).sum::<usize>() >= MAX_CACHED_PATTERNS {
                cache.clear();
            }
            cache.entry(pattern.to_owned()).or_default().push((flags.to_owned(), regex.clone()));
            Ok(regex)
        })
    }

    /// Compiles `pattern` for a function that refuses the flag `g`.
    pub fn compile_non_global(pattern: &str, flags: &str) -> SqlResult<Rc<Self>> {
        if flags.contains('g') {
            return Err(report_invalid_parameter("this function does not support the \"global\" option"));
        }
        Self::compile(pattern, flags)
    }

    fn build(pattern: &str, flags: &str) -> SqlResult<Self> {
        let mut options = syntax::Config::new().dot_matches_new_line(true);
        for flag in flags.chars() {
            options = match flag {
                'i' | 'c' => options.case_insensitive(flag == 'i'),
                'n' | 'm' | 'p' | 'w' | 's' => {
                    options.multi_line(matches!(flag, 'n' | 'm' | 'w')).dot_matches_new_line(matches!(flag, 's' | 'w'))
                }
                'x' | 't' => options.ignore_whitespace(flag == 'x'),
                'g' | 'q' => options,
                _ => return Err(report_invalid_parameter(format!("invalid regular expression option: \"{flag}\""))),
            };
        }
        let (translated, is_lazy) = match flags.contains('q') {
            true => (pattern.chars().map(|literal| format!("\\x{{{:x}}}", u32::from(literal))).collect(), false),
            false => translate_pattern(pattern),
        };
        let build = |kind| {
            let config = meta::Config::new().match_kind(kind).nfa_size_limit(Some(MAX_COMPILED_BYTES));
            meta::Builder::new()
                .configure(config)
                .syntax(options)
                .build(&translated)
                .map_err(|error| report_build_error(&error))
        };
        Ok(Self {
            leftmost: build(MatchKind::LeftmostFirst)?,
            longest: (!is_lazy).then(|| build(MatchKind::All)).transpose()?,
            is_global: flags.contains('g'),
        })
    }

    pub fn is_match(&self, text: &str) -> bool {
        self.leftmost.is_match(text)
    }

    /// Returns the first match that starts at or after the byte index `start`.
    pub fn find_match<'a>(&self, text: &'a str, start: usize) -> Option<Match<'a>> {
        let start = self.leftmost.find(Input::new(text).range(start..))?.start();
        let regex = self.longest.as_ref().unwrap_or(&self.leftmost);
        let mut captures = regex.create_captures();
        regex.search_captures(&Input::new(text).range(start..).anchored(Anchored::Yes), &mut captures);
        let groups = captures.iter().map(|span| text.get(span?.range())).collect();
        Some(Match { range: captures.get_match()?.range(), groups })
    }

    /// Lists all matches, including an empty one directly after another.
    pub fn list_matches<'a>(&self, text: &'a str) -> impl Iterator<Item = Match<'a>> {
        std::iter::successors(self.find_match(text, 0), move |Match { range, .. }| {
            let skipped_length = if range.is_empty() { text[range.end..].chars().next()?.len_utf8() } else { 0 };
            self.find_match(text, range.end + skipped_length)
        })
    }

    /// Lists the first match, or all of them with the flag `g`.
    pub fn list_selected_matches<'a>(&self, text: &'a str) -> impl Iterator<Item = Match<'a>> {
        self.list_matches(text).take(if self.is_global { usize::MAX } else { 1 })
    }
}

fn report_build_error(error: &meta::BuildError) -> SqlError {
    let description = error.syntax_error().map_or("the pattern is too complex".to_owned(), ToString::to_string);
    let cause = description.lines().last().unwrap_or("").trim_start_matches("error: ");
    let is_unsupported = cause.contains("not supported");
    let state = if is_unsupported { SqlState::FEATURE_NOT_SUPPORTED } else { SqlState::INVALID_REGULAR_EXPRESSION };
    SqlError::new(state, format!("invalid regular expression: {cause}"))
}

/// Translates a class such as `:alpha:` so that it includes characters beyond ASCII.
fn translate_class(name: &str) -> String {
    match name {
        ":alpha:" => r"\p{Alphabetic}".to_owned(),
        ":alnum:" => r"\p{Alphabetic}0-9".to_owned(),
        ":upper:" => r"\p{Uppercase}".to_owned(),
        ":lower:" => r"\p{Lowercase}".to_owned(),
        ":space:" => r"\s".to_owned(),
        ":word:" => r"\w".to_owned(),
        _ => format!("[{name}]"),
    }
}

/// Translates the parts of PostgreSQL's syntax that the automata library spells differently, and
/// returns whether the pattern has a lazy quantifier.
fn translate_pattern(pattern: &str) -> (String, bool) {
    let mut is_lazy = false;
    let (mut result, mut characters) = (String::new(), pattern.chars());
    // The length of `result` at the first member of the open bracket expression.
    let mut class_start = None;
    while let Some(character) = characters.next() {
        let rest = characters.as_str();
        match (character, class_start) {
            ('\\', _) => match characters.next() {
                Some('d') => result.push_str("[0-9]"),
                Some('D') => result.push_str("[^0-9]"),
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
                result += &translate_class(&characters.by_ref().take_while(|next| *next != ']').collect::<String>());
            }
            (']', Some(start)) if start < result.len() => {
                result.push(']');
                class_start = None;
            }
            ('[' | ']' | '&' | '~', Some(_)) => result.extend(['\\', character]),
            ('{', None) if !rest.starts_with(|next: char| next.is_ascii_digit()) => result.push_str("\\{"),
            _ => {
                is_lazy |= class_start.is_none() && "*+?}".contains(character) && rest.starts_with('?');
                result.push(character);
            }
        }
    }
    (result, is_lazy)
}
