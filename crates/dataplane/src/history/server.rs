//! The worker's side of [history requests](tidemark_protocol::history).

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tidemark_protocol::history::{
    Extent, HistoryOperation, HistoryReply, HistoryRequest, HistoryResponse, HistorySpan,
};
use tidemark_protocol::replica::Refusal;
use tidemark_repr::{Diff, PartitionId, RowBatchBuilder, SqlError, SqlState, Timestamp, UpdateBatch, work};
use tidemark_runtime::pool::{self, Priority};
use tidemark_runtime::timing::OPERATION_TIMEOUT;
use tidemark_store::{RowClass, Scan, Selection};
use tokio::time::Instant;

use super::FilePurpose;
use super::chunks::ChangeReader;
use super::directory::PartReader;
use super::file::FileWriter;
use super::file_set::FileSet;
use crate::host::{HostState, Replica};

/// The size of the rows or changes in one reply.
const REPLY_BYTES: usize = 1 << 20;
const MAX_CURSOR_COUNT: usize = 1024;

/// An operation that takes several requests.
enum Cursor {
    Scan(Box<Scan>, Timestamp),
    /// The updates of files with their sign, which precede the rows of the scan in a snapshot.
    Snapshot(Box<PartReader>, Diff, Box<Scan>, Timestamp),
    Changes(ChangeReader),
    File(Box<FileWriter>),
}

pub(crate) struct HistoryServer {
    process_nonce: u64,
    /// Each cursor with the time of its last request.
    cursors: Mutex<BTreeMap<u64, (Cursor, Instant)>>,
}

impl HistoryServer {
    pub fn new() -> Self {
        Self { process_nonce: rand::random(), cursors: Mutex::default() }
    }

    pub fn expire_cursors(&self) {
        self.cursors.lock().retain(|_, (_, used_at)| used_at.elapsed() < OPERATION_TIMEOUT);
    }

    fn insert_cursor(&self, cursor: Cursor) -> Result<u64, Refusal> {
        let (mut cursors, id) = (self.cursors.lock(), rand::random());
        if cursors.len() >= MAX_CURSOR_COUNT {
            return Err(Refusal::Unavailable);
        }
        cursors.insert(id, (cursor, Instant::now()));
        Ok(id)
    }

    fn remove_cursor(&self, id: u64) -> Result<Cursor, Refusal> {
        self.cursors.lock().remove(&id).map(|(cursor, _)| cursor).ok_or(Refusal::Unavailable)
    }

    pub async fn handle_request(host: Arc<HostState>, request: HistoryRequest) -> HistoryResponse {
        let partition = request.partition;
        let response = Self::run_operation(&host, request).await;
        let metadata = host.cluster.get_metadata();
        // A former archiver has deleted its files, which its successor may have copied after it was asked.
        let is_former_archiver =
            metadata.catalog.get_item(partition.collection).is_some_and(|item| item.get_retain_history_ms() > 0)
                && !metadata.list_archivers(partition).any(|node| node == host.cluster.node_id)
                && !metadata.get_replicas(partition).contains(&host.cluster.node_id);
        match response {
            Err(Refusal::Compacted { .. }) if is_former_archiver => Err(Refusal::Unavailable),
            response => response,
        }
    }

    async fn run_operation(host: &HostState, request: HistoryRequest) -> HistoryResponse {
        let (server, HistoryRequest { partition, process_nonce, operation }) = (&host.history_server, request);
        if process_nonce.is_some_and(|nonce| nonce != server.process_nonce) {
            return Err(Refusal::Unavailable);
        }
        let replica = host.replicas.load().get(&partition).cloned();
        let replica = replica.as_deref();
        match operation {
            HistoryOperation::FindSpan(from) => {
                server.find_span(host, partition, replica, from).map(HistoryReply::Span)
            }
            HistoryOperation::ReadChanges(after) => {
                server.continue_changes(host.open_local_changes(partition, replica, after, REPLY_BYTES)?).await
            }
            HistoryOperation::OpenScan(timestamp, selection) => {
                let scan = host.open_local_scan(partition, replica, timestamp, &selection, RowClass::ALL).await?;
                server.start_scan(Box::new(scan), timestamp).await
            }
            HistoryOperation::OpenSnapshot(timestamp) => {
                server.open_snapshot(host, partition, replica, timestamp).await
            }
            HistoryOperation::ListIntervals => {
                Ok(HistoryReply::Intervals(host.history.get_files(partition).list_intervals()))
            }
            HistoryOperation::FindChanges(from) => {
                find_changes_since(host, partition, replica, from).map(HistoryReply::Since)
            }
            HistoryOperation::ListIntactIntervals => {
                Ok(HistoryReply::Intervals(host.history.get_files(partition).list_intact_intervals()))
            }
            HistoryOperation::GetComparedUpper => {
                Ok(HistoryReply::ComparedUpper(host.history.get_files(partition).compared_upper))
            }
            HistoryOperation::ListErrorIntervals(times) => {
                let intervals = host.history.read_error_intervals(partition, times).await;
                intervals.map(HistoryReply::ErrorIntervals).map_err(|_| Refusal::Unavailable)
            }
            HistoryOperation::ContinueScan(cursor) => match server.remove_cursor(cursor)? {
                Cursor::Scan(scan, timestamp) => server.continue_scan(scan, timestamp, Vec::new()).await,
                Cursor::Snapshot(reader, sign, scan, timestamp) => {
                    server.continue_snapshot(reader, sign, scan, timestamp).await
                }
                Cursor::Changes(reader) => server.continue_changes(reader).await,
                Cursor::File(_) => Err(Refusal::Unavailable),
            },
            HistoryOperation::WriteFile { cursor, batches, extent } => {
                server.write_file(host, partition, cursor, batches, extent).await.map(HistoryReply::Written)
            }
        }
    }

    fn find_span(
        &self,
        host: &HostState,
        partition: PartitionId,
        replica: Option<&Replica>,
        from: Timestamp,
    ) -> Result<Option<HistorySpan>, Refusal> {
        let metadata = host.cluster.get_metadata();
        // The files are listed last, so they have what has left memory. Both spans need the same list to miss no damage.
        let memory_read =
            replica.map(|replica| (replica, replica.read_store(|store| store.get_changes(from, 0)).err()));
        let files = host.history.get_files(partition);
        let live_span = match memory_read {
            Some((replica, refusal)) => self.find_live_span(&files, replica, from, refusal),
            // The replica may have the time once it is registered.
            None if metadata.get_replicas(partition).contains(&host.cluster.node_id) => Err(Refusal::Unavailable),
            None if metadata.is_archiver(host.cluster.node_id, partition) => Ok(None),
            None => Err(Refusal::Unavailable),
        };
        let archived_span = self.find_archived_span(&files, from);
        if live_span.is_err() && archived_span.is_some_and(|span| span.since == from) {
            return Ok(archived_span);
        }
        Ok(live_span?.into_iter().chain(archived_span).min_by_key(|span| span.since))
    }

    /// `refusal` is the reason, if the memory of `replica` lacks the changes after `from`.
    fn find_live_span(
        &self,
        files: &FileSet,
        replica: &Replica,
        from: Timestamp,
        refusal: Option<Refusal>,
    ) -> Result<Option<HistorySpan>, Refusal> {
        let since = match refusal {
            _ if !replica.store.is_hydrated() => return Err(Refusal::Unavailable),
            None => from,
            Some(Refusal::Compacted { since }) => files.extend_since(since).max(from),
            Some(refusal) => return Err(refusal),
        };
        if from < since.min(files.damaged_upper) {
            return Err(Refusal::Unavailable);
        }
        let upper = replica.store.get_upper();
        let span = HistorySpan { since, upper, is_live: true, has_snapshot: false, process_nonce: self.process_nonce };
        Ok((upper > from + 1).then_some(span))
    }

    fn find_archived_span(&self, files: &FileSet, from: Timestamp) -> Option<HistorySpan> {
        let interval = files.list_intervals().into_iter().find(|interval| interval.end > from + 1)?;
        let since = interval.start.max(from);
        let upper = files.find_next_snapshot(since).map_or(interval.end, |timestamp| interval.end.min(timestamp + 1));
        let has_snapshot = files.find_contents(since).is_some_and(|parts| parts.len() == 1);
        Some(HistorySpan { since, upper, is_live: false, has_snapshot, process_nonce: self.process_nonce })
    }

    async fn continue_changes(&self, mut reader: ChangeReader) -> HistoryResponse {
        let (chunk, is_last) = reader.read_chunk().await.map_err(|_| Refusal::Unavailable)?;
        let cursor = if is_last { None } else { Some(self.insert_cursor(Cursor::Changes(reader))?) };
        Ok(HistoryReply::Changes(chunk.batches, chunk.upper, cursor))
    }

    /// Consolidates the snapshot if the `ReadLimits` allow it. Otherwise it is streamed, and has the size of its files.
    async fn open_snapshot(
        &self,
        host: &HostState,
        partition: PartitionId,
        replica: Option<&Replica>,
        timestamp: Timestamp,
    ) -> HistoryResponse {
        let create_plan = || host.plan_local_scan(partition, replica, timestamp, &Selection::All);
        let mut plan = create_plan()?;
        let is_snapshot_file = matches!(&plan.parts[..], [(file, _)] if file.extent.is_snapshot());
        if !is_snapshot_file {
            match host.load_parts(plan).await {
                Err(Refusal::Failed(error)) if error.state == SqlState::OUT_OF_MEMORY => plan = create_plan()?,
                result => return self.start_scan(Box::new(result?), timestamp).await,
            }
        }
        let reader = Box::new(host.history.create_reader(plan.parts));
        self.continue_snapshot(reader, plan.sign, Box::new(plan.scan), timestamp).await
    }

    async fn continue_snapshot(
        &self,
        mut reader: Box<PartReader>,
        sign: Diff,
        scan: Box<Scan>,
        timestamp: Timestamp,
    ) -> HistoryResponse {
        let (mut batches, mut byte_count) = (Vec::new(), 0);
        while byte_count < REPLY_BYTES as u64
            && let Some(changes) = reader.read_block().await.map_err(|_| Refusal::Unavailable)?
        {
            byte_count += super::count_batch_bytes(&changes.batches);
            batches.extend(changes.batches);
        }
        if batches.is_empty() {
            return self.start_scan(scan, timestamp).await;
        }
        let merge_batches = move || {
            let rows = batches.iter().flat_map(|batch| {
                work::charge_rows(batch.rows.len());
                batch.rows.iter().map(|(row, diff)| (row, sign * diff))
            });
            let errors = batches.iter().flat_map(|batch| &batch.errors);
            let errors = errors.map(|(error, diff)| (error.clone(), sign * diff)).collect();
            UpdateBatch { timestamp, rows: rows.collect(), errors }
        };
        let batch = pool::run_job(Priority::Background, merge_batches).await;
        Ok(HistoryReply::Rows(batch, Some(self.insert_cursor(Cursor::Snapshot(reader, sign, scan, timestamp))?)))
    }

    async fn start_scan(&self, scan: Box<Scan>, timestamp: Timestamp) -> HistoryResponse {
        let errors = scan.get_errors().to_vec();
        self.continue_scan(scan, timestamp, errors).await
    }

    async fn continue_scan(
        &self,
        mut scan: Box<Scan>,
        timestamp: Timestamp,
        errors: Vec<(SqlError, Diff)>,
    ) -> HistoryResponse {
        let read_rows = move || {
            let mut rows = RowBatchBuilder::new();
            while rows.get_byte_size() < REPLY_BYTES {
                scan.check_memory().map_err(|_| Refusal::Unavailable)?;
                let Some(chunk) = scan.next() else { break };
                work::charge_rows(chunk.len().max(1));
                rows.push_batch(&chunk);
            }
            Ok::<_, Refusal>((scan, rows.finish()))
        };
        let (scan, rows) = pool::run_job(Priority::Background, read_rows).await?;
        let cursor = if scan.is_exhausted() { None } else { Some(self.insert_cursor(Cursor::Scan(scan, timestamp))?) };
        Ok(HistoryReply::Rows(UpdateBatch { timestamp, rows, errors }, cursor))
    }

    async fn write_file(
        &self,
        host: &HostState,
        archive: PartitionId,
        cursor: Option<u64>,
        batches: Vec<UpdateBatch>,
        extent: Option<Extent>,
    ) -> Result<Option<u64>, Refusal> {
        // With older metadata, the worker would delete the file.
        let metadata = host.cluster.get_metadata();
        if !metadata.is_archiver(host.cluster.node_id, archive) {
            return Err(Refusal::Unavailable);
        }
        metadata.catalog.check_restore_not_finished().map_err(Refusal::Failed)?;
        let writer = match cursor.map(|cursor| self.remove_cursor(cursor)).transpose()? {
            Some(Cursor::File(writer)) => Some(*writer),
            Some(Cursor::Scan(..) | Cursor::Snapshot(..) | Cursor::Changes(_)) => return Err(Refusal::Unavailable),
            None => None,
        };
        let describe_error = |error| {
            Refusal::Failed(SqlError::new(SqlState::DISK_FULL, format!("cannot write a history file: {error}")))
        };
        let writer =
            host.history.write_batches(writer, batches, FilePurpose::RetainedSnapshot).await.map_err(describe_error)?;
        match extent {
            Some(extent) => {
                host.history.finish_file(writer, archive, extent).await.map(|()| None).map_err(describe_error)
            }
            None => self.insert_cursor(Cursor::File(Box::new(writer))).map(Some),
        }
    }
}

/// See [`HistoryOperation::FindChanges`].
fn find_changes_since(
    host: &HostState,
    partition: PartitionId,
    replica: Option<&Replica>,
    from: Timestamp,
) -> Result<Option<Timestamp>, Refusal> {
    // Its checkpoint may have the changes. A retiring replica is not waited for, because it may never catch up.
    if replica.is_none() && host.cluster.get_metadata().get_archive_replicas(partition).contains(&host.cluster.node_id)
    {
        return Err(Refusal::Unavailable);
    }
    let memory_since = replica.and_then(|replica| {
        Some(from.max(replica.store.get_since())).filter(|since| since + 1 < replica.store.get_upper())
    });
    Ok(host.history.get_files(partition).find_changes_since(from).into_iter().chain(memory_since).min())
}
