//! What the text of a stored definition meant when it was created.
//!
//! The text alone does not say which relation an unqualified name is, which columns `*` has, or which instant a
//! `timestamptz` literal without an offset is. A definition records that.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidemark_expr::RelationExpr;
use tidemark_repr::TimeZone;

use crate::{Catalog, Item, ItemKind, QualifiedName};

/// The meaning of the names and literals in the query of a view.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ViewEnvironment {
    /// The zone of its literals. A materialized view also evaluates everything else there.
    pub time_zone: TimeZone,
    /// The relations that it names. An unqualified name refers to the first that has the name.
    pub inputs: Vec<ViewInput>,
}

/// A relation that a view names.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ViewInput {
    /// An item or a system relation.
    pub name: QualifiedName,
    /// The columns that the view can name. Only a whole-row reference includes later ones.
    pub columns: Vec<String>,
    /// Whether the view reads its rows, rather than naming it only in a `regclass` literal.
    pub is_read: bool,
}

impl Catalog {
    /// Returns the items whose rows the query of `view` reads directly. Other items than views have none.
    pub fn list_read_inputs(&self, view: &Item) -> Vec<&Arc<Item>> {
        let Some((_, plan, environment)) = view.get_view_parts() else { return Vec::new() };
        if let Some(environment) = environment {
            let inputs = environment.inputs.iter().filter(|input| input.is_read);
            return inputs.filter_map(|input| self.find_item(&input.name.schema, &input.name.item)).collect();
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
    /// Returns the query, the plan and the recorded environment of a plain or a materialized view.
    pub fn get_view_parts(&self) -> Option<(&str, &RelationExpr, Option<&ViewEnvironment>)> {
        match &self.kind {
            ItemKind::View(view) => Some((&view.query_sql, &view.plan, view.environment.as_ref())),
            ItemKind::MaterializedView(view) => Some((&view.query_sql, &view.plan, view.environment.as_ref())),
            _ => None,
        }
    }
}
