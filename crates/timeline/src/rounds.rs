//! The rounds of one node: when it asks the oracle, and whom each answer serves.
//!
//! A round serves only callers that arrived before it started, so no answer is older than its request. Rounds overlap,
//! so that a caller waits for one round trip and not for two, and a completed round also answers the callers of earlier
//! ones. Every request carries the highest value that the node knows, which makes a publication and a read the same.
//!
//! The node's peeks leave with the rounds too. So it sends each peer a few packets per round trip, whatever its load.

use std::collections::VecDeque;

use crate::{OracleValue, Pace, QuorumRound, QuorumStep};

/// Rounds start this percentage of a round trip apart, which a read waits for at most.
const ROUND_GAP_PERCENT: u64 = 40;
/// A round is sent again after this many round trips.
const RESEND_ROUND_TRIP_COUNT: u64 = 4;
/// The rounds that start before the oldest is sent again.
const MAX_ROUNDS_IN_FLIGHT: usize = (RESEND_ROUND_TRIP_COUNT * 100 / ROUND_GAP_PERCENT) as usize;
/// Each sample moves the estimate of the median by this fraction, so that an outlier hardly counts.
const ESTIMATE_STEP_DIVISOR: u64 = 16;

/// What the owner of [`OracleRounds`] does next.
#[derive(Debug, PartialEq, Eq)]
pub enum RoundAction<Caller> {
    /// Ask every register to rise to `value`, and record the replies under `round`.
    SendRequests {
        /// The number of the round.
        round: u64,
        /// A value that names a committed cut.
        value: OracleValue,
    },
    /// Give the value to these callers.
    Answer(OracleValue, Vec<Caller>),
}

#[derive(Debug)]
struct Round<Caller> {
    number: u64,
    started_us: u64,
    quorum: QuorumRound,
    callers: Vec<Caller>,
}

/// The waiting callers and the rounds in flight.
#[derive(Debug)]
pub struct OracleRounds<Caller> {
    register_count: usize,
    highest: OracleValue,
    round_number: u64,
    /// The rounds in flight, oldest first.
    rounds: VecDeque<Round<Caller>>,
    waiting: Vec<Caller>,
    has_waiting_peeks: bool,
    last_start_us: u64,
    round_trip_us: u64,
}

impl<Caller> OracleRounds<Caller> {
    /// Creates the rounds over `register_count` registers.
    pub fn new(register_count: usize) -> Self {
        Self {
            register_count,
            highest: OracleValue::default(),
            round_number: 0,
            rounds: VecDeque::new(),
            waiting: Vec::new(),
            has_waiting_peeks: false,
            last_start_us: 0,
            round_trip_us: 0,
        }
    }

    /// Returns the number of registers of which a round needs a majority.
    pub fn get_register_count(&self) -> usize {
        self.register_count
    }

    /// Notes that a committed cut has `register_count` coordinators. The rounds in flight then need new replies.
    pub fn raise_register_count(&mut self, register_count: usize) {
        if register_count > self.register_count {
            self.register_count = register_count;
            self.rounds.iter_mut().for_each(|round| round.quorum = QuorumRound::new(register_count));
        }
    }

    /// Returns an estimate of the median duration of a round.
    pub fn get_round_trip_us(&self) -> u64 {
        self.round_trip_us
    }

    /// Adds a caller whose answer is at least `committed`, which must name a committed cut.
    pub fn add_caller(&mut self, caller: Caller, committed: OracleValue) {
        self.raise_requests(committed);
        self.waiting.push(caller);
    }

    /// Makes all later requests, resent ones included, carry at least `committed`, which must name a committed cut.
    pub fn raise_requests(&mut self, committed: OracleValue) {
        self.highest = self.highest.max(committed);
    }

    /// Notes that peeks wait for the next round.
    pub fn record_waiting_peeks(&mut self) {
        self.has_waiting_peeks = true;
    }

    /// Returns when the next round is due, if anything waits for it.
    pub fn get_start_deadline_us(&self) -> Option<u64> {
        let has_work = self.has_waiting_peeks || self.can_ask_registers();
        let gap_us = if self.rounds.is_empty() { 0 } else { self.round_trip_us * ROUND_GAP_PERCENT / 100 };
        has_work.then_some(self.last_start_us + gap_us)
    }

    fn can_ask_registers(&self) -> bool {
        !self.waiting.is_empty() && self.rounds.len() < MAX_ROUNDS_IN_FLIGHT
    }

    /// Starts a round. The owner also sends the waiting peeks.
    pub fn start_round(&mut self, now_us: u64) -> Option<RoundAction<Caller>> {
        (self.last_start_us, self.has_waiting_peeks) = (now_us, false);
        if !self.can_ask_registers() {
            return None;
        }
        self.round_number += 1;
        let (quorum, callers) = (QuorumRound::new(self.register_count), std::mem::take(&mut self.waiting));
        self.rounds.push_back(Round { number: self.round_number, started_us: now_us, quorum, callers });
        Some(RoundAction::SendRequests { round: self.round_number, value: self.highest })
    }

    /// Records that `register` held `value` in the round `number`. Its reply counts together only with those of the
    /// registers for which `is_compatible` holds.
    pub fn record_reply(
        &mut self,
        (number, register): (u64, usize),
        value: OracleValue,
        is_compatible: impl Fn(usize) -> bool,
        now_us: u64,
    ) -> Option<RoundAction<Caller>> {
        self.highest = self.highest.max(value);
        let index = self.rounds.iter().position(|round| round.number == number)?;
        let Round { quorum, started_us, .. } = &mut self.rounds[index];
        if !quorum.list_responders().all(is_compatible) {
            *quorum = QuorumRound::new(self.register_count);
        }
        let duration_us = now_us.saturating_sub(*started_us);
        match quorum.record_reply(register, value) {
            QuorumStep::Wait => None,
            QuorumStep::WriteBack(value) => Some(RoundAction::SendRequests { round: number, value }),
            QuorumStep::Done(value) => {
                // The least step is a round trip within one machine.
                let step_us = (self.round_trip_us / ESTIMATE_STEP_DIVISOR).max(50);
                self.round_trip_us =
                    duration_us.clamp(self.round_trip_us.saturating_sub(step_us), self.round_trip_us + step_us);
                Some(RoundAction::Answer(value, self.rounds.drain(..=index).flat_map(|round| round.callers).collect()))
            }
        }
    }

    /// Lists the registers whose replies count in the round `number`.
    pub fn list_responders(&self, number: u64) -> impl Iterator<Item = usize> {
        self.rounds.iter().filter(move |round| round.number == number).flat_map(|round| round.quorum.list_responders())
    }

    /// Forgets all replies of the rounds in which `register` has replied. A resend asks for new ones.
    pub fn discard_replies(&mut self, register: usize) {
        for round in &mut self.rounds {
            if round.quorum.list_responders().any(|responder| responder == register) {
                round.quorum = QuorumRound::new(self.register_count);
            }
        }
    }

    /// Returns the interval at which to call [`Self::resend_overdue_round`].
    pub fn get_resend_interval_us(&self) -> u64 {
        (RESEND_ROUND_TRIP_COUNT * self.round_trip_us).max(Pace::MIN_INTERVAL_MS * 1000)
    }

    /// Repeats the latest round if the oldest is overdue, because a connection lost it or a recovering register ignored
    /// it. It then forgets the callers for which `is_waiting` does not hold.
    pub fn resend_overdue_round(
        &mut self,
        is_waiting: impl Fn(&Caller) -> bool,
        now_us: u64,
    ) -> Option<RoundAction<Caller>> {
        if now_us < self.rounds.front()?.started_us + self.get_resend_interval_us() {
            return None;
        }
        self.rounds.iter_mut().for_each(|round| round.callers.retain(&is_waiting));
        self.waiting.retain(is_waiting);
        Some(RoundAction::SendRequests { round: self.round_number, value: self.highest })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_value(timestamp: u64) -> OracleValue {
        OracleValue { timestamp, metadata_version: 1 }
    }

    fn start_round(rounds: &mut OracleRounds<u32>, caller: u32, now_us: u64) {
        rounds.add_caller(caller, OracleValue::default());
        assert!(rounds.start_round(now_us).is_some());
    }

    #[test]
    fn a_round_answers_earlier_callers_and_never_later_ones() {
        let mut rounds = OracleRounds::new(3);
        (1..=3).for_each(|caller| start_round(&mut rounds, caller, 0));
        let mut reply = |origin, timestamp| rounds.record_reply(origin, build_value(timestamp), |_| true, 0);
        assert_eq!(reply((1, 0), 10), None);
        assert_eq!(reply((1, 1), 10), Some(RoundAction::Answer(build_value(10), vec![1])));
        assert_eq!(reply((3, 0), 30), None);
        assert_eq!(reply((3, 1), 20), Some(RoundAction::SendRequests { round: 3, value: build_value(30) }));
        assert_eq!(reply((1, 2), 10), None);
        assert_eq!(reply((3, 1), 30), Some(RoundAction::Answer(build_value(30), vec![2, 3])));
    }

    #[test]
    fn an_incompatible_or_discarded_reply_is_part_of_no_majority() {
        let mut rounds = OracleRounds::new(3);
        start_round(&mut rounds, 1, 0);
        assert_eq!(rounds.record_reply((1, 0), build_value(10), |_| true, 0), None);
        assert_eq!(rounds.record_reply((1, 1), build_value(10), |other| other != 0, 0), None);
        rounds.discard_replies(1);
        assert_eq!(rounds.record_reply((1, 0), build_value(10), |_| true, 0), None);
        assert!(rounds.record_reply((1, 1), build_value(10), |_| true, 0).is_some());
    }

    #[test]
    fn rounds_are_spaced_by_the_median_round_trip() {
        let mut rounds = OracleRounds::new(1);
        for number in 1..=205 {
            start_round(&mut rounds, 1, 0);
            rounds.record_reply(
                (number, 0),
                build_value(10),
                |_| true,
                if number % 10 == 0 { 900_000 } else { 30_000 },
            );
        }
        assert_eq!((rounds.get_round_trip_us(), rounds.get_start_deadline_us()), (30_000, None));
        start_round(&mut rounds, 1, 1_000_000);
        rounds.record_waiting_peeks();
        assert_eq!(rounds.get_start_deadline_us(), Some(1_012_000));
        assert!(rounds.resend_overdue_round(|_| true, 1_119_999).is_none());
        assert!(rounds.resend_overdue_round(|_| true, 1_120_000).is_some());
    }
}
