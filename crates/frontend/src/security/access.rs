//! The privileges that a running subscription must keep.
//!
//! Invariant: rows through a published timestamp are delivered only after a check against every catalog through that
//! timestamp. So a revocation ends the subscription even if a later grant has undone it.

use std::sync::Arc;

use tidemark_catalog::metadata::Metadata;
use tidemark_catalog::{Catalog, CatalogReadSet, RoleIdentity, build_dropped_error};
use tidemark_client::ControlClient;
use tidemark_repr::{SqlError, SqlResult, SqlState, Timestamp};
use tokio::sync::watch;

use super::redaction::{omit_values, redact_error};
use crate::subscribe::{PlanChange, SubscribedQuery};

/// Follows the catalog on behalf of a role that reads a fixed set of relations.
pub struct ReadAccess {
    control: ControlClient,
    metadata: watch::Receiver<Arc<Metadata>>,
    user: RoleIdentity,
    read_set: Arc<CatalogReadSet>,
    /// The catalog in which the statement was bound.
    plan_catalog: Catalog,
    /// The first time whose rows the client may still lack.
    position: Timestamp,
    /// A catalog of the plan that is not later than `position`. Its views have the earliest definitions that are still read.
    position_catalog: Catalog,
    /// The time of the last change to the catalog before the statement started.
    start_timestamp: Timestamp,
    query: Option<SubscribedQuery>,
    /// The next change of the plan. Later catalogs are compared with the plan that follows it.
    plan_change: Option<PlanChange>,
    /// The time of the last change to the catalog that has been checked.
    checked_timestamp: Timestamp,
    /// The latest metadata version that is known to have no later change.
    checked_metadata_version: Option<u64>,
}

impl ReadAccess {
    /// Starts at `catalog`, in which `user` has bound a statement with `read_set`.
    pub fn new(
        control: &ControlClient,
        catalog: &Arc<Catalog>,
        user: &RoleIdentity,
        read_set: &Arc<CatalogReadSet>,
        query: Option<SubscribedQuery>,
    ) -> Self {
        let metadata = control.get_metadata();
        Self {
            control: control.clone(),
            metadata: control.watch_metadata(),
            user: user.clone(),
            read_set: read_set.clone(),
            plan_catalog: catalog.without_history(),
            position: catalog.get_change_timestamp(),
            position_catalog: catalog.without_history(),
            start_timestamp: catalog.get_current().get_change_timestamp(),
            query,
            plan_change: None,
            checked_timestamp: catalog.get_current().get_change_timestamp(),
            checked_metadata_version: (metadata.catalog.get_version() == catalog.get_version())
                .then_some(metadata.version),
        }
    }

    /// Returns the statement and the next change of its plan.
    pub fn get_plan_change(&self) -> Option<(&SubscribedQuery, &PlanChange)> {
        self.query.as_ref().zip(self.plan_change.as_ref())
    }

    /// Returns the first time for which the plan is known not to hold.
    pub fn get_plan_end(&self) -> Timestamp {
        self.plan_change.as_ref().map_or(Timestamp::MAX, |change| change.timestamp)
    }

    /// Notes that the client has all changes before `position`.
    pub fn set_position(&mut self, position: Timestamp) {
        self.position = position;
    }

    /// Continues with `query`, the statement after `change`. The catalogs since then are checked again for its relations.
    pub fn switch_query(&mut self, query: SubscribedQuery, change: &PlanChange) -> SqlResult<()> {
        (self.read_set, self.plan_catalog) = (query.compiled.read_set.clone(), change.catalog.without_history());
        if change.projection.is_some() {
            self.position_catalog = self.plan_catalog.clone();
        }
        (self.query, self.plan_change) = (Some(query), None);
        self.checked_timestamp = self.checked_timestamp.min(self.start_timestamp.max(change.timestamp - 1));
        self.checked_metadata_version = None;
        let latest = &self.control.get_metadata().catalog;
        // A revocation is the cause to report, if there is one.
        self.find_plan_change(latest, change.timestamp).or_else(|error| self.check_privileges(latest).and(Err(error)))
    }

    /// Looks for the next change of the plan after `timestamp`, unless one is known.
    pub fn find_plan_change(&mut self, latest: &Catalog, timestamp: Timestamp) -> SqlResult<()> {
        self.plan_change = self.search_plan_change(latest, timestamp)?;
        Ok(())
    }

    fn search_plan_change(&mut self, latest: &Catalog, timestamp: Timestamp) -> SqlResult<Option<PlanChange>> {
        match (&mut self.query, &self.plan_change) {
            (Some(query), None) => query.validate_plan(latest, timestamp),
            _ => Ok(self.plan_change.clone()),
        }
    }

    /// Returns the history of the cuts that make times readable.
    pub fn watch_lineage(&self) -> watch::Receiver<tidemark_timeline::Lineage> {
        self.control.watch_lineage()
    }

    /// Returns an `error` of the subscription as its role may see it now. It can come from any definition since the position.
    pub fn redact_error(&self, error: SqlError) -> SqlError {
        let latest = &self.control.get_metadata().catalog;
        let first = [self.position_catalog.clone(), latest.rewind_to(self.position.max(latest.get_history_since()))]
            .into_iter();
        let catalogs = first.chain(latest.list_catalogs_after(self.position));
        let error = redact_error(error, latest, &self.user, &self.read_set);
        if self.position < latest.get_history_since() && !latest.may_read_all_data(&self.user) {
            let oldest = latest.rewind_to(latest.get_history_since());
            let mut views = self.read_set.list_privileges().filter_map(|(id, _)| oldest.get_item(id));
            if let Some(view) = views.find(|item| item.as_table().is_none() && item.revision.changed_at > self.position)
            {
                return omit_values(error, latest, &self.user, view.id);
            }
        }
        catalogs.fold(error, |error, catalog| {
            redact_error(error, &catalog.with_privileges_of(latest), &self.user, &self.read_set)
        })
    }

    /// Waits until `timestamp` is published, and returns a published time through which the role may
    /// read. Cancel safe.
    pub async fn wait_until_readable(&mut self, timestamp: Timestamp) -> SqlResult<Timestamp> {
        let published = self.control.wait_until_published(timestamp).await;
        self.metadata.wait_for(|metadata| metadata.version >= published.metadata_version).await.ok();
        self.check_latest_catalog().await.map(|()| published.timestamp)
    }

    /// Fails once the role has lost the access, and returns once it finds the next change of the plan. Cancel safe.
    pub async fn wait_for_change(&mut self) -> SqlResult<()> {
        let plan_end = self.get_plan_end();
        loop {
            self.check_latest_catalog().await?;
            if self.get_plan_end() != plan_end {
                return Ok(());
            }
            self.metadata.changed().await.map_err(|_| SqlError::internal("the metadata feed has ended"))?;
        }
    }

    async fn check_latest_catalog(&mut self) -> SqlResult<()> {
        let metadata = {
            let metadata = self.metadata.borrow_and_update();
            if metadata.catalog.get_change_timestamp() <= self.checked_timestamp {
                self.checked_metadata_version = Some(metadata.version);
                return Ok(());
            }
            metadata.clone()
        };
        let Err(error) = self.check_access(&metadata) else {
            self.checked_timestamp = metadata.catalog.get_change_timestamp();
            self.checked_metadata_version = Some(metadata.version);
            return Ok(());
        };
        // The error reveals a change to the catalog, which must not be visible ahead of the oracle.
        self.control.wait_until_published(metadata.timestamp).await;
        Err(error)
    }

    fn check_access(&mut self, Metadata { catalog, version, .. }: &Metadata) -> SqlResult<()> {
        let plan_change = self.search_plan_change(catalog, self.checked_timestamp);
        let plan_end = plan_change.iter().flatten().next().map_or(Timestamp::MAX, |change| change.timestamp);
        let position = self.position.min(plan_end - 1).min(self.checked_timestamp.max(self.start_timestamp));
        if position > self.position_catalog.get_change_timestamp() && position >= catalog.get_history_since() {
            self.position_catalog = catalog.rewind_to(position).without_history();
        }
        let check_catalog = |later: Catalog| match self.check_privileges(&later) {
            // The next plan does not need what a swap has replaced.
            Err(error) if error.state == SqlState::UNDEFINED_TABLE && later.get_change_timestamp() >= plan_end => {
                Ok(())
            }
            result => result,
        };
        let mut catalogs = catalog.list_catalogs_after(self.checked_timestamp);
        catalogs.next().map_or(Ok(()), check_catalog)?;
        let has_skipped_versions = self.checked_metadata_version != Some(version - 1);
        if catalogs.any(|earlier| check_catalog(earlier).is_err())
            || (has_skipped_versions
                && self.user.can_lose_privileges()
                && catalog.has_evicted_revocation(self.checked_timestamp))
        {
            let message =
                "privileges that the subscription can depend on were revoked and granted since its last fetch";
            return Err(SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, message).with_hint("Resume the subscription."));
        }
        self.plan_change = plan_change?;
        Ok(())
    }

    /// Fails unless the role may run the subscription's plan with its privileges in the `later` catalog.
    fn check_privileges(&self, later: &Catalog) -> SqlResult<()> {
        let (catalog, user) = (self.plan_catalog.clone().with_privileges_of(later), &self.user.name);
        let position_catalog = self.position_catalog.clone().with_privileges_of(later);
        position_catalog.check_required_privileges(&self.user, self.read_set.list_privileges())?;
        // A replaced view can read other relations.
        later.check_required_privileges(&self.user, self.read_set.list_privileges())?;
        for (id, _) in self.read_set.list_privileges() {
            let item = catalog.require_item(id)?;
            if later.get_item(id).is_none() && self.plan_catalog.get_current().get_item(id).is_some() {
                return Err(build_dropped_error(item));
            }
            // The plan has a barrier only around the views whose tables were hidden when it was bound.
            if item.is_plain_view() && catalog.find_newly_hidden_table(&self.plan_catalog, user, id).is_some() {
                let message =
                    format!("the subscription's role may no longer read a table of view \"{}\"", item.name.item);
                return Err(
                    SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, message).with_hint("Resume the subscription.")
                );
            }
        }
        Ok(())
    }
}
