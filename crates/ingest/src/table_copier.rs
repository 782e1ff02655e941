//! Fills the target of a [`TableMove`], as an ordinary reader and writer of the table.
//!
//! # Invariant
//!
//! After each round, the target has the table's rows of the time before `Copier::upper`. Its writes commit one after the
//! other, and any failure cancels the move, so none can apply late.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidemark_catalog::metadata::Metadata;
use tidemark_catalog::{CatalogCondition, CatalogOp, Item, MoveStep, Table, TableMove};
use tidemark_client::{NodeContext, PeekClient, StreamClient, UpdateStream, WriteClient, repartition_writes};
use tidemark_protocol::peek::Peek;
use tidemark_protocol::stream::{StreamSource, StreamStart};
use tidemark_protocol::write::{CommitRequest, DELETE, PartitionWrites, UPSERT};
use tidemark_repr::work::charge_rows;
use tidemark_repr::{RowBatch, RowBatchBuilder, RowPacker, SqlResult, Timestamp, planted};
use tidemark_runtime::pool::{self, Priority, TaskControl};
use tidemark_runtime::timing::MAINTENANCE_INTERVAL;
use tidemark_store::Selection;

/// The rows of the snapshot in one write. A log applies them within about one interval between cuts.
const PAGE_BYTES: usize = 1 << 20;
/// A round writes its changes once they have this size. Those of a key that is written often count only once in the target.
const MAX_ROUND_BYTES: usize = 8 << 20;

/// Runs the moves that the metadata assigns to this process, as long as the node runs.
pub(crate) async fn run_assigned_moves(node: &NodeContext) {
    let (control, mut tasks) = (&node.control, BTreeMap::new());
    let mut updates = control.watch_metadata();
    loop {
        let (catalog, mut previous_tasks) = (updates.borrow_and_update().catalog.clone(), std::mem::take(&mut tasks));
        for (id, &table_move) in catalog.list_table_moves() {
            let is_assigned =
                (table_move.copier, table_move.incarnation) == (control.get_node_id(), control.get_incarnation());
            let Some(item) = catalog.get_item(id).filter(|_| is_assigned) else { continue };
            let start_task = || {
                let writes = WriteClient::new(node.network.clone(), control.clone());
                let (peeks, streams) = (PeekClient::new(node), StreamClient::new(node));
                let copier = Copier {
                    node: node.clone(),
                    writes,
                    item: item.clone(),
                    table_move,
                    upper: table_move.started_at + 1,
                };
                // The writers of the table wait for its last round.
                pool::spawn_task(TaskControl::new(Priority::Foreground), copier.run_move(peeks, streams))
            };
            let key = (id, table_move.target.id);
            tasks.insert(key, previous_tasks.remove(&key).unwrap_or_else(start_task));
        }
        drop(previous_tasks);
        if updates.changed().await.is_err() {
            return;
        }
    }
}

struct Copier {
    node: NodeContext,
    writes: WriteClient,
    /// The table at the start of the move. No DDL changes its key.
    item: Arc<Item>,
    table_move: TableMove,
    /// The first time whose changes are not copied.
    upper: Timestamp,
}

impl Copier {
    /// Runs until the end of the move drops it.
    async fn run_move(mut self, peeks: PeekClient, streams: StreamClient) {
        let Err(error) = self.copy_and_switch(&peeks, &streams).await else { return };
        tracing::warn!(table = %self.item.name, %error, "cannot move the table; the coordinator will start another attempt");
        metrics::counter!("tidemark_table_move_failures_total").increment(1);
        while self.submit_step(MoveStep::Cancel).await.is_err() {
            tokio::time::sleep(MAINTENANCE_INTERVAL).await;
        }
    }

    async fn copy_and_switch(&mut self, peeks: &PeekClient, streams: &StreamClient) -> SqlResult<()> {
        let control = self.node.control.clone();
        let has_logs = |metadata: &Arc<Metadata>| {
            let mut logs = self.table_move.target.list_slots().map(|slot| metadata.catalog.get_slot_log(slot));
            logs.all(|log| metadata.logs.get(&log).is_some_and(|log| log.is_initialized))
        };
        control.watch_metadata().wait_for(has_logs).await.ok();
        control.wait_until_published(self.table_move.started_at).await;
        self.copy_snapshot(peeks).await?;
        let sources = self.item.list_partitions().map(|partition| StreamSource { partition, mfp: None });
        let mut stream = streams.open(sources.collect(), StreamStart::After { time: self.table_move.started_at });
        loop {
            let published = control.get_published().timestamp;
            self.copy_changes(&mut stream, published).await?;
            if self.upper > published {
                break;
            }
        }
        self.submit_step(MoveStep::Freeze).await?;
        let Some(frozen_at) =
            control.get_metadata().catalog.get_table_move(self.item.id).and_then(|running| running.frozen_at)
        else {
            return Ok(());
        };
        while self.upper <= frozen_at && !planted::is_active("switch-before-last-changes") {
            self.copy_changes(&mut stream, frozen_at).await?;
        }
        self.submit_step(MoveStep::Switch).await
    }

    fn get_table(&self) -> &Table {
        self.item.as_table().expect("only a table has a move")
    }

    async fn submit_step(&self, step: MoveStep) -> SqlResult<()> {
        let operation = CatalogOp::MoveTable { id: self.item.id, generation: self.table_move.target.id, step };
        self.node.control.execute_ddl(vec![operation]).await.map(drop)
    }

    async fn copy_snapshot(&self, peeks: &PeekClient) -> SqlResult<()> {
        let build_peek = |partition| Peek {
            partition,
            unchanged_since: None,
            selection: Selection::All,
            plan: None,
            max_bytes: usize::MAX,
        };
        let partitions = self.item.list_partitions().map(build_peek).collect();
        let mut scan = peeks.start_paged_scan(self.table_move.started_at, partitions, Vec::new());
        while let Some(rows) = scan.receive_rows(PAGE_BYTES).await? {
            self.write_changes(rows.iter().map(|(row, _)| (row, UPSERT)).collect()).await?;
        }
        Ok(())
    }

    /// Runs one round: copies the changes through `timestamp`, or else [`MAX_ROUND_BYTES`] of them.
    async fn copy_changes(&mut self, stream: &mut UpdateStream, timestamp: Timestamp) -> SqlResult<()> {
        let (mut updates, mut byte_count) = (RowBatchBuilder::new(), 0);
        while self.upper <= timestamp && byte_count < MAX_ROUND_BYTES {
            let advance =
                stream.recv().await.map_err(|error| error.to_sql_error(&self.node.control.get_metadata().catalog))?;
            for update in advance.updates {
                charge_rows(update.batch.rows.len());
                byte_count += update.batch.get_byte_size();
                updates.push_batch(&update.batch.rows);
            }
            self.upper = advance.upper;
        }
        let (difference, mut changes, mut packer) =
            (updates.finish_consolidated(), RowBatchBuilder::new(), RowPacker::new());
        // A row that replaces a longer one would keep its last columns, so the old row is deleted first.
        for (row, _) in difference.iter().filter(|(_, diff)| *diff < 0) {
            changes.push(packer.pack(self.get_table().key_columns.iter().map(|column| row.get_datum(*column))), DELETE);
        }
        difference.iter().filter(|(_, diff)| *diff > 0).for_each(|(row, _)| changes.push(row, UPSERT));
        self.write_changes(changes.finish()).await
    }

    async fn write_changes(&self, changes: RowBatch) -> SqlResult<()> {
        let (table, target) = (self.get_table(), self.table_move.target);
        metrics::counter!("tidemark_table_move_changes_total").increment(changes.len() as u64);
        let (partition, key_columns) = (self.item.get_partition(0), table.key_columns.clone());
        let writes = PartitionWrites { partition, key_columns, changes, kept_columns: Vec::new() };
        let mut request =
            CommitRequest { writes: repartition_writes(&writes, table, target), ..CommitRequest::default() };
        // After a cancellation, the client would otherwise send these rows to the current generation.
        request
            .dependencies
            .conditions
            .push(CatalogCondition::TableGeneration { table: self.item.id, generation: target.id });
        Ok(self.writes.commit(request).await.map(drop)?)
    }
}
