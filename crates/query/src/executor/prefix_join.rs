//! `ORDER BY ... LIMIT` over joins that can remove rows.
//!
//! If all sort columns come from one collection, the first result rows come from a prefix of it in that order. How long
//! the prefix must be depends on the data. So the plan joins a prefix of some multiple of the limit, and fails with
//! [`PREFIX_TOO_SHORT`] if that gives too few rows and the collection has more.
//!
//! A `LIMIT` without `ORDER BY` over a join with a recursion works likewise, and so ends an endless recursion.
//! That limit can also be a `TopK` of the plan, as it is below a select list that can fail.

use tidemark_expr::{
    AggregateExpr, AggregateKind, ColumnOrder, Comparison, Finishing, Function, JoinKind, LocalId, RelationExpr,
    ScalarExpr, resolve_operator,
};
use tidemark_repr::{ScalarType, SqlError, SqlState, TimeZone};
use tidemark_sql::optimizer::scalar::remap_columns;
use tidemark_sql::optimizer::swap_key;

use super::lower::find_projected_recursion;
use super::order::is_produced_in_order;
use super::pushdown::extract_mfp;

/// No client sees it, because the last attempt of a query reads no prefix.
pub(crate) const PREFIX_TOO_SHORT: SqlState = SqlState(*b"XXP01");
/// More rows than any collection has, and far from an overflow.
const MAX_ROW_COUNT: i64 = 1 << 40;
/// The input rows for each result row. The first attempt suffices if most rows have a match, and the second if a few
/// percent do. Both together cost little beside the whole join, which follows them.
const PREFIX_FACTORS: [i64; 2] = [2, 64];
/// The same for a recursion, whose whole join may never end. A longer prefix would approach a query's memory limit.
const RECURSION_FACTORS: [i64; 4] = [2, 64, 4096, 262_144];

/// An optimized plan whose first input supplies the sort columns, or that joins a recursion.
#[derive(Clone, Debug)]
pub(crate) struct PrefixJoin {
    /// It reads the binding `prefix_id` instead of `input`.
    join: RelationExpr,
    prefix_id: LocalId,
    input: RelationExpr,
    order: Vec<ColumnOrder>,
    /// The limit plus the offset.
    row_count: ScalarExpr,
    /// Whether the optimizer had chosen another input as the first.
    pub is_reordered: bool,
    /// If the limit is a `TopK`, the whole plan and the indexes of the inputs that lead from its root to that operator.
    outer_plan: Option<(RelationExpr, Vec<usize>)>,
}

impl PrefixJoin {
    /// Returns `None` unless the optimized `plan` and `finishing` have that form.
    pub fn new(plan: &RelationExpr, finishing: &Finishing) -> Option<Self> {
        let (mut next_id, mut has_join, mut has_recursion) = (0, false, false);
        plan.visit(&mut |operator| {
            has_join |= matches!(operator, RelationExpr::BinaryJoin { .. });
            has_recursion |= matches!(operator, RelationExpr::Recursive { .. });
            if let RelationExpr::Let { id, .. } | RelationExpr::Recursive { id, .. } = operator {
                next_id = next_id.max(id.0 + 1);
            }
        });
        if !has_join || (!has_recursion && (finishing.order.is_empty() || finishing.limit.is_none())) {
            return None;
        }
        let mut is_volatile = finishing.offset.iter().chain(&finishing.limit).any(ScalarExpr::is_volatile);
        plan.visit(&mut |operator| is_volatile |= operator.list_scalars().into_iter().any(ScalarExpr::is_volatile));
        if is_volatile {
            return None;
        }
        Self::from_limit(plan, finishing, LocalId(next_id)).or_else(|| {
            let (join, path) = has_recursion.then(|| Self::find_below_top_k(plan, LocalId(next_id)))??;
            Some(Self { outer_plan: Some((plan.clone(), path)), ..join })
        })
    }

    /// Returns the first join with a recursion that is the input of a `TopK` in `plan`, and the path to that operator.
    fn find_below_top_k(plan: &RelationExpr, prefix_id: LocalId) -> Option<(Self, Vec<usize>)> {
        if matches!(plan, RelationExpr::Recursive { .. }) {
            return None;
        }
        if let RelationExpr::TopK { input, group_key, order, limit, offset } = plan
            && group_key.is_empty()
        {
            let (order, limit, offset) = (order.clone(), limit.clone(), offset.clone());
            let finishing = Finishing { order, limit, offset, ..Finishing::new_identity(input.get_arity()) };
            if let Some(join) = Self::from_limit(input, &finishing, prefix_id).filter(Self::is_recursive) {
                return Some((join, Vec::new()));
            }
        }
        plan.list_inputs().into_iter().enumerate().find_map(|(index, input)| {
            let (join, mut path) = Self::find_below_top_k(input, prefix_id)?;
            path.insert(0, index);
            Some((join, path))
        })
    }

    /// No binding may have `prefix_id` or a greater identifier.
    fn from_limit(plan: &RelationExpr, finishing: &Finishing, prefix_id: LocalId) -> Option<Self> {
        let limit = finishing.limit.as_ref()?;
        let (mut join, mut order) = (plan.clone(), finishing.order.clone());
        let (is_reordered, leaf) = match finishing.order.first() {
            Some(item) => (move_source_first(&mut join, item.column), find_sorted_input(&mut join, &mut order, false)?),
            None => (false, find_joined_recursion(&mut join, false)?),
        };
        let input = std::mem::replace(leaf, RelationExpr::LocalGet { id: prefix_id, arity: leaf.get_arity() });
        // `least` and `greatest` ignore NULL, which is no limit or no offset.
        let limit = call_with_constant(Function::Least, limit.clone(), MAX_ROW_COUNT);
        let offset =
            call_with_constant(Function::Greatest, finishing.offset.clone().unwrap_or_else(ScalarExpr::new_null), 0);
        let offset = call_with_constant(Function::Least, offset, MAX_ROW_COUNT);
        let row_count = ScalarExpr::new_call(resolve_integer_operator("+"), vec![limit, offset]);
        Some(Self { join, prefix_id, input, order, row_count, is_reordered, outer_plan: None })
    }

    pub fn is_recursive(&self) -> bool {
        matches!(self.input, RelationExpr::Recursive { .. })
    }

    /// Returns the optimized plans to try before the whole join, in order.
    pub fn build_attempts(&self) -> Vec<RelationExpr> {
        let factors = if self.is_recursive() { &RECURSION_FACTORS[..] } else { &PREFIX_FACTORS };
        factors.iter().map(|factor| self.insert_in_outer_plan(self.build_plan(*factor))).collect()
    }

    fn insert_in_outer_plan(&self, join: RelationExpr) -> RelationExpr {
        let Some((mut plan, path)) = self.outer_plan.clone() else { return join };
        let top_k = path.into_iter().fold(&mut plan, |operator, index| operator.list_inputs_mut().swap_remove(index));
        let RelationExpr::TopK { input, order, .. } = top_k else { unreachable!("the path does not end at a TopK") };
        if order.is_empty() {
            // Without an order it would keep any rows, so they are numbered as they are produced.
            let arity = join.get_arity();
            **input = wrap_in_recursion(join, LocalId(self.prefix_id.0 + 2), true);
            order.push(ColumnOrder::new_ascending(arity));
            *top_k = top_k.take().project((0..arity).collect());
        } else {
            **input = join;
        }
        plan
    }

    /// Returns the optimized plan that joins `factor` times as many input rows as the result needs.
    fn build_plan(&self, factor: i64) -> RelationExpr {
        let Self { mut join, prefix_id, input, order, mut row_count, .. } = self.clone();
        let mut prefix_length = call_with_constant(resolve_integer_operator("*"), row_count.clone(), factor);
        [&mut row_count, &mut prefix_length].into_iter().for_each(ScalarExpr::fold);
        if self.is_recursive() {
            // The join produces its rows in the order of the result, so it can stop after `row_count` of them.
            let joined_rows = wrap_in_recursion(join, LocalId(prefix_id.0 + 3), false);
            join = build_prefix(joined_rows, Vec::new(), row_count.clone());
        }
        let (result_id, arity) = (LocalId(prefix_id.0 + 1), join.get_arity());
        let result = RelationExpr::LocalGet { id: result_id, arity };
        let counts = RelationExpr::BinaryJoin {
            kind: JoinKind::Inner,
            left: count_rows(result.clone()),
            right: count_rows(RelationExpr::LocalGet { id: prefix_id, arity: input.get_arity() }),
            keys: Vec::new(),
            residual: Vec::new(),
        };
        let is_too_short = ScalarExpr::And(vec![
            ScalarExpr::new_comparison(Comparison::Lt, ScalarExpr::Column(0), row_count),
            ScalarExpr::new_equality(ScalarExpr::Column(1), prefix_length.clone()),
        ]);
        let error = ScalarExpr::Error(SqlError::new(PREFIX_TOO_SHORT, "the prefix is too short"));
        let check = counts.filter(vec![ScalarExpr::new_if(is_too_short, error, ScalarExpr::new_literal(false))]);
        let body = Box::new(RelationExpr::Union { inputs: vec![result, check.project(vec![0; arity])] });
        let body = Box::new(RelationExpr::Let { id: result_id, value: Box::new(join), body });
        RelationExpr::Let { id: prefix_id, value: Box::new(build_prefix(input, order, prefix_length)), body }
    }
}

/// Returns a recursion with an empty step, which has the rows of `input` in the order of their production.
fn wrap_in_recursion(input: RelationExpr, id: LocalId, with_ordinality: bool) -> RelationExpr {
    let step = Box::new(RelationExpr::new_empty(input.get_arity()));
    RelationExpr::Recursive { id, initial: Box::new(input), step, is_distinct: false, with_ordinality }
}

fn build_prefix(mut input: RelationExpr, order: Vec<ColumnOrder>, length: ScalarExpr) -> RelationExpr {
    let arity = input.get_arity();
    let RelationExpr::Recursive { with_ordinality, .. } = &mut input else {
        return RelationExpr::TopK {
            input: Box::new(input),
            group_key: Vec::new(),
            order,
            limit: Some(length),
            offset: None,
        };
    };
    // Unlike a `TopK`, a filter keeps the rows in the order of their production.
    *with_ordinality = true;
    let ordinal = ScalarExpr::Column(input.get_arity() - 1);
    input.filter(vec![ScalarExpr::new_comparison(Comparison::Lt, ordinal, length)]).project((0..arity).collect())
}

/// Returns the number of rows of `recursion` that `filter` keeps, if it is the filter of a prefix.
pub(super) fn find_prefix_length<'a>(recursion: &RelationExpr, filter: &'a ScalarExpr) -> Option<&'a ScalarExpr> {
    let (RelationExpr::Recursive { with_ordinality: true, .. }, ScalarExpr::And(predicates)) = (recursion, filter)
    else {
        return None;
    };
    let (Comparison::Lt, ordinal, length) = predicates.first()?.as_comparison()? else { return None };
    (ordinal.as_column() == Some(recursion.get_arity() - 1) && length.list_columns().is_empty()).then_some(length)
}

/// Returns a recursion in `plan` whose rows a join can remove, and whose further rows can only add to the result.
fn find_joined_recursion(plan: &mut RelationExpr, loses_rows: bool) -> Option<&mut RelationExpr> {
    match plan {
        RelationExpr::Recursive { .. } => loses_rows.then_some(plan),
        RelationExpr::BinaryJoin { kind: JoinKind::Inner, left, right, .. } => {
            find_joined_recursion(left, true).or_else(|| find_joined_recursion(right, true))
        }
        RelationExpr::BinaryJoin { kind, left, .. } if *kind != JoinKind::Full => {
            find_joined_recursion(left, loses_rows || *kind != JoinKind::Left)
        }
        RelationExpr::Filter { input, .. } => {
            // The recursion itself counts the rows that pass a filter directly above it.
            let is_above_join = find_projected_recursion(input).is_none();
            find_joined_recursion(input, loses_rows || is_above_join)
        }
        RelationExpr::Let { body: input, .. }
        | RelationExpr::Map { input, .. }
        | RelationExpr::FlatMap { input, .. }
        | RelationExpr::Project { input, .. } => find_joined_recursion(input, loses_rows),
        _ => None,
    }
}

fn call_with_constant(function: Function, operand: ScalarExpr, constant: i64) -> ScalarExpr {
    ScalarExpr::new_call(function, vec![operand, ScalarExpr::new_literal(constant)])
}

fn resolve_integer_operator(symbol: &str) -> Function {
    resolve_operator(symbol, &[ScalarType::Int8; 2], TimeZone::UTC).expect("bigint has arithmetic operators").function
}

fn count_rows(input: RelationExpr) -> Box<RelationExpr> {
    let count = AggregateExpr {
        function: AggregateKind::Count.into(),
        arguments: Vec::new(),
        is_distinct: false,
        filter: None,
    };
    Box::new(RelationExpr::Reduce { input: Box::new(input), group_key: Vec::new(), aggregates: vec![count] })
}

/// Swaps the inputs of inner joins until the one that supplies `column` is the first. Returns whether it swapped any.
fn move_source_first(plan: &mut RelationExpr, column: usize) -> bool {
    match plan {
        RelationExpr::Project { input, columns } => move_source_first(input, columns[column]),
        RelationExpr::BinaryJoin { kind: JoinKind::Inner, left, right, keys, residual }
            if column >= left.get_arity() =>
        {
            let (left_arity, right_arity) = (left.get_arity(), right.get_arity());
            move_source_first(right, column - left_arity);
            // Only the first input of the other side can be looked up by the keys.
            if let Some(key_column) = keys.first().and_then(|key| key.left.as_column()) {
                move_source_first(left, key_column);
            }
            let indexes: Vec<usize> = (right_arity..right_arity + left_arity).chain(0..right_arity).collect();
            std::mem::swap(left, right);
            *keys = keys.drain(..).map(swap_key).collect();
            *residual =
                residual.drain(..).map(|predicate| remap_columns(predicate, |column| indexes[column])).collect();
            *plan = plan.take().project(indexes);
            true
        }
        RelationExpr::BinaryJoin { left: input, .. }
        | RelationExpr::Let { body: input, .. }
        | RelationExpr::Filter { input, .. }
        | RelationExpr::Map { input, .. }
            if column < input.get_arity() =>
        {
            move_source_first(input, column)
        }
        _ => false,
    }
}

/// Returns the first input of `plan` if it is one collection or recursion, has all columns of `order` and can lose rows
/// on its way to the result. It rewrites `order` to the columns of that input.
fn find_sorted_input<'a>(
    plan: &'a mut RelationExpr,
    order: &mut [ColumnOrder],
    loses_rows: bool,
) -> Option<&'a mut RelationExpr> {
    let is_ordered_recursion = matches!(plan, RelationExpr::Recursive { .. }) && is_produced_in_order(plan, order);
    if is_ordered_recursion || extract_mfp(plan).is_some() {
        return loses_rows.then_some(plan);
    }
    let (input, removes_rows) = match plan {
        RelationExpr::Project { input, columns } => {
            order.iter_mut().for_each(|item| item.column = columns[item.column]);
            (input, false)
        }
        RelationExpr::BinaryJoin { kind, left, .. } if *kind != JoinKind::Full => (left, *kind != JoinKind::Left),
        RelationExpr::Filter { input, .. } => (input, true),
        RelationExpr::Let { body: input, .. } | RelationExpr::Map { input, .. } => (input, false),
        _ => return None,
    };
    if order.iter().any(|item| item.column >= input.get_arity()) {
        return None;
    }
    find_sorted_input(input, order, loses_rows || removes_rows)
}
