//! Sends the snapshots of streams. Those that open together share scans.
//!
//! A worker that starts opens a stream for each input of each view, all at one timestamp. That time is
//! older than the indexes, so a scan must undo changes, which is the same for all of them. They also
//! share one index of their filters.
//!
//! The streams of a scan advance together. They have one connection, and a client grants credit for a
//! snapshot whether or not its consumer reads. A stream whose functions may be slow gets its own scan. So does one
//! whose filter lists the keys of an index, which reads only their rows.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use smallvec::SmallVec;
use tidemark_expr::ScalarExpr;
use tidemark_protocol::replica::Refusal;
use tidemark_protocol::stream::{StreamResponse, measure_credit_bytes};
use tidemark_repr::hash::HashMap;
use tidemark_repr::{Diff, RowBatch, RowBatchBuilder, SqlError, Timestamp, UpdateBatch};
use tidemark_store::{Scan, Selection};
use tokio::sync::oneshot;

use super::server::StreamTask;
use super::transformation::Transformation;
use super::transformer::has_builtin;
use crate::host::Urgency;

/// How long a snapshot waits for others to share its scan.
const GATHER_DELAY: Duration = Duration::from_millis(10);
/// The scan of a partition with fewer rows costs less than that delay.
const MIN_SHARED_ROW_COUNT: usize = 30_000;

/// What a stream receives of its source's state at its start.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum SnapshotContents {
    RowsAndErrors,
    Errors,
}

/// A stream during its snapshot.
struct Member {
    task: StreamTask,
    contents: SnapshotContents,
    /// Returns `task`. It is closed when the stream is.
    reply: oneshot::Sender<Result<StreamTask, Refusal>>,
}

/// The address of a replica, and the time of a snapshot.
type ScanKey = (usize, Timestamp);

/// The streams of one connection that wait for [`GATHER_DELAY`].
#[derive(Clone, Default)]
pub(super) struct SnapshotQueue(Arc<Mutex<HashMap<ScanKey, Vec<Member>>>>);

impl SnapshotQueue {
    /// Sends the `contents` at `as_of` on the stream of `task` and completes that time.
    pub async fn send_snapshot(
        &self,
        task: StreamTask,
        as_of: Timestamp,
        contents: SnapshotContents,
    ) -> Result<StreamTask, Refusal> {
        task.replica.wait_until_complete(as_of).await?;
        let can_fail = task.stream.mfp.as_ref().is_some_and(|mfp| mfp.list_scalars().any(ScalarExpr::can_fail));
        let task = if contents == SnapshotContents::RowsAndErrors || can_fail {
            self.send_scanned_chunks(task, as_of, contents).await?
        } else {
            let errors = task.host.open_scan(&task.replica, as_of, Selection::All).await?.get_errors().to_vec();
            send_chunk(&task, contents, Ok(SmallVec::new()), as_of, errors).await?;
            task
        };
        task.send_advance(SmallVec::new(), as_of, as_of + 1).await.map(|()| task)
    }

    async fn send_scanned_chunks(
        &self,
        task: StreamTask,
        as_of: Timestamp,
        contents: SnapshotContents,
    ) -> Result<StreamTask, Refusal> {
        let (reply, result) = oneshot::channel();
        let member = Member { task, contents, reply };
        if let Some(scan) = start_index_scan(&member.task, as_of) {
            tidemark_runtime::spawn(send_scan(vec![member], scan, as_of));
        } else if member.task.stream.mfp.as_deref().is_some_and(has_builtin)
            || member.task.replica.store.get_stats().row_count < MIN_SHARED_ROW_COUNT
        {
            tidemark_runtime::spawn(serve_members(vec![member], as_of));
        } else {
            self.add_member(member, as_of);
        }
        result.await.unwrap_or(Err(Refusal::Unavailable))
    }

    fn add_member(&self, member: Member, as_of: Timestamp) {
        let (key, thread_count) =
            ((Arc::as_ptr(&member.task.replica).addr(), as_of), member.task.host.config.scan_threads);
        let mut groups = self.0.lock();
        let group = groups.entry(key).or_default();
        group.push(member);
        if group.len() > 1 {
            return;
        }
        let queue = self.clone();
        tidemark_runtime::spawn(async move {
            tokio::time::sleep(GATHER_DELAY).await;
            let mut members = queue.0.lock().remove(&key).unwrap_or_default();
            // With one scan per thread, no thread transforms more rows than it would without sharing.
            let scan_length = members.len().div_ceil(thread_count);
            while !members.is_empty() {
                tidemark_runtime::spawn(serve_members(
                    members.split_off(members.len().saturating_sub(scan_length)),
                    as_of,
                ));
            }
        });
    }
}

struct SharedScan {
    scan: Scan,
    as_of: Timestamp,
    transformation: Transformation,
}

impl SharedScan {
    /// Transforms one chunk, and returns whether there is more input and room for more output.
    fn run_step(&mut self) -> bool {
        let Some(rows) = self.scan.next() else { return false };
        let input = UpdateBatch::new(self.as_of, rows);
        self.transformation.push_input(&input);
        self.transformation.has_room()
    }
}

/// Starts reading the rows of the keys that the filter of `task` lists, if a complete index has them and `as_of` is in memory.
fn start_index_scan(task: &StreamTask, as_of: Timestamp) -> Option<Scan> {
    let mfp = task.stream.mfp.as_ref()?;
    let (metadata, key_columns) = (task.host.cluster.get_metadata(), task.replica.store.get_key_columns());
    let indexes = metadata.catalog.list_index_columns(task.replica.id.collection);
    let mut lookups: Vec<_> = indexes.filter_map(|index| mfp.find_required_keys(index)).collect();
    lookups.sort_by_key(|(columns, _)| Reverse((*columns == key_columns, columns.len())));
    for (columns, keys) in lookups {
        let scan =
            task.replica.start_scan(as_of, Selection::Keys { columns: columns.into(), keys: keys.into() }).ok()?;
        if !scan.is_sequential() {
            return Some(scan);
        }
    }
    None
}

/// Sends the snapshot chunks of `members`, of which there is at least one, from one scan of all rows.
async fn serve_members(members: Vec<Member>, as_of: Timestamp) {
    metrics::counter!("tidemark_snapshot_scans_total").increment(1);
    match members[0].task.host.open_scan(&members[0].task.replica, as_of, Selection::All).await {
        Ok(scan) => send_scan(members, scan, as_of).await,
        Err(refusal) => members.into_iter().for_each(|member| drop(member.reply.send(Err(refusal.clone())))),
    }
}

/// Sends the rows of `scan` to `members`, of which there is at least one.
async fn send_scan(members: Vec<Member>, scan: Scan, as_of: Timestamp) {
    let host = members[0].task.host.clone();
    // The rows of a few keys fit one slice, which must not wait for large scans.
    let mut urgency = if scan.is_sequential() { Urgency::Background } else { Urgency::Interactive };
    let mut errors = scan.get_errors().to_vec();
    let transformation = Transformation::new(members.iter().map(|member| member.task.stream.mfp.as_deref()));
    let mut job = SharedScan { scan, as_of, transformation };
    // A member that has left keeps its index, and its output is discarded.
    let mut members: Vec<_> = members.into_iter().map(Some).collect();
    while members.iter().any(Option::is_some) {
        job = host.scan_pool.run_slice(urgency, job, SharedScan::run_step).await;
        urgency = Urgency::Background;
        for (index, member) in members.iter_mut().enumerate() {
            let outputs = job.transformation.take_outputs(index);
            let Some(Member { task, contents, mut reply }) = member.take() else { continue };
            let result = tokio::select! {
                result = send_chunk(&task, contents, outputs, as_of, errors.clone()) => result,
                () = reply.closed() => continue,
            };
            match result {
                Ok(()) if !job.scan.is_exhausted() && !reply.is_closed() => {
                    *member = Some(Member { task, contents, reply })
                }
                result => drop(reply.send(result.map(|()| task))),
            }
        }
        errors.clear();
    }
}

/// Sends `errors` and `outputs` as one chunk. An empty one shows that the scan runs.
async fn send_chunk(
    task: &StreamTask,
    contents: SnapshotContents,
    outputs: Result<SmallVec<[UpdateBatch; 1]>, Refusal>,
    as_of: Timestamp,
    mut errors: Vec<(SqlError, Diff)>,
) -> Result<(), Refusal> {
    task.wait_for_credit().await;
    task.hold.renew(as_of);
    let mut outputs = outputs?;
    if contents == SnapshotContents::Errors {
        outputs.iter_mut().for_each(|output| output.rows = RowBatch::default());
    }
    let mut rows = RowBatchBuilder::with_capacity(outputs.iter().map(|output| output.rows.get_byte_size()).sum());
    for output in outputs {
        rows.push_batch(&output.rows);
        errors.extend(output.errors);
    }
    let batch = UpdateBatch { timestamp: as_of, rows: rows.finish(), errors };
    let byte_count = measure_credit_bytes(std::slice::from_ref(&batch));
    task.send_message(StreamResponse::SnapshotChunk { id: task.stream.id, batch }, byte_count).await
}
