//! The types of parameters that the client has not declared.
//!
//! As in PostgreSQL, the first conversion of such a parameter decides its type, and later references have that type.
//! PostgreSQL visits the clauses of a statement in another order than the binder, which follows their evaluation. So a
//! statement that repeats such a parameter is bound twice: first in PostgreSQL's order, only to infer the types.

use tidemark_expr::{RelationExpr, ScalarExpr};
use tidemark_repr::{ScalarType, SqlError, SqlResult, SqlState};

use super::catalog_function::get_input_type;
use super::query::BoundQuery;
use super::scope::{ScopeColumn, list_ids};
use super::{Binder, Typed};
use crate::ast::{Expr, OrderItem, Select, WindowSpec};
use crate::logical::Node;

/// Returns whether a value that is read as `first` is the value that `second` would read, unless reading it fails.
fn has_same_input(first: ScalarType, second: ScalarType) -> bool {
    let is_text = |scalar_type| matches!(scalar_type, ScalarType::Text | ScalarType::Varchar(_));
    first == second || (first.is_integer() && second.is_integer()) || (is_text(first) && is_text(second))
}

impl Binder<'_> {
    /// Returns the type of the parameter `index`, for a reference that had no type and is converted to `target`.
    pub(super) fn infer_parameter_type(&mut self, index: usize, target: ScalarType) -> SqlResult<ScalarType> {
        let (inferred, required) = (&mut self.parameter_types[index], get_input_type(target));
        if *inferred == ScalarType::Unknown {
            *inferred = required;
        }
        if !has_same_input(*inferred, required) {
            let message = format!("inconsistent types deduced for parameter ${}", index + 1);
            return Err(SqlError::new(SqlState(*b"42P08"), message)
                .with_detail(format!("{inferred} versus {required}"))
                .with_hint("Cast the parameter, or use one parameter for each type."));
        }
        Ok(*inferred)
    }

    /// Copies `values` as if their text were repeated here: a parameter has the type that was inferred meanwhile.
    pub(super) fn repeat_values(&mut self, values: &[Typed]) -> SqlResult<Vec<Typed>> {
        let mut copies = self.copy_values(values)?;
        for copy in copies.iter_mut().filter(|copy| copy.scalar_type == ScalarType::Unknown) {
            if let ScalarExpr::Parameter(index) = copy.expression {
                copy.scalar_type = self.parameter_types[index];
            }
        }
        Ok(copies)
    }

    /// Binds the clauses of `select` that follow `FROM` in PostgreSQL's order. The result has its columns and no rows.
    pub(super) fn infer_select_types(&mut self, select: &Select, order_by: &[OrderItem]) -> SqlResult<BoundQuery> {
        let (mut columns, first_window) = (Vec::new(), self.deferred_windows.len());
        for target in self.expand_targets(&select.items)? {
            let value = self.bind_source(&target.source)?;
            let id = self.allocate_output_column(&value);
            columns.push(ScopeColumn { name: target.name, id, scalar_type: value.scalar_type });
        }
        self.bind_where(Node::new_unit(), select.filter.as_ref())?;
        self.bind_having(select.having.as_ref())?;
        let group_keys = select.group_by.iter().flat_map(|group_by| &group_by.expressions);
        self.infer_key_types(
            order_by.iter().map(|item| &item.expression).chain(group_keys).chain(&select.distinct_on),
        )?;
        let windows = self.deferred_windows.split_off(first_window);
        for WindowSpec { order_by, partition_by, .. } in &windows {
            self.infer_key_types(order_by.iter().map(|item| &item.expression).chain(partition_by))?;
        }
        let node = Node::new_leaf(RelationExpr::new_empty(columns.len()), list_ids(&columns), None);
        Ok(BoundQuery::new(node, columns))
    }

    /// Binds `keys`, except for the names among them, which can be those of result columns.
    fn infer_key_types<'e>(&mut self, keys: impl Iterator<Item = &'e Expr>) -> SqlResult<()> {
        self.bind_expressions(keys.filter(|key| !matches!(key, Expr::Column { .. }))).map(drop)
    }
}
