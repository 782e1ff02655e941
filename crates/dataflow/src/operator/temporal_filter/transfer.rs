//! The [export and import](crate::transfer) of a schedule. Its keys are timestamps, and the cursor passes them in ascending order.

use tidemark_repr::work::charge_rows;
use tidemark_repr::{Datum, Diff, RowBatch, RowPacker, RowRef, SqlError, SqlResult, Timestamp, planted};

use super::Schedule;
use crate::graph::Output;
use crate::transfer::{PendingInput, RangeColumns, RowFilter, StateReader, StateWriter, TransferableState};

/// The progress of a schedule's export.
pub(super) struct Export {
    /// The first timestamp that is not exported, or `None` at the end.
    cursor: Option<Timestamp>,
    filter: Option<RowFilter>,
    /// Each row follows its timestamp.
    input: PendingInput,
    packer: RowPacker,
    /// Whether the importer lacks the current errors. They are rare, so they are sent whole.
    has_changed_errors: bool,
}

impl Export {
    /// Keeps the update if its `timestamp` is exported.
    #[cold]
    pub fn record_update(&mut self, timestamp: Timestamp, result: Result<&RowRef, &SqlError>, diff: Diff) {
        let Ok(row) = result else { return self.has_changed_errors = true };
        if self.cursor.is_none_or(|cursor| timestamp < cursor)
            && self.filter.as_mut().is_none_or(|filter| filter.accepts_row(row))
        {
            self.packer.clear();
            self.packer.push(Datum::Int(timestamp.cast_signed()));
            self.packer.push_row(row);
            self.input.record_updates([(self.packer.as_row(), diff)]);
        }
    }
}

impl TransferableState for Schedule {
    fn start_export(&mut self, filter: Option<RowFilter>) {
        let (input, packer) = Default::default();
        self.export = Some(Box::new(Export { cursor: Some(0), filter, input, packer, has_changed_errors: true }));
    }

    fn end_export(&mut self) {
        self.export = None;
    }

    fn export_part(&mut self, writer: &mut StateWriter) -> SqlResult<bool> {
        let export = self.export.as_mut().expect("the export has started");
        if export.filter.is_some() && !self.errors.is_empty() {
            return Err(SqlError::unsupported("dividing scheduled errors among hash ranges"));
        }
        while writer.get_free_bytes() > 0
            && let Some(cursor) = export.cursor
        {
            let next = self.rows.range(cursor..).next().filter(|_| !planted::is_active("export-drops-schedule"));
            export.cursor = next.and_then(|(timestamp, _)| timestamp.checked_add(1));
            let Some((timestamp, rows)) = next else { break };
            rows.visit_rows(|row, diff| {
                charge_rows(1);
                writer.record_skipped_bytes(row.as_bytes().len() + size_of::<Timestamp>());
                export.record_update(*timestamp, Ok(row), diff);
                export.input.check_size()
            })?;
        }
        let errors = std::mem::take(&mut export.has_changed_errors).then_some(&self.errors);
        let first_timestamp = self.get_first_timestamp().unwrap_or(Timestamp::MAX);
        let export = self.export.as_mut().expect("the export has started");
        writer.write_uncounted_value(&(export.input.take_updates()?, errors, first_timestamp))?;
        Ok(export.cursor.is_none())
    }

    fn import_part(&mut self, reader: &mut StateReader, _: &mut Output) -> SqlResult<()> {
        let (updates, errors, first_timestamp): (RowBatch, Option<_>, Timestamp) = reader.read_value()?;
        charge_rows(updates.len());
        for (update, diff) in &updates {
            let timestamp =
                update.get_datum(0).as_int().ok_or_else(|| SqlError::internal("an update has no timestamp"))?;
            self.add_update(timestamp.cast_unsigned(), Ok(update.split_at(1).1), diff);
        }
        if let Some(errors) = errors {
            self.errors = errors;
        }
        // The exporter has emitted the earlier updates.
        self.rows = self.rows.split_off(&first_timestamp);
        while let Some(entry) = self.errors.first_entry().filter(|entry| entry.key().0 < first_timestamp) {
            entry.remove();
        }
        Ok(())
    }

    fn find_filter_columns(&self, inputs: &[RangeColumns], is_needed: &[bool]) -> Option<Vec<usize>> {
        inputs[0].iter().map(|part| part.iter().copied().find(|column| is_needed[*column])).collect()
    }
}
