//! The simulated environment: processes, a network and a disk on one thread and one paused Tokio runtime.
//!
//! Time passes only while every task waits, and by [`POLL_TIME`] per poll. Every choice comes from the thread's generator
//! of `rand`. A run therefore repeats exactly if the caller seeds the operating system's `getrandom`, from which `rand`,
//! Tokio and the hash maps take their seeds. An operating-system process can run one simulation.

mod connection;
pub mod disk;
mod inode;
pub mod network;
mod process;
mod task;

use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::OnceLock;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

pub use process::{Process, Stalls};
pub(crate) use task::{Task, WaitQueue, block_on};

/// The cores that a simulated process sees.
pub(crate) const CORE_COUNT: usize = 2;
/// Tokio rounds every deadline up to a multiple of this.
pub(crate) const TIMER_RESOLUTION: Duration = Duration::from_millis(1);
/// The cost of a poll. It gives an effect a later time than its cause, and ends a loop that yields until a deadline.
pub const POLL_TIME: Duration = Duration::from_nanos(100);
/// The wall clock at the start, which is in January 2027.
const START_WALL_CLOCK: Duration = Duration::from_secs(1_800_000_000);

/// The behaviour of the environment while it has no fault.
#[derive(Clone, Copy, Debug)]
pub struct Config {
    /// The delay of a write to a socket.
    pub network_delay: Stalls,
    /// The bytes that a socket accepts before its peer reads any.
    pub window_bytes: usize,
    /// The duration of an fsync.
    pub sync_delay: Stalls,
    /// The wait of a task that is ready to run.
    pub task_delay: Stalls,
    /// The free space of a disk without files.
    pub free_disk_bytes: u64,
}

static CONFIG: OnceLock<(Config, Instant)> = OnceLock::new();
static TRACE: Mutex<u64> = Mutex::new(0);

/// Runs `main` in a new simulation, as the process `client` on 127.0.0.1.
pub fn run_simulation<F: Future>(config: Config, main: F) -> anyhow::Result<F::Output> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build()?;
    let output = runtime.block_on(async {
        anyhow::ensure!(CONFIG.set((config, Instant::now())).is_ok(), "this process has already run a simulation");
        Process::start_client();
        Ok(main.await)
    });
    // The destructors of a killed process must not run.
    std::mem::forget(runtime);
    output
}

/// Returns whether the calling thread runs a simulation.
pub fn is_active() -> bool {
    Process::has_current()
}

fn get_config() -> &'static Config {
    &CONFIG.get().expect("a simulation is running").0
}

/// Returns the simulated time since the start.
pub fn get_elapsed() -> Duration {
    CONFIG.get().map_or(Duration::ZERO, |(_, start)| start.elapsed())
}

pub(crate) fn read_wall_clock() -> Duration {
    START_WALL_CLOCK + get_elapsed()
}

/// Returns a hash of every poll and every write so far, with their times.
pub fn get_trace_hash() -> u64 {
    *TRACE.lock()
}

fn record_event(event: impl Hash) {
    let (mut hasher, mut trace) = (DefaultHasher::new(), TRACE.lock());
    (*trace, get_elapsed(), event).hash(&mut hasher);
    *trace = hasher.finish();
    tracing::trace!(hash = *trace);
}

/// Occupies one of the cores of the process for `estimate` on average.
/// A timer cannot measure a short one, which thus becomes a rare longer wait.
pub(crate) fn spend_cpu_time(estimate: Duration) {
    let process = Process::get_current();
    process.record_cpu_time(estimate);
    if rand::random_bool(estimate.div_duration_f64(TIMER_RESOLUTION).min(1.0)) {
        block_on(async {
            let _core = process.cores.acquire().await;
            tokio::time::sleep(estimate).await;
        });
    }
}
