//! Operators that keep no state between steps.

use tidemark_expr::{Mfp, MfpEvaluator, ScalarExpr, TableFunction};
use tidemark_repr::{Arena, Datum, Diff, Row, RowBatchBuilder, RowPacker, RowRef, SqlResult, WorkingSet};

use super::decoder::RowDecoder;
use crate::consolidation::take_consolidated;
use crate::graph::{Operator, Output};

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
    fn push_row(&mut self, _: usize, _: &RowRef, _: Diff, _: &mut Output) -> SqlResult<()> {
        Ok(())
    }

    fn flush_step(&mut self, output: &mut Output) -> SqlResult<()> {
        for expressions in std::mem::take(&mut self.rows) {
            let arena = Arena::new();
            let datums = (expressions.iter()).map(|expression| expression.evaluate(&[], &arena));
            output.emit_result(&Row::try_pack(datums), 1)?;
        }
        Ok(())
    }
}

/// Multiplies the diffs of all its inputs: a union for the factor 1, a negation for -1.
pub(crate) struct Scale {
    pub factor: Diff,
}

impl Operator for Scale {
    fn push_row(&mut self, _: usize, row: &RowRef, diff: Diff, output: &mut Output) -> SqlResult<()> {
        output.emit_row(row, diff * self.factor)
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
    fn push_row(&mut self, _: usize, row: &RowRef, diff: Diff, _: &mut Output) -> SqlResult<()> {
        self.updates.push(row, diff);
        Ok(())
    }

    fn flush_step(&mut self, output: &mut Output) -> SqlResult<()> {
        take_consolidated(&mut self.updates).iter().try_for_each(|(row, diff)| output.emit_row(row, diff))
    }

    fn has_redundant_output(&self, _: bool) -> bool {
        false
    }
}

/// Maps, filters and projects.
pub(crate) struct Transform {
    evaluator: MfpEvaluator,
}

impl Transform {
    pub fn new(mfp: Mfp) -> Self {
        let evaluator = MfpEvaluator::new(mfp);
        Self { evaluator }
    }
}

impl Operator for Transform {
    fn push_row(&mut self, _: usize, row: &RowRef, diff: Diff, output: &mut Output) -> SqlResult<()> {
        match self.evaluator.evaluate(row) {
            Ok(Some(row)) => output.emit_row(row, diff),
            Ok(None) => Ok(()),
            Err(error) => output.emit_error(error, diff),
        }
    }

    fn list_working_set(&self, working_set: &mut WorkingSet) {
        self.evaluator.list_working_set(working_set);
    }
}

/// Appends each row of a table function.
pub(crate) struct FlatMap {
    function: TableFunction,
    arguments: Vec<ScalarExpr>,
    with_ordinality: bool,
    decoder: RowDecoder,
    packer: RowPacker,
}

impl FlatMap {
    pub fn new(function: &TableFunction, arguments: &[ScalarExpr], with_ordinality: bool) -> Self {
        Self {
            function: function.clone(),
            arguments: arguments.to_vec(),
            with_ordinality,
            decoder: RowDecoder::new(arguments),
            packer: RowPacker::new(),
        }
    }
}

impl Operator for FlatMap {
    fn push_row(&mut self, _: usize, row: &RowRef, diff: Diff, output: &mut Output) -> SqlResult<()> {
        let decoded = self.decoder.decode_row(row);
        let arguments = (self.arguments.iter()).map(|argument| decoded.evaluate(argument));
        let arguments: smallvec::SmallVec<[Datum; 4]> = match arguments.collect() {
            Ok(arguments) => arguments,
            Err(error) => return output.emit_error(error, diff),
        };
        let mut ordinal = 0;
        let mut is_aborted = false;
        let result = (self.function).evaluate(&arguments, decoded.arena, &mut |datums| {
            ordinal += 1;
            self.packer.clear();
            self.packer.push_row(row);
            self.packer.extend(datums.iter().copied());
            (self.packer).extend(self.with_ordinality.then_some(Datum::Int(ordinal)));
            let emitted = output.emit_row(self.packer.as_row(), diff);
            emitted.inspect_err(|_| is_aborted = true)
        });
        match result {
            Err(error) if !is_aborted => output.emit_error(error, diff),
            other => other,
        }
    }
}
