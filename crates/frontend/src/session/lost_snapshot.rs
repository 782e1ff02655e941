//! Repeats a transaction's first statement if its timestamp stops being readable while it waits.
//!
//! A view that is rebuilt after a crash can start after that timestamp, and DDL can replace a relation. The client has
//! seen nothing of the snapshot yet, so a later one is as valid, and the statement need not fail with 72000 or 42P01.

use tidemark_repr::{SqlError, SqlState};
use tokio::time::Instant;

use super::Session;
use super::write::MAX_RETRY_TIME;

/// Each retry needs another rebuild or revocation to fail.
const MAX_RETRY_COUNT: u32 = 4;

/// Whether a statement may still select another snapshot.
pub(super) struct SnapshotRetries {
    is_first_statement: bool,
    /// The retries after 72000.
    rebuild_count: u32,
    /// The end of the retries after DDL. They are not counted, because each can wait for a view that is replaced again.
    ddl_deadline: Option<Instant>,
}

impl Session {
    /// Returns the retries of a statement that is about to select or use the transaction's snapshot.
    pub(super) fn count_snapshot_retries(&self) -> SnapshotRetries {
        SnapshotRetries {
            is_first_statement: self.transaction.snapshot.is_none(),
            rebuild_count: 0,
            ddl_deadline: None,
        }
    }

    /// Returns whether the statement that ended with `error` must run again. The transaction then has no snapshot.
    pub(super) fn discard_lost_snapshot(&mut self, retries: &mut SnapshotRetries, error: Option<&SqlError>) -> bool {
        let has_raised_floor = std::mem::take(&mut self.transaction.is_snapshot_before_definitions);
        let is_before_sources = std::mem::take(&mut self.transaction.is_snapshot_before_sources);
        self.transaction.is_snapshot_movable = false;
        if self.transaction.aligned_timestamp.is_some() {
            self.discard_snapshot();
            return true;
        }
        // Unless it is discarded below, the client learns a result of this snapshot.
        if let Some(snapshot) = &mut self.transaction.snapshot {
            snapshot.hold.mark_transaction();
        }
        // `AS OF` does not use the transaction's snapshot.
        let Some((error, snapshot)) = error.zip(self.transaction.snapshot.as_ref()) else { return false };
        let control = &self.frontend.node.control;
        // A stale mode would otherwise select the same time, because the summaries do not show the rebuilt since.
        let mut floor = if has_raised_floor { snapshot.timestamp + 1 } else { control.get_published().timestamp };
        let metadata = control.get_metadata();
        let may_retry = match error.state {
            state if state == SqlState::SNAPSHOT_TOO_OLD || is_before_sources => {
                retries.rebuild_count += 1;
                retries.rebuild_count <= MAX_RETRY_COUNT
            }
            SqlState::UNDEFINED_TABLE if metadata.catalog.get_version() > snapshot.catalog.get_version() => {
                floor = floor.max(metadata.timestamp);
                let now = Instant::now();
                now < *retries.ddl_deadline.get_or_insert(now + MAX_RETRY_TIME)
            }
            _ => false,
        };
        if !retries.is_first_statement || !may_retry {
            return false;
        }
        self.discard_snapshot();
        self.timeline.raise_floor(floor);
        true
    }

    fn discard_snapshot(&mut self) {
        self.transaction.snapshot = None;
        self.restart_work().expect("the earlier work had the same savepoints");
        self.timeline.discard_oracle_answer();
        metrics::counter!("tidemark_sql_snapshot_retries_total").increment(1);
    }
}
