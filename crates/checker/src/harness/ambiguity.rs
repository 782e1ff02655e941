//! The steps after which a resume without a token may be refused as ambiguous.
//!
//! That needs a timeline that is ahead of the coordinators' clock, and an outage from which a restarted one becomes the
//! leader. Each clock fault ends with equal clocks that the timeline follows, so all of this must occur in one step.

use std::time::Duration;

use super::schedule::FaultKind::{self, *};

/// The documented length of an outage that the clock cannot measure.
const UNMEASURED_OUTAGE: Duration = Duration::from_secs(60);
/// A slow clock lengthens the outage by its error.
const CLOCK_SHIFT: Duration = Duration::from_secs(3600);

/// Returns how long after the end of a step times can be ambiguous, if any can. The step has the faults `kinds` on distinct
/// members of `coordinator_count` coordinators.
pub fn compute_ambiguous_duration(kinds: &[FaultKind], coordinator_count: usize) -> Option<Duration> {
    let count_kinds = |is_counted: fn(FaultKind) -> bool| kinds.iter().filter(|kind| is_counted(**kind)).count();
    let clock_count = count_kinds(|kind| matches!(kind, ClockForward | ClockBackward));
    let has_restart = count_kinds(|kind| matches!(kind, Kill | CrashLoop | PowerLoss) || kind.loses_data()) > 0;
    let has_outage = 2 * (kinds.len() - clock_count) >= coordinator_count;
    let slow_clock_count = count_kinds(|kind| kind == ClockBackward) as u32;
    (clock_count > 0 && has_restart && has_outage).then_some(UNMEASURED_OUTAGE + CLOCK_SHIFT * slow_clock_count)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_outage_with_a_restart_during_a_clock_fault_makes_times_ambiguous() {
        let cases: [(&[FaultKind], usize, Option<u64>); 7] = [
            (&[ClockForward], 1, None),
            (&[Kill, Kill, Kill], 3, None),
            (&[ClockBackward, Kill], 3, None),
            (&[ClockBackward, Pause, Partition], 3, None),
            (&[ClockBackward, Kill, Kill], 5, None),
            (&[ClockForward, Kill, Pause], 3, Some(60)),
            (&[ClockBackward, EmptyDisk, Kill], 3, Some(3660)),
        ];
        for (kinds, coordinator_count, expected_seconds) in cases {
            let duration = compute_ambiguous_duration(kinds, coordinator_count);
            assert_eq!(duration, expected_seconds.map(Duration::from_secs), "{kinds:?} of {coordinator_count}");
        }
    }
}
