//! The binder's only way to the catalog. It records every read in one [`CatalogReadSet`].

use std::borrow::Cow;
use std::cell::{Cell, RefCell, RefMut};
use std::rc::Rc;
use std::sync::Arc;

use tidemark_catalog::{
    Catalog, CatalogCondition, CatalogReadSet, Item, Privilege, QualifiedName, ViewEnvironment, ViewInput,
};
use tidemark_repr::SqlResult;

use super::schema_oids::{SchemaOids, UNUSED_OID};
use crate::BindContext;
use crate::ast::ObjectName;
use crate::system::{SystemRelation, find_schema_oid, find_system_relation};

/// What a relation name refers to.
#[derive(Clone, Copy)]
pub(super) enum Relation<'a> {
    Item(&'a Arc<Item>),
    System(&'static SystemRelation),
}

/// The binder's access to the catalog.
pub(super) struct CatalogReader<'a> {
    catalog: &'a Catalog,
    context: &'a BindContext,
    /// Shared with the readers of the stored definitions that the statement uses.
    read_set: Rc<RefCell<CatalogReadSet>>,
    /// Whether the statement is DDL.
    pub is_ddl: bool,
    /// Whether the statement fills the table of `CREATE TABLE AS`.
    pub fills_new_table: bool,
    has_lookups: Cell<bool>,
    /// Inside a stored definition, the relations that take precedence over the search path.
    inputs: &'a [ViewInput],
    /// During an upgrade, the OIDs that take precedence over those of the catalog's schemas.
    pub schema_oids: Option<&'a SchemaOids>,
}

impl<'a> CatalogReader<'a> {
    pub(super) fn new(catalog: &'a Catalog, context: &'a BindContext) -> Self {
        Self {
            catalog,
            context,
            read_set: Rc::default(),
            is_ddl: false,
            fills_new_table: false,
            has_lookups: Cell::new(false),
            inputs: &[],
            schema_oids: None,
        }
    }

    /// Returns a reader for a stored definition with `inputs`.
    pub(super) fn create_nested(&self, context: &'a BindContext, inputs: &'a [ViewInput]) -> Self {
        Self {
            inputs,
            read_set: self.read_set.clone(),
            is_ddl: self.is_ddl,
            fills_new_table: self.fills_new_table,
            schema_oids: self.schema_oids,
            ..Self::new(self.catalog, context)
        }
    }

    /// Returns the reads so far.
    pub(super) fn get_read_set(&self) -> RefMut<'_, CatalogReadSet> {
        self.read_set.borrow_mut()
    }

    /// Records that `condition` holds.
    pub(super) fn record_condition(&self, condition: CatalogCondition) {
        self.get_read_set().record_condition(condition);
    }

    /// Fails unless `condition` holds, and records the outcome.
    pub(super) fn check_condition(&self, condition: CatalogCondition) -> SqlResult<()> {
        let result = self.catalog.check_condition(&condition);
        self.record_condition(if result.is_ok() { condition } else { CatalogCondition::Not(Box::new(condition)) });
        result
    }

    /// Returns the whole catalog, on all of which the plan then depends.
    pub(super) fn read_all(&self) -> &'a Catalog {
        self.get_read_set().reads_whole_catalog = true;
        self.catalog
    }

    /// Returns the item `name` of `schema`. Only its identity is recorded.
    pub(super) fn find_item(&self, schema: &str, name: &str) -> Option<&'a Arc<Item>> {
        let qualified_name = QualifiedName { schema: schema.to_owned(), item: name.to_owned() };
        self.record_condition(self.catalog.build_name_condition(qualified_name));
        self.catalog.find_item(schema, name)
    }

    /// Returns the object identifier of the schema `name`, which may be a system schema.
    pub(super) fn find_schema_oid(&self, name: &str) -> Option<u32> {
        let oid = self.catalog.get_schema(name).map(|schema| schema.oid);
        self.record_condition(CatalogCondition::SchemaOid { name: name.to_owned(), oid });
        match (self.schema_oids, find_schema_oid(self.catalog, name)) {
            (Some(oids), current_oid) if current_oid == oid => {
                Some(*oids.borrow_mut().entry(name.to_owned()).or_insert(oid.unwrap_or(UNUSED_OID)))
            }
            (_, current_oid) => current_oid,
        }
    }

    /// Returns whether `schema` counts in the user's search path.
    pub(super) fn may_search_schema(&self, schema: &str) -> bool {
        let user = self.context.user.name.clone();
        let is_searchable = self.catalog.may_search_schema(&user, schema);
        self.record_condition(CatalogCondition::SearchableSchema { user, schema: schema.to_owned(), is_searchable });
        is_searchable
    }

    /// Returns whether this reader has looked up a relation name.
    pub(super) fn has_lookups(&self) -> bool {
        self.has_lookups.get()
    }

    /// Returns the entry of the relation `name` among the inputs of the stored definition.
    pub(super) fn find_input(&self, name: &ObjectName) -> Option<&'a ViewInput> {
        crate::definition::find_input(self.inputs, name)
    }

    /// Returns `view`, which [`Self::find_relation`] returned, and the plain views that it expands to, each after its inputs.
    pub(super) fn list_plain_views(&self, view: &Item) -> impl Iterator<Item = &'a Arc<Item>> + use<'a> {
        let items = self.catalog.list_reachable_items(view.id, Item::is_plain_view);
        items.into_iter().rev().filter(|item| item.is_plain_view())
    }

    /// Returns the query and the environment of a `view` whose definition is recorded.
    pub(super) fn find_view_source<'v>(&self, view: &'v Item) -> Option<(&'v str, Cow<'v, ViewEnvironment>)> {
        crate::definition::find_view_source(self.catalog, view)
    }

    /// Returns whether a plain `view` reads a table from which the user may not select. [`Self::check_item_privilege`]
    /// records those tables for the relation that the statement names.
    ///
    /// A plan that DDL stores outlives the user's privileges, so for it the view of any other owner counts as hiding them.
    pub(super) fn has_hidden_tables(&self, view: &Item) -> bool {
        (self.is_ddl && view.owner != self.context.user.name)
            || !self.catalog.list_hidden_tables(&self.context.user.name, view.id).is_empty()
    }

    /// Resolves `name`, and records the definitions that a read of it uses.
    pub(super) fn find_relation(&self, name: &ObjectName) -> Option<Relation<'a>> {
        self.has_lookups.set(true);
        let input = self.find_input(name);
        let relation = match input.map(|input| &input.name.schema).or(name.schema.as_ref()) {
            _ if let Some(item) = input.and_then(|input| input.item.as_ref()) => {
                self.catalog.get_item(item.id).map(Relation::Item)
            }
            Some(schema) => (find_system_relation(schema, &name.name).map(Relation::System))
                .or_else(|| self.find_item(schema, &name.name).map(Relation::Item)),
            None => self.search_relation(&name.name),
        };
        if let Some(Relation::Item(item)) = relation {
            self.get_read_set().record_definitions(self.catalog, item.id);
        }
        relation
    }

    fn search_relation(&self, name: &str) -> Option<Relation<'a>> {
        let context = self.context;
        let implicit = Some("pg_catalog").filter(|schema| context.list_schema_names().all(|listed| listed != *schema));
        let (mut schemas, mut system_relation) = (Vec::new(), None);
        for schema in implicit.into_iter().chain(context.list_schema_names()) {
            system_relation = find_system_relation(schema, name);
            if system_relation.is_some() {
                break;
            }
            schemas.extend((schema != "pg_catalog").then(|| schema.to_owned()));
        }
        let item = self.catalog.search_item(&context.user.name, &schemas, name);
        if !schemas.is_empty() {
            let (user, name, id) = (context.user.name.clone(), name.to_owned(), item.map(|item| item.id));
            self.record_condition(CatalogCondition::SearchResult { user, schemas, name, id });
        }
        item.map(Relation::Item).or(system_relation.map(Relation::System))
    }

    /// Checks a privilege on an `item` that [`Self::find_relation`] returned.
    pub(super) fn check_item_privilege(&self, item: &Item, privilege: Privilege) -> SqlResult<()> {
        let (user, id) = (&self.context.user.name, item.id);
        self.check_condition(CatalogCondition::ItemPrivilege { user: user.clone(), id, privilege })?;
        // The plans for these relations depend on which of their tables the user may read.
        if !self.is_ddl && (item.is_plain_view() || self.catalog.is_temporal(id)) {
            let tables = self.catalog.list_hidden_tables(user, id);
            self.record_condition(CatalogCondition::HiddenTables { user: user.clone(), id, tables });
        }
        Ok(())
    }

    /// Fails if a source writes `table`. That never changes, so it is not recorded.
    pub(super) fn check_no_source(&self, table: &Item) -> SqlResult<()> {
        self.catalog.check_no_source(table.id)
    }

    /// Fails if the user has been dropped. Each user of a read set checks that itself.
    pub(super) fn check_user_exists(&self) -> SqlResult<()> {
        self.catalog.check_role_exists(&self.context.user)
    }
}
