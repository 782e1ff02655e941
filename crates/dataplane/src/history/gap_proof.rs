//! The proof that a backup needs to skip retained times: no copy of the archive has them.
//!
//! A worker that misses a time finds it in a later comparison, but a backup is final. A majority of a log's replicas has
//! each retained time, in memory or in files. So half of them are enough as witnesses, if they have not lost their disks.

use std::ops::Range;

use tidemark_client::{HistoryClient, HistorySource};
use tidemark_protocol::history::HistorySpan;
use tidemark_protocol::replica::Refusal;
use tidemark_protocol::write::{LogAdminRequest, LogReplicaStatus};
use tidemark_repr::{LogId, NodeId, PartitionId, Timestamp};
use tidemark_runtime::timing::LONG_CALL_TIMEOUT;
use tidemark_runtime::{RpcClient, Service};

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
    let first = sinces.into_iter().min();
    if !first.is_some_and(|(since, _)| metadata.catalog.is_unretained_gap(archive.collection, from, since)) {
        let witnesses = archivers.into_iter().filter(|node| witnesses.contains(node) && !silent_nodes.contains(node));
        let gap = from..first.map_or(known_since, |(since, _)| since.min(known_since));
        check_gap(client, archive, gap, &Vec::from_iter(witnesses), &silent_nodes).await?;
    }
    let Some((since, node)) = first.filter(|(since, _)| *since < known_since) else {
        return Ok(None);
    };
    let source = HistorySource::new(node, archive);
    let span =
        client.fetch_span(source, since).await?.filter(|span| span.since == since).ok_or(Refusal::Unavailable)?;
    Ok(Some((HistorySource { process_nonce: Some(span.process_nonce), ..source }, span)))
}

/// Fails unless the `witnesses`, which lack the times of `gap`, prove that the `silent_nodes` lack them too.
async fn check_gap(
    client: &HistoryClient,
    archive: PartitionId,
    gap: Range<Timestamp>,
    witnesses: &[NodeId],
    silent_nodes: &[NodeId],
) -> Result<(), Refusal> {
    let metadata = client.get_cluster().get_metadata();
    let replica_count = metadata.get_archive_replicas(archive).len();
    let require = |condition: bool| condition.then_some(()).ok_or(Refusal::Unavailable);
    if silent_nodes.is_empty() {
        return require(witnesses.len() >= replica_count.div_ceil(2));
    }
    require(!metadata.is_history_majority(archive, silent_nodes))?;
    let mut compared_uppers = Vec::new();
    for &node in witnesses {
        if is_voter(client, node, metadata.get_archive_log(archive)).await {
            compared_uppers.push(client.fetch_compared_upper(HistorySource::new(node, archive)).await?);
        }
    }
    require(compared_uppers.len() > replica_count / 2)?;
    // A voter on a new disk may not have copied the files yet. One that has compared them with all copies has lost none.
    let intact_count = compared_uppers.iter().flatten().count();
    let was_gap_compared = compared_uppers.iter().any(|upper| *upper > Some(gap.end));
    // The backup reports a history that ends early, as that of a stopped view does.
    require(gap.is_empty() || gap.end == Timestamp::MAX || was_gap_compared || intact_count > replica_count / 2)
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
