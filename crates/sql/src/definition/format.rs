//! The text of `SHOW CREATE`.

use tidemark_catalog::{
    Catalog, DEFAULT_SCHEMA, Item, ItemKind, ViewEnvironment, ViewInput, format_create_table, format_name,
    format_options, format_retention,
};
use tidemark_expr::quote_identifier;

use super::environment::{find_view_source, has_local_time};
use super::{format_query, rename_input};
use crate::ast::ObjectName;
use crate::binder::{format_check_text, format_default_text};
use crate::parser::{ReferencedNames, format_default};

/// Returns the text of `SHOW CREATE`. It has the same meaning in every `TimeZone`. With `lists_inputs`, that of
/// a view also has it in every search path.
pub(crate) fn format_definition(catalog: &Catalog, item: &Item, lists_inputs: bool) -> String {
    if let Some(table) = item.as_table() {
        let mut rewritten = table.clone();
        for (default, column) in rewritten.defaults.iter_mut().zip(&table.columns) {
            if let Some(default) = default {
                default.sql = format_default(&format_default_text(catalog, column, default));
            }
        }
        for check in &mut rewritten.checks {
            check.predicate.sql = format_check_text(catalog, item, table, check).into_owned();
        }
        return if rewritten == *table && item.renamed_at == 0 {
            item.create_sql.clone()
        } else {
            format_create_table(item, &rewritten)
        };
    }
    if let Some((index, on)) = item.as_index().and_then(|index| Some((index, catalog.get_item(index.on)?)))
        // A restore resets `created_at`, so that cannot tell whether these changes precede the stored text.
        && [item.renamed_at, on.renamed_at, on.revision.defined_at].iter().any(|time| *time > 0)
    {
        return format_create_index(item, on, &index.columns);
    }
    let Some((stored_sql, stored)) = find_view_source(catalog, item) else { return item.create_sql.clone() };
    let query_sql = &format_query(catalog, stored_sql, &stored, false);
    // The text qualifies the renamed inputs. They come last, because an unqualified name means the first input that has it.
    let mut inputs = Vec::from_iter(stored.inputs.iter().map(|input| (rename_input(catalog, input), input)));
    inputs.sort_by_key(|(renamed, input)| renamed.name != input.name);
    let inputs = inputs.into_iter().map(|(renamed, _)| renamed).collect();
    let environment = ViewEnvironment::new(stored.time_zone, inputs);
    let is_original = item.renamed_at == 0 && query_sql == stored_sql && !item.create_sql.is_empty();
    let options = format_options(list_view_options(catalog, item, query_sql, &environment, lists_inputs));
    let name = format!("{} ({})", format_name(&item.name), item.format_columns(0..item.get_columns().len()));
    let name = name.trim_end_matches(" ()");
    match item.as_materialized_view() {
        Some(view) => {
            let cluster = quote_identifier(catalog.get_cluster(view.cluster).map_or("", |cluster| &cluster.name));
            format!("CREATE MATERIALIZED VIEW {name} IN CLUSTER {cluster}{options} AS {query_sql}")
        }
        None if options.is_empty() && is_original => item.create_sql.clone(),
        None => format!("CREATE VIEW {name}{options} AS {query_sql}"),
    }
}

/// Returns the statement that creates the index `item` on the `columns` of `on`.
pub(crate) fn format_create_index(item: &Item, on: &Item, columns: &[usize]) -> String {
    let columns = on.format_columns(columns.iter().copied());
    format!("CREATE INDEX {} ON {} ({columns})", quote_identifier(&item.name.item), format_name(&on.name))
}

fn list_view_options(
    catalog: &Catalog,
    item: &Item,
    query_sql: &str,
    environment: &ViewEnvironment,
    lists_inputs: bool,
) -> Vec<String> {
    let (mut options, referenced) = (Vec::from_iter(format_retention(item)), ReferencedNames::scan(query_sql));
    options
        .extend(item.as_materialized_view().and_then(|view| Some(format!("PARTITIONS = {}", view.partition_count?))));
    if matches!(&item.kind, ItemKind::View(view) if view.is_security_barrier) {
        options.push("security_barrier".to_owned());
    }
    if item.is_collection() || has_local_time(&referenced.strings) {
        options.push(format!("TIME ZONE '{}'", environment.time_zone));
    }
    let needs_option = |ViewInput { name, columns, .. }: &ViewInput| {
        let is_in_default_path = [DEFAULT_SCHEMA, "pg_catalog"].contains(&name.schema.as_str());
        let is_unqualified = referenced.names.contains(&ObjectName { schema: None, name: name.item.clone() });
        let input = catalog.find_item(&name.schema, &name.item);
        let has_added_columns = input.is_some_and(|input| input.list_visible_columns().count() > columns.len());
        (is_unqualified && !is_in_default_path) || has_added_columns
    };
    // The order of the inputs matters, so either all are listed or none.
    if lists_inputs || environment.inputs.iter().any(needs_option) {
        for input in &environment.inputs {
            let columns: Vec<_> = input.columns.iter().map(|column| quote_identifier(column)).collect();
            options.push(format!("INPUT {} ({})", format_name(&input.name), columns.join(", ")));
        }
    }
    options
}
