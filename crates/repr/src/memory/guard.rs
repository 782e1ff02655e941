//! Stops a computation whose intermediate values do not fit the node.
//!
//! The functions that build values also compute views, in which an error becomes a row. The free memory differs between
//! replicas, so a shortage must not be such an error. It unwinds the computation up to [`run_within_memory`] instead, whose
//! caller fails the whole statement, scan, stream or step with 53200.
//!
//! The growth of a computation is what its thread has allocated and not freed since that call. It is compared with the
//! [pool](MemoryPool) at the end of each [quota](crate::work), and by [`check_growth`] before a large allocation.
//!
//! **Rule:** a check can unwind wherever a charge of work can. Inside [`try_within_quota`](crate::work::try_within_quota) and
//! [`run_without_waiting`](crate::work::run_without_waiting), the guards of their callers are inactive.

use std::cell::Cell;
use std::panic::resume_unwind;

use super::allocator::get_net_thread_bytes;
use super::{MemoryClass, MemoryPool, SMALL_RESERVATION_BYTES};
use crate::SqlResult;
use crate::work::{Stop, catch_stop};

/// A smaller allocation is left to the check at the end of the quota. A larger one asks the pool for this much more, so
/// that a growing buffer seldom touches shared memory.
pub(crate) const LARGE_VALUE_BYTES: usize = 256 << 10;
/// The most that [`check_copy_growth`] asks for.
const MAX_COPY_BYTES: usize = crate::limits::MAX_VALUE_BYTES;

/// The state of the innermost [`run_within_memory`].
#[derive(Clone, Copy)]
pub(crate) struct Guard {
    class: MemoryClass,
    /// The result of [`get_net_thread_bytes`] at the start.
    start_bytes: isize,
    /// The growth up to which the pool is not asked again in the current quota.
    granted_bytes: usize,
    /// Its part of the pool's claims, which keep concurrent computations from being granted the same free bytes.
    claimed_bytes: usize,
}

thread_local! {
    static GUARD: Cell<Option<Guard>> = const { Cell::new(None) };
}

/// Sets the guard of the calling thread, and returns the previous one.
#[inline]
pub(crate) fn replace_guard(guard: Option<Guard>) -> Option<Guard> {
    GUARD.replace(guard)
}

/// Runs `compute`. Fails with 53200 if it grows beyond 1 MiB and the pool has no memory of `class` for that. Whatever it has
/// changed by then stays changed, as after an early return.
///
/// ```
/// use tidemark_repr::memory::{MemoryClass, NodeMemory, check_growth, run_within_memory};
///
/// let node = NodeMemory::create();
/// let _scope = node.enter();
/// node.get_pool().set_limit_bytes(64 << 20);
/// assert!(run_within_memory(MemoryClass::Serving, || check_growth(60 << 20)).is_ok());
/// assert!(run_within_memory(MemoryClass::Serving, || check_growth(70 << 20)).is_err());
/// ```
#[inline]
pub fn run_within_memory<T>(class: MemoryClass, compute: impl FnOnce() -> T) -> SqlResult<T> {
    let start_bytes = get_net_thread_bytes();
    let outer =
        replace_guard(Some(Guard { class, start_bytes, granted_bytes: SMALL_RESERVATION_BYTES, claimed_bytes: 0 }));
    scopeguard::defer! {
        if let Some(Guard { claimed_bytes: claimed_bytes @ 1.., .. }) = replace_guard(outer) {
            MemoryPool::get_current().replace_claim(claimed_bytes, 0);
        }
    }
    catch_stop(Stop::OutOfMemory, compute).ok_or_else(|| MemoryPool::get_current().build_exhaustion_error())
}

/// Unwinds the enclosing [`run_within_memory`], if any, unless `byte_count` further bytes fit.
#[inline]
pub fn check_growth(byte_count: usize) {
    if byte_count >= LARGE_VALUE_BYTES {
        check_large_growth(byte_count);
    }
}

/// Like [`check_growth`] for half of the growth so far. It is for the loops of parsers and planners, whose lists double
/// or are copied between two checks.
#[inline]
pub fn check_copy_growth() {
    if let Some(guard) = GUARD.get() {
        check_growth(MAX_COPY_BYTES.min(guard.measure_growth() / 2));
    }
}

#[cold]
fn check_large_growth(byte_count: usize) {
    let Some(guard) = GUARD.get() else { return };
    if guard.measure_growth().saturating_add(byte_count) > guard.granted_bytes {
        guard.request_bytes(byte_count.saturating_add(LARGE_VALUE_BYTES));
    }
}

/// Checks what the computation has allocated without asking, and lets its next large allocation ask again.
pub(crate) fn check_usage() {
    let Some(guard) = GUARD.get() else { return };
    if guard.claimed_bytes > 0 {
        MemoryPool::get_current().replace_claim(guard.claimed_bytes, 0);
        GUARD.set(Some(Guard { granted_bytes: SMALL_RESERVATION_BYTES, claimed_bytes: 0, ..guard }));
    }
    let growth_bytes = guard.measure_growth();
    if growth_bytes > SMALL_RESERVATION_BYTES {
        guard.unwind_unless_free(growth_bytes, 0);
    }
}

impl Guard {
    /// Returns 0 in a simulation, whose threads share one counter.
    #[inline]
    fn measure_growth(&self) -> usize {
        let byte_count = get_net_thread_bytes().wrapping_sub(self.start_bytes).max(0).cast_unsigned();
        if byte_count < LARGE_VALUE_BYTES || !MemoryPool::get_current().owns_process { 0 } else { byte_count }
    }

    fn request_bytes(self, byte_count: usize) {
        let pool = MemoryPool::get_current();
        let byte_count = byte_count.min(pool.get_threshold_bytes(MemoryClass::Cut));
        let (granted_bytes, total_claimed_bytes) =
            (self.measure_growth() + byte_count, pool.replace_claim(self.claimed_bytes, byte_count));
        GUARD.set(Some(Self { granted_bytes, claimed_bytes: byte_count, ..self }));
        self.unwind_unless_free(granted_bytes, total_claimed_bytes);
    }

    /// Checks `byte_count` further bytes for a computation that grows to `growth_bytes`.
    fn unwind_unless_free(&self, growth_bytes: usize, byte_count: usize) {
        let pool = MemoryPool::get_current();
        // The scan of a deletion on a full worker is that small.
        let class = if growth_bytes <= pool.get_step_bytes() / 2 { MemoryClass::Release } else { self.class };
        if pool.check_allocation(class, byte_count).is_err() && !std::thread::panicking() {
            resume_unwind(Box::new(Stop::OutOfMemory));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::memory::NodeMemory;
    use crate::work::run_without_waiting;

    #[test]
    fn a_claim_excludes_other_computations_until_its_guard_ends() {
        let node = NodeMemory::create();
        let _scope = node.enter();
        node.get_pool().set_limit_bytes(100 << 20);
        let try_growth = || run_within_memory(MemoryClass::Serving, || check_growth(60 << 20));
        let inner_result = run_within_memory(MemoryClass::Serving, || {
            check_growth(60 << 20);
            try_growth()
        });
        assert!(MemoryPool::is_exhaustion_error(&inner_result.unwrap().unwrap_err()));
        assert!(try_growth().is_ok());
    }

    #[test]
    fn code_that_may_hold_a_lock_does_not_unwind() {
        let node = NodeMemory::create();
        let _scope = node.enter();
        node.get_pool().set_limit_bytes(100 << 20);
        let check_without_waiting = || run_without_waiting(|| check_growth(usize::MAX));
        assert!(run_within_memory(MemoryClass::Serving, check_without_waiting).is_ok());
        assert!(run_within_memory(MemoryClass::Serving, || check_growth(usize::MAX)).is_err());
    }
}
