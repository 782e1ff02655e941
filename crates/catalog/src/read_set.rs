//! Everything that a statement has read from the catalog.
//!
//! # Invariant
//!
//! If [`CatalogReadSet::is_unchanged`] holds for another catalog, binding and planning the statement there gives the same
//! plan, or the same error. The binder has no way to the catalog that does not record its read here. The planner reads
//! only the collections of the bound plan and their indexes, which are among the recorded definitions.
//!
//! The same record tells whether a plan also holds at an earlier timestamp, and gives the conditions of a commit.

use tidemark_repr::{SqlResult, Timestamp};

use crate::history::ObjectVersion;
use crate::*;

/// [`CatalogReadSet::find_last_change`] counts the version after this many as a change, which bounds its time.
const MAX_SEARCHED_VERSION_COUNT: usize = 1024;

/// Which DDL can change the rows of the system relations that a statement reads.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum SystemReads {
    /// None.
    #[default]
    Constant,
    /// None: the statement is a driver's lookup of types. It counts as observing no DDL, whatever it reads.
    Types,
    /// That on schemas.
    Schemas,
    /// Any.
    Objects,
}

/// One version of an item that a plan contains.
#[derive(Clone, Debug)]
struct Definition {
    /// It is compared by address. The catalog copies an item that it changes while this reference exists.
    item: Arc<Item>,
    indexes: Vec<CollectionId>,
    /// The number of leading columns among which are all added columns that the statement uses.
    used_column_count: usize,
}

/// The reads of one statement.
#[derive(Clone, Debug, Default)]
pub struct CatalogReadSet {
    conditions: BTreeSet<CatalogCondition>,
    definitions: BTreeMap<CollectionId, Definition>,
    /// The rows of system relations are read when the statement runs, so they do not invalidate its plan.
    pub system_reads: SystemReads,
    /// Whether the plan can depend on any part of the catalog.
    pub reads_whole_catalog: bool,
    /// Whether the rows depend on the names of all columns, as those of a whole-row reference or a natural join do.
    pub reads_column_names: bool,
}

impl CatalogReadSet {
    /// Records that `condition` holds.
    pub fn record_condition(&mut self, condition: CatalogCondition) {
        self.conditions.insert(condition);
    }

    /// Records `root`, the items that inlining its plain views reaches, and the indexes of all these.
    pub fn record_definitions(&mut self, catalog: &Catalog, root: CollectionId) {
        if self.definitions.contains_key(&root) {
            return;
        }
        for item in catalog.list_reachable_items(root, Item::is_plain_view) {
            self.definitions.entry(item.id).or_insert_with(|| Definition {
                item: item.clone(),
                indexes: list_index_ids(catalog, item.id).collect(),
                used_column_count: 0,
            });
        }
    }

    /// Records that the statement uses the added column `index` of the recorded `table`.
    pub fn record_column(&mut self, table: CollectionId, index: usize) {
        if let Some(definition) = self.definitions.get_mut(&table) {
            definition.used_column_count = definition.used_column_count.max(index + 1);
        }
    }

    /// Lists the recorded conditions.
    pub fn list_conditions(&self) -> impl Iterator<Item = &CatalogCondition> + Clone {
        self.conditions.iter()
    }

    /// Lists the recorded items, each with the number of leading columns among which are all used added ones.
    pub fn list_definitions(&self) -> impl Iterator<Item = (CollectionId, usize)> + Clone {
        self.definitions.iter().map(|(id, definition)| (*id, definition.used_column_count))
    }

    /// Lists the privileges that the statement needs on the relations that it names.
    pub fn list_privileges(&self) -> impl Iterator<Item = (CollectionId, Privilege)> + Clone {
        self.conditions.iter().filter_map(|condition| match condition {
            CatalogCondition::ItemPrivilege { id, privilege, .. } => Some((*id, *privilege)),
            _ => None,
        })
    }

    /// Returns whether the plan is the same in every catalog.
    pub fn is_empty(&self) -> bool {
        self.conditions.is_empty() && self.definitions.is_empty() && !self.reads_whole_catalog
    }

    /// Returns whether the statement has the same plan in `catalog`.
    pub fn is_unchanged(&self, catalog: &Catalog) -> bool {
        self.holds_with(catalog, |Definition { item, indexes, .. }| {
            catalog.get_item(item.id).is_some_and(|other| Arc::ptr_eq(item, other))
                && list_index_ids(catalog, item.id).eq(indexes.iter().copied())
        })
    }

    /// Like [`Self::is_unchanged`] for a subscription, whose plan has only the columns and the key of a materialized view.
    pub fn is_unchanged_for_streams(&self, catalog: &Catalog) -> bool {
        self.holds_with(catalog, |Definition { item, .. }| {
            catalog.get_item(item.id).is_some_and(|other| {
                Arc::ptr_eq(item, other)
                    || item.as_materialized_view().is_some()
                        && (item.get_columns(), item.get_key_columns())
                            == (other.get_columns(), other.get_key_columns())
            })
        })
    }

    fn holds_with(&self, catalog: &Catalog, has_definition: impl Fn(&Definition) -> bool) -> bool {
        !self.reads_whole_catalog
            && self.definitions.values().all(has_definition)
            && self.conditions.iter().all(|condition| catalog.check_condition(condition).is_ok())
    }

    /// Returns an item other than the recorded one that a name of the statement means in `catalog`.
    pub fn find_replacing_item<'a>(&self, catalog: &'a Catalog) -> Option<&'a Arc<Item>> {
        self.conditions.iter().find_map(|condition| {
            catalog.repeat_lookup(condition).filter(|item| Some(item.id) != condition.get_found_item())
        })
    }

    /// Returns whether a name means a newer item in `catalog`, or a relation has a later name, revision, index or column. Unlike the
    /// negation of [`Self::is_unchanged`], it is false for an earlier catalog and for another copy of the same one.
    pub fn has_later_definition(&self, catalog: &Catalog) -> bool {
        let means_newer_item = |lookup| catalog.repeat_lookup(lookup).map(|item| item.id) > lookup.get_found_item();
        self.conditions.iter().any(means_newer_item)
            || self.definitions.values().any(|Definition { item, indexes, .. }| {
                catalog.get_item(item.id).is_some_and(|later| {
                    later.get_columns().len() > item.get_columns().len()
                        || later.revision.number > item.revision.number
                        || later.renamed_at > item.renamed_at
                }) || list_index_ids(catalog, item.id).max() > indexes.iter().copied().max()
            })
    }

    /// Fails with 72000 unless the statement had at `timestamp` the meaning that it has in `committed`. `earlier` is that
    /// catalog rewound to `timestamp`. What a transaction's own DDL has added is in neither, and is ignored.
    pub fn check_same_meaning(&self, committed: &Catalog, earlier: &Catalog, timestamp: Timestamp) -> SqlResult<()> {
        let describe_condition = |condition| {
            let [item, earlier_item] = [committed, earlier].map(|catalog| catalog.repeat_lookup(condition));
            if item.map(|item| item.id) != earlier_item.map(|item| item.id) {
                return Some(format!("relation \"{}\"", item.or(earlier_item)?.name.item));
            }
            let schema = condition.get_schema()?;
            let [holds, held] = [committed, earlier].map(|catalog| catalog.check_condition(condition).is_ok());
            (holds != held && self.system_reads != SystemReads::Types).then(|| format!("schema {schema}"))
        };
        let describe_definition = |(id, used_column_count): (CollectionId, usize)| {
            let item = committed.get_item(id)?;
            let column_count = used_column_count.min(item.get_columns().len());
            let is_changed = earlier.get_item(id).is_none_or(|earlier| {
                earlier.get_columns().len() < column_count || earlier.revision.changed_at != item.revision.changed_at
            });
            is_changed.then(|| format!("{} {}", item.kind.get_type(), item.name))
        };
        let has_other_system_rows = self.system_reads >= SystemReads::Schemas
            && Self { system_reads: self.system_reads, ..Self::default() }.find_last_change(committed) > timestamp;
        let subject = (self.conditions.iter().find_map(describe_condition))
            .or_else(|| self.list_definitions().find_map(describe_definition))
            .or_else(|| has_other_system_rows.then(|| "a system relation".to_owned()));
        match subject {
            Some(subject) => Err(build_unreadable_error(timestamp, format_args!("{subject} has changed since"))),
            None => earlier.check_recorded(self, timestamp),
        }
    }

    /// Returns a timestamp since which the statement has had the meaning that it has in `catalog`.
    pub fn find_last_change(&self, catalog: &Catalog) -> Timestamp {
        match self.system_reads {
            SystemReads::Types => return 0,
            SystemReads::Constant if self.conditions.is_empty() => return 0,
            SystemReads::Objects => return catalog.get_change_timestamp(),
            _ => {}
        }
        let (mut schemas, mut names, mut roles) = (BTreeSet::new(), BTreeSet::new(), BTreeSet::from([PUBLIC_ROLE]));
        for condition in &self.conditions {
            schemas.extend(condition.get_schema());
            match condition {
                CatalogCondition::SearchableSchema { user, .. } => roles.extend(catalog.list_inherited_roles(user)),
                CatalogCondition::SearchResult { user, schemas: path, name, .. } => {
                    roles.extend(catalog.list_inherited_roles(user));
                    schemas.extend(path.iter().map(String::as_str));
                    names.insert(name);
                }
                CatalogCondition::ItemName { name, .. } => drop(names.insert(&name.item)),
                _ => {}
            }
        }
        let reads_schemas = self.system_reads == SystemReads::Schemas;
        let is_read = |object: &ObjectVersion| match object {
            ObjectVersion::Item(id, item) => {
                self.definitions.contains_key(id) || item.as_ref().is_some_and(|item| names.contains(&item.name.item))
            }
            ObjectVersion::Name(id, name, _) => self.definitions.contains_key(id) || names.contains(&name.item),
            ObjectVersion::Revision(id, _) => self.definitions.contains_key(id),
            ObjectVersion::Schema(name, _) => reads_schemas || schemas.contains(name.as_str()),
            ObjectVersion::Grant(GrantTarget::Schema(name), grantee, _) => {
                reads_schemas || (schemas.contains(name.as_str()) && roles.contains(grantee.as_str()))
            }
            ObjectVersion::Role(name, _) => roles.contains(name.as_str()),
            ObjectVersion::Grant(..) | ObjectVersion::Cluster(..) => false,
        };
        let mut versions = catalog.list_ended_versions().enumerate();
        let last_change = versions.find(|(index, (_, object))| *index == MAX_SEARCHED_VERSION_COUNT || is_read(object));
        let restore_end = catalog.list_restore_intervals().last().map_or(0, |interval| interval.end);
        last_change.map_or(catalog.get_history_since(), |(_, (timestamp, _))| timestamp).max(restore_end)
    }

    /// Adds the inputs of each materialized view that `catalog` has and `committed` lacks or has in another revision. Such a view is computed at the
    /// timestamp of its transaction, and counts as using every column of its inputs.
    pub fn expand_uncommitted_views(&mut self, catalog: &Catalog, committed: &Catalog) {
        let is_uncommitted = |item: &Item| {
            committed.get_item(item.id).is_none_or(|other| item.as_table().is_none() && other.revision != item.revision)
        };
        let is_computed = |item: &Item| !item.is_collection() || is_uncommitted(item);
        let items = self.definitions.values().map(|definition| &definition.item);
        let views = items.filter(|item| item.as_materialized_view().is_some() && is_uncommitted(item));
        for input in Vec::from_iter(views.flat_map(|view| catalog.list_reachable_items(view.id, is_computed))) {
            self.record_definitions(catalog, input.id);
            self.record_column(input.id, input.get_columns().len().saturating_sub(1));
        }
    }

    /// Lists the conditions under which each relation name and definition keeps its meaning until a write commits. They are facts of the
    /// `committed` catalog, because they are checked before the transaction's own DDL is applied.
    pub fn list_name_conditions(&self, committed: &Catalog) -> Vec<CatalogCondition> {
        let items = self.definitions.keys().filter_map(|id| committed.get_item(*id));
        let mut conditions = Vec::from_iter(items.map(|item| item.build_revision_condition()));
        for condition in &self.conditions {
            match condition {
                CatalogCondition::ItemName { name, .. } => {
                    conditions.push(committed.build_name_condition(name.clone()))
                }
                CatalogCondition::SearchResult { user, schemas, name, id } => {
                    let found = id.and_then(|id| self.definitions.get(&id)).map(|definition| &definition.item.name);
                    for schema in schemas.iter().take_while(|schema| found.is_none_or(|found| found.schema != **schema))
                    {
                        let (user, schema, item) = (user.clone(), schema.clone(), name.clone());
                        // If the item exists and its schema is searchable, the transaction has dropped it.
                        conditions.push(
                            match committed.find_item(&schema, name).is_some()
                                && !committed.may_search_schema(&user, &schema)
                            {
                                true => CatalogCondition::SearchableSchema { user, schema, is_searchable: false },
                                false => committed.build_name_condition(QualifiedName { schema, item }),
                            },
                        );
                    }
                    conditions.extend(found.map(|name| committed.build_name_condition(name.clone())));
                }
                _ => {}
            }
        }
        conditions
    }

    /// Lists the guards under which binding the statement has the same outcome, unless it has read the whole catalog.
    pub fn list_guards(&self) -> impl Iterator<Item = CatalogOp> {
        let tables = self.definitions.iter().filter_map(|(id, definition)| Some((*id, definition.item.as_table()?)));
        let column_counts = tables
            .map(|(table, Table { columns, .. })| CatalogCondition::ColumnCount { table, column_count: columns.len() });
        self.conditions.iter().cloned().chain(column_counts).map(CatalogOp::Require)
    }
}

fn list_index_ids(catalog: &Catalog, id: CollectionId) -> impl Iterator<Item = CollectionId> {
    catalog.list_indexes(id).map(|(index, _)| index.id)
}
