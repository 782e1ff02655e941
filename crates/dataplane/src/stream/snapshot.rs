//! Sends the snapshots of streams. Those that open together share scans.
//!
//! A worker that starts opens a stream for each input of each view, all at one timestamp. That time is
//! older than the indexes, so most of a scan's cost is undoing changes, which is the same for all of them.
//!
//! The streams of a scan advance together. They have one connection, and a client grants credit for a
//! snapshot whether or not its consumer reads. A stream whose functions may be slow gets its own scan.

use std::sync::Arc;
use std::time::Duration;

use hashbrown::HashMap;
use parking_lot::Mutex;
use smallvec::SmallVec;
use tidemark_repr::{Diff, RowBatchBuilder, SqlError, Timestamp, UpdateBatch};
use tidemark_store::{Scan, Selection};
use tokio::sync::oneshot;

use super::server::{StreamTask, Transformation};
use super::{StreamResponse, measure_credit_bytes};
use crate::host::{Refusal, Urgency};

/// How long a snapshot waits for others to share its scan.
const GATHER_DELAY: Duration = Duration::from_millis(10);
/// The scan of a partition with fewer rows costs less than that delay.
const MIN_SHARED_ROW_COUNT: usize = 30_000;

/// A stream during its snapshot.
struct Member {
    task: StreamTask,
    transformation: Transformation,
    /// Returns `task`. It is closed when the stream is.
    reply: oneshot::Sender<Result<StreamTask, Refusal>>,
}

/// The address of a replica, and the time of a snapshot.
type ScanKey = (usize, Timestamp);

/// The streams of one connection that wait for [`GATHER_DELAY`].
#[derive(Clone, Default)]
pub(super) struct SnapshotQueue(Arc<Mutex<HashMap<ScanKey, Vec<Member>>>>);

impl SnapshotQueue {
    /// Sends the contents at `as_of` on the stream of `task` and completes that time.
    pub async fn send_snapshot(&self, task: StreamTask, as_of: Timestamp) -> Result<StreamTask, Refusal> {
        task.replica.wait_until_complete(as_of).await?;
        let (reply, result) = oneshot::channel();
        let member = Member { transformation: task.create_transformation(), task, reply };
        if member.transformation.has_builtin() || member.task.replica.store.get_stats().row_count < MIN_SHARED_ROW_COUNT
        {
            tokio::spawn(serve_members(vec![member], as_of));
        } else {
            self.add_member(member, as_of);
        }
        let task = result.await.unwrap_or(Err(Refusal::Unavailable))?;
        task.send_advance(SmallVec::new(), as_of + 1).await.map(|()| task)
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
        tokio::spawn(async move {
            tokio::time::sleep(GATHER_DELAY).await;
            let mut members = queue.0.lock().remove(&key).unwrap_or_default();
            // With one scan per thread, no thread transforms more rows than it would without sharing.
            let scan_length = members.len().div_ceil(thread_count);
            while !members.is_empty() {
                tokio::spawn(serve_members(members.split_off(members.len().saturating_sub(scan_length)), as_of));
            }
        });
    }
}

struct SharedScan {
    scan: Scan,
    as_of: Timestamp,
    members: Vec<Member>,
}

impl SharedScan {
    /// Transforms one chunk, and returns whether there is more input and room for more output.
    fn run_step(&mut self) -> bool {
        let Some(rows) = self.scan.next() else { return false };
        let input = UpdateBatch::new(self.as_of, rows);
        self.members.iter_mut().for_each(|member| member.transformation.push_input(&input));
        self.members.iter().all(|member| member.transformation.has_room())
    }
}

/// Sends the snapshot chunks of `members`, of which there is at least one, from one scan.
async fn serve_members(members: Vec<Member>, as_of: Timestamp) {
    let host = members[0].task.host.clone();
    let scan = match members[0].task.replica.start_scan(as_of, Selection::All) {
        Ok(scan) => scan,
        Err(refusal) => return members.into_iter().for_each(|member| drop(member.reply.send(Err(refusal.clone())))),
    };
    let mut errors = scan.get_errors().to_vec();
    let mut job = SharedScan { scan, as_of, members };
    while !job.members.is_empty() {
        job = host.scan_pool.run_slice(Urgency::Background, job, SharedScan::run_step).await;
        for Member { task, mut transformation, mut reply } in std::mem::take(&mut job.members) {
            let result = tokio::select! {
                result = send_chunk(&task, &mut transformation, as_of, errors.clone()) => result,
                () = reply.closed() => continue,
            };
            match result {
                Ok(()) if !job.scan.is_exhausted() && !reply.is_closed() => {
                    job.members.push(Member { task, transformation, reply })
                }
                result => drop(reply.send(result.map(|()| task))),
            }
        }
        errors.clear();
    }
}

/// Sends `errors` and the outputs of `transformation` as one chunk. An empty one shows that the scan runs.
async fn send_chunk(
    task: &StreamTask,
    transformation: &mut Transformation,
    as_of: Timestamp,
    mut errors: Vec<(SqlError, Diff)>,
) -> Result<(), Refusal> {
    task.wait_for_credit().await;
    task.hold.renew(as_of);
    let mut rows = RowBatchBuilder::with_capacity(transformation.output_bytes);
    for output in transformation.take_outputs()? {
        rows.push_batch(&output.rows);
        errors.extend(output.errors);
    }
    let batch = UpdateBatch { timestamp: as_of, rows: rows.finish(), errors };
    let byte_count = measure_credit_bytes(std::slice::from_ref(&batch));
    task.send_message(StreamResponse::SnapshotChunk { id: task.stream.id, batch }, byte_count).await
}
