//! A node's handle to the coordinator.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use tidemark_catalog::CatalogOp;
use tidemark_catalog::metadata::{Metadata, Role, Termination};
use tidemark_protocol::backpressure::{WriteLimits, WriteUsage};
use tidemark_protocol::control::{
    ClusterDescription, CommitDecision, CommitOutcome, ControlRequest, ControlResponse, LogStatus, Registration,
    Report, RequestId, WitnessReport,
};
use tidemark_protocol::load::ViewStatistics;
use tidemark_repr::{CollectionId, LogId, NodeId, SqlError, SqlResult, SqlState, Timestamp};
use tidemark_runtime::timing::{CALL_TIMEOUT, RETRY_INTERVAL, WARNING_INTERVAL};
use tidemark_runtime::{Network, RpcClient, RpcError, RpcPool, Service, Superseded, serve_requests};
use tidemark_timeline::{
    Compaction, Cut, CutHistory, FrontierReport, FrontierSummary, Lineage, LogHead, LostCuts, OracleValue, Pace,
    get_closed_timestamp, get_cut_timestamp,
};
use tokio::sync::{broadcast, watch};
use tokio::time::Instant;

use super::feed::Feed;
use super::feed_link::FeedLink;
use crate::CommitGate;

/// A request fails if no leader answers it within this time.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(20);

/// The largest encoded catalog change. It delays the cut that carries it.
const MAX_DDL_BYTES: usize = 16 << 20;

/// The parameters of [`ControlClient::start`].
#[derive(Clone, Debug)]
pub struct ControlConfig {
    /// The addresses of all coordinators, in the same order on every node.
    pub coordinator_addresses: Vec<String>,
    /// The node to register; `None` for an operator's tool, which only observes and sends requests.
    pub registration: Option<Registration>,
}

/// A request with the epoch of its sender.
type EpochRequest = (Option<u64>, ControlRequest);

struct ClientState {
    network: Network,
    link: Arc<FeedLink>,
    coordinators: RpcPool<EpochRequest, ControlResponse>,
    detours: RpcPool<EpochRequest, ControlResponse>,
}

/// Follows the coordinator's feed, sends reports, and retries requests across leader changes.
#[derive(Clone)]
pub struct ControlClient {
    node_id: NodeId,
    incarnation: u64,
    state: Arc<ClientState>,
}

impl ControlClient {
    /// Registers the node and waits for the metadata, for as long as the coordinators have no leader.
    /// Background tasks run on the current runtime until it stops.
    pub async fn start(network: &Network, config: ControlConfig) -> anyhow::Result<Self> {
        let ControlConfig { coordinator_addresses, registration } = config;
        let mut client = Self::start_unregistered(network, coordinator_addresses, Lineage::default())?;
        match registration {
            Some(registration) => client.register_node(registration).await?,
            None => drop(client.wait_for_metadata(1).await),
        }
        Ok(client)
    }

    /// Starts following the feed of a leader whose history includes `lineage`, and waits for nothing.
    pub fn start_unregistered(
        network: &Network,
        coordinator_addresses: Vec<String>,
        lineage: Lineage,
    ) -> anyhow::Result<Self> {
        anyhow::ensure!(!coordinator_addresses.is_empty(), "no coordinator address is configured");
        let state = Arc::new(ClientState {
            link: FeedLink::start(network, coordinator_addresses, lineage),
            coordinators: RpcPool::new(network, Service::Control),
            detours: RpcPool::new(network, Service::ControlDetour),
            network: network.clone(),
        });
        Ok(Self { node_id: NodeId(u32::MAX), incarnation: 0, state })
    }

    /// Registers this process as the current incarnation of a node. Earlier clones stay unregistered.
    pub async fn register_node(&mut self, registration: Registration) -> anyhow::Result<()> {
        let build_request = |request_id| ControlRequest::Register { request_id, registration: registration.clone() };
        // A second registration of this process only replaces an incarnation that it has never used.
        let registered = loop {
            match self.submit_change(None, build_request).await {
                Ok(result) => break result?,
                Err(error) => tracing::warn!(error = error.detail, "still waiting to register"),
            }
        };
        let metadata = self.wait_for_metadata(registered.metadata_version).await;
        let node = metadata.find_node(&registration.name).context("the node was removed while it registered")?;
        (self.node_id, self.incarnation) = (node.id, registered.metadata_version);
        *self.get_feed().own_incarnation.lock() = Some((node.id, node.incarnation));
        // Most nodes never send another request, and an open connection costs the leader its heartbeats.
        for address in self.get_coordinator_addresses().get_current().iter() {
            self.state.coordinators.get_client(address).disconnect();
        }
        if node.role == Role::Coordinator {
            let client = self.clone();
            let forward_request = move |request| client.clone().forward_request(request);
            tidemark_runtime::spawn(serve_requests(&self.state.network, Service::ControlDetour, forward_request));
        }
        self.state.link.start_reporting(node.id, registered.metadata_version, node.role);
        Ok(())
    }

    /// Sends another node's `request` to the leader. It does so at most once, because the sender counts the copies.
    async fn forward_request(self, request: EpochRequest) -> ControlResponse {
        let leader = *self.get_feed().leader.borrow();
        let Some(client) = self.find_leader_client(leader, None) else { return ControlResponse::NotLeader };
        let response = tokio::time::timeout(CALL_TIMEOUT, client.call(request)).await;
        response.ok().and_then(Result::ok).unwrap_or(ControlResponse::NotLeader)
    }

    fn find_leader_client(
        &self,
        leader: Option<(u64, NodeId)>,
        detour: Option<NodeId>,
    ) -> Option<Arc<RpcClient<EpochRequest, ControlResponse>>> {
        let pool = if detour.is_some() { &self.state.detours } else { &self.state.coordinators };
        Some(
            pool.get_client(
                self.get_coordinator_addresses().get_current().get(detour.unwrap_or(leader?.1).0 as usize)?,
            ),
        )
    }

    pub(super) fn get_feed(&self) -> &Feed {
        &self.state.link.feed
    }

    /// Returns this node's identifier.
    pub fn get_node_id(&self) -> NodeId {
        self.node_id
    }

    /// Returns the metadata version at which this process registered.
    pub fn get_incarnation(&self) -> u64 {
        self.incarnation
    }

    /// Waits until a later process has registered in place of this one, which has registered as `name`.
    pub async fn wait_until_superseded(&self, name: &str) -> Superseded {
        let is_superseded = |metadata: &Arc<Metadata>| {
            // A node that has left the deployment gets a new identifier when its name returns.
            let node = metadata.get_node(self.node_id).or_else(|| metadata.find_node(name));
            node.is_some_and(|node| node.incarnation > self.incarnation)
                || *self.get_feed().own_incarnation.lock() > Some((self.node_id, self.incarnation))
        };
        self.watch_metadata().wait_for(is_superseded).await.expect("the feed outlives its clients");
        Superseded
    }

    /// Waits until a leader's history lacks a cut that this node has seen. The feed has ended by then.
    pub async fn wait_for_lost_cuts(&self) -> LostCuts {
        *self.get_feed().lost_cuts.wait().await
    }

    /// Watches the cuts that this node has seen. A cut that changes nothing causes no notification.
    pub fn watch_lineage(&self) -> watch::Receiver<Lineage> {
        self.get_feed().lineage.subscribe()
    }

    /// Returns the addresses of all coordinators.
    pub fn get_coordinator_addresses(&self) -> &super::CoordinatorAddresses {
        &self.state.link.addresses
    }

    /// Returns the latest metadata. It can be ahead of the published timestamp.
    pub fn get_metadata(&self) -> Arc<Metadata> {
        self.get_feed().metadata.borrow().clone()
    }

    /// Watches the metadata. Versions may be skipped.
    pub fn watch_metadata(&self) -> watch::Receiver<Arc<Metadata>> {
        self.get_feed().metadata.subscribe()
    }

    /// Waits until the metadata has reached `version`.
    pub async fn wait_for_metadata(&self, version: u64) -> Arc<Metadata> {
        self.watch_metadata().wait_for(|metadata| metadata.version >= version).await.ok();
        self.get_metadata()
    }

    /// Returns the latest value known to be on a majority of the oracle's registers. It is a lower
    /// bound of the read timestamp, so it must not serve as the timestamp of a strict read.
    pub fn get_published(&self) -> OracleValue {
        *self.get_feed().published.borrow()
    }

    /// Watches [`ControlClient::get_published`].
    pub fn watch_published(&self) -> watch::Receiver<OracleValue> {
        self.get_feed().published.subscribe()
    }

    /// Watches the time that the latest cut has closed. [`Self::get_metadata`] has every change through it.
    pub fn watch_closed(&self) -> watch::Receiver<OracleValue> {
        self.get_feed().closed.subscribe()
    }

    /// Waits until the published timestamp is at least `timestamp`.
    pub async fn wait_until_published(&self, timestamp: Timestamp) -> OracleValue {
        self.watch_published().wait_for(|published| published.timestamp >= timestamp).await.ok();
        self.get_published()
    }

    /// Returns the latest compaction command. All its times are 0 until a leader sends one.
    pub fn get_compaction(&self) -> Arc<Compaction> {
        self.get_feed().compaction.borrow().clone()
    }

    /// Watches the compaction commands, which arrive about ten times per second.
    pub fn watch_compaction(&self) -> watch::Receiver<Arc<Compaction>> {
        self.get_feed().compaction.subscribe()
    }

    /// Returns the replicas that are known to be hydrating or lagging.
    pub fn get_summary(&self) -> Arc<FrontierSummary> {
        self.get_feed().summary.borrow().clone()
    }

    /// Watches [`ControlClient::get_summary`].
    pub fn watch_summary(&self) -> watch::Receiver<Arc<FrontierSummary>> {
        self.get_feed().summary.subscribe()
    }

    /// Returns the leader's latest thresholds for lag, and the interval between cuts.
    pub fn get_pace(&self) -> Pace {
        *self.get_feed().pace.borrow()
    }

    /// Watches [`ControlClient::get_pace`].
    pub fn watch_pace(&self) -> watch::Receiver<Pace> {
        self.get_feed().pace.subscribe()
    }

    /// Receives the cuts from now on, ascending. Some may be missing; see [`Cut::previous`].
    pub fn subscribe_cuts(&self) -> broadcast::Receiver<Arc<Cut>> {
        self.get_feed().cuts.subscribe()
    }

    /// Waits for the next cut, and returns the metadata then. A deposed leader can send old metadata, but commits no cut.
    pub async fn wait_for_current_metadata(&self) -> Arc<Metadata> {
        self.subscribe_cuts().recv().await.ok();
        self.get_metadata()
    }

    /// Reports this worker's frontiers. Like every report it is sent at once, from any thread, and
    /// repeated to later leaders.
    pub fn report_frontiers(&self, report: FrontierReport) {
        self.state.link.send_report(Report::Frontiers(report), true);
    }

    /// Reports newly committed entries of a log that this node leads.
    pub fn report_log_head(&self, head: LogHead) {
        self.send_report(Report::LogHead(head));
    }

    /// Reports a new checkpoint, leadership or membership of a local log replica.
    pub fn report_log_status(&self, status: LogStatus) {
        self.send_report(Report::LogStatus(status));
    }

    /// Sends `report` unabbreviated.
    pub fn send_report(&self, report: Report) {
        self.state.link.send_report(report, false);
    }

    /// Tells the leader that the node `name` follows it. `stored` is the epoch and the timestamp of its last fsynced cut.
    pub fn report_stored_cut(&self, name: &str, stored: Option<(u64, Timestamp)>) {
        let epoch = self.get_feed().lineage.borrow().get_epoch();
        if let Some(epoch) = epoch {
            let stored_cut = stored.filter(|stored| stored.0 == epoch).map_or(0, |(_, timestamp)| timestamp);
            self.state.link.send_witness_report(WitnessReport { name: name.into(), epoch, stored_cut });
        }
    }

    /// Returns the cuts of `log` after the cut at `after`, once the local metadata covers them.
    pub async fn fetch_cuts(&self, log: LogId, after: Timestamp) -> Result<CutHistory, RpcError> {
        match self.call_leader(&ControlRequest::FetchCuts { log, after }).await? {
            ControlResponse::Cuts(history) => {
                if let CutHistory::Cuts { metadata_version, .. } = history {
                    self.wait_for_metadata(metadata_version).await;
                }
                Ok(history)
            }
            response => Err(build_protocol_error(&response)),
        }
    }

    /// Commits a prepared transaction in a cut. The cut may not be published yet.
    pub async fn commit_transaction(&self, decision: CommitDecision) -> CommitOutcome {
        match self.call_leader(&ControlRequest::Commit(decision)).await {
            Ok(ControlResponse::Commit(outcome)) => outcome,
            _ => CommitOutcome::Unknown,
        }
    }

    /// Applies `operations` atomically, waits until they are published, and returns their timestamp.
    pub async fn execute_ddl(&self, operations: Vec<CatalogOp>) -> SqlResult<Timestamp> {
        self.execute_ddl_with_gate(operations, None).await
    }

    /// Like [`ControlClient::execute_ddl`], but starts only the attempts that `gate` admits.
    pub async fn execute_ddl_with_gate(
        &self,
        operations: Vec<CatalogOp>,
        gate: Option<&CommitGate>,
    ) -> SqlResult<Timestamp> {
        Self::check_ddl_size(&operations)?;
        self.wait_for_stages(&operations).await;
        self.change_metadata(gate, |request_id| ControlRequest::ExecuteDdl {
            request_id,
            operations: operations.clone(),
        })
        .await
    }

    /// Waits until the leader has planned the views that `operations` create with `PARTITIONS`, which may not fit into one.
    /// After [`REQUEST_TIMEOUT`] or an error, they start with one partition and are split later.
    pub(crate) async fn wait_for_stages(&self, operations: &[CatalogOp]) {
        if !operations.iter().any(requires_partitions) {
            return;
        }
        let request = ControlRequest::PlanStages(operations.to_vec());
        let poll_leader =
            async { while let Ok(ControlResponse::StagesPlanned(false)) = self.call_leader(&request).await {} };
        tokio::time::timeout(REQUEST_TIMEOUT, Box::pin(poll_leader)).await.ok();
    }

    /// Fails with 54000 if `operations` are too large for one transaction.
    pub fn check_ddl_size(operations: &[CatalogOp]) -> SqlResult<()> {
        let byte_count =
            tidemark_runtime::Frame::encode(&operations).map_or(usize::MAX, |frame| frame.get_byte_count());
        if byte_count > MAX_DDL_BYTES {
            let message =
                format!("the definitions of one transaction take {byte_count} bytes; the limit is {MAX_DDL_BYTES}");
            return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
        }
        Ok(())
    }

    /// Marks the node `name` as draining.
    pub async fn drain_node(&self, name: &str) -> SqlResult<Timestamp> {
        self.change_metadata(None, |request_id| ControlRequest::Drain { request_id, name: name.into() }).await
    }

    /// See [`ControlRequest::DiscardHistory`].
    pub async fn discard_history(&self, name: &str) -> SqlResult<Timestamp> {
        self.change_metadata(None, |request_id| ControlRequest::DiscardHistory { request_id, name: name.into() }).await
    }

    /// Replaces the witnesses without a majority of them, and returns the timestamp of that cut, which may be unpublished.
    pub async fn reset_witnesses(&self) -> SqlResult<Timestamp> {
        let value = self.submit_change(None, ControlRequest::ResetWitnesses).await??;
        self.wait_for_metadata(value.metadata_version).await;
        Ok(get_cut_timestamp(value))
    }

    /// Raises the cluster version to `version`, which every node must speak.
    pub async fn activate_version(&self, version: u32) -> SqlResult<Timestamp> {
        self.change_metadata(None, |request_id| ControlRequest::ActivateVersion { request_id, version }).await
    }

    /// Records `terminations`, and waits until they are published.
    pub async fn record_terminations(&self, terminations: &[Termination]) -> SqlResult<()> {
        // Every node scans its list for each of them, so one cut takes only a few.
        const MAX_BATCH_SIZE: usize = 256;
        for batch in terminations.chunks(MAX_BATCH_SIZE) {
            self.change_metadata(None, |request_id| ControlRequest::RecordTerminations {
                request_id,
                terminations: batch.to_vec(),
            })
            .await?;
        }
        Ok(())
    }

    /// Makes all later cuts greater than `timestamp`, and returns the timestamp of a published one.
    pub async fn advance_timeline(&self, timestamp: Timestamp) -> SqlResult<Timestamp> {
        self.change_metadata(None, |_| ControlRequest::AdvanceTimeline(timestamp)).await
    }

    /// The leader answers, also with an error, only once the request's cut is published.
    async fn change_metadata(
        &self,
        gate: Option<&CommitGate>,
        build_request: impl Fn(RequestId) -> ControlRequest,
    ) -> SqlResult<Timestamp> {
        let value = self.submit_change(gate, build_request).await??;
        self.wait_for_metadata(value.metadata_version).await;
        self.get_feed().record_published(value);
        Ok(get_cut_timestamp(value))
    }

    /// Returns the leader's result. It starts another attempt only if the last is certain to have expired, and none once
    /// the future is dropped. The outer error is 40003, or 57P03 if nothing was changed.
    async fn submit_change(
        &self,
        gate: Option<&CommitGate>,
        build_request: impl Fn(RequestId) -> ControlRequest,
    ) -> SqlResult<SqlResult<OracleValue>> {
        let build_unknown_error = |detail: String| {
            SqlError::new(
                SqlState::STATEMENT_COMPLETION_UNKNOWN,
                "no coordinator leader has reported the result of the change",
            )
            .with_detail(detail)
        };
        let (expiry, mut created_at) = (Instant::now() + REQUEST_TIMEOUT, self.get_published().timestamp);
        // Each repetition takes a round trip, and starts from a later cut.
        while Instant::now() < expiry {
            let request_id = RequestId::new(rand::random(), created_at);
            if let Some(gate) = gate {
                gate.admit_attempt(self, created_at, request_id.deadline, expiry).await?;
            }
            match self.call_leader_counting_copies(&build_request(request_id)).await {
                Ok((ControlResponse::Changed(result), _)) => return Ok(result),
                Ok((ControlResponse::Expired { is_forgotten: true, .. }, 2..)) => {
                    return Err(build_unknown_error("the coordinators no longer record its result".into()));
                }
                Ok((ControlResponse::Expired { last_cut, .. }, _)) => created_at = get_closed_timestamp(last_cut),
                Ok((response, _)) => return Err(build_unknown_error(build_protocol_error(&response).to_string())),
                Err(error) => return Err(build_unknown_error(error.to_string())),
            }
        }
        Err(SqlError::new(
            SqlState::CANNOT_CONNECT_NOW,
            format!("no cut applied the change within {REQUEST_TIMEOUT:?}"),
        )
        .with_detail("Every attempt reached the coordinator leader after its deadline."))
    }

    /// Returns the leader's view of all nodes and holds.
    pub async fn describe_cluster(&self) -> Result<ClusterDescription, RpcError> {
        match self.call_leader(&ControlRequest::Describe).await? {
            ControlResponse::Description(description) => Ok(*description),
            response => Err(build_protocol_error(&response)),
        }
    }

    /// Returns what the workers have reported to the leader of each view.
    pub async fn fetch_view_statistics(&self) -> Result<BTreeMap<CollectionId, ViewStatistics>, RpcError> {
        match self.call_leader(&ControlRequest::FetchViewStatistics).await? {
            ControlResponse::ViewStatistics(statistics) => Ok(statistics),
            response => Err(build_protocol_error(&response)),
        }
    }

    /// Returns what the leader knows about the last change of each table.
    pub async fn fetch_last_changes(&self) -> Result<tidemark_timeline::ChangeTracker, RpcError> {
        match self.call_leader(&ControlRequest::FetchLastChanges).await? {
            ControlResponse::LastChanges(changes) => Ok(changes),
            response => Err(build_protocol_error(&response)),
        }
    }

    /// Reports this node's writes, and returns its limits.
    pub(crate) async fn fetch_write_limits(&self, usage: WriteUsage) -> Result<WriteLimits, RpcError> {
        match self.call_leader(&ControlRequest::FetchWriteLimits(usage)).await? {
            ControlResponse::WriteLimits(limits) => Ok(limits),
            response => Err(build_protocol_error(&response)),
        }
    }

    /// Waits until the deployment has a witness. Until then no disk but the coordinators' stores its cuts, so it can be the
    /// empty successor of lost coordinators, which the ingest workers refuse to join.
    pub async fn wait_for_witnesses(&self) {
        let mut metadata = self.watch_metadata();
        let has_witness = |metadata: &Arc<Metadata>| !metadata.witnesses.members.is_empty();
        while tokio::time::timeout(WARNING_INTERVAL, metadata.wait_for(has_witness)).await.is_err() {
            tracing::warn!(
                "waiting for the first ingest worker to join; if the workers have data, the coordinators have lost theirs"
            );
        }
    }

    /// Waits until the leader finds the node `name` at `address`. A worker that others cannot reach would take views and logs out of service.
    pub async fn wait_until_reachable(&self, name: &str, address: &str) {
        loop {
            let error = match self.call_leader(&ControlRequest::ProbeAddress(address.into())).await {
                Ok(ControlResponse::Probed(Ok(found))) if found == name => return,
                Ok(ControlResponse::Probed(Ok(found))) => format!("the address leads to {found}"),
                Ok(ControlResponse::Probed(Err(error))) => error,
                Ok(response) => build_protocol_error(&response).to_string(),
                Err(error) => error.to_string(),
            };
            tracing::warn!(error, "the coordinator leader cannot reach this node at {address}; check --advertise");
            tokio::time::sleep(CALL_TIMEOUT).await;
        }
    }

    async fn call_leader(&self, request: &ControlRequest) -> Result<ControlResponse, RpcError> {
        Ok(self.call_leader_counting_copies(request).await?.0)
    }

    /// Returns the leader's response, and an upper bound of the copies of `request` that were sent.
    async fn call_leader_counting_copies(&self, request: &ControlRequest) -> Result<(ControlResponse, u32), RpcError> {
        let mut detour = self.state.link.detour.subscribe();
        let mut leader = self.get_feed().leader.subscribe();
        let mut last_failure = "no coordinator has announced itself as leader".to_owned();
        let attempts = async {
            let mut copy_count = 0;
            loop {
                let (known, route) = (*leader.borrow_and_update(), *detour.borrow_and_update());
                if let Some(coordinator) = self.find_leader_client(known, route) {
                    let epoch = self.get_feed().lineage.borrow().get_epoch();
                    let call = tokio::time::timeout(CALL_TIMEOUT, coordinator.call((epoch, request.clone())));
                    copy_count += 1;
                    last_failure = tokio::select! {
                        result = call => match result {
                            Ok(Ok(ControlResponse::NotLeader)) => "the last known leader has stepped down".into(),
                            Ok(Ok(response)) => return (response, copy_count),
                            Ok(Err(error)) => error.to_string(),
                            Err(_) => format!("the leader did not answer within {CALL_TIMEOUT:?}"),
                        },
                        _ = leader.changed() => continue,
                        _ = detour.changed() => continue,
                    };
                }
                tokio::time::timeout(RETRY_INTERVAL, leader.changed()).await.ok();
            }
        };
        let result = tokio::time::timeout(REQUEST_TIMEOUT, attempts).await;
        result.map_err(|_| {
            let addresses = self.get_coordinator_addresses().get_current().join(", ");
            RpcError::Disconnected(format!("no answer from {addresses} within {REQUEST_TIMEOUT:?}: {last_failure}"))
        })
    }
}

fn requires_partitions(operation: &CatalogOp) -> bool {
    match operation {
        CatalogOp::CreateItem { kind, .. } => {
            matches!(&**kind, tidemark_catalog::ItemKind::MaterializedView(view) if view.partition_count > Some(1))
        }
        CatalogOp::CreateWithId { operation, .. } => requires_partitions(operation),
        _ => false,
    }
}

fn build_protocol_error(response: &ControlResponse) -> RpcError {
    RpcError::Disconnected(format!("unexpected answer from the coordinator: {response:?}"))
}
