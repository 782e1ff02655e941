//! Bounds the memory of a worker's running scans, and of the answers that wait for their connection.
//!
//! The size of a scan's result is unknown until it ends. A scan therefore takes bytes from the budget of its size class as
//! it grows. When the budget is used up it pauses, unless it gets one of the class's slots, which lets it grow to the end of
//! the class. Only a later class can make the holder of a slot wait, so no scan waits for one that waits for it.
//!
//! The budgets shrink with the node's limit. A scan that the node's pool has no memory for waits for spills and
//! other scans, and then fails with 53200.

use std::sync::atomic::{AtomicUsize, Ordering};

use tidemark_repr::memory::{MemoryClass, MemoryPart, MemoryPool};
use tidemark_repr::{SqlError, SqlResult, SqlState};
use tidemark_runtime::timing::{OPERATION_TIMEOUT, RETRY_INTERVAL, SPILL_TIMEOUT};
use tidemark_runtime::{Message, Sender};
use tokio::sync::{Mutex, Semaphore, SemaphorePermit};
use tokio::time::Instant;

/// A scan or an answer of this size never waits.
pub(super) const SMALL_SCAN_BYTES: usize = 128 << 10;
/// The size at which each class ends, and its budget. With its slots, a class adds at most 256 MiB to the scans of a worker,
/// apart from the last, which the limit of one result bounds. Separate budgets keep large scans from delaying small ones.
const SIZE_CLASSES: [(usize, usize); 4] =
    [(2 << 20, 252 << 20), (16 << 20, 228 << 20), (64 << 20, 128 << 20), (usize::MAX, 64 << 20)];
/// With a second slot, one slow scan does not stop a class whose budget is used up.
const SLOTS_PER_CLASS: usize = 2;
/// A scan takes this fraction of its size in advance, so that it seldom leaves its thread to take more.
const GROWTH_DIVISOR: usize = 4;
/// The sum of the classes above, with their slots.
const TOTAL_BYTES: usize = 1 << 30;

/// No request is read, and no large answer is queued, while the client leaves this much of its responses unread. With
/// the largest answer it is less than the size at which the transport closes the connection.
pub(super) fn get_max_queued_bytes() -> usize {
    MemoryPart::SendQueue.bound_bytes(64 << 20)
}

struct SizeClass {
    end_bytes: usize,
    budget: Semaphore,
    slots: Semaphore,
}

/// The budgets and slots of a worker.
pub(crate) struct ScanSlots {
    classes: [SizeClass; SIZE_CLASSES.len()],
    /// Scans up to this size may use the reserve for deletions.
    max_deletion_bytes: usize,
    /// The sum of [`ScanPermit::claimed_bytes`].
    claimed_bytes: AtomicUsize,
}

impl ScanSlots {
    /// On a worker that `has_tables`, small scans may use the reserve for deletions, which depend on them.
    pub fn new(has_tables: bool) -> Self {
        let divisor = TOTAL_BYTES.div_ceil(MemoryPart::Scans.bound_bytes(TOTAL_BYTES));
        let classes = SIZE_CLASSES.map(|(end_bytes, budget_bytes)| SizeClass {
            end_bytes: end_bytes / divisor,
            budget: Semaphore::new(budget_bytes / divisor),
            slots: Semaphore::new(SLOTS_PER_CLASS),
        });
        let max_deletion_bytes = if has_tables { MemoryPool::get_current().get_step_bytes() / 2 } else { 0 };
        Self { classes, max_deletion_bytes, claimed_bytes: AtomicUsize::new(0) }
    }
}

/// The bytes and slots of one scan.
pub(super) struct ScanPermit<'a> {
    slots: &'a ScanSlots,
    admitted_bytes: usize,
    /// What it may allocate without asking the pool again.
    claimed_bytes: usize,
    /// How much longer it may wait for the node's pool.
    remaining_wait: std::time::Duration,
    permits: Vec<SemaphorePermit<'a>>,
}

impl<'a> ScanPermit<'a> {
    pub fn new(slots: &'a ScanSlots) -> Self {
        Self {
            slots,
            admitted_bytes: SMALL_SCAN_BYTES,
            claimed_bytes: 0,
            remaining_wait: SPILL_TIMEOUT,
            permits: Vec::new(),
        }
    }

    /// Returns the claims of all scans.
    fn set_claim(&mut self, byte_count: usize) -> usize {
        let added_bytes = byte_count.wrapping_sub(std::mem::replace(&mut self.claimed_bytes, byte_count));
        self.slots.claimed_bytes.fetch_add(added_bytes, Ordering::Relaxed).wrapping_add(added_bytes)
    }

    /// Waits until the scan may have `byte_count` bytes. Returns the size up to which it may then grow.
    pub async fn wait_for_bytes(&mut self, byte_count: usize) -> SqlResult<usize> {
        for class in &self.slots.classes {
            if self.admitted_bytes >= byte_count.min(class.end_bytes) {
                continue;
            }
            let target_bytes = class.end_bytes.min(byte_count.saturating_add(byte_count / GROWTH_DIVISOR));
            // No budget has as many bytes as the saturated value.
            let added_bytes = u32::try_from(target_bytes - self.admitted_bytes).unwrap_or(u32::MAX);
            let (permit, admitted_bytes) = tokio::select! {
                biased;
                permit = class.budget.acquire_many(added_bytes) => (permit, target_bytes),
                permit = class.slots.acquire() => (permit, class.end_bytes),
            };
            self.permits.push(permit.expect("the semaphores are never closed"));
            self.admitted_bytes = admitted_bytes;
        }
        if byte_count <= SMALL_SCAN_BYTES {
            return Ok(SMALL_SCAN_BYTES);
        }
        let class = if byte_count <= self.slots.max_deletion_bytes { MemoryClass::Release } else { MemoryClass::Query };
        // The buffer of the result can double, and the answer copies it.
        while let Err(error) = MemoryPool::get_current().check_allocation(class, self.set_claim(byte_count)) {
            self.set_claim(0);
            self.remaining_wait = self.remaining_wait.checked_sub(RETRY_INTERVAL).ok_or(error)?;
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
        Ok(self.admitted_bytes.min(byte_count + byte_count / GROWTH_DIVISOR))
    }
}

impl Drop for ScanPermit<'_> {
    fn drop(&mut self) {
        self.set_claim(0);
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
        let max_queued_bytes = get_max_queued_bytes();
        let deadline = *waiting_since.get_or_insert_with(Instant::now) + OPERATION_TIMEOUT;
        if tokio::time::timeout_at(deadline, sender.wait_for_capacity(max_queued_bytes)).await.is_err() {
            let message = format!(
                "a worker has had more than {max_queued_bytes} bytes of unsent answers for {OPERATION_TIMEOUT:?}"
            );
            return Err(SqlError::new(SqlState::OUT_OF_MEMORY, message).with_hint("Retry later, or select fewer rows."));
        }
        *waiting_since = None;
        send_answer();
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::FutureExt;

    use super::*;

    #[test]
    fn unfinished_scans_take_only_their_size_from_a_class() {
        let slots = ScanSlots::new(false);
        let mut permits = Vec::from_iter((0..60).map(|_| ScanPermit::new(&slots)));
        for permit in &mut permits {
            assert!(permit.wait_for_bytes(3 << 20).now_or_never().unwrap().unwrap() >= 3 << 20);
        }
    }

    #[tokio::test]
    async fn growing_scans_all_finish_within_the_budgets() {
        let (slots, total_mib) = (ScanSlots::new(false), Cell::new(0));
        let run_scan = async |final_mib: usize| {
            let mut permit = ScanPermit::new(&slots);
            for size_mib in 1..=final_mib {
                permit.wait_for_bytes(size_mib << 20).await.unwrap();
                total_mib.update(|total| total + 1);
                assert!(total_mib.get() <= 1024);
                tokio::task::yield_now().await;
            }
            total_mib.update(|total| total - final_mib);
        };
        futures::future::join_all((0..300).map(|index| run_scan(1 + index % 200))).await;
    }
}
