//! The messages of the control plane.

use std::sync::Arc;

use tidemark_catalog::copy_selection::CopyDemand;
use tidemark_catalog::metadata::*;
use tidemark_catalog::{
    Catalog, CatalogCondition, CatalogDependencies, CatalogOp, DEFAULT_ROLE, PhysicalPlan, StagePlan,
};
use tidemark_expr::{RelationExpr, RouteId};
use tidemark_protocol::backpressure::{TableUsage, ThrottleDescription, WriteLimit, WriteUsage};
use tidemark_protocol::control::{CommitDecision, *};
use tidemark_protocol::load::*;
use tidemark_protocol::node::*;
use tidemark_protocol::operation::*;
use tidemark_protocol::oracle::*;
use tidemark_protocol::sessions::*;
use tidemark_repr::{Incarnation, LogId};
use tidemark_runtime::DeploymentIdentity;
use tidemark_timeline::*;

use crate::{COLLECTION, Encodings, NODE, PARTITION, POSITION, TRANSACTION, build_error};

const ARCHIVE: tidemark_protocol::history::ArchiveStatus = tidemark_protocol::history::ArchiveStatus {
    since: 1,
    upper: 2,
    gap_count: 3,
    byte_count: 4,
    is_full: true,
    is_complete: false,
};
const VALUE: OracleValue = OracleValue { timestamp: 21, metadata_version: 22 };
const EXCEPTION: FrontierException = FrontierException {
    partition: PARTITION,
    upper: 23,
    is_hydrated: true,
    is_stopped: false,
    hydration_lag_ms: 24,
    skip_interval_ms: 64,
    is_first_hydration: true,
};

fn build_statistics() -> ViewStatistics {
    ViewStatistics { state_bytes: 1, cpu_us: 2, input_change_count: 3, paced_us: 4, error: Some("e".into()) }
}

fn build_advance() -> LogAdvance {
    LogAdvance {
        log: LogId(1),
        position: POSITION,
        tables: vec![COLLECTION],
        commits: vec![TRANSACTION],
        min_catalog_version: 2,
    }
}

fn build_frontiers() -> FrontierReport {
    FrontierReport {
        metadata_version: 1,
        upper: 2,
        median_upper: 3,
        exceptions: vec![EXCEPTION],
        incomplete: vec![PARTITION],
    }
}

fn build_operations() -> Vec<CatalogOp> {
    vec![CatalogOp::DropSchema { name: "s".into(), cascade: true }, CatalogOp::DropRole { name: "r".into() }]
}

fn list_metadata_changes() -> Vec<MetadataChange> {
    let node = NodeDescriptor {
        max_protocol_version: 9,
        memory_limit_bytes: Some(10),
        id: NODE,
        name: "n".into(),
        role: Role::Compute,
        address: "a".into(),
        cluster: Some("c".into()),
        incarnation: 2,
        status: NodeStatus::Down,
        is_draining: false,
        lane: Some(Lane::First),
        has_stored_identity: true,
        lost_cut: Some(3),
        process_id_range: Some(4),
        zone: Some("z".into()),
    };
    let log = LogDescriptor {
        replicas: vec![NODE],
        retiring: Vec::new(),
        created_at: 2,
        exclusion: Some(tidemark_repr::Exclusion {
            node: NODE,
            incarnation: 3,
            remaining: vec![NODE],
            position: Default::default(),
            min_term: 4,
        }),
        is_initialized: true,
        avoided_leaders: vec![NODE],
        membership_version: 5,
    };
    let stage = StagePlan { relation: RelationExpr::new_get(COLLECTION, 2), is_split: true };
    let hot_keys = [(RouteId(3), [4].into())].into();
    let plan = Some(Arc::new(PhysicalPlan {
        exchanges: vec![stage.clone()],
        output: stage,
        columns: Some(vec![1]),
        hot_keys,
    }));
    vec![
        MetadataChange::Catalog(build_operations()),
        MetadataChange::SetNode(node),
        MetadataChange::RemoveNode(NODE),
        MetadataChange::SetLog(LogId(2), log),
        MetadataChange::SetPlacement(COLLECTION, vec![NODE]),
        MetadataChange::ChangeLayout(COLLECTION, LayoutChange::Add { generation: 1, range_count: 2, plan }),
        MetadataChange::ChangeLayout(
            COLLECTION,
            LayoutChange::SetReplicas { generation: 1, index: 1, nodes: vec![NODE] },
        ),
        MetadataChange::ChangeLayout(COLLECTION, LayoutChange::Switch),
        MetadataChange::ChangeLayout(COLLECTION, LayoutChange::Retire),
        MetadataChange::ChangeLayout(PhysicalPlan::get_exchange_id(0), LayoutChange::Drop),
        MetadataChange::SetThrottles(NODE, vec![COLLECTION]),
        MetadataChange::RecordTermination(TERMINATION),
        MetadataChange::SetCopy(
            COLLECTION,
            Some(CopyDescriptor { generation: 2, created_at: 3, columns: vec![4], column_count: 5 }),
        ),
        MetadataChange::SetWitnesses(tidemark_catalog::metadata::WitnessSet {
            members: vec!["a".into()],
            previous: Some(vec!["b".into()]),
            changed_at: 2,
        }),
        MetadataChange::SetServingRanges(
            vec![ServingRange {
                range: tidemark_repr::HashRange::ALL,
                node: NODE,
                lane: Lane::Second,
                is_retiring: true,
            }]
            .into(),
        ),
    ]
}

const TERMINATION: Termination = Termination { process_id: 5, role_oid: Some(6) };

fn build_metadata() -> Metadata {
    let mut changes = list_metadata_changes();
    changes.retain(|change| !matches!(change, MetadataChange::Catalog(_) | MetadataChange::RemoveNode(_)));
    Metadata::default().apply_update(&MetadataUpdate { version: 1, timestamp: 2, changes }).unwrap()
}

#[test]
fn feed_messages_keep_their_bytes() {
    let mut lineage = Lineage::default();
    lineage.enter_epoch(7);
    let holds = vec![Hold::new_global(HoldKind::Standing, 2), Hold::new(HoldKind::Retention, COLLECTION, 3)];
    let compaction = Compaction::new(holds.clone(), 4);
    let summary = FrontierSummary {
        lagging_nodes: [(NODE, 1)].into(),
        exceptions: [((PARTITION, NODE), EXCEPTION)].into(),
        incomplete_counts: [(NODE, 1)].into(),
    };
    let events = [
        FeedEvent::Lineage(Arc::new(lineage)),
        FeedEvent::Snapshot(Arc::new(build_metadata())),
        FeedEvent::Update(Arc::new(MetadataUpdate { version: 1, timestamp: 2, changes: list_metadata_changes() })),
        FeedEvent::Cut(Arc::new(Cut { previous: 1, timestamp: 3, metadata_version: 4, logs: vec![build_advance()] })),
        FeedEvent::Published(VALUE),
        FeedEvent::Pace(Pace { latest: 1, overdue: 2, expected: 3, interval_ms: 4, lane: Lane::First }),
        FeedEvent::Compaction(Arc::new(compaction)),
        FeedEvent::Summary(Arc::new(summary)),
    ];
    let reports = [
        Report::Heartbeat { memory_bytes: 1, has_detour: true },
        Report::Frontiers(build_frontiers()),
        Report::Upper(1),
        Report::LogHead(LogHead { log: LogId(1), position: POSITION, tables: vec![(COLLECTION, 2)] }),
        Report::LogStatus(LogStatus {
            awaited_peers: Vec::new(),
            has_failed: true,
            log: LogId(1),
            recoverable_timestamp: 2,
            is_leader: true,
            confirmed_version: Some(5),
        }),
        Report::Holds(holds),
        Report::Archives { statuses: [(PARTITION, ARCHIVE)].into(), is_history_full: true },
        Report::RoundTrips([(NODE, 1)].into()),
        Report::Lookups(
            [(
                COLLECTION,
                CopyDemand { columns: vec![2], lookups_per_second: 3.0, live_bytes: 4, change_bytes_per_second: 5 },
            )]
            .into(),
        ),
        Report::CopyCapacity(6),
        Report::Loads {
            loads: vec![PartitionLoad {
                partition: PARTITION,
                millicores: Some(1),
                hot_keys: vec![(RouteId(2), 3)],
                exceeds_total_limit: true,
                statistics: build_statistics(),
            }],
            free_bytes: 7,
        },
        Report::CompleteHistories(vec![LogId(1)]),
        Report::RemovalFailure(true),
        Report::FreeDiskBytes(8),
        Report::Capacity(NodeCapacity {
            core_mask: vec![1],
            max_millicores: 2,
            used_millicores: 3,
            available_bytes: 4,
        }),
        Report::Utilizations([(PARTITION, 90)].into()),
        Report::Sizes(
            [(PARTITION, PartitionSize { live_bytes: 1, history_bytes: 2, change_bytes_per_second: 3 })].into(),
        ),
    ];
    let reports = reports.map(|report| FeedRequest::Reports(vec![NodeReport { node: NODE, sequence: (1, 2), report }]));
    let mut encodings = Encodings::default();
    encodings
        .add_messages("FeedMessage", events.map(|event| FeedMessage { term: 1, leader: NODE, sequence: 2, event }));
    encodings.add_messages(
        "FeedRequest",
        [FeedRequest::Subscribe { metadata_version: 1 }, FeedRequest::Unsubscribe, FeedRequest::Ping],
    );
    encodings.add_messages("FeedRequest", reports);
    encodings.assert_pinned("feed");
}

#[test]
fn control_messages_keep_their_bytes() {
    let registration = Registration {
        versions: tidemark_runtime::VersionRange { min: 4, max: 5 },
        memory_limit_bytes: Some(6),
        name: "n".into(),
        role: Role::Ingest,
        address: "a".into(),
        coordinator_index: Some(2),
        cluster: Some(("c".into(), 3)),
        is_draining: true,
        zone: Some("z".into()),
    };
    let dependencies = CatalogDependencies {
        is_restore: true,
        plan_version: Some(7),
        conditions: vec![
            CatalogCondition::ItemExists(COLLECTION),
            CatalogCondition::ColumnCount { table: COLLECTION, column_count: 8 },
            CatalogCondition::SearchableSchema { user: "u".into(), schema: "s".into(), is_searchable: false },
        ],
        operations: vec![CatalogOp::CreateRole { name: "r".into(), options: Default::default() }.with_reserved_id(9)],
    };
    let decision = CommitDecision {
        id: TRANSACTION,
        is_scheduled: true,
        prepares: vec![(LogId(1), POSITION)],
        tables: Vec::new(),
        dependencies,
    };
    let request_id = RequestId { nonce: 9, created_at: 10, deadline: 11 };
    let requests = [
        ControlRequest::Register { request_id, registration },
        ControlRequest::ExecuteDdl { request_id, operations: build_operations() },
        ControlRequest::Drain { request_id, name: "n".into() },
        ControlRequest::DiscardHistory { request_id, name: "n".into() },
        ControlRequest::Commit(decision),
        ControlRequest::FetchCuts { log: LogId(1), after: 2 },
        ControlRequest::Describe,
        ControlRequest::FetchViewStatistics,
        ControlRequest::PlanStages(Vec::new()),
        ControlRequest::FetchWriteLimits(WriteUsage {
            node: NODE,
            sequence: 2,
            tables: [(COLLECTION, TableUsage { row_count: 3, commit_count: 4, has_waited: true })].into(),
            limits: [].into(),
        }),
        ControlRequest::AdvanceTimeline(1),
        ControlRequest::ReportLostCut { name: "n".into(), seen: 2, is_registered: true },
        ControlRequest::ProbeAddress("a".into()),
        ControlRequest::ResetWitnesses(RequestId::new(1, 2)),
        ControlRequest::ActivateVersion { request_id, version: 5 },
        ControlRequest::RecordTerminations { request_id, terminations: vec![TERMINATION] },
        ControlRequest::FetchLastChanges,
    ];
    let nodes = vec![NodeDescription {
        id: NODE,
        memory_bytes: 2,
        led_logs: vec![LogId(3)],
        archives: [(PARTITION, ARCHIVE)].into(),
        frontiers: Some(build_frontiers()),
    }];
    let holds =
        vec![HoldDescription { owner: "o".into(), kind: "k".into(), collection: Some(COLLECTION), timestamp: 2 }];
    let cuts = CutHistory::Cuts {
        advances: vec![(2, build_advance())],
        through: 3,
        metadata_version: 4,
        position: Some(POSITION),
    };
    let mut changes = tidemark_timeline::ChangeTracker::default();
    changes.record_cut(&Cut { previous: 1, timestamp: 3, metadata_version: 4, logs: vec![build_advance()] });
    let responses = [
        ControlResponse::NotLeader,
        ControlResponse::StagesPlanned(true),
        ControlResponse::LastChanges(changes),
        ControlResponse::Changed(Ok(VALUE)),
        ControlResponse::Changed(Err(build_error())),
        ControlResponse::Commit(CommitOutcome::Committed(1)),
        ControlResponse::Commit(CommitOutcome::Expired),
        ControlResponse::Commit(CommitOutcome::Unknown),
        ControlResponse::Commit(CommitOutcome::Refused(1)),
        ControlResponse::Expired { last_cut: 2, is_forgotten: true },
        ControlResponse::Probed(Err("e".into())),
        ControlResponse::Cuts(cuts),
        ControlResponse::Cuts(CutHistory::Compacted { through: 2 }),
        ControlResponse::WriteLimits(
            [(COLLECTION, WriteLimit { rows_per_second: 2.0, capacity: 3.0, views: vec![COLLECTION] })].into(),
        ),
        ControlResponse::ViewStatistics([(COLLECTION, build_statistics())].into()),
        ControlResponse::Description(Box::new(ClusterDescription {
            leader: NODE,
            term: 2,
            published: 3,
            nodes,
            holds,
            throttles: vec![ThrottleDescription {
                table: COLLECTION,
                views: vec![COLLECTION],
                rows_per_second: 2.0,
                backlog_row_count: 3,
                duration_ms: 4,
            }],
            operations: vec![OperationDescription {
                subject: Subject::View(COLLECTION, 2),
                cause: Cause::Drain,
                targets: vec![NODE],
                lane: Some(Lane::Second),
                wait: Some((WaitReason::Cpu, Some(NODE))),
                cpu_us: 3,
                transfer_bytes: 4,
                memory_bytes: 5,
            }],
            are_operations_known: true,
            awaited_witnesses: vec!["w".into()],
        })),
    ];
    let mut encodings = Encodings::default();
    encodings.add_messages("ControlRequest", requests);
    encodings.add_messages("ControlResponse", responses);
    encodings.assert_pinned("control");
}

#[test]
fn oracle_messages_keep_their_bytes() {
    let message = OracleMessage { round: 1, value: VALUE };
    let description = RegisterDescription {
        node: NODE,
        register_count: 5,
        incarnations: [(NODE, Incarnation { number: 3, nonce: 4 })].into(),
        voters: [NODE].into(),
    };
    let mut encodings = Encodings::default();
    encodings.add_messages::<OracleRequest>(
        "OracleRequest",
        [None, Some(2)].map(|leader_epoch| OracleRequest { message, register_count: 3, leader_epoch }),
    );
    encodings.add_messages::<OracleReply>("OracleReply", [(message, None), (message, Some(description))]);
    encodings.assert_pinned("oracle");
}

#[test]
fn node_messages_keep_their_bytes() {
    let identity = DeploymentIdentity(0xabc);
    let states = [
        DirectoryState::Empty,
        DirectoryState::Unidentified,
        DirectoryState::Adopted(identity),
        DirectoryState::Established(identity),
    ];
    let responses = states.map(|state| IdentityResponse {
        cluster_version: Some(4),
        status: IdentityStatus { state, confirmed: Some(identity), process_nonce: 2 },
        list: CoordinatorList { addresses: vec!["a".into()], index: 3 },
        lineage: Lineage::default(),
        former_addresses: vec!["b".into()],
    });
    let deployment = Deployment { deployment_id: "d".into(), coordinator_addresses: vec!["a".into()] };
    let health =
        NodeHealth { name: "n".into(), unready_reason: Some("r".into()), histograms: [("h".into(), vec![2])].into() };
    let mut encodings = Encodings::default();
    encodings.add_messages("Deployment", [deployment]);
    encodings.add_messages("IdentityResponse", responses);
    encodings.add_messages("IdentityQuery", [IdentityQuery::WithLineage, IdentityQuery::WithoutLineage]);
    encodings.add_messages("NodeHealth", [health]);
    encodings.assert_pinned("node");
}

#[test]
fn session_messages_keep_their_bytes() {
    let user = Catalog::default().identify_role(DEFAULT_ROLE).unwrap();
    let requests = [
        PeerRequest::ListSessions,
        PeerRequest::Signal { process_id: 5, signal: Signal::Cancel, authority: SignalAuthority::Superuser },
        PeerRequest::Signal { process_id: 5, signal: Signal::Terminate, authority: SignalAuthority::SecretKey(6) },
        PeerRequest::Signal { process_id: 5, signal: Signal::Drain, authority: SignalAuthority::Role(user.clone()) },
    ];
    let activity = Activity {
        state: SessionState::IdleInFailedTransaction,
        application_name: "a".into(),
        query: Some("q".into()),
        query_start_us: Some(1),
        transaction_start_us: Some(2),
        state_change_us: 3,
        held_timestamp: Some(4),
    };
    let client_address = "127.0.0.1:5".parse().unwrap();
    let session =
        SessionDescription { frontend: "f".into(), process_id: 1, user, client_address, start_us: 2, activity };
    let mut encodings = Encodings::default();
    encodings.add_messages("PeerRequest", requests);
    encodings.add_messages("PeerResponse", [PeerResponse::Sessions(vec![session]), PeerResponse::Signaled(Ok(true))]);
    encodings.assert_pinned("sessions");
}
