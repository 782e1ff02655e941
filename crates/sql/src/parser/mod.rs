//! A recursive-descent parser for the supported subset of PostgreSQL's grammar and the streaming extensions.
//!
//! The parser never backtracks over a subtree, so it takes linear time. It bounds the height of the tree that it
//! builds, left-deep chains included, so that no later recursion over the tree can overflow the stack.

mod alter;
pub(crate) mod collation;
mod ddl;
mod expression;
mod grant;
mod grouping;
pub(crate) mod keywords;
mod lexer;
mod primary;
mod query;
mod referenced_names;
mod references;
mod repeated_operands;
mod session;
mod source;
mod statement;
mod types;
mod utility;
mod view;
mod write;

use lexer::{Token, TokenKind, Tokens};
pub(crate) use referenced_names::{ReferencedNames, list_string_literals, list_uncast_literals};
pub(crate) use references::{Reference, rewrite_references};
pub(crate) use repeated_operands::{CommonItems, split_comparisons};
use tidemark_catalog::DATABASE_NAME;
use tidemark_repr::memory::check_copy_growth;
use tidemark_repr::{SqlError, SqlResult, SqlState};

use crate::Statement;
use crate::ast::{Expr, ObjectName, Query};
use crate::limits::{MAX_IDENTIFIER_BYTES, MAX_NESTING_DEPTH, MAX_STATEMENT_BYTES, build_limit_error};

/// Parses statements that are separated by semicolons. Empty statements are skipped.
pub fn parse(text: &str) -> SqlResult<Vec<Statement>> {
    parse_completely(text, |parser| {
        let mut statements = Vec::new();
        loop {
            while parser.accept(";") {}
            if parser.peek_kind() == TokenKind::End {
                return Ok(statements);
            }
            statements.push(parser.parse_statement()?);
            if !parser.is_at_statement_end() {
                return Err(parser.build_syntax_error());
            }
        }
    })
}

/// Parses the text of a `regclass` value.
pub(crate) fn parse_object_name(text: &str) -> SqlResult<ObjectName> {
    parse_completely(text, |parser| parser.parse_object_name())
}

pub(crate) fn parse_expression(text: &str) -> SqlResult<Expr> {
    parse_stored(text, |parser| parser.parse_expression())
}

/// Returns the expression `text` as `CREATE TABLE` accepts it after `DEFAULT`, where `AND` and `IS` need parentheses.
pub(crate) fn format_default(text: &str) -> String {
    let is_operand = parse_stored(text, |parser| parser.parse_operand(expression::Precedence::Is)).is_ok();
    if is_operand { text.to_owned() } else { format!("({text})") }
}

pub(crate) fn parse_query(text: &str) -> SqlResult<Box<Query>> {
    parse_stored(text, |parser| parser.parse_query())
}

/// Like [`parse_query`], with two rules of earlier releases: the group key `ROW(a, b)` is the list `(a, b)`, and a sort key
/// `name COLLATE collation` can refer to an output column.
pub(crate) fn parse_query_with_legacy_keys(text: &str) -> SqlResult<Box<Query>> {
    parse_stored(text, |parser| {
        parser.has_legacy_keys = true;
        parser.parse_query()
    })
}

/// Like [`parse_query`], and returns the byte range of each `*` and `relation.*` in a select list. The alias of such an item
/// is the index of its range.
pub(crate) fn parse_query_with_wildcard_ranges(text: &str) -> SqlResult<(Box<Query>, Vec<std::ops::Range<usize>>)> {
    parse_stored(text, |parser| {
        parser.wildcard_ranges = Some(Vec::new());
        Ok((parser.parse_query()?, parser.wildcard_ranges.take().unwrap_or_default()))
    })
}

fn parse_stored<T>(text: &str, rule: impl FnOnce(&mut Parser<'_>) -> SqlResult<T>) -> SqlResult<T> {
    parse_completely(text, |parser| {
        parser.is_stored = true;
        rule(parser)
    })
}

fn parse_completely<T>(text: &str, rule: impl FnOnce(&mut Parser<'_>) -> SqlResult<T>) -> SqlResult<T> {
    if text.len() > MAX_STATEMENT_BYTES {
        return Err(build_limit_error(SqlState::PROGRAM_LIMIT_EXCEEDED, MAX_STATEMENT_BYTES, "bytes"));
    }
    let Tokens { tokens, strings } = lexer::tokenize(text)?;
    let lowercase = text.to_ascii_lowercase();
    let mut parser = Parser {
        text,
        lowercase: &lowercase,
        tokens,
        strings,
        index: 0,
        depth: 0,
        deepest: 0,
        collation_counts: collation::CollationCounts::default(),
        is_in_relation: false,
        is_stored: false,
        has_legacy_keys: false,
        reference_counts: Default::default(),
        entry_count: 0,
        references: None,
        wildcard_ranges: None,
        repeated_operands: None,
    };
    let result = rule(&mut parser)?;
    match parser.peek_kind() {
        TokenKind::End => Ok(result),
        _ => Err(parser.build_syntax_error()),
    }
}

struct Parser<'a> {
    text: &'a str,
    /// `text` in lower case, with the same offsets.
    lowercase: &'a str,
    tokens: Vec<Token>,
    strings: Vec<String>,
    /// The index of the next token.
    index: usize,
    /// The depth of the node that is being parsed.
    depth: usize,
    /// The depth of the deepest descendant of that node so far.
    deepest: usize,
    collation_counts: collation::CollationCounts,
    /// Whether the current query is a view or a subquery, rather than the statement itself.
    is_in_relation: bool,
    /// Whether the text is from the catalog. It keeps the forms that are refused although they are mostly correct.
    is_stored: bool,
    /// See [`parse_query_with_legacy_keys`].
    has_legacy_keys: bool,
    /// For the name of each `WITH` query so far, how often it has been used as a relation since.
    reference_counts: std::collections::BTreeMap<String, usize>,
    /// The number of named entries of `FROM` so far.
    entry_count: usize,
    /// Present only for [`rewrite_references`].
    references: Option<references::References>,
    /// See [`parse_query_with_wildcard_ranges`].
    wildcard_ranges: Option<Vec<std::ops::Range<usize>>>,
    /// Present only for [`split_comparisons`].
    repeated_operands: Option<Vec<repeated_operands::RepeatedOperand>>,
}

impl<'a> Parser<'a> {
    fn get_token(&self, distance: usize) -> Token {
        self.tokens[(self.index + distance).min(self.tokens.len() - 1)]
    }

    fn peek_kind(&self) -> TokenKind {
        self.get_token(0).kind
    }

    /// Returns the lower-case text of the token at `distance`. Quoted tokens keep their quotes, so they never
    /// equal a keyword or a symbol.
    fn peek_at(&self, distance: usize) -> &'a str {
        let token = self.get_token(distance);
        &self.lowercase[token.start as usize..token.end as usize]
    }

    fn peek(&self) -> &'a str {
        self.peek_at(0)
    }

    /// Consumes the next token and returns its lower-case text.
    fn advance(&mut self) -> &'a str {
        let text = self.peek();
        self.index += 1;
        text
    }

    fn accept(&mut self, expected: &str) -> bool {
        self.accept_all(&[expected])
    }

    fn is_at(&self, sequence: &[&str]) -> bool {
        sequence.iter().enumerate().all(|(distance, expected)| self.peek_at(distance) == *expected)
    }

    fn accept_all(&mut self, sequence: &[&str]) -> bool {
        let is_present = self.is_at(sequence);
        self.index += if is_present { sequence.len() } else { 0 };
        is_present
    }

    fn accept_any(&mut self, alternatives: &[&str]) -> bool {
        alternatives.iter().any(|alternative| self.accept(alternative))
    }

    fn expect(&mut self, expected: &str) -> SqlResult<()> {
        if self.accept(expected) { Ok(()) } else { Err(self.build_syntax_error()) }
    }

    fn expect_all(&mut self, sequence: &[&str]) -> SqlResult<()> {
        sequence.iter().try_for_each(|expected| self.expect(expected))
    }

    /// Fails with 0A000 if the next token is one of `keywords`, which start unsupported clauses of `context`.
    fn refuse_keywords(&self, context: &str, keywords: &[&str]) -> SqlResult<()> {
        if keywords.contains(&self.peek()) { Err(self.build_unsupported_error(context)) } else { Ok(()) }
    }

    fn is_at_statement_end(&self) -> bool {
        matches!(self.peek(), ";" | "")
    }

    fn build_syntax_error(&self) -> SqlError {
        let token = self.get_token(0);
        let text = &self.text[token.start as usize..token.end as usize];
        let message = match token.kind {
            TokenKind::End => "syntax error at end of input".to_owned(),
            _ => format!("syntax error at or near \"{}\"", &text[..text.floor_char_boundary(200)]),
        };
        SqlError::new(SqlState::SYNTAX_ERROR, message)
    }

    /// Creates the error that names `context` and the next keyword, or a syntax error if no word follows.
    fn build_unsupported_error(&self, context: &str) -> SqlError {
        match self.peek_kind() {
            TokenKind::Word => SqlError::unsupported(format!("{context} {}", self.peek().to_uppercase()).trim_start()),
            _ => self.build_syntax_error(),
        }
    }

    /// Parses a child node with `rule`.
    fn parse_nested<T>(&mut self, rule: impl FnOnce(&mut Self) -> SqlResult<T>) -> SqlResult<T> {
        check_copy_growth();
        let outer_deepest = std::mem::replace(&mut self.deepest, self.depth);
        self.depth += 1;
        self.add_level()?;
        let result = rule(self);
        self.depth -= 1;
        self.deepest = self.deepest.max(outer_deepest);
        result
    }

    /// Records that everything parsed so far for the current node becomes the child of a new node.
    fn add_level(&mut self) -> SqlResult<()> {
        self.deepest += 1;
        if self.deepest > MAX_NESTING_DEPTH {
            return Err(build_limit_error(SqlState::STATEMENT_TOO_COMPLEX, MAX_NESTING_DEPTH, "levels of nesting"));
        }
        Ok(())
    }

    /// Returns the result of `rule` and the text that it consumed.
    fn parse_with_text<T>(&mut self, rule: impl FnOnce(&mut Self) -> SqlResult<T>) -> SqlResult<(T, &'a str)> {
        let start = self.get_token(0).start as usize;
        let result = rule(self)?;
        let end = self.tokens[self.index.clamp(1, self.tokens.len()) - 1].end as usize;
        Ok((result, &self.text[start..end.max(start)]))
    }

    fn parse_list<T>(&mut self, mut rule: impl FnMut(&mut Self) -> SqlResult<T>) -> SqlResult<Vec<T>> {
        let mut items = vec![rule(self)?];
        while self.accept(",") {
            items.push(rule(self)?);
        }
        Ok(items)
    }

    fn parse_parenthesized<T>(&mut self, rule: impl FnOnce(&mut Self) -> SqlResult<T>) -> SqlResult<T> {
        self.expect("(")?;
        let result = rule(self)?;
        self.expect(")")?;
        Ok(result)
    }

    fn parse_parenthesized_list<T>(&mut self, rule: impl FnMut(&mut Self) -> SqlResult<T>) -> SqlResult<Vec<T>> {
        self.parse_parenthesized(|parser| parser.parse_list(rule))
    }

    /// Parses `rule` if the keywords of `prefix` come next.
    fn parse_after<T>(
        &mut self,
        prefix: &[&str],
        rule: impl FnOnce(&mut Self) -> SqlResult<T>,
    ) -> SqlResult<Option<T>> {
        if self.accept_all(prefix) { rule(self).map(Some) } else { Ok(None) }
    }

    /// Parses a list of `rule` if the keywords of `prefix` come next.
    fn parse_list_after<T>(
        &mut self,
        prefix: &[&str],
        rule: impl FnMut(&mut Self) -> SqlResult<T>,
    ) -> SqlResult<Vec<T>> {
        if self.accept_all(prefix) { self.parse_list(rule) } else { Ok(Vec::new()) }
    }

    fn is_at_identifier(&self) -> bool {
        match self.peek_kind() {
            TokenKind::Word => !keywords::is_reserved(self.peek()) && !keywords::is_function_only(self.peek()),
            kind => kind == TokenKind::QuotedIdentifier,
        }
    }

    fn parse_identifier(&mut self) -> SqlResult<String> {
        if self.is_at_identifier() { self.parse_label() } else { Err(self.build_syntax_error()) }
    }

    /// Parses an identifier that may be a reserved word.
    fn parse_label(&mut self) -> SqlResult<String> {
        let token = self.get_token(0);
        let name = match token.kind {
            TokenKind::Word => self.peek(),
            TokenKind::QuotedIdentifier => &self.strings[token.value as usize],
            _ => return Err(self.build_syntax_error()),
        };
        let name = name[..name.floor_char_boundary(MAX_IDENTIFIER_BYTES)].to_owned();
        self.index += 1;
        Ok(name)
    }

    /// Parses `(name, ...)` if it comes next.
    fn parse_optional_columns(&mut self) -> SqlResult<Vec<String>> {
        if self.peek() == "(" { self.parse_parenthesized_list(Self::parse_identifier) } else { Ok(Vec::new()) }
    }

    fn parse_object_name(&mut self) -> SqlResult<ObjectName> {
        let mut parts = vec![self.parse_identifier()?];
        while self.accept(".") {
            parts.push(self.parse_label()?);
        }
        build_object_name(parts)
    }

    fn parse_string(&mut self) -> SqlResult<String> {
        let token = self.get_token(0);
        if token.kind != TokenKind::String {
            return Err(self.build_syntax_error());
        }
        self.index += 1;
        Ok(std::mem::take(&mut self.strings[token.value as usize]))
    }

    fn parse_integer<T: std::str::FromStr>(&mut self) -> SqlResult<T> {
        let value = self.peek().parse().map_err(|_| self.build_syntax_error())?;
        self.index += 1;
        Ok(value)
    }
}

/// Converts `[[database.]schema.]name`.
fn build_object_name(mut parts: Vec<String>) -> SqlResult<ObjectName> {
    if parts.len() > 3 || (parts.len() == 3 && parts[0] != DATABASE_NAME) {
        return Err(SqlError::unsupported(format_args!("the cross-database reference \"{}\"", parts.join("."))));
    }
    let name = parts.pop().unwrap_or_default();
    Ok(ObjectName { schema: parts.pop(), name })
}
