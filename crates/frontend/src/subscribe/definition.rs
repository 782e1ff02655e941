//! Ends a subscription, and refuses its resume, once DDL has changed the meaning of its query.
//!
//! A dataflow never changes. If the query now uses the new column, as a whole-row reference does, the subscriber's rows
//! would differ from those of the query, and a resume would retract rows that it never received.

use std::sync::Arc;

use tidemark_catalog::Catalog;
use tidemark_expr::{RelationExpr, ScalarExpr};
use tidemark_repr::{CollectionId, Column, Row, SqlError, SqlResult, SqlState};
use tidemark_sql::BindContext;
use tidemark_sql::optimizer::optimize;

use crate::statement::{Action, Compiled, Parsed};

/// The statement of a running subscription.
pub struct SubscribedQuery {
    parsed: Arc<Parsed>,
    context: Arc<BindContext>,
    compiled: Arc<Compiled>,
    /// The tables that it reads, each with the number of columns that it had at the start.
    column_counts: Vec<(CollectionId, usize)>,
}

impl SubscribedQuery {
    /// `compiled` is the plan of `parsed` for `context` and `catalog`.
    pub fn new(parsed: Arc<Parsed>, context: Arc<BindContext>, compiled: Arc<Compiled>, catalog: &Catalog) -> Self {
        let tables = compiled.get_row_source().definitions.column_counts.keys().copied();
        Self { column_counts: catalog.list_column_counts(tables).collect(), parsed, context, compiled }
    }

    /// Fails with 72000 if the statement has as many result columns in the later `catalog`, but uses an added column.
    /// If `*` gives it further result columns instead, the subscription continues with the original ones, unless a
    /// natural join can have gained a key. It also fails if a new relation hides one that the statement names.
    pub fn check_meaning(&self, catalog: &Arc<Catalog>) -> SqlResult<()> {
        let mut skipped_names = self.compiled.get_row_source().definitions.skipped_names.iter();
        let has_new_name = skipped_names.any(|name| catalog.find_item(&name.schema, &name.item).is_some());
        if !has_new_name
            && catalog.list_column_counts(self.column_counts.iter().map(|(id, _)| *id)).eq(self.column_counts.clone())
        {
            return Ok(());
        }
        let hints = Vec::from_iter(self.compiled.parameter_types.iter().copied().map(Some));
        let compiled = match self.parsed.compile(catalog, &self.context, &hints) {
            Ok(compiled) => compiled,
            // These classes concern resources, interruptions and internal errors.
            Err(error) if matches!(&error.state.0[..2], b"53" | b"57" | b"XX") => return Err(error),
            // The statement has no other meaning that a client could compare its rows with. A resume from such a time is refused.
            Err(_) => return Ok(()),
        };
        let (old, new) = (self.compiled.get_row_source(), compiled.get_row_source());
        // The search path skips a schema that the role may not use, so only the new plan tells what a name means.
        if let Some(name) = old.definitions.skipped_names.difference(&new.definitions.skipped_names).next() {
            let message = format!("\"{}\" now means another relation than the subscription reads", name.item);
            return Err(SqlError::new(SqlState::SNAPSHOT_TOO_OLD, message)
                .with_hint("Subscribe with a snapshot, or qualify the name with its schema."));
        }
        if old.columns.as_ref().map(|columns| columns.len()) != new.columns.as_ref().map(|columns| columns.len())
            && (!new.definitions.has_natural_join
                || only_adds_result_columns(new, old, self.column_counts.iter().copied(), catalog))
        {
            return Ok(());
        }
        check_no_added_column(new, self.column_counts.iter().copied(), catalog)
    }
}

/// Fails with 72000 if the rows of the subscription `compiled` depend on a column beyond a table's `column_counts`.
pub fn check_no_added_column(
    compiled: &Compiled,
    column_counts: impl IntoIterator<Item = (CollectionId, usize)>,
    catalog: &Catalog,
) -> SqlResult<()> {
    let Action::Subscribe(plan) = &compiled.action else {
        return Err(SqlError::internal("SUBSCRIBE was compiled to another statement"));
    };
    for (id, column_count) in column_counts {
        // The optimizer removes a column that only the `*` of a subquery includes.
        if compiled.definitions.column_counts.get(&id) > Some(&column_count)
            && reads_later_column(&plan.relation, id, column_count, catalog)
        {
            let table = &catalog.require_item(id)?.name;
            let message = format!("a column that was added to {table} changes the result of the subscription");
            return Err(SqlError::new(SqlState::SNAPSHOT_TOO_OLD, message).with_hint("Subscribe with a snapshot."));
        }
    }
    Ok(())
}

/// Returns whether the subscription `compiled`, a plan for `catalog`, has the rows of `earlier_plan` with further columns.
/// `column_counts` are those of the tables in `earlier_plan`.
pub fn only_adds_result_columns(
    compiled: &Compiled,
    earlier_plan: &Compiled,
    column_counts: impl IntoIterator<Item = (CollectionId, usize)>,
    catalog: &Catalog,
) -> bool {
    let (Action::Subscribe(plan), Some(columns), Some(earlier_columns)) =
        (&compiled.action, &compiled.columns, &earlier_plan.columns)
    else {
        return false;
    };
    let column_counts = Vec::from_iter(column_counts);
    let are_unchanged = |indexes: Vec<usize>| {
        let projected = plan.relation.clone().project(indexes);
        column_counts.iter().all(|&(id, column_count)| !reads_later_column(&projected, id, column_count, catalog))
    };
    let envelope_column_count = columns.len() - plan.relation.get_arity();
    let (columns, mut indexes) = (&columns[envelope_column_count..], Vec::new());
    let mut expected_columns = &earlier_columns[envelope_column_count..];
    for (index, column) in columns.iter().enumerate() {
        // An added column can have the name and the type of another table's.
        let count_equal = |list: &[Column]| list.iter().filter(|other| *other == column).count();
        if expected_columns.first() == Some(column)
            && (count_equal(&columns[index..]) == count_equal(expected_columns) || are_unchanged(vec![index]))
        {
            indexes.push(index);
            expected_columns = &expected_columns[1..];
        }
    }
    expected_columns.is_empty() && are_unchanged(indexes)
}

/// Returns whether `plan` can depend on a column of `table` beyond its first `column_count`. Those columns are replaced
/// with a parameter that no statement has, which the optimizer removes if nothing needs it.
fn reads_later_column(plan: &RelationExpr, table: CollectionId, column_count: usize, catalog: &Catalog) -> bool {
    const MARKER: ScalarExpr = ScalarExpr::Parameter(usize::MAX);
    let mut marked = plan.clone();
    marked.visit_mut(&mut |operator| {
        if let RelationExpr::Get { collection, arity, .. } = *operator
            && collection == table
            && arity > column_count
        {
            let earlier = RelationExpr::Get { collection, arity: column_count, padding: Row::EMPTY };
            *operator = earlier.map(vec![MARKER; arity - column_count]);
        }
    });
    let mut has_marker = false;
    optimize(marked, catalog).visit(&mut |operator| {
        for scalar in operator.list_scalars() {
            scalar.visit(&mut |operand| has_marker |= *operand == MARKER);
        }
    });
    has_marker
}
