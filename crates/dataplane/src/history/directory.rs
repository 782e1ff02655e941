//! The history files of one worker or one backup, within a quota.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_protocol::history::Extent;
use tidemark_repr::{PartitionId, Timestamp, UpdateBatch};
use tidemark_runtime::fs::{self, NamedTempFile};
use tidemark_store::{Changes, Scan};

use super::file::{FileReader, FileWriter};
use super::file_set::{FilePart, FileSet};
use super::space::{FilePurpose, compute_max_segment_reserve_bytes};
use super::{HistoryFile, run_file_job};

/// The last damaged file is kept under this name.
const CORRUPT_FILE_NAME: &str = "history.corrupt";
/// The interval between two verifications of all files.
const VERIFICATION_INTERVAL: Duration = Duration::from_hours(24);
/// The pause after each block of a verification, which limits it to 25 MB/s for blocks of changes.
const VERIFICATION_PAUSE: Duration = Duration::from_millis(10);
/// The errors of a lack of file descriptors, which say nothing about a file.
const ENFILE: i32 = 23;
const EMFILE: i32 = 24;

#[derive(Default)]
struct DirectoryState {
    partitions: BTreeMap<PartitionId, Arc<FileSet>>,
    /// Files that are deleted once no reader has them.
    obsolete_files: Vec<Arc<HistoryFile>>,
}

impl DirectoryState {
    /// Applies `update`, which returns the files that it has removed.
    fn update_files(&mut self, partition: PartitionId, update: impl FnOnce(&mut FileSet) -> Vec<Arc<HistoryFile>>) {
        let removed = update(Arc::make_mut(self.partitions.entry(partition).or_default()));
        self.obsolete_files.extend(removed);
    }

    /// Removes and returns the obsolete files that no reader has. Their weak references can no longer be upgraded.
    fn take_unused_files(&mut self) -> Vec<HistoryFile> {
        let files = std::mem::take(&mut self.obsolete_files).into_iter();
        files.filter_map(|file| Arc::try_unwrap(file).map_err(|file| self.obsolete_files.push(file)).ok()).collect()
    }
}

/// A directory of history files.
pub struct HistoryDirectory {
    path: PathBuf,
    is_durable: bool,
    quota_bytes: u64,
    /// The free space that the checkpoints of logs need.
    reserve_bytes: AtomicU64,
    state: Mutex<DirectoryState>,
}

impl HistoryDirectory {
    /// Opens the existing directory `path`. Unless it `is_durable`, its files are deleted, and none is synced. Blocks.
    pub fn open(path: PathBuf, is_durable: bool, quota_bytes: u64) -> io::Result<Arc<Self>> {
        let mut state = DirectoryState::default();
        for path in fs::list_directory(&path)? {
            let extension = path.extension().unwrap_or_default();
            if extension == NamedTempFile::EXTENSION || (extension == "history" && !is_durable) {
                fs::remove_file(path)?;
            } else if let Some(file) = HistoryFile::load_description(path)? {
                state.update_files(file.partition, |files| files.insert_file(Arc::new(file)));
            }
        }
        Ok(Arc::new(Self { path, is_durable, quota_bytes, reserve_bytes: AtomicU64::new(0), state: Mutex::new(state) }))
    }

    pub(crate) fn get_quota_bytes(&self) -> u64 {
        self.quota_bytes
    }

    pub(crate) fn set_reserve_bytes(&self, reserve_bytes: u64) {
        self.reserve_bytes.store(reserve_bytes, Ordering::Relaxed);
    }

    /// Returns the files of `partition`, which stay on disk until the result is dropped.
    pub(crate) fn get_files(&self, partition: PartitionId) -> Arc<FileSet> {
        self.state.lock().partitions.get(&partition).cloned().unwrap_or_default()
    }

    /// Appends `batches` to the file of `writer`, or to a new one. A [`FilePurpose::RetainedSnapshot`] with retractions
    /// stands for several files of its source, so it may take the whole quota, as those did.
    pub(super) async fn write_batches(
        self: &Arc<Self>,
        writer: Option<FileWriter>,
        batches: Vec<UpdateBatch>,
        purpose: FilePurpose,
    ) -> io::Result<FileWriter> {
        let is_copy = purpose == FilePurpose::RetainedSnapshot;
        let directory = self.clone();
        run_file_job(move || {
            let added_bytes = count_batch_bytes(&batches);
            let is_unconsolidated = writer.as_ref().is_some_and(|writer| writer.is_unconsolidated)
                || (is_copy && batches.iter().any(|batch| batch.rows.iter().any(|(_, diff)| diff < 0)));
            let file_bytes = writer.as_ref().map_or(0, FileWriter::get_length) + added_bytes;
            directory.check_space(file_bytes, added_bytes, is_unconsolidated, purpose)?;
            let mut writer = writer.map_or_else(|| FileWriter::create(&directory.path, directory.is_durable), Ok)?;
            writer.is_unconsolidated = is_unconsolidated;
            writer.write_batches(batches).map(|()| writer)
        })
        .await
    }

    /// Returns whether writing a file of `byte_count` would leave less than the free bytes that logs need.
    pub(super) fn lacks_space(&self, byte_count: u64, purpose: FilePurpose) -> bool {
        self.find_exceeded_reserve(byte_count, byte_count, purpose).is_some()
    }

    /// Returns the free bytes that logs need, if a file that grows by `added_bytes` to `file_bytes` would leave fewer.
    fn find_exceeded_reserve(&self, file_bytes: u64, added_bytes: u64, purpose: FilePurpose) -> Option<u64> {
        let count_bytes =
            || file_bytes + self.state.lock().partitions.values().map(|files| files.count_bytes()).sum::<u64>();
        self.find_exceeded_share(count_bytes, added_bytes, purpose)
    }

    /// Fails if `archive` alone has the share of spills. It must then get no time that the other copies lack: the logs keep
    /// only the changes of a view's inputs instead, which can be far smaller.
    pub(super) fn check_view_share(&self, archive: PartitionId) -> io::Result<()> {
        let reserve = self.find_exceeded_share(|| self.get_files(archive).count_bytes(), 0, FilePurpose::Spill);
        reserve.map_or(Ok(()), |reserve_bytes| {
            Err(io::Error::new(io::ErrorKind::StorageFull, self.describe_reserve(reserve_bytes)))
        })
    }

    fn describe_reserve(&self, reserve_bytes: u64) -> String {
        format!("the disk of {} has less than the {reserve_bytes} free bytes that logs need", self.path.display())
    }

    /// Like [`Self::find_exceeded_reserve`], for the files that `count_bytes` measures.
    fn find_exceeded_share(
        &self,
        count_bytes: impl FnOnce() -> u64,
        added_bytes: u64,
        purpose: FilePurpose,
    ) -> Option<u64> {
        let remaining_bytes = fs::measure_free_bytes(&self.path)?.saturating_sub(added_bytes);
        let add_checkpoints = |byte_count: u64| byte_count.saturating_add(self.reserve_bytes.load(Ordering::Relaxed));
        if remaining_bytes >= add_checkpoints(compute_max_segment_reserve_bytes(self.quota_bytes)) {
            return None;
        }
        let segment_bytes = purpose.compute_segment_reserve_bytes(count_bytes(), self.quota_bytes);
        Some(add_checkpoints(segment_bytes)).filter(|reserve| remaining_bytes < *reserve)
    }

    fn check_space(
        &self,
        file_bytes: u64,
        added_bytes: u64,
        is_unconsolidated: bool,
        purpose: FilePurpose,
    ) -> io::Result<()> {
        // A larger snapshot would be written again whenever a few changes had followed it.
        let cause = if file_bytes > self.quota_bytes / if is_unconsolidated { 1 } else { 2 } {
            format!("one file exceeds half of --history-quota-bytes={}", self.quota_bytes)
        } else if let Some(reserve_bytes) = self.find_exceeded_reserve(file_bytes, added_bytes, purpose) {
            self.describe_reserve(reserve_bytes)
        } else {
            return Ok(());
        };
        Err(io::Error::new(io::ErrorKind::StorageFull, cause))
    }

    /// Completes the file of `writer` and makes it readable.
    pub(super) async fn finish_file(
        self: &Arc<Self>,
        writer: FileWriter,
        partition: PartitionId,
        extent: Extent,
    ) -> io::Result<()> {
        let directory = self.clone();
        run_file_job(move || {
            let file = Arc::new(writer.finish(partition, extent)?);
            metrics::counter!("tidemark_history_written_bytes_total").increment(file.byte_count);
            directory.state.lock().update_files(partition, |files| files.insert_file(file));
            Ok(())
        })
        .await
    }

    /// Stores `changes`, which follow `after`, in one file with the small files that precede them.
    pub(crate) async fn write_changes(
        self: &Arc<Self>,
        partition: PartitionId,
        after: Timestamp,
        changes: Changes,
        purpose: FilePurpose,
    ) -> io::Result<()> {
        let byte_count = count_batch_bytes(&changes.batches);
        let mut merged = self.get_files(partition).choose_merged_files(after + 1, byte_count);
        // Merged changes are on the disk twice until their former files are deleted.
        if self.lacks_space(byte_count + merged.iter().map(|file| file.byte_count).sum::<u64>(), purpose) {
            merged.clear();
        }
        let extent = Extent { lower: merged.first().map_or(after + 1, |file| file.extent.lower), upper: changes.upper };
        let parts = merged.iter().map(|file| (file.clone(), file.extent.lower..file.extent.upper));
        let (mut reader, mut batches) = (self.create_reader(parts.collect()), Vec::new());
        while let Some(earlier) = reader.read_block().await? {
            batches.extend(earlier.batches);
        }
        batches.extend(changes.batches);
        let writer = self.write_batches(None, batches, purpose).await?;
        self.finish_file(writer, partition, extent).await
    }

    /// Stores the result of `scan` as the snapshot at `timestamp`.
    pub(crate) async fn write_snapshot(
        self: &Arc<Self>,
        partition: PartitionId,
        timestamp: Timestamp,
        mut scan: Scan,
    ) -> io::Result<()> {
        let errors = UpdateBatch { timestamp, errors: scan.get_errors().to_vec(), ..UpdateBatch::default() };
        let mut writer = self.write_batches(None, vec![errors], FilePurpose::Spill).await?;
        for rows in &mut scan {
            writer =
                self.write_batches(Some(writer), vec![UpdateBatch::new(timestamp, rows)], FilePurpose::Spill).await?;
        }
        self.finish_file(writer, partition, Extent::new_snapshot(timestamp)).await
    }

    pub(super) fn create_reader(self: &Arc<Self>, parts: Vec<FilePart>) -> PartReader {
        PartReader { directory: Some(self.clone()), parts: parts.into(), current: None }
    }

    /// Reads all files now and then daily, so that a damaged one is replaced while the other copies are intact.
    pub(crate) async fn verify_files(self: Arc<Self>) {
        loop {
            let partitions = Vec::from_iter(self.state.lock().partitions.keys().copied());
            for file in partitions.into_iter().flat_map(|partition| self.get_files(partition).list_weak_files()) {
                let Some(file) = file.upgrade() else { continue };
                let mut reader = PartReader { directory: Some(self.clone()), ..PartReader::from_file(file) };
                while let Ok(Some(_)) = reader.read_block().await {
                    tokio::time::sleep(VERIFICATION_PAUSE).await;
                }
            }
            tokio::time::sleep(VERIFICATION_INTERVAL).await;
        }
    }

    /// Records that `compared_files` have all times below `upper` that any copy of `archive` has.
    pub(super) fn record_full_comparison(&self, archive: PartitionId, compared_files: &FileSet, upper: Timestamp) {
        if let Some(files) = self.state.lock().partitions.get_mut(&archive)
            && files.lost_file_count == compared_files.lost_file_count
        {
            Arc::make_mut(files).compared_upper = Some(upper);
        }
    }

    fn record_read_error(&self, file: &Arc<HistoryFile>, error: &io::Error) {
        tracing::error!(path = %file.path.display(), %error, "cannot read a history file");
        if matches!(error.kind(), io::ErrorKind::InvalidData | io::ErrorKind::NotFound) {
            self.discard_file(file);
        } else if !matches!(error.raw_os_error(), Some(ENFILE | EMFILE)) {
            self.state.lock().update_files(file.partition, |files| {
                files.mark_unreadable(file);
                Vec::new()
            });
        }
    }

    /// Stops using the damaged `file`. An archive then copies its times from a peer.
    pub(super) fn discard_file(&self, file: &HistoryFile) {
        metrics::counter!("tidemark_history_corrupt_files_total").increment(1);
        fs::rename(&file.path, self.path.join(CORRUPT_FILE_NAME)).ok();
        self.state.lock().update_files(file.partition, |files| {
            files.record_loss();
            files.remove_files(|other| other.path == file.path)
        });
    }

    /// Removes what no hold needs, and then what exceeds the quota. `find_since` returns the time from which a partition
    /// is held, and whether it is an archive. Returns the size of the remaining files.
    ///
    /// The quota omits the files that restores add in their `load_intervals`, for which their sources needed no space.
    pub(crate) fn expire_files(
        &self,
        find_since: impl Fn(PartitionId) -> (Timestamp, bool),
        load_intervals: &[Range<Timestamp>],
    ) -> u64 {
        let mut state = self.state.lock();
        let mut usages = Vec::new();
        for partition in Vec::from_iter(state.partitions.keys().copied()) {
            let (since, is_archive) = find_since(partition);
            state.update_files(partition, |files| {
                // The times of a view that precede a gap are readable only from a snapshot.
                let is_held = |interval: &Range<Timestamp>| interval.end - 1 > since;
                let has_held_snapshot = !self.is_durable && files.list_intervals().iter().any(is_held);
                files.expire_files(since, is_archive || has_held_snapshot)
            });
            let files = &state.partitions[&partition];
            if !files.is_empty() {
                usages.push((partition, is_archive, files.count_bytes()));
            } else if files.truncated_since <= since {
                state.partitions.remove(&partition);
            }
        }
        loop {
            let total_bytes = usages.iter().map(|(.., byte_count)| byte_count).sum();
            let archives = usages.iter().filter(|(_, is_archive, _)| *is_archive);
            let restore_bytes =
                archives.map(|(partition, ..)| state.partitions[partition].count_restore_bytes(load_intervals));
            if total_bytes <= self.quota_bytes || total_bytes - restore_bytes.sum::<u64>() <= self.quota_bytes {
                return total_bytes;
            }
            // Archives cannot be computed again, so they go last.
            let candidates = usages.iter_mut().filter(|(.., byte_count)| *byte_count > 0);
            let largest = candidates.max_by_key(|(_, is_archive, byte_count)| (!is_archive, *byte_count));
            let (partition, is_archive, byte_count) = largest.expect("some partition has files");
            state.update_files(*partition, |files| truncate_files(files, *partition, *is_archive));
            *byte_count = state.partitions[partition].count_bytes();
        }
    }

    /// Deletes the removed files that no reader has.
    pub async fn delete_obsolete_files(&self) {
        let files = self.state.lock().take_unused_files();
        if files.is_empty() {
            return;
        }
        run_file_job(move || {
            for file in files {
                if let Err(error) = fs::remove_file(&file.path)
                    && error.kind() != io::ErrorKind::NotFound
                {
                    tracing::warn!(path = %file.path.display(), %error, "cannot delete a history file");
                }
            }
        })
        .await;
    }
}

/// Removes and returns the oldest of `files`.
fn truncate_files(files: &mut FileSet, partition: PartitionId, is_archive: bool) -> Vec<Arc<HistoryFile>> {
    let since = files.find_next_expiry(is_archive);
    files.truncated_since = since;
    if is_archive {
        metrics::counter!("tidemark_archive_truncations_total").increment(1);
        let collection = partition.collection;
        tracing::warn!(%collection, since, "dropped the oldest retained history; raise --history-quota-bytes");
    } else {
        metrics::counter!("tidemark_hold_revocations_total").increment(1);
    }
    files.remove_files_before(since, is_archive)
}

pub(crate) fn count_batch_bytes(batches: &[UpdateBatch]) -> u64 {
    batches.iter().map(|batch| batch.get_byte_size() as u64).sum()
}

/// Reads parts of files in order.
pub(super) struct PartReader {
    /// `None` for the files of a backup, which stay unchanged.
    directory: Option<Arc<HistoryDirectory>>,
    parts: std::collections::VecDeque<FilePart>,
    /// The reader of the first part.
    current: Option<FileReader>,
}

impl PartReader {
    /// Creates a reader of all of `file`, which belongs to no open directory.
    pub fn from_file(file: Arc<HistoryFile>) -> Self {
        let times = file.extent.lower..file.extent.upper;
        Self { directory: None, parts: [(file, times)].into(), current: None }
    }

    /// Returns the next updates, or `None` at the end. It is not cancel safe.
    pub async fn read_block(&mut self) -> io::Result<Option<Changes>> {
        let Some((file, times)) = self.parts.front().cloned() else { return Ok(None) };
        let reader = self.current.take();
        let result = run_file_job(move || {
            let mut reader = reader.map_or_else(|| FileReader::open(&file, times), Ok)?;
            reader.read_block().map(|changes| (reader, changes))
        });
        let record_error = |error: &io::Error| {
            self.directory.iter().for_each(|directory| directory.record_read_error(&self.parts[0].0, error))
        };
        let (reader, changes) = result.await.inspect_err(record_error)?;
        if reader.is_exhausted() {
            self.parts.pop_front();
        } else {
            self.current = Some(reader);
        }
        Ok(Some(changes))
    }
}
