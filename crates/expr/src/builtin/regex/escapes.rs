//! The parser of escapes and bracket expressions.

use std::sync::Arc;

use regex_syntax::hir::ClassUnicode;
use tidemark_repr::{SqlError, SqlResult};

use super::classes::{build_range, find_named_class};
use super::report_invalid_pattern;
use super::syntax::{Assertion, Ast, Parser};

/// What an escape or a member of a bracket expression stands for.
pub(super) enum Escape {
    Character(char),
    Class(Arc<ClassUnicode>),
    Assertion(Assertion),
}

fn report_invalid_escape() -> SqlError {
    report_invalid_pattern("invalid escape \\ sequence")
}

fn report_unbalanced_brackets() -> SqlError {
    report_invalid_pattern("brackets [] not balanced")
}

fn report_invalid_range() -> SqlError {
    report_invalid_pattern("invalid character range")
}

fn resolve_class(name: &str, is_negated: bool) -> SqlResult<Escape> {
    find_named_class(name, is_negated)
        .map(Escape::Class)
        .ok_or_else(|| report_invalid_pattern("invalid character class"))
}

impl Parser<'_> {
    /// Parses what follows a backslash.
    pub fn parse_escape(&mut self) -> SqlResult<Escape> {
        if self.rest.starts_with(|next: char| next.is_ascii_digit()) {
            return self.parse_octal_escape().map(Escape::Character);
        }
        let letter = self.consume_character().ok_or_else(report_invalid_escape)?;
        Ok(match letter {
            'd' | 'D' => resolve_class("digit", letter == 'D')?,
            's' | 'S' => resolve_class("space", letter == 'S')?,
            'w' | 'W' => resolve_class("word", letter == 'W')?,
            'A' => Escape::Assertion(Assertion::TextStart),
            'Z' => Escape::Assertion(Assertion::TextEnd),
            'm' => Escape::Assertion(Assertion::WordStart),
            'M' => Escape::Assertion(Assertion::WordEnd),
            'y' => Escape::Assertion(Assertion::WordBoundary),
            'Y' => Escape::Assertion(Assertion::NotWordBoundary),
            _ => Escape::Character(self.parse_character_escape(letter)?),
        })
    }

    fn parse_character_escape(&mut self, letter: char) -> SqlResult<char> {
        Ok(match letter {
            'a' => '\x07',
            'b' => '\x08',
            'B' => '\\',
            'c' => char::from(self.consume_character().ok_or_else(report_invalid_escape)? as u8 & 0x1f),
            'e' => '\x1b',
            'f' => '\x0c',
            'n' => '\n',
            'r' => '\r',
            't' => '\t',
            'v' => '\x0b',
            'u' => self.parse_code_point(16, 4, 4)?,
            'U' => self.parse_code_point(16, 8, 8)?,
            'x' => self.parse_code_point(16, 1, usize::MAX)?,
            _ if letter.is_ascii_alphabetic() => return Err(report_invalid_escape()),
            _ => letter,
        })
    }

    /// Digits are a back reference if there is only one, or if they are the number of an earlier group.
    fn parse_octal_escape(&mut self) -> SqlResult<char> {
        let digits = &self.rest[..self.rest.bytes().take_while(u8::is_ascii_digit).count()];
        if !digits.starts_with('0') && digits.parse().is_ok_and(|number: usize| number <= self.group_count.max(9)) {
            return Err(SqlError::unsupported("a back reference in a regular expression"));
        }
        // A third digit counts only if the code fits in one byte.
        self.parse_code_point(8, 1, if digits < "4" { 3 } else { 2 })
    }

    fn parse_code_point(&mut self, radix: u32, min_length: usize, max_length: usize) -> SqlResult<char> {
        let length = self.rest.chars().take(max_length).take_while(|digit| digit.is_digit(radix)).count();
        let (digits, rest) = self.rest.split_at(length);
        self.rest = rest;
        let code = u32::from_str_radix(digits, radix).ok().filter(|_| length >= min_length);
        char::from_u32(code.ok_or_else(report_invalid_escape)?)
            .ok_or_else(|| SqlError::unsupported("a regular expression escape that is not a Unicode character"))
    }

    /// Returns the characters that `[^...]` matches for the members `class`.
    pub fn negate_class(&self, mut class: ClassUnicode) -> ClassUnicode {
        if self.options.excludes_newline {
            class.union(&build_range('\n', '\n', false));
        }
        class.negate();
        class
    }

    /// Parses what follows a `[`.
    pub fn parse_bracket_expression(&mut self) -> SqlResult<Ast> {
        for (text, assertion) in [("[:<:]]", Assertion::WordStart), ("[:>:]]", Assertion::WordEnd)] {
            if let Some(rest) = self.rest.strip_prefix(text) {
                self.rest = rest;
                return Ok(Ast::Assertion(assertion));
            }
        }
        let is_negated = self.consume_prefix("^");
        // The first member can be `]` or `-`.
        let mut ranges = self.parse_range()?.ranges().to_vec();
        self.add_size(ranges.len())?;
        while !self.consume_prefix("]") {
            if self.is_at_range_operator() {
                return Err(report_invalid_range());
            }
            let member = self.parse_range()?;
            self.add_size(member.ranges().len())?;
            ranges.extend(member.iter());
        }
        let class = ClassUnicode::new(ranges);
        Ok(Ast::Class(Arc::new(if is_negated { self.negate_class(class) } else { class })))
    }

    fn is_at_range_operator(&self) -> bool {
        self.rest.starts_with('-') && !self.rest.starts_with("-]")
    }

    /// Parses one member of a bracket expression, or a range of two.
    fn parse_range(&mut self) -> SqlResult<ClassUnicode> {
        let start = match self.parse_member()? {
            Escape::Character(start) => start,
            Escape::Class(class) => return Ok(Arc::unwrap_or_clone(class)),
            Escape::Assertion(_) => return Err(report_invalid_escape()),
        };
        if !self.is_at_range_operator() {
            return Ok(build_range(start, start, self.options.ignores_case));
        }
        self.consume_character();
        match self.parse_member()? {
            Escape::Character(end) if start <= end => Ok(build_range(start, end, self.options.ignores_case)),
            _ => Err(report_invalid_range()),
        }
    }

    fn parse_member(&mut self) -> SqlResult<Escape> {
        let terminator = match (self.consume_character().ok_or_else(report_unbalanced_brackets)?, self.rest.get(..1)) {
            ('\\', _) => return self.parse_escape(),
            ('[', Some(":")) => ":]",
            ('[', Some(".")) => ".]",
            ('[', Some("=")) => "=]",
            (character, _) => return Ok(Escape::Character(character)),
        };
        self.consume_character();
        match (terminator, self.consume_through(terminator).ok_or_else(report_unbalanced_brackets)?) {
            (":]", "upper" | "lower") if self.options.ignores_case => resolve_class("alpha", false),
            (":]", name) => resolve_class(name, false),
            (_, name) => match name.parse() {
                Ok(character) => Ok(Escape::Character(character)),
                Err(_) => Err(SqlError::unsupported(format_args!("the collating element \"{name}\""))),
            },
        }
    }
}
