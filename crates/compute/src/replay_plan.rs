//! Which changes of a rebuilt view are still to be replayed, and in which order. It does no I/O.
//!
//! The times before the view's snapshot are divided into segments. One is lost only if an input lacks it or the view
//! fails there. A segment that is passed over for any other reason stays pending.

use tidemark_repr::Timestamp;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum SegmentState {
    Pending,
    /// `has_snapshot` says that the contents are readable without the later segments.
    Restored {
        has_snapshot: bool,
    },
    Lost,
}

/// The changes after `since` through `last`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Segment {
    since: Timestamp,
    last: Timestamp,
    state: SegmentState,
}

/// A replay of the changes after `since` through `last`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Attempt {
    pub since: Timestamp,
    pub last: Timestamp,
    /// Whether later changes are lost, so that the contents cannot be computed by undoing them.
    pub needs_snapshot: bool,
}

/// Consecutive segments in ascending order.
pub(crate) struct ReplayPlan(Vec<Segment>);

impl ReplayPlan {
    /// Starts with all changes through `as_of` pending.
    pub fn new(as_of: Timestamp) -> Self {
        Self(vec![Segment { since: 0, last: as_of, state: SegmentState::Pending }])
    }

    /// Returns the attempt at the first pending changes after `from`.
    pub fn find_attempt(&self, from: Timestamp) -> Option<Attempt> {
        let Segment { since, last, .. } =
            *self.0.iter().find(|segment| segment.last > from && segment.state == SegmentState::Pending)?;
        let needs_snapshot = self.0.iter().any(|other| other.state == SegmentState::Lost && other.since >= last);
        Some(Attempt { since: from.max(since), last, needs_snapshot })
    }

    /// Returns the end of the last pending segment, or 0.
    pub fn get_pending_end(&self) -> Timestamp {
        self.0.iter().rfind(|segment| segment.state == SegmentState::Pending).map_or(0, |segment| segment.last)
    }

    /// Records that `attempt` has stored its changes after `since` through `last`.
    pub fn record_changes(&mut self, attempt: Attempt, since: Timestamp, last: Timestamp) {
        self.set_state(since, last, SegmentState::Restored { has_snapshot: attempt.needs_snapshot });
    }

    /// Records that the changes after `since` through `last` cannot be computed.
    pub fn record_loss(&mut self, since: Timestamp, last: Timestamp) {
        self.set_state(since, last, SegmentState::Lost);
        self.require_snapshots(since);
    }

    /// Returns whether the changes after `timestamp` are pending, or were stored without a snapshot.
    pub fn needs_later_changes(&self, timestamp: Timestamp) -> bool {
        let state = self.0.iter().find(|segment| segment.last > timestamp).map(|segment| segment.state);
        matches!(state, Some(SegmentState::Pending | SegmentState::Restored { has_snapshot: false }))
    }

    /// Makes the segments through `last` pending again if they are readable only by undoing later changes.
    pub fn require_snapshots(&mut self, last: Timestamp) {
        for segment in self.0.iter_mut().filter(|segment| segment.last <= last) {
            if segment.state == (SegmentState::Restored { has_snapshot: false }) {
                segment.state = SegmentState::Pending;
            }
        }
        self.0.dedup_by(|later, earlier| {
            let is_merged = later.state == earlier.state;
            earlier.last = if is_merged { later.last } else { earlier.last };
            is_merged
        });
    }

    fn set_state(&mut self, since: Timestamp, last: Timestamp, state: SegmentState) {
        assert!(since < last, "the segment after {since} through {last} is empty");
        let earlier = self.0.iter().filter(|segment| segment.since < since);
        let earlier = earlier.map(|segment| Segment { last: segment.last.min(since), ..*segment });
        let later = self.0.iter().filter(|segment| segment.last > last);
        let later = later.map(|segment| Segment { since: segment.since.max(last), ..*segment });
        self.0 = earlier.chain([Segment { since, last, state }]).chain(later).collect();
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    const AS_OF: Timestamp = 100_000;

    /// Replays the times after `from` of a view that fails at `failing_times`. Returns the number of attempts.
    fn run_attempts(plan: &mut ReplayPlan, from: Timestamp, failing_times: &[Range<Timestamp>]) -> usize {
        let is_failing = |time: &Timestamp| failing_times.iter().any(|times| times.contains(time));
        let mut attempt_count = 0;
        while let Some(attempt) = plan.find_attempt(from) {
            attempt_count += 1;
            match (attempt.since..=attempt.last).find(is_failing) {
                None => plan.record_changes(attempt, attempt.since, attempt.last),
                Some(time) if time == attempt.since => {
                    plan.record_loss(time, (time..attempt.last).find(|time| !is_failing(time)).unwrap_or(attempt.last));
                }
                Some(time) if time == attempt.since + 1 => plan.record_loss(attempt.since, time),
                Some(time) => plan.record_changes(attempt, attempt.since, time - 1),
            }
        }
        attempt_count
    }

    fn list_restored(plan: &ReplayPlan) -> Vec<(Timestamp, Timestamp, bool)> {
        let mut restored: Vec<(Timestamp, Timestamp, bool)> = Vec::new();
        for segment in &plan.0 {
            let SegmentState::Restored { has_snapshot } = segment.state else { continue };
            match restored.last_mut().filter(|previous| (previous.1, previous.2) == (segment.since, has_snapshot)) {
                Some(previous) => previous.1 = segment.last,
                None => restored.push((segment.since, segment.last, has_snapshot)),
            }
        }
        restored
    }

    #[test]
    fn only_the_failing_times_are_lost_and_the_earlier_ones_get_a_snapshot() {
        let mut plan = ReplayPlan::new(AS_OF);
        let attempt_count = run_attempts(&mut plan, 1_000, &[5_000..5_003, 20_000..61_234]);
        assert_eq!(list_restored(&plan), [(1_000, 4_999, true), (5_003, 19_999, true), (61_234, AS_OF, false)]);
        assert!(attempt_count < 10, "{attempt_count} attempts");
    }

    #[test]
    fn a_view_that_always_fails_ends_its_replay() {
        let mut plan = ReplayPlan::new(AS_OF);
        assert_eq!(run_attempts(&mut plan, 1_000, std::slice::from_ref(&(0..AS_OF + 1))), 1);
        assert_eq!(list_restored(&plan), []);
    }

    #[test]
    fn times_that_an_attempt_has_passed_over_stay_pending() {
        let mut plan = ReplayPlan::new(AS_OF);
        assert_eq!(run_attempts(&mut plan, 90_000, &[]), 1);
        assert_eq!(plan.find_attempt(1_000), Some(Attempt { since: 1_000, last: 90_000, needs_snapshot: false }));
    }

    #[test]
    fn changes_without_a_snapshot_are_repeated_only_before_pending_ones() {
        let mut plan = ReplayPlan::new(AS_OF);
        for (since, last, needs_snapshot) in [(0, 10, true), (10, 20, false), (30, AS_OF, false)] {
            plan.record_changes(Attempt { since, last, needs_snapshot }, since, last);
        }
        assert_eq!([9, 10, 20].map(|timestamp| plan.needs_later_changes(timestamp)), [false, true, true]);
        plan.require_snapshots(plan.get_pending_end());
        assert_eq!(list_restored(&plan), [(0, 10, true), (30, AS_OF, false)]);
        assert_eq!(plan.find_attempt(0), Some(Attempt { since: 10, last: 30, needs_snapshot: false }));
    }
}
