//! Ends a subscription, and refuses its resume, once DDL has changed the meaning of its query.
//!
//! A dataflow never changes, but a resume binds the statement again, in the catalog of its position. With another plan it
//! would retract rows that the subscriber never received.
//!
//! # Invariant
//!
//! A subscription, running or resumed, passes a time only if its statement has the same rows in the catalog of that time,
//! apart from added result columns, or is invalid there. No resume starts at a time when it is invalid. So at each
//! position from which a resume is accepted, the subscriber has the rows of the resume's plan.

use std::collections::BTreeSet;
use std::sync::Arc;

use tidemark_catalog::{Catalog, CatalogReadSet};
use tidemark_expr::RelationExpr;
use tidemark_repr::{CollectionId, Column, Row, ScalarType, SqlError, SqlResult, SqlState, Timestamp};
use tidemark_sql::optimizer::optimize;
use tidemark_sql::{BindContext, Plan};

use super::column_analysis::{ColumnAnalysis, MARKER};
use crate::statement::{Action, Compiled, Parsed, is_transient_error};

/// The statement of a running subscription.
pub struct SubscribedQuery {
    parsed: Arc<Parsed>,
    context: Arc<BindContext>,
    compiled: Arc<Compiled>,
    /// The catalog of `compiled`.
    catalog: Catalog,
    /// The read set of the statement in the last catalog that had to be compared, and gave the same rows.
    validated_read_set: Arc<CatalogReadSet>,
    up_to: Timestamp,
}

impl SubscribedQuery {
    /// `compiled` is the plan of `parsed` for `context` and `catalog`.
    pub fn new(
        parsed: &Arc<Parsed>,
        context: &Arc<BindContext>,
        compiled: &Arc<Compiled>,
        catalog: &Catalog,
        up_to: Option<Timestamp>,
    ) -> Self {
        Self {
            parsed: parsed.clone(),
            context: context.clone(),
            compiled: compiled.clone(),
            catalog: catalog.without_history(),
            validated_read_set: compiled.read_set.clone(),
            up_to: up_to.unwrap_or(Timestamp::MAX),
        }
    }

    /// Fails with 72000 if the statement can have other rows in a version of `latest` that took effect after `timestamp`.
    /// If `*` only gives it further result columns, the subscription continues with the original ones.
    pub fn validate_plan(&mut self, latest: &Catalog, timestamp: Timestamp) -> SqlResult<()> {
        // A table keeps the times of its columns after the history has evicted them.
        let column_times = self.list_column_timestamps(latest).into_iter().rev();
        let evicted_times =
            column_times.filter(|added_at| (timestamp + 1..latest.get_history_since()).contains(added_at));
        let recorded = latest
            .list_catalogs_after(timestamp)
            .map(|catalog| (catalog.get_change_timestamp(), catalog.with_privileges_of(latest)));
        let mut first_change: Option<(Timestamp, CatalogReadSet)> = None;
        for (changed_at, catalog) in
            recorded.chain(evicted_times.map(|added_at| (added_at, latest.rewind_to(added_at))))
        {
            if changed_at >= self.up_to || self.validated_read_set.is_unchanged(&catalog) {
                continue;
            }
            if let Some((first_timestamp, _)) =
                first_change.as_mut().filter(|(_, read_set)| read_set.is_unchanged(&catalog))
            {
                *first_timestamp = changed_at;
                continue;
            }
            let read_set = self.parsed.collect_read_set(&catalog, &self.context, &self.list_parameter_hints());
            match self.has_same_rows(&Arc::new(catalog))? {
                true => self.validated_read_set = Arc::new(read_set),
                false => first_change = Some((changed_at, read_set)),
            }
        }
        let Some((changed_at, _)) = first_change else { return Ok(()) };
        let message = format!("DDL at timestamp {changed_at} changes the result of the subscription");
        Err(SqlError::new(SqlState::SNAPSHOT_TOO_OLD, message)
            .with_detail("A name or a constant of its query has another meaning, or an added column changes its rows.")
            .with_hint(format!("Resume UP TO {changed_at}, and then subscribe with a snapshot AS OF {changed_at}.")))
    }

    /// Returns whether the subscription may pass a time whose catalog is `later`.
    pub fn has_same_rows(&self, later: &Arc<Catalog>) -> SqlResult<bool> {
        // The names are compared first, in a catalog without the added columns.
        let (read_set, mut narrowed) = (&self.compiled.read_set, Catalog::clone(later));
        let mut ids = read_set.list_definitions().map(|(id, _)| id);
        narrowed.remove_later_columns(ids.clone(), self.list_column_timestamps(&self.catalog).pop_last().unwrap_or(0));
        let Some(plan) = self.plan_without_barriers(&narrowed)? else {
            return Ok(read_set.find_replacing_item(later).is_none() && ids.all(|id| later.get_item(id).is_some()));
        };
        if Some(plan) != self.plan_without_barriers(&self.catalog)? {
            return Ok(false);
        }
        let narrowed = Arc::new(narrowed);
        let Some((widened_plan, narrowed_plan)) =
            self.compile_statement(later)?.zip(self.compile_statement(&narrowed)?)
        else {
            return Ok(true);
        };
        Ok(widened_plan.read_set.list_definitions().eq(narrowed_plan.read_set.list_definitions())
            || only_adds_result_columns(
                widened_plan.get_row_source(),
                later,
                narrowed_plan.get_row_source(),
                &narrowed,
            )?)
    }

    /// Returns the times at which the statement's tables have gained the columns that they have in `catalog`.
    fn list_column_timestamps(&self, catalog: &Catalog) -> BTreeSet<Timestamp> {
        let tables = self.compiled.read_set.list_definitions().filter_map(|(id, _)| catalog.get_item(id)?.as_table());
        tables.flat_map(|table| &table.column_timestamps).copied().collect()
    }

    /// Returns `None` if the statement is invalid in `catalog`.
    fn compile_statement(&self, catalog: &Arc<Catalog>) -> SqlResult<Option<Arc<Compiled>>> {
        ignore_statement_error(self.parsed.compile(catalog, &self.context, &self.list_parameter_hints()))
    }

    /// Returns the plan for `catalog` without its barriers and indexes, which change no row, or `None` if the statement is
    /// invalid there. The result serves only for comparisons.
    fn plan_without_barriers(&self, catalog: &Catalog) -> SqlResult<Option<(RelationExpr, Option<Vec<Column>>)>> {
        let bound = self.parsed.bind_statement(catalog, &self.context, &self.list_parameter_hints());
        let Some(bound) = ignore_statement_error(bound)? else { return Ok(None) };
        let bound = match bound.plan {
            Plan::CopyTo(copy) => Arc::unwrap_or_clone(copy.statement),
            Plan::Declare { statement, .. } => Arc::unwrap_or_clone(statement),
            _ => bound,
        };
        let Plan::Subscribe(mut plan) = bound.plan else { return Ok(None) };
        plan.relation.visit_mut(&mut |operator| {
            if let RelationExpr::Barrier { input, .. } = operator {
                *operator = input.take();
            }
        });
        let inputs = catalog.extract_items(plan.relation.list_collections());
        Ok(Some((optimize(plan.relation, &inputs), bound.columns)))
    }

    fn list_parameter_hints(&self) -> Vec<Option<ScalarType>> {
        self.compiled.parameter_types.iter().copied().map(Some).collect()
    }
}

/// Returns `None` for an error of the statement itself.
fn ignore_statement_error<T>(result: SqlResult<T>) -> SqlResult<Option<T>> {
    match result {
        Err(error) if is_transient_error(&error) => Err(error),
        result => Ok(result.ok()),
    }
}

fn get_relation(compiled: &Compiled) -> SqlResult<&RelationExpr> {
    match &compiled.get_row_source().action {
        Action::Subscribe(plan) => Ok(&plan.relation),
        _ => Err(SqlError::internal("SUBSCRIBE was compiled to another statement")),
    }
}

/// Returns whether the subscription `later` is `earlier` with at most further result columns. Both are plans of
/// one statement, and their catalogs differ only in added columns.
fn only_adds_result_columns(
    later: &Compiled,
    later_catalog: &Catalog,
    earlier: &Compiled,
    earlier_catalog: &Catalog,
) -> SqlResult<bool> {
    let tables = later.read_set.list_definitions().map(|(id, _)| id);
    let counts = earlier_catalog.list_column_counts(tables.clone()).zip(later_catalog.list_column_counts(tables));
    let column_counts = counts.filter(|(old, new)| old != new).map(|(old, _)| old).collect();
    let added = AddedColumns { column_counts, catalog: earlier_catalog };
    let (mut relation, expected) = (get_relation(later)?.clone(), added.normalize_plan(get_relation(earlier)?.clone()));
    let has_changed_ties = ColumnAnalysis::analyze_plan(&mut relation, earlier_catalog).has_changed_ties;
    let [columns, earlier_columns] = [later, earlier].map(|plan| plan.columns.as_deref().unwrap_or_default());
    let indexes = added.find_earlier_columns(&relation, columns, earlier_columns);
    Ok(!has_changed_ties && indexes.is_some_and(|indexes| added.normalize_plan(relation.project(indexes)) == expected))
}

/// The difference between two catalogs.
struct AddedColumns<'a> {
    /// The tables that have gained columns, each with its number of columns in `catalog`.
    column_counts: Vec<(CollectionId, usize)>,
    /// The earlier catalog.
    catalog: &'a Catalog,
}

impl AddedColumns<'_> {
    /// Returns `plan` with [`MARKER`] for each added column that it needs. The result serves only for comparisons.
    fn normalize_plan(&self, mut plan: RelationExpr) -> RelationExpr {
        plan.visit_mut(&mut |operator| {
            if let RelationExpr::Get { collection, arity, .. } = *operator
                && let Some(&(_, column_count)) = self.column_counts.iter().find(|(table, _)| *table == collection)
            {
                let earlier = RelationExpr::Get { collection, arity: arity.min(column_count), padding: Row::EMPTY };
                *operator = earlier.map(vec![MARKER; arity.saturating_sub(column_count)]);
            }
        });
        // The first pass removes the unused markers, which can be in the way of other rewrites.
        optimize(optimize(plan, self.catalog), self.catalog)
    }

    /// Returns the index in `relation` of each of `earlier_columns`. Both lists start with the columns of the envelope.
    fn find_earlier_columns(
        &self,
        relation: &RelationExpr,
        columns: &[Column],
        earlier_columns: &[Column],
    ) -> Option<Vec<usize>> {
        let is_added = |index| has_marker(&self.normalize_plan(relation.clone().project(vec![index])));
        let envelope_column_count = columns.len() - relation.get_arity();
        let (columns, mut indexes) = (&columns[envelope_column_count..], Vec::new());
        let mut expected_columns = &earlier_columns[envelope_column_count..];
        for (index, column) in columns.iter().enumerate() {
            // An added column can have the name and the type of another table's.
            let count_equal = |list: &[Column]| list.iter().filter(|other| *other == column).count();
            if expected_columns.first() == Some(column)
                && (count_equal(&columns[index..]) == count_equal(expected_columns) || !is_added(index))
            {
                indexes.push(index);
                expected_columns = &expected_columns[1..];
            }
        }
        expected_columns.is_empty().then_some(indexes)
    }
}

fn has_marker(plan: &RelationExpr) -> bool {
    plan.list_scalars().into_iter().any(|scalar| scalar.contains(|operand| *operand == MARKER))
        || plan.list_inputs().into_iter().any(has_marker)
}
