//! Protection of the expressions in a subquery from rows on which PostgreSQL never evaluates them.
//!
//! PostgreSQL runs a subquery when its value is needed, and tests the cheap correlation first. Here a subquery is a
//! join, which is computed for all rows and whose filters run as early as possible. An expression that can fail is
//! therefore made conditional on what guards it. It then reads the outer row, so it runs after the join.
//!
//! A join key and the plan of a view cannot be made conditional. Such a subquery gets a [gate](crate::logical::gate).

use tidemark_expr::clock::uses_mz_now;
use tidemark_expr::{AggregateExpr, Comparison, Function, LocalId, RelationExpr, ScalarExpr};
use tidemark_repr::SqlResult;

use super::scope::Step;
use super::{Binder, count_nodes};
use crate::logical::gate::{copy_fallible_bindings, has_scalar};
use crate::logical::{ColumnId, ColumnSet, Node, Operator};

/// What must hold for an operand of `CASE`, `COALESCE`, `AND` or `OR` to be evaluated.
pub(super) struct Precondition<'a> {
    /// The operands that were evaluated before, in order.
    pub operands: &'a [ScalarExpr],
    /// The test that ends the evaluation when it is true for an operand.
    pub is_decisive: fn(ScalarExpr) -> ScalarExpr,
    /// Whether the last operand must be decisive, as the condition of a `THEN` must.
    pub needs_last: bool,
}

impl Precondition<'_> {
    /// Returns the conjuncts. They end before an operand that cannot be evaluated a second time or in a map.
    fn list_conjuncts(&self) -> Vec<ScalarExpr> {
        let repeatable = self.operands.iter().take_while(|operand| is_repeatable(operand));
        let build_conjunct = |(index, operand): (usize, &ScalarExpr)| {
            let is_decisive = (self.is_decisive)(operand.clone());
            if self.needs_last && index + 1 == self.operands.len() {
                is_decisive
            } else {
                ScalarExpr::new_not(is_decisive)
            }
        };
        repeatable.enumerate().map(build_conjunct).collect()
    }
}

pub(super) fn test_true(operand: ScalarExpr) -> ScalarExpr {
    ScalarExpr::new_call(Function::IsTrue, vec![operand])
}

pub(super) fn test_false(operand: ScalarExpr) -> ScalarExpr {
    ScalarExpr::new_call(Function::IsFalse, vec![operand])
}

pub(super) fn test_not_null(operand: ScalarExpr) -> ScalarExpr {
    ScalarExpr::new_not(ScalarExpr::new_is_null(operand))
}

fn is_repeatable(expression: &ScalarExpr) -> bool {
    !expression.is_volatile() && !uses_mz_now(expression)
}

/// Returns whether `predicate` may be the key of a hash join, which a condition around it would make a nested loop.
fn is_join_equality(predicate: &ScalarExpr) -> bool {
    let Some((Comparison::Eq, left, right)) = predicate.as_comparison() else { return false };
    !left.list_columns().is_empty() && !right.list_columns().is_empty()
}

/// Makes `expression` NULL without evaluating it unless `condition` is true.
fn make_conditional(expression: &mut ScalarExpr, condition: ScalarExpr) {
    *expression = ScalarExpr::new_if(condition, expression.take(), ScalarExpr::new_null());
}

/// Makes the fallible expressions of some steps conditional on one Boolean column.
struct StepGuard<'a> {
    column: ColumnId,
    /// The guards among the steps. They imply this one, so what they protect needs nothing more.
    inner_guards: ColumnSet,
    shared_plans: &'a [(LocalId, RelationExpr)],
    is_used: bool,
    /// Whether an expression that can reject a value has stayed unconditional.
    needs_gate: bool,
}

impl StepGuard<'_> {
    fn protect_step(&mut self, step: &mut Step) {
        match step {
            Step::Subquery(node, guards) => {
                self.protect_node(node);
                let can_fail = ScalarExpr::can_fail_for_row;
                if node.has_scalar(can_fail) || node.has_leaf_scalar(can_fail) {
                    guards.push(self.column);
                    self.is_used = true;
                }
            }
            Step::Value(_, value) => self.protect_expression(value),
            Step::Guard(id, condition) => {
                self.protect_expression(condition);
                self.inner_guards.insert(*id);
            }
            Step::Window(_) | Step::TableFunction(_) => {}
        }
    }

    fn protect_expression(&mut self, expression: &mut ScalarExpr) {
        let is_protected = matches!(expression, ScalarExpr::If { condition, .. }
            if condition.as_column().is_some_and(|id| self.inner_guards.contains(&id)));
        if !is_protected && !uses_mz_now(expression) {
            make_conditional(expression, ScalarExpr::Column(self.column));
            self.is_used = true;
        }
    }

    fn protect_node(&mut self, node: &mut Node) {
        node.list_inputs_mut().into_iter().for_each(|input| self.protect_node(input));
        let outer_columns = node.list_free_columns();
        // A guard takes an uncorrelated part away from the workers, which a possible overflow does not justify.
        let can_fail = if outer_columns.is_empty() { ScalarExpr::can_reject_row } else { ScalarExpr::can_fail_for_row };
        // The plan of a view cannot read the guard. Instead the correlated filter above it matches no row.
        if !outer_columns.is_empty()
            && node.has_leaf_scalar(ScalarExpr::can_reject_row)
            && let Node::Unary { operator: Operator::Filter(predicates), .. } = node
        {
            predicates.push(ScalarExpr::Column(self.column));
            self.is_used = true;
        }
        match node {
            Node::Unary { operator: Operator::Filter(predicates), .. } | Node::Join { on: predicates, .. } => {
                for predicate in predicates.iter_mut().filter(|predicate| can_fail(predicate)) {
                    self.protect_predicate(predicate, &outer_columns);
                }
            }
            // The function itself can fail, and has no rows for a NULL.
            Node::Unary { operator: Operator::FlatMap { arguments, .. }, .. } => {
                let reads_column = |argument: &&mut ScalarExpr| !argument.list_columns().is_empty();
                arguments.iter_mut().filter(reads_column).for_each(|argument| self.protect_expression(argument));
            }
            Node::Unary { operator, .. } => {
                for scalar in operator.list_scalars_mut().into_iter().filter(|scalar| can_fail(scalar)) {
                    self.protect_expression(scalar);
                }
                if let Operator::Reduce { aggregates, .. } = operator {
                    aggregates.iter_mut().for_each(|(_, aggregate)| self.protect_aggregate(aggregate));
                }
            }
            Node::Leaf { plan, .. } => {
                copy_fallible_bindings(plan, self.shared_plans, ScalarExpr::can_reject_row);
                self.needs_gate |= has_scalar(plan, ScalarExpr::can_reject_row);
            }
            Node::Union { .. } | Node::Recursive(_) => {}
        }
    }

    fn protect_predicate(&mut self, predicate: &mut ScalarExpr, outer_columns: &ColumnSet) {
        if !is_join_equality(predicate) {
            return self.protect_expression(predicate);
        }
        predicate.visit_children_mut(|operand| {
            if operand.can_fail() && operand.list_columns().is_subset(outer_columns) {
                self.protect_expression(operand);
            } else {
                self.needs_gate |= operand.can_reject_row();
            }
        });
    }

    fn protect_aggregate(&mut self, aggregate: &mut AggregateExpr) {
        if aggregate.function.kind.rejects_null_key() {
            self.protect_expression(aggregate.filter.get_or_insert_with(|| ScalarExpr::new_literal(true)));
        }
    }
}

impl Binder<'_> {
    /// Runs `bind`, and makes the subqueries that it adds raise no error for a row that fails `precondition`.
    pub(super) fn bind_guarded<T>(
        &mut self,
        precondition: Precondition<'_>,
        bind: impl FnOnce(&mut Self) -> SqlResult<T>,
    ) -> SqlResult<T> {
        self.bind_with_guard(precondition, bind).map(|(bound, _)| bound)
    }

    /// Like [`Self::bind_guarded`] for an operand of `AND` or `OR`, which the optimizer can evaluate apart from the others.
    /// The value of a skipped subquery is arbitrary, so an operand that can fail on it is skipped too.
    pub(super) fn bind_guarded_operand(
        &mut self,
        precondition: Precondition<'_>,
        bind: impl FnOnce(&mut Self) -> SqlResult<ScalarExpr>,
    ) -> SqlResult<ScalarExpr> {
        let (mut operand, guard) = self.bind_with_guard(precondition, bind)?;
        if let Some(guard) = guard.filter(|_| operand.can_fail() && !uses_mz_now(&operand)) {
            make_conditional(&mut operand, ScalarExpr::Column(guard));
        }
        Ok(operand)
    }

    /// Also returns the column of the guard, if a subquery depends on one.
    fn bind_with_guard<T>(
        &mut self,
        precondition: Precondition<'_>,
        bind: impl FnOnce(&mut Self) -> SqlResult<T>,
    ) -> SqlResult<(T, Option<ColumnId>)> {
        let first_step = self.get_frame().steps.len();
        let was_guarded = self.get_frame().is_guarded;
        self.get_frame().is_guarded |= !precondition.operands.is_empty();
        let bound = bind(self)?;
        self.get_frame().is_guarded = was_guarded;
        let has_steps = self.get_frame().steps.len() > first_step;
        let guard = if has_steps { self.protect_steps(first_step, precondition.list_conjuncts())? } else { None };
        Ok((bound, guard))
    }

    fn protect_steps(&mut self, first_step: usize, conjuncts: Vec<ScalarExpr>) -> SqlResult<Option<ColumnId>> {
        if conjuncts.is_empty() {
            return Ok(None);
        }
        let mut steps = self.get_frame().steps.split_off(first_step);
        let mut guard = StepGuard {
            column: self.allocate_column(true),
            inner_guards: ColumnSet::new(),
            shared_plans: &self.shared_plans,
            is_used: false,
            needs_gate: false,
        };
        steps.iter_mut().for_each(|step| guard.protect_step(step));
        let StepGuard { column, is_used, needs_gate, .. } = guard;
        self.lowering.gate_columns.extend(needs_gate.then_some(column));
        if is_used {
            self.count_copies(count_nodes(&conjuncts))?;
            self.get_frame().steps.push(Step::Guard(column, ScalarExpr::And(conjuncts)));
        }
        self.get_frame().steps.extend(steps);
        Ok(is_used.then_some(column))
    }

    /// Makes the `predicates` on `input` that can reject a value conditional on those that read the outer row.
    pub(super) fn protect_correlated_filter(&mut self, input: &Node, predicates: &mut [ScalarExpr]) -> SqlResult<()> {
        let needs_guard = |predicate: &ScalarExpr| predicate.can_reject_row() && is_repeatable(predicate);
        if !predicates.iter().any(needs_guard) {
            return Ok(());
        }
        let own_columns = ColumnSet::from_iter(input.list_columns());
        let is_correlation = |predicate: &&ScalarExpr| {
            !predicate.list_columns().is_subset(&own_columns) && !predicate.can_reject_row() && is_repeatable(predicate)
        };
        let correlations: Vec<_> = predicates.iter().filter(is_correlation).cloned().collect();
        let has_join_key = correlations.iter().any(is_join_equality);
        for predicate in predicates {
            // An equality stays a join key if it is the only one, or if it can be looked up in an index.
            let mut is_key = !has_join_key;
            predicate
                .visit_children(|operand| is_key |= operand.as_column().is_some_and(|id| own_columns.contains(&id)));
            if needs_guard(predicate) && !correlations.is_empty() && !(is_key && is_join_equality(predicate)) {
                self.count_copies(count_nodes(&correlations))?;
                make_conditional(predicate, ScalarExpr::And(correlations.clone()));
            }
        }
        Ok(())
    }
}
