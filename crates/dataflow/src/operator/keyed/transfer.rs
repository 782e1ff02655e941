//! The [export and import](crate::transfer) of the table of a keyed operator.

use tidemark_columnar::{Column, PackedRows};
use tidemark_repr::work::charge_rows;
use tidemark_repr::{Row, RowBatch, SqlResult};

use super::{Keyed, KeyedOperator, Table};
use crate::graph::{BATCH_ROWS, ColumnList, Output, decode_batch, list_columns};
use crate::operator::operands::Updates;
use crate::state::{HashCursor, Slot};
use crate::transfer::{
    PendingInput, RangeColumns, RowFilter, StateReader, StateWriter, TransferableState, project_range_columns,
    select_range_columns,
};

/// The assumed size of an entry, for choosing how far the cursor moves at once.
const ESTIMATED_ENTRY_BYTES: usize = 16;
/// The cursor passes at most this many classes at once, whose cache misses overlap.
const MAX_CLASS_COUNT: usize = 128;

/// The progress of one operator's export.
pub(super) struct Export {
    cursor: HashCursor,
    /// How far the cursor moves next. It shrinks if entries are large.
    class_count: usize,
    filter: Option<RowFilter>,
    /// The operands of each port.
    inputs: Vec<PendingInput>,
}

impl Export {
    /// Keeps those of `updates` whose keys are exported.
    #[cold]
    pub fn record_updates<O: KeyedOperator>(
        &mut self,
        operator: &O,
        port: usize,
        updates: Updates,
        table: &mut Table<O>,
    ) {
        let (key_columns, row_count) = (&updates.columns[..operator.get_key_arity()], updates.diffs.len());
        let is_passed = table.test_passed_keys(&self.cursor, key_columns, row_count);
        if is_passed.contains(&true) {
            let rows = PackedRows::pack_columns(updates.columns, row_count);
            let passed =
                (0..row_count).filter(|row| is_passed[*row]).map(|row| (rows.get_row(row), updates.diffs[row]));
            let filter = &mut self.filter;
            self.inputs[port]
                .record_updates(passed.filter(|(row, _)| filter.as_mut().is_none_or(|filter| filter.accepts_row(row))));
        }
    }
}

impl<O: KeyedOperator> Keyed<O> {
    fn import_input(&mut self, reader: &mut StateReader, output: &mut Output) -> SqlResult<()> {
        for port in 0..self.operands.len() {
            let (rows, arity) = (reader.read_value::<RowBatch>()?, self.operands[port].get_mfp().get_output_arity());
            let (mut updates, is_needed) = (rows.iter(), vec![true; arity]);
            while let Some(batch) = decode_batch(&mut updates, rows.len(), &is_needed, &[]) {
                charge_rows(batch.get_row_count());
                let updates = Updates { columns: &list_columns(&batch), diffs: batch.get_diffs() };
                self.operator.apply_updates(port, updates, &mut self.table, output)?;
            }
        }
        self.operator.flush_step(&mut self.table, output)
    }

    /// Imports the next batch of entries, and returns whether more may follow.
    fn import_entries(&mut self, reader: &mut StateReader, cell_count: usize) -> SqlResult<bool> {
        let (mut slots, mut cells) = (Vec::<(Row, O::State)>::with_capacity(BATCH_ROWS), Vec::<O::Cell>::new());
        while slots.len() < BATCH_ROWS
            && let Some(slot) = reader.read_value()?
        {
            slots.push(slot);
            (0..cell_count).try_for_each(|_| reader.read_value().map(|cell| cells.push(cell)))?;
        }
        let (entry_count, mut cells) = (slots.len(), cells.into_iter());
        charge_rows(entry_count);
        let mut cursors = Vec::from_iter(slots.iter().map(|(key, _)| key.iter()));
        let columns = Vec::from_iter((0..self.get_key_arity()).map(|_| Column::decode_values(&mut cursors)));
        let entries = self.table.find_or_insert_keys(&ColumnList::from_iter(&columns), entry_count).entries;
        for (entry, (key, value)) in entries.into_iter().zip(slots) {
            self.operator.record_imported_state(&value);
            *self.table.get_slot_mut(entry) = Slot { key, value };
            self.table.get_cells_mut(entry).iter_mut().zip(&mut cells).for_each(|(target, cell)| *target = cell);
        }
        Ok(entry_count == BATCH_ROWS)
    }

    fn list_key_range_columns(&self, inputs: &[RangeColumns]) -> Vec<RangeColumns> {
        let keys = self.operands.iter().map(|operands| &operands.get_mfp().projection[..self.get_key_arity()]);
        inputs.iter().zip(keys).map(|(input, key)| project_range_columns(input, key)).collect()
    }

    /// See [`Operator::map_range_columns`](crate::graph::Operator::map_range_columns).
    pub(super) fn find_output_range_columns(&self, inputs: &[RangeColumns]) -> Option<RangeColumns> {
        let key_indexes = select_range_columns(&self.list_key_range_columns(inputs))?;
        Some(key_indexes.into_iter().map(|index| self.operator.list_key_copies(index)).collect())
    }
}

impl<O: KeyedOperator> TransferableState for Keyed<O> {
    fn start_export(&mut self, filter: Option<RowFilter>) {
        let inputs = self.operands.iter().map(|_| PendingInput::default()).collect();
        self.export = Some(Box::new(Export { cursor: self.table.create_cursor(), class_count: 1, filter, inputs }));
    }

    fn end_export(&mut self) {
        self.export = None;
    }

    fn export_part(&mut self, writer: &mut StateWriter) -> SqlResult<bool> {
        let (export, table) = (self.export.as_mut().expect("the export has started"), &self.table);
        export.inputs.iter_mut().try_for_each(|input| writer.write_uncounted_value(&input.take_updates()?))?;
        self.operator.export_unkeyed_state(writer)?;
        writer.write_uncounted_value(&if export.filter.is_none() { table.get_entry_count() } else { 0 })?;
        while !export.cursor.is_exhausted()
            && let free_bytes @ 1.. = writer.get_free_bytes()
        {
            let class_count = export.class_count.min(free_bytes.div_ceil(ESTIMATED_ENTRY_BYTES));
            let mut entries = table.advance_cursor(&mut export.cursor, class_count);
            charge_rows(class_count.div_ceil(4));
            if let Some(filter) = &mut export.filter {
                entries.retain(|entry| filter.accepts_row(&table.get_slot(*entry).key));
            }
            entries.iter().for_each(|entry| O::prefetch_state(&table.get_slot(*entry).value));
            for entry in entries {
                let Slot { key, value } = table.get_slot(entry);
                writer.write_value(&Some((key, value)))?;
                table.get_cells(entry).iter().try_for_each(|cell| writer.write_value(cell))?;
            }
            export.class_count = if writer.get_free_bytes() == 0 { 1 } else { MAX_CLASS_COUNT.min(2 * class_count) };
            writer.record_skipped_bytes(4 * class_count);
        }
        writer.write_uncounted_value(&None::<()>)?;
        Ok(export.cursor.is_exhausted())
    }

    fn import_part(&mut self, reader: &mut StateReader, output: &mut Output) -> SqlResult<()> {
        self.import_input(reader, output)?;
        self.operator.import_unkeyed_state(reader)?;
        let entry_count: usize = reader.read_value()?;
        output.check_limits(entry_count.saturating_mul(size_of::<Slot<O::State>>()))?;
        self.table.reserve_entries(entry_count);
        let cell_count = self.operator.create_cells().len();
        while self.import_entries(reader, cell_count)? {}
        Ok(())
    }

    fn find_filter_columns(&self, inputs: &[RangeColumns], _: &[bool]) -> Option<Vec<usize>> {
        select_range_columns(&self.list_key_range_columns(inputs))
    }
}
