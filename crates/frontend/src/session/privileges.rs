//! Privileges inside an open transaction.
//!
//! A transaction resolves names in the catalog of its snapshot, and its client decides how long it lasts. So each later
//! statement is also checked in a catalog that has every `REVOKE` which was acknowledged before the statement arrived,
//! with the transaction's own DDL applied to it.

use std::borrow::Cow;

use tidemark_catalog::{Catalog, Privilege, build_concurrent_ddl_error};
use tidemark_repr::{CollectionId, SqlError, SqlResult, SqlState};

use super::Session;
use super::prepare::Prepared;
use crate::security::redaction::{redact_error, redact_view_error};
use crate::statement::{Action, Compiled};

impl Session {
    /// Returns whether a privilege can have been revoked since the transaction took its snapshot.
    pub(super) fn needs_revocation_check(&self) -> bool {
        self.transaction.snapshot.is_some() && (self.needs_current_catalog() || self.is_snapshot_catalog_outdated())
    }

    /// Returns whether the frontend's catalog may lack a revocation that concerns the user.
    fn needs_current_catalog(&self) -> bool {
        self.settings.bind_context.user.can_lose_privileges() && self.find_oracle_answer().is_none()
    }

    /// Returns whether the frontend knows of a change after the transaction's snapshot that can be a revocation.
    fn is_snapshot_catalog_outdated(&self) -> bool {
        self.transaction.snapshot.as_ref().is_some_and(|snapshot| {
            let latest = self.frontend.node.control.get_metadata();
            snapshot.catalog.get_version() < latest.catalog.get_last_invalidation_version()
        })
    }

    /// If the user has lost a privilege that `prepared` needs, waits until that change is published, and fails.
    pub(super) async fn wait_and_fail_if_revoked(&mut self, prepared: &Prepared) -> SqlResult<()> {
        // These statements are bound in the oracle's catalog, not in that of the transaction.
        match &prepared.compiled.get_row_source().action {
            Action::Subscribe(_) => return Ok(()),
            Action::Select(select) if select.as_of.is_some() => return Ok(()),
            _ => {}
        }
        if self.needs_current_catalog() {
            self.ask_oracle().await?;
        }
        let Some(catalog) = self.find_catalog().filter(|_| self.is_snapshot_catalog_outdated()).cloned() else {
            return Ok(());
        };
        // A statement that does not compile reports that when it runs. One whose columns have changed may still run.
        let prepared = &prepared.with_variable_columns();
        let compiled = match self.run_computation(|session| session.resolve_plan(prepared, &catalog)).await? {
            Err(error) if error.state == SqlState::QUERY_CANCELED => return Err(error),
            result => result.ok(),
        };
        let latest = self.frontend.node.control.get_metadata();
        let result = latest.catalog.check_role_exists(&self.settings.bind_context.user).and_then(|()| {
            compiled.map_or(Ok(()), |compiled| self.check_privileges(&compiled, &catalog, &latest.catalog))
        });
        if result.is_err() {
            // The error reveals a change to the catalog, which must not be visible ahead of the oracle.
            self.wait_until_published(latest.timestamp).await?;
        }
        result
    }

    /// Fails unless the user may run `compiled`, a plan for the transaction's `catalog`, in the `latest` committed one.
    fn check_privileges(&self, compiled: &Compiled, catalog: &Catalog, latest: &Catalog) -> SqlResult<()> {
        // The commit checks those of DDL, and each of its steps that reads rows is checked by itself.
        let privileges = compiled.read_set.list_privileges().filter(|_| !matches!(compiled.action, Action::Ddl(_)));
        let user = &self.settings.bind_context.user.name;
        let is_superuser = latest.is_superuser(user);
        let latest = match self.transaction.pending_ddl.as_ref().filter(|ddl| ddl.has_changes()) {
            None => Cow::Borrowed(latest),
            Some(_) if is_superuser || privileges.clone().next().is_none() => return Ok(()),
            Some(ddl) => Cow::Owned(ddl.predict_catalog(latest)?),
        };
        let checked = catalog.clone().with_privileges_of(&latest);
        for (id, privilege) in privileges {
            checked.check_item_privilege(user, catalog.require_item(id)?, privilege)?;
            // The plan has no barrier and its errors are not redacted for a table that was readable in `catalog`.
            if privilege == Privilege::Select
                && let Some(table) = checked.find_newly_hidden_table(catalog, user, id)
            {
                return Err(build_concurrent_ddl_error(format_args!("SELECT on {} was revoked", table.name)));
            }
        }
        Ok(())
    }

    /// Returns an `error` that a worker has reported for the `view` of `catalog`, as the user may see it now.
    pub(super) async fn redact_view_error(
        &mut self,
        error: SqlError,
        catalog: &Catalog,
        view: CollectionId,
    ) -> SqlError {
        self.timeline.discard_oracle_answer();
        match self.ask_oracle().await {
            Ok(answer) => {
                let catalog = catalog.clone().with_privileges_of(&answer.catalog);
                redact_view_error(error, &catalog, &self.settings.bind_context.user, view)
            }
            Err(interruption) => interruption,
        }
    }

    /// Returns an `error` of executing `compiled`, which is valid for `catalog`, as the user may see it.
    pub(super) fn redact_error(&self, error: SqlError, compiled: &Compiled, catalog: &Catalog) -> SqlError {
        redact_error(error, catalog, &self.settings.bind_context.user, &compiled.read_set)
    }
}
