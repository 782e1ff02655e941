//! Merges the runs of a replica's tables and builds their index files, in the background.
//!
//! A job replaces adjacent runs by one with the same effect, so it needs no order with cuts or flushes. Its result becomes
//! durable with the next checkpoint, which also frees its inputs.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use tidemark_repr::{PartitionId, work};
use tidemark_runtime::pool::{self, Priority, Task};
use tidemark_store::{Partition, Run};
use tidemark_timeline::Backoff;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

use super::ReplicaContext;
use super::merge_policy::list_merges;
use crate::table_files::list_file_indexes;
use crate::tables::Tables;

const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_secs(2), Duration::from_secs(60));
/// A job leaves this much of the disk to checkpoints.
const MIN_FREE_BYTES: u64 = 4 << 20;
/// With this many runs of one partition, checkpoints wait for the merges.
const MAX_RUN_COUNT: usize = 48;

/// The jobs that one worker runs at a time, by the size of their inputs, so that no small one waits for a large one.
pub struct MergeSlots([(u64, Arc<Semaphore>); 3]);

impl Default for MergeSlots {
    fn default() -> Self {
        let classes = [(128 << 20, 2), (2 << 30, 2), (u64::MAX, 1)];
        Self(classes.map(|(max_bytes, slot_count)| (max_bytes, Arc::new(Semaphore::new(slot_count)))))
    }
}

impl MergeSlots {
    fn try_acquire_slot(&self, input_bytes: u64) -> Option<OwnedSemaphorePermit> {
        self.0.iter().find(|(max_bytes, _)| input_bytes <= *max_bytes)?.1.clone().try_acquire_owned().ok()
    }
}

struct Job {
    store: Arc<Partition>,
    inputs: Vec<Run>,
    /// It yields whether it has succeeded.
    task: Task<bool>,
    /// Dropping it ends the job.
    _owner: Arc<()>,
}

pub(super) struct Merger {
    context: Arc<ReplicaContext>,
    jobs: Vec<Job>,
    /// After a failure, no job with inputs of at least this size starts before this time.
    retry: Option<(u64, Instant)>,
    backoff: Backoff,
}

fn sum_file_bytes(runs: &[Run]) -> u64 {
    runs.iter().map(Run::sum_file_bytes).sum()
}

impl Merger {
    pub fn new(context: Arc<ReplicaContext>) -> Self {
        Self { context, jobs: Vec::new(), retry: None, backoff: RETRY_BACKOFF }
    }

    /// Returns whether another flush should wait for the running jobs.
    pub fn is_behind(&self) -> bool {
        self.jobs.iter().any(|job| job.store.list_runs().len() >= MAX_RUN_COUNT)
    }

    /// Starts the jobs that `tables` need. Returns the size of the inputs of those that have ended since the last call.
    pub fn review_tables(&mut self, tables: &Tables) -> u64 {
        let replaced_bytes = self.remove_ended_jobs(tables);
        let (worker, mut run_count) = (self.context.worker.clone(), 0);
        let (metadata, expects_eviction) = (worker.control.get_metadata(), worker.residency.expects_eviction());
        for (partition, table) in tables.iter().filter(|(_, table)| table.store.has_files()) {
            let column_lists =
                list_file_indexes(&metadata.catalog, partition.collection, &table.store, expects_eviction);
            let runs = table.store.list_runs();
            run_count += runs.len();
            if table.store.find_corrupt_file().is_none() {
                self.review_runs(partition, &table.store, &runs, &column_lists);
            }
        }
        metrics::gauge!("tidemark_log_table_runs", "log" => self.context.log.get_slot().to_string())
            .set(run_count as f64);
        replaced_bytes
    }

    fn remove_ended_jobs(&mut self, tables: &Tables) -> u64 {
        let mut replaced_bytes = 0;
        self.retry.take_if(|(_, retry_time)| Instant::now() >= *retry_time);
        self.jobs.retain_mut(|job| {
            match (&mut job.task).now_or_never() {
                None => return tables.iter().any(|(_, table)| Arc::ptr_eq(&table.store, &job.store)),
                Some(true) => replaced_bytes += sum_file_bytes(&job.inputs),
                Some(false) => {
                    self.retry = Some((sum_file_bytes(&job.inputs), Instant::now() + self.backoff.get_delay()));
                    self.backoff.record_failure();
                }
            }
            false
        });
        if replaced_bytes > 0 && self.retry.is_none() {
            self.backoff = RETRY_BACKOFF;
        }
        replaced_bytes
    }

    fn is_idle(&self, run: &Run) -> bool {
        !self.jobs.iter().any(|job| job.inputs.contains(run))
    }

    fn review_runs(&mut self, id: PartitionId, store: &Arc<Partition>, runs: &[Run], column_lists: &[Vec<usize>]) {
        let entry_counts = Vec::from_iter(runs.iter().map(Run::get_entry_count));
        let idle_count = runs.iter().take_while(|run| self.is_idle(run)).count();
        for run_count in list_merges(&entry_counts, idle_count, store.get_stats().row_count as u64) {
            if self.try_start_job(id, store, &runs[..run_count], run_count == runs.len(), column_lists) {
                break;
            }
        }
        for run in runs.iter().filter(|run| !run.indexes.iter().map(|(columns, _)| columns).eq(column_lists)) {
            if self.is_idle(run) {
                self.try_start_job(id, store, std::slice::from_ref(run), false, column_lists);
            }
        }
    }

    fn try_start_job(
        &mut self,
        partition: PartitionId,
        store: &Arc<Partition>,
        inputs: &[Run],
        includes_oldest: bool,
        column_lists: &[Vec<usize>],
    ) -> bool {
        let input_bytes = sum_file_bytes(inputs);
        let may_start = self.retry.is_none_or(|(failed_bytes, _)| input_bytes < failed_bytes);
        let Some(slot) = self.context.worker.merge_slots.try_acquire_slot(input_bytes).filter(|_| may_start) else {
            return false;
        };
        let (owner, column_lists) = (Arc::new(()), column_lists.to_vec());
        let (factory, target, runs) =
            (self.context.create_file_factory(&owner, "merge"), store.clone(), inputs.to_vec());
        let write_run = move || {
            let _slot = slot;
            let entry_count: u64 = runs.iter().map(Run::get_entry_count).sum();
            let live_share =
                if includes_oldest { target.get_stats().row_count as f64 / entry_count as f64 } else { 1.0 };
            let required_bytes = (input_bytes as f64 * live_share.min(1.0)) as u64 + MIN_FREE_BYTES;
            anyhow::ensure!(
                factory.group.measure_free_bytes() >= required_bytes,
                "it needs {required_bytes} free bytes"
            );
            let output = match &runs[..] {
                [run] => run.clone(),
                _ => Run::merge_runs(&runs, includes_oldest, &factory)?,
            };
            target.replace_runs(&runs, &output.build_indexes(&column_lists, &factory)?);
            tracing::debug!(?partition, run_count = runs.len(), input_bytes, "merged table files");
            Ok(())
        };
        let log_error = move |error: &_| tracing::warn!(?partition, "cannot merge the files of a table: {error:#}");
        let task =
            pool::spawn_job(Priority::Background, move || work::run_blocking(write_run).inspect_err(log_error).is_ok());
        self.jobs.push(Job { store: store.clone(), inputs: inputs.to_vec(), task, _owner: owner });
        true
    }
}
