//! The columns that a keyed operator reads: its key, followed by its arguments or the columns that it stores.

use smallvec::SmallVec;
use tidemark_columnar::{BatchEvaluator, Column, ColumnBatch, Selection};
use tidemark_expr::Mfp;
use tidemark_repr::limits::MAX_ROW_BYTES;
use tidemark_repr::{Diff, SqlResult, WorkingSet};

use crate::graph::{ColumnList, Output, list_columns};

/// The operands of some updates of one input.
#[derive(Clone, Copy)]
pub(crate) struct Updates<'a> {
    pub columns: &'a [&'a Column],
    /// None is zero.
    pub diffs: &'a [Diff],
}

/// Computes operands. It copies nothing if all of them are input columns.
pub(super) struct OperandEvaluator {
    /// The input column of each operand, if all have one.
    projection: Option<SmallVec<[usize; 4]>>,
    mfp: Box<Mfp>,
    /// Created for the first batch that needs it.
    evaluator: Option<Box<BatchEvaluator>>,
}

impl OperandEvaluator {
    /// `mfp` projects the operands, and has no predicates.
    pub fn new(mfp: Mfp) -> Self {
        let projection = mfp.projection.iter().map(|column| (*column < mfp.input_arity).then_some(*column)).collect();
        Self { projection, mfp: Box::new(mfp), evaluator: None }
    }

    pub fn get_mfp(&self) -> &Mfp {
        &self.mfp
    }

    pub fn list_working_set(&self, working_set: &mut WorkingSet) {
        self.projection.iter().for_each(|projection| working_set.add_value(&projection[..]));
        if let Some(evaluator) = &self.evaluator {
            working_set.add_value(&**evaluator);
            evaluator.list_working_set(working_set);
        }
    }

    /// Emits the errors of the rows of `batch` whose operands fail. Calls `visit` with the operands of the others, in
    /// one or more parts, and with their rows in `batch`.
    #[inline]
    pub fn visit_operands(
        &mut self,
        batch: &ColumnBatch,
        output: &mut Output,
        mut visit: impl FnMut(Updates, Selection, &mut Output) -> SqlResult<()>,
    ) -> SqlResult<()> {
        if let Some(projection) = &self.projection {
            let columns = ColumnList::from_iter(projection.iter().map(|column| &batch.get_columns()[*column]));
            // Operands can repeat one large value, and only the evaluator checks the size of each row.
            if columns.iter().map(|column| column.get_encoded_size()).sum::<usize>() <= MAX_ROW_BYTES / 2 {
                return visit(Updates { columns: &columns, diffs: batch.get_diffs() }, batch.select_all(), output);
            }
        }
        let evaluator = self.evaluator.get_or_insert_with(|| Box::new(BatchEvaluator::new(Mfp::clone(&self.mfp))));
        let mut selection = batch.select_all();
        while !selection.is_empty() {
            let mut operands = ColumnBatch::default();
            selection = evaluator.evaluate_step(batch, selection, &mut operands);
            output.emit_errors(operands.get_errors())?;
            if operands.get_row_count() > 0 {
                let updates = Updates { columns: &list_columns(&operands), diffs: operands.get_diffs() };
                visit(updates, Selection::Indexes(evaluator.get_accepted_rows()), output)?;
                output.check_limits(0)?;
            }
        }
        evaluator.release_buffers();
        Ok(())
    }
}
