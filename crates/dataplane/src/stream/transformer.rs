//! Applies many [`Mfp`]s to the same rows in one pass.
//!
//! The columns of a row are located once for all of them, a [`PredicateIndex`] skips those that reject
//! it, and a plain projection copies bytes. Adjacent equal outputs are summed, which cancels the two
//! halves of an update that changes no projected column.

use std::ops::Range;

use tidemark_expr::{Function, Mfp, MfpEvaluator, ScalarExpr};
use tidemark_repr::memory::{MemoryClass, run_within_memory};
use tidemark_repr::work::{Work, measure_work, try_within_quota};
use tidemark_repr::{
    Diff, KeyPacker, LocatedRows, RowBatch, RowBatchBuilder, RowIndex, SqlError, SummingWriter, UpdateBatch, hash_key,
};

use super::predicate_index::PredicateIndex;

/// The output of one [`Mfp`] for one batch may exceed twice the input by this much.
pub(super) const MAX_EXPANSION_BYTES: usize = 64 << 20;

/// Why an [`Mfp`] was abandoned in the middle of a batch.
#[derive(Debug)]
pub(super) enum LimitExceeded {
    /// The size of its output, or its work.
    Expansion,
    /// Its values do not fit the node.
    Memory(SqlError),
}

/// Returns whether `mfp` may take long for a small input.
pub(super) fn has_builtin(mfp: &Mfp) -> bool {
    let is_builtin = |scalar: &ScalarExpr| {
        matches!(
            scalar,
            ScalarExpr::Call {
                function: Function::Builtin(_)
                    | Function::Cast(_)
                    | Function::MakeArray
                    | Function::Any(_)
                    | Function::All(_),
                ..
            }
        )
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
            && mfp.projection.iter().all(|column| *column < mfp.input_arity)
            // Repeating a column can make a row too large, which only the evaluator checks.
            && std::collections::BTreeSet::from_iter(&mfp.projection).len() == mfp.projection.len();
        if !is_projection {
            let has_builtin = has_builtin(&mfp);
            return Self::Evaluate { evaluator: Box::new(MfpEvaluator::new(mfp)), has_builtin };
        }
        let runs = mfp.projection.chunk_by(|left, right| left + 1 == *right);
        Self::Project(runs.map(|run| run[0]..run[0] + run.len()).collect())
    }

    /// Returns how many leading columns of a row must be located.
    fn count_located_columns(&self) -> usize {
        match self {
            Self::Project(runs) => runs.iter().map(|run| run.end).max().unwrap_or(0),
            Self::Evaluate { .. } => 0,
        }
    }
}

struct Output {
    program: Program,
    rows: RowBatchBuilder,
    /// The rows of the current chunk that the index has not rejected.
    selection: Vec<RowIndex>,
    errors: Vec<(SqlError, Diff)>,
    /// The limit on the size of `rows` in the current batch, less the size of `errors`.
    max_row_bytes: usize,
    /// What is left of the quota of the current batch.
    remaining_work: Option<Work>,
    /// Why the values of the current batch did not fit the node.
    memory_error: Option<SqlError>,
    /// Whether the limits are those of the current batch.
    is_started: bool,
}

impl Output {
    /// Sets the `limits` on size and work, and returns true, unless the current batch has done so.
    fn start_batch(&mut self, limits: (usize, Option<Work>)) -> bool {
        if !self.is_started {
            (self.max_row_bytes, self.remaining_work) = limits;
        }
        !std::mem::replace(&mut self.is_started, true)
    }

    #[inline]
    fn has_exceeded_limit(&self) -> bool {
        self.rows.get_byte_size() >= self.max_row_bytes || self.remaining_work == Some(0)
    }

    /// Transforms the selected rows of `chunk`, until a limit is exceeded, and clears the selection.
    fn push_selection(&mut self, chunk: &LocatedRows<'_>) {
        if matches!(self.program, Program::Project(_)) {
            self.transform_selection(chunk);
        } else if let Err(error) = run_within_memory(MemoryClass::Release, || self.transform_selection(chunk)) {
            (self.memory_error, self.max_row_bytes) = (Some(error), 0);
        }
    }

    fn transform_selection(&mut self, chunk: &LocatedRows<'_>) {
        let (selection, mut writer) = (self.selection.drain(..), SummingWriter::new(&mut self.rows));
        let (evaluator, has_builtin) = match &mut self.program {
            Program::Evaluate { evaluator, has_builtin } => (evaluator, *has_builtin),
            Program::Project(runs) => {
                for index in selection {
                    if writer.get_byte_size() < self.max_row_bytes {
                        chunk.project_entry(index, runs, &mut writer);
                    }
                }
                return;
            }
        };
        for (row, diff) in selection.map(|index| chunk.get_entry(index)) {
            if writer.get_byte_size() >= self.max_row_bytes || self.remaining_work == Some(0) {
                return;
            }
            let mut evaluate = || evaluator.evaluate(row).map(|row| row.map(|row| writer.push_row(row, diff)));
            let result = match &mut self.remaining_work {
                Some(remaining_work) if has_builtin => {
                    let (result, work) = measure_work(|| try_within_quota(*remaining_work, evaluate));
                    *remaining_work -= work;
                    result
                }
                _ => Some(evaluate()),
            };
            if let Some(Err(error)) = result {
                self.max_row_bytes = self.max_row_bytes.saturating_sub(error.message.len());
                self.errors.push((error, diff));
            }
        }
    }
}

#[derive(Default)]
pub(super) struct BatchTransformer {
    index: PredicateIndex,
    outputs: Vec<Output>,
    /// The number of leading columns that the index and the projections read.
    located_column_count: usize,
    /// The positions of the outputs whose selection is not empty.
    selected_outputs: Vec<u32>,
    /// The positions of the outputs that the current batch has reached. It costs the others nothing.
    started_outputs: Vec<usize>,
    key: KeyPacker,
}

impl BatchTransformer {
    pub fn new(mut filters: Vec<Mfp>) -> Self {
        let index = PredicateIndex::build(&mut filters);
        let create_output = |mfp| Output {
            program: Program::compile(mfp),
            rows: RowBatchBuilder::new(),
            selection: Vec::new(),
            errors: Vec::new(),
            max_row_bytes: 0,
            remaining_work: None,
            memory_error: None,
            is_started: false,
        };
        let outputs: Vec<Output> = filters.into_iter().map(create_output).collect();
        let hashed_columns = index.ranges.iter().flat_map(|range_index| &range_index.columns);
        let indexed_columns = hashed_columns.chain(index.columns.iter().map(|column_index| &column_index.column));
        let projected_counts = outputs.iter().map(|output| output.program.count_located_columns());
        let located_column_count = indexed_columns.map(|column| column + 1).chain(projected_counts).max().unwrap_or(0);
        Self { index, outputs, located_column_count, ..Self::default() }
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
        let limits = (MAX_EXPANSION_BYTES + 2 * input.rows.get_byte_size(), quota);
        self.push_rows(&input.rows, limits);
        // Every output has the errors of the input.
        for (position, output) in self.outputs.iter_mut().enumerate().take_while(|_| !input.errors.is_empty()) {
            self.started_outputs.extend(output.start_batch(limits).then_some(position));
        }
        for position in self.started_outputs.drain(..) {
            let output = &mut self.outputs[position];
            output.is_started = false;
            output.errors.extend_from_slice(&input.errors);
            let mut errors = std::mem::take(&mut output.errors);
            if output.has_exceeded_limit() {
                output.rows.clear();
                emit(position, Err(output.memory_error.take().map_or(LimitExceeded::Expansion, LimitExceeded::Memory)));
            } else if !output.rows.is_empty() || !errors.is_empty() {
                tidemark_repr::consolidate(&mut errors);
                emit(position, Ok(UpdateBatch { timestamp: input.timestamp, rows: output.rows.finish(), errors }));
            }
        }
    }

    fn push_rows(&mut self, rows: &RowBatch, limits: (usize, Option<Work>)) {
        let Self { index, outputs, located_column_count, selected_outputs, started_outputs, key } = self;
        let mut chunk = LocatedRows::new(rows, *located_column_count);
        while let Some(row_indexes) = chunk.load_chunk() {
            let mut select_row = |row_index, filters: &[u32]| {
                for &filter in filters {
                    let selection = &mut outputs[filter as usize].selection;
                    if selection.is_empty() {
                        selected_outputs.push(filter);
                    }
                    selection.push(row_index);
                }
            };
            for row_index in row_indexes.clone() {
                for range_index in &index.ranges {
                    let values = range_index.columns.iter().map(|column| chunk.get_datum(row_index, *column));
                    select_row(row_index, range_index.find_filters(hash_key(key.pack(values))));
                }
                for column_index in &index.columns {
                    select_row(
                        row_index,
                        column_index.find_filters(chunk.get_datum(row_index, column_index.column), key),
                    );
                }
            }
            for &filter in &index.unindexed {
                outputs[filter as usize].selection.extend(row_indexes.clone());
            }
            for filter in selected_outputs.drain(..).chain(index.unindexed.iter().copied()) {
                started_outputs.extend(outputs[filter as usize].start_batch(limits).then_some(filter as usize));
                outputs[filter as usize].push_selection(&chunk);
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
                // Some batches have several chunks.
                let row_count = if seed % 50 == 0 { 4_000 } else { 40 };
                let mut input = UpdateBatch::new(timestamp, (0..row_count).map(draw_update).collect());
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
