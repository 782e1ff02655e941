//! Transactions: buffered writes, read-own-writes, savepoints and the read set.
//!
//! A transaction reads at one timestamp and sends nothing to the logs before it commits. Everything
//! that it read from the cluster is in its read set, which the logs validate, so a transaction that
//! commits would have read the same at its commit timestamp. A statement's writes enter the buffer
//! only if the whole statement succeeds.

mod buffer;
mod changes;
mod clock_reads;
mod copy;
mod ddl;
mod duplicate_keys;
mod mutation;
mod own_index;
mod read_set;
mod streamed_mutation;
mod streamed_reads;
mod table_writer;

pub use streamed_reads::Streamability;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use tidemark_catalog::{Catalog, CatalogCondition, CatalogDependencies};
use tidemark_protocol::peek::Peek;
use tidemark_protocol::write::{CommitRequest, PartitionReads, ReservationId};
use tidemark_repr::{Datum, Row, RowBatch, RowRef, SqlError, SqlResult, SqlState, Timestamp, planted};

use self::buffer::WriteBuffer;
use self::clock_reads::ClockReads;
pub use self::mutation::{MutationResult, PreparedMutation};
use self::read_set::ReadSet;
use crate::executor::{Batch, Fetch, PREFIX_TOO_SHORT, Program, execute_program};
use crate::prepared::is_data_error;
use crate::written_views::WrittenViewSource;
use crate::{PreparedQuery, ReadSource, StatementContext};

const MAX_SAVEPOINT_COUNT: usize = 10_000;

/// The state of one transaction. Dropping it rolls the transaction back.
#[derive(Default)]
pub struct Transaction {
    is_read_only: bool,
    writes: WriteBuffer,
    /// A rollback to a savepoint keeps the reads, because the client has seen their results.
    reads: Arc<Mutex<ReadSet>>,
    clock_reads: Arc<ClockReads>,
    has_unrecorded_reads: AtomicBool,
    /// The catalog of the snapshot, once the transaction has DDL.
    committed_catalog: Option<Arc<Catalog>>,
    /// Whether that DDL has changed or dropped a relation of `committed_catalog`.
    has_changed_relations: bool,
    reservation: Option<ReservationId>,
    /// The only timestamp at which the transaction may commit.
    scheduled_commit: Option<Timestamp>,
    /// The savepoints, oldest first, each with the length of `writes` at its creation.
    savepoints: Vec<(String, usize)>,
}

impl Transaction {
    /// Starts a transaction. A read-only one refuses writes and keeps no read set.
    pub fn new(is_read_only: bool) -> Self {
        Self { is_read_only, ..Self::default() }
    }

    /// Returns whether the transaction refuses writes.
    pub fn is_read_only(&self) -> bool {
        self.is_read_only
    }

    /// Changes the access mode, as `SET TRANSACTION` does. A read-only transaction that has read cannot
    /// become writable, because its reads were not recorded.
    pub fn set_read_only(&mut self, is_read_only: bool) -> SqlResult<()> {
        if self.is_read_only && !is_read_only && *self.has_unrecorded_reads.get_mut() {
            let message = "transaction read-write mode must be set before any query";
            return Err(SqlError::new(SqlState::ACTIVE_SQL_TRANSACTION, message));
        }
        self.is_read_only = is_read_only;
        Ok(())
    }

    /// Returns whether a commit has anything to write.
    pub fn has_writes(&self) -> bool {
        !self.writes.is_empty()
    }

    /// Executes `query` and returns its rows. Several queries may run concurrently. Tables and materialized
    /// views reflect the transaction's own writes. Dropping the future cancels the query.
    pub async fn execute_query(
        &self,
        query: &PreparedQuery,
        context: &StatementContext<'_>,
        source: &impl ReadSource,
    ) -> SqlResult<Vec<Row>> {
        let rows = self.run_query(query, context, source).await;
        self.record_visible_keys(query, &rows);
        if let Some(plan) = query.clock_plan.as_ref().filter(|_| self.is_recording()) {
            let parameters = context.parameters.iter().copied().collect();
            Box::pin(self.record_clock_read(plan, parameters, &rows, context, source)).await?;
        }
        rows
    }

    async fn run_query(
        &self,
        query: &PreparedQuery,
        context: &StatementContext<'_>,
        source: &impl ReadSource,
    ) -> SqlResult<Vec<Row>> {
        let source = &WrittenViewSource::new(source, self);
        match execute_program(self.start_query(query, context.catalog)?, self, context, source).await {
            Err(error) => Box::pin(self.run_fallbacks(query, error, context, source)).await,
            rows => rows,
        }
    }

    /// Executes those fallbacks of `query` that apply after it has failed with `error`.
    async fn run_fallbacks(
        &self,
        query: &PreparedQuery,
        mut error: SqlError,
        context: &StatementContext<'_>,
        source: &impl ReadSource,
    ) -> SqlResult<Vec<Row>> {
        let (mut next_attempt, mut gated_plan) = (query.next_attempt.as_ref(), query.gated_plan.as_ref());
        loop {
            let fallback = match error.state {
                PREFIX_TOO_SHORT => next_attempt,
                _ => gated_plan.take_if(|_| is_data_error(&error)),
            };
            let Some(fallback) = fallback else { return Err(error) };
            let query = fallback.get_query(context.catalog)?;
            match execute_program(self.start_query(query, context.catalog)?, self, context, source).await {
                // A gate needs more memory, and the error of the data is the more useful one.
                Err(next) if next.state == SqlState::OUT_OF_MEMORY && is_data_error(&error) => return Err(error),
                Err(next) => (next_attempt, error) = (query.next_attempt.as_ref(), next),
                rows => return rows,
            }
        }
    }

    /// Executes `queries`, each with its own parameters instead of those of `context`, and sends their peeks
    /// together. Returns the results in order, up to and including the first error.
    pub async fn execute_queries(
        &self,
        queries: &[SqlResult<(&PreparedQuery, &RowRef)>],
        context: &StatementContext<'_>,
        source: &impl ReadSource,
    ) -> Vec<SqlResult<Vec<Row>>> {
        let merged_source = &WrittenViewSource::new(source, self);
        let mut results = Vec::with_capacity(queries.len());
        while results.len() < queries.len() && results.last().is_none_or(Result::is_ok) {
            let mut batch = self.build_batch(&queries[results.len()..], context);
            batch.run_rounds(merged_source).await;
            results.extend(batch.take_results());
            let index = results.len() - 1;
            if let (Err(error), Ok((query, parameters))) = (&results[index], &queries[index]) {
                let context = StatementContext { parameters: &parameters.unpack(), ..*context };
                results[index] = Box::pin(self.run_fallbacks(query, error.clone(), &context, merged_source)).await;
            }
        }
        for (index, query) in queries.iter().take(results.len()).enumerate() {
            let Ok((query, parameters)) = query else { continue };
            self.record_visible_keys(query, &results[index]);
            let Some(plan) = query.clock_plan.as_ref().filter(|_| self.is_recording()) else { continue };
            let recording = self.record_clock_read(plan, parameters.to_row(), &results[index], context, source);
            if let Err(error) = Box::pin(recording).await {
                results.splice(index.., [Err(error)]);
                break;
            }
        }
        results
    }

    fn build_batch<'a>(
        &'a self,
        queries: &[SqlResult<(&'a PreparedQuery, &RowRef)>],
        context: &'a StatementContext<'_>,
    ) -> Batch<'a> {
        tidemark_repr::WorkingSet::prefetch_all(queries.iter().flatten().map(|(query, _)| &query.working_set));
        let mut batch = Batch::new(self, context, queries.len());
        for query in queries {
            match query {
                Ok((query, parameters)) => {
                    batch.add_program(self.start_query(query, context.catalog), parameters.iter())
                }
                Err(error) => batch.add_program(Err(error.clone()), std::iter::empty()),
            }
        }
        batch
    }

    /// Records the definitions that `query` reads, and returns its program for this transaction.
    fn start_query<'a>(&self, query: &'a PreparedQuery, catalog: &Catalog) -> SqlResult<&'a Arc<Program>> {
        if self.is_recording() {
            self.reads.lock().queried_relations.extend(query.inlined_relations.iter().chain(query.get_collections()));
        }
        let has_own_writes = self.has_writes() && query.get_collections().iter().any(|id| self.writes.has_table(*id));
        query.get_program(has_own_writes, catalog)
    }

    /// Creates a savepoint, which hides older ones of the same name.
    pub fn create_savepoint(&mut self, name: &str) -> SqlResult<()> {
        if self.savepoints.len() >= MAX_SAVEPOINT_COUNT {
            let message = format!("a transaction can have at most {MAX_SAVEPOINT_COUNT} savepoints");
            return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
        }
        tidemark_repr::memory::MemoryPool::get_current().check_session_object(self.savepoints.len())?;
        self.savepoints.push((name.to_owned(), self.writes.get_length()));
        Ok(())
    }

    /// Removes the savepoint `name` and all later ones, and keeps their writes.
    pub fn release_savepoint(&mut self, name: &str) -> SqlResult<()> {
        self.savepoints.truncate(self.find_savepoint(name)?);
        Ok(())
    }

    /// Discards the writes and savepoints after the savepoint `name`, which remains.
    pub fn rollback_to_savepoint(&mut self, name: &str) -> SqlResult<()> {
        let index = self.find_savepoint(name)?;
        self.writes.truncate(self.savepoints[index].1);
        self.savepoints.truncate(index + 1);
        Ok(())
    }

    fn find_savepoint(&self, name: &str) -> SqlResult<usize> {
        self.savepoints.iter().rposition(|(candidate, _)| candidate == name).ok_or_else(|| {
            SqlError::new(SqlState::INVALID_SAVEPOINT_SPECIFICATION, format!("savepoint \"{name}\" does not exist"))
        })
    }

    /// Returns what the transaction has read so far from the tables of `catalog`.
    pub fn list_reads(&self, catalog: &Catalog) -> Vec<PartitionReads> {
        self.reads.lock().list_partition_reads(catalog)
    }

    /// Lets the commit pass `reservation`.
    pub fn set_reservation(&mut self, reservation: ReservationId) {
        self.reservation = Some(reservation);
    }

    /// Lets the transaction commit only at `timestamp`. Its statements must then get [`Self::get_scheduled_clock`] as
    /// `mz_now()`, and the client must see no result before the commit.
    pub fn schedule_commit(&mut self, timestamp: Timestamp) {
        self.scheduled_commit = Some(timestamp);
    }

    /// Returns the last timestamp before the scheduled commit.
    pub fn get_scheduled_clock(&self) -> Option<Timestamp> {
        self.scheduled_commit.map(|timestamp| timestamp - 1)
    }

    /// Returns the last timestamp at which the transaction's comparisons with `mz_now()` let it commit.
    pub fn get_deadline(&self) -> Option<Timestamp> {
        self.scheduled_commit
            .or(self.clock_reads.get_deadline().filter(|_| !planted::is_active("skipped-clock-deadline")))
    }

    /// Returns what the logs must validate and write, or `None` if that is nothing. `catalog` is that of the snapshot,
    /// and `final_catalog` also has the transaction's DDL.
    pub fn into_commit_request(self, catalog: &Catalog, final_catalog: &Catalog) -> Option<CommitRequest> {
        // A statement that has written no row could write one, or fail, at the time at which the DDL commits.
        let has_write_and_ddl =
            final_catalog.get_version() != catalog.get_version() && !self.reads.lock().target_tables.is_empty();
        if !self.needs_validation() && !has_write_and_ddl {
            return None;
        }
        let deadline = self.get_deadline();
        let (mut read_set, (mut spilled_writes, mut writes)) =
            (std::mem::take(&mut *self.reads.lock()), self.writes.into_partition_writes());
        let all_writes = spilled_writes.iter().map(|writes| &writes.header).chain(&writes);
        let used_relations = all_writes.map(|writes| writes.partition.collection).chain(read_set.list_relations());
        let mut relations: Vec<_> = used_relations.filter(|id| catalog.get_item(*id).is_some()).collect();
        relations.sort_unstable();
        relations.dedup();
        writes.retain(|writes| final_catalog.get_item(writes.partition.collection).is_some());
        spilled_writes.retain(|writes| final_catalog.get_item(writes.header.partition.collection).is_some());
        if writes.is_empty() && spilled_writes.is_empty() && relations.is_empty() && deadline.is_none() {
            return None;
        }
        let mut column_counts = Vec::from_iter(catalog.list_column_counts(read_set.list_tables()));
        column_counts.sort_unstable();
        column_counts.dedup();
        let column_counts = column_counts
            .into_iter()
            .map(|(table, column_count)| CatalogCondition::ColumnCount { table, column_count });
        let conditions = relations.into_iter().map(CatalogCondition::ItemExists).chain(column_counts).collect();
        let dependencies = CatalogDependencies { conditions, ..CatalogDependencies::default() };
        let mut spilled_keys = std::mem::take(&mut read_set.spilled_keys);
        let (read_timestamp, reads) = read_set.into_partition_reads(catalog);
        spilled_keys.retain(|keys| reads.iter().any(|reads| reads.partition == keys.partition && !reads.is_whole));
        Some(CommitRequest {
            read_timestamp,
            deadline,
            is_scheduled: self.scheduled_commit.is_some(),
            dependencies,
            catalog_version: catalog.get_version(),
            reservation: self.reservation,
            reads,
            writes,
            spilled_keys,
            spilled_writes,
            stage: None,
        })
    }

    /// Returns whether the commit depends on what the transaction has read.
    fn needs_validation(&self) -> bool {
        self.has_writes() || self.has_changed_relations
    }

    /// Adds what `peeks` read to the read set.
    pub(crate) fn record_fetch(
        &self,
        fetch: &Fetch,
        parameters: &[Datum<'_>],
        slots: &[RowBatch],
        peeks: &[Peek],
        timestamp: Timestamp,
    ) {
        let build_filter = || fetch.bind_read_filter(parameters, slots);
        self.reads.lock().add_peeks(&fetch.item, peeks, fetch.read_scope, timestamp, build_filter);
    }

    /// Records which lookups of `query` its `result` proves to have found visible rows.
    fn record_visible_keys(&self, query: &PreparedQuery, result: &SqlResult<Vec<Row>>) {
        let row_count = result.as_ref().map_or(0, Vec::len);
        for source in query.row_sources.iter().filter(|_| self.is_recording()) {
            self.reads.lock().add_visible_keys(source.collection, source.count_visible_keys(row_count));
        }
    }

    /// Returns whether the reads that follow must be recorded and merged with own writes.
    pub(crate) fn begin_reads(&self) -> bool {
        let is_recording = self.is_recording();
        if !is_recording {
            self.has_unrecorded_reads.store(true, Ordering::Relaxed);
        }
        is_recording
    }

    fn is_recording(&self) -> bool {
        !self.is_read_only || self.needs_validation()
    }

    fn check_writable(&self, command: &str) -> SqlResult<()> {
        if self.is_read_only {
            let message = format!("cannot execute {command} in a read-only transaction");
            return Err(SqlError::new(SqlState::READ_ONLY_SQL_TRANSACTION, message));
        }
        Ok(())
    }

    pub(crate) fn get_writes(&self) -> &WriteBuffer {
        &self.writes
    }
}
