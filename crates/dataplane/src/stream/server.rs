//! The worker's side of update streams.
//!
//! Each stream has a task that sends its snapshot and catches up from the changelog. Once the stream is
//! up to date the task hands it to the [fan-out](super::fanout) and sleeps, until the stream runs out of
//! credit. Exactly one of the two sends at any time, and the frontier is handed over with the stream.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering};
use std::time::Duration;

use hashbrown::HashMap;
use smallvec::{SmallVec, smallvec};
use tidemark_repr::{Diff, PartitionId, RowBatchBuilder, SqlError, Timestamp, UpdateBatch};
use tidemark_rpc::Connection;
use tidemark_store::{Scan, Selection};
use tokio::sync::Notify;
use tokio::task::AbortHandle;

use super::fanout::{LiveStream, OpenStream};
use super::transformer::BatchTransformer;
use super::{StreamGroup, StreamRequest, StreamResponse, StreamStart, measure_credit_bytes};
use crate::host::{HostState, Refusal, Replica, StreamHold, Urgency};

/// The target size of a snapshot chunk, and of the changelog that one catch-up message covers.
const CHUNK_BYTES: usize = 256 << 10;
/// Less input than this is transformed on the network thread.
const INLINE_BYTES: usize = 32 << 10;

/// The views of a worker finish a cut at different times; this delay gathers their messages.
const SUBSCRIBER_WRITE_DELAY: Duration = Duration::from_millis(4);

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
    let sender = Arc::new(sender);
    let mut streams = HashMap::new();
    while let Ok(request) = receiver.receive().await {
        match request {
            StreamRequest::Open { id, source, start, credit_bytes } => {
                let stream = Arc::new(OpenStream {
                    id,
                    mfp: source.mfp,
                    sender: sender.clone(),
                    credit_bytes: AtomicI64::new(credit_bytes),
                    has_credit: Notify::new(),
                    is_closed: AtomicBool::new(false),
                });
                let (host, task_stream) = (host.clone(), stream.clone());
                let task = tokio::spawn(async move {
                    let Err(refusal) = serve_stream(&host, &task_stream, source.partition, start).await;
                    task_stream.sender.send(&StreamResponse::Refused { id, refusal }).ok();
                });
                streams.insert(id, StreamGuard { stream, task: task.abort_handle() });
            }
            StreamRequest::AllowDelay => sender.set_write_delay(SUBSCRIBER_WRITE_DELAY),
            StreamRequest::Grant { id, credit_bytes } => {
                if let Some(StreamGuard { stream, .. }) = streams.get(&id) {
                    stream.credit_bytes.fetch_add(credit_bytes, Ordering::AcqRel);
                    stream.has_credit.notify_one();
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
    host: &HostState,
    stream: &Arc<OpenStream>,
    partition: PartitionId,
    start: StreamStart,
) -> Result<Infallible, Refusal> {
    let replica = host.wait_for_replica(partition).await?;
    let task = StreamTask { host, stream, hold: replica.create_stream_hold(start.get_since()), replica };
    // Fails at once if the changes after the start are gone.
    task.replica.read_store(|store| store.get_changes(start.get_since(), 0))?;
    if let StreamStart::Snapshot { as_of } = start {
        task.send_snapshot(as_of).await?;
    }
    let mut frontier = start.get_since().saturating_add(1);
    loop {
        task.hold.renew(frontier - 1);
        task.wait_for_credit().await;
        if frontier == task.replica.store.get_upper() {
            let (live, returned_frontier) = LiveStream::new(stream.clone(), frontier);
            // The fan-out needs no hold.
            task.hold.renew(Timestamp::MAX);
            task.replica.attach_stream(live, frontier);
            frontier = returned_frontier.await.map_err(|_| Refusal::Unavailable)?;
            task.hold.renew(frontier - 1);
            task.wait_for_credit().await;
        }
        task.replica.wait_until_complete(frontier).await?;
        frontier = task.send_changes(frontier).await?;
    }
}

struct StreamTask<'a> {
    host: &'a HostState,
    stream: &'a OpenStream,
    replica: Arc<Replica>,
    hold: StreamHold,
}

impl StreamTask<'_> {
    /// Also waits for the connection, so that bulk data delays other streams by one chunk at most.
    async fn wait_for_credit(&self) {
        while self.stream.credit_bytes.load(Ordering::Acquire) <= 0 {
            self.stream.has_credit.notified().await;
        }
        self.stream.sender.wait_for_capacity(CHUNK_BYTES).await;
    }

    fn create_transformer(&self) -> Option<BatchTransformer> {
        self.stream.mfp.as_deref().map(|mfp| BatchTransformer::new(vec![mfp.clone()]))
    }

    fn send_advance(&self, batches: SmallVec<[UpdateBatch; 1]>, upper: Timestamp) {
        self.stream.consume_credit(measure_credit_bytes(&batches));
        let groups = vec![StreamGroup { ids: smallvec![self.stream.id], batches }];
        self.stream.sender.send(&StreamResponse::Advance { upper, groups }).ok();
    }

    async fn send_snapshot(&self, as_of: Timestamp) -> Result<(), Refusal> {
        self.replica.wait_until_complete(as_of).await?;
        let scan = self.replica.start_scan(as_of, Selection::All)?;
        let errors = scan.get_errors().to_vec();
        let mut job = Box::new(SnapshotJob {
            scan,
            transformer: self.create_transformer(),
            rows: RowBatchBuilder::new(),
            errors,
        });
        while !job.scan.is_exhausted() {
            self.wait_for_credit().await;
            self.hold.renew(as_of);
            job = self.host.scan_pool.run_slice(Urgency::Background, job, |job| job.run_step()).await;
            let batch =
                UpdateBatch { timestamp: as_of, rows: job.rows.finish(), errors: std::mem::take(&mut job.errors) };
            self.stream.consume_credit(measure_credit_bytes(std::slice::from_ref(&batch)));
            self.stream.sender.send(&StreamResponse::SnapshotChunk { id: self.stream.id, batch }).ok();
        }
        self.send_advance(SmallVec::new(), as_of + 1);
        Ok(())
    }

    /// Sends one message of the changes from `frontier` onwards, and returns the new frontier.
    async fn send_changes(&self, frontier: Timestamp) -> Result<Timestamp, Refusal> {
        let changes = self.replica.read_store(|store| store.get_changes(frontier - 1, CHUNK_BYTES))?;
        let input_bytes: usize = changes.batches.iter().map(|batch| batch.get_byte_size()).sum();
        let transformer = self.create_transformer();
        let is_inline = transformer.is_none() || input_bytes < INLINE_BYTES;
        let mut job =
            Box::new(CatchUpJob { inputs: changes.batches.into_iter(), transformer, outputs: SmallVec::new() });
        while job.inputs.len() > 0 {
            if is_inline {
                job.run_step();
            } else {
                job = self.host.scan_pool.run_slice(Urgency::Background, job, |job| job.run_step()).await;
            }
        }
        self.send_advance(job.outputs, changes.upper);
        Ok(changes.upper)
    }
}

/// Applies the only `Mfp` of `transformer`, if there is one. Returns `None` if nothing is left.
fn transform_batch(transformer: Option<&mut BatchTransformer>, input: &UpdateBatch) -> Option<UpdateBatch> {
    let Some(transformer) = transformer else { return Some(input.clone()) };
    let mut output = None;
    transformer.transform_batch(input, |_, batch| output = Some(batch));
    output
}

struct SnapshotJob {
    scan: Scan,
    transformer: Option<BatchTransformer>,
    rows: RowBatchBuilder,
    errors: Vec<(SqlError, Diff)>,
}

impl SnapshotJob {
    fn run_step(&mut self) -> bool {
        let Some(rows) = self.scan.next() else { return false };
        if let Some(output) = transform_batch(self.transformer.as_mut(), &UpdateBatch::new(0, rows)) {
            self.rows.push_batch(&output.rows);
            self.errors.extend(output.errors);
        }
        self.rows.get_byte_size() < CHUNK_BYTES
    }
}

struct CatchUpJob {
    inputs: std::vec::IntoIter<Arc<UpdateBatch>>,
    transformer: Option<BatchTransformer>,
    outputs: SmallVec<[UpdateBatch; 1]>,
}

impl CatchUpJob {
    fn run_step(&mut self) -> bool {
        let Some(input) = self.inputs.next() else { return false };
        self.outputs.extend(transform_batch(self.transformer.as_mut(), &input));
        true
    }
}
