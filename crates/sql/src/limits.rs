//! The limits on the size of a statement. They bound the time, memory and stack depth of every later stage.

use tidemark_repr::{SqlError, SqlState};

/// The largest text that [`crate::parse`] accepts.
pub const MAX_STATEMENT_BYTES: usize = 16 << 20;
/// The largest number of tokens in one text.
pub const MAX_TOKEN_COUNT: usize = 2_000_000;
/// The largest height of a syntax tree. Each parenthesis, operator, join and set operation is one level, but a
/// chain of `AND` or of `OR` is one level as a whole.
pub const MAX_NESTING_DEPTH: usize = 200;
/// The largest height of a plan with views inlined, and of each of its expressions.
pub const MAX_PLAN_DEPTH: usize = 400;
/// The largest number of plan and expression nodes that binding may copy, as it does for views and `BETWEEN`.
pub const MAX_COPIED_NODE_COUNT: usize = 200_000;
/// The largest number of relations and subqueries in one statement.
pub const MAX_RELATION_COUNT: usize = 1000;
/// The largest number of conjuncts in the filters and joins of a plan. The optimizer compares them pairwise.
pub const MAX_CONJUNCT_COUNT: usize = 5000;
/// The largest size of the text and the plan of one DDL statement. Every node stores and replays them, and the
/// timeline does not advance while the coordinators replicate them.
pub const MAX_DEFINITION_BYTES: usize = 4 << 20;
/// The largest number of grouping sets of one `GROUP BY`.
pub const MAX_GROUPING_SET_COUNT: usize = 256;
/// The largest parameter number.
pub const MAX_PARAMETER_COUNT: usize = 65_535;
/// Longer identifiers are truncated, as in PostgreSQL.
pub const MAX_IDENTIFIER_BYTES: usize = 63;

/// Creates the error for a statement that exceeds `limit`, which is counted in `unit`.
pub(crate) fn build_limit_error(state: SqlState, limit: usize, unit: &str) -> SqlError {
    SqlError::new(state, format!("statement exceeds the limit of {limit} {unit}"))
}
