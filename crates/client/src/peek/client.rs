//! The reader's side of peeks: routing, retries and hedging.
//!
//! A call sends one request per worker. A lookup goes to the lane that was published, which waits for the timestamp
//! if need be, and to the other lane, which answers only if it can. The first answer wins, so a slow machine delays no
//! lookup. A peek that is refused or loses its connection goes to the next replica at once. One that stays unanswered
//! is also sent there after a delay, within a budget. The caller's future does this work.

use std::future::poll_fn;
use std::sync::Arc;
use std::time::Duration;

use smallvec::SmallVec;
use tidemark_expr::ColumnOrder;
use tidemark_protocol::peek::{Peek, PeekRequest, ReadMode};
use tidemark_protocol::replica::Refusal;
use tidemark_repr::{NodeId, PartitionId, RowBatch, SqlError, SqlResult, SqlState, Timestamp};
use tidemark_timeline::{Backoff, Pace};
use tokio::time::Instant;

use super::Prefetch;
use super::mailbox::{Delivery, Event, Mailbox};
use super::paging::PagedScan;
use super::requests::{Assignment, ClientState, Request, Target, assign_peek};
use super::splitting::SplitPeeks;
use crate::cluster::{Routing, build_compacted_error, build_dropped_error, find_final_refusal};
use crate::{ClusterView, OracleClient};

pub(super) const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_millis(5), Duration::from_millis(160));

/// A peek fails once this many connections were lost while a worker ran it, because it may be what stops the workers.
/// A rolling restart of three replicas and of a replacement interrupts it less often.
pub(super) const MAX_INTERRUPTION_COUNT: u32 = 5;
/// A worker can stop before its first report. So a peek also fails once it has lost this many processes, whatever they have
/// reported. Each of three replicas can restart three times under a peek that only waits.
const MAX_LOST_PROCESS_COUNT: usize = 10;

/// Reads partitions wherever they are. Clones share the connections.
#[derive(Clone)]
pub struct PeekClient(Arc<ClientState>);

impl PeekClient {
    /// Creates a client whose connections run on the current runtime, and which sends each request at once.
    pub fn new(cluster: impl Into<ClusterView>) -> Self {
        Self::with_rounds(cluster, None)
    }

    /// Creates a client whose requests leave with the rounds of an oracle client, in one message per worker.
    pub fn with_rounds(cluster: impl Into<ClusterView>, rounds: Option<OracleClient>) -> Self {
        Self(Arc::new(ClientState::new(cluster.into(), rounds)))
    }

    /// Prepares `peeks` at `timestamp`. They are sent when [`PeekCall::wait`] is first polled.
    pub fn peek_all(&self, timestamp: Timestamp, peeks: Vec<Peek>) -> PeekCall {
        PeekCall {
            client: self.0.clone(),
            timestamp,
            routing_timestamp: timestamp,
            mailbox: Arc::new(Mailbox::new(peeks.len())),
            peeks: Arc::new(peeks),
            split: None,
            requests: Vec::new(),
            retries: Vec::new(),
            pace: self.0.cluster.get_pace(),
            started_at: None,
            deadline: Instant::now(),
        }
    }

    /// Prepares a scan of `peeks`, which have no reduction. Each of them must return its rows in `order`.
    pub fn start_paged_scan(&self, timestamp: Timestamp, peeks: Vec<Peek>, order: Vec<ColumnOrder>) -> PagedScan {
        PagedScan::new(self.0.clone(), timestamp, peeks, order)
    }

    /// Sends the lookups among `peeks` for a timestamp that is not known yet, but is at least `lower`.
    pub fn prefetch_peeks(&self, lower: Timestamp, peeks: Vec<Peek>) -> Option<Prefetch> {
        self.0.send_prefetch(lower, peeks)
    }

    /// Takes one token of the node's budget for fallbacks, and returns whether there was one.
    pub fn try_spend_fallback(&self) -> bool {
        self.0.cluster.try_spend_fallback()
    }
}

/// A scan's delay counts from its latest report of progress.
fn get_hedge_delay(peek: &Peek, pace: &Pace) -> Duration {
    Duration::from_millis(if peek.is_scan() { pace.get_stall_timeout_ms() } else { pace.get_hedge_delay_ms() })
}

/// The state of a peek whose first request did not answer it promptly.
#[derive(Clone)]
struct Retry {
    due_at: Instant,
    backoff: Backoff,
    /// The replicas that have refused since every replica was last tried.
    refusals: SmallVec<[(NodeId, Refusal); 2]>,
    /// The open requests for which a worker has reported that it runs the peek.
    running_request_ids: SmallVec<[u64; 2]>,
    /// The number of such requests that have lost their connection.
    interruption_count: u32,
    /// The nodes and their incarnations whose connection was lost after the peek was sent as a primary request.
    lost_processes: Vec<(NodeId, u64)>,
}

/// Peeks in progress at one timestamp. Dropping the call cancels them.
pub struct PeekCall {
    client: Arc<ClientState>,
    timestamp: Timestamp,
    /// Selects the generations of views. It exceeds `timestamp` if only a later generation can read that from an archive.
    routing_timestamp: Timestamp,
    peeks: Arc<Vec<Peek>>,
    /// Set if `peeks` are the parts of the caller's peeks.
    split: Option<SplitPeeks>,
    mailbox: Arc<Mailbox>,
    requests: Vec<Request>,
    /// One per peek, or empty until the first refusal or delay.
    retries: Vec<Retry>,
    pace: Pace,
    started_at: Option<Instant>,
    /// When the next peek is due for a hedge or a retry.
    deadline: Instant,
}

impl PeekCall {
    /// Returns the results in the order of the peeks. Cancel safe; it must not be called again after
    /// it has returned.
    ///
    /// It waits without a timeout while a partition lags, hydrates or has no live replica. It fails
    /// with 72000 if the timestamp is compacted on all replicas, with 42P01 if a collection is dropped,
    /// with 53000 if it keeps losing the workers that run it, and with any evaluation error.
    pub async fn wait(&mut self) -> SqlResult<Vec<RowBatch>> {
        loop {
            if let Some(result) = self.wait_until_delayed().await {
                return result;
            }
        }
    }

    /// Like [`PeekCall::wait`], but returns `None` whenever the call handles a timer or a refusal later than
    /// the hedge delay after its start. The call then stays usable.
    pub async fn wait_until_delayed(&mut self) -> Option<SqlResult<Vec<RowBatch>>> {
        let started_at = self.started_at.unwrap_or_else(|| self.send_first_requests());
        let delayed_at = started_at + Duration::from_millis(self.pace.get_hedge_delay_ms());
        loop {
            let delivery = poll_fn(|context| self.mailbox.poll_delivery(context));
            let events = match tokio::time::timeout_at(self.deadline, delivery).await {
                Ok(Delivery::Finished(result)) => {
                    self.cancel_requests(result.is_ok());
                    return Some(match &self.split {
                        Some(split) => result.and_then(|answers| split.merge_answers(answers)),
                        None => result,
                    });
                }
                Ok(Delivery::Events(events)) => events,
                Err(_) => Vec::new(),
            };
            if let Err(error) = self.retry_peeks(events) {
                return Some(Err(error));
            }
            if Instant::now() >= delayed_at {
                return None;
            }
            self.deadline = self.deadline.min(delayed_at);
        }
    }

    /// Lists the unanswered partitions, each with the worker that it waits for, if there is one.
    pub fn get_pending(&self) -> Vec<(PartitionId, Option<NodeId>)> {
        let metadata = self.client.cluster.get_metadata();
        let describe_peek = |index: u32| {
            let partition = self.peeks[index as usize].partition;
            let request = self.requests.iter().find(|request| request.is_waiting_for(index));
            (partition, request.map(|request| request.link.node).or(metadata.get_replicas(partition).first().copied()))
        };
        self.mailbox.list_missing_indexes().into_iter().map(describe_peek).collect()
    }

    /// Returns the start time of the call.
    fn send_first_requests(&mut self) -> Instant {
        let (routing, started_at) = (self.client.cluster.load_routing(), Instant::now());
        if let Some((split, parts)) = SplitPeeks::split_call(&routing.metadata, self.routing_timestamp, &self.peeks) {
            self.split = Some(split);
            self.replace_peeks(Arc::new(parts));
        }
        let assignments = self.client.assign_peeks(&routing, &self.peeks, self.timestamp);
        let primaries = assignments.iter().filter(|assignment| assignment.target.is_primary);
        let is_assigned = primaries.map(|assignment| assignment.indexes.len()).sum::<usize>() == self.peeks.len();
        self.started_at = Some(started_at);
        self.deadline =
            started_at + Duration::from_millis(if is_assigned { self.pace.get_hedge_delay_ms() } else { 0 });
        self.send_requests(&routing, assignments);
        started_at
    }

    fn replace_peeks(&mut self, peeks: Arc<Vec<Peek>>) {
        self.mailbox = Arc::new(Mailbox::new(peeks.len()));
        self.peeks = peeks;
    }

    /// Sends all peeks again, to the generations that now answer at the timestamp.
    fn restart_call(&mut self) {
        self.cancel_requests(false);
        self.retries.clear();
        let peeks = self.split.take().map_or(self.peeks.clone(), |split| split.originals);
        self.replace_peeks(peeks);
        self.send_first_requests();
    }

    fn send_requests(&mut self, routing: &Routing, assignments: Vec<Assignment>) {
        let read = (&self.peeks, self.timestamp, ReadMode::Wait);
        self.requests.extend(self.client.send_requests(routing, read, assignments, self.mailbox.clone()));
    }

    fn retry_peeks(&mut self, events: Vec<Event>) -> SqlResult<()> {
        let now = Instant::now();
        if self.retries.is_empty() {
            self.create_retries(now);
        }
        events.into_iter().for_each(|event| self.apply_event(event, now));
        let routing = self.client.cluster.load_routing();
        let is_retired = |index: u32| routing.metadata.is_retired(self.peeks[index as usize].partition);
        let missing_indexes = self.mailbox.list_missing_indexes();
        let successor_starts = missing_indexes.iter().filter_map(|index| {
            let partition = self.peeks[*index as usize].partition;
            let refusal = find_final_refusal(&routing.metadata, partition, &self.retries[*index as usize].refusals);
            refusal.filter(|refusal| matches!(refusal, Refusal::Compacted { .. }))?;
            routing.metadata.find_archived_successor(partition)?.valid_from
        });
        let routing_timestamp = successor_starts.fold(self.routing_timestamp, Ord::max);
        if routing_timestamp > self.routing_timestamp || missing_indexes.into_iter().any(is_retired) {
            self.routing_timestamp = routing_timestamp;
            self.restart_call();
            return Ok(());
        }
        let mut assignments = Vec::new();
        self.deadline = now + RETRY_BACKOFF.get_max_delay();
        for index in self.mailbox.list_missing_indexes() {
            if self.retries[index as usize].due_at <= now
                && let Some(node) = self.plan_retry(&routing, index, now)?
            {
                let is_scan = self.peeks[index as usize].is_scan();
                assign_peek(&mut assignments, Target { node, is_scan, is_primary: true }, index);
            }
            self.deadline = self.deadline.min(self.retries[index as usize].due_at);
        }
        self.send_requests(&routing, assignments);
        Ok(())
    }

    fn create_retries(&mut self, now: Instant) {
        let (refusals, running_request_ids, interruption_count, lost_processes) = Default::default();
        let retry = Retry {
            due_at: now,
            backoff: RETRY_BACKOFF,
            refusals,
            running_request_ids,
            interruption_count,
            lost_processes,
        };
        self.retries = vec![retry; self.peeks.len()];
        for &index in self.requests.iter().filter(|request| request.is_primary).flat_map(|request| &request.indexes) {
            let hedge_delay = get_hedge_delay(&self.peeks[index as usize], &self.pace);
            self.retries[index as usize].due_at = self.started_at.unwrap_or(now) + hedge_delay;
        }
    }

    fn apply_event(&mut self, event: Event, now: Instant) {
        let (request_id, refused_index, refusal) = match event {
            Event::Running { request_id, index } => {
                let retry = &mut self.retries[index as usize];
                if !retry.running_request_ids.contains(&request_id) {
                    retry.running_request_ids.push(request_id);
                }
                return retry.due_at = now + Duration::from_millis(self.pace.get_stall_timeout_ms());
            }
            Event::Refused { request_id, index, refusal } => (request_id, Some(index), refusal),
            Event::Disconnected { request_id } => (request_id, None, Refusal::Unavailable),
        };
        let Some(request) = self.requests.iter_mut().find(|request| request.id == request_id) else { return };
        let lost_process =
            request.link.get_connected_process().filter(|_| request.is_primary && refused_index.is_none());
        request.indexes.retain(|index| {
            let is_refused = refused_index.is_none_or(|refused| refused == *index);
            if is_refused {
                let retry = &mut self.retries[*index as usize];
                retry.refusals.push((request.link.node, refusal.clone()));
                retry.due_at = now;
                retry.lost_processes.extend(lost_process.filter(|process| !retry.lost_processes.contains(process)));
                if let Some(position) = retry.running_request_ids.iter().position(|id| *id == request_id) {
                    retry.running_request_ids.swap_remove(position);
                    retry.interruption_count += u32::from(refused_index.is_none());
                }
            }
            !is_refused
        });
        self.requests.retain(|request| !request.indexes.is_empty());
    }

    /// Returns the replica to which the peek `index` should be sent now, and schedules its next retry.
    fn plan_retry(&mut self, routing: &Routing, index: u32, now: Instant) -> SqlResult<Option<NodeId>> {
        let (peek, retry) = (&self.peeks[index as usize], &self.retries[index as usize]);
        if retry.interruption_count >= MAX_INTERRUPTION_COUNT || retry.lost_processes.len() >= MAX_LOST_PROCESS_COUNT {
            let loss_count = retry.lost_processes.len().max(retry.interruption_count as usize);
            let message = format!("the connection to a worker was lost {loss_count} times while it ran this read");
            return Err(SqlError::new(SqlState::INSUFFICIENT_RESOURCES, message).with_hint(
                "The read may exhaust the memory of the workers. Check why they stopped before you repeat it.",
            ));
        }
        let is_waiting =
            |node| self.requests.iter().any(|request| request.link.node == node && request.is_waiting_for(index));
        let find_refusal = |node| retry.refusals.iter().find(|(refuser, _)| *refuser == node);
        let (metadata, pool) = (&routing.metadata, self.client.get_pool(peek.is_scan()));
        let replicas = pool.rank_replicas(routing, peek.partition, peek.get_earliest_time(self.timestamp));
        let node = replicas
            .filter(|(_, node)| !is_waiting(*node) && find_refusal(*node).is_none())
            .min()
            .map(|(_, node)| node);
        if node.is_none() {
            let collection = peek.partition.collection;
            if metadata.catalog.get_item(collection).is_none() {
                return Err(build_dropped_error(&metadata.catalog, collection));
            }
        }
        match find_final_refusal(metadata, peek.partition, &retry.refusals) {
            // The successor reads the archive once it has hydrated.
            Some(Refusal::Compacted { .. })
                if metadata.find_archived_successor(peek.partition).is_some_and(|next| next.valid_from.is_none()) => {}
            Some(Refusal::Compacted { since }) => {
                return Err(build_compacted_error(
                    &metadata.catalog,
                    peek.partition.collection,
                    self.timestamp,
                    *since,
                ));
            }
            Some(Refusal::Failed(error)) => return Err(error.clone()),
            Some(Refusal::Unavailable) | None => {}
        }
        let is_hedge = self.requests.iter().any(|request| request.is_waiting_for(index));
        let node = node.filter(|_| !is_hedge || self.client.cluster.try_spend_fallback());
        let retry = &mut self.retries[index as usize];
        if node.is_some() {
            metrics::counter!("tidemark_peek_retries_total").increment(1);
            retry.due_at = now + get_hedge_delay(peek, &self.pace);
            self.requests.iter_mut().for_each(|request| request.is_hedged |= request.is_waiting_for(index));
        } else {
            retry.refusals.clear();
            retry.due_at = now + retry.backoff.record_failure();
        }
        Ok(node)
    }

    fn cancel_requests(&mut self, has_succeeded: bool) {
        for request in self.requests.drain(..).filter(|request| request.link.close_route(request.id)) {
            if has_succeeded && request.is_hedged {
                request.link.apply_penalty();
            }
            // A request that the other lane has just overtaken is about to be answered.
            if request.is_primary && !(has_succeeded && self.retries.is_empty()) {
                request.link.send(&PeekRequest::Cancel { id: request.id });
            }
        }
    }
}

impl Drop for PeekCall {
    fn drop(&mut self) {
        self.cancel_requests(false);
    }
}
