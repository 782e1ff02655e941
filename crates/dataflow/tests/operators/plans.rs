//! Constructors of plans and expressions.

use tidemark_expr::{
    AggregateExpr, AggregateKind, ColumnOrder, Comparison, ContextValue, JoinKey, JoinKind, RelationExpr, ScalarExpr,
    WindowExpr, resolve_operator,
};
use tidemark_repr::{CollectionId, ScalarType, TimeZone};

use crate::harness::ARITY;

pub const MZ_NOW: ScalarExpr = ScalarExpr::Context(ContextValue::MzNow);
pub const SUM: AggregateKind = AggregateKind::Sum(ScalarType::Int8);
pub const JOIN_KINDS: [JoinKind; 5] = [JoinKind::Inner, JoinKind::Left, JoinKind::Full, JoinKind::Semi, JoinKind::Anti];

pub fn get_table(index: u32) -> RelationExpr {
    RelationExpr::new_get(CollectionId(index), ARITY)
}

pub fn create_integer(value: i64) -> ScalarExpr {
    ScalarExpr::new_literal(value)
}

pub fn apply_operator(symbol: &str, left: ScalarExpr, right: ScalarExpr) -> ScalarExpr {
    let resolution = resolve_operator(symbol, &[ScalarType::Int8; 2], TimeZone::UTC).unwrap();
    ScalarExpr::new_call(resolution.function, vec![left, right])
}

pub fn compare_columns(comparison: Comparison, left: usize, right: usize) -> ScalarExpr {
    ScalarExpr::new_comparison(comparison, ScalarExpr::Column(left), ScalarExpr::Column(right))
}

pub fn create_aggregate(kind: AggregateKind, argument: Option<ScalarExpr>) -> AggregateExpr {
    AggregateExpr { function: kind.into(), arguments: argument.into_iter().collect(), is_distinct: false, filter: None }
}

pub fn create_order(column: usize, descending: bool, nulls_first: bool) -> ColumnOrder {
    ColumnOrder { column, descending, nulls_first }
}

pub fn create_key(column: usize, nulls_equal: bool) -> JoinKey {
    JoinKey { left: ScalarExpr::Column(column), right: ScalarExpr::Column(column), nulls_equal }
}

pub fn create_join(
    kind: JoinKind,
    [left, right]: [RelationExpr; 2],
    keys: Vec<JoinKey>,
    residual: Vec<ScalarExpr>,
) -> RelationExpr {
    RelationExpr::BinaryJoin { kind, left: Box::new(left), right: Box::new(right), keys, residual }
}

pub fn create_reduce(input: RelationExpr, key_columns: &[usize], aggregates: Vec<AggregateExpr>) -> RelationExpr {
    let group_key = key_columns.iter().copied().map(ScalarExpr::Column).collect();
    RelationExpr::Reduce { input: Box::new(input), group_key, aggregates }
}

pub fn create_top_k(
    input: RelationExpr,
    group_key: &[usize],
    order: ColumnOrder,
    offset: Option<i64>,
    limit: Option<i64>,
) -> RelationExpr {
    RelationExpr::TopK {
        input: Box::new(input),
        group_key: group_key.to_vec(),
        order: vec![order],
        limit: limit.map(create_integer),
        offset: offset.map(create_integer),
    }
}

pub fn create_window(
    input: RelationExpr,
    partition_key: &[usize],
    order: ColumnOrder,
    functions: Vec<WindowExpr>,
) -> RelationExpr {
    RelationExpr::Window {
        peer_order: Vec::new(),
        input: Box::new(input),
        partition_key: partition_key.to_vec(),
        order: vec![order],
        functions,
    }
}

pub fn create_difference(left: RelationExpr, right: RelationExpr) -> RelationExpr {
    RelationExpr::Union { inputs: vec![left, RelationExpr::Negate { input: Box::new(right) }] }
}

pub fn create_except_all(left: RelationExpr, right: RelationExpr) -> RelationExpr {
    RelationExpr::Threshold { input: Box::new(create_difference(left, right)) }
}
