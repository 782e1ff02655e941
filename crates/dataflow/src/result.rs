//! The output rows of a step. They are encoded here, once.

use std::ops::Range;

use tidemark_columnar::{ColumnBatch, PackedRows};
use tidemark_repr::{Datum, Diff, Row, RowBatch, RowBatchBuilder, RowPacker, RowRef, SqlResult};

use crate::consolidation::take_consolidated;
use crate::graph::{Limits, list_columns};

/// The size from which the rows of a step are passed to its [`ChunkSink`].
pub(crate) const CHUNK_BYTES: usize = 64 << 10;

/// Receives the output of a step in unconsolidated parts. An `Err` ends the evaluation.
pub(crate) type ChunkSink = Box<dyn FnMut(RowBatch) -> SqlResult<()> + Send>;

/// Where a row can occur again among the updates of one step.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Repetition {
    #[default]
    Anywhere,
    /// Only as an insertion that directly follows and cancels its retraction.
    Adjacent,
}

/// Collects and consolidates the rows of a step.
#[derive(Default)]
pub(crate) struct ResultRows {
    pub repetition: Repetition,
    /// The runs of columns that arrive as one value each, in ascending order.
    pub fused_columns: Vec<Range<usize>>,
    pub sink: Option<ChunkSink>,
    /// The output that `sink` has not received.
    rows: RowBatchBuilder,
    /// A retraction at the end of the last batch, which the next batch can cancel.
    held_update: Option<(Row, Diff)>,
}

impl ResultRows {
    fn encode_rows(&self, batch: &ColumnBatch) -> PackedRows {
        let (columns, row_count, mut packer) = (batch.get_columns(), batch.get_row_count(), RowPacker::new());
        if self.fused_columns.is_empty() {
            return PackedRows::pack_columns(&list_columns(batch), row_count);
        }
        let mut rows = PackedRows::with_capacity(row_count, 2 * batch.count_encoded_bytes());
        for row in 0..row_count {
            let mut next_column = 0;
            for run in &self.fused_columns {
                columns[next_column..run.start].iter().for_each(|column| column.write_value(row, &mut packer));
                match columns[run.start].get_datum(row) {
                    Datum::Bytes(values) => packer.push_row(RowRef::from_bytes(values)),
                    _ => packer.extend(run.clone().map(|_| Datum::Null)),
                }
                next_column = run.end;
            }
            columns[next_column..].iter().for_each(|column| column.write_value(row, &mut packer));
            rows.push_concatenation(packer.as_row(), None);
            packer.clear();
        }
        rows
    }

    pub fn push_batch(&mut self, batch: &ColumnBatch, limits: &Limits) -> SqlResult<()> {
        let rows = self.encode_rows(batch);
        if self.rows.is_empty() {
            // Most entries have a header of two bytes.
            self.rows = RowBatchBuilder::with_capacity(rows.get_byte_size() + 2 * batch.get_row_count());
        }
        let held_update = self.held_update.take();
        let mut previous = held_update.as_ref().map(|(row, diff)| (&**row, *diff));
        for (row, &diff) in rows.iter().zip(batch.get_diffs()) {
            match previous.replace((row, diff)) {
                Some((previous_row, previous_diff)) if previous_diff == -diff && previous_row == row => previous = None,
                Some((previous_row, previous_diff)) => self.rows.push(previous_row, previous_diff),
                None => {}
            }
        }
        match previous {
            Some((row, diff @ ..0)) => self.held_update = Some((row.to_row(), diff)),
            _ => self.rows.extend(previous),
        }
        self.drain_to_sink(limits)
    }

    /// The `rows` must not repeat unless they may do so [anywhere](Repetition::Anywhere).
    pub fn push_rows(&mut self, rows: &RowBatch, limits: &Limits) -> SqlResult<()> {
        self.rows.push_batch(rows);
        self.drain_to_sink(limits)
    }

    fn drain_to_sink(&mut self, limits: &Limits) -> SqlResult<()> {
        limits.check_usage(self.rows.get_byte_size())?;
        match &mut self.sink {
            Some(sink) if self.rows.get_byte_size() >= CHUNK_BYTES => sink(self.rows.finish()),
            _ => Ok(()),
        }
    }

    /// Ends the step, and returns the rows that `sink` has not received, with one entry per row.
    pub fn finish_step(&mut self) -> RowBatch {
        self.sink = None;
        let mut rows = std::mem::take(&mut self.rows);
        if let Some((row, diff)) = self.held_update.take() {
            rows.push(&row, diff);
        }
        match self.repetition {
            Repetition::Anywhere => take_consolidated(&mut rows),
            Repetition::Adjacent => rows.finish(),
        }
    }
}
