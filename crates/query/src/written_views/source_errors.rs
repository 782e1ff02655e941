//! The errors that a view's dataflow will raise for a transaction's rows as soon as it reads them.
//!
//! The evaluation of a definition looks up only the rows that a join needs, whereas the dataflow filters all of them,
//! and computes their keys and the arguments of their aggregates.

use std::collections::HashMap;

use tidemark_dataflow::{Dataflow, Source};
use tidemark_expr::clock::uses_mz_now;
use tidemark_expr::{LocalId, Mfp, MfpEvaluator, RelationExpr, ScalarExpr};
use tidemark_repr::SqlResult;
use tidemark_repr::work::charge_rows;
use tidemark_sql::optimizer::{can_plan_fail, optimize_dataflow};

use super::WrittenViewSource;
use crate::executor::run_dataflow_on_pool;
use crate::{ReadSource, StatementContext};

/// Each union of two references to a binding doubles its paths to a table. Further paths of one operator are not checked.
const MAX_PATH_COUNT: usize = 256;

/// Finds the expressions that joins and aggregates evaluate on every row of a collection that passes their filters.
#[derive(Default)]
struct OperandSearch {
    bindings: HashMap<LocalId, Vec<Source>>,
    /// The output columns of each are such expressions.
    operands: Vec<Source>,
}

impl OperandSearch {
    /// Returns the paths on which rows of a collection become rows of the optimized `plan`, whatever other rows exist.
    fn list_paths(&mut self, plan: &RelationExpr) -> Vec<Source> {
        if let RelationExpr::Let { id, value, body } = plan {
            let paths = self.list_paths(value);
            self.bindings.insert(*id, paths);
            return self.list_paths(body);
        }
        let mut paths = Vec::new();
        for (input_index, input) in plan.list_inputs().into_iter().enumerate() {
            let (input_paths, operands) = (self.list_paths(input), list_fallible_operands(plan, input_index));
            if !operands.is_empty() {
                let columns = input.get_arity()..input.get_arity() + operands.len();
                let select_operands = |mfp: Mfp| mfp.map(operands.clone()).project(columns.clone());
                self.operands.extend(extend_paths(input_paths.clone(), select_operands));
            }
            paths.extend(input_paths);
            paths.truncate(MAX_PATH_COUNT);
        }
        match plan {
            RelationExpr::Get { collection, arity, padding } => {
                vec![Source { collection: *collection, mfp: Mfp::new(*arity).with_padding(padding.clone()) }]
            }
            RelationExpr::LocalGet { id, .. } => self.bindings[id].clone(),
            RelationExpr::Map { expressions, .. } => extend_paths(paths, |mfp| mfp.map(expressions.clone())),
            RelationExpr::Project { columns, .. } => extend_paths(paths, |mfp| mfp.project(columns.clone())),
            RelationExpr::Filter { predicates, .. } if !predicates.iter().any(uses_mz_now) => {
                extend_paths(paths, |mfp| mfp.filter(predicates.clone()))
            }
            RelationExpr::Union { .. } | RelationExpr::Barrier { .. } => paths,
            _ => Vec::new(),
        }
    }
}

fn extend_paths(paths: Vec<Source>, transform: impl Fn(Mfp) -> Mfp) -> Vec<Source> {
    paths.into_iter().map(|path| Source { mfp: transform(path.mfp), ..path }).collect()
}

/// Returns the expressions that the root of `plan` evaluates on every row of its input at `input_index`, if they can fail.
fn list_fallible_operands(plan: &RelationExpr, input_index: usize) -> Vec<ScalarExpr> {
    let mut operands = Vec::new();
    match plan {
        RelationExpr::BinaryJoin { keys, .. } => {
            operands.extend(keys.iter().map(|key| [&key.left, &key.right][input_index].clone()));
        }
        RelationExpr::FlatMap { arguments, .. } => operands.extend_from_slice(arguments),
        RelationExpr::Reduce { group_key, aggregates, .. } => {
            operands.extend_from_slice(group_key);
            for aggregate in aggregates {
                operands.extend(aggregate.filter.clone());
                operands.extend(aggregate.arguments.iter().cloned().map(|argument| match &aggregate.filter {
                    Some(filter) => ScalarExpr::new_if(filter.clone(), argument, ScalarExpr::new_null()),
                    None => argument,
                }));
            }
        }
        _ => {}
    }
    operands.retain(ScalarExpr::can_fail);
    operands
}

impl<S: ReadSource> WrittenViewSource<'_, S> {
    /// Fails if a filter, a map, a key or an argument that `definition` applies directly to a table fails for a written row.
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
        let plan = optimize_dataflow(definition.clone(), context.catalog);
        let (sources, mut search) = (Dataflow::new(&plan)?.get_sources().to_vec(), OperandSearch::default());
        search.list_paths(&plan);
        for source in sources.into_iter().chain(search.operands) {
            if !self.has_written_any([source.collection]) || !source.mfp.list_scalars().any(ScalarExpr::can_fail) {
                continue;
            }
            let table = context.catalog.require_item(source.collection)?;
            self.transaction.resolve_kept_columns(table, context, self.stored).await?;
            let versions = self.transaction.get_writes().list_own_versions(table.id, usize::MAX);
            let versions = versions.expect("no key count exceeds usize::MAX");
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
