//! The sinces of all collections, for the views that wait for their snapshots.
//!
//! A fetch lists every partition of the deployment, so the views of a worker share one.

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_client::IntrospectionClient;
use tidemark_repr::{CollectionId, PartitionId, Timestamp};
use tokio::sync::Mutex;
use tokio::time::Instant;

#[derive(Default)]
struct FetchedSinces {
    /// The least since among the replicas of each partition.
    sinces: BTreeMap<PartitionId, Timestamp>,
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

    /// Returns the collection of one of `partitions` whose replicas all start after `as_of`, with their least since. The
    /// sinces are fetched again if they are older than `max_age`.
    pub async fn find_newer_input(
        &self,
        partitions: &[PartitionId],
        as_of: Timestamp,
        max_age: Duration,
    ) -> Option<(CollectionId, Timestamp)> {
        let mut latest = self.latest.lock().await;
        if latest.completed_at.is_none_or(|time| time.elapsed() >= max_age) {
            let mut sinces = BTreeMap::new();
            for status in self.introspection.fetch_statuses().await {
                let since = sinces.entry(status.partition).or_insert(Timestamp::MAX);
                *since = status.since.min(*since);
            }
            *latest = FetchedSinces { sinces, completed_at: Some(Instant::now()) };
        }
        let mut sinces = partitions.iter().filter_map(|id| Some((id.collection, *latest.sinces.get(id)?)));
        sinces.find(|(_, since)| *since > as_of)
    }
}
