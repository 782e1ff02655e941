//! Hydrates the materialized views that a transaction replaces, before it commits.
//!
//! The old definitions serve meanwhile. A failure, a cancellation or the loss of the session only removes the staged ones.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tidemark_catalog::{
    Catalog, CatalogOp, Item, RoleIdentity, STAGING_LEASE_MS, StagedView, StagingOp, changes_query,
};
use tidemark_client::ControlClient;
use tidemark_repr::{CollectionId, SqlError, SqlResult, SqlState};
use tidemark_runtime::timing::MAINTENANCE_INTERVAL;

use crate::security::redaction::redact_view_error;

/// A lease survives the loss of two renewals.
const RENEWAL_INTERVAL: Duration = Duration::from_millis(STAGING_LEASE_MS / 4);
/// A current archive advances every 5 s.
const ARCHIVE_TIMEOUT: Duration = Duration::from_secs(15);

/// The staged definitions of one transaction. Dropping it removes them.
pub(super) struct Staging {
    control: ControlClient,
    token: u64,
    staged_views: Vec<StagedView>,
    /// The catalog after the transaction.
    next_catalog: Catalog,
}

impl Staging {
    /// Returns the staging of the transaction with `operations`, if it replaces a materialized view and can commit now.
    pub fn plan_staging(control: &ControlClient, operations: &[CatalogOp], has_rows: bool) -> SqlResult<Option<Self>> {
        let committed = control.get_metadata().catalog.clone();
        let mut next = Catalog::clone(&committed);
        if next.apply_all(operations, 0).is_err() {
            return Ok(None);
        }
        let replaced = next.list_redefined_items(&committed).filter(|(_, new)| new.as_materialized_view().is_some());
        let views = BTreeSet::from_iter(replaced.map(|(_, new)| new.id));
        if views.is_empty() {
            return Ok(None);
        }
        let has_new_query =
            |new: &&Arc<Item>| committed.get_item(new.id).is_none_or(|old| changes_query(old, new, operations));
        let (token, mut staged_views) = (rand::random(), Vec::new());
        for id in &views {
            check_cluster_remains(committed.require_item(*id)?, &committed, &next)?;
            let (item, inputs) = (next.require_item(*id)?, next.list_transitive_dependencies(*id));
            // No worker has an input that the transaction creates.
            if item.list_plan_inputs().into_iter().all(|input| committed.get_item(input).is_some()) {
                let has_final_inputs = !has_rows && inputs[1..].iter().all(|input| !views.contains(&input.id));
                // The same query has the errors that the view has already.
                let refuses_errors = has_final_inputs && inputs.iter().any(has_new_query);
                staged_views.push(StagedView::new(token, item, &next, refuses_errors));
            }
        }
        Ok(Some(Self { control: control.clone(), token, staged_views, next_catalog: next.without_history() }))
    }

    /// Waits until the staged definitions can take over, or until `operations` can no longer commit. The error of a view is
    /// redacted for `user`, who may not own that dependent.
    pub async fn wait_until_hydrated(&self, operations: &[CatalogOp], user: &RoleIdentity) -> SqlResult<()> {
        let (mut metadata, mut checked_version) = (self.control.watch_metadata(), None);
        let mut renewals = tokio::time::interval_at(tokio::time::Instant::now() + RENEWAL_INTERVAL, RENEWAL_INTERVAL);
        loop {
            let catalog = metadata.borrow_and_update().catalog.clone();
            let has_new_ddl = checked_version.replace(catalog.get_version()) != Some(catalog.get_version());
            let staged =
                Vec::from_iter(self.staged_views.iter().filter_map(|view| catalog.get_staged_view(view.item.id)));
            let redact_error = |error, id| {
                let error = redact_view_error(error, &self.next_catalog, user, id);
                // A table can have been revoked while the view hydrated.
                redact_view_error(error, &self.next_catalog.clone().with_privileges_of(&catalog), user, id)
            };
            let own_views = staged.iter().filter(|view| view.token == self.token);
            let outcomes = own_views
                .filter_map(|view| Some(view.outcome.clone()?.map_err(|error| redact_error(error, view.item.id))));
            if has_new_ddl && catalog.find_failure(operations).is_some()
                || outcomes.collect::<SqlResult<Vec<()>>>()?.len() == self.staged_views.len()
            {
                return Ok(());
            }
            // That is so at first, after another transaction's turn, and after an outage has ended the lease.
            if staged.is_empty() {
                self.submit_operation(StagingOp::Start { views: self.staged_views.clone() }).await?;
            }
            tokio::select! {
                biased;
                _ = renewals.tick() => self.submit_operation(StagingOp::Renew { token: self.token }).await?,
                changed = metadata.changed() => changed.map_err(|_| SqlError::internal("the metadata feed has ended"))?,
            }
        }
    }

    /// The metadata shows the effect of `operation`, so only a limit that it exceeds is an error.
    async fn submit_operation(&self, operation: StagingOp) -> SqlResult<()> {
        match self.control.execute_ddl(vec![CatalogOp::Staging(operation)]).await {
            Err(error) if error.state == SqlState::PROGRAM_LIMIT_EXCEEDED => Err(error),
            _ => Ok(()),
        }
    }

    /// Lists the views that hydrate before the commit. The others can take any time after it.
    pub fn list_hydrated_views(&self) -> Vec<CollectionId> {
        self.staged_views.iter().map(|view| view.item.id).collect()
    }

    /// Returns the operation with which the commit claims the staged generations.
    pub fn build_commit_operation(&self) -> CatalogOp {
        CatalogOp::Staging(StagingOp::Commit { token: self.token })
    }
}

impl Drop for Staging {
    fn drop(&mut self) {
        let (control, token) = (self.control.clone(), self.token);
        // The lease ends whatever this misses.
        if control.get_metadata().catalog.list_staged_views().any(|view| view.token == token) {
            tidemark_runtime::spawn(async move {
                control.execute_ddl(vec![CatalogOp::Staging(StagingOp::End { token })]).await
            });
        }
    }
}

/// Waits until the archives allow the replacements in `operations`, and fails with the leader's refusal after a timeout.
pub(super) async fn wait_for_archives(control: &ControlClient, operations: &[CatalogOp]) -> SqlResult<()> {
    let deadline = tokio::time::Instant::now() + ARCHIVE_TIMEOUT;
    loop {
        let result = control.get_metadata().check_unarchived_definitions(&control.get_compaction(), operations);
        if result.is_ok() || tokio::time::Instant::now() >= deadline {
            return result;
        }
        tokio::time::sleep(MAINTENANCE_INTERVAL).await;
    }
}

/// Fails if the catalog `next` lacks the cluster of the replaced `view`, which serves there until the switch.
fn check_cluster_remains(view: &Item, committed: &Catalog, next: &Catalog) -> SqlResult<()> {
    let dropped = view.as_materialized_view().map(|view| view.cluster).filter(|id| next.get_cluster(*id).is_none());
    dropped.and_then(|id| committed.get_cluster(id)).map_or(Ok(()), |cluster| {
        Err(tidemark_catalog::build_dependency_error(&format!("cluster {}", cluster.name), view)
            .with_hint("The replaced definition serves until the commit. Drop its cluster in a later transaction."))
    })
}
