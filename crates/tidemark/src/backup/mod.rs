//! `tidemark backup` and `tidemark restore`.
//!
//! A backup is the catalog and the rows of every table at one strict read timestamp, with the history that
//! `RETAIN HISTORY` keeps until then. A restore recomputes the current rows of views. Both commands act as nodes do, so
//! they need the deployment's certificates and no SQL role.

mod commit_window;
mod create;
mod format;
mod history;
mod restore;

use std::time::Duration;

use anyhow::Context;
use tidemark_client::ControlClient;

pub use create::{BackupOptions, create_backup};
pub use restore::{RestoreOptions, restore_backup};

/// Waits for the first ingest worker of a deployment that is starting. Without one, it can be the empty successor of lost
/// coordinators, whose backup must not replace an earlier one.
async fn require_witnesses(control: &ControlClient, timeout: Duration) -> anyhow::Result<()> {
    let result = tokio::time::timeout(timeout, control.wait_for_witnesses()).await;
    result.context(
        "no ingest worker has joined the deployment; if the workers have data, the coordinators have lost theirs",
    )
}
