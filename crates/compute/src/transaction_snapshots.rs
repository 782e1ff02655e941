//! Computes a view at the times of open transactions that precede its build.
//!
//! Such a transaction keeps its one timestamp in every table, but not the changes after it, so no
//! [replay](crate::history) reaches it. A temporary dataflow computes that snapshot alone into the worker's files. An
//! input that is a later view too does the same when it is read.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use tidemark_dataplane::SnapshotRequests;
use tidemark_repr::Timestamp;
use tokio::time::Instant;

use crate::pipeline::Pipeline;
use crate::replay::{Interruption, store_snapshot};
use crate::view::View;

/// Of the times that wait together, none starts after this long. Each costs a hydration, and hundreds of sessions are
/// served sooner if they retry their transactions.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(10);

/// Answers `requests` until it is dropped.
pub(crate) async fn serve_snapshot_requests(view: Arc<View>, requests: Arc<SnapshotRequests>) -> Infallible {
    let mut compaction_watch = view.worker.control.watch_compaction();
    loop {
        let timestamps = requests.wait_for_requests().await;
        let deadline = Instant::now() + QUEUE_TIMEOUT;
        for timestamp in timestamps {
            if Instant::now() < deadline {
                tokio::select! {
                    biased;
                    true = async { compaction_watch.wait_for(|holds| !holds.has_transaction_at(timestamp)).await.is_ok() } => {}
                    result = Box::pin(compute_snapshot(&view, timestamp)) => {
                        tracing::info!(view = %view.item.name, timestamp, ?result, "computed the view for a transaction");
                    }
                }
            }
            requests.end_request(timestamp);
        }
    }
}

async fn compute_snapshot(view: &View, timestamp: Timestamp) -> Result<(), Interruption> {
    let mut pipeline = Pipeline::open_for_transaction(view, timestamp).map_err(Interruption::SnapshotFailed)?;
    // An input may need a slot to answer.
    let mut advance = pipeline.receive_advance().await.map_err(Interruption::Input)?;
    let _slot = view.worker.restoration_slots.acquire().await;
    store_snapshot(view, &mut pipeline, &mut advance, timestamp).await
}
