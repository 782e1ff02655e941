//! What the text of a stored definition meant when it was created.
//!
//! The text alone does not say which relation an unqualified name is, which columns `*` has, or which instant a
//! `timestamptz` literal without an offset is. A definition records that. It refers to items and columns by their
//! identifiers, so a rename changes no other definition.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidemark_expr::RelationExpr;
use tidemark_repr::{CollectionId, TimeZone};

use crate::{Catalog, Item, ItemKind, QualifiedName};

/// The meaning of the names and literals in the query of a view.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ViewEnvironment {
    /// The zone of its literals. A materialized view also evaluates everything else there.
    pub time_zone: TimeZone,
    /// The relations that it names. An unqualified name refers to the first that has the name.
    pub inputs: Vec<ViewInput>,
    /// The object identifier of each schema that a `regnamespace` literal names.
    #[serde(default)]
    pub schema_oids: BTreeMap<String, u32>,
}

impl ViewEnvironment {
    /// Creates an environment that names no schema.
    pub fn new(time_zone: TimeZone, inputs: Vec<ViewInput>) -> Self {
        Self { time_zone, inputs, schema_oids: BTreeMap::new() }
    }
}

/// A relation that a view names.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ViewInput {
    /// The name by which the text knows an item or a system relation.
    pub name: QualifiedName,
    /// The names by which the text knows its columns. Only a whole-row reference includes later ones.
    pub columns: Vec<String>,
    /// Whether the view reads its rows, rather than naming it only in a `regclass` literal.
    pub is_read: bool,
    /// What the names stand for. It is `None` for a system relation. Format 2 did not store it, so the upgrade
    /// sets it.
    #[serde(default)]
    pub item: Option<InputItem>,
}

/// The identifiers behind the names of a [`ViewInput`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct InputItem {
    /// The item.
    pub id: CollectionId,
    /// The index in the stored row of each of [`ViewInput::columns`].
    pub columns: Vec<usize>,
}

impl ViewInput {
    /// Sets [`Self::item`] from the present names of `item`, unless it is set.
    pub fn identify_item(&mut self, item: &Item) {
        let indexes = self.columns.iter().filter_map(|name| item.find_column(name));
        self.item.get_or_insert_with(|| InputItem { id: item.id, columns: indexes.collect() });
    }

    /// Returns the name by which the text knows the stored column `index` of `item`, unless that is newer than the text.
    pub fn find_column_name(&self, item: &Item, index: usize) -> Option<&String> {
        match &self.item {
            Some(InputItem { columns, .. }) => self.columns.get(columns.iter().position(|column| *column == index)?),
            // A dropped column can have the name of a visible one.
            None => self.columns.iter().find(|name| item.find_column(name) == Some(index)),
        }
    }
}

impl Catalog {
    /// Returns the item that `input` stands for.
    pub fn find_input_item(&self, input: &ViewInput) -> Option<&Arc<Item>> {
        match &input.item {
            Some(item) => self.get_item(item.id),
            None => self.find_item(&input.name.schema, &input.name.item),
        }
    }

    /// Returns the items whose rows the query of `view` reads directly. Other items than views have none.
    pub fn list_read_inputs(&self, view: &Item) -> Vec<&Arc<Item>> {
        let Some((_, plan, environment)) = view.get_view_parts() else { return Vec::new() };
        if let Some(environment) = environment {
            let inputs = environment.inputs.iter().filter(|input| input.is_read);
            return inputs.filter_map(|input| self.find_input_item(input)).collect();
        }
        let collections = plan.list_collections();
        let is_read = |dependency: &&Arc<Item>| match &dependency.kind {
            ItemKind::View(inlined) => inlined.plan.list_collections().is_subset(&collections),
            _ => collections.contains(&dependency.id),
        };
        view.dependencies.iter().filter_map(|id| self.get_item(*id)).filter(is_read).collect()
    }
}

impl Item {
    /// Returns the index in the stored row of the visible column `name`.
    pub fn find_column(&self, name: &str) -> Option<usize> {
        self.list_visible_columns().find(|(_, column)| column.name == name).map(|(index, _)| index)
    }

    /// Returns the text and the recorded environment of a plain or a materialized view.
    pub fn get_view_source_mut(&mut self) -> Option<(&mut String, &mut Option<ViewEnvironment>)> {
        match &mut self.kind {
            ItemKind::View(view) => Some((&mut view.query_sql, &mut view.environment)),
            ItemKind::MaterializedView(view) => Some((&mut view.query_sql, &mut view.environment)),
            _ => None,
        }
    }

    /// Lists the recorded inputs of a view.
    pub fn list_inputs_mut(&mut self) -> &mut [ViewInput] {
        let environment = self.get_view_source_mut().and_then(|(_, environment)| environment.as_mut());
        environment.map_or(&mut [], |environment| &mut environment.inputs)
    }

    /// Returns the query, the plan and the recorded environment of a plain or a materialized view.
    pub fn get_view_parts(&self) -> Option<(&str, &RelationExpr, Option<&ViewEnvironment>)> {
        match &self.kind {
            ItemKind::View(view) => Some((&view.query_sql, &view.plan, view.environment.as_ref())),
            ItemKind::MaterializedView(view) => Some((&view.query_sql, &view.plan, view.environment.as_ref())),
            _ => None,
        }
    }
}
