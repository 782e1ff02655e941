//! The tasks of the pool, and their priorities.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU64, Ordering};
use std::task::{Context, Poll};
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use tidemark_repr::work::Work;
use tokio::time::Instant;

use super::Pool;

/// One poll of a task.
pub(super) type Runnable = async_task::Runnable<TaskControl>;

/// Each priority has slots and threads of its own, so a task never waits in a queue behind those of another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    /// Short work that a cut or a client waits for: steps of current views, writes and the start of a scan.
    Foreground,
    /// Work that current reads wait for, but that is not short: streams and steps of serving views that are behind.
    /// The operating system gives its threads, and those of `Background`, a small share of a busy core.
    CatchUp,
    /// Snapshots, moves, replays, long scans and large queries. It leaves most of its slots to `CatchUp`.
    Background,
}

impl Priority {
    /// The priorities, from the most urgent. `priority as usize` is the index.
    pub const ALL: [Self; 3] = [Self::Foreground, Self::CatchUp, Self::Background];
}

/// Measures the time from each wakeup of a task to the end of its poll.
#[derive(Default)]
struct BusyTimer {
    total: Duration,
    woken_at: Option<Instant>,
}

impl BusyTimer {
    fn get_total(&self) -> Duration {
        self.total + self.woken_at.map_or(Duration::ZERO, |woken_at| woken_at.elapsed())
    }
}

#[derive(Default)]
struct TaskState {
    is_batched: bool,
    /// The index of the [`Priority`] that the task has asked for.
    priority_index: AtomicU8,
    was_last_poll_long: AtomicBool,
    is_cancelled: AtomicBool,
    used_work: AtomicU64,
    cpu_time_ns: AtomicU64,
    busy_timer: Mutex<BusyTimer>,
}

/// The priority and the usage of one task.
#[derive(Clone)]
pub struct TaskControl(Arc<TaskState>);

impl TaskControl {
    /// Creates the control of a task that wakes a thread whenever a slot is free.
    pub fn new(priority: Priority) -> Self {
        Self::with_batching(priority, false)
    }

    /// Creates the control of one of many short tasks that wake together, as views do for a cut. One thread polls them
    /// back to back, and others join after [`PoolConfig::batch_delay`](super::PoolConfig::batch_delay).
    pub fn new_batched(priority: Priority) -> Self {
        Self::with_batching(priority, true)
    }

    fn with_batching(priority: Priority, is_batched: bool) -> Self {
        let priority_index = AtomicU8::new(priority as u8);
        Self(Arc::new(TaskState { is_batched, priority_index, ..TaskState::default() }))
    }

    /// Sets the priority of the task's later polls.
    pub fn set_priority(&self, priority: Priority) {
        self.0.priority_index.store(priority as u8, Ordering::Relaxed);
    }

    /// Returns the work that the task has charged, up to the end of its latest quota or poll.
    pub fn get_used_work(&self) -> Work {
        self.0.used_work.load(Ordering::Relaxed)
    }

    /// Returns the CPU time of that work. A simulation uses the estimate.
    pub fn get_cpu_time(&self) -> Duration {
        Duration::from_nanos(self.0.cpu_time_ns.load(Ordering::Relaxed))
    }

    /// Returns the time for which a batched task has run or has waited for a core.
    pub fn get_busy_time(&self) -> Duration {
        self.0.busy_timer.lock().get_total()
    }

    fn get_next_priority(&self) -> Priority {
        match Priority::ALL[usize::from(self.0.priority_index.load(Ordering::Relaxed))] {
            Priority::Foreground if self.0.was_last_poll_long.load(Ordering::Relaxed) => self.get_demoted_priority(),
            priority => priority,
        }
    }

    /// Returns where a poll continues that is too long for the foreground. Reads wait for the tasks that a cut wakes.
    pub(super) fn get_demoted_priority(&self) -> Priority {
        if self.is_batched() { Priority::CatchUp } else { Priority::Background }
    }

    pub(super) fn is_batched(&self) -> bool {
        self.0.is_batched
    }

    pub(super) fn is_cancelled(&self) -> bool {
        self.0.is_cancelled.load(Ordering::Relaxed)
    }

    pub(super) fn record_usage(&self, work: Work, cpu_time: Duration) {
        self.0.used_work.fetch_add(work, Ordering::Relaxed);
        self.0.cpu_time_ns.fetch_add(cpu_time.as_nanos() as u64, Ordering::Relaxed);
    }
}

/// A future that runs on the pool. Awaiting it gives its result or resumes its panic. Dropping it cancels it.
#[must_use]
pub struct Task<T>(Option<async_task::Task<T, TaskControl>>);

impl<T: Send + 'static> Task<T> {
    pub(super) fn spawn(
        pool: &'static Pool,
        control: TaskControl,
        future: impl Future<Output = T> + Send + 'static,
    ) -> Self {
        let state = control.0.clone();
        let measured_future = async move {
            let mut future = std::pin::pin!(future);
            let poll_and_measure = |context: &mut Context| {
                let (poll, work) = tidemark_repr::work::measure_work(|| future.as_mut().poll(context));
                state.was_last_poll_long.store(work > pool.config.max_foreground_work, Ordering::Relaxed);
                if state.is_batched {
                    let mut timer = state.busy_timer.lock();
                    *timer = BusyTimer { total: timer.get_total(), woken_at: None };
                }
                poll
            };
            std::future::poll_fn(poll_and_measure).await
        };
        let schedule = move |runnable: Runnable| {
            if runnable.metadata().is_batched() {
                runnable.metadata().0.busy_timer.lock().woken_at = Some(Instant::now());
            }
            pool.get_slots(runnable.metadata().get_next_priority()).submit_poll(runnable);
        };
        let builder = async_task::Builder::new().metadata(control).propagate_panic(true);
        let (runnable, task) = builder.spawn(|_| measured_future, schedule);
        runnable.schedule();
        Self(Some(task))
    }

    /// Lets the task run to its end without this handle.
    pub fn detach(mut self) {
        self.0.take().into_iter().for_each(async_task::Task::detach);
    }
}

impl<T> Future for Task<T> {
    type Output = T;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<T> {
        self.0.as_mut().expect("only `detach` takes the task").poll_unpin(context)
    }
}

impl<T> Drop for Task<T> {
    fn drop(&mut self) {
        if let Some(task) = &self.0 {
            task.metadata().0.is_cancelled.store(true, Ordering::Relaxed);
        }
    }
}
