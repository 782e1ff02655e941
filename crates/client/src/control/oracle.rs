//! The client of the timestamp oracle: the connections and timers of [`OracleRounds`].

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_protocol::oracle::{OracleMessage, OracleReply, OracleRequest};
use tidemark_runtime::timing::RETRY_INTERVAL;
use tidemark_runtime::{DeferredWrites, Network, RpcError, Sender, Service, batch_writes};
use tidemark_timeline::{OracleRounds, OracleValue, RegisterAgreement, RoundAction};
use tokio::sync::{Notify, oneshot};
use tokio::time::Instant;

use super::CoordinatorAddresses;

/// A register with this many unsent bytes is skipped.
const MAX_BACKLOG_BYTES: usize = 1 << 16;

type Caller = oneshot::Sender<OracleValue>;

struct OracleState {
    registers: BTreeMap<usize, Sender<OracleRequest>>,
    /// The last epoch in which this process has released a cut as the coordinator leader.
    leader_epoch: Option<u64>,
    agreement: RegisterAgreement,
    rounds: OracleRounds<Caller>,
    /// Whether the timer's task knows that something waits for the next round.
    is_timer_set: bool,
}

impl OracleState {
    fn perform_action(&self, action: Option<RoundAction<Caller>>) {
        match action {
            Some(RoundAction::SendRequests { round, value }) => {
                let registers = self.registers.values();
                let (message, register_count) = (OracleMessage { round, value }, self.rounds.get_register_count());
                for register in registers.filter(|register| register.get_queued_bytes() < MAX_BACKLOG_BYTES) {
                    register.send(&OracleRequest { message, register_count, leader_epoch: self.leader_epoch }).ok();
                }
            }
            Some(RoundAction::Answer(value, callers)) => {
                for caller in callers {
                    caller.send(value).ok();
                }
            }
            None => {}
        }
    }

    fn record_reply(&mut self, index: usize, (reply, description): OracleReply, now_us: u64) {
        if let Some(description) = description {
            self.agreement.record_description(description, &mut self.rounds);
        }
        let action = self.agreement.record_reply((reply.round, index), reply.value, &mut self.rounds, now_us);
        self.perform_action(action);
    }
}

struct ClientState {
    oracle: Mutex<OracleState>,
    /// The connections whose messages wait for the next round.
    deferred_writes: DeferredWrites,
    has_deadline: Notify,
    started_at: Instant,
}

/// Reads and advances the oracle. It needs a majority of the coordinators, but no leader.
#[derive(Clone)]
pub struct OracleClient(Arc<ClientState>);

impl OracleClient {
    /// Connects to the registers in the background, until the current runtime stops.
    pub fn start(network: &Network, coordinator_addresses: &CoordinatorAddresses) -> Self {
        let oracle = Mutex::new(OracleState {
            registers: BTreeMap::new(),
            leader_epoch: None,
            agreement: RegisterAgreement::default(),
            // The addresses can include coordinators that are yet to be added, so the registers state their number.
            rounds: OracleRounds::new(0),
            is_timer_set: false,
        });
        let (deferred_writes, has_deadline) = Default::default();
        let client = Self(Arc::new(ClientState { oracle, deferred_writes, has_deadline, started_at: Instant::now() }));
        let (shared, network) = (client.clone(), network.clone());
        coordinator_addresses.spawn_for_each(move |coordinator, address| {
            let (client, network, index) = (shared.clone(), network.clone(), coordinator.0 as usize);
            async move {
                loop {
                    if let Err(error) = client.receive_replies(&network, index, &address).await {
                        tracing::debug!(%error, "oracle connection ended");
                    }
                    client.0.oracle.lock().registers.remove(&index);
                    tokio::time::sleep(RETRY_INTERVAL).await;
                }
            }
        });
        tidemark_runtime::spawn(client.clone().start_delayed_rounds());
        tidemark_runtime::spawn(client.clone().resend_overdue_rounds());
        client
    }

    /// Raises the oracle to at least `committed`, which must name a committed cut, and returns a value
    /// that a majority holds and that is at least every value returned anywhere before this call.
    pub async fn advance(&self, committed: OracleValue) -> OracleValue {
        let (caller, result) = oneshot::channel();
        self.0.oracle.lock().rounds.add_caller(caller, committed);
        // The other ready tasks of this thread join the round.
        tokio::task::yield_now().await;
        self.start_due_round();
        result.await.expect("the oracle state outlives its callers")
    }

    /// Makes all later requests carry the value that the leader of `epoch` has `released`. Only such a request
    /// recovers a restarted register. `register_count` is the number of coordinators in that cut or a later one.
    pub fn raise_requests(&self, released: OracleValue, epoch: u64, register_count: usize) {
        let mut oracle = self.0.oracle.lock();
        oracle.rounds.raise_register_count(register_count);
        oracle.rounds.raise_requests(released);
        oracle.leader_epoch = Some(epoch);
    }

    /// Queues the messages that `send_messages` sends, and writes them with the next round. The caller must then call
    /// [`OracleClient::advance`] or [`OracleClient::start_due_round`].
    pub fn queue_for_next_round(&self, send_messages: impl FnOnce()) {
        self.0.deferred_writes.defer_writes(send_messages);
        self.0.oracle.lock().rounds.record_waiting_peeks();
    }

    /// Returns an estimate of the median round trip to a majority of the registers.
    pub fn get_round_trip_us(&self) -> u64 {
        self.0.oracle.lock().rounds.get_round_trip_us()
    }

    fn get_now_us(&self) -> u64 {
        self.0.started_at.elapsed().as_micros() as u64
    }

    /// Starts a round on the calling thread if one is due, and otherwise makes sure that the timer will.
    pub fn start_due_round(&self) {
        let has_started = batch_writes(|| {
            let mut oracle = self.0.oracle.lock();
            let Some(deadline_us) = oracle.rounds.get_start_deadline_us() else { return false };
            let now_us = self.get_now_us();
            if deadline_us <= now_us {
                let action = oracle.rounds.start_round(now_us);
                oracle.perform_action(action);
            } else if !oracle.is_timer_set {
                oracle.is_timer_set = true;
                self.0.has_deadline.notify_one();
            }
            deadline_us <= now_us
        });
        if has_started {
            self.0.deferred_writes.flush();
        }
    }

    async fn start_delayed_rounds(self) {
        loop {
            self.0.has_deadline.notified().await;
            let deadline_us = self.0.oracle.lock().rounds.get_start_deadline_us();
            tokio::time::sleep_until(self.0.started_at + Duration::from_micros(deadline_us.unwrap_or(0))).await;
            self.0.oracle.lock().is_timer_set = false;
            self.start_due_round();
        }
    }

    async fn receive_replies(&self, network: &Network, index: usize, address: &str) -> Result<(), RpcError> {
        let (sender, mut receiver) = network.connect(address, Service::Oracle).await?;
        self.0.oracle.lock().registers.insert(index, sender);
        loop {
            let reply: OracleReply = receiver.receive().await?;
            if let (_, Some(description)) = &reply
                && description.node.0 as usize != index
            {
                tracing::error!(address, index, "the list of coordinators differs from that of this coordinator");
                return Err(RpcError::Disconnected(format!("{address} serves another register")));
            }
            batch_writes(|| self.0.oracle.lock().record_reply(index, reply, self.get_now_us()));
            self.start_due_round();
        }
    }

    async fn resend_overdue_rounds(self) {
        let mut reported_round_trip_us = None;
        loop {
            let interval_us = {
                let mut oracle = self.0.oracle.lock();
                let action = oracle.rounds.resend_overdue_round(|caller| !caller.is_closed(), self.get_now_us());
                oracle.perform_action(action);
                oracle.rounds.get_resend_interval_us()
            };
            // An idle client of the same process must not overwrite the gauge with an old estimate.
            let round_trip_us = self.get_round_trip_us();
            if reported_round_trip_us != Some(round_trip_us) {
                reported_round_trip_us = Some(round_trip_us);
                metrics::gauge!("tidemark_oracle_round_trip_seconds").set(round_trip_us as f64 / 1e6);
            }
            // A caller that was cancelled may have left its messages queued.
            self.start_due_round();
            tokio::time::sleep(Duration::from_micros(interval_us)).await;
        }
    }
}
