//! The election timeout, derived from the delays that a replica has seen. No I/O.
//!
//! `openraft` has fixed timers. They run at the shortest timeout, and the network adapter holds back what this module
//! says is early. Dropping a message is always safe, so nothing here affects correctness.

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_repr::NodeId;
use tokio::time::Instant;

use crate::Term;

/// The timeout is this multiple of the longest recent delay, and at most this multiple of the shortest timeout, which
/// keeps a failover near one second.
const TIMEOUT_FACTOR: u32 = 2;
/// A delay counts for this many shortest timeouts, about a minute. That spans several periodic bursts of load.
const MEMORY_FACTOR: u32 = 128;
/// A leader without a quorum is silent for this many shortest timeouts: the followers' longest, and their next attempt.
const SILENCE_FACTOR: u32 = TIMEOUT_FACTOR + 1;

/// When a replica last heard from its peers.
pub struct Liveness {
    min_timeout: Duration,
    /// The longest recent delay, and when it ended.
    peak: Option<(Duration, Instant)>,
    /// The last append of the latest leader.
    leader: Option<(Term, Instant)>,
    /// The same for its predecessor. If that one appends again, it was only slow.
    deposed_leader: Option<(Term, Instant)>,
    /// The term in which this replica last sent an append.
    own_term: Option<Term>,
    /// The first append that each follower was sent after its last answer.
    unanswered_since: BTreeMap<NodeId, Instant>,
}

impl Liveness {
    pub fn new(min_timeout: Duration) -> Self {
        let unanswered_since = BTreeMap::new();
        Self { min_timeout, peak: None, leader: None, deposed_leader: None, own_term: None, unanswered_since }
    }

    pub fn set_min_timeout(&mut self, min_timeout: Duration) {
        self.min_timeout = min_timeout;
    }

    fn get_peak_delay(&self, now: Instant) -> Duration {
        let recent = self.peak.filter(|(_, ended_at)| now - *ended_at < MEMORY_FACTOR * self.min_timeout);
        recent.map_or(Duration::ZERO, |(delay, _)| delay.min(self.min_timeout))
    }

    pub fn get_election_timeout(&self, now: Instant) -> Duration {
        (TIMEOUT_FACTOR * self.get_peak_delay(now)).max(self.min_timeout)
    }

    fn record_delay(&mut self, delay: Duration, now: Instant) {
        // No timeout would have covered a longer delay, so it was an outage.
        let is_outage = delay > SILENCE_FACTOR * self.min_timeout;
        let delay = delay.min(self.min_timeout);
        if !is_outage && delay >= self.get_peak_delay(now) {
            self.peak = Some((delay, now));
        }
    }

    /// Notes an append or a heartbeat from the leader of `term`.
    pub fn record_received_append(&mut self, term: Term, now: Instant) {
        let previous = match self.leader {
            Some((latest, _)) if term < latest => self.deposed_leader.take_if(|(deposed, _)| *deposed == term),
            Some((latest, _)) if term == latest => self.leader.replace((term, now)),
            _ => {
                self.deposed_leader = self.leader.replace((term, now));
                None
            }
        };
        if let Some((_, heard_at)) = previous {
            self.record_delay(now - heard_at, now);
        }
    }

    /// Returns whether the leader has been silent for the election timeout.
    pub fn may_campaign(&self, now: Instant) -> bool {
        self.leader.is_none_or(|(_, heard_at)| now - heard_at >= self.get_election_timeout(now))
    }

    /// Notes that this replica, as the leader of `term`, is about to send an append to `follower`.
    pub fn record_sent_append(&mut self, term: Term, follower: NodeId, now: Instant) {
        if self.own_term < Some(term) {
            self.own_term = Some(term);
            self.unanswered_since.clear();
        }
        self.unanswered_since.entry(follower).or_insert(now);
    }

    /// Notes that `follower` has answered an append, or has started anew.
    pub fn record_answer(&mut self, follower: NodeId) {
        self.unanswered_since.remove(&follower);
    }

    /// Returns whether this leader may send appends. One that can send but not receive would keep its followers from
    /// campaigning. So once it has had no answer from a majority of `voters` for the election timeout, it sends for only
    /// one shortest timeout after each silence.
    pub fn may_send_appends(&self, voters: &[NodeId], now: Instant) -> bool {
        let Some(overdue) = self.measure_quorum_overdue(voters, now) else { return true };
        let slot = overdue.as_micros() / self.min_timeout.as_micros();
        slot % u128::from(SILENCE_FACTOR + 1) == u128::from(SILENCE_FACTOR)
    }

    /// Returns how long beyond the election timeout this leader has had no answer from a majority of `voters`.
    pub fn measure_quorum_overdue(&self, voters: &[NodeId], now: Instant) -> Option<Duration> {
        let mut waits: Vec<_> =
            voters.iter().filter_map(|voter| Some(now - *self.unanswered_since.get(voter)?)).collect();
        waits.sort_unstable();
        let tolerated_count = voters.len().saturating_sub(1) / 2;
        let quorum_wait = waits.into_iter().nth_back(tolerated_count).unwrap_or_default();
        quorum_wait.checked_sub(self.get_election_timeout(now))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const VOTERS: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];

    fn build_term(number: u64) -> Term {
        Term { number, leader: VOTERS[0] }
    }

    fn build_liveness() -> (Liveness, impl Fn(u64) -> Instant) {
        let start = Instant::now();
        (Liveness::new(Duration::from_millis(450)), move |time_ms| start + Duration::from_millis(time_ms))
    }

    /// Returns the timeout at `now_ms` after `appends`, each a term number and a time.
    fn compute_timeout_ms(appends: &[(u64, u64)], now_ms: u64) -> u128 {
        let (mut liveness, to_instant) = build_liveness();
        for &(number, time_ms) in appends {
            liveness.record_received_append(build_term(number), to_instant(time_ms));
        }
        liveness.get_election_timeout(to_instant(now_ms)).as_millis()
    }

    #[test]
    fn the_timeout_follows_recent_delays_but_not_outages() {
        let timeouts_ms = [50, 300, 600, 5_000].map(|gap_ms| compute_timeout_ms(&[(1, 0), (1, gap_ms)], gap_ms));
        assert_eq!(timeouts_ms, [450, 600, 900, 450]);
        assert_eq!(compute_timeout_ms(&[(1, 0), (1, 300), (1, 350)], 50_000), 600);
        assert_eq!(compute_timeout_ms(&[(1, 0), (1, 300), (1, 350)], 60_000), 450);
    }

    #[test]
    fn an_election_raises_the_timeout_only_if_the_leader_was_alive() {
        assert_eq!(compute_timeout_ms(&[(1, 0), (2, 500), (2, 550)], 550), 450);
        assert_eq!(compute_timeout_ms(&[(1, 0), (2, 500), (1, 550)], 550), 900);
    }

    #[test]
    fn a_follower_campaigns_after_the_timeout() {
        let (mut liveness, to_instant) = build_liveness();
        assert!(liveness.may_campaign(to_instant(0)));
        liveness.record_received_append(build_term(1), to_instant(0));
        liveness.record_received_append(build_term(1), to_instant(400));
        assert_eq!([1_199, 1_200].map(|time_ms| liveness.may_campaign(to_instant(time_ms))), [false, true]);
    }

    #[test]
    fn a_leader_without_a_quorum_is_silent_until_an_answer_arrives() {
        let (mut liveness, to_instant) = build_liveness();
        liveness.record_sent_append(build_term(1), VOTERS[1], to_instant(0));
        assert!(liveness.may_send_appends(&VOTERS, to_instant(1_000)));
        liveness.record_sent_append(build_term(1), VOTERS[2], to_instant(1_000));
        let times_ms = [1_449, 1_450, 2_799, 2_800, 3_250];
        let decisions = times_ms.map(|time_ms| liveness.may_send_appends(&VOTERS, to_instant(time_ms)));
        assert_eq!(decisions, [true, false, false, true, false]);
        liveness.record_answer(VOTERS[2]);
        assert!(liveness.may_send_appends(&VOTERS, to_instant(3_250)));
        liveness.record_sent_append(build_term(2), VOTERS[2], to_instant(4_000));
        assert!(liveness.may_send_appends(&VOTERS, to_instant(4_500)));
    }
}
