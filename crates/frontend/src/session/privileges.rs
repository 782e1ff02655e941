//! Privileges inside an open transaction.
//!
//! A transaction resolves names in the catalog of its snapshot, and its client decides how long it lasts. So each later
//! statement is also checked in the latest catalog that the frontend knows.

use tidemark_catalog::Catalog;
use tidemark_repr::{SqlError, SqlResult, SqlState};

use super::Session;
use super::prepare::Prepared;
use crate::security::redaction::redact_error;
use crate::statement::Compiled;

impl Session {
    /// Returns whether the catalog has changed since the transaction took its snapshot.
    pub(super) fn is_snapshot_catalog_outdated(&self) -> bool {
        self.transaction.snapshot.as_ref().is_some_and(|snapshot| {
            snapshot.catalog.get_version() < self.frontend.node.control.get_metadata().catalog.get_version()
        })
    }

    /// If the user has lost a privilege that `prepared` needs, waits until that change is published, and fails.
    pub(super) async fn wait_and_fail_if_revoked(&mut self, prepared: &Prepared) -> SqlResult<()> {
        // A statement that does not compile reports that when it runs.
        let compiled = match self
            .run_computation(|session| Some(session.resolve_plan(prepared, session.find_catalog()?)))
            .await?
        {
            Some(Err(error)) if error.state == SqlState::QUERY_CANCELED => return Err(error),
            result => result.and_then(Result::ok),
        };
        let (latest, user) = (self.frontend.node.control.get_metadata(), &self.settings.bind_context.user);
        let result = match compiled {
            Some(compiled) if !self.needs_own_grant(&compiled) => {
                latest.catalog.check_required_privileges(user, &compiled.privileges)
            }
            _ => latest.catalog.check_role_exists(user),
        };
        if result.is_err() {
            // The error reveals a change to the catalog, which must not be visible ahead of the oracle.
            self.wait_until_published(latest.timestamp).await?;
        }
        result
    }

    /// Returns whether `compiled` is permitted only by DDL of the transaction, which no other catalog has.
    fn needs_own_grant(&self, compiled: &Compiled) -> bool {
        let snapshot = self.transaction.snapshot.as_ref().filter(|_| self.transaction.pending_ddl.is_some());
        snapshot.is_some_and(|snapshot| {
            snapshot.catalog.check_required_privileges(&self.settings.bind_context.user, &compiled.privileges).is_err()
        })
    }

    /// Returns an `error` of executing `compiled`, which is valid for `catalog`, as the user may see it.
    pub(super) fn redact_error(&self, error: SqlError, compiled: &Compiled, catalog: &Catalog) -> SqlError {
        redact_error(error, catalog, &self.settings.bind_context.user, &compiled.privileges)
    }
}
