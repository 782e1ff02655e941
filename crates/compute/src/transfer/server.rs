//! Serves a replica's state to one connection, in the background of the pool.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tidemark_dataflow::{RangeSelection, RowFilter};
use tidemark_dataplane::HISTORY_FILE_BYTES;
use tidemark_protocol::view_state::{StateHeader, StatePart, StateRequest, StateResponse};
use tidemark_repr::work::{charge_work, estimate_row_work};
use tidemark_repr::{PartitionId, RowBatchBuilder, SqlError, SqlResult, SqlState, Timestamp, UpdateBatch, planted};
use tidemark_runtime::pool::{self, Priority, TaskControl};
use tidemark_runtime::task::JoinSet;
use tidemark_runtime::timing::{CALL_TIMEOUT, RETRY_INTERVAL};
use tidemark_runtime::{Connection, Listener, Sender};
use tidemark_store::{Partition, Scan, Selection};
use tokio::sync::mpsc;

use super::export::{ExportJob, ExportableBuild};
use crate::hydration::HydrationQueue;
use crate::hydration::snapshot_start::select_present_as_of;
use crate::worker::Worker;

/// The chunks of operator state that wait for the connection.
const MAX_QUEUED_CHUNK_COUNT: usize = 8;

/// The builds of one worker that can be exported.
pub(crate) struct ExportServer {
    builds: Mutex<BTreeMap<PartitionId, Weak<ExportableBuild>>>,
    queue: HydrationQueue,
}

fn report_unavailable(cause: impl ToString) -> SqlError {
    SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, cause.to_string())
}

impl ExportServer {
    pub fn new() -> Self {
        Self { builds: Mutex::default(), queue: HydrationQueue::new() }
    }

    pub(super) fn register_build(&self, partition: PartitionId, build: &Arc<ExportableBuild>) {
        self.builds.lock().insert(partition, Arc::downgrade(build));
    }

    /// Forgets the builds that have ended.
    pub fn remove_ended_builds(&self) {
        self.builds.lock().retain(|_, build| build.strong_count() > 0);
    }

    /// Serves the connections of `listener` until it closes.
    pub async fn accept_connections(worker: Arc<Worker>, mut listener: Listener<StateResponse, StateRequest>) {
        let mut connections = JoinSet::new();
        while let Some(connection) = listener.accept().await {
            while connections.try_join_next().is_some() {}
            let control = TaskControl::new(Priority::Background);
            connections.spawn(pool::spawn_task(control, serve_connection(worker.clone(), connection)));
        }
    }
}

async fn serve_connection(worker: Arc<Worker>, (sender, mut receiver): Connection<StateResponse, StateRequest>) {
    let Ok(request) = receiver.receive().await else { return };
    tokio::select! {
        biased;
        _ = receiver.receive() => return,
        result = export_state(&worker, request, &sender) => drop(sender.send(&result)),
    }
    // A heartbeat that arrives at a closed socket resets the connection, which discards the unread parts.
    receiver.receive().await.ok();
}

/// Sends all parts but the `End`, which it returns.
async fn export_state(worker: &Worker, request: StateRequest, sender: &Sender<StateResponse>) -> StateResponse {
    let build = worker.export_server.builds.lock().get(&request.partition).and_then(Weak::upgrade);
    let build = build.ok_or_else(|| report_unavailable("the worker has no hydrated replica of the partition"))?;
    let selection = request.selection.map(|bytes| postcard::from_bytes::<RangeSelection>(&bytes));
    let selection = selection.transpose().map_err(report_unavailable)?;
    let (store, jobs) = (&build.store, build.jobs.lock().await);
    let byte_count = store.get_stats().live_bytes + build.view.get_state_bytes();
    let _admission = worker.export_server.queue.wait_for_admission(byte_count).await;
    let wait_for_start = async {
        while store.get_upper() <= request.min_as_of {
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
    };
    tokio::time::timeout(CALL_TIMEOUT, wait_for_start).await.map_err(|_| report_unavailable("the replica lags"))?;
    let present = worker.control.get_published().timestamp.min(store.get_upper() - 1);
    let as_of = select_present_as_of(worker, request.min_as_of, present);
    let scan = store.scan(as_of, Selection::All).map_err(report_unavailable)?;
    let filter = selection.as_ref().map(|selection| selection.output_filter.clone());
    let mut rows = RowExport { store, sender, filter, chunk_bytes: worker.config.host.stream_chunk_bytes };
    let (row_count, recomputation_ms) = (store.get_stats().row_count as u64, build.recomputation_ms);
    send_part(sender, StatePart::Start(StateHeader { as_of, row_count, recomputation_ms })).await?;
    rows.send_history(request.history_since.unwrap_or(as_of), as_of).await?;

    let (parts, receiver) = mpsc::channel(MAX_QUEUED_CHUNK_COUNT);
    jobs.send(ExportJob { fingerprint: request.fingerprint, selection, parts }).await.map_err(report_unavailable)?;
    let (end, ()) =
        futures::future::try_join(send_operators(receiver, sender), rows.send_snapshot(scan, as_of)).await?;
    if let StatePart::End { upper, .. } = end {
        rows.send_changes(as_of, upper).await?;
    }
    Ok(end)
}

async fn send_part(sender: &Sender<StateResponse>, part: StatePart) -> SqlResult<()> {
    pool::yield_if_quota_used().await;
    sender.send_in_turn(Priority::Background, &Ok(part)).await.map_err(report_unavailable)
}

async fn send_operators(mut parts: mpsc::Receiver<StateResponse>, sender: &Sender<StateResponse>) -> StateResponse {
    loop {
        match parts.recv().await.ok_or_else(|| report_unavailable("the replica has stopped"))?? {
            end @ StatePart::End { .. } => return Ok(end),
            part => send_part(sender, part).await?,
        }
    }
}

/// Sends the contents of a store, or of one of its hash ranges.
struct RowExport<'a> {
    store: &'a Partition,
    sender: &'a Sender<StateResponse>,
    filter: Option<RowFilter>,
    chunk_bytes: usize,
}

impl RowExport<'_> {
    fn filter_batch(&mut self, batch: UpdateBatch) -> SqlResult<UpdateBatch> {
        charge_work(estimate_row_work(batch.rows.len(), batch.rows.get_byte_size()));
        let Some(filter) = self.filter.as_mut().filter(|_| !planted::is_active("split-keeps-all-rows")) else {
            return Ok(batch);
        };
        if !batch.errors.is_empty() {
            return Err(SqlError::unsupported("dividing errors among hash ranges"));
        }
        Ok(UpdateBatch::new(batch.timestamp, batch.rows.iter().filter(|(row, _)| filter.accepts_row(row)).collect()))
    }

    /// Sends those changes after `since` through `as_of` that are in memory.
    async fn send_history(&self, mut since: Timestamp, as_of: Timestamp) -> SqlResult<()> {
        loop {
            since = since.max(self.store.get_since());
            if since >= as_of {
                return Ok(());
            }
            // A failure means that the since has advanced.
            let Ok(mut changes) = self.store.get_changes(since, HISTORY_FILE_BYTES) else { continue };
            changes.batches.retain(|batch| batch.timestamp <= as_of);
            let upper = changes.upper.min(as_of + 1);
            send_part(self.sender, StatePart::History(since, upper, changes.batches)).await?;
            since = upper - 1;
        }
    }

    async fn send_snapshot(&mut self, mut scan: Scan, as_of: Timestamp) -> SqlResult<()> {
        let mut errors = scan.get_errors().to_vec();
        while !scan.is_exhausted() {
            let mut rows = RowBatchBuilder::new();
            while rows.get_byte_size() < self.chunk_bytes.div_ceil(4)
                && let Some(chunk) = scan.next()
            {
                rows.push_batch(&chunk);
                charge_work(estimate_row_work(1, 0));
            }
            let batch = UpdateBatch { timestamp: as_of, rows: rows.finish(), errors: std::mem::take(&mut errors) };
            send_part(self.sender, StatePart::Rows(self.filter_batch(batch)?)).await?;
        }
        Ok(())
    }

    async fn send_changes(&mut self, mut after: Timestamp, upper: Timestamp) -> SqlResult<()> {
        while after + 1 < upper {
            let changes = self.store.get_changes(after, self.chunk_bytes).map_err(report_unavailable)?;
            let batches = changes.batches.into_iter().filter(|batch| batch.timestamp < upper);
            let batches = batches.map(|batch| self.filter_batch(batch)).collect::<SqlResult<_>>()?;
            send_part(self.sender, StatePart::Changes(batches)).await?;
            after = changes.upper - 1;
        }
        Ok(())
    }
}
