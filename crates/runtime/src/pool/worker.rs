//! The threads of the pool.
//!
//! An unprivileged thread cannot raise its priority, and a new thread inherits that of its creator. So a thread whose poll
//! is demoted keeps the lower priority, and each priority keeps a spare thread, which starts its own successor.
//! If the system refuses that thread, all others can be demoted or wait for queued jobs. So each priority
//! also has a thread that runs no poll, and only repeats refused starts.
//!
//! Deferred writes are flushed when a thread starts or stops taking polls, before the last queued poll, because no
//! standby follows that one, and after each [`QUOTA`] of work.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tidemark_repr::work::{self, QUOTA, Supervisor, Work};

use super::slots::{Assignment, SlotSet};
use super::stopwatch::CpuStopwatch;
use super::task::Runnable;
use super::{Pool, Priority, TaskControl};
use crate::thread;

/// Plans and expressions are evaluated by nested calls, and the binder's nesting limit is sized for this stack.
pub(super) const STACK_BYTES: usize = 32 << 20;

/// The delay before a refused thread is started again. It is short beside a statement's timeout.
const START_RETRY_DELAY: Duration = Duration::from_millis(100);

/// What a poll costs apart from its charges. Most of it is cache misses on the task's state.
const POLL_WORK: Work = 5_000;

fn get_thread_name(priority: Priority) -> &'static str {
    match priority {
        Priority::Foreground => "pool",
        Priority::CatchUp => "pool-catch-up",
        Priority::Background => "pool-background",
    }
}

/// Starts the two threads from which all others of `priority` descend.
pub(super) fn start_first_thread(pool: &'static Pool, priority: Priority) {
    let thread_priority = match priority {
        Priority::Foreground => pool.config.foreground_priority,
        Priority::CatchUp | Priority::Background => pool.config.background_priority,
    };
    start_spare_thread(pool, priority, move || thread_priority.apply_to_current_thread());
    let retry_starts = move || {
        thread_priority.apply_to_current_thread();
        loop {
            pool.get_slots(priority).wait_for_refused_start();
            thread::sleep(START_RETRY_DELAY);
            start_spare_thread(pool, priority, || ());
        }
    };
    let builder = thread::Builder::new().name("thread-starter".into());
    builder.spawn(retry_starts).expect("cannot start the CPU pool; raise the limit on processes");
}

/// Starts a thread that first calls `initialize`, unless `priority` has a spare one.
fn start_spare_thread(pool: &'static Pool, priority: Priority, initialize: impl FnOnce() + Send + 'static) {
    let is_needed = pool.get_slots(priority).reserve_spare_thread();
    if !is_needed {
        return;
    }
    let run_thread = move || {
        initialize();
        Worker::new(pool, priority).run_assignments();
    };
    let builder = thread::Builder::new()
        .name(get_thread_name(priority).into())
        .stack_size(pool.stack_bytes.load(Ordering::Relaxed));
    if let Err(error) = builder.spawn(run_thread) {
        tracing::error!(%error, "cannot start a thread of the CPU pool; raise the limit on processes");
        pool.get_slots(priority).cancel_spare_thread();
    }
}

/// The state of one thread.
struct Worker {
    pool: &'static Pool,
    priority: Cell<Priority>,
    /// The task that is being polled.
    task: RefCell<Option<TaskControl>>,
    /// The work of the current poll when usage was last recorded.
    recorded_work: Cell<Work>,
    stopwatch: CpuStopwatch,
    unflushed_work: Cell<Work>,
}

impl Worker {
    fn new(pool: &'static Pool, priority: Priority) -> Rc<Self> {
        Rc::new(Self {
            pool,
            priority: Cell::new(priority),
            task: RefCell::default(),
            recorded_work: Cell::default(),
            stopwatch: CpuStopwatch::new(),
            unflushed_work: Cell::default(),
        })
    }

    fn get_slots(&self) -> &SlotSet {
        self.pool.get_slots(self.priority.get())
    }

    fn run_assignments(self: Rc<Self>) {
        while let Some(first) = self.get_slots().wait_for_assignment() {
            start_spare_thread(self.pool, self.priority.get(), || ());
            self.flush_writes();
            self.run_poll(first.runnable);
            while let Some(Assignment { runnable, is_last }) = self.get_slots().take_next_assignment() {
                if is_last || self.unflushed_work.get() >= QUOTA {
                    self.flush_writes();
                }
                self.run_poll(runnable);
            }
            self.flush_writes();
        }
    }

    fn run_poll(self: &Rc<Self>, runnable: Runnable) {
        self.task.replace(Some(runnable.metadata().clone()));
        self.stopwatch.restart();
        // A task catches its own unwinding.
        let (_, used_work) = work::run_supervised(self.clone(), || runnable.run());
        self.record_usage(used_work + POLL_WORK);
        self.recorded_work.set(0);
        self.task.take();
    }

    /// Adds to the task's usage what it has used since the last call. `used_work` is that of the whole poll.
    fn record_usage(&self, used_work: Work) {
        let work = used_work - self.recorded_work.replace(used_work);
        let estimate = Duration::from_nanos(work);
        self.task.borrow().iter().for_each(|task| task.record_usage(work, self.stopwatch.take_cpu_time(estimate)));
        self.unflushed_work.update(|unflushed_work| unflushed_work + work);
        thread::simulate_cpu_time(estimate);
    }

    fn flush_writes(&self) {
        self.unflushed_work.set(0);
        // A background thread can lose its core for long, and must not hold a connection's writer meanwhile.
        if self.priority.get() == Priority::Foreground {
            self.pool.deferred_writes.flush();
        }
    }

    fn is_cancelled(&self) -> bool {
        self.task.borrow().as_ref().is_some_and(TaskControl::is_cancelled)
    }

    fn demote_poll(&self) {
        metrics::counter!("tidemark_pool_demotions_total").increment(1);
        self.get_slots().release_slot();
        self.priority.set(self.task.borrow().as_ref().map_or(Priority::Background, TaskControl::get_demoted_priority));
        self.pool.config.background_priority.apply_to_current_thread();
        self.get_slots().acquire_slot();
    }
}

impl Supervisor for Worker {
    fn wait_for_quota(&self, used_work: Work) -> bool {
        self.flush_writes();
        self.record_usage(used_work);
        metrics::counter!("tidemark_pool_quotas_total").increment(1);
        if self.is_cancelled() {
            return false;
        }
        if self.priority.get() == Priority::Foreground && used_work > self.pool.config.max_foreground_work {
            self.demote_poll();
        } else {
            self.get_slots().yield_slot();
        }
        self.stopwatch.restart();
        !self.is_cancelled()
    }

    fn run_blocking(&self, wait: &mut dyn FnMut()) {
        self.flush_writes();
        self.get_slots().release_slot();
        scopeguard::defer!(self.get_slots().acquire_slot());
        wait();
    }

    fn is_foreground(&self) -> bool {
        self.priority.get() == Priority::Foreground
    }
}
