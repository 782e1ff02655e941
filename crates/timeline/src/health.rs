//! The one rule for what lags, and the timeouts that follow from the measured pace.
//!
//! Only the leader measures delays. It turns them into two timestamps, which every node compares with uppers: a worker
//! for its partitions, and the leader for workers. So no node needs a clock or a constant of its own to agree.

use serde::{Deserialize, Serialize};
use tidemark_repr::Timestamp;

use crate::Lane;

/// Whatever has lagged must keep up for this many cut intervals, so that it does not delay every other cut.
const RECOVERY_INTERVAL_COUNT: u64 = 20;

/// What the leader broadcasts with each cut and publication. It only guides choices.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pace {
    /// The time that the latest cut closes.
    pub latest: Timestamp,
    /// The same for the latest cut that is older than the lag bound. Whatever has not passed it lags.
    pub overdue: Timestamp,
    /// The same for half of the lag bound. Whatever has passed it keeps up.
    pub expected: Timestamp,
    /// The longest interval between cuts under load, which is at least two round trips.
    pub interval_ms: u64,
    /// A lane that has passed the published timestamp.
    pub lane: Lane,
}

impl Default for Pace {
    fn default() -> Self {
        Self { latest: 0, overdue: 0, expected: 0, interval_ms: Self::MIN_INTERVAL_MS, lane: Lane::default() }
    }
}

impl Pace {
    /// The interval on a fast network. Each cut wakes every worker, which then takes about a tenth of its time.
    pub const MIN_INTERVAL_MS: u64 = 10;

    /// Returns how long a request stays unanswered before a fallback starts: at least four round trips.
    pub fn get_hedge_delay_ms(&self) -> u64 {
        2 * self.interval_ms
    }

    /// Returns how long a peer that owes a message per cut, or a report of progress, may be silent.
    pub fn get_stall_timeout_ms(&self) -> u64 {
        10 * self.interval_ms
    }

    /// Returns how far behind the published timestamp a reader's copy stays readable: the lag bound, and at least the
    /// stall timeout. Whatever delays all views also prolongs transactions, which must not then fall back to the workers.
    pub fn get_copy_history_ms(&self) -> u64 {
        self.latest.saturating_sub(self.overdue).max(self.get_stall_timeout_ms())
    }
}

/// Whether pacing waits for a partition or a worker.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Health {
    Healthy,
    /// It is healthy again if it keeps up until a cut reaches `until`.
    Lagging {
        until: Timestamp,
    },
}

impl Health {
    /// The state of something new, which is healthy as soon as it keeps up.
    pub(crate) const NEW: Self = Self::Lagging { until: 0 };

    /// Returns the next state of something whose upper is `upper`.
    pub(crate) fn classify(self, upper: Timestamp, pace: &Pace) -> Self {
        match self {
            Self::Healthy if upper > pace.overdue => self,
            Self::Lagging { until } if upper > pace.expected && pace.latest >= until => Self::Healthy,
            Self::Lagging { until } if upper > pace.expected || until == 0 => self,
            _ => Self::Lagging { until: pace.latest + RECOVERY_INTERVAL_COUNT * pace.interval_ms },
        }
    }
}

#[cfg(test)]
impl Pace {
    /// Returns the pace at `latest` with a lag bound of 40 ms.
    pub(crate) fn new_for_test(latest: Timestamp) -> Self {
        Self { latest, overdue: latest - 40, expected: latest - 20, ..Self::default() }
    }
}
