//! A thread pool that grows when its queue stops moving.
//!
//! A cut wakes most views of a worker at once, and most steps take microseconds, so one thread
//! runs them back to back with no context switch. Steps are not preemptible, however, and any of
//! them may take seconds.
//!
//! Invariant: while the queue is not empty, one thread is the *standby* or has been asked to be.
//! The standby runs no task. It takes the head of the queue at once if no task is running, and
//! otherwise when the queue has been stalled for `stall_threshold`; it then appoints a successor.
//! A long step therefore delays the other tasks by at most `stall_threshold`. A task is queued or
//! running at most once, so the thread count is bounded by the task count plus one.
//!
//! Tasks may defer their writes. The pool flushes them when a thread starts or stops draining the queue,
//! before the last queued task, because no standby follows that one, and every [`MAX_WRITE_DELAY`].

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use tidemark_runtime::thread::Condvar;
use tidemark_runtime::{DeferredWrites, ThreadPriority};
use tokio::time::Instant;

/// How long a thread without work lives.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);

/// How long a backlog of short tasks may delay their writes.
const MAX_WRITE_DELAY: Duration = Duration::from_millis(2);

/// The stack of a pool thread. Rows are pushed through a plan by nested calls.
const STACK_SIZE_BYTES: usize = 32 << 20;

/// The settings of a [`Pool`].
pub(super) struct PoolConfig<T> {
    pub thread_name: &'static str,
    pub stall_threshold: Duration,
    pub thread_priority: ThreadPriority,
    /// Gives tasks access to timers and sockets, and starts the pool's threads.
    pub runtime: tidemark_runtime::task::Handle,
    pub run_task: fn(T),
    pub deferred_writes: Arc<DeferredWrites>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Standby {
    Vacant,
    Requested,
    Present,
}

struct State<T> {
    /// Tasks with the time at which they were queued.
    queue: VecDeque<(T, Instant)>,
    standby: Standby,
    running_count: usize,
    /// The signal of each idle thread. The latest is woken first: its stack and its allocator's pages are
    /// still in the cache, and the threads that a burst has added can expire.
    idle_signals: Vec<Arc<Condvar>>,
    last_dequeue: Instant,
    last_growth: Instant,
}

pub(super) struct Pool<T> {
    config: PoolConfig<T>,
    state: Mutex<State<T>>,
    standby_signal: Condvar,
}

impl<T: Send + 'static> Pool<T> {
    pub fn new(config: PoolConfig<T>) -> Arc<Self> {
        let now = Instant::now();
        Arc::new(Self {
            config,
            state: Mutex::new(State {
                queue: VecDeque::new(),
                standby: Standby::Vacant,
                running_count: 0,
                idle_signals: Vec::new(),
                last_dequeue: now,
                last_growth: now,
            }),
            standby_signal: Condvar::new(),
        })
    }

    pub fn submit_task(self: &Arc<Self>, task: T) {
        let mut state = self.state.lock();
        state.queue.push_back((task, Instant::now()));
        if state.standby == Standby::Present && state.running_count == 0 {
            self.standby_signal.notify_one();
        }
        self.request_standby(&mut state);
    }

    fn request_standby(self: &Arc<Self>, state: &mut State<T>) {
        if state.standby != Standby::Vacant || state.queue.is_empty() {
            return;
        }
        state.standby = Standby::Requested;
        if let Some(idle_signal) = state.idle_signals.pop() {
            idle_signal.notify_one();
        } else {
            // A thread inherits its creator's priority and cannot raise it without privileges,
            // so the runtime creates it: the caller may be a low-priority thread.
            let pool = Arc::clone(self);
            self.config.runtime.spawn(async move { pool.spawn_thread() });
        }
    }

    fn spawn_thread(self: &Arc<Self>) {
        let pool = Arc::clone(self);
        let spawned = tidemark_runtime::thread::Builder::new()
            .name(self.config.thread_name.to_owned())
            .stack_size(STACK_SIZE_BYTES)
            .spawn(move || pool.run_thread());
        if let Err(error) = spawned {
            tracing::error!(%error, name = self.config.thread_name, "cannot start a thread");
            let mut state = self.state.lock();
            if state.standby == Standby::Requested {
                // The next submitted task tries again.
                state.standby = Standby::Vacant;
            }
        }
    }

    fn run_thread(self: &Arc<Self>) {
        let _runtime_guard = self.config.runtime.enter();
        self.config.thread_priority.apply_to_current_thread();
        let idle_signal = Arc::new(Condvar::new());
        let mut state = self.state.lock();
        loop {
            if state.standby == Standby::Requested {
                state.standby = Standby::Present;
                self.wait_until_needed(&mut state);
                state.standby = Standby::Vacant;
                self.drain_queue(&mut state);
                continue;
            }
            state.idle_signals.push(idle_signal.clone());
            if idle_signal.wait_for(&mut state, IDLE_TIMEOUT).timed_out() {
                state.idle_signals.retain(|signal| !Arc::ptr_eq(signal, &idle_signal));
                if state.standby != Standby::Requested {
                    return;
                }
            }
        }
    }

    /// Returns when the queue is empty or needs another running thread.
    fn wait_until_needed(&self, state: &mut MutexGuard<State<T>>) {
        while let Some(&(_, queued_at)) = state.queue.front()
            && state.running_count > 0
        {
            // A backlog of short tasks adds one thread per `stall_threshold`, not all at once.
            let backlog_start = queued_at.max(state.last_growth);
            let deadline = state.last_dequeue.min(backlog_start) + self.config.stall_threshold;
            let now = Instant::now();
            if now >= deadline {
                state.last_growth = now;
                return;
            }
            self.standby_signal.wait_until(state, deadline);
        }
    }

    fn drain_queue(self: &Arc<Self>, state: &mut MutexGuard<State<T>>) {
        let PoolConfig { run_task, deferred_writes, .. } = &self.config;
        let mut flush_deadline = Instant::now();
        while let Some((task, _)) = state.queue.pop_front() {
            state.last_dequeue = Instant::now();
            state.running_count += 1;
            self.request_standby(state);
            let needs_flush = state.queue.is_empty() || state.last_dequeue >= flush_deadline;
            if needs_flush {
                flush_deadline = state.last_dequeue + MAX_WRITE_DELAY;
            }
            MutexGuard::unlocked(state, || {
                if needs_flush {
                    deferred_writes.flush();
                }
                run_task(task);
            });
            if state.queue.is_empty() {
                MutexGuard::unlocked(state, || deferred_writes.flush());
            }
            state.running_count -= 1;
        }
    }
}
