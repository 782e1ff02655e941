//! Keeps the cuts that a node has seen across its restarts, so that it notices if the coordinators lose any.
//!
//! `lineage.json` is fsynced, and therefore lags. An ingest worker also overwrites `lineage.last` after every cut that
//! changes anything. That file is not fsynced, so it survives the end of the process but not always a loss of power.

use std::convert::Infallible;
use std::io::Write;
use std::path::{Path, PathBuf};

use tidemark_catalog::metadata::Role;
use tidemark_runtime::fs::{self, File};
use tidemark_runtime::task::spawn_blocking;
use tidemark_runtime::timing::BACKGROUND_INTERVAL;
use tidemark_timeline::Lineage;
use tokio::sync::watch;

use crate::files;

const LINEAGE_FILE: &str = "lineage.json";
const LAST_CUT_FILE: &str = "lineage.last";

/// A corrupt file counts as absent, like that of a replaced disk: the other nodes have the same evidence.
pub fn read_lineage(data_directory: &Path) -> anyhow::Result<Lineage> {
    let path = data_directory.join(LINEAGE_FILE);
    let mut lineage = match fs::exists(&path).then(|| files::read_checked_json(&path)).transpose() {
        Err(error) if error.is::<files::CorruptFile>() => {
            tracing::error!("{error}; the node continues without it");
            Lineage::default()
        }
        result => result?.unwrap_or_default(),
    };
    if let Some([epoch, timestamp]) = read_last_cut(&data_directory.join(LAST_CUT_FILE)) {
        lineage.raise_last_cut(epoch, timestamp);
    }
    Ok(lineage)
}

/// Returns the epoch and the timestamp at `path`, unless the file is missing or torn.
fn read_last_cut(path: &Path) -> Option<[u64; 2]> {
    let words: [[u8; 8]; 3] = fs::read(path).ok()?.as_chunks().0.try_into().ok()?;
    let [epoch, timestamp, checksum] = words.map(u64::from_le_bytes);
    (checksum == epoch ^ timestamp).then_some([epoch, timestamp])
}

fn write_last_cut(path: PathBuf, epoch: u64, timestamp: u64) -> std::io::Result<()> {
    let words = [epoch, timestamp, epoch ^ timestamp].map(u64::to_le_bytes);
    File::options().write(true).create(true).truncate(false).open(path)?.write_all(words.as_flattened())
}

/// Stores the changes of `lineage`, except on a compute worker: its views have no data unless tables are served.
pub async fn store_changes(data_directory: &Path, role: Role, mut lineage: watch::Receiver<Lineage>) -> Infallible {
    if role == Role::Ingest {
        tidemark_runtime::spawn(store_last_cuts(data_directory.join(LAST_CUT_FILE), lineage.clone()));
    }
    while role != Role::Compute && lineage.changed().await.is_ok() {
        let (path, latest) = (data_directory.join(LINEAGE_FILE), lineage.borrow_and_update().clone());
        let epoch = latest.get_epoch();
        if let Ok(Err(error)) = spawn_blocking(move || files::write_checked_json(&path, &latest)).await {
            tracing::warn!("{error:#}");
            lineage.mark_changed();
        }
        // `lineage.last` counts only once its epoch is stored. A task of its own keeps each cut from waking the caller.
        let delay = tokio::time::timeout(BACKGROUND_INTERVAL, wait_for_next_epoch(lineage.clone(), epoch));
        tidemark_runtime::spawn(delay).await.ok();
    }
    std::future::pending().await
}

async fn store_last_cuts(path: PathBuf, mut lineage: watch::Receiver<Lineage>) {
    while lineage.changed().await.is_ok() {
        let (epoch, timestamp) = {
            let latest = lineage.borrow_and_update();
            (latest.get_epoch().unwrap_or_default(), latest.get_last_cut())
        };
        let path = path.clone();
        if let Ok(Err(error)) = spawn_blocking(move || write_last_cut(path, epoch, timestamp)).await {
            tracing::warn!("cannot write {LAST_CUT_FILE}: {error}");
            tokio::time::sleep(BACKGROUND_INTERVAL).await;
        }
    }
}

/// Waits until the last epoch of `lineage` is not `epoch`, and returns all its epochs. Returns `None` if the feed has ended.
pub async fn wait_for_next_epoch(mut lineage: watch::Receiver<Lineage>, epoch: Option<u64>) -> Option<Vec<u64>> {
    Some(lineage.wait_for(|latest| latest.get_epoch() != epoch).await.ok()?.list_epochs())
}
