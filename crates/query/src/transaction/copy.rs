//! The rows of `COPY ... FROM`.

use std::borrow::Cow;

use tidemark_catalog::{Item, Table};
use tidemark_expr::ScalarExpr;
use tidemark_protocol::write::{SpillFile, SpilledWrites, get_write_buffer_bytes};
use tidemark_repr::memory::MemoryReservation;
use tidemark_repr::work::{charge_rows, charge_work, estimate_row_work};
use tidemark_repr::{Arena, Datum, DatumBuffer, Diff, RowBatch, RowBatchBuilder, RowPacker, RowRef, SqlResult};
use tidemark_sql::plan::{CopyFromPlan, OnConflict};

use super::Transaction;
use super::duplicate_keys::DuplicateFinder;
use super::mutation::WRITE_COST_FACTOR;
use super::table_writer::{TableWriter, generate_hidden_key, get_table};
use crate::{ReadSource, StatementContext};

/// An insert of several batches, each of which leaves memory before the next is checked.
pub(super) struct BulkInsert {
    file: SpillFile,
    writes: Vec<SpilledWrites>,
    keys: DuplicateFinder,
}

impl BulkInsert {
    pub(super) fn new() -> Self {
        Self { file: SpillFile::default(), writes: Vec::new(), keys: DuplicateFinder::new() }
    }
}

/// Removes and returns the first rows of `rows` whose checks need about the memory of one write buffer, however narrow they are.
fn split_row_prefix(rows: &mut RowBatch) -> RowBatch {
    /// The key, the reference and the index entries of one row.
    const ROW_OVERHEAD_BYTES: usize = 128;
    const MIN_ROW_COUNT: usize = 4096;
    let max_row_count = MIN_ROW_COUNT.max(get_write_buffer_bytes() / ROW_OVERHEAD_BYTES);
    if rows.len() <= max_row_count {
        return std::mem::take(rows);
    }
    let mut suffix = rows.clone();
    suffix.skip_entries(max_row_count);
    rows.split_prefix(rows.get_byte_size() - suffix.get_byte_size())
}

impl Transaction {
    /// Buffers the rows of a `COPY` and returns their number. After an error, the caller must roll the statement back.
    ///
    /// Each row of `batches` has one datum for each of the plan's columns. Without `CHANGES` the rows are inserted.
    /// With it, the diff of each is `UPSERT` or `DELETE`, and they are applied in order.
    pub async fn copy_rows(
        &mut self,
        plan: &CopyFromPlan,
        batches: impl ExactSizeIterator<Item = SqlResult<RowBatch>>,
        context: &StatementContext<'_>,
        source: &impl ReadSource,
    ) -> SqlResult<u64> {
        self.check_writable("COPY FROM")?;
        self.resolve_clock_reads(context, source).await?;
        self.reads.lock().target_tables.insert(plan.table.id);
        let (mut bulk_insert, mut row_count) = ((batches.len() > 1).then(BulkInsert::new), 0);
        let (mut batches, mut remaining) = (batches, RowBatch::default());
        loop {
            if remaining.is_empty() {
                let Some(rows) = batches.next() else { break };
                remaining = rows?;
            }
            let rows = split_row_prefix(&mut remaining);
            if !remaining.is_empty() && bulk_insert.is_none() {
                bulk_insert = Some(BulkInsert::new());
            }
            row_count += rows.len() as u64;
            if plan.is_changes {
                let writes = self.build_change_writes(plan, &rows, context, source).await?;
                self.writes.append_writes(writes)?;
                continue;
            }
            let mut completer = RowCompleter::new(get_table(&plan.table)?, &plan.columns, context);
            let completed = completer.complete_rows(&rows)?;
            let completed: Vec<&RowRef> = completed.iter().map(|(row, _)| row).collect();
            match &mut bulk_insert {
                Some(insert) => {
                    Box::pin(self.extend_bulk_insert(insert, &plan.table, &completed, context, source)).await?
                }
                None => drop(self.insert_rows(&plan.table, &completed, &OnConflict::Fail, &[], context, source).await?),
            }
        }
        bulk_insert.map_or(Ok(()), |insert| self.finish_bulk_insert(insert, &plan.table, context))?;
        Ok(row_count)
    }

    /// Checks `rows` against the table and the earlier statements, and spills them.
    pub(super) async fn extend_bulk_insert(
        &mut self,
        insert: &mut BulkInsert,
        item: &Item,
        rows: &[&RowRef],
        context: &StatementContext<'_>,
        source: &impl ReadSource,
    ) -> SqlResult<()> {
        let length = self.writes.get_length();
        self.insert_rows(item, rows, &OnConflict::Fail, &[], context, source).await?;
        insert.writes.extend(self.writes.detach_entries(length)?);
        if get_table(item)?.hidden_key.is_none() {
            insert.keys.add_rows(rows, item.get_key_columns(), &mut insert.file)?;
        }
        self.reads.lock().spill_keys(item.id, &mut insert.file)
    }

    /// Checks the batches of `insert` against each other, and buffers them.
    pub(super) fn finish_bulk_insert(
        &mut self,
        insert: BulkInsert,
        item: &Item,
        context: &StatementContext<'_>,
    ) -> SqlResult<()> {
        if let Some(values) = insert.keys.find_duplicate()? {
            let mut datums = vec![Datum::Null; item.get_columns().len()];
            item.get_key_columns().iter().zip(values.iter()).for_each(|(column, value)| datums[*column] = value);
            return Err(TableWriter::new(item, context)?.report_duplicate(&datums));
        }
        self.writes.attach_entries(insert.writes);
        Ok(())
    }
}

/// Turns the listed columns of an input row into a row with all stored columns.
pub(super) struct RowCompleter<'a> {
    table: &'a Table,
    columns: &'a [usize],
    /// Whether the input has all stored columns in order, so that its bytes can be reused.
    is_complete: bool,
    /// The columns that are not listed and have a default.
    defaults: Vec<(usize, Cow<'a, ScalarExpr>)>,
    /// Whether each row gets NULL instead of the defaults. Rows beyond its end get the defaults.
    pub(super) skips_defaults: Vec<bool>,
    buffer: DatumBuffer,
    packer: RowPacker,
    /// Covers what the defaults add to the rows.
    memory: MemoryReservation,
}

impl<'a> RowCompleter<'a> {
    pub(super) fn new(table: &'a Table, columns: &'a [usize], context: &StatementContext<'_>) -> Self {
        let unlisted = table.defaults.iter().enumerate().filter(|(column, _)| !columns.contains(column));
        let defaults = unlisted
            .filter_map(|(column, default)| Some((column, context.bind_expression(&default.as_ref()?.expression))));
        Self {
            table,
            columns,
            is_complete: columns.iter().copied().eq(0..table.columns.len()),
            defaults: defaults.collect(),
            skips_defaults: Vec::new(),
            buffer: DatumBuffer::default(),
            packer: RowPacker::new(),
            memory: MemoryReservation::default(),
        }
    }

    pub(super) fn complete_rows(&mut self, rows: &RowBatch) -> SqlResult<RowBatch> {
        if self.is_complete {
            return Ok(rows.clone());
        }
        let mut completed = RowBatchBuilder::with_capacity(rows.get_byte_size());
        self.process_rows(rows, |row, _, diff| {
            completed.push(row, diff);
            Ok(())
        })?;
        Ok(completed.finish())
    }

    /// Calls `process` with each completed row, its datums and its diff, and charges for it.
    pub(super) fn process_rows(
        &mut self,
        rows: &RowBatch,
        mut process: impl FnMut(&RowRef, &[Datum<'_>], Diff) -> SqlResult<()>,
    ) -> SqlResult<()> {
        let mut added_bytes = 0;
        for (index, (row, diff)) in rows.iter().enumerate() {
            charge_rows(WRITE_COST_FACTOR);
            self.complete_row(row, self.skips_defaults.get(index) == Some(&true), |completed, datums| {
                let byte_count = completed.as_bytes().len().saturating_sub(row.as_bytes().len());
                charge_work(estimate_row_work(0, byte_count));
                added_bytes += byte_count;
                process(completed, datums, diff)
            })?;
            self.memory.grow_to(added_bytes)?;
        }
        Ok(())
    }

    #[inline]
    fn complete_row(
        &mut self,
        row: &RowRef,
        skips_defaults: bool,
        process: impl FnOnce(&RowRef, &[Datum<'_>]) -> SqlResult<()>,
    ) -> SqlResult<()> {
        let arena = Arena::new();
        let mut datums = self.buffer.take();
        let row = if self.is_complete {
            datums.extend(row);
            row
        } else {
            datums.resize(self.table.columns.len(), Datum::Null);
            self.columns.iter().zip(row).for_each(|(column, datum)| datums[*column] = datum);
            for (column, default) in self.defaults.iter().filter(|_| !skips_defaults) {
                datums[*column] = default.evaluate(&[], &arena)?;
            }
            if let Some(column) = self.table.hidden_key {
                datums[column] = generate_hidden_key();
            }
            self.packer.pack(datums.iter().copied())
        };
        process(row, &datums)?;
        self.buffer.restore(datums);
        Ok(())
    }
}
