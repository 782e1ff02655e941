//! Restarts a follower whose full disk keeps it from the cuts that would free that disk.
//!
//! The writer of a log repeats a failed batch until it succeeds, so the follower receives neither later entries nor the leader's
//! checkpoint, however small that has become. A restart abandons the batch, which was never acknowledged.

use std::time::Duration;

use tidemark_consensus::Error as ConsensusError;
use tidemark_repr::Timestamp;
use tidemark_runtime::timing::LONG_CALL_TIMEOUT;
use tokio::time::Instant;

use super::ReplicaContext;
use crate::protocol::LogState;
use crate::tables::Tables;

/// The timeout if only the missing entries can show that rows have been deleted. Each restart loads the tables again.
const BLIND_RESTART_TIMEOUT: Duration = Duration::from_secs(120);

/// Watches one replica.
#[derive(Default)]
pub(super) struct StalledWriter {
    has_input: bool,
    /// Since when writes have failed without an input, and the published timestamp at that time.
    stalled_since: Option<(Instant, Timestamp)>,
}

impl StalledWriter {
    /// Records that the replica has applied a cut or a checkpoint.
    pub fn record_input(&mut self) {
        *self = Self { has_input: true, stalled_since: None };
    }

    /// Fails with an error of the storage if the replica should start again.
    pub fn check_progress(
        &mut self,
        context: &ReplicaContext,
        state: &LogState,
        tables: &Tables,
    ) -> anyhow::Result<()> {
        let Some(error) = context.group.get_write_error().filter(|_| self.has_input) else {
            self.stalled_since = None;
            return Ok(());
        };
        let control = &context.worker.control;
        let (metadata, published) = (control.get_metadata(), control.get_published().timestamp);
        let (stalled_at, first_published) = *self.stalled_since.get_or_insert((Instant::now(), published));
        let has_obsolete_data = state.stages.list_stages().any(|(_, stage)| stage.lease_end < published)
            || tables.iter().any(|(partition, _)| metadata.get_log(partition).is_none());
        let timeout = if has_obsolete_data { LONG_CALL_TIMEOUT } else { BLIND_RESTART_TIMEOUT };
        // Without cuts, no replica has an input.
        let has_missed_cuts = published.saturating_sub(first_published) >= timeout.as_millis() as u64 / 2;
        if stalled_at.elapsed() < timeout || !has_missed_cuts {
            return Ok(());
        }
        let message =
            format!("the replica restarts to receive a checkpoint, because it cannot append to its log: {error}");
        Err(ConsensusError::Storage(std::io::Error::other(message)).into())
    }
}
