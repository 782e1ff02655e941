//! Bounds the memory of a worker's running scans, and of the answers that wait for their connection.
//!
//! The size of a scan's result is unknown until it ends. A scan therefore takes a slot of the next size class whenever it
//! outgrows its own, and pauses while there is none. All take the classes in the same order, so none waits for one
//! that waits for it.

use smallvec::SmallVec;
use tidemark_repr::{SqlError, SqlResult, SqlState};
use tidemark_runtime::timing::OPERATION_TIMEOUT;
use tidemark_runtime::{Message, Sender};
use tokio::sync::{Mutex, Semaphore, SemaphorePermit};
use tokio::time::Instant;

/// A scan or an answer of this size never waits.
pub(super) const SMALL_SCAN_BYTES: usize = 128 << 10;
/// Each class is a size, and the number of scans that may exceed it. The scans of a class take at most 256 MiB together,
/// apart from the last, which the limit of one result bounds.
const SIZE_CLASSES: [(usize, usize); 4] = [(SMALL_SCAN_BYTES, 128), (2 << 20, 16), (16 << 20, 4), (64 << 20, 2)];
/// No request is read, and no large answer is queued, while the client leaves this much of its responses unread. With
/// the largest answer it is less than the size at which the transport closes the connection.
pub(super) const MAX_QUEUED_BYTES: usize = 64 << 20;

/// The slots of a worker, by size class.
pub(crate) struct ScanSlots([Semaphore; SIZE_CLASSES.len()]);

impl ScanSlots {
    pub fn new() -> Self {
        Self(SIZE_CLASSES.map(|(_, slot_count)| Semaphore::new(slot_count)))
    }
}

/// The slots of one scan.
pub(super) struct ScanPermit<'a> {
    slots: &'a ScanSlots,
    permits: SmallVec<[SemaphorePermit<'a>; SIZE_CLASSES.len()]>,
}

impl<'a> ScanPermit<'a> {
    pub fn new(slots: &'a ScanSlots) -> Self {
        Self { slots, permits: SmallVec::new() }
    }

    /// Waits until the scan may have `byte_count` bytes. Returns the size up to which it may then grow.
    pub async fn wait_for_bytes(&mut self, byte_count: usize) -> usize {
        while let Some(&(limit_bytes, _)) = SIZE_CLASSES.get(self.permits.len()) {
            if byte_count <= limit_bytes {
                return limit_bytes;
            }
            let permit = self.slots.0[self.permits.len()].acquire().await;
            self.permits.push(permit.expect("the semaphore is never closed"));
        }
        usize::MAX
    }
}

/// Lets the large answers of one connection enter its queue one at a time. It has the time since which the next one waits.
#[derive(Default)]
pub(super) struct AnswerQueue(Mutex<Option<Instant>>);

impl AnswerQueue {
    /// Calls `send_answer` once `sender` has capacity. It fails with 53200 if the client has long left the earlier answers
    /// unread, so that a stopped client does not keep the slots of the worker.
    pub async fn send_answer<Out: Message>(&self, sender: &Sender<Out>, send_answer: impl FnOnce()) -> SqlResult<()> {
        let mut waiting_since = self.0.lock().await;
        let deadline = *waiting_since.get_or_insert_with(Instant::now) + OPERATION_TIMEOUT;
        if tokio::time::timeout_at(deadline, sender.wait_for_capacity(MAX_QUEUED_BYTES)).await.is_err() {
            let message = format!(
                "a worker has had more than {MAX_QUEUED_BYTES} bytes of unsent answers for {OPERATION_TIMEOUT:?}"
            );
            return Err(SqlError::new(SqlState::OUT_OF_MEMORY, message).with_hint("Retry later, or select fewer rows."));
        }
        *waiting_since = None;
        send_answer();
        Ok(())
    }
}
