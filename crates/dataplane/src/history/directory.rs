//! The history files of one worker or one backup.

use std::collections::BTreeMap;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_protocol::history::Extent;
use tidemark_repr::{PartitionId, Timestamp, UpdateBatch, planted};
use tidemark_runtime::fs::{self, NamedTempFile};
use tidemark_store::{Changes, Scan};
use tokio::sync::Notify;

use super::file::{FileReader, FileWriter};
use super::file_set::{FilePart, FileSet};
use super::space::{FilePurpose, MAX_SEGMENT_RESERVE_BYTES};
use super::{HISTORY_FILE_BYTES, HistoryFile, run_file_job};

/// The last damaged file is kept under this name.
const CORRUPT_FILE_NAME: &str = "history.corrupt";
/// The interval between two verifications of all files.
const VERIFICATION_INTERVAL: Duration = Duration::from_hours(24);
/// The pause after each block of a verification, which limits it to 25 MB/s for blocks of changes.
const VERIFICATION_PAUSE: Duration = Duration::from_millis(10);
/// The errors of a lack of file descriptors, which say nothing about a file.
const ENFILE: i32 = 23;
const EMFILE: i32 = 24;
/// The spills that no retained history depends on may take this fraction of the file system.
const REVOCABLE_SHARE_DIVISOR: u64 = 4;

/// What the holds need of the files of one partition.
pub(crate) struct FileRetention {
    /// The first held time.
    pub since: Timestamp,
    /// Whether the files must be readable without a replica.
    pub is_archive: bool,
    /// Whether no retained history depends on them.
    pub is_revocable: bool,
}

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
    max_revocable_bytes: u64,
    has_lost_file: Notify,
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
        let total_bytes = fs::measure_total_bytes(&path).unwrap_or(u64::MAX);
        Ok(Arc::new(Self {
            path,
            is_durable,
            quota_bytes,
            max_revocable_bytes: (total_bytes / REVOCABLE_SHARE_DIVISOR).min(quota_bytes / 2),
            has_lost_file: Notify::new(),
            reserve_bytes: AtomicU64::new(0),
            state: Mutex::new(state),
        }))
    }

    /// Returns whether the files outlive the process, as those of an ingest worker do.
    pub(crate) fn is_durable(&self) -> bool {
        self.is_durable
    }

    pub(crate) fn count_bytes(&self) -> u64 {
        self.state.lock().partitions.values().map(|files| files.count_bytes()).sum()
    }

    /// Returns about the size to which retained changes can bring the files.
    pub(crate) fn measure_capacity_bytes(&self) -> u64 {
        let byte_count = self.count_bytes();
        let reserve_bytes = self.reserve_bytes.load(Ordering::Relaxed)
            + FilePurpose::RetainedChanges.compute_segment_reserve_bytes(byte_count);
        let free_bytes = fs::measure_free_bytes(&self.path).unwrap_or(u64::MAX);
        byte_count.saturating_add(free_bytes.saturating_sub(reserve_bytes)).min(self.quota_bytes)
    }

    pub(crate) fn set_reserve_bytes(&self, reserve_bytes: u64) {
        self.reserve_bytes.store(reserve_bytes, Ordering::Relaxed);
    }

    /// Returns the files of `partition`, which stay on disk until the result is dropped.
    pub(crate) fn get_files(&self, partition: PartitionId) -> Arc<FileSet> {
        self.state.lock().partitions.get(&partition).cloned().unwrap_or_default()
    }

    /// Appends `batches` to the file of `writer`, or to a new one.
    pub(super) async fn write_batches(
        self: &Arc<Self>,
        writer: Option<FileWriter>,
        batches: Vec<UpdateBatch>,
        purpose: FilePurpose,
    ) -> io::Result<FileWriter> {
        let directory = self.clone();
        run_file_job(move || {
            let added_bytes = count_batch_bytes(&batches);
            let file_bytes = writer.as_ref().map_or(0, FileWriter::get_length) + added_bytes;
            directory.check_space(file_bytes, added_bytes, purpose)?;
            let mut writer = writer.map_or_else(|| directory.create_writer(), Ok)?;
            writer.write_batches(batches).map(|()| writer)
        })
        .await
    }

    /// Returns whether a file of `byte_count` would exceed the quota, or leave less than the free bytes that logs need.
    pub(super) fn lacks_space(&self, byte_count: u64, purpose: FilePurpose) -> bool {
        self.check_space(byte_count, byte_count, purpose).is_err()
    }

    /// Returns whether the files and `pending_bytes` of changes are too small to be the reason for a full disk.
    pub(super) fn is_negligible(&self, pending_bytes: u64) -> bool {
        self.count_bytes() + pending_bytes <= HISTORY_FILE_BYTES as u64
    }

    /// Returns whether `pending_bytes` of retained changes that are in no file yet need the free bytes of the logs. They take
    /// space twice: in a checkpoint, and in the next one or in a file.
    pub(crate) fn is_reserve_reached(&self, pending_bytes: u64) -> bool {
        self.find_exceeded_reserve(pending_bytes, 2 * pending_bytes, FilePurpose::RetainedChanges).is_some()
            && !self.is_negligible(pending_bytes)
    }

    /// Returns the free bytes that logs need, if a file that grows by `added_bytes` to `file_bytes` would leave fewer.
    fn find_exceeded_reserve(&self, file_bytes: u64, added_bytes: u64, purpose: FilePurpose) -> Option<u64> {
        let remaining_bytes = fs::measure_free_bytes(&self.path)?.saturating_sub(added_bytes);
        let add_checkpoints = |byte_count: u64| byte_count.saturating_add(self.reserve_bytes.load(Ordering::Relaxed));
        if remaining_bytes >= add_checkpoints(MAX_SEGMENT_RESERVE_BYTES) {
            return None;
        }
        let segment_bytes = purpose.compute_segment_reserve_bytes(self.count_bytes() + file_bytes);
        Some(add_checkpoints(segment_bytes)).filter(|reserve| remaining_bytes < *reserve)
    }

    pub(super) fn check_space(&self, file_bytes: u64, added_bytes: u64, purpose: FilePurpose) -> io::Result<()> {
        let is_exempt = self.quota_bytes == u64::MAX || purpose == FilePurpose::RetainedSnapshot;
        let cause = if file_bytes + if is_exempt { 0 } else { self.count_bytes() } > self.quota_bytes {
            format!("the history files would exceed --history-quota-bytes={}", self.quota_bytes)
        } else if let Some(reserve_bytes) = self.find_exceeded_reserve(file_bytes, added_bytes, purpose) {
            format!("the disk of {} has less than the {reserve_bytes} free bytes that logs need", self.path.display())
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
        run_file_job(move || directory.add_file(writer, partition, extent)).await
    }

    /// Starts a file. Blocks.
    pub(super) fn create_writer(&self) -> io::Result<FileWriter> {
        FileWriter::create(&self.path, self.is_durable)
    }

    /// Like [`Self::finish_file`], but blocks.
    pub(super) fn add_file(&self, writer: FileWriter, partition: PartitionId, extent: Extent) -> io::Result<()> {
        let file = Arc::new(writer.finish(partition, extent)?);
        metrics::counter!("tidemark_history_written_bytes_total").increment(file.byte_count);
        self.state.lock().update_files(partition, |files| files.insert_file(file));
        Ok(())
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
        let extent = Extent::new_changes(merged.first().map_or(after + 1, |file| file.extent.lower)..changes.upper);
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
        purpose: FilePurpose,
    ) -> io::Result<()> {
        let errors = UpdateBatch { timestamp, errors: scan.get_errors().to_vec(), ..UpdateBatch::default() };
        let mut writer = self.write_batches(None, vec![errors], purpose).await?;
        for rows in &mut scan {
            writer = self.write_batches(Some(writer), vec![UpdateBatch::new(timestamp, rows)], purpose).await?;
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
                while let Ok(Some(true)) = reader.run_step(FileReader::verify_block).await {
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
        if matches!(error.raw_os_error(), Some(ENFILE | EMFILE)) || error.kind() == io::ErrorKind::OutOfMemory {
            return;
        }
        if !self.is_durable || matches!(error.kind(), io::ErrorKind::InvalidData | io::ErrorKind::NotFound) {
            self.discard_file(file);
        } else {
            self.state.lock().update_files(file.partition, |files| {
                files.mark_unreadable(file);
                Vec::new()
            });
        }
    }

    /// Stops using the damaged `file`. An archive then copies its times from a peer, and a view replays them.
    pub(super) fn discard_file(&self, file: &HistoryFile) {
        metrics::counter!("tidemark_history_corrupt_files_total").increment(1);
        fs::rename(&file.path, self.path.join(CORRUPT_FILE_NAME)).ok();
        self.state.lock().update_files(file.partition, |files| {
            files.record_loss();
            if !self.is_durable && !planted::is_active("skipped-damaged-spill") {
                files.damaged_upper = files.damaged_upper.max(files.get_upper());
            }
            files.remove_files(|other| other.path == file.path)
        });
        self.has_lost_file.notify_waiters();
    }

    /// Waits until a file of `partition` is damaged, and calls `replay` with the last time that may be missing. From the
    /// damage until `replay` returns, missing times count as unavailable and not as compacted.
    pub(crate) async fn repair_next_damage<Replay: Future>(
        &self,
        partition: PartitionId,
        replay: impl FnOnce(Timestamp) -> Replay,
    ) {
        let get_damage = |files: &FileSet| (files.damaged_upper, files.lost_file_count);
        let damage = loop {
            let has_lost_file = self.has_lost_file.notified();
            let damage = get_damage(&self.get_files(partition));
            if damage.0 > 0 {
                break damage;
            }
            has_lost_file.await;
        };
        replay(damage.0 - 1).await;
        if let Some(files) =
            self.state.lock().partitions.get_mut(&partition).filter(|files| get_damage(files) == damage)
        {
            Arc::make_mut(files).damaged_upper = 0;
        }
    }

    /// Removes what no hold needs, and then the oldest revocable files of the largest partitions above their limit.
    pub(crate) fn expire_files(&self, find_retention: impl Fn(PartitionId) -> FileRetention) {
        let mut state = self.state.lock();
        let mut revocable_sizes = Vec::new();
        for partition in Vec::from_iter(state.partitions.keys().copied()) {
            let FileRetention { since, is_archive, is_revocable } = find_retention(partition);
            state.update_files(partition, |files| {
                // The times of a view that precede a gap are readable only from a snapshot, which a replay writes first.
                let is_held = |interval: &std::ops::Range<Timestamp>| interval.end - 1 > since;
                let has_held_snapshot = !self.is_durable && files.list_intervals().iter().any(is_held);
                files.expire_files(since, is_archive || has_held_snapshot || files.damaged_upper > since)
            });
            let files = &state.partitions[&partition];
            if files.is_empty() && files.revoked_since.max(files.damaged_upper) <= since {
                state.partitions.remove(&partition);
            } else if is_revocable || planted::is_active("quota-deletes-archives") {
                revocable_sizes.push((files.count_bytes(), partition));
            }
        }
        while revocable_sizes.iter().map(|(byte_count, _)| byte_count).sum::<u64>() > self.max_revocable_bytes
            && let Some((byte_count, partition)) = revocable_sizes.iter_mut().max()
        {
            metrics::counter!("tidemark_hold_revocations_total").increment(1);
            state.update_files(*partition, |files| {
                files.revoked_since = files.find_next_expiry();
                files.remove_files_before(files.revoked_since, false)
            });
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

    /// Returns another reader of the same parts. Nothing may have been read.
    pub fn duplicate_unread(&self) -> Self {
        Self { directory: self.directory.clone(), parts: self.parts.clone(), current: None }
    }

    /// Returns the size of the files that have not been read to their end.
    pub fn count_file_bytes(&self) -> u64 {
        self.parts.iter().map(|(file, _)| file.byte_count).sum()
    }

    /// Returns the next updates, or `None` at the end. It is not cancel safe.
    pub async fn read_block(&mut self) -> io::Result<Option<Changes>> {
        self.run_step(FileReader::read_block).await
    }

    async fn run_step<T: Send + 'static>(
        &mut self,
        step: fn(&mut FileReader) -> io::Result<T>,
    ) -> io::Result<Option<T>> {
        let Some((file, times)) = self.parts.front().cloned() else { return Ok(None) };
        let reader = self.current.take();
        let result = run_file_job(move || {
            let mut reader = reader.map_or_else(|| FileReader::open(&file, times), Ok)?;
            step(&mut reader).map(|changes| (reader, changes))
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
