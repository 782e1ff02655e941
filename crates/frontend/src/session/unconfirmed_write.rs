//! Autocommit writes that do not ask the oracle.
//!
//! Such a write runs at the last publication that the frontend has heard of. That snapshot is *unconfirmed*: it may miss
//! acknowledged writes and DDL. A commit is still correct, because its timestamp follows all of those, the log validates
//! its reads up to that timestamp, and the cut [aborts](tidemark_catalog::CatalogDependencies) it if its plan may have
//! changed. Nothing else is validated. So a statement that fails, writes nothing or reads `mz_now()` runs again with
//! the oracle's answer, and an aborted one does so only once the abort is certain.

use std::collections::BTreeSet;

use tidemark_protocol::write::{CommitError, CommitRequest};
use tidemark_query::MutationResult;
use tidemark_repr::{Row, SqlError, SqlResult, SqlState, planted};

use super::Session;
use super::prepare::Prepared;
use super::write::CopyData;

impl Session {
    /// Runs a write at an unconfirmed snapshot. If it returns `None`, the transaction is still fresh.
    pub(super) async fn buffer_unconfirmed_write(
        &mut self,
        prepared: &Prepared,
        parameters: &Row,
        copy_data: CopyData<'_>,
    ) -> SqlResult<Option<MutationResult>> {
        if !prepared.compiled.may_skip_oracle() || self.find_oracle_answer().is_some() {
            return Ok(None);
        }
        self.wait_for_unknown_outcome().await?;
        let snapshot = self.frontend.reads.hold_published_snapshot();
        if let Some(snapshot) = snapshot.as_ref().filter(|_| planted::is_active("unconfirmed-planning-error")) {
            self.resolve_plan(prepared, &snapshot.catalog)?;
        }
        let snapshot = snapshot.filter(|snapshot| {
            self.settings.min_timestamp.is_none_or(|min_timestamp| min_timestamp <= snapshot.timestamp)
                && self.resolve_plan(prepared, &snapshot.catalog).is_ok_and(|compiled| compiled.may_skip_oracle())
        });
        let Some(snapshot) = snapshot else { return Ok(None) };
        self.pin_snapshot(snapshot);
        self.transaction.is_snapshot_unconfirmed = true;
        metrics::counter!("tidemark_sql_unconfirmed_writes_total").increment(1);
        match self.buffer_write_at_snapshot(prepared, parameters, copy_data).await {
            Ok(result) if result.row_count > 0 => Ok(Some(result)),
            result => self.discard_speculative_write(result.err()).map(|()| None),
        }
    }

    /// Makes the transaction fresh after an attempt whose result no commit validates. It fails if `error` is an interruption.
    pub(super) fn discard_speculative_write(&mut self, error: Option<SqlError>) -> SqlResult<()> {
        if let Some(error) = error.filter(|error| error.state == SqlState::QUERY_CANCELED || self.connection.is_fatal())
        {
            return Err(error);
        }
        (self.transaction.snapshot, self.transaction.work) = (None, None);
        (self.transaction.is_snapshot_unconfirmed, self.transaction.has_written) = (false, false);
        Ok(())
    }

    /// Makes the commit of an unconfirmed write depend on its plan, or waits until the oracle confirms that. Fails with
    /// 40001 if the statement must run again.
    pub(super) async fn guard_or_confirm_plan(&mut self, request: Option<&mut CommitRequest>) -> SqlResult<()> {
        let request = request.filter(|request| request.has_changes());
        let request = request.ok_or(CommitError::Conflict)?;
        let metadata = self.frontend.node.control.get_metadata();
        let read_partitions = request.reads.iter().map(|reads| reads.partition);
        let partitions = request.list_change_counts().map(|(partition, _)| partition).chain(read_partitions);
        let logs: BTreeSet<_> = partitions.map(|partition| metadata.get_log(partition)).collect();
        if logs.len() > 1 {
            // Each unrelated GRANT would otherwise cost it a round of prepares and aborts in all these logs.
            return self.ask_oracle().await?.catalog.check_plan_version(request.catalog_version);
        }
        request.dependencies.plan_version = Some(request.catalog_version);
        Ok(())
    }
}
