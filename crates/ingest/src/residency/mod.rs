//! Evicts the rows of a worker's tables when its memory is short, and loads them when they fit.

mod policy;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use tidemark_repr::memory::{MemoryClass, MemoryKind, MemoryPool, NodeMemory};
use tidemark_repr::{LogId, work};
use tidemark_runtime::pool::{self, Priority, Task};
use tidemark_runtime::timing::MAINTENANCE_INTERVAL;
use tidemark_store::{Partition, PartitionStats};

use self::policy::RowUsage;
use crate::tables::Tables;
use crate::worker::WorkerContext;

/// The interval between rounds while rows leave memory.
const EVICTION_INTERVAL: Duration = Duration::from_millis(20);
/// A table that has less than this fraction of the memory of the largest one keeps its rows.
const SMALL_TABLE_DIVISOR: usize = 8;

type MeasuredStore = (Arc<Partition>, PartitionStats);

/// The tables of a worker that have files, and what their replicas must know about its memory.
#[derive(Default)]
pub struct RowResidency {
    stores: Mutex<BTreeMap<LogId, Vec<Weak<Partition>>>>,
    expects_eviction: AtomicBool,
    is_evicting: AtomicBool,
    needs_flush: AtomicBool,
}

impl RowResidency {
    /// Replaces the tables of `log`.
    pub fn set_tables(&self, log: LogId, tables: &Tables) {
        let stores = tables.iter().map(|(_, table)| &table.store).filter(|store| store.has_files());
        let stores = stores.map(Arc::downgrade).collect();
        self.stores.lock().insert(log, stores);
    }

    /// Returns whether some rows stay cold, or soon will.
    pub fn expects_eviction(&self) -> bool {
        self.expects_eviction.load(Ordering::Relaxed)
    }

    /// Returns whether more rows must leave memory than files have.
    pub fn needs_flush(&self) -> bool {
        self.needs_flush.load(Ordering::Relaxed)
    }

    /// Lists the stores, the one with the most memory first.
    fn measure_stores(&self) -> Vec<MeasuredStore> {
        self.stores.lock().retain(|_, stores| stores.iter().any(|store| store.strong_count() > 0));
        let stores = Vec::from_iter(self.stores.lock().values().flatten().filter_map(Weak::upgrade));
        let mut stores = Vec::from_iter(stores.into_iter().map(|store| (store.clone(), store.get_stats())));
        stores.sort_by_key(|(_, stats)| Reverse(stats.live_bytes));
        stores
    }
}

/// Runs as long as the worker does. It belongs on the foreground of the pool, because it takes the locks of lookups.
pub async fn maintain_residency(worker: Arc<WorkerContext>) {
    let mut maintenance = Maintenance { worker, loads: Vec::new(), has_evicted: false };
    loop {
        let is_evicting = work::run_blocking(|| maintenance.run_round());
        tokio::time::sleep(if is_evicting { EVICTION_INTERVAL } else { MAINTENANCE_INTERVAL }).await;
    }
}

struct Maintenance {
    worker: Arc<WorkerContext>,
    loads: Vec<(Weak<Partition>, Task<()>)>,
    has_evicted: bool,
}

impl Maintenance {
    /// Returns whether rows have left memory.
    fn run_round(&mut self) -> bool {
        let (worker, stores) = (self.worker.clone(), self.worker.residency.measure_stores());
        let usage = self.measure_usage(&stores).add_awaited_write(worker.memory_grants.get_awaited_bytes());
        let excess_bytes = usage.count_excess_bytes();
        worker.residency.is_evicting.store(excess_bytes > 0, Ordering::Relaxed);
        let remaining_bytes = self.evict_rows(&stores, excess_bytes);
        worker.residency.needs_flush.store(remaining_bytes > 0, Ordering::Relaxed);
        let do_all_fit = excess_bytes == 0 && self.start_loads(&stores, usage);
        worker.residency.expects_eviction.store(!do_all_fit || usage.is_eviction_near(), Ordering::Relaxed);
        let cold_row_count: usize = stores.iter().map(|(_, stats)| stats.cold_row_count).sum();
        metrics::gauge!("tidemark_cold_rows").set(cold_row_count as f64);
        remaining_bytes < excess_bytes
    }

    fn measure_usage(&self, stores: &[MeasuredStore]) -> RowUsage {
        let (pool, accounts) = (MemoryPool::get_current(), NodeMemory::get_current().list_usage());
        let history = accounts.iter().filter(|usage| usage.kind == MemoryKind::History);
        RowUsage {
            used_bytes: pool.get_used_bytes(),
            history_bytes: history.map(|usage| usage.byte_count as usize).sum(),
            row_bytes: stores.iter().map(|(_, stats)| stats.live_bytes).sum(),
            max_row_bytes: self.worker.config.table_memory_bytes.unwrap_or(usize::MAX),
            spill_threshold_bytes: pool.get_threshold_bytes(MemoryClass::Spillable),
            step_bytes: pool.get_step_bytes(),
        }
    }

    /// Evicts `required_bytes` from the largest of `stores`, and returns the part that could not leave.
    fn evict_rows(&mut self, stores: &[MeasuredStore], mut required_bytes: usize) -> usize {
        let min_bytes = stores.first().map_or(0, |(_, stats)| stats.live_bytes / SMALL_TABLE_DIVISOR);
        for (store, _) in stores.iter().filter(|(_, stats)| stats.live_bytes >= min_bytes) {
            let evicted_bytes = if required_bytes > 0 { store.evict_rows(required_bytes) } else { break };
            if evicted_bytes > 0 && !std::mem::replace(&mut self.has_evicted, true) {
                tracing::info!("the tables exceed the memory, so their cold rows stay on disk");
            }
            required_bytes = required_bytes.saturating_sub(evicted_bytes);
        }
        // A leaked transaction would otherwise stop all insertions.
        let pool = MemoryPool::get_current();
        if required_bytes > 0 && pool.get_free_bytes(MemoryClass::Growth) < pool.get_step_bytes() {
            let revocable_before = self.worker.control.get_compaction().revocable_before;
            for (store, _) in
                stores.iter().filter(|(_, stats)| stats.live_bytes >= min_bytes.max(pool.get_step_bytes() / 2))
            {
                let revoked_count = store.revoke_blocking_snapshots(revocable_before);
                metrics::counter!("tidemark_hold_revocations_total").increment(revoked_count as u64);
            }
        }
        required_bytes
    }

    /// Starts loading the cold rows of those `stores` that fit, the smallest first. Returns whether all fit.
    fn start_loads(&mut self, stores: &[MeasuredStore], usage: RowUsage) -> bool {
        self.loads.retain_mut(|(_, task)| task.now_or_never().is_none());
        let mut cold_stores = Vec::from_iter(stores.iter().filter(|(_, stats)| stats.cold_row_count > 0));
        cold_stores.sort_by_key(|(_, stats)| stats.cold_bytes);
        let mut cold_bytes = 0;
        for (store, stats) in cold_stores {
            cold_bytes += stats.cold_bytes;
            if !usage.admits_load(cold_bytes, self.has_evicted) {
                return false;
            }
            let (worker, store) = (self.worker.clone(), Arc::downgrade(store));
            if self.loads.len() < tidemark_runtime::thread::get_core_count()
                && !self.loads.iter().any(|(loading, _)| loading.ptr_eq(&store))
            {
                let target = store.clone();
                let run_job = move || work::run_blocking(|| load_rows(&worker.residency, &target));
                self.loads.push((store, pool::spawn_job(Priority::Foreground, run_job)));
            }
        }
        true
    }
}

/// Loads the cold rows of `store`, until it is dropped or the memory is short. Its replica handles a failure.
fn load_rows(residency: &RowResidency, store: &Weak<Partition>) {
    let Some(mut loader) = store.upgrade().and_then(|store| store.create_row_loader()) else { return };
    while let Some(store) = store.upgrade().filter(|_| !residency.is_evicting.load(Ordering::Relaxed))
        && loader.load_rows(&store) == Ok(true)
    {}
}
