//! The privileges that a running subscription must keep.
//!
//! Invariant: rows through a published timestamp are delivered only after a check against a catalog
//! that is at least as recent as that timestamp. A revocation at or before it is in that catalog.

use std::sync::Arc;

use tidemark_catalog::metadata::Metadata;
use tidemark_catalog::{Catalog, Item, RequiredPrivileges, RoleIdentity};
use tidemark_client::ControlClient;
use tidemark_repr::{SqlError, SqlResult, SqlState, Timestamp};
use tokio::sync::watch;

use super::redaction::redact_error;

/// Follows the catalog on behalf of a role that reads a fixed set of relations.
pub struct ReadAccess {
    control: ControlClient,
    metadata: watch::Receiver<Arc<Metadata>>,
    user: RoleIdentity,
    privileges: RequiredPrivileges,
    /// The relations of `privileges`.
    items: Vec<Arc<Item>>,
    /// The latest catalog version that grants the access.
    checked_version: u64,
}

impl ReadAccess {
    /// Starts at `catalog`, in which `user` has bound a statement that needs `privileges`.
    pub fn new(
        control: &ControlClient,
        catalog: &Catalog,
        user: &RoleIdentity,
        privileges: &RequiredPrivileges,
    ) -> Self {
        Self {
            control: control.clone(),
            metadata: control.watch_metadata(),
            user: user.clone(),
            privileges: privileges.clone(),
            items: privileges.iter().filter_map(|(id, _)| catalog.get_item(*id)).cloned().collect(),
            checked_version: catalog.get_version(),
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
        let version = self.metadata.borrow_and_update().catalog.get_version();
        if version <= self.checked_version {
            return Ok(());
        }
        let metadata = self.control.get_metadata();
        let Err(error) = self.check_access(&metadata.catalog) else {
            self.checked_version = metadata.catalog.get_version();
            return Ok(());
        };
        // The error reveals a change to the catalog, which must not be visible ahead of the oracle.
        self.control.wait_until_published(metadata.timestamp).await;
        Err(error)
    }

    fn check_access(&self, catalog: &Catalog) -> SqlResult<()> {
        catalog.check_required_privileges(&self.user, &self.privileges)?;
        match self.items.iter().find(|item| catalog.get_item(item.id).is_none()) {
            Some(item) => Err(SqlError::new(SqlState::UNDEFINED_TABLE, format!("\"{}\" was dropped", item.name.item))),
            None => Ok(()),
        }
    }
}
