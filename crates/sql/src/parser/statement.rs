//! Statement dispatch, and the statements that wrap a query.

use std::sync::Arc;

use tidemark_repr::{SqlError, SqlResult, SqlState};

use super::{Parser, TokenKind};
use crate::Statement;
use crate::ast::*;

/// The first keywords of PostgreSQL statements that Tidemark does not have.
const UNSUPPORTED_STATEMENTS: &[&str] = &[
    "analyse",
    "analyze",
    "call",
    "checkpoint",
    "cluster",
    "do",
    "import",
    "listen",
    "load",
    "merge",
    "notify",
    "reassign",
    "reindex",
    "security",
    "vacuum",
];

impl Parser<'_> {
    pub(super) fn parse_statement(&mut self) -> SqlResult<Statement> {
        self.parse_statement_with(|parser| parser.parse_nested(Self::parse_statement_kind))
    }

    fn parse_statement_with(&mut self, rule: fn(&mut Self) -> SqlResult<StatementKind>) -> SqlResult<Statement> {
        let first_index = self.index;
        let (kind, text) = self.parse_with_text(rule)?;
        let parameters = self.tokens[first_index..self.index].iter().filter(|token| token.kind == TokenKind::Parameter);
        let mut indexes: Vec<_> = parameters.map(|token| token.value as usize).collect();
        indexes.sort_unstable();
        let repeated_parameters = indexes.chunk_by(usize::eq).filter_map(|group| group.get(1).copied()).collect();
        Ok(Statement { kind, text: text.into(), repeated_parameters })
    }

    fn parse_statement_kind(&mut self) -> SqlResult<StatementKind> {
        self.refuse_keywords("", UNSUPPORTED_STATEMENTS)?;
        let rule = match self.peek() {
            "select" | "values" | "table" | "with" | "(" | "insert" | "update" | "delete" => {
                return self.parse_query_or_write();
            }
            "create" | "alter" | "drop" | "grant" | "revoke" | "refresh" | "comment" | "lock" => {
                return self.parse_ddl().map(|ddl| StatementKind::Ddl(Box::new(ddl)));
            }
            "copy" => Self::parse_copy,
            "truncate" => Self::parse_truncate,
            "subscribe" => Self::parse_subscribe,
            "explain" => Self::parse_explain,
            "declare" => Self::parse_declare,
            "prepare" => Self::parse_prepare,
            "execute" => Self::parse_execute,
            "show" => Self::parse_show,
            _ => return self.parse_session_command().map(StatementKind::Session),
        };
        self.advance();
        rule(self)
    }

    fn parse_query_or_write(&mut self) -> SqlResult<StatementKind> {
        let with = self.parse_with()?;
        if matches!(self.peek(), "insert" | "update" | "delete") {
            return self.parse_write(with);
        }
        let query = self.parse_query_after_with(with)?;
        Ok(StatementKind::Query { query, as_of: self.parse_as_of()? })
    }

    fn parse_as_of(&mut self) -> SqlResult<Option<Expr>> {
        if self.is_at(&["as", "of", "at", "least"]) {
            return Err(SqlError::unsupported("AS OF AT LEAST"));
        }
        self.parse_after(&["as", "of"], Self::parse_expression)
    }

    /// Parses the query or subscription inside the statement `context`.
    pub(super) fn parse_row_source(&mut self, context: &str) -> SqlResult<StatementKind> {
        if self.accept("subscribe") {
            return self.parse_subscribe();
        }
        match self.parse_query_or_write()? {
            StatementKind::Write(_) => Err(SqlError::unsupported(format_args!("a write inside {context}"))),
            query => Ok(query),
        }
    }

    fn parse_subscribe(&mut self) -> SqlResult<StatementKind> {
        self.accept("to");
        let query = match self.peek() {
            "(" => *self.parse_subquery()?,
            _ => Query::new_scan(self.parse_object_name()?, Vec::new()),
        };
        let mut subscribe = Subscribe {
            query,
            upsert_key: None,
            with_snapshot: None,
            with_progress: None,
            progress_interval_ms: None,
            with_resume_token: false,
            resume_after: None,
            deployment: None,
            as_of: None,
            up_to: None,
        };
        if self.accept("envelope") {
            if !self.accept("upsert") {
                return Err(self.build_unsupported_error("ENVELOPE"));
            }
            self.expect_all(&["(", "key"])?;
            subscribe.upsert_key = Some(self.parse_parenthesized_list(Self::parse_identifier)?);
            self.expect(")")?;
        }
        self.refuse_keywords("SUBSCRIBE ...", &["within"])?;
        if self.accept("with") {
            self.parse_parenthesized_list(|parser| parser.parse_subscribe_option(&mut subscribe))?;
        }
        subscribe.as_of = self.parse_as_of()?;
        subscribe.up_to = self.parse_after(&["up", "to"], Self::parse_expression)?;
        Ok(StatementKind::Subscribe(Box::new(subscribe)))
    }

    fn parse_subscribe_option(&mut self, subscribe: &mut Subscribe) -> SqlResult<()> {
        if self.accept("deployment") {
            self.accept("=");
            subscribe.deployment = Some(self.parse_expression()?);
            return Ok(());
        }
        if self.accept_all(&["resume", "after"]) {
            self.accept("=");
            subscribe.resume_after = Some(self.parse_expression()?);
            return Ok(());
        }
        if self.accept_all(&["progress", "interval"]) {
            self.accept("=");
            subscribe.progress_interval_ms = Some(self.parse_duration_ms()?);
            return Ok(());
        }
        let prefix = if self.accept("resume") { "resume " } else { "" };
        let (name, value) = self.parse_option()?;
        let name = format!("{prefix}{name}");
        match name.as_str() {
            "snapshot" => subscribe.with_snapshot = Some(value.to_bool(&name)?),
            "progress" => subscribe.with_progress = Some(value.to_bool(&name)?),
            "resume token" => subscribe.with_resume_token = value.to_bool(&name)?,
            _ => return Err(SqlError::new(SqlState::SYNTAX_ERROR, format!("option \"{name}\" not recognized"))),
        }
        Ok(())
    }

    fn parse_explain(&mut self) -> SqlResult<StatementKind> {
        self.refuse_keywords("EXPLAIN", &["analyze", "analyse", "verbose"])?;
        if self.peek() == "(" && !self.is_at_query(1) {
            return Err(SqlError::unsupported("EXPLAIN with options"));
        }
        let is_timestamp = self.accept_all(&["timestamp", "for"]);
        if !is_timestamp {
            self.accept_all(&["plan", "for"]);
            if self.accept_all(&["materialized", "view"]) {
                return self.parse_object_name().map(StatementKind::ExplainMaterializedView);
            }
        }
        let statement = Box::new(self.parse_nested(Self::parse_statement_kind)?);
        Ok(StatementKind::Explain { statement, is_timestamp })
    }

    fn parse_declare(&mut self) -> SqlResult<StatementKind> {
        let name = self.parse_identifier()?;
        while self.accept_any(&["insensitive", "asensitive"]) || self.accept_all(&["no", "scroll"]) {}
        self.refuse_keywords("DECLARE ...", &["binary", "scroll"])?;
        self.expect("cursor")?;
        if self.is_at(&["with", "hold"]) {
            return Err(SqlError::unsupported("DECLARE ... WITH HOLD"));
        }
        self.accept_all(&["without", "hold"]);
        self.expect("for")?;
        Ok(StatementKind::Declare { name, statement: Box::new(self.parse_row_source("DECLARE")?) })
    }

    fn parse_prepare(&mut self) -> SqlResult<StatementKind> {
        self.refuse_keywords("PREPARE", &["transaction"])?;
        let name = self.parse_identifier()?;
        let parameter_types = match self.peek() {
            "(" => self.parse_parenthesized_list(Self::parse_type)?,
            _ => Vec::new(),
        };
        self.expect("as")?;
        let statement = Arc::new(self.parse_statement_with(Self::parse_query_or_write)?);
        Ok(StatementKind::Prepare { name, parameter_types, statement })
    }

    fn parse_execute(&mut self) -> SqlResult<StatementKind> {
        let name = self.parse_identifier()?;
        let arguments = match self.peek() {
            "(" => self.parse_parenthesized_list(Self::parse_expression)?,
            _ => Vec::new(),
        };
        Ok(StatementKind::Execute { name, arguments })
    }
}
