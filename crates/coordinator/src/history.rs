//! The holds that the leader knows, and the compaction command that follows from them.

use std::collections::{BTreeMap, BTreeSet};

use tidemark_catalog::metadata::{NodeStatus, Role};
use tidemark_protocol::control::HoldDescription;
use tidemark_repr::{CollectionId, NodeId, Timestamp};
use tidemark_timeline::{Compaction, FrontierSummary, HoldSummary, LeaseTable, RangeHolds};

use crate::Config;
use crate::config::to_millis;
use crate::state::State;

/// A lagging view holds this much before its upper, which covers the delay of its reports.
const LAGGING_MARGIN_MS: u64 = 1000;
/// History younger than this is never revoked, so that short transactions and healthy views work.
const PROTECTED_HISTORY_MS: u64 = 2000;
/// The kind of the holds of `RETAIN HISTORY`.
const RETENTION: &str = "retention";

pub(crate) struct HistoryPolicy {
    leases: LeaseTable,
    /// When each collection last had a subscriber.
    subscribed_at: BTreeMap<CollectionId, Timestamp>,
    /// The `RETAIN HISTORY` durations, and the catalog version that they come from.
    retentions: (Option<u64>, Vec<(CollectionId, u64)>),
    default_history_ms: u64,
    resume_history_ms: u64,
}

impl HistoryPolicy {
    pub(crate) fn new(config: &Config, state: &State, now_ms: u64) -> Self {
        let frontends = state.metadata.list_nodes(Role::Frontend).filter(|node| node.status == NodeStatus::Up);
        Self {
            leases: LeaseTable::new(to_millis(config.hold_lease), frontends.map(|node| node.id), now_ms),
            subscribed_at: state.subscribed.iter().map(|collection| (*collection, state.last_cut)).collect(),
            retentions: (None, Vec::new()),
            default_history_ms: to_millis(config.default_history),
            resume_history_ms: to_millis(config.resume_history),
        }
    }

    pub(crate) fn record_holds(&mut self, frontend: NodeId, summary: HoldSummary, last_cut: Timestamp, now_ms: u64) {
        self.subscribed_at.extend(summary.subscribed.iter().map(|collection| (*collection, last_cut)));
        self.leases.renew_lease(frontend, summary, now_ms);
    }

    /// Returns the subscribed collections if they differ from the replicated set.
    pub(crate) fn find_subscription_change(&self, state: &State) -> Option<BTreeSet<CollectionId>> {
        let subscribed = self.subscribed_at.keys();
        subscribed.clone().ne(&state.subscribed).then(|| subscribed.copied().collect())
    }

    pub(crate) fn build_compaction(
        &mut self,
        state: &State,
        published: Timestamp,
        summary: &FrontierSummary,
        now_ms: u64,
    ) -> Option<Compaction> {
        let catalog = &state.metadata.catalog;
        self.leases.expire_leases(now_ms);
        let subtract = |duration_ms| state.skipped_time.subtract_duration(published, duration_ms);
        let resume_since = subtract(self.resume_history_ms);
        self.subscribed_at.retain(|id, subscribed_at| *subscribed_at > resume_since && catalog.get_item(*id).is_some());
        if self.retentions.0 != Some(catalog.get_version()) {
            let durations = catalog.list_collections().map(|item| (item.id, item.get_retain_history_ms()));
            self.retentions = (Some(catalog.get_version()), durations.filter(|(_, ms)| *ms > 0).collect());
        }
        let mut ranges = RangeHolds::new(subtract(self.default_history_ms), subtract(PROTECTED_HISTORY_MS));
        for (kind, collection, since) in self.list_ranges(state, published, summary) {
            match kind {
                RETENTION => ranges.retain_range(collection, since),
                _ => ranges.hold_range(collection, since),
            }
        }
        ranges.propagate_to_inputs(|id| catalog.get_item(id).into_iter().flat_map(|item| &item.dependencies).copied());
        self.leases.build_compaction(published, ranges)
    }

    /// Lists each range hold as its kind, its collection and its since.
    fn list_ranges(
        &self,
        state: &State,
        published: Timestamp,
        summary: &FrontierSummary,
    ) -> Vec<(&'static str, CollectionId, Timestamp)> {
        let subtract = |duration_ms| state.skipped_time.subtract_duration(published, duration_ms);
        let resume_since = subtract(self.resume_history_ms);
        let retained = self.retentions.1.iter().map(|(id, duration_ms)| (RETENTION, *id, subtract(*duration_ms)));
        let subscribed = self.subscribed_at.keys().map(|id| ("subscription", *id, resume_since));
        // A view that lags for longer is rebuilt, so no read behind it can succeed at an older time.
        let reads = self.leases.list_summaries().flat_map(|(_, summary)| &summary.ranges);
        let reads = reads.map(|(id, since)| ("read", *id, resume_since.max(*since)));
        let mut ranges: Vec<_> = retained.chain(subscribed).chain(reads).collect();
        let placements = state.metadata.placements.iter().take_while(|_| !summary.is_empty());
        for (&view, replicas) in placements {
            let partitions = state.metadata.list_partitions(view);
            let uppers =
                partitions.flat_map(|id| replicas.iter().filter_map(move |n| summary.get_lagging_upper(id, *n)));
            // A view that stalls for longer loses its inputs' history and is rebuilt from a new snapshot.
            let since = uppers.min().map(|upper| upper.saturating_sub(LAGGING_MARGIN_MS).max(resume_since));
            ranges.extend(since.map(|since| ("view", view, since)));
        }
        ranges
    }

    pub(crate) fn describe_holds(
        &self,
        state: &State,
        published: Timestamp,
        summary: &FrontierSummary,
    ) -> Vec<HoldDescription> {
        let mut holds = Vec::new();
        for (node, summary) in self.leases.list_summaries() {
            let Some(node) = state.metadata.get_node(node) else { continue };
            let snapshots = summary.snapshots.iter().map(|timestamp| ("snapshot", *timestamp));
            holds.extend(snapshots.chain([("standing", summary.since)]).map(|(kind, timestamp)| HoldDescription {
                owner: node.name.clone(),
                kind: kind.into(),
                collection: None,
                timestamp,
            }));
        }
        for (kind, collection, since) in self.list_ranges(state, published, summary) {
            holds.extend(state.metadata.catalog.get_item(collection).map(|item| HoldDescription {
                owner: item.name.item.clone(),
                kind: kind.into(),
                collection: Some(collection),
                timestamp: since.max(item.created_at),
            }));
        }
        holds
    }
}
