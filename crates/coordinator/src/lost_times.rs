//! Bounds the timestamps that a rollback of all data directories can have lost. No I/O.
//!
//! The coordinators cannot tell such a rollback from a restart. If the timeline follows the wall clock, it skips the outage
//! and with it every lost time. If it is ahead, it continues at the last cut and uses those times again. The lineage then
//! marks them, and a subscriber cannot resume from one without a token.
//!
//! # Invariant
//!
//! Nothing here changes a timestamp, so a wrong estimate of an outage cannot move the timeline.

use tidemark_repr::Timestamp;

use crate::state::State;

/// A smaller change of the lead is jitter. A rollback takes longer, so the error hides no lost time.
const MIN_LEAD_CHANGE_MS: u64 = 250;
/// The assumed length of an outage over which the wall clock has gone backward.
const UNMEASURED_OUTAGE_MS: u64 = 60_000;

/// Returns the lead of a cut at `timestamp` over `wall_clock_ms`, if it differs from the one in `state`.
pub(crate) fn find_lead_change(state: &State, timestamp: Timestamp, wall_clock_ms: u64) -> Option<u64> {
    let lead_ms = timestamp.saturating_sub(wall_clock_ms);
    let lead_ms = if lead_ms < MIN_LEAD_CHANGE_MS { 0 } else { lead_ms };
    (lead_ms.abs_diff(state.timeline_lead_ms) >= MIN_LEAD_CHANGE_MS).then_some(lead_ms)
}

/// Returns the time that the timeline of `state` would have reached at `wall_clock_ms`, unless `first_cut` skips it.
pub(crate) fn find_last_ambiguous_time(state: &State, first_cut: Timestamp, wall_clock_ms: u64) -> Option<Timestamp> {
    let estimate = wall_clock_ms.saturating_add(state.timeline_lead_ms);
    let is_measured = estimate + MIN_LEAD_CHANGE_MS >= state.last_cut;
    let last_time = if is_measured { estimate } else { state.last_cut + UNMEASURED_OUTAGE_MS };
    (state.last_cut > 0 && last_time >= first_cut + MIN_LEAD_CHANGE_MS).then_some(last_time)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_state(last_cut: Timestamp, timeline_lead_ms: u64) -> State {
        let mut state = State::default();
        (state.last_cut, state.timeline_lead_ms) = (last_cut, timeline_lead_ms);
        state
    }

    #[test]
    fn only_the_part_of_an_outage_that_the_timeline_does_not_skip_is_ambiguous() {
        // The lead, the wall clock after the outage, and the expected time.
        let cases = [
            (0, 105_000, None),
            (2_000, 103_000, Some(105_000)),
            (50_000, 55_000, Some(105_000)),
            (0, 10, Some(160_000)),
        ];
        for (lead_ms, wall_clock_ms, expected) in cases {
            let actual =
                find_last_ambiguous_time(&build_state(100_000, lead_ms), wall_clock_ms.max(100_002), wall_clock_ms);
            assert_eq!(actual, expected, "lead {lead_ms}, clock {wall_clock_ms}");
        }
    }

    #[test]
    fn a_lead_is_stored_when_it_arises_changes_and_ends() {
        let cases =
            [(0, 100, None), (0, 300, Some(300)), (5_000, 5_100, None), (5_000, 900, Some(900)), (300, 100, Some(0))];
        for (stored_ms, lead_ms, expected) in cases {
            assert_eq!(find_lead_change(&build_state(0, stored_ms), 100_000 + lead_ms, 100_000), expected);
        }
    }
}
