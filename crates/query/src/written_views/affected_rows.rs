//! Finds the rows of a view that a transaction's writes can make fail.
//!
//! Suppose that the optimizer moves `column = $1` from a view down to a column of each written table. Then the
//! view's rows with one value depend only on the table rows with that value. The writes therefore affect only the
//! values that a written row has, before or after its change.

use std::collections::BTreeSet;
use std::sync::Arc;

use tidemark_catalog::Catalog;
use tidemark_expr::{Comparison, Mfp, RelationExpr, ScalarExpr};
use tidemark_protocol::peek::{Peek, PeekPlan, Reduction};
use tidemark_repr::{CollectionId, PartitionId, Row, SqlError, SqlResult};
use tidemark_sql::optimizer::scalar::Constraint;
use tidemark_sql::optimizer::{can_plan_fail, copies_stored_column, optimize};
use tidemark_store::Selection;

use super::{WrittenViewSource, build_constraint};
use crate::executor::MAX_KEYS_PER_PEEK;
use crate::view_definition::find_definition;
use crate::{ReadSource, StatementContext};

const EQUALS_PARAMETER: Constraint = Constraint::Compare(Comparison::Eq, ScalarExpr::Parameter(0));

/// A column of a collection.
type StoredColumn = (CollectionId, usize);

/// The rows of a view in which the writes can raise an error.
pub(super) enum AffectedRows {
    None,
    Matching(ScalarExpr),
    All,
}

impl<S: ReadSource> WrittenViewSource<'_, S> {
    /// Describes the affected rows of `view`, if possible by the values in one of `columns`.
    pub(super) async fn fetch_affected_rows(
        &self,
        context: &StatementContext<'_>,
        view: CollectionId,
        columns: BTreeSet<usize>,
    ) -> SqlResult<AffectedRows> {
        if !self.can_writes_fail(context.catalog, view) {
            return Ok(AffectedRows::None);
        }
        let trace_to_tables = |column| Some((column, self.find_table_columns(context.catalog, (view, column))?));
        let Some((column, table_columns)) = columns.into_iter().find_map(trace_to_tables) else {
            return Ok(AffectedRows::All);
        };
        let mut values = Vec::new();
        for table_column in table_columns {
            match self.fetch_written_values(context, table_column).await? {
                Some(written_values) => values.extend(written_values),
                None => return Ok(AffectedRows::All),
            }
        }
        Ok(match build_constraint(values.iter().map(|value| value.get_datum(0)).collect()) {
            Some(constraint) => AffectedRows::Matching(constraint.to_predicate(ScalarExpr::Column(column))),
            None => AffectedRows::All,
        })
    }

    /// Returns whether the definition of `view`, or of a written view that it depends on, can fail.
    fn can_writes_fail(&self, catalog: &Catalog, view: CollectionId) -> bool {
        let collections = catalog.list_transitive_dependencies(view).into_iter().map(|item| item.id);
        let mut definitions =
            collections.filter(|id| self.is_written(catalog, *id)).filter_map(|id| find_definition(catalog, id));
        definitions.any(|definition| can_plan_fail(&optimize(definition.clone(), catalog), catalog))
    }

    /// Returns the columns of written tables to which an equality on `view_column` moves, unless some read of a
    /// written table receives none.
    fn find_table_columns(&self, catalog: &Catalog, view_column: StoredColumn) -> Option<BTreeSet<StoredColumn>> {
        let (mut pending_columns, mut table_columns) = (BTreeSet::from([view_column]), BTreeSet::new());
        let mut visited_columns = BTreeSet::new();
        while let Some((collection, column)) = pending_columns.pop_last() {
            if !visited_columns.insert((collection, column)) {
                continue;
            }
            let Some(definition) = find_definition(catalog, collection) else {
                table_columns.insert((collection, column));
                continue;
            };
            for (input, input_column) in list_constrained_inputs(definition, column, catalog)? {
                if self.is_written(catalog, input) {
                    pending_columns.insert((input, input_column?));
                }
            }
        }
        Some(table_columns)
    }

    /// Returns the old and the new values of `column` in the written rows of `table`, unless they need several
    /// peeks per partition.
    async fn fetch_written_values(
        &self,
        context: &StatementContext<'_>,
        (table, column): StoredColumn,
    ) -> SqlResult<Option<Vec<Row>>> {
        let item = context.catalog.get_item(table);
        let Some((item, definition)) = item.zip(item.and_then(|item| item.as_table())) else {
            return Err(SqlError::internal(format!("collection {table} is not a table")));
        };
        self.transaction.resolve_kept_columns(item, context, self.stored).await?;
        let Some(versions) = self.transaction.get_writes().list_own_versions(table, MAX_KEYS_PER_PEEK) else {
            return Ok(None);
        };
        let keys = versions.iter().map(|(key, _)| key.clone()).collect();
        let selection = Selection::Keys { columns: item.get_key_columns().into(), keys };
        let mfp = Mfp::new(definition.columns.len()).with_padding(definition.padding.clone()).project([column]);
        let plan = Arc::new(PeekPlan { mfp, reduction: Reduction::None });
        let build_peek = |index| Peek {
            partition: PartitionId::new(table, index),
            unchanged_since: None,
            selection: selection.clone(),
            plan: Some(plan.clone()),
            max_bytes: context.memory_limit_bytes,
            max_state_bytes: None,
        };
        let peeks = (0..item.get_partition_count()).map(build_peek).collect();
        let batches = self.transaction.fetch_committed_rows(peeks, context, self.stored).await?;
        let old_values = batches.iter().flatten().map(|(value, _)| value.to_row());
        let new_rows = versions.iter().filter_map(|(_, row)| row.as_ref());
        Ok(Some(old_values.chain(new_rows.map(|row| Row::pack([row.get_datum(column)]))).collect()))
    }
}

/// Returns each read of a collection in `definition`, with the column to which an equality on `column` moves.
fn list_constrained_inputs(
    definition: &RelationExpr,
    column: usize,
    catalog: &Catalog,
) -> Option<Vec<(CollectionId, Option<usize>)>> {
    // No equality selects a NULL that an outer join or a grouping set adds, and any write can change such a row.
    if !copies_stored_column(&optimize(definition.clone(), catalog), column) {
        return None;
    }
    let predicate = EQUALS_PARAMETER.to_predicate(ScalarExpr::Column(column));
    let mut inputs = Vec::new();
    collect_inputs(&optimize(definition.clone().filter(vec![predicate]), catalog), None, &mut inputs);
    Some(inputs)
}

/// Appends the reads of `plan` to `inputs`. The consumer of `plan` compares its `column` with the parameter.
fn collect_inputs(plan: &RelationExpr, column: Option<usize>, inputs: &mut Vec<(CollectionId, Option<usize>)>) {
    match plan {
        RelationExpr::Get { collection, .. } => inputs.push((*collection, column)),
        RelationExpr::Project { input, columns } => collect_inputs(input, column.map(|column| columns[column]), inputs),
        RelationExpr::Filter { input, predicates } => {
            let constraints = predicates.iter().filter_map(Constraint::from_predicate);
            let mut equalities = constraints.filter(|(_, constraint)| *constraint == EQUALS_PARAMETER);
            collect_inputs(input, equalities.find_map(|(subject, _)| subject.as_column()).or(column), inputs);
        }
        _ => plan.list_inputs().into_iter().for_each(|input| collect_inputs(input, None, inputs)),
    }
}
