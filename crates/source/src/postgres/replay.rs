//! Proves that the upstream still has the history that the source has applied.
//!
//! An upstream that returns from a copy of its directory keeps its identity and its timeline, and uses the same positions for other
//! transactions. Its slot is back at a position of the common history, though. So each stream starts at the slot's confirmed position,
//! and the last transaction that it sends before the offset must be the last one that the source has applied.
//!
//! The converse has an exception. If `ALTER PUBLICATION` overlaps a transaction, the upstream's caches decide whether it sends that
//! transaction, so two streams can differ. A difference therefore stops the source only if the server has started since the offset.
//! Otherwise all tables get a snapshot, which is right for either cause.

use std::sync::atomic::{AtomicBool, Ordering};

use tidemark_catalog::Credentials;
use tidemark_repr::{SqlError, SqlResult, SqlState};

use super::client::Client;
use super::messages::{Lsn, Transaction};
use super::slots::REFRESH_REMEDY;
use crate::error::{SourceError, SourceResult};

/// The state of the error that reports different histories.
pub const DIVERGENCE_STATE: SqlState = SqlState(*b"XX001");

/// Returns whether the upstream's server has been running since `time_us` of its own clock.
pub async fn was_running_at(credentials: &Credentials, time_us: Option<i64>) -> SqlResult<bool> {
    let Some(time_us) = time_us else { return Ok(false) };
    let sql = format!("SELECT extract(epoch FROM pg_postmaster_start_time()) * 1000000 < {time_us}");
    Ok(Client::connect(credentials).await?.query_row(&sql).await? == ["t"])
}

/// The part of one stream that precedes the offset.
pub struct Replay<'a> {
    offset: Lsn,
    expected: Option<Transaction>,
    last_seen: Option<Transaction>,
    /// Until it is set, nothing may be confirmed, because that would erase the evidence.
    is_verified: &'a AtomicBool,
}

impl<'a> Replay<'a> {
    /// Starts at `confirmed`. `last_applied` is the last transaction before `offset`.
    pub fn new(confirmed: Lsn, offset: Lsn, last_applied: Option<Transaction>, is_verified: &'a AtomicBool) -> Self {
        let expected = last_applied.filter(|transaction| transaction.commit_position >= confirmed);
        Self { offset, expected, last_seen: None, is_verified }
    }

    /// Returns whether `transaction` precedes the offset, so that its changes must be skipped.
    pub fn begin_transaction(&mut self, transaction: Transaction) -> SourceResult<bool> {
        let is_replayed = !self.reach_position(transaction.commit_position)?;
        if is_replayed {
            self.last_seen = Some(transaction);
        }
        Ok(is_replayed)
    }

    /// Returns whether the replay has ended at `position`, before which all commits have been sent. Fails if the histories differ.
    pub fn reach_position(&mut self, position: Lsn) -> SourceResult<bool> {
        if position < self.offset {
            return Ok(false);
        } else if self.last_seen != self.expected {
            let message = format!(
                "the upstream has other transactions before the offset {} than the source has applied, as after its return from a copy",
                self.offset
            );
            return Err(SourceError::Fatal(SqlError::new(DIVERGENCE_STATE, message).with_hint(REFRESH_REMEDY)));
        }
        self.is_verified.store(true, Ordering::Relaxed);
        Ok(true)
    }
}
