//! Ends a subscription, and refuses its resume, once `ADD COLUMN` has changed the meaning of its query.
//!
//! A dataflow never changes. If the query now uses the new column, as a whole-row reference does, the subscriber's rows
//! would differ from those of the query, and a resume would retract rows that it never received.

use std::sync::Arc;

use tidemark_catalog::Catalog;
use tidemark_expr::{Mfp, RelationExpr};
use tidemark_repr::{CollectionId, SqlError, SqlResult, SqlState};
use tidemark_sql::BindContext;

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
        let tables = compiled.get_row_source().definitions.keys().copied();
        Self { column_counts: catalog.list_column_counts(tables).collect(), parsed, context, compiled }
    }

    /// Fails with 72000 if the statement has the same result columns in the later `catalog`, but uses an added column.
    /// If `*` gives it further result columns instead, the subscription continues with the original ones.
    pub fn check_meaning(&self, catalog: &Arc<Catalog>) -> SqlResult<()> {
        if catalog.list_column_counts(self.column_counts.iter().map(|(id, _)| *id)).eq(self.column_counts.clone()) {
            return Ok(());
        }
        let hints = Vec::from_iter(self.compiled.parameter_types.iter().copied().map(Some));
        let compiled = match self.parsed.compile(catalog, &self.context, &hints) {
            Ok(compiled) => compiled,
            // These classes concern resources, interruptions and internal errors.
            Err(error) if matches!(&error.state.0[..2], b"53" | b"57" | b"XX") => return Err(error),
            // The statement has no other meaning that a client could compare its rows with. A resume gets this error.
            Err(_) => return Ok(()),
        };
        let (old, new) = (self.compiled.get_row_source(), compiled.get_row_source());
        if old.columns != new.columns {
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
        if compiled.definitions.get(&id) > Some(&column_count) && reads_later_column(&plan.relation, id, column_count) {
            let table = &catalog.require_item(id)?.name;
            let message = format!("a column that was added to {table} changes the result of the subscription");
            return Err(SqlError::new(SqlState::SNAPSHOT_TOO_OLD, message).with_hint("Subscribe with a snapshot."));
        }
    }
    Ok(())
}

/// Returns whether `plan` can depend on a column of `table` beyond its first `column_count`.
fn reads_later_column(plan: &RelationExpr, table: CollectionId, column_count: usize) -> bool {
    match fuse_scan(plan) {
        Some((collection, mfp)) => collection == table && mfp.list_input_columns().last() >= Some(&column_count),
        None => plan.list_inputs().into_iter().any(|input| reads_later_column(input, table, column_count)),
    }
}

/// Returns the collection of `plan` and the transformation of its rows, if it only maps, filters and projects one.
fn fuse_scan(plan: &RelationExpr) -> Option<(CollectionId, Mfp)> {
    match plan {
        RelationExpr::Get { collection, arity, .. } => Some((*collection, Mfp::new(*arity))),
        RelationExpr::Map { input, expressions } => {
            fuse_scan(input).map(|(id, mfp)| (id, mfp.map(expressions.clone())))
        }
        RelationExpr::Filter { input, predicates } => {
            fuse_scan(input).map(|(id, mfp)| (id, mfp.filter(predicates.clone())))
        }
        RelationExpr::Project { input, columns } => {
            fuse_scan(input).map(|(id, mfp)| (id, mfp.project(columns.clone())))
        }
        _ => None,
    }
}
