//! One partition of a collection: its frontiers, and the locking between its writer and readers.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::{Mutex, RwLock, RwLockWriteGuard};
use smallvec::SmallVec;
use tidemark_repr::memory::{MemoryAccount, MemoryClass, MemoryKind, MemoryPool};
use tidemark_repr::{
    CollectionId, Diff, Key, RowBatch, RowBatchBuilder, RowPacker, RowRef, SqlError, Timestamp, UpdateBatch,
    WorkingSet, planted,
};

use crate::Retention;
use crate::change_block::ChangeBlock;
use crate::change_reader::ChangeReader;
use crate::changelog::{Changelog, ChangelogEntry, copy_entry, create_entry};
use crate::cursor::{Cursor, ReadStep, STEP_BYTES};
use crate::error_history::ErrorHistory;
use crate::ordered_index::{INDEX_ITEM_BYTES, OrderedIndex};
use crate::pinned_versions::SnapshotBytes;
use crate::scan::Scan;
use crate::selection::{Columns, Selection};
use crate::table::{SEALED_RECORD_COUNT, Table};
use crate::update_pairs::{PairedDiff, pair_diffs};
use crate::upper::Upper;

/// The most entries that are changed under one acquisition of the write lock.
const WRITE_CHUNK_ENTRY_COUNT: usize = 64;

/// A batch whose index items take at most this much memory does not ask the pool.
const UNCHECKED_INDEX_BYTES: usize = 64 << 10;

/// A write to a table, by primary key.
#[derive(Clone, Copy, Debug)]
pub enum Change<'a> {
    /// Inserts the row, replacing the one with the same key.
    Upsert(&'a RowRef),
    /// Like `Upsert`, but an existing row keeps these columns. See [`RowPacker::merge_upsert`].
    Merge(&'a RowRef, &'a [usize]),
    /// Deletes the row with this key, if there is one.
    Delete(&'a Key),
}

/// Why a partition cannot answer at a timestamp.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReadError {
    /// The timestamp is not complete yet.
    #[error("the timestamp is not below the upper {upper}")]
    Incomplete {
        /// The partition's upper.
        upper: Timestamp,
    },
    /// The timestamp is no longer readable.
    #[error("the timestamp is below the since {since}")]
    Compacted {
        /// The time from which the partition is readable.
        since: Timestamp,
    },
}

/// A contiguous part of the changelog.
#[derive(Debug)]
pub struct Changes {
    /// All batches after the requested time and below `upper`, in timestamp order.
    pub batches: Vec<UpdateBatch>,
    /// The first time that `batches` does not cover.
    pub upper: Timestamp,
}

/// The size of a partition.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PartitionStats {
    /// The number of distinct current rows.
    pub row_count: usize,
    /// The memory of the current rows and their indexes.
    pub live_bytes: usize,
    /// The memory of superseded versions, with the slots and index items that only they need.
    pub version_bytes: usize,
    /// The number of items in the primary index and all ordered indexes.
    pub index_item_count: usize,
    /// The memory of the changelog before its compression.
    pub changelog_bytes: usize,
    /// The part of `changelog_bytes` that compression has freed.
    pub compression_savings_bytes: usize,
}

impl PartitionStats {
    /// Returns the bytes that compaction to the upper would free.
    pub fn get_history_bytes(&self) -> usize {
        self.version_bytes + self.changelog_bytes
    }
}

/// What [`Partition::compact_lazily`] leaves to a later compaction.
#[derive(Clone, Copy, Debug, Default)]
pub struct Laziness {
    /// It keeps all versions after a reviewed snapshot or scan that is less than this below the index's since.
    pub pin_delay_ms: u64,
    /// It releases none but this many of the latest snapshots, so that its cost does not depend on the others.
    pub reviewed_snapshot_count: Option<usize>,
}

pub(crate) struct State {
    pub table: Table,
    pub changelog: Changelog,
    pub errors: ErrorHistory,
    pub retention: Retention,
}

/// The rows of one partition at every readable time. See the crate documentation for the invariant.
///
/// One thread at a time may call [`Partition::append`], [`Partition::apply_upserts`] and
/// [`Partition::advance_upper`]. All other methods may run concurrently with them and each other.
pub struct Partition {
    pub(crate) state: RwLock<State>,
    key_columns: Columns,
    as_of: Timestamp,
    upper: Upper,
    /// The timestamp of the latest write, or `as_of`. It changes only under the state's lock.
    written_timestamp: AtomicU64,
    /// The timestamps of running scans. One is added only under the state's lock.
    pub(crate) pins: Mutex<Vec<Timestamp>>,
    /// Serializes compactions, each of which works from its own list of snapshots.
    compaction_lock: Mutex<()>,
    row_memory: MemoryAccount,
    changelog_memory: MemoryAccount,
}

/// What [`Partition::apply_slice`] has applied.
#[derive(Clone, Copy, Debug)]
pub struct AppliedSlice {
    /// The number of changes, from the first one.
    pub change_count: usize,
    /// About the memory of their old and new rows.
    pub byte_count: usize,
}

impl Partition {
    /// Creates an empty partition with `since = upper = as_of`. Updates at `as_of` are its initial
    /// contents. `key_columns` is empty for a keyless collection; keys need not be unique.
    pub fn new(key_columns: Vec<usize>, as_of: Timestamp) -> Self {
        let (table, row_memory) = Table::new(&key_columns, as_of);
        let state = State {
            table,
            changelog: Changelog::default(),
            errors: ErrorHistory::default(),
            retention: Retention { since: as_of, index_since: as_of, snapshots: Vec::new() },
        };
        Self {
            state: RwLock::new(state),
            key_columns: key_columns[..].into(),
            as_of,
            upper: Upper::new(as_of),
            written_timestamp: AtomicU64::new(as_of),
            pins: Mutex::default(),
            compaction_lock: Mutex::default(),
            row_memory,
            changelog_memory: MemoryAccount::new(MemoryKind::History),
        }
    }

    /// Lists the partition's memory accounts under `collection`.
    pub fn set_collection(&self, collection: CollectionId) {
        self.row_memory.set_collection(collection);
        self.changelog_memory.set_collection(collection);
        self.state.read().table.set_collection(collection);
    }

    /// Returns the columns of the primary key.
    pub fn get_key_columns(&self) -> &[usize] {
        &self.key_columns
    }

    /// Returns the time of the partition's initial contents.
    pub fn get_as_of(&self) -> Timestamp {
        self.as_of
    }

    /// Returns whether the indexes have `timestamp`, so that a snapshot hold can keep it.
    pub fn is_index_readable(&self, timestamp: Timestamp) -> bool {
        self.state.read().retention.is_index_readable(timestamp)
    }

    /// Returns the first incomplete time.
    pub fn get_upper(&self) -> Timestamp {
        self.upper.get_timestamp()
    }

    /// Returns whether the initial contents are complete.
    pub fn is_hydrated(&self) -> bool {
        self.get_upper() > self.as_of
    }

    /// Returns a time after which the partition has no update, without taking its lock.
    pub fn get_written_timestamp(&self) -> Timestamp {
        self.written_timestamp.load(Ordering::Acquire)
    }

    /// Returns the time after which the changelog has every update.
    pub fn get_since(&self) -> Timestamp {
        self.state.read().retention.since
    }

    /// Returns the partition's size.
    pub fn get_stats(&self) -> PartitionStats {
        let state = self.state.read();
        let (deleted_bytes, changelog_bytes) = (state.table.get_deleted_bytes(), state.changelog.get_byte_count());
        PartitionStats {
            row_count: state.table.rows.get_slots().get_live_count(),
            live_bytes: self.row_memory.get_bytes().saturating_sub(deleted_bytes),
            version_bytes: state.table.get_superseded_bytes() + deleted_bytes,
            index_item_count: state.table.count_index_items(),
            changelog_bytes,
            compression_savings_bytes: changelog_bytes.saturating_sub(self.changelog_memory.get_bytes()),
        }
    }

    /// Returns what the primary index allocates in one piece if `added_count` keys are inserted.
    pub fn estimate_resize_bytes(&self, added_count: usize) -> usize {
        self.state.read().table.rows.estimate_resize_bytes(added_count)
    }

    /// Lists the snapshots and scans that the last compaction kept, in ascending order, with their part of
    /// [`PartitionStats::version_bytes`]. The rest is in the undo log, which also serves the snapshots within the pin delay.
    pub fn list_snapshot_bytes(&self) -> Vec<SnapshotBytes> {
        self.state.read().table.list_snapshot_bytes()
    }

    /// Returns the rate of changes in the `window_ms` before the upper, as far as the changelog has them.
    pub fn get_change_bytes_per_second(&self, window_ms: u64) -> usize {
        let after = self.get_upper().saturating_sub(window_ms + 1);
        self.count_change_bytes_after(after) * 1000 / window_ms as usize
    }

    /// Returns the memory of the changes after `after`.
    pub fn count_change_bytes_after(&self, after: Timestamp) -> usize {
        self.state.read().changelog.count_bytes_after(after)
    }

    /// Adds the upper and the written timestamp to `working_set`.
    pub fn list_frontier_working_set(&self, working_set: &mut WorkingSet) {
        working_set.add_value(&self.upper);
        working_set.add_value(&self.written_timestamp);
    }

    /// Adds the memory that every write uses, whatever its keys, to `working_set`.
    pub fn list_write_working_set(&self, working_set: &mut WorkingSet) {
        working_set.add_value(self);
        self.state.read().table.rows.list_working_set(working_set);
    }

    fn begin_write(&self, timestamp: Timestamp) -> RwLockWriteGuard<'_, State> {
        let mut state = self.state.write();
        state.changelog.prefetch_end();
        let lower = self.get_written_timestamp().max(self.get_upper());
        assert!(timestamp >= lower, "a write at {timestamp} is below the write frontier {lower}");
        self.written_timestamp.store(timestamp, Ordering::Release);
        state.table.begin_write(timestamp);
        state
    }

    fn record_entry(&self, state: &mut State, entry: ChangelogEntry) {
        self.changelog_memory.charge_allocations(|| state.changelog.push_back(entry));
    }

    /// Adds the diffs of `batch`. Several batches may have the same timestamp. If its items may not fit the memory, it drops
    /// the ordered indexes that no scan uses.
    ///
    /// # Panics
    ///
    /// If the timestamp is below the upper or below that of an earlier write.
    pub fn append(&self, batch: UpdateBatch) {
        // The initial contents are no change, so they stay out of the changelog.
        let is_change = batch.timestamp > self.as_of && !batch.is_empty();
        let entry = is_change.then(|| copy_entry(&self.changelog_memory, &batch));
        let mut state = self.begin_write(batch.timestamp);
        let _scope = self.row_memory.enter();
        let hash_key = |table: &Table, update: PairedDiff<'_>| {
            if table.has_duplicates() {
                table.rows.prefetch_group(table.rows.key.hash_bytes(update.row.as_bytes()));
            }
            table.rows.key.hash_row_key(update.row)
        };
        let apply_diff =
            |table: &mut Table, hash, PairedDiff { row, diff, replacement }: PairedDiff<'_>| match replacement {
                Some(new_row) => table.apply_replacement(hash, row, new_row, -diff),
                None => table.apply_diff(hash, row, diff),
            };
        let apply = |table: &mut Table, hash, update| {
            apply_diff(table, hash, update);
            true
        };
        // Retractions come first, so that an update reuses the entry of its key.
        let mut has_insertions = false;
        let updates = pair_diffs(&batch.rows, &self.key_columns).inspect(|update| has_insertions |= update.diff > 0);
        apply_in_chunks(&mut state, updates.filter(|update| update.diff < 0), hash_key, apply);
        if has_insertions {
            let insertions = pair_diffs(&batch.rows, &self.key_columns).filter(|update| update.diff > 0);
            apply_in_chunks(&mut state, insertions, hash_key, apply);
        }
        self.seal_batch(&mut state, &batch);
        state.errors.append(batch.timestamp, &batch.errors);
        if let Some(entry) = entry {
            self.record_entry(&mut state, entry);
        }
    }

    /// Seals the changes of `batch`. Indexes can be added whenever it releases the lock, so it checks their memory each time.
    fn seal_batch(&self, state: &mut RwLockWriteGuard<'_, State>, batch: &UpdateBatch) {
        // The indexes of a new partition can be built later, and must leave the memory to its rows.
        let class = if batch.timestamp > self.as_of { MemoryClass::Cut } else { MemoryClass::Growth };
        let mut remaining_count = batch.rows.len();
        loop {
            let indexes = &mut state.table.indexes;
            if !indexes.is_empty() {
                let item_bytes = batch.rows.get_byte_size() / batch.rows.len().max(1) + INDEX_ITEM_BYTES;
                let required_bytes = indexes.len() * remaining_count * item_bytes;
                if required_bytes > UNCHECKED_INDEX_BYTES
                    && MemoryPool::get_current().check_allocation(class, required_bytes).is_err()
                {
                    indexes.retain(OrderedIndex::is_in_use);
                }
            }
            if !state.table.seal_changes(None, usize::MAX) {
                return;
            }
            remaining_count = remaining_count.saturating_sub(SEALED_RECORD_COUNT);
            RwLockWriteGuard::bump(state);
        }
    }

    /// Applies `changes` in order, and records their net diffs. A partition takes either upserts or
    /// diffs, never both.
    ///
    /// # Panics
    ///
    /// If `timestamp` is below the upper or below that of an earlier write.
    pub fn apply_upserts<'a>(&self, timestamp: Timestamp, changes: impl IntoIterator<Item = Change<'a>>) {
        self.apply_slice(timestamp, changes, usize::MAX);
        self.seal_slice(timestamp, usize::MAX);
    }

    /// Like [`Partition::apply_upserts`], but stops after the change with which [`AppliedSlice::byte_count`] reaches `limit_bytes`.
    /// Calls of [`Partition::seal_slice`] must follow before the timestamp is complete. The diffs are net of all slices until then.
    pub fn apply_slice<'a>(
        &self,
        timestamp: Timestamp,
        changes: impl IntoIterator<Item = Change<'a>>,
        limit_bytes: usize,
    ) -> AppliedSlice {
        let mut state = self.begin_write(timestamp);
        let _scope = self.row_memory.enter();
        let hash_key = |table: &Table, change| match change {
            Change::Upsert(row) | Change::Merge(row, _) => table.rows.key.hash_row_key(row),
            Change::Delete(key) => table.rows.key.hash_bytes(key),
        };
        let previous_bytes = state.table.unsealed_bytes;
        let (mut slice, mut packer) = (AppliedSlice { change_count: 0, byte_count: 0 }, RowPacker::new());
        apply_in_chunks(&mut state, changes.into_iter(), hash_key, |table, hash, change| {
            match change {
                Change::Upsert(row) => table.upsert_row(hash, row),
                Change::Merge(row, kept_columns) => {
                    let old_row = table.get_latest_row(hash, row);
                    let row = old_row.map_or(row, |old_row| packer.merge_upsert(row, old_row, kept_columns));
                    table.upsert_row(hash, row);
                }
                Change::Delete(key) => table.delete_key(hash, key),
            }
            slice.change_count += 1;
            slice.byte_count = table.unsealed_bytes - previous_bytes;
            slice.byte_count < limit_bytes
        });
        slice
    }

    /// Adds the next changes of [`Partition::apply_slice`] to the changelog and to the ordered indexes, as far as those grow by about
    /// `limit_bytes`. Returns whether any are left.
    pub fn seal_slice(&self, timestamp: Timestamp, limit_bytes: usize) -> bool {
        let mut state = self.begin_write(timestamp);
        let _scope = self.row_memory.enter();
        if timestamp == self.as_of {
            return seal_changes(&mut state, None, usize::MAX);
        }
        let limit_bytes = (limit_bytes / (1 + state.table.indexes.len())).max(1);
        let diff_bytes = state.table.unsealed_bytes.clamp(1, limit_bytes);
        let mut diffs = self.changelog_memory.charge_allocations(|| RowBatchBuilder::with_capacity(diff_bytes));
        let has_unsealed_changes = seal_changes(&mut state, Some(&mut diffs), limit_bytes);
        if !diffs.is_empty() {
            let copy_diffs = || UpdateBatch::new(timestamp, diffs.to_batch());
            let entry = RwLockWriteGuard::unlocked(&mut state, || create_entry(&self.changelog_memory, copy_diffs));
            self.record_entry(&mut state, entry);
        }
        has_unsealed_changes
    }

    /// Declares the times below `upper` complete. A lower value than the current one has no effect.
    pub fn advance_upper(&self, upper: Timestamp) {
        self.upper.advance_to(upper);
    }

    /// Makes the upper follow `shared`, or with `None` stay where it is. The partition takes no write while it follows.
    pub fn set_shared_upper(&self, shared: Option<Arc<AtomicU64>>) {
        self.upper.set_shared(shared);
    }

    /// Extends the changelog back to `since`. `batches` must be, in timestamp order, all updates after
    /// `since` through the partition's `as_of`; others are ignored. It has no effect once compaction
    /// has passed `as_of`.
    pub fn restore_history(&self, since: Timestamp, batches: Vec<UpdateBatch>) {
        let entries: Vec<_> = batches.into_iter().map(|batch| copy_entry(&self.changelog_memory, &batch)).collect();
        let _scope = self.changelog_memory.enter();
        let mut state = self.state.write();
        if state.retention.since > self.as_of {
            return;
        }
        let missing_times = since + 1..=state.retention.since;
        for entry in entries.into_iter().rev().filter(|(timestamp, ..)| missing_times.contains(timestamp)) {
            state.changelog.push_front(entry);
        }
        state.retention.since = state.retention.since.min(since);
    }

    /// Returns the updates after `after`. It stops at the first timestamp boundary past `limit_bytes`.
    pub fn get_changes(&self, after: Timestamp, limit_bytes: usize) -> Result<Changes, ReadError> {
        let state = self.state.read();
        if after < state.retention.since && !planted::is_active("skipped-since-check") {
            return Err(ReadError::Compacted { since: state.retention.since });
        }
        let mut changes = Changes { batches: Vec::new(), upper: self.get_upper() };
        // This selects enough blocks, which are then decompressed without the lock.
        let (mut blocks, mut byte_count, mut full_timestamp) = (SmallVec::<[_; 2]>::new(), 0, None);
        for block in state.changelog.iter_between(after, changes.upper) {
            let first_timestamp = block.get_first_timestamp();
            if full_timestamp.is_some_and(|timestamp| timestamp < first_timestamp) {
                changes.upper = first_timestamp;
                break;
            }
            full_timestamp = (byte_count >= limit_bytes && first_timestamp > after).then_some(first_timestamp);
            byte_count += if first_timestamp > after { block.get_batch_bytes() } else { 0 };
            blocks.push(block.clone());
        }
        drop(state);
        byte_count = 0;
        for block in blocks {
            for batch in block.read_batches().iter().filter(|batch| batch.timestamp > after) {
                let is_next_time = changes.batches.last().is_some_and(|last| last.timestamp < batch.timestamp);
                if batch.timestamp >= changes.upper || byte_count >= limit_bytes && is_next_time {
                    return Ok(Changes { upper: changes.upper.min(batch.timestamp), ..changes });
                }
                byte_count += batch.get_byte_size();
                changes.batches.push(batch.clone());
            }
        }
        Ok(changes)
    }

    /// Compresses one block of the changes below `upper`, without blocking readers or the writer meanwhile. Returns false
    /// if too few are left. Restored history stays as it is, so that no block has a time that can be restored again.
    pub fn compress_changes(&self, upper: Timestamp) -> bool {
        let upper = upper.min(self.get_upper());
        let Some(blocks) = self.state.write().changelog.find_compressible_blocks(self.as_of, upper) else {
            return false;
        };
        let batches = Vec::from_iter(blocks.iter().map(|block| block.get_plain_batch().expect("the block is new")));
        let compressed = self.changelog_memory.charge_allocations(|| Arc::new(ChangeBlock::compress_batches(&batches)));
        self.state.write().changelog.replace_blocks(&blocks, compressed);
        true
    }

    /// Checks that `timestamp` is readable, and returns the time at which to read the indexes. If that
    /// is later, the changes in between must be undone.
    pub(crate) fn check_readable(&self, state: &State, timestamp: Timestamp) -> Result<Timestamp, ReadError> {
        let Retention { since, index_since, .. } = state.retention;
        let upper = self.get_upper();
        let is_index_readable =
            state.retention.is_index_readable(timestamp) || planted::is_active("skipped-since-check");
        if !is_index_readable && timestamp < since {
            return Err(ReadError::Compacted { since: since.min(index_since) });
        }
        let index_timestamp = if is_index_readable { timestamp } else { index_since };
        if index_timestamp >= upper && !planted::is_active("skipped-upper-check") {
            return Err(ReadError::Incomplete { upper });
        }
        Ok(index_timestamp)
    }

    /// Reads `selection` under one short lock, if that takes at most `entry_limit` index entries and 256 KiB, and
    /// the partition has no recent errors. Returns `None` if a [`Scan`] is needed instead.
    pub fn try_lookup(
        &self,
        timestamp: Timestamp,
        selection: &Selection,
        entry_limit: usize,
    ) -> Result<Option<RowBatch>, ReadError> {
        let state = self.state.read();
        if self.check_readable(&state, timestamp)? != timestamp || !state.errors.is_empty_from(timestamp) {
            return Ok(None);
        }
        let mut cursor = Cursor::new(&state.table, selection);
        let is_small = state.table.rows.get_slots().get_live_count() <= entry_limit;
        if cursor.is_sequential() && !(is_small && *selection == Selection::All) {
            return Ok(None);
        }
        let mut rows = RowBatchBuilder::default();
        let visit = |row: &RowRef, count| rows.push(row, count);
        let mut step = ReadStep {
            table: &state.table,
            horizon: state.table.find_horizon(timestamp),
            entry_budget: entry_limit.div_ceil(state.table.get_entry_cost(timestamp)),
            byte_budget: STEP_BYTES,
            visit,
        };
        let is_complete = cursor.advance(selection, &mut step);
        drop(state);
        Ok(is_complete.then(|| rows.finish()))
    }

    /// Returns a time up to which `selection` and the errors are as at `timestamp`, which must be below the upper.
    pub fn find_unchanged_upper(&self, timestamp: Timestamp, selection: &Selection) -> Timestamp {
        // The upper is read first, so every change below it is in the state.
        let upper = self.get_upper();
        if self.get_written_timestamp() <= timestamp && timestamp >= self.as_of {
            return upper;
        }
        let state = self.state.read();
        let next_change = match selection {
            Selection::Keys { columns, keys }
                if **columns == *self.key_columns
                    && !columns.is_empty()
                    && !state.table.has_duplicates()
                    && state.errors.is_empty_from(timestamp)
                    && timestamp >= state.retention.index_since =>
            {
                keys.iter().filter_map(|key| state.table.find_next_change(key, timestamp)).min()
            }
            _ if timestamp >= state.retention.since => state
                .changelog
                .iter_between(timestamp, upper)
                .next()
                .map(|block| block.get_first_timestamp().max(timestamp + 1)),
            _ => Some(timestamp + 1),
        };
        next_change.map_or(upper, |change| change.min(upper))
    }

    /// Starts reading `selection` at `timestamp`, which stays readable until the scan is dropped.
    pub fn scan(self: &Arc<Self>, timestamp: Timestamp, selection: Selection) -> Result<Scan, ReadError> {
        Scan::start(self.clone(), timestamp, selection)
    }

    /// Calls `visit` with each row of `selection` at `timestamp` and its multiplicity, holding no
    /// lock. Returns the evaluation errors at that time.
    pub fn read(
        &self,
        timestamp: Timestamp,
        selection: &Selection,
        mut visit: impl FnMut(&RowRef, Diff),
    ) -> Result<Vec<(SqlError, Diff)>, ReadError> {
        let mut scan = Scan::start(self, timestamp, selection.clone())?;
        for chunk in &mut scan {
            chunk.iter().for_each(|(row, count)| visit(row, count));
        }
        Ok(scan.get_errors().to_vec())
    }

    /// Frees the history that `target` and the running scans do not need. The work is proportional to
    /// the number of changes that leave the retained history.
    pub fn compact(&self, target: &Retention) {
        self.compact_lazily(target, Laziness::default());
    }

    /// Like [`Partition::compact`], but keeps some history for longer. That trades memory for time, and changes no answer.
    pub fn compact_lazily(&self, target: &Retention, laziness: Laziness) {
        self.compact_below(target, laziness, || self.get_upper());
    }

    /// Returns the sealed changes at `timestamp`, which is being written, and frees all history through that time, apart from the versions
    /// that running scans see. Nothing is readable until it is complete. Only the writer may call it, and may then continue.
    pub fn take_open_changes(&self, timestamp: Timestamp) -> ChangeReader {
        let changes = ChangeReader::new(&self.state.read().changelog, timestamp - 1, timestamp);
        let target = Retention { since: timestamp, index_since: timestamp, snapshots: Vec::new() };
        self.compact_below(&target, Laziness::default(), || timestamp + 1);
        changes
    }

    fn compact_below(&self, target: &Retention, laziness: Laziness, get_upper: impl FnOnce() -> Timestamp) {
        let _exclusive = self.compaction_lock.lock();
        let mut state = self.state.write();
        let State { retention, errors, changelog, .. } = &mut *state;
        let last_kept = laziness.reviewed_snapshot_count.and_then(|count| retention.snapshots.iter().nth_back(count));
        let reviewed_from = last_kept.map_or(0, |time| time + 1);
        retention.advance(target, get_upper(), reviewed_from);
        let index_since = retention.index_since;
        errors.compact(index_since, &retention.snapshots);
        let mut snapshots = retention.get_snapshots_from(reviewed_from).to_vec();
        snapshots.extend(self.pins.lock().iter().filter(|time| **time >= reviewed_from));
        snapshots.sort_unstable();
        let truncated_batches = changelog.truncate(retention.since);
        // Pinning copies nearly every expiring version, which is wasted on a snapshot that ends soon.
        let young_snapshot = snapshots.iter().find(|time| time.saturating_add(laziness.pin_delay_ms) > index_since);
        let expiry_time = young_snapshot.map_or(index_since, |time| index_since.min(*time));
        let _scope = self.row_memory.enter();
        state.table.start_collection(expiry_time, reviewed_from, &snapshots);
        while state.table.collect_garbage() {
            RwLockWriteGuard::bump(&mut state);
        }
        drop(state);
        drop(truncated_batches);
    }

    /// Makes `column_lists` the set of ordered indexes. A new index is used once
    /// [`Partition::build_indexes`] has completed it; one that a scan uses is dropped by a later call.
    pub fn set_indexes(&self, column_lists: &[Vec<usize>]) {
        let is_listed = |index: &OrderedIndex| column_lists.iter().any(|columns| **columns == *index.columns);
        let mut state = self.state.write();
        let _scope = self.row_memory.enter();
        let indexes = &mut state.table.indexes;
        let dropped: Vec<_> = indexes.extract_if(.., |index| !is_listed(index) && !index.is_in_use()).collect();
        for columns in column_lists {
            if !indexes.iter().any(|index| **columns == *index.columns) {
                indexes.push(OrderedIndex::new(columns));
            }
        }
        drop(state);
        drop(dropped);
    }

    /// Lists the columns of all ordered indexes. A write adds its rows to the incomplete ones too.
    pub fn list_indexes(&self) -> Vec<Columns> {
        self.state.read().table.indexes.iter().map(|index| Columns::from_slice(&index.columns)).collect()
    }

    /// Lists the columns of the indexes that [`Partition::build_indexes`] has not completed.
    pub fn list_incomplete_indexes(&self) -> Vec<Vec<usize>> {
        let state = self.state.read();
        state.table.indexes.iter().filter(|index| !index.is_complete()).map(|index| index.columns.to_vec()).collect()
    }

    /// Frees the items of the incomplete indexes, and if `includes_complete` of all that no scan uses. They must be built
    /// again. Returns the freed bytes.
    pub fn clear_indexes(&self, includes_complete: bool) -> usize {
        let old_bytes = self.row_memory.get_bytes();
        let mut state = self.state.write();
        let _scope = self.row_memory.enter();
        let is_cleared = |index: &&mut OrderedIndex| (includes_complete || !index.is_complete()) && !index.is_in_use();
        let clear_index = |index: &mut OrderedIndex| std::mem::replace(index, OrderedIndex::new(&index.columns));
        let cleared: Vec<_> = state.table.indexes.iter_mut().filter(is_cleared).map(clear_index).collect();
        drop(state);
        drop(cleared);
        old_bytes.saturating_sub(self.row_memory.get_bytes())
    }

    /// Adds about `entry_limit` existing entries to the incomplete indexes. Returns whether all
    /// indexes are complete.
    pub fn build_indexes(&self, entry_limit: usize) -> bool {
        let mut state = self.state.write();
        let _scope = self.row_memory.enter();
        for _ in 0..entry_limit.div_ceil(WRITE_CHUNK_ENTRY_COUNT) {
            if !state.table.continue_index_build(WRITE_CHUNK_ENTRY_COUNT.min(entry_limit)) {
                break;
            }
            RwLockWriteGuard::bump(&mut state);
        }
        state.table.indexes.iter().all(OrderedIndex::is_complete)
    }
}

/// Returns whether unsealed changes are left, because `diffs` has `limit_bytes`.
fn seal_changes(
    state: &mut RwLockWriteGuard<'_, State>,
    mut diffs: Option<&mut RowBatchBuilder>,
    limit_bytes: usize,
) -> bool {
    while state.table.seal_changes(diffs.as_deref_mut(), limit_bytes) {
        if diffs.as_ref().is_some_and(|diffs| diffs.get_byte_size() >= limit_bytes) {
            return true;
        }
        RwLockWriteGuard::bump(state);
    }
    false
}

/// Applies each item to the table, until `apply` returns false. Each chunk is prefetched first, and followed by waiting readers.
fn apply_in_chunks<T: Copy>(
    state: &mut RwLockWriteGuard<'_, State>,
    mut items: impl Iterator<Item = T>,
    hash_key: impl Fn(&Table, T) -> u64,
    mut apply: impl FnMut(&mut Table, u64, T) -> bool,
) {
    let mut chunk = SmallVec::<[(u64, T); WRITE_CHUNK_ENTRY_COUNT]>::new();
    loop {
        let rows = &state.table.rows;
        for item in items.by_ref().take(WRITE_CHUNK_ENTRY_COUNT) {
            let hash = hash_key(&state.table, item);
            rows.prefetch_group(hash);
            chunk.push((hash, item));
        }
        let is_last = chunk.len() < WRITE_CHUNK_ENTRY_COUNT;
        chunk.iter().for_each(|(hash, _)| rows.prefetch_candidate(*hash));
        if !chunk.drain(..).all(|(hash, item)| apply(&mut state.table, hash, item)) || is_last {
            return;
        }
        RwLockWriteGuard::bump(state);
    }
}
