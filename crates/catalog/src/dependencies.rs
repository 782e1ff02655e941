//! What a transaction needs from the catalog at its commit timestamp.
//!
//! # Invariant
//!
//! A cut commits a transaction only if its dependencies hold in the catalog before that cut's own changes.
//!
//! - The coordinator checks them when it decides a cross-log transaction.
//! - A log has no catalog of the time of a cut. So the client checks them, and its record names the catalog version that
//!   it checked. Each cut names the oldest version since which nothing was dropped, and aborts the records of older ones.
//!   The client then checks again and lets the coordinator decide, so unrelated drops cost a transaction one retry at most.

use serde::{Deserialize, Serialize};
use tidemark_repr::{CollectionId, SqlError, SqlResult, SqlState};

use crate::Catalog;

/// What a transaction needs from the catalog. Once it does not hold, it never holds again.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CatalogDependencies {
    /// The tables and views that the transaction read or wrote.
    pub relations: Vec<CollectionId>,
    /// Whether it loads rows of a backup, which must not replace what is written after the restore.
    pub is_restore: bool,
}

impl CatalogDependencies {
    /// Fails unless the dependencies hold in `catalog`, which must not be older than the transaction's.
    pub fn check_catalog(&self, catalog: &Catalog) -> SqlResult<()> {
        if let Some(id) = self.relations.iter().find(|id| catalog.get_item(**id).is_none()) {
            let message = format!("the relation with id {id} was dropped or replaced during the transaction");
            return Err(SqlError::new(SqlState::UNDEFINED_TABLE, message));
        }
        if self.is_restore && catalog.check_no_restore().is_ok() {
            let message = "another process has finished the restore";
            return Err(SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message));
        }
        Ok(())
    }
}
