//! As-of joins: a join by `version.at <= event.at`, of which only the latest versions of each event are used.
//!
//! Each version gets the `k`-th distinct time after its own, and matches only events before that time. The join then has
//! about `k` rows for each event instead of one for each earlier version. The operator above it selects the same rows,
//! because all events of one of its groups have the same matches, and a removed match has `k` later ones.

use tidemark_expr::{
    AggregateKind, ColumnOrder, Comparison, JoinKey, JoinKind, RelationExpr, ScalarExpr, WindowExpr, split_comparison,
};

use super::skip_projections;
use crate::optimizer::barrier::can_distinguish_equal_values;
use crate::optimizer::bindings::NewBindings;
use crate::optimizer::joins::BinaryJoin;
use crate::optimizer::predicates::Pushdown;

/// What an operator uses of its input.
struct Selection {
    group_columns: Vec<usize>,
    /// Only rows with one of the first `value_count` values of this column in their group.
    column: usize,
    is_descending: bool,
    value_count: i64,
}

fn find_selection(plan: &RelationExpr) -> Option<Selection> {
    match plan {
        RelationExpr::TopK { group_key, order, limit: Some(limit), offset, .. } => {
            let first = order.iter().find(|item| !group_key.contains(&item.column))?;
            let counts = offset.iter().chain([limit]).map(|count| u16::try_from(count.as_literal()?.as_int()?).ok());
            let value_count = counts.map(|count| count.map(i64::from)).sum::<Option<i64>>()?.max(1);
            let (group_columns, is_descending) = (group_key.clone(), first.descending);
            Some(Selection { group_columns, column: first.column, is_descending, value_count })
        }
        RelationExpr::Reduce { group_key, aggregates, .. } => {
            let [aggregate] = &aggregates[..] else { return None };
            let is_extreme = matches!(aggregate.function.kind, AggregateKind::Min | AggregateKind::Max);
            let varying_key = group_key.iter().filter(|part| part.as_literal().is_none());
            Some(Selection {
                group_columns: varying_key.map(ScalarExpr::as_column).collect::<Option<_>>()?,
                column: aggregate
                    .arguments
                    .first()
                    .filter(|_| is_extreme && aggregate.filter.is_none())?
                    .as_column()?,
                is_descending: aggregate.function.kind == AggregateKind::Max,
                value_count: 1,
            })
        }
        _ => None,
    }
}

impl Pushdown<'_> {
    /// Bounds the join below `plan`, if both form an as-of join.
    pub(super) fn limit_to_nearest_matches(&mut self, plan: &mut RelationExpr) -> Option<()> {
        let mut selection = find_selection(plan)?;
        let (source, origins) = skip_projections(plan.list_inputs_mut().pop()?);
        let RelationExpr::BinaryJoin { kind, left, residual, .. } = &*source else { return None };
        let (left_arity, arity) = (left.get_arity(), source.get_arity());
        let is_swapped = origins[selection.column]? < left_arity;
        if residual.len() != 1 || !(*kind == JoinKind::Inner || (*kind == JoinKind::Left && !is_swapped)) {
            return None;
        }
        // The versions become the right side.
        let positions =
            Vec::from_iter((0..arity).map(|column| (column + usize::from(is_swapped) * (arity - left_arity)) % arity));
        for column in selection.group_columns.iter_mut().chain([&mut selection.column]) {
            *column = positions[origins[*column]?];
        }
        let join = BinaryJoin::take_from(&mut source.clone())?;
        let join = if is_swapped { join.swap_sides() } else { join };
        *source = self.bound_versions(join, &selection)?.project(positions);
        Some(())
    }

    /// Returns `join` without the matches that `selection` does not use. Further columns follow those of `join`.
    fn bound_versions(&mut self, mut join: BinaryJoin, selection: &Selection) -> Option<RelationExpr> {
        let [left_arity, right_arity] = join.sides.each_ref().map(RelationExpr::get_arity);
        let (comparison, [event_time, version_time]) = split_comparison(&join.residual[0], left_arity)?;
        let is_nearest_first = match comparison {
            Comparison::Gt | Comparison::GtEq => selection.is_descending,
            Comparison::Lt | Comparison::LtEq => !selection.is_descending,
            Comparison::Eq | Comparison::NotEq => false,
        };
        let is_grouped = |column: &usize| selection.group_columns.contains(column);
        let is_fixed_in_group = |operand: &ScalarExpr| {
            operand.list_columns().iter().all(is_grouped) && !operand.contains(can_distinguish_equal_values)
        };
        let has_same_matches = join.keys.iter().map(|key| &key.left).chain([&event_time]).all(is_fixed_in_group)
            || self.analyzer.find_unique_key(&join.sides[0]).is_some_and(|key| key.iter().all(is_grouped));
        if !is_nearest_first
            || !has_same_matches
            || version_time != ScalarExpr::Column(selection.column - left_arity)
            || selection.group_columns.iter().any(|column| *column >= left_arity)
        {
            return None;
        }
        let mut bindings = NewBindings::default();
        let versions = self.bind_plan(join.sides[1].take(), &mut bindings);
        let version_key = Vec::from_iter(join.keys.iter().map(|key| key.right.clone()).chain([version_time]));
        let end = ScalarExpr::Column(left_arity + right_arity + version_key.len());
        join.sides[1] = bindings.wrap_plan(append_end_times(versions, version_key, selection));
        let is_before_end = ScalarExpr::new_comparison(comparison.negate(), event_time, end.clone());
        join.residual.push(ScalarExpr::Or(vec![ScalarExpr::new_is_null(end), is_before_end]));
        Some(join.into())
    }
}

/// Appends to `versions` their `key`, whose last part is the time, and the time at which `selection` stops using them.
fn append_end_times(versions: RelationExpr, key: Vec<ScalarExpr>, selection: &Selection) -> RelationExpr {
    let time_column = key.len() - 1;
    let times =
        RelationExpr::Reduce { input: Box::new(versions.clone()), group_key: key.clone(), aggregates: Vec::new() };
    let ends = RelationExpr::Window {
        input: Box::new(times),
        partition_key: (0..time_column).collect(),
        order: vec![ColumnOrder { column: time_column, descending: !selection.is_descending, nulls_first: false }],
        peer_order: Vec::new(),
        functions: vec![WindowExpr::Shift {
            is_lead: true,
            value: ScalarExpr::Column(time_column),
            offset: ScalarExpr::new_literal(selection.value_count),
            default: ScalarExpr::new_null(),
        }],
    };
    let keys = key.into_iter().zip(0..).map(|(left, column)| JoinKey {
        left,
        right: ScalarExpr::Column(column),
        nulls_equal: true,
    });
    BinaryJoin { kind: JoinKind::Inner, sides: [versions, ends], keys: keys.collect(), residual: Vec::new() }.into()
}
