//! The dependencies and comments of items, as dbt and `pg_dump` read them.

use tidemark_catalog::Item;

use super::relations::list_constraints;
use super::*;
use crate::definition::list_named_items;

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

/// Lists each default and check, by its class and its object identifier, with each relation that it names.
fn list_expression_dependencies(catalog: &Catalog) -> Vec<((&'static str, u32), &Item)> {
    let (mut defaults, mut checks) = (HashMap::new(), HashMap::new());
    for (item, table) in catalog.list_items().filter_map(|item| Some((item, item.as_table()?))) {
        for ((index, _), number) in item.list_visible_columns().zip(1..) {
            let named = table.defaults[index].iter().flat_map(|default| list_named_items(catalog, default));
            named.for_each(|other| {
                defaults.entry((i64::from(get_item_oid(item)), number)).or_insert_with(Vec::new).push(other)
            });
        }
        for check in &table.checks {
            let named = list_named_items(catalog, &check.predicate);
            checks.extend((!named.is_empty()).then_some(((item.id, &*check.name), named)));
        }
    }
    let mut dependencies = Vec::new();
    let default_rows =
        (!defaults.is_empty()).then(|| build_system_rows(catalog, "pg_catalog.pg_attrdef", "")).flatten();
    for row in default_rows.iter().flatten() {
        let [oid, table_oid, number] =
            [0, 1, 2].map(|index| row.get_datum(index).as_int().expect("the column is an integer"));
        let named = defaults.get(&(table_oid, number)).into_iter().flatten();
        dependencies.extend(named.map(|item| (("pg_attrdef", oid as u32), *item)));
    }
    for constraint in if checks.is_empty() { Vec::new() } else { list_constraints(catalog) } {
        let named = checks.get(&(constraint.on.id, &*constraint.name)).into_iter().flatten();
        dependencies.extend(named.map(|item| (("pg_constraint", constraint.oid), *item)));
    }
    dependencies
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
    // `pg_dump` creates the relation of a `regclass` literal first, or adds the default or the check afterwards.
    for (object, item) in list_expression_dependencies(catalog) {
        push_dependency(object, ("pg_class", get_item_oid(item)), "n");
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
