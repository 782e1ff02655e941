//! Creates and drops the copies of a [`PartitionCache`](super::PartitionCache), as a [`CopySelector`] decides.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};
use std::time::Duration;

use tidemark_catalog::Catalog;
use tidemark_catalog::copy_selection::{CopyDemands, CopyLimits, CopySelector};
use tidemark_catalog::metadata::Metadata;
use tidemark_client::{ClusterView, LookupMonitor, StreamClient, StreamOptions};
use tidemark_protocol::stream::{StreamSource, StreamStart};
use tidemark_repr::hash::HashMap;
use tidemark_repr::{CollectionId, NodeId, PartitionId};
use tidemark_runtime::task::JoinSet;
use tidemark_store::Partition;
use tokio::sync::watch;
use tokio::time::Instant;

use super::idle::{IdleCopy, SharedUppers};
use super::writer::{CopyWriter, HISTORY_LIMIT_FACTOR};
use super::{CacheConfig, Entries, Entry, OptionalIndex};

/// No further copy starts while the snapshots that are loading have this size, which spreads the load of admission.
const MAX_LOADING_BYTES: usize = 64 << 20;
/// The entries that are added to an ordered index before the other tasks of the thread may run.
const INDEX_BUILD_ENTRY_COUNT: usize = 256;
/// A worker gathers the changes of its views for this long, unless it completes the timestamp earlier.
const WRITE_DELAY: Duration = Duration::from_millis(1);

/// The copy of one collection.
struct CachedCollection {
    /// One store for each partition.
    stores: Vec<Arc<Partition>>,
    indexes: Arc<[OptionalIndex]>,
    /// The tasks that fill the stores. One ends when its stream fails or its store exceeds the limit.
    writers: JoinSet<()>,
}

impl CachedCollection {
    fn is_hydrated(&self) -> bool {
        self.stores.iter().all(|store| store.is_hydrated())
    }

    /// Adopts the indexes of `collection` in `catalog`. Those that it already has stay needed.
    fn update_indexes(&mut self, catalog: &Catalog, collection: CollectionId) {
        let needed = self.list_needed_indexes();
        let build_index = |columns: Vec<usize>| OptionalIndex { is_needed: needed.contains(&columns).into(), columns };
        self.indexes = catalog.list_index_columns(collection).map(Vec::from).map(build_index).collect();
    }

    fn list_needed_indexes(&self) -> Vec<Vec<usize>> {
        let needed = self.indexes.iter().filter(|index| index.is_needed.load(Ordering::Relaxed));
        needed.map(|index| index.columns.clone()).collect()
    }

    async fn build_indexes(&self) {
        for store in &self.stores {
            store.set_indexes(&self.list_needed_indexes());
            loop {
                let is_complete = store.build_indexes(INDEX_BUILD_ENTRY_COUNT);
                if is_complete {
                    break;
                }
                tokio::task::yield_now().await;
            }
        }
    }
}

/// Returns whether all replicas of `collection` are on the machine of `reader`. Between machines, every frontend would
/// receive every change, and a prefetch costs a read no round trip. `journal/decisions/serving-copies.md` has the measurements.
fn is_local(metadata: &Metadata, reader: NodeId, collection: CollectionId) -> bool {
    let own_host = metadata.get_node(reader).map(|node| node.get_host());
    let replicas = metadata.list_partitions(collection).flat_map(|partition| metadata.get_replicas(partition));
    let mut nodes = replicas.filter_map(|node| metadata.get_node(*node));
    nodes.all(|node| node.has_loopback_address() || Some(node.get_host()) == own_host)
}

struct Controller {
    cluster: ClusterView,
    config: CacheConfig,
    streams: StreamClient,
    shared_uppers: SharedUppers,
    selector: CopySelector,
    started_at: Instant,
    copies: BTreeMap<CollectionId, CachedCollection>,
    /// The collections that have lost their copy, each with the time by which its size has been measured again.
    excluded_until: BTreeMap<CollectionId, Instant>,
    /// The catalog whose indexes `copies` have.
    catalog: Arc<Catalog>,
    /// Whether readers have yet to see a change of `copies`.
    has_changed: bool,
}

pub(super) async fn run_controller(
    cluster: ClusterView,
    config: CacheConfig,
    mut demands: watch::Receiver<Arc<CopyDemands>>,
    entries: Weak<Entries>,
) {
    let max_message_bytes = HISTORY_LIMIT_FACTOR * config.get_partition_limit_bytes();
    let mut controller = Controller {
        streams: StreamClient::with_options(
            cluster.clone(),
            StreamOptions { write_delay: WRITE_DELAY, max_message_bytes, ..StreamOptions::default() },
        ),
        shared_uppers: SharedUppers::default(),
        selector: CopySelector::default(),
        started_at: Instant::now(),
        copies: BTreeMap::new(),
        excluded_until: BTreeMap::new(),
        catalog: Arc::default(),
        has_changed: false,
        cluster,
        config,
    };
    while demands.changed().await.is_ok() {
        let latest_demands = CopyDemands::clone(&demands.borrow_and_update());
        controller.run_round(latest_demands);
        let Some(entries) = entries.upgrade() else { return };
        if controller.has_changed {
            controller.has_changed = false;
            entries.store(Arc::new(controller.build_entries()));
        }
        for copy in controller.copies.values() {
            copy.build_indexes().await;
        }
    }
}

impl Controller {
    fn run_round(&mut self, mut demands: CopyDemands) {
        let (metadata, now) = (self.cluster.get_metadata(), Instant::now());
        if !Arc::ptr_eq(&self.catalog, &metadata.catalog) {
            (self.catalog, self.has_changed) = (metadata.catalog.clone(), true);
            self.copies.iter_mut().for_each(|(collection, copy)| copy.update_indexes(&self.catalog, *collection));
        }
        self.drop_copies(|_, copy| copy.writers.try_join_next().is_some(), now);
        self.remove_ineligible_demands(&mut demands, &metadata, now);
        let limits = CopyLimits {
            live_bytes: self.config.cache_bytes,
            change_bytes_per_second: self.config.cache_change_bytes_per_second,
        };
        let (has_copy, now_ms) = (|id| self.copies.contains_key(&id), (now - self.started_at).as_millis() as u64);
        let selected = self.selector.select_copies(&demands, has_copy, limits, now_ms);
        let selected_set: BTreeSet<_> = selected.iter().collect();
        self.drop_copies(|collection, _| !selected_set.contains(collection), now);
        self.start_copies(&selected, &demands);

        let partition_count: usize = self.copies.values().map(|copy| copy.stores.len()).sum();
        let change_bytes: usize = self.copies.keys().map(|id| demands[id].change_bytes_per_second).sum();
        metrics::gauge!("tidemark_cache_partitions").set(partition_count as f64);
        metrics::gauge!("tidemark_cache_change_bytes_per_second").set(change_bytes as f64);
    }

    fn drop_copies(&mut self, is_dropped: impl FnMut(&CollectionId, &mut CachedCollection) -> bool, now: Instant) {
        for (collection, _) in self.copies.extract_if(.., is_dropped) {
            self.excluded_until.insert(collection, now + 2 * LookupMonitor::SIZE_INTERVAL);
            self.has_changed = true;
        }
    }

    /// Replaces the sizes in `demands` with those of the loaded copies, and removes what the cache must not hold.
    fn remove_ineligible_demands(&mut self, demands: &mut CopyDemands, metadata: &Metadata, now: Instant) {
        self.excluded_until.retain(|_, until| now < *until);
        demands.retain(|collection, demand| {
            if let Some(copy) = self.copies.get(collection).filter(|copy| copy.is_hydrated()) {
                demand.live_bytes = copy.stores.iter().map(|store| store.get_stats().live_bytes).sum();
            }
            let Some(item) = metadata.catalog.get_item(*collection) else { return false };
            demand.live_bytes / item.get_partition_count() as usize <= self.config.get_partition_limit_bytes()
                && !self.excluded_until.contains_key(collection)
                && is_local(metadata, self.cluster.node_id, *collection)
        });
    }

    /// Starts the first of the `selected` copies that are missing.
    fn start_copies(&mut self, selected: &[CollectionId], demands: &CopyDemands) {
        let loading = self.copies.iter().filter(|(_, copy)| !copy.is_hydrated());
        let mut loading_bytes: usize = loading.map(|(collection, _)| demands[collection].live_bytes).sum();
        for collection in selected {
            if loading_bytes < MAX_LOADING_BYTES && !self.copies.contains_key(collection) {
                loading_bytes += demands[collection].live_bytes;
                self.start_copy(*collection);
            }
        }
    }

    fn start_copy(&mut self, collection: CollectionId) {
        let Some(item) = self.catalog.get_item(collection) else { return };
        let as_of = self.cluster.get_published_timestamp().max(item.created_at);
        let limit_bytes = self.config.get_partition_limit_bytes();
        let mut copy = CachedCollection { stores: Vec::new(), indexes: Arc::default(), writers: JoinSet::new() };
        for index in 0..item.get_partition_count() {
            let source = StreamSource { partition: PartitionId::new(collection, index), mfp: None };
            let mut stream =
                self.streams.open_with_snapshot_limit(vec![source], StreamStart::Snapshot { as_of }, limit_bytes);
            let store = Arc::new(Partition::new(item.get_key_columns().to_vec(), as_of));
            store.set_collection(collection);
            stream.set_idle_reader(Arc::new(IdleCopy {
                store: store.clone(),
                shared_uppers: self.shared_uppers.clone(),
            }));
            let writer =
                CopyWriter::new(store.clone(), limit_bytes, self.cluster.published.clone(), self.cluster.pace.clone());
            copy.writers.spawn(writer.follow_stream(stream));
            copy.stores.push(store);
        }
        copy.update_indexes(&self.catalog, collection);
        self.copies.insert(collection, copy);
        self.has_changed = true;
    }

    fn build_entries(&self) -> HashMap<PartitionId, Entry> {
        let entries = self.copies.iter().flat_map(|(collection, copy)| {
            (0..).zip(&copy.stores).map(|(index, store)| {
                (PartitionId::new(*collection, index), Entry { store: store.clone(), indexes: copy.indexes.clone() })
            })
        });
        entries.collect()
    }
}
