//! The dependencies and comments of items, as dbt and `pg_dump` read them.

use tidemark_catalog::Item;

use super::*;

/// The extension to which the schema `tidemark` belongs. Below 16,384, `pg_dump` takes it for built in and skips its members.
pub(super) const EXTENSION_OID: u32 = 14;

fn get_class_oid(name: &str) -> u32 {
    find_system_relation("pg_catalog", name).expect("the system relation exists").oid
}

/// Lists the plain and materialized views, each with the object identifier of its rule.
fn list_rules(catalog: &Catalog) -> impl Iterator<Item = (&Item, u32)> {
    let views = catalog.list_items().filter(|item| item.get_view_parts().is_some());
    views.map(|view| (&**view, get_item_oid(view) + OIDS_PER_ITEM - 1))
}

/// Lists the tables without whose primary key the query of `view` is invalid.
fn list_grouped_keys<'a>(catalog: &'a Catalog, view: &'a Item) -> impl Iterator<Item = &'a Item> {
    let source = crate::definition::find_view_source(catalog, view);
    let analysis = (source.filter(|(text, _)| text.to_ascii_lowercase().contains("group")))
        .and_then(|(text, environment)| crate::binder::analyze_stored_query(catalog, text, &environment));
    analysis
        .into_iter()
        .flat_map(|analysis| analysis.grouped_keys)
        .filter_map(|id| catalog.get_item(id).map(|item| &**item))
}

pub(super) fn build_rules(catalog: &Catalog, rows: &mut Rows<'_>) {
    for (view, oid) in list_rules(catalog) {
        push_row!(rows, { oid: oid, rulename: "_RETURN", ev_class: get_item_oid(view), ev_type: "1", ev_enabled: "O", is_instead: true });
    }
}

pub(super) fn build_dependencies(catalog: &Catalog, rows: &mut Rows<'_>) {
    let mut push_dependency = |(class, oid): (&str, u32),
                               (referenced_class, referenced_oid): (&str, u32),
                               kind: &str| {
        push_row!(rows, {
            classid: get_class_oid(class), objid: oid, refclassid: get_class_oid(referenced_class), refobjid: referenced_oid, deptype: kind,
        });
    };
    // `pg_dump` orders the refreshes only of those materialized views that depend on something themselves.
    for item in catalog.list_items().filter(|item| item.as_index().is_none()) {
        let Some(schema_oid) = find_schema_oid(catalog, &item.name.schema) else { continue };
        push_dependency(("pg_class", get_item_oid(item)), ("pg_namespace", schema_oid), "n");
    }
    for (view, oid) in list_rules(catalog) {
        push_dependency(("pg_rewrite", oid), ("pg_class", get_item_oid(view)), "i");
        for table in list_grouped_keys(catalog, view) {
            push_dependency(
                ("pg_rewrite", oid),
                ("pg_constraint", get_item_oid(table) + KEY_CONSTRAINT_OID_OFFSET),
                "n",
            );
        }
        for input in view.dependencies.iter().filter_map(|id| catalog.get_item(*id)) {
            push_dependency(("pg_rewrite", oid), ("pg_class", get_item_oid(input)), "n");
        }
    }
    let relations =
        RELATIONS.iter().filter(|relation| relation.schema == "tidemark").map(|relation| ("pg_class", relation.oid));
    for member in relations.chain(find_schema_oid(catalog, "tidemark").map(|oid| ("pg_namespace", oid))) {
        push_dependency(member, ("pg_extension", EXTENSION_OID), "e");
    }
}

pub(super) fn build_descriptions(catalog: &Catalog, rows: &mut Rows<'_>) {
    for (schema, comment) in catalog.list_schemas().filter_map(|(_, schema)| Some((schema, schema.comment.as_ref()?))) {
        push_row!(rows, { objoid: schema.oid, classoid: get_class_oid("pg_namespace"), description: comment });
    }
    for item in catalog.list_items().filter(|item| !item.comments.is_empty()) {
        let columns = [None].into_iter().chain(item.list_visible_columns().map(|(index, _)| Some(index)));
        for (number, comment) in
            columns.enumerate().filter_map(|(number, column)| Some((number, item.comments.get(&column)?)))
        {
            push_row!(rows, { objoid: get_item_oid(item), classoid: get_class_oid("pg_class"), objsubid: number, description: comment });
        }
    }
}
