//! The parser of patterns: options, alternatives, groups and quantifiers.

use std::sync::Arc;

use regex_syntax::hir::ClassUnicode;
use tidemark_repr::{SqlError, SqlResult};

use super::classes::{build_range, is_space};
use super::escapes::Escape;
use super::nfa::{Direction, MAX_STATE_COUNT};
use super::{report_excessive_size, report_invalid_parameter, report_invalid_pattern};

/// Bounds the recursion over a pattern.
const MAX_GROUP_DEPTH: usize = 100;
/// PostgreSQL's limit for the numbers in `{m,n}`.
const MAX_REPETITION_COUNT: u32 = 255;

/// A parsed pattern. The options have been applied.
pub(super) enum Ast {
    Class(Arc<ClassUnicode>),
    Assertion(Assertion),
    Lookaround { direction: Direction, is_negated: bool, body: Box<Ast> },
    Capture { index: usize, body: Box<Ast> },
    Sequence(Vec<(Ast, Quantifier)>),
    Alternation(Vec<Ast>),
}

/// A condition on the characters around a position.
#[derive(Clone, Copy)]
pub(super) enum Assertion {
    TextStart,
    TextEnd,
    LineStart,
    LineEnd,
    WordStart,
    WordEnd,
    WordBoundary,
    NotWordBoundary,
}

/// Whether a subexpression prefers its longest or its shortest match.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Greediness {
    Greedy,
    Lazy,
}

#[derive(Clone, Copy)]
pub(super) struct Quantifier {
    pub min: u32,
    pub max: Option<u32>,
    /// `{m}` has none, and keeps that of its operand.
    pub greediness: Option<Greediness>,
}

#[derive(Default)]
pub(super) struct Options {
    pub ignores_case: bool,
    /// Whether `.` and `[^...]` do not match a line feed.
    pub excludes_newline: bool,
    /// Whether `^` and `$` match at a line feed.
    anchors_lines: bool,
    /// Whether whitespace and `#` comments are ignored.
    is_expanded: bool,
    is_literal: bool,
}

impl Options {
    /// Applies `flags`. `report_unknown` creates the error for a letter that is no flag.
    fn apply_flags(&mut self, flags: &str, report_unknown: fn(char) -> SqlError) -> SqlResult<()> {
        for flag in flags.chars() {
            match flag {
                'i' | 'c' => self.ignores_case = flag == 'i',
                'n' | 'm' | 'p' | 'w' | 's' => {
                    self.excludes_newline = matches!(flag, 'n' | 'm' | 'p');
                    self.anchors_lines = matches!(flag, 'n' | 'm' | 'w');
                }
                'x' | 't' => self.is_expanded = flag == 'x',
                'q' => self.is_literal = true,
                'b' | 'e' => return Err(SqlError::unsupported(format_args!("regular expression option \"{flag}\""))),
                _ => return Err(report_unknown(flag)),
            }
        }
        Ok(())
    }
}

/// Returns the syntax tree of `pattern` and the number of its capture groups.
pub(super) fn parse_pattern(pattern: &str, flags: &str) -> SqlResult<(Ast, usize)> {
    let mut parser = Parser { rest: pattern, ..Parser::default() };
    parser.options.apply_flags(&flags.replace('g', ""), |flag| {
        report_invalid_parameter(format!("invalid regular expression option: \"{flag}\""))
    })?;
    parser.parse_prefixes()?;
    let ast = parser.parse_alternation(Nesting::default())?;
    if parser.rest.is_empty() { Ok((ast, parser.group_count)) } else { Err(report_unbalanced_parentheses()) }
}

fn report_unbalanced_parentheses() -> SqlError {
    report_invalid_pattern("parentheses () not balanced")
}

/// The parentheses around the position of the parser.
#[derive(Clone, Copy, Default)]
struct Nesting {
    depth: usize,
    is_in_lookaround: bool,
}

#[derive(Default)]
pub(super) struct Parser<'a> {
    pub rest: &'a str,
    pub options: Options,
    pub group_count: usize,
    /// The number of atoms and of ranges in bracket expressions so far.
    size: usize,
}

impl<'a> Parser<'a> {
    pub fn consume_prefix(&mut self, prefix: &str) -> bool {
        let rest = self.rest.strip_prefix(prefix);
        self.rest = rest.unwrap_or(self.rest);
        rest.is_some()
    }

    pub fn consume_character(&mut self) -> Option<char> {
        let character = self.rest.chars().next()?;
        self.rest = &self.rest[character.len_utf8()..];
        Some(character)
    }

    /// Consumes the text through `terminator`, and returns it without that.
    pub fn consume_through(&mut self, terminator: &str) -> Option<&'a str> {
        let (consumed, rest) = self.rest.split_once(terminator)?;
        self.rest = rest;
        Some(consumed)
    }

    /// Counts `item_count` parts of the syntax tree, which has the same bound as its automaton.
    pub fn add_size(&mut self, item_count: usize) -> SqlResult<()> {
        self.size += item_count;
        if self.size > MAX_STATE_COUNT { Err(report_excessive_size()) } else { Ok(()) }
    }

    /// Parses `***=`, `***:` and embedded options such as `(?i)`.
    fn parse_prefixes(&mut self) -> SqlResult<()> {
        if self.options.is_literal {
            return Ok(());
        }
        self.options.is_literal = self.consume_prefix("***=");
        if self.options.is_literal {
            return Ok(());
        }
        self.consume_prefix("***:");
        if self.rest.strip_prefix("(?").is_some_and(|flags| flags.starts_with(char::is_alphabetic)) {
            let prefix = self.consume_through(")").ok_or_else(report_unbalanced_parentheses)?;
            self.options.apply_flags(&prefix[2..], |_| report_invalid_pattern("invalid embedded option"))?;
        }
        Ok(())
    }

    /// Skips comments, and whitespace in the expanded syntax.
    fn skip_ignored_text(&mut self) {
        while let Some(next) = self.rest.chars().next().filter(|_| !self.options.is_literal) {
            let terminator = match next {
                '(' if self.rest.starts_with("(?#") => ')',
                '#' if self.options.is_expanded => '\n',
                _ if self.options.is_expanded && is_space(next) => next,
                _ => return,
            };
            self.rest = self.rest.split_once(terminator).map_or("", |(_, rest)| rest);
        }
    }

    fn parse_alternation(&mut self, nesting: Nesting) -> SqlResult<Ast> {
        let mut branches = vec![self.parse_sequence(nesting)?];
        while self.consume_prefix("|") {
            self.add_size(1)?;
            branches.push(self.parse_sequence(nesting)?);
        }
        Ok(if branches.len() == 1 { branches.swap_remove(0) } else { Ast::Alternation(branches) })
    }

    fn parse_sequence(&mut self, nesting: Nesting) -> SqlResult<Ast> {
        let mut pieces = Vec::new();
        loop {
            self.skip_ignored_text();
            if !self.options.is_literal && self.rest.starts_with(['|', ')']) {
                break;
            }
            let Some(first) = self.consume_character() else { break };
            self.add_size(1)?;
            let atom = self.parse_atom(first, nesting)?;
            let is_constraint = matches!(atom, Ast::Assertion(_) | Ast::Lookaround { .. });
            let quantifier = if is_constraint || self.options.is_literal { None } else { self.parse_quantifier()? };
            pieces.push((atom, quantifier.unwrap_or(Quantifier { min: 1, max: Some(1), greediness: None })));
        }
        Ok(Ast::Sequence(pieces))
    }

    /// Parses the atom that starts with the consumed character `first`.
    fn parse_atom(&mut self, first: char, nesting: Nesting) -> SqlResult<Ast> {
        let Options { ignores_case, anchors_lines, is_literal, .. } = self.options;
        let build_literal = |character| Ast::Class(build_range(character, character, ignores_case).into());
        Ok(match first {
            _ if is_literal => build_literal(first),
            '(' => self.parse_group(nesting)?,
            '^' => Ast::Assertion(if anchors_lines { Assertion::LineStart } else { Assertion::TextStart }),
            '$' => Ast::Assertion(if anchors_lines { Assertion::LineEnd } else { Assertion::TextEnd }),
            '.' => Ast::Class(self.negate_class(ClassUnicode::empty()).into()),
            '[' => self.parse_bracket_expression()?,
            '\\' => match self.parse_escape()? {
                Escape::Character(character) => build_literal(character),
                Escape::Class(class) => Ast::Class(class),
                Escape::Assertion(assertion) => Ast::Assertion(assertion),
            },
            _ if self.starts_quantifier(first, self.rest) => {
                return Err(report_invalid_pattern("quantifier operand invalid"));
            }
            _ => build_literal(first),
        })
    }

    fn parse_group(&mut self, outer: Nesting) -> SqlResult<Ast> {
        if outer.depth == MAX_GROUP_DEPTH {
            return Err(report_excessive_size());
        }
        let marker =
            ["?:", "?=", "?!", "?<=", "?<!"].into_iter().find(|marker| self.rest.starts_with(marker)).unwrap_or("");
        self.consume_prefix(marker);
        let is_lookaround = marker.ends_with(['=', '!']);
        // Each level would multiply the time of a search by the length of the text.
        if is_lookaround && outer.is_in_lookaround {
            return Err(SqlError::unsupported("nested lookaround in a regular expression"));
        }
        let is_capturing = marker.is_empty() && !outer.is_in_lookaround;
        self.group_count += usize::from(is_capturing);
        let index = self.group_count;
        let nesting = Nesting { depth: outer.depth + 1, is_in_lookaround: outer.is_in_lookaround || is_lookaround };
        let body = Box::new(self.parse_alternation(nesting)?);
        self.rest = self.rest.strip_prefix(')').ok_or_else(report_unbalanced_parentheses)?;
        Ok(if is_lookaround {
            let direction = if marker.contains('<') { Direction::Backward } else { Direction::Forward };
            Ast::Lookaround { direction, is_negated: marker.ends_with('!'), body }
        } else if is_capturing {
            Ast::Capture { index, body }
        } else {
            *body
        })
    }

    /// A `{` is an ordinary character unless a digit follows in `rest`.
    fn starts_quantifier(&self, first: char, rest: &str) -> bool {
        let mut following = rest.chars().skip_while(|next| self.options.is_expanded && is_space(*next));
        matches!(first, '*' | '+' | '?') || first == '{' && following.next().is_some_and(|next| next.is_ascii_digit())
    }

    fn parse_quantifier(&mut self) -> SqlResult<Option<Quantifier>> {
        self.skip_ignored_text();
        let mut characters = self.rest.chars();
        let Some(symbol) = characters.next().filter(|first| self.starts_quantifier(*first, characters.as_str())) else {
            return Ok(None);
        };
        self.rest = characters.as_str();
        let (min, max, is_range) = match symbol {
            '*' => (0, None, true),
            '+' => (1, None, true),
            '?' => (0, Some(1), true),
            _ => self.parse_bounds().ok_or_else(|| report_invalid_pattern("invalid repetition count(s)"))?,
        };
        let is_lazy = self.consume_prefix("?");
        let greediness = is_range.then_some(if is_lazy { Greediness::Lazy } else { Greediness::Greedy });
        Ok(Some(Quantifier { min, max, greediness }))
    }

    /// Parses the rest of `{m}`, `{m,}` or `{m,n}`, and returns the bounds and whether there is a comma.
    fn parse_bounds(&mut self) -> Option<(u32, Option<u32>, bool)> {
        let mut bounds = self.consume_through("}")?.to_owned();
        bounds.retain(|character| !(self.options.is_expanded && is_space(character)));
        let parse_count = |digits: &str| {
            digits.parse().ok().filter(|count| *count <= MAX_REPETITION_COUNT && !digits.starts_with('+'))
        };
        let (low, high) = bounds.split_once(',').unwrap_or((&bounds, &bounds));
        let (min, max) = (parse_count(low)?, if high.is_empty() { None } else { Some(parse_count(high)?) });
        max.is_none_or(|max| min <= max).then_some((min, max, bounds.contains(',')))
    }
}
