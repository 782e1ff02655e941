//! Whether an optimized plan can raise an error for some contents of its collections.
//!
//! The analysis is conservative, with one assumption: no group has 2^32 rows or more.

use std::collections::HashMap;

use tidemark_catalog::Catalog;
use tidemark_expr::{AggregateExpr, AggregateKind, RelationExpr, ScalarExpr, TableFunction, WindowExpr};
use tidemark_repr::ScalarType;

use super::properties::trace_column;

/// The sum of 2^32 values with this many digits has at most the 38 digits of a `numeric`.
const MAX_SUMMABLE_PRECISION: u16 = 28;

/// Returns whether an operator of `plan` can raise an error. The errors of its collections do not count.
pub fn can_plan_fail(plan: &RelationExpr, catalog: &Catalog) -> bool {
    can_operator_fail(plan, catalog) || plan.list_inputs().into_iter().any(|input| can_plan_fail(input, catalog))
}

/// Returns whether the root operator of `plan` can raise an error.
pub fn can_operator_fail(plan: &RelationExpr, catalog: &Catalog) -> bool {
    if plan.list_scalars().into_iter().any(ScalarExpr::can_fail) {
        return true;
    }
    match plan {
        RelationExpr::FlatMap { function, .. } => {
            !matches!(function, TableFunction::Unnest | TableFunction::ExpandArray)
        }
        RelationExpr::Reduce { input, aggregates, .. } => {
            aggregates.iter().any(|aggregate| can_aggregate_fail(aggregate, input, catalog))
        }
        RelationExpr::Window { input, functions, .. } => functions.iter().any(|function| match function {
            WindowExpr::Aggregate(aggregate, _) => can_aggregate_fail(aggregate, input, catalog),
            other => matches!(other, WindowExpr::VariableFrame { .. }),
        }),
        _ => false,
    }
}

pub(super) fn can_aggregate_fail(aggregate: &AggregateExpr, input: &RelationExpr, catalog: &Catalog) -> bool {
    use AggregateKind::{Avg, BitAnd, BitOr, BoolAnd, BoolOr, Count, Max, Min, Sum};
    match aggregate.function.kind {
        Count | Min | Max | BoolAnd | BoolOr | BitAnd | BitOr | Sum(ScalarType::Int8) => false,
        Sum(ScalarType::Numeric(_)) | Avg(ScalarType::Numeric(_)) => {
            let column = aggregate.arguments.first().and_then(ScalarExpr::as_column);
            match column.and_then(|column| find_stored_type(input, column, catalog)) {
                Some(ScalarType::Numeric(Some((precision, _)))) => precision > MAX_SUMMABLE_PRECISION,
                Some(scalar_type) => !scalar_type.is_integer(),
                None => true,
            }
        }
        _ => true,
    }
}

/// Returns the type of the stored column that `column` of `plan` copies, if it copies one.
fn find_stored_type(plan: &RelationExpr, column: usize, catalog: &Catalog) -> Option<ScalarType> {
    if let RelationExpr::Get { collection, .. } = plan {
        return Some(catalog.get_item(*collection)?.get_columns().get(column)?.scalar_type);
    }
    let origin = trace_column(plan, column)?;
    find_stored_type(origin.input, origin.column, catalog)
}

/// Returns whether every value of `column`, NULL included, is a copy from one column of a collection.
pub fn copies_stored_column(mut plan: &RelationExpr, mut column: usize) -> bool {
    let mut bindings = HashMap::new();
    loop {
        if let RelationExpr::Let { id, value, .. } = plan {
            bindings.insert(*id, &**value);
        }
        (plan, column) = match (plan, trace_column(plan, column)) {
            (_, Some(origin)) if !origin.is_padded => (origin.input, origin.column),
            (RelationExpr::LocalGet { id, .. }, _) if let Some(value) = bindings.remove(id) => (value, column),
            _ => return matches!(plan, RelationExpr::Get { .. }),
        };
    }
}
