//! The stages of operators that have one input and handle each group of it by itself.
//!
//! Many run in two phases: each partition reduces the rows that it has, and the partition of a group combines those
//! results. That is done for rows that need an exchange anyway, and for hot keys. Other rows of a source go directly to
//! the partition of their group, which costs less than a first phase.

use tidemark_expr::{AggregateExpr, AggregateKind, CastContext, RelationExpr, ScalarExpr, resolve_operator};
use tidemark_repr::{Datum, ScalarType, TimeZone};

use super::{Distribution, Fragment, Planner, build_key, replace_inputs, to_expressions};
use crate::optimizer::failures::{can_aggregate_fail, can_operator_fail};

/// An operator in two phases. The key has the same columns in the results of both.
struct Phases {
    partial: RelationExpr,
    combining: RelationExpr,
    /// The columns of the operator, over those of `combining`.
    results: Vec<ScalarExpr>,
}

/// Returns the key of the groups of `operator` over its input, and the output column of each part.
fn list_group_key(operator: &RelationExpr) -> (Vec<ScalarExpr>, Vec<usize>) {
    let columns: Vec<usize> = match operator {
        RelationExpr::Reduce { group_key, .. } => return (group_key.clone(), (0..group_key.len()).collect()),
        RelationExpr::TopK { group_key: columns, .. } | RelationExpr::Window { partition_key: columns, .. } => {
            columns.clone()
        }
        _ => (0..operator.get_arity()).collect(),
    };
    (to_expressions(columns.iter().copied()), columns)
}

fn find_row_count(expression: &ScalarExpr) -> Option<i64> {
    match expression.as_literal()? {
        Datum::Int(count @ 0..) => Some(count),
        _ => None,
    }
}

/// Returns the average of the `numeric` in `sum_column` and the count in the next column.
fn build_average(sum_column: usize) -> Option<ScalarExpr> {
    let numeric = ScalarType::Numeric(None);
    let count = ScalarExpr::Column(sum_column + 1);
    let count = count.cast(ScalarType::Int8, numeric, CastContext::Implicit, TimeZone::UTC).ok()?;
    let division = resolve_operator("/", &[numeric, numeric], TimeZone::UTC).ok()?.function;
    Some(ScalarExpr::new_call(division, vec![ScalarExpr::Column(sum_column), count]))
}

impl Planner<'_> {
    pub(super) fn plan_grouping(&mut self, operator: &RelationExpr, input: Fragment) -> Option<Fragment> {
        let ((group_key, output_columns), (route, hot_hashes)) = (list_group_key(operator), self.allocate_route());
        let aligned_positions = input.find_key_positions(&group_key);
        let positions = aligned_positions.clone().unwrap_or_else(|| (0..group_key.len()).collect());
        let key: Vec<_> = positions.iter().map(|position| group_key[*position].clone()).collect();
        let columns: Vec<_> = positions.iter().map(|position| output_columns[*position]).collect();
        let can_fail = can_operator_fail(operator, self.catalog);
        let apply_operator = |input: Fragment| Fragment {
            plan: replace_inputs(operator, [input.plan]),
            key: build_key(columns.iter().copied()).filter(|_| input.distribution == Distribution::Split),
            can_fail: input.can_fail || can_fail,
            is_small: input.is_small || key.is_empty(),
            ..input
        };
        let needs_exchange = match input.distribution {
            Distribution::Single => return Some(apply_operator(input)),
            Distribution::Split if aligned_positions.is_some() => return Some(apply_operator(input)),
            Distribution::Split => true,
            Distribution::Source => key.is_empty() || !self.is_stored_key(&input.plan, &key),
        };
        let phases = self.split_phases(operator);
        if let Some(phases) = phases.as_ref().filter(|_| needs_exchange) {
            return self.plan_phases(phases, input, &columns);
        }
        if key.is_empty() {
            return self.gather_rows(input).map(apply_operator);
        }
        let mut source = self.convert_to_source(input)?;
        let mut hot_groups = None;
        if let Some(phases) = phases.as_ref().filter(|_| !hot_hashes.is_empty()) {
            let (hot_rows, other_rows) = self.separate_hot_rows(source.plan.take(), &key, &hot_hashes)?;
            hot_groups = Some(self.plan_phases(phases, Fragment { plan: hot_rows, ..source.clone() }, &columns)?);
            source.plan = other_rows;
        }
        let plan = self.select_range(source.plan, &key, phases.map(|_| route))?;
        let mut groups = apply_operator(Fragment { plan, distribution: Distribution::Split, ..source });
        if let Some(hot_groups) = hot_groups {
            groups.plan = RelationExpr::Union { inputs: vec![groups.plan, hot_groups.plan] };
        }
        Some(groups)
    }

    /// Runs `phases` over `input`, with an exchange by the key `columns` between them.
    fn plan_phases(&mut self, phases: &Phases, input: Fragment, columns: &[usize]) -> Option<Fragment> {
        let input = self.split_rows(input)?;
        let partial = Fragment { plan: replace_inputs(&phases.partial, [input.plan]), key: None, ..input };
        let source = self.add_exchange(partial)?;
        let input = match columns {
            [] => Fragment { is_small: true, ..self.gather_rows(source)? },
            _ => Fragment {
                plan: self.select_range(source.plan, &to_expressions(columns.iter().copied()), None)?,
                distribution: Distribution::Split,
                key: build_key(columns.iter().copied()),
                ..source
            },
        };
        let combined = replace_inputs(&phases.combining, [input.plan]);
        let results = (combined.get_arity()..).take(phases.results.len()).collect();
        Some(Fragment { plan: combined.map(phases.results.clone()).project(results), ..input })
    }

    /// Returns `None` unless two phases give exactly the rows and the errors of `operator`.
    fn split_phases(&self, operator: &RelationExpr) -> Option<Phases> {
        let combining = replace_inputs(operator, [RelationExpr::new_empty(0)]);
        let mut partial = combining.clone();
        match &mut partial {
            RelationExpr::Reduce { .. } => return self.split_aggregation(operator),
            RelationExpr::Distinct { .. } => {}
            RelationExpr::TopK { limit: Some(limit), offset, .. } => {
                let offset = offset.take().map_or(Some(0), |offset| find_row_count(&offset))?;
                *limit = ScalarExpr::new_literal(find_row_count(limit)?.checked_add(offset)?);
            }
            _ => return None,
        }
        Some(Phases { partial, combining, results: to_expressions(0..operator.get_arity()) })
    }

    fn split_aggregation(&self, operator: &RelationExpr) -> Option<Phases> {
        let RelationExpr::Reduce { input, group_key, aggregates } = operator else { return None };
        let (mut partials, mut results) = (Vec::new(), to_expressions(0..group_key.len()));
        for aggregate in aggregates {
            // A partial sum could overflow where the total does not.
            if can_aggregate_fail(aggregate, input, self.catalog) {
                return None;
            }
            let column = group_key.len() + partials.len();
            if let AggregateKind::Avg(result_type) = aggregate.function.kind {
                let kinds = [AggregateKind::Sum(result_type), AggregateKind::Count];
                partials.extend(kinds.map(|kind| AggregateExpr { function: kind.into(), ..aggregate.clone() }));
                results.push(build_average(column)?);
            } else {
                partials.push(aggregate.clone());
                results.push(ScalarExpr::Column(column));
            }
        }
        let combiners = partials.iter().zip(group_key.len()..).map(|(partial, column)| partial.build_combiner(column));
        let build_reduce = |group_key, aggregates| RelationExpr::Reduce {
            input: Box::new(RelationExpr::new_empty(0)),
            group_key,
            aggregates,
        };
        let combining = build_reduce(to_expressions(0..group_key.len()), combiners.collect::<Option<_>>()?);
        Some(Phases { partial: build_reduce(group_key.clone(), partials), combining, results })
    }
}
