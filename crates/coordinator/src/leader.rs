//! The leader's decisions for one term, as a state machine without I/O.
//!
//! Everything here is volatile. A new leader rebuilds it from the replicated state and from the
//! reports that nodes repeat when they see a new term.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidemark_catalog::metadata::{LogDescriptor, Metadata, MetadataChange, Role};
use tidemark_catalog::{CatalogDependencies, ItemKind};
use tidemark_protocol::backpressure::{WriteLimits, WriteUsage};
use tidemark_protocol::control::{
    ClusterDescription, CommitDecision, FeedEvent, NodeDescription, NodeReport, Report, RequestId, WitnessReport,
};
use tidemark_repr::{LogId, NodeId, PartitionId, Timestamp};
use tidemark_timeline::{
    Compaction, Cut, CutBuilder, CutClock, CutSchedule, CutTime, FrontierMerger, FrontierSummary, LogAdvance,
    OracleValue, Pacer, PublishedTimestamp, get_cut_upper,
};

use crate::backpressure::{Backpressure, WorkerReports};
use crate::config::{Config, to_millis};
use crate::copies::{CopyPolicy, list_paced_copies};
use crate::ddl_admission::DdlAdmission;
use crate::exclusions::exclude_awaited_member;
use crate::generations::{Review, choose_first_range_count};
use crate::history::HistoryPolicy;
use crate::lanes::assign_lanes;
use crate::loads::ViewLoads;
use crate::log_leaders::{LogLeaders, Observations};
use crate::metadata_draft::{ChangeRequest, MetadataDraft};
use crate::node_monitor::NodeMonitor;
use crate::placement::{self, CATCH_UP_MARGIN_MS, WorkerHealth};
use crate::reconciler::{CostModel, Reconciler};
use crate::stage_planning::{PlanRequest, PlanResult};
use crate::state::{Command, RequestStatus, State};
use crate::upgrade::Upgrade;
use crate::witnesses::Witnesses;

/// The interval of compaction commands and of failure detection.
const MAINTENANCE_INTERVAL_MS: u64 = 100;
/// Placement is reviewed this often, besides after every metadata change.
const PLACEMENT_INTERVAL_MS: u64 = 500;
/// Each millisecond between two summaries allows this many entries, which bounds their bandwidth.
const SUMMARY_ENTRIES_PER_MS: u64 = 10;
/// Further requests are dropped, and retried by their senders.
const MAX_PENDING_REQUESTS: usize = 2048;

pub(crate) struct Leader {
    config: Config,
    clock: CutClock,
    schedule: CutSchedule,
    pacer: Pacer,
    frontiers: FrontierMerger,
    cut_builder: CutBuilder<CatalogDependencies>,
    monitor: NodeMonitor,
    witnesses: Witnesses,
    log_leaders: LogLeaders,
    history: HistoryPolicy,
    copies: CopyPolicy,
    reconciler: Reconciler,
    admission: DdlAdmission,
    pub(crate) upgrade: Upgrade,
    /// The next cut raises the number of coordinators to this.
    pub(crate) coordinator_count: usize,
    /// The `--coordinators` of this process.
    pub(crate) coordinator_addresses: Vec<String>,
    loads: ViewLoads,
    backpressure: Backpressure,
    /// The last compaction command.
    compaction: Arc<Compaction>,
    requests: BTreeMap<RequestId, ChangeRequest>,
    last_cut: Timestamp,
    published: PublishedTimestamp,
    summary: Arc<FrontierSummary>,
    /// The metadata version of the last change to a placement.
    placement_version: u64,
    /// See [`ClusterDescription::are_operations_known`].
    are_operations_known: bool,
    /// The time during which this leader made cuts. Timeouts and leases are measured in it.
    active_ms: u64,
    last_cut_ms: u64,
    next_maintenance_ms: u64,
    next_compaction_ms: u64,
    next_placement_ms: u64,
    next_summary_ms: Option<u64>,
}

impl Leader {
    /// Returns the time of the last cut that this leader has built or inherited.
    pub(crate) fn get_last_cut(&self) -> Timestamp {
        self.last_cut
    }

    /// Creates a leader whose timeline is at `timestamp` at `now_ms`.
    pub(crate) fn new(config: &Config, state: &State, now_ms: u64) -> Self {
        let mut leader = Self {
            config: config.clone(),
            clock: CutClock::new(state.last_cut, now_ms),
            schedule: CutSchedule::new(to_millis(config.tick), to_millis(config.idle_tick)),
            pacer: Pacer::new(config.pace_limit.map(to_millis)),
            frontiers: FrontierMerger::default(),
            cut_builder: CutBuilder::new(state.logs.iter().filter_map(|(id, log)| Some((*id, log.position?)))),
            monitor: NodeMonitor::default(),
            witnesses: Witnesses::new(to_millis(config.node_timeout)),
            log_leaders: LogLeaders::default(),
            history: HistoryPolicy::new(config, state, 0),
            copies: CopyPolicy::new(&state.metadata),
            reconciler: Reconciler::default(),
            admission: DdlAdmission::default(),
            upgrade: Upgrade::default(),
            coordinator_count: 0,
            coordinator_addresses: Vec::new(),
            loads: ViewLoads::default(),
            backpressure: Backpressure::default(),
            compaction: Arc::default(),
            requests: BTreeMap::new(),
            last_cut: state.last_cut,
            published: PublishedTimestamp::default(),
            summary: Arc::default(),
            placement_version: state.metadata.version,
            are_operations_known: false,
            active_ms: 0,
            last_cut_ms: now_ms,
            next_maintenance_ms: 0,
            // The workers' first reports must arrive before a summary or a compaction is derived.
            next_compaction_ms: now_ms + MAINTENANCE_INTERVAL_MS,
            next_placement_ms: 0,
            next_summary_ms: None,
        };
        leader.track_nodes(&state.metadata);
        leader
    }

    fn track_nodes(&mut self, metadata: &Metadata) {
        for node in metadata.nodes.values() {
            let is_new = self.monitor.track_node(node, self.active_ms);
            if is_new && node.role.is_worker() {
                self.cut_builder.discard_heads(node.id);
                self.frontiers.add_worker(node.id);
                self.loads.memory.remove_node(node.id);
            }
        }
        for (node, _) in self.monitor.nodes.extract_if(.., |node, _| metadata.get_node(*node).is_none()) {
            self.frontiers.remove_worker(node);
            self.loads.remove_node(node);
        }
        let views = metadata.layouts.iter().flat_map(|(view, layout)| layout.get_current().list_partitions(*view));
        let views = views.map(|(partition, nodes)| {
            nodes.iter().map(|node| (partition, *node, metadata.get_lane(*node).unwrap_or_default())).collect()
        });
        self.frontiers.set_partitions(views.chain(list_paced_copies(metadata)).collect());
    }

    pub(crate) fn record_report(&mut self, NodeReport { node, sequence, report }: NodeReport, now_ms: u64) {
        if !self.monitor.is_current_incarnation(node, sequence.0) {
            // A draining frontend that was removed during a pause still has sessions. No other node gets its identifier.
            if let (Report::Holds(holds), false) = (report, self.monitor.nodes.contains_key(&node)) {
                self.history.record_holds(node, holds, self.last_cut, self.active_ms);
            }
            return;
        }
        match (report, self.monitor.accept_report(node, sequence, self.active_ms)) {
            // A committed position stays true, however late it arrives.
            (Report::LogHead(head), _) => {
                let is_new = self.cut_builder.record_head(node, head);
                if is_new {
                    self.schedule.record_work(now_ms);
                }
            }
            (_, None) => {}
            (Report::Heartbeat { memory_bytes, has_detour }, Some(record)) => {
                record.record_heartbeat(memory_bytes, has_detour, self.active_ms)
            }
            (Report::LogStatus(status), Some(record)) => record.record_log_status(status, self.active_ms),
            (Report::Archives { statuses, is_history_full }, Some(record)) => {
                (record.archives, record.is_history_full) = (statuses, is_history_full)
            }
            (Report::CompleteHistories(logs), Some(record)) => record.complete_histories = logs,
            (Report::RemovalFailure(has_failed), Some(record)) => record.has_removal_failed = has_failed,
            (Report::FreeDiskBytes(free_bytes), Some(record)) => record.free_disk_bytes = Some(free_bytes),
            (Report::RoundTrips(round_trips_ms), Some(record)) => record.round_trips_ms = round_trips_ms,
            (Report::Frontiers(report), Some(_)) => self.frontiers.record_report(node, report),
            (Report::Lookups(demands), Some(_)) => self.copies.record_demands(node, demands),
            (Report::CopyCapacity(capacity_bytes), Some(_)) => self.copies.record_capacity(node, capacity_bytes),
            (Report::Loads { loads, free_bytes }, Some(_)) => {
                self.loads.record_loads(node, loads, free_bytes, self.active_ms)
            }
            (Report::Capacity(capacity), Some(_)) => self.loads.nodes.record_capacity(node, capacity, self.active_ms),
            (Report::Utilizations(percents), Some(_)) => self.loads.record_utilizations(node, percents),
            (Report::Sizes(sizes), Some(_)) => self.loads.nodes.record_sizes(node, sizes, self.active_ms),
            (Report::Upper(upper), Some(_)) => self.frontiers.record_upper(node, upper),
            (Report::Holds(summary), Some(_)) => {
                self.history.record_holds(node, summary, self.last_cut, self.active_ms)
            }
        }
    }

    pub(crate) fn record_witness_report(&mut self, report: &WitnessReport) {
        self.witnesses.record_report(report, self.active_ms);
    }

    /// Lists the witnesses for which publications have stalled.
    pub(crate) fn list_awaited_witnesses(&self) -> Vec<String> {
        self.witnesses.list_awaited_names(self.active_ms)
    }

    pub(crate) fn submit_request(&mut self, request_id: RequestId, request: ChangeRequest, now_ms: u64) {
        // Two registrations of one node in one cut would get the same incarnation. The earlier process has usually
        // ended; if not, it repeats its request.
        if let ChangeRequest::Register(later) = &request {
            self.requests.retain(
                |_, pending| !matches!(pending, ChangeRequest::Register(earlier) if earlier.name == later.name),
            );
        }
        if self.requests.len() < MAX_PENDING_REQUESTS {
            self.requests.insert(request_id, request);
            self.schedule.record_work(now_ms);
        }
    }

    /// Makes the next cut greater than `timestamp`. Later terms start from that cut.
    pub(crate) fn advance_timeline(&mut self, timestamp: Timestamp, now_ms: u64) {
        self.config.min_timestamp = self.config.min_timestamp.max(timestamp + 1);
        self.schedule.record_work(now_ms);
    }

    pub(crate) fn submit_decision(&mut self, decision: CommitDecision, now_ms: u64) {
        self.cut_builder.record_decision(decision);
        self.schedule.record_work(now_ms);
    }

    /// Returns whether a new item of `kind` is a view that starts with several ranges.
    pub(crate) fn is_partitioned_view(&self, metadata: &Metadata, kind: &ItemKind) -> bool {
        let costs = CostModel { metadata, loads: &self.loads.nodes };
        matches!(kind, ItemKind::MaterializedView(view) if choose_first_range_count(costs, view) > 1)
    }

    pub(crate) fn has_plan_requests(&self) -> bool {
        self.reconciler.generations.plans.has_requests()
    }

    /// Returns the next view whose stages are to be planned.
    pub(crate) fn take_plan_request(&mut self) -> Option<PlanRequest> {
        self.reconciler.generations.plans.take_request()
    }

    /// Makes the next cut review the placement with `result`.
    pub(crate) fn record_plan(&mut self, result: PlanResult, now_ms: u64) {
        self.reconciler.generations.plans.record_result(result, self.active_ms);
        self.next_placement_ms = now_ms;
    }

    pub(crate) fn remove_planned_requests(&mut self, requests: &mut Vec<PlanRequest>) {
        self.reconciler.generations.plans.remove_planned_requests(requests, self.active_ms);
    }

    pub(crate) fn get_cut_deadline_ms(&self) -> u64 {
        self.schedule.get_deadline_ms()
    }

    /// Builds the command that follows `state`. It must be committed before the next one is built.
    pub(crate) fn build_command(&mut self, state: &State, wall_clock_ms: u64, now_ms: u64) -> Command {
        // A stall of the leader does not count as the nodes' silence.
        let stall_timeout_ms = self.pacer.get_pace(now_ms).get_stall_timeout_ms();
        self.active_ms += (now_ms - std::mem::replace(&mut self.last_cut_ms, now_ms)).min(stall_timeout_ms);
        let proposed =
            self.clock.choose_timestamp(state.last_cut, wall_clock_ms.max(self.config.min_timestamp), now_ms);
        let interval_ms = to_millis(self.config.tick.max(self.config.idle_tick));
        // Scheduled commits must not keep the timeline behind the clock.
        let min_timestamp = proposed.saturating_sub(interval_ms + stall_timeout_ms);
        let min_timestamp = min_timestamp.max(get_cut_upper(state.last_cut)).max(self.config.min_timestamp);
        self.last_cut = self.cut_builder.align_timestamp(min_timestamp, proposed);
        let is_serving = is_serving(&state.metadata) && !self.witnesses.is_stalled(self.active_ms);
        let time = CutTime::new(state.last_cut, self.last_cut, interval_ms, is_serving);
        self.schedule.record_cut(time.timestamp, now_ms);
        let mut command = Command { skipped_ms: time.skipped_ms, ..Command::default() };
        let mut draft = MetadataDraft::new(&state.metadata, state.last_node_id, time.timestamp);
        let min_catalog_version = state.metadata.catalog.get_last_invalidation_version();
        let is_upgraded = self.upgrade.push_step(&mut draft, &mut command);
        draft.push_changes(crate::cluster_version::plan_first_version(&state.metadata));
        draft.push_changes(crate::locations::plan_locations(
            &state.metadata,
            &self.config,
            &self.coordinator_addresses,
        ));
        self.admission.start_command();
        let logs = self.cut_builder.build_advances(time.timestamp, min_catalog_version, |decision| {
            let operations = &decision.dependencies.operations;
            if state.find_outcome(decision.id).is_some() {
                return false;
            }
            // The client repeats a transaction that a full command has refused.
            let is_committed = is_upgraded
                && !self.admission.must_defer(operations)
                && draft.get_metadata().check_unarchived_definitions(&self.compaction, operations).is_ok()
                && self.admission.admit_operations(draft.get_metadata(), operations).is_ok()
                && draft.commit_transaction(&decision.dependencies).is_ok();
            if !is_committed {
                command.refusals.push(decision.id);
            }
            is_committed
        });
        for (request_id, request) in std::mem::take(&mut self.requests) {
            if time.timestamp <= request_id.deadline && state.get_request_status(request_id) == RequestStatus::Pending {
                let operations =
                    if let ChangeRequest::ExecuteDdl(operations) = &request { &operations[..] } else { &[] };
                let archive_check = draft.get_metadata().check_unarchived_definitions(&self.compaction, operations);
                let awaits_holds = archive_check.is_err() && self.compaction.get_index_since() == 0;
                if !is_upgraded || awaits_holds || self.admission.must_defer(operations) {
                    self.submit_request(request_id, request, now_ms);
                    continue;
                }
                let admission =
                    archive_check.and_then(|()| self.admission.admit_operations(draft.get_metadata(), operations));
                let admission = admission.and_then(|()| {
                    crate::drains::check_successors(&request, draft.get_metadata(), state, &self.monitor)
                });
                let reset_witnesses = |metadata: &Metadata| self.witnesses.reset_set(metadata, self.active_ms);
                let result = admission.and_then(|()| draft.handle_request(request, reset_witnesses));
                command.results.push((request_id.nonce, result));
            }
        }
        if self.coordinator_count > state.metadata.coordinator_count {
            draft.push_changes([MetadataChange::SetCoordinatorCount(self.coordinator_count)]);
        }
        draft.push_changes(mark_logs_initialized(&state.metadata, &logs));
        if now_ms >= self.next_maintenance_ms {
            self.next_maintenance_ms = now_ms + MAINTENANCE_INTERVAL_MS;
            let timeout_ms = to_millis(self.config.node_timeout);
            draft.push_changes(self.monitor.update_statuses(draft.get_metadata(), timeout_ms, self.active_ms));
            draft.push_changes(self.witnesses.review_set(draft.get_metadata(), self.active_ms));
            self.monitor.remove_former_replicas(&state.metadata);
            self.exclude_awaited_members(&state.metadata, &mut draft);
            draft.push_changes(self.log_leaders.record_sample(&Observations {
                metadata: draft.get_metadata(),
                last_cut: state.last_cut,
                frontiers: &self.frontiers,
                monitor: &self.monitor,
                pace: self.pacer.get_pace(now_ms),
                now_ms: self.active_ms,
            }));
            self.backpressure.review_limits(&WorkerReports {
                metadata: &state.metadata,
                frontiers: &self.frontiers,
                monitor: &self.monitor,
                loads: &self.loads,
                interval_ms: self.schedule.get_interval_ms(),
                now_ms: self.active_ms,
            });
            self.pacer.set_write_limit(!self.backpressure.list_causes().is_empty());
            metrics::gauge!("tidemark_retained_cuts")
                .set(state.logs.values().map(|log| log.advances.len()).sum::<usize>() as f64);
            let catalog = &draft.get_metadata().catalog;
            // Holds from before the end of a restore lack the retention of the relations that it had yet to add.
            let compaction = (catalog.plan_history_compaction(self.compaction.find_oldest_hold()))
                .filter(|_| self.compaction.get_index_since() >= catalog.get_last_restore_end());
            draft.push_changes(compaction.map(|operation| MetadataChange::Catalog(vec![operation])));
            command.truncations = self.monitor.find_truncations(state);
            command.subscribed = self.history.find_subscription_change(state);
            command.outage_sinces = self.history.find_outage_change(state);
        }
        if is_upgraded && (draft.has_changes() || now_ms >= self.next_placement_ms) {
            self.next_placement_ms = now_ms + PLACEMENT_INTERVAL_MS;
            self.review_placement(state, &mut draft);
        }
        command.update = draft.into_update().map(Arc::new);
        let metadata_version = command.update.as_ref().map_or(state.metadata.version, |update| update.version);
        command.cut = Arc::new(Cut { previous: state.last_cut, timestamp: time.timestamp, metadata_version, logs });
        command
    }

    fn exclude_awaited_members(&self, metadata: &Metadata, draft: &mut MetadataDraft) {
        for &log in metadata.logs.keys() {
            let position = self.cut_builder.get_cut_position(log).unwrap_or_default();
            let changes = exclude_awaited_member(draft.get_metadata(), &self.monitor, log, position);
            draft.push_changes(changes.into_iter().flatten());
        }
    }

    fn review_placement(&mut self, state: &State, draft: &mut MetadataDraft) {
        // The cut that registers a process places replicas on it too, and its predecessor had other memory.
        let nodes = draft.get_metadata().nodes.values();
        for node in nodes.filter(|node| !self.monitor.is_current_incarnation(node.id, node.incarnation)) {
            self.loads.memory.remove_node(node.id);
        }
        draft.push_changes(assign_lanes(draft.get_metadata()));
        draft.push_changes(self.copies.review_ranges(draft.get_metadata(), &self.frontiers));
        draft.push_changes(self.copies.review_copies(draft.get_metadata(), self.active_ms));
        let (metadata, published) = (&draft.get_metadata().clone(), self.published.get_timestamp());
        let health = ReportedHealth {
            state,
            metadata,
            config: &self.config,
            frontiers: &self.frontiers,
            monitor: &self.monitor,
            summary: &self.summary,
            published,
            placement_version: self.placement_version,
            active_ms: self.active_ms,
        };
        let review = Review {
            metadata,
            health: &health,
            loads: &self.loads,
            compaction: &self.compaction,
            frontiers: &self.frontiers,
            throttling_views: &self.backpressure.list_causes(),
            log_replica_count: self.config.log_replicas.into(),
            last_cut: state.last_cut,
            // An idle transaction must not keep two generations running for good.
            oldest_read: self
                .compaction
                .find_oldest_global_hold()
                .max(published.saturating_sub(to_millis(self.config.resume_history))),
            published,
            now_ms: self.active_ms,
        };
        self.are_operations_known = self.are_operations_known || health.has_all_reports();
        if self.reconciler.review_placement(&review, draft) {
            self.placement_version = draft.get_metadata().version;
        }
        draft.push_changes(placement::remove_drained_nodes(draft.get_metadata(), &health));
    }

    pub(crate) fn get_monitor(&self) -> &NodeMonitor {
        &self.monitor
    }

    /// Counts the writes of a node, and returns its limits.
    pub(crate) fn record_write_usage(&mut self, usage: &WriteUsage) -> WriteLimits {
        self.backpressure.record_usage(usage, self.active_ms)
    }

    pub(crate) fn get_loads(&self) -> &ViewLoads {
        &self.loads
    }

    /// Notes that `command` is applied to `state`, and returns what to broadcast.
    pub(crate) fn record_commit(&mut self, command: Command, state: &State, now_ms: u64) -> Vec<FeedEvent> {
        if command.update.is_some() {
            self.track_nodes(&state.metadata);
        }
        self.witnesses.record_cut(&command.cut, &state.metadata, self.active_ms);
        let (median_upper, interval_ms) = (self.frontiers.get_median_upper(), self.schedule.get_interval_ms());
        self.pacer.record_cut(command.cut.get_oracle_value(), median_upper, interval_ms, now_ms);
        self.backpressure.record_cut(command.cut.timestamp, self.active_ms);
        let pace = self.classify_workers(now_ms);
        command.update.map(FeedEvent::Update).into_iter().chain([FeedEvent::Cut(command.cut), pace]).collect()
    }

    /// Applies the health rule, and returns the event with which the workers do the same.
    fn classify_workers(&mut self, now_ms: u64) -> FeedEvent {
        let pace = self.pacer.get_pace(now_ms);
        self.frontiers.classify_workers(&pace, self.published.get_timestamp());
        FeedEvent::Pace(pace)
    }

    /// Adapts the interval between cuts to the median round trip between the coordinators.
    pub(crate) fn record_round_trip(&mut self, round_trip_us: u64) {
        let worker_count = self.frontiers.get_paced_worker_count();
        self.schedule.set_timing(worker_count, round_trip_us);
    }

    /// Returns the latest cut that pacing and the witnesses allow to be published now.
    pub(crate) fn release_cuts(&mut self, now_ms: u64) -> OracleValue {
        let deadline_ms = self.pacer.get_deadline_ms();
        let paced = deadline_ms.and_then(|_| self.pacer.release_cuts(self.frontiers.get_paced_upper(), now_ms));
        self.witnesses.release_cuts(paced)
    }

    pub(crate) fn get_release_deadline_ms(&self) -> Option<u64> {
        self.pacer.get_deadline_ms()
    }

    /// Notes that a majority of the registers hold `value`, and returns what to broadcast.
    pub(crate) fn record_publication(&mut self, value: OracleValue, state: &State, now_ms: u64) -> Vec<FeedEvent> {
        self.published = self.published.max(PublishedTimestamp::from_oracle_answer(value.timestamp));
        self.schedule.record_publication(value.timestamp);
        let mut events = vec![self.classify_workers(now_ms)];
        if now_ms >= self.next_summary_ms.unwrap_or(self.next_compaction_ms) {
            let summary = Arc::new(self.frontiers.build_summary());
            let entry_count = (summary.exceptions.len() + summary.lagging_nodes.len()) as u64;
            let is_first = self.next_summary_ms.replace(now_ms + entry_count / SUMMARY_ENTRIES_PER_MS).is_none();
            if is_first || summary != self.summary {
                self.summary = summary.clone();
                events.push(FeedEvent::Summary(summary));
            }
        }
        events.push(FeedEvent::Published(value));
        if now_ms >= self.next_compaction_ms {
            self.next_compaction_ms = now_ms + MAINTENANCE_INTERVAL_MS;
            let compaction =
                self.history.build_compaction(state, self.published, &self.summary, &self.monitor, self.active_ms);
            if let Some(compaction) = compaction {
                self.compaction = Arc::new(compaction);
                events.push(FeedEvent::Compaction(Arc::clone(&self.compaction)));
            }
        }
        events
    }

    /// Returns whether another coordinator is more likely to reach the nodes.
    pub(crate) fn is_isolated(&self, metadata: &Metadata) -> bool {
        self.monitor.is_isolated(metadata, to_millis(self.config.node_timeout) / 2, self.active_ms)
    }

    pub(crate) fn describe_cluster(&self, state: &State, leader: NodeId, term: u64) -> ClusterDescription {
        let nodes = self.monitor.nodes.iter().map(|(&id, record)| {
            let is_alive = self.monitor.get_silence_ms(id, self.active_ms) < to_millis(self.config.node_timeout);
            let led = record.logs.iter().filter(|(_, status)| status.is_leader);
            NodeDescription {
                id,
                memory_bytes: record.memory_bytes,
                led_logs: led.filter(|_| is_alive).map(|(log, _)| *log).collect(),
                frontiers: self.frontiers.get_report(id).cloned(),
                archives: record.archives.clone(),
            }
        });
        let holds = self.history.describe_holds(state, self.published, &self.summary, &self.monitor);
        let (published, operations) =
            (self.published.get_timestamp(), self.reconciler.describe_operations(self.active_ms));
        ClusterDescription {
            leader,
            term,
            published,
            nodes: nodes.collect(),
            holds,
            operations,
            are_operations_known: self.are_operations_known,
            awaited_witnesses: self.list_awaited_witnesses(),
            throttles: self.backpressure.describe_throttles(self.active_ms),
        }
    }
}

/// Returns false while all frontends or all ingest workers are down, so that nothing is written.
fn is_serving(metadata: &Metadata) -> bool {
    [Role::Frontend, Role::Ingest].into_iter().all(|role| {
        let is_up = |node: &tidemark_catalog::metadata::NodeDescriptor| {
            node.status == tidemark_catalog::metadata::NodeStatus::Up
        };
        // A draining frontend accepts no client, and can be a backup.
        let accepts_clients =
            |node: &tidemark_catalog::metadata::NodeDescriptor| role != Role::Frontend || !node.is_draining;
        metadata.list_nodes(role).all(is_up)
            || metadata.list_nodes(role).any(|node| is_up(node) && accepts_clients(node))
    })
}

fn mark_logs_initialized(metadata: &Metadata, advances: &[LogAdvance]) -> Vec<MetadataChange> {
    let logs = advances.iter().filter_map(|advance| Some((advance.log, metadata.logs.get(&advance.log)?)));
    logs.filter(|(_, log)| !log.is_initialized)
        .map(|(id, log)| MetadataChange::SetLog(id, LogDescriptor { is_initialized: true, ..log.clone() }))
        .collect()
}

struct ReportedHealth<'a> {
    state: &'a State,
    metadata: &'a Metadata,
    config: &'a Config,
    frontiers: &'a FrontierMerger,
    monitor: &'a NodeMonitor,
    summary: &'a FrontierSummary,
    published: Timestamp,
    placement_version: u64,
    active_ms: u64,
}

impl ReportedHealth<'_> {
    /// Returns whether every worker that is up has reported on the latest placements.
    fn has_all_reports(&self) -> bool {
        let workers = self.metadata.nodes.values().filter(|node| matches!(node.role, Role::Ingest | Role::Compute));
        workers.filter(|node| node.status == tidemark_catalog::metadata::NodeStatus::Up).all(|node| {
            self.frontiers.get_report(node.id).is_some_and(|report| report.metadata_version >= self.placement_version)
        })
    }
}

impl WorkerHealth for ReportedHealth<'_> {
    fn find_upper(&self, partition: PartitionId, node: NodeId) -> Option<Timestamp> {
        let report = self.frontiers.get_report(node)?;
        let upper = match report.exceptions.iter().find(|exception| exception.partition == partition) {
            Some(exception) => exception.is_hydrated.then_some(exception.upper)?,
            None => report.upper,
        };
        (report.metadata_version >= self.placement_version).then_some(upper.min(self.published))
    }

    fn find_lagging_upper(&self, partition: PartitionId, node: NodeId) -> Option<Timestamp> {
        self.summary.get_lagging_upper(partition, node)
    }

    fn has_caught_up(&self, partition: PartitionId, node: NodeId) -> bool {
        let replicas = self.metadata.get_replicas(partition).iter();
        let highest = replicas.filter_map(|replica| self.find_upper(partition, *replica)).max().unwrap_or(0);
        self.find_upper(partition, node).is_some_and(|upper| upper + CATCH_UP_MARGIN_MS >= highest)
            && self
                .frontiers
                .get_report(node)
                .is_some_and(|report| report.incomplete.binary_search(&partition).is_err())
    }

    fn is_loading_snapshot(&self, partition: PartitionId, node: NodeId) -> bool {
        self.frontiers.find_exception(partition, node).is_some_and(|replica| !replica.is_hydrated)
    }

    fn is_stopped(&self, partition: PartitionId, node: NodeId) -> bool {
        let mut exceptions = self.frontiers.get_report(node).into_iter().flat_map(|report| &report.exceptions);
        exceptions.any(|exception| exception.partition == partition && exception.is_stopped)
            || self.metadata.is_hydration_blocked(self.summary, partition, node)
    }

    fn has_lease_expired(&self, node: NodeId) -> bool {
        self.monitor.get_silence_ms(node, self.active_ms) >= to_millis(self.config.hold_lease)
    }

    fn has_failed(&self, node: NodeId, log: LogId) -> bool {
        self.monitor.find_failure_duration_ms(node, log, self.active_ms).is_some()
    }

    fn has_disk_error(&self, node: NodeId) -> bool {
        self.monitor.has_disk_error(node)
    }

    fn can_take_optional_replica(&self, node: NodeId, disk_bytes: u64) -> bool {
        self.monitor.can_take_optional_replica(node, disk_bytes, self.active_ms)
    }

    fn is_lost(&self, node: NodeId, log: LogId) -> bool {
        let silence_ms = self.monitor.get_silence_ms(node, self.active_ms);
        let is_down =
            self.metadata.get_node(node).is_none_or(|node| node.status == tidemark_catalog::metadata::NodeStatus::Down);
        let failure_ms = self.monitor.find_failure_duration_ms(node, log, self.active_ms);
        failure_ms.max(is_down.then_some(silence_ms)) >= Some(to_millis(self.config.log_replacement_timeout))
    }

    fn are_archives_complete(&self, log: LogId) -> bool {
        let (changed_at, resume_history_ms) = (self.state.metadata.timestamp, to_millis(self.config.resume_history));
        self.monitor.is_history_complete(self.metadata, log)
            && crate::retirement::are_archives_current(self.monitor, self.metadata, log, changed_at, resume_history_ms)
    }

    fn are_replicas_recoverable(&self, id: LogId, log: &LogDescriptor) -> bool {
        self.monitor.are_replicas_recoverable(self.state, id, log)
    }

    fn is_replica_complete(&self, node: NodeId, log: LogId) -> bool {
        self.monitor.is_replica_complete(self.state, node, log)
    }

    fn has_voters(&self, id: LogId, log: &LogDescriptor) -> bool {
        self.monitor.is_membership_confirmed(id, log)
    }
}
