//! Execution of an [`Mfp`] on a batch.
//!
//! [Kernels](crate::predicate) filter first. The row evaluator runs the other predicates and the map expressions on the
//! remaining rows, unless a [program](crate::program) computes them a column at a time. The projected input columns are gathered.
//!
//! **Invariant:** each row has the result or the error of [`MfpEvaluator::evaluate_datums`]. A row that any predicate
//! rejects raises no error, so a predicate that cannot fail may run first. Kernels read no mapped column, so the other
//! expressions keep their order, and the first error is the same.

use std::convert::identity;

use tidemark_expr::{Mfp, MfpEvaluator};
use tidemark_repr::limits::MAX_ROW_BYTES;
use tidemark_repr::work::{Work, charge_rows, charge_work, estimate_row_work};
use tidemark_repr::{Datum, DatumBuffer, SqlError, SqlResult, SqlState, WorkingSet};

use crate::expression::MAX_COMPUTED_BYTES;
use crate::packed_rows::MAX_FIXED_VALUE_BYTES;
use crate::predicate::{Predicate, TRUE};
use crate::program::ColumnProgram;
use crate::rows::decode_value;
use crate::{Column, ColumnBatch, ColumnType, Selection};

/// The most rows of one step. Their truth values and indexes fit the first-level cache.
const MAX_STEP_ROWS: usize = 2048;
/// The size of the copied values, or of the computed ones, after which a step ends.
const MAX_STEP_BYTES: usize = 1 << 20;

/// A compiled [`Mfp`] with its scratch buffers.
///
/// ```
/// use tidemark_columnar::{BatchEvaluator, ColumnBatch};
/// use tidemark_expr::{Comparison, Mfp, ScalarExpr};
/// use tidemark_repr::{Datum, Row};
///
/// let input = ColumnBatch::from_rows(&(0..5).map(|id| (Row::pack([Datum::Int(id)]), 1)).collect());
/// let predicate = ScalarExpr::new_comparison(Comparison::Gt, ScalarExpr::Column(0), ScalarExpr::new_literal(2));
/// let mut evaluator = BatchEvaluator::new(Mfp::new(1).filter([predicate]));
/// let (mut selection, mut output) = (input.select_all(), ColumnBatch::default());
/// while !selection.is_empty() {
///     selection = evaluator.evaluate_step(&input, selection, &mut output);
/// }
/// assert_eq!(output.get_columns()[0].as_fixed64(), Some(&[3, 4][..]));
/// ```
#[derive(Debug)]
pub struct BatchEvaluator {
    mfp: Mfp,
    input_columns: Vec<usize>,
    kernels: Vec<Predicate>,
    /// Has the predicates without a kernel, and projects the mapped output columns.
    residual: Box<MfpEvaluator>,
    has_residual: bool,
    residual_columns: Vec<usize>,
    /// A faster form of `residual`, if it has one.
    program: Option<ColumnProgram>,
    datums: DatumBuffer,
    truths: Vec<u8>,
    accepted_rows: Vec<u32>,
    failed_rows: Vec<(u32, SqlError)>,
}

impl BatchEvaluator {
    /// Compiles `mfp`, whose parameters and context values must be bound.
    pub fn new(mfp: Mfp) -> Self {
        let (mut residual, mut kernels) = (mfp.clone(), Vec::new());
        residual.projection.retain(|column| *column >= mfp.input_arity);
        for predicate in std::mem::take(&mut residual.predicates) {
            match Predicate::compile_expression(&predicate, mfp.input_arity) {
                Some(kernel) => kernels.push(kernel),
                None => residual.predicates.push(predicate),
            }
        }
        Self {
            input_columns: Vec::from_iter(mfp.list_input_columns()),
            mfp,
            kernels,
            residual_columns: Vec::from_iter(residual.list_input_columns()),
            program: ColumnProgram::compile_mfp(&residual),
            has_residual: !residual.predicates.is_empty() || !residual.projection.is_empty(),
            residual: Box::new(MfpEvaluator::new(residual)),
            datums: DatumBuffer::default(),
            truths: Vec::new(),
            accepted_rows: Vec::new(),
            failed_rows: Vec::new(),
        }
    }

    /// Returns what it evaluates.
    pub fn get_mfp(&self) -> &Mfp {
        &self.mfp
    }

    /// Transforms a prefix of `selection`, whose indexes must be strictly ascending, and returns the rest.
    ///
    /// It appends the results to `output`, and each error with the diff of its row. The errors of `input` are not copied.
    /// A step takes at least one row, and ends after 2,048 rows or 1 MiB of copied or computed variable-length values.
    /// The caller bounds its memory by consuming `output` between steps.
    #[must_use = "the returned rows are not evaluated yet"]
    pub fn evaluate_step<'s>(
        &mut self,
        input: &ColumnBatch,
        selection: Selection<'s>,
        output: &mut ColumnBatch,
    ) -> Selection<'s> {
        let step = selection.split_at(MAX_STEP_ROWS).0;
        if let Selection::Indexes(indexes) = step {
            assert!(indexes.is_sorted_by(|left, right| left < right), "the selection is not strictly ascending");
        }
        let is_complete =
            |index: &usize| input.get_columns().get(*index).is_some_and(|column| column.missing.is_empty());
        let row_count = output.extend_with(self.mfp.get_output_arity(), |columns, diffs| {
            let row_count = if self.input_columns.iter().all(is_complete) {
                self.evaluate_columns(input.get_columns(), step, columns)
            } else {
                self.evaluate_padded(input, step, columns)
            };
            Selection::Indexes(&self.accepted_rows).map_values(input.get_diffs(), diffs, identity);
            row_count
        });
        for (row, error) in &self.failed_rows {
            output.push_error(error.clone(), input.get_diffs()[*row as usize]);
        }
        selection.split_at(row_count).1
    }

    /// Adds the heap memory that every step reads.
    pub fn list_working_set(&self, working_set: &mut WorkingSet) {
        working_set.add_buffer(&self.input_columns);
        working_set.add_buffer(&self.mfp.projection);
        self.kernels.iter().for_each(|kernel| kernel.list_working_set(working_set));
        self.program.iter().for_each(|program| program.list_working_set(working_set));
    }

    /// Frees the buffers of the last step, for a caller with so many evaluators that they would not stay in the cache.
    pub fn release_buffers(&mut self) {
        (self.truths, self.accepted_rows, self.failed_rows) = Default::default();
    }

    /// Returns the index in the input of each row that the last step appended.
    pub fn get_accepted_rows(&self) -> &[u32] {
        &self.accepted_rows
    }

    /// Returns the index in the input and the error of each row that failed in the last step.
    pub fn get_failed_rows(&self) -> &[(u32, SqlError)] {
        &self.failed_rows
    }

    /// Like `evaluate_columns`, on a copy of the rows in which the missing values have their defaults.
    fn evaluate_padded(&mut self, input: &ColumnBatch, step: Selection<'_>, output: &mut [Column]) -> usize {
        let Mfp { padding, input_arity, .. } = &self.mfp;
        let step = step.split_at(1 + MAX_STEP_BYTES / padding.as_bytes().len().max(1)).0;
        let step = input.split_by_bytes(step, MAX_STEP_BYTES).next().unwrap_or(step);
        let mut padded = vec![Column::default(); *input_arity];
        for &index in &self.input_columns {
            let padding_index = (index + padding.count_columns()).checked_sub(*input_arity);
            let default = padding_index.map_or(Datum::Null, |padding_index| padding.get_datum(padding_index));
            match input.get_columns().get(index) {
                Some(source) if source.missing.is_empty() => padded[index].extend_from(source, step),
                source => step.iter().for_each(|row| {
                    let source = source.filter(|source| !source.missing.contains(row));
                    padded[index].push(source.map_or(default, |source| source.get_datum(row)));
                }),
            }
        }
        let row_count = self.evaluate_columns(&padded, (0..step.len()).into(), output);
        for row in self.accepted_rows.iter_mut().chain(self.failed_rows.iter_mut().map(|(row, _)| row)) {
            *row = step.get_row(*row as usize) as u32;
        }
        row_count
    }

    /// Sets the accepted and the failed rows of a prefix of `step`, appends its results, and returns its length.
    fn evaluate_columns(&mut self, input: &[Column], step: Selection<'_>, output: &mut [Column]) -> usize {
        self.failed_rows.clear();
        self.apply_kernels(input, step);
        let (mut next_row, copied_bytes) = self.limit_copied_bytes(input);
        let max_copied_row_bytes = copied_bytes + MAX_FIXED_VALUE_BYTES * output.len();
        if max_copied_row_bytes + MAX_COMPUTED_BYTES > MAX_ROW_BYTES
            || self.has_residual && !self.try_apply_program(input, output)
        {
            next_row = self.apply_residual(input, max_copied_row_bytes, output).or(next_row);
        }
        let accepted = match self.accepted_rows[..] {
            [first, ..] if self.accepted_rows.last() == Some(&(first + (self.accepted_rows.len() as u32 - 1))) => {
                Selection::from(first as usize..first as usize + self.accepted_rows.len())
            }
            _ => Selection::Indexes(&self.accepted_rows),
        };
        charge_work((step.len() + accepted.len() * output.len()) as Work + estimate_row_work(0, copied_bytes));
        for (column, index) in output.iter_mut().zip(&self.mfp.projection) {
            if *index < self.mfp.input_arity {
                column.extend_from(&input[*index], accepted);
            }
        }
        next_row.map_or(step.len(), |next_row| step.iter().take_while(|row| *row < next_row as usize).count())
    }

    fn apply_kernels(&mut self, input: &[Column], step: Selection<'_>) {
        let rows = &mut self.accepted_rows;
        rows.clear();
        match step {
            Selection::Range { start, end } => rows.extend(start as u32..end as u32),
            Selection::Indexes(indexes) => rows.extend_from_slice(indexes),
        }
        for kernel in &self.kernels {
            self.truths.clear();
            let selection = if rows.len() == step.len() { step } else { Selection::Indexes(rows) };
            kernel.evaluate_rows(input, selection, &mut self.truths);
            // A branch on the truth value would be mispredicted.
            let (indexes, mut row_count) = (&mut rows[..], 0);
            for (position, truth) in self.truths.iter().enumerate() {
                indexes[row_count] = indexes[position];
                row_count += usize::from(*truth == TRUE);
            }
            rows.truncate(row_count);
        }
    }

    /// Removes the accepted rows after those whose projected encoded values reach `MAX_STEP_BYTES`. Returns the first
    /// removed row, and an upper bound for the size of the values of the others.
    fn limit_copied_bytes(&mut self, input: &[Column]) -> (Option<u32>, usize) {
        let (Some(&first), Some(&last)) = (self.accepted_rows.first(), self.accepted_rows.last()) else {
            return (None, 0);
        };
        let measure_rows = |first: u32, last: u32| -> usize {
            let copied = self.mfp.projection.iter().filter(|index| **index < self.mfp.input_arity);
            let encoded = copied.map(|index| &input[*index]).filter(|column| column.get_type() == ColumnType::Encoded);
            encoded.map(|column| column.slice_encoded(first as usize, last as usize + 1).as_bytes().len()).sum()
        };
        let mut byte_count = measure_rows(first, last);
        if byte_count <= MAX_STEP_BYTES {
            return (None, byte_count);
        }
        let mut row_count = 0;
        byte_count = 0;
        while let Some(&row) = self.accepted_rows.get(row_count).filter(|_| byte_count < MAX_STEP_BYTES) {
            byte_count += measure_rows(row, row);
            row_count += 1;
        }
        (self.accepted_rows.drain(row_count..).next(), byte_count)
    }

    /// Filters the accepted rows and appends their mapped output columns, or returns `false` if they need the row evaluator.
    fn try_apply_program(&mut self, input: &[Column], output: &mut [Column]) -> bool {
        let mapped = output.iter_mut().zip(&self.mfp.projection).filter(|(_, index)| **index >= self.mfp.input_arity);
        let mapped = mapped.map(|(column, _)| column);
        self.program.as_mut().is_some_and(|program| program.try_evaluate_rows(input, &mut self.accepted_rows, mapped))
    }

    /// Runs the row evaluator on the accepted rows until the results reach `MAX_STEP_BYTES`, and appends the mapped output
    /// columns. Returns the first row that it has not evaluated.
    fn apply_residual(&mut self, input: &[Column], max_copied_row_bytes: usize, output: &mut [Column]) -> Option<u32> {
        let mut datums = self.datums.take();
        datums.resize(self.residual_columns.last().map_or(0, |index| index + 1), Datum::Null);
        let (mut next_row, mut computed_bytes) = (None, 0);
        self.accepted_rows.retain(|&row| {
            if computed_bytes >= MAX_STEP_BYTES {
                next_row.get_or_insert(row);
                return false;
            }
            charge_rows(1);
            for &index in &self.residual_columns {
                input[index].load_datum(row as usize, &mut datums[index]);
            }
            let mut result = self.residual.evaluate_datums(&datums);
            let may_exceed_row_limit = match &result {
                Ok(mapped) => {
                    mapped.is_some_and(|mapped| mapped.as_bytes().len() + max_copied_row_bytes > MAX_ROW_BYTES)
                }
                Err(error) => error.state == SqlState::PROGRAM_LIMIT_EXCEEDED,
            };
            if may_exceed_row_limit {
                result = check_whole_row(&self.mfp, input, row as usize).and(result);
            }
            match result {
                Ok(Some(mapped)) => {
                    computed_bytes += mapped.as_bytes().len();
                    let mut cursor = mapped.iter();
                    for (column, index) in output.iter_mut().zip(&self.mfp.projection) {
                        if *index >= self.mfp.input_arity {
                            decode_value(&mut cursor, column);
                        }
                    }
                    return true;
                }
                Ok(None) => {}
                Err(error) => {
                    computed_bytes += error.message.len();
                    self.failed_rows.push((row, error));
                }
            }
            false
        });
        self.datums.restore(datums);
        next_row
    }
}

/// Evaluates all of `mfp` on `row`, because the limit on a row's size counts copied and computed columns together.
#[cold]
fn check_whole_row(mfp: &Mfp, input: &[Column], row: usize) -> SqlResult<()> {
    let mut datums = vec![Datum::Null; mfp.input_arity];
    mfp.list_input_columns().into_iter().for_each(|index| datums[index] = input[index].get_datum(row));
    MfpEvaluator::new(mfp.clone()).evaluate_datums(&datums).map(|_| ())
}
