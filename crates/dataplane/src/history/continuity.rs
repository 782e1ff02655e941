//! Decides whether a stream may read an earlier build's archive of a view at times that the replica cannot compute.
//!
//! The archive is the only source of such times, for example if an input of a former definition is dropped. The stream
//! continues on the replica at the next time that it has. No change leads from one build's rows to the other's, so the
//! archived snapshot and changes must sum to the replica's rows at that time.

use std::ops::Range;

use parking_lot::Mutex;
use tidemark_protocol::replica::Refusal;
use tidemark_repr::{PartitionId, Timestamp, UpdateBatch, work};
use tidemark_runtime::pool::{self, Priority};
use tidemark_store::{RowClass, Scan, Selection};

use super::copier::{compute_batch_checksum, compute_checksum};
use crate::host::{HostState, Replica};

/// The index entries that a scan reads under one acquisition of the lock.
const CHUNK_ENTRY_COUNT: usize = 512;

/// What one replica knows about the times that it lacks.
#[derive(Default)]
pub(crate) struct ArchiveContinuity {
    /// The first time that the replay of the history has attempted, once it has ended.
    pub replayed_since: Mutex<Option<Timestamp>>,
    /// The replica's next readable time in the last successful check, and the times whose following changes that has covered.
    verified: Mutex<Option<(Timestamp, Range<Timestamp>)>>,
}

impl HostState {
    /// Returns whether `replica`, which lacks `timestamp`, has failed to replay it. It may have skipped or compacted any
    /// other time, which another replica then computes.
    pub(super) fn has_replay_failed(&self, replica: &Replica, timestamp: Timestamp) -> bool {
        replica.archive_continuity.replayed_since.lock().is_some_and(|since| since <= timestamp)
            && self.cluster.compaction.borrow().get_partition_since(replica.id) <= timestamp
    }

    /// Returns the last time that a stream at `timestamp` may read from the archive. That is `since`, the next time that
    /// `replica` has, or the last time before a gap of the archive. Fails with [`Refusal::Compacted`] if the builds differ.
    /// Without `reads_snapshot`, the stream already has the rows at `timestamp`.
    pub(super) async fn check_archive_continuity(
        &self,
        replica: &Replica,
        timestamp: Timestamp,
        since: Timestamp,
        reads_snapshot: bool,
    ) -> Result<Timestamp, Refusal> {
        let verified = replica.archive_continuity.verified.lock().clone().filter(|_| !reads_snapshot);
        if let Some((_, times)) = verified.filter(|(next, times)| *next == since && times.contains(&timestamp)) {
            return Ok(times.end);
        }
        let mut checksum = self.sum_archived_rows(replica.id, timestamp, since).await?;
        // The replica can have the rows of a time without its following changes.
        if self.sum_local_rows(replica, timestamp).await?.is_some_and(|local| local != checksum) {
            return Err(Refusal::Compacted { since });
        }
        let mut last = timestamp;
        while last < since {
            let changes = match self.fetch_archived_changes(replica.id, last, since, since).await {
                Err(Refusal::Compacted { .. }) => break,
                result => result?,
            };
            (checksum, last) = (checksum.wrapping_add(compute_checksum(changes.batches).await), changes.upper - 1);
        }
        let expected = match last == since {
            true => self.sum_local_rows(replica, since).await?.ok_or(Refusal::Unavailable)?,
            false => self.sum_archived_rows(replica.id, last, since).await?,
        };
        if checksum != expected {
            return Err(Refusal::Compacted { since });
        }
        *replica.archive_continuity.verified.lock() = Some((since, timestamp..last));
        Ok(last)
    }

    async fn sum_archived_rows(
        &self,
        partition: PartitionId,
        timestamp: Timestamp,
        since: Timestamp,
    ) -> Result<u64, Refusal> {
        let sum_rows = |source| async move {
            let (mut scan, mut checksum) = (self.history_client.create_scan(source, timestamp, Selection::All), 0_u64);
            while let Some(batch) = scan.fetch_batch().await? {
                checksum = checksum.wrapping_add(compute_checksum(vec![batch]).await);
            }
            Ok(checksum)
        };
        self.ask_archivers(partition, since, sum_rows).await
    }

    /// Returns the checksum of the rows and errors of `replica` at `timestamp`, or `None` if it lacks that time.
    async fn sum_local_rows(&self, replica: &Replica, timestamp: Timestamp) -> Result<Option<u64>, Refusal> {
        let scan = self.open_local_scan(replica.id, Some(replica), timestamp, &Selection::All, RowClass::ALL);
        let scan = match scan.await {
            Err(Refusal::Compacted { .. }) => return Ok(None),
            result => result?,
        };
        let errors = UpdateBatch { errors: scan.get_errors().to_vec(), ..UpdateBatch::default() };
        let mut state = (scan, compute_batch_checksum(&errors));
        while !state.0.is_exhausted() {
            state.0.check_memory().map_err(|_| Refusal::Unavailable)?;
            state = pool::run_slice(Priority::Background, state, add_chunk_checksum).await;
        }
        Ok(Some(state.1))
    }
}

/// Adds the next chunk of `scan` to `checksum`, and returns whether there was one.
fn add_chunk_checksum((scan, checksum): &mut (Scan, u64)) -> bool {
    let Some(rows) = scan.read_chunk(CHUNK_ENTRY_COUNT) else { return false };
    work::charge_rows(CHUNK_ENTRY_COUNT);
    *checksum = checksum.wrapping_add(compute_batch_checksum(&UpdateBatch::new(0, rows)));
    true
}
