//! When each batch is due. With `--mix operations` that time is also the `event_ms` of its rows.

use serde::{Deserialize, Serialize};

use crate::Profile;

/// The `event_ms` of the rows that are loaded before the first run.
pub(crate) const INITIAL_EVENT_MS: u64 = 0;

/// An overload multiplies all rates by this factor.
const OVERLOAD_FACTOR: f64 = 3.0;
/// With this duration, an overload adds exactly one cycle of the write rate, so later bursts keep their times.
const OVERLOAD_SECONDS: f64 = 10.0;

/// Maps an offset in a run without an overload to the offset in a run whose overload starts at `start_seconds`.
pub(crate) fn apply_overload(offset_seconds: f64, start_seconds: Option<u64>) -> f64 {
    let Some(start_seconds) = start_seconds else { return offset_seconds };
    let compressed_seconds = (offset_seconds - start_seconds as f64).clamp(0.0, OVERLOAD_SECONDS * OVERLOAD_FACTOR);
    offset_seconds - compressed_seconds + compressed_seconds / OVERLOAD_FACTOR
}

/// The schedule of one writer in one run.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Schedule {
    pub(crate) first_batch: u64,
    /// The Unix time at which the run started.
    pub(crate) start_ms: u64,
    /// The mean rate of all writers together.
    pub(crate) changes_per_second: u64,
    /// The seconds from the start of the run until its overload, if it has one.
    pub(crate) overload_start_seconds: Option<u64>,
}

impl Schedule {
    /// Returns the seconds from the start of the run until `batch` of `writer` is due.
    pub(crate) fn get_offset_seconds(&self, profile: &Profile, writer: u64, batch: u64) -> f64 {
        let change_count = ((batch - self.first_batch) * profile.writers + writer) * profile.batch_changes;
        // A cycle of 20 s holds 21 units of work: the second from 10 s to 11 s holds two.
        let units = change_count as f64 * 21.0 / (self.changes_per_second as f64 * 20.0);
        let (cycles, rest) = ((units / 21.0).floor(), units % 21.0);
        let offset_seconds = cycles * 20.0 + rest - (rest - 10.0).clamp(0.0, 2.0) / 2.0;
        apply_overload(offset_seconds, self.overload_start_seconds)
    }

    /// Returns the Unix time at which `batch` of `writer` is due.
    pub(crate) fn get_event_ms(&self, profile: &Profile, writer: u64, batch: u64) -> u64 {
        self.start_ms + (self.get_offset_seconds(profile, writer, batch) * 1e3) as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::profile::parse_profile;

    #[test]
    fn overload_triples_the_batches_of_ten_seconds_only() {
        // 100 batches per second, and 200 in a burst.
        let profile = parse_profile("--writers=1 --batch-changes=100");
        let count_batches = |overload_start_seconds| {
            let schedule = Schedule { first_batch: 0, start_ms: 0, changes_per_second: 10_500, overload_start_seconds };
            [0.0..12.0, 12.0..22.0, 22.0..30.0, 30.0..31.0].map(|seconds| {
                (0..10_000).filter(|batch| seconds.contains(&schedule.get_offset_seconds(&profile, 0, *batch))).count()
            })
        };
        assert_eq!(count_batches(None), [1300, 1000, 800, 200]);
        assert_eq!(count_batches(Some(12)), [1300, 3100, 800, 200]);
    }
}
