//! A reader's own copies of the partitions in which it looks up keys most often.
//!
//! # Invariant
//!
//! A copy is a [`Partition`] that an update stream fills, so it checks `since <= t < upper` like any
//! replica and gives the same answer or none. A lookup that it cannot answer at once goes to a worker.
//! Nothing waits for a copy and it takes no hold, so it affects cost only.

mod controller;
mod policy;
mod writer;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};

use arc_swap::ArcSwap;
use tidemark_client::ClusterView;
use tidemark_expr::ScalarExpr;
use tidemark_protocol::peek::{Peek, PeekPlan, Reduction};
use tidemark_repr::hash::HashMap;
use tidemark_repr::{PartitionId, RowBatch, Timestamp};
use tidemark_store::{Partition, Selection};

use crate::peek::read_bounded;

/// A peek with more keys, or a higher limit, goes to a worker, so that it does not occupy the caller's thread.
const MAX_ROW_COUNT: usize = 128;
/// The same for the index entries of a range. A top-k rejects most rows at a glance, and may read more.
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
        Self { cache_bytes: 512 << 20, cache_change_bytes_per_second: 128 << 20 }
    }
}

/// What readers ask of one partition.
#[derive(Default)]
struct Usage {
    /// The lookups since the controller's last round.
    lookup_count: AtomicU32,
    /// Whether a range of the primary key was read, which needs an ordered index.
    has_key_range: AtomicBool,
}

/// One partition of the catalog.
struct Entry {
    key_columns: Arc<[usize]>,
    usage: Arc<Usage>,
    store: Option<Arc<Partition>>,
}

type Entries = ArcSwap<HashMap<PartitionId, Entry>>;

/// Answers lookups by primary key, short ranges of it and small top-k reads from local copies. It chooses the
/// copies from the lookups that it sees.
#[derive(Clone)]
pub struct PartitionCache {
    entries: Arc<Entries>,
    hit_count: metrics::Counter,
    miss_count: metrics::Counter,
}

impl PartitionCache {
    /// Creates an empty cache. The current runtime maintains it until the last clone is dropped.
    pub fn start(cluster: impl Into<ClusterView>, config: CacheConfig) -> Self {
        let entries = Arc::<Entries>::default();
        if config.cache_bytes > 0 {
            tidemark_runtime::spawn(controller::run_controller(cluster.into(), config, Arc::downgrade(&entries)));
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
        let store = entries.get(&partition)?.store.as_ref()?;
        store.is_hydrated().then(|| store.get_upper())
    }

    /// Returns a test for whether a partition has a copy that has passed `timestamp`.
    pub fn build_readable_test(&self, timestamp: Timestamp) -> impl Fn(PartitionId) -> bool + use<> {
        let entries = self.entries.load();
        move |partition| {
            entries
                .get(&partition)
                .and_then(|entry| entry.store.as_ref())
                .is_some_and(|store| store.get_upper() > timestamp)
        }
    }

    /// Returns the answer of each of `peeks` that a copy can give at `timestamp` without waiting.
    pub fn answer_peeks(&self, timestamp: Timestamp, peeks: &[Peek]) -> Vec<Option<RowBatch>> {
        let entries = self.entries.load();
        let answer_peek = |peek: &Peek| entries.get(&peek.partition)?.answer_peek(timestamp, peek);
        let answers: Vec<_> = peeks.iter().map(answer_peek).collect();
        let hit_count = answers.iter().flatten().count();
        self.hit_count.increment(hit_count as u64);
        if hit_count < peeks.len() {
            self.miss_count.increment((peeks.len() - hit_count) as u64);
        }
        answers
    }
}

impl Entry {
    fn answer_peek(&self, timestamp: Timestamp, peek: &Peek) -> Option<RowBatch> {
        match (&peek.selection, peek.plan.as_deref()) {
            (Selection::Keys { columns, keys }, _) if keys.len() <= MAX_ROW_COUNT && **columns == *self.key_columns => {
                self.usage.lookup_count.fetch_add(1, Ordering::Relaxed);
                read_bounded(self.store.as_ref()?, timestamp, peek, MAX_ROW_COUNT)
            }
            (Selection::Range(range), Some(PeekPlan { reduction: Reduction::Limit(..=MAX_ROW_COUNT), .. }))
                if self.key_columns.starts_with(&range.columns) =>
            {
                self.usage.has_key_range.store(true, Ordering::Relaxed);
                read_bounded(self.store.as_ref()?, timestamp, peek, MAX_RANGE_ENTRY_COUNT)
            }
            (Selection::All, Some(PeekPlan { reduction: Reduction::TopK { limit: ..=MAX_ROW_COUNT, .. }, mfp }))
                if mfp
                    .list_scalars()
                    .all(|scalar| matches!(scalar, ScalarExpr::Column(_) | ScalarExpr::Literal(..))) =>
            {
                read_bounded(self.store.as_ref()?, timestamp, peek, MAX_TOP_K_ENTRY_COUNT)
            }
            _ => None,
        }
    }
}
