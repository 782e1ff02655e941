//! Bounds the memory of the large answers that arrive on all connections of a node.
//!
//! A frame is allocated before its recipient is known. So a connection reads a large one only with a share of this budget,
//! and TCP stops the worker meanwhile. The recipient then reserves the answer or drops it.

use std::sync::Arc;

use tidemark_repr::memory::{MemoryClass, MemoryPart, MemoryPool};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::ProcessLocal;
use crate::timing::{RETRY_INTERVAL, STATUS_TIMEOUT};

/// A frame of at most this size needs no share.
pub(super) const SMALL_ANSWER_BYTES: usize = 1 << 20;
const MAX_BUDGET_BYTES: usize = 2 << 30;

static BUDGET: ProcessLocal<(Arc<Semaphore>, usize)> = ProcessLocal::new(|| {
    let budget_bytes = MemoryPart::Answers.bound_bytes(MAX_BUDGET_BYTES);
    (Arc::new(Semaphore::new(budget_bytes)), budget_bytes)
});

/// Waits until a frame of `byte_count` bytes may arrive. One that exceeds the budget arrives alone.
pub(super) async fn acquire_answer_bytes(byte_count: usize) -> OwnedSemaphorePermit {
    let (semaphore, budget_bytes) = (BUDGET.0.clone(), BUDGET.1);
    let permit = semaphore.acquire_many_owned(byte_count.min(budget_bytes) as u32).await;
    let wait_for_memory = async {
        while MemoryPool::get_current().get_free_bytes(MemoryClass::Release) < byte_count {
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
    };
    // The statements that have the memory may wait for a later frame of this connection.
    tokio::time::timeout(STATUS_TIMEOUT, wait_for_memory).await.ok();
    permit.expect("the semaphore is never closed")
}
