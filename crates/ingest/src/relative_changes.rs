//! The changes of sources whose effect depends on the stored rows. Every replica resolves them when it applies a cut, so a source never
//! has to read its tables.
//!
//! # Invariant
//!
//! The `n` copies of a row in a table without a key have the numbers `0..n`.

use std::collections::BTreeMap;

use tidemark_protocol::write::{ADD_COPY, CLEAR, DELETE, MOVE, PartitionWrites, REMOVE_COPY};
use tidemark_repr::work::charge_rows;
use tidemark_repr::{Datum, Diff, Key, Row, RowPacker, RowRef};

/// The result of some changes for each key that they name. `None` deletes its row.
pub type ResolvedRows = BTreeMap<Key, Option<Row>>;

/// Returns the key that an entry of the given `kind` deletes, and the row that it names.
pub fn split_change(entry: &RowRef, kind: Diff, key_length: usize) -> (Option<&RowRef>, Option<&RowRef>) {
    match kind {
        DELETE => (Some(entry), None),
        CLEAR => (None, None),
        MOVE => Some(entry.split_at(key_length)).unzip(),
        _ => (None, Some(entry)),
    }
}

/// The latest rows of a table, with changes that are not applied yet.
struct Overlay<'a> {
    find_stored_row: &'a dyn Fn(&Key) -> Option<Row>,
    key_columns: &'a [usize],
    rows: ResolvedRows,
    /// The size of `rows`, which have only the last version of each row.
    byte_count: usize,
}

impl Overlay<'_> {
    fn get_row(&self, key: &Key) -> Option<Row> {
        self.rows.get(key).cloned().unwrap_or_else(|| (self.find_stored_row)(key))
    }

    fn set_row(&mut self, key: Key, row: Option<Row>) {
        let key_bytes = key.len();
        let measure_entry = |row: &Option<Row>| key_bytes + row.as_ref().map_or(0, |row| row.as_bytes().len());
        self.byte_count += measure_entry(&row);
        self.byte_count -= self.rows.insert(key, row).as_ref().map_or(0, measure_entry);
    }

    fn upsert_row(&mut self, row: &RowRef) {
        self.set_row(Key::from_columns(row, self.key_columns), Some(row.to_row()));
    }

    fn delete_key(&mut self, key: &RowRef) {
        self.set_row(Key::pack(key), None);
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

/// Returns the effect of the first changes of `writes`, which is no `CLEAR`, on the rows of `find_stored_row`, and their number. It
/// stops once the result has `limit_count` keys, or `limit_bytes` more than its first change can need.
pub fn resolve_changes(
    find_stored_row: &dyn Fn(&Key) -> Option<Row>,
    writes: &PartitionWrites,
    limit_count: usize,
    limit_bytes: usize,
) -> (ResolvedRows, usize) {
    let mut overlay =
        Overlay { find_stored_row, key_columns: &writes.key_columns, rows: ResolvedRows::new(), byte_count: 0 };
    let (mut packer, mut change_count, mut first_bytes) = (RowPacker::new(), 0, 0);
    for (entry, kind) in &writes.changes {
        // Further updates of one large row then need no slice each, whose changelog would have all its versions.
        first_bytes = if change_count == 1 { overlay.byte_count } else { first_bytes };
        if overlay.rows.len() >= limit_count || overlay.byte_count >= first_bytes + limit_bytes {
            break;
        }
        change_count += 1;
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
    (overlay.rows, change_count)
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};
    use tidemark_repr::{CollectionId, PartitionId};
    use tidemark_store::Selection;

    use super::*;
    use crate::tables::{Tables, UnboundedWriter};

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
            tables.apply_writes(partition, timestamp, writes, &mut UnboundedWriter).unwrap();
            tables.advance_upper(timestamp + 2);
            let mut actual = [0; 3];
            let count_row = |row: &RowRef, _| actual[row.get_datum(0).as_int().unwrap() as usize] += 1;
            tables.ensure_table(partition, &[1]).store.read(timestamp, &Selection::All, count_row).unwrap();
            assert_eq!(actual, expected, "at timestamp {timestamp}");
        }
    }
}
