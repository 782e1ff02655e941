//! Runs long reads off the network threads, in time slices that alternate fairly.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::sync::Semaphore;

const SLICE_DURATION: Duration = Duration::from_millis(2);

pub(crate) struct ScanPool {
    threads: Arc<Semaphore>,
}

impl ScanPool {
    pub fn new(thread_count: usize) -> Self {
        Self { threads: Arc::new(Semaphore::new(thread_count)) }
    }

    /// Calls `run_step` on `job` until it returns false or the slice ends, and returns the job.
    pub async fn run_slice<Job: Send + 'static>(&self, mut job: Job, run_step: fn(&mut Job) -> bool) -> Job {
        let permit = self.threads.clone().acquire_owned().await;
        let slice = tokio::task::spawn_blocking(move || {
            let start = Instant::now();
            while run_step(&mut job) && start.elapsed() < SLICE_DURATION {}
            drop(permit);
            job
        });
        match slice.await.map_err(|error| error.try_into_panic()) {
            Ok(job) => job,
            Err(Ok(panic)) => std::panic::resume_unwind(panic),
            // The runtime is shutting down and is about to drop the caller.
            Err(Err(_)) => std::future::pending().await,
        }
    }
}
