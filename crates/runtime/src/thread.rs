//! Threads, and the ways in which they wait.
//!
//! The simulator runs all threads as coroutines of one. So across a wait of this module or an fsync, a thread may hold no
//! lock other than a [`BlockingMutex`], and may not rely on the value of a `thread_local!`.

use std::io;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use tokio::time::Instant;

#[cfg(feature = "simulation")]
use crate::simulation;

/// The settings of a new thread.
pub struct Builder(std::thread::Builder);

impl Builder {
    /// Returns the default settings.
    #[expect(clippy::new_without_default, reason = "it mirrors std::thread::Builder")]
    pub fn new() -> Self {
        Self(std::thread::Builder::new())
    }

    /// Sets the name that profilers show.
    pub fn name(self, name: String) -> Self {
        Self(self.0.name(name))
    }

    /// Sets the size of the stack.
    pub fn stack_size(self, byte_count: usize) -> Self {
        Self(self.0.stack_size(byte_count))
    }

    /// Starts a thread that runs `work`.
    pub fn spawn<T: Send + 'static>(self, work: impl FnOnce() -> T + Send + 'static) -> io::Result<JoinHandle<T>> {
        return_if_simulated!(Ok(JoinHandle(Backend::Simulated(crate::task::spawn_blocking(work)))));
        Ok(JoinHandle(Backend::System(self.0.spawn(work)?)))
    }
}

enum Backend<T> {
    System(std::thread::JoinHandle<T>),
    #[cfg(feature = "simulation")]
    Simulated(tokio::task::JoinHandle<T>),
}

/// A thread, which continues if this is dropped.
pub struct JoinHandle<T>(Backend<T>);

impl<T> JoinHandle<T> {
    /// Waits for the result of the thread, or for its panic.
    pub fn join(self) -> std::thread::Result<T> {
        match self.0 {
            Backend::System(thread) => thread.join(),
            #[cfg(feature = "simulation")]
            Backend::Simulated(task) => simulation::block_on(task).map_err(tokio::task::JoinError::into_panic),
        }
    }
}

/// Blocks the calling thread for `duration`.
pub fn sleep(duration: Duration) {
    return_if_simulated!(simulation::block_on(tokio::time::sleep(duration)));
    std::thread::sleep(duration);
}

/// Runs `future`, which needs no timer and no socket, on the calling thread.
pub fn block_on<F: Future>(future: F) -> F::Output {
    return_if_simulated!(simulation::block_on(future));
    futures::executor::block_on(future)
}

/// Returns the number of cores that this process may use.
pub fn get_core_count() -> usize {
    return_if_simulated!(simulation::CORE_COUNT);
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// Returns the CPU time that the calling thread has used. A simulated thread uses none.
pub fn get_cpu_time() -> Duration {
    return_if_simulated!(Duration::ZERO);
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

/// In a simulation, where computations take no time, waits for about the `estimate` of one that has just ended.
#[inline]
#[cfg_attr(not(feature = "simulation"), expect(unused_variables))]
pub fn simulate_cpu_time(estimate: Duration) {
    return_if_simulated!(simulation::spend_cpu_time(estimate));
}

/// A mutex that a thread may hold while it waits.
#[derive(Default)]
pub struct BlockingMutex<T>(Mutex<T>);

impl<T> BlockingMutex<T> {
    /// Waits for the lock.
    pub fn lock(&self) -> MutexGuard<'_, T> {
        #[cfg(feature = "simulation")]
        while simulation::is_active() && self.0.is_locked() {
            sleep(simulation::TIMER_RESOLUTION);
        }
        self.0.lock()
    }
}

/// How a wait with a timeout has ended.
pub struct WaitTimeoutResult(bool);

impl WaitTimeoutResult {
    /// Returns whether the wait ended without a notification.
    pub fn timed_out(self) -> bool {
        self.0
    }
}

/// The condition variable of `parking_lot`.
#[derive(Default)]
pub struct Condvar {
    system: parking_lot::Condvar,
    #[cfg(feature = "simulation")]
    simulated: simulation::WaitQueue,
}

impl Condvar {
    /// Creates a condition variable without waiters.
    pub fn new() -> Self {
        Self::default()
    }

    /// Wakes one waiter, and returns whether there was one.
    #[inline]
    pub fn notify_one(&self) -> bool {
        return_if_simulated!(self.simulated.notify_one());
        self.system.notify_one()
    }

    /// Wakes all waiters, and returns their number.
    pub fn notify_all(&self) -> usize {
        return_if_simulated!(std::iter::from_fn(|| self.simulated.notify_one().then_some(())).count());
        self.system.notify_all()
    }

    /// Releases `guard` until a notification arrives.
    pub fn wait<T>(&self, guard: &mut MutexGuard<'_, T>) {
        return_if_simulated!(_ = self.simulated.wait_until(guard, None));
        self.system.wait(guard);
    }

    /// Waits for notifications for as long as `condition` holds.
    pub fn wait_while<T>(&self, guard: &mut MutexGuard<'_, T>, mut condition: impl FnMut(&mut T) -> bool) {
        while condition(guard) {
            self.wait(guard);
        }
    }

    /// Releases `guard` until a notification or `deadline` arrives.
    pub fn wait_until<T>(&self, guard: &mut MutexGuard<'_, T>, deadline: Instant) -> WaitTimeoutResult {
        return_if_simulated!(WaitTimeoutResult(!self.simulated.wait_until(guard, Some(deadline))));
        WaitTimeoutResult(self.system.wait_until(guard, deadline.into_std()).timed_out())
    }

    /// Releases `guard` until a notification arrives, for at most `timeout`.
    pub fn wait_for<T>(&self, guard: &mut MutexGuard<'_, T>, timeout: Duration) -> WaitTimeoutResult {
        self.wait_until(guard, Instant::now() + timeout)
    }
}
