//! The threads on which sessions run.
//!
//! | Threads | Work |
//! |---|---|
//! | One [`SessionThread`] per session | Reading requests, queries with small results, and the oracle's replies for cached reads |
//! | The foreground of the CPU pool | Writes, DDL, introspection, large requests, and whatever exceeds its quota on a session thread |
//! | Its background | Handshakes, a session's first request, subscriptions, large queries and results, and closing sessions |
//! | The read runtime | The replies of the oracle and the workers |
//! | The cache runtime | The changes of cached partitions |
//! | The node's runtime | All other connections, including those of writing sessions, and the timers of the sessions on the pool |
//!
//! Nothing may compute for long on a session thread: before other work,
//! a session [moves](move_task) its task, and it returns when its transaction ends. Its socket stays
//! registered with its thread meanwhile, which is valid because every poll replaces the waker. A session that mostly writes
//! does not return and takes its socket along, so that no request of it waits behind readers.
//! `journal/decisions/session-threads.md` has the measurements.

use std::cell::Cell;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use futures::future::BoxFuture;
use tidemark_client::{NodeContext, OracleClient};
use tidemark_repr::panic_scope::contain_panics;
use tidemark_runtime::ThreadPriority;
use tidemark_runtime::pool::{self, Priority, TaskControl};
use tidemark_runtime::task::{Handle, Runtime};
use tokio::runtime::Builder;
use tokio::sync::oneshot;

/// The binder's nesting limit is sized for this stack.
const THREAD_STACK_BYTES: usize = 32 << 20;
/// Work on more input than this would delay the other sessions of a session thread.
pub const MAX_SESSION_THREAD_WORK_BYTES: usize = 32 << 10;

thread_local! {
    /// Where the task that is being polled asks to move.
    static DESTINATION: Cell<Option<Destination>> = const { Cell::new(None) };
}

/// A runtime that stops when this is dropped, which may happen inside a task.
pub struct OwnedRuntime {
    pub handle: Handle,
    _stop: oneshot::Sender<()>,
}

impl OwnedRuntime {
    /// Starts `thread_count` threads called `name` with `priority`.
    pub fn start_pool(name: &str, thread_count: usize, priority: ThreadPriority) -> std::io::Result<Self> {
        let mut builder = Builder::new_multi_thread();
        builder.worker_threads(thread_count).on_thread_start(move || priority.apply_to_current_thread());
        Self::start(builder, name)
    }

    fn start(mut builder: Builder, name: &str) -> std::io::Result<Self> {
        let runtime = Runtime::start(builder.enable_all().thread_name(name).thread_stack_size(THREAD_STACK_BYTES))?;
        let (stop, stopped) = oneshot::channel();
        let handle = runtime.handle().clone();
        let thread = tidemark_runtime::thread::Builder::new().name(name.into()).stack_size(THREAD_STACK_BYTES);
        thread.spawn(move || runtime.block_on(stopped))?;
        Ok(Self { handle, _stop: stop })
    }
}

/// A single-threaded runtime for sessions.
pub struct SessionThread {
    _runtime: OwnedRuntime,
    pub destination: Destination,
    /// Serves reads that the cache answers. They have no peeks to send with the frontend's rounds, and a reply on
    /// this thread saves them a wake-up (`journal/decisions/noisy-host.md`).
    pub oracle: OracleClient,
}

impl SessionThread {
    /// Starts the thread.
    pub fn start(node: &NodeContext) -> std::io::Result<Self> {
        let runtime = OwnedRuntime::start(Builder::new_current_thread(), "session")?;
        runtime.handle.spawn(async {
            ThreadPriority::Interactive.apply_to_current_thread();
            tidemark_repr::memory::enable_block_cache();
        });
        let oracle = {
            let _context = runtime.handle.enter();
            OracleClient::start(&node.network, node.control.get_coordinator_addresses())
        };
        Ok(Self { destination: Destination::new_runtime(&runtime.handle), _runtime: runtime, oracle })
    }
}

/// The threads that may poll a session's task. Only clones are equal.
#[derive(Clone)]
pub struct Destination {
    /// Provides the timers and sockets.
    runtime: Arc<Handle>,
    /// Without it, `runtime` polls the task too.
    pool_priority: Option<Priority>,
}

impl PartialEq for Destination {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.runtime, &other.runtime)
    }
}

impl Destination {
    fn new_runtime(runtime: &Handle) -> Self {
        Self { runtime: Arc::new(runtime.clone()), pool_priority: None }
    }

    /// Returns the CPU pool at `priority`, with the timers and sockets of the current runtime.
    pub fn new_pool(priority: Priority) -> Self {
        Self { pool_priority: Some(priority), ..Self::new_runtime(&Handle::current()) }
    }

    /// Returns the runtime of the timers and sockets.
    pub fn get_runtime(&self) -> &Handle {
        &self.runtime
    }

    /// Spawns `future` here as a task that can [move](move_task). A panic ends only that task.
    pub fn spawn_movable(&self, future: BoxFuture<'static, ()>) {
        let task = MovableTask { future: Some(future), location: self.clone() };
        let Some(priority) = self.pool_priority else { return drop(self.runtime.spawn(task)) };
        let _context = self.runtime.enter();
        // A publication wakes hundreds of subscribers and writers at once.
        pool::spawn_task(TaskControl::new_batched(priority), task).detach();
    }
}

/// Returns on `destination`. Only a task of [`Destination::spawn_movable`] may call it.
pub async fn move_task(destination: &Destination) {
    DESTINATION.set(Some(destination.clone()));
    // `MovableTask` polls again without a wake-up, here or on `destination`.
    futures::pending!();
}

/// A future that is spawned again wherever it asks to move.
struct MovableTask {
    future: Option<BoxFuture<'static, ()>>,
    location: Destination,
}

impl Future for MovableTask {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        let Some(mut future) = self.future.take() else { return Poll::Ready(()) };
        loop {
            let poll = contain_panics(|| future.as_mut().poll(context));
            match DESTINATION.take().filter(|_| poll.is_pending()) {
                Some(destination) if destination == self.location => {}
                Some(destination) => {
                    destination.spawn_movable(future);
                    return Poll::Ready(());
                }
                None => {
                    self.future = Some(future);
                    return poll;
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn task_continues_on_each_destination() {
        let runtime = Runtime::start(Builder::new_multi_thread().worker_threads(1).thread_name("runtime")).unwrap();
        let _context = runtime.enter();
        let destinations = [
            Destination::new_runtime(&runtime),
            Destination::new_pool(Priority::Foreground),
            Destination::new_pool(Priority::Background),
        ];
        let (sender, receiver) = std::sync::mpsc::channel();
        destinations[0].clone().spawn_movable(Box::pin(async move {
            for index in [0, 1, 1, 2, 0] {
                move_task(&destinations[index]).await;
                sender.send(std::thread::current().name().unwrap().to_owned()).unwrap();
            }
        }));
        assert_eq!(receiver.iter().collect::<Vec<_>>(), ["runtime", "pool", "pool", "pool-background", "runtime"]);
    }
}
