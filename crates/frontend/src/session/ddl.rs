//! DDL, from its execution to its commit.
//!
//! Consecutive DDL statements commit atomically. Rows can be accessed only after the DDL that they need has committed,
//! so an implicit transaction that continues after its DDL makes a *partial commit*. That is refused if it would
//! include rows of a table that the transaction did not create, and a later error or `ROLLBACK` reports it.

use std::collections::BTreeSet;
use std::sync::Arc;

use tidemark_catalog::{Catalog, CatalogOp, QualifiedName};
use tidemark_repr::{SqlError, SqlResult, SqlState};
use tidemark_sql::BindContext;
use tidemark_sql::plan::{DdlPlan, SessionCommand};
use tokio::time::Instant;

use super::Session;
use super::execute::Position;
use super::prepare::Prepared;
use super::transaction::{Block, build_mixed_transaction_error, report_unknown_outcome};
use super::write::MAX_RETRY_TIME;
use crate::protocol::Severity;
use crate::statement::{Action, Compiled, Parsed};

const PARTIAL_COMMIT_DETAIL: &str =
    "DDL that preceded other statements outside a transaction block stays committed, with the statements before it.";

/// The uncommitted DDL of a transaction.
#[derive(Clone)]
pub struct PendingDdl {
    /// The catalog with the operations applied.
    pub catalog: Arc<Catalog>,
    /// They start with a check of the catalog version, because later operations name the
    /// identifiers that earlier ones assigned.
    operations: Vec<CatalogOp>,
    /// The source of `operations`, which an implicit transaction binds again if that check fails.
    statements: Vec<(Arc<Parsed>, Arc<BindContext>)>,
}

impl PendingDdl {
    fn new(catalog: Arc<Catalog>) -> Self {
        Self { operations: vec![CatalogOp::RequireVersion(catalog.get_version())], catalog, statements: Vec::new() }
    }
}

/// What the DDL of an implicit transaction has done so far.
#[derive(Default)]
pub struct ImplicitDdl {
    pub has_partial_commit: bool,
    /// The items that partial commits have created.
    created_names: BTreeSet<QualifiedName>,
}

impl Session {
    /// Runs DDL, and commits it if it ends an implicit transaction.
    pub(super) async fn execute_ddl(&mut self, prepared: &Prepared, position: Position) -> SqlResult<()> {
        let is_implicit = self.transaction.block == Block::Implicit;
        self.check_writable(get_ddl_plan(&prepared.compiled)?.tag)?;
        if !is_implicit && self.transaction.has_written {
            return Err(build_mixed_transaction_error());
        }
        let is_last = is_implicit && self.wait_and_test_last_statement(position).await?;
        let has_earlier_changes = self.transaction.has_written || self.transaction.pending_ddl.is_some();
        if is_implicit && !has_earlier_changes {
            // This only releases the snapshot, whose catalog can be outdated.
            self.commit_changes().await?;
        }
        let catalog = self.resolve_catalog().await?;
        let compiled = self.resolve_plan(prepared, &catalog)?;
        let plan = get_ddl_plan(&compiled)?;
        match plan.operations.as_slice() {
            [] => {}
            operations if is_last && !has_earlier_changes => self.commit_operations(operations.to_vec()).await?,
            // No log validates the reads of a DDL commit, so a table that was seen empty could be dropped with a new row.
            _ if !is_implicit && self.transaction.has_read => return Err(build_mixed_transaction_error()),
            operations => {
                let mut ddl = self.transaction.pending_ddl.take().unwrap_or_else(|| PendingDdl::new(catalog));
                self.append_operations(&mut ddl, operations)?;
                ddl.statements
                    .extend(prepared.parsed.clone().map(|parsed| (parsed, self.settings.bind_context.clone())));
                self.transaction.pending_ddl = Some(ddl);
            }
        }
        if is_last && has_earlier_changes {
            self.commit_changes().await?;
        }
        for notice in &plan.notices {
            self.send_notice(Severity::Notice, SqlState(*b"00000"), notice);
        }
        self.connection.output.write_completion(plan.tag);
        Ok(())
    }

    fn append_operations(&self, ddl: &mut PendingDdl, operations: &[CatalogOp]) -> SqlResult<()> {
        // Plans identify their catalog by its address, so it is never changed in place.
        let mut next_catalog = Catalog::clone(&ddl.catalog);
        next_catalog.apply_all(operations, self.frontend.node.control.get_published().timestamp)?;
        ddl.catalog = Arc::new(next_catalog);
        ddl.operations.extend_from_slice(operations);
        Ok(())
    }

    /// Returns whether `next` can run only after a partial commit.
    pub(super) fn needs_partial_commit(&self, next: &Compiled) -> bool {
        use SessionCommand::{Commit, NoOp, ResetAll, Rollback, Set};
        self.transaction.pending_ddl.is_some()
            && self.transaction.block == Block::Implicit
            && !matches!(
                next.action,
                Action::Ddl(_) | Action::Session(Commit | Rollback | Set { .. } | ResetAll | NoOp(_))
            )
    }

    pub(super) async fn commit_partially(&mut self) -> SqlResult<()> {
        let Some(ddl) = &self.transaction.pending_ddl else { return Ok(()) };
        let created_names = &mut self.transaction.implicit_ddl.created_names;
        if let (Some(work), Some(snapshot)) = (&self.transaction.work, &self.transaction.snapshot) {
            let mut tables = work.list_written_tables().iter().filter_map(|id| snapshot.catalog.get_item(*id));
            if let Some(table) = tables.find(|table| !created_names.contains(&table.name)) {
                let construct =
                    format!("a statement after both a write to {} and DDL in one implicit transaction", table.name);
                return Err(SqlError::unsupported(construct).with_hint("Put COMMIT between the write and the DDL."));
            }
        }
        for operation in &ddl.operations {
            if let CatalogOp::CreateItem { name, .. } = operation {
                created_names.insert(name.clone());
            }
        }
        self.commit_changes().await?;
        self.transaction.implicit_ddl.has_partial_commit = true;
        Ok(())
    }

    /// Adds to `error` what it does not undo.
    pub(super) fn add_partial_commit_detail(&self, error: SqlError) -> SqlError {
        if !self.transaction.implicit_ddl.has_partial_commit {
            return error;
        }
        let lines = Vec::from_iter(error.detail.as_deref().into_iter().chain([PARTIAL_COMMIT_DETAIL]));
        let detail = lines.join("\n");
        error.with_detail(detail)
    }

    /// Tells the client what its `ROLLBACK` does not undo.
    pub(super) fn warn_of_partial_commit(&mut self) {
        if self.transaction.implicit_ddl.has_partial_commit {
            self.send_notice(Severity::Warning, SqlState(*b"01000"), PARTIAL_COMMIT_DETAIL);
        }
    }

    /// Commits `ddl`. An implicit transaction retries if other DDL has committed first.
    pub(super) async fn commit_pending_ddl(&mut self, ddl: PendingDdl) -> SqlResult<()> {
        let PendingDdl { mut operations, statements, .. } = ddl;
        let retry_deadline = Instant::now() + MAX_RETRY_TIME;
        loop {
            let may_retry = self.transaction.block == Block::Implicit && Instant::now() < retry_deadline;
            match self.commit_operations(operations).await {
                Err(error) if error.state == SqlState::SERIALIZATION_FAILURE && may_retry => {}
                outcome => return outcome,
            }
            self.timeline.discard_oracle_answer();
            let mut rebound = PendingDdl::new(self.ask_oracle().await?.catalog);
            for (parsed, context) in &statements {
                let compiled = parsed.compile(&rebound.catalog, context, &[])?;
                self.append_operations(&mut rebound, &get_ddl_plan(&compiled)?.operations)?;
            }
            operations = rebound.operations;
        }
    }

    async fn commit_operations(&mut self, mut operations: Vec<CatalogOp>) -> SqlResult<()> {
        operations.insert(0, CatalogOp::RequireRole(self.settings.bind_context.user.clone()));
        self.connection.check_interruptions()?;
        let outcome = self.connection.wait_for(self.frontend.node.control.execute_ddl(operations)).await;
        self.timeline.record_commit(outcome.map_err(report_unknown_outcome)??);
        Ok(())
    }
}

fn get_ddl_plan(compiled: &Compiled) -> SqlResult<&DdlPlan> {
    match &compiled.action {
        Action::Ddl(plan) => Ok(plan),
        _ => Err(SqlError::internal("DDL was compiled to another statement")),
    }
}
