//! The statement that creates an item in its current state, which replaces the original text after an `ALTER`.

use tidemark_expr::quote_identifier;

use super::{Catalog, Item, ItemKind, Table};

impl Item {
    /// Returns the names of the stored `columns` as a list in SQL.
    pub(crate) fn format_columns(&self, columns: impl IntoIterator<Item = usize>) -> String {
        let names: Vec<_> =
            columns.into_iter().map(|index| quote_identifier(&self.get_columns()[index].name)).collect();
        names.join(", ")
    }
}

pub(super) fn format_create_sql(catalog: &Catalog, item: &Item) -> String {
    let name = format!("{}.{}", quote_identifier(&item.name.schema), quote_identifier(&item.name.item));
    let retention = match item.get_retain_history_ms() {
        0 => String::new(),
        duration_ms if duration_ms % 1000 == 0 => format!(" WITH (RETAIN HISTORY FOR '{}s')", duration_ms / 1000),
        duration_ms => format!(" WITH (RETAIN HISTORY FOR '{duration_ms}ms')"),
    };
    match &item.kind {
        ItemKind::Table(table) => {
            let partitioning = table.partition_count.map(|count| {
                format!(
                    " PARTITION BY HASH ({}) PARTITIONS {count}",
                    item.format_columns(table.partition_columns.iter().copied())
                )
            });
            format!(
                "CREATE TABLE {name} ({}){}{retention}",
                format_elements(item, table),
                partitioning.unwrap_or_default()
            )
        }
        ItemKind::MaterializedView(view) => {
            let columns = item.format_columns(0..view.columns.len());
            let cluster = quote_identifier(catalog.get_cluster(view.cluster).map_or("", |cluster| &cluster.name));
            format!("CREATE MATERIALIZED VIEW {name} ({columns}) IN CLUSTER {cluster}{retention} AS {}", view.query_sql)
        }
        ItemKind::View(_) | ItemKind::Index(_) => item.create_sql.clone(),
    }
}

/// Returns the columns and constraints of `table`.
fn format_elements(item: &Item, table: &Table) -> String {
    let columns = item.list_visible_columns().map(|(index, column)| {
        let default = table.defaults[index].as_ref().map(|default| format!(" DEFAULT {}", default.sql));
        let not_null = if column.nullable { "" } else { " NOT NULL" };
        format!("{} {}{}{not_null}", quote_identifier(&column.name), column.scalar_type, default.unwrap_or_default())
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
