//! Reads of materialized views that depend on a transaction's own writes or DDL.
//!
//! A stored view has committed rows only. A peek of a view with a written base table is therefore answered from
//! the view's definition, restricted to what the peek selects. That evaluation runs in the same transaction and
//! through the same source, so it sees the writes in tables and in further views. A view that the transaction has created
//! is answered in the same way, and a table that it has created has no stored rows.
//!
//! A view fails as a whole, so a read of some rows also evaluates those that the writes can make fail. If the stored
//! view fails, the whole definition is evaluated, because the writes may have corrected every failing row.

mod affected_rows;

use std::collections::HashMap;
use std::sync::Arc;

use futures::future::{BoxFuture, try_join, try_join_all};
use parking_lot::Mutex;
use tidemark_catalog::Catalog;
use tidemark_expr::{Comparison, ScalarExpr};
use tidemark_protocol::peek::Peek;
use tidemark_repr::memory::MemoryReservation;
use tidemark_repr::{CollectionId, Datum, Row, RowBatch, SqlError, SqlResult, planted};
use tidemark_sql::optimizer::scalar::Constraint;
use tokio::sync::OnceCell;

use self::affected_rows::AffectedRows;
use crate::executor::LoweringMode;
use crate::source::require_result;
use crate::view_definition::{apply_peek_plan, evaluate_definition, find_definition, plan_definition, probe_views};
use crate::{KeyedPeek, ReadSource, RebuildPeeks, StatementContext, Transaction};

/// The rows of a view that pass some predicates.
type ViewSubset = (CollectionId, Vec<ScalarExpr>);
type SharedResult = Arc<OnceCell<(RowBatch, MemoryReservation)>>;

/// The source of one statement or batch: `stored`, with the writes of `transaction` applied to its views.
pub(crate) struct WrittenViewSource<'a, S> {
    stored: &'a S,
    transaction: &'a Transaction,
    /// Without it, a view would be evaluated once for each path to it, of which there can be exponentially many.
    results: Mutex<HashMap<ViewSubset, SharedResult>>,
}

impl<S: ReadSource> ReadSource for WrittenViewSource<'_, S> {
    async fn peek_all(
        &self,
        context: &StatementContext<'_>,
        peeks: Vec<Peek>,
        rebuild_peeks: RebuildPeeks<'_>,
    ) -> SqlResult<Vec<RowBatch>> {
        let has_changes = self.transaction.has_uncommitted_changes() && !planted::is_active("stored-view-after-write");
        if has_changes && peeks.iter().any(|peek| self.is_answered_locally(context.catalog, peek)) {
            let without_lookups = || peeks.into_iter().map(|peek| KeyedPeek { peek, lookup: None }).collect();
            return self.answer_round(context, rebuild_peeks().unwrap_or_else(without_lookups)).await;
        }
        self.stored.peek_all(context, peeks, rebuild_peeks).await
    }
}

impl<'a, S: ReadSource> WrittenViewSource<'a, S> {
    pub(crate) fn new(stored: &'a S, transaction: &'a Transaction) -> Self {
        Self { stored, transaction, results: Mutex::default() }
    }

    fn has_written_any(&self, tables: impl IntoIterator<Item = CollectionId>) -> bool {
        tables.into_iter().any(|table| self.transaction.get_writes().has_table(table))
    }

    fn is_answered_locally(&self, catalog: &Catalog, peek: &Peek) -> bool {
        let collection = peek.partition.collection;
        self.transaction.has_created(collection)
            || find_definition(catalog, collection).is_some() && self.is_written(catalog, collection)
    }

    /// Returns whether `collection` is a written table or depends on one.
    fn is_written(&self, catalog: &Catalog, collection: CollectionId) -> bool {
        self.has_written_any(catalog.list_base_tables(collection))
    }

    /// Evaluates the peeks of written views while the others are in flight.
    fn answer_round<'f>(
        &'f self,
        context: &'f StatementContext<'f>,
        peeks: Vec<KeyedPeek>,
    ) -> BoxFuture<'f, SqlResult<Vec<RowBatch>>> {
        let (mut written_flags, mut evaluations, mut others) = (Vec::new(), Vec::new(), Vec::new());
        for keyed in peeks {
            let is_written = self.is_answered_locally(context.catalog, &keyed.peek);
            written_flags.push(is_written);
            if is_written {
                evaluations.push(self.answer_peek(context, keyed));
            } else {
                others.push(keyed);
            }
        }
        Box::pin(async move {
            let other_peeks = others.iter().map(|keyed| keyed.peek.clone()).collect();
            let rebuild_peeks = || Some(others.clone());
            let fetch = self.stored.peek_all(context, other_peeks, &rebuild_peeks);
            let (fetched, evaluated) = try_join(fetch, try_join_all(evaluations)).await?;
            let (mut fetched, mut evaluated) = (fetched.into_iter(), evaluated.into_iter());
            let take_result = |is_written| require_result(if is_written { evaluated.next() } else { fetched.next() });
            written_flags.into_iter().map(take_result).collect()
        })
    }

    async fn answer_peek(&self, context: &StatementContext<'_>, keyed: KeyedPeek) -> SqlResult<RowBatch> {
        let predicates = list_implied_predicates(&keyed);
        let mut peek = keyed.peek;
        let rows = self.read_view(context, peek.partition.collection, predicates).await?;
        peek.selection.sort_keys();
        apply_peek_plan(&peek, rows.iter().filter(|(row, _)| peek.selection.matches_row(row)).collect())
    }

    /// Returns at least the rows of `view` that pass `predicates`, or the error of any of its rows.
    async fn read_view(
        &self,
        context: &StatementContext<'_>,
        view: CollectionId,
        predicates: Vec<ScalarExpr>,
    ) -> SqlResult<RowBatch> {
        if self.transaction.has_created(view) {
            return match find_definition(context.catalog, view) {
                Some(_) => self.evaluate_subset(context, view, Vec::new()).await,
                None => Ok(RowBatch::default()),
            };
        }
        if predicates.is_empty() || probe_views(std::iter::once(view), context, self.stored).await.is_err() {
            return self.evaluate_subset(context, view, Vec::new()).await;
        }
        let columns = predicates.iter().flat_map(ScalarExpr::list_columns).collect();
        match self.fetch_affected_rows(context, view, columns).await? {
            AffectedRows::None => {}
            AffectedRows::Matching(predicate) => drop(self.evaluate_subset(context, view, vec![predicate]).await?),
            AffectedRows::All => return self.evaluate_subset(context, view, Vec::new()).await,
        }
        self.evaluate_subset(context, view, predicates).await
    }

    /// Returns the rows of `view` that pass `predicates`.
    async fn evaluate_subset(
        &self,
        context: &StatementContext<'_>,
        view: CollectionId,
        predicates: Vec<ScalarExpr>,
    ) -> SqlResult<RowBatch> {
        let definition = find_definition(context.catalog, view)
            .ok_or_else(|| SqlError::internal(format!("collection {view} is not a materialized view")))?;
        let mode = if self.has_written_any(definition.list_collections()) {
            LoweringMode::DeterministicOwnWrites
        } else {
            LoweringMode::Deterministic
        };
        let result = self.results.lock().entry((view, predicates.clone())).or_default().clone();
        let evaluate = || async {
            let program = plan_definition(definition, predicates, context.catalog, mode)?;
            let context = StatementContext { parameters: &[], ..*context };
            let rows = evaluate_definition(&program, self.transaction, &context, self).await?;
            let memory = MemoryReservation::reserve_bytes(rows.get_byte_size())?;
            SqlResult::Ok((rows, memory))
        };
        let (rows, _) = result.get_or_try_init(evaluate).await?;
        Ok(rows.clone())
    }
}

/// Returns predicates that cannot fail, and that every stored row passes from which the answer to `keyed` derives.
fn list_implied_predicates(keyed: &KeyedPeek) -> Vec<ScalarExpr> {
    let mut predicates = Vec::new();
    if let Some((columns, keys)) = &keyed.lookup {
        for (position, column) in columns.iter().enumerate() {
            let constraint = build_constraint(keys.iter().map(|key| key.get_datum(position)).collect());
            predicates.extend(constraint.map(|constraint| constraint.to_predicate(ScalarExpr::Column(*column))));
        }
    }
    if let Some(plan) = &keyed.peek.plan {
        let constrains_stored_column = |predicate: &&ScalarExpr| {
            let column = Constraint::from_predicate(predicate).and_then(|(subject, _)| subject.as_column());
            column.is_some_and(|column| column < plan.mfp.input_arity) && !predicate.can_fail()
        };
        predicates.extend(plan.mfp.predicates.iter().filter(constrains_stored_column).cloned());
    }
    predicates
}

/// Returns the constraint that exactly `values` satisfy. There is none for NULL.
fn build_constraint(mut values: Vec<Datum<'_>>) -> Option<Constraint> {
    if values.iter().any(Datum::is_null) {
        return None;
    }
    values.sort_unstable();
    values.dedup();
    Some(match values[..] {
        [value] => Constraint::Compare(Comparison::Eq, ScalarExpr::new_literal(value)),
        _ => Constraint::InArray(ScalarExpr::new_literal(Datum::Array(&Row::pack(values)))),
    })
}
