//! Statements that concern only the session: transaction control, settings and cursors.

use std::time::Duration;

use tidemark_repr::{Datum, Row, SqlError, SqlResult, SqlState};
use tidemark_sql::plan::{SessionCommand, TransactionModes};

use super::Session;
use super::context::borrow_context;
use super::portal::RowSource;
use super::query::build_text_rows;
use super::transaction::Block;
use crate::protocol::{CommandTag, Severity};
use crate::settings::DEFINITIONS;
use crate::statement::Compiled;

impl Session {
    /// Runs `command`. Returns its rows, or `None` if it has sent its whole response.
    pub(super) async fn execute_command(
        &mut self,
        command: &SessionCommand,
        compiled: &Compiled,
    ) -> SqlResult<Option<RowSource>> {
        let tag = match command {
            SessionCommand::Begin(modes) => self.begin_transaction(*modes).map(|()| "BEGIN")?,
            SessionCommand::Commit if self.transaction.block != Block::Failed => {
                self.warn_outside_block();
                self.commit_transaction().await.map(|()| "COMMIT")?
            }
            SessionCommand::Commit | SessionCommand::Rollback => {
                self.warn_outside_block();
                self.reset_transaction(false);
                "ROLLBACK"
            }
            SessionCommand::Savepoint(name) => self.create_savepoint(name).map(|()| "SAVEPOINT")?,
            SessionCommand::ReleaseSavepoint(name) => self.release_savepoint(name).map(|()| "RELEASE")?,
            SessionCommand::RollbackToSavepoint(name) => self.rollback_to_savepoint(name).map(|()| "ROLLBACK")?,
            SessionCommand::SetTransaction(modes) => self.set_transaction_modes(*modes).map(|()| "SET")?,
            SessionCommand::SetSessionCharacteristics(modes) => self.set_session_modes(*modes).map(|()| "SET")?,
            SessionCommand::Set { name, value, is_local } => {
                self.execute_set(name, value.as_deref(), *is_local).await?;
                if value.is_some() { "SET" } else { "RESET" }
            }
            SessionCommand::ResetAll => {
                self.reset_settings()?;
                "RESET"
            }
            SessionCommand::Show(name) => return self.show_settings(Some(name), compiled).map(Some),
            SessionCommand::ShowAll => return self.show_settings(None, compiled).map(Some),
            SessionCommand::DiscardAll => self.discard_all().map(|()| "DISCARD ALL")?,
            SessionCommand::Fetch { name, count, timeout_ms, is_move } => {
                let row_count = count.map_or(usize::MAX, |count| count as usize);
                let source = Box::pin(self.fetch_rows(name, row_count, timeout_ms.map(Duration::from_millis))).await?;
                if !is_move {
                    return Ok(Some(source));
                }
                let row_count = Box::pin(self.skip_rows(source)).await?;
                self.connection.output.write_counted_completion("MOVE", row_count);
                return Ok(None);
            }
            SessionCommand::Close(Some(name)) => self.portals.take_portal(name).map(|_| "CLOSE CURSOR")?,
            SessionCommand::Close(None) => {
                self.portals.clear();
                "CLOSE CURSOR ALL"
            }
            SessionCommand::Deallocate(Some(name)) => {
                self.statements.get_statement(name)?;
                self.statements.remove_statement(name);
                "DEALLOCATE"
            }
            SessionCommand::Deallocate(None) => {
                self.statements.remove_named();
                "DEALLOCATE ALL"
            }
            SessionCommand::NoOp(tag) => tag,
        };
        self.connection.output.write_completion(tag);
        Ok(None)
    }

    fn begin_transaction(&mut self, modes: TransactionModes) -> SqlResult<()> {
        if self.transaction.block == Block::Explicit {
            self.send_notice(
                Severity::Warning,
                SqlState::ACTIVE_SQL_TRANSACTION,
                "there is already a transaction in progress",
            );
        }
        self.transaction.block = Block::Explicit;
        self.set_transaction_modes(modes)
    }

    fn warn_outside_block(&mut self) {
        if self.transaction.block == Block::Implicit {
            self.send_notice(
                Severity::Warning,
                SqlState::NO_ACTIVE_SQL_TRANSACTION,
                "there is no transaction in progress",
            );
        }
    }

    fn show_settings(&self, name: Option<&str>, compiled: &Compiled) -> SqlResult<RowSource> {
        let context = borrow_context!(self, 0);
        let rows = match name {
            Some(name) => build_text_rows([context.get_setting(name)?.as_ref()]),
            None => {
                let rows = DEFINITIONS.iter().map(|definition| {
                    let text = context.get_setting(definition.name)?;
                    Ok(Row::pack([definition.name, &text, definition.description].map(Datum::Text)))
                });
                rows.collect::<SqlResult<_>>()?
            }
        };
        Ok(RowSource::new(compiled.columns.clone(), rows, CommandTag::Plain("SHOW")))
    }

    fn discard_all(&mut self) -> SqlResult<()> {
        if self.transaction.block != Block::Implicit {
            return Err(SqlError::new(
                SqlState::ACTIVE_SQL_TRANSACTION,
                "DISCARD ALL cannot run inside a transaction block",
            ));
        }
        self.reset_settings()?;
        self.settings.set_role(None, false)?;
        self.statements.remove_named();
        self.portals.clear();
        Ok(())
    }
}
