//! The statements' part of a node's [`MemoryPool`].
//!
//! Whatever holds rows for a client owns a [`MemoryReservation`] of their size, which it returns when it is
//! dropped. A reservation that does not fit fails at once instead of waiting, because its owner may hold others.
//!
//! Invariant: the reservations of a pool never sum to more than its limit for statements. The last eighth of that is
//! kept for small reservations, so that large statements cannot stop lookups and short writes.

use std::sync::atomic::{AtomicUsize, Ordering};

use super::{MemoryClass, MemoryPool};
use crate::{Row, SqlError, SqlResult, SqlState};

/// Sizes up to this are not counted, so that a lookup touches no shared memory.
const UNCOUNTED_BYTES: usize = 16 << 10;
/// Reservations are multiples of this, so that growing by one row rarely touches shared memory.
const GRANULE_BYTES: usize = 32 << 10;
/// The largest reservation that may use the last eighth of the limit.
pub const SMALL_RESERVATION_BYTES: usize = 1 << 20;

impl MemoryPool {
    /// Returns the total that a reservation of `byte_count` bytes may lead to.
    fn get_usable_bytes(&self, byte_count: usize) -> usize {
        let limit_bytes = self.statement_limit_bytes.load(Ordering::Relaxed);
        if byte_count <= SMALL_RESERVATION_BYTES { limit_bytes } else { limit_bytes - limit_bytes / 8 }
    }

    #[cold]
    fn build_statement_limit_error(&self, byte_count: usize, other_bytes: usize) -> SqlError {
        let limit_bytes = self.statement_limit_bytes.load(Ordering::Relaxed);
        let message = format!("the statements of this frontend exceed its memory limit of {limit_bytes} bytes");
        SqlError::new(SqlState::OUT_OF_MEMORY, message)
            .with_detail(format!("The request was for {byte_count} bytes, and {other_bytes} bytes are in use."))
            .with_hint("Retry later or on another frontend, select fewer rows, or raise --max-memory-bytes and --memory-limit-bytes.")
    }
}

/// A part of a [`MemoryPool`], by default the current node's. One thread at a time may change it.
///
/// ```
/// use tidemark_repr::memory::{MemoryReservation, NodeMemory};
///
/// let pool = NodeMemory::create().get_pool();
/// pool.set_statement_limit_bytes(16 << 20);
/// let (first, second) = (MemoryReservation::new(pool), MemoryReservation::new(pool));
/// assert!(first.grow_to(10 << 20).is_ok());
/// assert!(second.grow_to(10 << 20).is_err());
/// drop(first);
/// assert!(second.grow_to(10 << 20).is_ok());
/// ```
#[derive(Debug)]
pub struct MemoryReservation {
    pool: &'static MemoryPool,
    byte_count: AtomicUsize,
}

impl Default for MemoryReservation {
    fn default() -> Self {
        Self::new(MemoryPool::get_current())
    }
}

fn round_up_bytes(byte_count: usize) -> usize {
    match byte_count {
        ..=UNCOUNTED_BYTES => 0,
        _ => byte_count.checked_next_multiple_of(GRANULE_BYTES).unwrap_or(usize::MAX),
    }
}

impl MemoryReservation {
    /// Creates an empty reservation.
    pub fn new(pool: &'static MemoryPool) -> Self {
        Self { pool, byte_count: AtomicUsize::new(0) }
    }

    /// Reserves `byte_count` bytes of the current node's pool, or fails with 53200.
    pub fn reserve_bytes(byte_count: usize) -> SqlResult<Self> {
        let reservation = Self::default();
        reservation.grow_to(byte_count).map(|()| reservation)
    }

    /// Reserves the size of `rows`.
    pub fn reserve_rows<'a>(rows: impl IntoIterator<Item = &'a Row>) -> SqlResult<Self> {
        Self::reserve_bytes(rows.into_iter().map(|row| size_of::<Row>() + row.get_heap_size()).sum())
    }

    /// Makes the reservation cover at least `byte_count` bytes. If it fails with 53200, nothing changes.
    #[inline]
    pub fn grow_to(&self, byte_count: usize) -> SqlResult<()> {
        if byte_count <= self.byte_count.load(Ordering::Relaxed).max(UNCOUNTED_BYTES) {
            return Ok(());
        }
        self.resize(byte_count)
    }

    /// Grows or shrinks the reservation to `byte_count` bytes. Only growing can fail.
    pub fn resize(&self, byte_count: usize) -> SqlResult<()> {
        let (old_bytes, new_bytes) = (self.byte_count.load(Ordering::Relaxed), round_up_bytes(byte_count));
        if new_bytes > old_bytes {
            let class = if new_bytes <= SMALL_RESERVATION_BYTES { MemoryClass::Serving } else { MemoryClass::Query };
            self.pool.check_allocation(class, new_bytes - old_bytes)?;
            let usable_bytes = self.pool.get_usable_bytes(new_bytes);
            let add = |total: usize| total.checked_add(new_bytes - old_bytes).filter(|sum| *sum <= usable_bytes);
            let result = self.pool.statement_bytes.fetch_update(Ordering::Relaxed, Ordering::Relaxed, add);
            result.map_err(|total| self.pool.build_statement_limit_error(byte_count, total - old_bytes))?;
        } else if new_bytes < old_bytes {
            self.pool.statement_bytes.fetch_sub(old_bytes - new_bytes, Ordering::Relaxed);
        }
        self.byte_count.store(new_bytes, Ordering::Relaxed);
        Ok(())
    }

    /// Like [`Self::grow_to`] for updates that their reader does not wait for. They may use only the first half of the
    /// memory for large statements. Returns whether the reservation covers `byte_count`.
    pub fn try_grow_backlog(&self, byte_count: usize) -> bool {
        /// A backlog of this size is kept even if memory is short, so that a reader that keeps up is not suspended.
        const SMALL_BACKLOG_BYTES: usize = 16 << 10;
        let has_spare_memory = || self.get_attainable_bytes() >= self.pool.get_statement_bytes() + 2 * byte_count;
        (byte_count <= SMALL_BACKLOG_BYTES || has_spare_memory()) && self.grow_to(byte_count).is_ok()
    }

    /// Returns the size to which the reservation could grow now, if that is large.
    pub fn get_attainable_bytes(&self) -> usize {
        let free_bytes = self.pool.get_usable_bytes(usize::MAX).saturating_sub(self.pool.get_statement_bytes());
        free_bytes
            .min(self.pool.get_free_bytes(MemoryClass::Query))
            .saturating_add(self.byte_count.load(Ordering::Relaxed))
    }
}

impl Drop for MemoryReservation {
    #[inline]
    fn drop(&mut self) {
        let byte_count = *self.byte_count.get_mut();
        if byte_count > 0 {
            self.pool.statement_bytes.fetch_sub(byte_count, Ordering::Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const LIMIT_BYTES: usize = 16 << 20;

    proptest! {
        #[test]
        fn reservations_stay_within_the_limit_and_are_returned(
            steps in prop::collection::vec((0..24usize, 0..24u32, any::<usize>()), 0..200),
        ) {
            let pool = Box::leak(Box::new(MemoryPool::new(false)));
            pool.set_statement_limit_bytes(LIMIT_BYTES);
            let reservations: Vec<_> = (0..24).map(|_| MemoryReservation::new(pool)).collect();
            let mut sizes = [0; 24];
            for (index, bit_count, bits) in steps {
                let byte_count = bits % (1 << bit_count);
                let rounded_bytes = round_up_bytes(byte_count);
                let total_bytes = sizes.iter().sum::<usize>() - sizes[index] + rounded_bytes;
                let eighths = if byte_count <= SMALL_RESERVATION_BYTES { 8 } else { 7 };
                let should_fit = rounded_bytes <= sizes[index] || total_bytes <= LIMIT_BYTES / 8 * eighths;
                prop_assert_eq!(reservations[index].resize(byte_count).is_ok(), should_fit);
                if should_fit {
                    sizes[index] = rounded_bytes;
                }
                prop_assert_eq!(pool.get_statement_bytes(), sizes.iter().sum::<usize>());
                prop_assert!(pool.get_statement_bytes() <= LIMIT_BYTES);
            }
            prop_assert!(reservations[0].grow_to(usize::MAX).is_err());
            drop(reservations);
            prop_assert_eq!(pool.get_statement_bytes(), 0);
        }
    }
}
