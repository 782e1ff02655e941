//! Removes the [tie breakers](super::Node::keep_tie_breakers) that a dataflow cannot compute.
//!
//! A dataflow has `mz_now()` only in temporal filters. No copy of a subquery can therefore break ties by a column that
//! derives from it, and the copies still agree if none keeps that column.

use std::collections::HashMap;

use tidemark_expr::{AggregateExpr, LocalId, RelationExpr, ScalarExpr};

use crate::optimizer::scalar::is_temporal;

/// For each column of a plan, whether its value derives from `mz_now()`.
type TemporalFlags = Vec<bool>;

/// Makes the columns of the unoptimized `plan` that derive from `mz_now()` no tie breakers.
pub(crate) fn remove_temporal_tie_breakers(plan: &mut RelationExpr) {
    rewrite_plan(plan, &mut HashMap::new());
}

fn derives_from_clock(expression: &ScalarExpr, flags: &[bool]) -> bool {
    is_temporal(expression) || expression.list_columns().into_iter().any(|column| flags[column])
}

fn rewrite_plan(plan: &mut RelationExpr, bindings: &mut HashMap<LocalId, TemporalFlags>) -> TemporalFlags {
    if let RelationExpr::Let { id, value, body } = plan {
        let value_flags = rewrite_plan(value, bindings);
        let shadowed = bindings.insert(*id, value_flags);
        let flags = rewrite_plan(body, bindings);
        bindings.remove(id);
        bindings.extend(shadowed.map(|flags| (*id, flags)));
        return flags;
    }
    if matches!(plan, RelationExpr::Recursive { .. }) {
        // No dataflow maintains it.
        return vec![false; plan.get_arity()];
    }
    let inputs: Vec<_> = plan.list_inputs_mut().into_iter().map(|input| rewrite_plan(input, bindings)).collect();
    if let RelationExpr::Filter { input, predicates } = plan {
        // The binder uses `TrueOnError` only for tie breakers.
        predicates.retain(|predicate| {
            !matches!(predicate, ScalarExpr::TrueOnError(_)) || !derives_from_clock(predicate, &inputs[0])
        });
        if predicates.is_empty() {
            *plan = input.take();
            return inputs.concat();
        }
    }
    derive_output_flags(plan, &inputs, bindings)
}

fn derive_output_flags(
    plan: &RelationExpr,
    inputs: &[TemporalFlags],
    bindings: &HashMap<LocalId, TemporalFlags>,
) -> TemporalFlags {
    let (mut flags, columns) = (inputs.concat(), 0..plan.get_arity());
    match plan {
        RelationExpr::LocalGet { id, .. } => bindings[id].clone(),
        RelationExpr::Values { rows, .. } => {
            columns.map(|column| rows.iter().any(|row| is_temporal(&row[column]))).collect()
        }
        RelationExpr::Union { .. } => columns.map(|column| inputs.iter().any(|input| input[column])).collect(),
        RelationExpr::Project { columns, .. } => columns.iter().map(|column| flags[*column]).collect(),
        RelationExpr::Map { expressions, .. } => {
            for expression in expressions {
                flags.push(derives_from_clock(expression, &flags));
            }
            flags
        }
        RelationExpr::Reduce { group_key, aggregates, .. } => {
            let is_derived = |expression: &ScalarExpr| derives_from_clock(expression, &flags);
            let has_derived_operand = |call: &AggregateExpr| call.arguments.iter().chain(&call.filter).any(is_derived);
            group_key.iter().map(is_derived).chain(aggregates.iter().map(has_derived_operand)).collect()
        }
        RelationExpr::Window { partition_key, order, functions, .. } => {
            let mut keys = partition_key.iter().chain(order.iter().map(|item| &item.column));
            let has_derived_key = keys.any(|column| flags[*column]);
            for function in functions {
                let mut operands = function.list_scalars().into_iter();
                flags.push(has_derived_key || operands.any(|operand| derives_from_clock(operand, &flags)));
            }
            flags
        }
        _ => {
            flags.resize(columns.end, false);
            flags
        }
    }
}
