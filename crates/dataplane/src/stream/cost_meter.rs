//! Measures the CPU time of one transformation, for the statistics of the views that use it.
//!
//! Reading the thread's clock is a system call, which costs as much as projecting ten rows. So cheap calls are charged at
//! the cost per row of the last measured one.

use std::time::Duration;

use tidemark_runtime::thread::get_cpu_time;

/// A call is measured once this much has been estimated since the last measurement.
const MAX_ESTIMATED_NS: u64 = 100_000;

#[derive(Default)]
pub(super) struct CostMeter {
    /// `None` until the first measurement.
    row_cost_ns: Option<u64>,
    estimated_ns: u64,
    unreported_ns: u64,
}

impl CostMeter {
    /// Calls `transform`, which processes `row_count` rows.
    #[inline]
    pub fn measure_call(&mut self, row_count: usize, transform: impl FnOnce()) {
        let row_count = row_count.max(1) as u64;
        let estimate_ns = self.row_cost_ns.map_or(MAX_ESTIMATED_NS, |cost_ns| cost_ns * row_count);
        self.estimated_ns += estimate_ns;
        let start_time = (self.estimated_ns >= MAX_ESTIMATED_NS).then(get_cpu_time);
        transform();
        self.unreported_ns += start_time.map_or(estimate_ns, |start_time| {
            let measured_ns = get_cpu_time().saturating_sub(start_time).as_nanos() as u64;
            (self.row_cost_ns, self.estimated_ns) = (Some((measured_ns / row_count).max(1)), 0);
            measured_ns
        });
    }

    /// Returns the time that it has not returned before, if that is at least `min_time`.
    pub fn take_cpu_time(&mut self, min_time: Duration) -> Option<Duration> {
        let cpu_time = Some(Duration::from_nanos(self.unreported_ns)).filter(|cpu_time| *cpu_time >= min_time)?;
        self.unreported_ns = 0;
        Some(cpu_time)
    }
}
