//! The exact frontiers and sizes of a worker's partitions.

use std::sync::Arc;

use tidemark_catalog::metadata::{NodeDescriptor, NodeStatus, Role};
use tidemark_protocol::replica::PartitionStatus;
use tidemark_repr::NodeId;
use tidemark_repr::memory::MemoryUsage;
use tidemark_runtime::timing::STATUS_TIMEOUT;
use tidemark_runtime::{Message, RpcPool, Service};

use crate::ClusterView;

/// Asks workers for the state of their partitions.
#[derive(Clone)]
pub struct IntrospectionClient {
    memory_pool: Arc<RpcPool<(), Vec<MemoryUsage>>>,
    cluster: ClusterView,
    pool: Arc<RpcPool<(), Vec<PartitionStatus>>>,
}

impl IntrospectionClient {
    /// Creates a client.
    pub fn new(cluster: impl Into<ClusterView>) -> Self {
        let cluster = cluster.into();
        Self {
            pool: Arc::new(RpcPool::new(&cluster.network, Service::Introspection)),
            memory_pool: Arc::new(RpcPool::new(&cluster.network, Service::Memory)),
            cluster,
        }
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
            calls.push(call_node(&self.pool, worker));
        }
        futures::future::join_all(calls).await.into_iter().flatten().flatten().collect()
    }

    /// Returns the name and the memory accounts of each node that answers in time.
    pub async fn fetch_memory_usage(&self) -> Vec<(String, Vec<MemoryUsage>)> {
        let metadata = self.cluster.get_metadata();
        let mut calls = Vec::new();
        for node in metadata.nodes.values().filter(|node| node.status == NodeStatus::Up) {
            calls.push(async move { Some((node.name.clone(), call_node(&self.memory_pool, node).await?)) });
        }
        futures::future::join_all(calls).await.into_iter().flatten().collect()
    }
}

async fn call_node<Response: Message>(pool: &RpcPool<(), Response>, node: &NodeDescriptor) -> Option<Response> {
    tokio::time::timeout(STATUS_TIMEOUT, pool.get_client(&node.address).call(())).await.ok()?.ok()
}
