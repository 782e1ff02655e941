//! Serves the streams that are behind. Those of one partition and class share [passes](super::pass) over its changelog.
//!
//! A pass per stream would cost a thousand filtered views a thousand times the rate of changes, and they
//! would never catch up. Their cursors therefore wait in a queue, which is served in rounds. A round splits its cursors
//! into disjoint ranges of the changelog, and gives each range one pass, so a stream that is far behind delays the others
//! by one pass. A cursor returns to the queue until it is current or lacks credit.
//!
//! While a round takes longer than a tick, no pass ends at the upper. So the streams that lack only the changes of the last
//! round get a final pass during which the upper stands still, and then [join the fan-out](join_fanout).
//!
//! A stream whose functions may be slow gets its own passes, and so does one that reads from disk.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use smallvec::{SmallVec, smallvec};
use tidemark_protocol::replica::Refusal;
use tidemark_protocol::stream::{StreamGroup, StreamResponse, measure_chunk_credit_bytes};
use tidemark_repr::Timestamp;
use tidemark_repr::memory::MemoryPart;
use tidemark_repr::work::run_without_waiting;
use tidemark_runtime::Sender;
use tidemark_runtime::pool::{self, Priority};
use tidemark_store::Changes;
use tokio::time::Instant;

use super::cursor::StreamCursor;
use super::parts::Position;
use super::pass::{Delivery, Pass};
use super::server::{StreamTask, send_heartbeat};
use super::transformer::has_builtin;
use crate::history::{CHUNK_BYTES, ChangePrefix, LargeTimestamp, count_batch_bytes};
use crate::host::Replica;
use crate::peek::wait_with_reports;

/// The size of the changelog that one pass covers, in chunks, unless a message is full earlier.
const PASS_CHUNK_COUNT: usize = 8;
/// A timestamp of fewer chunks costs a stream no more than its credit allows anyway.
pub(super) const WINDOW_CHUNK_COUNT: usize = 4;
/// The copies of large timestamps that may wait for one connection, unless a single one is larger.
pub(super) fn get_copy_budget_bytes() -> usize {
    MemoryPart::SendQueue.bound_bytes(128 << 20)
}

/// How long a round waits for its connections, so that their streams keep sharing passes. A slower one joins a later round.
const DELIVERY_TIMEOUT: Duration = Duration::from_millis(2);
/// The least time before and between the passes that stop the partition's writer.
const JOIN_INTERVAL: Duration = Duration::from_millis(100);

/// The cursors for the next round of each [`Priority`]. A list is `None` while no task runs its rounds.
#[derive(Default)]
pub(crate) struct CatchUpQueue([Mutex<Option<Vec<StreamCursor>>>; Priority::ALL.len()]);

/// The rounds of one partition and class.
#[derive(Clone)]
struct Rounds {
    replica: Arc<Replica>,
    priority: Priority,
    chunk_bytes: usize,
}

impl Rounds {
    fn get_queue(&self) -> &Mutex<Option<Vec<StreamCursor>>> {
        &self.replica.catch_up_queue.0[self.priority as usize]
    }

    fn submit_cursors(&self, cursors: Vec<StreamCursor>) {
        let mut queue = self.get_queue().lock();
        if let Some(queued) = &mut *queue {
            queued.extend(cursors);
        } else if !cursors.is_empty() {
            *queue = Some(cursors);
            tidemark_runtime::spawn(self.clone().run_rounds());
        }
    }

    /// After `None`, the calling task must end.
    fn take_cursors(&self) -> Option<Vec<StreamCursor>> {
        let mut queue = self.get_queue().lock();
        queue.take_if(|cursors| cursors.is_empty());
        queue.as_mut().map(std::mem::take)
    }

    async fn run_rounds(self) {
        let mut next_join_at = Instant::now() + JOIN_INTERVAL;
        while let Some(mut cursors) = self.take_cursors() {
            let senders = list_senders(&cursors);
            let run_round = async {
                if Instant::now() >= next_join_at && cursors.iter().any(|cursor| cursor.is_nearly_current) {
                    let joining = cursors.extract_if(.., |cursor| cursor.is_nearly_current).collect();
                    let (replica, chunk_bytes) = (self.replica.clone(), self.chunk_bytes);
                    let join = move || join_fanout(&replica, joining, chunk_bytes);
                    cursors.extend(pool::run_job(Priority::Foreground, join).await);
                    next_join_at = Instant::now() + JOIN_INTERVAL;
                }
                self.run_round(cursors).await;
            };
            // A client leaves a silent worker.
            wait_with_reports(Box::pin(run_round), || senders.iter().for_each(|sender| send_heartbeat(sender))).await;
        }
    }

    async fn run_round(&self, mut cursors: Vec<StreamCursor>) {
        let mut transfers = Vec::new();
        cursors.sort_by_key(|cursor| Reverse(cursor.progress.position));
        while let Some(frontier) = cursors.last().map(StreamCursor::get_frontier) {
            let upper = self.replica.store.get_upper();
            let Ok(changes) = self.replica.store.get_changes(frontier - 1, PASS_CHUNK_COUNT * self.chunk_bytes) else {
                // Its task reads from disk instead.
                cursors.pop();
                continue;
            };
            let members = cursors.split_off(cursors.partition_point(|cursor| cursor.get_frontier() >= changes.upper));
            let (deliveries, unreached) = run_pass(Pass::new(changes, members, self.chunk_bytes), self.priority).await;
            // Those ahead in the same timestamp wait, or each position in it would need its own passes until its end.
            let end = deliveries.first().map(|delivery| delivery.cursors[0].progress.position);
            let partial_timestamp = end.filter(|end| end.is_inside_timestamp()).map(|end| end.timestamp);
            let (deferred, mut unreached): (Vec<_>, Vec<_>) =
                unreached.into_iter().partition(|cursor| Some(cursor.get_frontier()) == partial_timestamp);
            list_senders(&deferred).iter().for_each(|sender| send_heartbeat(sender));
            self.submit_cursors(deferred);
            unreached.sort_by_key(|cursor| Reverse(cursor.progress.position));
            cursors.append(&mut unreached);
            let start_transfer = |delivery| tidemark_runtime::spawn(self.clone().transfer_delivery(delivery, upper));
            transfers.extend(deliveries.into_iter().map(start_transfer));
        }
        tokio::time::timeout(DELIVERY_TIMEOUT, join_all(transfers)).await.ok();
    }

    /// Sends `delivery` of a pass that began at `pass_upper`, and queues the cursors that continue.
    async fn transfer_delivery(self, delivery: Delivery, pass_upper: Timestamp) {
        let mut cursors = send_delivery(delivery, self.priority).await;
        let upper = self.replica.store.get_upper();
        cursors.retain_mut(|cursor| {
            cursor.is_nearly_current = cursor.get_frontier() >= pass_upper;
            cursor.get_frontier() < upper && can_send(cursor) && cursor.stream.get_priority() == self.priority
        });
        self.submit_cursors(cursors);
    }
}

fn can_send(cursor: &StreamCursor) -> bool {
    !cursor.is_out_of_credit && !cursor.is_closed()
}

/// Returns each connection of `cursors` once.
fn list_senders(cursors: &[StreamCursor]) -> Vec<Arc<Sender<StreamResponse>>> {
    let senders = BTreeMap::from_iter(cursors.iter().map(|cursor| (cursor.connection_key, &cursor.stream.sender)));
    senders.into_values().cloned().collect()
}

async fn run_pass(pass: Pass, priority: Priority) -> (Vec<Delivery>, Vec<StreamCursor>) {
    let mut pass = Box::new(pass);
    while pass.needs_evaluation() {
        pass = pool::run_slice(priority, pass, |pass| pass.run_step()).await;
    }
    pass.build_deliveries()
}

/// Returns the cursors once their messages are queued. A failure has closed the connection, and so ends their streams.
async fn send_delivery(Delivery { messages, cursors, .. }: Delivery, priority: Priority) -> Vec<StreamCursor> {
    let sender = &cursors[0].stream.sender;
    if messages.is_empty() {
        send_heartbeat(sender);
    }
    for message in messages {
        sender.send_in_turn(priority, &message).await.ok();
    }
    cursors.iter().for_each(|cursor| cursor.hold.renew(cursor.get_frontier() - 1));
    cursors
}

/// Gives `cursors` one pass under the lock of the fan-out, which takes those that reach the upper. Returns all of them
/// instead if the fan-out accepts no new [`Mfp`](tidemark_expr::Mfp) at present.
fn join_fanout(replica: &Replica, cursors: Vec<StreamCursor>, chunk_bytes: usize) -> Vec<StreamCursor> {
    let Some(mut fanout) = replica.lock_fanout().filter(|fanout| fanout.is_compilation_due()) else { return cursors };
    let frontier = cursors.iter().map(StreamCursor::get_frontier).min().expect("a stream joins");
    let Ok(changes) = replica.store.get_changes(frontier - 1, PASS_CHUNK_COUNT * chunk_bytes) else { return cursors };
    let (deliveries, _) = run_without_waiting(|| Pass::new(changes, cursors, chunk_bytes).build_deliveries());
    let (upper, mut current) = (replica.store.get_upper(), Vec::new());
    for Delivery { messages, cursors, .. } in deliveries {
        messages.iter().for_each(|message| drop(cursors[0].stream.sender.send(message)));
        current.extend(cursors.into_iter().filter(|cursor| cursor.get_frontier() == upper && can_send(cursor)));
    }
    metrics::counter!("tidemark_stream_late_joins_total").increment(current.len() as u64);
    // The fan-out needs no hold.
    current.iter().for_each(|cursor| cursor.hold.renew(Timestamp::MAX));
    fanout.add_streams(current);
    Vec::new()
}

/// Sends further changes on the stream of `task`, whose frontier must be a complete time. That can continue after the
/// return, until `cursor` is dropped.
pub(super) async fn send_changes(task: &StreamTask, cursor: StreamCursor) -> Result<(), Refusal> {
    let (store, frontier) = (&task.replica.store, cursor.get_frontier());
    let (priority, chunk_bytes) = (task.stream.get_priority(), task.host.config.stream_chunk_bytes);
    if frontier <= store.get_since().max(store.get_as_of()) {
        return Box::pin(send_history(task, cursor)).await;
    }
    if store.get_written_timestamp() >= frontier && !task.stream.mfp.as_deref().is_some_and(has_builtin) {
        Rounds { replica: task.replica.clone(), priority, chunk_bytes }.submit_cursors(vec![cursor]);
    } else if let Ok(changes) = store.get_changes(frontier - 1, chunk_bytes) {
        send_own_pass(task, changes, cursor).await;
    }
    Ok(())
}

/// Returns the cursor, unless the pass has refused its stream.
async fn send_own_pass(task: &StreamTask, changes: Changes, cursor: StreamCursor) -> Option<StreamCursor> {
    send_pass(task, Pass::new(changes, vec![cursor], task.host.config.stream_chunk_bytes)).await
}

/// Like [`send_own_pass`], for a `pass` that has only the cursor of `task`.
async fn send_pass(task: &StreamTask, pass: Pass) -> Option<StreamCursor> {
    let priority = task.stream.get_priority();
    let pass = run_pass(pass, priority);
    // A client that left a silent worker would start this pass again on each replica, and none would complete it.
    let (mut deliveries, _) = wait_with_reports(Box::pin(pass), || send_heartbeat(&task.stream.sender)).await;
    send_delivery(deliveries.pop()?, priority).await.pop()
}

/// Sends whole timestamps of spilled, archived or restored history. Two reads of those can return different batches, so a
/// timestamp is sent from one copy, which is kept only once the consumer has the memory for it.
async fn send_history(task: &StreamTask, mut cursor: StreamCursor) -> Result<(), Refusal> {
    if cursor.progress.position.is_inside_timestamp() {
        // The timestamp has left memory. The client discards its chunks, and opens the stream again.
        return Err(Refusal::Unavailable);
    }
    let (stream, frontier, chunk_bytes) = (&task.stream, cursor.get_frontier(), task.host.config.stream_chunk_bytes);
    let read_prefix = async || {
        let mut prefix = task.read_changes(frontier - 1, chunk_bytes).await?;
        let large_bytes = match &mut prefix {
            ChangePrefix::Whole(changes) => {
                truncate_at_large_timestamp(changes, frontier, WINDOW_CHUNK_COUNT * chunk_bytes)
            }
            ChangePrefix::Large(timestamp) => Some(timestamp.remaining_bytes),
        };
        Ok::<_, Refusal>((prefix, large_bytes))
    };
    let (prefix, permit) = match read_prefix().await? {
        (prefix, None) => (prefix, None),
        (prefix, Some(remaining_bytes)) => {
            drop(prefix);
            let group = StreamGroup { ids: smallvec![stream.id], batches: SmallVec::new() };
            stream.consume_credit(measure_chunk_credit_bytes(&group.batches));
            stream.sender.send(&StreamResponse::Chunk { group, remaining_bytes }).ok();
            task.wait_for_credit().await;
            let copy_timestamp = async {
                let permit = stream.copy_budget.acquire_many(remaining_bytes.min(get_copy_budget_bytes()) as u32).await;
                Ok::<_, Refusal>((read_prefix().await?.0, permit.ok()))
            };
            wait_with_reports(Box::pin(copy_timestamp), || send_heartbeat(&stream.sender)).await?
        }
    };
    let changes = match prefix {
        ChangePrefix::Whole(changes) => changes,
        ChangePrefix::Large(timestamp) => {
            drop(permit);
            return send_large_timestamp(task, timestamp, cursor).await;
        }
    };
    loop {
        let batches = changes.batches.iter().filter(|batch| batch.timestamp >= cursor.get_frontier());
        let changes = Changes { batches: batches.cloned().collect(), upper: changes.upper };
        match send_own_pass(task, changes, cursor).await {
            Some(returned) if returned.progress.position.is_inside_timestamp() => cursor = returned,
            _ => return Ok(()),
        }
    }
}

/// Sends the timestamp at the frontier of `cursor` from one reader, so that only one chunk of it is in memory.
async fn send_large_timestamp(
    task: &StreamTask,
    mut timestamp: LargeTimestamp,
    mut cursor: StreamCursor,
) -> Result<(), Refusal> {
    let (stream, frontier, mut sent_bytes) = (&task.stream, cursor.get_frontier(), 0);
    while cursor.get_frontier() == frontier {
        let read_chunk = async {
            let permit = stream.copy_budget.acquire_many(CHUNK_BYTES.min(get_copy_budget_bytes()) as u32).await;
            (timestamp.read_chunk().await, permit)
        };
        let (chunk, _permit) = wait_with_reports(Box::pin(read_chunk), || send_heartbeat(&stream.sender)).await;
        // After a refusal the client discards its chunks, and opens the stream again.
        let Changes { batches, upper } = chunk.map_err(|_| Refusal::Unavailable)?;
        // The positions start again in each chunk. The next pass follows at once, so the cursor never leaves with this one.
        cursor.progress.position = Position::new(frontier);
        loop {
            let pass = Pass::new(
                Changes { batches: batches.clone(), upper },
                vec![cursor],
                task.host.config.stream_chunk_bytes,
            );
            let pass = pass.with_surrounding_bytes(sent_bytes, timestamp.remaining_bytes);
            let Some(returned) = send_pass(task, pass).await else { return Ok(()) };
            cursor = returned;
            if cursor.get_frontier() > frontier
                || (upper == frontier && cursor.progress.position.has_passed(batches.len()))
            {
                break;
            }
        }
        sent_bytes += count_batch_bytes(&batches) as usize;
        drop((batches, _permit));
        if upper == frontier {
            task.wait_for_credit().await;
        }
    }
    Ok(())
}

/// Ends `changes` before their first timestamp above `max_bytes`, or after it if it is `frontier`. In that case it returns
/// the size of that timestamp.
fn truncate_at_large_timestamp(changes: &mut Changes, frontier: Timestamp, max_bytes: usize) -> Option<usize> {
    let timestamps = changes.batches.chunk_by(|left, right| left.timestamp == right.timestamp);
    let mut sizes = timestamps.map(|batches| (batches[0].timestamp, count_batch_bytes(batches) as usize));
    let (timestamp, byte_count) = sizes.find(|(_, byte_count)| *byte_count > max_bytes)?;
    changes.upper = timestamp.max(frontier + 1);
    changes.batches.retain(|batch| batch.timestamp < changes.upper);
    (timestamp == frontier).then_some(byte_count)
}
