//! The collections whose upper has stopped while the deployment runs: tables with a log whose replicas are all down, and
//! views with a partition whose replicas are all down or hydrating.
//!
//! The position of a subscriber stops with that upper, and a hold that moved on with the clock would pass it. So the
//! hold of everything that depends on such a collection stays where it was, until the resume history after the outage.
//! A view that is only slow has no outage, or it would never be rebuilt.

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_repr::{CollectionId, Timestamp};

use crate::{CollectionGraph, RetentionInputs};

/// A shorter stop, as in a restart or while a new leader collects the uppers, costs subscribers little history.
const MIN_OUTAGE_DURATION: Duration = Duration::from_secs(5);

/// The outage of a view also counts once it has taken this fraction of a short resume history.
const RESUME_HISTORY_DIVISOR: u32 = 4;

/// A view replays the changes of its outage, which takes less time than the outage unless it is overloaded. So the
/// outage is extended by its own duration, up to this.
const MAX_REPLAY_DURATION_MS: u64 = 3_600_000;

/// A frontend reports a joined input only after it has seen the input's own outage expire. The since of that outage is
/// held for another resume history, in which an absent subscriber can return, and for this much longer, which covers many reports.
const JOINED_REPORT_TIMEOUT_MS: u64 = 10_000;

/// A view that lacks a hydrated replica of some partition, or did within [`MIN_OUTAGE_DURATION`]. That tolerance covers
/// the time between a placement or an election and the worker's first report.
#[derive(Clone, Copy, Debug)]
struct UnavailableView {
    /// The leader's clock at the first observation.
    first_observed_ms: Option<u64>,
    /// The published time at the last observation.
    last_observed_at: Timestamp,
    /// The start of the resume history at the first observation.
    resume_since: Timestamp,
}

/// An upper that has not advanced since the published time `observed_at`.
#[derive(Clone, Copy, Debug)]
struct StoppedUpper {
    upper: Timestamp,
    observed_at: Timestamp,
    /// The start of the resume history at `observed_at`.
    resume_since: Timestamp,
}

#[derive(Debug, Default)]
pub(crate) struct Outages {
    stopped_uppers: BTreeMap<CollectionId, StoppedUpper>,
    unavailable_views: BTreeMap<CollectionId, UnavailableView>,
    /// The last cut at which each collection shared a subscription with one whose hold had stopped at that since. These
    /// move no subscription hold, or two such collections would keep each other's for good.
    joined_inputs: BTreeMap<(CollectionId, Timestamp), Timestamp>,
    /// The last time of each outage, by its collection and the start of the resume history before it. Each expires by itself, so
    /// that recurring outages do not keep the since of the first.
    outages: BTreeMap<(CollectionId, Timestamp), Timestamp>,
}

impl Outages {
    fn record_outage(&mut self, collection: CollectionId, since: Timestamp, timestamp: Timestamp) {
        self.outages.insert((collection, since), timestamp);
    }

    /// Continues an outage that an earlier leader has listed, as if it had lasted until `last_cut`.
    pub fn inherit_outage(&mut self, collection: CollectionId, since: Timestamp, last_cut: Timestamp) {
        self.record_outage(collection, since, last_cut);
        let view = UnavailableView { first_observed_ms: None, last_observed_at: last_cut, resume_since: since };
        self.unavailable_views.insert(collection, view);
    }

    /// Records the outages of the views that `subscribed` collections depend on.
    pub fn record_view_outages(
        &mut self,
        inputs: &RetentionInputs<impl CollectionGraph>,
        subscribed: impl Iterator<Item = CollectionId>,
        resume_history: Duration,
        now_ms: u64,
    ) {
        let (published, resume_since) = (inputs.published.get_timestamp(), inputs.compute_since(resume_history));
        let min_duration = MIN_OUTAGE_DURATION.min(resume_history / RESUME_HISTORY_DIVISOR);
        let candidates = if inputs.summary.is_empty() { Vec::new() } else { list_reachable(subscribed, inputs.graph) };
        for id in candidates.into_iter().filter(|id| is_view_unavailable(inputs, *id)) {
            let new_view = UnavailableView { first_observed_ms: None, last_observed_at: published, resume_since };
            let view = self.unavailable_views.entry(id).or_insert(new_view);
            view.last_observed_at = published;
            let (since, duration_ms) =
                (view.resume_since, now_ms.saturating_sub(*view.first_observed_ms.get_or_insert(now_ms)));
            if Duration::from_millis(duration_ms) >= min_duration {
                self.record_outage(id, since, published + duration_ms.min(MAX_REPLAY_DURATION_MS));
            }
        }
        let expired_at = inputs.compute_since(MIN_OUTAGE_DURATION);
        self.unavailable_views.retain(|_, view| view.last_observed_at > expired_at);
    }

    /// Records a hold of [`LocalHolds::build_joined_report`](crate::LocalHolds::build_joined_report).
    pub fn record_joined_input(&mut self, collection: CollectionId, since: Timestamp, last_cut: Timestamp) {
        self.joined_inputs.insert((collection, since), last_cut);
    }

    /// Lists those holds, until the resume history after their last report.
    pub fn list_joined_inputs(&self) -> impl Iterator<Item = (CollectionId, Timestamp)> {
        self.joined_inputs.keys().copied()
    }

    /// Returns the least since of each collection that has an outage.
    pub fn list_sinces(&self) -> impl Iterator<Item = (CollectionId, Timestamp)> + Clone {
        let mut previous_table = None;
        self.outages.keys().copied().filter(move |(table, _)| previous_table.replace(*table) != Some(*table))
    }

    /// Records the outages that `inputs` show, and forgets those that ended before `resume_since`.
    pub fn update_outages(
        &mut self,
        inputs: &RetentionInputs<impl CollectionGraph>,
        subscribed: impl Iterator<Item = CollectionId> + Clone,
        resume_since: Timestamp,
    ) {
        let (previous, published) = (std::mem::take(&mut self.stopped_uppers), inputs.published.get_timestamp());
        for (table, upper) in list_lagging_tables(inputs) {
            let stopped = previous.get(&table).copied().filter(|stopped| stopped.upper == upper);
            let stopped = stopped.unwrap_or(StoppedUpper { upper, observed_at: published, resume_since });
            self.stopped_uppers.insert(table, stopped);
            if stopped.observed_at <= inputs.compute_since(MIN_OUTAGE_DURATION) {
                // An outage continues, also one that an earlier leader saw, if the upper has not passed its last time.
                let mut recorded = self.outages.range((table, 0)..=(table, Timestamp::MAX));
                let continued_since = recorded.find(|(_, ended_at)| upper <= **ended_at).map(|((_, since), _)| *since);
                self.record_outage(table, continued_since.unwrap_or(stopped.resume_since), published);
            }
        }
        let previous_sinces = self.find_sinces(subscribed.clone(), inputs.graph);
        for entries in [&mut self.outages, &mut self.joined_inputs] {
            entries.retain(|(id, _), ended_at| *ended_at > resume_since && inputs.graph.has_collection(*id));
        }
        // Only an outage that remains can be the reason for a joined hold.
        if self.outages.is_empty() {
            return;
        }
        let sinces = self.find_sinces(subscribed.clone(), inputs.graph);
        for id in subscribed {
            if let Some(since) = previous_sinces.get(&id).filter(|since| sinces.get(&id) != Some(since)) {
                let ended_at = self.joined_inputs.entry((id, *since)).or_default();
                *ended_at = (published + JOINED_REPORT_TIMEOUT_MS).max(*ended_at);
            }
        }
    }

    /// Returns the least since of the outages that each of `collections` depends on, if there are any.
    pub fn find_sinces(
        &self,
        collections: impl Iterator<Item = CollectionId>,
        graph: &impl CollectionGraph,
    ) -> BTreeMap<CollectionId, Timestamp> {
        let mut sinces = BTreeMap::from_iter(self.list_sinces());
        if sinces.is_empty() {
            return sinces;
        }
        for collection in list_reachable(collections, graph).into_iter().rev() {
            let since =
                graph.list_inputs(collection).chain([collection]).filter_map(|id| sinces.get(&id).copied()).min();
            sinces.extend(since.map(|since| (collection, since)));
        }
        sinces
    }
}

/// Lists `collections` and their transitive inputs, each before its inputs.
fn list_reachable(collections: impl Iterator<Item = CollectionId>, graph: &impl CollectionGraph) -> Vec<CollectionId> {
    let mut reachable = crate::sort_by_dependencies(collections, |collection| graph.list_inputs(collection));
    reachable.reverse();
    reachable
}

/// Returns whether all replicas of a partition of `view` are down or hydrating. The subscribers of one that has stopped
/// get its error instead of waiting.
fn is_view_unavailable(inputs: &RetentionInputs<impl CollectionGraph>, view: CollectionId) -> bool {
    inputs.graph.list_live_replicas(view).any(|(partition, mut nodes)| {
        nodes.all(|node| {
            let exception = inputs.summary.exceptions.get(&(partition, node));
            exception.is_some_and(|exception| !exception.is_hydrated && !exception.is_stopped)
        })
    })
}

/// Returns the tables with a partition whose replicas all lag, each with the least upper of those partitions.
fn list_lagging_tables(inputs: &RetentionInputs<impl CollectionGraph>) -> BTreeMap<CollectionId, Timestamp> {
    let mut uppers = BTreeMap::new();
    if inputs.summary.is_empty() {
        return uppers;
    }
    for (partition, nodes) in inputs.graph.list_table_replicas() {
        let mut replica_uppers = nodes.iter().map(|node| inputs.summary.get_lagging_upper(partition, *node));
        if let Some(upper) = replica_uppers.try_fold(0, |best: Timestamp, upper| Some(best.max(upper?))) {
            crate::leases::lower_since(&mut uppers, partition.collection, upper);
        }
    }
    uppers
}
