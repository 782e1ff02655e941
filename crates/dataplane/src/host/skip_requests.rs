//! Reads of a lagging view at times beyond its upper, which a second dataflow computes by skipping the times in between.
//!
//! **Invariant:** a result answers only for the time at which its step has ended. Its store is never registered, so no other
//! read and no stream of changes can see the times that were skipped.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tidemark_catalog::Catalog;
use tidemark_protocol::replica::Refusal;
use tidemark_repr::memory::{MemoryClass, MemoryPool};
use tidemark_repr::work::charge_rows;
use tidemark_repr::{PartitionId, Timestamp, planted};
use tidemark_store::{Partition, Retention};
use tokio::sync::watch;

use super::Replica;

/// The results of one store that stay readable, for the further statements of their transactions.
const MAX_RESULT_COUNT: usize = 4;
const INDEX_BUILD_ENTRY_COUNT: usize = 1024;

/// The times beyond the upper of one partition that readers wait for, and the results for those that are computed.
#[derive(Default)]
pub struct SkipRequests {
    /// Ascending. It is `None` unless the view skips, so that the reads of other views register nothing.
    results: watch::Sender<Option<VecDeque<SkipResult>>>,
    /// Each waiting reader holds a reference.
    requests: Mutex<BTreeMap<Timestamp, Weak<()>>>,
}

/// A replica that has the contents of a view at one time.
#[derive(Clone)]
pub struct SkipResult {
    pub(crate) replica: Arc<Replica>,
    pub(crate) timestamp: Timestamp,
}

/// The output of a dataflow that skips times.
pub struct SkipStore {
    partition: PartitionId,
    store: Arc<Partition>,
    /// The results that may be in use, ascending.
    results: Vec<(Timestamp, Weak<Replica>)>,
}

impl SkipStore {
    /// Creates an empty store for `partition`, whose first step ends at `as_of`.
    pub fn new(partition: PartitionId, key_columns: Vec<usize>, as_of: Timestamp) -> Self {
        Self { partition, store: Arc::new(Partition::new(key_columns, as_of)), results: Vec::new() }
    }

    /// Returns the store to which a step appends.
    pub fn get_store(&self) -> &Arc<Partition> {
        &self.store
    }

    /// Ends a step at `timestamp`, builds the indexes of `catalog`, and frees the history that no result needs.
    pub fn complete_step(&mut self, timestamp: Timestamp, catalog: &Catalog) -> SkipResult {
        self.store.advance_upper(timestamp + 1);
        let replica = Arc::new(Replica::new(self.partition, self.store.clone()));
        replica.update_indexes(catalog);
        // A read scans the rows while its index is incomplete.
        while MemoryPool::get_current().get_free_bytes(MemoryClass::Growth) > 0
            && !self.store.build_indexes(INDEX_BUILD_ENTRY_COUNT)
        {
            charge_rows(INDEX_BUILD_ENTRY_COUNT);
        }
        self.results.retain(|(_, replica)| replica.strong_count() > 0);
        self.results.push((timestamp, Arc::downgrade(&replica)));
        let since = self.results[0].0;
        self.store.compact(&Retention { since, index_since: since, snapshots: Vec::new() });
        SkipResult { replica, timestamp }
    }
}

impl SkipRequests {
    /// Starts or ends the registration of requests. The end also drops the results.
    pub fn set_enabled(&self, is_enabled: bool) {
        if self.results.borrow().is_some() != is_enabled {
            self.results.send_replace(is_enabled.then(VecDeque::new));
        }
    }

    /// Lists the times that readers wait for and that have no result, ascending.
    pub fn list_requested_times(&self) -> Vec<Timestamp> {
        let computed = Vec::from_iter(self.results.borrow().iter().flatten().map(|result| result.timestamp));
        let mut requests = self.requests.lock();
        requests.retain(|_, readers| readers.strong_count() > 0);
        requests.keys().copied().filter(|timestamp| !computed.contains(timestamp)).collect()
    }

    /// Answers the readers that wait for the time of `result`.
    pub fn publish_result(&self, result: SkipResult) {
        let mut results = self.results.borrow().clone().unwrap_or_default();
        results.retain(|earlier| Arc::ptr_eq(&earlier.replica.store, &result.replica.store));
        if results.len() == MAX_RESULT_COUNT {
            results.pop_front();
        }
        results.push_back(result);
        self.results.send_replace(Some(results));
    }

    fn register_request(&self, timestamp: Timestamp) -> Arc<()> {
        let mut requests = self.requests.lock();
        let request = requests.get(&timestamp).and_then(Weak::upgrade).unwrap_or_default();
        requests.insert(timestamp, Arc::downgrade(&request));
        request
    }

    async fn wait_for_result(&self, times: RangeInclusive<Timestamp>) -> SkipResult {
        let (mut results, mut request) = (self.results.subscribe(), None);
        loop {
            if let Some(results) = &*results.borrow_and_update() {
                if let Some(result) = results.iter().find(|result| times.contains(&result.timestamp)) {
                    return result.clone();
                }
                let covers_time =
                    |result: &&SkipResult| (result.replica.store.get_since()..result.timestamp).contains(times.end());
                if planted::is_active("read-inside-skip")
                    && let Some(result) = results.iter().find(covers_time)
                {
                    return SkipResult { timestamp: *times.end(), ..result.clone() };
                }
                request.get_or_insert_with(|| self.register_request(*times.end()));
            }
            results.changed().await.expect("`self` has the sender");
        }
    }
}

impl Replica {
    /// Waits until the first of `times` is complete, or one of them has a [`SkipResult`]. The partition must have the same
    /// contents at all `times`. Returns the replica to read, and the latest time at which that may be read.
    pub async fn wait_until_readable(
        self: &Arc<Self>,
        times: RangeInclusive<Timestamp>,
    ) -> Result<SkipResult, Refusal> {
        let (first, timestamp) = (*times.start(), *times.end());
        tokio::select! {
            biased;
            result = self.wait_until_complete(first) => result.map(|()| SkipResult { replica: self.clone(), timestamp }),
            result = self.skip_requests.wait_for_result(times) => Ok(result),
        }
    }
}
