//! The interface between a connector and the committer.

use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use tidemark_catalog::CatalogOp;
use tidemark_repr::SqlResult;
use tokio::sync::Notify;

use crate::changes::Changes;
use crate::difference::TableSnapshots;

/// A connector waits while this much is queued. A commit of that size is not yet a bulk write, so it delays no reader.
const MAX_QUEUED_BYTES: usize = 1 << 20;

/// Consecutive whole transactions of the upstream.
#[derive(Default)]
pub struct Batch {
    /// They precede `changes`.
    pub snapshots: Option<TableSnapshots>,
    pub changes: Changes,
    /// Where the connector resumes after this batch, in its own notation.
    pub offset: String,
    /// The upstream must keep its log from here on, if that precedes `offset`.
    pub retained_offset: Option<String>,
    /// The upstream's clock at `offset`, as the value of a `timestamptz`.
    pub upstream_time_us: i64,
    /// Whether a commit after `offset` may wait for this source as a standby. If that has not advanced either, the source keeps its last error.
    pub is_behind: bool,
    /// Identifies the last transaction before `offset`, if the connector knows it.
    pub last_transaction: Option<String>,
    /// The connector's new description of the upstream. It declares that all tables of the source have their snapshot.
    pub state: Option<String>,
    /// Changes to the definitions of the tables. They require `state`.
    pub operations: Vec<CatalogOp>,
}

/// Merges the batches that one connector produces while a commit is in flight.
#[derive(Default)]
pub struct BatchQueue {
    queued: Mutex<Option<Batch>>,
    is_closed: AtomicBool,
    pushed: Notify,
    popped: Notify,
    stored_offset: Mutex<Option<String>>,
}

impl BatchQueue {
    /// Appends `batch`, which continues the previous one, and waits until there is room for another.
    pub async fn push_batch(&self, mut batch: Batch) -> SqlResult<()> {
        // A snapshot is compared with the stored rows, which must have all earlier batches by then.
        while batch.snapshots.is_some() && self.queued.lock().is_some() {
            self.popped.notified().await;
        }
        let earlier = self.queued.lock().take();
        if let Some(Batch { snapshots, mut changes, state, mut operations, .. }) = earlier {
            changes.append_changes(batch.changes)?;
            operations.extend(batch.operations);
            batch = Batch { snapshots, changes, state: batch.state.or(state), operations, ..batch };
        }
        *self.queued.lock() = Some(batch);
        self.pushed.notify_one();
        let is_full = |batch: &Batch| batch.snapshots.is_some() || batch.changes.get_byte_size() >= MAX_QUEUED_BYTES;
        while self.queued.lock().as_ref().is_some_and(is_full) {
            self.popped.notified().await;
        }
        Ok(())
    }

    /// Waits for a batch, and returns all that are queued as one. Returns `None` after the last.
    pub async fn pop_batches(&self) -> Option<Batch> {
        loop {
            let is_closed = self.is_closed.load(Ordering::Acquire);
            if let Some(batch) = self.queued.lock().take() {
                self.popped.notify_one();
                return Some(batch);
            } else if is_closed {
                return None;
            }
            self.pushed.notified().await;
        }
    }

    /// Declares that no further batch follows.
    pub fn close_queue(&self) {
        self.is_closed.store(true, Ordering::Release);
        self.pushed.notify_one();
    }

    /// Records that the commit of `offset`, or of a later one, is published.
    pub fn set_stored_offset(&self, offset: String) {
        *self.stored_offset.lock() = Some(offset);
    }

    /// Returns the latest offset of a batch through which the upstream may discard its changes.
    pub fn get_stored_offset(&self) -> Option<String> {
        self.stored_offset.lock().clone()
    }
}
