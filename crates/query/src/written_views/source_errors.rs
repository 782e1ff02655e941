//! The errors that a view's dataflow will raise for a transaction's rows as soon as it reads them.
//!
//! The evaluation of a definition looks up only the rows that a join needs, whereas the dataflow filters all of them.

use tidemark_dataflow::Dataflow;
use tidemark_expr::{MfpEvaluator, RelationExpr, ScalarExpr};
use tidemark_repr::SqlResult;
use tidemark_repr::work::charge_rows;
use tidemark_sql::optimizer::{can_plan_fail, optimize_dataflow};

use super::WrittenViewSource;
use crate::executor::{MAX_KEYS_PER_PEEK, run_dataflow_on_pool};
use crate::{ReadSource, StatementContext};

impl<S: ReadSource> WrittenViewSource<'_, S> {
    /// Fails if a filter or a map that `definition` applies directly to a table fails for a written row. Like the search
    /// for affected rows, it reads only a bounded number of written rows, because every statement repeats it.
    pub(super) async fn check_written_rows(
        &self,
        context: &StatementContext<'_>,
        definition: &RelationExpr,
    ) -> SqlResult<()> {
        let mut has_join = false;
        definition
            .visit(&mut |plan| has_join |= matches!(plan, RelationExpr::Join { .. } | RelationExpr::BinaryJoin { .. }));
        if !has_join
            || !self.has_written_any(definition.list_collections())
            || !can_plan_fail(definition, context.catalog)
        {
            return Ok(());
        }
        let sources = Dataflow::new(&optimize_dataflow(definition.clone(), context.catalog))?.get_sources().to_vec();
        for source in sources {
            if !self.has_written_any([source.collection]) || !source.mfp.list_scalars().any(ScalarExpr::can_fail) {
                continue;
            }
            let table = context.catalog.require_item(source.collection)?;
            self.transaction.resolve_kept_columns(table, context, self.stored).await?;
            let Some(versions) = self.transaction.get_writes().list_own_versions(table.id, MAX_KEYS_PER_PEEK) else {
                continue;
            };
            let evaluate_rows = move |_| {
                let mut evaluator = MfpEvaluator::new(source.mfp);
                versions.iter().filter_map(|(_, row)| row.as_ref()).try_for_each(|row| {
                    charge_rows(1);
                    evaluator.evaluate(row).map(drop)
                })
            };
            run_dataflow_on_pool(0, context.memory_limit_bytes, evaluate_rows).await?;
        }
        Ok(())
    }
}
