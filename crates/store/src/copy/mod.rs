//! A partition with a short history, for a reader that receives far more changes than it makes lookups.
//!
//! A [`Partition`](crate::Partition) serves streams, long scans and held snapshots. A [`PartitionCopy`] serves none of them
//! and may refuse any read, so it needs no slots, no changelog and no garbage collection by row. The rows of a key are
//! adjacent, and a change or a lookup of a small row misses the processor's cache once.
//!
//! # Invariant
//!
//! A read at `t` returns exactly the sum of the updates at times `<= t`, or a [`CopyMiss`]. The check of
//! `since <= t < upper` shares one lock with the read, and each table [undoes the later diffs](keyed_table).

mod bucket;
mod bucket_array;
mod diff_log;
mod key_set;
mod keyed_table;
mod read;

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use parking_lot::{RwLock, RwLockWriteGuard};
use smallvec::SmallVec;
use tidemark_repr::memory::{MemoryAccount, MemoryKind};
use tidemark_repr::{CollectionId, Timestamp, UpdateBatch};

use self::diff_log::{DiffLog, LogPosition};
use self::keyed_table::{KeyedTable, WriteTime};
pub use self::read::{CopyMiss, KeyLookup, RangeCursor};
use crate::Columns;
use crate::error_history::ErrorHistory;
use crate::update_pairs::pair_diffs;
use crate::upper::Upper;

/// The updates whose cache misses overlap, and that are applied under one acquisition of the lock.
const WRITE_CHUNK_LENGTH: usize = 32;

/// Columns by which a [`PartitionCopy`] finds rows. Each index holds all rows.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CopyIndex {
    /// The key, which is not empty and need not be unique.
    pub columns: Columns,
    /// Whether the index answers ranges too.
    pub is_ordered: bool,
}

/// The size and the history of a [`PartitionCopy`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CopyStats {
    /// The memory of the current rows and their indexes.
    pub live_bytes: usize,
    /// The size of the retained diffs.
    pub history_bytes: usize,
    /// The first readable time.
    pub since: Timestamp,
    /// The time of the latest update.
    pub written_timestamp: Timestamp,
}

struct CopyState {
    since: Timestamp,
    written_timestamp: Timestamp,
    /// Present while some readable time may have an error.
    errors: Option<Box<ErrorHistory>>,
    tables: SmallVec<[KeyedTable; 1]>,
}

/// The rows of one partition at recent times. It has one writer and any number of readers.
pub struct PartitionCopy {
    state: RwLock<CopyState>,
    upper: Upper,
    as_of: Timestamp,
    row_memory: MemoryAccount,
    _history_memory: MemoryAccount,
}

impl PartitionCopy {
    /// Creates an empty copy with `since = upper = as_of`, whose memory is listed under `collection`.
    ///
    /// # Panics
    ///
    /// If `indexes` is empty, or one of them has no column.
    pub fn new(collection: CollectionId, indexes: &[CopyIndex], as_of: Timestamp) -> Self {
        assert!(indexes.iter().map(|index| index.columns.len()).min() > Some(0), "invalid indexes: {indexes:?}");
        let [row_memory, history_memory] = [MemoryKind::Collection, MemoryKind::History].map(|kind| {
            let account = MemoryAccount::new(kind);
            account.set_collection(collection);
            account
        });
        let create_table = |index| KeyedTable::new(index, history_memory.charge_allocations(DiffLog::new));
        let tables = row_memory.charge_allocations(|| indexes.iter().map(create_table).collect());
        Self {
            state: RwLock::new(CopyState { since: as_of, written_timestamp: as_of, errors: None, tables }),
            upper: Upper::new(as_of),
            as_of,
            row_memory,
            _history_memory: history_memory,
        }
    }

    /// Returns the first incomplete time.
    #[inline]
    pub fn get_upper(&self) -> Timestamp {
        self.upper.get_timestamp()
    }

    /// Returns whether the initial contents are complete.
    pub fn is_hydrated(&self) -> bool {
        self.get_upper() > self.as_of
    }

    /// Returns the copy's size and history.
    pub fn get_stats(&self) -> CopyStats {
        let state = self.state.read();
        CopyStats {
            live_bytes: self.row_memory.get_bytes(),
            history_bytes: state.tables.iter().map(|table| table.log.get_byte_size()).sum(),
            since: state.since,
            written_timestamp: state.written_timestamp,
        }
    }

    /// Declares the times below `upper` complete. A lower value than the current one has no effect.
    pub fn advance_upper(&self, upper: Timestamp) {
        self.upper.advance_to(upper);
    }

    /// Makes the upper follow `shared`, or with `None` stay where it is. The copy takes no write while it follows.
    pub fn set_shared_upper(&self, shared: Option<Arc<AtomicU64>>) {
        self.upper.set_shared(shared);
    }

    /// Adds the diffs of `batch`. Several batches may have the same timestamp.
    ///
    /// # Panics
    ///
    /// If the timestamp is below the upper or below that of an earlier write.
    pub fn append(&self, batch: &UpdateBatch) {
        let time = WriteTime { timestamp: batch.timestamp, is_change: batch.timestamp > self.as_of };
        let (mut state, _scope) = (self.state.write(), self.row_memory.enter());
        let lower = std::mem::replace(&mut state.written_timestamp, time.timestamp).max(self.get_upper());
        assert!(time.timestamp >= lower, "a write at {} is below the write frontier {lower}", time.timestamp);
        if !batch.errors.is_empty() {
            state.errors.get_or_insert_default().append(time.timestamp, &batch.errors);
        }
        let mut chunk = SmallVec::<[_; WRITE_CHUNK_LENGTH]>::new();
        for table_index in 0..state.tables.len() {
            state.tables[table_index].log.begin_timestamp(time.timestamp);
            let mut updates = pair_diffs(&batch.rows, &state.tables[table_index].key.columns);
            loop {
                let table = &mut state.tables[table_index];
                chunk.clear();
                for update in updates.by_ref().take(WRITE_CHUNK_LENGTH) {
                    let hash = table.hash_row(update.row);
                    table.prefetch_bucket(hash);
                    chunk.push((hash, update));
                }
                chunk.iter().for_each(|(hash, _)| table.prefetch_rows(*hash, LogPosition::MAX));
                chunk.iter().for_each(|(hash, update)| table.apply_update(*hash, *update, time));
                if chunk.len() < WRITE_CHUNK_LENGTH {
                    break;
                }
                RwLockWriteGuard::bump(&mut state);
            }
        }
    }

    /// Makes the times before `since` unreadable, as far as they are complete, and frees their history.
    pub fn compact_to(&self, since: Timestamp) {
        let (mut state, _scope) = (self.state.write(), self.row_memory.enter());
        let since = since.min(self.get_upper()).max(state.since);
        state.since = since;
        state.errors.take_if(|errors| {
            errors.compact(since, &[]);
            errors.is_empty_from(since)
        });
        for table_index in 0..state.tables.len() {
            state.tables[table_index].compact_to(since);
            while state.tables[table_index].try_merge_bucket() {
                RwLockWriteGuard::bump(&mut state);
            }
        }
    }
}
