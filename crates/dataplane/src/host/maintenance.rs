//! The thread that compacts, builds indexes and enforces the history budget.

use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};
use std::time::Duration;

use tidemark_catalog::Catalog;
use tidemark_repr::Timestamp;
use tidemark_runtime::ThreadPriority;
use tidemark_store::Retention;
use tidemark_timeline::{Compaction, Hold, HoldKind};
use tokio::time::Instant;

use super::budget::{HistoryBudget, Restriction, RetainedHistory};
use super::{HostState, Replica};

pub(super) const ROUND_INTERVAL: Duration = Duration::from_millis(100);
/// Indexes are checked against the catalog at least this often, which drops those that were in use.
const INDEX_CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// Slow transactions and checkpoints mostly end within this time, and then pin no version.
const PIN_DELAY_MS: u64 = 5_000;
const INDEX_BUILD_ENTRY_COUNT: usize = 4096;

pub(super) fn start_thread(host: Weak<HostState>) -> std::io::Result<()> {
    let run_rounds = move || {
        ThreadPriority::Batch(0).apply_to_current_thread();
        let mut maintenance = Maintenance::default();
        while let Some(host) = host.upgrade() {
            let deadline = Instant::now() + ROUND_INTERVAL;
            maintenance.run_round(&host, deadline);
            drop(host);
            tidemark_runtime::thread::sleep(deadline.saturating_duration_since(Instant::now()));
        }
    };
    tidemark_runtime::thread::Builder::new().name("maintenance".into()).spawn(run_rounds).map(drop)
}

#[derive(Default)]
struct Maintenance {
    catalog: Arc<Catalog>,
    indexes_checked_at: Option<Instant>,
    /// The result of the previous round.
    history_bytes: usize,
    budget: HistoryBudget,
}

impl Maintenance {
    fn run_round(&mut self, host: &HostState, deadline: Instant) {
        let replicas: Vec<_> = host.replicas.load().values().cloned().collect();
        self.update_indexes(host, &replicas);
        self.compact_replicas(host, &replicas);
        let mut building: Vec<_> = replicas.iter().collect();
        loop {
            building.retain(|replica| !replica.store.build_indexes(INDEX_BUILD_ENTRY_COUNT));
            if building.is_empty() || Instant::now() >= deadline {
                break;
            }
        }
    }

    fn update_indexes(&mut self, host: &HostState, replicas: &[Arc<Replica>]) {
        let catalog = host.cluster.get_metadata().catalog.clone();
        if !Arc::ptr_eq(&catalog, &self.catalog) {
            self.catalog = catalog;
            self.indexes_checked_at = None;
        }
        let is_check_due = self.indexes_checked_at.is_none_or(|time| time.elapsed() >= INDEX_CHECK_INTERVAL);
        if is_check_due {
            self.indexes_checked_at = Some(Instant::now());
        }
        for replica in replicas {
            if is_check_due || replica.is_key_index_missing() {
                replica.update_indexes(&self.catalog);
            }
        }
    }

    fn compact_replicas(&mut self, host: &HostState, replicas: &[Arc<Replica>]) {
        let compaction = host.cluster.compaction.borrow().clone();
        let pin_delay_ms = if self.history_bytes < host.config.history_budget_bytes { PIN_DELAY_MS } else { 0 };
        let (mut live_bytes, mut history_bytes, mut oldest_hold) = (0, 0, Timestamp::MAX);
        let mut retained_bytes = Vec::with_capacity(replicas.len());
        for replica in replicas {
            replica.remove_cancelled_waiters();
            let retained_since =
                compaction.find_hold(HoldKind::Archive, replica.id.collection).filter(|_| !replica.id.is_copy());
            let contract_since = retained_since.unwrap_or(Timestamp::MAX);
            let retention = self.build_retention(replica, &compaction, contract_since);
            replica.store.compact_with_pin_delay(&retention, pin_delay_ms);
            let stats = replica.store.get_stats();
            live_bytes += stats.live_bytes;
            history_bytes += stats.get_history_bytes();
            let oldest_version = retention.snapshots.first().copied().unwrap_or(retention.index_since);
            let oldest_change = Some(replica.store.get_since()).filter(|since| *since < contract_since);
            let is_retained = retained_since.is_some() && oldest_change.is_none();
            retained_bytes.push(if is_retained { stats.get_history_bytes() } else { 0 });
            oldest_hold = oldest_hold
                .min(oldest_version.max(replica.store.get_as_of()))
                .min(oldest_change.unwrap_or(Timestamp::MAX));
        }
        metrics::gauge!("tidemark_live_bytes").set(live_bytes as f64);
        metrics::gauge!("tidemark_history_budget_bytes").set(host.config.history_budget_bytes as f64);
        metrics::gauge!("tidemark_history_bytes").set(history_bytes as f64);
        self.history_bytes = history_bytes;
        self.revoke_holds(host, history_bytes, oldest_hold, compaction.revocable_before);
        self.restrict_replicas(host, replicas, &retained_bytes);
    }

    fn build_retention(&self, replica: &Replica, compaction: &Compaction, contract_since: Timestamp) -> Retention {
        let stream_hold = replica.find_oldest_stream_hold().map(|since| Hold::new_global(HoldKind::Stream, since));
        let mut retention = Retention::from_holds(compaction.list_holds(replica.id).chain(stream_hold));
        self.budget.apply_revocations(&mut retention, contract_since);
        retention.since = retention.since.min(replica.get_max_since());
        retention
    }

    fn revoke_holds(&mut self, host: &HostState, history_bytes: usize, oldest_hold: Timestamp, limit: Timestamp) {
        let budget_bytes = host.config.history_budget_bytes;
        if history_bytes > budget_bytes
            && let Some(floor) = self.budget.revoke_oldest(oldest_hold, limit)
        {
            metrics::counter!("tidemark_hold_revocations_total").increment(1);
            tracing::debug!(history_bytes, budget_bytes, floor, "revoked the holds below the floor");
        }
    }

    fn restrict_replicas(&self, host: &HostState, replicas: &[Arc<Replica>], retained_bytes: &[usize]) {
        let history = RetainedHistory::new(host.config.history_budget_bytes, retained_bytes);
        let mut throttles = Vec::new();
        for (replica, byte_count) in replicas.iter().zip(retained_bytes) {
            let (collection, restriction) = (replica.id.collection, history.get_restriction(*byte_count));
            let is_paused = restriction == Restriction::Pause && self.catalog.is_temporal(collection);
            if replica.is_paused.swap(is_paused, Ordering::Relaxed) != is_paused {
                tracing::warn!(%collection, byte_count, is_paused, "the history budget pauses or resumes a view");
            }
            throttles.extend((restriction != Restriction::None).then_some(collection));
        }
        throttles.sort_unstable();
        throttles.dedup();
        metrics::gauge!("tidemark_throttled_collections").set(throttles.len() as f64);
        host.retained_bytes.store(history.get_total_bytes(), Ordering::Relaxed);
        host.throttles.send_if_modified(|current| std::mem::replace(current, throttles) != *current);
    }
}
