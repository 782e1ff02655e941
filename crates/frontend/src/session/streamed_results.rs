//! Results that are computed while they are sent.
//!
//! A query first runs whole, which is fastest and can be repeated after any fault. If it could be streamed, that attempt has
//! a small memory limit, and is followed by a stream at the same timestamp if it exceeds it. The client has received
//! nothing by then. The stream's first rows are computed before the statement returns, and after that it never runs again.

use std::collections::VecDeque;
use std::sync::Arc;

use futures::channel::oneshot;
use futures::{StreamExt, TryStreamExt};
use tidemark_query::{Streamability, Transaction, WaitReport};
use tidemark_repr::memory::MemoryReservation;
use tidemark_repr::{Row, SqlError, SqlResult, SqlState};

use super::Session;
use super::context::borrow_context;
use super::portal::RowSource;
use super::query::{QueryRequest, ReadScope, add_wait_cause, build_statement_context};
use super::snapshot::StatementSnapshot;
use crate::connection::Connection;
use crate::producer::Producer;
use crate::protocol::CommandTag;
use crate::security::redaction::redact_error;
use crate::statement::Compiled;
use crate::threads::move_task;

/// Rows with the reservation that covers them.
type Chunk = (Vec<Row>, MemoryReservation);

/// The rows of a query that have not been computed yet.
pub struct ResultStream {
    chunks: Producer<Chunk>,
    /// What the production of the next chunk waits for.
    wait_report: Arc<WaitReport>,
    /// Tells the cursor that has [handed the stream over](Self::hand_over) that it has ended.
    completion: Option<oneshot::Sender<()>>,
}

impl ResultStream {
    /// Returns the next chunk, or `None` at the end. An interruption of `connection` loses no rows.
    async fn receive_chunk(&mut self, connection: &mut Connection) -> SqlResult<Option<Chunk>> {
        let result = connection.wait_for(self.chunks.receive_item()).await;
        result.map_err(|error| add_wait_cause(error, &self.wait_report))?
    }

    /// Returns all further rows for a `FETCH ALL`. This stream then ends if they have been read, and fails otherwise.
    pub(super) fn hand_over(&mut self) -> Self {
        let (completion, mut outcome) = oneshot::channel();
        let report_outcome = futures::stream::poll_fn(move |_| {
            let message = "the cursor has lost rows, because a FETCH ALL did not complete";
            let error = SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message);
            std::task::Poll::Ready((outcome.try_recv() != Ok(Some(()))).then_some(Err(error)))
        });
        Self {
            chunks: std::mem::replace(&mut self.chunks, Producer::new(report_outcome)),
            wait_report: self.wait_report.clone(),
            completion: Some(completion),
        }
    }
}

impl Session {
    fn get_streamability(&self, compiled: &Compiled, scope: ReadScope) -> Streamability {
        let Some(select) = compiled.as_select().ok().filter(|select| select.query.has_stream_plan()) else {
            return Streamability::None;
        };
        match self.transaction.work.as_deref().filter(|_| scope != ReadScope::Historical) {
            _ if !select.effects.is_empty() => Streamability::None,
            Some(work) => work.get_streamability(&select.query),
            None => Transaction::new(true).get_streamability(&select.query),
        }
    }

    /// Returns the memory limit of an attempt to run `requests` whole.
    pub(super) fn choose_memory_limit<'a>(
        &self,
        requests: impl Iterator<Item = QueryRequest<'a>> + Clone,
        scope: ReadScope,
        max_buffered_bytes: usize,
    ) -> usize {
        let is_single = requests.clone().count() == 1;
        let limits = requests.map(|request| match self.get_streamability(request.compiled, scope) {
            Streamability::None | Streamability::Costly => usize::MAX,
            // The limit applies to every query of a batch.
            Streamability::EndsEarly if is_single => max_buffered_bytes.min(self.frontend.config.get_page_bytes() / 4),
            Streamability::Cheap | Streamability::EndsEarly => max_buffered_bytes,
        });
        limits.fold(self.frontend.config.max_result_bytes, usize::min)
    }

    /// Returns whether a stream follows the `error` of an attempt to run `compiled` whole.
    pub(super) fn needs_stream(&self, error: &SqlError, compiled: &Compiled, scope: ReadScope) -> bool {
        error.state == SqlState::OUT_OF_MEMORY && self.get_streamability(compiled, scope) != Streamability::None
    }

    /// Starts the stream of `request`, and waits for its first rows. Its errors are redacted.
    pub(super) async fn open_stream(
        &mut self,
        QueryRequest { compiled, parameters }: QueryRequest<'_>,
        snapshot: &StatementSnapshot,
        system_rows: &[(String, Vec<Row>)],
        scope: ReadScope,
    ) -> SqlResult<RowSource> {
        move_task(&self.frontend.background).await;
        let (frontend, query, timestamp) = (&self.frontend, &compiled.as_select()?.query, snapshot.timestamp);
        let (catalog, user) = (snapshot.catalog.clone(), self.settings.bind_context.user.clone());
        let read_set = Arc::clone(&compiled.read_set);
        let redact = move |error| redact_error(error, &catalog, &user, &read_set);
        let (values, wait_report) = (borrow_context!(self, timestamp), Arc::<WaitReport>::default());
        let (work, unrecorded_work) = (self.transaction.work.as_deref(), Transaction::new(true));
        let work = work.filter(|_| scope != ReadScope::Historical).unwrap_or(&unrecorded_work);
        let start_stream = async {
            let parameters = parameters.unpack();
            let context = build_statement_context(frontend, snapshot, &parameters, &values, system_rows, &wait_report);
            let (source, page_bytes) = ((&frontend.source, &snapshot.catalog), frontend.config.get_page_bytes());
            work.stream_query(query, &context, source, page_bytes).await
        };
        let stream = self.connection.wait_for(start_stream).await?.map_err(&redact)?;
        let hold_history = || frontend.reads.hold_history(query.get_collections().iter().copied(), timestamp);
        let holds = (frontend.reads.hold_snapshot(timestamp), (scope == ReadScope::Historical).then(hold_history));
        let state = (stream, wait_report.clone(), holds);
        let chunks = futures::stream::try_unfold(state, |(mut stream, wait_report, holds)| async move {
            let Some(rows) = stream.produce_rows(&wait_report).await? else { return Ok(None) };
            let memory = MemoryReservation::reserve_rows(&rows)?;
            Ok(Some(((rows, memory), (stream, wait_report, holds))))
        });
        let mut source = RowSource::new(compiled.columns.clone(), VecDeque::new(), CommandTag::Counted("SELECT"));
        source.stream = Some(Box::new(ResultStream {
            chunks: Producer::new(chunks.map_err(redact).fuse()),
            wait_report,
            completion: None,
        }));
        self.receive_chunk(&mut source, false).await?;
        Ok(source)
    }

    /// Gives `source`, which has no rows left, its next ones. With `reads_ahead`, those after them are computed meanwhile.
    pub(super) async fn receive_chunk(&mut self, source: &mut RowSource, reads_ahead: bool) -> SqlResult<()> {
        let Some(stream) = &mut source.stream else { return Ok(()) };
        (source.rows, source.memory) = Default::default();
        match stream.receive_chunk(&mut self.connection).await? {
            Some((rows, memory)) => {
                (source.rows, source.memory) = (rows.into(), memory);
                if reads_ahead {
                    stream.chunks.start_item();
                }
            }
            None => {
                source.stream.take().and_then(|stream| stream.completion?.send(()).ok());
            }
        }
        Ok(())
    }

    /// Computes rows of a cursor until it has `row_count`, or all. An interruption loses none of them.
    pub(super) async fn buffer_rows(&mut self, source: &mut RowSource, row_count: usize) -> SqlResult<()> {
        let measure_row = |row: &Row| size_of::<Row>() + row.get_heap_size();
        let (limit_bytes, mut buffered_bytes) = (self.frontend.config.max_result_bytes, None);
        while let Some(stream) = source.stream.as_mut().filter(|_| source.rows.len() < row_count) {
            let buffered_bytes =
                buffered_bytes.get_or_insert_with(|| source.rows.iter().map(measure_row).sum::<usize>());
            if *buffered_bytes > limit_bytes {
                let message = format!("the rows of one FETCH exceed the memory limit of {limit_bytes} bytes");
                return Err(SqlError::new(SqlState::OUT_OF_MEMORY, message).with_hint("Fetch fewer rows, or ALL."));
            }
            source.memory.resize(*buffered_bytes)?;
            match stream.receive_chunk(&mut self.connection).await? {
                Some((rows, memory)) => {
                    *buffered_bytes += rows.iter().map(measure_row).sum::<usize>();
                    source.rows.extend(rows);
                    drop(memory);
                    source.memory.resize(*buffered_bytes)?;
                }
                None => source.stream = None,
            }
        }
        Ok(())
    }

    /// Executes `MOVE`, and returns the number of rows that it has skipped.
    pub(super) async fn skip_rows(&mut self, mut source: RowSource) -> SqlResult<u64> {
        let mut row_count = source.rows.len();
        while source.stream.is_some() {
            self.receive_chunk(&mut source, true).await?;
            row_count += source.rows.len();
        }
        Ok(row_count as u64)
    }
}
