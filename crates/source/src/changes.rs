//! Uncommitted changes to the tables of a source, of any size. None needs a read: the logs resolve those that depend on stored rows.

use std::collections::BTreeMap;

use tidemark_catalog::Item;
use tidemark_protocol::write::{
    CLEAR, CommitRequest, PartitionWrites, SpillFile, SpilledWrites, get_write_buffer_bytes,
};
use tidemark_repr::{CollectionId, Datum, Diff, PartitionId, Row, RowBatch, RowBatchBuilder, RowRef, SqlResult};

/// Runs up to this size are spilled together.
const MAX_GROUPED_RUN_BYTES: usize = 64 << 10;
const MAX_GROUP_LENGTH: usize = 4096;
/// The header of a run with its allocations.
const RUN_OVERHEAD_BYTES: usize = 2 * size_of::<Run>();

/// Consecutive changes to one table that keep the same columns.
struct Run {
    header: PartitionWrites,
    changes: RowBatchBuilder,
    /// A `CLEAR` must be alone in its run.
    is_clear: bool,
}

impl Run {
    fn into_writes(mut self) -> PartitionWrites {
        PartitionWrites { changes: self.changes.finish(), ..self.header }
    }
}

/// The changes of each table, in order.
#[derive(Default)]
pub struct Changes {
    file: SpillFile,
    spilled: Vec<SpilledWrites>,
    /// They follow `spilled`.
    runs: BTreeMap<CollectionId, Vec<Run>>,
    buffered_bytes: usize,
    total_bytes: usize,
}

impl Changes {
    /// Returns the approximate size of all changes.
    pub fn get_byte_size(&self) -> usize {
        self.total_bytes
    }

    pub fn count_changes(&self) -> usize {
        let buffered_counts = self.runs.values().flatten().map(|run| run.changes.len());
        self.spilled.iter().map(|spilled| spilled.change_count).chain(buffered_counts).sum()
    }

    /// Reads the changes of each table in order, a few batches at a time.
    pub fn read_batches(&self) -> impl Iterator<Item = SqlResult<Vec<RowBatch>>> {
        let read_group =
            |spilled: &SpilledWrites| Ok(spilled.read_group()?.into_iter().map(|writes| writes.changes).collect());
        let buffered = Vec::from_iter(self.runs.values().flatten().map(|run| Ok(vec![run.changes.to_batch()])));
        self.spilled.iter().map(read_group).chain(buffered)
    }

    /// Removes the changes of `table`, and returns them.
    pub fn take_table(&mut self, table: CollectionId) -> Self {
        let spilled =
            Vec::from_iter(self.spilled.extract_if(.., |spilled| spilled.header.partition.collection == table));
        let runs = self.runs.remove(&table).unwrap_or_default();
        let buffered_bytes = runs.iter().map(|run| run.changes.get_byte_size() + RUN_OVERHEAD_BYTES).sum();
        let total_bytes = buffered_bytes + spilled.iter().map(SpilledWrites::get_byte_size).sum::<usize>();
        self.buffered_bytes = self.buffered_bytes.saturating_sub(buffered_bytes);
        self.total_bytes = self.total_bytes.saturating_sub(total_bytes);
        Self { file: SpillFile::default(), spilled, runs: [(table, runs)].into(), buffered_bytes, total_bytes }
    }

    /// Appends a change of the given `kind`, such as `UPSERT`, to `table`.
    pub fn push_change(&mut self, table: &Item, row: &RowRef, kind: Diff, kept_columns: &[usize]) -> SqlResult<()> {
        let (runs, is_clear) = (self.runs.entry(table.id).or_default(), kind == CLEAR);
        let mut byte_count = row.as_bytes().len() + 2;
        if is_clear || runs.last().is_none_or(|run| run.is_clear || run.header.kept_columns != kept_columns) {
            let header = PartitionWrites {
                partition: PartitionId::new(table.id, 0),
                key_columns: table.get_key_columns().to_vec(),
                changes: RowBatch::default(),
                kept_columns: kept_columns.to_vec(),
            };
            runs.push(Run { header, changes: RowBatchBuilder::new(), is_clear });
            byte_count += RUN_OVERHEAD_BYTES;
        }
        runs.last_mut().expect("a run is open").changes.push(row, kind);
        self.buffered_bytes += byte_count;
        self.total_bytes += byte_count;
        self.spill_if_full()
    }

    /// Appends the deletion of all rows of `table`.
    pub fn clear_table(&mut self, table: &Item) -> SqlResult<()> {
        self.push_change(table, &Row::EMPTY, CLEAR, &[])
    }

    /// Appends the `later` changes.
    pub fn append_changes(&mut self, later: Self) -> SqlResult<()> {
        if !later.spilled.is_empty() {
            self.spill_runs()?;
            self.spilled.extend(later.spilled);
        }
        for (table, later_runs) in later.runs {
            self.runs.entry(table).or_default().extend(later_runs);
        }
        self.buffered_bytes += later.buffered_bytes;
        self.total_bytes += later.total_bytes;
        self.spill_if_full()
    }

    fn spill_if_full(&mut self) -> SqlResult<()> {
        if self.buffered_bytes > get_write_buffer_bytes() { self.spill_runs() } else { Ok(()) }
    }

    fn spill_runs(&mut self) -> SqlResult<()> {
        for runs in std::mem::take(&mut self.runs).into_values() {
            // Rows that alternate in their kept columns have one run each, whose headers must not stay in memory.
            let mut writes = runs.into_iter().map(Run::into_writes).peekable();
            while let Some(first) = writes.next() {
                let is_small = |writes: &PartitionWrites| writes.changes.get_byte_size() <= MAX_GROUPED_RUN_BYTES;
                if !is_small(&first) {
                    self.spilled.push(self.file.append_writes(first)?);
                    continue;
                }
                let others = std::iter::from_fn(|| writes.next_if(is_small)).take(MAX_GROUP_LENGTH - 1);
                self.spilled.push(self.file.append_group(&Vec::from_iter([first].into_iter().chain(others)))?);
            }
        }
        self.buffered_bytes = 0;
        Ok(())
    }

    /// Returns a blind write of the changes.
    pub fn into_request(self) -> CommitRequest {
        let writes = self.runs.into_values().flatten().map(Run::into_writes).collect();
        CommitRequest { spilled_writes: self.spilled, writes, ..CommitRequest::default() }
    }
}

/// Returns the hidden key for `ADD_COPY` and `REMOVE_COPY` of the row with these `values`. This is an on-disk format. The hash is
/// cryptographic, because the upstream's users choose the values.
pub fn compute_hidden_key<'a>(values: impl Iterator<Item = Option<&'a [u8]>>) -> Datum<'static> {
    let mut context = ring::digest::Context::new(&ring::digest::SHA256);
    for value in values {
        context.update(&value.map_or(u32::MAX, |bytes| bytes.len() as u32).to_le_bytes());
        context.update(value.unwrap_or_default());
    }
    Datum::Uuid(*context.finish().as_ref().first_chunk().expect("SHA-256 has 32 bytes"))
}

#[cfg(test)]
mod tests {
    use tidemark_catalog::{Catalog, DEFAULT_SCHEMA, QualifiedName, build_source_table};
    use tidemark_protocol::write::{UPSERT, enable_spills};
    use tidemark_repr::{Column, ScalarType};

    use super::*;

    #[test]
    fn rows_that_alternate_in_their_kept_columns_are_spilled_with_few_headers() {
        const ROW_COUNT: i64 = 100_000;
        enable_spills(std::env::temp_dir(), 1 << 20);
        let (name, mut catalog) =
            (QualifiedName { schema: DEFAULT_SCHEMA.into(), item: "notes".into() }, Catalog::default());
        let columns = vec![Column::new("id", ScalarType::Int8), Column::new("body", ScalarType::Text)];
        catalog.apply(&build_source_table(&name, "postgres", columns, vec![0]).unwrap(), 0).unwrap();
        let (table, mut changes) = (catalog.find_item(DEFAULT_SCHEMA, "notes").unwrap(), Changes::default());
        let expected = Vec::from_iter(
            (0..ROW_COUNT).map(|id| (Row::pack([Datum::Int(id), Datum::Null]), vec![1; id as usize % 2])),
        );
        expected.iter().for_each(|(row, kept_columns)| changes.push_change(table, row, UPSERT, kept_columns).unwrap());
        let CommitRequest { spilled_writes, writes, .. } = changes.into_request();
        assert!((1..100).contains(&spilled_writes.len()), "{} headers", spilled_writes.len());
        let mut actual = Vec::new();
        for writes in spilled_writes.iter().flat_map(|spilled| spilled.read_group().unwrap()).chain(writes) {
            actual.extend(writes.changes.iter().map(|(row, _)| (row.to_row(), writes.kept_columns.clone())));
        }
        assert!(actual == expected);
    }
}
