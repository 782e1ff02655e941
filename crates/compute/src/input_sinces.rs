//! The sinces and sizes of all collections, for the views that wait for a snapshot or consider one.
//!
//! A fetch lists every partition of the deployment, so the views of a worker share one.

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_client::IntrospectionClient;
use tidemark_repr::{CollectionId, PartitionId, Timestamp};
use tokio::sync::{Mutex, MutexGuard};
use tokio::time::Instant;

#[derive(Default)]
struct FetchedSinces {
    /// The least since among the replicas of each partition.
    sinces: BTreeMap<PartitionId, Timestamp>,
    live_bytes: BTreeMap<PartitionId, u64>,
    completed_at: Option<Instant>,
}

pub(crate) struct InputSinces {
    introspection: IntrospectionClient,
    latest: Mutex<FetchedSinces>,
}

impl InputSinces {
    pub fn new(introspection: IntrospectionClient) -> Self {
        Self { introspection, latest: Mutex::default() }
    }

    async fn fetch_statuses(&self, max_age: Duration) -> MutexGuard<'_, FetchedSinces> {
        let mut latest = self.latest.lock().await;
        if latest.completed_at.is_none_or(|time| time.elapsed() >= max_age) {
            let (mut sinces, mut live_bytes) = (BTreeMap::new(), BTreeMap::new());
            for status in self.introspection.fetch_statuses().await {
                let since = sinces.entry(status.partition).or_insert(Timestamp::MAX);
                *since = status.since.min(*since);
                let byte_count = live_bytes.entry(status.partition).or_default();
                *byte_count = u64::max(*byte_count, status.live_bytes as u64);
            }
            *latest = FetchedSinces { sinces, live_bytes, completed_at: Some(Instant::now()) };
        }
        latest
    }

    /// Returns the size of `partitions` at most `max_age` ago.
    pub async fn sum_live_bytes(&self, partitions: &[PartitionId], max_age: Duration) -> u64 {
        let latest = self.fetch_statuses(max_age).await;
        partitions.iter().filter_map(|id| latest.live_bytes.get(id)).sum()
    }

    /// Returns the collection of one of `partitions` whose replicas all start after `as_of`, with their least since. The
    /// sinces are fetched again if they are older than `max_age`.
    pub async fn find_newer_input(
        &self,
        partitions: &[PartitionId],
        as_of: Timestamp,
        max_age: Duration,
    ) -> Option<(CollectionId, Timestamp)> {
        let latest = self.fetch_statuses(max_age).await;
        let mut sinces = partitions.iter().filter_map(|id| Some((id.collection, *latest.sinces.get(id)?)));
        sinces.find(|(_, since)| *since > as_of)
    }
}
