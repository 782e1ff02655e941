//! The catalog of a statement that reads before the last DDL.
//!
//! # Invariant
//!
//! A statement runs only with the meaning that it has in the catalog of its timestamp, so it never sees a transaction's DDL
//! without that transaction's rows. Its privileges are the current ones. If it has no meaning then, `AS OF` gives 72000,
//! and a stale read raises the session floor so that its next timestamp has one.

use std::sync::Arc;

use tidemark_catalog::{Catalog, CatalogReadSet, build_unreadable_error};
use tidemark_repr::{Row, ScalarType, SqlError, SqlResult, SqlState, Timestamp};

use super::Session;
use super::prepare::Prepared;
use super::result_columns::fits_description;
use super::snapshot::StatementSnapshot;
use crate::statement::{Action, Compiled, Parsed, are_equivalent_parameter_types, is_transient_error};
use crate::subscribe::SubscribedQuery;

impl Session {
    /// Returns the catalog of the `AS OF` time of `parsed`, if that time needs no parameter and precedes the last DDL.
    pub(super) async fn find_as_of_catalog(&mut self, parsed: &Parsed) -> SqlResult<Option<Arc<Catalog>>> {
        let Some(as_of) = parsed.bind_as_of(&self.settings.bind_context) else { return Ok(None) };
        let timestamp = self.evaluate_timestamp(Some(&as_of), &Row::EMPTY, "AS OF").await?;
        let current = self.ask_oracle().await?.catalog;
        Ok(timestamp.and_then(|timestamp| self.frontend.rewound_catalogs.rewind_catalog(&current, timestamp)))
    }

    /// Returns the plan of `parsed` in the latest catalog in which it is valid. Its resume token may be a parameter, so the
    /// catalog in which it runs is not known yet.
    pub(super) async fn compile_former_subscription(
        &mut self,
        parsed: &Arc<Parsed>,
        parameter_hints: &[Option<ScalarType>],
    ) -> SqlResult<Option<Arc<Compiled>>> {
        let current = self.ask_oracle().await?.catalog;
        self.run_computation(|session| {
            let (context, mut failed_reads) = (&session.settings.bind_context, None::<CatalogReadSet>);
            let first_time = current.get_history_since().saturating_sub(1);
            current.list_catalogs_after(first_time).find_map(|catalog| {
                let catalog = Arc::new(catalog.with_privileges_of(&current));
                if failed_reads.as_ref().is_some_and(|read_set| read_set.is_unchanged(&catalog)) {
                    return None;
                }
                failed_reads = Some(parsed.collect_read_set(&catalog, context, parameter_hints));
                parsed.compile(&catalog, context, parameter_hints).ok()
            })
        })
        .await
    }

    /// Returns the catalog in which `prepared` runs `AS OF timestamp`. A subscription must keep its rows until `up_to`.
    pub(super) fn select_historical_catalog(
        &self,
        prepared: &Prepared,
        current: &Arc<Catalog>,
        timestamp: Timestamp,
        up_to: Option<Timestamp>,
    ) -> SqlResult<Arc<Catalog>> {
        let Some(earlier) = self.frontend.rewound_catalogs.rewind_catalog(current, timestamp) else {
            return Ok(current.clone());
        };
        let resolve_current_plan = || self.resolve_plan(&prepared.with_variable_columns(), current);
        let select_catalog = || {
            let compiled = self.resolve_past_plan(prepared, &earlier, timestamp)?;
            if let (Action::Subscribe(plan), Some(parsed)) = (&compiled.get_row_source().action, &prepared.parsed) {
                let mut query = SubscribedQuery::new(parsed, &self.settings.bind_context, &compiled, &earlier, up_to)
                    .with_first_plan(&prepared.compiled);
                let change = self.connection.run_interruptibly(|| query.validate_plan(current, timestamp))??;
                // A subscriber that resumes across `ADD COLUMN` needs the new column's values, which arrive as updates.
                let has_same_columns =
                    |later: Arc<Compiled>| later.get_row_source().columns == compiled.get_row_source().columns;
                let has_same_definition = |(id, _)| {
                    let [old, new] =
                        [&earlier, current].map(|catalog| catalog.get_item(id).map(|item| item.revision.defined_at));
                    old.max(new) <= Some(timestamp)
                };
                // A plan that only selects columns of a table relies on no constraint that the earlier rows can lack.
                let is_projection = |plan: &Compiled| plan.get_row_source().is_table_projection;
                let needs_later_columns = || {
                    is_projection(&compiled)
                        && (prepared.differs_in_fixed_columns(&compiled)
                            || self.resolve_plan(prepared, &earlier).is_err())
                        && self.resolve_plan(prepared, current).is_ok_and(|later| is_projection(&later))
                };
                if change.is_none()
                    && (compiled.read_set.list_definitions().all(has_same_definition) || needs_later_columns())
                    && resolve_current_plan().is_ok_and(|later| !plan.with_snapshot || has_same_columns(later))
                    && self.connection.run_interruptibly(|| query.has_same_rows(current))??
                {
                    return Ok(current.clone());
                }
            }
            self.resolve_plan(prepared, &earlier).map_err(|error| convert_past_error(error, timestamp))?;
            Ok(earlier.clone())
        };
        // A statement that is also invalid now, such as one on a dropped table, has that error.
        select_catalog().or_else(|error| resolve_current_plan().and(Err(error)))
    }

    /// Returns the plan of `prepared` for `earlier`, the catalog of `timestamp`, whatever its result columns are.
    fn resolve_past_plan(
        &self,
        prepared: &Prepared,
        earlier: &Arc<Catalog>,
        timestamp: Timestamp,
    ) -> SqlResult<Arc<Compiled>> {
        let compiled = self.resolve_plan(&prepared.with_variable_columns(), earlier);
        let compiled = compiled.map_err(|error| convert_past_error(error, timestamp))?;
        earlier.check_recorded(&compiled.read_set, timestamp)?;
        if prepared.compiled.has_inferred_types() && !Arc::ptr_eq(&compiled, &prepared.compiled) {
            self.check_past_parameter_types(prepared, earlier, timestamp)?;
        }
        // Workers keep no rows of a dropped collection.
        if let Some(id) =
            compiled.list_collections().into_iter().find(|id| earlier.get_current().get_item(*id).is_none())
        {
            let name = &earlier.require_item(id)?.name;
            return Err(build_unreadable_error(timestamp, format_args!("the {name} of that time was dropped")));
        }
        Ok(compiled)
    }

    /// Fails with 72000 if a parameter of `prepared` has taken its type from DDL after `timestamp`, whose catalog is `earlier`.
    fn check_past_parameter_types(
        &self,
        prepared: &Prepared,
        earlier: &Catalog,
        timestamp: Timestamp,
    ) -> SqlResult<()> {
        let (Some(parsed), original) = (&prepared.parsed, &prepared.compiled) else { return Ok(()) };
        let infer_types = |catalog: &Catalog| {
            let bind = || parsed.bind_statement(catalog, &self.settings.bind_context, &original.parameter_hints);
            match self.connection.run_interruptibly(bind)? {
                Err(error) if is_transient_error(&error) => Err(error),
                result => Ok(result.ok().map(|bound| bound.parameter_types)),
            }
        };
        let Some(past_types) = infer_types(earlier)? else { return Ok(()) };
        // As in PostgreSQL, a statement that was prepared before that time keeps its types.
        if are_equivalent_parameter_types(&past_types, &original.parameter_types)
            || infer_types(earlier.get_current())?.is_some_and(|current_types| current_types == past_types)
        {
            return Ok(());
        }
        Err(build_unreadable_error(timestamp, "a parameter of the statement then had another type")
            .with_hint("Cast the parameter to the type of that time, as in $1::real."))
    }

    /// Fails with 72000 unless `compiled`, a plan for the transaction's `catalog`, had the same meaning at the transaction's
    /// timestamp.
    fn check_stale_plan(&self, compiled: &Compiled, catalog: &Catalog) -> SqlResult<()> {
        let Some((snapshot, earlier)) = self.transaction.snapshot.as_ref().zip(self.find_stale_catalog()) else {
            return Ok(());
        };
        expand_read_set(compiled, catalog, &snapshot.catalog).check_same_meaning(
            &snapshot.catalog,
            &earlier,
            snapshot.timestamp,
        )
    }

    /// Returns the catalog of the transaction's timestamp, if DDL has followed that.
    fn find_stale_catalog(&self) -> Option<Arc<Catalog>> {
        let snapshot = self.transaction.snapshot.as_ref()?;
        self.frontend.rewound_catalogs.rewind_catalog(&snapshot.catalog, snapshot.timestamp)
    }

    /// Makes the session's next timestamp one at which `compiled` has the meaning that it has in the transaction's `catalog`.
    fn raise_floor_to_definitions(&mut self, compiled: &Compiled, catalog: &Catalog) {
        if let Some(snapshot) = &self.transaction.snapshot {
            let read_set = expand_read_set(compiled, catalog, &snapshot.catalog);
            self.timeline.raise_floor(read_set.find_last_change(&snapshot.catalog));
            self.transaction.is_snapshot_before_definitions = true;
        }
    }

    /// Fails with 40001 if the write `compiled` would read rows of the transaction's timestamp through later definitions.
    pub(super) fn check_stale_write(&mut self, compiled: &Compiled, catalog: &Catalog) -> SqlResult<()> {
        self.check_stale_plan(compiled, catalog).map_err(|error| {
            self.raise_floor_to_definitions(compiled, catalog);
            SqlError::new(SqlState::SERIALIZATION_FAILURE, error.message.clone())
        })
    }

    /// Returns whether `compiled`, a plan for the catalog of `snapshot`, needs [`Self::rebind_stale_query`].
    pub(super) fn is_newer_than_snapshot(&self, compiled: &Compiled, snapshot: &StatementSnapshot) -> bool {
        self.check_stale_plan(compiled, &snapshot.catalog).is_err()
    }

    /// Returns the plan of the query `prepared` for the transaction's timestamp, and gives `snapshot` the catalog of that
    /// time. `compiled` is its plan for the transaction's catalog.
    pub(super) fn rebind_stale_query(
        &mut self,
        prepared: &Prepared,
        compiled: Arc<Compiled>,
        may_change_columns: bool,
        snapshot: &mut StatementSnapshot,
    ) -> SqlResult<Arc<Compiled>> {
        // The transaction's own rows and DDL belong to the current catalog.
        let has_changes = self.transaction.has_written || self.transaction.pending_ddl.is_some();
        let result = match self.find_stale_catalog().filter(|_| !has_changes) {
            None => self.check_stale_plan(&compiled, &snapshot.catalog).map(|()| compiled.clone()),
            Some(earlier) => {
                snapshot.catalog = earlier;
                self.transaction.catalog_reads.has_earlier_definitions = true;
                self.resolve_past_plan(prepared, &snapshot.catalog, snapshot.timestamp).and_then(|past| {
                    if may_change_columns || fits_description(&past, &compiled) {
                        return Ok(past);
                    }
                    Err(build_unreadable_error(snapshot.timestamp, "the statement then had other result columns"))
                })
            }
        };
        if result.as_ref().is_err_and(|error| error.state == SqlState::SNAPSHOT_TOO_OLD) {
            self.raise_floor_to_definitions(&compiled, &snapshot.catalog);
        }
        result
    }
}

/// Returns the read set of `compiled`, a plan for `catalog`, with the inputs of the views that are not `committed` yet.
fn expand_read_set(compiled: &Compiled, catalog: &Catalog, committed: &Catalog) -> Arc<CatalogReadSet> {
    let mut read_set = compiled.read_set.clone();
    if catalog.get_version() != committed.get_version() {
        Arc::make_mut(&mut read_set).expand_uncommitted_views(catalog, committed);
    }
    read_set
}

/// Converts the `error` that a statement has in the catalog of `timestamp`.
fn convert_past_error(error: SqlError, timestamp: Timestamp) -> SqlError {
    if is_transient_error(&error) {
        return error;
    }
    build_unreadable_error(timestamp, format_args!("in the catalog of that time, {}", error.message))
        .with_hint("Name the relations and the columns of that time, or use a later timestamp.")
}
