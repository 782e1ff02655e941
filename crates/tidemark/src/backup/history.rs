//! The retained history in a backup: the files of each archive, up to the backup's timestamp.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use serde::{Deserialize, Serialize};
use tidemark_catalog::{Catalog, RetainedTimes};
use tidemark_client::{HistoryClient, HistorySource};
use tidemark_dataplane::{ArchiveCopier, HistoryDirectory, HistoryFile, has_uploaded_files, upload_file};
use tidemark_protocol::replica::Refusal;
use tidemark_repr::{PartitionId, SqlError, SqlState, Timestamp};
use tidemark_timeline::Backoff;

use super::format::Manifest;

/// The attempts without progress take about 25 s in all, in which a view is rebuilt or a worker is declared down.
const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_millis(100), Duration::from_secs(20));

/// Retained times of a relation that a backup lacks.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MissingHistory {
    /// The qualified name of the relation.
    relation: String,
    /// The first missing time.
    first_timestamp: Timestamp,
    /// The last time of a gap that the deployment has too. Without it, the view has not reached the backup's timestamp.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    last_timestamp: Option<Timestamp>,
}

impl MissingHistory {
    /// Names the missing times on the standard error.
    pub fn print_warning(&self) {
        let Self { relation, first_timestamp, last_timestamp } = self;
        let end =
            last_timestamp.map_or("on".to_owned(), |last| format!("through {last}, which its deployment had lost"));
        let message =
            format_args!("the backup lacks the retained history of {relation} from timestamp {first_timestamp} {end}");
        crate::print_message("warning", message);
    }
}

/// Copies every archive of `catalog` through `timestamp` into `directory`. Returns the gaps of the archives, and what views
/// have not computed yet. The latter is an error unless `allows_missing_history`. It fails with 42P01 if DDL discards a
/// history before it is copied.
pub(super) async fn copy_archives(
    client: &HistoryClient,
    catalog: &Catalog,
    timestamp: Timestamp,
    directory: &Path,
    allows_missing_history: bool,
) -> anyhow::Result<Vec<MissingHistory>> {
    let files = HistoryDirectory::open(directory.into(), true, u64::MAX)?;
    let (mut missing_history, mut has_lagging_view) = (Vec::new(), false);
    for item in catalog.list_collections() {
        for archive in item.list_archives() {
            let mut copier = ArchiveCopier::new_for_backup(client.clone(), files.clone(), archive);
            let is_discarded = || {
                let metadata = client.get_cluster().get_metadata();
                metadata.catalog.get_item(item.id).is_none_or(|current| current.get_retain_history_ms() == 0)
            };
            // The views of a cluster that is down must not delay the backup one after another.
            let waits_for_replica = !has_lagging_view || item.as_table().is_some();
            let is_complete = copy_archive(&mut copier, timestamp, waits_for_replica, is_discarded).await;
            if !matches!(is_complete, Ok(true)) && is_discarded() {
                let message = format!("the history of {} was dropped during the backup", item.name);
                return Err(SqlError::new(SqlState::UNDEFINED_TABLE, message).into());
            }
            if !is_complete.with_context(|| format!("cannot copy the history of {}", item.name))? {
                ensure!(item.as_table().is_none(), "no replica serves the history of {}", item.name);
                let (relation, first_timestamp) =
                    (item.name.to_string(), copier.get_upper().max(copier.get_required_since()));
                ensure!(
                    allows_missing_history,
                    "{relation} lags or has stopped, so the backup would lack its retained history from timestamp \
                     {first_timestamp} on; retry once the view is current, or pass --allow-missing-history"
                );
                missing_history.push(MissingHistory { relation, first_timestamp, last_timestamp: None });
                has_lagging_view = true;
            }
            for gap in copier.list_gaps(RetainedTimes::Certain) {
                let (relation, last_timestamp) = (item.name.to_string(), Some(gap.end - 1));
                let missing = MissingHistory { relation, first_timestamp: gap.start, last_timestamp };
                // The partitions of a table often have one gap.
                missing_history.extend((!missing_history.contains(&missing)).then_some(missing));
            }
        }
    }
    files.delete_obsolete_files().await;
    Ok(missing_history)
}

/// Returns whether the copy has reached `timestamp`. It makes no further attempt once the archive `is_discarded`.
async fn copy_archive(
    copier: &mut ArchiveCopier,
    timestamp: Timestamp,
    waits_for_replica: bool,
    is_discarded: impl Fn() -> bool,
) -> anyhow::Result<bool> {
    let mut backoff = RETRY_BACKOFF;
    loop {
        let (since, previous_upper) = (copier.get_required_since(), copier.get_upper());
        let result = copier.copy_missing_times(since..timestamp + 1).await;
        let has_reached_end = since >= timestamp || copier.get_upper() > timestamp;
        if copier.get_upper() > previous_upper {
            backoff = RETRY_BACKOFF;
        }
        let is_last_attempt = backoff.get_delay() == backoff.get_max_delay() || is_discarded();
        match result {
            Ok(true) if has_reached_end || is_last_attempt || !waits_for_replica => return Ok(has_reached_end),
            Ok(_) => {
                ensure!(!is_last_attempt, "too few of the ingest workers with its archive answer; see `tidemark logs`")
            }
            Err(error) if is_last_attempt || !error.is::<Refusal>() => return Err(error),
            Err(_) => {}
        }
        tokio::time::sleep(backoff.record_failure()).await;
    }
}

/// Lists the history files that `manifest` names.
pub(super) fn list_files(manifest: &Manifest, directory: &Path) -> anyhow::Result<Vec<Arc<HistoryFile>>> {
    let mut files = Vec::new();
    for name in manifest.files.keys() {
        files.extend(HistoryFile::load_description(directory.join(name))?.map(Arc::new));
    }
    Ok(files)
}

/// Returns the first time of each archive in `files`.
pub(super) fn find_first_timestamps(files: &[Arc<HistoryFile>]) -> BTreeMap<PartitionId, Timestamp> {
    let mut first_timestamps = BTreeMap::new();
    for file in files {
        let Some(timestamp) = file.get_snapshot_timestamp() else { continue };
        let first = first_timestamps.entry(file.partition).or_insert(timestamp);
        *first = timestamp.min(*first);
    }
    first_timestamps
}

/// Returns whether a majority of the copies of `archive` can read the times of `files`.
pub(super) async fn is_restored(client: &HistoryClient, archive: PartitionId, files: &[Arc<HistoryFile>]) -> bool {
    let replicas = client.get_cluster().get_metadata().get_archive_replicas(archive).to_vec();
    let checks = replicas.iter().map(|node| has_uploaded_files(client, HistorySource::new(*node, archive), files));
    let copy_count = futures::future::join_all(checks).await.into_iter().filter(|has_files| *has_files).count();
    copy_count > replicas.len() / 2 && client.get_cluster().get_metadata().get_archive_replicas(archive) == replicas
}

/// Adds `file` to every copy of `archive` whose worker accepts it, and to a majority. The others copy it from those.
pub(super) async fn restore_file(
    client: &HistoryClient,
    archive: PartitionId,
    file: Arc<HistoryFile>,
) -> anyhow::Result<()> {
    let mut backoff = RETRY_BACKOFF;
    loop {
        match upload_to_replicas(client, archive, &file).await {
            Err(_) if backoff.get_delay() < backoff.get_max_delay() => {
                client.get_cluster().get_metadata().catalog.check_restore_not_finished()?;
                tokio::time::sleep(backoff.record_failure()).await;
            }
            result => return result,
        }
    }
}

async fn upload_to_replicas(
    client: &HistoryClient,
    archive: PartitionId,
    file: &Arc<HistoryFile>,
) -> anyhow::Result<()> {
    let metadata = client.get_cluster().get_metadata();
    let replicas = metadata.get_archive_replicas(archive);
    let targets = replicas.iter().filter(|node| !client.is_node_down(**node));
    let uploads = targets.map(|node| upload_file(client, HistorySource::new(*node, archive), file.clone()));
    let results = futures::future::join_all(uploads).await;
    let upload_count = results.iter().filter(|result| result.is_ok()).count();
    if upload_count > replicas.len() / 2 {
        return Ok(());
    }
    results.into_iter().collect::<anyhow::Result<()>>()?;
    bail!("only {upload_count} of its {} ingest workers are up", replicas.len())
}
