//! Creates and drops the copies of a [`PartitionCache`](super::PartitionCache), as a [`CopySelector`] decides.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_catalog::Catalog;
use tidemark_catalog::copy_selection::{CopyDemands, CopyLimits, CopySelector};
use tidemark_catalog::metadata::Metadata;
use tidemark_client::{ClusterView, LookupMonitor, StreamClient, StreamOptions};
use tidemark_protocol::stream::{StreamSource, StreamStart};
use tidemark_repr::hash::HashMap;
use tidemark_repr::{CollectionId, NodeId, PartitionId};
use tidemark_runtime::task::JoinSet;
use tidemark_store::{CopyIndex, PartitionCopy};
use tokio::sync::{Notify, watch};
use tokio::time::Instant;

use super::idle::{IdleCopy, SharedUppers};
use super::writer::{CopyWriter, HISTORY_LIMIT_FACTOR};
use super::{CacheConfig, Entries, Entry};

/// No further copy starts while the snapshots that are loading have this size, which spreads the load of admission.
const MAX_LOADING_BYTES: usize = 64 << 20;
/// Each index of a copy holds all its rows. Reads that need a further one go to the workers.
const MAX_INDEX_COUNT: usize = 4;
/// The rows of one index take at most about this multiple of their memory on a worker.
const MAX_SIZE_RATIO: f64 = 3.0;
/// A worker gathers the changes of its views for this long, unless it completes the timestamp earlier.
const WRITE_DELAY: Duration = Duration::from_millis(1);

/// The copy of one collection.
struct CachedCollection {
    /// The generation of its partitions. The copy of a table ends with it.
    generation: u32,
    /// One store for each partition.
    stores: Vec<Arc<PartitionCopy>>,
    /// The [`Entry::has_advanced`] of each of `stores`.
    notifications: Vec<Arc<Notify>>,
    /// See [`Entry::missing_index`].
    missing_index: Arc<Mutex<Option<CopyIndex>>>,
    /// The tasks that fill the stores. One ends when its stream fails or its store exceeds the limit.
    writers: JoinSet<()>,
}

impl CachedCollection {
    fn is_hydrated(&self) -> bool {
        self.stores.iter().all(|store| store.is_hydrated())
    }
}

/// What the copies of one collection have shown. It outlives a copy, so that one that did not fit is not built again.
#[derive(Default)]
struct CopyLayout {
    indexes: Vec<CopyIndex>,
    /// The memory of the last copy, relative to that of the collection on its workers.
    size_ratio: f64,
}

impl CopyLayout {
    /// Adds `missing_index`, and keeps the indexes for whose columns `is_indexed` holds. Returns whether any has changed.
    fn update_indexes(&mut self, missing_index: Option<CopyIndex>, is_indexed: impl Fn(&[usize]) -> bool) -> bool {
        let old_indexes = self.indexes.clone();
        self.indexes.retain(|index| is_indexed(&index.columns));
        if let Some(missing) = missing_index.filter(|index| !index.columns.is_empty() && is_indexed(&index.columns)) {
            match self.indexes.iter_mut().find(|index| index.columns == missing.columns) {
                Some(index) => index.is_ordered |= missing.is_ordered,
                None => self.indexes.push(missing),
            }
        }
        self.indexes.truncate(MAX_INDEX_COUNT);
        self.indexes != old_indexes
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
    has_shared_advance: Arc<Notify>,
    selector: CopySelector,
    started_at: Instant,
    copies: BTreeMap<CollectionId, CachedCollection>,
    /// The copies with other indexes, each of which answers until its successor in `copies` has loaded.
    outdated_copies: BTreeMap<CollectionId, CachedCollection>,
    layouts: BTreeMap<CollectionId, CopyLayout>,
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
    has_shared_advance: Arc<Notify>,
) {
    let max_message_bytes = HISTORY_LIMIT_FACTOR * config.get_partition_limit_bytes();
    let mut controller = Controller {
        streams: StreamClient::with_options(
            cluster.clone(),
            StreamOptions { write_delay: WRITE_DELAY, max_message_bytes },
        ),
        shared_uppers: SharedUppers::default(),
        has_shared_advance,
        selector: CopySelector::default(),
        started_at: Instant::now(),
        copies: BTreeMap::new(),
        outdated_copies: BTreeMap::new(),
        layouts: BTreeMap::new(),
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
    }
}

impl Controller {
    fn run_round(&mut self, mut demands: CopyDemands) {
        let (metadata, now) = (self.cluster.get_metadata(), Instant::now());
        let has_new_catalog = !Arc::ptr_eq(&self.catalog, &metadata.catalog);
        self.catalog = metadata.catalog.clone();
        self.drop_copies(|_, copy| copy.writers.try_join_next().is_some(), now);
        self.copies.retain(|id, copy| metadata.catalog.is_written_generation(*id, copy.generation));
        self.remove_ineligible_demands(&mut demands, &metadata, now);
        let limits = CopyLimits {
            live_bytes: self.config.cache_bytes,
            change_bytes_per_second: self.config.cache_change_bytes_per_second,
        };
        let (has_copy, now_ms) = (|id| self.copies.contains_key(&id), (now - self.started_at).as_millis() as u64);
        let selected = self.selector.select_copies(&demands, has_copy, limits, now_ms);
        let selected_set: BTreeSet<_> = selected.iter().collect();
        self.drop_copies(|collection, _| !selected_set.contains(collection), now);
        self.replace_copies(&demands, has_new_catalog);
        self.start_copies(&selected, &demands);
        let is_replaced = |collection: &CollectionId, _: &mut _| {
            !selected_set.contains(collection) || self.copies.get(collection).is_none_or(CachedCollection::is_hydrated)
        };
        self.has_changed |= self.outdated_copies.extract_if(.., is_replaced).count() > 0;

        let partition_count: usize = self.copies.values().map(|copy| copy.stores.len()).sum();
        let change_bytes: usize = self.copies.keys().map(|id| demands[id].change_bytes_per_second).sum();
        metrics::gauge!("tidemark_cache_partitions").set(partition_count as f64);
        metrics::gauge!("tidemark_cache_change_bytes_per_second").set(change_bytes as f64);
    }

    /// Applies [`CopyLayout::update_indexes`] for the indexes that `collection` has in the catalog.
    fn update_indexes(&mut self, collection: CollectionId, missing_index: Option<CopyIndex>) -> bool {
        let is_indexed =
            |columns: &[usize]| self.catalog.list_index_columns(collection).any(|index| index.starts_with(columns));
        self.layouts.entry(collection).or_default().update_indexes(missing_index, is_indexed)
    }

    /// Starts a successor of each copy that has lacked an index, or that has one which the catalog has lost.
    fn replace_copies(&mut self, demands: &CopyDemands, has_new_catalog: bool) {
        let mut loading_bytes = self.count_loading_bytes(demands);
        for collection in Vec::from_iter(self.copies.keys().copied()) {
            let copy = &self.copies[&collection];
            // A further index can double the copy.
            let has_room =
                2 * demands[&collection].live_bytes / copy.stores.len() <= self.config.get_partition_limit_bytes();
            let missing_index =
                copy.missing_index.lock().take().filter(|_| has_room && loading_bytes < MAX_LOADING_BYTES);
            if (has_new_catalog || missing_index.is_some())
                && self.update_indexes(collection, missing_index)
                && let Some(copy) = self.copies.remove(&collection)
            {
                loading_bytes += demands[&collection].live_bytes;
                self.outdated_copies.entry(collection).or_insert(copy);
                self.start_copy(collection, &demands[&collection].columns);
            }
        }
    }

    fn count_loading_bytes(&self, demands: &CopyDemands) -> usize {
        let loading = self.copies.iter().filter(|(_, copy)| !copy.is_hydrated());
        loading.map(|(collection, _)| demands[collection].live_bytes).sum()
    }

    fn drop_copies(&mut self, is_dropped: impl FnMut(&CollectionId, &mut CachedCollection) -> bool, now: Instant) {
        for (collection, _) in self.copies.extract_if(.., is_dropped) {
            self.excluded_until.insert(collection, now + 2 * LookupMonitor::SIZE_INTERVAL);
            self.has_changed = true;
        }
    }

    /// Replaces the sizes in `demands` with those of the loaded copies, and removes what the cache must not hold.
    fn remove_ineligible_demands(&mut self, demands: &mut CopyDemands, metadata: &Metadata, now: Instant) {
        self.layouts.retain(|collection, _| demands.contains_key(collection));
        self.excluded_until.retain(|_, until| now < *until);
        demands.retain(|collection, demand| {
            if let Some(copy) = self.copies.get(collection).filter(|copy| copy.is_hydrated()) {
                let live_bytes: usize = copy.stores.iter().map(|store| store.get_stats().live_bytes).sum();
                let layout = self.layouts.entry(*collection).or_default();
                // The workers' size can be seconds old.
                let max_ratio = MAX_SIZE_RATIO * layout.indexes.len() as f64;
                layout.size_ratio = (live_bytes as f64 / demand.live_bytes as f64).min(max_ratio);
                demand.live_bytes = live_bytes;
            } else if let Some(layout) = self.layouts.get(collection) {
                demand.live_bytes =
                    (demand.live_bytes as f64 * layout.size_ratio.max(layout.indexes.len().max(1) as f64)) as usize;
            }
            let Some(item) = metadata.catalog.get_item(*collection) else { return false };
            demand.live_bytes / item.get_partition_count() as usize <= self.config.get_partition_limit_bytes()
                && !self.excluded_until.contains_key(collection)
                && is_local(metadata, self.cluster.node_id, *collection)
        });
    }

    /// Starts the first of the `selected` copies that are missing.
    fn start_copies(&mut self, selected: &[CollectionId], demands: &CopyDemands) {
        let mut loading_bytes = self.count_loading_bytes(demands);
        for collection in selected {
            if loading_bytes < MAX_LOADING_BYTES && !self.copies.contains_key(collection) {
                loading_bytes += demands[collection].live_bytes;
                self.start_copy(*collection, &demands[collection].columns);
            }
        }
    }

    /// Starts a copy with the indexes of the previous one, or else with one on `columns`.
    fn start_copy(&mut self, collection: CollectionId, columns: &[usize]) {
        self.update_indexes(collection, None);
        if self.layouts[&collection].indexes.is_empty()
            && !self.update_indexes(collection, Some(CopyIndex { columns: columns.into(), is_ordered: false }))
        {
            return;
        }
        let indexes = &self.layouts[&collection].indexes;
        let Some(item) = self.catalog.get_item(collection) else { return };
        let as_of = self
            .cluster
            .get_published_timestamp()
            .max(item.created_at)
            .max(self.catalog.get_last_move_timestamp(collection));
        let limit_bytes = self.config.get_partition_limit_bytes();
        let mut copy = CachedCollection {
            generation: item.get_partition(0).generation,
            stores: Vec::new(),
            notifications: Vec::new(),
            missing_index: Arc::default(),
            writers: JoinSet::new(),
        };
        for index in 0..item.get_partition_count() {
            let source = StreamSource { partition: item.get_partition(index), mfp: None };
            let mut stream =
                self.streams.open_with_snapshot_limit(vec![source], StreamStart::Snapshot { as_of }, limit_bytes);
            let store = Arc::new(PartitionCopy::new(collection, indexes, as_of));
            stream.set_idle_reader(Arc::new(IdleCopy {
                store: store.clone(),
                shared_uppers: self.shared_uppers.clone(),
                has_shared_advance: self.has_shared_advance.clone(),
            }));
            let writer =
                CopyWriter::new(store.clone(), limit_bytes, self.cluster.published.clone(), self.cluster.pace.clone());
            copy.notifications.push(writer.has_advanced.clone());
            copy.writers.spawn(writer.follow_stream(stream));
            copy.stores.push(store);
        }
        self.copies.insert(collection, copy);
        self.has_changed = true;
    }

    fn build_entries(&self) -> HashMap<PartitionId, Entry> {
        let entries = self.copies.iter().flat_map(|(collection, copy)| {
            let copy = self.outdated_copies.get(collection).unwrap_or(copy);
            (0..).zip(&copy.stores).map(|(index, store)| {
                (
                    PartitionId { generation: copy.generation, ..PartitionId::new(*collection, index) },
                    Entry {
                        store: store.clone(),
                        has_advanced: copy.notifications[index as usize].clone(),
                        missing_index: copy.missing_index.clone(),
                    },
                )
            })
        });
        entries.collect()
    }
}
