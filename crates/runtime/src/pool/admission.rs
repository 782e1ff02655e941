//! Limits how many long computations of one kind have started, such as the hydrations of a worker.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

/// An admission expires after this time, so that endless computations and stopped consumers delay the queue and do not
/// stop it. A snapshot of a few million rows takes less.
const ADMISSION_TIMEOUT: Duration = Duration::from_secs(3);

/// Admits computations in the order of their arrival.
pub struct AdmissionQueue(Arc<Semaphore>);

/// Admits the next computation when it is dropped.
#[must_use]
pub struct Admission {
    _release: oneshot::Sender<()>,
}

impl AdmissionQueue {
    /// Creates a queue that admits `max_count` computations at a time.
    pub fn new(max_count: usize) -> Self {
        Self(Arc::new(Semaphore::new(max_count)))
    }

    /// Waits until the caller may start.
    pub async fn wait_for_admission(&self) -> Admission {
        Admission::new(self.0.clone().acquire_owned().await.expect("the semaphore is never closed"))
    }

    /// Admits the caller if that takes no waiting.
    pub fn try_admit(&self) -> Option<Admission> {
        self.0.clone().try_acquire_owned().ok().map(Admission::new)
    }
}

impl Admission {
    fn new(permit: OwnedSemaphorePermit) -> Self {
        let (release, released) = oneshot::channel();
        crate::spawn(async move {
            let _permit = permit;
            tokio::time::timeout(ADMISSION_TIMEOUT, released).await.ok();
        });
        Self { _release: release }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::Instant;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn an_admission_ends_when_it_is_dropped_or_expires() {
        let (queue, started_at) = (AdmissionQueue::new(2), Instant::now());
        let [first, _endless] = [queue.wait_for_admission().await, queue.wait_for_admission().await];
        assert!(queue.try_admit().is_none());
        drop(first);
        let _third = queue.wait_for_admission().await;
        assert_eq!(started_at.elapsed(), Duration::ZERO);
        let _fourth = queue.wait_for_admission().await;
        assert_eq!(started_at.elapsed(), ADMISSION_TIMEOUT);
    }
}
