//! `tidemark restore`.
//!
//! The timeline is advanced past the backup before anything is created, so every timestamp at which a
//! restored object can be read is greater than the backup's, whatever the clocks say.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use tidemark_repr::{PartitionId, RowBatch, Timestamp};
use tidemark_rpc::write::{CommitError, CommitRequest, PartitionWrites, WriteClient};
use tidemark_rpc::{ControlClient, Role};
use tidemark_sql::{Catalog, Item};

use super::format::{self, CATALOG_FILE, Manifest, RecordReader};
use super::restore_plan::RestorePlan;
use crate::deployment::TargetOptions;

/// The number of partitions that are loaded at once, and of transactions in flight for each.
const CONCURRENT_PARTITION_COUNT: usize = 8;
const CONCURRENT_COMMIT_COUNT: usize = 4;
/// Upserts are idempotent, so a commit with an unknown outcome is repeated.
const MAX_COMMIT_ATTEMPTS: usize = 3;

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

/// Verifies the backup and loads it into a running, empty deployment.
pub async fn restore_backup(options: RestoreOptions) -> anyhow::Result<()> {
    let directory = &options.directory;
    let (manifest, catalog) = verify_backup(directory)?;
    let Manifest { row_count, timestamp, .. } = manifest;
    if options.verify_only {
        println!("The backup is intact: {row_count} rows at timestamp {timestamp}");
        return Ok(());
    }
    let (network, control) = options.target.connect().await?;
    let plan = RestorePlan::build(&catalog, &control.get_metadata().catalog)?;
    control.advance_timeline(timestamp.max(options.min_timestamp)).await.context("cannot advance the timeline")?;
    control.execute_ddl(plan.before_rows).await.context("cannot create the tables")?;

    let writes = WriteClient::new(network, control.clone());
    let loads = format::list_table_partitions(&catalog).map(async |(table, partition)| {
        let file = RecordReader::open(directory.join(format::format_partition_file(partition)))?;
        let restored = PartitionId { collection: plan.ids[&table.id], ..partition };
        load_partition(&writes, table, restored, file).await.with_context(|| format!("cannot load {}", table.name))
    });
    let completion = async {
        stream::iter(loads).buffer_unordered(CONCURRENT_PARTITION_COUNT).try_collect::<()>().await?;
        // This cut follows those of all rows, so its publication covers them.
        control.execute_ddl(plan.after_rows).await.context("cannot create the views and grants")
    };
    let restored_at = completion.await.context("the restore is incomplete; repeat it in an empty deployment")?;
    println!("Restored {row_count} rows of timestamp {timestamp} at timestamp {restored_at}; views are hydrating");
    report_clusters_without_workers(&control, &catalog);
    Ok(())
}

fn verify_backup(directory: &Path) -> anyhow::Result<(Manifest, Catalog)> {
    let manifest = Manifest::load(directory)?;
    manifest.verify_file(directory, CATALOG_FILE)?;
    let catalog = RecordReader::open(directory.join(CATALOG_FILE))?.read_record()?.context("the catalog is empty")?;
    for (_, partition) in format::list_table_partitions(&catalog) {
        manifest.verify_file(directory, &format::format_partition_file(partition))?;
    }
    Ok((manifest, catalog))
}

async fn load_partition(
    writes: &WriteClient,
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
        let request = CommitRequest { writes: vec![rows], ..CommitRequest::default() };
        for attempt in 1.. {
            match writes.commit(request.clone()).await {
                Err(error @ CommitError::Unknown(_)) => ensure!(attempt < MAX_COMMIT_ATTEMPTS, error),
                result => return Ok(result.map(drop)?),
            }
        }
        Ok(())
    });
    commits.await
}

fn report_clusters_without_workers(control: &ControlClient, catalog: &Catalog) {
    let metadata = control.get_metadata();
    for name in catalog.list_clusters().map(|cluster| &cluster.name) {
        if !metadata.list_nodes(Role::Compute).any(|node| node.cluster.as_ref() == Some(name)) {
            eprintln!(
                "warning: cluster {name} has no worker; its views share all compute workers until one has --cluster {name}"
            );
        }
    }
}
