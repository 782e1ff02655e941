//! What writing nodes tell the leader of their writes, and the limits with which it answers.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidemark_repr::{CollectionId, NodeId};

/// The interval between two reports of a node that writes.
pub const USAGE_INTERVAL: Duration = Duration::from_millis(100);
/// A limit ends after this time unless the leader repeats it, and the leader forgets a node that is silent for as long.
pub const LIMIT_LEASE: Duration = Duration::from_secs(2);

/// The rows per second that one node may write to each throttled table.
pub type WriteLimits = BTreeMap<CollectionId, f64>;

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
