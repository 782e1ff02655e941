//! Repeats a transaction's first statement if its timestamp stops being readable while it waits.
//!
//! A view that is rebuilt after a crash can start after that timestamp. The client has seen nothing of the snapshot
//! yet, so a later one is as valid, and the statement need not fail with 72000.

use tidemark_repr::{SqlError, SqlState};

use super::Session;

/// Each retry needs another rebuild or revocation to fail.
const MAX_RETRY_COUNT: u32 = 4;

/// How often a statement may still select another snapshot.
pub(super) struct SnapshotRetries(u32);

impl Session {
    /// Returns the retries of a statement that is about to select or use the transaction's snapshot.
    pub(super) fn count_snapshot_retries(&self) -> SnapshotRetries {
        SnapshotRetries(if self.transaction.is_fresh() { MAX_RETRY_COUNT } else { 0 })
    }

    /// Returns whether the statement that ended with `error` must run again. The transaction is then fresh.
    pub(super) fn discard_lost_snapshot(&mut self, retries: &mut SnapshotRetries, error: Option<&SqlError>) -> bool {
        let is_lost = error.is_some_and(|error| error.state == SqlState::SNAPSHOT_TOO_OLD);
        // `AS OF` does not use the transaction's snapshot.
        if !is_lost || retries.0 == 0 || self.transaction.snapshot.take().is_none() {
            return false;
        }
        retries.0 -= 1;
        (self.transaction.work, self.transaction.has_written) = (None, false);
        self.timeline.discard_oracle_answer();
        // A stale mode would otherwise select the same time, because the summaries do not show the rebuilt since.
        self.timeline.raise_floor(self.frontend.node.control.get_published().timestamp);
        metrics::counter!("tidemark_sql_snapshot_retries_total").increment(1);
        true
    }
}
