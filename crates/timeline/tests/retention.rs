//! The leader's holds on one table and one view.

use std::collections::BTreeSet;
use std::time::Duration;

use tidemark_repr::{CollectionId, NodeId, PartitionId, Timestamp};
use tidemark_timeline::*;

const TABLE: CollectionId = CollectionId(1);
const VIEW: CollectionId = CollectionId(2);
const FRONTEND: NodeId = NodeId(1);
const WORKER: NodeId = NodeId(2);
const INGEST_WORKERS: [NodeId; 2] = [NodeId(3), NodeId(4)];

struct Graph {
    view_retention: Option<Duration>,
    is_worker_up: bool,
    restore_timestamp: Option<Timestamp>,
}

impl CollectionGraph for Graph {
    fn get_catalog_version(&self) -> u64 {
        self.view_retention.is_some().into()
    }

    fn has_collection(&self, collection: CollectionId) -> bool {
        [TABLE, VIEW].contains(&collection)
    }

    fn list_retentions(&self) -> impl Iterator<Item = (CollectionId, Duration)> {
        self.view_retention.map(|history| (VIEW, history)).into_iter()
    }

    fn find_restore_timestamp(&self, _: CollectionId) -> Option<Timestamp> {
        self.restore_timestamp
    }

    fn list_inputs(&self, collection: CollectionId) -> impl Iterator<Item = CollectionId> {
        (collection == VIEW).then_some(TABLE).into_iter()
    }

    fn list_new_inputs(&self, _: Timestamp) -> impl Iterator<Item = (CollectionId, Timestamp)> {
        std::iter::empty()
    }

    fn list_view_replicas(&self) -> impl Iterator<Item = (CollectionId, impl Iterator<Item = (PartitionId, NodeId)>)> {
        std::iter::once((VIEW, std::iter::once((PartitionId::new(VIEW, 0), WORKER))))
    }

    fn list_live_replicas(
        &self,
        view: CollectionId,
    ) -> impl Iterator<Item = (PartitionId, impl Iterator<Item = NodeId>)> {
        (view == VIEW)
            .then_some((PartitionId::new(VIEW, 0), self.is_worker_up.then_some(WORKER).into_iter()))
            .into_iter()
    }

    fn list_table_replicas(&self) -> impl Iterator<Item = (PartitionId, &[NodeId])> {
        std::iter::once((PartitionId::new(TABLE, 0), &INGEST_WORKERS[..]))
    }
}

struct Fixture {
    policy: RetentionPolicy,
    graph: Graph,
    summary: FrontierSummary,
    skipped_time: SkippedTime,
    archive_uppers: Vec<Timestamp>,
    stored_subscriptions: BTreeSet<CollectionId>,
}

impl Fixture {
    fn new() -> Self {
        let [hold_lease, default_history, resume_history] = [5, 1, 60].map(Duration::from_secs);
        Self {
            policy: RetentionPolicy::new(RetentionConfig { hold_lease, default_history, resume_history }, [], 0),
            graph: Graph { view_retention: None, is_worker_up: true, restore_timestamp: None },
            summary: FrontierSummary::default(),
            skipped_time: SkippedTime::default(),
            archive_uppers: vec![0; 3],
            stored_subscriptions: BTreeSet::new(),
        }
    }

    fn build_compaction(&mut self, published: Timestamp) -> Compaction {
        let Self { policy, graph, summary, skipped_time, archive_uppers, stored_subscriptions } = self;
        let list_archive_uppers = Box::new(|_| vec![archive_uppers.clone()]);
        let published = PublishedTimestamp::from_oracle_answer(published);
        let inputs = RetentionInputs {
            graph,
            published,
            skipped_time,
            summary,
            stored_subscriptions,
            list_archive_uppers,
            is_archive_full: Box::new(|_| false),
        };
        policy.build_compaction(&inputs, published.get_timestamp()).unwrap()
    }

    fn find_subscription_hold(&mut self, published: Timestamp) -> Timestamp {
        self.policy.record_subscriptions([VIEW], published);
        self.build_compaction(published).find_hold(HoldKind::Subscription, VIEW).unwrap()
    }

    /// Makes the summary what the worker with `frontiers` reports at `latest`.
    fn report_frontiers(&mut self, frontiers: &mut WorkerFrontiers, latest: Timestamp) {
        frontiers.classify_partitions(&Pace { latest, overdue: latest - 40, expected: latest - 20, ..Pace::default() });
        let exceptions = frontiers.take_report().unwrap().exceptions.into_iter();
        self.summary = FrontierSummary::default();
        self.summary.exceptions.extend(exceptions.map(|exception| ((exception.partition, WORKER), exception)));
    }
}

#[test]
fn retained_history_excludes_outages() {
    let mut fixture = Fixture::new();
    assert_eq!(fixture.build_compaction(100_000).get_since(VIEW), 99_000);
    fixture.graph.view_retention = Some(Duration::from_secs(30));
    fixture.archive_uppers = vec![95_000];
    assert_eq!(fixture.build_compaction(100_000).get_since(VIEW), 70_000);
    fixture.skipped_time.record_cut(CutTime::new(100_000, 500_000, 10, true));
    assert_eq!(fixture.build_compaction(501_000).get_since(VIEW), 71_000);
}

#[test]
fn restored_history_expires_only_by_the_running_time_after_the_restore() {
    let mut fixture = Fixture::new();
    fixture.graph.view_retention = Some(Duration::from_secs(30));
    fixture.graph.restore_timestamp = Some(90_000);
    for (published, expected_since) in [(100_000, 0), (119_000, 0), (121_000, 91_000)] {
        assert_eq!(fixture.build_compaction(published).find_hold(HoldKind::Retention, VIEW), Some(expected_since));
    }
}

#[test]
fn a_retained_view_holds_only_the_input_changes_that_its_archive_lacks() {
    let mut fixture = Fixture::new();
    fixture.graph.view_retention = Some(Duration::from_secs(300));
    for (archive_uppers, table_since) in [
        ([0, 0, 0], 99_500),
        ([995_001, 0, 0], 99_500),
        ([995_001, 0, 990_001], 929_500),
        ([995_001, 985_001, 990_001], 984_500),
    ] {
        fixture.archive_uppers = archive_uppers.into();
        let compaction = fixture.build_compaction(1_000_000);
        assert_eq!(
            (compaction.get_since(TABLE), compaction.find_hold(HoldKind::Retention, VIEW)),
            (table_since, Some(700_000))
        );
    }
}

#[test]
fn a_lagging_view_holds_its_inputs_for_at_most_the_resume_history() {
    let mut fixture = Fixture::new();
    fixture.summary.lagging_nodes.insert(WORKER, 90_000);
    assert_eq!(fixture.build_compaction(100_000).get_since(TABLE), 88_500);
    assert_eq!(fixture.build_compaction(200_000).get_since(TABLE), 139_500);
}

#[test]
fn a_subscription_is_held_for_the_resume_history_after_its_last_report() {
    let mut fixture = Fixture::new();
    fixture.policy.record_holds(FRONTEND, vec![Hold::new(HoldKind::Subscription, VIEW, 0)], 100_000, 0);
    fixture.policy.record_holds(FRONTEND, Vec::new(), 100_100, 0);
    assert_eq!(fixture.build_compaction(159_999).get_since(VIEW), 99_999);
    assert_eq!(fixture.build_compaction(160_000).get_since(VIEW), 159_000);
}

#[test]
fn a_subscription_within_the_default_history_extends_to_the_inputs() {
    let mut fixture = Fixture::new();
    fixture.policy.record_subscriptions([VIEW], 500);
    assert!(fixture.build_compaction(900).is_history_promised(TABLE, 400));
}

#[test]
fn a_subscription_is_acknowledged_only_if_it_is_stored_and_was_reported_recently() {
    let (mut fixture, hold) = (Fixture::new(), LocalHolds::default().hold_subscription(VIEW));
    fixture.policy.record_subscriptions([VIEW], 100_000);
    assert!(!hold.is_acknowledged(&fixture.build_compaction(100_100), 100_000));
    fixture.stored_subscriptions.insert(VIEW);
    assert!(hold.is_acknowledged(&fixture.build_compaction(100_200), 100_000));
    assert!(!hold.is_acknowledged(&fixture.build_compaction(159_000), 159_000));
}

#[test]
fn a_subscription_hold_stops_with_the_log_of_an_input_also_under_a_new_leader() {
    let find_hold = |fixture: &mut Fixture, published| {
        fixture.policy.record_subscriptions([VIEW], published);
        fixture.build_compaction(published).find_hold(HoldKind::Subscription, VIEW).unwrap()
    };
    let mut fixture = Fixture::new();
    fixture.summary.lagging_nodes.insert(INGEST_WORKERS[0], 80_000);
    assert_eq!([90_000, 99_000].map(|published| find_hold(&mut fixture, published)), [30_000, 39_000]);
    fixture.summary.lagging_nodes.insert(INGEST_WORKERS[1], 99_900);
    assert_eq!([100_000, 106_000, 300_000].map(|published| find_hold(&mut fixture, published)), [40_000; 3]);
    let mut successor = Fixture::new();
    successor.policy.record_outages(&fixture.policy.list_outages().collect(), 301_000);
    assert_eq!([360_000, 362_000].map(|published| find_hold(&mut successor, published)), [40_000, 302_000]);
}

#[test]
fn recurring_outages_of_a_log_do_not_keep_the_subscription_hold_of_the_first() {
    let mut fixture = Fixture::new();
    let mut hold = 0;
    for start in (100_000..=400_000).step_by(30_000) {
        fixture.summary.lagging_nodes.extend(INGEST_WORKERS.map(|node| (node, start - 100)));
        for published in [start, start + 7_000] {
            fixture.policy.record_subscriptions([VIEW], published);
            hold = fixture.build_compaction(published).find_hold(HoldKind::Subscription, VIEW).unwrap();
        }
    }
    // The outage from 340,000 has just expired, and that from 370,000 keeps the 60 s before it.
    assert_eq!(hold, 310_000);
}

#[test]
fn a_view_also_holds_the_duration_of_its_hydration_until_it_has_caught_up() {
    let (mut fixture, mut frontiers, partition) =
        (Fixture::new(), WorkerFrontiers::default(), PartitionId::new(VIEW, 0));
    frontiers.insert_partition(partition, 100_000);
    for (upper, published, expected) in [
        (None, 400_000, Some(99_000)),
        (Some(101_000), 410_000, Some(100_000)),
        (Some(102_000), 500_000, Some(140_000)),
        (Some(510_001), 510_000, None),
    ] {
        upper.inspect(|upper| frontiers.advance_partition(partition, *upper));
        fixture.report_frontiers(&mut frontiers, published);
        assert_eq!(fixture.build_compaction(published).find_hold(HoldKind::View, VIEW), expected);
    }
    frontiers.insert_partition(partition, 600_000);
    fixture.report_frontiers(&mut frontiers, 9_000_000);
    assert_eq!(fixture.build_compaction(9_000_000).find_hold(HoldKind::View, VIEW), Some(9_000_000 - 3_660_000));
}

#[test]
fn a_subscription_hold_stops_while_its_view_is_down_or_hydrating_also_under_a_new_leader() {
    let mut fixture = Fixture::new();
    fixture.summary.lagging_nodes.insert(WORKER, 70_000);
    assert_eq!([80_000, 90_000].map(|published| fixture.find_subscription_hold(published)), [20_000, 30_000]);
    fixture.graph.is_worker_up = false;
    assert_eq!([100_000, 106_000, 300_000].map(|published| fixture.find_subscription_hold(published)), [40_000; 3]);

    let (mut successor, mut frontiers, partition) =
        (Fixture::new(), WorkerFrontiers::default(), PartitionId::new(VIEW, 0));
    successor.policy.record_outages(&fixture.policy.list_outages().collect(), 301_000);
    assert_eq!(successor.find_subscription_hold(301_500), 40_000);
    frontiers.insert_partition(partition, 297_000);
    for published in [302_000, 402_000] {
        successor.report_frontiers(&mut frontiers, published);
        assert_eq!(successor.find_subscription_hold(published), 40_000);
    }
    // The replay gets the 100 s that this leader has seen and the resume history, although the view still lags.
    frontiers.advance_partition(partition, 298_000);
    successor.report_frontiers(&mut frontiers, 403_000);
    assert_eq!([561_000, 562_000].map(|published| successor.find_subscription_hold(published)), [40_000, 502_000]);
}

#[test]
fn the_other_inputs_of_a_subscription_keep_the_history_of_one_that_is_down() {
    let subscriptions = [(TABLE, 900), (VIEW, 200)].map(|(id, since)| Hold::new(HoldKind::Subscription, id, since));
    let compaction = Compaction::new([&subscriptions[..], &[Hold::new_global(HoldKind::Standing, 1000)]].concat(), 0);
    let mut holds = LocalHolds::default();
    let hold = holds.hold_joined_inputs([TABLE, VIEW].into());
    assert_eq!(holds.build_joined_report(&compaction), [Hold::new(HoldKind::Input, TABLE, 200)]);
    let mut fixture = Fixture::new();
    fixture.policy.record_holds(FRONTEND, holds.build_joined_report(&compaction), 100_000, 0);
    assert_eq!(fixture.build_compaction(159_000).get_since(TABLE), 200);
    assert_eq!(Vec::from_iter(fixture.policy.list_outages()), [(TABLE, 200)]);
    assert_eq!(fixture.build_compaction(160_000).get_since(TABLE), 159_000);
    drop(hold);
    assert_eq!(holds.build_joined_report(&compaction), []);
}

#[test]
fn an_expired_outage_is_held_until_a_frontend_can_report_a_joined_input() {
    let mut fixture = Fixture::new();
    fixture.policy.record_outages(&[(TABLE, 40_000)].into(), 100_000);
    fixture.policy.record_outages(&[(VIEW, 45_000)].into(), 200_000);
    for (published, expected) in [(159_000, 40_000), (160_000, 40_000), (229_000, 40_000), (230_000, 44_500)] {
        fixture.policy.record_subscriptions([TABLE], published);
        // The subscriber has left just after the expiry, and returns at the end of its resume history.
        if published == 229_000 {
            fixture.policy.record_holds(FRONTEND, vec![Hold::new(HoldKind::Input, TABLE, 44_500)], published, 0);
        }
        assert_eq!(fixture.build_compaction(published).get_since(TABLE), expected, "at {published}");
    }
}

#[test]
fn a_stopped_view_holds_the_duration_of_its_next_hydration_but_not_its_backoff() {
    let (mut fixture, mut frontiers, partition) =
        (Fixture::new(), WorkerFrontiers::default(), PartitionId::new(VIEW, 0));
    frontiers.insert_partition(partition, 100_000);
    frontiers.mark_stopped(partition);
    fixture.report_frontiers(&mut frontiers, 200_000);
    assert_eq!(fixture.build_compaction(200_000).find_hold(HoldKind::View, VIEW), Some(140_000));
    frontiers.insert_partition(partition, 200_000);
    fixture.report_frontiers(&mut frontiers, 400_000);
    assert_eq!(fixture.build_compaction(400_000).find_hold(HoldKind::View, VIEW), Some(199_000));
}
