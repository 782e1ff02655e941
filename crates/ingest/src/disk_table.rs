//! Applies the writes of a replay to a table whose rows are in a [`RowFile`].
//!
//! # Invariant
//!
//! The rows, and the sum of the changes at each timestamp, are those that a [`TableWriter`](crate::table_writer::TableWriter) produces.

use std::cell::Cell;
use std::io;

use tidemark_protocol::write::PartitionWrites;
use tidemark_repr::{Key, RowBatch, RowBatchBuilder};

use crate::relative_changes::resolve_changes;
use crate::row_file::{RowFile, RowIndex};
use crate::table_writer::{SLICE_BYTES, SLICE_CHANGE_COUNT};

/// Applies `writes` to `index`, and passes their changes to `emit` in batches of bounded size. It blocks.
pub fn apply_writes(
    file: &mut RowFile,
    index: &mut RowIndex,
    mut writes: PartitionWrites,
    mut emit: impl FnMut(RowBatch) -> io::Result<()>,
) -> io::Result<()> {
    if writes.may_change_any_row() {
        while let Some(rows) = file.take_rows(index, SLICE_BYTES)? {
            let mut retractions = RowBatchBuilder::new();
            rows.iter().for_each(|(row, _)| retractions.push(row, -1));
            emit(retractions.finish())?;
        }
        return Ok(());
    }
    let mut changes = RowBatchBuilder::new();
    loop {
        let failure = Cell::new(None);
        let find_row = |key: &Key| file.find_row(index, key).map_err(|error| failure.set(Some(error))).ok()?;
        let (rows, change_count) = resolve_changes(&find_row, &writes, SLICE_CHANGE_COUNT, SLICE_BYTES);
        failure.take().map_or(Ok(()), Err)?;
        for (key, new_row) in rows {
            let old_row = file.replace_row(index, &key, new_row.as_deref())?;
            if old_row != new_row {
                old_row.iter().for_each(|row| changes.push(row, -1));
                new_row.iter().for_each(|row| changes.push(row, 1));
            }
            if changes.get_byte_size() >= SLICE_BYTES {
                emit(changes.finish())?;
            }
        }
        if change_count == writes.changes.len() {
            return if changes.is_empty() { Ok(()) } else { emit(changes.finish()) };
        }
        writes.changes.skip_entries(change_count);
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};
    use tidemark_protocol::write::{ADD_COPY, CLEAR, DELETE, MOVE, REMOVE_COPY, UPSERT};
    use tidemark_repr::{CollectionId, Datum, Diff, PartitionId, Row};
    use tidemark_store::Selection;

    use super::*;
    use crate::tables::{Tables, UnboundedWriter};

    const PARTITION: PartitionId = PartitionId::new(CollectionId(1), 0);

    /// Rows have 3 or 4 columns, as around an `ADD COLUMN`.
    fn generate_change(random: &mut StdRng, has_key: bool) -> (Row, Diff) {
        let [id, other_id] = [0; 2].map(|_| Datum::Int(random.random_range(0..300)));
        let text = "d".repeat(if random.random_bool(0.02) { 300_000 } else { random.random_range(0..3) });
        let columns = [id, Datum::Int(random.random_range(0..3)), Datum::Text(&text), Datum::Bool(true)];
        let columns = columns.into_iter().take(random.random_range(3..=4));
        match (has_key, random.random_range(0..5)) {
            (false, kind) => {
                let row = Row::pack([Datum::Uuid([random.random_range(0..4); 16])]);
                (row, if kind < 3 { ADD_COPY } else { REMOVE_COPY })
            }
            (true, 0) => (Row::pack([id]), DELETE),
            (true, 1) => (Row::pack([other_id].into_iter().chain(columns)), MOVE),
            (true, _) => (Row::pack(columns), UPSERT),
        }
    }

    fn generate_writes(random: &mut StdRng, has_key: bool) -> PartitionWrites {
        let changes = match random.random_bool(0.03) {
            true => [(Row::EMPTY, CLEAR)].into_iter().collect(),
            false => (0..random.random_range(1..200)).map(|_| generate_change(random, has_key)).collect(),
        };
        let kept_columns = if has_key && random.random_bool(0.3) { vec![2] } else { Vec::new() };
        PartitionWrites { partition: PARTITION, key_columns: vec![0], changes, kept_columns }
    }

    #[test]
    fn the_rows_and_the_changes_equal_those_of_a_table_in_memory() {
        let mut file = RowFile::create(&std::env::temp_dir()).unwrap();
        for seed in 0..8 {
            let (mut random, has_key) = (StdRng::seed_from_u64(seed), seed % 4 != 0);
            let (mut index, mut tables) = (RowIndex::new(&[0]), Tables::default());
            let store = tables.ensure_table(PARTITION, &[0]).store.clone();
            for timestamp in 1..=20 {
                let writes = Vec::from_iter((0..3).map(|_| generate_writes(&mut random, has_key)));
                tables.apply_writes(PARTITION, timestamp, writes.clone(), &mut UnboundedWriter).unwrap();
                tables.advance_upper(timestamp + 1);
                let (mut actual, mut expected) = (RowBatchBuilder::new(), RowBatchBuilder::new());
                for writes in writes {
                    let record_changes = |rows| {
                        actual.push_batch(&rows);
                        Ok(())
                    };
                    apply_writes(&mut file, &mut index, writes, record_changes).unwrap();
                }
                store
                    .read_changes(timestamp - 1, timestamp)
                    .unwrap()
                    .for_each(|batch| expected.push_batch(&batch.rows));
                assert!(actual.finish_consolidated() == expected.finish_consolidated(), "seed {seed} at {timestamp}");
            }
            let mut difference = RowBatchBuilder::new();
            store.read(20, &Selection::All, |row, count| difference.push(row, -count)).unwrap();
            while let Some(rows) = file.take_rows(&mut index, 1000).unwrap() {
                difference.push_batch(&rows);
            }
            assert!(difference.finish_consolidated().is_empty(), "seed {seed} has other rows");
        }
    }
}
