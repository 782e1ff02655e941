//! Connects the retention function to the replicated state.

use std::collections::{BTreeMap, BTreeSet};

use tidemark_catalog::metadata::{Metadata, NodeStatus, Role};
use tidemark_protocol::control::HoldDescription;
use tidemark_repr::{CollectionId, NodeId, Timestamp};
use tidemark_timeline::{
    Compaction, FrontierSummary, Hold, HoldKind, PublishedTimestamp, RetentionConfig, RetentionInputs, RetentionPolicy,
};

use crate::Config;
use crate::node_monitor::NodeMonitor;
use crate::state::State;

pub(crate) struct HistoryPolicy(RetentionPolicy);

impl HistoryPolicy {
    pub(crate) fn new(config: &Config, state: &State, now_ms: u64) -> Self {
        let Config { hold_lease, default_history, resume_history, .. } = *config;
        let config = RetentionConfig { hold_lease, default_history, resume_history };
        // A frontend is down before its lease has expired. That status is at least as old as the metadata.
        let is_metadata_recent =
            u128::from(state.last_cut.saturating_sub(state.metadata.timestamp)) < hold_lease.as_millis();
        let frontends = state
            .metadata
            .list_nodes(Role::Frontend)
            .filter(|node| is_metadata_recent || node.status == NodeStatus::Up);
        let mut policy = RetentionPolicy::new(config, frontends.map(|node| node.id), now_ms);
        policy.record_subscriptions(state.subscribed.iter().copied(), state.last_cut);
        policy.record_outages(&state.outage_sinces, state.last_cut);
        Self(policy)
    }

    pub(crate) fn record_holds(&mut self, frontend: NodeId, holds: Vec<Hold>, last_cut: Timestamp, now_ms: u64) {
        self.0.record_holds(frontend, holds, last_cut, now_ms);
    }

    /// Returns the subscribed collections if they differ from the replicated set.
    pub(crate) fn find_subscription_change(&self, state: &State) -> Option<BTreeSet<CollectionId>> {
        let subscribed = self.0.list_subscribed();
        subscribed.clone().ne(&state.subscribed).then(|| subscribed.copied().collect())
    }

    /// Returns the outages of tables if they differ from the replicated ones.
    pub(crate) fn find_outage_change(&self, state: &State) -> Option<BTreeMap<CollectionId, Timestamp>> {
        Some(self.0.list_outages().collect()).filter(|sinces| *sinces != state.outage_sinces)
    }

    pub(crate) fn build_compaction(
        &mut self,
        state: &State,
        published: PublishedTimestamp,
        summary: &FrontierSummary,
        monitor: &NodeMonitor,
        now_ms: u64,
    ) -> Option<Compaction> {
        self.0.build_compaction(&build_inputs(state, published, summary, monitor), now_ms)
    }

    pub(crate) fn describe_holds(
        &self,
        state: &State,
        published: PublishedTimestamp,
        summary: &FrontierSummary,
        monitor: &NodeMonitor,
    ) -> Vec<HoldDescription> {
        let describe_hold = |(frontend, Hold { collection, kind, timestamp }): (Option<NodeId>, Hold)| {
            let (owner, created_at) = match collection {
                Some(id) => {
                    state.metadata.catalog.get_item(id).map(|item| (item.name.item.clone(), item.created_at))?
                }
                None => (state.metadata.get_node(frontend?).map_or("a removed frontend", |node| &node.name).into(), 0),
            };
            let timestamp = timestamp.max(created_at);
            Some(HoldDescription { owner, kind: kind.get_name().into(), collection, timestamp })
        };
        self.0
            .list_holds(&build_inputs(state, published, summary, monitor))
            .into_iter()
            .filter(|(_, hold)| hold.kind != HoldKind::Transaction)
            .filter_map(describe_hold)
            .collect()
    }
}

fn build_inputs<'a>(
    state: &'a State,
    published: PublishedTimestamp,
    summary: &'a FrontierSummary,
    monitor: &'a NodeMonitor,
) -> RetentionInputs<'a, Metadata> {
    let list_statuses = |collection| {
        let archives = state.metadata.catalog.get_item(collection).into_iter().flat_map(|item| item.list_archives());
        archives.map(|archive| monitor.list_archive_statuses(&state.metadata, archive))
    };
    let list_archive_uppers = Box::new(move |collection| {
        list_statuses(collection).map(|copies| copies.iter().map(|status| status.upper).collect()).collect()
    });
    let is_archive_full = Box::new(move |collection| {
        list_statuses(collection)
            .any(|copies| 2 * copies.iter().filter(|status| status.is_full).count() >= copies.len().max(1))
            || monitor.has_full_input_log(&state.metadata, collection)
    });
    RetentionInputs {
        graph: &state.metadata,
        published,
        skipped_time: &state.skipped_time,
        summary,
        stored_subscriptions: &state.subscribed,
        list_archive_uppers,
        is_archive_full,
    }
}
