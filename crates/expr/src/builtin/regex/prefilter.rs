//! A fast search for the start of a match, with the literal searches and lazy DFAs of `regex-automata`.
//!
//! It ignores lookaround and word constraints, so it matches a superset of what the pattern matches.
//!
//! It gives the whole answer for a flat pattern: one without alternatives whose quantifiers apply to single characters
//! and have the same greediness. For two matches of such a pattern from one start, the later of each pair of
//! corresponding boundaries forms a match too, and so does the earlier. One match is therefore the longest (or the
//! shortest) at every boundary, and the rules of both Perl and PostgreSQL select it.

use regex_automata::{Input, meta};
use regex_syntax::hir::{Capture, Class, Hir, Look, Repetition};

use super::Match;
use super::syntax::{Assertion, Ast, Greediness};

/// Bounds the memory of each cached pattern.
const MAX_COMPILED_BYTES: usize = 2 << 20;

pub(super) struct Prefilter {
    regex: meta::Regex,
    /// Whether it ignores nothing.
    pub is_exact: bool,
    /// Whether the pattern has no alternatives and no quantified groups.
    pub is_flat: bool,
}

impl Prefilter {
    /// Returns `None` if the automaton, which reads bytes, would be too large.
    pub fn build(ast: &Ast) -> Option<Self> {
        let mut translator = Translator { is_exact: true, is_flat: true, remaining_bytes: MAX_COMPILED_BYTES };
        let hir = translator.translate_ast(ast)?;
        let config = meta::Config::new().nfa_size_limit(Some(MAX_COMPILED_BYTES));
        let regex = meta::Builder::new().configure(config).build_from_hir(&hir).ok()?;
        Some(Self { regex, is_exact: translator.is_exact, is_flat: translator.is_flat })
    }

    pub fn is_match(&self, text: &str) -> bool {
        self.regex.is_match(text)
    }

    /// Returns the first match from `start` on by Perl's rules.
    pub fn find_match<'a>(&self, text: &'a str, start: usize) -> Option<Match<'a>> {
        let mut captures = self.regex.create_captures();
        self.regex.search_captures(&Input::new(text).range(start..), &mut captures);
        let range = captures.get_match()?.range();
        Some(Match { range, groups: captures.iter().map(|span| text.get(span?.range())).collect() })
    }

    /// Returns the first position from `start` on at which a match can start.
    pub fn find_start(&self, text: &str, start: usize) -> Option<usize> {
        Some(self.regex.find(Input::new(text).range(start..))?.start())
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
