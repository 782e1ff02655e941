//! One client's session.
//!
//! Messages are handled in order, with one exception: consecutive queries are collected and then
//! run concurrently (see [`pipeline`]). Output is sent once per `Sync` or simple query.

mod admission;
mod aligned_reads;
mod catalog_reads;
mod commands;
mod computation;
mod contention;
mod context;
mod ddl;
mod early_start;
mod execute;
mod extended;
mod failed_statements;
mod leading_reads;
mod look_ahead;
mod lost_snapshot;
mod modes;
mod parked_reads;
mod past_catalogs;
mod pending_ddl;
mod pipeline;
mod portal;
mod prepare;
mod privileges;
mod query;
mod result_columns;
mod scheduled_write;
mod simple;
mod snapshot;
pub(crate) mod sources;
mod staging;
mod streamed_results;
mod transaction;
mod unconfirmed_write;
mod unknown_outcome;
mod write;

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use tidemark_protocol::sessions::SessionState;
use tidemark_repr::{SqlError, SqlResult, SqlState, Timestamp};

use self::contention::ConflictedBlock;
use self::pipeline::PendingRead;
use self::portal::Portals;
use self::prepare::{Prepared, PreparedStatements};
use self::snapshot::SessionTimeline;
use self::transaction::{Block, TransactionState};
use crate::connection::Connection;
use crate::protocol::{Frame, Request, Severity, TransactionStatus};
use crate::server::Frontend;
use crate::settings::{Settings, Values};
use crate::statement::Compiled;
use crate::threads::{MAX_SESSION_THREAD_WORK_BYTES, SessionThread, move_task};

/// The state of one connection.
pub struct Session {
    frontend: Arc<Frontend>,
    thread: Arc<SessionThread>,
    connection: Connection,
    /// Whether a statement has evaluated `pg_backend_pid()` since the last `ReadyForQuery`.
    has_read_process_id: Arc<AtomicBool>,
    settings: Settings,
    timeline: SessionTimeline,
    transaction: TransactionState,
    /// The previous transaction, if its client may retry it after a conflict.
    conflicted_block: Option<Box<ConflictedBlock>>,
    statements: PreparedStatements,
    portals: Portals,
    prefetch: tidemark_query::SessionPrefetch,
    /// The queries that have been received and not yet run.
    pending_reads: Vec<PendingRead>,
    /// The plans that a [look-ahead](look_ahead) has found for the next `Parse` messages, in their order.
    guessed_statements: VecDeque<Arc<Prepared>>,
    /// Whether messages are ignored until `Sync`, after an error in the extended protocol.
    is_skipping: bool,
    /// The start of the running statement, in microseconds since the Unix epoch.
    statement_start_us: i64,
}

impl Session {
    /// Creates the session of a client that connected at `read_timestamp`.
    pub fn new(
        frontend: Arc<Frontend>,
        thread: Arc<SessionThread>,
        connection: Connection,
        values: Values,
        read_timestamp: Timestamp,
    ) -> Self {
        Self {
            frontend,
            thread,
            connection,
            has_read_process_id: Arc::default(),
            timeline: SessionTimeline::new(read_timestamp, values.min_timestamp),
            settings: Settings::new(values),
            transaction: TransactionState::default(),
            conflicted_block: None,
            statements: PreparedStatements::default(),
            portals: Portals::default(),
            prefetch: Default::default(),
            pending_reads: Vec::new(),
            guessed_statements: VecDeque::new(),
            is_skipping: false,
            statement_start_us: 0,
        }
    }

    /// Serves the client until it disconnects. An open transaction is rolled back.
    pub async fn run(mut self: Box<Self>) {
        let result = self.serve_messages().await;
        self.reset_transaction(false);
        if let Err(error) = result {
            tracing::debug!(
                process_id = self.connection.get_handle().process_id,
                error = error.to_string(),
                "closing a session"
            );
            self.connection.send_fatal_error(&error).await;
        }
        self.connection.unregister_session();
        // Closing thousands of sockets at once would delay reads, commits and handshakes.
        move_task(&self.frontend.background).await;
        self.connection.close_socket().await;
    }

    /// Returns an error only if it ends the session.
    async fn serve_messages(&mut self) -> SqlResult<()> {
        // The first request stays in the background, because it often prepares many statements.
        self.send_ready().await?;
        loop {
            let frame = self.receive_frame().await?;
            if frame.body.len() > MAX_SESSION_THREAD_WORK_BYTES {
                move_task(&self.frontend.foreground).await;
            }
            self.connection.restart_timeout(self.settings.statement_timeout);
            match frame.tag {
                b'X' => return Ok(()),
                b'S' => self.handle_sync().await?,
                _ if self.is_skipping => {}
                tag => {
                    if let Err(error) = self.handle_frame(&frame).await {
                        Box::pin(self.report_error(error)).await?;
                        self.is_skipping = true;
                    }
                    if matches!(tag, b'Q' | b'F') {
                        self.handle_sync().await?;
                    } else if self.is_skipping || (self.connection.is_output_full() && self.pending_reads.is_empty()) {
                        // After an error, `Flush` is skipped too, so the client must not need it.
                        Box::pin(self.connection.flush()).await?;
                    }
                }
            }
        }
    }

    async fn receive_frame(&mut self) -> SqlResult<Frame> {
        if let Some(frame) = self.connection.take_buffered_frame()? {
            return Ok(frame);
        }
        self.timeline.discard_oracle_answer();
        self.update_idle_timeout();
        self.connection.is_drainable = !self.transaction.is_open() && self.pending_reads.is_empty();
        let frame = self.connection.read_frame().await?;
        self.connection.is_drainable = false;
        if self.pending_reads.is_empty() {
            // A cancel request that finds no running statement has no effect.
            self.connection.get_handle().take_cancel();
        }
        Ok(frame)
    }

    async fn handle_frame(&mut self, frame: &Frame) -> SqlResult<()> {
        match frame.decode()? {
            Request::Query(text) => self.handle_query(text).await,
            Request::Parse { name, text, type_oids } => self.handle_parse(name, text, type_oids).await,
            Request::Bind(bind) => self.handle_bind(bind),
            Request::Describe(target) => self.handle_describe(target),
            Request::Execute { portal, row_limit } => self.handle_execute(portal, row_limit).await,
            Request::Close(target) => Box::pin(self.handle_close(target)).await,
            Request::Flush => Box::pin(self.handle_flush()).await,
            // The rest of a `COPY` that has failed.
            Request::CopyData(_) | Request::CopyDone | Request::CopyFail(_) => Ok(()),
            Request::Sync | Request::Terminate => Ok(()),
        }
    }

    /// Ends an implicit transaction and tells the client that the session is ready.
    async fn handle_sync(&mut self) -> SqlResult<()> {
        self.is_skipping = false;
        self.guessed_statements.clear();
        let is_implicit = self.transaction.block == Block::Implicit;
        let mut result = self.run_pending_reads(is_implicit).await;
        if result.is_ok() {
            result = if is_implicit { self.commit_transaction().await } else { self.start_bound_queries().await };
            if is_implicit && result.is_err() {
                // The error becomes that of the last statement, because psycopg cannot handle one in response to `Sync`.
                self.connection.output.remove_final_completion();
            }
        }
        if let Err(error) = result {
            Box::pin(self.report_error(error)).await?;
        }
        self.send_ready().await?;
        if self.transaction.block == Block::Implicit {
            let destination =
                if self.timeline.is_writer() { &self.frontend.foreground } else { &self.thread.destination };
            self.connection.move_with_socket(destination).await;
        }
        Ok(())
    }

    async fn send_ready(&mut self) -> SqlResult<()> {
        let (status, state) = match self.transaction.block {
            Block::Implicit => (TransactionStatus::Idle, SessionState::Idle),
            Block::Explicit => (TransactionStatus::InBlock, SessionState::IdleInTransaction),
            Block::Failed => (TransactionStatus::Failed, SessionState::IdleInFailedTransaction),
        };
        let has_read_process_id = self.has_read_process_id.swap(false, Ordering::Relaxed);
        if has_read_process_id {
            let timestamp = self.frontend.node.control.get_metadata().timestamp;
            self.settings.add_process_id(self.connection.get_handle().process_id, timestamp);
        }
        let have_settings_changed = self.settings.report_changes(&mut self.connection.output);
        {
            let mut activity = self.connection.get_handle().activity.lock();
            (activity.state, activity.state_change_us) = (state, crate::read_clock_us());
            activity.transaction_start_us = self.transaction.start_us;
            if have_settings_changed {
                activity.application_name = self.settings.get_text("application_name")?.to_owned();
            }
        }
        if have_settings_changed {
            self.connection.set_tcp_user_timeout(self.settings.tcp_user_timeout)?;
        }
        self.connection.output.write_ready(status);
        self.update_idle_timeout();
        self.connection.flush().await
    }

    /// Sends `error` and fails the transaction. Returns the error if it ends the session.
    async fn report_error(&mut self, mut error: SqlError) -> SqlResult<()> {
        // The pending reads precede the failed message, and so does an error of theirs.
        if !self.connection.is_fatal() {
            error = self.run_pending_reads(true).await.err().unwrap_or(error);
        }
        if self.connection.is_fatal() {
            self.discard_pending_reads();
            return Err(error);
        }
        if error.state == SqlState::INTERNAL_ERROR {
            tracing::error!(error = error.to_string(), "a statement failed with an internal error");
        }
        metrics::counter!("tidemark_sql_errors_total", "sqlstate" => error.state.to_string()).increment(1);
        self.connection.output.write_error(Severity::Error, &error);
        self.transaction.failed_statements.get_mut().record_report(&error);
        self.fail_transaction();
        Ok(())
    }

    /// Sends a warning or a notice, unless `client_min_messages` suppresses it.
    fn send_notice(&mut self, severity: Severity, state: SqlState, message: &str) {
        let is_sent =
            if severity == Severity::Notice { self.settings.sends_notices } else { self.settings.sends_warnings };
        if is_sent {
            self.connection.output.write_error(severity, &SqlError::new(state, message));
        }
    }

    /// Records that `compiled` starts to run.
    fn mark_active(&mut self, compiled: &Compiled) {
        self.statement_start_us = crate::read_clock_us();
        self.transaction.start_us.get_or_insert(self.statement_start_us);
        let mut activity = self.connection.get_handle().activity.lock();
        (activity.state, activity.state_change_us) = (SessionState::Active, self.statement_start_us);
        activity.query = Some(compiled.activity_text.clone());
        activity.query_start_us = Some(self.statement_start_us);
        activity.transaction_start_us = self.transaction.start_us;
    }

    /// Limits how long a client can keep a transaction open without sending or receiving.
    fn update_idle_timeout(&mut self) {
        self.connection.idle_timeout = self.settings.idle_in_transaction_timeout.filter(|_| self.transaction.is_open());
    }
}
