//! The privileges that a running subscription must keep.
//!
//! Invariant: rows through a published timestamp are delivered only after a check against a catalog
//! that is at least as recent as that timestamp. A revocation at or before it is in that catalog, unless a
//! later grant has undone it. So a check that skips versions also fails if that can have happened.

use std::sync::Arc;

use tidemark_catalog::metadata::Metadata;
use tidemark_catalog::{Catalog, Item, RequiredPrivileges, RoleIdentity};
use tidemark_client::ControlClient;
use tidemark_repr::{SqlError, SqlResult, SqlState, Timestamp};
use tokio::sync::watch;

use super::redaction::redact_error;
use crate::subscribe::SubscribedQuery;

/// Follows the catalog on behalf of a role that reads a fixed set of relations.
pub struct ReadAccess {
    control: ControlClient,
    metadata: watch::Receiver<Arc<Metadata>>,
    user: RoleIdentity,
    privileges: RequiredPrivileges,
    /// The relations of `privileges`.
    items: Vec<Arc<Item>>,
    query: Option<SubscribedQuery>,
    /// The latest catalog that grants the access.
    checked_catalog: Arc<Catalog>,
    /// The latest metadata version that is known to have `checked_catalog`.
    checked_metadata_version: Option<u64>,
}

impl ReadAccess {
    /// Starts at `catalog`, in which `user` has bound a statement that needs `privileges`.
    pub fn new(
        control: &ControlClient,
        catalog: &Arc<Catalog>,
        user: &RoleIdentity,
        privileges: &RequiredPrivileges,
        query: Option<SubscribedQuery>,
    ) -> Self {
        let metadata = control.get_metadata();
        Self {
            control: control.clone(),
            metadata: control.watch_metadata(),
            user: user.clone(),
            privileges: privileges.clone(),
            items: privileges.iter().filter_map(|(id, _)| catalog.get_item(*id)).cloned().collect(),
            query,
            checked_catalog: catalog.clone(),
            checked_metadata_version: (metadata.catalog.get_version() == catalog.get_version())
                .then_some(metadata.version),
        }
    }

    /// Returns the history of the cuts that make times readable.
    pub fn watch_lineage(&self) -> watch::Receiver<tidemark_timeline::Lineage> {
        self.control.watch_lineage()
    }

    /// Returns an `error` of the subscription as its role may see it now.
    pub fn redact_error(&self, error: SqlError) -> SqlError {
        redact_error(error, &self.control.get_metadata().catalog, &self.user, &self.privileges)
    }

    /// Waits until `timestamp` is published, and returns a published time through which the role may
    /// read. Cancel safe.
    pub async fn wait_until_readable(&mut self, timestamp: Timestamp) -> SqlResult<Timestamp> {
        let published = self.control.wait_until_published(timestamp).await;
        self.metadata.wait_for(|metadata| metadata.version >= published.metadata_version).await.ok();
        self.check_latest_catalog().await.map(|()| published.timestamp)
    }

    /// Returns the error once the role has lost the access. Cancel safe.
    pub async fn wait_until_revoked(&mut self) -> SqlError {
        loop {
            if let Err(error) = self.check_latest_catalog().await {
                return error;
            }
            if self.metadata.changed().await.is_err() {
                return SqlError::internal("the metadata feed has ended");
            }
        }
    }

    async fn check_latest_catalog(&mut self) -> SqlResult<()> {
        let metadata = {
            let metadata = self.metadata.borrow_and_update();
            if metadata.catalog.get_version() <= self.checked_catalog.get_version() {
                self.checked_metadata_version = Some(metadata.version);
                return Ok(());
            }
            metadata.clone()
        };
        let Err(error) = self.check_access(&metadata) else {
            (self.checked_catalog, self.checked_metadata_version) = (metadata.catalog.clone(), Some(metadata.version));
            return Ok(());
        };
        // The error reveals a change to the catalog, which must not be visible ahead of the oracle.
        self.control.wait_until_published(metadata.timestamp).await;
        Err(error)
    }

    fn check_access(&mut self, Metadata { catalog, version, .. }: &Metadata) -> SqlResult<()> {
        catalog.check_required_privileges(&self.user, &self.privileges)?;
        if let Some(item) = self.items.iter().find(|item| catalog.get_item(item.id).is_none()) {
            return Err(SqlError::new(SqlState::UNDEFINED_TABLE, format!("\"{}\" was dropped", item.name.item)));
        }
        // The plan has a barrier only around the views whose tables were hidden when it was bound.
        let needs_new_barrier = |item: &&Arc<Item>| {
            let was_hidden = self.checked_catalog.list_hidden_tables(&self.user.name, item.id);
            !item.is_collection()
                && catalog.list_hidden_tables(&self.user.name, item.id).iter().any(|table| !was_hidden.contains(table))
        };
        if let Some(view) = self.items.iter().find(needs_new_barrier) {
            let message = format!("the subscription's role may no longer read a table of view \"{}\"", view.name.item);
            return Err(SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, message).with_hint("Resume the subscription."));
        }
        if self.checked_metadata_version != Some(version - 1)
            && self.checked_catalog.may_have_interrupted_access(catalog, &self.user.name, &self.privileges)
        {
            let message =
                "privileges that the subscription can depend on were revoked and granted since its last fetch";
            return Err(SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, message).with_hint("Resume the subscription."));
        }
        self.query.as_mut().map_or(Ok(()), |query| query.check_meaning(&self.checked_catalog, catalog))
    }
}
