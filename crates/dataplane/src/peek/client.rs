//! The reader's side of peeks: routing, retries and hedging.
//!
//! A call sends one request per worker. A peek that is refused or loses its connection goes to the next
//! replica at once; one that stays unanswered is also sent there after a delay, and the first answer
//! wins. The caller's future does this work, so a call that succeeds at once involves no other task.

use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use smallvec::SmallVec;
use tidemark_repr::{NodeId, PartitionId, RowBatch, SqlResult, Timestamp};
use tidemark_rpc::Service;
use tidemark_rpc::control::Metadata;
use tidemark_store::Selection;
use tidemark_timeline::FrontierSummary;
use tokio::time::Instant;

use super::mailbox::{Delivery, Event, Mailbox, PeekRoute};
use super::{Peek, PeekList, PeekRequest, Reduction};
use crate::ClusterView;
use crate::cluster::{build_compacted_error, build_dropped_error, find_final_refusal};
use crate::host::Refusal;
use crate::link::{Link, LinkPool, Route};

const LOOKUP_HEDGE_DELAY: Duration = Duration::from_millis(20);
/// Counted from a scan's latest report of progress.
const SCAN_HEDGE_DELAY: Duration = Duration::from_millis(120);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(5);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(160);
/// Peeks that may return more rows use separate connections, so that lookups never queue behind them.
const MAX_LOOKUP_ROW_COUNT: usize = 1024;

struct ClientState {
    cluster: ClusterView,
    lookup_links: LinkPool<PeekRoute>,
    scan_links: LinkPool<PeekRoute>,
    next_request_id: AtomicU64,
}

impl ClientState {
    fn get_pool(&self, is_scan: bool) -> &LinkPool<PeekRoute> {
        if is_scan { &self.scan_links } else { &self.lookup_links }
    }
}

/// Reads partitions wherever they are. Clones share the connections, and the requests of concurrent
/// calls to one worker leave in one system call.
#[derive(Clone)]
pub struct PeekClient(Arc<ClientState>);

impl PeekClient {
    /// Creates a client whose connections run on the current runtime.
    pub fn new(cluster: impl Into<ClusterView>) -> Self {
        let cluster = cluster.into();
        Self(Arc::new(ClientState {
            lookup_links: LinkPool::new(&cluster, Service::Peek),
            scan_links: LinkPool::new(&cluster, Service::Scan),
            next_request_id: AtomicU64::new(0),
            cluster,
        }))
    }

    /// Prepares `peeks` at `timestamp`. They are sent when [`PeekCall::wait`] is first polled.
    pub fn peek_all(&self, timestamp: Timestamp, peeks: Vec<Peek>) -> PeekCall {
        PeekCall {
            client: self.0.clone(),
            timestamp,
            mailbox: Arc::new(Mailbox::new(peeks.len())),
            peeks: Arc::new(peeks),
            requests: Vec::new(),
            retries: Vec::new(),
            started_at: None,
            deadline: Instant::now(),
        }
    }
}

impl Peek {
    fn is_scan(&self) -> bool {
        match (&self.selection, self.plan.as_ref().map(|plan| &plan.reduction)) {
            (Selection::Keys { keys, .. }, _) => keys.len() > MAX_LOOKUP_ROW_COUNT,
            (Selection::Range(_), Some(Reduction::Limit(limit))) => *limit > MAX_LOOKUP_ROW_COUNT,
            _ => true,
        }
    }

    fn get_hedge_delay(&self) -> Duration {
        if self.is_scan() { SCAN_HEDGE_DELAY } else { LOOKUP_HEDGE_DELAY }
    }
}

/// One request of a call.
struct Request {
    id: u64,
    link: Arc<Link<PeekRoute>>,
    /// The peeks that this request has neither refused nor lost.
    indexes: SmallVec<[u32; 8]>,
    /// Whether some of them were also sent to another replica later.
    is_hedged: bool,
}

/// The peeks for one worker and service.
type Assignment = (NodeId, bool, SmallVec<[u32; 8]>);

/// The state of a peek whose first request did not answer it promptly.
#[derive(Clone)]
struct Retry {
    due_at: Instant,
    delay: Duration,
    /// The replicas that have refused since every replica was last tried.
    refusals: SmallVec<[(NodeId, Refusal); 2]>,
}

/// Peeks in progress at one timestamp. Dropping the call cancels them.
pub struct PeekCall {
    client: Arc<ClientState>,
    timestamp: Timestamp,
    peeks: Arc<Vec<Peek>>,
    mailbox: Arc<Mailbox>,
    requests: Vec<Request>,
    /// One per peek, or empty until the first refusal or delay.
    retries: Vec<Retry>,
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
    /// and with any evaluation error.
    pub async fn wait(&mut self) -> SqlResult<Vec<RowBatch>> {
        loop {
            if let Some(result) = self.wait_until_delayed().await {
                return result;
            }
        }
    }

    /// Like [`PeekCall::wait`], but returns `None` whenever the call handles a timer or a refusal 20 ms
    /// or more after its start. The call then stays usable.
    pub async fn wait_until_delayed(&mut self) -> Option<SqlResult<Vec<RowBatch>>> {
        let started_at = self.started_at.unwrap_or_else(|| self.send_first_requests());
        loop {
            let delivery = poll_fn(|context| self.mailbox.poll_delivery(context));
            let events = match tokio::time::timeout_at(self.deadline, delivery).await {
                Ok(Delivery::Finished(result)) => {
                    self.cancel_requests(result.is_ok());
                    return Some(result);
                }
                Ok(Delivery::Events(events)) => events,
                Err(_) => Vec::new(),
            };
            if let Err(error) = self.retry_peeks(events) {
                return Some(Err(error));
            }
            if started_at.elapsed() >= LOOKUP_HEDGE_DELAY {
                return None;
            }
            self.deadline = self.deadline.min(started_at + LOOKUP_HEDGE_DELAY);
        }
    }

    /// Lists the unanswered partitions, each with the worker that it waits for, if there is one.
    pub fn get_pending(&self) -> Vec<(PartitionId, Option<NodeId>)> {
        let metadata = self.client.cluster.get_metadata();
        let describe_peek = |index: u32| {
            let partition = self.peeks[index as usize].partition;
            let request = self.requests.iter().find(|request| request.indexes.contains(&index));
            (partition, request.map(|request| request.link.node).or(metadata.get_replicas(partition).first().copied()))
        };
        self.mailbox.list_missing_indexes().into_iter().map(describe_peek).collect()
    }

    /// Returns the start time of the call.
    fn send_first_requests(&mut self) -> Instant {
        let metadata = self.client.cluster.get_metadata();
        let mut summary = None;
        let mut assignments = Vec::new();
        let started_at = Instant::now();
        self.started_at = Some(started_at);
        self.deadline = started_at + LOOKUP_HEDGE_DELAY;
        for (index, peek) in (0..).zip(self.peeks.iter()) {
            let node = match metadata.get_replicas(peek.partition) {
                [only] => Some(*only),
                _ => {
                    let summary = summary.get_or_insert_with(|| self.client.cluster.get_summary());
                    self.choose_replica(&metadata, summary, peek, |_| true)
                }
            };
            match node {
                Some(node) => assign_peek(&mut assignments, node, peek, index),
                None => self.deadline = started_at,
            }
        }
        self.send_requests(&metadata, assignments);
        started_at
    }

    fn choose_replica(
        &self,
        metadata: &Metadata,
        summary: &FrontierSummary,
        peek: &Peek,
        is_eligible: impl Fn(NodeId) -> bool,
    ) -> Option<NodeId> {
        let pool = self.client.get_pool(peek.is_scan());
        let replicas = pool.rank_replicas(metadata, summary, peek.partition, peek.get_earliest_time(self.timestamp));
        replicas.filter(|(_, node)| is_eligible(*node)).min().map(|(_, node)| node)
    }

    fn send_requests(&mut self, metadata: &Metadata, assignments: Vec<Assignment>) {
        let first_id = self.client.next_request_id.fetch_add(assignments.len() as u64, Ordering::Relaxed);
        self.requests.reserve(assignments.len());
        for (id, (node, is_scan, indexes)) in (first_id..).zip(assignments) {
            let Some(link) = self.client.get_pool(is_scan).get_link(metadata, node) else { continue };
            let route = PeekRoute { mailbox: self.mailbox.clone(), open_count: indexes.len() };
            let peeks = PeekList::Selected { peeks: self.peeks.clone(), indexes: indexes.clone() };
            if let Err(route) = link.open_route(id, route, &PeekRequest::Read { id, timestamp: self.timestamp, peeks })
            {
                route.report_disconnect(id);
            }
            self.requests.push(Request { id, link, indexes, is_hedged: false });
        }
    }

    fn retry_peeks(&mut self, events: Vec<Event>) -> SqlResult<()> {
        let now = Instant::now();
        if self.retries.is_empty() {
            self.create_retries(now);
        }
        events.into_iter().for_each(|event| self.apply_event(event, now));
        let (metadata, summary) = (self.client.cluster.get_metadata(), self.client.cluster.get_summary());
        let mut assignments = Vec::new();
        self.deadline = now + MAX_RETRY_DELAY;
        for index in self.mailbox.list_missing_indexes() {
            if self.retries[index as usize].due_at <= now
                && let Some(node) = self.plan_retry(&metadata, &summary, index, now)?
            {
                assign_peek(&mut assignments, node, &self.peeks[index as usize], index);
            }
            self.deadline = self.deadline.min(self.retries[index as usize].due_at);
        }
        self.send_requests(&metadata, assignments);
        Ok(())
    }

    fn create_retries(&mut self, now: Instant) {
        self.retries = vec![Retry { due_at: now, delay: MIN_RETRY_DELAY, refusals: SmallVec::new() }; self.peeks.len()];
        for &index in self.requests.iter().flat_map(|request| &request.indexes) {
            let hedge_delay = self.peeks[index as usize].get_hedge_delay();
            self.retries[index as usize].due_at = self.started_at.unwrap_or(now) + hedge_delay;
        }
    }

    fn apply_event(&mut self, event: Event, now: Instant) {
        let (request_id, refused_index, refusal) = match event {
            Event::Running { index } => return self.retries[index as usize].due_at = now + SCAN_HEDGE_DELAY,
            Event::Refused { request_id, index, refusal } => (request_id, Some(index), refusal),
            Event::Disconnected { request_id } => (request_id, None, Refusal::Unavailable),
        };
        let Some(request) = self.requests.iter_mut().find(|request| request.id == request_id) else { return };
        request.indexes.retain(|index| {
            let is_refused = refused_index.is_none_or(|refused| refused == *index);
            if is_refused {
                let retry = &mut self.retries[*index as usize];
                retry.refusals.push((request.link.node, refusal.clone()));
                retry.due_at = now;
            }
            !is_refused
        });
        self.requests.retain(|request| !request.indexes.is_empty());
    }

    /// Returns the replica to which the peek `index` should be sent now, and schedules its next retry.
    fn plan_retry(
        &mut self,
        metadata: &Metadata,
        summary: &FrontierSummary,
        index: u32,
        now: Instant,
    ) -> SqlResult<Option<NodeId>> {
        let (peek, retry) = (&self.peeks[index as usize], &self.retries[index as usize]);
        let is_waiting =
            |node| self.requests.iter().any(|request| request.link.node == node && request.indexes.contains(&index));
        let find_refusal = |node| retry.refusals.iter().find(|(refuser, _)| *refuser == node);
        let node =
            self.choose_replica(metadata, summary, peek, |node| !is_waiting(node) && find_refusal(node).is_none());
        if node.is_none() {
            let collection = peek.partition.collection;
            if metadata.catalog.get_item(collection).is_none() {
                return Err(build_dropped_error(&metadata.catalog, collection));
            }
        }
        match find_final_refusal(metadata, peek.partition, &retry.refusals) {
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
        let retry = &mut self.retries[index as usize];
        if node.is_some() {
            metrics::counter!("tidemark_peek_retries_total").increment(1);
            retry.due_at = now + peek.get_hedge_delay();
            self.requests.iter_mut().for_each(|request| request.is_hedged |= request.indexes.contains(&index));
        } else {
            retry.refusals.clear();
            retry.due_at = now + retry.delay;
            retry.delay = MAX_RETRY_DELAY.min(2 * retry.delay);
        }
        Ok(node)
    }

    fn cancel_requests(&mut self, has_succeeded: bool) {
        for request in self.requests.drain(..).filter(|request| request.link.close_route(request.id)) {
            if has_succeeded && request.is_hedged {
                request.link.apply_penalty();
            }
            request.link.send(&PeekRequest::Cancel { id: request.id });
        }
    }
}

fn assign_peek(assignments: &mut Vec<Assignment>, node: NodeId, peek: &Peek, index: u32) {
    let is_scan = peek.is_scan();
    match assignments.iter_mut().find(|assignment| (assignment.0, assignment.1) == (node, is_scan)) {
        Some((_, _, indexes)) => indexes.push(index),
        None => assignments.push((node, is_scan, smallvec::smallvec![index])),
    }
}

impl Drop for PeekCall {
    fn drop(&mut self) {
        self.cancel_requests(false);
    }
}
