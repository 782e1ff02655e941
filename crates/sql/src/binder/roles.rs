//! Roles, `GRANT` and `REVOKE`.

use std::collections::BTreeSet;

use tidemark_catalog::{
    CatalogCondition, CatalogOp, DATABASE_NAME, DefaultGrant, DefaultScope, GrantTarget, Item, PUBLIC_ROLE, Privilege,
    RelationScope, RoleOptions,
};
use tidemark_expr::{ContextValue, RelationExpr, ScalarExpr};
use tidemark_repr::{SqlError, SqlResult, SqlState};

use super::Binder;
use super::ddl::Changes;

use crate::ast::{DefaultPrivileges, GrantObjects};

const RELATION_PRIVILEGES: &[Privilege] = &[Privilege::Select, Privilege::Insert, Privilege::Update, Privilege::Delete];
const SCHEMA_PRIVILEGES: &[Privilege] = &[Privilege::Usage, Privilege::Create];

impl Binder<'_> {
    /// Replaces `current_user` and `session_user` in `relation`. A subscription keeps the roles with which it started.
    pub(super) fn substitute_role_names(&self, mut relation: RelationExpr) -> RelationExpr {
        let mut substitute = |operand: &mut ScalarExpr| {
            let role = match operand {
                ScalarExpr::Context(ContextValue::CurrentUser) => &self.context.user,
                ScalarExpr::Context(ContextValue::SessionUser) => self.context.user.get_session_user(),
                _ => return,
            };
            *operand = ScalarExpr::new_literal(role.name.as_str());
        };
        relation.visit_mut(&mut |operator| {
            operator.list_scalars_mut().into_iter().for_each(|scalar| scalar.visit_mut(&mut substitute));
        });
        relation
    }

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
        let is_own_preference =
            name == self.context.user.name && options.can_login.is_none() && options.is_superuser.is_none();
        if !is_own_preference {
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
        if name == self.context.user.get_session_user().name {
            return Err(SqlError::new(SqlState(*b"55006"), "session user cannot be dropped"));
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
        let privileges = resolve_privileges(privileges, matches!(objects, GrantObjects::Schemas(_)))?;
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

    pub(super) fn bind_grant_database(
        &mut self,
        name: &str,
        grantees: &[String],
        can_create_schemas: Option<bool>,
    ) -> SqlResult<Changes> {
        if name != DATABASE_NAME {
            return Err(SqlError::new(SqlState::INVALID_CATALOG_NAME, format!("database \"{name}\" does not exist")));
        }
        self.check_superuser("change the privileges on the database")?;
        if can_create_schemas == Some(true) && grantees.iter().any(|grantee| grantee == PUBLIC_ROLE) {
            return Err(SqlError::unsupported("GRANT CREATE ON DATABASE ... TO PUBLIC").with_hint("Name the roles."));
        }
        let options = RoleOptions { can_create_schemas, ..RoleOptions::default() };
        let roles = grantees.iter().filter(|grantee| *grantee != PUBLIC_ROLE);
        let operations =
            roles.map(|name| CatalogOp::AlterRole { name: name.clone(), options: options.clone() }).collect();
        Ok(Changes { operations, ..Changes::default() })
    }

    /// Returns `role`, of which the current user must be a member, or else the current user.
    pub(super) fn resolve_own_role(&self, role: Option<&str>) -> SqlResult<String> {
        let user = self.context.user.name.clone();
        let owner = role.unwrap_or(&user).to_owned();
        self.catalog.read_all().require_role(&owner)?;
        let message = format!("must be member of role \"{owner}\"");
        let result = self.catalog.check_condition(CatalogCondition::Ownership { user, owner: owner.clone() });
        result.map(|()| owner).map_err(|_| SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, message))
    }

    pub(super) fn bind_default_privileges(&mut self, statement: &DefaultPrivileges) -> SqlResult<Changes> {
        let DefaultPrivileges { owners, schemas, is_on_schemas, privileges, grantees, is_granted } = statement;
        let privileges = resolve_privileges(privileges.as_ref(), *is_on_schemas)?;
        let find_scope = |name: &String| {
            // This lookup makes the commit fail if the schema is dropped meanwhile.
            self.catalog.find_schema_oid(name);
            Ok(DefaultScope::RelationsInSchema(self.catalog.read_all().require_schema(name)?.oid))
        };
        let scopes = match (is_on_schemas, schemas.is_empty()) {
            (false, true) => vec![DefaultScope::Relations],
            (false, false) => schemas.iter().map(find_scope).collect::<SqlResult<_>>()?,
            (true, true) => vec![DefaultScope::Schemas],
            (true, false) => {
                return Err(SqlError::new(SqlState(*b"0LP01"), "IN SCHEMA cannot be used with ON SCHEMAS"));
            }
        };
        let owners = if owners.is_empty() { &[None] } else { &owners[..] };
        self.count_copies(owners.len().saturating_mul(scopes.len() * grantees.len() * privileges.len()))?;
        let mut changes = Changes::default();
        for owner in owners {
            let owner = self.resolve_own_role(owner.as_deref())?;
            for (scope, grantee) in scopes.iter().flat_map(|scope| grantees.iter().map(|grantee| (*scope, grantee))) {
                changes.operations.extend(privileges.iter().map(|&privilege| CatalogOp::SetDefaultGrant {
                    owner: owner.clone(),
                    grant: DefaultGrant { scope, grantee: grantee.clone(), privilege },
                    is_granted: *is_granted,
                }));
            }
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

/// Checks that `privileges` apply to schemas or to relations. `None` stands for all that do.
fn resolve_privileges(privileges: Option<&BTreeSet<Privilege>>, is_on_schemas: bool) -> SqlResult<BTreeSet<Privilege>> {
    let (valid, object_kind) =
        if is_on_schemas { (SCHEMA_PRIVILEGES, "schema") } else { (RELATION_PRIVILEGES, "relation") };
    let privileges = privileges.cloned().unwrap_or_else(|| valid.iter().copied().collect());
    if let Some(invalid) = privileges.iter().find(|privilege| !valid.contains(privilege)) {
        let message = format!("invalid privilege type {} for {object_kind}", format!("{invalid:?}").to_uppercase());
        return Err(SqlError::new(SqlState(*b"0LP01"), message));
    }
    Ok(privileges)
}
