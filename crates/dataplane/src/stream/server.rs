//! The worker's side of update streams.
//!
//! Each stream has a task that waits for its [snapshot](super::snapshot) and [catches up](super::catch_up).
//! Once the stream is up to date the task hands it to the [fan-out](super::fanout) and sleeps, until the stream
//! runs out of credit. Exactly one of them sends at any time, and the frontier is handed over with the stream.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering};
use std::time::Duration;

use smallvec::{SmallVec, smallvec};
use tidemark_protocol::replica::Refusal;
use tidemark_protocol::stream::{StreamGroup, StreamRequest, StreamResponse, StreamStart, measure_credit_bytes};
use tidemark_repr::hash::HashMap;
use tidemark_repr::{PartitionId, Timestamp, UpdateBatch};
use tidemark_runtime::Connection;
use tokio::sync::{Notify, Semaphore};
use tokio::task::AbortHandle;
use tokio::time::Instant;

use super::catch_up::{COPY_BUDGET_BYTES, read_changes};
use super::fanout::{LiveStream, OpenStream};
use super::snapshot::{SnapshotContents, SnapshotQueue};
use super::transformation::{CHUNK_BYTES, check_message_size};
use crate::host::{HostState, Replica, StreamHold};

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
    let (sender, copy_budget) = (Arc::new(sender), Arc::new(Semaphore::new(COPY_BUDGET_BYTES)));
    let (mut streams, snapshots) = (HashMap::default(), SnapshotQueue::default());
    while let Ok(request) = receiver.receive().await {
        match request {
            StreamRequest::Open { id, source, start, credit_bytes, max_message_bytes } => {
                let stream = Arc::new(OpenStream {
                    id,
                    mfp: source.mfp,
                    sender: sender.clone(),
                    copy_budget: copy_budget.clone(),
                    max_message_bytes,
                    credit_bytes: AtomicI64::new(credit_bytes),
                    has_credit: Notify::new(),
                    is_admitted: Notify::new(),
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
            StreamRequest::Admit { id } => {
                if let Some(StreamGuard { stream, .. }) = streams.get(&id) {
                    stream.is_admitted.notify_one();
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
    let mut task =
        StreamTask { host, stream: stream.clone(), hold: replica.create_stream_hold(start.get_since()), replica };
    // Fails at once if the changes after the start are gone, unless a view may need only the snapshot for a transaction.
    if !matches!(start, StreamStart::Snapshot { as_of } if task.host.cluster.compaction.borrow().has_transaction_at(as_of))
    {
        task.host.read_changes(&task.replica, start.get_since(), 0).await?;
    }
    task = match start {
        StreamStart::Snapshot { as_of } => {
            snapshots.send_snapshot(task, as_of, SnapshotContents::RowsAndErrors).await?
        }
        StreamStart::Errors { as_of } => snapshots.send_snapshot(task, as_of, SnapshotContents::Errors).await?,
        StreamStart::After { .. } => task,
    };
    let mut frontier = start.get_since().saturating_add(1);
    let mut evicted_until = Instant::now();
    loop {
        task.hold.renew(frontier - 1);
        task.wait_for_credit().await;
        if frontier == task.replica.store.get_upper() && Instant::now() >= evicted_until {
            let (live, returned_frontier) = LiveStream::new(stream.clone(), frontier);
            // The fan-out needs no hold.
            task.hold.renew(Timestamp::MAX);
            task.replica.attach_stream(live, frontier);
            frontier = returned_frontier.await.map_err(|_| Refusal::Unavailable)?;
            if stream.is_evicted.swap(false, Ordering::Relaxed) {
                evicted_until = Instant::now() + EVICTION_DURATION;
            }
            task.hold.renew(frontier - 1);
            task.wait_for_credit().await;
        }
        task.replica.wait_until_complete(frontier).await?;
        frontier = task.send_changes(frontier).await?;
    }
}

pub(super) struct StreamTask {
    pub host: Arc<HostState>,
    pub stream: Arc<OpenStream>,
    pub replica: Arc<Replica>,
    pub hold: StreamHold,
}

impl StreamTask {
    pub async fn wait_for_credit(&self) {
        while self.stream.credit_bytes.load(Ordering::Acquire) <= 0 {
            self.stream.has_credit.notified().await;
        }
        self.stream.sender.wait_for_capacity(CHUNK_BYTES).await;
    }

    /// Waits for the connection first, so that bulk data delays other streams by one message at most.
    pub async fn send_message(&self, message: StreamResponse, byte_count: i64) -> Result<(), Refusal> {
        check_message_size(byte_count as usize, self.stream.max_message_bytes)?;
        self.stream.sender.wait_for_capacity(CHUNK_BYTES).await;
        self.stream.consume_credit(byte_count);
        self.stream.sender.send(&message).map_err(|_| Refusal::Unavailable)
    }

    pub async fn send_advance(
        &self,
        batches: SmallVec<[UpdateBatch; 1]>,
        lower: Timestamp,
        upper: Timestamp,
    ) -> Result<(), Refusal> {
        let byte_count = measure_credit_bytes(&batches);
        let groups = smallvec![StreamGroup { ids: smallvec![self.stream.id], batches }];
        self.send_message(StreamResponse::Advance { lower, upper, groups }, byte_count).await
    }

    /// Sends one message of the changes from `frontier` onwards, and returns the new frontier.
    async fn send_changes(&self, frontier: Timestamp) -> Result<Timestamp, Refusal> {
        let ((batches, upper), _permit) = read_changes(self, frontier).await?;
        self.send_advance(batches, frontier, upper).await.map(|()| upper)
    }
}
