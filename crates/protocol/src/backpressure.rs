//! What writing nodes tell the leader of their writes, and the limits with which it answers.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidemark_repr::{CollectionId, NodeId};

/// The interval between two reports of a node that writes.
pub const USAGE_INTERVAL: Duration = Duration::from_millis(100);

/// The limit of one throttled table. A node keeps it until a leader replaces it, and repeats it to a new leader.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct WriteLimit {
    /// The rows per second that this node may write.
    pub rows_per_second: f64,
    /// The estimated rows per second that `views` can process.
    pub capacity: f64,
    /// The views that cannot process the table's changes faster.
    pub views: Vec<CollectionId>,
}

/// The limits of one node.
pub type WriteLimits = BTreeMap<CollectionId, WriteLimit>;

/// One node's writes to one table since its previous report.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableUsage {
    /// The upserts and deletes.
    pub row_count: u64,
    /// The transactions that contained them.
    pub commit_count: u64,
    /// Whether a writer has waited for admission.
    pub has_waited: bool,
}

/// One node's writes since its previous report.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WriteUsage {
    /// The node.
    pub node: NodeId,
    /// Differs from that of the previous report, so that a repeated request counts once.
    pub sequence: u64,
    /// The tables that it has written or waits for.
    pub tables: BTreeMap<CollectionId, TableUsage>,
    /// The limits that it has received last.
    pub limits: WriteLimits,
}

/// A table whose writers are limited.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ThrottleDescription {
    /// The table.
    pub table: CollectionId,
    /// The views that cannot process its changes faster.
    pub views: Vec<CollectionId>,
    /// The limit for all writers together.
    pub rows_per_second: f64,
    /// The rows that those views have not processed.
    pub backlog_row_count: u64,
    /// The time since the limit was set.
    pub duration_ms: u64,
}
