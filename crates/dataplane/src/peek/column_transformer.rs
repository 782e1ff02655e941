//! Evaluation of a peek's expressions on the chunks of a scan, a column at a time.

use tidemark_columnar::{BatchEvaluator, ColumnBatch};
use tidemark_expr::Mfp;
use tidemark_repr::{RowBatch, SqlResult};

/// Decodes the columns of stored rows that an [`Mfp`] reads, and evaluates it on them.
pub(super) struct ColumnTransformer {
    evaluator: BatchEvaluator,
    is_needed: Vec<bool>,
    input: ColumnBatch,
    output: ColumnBatch,
}

impl ColumnTransformer {
    pub fn new(mfp: Mfp) -> Self {
        let mut is_needed = vec![false; mfp.input_arity];
        mfp.list_input_columns().into_iter().for_each(|column| is_needed[column] = true);
        let (input, output) = Default::default();
        Self { evaluator: BatchEvaluator::new(mfp), is_needed, input, output }
    }

    /// Moves the predicates of `mfp` that have kernels to a new transformer without output columns, if there are any.
    /// They cannot fail, and a row that they reject raises no error, so they may run before the rest of `mfp`.
    pub fn extract_filter(mfp: &mut Mfp) -> Option<Self> {
        let input_arity = mfp.input_arity;
        let predicates = mfp.predicates.extract_if(.., |predicate| BatchEvaluator::has_kernel(predicate, input_arity));
        let filter = Mfp::new(input_arity).with_padding(mfp.padding.clone()).filter(predicates).project([]);
        (!filter.predicates.is_empty()).then(|| Self::new(filter))
    }

    /// Calls `visit` with each part of the output and the indexes of its `rows`, until it or one of the rows fails.
    pub fn transform_rows(
        &mut self,
        rows: &RowBatch,
        mut visit: impl FnMut(&ColumnBatch, &[u32]) -> SqlResult<()>,
    ) -> SqlResult<()> {
        let Self { evaluator, is_needed, input, output } = self;
        input.clear();
        input.decode_rows(rows, is_needed);
        let mut selection = input.select_all();
        while !selection.is_empty() {
            output.clear();
            selection = evaluator.evaluate_step(input, selection, output);
            if let Some((error, _)) = output.get_errors().first() {
                return Err(error.clone());
            }
            visit(output, evaluator.get_accepted_rows())?;
        }
        Ok(())
    }
}
