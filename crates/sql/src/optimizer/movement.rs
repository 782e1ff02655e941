//! The one decision whether a rewrite may change where an expression is evaluated.
//!
//! A rewrite names its kind of movement, and never tests volatility or failures itself. The journal entry
//! `guarded-errors.md` says why a predicate that can fail may still be pushed down.

use tidemark_expr::ScalarExpr;

use super::scalar::is_temporal;

/// How a rewrite changes the rows on which an expression is evaluated.
#[derive(Clone, Copy)]
pub enum Movement {
    /// A predicate that the query states runs at another operator, as it may in PostgreSQL.
    Pushdown,
    /// It is evaluated once for a row, and the result is stored: it becomes a key or a bound of a join.
    IntoState,
    /// It is stored, and also sees rows that another join would have discarded first.
    Reordering,
    /// A part or a copy of it runs on rows for which the query as written may never evaluate it.
    Speculation,
    /// A branch of an `OR` selects rows by itself. As in PostgreSQL, its constants are evaluated whatever the rows are.
    IntoAccessPath,
    /// It sees rows that a barrier discards.
    BelowBarrier {
        /// Whether its author may be forbidden to read those rows.
        is_leakproof: bool,
    },
}

/// Returns whether `movement` of `expression` preserves the rows and the errors that PostgreSQL guarantees.
pub fn can_move(expression: &ScalarExpr, movement: Movement) -> bool {
    !expression.is_volatile()
        && match movement {
            Movement::Pushdown => true,
            Movement::IntoState => !is_temporal(expression),
            Movement::Reordering => !is_temporal(expression) && !expression.can_reject_row(),
            Movement::Speculation => !is_temporal(expression) && !expression.can_fail(),
            Movement::IntoAccessPath => !expression.can_fail_for_row(),
            Movement::BelowBarrier { is_leakproof: true } => expression.is_leakproof(),
            Movement::BelowBarrier { is_leakproof: false } => !expression.can_fail(),
        }
}

/// Returns whether [`can_move`] holds for all `expressions`.
pub(super) fn can_move_all<'a>(expressions: impl IntoIterator<Item = &'a ScalarExpr>, movement: Movement) -> bool {
    expressions.into_iter().all(|expression| can_move(expression, movement))
}
