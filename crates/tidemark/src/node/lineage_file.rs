//! Keeps the cuts that a node has seen across its restarts, so that it notices if the coordinators lose any.
//!
//! `lineage.json` is replaced at most once per second within an epoch. Ingest workers and coordinators also overwrite and
//! fsync `lineage.last` after every cut that changes anything. The leader publishes a cut once the workers report that.

use std::convert::Infallible;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use tidemark_catalog::metadata::Role;
use tidemark_client::ControlClient;
use tidemark_repr::Timestamp;
use tidemark_runtime::fs::{self, File};
use tidemark_runtime::task::spawn_blocking;
use tidemark_runtime::timing::{BACKGROUND_INTERVAL, HEARTBEAT_INTERVAL};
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

/// Makes the cut durable, and returns the open `file` for the next call.
fn write_last_cut(directory: &Path, file: Option<File>, epoch: u64, timestamp: u64) -> std::io::Result<File> {
    let file = match file {
        Some(file) => file,
        None => {
            let file = File::options().write(true).create(true).truncate(false).open(directory.join(LAST_CUT_FILE))?;
            fs::sync_directory(directory)?;
            file
        }
    };
    file.write_all_at([epoch, timestamp, epoch ^ timestamp].map(u64::to_le_bytes).as_flattened(), 0)?;
    file.sync_data()?;
    Ok(file)
}

/// Stores the cuts that the node `name` sees, except on a compute worker: its views have no data unless tables are served.
pub async fn store_changes(data_directory: &Path, role: Role, name: &str, control: &ControlClient) -> Infallible {
    let mut lineage = control.watch_lineage();
    let (stored_epoch, stored_cut) = (watch::Sender::new(None), watch::Sender::new(0));
    if role == Role::Ingest {
        tidemark_runtime::spawn(report_stored_cuts(control.clone(), name.into(), stored_cut.subscribe()));
    }
    if matches!(role, Role::Ingest | Role::Coordinator) {
        let directory = data_directory.into();
        tidemark_runtime::spawn(store_last_cuts(directory, lineage.clone(), stored_epoch.subscribe(), stored_cut));
    }
    while role != Role::Compute && lineage.changed().await.is_ok() {
        let (path, latest) = (data_directory.join(LINEAGE_FILE), lineage.borrow_and_update().clone());
        let epoch = latest.get_epoch();
        let result = spawn_blocking(move || files::write_checked_json(&path, &latest)).await;
        match result.unwrap_or_else(|error| Err(error.into())) {
            Ok(()) => _ = stored_epoch.send_replace(epoch),
            Err(error) => {
                tracing::warn!("{error:#}");
                lineage.mark_changed();
            }
        }
        // `lineage.last` counts only once its epoch is stored. A task of its own keeps each cut from waking the caller.
        let delay = tokio::time::timeout(BACKGROUND_INTERVAL, wait_for_next_epoch(lineage.clone(), epoch));
        tidemark_runtime::spawn(delay).await.ok();
    }
    std::future::pending().await
}

/// Sets `stored_cut` to each cut that has become durable. `stored_epoch` is the last epoch of `lineage.json`.
async fn store_last_cuts(
    directory: PathBuf,
    mut lineage: watch::Receiver<Lineage>,
    mut stored_epoch: watch::Receiver<Option<u64>>,
    stored_cut: watch::Sender<Timestamp>,
) -> Result<(), watch::error::RecvError> {
    let mut open_file = None;
    loop {
        lineage.changed().await?;
        let (epoch, timestamp) = {
            let latest = lineage.borrow_and_update();
            (latest.get_epoch().unwrap_or_default(), latest.get_last_cut())
        };
        // Until then, the file is the only evidence of the last cuts of the previous epoch.
        if *stored_epoch.borrow_and_update() != Some(epoch) {
            stored_epoch.changed().await?;
            lineage.mark_changed();
            continue;
        }
        let (directory, file) = (directory.clone(), open_file.take());
        let result = spawn_blocking(move || write_last_cut(&directory, file, epoch, timestamp)).await;
        match result.unwrap_or_else(|error| Err(error.into())) {
            Ok(file) => {
                open_file = Some(file);
                stored_cut.send_replace(timestamp);
            }
            Err(error) => {
                tracing::warn!("cannot write {LAST_CUT_FILE}: {error}");
                tokio::time::sleep(BACKGROUND_INTERVAL).await;
                lineage.mark_changed();
            }
        }
    }
}

/// Reports each change of `stored_cut`. The repetitions cover lost connections, and a disk that stores nothing.
async fn report_stored_cuts(control: ControlClient, name: String, mut stored_cut: watch::Receiver<Timestamp>) {
    while !matches!(tokio::time::timeout(HEARTBEAT_INTERVAL, stored_cut.changed()).await, Ok(Err(_))) {
        let timestamp = *stored_cut.borrow_and_update();
        control.report_stored_cut(&name, timestamp);
    }
}

/// Waits until the last epoch of `lineage` is not `epoch`, and returns all its epochs. Returns `None` if the feed has ended.
pub async fn wait_for_next_epoch(mut lineage: watch::Receiver<Lineage>, epoch: Option<u64>) -> Option<Vec<u64>> {
    Some(lineage.wait_for(|latest| latest.get_epoch() != epoch).await.ok()?.list_epochs())
}
