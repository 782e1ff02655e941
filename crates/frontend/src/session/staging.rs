//! Hydrates the materialized views that a transaction replaces, before it commits.
//!
//! The old definitions serve meanwhile. A failure, a cancellation or the loss of the session only removes the staged ones.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tidemark_catalog::{Catalog, CatalogOp, Item, STAGING_LEASE_MS, StagedView, StagingOp};
use tidemark_client::ControlClient;
use tidemark_repr::{CollectionId, SqlError, SqlResult, SqlState};

/// A lease survives the loss of two renewals.
const RENEWAL_INTERVAL: Duration = Duration::from_millis(STAGING_LEASE_MS / 4);

/// The staged definitions of one transaction. Dropping it removes them.
pub(super) struct Staging {
    control: ControlClient,
    token: u64,
    /// All materialized views that the transaction replaces.
    pub views: BTreeSet<CollectionId>,
    staged_views: Vec<StagedView>,
}

impl Staging {
    /// Returns the staging of the transaction with `operations`, if it replaces a materialized view and can commit now.
    pub fn plan_staging(control: &ControlClient, operations: &[CatalogOp], has_rows: bool) -> SqlResult<Option<Self>> {
        let committed = control.get_metadata().catalog.clone();
        let replaced = operations.iter().filter_map(|operation| match operation {
            CatalogOp::ReplaceDefinition { id, .. } => committed.get_item(*id).filter(|item| item.is_collection()),
            _ => None,
        });
        let (mut views, mut next) = (BTreeSet::from_iter(replaced.map(|item| item.id)), Catalog::clone(&committed));
        if views.is_empty() || next.apply_all(operations, 0).is_err() {
            return Ok(None);
        }
        views.retain(|id| next.get_item(*id).is_some());
        let (token, mut staged_views) = (rand::random(), Vec::new());
        for id in &views {
            check_inputs_remain(committed.require_item(*id)?, &committed, &next)?;
            let (item, inputs) = (next.require_item(*id)?, next.list_transitive_dependencies(*id));
            // No worker has an input that the transaction creates.
            if list_inputs(item).all(|input| committed.get_item(input).is_some()) {
                let has_final_inputs = !has_rows && inputs[1..].iter().all(|input| !views.contains(&input.id));
                staged_views.push(StagedView::new(token, item, &next, has_final_inputs));
            }
        }
        Ok(Some(Self { control: control.clone(), token, views, staged_views }))
    }

    /// Waits until the staged definitions can take over, or until `operations` can no longer commit.
    pub async fn wait_until_hydrated(&self, operations: &[CatalogOp]) -> SqlResult<()> {
        let (mut metadata, mut checked_version) = (self.control.watch_metadata(), None);
        let mut renewals = tokio::time::interval_at(tokio::time::Instant::now() + RENEWAL_INTERVAL, RENEWAL_INTERVAL);
        loop {
            let catalog = metadata.borrow_and_update().catalog.clone();
            let has_new_ddl = checked_version.replace(catalog.get_version()) != Some(catalog.get_version());
            let staged =
                Vec::from_iter(self.staged_views.iter().filter_map(|view| catalog.get_staged_view(view.item.id)));
            let outcomes =
                staged.iter().filter(|view| view.token == self.token).filter_map(|view| view.outcome.clone());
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

fn list_inputs(view: &Item) -> impl Iterator<Item = CollectionId> {
    view.as_materialized_view().into_iter().flat_map(|view| view.plan.list_collections())
}

/// Fails if the catalog `next` lacks an input or the cluster of the replaced `view`, which needs them to reach the switch.
fn check_inputs_remain(view: &Arc<Item>, committed: &Catalog, next: &Catalog) -> SqlResult<()> {
    let input = list_inputs(view).find(|id| next.get_item(*id).is_none()).and_then(|id| committed.get_item(id));
    let cluster = view.as_materialized_view().map(|view| view.cluster).filter(|id| next.get_cluster(*id).is_none());
    let description = (input.map(|input| format!("{} {}", input.kind.get_type(), input.name)))
        .or_else(|| Some(format!("cluster {}", committed.get_cluster(cluster?)?.name)));
    description.map_or(Ok(()), |description| {
        Err(tidemark_catalog::build_dependency_error(&description, view)
            .with_hint("The replaced definition serves until the commit. Drop its inputs in a later transaction."))
    })
}
