//! The statement that creates a table in its current state.

use tidemark_expr::quote_identifier;

use crate::{Item, QualifiedName, Table};

impl Item {
    /// Returns the names of the stored `columns` as a list in SQL.
    pub fn format_columns(&self, columns: impl IntoIterator<Item = usize>) -> String {
        let names: Vec<_> =
            columns.into_iter().map(|index| quote_identifier(&self.get_columns()[index].name)).collect();
        names.join(", ")
    }
}

/// Returns the statement that creates `table` under the name of `item`.
pub fn format_create_table(item: &Item, table: &Table) -> String {
    let partitioning = table.partition_count.map(|count| {
        let columns = item.format_columns(table.partition_columns.iter().copied());
        format!(" PARTITION BY HASH ({columns}) PARTITIONS {count}")
    });
    let (name, options) = (format_name(&item.name), format_options(Vec::from_iter(format_retention(item))));
    format!("CREATE TABLE {name} ({}){}{options}", format_elements(item, table), partitioning.unwrap_or_default())
}

/// Returns `name` with the quotes that SQL needs.
pub fn format_name(name: &QualifiedName) -> String {
    format!("{}.{}", quote_identifier(&name.schema), quote_identifier(&name.item))
}

/// Returns a `WITH` clause with a leading space, or an empty string without `options`.
pub fn format_options(options: Vec<String>) -> String {
    if options.is_empty() { String::new() } else { format!(" WITH ({})", options.join(", ")) }
}

/// Returns the `RETAIN HISTORY` option of `item`, if it has one.
pub fn format_retention(item: &Item) -> Option<String> {
    match item.get_retain_history_ms() {
        0 => None,
        duration_ms if duration_ms % 1000 == 0 => Some(format!("RETAIN HISTORY FOR '{}s'", duration_ms / 1000)),
        duration_ms => Some(format!("RETAIN HISTORY FOR '{duration_ms}ms'")),
    }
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
