//! Restarts a follower whose full disk keeps it from the cuts that would free that disk.
//!
//! The writer of a log repeats a failed batch until it succeeds, so the follower receives neither later entries nor the leader's
//! checkpoint, however small that has become. A restart abandons the batch, which was never acknowledged. The leader keeps entries
//! below its checkpoint for lagging followers, so the replica first asks its peers for a checkpoint in place of those.

use std::time::Duration;

use tidemark_consensus::Error as ConsensusError;
use tidemark_repr::Timestamp;
use tidemark_runtime::timing::LONG_CALL_TIMEOUT;
use tokio::time::Instant;

use super::ReplicaContext;
use crate::protocol::LogState;
use crate::tables::Tables;

/// The timeout without a dropped table, an expired stage or a peer's checkpoint that fits. Each restart loads the tables again.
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
    pub async fn check_progress(
        &mut self,
        context: &ReplicaContext,
        state: &LogState,
        tables: &Tables,
    ) -> anyhow::Result<()> {
        let Some(error) = context.group.get_write_error().filter(|_| self.has_input) else {
            self.stalled_since = None;
            return Ok(());
        };
        let published = context.worker.control.get_published().timestamp;
        let (stalled_at, first_published) = *self.stalled_since.get_or_insert((Instant::now(), published));
        // Without cuts, no replica has an input.
        let has_missed_cuts = |timeout: Duration| {
            stalled_at.elapsed() >= timeout
                && published.saturating_sub(first_published) >= timeout.as_millis() as u64 / 2
        };
        let is_prepared = has_missed_cuts(LONG_CALL_TIMEOUT)
            && context.group.request_peer_snapshots(state.get_position()).await.unwrap_or(false);
        let metadata = context.worker.control.get_metadata();
        let has_obsolete_data = state.stages.list_stages().any(|(_, stage)| stage.lease_end < published)
            || tables.iter().any(|(partition, _)| metadata.get_log(partition).is_none());
        let timeout = if has_obsolete_data { LONG_CALL_TIMEOUT } else { BLIND_RESTART_TIMEOUT };
        if !is_prepared && !has_missed_cuts(timeout) {
            return Ok(());
        }
        let message =
            format!("the replica restarts to receive a checkpoint, because it cannot append to its log: {error}");
        Err(ConsensusError::Storage(std::io::Error::other(message)).into())
    }
}
