//! Read timestamps and holds for a frontend.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use tidemark_catalog::Catalog;
use tidemark_catalog::metadata::Metadata;
use tidemark_protocol::control::Report;
use tidemark_repr::{CollectionId, Timestamp, planted};
use tidemark_runtime::Network;
use tidemark_runtime::timing::MAINTENANCE_INTERVAL;
use tidemark_timeline::{
    HistoricalHold, JoinedInputsHold, LocalHolds, OracleSamples, OracleValue, SnapshotHold, SubscriptionHold,
};
use tokio::time::Instant;

use super::{ControlClient, OracleClient};

/// The number of metadata versions kept for reads that trail the latest one.
const MAX_METADATA_VERSIONS: usize = 32;

/// A time at which a transaction may read, with the catalog of that time.
#[derive(Clone)]
pub struct ReadSnapshot {
    /// A published timestamp.
    pub timestamp: Timestamp,
    /// The catalog as of `timestamp`.
    pub catalog: Arc<Catalog>,
    /// Keeps `timestamp` readable.
    pub hold: SnapshotHold,
}

#[derive(Default)]
struct ReadState {
    holds: LocalHolds,
    samples: OracleSamples,
    /// Recent metadata, ascending. Versions may be missing.
    versions: VecDeque<Arc<Metadata>>,
}

impl ReadState {
    fn record_metadata(&mut self, metadata: Arc<Metadata>) {
        if self.versions.back().is_none_or(|latest| latest.version < metadata.version) {
            if self.versions.len() == MAX_METADATA_VERSIONS {
                self.versions.pop_front();
            }
            self.versions.push_back(metadata);
        }
    }

    fn build_snapshot(&mut self, value: OracleValue) -> Option<ReadSnapshot> {
        let metadata = self.versions.iter().rev().find(|metadata| metadata.version == value.metadata_version)?;
        let (timestamp, catalog) = (value.timestamp, metadata.catalog.clone());
        Some(ReadSnapshot { timestamp, catalog, hold: self.holds.hold_snapshot(timestamp) })
    }
}

/// Hands out read timestamps and reports the frontend's holds under its lease.
#[derive(Clone)]
pub struct ReadCoordinator {
    control: ControlClient,
    oracle: OracleClient,
    state: Arc<Mutex<ReadState>>,
    started_at: Instant,
}

impl ReadCoordinator {
    /// Starts the background tasks on the current runtime. A frontend calls it once.
    pub fn start(network: &Network, control: &ControlClient) -> Self {
        let oracle = OracleClient::start(network, control.get_coordinator_addresses());
        let coordinator = Self { control: control.clone(), oracle, state: Arc::default(), started_at: Instant::now() };
        tidemark_runtime::spawn(coordinator.clone().sample_oracle());
        tidemark_runtime::spawn(coordinator.clone().report_holds());
        tidemark_runtime::spawn(coordinator.clone().record_metadata_versions());
        coordinator
    }

    /// Returns the client whose rounds serve the reads.
    pub fn get_oracle(&self) -> &OracleClient {
        &self.oracle
    }

    /// Returns the oracle's read timestamp, as strict reads require: it reflects every write that was
    /// acknowledged before this call. Concurrent calls share a round trip. It waits for as long as no
    /// majority of the coordinators answers; cancel it by dropping the future.
    pub async fn acquire_read_snapshot(&self) -> ReadSnapshot {
        self.acquire_read_snapshot_from(&self.oracle).await
    }

    /// Like [`ReadCoordinator::acquire_read_snapshot`], but joins the rounds of `oracle`.
    pub async fn acquire_read_snapshot_from(&self, oracle: &OracleClient) -> ReadSnapshot {
        let published = self.control.get_published();
        if planted::is_active("cached-oracle-answer") {
            return self.resolve_catalog(published).await;
        }
        let value = oracle.advance(published).await;
        self.control.get_feed().record_published(value);
        self.resolve_catalog(value).await
    }

    /// Returns the last publication that this node has heard of, which may miss acknowledged writes. Returns `None` while the
    /// oracle does not answer: a write that waits for it can fail without an unknown outcome.
    pub fn hold_published_snapshot(&self) -> Option<ReadSnapshot> {
        // The oracle is sampled at this interval, and the stall timeout covers the round trips.
        let max_age_ms = MAINTENANCE_INTERVAL.as_millis() as u64 + self.control.get_pace().get_stall_timeout_ms();
        self.find_timestamp_of_age(max_age_ms)?;
        let published = self.control.get_published();
        self.state.lock().build_snapshot(published)
    }

    /// Returns a timestamp that reflects every write which was acknowledged more than `age_ms` ago, if one is known.
    pub fn find_timestamp_of_age(&self, age_ms: u64) -> Option<Timestamp> {
        self.state.lock().samples.find_timestamp(age_ms, self.get_now_ms())
    }

    fn get_now_ms(&self) -> u64 {
        self.started_at.elapsed().as_millis() as u64
    }

    /// Holds a time other than a snapshot's own, such as that of `AS OF`.
    pub fn hold_snapshot(&self, timestamp: Timestamp) -> SnapshotHold {
        self.state.lock().holds.hold_snapshot(timestamp)
    }

    /// Keeps the changes of `collections` after `timestamp`, for a query at a time that their indexes no longer have.
    pub fn hold_history(
        &self,
        collections: impl IntoIterator<Item = CollectionId>,
        timestamp: Timestamp,
    ) -> HistoricalHold {
        self.state.lock().holds.hold_history(collections, timestamp)
    }

    /// Keeps the changes of `collections` after `since` for the next 4 s at least.
    pub fn renew_ranges(&self, collections: impl IntoIterator<Item = CollectionId>, since: Timestamp) {
        self.state.lock().holds.renew_ranges(collections, since);
    }

    /// Keeps 60 s of the history of `collection`, until 60 s after the hold is dropped.
    pub fn hold_subscription(&self, collection: CollectionId) -> SubscriptionHold {
        self.state.lock().holds.hold_subscription(collection)
    }

    /// Keeps the history of all `collections` of one subscription for as long as an outage keeps that of one of them.
    pub fn hold_joined_inputs(&self, collections: Arc<[CollectionId]>) -> JoinedInputsHold {
        self.state.lock().holds.hold_joined_inputs(collections)
    }

    /// Waits until `holds`, which were taken at `timestamp`, outlive this frontend or their collections are dropped.
    pub async fn wait_until_acknowledged(&self, holds: &[SubscriptionHold], timestamp: Timestamp) {
        let mut compactions = self.control.watch_compaction();
        loop {
            let (compaction, metadata) = (compactions.borrow_and_update().clone(), self.control.get_metadata());
            let mut live_holds = holds.iter().filter(|hold| metadata.catalog.get_item(hold.get_collection()).is_some());
            if live_holds.all(|hold| hold.is_acknowledged(&compaction, timestamp))
                || compactions.changed().await.is_err()
            {
                return;
            }
        }
    }

    /// Pairs `value` with its catalog. If that version was skipped here, it uses a later published
    /// value, which is at least as fresh.
    async fn resolve_catalog(&self, mut value: OracleValue) -> ReadSnapshot {
        loop {
            if let Some(snapshot) = self.state.lock().build_snapshot(value) {
                return snapshot;
            }
            let latest = self.control.wait_for_metadata(value.metadata_version).await;
            self.state.lock().record_metadata(latest.clone());
            if latest.version > value.metadata_version {
                // After a loss of cuts, a later timestamp can have an earlier version, on which this loop would spin.
                self.control
                    .watch_published()
                    .wait_for(|published| published.metadata_version >= latest.version)
                    .await
                    .ok();
                value = self.control.wait_until_published(latest.timestamp).await;
            }
        }
    }

    async fn record_metadata_versions(self) {
        let mut metadata = self.control.watch_metadata();
        loop {
            let latest = metadata.borrow_and_update().clone();
            self.state.lock().record_metadata(latest);
            if metadata.changed().await.is_err() {
                return;
            }
        }
    }

    async fn sample_oracle(self) {
        loop {
            let started_ms = self.get_now_ms();
            let value = self.oracle.advance(self.control.get_published()).await;
            self.state.lock().samples.record_round(started_ms, value.timestamp);
            tokio::time::sleep(MAINTENANCE_INTERVAL).await;
        }
    }

    async fn report_holds(self) {
        loop {
            let published = self.control.get_published().timestamp;
            let mut holds = self.state.lock().holds.build_report(published);
            holds.extend(self.state.lock().holds.build_joined_report(&self.control.get_compaction()));
            self.control.send_report(Report::Holds(holds));
            tokio::time::sleep(MAINTENANCE_INTERVAL).await;
        }
    }
}
