//! Decides which replicas of one log should not lead it. A pure state machine.
//!
//! Each sample gives the delay that a write would have with each live replica as the leader. A replica
//! is judged only against the best one of the same sample, so a load that slows all of them avoids none.
//!
//! Bounds: a replica is avoided only if more than a third of its samples are slow, and after at least
//! [`AVOIDANCE_SAMPLES`] of those. It returns after a probation that doubles each time. When all live replicas
//! are avoided, the best one returns early, at most once in [`EARLY_RETURN_SAMPLES`].

use std::collections::BTreeMap;

use tidemark_repr::NodeId;
use tidemark_timeline::Pace;

/// Samples are 100 ms apart.
const AVOIDANCE_SAMPLES: u32 = 15;
/// A starved process is late only while it is descheduled, so slow samples need not be the majority.
const SLOW_SAMPLE_WEIGHT: u32 = 2;
const MIN_PROBATION_SAMPLES: u32 = 50;
const MAX_PROBATION_SAMPLES: u32 = 3200;
/// The next probation halves after this many samples without one.
const PROBATION_DECAY_SAMPLES: u32 = 600;
const EARLY_RETURN_SAMPLES: u32 = 100;

/// A replica is slow at this multiple of the best delay plus a margin. Healthy replicas differ by less.
const AVOIDANCE_FACTOR: u64 = 3;
/// The margin is this scheduling delay, which does not grow with the tick, plus the one cut by which any report can trail.
const SCHEDULING_MARGIN_MS: u64 = 90;

#[derive(Debug)]
struct ReplicaRecord {
    is_avoided: bool,
    /// Slow samples add their weight and the others subtract one. A probation starts it at its length.
    score: u32,
    /// The length of the current or next probation.
    probation_samples: u32,
    decay_samples: u32,
}

impl ReplicaRecord {
    fn new(is_avoided: bool) -> Self {
        let score = if is_avoided { MIN_PROBATION_SAMPLES } else { 0 };
        Self { is_avoided, score, probation_samples: MIN_PROBATION_SAMPLES, decay_samples: 0 }
    }

    fn record_sample(&mut self, delay_ms: u64, slow_delay_ms: u64) {
        // The lower threshold for a return keeps a replica near the first from alternating.
        let threshold_ms = if self.is_avoided { slow_delay_ms / 3 * 2 } else { slow_delay_ms };
        self.score = match delay_ms >= threshold_ms {
            true => self.probation_samples.min(self.score + SLOW_SAMPLE_WEIGHT),
            false => self.score.saturating_sub(1),
        };
        if self.is_avoided {
            if self.score == 0 {
                self.end_probation();
            }
        } else if self.score >= AVOIDANCE_SAMPLES * SLOW_SAMPLE_WEIGHT {
            (self.is_avoided, self.score) = (true, self.probation_samples);
        } else {
            self.decay_samples = (self.decay_samples + 1) % PROBATION_DECAY_SAMPLES;
            if self.decay_samples == 0 {
                self.probation_samples = MIN_PROBATION_SAMPLES.max(self.probation_samples / 2);
            }
        }
    }

    fn end_probation(&mut self) {
        *self = Self { probation_samples: MAX_PROBATION_SAMPLES.min(2 * self.probation_samples), ..Self::new(false) };
    }
}

/// The recent samples of one log's replicas.
#[derive(Debug, Default)]
pub(crate) struct SlowReplicas {
    replicas: BTreeMap<NodeId, ReplicaRecord>,
    /// The samples that must pass before the next early return.
    early_return_samples: u32,
}

impl SlowReplicas {
    /// Takes the delay of each replica, which is `None` if it is down, and returns the replicas to avoid.
    /// `avoided` is the previous result, possibly that of an earlier coordinator leader.
    pub(crate) fn record_sample(
        &mut self,
        delays_ms: &[(NodeId, Option<u64>)],
        avoided: &[NodeId],
        pace: &Pace,
    ) -> Vec<NodeId> {
        self.replicas.retain(|node, _| delays_ms.iter().any(|(replica, _)| replica == node));
        self.early_return_samples = self.early_return_samples.saturating_sub(1);
        let live = delays_ms.iter().filter_map(|(node, delay_ms)| Some(((*delay_ms)?, *node)));
        let best = live.clone().min();
        let margin_ms = pace.get_stall_timeout_ms().min(SCHEDULING_MARGIN_MS + pace.interval_ms);
        for (node, delay_ms) in delays_ms {
            let record = self.replicas.entry(*node).or_insert_with(|| ReplicaRecord::new(avoided.contains(node)));
            if let Some((delay_ms, (best_delay_ms, _))) = delay_ms.zip(best) {
                let slow_delay_ms = best_delay_ms.saturating_mul(AVOIDANCE_FACTOR).saturating_add(margin_ms);
                record.record_sample(delay_ms, slow_delay_ms);
            }
        }
        if self.early_return_samples == 0
            && live.clone().all(|(_, node)| self.replicas[&node].is_avoided)
            && let Some(record) = best.and_then(|(_, node)| self.replicas.get_mut(&node))
        {
            record.end_probation();
            self.early_return_samples = EARLY_RETURN_SAMPLES;
        }
        self.replicas.iter().filter(|(_, record)| record.is_avoided).map(|(node, _)| *node).collect()
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    const HOUR_SAMPLES: u32 = 36_000;

    /// One log, whose leader is the first replica that is not avoided.
    #[derive(Default)]
    struct Simulation {
        machine: SlowReplicas,
        avoided: Vec<NodeId>,
        leader: u32,
        transfer_count: u32,
    }

    impl Simulation {
        fn run_samples(&mut self, sample_count: u32, delays_ms: [u64; 3]) {
            let delays_ms: Vec<_> = (0..).map(NodeId).zip(delays_ms.map(Some)).collect();
            for _ in 0..sample_count {
                self.avoided = self.machine.record_sample(&delays_ms, &self.avoided, &Pace::default());
                let leader = (0..3).find(|node| !self.avoided.contains(&NodeId(*node))).unwrap_or(self.leader);
                self.transfer_count += u32::from(std::mem::replace(&mut self.leader, leader) != leader);
            }
        }
    }

    #[test]
    fn a_slow_leader_is_replaced_and_returns_after_its_probation() {
        let mut log = Simulation::default();
        log.run_samples(AVOIDANCE_SAMPLES - 1, [200, 10, 10]);
        assert_eq!(log.leader, 0);
        log.run_samples(1, [200, 10, 10]);
        assert_eq!(log.leader, 1);
        // This delay is between the two thresholds. A new coordinator leader continues from the last result.
        log.machine = SlowReplicas::default();
        log.run_samples(HOUR_SAMPLES, [90, 10, 10]);
        log.run_samples(MIN_PROBATION_SAMPLES - 1, [10, 10, 10]);
        assert_eq!(log.leader, 1);
        log.run_samples(HOUR_SAMPLES, [10, 10, 10]);
        log.run_samples(HOUR_SAMPLES, [90, 10, 10]);
        assert_eq!((log.leader, log.transfer_count), (0, 2));
    }

    #[test]
    fn a_leader_is_replaced_only_if_more_than_a_third_of_its_samples_are_slow() {
        for (fast_count, expected_leader) in [(4, 0), (3, 1)] {
            let mut log = Simulation::default();
            for _ in 0..100 {
                log.run_samples(2, [200, 10, 10]);
                log.run_samples(fast_count, [10, 10, 10]);
            }
            assert_eq!(log.leader, expected_leader);
        }
    }

    #[test]
    fn a_mostly_paused_replica_is_avoided_at_a_long_tick() {
        let (mut machine, mut avoided) = (SlowReplicas::default(), Vec::new());
        let pace = Pace { interval_ms: 50, ..Pace::default() };
        for lag_ms in [0, 100, 200, 50, 150].into_iter().cycle().take(200) {
            let delays_ms = [(NodeId(0), Some(lag_ms)), (NodeId(1), Some(0)), (NodeId(2), Some(50))];
            avoided = machine.record_sample(&delays_ms, &avoided, &pace);
        }
        assert_eq!(avoided, [NodeId(0)]);
    }

    #[test]
    fn a_common_load_and_short_stalls_move_nothing() {
        for seed in 0..20 {
            let (mut log, mut random) = (Simulation::default(), StdRng::seed_from_u64(seed));
            for _ in 0..200 {
                let load_ms = random.random_range(0..5000);
                for _ in 0..100 {
                    log.run_samples(1, std::array::from_fn(|_| load_ms + random.random_range(0..100 + load_ms)));
                }
                let mut stall_ms = [load_ms; 3];
                stall_ms[random.random_range(0..3)] = u64::MAX;
                log.run_samples(random.random_range(0..AVOIDANCE_SAMPLES), stall_ms);
            }
            assert_eq!(log.transfer_count, 0, "seed {seed}");
        }
    }

    #[test]
    fn a_replica_that_is_slow_only_as_the_leader_is_retried_ever_more_rarely() {
        let mut log = Simulation::default();
        for _ in 0..HOUR_SAMPLES {
            log.run_samples(1, [if log.leader == 0 { 500 } else { 10 }, 10, 10]);
        }
        let doubling_count = (MAX_PROBATION_SAMPLES / MIN_PROBATION_SAMPLES).ilog2();
        let limit = 2 * (doubling_count + HOUR_SAMPLES / MAX_PROBATION_SAMPLES + 1);
        assert!((10..=limit).contains(&log.transfer_count), "{} transfers", log.transfer_count);
    }

    #[test]
    fn any_delays_cause_few_transfers_and_end_with_a_fast_leader() {
        for seed in 0..20 {
            let (mut log, mut random) = (Simulation::default(), StdRng::seed_from_u64(seed));
            let mut sample_count = 0;
            while sample_count < HOUR_SAMPLES {
                // Even seeds slow down whichever replica leads.
                let slow = if seed % 2 == 0 { log.leader } else { random.random_range(0..3) };
                let duration = random.random_range(1..3 * AVOIDANCE_SAMPLES);
                log.run_samples(duration, [0, 1, 2].map(|node| if node == slow { 1000 } else { 10 }));
                sample_count += duration;
            }
            let limit = HOUR_SAMPLES / EARLY_RETURN_SAMPLES + 6 * (HOUR_SAMPLES / MAX_PROBATION_SAMPLES + 7);
            assert!(log.transfer_count <= limit, "seed {seed}: {} transfers", log.transfer_count);
            let fast = random.random_range(0..3);
            let delays_ms = [0, 1, 2].map(|node| if node == fast { 10 } else { 1000 });
            log.run_samples(EARLY_RETURN_SAMPLES + AVOIDANCE_SAMPLES, delays_ms);
            assert_eq!(log.leader, fast, "seed {seed}");
        }
    }
}
