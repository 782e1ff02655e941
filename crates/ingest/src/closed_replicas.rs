//! Finds the replicas of other workers that an error of their disk keeps closed, so that no copy of history waits for them.

use std::collections::BTreeSet;

use tidemark_client::HistoryClient;
use tidemark_protocol::write::{LogAdminRequest, LogReplicaStatus};
use tidemark_repr::NodeId;
use tidemark_runtime::timing::{BACKGROUND_INTERVAL, CALL_TIMEOUT};
use tidemark_runtime::{RpcPool, Service};

/// Polls the other members of this worker's logs and updates `history`, until it is dropped.
pub async fn follow_closed_replicas(history: &HistoryClient) {
    let cluster = history.get_cluster();
    let pool = RpcPool::<LogAdminRequest, Vec<LogReplicaStatus>>::new(&cluster.network, Service::Admin);
    loop {
        tokio::time::sleep(BACKGROUND_INTERVAL).await;
        let metadata = cluster.get_metadata();
        let logs = metadata.logs.values().filter(|log| log.list_members().any(|node| node == cluster.node_id));
        let mut peers: BTreeSet<NodeId> = logs.flat_map(|log| log.list_members()).collect();
        peers.retain(|node| *node != cluster.node_id && !history.is_node_down(*node));
        let mut calls = Vec::new();
        for node in peers {
            let Some(peer) = metadata.get_node(node) else { continue };
            let client = pool.get_client(&peer.address);
            calls.push(tokio::time::timeout(
                CALL_TIMEOUT,
                async move { client.call(LogAdminRequest::ListReplicas).await },
            ));
        }
        let replicas = futures::future::join_all(calls).await.into_iter().flatten().flatten().flatten();
        history.set_closed_replicas(replicas.filter(is_closed).map(|replica| (replica.node, replica.log)).collect());
    }
}

/// Returns whether `replica` has a storage error and no tables in memory.
fn is_closed(replica: &LogReplicaStatus) -> bool {
    replica.storage_error.is_some() && !replica.is_voter && replica.applied_timestamp == 0
}
