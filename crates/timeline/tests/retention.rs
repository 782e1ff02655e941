//! The retention function over one table and one view.

use std::time::Duration;

use tidemark_repr::{CollectionId, NodeId, PartitionId, Timestamp};
use tidemark_timeline::*;

const TABLE: CollectionId = CollectionId(1);
const VIEW: CollectionId = CollectionId(2);
const FRONTEND: NodeId = NodeId(1);
const WORKER: NodeId = NodeId(2);

struct Graph {
    view_retention: Option<Duration>,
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

    fn list_inputs(&self, collection: CollectionId) -> impl Iterator<Item = CollectionId> {
        (collection == VIEW).then_some(TABLE).into_iter()
    }

    fn list_view_replicas(&self) -> impl Iterator<Item = (CollectionId, impl Iterator<Item = (PartitionId, NodeId)>)> {
        std::iter::once((VIEW, std::iter::once((PartitionId::new(VIEW, 0), WORKER))))
    }
}

struct Fixture {
    policy: RetentionPolicy,
    graph: Graph,
    summary: FrontierSummary,
    skipped_time: SkippedTime,
}

impl Fixture {
    fn new() -> Self {
        let [hold_lease, default_history, resume_history] = [5, 1, 60].map(Duration::from_secs);
        Self {
            policy: RetentionPolicy::new(RetentionConfig { hold_lease, default_history, resume_history }, [], 0),
            graph: Graph { view_retention: None },
            summary: FrontierSummary::default(),
            skipped_time: SkippedTime::default(),
        }
    }

    fn build_compaction(&mut self, published: Timestamp) -> Compaction {
        let Self { policy, graph, summary, skipped_time } = self;
        let published = PublishedTimestamp::from_oracle_answer(published);
        policy.build_compaction(&RetentionInputs { graph, published, skipped_time, summary }, 0).unwrap()
    }
}

#[test]
fn retained_history_covers_the_inputs_and_excludes_outages() {
    let mut fixture = Fixture::new();
    assert_eq!(fixture.build_compaction(100_000).get_since(VIEW), 99_000);
    fixture.graph.view_retention = Some(Duration::from_secs(30));
    assert_eq!(fixture.build_compaction(100_000).retained, [(TABLE, 69_500), (VIEW, 70_000)].into());
    fixture.skipped_time.record_cut(CutTime::new(100_000, 500_000, 10, true));
    assert_eq!(fixture.build_compaction(501_000).get_since(VIEW), 71_000);
}

#[test]
fn a_lagging_view_holds_its_inputs_revocably_for_at_most_the_resume_history() {
    let mut fixture = Fixture::new();
    fixture.summary.lagging_nodes.insert(WORKER, 90_000);
    let compaction = fixture.build_compaction(100_000);
    assert_eq!((compaction.get_since(TABLE), compaction.retained.len()), (88_500, 0));
    assert_eq!(fixture.build_compaction(200_000).get_since(TABLE), 139_500);
}

#[test]
fn a_subscription_is_held_for_the_resume_history_after_its_last_report() {
    let mut fixture = Fixture::new();
    fixture.policy.record_holds(FRONTEND, HoldSummary { subscribed: vec![VIEW], ..HoldSummary::default() }, 100_000, 0);
    fixture.policy.record_holds(FRONTEND, HoldSummary::default(), 100_100, 0);
    assert_eq!(fixture.build_compaction(159_999).get_since(VIEW), 99_999);
    assert_eq!(fixture.build_compaction(160_000).get_since(VIEW), 159_000);
}
