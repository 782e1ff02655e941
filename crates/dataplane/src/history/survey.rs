//! The proof that a backup needs to skip retained times: no copy of the archive has them.
//!
//! A worker that misses a time finds it in a later comparison, but a backup is final. A majority of a log's replicas has
//! each retained time, in memory or in files. So half of them are enough as witnesses, if they have not lost their disks.

use tidemark_client::{HistoryClient, HistorySource};
use tidemark_protocol::history::HistorySpan;
use tidemark_protocol::replica::Refusal;
use tidemark_protocol::write::{LogAdminRequest, LogReplicaStatus};
use tidemark_repr::{LogId, NodeId, PartitionId, Timestamp};
use tidemark_runtime::timing::LONG_CALL_TIMEOUT;
use tidemark_runtime::{RpcClient, Service};

use super::completeness::is_majority;

/// Returns the first span at or after `from` that starts before `known_since`, in the files of any copy of `archive`.
/// It fails unless `witnesses`, the nodes that have reported no such span, stand for the copies that do not answer.
pub(super) async fn find_earlier_span(
    client: &HistoryClient,
    archive: PartitionId,
    from: Timestamp,
    known_since: Timestamp,
    witnesses: &[NodeId],
) -> Result<Option<(HistorySource, HistorySpan)>, Refusal> {
    let metadata = client.get_cluster().get_metadata();
    let archivers = Vec::from_iter(metadata.list_archivers(archive));
    let (mut silent_nodes, mut sinces) = (Vec::new(), Vec::new());
    // Former replicas go first, because they delete their files once their successors have them.
    for &node in archivers.iter().rev() {
        // A worker lists its files even while its replica catches up.
        match client.fetch_intervals(HistorySource::new(node, archive)).await {
            Ok(intervals) => {
                let first = intervals.iter().find(|interval| interval.end > from + 1);
                sinces.extend(first.map(|interval| (interval.start.max(from), node)));
            }
            Err(_) => silent_nodes.push(node),
        }
    }
    let (log, mut witness_count) = (metadata.get_archive_log(archive), 0);
    for &node in archivers.iter().filter(|node| witnesses.contains(node) && !silent_nodes.contains(node)) {
        witness_count += usize::from(silent_nodes.is_empty() || is_voter(client, node, log).await);
    }
    // A voter on a new disk may not have copied the files yet, so one witness does not stand for a silent second replica.
    let replica_count = metadata.get_archive_replicas(archive).len();
    let min_witness_count = if silent_nodes.is_empty() { replica_count.div_ceil(2) } else { replica_count / 2 + 1 };
    if is_majority(&metadata, archive, &silent_nodes) || witness_count < min_witness_count {
        return Err(Refusal::Unavailable);
    }
    let Some((since, node)) = sinces.into_iter().min().filter(|(since, _)| *since < known_since) else {
        return Ok(None);
    };
    let source = HistorySource::new(node, archive);
    let span =
        client.fetch_span(source, since).await?.filter(|span| span.since == since).ok_or(Refusal::Unavailable)?;
    Ok(Some((HistorySource { process_nonce: Some(span.process_nonce), ..source }, span)))
}

/// Returns whether `node` votes in `log`. One with an empty or old disk does not until it has caught up.
async fn is_voter(client: &HistoryClient, node: NodeId, log: LogId) -> bool {
    let cluster = client.get_cluster();
    let metadata = cluster.get_metadata();
    let Some(worker) = metadata.get_node(node) else { return false };
    let admin = RpcClient::<_, Vec<LogReplicaStatus>>::new(&cluster.network, &worker.address, Service::Admin);
    let result = tokio::time::timeout(LONG_CALL_TIMEOUT, admin.call(LogAdminRequest::ListReplicas)).await;
    let replicas = result.ok().and_then(Result::ok).unwrap_or_default();
    let replica = replicas.iter().find(|replica| (replica.node, replica.log) == (node, log));
    replica.is_some_and(|replica| replica.is_voter && replica.awaited_peers.is_empty() && replica.applied_timestamp > 0)
}
