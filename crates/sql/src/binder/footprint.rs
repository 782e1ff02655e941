//! The part of the catalog that a statement's plan depends on, so that unrelated DDL does not invalidate the plan.
//!
//! Invariant: if [`Footprint::is_unchanged`] holds for another catalog, binding and planning the statement there
//! gives the same plan. The binder reaches the catalog only through [`CatalogReader`], which either records a lookup
//! or gives up the footprint. The planner reads only the collections of the bound plan and their indexes. Those are
//! the items that were looked up, and what the plain views among them name.

use std::borrow::Cow;
use std::cell::RefCell;
use std::collections::BTreeSet;
use std::sync::Arc;

use tidemark_catalog::{
    Catalog, CatalogCondition, Item, ItemKind, Privilege, QualifiedName, RequiredPrivileges, ViewEnvironment, ViewInput,
};
use tidemark_repr::{CollectionId, SqlResult};

use crate::BindContext;
use crate::ast::ObjectName;
use crate::system::{SystemRelation, find_system_relation};

const ITEM_PRIVILEGES: [Privilege; 4] = [Privilege::Select, Privilege::Insert, Privilege::Update, Privilege::Delete];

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
    /// The names that were looked up, or `None` once anything else was read.
    names: RefCell<Option<BTreeSet<ObjectName>>>,
    privileges: RefCell<RequiredPrivileges>,
    /// The names that precede a found item in the search path.
    skipped_names: RefCell<BTreeSet<QualifiedName>>,
    /// The names that follow a found item in the search path, each with the schema of that item.
    hidden_names: RefCell<BTreeSet<(QualifiedName, String)>>,
    /// While DDL is bound, the facts that its commit must check.
    conditions: RefCell<Option<BTreeSet<CatalogCondition>>>,
    /// Inside a stored definition, the relations that take precedence over the search path.
    inputs: &'a [ViewInput],
}

impl<'a> CatalogReader<'a> {
    pub(super) fn new(catalog: &'a Catalog, context: &'a BindContext) -> Self {
        Self {
            catalog,
            context,
            names: RefCell::new(Some(BTreeSet::new())),
            privileges: RefCell::default(),
            skipped_names: RefCell::default(),
            hidden_names: RefCell::default(),
            conditions: RefCell::default(),
            inputs: &[],
        }
    }

    /// Returns a reader for a stored definition with `inputs`. Pass it to [`Self::merge_nested`] afterwards.
    pub(super) fn create_nested(&self, context: &'a BindContext, inputs: &'a [ViewInput]) -> Self {
        let conditions = RefCell::new(self.conditions.borrow().as_ref().map(|_| BTreeSet::new()));
        Self { inputs, conditions, ..Self::new(self.catalog, context) }
    }

    /// Gives up the footprint if `nested` has. Its names need no record, because they are dependencies of its item.
    pub(super) fn merge_nested(&self, nested: &CatalogReader<'_>) {
        if nested.names.borrow().is_none() {
            self.names.take();
        }
        nested.take_conditions().into_iter().for_each(|condition| self.record_condition(|| condition));
    }

    /// Makes [`Self::record_condition`] keep its conditions, until [`Self::take_conditions`].
    pub(super) fn enable_conditions(&self) {
        self.conditions.replace(Some(BTreeSet::new()));
    }

    /// Records a fact of the catalog that the statement depends on, if that is DDL.
    pub(super) fn record_condition(&self, build_condition: impl FnOnce() -> CatalogCondition) {
        if let Some(conditions) = &mut *self.conditions.borrow_mut() {
            conditions.insert(build_condition());
        }
    }

    pub(super) fn take_conditions(&self) -> BTreeSet<CatalogCondition> {
        self.conditions.take().unwrap_or_default()
    }

    /// Records what the name `item` means in `schema`.
    pub(super) fn record_item_name(&self, schema: &str, item: &str) {
        let build_name = || QualifiedName { schema: schema.to_owned(), item: item.to_owned() };
        self.record_condition(|| self.catalog.build_name_condition(build_name()));
    }

    /// Returns whether `schema` counts in the user's search path.
    pub(super) fn may_search_schema(&self, schema: &str) -> bool {
        let user = &self.context.user.name;
        let is_searchable = self.catalog.may_search_schema(user, schema);
        self.record_condition(|| CatalogCondition::SearchableSchema {
            user: user.clone(),
            schema: schema.to_owned(),
            is_searchable,
        });
        is_searchable
    }

    /// Returns whether a relation name was looked up.
    pub(super) fn has_lookups(&self) -> bool {
        self.names.borrow().as_ref().is_some_and(|names| !names.is_empty())
    }

    /// Returns the entry of the relation `name` among the inputs of the stored definition.
    pub(super) fn find_input(&self, name: &ObjectName) -> Option<&'a ViewInput> {
        let is_in_schema = |input: &ViewInput| name.schema.as_ref().is_none_or(|schema| *schema == input.name.schema);
        self.inputs.iter().find(|input| input.name.item == name.name && is_in_schema(input))
    }

    /// Returns `view`, which [`Self::find_relation`] returned, and the plain views that it expands to, each after its inputs.
    pub(super) fn list_plain_views(&self, view: &Item) -> impl Iterator<Item = &'a Arc<Item>> + use<'a> {
        self.catalog.list_reachable_items(view.id, is_plain_view).into_iter().rev().filter(|item| is_plain_view(item))
    }

    /// Returns the query and the environment of a `view` that the footprint covers.
    pub(super) fn find_view_source<'v>(&self, view: &'v Item) -> Option<(&'v str, Cow<'v, ViewEnvironment>)> {
        crate::definition::find_view_source(self.catalog, view)
    }

    /// Returns whether a plain `view` that the footprint covers reads a table from which the user may not select.
    ///
    /// A plan that DDL stores outlives the user's privileges, so for it the view of any other owner counts as hiding them.
    pub(super) fn has_hidden_tables(&self, view: &Item) -> bool {
        (self.conditions.borrow().is_some() && view.owner != self.context.user.name)
            || !self.catalog.list_hidden_tables(&self.context.user.name, view.id).is_empty()
    }

    /// Returns the whole catalog. The statement then has no footprint.
    pub(super) fn read_all(&self) -> &'a Catalog {
        self.names.take();
        self.catalog
    }

    pub(super) fn find_relation(&self, name: &ObjectName) -> Option<Relation<'a>> {
        if let Some(names) = &mut *self.names.borrow_mut() {
            names.insert(name.clone());
        }
        match self.find_input(name) {
            Some(input) => self.search_relation(&ObjectName::from(&input.name)),
            None => self.search_relation(name).inspect(|relation| self.record_skipped_names(name, *relation)),
        }
    }

    /// The result depends only on the context and on `found`, so it holds wherever the footprint does.
    fn record_skipped_names(&self, name: &ObjectName, found: Relation<'_>) {
        if let (None, Relation::Item(item)) = (&name.schema, found) {
            let schemas = self.context.list_schema_names();
            let mut names = schemas.map(|schema| QualifiedName { schema: schema.to_owned(), item: name.name.clone() });
            self.skipped_names.borrow_mut().extend(names.by_ref().take_while(|name| *name != item.name));
            let hidden_names = names.filter(|name| *name != item.name).map(|name| (name, item.name.schema.clone()));
            self.hidden_names.borrow_mut().extend(hidden_names);
        }
    }

    pub(super) fn list_hidden_names(&self) -> BTreeSet<(QualifiedName, String)> {
        self.hidden_names.borrow().clone()
    }

    pub(super) fn list_skipped_names(&self) -> BTreeSet<QualifiedName> {
        self.skipped_names.borrow().clone()
    }

    fn search_relation(&self, name: &ObjectName) -> Option<Relation<'a>> {
        let find_in = |schema: &str| {
            self.record_item_name(schema, &name.name);
            match self.catalog.find_item(schema, &name.name) {
                Some(item) => Some(Relation::Item(item)),
                None => find_system_relation(schema, &name.name).map(Relation::System),
            }
        };
        if let Some(schema) = &name.schema {
            return find_in(schema);
        }
        let context = self.context;
        let implicit = Some("pg_catalog").filter(|schema| context.list_schema_names().all(|listed| listed != *schema));
        let mut schemas = implicit.into_iter().chain(context.list_schema_names());
        schemas.find_map(|schema| find_in(schema).filter(|_| self.may_search_schema(schema)))
    }

    /// Checks one of [`ITEM_PRIVILEGES`] on an `item` that [`Self::find_relation`] returned.
    pub(super) fn check_item_privilege(&self, item: &Item, privilege: Privilege) -> SqlResult<()> {
        self.privileges.borrow_mut().insert((item.id, privilege));
        let user = &self.context.user.name;
        self.record_condition(|| CatalogCondition::ItemPrivilege { user: user.clone(), id: item.id, privilege });
        self.catalog.check_item_privilege(&self.context.user.name, item, privilege)
    }

    /// Fails if the user has been dropped. Every footprint covers this.
    pub(super) fn check_user_exists(&self) -> SqlResult<()> {
        self.catalog.check_role_exists(&self.context.user)
    }

    /// Returns the privileges that were checked so far.
    pub(super) fn list_privileges(&self) -> RequiredPrivileges {
        self.privileges.borrow().clone()
    }

    /// Returns the footprint of the lookups so far.
    pub(super) fn build_footprint(&self) -> Option<Footprint> {
        let resolve = |name: &ObjectName| (name.clone(), Resolution::new(self.catalog, self.context, name));
        Some(Footprint(self.names.borrow().as_ref()?.iter().map(resolve).collect()))
    }
}

/// The relation names of a statement, with what each resolved to.
#[derive(Clone, Debug)]
pub struct Footprint(Arc<[(ObjectName, Resolution)]>);

impl Footprint {
    /// Returns whether the statement looked up no name.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns whether the statement has the same plan in `catalog`. `context` must be the one that it was bound in.
    pub fn is_unchanged(&self, catalog: &Catalog, context: &BindContext) -> bool {
        catalog.contains_role(&context.user)
            && self.0.iter().all(|(name, resolution)| *resolution == Resolution::new(catalog, context, name))
    }

    /// Returns whether a name has gained an item, such as an index, or a column in `catalog`. Unlike the negation of
    /// [`Self::is_unchanged`], it is false for an earlier catalog and for another copy of the same one.
    pub fn has_later_definition(&self, catalog: &Catalog, context: &BindContext) -> bool {
        self.0
            .iter()
            .any(|(name, resolution)| Resolution::new(catalog, context, name).get_version() > resolution.get_version())
    }
}

#[derive(Debug, PartialEq)]
enum Resolution {
    Undefined,
    System {
        oid: u32,
    },
    Item {
        has_privileges: [bool; ITEM_PRIVILEGES.len()],
        hidden_tables: Vec<CollectionId>,
        definitions: Vec<Definition>,
    },
}

impl Resolution {
    /// Returns the identifier of the newest item, and the number of columns of all items.
    fn get_version(&self) -> (Option<CollectionId>, usize) {
        let Self::Item { definitions, .. } = self else { return (None, 0) };
        let items = definitions.iter().map(|definition| &definition.0);
        (items.clone().map(|item| item.id).max(), items.map(|item| item.get_columns().len()).sum())
    }

    fn new(catalog: &Catalog, context: &BindContext, name: &ObjectName) -> Self {
        match CatalogReader::new(catalog, context).search_relation(name) {
            None => Self::Undefined,
            Some(Relation::System(relation)) => Self::System { oid: relation.oid },
            Some(Relation::Item(item)) => Self::Item {
                has_privileges: ITEM_PRIVILEGES
                    .map(|privilege| catalog.check_item_privilege(&context.user.name, item, privilege).is_ok()),
                hidden_tables: if is_plain_view(item) || catalog.is_temporal(item.id) {
                    catalog.list_hidden_tables(&context.user.name, item.id)
                } else {
                    Vec::new()
                },
                definitions: list_definitions(catalog, item),
            },
        }
    }
}

/// One version of an item. The catalog copies an item that it changes while this reference exists.
#[derive(Debug)]
struct Definition(Arc<Item>);

impl PartialEq for Definition {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

/// Returns `root`, the items that inlining its plain views reaches, and the indexes of all these.
fn list_definitions(catalog: &Catalog, root: &Item) -> Vec<Definition> {
    let items = catalog.list_reachable_items(root.id, is_plain_view);
    let indexes = items.iter().flat_map(|item| catalog.list_indexes(item.id)).map(|(index, _)| index);
    items.iter().copied().chain(indexes).cloned().map(Definition).collect()
}

fn is_plain_view(item: &Item) -> bool {
    matches!(item.kind, ItemKind::View(_))
}
