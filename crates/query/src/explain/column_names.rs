//! The names that `EXPLAIN` gives to the positional columns of a plan.

use std::collections::BTreeMap;

use tidemark_catalog::Catalog;
use tidemark_expr::{LocalId, RelationExpr, ScalarExpr};

/// Names a stored column `relation.column`, and the computed ones `column1`, `column2` and so on.
pub(super) struct ColumnNamer<'a> {
    catalog: &'a Catalog,
    /// The columns of each `Let` and `Recursive` in scope.
    pub bindings: BTreeMap<LocalId, Vec<String>>,
    /// How often each relation name has been read. The second read of `scans` is `scans_1`.
    read_counts: BTreeMap<String, usize>,
    computed_count: usize,
}

impl<'a> ColumnNamer<'a> {
    pub fn new(catalog: &'a Catalog) -> Self {
        Self { catalog, bindings: BTreeMap::new(), read_counts: BTreeMap::new(), computed_count: 0 }
    }

    /// Returns the columns of `plan`, given the concatenated columns of its `inputs`.
    pub fn name_outputs(&mut self, plan: &RelationExpr, inputs: &[String]) -> Vec<String> {
        let mut names = match plan {
            RelationExpr::Get { collection, .. } if let Some(item) = self.catalog.get_item(*collection) => {
                self.qualify_columns(&item.name.item, item.get_columns().iter().map(|column| &column.name))
            }
            RelationExpr::System { name, .. } => {
                let columns = tidemark_sql::get_system_columns(name).unwrap_or_default();
                self.qualify_columns(name.rsplit('.').next().unwrap_or(name), columns.iter().map(|column| &column.name))
            }
            RelationExpr::LocalGet { id, .. } => {
                let columns = self.bindings.get(id).cloned().unwrap_or_default();
                self.qualify_columns(&format!("l{}", id.0), columns.iter().filter_map(|name| name.rsplit('.').next()))
            }
            RelationExpr::Project { columns, .. } => columns.iter().map(|column| inputs[*column].clone()).collect(),
            RelationExpr::Reduce { group_key, .. } => {
                let columns = group_key.iter().map(ScalarExpr::as_column);
                columns
                    .map(|column| column.map_or_else(|| self.generate_name(), |column| inputs[column].clone()))
                    .collect()
            }
            _ => inputs.to_vec(),
        };
        names.resize_with(plan.get_arity(), || self.generate_name());
        names
    }

    fn qualify_columns(
        &mut self,
        relation: &str,
        columns: impl Iterator<Item = impl std::fmt::Display>,
    ) -> Vec<String> {
        let read_count = self.read_counts.entry(relation.to_owned()).or_default();
        let alias = if *read_count == 0 { relation.to_owned() } else { format!("{relation}_{read_count}") };
        *read_count += 1;
        columns.map(|column| format!("{alias}.{column}")).collect()
    }

    fn generate_name(&mut self) -> String {
        self.computed_count += 1;
        format!("column{}", self.computed_count)
    }
}
