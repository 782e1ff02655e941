//! The worker's side of [paged peeks](tidemark_protocol::paging).
//!
//! A paused scan costs the rest of one page, its pin, and the rows that it copied because no index has its order or its time.
//! Nothing can revoke a pin, so a scan that stays paused ends by itself once no hold justifies that.

use std::sync::Arc;
use std::time::Duration;

use tidemark_protocol::paging::{PageRequest, PageResponse};
use tidemark_protocol::peek::{Outcome, Peek};
use tidemark_protocol::replica::Refusal;
use tidemark_repr::hash::HashMap;
use tidemark_repr::memory::MemoryPart;
use tidemark_repr::{PartitionId, RowBatch, SqlError, SqlResult, SqlState, Timestamp};
use tidemark_runtime::task::JoinSet;
use tidemark_runtime::{Connection, Sender};
use tokio::sync::{Semaphore, SemaphorePermit, mpsc};

use super::server::{ScanJob, open_peek, wait_with_reports};
use crate::host::HostState;

/// The most scans of one frontend. They are not parked peeks, so that idle cursors cannot make other reads fail.
const MAX_SCAN_COUNT: usize = 16_384;
/// A paused scan checks at this interval whether it may keep its pin.
const PIN_CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// A scan of a time that the indexes lack pins a later one, which has no hold. It ends if its partition has more pinned times.
const MAX_PINNED_TIME_COUNT: usize = 32;
/// A scan that cannot pause completes if its copies are this many times larger than its remaining result.
const MIN_COPY_TO_RESULT_RATIO: usize = 4;

pub(crate) async fn serve_paged_peeks(
    host: Arc<HostState>,
    (sender, mut receiver): Connection<PageResponse, PageRequest>,
) {
    let (mut tasks, mut scans) = (JoinSet::new(), HashMap::default());
    let copy_budget = Arc::new(Semaphore::new(get_max_copied_bytes() >> 10));
    loop {
        let request = tokio::select! {
            biased;
            Some(result) = tasks.join_next() => {
                match result {
                    Ok(id) => drop(scans.remove(&id)),
                    Err(error) if error.is_panic() => return sender.close(),
                    Err(_) => {}
                }
                continue;
            }
            request = receiver.receive() => request,
        };
        match request {
            Ok(PageRequest::Open { id, .. }) if scans.len() >= MAX_SCAN_COUNT => {
                let message = format!("a worker has reached its limit of {MAX_SCAN_COUNT} streamed scans per frontend");
                let outcome = Outcome::Failed(SqlError::new(SqlState::INSUFFICIENT_RESOURCES, message));
                sender.send(&PageResponse { id, outcome, is_last: true }).ok();
            }
            Ok(PageRequest::Open { id, timestamp, peek, page_bytes }) => {
                let (page_sizes, requests) = mpsc::channel(1);
                let copy_budget = copy_budget.clone();
                let scan = PagedPeek { host: host.clone(), sender: sender.clone(), copy_budget, id, timestamp };
                let task = tasks.spawn(async move {
                    let result = scan.send_pages(peek, page_bytes, requests).await;
                    scan.send_outcome(result.unwrap_or_else(Outcome::Refused), true);
                    id
                });
                scans.insert(id, (page_sizes, task));
            }
            Ok(PageRequest::Next { id, page_bytes }) => {
                scans.get(&id).and_then(|(page_sizes, _)| page_sizes.try_send(page_bytes).ok());
            }
            Ok(PageRequest::Close { id }) => scans.remove(&id).into_iter().for_each(|(_, task)| task.abort()),
            Err(_) => return,
        }
    }
}

/// Returns the limit on the copied rows of one frontend's paused scans.
fn get_max_copied_bytes() -> usize {
    MemoryPart::Scans.bound_bytes(1 << 30)
}

/// `budget` counts KiB. It fails instead of waiting, because the other scans may stay paused for any time.
fn reserve_copied_bytes(budget: &Semaphore, byte_count: usize) -> SqlResult<SemaphorePermit<'_>> {
    budget.try_acquire_many(u32::try_from(byte_count >> 10).unwrap_or(u32::MAX)).map_err(|_| {
        let limit_bytes = get_max_copied_bytes();
        let message =
            format!("the streamed scans of this frontend exceed their limit of {limit_bytes} bytes on a worker");
        SqlError::new(SqlState::OUT_OF_MEMORY, message)
            .with_detail(format!(
                "The scan copied {byte_count} bytes, because no index has its order at its timestamp."
            ))
            .with_hint("Close other cursors, select fewer rows, or omit ORDER BY.")
    })
}

struct PagedPeek {
    host: Arc<HostState>,
    sender: Sender<PageResponse>,
    copy_budget: Arc<Semaphore>,
    id: u64,
    timestamp: Timestamp,
}

impl PagedPeek {
    fn send_outcome(&self, outcome: Outcome, is_last: bool) {
        self.sender.send(&PageResponse { id: self.id, outcome, is_last }).ok();
    }

    /// Sends each page but the last, which it returns. `requests` has the sizes of the pages after the first.
    async fn send_pages(
        &self,
        peek: Peek,
        mut page_bytes: usize,
        mut requests: mpsc::Receiver<usize>,
    ) -> Result<Outcome, Refusal> {
        let (partition, report_progress) = (peek.partition, || self.send_outcome(Outcome::Running, false));
        let opening = Box::pin(open_peek(&self.host, self.timestamp, peek));
        let (mut rows, mut job) = match wait_with_reports(opening, report_progress).await? {
            Ok(job) => (RowBatch::default(), Some(job)),
            Err(Outcome::Rows(rows)) => (rows, None),
            Err(outcome) => return Ok(outcome),
        };
        let was_held = self.inspect_pins(partition).is_some_and(|(is_held, _)| is_held);
        let mut reservation = None;
        loop {
            reservation.take_if(|_| job.is_some());
            if let Some(running) = job.take_if(|_| rows.is_empty()) {
                match wait_with_reports(Box::pin(running.read_page(page_bytes)), report_progress).await {
                    Ok(page) => (rows, job) = page,
                    Err(error) => return Ok(Outcome::Failed(error)),
                }
            }
            let page = Outcome::Rows(rows.split_prefix(page_bytes));
            if rows.is_empty() && job.is_none() {
                return Ok(page);
            }
            if let Some(running) = job.take() {
                match reserve_copied_bytes(&self.copy_budget, running.scan.estimate_copied_bytes()) {
                    Ok(permit) => (job, reservation) = (Some(running), Some(permit)),
                    Err(error) => {
                        let completion = Box::pin(self.complete_scan(running, &mut rows));
                        reservation = wait_with_reports(completion, report_progress).await;
                        if reservation.is_none() {
                            return Ok(Outcome::Failed(error));
                        }
                    }
                }
            }
            self.send_outcome(page, false);
            page_bytes = loop {
                if let Ok(request) = tokio::time::timeout(PIN_CHECK_INTERVAL, requests.recv()).await {
                    break request.ok_or(Refusal::Unavailable)?;
                }
                let may_keep_pin =
                    |(is_held, time_count)| is_held || (!was_held && time_count <= MAX_PINNED_TIME_COUNT);
                if job.is_some() && !self.inspect_pins(partition).is_some_and(may_keep_pin) {
                    return Err(Refusal::Unavailable);
                }
            };
        }
    }

    /// Appends the remaining result of `job`, whose copies are too large for a pause, to `rows`, and returns their reservation.
    /// The copies are whole rows, so the result can be much smaller. Returns `None` if it is not, or if a row fails, which a limit may skip.
    async fn complete_scan(&self, job: Box<ScanJob>, rows: &mut RowBatch) -> Option<SemaphorePermit<'_>> {
        let free_bytes = self.copy_budget.available_permits() << 10;
        let limit_bytes = free_bytes.min(job.scan.estimate_copied_bytes() / MIN_COPY_TO_RESULT_RATIO);
        let Ok((remaining_rows, None)) = job.read_page(limit_bytes).await else { return None };
        *rows = rows.iter().chain(&remaining_rows).collect();
        reserve_copied_bytes(&self.copy_budget, rows.get_byte_size()).ok()
    }

    /// Returns whether the indexes of `partition` keep the scan's time anyway, and the number of times that scans pin.
    fn inspect_pins(&self, partition: PartitionId) -> Option<(bool, usize)> {
        let replicas = self.host.replicas.load();
        let store = &replicas.get(&partition)?.store;
        Some((store.is_index_readable(self.timestamp), store.count_pinned_times()))
    }
}
