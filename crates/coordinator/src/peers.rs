//! The probes between coordinators, and the handovers that [`crate::handover`] derives from them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_consensus::Group;
use tidemark_protocol::coordinator::CoordinatorStatus;
use tidemark_repr::{NodeId, planted};
use tidemark_runtime::timing::{CALL_TIMEOUT, MAINTENANCE_INTERVAL, STATUS_TIMEOUT};
use tidemark_runtime::{Network, RpcClient, Service, serve_requests};
use tokio::sync::mpsc;
use tokio::time::Instant;

use crate::config::to_millis;
use crate::handover::{DelaySamples, HandoverBackoff, choose_successor};

#[derive(Default)]
struct PeerState {
    samples: DelaySamples,
    backoff: HandoverBackoff,
    /// The last answer of each peer, and when it arrived.
    answers: BTreeMap<NodeId, (CoordinatorStatus, Instant)>,
}

/// What this coordinator knows of the others. It outlives a term.
pub(crate) struct Peers {
    group: Group,
    clients: BTreeMap<NodeId, RpcClient<(), CoordinatorStatus>>,
    state: Mutex<PeerState>,
    started_at: Instant,
}

impl Peers {
    /// Starts to probe the coordinators at `addresses` other than `own_id`, and to answer their probes.
    pub(crate) fn start(network: &Network, addresses: &[String], own_id: NodeId, group: Group) -> Arc<Self> {
        let others = (0..).map(NodeId).zip(addresses).filter(|(node, _)| *node != own_id);
        let clients =
            others.map(|(node, address)| (node, RpcClient::new(network, address, Service::CoordinatorProbe))).collect();
        let peers = Arc::new(Self { group, clients, state: Mutex::default(), started_at: Instant::now() });
        let served = peers.clone();
        tidemark_runtime::spawn(serve_requests(network, Service::CoordinatorProbe, move |()| {
            std::future::ready(served.build_status())
        }));
        if !peers.clients.is_empty() {
            tidemark_runtime::spawn(peers.clone().measure_delays());
        }
        peers
    }

    fn get_now_ms(&self) -> u64 {
        to_millis(self.started_at.elapsed())
    }

    pub(crate) fn build_status(&self) -> CoordinatorStatus {
        let (status, state) = (self.group.get_status(), self.state.lock());
        CoordinatorStatus {
            listed_count: self.clients.len() + 1,
            can_vote: status.awaited_peers.is_empty() && status.storage_error.is_none(),
            delay: state.samples.compute_delay(),
            is_backing_off: state.backoff.is_active(self.get_now_ms()),
        }
    }

    async fn measure_delays(self: Arc<Self>) {
        loop {
            // A fixed interval could stay in phase with periodic pauses.
            let due_at = Instant::now() + MAINTENANCE_INTERVAL.mul_f64(rand::random_range(0.5..1.5));
            tokio::time::sleep_until(due_at).await;
            let (sender, mut answers) = mpsc::channel(self.clients.len());
            for &peer in self.clients.keys() {
                tidemark_runtime::spawn(self.clone().probe_peer(peer, sender.clone()));
            }
            drop(sender);
            let mut missing_count = (self.group.get_status().voters.len() / 2).max(1);
            while missing_count > 0 && answers.recv().await.is_some() {
                missing_count -= 1;
            }
            // The absence of a majority is an outage, which says nothing about this coordinator's speed.
            if missing_count == 0 {
                self.state.lock().samples.record_sample(due_at.elapsed().as_millis().try_into().unwrap_or(u32::MAX));
            }
        }
    }

    async fn probe_peer(self: Arc<Self>, peer: NodeId, answers: mpsc::Sender<()>) {
        if let Ok(Ok(status)) = tokio::time::timeout(CALL_TIMEOUT, self.clients[&peer].call(())).await {
            self.state.lock().answers.insert(peer, (status, Instant::now()));
            answers.try_send(()).ok();
        }
    }

    /// Returns the answers that have arrived within `max_age`.
    pub(crate) fn list_recent_answers(&self, max_age: Duration) -> BTreeMap<NodeId, CoordinatorStatus> {
        let state = self.state.lock();
        let recent = state.answers.iter().filter(|(_, (_, received_at))| received_at.elapsed() < max_age);
        recent.map(|(peer, (status, _))| (*peer, *status)).collect()
    }

    /// On the leader, hands over if another coordinator would lead much better.
    pub(crate) async fn review_leadership(&self, is_isolated: bool) {
        let CoordinatorStatus { delay: Some(delay), is_backing_off: false, .. } = self.build_status() else { return };
        let voters = self.group.list_stable_voters();
        let followers = self.list_recent_answers(STATUS_TIMEOUT).into_iter().filter(|(peer, _)| voters.contains(peer));
        if let Some(successor) = choose_successor(delay, is_isolated, followers)
            && !planted::is_active("impaired-coordinator-leads")
            && self.group.transfer_leadership(successor).await.is_ok()
        {
            let reason = if is_isolated { "isolated" } else { "slow" };
            tracing::warn!(%successor, reason, ?delay, "handing the leadership to another coordinator");
            metrics::counter!("tidemark_coordinator_handovers_total", "reason" => reason).increment(1);
            self.state.lock().backoff.record_handover(self.get_now_ms());
        }
    }
}
