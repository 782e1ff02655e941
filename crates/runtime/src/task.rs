//! Tokio's tasks and runtimes, with the same method names. The simulator attributes each task to a process.

use std::io;
use std::ops::{Deref, DerefMut};

use tokio::runtime::{Builder, EnterGuard, RuntimeFlavor};
use tokio::task::{AbortHandle, JoinHandle};

#[cfg(feature = "simulation")]
use crate::simulation::{self, Task};

/// Runs `future` on the current runtime.
pub fn spawn<F: Future<Output: Send + 'static> + Send + 'static>(future: F) -> JoinHandle<F::Output> {
    return_if_simulated!(tokio::spawn(Task::new(Box::pin(future))));
    tokio::spawn(future)
}

/// Runs `work` on a thread of the current runtime that may block.
pub fn spawn_blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> JoinHandle<T> {
    Handle::current().spawn_blocking(work)
}

/// Runs `work` on the calling thread. In a multi-threaded runtime, the other tasks first move off that thread.
pub fn block_in_place<T>(work: impl FnOnce() -> T) -> T {
    match tokio::runtime::Handle::current().runtime_flavor() {
        RuntimeFlavor::MultiThread => tokio::task::block_in_place(work),
        _ => work(),
    }
}

/// A reference to a runtime.
#[derive(Clone, Debug)]
pub struct Handle(tokio::runtime::Handle);

impl Handle {
    /// Returns the runtime of the caller.
    pub fn current() -> Self {
        Self(tokio::runtime::Handle::current())
    }

    /// Runs `future` on this runtime.
    pub fn spawn<F: Future<Output: Send + 'static> + Send + 'static>(&self, future: F) -> JoinHandle<F::Output> {
        return_if_simulated!(spawn(future));
        self.0.spawn(future)
    }

    /// Runs `work` on a thread of this runtime that may block.
    pub fn spawn_blocking<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> JoinHandle<T> {
        return_if_simulated!(spawn(async move { work() }));
        self.0.spawn_blocking(work)
    }

    /// Runs `future` on the calling thread, with the timers and sockets of this runtime.
    pub fn block_on<F: Future>(&self, future: F) -> F::Output {
        return_if_simulated!(simulation::block_on(future));
        self.0.block_on(future)
    }

    /// Makes this the current runtime until the result is dropped. All simulated runtimes are one, and need no guard.
    #[must_use]
    pub fn enter(&self) -> Option<EnterGuard<'_>> {
        return_if_simulated!(None);
        Some(self.0.enter())
    }

    /// Returns a value that differs between all running runtimes.
    pub fn id(&self) -> tokio::runtime::Id {
        self.0.id()
    }

    /// Returns the number of threads that poll tasks.
    pub fn get_worker_count(&self) -> usize {
        self.0.metrics().num_workers()
    }
}

/// A runtime that stops when it is dropped. That does not block, so it may happen inside a task.
pub struct Runtime {
    handle: Handle,
    /// `None` in a simulation.
    owned: Option<tokio::runtime::Runtime>,
}

impl Runtime {
    /// Starts the runtime that `builder` describes.
    pub fn start(builder: &mut Builder) -> io::Result<Self> {
        return_if_simulated!(Ok(Self { handle: Handle::current(), owned: None }));
        let runtime = builder.build()?;
        Ok(Self { handle: Handle(runtime.handle().clone()), owned: Some(runtime) })
    }

    /// Returns a reference that can be cloned.
    pub fn handle(&self) -> &Handle {
        &self.handle
    }

    /// Runs `future` on the calling thread, and meanwhile the tasks of a runtime without threads of its own.
    pub fn block_on<F: Future>(&self, future: F) -> F::Output {
        match &self.owned {
            Some(runtime) => runtime.block_on(future),
            None => self.handle.block_on(future),
        }
    }
}

impl Deref for Runtime {
    type Target = Handle;

    fn deref(&self) -> &Handle {
        &self.handle
    }
}

impl Drop for Runtime {
    fn drop(&mut self) {
        let Some(runtime) = self.owned.take().map(std::mem::ManuallyDrop::new) else { return };
        // No thread is detached while it may exit: glibc's `pthread_detach` can then read its unmapped stack. So another
        // thread joins those of the runtime, and its own handle is leaked.
        match std::thread::Builder::new().spawn(|| drop(std::mem::ManuallyDrop::into_inner(runtime))) {
            Ok(thread) => std::mem::forget(thread),
            Err(error) => tracing::error!(%error, "cannot stop a runtime; raise the limit on processes"),
        }
    }
}

/// Tasks that are aborted when the set is dropped.
pub struct JoinSet<T>(tokio::task::JoinSet<T>);

impl<T: Send + 'static> JoinSet<T> {
    /// Creates an empty set.
    pub fn new() -> Self {
        Self::default()
    }

    /// Runs `future` on the current runtime as a member of the set.
    pub fn spawn(&mut self, future: impl Future<Output = T> + Send + 'static) -> AbortHandle {
        return_if_simulated!(self.0.spawn(Task::new(Box::pin(future))));
        self.0.spawn(future)
    }
}

impl<T> Default for JoinSet<T> {
    fn default() -> Self {
        Self(tokio::task::JoinSet::new())
    }
}

impl<T> Deref for JoinSet<T> {
    type Target = tokio::task::JoinSet<T>;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl<T> DerefMut for JoinSet<T> {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.0
    }
}
