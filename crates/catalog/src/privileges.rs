//! What a role may do.
//!
//! Inside one catalog a role is its name, because dropping a role removes every mention of it. Anything that outlives
//! a catalog version, such as a session or a cached plan, holds a [`RoleIdentity`] instead.
//!
//! A view, plain or materialized, reads with the privileges that its owner has.
//!
//! A read of earlier definitions is checked against the [current](Catalog::get_current) grants, so a revocation covers all
//! times. A grant does too, except for the replaced definitions of views, which can show what the grant was not meant to.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tidemark_repr::{CollectionId, SqlError, SqlResult, SqlState};

use crate::*;

/// One role, as distinct from earlier and later roles of the same name.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RoleIdentity {
    /// The object identifier. Only a restore reuses one.
    pub oid: u32,
    /// The number of restores before the role was created.
    #[serde(default)]
    restore_count: u32,
    /// The name.
    pub name: String,
    /// The role that logged in, if its session acts as this one. That lasts only while it is a member.
    #[serde(default)]
    session_user: Option<Box<RoleIdentity>>,
}

impl RoleIdentity {
    /// Returns the identity of [`DEFAULT_ROLE`], which cannot be dropped.
    pub fn new_superuser() -> Self {
        Self { oid: DEFAULT_ROLE_OID, restore_count: 0, name: DEFAULT_ROLE.to_owned(), session_user: None }
    }

    /// Returns this role as a session of `session_user` has it after `SET ROLE`.
    pub fn with_session_user(self, session_user: &Self) -> Self {
        Self { session_user: Some(Box::new(session_user.get_session_user().clone())), ..self }
    }

    /// Returns this role as its own sessions have it.
    pub fn without_session_user(&self) -> Self {
        Self { session_user: None, ..self.clone() }
    }

    /// Returns the role that logged in.
    pub fn get_session_user(&self) -> &Self {
        self.session_user.as_deref().unwrap_or(self)
    }

    /// Returns whether DDL can take a privilege from a session with this identity.
    pub fn can_lose_privileges(&self) -> bool {
        self.name != DEFAULT_ROLE || self.session_user.is_some()
    }
}

impl Catalog {
    /// Returns the identity of the role that is now called `name`.
    pub fn identify_role(&self, name: &str) -> Option<RoleIdentity> {
        let oid = self.get_role(name)?.oid;
        Some(RoleIdentity {
            oid,
            restore_count: self.count_restores_before(oid),
            name: name.to_owned(),
            session_user: None,
        })
    }

    /// A restore needs a catalog without roles of its own, so only the predefined roles are older than the last one.
    fn count_restores_before(&self, role_oid: u32) -> u32 {
        if role_oid < FIRST_USER_OID { 0 } else { self.restores.count }
    }

    /// Returns whether `user` has not been dropped, and its session user may still act as it.
    pub fn contains_role(&self, user: &RoleIdentity) -> bool {
        self.get_current().get_role(&user.name).is_some_and(|role| role.oid == user.oid)
            && user.restore_count == self.count_restores_before(user.oid)
            && user.session_user.as_ref().is_none_or(|member| {
                self.contains_role(member) && self.get_current().has_ownership(&member.name, &user.name)
            })
    }

    /// Fails with 42501 if `user` has been dropped. Otherwise its name stands for it in this catalog.
    pub fn check_role_exists(&self, user: &RoleIdentity) -> SqlResult<()> {
        if self.contains_role(user) {
            return Ok(());
        }
        if let Some(member) = user.session_user.as_ref().filter(|member| self.contains_role(member)) {
            let message = format!("role \"{}\" may no longer act as role \"{}\"", member.name, user.name);
            return Err(SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, message).with_hint("Run SET ROLE NONE."));
        }
        let user = user.get_session_user();
        let message = format!("role \"{}\" of this session was dropped", user.name);
        Err(SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, message).with_hint("Open a new connection."))
    }

    /// Fails with 42501 unless `user` has the `required` privileges on those of the relations that still exist.
    pub fn check_required_privileges(
        &self,
        user: &RoleIdentity,
        required: impl IntoIterator<Item = (CollectionId, Privilege)>,
    ) -> SqlResult<()> {
        self.check_role_exists(user)?;
        for (id, privilege) in required {
            if let Some(item) = self.get_item(id) {
                self.check_item_privilege(&user.name, item, privilege)?;
            }
        }
        Ok(())
    }

    /// Returns the tables from which the relation `id` derives, and from which the role `user` may not select.
    pub fn list_hidden_tables(&self, user: &str, id: CollectionId) -> Vec<CollectionId> {
        if self.get_current().is_superuser(user) {
            return Vec::new();
        }
        let tables = self.list_transitive_dependencies(id).into_iter().filter(|item| item.as_table().is_some());
        let hidden = tables.filter(|table| self.check_item_privilege(user, table, Privilege::Select).is_err());
        hidden.map(|table| table.id).collect()
    }

    /// Returns a live table below `id` that is hidden from `user` here, and not in `earlier`, which has the same items.
    pub fn find_newly_hidden_table(&self, earlier: &Self, user: &str, id: CollectionId) -> Option<&Arc<Item>> {
        let hidden_tables = self.list_hidden_tables(user, id);
        let earlier_tables = earlier.list_hidden_tables(user, id);
        hidden_tables
            .iter()
            .filter(|table| !earlier_tables.contains(table))
            .find_map(|table| self.get_current().get_item(*table))
    }

    /// Returns whether `user` may read the rows of `id`, and so know their number.
    pub fn may_read_rows(&self, user: &RoleIdentity, id: CollectionId) -> bool {
        self.contains_role(user)
            && self
                .get_item(id)
                .is_some_and(|item| self.check_item_privilege(&user.name, item, Privilege::Select).is_ok())
    }

    /// Returns whether `user` may also read all tables below `id`. A view's state and work depend on the rows that it hides.
    pub fn may_read_inputs(&self, user: &RoleIdentity, id: CollectionId) -> bool {
        self.may_read_rows(user, id) && self.list_hidden_tables(&user.name, id).is_empty()
    }

    /// Returns whether `user` may read all past, present and future tables, and so the totals of a node.
    pub fn may_read_all_data(&self, user: &RoleIdentity) -> bool {
        self.contains_role(user) && self.has_ownership(&user.name, READ_ALL_ROLE)
    }

    /// Returns whether `user` may know the partitions and memory accounts of `id`. A view is split by its size and its work.
    pub fn may_inspect_collection(&self, user: &RoleIdentity, id: CollectionId) -> bool {
        self.may_read_all_data(user) || self.may_read_inputs(user, id)
    }

    /// Returns `item` in the current catalog, or the relation that has replaced it and inherited its grants, under any name.
    pub(crate) fn find_successor<'a>(&'a self, item: &'a Item) -> Option<&'a Item> {
        let Some(current) = &self.current else { return Some(item) };
        let find_by_ordinal = || current.list_items().find(|other| other.get_ordinal() == item.get_ordinal());
        current.get_item(item.id).or_else(find_by_ordinal).map(AsRef::as_ref)
    }

    /// Returns whether `item` is a view that the current catalog lacks, or has with another query.
    pub(crate) fn is_replaced(&self, item: &Item) -> bool {
        item.as_table().is_none() && self.get_current().get_item(item.id).is_none_or(|later| !later.has_query_of(item))
    }

    /// Fails with 42501 if the owner of `root`, or of a view below it, may not select from an input of that view, or if
    /// one of those views has been replaced, and before that `user` could not read `root` or an owner could not read it.
    fn check_view_definitions(&self, user: &str, root: &Item) -> SqlResult<()> {
        let current = self.get_current();
        let (mut pending, mut visited) = (vec![(root, root)], BTreeSet::new());
        while let Some((view, reader)) = pending.pop() {
            let successor = self.find_successor(view).unwrap_or(view);
            // The nearest existing view has recorded the privileges at the drop of what is below it.
            let reader = self.find_successor(view).unwrap_or(reader);
            if self.is_replaced(view) && !current.has_ownership(user, &successor.owner) {
                let is_same_role = self.identify_role(user) == current.identify_role(user);
                if !is_same_role || !self.has_privilege(user, Privilege::Select, &root.owner, &root.grants) {
                    return Err(build_item_denial(root));
                }
                self.check_schema_privilege(user, &root.name.schema, Privilege::Usage)?;
            }
            for input in self.list_read_inputs(view) {
                match self.find_successor(input) {
                    Some(input) => current.check_view_input(successor, input)?,
                    None => self.check_dropped_input(reader, input)?,
                }
                // A grant on the successor of a replaced `input` does not cover the earlier definition.
                if self.is_replaced(input) || current.get_item(input.id).is_none() {
                    self.check_view_input(view, input)?;
                }
                let dropped_reader = current.get_item(input.id).is_none().then_some(reader.id);
                pending.extend(visited.insert((input.id, dropped_reader)).then_some((input.as_ref(), reader)));
            }
        }
        Ok(())
    }

    /// Fails with 42501 if the owner of the view `successor` had lost `SELECT` on `input` when that was dropped, or lacks it on the
    /// relation that has taken its place.
    fn check_dropped_input(&self, successor: &Item, input: &Item) -> SqlResult<()> {
        let current = self.get_current();
        let namesake = current.find_item(&input.name.schema, &input.name.item);
        if let Some(namesake) = namesake.filter(|namesake| successor.has_read_relation(namesake.id)) {
            current.check_view_input(successor, namesake)?;
        }
        let could_read = successor.could_read_dropped_input(input, self.get_change_timestamp());
        if could_read.unwrap_or_else(|| current.has_ownership(&successor.owner, &input.owner))
            || current.has_ownership(&successor.owner, READ_ALL_ROLE)
        {
            return Ok(());
        }
        let (name, owner) = (&successor.name, &successor.owner);
        let detail =
            format!("Role \"{owner}\", the owner of {name}, is not known to have had SELECT when it was dropped.");
        Err(build_item_denial(input)
            .with_detail(detail)
            .with_hint("Transfer the view to a member of pg_read_all_data."))
    }

    /// Fails with 42501 if the owner of `view` may not select from `input`.
    pub(crate) fn check_view_input(&self, view: &Item, input: &Item) -> SqlResult<()> {
        // As in PostgreSQL, `USAGE` on the schema was needed only to resolve the name.
        if self.has_privilege(&view.owner, Privilege::Select, &input.owner, &input.grants) {
            return Ok(());
        }
        let (view_type, name, owner) = (view.kind.get_type(), &view.name, &view.owner);
        let detail = format!("The {view_type} {name} reads it as its owner, role \"{owner}\".");
        Err(build_item_denial(input).with_detail(detail))
    }

    /// Returns whether the role `name` exists and is a superuser.
    pub fn is_superuser(&self, name: &str) -> bool {
        self.get_role(name).is_some_and(|role| role.is_superuser)
    }

    /// Returns `name` and the roles whose privileges it inherits, transitively.
    pub fn list_inherited_roles<'a>(&'a self, name: &'a str) -> BTreeSet<&'a str> {
        let mut found = BTreeSet::new();
        let mut pending = vec![name];
        while let Some(next) = pending.pop() {
            if let Some(role) = self.get_role(next)
                && found.insert(next)
            {
                pending.extend(role.member_of.iter().map(String::as_str));
            }
        }
        found
    }

    /// Returns whether the role `user` may alter and drop what `owner` owns.
    pub fn has_ownership(&self, user: &str, owner: &str) -> bool {
        self.is_superuser(user) || self.list_inherited_roles(user).contains(owner)
    }

    /// Returns whether the schema `name` counts in the search path of the role `user`. For a role that is newer than a
    /// rewound catalog, its current access counts.
    pub fn may_search_schema(&self, user: &str, name: &str) -> bool {
        match self.get_schema(name) {
            Some(_) if let (None, Some(current)) = (self.get_role(user), &self.current) => {
                current.may_search_schema(user, name)
            }
            Some(schema) => self.has_privilege(user, Privilege::Usage, &schema.owner, &schema.grants),
            None => SYSTEM_SCHEMAS.contains(&name),
        }
    }

    /// Fails with 42501 unless the role `user` has `privilege` on the schema `name`.
    pub fn check_schema_privilege(&self, user: &str, name: &str, privilege: Privilege) -> SqlResult<()> {
        let schema = self.require_schema(name)?;
        if self.has_privilege(user, privilege, &schema.owner, &schema.grants) {
            return Ok(());
        }
        Err(SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, format!("permission denied for schema {name}")))
    }

    /// Fails with 42501 unless the role `user` has `privilege` on `item` and may use its schema. Selecting from a
    /// view also requires the privileges of its owner.
    pub fn check_item_privilege(&self, user: &str, item: &Item, privilege: Privilege) -> SqlResult<()> {
        let current = self.get_current();
        current.check_no_restore()?;
        let Some(successor) = self.find_successor(item) else {
            // A dropped relation has no current grants.
            return if current.is_superuser(user) { Ok(()) } else { Err(build_dropped_error(item)) };
        };
        current.check_schema_privilege(user, &successor.name.schema, Privilege::Usage)?;
        if !current.has_privilege(user, privilege, &successor.owner, &successor.grants) {
            return Err(build_item_denial(item));
        }
        if privilege == Privilege::Select && item.as_table().is_none() {
            self.check_view_definitions(user, item)?;
        }
        Ok(())
    }

    /// Returns whether the role `user` has `privilege` on an object with the given `owner` and `grants`.
    pub fn has_privilege(&self, user: &str, privilege: Privilege, owner: &str, grants: &Grants) -> bool {
        if self.is_superuser(user) {
            return true;
        }
        let roles = self.list_inherited_roles(user);
        let is_predefined = list_predefined_roles(privilege).iter().any(|role| roles.contains(role));
        let is_granted = |role: &str| grants.get(role).is_some_and(|privileges| privileges.contains(&privilege));
        // A dropped role has no entry in `roles` and loses the privileges of `public` too.
        !roles.is_empty()
            && (is_predefined || roles.contains(owner) || is_granted(PUBLIC_ROLE) || roles.into_iter().any(is_granted))
    }

    /// Fails with 42501 unless the role `user` has `CREATE` on the database.
    pub fn check_schema_creation(&self, user: &str) -> SqlResult<()> {
        let can_create = |name| self.get_role(name).is_some_and(|role| role.can_create_schemas);
        if self.has_ownership(user, DEFAULT_ROLE) || self.list_inherited_roles(user).into_iter().any(can_create) {
            return Ok(());
        }
        let error = SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, "permission denied to create a schema");
        Err(error.with_hint("It needs CREATE on the database."))
    }
}

/// Lists the predefined roles that have `privilege` on every object.
fn list_predefined_roles(privilege: Privilege) -> &'static [&'static str] {
    match privilege {
        Privilege::Select => &[READ_ALL_ROLE],
        Privilege::Insert | Privilege::Update | Privilege::Delete => &[WRITE_ALL_ROLE],
        Privilege::Usage => &[READ_ALL_ROLE, WRITE_ALL_ROLE],
        Privilege::Create => &[],
    }
}

/// Lists the roles from which `privilege` on an object with the given `owner` and `grants` can be inherited.
pub fn list_privileged_roles<'a>(
    privilege: Privilege,
    owner: &'a str,
    grants: &'a Grants,
) -> impl Iterator<Item = &'a str> {
    let grantees = grants.iter().filter(move |(_, granted)| granted.contains(&privilege));
    grantees.map(|(name, _)| name.as_str()).chain([owner]).chain(list_predefined_roles(privilege).iter().copied())
}

/// Returns error 42P01 for an `item` that a later catalog lacks.
pub fn build_dropped_error(item: &Item) -> SqlError {
    SqlError::new(SqlState::UNDEFINED_TABLE, format!("\"{}\" was dropped", item.name.item))
}

fn build_item_denial(item: &Item) -> SqlError {
    let message = format!("permission denied for {} {}", item.kind.get_type(), item.name.item);
    SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, message)
}
