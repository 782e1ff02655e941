//! Replaces entries that a leader cannot read for a follower with a snapshot.
//!
//! A restart would discard the log from the damage on, just when a follower lacks it too. The user's state in memory is
//! intact, so the replica requests a snapshot of it, purges the log, and sends that instead.

use std::io;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tidemark_runtime::timing::{MAINTENANCE_INTERVAL, sleep_until_tick};
use tokio::time::Instant;

use crate::replica::Replica;

/// A replica without a snapshot after this long stops, and recovers from its peers. It covers gigabytes of tables.
const SNAPSHOT_TIMEOUT: Duration = Duration::from_secs(120);

/// A failed read of entries that are still in the log.
#[derive(Clone)]
pub struct FailedRead {
    pub first_index: u64,
    pub cause: String,
    failed_at: Instant,
}

impl Replica {
    pub fn get_failed_read(&self) -> Option<FailedRead> {
        self.failed_read.lock().clone()
    }

    /// Notes the `error` of a read from `first_index`, and returns it if no snapshot can replace that entry.
    pub fn record_failed_read(&self, first_index: u64, error: io::Error) -> io::Result<()> {
        let is_committed = self.committed.borrow().is_some_and(|committed| first_index <= committed.index);
        let mut failed_read = self.failed_read.lock();
        let failed_read = failed_read.get_or_insert_with(|| {
            let cause = format!("cannot read the entries from index {first_index}: {error}");
            tracing::error!(group = %self.id, "{cause}; replacing them with a snapshot");
            FailedRead { first_index, cause, failed_at: Instant::now() }
        });
        failed_read.first_index = failed_read.first_index.max(first_index);
        if is_committed && failed_read.failed_at.elapsed() < SNAPSHOT_TIMEOUT { Ok(()) } else { Err(error) }
    }
}

/// Has the log purged once a snapshot covers a failed read, and then forgets the failure.
pub async fn discard_unreadable_entries(replica: &Replica) -> anyhow::Result<()> {
    loop {
        sleep_until_tick(MAINTENANCE_INTERVAL).await;
        let purged = replica.wal.lock_index().purged;
        replica.failed_read.lock().take_if(|read| purged.is_some_and(|purged| read.first_index <= purged.index));
        if let Some((read, snapshot)) = replica.get_failed_read().zip(replica.snapshots.get_position())
            && read.first_index <= snapshot.index
            && replica.first_retained_index.fetch_max(snapshot.index + 1, Ordering::Relaxed) <= snapshot.index
        {
            replica.wal.close_segment().await?;
        }
    }
}
