//! The retention function: every reason to keep history, merged into one [`Compaction`].
//!
//! A collection's since is the least of the default history, its own range holds, and those of the views that read it.
//! Every duration counts back from the published timestamp in running time, so no since passes the time of a strict
//! read, and neither an outage nor a clock jump erases history.

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_repr::{CollectionId, NodeId, PartitionId, Timestamp};

use crate::{Compaction, FrontierSummary, HoldSummary, LeaseTable, PublishedTimestamp, RangeHolds, SkippedTime};

/// A lagging view holds this much before its upper, which covers the delay of its reports.
const LAGGING_MARGIN_MS: u64 = 1000;
/// History younger than this is never revoked, so that short transactions and healthy views work.
const PROTECTED_HISTORY: Duration = Duration::from_secs(2);

/// What retention needs from the catalog and the placement.
pub trait CollectionGraph {
    /// Returns a number that changes whenever the result of [`Self::list_retentions`] does.
    fn get_catalog_version(&self) -> u64;
    /// Returns whether `collection` exists.
    fn has_collection(&self, collection: CollectionId) -> bool;
    /// Lists the collections that have `RETAIN HISTORY`, with its duration.
    fn list_retentions(&self) -> impl Iterator<Item = (CollectionId, Duration)>;
    /// Lists the direct inputs of `collection`. Their identifiers are below its own.
    fn list_inputs(&self, collection: CollectionId) -> impl Iterator<Item = CollectionId>;
    /// Lists the placed views, each with the replicas of all its partitions.
    fn list_view_replicas(&self) -> impl Iterator<Item = (CollectionId, impl Iterator<Item = (PartitionId, NodeId)>)>;
}

/// The configured durations of retention.
#[derive(Clone, Copy, Debug)]
pub struct RetentionConfig {
    /// The holds of a frontend expire once it has been silent for this long.
    pub hold_lease: Duration,
    /// The history that every collection keeps.
    pub default_history: Duration,
    /// The history of a subscribed collection, and the most that a lagging view or a read behind it can hold.
    pub resume_history: Duration,
}

/// The leader's knowledge that retention depends on.
pub struct RetentionInputs<'a, Graph> {
    /// The collections.
    pub graph: &'a Graph,
    /// The time from which all durations count back.
    pub published: PublishedTimestamp,
    /// The intervals that count toward no duration.
    pub skipped_time: &'a SkippedTime,
    /// The lagging replicas.
    pub summary: &'a FrontierSummary,
}

impl<Graph> RetentionInputs<'_, Graph> {
    fn compute_since(&self, history: Duration) -> Timestamp {
        self.skipped_time.subtract_duration(self.published.get_timestamp(), to_millis(history))
    }
}

/// Why a range of a collection's history is held.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RangeHoldKind {
    /// `RETAIN HISTORY`, the only kind that a worker never revokes.
    Retention,
    /// A subscriber may resume.
    Subscription,
    /// Stale reads run behind a lagging view.
    Read,
    /// The view lags, and still needs the changes of its inputs.
    View,
}

impl RangeHoldKind {
    /// Returns the kind as `tidemark.holds` shows it.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Retention => "retention",
            Self::Subscription => "subscription",
            Self::Read => "read",
            Self::View => "view",
        }
    }
}

/// The holds that one leader knows.
#[derive(Debug)]
pub struct RetentionPolicy {
    config: RetentionConfig,
    leases: LeaseTable,
    /// When each collection last had a subscriber.
    subscribed_at: BTreeMap<CollectionId, Timestamp>,
    /// The `RETAIN HISTORY` durations of the catalog with `catalog_version`.
    retentions: Vec<(CollectionId, Duration)>,
    catalog_version: Option<u64>,
}

impl RetentionPolicy {
    /// Starts a term. Until each of `frontends` has reported or expired, nothing is compacted.
    pub fn new(config: RetentionConfig, frontends: impl IntoIterator<Item = NodeId>, now_ms: u64) -> Self {
        let leases = LeaseTable::new(to_millis(config.hold_lease), frontends, now_ms);
        Self { config, leases, subscribed_at: BTreeMap::new(), retentions: Vec::new(), catalog_version: None }
    }

    /// Notes that `collections` had a subscriber at `last_cut`.
    pub fn record_subscriptions(&mut self, collections: impl IntoIterator<Item = CollectionId>, last_cut: Timestamp) {
        self.subscribed_at.extend(collections.into_iter().map(|collection| (collection, last_cut)));
    }

    /// Replaces the holds of `frontend` and renews its lease.
    pub fn record_holds(&mut self, frontend: NodeId, summary: HoldSummary, last_cut: Timestamp, now_ms: u64) {
        self.record_subscriptions(summary.subscribed.iter().copied(), last_cut);
        self.leases.renew_lease(frontend, summary, now_ms);
    }

    /// Lists the collections on which a subscriber may resume, ascending.
    pub fn list_subscribed(&self) -> impl Iterator<Item = &CollectionId> + Clone {
        self.subscribed_at.keys()
    }

    /// Lists the holds that the frontends have reported.
    pub fn list_summaries(&self) -> impl Iterator<Item = (NodeId, &HoldSummary)> {
        self.leases.list_summaries()
    }

    /// Expires holds, and merges the others. Returns `None` while a frontend's holds are unknown.
    pub fn build_compaction(
        &mut self,
        inputs: &RetentionInputs<impl CollectionGraph>,
        now_ms: u64,
    ) -> Option<Compaction> {
        let graph = inputs.graph;
        self.leases.expire_leases(now_ms);
        let resume_since = inputs.compute_since(self.config.resume_history);
        self.subscribed_at.retain(|id, subscribed_at| *subscribed_at > resume_since && graph.has_collection(*id));
        if self.catalog_version != Some(graph.get_catalog_version()) {
            self.catalog_version = Some(graph.get_catalog_version());
            self.retentions = graph.list_retentions().collect();
        }
        let default_since = inputs.compute_since(self.config.default_history);
        let mut ranges = RangeHolds::new(default_since, inputs.compute_since(PROTECTED_HISTORY));
        for (kind, collection, since) in self.list_ranges(inputs) {
            match kind {
                RangeHoldKind::Retention => ranges.retain_range(collection, since),
                _ => ranges.hold_range(collection, since),
            }
        }
        ranges.propagate_to_inputs(|collection| graph.list_inputs(collection));
        self.leases.build_compaction(inputs.published.get_timestamp(), ranges)
    }

    /// Lists each range hold as its kind, its collection and its since, before it is propagated to inputs.
    pub fn list_ranges(
        &self,
        inputs: &RetentionInputs<impl CollectionGraph>,
    ) -> Vec<(RangeHoldKind, CollectionId, Timestamp)> {
        let resume_since = inputs.compute_since(self.config.resume_history);
        let retained =
            self.retentions.iter().map(|(id, history)| (RangeHoldKind::Retention, *id, inputs.compute_since(*history)));
        let subscribed = self.list_subscribed().map(|id| (RangeHoldKind::Subscription, *id, resume_since));
        // A view that lags for longer is rebuilt, so no read behind it can succeed at an older time.
        let reads = self.list_summaries().flat_map(|(_, summary)| &summary.ranges);
        let reads = reads.map(|(id, since)| (RangeHoldKind::Read, *id, resume_since.max(*since)));
        let mut ranges: Vec<_> = retained.chain(subscribed).chain(reads).collect();
        if inputs.summary.is_empty() {
            return ranges;
        }
        for (view, replicas) in inputs.graph.list_view_replicas() {
            let uppers = replicas.filter_map(|(partition, node)| inputs.summary.get_lagging_upper(partition, node));
            // A view that stalls for longer loses its inputs' history and is rebuilt from a new snapshot.
            let since = uppers.min().map(|upper| upper.saturating_sub(LAGGING_MARGIN_MS).max(resume_since));
            ranges.extend(since.map(|since| (RangeHoldKind::View, view, since)));
        }
        ranges
    }
}

fn to_millis(duration: Duration) -> u64 {
    duration.as_millis().try_into().unwrap_or(u64::MAX)
}
