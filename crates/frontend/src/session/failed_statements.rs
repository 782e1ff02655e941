//! The statements that the catalog has refused in a transaction that continues after `ROLLBACK TO`.
//!
//! An error such as 42703 is a read of the catalog, and the client has seen it. A transaction that writes is serialized
//! at its commit, so it commits only if each such statement has the same error in the catalog of that time.
//! Likewise, DDL that `ROLLBACK TO` has discarded must still succeed.

use std::sync::Arc;

use tidemark_catalog::{Catalog, CatalogOp, build_concurrent_ddl_error};
use tidemark_repr::{ScalarType, SqlError, SqlResult};
use tidemark_sql::BindContext;

use super::Session;
use super::pending_ddl::PendingDdl;
use crate::statement::{Action, Parsed, is_transient_error};

/// These two bound the memory of a transaction, and the compilations at its commit. Beyond them any DDL conflicts.
const MAX_STATEMENT_COUNT: usize = 256;
const MAX_TEXT_BYTES: usize = 1 << 20;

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
    /// Returns whether the statement has the same error in the later `catalog`.
    fn has_same_error(&self, catalog: &Arc<Catalog>) -> bool {
        let catalog = match self.pending_ddl.as_ref().map(|ddl| ddl.predict_catalog(catalog)) {
            None => catalog.clone(),
            Some(Ok(predicted)) => Arc::new(predicted),
            Some(Err(_)) => return false,
        };
        let result = self.parsed.compile(&catalog, &self.context, &self.parameter_hints).and_then(|compiled| {
            let Action::Ddl(plan) = &compiled.action else { return Ok(()) };
            let mut next_catalog = Catalog::clone(&catalog);
            plan.operations.iter().try_for_each(|operation| next_catalog.apply(operation, 0))
        });
        result.is_err_and(|error| (error.state, &error.message) == (self.error.state, &self.error.message))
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

    fn have_same_results(&self, catalog: &Arc<Catalog>) -> bool {
        let version = catalog.get_version();
        self.overflow_version.is_none_or(|overflow_version| overflow_version == version)
            && self.reported.iter().all(|failed| failed.catalog_version == version || failed.has_same_error(catalog))
            && self.discarded_ddl.iter().all(|ddl| ddl.check_statements(catalog.clone()).is_ok())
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

    /// Fails with 40001 unless the transaction's rolled-back statements have their results in the current catalog. If it has
    /// any, returns the guard with which the commit requires that catalog.
    pub(super) async fn validate_failed_statements(&mut self) -> SqlResult<Option<CatalogOp>> {
        let statements = std::mem::take(self.transaction.failed_statements.get_mut());
        if statements.reported.is_empty()
            && statements.discarded_ddl.is_empty()
            && statements.overflow_version.is_none()
        {
            return Ok(None);
        }
        // In a string of statements, the cached answer is the transaction's own snapshot.
        self.timeline.discard_oracle_answer();
        let catalog = Box::pin(self.ask_oracle()).await?.catalog;
        match Box::pin(self.run_computation(|_| statements.have_same_results(&catalog))).await? {
            true => Ok(Some(CatalogOp::RequireVersion(catalog.get_version()))),
            false => Err(build_concurrent_ddl_error("an object that a rolled-back statement uses changed")),
        }
    }
}
