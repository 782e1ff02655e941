//! Decides when a view abandons its backlog and starts again from a newer snapshot. It does no I/O.
//!
//! A stream keeps the changes that it has yet to send, so no input ends a view that makes progress, however slowly.
//! The view therefore ends itself, once no hold needs its next changes and it has spent as long on such changes as a
//! rebuild is estimated to take. It cannot know the cost of the rest, and this takes at most twice the better choice.

use std::time::Duration;

/// The holds are consulted after this much time in steps, which keeps them out of the path of a short step.
const CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// The least estimate of a rebuild. It also exceeds the delay with which the hold of a lagging view arrives.
const MIN_REBUILD_DURATION: Duration = Duration::from_secs(2);

/// A view may have grown since its hydration. This rate is low, so that a large state is rather kept.
const REBUILD_BYTES_PER_SECOND: u64 = 32 << 20;

/// The time that one build of a view spends on changes that no hold needs.
pub(crate) struct BacklogTimer {
    hydration_duration: Duration,
    /// The time in steps since the last check.
    unchecked_duration: Duration,
    /// The time in steps since the first of consecutive checks that found no hold.
    unheld_duration: Option<Duration>,
}

impl BacklogTimer {
    pub fn new(hydration_duration: Duration) -> Self {
        Self { hydration_duration, unchecked_duration: Duration::ZERO, unheld_duration: None }
    }

    /// Adds a step, and returns whether [`Self::is_rebuild_due`] should be called.
    pub fn record_step(&mut self, duration: Duration) -> bool {
        self.unchecked_duration += duration;
        self.unchecked_duration >= CHECK_INTERVAL
    }

    /// Returns whether a view of `state_bytes` should be rebuilt. `must_continue` resets the timer: the last step was at
    /// a held time, or a rebuild would wait for an input.
    pub fn is_rebuild_due(&mut self, must_continue: bool, state_bytes: usize) -> bool {
        let elapsed = std::mem::take(&mut self.unchecked_duration);
        // The first check counts nothing: after one long step, as for a bulk write, little may be left.
        self.unheld_duration =
            (!must_continue).then(|| self.unheld_duration.map_or(Duration::ZERO, |total| total + elapsed));
        let estimate = Duration::from_secs(state_bytes as u64 / REBUILD_BYTES_PER_SECOND).max(self.hydration_duration);
        self.unheld_duration > Some(estimate.max(MIN_REBUILD_DURATION))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the index of the step after which the view is rebuilt. Each has its seconds, and whether it is held.
    fn find_rebuild_index(hydration_seconds: u64, state_bytes: usize, steps: &[(u64, bool)]) -> Option<usize> {
        let mut timer = BacklogTimer::new(Duration::from_secs(hydration_seconds));
        steps.iter().position(|&(seconds, is_held)| {
            timer.record_step(Duration::from_secs(seconds)) && timer.is_rebuild_due(is_held, state_bytes)
        })
    }

    #[test]
    fn a_view_continues_past_its_hold_for_as_long_as_a_rebuild_takes() {
        let steps = [(1, false); 100];
        assert_eq!(find_rebuild_index(0, 0, &steps), Some(3));
        assert_eq!(find_rebuild_index(40, 0, &steps), Some(41));
        assert_eq!(find_rebuild_index(0, 2 << 30, &steps), Some(65));
    }

    #[test]
    fn neither_held_steps_nor_single_long_ones_cause_a_rebuild() {
        assert_eq!(find_rebuild_index(0, 0, &[(90, false), (1, false), (50, true)].repeat(5)), None);
    }
}
