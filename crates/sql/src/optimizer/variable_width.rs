//! The calls whose duration grows with the size of a value of the row.
//!
//! Below a barrier, such a call on a long hidden value would show whether that row has passed the predicates before it.

use tidemark_expr::{Function, ScalarExpr};
use tidemark_repr::ScalarType;

use super::scalar::is_constant;

/// Returns whether `expression` passes a value that depends on the row to a function with a variable-width argument. Calls
/// that end with their shorter operand, such as comparisons and prefix tests, do not count if that operand can be a constant:
/// indexes need them. Two values of the row may both be long, and a comparison does not state their type.
pub(super) fn has_variable_width_call(expression: &ScalarExpr) -> bool {
    expression.contains(|node| match node {
        ScalarExpr::Call { function, arguments } => is_variable_width_call(function, arguments) && !is_constant(node),
        _ => false,
    })
}

fn is_variable_width_call(function: &Function, arguments: &[ScalarExpr]) -> bool {
    match (function, arguments) {
        (Function::Cast(cast), _) => {
            !is_fixed_width(cast.from) && !matches!((cast.from, cast.to), (ScalarType::Varchar(_), ScalarType::Text))
        }
        (Function::Builtin(builtin), [_, pattern]) if is_prefix_test(builtin.get_name(), pattern) => false,
        (Function::Builtin(builtin), _) => !builtin.list_argument_types().into_iter().all(is_fixed_width),
        (
            Function::Compare(_) | Function::IsNotDistinct | Function::NullIf | Function::Greatest | Function::Least,
            _,
        ) => arguments.iter().filter(|argument| reads_row(argument)).count() > 1,
        (Function::Any(operator) | Function::All(operator), [subject, array]) => {
            let is_list = is_constant(array)
                || matches!(array, ScalarExpr::Call { function: Function::MakeArray, .. })
                    && !(reads_row(subject) && reads_row(array));
            !(is_list && matches!(**operator, Function::Compare(_)))
        }
        _ => false,
    }
}

fn reads_row(expression: &ScalarExpr) -> bool {
    expression.contains(|node| matches!(node, ScalarExpr::Column(_)))
}

/// Returns whether the function `name` reads no more characters of its first argument than `pattern` has.
fn is_prefix_test(name: &str, pattern: &ScalarExpr) -> bool {
    match name {
        "^@" | "starts_with" => is_constant(pattern),
        "~~" => pattern
            .as_literal()
            .and_then(|literal| literal.as_text())
            .is_some_and(|text| !text.strip_suffix('%').unwrap_or(text).contains('%')),
        _ => false,
    }
}

fn is_fixed_width(scalar_type: ScalarType) -> bool {
    use ScalarType::*;
    scalar_type.is_integer()
        || matches!(scalar_type, Bool | Float4 | Float8 | InternalChar | Oid | Uuid | MzTimestamp)
        || matches!(scalar_type.without_modifier(), Date | Time | Timestamp | TimestampTz | Interval)
}
