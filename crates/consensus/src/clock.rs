//! The clock of Raft's timers, which runs slower than real time on slow links.
//!
//! `openraft` abandons a vote and refuses proposals after fixed durations, so no group works at a longer round trip. Its
//! clock belongs to the process, so the group with the most distant majority sets the pace. No guarantee depends on it.

use std::collections::BTreeMap;
use std::ops::{Add, AddAssign, Sub, SubAssign};
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_repr::NodeId;
use tidemark_runtime::ProcessLocal;
use tokio::time::Instant;

/// The longest round trip that Raft sees. A vote has 150 ms by default, and a lease of 300 ms must cover two heartbeats.
const MAX_APPARENT_ROUND_TRIP: Duration = Duration::from_millis(100);
/// Reached at a round trip of 500 ms. Above that, a handshake with TLS exceeds its timeout.
const MAX_SLOWDOWN: f64 = 5.0;
/// The least of this many samples counts, so that a pause of a peer does not delay the next failover.
const SAMPLE_COUNT: usize = 3;

static CLOCK: ProcessLocal<Mutex<Clock>> = ProcessLocal::new(|| {
    let now = Instant::now();
    Mutex::new(Clock { slowdown: 1.0, changed_at: (now, RaftInstant(now)) })
});

struct Clock {
    slowdown: f64,
    /// The last change of `slowdown` on both clocks.
    changed_at: (Instant, RaftInstant),
}

impl Clock {
    fn read_times(&self) -> (Instant, RaftInstant) {
        let now = Instant::now();
        (now, self.changed_at.1 + (now - self.changed_at.0).div_f64(self.slowdown))
    }
}

/// Slows the clock so that `round_trip` appears as at most [`MAX_APPARENT_ROUND_TRIP`].
pub fn set_round_trip(round_trip: Duration) {
    let slowdown = round_trip.div_duration_f64(MAX_APPARENT_ROUND_TRIP).clamp(1.0, MAX_SLOWDOWN);
    let mut clock = CLOCK.lock();
    *clock = Clock { slowdown, changed_at: clock.read_times() };
}

/// Returns the real time in which the clock advances by `duration`.
pub fn to_real_duration(duration: Duration) -> Duration {
    Duration::try_from_secs_f64(duration.as_secs_f64() * CLOCK.lock().slowdown).unwrap_or(Duration::MAX)
}

/// The latest round trips to each peer that answers.
#[derive(Default)]
pub struct RoundTrips(BTreeMap<NodeId, [Duration; SAMPLE_COUNT]>);

impl RoundTrips {
    /// Records one sample per peer, and forgets the other peers.
    pub fn record_samples(&mut self, samples: impl Iterator<Item = (NodeId, Duration)>) {
        let add_sample = |(peer, sample)| {
            let mut recent = self.0.get(&peer).copied().unwrap_or_default();
            recent.rotate_right(1);
            recent[0] = sample;
            (peer, recent)
        };
        self.0 = samples.map(add_sample).collect();
    }

    /// Returns the time in which this node and its nearest peers form a majority of `voters`, or zero if too few answer.
    pub fn compute_majority_round_trip(&self, voters: &[NodeId]) -> Duration {
        let mut round_trips: Vec<_> = voters.iter().filter_map(|voter| self.0.get(voter)?.iter().min()).collect();
        round_trips.sort_unstable();
        let index = (voters.len() / 2).checked_sub(1);
        index.and_then(|index| round_trips.get(index)).map_or(Duration::ZERO, |round_trip| **round_trip)
    }
}

/// A time of the clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RaftInstant(Instant);

impl openraft::Instant for RaftInstant {
    fn now() -> Self {
        CLOCK.lock().read_times().1
    }

    fn checked_add(&self, duration: Duration) -> Option<Self> {
        self.0.checked_add(duration).map(Self)
    }

    fn checked_sub(&self, duration: Duration) -> Option<Self> {
        self.0.checked_sub(duration).map(Self)
    }
}

impl Add<Duration> for RaftInstant {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self(self.0 + duration)
    }
}

impl AddAssign<Duration> for RaftInstant {
    fn add_assign(&mut self, duration: Duration) {
        self.0 += duration;
    }
}

impl Sub<Duration> for RaftInstant {
    type Output = Self;

    fn sub(self, duration: Duration) -> Self {
        Self(self.0 - duration)
    }
}

impl SubAssign<Duration> for RaftInstant {
    fn sub_assign(&mut self, duration: Duration) {
        self.0 -= duration;
    }
}

impl Sub for RaftInstant {
    type Output = Duration;

    fn sub(self, earlier: Self) -> Duration {
        self.0 - earlier.0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_lasting_delay_to_the_majority_counts() {
        let mut round_trips = RoundTrips::default();
        let mut record_samples = |samples_ms: [u64; 2]| {
            round_trips.record_samples([NodeId(2), NodeId(3)].into_iter().zip(samples_ms.map(Duration::from_millis)));
            round_trips.compute_majority_round_trip(&[1, 2, 3].map(NodeId)).as_millis()
        };
        let samples_ms = [[1, 400], [1, 400], [1, 400], [320, 400], [330, 400], [340, 400], [2, 400]];
        assert_eq!(samples_ms.map(&mut record_samples), [0, 0, 1, 1, 1, 320, 2]);
    }
}
