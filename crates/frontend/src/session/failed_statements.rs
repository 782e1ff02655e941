//! The statements that the catalog has refused in a transaction that continues after `ROLLBACK TO`.
//!
//! An error such as 42703 is a read of the catalog, and the client has seen it. A transaction that writes is serialized
//! at its commit, so it commits only if each such statement has the same error in the catalog of that time.
//! Likewise, DDL that `ROLLBACK TO` has discarded must still succeed. The session checks both in the current catalog, and
//! the cut then checks only what those statements have read, so unrelated DDL does not abort the commit.

use std::sync::Arc;

use tidemark_catalog::{Catalog, CatalogOp, build_concurrent_ddl_error, count_message_bytes};
use tidemark_repr::{ScalarType, SqlError, SqlResult};
use tidemark_sql::BindContext;

use super::Session;
use super::pending_ddl::PendingDdl;
use crate::statement::{Action, Parsed, is_transient_error};

/// These two bound the memory of a transaction, and the compilations at its commit. Beyond them any DDL conflicts.
const MAX_STATEMENT_COUNT: usize = 256;
const MAX_TEXT_BYTES: usize = 1 << 20;
/// Larger guards are replaced by one that requires the catalog's version.
const MAX_GUARD_BYTES: usize = 1 << 20;

struct FailedStatement {
    parsed: Arc<Parsed>,
    context: Arc<BindContext>,
    parameter_hints: Vec<Option<ScalarType>>,
    /// The transaction's DDL before the statement.
    pending_ddl: Option<PendingDdl>,
    /// The version of the catalog without `pending_ddl`.
    catalog_version: u64,
    error: SqlError,
}

impl FailedStatement {
    /// If the statement has the same error in the later `committed` catalog, returns the guard under which it keeps it.
    fn build_guard(&self, committed: &Arc<Catalog>) -> Option<CatalogOp> {
        let catalog = match &self.pending_ddl {
            None => committed.clone(),
            Some(ddl) => Arc::new(ddl.predict_catalog(committed).ok()?),
        };
        let mut operations =
            Vec::from_iter(self.pending_ddl.iter().flat_map(PendingDdl::list_guarded_operations).cloned());
        let read_set = self.parsed.collect_read_set(&catalog, &self.context, &self.parameter_hints);
        operations.extend(read_set.list_guards());
        let (error, guard) = match self.parsed.compile(&catalog, &self.context, &self.parameter_hints) {
            Err(error) if read_set.reads_whole_catalog => (error, CatalogOp::RequireVersion(committed.get_version())),
            Err(error) => (error, CatalogOp::RequireOutcome { operations, failure: None }),
            Ok(compiled) => {
                let Action::Ddl(plan) = &compiled.action else { return None };
                operations.extend(plan.operations.iter().cloned());
                let (index, error) = committed.find_failure(&operations)?;
                let failure = Some((index, error.state));
                (error, CatalogOp::RequireOutcome { operations, failure })
            }
        };
        ((error.state, &error.message) == (self.error.state, &self.error.message)).then_some(guard)
    }
}

/// The failed statements and the discarded DDL of one transaction.
#[derive(Default)]
pub struct FailedStatements {
    /// The last failure. The client may never see it, as when the original statement replaces its template.
    unreported: Option<Box<FailedStatement>>,
    reported: Vec<FailedStatement>,
    /// The transaction's DDL before each `ROLLBACK TO` that discarded a part of it.
    discarded_ddl: Vec<PendingDdl>,
    /// The length of the texts of all reported statements.
    text_bytes: usize,
    /// The catalog version of the first statement that did not fit `reported` or `discarded_ddl`.
    overflow_version: Option<u64>,
}

impl FailedStatements {
    /// Records that the client has received `error`.
    pub fn record_report(&mut self, error: &SqlError) {
        let Some(statement) = self.unreported.take().filter(|last| last.error.state == error.state) else { return };
        self.text_bytes += statement.parsed.get_text().len();
        if self.reported.len() < MAX_STATEMENT_COUNT && self.text_bytes <= MAX_TEXT_BYTES {
            self.reported.push(*statement);
        } else {
            self.overflow_version.get_or_insert(statement.catalog_version);
        }
    }

    /// Records that `ROLLBACK TO` has discarded the last statements of `ddl`.
    pub fn record_discarded_ddl(&mut self, ddl: PendingDdl) {
        if self.discarded_ddl.len() < MAX_STATEMENT_COUNT {
            self.discarded_ddl.push(ddl);
        } else {
            self.overflow_version.get_or_insert(ddl.base_version);
        }
    }

    /// If all statements have the same results in `catalog`, returns the guards under which they keep them.
    fn build_guards(&self, catalog: &Arc<Catalog>) -> Option<Vec<CatalogOp>> {
        let require_version =
            |version| (version == catalog.get_version()).then_some(CatalogOp::RequireVersion(version));
        // An error can also come from outside the catalog, as when no identifiers could be reserved.
        let failures =
            self.reported.iter().map(|failed| failed.build_guard(catalog).or(require_version(failed.catalog_version)));
        let successes = self.discarded_ddl.iter().map(|ddl| {
            ddl.check_statements(catalog.clone()).ok()?;
            Some(CatalogOp::RequireOutcome {
                operations: ddl.list_guarded_operations().cloned().collect(),
                failure: None,
            })
        });
        let (mut guards, mut byte_count) = (Vec::new(), 0);
        for guard in self.overflow_version.map(require_version).into_iter().chain(failures).chain(successes) {
            let guard = guard?;
            if byte_count <= MAX_GUARD_BYTES && !guards.contains(&guard) {
                byte_count += count_message_bytes(&guard);
                guards.push(guard);
            }
        }
        Some(if byte_count > MAX_GUARD_BYTES { vec![CatalogOp::RequireVersion(catalog.get_version())] } else { guards })
    }
}

impl Session {
    /// Records that `parsed` has failed with `error` in `catalog`, which is that of the transaction.
    pub(super) fn record_failed_statement(
        &self,
        parsed: &Arc<Parsed>,
        catalog: &Catalog,
        context: &Arc<BindContext>,
        parameter_hints: &[Option<ScalarType>],
        error: &SqlError,
    ) {
        if !self.transaction.has_savepoints() || is_transient_error(error) {
            return;
        }
        let pending_ddl = self.transaction.pending_ddl.clone();
        self.transaction.failed_statements.lock().unreported = Some(Box::new(FailedStatement {
            parsed: parsed.clone(),
            context: context.clone(),
            parameter_hints: parameter_hints.to_vec(),
            catalog_version: pending_ddl.as_ref().map_or(catalog.get_version(), |ddl| ddl.base_version),
            pending_ddl,
            error: error.clone(),
        }));
    }

    /// Fails with 40001 unless the transaction's rolled-back statements have their results in the current catalog. Returns
    /// the guards with which the commit requires those results.
    pub(super) async fn validate_failed_statements(&mut self) -> SqlResult<Vec<CatalogOp>> {
        let statements = std::mem::take(self.transaction.failed_statements.get_mut());
        if statements.reported.is_empty()
            && statements.discarded_ddl.is_empty()
            && statements.overflow_version.is_none()
        {
            return Ok(Vec::new());
        }
        // In a string of statements, the cached answer is the transaction's own snapshot.
        self.timeline.discard_oracle_answer();
        let catalog = Box::pin(self.ask_oracle()).await?.catalog;
        let guards = Box::pin(self.run_computation(|_| statements.build_guards(&catalog))).await?;
        guards.ok_or_else(|| build_concurrent_ddl_error("an object that a rolled-back statement uses changed"))
    }
}
