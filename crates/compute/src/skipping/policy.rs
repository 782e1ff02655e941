//! When a view skips, and to which time: a pure state machine for one period in which the view is behind.
//!
//! A view cannot know what the rest of its backlog costs. So it starts to skip once it has itself worked on the backlog for
//! as long as a recomputation is estimated to take, which wastes at most that much. A view that waits for its inputs or for a
//! core does not get that far, so starved sources receive no requests for snapshots.

use tidemark_repr::Timestamp;

/// The least estimate of a recomputation, and so the least lag at which a view skips.
pub(crate) const MIN_ESTIMATE_MS: u64 = 50;
/// A few cuts, within which the readers learn of the interval.
const MIN_INTERVAL_MS: u64 = 32;
/// A recomputation includes all of a backlog of insertions, so it is rarely faster. It is tried after this much more work.
const INSERTION_DELAY_MS: u64 = 1_000;
/// The computation of an unaligned time yields to aligned ones after this multiple of the estimate, which then doubles.
const UNALIGNED_TIMEOUT_FACTOR: u64 = 4;

/// What the view's own dataflow has done since the previous sample.
#[derive(Clone, Copy, Default)]
pub(super) struct Sample {
    /// The distance from its upper to the published timestamp.
    pub lag_ms: u64,
    pub cpu_ms: u64,
    /// The time for which it has had no input.
    pub idle_ms: u64,
    /// Whether its backlog has had a retraction.
    pub has_retraction: bool,
    /// The number of other saturated views with which it shares its core.
    pub competitor_count: u64,
    /// The greatest skip interval of its inputs.
    pub input_interval_ms: u64,
}

/// How the computation of one time has ended.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Outcome {
    Recomputed,
    Stepped,
    /// Its readers have left, or it is a step that waits for an input which has begun to skip.
    Cancelled,
    /// It has yielded to an aligned time.
    Preempted,
    /// The view's own dataflow has passed the time.
    Overtaken,
    /// An input lacks the time.
    Refused,
    ExceededLimit,
}

#[derive(Default)]
pub(super) struct SkipPolicy {
    is_active: bool,
    /// The estimated or measured duration of a recomputation.
    estimate_ms: u64,
    /// The CPU time of the view's own dataflow, less its idle time.
    busy_ms: u64,
    latest: Sample,
    /// The duration of the last computation that has ended, and that of the last step.
    duration_ms: u64,
    step_ms: u64,
    /// Half the longest time for which a computation of an aligned time has run since then. A greater interval makes its
    /// readers move, so one that is only a little late must not raise it.
    unfinished_ms: u64,
    was_aligned: bool,
    preemption_count: u32,
    refused_times: Vec<Timestamp>,
}

impl SkipPolicy {
    pub fn new(estimate_ms: u64) -> Self {
        let mut policy = Self::default();
        policy.raise_estimate(estimate_ms.max(MIN_ESTIMATE_MS));
        policy
    }

    pub fn raise_estimate(&mut self, estimate_ms: u64) {
        self.estimate_ms = self.estimate_ms.max(estimate_ms);
        self.duration_ms = self.estimate_ms;
    }

    pub fn record_sample(&mut self, sample: Sample) {
        (self.busy_ms, self.latest) = ((self.busy_ms + sample.cpu_ms).saturating_sub(sample.idle_ms), sample);
    }

    /// Returns whether the view does not skip yet, and should.
    pub fn is_start_due(&self) -> bool {
        // Views that are behind together throttle their table. Their skips would take the core with which they catch up.
        let min_busy_ms = self.estimate_ms * (1 + self.latest.competitor_count)
            + if self.latest.has_retraction { 0 } else { INSERTION_DELAY_MS };
        !self.is_active
            && self.latest.lag_ms >= self.estimate_ms
            && (self.busy_ms >= min_busy_ms || self.latest.input_interval_ms > 0)
    }

    pub fn start_if_due(&mut self) {
        self.is_active |= self.is_start_due();
    }

    /// Returns the distance between the times at which readers meet, or 0 if the view does not skip. It covers one
    /// computation, so no queue forms. It is a power of two, so the times of a slower view are among those of a faster one.
    pub fn get_interval_ms(&self) -> u64 {
        let duration_ms = self.duration_ms.max(self.unfinished_ms).max(self.latest.input_interval_ms);
        if self.is_active { duration_ms.max(MIN_INTERVAL_MS).next_power_of_two() } else { 0 }
    }

    fn is_aligned(&self, timestamp: Timestamp) -> bool {
        timestamp.is_multiple_of(self.get_interval_ms())
    }

    /// Returns whether one step over the changes since the last result is expected to be faster than a recomputation. An
    /// input that skips has no such changes yet.
    pub fn prefers_step(&self) -> bool {
        self.step_ms <= self.estimate_ms && self.latest.input_interval_ms == 0
    }

    /// Chooses among the `requested` times, which are ascending. A reader that could move to an aligned time up to
    /// `moved_through` has done so. The remaining unaligned times alternate with aligned ones. Until a reader has moved,
    /// the next one is not expected to move either, and so does not wait for that.
    pub fn choose_time(&mut self, requested: &[Timestamp], moved_through: Timestamp) -> Option<Timestamp> {
        assert!(self.is_active && requested.is_sorted(), "cannot choose among {requested:?}");
        self.refused_times.retain(|timestamp| requested.binary_search(timestamp).is_ok());
        if requested.is_empty() {
            self.preemption_count = 0;
        }
        let times = requested.iter().copied().filter(|timestamp| !self.refused_times.contains(timestamp));
        let aligned = times.clone().find(|timestamp| self.is_aligned(*timestamp));
        let mut fixed = times.filter(|timestamp| {
            let has_stayed = timestamp.next_multiple_of(self.get_interval_ms()) <= moved_through;
            !self.is_aligned(*timestamp) && (has_stayed || !self.was_aligned)
        });
        // The earliest one may be a time at which the view never ends.
        let unaligned = if self.preemption_count % 2 == 1 { fixed.next_back() } else { fixed.next() };
        let timestamp = if self.was_aligned { unaligned.or(aligned) } else { aligned.or(unaligned) }?;
        self.was_aligned = aligned == Some(timestamp);
        Some(timestamp)
    }

    /// Notes that the computation of `timestamp` has run for `elapsed_ms`. Returns whether it must yield to another of
    /// the `requested` times.
    pub fn record_progress(&mut self, timestamp: Timestamp, elapsed_ms: u64, requested: &[Timestamp]) -> bool {
        if self.is_aligned(timestamp) {
            self.unfinished_ms = self.unfinished_ms.max(elapsed_ms / 2);
        }
        let timeout_ms = UNALIGNED_TIMEOUT_FACTOR * self.estimate_ms.max(self.unfinished_ms);
        elapsed_ms >> self.preemption_count > timeout_ms && requested.len() > 1
    }

    /// Forgets the computations that have not ended, because no reader has waited for a while.
    pub fn record_idle_period(&mut self) {
        self.unfinished_ms = 0;
    }

    pub fn record_outcome(&mut self, timestamp: Timestamp, elapsed_ms: u64, outcome: Outcome) {
        match outcome {
            Outcome::Recomputed => {
                (self.estimate_ms, self.duration_ms, self.unfinished_ms) = (elapsed_ms, elapsed_ms, 0)
            }
            Outcome::Stepped => {
                (self.step_ms, self.duration_ms, self.unfinished_ms) = (elapsed_ms, elapsed_ms.min(self.estimate_ms), 0)
            }
            Outcome::Cancelled => {}
            Outcome::Preempted => self.preemption_count += 1,
            Outcome::Refused => self.refused_times.push(timestamp),
            // An unaligned time can have been just beyond the upper.
            Outcome::Overtaken if !self.was_aligned && elapsed_ms <= 2 * self.estimate_ms => {}
            Outcome::Overtaken | Outcome::ExceededLimit => {
                *self = Self::new(2 * self.latest.lag_ms.max(elapsed_ms).max(self.estimate_ms))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SATURATED: Sample = Sample {
        lag_ms: 10_000,
        cpu_ms: 100,
        idle_ms: 0,
        has_retraction: true,
        competitor_count: 0,
        input_interval_ms: 0,
    };

    /// Returns the number of repetitions of `sample` after which `policy` starts.
    fn count_samples(policy: &mut SkipPolicy, sample: Sample) -> Option<u32> {
        (1..1_000).find(|_| {
            policy.record_sample(sample);
            policy.start_if_due();
            policy.get_interval_ms() > 0
        })
    }

    fn start_policy() -> SkipPolicy {
        let mut policy = SkipPolicy::new(200);
        count_samples(&mut policy, SATURATED);
        policy
    }

    #[test]
    fn a_view_skips_once_its_own_work_has_cost_a_recomputation() {
        for (sample, expected) in [
            (SATURATED, Some(3)),
            (Sample { competitor_count: 7, ..SATURATED }, Some(24)),
            (Sample { has_retraction: false, ..SATURATED }, Some(13)),
            (Sample { cpu_ms: 40, idle_ms: 60, ..SATURATED }, None),
            (Sample { lag_ms: 299, ..SATURATED }, None),
            (Sample { cpu_ms: 0, input_interval_ms: 64, ..SATURATED }, Some(1)),
        ] {
            assert_eq!(count_samples(&mut SkipPolicy::new(300), sample), expected);
        }
    }

    #[test]
    fn unaligned_times_wait_until_their_readers_could_have_moved_and_then_alternate() {
        let mut policy = start_policy();
        assert_eq!((policy.get_interval_ms(), policy.choose_time(&[300, 400], 0)), (256, Some(300)));
        assert_eq!([(); 3].map(|()| policy.choose_time(&[300, 400, 512], 512).unwrap()), [512, 300, 512]);
        assert_eq!(policy.choose_time(&[300, 400], 511), None);
        policy.record_outcome(300, 1, Outcome::Refused);
        assert_eq!(policy.choose_time(&[300, 400, 512], 512), Some(400));
    }

    #[test]
    fn an_endless_computation_raises_the_interval_only_while_it_is_aligned_and_then_yields() {
        let mut policy = start_policy();
        let yields_at_ms =
            (0..100_000).step_by(10).find(|elapsed_ms| policy.record_progress(512, *elapsed_ms, &[512, 1024]));
        assert_eq!((policy.get_interval_ms(), yields_at_ms), (1024, Some(2070)));
    }

    #[test]
    fn a_step_that_is_slower_than_a_recomputation_is_not_repeated() {
        let mut policy = start_policy();
        policy.record_outcome(256, 500, Outcome::Recomputed);
        policy.record_outcome(1024, 40, Outcome::Stepped);
        assert_eq!((policy.get_interval_ms(), policy.prefers_step()), (64, true));
        policy.record_outcome(2048, 900, Outcome::Stepped);
        assert_eq!((policy.get_interval_ms(), policy.prefers_step()), (512, false));
    }

    #[test]
    fn a_view_that_overtakes_its_skip_tries_again_at_twice_the_lag() {
        let mut policy = start_policy();
        policy.choose_time(&[512], 512);
        policy.record_outcome(512, 3_000, Outcome::Overtaken);
        assert_eq!(count_samples(&mut policy, SATURATED), None);
        assert_eq!(count_samples(&mut policy, Sample { lag_ms: 20_000, ..SATURATED }), Some(1));
    }
}
