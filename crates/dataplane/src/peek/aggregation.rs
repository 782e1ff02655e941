//! A one-shot `GROUP BY`, computed by the operator that maintains views.

use tidemark_dataflow::{Dataflow, Limits};
use tidemark_expr::{AggregateExpr, RelationExpr, ScalarExpr};
use tidemark_repr::{Diff, RowBatch, RowBatchBuilder, RowRef, SqlResult, UpdateBatch};

use super::column_transformer::ColumnTransformer;

/// Single rows are passed to the operator once they have this size.
const MAX_PENDING_BYTES: usize = 32 << 10;

/// The buffers of one batch count as state while the operator processes it.
const MAX_BATCH_BUFFER_BYTES: usize = 4 << 20;

/// The groups of the rows so far. After an error it is unusable.
pub(super) struct Aggregation {
    dataflow: Dataflow,
    pending_rows: RowBatchBuilder,
    /// The size of the operator after its last input.
    state_bytes: usize,
}

impl Aggregation {
    /// The expressions read rows of `input_arity` columns. The caller compares the state with `max_bytes` between
    /// calls, and a call fails with 53200 if it far exceeds that.
    pub fn new(
        input_arity: usize,
        group_key: Vec<ScalarExpr>,
        aggregates: Vec<AggregateExpr>,
        max_bytes: usize,
    ) -> Self {
        let node =
            RelationExpr::Reduce { input: Box::new(RelationExpr::new_empty(input_arity)), group_key, aggregates };
        let dataflow = Dataflow::new_one_shot(&node, 1, true).expect("every Reduce has an operator");
        Self {
            dataflow: dataflow.with_limits(Limits::new(max_bytes.saturating_add(MAX_BATCH_BUFFER_BYTES))),
            pending_rows: RowBatchBuilder::new(),
            state_bytes: 0,
        }
    }

    pub fn get_state_bytes(&self) -> usize {
        self.state_bytes
    }

    /// Adds `count` copies of `row`. A later call can return the error of that row.
    #[inline]
    pub fn push_row(&mut self, row: &RowRef, count: Diff) -> SqlResult<()> {
        self.pending_rows.push(row, count);
        if self.pending_rows.get_byte_size() < MAX_PENDING_BYTES { Ok(()) } else { self.flush_rows() }
    }

    fn flush_rows(&mut self) -> SqlResult<()> {
        self.dataflow.push(0, &UpdateBatch::new(0, self.pending_rows.finish()))?;
        self.check_input()
    }

    fn check_input(&mut self) -> SqlResult<()> {
        self.state_bytes = self.dataflow.get_state_bytes();
        self.dataflow.find_step_error().cloned().map_or(Ok(()), Err)
    }

    /// Adds the results of `transformer` for `rows`. It must not follow [`Self::push_row`].
    pub fn push_transformed_rows(&mut self, rows: &RowBatch, transformer: &mut ColumnTransformer) -> SqlResult<()> {
        transformer.transform_rows(rows, |output, _| {
            self.dataflow.push_columns(0, 0, output)?;
            self.check_input()
        })
    }

    /// Returns one row per group. It is called once.
    pub fn finish(&mut self) -> SqlResult<RowBatch> {
        self.flush_rows()?;
        let UpdateBatch { rows, errors, .. } = self.dataflow.step(0)?;
        errors.into_iter().next().map_or(Ok(rows), |(error, _)| Err(error))
    }
}
