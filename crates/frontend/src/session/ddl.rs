//! DDL, from its execution to its commit.
//!
//! DDL changes only the transaction's own copy of the catalog. One cut then applies it together with the transaction's
//! rows. Other DDL may commit in between if each statement still has the same effect. The cut decides that from the
//! guards among the operations. The session also binds the statements again before, which gives their own errors.

use tidemark_catalog::{CatalogCapacity, CatalogOp};
use tidemark_client::ControlClient;
use tidemark_protocol::write::CommitRequest;
use tidemark_query::WaitReport;
use tidemark_repr::{SqlError, SqlResult, SqlState};
use tokio::time::Instant;

use super::Session;
use super::context::borrow_context;
use super::execute::Position;
use super::pending_ddl::{DdlSource, PendingDdl, get_ddl_plan};
use super::prepare::Prepared;
use super::query::{add_wait_cause, build_statement_context};
use super::snapshot::StatementSnapshot;
use super::transaction::Block;
use super::write::MAX_RETRY_TIME;
use crate::protocol::Severity;

impl Session {
    /// Runs DDL, and commits the transaction if it is implicit and ends here.
    pub(super) async fn execute_ddl(&mut self, prepared: &Prepared, position: Position) -> SqlResult<()> {
        self.check_writable(get_ddl_plan(&prepared.compiled.action)?.tag)?;
        let is_last = self.transaction.block == Block::Implicit && self.wait_and_test_last_statement(position).await?;
        let snapshot = self.ensure_snapshot().await?;
        let compiled = self.resolve_plan(prepared, &snapshot.catalog)?;
        let plan = get_ddl_plan(&compiled.action)?;
        let parsed = prepared.parsed.clone().ok_or_else(|| SqlError::internal("DDL has no statement"))?;
        let source = DdlSource { parsed, context: self.settings.bind_context.clone() };
        let ddl = self.transaction.pending_ddl.clone().unwrap_or_else(|| PendingDdl::new(snapshot.catalog.clone()));
        let ddl = self
            .connection
            .wait_for(ddl.append_statement(source.clone(), plan, is_last, &self.frontend.node.control))
            .await?
            .inspect_err(|error| {
                self.record_failed_statement(&source.parsed, &snapshot.catalog, &source.context, &[], error)
            })?;
        self.switch_catalog(&snapshot, ddl).await?;
        if is_last {
            self.commit_changes().await?;
        }
        for notice in &plan.notices {
            self.send_notice(Severity::Notice, SqlState(*b"00000"), notice);
        }
        self.connection.output.write_completion(plan.tag);
        Ok(())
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
        // In a string of statements, the cached answer is the transaction's own snapshot.
        self.timeline.discard_oracle_answer();
        ddl.check_statements(self.ask_oracle().await?.catalog)?;
        let operations = Vec::from_iter(guards.into_iter().chain(self.collect_operations(&ddl)?));
        let Some(mut request) = rows else { return self.commit_operations(operations).await? };
        // The coordinator refuses a transaction with rows without a reason.
        let catalog = self.frontend.node.control.get_metadata().catalog.clone();
        CatalogCapacity::default().admit_operations(&catalog, &operations)?;
        request.dependencies.operations = operations;
        self.commit_request(request).await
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
            ddl = self.connection.wait_for(ddl.repeat_statements(catalog, &self.frontend.node.control)).await??;
        }
    }

    fn collect_operations(&self, ddl: &PendingDdl) -> SqlResult<Vec<CatalogOp>> {
        let mut operations = Vec::from_iter(ddl.list_guarded_operations().cloned());
        if !operations.is_empty() {
            operations.insert(0, CatalogOp::RequireRole(self.settings.bind_context.user.clone()));
        }
        ControlClient::check_ddl_size(&operations).map(|()| operations)
    }

    /// Commits DDL without rows. The inner error is the coordinator's refusal of `operations`.
    async fn commit_operations(&mut self, operations: Vec<CatalogOp>) -> SqlResult<SqlResult<()>> {
        // A transaction that changes nothing is serialized at its snapshot.
        if operations.iter().all(CatalogOp::is_guard) {
            return Ok(Ok(()));
        }
        self.run_commit(|frontend, gate| {
            Box::pin(async move { frontend.node.control.execute_ddl_with_gate(operations, Some(&gate)).await })
        })
        .await
    }
}
