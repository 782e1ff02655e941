//! `tidemark backup`.
//!
//! The command registers as a frontend that serves no SQL, so its snapshot hold is leased and listed
//! like a transaction's. It is draining from the start, and so leaves the deployment however it ends.

use std::cell::Cell;
use std::ops::Bound;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use tidemark_catalog::Item;
use tidemark_client::{HistoryClient, NodeContext, PeekClient, ReadCoordinator};
use tidemark_expr::{Mfp, RelationExpr};
use tidemark_protocol::peek::{Peek, PeekPlan, Reduction};
use tidemark_repr::{Key, PartitionId, RowBatch, RowBatchBuilder, SqlError, SqlResult, SqlState, Timestamp};
use tidemark_store::{KeyRange, ScanOrder, Selection};

use super::format::{self, CATALOG_FILE, FileSummary, Manifest, RecordWriter};
use super::history::{MissingHistory, copy_archives};
use crate::deployment::TargetOptions;
use crate::files;

/// The number of partitions that are read at once.
const CONCURRENT_READ_COUNT: usize = 2;
/// A record, which a restore commits as one transaction, ends once it has this size.
const RECORD_BYTES: usize = 1 << 20;
/// The first page size for a partition that is read in key order. It is halved until a page fits.
const MAX_PAGE_ROW_COUNT: usize = 1 << 20;

/// A backup starts again if a table or a history is dropped before it is copied. Without that it would be no state that ever existed.
const MAX_ATTEMPTS: usize = 10;

/// The options of `tidemark backup`.
#[derive(clap::Args)]
pub struct BackupOptions {
    /// A new or empty directory.
    directory: PathBuf,
    /// The largest result of one read. A larger partition is read in pages.
    #[arg(long, default_value_t = 256 << 20)]
    max_read_bytes: usize,
    /// The longest wait for one read.
    #[arg(long, default_value = "5min", value_parser = humantime::parse_duration)]
    timeout: Duration,
    /// Succeed although an archive has a gap, or a view that lags or has stopped lacks retained history. The manifest
    /// lists what is missing.
    #[arg(long)]
    allow_missing_history: bool,
    #[command(flatten)]
    target: TargetOptions,
}

/// Copies the catalog and all tables at the current read timestamp, and the retained history until then.
pub async fn create_backup(options: BackupOptions) -> anyhow::Result<()> {
    let directory = &std::path::absolute(&options.directory)?;
    let _lock = files::lock_directory(directory)?;
    ensure!(tidemark_runtime::fs::list_directory(directory)?.is_empty(), "{} is not empty", directory.display());
    let node = options
        .target
        .for_row_transfer()
        .register_tool(&format!("{}{:08x}", tidemark_catalog::metadata::BACKUP_NAME_PREFIX, rand::random::<u32>()))
        .await?;
    super::require_witnesses(&node.control, options.timeout).await?;
    let reads = ReadCoordinator::start(&node.network, &node.control);
    let mut attempt = 1;
    let manifest = loop {
        match copy_snapshot(&options, directory, &node, &reads).await {
            Err(error) if has_state(&error, SqlState::UNDEFINED_TABLE) && attempt < MAX_ATTEMPTS => {
                crate::print_message("warning", format_args!("{error:#}; starting again at a later timestamp"));
                tidemark_runtime::fs::list_directory(directory)?
                    .iter()
                    .try_for_each(tidemark_runtime::fs::remove_file)?;
                attempt += 1;
            }
            result => break result?,
        }
    };
    println!(
        "Backed up {} rows ({} bytes) at timestamp {} to {}",
        manifest.row_count,
        manifest.count_bytes(),
        manifest.timestamp,
        directory.display()
    );
    // No retry fills a gap, so the backup is kept. An earlier one may be the last copy of those times.
    ensure!(
        manifest.missing_history.is_empty() || options.allow_missing_history,
        "the deployment has lost retained history; the backup can be restored and lacks only those times; keep the \
         earlier backups that have them, and pass --allow-missing-history until they expire"
    );
    Ok(())
}

/// Writes a complete backup into the empty `directory`.
async fn copy_snapshot(
    options: &BackupOptions,
    directory: &Path,
    node: &NodeContext,
    reads: &ReadCoordinator,
) -> anyhow::Result<Manifest> {
    let snapshot = tokio::time::timeout(options.timeout, reads.acquire_read_snapshot()).await;
    let mut snapshot = snapshot.context("no majority of the coordinators answered")?;
    snapshot.catalog.check_no_restore()?;

    let upgrades = node.control.watch_lineage().borrow().list_upgrades().to_vec();
    let mut manifest = Manifest::new(snapshot.timestamp, upgrades);
    let mut catalog_file = RecordWriter::create(directory.join(CATALOG_FILE))?;
    catalog_file.write_record(&snapshot.catalog)?;
    manifest.files.insert(CATALOG_FILE.into(), catalog_file.finish()?);
    let (peeks, prefers_scans) = (PeekClient::new(node), Cell::new(false));
    let copier = Copier { options, directory, peeks, timestamp: snapshot.timestamp, prefers_scans };
    let mut partitions: Vec<_> = format::list_table_partitions(&snapshot.catalog).collect();
    // The newest tables are the likeliest to be dropped, as a job's staging table is.
    partitions.sort_by_key(|(table, _)| std::cmp::Reverse(table.created_at));
    let copies = partitions.into_iter().map(async |(table, partition)| {
        let copy = copier.copy_partition(table, partition).await;
        copy.with_context(|| format!("cannot copy partition {} of {}", partition.index, table.name))
    });
    let mut copies = stream::iter(copies).buffer_unordered(CONCURRENT_READ_COUNT);
    while let Some((name, summary, row_count)) = copies.try_next().await? {
        manifest.files.insert(name, summary);
        manifest.row_count += row_count;
    }
    drop(copies);
    snapshot.hold.release();
    let client = HistoryClient::new(node.into());
    manifest.missing_history =
        copy_archives(&client, &snapshot.catalog, snapshot.timestamp, directory, options.allow_missing_history).await?;
    manifest.missing_history.iter().for_each(MissingHistory::print_warning);
    manifest.add_other_files(directory)?;
    manifest.save(directory)?;
    Ok(manifest)
}

struct Copier<'a> {
    options: &'a BackupOptions,
    directory: &'a Path,
    peeks: PeekClient,
    timestamp: Timestamp,
    /// Whether a partition has been too large for one read. A full worker refuses each such read only after a wait.
    prefers_scans: Cell<bool>,
}

impl Copier<'_> {
    /// Returns the name and the summary of the written file, and its number of rows.
    async fn copy_partition(&self, table: &Item, partition: PartitionId) -> anyhow::Result<(String, FileSummary, u64)> {
        let name = format::format_partition_file(partition);
        let path = self.directory.join(&name);
        let mut file = RecordWriter::create(path.clone())?;
        if !self.prefers_scans.get() {
            match self.read_rows(partition, Selection::All, None).await {
                Err(error) if has_state(&error, SqlState::OUT_OF_MEMORY) => self.prefers_scans.set(true),
                rows => {
                    let row_count = write_rows(&mut file, &rows?)?;
                    return Ok((name, file.finish()?, row_count));
                }
            }
        }
        let row_count = match self.copy_scan(partition, &mut file).await {
            // A scan can be interrupted, and can lack the memory for the rows that have changed since its timestamp.
            Err(error) if error.is::<SqlError>() => {
                tidemark_runtime::fs::remove_file(&path)?;
                file = RecordWriter::create(path)?;
                self.copy_pages(table, partition, &mut file).await?
            }
            result => result?,
        };
        Ok((name, file.finish()?, row_count))
    }

    /// Copies `partition` with one paged scan, which needs no index.
    async fn copy_scan(&self, partition: PartitionId, file: &mut RecordWriter) -> anyhow::Result<u64> {
        let max_bytes = self.options.max_read_bytes;
        let peek = Peek {
            partition,
            unchanged_since: None,
            selection: Selection::All,
            plan: None,
            max_bytes,
            max_state_bytes: None,
        };
        let (mut scan, mut row_count) = (self.peeks.start_paged_scan(self.timestamp, vec![peek], Vec::new()), 0);
        while let Some(rows) = self.wait_for_read(scan.receive_rows(RECORD_BYTES.min(max_bytes.div_ceil(2)))).await? {
            row_count += write_rows(file, &rows)?;
        }
        Ok(row_count)
    }

    /// Copies `partition` with independent reads in key order. Without memory for an ordered index, each scans all its rows.
    async fn copy_pages(&self, table: &Item, partition: PartitionId, file: &mut RecordWriter) -> anyhow::Result<u64> {
        let RelationExpr::Get { arity, padding, .. } = table.build_get() else { anyhow::bail!("not a collection") };
        let (columns, mfp) = (table.get_key_columns(), Mfp::new(arity).with_padding(padding));
        let (mut lower, mut page_row_count, mut row_count) = (Bound::Unbounded, MAX_PAGE_ROW_COUNT, 0);
        loop {
            let (upper, order) = (Bound::Unbounded, ScanOrder::Ascending);
            let range = KeyRange { columns: columns.into(), lower: lower.clone(), upper, order };
            let plan = PeekPlan { mfp: mfp.clone(), reduction: Reduction::Limit(page_row_count) };
            let rows = match self.read_rows(partition, Selection::Range(range.into()), Some(plan)).await {
                Err(error) if has_state(&error, SqlState::OUT_OF_MEMORY) && page_row_count > 1 => {
                    page_row_count /= 2;
                    continue;
                }
                rows => rows?,
            };
            let Some((last_row, _)) = rows.iter().last() else { return Ok(row_count) };
            lower = Bound::Excluded(Key::from_columns(last_row, columns));
            row_count += write_rows(file, &rows)?;
        }
    }

    async fn read_rows(
        &self,
        partition: PartitionId,
        selection: Selection,
        plan: Option<PeekPlan>,
    ) -> anyhow::Result<RowBatch> {
        let max_bytes = self.options.max_read_bytes;
        let peek = Peek {
            partition,
            unchanged_since: None,
            selection,
            plan: plan.map(Arc::new),
            max_bytes,
            max_state_bytes: None,
        };
        let mut call = self.peeks.peek_all(self.timestamp, vec![peek]);
        self.wait_for_read(call.wait()).await?.pop().context("the peek has no result")
    }

    async fn wait_for_read<T>(&self, read: impl Future<Output = SqlResult<T>>) -> anyhow::Result<T> {
        let timeout = self.options.timeout;
        let result = tokio::time::timeout(timeout, read).await;
        Ok(result.with_context(|| format!("no replica answered within --timeout {timeout:?}"))??)
    }
}

fn has_state(error: &anyhow::Error, state: SqlState) -> bool {
    error.downcast_ref::<SqlError>().is_some_and(|error| error.state == state)
}

/// Appends `rows` as records of bounded size, and returns their number.
fn write_rows(file: &mut RecordWriter, rows: &RowBatch) -> anyhow::Result<u64> {
    let mut record = RowBatchBuilder::new();
    for (index, (row, multiplicity)) in rows.iter().enumerate() {
        ensure!(multiplicity == 1, "a row of a table has the multiplicity {multiplicity}");
        record.push(row, tidemark_protocol::write::UPSERT);
        if record.get_byte_size() >= RECORD_BYTES || index + 1 == rows.len() {
            file.write_record(&record.finish())?;
        }
    }
    Ok(rows.len() as u64)
}
