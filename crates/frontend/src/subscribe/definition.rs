//! Ends a subscription, and refuses its resume, once DDL has changed the meaning of its query.
//!
//! A dataflow never changes, but a resume binds the statement again. With another plan it would retract rows that the
//! subscriber never received.
//!
//! # Invariant
//!
//! At each position from which a resume is accepted, the subscriber has the rows of the resume's plan, apart from added
//! result columns. Two rules give that:
//!
//! - A subscription passes a time only if its statement has the same rows in a catalog of that time or a later one.
//! - A resume is accepted only if no name has changed its meaning since the position ([`Catalog::check_definitions`]),
//!   and if its plan has the same rows as the plan for the columns of the position.

use std::sync::Arc;

use tidemark_catalog::Catalog;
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
    /// The time of the last column that its tables have in `compiled`.
    column_timestamp: Timestamp,
    /// The columns that were added through this time change no row.
    checked_column_timestamp: Timestamp,
    /// The [`Catalog::get_name_timestamp`] of the last catalog in which its names had their meaning.
    checked_name_timestamp: Timestamp,
    /// The last time before `UP TO`.
    last_timestamp: Timestamp,
}

impl SubscribedQuery {
    /// `compiled` is the plan of `parsed` for `context` and `catalog`.
    pub fn new(
        parsed: Arc<Parsed>,
        context: Arc<BindContext>,
        compiled: Arc<Compiled>,
        catalog: &Catalog,
        up_to: Option<Timestamp>,
    ) -> Self {
        let definitions = &compiled.get_row_source().definitions;
        let column_timestamp = catalog.get_last_column_timestamp(definitions, Timestamp::MAX);
        Self {
            column_timestamp,
            checked_column_timestamp: column_timestamp,
            checked_name_timestamp: catalog.get_name_timestamp(definitions),
            last_timestamp: up_to.map_or(Timestamp::MAX, |up_to| up_to.saturating_sub(1)),
            parsed,
            context,
            compiled,
        }
    }

    /// Fails with 72000 if the statement can have other rows in the later `catalog`. If `*` only gives it further result
    /// columns, the subscription continues with the original ones. `checked_catalog` is the last one that passed this check.
    pub fn check_meaning(&mut self, checked_catalog: &Arc<Catalog>, catalog: &Arc<Catalog>) -> SqlResult<()> {
        self.check_names(checked_catalog, catalog)?;
        self.check_columns(catalog)
    }

    fn check_names(&mut self, checked_catalog: &Arc<Catalog>, catalog: &Arc<Catalog>) -> SqlResult<()> {
        let Compiled { definitions, dependencies, .. } = self.compiled.get_row_source();
        if let Some(name) = catalog.find_hiding_name(definitions) {
            let message = format!("\"{}\" now means another relation than the subscription reads", name.item);
            return Err(SqlError::new(SqlState::SNAPSHOT_TOO_OLD, message)
                .with_hint("Subscribe with a snapshot, or qualify the name with its schema."));
        }
        // The binder folds `current_schema()` and casts to `regnamespace` or `regclass` to constants.
        let name_timestamp = catalog.get_name_timestamp(definitions);
        if name_timestamp != self.checked_name_timestamp
            || dependencies.iter().any(|id| catalog.get_item(*id).is_none())
        {
            let compiled = self.compile_statement(&self.select_columns(catalog, self.column_timestamp))?;
            if compiled.as_deref().map(get_relation).transpose()? != Some(get_relation(&self.compiled)?)
                && self
                    .plan_without_barriers(catalog)
                    .is_none_or(|plan| Some(plan) != self.plan_without_barriers(checked_catalog))
            {
                let message = "a change of a schema, a relation or a grant changes the result of the subscription";
                return Err(SqlError::new(SqlState::SNAPSHOT_TOO_OLD, message).with_hint("Subscribe with a snapshot."));
            }
        }
        self.checked_name_timestamp = name_timestamp;
        Ok(())
    }

    /// The part of [`Self::check_meaning`] that concerns added columns.
    pub fn check_columns(&mut self, catalog: &Arc<Catalog>) -> SqlResult<()> {
        let definitions = &self.compiled.get_row_source().definitions;
        let last_added_at = catalog.get_last_column_timestamp(definitions, self.last_timestamp);
        let mut added_at = last_added_at;
        while added_at > self.checked_column_timestamp {
            let later_catalog = self.select_columns(catalog, added_at);
            let Some(later) = self.compile_statement(&later_catalog)? else {
                // No resume starts where the statement is invalid, but one can start before that.
                added_at = catalog.get_last_column_timestamp(definitions, added_at - 1);
                continue;
            };
            if later.get_row_source().definitions.column_counts != definitions.column_counts {
                // Unlike `compiled`, this plan has the indexes and the privileges of `later`.
                let earlier_catalog = self.select_columns(catalog, self.column_timestamp);
                let earlier = self.compile_statement(&earlier_catalog)?.unwrap_or_else(|| self.compiled.clone());
                check_same_rows(later.get_row_source(), &later_catalog, earlier.get_row_source(), &earlier_catalog)?;
            }
            break;
        }
        self.checked_column_timestamp = last_added_at.max(self.checked_column_timestamp);
        Ok(())
    }

    /// Returns `catalog` without the columns that the statement's tables have gained after `timestamp`.
    fn select_columns(&self, catalog: &Arc<Catalog>, timestamp: Timestamp) -> Arc<Catalog> {
        let definitions = &self.compiled.get_row_source().definitions;
        match catalog.get_last_column_timestamp(definitions, Timestamp::MAX) > timestamp {
            true => Arc::new(catalog.remove_later_columns(definitions, timestamp)),
            false => catalog.clone(),
        }
    }

    /// Returns `None` if the statement is invalid in `catalog`.
    fn compile_statement(&self, catalog: &Arc<Catalog>) -> SqlResult<Option<Arc<Compiled>>> {
        match self.parsed.compile(catalog, &self.context, &self.list_parameter_hints()) {
            Err(error) if is_transient_error(&error) => Err(error),
            result => Ok(result.ok()),
        }
    }

    /// Returns the plan for the original columns in `catalog` without its barriers, which depend on privileges and
    /// change no row. The result serves only for comparisons.
    fn plan_without_barriers(&self, catalog: &Arc<Catalog>) -> Option<RelationExpr> {
        let catalog = self.select_columns(catalog, self.column_timestamp);
        let plan = match self.parsed.bind_statement(&catalog, &self.context, &self.list_parameter_hints()).ok()?.plan {
            Plan::CopyTo(copy) => copy.statement.plan.clone(),
            Plan::Declare { statement, .. } => statement.plan.clone(),
            plan => plan,
        };
        let Plan::Subscribe(mut plan) = plan else { return None };
        plan.relation.visit_mut(&mut |operator| {
            if let RelationExpr::Barrier { input, .. } = operator {
                *operator = input.take();
            }
        });
        Some(optimize(plan.relation, &catalog))
    }

    fn list_parameter_hints(&self) -> Vec<Option<ScalarType>> {
        self.compiled.parameter_types.iter().copied().map(Some).collect()
    }
}

fn get_relation(compiled: &Compiled) -> SqlResult<&RelationExpr> {
    match &compiled.get_row_source().action {
        Action::Subscribe(plan) => Ok(&plan.relation),
        _ => Err(SqlError::internal("SUBSCRIBE was compiled to another statement")),
    }
}

/// Fails with 72000 unless the subscription `later` is `earlier` with at most further result columns. Both are plans of
/// one statement, and their catalogs differ only in added columns.
pub fn check_same_rows(
    later: &Compiled,
    later_catalog: &Catalog,
    earlier: &Compiled,
    earlier_catalog: &Catalog,
) -> SqlResult<()> {
    let tables = later.definitions.column_counts.keys().copied();
    let counts = earlier_catalog.list_column_counts(tables.clone()).zip(later_catalog.list_column_counts(tables));
    let column_counts = counts.filter(|(old, new)| old != new).map(|(old, _)| old).collect();
    let added = AddedColumns { column_counts, catalog: earlier_catalog };
    let Some(&(table, _)) = added.column_counts.first() else { return Ok(()) };
    let (mut relation, expected) = (get_relation(later)?.clone(), added.normalize_plan(get_relation(earlier)?.clone()));
    let has_changed_ties = ColumnAnalysis::analyze_plan(&mut relation, earlier_catalog).has_changed_ties;
    let [columns, earlier_columns] = [later, earlier].map(|plan| plan.columns.as_deref().unwrap_or_default());
    let indexes = added.find_earlier_columns(&relation, columns, earlier_columns);
    if !has_changed_ties && indexes.is_some_and(|indexes| added.normalize_plan(relation.project(indexes)) == expected) {
        return Ok(());
    }
    let table = &later_catalog.require_item(table)?.name;
    let message = format!("a column that was added to {table} changes the result of the subscription");
    Err(SqlError::new(SqlState::SNAPSHOT_TOO_OLD, message).with_hint("Subscribe with a current snapshot."))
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
