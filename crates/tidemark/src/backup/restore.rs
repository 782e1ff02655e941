//! `tidemark restore`.
//!
//! The timeline is advanced past the backup before anything is created, so every timestamp at which a
//! restored object can be read is greater than the backup's, whatever the clocks say.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use futures::{StreamExt, TryStreamExt, stream};
use tidemark_catalog::metadata::Role;
use tidemark_catalog::{Catalog, CatalogCondition, CatalogDependencies, CatalogOp, Item, ItemKind, RestoreStep};
use tidemark_client::{ClusterView, ControlClient, HistoryClient, WriteClient};
use tidemark_protocol::write::{CommitError, CommitRequest, PartitionWrites};
use tidemark_repr::{PartitionId, RowBatch, SqlState, Timestamp};
use tidemark_runtime::{Frame, Network};
use tidemark_timeline::Backoff;

use super::commit_window::CommitWindow;
use super::format::{self, CATALOG_FILE, Manifest, RecordReader};
use super::history;
use crate::deployment::TargetOptions;

/// The number of partitions that are loaded at once, and the most transactions in flight for each.
const CONCURRENT_PARTITION_COUNT: usize = 8;
const CONCURRENT_COMMIT_COUNT: usize = 4;
/// Upserts are idempotent, so a commit with an unknown outcome is repeated.
const MAX_COMMIT_ATTEMPTS: usize = 3;
/// The history is uploaded again only after a change or a failure of its workers.
const MAX_HISTORY_ROUNDS: usize = 10;
/// A worker's memory includes the recent changes of the load until they expire. The attempts take about two minutes in all.
const MEMORY_BACKOFF: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(120));
/// A catalog change ends once its items have this size, which keeps it far below the limit of one change.
const ITEM_BATCH_BYTES: usize = 1 << 20;
/// How long the first ingest worker of a new deployment may take to join.
const FIRST_WORKER_TIMEOUT: Duration = Duration::from_secs(60);
/// The manifests of earlier versions have no checksum.
const FIRST_CHECKED_FORMAT_VERSION: u64 = 3;
/// The timestamp of such a manifest may be this far ahead of the clock.
const MAX_UNCHECKED_LEAD_MS: u64 = 600_000;

/// The options of `tidemark restore`.
#[derive(clap::Args)]
pub struct RestoreOptions {
    /// The directory that `tidemark backup` wrote.
    directory: PathBuf,
    /// Also advance the timeline past this timestamp, such as the last one that the old deployment served.
    #[arg(long, default_value_t = 0)]
    min_timestamp: Timestamp,
    /// Only verify the backup's files, without a deployment.
    #[arg(long)]
    verify_only: bool,
    #[command(flatten)]
    target: TargetOptions,
}

/// Verifies the backup and loads it into an empty deployment, or resumes an incomplete restore of it.
pub async fn restore_backup(options: RestoreOptions) -> anyhow::Result<()> {
    let directory = &options.directory;
    let (manifest, mut catalog) = verify_backup(directory)?;
    let Manifest { row_count, timestamp, .. } = manifest;
    check_timestamp(&manifest, &catalog, options.min_timestamp)?;
    manifest.missing_history.iter().for_each(history::MissingHistory::print_warning);
    if options.verify_only {
        let state =
            if manifest.missing_history.is_empty() { "is intact" } else { "is readable, but lacks retained history" };
        println!("The backup {state}: {row_count} rows at timestamp {timestamp}");
        return Ok(());
    }
    let has_other_results = manifest.results_version != Some(tidemark_runtime::format_results_version());
    catalog.apply_all(&tidemark_sql::list_upgrade_operations(&catalog, has_other_results), timestamp)?;
    // The first release that stored the times of DDL wrote version 3, and was also the first to record its upgrade.
    let dated_from =
        if manifest.format_version < 3 { timestamp } else { manifest.upgrades.first().copied().unwrap_or(0) };
    catalog.apply_all(catalog.plan_history_upgrade(dated_from, timestamp).as_slice(), timestamp)?;
    catalog.apply_all(&catalog.plan_summary_upgrade(), timestamp)?;
    if manifest.results_version.is_none() && (dated_from > 0 || catalog.is_restored()) {
        catalog.apply(&CatalogOp::SuspendPasswords, timestamp)?;
    }
    catalog.record_restored_upgrades(manifest.upgrades.iter().copied());
    let (network, control) = &options.target.for_row_transfer().connect().await?;
    super::require_witnesses(control, FIRST_WORKER_TIMEOUT).await?;
    let start = CatalogOp::Restore { backup_timestamp: timestamp, step: catalog.build_restore_start() };
    // A deployment that will refuse the restore must keep its timeline.
    Catalog::clone(&control.get_metadata().catalog).apply(&start, timestamp)?;
    control.advance_timeline(timestamp.max(options.min_timestamp)).await.context("cannot advance the timeline")?;
    let restorer = Restorer { network, control, directory, source: &catalog, manifest: &manifest };
    let restored_at = restorer.run_steps(start).await.context("the restore is incomplete; run this command again")?;
    println!("Restored {row_count} rows of timestamp {timestamp} at timestamp {restored_at}; views are hydrating");
    for (name, _) in catalog.list_password_confirmations() {
        println!("The password of {name} is suspended; see `tidemark confirm-passwords --help`");
    }
    report_clusters_without_workers(control, &catalog);
    Ok(())
}

struct Restorer<'a> {
    network: &'a Network,
    control: &'a ControlClient,
    directory: &'a Path,
    source: &'a Catalog,
    manifest: &'a Manifest,
}

impl Restorer<'_> {
    /// Returns the timestamp from which the deployment is complete.
    async fn run_steps(&self, start: CatalogOp) -> anyhow::Result<Timestamp> {
        let control = self.control;
        control.execute_ddl(vec![start]).await.context("cannot create the schemas and roles")?;
        let (tables, others): (Vec<_>, _) =
            self.source.list_items_in_dependency_order().map(Arc::as_ref).partition(|item| item.as_table().is_some());
        // An archive of the load would take space for times that are never readable.
        let unretained_tables = Vec::from_iter(tables.iter().copied().map(copy_without_retention));
        self.add_items(unretained_tables.iter().collect()).await.context("cannot create the tables")?;
        self.load_tables().await?;
        let retained_tables = tables.into_iter().filter(|table| table.get_retain_history_ms() > 0);
        self.add_items(retained_tables.collect()).await.context("cannot set the retention of the tables")?;
        self.add_items(others).await.context("cannot create the views and indexes")?;
        self.load_history().await?;
        // This cut follows those of all rows, so its publication covers them.
        Ok(control.execute_ddl(vec![self.build_operation(RestoreStep::Finish)]).await?)
    }

    fn build_operation(&self, step: RestoreStep) -> CatalogOp {
        CatalogOp::Restore { backup_timestamp: self.manifest.timestamp, step }
    }

    async fn add_items(&self, items: Vec<&Item>) -> anyhow::Result<()> {
        let control = self.control;
        let target = control.get_metadata().catalog.clone();
        let (mut operations, mut byte_count) = (Vec::new(), 0);
        let first_timestamps = history::find_first_timestamps(&history::list_files(self.manifest, self.directory)?);
        for (index, &item) in items.iter().enumerate() {
            // A table is added without its retention first, and keeps the start of that step.
            let archives = self.source.get_item(item.id).into_iter().flat_map(|original| original.list_archives());
            let archive_starts = archives.filter_map(|archive| first_timestamps.get(&archive).copied());
            let mut item =
                Item { retention_start: archive_starts.fold(item.retention_start, Ord::max), ..item.clone() };
            if let ItemKind::MaterializedView(view) = &mut item.kind {
                let cluster =
                    self.source.get_cluster(view.cluster).and_then(|cluster| target.find_cluster(&cluster.name));
                view.cluster = cluster.with_context(|| format!("the cluster of {} does not exist", item.name))?.id;
            }
            byte_count += Frame::encode(&item)?.get_byte_count();
            operations.push(self.build_operation(RestoreStep::AddItem(item.into())));
            if byte_count >= ITEM_BATCH_BYTES || index + 1 == items.len() {
                control.execute_ddl(std::mem::take(&mut operations)).await?;
                byte_count = 0;
            }
        }
        Ok(())
    }

    /// Workers copy changes from each other only after their snapshot, so a log that moves meanwhile can lose uploaded
    /// files. Each round uploads the archives that are incomplete after the previous one.
    async fn load_history(&self) -> anyhow::Result<()> {
        let client = &HistoryClient::new(ClusterView::new(self.network, self.control));
        let target = self.control.get_metadata().catalog.clone();
        let mut archives = BTreeMap::new();
        for file in history::list_files(self.manifest, self.directory)? {
            let name = &self.source.get_item(file.partition.collection).context("a history file has no relation")?.name;
            let restored = target.find_item(&name.schema, &name.item).context("a relation was not created")?;
            let archive = PartitionId { collection: restored.id, ..file.partition };
            archives.entry(archive).or_insert((name, Vec::new())).1.push(file);
        }
        let mut incomplete = Vec::from_iter(&archives);
        for _ in 0..MAX_HISTORY_ROUNDS {
            let files = incomplete
                .iter()
                .flat_map(|&(archive, (name, files))| files.iter().map(move |file| (*archive, name, file.clone())));
            let loads = files.map(async |(archive, name, file)| {
                let result = history::restore_file(client, archive, file).await;
                result.with_context(|| format!("cannot load the history of {name}"))
            });
            stream::iter(loads).buffer_unordered(CONCURRENT_PARTITION_COUNT).try_collect::<()>().await?;
            incomplete.clear();
            for entry @ (archive, (_, files)) in &archives {
                incomplete.extend((!history::is_restored(client, *archive, files).await).then_some(entry));
            }
            if incomplete.is_empty() {
                return Ok(());
            }
        }
        anyhow::bail!("the ingest workers have lost uploaded history in each of {MAX_HISTORY_ROUNDS} rounds")
    }

    async fn load_tables(&self) -> anyhow::Result<()> {
        let writes = WriteClient::new(self.network.clone(), self.control.clone());
        let window = CommitWindow::new();
        let target = self.control.get_metadata().catalog.clone();
        let loads = format::list_table_partitions(self.source).map(async |(table, partition)| {
            let file = RecordReader::open(self.directory.join(format::format_partition_file(partition)))?;
            let restored = target.find_item(&table.name.schema, &table.name.item).context("a table was not created")?;
            let partition = PartitionId { collection: restored.id, ..partition };
            load_partition(&writes, &window, table, partition, file)
                .await
                .with_context(|| format!("cannot load {}", table.name))
        });
        stream::iter(loads).buffer_unordered(CONCURRENT_PARTITION_COUNT).try_collect().await
    }
}

fn copy_without_retention(item: &Item) -> Item {
    let mut item = item.clone();
    if let ItemKind::Table(table) = &mut item.kind {
        table.retain_history_ms = 0;
    }
    item
}

fn verify_backup(directory: &Path) -> anyhow::Result<(Manifest, Catalog)> {
    let manifest = Manifest::load(directory)?;
    manifest.verify_file(directory, CATALOG_FILE)?;
    let catalog = RecordReader::open(directory.join(CATALOG_FILE))?.read_record()?.context("the catalog is empty")?;
    let row_files =
        format::list_table_partitions(&catalog).map(|(_, partition)| format::format_partition_file(partition));
    for name in BTreeSet::from_iter(row_files.chain(manifest.files.keys().cloned())) {
        manifest.verify_file(directory, &name)?;
    }
    Ok((manifest, catalog))
}

/// Fails if the timestamp of a `manifest` without a checksum contradicts its `catalog`, or would move the timeline far
/// beyond the clock and `min_timestamp`. Nothing could move it back.
fn check_timestamp(manifest: &Manifest, catalog: &Catalog, min_timestamp: Timestamp) -> anyhow::Result<()> {
    if manifest.format_version >= FIRST_CHECKED_FORMAT_VERSION {
        return Ok(());
    }
    let (timestamp, created_at) =
        (manifest.timestamp, catalog.list_items().map(|item| item.created_at).fold(0, Ord::max));
    anyhow::ensure!(
        created_at <= timestamp,
        "the manifest is corrupt: its timestamp {timestamp} precedes the creation of a relation at {created_at}"
    );
    let known_time = created_at.max(min_timestamp).max(tidemark_runtime::process::read_wall_clock().as_millis() as u64);
    anyhow::ensure!(
        timestamp <= known_time.saturating_add(MAX_UNCHECKED_LEAD_MS),
        "the manifest has no checksum, and its timestamp {timestamp} is far ahead of the clock; if the deployment's \
         timeline was there, pass --min-timestamp {timestamp}"
    );
    Ok(())
}

async fn load_partition(
    writes: &WriteClient,
    window: &CommitWindow,
    table: &Item,
    partition: PartitionId,
    mut file: RecordReader,
) -> anyhow::Result<()> {
    let records = stream::iter(std::iter::from_fn(|| file.read_record::<RowBatch>().transpose()));
    let commits = records.try_for_each_concurrent(CONCURRENT_COMMIT_COUNT, async |changes| {
        let rows = PartitionWrites {
            partition,
            key_columns: table.get_key_columns().into(),
            changes,
            kept_columns: Vec::new(),
        };
        let dependencies = CatalogDependencies {
            conditions: vec![CatalogCondition::ItemExists(partition.collection)],
            is_restore: true,
            ..Default::default()
        };
        let request = CommitRequest { writes: vec![rows], dependencies, ..CommitRequest::default() };
        Ok(commit_with_retries(async || window.run_commit(writes.commit(request.clone())).await.map(drop)).await?)
    });
    commits.await
}

async fn commit_with_retries(mut commit: impl AsyncFnMut() -> Result<(), CommitError>) -> Result<(), CommitError> {
    let (mut attempt, mut backoff) = (1, MEMORY_BACKOFF);
    loop {
        match commit().await {
            Err(CommitError::Unknown(_)) if attempt < MAX_COMMIT_ATTEMPTS => attempt += 1,
            Err(CommitError::Refused(error))
                if error.state == SqlState::OUT_OF_MEMORY && backoff.get_delay() < backoff.get_max_delay() =>
            {
                tokio::time::sleep(backoff.record_failure()).await
            }
            result => return result,
        }
    }
}

fn report_clusters_without_workers(control: &ControlClient, catalog: &Catalog) {
    let metadata = control.get_metadata();
    for name in catalog.list_clusters().map(|cluster| &cluster.name) {
        if !metadata.list_nodes(Role::Compute).any(|node| node.cluster.as_ref() == Some(name)) {
            crate::print_message(
                "warning",
                format_args!(
                    "cluster {name} has no worker; its views share all compute workers until one has --cluster {name}"
                ),
            );
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_commit_waits_a_bounded_time_for_a_worker_without_memory() {
        for (refusal_seconds, expects_commit) in [(70, true), (600, false)] {
            let started_at = tokio::time::Instant::now();
            let commit = async || match started_at.elapsed().as_secs() < refusal_seconds {
                true => Err(CommitError::Refused(tidemark_repr::SqlError::new(SqlState::OUT_OF_MEMORY, "full"))),
                false => Ok(()),
            };
            assert_eq!(commit_with_retries(commit).await.is_ok(), expects_commit);
        }
    }
}
