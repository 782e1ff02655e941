//! The state of one process. The simulator runs many inside its own.

use std::ops::Deref;
use std::sync::OnceLock;
use std::time::{Duration, SystemTime};

#[cfg(feature = "simulation")]
use crate::simulation::{self, Process};

/// Returns the time since the Unix epoch.
pub fn read_wall_clock() -> Duration {
    return_if_simulated!(simulation::read_wall_clock());
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

/// Returns the resident memory of this process, if the system reports it.
pub fn read_resident_bytes() -> Option<u64> {
    return_if_simulated!(Some(Process::get_current().measure_resident_bytes()));
    memory_stats::memory_stats().map(|statistics| statistics.physical_mem as u64)
}

/// Returns the CPU time that all threads of this process have used.
pub fn read_cpu_time() -> Duration {
    return_if_simulated!(Process::get_current().get_cpu_time());
    rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime).try_into().unwrap_or_default()
}

/// Returns one bit for each core on which this process may run. Only Linux reports them.
pub fn read_core_mask() -> Vec<u64> {
    return_if_simulated!(Vec::new());
    #[cfg(target_os = "linux")]
    if let Ok(cores) = rustix::thread::sched_getaffinity(None) {
        let mut mask = Vec::new();
        for core in (0..rustix::thread::CpuSet::MAX_CPU).filter(|core| cores.is_set(*core)) {
            mask.resize(core / 64 + 1, 0);
            mask[core / 64] |= 1 << (core % 64);
        }
        return mask;
    }
    Vec::new()
}

/// Ends the process with the status `code`.
pub fn exit(code: i32) -> ! {
    #[cfg(feature = "simulation")]
    if simulation::is_active() {
        Process::get_current().exit(Some(code));
        simulation::block_on(std::future::pending::<()>());
    }
    std::process::exit(code)
}

/// Makes `recorder` receive the metrics of this process. It fails on a second call.
pub fn install_metrics_recorder(recorder: impl metrics::Recorder + Send + Sync + 'static) -> anyhow::Result<()> {
    return_if_simulated!(Process::get_current().install_metrics_recorder(Box::new(recorder)));
    Ok(metrics::set_global_recorder(recorder)?)
}

/// The value of a `static` that holds the state of a node. Like that of a `LazyLock`, it is created on first use.
pub struct ProcessLocal<T> {
    value: OnceLock<T>,
    create_value: fn() -> T,
}

impl<T> ProcessLocal<T> {
    /// Defers the call of `create_value`.
    pub const fn new(create_value: fn() -> T) -> Self {
        Self { value: OnceLock::new(), create_value }
    }
}

impl<T: Send + Sync + 'static> Deref for ProcessLocal<T> {
    type Target = T;

    #[inline]
    fn deref(&self) -> &T {
        return_if_simulated!(Process::get_current().get_local(std::ptr::from_ref(self).addr(), self.create_value));
        self.value.get_or_init(self.create_value)
    }
}
