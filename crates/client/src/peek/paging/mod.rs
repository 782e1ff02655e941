//! The client of [paged peeks](tidemark_protocol::paging): a scan of any size in bounded memory.
//!
//! The peeks are read one after the other, or all together if their rows must be merged in order. Such a group is the unit of
//! failover: it starts again, on any replicas of any generation, and omits the rows that it has returned.
//!
//! # Invariant
//!
//! The returned rows are part of the peeks' result at the timestamp, and all of it once the scan reports its end. A scan that
//! cannot keep this fails.

mod attempt;
mod sent_rows;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::sync::Arc;
use std::time::Duration;

use tidemark_expr::ColumnOrder;
use tidemark_protocol::paging::PageResponse;
use tidemark_protocol::peek::{Outcome, Peek};
use tidemark_protocol::replica::Refusal;
use tidemark_repr::memory::MemoryReservation;
use tidemark_repr::work::charge_rows;
use tidemark_repr::{
    Diff, Key, KeyPacker, NodeId, PartitionId, Row, RowBatch, RowBatchBuilder, SqlError, SqlResult, SqlState, Timestamp,
};
use tidemark_timeline::Backoff;

use self::attempt::Attempt;
pub(super) use self::attempt::PageRoute;
use self::sent_rows::SentRows;
use super::client::{MAX_INTERRUPTION_COUNT, RETRY_BACKOFF};
use super::requests::ClientState;
use super::splitting::SplitPeeks;
use crate::cluster::{build_compacted_error, build_dropped_error, find_final_refusal, is_node_down};

/// A scan leaves a worker that is silent for this many stall timeouts. That is more than for a peek, because it cannot hedge.
const SILENCE_FACTOR: u64 = 8;

/// The scan of one partition.
struct Part {
    peek: Peek,
    attempt: Option<Attempt>,
    has_page: bool,
    /// The sort key of its last row. No later row has a lower one.
    last_key: Key,
}

/// Reads the rows of some peeks at one timestamp, a page at a time.
pub struct PagedScan {
    client: Arc<ClientState>,
    timestamp: Timestamp,
    /// As in a [`PeekCall`](super::PeekCall).
    routing_timestamp: Timestamp,
    order: Vec<ColumnOrder>,
    unstarted_peeks: Vec<Peek>,
    group: Arc<Vec<Peek>>,
    /// The unfinished parts of `group`.
    parts: Vec<Part>,
    /// The rows that wait until every part has passed their sort key, and their size.
    unmerged_rows: BinaryHeap<Reverse<(Key, Row, Diff)>>,
    unmerged_bytes: usize,
    sent_rows: SentRows,
    /// The refusals, the backoff and the restarts since the scan last returned rows.
    refusals: BTreeMap<PartitionId, Vec<(NodeId, Refusal)>>,
    backoff: Backoff,
    restart_count: u32,
    memory: MemoryReservation,
}

fn measure_entry(entry @ (key, row, _): &(Key, Row, Diff)) -> usize {
    size_of_val(entry) + key.get_heap_size() + row.get_heap_size()
}

impl PagedScan {
    pub(super) fn new(
        client: Arc<ClientState>,
        timestamp: Timestamp,
        peeks: Vec<Peek>,
        order: Vec<ColumnOrder>,
    ) -> Self {
        metrics::counter!("tidemark_paged_scans_total").increment(1);
        Self {
            client,
            timestamp,
            routing_timestamp: timestamp,
            order,
            unstarted_peeks: peeks,
            group: Arc::default(),
            parts: Vec::new(),
            unmerged_rows: BinaryHeap::new(),
            unmerged_bytes: 0,
            sent_rows: SentRows::new(),
            refusals: BTreeMap::new(),
            backoff: RETRY_BACKOFF,
            restart_count: 0,
            memory: MemoryReservation::default(),
        }
    }

    /// Returns about `page_bytes` of further rows, or `None` at the end. With an order, they follow all earlier rows, and no
    /// later row ties with them. It is not cancel safe, and must not be called after an error.
    pub async fn receive_rows(&mut self, page_bytes: usize) -> SqlResult<Option<RowBatch>> {
        loop {
            let Some(index) = (0..self.parts.len()).min_by_key(|index| &self.parts[*index].last_key) else {
                if !self.sent_rows.has_repeated_all() {
                    return Err(SqlError::internal(format!("two scans at {} have different rows", self.timestamp)));
                } else if self.unstarted_peeks.is_empty() {
                    return Ok(None);
                }
                let peek_count = if self.order.is_empty() { 1 } else { self.unstarted_peeks.len() };
                (self.group, self.sent_rows) =
                    (Arc::new(self.unstarted_peeks.drain(..peek_count).collect()), SentRows::new());
                self.start_parts();
                continue;
            };
            let open_count = if self.order.is_empty() { 1 } else { self.parts.len() };
            let Some((page, is_last)) = self.receive_page(index, (page_bytes / open_count).max(1)).await? else {
                continue;
            };
            charge_rows(page.len());
            let mut rows = self.sent_rows.remove_repeated_rows(page);
            if !self.order.is_empty() {
                self.push_unmerged_rows(index, &std::mem::take(&mut rows))?;
            }
            if is_last {
                self.parts.remove(index);
            }
            let rows = if self.order.is_empty() { rows } else { self.take_merged_rows() };
            self.sent_rows.record_rows(&rows);
            let needed_bytes = page_bytes + self.unmerged_bytes;
            if !self.memory.try_grow_backlog(needed_bytes + self.sent_rows.get_byte_size()) {
                self.sent_rows.discard_digests();
            }
            self.memory.resize(needed_bytes + self.sent_rows.get_byte_size())?;
            if !rows.is_empty() {
                (self.refusals, self.backoff, self.restart_count) = (BTreeMap::new(), RETRY_BACKOFF, 0);
                return Ok(Some(rows));
            }
        }
    }

    fn start_parts(&mut self) {
        let split = SplitPeeks::split_call(&self.client.cluster.get_metadata(), self.routing_timestamp, &self.group);
        let peeks = split.map_or_else(|| self.group.to_vec(), |(_, peeks)| peeks);
        let create_part = |peek| Part { peek, attempt: None, has_page: false, last_key: Key::EMPTY };
        self.parts = peeks.into_iter().map(create_part).collect();
        (self.unmerged_rows, self.unmerged_bytes) = Default::default();
    }

    fn push_unmerged_rows(&mut self, index: usize, rows: &RowBatch) -> SqlResult<()> {
        let (part, mut packer) = (&mut self.parts[index], KeyPacker::new());
        for (row, count) in rows {
            self.order
                .iter()
                .for_each(|item| packer.push_ordered(row.get_datum(item.column), item.descending, item.nulls_first));
            let entry = (packer.finish(), row.to_row(), count);
            if std::mem::replace(&mut part.last_key, entry.0.clone()) > entry.0 {
                return Err(SqlError::internal("the rows of an ordered scan are not sorted"));
            }
            self.unmerged_bytes += measure_entry(&entry);
            self.unmerged_rows.push(Reverse(entry));
        }
        if self.unmerged_bytes > part.peek.max_bytes {
            let message = format!("the rows of one sort key exceed the memory limit of {} bytes", part.peek.max_bytes);
            return Err(
                SqlError::new(SqlState::OUT_OF_MEMORY, message).with_hint("Sort by further columns of the index.")
            );
        }
        Ok(())
    }

    fn take_merged_rows(&mut self) -> RowBatch {
        let (least_key, mut rows) = (self.parts.iter().map(|part| &part.last_key).min(), RowBatchBuilder::new());
        while self.unmerged_rows.peek().is_some_and(|Reverse((key, ..))| least_key.is_none_or(|least| key < least))
            && let Some(Reverse(entry)) = self.unmerged_rows.pop()
        {
            self.unmerged_bytes -= measure_entry(&entry);
            rows.push(&entry.1, entry.2);
        }
        rows.finish()
    }

    /// Returns the next page of the part at `index` and whether it is the last, or `None` if the caller must try again.
    async fn receive_page(&mut self, index: usize, page_bytes: usize) -> SqlResult<Option<(RowBatch, bool)>> {
        let partition = self.parts[index].peek.partition;
        if let Some(mut attempt) = self.parts[index].attempt.take().or_else(|| self.open_attempt(index, page_bytes)) {
            attempt.request_page(page_bytes);
            let can_leave = !self.parts[index].has_page || self.sent_rows.can_restart();
            let refusal = match self.wait_for_response(&mut attempt, can_leave).await {
                Some(PageResponse { outcome: Outcome::Rows(rows), is_last, .. }) => {
                    // The first page starts no read-ahead, because its cursor may never be fetched.
                    if std::mem::replace(&mut self.parts[index].has_page, true) && !is_last {
                        attempt.request_page(page_bytes);
                    }
                    self.parts[index].attempt = Some(attempt);
                    return Ok(Some((rows, is_last)));
                }
                Some(PageResponse { outcome: Outcome::Failed(error), .. }) => return Err(error),
                Some(PageResponse { outcome: Outcome::Refused(refusal), .. }) => refusal,
                _ => Refusal::Unavailable,
            };
            let refusals = self.refusals.entry(partition).or_default();
            refusals.retain(|(node, _)| *node != attempt.link.node);
            refusals.push((attempt.link.node, refusal));
        }
        self.prepare_retry(partition, self.parts[index].has_page)?;
        tokio::time::sleep(self.backoff.record_failure()).await;
        Ok(None)
    }

    /// Starts the part at `index` on the best replica. Those that have refused take turns.
    fn open_attempt(&self, index: usize, page_bytes: usize) -> Option<Attempt> {
        let (routing, links, peek) =
            (self.client.cluster.load_routing(), &self.client.page_links, &self.parts[index].peek);
        let find_refusal = |node| self.refusals.get(&peek.partition)?.iter().position(|(refuser, _)| *refuser == node);
        let replicas = links.rank_replicas(&routing, peek.partition, peek.get_earliest_time(self.timestamp));
        let live_replicas = replicas.filter(|(_, node)| !is_node_down(&routing.metadata, *node));
        let (_, node) = live_replicas.min_by_key(|(rank, node)| (find_refusal(*node), *rank))?;
        let link = links.get_link(&routing.metadata, node)?;
        Some(Attempt::open(link, self.client.allocate_request_id(), self.timestamp, peek.clone(), page_bytes))
    }

    /// Returns `None` if the connection fails, or if the worker is silent and either is down or `can_leave` is set.
    async fn wait_for_response(&self, attempt: &mut Attempt, can_leave: bool) -> Option<PageResponse> {
        let cluster = &self.client.cluster;
        loop {
            let timeout = Duration::from_millis(SILENCE_FACTOR * cluster.get_pace().get_stall_timeout_ms());
            let response_count = attempt.link.get_response_count();
            if let Ok(response) = tokio::time::timeout(timeout, attempt.receive_response()).await {
                return response;
            }
            if attempt.link.get_response_count() == response_count
                && (can_leave || is_node_down(&cluster.get_metadata(), attempt.link.node))
            {
                return None;
            }
        }
    }

    /// Follows a failed attempt on `partition`. It restarts the group unless that part alone can start again.
    fn prepare_retry(&mut self, partition: PartitionId, has_page: bool) -> SqlResult<()> {
        let (metadata, collection) = (self.client.cluster.get_metadata(), partition.collection);
        if metadata.catalog.get_item(collection).is_none() {
            return Err(build_dropped_error(&metadata.catalog, collection));
        }
        let mut is_replaced = metadata.is_retired(partition);
        match self.refusals.get(&partition).and_then(|refusals| find_final_refusal(&metadata, partition, refusals)) {
            Some(Refusal::Failed(error)) => return Err(error.clone()),
            Some(Refusal::Compacted { since }) => {
                let start = metadata.find_archived_successor(partition).and_then(|successor| successor.valid_from);
                let build_error = || build_compacted_error(&metadata.catalog, collection, self.timestamp, *since);
                self.routing_timestamp =
                    start.filter(|start| *start > self.routing_timestamp).ok_or_else(build_error)?;
                is_replaced = true;
            }
            _ => {}
        }
        if !has_page && !is_replaced {
            return Ok(());
        }
        self.restart_count += 1;
        if !self.sent_rows.can_restart() || self.restart_count > MAX_INTERRUPTION_COUNT {
            return Err(SqlError::new(
                SqlState::SERIALIZATION_FAILURE,
                "the scan of a streamed result was interrupted",
            )
            .with_detail("Its worker has failed or released it, and the scan cannot continue on another one.")
            .with_hint("Discard the rows so far, and run the statement again."));
        }
        metrics::counter!("tidemark_paged_scan_restarts_total").increment(1);
        self.sent_rows.restart_scan();
        self.start_parts();
        Ok(())
    }
}
