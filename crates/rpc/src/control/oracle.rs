//! The client of the timestamp oracle.
//!
//! One round is in flight at a time and serves every caller that arrived before it was sent. Later
//! callers wait for the next round, so no answer is older than its request. Every request carries the
//! highest value that this client knows, which makes a publication and a read the same operation.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidemark_timeline::{OracleValue, QuorumRound, QuorumStep};
use tokio::sync::oneshot;

use crate::{Network, RpcError, Sender, Service};

const RECONNECT_INTERVAL: Duration = Duration::from_millis(50);
/// A round that is incomplete after one to two of these intervals is sent again.
const RESEND_INTERVAL: Duration = Duration::from_millis(10);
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

struct Round {
    quorum: QuorumRound,
    callers: Vec<oneshot::Sender<OracleValue>>,
}

struct OracleState {
    registers: Vec<Option<Sender<OracleMessage>>>,
    /// The highest value seen. It names a committed cut.
    highest: OracleValue,
    round_number: u64,
    round: Option<Round>,
    waiting: Vec<oneshot::Sender<OracleValue>>,
}

impl OracleState {
    fn start_round(&mut self) {
        if self.round.is_none() && !self.waiting.is_empty() {
            self.round_number += 1;
            let quorum = QuorumRound::new(self.registers.len());
            self.round = Some(Round { quorum, callers: std::mem::take(&mut self.waiting) });
            self.send_requests();
        }
    }

    fn send_requests(&self) {
        let request = OracleMessage { round: self.round_number, value: self.highest };
        for register in self.registers.iter().flatten() {
            if register.get_queued_bytes() < MAX_BACKLOG_BYTES {
                register.send(&request).ok();
            }
        }
    }

    fn record_reply(&mut self, index: usize, reply: OracleMessage) {
        self.highest = self.highest.max(reply.value);
        let Some(round) = self.round.as_mut().filter(|_| reply.round == self.round_number) else { return };
        match round.quorum.record_reply(index, reply.value) {
            QuorumStep::Wait => {}
            QuorumStep::WriteBack(_) => self.send_requests(),
            QuorumStep::Done(value) => {
                for caller in self.round.take().into_iter().flat_map(|round| round.callers) {
                    caller.send(value).ok();
                }
                self.start_round();
            }
        }
    }
}

/// Reads and advances the oracle. It needs a majority of the coordinators, but no leader.
#[derive(Clone)]
pub struct OracleClient(Arc<Mutex<OracleState>>);

impl OracleClient {
    /// Connects to the registers in the background, until the current runtime stops.
    pub fn start(network: &Network, coordinator_addresses: &[String]) -> Self {
        let client = Self(Arc::new(Mutex::new(OracleState {
            registers: vec![None; coordinator_addresses.len()],
            highest: OracleValue::default(),
            round_number: 0,
            round: None,
            waiting: Vec::new(),
        })));
        for (index, address) in coordinator_addresses.iter().cloned().enumerate() {
            let (client, network) = (client.clone(), network.clone());
            tokio::spawn(async move {
                loop {
                    if let Err(error) = client.receive_replies(&network, index, &address).await {
                        tracing::debug!(%error, "oracle connection ended");
                    }
                    client.0.lock().registers[index] = None;
                    tokio::time::sleep(RECONNECT_INTERVAL).await;
                }
            });
        }
        tokio::spawn(client.clone().resend_stalled_rounds());
        client
    }

    /// Raises the oracle to at least `committed`, which must name a committed cut, and returns a value
    /// that a majority holds and that is at least every value returned anywhere before this call.
    pub async fn advance(&self, committed: OracleValue) -> OracleValue {
        let (caller, result) = oneshot::channel();
        {
            let mut state = self.0.lock();
            state.highest = state.highest.max(committed);
            state.waiting.push(caller);
            state.start_round();
        }
        result.await.expect("the oracle state outlives its callers")
    }

    async fn receive_replies(&self, network: &Network, index: usize, address: &str) -> Result<(), RpcError> {
        let (sender, mut receiver) = network.connect(address, Service::Oracle).await?;
        self.0.lock().registers[index] = Some(sender);
        loop {
            let reply = receiver.receive().await?;
            self.0.lock().record_reply(index, reply);
        }
    }

    /// Repeats a request that a connection lost or a recovering register ignored.
    async fn resend_stalled_rounds(self) {
        let mut observed_round = 0;
        loop {
            tokio::time::sleep(RESEND_INTERVAL).await;
            let state = &mut *self.0.lock();
            if let Some(round) = state.round.as_mut().filter(|_| state.round_number == observed_round) {
                round.callers.retain(|caller| !caller.is_closed());
                state.waiting.retain(|caller| !caller.is_closed());
                state.send_requests();
            }
            observed_round = state.round_number;
        }
    }
}
