//! A fast search for the start of a match, with the literal searches and lazy DFAs of `regex-automata`.
//!
//! It ignores lookaround and word constraints, so it matches a superset of what the pattern matches.
//!
//! It gives the whole answer for a flat pattern: one without alternatives whose quantifiers apply to single characters
//! and have the same greediness. For two matches of such a pattern from one start, the later of each pair of
//! corresponding boundaries forms a match too, and so does the earlier. One match is therefore the longest (or the
//! shortest) at every boundary, and the rules of both Perl and PostgreSQL select it.
//!
//! The library's searches cannot be suspended, and in the worst case take the length of the text times the size of the
//! pattern. Where that product is large, only its lazy DFA runs, which gives up once its cache is full. The search is then
//! left to [`Nfa`].

use std::cell::{OnceCell, RefCell};

use regex_automata::hybrid::{self, dfa::DFA};
use regex_automata::nfa::thompson::{self, WhichCaptures};
use regex_automata::{Input, MatchError, MatchKind, meta};
use regex_syntax::hir::{Capture, Class, Hir, Look, Repetition};
use tidemark_repr::work::{QUOTA, Work, charge_rows, charge_work};

use super::nfa::Nfa;
use super::syntax::{Assertion, Ast, Greediness};
use super::{Match, measure_search};
use crate::cost::charge_bytes;

/// Bounds the memory of each cached pattern.
const MAX_COMPILED_BYTES: usize = 2 << 20;

/// The largest product of bytes and states for a search with all engines. In the worst case that takes a few quotas.
const MAX_SHORT_SEARCH_STEP_COUNT: usize = 1 << 19;
/// Most searches take far less than their worst case, so this many of its steps count as one unit of work.
const STEPS_PER_WORK: usize = 8;
/// The work of filling the cache of a lazy DFA.
const FULL_CACHE_WORK: Work = 10 * QUOTA;

/// The library has not decided a search.
pub(super) struct Undecided;

/// The engine for long searches.
struct LazyDfa {
    regex: hybrid::regex::Regex,
    cache: RefCell<hybrid::regex::Cache>,
}

impl LazyDfa {
    fn build(hir: &Hir) -> Option<Self> {
        let build_dfa = |is_reverse, match_kind| {
            let config = thompson::Config::new().reverse(is_reverse).which_captures(WhichCaptures::None);
            let nfa = thompson::Compiler::new().configure(config).build_from_hir(hir).ok()?;
            let config = DFA::config().match_kind(match_kind).minimum_cache_clear_count(Some(0));
            DFA::builder().configure(config).build_from_nfa(nfa).ok()
        };
        let (forward, reverse) = (build_dfa(false, MatchKind::LeftmostFirst)?, build_dfa(true, MatchKind::All)?);
        let regex = hybrid::regex::Builder::new().build_from_dfas(forward, reverse);
        Some(Self { cache: RefCell::new(regex.create_cache()), regex })
    }

    /// Returns the start of the leftmost match in `input`.
    fn find_start(&self, input: &Input<'_>) -> Result<Option<usize>, MatchError> {
        let mut cache = self.cache.borrow_mut();
        let searched_before = cache.forward().search_total_len();
        let result = measure_search(|| self.regex.try_search(&mut cache, input));
        let searched_bytes = cache.forward().search_total_len() - searched_before;
        if result.is_err() {
            cache.reset(&self.regex);
        }
        drop(cache);
        charge_bytes(searched_bytes);
        result.map(|found| found.map(|found| found.start())).inspect_err(|_| charge_work(FULL_CACHE_WORK))
    }
}

pub(super) struct Prefilter {
    regex: meta::Regex,
    hir: Hir,
    lazy_dfa: OnceCell<Option<LazyDfa>>,
    state_count: usize,
    /// Whether it ignores nothing.
    pub is_exact: bool,
    /// Whether the pattern has no alternatives and no quantified groups.
    pub is_flat: bool,
}

impl Prefilter {
    /// Returns `None` if the automaton, which reads bytes, would be too large.
    pub fn build(ast: &Ast, nfa: &Nfa) -> Option<Self> {
        charge_rows(nfa.count_ranges());
        let mut translator = Translator { is_exact: true, is_flat: true, remaining_bytes: MAX_COMPILED_BYTES };
        let hir = translator.translate_ast(ast)?;
        let config = meta::Config::new().nfa_size_limit(Some(MAX_COMPILED_BYTES));
        let regex = meta::Builder::new().configure(config).build_from_hir(&hir).ok()?;
        Some(Self {
            regex,
            hir,
            lazy_dfa: OnceCell::new(),
            state_count: nfa.get_state_count(),
            is_exact: translator.is_exact,
            is_flat: translator.is_flat,
        })
    }

    /// Returns whether all engines may search `byte_count` bytes.
    pub fn is_short_search(&self, byte_count: usize) -> bool {
        byte_count * self.state_count <= MAX_SHORT_SEARCH_STEP_COUNT
    }

    fn charge_short_search(&self, byte_count: usize) {
        charge_work((byte_count * self.state_count / STEPS_PER_WORK) as Work);
    }

    fn run_long_search(&self, input: &Input<'_>) -> Result<Option<usize>, Undecided> {
        let lazy_dfa =
            self.lazy_dfa.get_or_init(|| measure_search(|| LazyDfa::build(&self.hir))).as_ref().ok_or(Undecided)?;
        lazy_dfa.find_start(input).map_err(|_| Undecided)
    }

    pub fn is_match(&self, text: &str) -> Result<bool, Undecided> {
        if !self.is_short_search(text.len()) {
            return self.run_long_search(&Input::new(text)).map(|start| start.is_some());
        }
        self.charge_short_search(text.len());
        Ok(measure_search(|| self.regex.is_match(text)))
    }

    /// Returns the first match from `start` on by Perl's rules. The search must be short.
    pub fn find_match<'a>(&self, text: &'a str, start: usize) -> Option<Match<'a>> {
        self.charge_short_search(text.len() - start);
        let mut captures = self.regex.create_captures();
        measure_search(|| self.regex.search_captures(&Input::new(text).range(start..), &mut captures));
        let range = captures.get_match()?.range();
        Some(Match { range, groups: captures.iter().map(|span| text.get(span?.range())).collect() })
    }

    /// Returns a position from `start` on before which no match starts, or `None` if there is no match.
    pub fn find_start(&self, text: &str, start: usize) -> Option<usize> {
        let input = Input::new(text).range(start..);
        if !self.is_short_search(text.len() - start) {
            return self.run_long_search(&input).unwrap_or(Some(start));
        }
        self.charge_short_search(text.len() - start);
        Some(measure_search(|| self.regex.find(input))?.start())
    }
}

struct Translator {
    is_exact: bool,
    is_flat: bool,
    /// Bounds the copies of classes, which the syntax tree shares.
    remaining_bytes: usize,
}

impl Translator {
    fn translate_ast(&mut self, ast: &Ast) -> Option<Hir> {
        Some(match ast {
            Ast::Class(class) => {
                self.remaining_bytes = self.remaining_bytes.checked_sub(size_of_val(class.ranges()))?;
                Hir::class(Class::Unicode((**class).clone()))
            }
            Ast::Assertion(Assertion::TextStart) => Hir::look(Look::Start),
            Ast::Assertion(Assertion::TextEnd) => Hir::look(Look::End),
            Ast::Assertion(Assertion::LineStart) => Hir::look(Look::StartLF),
            Ast::Assertion(Assertion::LineEnd) => Hir::look(Look::EndLF),
            Ast::Assertion(_) | Ast::Lookaround { .. } => {
                self.is_exact = false;
                Hir::empty()
            }
            Ast::Capture { index, body } => {
                Hir::capture(Capture { index: *index as u32, name: None, sub: Box::new(self.translate_ast(body)?) })
            }
            Ast::Alternation(branches) => {
                self.is_flat = false;
                Hir::alternation(branches.iter().map(|branch| self.translate_ast(branch)).collect::<Option<_>>()?)
            }
            Ast::Sequence(pieces) => {
                let pieces = pieces.iter().map(|(atom, quantifier)| {
                    self.is_flat &= matches!(atom, Ast::Class(_)) || (quantifier.min, quantifier.max) == (1, Some(1));
                    let greedy = quantifier.greediness != Some(Greediness::Lazy);
                    let sub = Box::new(self.translate_ast(atom)?);
                    Some(Hir::repetition(Repetition { min: quantifier.min, max: quantifier.max, greedy, sub }))
                });
                Hir::concat(pieces.collect::<Option<_>>()?)
            }
        })
    }
}
