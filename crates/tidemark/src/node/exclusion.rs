//! Lets an ingest worker return by itself after the coordinators have excluded it from a log.
//!
//! An exclusion supersedes the worker's process, whose memory may contradict what the log has committed since. So the
//! program starts again, and rejoins as after any restart.

use std::sync::Arc;

use tidemark_catalog::metadata::{Metadata, NodeStatus};
use tidemark_client::ControlClient;
use tidemark_runtime::timing::CALL_TIMEOUT;

/// The error of [`crate::run_command`] after which the caller must run the same command in a new process image.
#[derive(Debug, thiserror::Error)]
#[error("this process was excluded from a log while it was silent")]
pub struct RestartRequired;

/// Returns whether a running process has registered as `name` in place of the superseded one of `control`.
///
/// A peer can refuse a process before its feed has the reason. If the reason does not arrive, a restart is still safe:
/// the next process stands by while another one is up.
pub async fn has_running_successor(control: &ControlClient, name: &str) -> bool {
    let incarnation = control.get_incarnation();
    let has_reason =
        |metadata: &Arc<Metadata>| metadata.find_node(name).is_none_or(|node| node.incarnation > incarnation);
    tokio::time::timeout(CALL_TIMEOUT, control.watch_metadata().wait_for(has_reason)).await.ok();
    let metadata = control.get_metadata();
    metadata.find_node(name).is_some_and(|node| node.incarnation > incarnation && node.status == NodeStatus::Up)
}
