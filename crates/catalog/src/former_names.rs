//! Lets a statement that renames have made invalid be bound to the same objects in a later catalog.

use crate::history::ObjectVersion;
use crate::*;

impl CatalogReadSet {
    /// Returns whether a name that the statement's rows can contain differs between its catalog `earlier` and `later`.
    pub fn has_renamed_values(&self, earlier: &Catalog, later: &Catalog) -> bool {
        let has_other_columns = |(id, _)| {
            let [old, new] = [earlier, later].map(|catalog| {
                Vec::from_iter(
                    catalog.get_item(id).iter().flat_map(|item| item.get_columns()).map(|column| &column.name),
                )
            });
            old != new
        };
        let mut schema_facts = self.list_conditions().filter(|condition| condition.get_schema().is_some());
        (self.reads_column_names && self.list_definitions().any(has_other_columns))
            || schema_facts.any(|condition| later.check_condition(condition).is_err())
    }
}

impl Catalog {
    /// Returns this catalog with the names that the relations `ids` and their columns have in `earlier`, as far as nothing
    /// else has taken them. The result serves only for binding.
    pub fn with_former_names(&self, earlier: &Self, ids: impl IntoIterator<Item = CollectionId>) -> Self {
        let mut renamed = self.clone();
        for (former, item) in ids.into_iter().filter_map(|id| earlier.get_item(id).zip(self.get_item(id))) {
            let QualifiedName { schema, item: name } = &former.name;
            if renamed.find_item(schema, name).is_none() {
                let build_schema =
                    || Arc::new(Schema { items: Default::default(), ..Schema::clone(&earlier.schemas[schema]) });
                renamed.schemas.entry(schema.clone()).or_insert_with(build_schema);
                renamed.swap_version(ObjectVersion::Name(item.id, former.name.clone(), former.renamed_at));
            }
            let columns = match &mut renamed.modify_item(item.id).expect("the item exists").kind {
                ItemKind::Table(Table { columns, .. })
                | ItemKind::MaterializedView(MaterializedView { columns, .. })
                | ItemKind::View(View { columns, .. }) => columns,
                ItemKind::Index(_) => continue,
            };
            for (index, column) in former.list_visible_columns() {
                if let Some(later) = columns.get_mut(index).filter(|_| item.find_column(&column.name).is_none()) {
                    later.name.clone_from(&column.name);
                }
            }
        }
        renamed
    }
}
