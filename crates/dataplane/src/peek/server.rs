//! The worker's side of peeks.
//!
//! Short reads are answered on the connection's task, all of one request in one response. Peeks that
//! must wait or scan move to one task per request, so they delay no other request. A peek whose expressions
//! exceed [`INLINE_QUOTA`] starts again on the CPU pool.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tidemark_client::{PeekGateway, ResponseBatch};
use tidemark_protocol::peek::{Outcome, Peek, PeekList, PeekPlan, PeekRequest, PeekResponse, ReadMode, Reduction};
use tidemark_protocol::replica::Refusal;
use tidemark_repr::hash::HashMap;
use tidemark_repr::memory::{BlockCacheScope, MemoryClass, run_within_memory};
use tidemark_repr::work::{INLINE_QUOTA, charge_work, estimate_row_work, try_within_quota};
use tidemark_repr::{RowBatch, SqlError, SqlResult, SqlState, Timestamp, planted};
use tidemark_runtime::pool::{self, Priority};
use tidemark_runtime::task::JoinSet;
use tidemark_runtime::{Connection, Sender, batch_writes};
use tidemark_store::{Partition, RowClass, Scan, Selection};
use tidemark_timeline::Versions;
use tokio::task::AbortHandle;
use tokio::time::{Instant, MissedTickBehavior};

use super::evaluate::{PeekLimits, PlanEvaluator, check_size};
use super::memory::{AnswerQueue, SMALL_SCAN_BYTES, ScanPermit, get_max_queued_bytes};
use crate::host::{HostState, Replica};

/// The most index entries that one peek reads at a time, and on a network thread.
const CHUNK_ENTRY_COUNT: usize = 512;
/// A peek with a limit reads at least this many entries at a time.
const MIN_CHUNK_ENTRY_COUNT: usize = 8;
/// A scan that needs more slices than this continues in the background.
const FOREGROUND_SLICE_COUNT: usize = 2;
const PROGRESS_REPORT_INTERVAL: Duration = Duration::from_millis(25);
/// The oracle's answer is rarely more than two cuts after the published timestamp that a frontend knows.
const MAX_VERSION_COUNT: usize = 3;
/// A prefetch gets no further version once it has this many bytes, because most versions are never used. Two versions
/// of a list of 50 rows are smaller.
const MAX_VERSION_BYTES: usize = 8 << 10;
/// A larger result is not prefetched. That bounds the memory of a frontend, which accounts only for peeks.
const MAX_PREFETCHED_BYTES: usize = 64 << 10;

pub(crate) async fn serve_connection(
    host: Arc<HostState>,
    (sender, mut receiver): Connection<PeekResponse, PeekRequest>,
) {
    let neighbours = PeekGateway::new(&host.cluster);
    let mut server = Server {
        host,
        sender,
        answers: Arc::default(),
        neighbours,
        lookup_count: metrics::counter!("tidemark_immediate_lookups_total"),
        tasks: JoinSet::new(),
        deferred_requests: HashMap::default(),
    };
    while let Ok(first) = receiver.receive().await {
        server.remove_finished_tasks();
        // An error is final, so the next call of `receive` returns it.
        let buffered = std::iter::from_fn(|| receiver.try_receive().ok().flatten());
        batch_writes(|| {
            let _block_cache = BlockCacheScope::enter();
            let batch = ResponseBatch::new(server.sender.clone());
            std::iter::once(first).chain(buffered).for_each(|request| server.handle_request(request, &batch));
        });
        if server.sender.get_queued_bytes() > get_max_queued_bytes() {
            server.sender.wait_for_capacity(get_max_queued_bytes()).await;
        }
    }
}

/// The state of one connection.
struct Server {
    host: Arc<HostState>,
    sender: Sender<PeekResponse>,
    answers: Arc<AnswerQueue>,
    /// The workers for which this one is the client's gateway.
    neighbours: PeekGateway,
    lookup_count: metrics::Counter,
    tasks: JoinSet<u64>,
    deferred_requests: HashMap<u64, AbortHandle>,
}

impl Server {
    fn remove_finished_tasks(&mut self) {
        while let Some(result) = self.tasks.try_join_next() {
            match result {
                Ok(id) => drop(self.deferred_requests.remove(&id)),
                Err(error) if error.is_panic() => self.sender.close(),
                Err(_) => {}
            }
        }
    }

    fn handle_request(&mut self, request: PeekRequest, batch: &Arc<ResponseBatch>) {
        let Self { host, sender, answers, .. } = self;
        match request {
            PeekRequest::Read { id, timestamp, mode: ReadMode::Wait, peeks: PeekList::Decoded(peeks), .. } => {
                if let Some(task) = serve_request(host, answers, Responder { sender, id }, timestamp, peeks) {
                    self.deferred_requests.insert(id, self.tasks.spawn(task));
                }
            }
            PeekRequest::Read { node, .. } if node != host.cluster.node_id => {
                self.neighbours.forward_read(&host.cluster.get_metadata(), &request, batch);
            }
            PeekRequest::Read { id, timestamp, mode, peeks: PeekList::Decoded(peeks), .. } => {
                self.lookup_count.increment(peeks.len() as u64);
                let replicas = host.replicas.load();
                let try_peek = |peek: &Peek| {
                    let replica = replicas.get(&peek.partition).filter(|_| !prefers_archive(host, timestamp, peek))?;
                    let outcome = match mode {
                        ReadMode::Prefetch => read_versions(&replica.store, timestamp, peek).map(Outcome::Versions),
                        _ => read_bounded(&replica.store, timestamp, peek, CHUNK_ENTRY_COUNT).map(Outcome::Rows),
                    };
                    // A serving copy gets no other reads that would show which index it lacks.
                    if outcome.is_none() {
                        replica.request_key_index(&peek.selection);
                    }
                    outcome
                };
                let answer_peek =
                    |(index, peek)| (index, try_peek(&peek).unwrap_or(Outcome::Refused(Refusal::Unavailable)));
                batch.push_response(PeekResponse { id, outcomes: peeks.into_iter().map(answer_peek).collect() });
            }
            PeekRequest::Read { .. } => unreachable!("deserialization yields `PeekList::Decoded`"),
            PeekRequest::Cancel { id } => {
                self.deferred_requests.remove(&id).inspect(AbortHandle::abort);
                Responder { sender, id }.send_outcomes(Vec::new());
            }
        }
    }
}

#[derive(Clone, Copy)]
struct Responder<'a> {
    sender: &'a Sender<PeekResponse>,
    id: u64,
}

impl Responder<'_> {
    fn send_outcomes(self, outcomes: Vec<(u32, Outcome)>) {
        self.sender.send(&PeekResponse { id: self.id, outcomes }).ok();
    }
}

/// How far a peek got without waiting.
enum Progress {
    Finished(Outcome),
    /// The partition is unknown or the timestamp is incomplete.
    Parked(Peek),
    /// The timestamp is no longer in memory, but may be on disk.
    Compacted(Peek),
    /// The timestamp precedes an upgrade, so the replica answers only if the archive cannot.
    BeforeUpgrade(Peek),
    Scanning(Box<ScanJob>),
}

/// After an upgrade, a view computes times again that its archive has with the rows of the earlier build.
fn prefers_archive(host: &HostState, timestamp: Timestamp, peek: &Peek) -> bool {
    host.cluster.may_have_earlier_results(peek.partition.collection, timestamp)
}

/// Answers the short peeks, and returns the task that answers the others.
fn serve_request(
    host: &Arc<HostState>,
    answers: &Arc<AnswerQueue>,
    responder: Responder<'_>,
    timestamp: Timestamp,
    peeks: Vec<(u32, Peek)>,
) -> Option<impl Future<Output = u64> + use<>> {
    let replicas = host.replicas.load();
    let (mut outcomes, mut deferred) = (Vec::with_capacity(peeks.len()), Vec::new());
    for (index, peek) in peeks {
        let progress = match replicas.get(&peek.partition) {
            _ if prefers_archive(host, timestamp, &peek) => Progress::BeforeUpgrade(peek),
            Some(replica) => start_peek(replica, timestamp, peek),
            None => Progress::Parked(peek),
        };
        if let Progress::Finished(outcome) = progress {
            outcomes.push((index, outcome));
        } else if let Ok(slot) = host.parking_slots.clone().try_acquire_owned() {
            if !matches!(progress, Progress::Parked(_) | Progress::BeforeUpgrade(_)) {
                outcomes.push((index, Outcome::Running));
            }
            deferred.push((index, progress, slot));
        } else {
            let message = format!(
                "a worker has reached its limit of {} waiting reads (--max-parked-peeks)",
                host.config.max_parked_peeks
            );
            outcomes.push((index, Outcome::Failed(SqlError::new(SqlState::INSUFFICIENT_RESOURCES, message))));
        }
    }
    if !outcomes.is_empty() {
        responder.send_outcomes(outcomes);
    }
    if deferred.is_empty() {
        return None;
    }
    metrics::counter!("tidemark_deferred_peeks_total").increment(deferred.len() as u64);
    let (host, answers, sender, id) = (host.clone(), answers.clone(), responder.sender.clone(), responder.id);
    Some(async move {
        let (host, answers, responder) = (&host, &answers, Responder { sender: &sender, id });
        let mut peeks = FuturesUnordered::new();
        for (index, progress, slot) in deferred {
            peeks.push(async move {
                let report_progress = || responder.send_outcomes(vec![(index, Outcome::Running)]);
                let mut permit = ScanPermit::new(&host.scan_slots);
                let result = finish_peek(host, timestamp, progress, &mut permit, report_progress).await;
                let is_large = matches!(&result, Ok(Outcome::Rows(rows)) if rows.get_byte_size() > SMALL_SCAN_BYTES);
                let send_answer = || {
                    drop(slot);
                    responder.send_outcomes(vec![(index, result.unwrap_or_else(Outcome::Refused))]);
                };
                if !is_large {
                    return send_answer();
                }
                let sending = Box::pin(answers.send_answer(responder.sender, send_answer));
                if let Err(error) = wait_with_reports(sending, report_progress).await {
                    responder.send_outcomes(vec![(index, Outcome::Failed(error))]);
                }
            });
        }
        while peeks.next().await.is_some() {}
        id
    })
}

/// Returns the time that `replica` must complete before it can answer `peek` at `timestamp`.
fn find_required_time(replica: &Replica, timestamp: Timestamp, peek: &Peek) -> Timestamp {
    peek.get_earliest_time(timestamp).max(replica.store.get_as_of().min(timestamp))
}

fn start_peek(replica: &Replica, timestamp: Timestamp, peek: Peek) -> Progress {
    let mut read_timestamp = timestamp;
    if !planted::is_active("skipped-upper-check") {
        let upper = replica.store.get_upper();
        if find_required_time(replica, timestamp, &peek) >= upper {
            return Progress::Parked(peek);
        }
        read_timestamp = timestamp.min(upper - 1);
    }
    match read_without_waiting(replica, read_timestamp, &peek) {
        Ok(progress) => progress,
        Err(Refusal::Compacted { .. }) if read_timestamp == timestamp => Progress::Compacted(peek),
        // The files may have the time already, although the history is still being restored.
        Err(_) if read_timestamp == timestamp && timestamp < replica.store.get_since() => Progress::Compacted(peek),
        // The replica may have advanced and compacted past an earlier time; a retry reads a later one.
        Err(_) => Progress::Finished(Outcome::Refused(Refusal::Unavailable)),
    }
}

fn read_without_waiting(replica: &Replica, timestamp: Timestamp, peek: &Peek) -> Result<Progress, Refusal> {
    let (selection, plan, max_bytes) = (&peek.selection, &peek.plan, peek.max_bytes);
    if plan.is_none()
        && !matches!(selection, Selection::Range(_))
        && let Some(rows) = replica.read_store(|store| store.try_lookup(timestamp, selection, CHUNK_ENTRY_COUNT))?
    {
        return Ok(Progress::Finished(check_size(rows.get_byte_size(), max_bytes).map(|()| rows).into()));
    }
    if let Some(error) = replica.read_store(|store| store.find_first_error(timestamp))? {
        return Ok(Progress::Finished(Outcome::Failed(error)));
    }
    let start_job = || {
        Ok(ScanJob::new(
            replica.start_scan(timestamp, selection.clone())?,
            peek.is_ordered(),
            plan.clone(),
            peek.into(),
        ))
    };
    let mut job = start_job()?;
    let attempt = job.try_steps_inline(CHUNK_ENTRY_COUNT);
    if attempt.is_none() {
        job = start_job()?;
    }
    Ok(match job.result.take() {
        Some(result) => Progress::Finished(result.into()),
        None => Progress::Scanning(Box::new(job)),
    })
}

/// Returns the stored rows of `peek`, if it is a lookup that needs no scan.
fn look_up_keys(store: &Partition, timestamp: Timestamp, peek: &Peek, entry_limit: usize) -> Option<RowBatch> {
    let is_lookup = matches!(peek.selection, Selection::Keys { .. });
    is_lookup.then(|| store.try_lookup(timestamp, &peek.selection, entry_limit))?.ok()?
}

/// Returns the answer to `peek` from its stored `rows`, unless its expressions are expensive or fail.
fn apply_plan(rows: RowBatch, peek: &Peek) -> Option<RowBatch> {
    let Some(plan) = peek.plan.as_deref() else { return (rows.get_byte_size() <= peek.max_bytes).then_some(rows) };
    try_within_quota(INLINE_QUOTA, || {
        let mut evaluator = PlanEvaluator::new(Some(plan.clone()), peek.into());
        evaluator.push_rows(&rows).and_then(|()| evaluator.finish()).ok()
    })?
}

/// Answers `peek` from `store` on the calling thread, unless that takes more than `entry_limit` index entries
/// or its expressions are expensive. An error gives `None` too.
pub(crate) fn read_bounded(
    store: &Arc<Partition>,
    timestamp: Timestamp,
    peek: &Peek,
    entry_limit: usize,
) -> Option<RowBatch> {
    if let Some(rows) = look_up_keys(store, timestamp, peek, entry_limit) {
        return apply_plan(rows, peek);
    } else if matches!((&peek.selection, &peek.plan), (Selection::Keys { .. }, None))
        || store.find_first_error(timestamp).ok()?.is_some()
    {
        return None;
    }
    let mut job = ScanJob::new(
        store.scan(timestamp, peek.selection.clone()).ok()?,
        peek.is_ordered(),
        peek.plan.clone(),
        peek.into(),
    );
    if job.scan.is_sequential() && store.get_stats().row_count > entry_limit {
        return None;
    }
    job.try_steps_inline(entry_limit + 1)?;
    job.result?.ok()
}

/// Answers `peek` for an interval that starts at `lower`, if that takes little work.
fn read_versions(store: &Arc<Partition>, lower: Timestamp, peek: &Peek) -> Option<Versions<RowBatch>> {
    let (mut versions, mut byte_count) = (Versions::new(lower), 0);
    // A version of a list ends at a change of any key, so the next one often has the same stored rows.
    let mut previous: Option<(RowBatch, Option<RowBatch>)> = None;
    for _ in 0..MAX_VERSION_COUNT {
        let timestamp = versions.get_upper();
        if timestamp >= store.get_upper() || byte_count >= MAX_VERSION_BYTES {
            break;
        }
        let rows = match peek.plan.as_ref().and_then(|_| look_up_keys(store, timestamp, peek, CHUNK_ENTRY_COUNT)) {
            Some(stored_rows) => {
                previous.take_if(|(previous_rows, _)| *previous_rows != stored_rows);
                previous.get_or_insert_with(|| (stored_rows.clone(), apply_plan(stored_rows, peek))).1.clone()
            }
            None => read_bounded(store, timestamp, peek, CHUNK_ENTRY_COUNT),
        };
        let Some(rows) = rows.filter(|rows| rows.get_byte_size() <= MAX_PREFETCHED_BYTES) else { break };
        versions.push_result(rows, store.find_unchanged_upper(timestamp, &peek.selection));
        byte_count = versions.list_results().map(RowBatch::get_byte_size).sum();
    }
    (versions.get_upper() > lower).then_some(versions)
}

async fn finish_peek(
    host: &Arc<HostState>,
    timestamp: Timestamp,
    progress: Progress,
    permit: &mut ScanPermit<'_>,
    report_progress: impl Fn(),
) -> Result<Outcome, Refusal> {
    Ok(match wait_for_scan(host, timestamp, progress, &report_progress).await? {
        Ok(job) => wait_with_reports(Box::pin(job.run_on_pool(permit)), &report_progress).await.into(),
        Err(outcome) => outcome,
    })
}

/// The scan of a peek, or its outcome if it needs no further one.
type OpenedPeek = Result<Box<ScanJob>, Outcome>;

/// Waits until `peek` can be read at `timestamp`.
pub(super) async fn open_peek(host: &Arc<HostState>, timestamp: Timestamp, peek: Peek) -> Result<OpenedPeek, Refusal> {
    let progress =
        if prefers_archive(host, timestamp, &peek) { Progress::BeforeUpgrade(peek) } else { Progress::Parked(peek) };
    wait_for_scan(host, timestamp, progress, || ()).await
}

async fn wait_for_scan(
    host: &Arc<HostState>,
    timestamp: Timestamp,
    mut progress: Progress,
    report_progress: impl Fn(),
) -> Result<OpenedPeek, Refusal> {
    loop {
        progress = match progress {
            Progress::Finished(outcome) => return Ok(Err(outcome)),
            Progress::Parked(peek) => match host.wait_for_replica(peek.partition).await {
                Ok(replica) => {
                    let times = find_required_time(&replica, timestamp, &peek)..=timestamp;
                    let readable = replica.wait_until_readable(times).await?;
                    start_peek(&readable.replica, readable.timestamp, peek)
                }
                Err(refusal) => Box::pin(start_archived_peek(host, timestamp, peek, refusal)).await?,
            },
            Progress::Compacted(peek) => match host.wait_for_replica(peek.partition).await {
                Ok(replica) => {
                    let (is_ordered, limits) = (peek.is_ordered(), PeekLimits::from(&peek));
                    let opening = Box::pin(host.open_scan(&replica, timestamp, peek.selection, RowClass::ALL, true));
                    let scan = match wait_with_reports(opening, &report_progress).await {
                        Err(refusal @ Refusal::Compacted { .. }) => {
                            let error = Box::pin(host.find_stored_error(replica.id, timestamp)).await;
                            return Err(error.map_or(refusal, Refusal::Failed));
                        }
                        result => result?,
                    };
                    Progress::Scanning(Box::new(ScanJob::new(scan, is_ordered, peek.plan, limits)))
                }
                Err(refusal) => Box::pin(start_archived_peek(host, timestamp, peek, refusal)).await?,
            },
            Progress::BeforeUpgrade(peek) => {
                let opening =
                    host.open_archived_scan(peek.partition, timestamp, &peek.selection, RowClass::ALL, Timestamp::MAX);
                match wait_with_reports(Box::pin(opening), &report_progress).await {
                    Err(Refusal::Compacted { .. }) => Progress::Parked(peek),
                    result => start_scan_job(result?, peek),
                }
            }
            Progress::Scanning(job) => return Ok(Ok(job)),
        };
    }
}

/// Starts `peek` from the archive if `refusal` is that of a stopped view, and the archive has `timestamp`. Otherwise it
/// returns `refusal`. It reports no progress, so that a slow archiver does not keep the client from a running replica.
async fn start_archived_peek(
    host: &HostState,
    timestamp: Timestamp,
    peek: Peek,
    refusal: Refusal,
) -> Result<Progress, Refusal> {
    if !matches!(refusal, Refusal::Failed(_)) {
        return Err(refusal);
    }
    let result =
        host.open_archived_scan(peek.partition, timestamp, &peek.selection, RowClass::ALL, Timestamp::MAX).await;
    Ok(start_scan_job(result.map_err(|_| refusal)?, peek))
}

fn start_scan_job(scan: Scan, peek: Peek) -> Progress {
    let limits = PeekLimits::from(&peek);
    Progress::Scanning(Box::new(ScanJob::new(scan, peek.is_ordered(), peek.plan, limits)))
}

/// Waits for `future`, and meanwhile shows the client that the peek runs, so that it asks no other replica.
pub(crate) async fn wait_with_reports<T>(mut future: impl Future<Output = T> + Unpin, report_progress: impl Fn()) -> T {
    let mut interval = tokio::time::interval_at(Instant::now() + PROGRESS_REPORT_INTERVAL, PROGRESS_REPORT_INTERVAL);
    interval.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        tokio::select! {
            biased;
            result = &mut future => return result,
            _ = interval.tick() => report_progress(),
        }
    }
}

/// Answers `peek` from `store` on the calling thread, as a worker would. It never waits.
pub fn evaluate_peek(store: &Arc<Partition>, timestamp: Timestamp, peek: Peek) -> SqlResult<RowBatch> {
    let (is_ordered, limits) = (peek.is_ordered(), PeekLimits::from(&peek));
    let scan = store.scan(timestamp, peek.selection).map_err(|error| {
        SqlError::new(SqlState::SNAPSHOT_TOO_OLD, format!("cannot read at timestamp {timestamp}: {error}"))
    })?;
    let mut job = ScanJob::new(scan, is_ordered, peek.plan, limits);
    loop {
        job.run_step();
        if let Some(result) = job.result {
            return result;
        }
    }
}

pub(super) struct ScanJob {
    pub(super) scan: Scan,
    evaluator: PlanEvaluator,
    /// The most entries that the steps so far can have read.
    entry_count: usize,
    /// Whether it aggregates a scan of all rows, as analytical queries do.
    is_full_aggregation: bool,
    /// A slice on the pool ends once the state is larger.
    admitted_bytes: usize,
    result: Option<SqlResult<RowBatch>>,
}

impl ScanJob {
    fn new(scan: Scan, is_ordered: bool, plan: Option<Arc<PeekPlan>>, limits: PeekLimits) -> Self {
        let result = scan.get_errors().first().map(|(error, _)| Err(error.clone()));
        let is_aggregation = plan.as_ref().is_some_and(|plan| matches!(plan.reduction, Reduction::Aggregate { .. }));
        let is_full_aggregation = is_aggregation && scan.is_sequential();
        Self {
            scan,
            is_full_aggregation,
            evaluator: PlanEvaluator::new(plan.map(Arc::unwrap_or_clone), limits).with_ordered_input(is_ordered),
            entry_count: 0,
            admitted_bytes: 0,
            result,
        }
    }

    /// Reads about `entry_limit` entries on a thread that answers reads. After `None` the job is unusable.
    fn try_steps_inline(&mut self, entry_limit: usize) -> Option<()> {
        try_within_quota(INLINE_QUOTA + estimate_row_work(entry_limit, 0), || {
            while self.result.is_none() && self.entry_count < entry_limit && !self.scan.needs_long_undo() {
                self.run_step();
            }
        })
    }

    /// Returns the memory of the result so far, and of the rows that the scan has copied.
    fn count_bytes(&self) -> usize {
        self.evaluator.get_state_bytes() + self.scan.estimate_copied_bytes()
    }

    async fn run_on_pool(mut self: Box<Self>, permit: &mut ScanPermit<'_>) -> SqlResult<RowBatch> {
        let mut slice_count = 0;
        loop {
            let is_short = slice_count < FOREGROUND_SLICE_COUNT && !self.is_full_aggregation;
            let priority = if is_short { Priority::Foreground } else { Priority::Background };
            self.admitted_bytes = permit.wait_for_bytes(self.count_bytes()).await?;
            let run_step = |job: &mut Box<Self>| job.run_step() && job.count_bytes() <= job.admitted_bytes;
            self = pool::run_slice(priority, self, run_step).await;
            slice_count += 1;
            if let Some(result) = self.result {
                return result;
            }
        }
    }

    /// Returns further rows of a job without a reduction, and the job unless it has ended. They then have at least `page_bytes`.
    pub(super) async fn read_page(mut self: Box<Self>, page_bytes: usize) -> SqlResult<(RowBatch, Option<Box<Self>>)> {
        self.admitted_bytes = page_bytes;
        while self.result.is_none() && self.evaluator.get_state_bytes() < page_bytes {
            self.scan.check_memory()?;
            let run_step = |job: &mut Box<Self>| {
                job.run_step()
                    && job.evaluator.get_state_bytes() < job.admitted_bytes
                    && job.scan.check_memory().is_ok()
            };
            self = pool::run_slice(Priority::Background, self, run_step).await;
        }
        match self.result.take() {
            Some(result) => Ok((result?, None)),
            None => Ok((self.evaluator.finish()?, Some(self))),
        }
    }

    /// Processes one chunk, and returns whether there is more to do.
    fn run_step(&mut self) -> bool {
        if self.result.is_some() {
            return false;
        }
        // With a limit, chunks start at the limit and double while a filter rejects rows.
        let remaining_count = self.evaluator.get_remaining_count().unwrap_or(usize::MAX);
        let entry_limit = remaining_count.max(self.entry_count).clamp(MIN_CHUNK_ENTRY_COUNT, CHUNK_ENTRY_COUNT);
        self.entry_count += entry_limit;
        let rows = self.scan.read_chunk(entry_limit).unwrap_or_default();
        let visited_count = if self.scan.is_exhausted() { rows.len() } else { rows.len().max(entry_limit) };
        charge_work(estimate_row_work(visited_count, rows.get_byte_size()));
        if let Err(error) = run_within_memory(MemoryClass::Serving, || self.evaluator.push_rows(&rows)).flatten() {
            self.result = Some(Err(error));
        } else if self.scan.is_exhausted() || self.evaluator.get_remaining_count() == Some(0) {
            self.result = Some(run_within_memory(MemoryClass::Serving, || self.evaluator.finish()).flatten());
        }
        self.result.is_none()
    }
}
