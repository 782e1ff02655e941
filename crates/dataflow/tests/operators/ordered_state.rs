//! The operators that skip rows by their order: joins by range conditions, and windows that continue from a prefix.

use tidemark_expr::ScalarExpr::{self, Column};
use tidemark_expr::{Comparison, FrameBound, Function, JoinKind, WindowExpr, WindowFrame};

use crate::harness::{ARITY, KEY, NUMERIC, TEXT, VALUE, check_plan};
use crate::plans::*;
use crate::{create_shift, list_aggregates};

fn mark_condition(predicate: ScalarExpr) -> ScalarExpr {
    ScalarExpr::new_call(Function::RangeCondition, vec![predicate])
}

/// Fails for one of 40 values of `column`.
fn divide_by_column(column: usize) -> ScalarExpr {
    apply_operator("/", create_integer(300), Column(column))
}

#[test]
fn interval_joins_match_recomputation() {
    let is_near = apply_operator("<", Column(ARITY + VALUE), apply_operator("+", Column(VALUE), create_integer(9)));
    let is_valid =
        ScalarExpr::Or(vec![ScalarExpr::new_is_null(Column(KEY)), compare_columns(Comparison::LtEq, ARITY + KEY, KEY)]);
    let is_below_quotient = apply_operator(">", divide_by_column(VALUE), Column(ARITY + VALUE));
    for kind in JOIN_KINDS {
        let mut error_count = 0;
        for (keys, upper_bound) in [
            (vec![create_key(KEY, false)], &is_near),
            (vec![], &is_valid),
            (vec![create_key(NUMERIC, true)], &is_below_quotient),
        ] {
            let residual =
                [compare_columns(Comparison::LtEq, VALUE, ARITY + VALUE), upper_bound.clone()].map(mark_condition);
            error_count +=
                check_plan(&create_join(kind, [get_table(0), get_table(1)], keys, residual.into()), 30).error_count;
        }
        assert!(error_count > 0, "{kind:?}");
    }
}

#[test]
fn inequality_joins_match_recomputation() {
    let mut error_count = 0;
    for (keys, condition) in [
        (vec![], compare_columns(Comparison::Lt, VALUE, ARITY + VALUE)),
        (vec![create_key(KEY, false)], compare_columns(Comparison::GtEq, NUMERIC, ARITY + NUMERIC)),
        (vec![create_key(KEY, true)], compare_columns(Comparison::Lt, ARITY + TEXT, TEXT)),
        (
            vec![create_key(NUMERIC, false)],
            apply_operator("<=", divide_by_column(VALUE), divide_by_column(ARITY + VALUE)),
        ),
    ] {
        let join = create_join(JoinKind::Inner, [get_table(0), get_table(1)], keys, vec![mark_condition(condition)]);
        // Only the pairs of rows with equal needed columns cancel.
        for columns in [(0..2 * ARITY).collect(), vec![NUMERIC, VALUE], vec![ARITY + KEY]] {
            error_count += check_plan(&join.clone().project(columns), 30).error_count;
        }
    }
    assert!(error_count > 0);
}

#[test]
fn running_totals_match_recomputation() {
    for (end, shift_offset) in
        [(FrameBound::Peers, 0), (FrameBound::Rows(0), 1), (FrameBound::Rows(-2), 0), (FrameBound::Rows(1), -2)]
    {
        let frame = WindowFrame { start: FrameBound::Unbounded, end };
        let aggregates = list_aggregates().into_iter();
        let mut functions = Vec::from_iter(aggregates.map(|aggregate| WindowExpr::Aggregate(aggregate, frame)));
        functions.extend([WindowExpr::RowNumber, WindowExpr::Rank, WindowExpr::DenseRank]);
        functions.push(create_shift(true, create_integer(shift_offset)));
        check_plan(&create_window(get_table(0), &[], create_order(VALUE, true, false), functions), 60);
    }
}
