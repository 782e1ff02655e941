//! Autocommit writes whose comparisons with `mz_now()` change faster than a commit takes.
//!
//! Such a write runs with a future value of `mz_now()`, and commits only in a cut at exactly the next timestamp. The logs
//! validate its rows up to that cut. Every reader that precedes it has therefore seen at most that clock, and every later
//! one sees a greater clock. Only a commit validates anything, so an attempt that fails or writes nothing is discarded.

use std::time::Duration;

use tidemark_query::{MutationResult, Transaction};
use tidemark_repr::{Row, SqlResult, Timestamp};

use super::Session;
use super::contention::MAX_RESERVATION_LIFETIME;
use super::prepare::Prepared;
use super::write::CopyData;

/// Commits are scheduled at multiples of this, so that concurrent statements share a cut.
const SCHEDULE_STEP_MS: Timestamp = 100;

impl Session {
    /// Runs a write whose last attempt took `attempt_time`. If it returns `None`, the transaction is still fresh.
    pub(super) async fn buffer_scheduled_write(
        &mut self,
        prepared: &Prepared,
        parameters: &Row,
        copy_data: CopyData<'_>,
        attempt_time: Duration,
    ) -> SqlResult<Option<MutationResult>> {
        // Conflicting writes wait until the commit, as they do for a reservation.
        let delay_ms = (2 * attempt_time).min(MAX_RESERVATION_LIFETIME).as_millis() as Timestamp;
        let earliest_commit = self.ensure_snapshot().await?.timestamp + delay_ms + SCHEDULE_STEP_MS / 2;
        self.ensure_work().schedule_commit(earliest_commit.next_multiple_of(SCHEDULE_STEP_MS));
        match self.buffer_write_at_snapshot(prepared, parameters, copy_data).await {
            Ok(result) if self.transaction.work.as_deref().is_some_and(Transaction::has_writes) => Ok(Some(result)),
            result => self.discard_speculative_write(result.err()).map(|()| None),
        }
    }
}
