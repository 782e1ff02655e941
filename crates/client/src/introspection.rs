//! The exact frontiers and sizes of a worker's partitions.

use std::sync::Arc;
use std::time::Duration;

use tidemark_catalog::metadata::{NodeDescriptor, NodeStatus, Role};
use tidemark_protocol::replica::PartitionStatus;
use tidemark_repr::NodeId;
use tidemark_runtime::{RpcPool, Service};

use crate::ClusterView;

/// A worker that does not answer within this time is left out.
const STATUS_TIMEOUT: Duration = Duration::from_millis(250);

/// Asks workers for the state of their partitions.
#[derive(Clone)]
pub struct IntrospectionClient {
    cluster: ClusterView,
    pool: Arc<RpcPool<(), Vec<PartitionStatus>>>,
}

impl IntrospectionClient {
    /// Creates a client.
    pub fn new(cluster: impl Into<ClusterView>) -> Self {
        let cluster = cluster.into();
        Self { pool: Arc::new(RpcPool::new(&cluster.network, Service::Introspection)), cluster }
    }

    /// Returns the replicas of all workers that answer within 250 ms.
    pub async fn fetch_statuses(&self) -> Vec<PartitionStatus> {
        self.fetch_node_statuses(|_| true).await
    }

    /// Like [`IntrospectionClient::fetch_statuses`], for the workers that satisfy `is_selected`.
    pub async fn fetch_node_statuses(&self, is_selected: impl Fn(NodeId) -> bool) -> Vec<PartitionStatus> {
        let metadata = self.cluster.get_metadata();
        let workers = metadata.list_nodes(Role::Ingest).chain(metadata.list_nodes(Role::Compute));
        let mut calls = Vec::new();
        for worker in workers.filter(|worker| worker.status == NodeStatus::Up && is_selected(worker.id)) {
            calls.push(self.fetch_worker_statuses(worker));
        }
        futures::future::join_all(calls).await.into_iter().flatten().flatten().collect()
    }

    async fn fetch_worker_statuses(&self, worker: &NodeDescriptor) -> Option<Vec<PartitionStatus>> {
        tokio::time::timeout(STATUS_TIMEOUT, self.pool.get_client(&worker.address).call(())).await.ok()?.ok()
    }
}
