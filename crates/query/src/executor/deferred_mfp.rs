//! The expressions of a streamed scan that its limit guards.
//!
//! A worker evaluates whole pages and reads ahead, so it sees rows after the limit. It therefore applies only a filter that
//! cannot fail. The frontend applies the rest to each chunk, and shrinks a chunk that fails.

use tidemark_expr::{Mfp, MfpEvaluator, ScalarExpr};
use tidemark_repr::memory::MemoryReservation;
use tidemark_repr::work::charge_rows;
use tidemark_repr::{Row, RowBatch, RowBatchBuilder, SqlResult};

use super::budget::{MemoryAccount, run_on_pool};
use super::pushdown::extract_filter;

/// Splits the bound `mfp` into the worker's part and the frontend's. Between them, each input column keeps its index.
pub(super) fn split_mfp(mfp: &Mfp) -> (Mfp, Mfp) {
    let (needed_columns, arity) = (mfp.list_input_columns(), mfp.input_arity);
    let mut filter = extract_filter(mfp);
    filter.predicates = filter.predicates.into_iter().map(ScalarExpr::ignore_errors).collect();
    let columns = (0..arity).map(|column| if needed_columns.contains(&column) { column } else { arity });
    (filter.map([ScalarExpr::new_null()]).project(columns), mfp.clone().with_padding(Row::EMPTY))
}

/// Applies `mfp` to `chunk` on the pool. The result may have `limit_bytes`.
pub(super) async fn apply_mfp(mfp: Mfp, chunk: RowBatch, limit_bytes: usize) -> SqlResult<RowBatch> {
    run_on_pool(move || {
        let memory = MemoryAccount { used_bytes: 0, limit_bytes, reservation: &MemoryReservation::default() };
        let (mut evaluator, mut rows) = (MfpEvaluator::new(mfp), RowBatchBuilder::new());
        for (row, diff) in &chunk {
            charge_rows(1);
            if let Some(row) = evaluator.evaluate(row)? {
                rows.push(row, diff);
                memory.check_room(rows.get_byte_size())?;
            }
        }
        Ok(rows.finish())
    })
    .await
}
