//! Waiting for disk space. A node that exited instead would fail in the same way at each restart.

use std::io::{self, ErrorKind};

use crate::timing::BACKGROUND_INTERVAL;

/// Returns whether `error` ends when an operator frees space or raises a limit.
pub fn is_disk_full(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded | ErrorKind::FileTooLarge)
}

/// Repeats `operation`, and logs its error, for as long as a cause of that error [is a full disk](is_disk_full).
pub async fn retry_while_disk_is_full<T, Attempt: Future<Output = anyhow::Result<T>>>(
    mut operation: impl FnMut() -> Attempt,
) -> anyhow::Result<T> {
    loop {
        match operation().await {
            Err(error) if error.chain().filter_map(|cause| cause.downcast_ref()).any(is_disk_full) => {
                tracing::error!("{error:#}; free disk space, and the node continues by itself");
                tokio::time::sleep(BACKGROUND_INTERVAL).await;
            }
            result => return result,
        }
    }
}
