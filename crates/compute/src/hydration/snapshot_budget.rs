//! Bounds the input snapshots that a worker holds, from their first chunk until they are computed.
//!
//! The size of a snapshot is unknown until it has arrived, and one that stopped receiving would stop the others of its
//! scan. So all start at once and share a budget. One that does not fit is discarded, and starts again with one of a few
//! slots, which only the node's pool limits, or within the budget beside fewer others.
//!
//! # Invariant
//!
//! A snapshot waits for a slot only while it holds no memory, and keeps a slot only while its inputs are readable.
//! A view with a slot therefore never waits for a view that needs one. Nor does a snapshot wait for endless ones while the
//! node has ample memory, because their slots [expire](expire_slot).

use std::sync::Arc;
use std::time::Duration;

use tidemark_client::{StreamAdvance, StreamClient, StreamError, UpdateStream};
use tidemark_protocol::stream::{StreamSource, StreamStart};
use tidemark_repr::Timestamp;
use tidemark_repr::memory::{MemoryPart, MemoryPool};
use tidemark_runtime::task::JoinSet;
use tidemark_runtime::timing::{BACKGROUND_INTERVAL, LONG_CALL_TIMEOUT, MAINTENANCE_INTERVAL};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::snapshot_start::SnapshotStart;

/// Hundreds of views of a few hundred thousand rows fit, and so keep sharing their scans.
const BUDGET_BYTES: usize = 256 << 20;
/// One snapshot arrives while another is computed.
const SLOT_COUNT: usize = 2;
/// How many discarded snapshots try the budget together, by attempt. The first numbers let snapshots of a few MB share
/// their scans. With the last, endless views in all slots block only the largest ones.
const RETRY_CONCURRENCIES: [u32; 4] = [64, 16, 4, 1];

/// How long the computation of a snapshot keeps its slot although the node has memory for a further one.
const SLOT_TIMEOUT: Duration = Duration::from_secs(10);

/// Releases `slot` when the result is dropped, or after [`SLOT_TIMEOUT`] once the node uses at most half of its limit.
pub(crate) fn expire_slot(slot: OwnedSemaphorePermit) -> JoinSet<()> {
    let (pool, mut task) = (MemoryPool::get_current(), JoinSet::new());
    task.spawn(async move {
        tokio::time::sleep(SLOT_TIMEOUT).await;
        while pool.get_used_bytes() > pool.get_limit_bytes() / 2 {
            tokio::time::sleep(BACKGROUND_INTERVAL).await;
        }
        drop(slot);
    });
    task
}

/// A snapshot in memory.
pub(crate) struct ReceivedSnapshot {
    /// It holds the snapshot's part of the budget until [`UpdateStream::release_snapshot_budget`].
    pub stream: UpdateStream,
    /// The first advance of `stream`.
    pub advance: StreamAdvance,
    pub slot: Option<OwnedSemaphorePermit>,
    pub as_of: Timestamp,
}

/// Clones share the budget and the slots.
#[derive(Clone)]
pub(crate) struct SnapshotBudget {
    client: StreamClient,
    /// One permit per byte.
    bytes: Arc<Semaphore>,
    slots: Arc<Semaphore>,
    /// Enforces [`RETRY_CONCURRENCIES`].
    retry_permits: Arc<Semaphore>,
}

impl SnapshotBudget {
    pub fn new(client: StreamClient) -> Self {
        let counts = [MemoryPart::Snapshots.bound_bytes(BUDGET_BYTES), SLOT_COUNT, RETRY_CONCURRENCIES[0] as usize];
        let [bytes, slots, retry_permits] = counts.map(|count| Arc::new(Semaphore::new(count)));
        Self { client, bytes, slots, retry_permits }
    }

    /// Opens `sources`, and waits until their contents at the time that `start` chooses are in memory.
    pub async fn receive_snapshot(
        self,
        sources: Vec<StreamSource>,
        mut start: SnapshotStart,
    ) -> Result<ReceivedSnapshot, StreamError> {
        if let Some(result) = self.try_within_budget(&sources, &mut start).await {
            return result;
        }
        let mut retry_count = 0;
        loop {
            self.wait_until_readable(&sources, start.as_of).await;
            let slot = tokio::select! {
                biased;
                slot = self.slots.clone().acquire_owned() => slot.expect("the semaphore is never closed"),
                _retry_permit = self.wait_for_retry(retry_count), if retry_count < RETRY_CONCURRENCIES.len() => {
                    match self.try_within_budget(&sources, &mut start).await {
                        Some(result) => return result,
                        None => retry_count += 1,
                    }
                    continue;
                }
            };
            let _admission = start.prepare_attempt(&self.client, &sources).await;
            let as_of = start.as_of;
            let mut stream = self.client.open(sources.clone(), StreamStart::Snapshot { as_of });
            tokio::select! {
                biased;
                advance = stream.recv() => {
                    return Ok(ReceivedSnapshot { advance: advance?, stream, slot: Some(slot), as_of });
                }
                () = self.wait_until_unreadable(&sources, as_of) => {}
            }
        }
    }

    /// Returns `None` if the snapshot does not fit the budget.
    async fn try_within_budget(
        &self,
        sources: &[StreamSource],
        start: &mut SnapshotStart,
    ) -> Option<Result<ReceivedSnapshot, StreamError>> {
        let _admission = start.prepare_attempt(&self.client, sources).await;
        let as_of = start.as_of;
        let mut stream = self.client.open_with_snapshot_budget(sources.to_vec(), as_of, self.bytes.clone());
        match stream.recv().await {
            Err(StreamError::SnapshotTooLarge { .. }) => {
                metrics::counter!("tidemark_view_snapshot_restarts_total").increment(1);
                None
            }
            result => Some(result.map(|advance| ReceivedSnapshot { stream, advance, slot: None, as_of })),
        }
    }

    /// Waits for a turn after `retry_count` retries, and then until half of the budget is free.
    async fn wait_for_retry(&self, retry_count: usize) -> impl Send {
        let permit = self.retry_permits.acquire_many(RETRY_CONCURRENCIES[0] / RETRY_CONCURRENCIES[retry_count]).await;
        while self.bytes.available_permits() < MemoryPart::Snapshots.bound_bytes(BUDGET_BYTES) / 2 {
            tokio::time::sleep(MAINTENANCE_INTERVAL).await;
        }
        permit
    }

    /// Waits until every source has passed `as_of`. It also returns after an error, which the snapshot's stream gets too.
    async fn wait_until_readable(&self, sources: &[StreamSource], as_of: Timestamp) {
        self.client.open(sources.to_vec(), StreamStart::After { time: as_of }).recv().await.ok();
    }

    /// Returns once a source has not been readable for a while, as when its own view is rebuilt.
    async fn wait_until_unreadable(&self, sources: &[StreamSource], as_of: Timestamp) {
        loop {
            tokio::time::sleep(BACKGROUND_INTERVAL).await;
            if tokio::time::timeout(LONG_CALL_TIMEOUT, self.wait_until_readable(sources, as_of)).await.is_err() {
                return;
            }
        }
    }
}
