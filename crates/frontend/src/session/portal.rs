//! Portals and cursors, which are one thing: a statement with its parameters and its unsent rows.
//!
//! A row leaves its portal only when it is written to the output, with no wait in between, so an
//! interrupted `FETCH` loses none. The exception is `FETCH ALL` of a [streamed result](super::streamed_results), after whose
//! interruption the cursor fails.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use tidemark_repr::memory::MemoryReservation;
use tidemark_repr::{Column, Datum, Row, SqlError, SqlResult, SqlState};

use super::Session;
use super::early_start::EarlyStart;
use super::prepare::Prepared;
use super::streamed_results::ResultStream;
use super::transaction::Block;
use crate::build_limit_error;
use crate::copy::CopyEncoder;
use crate::protocol::{CommandTag, Formats, RowEncoding, Signal, Target};
use crate::statement::Action;
use crate::subscribe::{MAX_BACKLOG_ROW_COUNT, Subscription, SubscriptionEncoder};
use crate::threads::move_task;

/// The largest number of named portals and cursors of a session.
const MAX_PORTAL_COUNT: usize = 1000;

/// A statement with its parameters.
pub struct Portal {
    pub prepared: Arc<Prepared>,
    pub parameters: Row,
    pub formats: Formats,
    pub state: PortalState,
    /// Whether `prepared` has a name, so that the client can rely on its first description.
    pub has_named_statement: bool,
    /// The result columns, once the statement has started to return rows.
    pub actual_columns: Option<Arc<[Column]>>,
    /// Present until the client asks for the first row of a query that has run, if that reads settings.
    pub early_start: Option<Box<EarlyStart>>,
    /// Covers `parameters` once the portal belongs to a session.
    memory: MemoryReservation,
    /// The number of portals that the session had opened before this one.
    sequence_number: u64,
    /// When a named portal was opened, in microseconds since the Unix epoch.
    creation_time_us: i64,
}

/// The progress of a [`Portal`].
pub enum PortalState {
    Unstarted,
    Running(RowSource),
    /// A query that ran before its first `Execute`, which reports the error.
    Failed(SqlError),
    /// A statement that returned rows has the tag that a further `Execute` repeats.
    Finished(Option<CommandTag>),
}

impl Portal {
    /// Creates a portal that has not started.
    pub fn new(prepared: Arc<Prepared>, parameters: Row, formats: Formats) -> Self {
        Self {
            prepared,
            parameters,
            formats,
            state: PortalState::Unstarted,
            has_named_statement: false,
            actual_columns: None,
            early_start: None,
            memory: MemoryReservation::default(),
            sequence_number: 0,
            creation_time_us: 0,
        }
    }

    /// Returns the result columns, unless they are those of a `FETCH` or of an `EXECUTE` that has not started.
    pub fn get_columns(&self) -> Option<Arc<[Column]>> {
        self.actual_columns.as_ref().or(self.prepared.compiled.columns.as_ref()).cloned()
    }

    /// Returns whether the portal has a query that has not run. As in PostgreSQL, `EXECUTE` is none.
    fn is_unstarted_query(&self) -> bool {
        matches!((&self.state, &self.prepared.compiled.action), (PortalState::Unstarted, Action::Select(_)))
    }
}

/// The unsent rows of a statement.
pub struct RowSource {
    pub columns: Arc<[Column]>,
    pub rows: VecDeque<Row>,
    /// Covers the rows of a query. A subscription covers its own.
    pub memory: MemoryReservation,
    /// The origin of further rows.
    pub subscription: Option<Box<Subscription>>,
    /// Their origin for a query with a large result.
    pub stream: Option<Box<ResultStream>>,
    /// The calls with side effects that have not run, each with the column of `rows` that has its arguments.
    pub pending_effects: Vec<(usize, tidemark_sql::plan::Effect)>,
    pub tag: CommandTag,
    /// Whether the statement has already had its effect, so that a cancel request or a timeout must
    /// not fail it: a write may have committed, and `FETCH` has taken the rows from its cursor.
    pub has_taken_effect: bool,
    /// Whether the last `FETCH` from a query stopped on a row, rather than past the end.
    pub has_current_row: bool,
}

impl RowSource {
    /// Creates the source of a complete result.
    pub fn new(columns: Option<Arc<[Column]>>, rows: impl Into<VecDeque<Row>>, tag: CommandTag) -> Self {
        Self {
            columns: columns.unwrap_or_default(),
            rows: rows.into(),
            memory: MemoryReservation::default(),
            subscription: None,
            stream: None,
            pending_effects: Vec::new(),
            tag,
            has_taken_effect: false,
            has_current_row: false,
        }
    }

    /// Returns the subscription if it can produce more rows.
    fn get_live_subscription(&mut self) -> Option<(&mut Subscription, &mut VecDeque<Row>)> {
        let subscription = self.subscription.as_deref_mut().filter(|subscription| !subscription.is_finished())?;
        Some((subscription, &mut self.rows))
    }
}

/// The portals of a session. They end with their transaction.
#[derive(Default)]
pub struct Portals {
    unnamed: Option<Portal>,
    named: tidemark_repr::hash::HashMap<String, Portal>,
    opened_count: u64,
    /// The sequence number of the portal of the last `Describe`.
    last_described_number: Option<u64>,
}

impl Portals {
    /// Returns the portal `name`.
    pub fn get_portal(&self, name: &str) -> SqlResult<&Portal> {
        let portal = if name.is_empty() { self.unnamed.as_ref() } else { self.named.get(name) };
        portal.ok_or_else(|| build_missing_error(name))
    }

    /// Records a `Describe` of `target`.
    pub fn record_description(&mut self, target: &Target<'_>) {
        self.last_described_number = match target {
            Target::Portal(name) => self.get_portal(name).ok().map(|portal| portal.sequence_number),
            Target::Statement(_) => None,
        };
    }

    /// Returns whether the last `Describe` was of `portal`.
    pub fn is_last_described(&self, portal: &Portal) -> bool {
        self.last_described_number == Some(portal.sequence_number)
    }

    /// Removes and returns the portal `name`.
    pub fn take_portal(&mut self, name: &str) -> SqlResult<Portal> {
        let portal = if name.is_empty() { self.unnamed.take() } else { self.named.remove(name) };
        portal.ok_or_else(|| build_missing_error(name))
    }

    /// Puts back a portal after [`take_portal`](Self::take_portal).
    pub fn restore_portal(&mut self, name: &str, portal: Portal) {
        if name.is_empty() {
            self.unnamed = Some(portal);
        } else {
            self.named.insert(name.to_owned(), portal);
        }
    }

    /// Adds a portal. Only the unnamed one can be replaced.
    pub fn insert_portal(&mut self, name: &str, mut portal: Portal) -> SqlResult<()> {
        if !name.is_empty() && self.named.contains_key(name) {
            return Err(SqlError::new(SqlState::DUPLICATE_CURSOR, format!("cursor \"{name}\" already exists")));
        }
        if !name.is_empty() && self.named.len() >= MAX_PORTAL_COUNT {
            return Err(build_limit_error("the number of cursors", "the limit per session", MAX_PORTAL_COUNT));
        }
        if name.is_empty() {
            self.unnamed = None;
        } else {
            tidemark_repr::memory::MemoryPool::get_current().check_session_object(self.named.len())?;
            portal.creation_time_us = crate::read_clock_us();
        }
        portal.memory.grow_to(portal.parameters.get_heap_size())?;
        portal.sequence_number = self.opened_count;
        self.opened_count += 1;
        self.restore_portal(name, portal);
        Ok(())
    }

    /// Returns the rows of `pg_cursors`. `DECLARE` has none of the options that it shows.
    pub fn build_cursor_rows(&self) -> Vec<Row> {
        let build_row = |(name, portal): (&String, &Portal)| {
            let texts = [Datum::Text(name), Datum::Text(&portal.prepared.compiled.activity_text)];
            Row::pack(
                texts.into_iter().chain([Datum::Bool(false); 3]).chain([Datum::TimestampTz(portal.creation_time_us)]),
            )
        };
        self.named.iter().map(build_row).collect()
    }

    /// Returns the number of portals that the session has opened so far.
    pub fn get_opened_count(&self) -> u64 {
        self.opened_count
    }

    /// Returns the name of a query that has been bound and has not run.
    pub fn find_unstarted_query(&self) -> Option<&str> {
        let named = self.named.iter().map(|(name, portal)| (name.as_str(), portal));
        let mut portals = self.unnamed.iter().map(|portal| ("", portal)).chain(named);
        portals.find(|(_, portal)| portal.is_unstarted_query()).map(|(name, _)| name)
    }

    /// Closes the named portals that were opened after the first `opened_count`.
    pub fn close_later_portals(&mut self, opened_count: u64) {
        self.named.retain(|_, portal| portal.sequence_number < opened_count);
    }

    /// Closes all portals.
    pub fn clear(&mut self) {
        self.unnamed = None;
        self.named.clear();
    }
}

fn build_missing_error(name: &str) -> SqlError {
    SqlError::new(SqlState::INVALID_CURSOR_NAME, format!("cursor \"{name}\" does not exist"))
}

impl Session {
    /// Runs the queries that have been bound and not executed. As in PostgreSQL, their rows must be those at `Bind`, so this
    /// precedes every statement that can change them, and the `Sync` after which the client can start another session's.
    pub(super) async fn start_bound_queries(&mut self) -> SqlResult<()> {
        while self.transaction.block != Block::Failed
            && let Some(name) = self.portals.find_unstarted_query().map(str::to_owned)
        {
            let mut portal = self.portals.take_portal(&name)?;
            let result = Box::pin(self.open_bound_query(&portal.prepared, &portal.parameters)).await;
            let is_interruption =
                |error: &&SqlError| error.state == SqlState::QUERY_CANCELED || self.connection.is_fatal();
            let interruption = result.as_ref().err().filter(is_interruption).cloned();
            portal.state = result.map_or_else(PortalState::Failed, PortalState::Running);
            portal.early_start = self.record_early_start(&portal.prepared);
            self.portals.restore_portal(&name, portal);
            interruption.map_or(Ok(()), Err)?;
        }
        Ok(())
    }

    pub(super) async fn open_bound_query(&mut self, prepared: &Prepared, parameters: &Row) -> SqlResult<RowSource> {
        if self.needs_revocation_check() {
            self.wait_and_fail_if_revoked(prepared).await?;
        }
        if self.may_wait_for_sources(&prepared.compiled) {
            self.wait_for_sources(prepared, super::execute::Position::InsideQuery).await?;
        }
        self.mark_active(&prepared.compiled);
        self.open_rows_without_effects(prepared, parameters).await
    }

    /// Sends up to `row_limit` rows and the message that follows them. Returns whether the result has ended.
    pub(super) async fn send_rows(
        &mut self,
        source: &mut RowSource,
        formats: &Formats,
        row_limit: usize,
    ) -> SqlResult<bool> {
        let (columns, time_zone) = (source.columns.clone(), self.settings.bind_context.time_zone);
        let encoding = RowEncoding { columns: &columns, formats, time_zone };
        let mut row_count = 0;
        while row_count < row_limit {
            let Some(row) = self.take_next_row(source).await? else {
                self.connection.output.write_tagged_completion(source.tag, row_count as u64);
                return Ok(true);
            };
            self.connection.output.write_data_row(&row, encoding)?;
            row_count += 1;
        }
        self.connection.output.write_signal(Signal::PortalSuspended);
        Ok(false)
    }

    /// Sends all rows as the output of `COPY TO STDOUT`.
    pub(super) async fn copy_rows(
        &mut self,
        mut source: RowSource,
        options: &tidemark_sql::plan::CopyOptions,
    ) -> SqlResult<()> {
        let (columns, time_zone) = (source.columns.clone(), self.settings.bind_context.time_zone);
        let mut encoder = CopyEncoder::start(options, &columns, time_zone, &mut self.connection.output)?;
        let mut row_count = 0;
        let mut event_encoder = None;
        loop {
            if source.rows.is_empty()
                && let Some((subscription, rows)) = source.get_live_subscription()
            {
                if !subscription.has_events() {
                    self.connection.flush().await?;
                    self.connection.wait_for_subscription(subscription.wait_for_events(true)).await??;
                    self.timeline.raise_floor(subscription.get_progress());
                } else if self.connection.is_output_full() {
                    self.connection.flush_partial_result().await?;
                }
                let event_encoder =
                    event_encoder.get_or_insert_with(|| SubscriptionEncoder::new(subscription, &encoder));
                let (cache, output) = (&self.frontend.encodings, &mut self.connection.output);
                row_count += event_encoder.write_next_event(subscription, cache, &mut encoder, rows, output)?;
                continue;
            }
            let Some(row) = self.take_next_row(&mut source).await? else { break };
            encoder.write_row(&row, &mut self.connection.output)?;
            row_count += 1;
        }
        encoder.finish(&mut self.connection.output);
        self.connection.output.write_counted_completion("COPY", row_count);
        Ok(())
    }

    /// Returns the next row. It first sends the output if that is large, or if it must wait for the row.
    async fn take_next_row(&mut self, source: &mut RowSource) -> SqlResult<Option<Row>> {
        if self.connection.is_output_full() {
            match source.has_taken_effect {
                true => Box::pin(self.connection.flush()).await?,
                false => self.connection.flush_partial_result().await?,
            }
        }
        if source.rows.is_empty()
            && let Some((subscription, rows)) = source.get_live_subscription()
        {
            let wait = async {
                self.connection.flush().await?;
                self.connection.wait_for_subscription(subscription.produce_rows(rows)).await?
            };
            Box::pin(wait).await?;
            self.timeline.raise_floor(subscription.get_progress());
        }
        if source.rows.is_empty() && source.stream.is_some() {
            Box::pin(self.receive_chunk(source, true)).await?;
        }
        Ok(source.rows.pop_front())
    }

    /// Executes `FETCH`: takes up to `row_count` rows from the cursor `name`.
    ///
    /// On a subscription it waits for the first row, at most for `timeout`, and adds what else is ready.
    pub(super) async fn fetch_rows(
        &mut self,
        name: &str,
        row_count: usize,
        timeout: Option<Duration>,
    ) -> SqlResult<RowSource> {
        move_task(&self.frontend.background).await;
        let mut portal = self.portals.take_portal(name)?;
        let result = self.fetch_from_portal(&mut portal, row_count, timeout).await;
        let columns = portal.get_columns();
        let stream = match &mut portal.state {
            PortalState::Running(source) if row_count == usize::MAX => source.stream.as_mut(),
            _ => None,
        };
        let stream = stream.map(|stream| Box::new(stream.hand_over()));
        self.portals.restore_portal(name, portal);
        Ok(RowSource {
            has_taken_effect: stream.is_none(),
            stream,
            ..RowSource::new(columns, result?, CommandTag::Counted("FETCH"))
        })
    }

    async fn fetch_from_portal(
        &mut self,
        portal: &mut Portal,
        row_count: usize,
        timeout: Option<Duration>,
    ) -> SqlResult<VecDeque<Row>> {
        self.refresh_early_start(portal).await;
        let source = match &mut portal.state {
            PortalState::Running(source) => source,
            PortalState::Finished(_) => return Ok(VecDeque::new()),
            PortalState::Failed(error) => return Err(error.clone()),
            PortalState::Unstarted => {
                return Err(SqlError::unsupported("FETCH from a portal that has not been executed"));
            }
        };
        self.apply_pending_effects(source).await?;
        if row_count == 0 && source.has_current_row {
            return Err(SqlError::unsupported("fetching the current row again with a count of 0"));
        }
        if row_count != usize::MAX {
            self.buffer_rows(source, row_count).await?;
        }
        source.has_current_row = source.subscription.is_none() && (1..=source.rows.len()).contains(&row_count);
        while let Some((subscription, rows)) = source.get_live_subscription()
            && rows.len() < row_count.min(MAX_BACKLOG_ROW_COUNT)
        {
            let is_produced = match (rows.is_empty(), timeout) {
                // The subscription repeats an error, after the rows that precede it have been fetched.
                (false, _) => subscription.produce_rows(rows).now_or_never().is_some_and(|result| result.is_ok()),
                (true, None) => {
                    self.connection.wait_for_subscription(subscription.produce_rows(rows)).await?.map(|()| true)?
                }
                (true, Some(timeout)) => {
                    let production = tokio::time::timeout(timeout, subscription.produce_rows(rows));
                    self.connection.wait_for_subscription(production).await?.ok().transpose()?.is_some()
                }
            };
            self.timeline.raise_floor(subscription.get_progress());
            if !is_produced {
                break;
            }
        }
        Ok(match row_count < source.rows.len() {
            true => source.rows.drain(..row_count).collect(),
            false => std::mem::take(&mut source.rows),
        })
    }
}
