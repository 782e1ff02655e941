//! The runtimes on which sessions run.
//!
//! | Runtime | Work |
//! |---|---|
//! | One [`SessionThread`] per session | Reading requests, queries with small results, and the oracle's replies for cached reads |
//! | The node's runtime | Writes, DDL, introspection and large requests |
//! | The handshake runtime, at a lower priority | Handshakes, and a session's first request, which often prepares many statements |
//! | The background runtime, at a lower priority | Subscriptions, large results and closing sessions |
//! | The read runtime | The replies of the oracle and the workers, and the changes of cached partitions |
//!
//! Nothing may compute for long on a session thread: before other work,
//! a session [moves](move_task) its task, and it returns when its transaction ends. Its socket is
//! registered with its thread after the first request and stays there, which is valid because every poll replaces the waker.
//! `journal/session-threads.md` has the measurements.

use std::cell::Cell;
use std::pin::Pin;
use std::task::{Context, Poll};

use futures::future::BoxFuture;
use tidemark_client::{NodeContext, OracleClient};
use tidemark_repr::panic_scope::contain_panics;
use tidemark_runtime::ThreadPriority;
use tidemark_runtime::task::{Handle, Runtime};
use tokio::runtime::Builder;
use tokio::sync::oneshot;

/// The binder's nesting limit is sized for this stack.
const THREAD_STACK_BYTES: usize = 32 << 20;
/// Work on more input than this would delay the other sessions of a session thread.
pub const MAX_SESSION_THREAD_WORK_BYTES: usize = 32 << 10;
/// Work on more input than this would delay the other tasks of a thread of a multi-threaded runtime.
const MAX_SHARED_THREAD_WORK_BYTES: usize = 256 << 10;

thread_local! {
    /// The runtime to which the task that is being polled asks to move.
    static DESTINATION: Cell<Option<Handle>> = const { Cell::new(None) };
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
    pub runtime: OwnedRuntime,
    /// Serves reads that the cache answers. They have no peeks to send with the frontend's rounds, and a reply on
    /// this thread saves them a wake-up (`journal/noisy-host.md`).
    pub oracle: OracleClient,
}

impl SessionThread {
    /// Starts the thread.
    pub fn start(node: &NodeContext) -> std::io::Result<Self> {
        let runtime = OwnedRuntime::start(Builder::new_current_thread(), "session")?;
        runtime.handle.spawn(async { ThreadPriority::Interactive.apply_to_current_thread() });
        let oracle = {
            let _context = runtime.handle.enter();
            OracleClient::start(&node.network, node.control.get_coordinator_addresses())
        };
        Ok(Self { runtime, oracle })
    }
}

/// Runs `work` on `input_bytes` of input. For a very large input, the other tasks of a thread of a
/// multi-threaded runtime first move off it.
pub fn run_computation<T>(input_bytes: usize, work: impl FnOnce() -> T) -> T {
    if input_bytes > MAX_SHARED_THREAD_WORK_BYTES { tidemark_runtime::task::block_in_place(work) } else { work() }
}

/// Spawns `future` on the current runtime as a task that can move to another. A panic ends only that task.
pub fn spawn_movable(future: impl Future<Output = ()> + Send + 'static) {
    tidemark_runtime::spawn(MovableTask(Some(Box::pin(future))));
}

/// Returns on `destination`. Only a task of [`spawn_movable`] may call it.
pub async fn move_task(destination: &Handle) {
    let mut is_requested = false;
    std::future::poll_fn(|_| {
        if std::mem::replace(&mut is_requested, true) || Handle::current().id() == destination.id() {
            return Poll::Ready(());
        }
        DESTINATION.set(Some(destination.clone()));
        Poll::Pending
    })
    .await;
}

/// A future that is spawned again wherever it asks to move.
struct MovableTask(Option<BoxFuture<'static, ()>>);

impl Future for MovableTask {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        let poll = self.0.as_mut().map(|future| contain_panics(|| future.as_mut().poll(context)));
        if poll.is_none_or(|poll| poll.is_ready()) {
            return Poll::Ready(());
        }
        let Some(destination) = DESTINATION.take() else { return Poll::Pending };
        destination.spawn(Self(self.0.take()));
        Poll::Ready(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn task_continues_on_each_destination() {
        let runtimes = ["first", "second"]
            .map(|name| Runtime::start(Builder::new_multi_thread().worker_threads(1).thread_name(name)).unwrap());
        let handles = runtimes.each_ref().map(|runtime| runtime.handle().clone());
        let (sender, receiver) = std::sync::mpsc::channel();
        let _context = runtimes[0].enter();
        spawn_movable(async move {
            for index in [0, 1, 1, 0] {
                move_task(&handles[index]).await;
                sender.send(std::thread::current().name().unwrap().to_owned()).unwrap();
            }
        });
        assert_eq!(receiver.iter().collect::<Vec<_>>(), ["first", "second", "second", "first"]);
    }
}
