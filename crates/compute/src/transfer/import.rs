//! Receives a replica's state into a new partition and its pipeline.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use tidemark_client::StreamAdvance;
use tidemark_dataplane::HostedPartition;
use tidemark_protocol::view_state::{StateHeader, StatePart, StateRequest, StateResponse};
use tidemark_repr::memory::{MemoryClass, MemoryPool, SMALL_RESERVATION_BYTES};
use tidemark_repr::{NodeId, Timestamp, UpdateBatch};
use tidemark_runtime::timing::{MAINTENANCE_INTERVAL, OPERATION_TIMEOUT};
use tidemark_runtime::{Connection, Service, pool};
use tidemark_store::Changes;
use tokio::time::Instant;

use super::sources::CopySource;
use crate::hydration::{Hydration, SnapshotWriter, append_batch};
use crate::pipeline::Pipeline;
use crate::view::View;

impl View {
    /// Copies the partition from a current replica, with a snapshot at `min_as_of` or later. Returns `None` if there is no
    /// such replica, or each attempt has failed.
    pub async fn copy_partition(&self, min_as_of: Timestamp) -> Option<Hydration> {
        for (node, source) in self.list_copy_sources() {
            let _admission = self.worker.import_queue.wait_for_admission().await;
            let (started_at, name, index) = (Instant::now(), &self.item.name, self.get_partition_id().index);
            match async { Import::open(self, node, &source, min_as_of).await?.receive_state().await }.await {
                Ok(hydration) => {
                    let (as_of, total_ms) = (hydration.pipeline.as_of, started_at.elapsed().as_millis());
                    tracing::info!(view = %name, partition = index, %node, as_of, total_ms, "copied the view");
                    metrics::counter!("tidemark_view_imports_total").increment(1);
                    metrics::counter!("tidemark_view_range_imports_total").increment(source.selection.is_some().into());
                    return Some(hydration);
                }
                Err(error) => {
                    tracing::info!(view = %name, partition = index, %node, %error, "cannot copy the view");
                    metrics::counter!("tidemark_view_import_failures_total").increment(1);
                }
            }
        }
        None
    }
}

/// One attempt to copy a partition.
struct Import<'a> {
    view: &'a View,
    node: NodeId,
    source: &'a CopySource,
    connection: Connection<StateRequest, StateResponse>,
}

impl<'a> Import<'a> {
    async fn open(view: &'a View, node: NodeId, source: &'a CopySource, min_as_of: Timestamp) -> anyhow::Result<Self> {
        let (worker, CopySource { partition, fingerprint, selection, .. }) = (&view.worker, source.clone());
        let address = worker.control.get_metadata().get_node(node).context("the worker has left")?.address.clone();
        let connection = worker.network.connect(&address, Service::ViewState).await?;
        let is_promised = worker.control.get_compaction().is_history_promised(view.item.id, Timestamp::MAX);
        let history_since = (is_promised && selection.is_none()).then(|| view.get_required_since());
        connection.0.send(&StateRequest { partition, fingerprint, selection, min_as_of, history_since })?;
        Ok(Self { view, node, source, connection })
    }

    async fn receive_part(&mut self) -> anyhow::Result<StatePart> {
        pool::yield_if_quota_used().await;
        let deadline = Instant::now() + OPERATION_TIMEOUT;
        loop {
            if let Ok(response) = tokio::time::timeout(MAINTENANCE_INTERVAL, self.connection.1.receive()).await {
                return Ok(response??);
            }
            ensure!(self.view.is_replica_current(self.source.partition, self.node), "the replica is no longer current");
            ensure!(Instant::now() < deadline, "the replica has sent nothing for {OPERATION_TIMEOUT:?}");
        }
    }

    async fn receive_state(mut self) -> anyhow::Result<Hydration> {
        let StatePart::Start(StateHeader { as_of, row_count, recomputation_ms }) = self.receive_part().await? else {
            bail!("the export has no header");
        };
        let (view, share) = (self.view, self.source.share);
        let mut pipeline = Pipeline::open_for_import(view, as_of)?;
        let partition = Arc::new(view.register_partition(as_of));
        let (store, limit_bytes) = (partition.get_store(), pipeline.get_build_limit_bytes());
        store.reserve_rows((row_count as f64 * share) as usize);
        let mut writer = Some(SnapshotWriter::start(store.clone(), as_of));
        let (mut row_bytes, mut errors, mut history) = (0, Vec::new(), as_of..as_of);
        loop {
            let part = self.receive_part().await?;
            if let Some(writer) = writer.take_if(|_| matches!(part, StatePart::Changes(_) | StatePart::End { .. })) {
                writer.wait_until_written();
                append_batch(
                    store,
                    UpdateBatch { timestamp: as_of, errors: std::mem::take(&mut errors), rows: Default::default() },
                );
            }
            match part {
                StatePart::Start(_) => bail!("the export has two headers"),
                StatePart::History(since, upper, batches) => {
                    self.store_history(&partition, since, Changes { batches, upper }, &mut history).await;
                }
                StatePart::Rows(batch) => {
                    row_bytes += batch.get_byte_size();
                    ensure!(row_bytes <= limit_bytes, "the rows exceed the memory limit");
                    if row_bytes > SMALL_RESERVATION_BYTES {
                        MemoryPool::get_current().check_allocation(MemoryClass::Query, batch.get_byte_size())?;
                    }
                    errors.extend(batch.errors);
                    writer.as_ref().context("rows follow the changes")?.create_sink()(batch.rows);
                }
                StatePart::Operators(bytes) => pipeline.get_dataflow().import_chunk(&bytes)?,
                StatePart::Changes(batches) => batches.into_iter().for_each(|batch| append_batch(store, batch)),
                StatePart::End { upper, error_counts } => {
                    ensure!(view.is_replica_current(self.source.partition, self.node), "the replica has fallen behind");
                    pipeline.finish_import(view, upper, error_counts)?;
                    return Ok(Hydration {
                        pipeline,
                        advance: StreamAdvance { updates: Vec::new(), upper },
                        recomputation_time: Duration::from_millis(recomputation_ms).mul_f64(share),
                        copied_history: history,
                        partition,
                    });
                }
            }
        }
    }

    /// Stores the `changes` after `since` as a replay would. `history` is the last run of stored changes: those after its start
    /// through its end. The others are left to the replay.
    async fn store_history(
        &self,
        partition: &HostedPartition,
        since: Timestamp,
        changes: Changes,
        history: &mut Range<Timestamp>,
    ) {
        let (last, batches) = (changes.upper - 1, changes.batches.clone());
        if self.view.worker.host.spill_changes(self.view.get_partition_id(), since, changes).await.is_ok() {
            *history = if history.end == since { history.start } else { since }..last;
            if last == partition.get_store().get_as_of() {
                partition.get_store().restore_history(since, batches);
            }
        }
    }
}
