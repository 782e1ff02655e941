//! The settings that a session knows, and the syntax of their values.

use std::time::Duration;

use tidemark_repr::{Arena, Interval, ScalarType, SqlError, SqlResult, SqlState, TimeZone, parse_text};
use tidemark_sql::SERVER_VERSION;
use tidemark_timeline::Isolation;

use super::Values;

/// One setting.
pub struct Definition {
    /// The name as `SHOW` spells it. Lookups ignore case.
    pub name: &'static str,
    /// The value of a session without connection options.
    pub default: &'static str,
    /// What the setting does.
    pub description: &'static str,
    /// Whether the client is told of every change.
    pub is_reported: bool,
    kind: Kind,
}

enum Kind {
    /// No statement changes it.
    ReadOnly,
    /// Any text. It has no effect on results.
    Free,
    /// Only these spellings of the default are accepted, ignoring case, spaces and punctuation.
    Fixed(&'static [&'static str]),
    /// Stores the parsed value and returns its canonical text.
    Typed(fn(&mut Values, &str) -> Option<String>),
}

impl Definition {
    const fn new(name: &'static str, default: &'static str, kind: Kind, description: &'static str) -> Self {
        Self { name, default, description, is_reported: false, kind }
    }

    const fn mark_reported(self) -> Self {
        Self { is_reported: true, ..self }
    }

    /// Stores the effect of `text` in `values` and returns its canonical form.
    pub(super) fn apply(&self, values: &mut Values, text: &str) -> SqlResult<String> {
        let canonical_text = match self.kind {
            Kind::ReadOnly => {
                let message = format!("parameter \"{}\" cannot be changed", self.name);
                return Err(SqlError::new(SqlState(*b"55P02"), message));
            }
            Kind::Free => Some(text.to_owned()),
            Kind::Fixed(spellings) => {
                let letters = text.chars().filter(char::is_ascii_alphanumeric);
                let spelling = letters.collect::<String>().to_ascii_lowercase();
                spellings.contains(&spelling.as_str()).then(|| self.default.to_owned())
            }
            Kind::Typed(apply) => apply(values, text),
        };
        canonical_text.ok_or_else(|| {
            let message = format!("invalid value for parameter \"{}\": \"{text}\"", self.name);
            SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message).with_hint(self.description)
        })
    }
}

/// Every setting, by name.
#[rustfmt::skip]
pub const DEFINITIONS: &[Definition] = {
    use Kind::{Fixed, Free, ReadOnly, Typed};
    const ON: &[&str] = &["on", "true", "yes", "1"];
    const LEVELS: &[&str] = &["serializable", "repeatableread", "readcommitted", "readuncommitted"];
    &[
        Definition::new("application_name", "", Free, "The name shown in pg_stat_activity.").mark_reported(),
        Definition::new("bytea_output", "hex", Fixed(&["hex"]), "Only hex is supported."),
        Definition::new("check_function_bodies", "on", Free, "Accepted for dump files. There are no user functions."),
        Definition::new("client_encoding", "UTF8", Fixed(&["utf8", "unicode", "sqlascii"]), "Only UTF8 is supported.").mark_reported(),
        Definition::new("client_min_messages", "notice", Typed(apply_message_level), "The lowest severity that is sent: debug, log, notice, warning or error."),
        Definition::new("cluster", "", Typed(apply_cluster), "The cluster of a materialized view without IN CLUSTER. Empty selects the oldest."),
        Definition::new("DateStyle", "ISO, MDY", Fixed(&["iso", "isomdy", "mdy"]), "Only ISO, MDY is supported.").mark_reported(),
        Definition::new("default_table_access_method", "heap", Fixed(&["heap"]), "Only heap is supported."),
        Definition::new("default_tablespace", "", Fixed(&[""]), "There are no tablespaces."),
        Definition::new("default_transaction_isolation", "serializable", Fixed(LEVELS), "A standard isolation level. It never weakens transaction_isolation."),
        Definition::new("default_transaction_read_only", "off", Typed(apply_default_read_only), "Whether new transactions are read-only: on or off.").mark_reported(),
        Definition::new("deployment_identity", "", ReadOnly, "The random identity of the deployment, which a resumed subscription names."),
        Definition::new("extra_float_digits", "1", Fixed(&["1", "2", "3"]), "Floats are written with the shortest exact digits, as with 1, 2 or 3."),
        Definition::new("idle_in_transaction_session_timeout", "1min", Typed(apply_idle_timeout), "Closes a session that is idle in a transaction for this duration, such as 30s. 0 disables it."),
        Definition::new("in_hot_standby", "off", ReadOnly, "Every frontend accepts writes.").mark_reported(),
        Definition::new("integer_datetimes", "on", ReadOnly, "Times are integer microseconds.").mark_reported(),
        Definition::new("IntervalStyle", "postgres", Fixed(&["postgres"]), "Only postgres is supported.").mark_reported(),
        Definition::new("is_superuser", "off", ReadOnly, "Whether the current user was a superuser when it became that.").mark_reported(),
        Definition::new("jit", "off", Free, "Accepted for drivers. It has no effect."),
        Definition::new("last_commit_timestamp", "0", ReadOnly, "The timestamp of the latest write of the session, or 0."),
        Definition::new("lock_timeout", "0", Free, "Accepted for drivers. No statement takes a lock."),
        Definition::new("max_identifier_length", "63", ReadOnly, "The identifier length that drivers may rely on."),
        Definition::new("max_index_keys", "32", ReadOnly, "The number of index columns that drivers may rely on."),
        Definition::new("min_timestamp", "", Typed(apply_min_timestamp), "The earliest timestamp of later reads, in milliseconds. It replaces the floor of a new connection."),
        Definition::new("password_encryption", "scram-sha-256", Fixed(&["scramsha256"]), "Only scram-sha-256 is supported."),
        Definition::new(super::ROLE_SETTING, super::role::NO_ROLE, Free, "The role whose privileges the session uses, or none for its user."),
        Definition::new("row_security", "on", Free, "Accepted for dump files. There are no row policies."),
        Definition::new("real_time_recency", "off", Typed(apply_real_time_recency), "Whether a read waits until its sources have all earlier commits of their upstreams: on or off."),
        Definition::new("search_path", "\"$user\", public", Typed(apply_search_path), "The comma-separated schemas that are searched for unqualified names."),
        Definition::new("server_encoding", "UTF8", ReadOnly, "The encoding of stored text.").mark_reported(),
        Definition::new("server_version", SERVER_VERSION, ReadOnly, "The PostgreSQL release that Tidemark follows.").mark_reported(),
        Definition::new("server_version_num", "150000", ReadOnly, "server_version as an integer."),
        Definition::new("session_authorization", "", ReadOnly, "The user of the session.").mark_reported(),
        Definition::new("standard_conforming_strings", "on", Fixed(ON), "Only on is supported.").mark_reported(),
        Definition::new("statement_timeout", "0", Typed(apply_statement_timeout), "Cancels a statement after this duration, such as 500ms. 0 disables it."),
        Definition::new("synchronous_commit", "on", Free, "Accepted for drivers. Every commit is durable."),
        Definition::new("tcp_user_timeout", "1min", Typed(apply_tcp_user_timeout), "Closes a session whose client accepts no pending data for this duration. 0 leaves that to the kernel."),
        Definition::new("TimeZone", "UTC", Typed(apply_time_zone), "The zone of timestamptz input and output, such as Europe/Berlin.").mark_reported(),
        Definition::new(ISOLATION_SETTING, STRICT_SERIALIZABLE, Typed(apply_isolation), "One of 'strict serializable', 'serializable' and 'bounded staleness DURATION'.").mark_reported(),
        Definition::new("transaction_read_only", "off", ReadOnly, "Whether the current transaction is read-only: either on or off."),
        Definition::new("transaction_timeout", "0", Fixed(&["0"]), "Only 0 is supported."),
        Definition::new("quote_all_identifiers", "off", Free, "Accepted for pg_dump. It has no effect."),
        Definition::new("synchronize_seqscans", "on", Free, "Accepted for pg_dump. It has no effect."),
        Definition::new("xmloption", "content", Free, "Accepted for dump files. There is no xml type."),
    ]
};

/// The name of the setting that selects the [`Isolation`].
pub const ISOLATION_SETTING: &str = "transaction_isolation";
/// Its default.
pub const STRICT_SERIALIZABLE: &str = "strict serializable";

/// Returns the setting `name`, ignoring case.
pub fn find_definition(name: &str) -> Option<&'static Definition> {
    DEFINITIONS.iter().find(|definition| definition.name.eq_ignore_ascii_case(name))
}

/// Parses the value of a boolean setting.
pub fn parse_boolean(text: &str) -> Option<bool> {
    parse_text(text, ScalarType::Bool, TimeZone::UTC, &Arena::new()).ok()?.as_bool()
}

/// Returns the text of a boolean setting.
pub fn format_boolean(value: bool) -> &'static str {
    if value { "on" } else { "off" }
}

/// Returns the text of the `transaction_isolation` setting.
pub fn format_isolation(isolation: Isolation) -> String {
    match isolation {
        Isolation::StrictSerializable => STRICT_SERIALIZABLE.to_owned(),
        Isolation::Serializable => "serializable".to_owned(),
        Isolation::BoundedStaleness { max_staleness_ms } => {
            format!("bounded staleness {}", format_duration(max_staleness_ms))
        }
    }
}

fn apply_message_level(values: &mut Values, text: &str) -> Option<String> {
    let level = text.to_ascii_lowercase();
    (values.sends_notices, values.sends_warnings) = match level.trim_end_matches(char::is_numeric) {
        "debug" | "log" | "info" | "notice" => (true, true),
        "warning" => (false, true),
        "error" => (false, false),
        _ => return None,
    };
    Some(level)
}

fn apply_cluster(values: &mut Values, text: &str) -> Option<String> {
    values.update_bind_context(|context| context.cluster = (!text.is_empty()).then(|| text.to_owned()));
    Some(text.to_owned())
}

fn apply_real_time_recency(values: &mut Values, text: &str) -> Option<String> {
    values.has_real_time_recency = parse_boolean(text)?;
    Some(format_boolean(values.has_real_time_recency).to_owned())
}

fn apply_default_read_only(values: &mut Values, text: &str) -> Option<String> {
    values.is_default_read_only = parse_boolean(text)?;
    Some(format_boolean(values.is_default_read_only).to_owned())
}

fn apply_idle_timeout(values: &mut Values, text: &str) -> Option<String> {
    apply_timeout(&mut values.idle_in_transaction_timeout, text)
}

fn apply_statement_timeout(values: &mut Values, text: &str) -> Option<String> {
    apply_timeout(&mut values.statement_timeout, text)
}

fn apply_tcp_user_timeout(values: &mut Values, text: &str) -> Option<String> {
    apply_timeout(&mut values.tcp_user_timeout, text)
}

fn apply_timeout(timeout: &mut Option<Duration>, text: &str) -> Option<String> {
    let timeout_ms = parse_duration_ms(text)?;
    *timeout = (timeout_ms > 0).then(|| Duration::from_millis(timeout_ms));
    Some(format_duration(timeout_ms))
}

fn apply_min_timestamp(values: &mut Values, text: &str) -> Option<String> {
    values.min_timestamp = match text.trim() {
        "" => None,
        digits => Some(digits.parse::<i64>().ok()?.try_into().ok()?),
    };
    Some(text.trim().to_owned())
}

fn apply_time_zone(values: &mut Values, text: &str) -> Option<String> {
    let offset_name;
    let text = match text.strip_prefix("INTERVAL '").and_then(|rest| rest.strip_suffix('\'')) {
        Some(interval) => {
            let offset = Interval::parse(interval).ok().filter(|offset| offset.months == 0 && offset.days == 0)?;
            let seconds = (offset.microseconds / 1_000_000).abs();
            let fields = [seconds / 3600, seconds / 60 % 60, seconds % 60];
            offset_name = match TimeZone::from_offset_fields(offset.microseconds < 0, fields).ok()? {
                TimeZone::UTC => "0".to_owned(),
                zone => zone.to_string(),
            };
            &offset_name
        }
        None => text,
    };
    let time_zone = TimeZone::parse(text).ok()?;
    values.update_bind_context(|context| context.time_zone = time_zone);
    Some(time_zone.format_setting(text))
}

fn apply_search_path(values: &mut Values, text: &str) -> Option<String> {
    let mut is_quoted = false;
    let is_separator = |character| {
        is_quoted ^= character == '"';
        character == ',' && !is_quoted
    };
    let names = text.split(is_separator).map(str::trim).filter(|name| !name.is_empty());
    let names = names.map(|name| match name.strip_prefix('"') {
        Some(quoted) => Some(quoted.strip_suffix('"')?.replace("\"\"", "\"")),
        None => Some(name.to_ascii_lowercase()),
    });
    let search_path = names.collect::<Option<_>>()?;
    values.update_bind_context(|context| context.search_path = search_path);
    Some(text.to_owned())
}

fn apply_isolation(values: &mut Values, text: &str) -> Option<String> {
    values.isolation = match text.trim().to_ascii_lowercase().as_str() {
        STRICT_SERIALIZABLE => Isolation::StrictSerializable,
        "serializable" => Isolation::Serializable,
        // The standard's weaker levels are satisfied by the current mode.
        "repeatable read" | "read committed" | "read uncommitted" => values.isolation,
        mode => Isolation::BoundedStaleness {
            max_staleness_ms: parse_duration_ms(mode.strip_prefix("bounded staleness ")?)?,
        },
    };
    Some(format_isolation(values.isolation))
}

/// Parses milliseconds or an interval, up to PostgreSQL's limit of `i32::MAX` milliseconds.
fn parse_duration_ms(text: &str) -> Option<u64> {
    let duration_us = match text.trim().parse::<f64>() {
        Ok(duration_ms) if duration_ms.is_finite() => (duration_ms.round_ties_even() * 1000.0) as i128,
        Ok(_) => return None,
        Err(_) => Interval::parse(text).ok()?.to_total_microseconds(),
    };
    let duration_ms = u64::try_from(duration_us).ok()?.div_ceil(1000);
    (duration_ms <= i32::MAX as u64).then_some(duration_ms)
}

/// Formats a duration in the largest unit that divides it.
fn format_duration(duration_ms: u64) -> String {
    let units = [(86_400_000, "d"), (3_600_000, "h"), (60_000, "min"), (1000, "s"), (1, "ms")];
    match units.into_iter().find(|&(unit_ms, _)| duration_ms >= unit_ms && duration_ms.is_multiple_of(unit_ms)) {
        Some((unit_ms, unit)) => format!("{}{unit}", duration_ms / unit_ms),
        None => "0".to_owned(),
    }
}
