//! The relations of the `tidemark` schema that derive from the catalog.

use tidemark_catalog::{Catalog, Item};

use super::relations::{list_constraints, list_indexes};
use super::{Definition, Rows, define_relation, get_item_oid, push_row};
use crate::binder::{DumpedQuery, prepare_dumped_query};
use crate::definition::{format_definition, format_query, may_see_added_columns};
use crate::parser::keywords::{FUNCTION_ONLY_WORDS, RESERVED_WORDS};

pub(super) const DEFINITIONS: &[Definition] = &[
    define_relation(
        "tidemark.objects",
        "oid oid, id int8, schema text, name text, type text, owner text, cluster text, partition_count int4, \
         retain_history_ms int8, created_at int8, create_sql text, replaced_at int8",
        build_objects,
    ),
    define_relation("tidemark.dependencies", "id int8, dependency_id int8", |catalog, rows| {
        for item in catalog.list_items() {
            item.dependencies
                .iter()
                .for_each(|dependency| push_row!(rows, { id: item.id.0, dependency_id: dependency.0 }));
        }
    }),
    define_relation("tidemark.clusters", "id int8, name text, replication_factor int4", |catalog, rows| {
        for cluster in catalog.list_clusters() {
            push_row!(rows, { id: cluster.id.0, name: &cluster.name, replication_factor: cluster.replication_factor });
        }
    }),
    define_relation("tidemark.definitions", "oid oid, definition text, qualified_definition text", build_definitions),
    define_relation("tidemark.keywords", "word text, catcode char, catdesc text", |_, rows| {
        RESERVED_WORDS.iter().for_each(|word| push_row!(rows, { word: *word, catcode: "R", catdesc: "reserved" }));
        for word in FUNCTION_ONLY_WORDS {
            push_row!(rows, { word: *word, catcode: "T", catdesc: "reserved (can be function or type name)" });
        }
    }),
];

fn build_objects(catalog: &Catalog, rows: &mut Rows<'_>) {
    for item in catalog.list_items() {
        let cluster = item.as_materialized_view().and_then(|view| catalog.get_cluster(view.cluster));
        push_row!(rows, {
            oid: get_item_oid(item),
            id: item.id.0,
            schema: &item.name.schema,
            name: &item.name.item,
            r#type: &item.kind.get_type().to_string(),
            owner: &item.owner,
            cluster: cluster.map(|cluster| &cluster.name),
            partition_count: item.is_collection().then(|| item.get_partition_count()),
            retain_history_ms: item.is_collection().then(|| item.get_retain_history_ms()),
            created_at: item.created_at,
            replaced_at: Some(item.revision.defined_at).filter(|time| *time > 0 && item.as_table().is_none()),
            create_sql: &format_definition(catalog, item, false),
        });
    }
}

/// Returns the query of a view or a materialized view, as `pg_get_viewdef` formats it.
pub(super) fn format_view_definition(catalog: &Catalog, item: &Item) -> Option<String> {
    let (text, _, environment) = item.get_view_parts()?;
    let format_text =
        |environment| format_query(catalog, text, environment, may_see_added_columns(catalog, text, environment));
    Some(format!(" {};", environment.map_or(text.to_owned(), format_text)))
}

/// Returns `query` with the names and the types of the columns of the view `item`, which a dump states nowhere else.
fn format_qualified_definition(item: &Item, select_list: &str, query: &str) -> String {
    match item.get_columns().len() {
        0 => format!(" {query};"),
        column_count => {
            format!(" SELECT {select_list} FROM ({query}) definition ({});", item.format_columns(0..column_count))
        }
    }
}

fn build_definitions(catalog: &Catalog, rows: &mut Rows<'_>) {
    for item in catalog.list_items() {
        let Some((text, environment)) = crate::definition::find_view_source(catalog, item) else { continue };
        let DumpedQuery { text, select_list } = prepare_dumped_query(catalog, item, text, &environment);
        let (definition, qualified) = (
            format_view_definition(catalog, item),
            format_qualified_definition(item, &select_list, &format_query(catalog, &text, &environment, true)),
        );
        push_row!(rows, { oid: get_item_oid(item), definition: definition.as_ref(), qualified_definition: &qualified });
    }
    let indexes = list_indexes(catalog).map(|index| (index.oid, index.format_definition()));
    let constraints = list_constraints(catalog).into_iter().map(|constraint| (constraint.oid, constraint.definition));
    for (oid, definition) in indexes.chain(constraints) {
        push_row!(rows, { oid: oid, definition: &definition });
    }
}
