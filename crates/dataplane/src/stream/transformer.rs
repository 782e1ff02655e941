//! Applies many [`Mfp`]s to the same rows in one pass.
//!
//! The columns of a row are located once for all of them, a [`PredicateIndex`] skips those that reject
//! it, and a plain projection copies bytes. Adjacent equal outputs are summed, which cancels the two
//! halves of an update that changes no projected column.

use std::ops::Range;

use tidemark_expr::{Function, Mfp, MfpEvaluator, ScalarExpr};
use tidemark_repr::work::{Work, measure_work, try_within_quota};
use tidemark_repr::{
    Datums, Diff, KeyPacker, RowBatch, RowBatchBuilder, RowPacker, RowRef, SqlError, UpdateBatch, hash_key,
};

use super::predicate_index::PredicateIndex;

/// The output of one [`Mfp`] for one batch may exceed twice the input by this much.
pub(super) const MAX_EXPANSION_BYTES: usize = 64 << 20;

/// An [`Mfp`] was abandoned in the middle of a batch, because of its output's size or its work.
#[derive(Debug)]
pub(super) struct LimitExceeded;

/// The byte offsets of the columns of a row, found on demand.
struct ColumnOffsets<'a> {
    row: &'a [u8],
    rest: Datums<'a>,
    /// Starts with 0, and has the end of each column before `rest`.
    offsets: &'a mut Vec<usize>,
}

impl<'a> ColumnOffsets<'a> {
    fn new(row: &'a RowRef, offsets: &'a mut Vec<usize>) -> Self {
        offsets.clear();
        offsets.push(0);
        Self { row: row.as_bytes(), rest: row.iter(), offsets }
    }

    /// Returns those of `columns` that the row has.
    #[inline]
    fn get_columns(&mut self, columns: &Range<usize>) -> &'a RowRef {
        while self.offsets.len() <= columns.end {
            self.rest.skip_columns(1);
            self.offsets.push(self.row.len() - self.rest.as_row().as_bytes().len());
        }
        RowRef::from_bytes(&self.row[self.offsets[columns.start]..self.offsets[columns.end]])
    }
}

/// Returns whether `mfp` may take long for a small input.
pub(super) fn has_builtin(mfp: &Mfp) -> bool {
    let is_builtin = |scalar: &ScalarExpr| {
        matches!(scalar, ScalarExpr::Call { function: Function::Builtin(_) | Function::Any(_) | Function::All(_), .. })
    };
    mfp.list_scalars().any(|scalar| scalar.contains(is_builtin))
}

enum Program {
    /// Runs of input columns.
    Project(Vec<Range<usize>>),
    /// Only built-in functions can cost much more than reading the row, so only they have a quota.
    Evaluate { evaluator: Box<MfpEvaluator>, has_builtin: bool },
}

impl Program {
    fn compile(mfp: Mfp) -> Self {
        let is_projection = mfp.predicates.is_empty()
            && mfp.padding.is_empty()
            && mfp.projection.iter().all(|column| *column < mfp.input_arity);
        if !is_projection {
            let has_builtin = has_builtin(&mfp);
            return Self::Evaluate { evaluator: Box::new(MfpEvaluator::new(mfp)), has_builtin };
        }
        let runs = mfp.projection.chunk_by(|left, right| left + 1 == *right);
        Self::Project(runs.map(|run| run[0]..run[0] + run.len()).collect())
    }
}

struct Output {
    program: Program,
    rows: RowBatchBuilder,
    /// The latest row, which is not in `rows` yet.
    last_row: RowPacker,
    last_diff: Diff,
    errors: Vec<(SqlError, Diff)>,
    /// What is left of the limits of the current batch. Rows are skipped once either is zero.
    remaining_bytes: usize,
    remaining_work: Option<Work>,
}

impl Output {
    #[inline]
    fn has_exceeded_limit(&self) -> bool {
        self.remaining_bytes == 0 || self.remaining_work == Some(0)
    }

    #[inline]
    fn push_row(&mut self, columns: &mut ColumnOffsets<'_>, diff: Diff, scratch: &mut RowPacker) {
        if self.has_exceeded_limit() {
            return;
        }
        scratch.clear();
        match &mut self.program {
            Program::Project(runs) => runs.iter().for_each(|run| scratch.push_row(columns.get_columns(run))),
            Program::Evaluate { evaluator, has_builtin } => {
                let mut evaluate = || {
                    evaluator.evaluate(RowRef::from_bytes(columns.row)).map(|row| row.map(|row| scratch.push_row(row)))
                };
                let result = match &mut self.remaining_work {
                    Some(remaining_work) if *has_builtin => {
                        let (result, work) = measure_work(|| try_within_quota(*remaining_work, evaluate));
                        *remaining_work -= work;
                        let Some(result) = result else { return };
                        result
                    }
                    _ => evaluate(),
                };
                match result {
                    Ok(Some(())) => {}
                    Ok(None) => return,
                    Err(error) => {
                        self.remaining_bytes = self.remaining_bytes.saturating_sub(error.message.len());
                        return self.errors.push((error, diff));
                    }
                }
            }
        }
        self.remaining_bytes = self.remaining_bytes.saturating_sub(scratch.as_row().as_bytes().len());
        if self.last_diff == 0 || self.last_row.as_row() != scratch.as_row() {
            self.flush_last_row();
            std::mem::swap(&mut self.last_row, scratch);
        }
        self.last_diff += diff;
    }

    #[inline]
    fn flush_last_row(&mut self) {
        if self.last_diff != 0 {
            self.rows.push(self.last_row.as_row(), std::mem::take(&mut self.last_diff));
        }
    }
}

#[derive(Default)]
pub(super) struct BatchTransformer {
    index: PredicateIndex,
    outputs: Vec<Output>,
    offsets: Vec<usize>,
    key: KeyPacker,
    scratch: RowPacker,
}

impl BatchTransformer {
    pub fn new(mut filters: Vec<Mfp>) -> Self {
        let index = PredicateIndex::build(&mut filters);
        let create_output = |mfp| Output {
            program: Program::compile(mfp),
            rows: RowBatchBuilder::new(),
            last_row: RowPacker::new(),
            last_diff: 0,
            errors: Vec::new(),
            remaining_bytes: 0,
            remaining_work: None,
        };
        Self { index, outputs: filters.into_iter().map(create_output).collect(), ..Self::default() }
    }

    /// Calls `emit` with the position of each [`Mfp`] whose output for `input` is not empty, or which
    /// has exceeded `quota` or [`MAX_EXPANSION_BYTES`].
    pub fn transform_batch(
        &mut self,
        input: &UpdateBatch,
        quota: Option<Work>,
        mut emit: impl FnMut(usize, Result<UpdateBatch, LimitExceeded>),
    ) {
        if self.outputs.is_empty() {
            return;
        }
        for output in &mut self.outputs {
            (output.remaining_bytes, output.remaining_work) =
                (MAX_EXPANSION_BYTES + 2 * input.rows.get_byte_size(), quota);
        }
        self.push_rows(&input.rows);
        for (position, output) in self.outputs.iter_mut().enumerate() {
            output.flush_last_row();
            output.errors.extend_from_slice(&input.errors);
            let mut errors = std::mem::take(&mut output.errors);
            if output.has_exceeded_limit() {
                output.rows.clear();
                emit(position, Err(LimitExceeded));
            } else if !output.rows.is_empty() || !errors.is_empty() {
                tidemark_repr::consolidate(&mut errors);
                emit(position, Ok(UpdateBatch { timestamp: input.timestamp, rows: output.rows.finish(), errors }));
            }
        }
    }

    fn push_rows(&mut self, rows: &RowBatch) {
        let Self { index, outputs, offsets, key, scratch } = self;
        for (row, diff) in rows {
            let mut columns = ColumnOffsets::new(row, offsets);
            for range_index in &index.ranges {
                let values =
                    range_index.columns.iter().map(|column| columns.get_columns(&(*column..column + 1)).get_datum(0));
                for &filter in range_index.find_filters(hash_key(key.pack(values))) {
                    outputs[filter as usize].push_row(&mut columns, diff, scratch);
                }
            }
            for column_index in &index.columns {
                let value = columns.get_columns(&(column_index.column..column_index.column + 1)).get_datum(0);
                for &filter in column_index.find_filters(value, key) {
                    outputs[filter as usize].push_row(&mut columns, diff, scratch);
                }
            }
            for &filter in &index.unindexed {
                outputs[filter as usize].push_row(&mut columns, diff, scratch);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};
    use tidemark_expr::Comparison;
    use tidemark_repr::{Datum, HashRange, Key, Row};

    use super::*;

    const ARITY: usize = 4;

    /// Column 1 is text, and the others are integers.
    fn draw_datum(column: usize, random: &mut StdRng) -> Datum<'static> {
        match random.random_range(0..6) {
            5 => Datum::Null,
            index if column == 1 => Datum::Text(["", "a", "common prefix a", "common prefix b", "d"][index]),
            index => Datum::Int([-300, -1, 0, 1, 70_000][index]),
        }
    }

    fn draw_predicate(random: &mut StdRng) -> ScalarExpr {
        use Comparison::*;
        let column = random.random_range(0..ARITY);
        let comparison = [Eq, NotEq, Lt, LtEq, Gt, GtEq][random.random_range(0..6)];
        let (value, constant) = (ScalarExpr::Column(column), ScalarExpr::new_literal(draw_datum(column, random)));
        let key = vec![value.clone(); random.random_range(0..3)];
        let hashes = Box::new([hash_key(&Key::pack([draw_datum(column, random)]))]);
        let is_hot = ScalarExpr::new_call(Function::HasHash(hashes), vec![value.clone()]);
        match random.random_range(0..13) {
            9 => is_hot,
            10 => ScalarExpr::new_not(is_hot),
            11.. => ScalarExpr::new_call(
                Function::IsInRange(HashRange::split_evenly(random.random_range(0..3), 3), None),
                key,
            ),
            0 => ScalarExpr::new_if(
                ScalarExpr::new_is_null(value),
                ScalarExpr::Error(SqlError::internal("null")),
                ScalarExpr::new_literal(true),
            ),
            1..5 => ScalarExpr::new_comparison(comparison, value, constant),
            _ => ScalarExpr::new_comparison(comparison, constant, value),
        }
    }

    #[test]
    fn outputs_equal_those_of_separate_evaluators() {
        for seed in 0..300 {
            let random = &mut StdRng::seed_from_u64(seed);
            let padding = if seed % 3 == 0 { Row::pack([Datum::Int(1)]) } else { Row::EMPTY };
            let draw_mfp = |_| {
                let predicates: Vec<_> = (0..random.random_range(0..4)).map(|_| draw_predicate(random)).collect();
                let projection: Vec<_> =
                    (0..random.random_range(0..4)).map(|_| random.random_range(0..ARITY)).collect();
                Mfp::new(ARITY).with_padding(padding.clone()).filter(predicates).project(projection)
            };
            let filters: Vec<_> = (0..20).map(draw_mfp).collect();
            let mut transformer = BatchTransformer::new(filters.clone());
            for timestamp in 0..3 {
                let draw_update = |_| {
                    let arity = random.random_range(ARITY - padding.count_columns()..ARITY + 2);
                    (Row::pack((0..arity).map(|column| draw_datum(column, random))), random.random_range(-2..3))
                };
                let mut input = UpdateBatch::new(timestamp, (0..40).map(draw_update).collect());
                input.errors.extend((timestamp == 1).then(|| (SqlError::internal("input"), 1)));
                let mut outputs = vec![UpdateBatch::new(timestamp, RowBatch::default()); filters.len()];
                transformer.transform_batch(&input, None, |position, batch| outputs[position] = batch.unwrap());
                for (mfp, actual) in filters.iter().zip(outputs) {
                    let expected = MfpEvaluator::new(mfp.clone()).evaluate_batch(&input);
                    let normalize = |batch: UpdateBatch| UpdateBatch { rows: batch.rows.consolidate(), ..batch };
                    assert_eq!(normalize(actual), normalize(expected), "seed {seed}: {mfp:?}");
                }
            }
        }
    }
}
