//! Follows which cuts of a log the coordinators have discarded.
//!
//! They keep no cuts for a replica that is down or far behind. That replica may have received them all the same, so its
//! memory is current while its disk needs a new checkpoint.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tidemark_runtime::timing::BACKGROUND_INTERVAL;
use tidemark_timeline::CutHistory;

use super::ReplicaContext;

/// The interval of the checks while the metadata is unchanged. A response has a few hundred cuts, for each replica.
const IDLE_CHECK_INTERVAL: Duration = Duration::from_secs(10);

/// Keeps `context.discarded_timestamp` current until it is aborted.
pub(super) async fn follow_discarded_cuts(context: Arc<ReplicaContext>) {
    let control = &context.worker.control;
    let mut metadata_updates = control.watch_metadata();
    loop {
        tokio::time::sleep(BACKGROUND_INTERVAL).await;
        metadata_updates.mark_unchanged();
        let recoverable_timestamp = *context.recoverable_timestamp.borrow();
        match control.fetch_cuts(context.log, recoverable_timestamp).await {
            Ok(CutHistory::Compacted { through }) => {
                context.discarded_timestamp.fetch_max(through, Ordering::Relaxed);
            }
            Ok(CutHistory::Cuts { .. }) => {}
            Err(_) => continue,
        }
        // The metadata changes when this worker counts as up again, and when a member is replaced.
        tokio::time::timeout(IDLE_CHECK_INTERVAL, metadata_updates.changed()).await.ok();
    }
}
