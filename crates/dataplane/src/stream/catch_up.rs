//! Reads the changelog for streams that are behind. Those of one partition share passes over it.
//!
//! A pass per stream would cost a thousand filtered views a thousand times the rate of changes, and they
//! would never catch up. Requests therefore wait in one queue per partition, which is served in rounds. A
//! round splits its requests into disjoint ranges of the changelog, and gives each request one message, so a
//! stream that is far behind delays the others by one range. A stream whose functions may be slow gets its
//! own pass.
//!
//! A message has whole timestamps, so a pass copies a large one for each of its streams. Such a timestamp gets a pass
//! of its own, which keeps only the copies that their filters make small, and measures the others. A stream with a large
//! copy joins a second pass once its consumer has admitted that size and it has a permit for it.

use std::cmp::Reverse;
use std::sync::Arc;

use parking_lot::Mutex;
use smallvec::SmallVec;
use tidemark_expr::Mfp;
use tidemark_protocol::replica::Refusal;
use tidemark_protocol::stream::StreamResponse;
use tidemark_repr::{Timestamp, UpdateBatch};
use tidemark_runtime::pool::{self, Priority};
use tidemark_store::Changes;
use tokio::sync::{SemaphorePermit, oneshot};

use super::server::StreamTask;
use super::transformation::{CHUNK_BYTES, Transformation};
use super::transformer::has_builtin;
use crate::history::count_batch_bytes;
use crate::host::{HostState, Replica};
use crate::peek::wait_with_reports;

/// The size of the changelog that one pass covers, unless a message is full earlier.
const PASS_BYTES: usize = 2 << 20;

/// A smaller timestamp costs a stream no more than its credit allows anyway.
pub(super) const LARGE_TIMESTAMP_BYTES: usize = 1 << 20;
/// The copies of large timestamps that may wait for one connection, unless a single one is larger.
pub(super) const COPY_BUDGET_BYTES: usize = 128 << 20;

/// The batches of a stream from its frontier to an upper, and that upper.
type Message = (SmallVec<[UpdateBatch; 1]>, Timestamp);
type CatchUpResult = Result<PassOutput, Refusal>;

enum PassOutput {
    Complete(Message),
    /// The size of a copy that exceeds [`LARGE_TIMESTAMP_BYTES`] and was not admitted.
    Measured(usize),
}

impl PassOutput {
    fn into_message(self) -> Message {
        let Self::Complete(message) = self else { panic!("a pass has discarded a copy without a limit") };
        message
    }
}

struct Request {
    /// It is below the partition's upper.
    frontier: Timestamp,
    mfp: Arc<Mfp>,
    /// Whether a large copy is only measured.
    is_limited: bool,
    reply: oneshot::Sender<CatchUpResult>,
}

/// The requests for the next round, at most one per stream. It is `None` while no task runs rounds.
#[derive(Default)]
pub(crate) struct CatchUpQueue(Mutex<Option<Vec<Request>>>);

impl CatchUpQueue {
    /// Returns whether the caller must start the task that runs rounds.
    fn push_request(&self, request: Request) -> bool {
        let mut requests = self.0.lock();
        let is_idle = requests.is_none();
        requests.get_or_insert_default().push(request);
        is_idle
    }

    /// After `None`, the calling task must end.
    fn take_requests(&self) -> Option<Vec<Request>> {
        let mut requests = self.0.lock();
        requests.take_if(|requests| requests.is_empty());
        requests.as_mut().map(std::mem::take)
    }
}

/// Ends `changes` before their first large timestamp, or after it if they start with it. In that case it returns its size.
fn truncate_at_large_timestamp(changes: &mut Changes) -> Option<usize> {
    let timestamps = changes.batches.chunk_by(|left, right| left.timestamp == right.timestamp);
    let mut sizes = timestamps.map(|batches| (batches[0].timestamp, count_batch_bytes(batches) as usize));
    let (timestamp, byte_count) = sizes.find(|(_, byte_count)| *byte_count > LARGE_TIMESTAMP_BYTES)?;
    let is_first = changes.batches[0].timestamp == timestamp;
    changes.upper = timestamp + Timestamp::from(is_first);
    changes.batches.retain(|batch| batch.timestamp < changes.upper);
    is_first.then_some(byte_count)
}

/// Returns the next message of the stream of `task`, whose `frontier` is a complete time, and a permit to hold until
/// it is sent.
pub(super) async fn read_changes(
    task: &StreamTask,
    frontier: Timestamp,
) -> Result<(Message, Option<SemaphorePermit<'_>>), Refusal> {
    let read_prefix = async || {
        let mut changes = task.host.read_changes(&task.replica, frontier - 1, CHUNK_BYTES).await?;
        Ok::<_, Refusal>((truncate_at_large_timestamp(&mut changes), changes))
    };
    let (stream, (large_bytes, changes)) = (&task.stream, read_prefix().await?);
    let Some(mut byte_count) = large_bytes else {
        return Ok((transform_changes(task, frontier, changes, false).await?.into_message(), None));
    };
    if changes.batches[0].timestamp > frontier {
        return Ok(((SmallVec::new(), changes.batches[0].timestamp), None));
    }
    // Changes from disk are a copy too.
    if stream.mfp.is_none() || frontier <= task.replica.store.get_since() {
        drop(changes);
    } else {
        let measure_copy = Box::pin(transform_changes(task, frontier, changes, true));
        match wait_with_reports(measure_copy, || send_heartbeat(task)).await? {
            PassOutput::Complete(message) => return Ok((message, None)),
            PassOutput::Measured(copy_bytes) => byte_count = copy_bytes,
        }
    }
    stream.sender.send(&StreamResponse::LargeTimestamp { id: stream.id, byte_count }).ok();
    stream.is_admitted.notified().await;
    let copy_timestamp = async {
        let permit = stream.copy_budget.acquire_many(byte_count.min(COPY_BUDGET_BYTES) as u32).await;
        let message = transform_changes(task, frontier, read_prefix().await?.1, false).await?.into_message();
        Ok((message, Some(permit.expect("the semaphore is never closed"))))
    };
    // The other streams of the connection may all wait too, and a client leaves a silent worker.
    wait_with_reports(Box::pin(copy_timestamp), || send_heartbeat(task)).await
}

/// Sends an empty message, which tells the client that this worker is alive.
fn send_heartbeat(task: &StreamTask) {
    drop(task.stream.sender.send(&StreamResponse::Advance { lower: 0, upper: 0, groups: SmallVec::new() }));
}

async fn transform_changes(
    task: &StreamTask,
    frontier: Timestamp,
    changes: Changes,
    is_limited: bool,
) -> CatchUpResult {
    let Some(mfp) = task.stream.mfp.clone().filter(|_| !changes.batches.is_empty()) else {
        return Ok(PassOutput::Complete((changes.batches.into(), changes.upper)));
    };
    let (reply, result) = oneshot::channel();
    let request = Request { frontier, mfp, is_limited, reply };
    // Changes from disk are not read a second time, and do not delay the streams that read from memory.
    if has_builtin(&request.mfp) || frontier <= task.replica.store.get_since() {
        // A client that left a silent worker would start this pass again on each replica, and none would complete it.
        wait_with_reports(Box::pin(run_pass(changes, &mut vec![request])), || send_heartbeat(task)).await;
    } else if task.replica.catch_up_queue.push_request(request) {
        tidemark_runtime::spawn(run_rounds(task.host.clone(), task.replica.clone()));
    }
    result.await.unwrap_or(Err(Refusal::Unavailable))
}

async fn run_rounds(host: Arc<HostState>, replica: Arc<Replica>) {
    while let Some(mut requests) = replica.catch_up_queue.take_requests() {
        requests.sort_unstable_by_key(|request| Reverse(request.frontier));
        while let Some(oldest) = requests.last() {
            match host.read_changes(&replica, oldest.frontier - 1, PASS_BYTES).await {
                Ok(changes) => run_pass(changes, &mut requests).await,
                Err(refusal) => drop(requests.pop().map(|oldest| oldest.reply.send(Err(refusal)))),
            }
        }
        // The streams that were answered last can join the next round.
        tokio::task::yield_now().await;
    }
}

/// Answers and removes those of `requests` that the pass over `changes` reaches. They are ordered by
/// descending frontier. The last one is at the start of `changes`, and is always answered.
async fn run_pass(mut changes: Changes, requests: &mut Vec<Request>) {
    truncate_at_large_timestamp(&mut changes);
    let first_index = requests.partition_point(|request| request.frontier >= changes.upper);
    let mut pass = Box::new(Pass {
        transformation: Transformation::new(requests[first_index..].iter().map(|request| Some(&*request.mfp))),
        inputs: changes.batches.into_iter(),
        last_input_timestamp: None,
        max_step_bytes: None,
    });
    for (index, _) in requests[first_index..].iter().enumerate().filter(|(_, request)| request.is_limited) {
        pass.transformation.limit_outputs(index, LARGE_TIMESTAMP_BYTES);
        pass.max_step_bytes = Some(CHUNK_BYTES);
    }
    while !pass.is_complete() {
        pass = pool::run_slice(Priority::Background, pass, |pass| pass.run_step()).await;
    }
    let upper = pass.inputs.as_slice().first().map_or(changes.upper, |input| input.timestamp);
    // A refusal ends the pass after the timestamp that caused it, so every request that is answered needs that time.
    let end = pass.last_input_timestamp.filter(|_| !pass.transformation.has_room()).map_or(upper, |time| time + 1);
    while let Some(request) = requests.pop_if(|request| request.frontier < end) {
        let index = requests.len() - first_index;
        let discarded_bytes = pass.transformation.find_discarded_bytes(index);
        let result = pass.transformation.take_outputs(index).map(|mut batches| {
            batches.retain(|batch| batch.timestamp >= request.frontier);
            discarded_bytes.map_or(PassOutput::Complete((batches, upper)), PassOutput::Measured)
        });
        request.reply.send(result).ok();
    }
}

/// Transforms a part of the changelog.
struct Pass {
    inputs: std::vec::IntoIter<UpdateBatch>,
    transformation: Transformation,
    last_input_timestamp: Option<Timestamp>,
    /// A step builds the outputs of all streams before it discards any, so a pass with limits takes a batch in parts.
    max_step_bytes: Option<usize>,
}

impl Pass {
    /// A full message ends the pass early, at the next timestamp.
    fn is_complete(&self) -> bool {
        let Some(next_input) = self.inputs.as_slice().first() else { return true };
        self.last_input_timestamp != Some(next_input.timestamp) && !self.transformation.has_room()
    }

    /// Transforms one batch, and returns whether the pass continues.
    fn run_step(&mut self) -> bool {
        let next_part =
            self.inputs.as_mut_slice().first_mut().zip(self.max_step_bytes).and_then(|(input, max_bytes)| {
                let is_large = input.rows.get_byte_size() > max_bytes;
                is_large.then(|| UpdateBatch::new(input.timestamp, input.rows.split_prefix(max_bytes)))
            });
        if let Some(input) = next_part.or_else(|| self.inputs.next()) {
            self.last_input_timestamp = Some(input.timestamp);
            self.transformation.push_input(&input);
        }
        !self.is_complete()
    }
}
