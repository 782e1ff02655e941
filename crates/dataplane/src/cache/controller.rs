//! Admits and evicts the copies of a [`PartitionCache`](super::PartitionCache).

use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};
use std::time::Duration;

use tidemark_catalog::metadata::Metadata;
use tidemark_client::{ClusterView, IntrospectionClient, StreamClient, StreamOptions};
use tidemark_protocol::replica::PartitionStatus;
use tidemark_protocol::stream::{StreamSource, StreamStart};
use tidemark_repr::PartitionId;
use tidemark_repr::hash::{HashMap, HashSet};
use tidemark_store::Partition;
use tidemark_timeline::Backoff;
use tokio::task::JoinHandle;
use tokio::time::Instant;

use super::policy::{Candidate, Coverage, get_partition_limit_bytes, select_partitions};
use super::writer::{CopyWriter, HISTORY_LIMIT_FACTOR};
use super::{CacheConfig, Entries, Entry, Usage};

const ROUND_INTERVAL: Duration = Duration::from_millis(250);
/// A copy's rate of changes is measured over the history that it has at every pace.
const CHANGE_RATE_WINDOW_MS: u64 = 100;
/// The weight of the latest round in the moving averages of rates.
const RATE_WEIGHT: f64 = 0.2;
/// A rate that is not measured counts as this fraction of its average in each round.
const STALE_RATE_FACTOR: f64 = 0.95;
/// A partition that was evicted, or exceeded a limit, is considered again after these delays. They reset once the
/// longest has passed without a refusal or an eviction.
const RECHECK_BACKOFF: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(32));
/// The snapshots that one round requests have about this size together, which spreads the load of admission.
const ADMISSION_BYTES_PER_ROUND: usize = 16 << 20;
/// The entries that one round adds to the ordered index of a copy.
const INDEX_BUILD_ENTRY_COUNT: usize = 8192;
/// A worker gathers the changes of its views for this long, unless it completes the timestamp earlier.
const WRITE_DELAY: Duration = Duration::from_millis(1);

type Statuses = HashMap<PartitionId, PartitionStatus>;

/// A copy with the task that fills it.
struct CachedPartition {
    store: Arc<Partition>,
    task: JoinHandle<()>,
    /// The worker's size at admission, which stands in until the snapshot is loaded.
    initial_bytes: usize,
}

impl Drop for CachedPartition {
    fn drop(&mut self) {
        self.task.abort();
    }
}

struct PartitionState {
    key_columns: Arc<[usize]>,
    usage: Arc<Usage>,
    lookups_per_second: f64,
    /// Without a copy, this is the worker's latest figure. It decays while it excludes the partition.
    change_bytes_per_second: f64,
    cached: Option<CachedPartition>,
    next_check_at: Instant,
    backoff: Backoff,
}

impl PartitionState {
    fn new(key_columns: &[usize]) -> Self {
        Self {
            key_columns: key_columns.into(),
            usage: Arc::default(),
            lookups_per_second: 0.0,
            change_bytes_per_second: 0.0,
            cached: None,
            next_check_at: Instant::now(),
            backoff: RECHECK_BACKOFF,
        }
    }

    fn update_rates(&mut self, elapsed: Duration) {
        let rate = f64::from(self.usage.lookup_count.swap(0, Ordering::Relaxed)) / elapsed.as_secs_f64();
        self.lookups_per_second += RATE_WEIGHT * (rate - self.lookups_per_second);
        let rate = match &self.cached {
            Some(cached) => cached.store.get_change_bytes_per_second(CHANGE_RATE_WINDOW_MS) as f64,
            None if self.is_worthwhile() => self.change_bytes_per_second,
            None => self.change_bytes_per_second * STALE_RATE_FACTOR,
        };
        self.change_bytes_per_second += RATE_WEIGHT * (rate - self.change_bytes_per_second);
    }

    /// Continues to build the copy's ordered index, once a range has needed it.
    fn build_key_index(&self) {
        if let Some(cached) = self.cached.as_ref().filter(|_| self.usage.has_key_range.load(Ordering::Relaxed)) {
            cached.store.set_indexes(&[self.key_columns.to_vec()]);
            cached.store.build_indexes(INDEX_BUILD_ENTRY_COUNT);
        }
    }

    fn is_worthwhile(&self) -> bool {
        Coverage::Complete.compute_gain(self.lookups_per_second, self.change_bytes_per_second) >= 1.0
    }

    /// Returns whether a worker should be asked for the partition's size and rate of changes.
    fn is_check_due(&self, now: Instant) -> bool {
        self.cached.is_none() && self.next_check_at <= now && self.is_worthwhile()
    }

    /// Drops the copy, if there is one, and postpones the next check.
    fn reject_partition(&mut self, now: Instant) {
        self.cached = None;
        if now > self.next_check_at + RECHECK_BACKOFF.get_max_delay() {
            self.backoff = RECHECK_BACKOFF;
        }
        self.next_check_at = now + self.backoff.record_failure();
    }

    /// Returns the measurements of the copy, or else those of a worker's `status`.
    fn build_candidate(&self, partition: PartitionId, status: Option<&PartitionStatus>) -> Option<Candidate> {
        let live_bytes = match &self.cached {
            Some(cached) if cached.store.is_hydrated() => cached.store.get_stats().live_bytes,
            Some(cached) => cached.initial_bytes,
            None => status?.live_bytes,
        };
        let change_bytes_per_second = self.change_bytes_per_second as usize;
        let (lookups_per_second, is_cached) = (self.lookups_per_second, self.cached.is_some());
        Some(Candidate { partition, lookups_per_second, change_bytes_per_second, live_bytes, is_cached })
    }
}

/// Returns whether all replicas of `partition` are on the machine of `reader`. Between machines, every frontend would
/// receive every change, and a prefetch costs a read no round trip. `journal/serving-copies.md` has the measurements.
fn is_local(metadata: &Metadata, reader: tidemark_repr::NodeId, partition: PartitionId) -> bool {
    let own_host = metadata.get_node(reader).map(|node| node.get_host());
    let mut replicas = metadata.get_replicas(partition).iter().filter_map(|node| metadata.get_node(*node));
    replicas.all(|node| node.has_loopback_address() || Some(node.get_host()) == own_host)
}

struct Controller {
    cluster: ClusterView,
    config: CacheConfig,
    streams: StreamClient,
    workers: IntrospectionClient,
    /// The partitions that have a primary key and are on this machine, as of `metadata_version`.
    partitions: HashMap<PartitionId, PartitionState>,
    metadata_version: Option<u64>,
    coverage: Coverage,
    /// Whether readers have yet to see a change of `partitions`.
    has_changed: bool,
}

pub(super) async fn run_controller(cluster: ClusterView, config: CacheConfig, entries: Weak<Entries>) {
    let max_message_bytes = HISTORY_LIMIT_FACTOR * get_partition_limit_bytes(&config);
    let mut controller = Controller {
        streams: StreamClient::with_options(
            cluster.clone(),
            StreamOptions { write_delay: WRITE_DELAY, max_message_bytes },
        ),
        workers: IntrospectionClient::new(cluster.clone()),
        partitions: HashMap::default(),
        metadata_version: None,
        coverage: Coverage::default(),
        has_changed: false,
        cluster,
        config,
    };
    let mut round_started_at = Instant::now();
    loop {
        tokio::time::sleep(ROUND_INTERVAL).await;
        let elapsed = std::mem::replace(&mut round_started_at, Instant::now()).elapsed();
        controller.run_round(elapsed).await;
        let Some(entries) = entries.upgrade() else { return };
        if std::mem::take(&mut controller.has_changed) {
            entries.store(Arc::new(controller.build_entries()));
        }
    }
}

impl Controller {
    async fn run_round(&mut self, elapsed: Duration) {
        let (metadata, now) = (self.cluster.get_metadata(), Instant::now());
        self.follow_metadata(&metadata);
        for state in self.partitions.values_mut() {
            state.update_rates(elapsed);
            state.build_key_index();
        }
        let due_partitions = self.partitions.iter().filter(|(_, state)| state.is_check_due(now));
        let statuses = self.fetch_statuses(&metadata, &due_partitions.map(|(id, _)| *id).collect()).await;
        let selected = self.choose_partitions(&statuses);
        self.reject_partitions(&selected, now);
        self.admit_partitions(&selected, &statuses);
        self.record_metrics();
    }

    /// Updates the rates and the coverage from `statuses`, and returns the partitions to cache, the best first.
    fn choose_partitions(&mut self, statuses: &Statuses) -> Vec<PartitionId> {
        for status in statuses.values() {
            let state = self.partitions.get_mut(&status.partition);
            state.into_iter().for_each(|state| state.change_bytes_per_second = status.change_bytes_per_second as f64);
        }
        let popular = self.partitions.values().filter(|state| state.is_worthwhile());
        self.coverage =
            self.coverage.choose_next(popular.map(|state| (state.lookups_per_second, state.change_bytes_per_second)));
        let candidates = self.partitions.iter().filter_map(|(id, state)| state.build_candidate(*id, statuses.get(id)));
        select_partitions(candidates.collect(), self.coverage, &self.config)
    }

    /// Rejects the copies whose stream has ended, and the copies and checked partitions that are not `selected`.
    fn reject_partitions(&mut self, selected: &[PartitionId], now: Instant) {
        let selected: HashSet<_> = selected.iter().copied().collect();
        for (partition, state) in &mut self.partitions {
            let is_rejected = match &state.cached {
                Some(cached) => cached.task.is_finished() || !selected.contains(partition),
                None => state.is_check_due(now) && !selected.contains(partition),
            };
            if is_rejected {
                self.has_changed |= state.cached.is_some();
                state.reject_partition(now);
            }
        }
    }

    fn admit_partitions(&mut self, selected: &[PartitionId], statuses: &Statuses) {
        let mut admitted_bytes = 0;
        for status in selected.iter().filter_map(|partition| statuses.get(partition)) {
            if admitted_bytes < ADMISSION_BYTES_PER_ROUND {
                admitted_bytes += status.live_bytes;
                self.admit_partition(status);
            }
        }
    }

    fn record_metrics(&self) {
        let copies = self.partitions.values().filter(|state| state.cached.is_some());
        metrics::gauge!("tidemark_cache_partitions").set(copies.clone().count() as f64);
        metrics::gauge!("tidemark_cache_change_bytes_per_second")
            .set(copies.map(|state| state.change_bytes_per_second).sum::<f64>());
    }

    fn follow_metadata(&mut self, metadata: &Metadata) {
        if self.metadata_version == Some(metadata.version) {
            return;
        }
        (self.metadata_version, self.has_changed) = (Some(metadata.version), true);
        let mut previous = std::mem::take(&mut self.partitions);
        for item in metadata.catalog.list_collections().filter(|item| !item.get_key_columns().is_empty()) {
            for partition in
                metadata.list_partitions(item.id).filter(|id| is_local(metadata, self.cluster.node_id, *id))
            {
                let state = previous.remove(&partition).unwrap_or_else(|| PartitionState::new(item.get_key_columns()));
                self.partitions.insert(partition, state);
            }
        }
    }

    /// Returns the status of the most advanced replica of each of `partitions` that has loaded its snapshot.
    async fn fetch_statuses(&self, metadata: &Metadata, partitions: &HashSet<PartitionId>) -> Statuses {
        let nodes: HashSet<_> = partitions.iter().flat_map(|partition| metadata.get_replicas(*partition)).collect();
        let mut statuses = self.workers.fetch_node_statuses(|node| nodes.contains(&node)).await;
        statuses.retain(|status| partitions.contains(&status.partition) && status.since < status.upper);
        statuses.sort_by_key(|status| status.upper);
        statuses.into_iter().map(|status| (status.partition, status)).collect()
    }

    fn admit_partition(&mut self, status: &PartitionStatus) {
        let Some(state) = self.partitions.get_mut(&status.partition) else { return };
        // A lagging view is copied at its own upper, where it serves the stale modes.
        let as_of = self.cluster.get_published_timestamp().clamp(status.since, status.upper - 1);
        let limit_bytes = get_partition_limit_bytes(&self.config);
        let source = StreamSource { partition: status.partition, mfp: None };
        let stream = self.streams.open_with_snapshot_limit(vec![source], StreamStart::Snapshot { as_of }, limit_bytes);
        let store = Arc::new(Partition::new(state.key_columns.to_vec(), as_of));
        let writer =
            CopyWriter::new(store.clone(), limit_bytes, self.cluster.published.clone(), self.cluster.pace.clone());
        state.cached = Some(CachedPartition {
            task: tidemark_runtime::spawn(writer.follow_stream(stream)),
            store,
            initial_bytes: status.live_bytes,
        });
        self.has_changed = true;
    }

    fn build_entries(&self) -> HashMap<PartitionId, Entry> {
        let build_entry = |state: &PartitionState| Entry {
            store: state.cached.as_ref().map(|cached| cached.store.clone()),
            key_columns: state.key_columns.clone(),
            usage: state.usage.clone(),
        };
        self.partitions.iter().map(|(partition, state)| (*partition, build_entry(state))).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_recheck_interval_doubles_and_resets_after_a_period_without_rejections() {
        let mut state = PartitionState::new(&[0]);
        let mut reject_after = |delay: Duration| {
            let now = state.next_check_at + delay;
            state.reject_partition(now);
            (state.next_check_at - now).as_secs()
        };
        assert_eq!([ROUND_INTERVAL; 7].map(&mut reject_after), [1, 2, 4, 8, 16, 32, 32]);
        assert_eq!([2 * RECHECK_BACKOFF.get_max_delay(), ROUND_INTERVAL].map(reject_after), [1, 2]);
    }
}
