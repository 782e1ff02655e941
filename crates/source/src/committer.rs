//! The offset protocol, which is the same for every kind of upstream.
//!
//! # Invariant
//!
//! At every timestamp, the tables of a source have exactly the upstream's changes through the offset in its progress table.
//!
//! Each batch is one serializable transaction. It writes its rows and the new offset, and it has read the progress table as of this
//! committer's previous commit. So it commits only if nobody else has written that table since, and the stored offset is then the
//! one at which the batch starts. The first commit only raises the epoch, which fails all later commits of earlier committers. After
//! any failure, also one with an unknown outcome, a committer sends no further batch: its successor reads what is stored.
//!
//! An offset is reported to the connector, and a further batch is sent, only after the commit is published, when no fault can undo it.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidemark_catalog::{Catalog, CatalogCondition, CatalogOp, Source, SourceOp};
use tidemark_protocol::write::{CommitRequest, PartitionReads, PartitionWrites, UPSERT};
use tidemark_repr::{CollectionId, Datum, PartitionId, Row, SqlError, SqlResult, Timestamp, planted};
use tidemark_runtime::pool::{self, Priority, TaskControl};

use crate::batch::{Batch, BatchQueue};
use crate::error::{SourceError, SourceResult};
use crate::{Clients, Progress};

/// An error can quote a value of any size.
const MAX_ERROR_BYTES: usize = 4096;

fn build_view_error(error: SqlError) -> SourceError {
    let detail = error.detail.as_ref().map_or(String::new(), |detail| format!(" ({detail})"));
    SourceError::new_fatal(
        format!("a view cannot follow a change of the upstream's columns: {}{detail}", error.message),
        "Replace or drop that view, and run ALTER SOURCE ... RESUME.",
    )
}

/// The only writer of a source during one epoch.
pub struct Committer<'a> {
    clients: &'a Arc<Clients>,
    source: &'a Source,
    /// The row that the last successful commit wrote.
    progress: Progress,
    /// The timestamp of that commit.
    timestamp: Timestamp,
}

impl<'a> Committer<'a> {
    /// Starts the next epoch. Also returns a catalog that has all changes of the earlier epochs.
    pub async fn start_epoch(clients: &'a Arc<Clients>, source: &'a Source) -> SqlResult<(Self, Arc<Catalog>)> {
        let snapshot = clients.reads.acquire_read_snapshot().await;
        let mut stored = Progress::read_table(&clients.peeks, source.progress_table, snapshot.timestamp).await?;
        let column_count = snapshot.catalog.require_item(source.progress_table)?.get_columns().len();
        stored.lacks_last_column = column_count < Progress::list_columns().len();
        let mut committer = Self { clients, source, progress: stored.clone(), timestamp: snapshot.timestamp };
        committer.commit_request(CommitRequest::default(), Progress { epoch: stored.epoch + 1, ..stored }).await?;
        let metadata = clients.control.wait_for_metadata(clients.control.get_published().metadata_version).await;
        Ok((committer, metadata.catalog.clone()))
    }

    pub fn get_progress(&self) -> &Progress {
        &self.progress
    }

    /// Commits the batches of `queue` until it ends or one fails.
    pub async fn commit_batches(&mut self, queue: &BatchQueue) -> SourceResult<()> {
        while let Some(batch) = queue.pop_batches().await {
            let offset = batch.retained_offset.as_ref().unwrap_or(&batch.offset).clone();
            self.commit_batch(batch).await?;
            queue.set_stored_offset(offset);
        }
        Ok(())
    }

    async fn commit_batch(&mut self, batch: Batch) -> SourceResult<()> {
        let is_stalled = batch.is_behind && self.progress.offset.as_ref() == Some(&batch.offset);
        let error = self.progress.error.clone().filter(|_| is_stalled);
        let Batch { snapshots, mut changes, offset, upstream_time_us, last_transaction, state, mut operations, .. } =
            batch;
        if let Some(snapshots) = snapshots {
            // If another committer writes the tables meanwhile, this batch conflicts.
            let work = snapshots.reduce_changes(self.clients.clone());
            let reduced = pool::spawn_task(TaskControl::new(Priority::Background), work).await?;
            let later = std::mem::replace(&mut changes, reduced);
            changes.append_changes(later)?;
        }
        let (mut request, Source { name, version, .. }) = (changes.into_request(), self.source);
        let lacks_last_column = self.progress.lacks_last_column && state.is_none();
        if self.progress.lacks_last_column && state.is_some() {
            let (table, column) =
                (self.source.progress_table, Progress::list_columns().pop().expect("there are columns"));
            operations.push(CatalogOp::AddColumn {
                table,
                column,
                default: None,
                existing_value: Row::pack([Datum::Null]),
            });
        }
        let control = &self.clients.control;
        let catalog = control.wait_for_metadata(control.get_published().metadata_version).await.catalog.clone();
        let operations = tidemark_sql::append_view_changes(&catalog, operations).map_err(build_view_error)?;
        // A batch proves that the takeover of the slot has succeeded.
        if catalog.get_sources().require_source(name)?.is_restored {
            let takeover = SourceOp::SetSlotOwnership { name: name.clone(), version: *version, is_owner: true };
            request.dependencies.operations.push(takeover.into());
        }
        let update =
            state.map(|state| SourceOp::RecordState { name: name.clone(), version: *version, state, operations });
        request.dependencies.operations.extend(update.map(CatalogOp::from));
        let mut row_counts = BTreeMap::<CollectionId, u64>::new();
        for (partition, change_count) in request.list_change_counts() {
            *row_counts.entry(partition.collection).or_default() += change_count as u64;
        }
        let mut permits = Vec::new();
        for table in row_counts.keys() {
            permits.push(self.clients.admission.admit_write(*table).await);
        }
        if planted::is_active("source-offset-after-rows") {
            self.commit_request(std::mem::take(&mut request), self.progress.clone()).await?;
        }
        let (epoch, offset, upstream_time_us) = (self.progress.epoch, Some(offset), Some(upstream_time_us));
        let progress = Progress { epoch, offset, upstream_time_us, error, last_transaction, lacks_last_column };
        self.commit_request(request, progress).await?;
        metrics::counter!("tidemark_source_changes_total", "source" => name.clone())
            .increment(row_counts.values().sum());
        row_counts.into_iter().for_each(|(table, row_count)| self.clients.admission.record_commit(table, row_count));
        Ok(())
    }

    /// Stores `error`, and stops the source if it is fatal. This fails if a later epoch has started, whose progress can be the cause.
    pub async fn report_error(mut self, error: &SourceError) -> SqlResult<()> {
        let (mut request, mut text) = (CommitRequest::default(), error.format_text());
        text.truncate(text.floor_char_boundary(MAX_ERROR_BYTES));
        let Source { name, version, .. } = self.source;
        if let SourceError::Superseded(_) = error {
            let release = SourceOp::SetSlotOwnership { name: name.clone(), version: *version, is_owner: false };
            request.dependencies.operations.push(release.into());
        }
        if !matches!(error, SourceError::Transient(_)) {
            request
                .dependencies
                .operations
                .push(SourceOp::Stop { name: name.clone(), version: *version, error: text }.into());
            return self.commit_request(request, Progress { error: None, ..self.progress.clone() }).await;
        }
        self.commit_request(request, Progress { error: Some(text), ..self.progress.clone() }).await
    }

    async fn commit_request(&mut self, mut request: CommitRequest, progress: Progress) -> SqlResult<()> {
        let partition = PartitionId::new(self.source.progress_table, 0);
        request.dependencies.conditions.push(CatalogCondition::ItemExists(partition.collection));
        request.read_timestamp = self.timestamp;
        if !planted::is_active("source-offset-unchecked") {
            request.reads.push(PartitionReads { is_whole: true, ..PartitionReads::new(partition) });
        }
        let changes = [(progress.pack_row(), UPSERT)].into_iter().collect();
        request.writes.push(PartitionWrites { partition, key_columns: vec![0], changes, kept_columns: Vec::new() });
        let timestamp = self.clients.writes.commit(request).await?;
        self.clients.control.wait_until_published(timestamp).await;
        (self.timestamp, self.progress) = (timestamp, progress);
        Ok(())
    }
}
