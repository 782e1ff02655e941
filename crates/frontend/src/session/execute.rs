//! The execution of one portal.

use std::sync::Arc;

use tidemark_expr::{CastContext, ScalarExpr};
use tidemark_repr::{Row, RowPacker, ScalarType, SqlError, SqlResult, SqlState};

use super::Session;
use super::portal::{Portal, PortalState, RowSource};
use super::prepare::Prepared;
use super::query::build_text_rows;
use crate::protocol::{CommandTag, Formats, Signal};
use crate::statement::{Action, Compiled};
use crate::threads::move_task;
use tidemark_sql::plan::SessionCommand;

/// Where a statement stands in the client's input. That decides whether it ends an implicit transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Position {
    /// Further statements follow in its simple query.
    InsideQuery,
    /// It is the last of several statements of a simple query.
    EndOfQuery,
    /// It is the only statement of a simple query.
    WholeQuery,
    /// It arrived in an `Execute` message.
    Extended,
}

impl Session {
    /// Returns whether the statement at `position` is the last before its implicit transaction ends.
    pub(super) async fn wait_and_test_last_statement(&mut self, position: Position) -> SqlResult<bool> {
        match position {
            Position::InsideQuery => Ok(false),
            Position::EndOfQuery | Position::WholeQuery => Ok(true),
            Position::Extended => {
                if let Some(is_sync_next) = self.connection.try_is_sync_next()? {
                    return Ok(is_sync_next);
                }
                // The client can stall for any time, and its next input outdates the answer anyway.
                self.timeline.discard_oracle_answer();
                self.update_idle_timeout();
                self.connection.is_sync_next().await
            }
        }
    }

    /// Starts or continues `portal`, and sends up to `row_limit` rows.
    pub(super) async fn execute_portal(
        &mut self,
        portal: &mut Portal,
        row_limit: usize,
        position: Position,
    ) -> SqlResult<()> {
        let compiled = &portal.prepared.compiled;
        let command = compiled.as_session_command();
        self.check_transaction_usable(command)?;
        if self.conflicted_block.is_some() {
            Box::pin(self.resume_conflicted_block(compiled)).await?;
        }
        if command.is_none() && matches!(portal.state, PortalState::Unstarted) && self.needs_revocation_check() {
            Box::pin(self.wait_and_fail_if_revoked(&portal.prepared)).await?;
        }
        if matches!(portal.state, PortalState::Unstarted) && self.may_wait_for_sources(compiled) {
            Box::pin(self.wait_for_sources(&portal.prepared, position)).await?;
        }
        if let (PortalState::Unstarted, Action::Select(select)) = (&portal.state, &compiled.action)
            && row_limit == usize::MAX
            && select.is_deferrable()
        {
            return self.defer_read(portal, position).await;
        }
        let ends_transaction = matches!(command, Some(SessionCommand::Commit | SessionCommand::Rollback));
        self.run_pending_reads(ends_transaction).await?;
        if !ends_transaction {
            self.start_bound_queries().await?;
        }
        if portal.early_start.is_some() {
            Box::pin(self.refresh_early_start(portal)).await;
        }
        let compiled = &portal.prepared.compiled;
        let command = compiled.as_session_command();
        self.mark_active(compiled);
        let source = match (std::mem::replace(&mut portal.state, PortalState::Finished(None)), command) {
            (PortalState::Unstarted, Some(command)) => self.execute_command(command, compiled).await?,
            (PortalState::Unstarted, None) => {
                let source = Box::pin(self.start_statement(portal, position)).await?;
                if let Some((source, described)) = source.as_ref().zip(portal.prepared.compiled.columns.as_ref()) {
                    self.replace_description(described, &source.columns, &portal.formats)?;
                    portal.prepared.record_description(&source.columns);
                    portal.actual_columns = Some(source.columns.clone());
                }
                source
            }
            (PortalState::Running(mut source), _) => {
                self.apply_pending_effects(&mut source).await.map(|()| Some(source))?
            }
            (PortalState::Failed(error), _) => return Err(error),
            (PortalState::Finished(Some(tag)), _) => Some(RowSource::new(None, [], tag)),
            (PortalState::Finished(None), _) => {
                return Err(SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, "the portal has already run"));
            }
        };
        if let Some(mut source) = source {
            let is_finished = Box::pin(self.send_rows(&mut source, &portal.formats, row_limit)).await?;
            portal.state =
                if is_finished { PortalState::Finished(Some(source.tag)) } else { PortalState::Running(source) };
        }
        Ok(())
    }

    /// Runs a statement. Returns its rows, or `None` if it has sent its whole response.
    async fn start_statement(&mut self, portal: &mut Portal, position: Position) -> SqlResult<Option<RowSource>> {
        if let Action::Execute { name, arguments } = &portal.prepared.compiled.action {
            // The statement can run again at another timestamp, and only the results of its arguments reach it.
            if !tidemark_query::list_clock_comparisons(arguments.iter().map(|(expression, _)| expression))
                .is_ok_and(|found| found.is_empty())
            {
                return Err(SqlError::unsupported("a condition on mz_now() in an argument of EXECUTE"));
            }
            let needs_clock = arguments.iter().any(|(expression, _)| tidemark_expr::clock::uses_mz_now(expression));
            if needs_clock {
                Box::pin(self.fix_transaction_clock()).await?;
            }
            (portal.prepared, portal.parameters) =
                self.run_computation(|session| session.bind_arguments(name, arguments, &portal.parameters)).await??;
            portal.has_named_statement = true;
            if self.may_wait_for_sources(&portal.prepared.compiled) {
                self.wait_for_sources(&portal.prepared, position).await?;
            }
            if self.needs_revocation_check() {
                self.wait_and_fail_if_revoked(&portal.prepared).await?;
            }
        }
        if position == Position::Extended && !self.portals.is_last_described(portal) {
            portal.prepared.check_cached_description()?;
        }
        let variable =
            self.may_change_columns(portal, position).then(|| Arc::new(portal.prepared.with_variable_columns()));
        let (prepared, parameters) = (variable.as_ref().unwrap_or(&portal.prepared), &portal.parameters);
        if !matches!(&prepared.compiled.action, Action::Select(select) if select.is_deferrable()) {
            move_task(&self.frontend.foreground).await;
        }
        match &prepared.compiled.action {
            Action::Empty => self.connection.output.write_signal(Signal::EmptyQuery),
            Action::Select(_) | Action::Subscribe(_) => return self.open_rows(prepared, parameters).await.map(Some),
            Action::Mutate { mutation, tag } => {
                return self.execute_mutation(prepared, parameters, mutation, *tag, &portal.formats, position).await;
            }
            Action::CopyFrom(_) => self.execute_copy_from(prepared, position).await?,
            Action::CopyTo { options, .. } => {
                let source = self.open_rows(prepared, parameters).await?;
                self.copy_rows(source, options).await?;
            }
            Action::Explain(_) | Action::ExplainTimestamp(_) => {
                return self.execute_explain(prepared, parameters).await.map(Some);
            }
            Action::Ddl(_) => self.execute_ddl(prepared, position).await?,
            Action::Declare { name, source } => {
                // As in PostgreSQL, a simple query of several statements counts as a block.
                if matches!(position, Position::WholeQuery | Position::Extended) {
                    self.check_transaction_block("DECLARE CURSOR")?;
                }
                self.declare_cursor(name, source, prepared, parameters).await?;
            }
            Action::Prepare { name, statement, parameter_types } => {
                let hints: Vec<_> = parameter_types.iter().copied().map(Some).collect();
                let prepared = self.prepare_statement(statement, &hints).await?;
                self.statements.insert_statement(name, prepared)?;
                self.connection.output.write_completion("PREPARE");
            }
            Action::Session(_) | Action::Execute { .. } => {
                return Err(SqlError::unsupported("EXECUTE of a statement that is not a query or a write"));
            }
        }
        Ok(None)
    }

    /// Returns the target of `EXECUTE name (arguments)` with its parameters.
    fn bind_arguments(
        &self,
        name: &str,
        arguments: &[(ScalarExpr, ScalarType)],
        parameters: &Row,
    ) -> SqlResult<(Arc<Prepared>, Row)> {
        let prepared = self.statements.get_statement(name)?;
        let types = &prepared.compiled.parameter_types;
        if arguments.len() != types.len() {
            let message =
                format!("prepared statement \"{name}\" takes {} parameters, not {}", types.len(), arguments.len());
            return Err(SqlError::new(SqlState::SYNTAX_ERROR, message));
        }
        let (mut packer, time_zone) = (RowPacker::new(), self.settings.bind_context.time_zone);
        for (index, ((argument, source), &target)) in arguments.iter().zip(types).enumerate() {
            if source.has_object_names() && target.get_element_type().unwrap_or(target).is_string() {
                return Err(SqlError::unsupported(format_args!(
                    "an argument of type {source} for a {target} parameter"
                )));
            }
            let converted =
                argument.clone().cast(*source, target, CastContext::Assignment, time_zone).map_err(|error| {
                    if error.state != SqlState::CANNOT_COERCE {
                        return error;
                    }
                    let number = index + 1;
                    let message =
                        format!("parameter ${number} of type {source} cannot be coerced to the expected type {target}");
                    SqlError::new(SqlState::DATATYPE_MISMATCH, message)
                })?;
            packer.push_row(&self.evaluate_constant(&converted, parameters)?);
        }
        Ok((prepared.clone(), packer.finish()))
    }

    async fn declare_cursor(
        &mut self,
        name: &str,
        source: &Arc<Compiled>,
        prepared: &Arc<Prepared>,
        parameters: &Row,
    ) -> SqlResult<()> {
        let rows = self.open_rows(prepared, parameters).await?;
        let mut cursor = Portal::new(Prepared::new(None, source.clone()), Row::EMPTY, Formats::default());
        // The calls with side effects have run, and must not run twice.
        if source.as_select().is_ok_and(|select| select.effects.is_empty()) {
            cursor.early_start = self.record_early_start(prepared);
            cursor.parameters = if cursor.early_start.is_some() { parameters.clone() } else { Row::EMPTY };
        }
        cursor.actual_columns = Some(rows.columns.clone());
        cursor.state = PortalState::Running(rows);
        self.portals.insert_portal(name, cursor)?;
        self.connection.output.write_completion("DECLARE CURSOR");
        Ok(())
    }

    async fn execute_explain(&mut self, prepared: &Prepared, parameters: &Row) -> SqlResult<RowSource> {
        let catalog = self.resolve_catalog().await?;
        let compiled = self.resolve_plan(prepared, &catalog)?;
        let text = match &compiled.action {
            Action::Explain(text) => text.clone(),
            Action::ExplainTimestamp(select) => self.explain_timestamp(select, parameters).await?,
            _ => return Err(SqlError::internal("EXPLAIN was compiled to another statement")),
        };
        Ok(RowSource::new(compiled.columns.clone(), build_text_rows(text.lines()), CommandTag::Plain("EXPLAIN")))
    }
}
