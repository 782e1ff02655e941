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

impl Settings {
    /// Tells the client of the reported settings that changed. Returns whether any value may have.
    pub fn report_changes(&mut self, output: &mut Output) -> bool {
        if self.reported.as_ref().is_some_and(|reported| Arc::ptr_eq(&reported.current, &self.state.current)) {
            return false;
        }
        let previous = self.reported.replace(self.state.clone());
        // The pooler does not know that its client has chosen a mode which the session already had.
        let has_unreported_choice = std::mem::take(&mut self.has_unreported_choice);
        for definition in DEFINITIONS.iter().filter(|definition| definition.is_reported) {
            let text = self.format_report(&self.state, definition);
            if (has_unreported_choice && definition.name == DATE_STYLE_SETTING)
                || previous.as_ref().is_none_or(|previous| self.format_report(previous, definition) != text)
            {
                output.write_parameter_status(definition.name, &text);
            }
        }
        true
    }

    /// Sets `DateStyle` for the session to `text`, and the isolation to the one with which `text` would be reported.
    pub fn set_pooled_date_style(&mut self, text: &str) -> SqlResult<()> {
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
        match state.committed.isolation {
            _ if definition.name != DATE_STYLE_SETTING => text.to_owned(),
            chosen if state.committed.is_isolation_chosen => {
                format!("{text}{ISOLATION_SEPARATOR}{}", format_isolation(chosen))
            }
            Isolation::StrictSerializable => text.to_owned(),
            _ => format!("{text}{ISOLATION_SEPARATOR}{INITIAL_ISOLATION}"),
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
