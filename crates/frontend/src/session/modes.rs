//! `SET`, `RESET` and the modes of a transaction.
//!
//! As in PostgreSQL, an isolation that is set inside a transaction block ends with the block, and a new default access
//! mode applies from the next transaction. Unlike there, an isolation that is set outside a block lasts for the session.

use tidemark_repr::{SqlError, SqlResult, SqlState};
use tidemark_sql::plan::TransactionModes;
use tidemark_timeline::Isolation;

use super::Session;
use super::transaction::Block;
use crate::settings::{
    ISOLATION_SETTING, ROLE_SETTING, STRICT_SERIALIZABLE, Settings, format_boolean, format_isolation, parse_boolean,
    resolve_role,
};

impl Session {
    /// Executes `SET`, or `RESET` without a `value`.
    pub(super) async fn execute_set(&mut self, name: &str, value: Option<&str>, is_local: bool) -> SqlResult<()> {
        if !name.eq_ignore_ascii_case(ROLE_SETTING) {
            return self.set_value(name, value, is_local);
        }
        let Some(role) = value else { return self.settings.set_role(None, is_local) };
        let catalog = Box::pin(self.ask_oracle()).await?.catalog;
        // The transaction binds in its own catalog, and is checked in the current one, so both must have the role.
        if let Some(own_catalog) = self.find_catalog() {
            let user = &self.settings.bind_context.user;
            if resolve_role(own_catalog, user, role) != resolve_role(&catalog, user, role) {
                let error =
                    SqlError::unsupported("SET ROLE to a role that has changed since the start of the transaction");
                return Err(error.with_hint("End the transaction first."));
            }
        }
        self.settings.set_role(Some((role, &catalog)), is_local)
    }

    fn set_value(&mut self, name: &str, value: Option<&str>, is_local: bool) -> SqlResult<()> {
        self.pin_access_mode();
        let is_in_block = self.transaction.block != Block::Implicit;
        match (name.to_ascii_lowercase().as_str(), value) {
            ("transaction_read_only", Some(text)) => {
                let is_read_only = parse_boolean(text).ok_or_else(|| {
                    let message = format!("parameter \"{name}\" requires a Boolean value, not \"{text}\"");
                    SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message)
                })?;
                return self.set_access_mode(is_read_only);
            }
            // `RESET` is never confined to the block, so that it cannot leave a stale mode behind.
            (ISOLATION_SETTING, _) => return self.set_isolation(value, is_local || (is_in_block && value.is_some())),
            ("datestyle", Some(text)) if !is_in_block && !is_local => {
                let statement = self.connection.get_handle().activity.lock().query.clone().unwrap_or_default();
                return self.change_isolation(|settings| settings.set_pooled_date_style(text, &statement));
            }
            _ => self.settings.set_value(name, value, is_local)?,
        }
        if let Some(snapshot) = &self.transaction.snapshot
            && self.settings.min_timestamp > Some(snapshot.timestamp)
        {
            return Err(
                build_late_change_error(name).with_detail(format!("The transaction reads at {}.", snapshot.timestamp))
            );
        }
        self.timeline.request_floor(self.settings.min_timestamp);
        Ok(())
    }

    /// Executes `RESET ALL`. A transaction keeps the isolation that has selected its snapshot, or that `ROLLBACK TO` restores.
    pub(super) fn reset_settings(&mut self) -> SqlResult<()> {
        self.pin_access_mode();
        let isolation = self.settings.isolation;
        self.settings.reset_all();
        if self.transaction.snapshot.is_some() || self.transaction.has_savepoints() {
            self.settings.set_value(ISOLATION_SETTING, Some(&format_isolation(isolation)), true)?;
        }
        Ok(())
    }

    /// Executes `SET SESSION CHARACTERISTICS`.
    pub(super) fn set_session_modes(&mut self, modes: TransactionModes) -> SqlResult<()> {
        if modes.is_strict {
            self.set_isolation(Some(STRICT_SERIALIZABLE), false)?;
        }
        if let Some(is_read_only) = modes.is_read_only {
            self.set_value("default_transaction_read_only", Some(format_boolean(is_read_only)), false)?;
        }
        Ok(())
    }

    /// Applies the `modes` of `BEGIN` or `SET TRANSACTION`.
    pub(super) fn set_transaction_modes(&mut self, modes: TransactionModes) -> SqlResult<()> {
        if modes.is_strict {
            self.set_isolation(Some(STRICT_SERIALIZABLE), true)?;
        }
        modes.is_read_only.map_or(Ok(()), |is_read_only| self.set_access_mode(is_read_only))
    }

    fn set_isolation(&mut self, value: Option<&str>, is_local: bool) -> SqlResult<()> {
        self.change_isolation(|settings| settings.set_value(ISOLATION_SETTING, value, is_local))
    }

    /// Applies `change`, and fails if it is too late in the transaction for the resulting isolation.
    fn change_isolation(&mut self, change: impl FnOnce(&mut Settings) -> SqlResult<()>) -> SqlResult<()> {
        let previous = self.settings.isolation;
        change(&mut self.settings)?;
        let isolation = self.settings.isolation;
        if isolation == previous {
            return Ok(());
        }
        // `ROLLBACK TO` would restore the setting, but not replace a snapshot that was selected with it.
        if self.transaction.has_savepoints() {
            return Err(build_late_change_error(ISOLATION_SETTING));
        }
        let is_weaker = previous == Isolation::StrictSerializable || isolation == Isolation::Serializable;
        if self.transaction.snapshot.is_some() && !is_weaker {
            return Err(build_late_change_error(ISOLATION_SETTING));
        }
        Ok(())
    }

    fn set_access_mode(&mut self, is_read_only: bool) -> SqlResult<()> {
        // The reads of a read-only transaction are not recorded, so no write could be validated.
        if !is_read_only && self.is_read_only() && !self.transaction.is_fresh() {
            return Err(build_late_change_error("transaction read-write mode"));
        }
        self.transaction.is_read_only = Some(is_read_only);
        Ok(())
    }

    /// Makes the transaction's access mode independent of later changes to `default_transaction_read_only`.
    fn pin_access_mode(&mut self) {
        self.transaction.is_read_only = Some(self.is_read_only());
    }
}

fn build_late_change_error(subject: &str) -> SqlError {
    SqlError::new(SqlState::ACTIVE_SQL_TRANSACTION, format!("{subject} must be set before any query or savepoint"))
}
