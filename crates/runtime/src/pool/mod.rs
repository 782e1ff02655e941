//! The CPU pool of a node. It runs all computations that may exceed [`INLINE_QUOTA`](work::INLINE_QUOTA), so that the
//! threads which carry packets and answer lookups never do.
//!
//! Each of the three [priorities](Priority) has one *slot* per core, and a task computes only while its thread has a slot.
//! After each [`QUOTA`] of [work] the task passes its slot to the task that has waited longest, if no slot is free. It
//! keeps its thread and so its stack, which lets a join, a sort or a regular expression stop anywhere and resume.
//!
//! Each slot that [`Priority::CatchUp`] uses takes one from [`Priority::Background`], which keeps a quarter of its slots
//! and so cannot starve.
//!
//! A poll that exceeds [`PoolConfig::max_foreground_work`] continues at a lower priority, and the task's next poll starts
//! there. Dropping a task ends its computation at the end of the current quota.
//!
//! `journal/decisions/cpu-pool.md` has the alternatives and the measurements.

mod admission;
mod slots;
mod stopwatch;
mod task;
#[cfg(test)]
mod tests;
mod worker;

use std::panic::AssertUnwindSafe;
use std::sync::OnceLock;
use std::sync::atomic::AtomicUsize;
use std::time::Duration;

pub use admission::{Admission, AdmissionQueue};
use futures::FutureExt;
pub use task::{Priority, Task, TaskControl};
use tidemark_repr::work::{self, QUOTA, Work};
use tokio::sync::Semaphore;

use self::slots::SlotSet;
use crate::task::Handle;
use crate::{DeferredWrites, ProcessLocal, ThreadPriority, thread};

/// The jobs of one priority that may have started. Each holds a thread; further ones wait without one.
const MAX_STARTED_JOB_COUNT: usize = 256;

/// The work of one [`run_slice`]. The two switches of threads around it cost a few per cent of that.
const SLICE_WORK: Work = 2 * QUOTA;

/// The settings of the pool.
#[derive(Clone, Debug)]
pub struct PoolConfig {
    /// The number of tasks of each priority that compute at the same time.
    pub slot_count: usize,
    /// The priority of the threads of [`Priority::Foreground`].
    pub foreground_priority: ThreadPriority,
    /// The priority of the threads of [`Priority::CatchUp`] and [`Priority::Background`].
    pub background_priority: ThreadPriority,
    /// The work of one poll above which it leaves the foreground.
    pub max_foreground_work: Work,
    /// How long a [batched](TaskControl::new_batched) task waits for a running thread before another one wakes.
    pub batch_delay: Duration,
}

impl Default for PoolConfig {
    fn default() -> Self {
        Self {
            slot_count: thread::get_core_count(),
            foreground_priority: ThreadPriority::Normal,
            background_priority: ThreadPriority::Batch(5),
            // A task that needs more than two intervals between cuts for one step is an outlier.
            max_foreground_work: 20 * QUOTA,
            // The steps that one cut causes on a lightly loaded worker take about this long in all.
            batch_delay: Duration::from_micros(500),
        }
    }
}

struct Pool {
    config: PoolConfig,
    /// By [`Priority`], like `job_permits`.
    slot_sets: [SlotSet; Priority::ALL.len()],
    job_permits: [Semaphore; Priority::ALL.len()],
    deferred_writes: DeferredWrites,
    /// The stack of each new thread. A test raises it, so that the system refuses threads.
    stack_bytes: AtomicUsize,
}

static POOL: ProcessLocal<OnceLock<&'static Pool>> = ProcessLocal::new(OnceLock::new);

impl Pool {
    /// The pool lives as long as its process.
    fn start(config: PoolConfig) -> &'static Self {
        let catch_up_slots = SlotSet::new(&config, None);
        let background_slots = SlotSet::new(&config, Some(&catch_up_slots));
        let pool = Box::leak(Box::new(Self {
            slot_sets: [SlotSet::new(&config, None), catch_up_slots, background_slots],
            job_permits: Priority::ALL.map(|_| Semaphore::new(MAX_STARTED_JOB_COUNT)),
            deferred_writes: DeferredWrites::default(),
            stack_bytes: AtomicUsize::new(worker::STACK_BYTES),
            config,
        }));
        Priority::ALL.into_iter().for_each(|priority| worker::start_first_thread(pool, priority));
        pool
    }

    fn get_current() -> &'static Self {
        POOL.get_or_init(|| Self::start(PoolConfig::default()))
    }

    fn get_slots(&self, priority: Priority) -> &SlotSet {
        &self.slot_sets[priority as usize]
    }
}

/// Starts the pool of this node, unless it runs already. Its first use otherwise starts it with the default settings.
pub fn start(config: PoolConfig) {
    POOL.get_or_init(|| Pool::start(config));
}

/// Runs `future` on the pool, with the timers and sockets of the caller's runtime. A task holds a thread only during a
/// poll. The caller bounds the number of its tasks.
pub fn spawn_task<F>(control: TaskControl, future: F) -> Task<F::Output>
where
    F: Future<Output: Send + 'static> + Send + 'static,
{
    let (runtime, mut future) = (Handle::current(), Box::pin(future));
    let future = std::future::poll_fn(move |context| {
        let _runtime_guard = runtime.enter();
        future.as_mut().poll(context)
    });
    Task::spawn(Pool::get_current(), control, future)
}

/// Starts `compute` at once, for a caller that bounds the number of such jobs and may wait for them with [`block_on`].
pub fn spawn_job<T: Send + 'static>(priority: Priority, compute: impl FnOnce() -> T + Send + 'static) -> Task<T> {
    Task::spawn(Pool::get_current(), TaskControl::new(priority), async move { compute() })
}

/// Runs `compute` on the pool and returns its result, or resumes its panic. Dropping the future cancels it.
pub async fn run_job<T: Send + 'static>(priority: Priority, compute: impl FnOnce() -> T + Send + 'static) -> T {
    let permit = Pool::get_current().job_permits[priority as usize].acquire().await;
    let compute_with_permit = move || {
        let _permit = permit;
        compute()
    };
    spawn_job(priority, compute_with_permit).await
}

/// Calls `run_step` on the pool until it returns false or has charged a few quotas, and returns `state`. Between slices,
/// a long scan holds no thread.
pub async fn run_slice<State: Send + 'static>(
    priority: Priority,
    mut state: State,
    run_step: fn(&mut State) -> bool,
) -> State {
    let run_steps = move || {
        let mut slice_work = 0;
        loop {
            let (has_more, step_work) = work::measure_work(|| run_step(&mut state));
            slice_work += step_work;
            if !has_more || slice_work >= SLICE_WORK {
                return state;
            }
        }
    };
    run_job(priority, run_steps).await
}

/// Ends the current poll if it has used a quota. A task that is always busy with short work calls this in between, so
/// that it does not count as one long computation.
pub async fn yield_if_quota_used() {
    if work::get_used_work() >= QUOTA {
        futures_lite::future::yield_now().await;
    }
}

/// Runs `computations` in the background at the same time, and waits for the result or the panic of each. Unlike other
/// jobs, they may borrow from the caller.
pub fn run_in_parallel<'a, T: Send + 'static>(
    computations: Vec<impl FnOnce() -> T + Send + 'a>,
) -> Vec<std::thread::Result<T>> {
    type Computation<'a, T> = Box<dyn FnOnce() -> T + Send + 'a>;
    // Unwinding would end the borrows while jobs still use them.
    scopeguard::defer_on_unwind!(std::process::abort());
    let start_job = |compute| {
        // SAFETY: only the lifetime changes. A job has consumed its closure when it has a result, and this function
        // neither returns nor unwinds before every job has one.
        let compute = unsafe { std::mem::transmute::<Computation<'a, T>, Computation<'static, T>>(Box::new(compute)) };
        AssertUnwindSafe(spawn_job(Priority::Background, compute)).catch_unwind()
    };
    block_on(futures::future::join_all(computations.into_iter().map(start_job)))
}

/// Waits inside a computation for `future`, which needs no timer and no socket. Other tasks use the slot meanwhile.
pub fn block_on<F: Future>(future: F) -> F::Output {
    let mut future = std::pin::pin!(tokio::task::unconstrained(future));
    future.as_mut().now_or_never().unwrap_or_else(|| work::run_blocking(|| thread::block_on(future)))
}

/// Like [`batch_writes`](crate::batch_writes). In the foreground, the tasks that run after the caller share the system
/// calls. The writes leave when the queue is empty or stalls, and at the latest after about two quotas.
pub fn defer_writes(send_messages: impl FnOnce()) {
    if work::is_foreground() {
        Pool::get_current().deferred_writes.defer_writes(send_messages);
    } else {
        crate::batch_writes(send_messages);
    }
}
