//! `INSERT`, `UPDATE`, `DELETE` and `COPY`.

use tidemark_repr::{SqlError, SqlResult, SqlState};

use super::{Parser, TokenKind};
use crate::ast::*;

impl Parser<'_> {
    pub(super) fn parse_write(&mut self, with: With) -> SqlResult<StatementKind> {
        let keyword = self.advance();
        match keyword {
            "insert" => self.expect("into")?,
            "delete" => self.expect("from")?,
            _ => {}
        }
        self.accept("only");
        let table = self.parse_object_name()?;
        let has_alias = self.accept("as") || (keyword != "insert" && self.is_at_identifier() && self.peek() != "set");
        let alias = if has_alias { Some(self.parse_identifier()?) } else { None };
        let action = match keyword {
            "insert" => self.parse_insert()?,
            "update" => WriteAction::Update {
                assignments: self.parse_assignments()?,
                from: self.parse_list_after(&["from"], Self::parse_table_ref)?,
                filter: self.parse_write_filter()?,
            },
            _ => WriteAction::Delete {
                using: self.parse_list_after(&["using"], Self::parse_table_ref)?,
                filter: self.parse_write_filter()?,
                is_truncate: false,
            },
        };
        let returning = self.parse_list_after(&["returning"], Self::parse_select_item)?;
        Ok(StatementKind::Write(Box::new(Write { with, table, alias, action, returning })))
    }

    /// Parses `TRUNCATE` as a `DELETE` of all rows.
    pub(super) fn parse_truncate(&mut self) -> SqlResult<StatementKind> {
        self.accept("table");
        self.accept("only");
        let table = self.parse_object_name()?;
        if self.peek() == "," {
            let hint = "Truncate them one by one in a transaction.";
            return Err(SqlError::unsupported("TRUNCATE of several tables").with_hint(hint));
        }
        // There are no sequences and no foreign keys, so these options have nothing to act on.
        if self.accept_any(&["restart", "continue"]) {
            self.expect("identity")?;
        }
        self.accept_any(&["cascade", "restrict"]);
        let action = WriteAction::Delete { using: Vec::new(), filter: None, is_truncate: true };
        let write = Write { with: With::default(), table, alias: None, action, returning: Vec::new() };
        Ok(StatementKind::Write(Box::new(write)))
    }

    fn parse_write_filter(&mut self) -> SqlResult<Option<Expr>> {
        if self.is_at(&["where", "current", "of"]) {
            return Err(SqlError::unsupported("WHERE CURRENT OF"));
        }
        self.parse_after(&["where"], Self::parse_expression)
    }

    fn parse_insert(&mut self) -> SqlResult<WriteAction> {
        let columns = if self.is_at_query(1) { Vec::new() } else { self.parse_optional_columns()? };
        self.refuse_keywords("INSERT ...", &["overriding"])?;
        let source = if self.accept_all(&["default", "values"]) { None } else { Some(self.parse_query()?) };
        let on_conflict = self.parse_after(&["on", "conflict"], Self::parse_conflict_clause)?;
        Ok(WriteAction::Insert { columns, source, on_conflict })
    }

    fn parse_conflict_clause(&mut self) -> SqlResult<ConflictClause> {
        let columns = self.parse_optional_columns()?;
        let constraint = self.parse_after(&["on", "constraint"], Self::parse_identifier)?;
        self.refuse_keywords("ON CONFLICT (...)", &["where"])?;
        self.expect("do")?;
        if self.accept("nothing") {
            return Ok(ConflictClause { columns, constraint, assignments: Vec::new(), filter: None });
        }
        self.expect("update")?;
        let assignments = self.parse_assignments()?;
        Ok(ConflictClause { columns, constraint, assignments, filter: self.parse_write_filter()? })
    }

    fn parse_assignments(&mut self) -> SqlResult<Vec<Assignment>> {
        self.expect("set")?;
        Ok(self.parse_list(Self::parse_assignment)?.into_iter().flatten().collect())
    }

    fn parse_assignment(&mut self) -> SqlResult<Vec<Assignment>> {
        let columns = self.parse_optional_columns()?;
        if columns.is_empty() {
            let column = self.parse_identifier()?;
            self.expect("=")?;
            return Ok(vec![Assignment { column, value: self.parse_expression()? }]);
        }
        self.expect("=")?;
        match self.parse_expression()? {
            Expr::Row(values) if values.len() == columns.len() => {
                Ok(columns.into_iter().zip(values).map(|(column, value)| Assignment { column, value }).collect())
            }
            Expr::Subquery(_) => Err(SqlError::unsupported("SET (columns) = (subquery)")),
            _ => Err(SqlError::new(SqlState::SYNTAX_ERROR, "number of columns does not match number of values")),
        }
    }

    pub(super) fn parse_copy(&mut self) -> SqlResult<StatementKind> {
        let direction = if self.peek() == "(" {
            let statement = self.parse_parenthesized(|parser| parser.parse_row_source("COPY"))?;
            self.expect("to")?;
            CopyDirection::To(statement)
        } else {
            let (table, columns) = (self.parse_object_name()?, self.parse_optional_columns()?);
            if self.accept("from") {
                CopyDirection::From { table, columns }
            } else {
                self.expect("to")?;
                CopyDirection::To(StatementKind::Query {
                    query: Box::new(Query::new_scan(table, columns)),
                    as_of: None,
                })
            }
        };
        if self.peek_kind() == TokenKind::String || self.peek() == "program" {
            return Err(SqlError::unsupported("COPY with a server-side file or program")
                .with_hint("Use STDIN or STDOUT, or psql's \\copy."));
        }
        self.expect(if matches!(direction, CopyDirection::To(_)) { "stdout" } else { "stdin" })?;
        self.accept("with");
        let options = match self.peek() {
            "(" => self.parse_parenthesized_list(Self::parse_option)?,
            _ => self.parse_legacy_copy_options()?,
        };
        self.refuse_keywords("COPY ...", &["where"])?;
        Ok(StatementKind::Copy(Box::new(CopyStatement { direction, options })))
    }

    /// Parses `name [[=] value]`.
    pub(super) fn parse_option(&mut self) -> SqlResult<(String, OptionValue)> {
        let name = self.parse_label()?;
        self.accept("=");
        let value = match self.peek() {
            "," | ")" => OptionValue::Absent,
            "(" => OptionValue::Columns(self.parse_optional_columns()?),
            _ if self.accept("*") => OptionValue::AllColumns,
            _ => OptionValue::Text(self.parse_setting_value()?),
        };
        Ok((name, value))
    }

    /// Parses the options of PostgreSQL 8, which have no parentheses.
    fn parse_legacy_copy_options(&mut self) -> SqlResult<Vec<(String, OptionValue)>> {
        let mut options = Vec::new();
        loop {
            let (name, value) = match self.peek() {
                "binary" | "csv" => ("format", OptionValue::Text(self.advance().to_owned())),
                "header" | "freeze" => (self.advance(), OptionValue::Absent),
                "delimiter" | "null" | "quote" | "escape" | "encoding" => {
                    let name = self.advance();
                    self.accept("as");
                    (name, OptionValue::Text(self.parse_string()?))
                }
                _ if self.accept_all(&["force", "quote"]) => ("force_quote", self.parse_legacy_columns()?),
                _ if self.accept_all(&["force", "null"]) => ("force_null", self.parse_legacy_columns()?),
                _ if self.accept_all(&["force", "not", "null"]) => ("force_not_null", self.parse_legacy_columns()?),
                _ => return Ok(options),
            };
            options.push((name.to_owned(), value));
        }
    }

    fn parse_legacy_columns(&mut self) -> SqlResult<OptionValue> {
        if self.accept("*") {
            return Ok(OptionValue::AllColumns);
        }
        self.parse_list(Self::parse_identifier).map(OptionValue::Columns)
    }
}

impl OptionValue {
    /// Returns the value of the Boolean option `name`. An absent value is true.
    pub(crate) fn to_bool(&self, name: &str) -> SqlResult<bool> {
        let text = match self {
            Self::Absent => return Ok(true),
            Self::Text(text) => text.to_ascii_lowercase(),
            _ => String::new(),
        };
        match text.as_str() {
            "true" | "on" | "1" => Ok(true),
            "false" | "off" | "0" => Ok(false),
            _ => Err(SqlError::new(SqlState::SYNTAX_ERROR, format!("{name} requires a Boolean value"))),
        }
    }
}
