//! Execution of an [`Mfp`] without allocations per row.
//!
//! Each predicate decodes only the columns that it adds, so a rejected row is often abandoned
//! after its first columns. Input columns reach the output as bytes, without being decoded.

use std::collections::BTreeSet;

use tidemark_repr::{
    Arena, Datum, DatumBuffer, Datums, RowBatchBuilder, RowPacker, RowRef, SqlError, SqlResult, UpdateBatch,
};

use crate::{Mfp, ScalarExpr};

/// The columns that one predicate, or the output, needs beyond those of earlier stages.
#[derive(Clone, Debug, Default)]
struct Stage {
    /// Input columns, ascending.
    decoded: Vec<usize>,
    /// Mapped columns, ascending.
    mapped: Vec<usize>,
    predicate: Option<ScalarExpr>,
}

/// A part of the output row.
#[derive(Clone, Copy, Debug)]
enum Output {
    /// Consecutive input columns.
    Copied {
        start: usize,
        count: usize,
    },
    Mapped(usize),
}

#[derive(Clone, Debug)]
struct Program {
    mfp: Mfp,
    stages: Vec<Stage>,
    outputs: Vec<Output>,
    /// One more than the greatest column that a stage writes.
    column_count: usize,
}

/// A compiled [`Mfp`] with its scratch buffers.
#[derive(Debug)]
pub struct MfpEvaluator {
    program: Program,
    arena: Arena,
    /// Holds the intermediate values of one predicate, so that no predicate can make another one fail.
    predicate_arena: Arena,
    columns: DatumBuffer,
    padded: RowPacker,
    output: RowPacker,
}

impl MfpEvaluator {
    /// Compiles `mfp`, whose parameters and context values must be bound.
    pub fn new(mfp: Mfp) -> Self {
        Self {
            program: Program::compile(mfp),
            arena: Arena::new(),
            predicate_arena: Arena::new(),
            columns: DatumBuffer::default(),
            padded: RowPacker::new(),
            output: RowPacker::new(),
        }
    }

    /// Returns the description.
    pub fn get_mfp(&self) -> &Mfp {
        &self.program.mfp
    }

    /// Transforms `row`. Returns `None` if a predicate rejects it.
    #[inline]
    pub fn evaluate<'a>(&'a mut self, mut row: &'a RowRef) -> SqlResult<Option<&'a RowRef>> {
        let program = &self.program;
        if !program.mfp.padding.is_empty() {
            row = pad_row(row, &program.mfp, &mut self.padded);
        }
        self.arena.reset();
        let mut columns = self.columns.take();
        columns.resize(program.column_count, Datum::Null);
        let mut cursor = Cursor::new(row);
        let result = match program.run_stages(&mut columns, &self.arena, &mut self.predicate_arena, |column, target| {
            cursor.decode_column(column, target)
        }) {
            Ok(true) => program.write_row(cursor, &columns, &mut self.output).map(Some),
            other => other.map(|_| None),
        };
        self.columns.restore(columns);
        result
    }

    /// Transforms a row that the caller has decoded, at least up to the last column that
    /// [`Mfp::list_input_columns`] returns or to the end of the row.
    pub fn evaluate_datums(&mut self, input: &[Datum<'_>]) -> SqlResult<Option<&RowRef>> {
        let program = &self.program;
        let get_input = |column: usize| match input.get(column) {
            Some(datum) => *datum,
            None => get_padding(&program.mfp, column),
        };
        self.arena.reset();
        let mut columns = self.columns.take();
        columns.resize(program.column_count, Datum::Null);
        let mut is_accepted =
            program.run_stages(&mut columns, &self.arena, &mut self.predicate_arena, |column, target| {
                *target = get_input(column)
            });
        if matches!(is_accepted, Ok(true)) {
            let Mfp { projection, input_arity, .. } = &program.mfp;
            self.output.clear();
            is_accepted = self
                .output
                .try_extend(
                    projection.iter().map(
                        |&column| {
                            if column < *input_arity { get_input(column) } else { columns[column] }
                        },
                    ),
                )
                .map(|()| true);
            if is_accepted.is_err() {
                // The buffer has reached the limit of a row, and would count as state for as long as the evaluator lives.
                self.output = RowPacker::new();
            }
        }
        self.columns.restore(columns);
        Ok(is_accepted?.then_some(self.output.as_row()))
    }

    /// Transforms every row of `input`. An error becomes an update with the diff of its row.
    /// The rows are not consolidated.
    pub fn evaluate_batch(&mut self, input: &UpdateBatch) -> UpdateBatch {
        let mut rows = RowBatchBuilder::new();
        let mut errors = input.errors.clone();
        for (row, diff) in &input.rows {
            match self.evaluate(row) {
                Ok(Some(row)) => rows.push(row, diff),
                Ok(None) => {}
                Err(error) => errors.push((error, diff)),
            }
        }
        tidemark_repr::consolidate(&mut errors);
        UpdateBatch { timestamp: input.timestamp, rows: rows.finish(), errors }
    }
}

fn get_padding(mfp: &Mfp, column: usize) -> Datum<'_> {
    let index = (column + mfp.padding.count_columns()).checked_sub(mfp.input_arity);
    index.map_or(Datum::Null, |index| mfp.padding.get_datum(index))
}

fn pad_row<'a>(row: &'a RowRef, mfp: &Mfp, padded: &'a mut RowPacker) -> &'a RowRef {
    let missing_columns = row.count_columns()..mfp.input_arity;
    if missing_columns.is_empty() {
        return row;
    }
    padded.clear();
    padded.push_row(row);
    padded.extend(missing_columns.map(|column| get_padding(mfp, column)));
    padded.as_row()
}

impl Program {
    fn compile(mfp: Mfp) -> Self {
        let mut available = BTreeSet::new();
        let mut plan_stage = |needed: BTreeSet<usize>, predicate: Option<ScalarExpr>| {
            let columns = mfp.add_dependencies(needed).into_iter();
            let (decoded, mapped) =
                columns.filter(|column| available.insert(*column)).partition(|column| *column < mfp.input_arity);
            Stage { decoded, mapped, predicate }
        };
        let mut stages: Vec<Stage> = (mfp.predicates.iter())
            .map(|predicate| plan_stage(predicate.list_columns(), Some(predicate.clone())))
            .collect();
        let mapped = mfp.projection.iter().filter(|column| **column >= mfp.input_arity);
        let last_stage = plan_stage(mapped.copied().collect(), None);
        if !last_stage.mapped.is_empty() {
            stages.push(last_stage);
        }
        let mut outputs = Vec::new();
        for &column in &mfp.projection {
            match outputs.last_mut() {
                _ if column >= mfp.input_arity => outputs.push(Output::Mapped(column)),
                Some(Output::Copied { start, count }) if *start + *count == column => *count += 1,
                _ => outputs.push(Output::Copied { start: column, count: 1 }),
            }
        }
        let column_count = available.last().map_or(0, |column| column + 1);
        Self { mfp, stages, outputs, column_count }
    }

    /// Fills `columns` stage by stage, and returns whether every predicate is TRUE.
    #[inline]
    fn run_stages<'a>(
        &'a self,
        columns: &mut [Datum<'a>],
        arena: &'a Arena,
        predicate_arena: &mut Arena,
        mut load_input: impl FnMut(usize, &mut Datum<'a>),
    ) -> SqlResult<bool> {
        for stage in &self.stages {
            for &column in &stage.decoded {
                load_input(column, &mut columns[column]);
            }
            match self.run_stage(stage, columns, arena, predicate_arena) {
                Ok(true) => {}
                Ok(false) => return Ok(false),
                Err(error) => return self.confirm_error(error, columns, &mut load_input),
            }
        }
        Ok(true)
    }

    #[inline]
    fn run_stage<'a>(
        &'a self,
        stage: &'a Stage,
        columns: &mut [Datum<'a>],
        arena: &'a Arena,
        predicate_arena: &mut Arena,
    ) -> SqlResult<bool> {
        for &column in &stage.mapped {
            columns[column] = self.evaluate_column(column, columns, arena)?;
        }
        predicate_arena.reset();
        match &stage.predicate {
            Some(predicate) => predicate.evaluate_predicate(columns, predicate_arena),
            None => Ok(true),
        }
    }

    #[inline]
    fn evaluate_column<'a>(&'a self, column: usize, columns: &[Datum<'a>], arena: &'a Arena) -> SqlResult<Datum<'a>> {
        match self.mfp.expressions.get(column - self.mfp.input_arity) {
            Some(expression) => expression.evaluate(columns, arena),
            None => Err(SqlError::internal(format!("column {column} is not defined"))),
        }
    }

    /// Returns `error`, unless a predicate that depends on no failed column rejects the row.
    #[cold]
    fn confirm_error<'a>(
        &'a self,
        error: SqlError,
        columns: &mut [Datum<'a>],
        load_input: &mut dyn FnMut(usize, &mut Datum<'a>),
    ) -> SqlResult<bool> {
        for stage in &self.stages {
            let Some(predicate) = &stage.predicate else {
                break;
            };
            for &column in &stage.decoded {
                load_input(column, &mut columns[column]);
            }
            if self.evaluate_separately(predicate, columns).is_ok_and(|is_true| !is_true) {
                return Ok(false);
            }
        }
        Err(error)
    }

    /// Evaluates `predicate` and the mapped columns that it needs in new arenas, which other columns have not filled.
    fn evaluate_separately(&self, predicate: &ScalarExpr, input_columns: &[Datum<'_>]) -> SqlResult<bool> {
        let (arena, mut columns) = (Arena::new(), input_columns.to_vec());
        for &column in self.mfp.add_dependencies(predicate.list_columns()).range(self.mfp.input_arity..) {
            columns[column] = self.evaluate_column(column, &columns, &arena)?;
        }
        predicate.evaluate_predicate(&columns, &Arena::new())
    }

    #[inline]
    fn write_row<'a>(
        &self,
        mut cursor: Cursor<'a>,
        columns: &[Datum<'_>],
        output: &'a mut RowPacker,
    ) -> SqlResult<&'a RowRef> {
        if let [Output::Copied { start, count }] = self.outputs[..] {
            return Ok(cursor.slice_columns(start, count));
        }
        output.clear();
        for part in &self.outputs {
            match *part {
                Output::Copied { start, count } => output.push_row(cursor.slice_columns(start, count)),
                Output::Mapped(column) => output.push(columns[column]),
            }
            output.check_size()?;
        }
        Ok(output.as_row())
    }
}

/// A position in a row. Moving backwards restarts from the first column.
struct Cursor<'a> {
    row: &'a RowRef,
    rest: Datums<'a>,
    next_column: usize,
}

impl<'a> Cursor<'a> {
    #[inline]
    fn new(row: &'a RowRef) -> Self {
        Self { row, rest: row.iter(), next_column: 0 }
    }

    #[inline(always)]
    fn seek_column(&mut self, column: usize) {
        if column < self.next_column {
            *self = Self::new(self.row);
        }
        self.rest.skip_columns(column - self.next_column);
        self.next_column = column;
    }

    #[inline(always)]
    fn decode_column(&mut self, column: usize, target: &mut Datum<'a>) {
        self.seek_column(column);
        self.next_column += 1;
        self.rest.decode_into(target);
    }

    #[inline]
    fn slice_columns(&mut self, start: usize, count: usize) -> &'a RowRef {
        self.seek_column(start);
        let (columns, rest) = self.rest.as_row().split_at(count);
        (self.rest, self.next_column) = (rest.iter(), start + count);
        columns
    }
}

#[cfg(test)]
mod tests {
    use tidemark_repr::SqlState;

    use super::*;

    #[test]
    fn a_row_above_the_size_limit_leaves_no_buffer() {
        let (mut evaluator, text) = (MfpEvaluator::new(Mfp::new(1).project([0; 600])), "x".repeat(1 << 20));
        let error = evaluator.evaluate_datums(&[Datum::Text(&text)]).unwrap_err();
        assert_eq!(error.state, SqlState::PROGRAM_LIMIT_EXCEEDED);
        assert_eq!(evaluator.output.as_row().as_bytes().len(), 0);
    }
}
