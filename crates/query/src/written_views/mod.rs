//! Reads of materialized views that depend on a transaction's own writes or DDL.
//!
//! A stored view has committed rows only. A peek of a view with a written base table is therefore answered from
//! the view's definition, restricted to what the peek selects. That evaluation runs in the same transaction and
//! through the same source, so it sees the writes in tables and in further views. A view that the transaction has created
//! is answered in the same way, and a table that it has created has no stored rows.
//!
//! A view fails as a whole, so a read of some rows also evaluates those that the writes can make fail. If the stored
//! view fails, the whole definition is evaluated, because the writes may have corrected every failing row. A view also
//! has the errors of each view that it reads, even if a join needs none of that view's rows.

mod affected_rows;
mod source_errors;

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use futures::future::{BoxFuture, try_join, try_join_all};
use parking_lot::Mutex;
use tidemark_catalog::Catalog;
use tidemark_expr::{Comparison, ScalarExpr};
use tidemark_protocol::peek::Peek;
use tidemark_repr::memory::MemoryReservation;
use tidemark_repr::{CollectionId, Datum, Row, RowBatch, SqlError, SqlResult, SqlState, planted};
use tidemark_sql::optimizer::optimize_subset;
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
    /// The views whose errors some evaluation of this statement has already looked for.
    checked_views: Mutex<BTreeSet<CollectionId>>,
}

impl<S: ReadSource> ReadSource for WrittenViewSource<'_, S> {
    async fn peek_all(
        &self,
        context: &StatementContext<'_>,
        peeks: Vec<Peek>,
        rebuild_peeks: RebuildPeeks<'_>,
    ) -> SqlResult<Vec<RowBatch>> {
        let has_changes = self.transaction.has_uncommitted_changes();
        if has_changes && peeks.iter().any(|peek| self.is_answered_locally(context.catalog, peek)) {
            let without_lookups = || peeks.into_iter().map(|peek| KeyedPeek { peek, lookup: None }).collect();
            return Box::pin(self.answer_round(context, rebuild_peeks().unwrap_or_else(without_lookups))).await;
        }
        self.stored.peek_all(context, peeks, rebuild_peeks).await
    }
}

impl<'a, S: ReadSource> WrittenViewSource<'a, S> {
    pub(crate) fn new(stored: &'a S, transaction: &'a Transaction) -> Self {
        Self { stored, transaction, results: Mutex::default(), checked_views: Mutex::default() }
    }

    fn has_written_any(&self, tables: impl IntoIterator<Item = CollectionId>) -> bool {
        tables.into_iter().any(|table| self.transaction.get_writes().has_table(table))
    }

    fn is_answered_locally(&self, catalog: &Catalog, peek: &Peek) -> bool {
        let collection = peek.partition.collection;
        self.transaction.has_defined(catalog, collection)
            || find_definition(catalog, collection).is_some()
                && self.is_written(catalog, collection)
                && !planted::is_active("stored-view-after-write")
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
        let view = peek.partition.collection;
        let rows = self.read_view(context, view, predicates).await?;
        self.check_input_views(context, view).await?;
        peek.selection.sort_keys();
        apply_peek_plan(&peek, rows.iter().filter(|(row, _)| peek.selection.matches_row(row)).collect())
    }

    /// Fails if a view below `view` has an error. The evaluation of `view` has read only those from which it needed rows.
    async fn check_input_views(&self, context: &StatementContext<'_>, view: CollectionId) -> SqlResult<()> {
        let catalog = context.catalog;
        let (mut pending, mut visited, mut stored_views) = (vec![view], BTreeSet::from([view]), Vec::new());
        while let Some(reader) = pending.pop() {
            let is_view = |id: &CollectionId| find_definition(catalog, *id).is_some();
            let Some(definition) = find_definition(catalog, reader) else { continue };
            if self.checked_views.lock().contains(&reader) {
                continue;
            }
            self.check_written_rows(context, definition).await?;
            if !definition.list_collections().iter().any(is_view) {
                continue;
            }
            for input in
                optimize_subset(definition.clone(), Vec::new(), catalog).list_collections().into_iter().filter(is_view)
            {
                if self.checked_views.lock().contains(&input) || !visited.insert(input) {
                    continue;
                }
                if self.transaction.has_defined(catalog, input) || self.is_written(catalog, input) {
                    let columns = (0..find_definition(catalog, input).map_or(0, |plan| plan.get_arity())).collect();
                    self.check_rows(context, input, columns).await?;
                    pending.push(input);
                } else {
                    stored_views.push(input);
                }
            }
        }
        if !stored_views.is_empty() {
            probe_views(stored_views.into_iter(), context, self.stored).await?;
        }
        self.checked_views.lock().extend(visited);
        Ok(())
    }

    /// Evaluates the rows of `view` that can have an error, if possible by their values in one of `columns`. Returns
    /// all rows of the view if it had to evaluate them.
    async fn check_rows(
        &self,
        context: &StatementContext<'_>,
        view: CollectionId,
        columns: BTreeSet<usize>,
    ) -> SqlResult<Option<RowBatch>> {
        let has_healthy_stored_rows = !self.transaction.has_defined(context.catalog, view)
            && probe_views(std::iter::once(view), context, self.stored).await.is_ok();
        let affected_rows = match has_healthy_stored_rows {
            true => self.fetch_affected_rows(context, view, columns).await?,
            false => AffectedRows::All,
        };
        match affected_rows {
            AffectedRows::None => Ok(None),
            AffectedRows::Matching(predicate) => {
                self.evaluate_subset(context, view, vec![predicate]).await.map(|_| None)
            }
            AffectedRows::All => self.evaluate_subset(context, view, Vec::new()).await.map(Some),
        }
    }

    /// Returns at least the rows of `view` that pass `predicates`, or the error of any of its rows.
    async fn read_view(
        &self,
        context: &StatementContext<'_>,
        view: CollectionId,
        predicates: Vec<ScalarExpr>,
    ) -> SqlResult<RowBatch> {
        if self.transaction.has_created(view) && find_definition(context.catalog, view).is_none() {
            return Ok(RowBatch::default());
        }
        let columns = predicates.iter().flat_map(ScalarExpr::list_columns).collect();
        if !predicates.is_empty()
            && let Some(all_rows) = self.check_rows(context, view, columns).await?
        {
            return Ok(all_rows);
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
        let item = context.catalog.require_item(view)?;
        // No worker checks its since, and the definition can rely on rows that were written together with it.
        if context.timestamp < item.created_at && !self.transaction.has_created(view) {
            let message = format!(
                "timestamp {} is not readable: {} was created at {}",
                context.timestamp, item.name, item.created_at
            );
            return Err(SqlError::new(SqlState::SNAPSHOT_TOO_OLD, message));
        }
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
