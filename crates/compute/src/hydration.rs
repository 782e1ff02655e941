//! The computation of snapshots on the pool: how many run at a time, and how one uses several cores.

pub(crate) mod snapshot_budget;
pub(crate) mod snapshot_start;

use std::sync::Arc;

use futures::future::LocalBoxFuture;
use tidemark_dataflow::ShardExecutor;
use tidemark_repr::work::{charge_work, estimate_row_work};
use tidemark_repr::{RowBatch, Timestamp, UpdateBatch};
use tidemark_runtime::pool::{self, Admission, AdmissionQueue, Priority, Task};
use tidemark_store::Partition;
use tokio::sync::{Semaphore, SemaphorePermit, mpsc};

/// A smaller snapshot usually takes a few milliseconds on one core.
const MIN_LARGE_SNAPSHOT_BYTES: usize = 2 << 20;

/// The number of views that compute their snapshot on several threads at the same time. Further ones
/// use one thread each, because the views then occupy the cores by themselves.
const MAX_PARALLEL_SNAPSHOTS: usize = 2;

/// The chunks of a snapshot's output, of about 64 KiB each, that may wait for the store.
const MAX_QUEUED_CHUNK_COUNT: usize = 256;

/// Adding a row to the store costs about this many operators, because it misses the cache.
const STORE_WORK_FACTOR: u64 = 4;

/// Admits the views of a worker to the computation of their snapshots.
///
/// A view asks only once it has received its inputs, so an admitted view waits for no other. The
/// [budget](crate::hydration::snapshot_budget) bounds the memory of those that wait.
pub(crate) struct HydrationQueue {
    /// Small snapshots do not wait for large ones.
    small_snapshots: AdmissionQueue,
    large_snapshots: AdmissionQueue,
    parallel_slots: Semaphore,
}

impl HydrationQueue {
    pub fn new() -> Self {
        // With at least two, one long snapshot does not hold up the rest.
        let max_count = (tidemark_runtime::thread::get_core_count() / 2).max(2);
        Self {
            small_snapshots: AdmissionQueue::new(max_count),
            large_snapshots: AdmissionQueue::new(max_count),
            parallel_slots: Semaphore::new(MAX_PARALLEL_SNAPSHOTS),
        }
    }

    pub async fn wait_for_admission(&self, input_bytes: usize) -> Admission {
        let queue = if input_bytes < MIN_LARGE_SNAPSHOT_BYTES { &self.small_snapshots } else { &self.large_snapshots };
        queue.wait_for_admission().await
    }

    /// Returns a permit if a snapshot of `input_bytes` should use several threads.
    pub fn try_acquire_parallel_slot(&self, input_bytes: usize) -> Option<SemaphorePermit<'_>> {
        if input_bytes < MIN_LARGE_SNAPSHOT_BYTES {
            return None;
        }
        self.parallel_slots.try_acquire().ok()
    }
}

/// Runs the shards of a snapshot in the background of the pool.
pub(crate) struct PoolExecutor;

impl ShardExecutor for PoolExecutor {
    fn spawn_shard(&self, run_shard: Box<dyn FnOnce() + Send>) -> Box<dyn Send> {
        Box::new(pool::spawn_job(Priority::Background, run_shard))
    }

    fn block_on(&self, future: LocalBoxFuture<'_, ()>) {
        pool::block_on(future);
    }
}

/// Adds `batch` to `store`, and charges for it.
pub(crate) fn append_batch(store: &Partition, batch: UpdateBatch) {
    charge_work(STORE_WORK_FACTOR * estimate_row_work(batch.rows.len(), batch.rows.get_byte_size()));
    store.append(batch);
}

/// A job that adds the output of a snapshot to the store while it is computed.
pub(crate) struct SnapshotWriter {
    /// `None` ends the job. A dataflow that has failed still holds a sender.
    chunks: mpsc::Sender<Option<RowBatch>>,
    job: Task<()>,
}

impl SnapshotWriter {
    pub fn start(store: Arc<Partition>, as_of: Timestamp) -> Self {
        let (chunks, mut receiver) = mpsc::channel(MAX_QUEUED_CHUNK_COUNT);
        let append_chunks = move || {
            while let Some(Some(rows)) = pool::block_on(receiver.recv()) {
                append_batch(&store, UpdateBatch::new(as_of, rows));
            }
        };
        Self { chunks, job: pool::spawn_job(Priority::Background, append_chunks) }
    }

    /// Returns a function that queues one chunk, and waits while the queue is full.
    pub fn create_sink(&self) -> impl FnMut(RowBatch) + Send + use<> {
        let chunks = self.chunks.clone();
        move |rows| drop(pool::block_on(chunks.send(Some(rows))))
    }

    /// Waits until the store has every queued chunk.
    pub fn wait_until_written(self) {
        pool::block_on(self.chunks.send(None)).ok();
        pool::block_on(self.job);
    }
}
