//! The statement that creates an item in its current state.

use tidemark_expr::quote_identifier;

use super::environment::has_local_time;
use super::{Catalog, DEFAULT_SCHEMA, Item, ItemKind, QualifiedName, Table, ViewEnvironment, ViewInput};
use crate::ast::ObjectName;
use crate::parser::Mentions;

impl Item {
    /// Returns the names of the stored `columns` as a list in SQL.
    pub(crate) fn format_columns(&self, columns: impl IntoIterator<Item = usize>) -> String {
        let names: Vec<_> =
            columns.into_iter().map(|index| quote_identifier(&self.get_columns()[index].name)).collect();
        names.join(", ")
    }
}

impl Catalog {
    /// Returns the text of `SHOW CREATE`. That of a view gives the same rows in every `TimeZone`.
    pub(crate) fn format_definition(&self, item: &Item) -> String {
        let Some((query_sql, environment)) = self.find_view_source(item) else { return item.create_sql.clone() };
        let options = format_options(list_view_options(self, item, query_sql, &environment));
        let name = format!("{} ({})", format_name(&item.name), item.format_columns(0..item.get_columns().len()));
        let name = name.trim_end_matches(" ()");
        match item.as_materialized_view() {
            Some(view) => {
                let cluster = quote_identifier(self.get_cluster(view.cluster).map_or("", |cluster| &cluster.name));
                format!("CREATE MATERIALIZED VIEW {name} IN CLUSTER {cluster}{options} AS {query_sql}")
            }
            None if options.is_empty() => item.create_sql.clone(),
            None => format!("CREATE VIEW {name}{options} AS {query_sql}"),
        }
    }
}

pub(super) fn format_create_sql(catalog: &Catalog, item: &Item) -> String {
    let Some(table) = item.as_table() else { return catalog.format_definition(item) };
    let partitioning = table.partition_count.map(|count| {
        let columns = item.format_columns(table.partition_columns.iter().copied());
        format!(" PARTITION BY HASH ({columns}) PARTITIONS {count}")
    });
    let (name, options) = (format_name(&item.name), format_options(Vec::from_iter(format_retention(item))));
    format!("CREATE TABLE {name} ({}){}{options}", format_elements(item, table), partitioning.unwrap_or_default())
}

fn format_name(name: &QualifiedName) -> String {
    format!("{}.{}", quote_identifier(&name.schema), quote_identifier(&name.item))
}

fn format_options(options: Vec<String>) -> String {
    if options.is_empty() { String::new() } else { format!(" WITH ({})", options.join(", ")) }
}

fn format_retention(item: &Item) -> Option<String> {
    match item.get_retain_history_ms() {
        0 => None,
        duration_ms if duration_ms % 1000 == 0 => Some(format!("RETAIN HISTORY FOR '{}s'", duration_ms / 1000)),
        duration_ms => Some(format!("RETAIN HISTORY FOR '{duration_ms}ms'")),
    }
}

fn list_view_options(catalog: &Catalog, item: &Item, query_sql: &str, environment: &ViewEnvironment) -> Vec<String> {
    let (mut options, mentions) = (Vec::from_iter(format_retention(item)), Mentions::scan(query_sql));
    if matches!(&item.kind, ItemKind::View(view) if view.is_security_barrier) {
        options.push("security_barrier".to_owned());
    }
    if item.is_collection() || has_local_time(&mentions.strings) {
        options.push(format!("TIME ZONE '{}'", environment.time_zone));
    }
    let needs_option = |ViewInput { name, columns, .. }: &ViewInput| {
        let is_in_default_path = [DEFAULT_SCHEMA, "pg_catalog"].contains(&name.schema.as_str());
        let is_unqualified = mentions.names.contains(&ObjectName { schema: None, name: name.item.clone() });
        let input = catalog.find_item(&name.schema, &name.item);
        let has_added_columns = input.is_some_and(|input| input.list_visible_columns().count() > columns.len());
        (is_unqualified && !is_in_default_path) || has_added_columns
    };
    // The order of the inputs matters, so either all are listed or none.
    if environment.inputs.iter().any(needs_option) {
        for input in &environment.inputs {
            let columns: Vec<_> = input.columns.iter().map(|column| quote_identifier(column)).collect();
            options.push(format!("INPUT {} ({})", format_name(&input.name), columns.join(", ")));
        }
    }
    options
}

/// Returns the columns and constraints of `table`.
fn format_elements(item: &Item, table: &Table) -> String {
    let columns = item.list_visible_columns().map(|(index, column)| {
        let default = table.defaults[index].as_ref().map(|default| format!(" DEFAULT {}", default.sql));
        let not_null = if column.nullable { "" } else { " NOT NULL" };
        // As a type name, `character` would mean `character(1)`.
        let type_name = match column.scalar_type.to_string().as_str() {
            "character" => "bpchar".to_owned(),
            "character[]" => "bpchar[]".to_owned(),
            other => other.to_owned(),
        };
        format!("{} {type_name}{}{not_null}", quote_identifier(&column.name), default.unwrap_or_default())
    });
    let key = table.hidden_key.is_none().then(|| {
        format!(
            "CONSTRAINT {} PRIMARY KEY ({})",
            quote_identifier(&table.key_name),
            item.format_columns(table.key_columns.iter().copied())
        )
    });
    let checks = table
        .checks
        .iter()
        .map(|check| format!("CONSTRAINT {} CHECK ({})", quote_identifier(&check.name), check.predicate.sql));
    columns.chain(key).chain(checks).collect::<Vec<_>>().join(", ")
}
