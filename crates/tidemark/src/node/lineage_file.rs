//! Keeps the cuts that a node has seen across its restarts, so that it notices if the coordinators lose any.

use std::convert::Infallible;
use std::path::{Path, PathBuf};

use tidemark_catalog::metadata::Role;
use tidemark_runtime::timing::BACKGROUND_INTERVAL;
use tidemark_timeline::Lineage;
use tokio::sync::watch;

use crate::files;

fn get_path(data_directory: &Path) -> PathBuf {
    data_directory.join("lineage.json")
}

pub fn read_lineage(data_directory: &Path) -> anyhow::Result<Lineage> {
    let path = get_path(data_directory);
    if tidemark_runtime::fs::exists(&path) { files::read_json(&path) } else { Ok(Lineage::default()) }
}

/// Stores the changes of `lineage`, except on a compute worker: its views have no data unless tables are served.
pub async fn store_changes(data_directory: &Path, role: Role, mut lineage: watch::Receiver<Lineage>) -> Infallible {
    while role != Role::Compute && lineage.changed().await.is_ok() {
        let (path, latest) = (get_path(data_directory), lineage.borrow_and_update().clone());
        if let Ok(Err(error)) = tidemark_runtime::task::spawn_blocking(move || files::write_json(&path, &latest)).await
        {
            tracing::warn!("{error:#}");
            lineage.mark_changed();
        }
        tokio::time::sleep(BACKGROUND_INTERVAL).await;
    }
    std::future::pending().await
}
