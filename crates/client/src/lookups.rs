//! Measures what decides about copies: how often a frontend looks up each collection, and its size and rate of changes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use smallvec::SmallVec;
use tidemark_catalog::Catalog;
use tidemark_catalog::copy_selection::{COPY_IDLE_TIMEOUT_MS, CopyDemand, CopyDemands, KEY_CHANGE_FACTOR};
use tidemark_catalog::metadata::Metadata;
use tidemark_protocol::control::Report;
use tidemark_protocol::peek::Peek;
use tidemark_repr::CollectionId;
use tidemark_repr::hash::HashMap;
use tidemark_store::Columns;
use tokio::sync::watch;
use tokio::time::Instant;

use crate::{ClusterView, ControlClient, IntrospectionClient};

const ROUND_INTERVAL: Duration = Duration::from_millis(250);
/// The coordinator gets one round in this many, because a report can list every collection.
const REPORT_PERIOD: u32 = 4;
/// The weight of the latest round in the moving average of a rate. A single lookup stays below one per second.
const RATE_WEIGHT: f32 = 0.2;

/// The count of lookups by some columns decays by this factor per round, so it covers about 25 s.
const COLUMN_COUNT_DECAY: f32 = 0.99;
/// Further lists of columns of one collection are not counted in that round.
const MAX_COLUMN_LIST_COUNT: usize = 8;

/// The lookups of one collection in one round, by their columns.
type LookupCount = SmallVec<[(Columns, u32); 1]>;

type LookupCounts = Mutex<HashMap<CollectionId, LookupCount>>;

/// Turns the lookups of a frontend into [`CopyDemands`]. Clones share all state.
#[derive(Clone)]
pub struct LookupMonitor {
    counts: Arc<LookupCounts>,
    demands: watch::Receiver<Arc<CopyDemands>>,
}

impl LookupMonitor {
    /// The workers are asked for the sizes this often. It costs a request to each of them.
    pub const SIZE_INTERVAL: Duration = Duration::from_secs(4);

    /// Starts measuring on the current runtime, until the last clone is dropped.
    pub fn start(cluster: impl Into<ClusterView>) -> Self {
        let (counts, (sender, demands)) = (Arc::default(), watch::channel(Arc::default()));
        tidemark_runtime::spawn(run_rounds(cluster.into(), Arc::downgrade(&counts), sender));
        Self { counts, demands }
    }

    /// Counts the lookups among `peeks`. They are skipped if another thread is counting, so that no read waits.
    pub fn record_peeks(&self, peeks: &[Peek]) {
        let Some(mut counts) = self.counts.try_lock() else { return };
        for peek in peeks {
            let Some((columns, _)) = peek.find_lookup() else { continue };
            let count = counts.entry(peek.partition.collection).or_default();
            match count.iter().position(|(known, _)| known.iter().eq(columns)) {
                Some(index) => count[index].1 += 1,
                None if count.len() < MAX_COLUMN_LIST_COUNT => count.push((columns.into(), 1)),
                None => {}
            }
        }
    }

    /// Returns a receiver of the demands, which change several times per second.
    pub fn watch_demands(&self) -> watch::Receiver<Arc<CopyDemands>> {
        self.demands.clone()
    }

    /// Reports the demands to the coordinator while there are serving workers, without the lookups that are `is_cached`.
    pub async fn report_demands(self, control: ControlClient, is_cached: impl Fn(CollectionId) -> bool) {
        loop {
            tokio::time::sleep(ROUND_INTERVAL * REPORT_PERIOD).await;
            if !control.get_metadata().serving_ranges.is_empty() {
                let mut demands = CopyDemands::clone(&self.demands.borrow());
                let cached = demands.iter_mut().filter(|(collection, _)| is_cached(**collection));
                cached.for_each(|(_, demand)| demand.lookups_per_second = 0.0);
                control.send_report(Report::Lookups(demands));
            }
        }
    }
}

/// A collection that has a serving copy, or may have a copy in this frontend's cache.
struct TrackedCollection {
    demand: CopyDemand,
    /// The recent lookups by each indexed list of columns.
    column_counts: BTreeMap<Vec<usize>, f32>,
    is_measured: bool,
    used_at: Instant,
}

impl TrackedCollection {
    fn new(columns: &[usize], now: Instant) -> Self {
        let demand = CopyDemand { columns: columns.to_vec(), ..CopyDemand::default() };
        Self { demand, column_counts: BTreeMap::new(), is_measured: false, used_at: now }
    }

    fn start_round(&mut self) {
        self.demand.lookups_per_second *= 1.0 - RATE_WEIGHT;
        self.column_counts.values_mut().for_each(|count| *count *= COLUMN_COUNT_DECAY);
    }

    /// Adds the `counts` of a round that took `elapsed`. Other columns replace the current ones only with a clear lead.
    fn record_round(&mut self, counts: &[(Columns, u32)], elapsed: Duration) {
        for (columns, count) in counts {
            self.demand.lookups_per_second += RATE_WEIGHT * *count as f32 / elapsed.as_secs_f32();
            *self.column_counts.entry(columns.to_vec()).or_default() += *count as f32;
        }
        let threshold = self.column_counts.get(&self.demand.columns).map_or(0.0, |count| count * KEY_CHANGE_FACTOR);
        let most_frequent = self.column_counts.iter().max_by(|left, right| left.1.total_cmp(right.1));
        if let Some((columns, _)) = most_frequent.filter(|(_, count)| **count > threshold) {
            self.demand.columns.clone_from(columns);
        }
    }
}

#[derive(Default)]
struct DemandTracker(BTreeMap<CollectionId, TrackedCollection>);

async fn run_rounds(cluster: ClusterView, counts: Weak<LookupCounts>, demands: watch::Sender<Arc<CopyDemands>>) {
    let (workers, mut tracker) = (IntrospectionClient::new(cluster.clone()), DemandTracker::default());
    let (mut counted_at, mut measured_at) = (Instant::now(), Instant::now());
    loop {
        tokio::time::sleep(ROUND_INTERVAL).await;
        let Some(counts) = counts.upgrade().map(|counts| counts.lock().drain().collect()) else { return };
        let (metadata, now) = (cluster.get_metadata(), Instant::now());
        tracker.update_rates(&metadata, counts, now - counted_at, now);
        let is_refresh_due = now >= measured_at + LookupMonitor::SIZE_INTERVAL;
        (counted_at, measured_at) = (now, if is_refresh_due { now } else { measured_at });
        tracker.fetch_sizes(&metadata, &workers, is_refresh_due).await;
        let measured = tracker.0.iter().filter(|(_, tracked)| tracked.is_measured);
        demands.send_replace(Arc::new(measured.map(|(id, tracked)| (*id, tracked.demand.clone())).collect()));
    }
}

/// Returns whether a lookup of `collection` by `columns` needs no scan.
fn is_indexed(catalog: &Catalog, collection: CollectionId, columns: &[usize]) -> bool {
    catalog.list_index_columns(collection).any(|index| index.starts_with(columns))
}

impl DemandTracker {
    fn track_collection(
        &mut self,
        collection: CollectionId,
        columns: &[usize],
        now: Instant,
    ) -> &mut TrackedCollection {
        let tracked = self.0.entry(collection).or_insert_with(|| TrackedCollection::new(columns, now));
        tracked.used_at = now;
        tracked
    }

    fn update_rates(
        &mut self,
        metadata: &Metadata,
        counts: Vec<(CollectionId, LookupCount)>,
        elapsed: Duration,
        now: Instant,
    ) {
        self.0.values_mut().for_each(TrackedCollection::start_round);
        for (collection, mut count) in counts {
            count.retain(|(columns, _)| is_indexed(&metadata.catalog, collection, columns));
            if let Some((columns, _)) = count.iter().max_by_key(|(_, count)| *count) {
                self.track_collection(collection, columns, now).record_round(&count, elapsed);
            }
        }
        // The coordinator needs the size of a copy even if nobody uses it.
        for (collection, copy) in metadata.copies.iter() {
            self.track_collection(*collection, &copy.columns, now);
        }
        let idle_timeout = Duration::from_millis(COPY_IDLE_TIMEOUT_MS);
        self.0.retain(|id, tracked| now < tracked.used_at + idle_timeout && metadata.catalog.get_item(*id).is_some());
    }

    /// Asks the workers about the collections without a size, or about all if `is_refresh_due`.
    async fn fetch_sizes(&mut self, metadata: &Metadata, workers: &IntrospectionClient, is_refresh_due: bool) {
        let due: Vec<_> = self.0.iter_mut().filter(|(_, tracked)| is_refresh_due || !tracked.is_measured).collect();
        let partitions = due.iter().flat_map(|(collection, _)| metadata.list_partitions(**collection));
        let nodes: BTreeSet<_> = partitions.flat_map(|partition| metadata.get_replicas(partition)).collect();
        let mut statuses = workers.fetch_node_statuses(|node| nodes.contains(&node)).await;
        statuses.retain(|status| status.since < status.upper);
        statuses.sort_by_key(|status| status.upper);
        let statuses: BTreeMap<_, _> = statuses.into_iter().map(|status| (status.partition, status)).collect();
        for (collection, tracked) in due {
            let statuses = metadata.list_partitions(*collection).map(|partition| statuses.get(&partition));
            if let Some(statuses) = statuses.collect::<Option<Vec<_>>>() {
                tracked.demand.live_bytes = statuses.iter().map(|status| status.live_bytes).sum();
                tracked.demand.change_bytes_per_second =
                    statuses.iter().map(|status| status.change_bytes_per_second).sum();
                tracked.is_measured = true;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_columns_follow_a_lasting_majority_and_not_single_rounds() {
        let mut tracked = TrackedCollection::new(&[0], Instant::now());
        let mut record_round = |counts: [u32; 2]| {
            tracked.start_round();
            tracked
                .record_round(&[0, 1].map(|column| (Columns::from_slice(&[column]), counts[column])), ROUND_INTERVAL);
            tracked.demand.columns[0]
        };
        assert!([[20, 0], [0, 20]].repeat(100).into_iter().all(|counts| record_round(counts) == 0));
        assert_eq!([[0, 20]; 60].map(record_round).last(), Some(&1));
    }
}
