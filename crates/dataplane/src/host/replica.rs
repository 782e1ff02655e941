//! One registered partition: its store, and those who wait for it to advance.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use tidemark_catalog::Catalog;
use tidemark_protocol::replica::{PartitionStatus, Refusal};
use tidemark_repr::{NodeId, PartitionId, Stage, Timestamp, WorkingSet};
use tidemark_store::{Partition, ReadError, Scan, Selection};
use tidemark_timeline::{Compaction, Hold, HoldKind, Retention};
use tokio::sync::watch;
use tokio::time::Instant;

use super::shared_upper::SharedUpper;
use super::skip_requests::SkipRequests;
use super::snapshot_requests::SnapshotRequests;
use crate::history::ArchiveContinuity;
use crate::history::HistoryDirectory;
use crate::stream::{CatchUpQueue, Fanout, StreamCursor};

/// The hold of a stream that is behind expires after this long without progress.
const STREAM_HOLD_TIMEOUT: Duration = Duration::from_secs(30);

/// The times that readers wait for only order a restoration, so the earliest are forgotten beyond this number.
const MAX_REQUESTED_TIME_COUNT: usize = 256;

/// The since of a hold, and when it was last renewed.
type HoldState = Mutex<(Timestamp, Instant)>;

/// Keeps the changelog after a time, for a stream that is sending its snapshot or catching up.
#[derive(Clone)]
pub(crate) struct StreamHold(Arc<HoldState>);

impl StreamHold {
    pub fn renew(&self, since: Timestamp) {
        *self.0.lock() = (since, Instant::now());
    }
}

/// Everything that is ordered with the advances of the upper.
#[derive(Default)]
struct Waiters {
    /// Each sender is dropped when its timestamp is complete.
    timestamps: BTreeMap<Timestamp, watch::Sender<()>>,
    /// Streams that have received everything below the current upper.
    joining_streams: Vec<StreamCursor>,
    is_retired: bool,
    /// The upper that the replica follows while it is idle.
    shared_upper: Option<Arc<SharedUpper>>,
}

impl Waiters {
    fn complete_timestamps(&mut self, upper: Timestamp) {
        while let Some(completed) = self.timestamps.first_entry().filter(|entry| *entry.key() < upper) {
            completed.remove();
        }
    }

    /// Makes the shared upper of `replica` wake the waiters, and wakes those that it has passed meanwhile.
    fn await_shared_upper(&mut self, replica: &Arc<Replica>) {
        if let Some(shared) = self.shared_upper.as_ref().filter(|_| !self.timestamps.is_empty()) {
            shared.add_awaited_replica(replica);
            self.complete_timestamps(replica.store.get_upper());
        }
    }
}

pub(crate) struct Replica {
    pub id: PartitionId,
    pub store: Arc<Partition>,
    pub registered_at: Instant,
    /// The upper of `store` at the registration.
    pub initial_upper: Timestamp,
    pub is_restoring_history: AtomicBool,
    pub archive_continuity: ArchiveContinuity,
    /// The times that were refused because the history is being restored.
    pub(super) requested_times: Mutex<BTreeSet<Timestamp>>,
    pub skip_requests: Arc<SkipRequests>,
    pub snapshot_requests: Arc<SnapshotRequests>,
    /// The changes through this time leave memory whatever holds them.
    evicted_since: AtomicU64,
    /// The size of the changelog at the registration, until it is taken.
    initial_change_bytes: AtomicUsize,
    pub catch_up_queue: CatchUpQueue,
    /// Set once a read would have used an ordered index on the primary key, which most never need.
    needs_key_index: AtomicBool,
    has_key_index: AtomicBool,
    /// False from each update of the indexes until they are built.
    has_complete_indexes: AtomicBool,
    waiters: Mutex<Waiters>,
    fanout: Mutex<Fanout>,
    /// The upper below which the fan-out has read the changelog.
    streamed_upper: AtomicU64,
    /// Set when a stream ends. No advance would notice that of an idle one.
    has_closed_streams: AtomicBool,
    stream_holds: Mutex<Vec<Weak<HoldState>>>,
}

impl Replica {
    pub fn new(id: PartitionId, store: Arc<Partition>) -> Self {
        store.set_collection(id.collection);
        Self {
            id,
            initial_upper: store.get_upper(),
            streamed_upper: AtomicU64::new(store.get_upper()),
            initial_change_bytes: AtomicUsize::new(store.get_stats().changelog_bytes),
            store,
            registered_at: Instant::now(),
            is_restoring_history: AtomicBool::new(false),
            archive_continuity: ArchiveContinuity::default(),
            requested_times: Mutex::default(),
            skip_requests: Arc::default(),
            snapshot_requests: Arc::default(),
            catch_up_queue: CatchUpQueue::default(),
            evicted_since: AtomicU64::new(0),
            needs_key_index: AtomicBool::new(false),
            has_key_index: AtomicBool::new(false),
            has_complete_indexes: AtomicBool::new(false),
            waiters: Mutex::default(),
            fanout: Mutex::default(),
            has_closed_streams: AtomicBool::new(false),
            stream_holds: Mutex::default(),
        }
    }

    pub fn advance_upper(&self, upper: Timestamp, chunk_bytes: usize) {
        let mut fanout = self.fanout.lock();
        let mut waiters = self.waiters.lock();
        let lower = self.store.get_upper();
        if upper <= lower {
            return;
        }
        self.store.advance_upper(upper);
        assert!(waiters.shared_upper.is_none(), "a replica that follows a shared upper advances to {upper}");
        waiters.complete_timestamps(upper);
        let joining_streams = std::mem::take(&mut waiters.joining_streams);
        drop(waiters);
        fanout.add_streams(joining_streams);
        fanout.send_changes(&self.store, lower, upper, chunk_bytes);
        self.streamed_upper.store(upper, Ordering::Release);
    }

    /// Makes the store and the streams that are up to date follow `shared`, or with `None` stop following.
    pub(super) fn set_shared_upper(&self, shared: Option<Arc<SharedUpper>>) {
        let mut fanout = self.fanout.lock();
        let mut waiters = self.waiters.lock();
        self.store.set_shared_upper(shared.as_ref().map(|shared| shared.upper.clone()));
        for cursor in fanout.take_over_streams().chain(&mut waiters.joining_streams) {
            match &shared {
                Some(shared) => shared.add_stream(cursor),
                None => cursor.leave_idle_set(),
            }
        }
        self.streamed_upper.store(self.store.get_upper(), Ordering::Release);
        waiters.shared_upper = shared;
    }

    /// Wakes the waiters of the times that the shared upper has passed.
    pub(super) fn wake_waiters(self: &Arc<Self>) {
        let mut waiters = self.waiters.lock();
        waiters.complete_timestamps(self.store.get_upper());
        waiters.await_shared_upper(self);
    }

    pub fn list_working_set(&self, working_set: &mut WorkingSet) {
        working_set.add_value(&self.fanout);
        working_set.add_value(&self.waiters);
        working_set.add_value(&self.store);
        working_set.add_value(&self.streamed_upper);
        self.store.list_frontier_working_set(working_set);
        self.fanout.lock().list_working_set(working_set);
    }

    /// Refuses all current and future waiters.
    pub fn retire(&self) {
        let mut fanout = self.fanout.lock();
        *self.waiters.lock() = Waiters { is_retired: true, ..Waiters::default() };
        *fanout = Fanout::default();
    }

    /// Waits until `timestamp < upper`. Only the waiters of completed timestamps are woken.
    pub async fn wait_until_complete(self: &Arc<Self>, timestamp: Timestamp) -> Result<(), Refusal> {
        loop {
            let mut completion = {
                let mut waiters = self.waiters.lock();
                if timestamp < self.store.get_upper() {
                    return Ok(());
                } else if waiters.is_retired {
                    return Err(Refusal::Unavailable);
                }
                let completion = waiters.timestamps.entry(timestamp).or_default().subscribe();
                waiters.await_shared_upper(self);
                completion
            };
            completion.changed().await.ok();
        }
    }

    /// Hands `stream` to the fan-out if it has received exactly the times below the upper. Otherwise
    /// the stream is dropped, which tells its task to continue.
    pub fn attach_stream(&self, mut stream: StreamCursor) {
        let mut waiters = self.waiters.lock();
        if !waiters.is_retired && stream.get_frontier() == self.store.get_upper() {
            waiters.shared_upper.iter().for_each(|shared| shared.add_stream(&mut stream));
            waiters.joining_streams.push(stream);
        }
    }

    /// Returns the fan-out, unless the replica is retired or idle. The upper does not advance while it is locked.
    pub fn lock_fanout(&self) -> Option<MutexGuard<'_, Fanout>> {
        let (fanout, waiters) = (self.fanout.lock(), self.waiters.lock());
        (!waiters.is_retired && waiters.shared_upper.is_none()).then_some(fanout)
    }

    pub fn create_stream_hold(&self, since: Timestamp) -> StreamHold {
        let hold = Arc::new(Mutex::new((since, Instant::now())));
        self.stream_holds.lock().push(Arc::downgrade(&hold));
        StreamHold(hold)
    }

    /// Returns the oldest hold of the streams that are behind.
    fn find_stream_hold(&self) -> Option<Hold> {
        let mut holds = self.stream_holds.lock();
        holds.retain(|hold| hold.strong_count() > 0);
        let live_holds = holds.iter().filter_map(Weak::upgrade).map(|hold| *hold.lock());
        let sinces = live_holds.filter(|(_, renewed_at)| renewed_at.elapsed() < STREAM_HOLD_TIMEOUT);
        sinces.map(|(since, _)| Hold::new(HoldKind::Stream, self.id.collection, since)).min()
    }

    /// Returns what the store should keep under the holds of `compaction` and of the streams.
    pub fn build_retention(&self, compaction: &Compaction) -> Retention {
        let snapshots = compaction.list_snapshot_times().filter(|_| !self.id.is_copy()).collect();
        Retention { snapshots, ..self.build_interval_retention(compaction) }
    }

    /// Like [`Self::build_retention`], without snapshots.
    pub fn build_interval_retention(&self, compaction: &Compaction) -> Retention {
        let mut retention =
            Retention::from_holds(compaction.list_interval_holds(self.id).chain(self.find_stream_hold()));
        let idle_upper = self.waiters.lock().shared_upper.as_ref().map(|_| self.store.get_upper());
        let last_streamed = idle_upper.unwrap_or(self.streamed_upper.load(Ordering::Acquire)).saturating_sub(1);
        retention.since = retention.since.max(self.get_evicted_since()).min(last_streamed);
        retention
    }

    /// Returns the time after which this worker must keep the changes itself, in memory or in files.
    pub fn get_required_since(&self, compaction: &Compaction) -> Timestamp {
        let since = compaction.get_partition_since(self.id);
        self.find_stream_hold().map_or(since, |hold| hold.timestamp.min(since))
    }

    /// Returns the size of the changelog at the registration, and 0 from then on.
    pub fn take_initial_change_bytes(&self) -> usize {
        self.initial_change_bytes.swap(0, Ordering::Relaxed)
    }

    pub fn get_evicted_since(&self) -> Timestamp {
        self.evicted_since.load(Ordering::Acquire)
    }

    /// Lets the next compaction free the changes through `since`.
    pub fn evict_changes(&self, since: Timestamp) {
        self.evicted_since.fetch_max(since, Ordering::AcqRel);
    }

    pub fn mark_stream_closed(&self) {
        self.has_closed_streams.store(true, Ordering::Release);
    }

    /// Forgets the timestamps and streams whose waiters were all cancelled.
    pub fn remove_cancelled_waiters(&self) {
        if self.has_closed_streams.swap(false, Ordering::AcqRel) {
            self.fanout.lock().remove_closed_streams();
        }
        let mut waiters = self.waiters.lock();
        waiters.timestamps.retain(|_, completion| completion.receiver_count() > 0);
        waiters.joining_streams.retain(|stream| !stream.is_closed());
    }

    /// Runs `read` on the store, and turns its error into a refusal.
    pub fn read_store<T>(&self, read: impl FnOnce(&Arc<Partition>) -> Result<T, ReadError>) -> Result<T, Refusal> {
        let was_restoring_history = self.is_restoring_history.load(Ordering::SeqCst);
        read(&self.store).map_err(|error| match error {
            ReadError::Compacted { since } if !was_restoring_history => Refusal::Compacted { since },
            _ => Refusal::Unavailable,
        })
    }

    /// Notes that a reader waits for the restoration of the changes after `timestamp`.
    pub fn record_requested_time(&self, timestamp: Timestamp) {
        let mut times = self.requested_times.lock();
        times.insert(timestamp);
        if times.len() > MAX_REQUESTED_TIME_COUNT {
            times.pop_first();
        }
    }

    pub fn start_scan(&self, timestamp: Timestamp, selection: Selection) -> Result<Scan, Refusal> {
        self.request_key_index(&selection);
        self.read_store(|store| store.scan(timestamp, selection))
    }

    /// Has the ordered index on the primary key built if `selection` needs it.
    pub fn request_key_index(&self, selection: &Selection) {
        let (columns, key_columns) = (selection.get_columns(), self.store.get_key_columns());
        let uses_hash_index = matches!(selection, Selection::Keys { .. }) && columns == key_columns;
        if !columns.is_empty() && key_columns.starts_with(columns) && !uses_hash_index {
            self.needs_key_index.store(true, Ordering::Relaxed);
        }
    }

    pub fn is_key_index_missing(&self) -> bool {
        self.needs_key_index.load(Ordering::Relaxed) && !self.has_key_index.load(Ordering::Relaxed)
    }

    pub fn update_indexes(&self, catalog: &Catalog) {
        if matches!(self.id.stage, Stage::Exchange(_)) {
            return;
        }
        let indexes = catalog.list_indexes(self.id.collection).map(|(_, index)| index.columns.clone());
        let key_columns = self.store.get_key_columns();
        // The primary hash index covers the lookups of an index on the key, until a range needs more.
        let mut column_lists: Vec<_> = indexes.filter(|columns| columns != key_columns).collect();
        if self.needs_key_index.load(Ordering::Relaxed) {
            column_lists.push(key_columns.to_vec());
            self.has_key_index.store(true, Ordering::Relaxed);
        }
        self.store.set_indexes(&column_lists);
        self.has_complete_indexes.store(false, Ordering::Relaxed);
    }

    /// See [`Partition::list_incomplete_indexes`]. It must not run concurrently with [`Self::update_indexes`].
    pub fn list_incomplete_indexes(&self) -> Vec<Vec<usize>> {
        if self.has_complete_indexes.load(Ordering::Relaxed) {
            return Vec::new();
        }
        let column_lists = self.store.list_incomplete_indexes();
        self.has_complete_indexes.store(column_lists.is_empty(), Ordering::Relaxed);
        column_lists
    }

    /// See [`Partition::clear_indexes`].
    pub fn clear_indexes(&self, includes_complete: bool) -> usize {
        self.has_complete_indexes.store(false, Ordering::Relaxed);
        self.store.clear_indexes(includes_complete)
    }

    pub fn get_status(&self, node: NodeId, history: &HistoryDirectory) -> PartitionStatus {
        let (stats, since) = (self.store.get_stats(), self.store.get_since());
        PartitionStatus {
            partition: self.id,
            node,
            since: history.get_files(self.id).extend_since(since),
            upper: self.store.get_upper(),
            row_count: stats.row_count,
            live_bytes: stats.live_bytes,
            history_bytes: stats.get_history_bytes(),
            change_bytes_per_second: self.store.get_change_bytes_per_second(1000),
        }
    }
}
