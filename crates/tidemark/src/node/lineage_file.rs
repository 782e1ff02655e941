//! Keeps the cuts that a node has seen across its restarts, so that it notices if the coordinators lose any.
//!
//! `lineage.json` is replaced at most once per second within an epoch. Witnesses, ingest workers and coordinators also
//! overwrite and fsync `lineage.last` after every cut that changes anything, and the first two report that to the leader.
//!
//! # Invariant
//!
//! The files of a node other than a coordinator extend their earlier contents, or else hold a history that a majority of the
//! witnesses has accepted. So an empty disk, or one that is too old to check the leader, never helps that leader to its first
//! publication, however often the node restarts. The members of an initial witness set are exempt.

use std::convert::Infallible;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use tidemark_catalog::metadata::Role;
use tidemark_client::ControlClient;
use tidemark_repr::{Timestamp, planted};
use tidemark_runtime::fs::{self, File};
use tidemark_runtime::task::spawn_blocking;
use tidemark_runtime::timing::{BACKGROUND_INTERVAL, HEARTBEAT_INTERVAL};
use tidemark_timeline::{Lineage, OracleValue, get_cut_timestamp};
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

/// The epoch and the timestamp of the last cut that this process has fsynced.
type StoredCut = Option<(u64, Timestamp)>;

/// Stores the cuts that the node `name` sees, as far as its `role` or its being a witness requires. Its files have `stored`.
pub async fn store_changes(
    data_directory: &Path,
    stored: Lineage,
    role: Role,
    name: &str,
    control: &ControlClient,
) -> Infallible {
    let writer = LineageWriter { directory: data_directory.into(), role, name: name.into(), control: control.clone() };
    let (stored_epoch, stored_cut) = (watch::Sender::new(None), watch::Sender::new(None));
    tidemark_runtime::spawn(writer.clone().report_stored_cuts(stored_cut.subscribe()));
    let lineage = control.watch_lineage();
    tidemark_runtime::spawn(writer.clone().store_last_cuts(lineage.clone(), stored_epoch.subscribe(), stored_cut));
    writer.store_lineages(lineage, stored, stored_epoch).await;
    std::future::pending().await
}

#[derive(Clone)]
struct LineageWriter {
    directory: PathBuf,
    role: Role,
    name: String,
    control: ControlClient,
}

impl LineageWriter {
    /// Waits until the node is a witness, unless it has one of `roles`.
    async fn wait_for_role_or_membership(&self, roles: &[Role]) {
        if !roles.contains(&self.role) {
            self.control.watch_metadata().wait_for(|metadata| metadata.witnesses.contains_node(&self.name)).await.ok();
        }
    }

    /// Returns whether the invariant allows `latest` to replace `stored`.
    fn may_replace(&self, stored: &Lineage, latest: &Lineage) -> bool {
        self.role == Role::Coordinator
            || is_history_checked(stored, latest, self.control.get_published())
            || self.control.get_metadata().witnesses.is_initial_member(&self.name)
            || planted::is_active("empty-witness-votes")
    }

    /// Writes `lineage.json`, and sets `stored_epoch` to its last epoch.
    async fn store_lineages(
        &self,
        mut lineage: watch::Receiver<Lineage>,
        mut stored: Lineage,
        stored_epoch: watch::Sender<Option<u64>>,
    ) {
        while lineage.changed().await.is_ok() {
            // A compute worker needs no evidence of its own: its views have no data unless tables are served.
            self.wait_for_role_or_membership(&[Role::Coordinator, Role::Ingest, Role::Frontend, Role::Serving]).await;
            let (path, latest) = (self.directory.join(LINEAGE_FILE), lineage.borrow_and_update().clone());
            if !self.may_replace(&stored, &latest) {
                self.control.wait_for_current_metadata().await;
                lineage.mark_changed();
                continue;
            }
            let epoch = latest.get_epoch();
            let result = spawn_blocking(move || files::write_checked_json(&path, &latest).map(|()| latest)).await;
            match result.unwrap_or_else(|error| Err(error.into())) {
                Ok(latest) => {
                    stored = latest;
                    stored_epoch.send_replace(epoch);
                }
                Err(error) => {
                    tracing::warn!("{error:#}");
                    lineage.mark_changed();
                }
            }
            // `lineage.last` counts only once its epoch is stored. A task of its own keeps each cut from waking the caller.
            let delay = tokio::time::timeout(BACKGROUND_INTERVAL, wait_for_next_epoch(lineage.clone(), epoch));
            tidemark_runtime::spawn(delay).await.ok();
        }
    }

    /// Sets `stored_cut` to each cut that has become durable. `stored_epoch` is the last epoch of `lineage.json`.
    async fn store_last_cuts(
        self,
        mut lineage: watch::Receiver<Lineage>,
        mut stored_epoch: watch::Receiver<Option<u64>>,
        stored_cut: watch::Sender<StoredCut>,
    ) -> Result<(), watch::error::RecvError> {
        let mut open_file = None;
        loop {
            lineage.changed().await?;
            self.wait_for_role_or_membership(&[Role::Coordinator, Role::Ingest]).await;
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
            let (directory, file) = (self.directory.clone(), open_file.take());
            let result = spawn_blocking(move || write_last_cut(&directory, file, epoch, timestamp)).await;
            match result.unwrap_or_else(|error| Err(error.into())) {
                Ok(file) => {
                    open_file = Some(file);
                    stored_cut.send_replace(Some((epoch, timestamp)));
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
    async fn report_stored_cuts(self, mut stored_cut: watch::Receiver<StoredCut>) {
        while !matches!(tokio::time::timeout(HEARTBEAT_INTERVAL, stored_cut.changed()).await, Ok(Err(_))) {
            self.wait_for_role_or_membership(&[Role::Ingest]).await;
            let stored = *stored_cut.borrow_and_update();
            self.control.report_stored_cut(&self.name, stored);
        }
    }
}

/// Returns whether the files with `stored` have checked the history `latest`, or its leader has `published` a cut.
fn is_history_checked(stored: &Lineage, latest: &Lineage, published: OracleValue) -> bool {
    stored.can_check(latest) || (published.timestamp > 0 && latest.is_in_last_epoch(get_cut_timestamp(published)))
}

/// Waits until the last epoch of `lineage` is not `epoch`, and returns all its epochs. Returns `None` if the feed has ended.
pub async fn wait_for_next_epoch(mut lineage: watch::Receiver<Lineage>, epoch: Option<u64>) -> Option<Vec<u64>> {
    Some(lineage.wait_for(|latest| latest.get_epoch() != epoch).await.ok()?.list_epochs())
}

#[cfg(test)]
mod tests {
    use tidemark_timeline::get_closed_timestamp;

    use super::*;

    #[test]
    fn a_disk_that_is_empty_or_has_missed_too_many_elections_waits_for_a_publication_of_the_leader() {
        let build_lineage = |epoch_count: u64| {
            let mut lineage = Lineage::default();
            for epoch in 1..=epoch_count {
                lineage.enter_epoch(epoch);
                lineage.record_cut(10 * (epoch - 1), 10 * epoch).unwrap();
            }
            lineage
        };
        let latest = build_lineage(2000);
        for (stored_count, published_cut, expected) in
            [(0, 19_990, false), (976, 19_990, false), (977, 19_990, true), (0, 20_000, true), (976, 20_010, false)]
        {
            let published = OracleValue { timestamp: get_closed_timestamp(published_cut), metadata_version: 0 };
            let is_checked = is_history_checked(&build_lineage(stored_count), &latest, published);
            assert_eq!(is_checked, expected, "{stored_count} stored epochs, published cut {published_cut}");
        }
    }
}
