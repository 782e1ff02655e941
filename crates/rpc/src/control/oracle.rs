//! The client of the timestamp oracle.
//!
//! A round serves only callers that arrived before it was sent, so no answer is older than its request.
//! Rounds overlap, so that a caller waits for one round trip and not for two, and a completed round also
//! answers the callers of earlier ones. Every request carries the highest value that this client knows,
//! which makes a publication and a read the same operation.
//!
//! A task of its own starts each round, after the other ready tasks have run, so that all their callers share it.
//!
//! A round asks every register, which hides a slow one. When callers queue up, processor time matters more,
//! and most rounds ask only the majority that answered first.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tidemark_timeline::{OracleValue, QuorumRound, QuorumStep};
use tokio::sync::{Notify, oneshot};

use super::RegisterDescription;
use crate::{Network, RpcError, Sender, Service, batch_writes};

const RECONNECT_INTERVAL: Duration = Duration::from_millis(50);
/// A round that is incomplete after one to two of these intervals is sent again.
const RESEND_INTERVAL: Duration = Duration::from_millis(10);
/// More rounds would shorten the wait a little, and cost six packets each.
const MAX_ROUNDS_IN_FLIGHT: usize = 2;
/// A round with this many callers asks only the preferred registers.
const MIN_BUSY_CALLER_COUNT: usize = 2;
/// One round in this many asks every register regardless, so that the preference stays current.
const FULL_ROUND_PERIOD: u64 = 32;
/// A register with this many unsent bytes is skipped.
const MAX_BACKLOG_BYTES: usize = 1 << 16;

/// A request to raise a register to `value`, or the reply with its content.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct OracleMessage {
    /// The round of the request.
    pub round: u64,
    /// The value.
    pub value: OracleValue,
}

/// A register's reply. The description is omitted while it stays the same.
pub type OracleReply = (OracleMessage, Option<RegisterDescription>);

struct Round {
    number: u64,
    started_at: Instant,
    quorum: QuorumRound,
    /// The registers that have replied.
    responders: SmallVec<[usize; 4]>,
    callers: Vec<oneshot::Sender<OracleValue>>,
}

impl Round {
    /// Forgets the replies so far. The resend of a stalled round asks for new ones.
    fn discard_replies(&mut self, register_count: usize) {
        self.quorum = QuorumRound::new(register_count);
        self.responders.clear();
    }
}

struct OracleState {
    registers: Vec<Option<Sender<OracleMessage>>>,
    /// The description that holds for each register's replies in the rounds in flight.
    descriptions: Vec<RegisterDescription>,
    /// The registers that completed the latest round, or none after a failure.
    preferred: SmallVec<[usize; 4]>,
    /// The highest value seen. It names a committed cut.
    highest: OracleValue,
    round_number: u64,
    /// The rounds in flight, oldest first.
    rounds: VecDeque<Round>,
    /// The duration of the latest completed round. The rounds in flight start half of it apart.
    round_trip: Duration,
    waiting: Vec<oneshot::Sender<OracleValue>>,
}

impl OracleState {
    fn new(register_count: usize) -> Self {
        Self {
            registers: vec![None; register_count],
            descriptions: (0..register_count)
                .map(|index| RegisterDescription { index, incarnations: vec![None; register_count] })
                .collect(),
            preferred: SmallVec::new(),
            highest: OracleValue::default(),
            round_number: 0,
            rounds: VecDeque::new(),
            round_trip: Duration::ZERO,
            waiting: Vec::new(),
        }
    }

    /// Returns the registers that the next round asks, or `None` for all.
    fn select_registers(&self) -> Option<SmallVec<[usize; 4]>> {
        let is_busy =
            self.waiting.len() >= MIN_BUSY_CALLER_COUNT && !self.round_number.is_multiple_of(FULL_ROUND_PERIOD);
        (is_busy && !self.preferred.is_empty()).then(|| self.preferred.clone())
    }

    fn is_round_due(&self) -> bool {
        let is_spaced = || self.rounds.back().is_none_or(|latest| latest.started_at.elapsed() >= self.round_trip / 2);
        !self.waiting.is_empty() && self.rounds.len() < MAX_ROUNDS_IN_FLIGHT && is_spaced()
    }

    fn start_round(&mut self) {
        if self.is_round_due() {
            self.round_number += 1;
            let selected = self.select_registers();
            self.rounds.push_back(Round {
                number: self.round_number,
                started_at: Instant::now(),
                quorum: QuorumRound::new(self.registers.len()),
                responders: SmallVec::new(),
                callers: std::mem::take(&mut self.waiting),
            });
            self.send_requests(self.round_number, selected.as_deref());
        }
    }

    fn send_requests(&self, round: u64, selected: Option<&[usize]>) {
        let request = OracleMessage { round, value: self.highest };
        for (index, register) in self.registers.iter().enumerate() {
            if selected.is_none_or(|selected| selected.contains(&index))
                && let Some(register) = register
                && register.get_queued_bytes() < MAX_BACKLOG_BYTES
            {
                register.send(&request).ok();
            }
        }
    }

    fn record_description(&mut self, description: RegisterDescription) {
        let index = description.index;
        if description != self.descriptions[index] {
            self.descriptions[index] = description;
            for round in self.rounds.iter_mut().filter(|round| round.responders.contains(&index)) {
                round.discard_replies(self.registers.len());
            }
        }
    }

    fn record_reply(&mut self, index: usize, reply: OracleMessage) {
        self.highest = self.highest.max(reply.value);
        let Some(position) = self.rounds.iter().position(|round| round.number == reply.round) else { return };
        let round = &mut self.rounds[position];
        if !round.responders.iter().all(|other| self.descriptions[*other].agrees_with(&self.descriptions[index])) {
            round.discard_replies(self.registers.len());
        }
        if !round.responders.contains(&index) {
            round.responders.push(index);
        }
        match round.quorum.record_reply(index, reply.value) {
            QuorumStep::Wait => {}
            QuorumStep::WriteBack(_) => self.send_requests(reply.round, None),
            QuorumStep::Done(value) => {
                self.round_trip = round.started_at.elapsed();
                self.preferred = std::mem::take(&mut round.responders);
                for caller in self.rounds.drain(..=position).flat_map(|round| round.callers) {
                    caller.send(value).ok();
                }
            }
        }
    }

    /// Repeats the latest round if the oldest is overdue, and forgets cancelled callers.
    fn resend_stalled_round(&mut self) {
        if self.rounds.front().is_some_and(|oldest| oldest.started_at.elapsed() >= RESEND_INTERVAL) {
            self.rounds.iter_mut().for_each(|round| round.callers.retain(|caller| !caller.is_closed()));
            self.waiting.retain(|caller| !caller.is_closed());
            self.send_requests(self.round_number, None);
        }
    }

    fn record_disconnect(&mut self, index: usize) {
        if self.registers[index].take().is_some() {
            self.preferred.clear();
            self.send_requests(self.round_number, None);
        }
    }
}

/// Reads and advances the oracle. It needs a majority of the coordinators, but no leader.
#[derive(Clone)]
pub struct OracleClient {
    state: Arc<Mutex<OracleState>>,
    round_due: Arc<Notify>,
}

impl OracleClient {
    /// Connects to the registers in the background, until the current runtime stops.
    pub fn start(network: &Network, coordinator_addresses: &[String]) -> Self {
        let state = Arc::new(Mutex::new(OracleState::new(coordinator_addresses.len())));
        let client = Self { state, round_due: Arc::default() };
        for (index, address) in coordinator_addresses.iter().cloned().enumerate() {
            let (client, network) = (client.clone(), network.clone());
            tokio::spawn(async move {
                loop {
                    if let Err(error) = client.receive_replies(&network, index, &address).await {
                        tracing::debug!(%error, "oracle connection ended");
                    }
                    client.state.lock().record_disconnect(index);
                    tokio::time::sleep(RECONNECT_INTERVAL).await;
                }
            });
        }
        tokio::spawn(client.clone().start_rounds());
        tokio::spawn(client.clone().resend_stalled_rounds());
        client
    }

    /// Raises the oracle to at least `committed`, which must name a committed cut, and returns a value
    /// that a majority holds and that is at least every value returned anywhere before this call.
    pub async fn advance(&self, committed: OracleValue) -> OracleValue {
        let (caller, result) = oneshot::channel();
        self.update_state(|state| {
            state.highest = state.highest.max(committed);
            state.waiting.push(caller);
        });
        result.await.expect("the oracle state outlives its callers")
    }

    fn update_state(&self, update: impl FnOnce(&mut OracleState)) {
        let mut state = self.state.lock();
        update(&mut state);
        if state.is_round_due() {
            self.round_due.notify_one();
        }
    }

    async fn start_rounds(self) {
        loop {
            self.round_due.notified().await;
            // The runtime polls its sockets once more, so that the requests which arrived meanwhile join too.
            tokio::task::yield_now().await;
            batch_writes(|| self.state.lock().start_round());
        }
    }

    async fn receive_replies(&self, network: &Network, index: usize, address: &str) -> Result<(), RpcError> {
        let (sender, mut receiver) = network.connect(address, Service::Oracle).await?;
        self.state.lock().registers[index] = Some(sender);
        loop {
            let (reply, description): OracleReply = receiver.receive().await?;
            if let Some(description) = description {
                let mut state = self.state.lock();
                if (description.index, description.incarnations.len()) != (index, state.registers.len()) {
                    tracing::error!(address, index, "the list of coordinators differs from that of this coordinator");
                    return Err(RpcError::Disconnected(format!("{address} serves another register")));
                }
                state.record_description(description);
            }
            self.update_state(|state| state.record_reply(index, reply));
        }
    }

    /// Repeats a request that a connection lost or a recovering register ignored.
    async fn resend_stalled_rounds(self) {
        loop {
            tokio::time::sleep(RESEND_INTERVAL).await;
            self.state.lock().resend_stalled_round();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_reply(round: u64, timestamp: u64) -> OracleMessage {
        OracleMessage { round, value: OracleValue { timestamp, metadata_version: 1 } }
    }

    #[test]
    fn a_round_answers_earlier_callers_and_never_later_ones() {
        let mut state = OracleState::new(3);
        let add_caller = |state: &mut OracleState| {
            let (caller, result) = oneshot::channel();
            state.waiting.push(caller);
            state.round_trip = Duration::ZERO;
            state.start_round();
            result
        };
        let [mut first, mut second] = [(); 2].map(|()| add_caller(&mut state));
        (0..2).for_each(|register| state.record_reply(register, build_reply(1, 10)));
        assert_eq!(first.try_recv().unwrap().timestamp, 10);
        assert!(second.try_recv().is_err());

        let mut third = add_caller(&mut state);
        state.record_reply(0, build_reply(3, 30));
        state.record_reply(1, build_reply(3, 20));
        assert!(second.try_recv().is_err(), "30 is not on a majority yet");
        state.record_reply(1, build_reply(3, 30));
        assert_eq!([second.try_recv(), third.try_recv()].map(|value| value.unwrap().timestamp), [30, 30]);
    }

    #[test]
    fn a_superseded_register_is_part_of_no_majority() {
        let describe = |index, number_of_register_1| {
            let incarnations = [1, number_of_register_1, 1].map(|number| Some(crate::Incarnation { number, nonce: 0 }));
            RegisterDescription { index, incarnations: incarnations.into() }
        };
        let mut state = OracleState::new(3);
        [describe(0, 2), describe(1, 1), describe(2, 2)].into_iter().for_each(|next| state.record_description(next));
        let (caller, mut result) = oneshot::channel();
        state.waiting.push(caller);
        state.start_round();
        [0, 1].into_iter().for_each(|register| state.record_reply(register, build_reply(1, 10)));
        assert!(result.try_recv().is_err());

        // The connection now leads to the successor, which has not replied.
        state.record_description(describe(1, 2));
        state.record_reply(0, build_reply(1, 10));
        assert!(result.try_recv().is_err());
        state.record_reply(1, build_reply(1, 10));
        assert_eq!(result.try_recv().unwrap().timestamp, 10);
    }

    #[test]
    fn only_a_busy_round_asks_just_the_registers_that_answered_first() {
        let mut state = OracleState::new(3);
        state.waiting.extend([oneshot::channel().0, oneshot::channel().0]);
        state.start_round();
        [2, 0, 1].into_iter().for_each(|register| state.record_reply(register, build_reply(1, 10)));
        state.waiting.push(oneshot::channel().0);
        assert_eq!(state.select_registers(), None);
        state.waiting.push(oneshot::channel().0);
        assert_eq!(state.select_registers().as_deref(), Some(&[2, 0][..]));
        state.round_number = FULL_ROUND_PERIOD;
        assert_eq!(state.select_registers(), None);
    }
}
