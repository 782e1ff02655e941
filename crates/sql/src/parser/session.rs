//! Transaction control, settings, cursors and `SHOW`.

use tidemark_catalog::ItemType;
use tidemark_repr::{Arena, ScalarType, SqlError, SqlResult, SqlState, TimeZone, parse_text, to_text};

use super::{Parser, TokenKind};
use crate::ast::{Show, StatementKind};
use crate::plan::{SessionCommand, TransactionModes};

impl Parser<'_> {
    pub(super) fn parse_session_command(&mut self) -> SqlResult<SessionCommand> {
        Ok(match self.advance() {
            "begin" => {
                self.accept_any(&["work", "transaction"]);
                SessionCommand::Begin(self.parse_transaction_modes()?)
            }
            "start" => {
                self.expect("transaction")?;
                SessionCommand::Begin(self.parse_transaction_modes()?)
            }
            "commit" | "end" => self.parse_transaction_end(SessionCommand::Commit)?,
            "rollback" | "abort" => self.parse_transaction_end(SessionCommand::Rollback)?,
            "savepoint" => SessionCommand::Savepoint(self.parse_identifier()?),
            "release" => SessionCommand::ReleaseSavepoint(self.parse_savepoint_name()?),
            "set" => self.parse_set()?,
            "reset" if self.accept("all") => SessionCommand::ResetAll,
            "reset" => SessionCommand::Set { name: self.parse_setting_name()?, value: None, is_local: false },
            "discard" if self.accept("all") => SessionCommand::DiscardAll,
            "discard" if self.accept_any(&["plans", "sequences", "temp", "temporary"]) => {
                SessionCommand::NoOp("DISCARD")
            }
            keyword @ ("fetch" | "move") => self.parse_fetch(keyword == "move")?,
            "close" => SessionCommand::Close(self.parse_name_or_all()?),
            "deallocate" => {
                self.accept("prepare");
                SessionCommand::Deallocate(self.parse_name_or_all()?)
            }
            "unlisten" => {
                if !self.accept("*") {
                    self.parse_identifier()?;
                }
                SessionCommand::NoOp("UNLISTEN")
            }
            _ => {
                self.index -= 1;
                return Err(self.build_syntax_error());
            }
        })
    }

    fn parse_name_or_all(&mut self) -> SqlResult<Option<String>> {
        if self.accept("all") { Ok(None) } else { self.parse_identifier().map(Some) }
    }

    fn parse_savepoint_name(&mut self) -> SqlResult<String> {
        self.accept("savepoint");
        self.parse_identifier()
    }

    fn parse_transaction_end(&mut self, command: SessionCommand) -> SqlResult<SessionCommand> {
        self.accept_any(&["work", "transaction"]);
        if command == SessionCommand::Rollback && self.accept("to") {
            return self.parse_savepoint_name().map(SessionCommand::RollbackToSavepoint);
        }
        if self.is_at(&["and", "chain"]) {
            return Err(SqlError::unsupported("AND CHAIN"));
        }
        if self.peek() == "prepared" {
            return Err(SqlError::unsupported("a prepared transaction"));
        }
        self.accept_all(&["and", "no", "chain"]);
        Ok(command)
    }

    fn parse_transaction_modes(&mut self) -> SqlResult<TransactionModes> {
        const LEVELS: [&[&str]; 5] = [
            &["serializable"],
            &["strict", "serializable"],
            &["repeatable", "read"],
            &["read", "committed"],
            &["read", "uncommitted"],
        ];
        let mut modes = TransactionModes::default();
        while !self.is_at_statement_end() {
            if self.accept_all(&["isolation", "level"]) {
                modes.is_strict = self.peek() == "strict";
                if !LEVELS.iter().any(|level| self.accept_all(level)) {
                    return Err(self.build_syntax_error());
                }
            } else if self.accept_all(&["read", "only"]) {
                modes.is_read_only = Some(true);
            } else if self.accept_all(&["read", "write"]) {
                modes.is_read_only = Some(false);
            } else {
                // A read-only transaction never fails to serialize, so it is always as good as DEFERRABLE.
                self.accept("not");
                self.expect("deferrable")?;
            }
            self.accept(",");
        }
        Ok(modes)
    }

    fn parse_set(&mut self) -> SqlResult<SessionCommand> {
        if self.accept_all(&["session", "characteristics", "as", "transaction"]) {
            return self.parse_transaction_modes().map(SessionCommand::SetSessionCharacteristics);
        }
        let is_local = !self.accept("session") && self.accept("local");
        self.refuse_keywords("SET", &["authorization", "constraints"])?;
        if self.accept("transaction") {
            self.refuse_keywords("SET TRANSACTION", &["snapshot"])?;
            return self.parse_transaction_modes().map(SessionCommand::SetTransaction);
        }
        let (name, value) = self.parse_setting()?;
        Ok(SessionCommand::Set { name, value, is_local })
    }

    /// Parses the name and the value that follow `SET`. The value is `None` for `DEFAULT`.
    pub(super) fn parse_setting(&mut self) -> SqlResult<(String, Option<String>)> {
        let name = if self.accept_all(&["time", "zone"]) {
            if self.accept("interval") {
                let value = Some(self.parse_time_zone_interval()?);
                return Ok(("timezone".to_owned(), value));
            }
            "timezone".to_owned()
        } else if self.accept("names") {
            "client_encoding".to_owned()
        } else if self.accept("schema") {
            "search_path".to_owned()
        } else {
            let name = self.parse_setting_name()?;
            if !self.accept("to") && (name != "role" || self.peek() == "=") {
                self.expect("=")?;
            }
            name
        };
        let is_default = self.accept("default") || (name == "timezone" && self.accept("local"));
        let format_element = |element: String| {
            if name == "search_path" { tidemark_expr::quote_identifier(&element) } else { element }
        };
        let elements = if is_default { None } else { Some(self.parse_list(Self::parse_setting_value)?) };
        let value = elements.map(|elements| elements.into_iter().map(format_element).collect::<Vec<_>>().join(", "));
        Ok((name, value))
    }

    /// Parses what follows `SET TIME ZONE INTERVAL`, and returns the text from which the setting reads the offset.
    fn parse_time_zone_interval(&mut self) -> SqlResult<String> {
        let (text, arena) = (self.parse_string()?, Arena::new());
        let offset = parse_text(&text, self.parse_interval_qualifier()?, TimeZone::UTC, &arena)?;
        Ok(format!("INTERVAL '{}'", to_text(offset, ScalarType::Interval, TimeZone::UTC)))
    }

    pub(super) fn parse_setting_name(&mut self) -> SqlResult<String> {
        const PHRASES: [(&[&str], &str); 3] = [
            (&["time", "zone"], "timezone"),
            (&["transaction", "isolation", "level"], "default_transaction_isolation"),
            (&["session", "authorization"], "session_authorization"),
        ];
        if let Some((_, name)) = PHRASES.iter().find(|(phrase, _)| self.accept_all(phrase)) {
            return Ok((*name).to_owned());
        }
        Ok(self.parse_object_name()?.to_string().to_ascii_lowercase())
    }

    /// Parses a string, a signed number or a word.
    pub(super) fn parse_setting_value(&mut self) -> SqlResult<String> {
        match self.peek_kind() {
            TokenKind::String => self.parse_string(),
            TokenKind::Number => Ok(self.advance().to_owned()),
            _ if matches!(self.peek(), "-" | "+") && self.get_token(1).kind == TokenKind::Number => {
                Ok(format!("{}{}", self.advance(), self.advance()))
            }
            _ => self.parse_label(),
        }
    }

    fn parse_fetch(&mut self, is_move: bool) -> SqlResult<SessionCommand> {
        // A direction keyword that ends the statement is the name of the cursor.
        if !matches!(self.peek_at(1), ";" | "") {
            self.refuse_keywords("FETCH", &["prior", "first", "last", "absolute", "relative", "backward"])?;
            self.accept_any(&["next", "forward"]);
        }
        let count = match self.peek() {
            "-" => return Err(SqlError::unsupported("FETCH with a negative count")),
            _ if self.accept("all") => None,
            _ if self.peek_kind() == TokenKind::Number => Some(self.parse_integer()?),
            _ => Some(1),
        };
        self.accept_any(&["from", "in"]);
        let name = self.parse_identifier()?;
        let timeout_ms = self.parse_after(&["with", "("], |parser| {
            parser.expect("timeout")?;
            parser.accept("=");
            let timeout_ms = parser.parse_duration_ms()?;
            parser.expect(")").map(|()| timeout_ms)
        })?;
        Ok(SessionCommand::Fetch { name, count, timeout_ms, is_move })
    }

    pub(super) fn parse_show(&mut self) -> SqlResult<StatementKind> {
        const LISTS: [(&[&str], ItemType); 4] = [
            (&["tables"], ItemType::Table),
            (&["views"], ItemType::View),
            (&["materialized", "views"], ItemType::MaterializedView),
            (&["indexes"], ItemType::Index),
        ];
        let show = if self.accept("all") {
            return Ok(StatementKind::Session(SessionCommand::ShowAll));
        } else if let Some((_, item_type)) = LISTS.iter().find(|(phrase, _)| self.accept_all(phrase)) {
            Show::Items { item_type: *item_type, schema: self.parse_after(&["from"], Self::parse_identifier)? }
        } else if self.accept("clusters") {
            Show::Clusters
        } else if self.accept("schemas") {
            Show::Schemas
        } else if self.accept("roles") {
            Show::Roles
        } else if self.accept_all(&["columns", "from"]) {
            Show::Columns(self.parse_object_name()?)
        } else if self.accept("create") {
            let item_type = self.parse_item_type().ok_or_else(|| self.build_unsupported_error("SHOW CREATE"))?;
            Show::Create { item_type, name: self.parse_object_name()? }
        } else {
            return Ok(StatementKind::Session(SessionCommand::Show(self.parse_setting_name()?)));
        };
        if matches!(self.peek(), "like" | "where") {
            return Err(SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, "SHOW with a filter is not supported")
                .with_hint("Query tidemark.objects instead."));
        }
        Ok(StatementKind::Show(show))
    }
}
