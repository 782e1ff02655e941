//! Ends a subscription once `ADD COLUMN` has changed the meaning of its query.
//!
//! A dataflow never changes. If the query now uses the new column, as a whole-row reference does, the subscriber's rows
//! would differ from those of the query, and a resume would retract rows that it never received.

use std::sync::Arc;

use tidemark_catalog::Catalog;
use tidemark_repr::{CollectionId, SqlError, SqlResult, SqlState};
use tidemark_sql::BindContext;

use crate::statement::{Compiled, Parsed};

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
            // A resume fails with the same error.
            Err(error) if error.state == SqlState::AMBIGUOUS_COLUMN => return Ok(()),
            Err(error) => return Err(error),
        };
        let (old, new) = (self.compiled.get_row_source(), compiled.get_row_source());
        let is_widened = |(id, count): &&(CollectionId, usize)| new.definitions.get(id) > Some(count);
        let Some((id, _)) = self.column_counts.iter().find(is_widened).filter(|_| old.columns == new.columns) else {
            return Ok(());
        };
        let table = &catalog.require_item(*id)?.name;
        let message = format!("a column that was added to {table} changes the result of the subscription");
        Err(SqlError::new(SqlState::SNAPSHOT_TOO_OLD, message).with_hint("Subscribe with a snapshot."))
    }
}
