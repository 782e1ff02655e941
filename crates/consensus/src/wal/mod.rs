//! The write-ahead log: votes, entries and truncations in a sequence of append-only segments.
//!
//! Invariant: the segments on disk hold a consecutive range of the records ever written, and every
//! change is visible in memory before it is durable. Purges are not recorded: segments below the
//! snapshot are deleted oldest first, and a restart derives the purged position from what remains.

mod frame;
mod index;
mod record;
mod recovery;
mod segment;
mod stored;
mod sync_mark;
#[cfg(test)]
mod tests;
mod writer;

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use tidemark_repr::LogPosition;
use tidemark_runtime::fs;
use tidemark_runtime::thread::{BlockingMutex, Condvar, JoinHandle};
use tidemark_runtime::timing::RETRY_INTERVAL;
use tokio::sync::{Notify, oneshot};
use tokio::time::Instant;

pub use self::frame::{decode_header_frame, encode_header_frame};
use self::index::{LogIndex, Source};
use self::record::Record;
pub use self::record::{Body, ENTRY_OVERHEAD_BYTES, FileIdentity, LogEntry, Membership, MembershipEntry, Vote};
pub use self::recovery::RESTORE_HINT;
pub use self::segment::build_copy_path;
use self::segment::{Location, Segment, SegmentReader, get_segment_path};
pub use self::stored::{StoredIdentity, StoredMembership};
use self::writer::Writer;
use crate::GroupOptions;
use crate::disk_space::DiskSpace;

/// The approximate limit on the entries of one read or one replication request.
pub const READ_BATCH_BYTES: u64 = 4 << 20;
/// A batch that takes this long counts as blocked. A candidate whose vote takes that long exceeds the election timeout.
const BLOCKED_BATCH_DURATION: Duration = Duration::from_secs(2);

/// The parameters of a replica's files.
#[derive(Clone)]
pub struct WalConfig {
    pub directory: PathBuf,
    pub identity: FileIdentity,
    pub options: GroupOptions,
    pub disk_space: Arc<DiskSpace>,
    /// Whether corrupt data may be discarded because other replicas hold it.
    pub has_peers: bool,
}

/// The result of [`Wal::read_suffix`].
pub struct LogSuffix {
    /// The position before `entries`.
    pub previous: Option<LogPosition>,
    /// At most about [`READ_BATCH_BYTES`], so they may end before `last`.
    pub entries: Vec<LogEntry>,
    /// The end of the log.
    pub last: Option<LogPosition>,
}

type Callback = Box<dyn FnOnce() + Send>;

#[derive(Default)]
struct Batch {
    records: Vec<Record>,
    callbacks: Vec<Callback>,
    byte_count: u64,
    starts_segment: bool,
}

#[derive(Default)]
struct Queue {
    batch: Batch,
    /// The entry bytes that are queued or being written.
    unsynced_bytes: u64,
    /// When the writer took the batch that it is writing.
    batch_start_time: Option<Instant>,
    is_closed: bool,
}

/// The log of one replica. Its mutating methods must not be called concurrently.
pub struct Wal {
    config: WalConfig,
    index: Mutex<LogIndex>,
    segments: Mutex<VecDeque<Segment>>,
    queue: Mutex<Queue>,
    has_work: Condvar,
    error: Mutex<Option<String>>,
    last_truncated_read: Mutex<Option<LogPosition>>,
    /// Also held while a segment is deleted, so that [`Wal::wait_until_stopped`] waits for that.
    writer: BlockingMutex<Option<JoinHandle<()>>>,
    /// Notified after entries are appended or purged, and on close.
    pub has_changed: Notify,
}

impl Wal {
    /// Replays the segments and starts the writer. The log then continues `snapshot`. Blocks.
    pub fn open(config: WalConfig, snapshot: Option<LogPosition>) -> io::Result<Arc<Self>> {
        let recovered = recovery::recover_segments(&config)?;
        let wal = Arc::new(Self {
            config,
            index: Mutex::new(recovered.index),
            segments: Mutex::new(recovered.segments),
            queue: Mutex::default(),
            has_work: Condvar::new(),
            error: Mutex::default(),
            last_truncated_read: Mutex::default(),
            writer: BlockingMutex::default(),
            has_changed: Notify::new(),
        });
        wal.align_with_snapshot(snapshot)?;
        let writer = Writer::new(wal.clone(), recovered.end);
        let thread = tidemark_runtime::thread::Builder::new().name("wal".into());
        *wal.writer.lock() = Some(thread.spawn(|| writer.write_batches())?);
        Ok(wal)
    }

    /// Sets the purged position, and discards entries that do not continue `snapshot`.
    fn align_with_snapshot(&self, snapshot: Option<LogPosition>) -> io::Result<()> {
        let mut index = self.lock_index();
        let Some(first) = index.get_first() else {
            index.purged = snapshot;
            return Ok(());
        };
        let next_index = snapshot.map_or(0, |snapshot| snapshot.index + 1);
        if first.index == next_index {
            index.purged = snapshot;
        } else if snapshot.is_some_and(|snapshot| index.get_position(snapshot.index) == Some(snapshot)) {
            // The position before `first` is unknown, so `first` itself becomes the purged one.
            if first.index > 0 {
                index.purge_entries(first);
            }
        } else if self.config.has_peers {
            tracing::warn!(?first, ?snapshot, "discarding a log that does not continue the snapshot");
            index.purged = snapshot;
            drop(index);
            self.link_segment_copies()?;
            self.truncate_entries(0);
        } else {
            return Err(io::Error::other(format!(
                "the log starts at {first:?} and does not continue the snapshot at {snapshot:?}, and {RESTORE_HINT}"
            )));
        }
        Ok(())
    }

    /// Keeps the recovered segments beyond their deletion. They are never written again, so a hard link is a copy that
    /// needs no free space.
    fn link_segment_copies(&self) -> io::Result<()> {
        for segment in self.segments.lock().iter() {
            let path = get_segment_path(&self.config.directory, segment.sequence);
            let copy_path = build_copy_path(&path, "discarded");
            fs::hard_link(&path, &copy_path).or_else(|_| fs::copy(&path, &copy_path).map(drop))?;
        }
        fs::sync_directory(&self.config.directory)
    }

    /// Makes the writer begin a new segment, so that the current one can be deleted.
    pub async fn close_segment(&self) -> io::Result<()> {
        self.enqueue(|batch| batch.starts_segment = true);
        self.flush_records().await
    }

    pub fn lock_index(&self) -> MutexGuard<'_, LogIndex> {
        self.index.lock()
    }

    /// Returns the error on which the writer is currently retrying.
    pub fn get_error(&self) -> Option<String> {
        self.error.lock().clone()
    }

    /// Returns whether the writer is retrying after an error, or its batch has taken `BLOCKED_BATCH_DURATION`.
    pub fn is_unwritable(&self) -> bool {
        let start_time = self.queue.lock().batch_start_time;
        self.error.lock().is_some() || start_time.is_some_and(|time| time.elapsed() >= BLOCKED_BATCH_DURATION)
    }

    pub fn get_disk_space(&self) -> &Arc<DiskSpace> {
        &self.config.disk_space
    }

    /// Calls [`DiskSpace::measure_spare_bytes`] outside the runtime's worker threads.
    pub async fn measure_spare_bytes(self: &Arc<Self>) -> u64 {
        let wal = self.clone();
        let measure = move || wal.config.disk_space.measure_spare_bytes(&wal.config.directory);
        tidemark_runtime::task::spawn_blocking(measure).await.unwrap_or(u64::MAX)
    }

    /// Returns the free bytes of the disk, including the reserve.
    pub async fn measure_free_bytes(&self) -> io::Result<u64> {
        let directory = self.config.directory.clone();
        Ok(tidemark_runtime::task::spawn_blocking(move || fs::measure_free_bytes(&directory).unwrap_or(u64::MAX))
            .await?)
    }

    pub async fn save_vote(&self, vote: Vote) -> io::Result<()> {
        self.lock_index().vote = Some(vote);
        self.enqueue(|batch| batch.records.push(Record::Vote(vote)));
        self.flush_records().await
    }

    /// Appends `entries` and calls `on_durable` on the writer thread. It waits only while the
    /// unsynced entries exceed [`GroupOptions::pending_bytes`].
    pub async fn append_entries(
        &self,
        entries: Vec<LogEntry>,
        on_durable: impl FnOnce() + Send + 'static,
    ) -> io::Result<()> {
        if self.queue.lock().unsynced_bytes > self.config.options.pending_bytes {
            self.flush_records().await?;
        }
        let mut index = self.lock_index();
        entries.iter().for_each(|entry| index.push_entry(entry.clone(), None));
        drop(index);
        self.enqueue(|batch| {
            batch.byte_count += entries.iter().map(LogEntry::get_byte_count).sum::<u64>();
            batch.records.extend(entries.into_iter().map(Record::Entry));
            batch.callbacks.push(Box::new(on_durable));
        });
        self.has_changed.notify_waiters();
        Ok(())
    }

    /// Removes the entries at and after `first_index`.
    pub fn truncate_entries(&self, first_index: u64) {
        self.lock_index().truncate_entries(first_index);
        self.enqueue(|batch| batch.records.push(Record::Truncate { first_index }));
    }

    /// Removes the entries through `through`, which a durable snapshot must cover. If the log does
    /// not hold that position, all entries are removed and the log continues after it.
    pub fn purge_entries(&self, through: LogPosition) {
        let mut index = self.lock_index();
        if index.purged >= Some(through) {
            return;
        }
        if index.get_position(through.index) != Some(through) {
            index.truncate_entries(0);
            self.enqueue(|batch| batch.records.push(Record::Truncate { first_index: 0 }));
        }
        index.purge_entries(through);
        self.has_changed.notify_waiters();
    }

    /// Waits until all earlier records are durable.
    pub async fn flush_records(&self) -> io::Result<()> {
        let (sender, receiver) = oneshot::channel();
        self.enqueue(|batch| batch.callbacks.push(Box::new(|| _ = sender.send(()))));
        receiver.await.map_err(|_| io::Error::other("the write-ahead log is closed"))
    }

    /// Returns the entries in `range` that are in the log, stopping once they reach `limit_bytes`.
    pub async fn read_entries(&self, range: Range<u64>, limit_bytes: u64) -> io::Result<Vec<LogEntry>> {
        let sources = self.lock_index().get_sources(range, limit_bytes);
        Self::read_sources(sources).await
    }

    /// Reads one state of the log from `first_index`, or from the nearest index that follows a known position.
    pub async fn read_suffix(&self, first_index: u64) -> io::Result<LogSuffix> {
        let get_next_index = |position: Option<LogPosition>| position.map_or(0, |position| position.index + 1);
        let (previous, sources, last) = {
            let index = self.lock_index();
            let last = index.get_last();
            let first_index = first_index.min(get_next_index(last)).max(get_next_index(index.purged));
            let previous = first_index.checked_sub(1).and_then(|previous| index.get_position(previous));
            (previous.or(index.purged), index.get_sources(first_index..u64::MAX, READ_BATCH_BYTES), last)
        };
        Ok(LogSuffix { previous, entries: Self::read_sources(sources).await?, last })
    }

    /// Returns entries from `first_index` toward `through` that a truncation has removed, if the segments still have
    /// them. A truncation is only a record, and earlier releases let a second group overwrite committed entries.
    pub async fn read_truncated_entries(
        &self,
        first_index: u64,
        through: LogPosition,
    ) -> io::Result<Option<Vec<LogEntry>>> {
        let config = self.config.clone();
        let replay =
            tidemark_runtime::task::spawn_blocking(move || recovery::replay_until_truncation(&config, through));
        let Some(index) = replay.await??.filter(|index| index.get_position(first_index).is_some()) else {
            return Ok(None);
        };
        let entries = Self::read_sources(index.get_sources(first_index..through.index + 1, READ_BATCH_BYTES)).await?;
        *self.last_truncated_read.lock() = Some(through);
        Ok(Some(entries))
    }

    /// Returns the last `through` for which [`Wal::read_truncated_entries`] has found entries.
    pub fn get_last_truncated_read(&self) -> Option<LogPosition> {
        *self.last_truncated_read.lock()
    }

    async fn read_sources(sources: Vec<Source>) -> io::Result<Vec<LogEntry>> {
        let needs_disk = sources.iter().any(|source| matches!(source, Source::Disk(_)));
        let mut reader = SegmentReader::default();
        let entries = sources.into_iter().map(move |source| match source {
            Source::Memory(entry) => Ok(entry),
            Source::Disk(location) => reader.read_entry(&location),
        });
        if needs_disk { tidemark_runtime::task::spawn_blocking(|| entries.collect()).await? } else { entries.collect() }
    }

    /// Returns the oldest segment if all its entries are purged, it has no reader, and it is not the last one.
    pub fn find_obsolete_segment(&self) -> Option<u64> {
        let end_index = self.lock_index().purged?.index + 1;
        let segments = self.segments.lock();
        let oldest = segments.front().filter(|_| segments.len() > 1)?;
        (oldest.end_index <= end_index && Arc::strong_count(&oldest.file) == 1).then_some(oldest.sequence)
    }

    /// Deletes the segments whose entries are all purged. Blocks.
    pub fn delete_obsolete_segments(&self) -> io::Result<()> {
        let _guard = self.writer.lock();
        while let Some(sequence) = self.find_obsolete_segment().filter(|_| !self.is_closed()) {
            match fs::remove_file(get_segment_path(&self.config.directory, sequence)) {
                Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
                // Deletions must become durable in order: replay treats a gap as corruption.
                _ => fs::sync_directory(&self.config.directory)?,
            }
            self.segments.lock().pop_front_if(|segment| segment.sequence == sequence);
        }
        Ok(())
    }

    /// Stops the writer without writing the queued records.
    pub fn close(&self) {
        *self.queue.lock() = Queue { is_closed: true, ..Queue::default() };
        self.has_work.notify_one();
        self.has_changed.notify_waiters();
    }

    /// After [`Wal::close`], waits until no thread changes the files any more. Blocks.
    pub fn wait_until_stopped(&self) {
        if let Some(thread) = self.writer.lock().take() {
            thread.join().ok();
        }
    }

    pub fn is_closed(&self) -> bool {
        self.queue.lock().is_closed
    }

    fn enqueue(&self, extend_batch: impl FnOnce(&mut Batch)) {
        let mut queue = self.queue.lock();
        if !queue.is_closed {
            let previous_bytes = queue.batch.byte_count;
            extend_batch(&mut queue.batch);
            queue.unsynced_bytes += queue.batch.byte_count - previous_bytes;
            drop(queue);
            self.has_work.notify_one();
        }
    }

    fn take_batch(&self) -> Option<Batch> {
        let mut queue = self.queue.lock();
        self.has_work.wait_while(&mut queue, |queue| {
            !queue.is_closed && queue.batch.records.is_empty() && queue.batch.callbacks.is_empty()
        });
        queue.batch_start_time = Some(Instant::now());
        (!queue.is_closed).then(|| std::mem::take(&mut queue.batch))
    }

    fn set_locations(&self, locations: Vec<(LogPosition, Location)>) {
        let end_index = locations.iter().map(|(position, _)| position.index + 1).max();
        if let Some(segment) = self.segments.lock().back_mut() {
            segment.end_index = segment.end_index.max(end_index.unwrap_or(0));
        }
        let mut index = self.lock_index();
        for (position, location) in locations {
            index.set_location(position, location);
        }
        index.evict_bodies(self.config.options.cache_bytes, u64::MAX);
    }

    fn finish_batch(&self, batch: Batch) {
        let mut queue = self.queue.lock();
        queue.unsynced_bytes = queue.unsynced_bytes.saturating_sub(batch.byte_count);
        queue.batch_start_time = None;
        drop(queue);
        batch.callbacks.into_iter().for_each(|callback| callback());
    }

    fn set_error(&self, error: Option<&io::Error>) {
        let directory = self.config.directory.display();
        let message = error.map(|error| format!("cannot write the log in {directory}: {error}"));
        let mut current = self.error.lock();
        if let (None, Some(message)) = (&*current, &message) {
            tracing::error!("{message}; retrying");
        }
        *current = message;
    }
}
