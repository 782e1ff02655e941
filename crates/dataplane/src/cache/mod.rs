//! A frontend's own copies, with the whole range of keys, of the collections that it often looks up.
//!
//! # Invariant
//!
//! A copy is a [`Partition`] that an update stream fills, so it checks `since <= t < upper` like any
//! replica and gives the same answer or none. A lookup that it cannot answer at once goes to a worker.
//! Nothing waits for a copy and it takes no hold, so it affects cost only.

mod controller;
mod idle;
mod writer;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use arc_swap::ArcSwap;
use smallvec::SmallVec;
use tidemark_client::{ClusterView, LookupMonitor};
use tidemark_expr::ScalarExpr;
use tidemark_protocol::peek::{Peek, PeekPlan, Reduction};
use tidemark_repr::hash::HashMap;
use tidemark_repr::memory::MemoryPart;
use tidemark_repr::{PartitionId, RowBatch, Timestamp};
use tidemark_store::{Partition, Selection, prefetch_lookups};

use crate::peek::read_bounded;

/// A peek with more keys, or a higher limit, goes to a worker, so that it does not occupy the caller's thread.
const MAX_ROW_COUNT: usize = 128;
/// The same for the index entries of a range or a list. A top-k rejects most rows at a glance, and may read more.
const MAX_RANGE_ENTRY_COUNT: usize = 1024;
const MAX_TOP_K_ENTRY_COUNT: usize = 8192;

/// The limits of a [`PartitionCache`].
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct CacheConfig {
    /// Bytes of rows that a frontend keeps of the tables and views that it often reads by key. One
    /// partition may use an eighth. 0 disables the cache.
    #[arg(long, default_value_t = Self::default().cache_bytes)]
    pub cache_bytes: usize,
    /// Bytes of changes per second that a frontend receives to keep its cache current.
    #[arg(long, default_value_t = Self::default().cache_change_bytes_per_second)]
    pub cache_change_bytes_per_second: usize,
}

impl Default for CacheConfig {
    fn default() -> Self {
        Self { cache_bytes: 1 << 30, cache_change_bytes_per_second: 128 << 20 }
    }
}

impl CacheConfig {
    /// Returns the size above which a partition is not cached. It bounds the snapshot that is held while a copy loads.
    fn get_partition_limit_bytes(&self) -> usize {
        self.cache_bytes / 8
    }
}

/// An ordered index that the copies of a collection get once a read has needed it.
struct OptionalIndex {
    columns: Vec<usize>,
    is_needed: AtomicBool,
}

/// The copy of one partition.
struct Entry {
    store: Arc<Partition>,
    indexes: Arc<[OptionalIndex]>,
}

type Entries = ArcSwap<HashMap<PartitionId, Entry>>;

/// Answers lookups, short ranges and small top-k reads from local copies.
#[derive(Clone)]
pub struct PartitionCache {
    entries: Arc<Entries>,
    hit_count: metrics::Counter,
    miss_count: metrics::Counter,
}

impl PartitionCache {
    /// Creates an empty cache. The current runtime maintains it for the demands of `lookups`, until the last clone is dropped.
    pub fn start(cluster: impl Into<ClusterView>, lookups: &LookupMonitor, mut config: CacheConfig) -> Self {
        config.cache_bytes = MemoryPart::Copies.bound_bytes(config.cache_bytes);
        let entries = Arc::<Entries>::default();
        if config.cache_bytes > 0 {
            tidemark_runtime::spawn(controller::run_controller(
                cluster.into(),
                config,
                lookups.watch_demands(),
                Arc::downgrade(&entries),
            ));
        }
        Self {
            entries,
            hit_count: metrics::counter!("tidemark_cache_lookups_total", "outcome" => "hit"),
            miss_count: metrics::counter!("tidemark_cache_lookups_total", "outcome" => "miss"),
        }
    }

    /// Returns the upper of the copy of `partition`, if there is one that has loaded its snapshot.
    pub fn get_upper(&self, partition: PartitionId) -> Option<Timestamp> {
        let entries = self.entries.load();
        let store = &entries.get(&partition)?.store;
        store.is_hydrated().then(|| store.get_upper())
    }

    /// Returns a test for whether a partition has a copy that has passed `timestamp`.
    pub fn build_readable_test(&self, timestamp: Timestamp) -> impl Fn(PartitionId) -> bool + use<> {
        let entries = self.entries.load();
        move |partition| entries.get(&partition).is_some_and(|entry| entry.store.get_upper() > timestamp)
    }

    /// Returns the answer of each of `peeks` that a copy can give at `timestamp` without waiting.
    pub fn answer_peeks(&self, timestamp: Timestamp, peeks: &[Peek]) -> Vec<Option<RowBatch>> {
        let entries = self.entries.load();
        let requests: SmallVec<[_; 32]> =
            peeks.iter().map(|peek| Some((entries.get(&peek.partition)?, peek))).collect();
        if requests.len() > 1 {
            prefetch_lookups(requests.iter().flatten().map(|(entry, peek)| (&*entry.store, &peek.selection)));
        }
        let answer_request =
            |request: &Option<(&Entry, _)>| request.and_then(|(entry, peek)| entry.answer_peek(timestamp, peek));
        let answers: Vec<_> = requests.iter().map(answer_request).collect();
        let hit_count = answers.iter().flatten().count();
        self.hit_count.increment(hit_count as u64);
        if hit_count < peeks.len() {
            self.miss_count.increment((peeks.len() - hit_count) as u64);
        }
        answers
    }
}

impl Entry {
    /// Returns whether an ordered index starts with `columns`, and has the controller build it.
    fn request_index(&self, columns: &[usize]) -> bool {
        let index = self.indexes.iter().find(|index| index.columns.starts_with(columns));
        // A load leaves the cache line shared between the session threads.
        if let Some(index) = index.filter(|index| !index.is_needed.load(Ordering::Relaxed)) {
            index.is_needed.store(true, Ordering::Relaxed);
        }
        index.is_some()
    }

    fn read_ordered_index(&self, timestamp: Timestamp, peek: &Peek) -> Option<RowBatch> {
        let has_index = self.request_index(peek.selection.get_columns());
        has_index.then(|| read_bounded(&self.store, timestamp, peek, MAX_RANGE_ENTRY_COUNT))?
    }

    fn answer_peek(&self, timestamp: Timestamp, peek: &Peek) -> Option<RowBatch> {
        match (&peek.selection, peek.plan.as_deref()) {
            (Selection::Keys { keys, .. }, _) if keys.len() > MAX_ROW_COUNT => None,
            (Selection::Keys { columns, .. }, _) if columns.iter().eq(self.store.get_key_columns()) => {
                read_bounded(&self.store, timestamp, peek, MAX_ROW_COUNT)
            }
            (Selection::Keys { .. }, _)
            | (Selection::Range(_), Some(PeekPlan { reduction: Reduction::Limit(..=MAX_ROW_COUNT), .. })) => {
                self.read_ordered_index(timestamp, peek)
            }
            (_, Some(PeekPlan { reduction: Reduction::TopK { limit: ..=MAX_ROW_COUNT, .. }, .. }))
                if peek.is_ordered() =>
            {
                self.read_ordered_index(timestamp, peek)
            }
            (Selection::All, Some(PeekPlan { reduction: Reduction::TopK { limit: ..=MAX_ROW_COUNT, .. }, mfp }))
                if mfp
                    .list_scalars()
                    .all(|scalar| matches!(scalar, ScalarExpr::Column(_) | ScalarExpr::Literal(..))) =>
            {
                read_bounded(&self.store, timestamp, peek, MAX_TOP_K_ENTRY_COUNT)
            }
            _ => None,
        }
    }
}
