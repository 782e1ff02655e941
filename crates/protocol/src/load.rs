//! What workers measure of the partitions of views.

use serde::{Deserialize, Serialize};
use tidemark_expr::RouteId;
use tidemark_repr::PartitionId;

/// The measurements of one replica of a partition.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PartitionLoad {
    /// The partition.
    pub partition: PartitionId,
    /// The thousandths of a core that it has needed to keep up over the last seconds, once that is known.
    pub millicores: Option<u32>,
    /// The hashes of the keys that have had a large share of its input in that time.
    pub hot_keys: Vec<(RouteId, u16)>,
    /// Whether it has stopped because it does not fit beside the other views of its worker.
    pub exceeds_total_limit: bool,
    /// The totals since the replica was placed.
    pub statistics: ViewStatistics,
}

/// The figures of `tidemark.view_statistics`, for one partition or summed over those of a view.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ViewStatistics {
    /// The current size of the operators' state and of the rows.
    pub state_bytes: u64,
    /// The CPU time of hydration and maintenance.
    pub cpu_us: u64,
    /// The input updates after the snapshot.
    pub input_change_count: u64,
    /// The duration of the steps whose timestamps were not published yet.
    pub paced_us: u64,
    /// The message with which reads fail.
    pub error: Option<String>,
}
