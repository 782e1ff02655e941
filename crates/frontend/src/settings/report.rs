//! `ParameterStatus`: the settings that a client or a connection pooler is told of.
//!
//! A transaction pooler runs many clients in one session. It remembers a few reported settings for each client, and
//! sets them again before that client's next transaction. By default pgbouncer does so for five standard settings only,
//! so a stale mode that one client sets for the session would apply to the others, which would miss acknowledged writes.
//!
//! A session whose mode a statement has chosen therefore also reports it as a last element of `DateStyle`, which is among
//! the five, and of which drivers check only the start. Setting `DateStyle` restores the mode that it names. Without one it
//! can come from a pooler or from the client, so it only ever tightens the mode.
//!
//! A pooler gives the settings of its first session to all later clients. So a stale mode from the role or the options is
//! reported as `default`, which stands for the initial mode of whichever session it is set in.
//!
//! The results of `pg_backend_pid()` follow a client in the same way, as a further element. So whichever session runs its
//! write knows which calls of `pg_terminate_backend` forbid the commit.

use std::sync::Arc;

use tidemark_repr::SqlResult;
use tidemark_timeline::Isolation;

use super::{DEFINITIONS, Definition, ISOLATION_SETTING, Settings, SettingsSnapshot, format_isolation};
use crate::protocol::Output;

const DATE_STYLE_SETTING: &str = "DateStyle";
/// Precedes the mode in the reported `DateStyle`.
const ISOLATION_SEPARATOR: &str = ", transaction_isolation=";
/// Stands for the mode in which a session has started.
const INITIAL_ISOLATION: &str = "default";
/// Precedes the [`ClientIdentity`] in the reported `DateStyle`.
const IDENTITY_SEPARATOR: &str = ", backend_pid=";
/// Part of the statement with which pgbouncer passes a session to another client.
const POOLER_ASSIGNMENT: &str = "SET DateStyle='";

/// The sessions whose process identifiers a client may have stored.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ClientIdentity {
    /// Its first and its latest result of `pg_backend_pid()`.
    pub process_ids: [i32; 2],
    /// The timestamp of a metadata version from before the first.
    pub start_timestamp: u64,
}

impl ClientIdentity {
    fn parse(text: &str) -> Option<Self> {
        let (process_ids, start_timestamp) = text.split_once('@')?;
        let (first, latest) = process_ids.split_once('/')?;
        Some(Self {
            process_ids: [first.parse().ok()?, latest.parse().ok()?],
            start_timestamp: start_timestamp.parse().ok()?,
        })
    }
}

impl Settings {
    /// Records that the client has read `process_id` while the metadata had `start_timestamp`.
    pub fn add_process_id(&mut self, process_id: i32, start_timestamp: u64) {
        let first = ClientIdentity { process_ids: [process_id; 2], start_timestamp };
        self.client_identity.get_or_insert(first).process_ids[1] = process_id;
    }

    /// Tells the client of the reported settings that changed. Returns whether any value may have.
    pub fn report_changes(&mut self, output: &mut Output) -> bool {
        let has_new_identity =
            std::mem::replace(&mut self.reported_identity, self.client_identity) != self.client_identity;
        if !has_new_identity
            && self.reported.as_ref().is_some_and(|reported| Arc::ptr_eq(&reported.current, &self.state.current))
        {
            return false;
        }
        let previous = self.reported.replace(self.state.clone());
        // The pooler does not know that its client has chosen a mode which the session already had.
        let has_unreported_choice = std::mem::take(&mut self.has_unreported_choice);
        for definition in DEFINITIONS.iter().filter(|definition| definition.is_reported) {
            let text = self.format_report(&self.state, definition);
            if ((has_unreported_choice || has_new_identity) && definition.name == DATE_STYLE_SETTING)
                || previous.as_ref().is_none_or(|previous| self.format_report(previous, definition) != text)
            {
                output.write_parameter_status(definition.name, &text);
            }
        }
        true
    }

    /// Sets `DateStyle` for the session to `text`, and the isolation and the identity to those with which `text` would be
    /// reported. An identity remains if the client itself has sent the `statement`.
    pub fn set_pooled_date_style(&mut self, mut text: &str, statement: &str) -> SqlResult<()> {
        if let Some((rest, suffix)) = text.split_once(IDENTITY_SEPARATOR)
            && let Some(identity) = ClientIdentity::parse(suffix)
        {
            (text, self.client_identity) = (rest, Some(identity));
        } else if statement.contains(POOLER_ASSIGNMENT) {
            self.client_identity = None;
        }
        if let Some((date_style, isolation)) = text.split_once(ISOLATION_SEPARATOR) {
            self.set_value(ISOLATION_SETTING, Some(isolation).filter(|text| *text != INITIAL_ISOLATION), false)?;
            return self.set_value(DATE_STYLE_SETTING, Some(date_style), false);
        }
        if get_max_staleness_ms(self.state.committed.isolation) > get_max_staleness_ms(self.initial.isolation) {
            self.set_value(ISOLATION_SETTING, None, false)?;
        }
        self.set_value(DATE_STYLE_SETTING, Some(text), false)
    }

    fn format_report(&self, state: &SettingsSnapshot, definition: &Definition) -> String {
        let text = state.current.get_text(definition.name).unwrap_or(definition.default);
        let text = match state.committed.isolation {
            _ if definition.name != DATE_STYLE_SETTING => return text.to_owned(),
            chosen if state.committed.is_isolation_chosen => {
                format!("{text}{ISOLATION_SEPARATOR}{}", format_isolation(chosen))
            }
            Isolation::StrictSerializable => text.to_owned(),
            _ => format!("{text}{ISOLATION_SEPARATOR}{INITIAL_ISOLATION}"),
        };
        match self.client_identity {
            Some(ClientIdentity { process_ids: [first, latest], start_timestamp }) => {
                format!("{text}{IDENTITY_SEPARATOR}{first}/{latest}@{start_timestamp}")
            }
            None => text,
        }
    }
}

/// Returns `None` for the strict mode, which is tighter than every bound.
fn get_max_staleness_ms(isolation: Isolation) -> Option<u64> {
    match isolation {
        Isolation::StrictSerializable => None,
        Isolation::BoundedStaleness { max_staleness_ms } => Some(max_staleness_ms),
        Isolation::Serializable => Some(u64::MAX),
    }
}
