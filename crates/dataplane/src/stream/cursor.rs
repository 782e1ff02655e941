//! The state of a stream on its worker, and the position that moves between those who send for it.
//!
//! **Invariant:** a stream has at most one [`StreamCursor`], and its task sends nothing while that exists. Only the owner of
//! the cursor sends, so the messages of a stream are in order.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering};

use tidemark_expr::Mfp;
use tidemark_protocol::replica::Refusal;
use tidemark_protocol::stream::StreamResponse;
use tidemark_repr::Timestamp;
use tidemark_runtime::Sender;
use tidemark_runtime::pool::Priority;
use tokio::sync::{Notify, Semaphore, oneshot};

use super::idle_sets::IdleSet;
use super::parts::Position;
use crate::host::StreamHold;

/// The state of a stream that its connection, its task and the owner of its cursor share.
pub(super) struct OpenStream {
    pub id: u64,
    pub mfp: Option<Arc<Mfp>>,
    /// The same allocation for all streams of a connection.
    pub sender: Arc<Sender<StreamResponse>>,
    /// The connection's [`get_copy_budget_bytes`](super::catch_up::get_copy_budget_bytes), as one permit per byte.
    pub copy_budget: Arc<Semaphore>,
    pub max_message_bytes: usize,
    /// See [`StreamRequest::Open`](tidemark_protocol::stream::StreamRequest::Open).
    pub accepts_earlier_results: bool,
    pub credit_bytes: AtomicI64,
    pub has_credit: Notify,
    /// Whether the consumer has been current.
    pub is_serving: AtomicBool,
    pub is_closed: AtomicBool,
    /// Set by the fan-out when it drops the stream for its cost, and cleared by the task.
    pub is_evicted: AtomicBool,
}

impl OpenStream {
    /// Consumes credit, and returns whether some is left.
    pub fn consume_credit(&self, byte_count: i64) -> bool {
        byte_count == 0 || self.credit_bytes.fetch_sub(byte_count, Ordering::AcqRel) > byte_count
    }

    /// Returns the class of the stream's work while it is behind.
    pub fn get_priority(&self) -> Priority {
        if self.is_serving.load(Ordering::Relaxed) { Priority::CatchUp } else { Priority::Background }
    }
}

/// What a stream has been sent.
#[derive(Clone, Copy)]
pub(super) struct Progress {
    /// The first input that the stream lacks. Its timestamp is the stream's frontier.
    pub position: Position,
    /// The size of the chunks that it has of that timestamp.
    pub chunk_bytes: usize,
}

impl Progress {
    pub fn new(frontier: Timestamp) -> Self {
        Self { position: Position::new(frontier), chunk_bytes: 0 }
    }
}

/// The right to send on a stream. Dropping it returns the stream to its task.
pub(crate) struct StreamCursor {
    pub(super) stream: Arc<OpenStream>,
    /// Copies of its id and of that of its connection, so that an advance need not read `stream`.
    pub(super) id: u64,
    pub(super) connection_key: usize,
    pub(super) progress: Progress,
    pub(super) is_out_of_credit: bool,
    /// Whether its last pass covered every time that was complete when the pass began.
    pub(super) is_nearly_current: bool,
    /// The advances of the fan-out since the last one with an update.
    pub(super) empty_advance_count: u32,
    /// While it is present, it has the frontier instead of `progress`.
    pub(super) idle_set: Option<Arc<IdleSet>>,
    pub(super) hold: StreamHold,
    reply: Option<oneshot::Sender<Result<Progress, Refusal>>>,
}

impl StreamCursor {
    /// Also returns a future that gives the stream's progress once the cursor is dropped.
    pub(super) fn new(
        stream: Arc<OpenStream>,
        hold: StreamHold,
        progress: Progress,
    ) -> (Self, impl Future<Output = Result<Progress, Refusal>>) {
        let (reply, result) = oneshot::channel();
        let (id, connection_key, reply) = (stream.id, stream.sender.get_connection_id(), Some(reply));
        (
            Self {
                stream,
                id,
                connection_key,
                progress,
                is_out_of_credit: false,
                is_nearly_current: false,
                empty_advance_count: 0,
                idle_set: None,
                hold,
                reply,
            },
            async { result.await.unwrap_or(Err(Refusal::Unavailable)) },
        )
    }

    pub fn is_closed(&self) -> bool {
        self.stream.is_closed.load(Ordering::Relaxed)
    }

    pub fn get_frontier(&self) -> Timestamp {
        self.progress.position.timestamp
    }

    /// Ends the stream.
    pub(super) fn refuse_stream(mut self, refusal: Refusal) {
        self.reply.take().map(|reply| reply.send(Err(refusal)));
    }
}

impl Drop for StreamCursor {
    fn drop(&mut self) {
        self.leave_idle_set();
        self.reply.take().map(|reply| reply.send(Ok(self.progress)));
    }
}
