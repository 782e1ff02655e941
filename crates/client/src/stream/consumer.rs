//! The client-side state of one [`UpdateStream`](super::UpdateStream): buffers, credit and failover.

mod sleep;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::Waker;

use parking_lot::Mutex;
use smallvec::SmallVec;
use tidemark_protocol::replica::Refusal;
use tidemark_protocol::stream::{
    StreamRequest, StreamSource, StreamStart, WINDOW_BYTES, measure_chunk_credit_bytes, measure_credit_bytes,
};
use tidemark_repr::memory::MemoryReservation;
use tidemark_repr::{NodeId, PartitionId, Timestamp, UpdateBatch, planted, prefetch_value};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::chunk_budget::ChunkReservation;
use super::generations::InputResolver;
use super::idle::{ConsumerRegistry, IdleReader, Membership};
use super::merger::Merger;
use super::route::StreamRoute;
use super::{StreamAdvance, StreamError, StreamOptions};
use crate::cluster::{ClusterView, Routing, find_final_refusal, is_log_majority_down};
use crate::link::{Link, LinkPool};

/// Chunks need a reservation once they have used this much credit. The rest of the window covers the grant's round trip.
const MAX_UNRESERVED_BYTES: i64 = WINDOW_BYTES / 4;
/// The number of checks within the stall timeout. Counting checks instead of time keeps a pause of this process from
/// being blamed on the worker.
pub(super) const MIN_STALL_CHECKS: u32 = 5;
/// The limit doubles with each switch that brings no progress, up to this.
const MAX_STALL_CHECKS: u32 = 40;

/// A snapshot of this size takes nothing from its budget, so that large ones never delay it.
const UNBUDGETED_SNAPSHOT_BYTES: usize = 256 << 10;

/// What the checks of all consumers share in one round.
pub(super) struct CheckContext<'a> {
    pub options: StreamOptions,
    pub links: &'a LinkPool<StreamRoute>,
    pub next_stream_id: &'a AtomicU64,
    pub cluster: &'a ClusterView,
    pub routing: Routing,
    /// Whether sources that make progress are compared with their other replicas too.
    pub is_review: bool,
    pub published: Timestamp,
}

/// What one message means for one stream.
#[derive(Clone, Copy)]
pub(super) enum SourceEvent<'a> {
    SnapshotChunk(&'a UpdateBatch),
    Advance { batches: &'a [UpdateBatch], lower: Timestamp, upper: Timestamp },
    Refused(&'a Refusal),
    Chunk { batches: &'a [UpdateBatch], remaining_bytes: usize },
    JoinIdleSet { set_id: u64, lower: Timestamp, upper: Timestamp },
    AdvanceIdleSet { upper: Timestamp },
    LeaveIdleSet { upper: Timestamp },
}

/// A source's stream on one replica. Dropping it closes that stream.
struct Attempt {
    id: u64,
    link: Arc<Link<StreamRoute>>,
    /// The worker's credit once it has received every grant, less what has arrived here.
    credit_bytes: i64,
    /// The estimate of the latest chunk, until an advance completes its timestamp.
    remaining_bytes: Option<usize>,
    /// The credit that the chunks of that timestamp have used since the last reservation.
    unreserved_bytes: i64,
    has_responded: bool,
    silent_check_count: u32,
    /// The link's response count at the previous check.
    link_response_count: u64,
    membership: Option<Membership>,
}

impl Drop for Attempt {
    fn drop(&mut self) {
        if self.link.close_route(self.id) {
            self.link.send(&StreamRequest::Close { id: self.id });
        }
    }
}

struct Source {
    description: StreamSource,
    input_index: usize,
    attempt: Option<Attempt>,
    /// The replicas that have refused or stalled since the last progress.
    refusals: SmallVec<[(NodeId, Refusal); 2]>,
    /// Whether one of them has refused after a response, such as a part of the snapshot. The others may do the same, so
    /// only an advance then counts as progress.
    has_late_refusal: bool,
    stall_check_limit: u32,
    /// Set if its stream was closed for lack of memory. It is opened again once the reader waits for it.
    is_suspended: bool,
}

/// See [`UpdateStream::set_inline_handler`](super::UpdateStream::set_inline_handler).
pub(super) type InlineHandler = Box<dyn FnMut(StreamAdvance) -> Option<StreamAdvance> + Send>;

/// The reader of a stream while it waits. It has processed every advance that it has taken.
pub(super) struct WaitingReader {
    pub waker: Waker,
    /// The greatest upper that the inline handler may receive.
    pub max_handled_upper: Timestamp,
}

pub(super) struct ConsumerState {
    resolver: InputResolver,
    merger: Merger,
    sources: Vec<Source>,
    is_closed: bool,
    /// False only if every source has an attempt.
    may_lack_attempt: bool,
    pub max_message_bytes: usize,
    snapshot_limit_bytes: usize,
    /// Covers the snapshot until it is delivered.
    snapshot_memory: MemoryReservation,
    /// The bytes that the snapshot has taken from a budget that several streams share.
    pub snapshot_budget: Option<OwnedSemaphorePermit>,
    /// Replaces each chunk of the snapshot when it arrives.
    pub summarize_chunk: Option<fn(&UpdateBatch) -> UpdateBatch>,
    /// Covers the later updates until the reader takes them.
    backlog_memory: MemoryReservation,
    pub chunk_reservation: ChunkReservation,
    /// False only if no attempt has [`MAX_UNRESERVED_BYTES`].
    may_need_reservation: bool,
    /// Whether the reader has been current. See [`StreamRequest::Promote`].
    is_serving: bool,
    failure: Option<StreamError>,
    pub waiting_reader: Option<WaitingReader>,
    pub inline_handler: Option<InlineHandler>,
    /// Left by the handler to the reader, or received from replaced sources. It precedes the advances of `merger`.
    declined_advance: Option<StreamAdvance>,
    pub registry: Arc<Mutex<ConsumerRegistry>>,
    /// The consumer's key in `registry`.
    pub id: u64,
    pub idle_reader: Option<Arc<dyn IdleReader>>,
    /// Present while the reader sleeps. The frontiers of `merger` then lag.
    shared_upper_id: Option<u64>,
}

pub(super) type Consumer = Mutex<ConsumerState>;

impl ConsumerState {
    /// The first check resolves `inputs` to sources.
    pub fn new(inputs: Vec<StreamSource>, start: StreamStart, snapshot_limit_bytes: usize) -> Self {
        Self {
            resolver: InputResolver::new(inputs),
            merger: Merger::new(0, start),
            sources: Vec::new(),
            is_closed: false,
            may_lack_attempt: true,
            max_message_bytes: usize::MAX,
            snapshot_limit_bytes,
            snapshot_memory: MemoryReservation::default(),
            snapshot_budget: None,
            summarize_chunk: None,
            backlog_memory: MemoryReservation::default(),
            chunk_reservation: ChunkReservation::default(),
            may_need_reservation: false,
            is_serving: false,
            failure: None,
            waiting_reader: None,
            inline_handler: None,
            declined_advance: None,
            registry: Arc::default(),
            id: 0,
            idle_reader: None,
            shared_upper_id: None,
        }
    }

    /// Updates that were complete before a failure are returned before it.
    pub fn take_advance(&mut self) -> Result<Option<StreamAdvance>, StreamError> {
        self.end_sleep();
        self.waiting_reader = None;
        let advance = self.declined_advance.take().or_else(|| self.take_merged_advance());
        self.release_backlog_memory();
        match advance {
            None => self.failure.clone().map_or(Ok(None), Err),
            advance => Ok(advance),
        }
    }

    /// Reserves the memory of the timestamp that the reader waits for, once every source that lacks it has begun it, and
    /// returns the credit of its chunks.
    pub fn reserve_chunks(&mut self) {
        let (is_waiting, timestamp) = (self.waiting_reader.is_some(), self.merger.get_delivered_upper());
        let is_processed = is_waiting && self.declined_advance.is_none();
        self.chunk_reservation.release_share(if is_processed { timestamp } else { 0 });
        if !self.may_need_reservation || !is_processed {
            return;
        }
        let needs_reservation = |source: &Source| {
            source.attempt.as_ref().is_some_and(|attempt| attempt.unreserved_bytes >= MAX_UNRESERVED_BYTES)
        };
        let blocking: SmallVec<[_; 8]> =
            (0..self.sources.len()).filter(|index| self.merger.is_blocking(*index)).collect();
        let get_remaining_bytes = |index: &usize| self.sources[*index].attempt.as_ref()?.remaining_bytes;
        if blocking.iter().any(|index| needs_reservation(&self.sources[*index]))
            && let Some(remaining_bytes) = blocking.iter().map(get_remaining_bytes).sum::<Option<usize>>()
            && self.chunk_reservation.try_reserve_bytes(timestamp, self.merger.get_backlog_bytes() + remaining_bytes)
        {
            for index in blocking {
                self.sources[index].attempt.iter_mut().for_each(|attempt| attempt.unreserved_bytes = 0);
                self.grant_credit(index);
            }
        }
        self.may_need_reservation = self.sources.iter().any(needs_reservation);
    }

    /// Tells the workers once the reader has its snapshot and is current.
    fn promote_if_current(&mut self, routing: &Routing) {
        let is_current = |start| matches!(start, StreamStart::After { time } if time >= routing.pace.overdue);
        if !self.is_serving && is_current(self.merger.get_restart_point()) {
            self.is_serving = true;
            for attempt in self.sources.iter().filter_map(|source| source.attempt.as_ref()) {
                attempt.link.send(&StreamRequest::Promote { id: attempt.id });
            }
        }
    }

    fn release_backlog_memory(&mut self) {
        if self.declined_advance.is_none() {
            self.backlog_memory.resize(self.merger.get_backlog_bytes()).expect("the reservation covers the backlog");
        }
    }

    fn take_merged_advance(&mut self) -> Option<StreamAdvance> {
        let mut advance = self.merger.take_advance()?;
        self.snapshot_memory = MemoryReservation::default();
        for update in &mut advance.updates {
            self.grant_credit(update.source);
            update.source = self.sources[update.source].input_index;
        }
        Some(advance)
    }

    pub fn close_sources(&mut self) {
        self.end_sleep();
        self.sources.iter_mut().for_each(|source| source.attempt = None);
        self.is_closed = true;
    }

    /// Replaces the sources if the next update is in another generation of an input.
    fn resolve_sources(&mut self, routing: &Routing) {
        if self.resolver.is_settled(&routing.metadata) {
            return;
        }
        // A stream that is not read must not gain a further window with each generation.
        let kept_updates = self.declined_advance.iter().flat_map(|advance| &advance.updates);
        let has_room = kept_updates.map(|update| update.batch.get_byte_size()).sum::<usize>() < WINDOW_BYTES as usize;
        let received_upper = self.merger.find_received_upper().filter(|_| has_room);
        let frontier = received_upper.unwrap_or(self.merger.get_delivered_upper());
        let sources = self.resolver.resolve_inputs(&routing.metadata, frontier);
        let partitions = self.sources.iter().map(|source| source.description.partition);
        if partitions.eq(sources.iter().map(|(source, _)| source.partition)) {
            return;
        } else if self.shared_upper_id.is_some() {
            self.end_sleep();
            self.resolver.forget_result();
            return self.resolve_sources(routing);
        }
        let received = received_upper.and_then(|_| self.take_merged_advance());
        if let Some(StreamAdvance { updates, upper }) = received {
            let earlier_updates = self.declined_advance.take().into_iter().flat_map(|advance| advance.updates);
            self.declined_advance = Some(StreamAdvance { updates: earlier_updates.chain(updates).collect(), upper });
        }
        let start = match self.merger.get_restart_point() {
            StreamStart::After { .. } if planted::is_active("snapshot-after-switch") => {
                StreamStart::Snapshot { as_of: frontier }
            }
            start => start,
        };
        let create_source = |(description, input_index)| Source {
            description,
            input_index,
            attempt: None,
            refusals: SmallVec::new(),
            has_late_refusal: false,
            stall_check_limit: MIN_STALL_CHECKS,
            is_suspended: false,
        };
        self.merger = Merger::new(sources.len(), start);
        self.sources = sources.into_iter().map(create_source).collect();
        self.may_lack_attempt = true;
    }

    /// Offers the next advance to the handler, if the reader waits. Returns the waker if the reader has work.
    fn notify_reader(&mut self) -> Option<Waker> {
        let max_handled_upper =
            self.waiting_reader.as_ref().filter(|_| self.shared_upper_id.is_none())?.max_handled_upper;
        if self.inline_handler.is_some()
            && let Some(advance) = self.take_merged_advance()
        {
            self.declined_advance = match &mut self.inline_handler {
                Some(handle_advance) if advance.upper <= max_handled_upper => handle_advance(advance),
                _ => Some(advance),
            };
            self.release_backlog_memory();
        }
        self.reserve_chunks();
        let has_work = self.declined_advance.is_some() || self.merger.has_advance() || self.failure.is_some();
        self.waiting_reader.take_if(|_| has_work).map(|reader| reader.waker)
    }

    fn get_free_bytes(&self, index: usize) -> i64 {
        WINDOW_BYTES - self.merger.get_buffered_bytes(index) as i64
    }

    fn grant_credit(&mut self, index: usize) {
        let free_bytes = self.get_free_bytes(index);
        let Some(attempt) = self.sources.get_mut(index).and_then(|source| source.attempt.as_mut()) else { return };
        let credit_bytes = free_bytes - attempt.unreserved_bytes - attempt.credit_bytes;
        if credit_bytes >= WINDOW_BYTES / 4 {
            attempt.credit_bytes += credit_bytes;
            attempt.link.send(&StreamRequest::Grant { id: attempt.id, credit_bytes });
        }
    }

    /// Starts loading what a message for the source at `index` changes.
    pub fn prefetch_source(&self, index: usize) {
        if let Some(source) = self.sources.get(index) {
            prefetch_value(source);
            self.merger.prefetch_source(index);
            self.inline_handler.iter().for_each(|handler| prefetch_value(&**handler));
        }
    }

    /// Applies `event` of the stream `id` to the source at `index`. Returns the waker to wake once the
    /// consumer is unlocked.
    pub fn apply_event(&mut self, index: usize, id: u64, event: SourceEvent<'_>) -> Option<Waker> {
        self.end_sleep();
        let result = self.record_event(index, id, event);
        if let Err(error) = result {
            self.failure = Some(error);
            self.close_sources();
        }
        self.notify_reader()
    }

    fn record_event(&mut self, index: usize, id: u64, event: SourceEvent<'_>) -> Result<(), StreamError> {
        match event {
            SourceEvent::SnapshotChunk(batch) => {
                if self.accept_message(index, id, measure_credit_bytes(std::slice::from_ref(batch)), false) {
                    self.push_snapshot_chunk(index, batch.clone())?;
                }
            }
            SourceEvent::Advance { batches, lower, upper } => {
                if self.accept_message(index, id, measure_credit_bytes(batches), true)
                    && self.admit_batches(index, batches)?
                {
                    self.merger.push_advance(index, batches, lower, upper).map_err(StreamError::Failed)?;
                }
            }
            SourceEvent::JoinIdleSet { set_id, lower, upper } => {
                if self.accept_message(index, id, 0, true)
                    && let Some(attempt) = &mut self.sources[index].attempt
                {
                    self.merger.check_frontier(index, lower).map_err(StreamError::Failed)?;
                    self.merger.raise_frontier(index, upper);
                    attempt.membership = Some(Membership::new(&self.registry, set_id, id, upper));
                }
            }
            SourceEvent::AdvanceIdleSet { upper } | SourceEvent::LeaveIdleSet { upper } => {
                if self.accept_message(index, id, 0, true)
                    && let Some(attempt) = &mut self.sources[index].attempt
                {
                    self.merger.raise_frontier(index, upper);
                    attempt.membership.take_if(|_| matches!(event, SourceEvent::LeaveIdleSet { .. }));
                }
            }
            SourceEvent::Refused(refusal) => self.record_refusal(index, id, refusal.clone()),
            SourceEvent::Chunk { batches, remaining_bytes } => {
                let credit_bytes = measure_chunk_credit_bytes(batches);
                if self.accept_message(index, id, credit_bytes, false)
                    && self.admit_batches(index, batches)?
                    && let Some(attempt) = &mut self.sources[index].attempt
                {
                    attempt.unreserved_bytes += credit_bytes;
                    (attempt.remaining_bytes, self.may_need_reservation) = (Some(remaining_bytes), true);
                    self.merger.push_chunk(index, batches).map_err(StreamError::Failed)?;
                }
            }
        }
        Ok(())
    }

    /// Accounts for a message of `byte_count` bytes. Returns false if it is for an abandoned attempt.
    fn accept_message(&mut self, index: usize, id: u64, byte_count: i64, is_advance: bool) -> bool {
        let Some(source) = self.sources.get_mut(index) else { return false };
        let Some(attempt) = source.attempt.as_mut().filter(|attempt| attempt.id == id) else { return false };
        attempt.credit_bytes -= byte_count;
        if is_advance {
            (attempt.remaining_bytes, attempt.unreserved_bytes) = (None, 0);
        }
        attempt.silent_check_count = 0;
        source.stall_check_limit = MIN_STALL_CHECKS;
        attempt.has_responded = true;
        source.has_late_refusal &= !is_advance;
        if !source.has_late_refusal {
            source.refusals.clear();
        }
        true
    }

    /// Returns whether the reader cannot continue without a message of the source at `index`.
    fn is_awaited(&self, index: usize) -> bool {
        self.waiting_reader.is_some() && self.merger.is_blocking(index)
    }

    /// Reserves the memory of `batches`. If the reader does not wait for them, they may use only the first half of the
    /// node's memory for large statements. Past that it suspends their source and returns false.
    fn admit_batches(&mut self, index: usize, batches: &[UpdateBatch]) -> Result<bool, StreamError> {
        if batches.is_empty() {
            return Ok(true);
        }
        let byte_count =
            self.merger.get_backlog_bytes() + batches.iter().map(UpdateBatch::get_byte_size).sum::<usize>();
        if self.is_awaited(index) {
            return self.backlog_memory.grow_to(byte_count).map(|()| true).map_err(StreamError::Failed);
        }
        if self.backlog_memory.try_grow_backlog(byte_count) {
            return Ok(true);
        }
        metrics::counter!("tidemark_stream_suspensions_total").increment(1);
        (self.sources[index].attempt, self.sources[index].is_suspended) = (None, true);
        self.merger.discard_chunks(index);
        self.release_backlog_memory();
        self.may_lack_attempt = true;
        Ok(false)
    }

    /// Takes the bytes of the snapshot so far from the shared budget, if there is one.
    fn charge_snapshot_budget(&mut self) -> Result<(), StreamError> {
        let Some(permit) = &mut self.snapshot_budget else { return Ok(()) };
        let limit_bytes = UNBUDGETED_SNAPSHOT_BYTES + permit.num_permits();
        let missing_bytes = u32::try_from(self.merger.get_snapshot_bytes().saturating_sub(limit_bytes)).ok();
        match missing_bytes.and_then(|count| Semaphore::try_acquire_many_owned(permit.semaphore().clone(), count).ok())
        {
            Some(added) => permit.merge(added),
            None => {
                // The other streams continue with these bytes, without waiting until the reader drops this one.
                (0..self.sources.len()).for_each(|index| self.merger.discard_chunks(index));
                self.snapshot_budget = None;
                return Err(StreamError::SnapshotTooLarge { limit_bytes });
            }
        }
        Ok(())
    }

    fn push_snapshot_chunk(&mut self, index: usize, batch: UpdateBatch) -> Result<(), StreamError> {
        let batch = self.summarize_chunk.map(|summarize_chunk| summarize_chunk(&batch)).unwrap_or(batch);
        self.merger.push_snapshot_chunk(index, batch).map_err(StreamError::Failed)?;
        if self.merger.get_snapshot_bytes() > self.snapshot_limit_bytes {
            return Err(StreamError::SnapshotTooLarge { limit_bytes: self.snapshot_limit_bytes });
        }
        self.charge_snapshot_budget()?;
        self.snapshot_memory.grow_to(self.merger.get_snapshot_bytes()).map_err(StreamError::Failed)?;
        self.grant_credit(index);
        Ok(())
    }

    pub fn record_refusal(&mut self, index: usize, id: u64, refusal: Refusal) {
        self.end_sleep();
        if let Some(source) = self.sources.get_mut(index)
            && let Some(attempt) = source.attempt.take_if(|attempt| attempt.id == id)
        {
            source.has_late_refusal |= attempt.has_responded && refusal != Refusal::Unavailable;
            source.refusals.retain(|(node, _)| *node != attempt.link.node);
            source.refusals.push((attempt.link.node, refusal));
            self.may_lack_attempt = true;
        }
    }

    /// Opens the sources that have no stream, and moves those that have stalled. Returns the waker to
    /// wake once `consumer`, which must contain `self`, is unlocked.
    pub fn check_sources(&mut self, consumer: &Arc<Consumer>, context: &CheckContext<'_>) -> Option<Waker> {
        if self.is_closed {
            return None;
        }
        self.refresh_frontiers();
        self.resolve_sources(&context.routing);
        if !self.resolver.is_final() {
            self.end_sleep();
        }
        self.promote_if_current(&context.routing);
        self.reserve_chunks();
        self.try_sleep();
        // No source is behind the delivered upper, so none is stalled.
        if !self.may_lack_attempt
            && !context.is_review
            && self.merger.get_delivered_upper() > context.routing.pace.latest
            && !self.merger.has_advance()
        {
            return None;
        }
        for index in 0..self.sources.len() {
            let node = match self.sources[index].attempt {
                Some(_) => self.find_better_replica(index, context),
                None if self.sources[index].is_suspended && !self.is_awaited(index) => None,
                None => self.choose_replica(index, context),
            };
            if let Some(node) = node {
                self.open_source(consumer, index, node, context);
            }
            if self.failure.is_some() {
                self.close_sources();
                break;
            }
        }
        self.may_lack_attempt = self.sources.iter().any(|source| source.attempt.is_none());
        self.notify_reader()
    }

    /// Returns the best replica, preferring those that have not refused, or records the final failure.
    fn choose_replica(&mut self, index: usize, context: &CheckContext<'_>) -> Option<NodeId> {
        let Source { description: StreamSource { partition, .. }, refusals, .. } = &self.sources[index];
        let collection = partition.collection;
        if context.routing.metadata.catalog.get_stored_item(collection).is_none() {
            self.failure = Some(StreamError::Dropped { collection });
            return None;
        }
        if let Some(refusal) = find_final_refusal(&context.routing.metadata, *partition, refusals) {
            let (refusal, partition) = (refusal.clone(), *partition);
            if matches!(refusal, Refusal::Compacted { .. }) && self.defer_compacted_error(index, partition, context) {
                return None;
            }
            let timestamp = self.merger.get_resume_point(index).get_since();
            self.failure = match refusal {
                Refusal::Compacted { since } => Some(StreamError::Compacted { collection, timestamp, since }),
                Refusal::Failed(error) => Some(StreamError::Failed(error)),
                Refusal::Unavailable => None,
            };
            return None;
        }
        let replicas = context.links.rank_replicas(&context.routing, *partition, context.published);
        // `refusals` has the latest last, so the replicas take turns.
        let find_refusal = |node| refusals.iter().position(|(refuser, _)| *refuser == node);
        replicas.min_by_key(|(rank, node)| (find_refusal(*node), *rank)).map(|(_, node)| node)
    }

    /// Returns whether the stream continues for now, although the source at `index` has reached a compacted time.
    fn defer_compacted_error(&mut self, index: usize, partition: PartitionId, context: &CheckContext<'_>) -> bool {
        // The times before a gap are readable, so the other sources first get as far as this one.
        if self.merger.find_received_upper() < Some(self.merger.get_frontier(index)) {
            return true;
        }
        // A new replica of a log has not copied the spilled changes yet. The wait ends with the hold.
        let held_since = context.cluster.compaction.borrow().get_partition_since(partition);
        if held_since <= self.merger.get_resume_point(index).get_since()
            && is_log_majority_down(&context.routing.metadata, partition)
        {
            return true;
        }
        let Some(successor) = context.routing.metadata.find_archived_successor(partition) else { return false };
        successor.valid_from.is_none_or(|start| self.resolver.skip_generations(self.sources[index].input_index, start))
    }

    /// Counts this check, and returns a replica to switch to if the current one is silent, lags or is in the other lane.
    fn find_better_replica(&mut self, index: usize, context: &CheckContext<'_>) -> Option<NodeId> {
        let frontier = self.merger.get_frontier(index);
        let is_in_transfer =
            self.merger.has_partial_snapshot(index) || self.merger.get_chunk_bytes(index) > WINDOW_BYTES as usize;
        let (source, routing) = (&mut self.sources[index], &context.routing);
        let attempt = source.attempt.as_mut()?;
        let response_count = attempt.link.get_response_count();
        let is_link_active = std::mem::replace(&mut attempt.link_response_count, response_count) != response_count;
        // A worker that sends anything is alive, and reports by itself which of its partitions lag.
        let is_silent = !is_link_active && frontier <= routing.pace.latest && attempt.credit_bytes > 0;
        attempt.silent_check_count = if is_silent { attempt.silent_check_count + 1 } else { 0 };
        // A partial snapshot or large timestamp is too costly to abandon early.
        let is_stalled =
            attempt.silent_check_count >= if is_in_transfer { MAX_STALL_CHECKS } else { source.stall_check_limit };
        let is_reviewed = !is_in_transfer && (context.is_review || frontier <= routing.pace.overdue);
        if !is_stalled && !is_reviewed {
            return None;
        }
        let (current, partition) = (attempt.link.node, source.description.partition);
        let replicas: SmallVec<[_; 3]> = context.links.rank_replicas(routing, partition, context.published).collect();
        let current_rank = replicas.iter().find(|(_, node)| *node == current).map(|(rank, _)| *rank);
        let is_ahead = |node| routing.summary.get_lagging_upper(partition, node).is_none_or(|upper| upper > frontier);
        let candidates = replicas.into_iter().filter(|(rank, node)| {
            let is_better = current_rank.is_none_or(|current_rank| rank.is_clearly_better(&current_rank));
            *node != current && (is_better || is_stalled && is_ahead(*node))
        });
        let has_stalled = |node| source.refusals.iter().any(|(refuser, _)| *refuser == node);
        let better = candidates.min_by_key(|(rank, node)| (has_stalled(*node), *rank)).map(|(_, node)| node);
        let better = better.filter(|_| context.cluster.try_spend_fallback());
        if better.is_some() || routing.metadata.catalog.get_stored_item(partition.collection).is_none() {
            metrics::counter!("tidemark_stream_switches_total").increment(1);
            if is_stalled {
                attempt.link.apply_timed_penalty();
                source.stall_check_limit = MAX_STALL_CHECKS.min(2 * source.stall_check_limit);
            }
            let id = attempt.id;
            self.record_refusal(index, id, Refusal::Unavailable);
        }
        better
    }

    fn open_source(&mut self, consumer: &Arc<Consumer>, index: usize, node: NodeId, context: &CheckContext<'_>) {
        let Some(link) = context.links.get_link(&context.routing.metadata, node) else { return };
        let (id, credit_bytes) = (context.next_stream_id.fetch_add(1, Ordering::Relaxed), self.get_free_bytes(index));
        self.merger.discard_chunks(index);
        self.sources[index].is_suspended = false;
        let (source, start) = (self.sources[index].description.clone(), self.merger.get_resume_point(index));
        let route = StreamRoute { consumer: consumer.clone(), index };
        let (write_delay, max_message_bytes) = (context.options.write_delay, self.max_message_bytes);
        if !write_delay.is_zero() {
            link.send(&StreamRequest::AllowDelay { delay: write_delay });
        }
        let request = StreamRequest::Open {
            id,
            source,
            start,
            credit_bytes,
            max_message_bytes,
            is_serving: self.is_serving,
            accepts_earlier_results: context.options.accepts_earlier_results,
        };
        let is_open = link.open_route(id, route, &request).is_ok();
        self.sources[index].attempt = Some(Attempt {
            id,
            link,
            credit_bytes,
            remaining_bytes: None,
            unreserved_bytes: 0,
            has_responded: false,
            silent_check_count: 0,
            link_response_count: 0,
            membership: None,
        });
        if !is_open {
            self.record_refusal(index, id, Refusal::Unavailable);
        }
    }
}
