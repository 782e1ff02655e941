//! The tasks of one term of leadership: committing cuts, publishing them and answering requests.

mod voters;

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_catalog::CatalogOp;
use tidemark_catalog::metadata::{Metadata, NodeStatus};
use tidemark_consensus::Term;
use tidemark_protocol::control::{
    CommitDecision, ControlRequest, ControlResponse, FeedEvent, FeedMessage, NodeReport, RequestId, WitnessReport,
};
use tidemark_protocol::node::NodeHealth;
use tidemark_repr::{SqlError, SqlState, Timestamp};
use tidemark_runtime::timing::{MAINTENANCE_INTERVAL, WARNING_INTERVAL};
use tidemark_runtime::{RpcClient, Service};
use tidemark_timeline::{OracleValue, get_closed_timestamp};
use tokio::sync::{Notify, watch};

use crate::Coordinator;
use crate::leader::Leader;
use crate::lost_times::{find_last_ambiguous_time, find_lead_change};
use crate::metadata_draft::ChangeRequest;
use crate::stage_planning::{PlanRequest, list_ddl_requests};
use crate::state::{Command, RequestStatus};
use crate::stored::encode_command;
use crate::upgrade::{Upgrade, check_stored_views};

const HANDOVER_CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// DDL waits this long for the stages of its views, which usually take a millisecond. Later ones are a second generation.
const MAX_PLANNING_WAIT_MS: u64 = 1_000;
/// The start of the year 3000. A greater value is most likely in another unit than milliseconds.
pub(crate) const MAX_REQUESTED_TIMESTAMP: Timestamp = 32_503_680_000_000;

pub(crate) struct LeaderTerm {
    coordinator: Arc<Coordinator>,
    term: Term,
    /// Locked before the replicated state, where both are needed.
    leader: Mutex<Leader>,
    /// The metadata that was broadcast last, which can trail the replicated state by one command.
    broadcast_metadata: Mutex<Arc<Metadata>>,
    has_earlier_cut_deadline: Notify,
    has_pending_cut: Notify,
    has_plan_requests: Notify,
    released: watch::Sender<OracleValue>,
    /// The published value, marked as changed after every cut too. `None` once the term has ended.
    progress: watch::Sender<Option<OracleValue>>,
}

impl LeaderTerm {
    pub(crate) fn new(coordinator: Arc<Coordinator>, term: Term) -> Self {
        let state = coordinator.state.read();
        let mut leader = Leader::new(&coordinator.config, &state, coordinator.get_now_ms());
        // The voters do not change before a cut has recorded their number.
        if state.metadata.coordinator_count == 0 {
            leader.coordinator_count = coordinator.machine.get_group().get_status().voters.len();
        }
        leader.coordinator_addresses.clone_from(&coordinator.addresses);
        let broadcast_metadata = Mutex::new(state.metadata.clone());
        drop(state);
        Self {
            coordinator,
            term,
            leader: Mutex::new(leader),
            broadcast_metadata,
            has_earlier_cut_deadline: Notify::new(),
            has_pending_cut: Notify::new(),
            has_plan_requests: Notify::new(),
            released: watch::Sender::default(),
            progress: watch::Sender::new(Some(OracleValue::default())),
        }
    }

    /// Returns this term's identifier in the lineage of the cuts.
    pub(crate) fn get_epoch(&self) -> u64 {
        self.coordinator.epoch_seed ^ self.term.to_u64()
    }

    /// Leads until a command cannot be committed.
    pub(crate) async fn lead(&self) -> anyhow::Result<()> {
        tokio::select! {
            result = self.commit_cuts() => result,
            result = self.publish_cuts() => result,
            result = self.hand_over_when_impaired() => result,
            result = self.maintain_membership() => result,
            result = self.warn_of_awaited_witnesses() => result,
            result = self.repeat_stalled_publication() => result,
            result = self.plan_requested_views() => result,
        }
    }

    /// Fails the requests that wait for this term.
    pub(crate) fn end_term(&self) {
        self.progress.send_replace(None);
    }

    /// Runs `update` and wakes the tasks whose next step it changes.
    fn update_leader(&self, update: impl FnOnce(&mut Leader, u64)) {
        let now_ms = self.coordinator.get_now_ms();
        let mut leader = self.leader.lock();
        let cut_deadline_ms = leader.get_cut_deadline_ms();
        update(&mut leader, now_ms);
        if leader.get_cut_deadline_ms() < cut_deadline_ms {
            self.has_earlier_cut_deadline.notify_one();
        }
        let value = leader.release_cuts(now_ms);
        if value > *self.released.borrow() {
            let register_count = self.coordinator.state.read().metadata.coordinator_count;
            self.coordinator.oracle.raise_requests(value, self.get_epoch(), register_count);
            self.released.send_replace(value);
        }
    }

    pub(crate) fn record_witness_report(&self, report: &WitnessReport) {
        if report.epoch == self.get_epoch() {
            self.update_leader(|leader, _| leader.record_witness_report(report));
        }
    }

    async fn warn_of_awaited_witnesses(&self) -> anyhow::Result<()> {
        loop {
            tokio::time::sleep(WARNING_INTERVAL).await;
            let witnesses = self.leader.lock().list_awaited_witnesses();
            if !witnesses.is_empty() {
                tracing::warn!(
                    ?witnesses,
                    "nothing is published until a majority of the witnesses has stored the cuts; start these nodes, or \
                     run `tidemark reset-witnesses` if their disks are lost"
                );
            }
        }
    }

    /// Repeats this term's last publication during a stall. Starting nodes and witnesses with empty disks wait for one.
    async fn repeat_stalled_publication(&self) -> anyhow::Result<()> {
        loop {
            tokio::time::sleep(MAINTENANCE_INTERVAL).await;
            let is_stalled = !self.leader.lock().list_awaited_witnesses().is_empty();
            self.released.send_if_modified(|released| is_stalled && released.timestamp > 0);
        }
    }

    pub(crate) fn record_reports(&self, reports: Vec<NodeReport>) {
        self.update_leader(|leader, now_ms| reports.into_iter().for_each(|r| leader.record_report(r, now_ms)));
    }

    fn broadcast_events(&self, events: Vec<FeedEvent>, new_metadata: Option<&Arc<Metadata>>) {
        let mut metadata = self.broadcast_metadata.lock();
        if let Some(new_metadata) = new_metadata {
            metadata.clone_from(new_metadata);
        }
        for event in events {
            let sequence = self.coordinator.started_at.elapsed().as_nanos() as u64;
            let message = FeedMessage { term: self.term.to_u64(), leader: self.term.leader, sequence, event };
            self.coordinator.hub.broadcast(&message, &metadata);
        }
    }

    async fn plan_upgrade(&self) -> anyhow::Result<()> {
        let state = self.coordinator.state.read().clone();
        let (list_operations, plan_stages) =
            (self.coordinator.list_upgrade_operations, self.coordinator.planner.plan_stages);
        let planning = move || Upgrade::plan_changes(&state, list_operations, plan_stages);
        let upgrade = tidemark_runtime::task::spawn_blocking(planning).await??;
        self.leader.lock().upgrade = upgrade;
        Ok(())
    }

    async fn commit_cuts(&self) -> anyhow::Result<()> {
        self.plan_upgrade().await?;
        let coordinator = &self.coordinator;
        let (mut is_first_cut, mut checked_version) = (true, None);
        loop {
            let deadline_ms = self.leader.lock().get_cut_deadline_ms();
            if coordinator.get_now_ms() < deadline_ms {
                tokio::select! {
                    () = coordinator.sleep_until(deadline_ms) => {}
                    () = self.has_earlier_cut_deadline.notified() => continue,
                }
            }
            let (wall_clock_ms, now_ms) = (coordinator.read_wall_clock_ms(), coordinator.get_now_ms());
            let command = self.build_command(wall_clock_ms, now_ms)?;
            let is_applied = coordinator.machine.propose(self.term, encode_command(&command)?.into()).await?;
            anyhow::ensure!(is_applied, "another command preceded the cut at {}", command.cut.timestamp);
            metrics::counter!("tidemark_cuts_total").increment(1);
            if coordinator.config.check_stored_views {
                check_stored_views(
                    &coordinator.state.read(),
                    coordinator.list_upgrade_operations,
                    &mut checked_version,
                );
            }
            let mut is_deposed = false;
            self.update_leader(|leader, now_ms| {
                let state = coordinator.state.read();
                is_deposed = state.last_cut != command.cut.timestamp;
                if is_deposed {
                    return;
                }
                let mut events = leader.record_commit(command, &state, now_ms);
                if is_first_cut {
                    events.insert(0, FeedEvent::Lineage(Arc::new(state.lineage.clone())));
                }
                self.broadcast_events(events, Some(&state.metadata));
            });
            anyhow::ensure!(!is_deposed, "another leader has committed a later cut");
            is_first_cut = false;
            self.has_pending_cut.notify_one();
            self.progress.send_modify(|_| {});
        }
    }

    fn build_command(&self, wall_clock_ms: u64, now_ms: u64) -> anyhow::Result<Command> {
        let (mut leader, state) = (self.leader.lock(), self.coordinator.state.read());
        // After a pause, this node can apply the cuts of a later term before this one has ended.
        anyhow::ensure!(
            leader.get_last_cut() == state.last_cut,
            "another leader has committed the cut at {}",
            state.last_cut
        );
        let epoch = Some(self.get_epoch());
        let results_version = (state.lineage.get_epoch() != epoch).then(tidemark_runtime::format_results_version);
        let mut command = Command { epoch, results_version, ..leader.build_command(&state, wall_clock_ms, now_ms) };
        command.timeline_lead_ms = find_lead_change(&state, command.cut.timestamp, wall_clock_ms);
        if state.lineage.get_epoch() != epoch && !self.coordinator.has_seen_release.load(Ordering::Relaxed) {
            command.last_ambiguous_time = find_last_ambiguous_time(&state, command.cut.timestamp, wall_clock_ms);
        }
        // Once in the log, an invalid command would stop every coordinator at every start.
        state.check_command(&command).expect("the leader builds only valid commands");
        if leader.has_plan_requests() {
            self.has_plan_requests.notify_one();
        }
        Ok(command)
    }

    async fn plan_requested_views(&self) -> anyhow::Result<()> {
        loop {
            let request = self.leader.lock().take_plan_request();
            match request {
                Some(request) => self.plan_view(request).await,
                None => self.has_plan_requests.notified().await,
            }
        }
    }

    async fn plan_view(&self, request: PlanRequest) {
        let result = self.coordinator.planner.plan_view(request).await;
        self.update_leader(|leader, now_ms| leader.record_plan(result, now_ms));
    }

    /// Plans the partitioned views that `operations` create or change, within half the time until their `deadline`.
    /// Returns whether it has finished. The view in progress is still planned and recorded, for a later call.
    async fn plan_changed_views(self: &Arc<Self>, operations: &[CatalogOp], deadline: Timestamp) -> bool {
        if operations.is_empty() {
            return true;
        }
        let (metadata, last_cut) = {
            let state = self.coordinator.state.read();
            (state.metadata.clone(), state.last_cut)
        };
        let planning = async {
            let is_partitioned_view = |kind: &_| self.leader.lock().is_partitioned_view(&metadata, kind);
            let mut requests = list_ddl_requests(&metadata, operations, &is_partitioned_view);
            self.leader.lock().remove_planned_requests(&mut requests);
            let Some(first) = requests.first() else { return };
            // The previous call may still be planning this one.
            drop(self.coordinator.planner.acquire_thread(first).await);
            self.leader.lock().remove_planned_requests(&mut requests);
            for request in requests {
                let (thread, term) = (self.coordinator.planner.acquire_thread(&request).await, self.clone());
                let plan_and_record = async move {
                    let result = term.coordinator.planner.plan_on_thread(request, thread.clone()).await;
                    term.update_leader(|leader, now_ms| leader.record_plan(result, now_ms));
                };
                tidemark_runtime::spawn(plan_and_record).await.ok();
            }
        };
        let timeout_ms = MAX_PLANNING_WAIT_MS.min(deadline.saturating_sub(last_cut) / 2);
        tokio::time::timeout(Duration::from_millis(timeout_ms), planning).await.is_ok()
    }

    async fn publish_cuts(&self) -> anyhow::Result<()> {
        let coordinator = &self.coordinator;
        let mut released = self.released.subscribe();
        loop {
            let deadline_ms = self.leader.lock().get_release_deadline_ms();
            tokio::select! {
                biased;
                changed = released.changed() => changed?,
                () = self.has_pending_cut.notified(), if deadline_ms.is_none() => continue,
                () = coordinator.sleep_until(deadline_ms.unwrap_or(0)), if deadline_ms.is_some() => {
                    self.update_leader(|_, _| {});
                    continue;
                }
            }
            let value = *released.borrow_and_update();
            let value = coordinator.oracle.advance(value).await;
            self.update_leader(|leader, now_ms| {
                leader.record_round_trip(coordinator.oracle.get_round_trip_us());
                self.broadcast_events(leader.record_publication(value, &coordinator.state.read(), now_ms), None);
            });
            self.progress.send_replace(Some(value));
        }
    }

    async fn hand_over_when_impaired(&self) -> anyhow::Result<()> {
        loop {
            tokio::time::sleep(HANDOVER_CHECK_INTERVAL).await;
            let metadata = self.coordinator.state.read().metadata.clone();
            let is_isolated = self.leader.lock().is_isolated(&metadata);
            self.coordinator.peers.review_leadership(is_isolated).await;
        }
    }

    /// Answers `request`, or returns `None` if the term ends first.
    pub(crate) async fn handle_request(self: &Arc<Self>, request: ControlRequest) -> Option<ControlResponse> {
        let state = &self.coordinator.state;
        match request {
            ControlRequest::Register { request_id, registration } => {
                self.change_metadata(request_id, ChangeRequest::Register(registration)).await
            }
            ControlRequest::ExecuteDdl { request_id, operations } => {
                self.plan_changed_views(&operations, request_id.deadline).await;
                self.change_metadata(request_id, ChangeRequest::ExecuteDdl(operations)).await
            }
            ControlRequest::DiscardHistory { request_id, name } => {
                self.change_metadata(request_id, ChangeRequest::DiscardHistory(name)).await
            }
            ControlRequest::Drain { request_id, name } => {
                self.change_metadata(request_id, ChangeRequest::Drain(name)).await
            }
            ControlRequest::ResetWitnesses(request_id) => {
                self.change_metadata(request_id, ChangeRequest::ResetWitnesses).await
            }
            ControlRequest::ActivateVersion { request_id, version } => {
                self.change_metadata(request_id, ChangeRequest::ActivateVersion(version)).await
            }
            ControlRequest::RecordTerminations { request_id, terminations } => {
                self.change_metadata(request_id, ChangeRequest::RecordTerminations(terminations)).await
            }
            ControlRequest::AdvanceTimeline(timestamp) => self.advance_timeline(timestamp).await,
            ControlRequest::ProbeAddress(address) => {
                let client = RpcClient::<(), NodeHealth>::new(&self.coordinator.network, &address, Service::Health);
                let name = client.call(()).await.map(|health| health.name);
                Some(ControlResponse::Probed(name.map_err(|error| error.to_string())))
            }
            ControlRequest::ReportLostCut { name, seen, is_registered } => {
                // If the registered process accepts this history, the sender has another directory, such as a clone's.
                if !is_registered && self.wait_until_following_or_down(&name).await? {
                    let message = format!("a second process of \"{name}\" has seen the cut {seen} of another history");
                    tracing::warn!("{message}");
                    return Some(ControlResponse::Changed(Err(SqlError::new(SqlState::DUPLICATE_OBJECT, message))));
                }
                // The worker may have exited during that wait, so the report must not need a second request.
                let request_id = RequestId::new(rand::random(), state.read().get_oracle_value().timestamp);
                self.change_metadata(request_id, ChangeRequest::RecordLostCut { name, seen }).await
            }
            ControlRequest::Commit(decision) => self.commit_transaction(decision).await,
            ControlRequest::FetchCuts { log, after } => {
                Some(ControlResponse::Cuts(state.read().get_cut_history(log, after)))
            }
            ControlRequest::FetchLastChanges => Some(ControlResponse::LastChanges(state.read().changes.clone())),
            ControlRequest::FetchWriteLimits(usage) => {
                Some(ControlResponse::WriteLimits(self.leader.lock().record_write_usage(&usage)))
            }
            ControlRequest::PlanStages(operations) => {
                Some(ControlResponse::StagesPlanned(self.plan_changed_views(&operations, Timestamp::MAX).await))
            }
            ControlRequest::FetchViewStatistics => {
                let leader = self.leader.lock();
                Some(ControlResponse::ViewStatistics(leader.get_loads().sum_statistics(&state.read().metadata)))
            }
            ControlRequest::Describe => {
                let description =
                    self.leader.lock().describe_cluster(&state.read(), self.term.leader, self.term.to_u64());
                Some(ControlResponse::Description(Box::new(description)))
            }
        }
    }

    /// Returns whether the registered process of `name` follows this leader, once it has reported or timed out.
    async fn wait_until_following_or_down(&self, name: &str) -> Option<bool> {
        self.wait_for_response(|_| {
            let metadata = self.coordinator.state.read().metadata.clone();
            match metadata.find_node(name).filter(|node| node.status == NodeStatus::Up) {
                Some(node) => self.leader.lock().get_monitor().is_following(node).then_some(true),
                None => Some(false),
            }
        })
        .await
    }

    async fn change_metadata(&self, request_id: RequestId, request: ChangeRequest) -> Option<ControlResponse> {
        {
            let state = self.coordinator.state.read();
            if state.get_request_status(request_id) == RequestStatus::Forgotten {
                return Some(ControlResponse::Expired { last_cut: state.last_cut, is_forgotten: true });
            }
        }
        // These requests come from or repair the witnesses for which a publication may be waiting.
        let needs_publication = !matches!(
            request,
            ChangeRequest::Register(_) | ChangeRequest::RecordLostCut { .. } | ChangeRequest::ResetWitnesses
        );
        self.update_leader(|leader, now_ms| leader.submit_request(request_id, request, now_ms));
        self.wait_for_response(|published| {
            let state = self.coordinator.state.read();
            match state.get_request_status(request_id) {
                RequestStatus::Pending => None,
                RequestStatus::Handled(value, result) => (value <= published || !needs_publication)
                    .then(|| ControlResponse::Changed(result.clone().map(|()| value))),
                RequestStatus::Expired => {
                    Some(ControlResponse::Expired { last_cut: state.last_cut, is_forgotten: false })
                }
                // The discarded result can be that of this copy, so the sender must count it as unanswered.
                RequestStatus::Forgotten => Some(ControlResponse::NotLeader),
            }
        })
        .await
    }

    async fn advance_timeline(&self, timestamp: Timestamp) -> Option<ControlResponse> {
        if timestamp > MAX_REQUESTED_TIMESTAMP {
            let message = format!("timestamp {timestamp} exceeds the maximum of {MAX_REQUESTED_TIMESTAMP}");
            return Some(ControlResponse::Changed(Err(SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message))));
        }
        self.update_leader(|leader, now_ms| leader.advance_timeline(timestamp, now_ms));
        let is_past = |published: OracleValue| published.timestamp > get_closed_timestamp(timestamp);
        self.wait_for_response(|published| is_past(published).then_some(ControlResponse::Changed(Ok(published)))).await
    }

    async fn commit_transaction(self: &Arc<Self>, decision: CommitDecision) -> Option<ControlResponse> {
        let id = decision.id;
        self.plan_changed_views(&decision.dependencies.operations, id.deadline).await;
        self.update_leader(|leader, now_ms| leader.submit_decision(decision, now_ms));
        self.wait_for_response(|_| self.coordinator.state.read().find_outcome(id).map(ControlResponse::Commit)).await
    }

    /// Calls `find_response` with the published value after every cut and publication, for at most 5 s.
    async fn wait_for_response<T>(&self, find_response: impl Fn(OracleValue) -> Option<T>) -> Option<T> {
        let mut progress = self.progress.subscribe();
        let response = async {
            loop {
                let published = (*progress.borrow_and_update())?;
                if let Some(response) = find_response(published) {
                    return Some(response);
                }
                progress.changed().await.ok()?;
            }
        };
        tokio::time::timeout(Duration::from_secs(5), response).await.ok()?
    }
}
