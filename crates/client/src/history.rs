//! The client of [history requests](tidemark_protocol::history).

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_protocol::history::{
    ErrorInterval, Extent, HistoryOperation, HistoryReply, HistoryRequest, HistoryResponse, HistorySpan,
};
use tidemark_protocol::replica::Refusal;
use tidemark_repr::memory::{MemoryClass, MemoryPool};
use tidemark_repr::{LogId, NodeId, PartitionId, SqlError, Timestamp, UpdateBatch};
use tidemark_runtime::{RpcPool, Service};
use tidemark_store::{Changes, Selection};

use crate::ClusterView;
use crate::cluster::is_node_down;

/// The first reply of a scan can follow gigabytes of reading. A dead peer is noticed much earlier, so this only bounds
/// the wait for one whose disk hangs.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(300);

/// One node's history of one partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HistorySource {
    /// The node.
    pub node: NodeId,
    /// Its replica or archive.
    pub partition: PartitionId,
    /// See [`HistoryRequest::process_nonce`].
    pub process_nonce: Option<u64>,
}

impl HistorySource {
    /// Returns the source for any process of `node`.
    pub fn new(node: NodeId, partition: PartitionId) -> Self {
        Self { node, partition, process_nonce: None }
    }
}

/// Sends each request once. A node that is down or unreachable counts as [`Refusal::Unavailable`].
#[derive(Clone)]
pub struct HistoryClient {
    cluster: ClusterView,
    pool: Arc<RpcPool<HistoryRequest, HistoryResponse>>,
    closed_replicas: Arc<Mutex<BTreeSet<(NodeId, LogId)>>>,
}

impl HistoryClient {
    /// Creates a client without connecting.
    pub fn new(cluster: ClusterView) -> Self {
        Self {
            pool: Arc::new(RpcPool::new(&cluster.network, Service::History)),
            cluster,
            closed_replicas: Arc::default(),
        }
    }

    /// Returns the deployment that the client addresses.
    pub fn get_cluster(&self) -> &ClusterView {
        &self.cluster
    }

    /// Returns whether the coordinator considers `node` down.
    pub fn is_node_down(&self, node: NodeId) -> bool {
        is_node_down(&self.cluster.get_metadata(), node)
    }

    /// Sets the log replicas that an error of their disk keeps closed, for all clones of this client.
    pub fn set_closed_replicas(&self, replicas: BTreeSet<(NodeId, LogId)>) {
        *self.closed_replicas.lock() = replicas;
    }

    /// Returns whether the replica of `log` on `node` is known to be closed, so that it serves only history files.
    pub fn is_replica_closed(&self, node: NodeId, log: LogId) -> bool {
        self.closed_replicas.lock().contains(&(node, log))
    }

    async fn call_source(&self, source: HistorySource, operation: HistoryOperation) -> HistoryResponse {
        let HistorySource { node, partition, process_nonce } = source;
        let metadata = self.cluster.get_metadata();
        let client = self.pool.get_client(&metadata.get_node(node).ok_or(Refusal::Unavailable)?.address);
        let mut updates = self.cluster.metadata.clone();
        tokio::select! {
            biased;
            _ = updates.wait_for(|metadata| is_node_down(metadata, node)) => Err(Refusal::Unavailable),
            response = client.call(HistoryRequest { partition, process_nonce, operation }) => {
                response.unwrap_or(Err(Refusal::Unavailable))
            }
            () = tokio::time::sleep(REQUEST_TIMEOUT) => Err(Refusal::Unavailable),
        }
    }

    /// See [`HistoryOperation::FindSpan`].
    pub async fn fetch_span(&self, source: HistorySource, from: Timestamp) -> Result<Option<HistorySpan>, Refusal> {
        match self.call_source(source, HistoryOperation::FindSpan(from)).await? {
            HistoryReply::Span(span) => Ok(span),
            _ => Err(build_mismatch_error()),
        }
    }

    /// See [`HistoryOperation::ListIntervals`].
    pub async fn fetch_intervals(&self, source: HistorySource) -> Result<Vec<Range<Timestamp>>, Refusal> {
        match self.call_source(source, HistoryOperation::ListIntervals).await? {
            HistoryReply::Intervals(intervals) => Ok(intervals),
            _ => Err(build_mismatch_error()),
        }
    }

    /// See [`HistoryOperation::FindChanges`].
    pub async fn fetch_since(&self, source: HistorySource, from: Timestamp) -> Result<Option<Timestamp>, Refusal> {
        match self.call_source(source, HistoryOperation::FindChanges(from)).await? {
            HistoryReply::Since(since) => Ok(since),
            _ => Err(build_mismatch_error()),
        }
    }

    /// See [`HistoryOperation::ListIntactIntervals`].
    pub async fn fetch_intact_intervals(&self, source: HistorySource) -> Result<Vec<Range<Timestamp>>, Refusal> {
        match self.call_source(source, HistoryOperation::ListIntactIntervals).await? {
            HistoryReply::Intervals(intervals) => Ok(intervals),
            _ => Err(build_mismatch_error()),
        }
    }

    /// See [`HistoryReply::ComparedUpper`].
    pub async fn fetch_compared_upper(&self, source: HistorySource) -> Result<Option<Timestamp>, Refusal> {
        match self.call_source(source, HistoryOperation::GetComparedUpper).await? {
            HistoryReply::ComparedUpper(upper) => Ok(upper),
            _ => Err(build_mismatch_error()),
        }
    }

    /// See [`HistoryOperation::ListErrorIntervals`].
    pub async fn fetch_error_intervals(
        &self,
        source: HistorySource,
        times: Range<Timestamp>,
    ) -> Result<Vec<ErrorInterval>, Refusal> {
        match self.call_source(source, HistoryOperation::ListErrorIntervals(times)).await? {
            HistoryReply::ErrorIntervals(intervals) => Ok(intervals),
            _ => Err(build_mismatch_error()),
        }
    }

    /// Returns the changes of at least one timestamp after `after`.
    pub async fn fetch_changes(&self, source: HistorySource, after: Timestamp) -> Result<Changes, Refusal> {
        let (mut changes, mut cursor) = self.fetch_change_chunk(source, after, None).await?;
        while cursor.is_some() {
            MemoryPool::get_current().check_allocation(MemoryClass::Query, 0).map_err(|_| Refusal::Unavailable)?;
            let (chunk, next_cursor) = self.fetch_change_chunk(source, after, cursor).await?;
            changes.batches.extend(chunk.batches);
            (changes.upper, cursor) = (chunk.upper, next_cursor);
        }
        Ok(changes)
    }

    /// Returns the first chunk of [`Self::fetch_changes`], or that of `cursor`, with the cursor of the next chunk.
    pub async fn fetch_change_chunk(
        &self,
        source: HistorySource,
        after: Timestamp,
        cursor: Option<u64>,
    ) -> Result<(Changes, Option<u64>), Refusal> {
        let operation = cursor.map_or(HistoryOperation::ReadChanges(after), HistoryOperation::ContinueScan);
        match self.call_source(source, operation).await? {
            HistoryReply::Changes(batches, upper, cursor) if cursor.is_some() || upper > after + 1 => {
                Ok((Changes { batches, upper }, cursor))
            }
            HistoryReply::Changes(..) => Err(Refusal::Unavailable),
            _ => Err(build_mismatch_error()),
        }
    }

    /// Prepares to read `selection` at `timestamp`.
    pub fn create_scan(&self, source: HistorySource, timestamp: Timestamp, selection: Selection) -> RemoteScan<'_> {
        RemoteScan { client: self, source, next_operation: Some(HistoryOperation::OpenScan(timestamp, selection)) }
    }

    /// See [`HistoryOperation::OpenSnapshot`].
    pub fn create_snapshot_scan(&self, source: HistorySource, timestamp: Timestamp) -> RemoteScan<'_> {
        RemoteScan { client: self, source, next_operation: Some(HistoryOperation::OpenSnapshot(timestamp)) }
    }

    /// See [`HistoryOperation::WriteFile`].
    pub async fn write_file(
        &self,
        target: HistorySource,
        cursor: Option<u64>,
        batches: Vec<UpdateBatch>,
        extent: Option<Extent>,
    ) -> Result<Option<u64>, Refusal> {
        match self.call_source(target, HistoryOperation::WriteFile { cursor, batches, extent }).await? {
            HistoryReply::Written(cursor) => Ok(cursor),
            _ => Err(build_mismatch_error()),
        }
    }
}

/// A scan on another node.
pub struct RemoteScan<'a> {
    client: &'a HistoryClient,
    source: HistorySource,
    next_operation: Option<HistoryOperation>,
}

impl RemoteScan<'_> {
    /// Returns the next rows and errors, or `None` at the end. After a failure the scan must be discarded.
    pub async fn fetch_batch(&mut self) -> Result<Option<UpdateBatch>, Refusal> {
        let Some(operation) = self.next_operation.take() else { return Ok(None) };
        let HistoryReply::Rows(batch, cursor) = self.client.call_source(self.source, operation).await? else {
            return Err(build_mismatch_error());
        };
        self.next_operation = cursor.map(HistoryOperation::ContinueScan);
        Ok(Some(batch))
    }
}

fn build_mismatch_error() -> Refusal {
    Refusal::Failed(SqlError::internal("the reply to a history request has another type than the request"))
}
