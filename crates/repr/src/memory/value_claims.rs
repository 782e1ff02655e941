//! The memory for the large values that expressions build.
//!
//! A computation claims the size of a large value before it builds it, and keeps the claim until the value is freed. Claims
//! are granted in the order of their first request, while the pool has memory for them.
//!
//! # Invariant
//!
//! A claim that does not fit is granted only while no other one is. So the values exceed the threshold of queries by at most
//! those of one row. A waiting claim is zero, so no two computations wait for each other.

use std::collections::BTreeMap;

use super::{MemoryClass, MemoryPool};

/// The granted bytes of each claim, by age. A waiting claim has `None`.
pub(super) type ValueClaims = BTreeMap<u64, Option<usize>>;

/// The answer to [`ValueClaim::request_bytes`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ClaimStatus {
    Granted,
    /// Other computations must free their values first.
    Queued,
    /// The bytes do not fit, although no other claim is granted.
    Exhausted,
}

/// The claim of one computation.
pub(crate) struct ValueClaim {
    pool: &'static MemoryPool,
    ticket: u64,
}

impl ValueClaim {
    pub fn new(pool: &'static MemoryPool) -> Self {
        let mut claims = pool.value_claims.lock();
        let ticket = claims.last_key_value().map_or(0, |(ticket, _)| ticket + 1);
        claims.insert(ticket, None);
        Self { pool, ticket }
    }

    /// Replaces the claim by one of `byte_count` bytes. If `may_exceed`, the result is never [`ClaimStatus::Exhausted`].
    pub fn request_bytes(&self, byte_count: usize, may_exceed: bool) -> ClaimStatus {
        let mut claims = self.pool.value_claims.lock();
        let was_granted = claims.insert(self.ticket, None).flatten().is_some();
        let other_bytes: usize = claims.values().flatten().sum();
        let fits = self.pool.get_free_bytes(MemoryClass::Query) >= byte_count + other_bytes;
        // A computation that has values already frees them sooner than one that has yet to start.
        let is_next = was_granted || claims.range(..self.ticket).all(|(_, claim)| claim.is_some());
        if !is_next || !fits && other_bytes > 0 {
            return ClaimStatus::Queued;
        } else if !fits && !may_exceed {
            return ClaimStatus::Exhausted;
        }
        claims.insert(self.ticket, Some(byte_count));
        ClaimStatus::Granted
    }
}

impl Drop for ValueClaim {
    fn drop(&mut self) {
        self.pool.value_claims.lock().remove(&self.ticket);
    }
}

#[cfg(test)]
mod tests {
    use super::ClaimStatus::*;
    use super::*;

    #[test]
    fn claims_are_granted_in_order_and_only_a_lone_one_exceeds_the_pool() {
        let pool = Box::leak(Box::new(MemoryPool::new(false)));
        pool.set_limit_bytes(160);
        let [first, second, third] = [(); 3].map(|()| ValueClaim::new(pool));
        assert_eq!(first.request_bytes(100, false), Granted);
        assert_eq!([second.request_bytes(100, true), third.request_bytes(10, false)], [Queued; 2]);
        drop(first);
        assert_eq!([second.request_bytes(100, false), third.request_bytes(10, false)], [Granted; 2]);
        assert_eq!([second.request_bytes(200, true), third.request_bytes(200, false)], [Queued, Exhausted]);
        assert_eq!([second.request_bytes(200, true), third.request_bytes(200, true)], [Granted, Queued]);
    }
}
