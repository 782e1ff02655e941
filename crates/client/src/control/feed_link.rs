//! A node's connections to the feed, and the routing of its reports.
//!
//! A node stays connected to every coordinator, so a new leader reaches it without a reconnect. While
//! its relay delivers, it unsubscribes from the coordinators and reports through the relay. Heartbeats
//! bypass the relay and repeat the whole state, so a failed relay never makes a node look dead. What goes to the leader
//! takes the node's [`Route`].

mod detour;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_catalog::metadata::{Metadata, Role};
use tidemark_protocol::control::{FeedMessage, FeedRequest, NodeReport, Report, WitnessReport};
use tidemark_protocol::feed_frame::{FeedAssembler, FeedFrame};
use tidemark_repr::{LogId, NodeId};
use tidemark_runtime::timing::{BACKGROUND_INTERVAL, HEARTBEAT_INTERVAL, RETRY_INTERVAL, STATUS_TIMEOUT};
use tidemark_runtime::{Network, Sender, Service};
use tidemark_timeline::Lineage;
use tokio::sync::{Notify, watch};
use tokio::time::Instant;

use super::CoordinatorAddresses;
use super::capacity::sample_capacity;
use super::feed::Feed;
use super::route::Route;

/// A relay collects frontier reports for this long before it forwards them in one message.
const RELAY_BATCH_WINDOW: Duration = Duration::from_micros(500);
/// Each exception in a frontier report delays the next full report by this much.
const INTERVAL_PER_EXCEPTION: Duration = Duration::from_millis(1);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Source {
    Coordinator(NodeId),
    /// The feed as this coordinator receives it.
    Detour(NodeId),
    Relay,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum ReportKey {
    Heartbeat,
    Frontiers,
    LogHead(LogId),
    LogStatus(LogId),
    Holds,
    Archives,
    RoundTrips,
    RemovalFailure,
    FreeDiskBytes,
    Lookups,
    CopyCapacity,
    Loads,
    Capacity,
    Sizes,
    Utilizations,
    CompleteHistories,
}

impl ReportKey {
    fn from_report(report: &Report) -> Self {
        match report {
            Report::Heartbeat { .. } => Self::Heartbeat,
            Report::Frontiers(_) | Report::Upper(_) => Self::Frontiers,
            Report::LogHead(head) => Self::LogHead(head.log),
            Report::LogStatus(status) => Self::LogStatus(status.log),
            Report::Lookups(_) => Self::Lookups,
            Report::CopyCapacity(_) => Self::CopyCapacity,
            Report::Loads { .. } => Self::Loads,
            Report::Capacity(_) => Self::Capacity,
            Report::Utilizations(_) => Self::Utilizations,
            Report::Sizes(_) => Self::Sizes,
            Report::CompleteHistories(_) => Self::CompleteHistories,
            Report::Holds(_) => Self::Holds,
            Report::Archives { .. } => Self::Archives,
            Report::RoundTrips(_) => Self::RoundTrips,
            Report::RemovalFailure(_) => Self::RemovalFailure,
            Report::FreeDiskBytes(_) => Self::FreeDiskBytes,
        }
    }
}

#[derive(Default)]
struct LinkState {
    senders: BTreeMap<Source, Sender<FeedRequest>>,
    /// The node's identifier and incarnation, once it has registered.
    identity: Option<(NodeId, u64)>,
    sequence: u64,
    latest_reports: BTreeMap<ReportKey, Report>,
    witness_report: Option<WitnessReport>,
    leader: Option<(u64, NodeId)>,
    route: Route,
    /// When the relay last delivered, while it is in use.
    relay_heard_at: Option<Instant>,
    /// When any source last delivered.
    feed_heard_at: Option<Instant>,
    exceptions_sent_at: Option<Instant>,
    /// Reports that wait to be forwarded, and whether other nodes have sent any.
    relayed_reports: Vec<NodeReport>,
    is_relay: bool,
}

impl LinkState {
    fn find_leader_sender(&self) -> Option<&Sender<FeedRequest>> {
        let detour =
            self.route.get_working_detour().and_then(|coordinator| self.senders.get(&Source::Detour(coordinator)));
        detour.or_else(|| self.find_direct_sender())
    }

    fn find_direct_sender(&self) -> Option<&Sender<FeedRequest>> {
        self.leader.and_then(|(_, leader)| self.senders.get(&Source::Coordinator(leader)))
    }

    fn send_to_leader(&self, reports: Vec<NodeReport>) {
        if let Some(sender) = self.find_leader_sender() {
            sender.send(&FeedRequest::Reports(reports)).ok();
        }
    }

    fn send_witness_report(&self) {
        if let Some((sender, report)) = self.find_leader_sender().zip(self.witness_report.clone()) {
            sender.send(&FeedRequest::Witness(report)).ok();
        }
    }

    fn send_to_coordinators(&self, request: &FeedRequest) {
        for (_, sender) in self.senders.range(..Source::Relay) {
            sender.send(request).ok();
        }
    }

    /// Leaves out a long list of exceptions that was sent recently. When a stall makes every view lag at
    /// once, per-view reports would otherwise overload the leader and prolong the stall.
    fn abbreviate_report(&mut self, report: Report) -> Report {
        if let Report::Frontiers(frontiers) = &report {
            let interval = INTERVAL_PER_EXCEPTION * (frontiers.exceptions.len() + frontiers.incomplete.len()) as u32;
            if self.exceptions_sent_at.is_some_and(|sent_at| sent_at.elapsed() < interval) {
                return Report::Upper(frontiers.upper);
            }
            self.exceptions_sent_at = Some(Instant::now());
        }
        report
    }

    fn stamp_report(&mut self, report: Report) -> Option<NodeReport> {
        let (node, incarnation) = self.identity?;
        self.sequence += 1;
        Some(NodeReport { node, sequence: (incarnation, self.sequence), report })
    }

    fn resend_reports(&mut self) {
        let reports: Vec<Report> = self.latest_reports.values().cloned().collect();
        let reports = reports.into_iter().filter_map(|report| self.stamp_report(report)).collect();
        self.send_to_leader(reports);
    }

    fn flush_relayed_reports(&mut self) {
        let reports = std::mem::take(&mut self.relayed_reports);
        if !reports.is_empty() {
            self.send_to_leader(reports);
        }
    }
}

pub(super) struct FeedLink {
    pub(super) feed: Feed,
    pub(super) addresses: CoordinatorAddresses,
    /// The coordinator through which requests reach the leader, while the direct route has failed.
    pub(super) detour: watch::Sender<Option<NodeId>>,
    network: Network,
    state: Mutex<LinkState>,
    has_relayed_reports: Notify,
}

impl FeedLink {
    pub(super) fn start(network: &Network, coordinator_addresses: Vec<String>, lineage: Lineage) -> Arc<Self> {
        let feed = Feed::new(lineage);
        let link = Arc::new(Self {
            addresses: CoordinatorAddresses::start(network, coordinator_addresses, feed.metadata.subscribe()),
            feed,
            detour: watch::Sender::default(),
            network: network.clone(),
            state: Mutex::default(),
            has_relayed_reports: Notify::new(),
        });
        let shared = link.clone();
        link.addresses.spawn_for_each(move |coordinator, address| {
            let link = shared.clone();
            async move { link.follow_source(Source::Coordinator(coordinator), &address).await }
        });
        tidemark_runtime::spawn(link.clone().maintain_route());
        link
    }

    /// Starts reporting as `node`. A worker also serves as a relay and uses one, and a coordinator serves detours.
    pub(super) fn start_reporting(self: &Arc<Self>, node: NodeId, incarnation: u64, role: Role) {
        self.state.lock().identity = Some((node, incarnation));
        tidemark_runtime::spawn(self.clone().send_heartbeats(node));
        let link = self.clone();
        tidemark_runtime::spawn(sample_capacity(move |capacity| link.send_report(Report::Capacity(capacity), false)));
        if role == Role::Coordinator {
            self.serve_feed_detours();
        }
        if role.is_worker() {
            let link = self.clone();
            tidemark_runtime::spawn(self.feed.hub.serve(&self.network, Service::Feed, move |request| {
                if let FeedRequest::Reports(reports) = request {
                    link.relay_reports(reports);
                }
                true
            }));
            tidemark_runtime::spawn(self.clone().flush_relay_batches());
            tidemark_runtime::spawn(self.clone().follow_relays(node));
        }
    }

    pub(super) fn send_report(&self, report: Report, may_abbreviate: bool) {
        let mut state = self.state.lock();
        state.latest_reports.insert(ReportKey::from_report(&report), report.clone());
        let report = if may_abbreviate { state.abbreviate_report(report) } else { report };
        let Some(report) = state.stamp_report(report) else { return };
        if let Some(relay) = state.relay_heard_at.and(state.senders.get(&Source::Relay)) {
            relay.send(&FeedRequest::Reports(vec![report])).ok();
        } else if state.is_relay {
            self.queue_relayed_reports(&mut state, vec![report]);
        } else {
            state.send_to_leader(vec![report]);
        }
    }

    pub(super) fn send_witness_report(&self, report: WitnessReport) {
        let mut state = self.state.lock();
        state.witness_report = Some(report);
        state.send_witness_report();
    }

    fn relay_reports(self: &Arc<Self>, reports: Vec<NodeReport>) {
        let mut state = self.state.lock();
        if !std::mem::replace(&mut state.is_relay, true) {
            tidemark_runtime::spawn(self.clone().send_relay_keepalives());
        }
        self.queue_relayed_reports(&mut state, reports);
    }

    fn queue_relayed_reports(&self, state: &mut LinkState, reports: Vec<NodeReport>) {
        let has_waiting_write = reports.iter().any(|report| matches!(report.report, Report::LogHead(_)));
        let was_empty = state.relayed_reports.is_empty();
        state.relayed_reports.extend(reports);
        if has_waiting_write {
            state.flush_relayed_reports();
        } else if was_empty {
            self.has_relayed_reports.notify_one();
        }
    }

    /// Returns how long a node hears nothing from its relay before it returns to the coordinators. That is half the
    /// stall timeout, so that its own consumers do not leave it first.
    fn get_relay_timeout(&self) -> Duration {
        Duration::from_millis(self.feed.pace.borrow().get_stall_timeout_ms() / 2)
    }

    /// Tells the group that a silence is the leader's and not the relay's. Otherwise every worker would
    /// turn to a leader that is slow already, and keep it so.
    async fn send_relay_keepalives(self: Arc<Self>) {
        loop {
            let interval = self.get_relay_timeout() / 4;
            tokio::time::sleep(interval).await;
            let state = self.state.lock();
            // A relay that has heard nothing for longer releases its group, in case only it is cut off.
            let is_bridged = |heard_at: &Instant| (interval..STATUS_TIMEOUT).contains(&heard_at.elapsed());
            if let Some((term, leader)) = state.feed_heard_at.filter(is_bridged).and(state.leader) {
                drop(state);
                self.feed.repeat_published(term, leader);
            }
        }
    }

    async fn flush_relay_batches(self: Arc<Self>) {
        loop {
            self.has_relayed_reports.notified().await;
            tokio::time::sleep(RELAY_BATCH_WINDOW).await;
            self.state.lock().flush_relayed_reports();
        }
    }

    async fn send_heartbeats(self: Arc<Self>, node: NodeId) {
        loop {
            let memory_bytes = tidemark_runtime::process::read_resident_bytes().unwrap_or(0);
            let metadata = self.feed.metadata.borrow().clone();
            let is_replica = |log: &LogId| {
                metadata.logs.get(log).is_some_and(|log| log.replicas.contains(&node) || log.retiring.contains(&node))
            };
            {
                let mut state = self.state.lock();
                state.latest_reports.retain(|key, _| match key {
                    ReportKey::LogHead(log) | ReportKey::LogStatus(log) => is_replica(log),
                    _ => true,
                });
                let heartbeat =
                    Report::Heartbeat { memory_bytes, has_detour: state.route.get_working_detour().is_some() };
                state.latest_reports.insert(ReportKey::Heartbeat, heartbeat);
                // A node that can send but not receive is of no use, and must time out like a dead one.
                if state.feed_heard_at.is_some_and(|heard_at| heard_at.elapsed() < HEARTBEAT_INTERVAL) {
                    state.resend_reports();
                }
            }
            tokio::time::sleep(HEARTBEAT_INTERVAL).await;
        }
    }

    /// Follows the relay that the metadata assigns to `node`, whenever it assigns one.
    async fn follow_relays(self: Arc<Self>, node: NodeId) {
        let mut metadata = self.feed.metadata.subscribe();
        let find_address = |metadata: &Metadata| metadata.find_relay(node).map(|relay| relay.address.clone());
        loop {
            let address = find_address(&metadata.borrow_and_update());
            let follow = async {
                match &address {
                    Some(address) => tokio::join!(self.follow_source(Source::Relay, address), self.watch_relay()).0,
                    None => std::future::pending().await,
                }
            };
            tokio::select! {
                () = follow => {}
                _ = metadata.wait_for(|metadata| find_address(metadata) != address) => {}
            }
            self.remove_source(Source::Relay);
        }
    }

    async fn watch_relay(&self) {
        loop {
            tokio::time::sleep(self.get_relay_timeout() / 4).await;
            let mut state = self.state.lock();
            if state.relay_heard_at.is_some_and(|heard_at| heard_at.elapsed() > self.get_relay_timeout()) {
                self.bypass_relay(&mut state);
            }
        }
    }

    fn bypass_relay(&self, state: &mut LinkState) {
        if state.relay_heard_at.take().is_some() {
            state.send_to_coordinators(&self.build_subscription());
            state.resend_reports();
        }
    }

    fn remove_source(&self, source: Source) {
        let mut state = self.state.lock();
        state.senders.remove(&source);
        if source == Source::Relay {
            self.bypass_relay(&mut state);
        }
    }

    fn build_subscription(&self) -> FeedRequest {
        FeedRequest::Subscribe { metadata_version: self.feed.metadata.borrow().version }
    }

    async fn follow_source(&self, source: Source, address: &str) {
        loop {
            if let Err(error) = self.receive_messages(source, address).await {
                tracing::debug!(%error, "feed connection ended");
            }
            self.remove_source(source);
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
    }

    async fn receive_messages(&self, source: Source, address: &str) -> Result<(), tidemark_runtime::RpcError> {
        let service = if let Source::Detour(_) = source { Service::FeedDetour } else { Service::Feed };
        let (sender, mut receiver) = self.network.connect::<FeedRequest, FeedFrame>(address, service).await?;
        {
            let mut state = self.state.lock();
            if source == Source::Relay || state.relay_heard_at.is_none() {
                sender.send(&self.build_subscription())?;
            }
            if let Source::Detour(_) = source {
                sender.send(&FeedRequest::Ping)?;
            }
            state.senders.insert(source, sender.clone());
        }
        let mut snapshot_requested_at: Option<Instant> = None;
        let mut assembler = FeedAssembler::default();
        loop {
            let frame = receiver.receive().await?;
            // A large snapshot delays the answers to pings.
            if let FeedFrame::Pong | FeedFrame::SnapshotItems(_) = frame {
                self.record_answer(source);
            }
            let Some(message) = assembler.push_frame(frame) else { continue };
            if self.feed.apply_message(&message).is_err()
                && snapshot_requested_at.is_none_or(|time| time.elapsed() > BACKGROUND_INTERVAL)
            {
                snapshot_requested_at = Some(Instant::now());
                sender.send(&self.build_subscription())?;
            }
            self.record_delivery(source, &message);
        }
    }

    fn record_delivery(&self, source: Source, message: &FeedMessage) {
        let mut state = self.state.lock();
        state.feed_heard_at = Some(Instant::now());
        let origin = Some((message.term, message.leader));
        let leader = *self.feed.leader.borrow();
        if leader != state.leader {
            state.leader = leader;
            state.send_pings();
            state.send_witness_report();
            state.resend_reports();
        }
        if source == Source::Relay && origin == state.leader && state.relay_heard_at.replace(Instant::now()).is_none() {
            state.send_to_coordinators(&FeedRequest::Unsubscribe);
        }
    }
}
