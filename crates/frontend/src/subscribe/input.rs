//! The changes of a subscription's collections, from their serving copies while it is current.
//!
//! A subscription starts on the workers of its collections, which have the history and the threads for snapshots. Once it
//! is current it moves to the copies, so that its frontend receives a cut from a few serving workers instead of many
//! compute workers. It returns when it falls behind, or when a copy stalls or is dropped.
//!
//! # Invariant
//!
//! Every route has the same rows and the same errors at each timestamp, and a new stream starts exactly at the upper
//! of the last advance that was returned or consumed. So a change of route loses and repeats nothing.
//!
//! # Wake-ups
//!
//! An empty advance is dropped on the network thread until the reader's due time, because a later upper implies it. For a
//! small advance with updates, the reader is woken only when it can deliver them, at their publication.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use tidemark_catalog::Catalog;
use tidemark_catalog::metadata::CopyRoutes;
use tidemark_client::{ControlClient, StreamAdvance, StreamClient, StreamError, UpdateStream};
use tidemark_dataflow::Source;
use tidemark_expr::{Mfp, ScalarExpr};
use tidemark_protocol::stream::{StreamSource, StreamStart};
use tidemark_repr::{CollectionId, HashRange, PartitionId, SqlError, SqlResult, Timestamp, hash_key, planted};
use tidemark_timeline::{Backoff, Lane};

use super::alarm::{Alarm, PublicationTimer};

/// The time between two reviews of the route. It doubles with each stall, so that a subscriber whose frontend cannot
/// reach a serving worker, or who is often behind, rarely pays for a change.
const REVIEW_BACKOFF: Backoff = Backoff::new(Duration::from_millis(250), Duration::from_secs(32));

/// An idle reader receives an advance at this interval, so that it reviews its route.
const MAX_IDLE_MS: Timestamp = 1000;
/// The reader processes a larger advance while that waits for its publication.
const MAX_DEFERRED_BYTES: usize = 16 << 10;

/// What the streams of one frontend's subscriptions share.
#[derive(Clone)]
pub struct StreamContext {
    pub control: ControlClient,
    pub client: StreamClient,
    pub timer: PublicationTimer,
}

impl StreamContext {
    /// Returns the time whose publication shows that a stream at `upper` is behind.
    fn get_stall_time(&self, upper: Timestamp) -> Timestamp {
        upper.saturating_add(self.control.get_pace().get_stall_timeout_ms())
    }

    /// Returns whether a stream at `upper` is not behind.
    pub fn is_current(&self, upper: Timestamp) -> bool {
        self.control.get_published().timestamp < self.get_stall_time(upper)
    }
}

/// One collection that a subscription reads.
#[derive(Clone)]
pub struct Input {
    pub collection: CollectionId,
    /// The number of its columns that the plan knows.
    pub column_count: usize,
    pub mfp: Option<Arc<Mfp>>,
    /// Those of its partitions whose rows can pass `mfp`.
    pub partitions: Vec<PartitionId>,
}

impl Input {
    fn new(Source { collection, mfp, .. }: &Source, catalog: &Catalog) -> SqlResult<Self> {
        let item = catalog.get_item(*collection);
        let item = item.ok_or_else(|| SqlError::internal(format!("collection {collection} is not in the catalog")))?;
        // The rows of a table can have more or fewer columns than its definition.
        let is_unchanged = mfp.is_identity()
            && item.as_table().is_none()
            && mfp.input_arity == catalog.get_current().get_item(item.id).unwrap_or(item).get_columns().len();
        let indexes = item.find_fixed_partition(mfp).map_or(0..item.get_partition_count(), |index| index..index + 1);
        Ok(Self {
            collection: *collection,
            column_count: mfp.input_arity,
            mfp: (!is_unchanged).then(|| Arc::new(mfp.clone())),
            partitions: indexes.map(|index| PartitionId::new(*collection, index)).collect(),
        })
    }

    /// Returns partitions of the copy in `lane` that together have each row once which can pass the filter.
    fn find_copies(&self, routes: CopyRoutes<'_>, lane: Lane) -> Option<Vec<PartitionId>> {
        let Some(mfp) = &self.mfp else { return routes.find_cover(lane) };
        let keyed_partition = mfp.find_required_keys(routes.get_columns()).and_then(|(columns, keys)| {
            let has_keys = |range: HashRange| keys.iter().all(|key| range.contains(hash_key(key)));
            routes.find_partition(lane, has_keys).filter(|_| columns == routes.get_columns())
        });
        match keyed_partition {
            Some((_, partition)) => Some(vec![partition]),
            // Each range repeats the errors of the collection, and those of `mfp` could not be told apart from them.
            None if mfp.list_scalars().any(ScalarExpr::can_fail) => None,
            None => routes.find_cover(lane),
        }
    }
}

/// One source of the stream.
#[derive(PartialEq)]
struct RoutedPartition {
    partition: PartitionId,
    input_index: usize,
    /// Whether an earlier source has the same errors.
    has_repeated_errors: bool,
}

/// Lists the sources for `inputs`. Those for which `find_copies` returns nothing read their own partitions.
fn build_route(inputs: &[Input], find_copies: impl Fn(&Input) -> Option<Vec<PartitionId>>) -> Vec<RoutedPartition> {
    let route_input = |(input_index, input): (usize, &Input)| {
        let partitions = find_copies(input).unwrap_or_else(|| input.partitions.clone());
        partitions.into_iter().enumerate().map(move |(position, partition)| RoutedPartition {
            partition,
            input_index,
            has_repeated_errors: partition.is_copy() && position > 0,
        })
    };
    inputs.iter().enumerate().flat_map(route_input).collect()
}

fn list_sources(inputs: &[Input], route: &[RoutedPartition]) -> Vec<StreamSource> {
    let build_source = |routed: &RoutedPartition| StreamSource {
        partition: routed.partition,
        mfp: inputs[routed.input_index].mfp.clone(),
    };
    route.iter().map(build_source).collect()
}

/// Returns the size of the updates of `advance`.
pub fn measure_advance(advance: &StreamAdvance) -> usize {
    advance.updates.iter().map(|update| update.batch.get_byte_size()).sum()
}

/// Returns whether it has processed an advance without errors, whose updates do not name their sources yet. It runs on a
/// network thread, and only while the reader waits.
pub type AdvanceConsumer = Arc<dyn Fn(&StreamAdvance) -> bool + Send + Sync>;

/// What the reader of one [`UpdateStream`] shares with its network threads. The stream's lock orders the accesses.
struct InlineState {
    alarm: Arc<Alarm>,
    due_time: AtomicU64,
    /// The upper of the last advance that was not left to the reader.
    consumed_upper: AtomicU64,
    /// The time whose publication the stream's next wake-up waits for.
    wakeup_time: AtomicU64,
}

impl InlineState {
    /// Creates the state, and makes it handle the advances of `stream`.
    fn attach_to(stream: &mut UpdateStream, alarm: &Arc<Alarm>, consumer: Option<AdvanceConsumer>) -> Arc<Self> {
        let (due_time, consumed_upper, wakeup_time) = Default::default();
        let state = Arc::new(Self { alarm: alarm.clone(), due_time, consumed_upper, wakeup_time });
        let inline_state = state.clone();
        stream.set_inline_handler(move |advance| inline_state.handle_advance(advance, consumer.as_ref()));
        state
    }

    /// Returns `advance` if the reader needs it.
    fn handle_advance(&self, advance: StreamAdvance, consumer: Option<&AdvanceConsumer>) -> Option<StreamAdvance> {
        let due_time = self.due_time.load(Ordering::Relaxed);
        let has_errors = advance.updates.iter().any(|update| !update.batch.errors.is_empty());
        if advance.upper < due_time
            && !has_errors
            && consumer.map_or(advance.updates.is_empty(), |consume_advance| consume_advance(&advance))
        {
            self.consumed_upper.store(advance.upper, Ordering::Relaxed);
            return None;
        }
        if consumer.is_none() && measure_advance(&advance) <= MAX_DEFERRED_BYTES {
            let change_time = advance.updates.first().map_or(Timestamp::MAX, |update| update.batch.timestamp + 1);
            self.wakeup_time.store(due_time.min(change_time), Ordering::Relaxed);
        }
        Some(advance)
    }
}

impl Wake for InlineState {
    fn wake(self: Arc<Self>) {
        self.alarm.wake_at(self.wakeup_time.swap(0, Ordering::Relaxed));
    }
}

/// The merged changes of the sources of a dataflow.
pub struct InputStream {
    pub context: StreamContext,
    pub inputs: Arc<[Input]>,
    /// Wakes the reader.
    pub alarm: Arc<Alarm>,
    route: Vec<RoutedPartition>,
    stream: UpdateStream,
    inline_state: Arc<InlineState>,
    consumer: Option<AdvanceConsumer>,
    /// The upper of the last advance that was returned, or 0 before the first.
    upper: Timestamp,
    next_review_upper: Timestamp,
    backoff: Backoff,
}

impl InputStream {
    /// Follows `sources`, starting with the stream that `open_stream` returns for their partitions.
    pub fn open(
        context: &StreamContext,
        catalog: &Catalog,
        sources: &[Source],
        open_stream: impl FnOnce(Vec<StreamSource>) -> UpdateStream,
    ) -> SqlResult<Self> {
        let inputs = sources.iter().map(|source| Input::new(source, catalog)).collect::<SqlResult<_>>()?;
        Ok(Self::new(context.clone(), inputs, context.timer.create_alarm(), open_stream))
    }

    /// Follows the changes of `inputs` from `upper` on.
    pub fn resume(context: StreamContext, inputs: Arc<[Input]>, alarm: Arc<Alarm>, upper: Timestamp) -> Self {
        let open_stream = |sources| context.client.open(sources, StreamStart::After { time: upper - 1 });
        let mut stream = Self::new(context.clone(), inputs, alarm, open_stream);
        stream.upper = upper;
        stream
    }

    /// Returns a stream of the same inputs that has only the errors of its snapshot at `as_of`.
    pub fn reopen_without_rows(&self, as_of: Timestamp) -> Self {
        let open_stream = |sources| self.context.client.open(sources, StreamStart::Errors { as_of });
        Self::new(self.context.clone(), self.inputs.clone(), self.alarm.clone(), open_stream)
    }

    fn new(
        context: StreamContext,
        inputs: Arc<[Input]>,
        alarm: Arc<Alarm>,
        open_stream: impl FnOnce(Vec<StreamSource>) -> UpdateStream,
    ) -> Self {
        let route = build_route(&inputs, |_| None);
        let mut stream = open_stream(list_sources(&inputs, &route));
        Self {
            inline_state: InlineState::attach_to(&mut stream, &alarm, None),
            consumer: None,
            context,
            inputs,
            alarm,
            route,
            stream,
            upper: 0,
            next_review_upper: 0,
            backoff: REVIEW_BACKOFF,
        }
    }

    /// Offers advances to `consumer` before the reader, which is then woken without a wait for their publication.
    pub fn set_consumer(&mut self, consumer: AdvanceConsumer) {
        self.consumer = Some(consumer);
        self.inline_state = InlineState::attach_to(&mut self.stream, &self.alarm, self.consumer.clone());
    }

    /// Waits for the next advance, whose updates name the sources of the dataflow. It may wait until `due_time` or the time
    /// after an update is complete and published. Cancel safe. An error is final.
    pub async fn receive_advance(&mut self, due_time: Timestamp) -> Result<StreamAdvance, StreamError> {
        // The due time of the first advance is therefore past.
        let due_time = due_time.min(self.upper.saturating_add(MAX_IDLE_MS));
        let mut advance = loop {
            match poll_fn(|context| self.poll_stream(context, due_time)).await {
                Some(Ok(advance)) => break advance,
                Some(Err(error)) if !self.uses_copies() => return Err(error),
                // The collections report any real error.
                _ => self.leave_copies(),
            }
        };
        for update in &mut advance.updates {
            let routed = &self.route[update.source];
            update.source = routed.input_index;
            if routed.has_repeated_errors {
                update.batch.errors.clear();
            }
        }
        self.upper = advance.upper;
        if self.upper >= self.next_review_upper {
            self.review_route();
        }
        Ok(advance)
    }

    fn uses_copies(&self) -> bool {
        self.route.iter().any(|routed| routed.partition.is_copy())
    }

    /// Returns the upper of the last advance that was returned or consumed.
    fn get_upper(&self) -> Timestamp {
        self.upper.max(self.inline_state.consumed_upper.load(Ordering::Relaxed))
    }

    /// Returns `None` if the copies have stalled.
    fn poll_stream(
        &mut self,
        context: &Context<'_>,
        due_time: Timestamp,
    ) -> Poll<Option<Result<StreamAdvance, StreamError>>> {
        self.alarm.register_waker(context.waker());
        self.inline_state.due_time.store(due_time, Ordering::Relaxed);
        let waker = Waker::from(self.inline_state.clone());
        let poll = pin!(self.stream.recv_unhandled(Timestamp::MAX)).poll(&mut Context::from_waker(&waker));
        if poll.is_ready() || !self.uses_copies() {
            return poll.map(Some);
        }
        self.alarm.poll_publication(self.context.get_stall_time(self.get_upper())).map(|()| None)
    }

    fn leave_copies(&mut self) {
        self.next_review_upper =
            self.context.control.get_published().timestamp + self.backoff.record_failure().as_millis() as u64;
        self.change_route(build_route(&self.inputs, |_| None));
    }

    fn review_route(&mut self) {
        self.next_review_upper = self.upper.saturating_add(REVIEW_BACKOFF.get_delay().as_millis() as u64);
        match (self.context.is_current(self.upper), self.uses_copies()) {
            (false, true) => return self.leave_copies(),
            (false, false) => return,
            (true, true) => self.backoff = REVIEW_BACKOFF,
            (true, false) => {}
        }
        let (metadata, summary) = (self.context.control.get_metadata(), self.context.control.get_summary());
        // All subscriptions of a frontend prefer one lane, so that they share its messages.
        let mut lanes = Lane::ALL;
        lanes.rotate_left(self.context.control.get_node_id().0 as usize % Lane::ALL.len());
        self.change_route(build_route(&self.inputs, |input| {
            let routes = metadata.find_copy_routes(input.collection, &summary)?;
            lanes.into_iter().find_map(|lane| input.find_copies(routes, lane))
        }));
    }

    fn change_route(&mut self, route: Vec<RoutedPartition>) {
        // A stream that has reached the last time has no further change.
        if route == self.route || self.upper == Timestamp::MAX {
            return;
        }
        // The old stream must consume nothing beyond the start of the new one.
        self.stream.set_inline_handler(Some);
        self.upper = self.get_upper();
        let time = match planted::is_active("route-change-at-publication") {
            true => self.context.control.get_published().timestamp.max(self.upper - 1),
            false => self.upper - 1,
        };
        self.count_subscription(-1.0);
        self.stream = self.context.client.open(list_sources(&self.inputs, &route), StreamStart::After { time });
        self.inline_state = InlineState::attach_to(&mut self.stream, &self.alarm, self.consumer.clone());
        self.route = route;
        self.count_subscription(1.0);
    }

    fn count_subscription(&self, diff: f64) {
        if self.uses_copies() {
            metrics::gauge!("tidemark_sql_subscriptions_on_copies").increment(diff);
        }
    }
}

impl Drop for InputStream {
    fn drop(&mut self) {
        self.count_subscription(-1.0);
    }
}
