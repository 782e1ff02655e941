//! Statements that read the tables of sources wait for the first snapshots of those, and with `real_time_recency` for the upstreams.
//!
//! Both waits end at a published timestamp, to which they raise the session floor.
//!
//! # Invariant
//!
//! Nothing reads a table at a time before its first snapshot, when it is empty whatever the upstream has. With
//! `real_time_recency`, a transaction reads only the sources for which it has waited before it took its snapshot.

use std::collections::BTreeSet;
use std::sync::OnceLock;

use futures::future::{join_all, try_join_all};
use tidemark_catalog::{Catalog, CatalogOp, Source, build_unreadable_error};
use tidemark_client::ControlClient;
use tidemark_repr::{CollectionId, SqlError, SqlResult, SqlState, Timestamp};

use super::Session;
use super::execute::Position;
use super::prepare::Prepared;
use super::transaction::Block;
use crate::statement::{Action, Compiled, Parsed};

/// Returns whether an added or widened upstream column may remove the `error` of planning a statement.
fn may_concern_outdated_column(error: &SqlError) -> bool {
    matches!(&error.state.0[..2], b"22" | b"42")
        && ![SqlState::INSUFFICIENT_PRIVILEGE, SqlState::UNDEFINED_TABLE].contains(&error.state)
}

/// The tables of sources on which a statement depends.
#[derive(Default)]
pub struct SourceInputs {
    tables: BTreeSet<CollectionId>,
    /// A published timestamp at which all have their first snapshot.
    loaded_at: OnceLock<Timestamp>,
}

impl SourceInputs {
    /// Finds them among `relations` and their inputs.
    pub fn new(catalog: &Catalog, relations: &BTreeSet<CollectionId>) -> Self {
        Self::new_at(catalog, relations, Timestamp::MAX)
    }

    /// Like [`Self::new`], in a `catalog` that is rewound to `timestamp`.
    pub fn new_at(catalog: &Catalog, relations: &BTreeSet<CollectionId>, timestamp: Timestamp) -> Self {
        let sources = catalog.get_sources();
        let relations = relations.iter().filter(|_| sources.list_sources().next().is_some());
        let tables = relations.flat_map(|id| catalog.list_base_tables_at(*id, timestamp));
        let tables = tables.filter(|id| sources.find_writer(*id).is_some());
        Self { tables: tables.collect(), loaded_at: OnceLock::new() }
    }

    fn is_written_by(&self, source: &Source) -> bool {
        source.list_table_ids().any(|id| self.tables.contains(&id))
    }

    /// Fails with 72000 if `timestamp` precedes the first snapshot of one of them. `current` must include that time.
    pub fn check_loaded_at(&self, current: &Catalog, timestamp: Timestamp) -> SqlResult<()> {
        let tables = current.get_sources().list_sources().flat_map(|source| &source.tables);
        let mut inputs = tables.filter(|table| self.tables.contains(&table.id));
        let Some(table) = inputs.find(|table| table.loaded_at.is_none_or(|loaded_at| loaded_at > timestamp)) else {
            return Ok(());
        };
        let name = crate::introspection::format_collection_name(current, table.id);
        Err(build_unreadable_error(timestamp, format_args!("{name} did not have the first snapshot of its source yet")))
    }

    async fn wait_until_loaded(&self, control: &ControlClient) -> SqlResult<Timestamp> {
        loop {
            let (metadata, mut loaded_at) = (control.get_metadata(), Some(0));
            for source in metadata.catalog.get_sources().list_sources() {
                for table in source.tables.iter().filter(|table| self.tables.contains(&table.id)) {
                    loaded_at = loaded_at.zip(table.loaded_at).map(|(left, right)| left.max(right));
                    table.loaded_at.map_or_else(|| source.check_not_stopped(), |_| Ok(()))?;
                }
            }
            let Some(timestamp) = loaded_at else {
                control.wait_for_metadata(metadata.version + 1).await;
                continue;
            };
            control.wait_until_published(timestamp).await;
            return Ok(*self.loaded_at.get_or_init(|| timestamp));
        }
    }
}

impl Session {
    /// Returns whether [`Self::wait_for_sources`] must precede the execution of `compiled`. If that statement can take a new
    /// snapshot, the waits of earlier ones no longer count.
    #[inline]
    pub(super) fn may_wait_for_sources(&mut self, compiled: &Compiled) -> bool {
        self.timeline.awaited_sources.take_if(|_| self.transaction.snapshot.is_none() && self.pending_reads.is_empty());
        let Compiled { source_inputs, action, .. } = compiled.get_row_source();
        (!source_inputs.tables.is_empty() || self.settings.has_real_time_recency)
            && match action {
                Action::Select(_) | Action::Subscribe(_) | Action::Mutate { .. } => true,
                // These take the snapshot of their transaction.
                Action::CopyFrom(_) | Action::Explain(_) | Action::ExplainTimestamp(_) | Action::Ddl(_) => {
                    self.settings.has_real_time_recency || reads_inputs(action)
                }
                _ => false,
            }
    }

    pub(super) async fn wait_for_sources(&mut self, prepared: &Prepared, position: Position) -> SqlResult<()> {
        let has_recency = self.settings.has_real_time_recency;
        // A prepared statement can be older than the tables that its names mean now.
        let catalog = match self.find_catalog() {
            None if !has_recency => self.frontend.node.control.get_metadata().catalog.clone(),
            _ => self.resolve_catalog().await?,
        };
        let plan = self.run_computation(|session| session.resolve_plan(prepared, &catalog)).await?;
        let compiled = plan.as_ref().unwrap_or(&prepared.compiled).get_row_source();
        let no_inputs = SourceInputs::default();
        let inputs = if reads_inputs(&compiled.action) { &compiled.source_inputs } else { &no_inputs };
        let loaded_at = self.find_load_time(inputs).await?;
        let has_own_timestamp = match &compiled.action {
            Action::Select(select) => select.as_of.is_some(),
            action => matches!(action, Action::Subscribe(_)),
        };
        let is_ddl = matches!(compiled.action, Action::Ddl(_));
        match self.transaction.snapshot.as_ref().filter(|_| !has_own_timestamp) {
            Some(snapshot) if snapshot.timestamp < loaded_at => Err(self.refuse_early_snapshot(loaded_at)),
            Some(_) if has_recency => self.check_awaited_sources(inputs),
            Some(_) => Ok(()),
            None if has_recency && (compiled.needs_snapshot() || is_ddl) => {
                Box::pin(self.wait_for_upstreams(inputs, loaded_at, position, is_ddl)).await
            }
            None => {
                self.timeline.raise_floor(loaded_at);
                Ok(())
            }
        }
    }

    /// Returns whether `real_time_recency` can still change the columns of the tables of sources for this transaction.
    pub(super) fn is_before_recency_wait(&self) -> bool {
        self.settings.has_real_time_recency && self.transaction.snapshot.is_none()
    }

    /// Returns whether a parameter of `compiled` may have the type of a column that the upstream has widened since. It would keep that.
    pub(super) fn may_have_outdated_parameter_types(&self, compiled: &Compiled) -> bool {
        self.is_before_recency_wait()
            && compiled.has_inferred_types()
            && !compiled.get_row_source().source_inputs.tables.is_empty()
    }

    /// Waits for the sources whose upstream columns may change `result`, the plan of `parsed`, in a way that a later plan cannot
    /// correct. Returns whether there are any.
    pub(super) async fn wait_for_upstream_columns(
        &mut self,
        parsed: &Parsed,
        result: Result<&Prepared, &SqlError>,
    ) -> SqlResult<bool> {
        let frontend = self.frontend.clone();
        let (catalog, named_inputs) =
            (frontend.node.control.get_metadata().catalog.clone(), &mut SourceInputs::default());
        let inputs = match result {
            Ok(Prepared { compiled, .. }) if self.may_have_outdated_parameter_types(compiled) => {
                &compiled.get_row_source().source_inputs
            }
            Err(error) if may_concern_outdated_column(error) => {
                // Only a plan would tell which relations the statement does name.
                let text = parsed.get_text().to_ascii_lowercase();
                let items = catalog.list_items();
                let items =
                    items.filter(|item| text.contains(&item.name.item.to_ascii_lowercase().replace('"', "\"\"")));
                *named_inputs = SourceInputs::new(&catalog, &items.map(|item| item.id).collect());
                &*named_inputs
            }
            _ => return Ok(false),
        };
        let sources = catalog.get_sources().list_sources().filter(|source| inputs.is_written_by(source));
        let waits = Vec::from_iter(sources.map(|source| frontend.sources.wait_for_upstream(source)));
        self.timeline.discard_oracle_answer();
        let results = self.connection.wait_for(join_all(waits)).await.map_err(|error| {
            error.with_detail("The statement was waiting for a source because of real_time_recency.")
        })?;
        Ok(results.iter().any(Result::is_ok))
    }

    /// Fails with 40001 if `compiled`, the plan that is about to run at `timestamp`, would read a table before its first
    /// snapshot, or a source that was not awaited. It first waits for that snapshot, so a first statement can run again. DDL
    /// can have changed the plan since [`Self::wait_for_sources`].
    pub(super) async fn require_current_sources(&mut self, compiled: &Compiled, timestamp: Timestamp) -> SqlResult<()> {
        if compiled.source_inputs.tables.is_empty() {
            return Ok(());
        }
        let loaded_at = self.find_load_time(&compiled.source_inputs).await?;
        if timestamp >= loaded_at {
            return match self.settings.has_real_time_recency {
                true => self.check_awaited_sources(&compiled.source_inputs),
                false => Ok(()),
            };
        }
        self.transaction.is_snapshot_before_sources = true;
        Err(self.refuse_early_snapshot(loaded_at))
    }

    async fn find_load_time(&mut self, inputs: &SourceInputs) -> SqlResult<Timestamp> {
        match inputs.loaded_at.get() {
            Some(timestamp) => Ok(*timestamp),
            None => Box::pin(self.wait_for_first_snapshots(inputs)).await,
        }
    }

    fn refuse_early_snapshot(&mut self, loaded_at: Timestamp) -> SqlError {
        self.timeline.raise_floor(loaded_at);
        let message = "could not serialize access because the transaction began before the snapshot of a source";
        SqlError::new(SqlState::SERIALIZATION_FAILURE, message).with_hint("Retry the transaction.")
    }

    /// Fails unless the transaction has waited for the upstreams of `inputs`.
    fn check_awaited_sources(&self, inputs: &SourceInputs) -> SqlResult<()> {
        let (metadata, awaited) = (self.frontend.node.control.get_metadata(), &self.timeline.awaited_sources);
        let mut sources = metadata.catalog.get_sources().list_sources().filter(|source| inputs.is_written_by(source));
        let is_awaited =
            |source: &Source| awaited.as_ref().is_some_and(|tables| tables.contains(&source.progress_table));
        let Some(source) = sources.find(|source| !is_awaited(source)) else { return Ok(()) };
        source.check_not_stopped()?;
        let message = format!("the transaction took its snapshot without waiting for source \"{}\"", source.name);
        Err(match awaited {
            Some(_) => SqlError::new(SqlState::SERIALIZATION_FAILURE, message).with_hint("Retry the transaction."),
            None => SqlError::new(SqlState::ACTIVE_SQL_TRANSACTION, message)
                .with_hint("Set real_time_recency before the first query of the transaction."),
        })
    }

    /// Makes `mz_now()` a time at which the transaction reads, for a value that is computed before its statement starts.
    pub(super) async fn fix_transaction_clock(&mut self) -> SqlResult<()> {
        if self.transaction.snapshot.is_some() {
            return Ok(());
        }
        if self.settings.has_real_time_recency {
            self.wait_for_upstreams(&SourceInputs::default(), 0, Position::InsideQuery, false).await?;
        }
        // Without a snapshot, an autocommit write can still run again.
        if self.transaction.block == Block::Implicit && !self.settings.has_real_time_recency {
            let timestamp = self.ask_oracle().await?.timestamp;
            self.timeline.raise_floor(timestamp);
            return Ok(());
        }
        self.ensure_snapshot().await.map(drop)
    }

    async fn wait_for_first_snapshots(&mut self, inputs: &SourceInputs) -> SqlResult<Timestamp> {
        let control = &self.frontend.node.control;
        if self.transaction.pending_ddl.is_some()
            && inputs.tables.iter().any(|id| control.get_metadata().catalog.get_item(*id).is_none())
        {
            let message = "a table of a source cannot be read in the transaction that creates it";
            return Err(SqlError::new(SqlState::ACTIVE_SQL_TRANSACTION, message).with_hint("Put COMMIT after the DDL."));
        }
        let result = self.connection.wait_for(inputs.wait_until_loaded(control)).await;
        result.map_err(|error| {
            error.with_detail("The statement was waiting for the snapshot of a source; see tidemark.sources.")
        })?
    }

    async fn wait_for_upstreams(
        &mut self,
        inputs: &SourceInputs,
        loaded_at: Timestamp,
        position: Position,
        is_ddl: bool,
    ) -> SqlResult<()> {
        // The later statements of a transaction read at the same timestamp, and can name any source.
        let is_last = self.transaction.block == Block::Implicit
            && self.pending_reads.is_empty()
            && self.wait_and_test_last_statement(position).await?;
        self.timeline.discard_oracle_answer();
        let metadata = self.frontend.node.control.get_metadata();
        let sources = metadata.catalog.get_sources().list_sources();
        let sources = Vec::from_iter(
            sources.filter(|source| inputs.is_written_by(source) || (!is_last && source.error.is_none())),
        );
        let frontend = &self.frontend;
        let waits = sources.into_iter().map(async |source| match frontend.sources.wait_for_upstream(source).await {
            // DDL can be the remedy for an unreachable upstream. A later read of that source fails instead.
            Err(_) if is_ddl && !inputs.is_written_by(source) => Ok(None),
            result => result.map(|timestamp| Some((source.progress_table, timestamp))),
        });
        let results = self.connection.wait_for(try_join_all(Vec::from_iter(waits))).await;
        let results = results.map_err(|error| {
            error.with_detail("The statement was waiting for a source because of real_time_recency.")
        })??;
        let (tables, timestamps): (BTreeSet<_>, Vec<_>) = results.into_iter().flatten().unzip();
        self.timeline.raise_floor(timestamps.into_iter().fold(loaded_at, Ord::max));
        if self.transaction.snapshot.is_none() {
            self.timeline.awaited_sources = Some(tables);
        }
        Ok(())
    }
}

/// Returns whether `action` reads the rows of the relations that it names, or makes the readers of a view do so.
fn reads_inputs(action: &Action) -> bool {
    match action {
        Action::Select(_) | Action::Subscribe(_) | Action::Mutate { .. } => true,
        Action::Ddl(plan) => {
            !plan.steps.is_empty()
                || plan.operations.iter().any(|operation| {
                    matches!(operation, CatalogOp::ReplaceView { .. } | CatalogOp::ReplaceDefinition { .. })
                })
        }
        _ => false,
    }
}
