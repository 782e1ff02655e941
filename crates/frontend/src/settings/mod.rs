//! Session settings: `SET`, `SHOW`, `RESET` and connection options.
//!
//! Settings are transactional, as in PostgreSQL. Their values are immutable and shared, so a
//! snapshot for a rollback is two reference counts, and a transaction without `SET` takes none.

mod definitions;
mod report;
mod role;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

pub use definitions::{
    DEFINITIONS, Definition, ISOLATION_SETTING, STRICT_SERIALIZABLE, find_definition, format_boolean, format_isolation,
    parse_boolean,
};
use report::ClientIdentity;
pub use role::{ROLE_SETTING, resolve_role};
use tidemark_catalog::RoleIdentity;
use tidemark_repr::{SqlError, SqlResult, SqlState, Timestamp};
use tidemark_sql::BindContext;
use tidemark_timeline::Isolation;

use crate::listener::DEFAULT_TCP_USER_TIMEOUT;

/// The largest total size of the values that a session has set.
const MAX_SETTING_BYTES: usize = 64 << 10;

/// The value of every setting.
#[derive(Clone, Debug)]
pub struct Values {
    /// `transaction_isolation`.
    pub isolation: Isolation,
    /// Whether a statement has set `isolation` for the session, rather than the role or a connection option.
    is_isolation_chosen: bool,
    /// `statement_timeout`.
    pub statement_timeout: Option<Duration>,
    /// `idle_in_transaction_session_timeout`.
    pub idle_in_transaction_timeout: Option<Duration>,
    /// `tcp_user_timeout`.
    pub tcp_user_timeout: Option<Duration>,
    /// `min_timestamp`.
    pub min_timestamp: Option<Timestamp>,
    /// `real_time_recency`.
    pub has_real_time_recency: bool,
    /// `default_transaction_read_only`.
    pub is_default_read_only: bool,
    /// Whether `client_min_messages` admits notices.
    pub sends_notices: bool,
    /// Whether `client_min_messages` admits warnings.
    pub sends_warnings: bool,
    /// The user, `search_path`, `cluster` and `TimeZone`.
    pub bind_context: Arc<BindContext>,
    /// The text of each setting that was set, by canonical name.
    texts: BTreeMap<String, String>,
}

impl Values {
    /// Returns the defaults for a session of `user`.
    pub fn new(user: &RoleIdentity, is_superuser: bool) -> Self {
        let texts = [("session_authorization", user.name.as_str()), ("is_superuser", format_boolean(is_superuser))];
        Self {
            isolation: Isolation::StrictSerializable,
            is_isolation_chosen: false,
            statement_timeout: None,
            idle_in_transaction_timeout: Some(Duration::from_secs(60)),
            tcp_user_timeout: Some(DEFAULT_TCP_USER_TIMEOUT),
            min_timestamp: None,
            has_real_time_recency: false,
            is_default_read_only: false,
            sends_notices: true,
            sends_warnings: true,
            bind_context: Arc::new(BindContext {
                user: user.clone(),
                search_path: vec!["$user".to_owned(), "public".to_owned()],
                ..BindContext::default()
            }),
            texts: texts.map(|(name, text)| (name.to_owned(), text.to_owned())).into(),
        }
    }

    /// Returns the text of the setting `name`.
    pub fn get_text(&self, name: &str) -> SqlResult<&str> {
        let text = match find_definition(name) {
            Some(definition) => Some(self.texts.get(definition.name).map_or(definition.default, String::as_str)),
            None => self.texts.get(&name.to_ascii_lowercase()).map(String::as_str),
        };
        text.ok_or_else(|| build_unknown_error(name))
    }

    /// Lists the built-in settings and those of the application.
    pub fn list_names(&self) -> impl Iterator<Item = &str> {
        let application_names = self.texts.keys().map(String::as_str).filter(|name| name.contains('.'));
        DEFINITIONS.iter().map(|definition| definition.name).chain(application_names)
    }

    /// Sets `name` to `text`. A name with a dot belongs to the application and takes any text.
    pub fn set_text(&mut self, name: &str, text: &str) -> SqlResult<()> {
        let other_texts = self.texts.iter().filter(|(other_name, _)| !other_name.eq_ignore_ascii_case(name));
        let stored_bytes: usize = other_texts.map(|(name, text)| name.len() + text.len()).sum();
        if stored_bytes + name.len() + text.len() > MAX_SETTING_BYTES {
            let message = format!("settings exceed the limit of {MAX_SETTING_BYTES} bytes per session");
            return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
        }
        let (name, text) = match find_definition(name) {
            Some(definition) => (definition.name.to_owned(), definition.apply(self, text)?),
            None if name.contains('.') => (name.to_ascii_lowercase(), text.to_owned()),
            None => return Err(build_unknown_error(name)),
        };
        self.texts.insert(name, text);
        Ok(())
    }

    /// Applies the `options` connection parameter: `-c name=value` or `--name=value`, separated
    /// by spaces that no backslash precedes.
    pub fn apply_options(&mut self, options: &str) -> SqlResult<()> {
        for word in split_options(options).iter().filter(|word| *word != "-c") {
            let assignment = word.strip_prefix("--").or(word.strip_prefix("-c")).unwrap_or(word);
            let (name, text) = assignment.split_once('=').ok_or_else(|| {
                let message = format!("connection option \"{word}\" is not of the form -c name=value");
                SqlError::new(SqlState::SYNTAX_ERROR, message).with_hint("Escape a space in a value with a backslash.")
            })?;
            self.set_text(&name.replace('-', "_"), text)?;
        }
        Ok(())
    }

    fn update_bind_context(&mut self, update: impl FnOnce(&mut BindContext)) {
        update(Arc::make_mut(&mut self.bind_context));
    }
}

fn build_unknown_error(name: &str) -> SqlError {
    SqlError::new(SqlState::UNDEFINED_OBJECT, format!("unrecognized configuration parameter \"{name}\""))
}

fn split_options(options: &str) -> Vec<String> {
    let (mut words, mut word) = (Vec::new(), String::new());
    let mut characters = options.chars().chain([' ']);
    while let Some(character) = characters.next() {
        match character {
            '\\' => word.extend(characters.next()),
            _ if !character.is_whitespace() => word.push(character),
            _ if !word.is_empty() => words.push(std::mem::take(&mut word)),
            _ => {}
        }
    }
    words
}

/// The settings at one point of a transaction.
#[derive(Clone, Debug)]
pub struct SettingsSnapshot {
    /// The values in effect.
    current: Arc<Values>,
    /// The values after a commit: `current` without the effects of `SET LOCAL`.
    committed: Arc<Values>,
}

/// The settings of one session. It dereferences to the values in effect.
#[derive(Debug)]
pub struct Settings {
    state: SettingsSnapshot,
    /// The state before the transaction's first change.
    rollback_state: Option<SettingsSnapshot>,
    /// The values that `RESET` restores: the defaults with the connection options.
    initial: Arc<Values>,
    /// The values that the client was last told.
    reported: Option<SettingsSnapshot>,
    /// Whether a statement has chosen the session's isolation since then.
    has_unreported_choice: bool,
    /// What `pg_backend_pid()` has returned to the present client. No rollback and no `RESET` changes it.
    pub client_identity: Option<ClientIdentity>,
    /// The one that the client was last told.
    reported_identity: Option<ClientIdentity>,
}

impl Settings {
    /// Returns the values in effect. Later changes do not affect the result.
    pub fn share_values(&self) -> Arc<Values> {
        self.state.current.clone()
    }

    /// Starts a session with the `initial` values.
    pub fn new(initial: Values) -> Self {
        let initial = Arc::new(initial);
        let state = SettingsSnapshot { current: initial.clone(), committed: initial.clone() };
        Self {
            state,
            rollback_state: None,
            initial,
            reported: None,
            has_unreported_choice: false,
            client_identity: None,
            reported_identity: None,
        }
    }

    /// Sets `name` to `text`, or to its initial value. A local value ends with the transaction.
    pub fn set_value(&mut self, name: &str, text: Option<&str>, is_local: bool) -> SqlResult<()> {
        let is_reset = text.is_none();
        let text = text.unwrap_or_else(|| self.initial.get_text(name).unwrap_or_default());
        let mut state = self.state.clone();
        Arc::make_mut(&mut state.current).set_text(name, text)?;
        if !is_local {
            Arc::make_mut(&mut state.committed).set_text(name, text)?;
            if name == ISOLATION_SETTING {
                Arc::make_mut(&mut state.committed).is_isolation_chosen = !is_reset;
                self.has_unreported_choice |= !is_reset;
            }
        }
        self.restore_snapshot(state);
        Ok(())
    }

    /// Restores the initial value of every setting but the role.
    pub fn reset_all(&mut self) {
        let [current, committed] = [&self.state.current, &self.state.committed].map(|previous| {
            let mut values = self.initial.clone();
            Arc::make_mut(&mut values).copy_role(previous);
            values
        });
        self.restore_snapshot(SettingsSnapshot { current, committed });
    }

    /// Returns the state for a savepoint.
    pub fn take_snapshot(&self) -> SettingsSnapshot {
        self.state.clone()
    }

    /// Replaces the state, within the transaction.
    pub fn restore_snapshot(&mut self, snapshot: SettingsSnapshot) {
        let previous = self.replace_state(snapshot);
        self.rollback_state.get_or_insert(previous);
    }

    /// Puts `context` into effect, like `SET LOCAL`.
    pub fn set_bind_context(&mut self, context: Arc<BindContext>) {
        let mut snapshot = self.take_snapshot();
        Arc::make_mut(&mut snapshot.current).bind_context = context;
        self.restore_snapshot(snapshot);
    }

    /// Keeps or undoes the changes of the transaction.
    pub fn finish_transaction(&mut self, is_committed: bool) {
        let state = match self.rollback_state.take() {
            Some(_) if is_committed => SettingsSnapshot { current: self.state.committed.clone(), ..self.state.clone() },
            Some(rollback_state) => rollback_state,
            None => return,
        };
        self.replace_state(state);
    }

    /// Returns the previous state. As in PostgreSQL, an application's setting that `state` lacks stays defined, and empty.
    fn replace_state(&mut self, mut state: SettingsSnapshot) -> SettingsSnapshot {
        for name in self.state.current.texts.keys().filter(|name| name.contains('.')) {
            for values in [&mut state.current, &mut state.committed] {
                if !values.texts.contains_key(name) {
                    Arc::make_mut(values).texts.insert(name.clone(), String::new());
                }
            }
        }
        std::mem::replace(&mut self.state, state)
    }
}

impl std::ops::Deref for Settings {
    type Target = Values;

    fn deref(&self) -> &Values {
        &self.state.current
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_settings(options: &str) -> Settings {
        let mut values = Values::new(&RoleIdentity::new_superuser(), true);
        values.apply_options(options).unwrap();
        Settings::new(values)
    }

    #[test]
    fn connection_options_survive_a_reset() {
        let mut settings = build_settings(r"-c transaction_isolation=bounded\ staleness\ 5s --statement-timeout=1500");
        settings.set_value("transaction_isolation", Some("serializable"), false).unwrap();
        settings.reset_all();
        assert_eq!(settings.isolation, Isolation::BoundedStaleness { max_staleness_ms: 5000 });
        assert_eq!(settings.get_text("STATEMENT_TIMEOUT"), Ok("1500ms"));
    }

    #[test]
    fn a_replaced_value_does_not_count_toward_the_size_limit() {
        let mut settings = build_settings("");
        for (name, letter) in [("request.claims", "a"), ("REQUEST.claims", "b")] {
            let text = letter.repeat(MAX_SETTING_BYTES * 3 / 4);
            settings.set_value(name, Some(&text), false).unwrap();
            assert_eq!(settings.get_text("request.claims"), Ok(text.as_str()));
        }
        let error = settings.set_value("request.headers", Some(&"c".repeat(MAX_SETTING_BYTES / 4)), false).unwrap_err();
        assert_eq!(error.state, SqlState::PROGRAM_LIMIT_EXCEEDED);
    }

    #[test]
    fn rollback_undoes_set_and_commit_undoes_set_local() {
        let mut settings = build_settings("");
        for (is_committed, expected_name) in [(false, ""), (true, "session")] {
            settings.set_value("application_name", Some("session"), false).unwrap();
            settings.set_value("application_name", Some("local"), true).unwrap();
            assert_eq!(settings.get_text("application_name"), Ok("local"));
            settings.finish_transaction(is_committed);
            assert_eq!(settings.get_text("application_name"), Ok(expected_name));
        }
    }

    #[test]
    fn standard_isolation_levels_never_weaken_the_default() {
        let settings =
            build_settings(r"-c default_transaction_isolation=serializable -c transaction_isolation=read\ committed");
        assert_eq!(settings.isolation, Isolation::StrictSerializable);
    }

    #[test]
    fn defaults_equal_their_documented_text() {
        let defaults = Values::new(&RoleIdentity::new_superuser(), true);
        for definition in DEFINITIONS {
            let mut values = defaults.clone();
            match definition.apply(&mut values, definition.default) {
                Ok(text) => assert_eq!(text, definition.default),
                Err(error) => assert!(error.message.ends_with("cannot be changed"), "{error}"),
            }
            assert_eq!(format!("{values:?}"), format!("{defaults:?}"));
        }
    }

    #[test]
    fn invalid_values_are_refused() {
        let mut settings = build_settings("");
        let cases = [("statement_timeout", "-1"), ("client_encoding", "LATIN1"), ("min_timestamp", "soon")];
        for (name, text) in cases {
            let error = settings.set_value(name, Some(text), false).unwrap_err();
            assert_eq!(error.state, SqlState::INVALID_PARAMETER_VALUE);
        }
        assert_eq!(settings.set_value("no_such_name", None, false).unwrap_err().state, SqlState::UNDEFINED_OBJECT);
    }
}
