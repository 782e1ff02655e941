//! The changes of sources whose effect depends on the stored rows. Every replica resolves them when it applies a cut, so a source never
//! has to read its tables.
//!
//! # Invariant
//!
//! The `n` copies of a row in a table without a key have the numbers `0..n`.

use tidemark_protocol::write::{ADD_COPY, CLEAR, DELETE, MOVE, PartitionWrites, REMOVE_COPY, UPSERT};
use tidemark_repr::hash::HashMap;
use tidemark_repr::work::charge_rows;
use tidemark_repr::{Datum, Diff, Key, Row, RowBatch, RowBatchBuilder, RowPacker, RowRef, Timestamp};
use tidemark_store::{Change, Partition};

/// The rows that a `CLEAR` deletes at once.
const CLEARED_ROW_COUNT: usize = 8192;

/// Returns the key that an entry of the given `kind` deletes, and the row that it names.
pub fn split_change(entry: &RowRef, kind: Diff, key_length: usize) -> (Option<&RowRef>, Option<&RowRef>) {
    match kind {
        DELETE => (Some(entry), None),
        CLEAR => (None, None),
        MOVE => Some(entry.split_at(key_length)).unzip(),
        _ => (None, Some(entry)),
    }
}

/// Deletes all rows of `store`.
pub fn clear_rows(store: &Partition, timestamp: Timestamp) {
    let mut cursor = Some(0);
    while let Some(start) = cursor {
        let keys;
        (keys, cursor) = store.list_latest_keys(start, CLEARED_ROW_COUNT);
        charge_rows(keys.len());
        store.apply_upserts(timestamp, keys.iter().map(Change::Delete));
    }
}

/// The latest rows of a store, with changes that are not applied yet.
struct Overlay<'a> {
    store: &'a Partition,
    rows: HashMap<Key, Option<Row>>,
    changes: RowBatchBuilder,
}

impl Overlay<'_> {
    fn get_row(&self, key: &Key) -> Option<Row> {
        self.rows.get(key).cloned().unwrap_or_else(|| self.store.get_latest_row(key))
    }

    fn upsert_row(&mut self, row: &RowRef) {
        self.rows.insert(Key::from_columns(row, self.store.get_key_columns()), Some(row.to_row()));
        self.changes.push(row, UPSERT);
    }

    fn delete_key(&mut self, key: &RowRef) {
        self.rows.insert(Key::pack(key), None);
        self.changes.push(key, DELETE);
    }

    /// Counts the copies of the row with `hash` by an exponential search.
    fn count_copies(&self, hash: Datum<'_>) -> u32 {
        let has_copy = |number| self.get_row(&Key::pack([number_copy(hash, number)])).is_some();
        let (mut count, mut step) = (0, 1);
        while has_copy(count + step - 1) {
            (count, step) = (count + step, 2 * step);
        }
        while step > 1 {
            step /= 2;
            count += if has_copy(count + step - 1) { step } else { 0 };
        }
        count
    }
}

fn number_copy(hash: Datum<'_>, number: u32) -> Datum<'static> {
    let Datum::Uuid(mut key) = hash else { unreachable!("a hidden key is a uuid") };
    key[12..].copy_from_slice(&number.to_be_bytes());
    Datum::Uuid(key)
}

/// Returns upserts of whole rows and deletes that have the effect of `writes`, which is no `CLEAR`, on the latest rows of `store`.
pub fn resolve_changes(store: &Partition, writes: &PartitionWrites) -> RowBatch {
    let mut overlay = Overlay { store, rows: HashMap::default(), changes: RowBatchBuilder::new() };
    let mut packer = RowPacker::new();
    for (entry, kind) in &writes.changes {
        charge_rows(1);
        let (deleted_key, row) = split_change(entry, kind, writes.key_columns.len());
        let Some(row) = row else {
            overlay.delete_key(entry);
            continue;
        };
        if let ADD_COPY | REMOVE_COPY = kind {
            let (mut datums, column) = (row.unpack(), writes.key_columns[0]);
            match (kind, overlay.count_copies(datums[column])) {
                (ADD_COPY, count) => {
                    datums[column] = number_copy(datums[column], count);
                    overlay.upsert_row(packer.pack(datums));
                }
                (_, 0) => {}
                (_, count) => overlay.delete_key(packer.pack([number_copy(datums[column], count - 1)])),
            }
            continue;
        }
        let old_key = deleted_key.map_or_else(|| Key::from_columns(row, &writes.key_columns), Key::pack);
        let row =
            overlay.get_row(&old_key).map_or(row, |old_row| packer.merge_upsert(row, &old_row, &writes.kept_columns));
        deleted_key.into_iter().for_each(|key| overlay.delete_key(key));
        overlay.upsert_row(row);
    }
    overlay.changes.finish()
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};
    use tidemark_repr::{CollectionId, PartitionId};
    use tidemark_store::Selection;

    use super::*;
    use crate::tables::Tables;

    #[test]
    fn a_table_without_a_key_is_a_multiset() {
        let (mut random, mut tables, mut expected) = (StdRng::seed_from_u64(1), Tables::default(), [0_usize; 3]);
        let partition = PartitionId::new(CollectionId(1), 0);
        let build_writes = |changes| PartitionWrites { partition, key_columns: vec![1], changes, kept_columns: vec![] };
        for timestamp in (10..2000).step_by(10) {
            let mut writes = Vec::new();
            for _ in 0..3 {
                if random.random_bool(0.03) {
                    expected = [0; 3];
                    writes.push(build_writes([(Row::EMPTY, CLEAR)].into_iter().collect()));
                }
                let changes = (0..8).map(|_| {
                    let (value, is_added) = (random.random_range(0..3), random.random_bool(0.6));
                    expected[value] = if is_added { expected[value] + 1 } else { expected[value].saturating_sub(1) };
                    let row = Row::pack([Datum::Int(value as i64), Datum::Uuid([value as u8; 16])]);
                    (row, if is_added { ADD_COPY } else { REMOVE_COPY })
                });
                writes.push(build_writes(changes.collect()));
            }
            tables.apply_writes(partition, timestamp, &writes);
            tables.advance_upper(timestamp + 2);
            let mut actual = [0; 3];
            let count_row = |row: &RowRef, _| actual[row.get_datum(0).as_int().unwrap() as usize] += 1;
            tables.ensure_table(partition, &[1]).store.read(timestamp, &Selection::All, count_row).unwrap();
            assert_eq!(actual, expected, "at timestamp {timestamp}");
        }
    }
}
