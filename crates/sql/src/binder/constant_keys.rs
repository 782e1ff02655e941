//! The keys of grouping sets that PostgreSQL's planner folds to constants.
//!
//! It folds every occurrence before it matches expressions with keys, and it matches no constant. So such a key is NULL in a
//! total only in the one output that stands for it, and `coalesce(upper('a'), 'total')` is `A` in every row of
//! `ROLLUP (upper('a'))`. It does not fold a call that is `STABLE`. A bound expression has lost some of those, so the binder
//! counts them.

use tidemark_expr::{Function, Resolution, ScalarExpr};
use tidemark_repr::{Datum, ScalarType, SqlError};

use super::{Binder, Typed};
use crate::ast::Expr;

/// The built-in functions of which PostgreSQL declares every overload `STABLE`.
const STABLE_FUNCTIONS: &[&str] = &[
    "array_to_json",
    "array_to_string",
    "col_description",
    "concat",
    "concat_ws",
    "convert_from",
    "convert_to",
    "format",
    "format_type",
    "getdatabaseencoding",
    "json_build_array",
    "json_build_object",
    "json_build_row",
    "jsonb_build_array",
    "jsonb_build_object",
    "make_timestamptz",
    "obj_description",
    "pg_client_encoding",
    "pg_encoding_to_char",
    "row_to_json",
    "shobj_description",
    "to_char",
    "to_date",
    "to_json",
    "to_jsonb",
    "to_regtype",
];

/// What PostgreSQL's planner makes of a group key.
#[derive(Clone, PartialEq)]
pub(super) enum KeyFolding {
    /// The key reads a row, a parameter or the session.
    Variable,
    /// The key is this literal.
    Constant(ScalarExpr),
    /// The key has one value, but a stable call prevents its folding.
    Stable,
    /// The key has one value, and a stable call that the planner may discard without evaluating it.
    Unknown,
}

impl KeyFolding {
    pub fn classify_key(key: &ScalarExpr, has_stable_call: bool) -> Self {
        let mut folded = key.clone();
        folded.fold();
        let can_discard_operand = |node: &ScalarExpr| {
            matches!(node, ScalarExpr::If { .. } | ScalarExpr::Coalesce(_) | ScalarExpr::And(_) | ScalarExpr::Or(_))
                || node.as_literal() == Some(Datum::Null)
        };
        match folded.as_literal() {
            None => Self::Variable,
            Some(value) if value.is_null() || !has_stable_call => Self::Constant(folded),
            Some(_) if key.contains(can_discard_operand) => Self::Unknown,
            Some(_) => Self::Stable,
        }
    }
}

/// Creates the error for a use of a constant key for which PostgreSQL's result is not known.
pub(super) fn build_constant_key_error() -> SqlError {
    SqlError::unsupported("this use of a constant key of grouping sets")
        .with_hint("Compute the key in a subquery, and group by its column.")
}

/// Returns whether PostgreSQL converts `from` to `to` with a stable function.
fn is_stable_cast(from: ScalarType, to: ScalarType) -> bool {
    use ScalarType::{Date, Interval, Record, RegType, Time, Timestamp, TimestampTz, Unknown};
    if let (Some(from), Some(to)) = (from.get_element_type(), to.get_element_type()) {
        return is_stable_cast(from, to);
    }
    let has_stable_text = |scalar_type: ScalarType| {
        matches!(scalar_type, Date | Interval | Record | RegType | Timestamp | TimestampTz)
            || scalar_type.is_object_name()
            || matches!(scalar_type, ScalarType::Array(_))
    };
    match (from.without_modifier(), to.without_modifier()) {
        (from, to) if from == to || from == Unknown => false,
        (TimestampTz, _) | (_, TimestampTz) => true,
        (from, to) if from.is_string() => to == Time || has_stable_text(to),
        (from, to) => to.is_string() && has_stable_text(from),
    }
}

/// Returns whether PostgreSQL evaluates `function` of `argument_types` with a stable function.
fn is_stable_function(function: &Function, argument_types: &[ScalarType]) -> bool {
    use ScalarType::{Array, Interval, Text, TimestampTz};
    let Function::Builtin(builtin) = function else { return false };
    match (builtin.get_name(), argument_types) {
        ("+" | "-", _) => argument_types.contains(&TimestampTz) && argument_types.contains(&Interval),
        ("date" | "date_part" | "date_trunc" | "extract", _) => argument_types.contains(&TimestampTz),
        ("to_timestamp", [_, _]) => true,
        ("||", [Array(_), _] | [_, Array(_)]) => false,
        // The planner replaces these with their definitions, which cast to `text`.
        ("||" | "quote_literal" | "quote_nullable", _) => argument_types.iter().any(|from| is_stable_cast(*from, Text)),
        (name, _) => STABLE_FUNCTIONS.contains(&name),
    }
}

/// Returns whether `left` and `right`, which have the same bound value, differ at most in the qualifiers of columns.
pub(super) fn are_equal_without_qualifiers(left: &Expr, right: &Expr) -> bool {
    let are_equal = are_equal_without_qualifiers;
    let are_all_equal = |left: &[Expr], right: &[Expr]| {
        left.len() == right.len() && left.iter().zip(right).all(|(left, right)| are_equal(left, right))
    };
    let are_options_equal = |left: &Option<Box<Expr>>, right: &Option<Box<Expr>>| match (left, right) {
        (Some(left), Some(right)) => are_equal(left, right),
        _ => left == right,
    };
    match (left, right) {
        (Expr::Column { .. }, Expr::Column { .. }) => true,
        (Expr::And(left), Expr::And(right)) | (Expr::Or(left), Expr::Or(right)) => are_all_equal(left, right),
        (Expr::Function(left), Expr::Function(right)) => {
            left.name == right.name && are_all_equal(&left.arguments, &right.arguments)
        }
        (Expr::Not(left), Expr::Not(right))
        | (Expr::Prefix { operand: left, .. }, Expr::Prefix { operand: right, .. })
        | (Expr::IsNull { operand: left, .. }, Expr::IsNull { operand: right, .. }) => are_equal(left, right),
        (Expr::Cast { operand, target }, Expr::Cast { operand: other, target: other_target }) => {
            target == other_target && are_equal(operand, other)
        }
        (Expr::Binary { left, right, .. }, Expr::Binary { left: other_left, right: other_right, .. }) => {
            are_equal(left, other_left) && are_equal(right, other_right)
        }
        (Expr::InList { operand, list, .. }, Expr::InList { operand: other, list: other_list, .. }) => {
            are_equal(operand, other) && are_all_equal(list, other_list)
        }
        (
            Expr::Case { operand, branches, otherwise },
            Expr::Case { operand: other_operand, branches: other_branches, otherwise: other_otherwise },
        ) => {
            let mut pairs = branches.iter().zip(other_branches);
            are_options_equal(operand, other_operand)
                && are_options_equal(otherwise, other_otherwise)
                && branches.len() == other_branches.len()
                && pairs.all(|(left, right)| are_equal(&left.0, &right.0) && are_equal(&left.1, &right.1))
        }
        _ => left == right,
    }
}

impl Binder<'_> {
    /// Counts a stable call of `operands` if they are constants. Any other call is folded in neither system.
    pub(super) fn count_stable_operands<'t>(&mut self, operands: impl IntoIterator<Item = &'t Typed>) {
        let is_constant =
            |operand: &Typed| KeyFolding::classify_key(&operand.expression, false) != KeyFolding::Variable;
        self.stable_call_count +=
            usize::from(self.is_compared_with_set_keys() && operands.into_iter().all(is_constant));
    }

    /// Counts the conversion of `value` to `target` if it is stable.
    pub(super) fn count_stable_cast(&mut self, value: &Typed, target: ScalarType) {
        if self.is_compared_with_set_keys() && is_stable_cast(value.scalar_type, target) {
            self.count_stable_operands([value]);
        }
    }

    /// Likewise counts a call of `resolution` with `arguments`.
    pub(super) fn count_stable_call(&mut self, resolution: &Resolution, arguments: &[Typed]) {
        if self.is_compared_with_set_keys() && is_stable_function(&resolution.function, &resolution.argument_types) {
            self.count_stable_operands(arguments);
        }
    }
}
