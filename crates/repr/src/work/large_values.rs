//! Makes a supervised computation wait for the memory of a large value.
//!
//! A shortage cannot be an error of the function: a view would store it, and its replicas would differ. So the computation
//! waits for the values of others, and if the value still does not fit, a statement unwinds and a view continues alone.

use std::cell::Cell;
use std::panic::resume_unwind;
use std::rc::Rc;
use std::time::Duration;

use super::{METER, OBSERVERS, Observers, Stop, catch_stop, end_quota, suspend_metering};
use crate::SqlResult;
use crate::memory::{ClaimStatus, MemoryPool, ValueClaim, get_thread_net_bytes};

/// Smaller values claim no memory.
pub const LARGE_VALUE_BYTES: usize = 256 << 10;
/// A value is built in a buffer, and then copied to its arena.
const COPY_COUNT: usize = 2;
const RETRY_DELAY: Duration = Duration::from_millis(2);
/// A value that does not fit alone waits this long for freed pages to leave the resident memory.
const EXHAUSTION_TIMEOUT: Duration = Duration::from_millis(250);

/// The claim of the current computation.
pub(super) struct ActiveClaim {
    claim: ValueClaim,
    /// The net bytes of the thread up to which it is granted.
    end_bytes: Cell<isize>,
}

/// Waits until the current computation may build a value of `byte_count` bytes.
#[cold]
pub(crate) fn claim_value_bytes(byte_count: usize) {
    let Observers { supervisor: Some(supervisor), value_claim, is_refusable, .. } =
        OBSERVERS.with_borrow(Observers::clone)
    else {
        return;
    };
    let covers_value =
        |active: &Rc<ActiveClaim>| active.end_bytes.get().wrapping_sub(get_thread_net_bytes()) >= byte_count as isize;
    if METER.with(|meter| meter.is_final.get()) || value_claim.as_ref().is_some_and(covers_value) {
        return;
    }
    let active = value_claim.unwrap_or_else(|| {
        Rc::new(ActiveClaim { claim: ValueClaim::new(MemoryPool::get_current()), end_bytes: Cell::new(0) })
    });
    // Unwinding drops `active`, which must then leave the queue.
    release_value_claim();
    // The allocator rounds each copy up.
    let (claimed_bytes, mut remaining_wait) = (COPY_COUNT * byte_count + LARGE_VALUE_BYTES, EXHAUSTION_TIMEOUT);
    loop {
        match active.claim.request_bytes(claimed_bytes, !is_refusable) {
            ClaimStatus::Granted => break,
            ClaimStatus::Queued => {}
            ClaimStatus::Exhausted if remaining_wait.is_zero() => resume_unwind(Box::new(Stop::OutOfMemory)),
            ClaimStatus::Exhausted => remaining_wait = remaining_wait.saturating_sub(RETRY_DELAY),
        }
        suspend_metering(|| supervisor.sleep(RETRY_DELAY));
        end_quota();
    }
    active.end_bytes.set(get_thread_net_bytes().wrapping_add_unsigned(claimed_bytes));
    OBSERVERS.with_borrow_mut(|observers| observers.value_claim = Some(active));
}

/// Ends the claim of the current computation, if it has one.
#[cold]
pub(crate) fn release_value_claim() {
    // An arena in a thread-local variable can outlive the observers.
    OBSERVERS.try_with(|observers| observers.borrow_mut().value_claim = None).ok();
}

/// Runs `compute` for a statement. Abandons it with 53200 if the node has no memory for one of its values.
pub fn run_within_memory<T>(compute: impl FnOnce() -> T) -> SqlResult<T> {
    let set_refusable =
        |value| OBSERVERS.with_borrow_mut(|observers| std::mem::replace(&mut observers.is_refusable, value));
    let was_refusable = set_refusable(true);
    scopeguard::defer!(set_refusable(was_refusable););
    catch_stop(Stop::OutOfMemory, compute).ok_or_else(|| MemoryPool::get_current().build_exhaustion_error())
}
