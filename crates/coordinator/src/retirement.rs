//! Checks a worker's claim to have the history of its log, before a former member deletes its own copy.
//!
//! A worker that is cut off from its peers keeps the result of its last comparison. The uppers of its archives show that.

use tidemark_catalog::metadata::{Metadata, has_majority};
use tidemark_repr::{LogId, NodeId, Timestamp};

use crate::node_monitor::NodeMonitor;
use crate::placement::is_up;

/// Returns whether each archive of `log` has a majority of running copies with every time that the holds may have released
/// before its members changed, which was by `changed_at`. The holds wait `resume_history_ms` for the copies that lag.
pub(crate) fn are_archives_current(
    monitor: &NodeMonitor,
    metadata: &Metadata,
    log: LogId,
    changed_at: Timestamp,
    resume_history_ms: u64,
) -> bool {
    metadata.catalog.list_archives().filter(|archive| metadata.get_archive_log(*archive) == log).all(|archive| {
        let get_upper = |node: NodeId| {
            monitor.nodes.get(&node).and_then(|record| record.archives.get(&archive)).map_or(0, |status| status.upper)
        };
        let highest_upper = metadata.list_archivers(archive).map(get_upper).max().unwrap_or(0);
        let released_upper = highest_upper.min(changed_at).saturating_sub(resume_history_ms);
        has_majority(metadata.get_archive_replicas(archive), |node| {
            is_up(metadata, node) && get_upper(node) >= released_upper
        })
    })
}
