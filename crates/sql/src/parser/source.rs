//! DDL of secrets, connections and sources.

use tidemark_catalog::{PostgresConnection, Secret, SourceOp, SslMode, Upstream};
use tidemark_repr::{SqlError, SqlResult, SqlState};

use super::{Parser, TokenKind};
use crate::ast::{SourceAction, SourceDdl, SourceObject, TableList};

fn build_option_error(message: impl Into<String>) -> SqlError {
    SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message)
}

impl Parser<'_> {
    /// Parses the statement if it is about a secret, a connection or a source.
    pub(super) fn parse_source_ddl(&mut self) -> SqlResult<Option<SourceDdl>> {
        let object = match (self.peek(), self.peek_at(1)) {
            ("grant" | "revoke", _) => return Ok(None),
            (_, "secret") => SourceObject::Secret,
            (_, "connection") => SourceObject::Connection,
            (_, "source") => SourceObject::Source,
            _ => return Ok(None),
        };
        let result = self.parse_source_statement(object);
        match result.and_then(|ddl| if self.is_at_statement_end() { Ok(ddl) } else { Err(self.build_syntax_error()) }) {
            // The usual message quotes the token.
            Err(_) if object == SourceObject::Secret => {
                Err(SqlError::new(SqlState::SYNTAX_ERROR, "syntax error in a statement with a secret")
                    .with_hint("Use CREATE SECRET name AS 'value', ALTER SECRET name AS 'value' or DROP SECRET name."))
            }
            result => result.map(Some),
        }
    }

    fn parse_source_statement(&mut self, object: SourceObject) -> SqlResult<SourceDdl> {
        let (verb, _object) = (self.advance(), self.advance());
        let is_new = verb == "create";
        let is_optional = self.accept_all(if is_new { &["if", "not", "exists"] } else { &["if", "exists"] });
        let object_name = self.parse_identifier()?;
        let name = object_name.clone();
        let cascade = verb == "drop" && !self.accept("restrict") && self.accept("cascade");
        let (tag, action) = match (verb, object) {
            ("drop", SourceObject::Secret) => ("DROP SECRET", SourceOp::DropSecret { name, cascade }.into()),
            ("drop", SourceObject::Connection) => {
                ("DROP CONNECTION", SourceOp::DropConnection { name, cascade }.into())
            }
            ("drop", SourceObject::Source) => ("DROP SOURCE", SourceOp::Drop { name, cascade }.into()),
            (_, SourceObject::Secret) => {
                self.expect("as")?;
                let value = Secret::new(self.parse_string()?);
                (
                    if is_new { "CREATE SECRET" } else { "ALTER SECRET" },
                    SourceOp::SetSecret { name, value, is_new }.into(),
                )
            }
            (_, SourceObject::Connection) => {
                self.expect("to")?;
                self.refuse_keywords("a connection to", &["kafka"])?;
                self.expect("postgres")?;
                let connection = self.parse_postgres_connection()?;
                let tag = if is_new { "CREATE CONNECTION" } else { "ALTER CONNECTION" };
                (tag, SourceOp::SetConnection { name, connection, is_new }.into())
            }
            ("create", SourceObject::Source) => {
                let upstream = self.parse_upstream()?;
                self.expect("for")?;
                let tables = if self.accept_all(&["all", "tables"]) { None } else { Some(self.parse_table_list()?) };
                ("CREATE SOURCE", SourceAction::Create { upstream, tables })
            }
            _ if self.accept("resume") => ("ALTER SOURCE", SourceOp::Resume { name }.into()),
            _ if self.accept("refresh") => ("ALTER SOURCE", SourceOp::Refresh { name, token: 0 }.into()),
            _ if self.accept("add") => ("ALTER SOURCE", SourceAction::AddTables(self.parse_table_list()?)),
            _ => return Err(self.build_unsupported_error("ALTER SOURCE ...")),
        };
        Ok(SourceDdl { tag, object, name: object_name, skip_if_exists: is_optional.then_some(is_new), action })
    }

    fn parse_upstream(&mut self) -> SqlResult<Upstream> {
        self.expect("from")?;
        if self.accept_all(&["load", "generator", "counter"]) {
            return Ok(Upstream::Counter);
        }
        self.refuse_keywords("a source from", &["kafka"])?;
        self.expect_all(&["postgres", "connection"])?;
        let connection = self.parse_identifier()?;
        let publication =
            self.parse_parenthesized(|parser| parser.expect("publication").and_then(|()| parser.parse_option_text()))?;
        Ok(Upstream::Postgres { connection, publication })
    }

    fn parse_table_list(&mut self) -> SqlResult<TableList> {
        self.expect("tables")?;
        self.parse_parenthesized_list(|parser| {
            Ok((parser.parse_object_name()?, parser.parse_after(&["as"], Self::parse_object_name)?))
        })
    }

    fn parse_option_text(&mut self) -> SqlResult<String> {
        self.accept("=");
        self.parse_string()
    }

    fn parse_postgres_connection(&mut self) -> SqlResult<PostgresConnection> {
        let mut connection = PostgresConnection {
            host: String::new(),
            port: 5432,
            user: String::new(),
            password_secret: None,
            database: String::new(),
            ssl_mode: SslMode::VerifyFull,
            certificate_authority: None,
        };
        self.parse_parenthesized_list(|parser| parser.parse_connection_option(&mut connection))?;
        if [&connection.host, &connection.user, &connection.database].iter().any(|value| value.is_empty()) {
            return Err(build_option_error("a connection needs HOST, USER and DATABASE"));
        }
        Ok(connection)
    }

    fn parse_connection_option(&mut self, connection: &mut PostgresConnection) -> SqlResult<()> {
        if self.accept("host") {
            connection.host = self.parse_option_text()?;
        } else if self.accept("port") {
            self.accept("=");
            connection.port = self.parse_integer()?;
        } else if self.accept("user") {
            connection.user = self.parse_option_text()?;
        } else if self.accept("database") {
            connection.database = self.parse_option_text()?;
        } else if self.accept("password") {
            self.accept("=");
            if !self.accept("secret") || self.peek_kind() == TokenKind::String {
                return Err(build_option_error("PASSWORD must name a secret")
                    .with_hint("Use CREATE SECRET name, and PASSWORD SECRET name."));
            }
            connection.password_secret = Some(self.parse_identifier()?);
        } else if self.accept_all(&["ssl", "certificate", "authority"]) {
            connection.certificate_authority = Some(self.parse_option_text()?);
        } else if self.accept_all(&["ssl", "mode"]) {
            connection.ssl_mode = match self.parse_option_text()?.as_str() {
                "disable" => SslMode::Disable,
                "require" => SslMode::Require,
                "verify-ca" => SslMode::VerifyCa,
                "verify-full" => SslMode::VerifyFull,
                _ => {
                    return Err(build_option_error(
                        "SSL MODE must be 'disable', 'require', 'verify-ca' or 'verify-full'",
                    ));
                }
            };
        } else {
            return Err(self.build_unsupported_error("the connection option"));
        }
        Ok(())
    }
}
