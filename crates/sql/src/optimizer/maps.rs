//! Postponement of select lists that can reject a value.
//!
//! PostgreSQL merges a simple subquery into its parent, so in `(SELECT weight::int ...) JOIN ...` it casts only the
//! weights of rows that the join keeps. The same holds here. Operands that cannot fail stay below the join, so
//! `(document ->> 'weight')::int` carries the text through it and not the document.

use std::collections::HashSet;

use tidemark_expr::{JoinKind, LocalId, RelationExpr, ScalarExpr};

use super::predicates::inline_expressions;
use super::scalar::{is_temporal, propagates_null, remap_columns};
use crate::logical::gate::bind_gate;

/// The columns of an input that move above the operator.
struct Postponed {
    /// For each original column, its value in terms of the new input.
    outputs: Vec<ScalarExpr>,
    arity: usize,
}

/// Postpones the partial functions of the whole `plan`. They pass a join with one of `gates` as they pass any other.
pub(super) fn postpone_all_maps(plan: &mut RelationExpr, gates: &HashSet<LocalId>) {
    let ids = unbind_gate(plan, gates);
    plan.list_inputs_mut().into_iter().for_each(|input| postpone_all_maps(input, gates));
    postpone_partial_maps(plan, ids.is_some());
    let Some(ids) = ids else { return };
    let mut join = plan;
    while let RelationExpr::Map { input, .. } | RelationExpr::Project { input, .. } = join {
        join = input;
    }
    bind_gate(join, ids);
}

/// Reverses [`bind_gate`] if `plan` has one of `gates` at its root, and returns the two bindings.
fn unbind_gate(plan: &mut RelationExpr, gates: &HashSet<LocalId>) -> Option<[LocalId; 2]> {
    let RelationExpr::Let { id: left_id, value, body } = plan else { return None };
    let RelationExpr::Let { id: gate_id, body: join, .. } = &mut **body else { return None };
    let RelationExpr::BinaryJoin { left, .. } = &mut **join else { return None };
    if !gates.contains(gate_id) || !matches!(**left, RelationExpr::LocalGet { id, .. } if id == *left_id) {
        return None;
    }
    let ids = [*left_id, *gate_id];
    std::mem::swap(left, value);
    *plan = join.take();
    Some(ids)
}

/// Moves the partial functions in the maps directly below a join, a filter or a limit above it, and those
/// below a conditional or an aggregate into it. Inputs come first.
fn postpone_partial_maps(plan: &mut RelationExpr, has_gate: bool) {
    let outputs = match plan {
        RelationExpr::Filter { input, predicates } if has_partial_map(input) => {
            let outputs = split_input(input, false, &[]).outputs;
            substitute_columns(predicates, &outputs);
            outputs
        }
        RelationExpr::Join { inputs, equivalences } if inputs.iter().any(has_partial_map) => {
            let outputs = concatenate_outputs(inputs.iter_mut().map(|input| split_input(input, false, &[])));
            substitute_columns(equivalences.iter_mut().flatten(), &outputs);
            outputs
        }
        RelationExpr::BinaryJoin { kind, left, right, keys, residual }
            if has_partial_map(left) || has_partial_map(right) =>
        {
            let guards: Vec<_> = residual.iter().filter_map(ScalarExpr::as_column).filter(|_| has_gate).collect();
            let left = split_input(left, *kind == JoinKind::Full, &guards);
            let right = split_input(right, matches!(kind, JoinKind::Left | JoinKind::Full), &[]);
            substitute_columns(keys.iter_mut().map(|key| &mut key.left), &left.outputs);
            substitute_columns(keys.iter_mut().map(|key| &mut key.right), &right.outputs);
            let left_column_count = left.outputs.len();
            let mut outputs = concatenate_outputs([left, right]);
            substitute_columns(residual, &outputs);
            if !kind.has_right_columns() {
                outputs.truncate(left_column_count);
            }
            outputs
        }
        RelationExpr::TopK { input, group_key, order, .. } if has_partial_map(input) => {
            let sort_columns: Vec<_> = order.iter().map(|item| item.column).chain(group_key.iter().copied()).collect();
            split_input(input, false, &sort_columns).outputs
        }
        RelationExpr::Reduce { input, .. } if has_partial_map(input) => {
            let outputs = split_input(input, false, &[]).outputs;
            return substitute_columns(plan.list_scalars_mut(), &outputs);
        }
        RelationExpr::Map { expressions, .. } if expressions.iter().any(is_conditional) => return merge_maps(plan),
        _ => return,
    };
    *plan = select_outputs(plan.take(), outputs);
}

fn is_conditional(expression: &ScalarExpr) -> bool {
    use ScalarExpr::{And, Coalesce, If, Or};
    expression.contains(|node| matches!(node, If { .. } | And(_) | Or(_) | Coalesce(_)))
}

/// Inlines the mapped columns of `plan` into each other, so that a branch that is not taken evaluates none.
fn merge_maps(plan: &mut RelationExpr) {
    let columns = (0..plan.get_arity()).map(ScalarExpr::Column).collect();
    if let Some(outputs) = has_partial_map(plan).then(|| inline_maps(plan, columns)).flatten() {
        *plan = select_outputs(remove_maps(plan.take()), outputs);
    }
}

fn has_partial_map(plan: &RelationExpr) -> bool {
    match plan {
        RelationExpr::Map { input, expressions } => {
            expressions.iter().any(ScalarExpr::can_reject_row) || has_partial_map(input)
        }
        RelationExpr::Project { input, .. } => has_partial_map(input),
        _ => false,
    }
}

/// Replaces `input` with a plan without its partial functions. If an outer join pads it with NULLs (`is_padded`),
/// only those that give NULL for the padding can move. `fixed_columns` never move.
fn split_input(input: &mut RelationExpr, is_padded: bool, fixed_columns: &[usize]) -> Postponed {
    let arity = input.get_arity();
    let mut outputs: Vec<_> = (0..arity).map(ScalarExpr::Column).collect();
    let Some(mut definitions) = has_partial_map(input).then(|| inline_maps(input, outputs.clone())).flatten() else {
        return Postponed { outputs, arity };
    };
    for (column, output) in outputs.iter_mut().enumerate() {
        if !definitions[column].can_reject_row() || is_temporal(&definitions[column]) || fixed_columns.contains(&column)
        {
            continue;
        }
        let mut postponed = definitions[column].clone();
        extract_operands(&mut postponed, &mut definitions);
        if !is_padded || propagates_null(&postponed, &(0..definitions.len())) {
            *output = postponed;
            definitions[column] = ScalarExpr::new_null();
        }
    }
    let arity = definitions.len();
    *input = select_outputs(remove_maps(input.take()), definitions);
    Postponed { outputs, arity }
}

/// Returns `expressions` over the output of `plan` in terms of the plan below its maps and projections.
fn inline_maps(plan: &RelationExpr, expressions: Vec<ScalarExpr>) -> Option<Vec<ScalarExpr>> {
    match plan {
        RelationExpr::Map { input, expressions: mapped } => {
            let input_arity = input.get_arity();
            let inlined = expressions.iter().map(|expression| inline_expressions(expression, input_arity, mapped));
            inline_maps(input, inlined.collect::<Option<_>>()?)
        }
        RelationExpr::Project { input, columns } => {
            let remap = |expression| remap_columns(expression, |column| columns[column]);
            inline_maps(input, expressions.into_iter().map(remap).collect())
        }
        _ => Some(expressions),
    }
}

fn remove_maps(plan: RelationExpr) -> RelationExpr {
    match plan {
        RelationExpr::Map { input, .. } | RelationExpr::Project { input, .. } => remove_maps(*input),
        other => other,
    }
}

/// Moves the largest subexpressions that read a column and cannot fail to `definitions`.
fn extract_operands(expression: &mut ScalarExpr, definitions: &mut Vec<ScalarExpr>) {
    if expression.can_fail() {
        expression.visit_children_mut(|operand| extract_operands(operand, definitions));
    } else if !expression.list_columns().is_empty() {
        let column = definitions.len();
        definitions.push(std::mem::replace(expression, ScalarExpr::Column(column)));
    }
}

fn concatenate_outputs(inputs: impl IntoIterator<Item = Postponed>) -> Vec<ScalarExpr> {
    let (mut outputs, mut start) = (Vec::new(), 0);
    for input in inputs {
        outputs.extend(input.outputs.into_iter().map(|output| remap_columns(output, |column| start + column)));
        start += input.arity;
    }
    outputs
}

fn substitute_columns<'a>(expressions: impl IntoIterator<Item = &'a mut ScalarExpr>, outputs: &[ScalarExpr]) {
    for expression in expressions {
        expression.replace_columns(|column| outputs[column].clone());
    }
}

/// Returns the plan whose columns are `outputs` of the rows of `input`.
fn select_outputs(input: RelationExpr, outputs: Vec<ScalarExpr>) -> RelationExpr {
    let input_arity = input.get_arity();
    let (mut mapped, mut columns) = (Vec::new(), Vec::new());
    for output in outputs {
        columns.push(output.as_column().unwrap_or(input_arity + mapped.len()));
        if output.as_column().is_none() {
            mapped.push(output);
        }
    }
    input.map(mapped).project(columns)
}
