//! The runtimes of the driver's tasks.

use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;

/// The runtimes of the reading sessions. Those that it started stop when this is dropped.
pub(super) struct SessionRuntimes(Vec<(Handle, Option<oneshot::Sender<()>>)>);

impl SessionRuntimes {
    /// Runs all sessions on the current runtime.
    pub(super) fn share_current() -> Self {
        Self(vec![(Handle::current(), None)])
    }

    /// Starts one thread per core, each with its own epoll instance and run queue, as separate
    /// application processes would have.
    ///
    /// A shared epoll instance has one mutex, which serializes the connects and closes of a storm.
    /// Without storms, sharing is cheaper by half a core. See `journal/decisions/reconnect-storms.md`.
    pub(super) fn start_per_core() -> std::io::Result<Self> {
        let start_thread = |_| {
            let runtime = Builder::new_current_thread().enable_all().build()?;
            let (handle, (stop, stopped)) = (runtime.handle().clone(), oneshot::channel());
            // A blocking thread has the priority of the current runtime's threads.
            tokio::task::spawn_blocking(move || runtime.block_on(stopped));
            Ok((handle, Some(stop)))
        };
        (0..std::thread::available_parallelism()?.get()).map(start_thread).collect::<Result<_, _>>().map(Self)
    }

    /// Returns the runtime of the session that has `rank` among the sessions of this process.
    pub(super) fn get_runtime(&self, rank: usize) -> &Handle {
        &self.0[rank % self.0.len()].0
    }
}

/// The threads of the writers, the subscribers and the scenario. It may be dropped inside a task.
pub(super) struct BulkRuntime(Option<tokio::runtime::Runtime>);

impl BulkRuntime {
    pub(super) fn start() -> std::io::Result<Self> {
        let thread_count = std::thread::available_parallelism()?.get().div_ceil(4);
        let mut builder = Builder::new_multi_thread();
        builder.worker_threads(thread_count).thread_name("driver-bulk").enable_all().build().map(Some).map(Self)
    }

    pub(super) fn enter(&self) -> Option<tokio::runtime::EnterGuard<'_>> {
        self.0.as_ref().map(tokio::runtime::Runtime::enter)
    }
}

impl Drop for BulkRuntime {
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(tokio::runtime::Runtime::shutdown_background);
    }
}
