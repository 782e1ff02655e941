//! Runs the views of one worker so that an expensive view delays no other.
//!
//! Each view is a future whose polls do the view's work. Two mechanisms isolate them:
//!
//! - A pool adds a thread when a poll blocks its queue, so no view waits for another's step.
//! - A view whose last poll was long runs in a second pool at a lower operating-system priority, so
//!   it yields the processor to cheap views when cores are scarce. Peeks preempt both pools.
//!
//! `journal/view-scheduling.md` compares this design with a thread per view and a fixed pool.

mod pool;

use std::future::Future;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use pool::{Pool, PoolConfig};
use tidemark_runtime::{DeferredWrites, ThreadPriority};
use tokio::time::Instant;

/// The settings of a [`Scheduler`].
#[derive(Clone, Debug, clap::Args)]
pub struct SchedulerConfig {
    /// How long a view may wait behind other views before another thread is added.
    #[arg(long, default_value_t = Self::default().view_stall_threshold)]
    pub view_stall_threshold: humantime::Duration,
    /// The priority of the threads that step views: normal, batch, batch+NICE or idle.
    #[arg(long, default_value_t = Self::default().view_priority)]
    pub view_priority: ThreadPriority,
    /// The processor time of one step above which a view counts as expensive for its next step.
    #[arg(long, default_value_t = Self::default().expensive_step_threshold)]
    pub expensive_step_threshold: humantime::Duration,
    /// The priority of the threads that step expensive views and build new ones. `idle` isolates the
    /// other views best (journal/view-scheduling.md), but starves these on a saturated machine; use
    /// it where a core is always free.
    #[arg(long, default_value_t = Self::default().expensive_view_priority)]
    pub expensive_view_priority: ThreadPriority,
}

impl Default for SchedulerConfig {
    fn default() -> Self {
        Self {
            view_stall_threshold: Duration::from_micros(500).into(),
            view_priority: ThreadPriority::Batch(0),
            expensive_step_threshold: Duration::from_millis(20).into(),
            expensive_view_priority: ThreadPriority::Batch(10),
        }
    }
}

/// Selects the pool of a task's next poll.
#[derive(Clone, Default)]
pub struct Priority {
    is_low: Arc<AtomicBool>,
}

impl Priority {
    /// Continues the calling task in the low-priority pool, ahead of work known to be long.
    pub async fn move_to_background(&self) {
        if !self.is_low.swap(true, Ordering::Relaxed) {
            futures_lite::future::yield_now().await;
        }
    }
}

/// A spawned future. Dropping it cancels the future at its next suspension point.
pub type Task<T> = async_task::Task<T>;

/// An executor for futures whose polls may take arbitrarily long.
pub struct Scheduler {
    foreground: Arc<Pool<async_task::Runnable>>,
    background: Arc<Pool<async_task::Runnable>>,
    expensive_step_threshold: Duration,
    deferred_writes: Arc<DeferredWrites>,
}

impl Scheduler {
    /// Creates a scheduler whose tasks may use the timers and sockets of `runtime`.
    pub fn new(config: &SchedulerConfig, runtime: tidemark_runtime::task::Handle) -> Self {
        let deferred_writes = Arc::<DeferredWrites>::default();
        let create_pool = |thread_name, thread_priority| {
            Pool::new(PoolConfig {
                thread_name,
                stall_threshold: config.view_stall_threshold.into(),
                thread_priority,
                runtime: runtime.clone(),
                deferred_writes: deferred_writes.clone(),
                run_task: |runnable: async_task::Runnable| {
                    runnable.run();
                },
            })
        };
        Self {
            foreground: create_pool("view", config.view_priority),
            background: create_pool("view-background", config.expensive_view_priority),
            expensive_step_threshold: config.expensive_step_threshold.into(),
            deferred_writes,
        }
    }

    /// Returns the writes that are flushed between polls. A task that defers a write must end its poll
    /// without further long work.
    pub fn get_deferred_writes(&self) -> &Arc<DeferredWrites> {
        &self.deferred_writes
    }

    /// Runs `future`, and updates `priority` after each of its polls.
    pub fn spawn_task<F>(&self, priority: Priority, future: F) -> Task<F::Output>
    where
        F: Future<Output: Send> + Send + 'static,
    {
        let is_low = Arc::clone(&priority.is_low);
        let (foreground, background) = (Arc::clone(&self.foreground), Arc::clone(&self.background));
        let schedule = move |runnable| match is_low.load(Ordering::Relaxed) {
            true => background.submit_task(runnable),
            false => foreground.submit_task(runnable),
        };
        let threshold = self.expensive_step_threshold;
        let mut future = Box::pin(future);
        let measured_future = std::future::poll_fn(move |context| {
            let was_low = priority.is_low.load(Ordering::Relaxed);
            let stopwatch = ProcessorStopwatch::start();
            let poll = future.as_mut().poll(context);
            let is_expensive = stopwatch.exceeds_threshold(threshold);
            if is_expensive != was_low {
                priority.is_low.store(is_expensive, Ordering::Relaxed);
            }
            poll
        });
        let (runnable, task) = async_task::spawn(measured_future, schedule);
        runnable.schedule();
        task
    }
}

/// Measures a poll in processor time, so that preemption does not make a cheap view look expensive.
///
/// Reading a thread's processor clock is a system call. Each thread therefore keeps its last
/// reading and renews it only when it is older than `MAX_READING_AGE`, which bounds the error.
struct ProcessorStopwatch {
    started_at: Instant,
    processor_time: Duration,
}

impl ProcessorStopwatch {
    const MAX_READING_AGE: Duration = Duration::from_millis(2);

    fn start() -> Self {
        thread_local! {
            static LAST_READING: std::cell::Cell<Option<(Instant, Duration)>> = const {
                std::cell::Cell::new(None)
            };
        }
        let started_at = Instant::now();
        let reading = LAST_READING
            .get()
            .filter(|(read_at, _)| started_at - *read_at < Self::MAX_READING_AGE)
            .unwrap_or_else(|| (started_at, read_thread_processor_time()));
        LAST_READING.set(Some(reading));
        Self { started_at, processor_time: reading.1 }
    }

    fn exceeds_threshold(&self, threshold: Duration) -> bool {
        self.started_at.elapsed() > threshold
            && read_thread_processor_time().saturating_sub(self.processor_time) > threshold
    }
}

/// Returns the processor time that the calling thread has used.
pub fn read_thread_processor_time() -> Duration {
    tidemark_runtime::thread::get_cpu_time()
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use super::*;

    fn create_scheduler() -> Scheduler {
        let config = SchedulerConfig::default();
        Scheduler::new(&config, tidemark_runtime::task::Handle::current())
    }

    fn get_thread_name() -> String {
        std::thread::current().name().unwrap().to_owned()
    }

    /// The barrier opens only if all polls run at the same time.
    #[tokio::test]
    async fn blocked_polls_do_not_block_queued_tasks() {
        let scheduler = create_scheduler();
        let barrier = Arc::new(Barrier::new(12));
        let tasks = (0..12).map(|_| {
            let barrier = Arc::clone(&barrier);
            scheduler.spawn_task(Priority::default(), async move { barrier.wait().is_leader() })
        });
        let results = futures::future::join_all(tasks).await;
        assert_eq!(results.iter().filter(|is_leader| **is_leader).count(), 1);
    }

    #[tokio::test]
    async fn no_wakeup_is_lost_between_tasks() {
        let scheduler = create_scheduler();
        let (first_sender, mut receiver) = tokio::sync::mpsc::channel::<u32>(1);
        let mut tasks = Vec::new();
        for _ in 0..20 {
            let (sender, next_receiver) = tokio::sync::mpsc::channel(1);
            let mut input = std::mem::replace(&mut receiver, next_receiver);
            tasks.push(scheduler.spawn_task(Priority::default(), async move {
                while let Some(value) = input.recv().await {
                    sender.send(value + 1).await.unwrap();
                }
            }));
        }
        for value in 0..500 {
            first_sender.send(value).await.unwrap();
            assert_eq!(receiver.recv().await, Some(value + 20));
        }
    }

    #[tokio::test]
    async fn priority_follows_the_cost_of_the_last_poll() {
        let scheduler = create_scheduler();
        let priority = Priority::default();
        let task = scheduler.spawn_task(priority.clone(), async move {
            let mut names = vec![get_thread_name()];
            let deadline = read_thread_processor_time() + Duration::from_millis(30);
            while read_thread_processor_time() < deadline {}
            for _ in 0..2 {
                futures_lite::future::yield_now().await;
                names.push(get_thread_name());
            }
            priority.move_to_background().await;
            names.push(get_thread_name());
            names
        });
        let expected = ["view", "view-background", "view", "view-background"];
        assert_eq!(task.await, expected);
    }
}
