//! Admits snapshots before their timestamp is chosen, so that they do not grow old in a queue.

use std::sync::Arc;

use tidemark_protocol::replica::Refusal;
use tidemark_protocol::stream::{AdmissionRequest, AdmissionResponse};
use tidemark_repr::{PartitionId, Timestamp};
use tidemark_runtime::Connection;

use super::snapshot::MIN_SHARED_ROW_COUNT;
use crate::host::HostState;

/// Serves one admission, which lasts until the client closes the connection or it expires.
pub(crate) async fn serve_admission(
    host: Arc<HostState>,
    (sender, mut receiver): Connection<AdmissionResponse, AdmissionRequest>,
) {
    let Ok(AdmissionRequest::Prepare(partitions)) = receiver.receive().await else { return };
    let result = tokio::select! {
        biased;
        result = wait_until_hydrated(&host, &partitions) => result,
        _ = receiver.receive() => return,
    };
    sender.send(&result.clone().map(|(as_of, _)| as_of)).ok();
    let (Ok((as_of, row_count)), Ok(AdmissionRequest::Acquire)) = (result, receiver.receive().await) else { return };
    let _admission = tokio::select! {
        biased;
        () = async {}, if row_count < MIN_SHARED_ROW_COUNT => None,
        admission = host.build_admissions.wait_for_admission() => Some(admission),
        _ = receiver.receive() => return,
    };
    metrics::counter!("tidemark_snapshot_admissions_total").increment(1);
    sender.send(&Ok(as_of)).ok();
    receiver.receive().await.ok();
}

/// Returns the latest start and the greatest number of rows among `partitions`.
async fn wait_until_hydrated(host: &HostState, partitions: &[PartitionId]) -> Result<(Timestamp, usize), Refusal> {
    let (mut as_of, mut row_count) = (0, 0);
    for partition in partitions {
        let replica = host.wait_for_replica(*partition).await?;
        replica.wait_until_complete(replica.store.get_as_of()).await?;
        as_of = replica.store.get_as_of().max(as_of);
        row_count = replica.store.get_stats().row_count.max(row_count);
    }
    Ok((as_of, row_count))
}
