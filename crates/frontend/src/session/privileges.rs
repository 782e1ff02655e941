//! Privileges inside an open transaction.
//!
//! A transaction resolves names in the catalog of its snapshot, and its client decides how long it lasts. So each later
//! statement is also checked in a catalog that has every `REVOKE` which was acknowledged before the statement arrived,
//! with the transaction's own DDL applied to it.

use std::borrow::Cow;
use std::collections::BTreeSet;

use tidemark_catalog::{Catalog, DEFAULT_ROLE, Item, Privilege, build_concurrent_ddl_error};
use tidemark_repr::{SqlError, SqlResult, SqlState};

use super::Session;
use super::prepare::Prepared;
use crate::security::redaction::redact_error;
use crate::statement::{Action, Compiled};

impl Session {
    /// Returns whether a privilege can have been revoked since the transaction took its snapshot.
    pub(super) fn needs_revocation_check(&self) -> bool {
        self.transaction.snapshot.is_some() && (self.needs_current_catalog() || self.is_snapshot_catalog_outdated())
    }

    /// Returns whether the frontend's catalog may lack a revocation that concerns the user. The role `postgres` cannot
    /// lose a privilege.
    fn needs_current_catalog(&self) -> bool {
        self.settings.bind_context.user.name != DEFAULT_ROLE && self.find_oracle_answer().is_none()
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
        let user = &self.settings.bind_context.user.name;
        let is_superuser = latest.is_superuser(user);
        let latest = match self.transaction.pending_ddl.as_ref().filter(|ddl| ddl.has_changes()) {
            None => Cow::Borrowed(latest),
            Some(_) if is_superuser || compiled.privileges.is_empty() => return Ok(()),
            Some(ddl) => Cow::Owned(ddl.predict_catalog(latest)?),
        };
        for &(id, privilege) in &compiled.privileges {
            let item = catalog.require_item(id)?;
            let Some(latest_item) = find_successor(item, &latest) else {
                // The grants of a dropped relation are unknown, and no worker refuses the read of a plain view.
                if is_superuser {
                    continue;
                }
                return Err(build_dropped_error(item));
            };
            latest.check_item_privilege(user, latest_item, privilege)?;
            if privilege == Privilege::Select {
                check_replaced_views(item, catalog, &latest)?;
            }
            // The plan has no barrier and its errors are not redacted for a table that was readable in `catalog`.
            if privilege == Privilege::Select && !is_superuser {
                let hidden_tables = catalog.list_hidden_tables(user, id);
                let is_newly_hidden = |table: &&std::sync::Arc<Item>| {
                    !hidden_tables.contains(&table.id)
                        && latest
                            .get_item(table.id)
                            .is_some_and(|table| latest.check_item_privilege(user, table, privilege).is_err())
                };
                let inputs = catalog.list_transitive_dependencies(id);
                if let Some(table) = inputs.into_iter().filter(|item| item.as_table().is_some()).find(is_newly_hidden) {
                    return Err(build_concurrent_ddl_error(format_args!("SELECT on {} was revoked", table.name)));
                }
            }
        }
        Ok(())
    }

    /// Returns an `error` of executing `compiled`, which is valid for `catalog`, as the user may see it.
    pub(super) fn redact_error(&self, error: SqlError, compiled: &Compiled, catalog: &Catalog) -> SqlError {
        redact_error(error, catalog, &self.settings.bind_context.user, &compiled.privileges)
    }
}

/// Fails unless, in `latest`, the owner of `root` and of each view below it may select from the inputs that the view has
/// in `catalog`. The statement runs those definitions, whose successors can have other inputs.
fn check_replaced_views(root: &Item, catalog: &Catalog, latest: &Catalog) -> SqlResult<()> {
    let mut pending = BTreeSet::from([root.id]);
    // Dependencies have smaller identifiers, so descending order visits each item once.
    while let Some(id) = pending.pop_last() {
        let view = catalog.require_item(id)?;
        for input in catalog.list_read_inputs(view) {
            pending.insert(input.id);
            if latest.has_ownership(&view.owner, &input.owner) {
                continue;
            }
            let input = find_successor(input, latest).ok_or_else(|| build_dropped_error(input))?;
            latest.check_view_input(view, input)?;
        }
    }
    Ok(())
}

fn build_dropped_error(item: &Item) -> SqlError {
    SqlError::new(SqlState::UNDEFINED_TABLE, format!("\"{}\" was dropped", item.name.item))
}

/// Returns `item` in the later `catalog`, or the view that has replaced it and inherited its grants.
fn find_successor<'a>(item: &Item, catalog: &'a Catalog) -> Option<&'a Item> {
    let successor = catalog.find_item(&item.name.schema, &item.name.item)?;
    (successor.get_ordinal() == item.get_ordinal()).then_some(successor)
}
