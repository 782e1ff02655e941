//! The CPU time of polls. No decision of the pool depends on it.

use std::cell::Cell;
use std::time::Duration;

use tokio::time::Instant;

use crate::thread;

/// A shorter interval counts in full, because the thread cannot have lost its core for long. Reading the thread's CPU
/// clock is a system call, which costs a thousandth of this.
const MAX_UNCHECKED_DURATION: Duration = Duration::from_micros(300);

/// Divides the CPU time of the thread that has created it among intervals.
pub(super) struct CpuStopwatch {
    started_at: Cell<Instant>,
    /// The last reading of the CPU clock, plus the short intervals since.
    counted_time: Cell<Duration>,
}

impl CpuStopwatch {
    pub fn new() -> Self {
        Self { started_at: Cell::new(Instant::now()), counted_time: Cell::new(thread::get_cpu_time()) }
    }

    /// Starts an interval.
    pub fn restart(&self) {
        self.started_at.set(Instant::now());
    }

    /// Ends the interval and returns its CPU time, which is `estimate` in a simulation.
    #[cfg_attr(not(feature = "simulation"), expect(unused_variables))]
    pub fn take_cpu_time(&self, estimate: Duration) -> Duration {
        return_if_simulated!(estimate);
        let (elapsed, counted_time) = (self.started_at.get().elapsed(), self.counted_time.get());
        let total_time =
            if elapsed <= MAX_UNCHECKED_DURATION { counted_time + elapsed } else { thread::get_cpu_time() };
        self.counted_time.set(total_time);
        total_time.saturating_sub(counted_time).min(elapsed)
    }
}
