//! The tables whose upper has stopped because all replicas of a log are down, while the deployment runs.
//!
//! The position of a subscriber stops with that upper, and a hold that moved on with the clock would pass it. So the
//! hold of everything that depends on such a table stays where it was, until the resume history after the outage.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidemark_repr::{CollectionId, Timestamp};

use crate::{CollectionGraph, RetentionInputs};

/// A shorter stop, as in a restart or while a new leader collects the uppers, costs subscribers little history.
const MIN_OUTAGE_DURATION: Duration = Duration::from_secs(5);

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
    /// The last time of each outage, by its table and the start of the resume history before it. Each expires by itself, so
    /// that recurring outages do not keep the since of the first.
    outages: BTreeMap<(CollectionId, Timestamp), Timestamp>,
}

impl Outages {
    pub fn record_outage(&mut self, table: CollectionId, since: Timestamp, timestamp: Timestamp) {
        self.outages.insert((table, since), timestamp);
    }

    /// Returns the least since of each table that has an outage.
    pub fn list_sinces(&self) -> impl Iterator<Item = (CollectionId, Timestamp)> + Clone {
        let mut previous_table = None;
        self.outages.keys().copied().filter(move |(table, _)| previous_table.replace(*table) != Some(*table))
    }

    /// Records the outages that `inputs` show, and forgets those that ended before `resume_since`.
    pub fn update_outages(&mut self, inputs: &RetentionInputs<impl CollectionGraph>, resume_since: Timestamp) {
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
        self.outages.retain(|(table, _), ended_at| *ended_at > resume_since && inputs.graph.has_collection(*table));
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
        // An input's identifier is below its consumer's, so each collection is visited once, and then after its inputs.
        let (mut pending, mut reachable) = (BTreeSet::from_iter(collections), Vec::new());
        while let Some(collection) = pending.pop_last() {
            pending.extend(graph.list_inputs(collection));
            reachable.push(collection);
        }
        for collection in reachable.into_iter().rev() {
            let since = graph.list_inputs(collection).filter_map(|input| sinces.get(&input).copied()).min();
            sinces.extend(since.map(|since| (collection, since)));
        }
        sinces
    }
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
