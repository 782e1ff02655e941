//! PostgreSQL's regular expressions ("POSIX Regular Expressions" in its manual), except for back references.
//!
//! Their semantics differ from those of Perl and of the available libraries. A pattern as a whole is greedy or not,
//! which selects the longest or the shortest match at the leftmost position. Only then is that match divided among
//! the capture groups. `regex-automata` therefore only finds where a match can start, except for simple patterns.

mod captures;
mod classes;
mod compile;
mod escapes;
mod nfa;
mod prefilter;
mod syntax;

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::ops::Range;
use std::rc::Rc;

use tidemark_repr::memory::{check_growth, measure_retained_bytes};
use tidemark_repr::work::charge_rows;
use tidemark_repr::{Datum, SqlError, SqlResult, SqlState};

use super::report_invalid_parameter;
pub(super) use classes::is_word_character;
use compile::Node;
use nfa::Nfa;
use prefilter::Prefilter;

const MAX_CACHED_PATTERNS: usize = 128;
/// Bounds the estimated size of one thread's cache. It holds all of [`MAX_CACHED_PATTERNS`] patterns of ordinary size.
const MAX_CACHED_BYTES: usize = 16 << 20;
/// Bounds what searches add to that. A lower or a common bound would evict the patterns of one row for each other.
const MAX_SEARCH_BYTES: usize = 16 << 20;
/// A pattern and flags above this are not cached. Only comments and white space make a valid pattern that long.
const MAX_CACHED_TEXT_BYTES: usize = 1 << 20;
/// The memory of one state and of one character range, in the automaton and in the engines of the prefilter together.
const STATE_BYTES: usize = 256;
const RANGE_BYTES: usize = 64;

/// A compiled regular expression.
pub(crate) struct Regex {
    nfa: Nfa,
    root: Node,
    /// It is absent if it would be too large.
    prefilter: Option<Prefilter>,
    group_count: usize,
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

/// The compiled patterns of one thread. It is cleared when it is full.
#[derive(Default)]
struct Cache {
    patterns: HashMap<String, Compilations>,
    compilation_count: usize,
    estimated_bytes: usize,
}

impl Cache {
    fn exceeds_capacity(&self, added_bytes: usize) -> bool {
        self.estimated_bytes + added_bytes > MAX_CACHED_BYTES || SEARCH_BYTES.get() > MAX_SEARCH_BYTES
    }

    fn clear_patterns(&mut self) {
        *self = Self::default();
        SEARCH_BYTES.set(0);
    }

    fn find_regex(&mut self, pattern: &str, flags: &str) -> Option<Rc<Regex>> {
        if self.compilation_count > 1 && SEARCH_BYTES.get() > MAX_SEARCH_BYTES {
            self.clear_patterns();
        }
        Some(self.patterns.get(pattern)?.iter().find(|entry| entry.0 == flags)?.1.clone())
    }

    fn insert_regex(&mut self, pattern: &str, flags: &str, regex: &Rc<Regex>) {
        let text_bytes = pattern.len() + flags.len();
        if text_bytes > MAX_CACHED_TEXT_BYTES {
            return;
        }
        let byte_count = text_bytes + regex.estimate_retained_bytes();
        if self.compilation_count == MAX_CACHED_PATTERNS || self.exceeds_capacity(byte_count) {
            self.clear_patterns();
        }
        self.compilation_count += 1;
        self.estimated_bytes += byte_count;
        self.patterns.entry(pattern.to_owned()).or_default().push((flags.to_owned(), regex.clone()));
    }
}

thread_local! {
    static CACHE: RefCell<Cache> = RefCell::default();
    /// What searches have added to the lazy DFAs of the cached patterns.
    static SEARCH_BYTES: Cell<usize> = const { Cell::new(0) };
}

/// Runs a `search` of the library, and counts the memory that it keeps for later searches.
fn measure_search<T>(search: impl FnOnce() -> T) -> T {
    let (result, byte_count) = measure_retained_bytes(search);
    SEARCH_BYTES.set(SEARCH_BYTES.get().saturating_add(byte_count));
    result
}

/// Returns the memory of a pattern with the automaton `nfa` and a prefilter, before its first search.
fn estimate_bytes(nfa: &Nfa) -> usize {
    STATE_BYTES * nfa.get_state_count() + RANGE_BYTES * nfa.count_ranges()
}

impl Regex {
    /// Returns the compiled `pattern` from this thread's cache.
    pub fn compile(pattern: &str, flags: &str) -> SqlResult<Rc<Self>> {
        if let Some(regex) = CACHE.with_borrow_mut(|cache| cache.find_regex(pattern, flags)) {
            return Ok(regex);
        }
        // Building can be suspended, and simulated threads share the cache, so it is not borrowed meanwhile.
        let regex = Rc::new(Self::build(pattern, flags)?);
        CACHE.with_borrow_mut(|cache| cache.insert_regex(pattern, flags, &regex));
        Ok(regex)
    }

    /// Compiles `pattern` for a function that refuses the flag `g`.
    pub fn compile_non_global(pattern: &str, flags: &str) -> SqlResult<Rc<Self>> {
        if flags.contains('g') {
            return Err(report_invalid_parameter("this function does not support the \"global\" option"));
        }
        Self::compile(pattern, flags)
    }

    fn build(pattern: &str, flags: &str) -> SqlResult<Self> {
        charge_rows(pattern.len());
        let (ast, group_count) = syntax::parse_pattern(pattern, flags)?;
        let mut nfa = Nfa::default();
        let root = nfa.compile_detached(&ast)?;
        check_growth(estimate_bytes(&nfa));
        let prefilter = Prefilter::build(&ast, &nfa);
        Ok(Self { nfa, root, prefilter, group_count, is_global: flags.contains('g') })
    }

    /// Only the engines of a prefilter have a copy of a class for each repetition.
    fn estimate_retained_bytes(&self) -> usize {
        match self.prefilter {
            Some(_) => estimate_bytes(&self.nfa),
            // The vector of a class can have spare capacity.
            None => STATE_BYTES * self.nfa.get_state_count() + 4 * self.nfa.count_class_bytes(),
        }
    }

    pub fn is_match(&self, text: &str) -> bool {
        match &self.prefilter {
            Some(prefilter)
                if prefilter.is_exact
                    && let Ok(is_match) = prefilter.is_match(text) =>
            {
                is_match
            }
            _ => self.find_range(text, 0, true).is_some(),
        }
    }

    fn find_range(&self, text: &str, start: usize, is_shortest: bool) -> Option<Range<usize>> {
        let start = self.prefilter.as_ref().map_or(Some(start), |prefilter| prefilter.find_start(text, start))?;
        self.nfa.find_leftmost(self.root.fragment, text, start, is_shortest)
    }

    /// Returns the first match that starts at or after the byte index `start`.
    pub fn find_match<'a>(&self, text: &'a str, start: usize) -> Option<Match<'a>> {
        if let Some(prefilter) = &self.prefilter
            && prefilter.is_exact
            && prefilter.is_flat
            && prefilter.is_short_search(text.len() - start)
            && !self.root.attributes.is_mixed
        {
            return prefilter.find_match(text, start);
        }
        let range = self.find_range(text, start, self.root.is_lazy())?;
        let mut groups = vec![None; self.group_count + 1];
        groups[0] = Some(&text[range.clone()]);
        captures::assign_groups(&self.nfa, &self.root, text, range.clone(), &mut groups);
        Some(Match { range, groups })
    }

    /// Lists all matches, including an empty one directly after another.
    pub fn list_matches<'a>(&self, text: &'a str) -> impl Iterator<Item = Match<'a>> {
        std::iter::successors(self.find_match(text, 0), move |Match { range, .. }| {
            charge_rows(1);
            let skipped_length = if range.is_empty() { text[range.end..].chars().next()?.len_utf8() } else { 0 };
            self.find_match(text, range.end + skipped_length)
        })
    }

    /// Lists the first match, or all of them with the flag `g`.
    pub fn list_selected_matches<'a>(&self, text: &'a str) -> impl Iterator<Item = Match<'a>> {
        self.list_matches(text).take(if self.is_global { usize::MAX } else { 1 })
    }
}

fn report_invalid_pattern(cause: &str) -> SqlError {
    SqlError::new(SqlState::INVALID_REGULAR_EXPRESSION, format!("invalid regular expression: {cause}"))
}

fn report_excessive_size() -> SqlError {
    report_invalid_pattern("regular expression is too complex")
}

#[cfg(test)]
mod tests {
    use tidemark_repr::memory::{MemoryAccount, MemoryKind};
    use tidemark_repr::work::{QUOTA, try_within_quota};

    use super::*;

    /// Returns `length` of the letters `a` and `b`, in an order without a short period.
    fn build_text(length: u64) -> String {
        let select_letter =
            |index: u64| if (index * index).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 63 == 0 { 'a' } else { 'b' };
        (0..length).map(select_letter).collect()
    }

    /// The lazy DFA decides all patterns but the last, which has too many states.
    #[test]
    fn long_searches_find_the_same_matches_as_the_automaton_alone() {
        let text = format!("{0}é12-34{0}a{1}c", build_text(100_000), "b".repeat(20));
        for pattern in ["(\\d+)-(\\d)", "é1|é12", "\\d+?", "x", "^a|c$", "(?<=-)\\d", "a[ab]{20}c"] {
            let regex = Regex::build(pattern, "").unwrap();
            assert!(!regex.prefilter.as_ref().unwrap().is_short_search(text.len()) || pattern == "x");
            let reference = Regex { prefilter: None, ..Regex::build(pattern, "").unwrap() };
            let list_matches =
                |regex: &Regex| Vec::from_iter(regex.list_matches(&text).map(|found| (found.range, found.groups)));
            assert_eq!(list_matches(&regex), list_matches(&reference), "{pattern}");
            assert_eq!(regex.is_match(&text), pattern != "x", "{pattern}");
        }
    }

    #[test]
    fn the_cache_is_bounded_in_bytes() {
        let account = MemoryAccount::new(MemoryKind::Buffer);
        for index in 0..60 {
            let comment = "-".repeat(if index % 2 == 0 { 900_000 } else { 2_000_000 });
            let pattern = format!("{index}(?#{comment})");
            assert!(account.charge_allocations(|| Regex::compile(&pattern, "").unwrap().is_match(&pattern[..2])));
            assert!(account.get_bytes() < 20 << 20, "{} bytes after pattern {index}", account.get_bytes());
        }
        assert!(Rc::ptr_eq(&Regex::compile("a+", "").unwrap(), &Regex::compile("a+", "").unwrap()));
    }

    #[test]
    fn long_repetitions_of_a_large_class_do_not_evict_each_other() {
        let compile_patterns =
            || Vec::from_iter((1..=20).map(|min| Regex::compile(&format!("^\\w{{{min},255}}$"), "").unwrap()));
        let account = MemoryAccount::new(MemoryKind::Buffer);
        let regexes = account.charge_allocations(compile_patterns);
        assert!(regexes.iter().zip(compile_patterns()).all(|(first, second)| Rc::ptr_eq(first, &second)));
        let (actual_bytes, estimated_bytes) = (account.get_bytes(), CACHE.with_borrow(|cache| cache.estimated_bytes));
        assert!(
            0 < actual_bytes && actual_bytes <= estimated_bytes,
            "{actual_bytes} bytes, estimated {estimated_bytes}"
        );
    }

    #[test]
    fn the_lazy_dfas_of_cached_patterns_count_towards_its_bound() {
        let (account, text) = (MemoryAccount::new(MemoryKind::Buffer), build_text(30_000));
        for index in 0..60 {
            let pattern = format!("a[ab]{{14}}c{index}");
            assert!(!account.charge_allocations(|| Regex::compile(&pattern, "").unwrap().is_match(&text)));
            assert!(account.get_bytes() < 24 << 20, "{} bytes after pattern {index}", account.get_bytes());
        }
    }

    #[test]
    fn a_quota_ends_a_search_that_the_library_gives_up() {
        let (regex, text) = (Regex::build("a([ab]{200}){20}c", "").unwrap(), build_text(10_000_000));
        assert_eq!(try_within_quota(20 * QUOTA, || regex.is_match(&text)), None);
    }
}
