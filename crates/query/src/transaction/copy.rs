//! The rows of `COPY ... FROM`.

use std::borrow::Cow;

use tidemark_catalog::Table;
use tidemark_expr::ScalarExpr;
use tidemark_repr::memory::MemoryReservation;
use tidemark_repr::work::{charge_rows, charge_work, estimate_row_work};
use tidemark_repr::{Arena, Datum, DatumBuffer, Diff, RowBatch, RowBatchBuilder, RowPacker, RowRef, SqlResult};
use tidemark_sql::plan::{CopyFromPlan, OnConflict};

use super::Transaction;
use super::mutation::WRITE_COST_FACTOR;
use super::table_writer::{generate_hidden_key, get_table};
use crate::{ReadSource, StatementContext};

impl Transaction {
    /// Buffers the rows of a `COPY` and returns their number. On an error it has no effect.
    ///
    /// Each of `rows` has one datum for each of the plan's columns. Without `CHANGES` the rows are inserted.
    /// With it, the diff of each is `UPSERT` or `DELETE`, and they are applied in order.
    pub async fn copy_rows(
        &mut self,
        plan: &CopyFromPlan,
        rows: &RowBatch,
        context: &StatementContext<'_>,
        source: &impl ReadSource,
    ) -> SqlResult<u64> {
        self.check_writable("COPY FROM")?;
        self.resolve_clock_reads(context, source).await?;
        self.reads.lock().target_tables.insert(plan.table.id);
        if !plan.is_changes {
            let mut completer = RowCompleter::new(get_table(&plan.table)?, &plan.columns, context);
            let completed = completer.complete_rows(rows)?;
            let completed: Vec<&RowRef> = completed.iter().map(|(row, _)| row).collect();
            let result = self.insert_rows(&plan.table, &completed, &OnConflict::Fail, &[], context, source).await?;
            return Ok(result.row_count);
        }
        let writes = self.build_change_writes(plan, rows, context, source).await?;
        self.writes.append_writes(writes)?;
        Ok(rows.len() as u64)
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
