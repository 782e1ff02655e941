//! When each batch is due. With `--mix operations` that time is also the `event_ms` of its rows.

use serde::{Deserialize, Serialize};

use crate::Profile;

/// The `event_ms` of the rows that are loaded before the first run.
pub(crate) const INITIAL_EVENT_MS: u64 = 0;

/// The schedule of one writer in one run.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Schedule {
    pub(crate) first_batch: u64,
    /// The Unix time at which the run started.
    pub(crate) start_ms: u64,
    /// The mean rate of all writers together.
    pub(crate) changes_per_second: u64,
}

impl Schedule {
    /// Returns the seconds from the start of the run until `batch` of `writer` is due.
    pub(crate) fn get_offset_seconds(&self, profile: &Profile, writer: u64, batch: u64) -> f64 {
        let change_count = ((batch - self.first_batch) * profile.writers + writer) * profile.batch_changes;
        // A cycle of 20 s holds 21 units of work: the second from 10 s to 11 s holds two.
        let units = change_count as f64 * 21.0 / (self.changes_per_second as f64 * 20.0);
        let (cycles, rest) = ((units / 21.0).floor(), units % 21.0);
        cycles * 20.0 + rest - (rest - 10.0).clamp(0.0, 2.0) / 2.0
    }

    /// Returns the Unix time at which `batch` of `writer` is due.
    pub(crate) fn get_event_ms(&self, profile: &Profile, writer: u64, batch: u64) -> u64 {
        self.start_ms + (self.get_offset_seconds(profile, writer, batch) * 1e3) as u64
    }
}
