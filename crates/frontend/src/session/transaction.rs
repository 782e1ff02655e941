//! The state of a transaction, from its first statement to its commit.
//!
//! Changes to rows and to the catalog stay in the session until the commit, which is one atomic step. Any error other
//! than 40003 means that nothing was changed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use tidemark_catalog::{CatalogReadSet, build_concurrent_ddl_error};
use tidemark_client::{ReadSnapshot, WritePermit};
use tidemark_protocol::write::CommitRequest;
use tidemark_query::Transaction;
use tidemark_repr::{CollectionId, SqlError, SqlResult, SqlState, planted};
use tidemark_sql::plan::SessionCommand;
use tokio::time::Instant;

use super::Session;
use super::admission::count_written_rows;
use super::catalog_reads::CatalogReads;
use super::contention::ConflictedBlock;
use super::failed_statements::FailedStatements;
use super::pending_ddl::PendingDdl;
use crate::settings::SettingsSnapshot;
use crate::threads::move_task;

/// The kind of a session's current transaction.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Block {
    /// It ends at the next `Sync`, or with its simple query.
    #[default]
    Implicit,
    /// `BEGIN` started it.
    Explicit,
    /// An explicit transaction after an error.
    Failed,
}

struct Savepoint {
    name: String,
    settings: SettingsSnapshot,
    pending_ddl: Option<PendingDdl>,
    opened_portal_count: u64,
    has_written: bool,
    /// As in PostgreSQL, both `RELEASE` and `ROLLBACK TO` restore the access mode.
    is_read_only: Option<bool>,
}

/// A transaction. The default value has run no statement.
#[derive(Default)]
pub struct TransactionState {
    pub block: Block,
    /// The value of `now()`.
    pub start_us: Option<i64>,
    /// The access mode, once a statement has stated or depended on it.
    pub is_read_only: Option<bool>,
    /// The time of all reads.
    pub snapshot: Option<ReadSnapshot>,
    /// Whether `snapshot` was taken without asking the oracle.
    pub is_snapshot_unconfirmed: bool,
    /// The collections read so far, in a stale mode.
    pub inputs: BTreeSet<CollectionId>,
    /// Whether a statement has found no meaning at `snapshot`, and has raised the session floor to a time with one.
    pub is_snapshot_before_definitions: bool,
    /// Whether the last statement has failed because the snapshot precedes the first one of a source.
    pub is_snapshot_before_sources: bool,
    /// Whether the running queries have selected `snapshot`, so that the client has seen no result of it.
    pub is_snapshot_movable: bool,
    /// The time at which those queries run again. See [`super::aligned_reads`].
    pub aligned_timestamp: Option<tidemark_repr::Timestamp>,
    /// `ROLLBACK TO` keeps them, as it keeps the reads of rows.
    pub(super) catalog_reads: CatalogReads,
    /// `ROLLBACK TO` keeps these too.
    pub(super) failed_statements: Mutex<FailedStatements>,
    /// The reads and writes of rows so far.
    pub work: Option<Box<Transaction>>,
    /// Whether a statement has read rows at the snapshot. `ROLLBACK TO` keeps it, because the client has seen the result.
    pub has_read: bool,
    /// Whether a statement that writes rows has run.
    pub has_written: bool,
    /// The number of writes and DDL statements so far. `ROLLBACK TO` keeps it.
    pub(super) change_count: u64,
    pub pending_ddl: Option<PendingDdl>,
    /// During a step of DDL, the catalog before its statement. The system relations of `CREATE TABLE AS` list that one.
    pub(super) listed_catalog: Option<Arc<tidemark_catalog::Catalog>>,
    /// The earlier attempts of this transaction. Dropping it releases the reservation.
    pub(super) retried_block: Option<Box<ConflictedBlock>>,
    /// The tables to which its writes have been admitted.
    pub(super) permits: BTreeMap<CollectionId, WritePermit>,
    savepoints: Vec<Savepoint>,
}

impl TransactionState {
    /// Returns whether the client is in a transaction block, or an implicit transaction has a snapshot.
    pub fn is_open(&self) -> bool {
        self.block != Block::Implicit || self.snapshot.is_some()
    }

    /// Makes a commit with changes require that the relation names in `read_set` keep their meaning.
    pub fn record_names(&mut self, read_set: &Arc<CatalogReadSet>) {
        if let Some(snapshot) =
            self.snapshot.as_ref().filter(|_| self.work.as_ref().is_some_and(|work| !work.is_read_only()))
        {
            self.catalog_reads.record_statement(read_set, &snapshot.catalog);
        }
    }

    /// Returns whether a savepoint is active.
    pub fn has_savepoints(&self) -> bool {
        !self.savepoints.is_empty()
    }

    /// Returns whether no statement has read or written anything.
    pub fn is_fresh(&self) -> bool {
        self.snapshot.is_none() && self.work.is_none()
    }
}

impl Session {
    /// Returns whether the transaction refuses writes.
    pub(super) fn is_read_only(&self) -> bool {
        self.transaction.is_read_only.unwrap_or(self.settings.is_default_read_only)
    }

    /// Returns the record of the transaction's reads and writes, and fixes the access mode.
    pub(super) fn ensure_work(&mut self) -> &mut Transaction {
        let is_read_only = self.is_read_only();
        self.transaction.is_read_only = Some(is_read_only);
        self.transaction.work.get_or_insert_with(|| Box::new(Transaction::new(is_read_only)))
    }

    /// Refuses a statement in a failed transaction, unless it is a `command` that ends the failure.
    pub(super) fn check_transaction_usable(&self, command: Option<&SessionCommand>) -> SqlResult<()> {
        use SessionCommand::{Commit, Rollback, RollbackToSavepoint};
        if self.transaction.block != Block::Failed
            || matches!(command, Some(Commit | Rollback | RollbackToSavepoint(_)))
        {
            return Ok(());
        }
        let message = "current transaction is aborted, commands ignored until end of transaction block";
        Err(SqlError::new(SqlState::IN_FAILED_SQL_TRANSACTION, message))
    }

    /// Refuses the statement `tag` in a read-only transaction.
    pub(super) fn check_writable(&self, tag: &str) -> SqlResult<()> {
        match self.is_read_only() {
            true => Err(SqlError::new(
                SqlState::READ_ONLY_SQL_TRANSACTION,
                format!("cannot execute {tag} in a read-only transaction"),
            )),
            false => Ok(()),
        }
    }

    /// Refuses a read outside the transaction's snapshot after uncommitted DDL, which that read would not see.
    pub(super) fn check_no_pending_ddl(&self) -> SqlResult<()> {
        if self.transaction.pending_ddl.as_ref().is_none_or(|ddl| ddl.list_operations().next().is_none()) {
            return Ok(());
        }
        let message = "SUBSCRIBE and AS OF cannot follow DDL in one transaction";
        Err(SqlError::new(SqlState::ACTIVE_SQL_TRANSACTION, message).with_hint("Put COMMIT after the DDL."))
    }

    /// Records an error. Unless a savepoint can revive the transaction, its holds are released at once.
    pub(super) fn fail_transaction(&mut self) {
        let block = if self.transaction.block == Block::Implicit { Block::Implicit } else { Block::Failed };
        match self.transaction.savepoints.last() {
            Some(savepoint) => self.settings.restore_snapshot(savepoint.settings.clone()),
            None => self.reset_transaction(false),
        }
        self.transaction.block = block;
    }

    /// Ends the transaction in the session.
    pub(super) fn reset_transaction(&mut self, is_committed: bool) {
        let transaction = std::mem::take(&mut self.transaction);
        if transaction.snapshot.is_some() {
            self.connection.get_handle().activity.lock().held_timestamp = None;
        }
        self.prefetch.finish_transaction();
        self.timeline.record_inputs(transaction.inputs);
        self.settings.finish_transaction(is_committed);
        self.portals.clear();
    }

    /// Commits the transaction. It ends even if that fails.
    pub(super) async fn commit_transaction(&mut self) -> SqlResult<()> {
        let has_changes = self.transaction.has_written || self.transaction.pending_ddl.is_some();
        let result = if has_changes { Box::pin(self.commit_block()).await } else { Ok(()) };
        self.reset_transaction(result.is_ok());
        result
    }

    /// Commits the changes so far and releases the snapshot. Settings and portals stay.
    pub(super) async fn commit_changes(&mut self) -> SqlResult<()> {
        move_task(&self.frontend.foreground).await;
        let transaction = &mut self.transaction;
        let is_repeatable = transaction.block == Block::Implicit && !transaction.has_read && !transaction.has_written;
        (transaction.has_read, transaction.has_written) = (false, false);
        // The hold of the snapshot lasts until the logs have validated the reads.
        let (snapshot, work, ddl) =
            (transaction.snapshot.take(), transaction.work.take(), transaction.pending_ddl.take());
        self.connection.get_handle().activity.lock().held_timestamp = None;
        let mut request = work.zip(snapshot.as_ref()).and_then(|(work, ReadSnapshot { catalog, .. })| {
            work.into_commit_request(catalog, ddl.as_ref().map_or(catalog, |ddl| &ddl.catalog))
        });
        let mut catalog_reads = std::mem::take(&mut self.transaction.catalog_reads);
        if let Some((request, snapshot)) = request.as_mut().zip(snapshot.as_ref()) {
            request.dependencies.conditions.extend(catalog_reads.take_conditions(&snapshot.catalog));
        }
        if self.transaction.is_snapshot_unconfirmed {
            self.transaction.is_snapshot_unconfirmed = false;
            self.guard_or_confirm_plan(request.as_mut()).await?;
        }
        let has_changes = request.as_ref().is_some_and(|request| request.has_changes())
            || ddl.as_ref().is_some_and(PendingDdl::has_changes);
        if let Some(snapshot) = snapshot.as_ref().filter(|_| has_changes && catalog_reads.has_earlier_definitions) {
            self.timeline.raise_floor(snapshot.catalog.get_change_timestamp());
            return Err(build_concurrent_ddl_error("a definition that a query used changed"));
        }
        let guards = if has_changes { self.validate_failed_statements().await? } else { Vec::new() };
        match (ddl, request) {
            (None, None) => Ok(()),
            (None, Some(mut request)) => {
                request.dependencies.operations.extend(guards);
                self.commit_request(request).await
            }
            (Some(ddl), None) if is_repeatable => Box::pin(self.commit_repeatable_ddl(ddl)).await,
            (Some(ddl), request) => Box::pin(self.commit_observed_ddl(ddl, request, guards)).await,
        }
    }

    /// Sends `request` to its logs, and waits until its commit is published.
    pub(super) async fn commit_request(&mut self, request: CommitRequest) -> SqlResult<()> {
        let start = Instant::now();
        let (row_counts, permits) = (count_written_rows(&request), std::mem::take(&mut self.transaction.permits));
        let outcome = self.run_commit(|frontend, gate| {
            Box::pin(async move {
                let timestamp = frontend.writes.commit_with_gate(request, Some(gate)).await?;
                row_counts
                    .into_iter()
                    .for_each(|(table, row_count)| frontend.admission.record_commit(table, row_count));
                drop(permits);
                if !planted::is_active("ack-before-publication") {
                    frontend.node.control.wait_until_published(timestamp).await;
                }
                Ok(timestamp)
            })
        });
        outcome.await??;
        self.frontend.commit_seconds.record(start.elapsed());
        Ok(())
    }

    /// Forgets the reads and writes of the transaction's first statement. The savepoints precede it, and stay.
    pub(super) fn restart_work(&mut self) -> SqlResult<()> {
        // The end of the first savepoint restores its access mode, which can be writable while the present one is not.
        let is_read_only = self.transaction.savepoints.first().and_then(|savepoint| savepoint.is_read_only);
        self.transaction.work = is_read_only.map(|is_read_only| Box::new(Transaction::new(is_read_only)));
        self.transaction.has_written = false;
        let names = Vec::from_iter(self.transaction.savepoints.iter().map(|savepoint| savepoint.name.clone()));
        names.iter().try_for_each(|name| self.ensure_work().create_savepoint(name))
    }

    pub(super) fn create_savepoint(&mut self, name: &str) -> SqlResult<()> {
        self.check_transaction_block("SAVEPOINT")?;
        self.ensure_work().create_savepoint(name)?;
        self.transaction.savepoints.push(Savepoint {
            name: name.to_owned(),
            settings: self.settings.take_snapshot(),
            pending_ddl: self.transaction.pending_ddl.clone(),
            opened_portal_count: self.portals.get_opened_count(),
            has_written: self.transaction.has_written,
            is_read_only: self.transaction.is_read_only,
        });
        Ok(())
    }

    pub(super) fn release_savepoint(&mut self, name: &str) -> SqlResult<()> {
        let index = self.find_savepoint(name, "RELEASE SAVEPOINT")?;
        self.ensure_work().release_savepoint(name)?;
        self.transaction.is_read_only = self.transaction.savepoints[index].is_read_only;
        self.transaction.savepoints.truncate(index);
        Ok(())
    }

    pub(super) fn rollback_to_savepoint(&mut self, name: &str) -> SqlResult<()> {
        let index = self.find_savepoint(name, "ROLLBACK TO SAVEPOINT")?;
        self.ensure_work().rollback_to_savepoint(name)?;
        self.transaction.savepoints.truncate(index + 1);
        let savepoint = &self.transaction.savepoints[index];
        self.settings.restore_snapshot(savepoint.settings.clone());
        self.portals.close_later_portals(savepoint.opened_portal_count);
        if let Some(ddl) = std::mem::replace(&mut self.transaction.pending_ddl, savepoint.pending_ddl.clone())
            && savepoint.pending_ddl.as_ref().is_none_or(|kept| !Arc::ptr_eq(&kept.catalog, &ddl.catalog))
        {
            self.transaction.failed_statements.get_mut().record_discarded_ddl(ddl);
        }
        self.transaction.has_written = savepoint.has_written;
        self.transaction.is_read_only = savepoint.is_read_only;
        self.transaction.block = Block::Explicit;
        Ok(())
    }

    fn find_savepoint(&self, name: &str, tag: &str) -> SqlResult<usize> {
        self.check_transaction_block(tag)?;
        let index = self.transaction.savepoints.iter().rposition(|savepoint| savepoint.name == name);
        index.ok_or_else(|| {
            SqlError::new(SqlState::INVALID_SAVEPOINT_SPECIFICATION, format!("savepoint \"{name}\" does not exist"))
        })
    }

    /// Refuses the statement `tag` outside a transaction block.
    pub(super) fn check_transaction_block(&self, tag: &str) -> SqlResult<()> {
        match self.transaction.block {
            Block::Implicit => Err(SqlError::new(
                SqlState::NO_ACTIVE_SQL_TRANSACTION,
                format!("{tag} can only be used in transaction blocks"),
            )),
            Block::Explicit | Block::Failed => Ok(()),
        }
    }
}
