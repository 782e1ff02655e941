//! Detects that a role can have lost a privilege and regained it between two versions of the catalog.

use crate::*;

/// The catalog versions that followed the last grant to one role, and the last revocation from it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct PrivilegeChanges {
    grant_version: u64,
    revocation_version: u64,
}

impl Catalog {
    /// Records `operation`, which has produced the present version.
    pub(crate) fn record_privilege_change(&mut self, operation: &CatalogOp) {
        let (role, is_granted) = match operation {
            CatalogOp::SetPrivileges { grantee: role, is_granted, .. }
            | CatalogOp::SetMembership { member: role, is_granted, .. }
            | CatalogOp::AlterRole { name: role, options: RoleOptions { is_superuser: Some(is_granted), .. } } => {
                (role, *is_granted)
            }
            CatalogOp::DropRole { name } => {
                Arc::make_mut(&mut self.privilege_changes).remove(name);
                return;
            }
            _ => return,
        };
        let changes = Arc::make_mut(&mut self.privilege_changes).entry(role.clone()).or_default();
        *(if is_granted { &mut changes.grant_version } else { &mut changes.revocation_version }) = self.version;
    }

    /// Given that `user` has the `required` privileges in this catalog and in the `later` one, returns false only if it
    /// also had them in every version between. An interruption needs a revocation and a grant, each to a role whose
    /// privileges `user` or the owner of a view inherits here.
    pub fn may_have_interrupted_access(&self, later: &Self, user: &str, required: &RequiredPrivileges) -> bool {
        let items = required.iter().flat_map(|(id, _)| self.list_transitive_dependencies(*id));
        let owners = items.filter(|item| !item.dependencies.is_empty()).map(|view| view.owner.as_str());
        let readers = owners.chain([user]).filter(|reader| *reader != DEFAULT_ROLE);
        let roles = readers.flat_map(|reader| self.list_inherited_roles(reader).into_iter().chain([PUBLIC_ROLE]));
        let (mut has_grant, mut has_revocation) = (false, false);
        for role in roles {
            let changes = later.privilege_changes.get(role).copied().unwrap_or_default();
            let is_dropped = self.identify_role(role) != later.identify_role(role);
            has_grant |= changes.grant_version > self.version;
            has_revocation |= changes.revocation_version > self.version || is_dropped;
        }
        has_grant && has_revocation
    }
}
