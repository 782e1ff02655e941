//! What a transaction needs from the catalog at its commit timestamp.
//!
//! # Invariant
//!
//! A cut commits a transaction only if its dependencies hold in the catalog at its position in the serial order. Within
//! a cut that is: single-log transactions, cross-log transactions each with its DDL, and then DDL without rows.
//!
//! - The coordinator checks them when it decides a cross-log transaction. Every transaction with DDL counts as one.
//! - A log has no catalog of the time of a cut. So the client checks them, and its record names the catalog version that
//!   it checked. Each cut names the oldest version since which no plan was invalidated, and aborts the records of older ones.
//!   The client then checks again and lets the coordinator decide, so unrelated DDL costs a transaction one retry at most.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};
use tidemark_repr::{SqlError, SqlResult, SqlState};

use crate::{Catalog, CatalogCondition, CatalogOp};

/// What a transaction needs from the catalog.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CatalogDependencies {
    /// The facts that its statements have read. The first that fails decides the error.
    pub conditions: Vec<CatalogCondition>,
    /// Whether it loads rows of a backup, which must not replace what is written after the restore.
    pub is_restore: bool,
    /// The catalog version of its plan, if the oracle has not confirmed that it was current.
    pub plan_version: Option<u64>,
    /// Its DDL, which the cut that commits its rows applies.
    pub operations: Vec<CatalogOp>,
}

impl CatalogDependencies {
    /// Checks the dependencies, and returns what a commit would make of `catalog`.
    pub fn predict_catalog<'a>(&self, catalog: &'a Catalog) -> SqlResult<Cow<'a, Catalog>> {
        self.check_catalog(catalog)?;
        let mut next = Cow::Borrowed(catalog);
        self.operations.iter().try_for_each(|operation| next.to_mut().apply(operation, 0))?;
        Ok(next)
    }

    /// Fails unless all but `operations` holds in `catalog`, which must not be older than the transaction's.
    pub fn check_catalog(&self, catalog: &Catalog) -> SqlResult<()> {
        // This comes first, because the name of a dropped relation may have a new meaning.
        if let Some(version) = self.plan_version {
            catalog.check_plan_version(version)?;
        }
        self.conditions.iter().try_for_each(|condition| catalog.check_condition(condition))?;
        if self.is_restore && catalog.check_no_restore().is_ok() {
            let message = "another process has finished the restore";
            return Err(SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message));
        }
        Ok(())
    }
}

impl Catalog {
    /// Fails with 40001 if a write that was planned in `version` may have another plan in this catalog.
    pub fn check_plan_version(&self, version: u64) -> SqlResult<()> {
        if version < self.last_invalidation_version {
            return Err(SqlError::new(SqlState::SERIALIZATION_FAILURE, "the catalog changed during the statement"));
        }
        Ok(())
    }

    /// Returns false for the frequent operations that are known to leave the effect of every write unchanged.
    pub(crate) fn may_invalidate_writes(&self, operation: &CatalogOp) -> bool {
        match operation {
            // A new item can hide one of the same name later in a search path.
            CatalogOp::CreateItem { name, .. } => {
                self.schemas.keys().any(|schema| self.find_item(schema, &name.item).is_some())
            }
            CatalogOp::CreateCluster { .. } | CatalogOp::AlterCluster { .. } | CatalogOp::SetPartitionCount { .. } => {
                false
            }
            _ => true,
        }
    }
}
