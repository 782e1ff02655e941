//! Whether a worker has all history of a partition that the other replicas of its log have.
//!
//! A comparison establishes it. It ends when a file is lost, when a peer returns that no comparison has reached, or when
//! the worker itself has been absent.

use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use tidemark_client::HistorySource;
use tidemark_protocol::replica::Refusal;
use tidemark_repr::{NodeId, PartitionId, Timestamp};
use tidemark_runtime::timing::LONG_CALL_TIMEOUT;
use tokio::sync::Notify;

use crate::host::HostState;

/// The other workers that keep the history of a partition, at the start of a comparison.
#[derive(Default)]
pub(super) struct Peers {
    up_sources: Vec<HistorySource>,
    down_nodes: Vec<NodeId>,
    /// A majority has each archived time, so the peers that are up cannot show that one is gone.
    is_majority_down: bool,
    /// The peers that are up, but whose disk keeps the log closed. They count as down if they do not answer.
    /// It is empty if they and `down_nodes` are a majority.
    closed_nodes: Vec<NodeId>,
    /// The number of local files of the partition that were found damaged.
    lost_file_count: u64,
    /// The published timestamp.
    listed_at: Timestamp,
}

impl Peers {
    pub fn list(host: &HostState, partition: PartitionId) -> Self {
        let metadata = host.cluster.get_metadata();
        let nodes = metadata.list_archivers(partition).filter(|node| *node != host.cluster.node_id);
        let (down_nodes, up_nodes): (Vec<_>, Vec<_>) = nodes.partition(|node| host.history_client.is_node_down(*node));
        let log = metadata.get_archive_log(partition);
        let is_closed = |node: &NodeId| host.history_client.is_replica_closed(*node, log);
        let mut closed_nodes: Vec<NodeId> = up_nodes.iter().copied().filter(is_closed).collect();
        if metadata.is_history_majority(partition, &[&down_nodes[..], &closed_nodes].concat()) {
            closed_nodes.clear();
        }
        Self {
            closed_nodes,
            up_sources: up_nodes.into_iter().map(|node| HistorySource::new(node, partition)).collect(),
            is_majority_down: metadata.is_history_majority(partition, &down_nodes),
            down_nodes,
            lost_file_count: host.history.get_files(partition).lost_file_count,
            listed_at: host.cluster.get_published_timestamp(),
        }
    }

    pub fn get_down_nodes(&self) -> &[NodeId] {
        &self.down_nodes
    }

    pub fn count_up_nodes(&self) -> usize {
        self.up_sources.len()
    }

    /// Returns whether every majority of the copies of `archive` includes one that is up and is known to have lost no file.
    /// A worker cannot tell an empty or old disk from a restart until it has compared its files with all copies.
    pub async fn are_intact(&self, host: &HostState, archive: PartitionId) -> bool {
        let (replies, _) = self.call_all(|source| host.history_client.fetch_compared_upper(source)).await;
        let uppers =
            replies.into_iter().map(|(_, upper)| upper).chain([host.history.get_files(archive).compared_upper]);
        uppers.flatten().count() >= host.cluster.get_metadata().get_archive_replicas(archive).len().div_ceil(2)
    }

    /// Returns the replies of the peers that are up, and whether they stand for all copies.
    pub async fn call_all<Reply, Call: Future<Output = Result<Reply, Refusal>>>(
        &self,
        call: impl Fn(HistorySource) -> Call,
    ) -> (Vec<(HistorySource, Reply)>, bool) {
        let calls = self.up_sources.iter().map(|source| tokio::time::timeout(LONG_CALL_TIMEOUT, call(*source)));
        let results = futures::future::join_all(calls).await;
        let replies = self.up_sources.iter().zip(results);
        let replies = Vec::from_iter(replies.filter_map(|(source, result)| Some((*source, result.ok()?.ok()?))));
        let mut required = self.up_sources.iter().filter(|source| !self.closed_nodes.contains(&source.node));
        let is_conclusive =
            required.all(|source| replies.iter().any(|(other, _)| other == source)) && !self.is_majority_down;
        (replies, is_conclusive)
    }
}

#[derive(Default)]
pub(super) struct Completeness {
    /// The peers of the last comparison that found nothing missing. Its `down_nodes` were down in all such comparisons.
    comparison: Mutex<Option<Peers>>,
    /// The published timestamp at the end of the worker's last absence.
    returned_at: AtomicU64,
    has_returned: Notify,
}

impl Completeness {
    pub fn is_complete(&self, host: &HostState, partition: PartitionId) -> bool {
        let lost_file_count = host.history.get_files(partition).lost_file_count;
        let mut comparison = self.comparison.lock();
        comparison.take_if(|peers| {
            let has_reopened = |node: &NodeId| {
                !host.history_client.is_replica_closed(*node, host.cluster.get_metadata().get_archive_log(partition))
            };
            peers.lost_file_count != lost_file_count
                || peers.listed_at < self.returned_at.load(Ordering::Relaxed)
                || peers.down_nodes.iter().any(|node| !host.history_client.is_node_down(*node))
                || peers.closed_nodes.iter().any(has_reopened)
        });
        comparison.is_some()
    }

    pub fn record_comparison(&self, mut peers: Peers) {
        let mut comparison = self.comparison.lock();
        if let Some(previous) = comparison.as_ref().filter(|other| other.lost_file_count == peers.lost_file_count) {
            let was_unavailable =
                |node: &NodeId| previous.down_nodes.contains(node) || previous.closed_nodes.contains(node);
            peers.down_nodes.retain(was_unavailable);
            peers.closed_nodes.retain(was_unavailable);
        }
        *comparison = Some(peers);
    }

    /// Records that no peer can have a time that is missing now.
    pub fn record_full_coverage(&self, host: &HostState, partition: PartitionId) {
        let lost_file_count = host.history.get_files(partition).lost_file_count;
        let listed_at = host.cluster.get_published_timestamp();
        *self.comparison.lock() = Some(Peers { lost_file_count, listed_at, ..Peers::default() });
    }

    /// Invalidates the comparisons that have started before `timestamp`, also the running one.
    pub fn record_absence(&self, timestamp: Timestamp) {
        self.returned_at.fetch_max(timestamp, Ordering::Relaxed);
        self.has_returned.notify_one();
    }

    /// Returns once after each [`Self::record_absence`].
    pub async fn wait_for_absence(&self) {
        self.has_returned.notified().await;
    }

    pub fn clear(&self) {
        *self.comparison.lock() = None;
    }
}
