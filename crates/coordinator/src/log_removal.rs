//! Removes the logs that have no table: a pure state machine.
//!
//! A log without a table can still have writers: the clients of a dropped table wait for their outcomes, and a transaction
//! sends the rows of a table before the cut that creates it. So a log is removed only once no cut has named it for a while.
//! That delay is not needed for safety. No cut commits a transaction that is prepared in a removed log, and its client starts again.

use std::collections::BTreeMap;

use tidemark_catalog::metadata::{Metadata, MetadataChange};
use tidemark_repr::{LogId, LogPosition};

/// Twice the interval at which a large transaction renews its stages.
const IDLE_TIMEOUT_MS: u64 = 10_000;

/// The leader's knowledge of unused logs. It is volatile.
#[derive(Default)]
pub(crate) struct LogRemoval {
    /// The position of each unused log, and the time since which it has had that position.
    unused_logs: BTreeMap<LogId, (Option<LogPosition>, u64)>,
}

impl LogRemoval {
    /// Returns the removals that are due at `now_ms`. `get_position` returns the last entry of a log that a cut names.
    pub(crate) fn review_logs(
        &mut self,
        metadata: &Metadata,
        get_position: impl Fn(LogId) -> Option<LogPosition>,
        now_ms: u64,
    ) -> Vec<MetadataChange> {
        let used_logs = metadata.catalog.list_used_logs();
        let unused = metadata.logs.keys().filter(|log| !used_logs.contains(log) && log.get_successor().is_some());
        let observe_log = |&log: &LogId| {
            let unchanged = self.unused_logs.get(&log).filter(|(position, _)| *position == get_position(log));
            (log, unchanged.copied().unwrap_or((get_position(log), now_ms)))
        };
        self.unused_logs = unused.map(observe_log).collect();
        let due = self.unused_logs.iter().filter(|(_, (_, since_ms))| now_ms >= since_ms + IDLE_TIMEOUT_MS);
        due.map(|(&log, _)| {
            tracing::info!(%log, "removing a log without tables");
            metrics::counter!("tidemark_log_removals_total").increment(1);
            MetadataChange::RemoveLog(log)
        })
        .collect()
    }
}
