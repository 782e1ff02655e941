//! DDL of secrets, connections and sources.

use tidemark_catalog::{
    Connection, Envelope, KafkaConnection, PostgresConnection, SaslOptions, Secret, SourceOp, SslMode, Upstream,
};
use tidemark_repr::{SqlError, SqlResult, SqlState};

use super::{Parser, TokenKind};
use crate::ast::{SourceAction, SourceDdl, SourceObject, TableList};

/// The limit of Kafka.
const MAX_TOPIC_LENGTH: usize = 249;
const SASL_MECHANISMS: [&str; 3] = ["PLAIN", "SCRAM-SHA-256", "SCRAM-SHA-512"];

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
                let connection = if self.accept("kafka") {
                    Connection::Kafka(self.parse_kafka_connection()?)
                } else {
                    self.expect("postgres")?;
                    Connection::Postgres(self.parse_postgres_connection()?)
                };
                let tag = if is_new { "CREATE CONNECTION" } else { "ALTER CONNECTION" };
                (tag, SourceOp::SetConnection { name, connection, is_new }.into())
            }
            ("create", SourceObject::Source) => ("CREATE SOURCE", self.parse_source_definition()?),
            _ if self.accept("resume") => ("ALTER SOURCE", SourceOp::Resume { name }.into()),
            _ if self.accept("refresh") => ("ALTER SOURCE", SourceOp::Refresh { name, token: 0 }.into()),
            _ if self.accept("add") => ("ALTER SOURCE", SourceAction::AddTables(self.parse_table_list()?)),
            _ => return Err(self.build_unsupported_error("ALTER SOURCE ...")),
        };
        Ok(SourceDdl { tag, object, name: object_name, skip_if_exists: is_optional.then_some(is_new), action })
    }

    fn parse_source_definition(&mut self) -> SqlResult<SourceAction> {
        let (columns, constraints) = if self.peek() == "(" { self.parse_table_elements()? } else { Default::default() };
        let (upstream, mut tables) = (self.parse_upstream()?, None);
        if upstream.is_topic() == columns.is_empty() {
            return Err(build_option_error(
                "a source from KAFKA or KEY VALUE needs a list of columns, and the others have none",
            ));
        }
        if !upstream.is_topic() && !self.accept_all(&["for", "all", "tables"]) {
            self.expect("for")?;
            tables = Some(self.parse_table_list()?);
        }
        Ok(SourceAction::Create { upstream, tables, columns, constraints })
    }

    fn parse_kafka_upstream(&mut self) -> SqlResult<Upstream> {
        let connection = self.parse_identifier()?;
        let topic =
            self.parse_parenthesized(|parser| parser.expect("topic").and_then(|()| parser.parse_option_text()))?;
        let is_legal = |character: char| character.is_ascii_alphanumeric() || "._-".contains(character);
        if !(1..=MAX_TOPIC_LENGTH).contains(&topic.len()) || !topic.chars().all(is_legal) {
            return Err(build_option_error(format!("\"{topic}\" is not a valid name of a topic")));
        }
        self.expect("format")?;
        if !self.accept("json") {
            return Err(self.build_unsupported_error("FORMAT"));
        }
        let envelope = if !self.accept("envelope") || self.accept("none") {
            Envelope::None
        } else if self.accept("upsert") {
            Envelope::Upsert
        } else {
            self.expect("debezium").map(|()| Envelope::Debezium)?
        };
        Ok(Upstream::Kafka { connection, topic, envelope })
    }

    fn parse_upstream(&mut self) -> SqlResult<Upstream> {
        self.expect("from")?;
        if self.accept_all(&["load", "generator", "counter"]) {
            return Ok(Upstream::Counter);
        }
        if self.accept_all(&["load", "generator", "key", "value"]) {
            return Ok(Upstream::KeyValue);
        }
        if self.accept_all(&["kafka", "connection"]) {
            return self.parse_kafka_upstream();
        }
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

    fn parse_secret_name(&mut self) -> SqlResult<String> {
        self.accept("=");
        if !self.accept("secret") || self.peek_kind() == TokenKind::String {
            return Err(build_option_error("PASSWORD must name a secret")
                .with_hint("Use CREATE SECRET name, and PASSWORD SECRET name."));
        }
        self.parse_identifier()
    }

    fn parse_kafka_connection(&mut self) -> SqlResult<KafkaConnection> {
        let [mut brokers, mut protocol, mut certificate_authority, mut mechanism, mut user, mut secret] =
            [const { None }; 6];
        self.parse_parenthesized_list(|parser| {
            if parser.accept("broker") {
                brokers = Some(parser.parse_option_text()?);
            } else if parser.accept("brokers") {
                parser.accept("=");
                brokers = Some(parser.parse_parenthesized_list(Self::parse_string)?.join(","));
            } else if parser.accept_all(&["security", "protocol"]) {
                protocol = Some(parser.parse_option_text()?.to_uppercase());
            } else if parser.accept_all(&["ssl", "certificate", "authority"]) {
                certificate_authority = Some(parser.parse_option_text()?);
            } else if parser.accept_all(&["sasl", "mechanisms"]) || parser.accept_all(&["sasl", "mechanism"]) {
                mechanism = Some(parser.parse_option_text()?.to_uppercase());
            } else if parser.accept_all(&["sasl", "username"]) {
                user = Some(parser.parse_option_text()?);
            } else if parser.accept_all(&["sasl", "password"]) {
                secret = Some(parser.parse_secret_name()?);
            } else {
                return Err(parser.build_unsupported_error("the connection option"));
            }
            Ok(())
        })?;
        let sasl = match (mechanism, user, secret) {
            (None, None, None) => None,
            (Some(mechanism), Some(user), Some(password_secret)) if SASL_MECHANISMS.contains(&mechanism.as_str()) => {
                Some(SaslOptions { mechanism, user, password_secret })
            }
            _ => {
                return Err(build_option_error("SASL needs SASL MECHANISMS, SASL USERNAME and SASL PASSWORD")
                    .with_hint(format!("The supported mechanisms are {}.", SASL_MECHANISMS.join(", "))));
            }
        };
        let uses_tls = match (protocol.as_deref(), &sasl) {
            (None, _) | (Some("SSL"), None) | (Some("SASL_SSL"), Some(_)) => true,
            (Some("PLAINTEXT"), None) | (Some("SASL_PLAINTEXT"), Some(_)) => false,
            (_, None) => {
                return Err(build_option_error("without SASL options, SECURITY PROTOCOL must be 'SSL' or 'PLAINTEXT'"));
            }
            _ => {
                return Err(build_option_error(
                    "with SASL options, SECURITY PROTOCOL must be 'SASL_SSL' or 'SASL_PLAINTEXT'",
                ));
            }
        };
        let brokers =
            brokers.filter(|text| !text.is_empty()).ok_or_else(|| build_option_error("a connection needs BROKER"))?;
        Ok(KafkaConnection { brokers, uses_tls, certificate_authority, sasl })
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
            connection.password_secret = Some(self.parse_secret_name()?);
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
