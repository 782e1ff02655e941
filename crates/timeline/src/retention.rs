//! The leader's holds: those that nodes report and those that follow from the catalog, merged into one [`Compaction`].
//!
//! A view is rebuilt from its inputs, so a hold on its changes extends to them. `RETAIN HISTORY` is the exception: the
//! archive keeps the view's own changes, and only those that it still lacks are held in the inputs.
//!
//! Every duration counts back from the published timestamp in running time, so no since passes the time of a strict
//! read, and neither an outage nor a clock jump erases history.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidemark_repr::{CollectionId, NodeId, PartitionId, Timestamp};

use crate::leases::lower_since;
use crate::outages::Outages;
use crate::{Compaction, FrontierSummary, Hold, HoldKind, LeaseTable, PublishedTimestamp, SkippedTime};

/// A lagging view holds this much before its upper, which covers the delay of its reports.
const LAGGING_MARGIN_MS: u64 = 1000;
/// The hold of a view is extended by its hydration for at most this long, which bounds that of an endless snapshot.
const MAX_HYDRATION_LAG: Duration = Duration::from_secs(3600);
/// An input keeps this much more than its consumer, so that a view which is rebuilt at its own
/// since finds the input still readable when its stream opens.
const INPUT_MARGIN_MS: u64 = 500;
/// An archive may fall this far behind the retained history. Without that, one whose snapshot takes long to copy would
/// never get the changes that follow it.
const ARCHIVE_DELAY_LIMIT: Duration = Duration::from_secs(600);
/// History younger than this is never revoked, so that short transactions and healthy views work.
const PROTECTED_HISTORY: Duration = Duration::from_secs(2);

/// What retention needs from the catalog and the placement.
pub trait CollectionGraph {
    /// Returns a number that changes whenever the result of [`Self::list_retentions`] or [`Self::list_new_inputs`] does.
    fn get_catalog_version(&self) -> u64;
    /// Returns whether `collection` exists.
    fn has_collection(&self, collection: CollectionId) -> bool;
    /// Lists the collections that have `RETAIN HISTORY`, with its duration.
    fn list_retentions(&self) -> impl Iterator<Item = (CollectionId, Duration)>;
    /// Returns the end of the restore that created `collection`, if its retained history precedes that.
    fn find_restore_timestamp(&self, collection: CollectionId) -> Option<Timestamp>;
    /// Lists the direct inputs of `collection`. Those of its former and staged definitions count, and can form cycles.
    fn list_inputs(&self, collection: CollectionId) -> impl Iterator<Item = CollectionId>;
    /// Lists the collections that a rename or the replacement of a plain view `after` that time can have given to a
    /// statement, each with the time of that change.
    fn list_new_inputs(&self, after: Timestamp) -> impl Iterator<Item = (CollectionId, Timestamp)>;
    /// Lists the placed views, each with the replicas of all its partitions.
    fn list_view_replicas(&self) -> impl Iterator<Item = (CollectionId, impl Iterator<Item = (PartitionId, NodeId)>)>;
    /// Lists the partitions of all tables, each with its replicas.
    fn list_table_replicas(&self) -> impl Iterator<Item = (PartitionId, &[NodeId])>;
    /// Lists the partitions of `view` that readers depend on, each with its replicas on workers that are up. A table has
    /// none.
    fn list_live_replicas(
        &self,
        view: CollectionId,
    ) -> impl Iterator<Item = (PartitionId, impl Iterator<Item = NodeId>)>;
}

/// The configured durations of retention.
#[derive(Clone, Copy, Debug)]
pub struct RetentionConfig {
    /// The holds of a frontend expire once it has been silent for this long.
    pub hold_lease: Duration,
    /// The history that every collection keeps.
    pub default_history: Duration,
    /// The history of a subscribed collection, and the most that a lagging view or a read behind it can hold. A view
    /// that has yet to catch up also holds the duration of its hydration.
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
    /// The subscribed collections that the coordinators have stored.
    pub stored_subscriptions: &'a BTreeSet<CollectionId>,
    /// Returns, for each partition of a collection, the upper of each copy of its archive, or 0 if that is unknown.
    pub list_archive_uppers: Box<dyn Fn(CollectionId) -> Vec<Vec<Timestamp>> + 'a>,
    /// Returns whether too few copies of an archive of a collection, or of a log of its base tables, have space to form a majority.
    pub is_archive_full: Box<dyn Fn(CollectionId) -> bool + 'a>,
}

impl<Graph> RetentionInputs<'_, Graph> {
    pub(crate) fn compute_since(&self, history: Duration) -> Timestamp {
        self.skipped_time.subtract_duration(self.published.get_timestamp(), to_millis(history))
    }
}

/// The holds that one leader knows.
#[derive(Debug)]
pub struct RetentionPolicy {
    config: RetentionConfig,
    leases: LeaseTable,
    /// The first and the last cut at which each collection had a subscriber.
    subscribed_at: BTreeMap<CollectionId, (Timestamp, Timestamp)>,
    outages: Outages,
    /// The `RETAIN HISTORY` durations of the catalog with `catalog_version`.
    retentions: Vec<(CollectionId, Duration)>,
    catalog_version: Option<u64>,
}

impl RetentionPolicy {
    /// Starts a term. Until each of `frontends` has reported or expired, nothing is compacted.
    pub fn new(config: RetentionConfig, frontends: impl IntoIterator<Item = NodeId>, now_ms: u64) -> Self {
        let leases = LeaseTable::new(to_millis(config.hold_lease), frontends, now_ms);
        let (subscribed_at, outages) = Default::default();
        Self { config, leases, subscribed_at, outages, retentions: Vec::new(), catalog_version: None }
    }

    /// Notes that `collections` had a subscriber at `last_cut`.
    pub fn record_subscriptions(&mut self, collections: impl IntoIterator<Item = CollectionId>, last_cut: Timestamp) {
        for collection in collections {
            self.subscribed_at.entry(collection).or_insert((last_cut, last_cut)).1 = last_cut;
        }
    }

    /// Continues the `outages` that an earlier leader has listed, as if they had lasted until `last_cut`.
    pub fn record_outages(&mut self, outages: &BTreeMap<CollectionId, Timestamp>, last_cut: Timestamp) {
        outages.iter().for_each(|(collection, since)| self.outages.inherit_outage(*collection, *since, last_cut));
    }

    /// Lists the collections that are or recently were down, ascending, with the since that their subscribers keep.
    /// It includes the other inputs of those subscribers.
    pub fn list_outages(&self) -> impl Iterator<Item = (CollectionId, Timestamp)> {
        let mut sinces = BTreeMap::from_iter(self.outages.list_sinces());
        self.outages.list_joined_inputs().for_each(|(collection, since)| lower_since(&mut sinces, collection, since));
        sinces.into_iter()
    }

    /// Replaces the holds of `frontend` and renews its lease.
    pub fn record_holds(&mut self, frontend: NodeId, mut holds: Vec<Hold>, last_cut: Timestamp, now_ms: u64) {
        // A subscription's hold outlives the lease, because the subscriber may resume on another frontend.
        let subscriptions = holds.extract_if(.., |hold| hold.kind == HoldKind::Subscription);
        self.record_subscriptions(subscriptions.filter_map(|hold| hold.collection), last_cut);
        for hold in holds.extract_if(.., |hold| hold.kind == HoldKind::Input) {
            hold.collection.inspect(|id| self.outages.record_joined_input(*id, hold.timestamp, last_cut));
        }
        self.leases.renew_lease(frontend, holds, now_ms);
    }

    /// Lists the collections on which a subscriber may resume, ascending.
    pub fn list_subscribed(&self) -> impl Iterator<Item = &CollectionId> + Clone {
        self.subscribed_at.keys()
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
        self.subscribed_at.retain(|id, (_, last_cut)| *last_cut > resume_since && graph.has_collection(*id));
        self.outages.record_view_outages(
            inputs,
            self.subscribed_at.keys().copied(),
            self.config.resume_history,
            now_ms,
        );
        self.outages.update_outages(inputs, self.subscribed_at.keys().copied(), resume_since);
        if self.catalog_version != Some(graph.get_catalog_version()) {
            self.catalog_version = Some(graph.get_catalog_version());
            self.retentions = graph.list_retentions().collect();
            self.subscribe_new_inputs(graph, resume_since);
        }
        if !self.leases.are_holds_known() {
            return None;
        }
        let mut holds: Vec<_> = self.list_holds(inputs).into_iter().map(|(_, hold)| hold).collect();
        // A rebuilt view replays the changes that holds name, and those within the default history are promised to nobody.
        let default_since = inputs.compute_since(self.config.default_history);
        holds.retain(|hold| hold.kind != HoldKind::View || hold.timestamp < default_since);
        holds.extend(derive_input_holds(holds.iter(), graph));
        let published = inputs.published.get_timestamp();
        for (collection, &(first_cut, last_cut)) in &self.subscribed_at {
            // The command of `first_cut` may still remove the collection from the stored ones.
            if first_cut <= published && inputs.stored_subscriptions.contains(collection) {
                holds.push(Hold::new(HoldKind::Subscriber, *collection, last_cut.min(published)));
            }
        }
        holds.push(Hold::new_global(HoldKind::Standing, published));
        holds.push(Hold::new_global(HoldKind::Default, default_since));
        Some(Compaction::new(holds, inputs.compute_since(PROTECTED_HISTORY)))
    }

    /// An absent subscriber will need the collections that DDL gives its statement. Only it knows that statement.
    fn subscribe_new_inputs(&mut self, graph: &impl CollectionGraph, resume_since: Timestamp) {
        if self.subscribed_at.is_empty() {
            return;
        }
        for (collection, changed_at) in graph.list_new_inputs(resume_since) {
            let (_, last_cut) = self.subscribed_at.entry(collection).or_insert((changed_at, changed_at));
            *last_cut = changed_at.max(*last_cut);
        }
    }

    /// Lists the holds before they extend to inputs, each with its frontend if it has one.
    pub fn list_holds(&self, inputs: &RetentionInputs<impl CollectionGraph>) -> Vec<(Option<NodeId>, Hold)> {
        // A view that lags for longer is rebuilt from a new snapshot, so no read behind it can succeed at an older time.
        let resume_since = inputs.compute_since(self.config.resume_history);
        let mut holds = Vec::new();
        for (frontend, mut hold) in self.leases.list_holds() {
            if hold.kind == HoldKind::Read {
                hold.timestamp = hold.timestamp.max(resume_since);
            }
            holds.push((Some(frontend), hold));
        }
        let mut add_hold = |kind, collection, since| holds.push((None, Hold::new(kind, collection, since)));
        for &(collection, history) in &self.retentions {
            let since = inputs.compute_since(history);
            // Only the running time after a restore makes the restored history expire.
            let since = if Some(since) < inputs.graph.find_restore_timestamp(collection) { 0 } else { since };
            let partitions = (inputs.list_archive_uppers)(collection).into_iter();
            let archived = partitions.map(|uppers| self.find_archived_timestamp(uppers)).min().unwrap_or(0);
            add_hold(HoldKind::Retention, collection, since);
            let min_archived = inputs.compute_since(history.saturating_add(ARCHIVE_DELAY_LIMIT));
            let archived = archived.clamp(min_archived, inputs.published.get_timestamp());
            add_hold(HoldKind::Archive, collection, archived);
            if (inputs.is_archive_full)(collection) {
                add_hold(HoldKind::FullArchive, collection, archived);
            }
        }
        let outage_sinces = self.outages.find_sinces(self.list_subscribed().copied(), inputs.graph);
        for &collection in self.list_subscribed() {
            let since = outage_sinces.get(&collection).map_or(resume_since, |since| resume_since.min(*since));
            add_hold(HoldKind::Subscription, collection, since);
        }
        self.outages.list_joined_inputs().for_each(|(collection, since)| add_hold(HoldKind::Input, collection, since));
        if inputs.summary.is_empty() {
            return holds;
        }
        for (view, replicas) in inputs.graph.list_view_replicas() {
            let sinces = replicas.filter_map(|(partition, node)| {
                let upper = inputs.summary.get_lagging_upper(partition, node)?;
                // Another build would end its hydration as far behind as this one.
                let hydration_lag = Duration::from_millis(inputs.summary.get_hydration_lag_ms(partition, node));
                let max_lag = self.config.resume_history.saturating_add(hydration_lag.min(MAX_HYDRATION_LAG));
                Some(upper.saturating_sub(LAGGING_MARGIN_MS).max(inputs.compute_since(max_lag)))
            });
            if let Some(since) = sinces.min() {
                add_hold(HoldKind::View, view, since);
            }
        }
        holds
    }

    /// Returns the time after which the copies of an archive with these `uppers` need the changes. A majority is always
    /// waited for, and the others for the resume history, after which they copy from that majority.
    fn find_archived_timestamp(&self, mut uppers: Vec<Timestamp>) -> Timestamp {
        uppers.sort_unstable_by(|left, right| right.cmp(left));
        let Some((majority_upper, least_upper)) = uppers.get(uppers.len() / 2).zip(uppers.last()) else { return 0 };
        majority_upper.saturating_sub(to_millis(self.config.resume_history)).max(*least_upper).saturating_sub(1)
    }
}

/// Returns the holds on the transitive inputs of the collections of `holds`.
fn derive_input_holds<'a>(holds: impl Iterator<Item = &'a Hold>, graph: &impl CollectionGraph) -> Vec<Hold> {
    let mut pending = BTreeMap::new();
    for hold in holds.filter(|hold| hold.kind.is_required_of_replicas()) {
        let Some(collection) = hold.collection else { continue };
        let is_of_archive = matches!(hold.kind, HoldKind::Archive | HoldKind::FullArchive);
        let input_kind = if is_of_archive { hold.kind } else { HoldKind::Input };
        lower_since(&mut pending, (collection, input_kind), hold.timestamp);
    }
    let mut derived = Vec::new();
    let roots = Vec::from_iter(pending.keys().map(|(collection, _)| *collection));
    let kinds = BTreeSet::from_iter(pending.keys().map(|(_, kind)| *kind));
    let sorted = crate::sort_by_dependencies(roots, |collection| graph.list_inputs(collection));
    // Only an edge that closes a cycle leaves a hold for the next pass, and a path without a cycle has each such edge once.
    let (mut visited, mut pass_count) = (BTreeSet::new(), 1);
    for &collection in &sorted {
        pass_count += usize::from(graph.list_inputs(collection).any(|input| !visited.contains(&input)));
        visited.insert(collection);
    }
    for &collection in std::iter::repeat_n(sorted.iter().rev(), pass_count).flatten() {
        for &kind in &kinds {
            let Some(since) = pending.remove(&(collection, kind)) else { continue };
            let input_since = since.saturating_sub(INPUT_MARGIN_MS);
            for input in graph.list_inputs(collection) {
                lower_since(&mut pending, (input, kind), input_since);
                derived.push(Hold::new(kind, input, input_since));
            }
        }
    }
    derived
}

fn to_millis(duration: Duration) -> u64 {
    duration.as_millis().try_into().unwrap_or(u64::MAX)
}
