//! Operators that keep no state between steps.

use smallvec::SmallVec;
use tidemark_columnar::{BatchEvaluator, Column, ColumnBatch, ColumnType, PackedRows, Selection};
use tidemark_expr::{Mfp, ScalarExpr, TableFunction};
use tidemark_repr::{Arena, Datum, Diff, Row, RowBatchBuilder, SqlResult, WorkingSet};

use crate::consolidation::take_consolidated;
use crate::graph::{BATCH_BYTES, BATCH_ROWS, ColumnList, Operator, Output, RowEmitter, list_needed_columns};

/// Encodes the rows of `batch`, with NULL for each column that is not needed.
pub(super) fn pack_needed_columns(batch: &ColumnBatch, is_needed: &[bool]) -> PackedRows {
    let nulls = Column::new_null(batch.get_row_count());
    let columns =
        batch.get_columns().iter().zip(is_needed).map(|(column, is_needed)| if *is_needed { column } else { &nulls });
    PackedRows::pack_columns(&ColumnList::from_iter(columns), batch.get_row_count())
}

/// Lists the distinct columns that `expressions` read, in ascending order.
pub(super) fn list_read_columns<'a>(expressions: impl IntoIterator<Item = &'a ScalarExpr>) -> Vec<usize> {
    Vec::from_iter(std::collections::BTreeSet::from_iter(expressions.into_iter().flat_map(ScalarExpr::list_columns)))
}

/// Returns the input column of which the output `column` of `mfp` is the only use.
pub(super) fn find_only_copy(mfp: &Mfp, column: usize) -> Option<usize> {
    let input_column = mfp.projection[column];
    let is_unread = |scalar: &ScalarExpr| !scalar.list_columns().contains(&input_column);
    let copy_count = mfp.projection.iter().filter(|other| **other == input_column).count();
    (input_column < mfp.input_arity && copy_count == 1 && mfp.list_scalars().all(is_unread)).then_some(input_column)
}

/// Emits constant rows in the first step.
pub(crate) struct Values {
    rows: Vec<Vec<ScalarExpr>>,
}

impl Values {
    pub fn new(rows: &[Vec<ScalarExpr>]) -> Self {
        let rows = rows.to_vec();
        Self { rows }
    }
}

impl Operator for Values {
    /// The operator has no input.
    fn push_batch(&mut self, _: usize, _: &ColumnBatch, _: &mut Output) -> SqlResult<()> {
        Ok(())
    }

    fn list_input_columns(&self, _: usize, _: &[bool]) -> Vec<usize> {
        Vec::new()
    }

    fn flush_step(&mut self, output: &mut Output) -> SqlResult<()> {
        let mut emitter = RowEmitter::default();
        for expressions in std::mem::take(&mut self.rows) {
            let arena = Arena::new();
            let datums = (expressions.iter()).map(|expression| expression.evaluate(&[], &arena));
            emitter.emit_result(&Row::try_pack(datums), 1, output)?;
        }
        emitter.flush_rows(output)
    }
}

/// Multiplies the diffs of all its inputs: a union for the factor 1, a negation for -1.
pub(crate) struct Scale {
    pub factor: Diff,
}

impl Operator for Scale {
    fn push_batch(&mut self, _: usize, batch: &ColumnBatch, output: &mut Output) -> SqlResult<()> {
        if self.factor == 1 {
            return output.emit_batch(batch);
        }
        let diffs = batch.get_diffs().iter().map(|diff| diff * self.factor).collect();
        output.emit_batch(&ColumnBatch::from_columns(batch.get_columns().to_vec(), diffs))
    }

    fn list_input_columns(&self, _: usize, is_needed: &[bool]) -> Vec<usize> {
        list_needed_columns(is_needed).collect()
    }

    fn has_redundant_output(&self, _: bool) -> bool {
        true
    }
}

/// Emits the net change of each row at the end of the step.
#[derive(Default)]
pub(crate) struct Consolidate {
    updates: RowBatchBuilder,
}

impl Operator for Consolidate {
    fn push_batch(&mut self, _: usize, batch: &ColumnBatch, output: &mut Output) -> SqlResult<()> {
        let rows = pack_needed_columns(batch, &output.consumers.is_needed);
        self.updates.extend(rows.iter().zip(batch.get_diffs().iter().copied()));
        Ok(())
    }

    fn list_input_columns(&self, _: usize, is_needed: &[bool]) -> Vec<usize> {
        list_needed_columns(is_needed).collect()
    }

    fn find_copied_column(&self, column: usize) -> Option<(usize, usize)> {
        Some((0, column))
    }

    fn flush_step(&mut self, output: &mut Output) -> SqlResult<()> {
        if self.updates.is_empty() {
            return Ok(());
        }
        let rows = take_consolidated(&mut std::mem::take(&mut self.updates));
        output.emit_rows(&rows)
    }

    fn has_redundant_output(&self, _: bool) -> bool {
        false
    }
}

/// Maps, filters and projects.
pub(crate) struct Transform {
    evaluator: BatchEvaluator,
    /// The ascending output columns that `evaluator` omits, because they are copies that no consumer needs.
    omitted_columns: Vec<usize>,
}

impl Transform {
    pub fn new(mfp: Mfp) -> Self {
        Self { evaluator: BatchEvaluator::new(mfp), omitted_columns: Vec::new() }
    }
}

impl Operator for Transform {
    fn push_batch(&mut self, _: usize, batch: &ColumnBatch, output: &mut Output) -> SqlResult<()> {
        let mut selection = batch.select_all();
        while !selection.is_empty() {
            let mut result = ColumnBatch::default();
            selection = self.evaluator.evaluate_step(batch, selection, &mut result);
            self.omitted_columns.iter().for_each(|column| result.insert_null_column(*column));
            output.emit_errors(result.get_errors())?;
            output.emit_batch(&result)?;
        }
        self.evaluator.release_buffers();
        Ok(())
    }

    fn list_working_set(&self, working_set: &mut WorkingSet) {
        self.evaluator.list_working_set(working_set);
        working_set.add_buffer(&self.omitted_columns);
    }

    fn find_copied_column(&self, column: usize) -> Option<(usize, usize)> {
        Some((0, find_only_copy(self.evaluator.get_mfp(), column)?))
    }

    /// A computed column stays, because it can fail.
    fn set_needed_columns(&mut self, is_needed: &[bool]) {
        let mfp = self.evaluator.get_mfp();
        let kept_columns: Vec<usize>;
        (kept_columns, self.omitted_columns) =
            (0..is_needed.len()).partition(|column| is_needed[*column] || mfp.projection[*column] >= mfp.input_arity);
        if !self.omitted_columns.is_empty() {
            self.evaluator = BatchEvaluator::new(mfp.clone().project(kept_columns));
        }
    }

    fn list_input_columns(&self, _: usize, _: &[bool]) -> Vec<usize> {
        Vec::from_iter(self.evaluator.get_mfp().list_input_columns())
    }
}

/// Appends each row of a table function.
pub(crate) struct FlatMap {
    input_arity: usize,
    function: TableFunction,
    arguments: Vec<ScalarExpr>,
    read_columns: Vec<usize>,
    with_ordinality: bool,
}

impl FlatMap {
    pub fn new(input_arity: usize, function: &TableFunction, arguments: &[ScalarExpr], with_ordinality: bool) -> Self {
        let (function, read_columns) = (function.clone(), list_read_columns(arguments));
        Self { input_arity, function, arguments: arguments.to_vec(), read_columns, with_ordinality }
    }
}

/// The output rows of a [`FlatMap`] that are not emitted yet.
struct GeneratedRows<'a> {
    input_columns: &'a [Column],
    input_diffs: &'a [Diff],
    /// The input row of each.
    rows: Vec<u32>,
    /// The size of the variable-length values in those.
    input_bytes: usize,
    values: Vec<Column>,
}

impl GeneratedRows<'_> {
    #[inline]
    fn emit_row<'d>(
        &mut self,
        row: usize,
        datums: impl Iterator<Item = Datum<'d>>,
        output: &mut Output,
    ) -> SqlResult<()> {
        self.rows.push(row as u32);
        self.values.iter_mut().zip(datums).for_each(|(column, datum)| column.push(datum));
        let encoded = self.input_columns.iter().zip(&output.consumers.is_needed);
        let encoded = encoded.filter(|(column, is_needed)| **is_needed && column.get_type() == ColumnType::Encoded);
        self.input_bytes += encoded.map(|(column, _)| column.get_encoded(row).as_bytes().len()).sum::<usize>();
        let byte_count = self.input_bytes + self.values.iter().map(Column::get_encoded_size).sum::<usize>();
        if self.rows.len() >= BATCH_ROWS || byte_count >= BATCH_BYTES { self.flush_rows(output) } else { Ok(()) }
    }

    fn flush_rows(&mut self, output: &mut Output) -> SqlResult<()> {
        let (rows, mut diffs) = (Selection::Indexes(&self.rows), Vec::new());
        rows.map_values(self.input_diffs, &mut diffs, |diff| diff);
        let copies =
            self.input_columns.iter().zip(&output.consumers.is_needed).map(|(column, is_needed)| match is_needed {
                true => column.gather_rows(rows),
                false => Column::new_null(rows.len()),
            });
        let columns = copies.chain(self.values.iter_mut().map(std::mem::take)).collect();
        self.rows.clear();
        self.input_bytes = 0;
        output.emit_batch(&ColumnBatch::from_columns(columns, diffs))
    }
}

impl Operator for FlatMap {
    fn push_batch(&mut self, _: usize, batch: &ColumnBatch, output: &mut Output) -> SqlResult<()> {
        let (input_columns, input_diffs, mut arena) = (batch.get_columns(), batch.get_diffs(), Arena::new());
        let values = vec![Column::default(); output.consumers.is_needed.len() - self.input_arity];
        let mut generated = GeneratedRows { input_columns, input_diffs, rows: Vec::new(), input_bytes: 0, values };
        let mut datums = vec![Datum::Null; self.input_arity];
        for (row, diff) in input_diffs.iter().enumerate() {
            arena.reset();
            self.read_columns.iter().for_each(|column| input_columns[*column].load_datum(row, &mut datums[*column]));
            let arguments = self.arguments.iter().map(|argument| argument.evaluate(&datums, &arena));
            let (mut ordinals, mut is_aborted) = ((1..).map(Datum::Int), false);
            let result = arguments.collect::<SqlResult<SmallVec<[Datum; 4]>>>().and_then(|arguments| {
                self.function.evaluate(&arguments, &arena, &mut |values| {
                    let ordinal = ordinals.next().filter(|_| self.with_ordinality);
                    generated
                        .emit_row(row, values.iter().copied().chain(ordinal), output)
                        .inspect_err(|_| is_aborted = true)
                })
            });
            match result {
                Err(error) if !is_aborted => output.emit_error(error, *diff)?,
                other => other?,
            }
        }
        generated.flush_rows(output)
    }

    fn list_input_columns(&self, _: usize, is_needed: &[bool]) -> Vec<usize> {
        list_needed_columns(&is_needed[..self.input_arity]).chain(self.read_columns.iter().copied()).collect()
    }
}
