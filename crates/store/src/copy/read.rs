//! The reads of a [`PartitionCopy`]. Each appends to a builder, whose added rows are meaningless after a miss.

use std::time::Duration;

use parking_lot::{MappedRwLockReadGuard, RwLockReadGuard};
use smallvec::SmallVec;
use tidemark_repr::{Key, RowBatchBuilder, Timestamp, planted};

use super::diff_log::LogPosition;
use super::keyed_table::KeyedTable;
use super::{CopyState, PartitionCopy};
use crate::cursor::STEP_BYTES;
use crate::{KeyRange, ScanOrder};

/// A writer holds the lock for microseconds. One that takes longer has been preempted.
const LOCK_TIMEOUT: Duration = Duration::from_micros(200);
/// The keys of one step of a range.
const RANGE_STEP_KEY_COUNT: usize = 32;
/// The limit on the rows that [`PartitionCopy::read_all`] copies under the lock.
const MAX_SCAN_BYTES: usize = 4 * STEP_BYTES;

/// Why a copy gives no answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CopyMiss {
    /// The writer has the lock.
    Locked,
    /// The timestamp is not below the upper.
    Incomplete,
    /// The copy lacks the index that the read needs.
    Unindexed,
    /// The timestamp is compacted or may have errors, or the rows are too many or too large.
    Unavailable,
}

/// A lookup that holds the lock of its copy. A caller with several takes each step for all of them before the next, so
/// that their cache misses overlap.
pub struct KeyLookup<'a> {
    table: MappedRwLockReadGuard<'a, KeyedTable>,
    keys: &'a [Key],
    first_hash: u32,
    /// `None` if no update is later than the read.
    earlier_timestamp: Option<Timestamp>,
}

impl KeyLookup<'_> {
    #[inline]
    fn find_horizon(&self) -> LogPosition {
        self.earlier_timestamp.map_or(LogPosition::MAX, |timestamp| self.table.log.find_horizon(timestamp))
    }

    /// Starts loading the rows of the first key.
    pub fn prefetch_rows(&self) {
        self.table.prefetch_rows(self.first_hash, self.find_horizon());
    }

    /// Appends the rows of the keys, unless they exceed `row_limit` or 256 KiB.
    pub fn read_rows(self, row_limit: usize, output: &mut RowBatchBuilder) -> Result<(), CopyMiss> {
        let (horizon, max_length, max_bytes) =
            (self.find_horizon(), output.len() + row_limit, output.get_byte_size() + STEP_BYTES);
        for (index, key) in self.keys.iter().enumerate() {
            let hash = if index == 0 { self.first_hash } else { self.table.hash_key(key) };
            self.table.read_key(hash, key, horizon, output).ok_or(CopyMiss::Unavailable)?;
            if output.len() > max_length || output.get_byte_size() > max_bytes {
                return Err(CopyMiss::Unavailable);
            }
        }
        Ok(())
    }
}

/// The part of a range that has not been read.
pub struct RangeCursor<'a> {
    range: &'a KeyRange,
    lower: Key,
    upper: Key,
}

impl<'a> RangeCursor<'a> {
    /// Creates a cursor at the start of `range`.
    pub fn new(range: &'a KeyRange) -> Self {
        let (lower, upper) = range.to_half_open_bounds();
        Self { range, lower, upper }
    }

    /// Returns whether all keys have been read.
    pub fn is_exhausted(&self) -> bool {
        self.lower >= self.upper
    }
}

impl PartitionCopy {
    /// Locks the state, if `timestamp` is readable.
    #[inline]
    fn lock_state(&self, timestamp: Timestamp, may_wait: bool) -> Result<RwLockReadGuard<'_, CopyState>, CopyMiss> {
        // The upper is read first, so every update below it is in the state.
        if timestamp >= self.get_upper() && !planted::is_active("skipped-upper-check") {
            return Err(CopyMiss::Incomplete);
        }
        let state = if may_wait { self.state.try_read_for(LOCK_TIMEOUT) } else { self.state.try_read() };
        let state = state.ok_or(CopyMiss::Locked)?;
        let is_compacted = timestamp < state.since && !planted::is_active("skipped-since-check");
        if is_compacted || state.errors.is_some() { Err(CopyMiss::Unavailable) } else { Ok(state) }
    }

    /// Starts reading the rows at `timestamp` whose `columns` equal one of `keys`. `may_wait` allows a short wait for the
    /// writer. A caller that holds another lookup must not wait, because that would block the writer of its copy.
    pub fn start_lookup<'a>(
        &'a self,
        timestamp: Timestamp,
        (columns, keys): (&[usize], &'a [Key]),
        may_wait: bool,
    ) -> Result<KeyLookup<'a>, CopyMiss> {
        let state = self.lock_state(timestamp, may_wait)?;
        let earlier_timestamp = (timestamp < state.written_timestamp).then_some(timestamp);
        let table = RwLockReadGuard::try_map(state, |state| state.find_table(columns));
        let table = table.map_err(|_| CopyMiss::Unindexed)?;
        let first_hash = keys.first().map_or(0, |key| table.hash_key(key));
        table.prefetch_bucket(first_hash);
        earlier_timestamp.inspect(|_| table.log.prefetch_timestamps());
        Ok(KeyLookup { table, keys, first_hash, earlier_timestamp })
    }

    /// Appends the rows at `timestamp` of the next keys of `cursor`, in its order. It reads at most `key_limit` keys.
    pub fn read_range(
        &self,
        timestamp: Timestamp,
        cursor: &mut RangeCursor<'_>,
        key_limit: usize,
        output: &mut RowBatchBuilder,
    ) -> Result<(), CopyMiss> {
        let state = self.lock_state(timestamp, true)?;
        let table = state.find_table(&cursor.range.columns).ok_or(CopyMiss::Unindexed)?;
        let mut keys = table.ordered_keys.as_ref().ok_or(CopyMiss::Unindexed)?.iter_range(&cursor.lower, &cursor.upper);
        let is_descending = cursor.range.order == ScanOrder::Descending;
        let mut keys = std::iter::from_fn(|| if is_descending { keys.next_back() } else { keys.next() });
        let step = keys.by_ref().take(key_limit.clamp(1, RANGE_STEP_KEY_COUNT)).map(|key| (table.hash_key(key), key));
        let step: SmallVec<[_; RANGE_STEP_KEY_COUNT]> =
            step.inspect(|(hash, _)| table.prefetch_bucket(*hash)).collect();
        let (horizon, max_bytes) = (table.log.find_horizon(timestamp), output.get_byte_size() + STEP_BYTES);
        step.iter().for_each(|(hash, _)| table.prefetch_rows(*hash, horizon));
        for (hash, key) in &step {
            let result = table.read_key(*hash, key, horizon, output);
            result.filter(|()| output.get_byte_size() <= max_bytes).ok_or(CopyMiss::Unavailable)?;
        }
        match (keys.next(), step.last()) {
            (Some(_), Some((_, last_key))) if is_descending => cursor.upper = Key::clone(last_key),
            (Some(next_key), _) => cursor.lower = next_key.clone(),
            (None, _) => cursor.upper = Key::EMPTY,
        }
        Ok(())
    }

    /// Appends all rows at `timestamp`, unless the copy has more than `row_limit` at present, or they exceed 1 MiB.
    pub fn read_all(
        &self,
        timestamp: Timestamp,
        row_limit: usize,
        output: &mut RowBatchBuilder,
    ) -> Result<(), CopyMiss> {
        let state = self.lock_state(timestamp, true)?;
        let table = Some(&state.tables[0]).filter(|table| table.is_small(row_limit)).ok_or(CopyMiss::Unavailable)?;
        table.read_all(table.log.find_horizon(timestamp), output, MAX_SCAN_BYTES).ok_or(CopyMiss::Unavailable)
    }
}

impl CopyState {
    #[inline]
    fn find_table(&self, columns: &[usize]) -> Option<&KeyedTable> {
        self.tables.iter().find(|table| table.key.columns.iter().eq(columns))
    }
}
