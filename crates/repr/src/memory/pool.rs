//! The one limit on the memory of a node.
//!
//! The pool adds up no estimates. Its usage is the last sample of the resident memory, plus what the allocator has handed
//! out since. It therefore covers every allocation, also of code that never asks the pool.
//!
//! Code whose allocations grow with a user's data asks before each increment, and names its [`MemoryClass`]. The classes end
//! at ascending thresholds, which orders the reactions to a shortage: spill, delay writers, refuse queries, stop a view.
//!
//! # Invariant
//!
//! No class is granted memory above its threshold, so each has at least one *step* that no earlier class can take. A step
//! is a sixteenth of the limit, and at most [`MAX_STEP_BYTES`]. The last threshold is at most 1.125 times the limit.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use super::NodeMemory;
use super::allocator::get_allocated_bytes;
use crate::{SqlError, SqlResult, SqlState};

/// A step covers what is allocated until a reaction takes effect, which does not grow with the limit.
const MAX_STEP_BYTES: usize = 256 << 20;
const STEPS_PER_LIMIT: usize = 16;
/// No machine has this much, and sums of a few such sizes do not overflow.
const UNLIMITED_BYTES: usize = usize::MAX >> 4;
const EXHAUSTION_MESSAGE: &str = "a node has no memory left within --memory-limit-bytes";

/// The purpose of an allocation. An earlier class yields to a later one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum MemoryClass {
    /// History that can move to disk, and caches.
    Spillable,
    /// What stays: inserted rows, new indexes and new replicas.
    Growth,
    /// What a client or a retry can repeat: large statements, scans and the builds of views.
    Query,
    /// Running views, and small statements. Its threshold is the limit.
    Serving,
    /// Deletions, and the steps of views until the largest view has stopped.
    Release,
    /// The cuts and the recovery of a log replica.
    Cut,
}

impl MemoryClass {
    /// Returns the distance of the class's threshold from the limit.
    fn get_step_offset(self) -> isize {
        match self {
            Self::Spillable => -4,
            Self::Growth => -2,
            Self::Query => -1,
            Self::Serving => 0,
            Self::Release => 1,
            Self::Cut => 2,
        }
    }
}

/// A cache, or one kind of concurrent work. Each may take only a share of the limit, so that none displaces the others.
#[derive(Clone, Copy, Debug)]
pub enum MemoryPart {
    /// The rows of a frontend's statements. Their buffers and the answers on their way take as much again.
    Statements,
    /// The results of a worker's running scans.
    Scans,
    /// The rows that one scan sorts at a time.
    SortWindow,
    /// What one connection has not sent yet.
    SendQueue,
    /// The input snapshots of views that are built together.
    Snapshots,
    /// The chunks of large timestamps that views have received.
    Chunks,
    /// The changes that wait for a slow disk.
    SpillBacklog,
    /// The cached entries of all logs.
    LogCache,
    /// The writes that wait for memory.
    DelayedWrites,
    /// A frontend's cached plans.
    Plans,
    /// A frontend's cached partitions, or a serving worker's copies.
    Copies,
}

impl MemoryPart {
    /// Returns `max_bytes`, or this part's share of the current node's limit if that is less.
    pub fn bound_bytes(self, max_bytes: usize) -> usize {
        let divisor = match self {
            Self::Statements => 3,
            Self::Scans | Self::SpillBacklog | Self::Copies => 4,
            Self::Snapshots | Self::Chunks => 8,
            Self::SendQueue | Self::DelayedWrites | Self::Plans => 16,
            Self::LogCache | Self::SortWindow => 32,
        };
        max_bytes.min(MemoryPool::get_current().get_limit_bytes() / divisor)
    }
}

/// The memory of one node.
///
/// ```
/// use tidemark_repr::memory::{MemoryClass, NodeMemory};
///
/// let pool = NodeMemory::create().get_pool();
/// pool.set_limit_bytes(160 << 20);
/// pool.record_sample(135 << 20);
/// assert_eq!(pool.get_excess_bytes(MemoryClass::Spillable), 15 << 20);
/// assert!(pool.check_allocation(MemoryClass::Growth, 10 << 20).is_err());
/// assert!(pool.check_allocation(MemoryClass::Query, 10 << 20).is_ok());
/// ```
#[derive(Debug)]
pub struct MemoryPool {
    /// Whether all allocations of the process belong to this node. Otherwise only the samples count.
    pub(super) owns_process: bool,
    limit_bytes: AtomicUsize,
    /// By how much the last sample exceeded the live allocations: code, stacks and free space in pages.
    overhead_bytes: AtomicUsize,
    /// The bound on `statement_bytes`.
    pub(super) statement_limit_bytes: AtomicUsize,
    /// The sum of all [reservations](super::MemoryReservation).
    pub(super) statement_bytes: AtomicUsize,
    /// The sum of what [guarded computations](super::run_within_memory) are about to allocate.
    claimed_bytes: AtomicUsize,
    /// Whether an [`OverdraftPermit`] exists.
    has_overdraft: AtomicBool,
}

impl MemoryPool {
    /// Creates a pool without a limit.
    pub(super) const fn new(owns_process: bool) -> Self {
        Self {
            owns_process,
            limit_bytes: AtomicUsize::new(UNLIMITED_BYTES),
            overhead_bytes: AtomicUsize::new(0),
            statement_limit_bytes: AtomicUsize::new(UNLIMITED_BYTES),
            statement_bytes: AtomicUsize::new(0),
            claimed_bytes: AtomicUsize::new(0),
            has_overdraft: AtomicBool::new(false),
        }
    }

    /// Returns the pool of the [current node](NodeMemory::get_current).
    #[inline]
    pub fn get_current() -> &'static Self {
        NodeMemory::get_current().get_pool()
    }

    /// Sets the limit. [Parts](MemoryPart) that exist already keep their size.
    pub fn set_limit_bytes(&self, limit_bytes: usize) {
        self.limit_bytes.store(limit_bytes.min(UNLIMITED_BYTES), Ordering::Relaxed);
    }

    /// Returns the limit.
    pub fn get_limit_bytes(&self) -> usize {
        self.limit_bytes.load(Ordering::Relaxed)
    }

    /// Returns the least distance between the thresholds of two classes.
    pub fn get_step_bytes(&self) -> usize {
        MAX_STEP_BYTES.min(self.get_limit_bytes() / STEPS_PER_LIMIT)
    }

    /// Bounds the sum of later [reservations](super::MemoryReservation).
    pub fn set_statement_limit_bytes(&self, limit_bytes: usize) {
        self.statement_limit_bytes.store(limit_bytes.min(UNLIMITED_BYTES), Ordering::Relaxed);
    }

    /// Returns the sum of all [reservations](super::MemoryReservation).
    pub fn get_statement_bytes(&self) -> usize {
        self.statement_bytes.load(Ordering::Relaxed)
    }

    /// Replaces one claim of `old_bytes` by one of `new_bytes`, and returns the sum of all claims.
    pub(super) fn replace_claim(&self, old_bytes: usize, new_bytes: usize) -> usize {
        let added_bytes = new_bytes.wrapping_sub(old_bytes);
        self.claimed_bytes.fetch_add(added_bytes, Ordering::Relaxed).wrapping_add(added_bytes)
    }

    fn get_allocated_bytes(&self) -> usize {
        if self.owns_process { get_allocated_bytes() } else { 0 }
    }

    /// Records that the node occupies `used_bytes` now.
    pub fn record_sample(&self, used_bytes: usize) {
        self.overhead_bytes.store(used_bytes.saturating_sub(self.get_allocated_bytes()), Ordering::Relaxed);
    }

    /// Returns the memory that the node occupies. An allocation counts even before its pages are resident.
    pub fn get_used_bytes(&self) -> usize {
        self.overhead_bytes.load(Ordering::Relaxed) + self.get_allocated_bytes()
    }

    /// Returns the usage up to which `class` is granted memory.
    pub fn get_threshold_bytes(&self, class: MemoryClass) -> usize {
        self.get_limit_bytes().saturating_add_signed(class.get_step_offset() * self.get_step_bytes().cast_signed())
    }

    /// Returns how much `class` may still allocate.
    pub fn get_free_bytes(&self, class: MemoryClass) -> usize {
        self.get_attainable_bytes(class, 0)
    }

    /// Returns by how much the usage exceeds the threshold of `class`.
    pub fn get_excess_bytes(&self, class: MemoryClass) -> usize {
        self.get_used_bytes().saturating_sub(self.get_threshold_bytes(class))
    }

    /// Returns the size to which an owner of `owned_bytes` of `class` may grow, or must shrink.
    pub fn get_attainable_bytes(&self, class: MemoryClass, owned_bytes: usize) -> usize {
        self.get_threshold_bytes(class).saturating_add(owned_bytes).saturating_sub(self.get_used_bytes())
    }

    /// Fails with 53200 unless `class` may allocate `byte_count` bytes more.
    #[inline]
    pub fn check_allocation(&self, class: MemoryClass, byte_count: usize) -> SqlResult<()> {
        if self.get_used_bytes().saturating_add(byte_count) <= self.get_threshold_bytes(class) {
            return Ok(());
        }
        Err(self.build_exhaustion_error())
    }

    /// Returns the node's only permit for an allocation that does not fit and cannot be refused, unless it is in use.
    pub fn try_acquire_overdraft(&'static self) -> Option<OverdraftPermit> {
        (!self.has_overdraft.swap(true, Ordering::Relaxed)).then(|| OverdraftPermit(self))
    }

    /// Fails with 53200 unless a session may keep a further prepared statement, cursor or savepoint beside `object_count` of
    /// that kind. A session that has many fails first, so that its leak leaves memory for the statements of the others.
    pub fn check_session_object(&self, object_count: usize) -> SqlResult<()> {
        const SMALL_OBJECT_COUNT: usize = 32;
        self.check_allocation(
            if object_count < SMALL_OBJECT_COUNT { MemoryClass::Serving } else { MemoryClass::Growth },
            0,
        )
    }

    /// The error omits the usage, which would reveal the size of other users' rows.
    #[cold]
    pub(super) fn build_exhaustion_error(&self) -> SqlError {
        SqlError::new(SqlState::OUT_OF_MEMORY, format!("{EXHAUSTION_MESSAGE}={}", self.get_limit_bytes()))
            .with_detail("tidemark.memory lists what each node holds.")
            .with_hint("Retry later, process fewer rows, or add memory.")
    }

    /// Returns whether `error` is a failure of [`Self::check_allocation`].
    pub fn is_exhaustion_error(error: &SqlError) -> bool {
        error.state == SqlState::OUT_OF_MEMORY && error.message.starts_with(EXHAUSTION_MESSAGE)
    }
}

/// The result of [`MemoryPool::try_acquire_overdraft`].
pub struct OverdraftPermit(&'static MemoryPool);

impl Drop for OverdraftPermit {
    fn drop(&mut self) {
        self.0.has_overdraft.store(false, Ordering::Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::MemoryClass::*;
    use super::*;

    proptest! {
        #[test]
        fn each_class_has_a_step_that_no_earlier_class_can_take(limit_mib in 16..1usize << 20) {
            let pool = MemoryPool::new(false);
            pool.set_limit_bytes(limit_mib << 20);
            for pair in [Spillable, Growth, Query, Serving, Release, Cut].windows(2) {
                pool.record_sample(pool.get_used_bytes() + pool.get_free_bytes(pair[0]));
                prop_assert!(MemoryPool::is_exhaustion_error(&pool.check_allocation(pair[0], 1).unwrap_err()));
                prop_assert!(pool.check_allocation(pair[1], pool.get_step_bytes()).is_ok());
            }
            prop_assert!(pool.get_threshold_bytes(Cut) <= (limit_mib << 20) / 8 * 9);
        }
    }

    #[test]
    fn an_allocation_counts_before_the_next_sample() {
        // The buffer is never resident, and far larger than what concurrent tests allocate.
        let (pool, buffer_bytes) = (MemoryPool::new(true), 2 << 30);
        pool.set_limit_bytes(pool.get_used_bytes() + buffer_bytes / 2);
        let buffer = std::hint::black_box(Vec::<u8>::with_capacity(buffer_bytes));
        assert!(pool.check_allocation(Serving, 0).is_err());
        std::thread::spawn(move || drop(buffer)).join().unwrap();
        assert!(pool.check_allocation(Serving, 0).is_ok());
    }
}
