//! The worker's side of update streams.
//!
//! Each stream has a task that waits for its [snapshot](super::snapshot) and [catches up](super::catch_up).
//! Once the stream is up to date the task hands it to the [fan-out](super::fanout) and sleeps, until the stream
//! runs out of credit. Exactly one of them sends at any time, the owner of the stream's [cursor](super::cursor).

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering};
use std::time::Duration;

use smallvec::SmallVec;
use tidemark_protocol::replica::Refusal;
use tidemark_protocol::stream::{StreamRequest, StreamResponse, StreamStart};
use tidemark_repr::hash::HashMap;
use tidemark_repr::{PartitionId, Timestamp};
use tidemark_runtime::pool::Priority;
use tidemark_runtime::{Connection, Sender};
use tokio::sync::{Notify, Semaphore};
use tokio::task::AbortHandle;
use tokio::time::Instant;

use super::catch_up::{get_copy_budget_bytes, send_changes};
use super::cursor::{OpenStream, Progress, StreamCursor};
use super::snapshot::{SnapshotContents, SnapshotQueue};
use super::transformation::check_message_size;
use crate::history::ChangePrefix;
use crate::host::{HostState, Replica, StreamHold};
use crate::peek::wait_with_reports;

/// How long a stream that the fan-out has evicted is served by its task.
const EVICTION_DURATION: Duration = Duration::from_secs(10);

/// Ends a stream when it is dropped.
struct StreamGuard {
    stream: Arc<OpenStream>,
    task: AbortHandle,
}

impl Drop for StreamGuard {
    fn drop(&mut self) {
        self.stream.is_closed.store(true, Ordering::Relaxed);
        self.task.abort();
    }
}

pub(crate) async fn serve_connection(
    host: Arc<HostState>,
    (sender, mut receiver): Connection<StreamResponse, StreamRequest>,
) {
    let (sender, copy_budget) = (Arc::new(sender), Arc::new(Semaphore::new(get_copy_budget_bytes())));
    let (mut streams, snapshots) = (HashMap::default(), SnapshotQueue::default());
    while let Ok(request) = receiver.receive().await {
        match request {
            StreamRequest::Open {
                id,
                source,
                start,
                credit_bytes,
                max_message_bytes,
                is_serving,
                accepts_earlier_results,
            } => {
                let stream = Arc::new(OpenStream {
                    id,
                    mfp: source.mfp,
                    sender: sender.clone(),
                    copy_budget: copy_budget.clone(),
                    max_message_bytes,
                    accepts_earlier_results,
                    credit_bytes: AtomicI64::new(credit_bytes),
                    has_credit: Notify::new(),
                    is_serving: AtomicBool::new(is_serving),
                    is_closed: AtomicBool::new(false),
                    is_evicted: AtomicBool::new(false),
                });
                let (host, task_stream, snapshots) = (host.clone(), stream.clone(), snapshots.clone());
                let task = tidemark_runtime::spawn(async move {
                    let Err(refusal) = serve_stream(host, &snapshots, &task_stream, source.partition, start).await;
                    task_stream.sender.send(&StreamResponse::Refused { id, refusal }).ok();
                });
                streams.insert(id, StreamGuard { stream, task: task.abort_handle() });
            }
            StreamRequest::AllowDelay { delay } => {
                if sender.replace_write_delay(delay).is_zero() {
                    host.delayed_connections.lock().push(Arc::downgrade(&sender));
                }
            }
            StreamRequest::Grant { id, credit_bytes } => {
                if let Some(StreamGuard { stream, .. }) = streams.get(&id) {
                    stream.credit_bytes.fetch_add(credit_bytes, Ordering::AcqRel);
                    stream.has_credit.notify_one();
                }
            }
            StreamRequest::Promote { id } => {
                if let Some(StreamGuard { stream, .. }) = streams.get(&id) {
                    stream.is_serving.store(true, Ordering::Relaxed);
                }
            }
            StreamRequest::Close { id } => {
                streams.remove(&id);
                sender.send(&StreamResponse::Refused { id, refusal: Refusal::Unavailable }).ok();
            }
        }
    }
}

async fn serve_stream(
    host: Arc<HostState>,
    snapshots: &SnapshotQueue,
    stream: &Arc<OpenStream>,
    partition: PartitionId,
    start: StreamStart,
) -> Result<Infallible, Refusal> {
    let replica = host.wait_for_replica(partition).await?;
    let _closed_mark = scopeguard::guard(replica.clone(), |replica| replica.mark_stream_closed());
    let mut task =
        StreamTask { host, stream: stream.clone(), hold: replica.create_stream_hold(start.get_since()), replica };
    // Fails at once if the changes after the start are gone, unless a view may need only the snapshot for a transaction.
    if !matches!(start, StreamStart::Snapshot { as_of } if task.host.cluster.compaction.borrow().has_transaction_at(as_of))
    {
        task.read_changes(start.get_since(), 0).await?;
    }
    task = match start {
        StreamStart::Snapshot { as_of } => {
            snapshots.send_snapshot(task, as_of, SnapshotContents::RowsAndErrors).await?
        }
        StreamStart::Errors { as_of } => snapshots.send_snapshot(task, as_of, SnapshotContents::Errors).await?,
        StreamStart::After { .. } => task,
    };
    let mut progress = Progress::new(start.get_since().saturating_add(1));
    let mut evicted_until = Instant::now();
    // A stream that the fan-out has returned gets a pass first, which also fails it if its replica is gone.
    let mut was_attached = false;
    loop {
        let frontier = progress.position.timestamp;
        task.hold.renew(frontier - 1);
        task.wait_for_credit().await;
        let (cursor, returned_progress) = StreamCursor::new(stream.clone(), task.hold.clone(), progress);
        was_attached = !was_attached && frontier == task.replica.store.get_upper() && Instant::now() >= evicted_until;
        if was_attached {
            // The fan-out needs no hold.
            task.hold.renew(Timestamp::MAX);
            task.replica.attach_stream(cursor);
        } else {
            task.replica.wait_until_complete(frontier).await?;
            send_changes(&task, cursor).await?;
        }
        progress = returned_progress.await?;
        if stream.is_evicted.swap(false, Ordering::Relaxed) {
            evicted_until = Instant::now() + EVICTION_DURATION;
        }
    }
}

/// Sends an empty message, which tells the client that this worker is alive.
pub(super) fn send_heartbeat(sender: &Sender<StreamResponse>) {
    sender.send(&StreamResponse::Advance { lower: 0, upper: 0, groups: SmallVec::new() }).ok();
}

pub(super) struct StreamTask {
    pub host: Arc<HostState>,
    pub stream: Arc<OpenStream>,
    pub replica: Arc<Replica>,
    pub hold: StreamHold,
}

impl StreamTask {
    /// Like [`HostState::read_changes`]. That can compare a whole archive with the replica, and a client leaves a silent worker.
    pub async fn read_changes(&self, after: Timestamp, limit_bytes: usize) -> Result<ChangePrefix, Refusal> {
        let read = self.host.read_changes(&self.replica, after, limit_bytes, self.stream.accepts_earlier_results);
        wait_with_reports(Box::pin(read), || send_heartbeat(&self.stream.sender)).await
    }

    pub async fn wait_for_credit(&self) {
        while self.stream.credit_bytes.load(Ordering::Acquire) <= 0 {
            self.stream.has_credit.notified().await;
        }
    }

    /// Sends a `message` of the snapshot, which consumes `byte_count` of credit.
    pub async fn send_snapshot_message(&self, message: StreamResponse, byte_count: i64) -> Result<(), Refusal> {
        check_message_size(byte_count as usize, self.stream.max_message_bytes)?;
        self.stream.consume_credit(byte_count);
        self.stream.sender.send_in_turn(Priority::Background, &message).await.map_err(|_| Refusal::Unavailable)
    }
}
