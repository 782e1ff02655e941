//! One stream for all current subscribers of a collection on a frontend.
//!
//! A subscription starts on a stream of its own, which has its snapshot and its backlog. Once it is current and the
//! collection has another subscriber, it joins the [`Router`] of the shared, unfiltered stream. It returns to a stream of its
//! own if it is too slow, or if the shared stream ends. That stream reports any real error.
//!
//! # Invariant
//!
//! A member has all its updates from the router's upper when it joined. The subscription keeps its own stream until that has
//! reached this time, and discards the member's updates below its own upper. A new stream of its own starts exactly at
//! the upper of the last advance that was returned. So neither switch loses or repeats a change.
//!
//! The shared stream belongs to no role. Each subscriber applies its own filter and projection, and checks its own privileges.

use std::future::poll_fn;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_client::{SourceUpdate, StreamAdvance, StreamError};
use tidemark_expr::{Function, Mfp, MfpEvaluator, ScalarExpr};
use tidemark_protocol::stream::WINDOW_BYTES;
use tidemark_repr::hash::HashMap;
use tidemark_repr::work::run_without_waiting;
use tidemark_repr::{Key, PartitionId, Timestamp, planted};
use tidemark_runtime::pool::{self, Priority, Task, TaskControl};
use tidemark_timeline::Backoff;

use super::alarm::Alarm;
use super::input::{Input, InputStream, StreamContext, measure_advance};
use super::router::{KeyFilter, MemberId, Router};

/// A filter with more keys stays on the worker.
const MAX_KEY_COUNT: usize = 256;
/// A larger advance is routed on the CPU pool, because it would delay the other streams of its connection.
const MAX_INLINE_ADVANCE_BYTES: usize = 64 << 10;
/// Receiving and discarding this many bytes of rows costs about as much as one idle stream.
const SAVED_BYTES_PER_MEMBER_MS: u64 = 32;
/// A shared stream ends once the rows that no member has needed exceed its savings by this much.
const MAX_SPARE_BYTES: u64 = 4 << 20;
/// The time from the end of a shared stream to its next start, and from a subscriber's detachment to its next join.
const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_millis(250), Duration::from_secs(64));

/// Spaces repeated attempts. One that has lasted for twice the longest delay resets the backoff.
struct RetrySchedule {
    next_time: Timestamp,
    backoff: Backoff,
}

impl Default for RetrySchedule {
    fn default() -> Self {
        Self { next_time: 0, backoff: RETRY_BACKOFF }
    }
}

impl RetrySchedule {
    fn record_failure(&mut self, now: Timestamp) {
        if now.saturating_sub(self.next_time) > 2 * RETRY_BACKOFF.get_max_delay().as_millis() as u64 {
            self.backoff = RETRY_BACKOFF;
        }
        self.next_time = now.saturating_add(self.backoff.record_failure().as_millis() as u64);
    }
}

struct RouterState {
    router: Router,
    /// The size of further rows that no member needs after which the stream ends.
    spare_bytes: u64,
}

impl RouterState {
    fn push_advance(&mut self, StreamAdvance { updates, upper }: &StreamAdvance) {
        let saved_bytes_per_ms = SAVED_BYTES_PER_MEMBER_MS * self.router.get_member_count() as u64;
        let saved_bytes = (upper - self.router.get_upper()).saturating_mul(saved_bytes_per_ms);
        let unrouted_bytes = self.router.push_advance(updates.iter().map(|update| &update.batch), *upper);
        self.spare_bytes =
            self.spare_bytes.saturating_add(saved_bytes).saturating_sub(unrouted_bytes as u64).min(MAX_SPARE_BYTES);
    }
}

/// A running stream. It ends with its last member.
struct SharedStream {
    state: Arc<Mutex<RouterState>>,
    _task: Task<()>,
}

impl SharedStream {
    /// Follows the rows of `input` from `upper` on. `starts` records if it ends by itself.
    fn start(context: &StreamContext, input: &Input, upper: Timestamp, starts: Arc<Mutex<RetrySchedule>>) -> Self {
        let state = Arc::new(Mutex::new(RouterState { router: Router::new(upper), spare_bytes: MAX_SPARE_BYTES }));
        let (inline_state, task_state) = (state.clone(), state.clone());
        let route_if_cheap = move |advance: &StreamAdvance| {
            let mut state = inline_state.lock();
            let is_cheap = state.spare_bytes > 0 && measure_advance(advance) <= MAX_INLINE_ADVANCE_BYTES;
            is_cheap.then(|| state.push_advance(advance)).is_some()
        };
        // No member could queue a larger timestamp, and one with a filter may need little of it.
        let context = StreamContext { client: context.client.limit_messages(WINDOW_BYTES as usize), ..context.clone() };
        let (inputs, alarm) = ([Input { mfp: None, ..input.clone() }].into(), context.timer.create_alarm());
        let mut stream = InputStream::resume(context, inputs, alarm, upper);
        stream.set_consumer(Arc::new(route_if_cheap));
        let follow_stream = async move {
            while task_state.lock().spare_bytes > 0 {
                let Ok(advance) = stream.receive_advance(Timestamp::MAX).await else { break };
                task_state.lock().push_advance(&advance);
            }
            let mut state = task_state.lock();
            starts.lock().record_failure(state.router.get_upper());
            state.router.close_stream();
        };
        metrics::gauge!("tidemark_sql_shared_streams").increment(1);
        Self { state, _task: pool::spawn_task(TaskControl::new_batched(Priority::Background), follow_stream) }
    }
}

impl Drop for SharedStream {
    fn drop(&mut self) {
        metrics::gauge!("tidemark_sql_shared_streams").decrement(1);
    }
}

/// What the subscribers of one list of partitions share, whether they are members or not.
#[derive(Default)]
struct SubscriberGroup {
    stream: Mutex<Weak<SharedStream>>,
    starts: Arc<Mutex<RetrySchedule>>,
}

/// The partitions of a group, and the number of their columns that its plans know. A stream that started before a column was
/// added can still follow a serving copy without that column.
type GroupKey = (Vec<PartitionId>, usize);

/// The groups of one frontend.
#[derive(Default)]
pub struct SubscriberGroups(Mutex<HashMap<GroupKey, Weak<SubscriberGroup>>>);

impl SubscriberGroups {
    fn get_group(&self, input: &Input) -> Arc<SubscriberGroup> {
        let (mut groups, key) = (self.0.lock(), (input.partitions.clone(), input.column_count));
        groups.get(&key).and_then(Weak::upgrade).unwrap_or_else(|| {
            if groups.len() == groups.capacity() {
                groups.retain(|_, group| group.strong_count() > 0);
            }
            let group = Arc::default();
            groups.insert(key, Arc::downgrade(&group));
            group
        })
    }
}

struct Membership {
    stream: Arc<SharedStream>,
    id: MemberId,
    /// The first time whose updates the member has.
    lower: Timestamp,
}

impl Drop for Membership {
    fn drop(&mut self) {
        self.stream.state.lock().router.remove_member(self.id);
        metrics::gauge!("tidemark_sql_shared_stream_members").decrement(1);
    }
}

/// The state of a subscription that can use a shared stream.
struct Sharing {
    group: Arc<SubscriberGroup>,
    filter: Arc<KeyFilter>,
    /// Does the work of the worker for the rows of the shared stream.
    evaluator: Option<MfpEvaluator>,
    joins: RetrySchedule,
    membership: Option<Membership>,
}

/// Returns keys that every row has which passes `mfp`. Returns `None` if the worker must apply `mfp`: it has other
/// predicates only, or it can fail, take long or enlarge a row.
fn find_key_filter(mfp: Option<&Mfp>) -> Option<KeyFilter> {
    let all_rows = KeyFilter { columns: Vec::new(), keys: vec![Key::pack([])] };
    let Some(mfp) = mfp else { return Some(all_rows) };
    let is_builtin = |scalar: &ScalarExpr| matches!(scalar, ScalarExpr::Call { function: Function::Builtin(_), .. });
    if !mfp.expressions.is_empty()
        || mfp.predicates.iter().any(|predicate| predicate.can_fail() || predicate.contains(is_builtin))
        || std::collections::BTreeSet::from_iter(&mfp.projection).len() < mfp.projection.len()
    {
        return None;
    }
    if mfp.predicates.is_empty() {
        return Some(all_rows);
    }
    let is_keyed = |column: &usize| mfp.find_required_keys(&[*column]).is_some();
    let columns: Vec<_> = mfp.list_input_columns().into_iter().filter(is_keyed).collect();
    let (columns, keys) = mfp.find_required_keys(&columns).filter(|(_, keys)| keys.len() <= MAX_KEY_COUNT)?;
    Some(KeyFilter { columns: columns.to_vec(), keys })
}

/// The changes of a subscription's sources, from its own stream or from a shared one.
pub struct SubscriptionInput {
    context: StreamContext,
    pub inputs: Arc<[Input]>,
    alarm: Arc<Alarm>,
    /// `None` while the membership has all updates from `upper` on.
    own_stream: Option<Box<InputStream>>,
    sharing: Option<Sharing>,
    /// The upper of the last advance that was returned, or 0 before the first.
    upper: Timestamp,
}

impl SubscriptionInput {
    /// Starts on `stream`, which has not returned an advance.
    pub fn new(stream: InputStream, groups: &SubscriberGroups) -> Self {
        let (context, inputs, alarm) = (stream.context.clone(), stream.inputs.clone(), stream.alarm.clone());
        let sharing = match &*inputs {
            [input] => find_key_filter(input.mfp.as_deref()).map(|filter| Sharing {
                group: groups.get_group(input),
                filter: Arc::new(filter),
                evaluator: input.mfp.as_deref().cloned().map(MfpEvaluator::new),
                joins: RetrySchedule::default(),
                membership: None,
            }),
            _ => None,
        };
        Self { context, inputs, alarm, own_stream: Some(Box::new(stream)), sharing, upper: 0 }
    }

    /// See [`InputStream::reopen_without_rows`]. No advance may have been returned.
    pub fn reopen_without_rows(&mut self, as_of: Timestamp) {
        assert_eq!(self.upper, 0, "the snapshot has been returned");
        self.own_stream = self.own_stream.take().map(|stream| Box::new(stream.reopen_without_rows(as_of)));
    }

    /// Returns the alarm of the subscription's task.
    pub fn get_alarm(&self) -> &Alarm {
        &self.alarm
    }

    /// See [`InputStream::receive_advance`].
    pub async fn receive_advance(&mut self, due_time: Timestamp) -> Result<StreamAdvance, StreamError> {
        if self.own_stream.is_none()
            && let Some(advance) = self.receive_shared_advance(due_time.max(self.upper.saturating_add(1))).await
        {
            self.upper = advance.upper;
            return Ok(advance);
        }
        let resume = || InputStream::resume(self.context.clone(), self.inputs.clone(), self.alarm.clone(), self.upper);
        let advance = self.own_stream.get_or_insert_with(|| Box::new(resume())).receive_advance(due_time).await?;
        self.upper = advance.upper;
        let lower = self.join_shared_stream();
        if lower.is_some_and(|lower| lower <= self.upper || planted::is_active("join-before-frontier")) {
            self.own_stream = None;
        }
        Ok(advance)
    }

    /// Returns `None` once the member is detached and has no further update.
    async fn receive_shared_advance(&mut self, due_time: Timestamp) -> Option<StreamAdvance> {
        let sharing = self.sharing.as_mut()?;
        let Membership { stream, id, .. } = sharing.membership.as_ref()?;
        let updates = poll_fn(|context| {
            self.alarm.register_waker(context.waker());
            stream.state.lock().router.poll_updates(*id, self.upper, due_time)
        });
        let Some((batches, upper)) = updates.await else {
            sharing.membership = None;
            sharing.joins.record_failure(self.context.control.get_published().timestamp);
            return None;
        };
        let updates = batches.into_iter().filter_map(|batch| {
            let batch = sharing.evaluator.as_mut().map(|evaluator| evaluator.evaluate_batch(&batch)).unwrap_or(batch);
            (!batch.is_empty()).then_some(SourceUpdate { source: 0, batch })
        });
        // An interruption here would lose the batches.
        Some(StreamAdvance { updates: run_without_waiting(|| updates.collect()), upper })
    }

    /// Becomes a member if that is possible and useful. Returns the first time whose updates the member has.
    fn join_shared_stream(&mut self) -> Option<Timestamp> {
        let Sharing { group, filter, joins, membership, .. } = self.sharing.as_mut()?;
        if membership.is_none()
            && Arc::strong_count(group) > 1
            && (joins.next_time..Timestamp::MAX).contains(&self.upper)
            && self.context.is_current(self.upper)
        {
            let mut running = group.stream.lock();
            let stream = running.upgrade().filter(|stream| !stream.state.lock().router.is_closed()).or_else(|| {
                let may_start = group.starts.lock().next_time <= self.upper;
                let start = || SharedStream::start(&self.context, &self.inputs[0], self.upper, group.starts.clone());
                may_start.then(|| Arc::new(start())).inspect(|stream| *running = Arc::downgrade(stream))
            })?;
            let (id, lower) = {
                let router = &mut stream.state.lock().router;
                (router.add_member(filter.clone(), self.alarm.clone())?, router.get_upper())
            };
            metrics::gauge!("tidemark_sql_shared_stream_members").increment(1);
            *membership = Some(Membership { stream, id, lower });
        }
        membership.as_ref().map(|membership| membership.lower)
    }
}

#[cfg(test)]
mod tests {
    use tidemark_expr::Comparison;
    use tidemark_repr::{Datum, Row};

    use super::*;

    #[test]
    fn only_filters_with_stored_keys_are_shared() {
        let compare = |comparison, column| {
            ScalarExpr::new_comparison(comparison, ScalarExpr::Column(column), ScalarExpr::new_literal(7_i64))
        };
        let padded = Mfp::new(3).with_padding(Row::pack([Datum::Int(7)]));
        let cases = [
            (Mfp::new(3).project([2, 0]), Some(vec![])),
            (Mfp::new(3).project([2, 2]), None),
            (Mfp::new(3).filter([compare(Comparison::Lt, 0)]), None),
            (Mfp::new(3).filter([2, 0].map(|column| compare(Comparison::Eq, column))), Some(vec![0, 2])),
            (padded.clone().filter([compare(Comparison::Eq, 2)]), None),
            (padded.filter([compare(Comparison::Eq, 2), compare(Comparison::Eq, 1)]), Some(vec![1])),
        ];
        for (mfp, expected) in cases {
            assert_eq!(find_key_filter(Some(&mfp)).map(|filter| filter.columns), expected, "{mfp:?}");
        }
    }
}
