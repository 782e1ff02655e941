//! Conflict tests between a read set and changes to its partition.

use tidemark_protocol::write::{DELETE, MOVE, PartitionReads, PartitionWrites};
use tidemark_repr::hash::HashSet;
use tidemark_repr::{Key, KeyPacker, PartitionId, Row, Timestamp, UpdateBatch};

use super::filter_index::FilterIndex;
use crate::relative_changes::split_change;

/// Read access to the tables of a replica, as of its last applied cut. A partition that is absent
/// has been dropped, so nothing is known about its changes.
pub trait TableReader {
    /// Returns whether a bulk write is being applied.
    fn has_detached_partitions(&self) -> bool;

    /// Returns whether a further bulk write must wait until no partition is detached.
    fn is_draining(&self) -> bool;

    /// Returns whether `partition` is behind the last applied cut because of a bulk write. It must not be read then.
    fn is_detached(&self, partition: PartitionId) -> bool;

    /// Returns a timestamp at or after the last change to `partition`.
    fn get_last_write(&self, partition: PartitionId) -> Timestamp;

    /// Returns the current row with the primary key `key`.
    fn get_current_row(&self, partition: PartitionId, key: &Key) -> Option<Row>;

    /// Returns whether the rows with the primary keys `keys` are known to be the same at
    /// `timestamp` and now.
    fn are_keys_unchanged(&self, partition: PartitionId, keys: &[Key], timestamp: Timestamp) -> bool;

    /// Returns batches whose sum is the difference between the rows at `timestamp` and now, or
    /// `None` if that is no longer known. They may omit rows that pass no filter of `reads`.
    fn get_changes(&self, reads: &PartitionReads, timestamp: Timestamp) -> Option<impl Iterator<Item = UpdateBatch>>;
}

/// Returns whether an applied cut after `read_timestamp` may have changed what `reads` covers.
pub fn has_applied_conflict(reads: &PartitionReads, read_timestamp: Timestamp, tables: &impl TableReader) -> bool {
    let partition = reads.partition;
    if tables.get_last_write(partition) <= read_timestamp {
        return false;
    }
    if reads.is_whole || !tables.are_keys_unchanged(partition, &reads.keys, read_timestamp) {
        return true;
    }
    if reads.filters.is_empty() {
        return false;
    }
    let filters = FilterIndex::new(&reads.filters);
    let mut is_match = filters.create_matcher();
    tables
        .get_changes(reads, read_timestamp)
        .is_none_or(|mut batches| batches.any(|batch| batch.rows.iter().any(|(row, _)| is_match(row))))
}

/// Returns whether `writes` adds, replaces or deletes a row that passes one of `filters`.
///
/// The old row is taken from the tables. If another pending write replaces it first, that write is
/// tested against the same filters, so no matching row is missed.
pub fn has_filter_conflict(filters: &FilterIndex, writes: &PartitionWrites, tables: &impl TableReader) -> bool {
    if filters.is_empty() {
        return false;
    }
    let mut is_match = filters.create_matcher();
    // A row from before an `ADD COLUMN` gets its last columns only when it is applied.
    let column_count = filters.read_columns.last().map_or(0, |column| column + 1);
    // So does an upsert get its kept columns.
    let reads_kept_column = writes.kept_columns.iter().any(|column| filters.read_columns.contains(column));
    let mut new_rows = writes.changes.iter().filter(|(_, diff)| *diff != DELETE);
    new_rows.any(|(row, diff)| diff == MOVE || reads_kept_column || row.count_columns() < column_count || is_match(row))
        || extract_keys(writes)
            .any(|key| tables.get_current_row(writes.partition, &key).is_some_and(|old_row| is_match(&old_row)))
}

/// Returns the primary keys that the changes in `writes` name.
pub fn extract_keys(writes: &PartitionWrites) -> impl Iterator<Item = Key> {
    let mut packer = KeyPacker::new();
    writes.changes.iter().flat_map(move |(entry, diff)| {
        let (deleted_key, row) = split_change(entry, diff, writes.key_columns.len());
        let deleted_key = deleted_key.map(|key| Key::from_bytes(packer.pack(key)));
        deleted_key.into_iter().chain(row.map(|row| Key::from_bytes(packer.pack_columns(row, &writes.key_columns))))
    })
}

/// A read set that must not change until its transaction is decided.
pub struct ProtectedReads {
    keys: HashSet<Key>,
    filters: FilterIndex,
    is_whole: bool,
}

impl ProtectedReads {
    /// Indexes `reads`.
    pub fn new(reads: &PartitionReads) -> Self {
        Self {
            keys: reads.keys.iter().cloned().collect(),
            filters: FilterIndex::new(&reads.filters),
            is_whole: reads.is_whole,
        }
    }

    /// Returns the keys of the read set, if it has nothing else.
    pub fn as_keys(&self) -> Option<&HashSet<Key>> {
        (!self.is_whole && self.filters.is_empty()).then_some(&self.keys)
    }

    /// Returns whether `writes`, whose keys are `keys`, may change the read set.
    pub fn is_changed_by(&self, writes: &PartitionWrites, keys: &[Key], tables: &impl TableReader) -> bool {
        self.is_whole
            || writes.may_change_any_row()
            || keys.iter().any(|key| self.keys.contains(key))
            || has_filter_conflict(&self.filters, writes, tables)
    }
}
