//! The privileges that a running subscription must keep.
//!
//! Invariant: rows through a published timestamp are delivered only after a check against a catalog
//! that is at least as recent as that timestamp. A revocation at or before it is in that catalog.

use std::collections::BTreeSet;
use std::sync::Arc;

use tidemark_repr::{CollectionId, SqlError, SqlResult, SqlState, Timestamp};
use tidemark_rpc::{ControlClient, Metadata};
use tidemark_sql::catalog::{Catalog, Item, Privilege};
use tokio::sync::watch;

/// Follows the catalog on behalf of a role that reads a fixed set of relations.
pub struct ReadAccess {
    control: ControlClient,
    metadata: watch::Receiver<Arc<Metadata>>,
    user: String,
    /// Distinguishes the role from a later one with the same name.
    user_oid: Option<u32>,
    items: Vec<Arc<Item>>,
    /// The latest catalog version that grants the access.
    checked_version: u64,
}

impl ReadAccess {
    /// Starts at `catalog`, in which `user` has bound a statement that names `dependencies`.
    pub fn new(control: &ControlClient, catalog: &Catalog, user: &str, dependencies: &BTreeSet<CollectionId>) -> Self {
        let items = dependencies.iter().filter_map(|id| catalog.get_item(*id));
        // A cast to `regclass` names a relation without needing a privilege.
        let items = items.filter(|item| catalog.check_item_privilege(user, item, Privilege::Select).is_ok());
        Self {
            control: control.clone(),
            metadata: control.watch_metadata(),
            user: user.to_owned(),
            user_oid: catalog.get_role(user).map(|role| role.oid),
            items: items.cloned().collect(),
            checked_version: catalog.get_version(),
        }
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
        let (error, changed_at) = {
            let metadata = self.metadata.borrow_and_update();
            let version = metadata.catalog.get_version();
            if version <= self.checked_version {
                return Ok(());
            }
            let Err(error) = check_access(&metadata.catalog, &self.user, self.user_oid, &self.items) else {
                self.checked_version = version;
                return Ok(());
            };
            (error, metadata.timestamp)
        };
        // The error reveals a change to the catalog, which must not be visible ahead of the oracle.
        self.control.wait_until_published(changed_at).await;
        Err(error)
    }
}

fn check_access(catalog: &Catalog, user: &str, user_oid: Option<u32>, items: &[Arc<Item>]) -> SqlResult<()> {
    if catalog.get_role(user).map(|role| role.oid) != user_oid {
        return Err(SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, format!("role \"{user}\" was dropped")));
    }
    items.iter().try_for_each(|item| match catalog.get_item(item.id) {
        Some(item) => catalog.check_item_privilege(user, item, Privilege::Select),
        None => Err(SqlError::new(SqlState::UNDEFINED_TABLE, format!("\"{}\" was dropped", item.name.item))),
    })
}
