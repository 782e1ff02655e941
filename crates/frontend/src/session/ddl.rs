//! DDL, from its execution to its commit.
//!
//! DDL changes only the transaction's own copy of the catalog. One cut then applies it together with the transaction's
//! rows. Other DDL may commit in between if each statement still has the same effect. The cut decides that from the
//! guards among the operations. The session also binds the statements again before, which gives their own errors.

use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use tidemark_catalog::{CatalogCapacity, CatalogMemory, CatalogOp};
use tidemark_client::ControlClient;
use tidemark_protocol::write::CommitRequest;
use tidemark_query::WaitReport;
use tidemark_repr::{Row, SqlError, SqlResult, SqlState};
use tidemark_sql::plan::{DdlStep, LOCK_TAG, StepStatement};
use tokio::time::Instant;

use super::Session;
use super::contention::Contention;
use super::context::borrow_context;
use super::execute::Position;
use super::pending_ddl::{DdlSource, PendingDdl, get_ddl_plan};
use super::prepare::Prepared;
use super::query::{add_wait_cause, build_statement_context};
use super::snapshot::StatementSnapshot;
use super::staging::{Staging, wait_for_archives};
use super::transaction::Block;
use super::write::{CopyData, MAX_RETRY_TIME};
use crate::protocol::Severity;
use crate::statement::{Compiled, Parsed};

/// Each further attempt of a replacement follows the commit of another one below the same view.
const MAX_REPLANNING_ATTEMPTS: usize = 256;
/// A hydrated definition serves within a second of its commit, unless its worker has failed since.
const SERVING_TIMEOUT: Duration = Duration::from_secs(10);

impl Session {
    /// Runs DDL, and commits the transaction if it is implicit and ends here.
    pub(super) async fn execute_ddl(&mut self, prepared: &Prepared, position: Position) -> SqlResult<()> {
        if get_ddl_plan(&prepared.compiled.action)?.tag == LOCK_TAG {
            let snapshot = self.ensure_snapshot().await?;
            return self
                .resolve_plan(prepared, &snapshot.catalog)
                .map(|_| self.connection.output.write_completion(LOCK_TAG));
        }
        self.check_writable(get_ddl_plan(&prepared.compiled.action)?.tag)?;
        let is_last = self.transaction.block == Block::Implicit && self.wait_and_test_last_statement(position).await?;
        let (is_autocommit, retry_deadline) = (is_last && self.transaction.is_fresh(), Instant::now() + MAX_RETRY_TIME);
        // Without steps, the commit repeats the statements itself.
        let is_repeatable = is_autocommit && !get_ddl_plan(&prepared.compiled.action)?.steps.is_empty();
        let copies_rows =
            get_ddl_plan(&prepared.compiled.action)?.tag == "CREATE TABLE AS" && self.transaction.is_fresh();
        let mut contention = Contention::new();
        loop {
            let attempt = async {
                let mut outcome = self.run_ddl_statement(prepared, is_last).await?;
                if copies_rows && is_last {
                    self.attach_reservation(&mut contention);
                } else if copies_rows && self.restart_with_reservation(&mut contention).await? {
                    outcome = self.run_ddl_statement(prepared, is_last).await?;
                }
                self.finish_ddl_statement(outcome, is_last).await
            };
            match Box::pin(attempt).await {
                Err(error)
                    if is_repeatable
                        && error.state == SqlState::SERIALIZATION_FAILURE
                        && self.transaction.is_fresh()
                        && Instant::now() < retry_deadline =>
                {
                    let published = self.frontend.node.control.get_published().timestamp;
                    contention.record_conflict(published);
                    self.start_retry(&mut contention, published).await?;
                }
                result => return result,
            }
        }
    }

    /// Adds the operations of `prepared` to the transaction, and returns its plan.
    async fn append_ddl(&mut self, prepared: &Prepared, is_last: bool) -> SqlResult<Arc<Compiled>> {
        let snapshot = self.ensure_snapshot().await?;
        let compiled = self.resolve_plan(prepared, &snapshot.catalog)?;
        let plan = get_ddl_plan(&compiled.action)?;
        let parsed = prepared.parsed.clone().ok_or_else(|| SqlError::internal("DDL has no statement"))?;
        let source = DdlSource { parsed, context: self.settings.bind_context.clone() };
        let ddl = self.transaction.pending_ddl.clone().unwrap_or_else(|| PendingDdl::new(snapshot.catalog.clone()));
        let ddl = self
            .connection
            .wait_for(ddl.append_statement(
                source.clone(),
                plan,
                is_last && plan.steps.is_empty(),
                &self.frontend.node.control,
            ))
            .await?
            .inspect_err(|error| {
                self.record_failed_statement(&source.parsed, &snapshot.catalog, &source.context, &[], error)
            })?;
        self.switch_catalog(&snapshot, ddl).await.map(|()| compiled)
    }

    /// Runs `prepared` and its steps. Returns its plan, and the number of rows if it is `CREATE TABLE AS`.
    async fn run_ddl_statement(
        &mut self,
        prepared: &Prepared,
        is_last: bool,
    ) -> SqlResult<(Arc<Compiled>, Option<u64>)> {
        let earlier_catalog = self.ensure_snapshot().await?.catalog;
        let compiled = self.append_ddl(prepared, is_last).await?;
        let plan = get_ddl_plan(&compiled.action)?;
        let mut row_count = None;
        for step in &plan.steps {
            self.transaction.listed_catalog = Some(earlier_catalog.clone());
            let result = Box::pin(self.run_ddl_step(step)).await;
            self.transaction.listed_catalog = None;
            row_count = result?.filter(|_| plan.tag == "CREATE TABLE AS");
        }
        Ok((compiled, row_count))
    }

    /// Commits if the statement `is_last`, and reports the result of [`Self::run_ddl_statement`].
    async fn finish_ddl_statement(
        &mut self,
        (compiled, row_count): (Arc<Compiled>, Option<u64>),
        is_last: bool,
    ) -> SqlResult<()> {
        let plan = get_ddl_plan(&compiled.action)?;
        if is_last {
            self.commit_changes().await?;
        }
        for notice in &plan.notices {
            self.send_notice(Severity::Notice, SqlState(*b"00000"), notice);
        }
        match row_count {
            Some(row_count) => self.connection.output.write_counted_completion("SELECT", row_count),
            None => self.connection.output.write_completion(plan.tag),
        }
        Ok(())
    }

    /// Returns the number of rows that `step` has inserted, if it inserts.
    async fn run_ddl_step(&mut self, step: &DdlStep) -> SqlResult<Option<u64>> {
        let StatementSnapshot { timestamp, catalog } = self.ensure_snapshot().await?;
        match step {
            DdlStep::Ddl(statement) => {
                let prepared = self.prepare_step(statement).await?;
                self.append_ddl(&prepared, false).await?;
            }
            DdlStep::Insert(statement) => {
                let prepared = self.prepare_step(statement).await?;
                return Ok(Some(self.buffer_write(&prepared, &Row::EMPTY, CopyData::default()).await?.row_count));
            }
            DdlStep::Validate(table, statement, violation) => {
                // The optimizer must not assume the constraint that is being validated.
                let (ddl, relaxed) =
                    (self.transaction.pending_ddl.clone(), Arc::new(catalog.without_changed_constraints([*table])));
                self.transaction.pending_ddl.iter_mut().for_each(|ddl| ddl.catalog = relaxed.clone());
                let result = match self.prepare_step(statement).await {
                    Ok(prepared) => self.open_rows(&prepared, &Row::EMPTY).await,
                    Err(error) => Err(error),
                };
                self.transaction.pending_ddl = ddl;
                if !result?.rows.is_empty() {
                    return Err(violation.clone());
                }
            }
            DdlStep::WaitForView(view) => {
                let committed =
                    self.transaction.snapshot.as_ref().and_then(|snapshot| snapshot.catalog.get_item(*view));
                let wait = self.frontend.source.wait_for_views(timestamp, committed.map(|item| item.id));
                if let Err(error) = self.connection.wait_for(wait).await? {
                    return Err(self.redact_view_error(error, &catalog, *view).await);
                }
            }
        }
        Ok(None)
    }

    async fn prepare_step(&mut self, statement: &StepStatement) -> SqlResult<Arc<Prepared>> {
        let prepared = self.prepare_statement(&Parsed::new(statement.0.clone(), None), &[]).await?;
        if self.needs_revocation_check() {
            self.wait_and_fail_if_revoked(&prepared).await?;
        }
        Ok(prepared)
    }

    /// Hydrates the materialized views that `operations` replace, and appends the operation that switches to them.
    async fn stage_replacements(
        &mut self,
        operations: &mut Vec<CatalogOp>,
        has_rows: bool,
    ) -> SqlResult<Option<Staging>> {
        self.connection.wait_for(wait_for_archives(&self.frontend.node.control, operations)).await??;
        let staging = Staging::plan_staging(&self.frontend.node.control, operations, has_rows)?;
        if let Some(staging) = &staging {
            self.timeline.discard_oracle_answer();
            self.connection
                .wait_for(staging.wait_until_hydrated(operations, &self.settings.bind_context.user))
                .await??;
            operations.push(staging.build_commit_operation());
        }
        Ok(staging)
    }

    /// Waits until the definitions that have hydrated serve. They are committed, so no failure of this wait is an error.
    async fn wait_until_serving(&mut self, staging: Option<Staging>) {
        if let Some(staging) = staging {
            let timestamp = self.frontend.node.control.get_published().timestamp;
            let wait = self.frontend.source.wait_for_views(timestamp, staging.list_hydrated_views());
            self.connection.wait_for(tokio::time::timeout(SERVING_TIMEOUT, wait)).await.ok();
        }
    }

    /// Makes the later statements of the transaction use the catalog of `ddl` instead of that of `snapshot`.
    async fn switch_catalog(&mut self, snapshot: &StatementSnapshot, ddl: PendingDdl) -> SqlResult<()> {
        self.ensure_work();
        let (values, report) = (borrow_context!(self, snapshot.timestamp), WaitReport::default());
        let context = build_statement_context(&self.frontend, snapshot, &[], &values, &[], &report);
        let (Some(work), Some(committed)) = (&mut self.transaction.work, &self.transaction.snapshot) else {
            return Err(SqlError::internal("DDL ran without a snapshot"));
        };
        let recording = work.record_ddl(&committed.catalog, &ddl.catalog, &context, &self.frontend.source);
        self.connection.wait_for(recording).await.map_err(|error| add_wait_cause(error, &report))??;
        self.transaction.pending_ddl = Some(ddl);
        self.transaction.change_count += 1;
        Ok(())
    }

    /// Commits `ddl` together with `rows`. The client has seen its effect, so that must still be the same.
    /// `guards` precede its operations.
    pub(super) async fn commit_observed_ddl(
        &mut self,
        ddl: PendingDdl,
        rows: Option<CommitRequest>,
        guards: Vec<CatalogOp>,
    ) -> SqlResult<()> {
        let mut ddl = self.rebase_statements(&ddl).await?.unwrap_or(ddl);
        if rows.as_ref().is_none_or(|request| !request.has_changes()) {
            for _ in 1..MAX_REPLANNING_ATTEMPTS {
                match self.commit_checked_ddl(ddl.clone(), rows.clone(), guards.clone()).await {
                    Err(error) if error.state == SqlState::SERIALIZATION_FAILURE => {
                        ddl = self.rebase_statements(&ddl).await?.ok_or(error)?
                    }
                    result => return result,
                }
            }
        }
        self.commit_checked_ddl(ddl, rows, guards).await
    }

    /// Calls [`PendingDdl::rebase_statements`] with the current catalog.
    async fn rebase_statements(&mut self, ddl: &PendingDdl) -> SqlResult<Option<PendingDdl>> {
        // In a string of statements, the cached answer is the transaction's own snapshot.
        self.timeline.discard_oracle_answer();
        let catalog = self.ask_oracle().await?.catalog;
        ddl.rebase_statements(catalog, &self.frontend.node.control).await
    }

    async fn commit_checked_ddl(
        &mut self,
        ddl: PendingDdl,
        rows: Option<CommitRequest>,
        guards: Vec<CatalogOp>,
    ) -> SqlResult<()> {
        let mut operations = Vec::from_iter(guards.into_iter().chain(self.collect_operations(&ddl)?));
        let Some(mut request) = rows else { return self.commit_operations(operations).await? };
        let staging = self.stage_replacements(&mut operations, request.has_changes()).await?;
        // The coordinator refuses a transaction with rows without a reason.
        let catalog = self.frontend.node.control.get_metadata().catalog.clone();
        CatalogCapacity::default().admit_operations(&catalog, &operations)?;
        request.dependencies.operations = operations;
        self.commit_request(request).await?;
        self.wait_until_serving(staging).await;
        Ok(())
    }

    /// Commits an implicit transaction that has only `ddl`. If it conflicts with other DDL, it runs again.
    pub(super) async fn commit_repeatable_ddl(&mut self, mut ddl: PendingDdl) -> SqlResult<()> {
        let retry_deadline = Instant::now() + MAX_RETRY_TIME;
        loop {
            let operations = self.collect_operations(&ddl)?;
            let Err(refusal) = self.commit_operations(operations).await? else { return Ok(()) };
            self.timeline.discard_oracle_answer();
            let catalog = self.ask_oracle().await?.catalog;
            if catalog.get_version() == ddl.base_version || Instant::now() >= retry_deadline {
                return Err(refusal);
            }
            match self.connection.wait_for(ddl.repeat_statements(catalog, &self.frontend.node.control)).await?? {
                Some(repeated) => ddl = repeated,
                None => return self.repeat_with_steps(&ddl, retry_deadline).await,
            }
        }
    }

    /// Runs the statements of `ddl` and their steps in a new transaction, and commits that. It retries until `retry_deadline`.
    fn repeat_with_steps<'a>(
        &'a mut self,
        ddl: &'a PendingDdl,
        retry_deadline: Instant,
    ) -> BoxFuture<'a, SqlResult<()>> {
        Box::pin(async move {
            loop {
                for DdlSource { parsed, context } in ddl.list_sources() {
                    let settings = self.settings.take_snapshot();
                    self.settings.set_bind_context(context.clone());
                    let result = match self.prepare_statement(parsed, &[]).await {
                        Ok(prepared) => self.run_ddl_statement(&prepared, false).await,
                        Err(error) => Err(error),
                    };
                    self.settings.restore_snapshot(settings);
                    result?;
                }
                // The commit must not repeat the statements itself.
                self.transaction.has_read = true;
                match self.commit_changes().await {
                    Err(error) if error.state == SqlState::SERIALIZATION_FAILURE && Instant::now() < retry_deadline => {
                        self.timeline.discard_oracle_answer();
                    }
                    result => return result,
                }
            }
        })
    }

    fn collect_operations(&self, ddl: &PendingDdl) -> SqlResult<Vec<CatalogOp>> {
        let mut operations = Vec::from_iter(ddl.list_guarded_operations().cloned());
        if !operations.is_empty() {
            operations.insert(0, CatalogOp::RequireRole(self.settings.bind_context.user.get_session_user().clone()));
        }
        ControlClient::check_ddl_size(&operations)?;
        // The leader checks this again, but it would need memory for the request.
        CatalogMemory::default().admit_operations(&self.frontend.node.control.get_metadata(), &operations)?;
        Ok(operations)
    }

    /// Commits DDL without rows. The inner error is the coordinator's refusal of `operations`.
    async fn commit_operations(&mut self, mut operations: Vec<CatalogOp>) -> SqlResult<SqlResult<()>> {
        // A transaction that changes nothing is serialized at its snapshot.
        if operations.iter().all(CatalogOp::is_guard) {
            return Ok(Ok(()));
        }
        let staging = self.stage_replacements(&mut operations, false).await?;
        let outcome = self
            .run_commit(|frontend, gate| {
                Box::pin(async move { frontend.node.control.execute_ddl_with_gate(operations, Some(&gate)).await })
            })
            .await?;
        self.wait_until_serving(staging.filter(|_| outcome.is_ok())).await;
        Ok(outcome)
    }
}
