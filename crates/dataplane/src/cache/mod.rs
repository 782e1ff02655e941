//! A frontend's own copies, with the whole range of keys, of the collections that it often looks up.
//!
//! # Invariant
//!
//! A copy is a [`tidemark_store::PartitionCopy`] that an update stream fills, so it checks `since <= t < upper` like any
//! replica and gives the same answer or none. A lookup that it cannot answer within [`MAX_ADVANCE_WAIT`] goes to a worker.
//! Nothing else waits for a copy and it takes no hold, so it affects cost only.

mod controller;
mod idle;
mod reader;
mod writer;

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use arc_swap::ArcSwap;
use smallvec::SmallVec;
use tidemark_client::{ClusterView, LookupMonitor};
use tidemark_protocol::peek::Peek;
use tidemark_repr::hash::HashMap;
use tidemark_repr::memory::MemoryPart;
use tidemark_repr::{PartitionId, RowBatch, Timestamp};
use tokio::sync::Notify;

use self::reader::Entry;

/// A worker sends a timestamp to the copies before it can be published. So the changes that a copy lacks are normally in
/// its connection, and applying them is faster than a round trip.
const MAX_ADVANCE_WAIT: Duration = Duration::from_millis(3);
/// A copy that is further behind follows a lagging replica, so no read waits for it.
const MAX_AWAITED_LAG_MS: Timestamp = 100;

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

type Entries = ArcSwap<HashMap<PartitionId, Entry>>;

impl Entry {
    /// Returns whether the copy has passed `timestamp`, or is expected to do so at once.
    fn is_near(&self, timestamp: Timestamp) -> bool {
        let upper = self.store.get_upper();
        upper > timestamp || (timestamp - upper < MAX_AWAITED_LAG_MS && self.store.is_hydrated())
    }
}

/// Answers lookups, short ranges and small top-k reads from local copies.
#[derive(Clone)]
pub struct PartitionCache {
    entries: Arc<Entries>,
    /// Notified when the upper that idle copies share has advanced.
    has_shared_advance: Arc<Notify>,
    hit_count: metrics::Counter,
    miss_count: metrics::Counter,
}

impl PartitionCache {
    /// Creates an empty cache. The current runtime maintains it for the demands of `lookups`, until the last clone is dropped.
    pub fn start(cluster: impl Into<ClusterView>, lookups: &LookupMonitor, mut config: CacheConfig) -> Self {
        config.cache_bytes = MemoryPart::Copies.bound_bytes(config.cache_bytes);
        let (entries, has_shared_advance) = (Arc::<Entries>::default(), Arc::<Notify>::default());
        if config.cache_bytes > 0 {
            tidemark_runtime::spawn(controller::run_controller(
                cluster.into(),
                config,
                lookups.watch_demands(),
                Arc::downgrade(&entries),
                has_shared_advance.clone(),
            ));
        }
        Self {
            entries,
            has_shared_advance,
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

    /// Returns a test for whether a partition has a copy that has passed `timestamp`, or is about to.
    pub fn build_readable_test(&self, timestamp: Timestamp) -> impl Fn(PartitionId) -> bool + use<> {
        let entries = self.entries.load();
        move |partition| entries.get(&partition).is_some_and(|entry| entry.is_near(timestamp))
    }

    fn read_copies(&self, timestamp: Timestamp, peeks: &[Peek]) -> Vec<Option<RowBatch>> {
        let entries = self.entries.load();
        let mut peek_entries = SmallVec::<[_; 32]>::new();
        peeks.iter().for_each(|peek| peek_entries.push(entries.get(&peek.partition)));
        reader::answer_peeks(timestamp, peeks, &peek_entries)
    }

    /// Waits until the copies of the `peeks` without one of `answers` have passed `timestamp`, and then reads them.
    /// It returns at once if one of those peeks needs a worker anyway.
    async fn wait_for_missing_answers(&self, timestamp: Timestamp, peeks: &[Peek], answers: &mut [Option<RowBatch>]) {
        let entries = self.entries.load_full();
        let missing = peeks.iter().zip(answers).filter(|(_, answer)| answer.is_none());
        let find_entry = |peek: &Peek| entries.get(&peek.partition).filter(|entry| entry.is_near(timestamp));
        let missing = missing
            .map(|(peek, answer)| Some((find_entry(peek).filter(|_| reader::is_cacheable(peek))?, peek, answer)));
        for (entry, peek, answer) in missing.collect::<Option<Vec<_>>>().unwrap_or_default() {
            loop {
                let advances = (pin!(entry.has_advanced.notified()), pin!(self.has_shared_advance.notified()));
                if entry.store.get_upper() > timestamp {
                    break;
                }
                futures::future::select(advances.0, advances.1).await;
            }
            *answer = entry.answer_peek(timestamp, peek);
        }
    }

    /// Returns the answer of each of `peeks` that a copy can give at `timestamp` within [`MAX_ADVANCE_WAIT`].
    pub async fn answer_peeks(&self, timestamp: Timestamp, peeks: &[Peek]) -> Vec<Option<RowBatch>> {
        let mut answers = self.read_copies(timestamp, peeks);
        if answers.iter().any(Option::is_none) {
            let wait = self.wait_for_missing_answers(timestamp, peeks, &mut answers);
            Box::pin(tokio::time::timeout(MAX_ADVANCE_WAIT, wait)).await.ok();
        }
        let hit_count = answers.iter().flatten().count();
        self.hit_count.increment(hit_count as u64);
        if hit_count < peeks.len() {
            self.miss_count.increment((peeks.len() - hit_count) as u64);
        }
        answers
    }
}
