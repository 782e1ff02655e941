//! Limits the commits that a restore has in flight to what the link delivers within their lifetime.

use std::cell::Cell;
use std::time::Duration;

use tokio::sync::Semaphore;
use tokio::time::Instant;

/// A fifth of a commit's lifetime, which includes its time in the send queue. The window can double before the first
/// slower commit returns.
const TARGET_LATENCY: Duration = Duration::from_secs(2);

pub(super) struct CommitWindow {
    permits: Semaphore,
    size: Cell<usize>,
}

impl CommitWindow {
    pub fn new() -> Self {
        Self { permits: Semaphore::new(1), size: Cell::new(1) }
    }

    /// Runs `commit` once the window has room. A slow one narrows the window, and a fast one widens a full window.
    pub async fn run_commit<T>(&self, commit: impl Future<Output = T>) -> T {
        let permit = self.permits.acquire().await.expect("the semaphore is never closed");
        let started_at = Instant::now();
        let result = commit.await;
        if started_at.elapsed() > TARGET_LATENCY {
            if self.size.get() > 1 {
                self.size.update(|size| size - 1);
                permit.forget();
            }
        } else if self.permits.available_permits() == 0 {
            self.size.update(|size| size + 1);
            self.permits.add_permits(1);
        }
        result
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn commits_fill_a_link_without_exceeding_their_lifetime() {
        for transfer_ms in [10, 800, 4000] {
            let (window, link, started_at) = (CommitWindow::new(), Semaphore::new(1), Instant::now());
            let send_commit = async || {
                let permit = link.acquire().await;
                tokio::time::sleep(Duration::from_millis(transfer_ms)).await;
                drop(permit);
                tokio::time::sleep(Duration::from_millis(100)).await;
            };
            let send_with_lifetime = async || tokio::time::timeout(Duration::from_secs(10), send_commit()).await;
            futures::future::try_join_all((0..300).map(|_| window.run_commit(send_with_lifetime()))).await.unwrap();
            assert!(started_at.elapsed() < Duration::from_millis(400 * transfer_ms));
        }
    }
}
