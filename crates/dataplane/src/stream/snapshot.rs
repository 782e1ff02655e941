//! Sends the snapshots of streams. Those that open together share scans.
//!
//! A worker that starts opens a stream for each input of each view, all at one timestamp. If that time is
//! older than the indexes, a scan must undo changes, which is the same for all of them. They also
//! share one index of their filters.
//!
//! The streams of a scan advance together. They have one connection, and a client grants credit for a
//! snapshot whether or not its consumer reads. A stream whose functions may be slow gets its own scan. So does one
//! whose filter lists the keys of an index, which reads only their rows.
//!
//! A worker admits a few scans of large partitions at a time. Streams that wait for admission are joined by later ones.
//! A scan [pins](pin_scan) its timestamp before it waits, so that it has no more to undo afterwards.
//!
//! A scan of a time on disk keeps the changes that it undoes. If those exceed the memory, several scans each take a class of the rows.

use std::cmp::Reverse;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use smallvec::{SmallVec, smallvec};
use tidemark_expr::ScalarExpr;
use tidemark_protocol::replica::Refusal;
use tidemark_protocol::stream::{StreamGroup, StreamResponse, measure_credit_bytes};
use tidemark_repr::hash::HashMap;
use tidemark_repr::work::charge_rows;
use tidemark_repr::{Diff, RowBatch, RowBatchBuilder, SqlError, SqlState, Timestamp, UpdateBatch};
use tidemark_runtime::pool::{self, Admission, Priority};
use tidemark_store::{RowClass, Scan, Selection};
use tokio::sync::{Semaphore, SemaphorePermit, oneshot};

use super::server::{StreamTask, send_heartbeat};
use super::transformation::Transformation;
use super::transformer::has_builtin;
use crate::peek::wait_with_reports;

/// How long a snapshot waits for others to share its scan.
const GATHER_DELAY: Duration = Duration::from_millis(10);
/// The scan of a partition with fewer rows costs less than that delay.
pub(super) const MIN_SHARED_ROW_COUNT: usize = 30_000;
/// The total size of the partitions that a connection scans without admission. Each scan can buffer a copy of its
/// partition, and a worker that starts opens one for every view and partition.
const SMALL_SCAN_BUDGET_BYTES: usize = 16 << 20;
/// The index entries that a scan reads under one acquisition of the lock.
const CHUNK_ENTRY_COUNT: usize = 512;

/// A stream's expressions can multiply the size of a scan's step, and a client leaves a worker whose message takes long to arrive.
const MAX_CHUNK_BYTES: usize = 1 << 20;

/// A pin keeps up to one version of each row and cannot be revoked, so further scans of a partition wait without one.
const MAX_PINNED_TIME_COUNT: usize = 32;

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

/// The snapshots of one connection.
#[derive(Clone)]
pub(super) struct SnapshotQueue {
    small_scan_budget: Arc<Semaphore>,
    /// The streams that wait for a shared scan.
    groups: Arc<Mutex<HashMap<ScanKey, Vec<Member>>>>,
    /// Each unfinished snapshot holds a reference.
    heartbeat: Arc<Mutex<Weak<()>>>,
}

impl Default for SnapshotQueue {
    fn default() -> Self {
        let small_scan_budget = Arc::new(Semaphore::new(SMALL_SCAN_BUDGET_BYTES));
        Self { small_scan_budget, groups: Arc::default(), heartbeat: Arc::default() }
    }
}

impl SnapshotQueue {
    /// Sends the `contents` at `as_of` on the stream of `task` and completes that time.
    pub async fn send_snapshot(
        &self,
        mut task: StreamTask,
        as_of: Timestamp,
        contents: SnapshotContents,
    ) -> Result<StreamTask, Refusal> {
        // The snapshot of a lagging view can come from a skip, but its changes never do.
        let readable = task.replica.wait_until_readable(as_of..=as_of).await?;
        let replica = std::mem::replace(&mut task.replica, readable.replica);
        let can_fail = task.stream.mfp.as_ref().is_some_and(|mfp| mfp.list_scalars().any(ScalarExpr::can_fail));
        let task = if contents == SnapshotContents::RowsAndErrors || can_fail {
            Box::pin(self.send_scanned_chunks(task, as_of, contents)).await?
        } else {
            let no_rows =
                Selection::Keys { columns: task.replica.store.get_key_columns().into(), keys: SmallVec::new() };
            let errors = open_scan(&task, as_of, no_rows, RowClass::ALL).await?.get_errors().to_vec();
            send_chunk(&task, contents, Ok(SmallVec::new()), as_of, errors).await?;
            task
        };
        let groups = smallvec![StreamGroup { ids: smallvec![task.stream.id], batches: SmallVec::new() }];
        task.stream.sender.send(&StreamResponse::Advance { lower: as_of, upper: as_of + 1, groups }).ok();
        Ok(StreamTask { replica, ..task })
    }

    async fn send_scanned_chunks(
        &self,
        task: StreamTask,
        as_of: Timestamp,
        contents: SnapshotContents,
    ) -> Result<StreamTask, Refusal> {
        let _heartbeat = self.start_heartbeat(&task);
        let (reply, result) = oneshot::channel();
        let member = Member { task, contents, reply };
        if let Some(scan) = start_index_scan(&member.task, as_of) {
            complete_members(send_scan(vec![member], scan, as_of, true).await, Ok(()));
        } else if let Some(_permit) = self.try_admit_small_scan(&member.task) {
            serve_members(vec![member], as_of, None, None).await;
        } else if member.task.stream.mfp.as_deref().is_some_and(has_builtin) {
            let pinned_scan = pin_scan(&member.task, as_of);
            let admission = member.task.host.snapshot_admissions.wait_for_admission().await;
            serve_members(vec![member], as_of, pinned_scan, Some(admission)).await;
        } else {
            self.add_member(member, as_of);
        }
        result.await.unwrap_or(Err(Refusal::Unavailable))
    }

    fn try_admit_small_scan(&self, task: &StreamTask) -> Option<SemaphorePermit<'_>> {
        let stats = task.replica.store.get_stats();
        let byte_count = u32::try_from(stats.live_bytes).ok().filter(|_| stats.row_count < MIN_SHARED_ROW_COUNT)?;
        self.small_scan_budget.try_acquire_many(byte_count).ok()
    }

    /// Sends empty messages on the connection of `task` until the result is dropped. A client leaves a silent worker, and
    /// would start a snapshot that is only queued again and again.
    fn start_heartbeat(&self, task: &StreamTask) -> Arc<()> {
        let mut heartbeat = self.heartbeat.lock();
        if let Some(running) = heartbeat.upgrade() {
            return running;
        }
        let guard = Arc::new(());
        *heartbeat = Arc::downgrade(&guard);
        let (heartbeat, sender) = (heartbeat.clone(), task.stream.sender.clone());
        tidemark_runtime::spawn(async move {
            tokio::time::sleep(GATHER_DELAY).await;
            while heartbeat.strong_count() > 0 {
                send_heartbeat(&sender);
                tokio::time::sleep(GATHER_DELAY).await;
            }
        });
        guard
    }

    fn add_member(&self, member: Member, as_of: Timestamp) {
        let (key, host) = ((Arc::as_ptr(&member.task.replica).addr(), as_of), member.task.host.clone());
        let mut groups = self.groups.lock();
        let group = groups.entry(key).or_default();
        group.push(member);
        if group.len() > 1 {
            return;
        }
        let pinned_scan = pin_scan(&group[0].task, as_of);
        let groups = self.groups.clone();
        tidemark_runtime::spawn(async move {
            tokio::time::sleep(GATHER_DELAY).await;
            let mut admissions = vec![host.snapshot_admissions.wait_for_admission().await];
            let mut members = groups.lock().remove(&key).unwrap_or_default();
            members.retain(|member| !member.reply.is_closed());
            // An idle worker runs several scans, so that none transforms more rows than it would without sharing.
            let free_admissions = std::iter::from_fn(|| host.snapshot_admissions.try_admit());
            admissions.extend(free_admissions.take(members.len().saturating_sub(1)));
            let scan_length = members.len().div_ceil(admissions.len());
            while !members.is_empty() {
                let scan_members = members.split_off(members.len().saturating_sub(scan_length));
                let scan = pinned_scan.as_ref().map(Scan::duplicate_unread);
                tidemark_runtime::spawn(serve_members(scan_members, as_of, scan, admissions.pop()));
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
        let Some(rows) = self.scan.read_chunk(CHUNK_ENTRY_COUNT) else { return false };
        charge_rows(CHUNK_ENTRY_COUNT);
        let input = UpdateBatch::new(self.as_of, rows);
        self.transformation.push_input(&input);
        self.transformation.has_room() && self.scan.check_memory().is_ok()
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

/// Starts a scan of all rows that is read later, if `as_of` is in memory.
fn pin_scan(task: &StreamTask, as_of: Timestamp) -> Option<Scan> {
    let has_room = task.replica.store.count_pinned_times() < MAX_PINNED_TIME_COUNT;
    has_room.then(|| task.replica.start_scan(as_of, Selection::All).ok()).flatten()
}

/// Starts a scan. While that reads history from disk, empty chunks show the client that the connection is alive.
async fn open_scan(
    task: &StreamTask,
    as_of: Timestamp,
    selection: Selection,
    row_class: RowClass,
) -> Result<Scan, Refusal> {
    let send_empty_chunk = || {
        let batch = UpdateBatch { timestamp: as_of, ..UpdateBatch::default() };
        task.stream.consume_credit(measure_credit_bytes(std::slice::from_ref(&batch)));
        task.stream.sender.send(&StreamResponse::SnapshotChunk { id: task.stream.id, batch }).ok();
    };
    let opening = task.host.open_scan(&task.replica, as_of, selection, row_class, task.stream.accepts_earlier_results);
    wait_with_reports(Box::pin(opening), &send_empty_chunk).await
}

/// Sends the snapshot chunks of `members`, of which there is at least one, from scans of all rows.
async fn serve_members(
    mut members: Vec<Member>,
    as_of: Timestamp,
    mut pinned_scan: Option<Scan>,
    _admission: Option<Admission>,
) {
    metrics::counter!("tidemark_snapshot_scans_total").increment(1);
    let (mut row_classes, mut is_first) = (vec![RowClass::ALL], true);
    while let Some((row_class, first_member)) = row_classes.pop().zip(members.first()) {
        let scan = match pinned_scan.take() {
            Some(scan) => Ok(scan),
            None => open_scan(&first_member.task, as_of, Selection::All, row_class).await,
        };
        match (scan, row_class.split_class()) {
            (Ok(scan), _) => members = send_scan(members, scan, as_of, std::mem::take(&mut is_first)).await,
            (Err(Refusal::Failed(error)), Some(parts)) if error.state == SqlState::OUT_OF_MEMORY => {
                row_classes.extend(parts)
            }
            (Err(refusal), _) => return complete_members(members, Err(refusal)),
        }
    }
    complete_members(members, Ok(()));
}

fn complete_members(members: impl IntoIterator<Item = Member>, result: Result<(), Refusal>) {
    members.into_iter().for_each(|member| drop(member.reply.send(result.clone().map(|()| member.task))));
}

/// Sends the rows of `scan` to `members`, of which there is at least one, and with `includes_errors` the errors of its time.
/// Returns those members that have received all of it.
async fn send_scan(members: Vec<Member>, scan: Scan, as_of: Timestamp, includes_errors: bool) -> Vec<Member> {
    // The rows of a few keys fit one slice, which must not wait for large scans.
    let mut priority = if scan.is_sequential() { Priority::Background } else { Priority::Foreground };
    metrics::counter!("tidemark_snapshot_undone_rows_total").increment(scan.count_undo_rows() as u64);
    let mut errors = if includes_errors { scan.get_errors().to_vec() } else { Vec::new() };
    let transformation = Transformation::new(members.iter().map(|member| member.task.stream.mfp.as_deref()));
    let mut job = SharedScan { scan, as_of, transformation };
    // A member that has left keeps its index, and its output is discarded.
    let mut members: Vec<_> = members.into_iter().map(Some).collect();
    while members.iter().any(Option::is_some) && !job.scan.is_exhausted() {
        if job.scan.check_memory().is_err() {
            // The client tries again, on another replica if there is one.
            complete_members(members.into_iter().flatten(), Err(Refusal::Unavailable));
            return Vec::new();
        }
        job = pool::run_slice(priority, job, SharedScan::run_step).await;
        priority = Priority::Background;
        for (index, member) in members.iter_mut().enumerate() {
            let outputs = job.transformation.take_outputs(index);
            let Some(Member { task, contents, mut reply }) = member.take() else { continue };
            let result = tokio::select! {
                result = send_chunk(&task, contents, outputs, as_of, errors.clone()) => result,
                () = reply.closed() => continue,
            };
            match result {
                Ok(()) => *member = Some(Member { task, contents, reply }).filter(|member| !member.reply.is_closed()),
                Err(refusal) => drop(reply.send(Err(refusal))),
            }
        }
        errors.clear();
    }
    members.into_iter().flatten().collect()
}

/// Sends `errors` and `outputs` in chunks. An empty one shows that the scan runs.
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
    let send_batch = |batch: UpdateBatch| {
        let byte_count = measure_credit_bytes(std::slice::from_ref(&batch));
        task.send_snapshot_message(StreamResponse::SnapshotChunk { id: task.stream.id, batch }, byte_count)
    };
    let mut rows = rows.finish();
    while rows.get_byte_size() > MAX_CHUNK_BYTES && rows.len() > 1 {
        send_batch(UpdateBatch::new(as_of, rows.split_prefix(MAX_CHUNK_BYTES))).await?;
        task.wait_for_credit().await;
    }
    send_batch(UpdateBatch { timestamp: as_of, rows, errors }).await
}
