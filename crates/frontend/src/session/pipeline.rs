//! Runs the consecutive queries of a pipeline concurrently.
//!
//! A query's `Execute` only records it, with the offset at which its result belongs in the output.
//! Any message whose effect could be observed runs the recorded queries first. They read one
//! snapshot and change nothing, so their order is irrelevant. After the first one that fails, all
//! later output is discarded, so the client receives exactly the messages of serial execution.
//!
//! Each query has its own timeout and memory. If a batch exceeds either, its queries run again one at a time.

use std::sync::Arc;

use tidemark_repr::memory::MemoryReservation;
use tidemark_repr::{Row, SqlError, SqlResult, SqlState};
use tokio::time::Instant;

use super::Session;
use super::execute::Position;
use super::leading_reads::has_lagging_input;
use super::portal::{Portal, PortalState, RowSource};
use super::prepare::Prepared;
use super::query::{QueryRequest, ReadScope};
use super::result_columns::fits_description;
use super::snapshot::StatementSnapshot;
use crate::connection::is_statement_timeout;
use crate::protocol::{CommandTag, Formats, RowEncoding};
use crate::statement::Compiled;
use crate::threads::move_task;

/// The largest number of queries that run at once.
pub(super) const MAX_PENDING_READ_COUNT: usize = 64;
/// Bounds the memory for undoing the messages after a query. A driver prepares and closes a few statements per query.
const MAX_CHANGED_STATEMENT_COUNT: usize = 16;

/// A query that has been received and not yet run.
pub struct PendingRead {
    prepared: Arc<Prepared>,
    /// The plan for the transaction's catalog, if the prepared plan is for another.
    recompiled: Option<Arc<Compiled>>,
    parameters: Row,
    formats: Formats,
    /// Whether the result columns may still change, unless their description has been sent.
    has_own_description: bool,
    /// The size of the output that precedes the result.
    output_offset: usize,
    /// The unnamed statement at that point. If the query fails, a later `Parse` must not have replaced it.
    unnamed_statement: Option<Arc<Prepared>>,
    /// The named statements that were created or closed before the next query, each with its previous value.
    changed_statements: Vec<(String, Option<Arc<Prepared>>)>,
}

/// The outcome of queries that ran concurrently.
struct BatchResults {
    /// The results in order, up to the first error.
    results: Vec<SqlResult<Vec<Row>>>,
    /// Replaces `results` for a single query whose result is too large to buffer.
    streamed: Option<Box<RowSource>>,
    /// The error of the query after those that ran, if it has no plan for `catalog`.
    planning_error: Option<SqlError>,
    catalog: Arc<tidemark_catalog::Catalog>,
    _memory: MemoryReservation,
}

impl PendingRead {
    fn get_plan(&self) -> &Compiled {
        self.recompiled.as_ref().unwrap_or(&self.prepared.compiled)
    }

    /// Returns the query with its parameters.
    pub(super) fn as_request(&self) -> QueryRequest<'_> {
        QueryRequest { compiled: self.get_plan(), parameters: &self.parameters }
    }
}

impl Session {
    /// Records the query of `portal`.
    pub(super) async fn defer_read(&mut self, portal: &mut Portal, position: Position) -> SqlResult<()> {
        portal.state = PortalState::Finished(Some(CommandTag::Counted("SELECT")));
        self.pending_reads.push(PendingRead {
            prepared: portal.prepared.clone(),
            recompiled: portal.prepared.get_replacement(),
            has_own_description: self.has_own_description(portal, position),
            parameters: std::mem::take(&mut portal.parameters),
            formats: std::mem::take(&mut portal.formats),
            output_offset: self.connection.output.get_byte_size(),
            unnamed_statement: self.statements.find_statement(""),
            changed_statements: Vec::new(),
        });
        if self.pending_reads.len() == MAX_PENDING_READ_COUNT || self.connection.is_output_full() {
            Box::pin(self.run_pending_reads(false)).await?;
        }
        Ok(())
    }

    /// Precedes a change of the statement `name`. If a pending read fails, that message counts as skipped and is undone.
    pub(super) async fn record_statement_change(&mut self, name: &str) -> SqlResult<()> {
        let Some(read) = self.pending_reads.last_mut().filter(|_| !name.is_empty()) else { return Ok(()) };
        if read.changed_statements.len() == MAX_CHANGED_STATEMENT_COUNT {
            return Box::pin(self.run_pending_reads(false)).await;
        }
        read.changed_statements.push((name.to_owned(), self.statements.find_statement(name)));
        Ok(())
    }

    /// Drops the pending reads and all output that follows the first of them.
    pub(super) fn discard_pending_reads(&mut self) {
        if let Some(first) = self.pending_reads.drain(..).next() {
            self.connection.output.split_off(first.output_offset);
        }
    }

    /// Runs the pending reads and writes their results. `is_final` says that the transaction has no further statement.
    pub(super) async fn run_pending_reads(&mut self, is_final: bool) -> SqlResult<()> {
        if self.pending_reads.is_empty() {
            return Ok(());
        }
        self.timeline.record_read_batch();
        let mut reads = std::mem::take(&mut self.pending_reads);
        let mut sent_count = 0;
        let result = Box::pin(self.run_reads(&mut reads, is_final, &mut sent_count)).await;
        if let Some(failed_read) = reads.get_mut(sent_count) {
            self.statements.restore_statement(String::new(), failed_read.unnamed_statement.take());
        }
        for (name, prepared) in reads.drain(sent_count..).flat_map(|read| read.changed_statements).rev() {
            self.statements.restore_statement(name, prepared);
        }
        reads.clear();
        self.pending_reads = reads;
        result
    }

    /// Runs `reads`, and counts in `sent_count` those whose results it has written.
    async fn run_reads(&mut self, reads: &mut [PendingRead], is_final: bool, sent_count: &mut usize) -> SqlResult<()> {
        let base_offset = reads[0].output_offset;
        let later_output = self.connection.output.split_off(base_offset);
        let mut batch_size = reads.len();
        while *sent_count < reads.len() {
            let end = *sent_count + batch_size;
            let is_final = is_final && end == reads.len();
            self.connection.restart_timeout(self.settings.statement_timeout);
            let Some(mut batch) = self.run_batch(&mut reads[*sent_count..end], is_final).await? else {
                if let Some(snapshot) = &mut self.transaction.snapshot {
                    // The range holds to which the batch may have narrowed this hold are no longer renewed.
                    snapshot.hold = self.frontend.reads.hold_snapshot(snapshot.timestamp);
                }
                batch_size = 1;
                continue;
            };
            for result in batch.results {
                let read = &reads[*sent_count];
                let rows = result.map_err(|error| self.redact_error(error, read.get_plan(), &batch.catalog))?;
                self.send_result(read, rows, batch.streamed.take()).await?;
                *sent_count += 1;
                let end = reads.get(*sent_count).map_or(later_output.len(), |next| next.output_offset - base_offset);
                self.connection.output.write_encoded(&later_output[read.output_offset - base_offset..end]);
                self.connection.restart_timeout(self.settings.statement_timeout);
            }
            batch.planning_error.map_or(Ok(()), Err)?;
        }
        Ok(())
    }

    /// Runs `reads` concurrently. Returns `None` if they are several, and have exceeded a limit that each has for itself.
    async fn run_batch(&mut self, reads: &mut [PendingRead], is_final: bool) -> SqlResult<Option<BatchResults>> {
        let start = Instant::now();
        self.mark_active(&reads[0].prepared.compiled);
        let scope = if is_final { ReadScope::FinalStatements } else { ReadScope::Transaction };
        self.send_prefetch(reads.iter().map(PendingRead::as_request), is_final);
        let mut retries = self.count_snapshot_retries();
        let mut streamed = None;
        let (results, failure, snapshot) = loop {
            let mut snapshot = self.select_read_snapshot(reads.iter().map(PendingRead::get_plan), is_final).await?;
            let mut failure = self.run_computation(|session| session.recompile_reads(reads, &snapshot.catalog)).await?;
            let valid_reads = &reads[..failure.as_ref().map_or(reads.len(), |(index, _)| *index)];
            // A new plan can read other kinds of relations than the first one. The next iteration pins a snapshot.
            if self.transaction.snapshot.is_none() && valid_reads.iter().any(|read| read.get_plan().needs_snapshot()) {
                continue;
            }
            if valid_reads.iter().any(|read| self.is_newer_than_snapshot(read.get_plan(), &snapshot)) {
                let valid_count = valid_reads.len();
                move_task(&self.frontend.foreground).await;
                let refusal = self.rebind_stale_reads(&mut reads[..valid_count], &mut snapshot);
                if refusal.as_ref().is_some_and(|(_, error)| self.discard_lost_snapshot(&mut retries, Some(error))) {
                    continue;
                }
                failure = refusal.or(failure);
            }
            let valid_reads = &reads[..failure.as_ref().map_or(reads.len(), |(index, _)| *index)];
            let mut system_rows = Vec::new();
            for compiled in valid_reads.iter().filter_map(|read| read.recompiled.as_ref()) {
                let query = &compiled.as_select()?.query;
                system_rows.extend(Box::pin(self.load_system_rows(query, &snapshot.catalog)).await?);
            }
            let requests = valid_reads.iter().map(PendingRead::as_request);
            let max_buffered_bytes = self.frontend.config.max_buffered_result_bytes;
            let mut results = self.run_queries(requests, &snapshot, &system_rows, scope, max_buffered_bytes).await;
            if let ([read], [Err(error)]) = (&*reads, &results[..])
                && self.needs_stream(error, read.get_plan(), scope)
            {
                let source = Box::pin(self.open_stream(read.as_request(), &snapshot, &system_rows, scope)).await;
                results[0] = source.map(|source| streamed = Some(Box::new(source))).map(|()| Vec::new());
            }
            if !self.discard_lost_snapshot(&mut retries, results.iter().find_map(|result| result.as_ref().err())) {
                break (results, failure, snapshot);
            }
        };
        self.frontend.read_seconds.record(start.elapsed());
        let is_shared = reads.len() > 1;
        if is_shared && let Some(Err(error)) = results.last() {
            let query = &reads[results.len() - 1].get_plan().as_select()?.query;
            // A query whose own input still lags has waited for the whole timeout.
            let is_shared_timeout =
                is_statement_timeout(error) && !has_lagging_input(&self.frontend.node.control, query, &snapshot);
            if is_shared_timeout || error.state == SqlState::OUT_OF_MEMORY {
                return Ok(None);
            }
        }
        let _memory = match MemoryReservation::reserve_rows(results.iter().flatten().flatten()) {
            Err(_) if is_shared => return Ok(None),
            memory => memory?,
        };
        let planning_error = failure.map(|(_, error)| error);
        Ok(Some(BatchResults { results, streamed, planning_error, catalog: snapshot.catalog, _memory }))
    }

    /// Makes every plan valid for `catalog`. It stops at the first that fails, and returns its index and error.
    fn recompile_reads(
        &self,
        reads: &mut [PendingRead],
        catalog: &Arc<tidemark_catalog::Catalog>,
    ) -> Option<(usize, SqlError)> {
        reads.iter_mut().enumerate().find_map(|(index, read)| {
            let result = match self.recompile_statement(&read.prepared, catalog) {
                Err(error) if read.has_own_description && error.state == SqlState::FEATURE_NOT_SUPPORTED => {
                    self.recompile_statement(&read.prepared.with_variable_columns(), catalog)
                }
                result => result,
            };
            result.map(|recompiled| read.recompiled = recompiled).err().map(|error| (index, error))
        })
    }

    /// Gives `reads` their plans for the timestamp of `snapshot`. Returns the index and the error of the first without one.
    fn rebind_stale_reads(
        &mut self,
        reads: &mut [PendingRead],
        snapshot: &mut StatementSnapshot,
    ) -> Option<(usize, SqlError)> {
        let mut first_failure = None;
        // Each failure raises the session floor, so one retry serves all of them.
        for (index, read) in reads.iter_mut().enumerate() {
            let compiled = read.recompiled.clone().unwrap_or_else(|| read.prepared.compiled.clone());
            match self.rebind_stale_query(&read.prepared, compiled, read.has_own_description, snapshot) {
                Ok(plan) => read.recompiled = Some(plan),
                Err(error) => first_failure = first_failure.or(Some((index, error))),
            }
        }
        first_failure
    }

    async fn send_result(
        &mut self,
        read: &PendingRead,
        rows: Vec<Row>,
        streamed: Option<Box<RowSource>>,
    ) -> SqlResult<()> {
        if let (Some(described), Some(actual)) = (&read.prepared.compiled.columns, &read.get_plan().columns)
            && (read.has_own_description || !fits_description(read.get_plan(), &read.prepared.compiled))
        {
            self.replace_description(described, actual, &read.formats)?;
        }
        if let Some(mut source) = streamed {
            return Box::pin(self.send_rows(&mut source, &read.formats, usize::MAX)).await.map(drop);
        }
        let columns = read.get_plan().columns.as_deref().unwrap_or_default();
        let encoding = RowEncoding { columns, formats: &read.formats, time_zone: self.settings.bind_context.time_zone };
        let row_count = rows.len();
        for row in rows {
            self.connection.output.write_data_row(&row, encoding)?;
            if self.connection.is_output_full() {
                self.connection.flush_partial_result().await?;
            }
        }
        self.connection.output.write_counted_completion("SELECT", row_count as u64);
        Ok(())
    }
}
