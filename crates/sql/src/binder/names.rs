//! Resolution of the names of catalog objects, and privilege checks.

use std::sync::Arc;

use tidemark_catalog::{CatalogCondition, Cluster, Item, ItemKind, ItemType, Privilege, QualifiedName};
use tidemark_repr::{SqlError, SqlResult, SqlState};

use super::Binder;
use super::catalog_reader::Relation;
use crate::ast::ObjectName;

pub(super) fn build_permission_error(message: String) -> SqlError {
    SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, message)
}

pub(super) fn build_undefined_relation_error(name: &ObjectName) -> SqlError {
    SqlError::new(SqlState::UNDEFINED_TABLE, format!("relation \"{name}\" does not exist"))
}

impl<'a> Binder<'a> {
    /// Returns the distinct schemas of the search path that exist and that the user may use.
    pub(super) fn list_search_path(&self) -> impl Iterator<Item = &'a str> + use<'a> {
        let mut schemas = Vec::new();
        for name in self.context.list_schema_names() {
            if self.catalog.may_search_schema(name) && !schemas.contains(&name) {
                schemas.push(name);
            }
        }
        schemas.into_iter()
    }

    pub(super) fn resolve_relation_name(&self, name: &ObjectName) -> SqlResult<Relation<'a>> {
        self.catalog.find_relation(name).ok_or_else(|| build_undefined_relation_error(name))
    }

    /// Returns the item `name`, if it exists. A system relation is an error.
    pub(super) fn find_item(&self, name: &ObjectName) -> SqlResult<Option<&'a Arc<Item>>> {
        match self.catalog.find_relation(name) {
            Some(Relation::Item(item)) => Ok(Some(item)),
            Some(Relation::System(_)) => {
                Err(build_permission_error(format!("permission denied: \"{name}\" is a system catalog")))
            }
            None => Ok(None),
        }
    }

    /// Returns the item `name`, which must be of `item_type`, if it exists.
    pub(super) fn find_typed_item(&self, name: &ObjectName, item_type: ItemType) -> SqlResult<Option<&'a Arc<Item>>> {
        match self.find_item(name)? {
            Some(item) if item.kind.get_type() != item_type => {
                let article = if item_type == ItemType::Index { "an" } else { "a" };
                Err(SqlError::new(SqlState::WRONG_OBJECT_TYPE, format!("\"{name}\" is not {article} {item_type}"))
                    .with_detail(format!("Its type is {}.", item.kind.get_type())))
            }
            found => Ok(found),
        }
    }

    pub(super) fn resolve_item(&self, name: &ObjectName) -> SqlResult<&'a Arc<Item>> {
        self.find_item(name)?.ok_or_else(|| build_undefined_relation_error(name))
    }

    pub(super) fn resolve_typed_item(&self, name: &ObjectName, item_type: ItemType) -> SqlResult<&'a Arc<Item>> {
        self.find_typed_item(name, item_type)?.ok_or_else(|| build_undefined_relation_error(name))
    }

    pub(super) fn find_cluster(&self, name: &str) -> Option<&'a Cluster> {
        let cluster = self.catalog.read_all().find_cluster(name);
        let exists = cluster.is_some();
        self.catalog.record_condition(CatalogCondition::ClusterName { name: name.to_owned(), exists });
        cluster
    }

    /// Makes the statement depend on whether the schema `name` exists.
    pub(super) fn record_schema_name(&self, name: &str) {
        let exists = self.catalog.read_all().get_schema(name).is_some();
        self.catalog.record_condition(CatalogCondition::SchemaName { name: name.to_owned(), exists });
    }

    pub(super) fn resolve_cluster(&self, name: &str) -> SqlResult<&'a Cluster> {
        let cluster = self.find_cluster(name);
        cluster.ok_or_else(|| SqlError::new(SqlState::UNDEFINED_OBJECT, format!("cluster \"{name}\" does not exist")))
    }

    /// Returns the full name of a new item, and checks that the user may create it.
    pub(super) fn resolve_new_name(&self, name: &ObjectName) -> SqlResult<QualifiedName> {
        let find_first_schema = || self.context.list_schema_names().find(|name| self.catalog.may_search_schema(name));
        let schema = name.schema.as_deref().or_else(find_first_schema);
        let schema = schema
            .ok_or_else(|| SqlError::new(SqlState::INVALID_SCHEMA_NAME, "no schema has been selected to create in"))?;
        self.check_schema_privilege(schema, Privilege::Create)?;
        Ok(QualifiedName { schema: schema.to_owned(), item: name.name.clone() })
    }

    pub(super) fn check_schema_privilege(&self, name: &str, privilege: Privilege) -> SqlResult<()> {
        let (user, schema) = (self.context.user.name.clone(), name.to_owned());
        self.catalog.check_condition(CatalogCondition::SchemaPrivilege { user, schema, privilege })
    }

    /// Fails unless the user owns `item` and may use its schema.
    pub(super) fn check_item_ownership(&self, item: &Item) -> SqlResult<()> {
        self.check_schema_privilege(&item.name.schema, Privilege::Usage)?;
        // The search path can find the item in another schema too, but the operations contain this one.
        self.catalog.record_condition(CatalogCondition::ItemName { name: item.name.clone(), id: Some(item.id) });
        self.check_item_owner(item)
    }

    /// Like [`Self::check_item_ownership`], without the privilege on the schema.
    pub(super) fn check_item_owner(&self, item: &Item) -> SqlResult<()> {
        // Earlier releases stored the creator of an index as its owner.
        let owner = self.find_index_owner(&item.kind).unwrap_or(&item.owner);
        self.catalog.record_condition(item.build_owner_condition());
        let (user, owner) = (self.context.user.name.clone(), owner.to_owned());
        if self.catalog.check_condition(CatalogCondition::Ownership { user, owner }).is_err() {
            return Err(build_permission_error(format!(
                "must be owner of {} {}",
                item.kind.get_type(),
                item.name.item
            )));
        }
        Ok(())
    }

    /// If `kind` is an index, returns its owner, which is that of its relation.
    pub(super) fn find_index_owner(&self, kind: &ItemKind) -> Option<&'a str> {
        let ItemKind::Index(index) = kind else { return None };
        self.catalog.read_all().get_item(index.on).map(|relation| relation.owner.as_str())
    }

    pub(super) fn check_schema_ownership(&self, name: &str) -> SqlResult<()> {
        if !self
            .catalog
            .read_all()
            .has_ownership(&self.context.user.name, &self.catalog.read_all().require_schema(name)?.owner)
        {
            return Err(build_permission_error(format!("must be owner of schema {name}")));
        }
        let (user, schema) = (self.context.user.name.clone(), name.to_owned());
        self.catalog.record_condition(CatalogCondition::SchemaOwnership { user, schema });
        Ok(())
    }

    pub(super) fn check_superuser(&self, action: &str) -> SqlResult<()> {
        if self.catalog.check_condition(CatalogCondition::Superuser { user: self.context.user.name.clone() }).is_err() {
            return Err(build_permission_error(format!("must be superuser to {action}")));
        }
        Ok(())
    }
}
