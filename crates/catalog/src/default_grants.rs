//! `ALTER DEFAULT PRIVILEGES`: the grants with which a role's new objects start.
//!
//! Invariant: the grantee and the schema of every default grant exist.

use tidemark_repr::{SqlResult, Timestamp};

use crate::*;

/// The new objects to which a default grant applies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum DefaultScope {
    /// Tables and views in any schema.
    Relations,
    /// Tables and views in the schema with this object identifier.
    RelationsInSchema(u32),
    /// Schemas.
    Schemas,
}

/// A privilege that a role's new objects give.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DefaultGrant {
    /// The objects.
    pub scope: DefaultScope,
    /// A role, or [`PUBLIC_ROLE`].
    pub grantee: String,
    /// The privilege.
    pub privilege: Privilege,
}

impl Catalog {
    /// Returns the grants of a new object of `owner` that is in each of `scopes`.
    pub fn collect_default_grants(&self, owner: &str, scopes: &[DefaultScope]) -> Grants {
        let mut grants = Grants::new();
        for grant in self.get_role(owner).into_iter().flat_map(|role| &role.default_grants) {
            if scopes.contains(&grant.scope) && grant.grantee != owner {
                grants.entry(grant.grantee.clone()).or_default().insert(grant.privilege);
            }
        }
        grants
    }

    /// Returns the grants of a new item of `owner` in `schema`.
    pub(crate) fn collect_item_grants(&self, owner: &str, schema: &str, kind: &ItemKind) -> SqlResult<Grants> {
        let scopes = [DefaultScope::Relations, DefaultScope::RelationsInSchema(self.require_schema(schema)?.oid)];
        Ok(self.collect_default_grants(owner, if kind.get_type() == ItemType::Index { &[] } else { &scopes }))
    }

    pub(crate) fn set_default_grant(
        &mut self,
        owner: &str,
        grant: &DefaultGrant,
        is_granted: bool,
        timestamp: Timestamp,
    ) -> SqlResult<()> {
        if grant.grantee != PUBLIC_ROLE {
            self.require_role(&grant.grantee)?;
        }
        self.change_role(owner, timestamp, |role| {
            role.default_grants.remove(grant);
            role.default_grants.extend(is_granted.then(|| grant.clone()));
        })
    }

    /// Removes each default grant that `is_obsolete`.
    pub(crate) fn remove_default_grants(
        &mut self,
        timestamp: Timestamp,
        is_obsolete: impl Fn(&DefaultGrant) -> bool,
    ) -> SqlResult<()> {
        let owners = self.list_roles().filter(|(_, role)| role.default_grants.iter().any(&is_obsolete));
        for owner in Vec::from_iter(owners.map(|(name, _)| name.to_owned())) {
            self.change_role(&owner, timestamp, |role| {
                role.default_grants = role.default_grants.iter().filter(|grant| !is_obsolete(grant)).cloned().collect();
            })?;
        }
        Ok(())
    }
}
