//! Moves a transaction's first statement to a time to which a lagging view skips.
//!
//! Such a view computes one time per interval, so its readers must share those times. A statement runs at its own timestamp
//! until the next multiple of the interval is published. If it still waits then, it discards its results and repeats all its
//! reads at that multiple. That time is published and later than the first, so it satisfies every isolation mode.

use std::time::Duration;

use tidemark_client::ControlClient;
use tidemark_repr::{CollectionId, SqlResult, Timestamp};

use super::Session;

/// Most statements end before the first check. The delay doubles up to the second value.
const FIRST_CHECK_DELAY: Duration = Duration::from_millis(20);
const MAX_CHECK_DELAY: Duration = Duration::from_millis(80);
/// A statement moves to a time at most this far in the past, which the standing hold covers.
const MAX_TARGET_AGE_MS: u64 = 100;

/// Runs beside a first statement that reads `inputs` at `timestamp`. Returns the published time to which it should move.
pub(super) async fn wait_for_aligned_time(
    control: &ControlClient,
    inputs: impl Iterator<Item = CollectionId>,
    timestamp: Timestamp,
) -> Timestamp {
    let mut delay = FIRST_CHECK_DELAY;
    tokio::time::sleep(delay).await;
    let inputs = Vec::from_iter(inputs);
    loop {
        let (metadata, summary) = (control.get_metadata(), control.get_summary());
        let partitions = inputs.iter().flat_map(|input| metadata.list_partitions(*input));
        let interval_ms =
            partitions.map(|id| summary.get_skip_interval_ms(id, metadata.get_replicas(id), timestamp)).max();
        delay = MAX_CHECK_DELAY.min(2 * delay);
        let Some(interval_ms) =
            interval_ms.filter(|interval_ms| *interval_ms > 0 && !timestamp.is_multiple_of(*interval_ms))
        else {
            tokio::time::sleep(delay).await;
            continue;
        };
        let earliest = timestamp.max(control.get_published().timestamp.saturating_sub(MAX_TARGET_AGE_MS));
        let target = earliest.next_multiple_of(interval_ms);
        if tokio::time::timeout(delay, Box::pin(control.wait_until_published(target))).await.is_ok() {
            return target;
        }
    }
}

impl Session {
    /// Gives the transaction a snapshot at `timestamp`, which [`wait_for_aligned_time`] has returned.
    pub(super) async fn pin_aligned_snapshot(&mut self, timestamp: Timestamp) -> SqlResult<()> {
        let hold = self.frontend.reads.hold_snapshot(timestamp);
        let mut snapshot = self.ask_oracle().await?;
        assert!(timestamp <= snapshot.timestamp, "{timestamp} is beyond the oracle's {}", snapshot.timestamp);
        (snapshot.timestamp, snapshot.hold) = (timestamp, hold);
        self.timeline.raise_floor(timestamp);
        self.pin_snapshot(snapshot);
        Ok(())
    }
}
