//! The keys of grouping sets that PostgreSQL's planner folds to constants.
//!
//! It folds every occurrence before it matches expressions with keys. So such a key is NULL in a total only where it is a
//! whole output, sort key or window key, and `coalesce(upper('a'), 'total')` is `A` in every row of `ROLLUP (upper('a'))`.

use tidemark_expr::{Function, ScalarExpr};
use tidemark_repr::ScalarType;

/// Prefixes of the names of functions that PostgreSQL declares `STABLE`, whatever their arguments.
const STABLE_NAME_PREFIXES: &[&str] = &[
    "array_to_",
    "concat",
    "format",
    "json_build_",
    "jsonb_build_",
    "make_timestamptz",
    "pg_",
    "row_to_json",
    "to_char",
    "to_date",
    "to_json",
    "to_number",
    "to_timestamp",
];

/// Returns whether the result of `function` can depend on a setting in PostgreSQL, which then does not fold it.
fn can_depend_on_settings(function: &Function) -> bool {
    use ScalarType::{Date, Interval, Record, Timestamp, TimestampTz};
    match function {
        Function::Cast(cast) => [cast.from, cast.to].into_iter().any(|scalar_type| {
            matches!(scalar_type, Date | Interval | Record | Timestamp | TimestampTz)
                || scalar_type.get_element_type().is_some()
        }),
        Function::Builtin(builtin) => {
            builtin.list_argument_types().contains(&TimestampTz)
                || STABLE_NAME_PREFIXES.iter().any(|prefix| builtin.get_name().starts_with(prefix))
        }
        _ => false,
    }
}

/// Returns the literal to which PostgreSQL folds `key`, if there is one.
pub(super) fn fold_constant_key(key: &ScalarExpr) -> Option<ScalarExpr> {
    let mut folded = key.clone();
    folded.visit_mut(&mut |node| {
        if matches!(node, ScalarExpr::Call { function, .. } if can_depend_on_settings(function)) {
            // Any column prevents folding.
            *node = ScalarExpr::Column(0);
        }
    });
    folded.fold();
    folded.as_literal().is_some().then_some(folded)
}
