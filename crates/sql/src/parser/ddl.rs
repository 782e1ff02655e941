//! `CREATE`, `DROP`, `GRANT` and `REVOKE`.

use tidemark_catalog::{ItemType, RoleOptions};
use tidemark_repr::{SqlError, SqlResult, SqlState};

use super::expression::Precedence;
use super::{Parser, TokenKind};
use crate::ast::*;

impl Parser<'_> {
    pub(super) fn parse_ddl(&mut self) -> SqlResult<Ddl> {
        if let Some(ddl) = self.parse_source_ddl()? {
            return Ok(Ddl::Source(ddl));
        }
        match self.advance() {
            "create" => self.parse_create(),
            "alter" => self.parse_alter(),
            "drop" => self.parse_drop(),
            "comment" => self.parse_comment(),
            "lock" => self.parse_lock(),
            "refresh" => {
                self.expect_all(&["materialized", "view"])?;
                self.accept("concurrently");
                let name = self.parse_object_name()?;
                if !self.parse_with_data()? {
                    return Err(SqlError::unsupported("REFRESH MATERIALIZED VIEW ... WITH NO DATA"));
                }
                Ok(Ddl::Refresh(name))
            }
            keyword => self.parse_grant(keyword == "grant"),
        }
    }

    pub(super) fn parse_item_type(&mut self) -> Option<ItemType> {
        const TYPES: [(&[&str], ItemType); 4] = [
            (&["table"], ItemType::Table),
            (&["view"], ItemType::View),
            (&["materialized", "view"], ItemType::MaterializedView),
            (&["index"], ItemType::Index),
        ];
        TYPES.iter().find(|(phrase, _)| self.accept_all(phrase)).map(|(_, item_type)| *item_type)
    }

    pub(super) fn parse_object_type(&mut self, context: &str) -> SqlResult<ObjectType> {
        match self.parse_item_type() {
            Some(item_type) => Ok(ObjectType::Item(item_type)),
            None if self.accept("schema") => Ok(ObjectType::Schema),
            None if self.accept("cluster") => Ok(ObjectType::Cluster),
            None if self.accept_any(&["role", "user"]) => Ok(ObjectType::Role),
            None if self.is_at(&["unique", "index"]) => Err(SqlError::unsupported("a UNIQUE index")),
            None => Err(self.build_unsupported_error(context)),
        }
    }

    fn parse_create(&mut self) -> SqlResult<Ddl> {
        let or_replace = self.accept_all(&["or", "replace"]);
        let is_user = self.peek() == "user";
        let object_type = self.parse_object_type("CREATE")?;
        if let ObjectType::Item(ItemType::Index) = object_type {
            // Creating an index never blocks writes.
            self.accept("concurrently");
        }
        let if_not_exists = !matches!(object_type, ObjectType::Role) && self.accept_all(&["if", "not", "exists"]);
        match object_type {
            ObjectType::Item(item_type @ (ItemType::View | ItemType::MaterializedView)) => {
                self.parse_create_view(item_type == ItemType::MaterializedView, if_not_exists, or_replace)
            }
            _ if or_replace => Err(SqlError::new(SqlState::SYNTAX_ERROR, "OR REPLACE applies only to views")),
            ObjectType::Item(ItemType::Table) => self.parse_create_table(if_not_exists),
            ObjectType::Item(_) => self.parse_create_index(if_not_exists),
            ObjectType::Schema => {
                let is_owner_name = self.accept("authorization");
                let name = self.parse_identifier()?;
                let owner = match is_owner_name {
                    true => Some(name.clone()),
                    false if self.accept("authorization") => self.parse_role_name()?,
                    false => None,
                };
                self.refuse_keywords("CREATE SCHEMA ...", &["create", "grant"])?;
                Ok(Ddl::CreateSchema { name, owner, if_not_exists })
            }
            ObjectType::Cluster => {
                let name = self.parse_identifier()?;
                self.accept("with");
                let replication_factor = if self.is_at_statement_end() { 2 } else { self.parse_cluster_options()? };
                Ok(Ddl::CreateCluster { name, replication_factor, if_not_exists })
            }
            ObjectType::Role => {
                let name = self.parse_identifier()?;
                let mut options = RoleOptions { can_login: Some(is_user), ..RoleOptions::default() };
                self.parse_role_options(&mut options)?;
                let member_of = self.parse_list_after(&["in", "role"], Self::parse_identifier)?;
                self.parse_role_options(&mut options)?;
                Ok(Ddl::CreateRole { name, options, member_of })
            }
        }
    }

    /// Parses `(REPLICATION FACTOR [=] n)`.
    pub(super) fn parse_cluster_options(&mut self) -> SqlResult<u32> {
        self.expect("(")?;
        if !self.accept_all(&["replication", "factor"]) {
            return Err(self.build_unsupported_error("the cluster option"));
        }
        self.accept("=");
        let replication_factor = self.parse_integer()?;
        if self.accept(",") {
            return Err(self.build_unsupported_error("the cluster option"));
        }
        self.expect(")").map(|()| replication_factor)
    }

    /// Parses `(RETAIN HISTORY [=] FOR 'duration')`.
    pub(super) fn parse_retain_history(&mut self) -> SqlResult<u64> {
        self.parse_parenthesized(Self::parse_retain_history_option)
    }

    pub(super) fn parse_retain_history_option(&mut self) -> SqlResult<u64> {
        if !self.accept_all(&["retain", "history"]) {
            return Err(self.build_unsupported_error("the option"));
        }
        self.accept("=");
        self.expect("for")?;
        self.parse_duration_ms()
    }

    pub(super) fn parse_role_options(&mut self, options: &mut RoleOptions) -> SqlResult<()> {
        self.accept("with");
        while !self.is_at_statement_end() && self.peek() != "in" {
            match self.advance() {
                word @ ("login" | "nologin") => options.can_login = Some(word == "login"),
                word @ ("superuser" | "nosuperuser") => options.is_superuser = Some(word == "superuser"),
                "password" => {
                    let password = if self.accept("null") { String::new() } else { self.parse_string()? };
                    options.removes_password = password.is_empty();
                    options.password_verifier = Some(password).filter(|password| !password.is_empty());
                }
                // Every role has these attributes.
                "encrypted" | "inherit" | "nocreatedb" | "nocreaterole" | "noreplication" | "nobypassrls" => {}
                _ => {
                    self.index -= 1;
                    return Err(self.build_unsupported_error("the role option"));
                }
            }
        }
        Ok(())
    }

    fn parse_create_index(&mut self, if_not_exists: bool) -> SqlResult<Ddl> {
        let name = if self.peek() == "on" { None } else { Some(self.parse_identifier()?) };
        self.refuse_keywords("CREATE INDEX ...", &["in"])?;
        self.expect("on")?;
        let on = self.parse_object_name()?;
        if self.accept("using") && !self.accept_any(&["btree", "hash"]) {
            return Err(self.build_unsupported_error("the index method"));
        }
        let columns = self.parse_parenthesized_list(|parser| {
            let Expr::Column { relation: None, name } = parser.parse_expression()? else {
                return Err(SqlError::unsupported("an index on an expression"));
            };
            // An index is read in either direction.
            parser.parse_direction();
            Ok(name)
        })?;
        self.refuse_keywords("CREATE INDEX ...", &["where", "include", "with", "tablespace", "nulls"])?;
        Ok(Ddl::CreateIndex { name, on, columns, if_not_exists })
    }

    fn parse_create_table(&mut self, if_not_exists: bool) -> SqlResult<Ddl> {
        let name = self.parse_object_name()?;
        let has_column_names = self.peek() == "(" && matches!(self.peek_at(2), "," | ")");
        if has_column_names || matches!(self.peek(), "as" | "with") {
            let columns = self.parse_optional_columns()?;
            let retain_history_ms = self.parse_after(&["with"], Self::parse_retain_history)?.unwrap_or(0);
            self.expect("as")?;
            let (query, with_data) = (self.parse_query()?, self.parse_with_data()?);
            let table = CreateTableAs { name, if_not_exists, columns, retain_history_ms, query, with_data };
            return Ok(Ddl::CreateTableAs(table));
        }
        self.refuse_keywords("CREATE TABLE ...", &["of", "partition"])?;
        let (mut columns, mut constraints) = (Vec::new(), Vec::new());
        if !self.accept_all(&["(", ")"]) {
            self.parse_parenthesized_list(|parser| {
                parser.refuse_keywords("CREATE TABLE ...", &["like"])?;
                if parser.is_at_identifier() && !parser.is_at(&["exclude", "using"]) {
                    columns.push(parser.parse_column_definition(&mut constraints)?);
                } else {
                    let name = parser.parse_after(&["constraint"], Self::parse_identifier)?;
                    constraints.push(parser.parse_constraint(name, None)?);
                }
                Ok(())
            })?;
        }
        let mut retain_history_ms = self.parse_after(&["with"], Self::parse_retain_history)?;
        let partitioning = self.parse_after(&["partition", "by"], Self::parse_partitioning)?;
        if retain_history_ms.is_none() {
            retain_history_ms = self.parse_after(&["with"], Self::parse_retain_history)?;
        }
        self.refuse_keywords("CREATE TABLE ...", &["inherits", "using", "tablespace", "on", "as"])?;
        let retain_history_ms = retain_history_ms.unwrap_or(0);
        Ok(Ddl::CreateTable(CreateTable { name, if_not_exists, columns, constraints, partitioning, retain_history_ms }))
    }

    /// Parses `[WITH [NO] DATA]`, and returns false for `NO`.
    pub(super) fn parse_with_data(&mut self) -> SqlResult<bool> {
        let parse_rest = |parser: &mut Self| Ok((!parser.accept("no"), parser.expect("data")?).0);
        Ok(self.parse_after(&["with"], parse_rest)?.unwrap_or(true))
    }

    fn parse_partitioning(&mut self) -> SqlResult<(Vec<String>, u32)> {
        if !self.accept("hash") {
            return Err(self.build_unsupported_error("PARTITION BY"));
        }
        let columns = self.parse_parenthesized_list(Self::parse_identifier)?;
        self.expect("partitions")?;
        Ok((columns, self.parse_integer()?))
    }

    pub(super) fn parse_source_expression(&mut self, precedence: Precedence) -> SqlResult<SourceExpr> {
        let (expression, sql) = self.parse_with_text(|parser| parser.parse_operand(precedence))?;
        Ok(SourceExpr { expression, sql: sql.to_owned() })
    }

    /// Parses a column, and appends its `PRIMARY KEY` and `CHECK` constraints to `constraints`.
    pub(super) fn parse_column_definition(&mut self, constraints: &mut Vec<Constraint>) -> SqlResult<ColumnDefinition> {
        let (name, scalar_type) = (self.parse_identifier()?, self.parse_type()?);
        let mut column = ColumnDefinition { name, scalar_type, is_not_null: false, default: None };
        while self.peek_kind() == TokenKind::Word {
            let name = self.parse_after(&["constraint"], Self::parse_identifier)?;
            if self.accept_all(&["not", "null"]) {
                column.is_not_null = true;
            } else if self.peek() == "collate" {
                let is_ascii = self.parse_collation()?;
                if is_ascii {
                    return Err(super::collation::build_collation_error("a column definition"));
                }
            } else if column.default.is_none() && self.accept("default") {
                column.default = Some(self.parse_source_expression(Precedence::Is)?);
            } else if !self.accept("null") {
                constraints.push(self.parse_constraint(name, Some(&column.name))?);
            }
        }
        Ok(column)
    }

    /// Parses a constraint of `column`, or of the table for `None`.
    pub(super) fn parse_constraint(&mut self, name: Option<String>, column: Option<&str>) -> SqlResult<Constraint> {
        self.refuse_keywords(
            "the constraint",
            &["unique", "references", "foreign", "exclude", "generated", "deferrable"],
        )?;
        if self.accept("check") {
            let predicate = self.parse_parenthesized(|parser| parser.parse_source_expression(Precedence::Lowest))?;
            return Ok(Constraint::Check { name, predicate });
        }
        self.expect_all(&["primary", "key"])?;
        let columns = match column {
            Some(column) => vec![column.to_owned()],
            None => self.parse_parenthesized_list(Self::parse_identifier)?,
        };
        Ok(Constraint::PrimaryKey { name, columns })
    }

    fn parse_drop(&mut self) -> SqlResult<Ddl> {
        let object_type = self.parse_object_type("DROP")?;
        self.accept("concurrently");
        let if_exists = self.accept_all(&["if", "exists"]);
        let names = self.parse_list(|parser| match object_type {
            ObjectType::Item(_) => parser.parse_object_name(),
            _ => Ok(ObjectName { schema: None, name: parser.parse_identifier()? }),
        })?;
        let cascade = !self.accept("restrict") && self.accept("cascade");
        Ok(Ddl::Drop { object_type, names, if_exists, cascade })
    }
}
