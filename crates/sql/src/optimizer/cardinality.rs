//! Sizes of plans, from measured [statistics](tidemark_catalog::Statistics) where there are any.
//!
//! [`Analyzer::estimate_rows`] instead assumes that an equality selects few rows, because a query must not miss a lookup.

use tidemark_expr::{Comparison, Function, JoinKind, RelationExpr, ScalarExpr};

use super::properties::{Analyzer, COLLECTION_ROW_COUNT, DEFAULT_SELECTIVITY, FAN_OUT, trace_column};
use super::scalar::Constraint;

/// The assumed number of values in a filtered column that was not measured, such as a status.
const DEFAULT_FILTER_VALUE_COUNT: f64 = 10.0;
const LIKE_SELECTIVITY: f64 = 0.05;

/// The estimated size of a plan.
#[derive(Clone, Copy)]
pub(super) struct Size {
    pub row_count: f64,
    /// What `row_count` would be without filters.
    pub unfiltered_row_count: f64,
    /// Whether every collection of the plan has statistics.
    pub is_measured: bool,
}

impl Size {
    fn new(row_count: f64, is_measured: bool) -> Self {
        Self { row_count, unfiltered_row_count: row_count, is_measured }
    }

    fn map_counts(self, transform: impl Fn(f64) -> f64) -> Self {
        self.combine_counts(self, |count, _| transform(count))
    }

    fn combine_counts(self, other: Self, combine: impl Fn(f64, f64) -> f64) -> Self {
        Self {
            row_count: combine(self.row_count, other.row_count),
            unfiltered_row_count: combine(self.unfiltered_row_count, other.unfiltered_row_count),
            is_measured: self.is_measured && other.is_measured,
        }
    }
}

impl Analyzer<'_> {
    pub(super) fn estimate_size(&self, plan: &RelationExpr) -> Size {
        // A collection without statistics is usually a feed that has not started, and will outgrow the others.
        let estimate_unknown = || {
            let counts = self.statistics.values().map(|statistics| statistics.row_count as f64);
            Size::new(counts.fold(COLLECTION_ROW_COUNT, f64::max), false)
        };
        match plan {
            RelationExpr::Values { rows, .. } => Size::new(rows.len() as f64, true),
            RelationExpr::Get { collection, .. } => (self.statistics.get(collection))
                .map_or_else(estimate_unknown, |statistics| Size::new(statistics.row_count as f64, true)),
            RelationExpr::LocalGet { id, .. } => {
                self.bindings.get(id).map_or_else(estimate_unknown, |binding| binding.size)
            }
            RelationExpr::Let { body, .. } => self.estimate_size(body),
            RelationExpr::Filter { input, predicates } => {
                let size = self.estimate_size(input);
                let selectivity: f64 =
                    predicates.iter().map(|predicate| self.estimate_share(input, predicate)).product();
                Size { row_count: size.row_count * selectivity, ..size }
            }
            RelationExpr::Reduce { input, group_key, .. } => {
                self.estimate_groups(input, group_key.iter().flat_map(ScalarExpr::list_columns), 1.0)
            }
            RelationExpr::Distinct { input } => self.estimate_groups(input, 0..input.get_arity(), 1.0),
            RelationExpr::TopK { input, group_key, limit: Some(limit), .. } => {
                let limit = limit.as_literal().and_then(|value| value.as_int());
                self.estimate_groups(input, group_key.iter().copied(), limit.map_or(FAN_OUT, |limit| limit as f64))
            }
            RelationExpr::FlatMap { input, .. } => self.estimate_size(input).map_counts(|count| count * FAN_OUT),
            RelationExpr::BinaryJoin { kind: JoinKind::Inner, left, right, .. } => {
                let (left, right) = (self.estimate_size(left), self.estimate_size(right));
                let key_count = left.unfiltered_row_count.min(right.unfiltered_row_count).max(1.0);
                left.combine_counts(right, |left_count, right_count| left_count * right_count / key_count)
            }
            RelationExpr::BinaryJoin { kind: JoinKind::Semi, left, right, .. } => {
                let (left, right) = (self.estimate_size(left), self.estimate_size(right));
                Size { row_count: left.row_count * right.row_count / right.unfiltered_row_count.max(1.0), ..left }
            }
            RelationExpr::BinaryJoin { kind, left, .. } if *kind != JoinKind::Full => self.estimate_size(left),
            _ => (plan.list_inputs().into_iter().map(|input| self.estimate_size(input)))
                .reduce(|total, size| total.combine_counts(size, |first, second| first + second))
                .unwrap_or_else(estimate_unknown),
        }
    }

    /// Estimates the size of up to `group_row_count` rows of `input` for each value of `columns`.
    fn estimate_groups(
        &self,
        input: &RelationExpr,
        columns: impl Iterator<Item = usize>,
        group_row_count: f64,
    ) -> Size {
        let group_count = self.estimate_distinct_count(input, columns);
        self.estimate_size(input)
            .map_counts(|count| count.min(group_count.unwrap_or(count / FAN_OUT) * group_row_count))
    }

    /// Estimates the number of combinations of `columns` before any filter, if all derive from measured ones.
    pub(super) fn estimate_distinct_count(
        &self,
        plan: &RelationExpr,
        columns: impl IntoIterator<Item = usize>,
    ) -> Option<f64> {
        columns.into_iter().map(|column| self.find_distinct_count(plan, column)).product()
    }

    pub(super) fn find_distinct_count(&self, plan: &RelationExpr, column: usize) -> Option<f64> {
        match plan {
            _ if self.statistics.is_empty() => None,
            RelationExpr::Get { collection, .. } => {
                Some(*self.statistics.get(collection)?.distinct_counts.get(column)? as f64)
            }
            RelationExpr::LocalGet { id, .. } => self.bindings.get(id)?.distinct_counts[column],
            _ => trace_column(plan, column).and_then(|origin| self.find_distinct_count(origin.input, origin.column)),
        }
    }

    /// Estimates the share of the rows of `input` that pass `predicate`.
    fn estimate_share(&self, input: &RelationExpr, predicate: &ScalarExpr) -> f64 {
        let estimate_operand = |operand| self.estimate_share(input, operand);
        let count_values = |subject: &ScalarExpr| {
            let measured_count = subject.as_column().and_then(|column| self.find_distinct_count(input, column));
            measured_count.unwrap_or(DEFAULT_FILTER_VALUE_COUNT)
        };
        let share = match (predicate, Constraint::from_predicate(predicate)) {
            (ScalarExpr::And(operands), _) => operands.iter().map(estimate_operand).product(),
            (ScalarExpr::Or(operands), _) => operands.iter().map(estimate_operand).sum(),
            (ScalarExpr::Call { function: Function::Builtin(builtin), .. }, _)
                if ["~~", "~~*"].contains(&builtin.get_name()) =>
            {
                LIKE_SELECTIVITY
            }
            // It repeats a predicate that is counted elsewhere.
            (ScalarExpr::TrueOnError(_), _) => 1.0,
            (_, Some((subject, Constraint::Compare(Comparison::Eq, _)))) => 1.0 / count_values(subject),
            (_, Some((subject, Constraint::Compare(Comparison::NotEq, _)))) => {
                1.0 - 1.0 / count_values(subject).max(2.0)
            }
            (_, Some((subject, Constraint::InArray(array)))) => (array.as_literal().and_then(|array| array.as_array()))
                .map_or(DEFAULT_SELECTIVITY, |elements| elements.iter().count() as f64 / count_values(subject)),
            _ => DEFAULT_SELECTIVITY,
        };
        share.min(1.0)
    }
}
