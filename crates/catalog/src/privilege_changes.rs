//! Detects that a role can have lost a privilege and regained it between two versions of the catalog.

use std::borrow::Cow;

use crate::*;

/// The catalog versions that followed the last revocations from one role, of what a read can depend on.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct PrivilegeChanges {
    superuser_version: u64,
    /// Of the membership in each role.
    membership_versions: BTreeMap<String, u64>,
    /// Of `USAGE` on each schema.
    schema_versions: BTreeMap<String, u64>,
    /// Of `SELECT` on each relation.
    item_versions: BTreeMap<CollectionId, u64>,
}

impl Catalog {
    /// Records `operation`, which has produced the present version.
    pub(crate) fn record_privilege_change(&mut self, operation: &CatalogOp) {
        let version = self.version;
        match operation {
            CatalogOp::SetPrivileges { target, grantee, privileges, is_granted: false } => match target {
                GrantTarget::Item(id) if privileges.contains(&Privilege::Select) => {
                    self.modify_privilege_changes(grantee).item_versions.insert(*id, version);
                }
                GrantTarget::Schema(name) if privileges.contains(&Privilege::Usage) => {
                    self.modify_privilege_changes(grantee).schema_versions.insert(name.clone(), version);
                }
                _ => {}
            },
            CatalogOp::SetMembership { role, member, is_granted: false } => {
                self.modify_privilege_changes(member).membership_versions.insert(role.clone(), version);
            }
            CatalogOp::AlterRole { name, options: RoleOptions { is_superuser: Some(false), .. } } => {
                self.modify_privilege_changes(name).superuser_version = version;
            }
            CatalogOp::DropRole { .. }
            | CatalogOp::DropItems { .. }
            | CatalogOp::DropSchema { .. }
            | CatalogOp::DropCluster { .. }
            | CatalogOp::ReplaceView { .. } => self.prune_privilege_changes(),
            _ => {}
        }
    }

    fn modify_privilege_changes(&mut self, role: &str) -> &mut PrivilegeChanges {
        Arc::make_mut(&mut self.privilege_changes).entry(role.to_owned()).or_default()
    }

    /// Removes the records of dropped roles and objects, which bounds them by the pairs of existing ones.
    fn prune_privilege_changes(&mut self) {
        Arc::make_mut(&mut self.privilege_changes).retain(|role, changes| {
            changes.membership_versions.retain(|name, _| self.roles.contains_key(name));
            changes.schema_versions.retain(|name, _| self.schemas.contains_key(name));
            changes.item_versions.retain(|id, _| self.items.contains_key(id));
            role == PUBLIC_ROLE || self.roles.contains_key(role)
        });
    }

    /// Given that `user` has the `required` privileges of a read in this catalog and in the `later` one, returns false only
    /// if it also had them in every version between. That is so if the grants of this catalog that were never revoked suffice.
    pub fn may_have_interrupted_access(&self, later: &Self, user: &str, required: &RequiredPrivileges) -> bool {
        let mut remaining = Cow::Borrowed(self);
        for role in self.roles.keys().filter(|role| self.identify_role(role) != later.identify_role(role)) {
            remaining.to_mut().roles.remove(role);
        }
        for (grantee, changes) in later.privilege_changes.iter() {
            if changes.superuser_version > self.version
                && let Some(role) = remaining.to_mut().roles.get_mut(grantee)
            {
                Arc::make_mut(role).is_superuser = false;
            }
            for name in list_later_keys(&changes.membership_versions, self.version) {
                if let Some(role) = remaining.to_mut().roles.get_mut(grantee) {
                    Arc::make_mut(role).member_of.remove(name);
                }
            }
            for name in list_later_keys(&changes.schema_versions, self.version) {
                if let Some(schema) = remaining.to_mut().schemas.get_mut(name) {
                    Arc::make_mut(schema).grants.remove(grantee);
                }
            }
            for id in list_later_keys(&changes.item_versions, self.version) {
                if let Some(item) = remaining.to_mut().items.get_mut(id) {
                    Arc::make_mut(item).grants.remove(grantee);
                }
            }
        }
        self.identify_role(user).is_none_or(|user| remaining.check_required_privileges(&user, required).is_err())
    }
}

fn list_later_keys<K>(versions: &BTreeMap<K, u64>, earlier_version: u64) -> impl Iterator<Item = &K> {
    versions.iter().filter(move |(_, version)| **version > earlier_version).map(|(key, _)| key)
}
