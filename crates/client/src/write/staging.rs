//! Sends a large transaction to its logs in chunks, before one small request commits it.
//!
//! A chunk has an index in its stage, so sending it twice is harmless, and no failure here can have committed anything.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use tidemark_protocol::write::{
    CommitError, CommitRequest, PartitionReads, PartitionWrites, StageId, StageStep, Submission, SubmissionKind,
    WriteResponse, get_write_buffer_bytes,
};
use tidemark_repr::{Key, LogId, PartitionId, RowBatch, SqlError, SqlResult};
use tidemark_runtime::task::spawn_blocking;
use tidemark_runtime::timing::{OPERATION_TIMEOUT, RETRY_INTERVAL};
use tidemark_timeline::TransactionId;
use tokio::time::{Instant, sleep};

use super::client::{SINGLE_LOG_LIFETIME_MS, WriteClient, build_timeout_error};
use super::route::Delivery;

/// The size of a chunk, which is that of a log entry.
const MAX_CHUNK_BYTES: usize = 1 << 20;
/// The leader hashes and validates this many keys in about a millisecond, during which its other writers wait.
const MAX_CHUNK_KEY_COUNT: usize = 8192;
/// Half of the default `--max-uncut-bytes`, so that one large transaction leaves room for the others.
const MAX_BYTES_IN_FLIGHT: usize = 4 << 20;
const MAX_CHUNKS_IN_FLIGHT: usize = 32;
/// A sixth of a lease.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(5);

/// Returns whether `request` is too large for one submission per log.
pub(super) fn needs_stage(request: &CommitRequest) -> bool {
    !request.spilled_writes.is_empty()
        || !request.spilled_keys.is_empty()
        || request.get_byte_size() > get_write_buffer_bytes()
}

/// Moves the changes and the read keys of `request` to the result, and leaves placeholders.
pub(super) fn extract_content(request: &mut CommitRequest) -> CommitRequest {
    let partitions = BTreeSet::from_iter(request.list_change_counts().map(|(partition, _)| partition));
    let placeholders = partitions.into_iter().map(|partition| PartitionWrites {
        partition,
        key_columns: Vec::new(),
        changes: RowBatch::default(),
        kept_columns: Vec::new(),
    });
    let take_keys = |reads: &mut PartitionReads| PartitionReads {
        keys: std::mem::take(&mut reads.keys),
        ..PartitionReads::new(reads.partition)
    };
    CommitRequest {
        reads: request.reads.iter_mut().map(take_keys).collect(),
        writes: std::mem::replace(&mut request.writes, placeholders.collect()),
        spilled_keys: std::mem::take(&mut request.spilled_keys),
        spilled_writes: std::mem::take(&mut request.spilled_writes),
        ..CommitRequest::default()
    }
}

fn get_chunk_bytes() -> usize {
    MAX_CHUNK_BYTES.min(get_write_buffer_bytes())
}

fn split_keys(partition: PartitionId, keys: &[Key]) -> Vec<CommitRequest> {
    let max_key_bytes = keys.iter().map(|key| key.len() + 1).max().unwrap_or(1);
    let build_chunk = |keys: &[Key]| CommitRequest {
        reads: vec![PartitionReads { keys: keys.to_vec(), ..PartitionReads::new(partition) }],
        ..CommitRequest::default()
    };
    keys.chunks((get_chunk_bytes() / max_key_bytes).clamp(1, MAX_CHUNK_KEY_COUNT)).map(build_chunk).collect()
}

/// Splits large elements of `writes` and combines small ones. Each chunk concerns one partition.
fn split_writes(writes: &[PartitionWrites]) -> Vec<CommitRequest> {
    let (mut chunks, mut room_bytes) = (Vec::<CommitRequest>::new(), 0);
    for writes in writes.iter().filter(|writes| !writes.changes.is_empty()) {
        let mut remaining = writes.changes.clone();
        let chunk_bytes = get_chunk_bytes().min(remaining.get_byte_size() / remaining.len() * MAX_CHUNK_KEY_COUNT);
        while !remaining.is_empty() {
            if room_bytes == 0 || chunks.last().is_none_or(|chunk| chunk.writes[0].partition != writes.partition) {
                chunks.push(CommitRequest::default());
                room_bytes = chunk_bytes;
            }
            let changes = remaining.split_prefix(room_bytes);
            room_bytes = room_bytes.saturating_sub(changes.get_byte_size());
            chunks.last_mut().expect("a chunk is open").writes.push(PartitionWrites { changes, ..writes.clone() });
        }
    }
    chunks
}

fn list_partitions(request: &CommitRequest) -> impl Iterator<Item = PartitionId> {
    request.reads.iter().map(|reads| reads.partition).chain(request.writes.iter().map(|writes| writes.partition))
}

/// Returns the next chunks of `content` and advances `position`, which counts its spilled keys, its spilled writes, and what
/// it has in memory as one. Returns `None` at the end.
fn read_chunks(content: &CommitRequest, position: &mut usize) -> SqlResult<Option<Vec<CommitRequest>>> {
    if let Some(keys) = content.spilled_keys.get(*position) {
        *position += 1;
        return Ok(Some(split_keys(keys.partition, &keys.read_keys()?)));
    }
    let Some(remaining) = content.spilled_writes.get(*position - content.spilled_keys.len()..) else { return Ok(None) };
    if remaining.is_empty() {
        *position += 1;
        let key_chunks = content.reads.iter().flat_map(|reads| split_keys(reads.partition, &reads.keys));
        return Ok(Some(key_chunks.chain(split_writes(&content.writes)).collect()));
    }
    let (mut writes, mut byte_count, mut remaining) = (Vec::new(), 0, remaining.iter());
    while let Some(spilled) =
        remaining.next().filter(|_| byte_count < get_chunk_bytes() && writes.len() < MAX_CHUNK_KEY_COUNT)
    {
        byte_count += spilled.get_byte_size();
        writes.extend(spilled.read_group()?);
        *position += 1;
    }
    Ok(Some(split_writes(&writes)))
}

impl WriteClient {
    /// Sends `content` to a new stage, and makes `parts`, which have its placeholders, commit that stage.
    pub(super) async fn stage_content(
        &self,
        content: Arc<CommitRequest>,
        parts: &mut BTreeMap<LogId, CommitRequest>,
    ) -> Result<(), CommitError> {
        metrics::counter!("tidemark_sql_staged_commits_total").increment(1);
        let stage: StageId = rand::random();
        let logs = parts.iter().flat_map(|(log, part)| list_partitions(part).map(|partition| (partition, *log)));
        let (logs, mut chunk_counts) = (BTreeMap::from_iter(logs), BTreeMap::<LogId, u32>::new());
        let pieces = stream::unfold(0, move |mut position| {
            let content = content.clone();
            async move {
                let job = spawn_blocking(move || (read_chunks(&content, &mut position), position));
                let (chunks, position) =
                    job.await.unwrap_or_else(|error| (Err(SqlError::internal(error.to_string())), 0));
                let chunks = chunks.transpose()?.map(|chunks| stream::iter(chunks).map(Ok));
                Some((chunks.map_err(CommitError::Refused), position))
            }
        });
        let window = &tokio::sync::Semaphore::new(MAX_BYTES_IN_FLIGHT);
        let chunks = pieces.try_flatten().boxed();
        let delivery = chunks.try_for_each_concurrent(MAX_CHUNKS_IN_FLIGHT, |mut chunk: CommitRequest| {
            let log = logs[&list_partitions(&chunk).next().expect("a chunk is not empty")];
            let chunk_count = chunk_counts.entry(log).or_default();
            chunk.stage = Some((stage, StageStep::Append(*chunk_count)));
            chunk.read_timestamp = parts[&log].read_timestamp;
            *chunk_count += 1;
            async move {
                let _permit = window.acquire_many(chunk.get_byte_size().min(MAX_CHUNK_BYTES) as u32).await;
                self.deliver_step(log, chunk).await
            }
        });
        tokio::select! {
            biased;
            result = delivery => result?,
            error = self.renew_leases(stage, parts.keys().copied().collect()) => return Err(error),
        }
        for (log, chunk_count) in chunk_counts {
            parts.entry(log).and_modify(|part| part.stage = Some((stage, StageStep::Commit(chunk_count))));
        }
        Ok(())
    }

    /// Keeps `stage` in `logs` while the chunks of other logs are sent. It returns only after a failure.
    async fn renew_leases(&self, stage: StageId, logs: Vec<LogId>) -> CommitError {
        let request = CommitRequest { stage: Some((stage, StageStep::Renew)), ..CommitRequest::default() };
        loop {
            sleep(RENEWAL_INTERVAL).await;
            if let Err(error) = try_join_all(logs.iter().map(|log| self.deliver_step(*log, request.clone()))).await {
                return error;
            }
        }
    }

    /// Repeats `request` until a cut has applied it.
    async fn deliver_step(&self, log: LogId, request: CommitRequest) -> Result<(), CommitError> {
        let (route, request, expiry) = (self.ensure_route(log), Arc::new(request), Instant::now() + OPERATION_TIMEOUT);
        while Instant::now() < expiry {
            let deadline = self.workers.control.get_published().timestamp + SINGLE_LOG_LIFETIME_MS;
            let id = TransactionId { deadline, nonce: rand::random() };
            let submission = Submission { id, kind: SubmissionKind::Commit, request: request.clone() };
            match route.deliver_submission(&submission, expiry).await {
                Delivery::Answered(WriteResponse::Committed(_)) => return Ok(()),
                Delivery::Answered(WriteResponse::Conflict) => return Err(CommitError::Conflict),
                Delivery::Answered(WriteResponse::Refused(error)) => return Err(CommitError::Refused(error)),
                _ => sleep(RETRY_INTERVAL).await,
            }
        }
        Err(build_timeout_error())
    }
}
