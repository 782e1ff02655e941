//! Reads of the clock: the deadline by which a transaction must commit.
//!
//! A result that compares `mz_now()` is valid until its first breakpoint. The logs validate the rows that a
//! transaction read, including those from which the breakpoint was found, and no cut after the deadline commits it.
//!
//! Most transactions never write, so a clock read is only recorded until the first write. The write buffer is empty
//! for all such reads, and later ones are resolved at once. Each therefore sees the same own writes as its statement.

use std::sync::Arc;

use parking_lot::Mutex;
use tidemark_catalog::Catalog;
use tidemark_expr::clock::ClockComparison;
use tidemark_expr::{ContextValue, ScalarExpr};
use tidemark_protocol::write::CommitError;
use tidemark_repr::{Arena, Datum, Row, SqlError, SqlResult, Timestamp};

use super::Transaction;
use crate::clock_plan::{ClockPlan, list_clock_comparisons};
use crate::prepared::is_data_error;
use crate::{ReadSource, StatementContext};

/// Bounds the memory of a long transaction that has not written yet.
const MAX_PENDING_COUNT: usize = 1024;

/// One execution of a query that depends on the clock.
struct ClockRead {
    plan: Arc<ClockPlan>,
    parameters: Row,
    /// The results of the plan's context values.
    values: Vec<SqlResult<Row>>,
    system_rows: Vec<(String, Vec<Row>)>,
    /// Present if the query reads an item that the transaction has created, and that `ROLLBACK TO` can remove.
    catalog: Option<Catalog>,
    /// Whether the query failed on a row. The client has seen that, and a savepoint lets it go on.
    has_failed: bool,
    /// Whether the query returned a row.
    has_rows: bool,
}

/// The comparisons with `mz_now()` in expressions that a write evaluates for each of its rows.
pub(super) struct RowComparisons {
    comparisons: Vec<ClockComparison>,
    clock_reads: Arc<ClockReads>,
    timestamp: Timestamp,
}

impl RowComparisons {
    /// Lowers the deadline for an evaluation of the expressions on `datums`.
    pub fn record_row(&self, datums: &[Datum<'_>]) {
        for comparison in &self.comparisons {
            let arena = Arena::new();
            // A bound that fails gives the same result at every timestamp.
            let bound = comparison.bound.evaluate(datums, &arena).unwrap_or(Datum::Null);
            self.clock_reads.record_bound(comparison, bound, self.timestamp);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.comparisons.is_empty()
    }
}

#[derive(Default)]
pub(super) struct ClockReads {
    pending: Mutex<Vec<Arc<ClockRead>>>,
    deadline: Mutex<Option<Timestamp>>,
}

impl ClockReads {
    /// Returns the last timestamp at which all resolved reads have the same result.
    pub fn get_deadline(&self) -> Option<Timestamp> {
        *self.deadline.lock()
    }

    /// Records that `comparison` was evaluated at `timestamp` for a row whose bound is `bound`.
    pub fn record_bound(&self, comparison: &ClockComparison, bound: Datum, timestamp: Timestamp) {
        let arena = Arena::new();
        let breakpoints = comparison.list_breakpoints(bound, &arena).filter(|breakpoint| *breakpoint > timestamp);
        let mut deadline = self.deadline.lock();
        *deadline = breakpoints.map(|breakpoint| breakpoint - 1).chain(*deadline).min();
    }
}

/// A bound query can run in a later statement, whose privileges say nothing about the rows that it reads.
fn omit_values(error: SqlError) -> SqlError {
    const DATA_EXCEPTION_CLASS: &[u8] = b"22";
    if !error.state.0.starts_with(DATA_EXCEPTION_CLASS) {
        return error;
    }
    SqlError::new(error.state, "a comparison with mz_now() that this transaction has read fails for a row")
}

impl Transaction {
    /// Finds the comparisons in the unbound `scalars` of a write.
    pub(super) fn find_row_comparisons<'a>(
        &self,
        scalars: impl Iterator<Item = &'a ScalarExpr>,
        context: &StatementContext<'_>,
    ) -> SqlResult<RowComparisons> {
        let mut comparisons = list_clock_comparisons(scalars)?;
        comparisons.iter_mut().for_each(|comparison| comparison.bound.bind(context.parameters, context.values));
        Ok(RowComparisons { comparisons, clock_reads: self.clock_reads.clone(), timestamp: context.timestamp })
    }

    /// Records that the query of `plan` was executed with `parameters`, and ended with `result`.
    pub(super) async fn record_clock_read(
        &self,
        plan: &Arc<ClockPlan>,
        parameters: Row,
        result: &SqlResult<Vec<Row>>,
        context: &StatementContext<'_>,
        source: &impl ReadSource,
    ) -> SqlResult<()> {
        if result.as_ref().is_err_and(|error| !is_data_error(error)) {
            return Ok(());
        }
        if self.scheduled_commit.is_some() {
            // No time passes between the clock of its own comparisons and the commit, but a view has that of the snapshot.
            let reads_temporal_view = plan.list_collections().into_iter().any(|id| context.catalog.is_temporal(id));
            return if reads_temporal_view {
                Err(CommitError::DeadlinePassed(context.timestamp).into())
            } else {
                Ok(())
            };
        }
        let values = plan.context_values.iter().map(|value| context.values.get_value(value)).collect();
        let reads_created_item = self.committed_catalog.is_some()
            && plan.list_collections().into_iter().any(|id| self.has_defined(context.catalog, id));
        let read = ClockRead {
            plan: plan.clone(),
            parameters,
            values,
            system_rows: context.system_rows.to_vec(),
            catalog: reads_created_item.then(|| context.catalog.clone()),
            has_failed: result.is_err(),
            has_rows: result.as_ref().is_ok_and(|rows| !rows.is_empty()),
        };
        self.clock_reads.pending.lock().push(Arc::new(read));
        if self.needs_validation() || self.clock_reads.pending.lock().len() >= MAX_PENDING_COUNT {
            self.resolve_clock_reads(context, source).await?;
        }
        Ok(())
    }

    /// Lowers the deadline for all pending reads. It must precede every change of the write buffer.
    pub(super) async fn resolve_clock_reads(
        &self,
        context: &StatementContext<'_>,
        source: &impl ReadSource,
    ) -> SqlResult<()> {
        // A read stays pending if the statement is cancelled, because a savepoint can revive the transaction.
        let reads = self.clock_reads.pending.lock().clone();
        for read in reads {
            Box::pin(self.resolve_clock_read(&read, context, source)).await?;
            self.clock_reads.pending.lock().retain(|pending| !Arc::ptr_eq(pending, &read));
        }
        Ok(())
    }

    async fn resolve_clock_read(
        &self,
        read: &ClockRead,
        context: &StatementContext<'_>,
        source: &impl ReadSource,
    ) -> SqlResult<()> {
        let values = |value: &ContextValue| match read.plan.context_values.iter().position(|known| known == value) {
            Some(index) => read.values[index].clone(),
            None => Err(SqlError::internal(format!("{value:?} was not recorded with its query"))),
        };
        let parameters = &read.parameters.unpack();
        let (catalog, system_rows) = (read.catalog.as_ref().unwrap_or(context.catalog), &read.system_rows);
        let context = StatementContext { catalog, parameters, values: &values, system_rows, ..*context };
        for bounds in read.plan.get_bound_queries(read.has_rows, catalog)? {
            let rows = match self.run_query(&bounds.query, &context, source).await {
                // The comparison has no result, so the transaction has seen none.
                Err(error) if read.has_failed && is_data_error(&error) => continue,
                rows => rows.map_err(omit_values)?,
            };
            for row in rows {
                self.clock_reads.record_bound(&bounds.comparison, row.get_datum(0), context.timestamp);
            }
        }
        Ok(())
    }
}
