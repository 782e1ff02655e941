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
/// Smaller changes of the clock lead are jitter, and are neither replicated nor stored.
const CLOCK_LEAD_TOLERANCE_MS: u64 = 100;

/// What one process has seen of the timeline.
#[derive(Default)]
pub(crate) struct TimelineEstimate {
    /// The cut that was applied with the least delay, and when.
    anchor: Option<(Timestamp, Instant)>,
    /// Later cuts were made while this process ran.
    recovered_cut: Option<Timestamp>,
    /// How far the timeline was ahead of this node's wall clock when an earlier process last measured it.
    stored_lead_ms: Option<u64>,
}

impl TimelineEstimate {
    pub(crate) fn new(stored_lead_ms: Option<u64>) -> Self {
        Self { stored_lead_ms, ..Self::default() }
    }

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

    /// Returns the timestamp at `now` by the monotonic clock, if `last_cut` was made while this process ran.
    pub(crate) fn measure_timestamp(&self, last_cut: Timestamp, now: Instant) -> Option<Timestamp> {
        (self.recovered_cut? < last_cut).then(|| self.extrapolate_anchor(now).max(last_cut))
    }

    /// Returns the timestamp that the timeline of `state` would have reached without the outage.
    pub(crate) fn estimate_timestamp(
        &self,
        state: &State,
        leader: NodeId,
        wall_clock_ms: u64,
        now: Instant,
    ) -> Timestamp {
        if let Some(timestamp) = self.measure_timestamp(state.last_cut, now) {
            return timestamp;
        }
        // The last leader's lead includes its skew from this clock, which must not be added at every restart.
        let own_lead_ms = state.leader_clock_leads_ms.get(&leader).copied();
        let replicated_lead_ms = own_lead_ms.map(|lead_ms| lead_ms.min(state.clock_lead_ms));
        // The replicated lead commits with its cut, so it covers a step that the file has missed.
        let lead_ms = self.stored_lead_ms.max(replicated_lead_ms).unwrap_or(state.clock_lead_ms);
        let is_lead_current =
            self.stored_lead_ms.is_some() || own_lead_ms.is_none_or(|lead_ms| lead_ms == state.clock_lead_ms);
        let by_wall_clock = wall_clock_ms + lead_ms;
        let outage_ms = if is_lead_current && by_wall_clock + MAX_CLOCK_SKEW_MS < state.last_cut {
            UNKNOWN_OUTAGE_MS
        } else {
            by_wall_clock.saturating_sub(state.last_cut).min(MAX_WALL_CLOCK_OUTAGE_MS)
        };
        self.extrapolate_anchor(now).max(state.last_cut + outage_ms)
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

/// Returns the lead that replaces `stored_lead_ms`, if that is absent or differs from `measured_lead_ms`.
pub(crate) fn find_stored_lead_change(stored_lead_ms: Option<u64>, measured_lead_ms: u64) -> Option<u64> {
    let is_accurate = |lead_ms: u64| lead_ms.abs_diff(measured_lead_ms) <= CLOCK_LEAD_TOLERANCE_MS;
    // Stored jitter would move the timeline ahead of synchronized clocks at a restart.
    (!stored_lead_ms.is_some_and(is_accurate)).then_some(if is_accurate(0) { 0 } else { measured_lead_ms })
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
    fn stored_leads_measure_each_outage_exactly_under_constant_skew() {
        let (mut state, lags_ms) = (State::default(), [20_000, 0, 700]);
        state.last_cut = LAST_CUT;
        for restart in 1..30 {
            let (leader, time_ms) = (NodeId((restart - 1) % 3), LAST_CUT + 12_000 * u64::from(restart));
            let lag_ms = lags_ms[leader.0 as usize];
            let estimate = TimelineEstimate::new(Some(lag_ms));
            state.last_cut = estimate.estimate_timestamp(&state, leader, time_ms - lag_ms, Instant::now());
            assert_eq!(state.last_cut, time_ms);
            state.clock_lead_ms = lag_ms;
            state.leader_clock_leads_ms.insert(leader, lag_ms);
        }
    }

    #[test]
    fn an_outage_takes_time_after_a_step_that_the_stored_lead_has_missed() {
        let (mut state, estimate) = (build_state(), TimelineEstimate::new(Some(0)));
        state.leader_clock_leads_ms.insert(NodeId(1), state.clock_lead_ms);
        for (leader, expected_ms) in [(NodeId(1), 14_000), (NodeId(2), UNKNOWN_OUTAGE_MS)] {
            let timestamp = estimate.estimate_timestamp(&state, leader, LAST_WALL_CLOCK_MS + 14_000, Instant::now());
            assert_eq!(timestamp, LAST_CUT + expected_ms);
        }
    }

    #[test]
    fn replayed_cuts_give_no_measurement() {
        let (mut estimate, now) = (TimelineEstimate::default(), Instant::now());
        estimate.record_cut(LAST_CUT, now);
        assert_eq!(estimate.measure_timestamp(LAST_CUT, now), None);
        estimate.record_recovery(LAST_CUT);
        assert_eq!(estimate.measure_timestamp(LAST_CUT, now), None);
    }

    #[test]
    fn jitter_is_not_stored() {
        assert_eq!(find_stored_lead_change(None, 8), Some(0));
        assert_eq!(find_stored_lead_change(Some(5000), 5060), None);
        assert_eq!(find_stored_lead_change(Some(5000), 4000), Some(4000));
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
