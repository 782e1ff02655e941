//! Runs long reads off the network threads, in time slices that alternate fairly.

use std::sync::Arc;
use std::time::Duration;

use tidemark_runtime::ThreadPriority;
use tidemark_runtime::task::Runtime;
use tokio::runtime::Builder;
use tokio::sync::Semaphore;
use tokio::time::Instant;

const SLICE_DURATION: Duration = Duration::from_millis(2);

/// Which threads run a slice. Each kind has its own, so that long scans never delay short ones.
#[derive(Clone, Copy)]
pub(crate) enum Urgency {
    /// The beginning of a peek, which may well finish within a slice.
    Interactive,
    /// Long scans, snapshots and replays. The operating system preempts them for other threads.
    Background,
}

pub(crate) struct ScanPool {
    interactive_threads: Arc<Semaphore>,
    background_threads: Arc<Semaphore>,
    /// Used for its blocking threads only. `None` once the pool is dropped.
    background_runtime: Option<Runtime>,
}

impl ScanPool {
    pub fn start(thread_count: usize) -> std::io::Result<Self> {
        let background_runtime = Runtime::start(
            Builder::new_current_thread()
                .thread_name("scan")
                .thread_stack_size(32 << 20)
                .on_thread_start(|| ThreadPriority::Batch(5).apply_to_current_thread()),
        )?;
        let create_permits = || Arc::new(Semaphore::new(thread_count));
        Ok(Self {
            interactive_threads: create_permits(),
            background_threads: create_permits(),
            background_runtime: Some(background_runtime),
        })
    }

    /// Calls `run_step` on `job` until it returns false or the slice ends, and returns the job.
    pub async fn run_slice<Job: Send + 'static>(
        &self,
        urgency: Urgency,
        mut job: Job,
        run_step: fn(&mut Job) -> bool,
    ) -> Job {
        let (threads, runtime) = match urgency {
            Urgency::Interactive => (&self.interactive_threads, None),
            Urgency::Background => (&self.background_threads, self.background_runtime.as_ref()),
        };
        let permit = threads.clone().acquire_owned().await;
        let run_steps = move || {
            let start = Instant::now();
            while run_step(&mut job) && start.elapsed() < SLICE_DURATION {}
            drop(permit);
            job
        };
        let slice = match runtime {
            Some(runtime) => runtime.spawn_blocking(run_steps),
            None => tidemark_runtime::task::spawn_blocking(run_steps),
        };
        match slice.await.map_err(|error| error.try_into_panic()) {
            Ok(job) => job,
            Err(Ok(panic)) => std::panic::resume_unwind(panic),
            // The runtime is shutting down and is about to drop the caller.
            Err(Err(_)) => std::future::pending().await,
        }
    }
}
