//! Exponential backoff.

use std::time::Duration;

/// The delay between attempts, which doubles with each failure up to a bound.
///
/// ```
/// use std::time::Duration;
/// let mut backoff = tidemark_timeline::Backoff::new(Duration::from_secs(1), Duration::from_secs(5));
/// assert_eq!([(); 5].map(|()| backoff.record_failure().as_secs()), [1, 2, 4, 5, 5]);
/// ```
#[derive(Clone, Copy, Debug)]
pub struct Backoff {
    delay: Duration,
    max_delay: Duration,
}

impl Backoff {
    /// Creates the state before the first failure.
    pub const fn new(first_delay: Duration, max_delay: Duration) -> Self {
        Self { delay: first_delay, max_delay }
    }

    /// Returns the delay that follows the next failure.
    pub const fn get_delay(&self) -> Duration {
        self.delay
    }

    /// Returns the bound of all delays.
    pub const fn get_max_delay(&self) -> Duration {
        self.max_delay
    }

    /// Returns the delay before the next attempt, and doubles the one after it.
    pub fn record_failure(&mut self) -> Duration {
        let delay = self.delay;
        self.delay = self.max_delay.min(2 * delay);
        delay
    }
}
