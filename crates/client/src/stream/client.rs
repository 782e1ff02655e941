//! The consumer's side of update streams.

use std::future::poll_fn;
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Weak};
use std::task::{Poll, Waker};
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_protocol::stream::{StreamSource, StreamStart};
use tidemark_repr::{Timestamp, UpdateBatch};
use tidemark_runtime::timing::{OPERATION_TIMEOUT, RETRY_INTERVAL};
use tidemark_runtime::{Service, batch_writes};
use tokio::sync::Semaphore;
use tokio::time::Instant;

use super::admission::{AdmissionRequests, Assignment, SnapshotAdmission};
use super::chunk_budget::{ChunkBudget, ChunkReservation};
use super::consumer::{CheckContext, Consumer, ConsumerState, MIN_STALL_CHECKS, WaitingReader};
use super::idle::{ConsumerRegistry, IdleReader};
use super::route::StreamRoute;
use super::{StreamAdvance, StreamError};
use crate::ClusterView;
use crate::cluster::Routing;
use crate::link::LinkPool;

/// One check in this many returns streams to their own lane. A stream gains nothing from returning sooner.
const REVIEW_PERIOD: u64 = 100;

/// What a client asks of the workers that serve its streams.
#[derive(Clone, Copy, Debug)]
pub struct StreamOptions {
    /// For consumers that use a timestamp only once it is published. The views of a worker finish a cut at different
    /// times, and it gathers their messages for up to this long.
    pub write_delay: Duration,
    /// A worker fails a stream with 54000 instead of sending it a larger timestamp. A reader receives whole
    /// timestamps, so credit alone does not bound one.
    pub max_message_bytes: usize,
    /// Whether a stream may read what an earlier build has archived of a view. Its consumer must then check that it does
    /// not continue with the changes of another build.
    pub accepts_earlier_results: bool,
}

impl Default for StreamOptions {
    fn default() -> Self {
        Self { write_delay: Duration::ZERO, max_message_bytes: usize::MAX, accepts_earlier_results: false }
    }
}

struct ClientState {
    cluster: ClusterView,
    links: LinkPool<StreamRoute>,
    options: StreamOptions,
    chunk_budget: Option<ChunkBudget>,
    admission_requests: AdmissionRequests,
    next_stream_id: AtomicU64,
}

impl ClientState {
    fn load_routing(&self) -> Routing {
        let mut routing = self.cluster.load_routing();
        routing.lane = routing.metadata.get_lane(self.cluster.node_id);
        routing
    }

    fn check_consumers(&self, consumers: &[Arc<Consumer>], is_review: bool) {
        let context = CheckContext {
            options: self.options,
            links: &self.links,
            next_stream_id: &self.next_stream_id,
            cluster: &self.cluster,
            routing: self.load_routing(),
            is_review,
            published: self.cluster.get_published_timestamp(),
        };
        for consumer in consumers {
            let waker = consumer.lock().check_sources(consumer, &context);
            waker.into_iter().for_each(Waker::wake);
        }
    }
}

/// Reopens lost streams and counts stalls.
async fn supervise_streams(client: Weak<ClientState>) {
    let (mut consumers, mut checked_version) = (Vec::new(), 0);
    for check_number in 1u64.. {
        let Some(client) = client.upgrade() else { return };
        let (is_review, version) = (check_number.is_multiple_of(REVIEW_PERIOD), client.cluster.get_metadata().version);
        let includes_all = std::mem::replace(&mut checked_version, version) != version || is_review;
        let pace = client.cluster.get_pace();
        client.links.context.lock().list_checked_consumers(&pace, includes_all, &mut consumers);
        batch_writes(|| client.check_consumers(&consumers, is_review));
        consumers.clear();
        let stall_timeout = Duration::from_millis(client.cluster.get_pace().get_stall_timeout_ms());
        drop(client);
        tokio::time::sleep(stall_timeout / MIN_STALL_CHECKS).await;
    }
}

/// Opens update streams. Clones share one connection per worker.
#[derive(Clone)]
pub struct StreamClient(Arc<ClientState>, usize);

impl StreamClient {
    /// Creates a client whose connections run on the current runtime.
    pub fn new(cluster: impl Into<ClusterView>) -> Self {
        Self::with_options(cluster, StreamOptions::default())
    }

    /// Creates a client whose streams all have `options`.
    pub fn with_options(cluster: impl Into<ClusterView>, options: StreamOptions) -> Self {
        Self::start(cluster.into(), options, None)
    }

    /// Creates a client whose streams receive large timestamps a few at a time. Each reader must ask for the next advance
    /// as soon as it has processed one.
    pub fn with_shared_budget(cluster: impl Into<ClusterView>) -> Self {
        Self::start(cluster.into(), StreamOptions::default(), Some(ChunkBudget::new()))
    }

    fn start(cluster: ClusterView, options: StreamOptions, chunk_budget: Option<ChunkBudget>) -> Self {
        let links = LinkPool::new(&cluster, Service::Stream);
        let state = Arc::new(ClientState {
            cluster,
            links,
            options,
            chunk_budget,
            admission_requests: AdmissionRequests::default(),
            next_stream_id: AtomicU64::new(0),
        });
        tidemark_runtime::spawn(supervise_streams(Arc::downgrade(&state)));
        Self(state, options.max_message_bytes)
    }

    /// Returns a client with the same connections, and with another [`StreamOptions::max_message_bytes`].
    pub fn limit_messages(&self, max_message_bytes: usize) -> Self {
        Self(self.0.clone(), max_message_bytes)
    }

    /// Follows `sources` from `start`; callable from any thread. Their collections must be known to
    /// this node's metadata. A stream without sources advances once, to `Timestamp::MAX`.
    pub fn open(&self, sources: Vec<StreamSource>, start: StreamStart) -> UpdateStream {
        self.open_with_snapshot_limit(sources, start, usize::MAX)
    }

    /// Like [`StreamClient::open`], but fails once the snapshots of all sources exceed `limit_bytes`.
    pub fn open_with_snapshot_limit(
        &self,
        sources: Vec<StreamSource>,
        start: StreamStart,
        limit_bytes: usize,
    ) -> UpdateStream {
        self.open_consumer(ConsumerState::new(sources, start, limit_bytes))
    }

    /// Follows `sources` from a snapshot at `as_of`, of which it keeps and delivers only the result of `summarize_chunk`
    /// for each chunk. That result must have the timestamp of the chunk.
    pub fn open_with_snapshot_summary(
        &self,
        sources: Vec<StreamSource>,
        as_of: Timestamp,
        summarize_chunk: fn(&UpdateBatch) -> UpdateBatch,
    ) -> UpdateStream {
        let mut state = ConsumerState::new(sources, StreamStart::Snapshot { as_of }, usize::MAX);
        state.summarize_chunk = Some(summarize_chunk);
        self.open_consumer(state)
    }

    /// Follows `sources` from a snapshot at `as_of`, which takes one permit of `budget` per byte, until
    /// [`UpdateStream::release_snapshot_budget`]. It fails with [`StreamError::SnapshotTooLarge`] if none is left.
    pub fn open_with_snapshot_budget(
        &self,
        sources: Vec<StreamSource>,
        as_of: Timestamp,
        budget: Arc<Semaphore>,
    ) -> UpdateStream {
        let mut state = ConsumerState::new(sources, StreamStart::Snapshot { as_of }, usize::MAX);
        state.snapshot_budget = Some(budget.try_acquire_many_owned(0).expect("a budget is never closed"));
        self.open_consumer(state)
    }

    /// Waits until the workers of all `sources` have hydrated them and have admitted a snapshot. Returns `None` if a source
    /// is not registered within 30 s.
    pub async fn wait_for_admission(&self, sources: &[StreamSource]) -> Option<SnapshotAdmission> {
        let deadline = Instant::now() + OPERATION_TIMEOUT;
        while Instant::now() < deadline {
            let request = self.0.admission_requests.request_admission(&self.0.cluster, self.assign_sources(sources));
            if let Ok(admission) = request.await {
                return Some(admission);
            }
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
        None
    }

    /// Keeps the readers that sleep from passing `limit`, which must not decrease. If `version` differs from that of the last
    /// call, it first wakes those for which [`IdleReader::may_sleep`] is false.
    pub fn set_idle_limit(&self, limit: Timestamp, version: u64) {
        batch_writes(|| {
            let consumers = self.0.links.context.lock().review_readers(version);
            consumers.iter().filter_map(|consumer| consumer.lock().wake_reader()).for_each(Waker::wake);
            self.0.links.context.lock().set_limit(limit);
            ConsumerRegistry::pass_deadlines(&self.0.links.context);
        });
    }

    /// Returns the replicas on which a stream would open `sources` now.
    fn assign_sources(&self, sources: &[StreamSource]) -> Assignment {
        let (routing, published) = (self.0.load_routing(), self.0.cluster.get_published_timestamp());
        let mut assignment = Assignment::new();
        for partition in
            sources.iter().flat_map(|source| routing.metadata.resolve_partition(source.partition, published))
        {
            if let Some((_, node)) = self.0.links.rank_replicas(&routing, partition, published).min() {
                assignment.entry(node).or_default().push(partition);
            }
        }
        assignment
    }

    fn open_consumer(&self, mut state: ConsumerState) -> UpdateStream {
        state.chunk_reservation.budget = self.0.chunk_budget.clone();
        state.max_message_bytes = self.1;
        state.registry = self.0.links.context.clone();
        let consumer = Arc::new(Mutex::new(state));
        let mut state = consumer.lock();
        state.id = self.0.links.context.lock().add_consumer(Arc::downgrade(&consumer));
        drop(state);
        self.0.check_consumers(std::slice::from_ref(&consumer), false);
        UpdateStream { consumer, _client: self.0.clone() }
    }
}

/// The merged updates of some partitions: every change exactly once, in complete timestamps.
///
/// It switches replicas by itself when a worker fails, stalls or lags, and waits while a partition has
/// no live replica. After a snapshot start, the first advance contains the whole snapshot. A stream
/// that is not read buffers about 1 MiB per source, or less if the node's memory is short, and then falls behind,
/// until its history is gone.
pub struct UpdateStream {
    consumer: Arc<Consumer>,
    _client: Arc<ClientState>,
}

impl UpdateStream {
    /// Waits until the merged upper advances. Cancel safe. An error is final.
    pub async fn recv(&mut self) -> Result<StreamAdvance, StreamError> {
        self.recv_unhandled(0).await
    }

    /// Sets a function that processes cheap advances without waking the reader, and returns the others.
    ///
    /// It is called only from a pending [`UpdateStream::recv_unhandled`] until the reader takes its next
    /// advance, even if that call is cancelled, so the two never overlap and see the advances in order. It
    /// runs on a network thread while the stream is locked, and must not use the stream.
    pub fn set_inline_handler(&mut self, handler: impl FnMut(StreamAdvance) -> Option<StreamAdvance> + Send + 'static) {
        self.consumer.lock().inline_handler = Some(Box::new(handler));
    }

    /// Lets a pending [`UpdateStream::recv_unhandled`] sleep up to its limit while all sources are idle. The upper then
    /// advances through `reader` instead of the inline handler, at a cost that all sleeping readers of those sources share.
    pub fn set_idle_reader(&mut self, reader: Arc<dyn IdleReader>) {
        self.consumer.lock().idle_reader = Some(reader);
    }

    /// Like [`UpdateStream::recv`], but each advance that arrives during the wait and ends at or before
    /// `max_handled_upper` is first offered to the inline handler.
    pub async fn recv_unhandled(&mut self, max_handled_upper: Timestamp) -> Result<StreamAdvance, StreamError> {
        poll_fn(|context| {
            let mut state = self.consumer.lock();
            let result = state.take_advance().transpose();
            if result.is_none() {
                state.waiting_reader = Some(WaitingReader { waker: context.waker().clone(), max_handled_upper });
                state.reserve_chunks();
            }
            result.map_or(Poll::Pending, Poll::Ready)
        })
        .await
    }

    /// Returns the permits that the snapshot has taken from the budget of [`StreamClient::open_with_snapshot_budget`].
    pub fn release_snapshot_budget(&mut self) {
        self.consumer.lock().snapshot_budget = None;
    }

    /// Returns the next advance if there is one already.
    pub fn try_recv(&mut self) -> Result<Option<StreamAdvance>, StreamError> {
        self.consumer.lock().take_advance()
    }
}

impl Drop for UpdateStream {
    fn drop(&mut self) {
        let mut state = self.consumer.lock();
        state.close_sources();
        // A network thread may still reference the consumer.
        (state.inline_handler, state.idle_reader) = (None, None);
        state.snapshot_budget = None;
        state.chunk_reservation = ChunkReservation::default();
    }
}
