//! Roles, `GRANT` and `REVOKE`.

use std::collections::BTreeSet;

use tidemark_catalog::{CatalogCondition, CatalogOp, GrantTarget, Item, Privilege, RelationScope, RoleOptions};
use tidemark_repr::{SqlError, SqlResult, SqlState};

use super::Binder;
use super::ddl::Changes;
use crate::ast::GrantObjects;

const RELATION_PRIVILEGES: &[Privilege] = &[Privilege::Select, Privilege::Insert, Privilege::Update, Privilege::Delete];
const SCHEMA_PRIVILEGES: &[Privilege] = &[Privilege::Usage, Privilege::Create];

impl Binder<'_> {
    pub(super) fn bind_create_role(
        &mut self,
        name: &str,
        options: &RoleOptions,
        member_of: &[String],
    ) -> SqlResult<Changes> {
        self.check_superuser("create a role")?;
        if name.starts_with("pg_") {
            return Err(SqlError::new(SqlState(*b"42939"), format!("role name \"{name}\" is reserved")));
        }
        let mut changes = Changes::from(CatalogOp::CreateRole { name: name.to_owned(), options: options.clone() });
        changes.append(self.bind_grant_role(member_of, &[name.to_owned()], true)?);
        Ok(changes)
    }

    pub(super) fn bind_alter_role(&self, name: &str, options: &RoleOptions) -> SqlResult<Changes> {
        let changes_own_password =
            name == self.context.user.name && options.can_login.is_none() && options.is_superuser.is_none();
        if !changes_own_password {
            self.check_superuser("alter a role")?;
        }
        Ok(CatalogOp::AlterRole { name: name.to_owned(), options: options.clone() }.into())
    }

    pub(super) fn bind_drop_role(&self, name: &str) -> SqlResult<CatalogOp> {
        self.check_superuser("drop a role")?;
        let exists = self.catalog.read_all().get_role(name).is_some();
        self.catalog.record_condition(CatalogCondition::RoleName { name: name.to_owned(), exists });
        self.catalog.read_all().require_role(name)?;
        if name == self.context.user.name {
            return Err(SqlError::new(SqlState(*b"55006"), "current user cannot be dropped"));
        }
        Ok(CatalogOp::DropRole { name: name.to_owned() })
    }

    pub(super) fn bind_grant_role(
        &mut self,
        roles: &[String],
        members: &[String],
        is_granted: bool,
    ) -> SqlResult<Changes> {
        self.check_superuser("change the members of a role")?;
        self.count_copies(roles.len() * members.len())?;
        let pairs = roles.iter().flat_map(|role| members.iter().map(move |member| (role.clone(), member.clone())));
        let operations = pairs.map(|(role, member)| CatalogOp::SetMembership { role, member, is_granted }).collect();
        Ok(Changes { operations, ..Changes::default() })
    }

    pub(super) fn bind_grant(
        &mut self,
        privileges: Option<&BTreeSet<Privilege>>,
        objects: &GrantObjects,
        grantees: &[String],
        is_granted: bool,
    ) -> SqlResult<Changes> {
        let (valid, object_kind) = match objects {
            GrantObjects::Schemas(_) => (SCHEMA_PRIVILEGES, "schema"),
            _ => (RELATION_PRIVILEGES, "relation"),
        };
        let privileges = privileges.cloned().unwrap_or_else(|| valid.iter().copied().collect());
        if let Some(invalid) = privileges.iter().find(|privilege| !valid.contains(privilege)) {
            let message = format!("invalid privilege type {} for {object_kind}", format!("{invalid:?}").to_uppercase());
            return Err(SqlError::new(SqlState(*b"0LP01"), message));
        }
        let mut changes = Changes::default();
        for target in self.resolve_grant_targets(objects)? {
            self.count_copies(grantees.len())?;
            if !is_granted {
                self.check_owner_not_revoked(&target, grantees)?;
            }
            changes.operations.extend(grantees.iter().map(|grantee| CatalogOp::SetPrivileges {
                target: target.clone(),
                grantee: grantee.clone(),
                privileges: privileges.clone(),
                is_granted,
            }));
        }
        Ok(changes)
    }

    /// An owner always has every privilege, so a `REVOKE` from it would silently have no effect. A superuser
    /// keeps its access in PostgreSQL too.
    fn check_owner_not_revoked(&self, target: &GrantTarget, grantees: &[String]) -> SqlResult<()> {
        let catalog = self.catalog.read_all();
        let (name, owner) = match target {
            GrantTarget::Item(id) => catalog.require_item(*id).map(|item| (&item.name.item, &item.owner))?,
            GrantTarget::Schema(name) => (name, &catalog.require_schema(name)?.owner),
        };
        if grantees.contains(owner) && !catalog.is_superuser(owner) {
            let error = SqlError::unsupported(format_args!("REVOKE on \"{name}\" from its owner \"{owner}\""));
            return Err(error.with_hint("Name only the objects that the role does not own."));
        }
        Ok(())
    }

    fn resolve_grant_targets(&self, objects: &GrantObjects) -> SqlResult<Vec<GrantTarget>> {
        let to_target = |item: &Item| self.check_item_ownership(item).map(|()| GrantTarget::Item(item.id));
        match objects {
            GrantObjects::Relations(names) => names.iter().map(|name| to_target(self.resolve_item(name)?)).collect(),
            GrantObjects::Schemas(names) => names
                .iter()
                .map(|name| self.check_schema_ownership(name).map(|()| GrantTarget::Schema(name.clone())))
                .collect(),
            GrantObjects::AllRelationsInSchemas(names) => {
                for name in names {
                    let catalog = self.catalog.read_all();
                    catalog.require_schema(name)?;
                    self.catalog.record_condition(catalog.build_scope_condition(RelationScope::Schema(name.clone())));
                }
                let items = self
                    .catalog
                    .read_all()
                    .list_items()
                    .filter(|item| item.as_index().is_none() && names.contains(&item.name.schema));
                items.map(|item| to_target(item)).collect()
            }
        }
    }
}
