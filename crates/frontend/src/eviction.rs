//! Lets a listener at its limit close stalled connections, so that they cannot keep new clients in the listen backlog.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{AcquireError, OwnedSemaphorePermit, Semaphore, watch};

/// Tells the connections of a listener that it waits for a permit.
#[derive(Clone, Default)]
pub struct Eviction {
    is_at_limit: watch::Sender<bool>,
}

impl Eviction {
    /// Waits for one of `permits`, and evicts overdue connections meanwhile. Only the listener's task calls this.
    pub async fn acquire_permit(&self, permits: &Arc<Semaphore>) -> Result<OwnedSemaphorePermit, AcquireError> {
        if let Ok(permit) = permits.clone().try_acquire_owned() {
            return Ok(permit);
        }
        self.is_at_limit.send_replace(true);
        let permit = permits.clone().acquire_owned().await;
        self.is_at_limit.send_replace(false);
        permit
    }

    /// Waits for `operation`. Returns `None` if the listener is at its limit after that has taken `grace_period`.
    pub async fn run_evictable<F: Future>(&self, grace_period: Duration, operation: F) -> Option<F::Output> {
        let eviction = async {
            tokio::time::sleep(grace_period).await;
            let mut is_at_limit = self.is_at_limit.subscribe();
            if !*is_at_limit.borrow_and_update() {
                is_at_limit.changed().await.expect("`self` is a sender");
            }
        };
        tokio::select! {
            biased;
            output = operation => Some(output),
            () = eviction => None,
        }
    }
}
