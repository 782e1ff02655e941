//! When the leader hands over to another coordinator: a pure state machine.
//!
//! Raft keeps a leader whose followers hear from it within the election timeout, however slow it is. So each coordinator
//! measures its **quorum delay**: the time from when a probe is due until a majority has answered. That includes its own
//! pauses, its wait for a core and its links, and predicts the time of a cut under its leadership. Only a comparison causes
//! a handover, so a load or a distance that affects all coordinators causes none.
//!
//! A coordinator that has handed over neither does so again nor succeeds another before its backoff has ended. A condition
//! that every leader meets therefore costs at most one handover per coordinator and backoff.

use std::collections::VecDeque;
use std::time::Duration;

use tidemark_protocol::coordinator::{CoordinatorStatus, QuorumDelay};
use tidemark_repr::NodeId;
use tidemark_timeline::Backoff;

/// The delay that `rank` of the last `sample_count` samples reach. Below `min_delay_ms` it justifies no handover.
struct Statistic {
    sample_count: usize,
    rank: usize,
    min_delay_ms: u32,
}

/// Slow links, or a small share of the CPU time.
const FREQUENT: Statistic = Statistic { sample_count: 20, rank: 7, min_delay_ms: 40 };
/// Repeated pauses that come close to the lease of a leader.
const REPEATED: Statistic = Statistic { sample_count: 64, rank: 3, min_delay_ms: 200 };
/// A successor's delay is at most the leader's divided by this.
const MIN_SPEEDUP: u32 = 4;
const INITIAL_BACKOFF: Backoff = Backoff::new(Duration::from_secs(2), Duration::from_secs(32));

/// The latest quorum delays of this coordinator, newest first.
#[derive(Default)]
pub(crate) struct DelaySamples(VecDeque<u32>);

impl DelaySamples {
    pub(crate) fn record_sample(&mut self, delay_ms: u32) {
        self.0.truncate(REPEATED.sample_count - 1);
        self.0.push_front(delay_ms);
    }

    /// Returns `None` until there are enough samples to compare.
    pub(crate) fn compute_delay(&self) -> Option<QuorumDelay> {
        let compute_statistic = |Statistic { sample_count, rank, .. }| {
            let mut samples = Vec::from_iter(self.0.iter().copied().take(sample_count));
            samples.sort_unstable();
            samples.into_iter().nth_back(rank - 1)
        };
        Some(QuorumDelay { frequent_ms: compute_statistic(FREQUENT)?, repeated_ms: compute_statistic(REPEATED)? })
    }
}

fn is_much_faster(successor: QuorumDelay, leader: QuorumDelay) -> bool {
    let is_gain = |statistic: Statistic, successor_ms: u32, leader_ms| {
        leader_ms >= statistic.min_delay_ms.max(successor_ms.saturating_mul(MIN_SPEEDUP))
    };
    is_gain(FREQUENT, successor.frequent_ms, leader.frequent_ms)
        || is_gain(REPEATED, successor.repeated_ms, leader.repeated_ms)
}

/// Returns the one of the voting `followers` that should replace a leader with `own_delay`. If that `is_isolated` from the
/// other nodes, any will do that is not much slower.
pub(crate) fn choose_successor(
    own_delay: QuorumDelay,
    is_isolated: bool,
    followers: impl Iterator<Item = (NodeId, CoordinatorStatus)>,
) -> Option<NodeId> {
    let candidates =
        followers.filter_map(|(node, status)| Some((status.delay.filter(|_| !status.is_backing_off)?, node)));
    let is_better = |delay| (is_isolated || is_much_faster(delay, own_delay)) && !is_much_faster(own_delay, delay);
    candidates.filter(|(delay, _)| is_better(*delay)).min().map(|(_, node)| node)
}

/// Spaces the handovers of one process.
pub(crate) struct HandoverBackoff {
    backoff: Backoff,
    ends_at_ms: u64,
}

impl Default for HandoverBackoff {
    fn default() -> Self {
        Self { backoff: INITIAL_BACKOFF, ends_at_ms: 0 }
    }
}

impl HandoverBackoff {
    pub(crate) fn is_active(&self, now_ms: u64) -> bool {
        now_ms < self.ends_at_ms
    }

    /// Starts the next backoff. It is the shortest again if the last one ended two longest ones ago.
    pub(crate) fn record_handover(&mut self, now_ms: u64) {
        assert!(!self.is_active(now_ms), "a handover at {now_ms} ms precedes the end of the backoff");
        if Duration::from_millis(now_ms - self.ends_at_ms) > 2 * self.backoff.get_max_delay() {
            self.backoff = INITIAL_BACKOFF;
        }
        self.ends_at_ms = now_ms + crate::config::to_millis(self.backoff.record_failure());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the delay after `slow_ms` in every `period`-th sample, and 1 ms in the others.
    fn measure_delay(slow_ms: u32, period: usize) -> QuorumDelay {
        let mut samples = DelaySamples::default();
        (1..=200).for_each(|index| samples.record_sample(if index % period == 0 { slow_ms } else { 1 }));
        samples.compute_delay().unwrap()
    }

    fn hands_over(own_delay: QuorumDelay, is_isolated: bool, delay: QuorumDelay, is_backing_off: bool) -> bool {
        let status = CoordinatorStatus { delay: Some(delay), is_backing_off, listed_count: 3, can_vote: true };
        choose_successor(own_delay, is_isolated, [(NodeId(1), status)].into_iter()).is_some()
    }

    #[test]
    fn only_lasting_delays_that_a_follower_lacks_cause_a_handover() {
        let healthy = measure_delay(1, 1);
        for (slow_ms, period, expected) in
            [(50, 1, true), (60, 2, true), (300, 15, true), (900, 40, false), (20, 1, false)]
        {
            let impaired = measure_delay(slow_ms, period);
            assert_eq!(hands_over(impaired, false, healthy, false), expected, "{slow_ms} ms in 1 of {period}");
            assert!(!hands_over(impaired, false, measure_delay(slow_ms / 2, period), false));
        }
    }

    #[test]
    fn an_isolated_leader_hands_over_unless_the_follower_is_slow_or_backing_off() {
        let healthy = measure_delay(1, 1);
        assert!(hands_over(healthy, true, healthy, false));
        assert!(!hands_over(healthy, true, healthy, true));
        assert!(!hands_over(healthy, true, measure_delay(100, 1), false));
    }

    #[test]
    fn the_backoff_doubles_up_to_its_bound_and_resets_after_a_long_interval() {
        let mut backoff = HandoverBackoff::default();
        let mut hand_over_after = |interval_ms| {
            let now_ms = backoff.ends_at_ms + interval_ms;
            backoff.record_handover(now_ms);
            (backoff.ends_at_ms - now_ms) / 1000
        };
        assert_eq!([0, 0, 0, 0, 0, 60_000, 70_000].map(&mut hand_over_after), [2, 4, 8, 16, 32, 32, 2]);
    }
}
