//! Where a new leader continues the timeline. No I/O.
//!
//! Deadlines are timestamps, so an outage must take time on the timeline. The wall clock provides that only while the
//! timeline is not ahead of it.

use tidemark_repr::{NodeId, Timestamp};
use tokio::time::Instant;

use crate::config::to_millis;
use crate::state::State;

/// The most that a wall clock adds, which may have been corrected during the outage. It exceeds the deadline of the
/// largest write.
const MAX_WALL_CLOCK_OUTAGE_MS: u64 = 65_000;
/// An outage of unknown length counts as the deadline of an ordinary write and a margin. More would expire temporal rows
/// that much earlier.
const UNKNOWN_OUTAGE_MS: u64 = 11_000;
/// A wall clock that is further behind that of the last cut says nothing about the outage.
const MAX_CLOCK_SKEW_MS: u64 = 1000;
/// Smaller changes of the clock lead are jitter, and are not replicated.
const CLOCK_LEAD_TOLERANCE_MS: u64 = 100;

/// What one process has seen of the timeline.
#[derive(Default)]
pub(crate) struct TimelineEstimate {
    /// The cut that was applied with the least delay, and when.
    anchor: Option<(Timestamp, Instant)>,
    /// Later cuts were made while this process ran.
    recovered_cut: Option<Timestamp>,
}

impl TimelineEstimate {
    pub(crate) fn record_cut(&mut self, timestamp: Timestamp, now: Instant) {
        if timestamp > self.extrapolate_anchor(now) {
            self.anchor = Some((timestamp, now));
        }
    }

    /// Notes that `last_cut` covers all cuts that were committed when this process started.
    pub(crate) fn record_recovery(&mut self, last_cut: Timestamp) {
        self.recovered_cut = Some(last_cut);
    }

    fn extrapolate_anchor(&self, now: Instant) -> Timestamp {
        self.anchor.map_or(0, |(timestamp, applied_at)| timestamp + to_millis(now - applied_at))
    }

    /// Returns the timestamp that the timeline of `state` would have reached without the outage.
    pub(crate) fn estimate_timestamp(
        &self,
        state: &State,
        leader: NodeId,
        wall_clock_ms: u64,
        now: Instant,
    ) -> Timestamp {
        let measured = self.extrapolate_anchor(now).max(state.last_cut);
        if self.recovered_cut.is_some_and(|recovered_cut| recovered_cut < state.last_cut) {
            return measured;
        }
        // The last leader's lead includes its skew from this clock, which must not be added at every restart.
        let own_lead_ms = state.leader_clock_leads_ms.get(&leader).copied().unwrap_or(state.clock_lead_ms);
        let by_wall_clock = wall_clock_ms + own_lead_ms.min(state.clock_lead_ms);
        let outage_ms = if own_lead_ms == state.clock_lead_ms && by_wall_clock + MAX_CLOCK_SKEW_MS < state.last_cut {
            UNKNOWN_OUTAGE_MS
        } else {
            by_wall_clock.saturating_sub(state.last_cut).min(MAX_WALL_CLOCK_OUTAGE_MS)
        };
        measured.max(state.last_cut + outage_ms)
    }
}

/// Returns how far `timestamp` is ahead of the `wall_clock_ms` of `leader`, if that differs from the replicated leads.
pub(crate) fn find_clock_lead_change(
    state: &State,
    leader: NodeId,
    timestamp: Timestamp,
    wall_clock_ms: u64,
) -> Option<(NodeId, u64)> {
    let lead_ms = timestamp.saturating_sub(wall_clock_ms);
    let is_recorded = state.leader_clock_leads_ms.get(&leader) == Some(&state.clock_lead_ms);
    (!is_recorded || lead_ms.abs_diff(state.clock_lead_ms) > CLOCK_LEAD_TOLERANCE_MS).then_some((leader, lead_ms))
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    const LAST_CUT: Timestamp = 9_000_000;
    const LAST_WALL_CLOCK_MS: u64 = 5_000_000;

    fn build_state() -> State {
        let mut state = State::default();
        state.clock_lead_ms = find_clock_lead_change(&state, NodeId(1), LAST_CUT, LAST_WALL_CLOCK_MS).unwrap().1;
        state.last_cut = LAST_CUT;
        State::decode(&state.encode().unwrap()).unwrap()
    }

    #[test]
    fn a_restarted_leader_adds_a_bounded_outage_from_its_wall_clock() {
        let (mut estimate, now) = (TimelineEstimate::default(), Instant::now());
        estimate.record_cut(LAST_CUT, now);
        estimate.record_recovery(LAST_CUT);
        for (elapsed_ms, expected_ms) in [(14_000, 14_000), (3_600_000, 65_000), (-300, 0), (-60_000, 11_000)] {
            let wall_clock_ms = LAST_WALL_CLOCK_MS.saturating_add_signed(elapsed_ms);
            assert_eq!(
                estimate.estimate_timestamp(&build_state(), NodeId(1), wall_clock_ms, now),
                LAST_CUT + expected_ms
            );
        }
    }

    #[test]
    fn restarts_with_constant_skew_do_not_accumulate_a_lead() {
        let (mut state, mut leads_ms) = (State::default(), Vec::new());
        for restart in 0..30 {
            let (leader, time_ms) = (NodeId(restart % 3), LAST_WALL_CLOCK_MS + 500 * u64::from(restart));
            let wall_clock_ms = time_ms - [0, 20_000, 700][leader.0 as usize];
            let estimate =
                TimelineEstimate::default().estimate_timestamp(&state, leader, wall_clock_ms, Instant::now());
            state.last_cut = estimate.max(wall_clock_ms);
            if let Some((_, lead_ms)) = find_clock_lead_change(&state, leader, state.last_cut, wall_clock_ms) {
                state.clock_lead_ms = lead_ms;
                state.leader_clock_leads_ms.insert(leader, lead_ms);
            }
            leads_ms.push(state.last_cut.saturating_sub(time_ms));
        }
        assert!(leads_ms[3..].iter().max() <= leads_ms[..3].iter().max(), "{leads_ms:?}");
    }

    #[test]
    fn a_former_follower_measures_the_outage_without_its_wall_clock() {
        let (mut estimate, start) = (TimelineEstimate::default(), Instant::now());
        estimate.record_recovery(LAST_CUT - 5000);
        estimate.record_cut(LAST_CUT - 10, start);
        // The last cut is committed only by the election.
        let now = start + Duration::from_millis(17_010);
        estimate.record_cut(LAST_CUT, now);
        for wall_clock_ms in [0, LAST_WALL_CLOCK_MS, LAST_WALL_CLOCK_MS + 600_000] {
            assert_eq!(estimate.estimate_timestamp(&build_state(), NodeId(1), wall_clock_ms, now), LAST_CUT + 17_000);
        }
    }
}
