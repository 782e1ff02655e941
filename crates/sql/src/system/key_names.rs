//! Unique names for primary keys. In PostgreSQL, the index of a key shares the names of its schema with all relations.

use std::collections::{BTreeMap, BTreeSet};

use tidemark_catalog::{Catalog, CatalogOp, Item, ItemKind};
use tidemark_repr::CollectionId;

use crate::limits::MAX_IDENTIFIER_BYTES;

fn get_key_name(item: &Item) -> Option<&str> {
    item.as_table().filter(|table| table.hidden_key.is_none()).map(|table| &*table.key_name)
}

/// Returns `name` with the lowest number at its end for which it is not `is_used`.
fn append_number(name: &str, is_used: impl Fn(&str) -> bool) -> String {
    let build_name = |number: usize| {
        let ending = number.to_string();
        format!("{}{ending}", &name[..name.floor_char_boundary(MAX_IDENTIFIER_BYTES - ending.len())])
    };
    (1..usize::MAX).map(build_name).find(|name| !is_used(name)).unwrap_or_default()
}

/// If `operation` gives a key a name of the generated form that its schema already has, appends a number to that name.
pub fn resolve_key_name(catalog: &Catalog, operation: &mut CatalogOp) {
    let (schema, table) = match operation {
        CatalogOp::CreateItem { name, kind, .. } => match &mut **kind {
            ItemKind::Table(table) => (&*name.schema, table),
            _ => return,
        },
        CatalogOp::SupersedeTable { id, table, .. } if let Some(item) = catalog.get_item(*id) => {
            (&*item.name.schema, &mut **table)
        }
        _ => return,
    };
    let is_used = |name: &str| {
        catalog.find_item(schema, name).is_some()
            || catalog.list_items().any(|item| get_key_name(item) == Some(name) && item.name.schema == schema)
    };
    if table.hidden_key.is_none() && table.key_name.ends_with("_pkey") && is_used(&table.key_name) {
        table.key_name = append_number(&table.key_name, is_used);
    }
}

/// Returns another name for each key whose stored one is that of a relation or of an older key in its schema. Renames,
/// explicit names and earlier releases cause that.
pub(super) fn list_unique_key_names(catalog: &Catalog) -> BTreeMap<CollectionId, String> {
    let (mut used_names, mut duplicates) = (BTreeSet::new(), Vec::new());
    for (item, name) in catalog.list_items().filter_map(|item| Some((item, get_key_name(item)?))) {
        let is_first = used_names.insert((&*item.name.schema, name.to_owned()));
        if !is_first || catalog.find_item(&item.name.schema, name).is_some() {
            duplicates.push((item.id, &*item.name.schema, name));
        }
    }
    let choose_name = |(id, schema, name)| {
        let is_used =
            |name: &str| used_names.contains(&(schema, name.to_owned())) || catalog.find_item(schema, name).is_some();
        let name = append_number(name, is_used);
        used_names.insert((schema, name.clone()));
        (id, name)
    };
    duplicates.into_iter().map(choose_name).collect()
}
