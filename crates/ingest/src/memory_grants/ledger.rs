//! Both sides of a grant, as state machines without I/O.

use std::collections::BTreeMap;

use tidemark_protocol::memory_grant::{GrantRequest, WriteBytes};
use tidemark_repr::NodeId;

/// A grant that is not renewed for this long belongs to a worker that is gone.
const GRANT_LIFETIME_MS: u64 = 3_000;
/// An unused grant is renewed after this time.
const IDLE_RENEWAL_MS: u64 = 1_000;
/// Half of the bytes that a leader has applied count as applied on its followers after this time, several times their delay.
const IN_FLIGHT_HALF_LIFE_MS: f64 = 150.0;

/// The memory that one write needs on each replica.
#[derive(Clone, Copy, Debug)]
pub(crate) struct WriteCost {
    pub byte_count: usize,
    pub has_upsert: bool,
}

impl WriteCost {
    fn select_bytes(self, bytes: &mut WriteBytes) -> &mut usize {
        if self.has_upsert { &mut bytes.upsert_bytes } else { &mut bytes.delete_bytes }
    }
}

struct Grant {
    granted: WriteBytes,
    in_flight_bytes: usize,
    granted_at_ms: u64,
}

/// The grants that one worker has given.
#[derive(Default)]
pub(super) struct Grantor {
    grants: BTreeMap<NodeId, Grant>,
}

impl Grantor {
    /// Grants what `request` requires if that much of `free` is not granted to others, and otherwise a share of it for one of
    /// `leader_count` workers. The shares sum to at most half of `free` and to `max_shared_bytes`, so that a large write fits.
    pub fn grant_bytes(
        &mut self,
        request: GrantRequest,
        free: WriteBytes,
        (leader_count, max_shared_bytes): (usize, usize),
        now_ms: u64,
    ) -> WriteBytes {
        let GrantRequest { leader, in_flight_bytes, required } = request;
        self.grants.retain(|node, grant| *node != leader && now_ms < grant.granted_at_ms + GRANT_LIFETIME_MS);
        let compute_grant = |select_bytes: fn(WriteBytes) -> usize| {
            let others = self.grants.values().map(|grant| select_bytes(grant.granted) + grant.in_flight_bytes);
            let ungranted_bytes = select_bytes(free).saturating_sub(in_flight_bytes + others.sum::<usize>());
            let share_bytes = (select_bytes(free) / 2).min(max_shared_bytes) / leader_count.max(1);
            let required_bytes = Some(select_bytes(required)).filter(|byte_count| *byte_count <= ungranted_bytes);
            share_bytes.min(ungranted_bytes).max(required_bytes.unwrap_or(0))
        };
        let granted = WriteBytes {
            upsert_bytes: compute_grant(|bytes| bytes.upsert_bytes),
            delete_bytes: compute_grant(|bytes| bytes.delete_bytes),
        };
        self.grants.insert(leader, Grant { granted, in_flight_bytes, granted_at_ms: now_ms });
        granted
    }
}

/// What is left of the grant of one worker.
#[derive(Default)]
pub(super) struct Credit {
    /// `None` while the worker does not answer. Its logs then continue without it.
    remaining: Option<WriteBytes>,
    /// The cost that was admitted since the last request.
    spent_bytes: usize,
    /// The cost of the admitted writes that the leader has neither applied nor aborted.
    undecided_bytes: usize,
    /// The cost of the writes that were decided since the last request.
    decided_bytes: usize,
    /// The part of the decided writes that counted as in flight in the last request.
    decaying_bytes: usize,
    required: WriteBytes,
    requested_at_ms: Option<u64>,
    is_renewing: bool,
}

impl Credit {
    /// Returns whether the grant covers `cost`. If not, the next request asks for it.
    pub fn request_cost(&mut self, cost: WriteCost) -> bool {
        let is_covered = self.remaining.is_none_or(|mut bytes| cost.byte_count <= *cost.select_bytes(&mut bytes));
        if !is_covered {
            let required_bytes = cost.select_bytes(&mut self.required);
            *required_bytes = cost.byte_count.max(*required_bytes);
        }
        is_covered
    }

    /// Subtracts an admitted write. It is in flight until [`Self::release_bytes`], however long that takes.
    pub fn spend_bytes(&mut self, byte_count: usize) {
        self.undecided_bytes += byte_count;
        self.subtract_bytes(byte_count);
    }

    /// Records that the leader has applied or aborted a write.
    pub fn release_bytes(&mut self, byte_count: usize) {
        // The credit may be newer than the write.
        self.undecided_bytes = self.undecided_bytes.saturating_sub(byte_count);
        self.decided_bytes += byte_count;
    }

    /// Both kinds of write draw on the same memory.
    fn subtract_bytes(&mut self, byte_count: usize) {
        self.spent_bytes += byte_count;
        if let Some(WriteBytes { upsert_bytes, delete_bytes }) = &mut self.remaining {
            *upsert_bytes = upsert_bytes.saturating_sub(byte_count);
            *delete_bytes = delete_bytes.saturating_sub(byte_count);
        }
    }

    /// Returns the request of `leader` if one is due. [`Self::record_grant`] must follow it.
    pub fn take_request(&mut self, leader: NodeId, now_ms: u64) -> Option<GrantRequest> {
        let elapsed_ms = self.requested_at_ms.map_or(IDLE_RENEWAL_MS, |time_ms| now_ms - time_ms);
        let in_flight_bytes = self.undecided_bytes + self.decided_bytes + self.decaying_bytes;
        let is_idle = in_flight_bytes == 0 && self.required == WriteBytes::default();
        if self.is_renewing || (is_idle && elapsed_ms < IDLE_RENEWAL_MS) {
            return None;
        }
        let earlier_bytes = self.decaying_bytes as f64 * 0.5f64.powf(elapsed_ms as f64 / IN_FLIGHT_HALF_LIFE_MS);
        (self.decaying_bytes, self.spent_bytes) = (earlier_bytes as usize + std::mem::take(&mut self.decided_bytes), 0);
        (self.requested_at_ms, self.is_renewing) = (Some(now_ms), true);
        Some(GrantRequest {
            leader,
            in_flight_bytes: self.undecided_bytes + self.decaying_bytes,
            required: std::mem::take(&mut self.required),
        })
    }

    /// Records the response to the last request, or that there was none.
    pub fn record_grant(&mut self, granted: Option<WriteBytes>) {
        (self.remaining, self.is_renewing) = (granted, false);
        let unreported_bytes = std::mem::take(&mut self.spent_bytes);
        self.subtract_bytes(unreported_bytes);
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    const FREE_BYTES: usize = 100_000;

    fn renew_grants(grantor: &mut Grantor, credits: &mut [Credit], used_bytes: usize, now_ms: u64) {
        let free = WriteBytes { upsert_bytes: FREE_BYTES - used_bytes, delete_bytes: 2 * FREE_BYTES - used_bytes };
        let limits = (credits.len(), FREE_BYTES / 10);
        for (credit, leader) in credits.iter_mut().zip(0..) {
            if let Some(request) = credit.take_request(NodeId(leader), now_ms) {
                credit.record_grant(Some(grantor.grant_bytes(request, free, limits, now_ms)));
            }
        }
    }

    #[test]
    fn concurrent_leaders_fill_a_worker_without_exceeding_it_and_can_still_delete() {
        for seed in 0..50 {
            let (mut random, mut grantor, mut used_bytes) = (StdRng::seed_from_u64(seed), Grantor::default(), 0);
            let mut credits = [(); 5].map(|()| Credit::default());
            for now_ms in (0..20_000).step_by(100) {
                renew_grants(&mut grantor, &mut credits, used_bytes, now_ms);
                for _ in 0..10 {
                    let cost = WriteCost { byte_count: 1 << random.random_range(0..17), has_upsert: true };
                    let credit = &mut credits[random.random_range(0..5)];
                    if credit.request_cost(cost) {
                        credit.spend_bytes(cost.byte_count);
                        used_bytes += cost.byte_count;
                        credit.release_bytes(cost.byte_count);
                    }
                }
                assert!(used_bytes <= FREE_BYTES, "seed {seed}");
            }
            assert!(used_bytes > FREE_BYTES * 99 / 100, "seed {seed}");
            assert!(credits[0].request_cost(WriteCost { byte_count: 1_000, has_upsert: false }));
        }
    }

    #[test]
    fn writes_that_wait_for_a_cut_keep_their_part_of_the_free_memory() {
        let (mut grantor, mut credits, mut admitted_bytes) =
            (Grantor::default(), [(); 3].map(|()| Credit::default()), 0);
        let cost = WriteCost { byte_count: FREE_BYTES / 8, has_upsert: true };
        for (now_ms, index) in (0..60_000).step_by(100).zip((0..3).cycle()) {
            renew_grants(&mut grantor, &mut credits, 0, now_ms);
            for credit in &mut credits[index..] {
                if credit.request_cost(cost) {
                    credit.spend_bytes(cost.byte_count);
                    admitted_bytes += cost.byte_count;
                }
            }
        }
        assert!((FREE_BYTES / 2..=FREE_BYTES).contains(&admitted_bytes), "{admitted_bytes} bytes were admitted");
    }

    #[test]
    fn a_large_write_gets_most_of_the_free_memory_on_request() {
        let (mut grantor, mut credits) = (Grantor::default(), [(); 5].map(|()| Credit::default()));
        let cost = WriteCost { byte_count: FREE_BYTES * 9 / 10, has_upsert: true };
        renew_grants(&mut grantor, &mut credits, 0, 0);
        assert_eq!(credits.each_mut().map(|credit| credit.request_cost(cost)), [false; 5]);
        renew_grants(&mut grantor, &mut credits, 0, 100);
        assert_eq!(credits.each_mut().map(|credit| credit.request_cost(cost)), [true, false, false, false, false]);
        credits[1].record_grant(None);
        assert!(credits[1].request_cost(cost));
    }
}
