//! Statements that write rows.
//!
//! A write that is its own transaction commits before anything of its response is written, so a
//! conflict can be retried without the client noticing.

use std::sync::Arc;
use std::time::Duration;

use tidemark_query::{MutationResult, PreparedMutation, WaitReport};
use tidemark_repr::work::charge_rows;
use tidemark_repr::{Column, Row, RowBatch, SqlError, SqlResult, SqlState, TimeZone};
use tidemark_sql::plan::CopyFromPlan;
use tidemark_timeline::Backoff;
use tokio::time::{Instant, timeout};

use super::Session;
use super::contention::Contention;
use super::context::borrow_context;
use super::execute::Position;
use super::portal::RowSource;
use super::prepare::Prepared;
use super::query::{add_wait_cause, build_statement_context};
use super::transaction::Block;
use crate::build_limit_error;
use crate::copy::{
    BlockDecoder, CopyInput, InputBuffer, get_wire_format, list_decoded_columns, resolve_encoding, resolve_names,
};
use crate::protocol::{CommandTag, Formats, Request, RowEncoding, build_violation};
use crate::statement::{Action, Compiled};

/// An autocommit statement that still conflicts after this time fails with 40001.
pub(super) const MAX_RETRY_TIME: Duration = Duration::from_secs(60);
/// After this wait for the oracle, a `COPY` starts with the plan that it has, which can miss acknowledged DDL.
/// That is far above a round trip, and its commit needs no oracle.
const COPY_ORACLE_TIMEOUT: Duration = Duration::from_secs(1);
/// The bound of the random pause between attempts. It spreads the sessions that contend for one row.
const CONFLICT_BACKOFF: Backoff = Backoff::new(Duration::from_millis(1), Duration::from_millis(32));

/// The input of `COPY FROM`.
#[derive(Clone, Copy, Default)]
pub(super) struct CopyData<'a> {
    input: Option<&'a InputBuffer>,
    /// Whether the plan of the start includes all DDL that was acknowledged before it.
    is_start_confirmed: bool,
}

impl Session {
    /// Runs `INSERT`, `UPDATE` or `DELETE`. Returns the rows of `RETURNING`, if it has that clause.
    pub(super) async fn execute_mutation(
        &mut self,
        prepared: &Prepared,
        parameters: &Row,
        mutation: &PreparedMutation,
        tag: CommandTag,
        formats: &Formats,
        position: Position,
    ) -> SqlResult<Option<RowSource>> {
        self.check_writable(mutation.get_command())?;
        let result = self.execute_write(prepared, parameters, CopyData::default(), formats, position).await?;
        let columns = prepared.get_latest_columns();
        if columns.is_none() {
            self.connection.output.write_tagged_completion(tag, result.row_count);
            return Ok(None);
        }
        Ok(Some(RowSource { has_taken_effect: true, ..RowSource::new(columns, result.returning, tag) }))
    }

    /// Runs `COPY FROM STDIN`. Its start fixes the table and the columns. It takes its snapshot only after all input has arrived.
    pub(super) async fn execute_copy_from(&mut self, prepared: &Prepared, position: Position) -> SqlResult<()> {
        self.check_writable("COPY FROM")?;
        let confirmed_plan = self.resolve_copy_plan(prepared).await?;
        let is_start_confirmed = confirmed_plan.is_some();
        let compiled =
            confirmed_plan.or_else(|| prepared.get_replacement()).unwrap_or_else(|| prepared.compiled.clone());
        let prepared = &Prepared::new(prepared.parsed.clone(), compiled);
        let plan = get_copy_plan(&prepared.compiled)?;
        resolve_encoding(&plan.options)?;
        let field_count = plan.columns.len() + usize::from(plan.is_changes);
        self.connection.output.write_copy_in_response(get_wire_format(&plan.options), field_count);
        self.connection.flush().await?;
        let data = self.receive_copy_data().await?;
        let result = self
            .execute_write(
                prepared,
                &Row::EMPTY,
                CopyData { input: Some(&data), is_start_confirmed },
                &Formats::default(),
                position,
            )
            .await?;
        self.connection.output.write_counted_completion("COPY", result.row_count);
        Ok(())
    }

    /// Returns the plan of a `COPY FROM` that starts now, or `None` if the oracle does not answer in time.
    async fn resolve_copy_plan(&mut self, prepared: &Prepared) -> SqlResult<Option<Arc<Compiled>>> {
        if let Some(catalog) = self.find_catalog() {
            return self.resolve_plan(prepared, catalog).map(Some);
        }
        self.wait_for_unknown_outcome().await?;
        let reads = &self.frontend.reads;
        match self.connection.wait_for(timeout(COPY_ORACLE_TIMEOUT, reads.acquire_read_snapshot())).await? {
            Ok(snapshot) => self.resolve_plan(prepared, &snapshot.catalog).map(Some),
            Err(_) => Ok(None),
        }
    }

    async fn receive_copy_data(&mut self) -> SqlResult<InputBuffer> {
        let max_copy_bytes = self.frontend.config.max_copy_bytes.unwrap_or(usize::MAX);
        let mut data = InputBuffer::default();
        loop {
            let frame = match self.connection.take_buffered_frame()? {
                Some(frame) => frame,
                None => {
                    self.timeline.discard_oracle_answer();
                    self.connection.check_interruptions()?;
                    self.connection.read_frame().await?
                }
            };
            match frame.decode()? {
                Request::CopyData(chunk) if data.get_byte_count() + chunk.len() > max_copy_bytes => {
                    let error = build_limit_error("the input of COPY", "max_copy_bytes", max_copy_bytes);
                    return Err(error.with_hint("Split the input over several transactions."));
                }
                Request::CopyData(chunk) => data.append_bytes(chunk)?,
                Request::CopyDone => return Ok(data),
                Request::CopyFail(reason) => {
                    return Err(SqlError::new(SqlState::QUERY_CANCELED, format!("COPY from stdin failed: {reason}")));
                }
                // Clients send these before they know that the statement is a COPY.
                Request::Sync | Request::Flush => {}
                _ => {
                    return Err(build_violation(format!(
                        "unexpected message type {} during COPY from stdin",
                        frame.tag
                    )));
                }
            }
        }
    }

    async fn execute_write(
        &mut self,
        prepared: &Prepared,
        parameters: &Row,
        copy_data: CopyData<'_>,
        formats: &Formats,
        position: Position,
    ) -> SqlResult<MutationResult> {
        self.wait_for_admission(prepared).await?;
        let is_autocommit = self.transaction.block == Block::Implicit
            && self.transaction.is_fresh()
            && self.wait_and_test_last_statement(position).await?;
        if !is_autocommit {
            let result = self.buffer_write(prepared, parameters, copy_data).await?;
            // A pipeline of psycopg becomes unusable if the failure of the commit is the response to `Sync`.
            if self.transaction.block == Block::Implicit
                && position == Position::Extended
                && self.wait_and_test_last_statement(position).await?
            {
                self.check_encodable(prepared, &result.returning, formats)?;
                Box::pin(self.commit_block()).await?;
            }
            return Ok(result);
        }
        // The statement is no retry of a block, and would wait for that block's reservation.
        self.transaction.retried_block = None;
        let (retry_deadline, mut contention) = (Instant::now() + MAX_RETRY_TIME, Contention::new());
        let (mut backoff, mut has_missed_deadline) = (CONFLICT_BACKOFF, false);
        let mut speculative = self.buffer_unconfirmed_write(prepared, parameters, copy_data).await?;
        loop {
            let result = match speculative.take() {
                Some(result) => result,
                None => self.buffer_write(prepared, parameters, copy_data).await?,
            };
            self.check_encodable(prepared, &result.returning, formats)?;
            let read_timestamp = self.transaction.snapshot.as_ref().map_or(0, |snapshot| snapshot.timestamp);
            let clock_deadline = self.transaction.work.as_ref().and_then(|work| work.get_deadline());
            self.attach_reservation(&mut contention);
            match self.commit_changes().await {
                // After a drop, the next attempt binds the name to its replacement or fails.
                Err(error)
                    if matches!(error.state, SqlState::SERIALIZATION_FAILURE | SqlState::UNDEFINED_TABLE)
                        && Instant::now() < retry_deadline => {}
                outcome => return outcome.map(|()| result),
            }
            metrics::counter!("tidemark_sql_commit_retries_total").increment(1);
            let attempt_time = contention.measure_attempt();
            contention.record_conflict(read_timestamp);
            let pause_ms = rand::random_range(0..backoff.record_failure().as_millis() as u64);
            self.connection.wait_for(tokio::time::sleep(Duration::from_millis(pause_ms))).await?;
            self.start_retry(&mut contention, read_timestamp + 1).await?;
            let published = self.frontend.node.control.get_published().timestamp;
            has_missed_deadline |= clock_deadline.is_some_and(|deadline| deadline <= published);
            if contention.is_starving() && has_missed_deadline {
                speculative =
                    Box::pin(self.buffer_scheduled_write(prepared, parameters, copy_data, attempt_time)).await?;
            }
        }
    }

    /// Fails as sending `rows` would. After the commit, that error would tell the client that nothing was written.
    fn check_encodable(&self, prepared: &Prepared, rows: &[Row], formats: &Formats) -> SqlResult<()> {
        let Some(columns) = &prepared.get_latest_columns() else { return Ok(()) };
        let encoding = RowEncoding { columns, formats, time_zone: self.settings.bind_context.time_zone };
        let mut buffer = Vec::new();
        self.connection.run_interruptibly(|| {
            rows.iter().try_for_each(|row| {
                charge_rows(columns.len());
                buffer.clear();
                encoding.encode_tuple(row, &mut buffer)
            })
        })?
    }

    /// Runs a write in the transaction.
    pub(super) async fn buffer_write(
        &mut self,
        prepared: &Prepared,
        parameters: &Row,
        copy_data: CopyData<'_>,
    ) -> SqlResult<MutationResult> {
        let mut retries = self.count_snapshot_retries();
        loop {
            let result = self.buffer_write_at_snapshot(prepared, parameters, copy_data).await;
            if !self.discard_lost_snapshot(&mut retries, result.as_ref().err()) {
                return result;
            }
        }
    }

    pub(super) async fn buffer_write_at_snapshot(
        &mut self,
        prepared: &Prepared,
        parameters: &Row,
        copy_data: CopyData<'_>,
    ) -> SqlResult<MutationResult> {
        let snapshot = self.ensure_snapshot().await?;
        let compiled = self.resolve_plan(prepared, &snapshot.catalog)?;
        self.require_current_sources(&compiled, snapshot.timestamp).await?;
        let system_rows = match &compiled.action {
            Action::Mutate { mutation, .. } => {
                let is_read = !mutation.get_query().get_collections().is_empty();
                if is_read {
                    self.check_stale_write(&compiled, &snapshot.catalog)?;
                }
                self.transaction.has_read |= is_read;
                self.load_system_rows(mutation.get_query(), &snapshot.catalog).await?
            }
            _ => Vec::new(),
        };
        let clock = self.ensure_work().get_scheduled_clock().unwrap_or(snapshot.timestamp);
        self.transaction.has_written = true;
        self.transaction.change_count += 1;
        self.transaction.record_names(&compiled.read_set);
        let (values, parameters, report) = (borrow_context!(self, clock), parameters.unpack(), WaitReport::default());
        let context = build_statement_context(&self.frontend, &snapshot, &parameters, &values, &system_rows, &report);
        let (work, source) = (self.transaction.work.as_deref_mut(), &self.frontend.source);
        let outcome = match (&compiled.action, work) {
            (Action::Mutate { mutation, .. }, Some(work)) => {
                self.connection.wait_for(work.execute_mutation(mutation, &context, source)).await
            }
            (Action::CopyFrom(plan), Some(work)) => {
                let (initial, time_zone) = (get_copy_plan(&prepared.compiled)?, self.settings.bind_context.time_zone);
                let buffer = copy_data.input.ok_or_else(|| SqlError::internal("COPY FROM has no input"))?;
                let select_plan = || select_copy_plan(initial, plan, buffer, copy_data.is_start_confirmed, time_zone);
                let plan = self.connection.run_interruptibly(select_plan)??;
                let (columns, bind_context) = (list_decoded_columns(&plan), &*self.settings.bind_context);
                let input = describe_copy_input(&plan, &columns, time_zone);
                let blocks = decode_blocks(&input, buffer)
                    .map(|rows| resolve_names(rows?, &plan, &snapshot.catalog, bind_context));
                let loading = Box::pin(work.copy_rows(&plan, blocks, &context, source));
                let outcome = self.connection.wait_for(loading).await;
                outcome.map(|result| result.map(|row_count| MutationResult { row_count, returning: Vec::new() }))
            }
            _ => return Err(SqlError::internal("a write was compiled to another statement")),
        };
        let result = outcome.map_err(|error| add_wait_cause(error, &report))?;
        result.map_err(|error| self.redact_error(error, &compiled, &snapshot.catalog))
    }
}

fn get_copy_plan(compiled: &Compiled) -> SqlResult<&CopyFromPlan> {
    match &compiled.action {
        Action::CopyFrom(plan) => Ok(plan),
        _ => Err(SqlError::internal("COPY FROM was compiled to another statement")),
    }
}

/// Returns the plan that loads `buffer` into the table of `latest`. `initial` is the plan of the start.
///
/// The fields are those of `initial`, and an added column takes its default. After an unconfirmed start, DDL between the
/// two plans can also precede the `COPY`. Then `latest` applies wherever no value can land in a wrong column.
fn select_copy_plan(
    initial: &CopyFromPlan,
    latest: &CopyFromPlan,
    buffer: &InputBuffer,
    is_start_confirmed: bool,
    time_zone: TimeZone,
) -> SqlResult<CopyFromPlan> {
    if initial.table.id == latest.table.id {
        let plan = CopyFromPlan { table: latest.table.clone(), ..initial.clone() };
        // The number of fields fits only one of the two plans.
        let may_fit_latest = !is_start_confirmed
            && initial.columns != latest.columns
            && decode_blocks(&describe_copy_input(&plan, &list_decoded_columns(&plan), time_zone), buffer)
                .find_map(Result::err)
                .is_some_and(|error| error.state == SqlState::BAD_COPY_FILE_FORMAT);
        return Ok(if may_fit_latest { latest.clone() } else { plan });
    }
    if !is_start_confirmed && list_field_names(initial).eq(list_field_names(latest)) {
        return Ok(latest.clone());
    }
    let state = if is_start_confirmed { SqlState::UNDEFINED_TABLE } else { SqlState::SERIALIZATION_FAILURE };
    Err(SqlError::new(state, format!("table {} was dropped or hidden by another one during COPY", initial.table.name)))
}

fn list_field_names(plan: &CopyFromPlan) -> impl Iterator<Item = &str> {
    plan.columns.iter().map(|&index| plan.table.get_columns()[index].name.as_str())
}

fn decode_blocks<'a>(
    input: &'a CopyInput<'a>,
    buffer: &'a InputBuffer,
) -> impl ExactSizeIterator<Item = SqlResult<RowBatch>> + Send {
    let mut decoder = BlockDecoder::new(input);
    buffer.read_blocks().map(move |block| block.and_then(|(bytes, is_last)| decoder.decode_block(&bytes, is_last)))
}

fn describe_copy_input<'a>(plan: &'a CopyFromPlan, columns: &'a [Column], time_zone: TimeZone) -> CopyInput<'a> {
    let key_columns = plan.table.get_key_columns();
    CopyInput {
        table_name: &plan.table.name.item,
        columns: columns.iter().collect(),
        key_flags: plan.is_changes.then(|| plan.columns.iter().map(|index| key_columns.contains(index)).collect()),
        options: &plan.options,
        time_zone,
    }
}
