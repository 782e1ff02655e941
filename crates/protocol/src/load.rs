//! What nodes measure of their capacity and of their partitions.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidemark_expr::RouteId;
use tidemark_repr::{PartitionId, Stage};

use crate::replica::PartitionStatus;

/// The interval between two samples of each measurement, and between two reports.
pub const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

/// A view is saturated from this utilization. Its input then queues, whether it lacks a second thread or a core.
pub const SATURATED_PERCENT: u8 = 85;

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

/// The cores and the memory that the process of a node can use.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeCapacity {
    /// One bit for each core of its host on which it may run. It is empty if the system does not report that.
    pub core_mask: Vec<u64>,
    /// The thousandths of a core that it can use. A cgroup can allow less than `core_mask` does.
    pub max_millicores: u32,
    /// The thousandths of a core that it has used since the previous report.
    pub used_millicores: u32,
    /// The further memory that its host and its cgroups can provide.
    pub available_bytes: u64,
}

/// The size of one replica of a partition, from which the cost of reading or copying it follows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PartitionSize {
    /// The bytes of the current rows and their indexes.
    pub live_bytes: u64,
    /// The bytes of superseded versions and of the changelog.
    pub history_bytes: u64,
    /// The size of the changes of one second.
    pub change_bytes_per_second: u64,
}

/// Every heartbeat repeats the sizes, so partitions below this one are left out.
const MIN_REPORTED_BYTES: usize = 64 << 10;

/// Returns the sizes of the partitions with `statuses` that other views can read, except for negligible ones.
pub fn collect_sizes<'a>(
    statuses: impl IntoIterator<Item = &'a PartitionStatus>,
) -> BTreeMap<PartitionId, PartitionSize> {
    let is_reported = |status: &&PartitionStatus| {
        status.partition.stage == Stage::Output && status.live_bytes + status.history_bytes >= MIN_REPORTED_BYTES
    };
    let get_size = |status: &PartitionStatus| PartitionSize {
        live_bytes: status.live_bytes as u64,
        history_bytes: status.history_bytes as u64,
        change_bytes_per_second: status.change_bytes_per_second as u64,
    };
    statuses.into_iter().filter(is_reported).map(|status| (status.partition, get_size(status))).collect()
}
