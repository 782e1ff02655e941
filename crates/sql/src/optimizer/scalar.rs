//! Analyses and rewrites of scalar expressions that planning needs.

use std::ops::Range;

use tidemark_expr::{Comparison, ContextValue, Function, ScalarExpr};

use super::growth::CopyBudget;

/// A comparison of some subject with a value that is constant during one execution.
/// It is never true for a NULL subject.
#[derive(Clone, Debug, PartialEq)]
pub enum Constraint {
    /// `subject operator value`.
    Compare(Comparison, ScalarExpr),
    /// `subject = ANY (array)`.
    InArray(ScalarExpr),
}

impl Constraint {
    /// Splits `predicate` into its subject and the constraint on it.
    pub fn from_predicate(predicate: &ScalarExpr) -> Option<(&ScalarExpr, Self)> {
        let ScalarExpr::Call { function, arguments } = predicate else { return None };
        match (function, arguments.as_slice()) {
            (Function::Compare(comparison), [subject, value]) if is_constant(value) => {
                Some((subject, Self::Compare(*comparison, value.clone())))
            }
            (Function::Compare(comparison), [value, subject]) if is_constant(value) => {
                Some((subject, Self::Compare(comparison.commute(), value.clone())))
            }
            (Function::Any(operator), [subject, array])
                if **operator == Function::Compare(Comparison::Eq) && is_constant(array) =>
            {
                Some((subject, Self::InArray(array.clone())))
            }
            _ => None,
        }
    }

    /// Like [`Self::to_predicate`], but returns `None` if the copy exceeds `budget`.
    pub(super) fn copy_predicate(&self, subject: &ScalarExpr, budget: &CopyBudget) -> Option<ScalarExpr> {
        let (Self::Compare(_, value) | Self::InArray(value)) = self;
        budget.charge_expressions([subject, value]).map(|()| self.to_predicate(subject.clone()))
    }

    /// Returns the predicate that applies the constraint to `subject`.
    pub fn to_predicate(&self, subject: ScalarExpr) -> ScalarExpr {
        match self {
            Self::Compare(comparison, value) => ScalarExpr::new_comparison(*comparison, subject, value.clone()),
            Self::InArray(array) => {
                let function = Function::Any(Box::new(Function::Compare(Comparison::Eq)));
                ScalarExpr::new_call(function, vec![subject, array.clone()])
            }
        }
    }
}

/// Returns whether `expression` reads `mz_now()`, which changes over the life of a dataflow.
pub fn is_temporal(expression: &ScalarExpr) -> bool {
    expression.contains(|node| matches!(node, ScalarExpr::Context(ContextValue::MzNow)))
}

/// Returns whether `expression` has one value for all rows and all timestamps of an execution.
pub(super) fn is_constant(expression: &ScalarExpr) -> bool {
    reads_only(expression, &(0..0)) && !expression.is_volatile() && !is_temporal(expression)
}

/// Returns whether `expression` must be bound before it can be evaluated.
pub fn is_unbound(expression: &ScalarExpr) -> bool {
    expression.contains(|node| matches!(node, ScalarExpr::Parameter(_) | ScalarExpr::Context(_)))
}

/// Returns whether all columns that `expression` reads are in `columns`.
pub fn reads_only(expression: &ScalarExpr, columns: &Range<usize>) -> bool {
    !expression.contains(|node| node.as_column().is_some_and(|column| !columns.contains(&column)))
}

/// Returns the number of subexpressions.
pub(super) fn count_nodes(expression: &ScalarExpr) -> usize {
    let mut node_count = 0;
    expression.visit(&mut |_| node_count += 1);
    node_count
}

/// Returns `expression` with each column index replaced by `mapping(index)`.
pub fn remap_columns(mut expression: ScalarExpr, mapping: impl FnMut(usize) -> usize) -> ScalarExpr {
    expression.map_columns(mapping);
    expression
}

/// Returns whether `predicate` is FALSE or NULL for every row.
pub(super) fn is_never_true(predicate: &ScalarExpr) -> bool {
    predicate.as_literal().is_some_and(|value| !value.is_true())
}

/// Returns the operands of an equality that can be a join key, and whether NULL matches NULL.
pub(super) fn as_join_equality(predicate: &ScalarExpr) -> Option<(&ScalarExpr, &ScalarExpr, bool)> {
    let ScalarExpr::Call { function, arguments } = predicate else { return None };
    let nulls_equal = match function {
        Function::Compare(Comparison::Eq) => false,
        Function::IsNotDistinct => true,
        _ => return None,
    };
    let is_stable = !predicate.is_volatile() && !is_temporal(predicate);
    is_stable.then_some((arguments.first()?, arguments.get(1)?, nulls_equal))
}

/// Returns whether `predicate` cannot be TRUE for a row in which all `columns` are NULL.
pub(super) fn rejects_null(predicate: &ScalarExpr, columns: &Range<usize>) -> bool {
    match predicate {
        ScalarExpr::And(operands) => operands.iter().any(|operand| rejects_null(operand, columns)),
        ScalarExpr::Or(operands) => operands.iter().all(|operand| rejects_null(operand, columns)),
        ScalarExpr::Call { function, arguments } => match (function, arguments.as_slice()) {
            (Function::IsTrue, [operand]) => rejects_null(operand, columns),
            (Function::Any(operator), [subject, _]) => operator.is_strict() && propagates_null(subject, columns),
            (Function::Not, [ScalarExpr::Call { function: Function::IsNull, arguments }]) => {
                arguments.iter().all(|operand| propagates_null(operand, columns))
            }
            _ => propagates_null(predicate, columns),
        },
        _ => propagates_null(predicate, columns),
    }
}

/// Returns whether `expression` is NULL for every row in which all `columns` are NULL.
pub(super) fn propagates_null(expression: &ScalarExpr, columns: &Range<usize>) -> bool {
    match expression {
        ScalarExpr::Column(column) => columns.contains(column),
        ScalarExpr::Call { function, arguments } => {
            function.is_strict() && arguments.iter().any(|argument| propagates_null(argument, columns))
        }
        ScalarExpr::If { condition, otherwise, .. } => {
            rejects_null(condition, columns) && otherwise.as_literal().is_some_and(|value| value.is_null())
        }
        ScalarExpr::Coalesce(operands) => operands.iter().all(|operand| propagates_null(operand, columns)),
        _ => false,
    }
}

/// Folds `predicates`, splits them into conjuncts, and removes those that are TRUE or repeated.
pub(super) fn normalize_conjuncts(predicates: Vec<ScalarExpr>) -> Vec<ScalarExpr> {
    let mut conjuncts = Vec::with_capacity(predicates.len());
    for mut predicate in predicates {
        predicate.fold();
        add_conjuncts(predicate, &mut conjuncts);
    }
    conjuncts
}

fn add_conjuncts(predicate: ScalarExpr, conjuncts: &mut Vec<ScalarExpr>) {
    match predicate {
        ScalarExpr::And(operands) => operands.into_iter().for_each(|operand| add_conjuncts(operand, conjuncts)),
        ScalarExpr::Call { function: Function::IsTrue, arguments } => {
            arguments.into_iter().for_each(|operand| add_conjuncts(operand, conjuncts));
        }
        _ if predicate.is_volatile() => conjuncts.push(predicate),
        ScalarExpr::Or(operands) => {
            let (common, disjunction) = factor_disjunction(operands);
            common.into_iter().for_each(|operand| add_conjuncts(operand, conjuncts));
            add_conjunct(disjunction, conjuncts);
        }
        _ => add_conjunct(predicate, conjuncts),
    }
}

fn add_conjunct(predicate: ScalarExpr, conjuncts: &mut Vec<ScalarExpr>) {
    let is_true = predicate.as_literal().is_some_and(|value| value.is_true());
    if !is_true && !conjuncts.contains(&predicate) {
        conjuncts.push(predicate);
    }
}

/// Rewrites `(a AND b) OR (a AND c)` as `a` and `b OR c`, so that `a` can be a join key, and
/// `x = 1 OR x = 2` as `x = ANY (ARRAY[1, 2])`, so that it can use an index.
fn factor_disjunction(operands: Vec<ScalarExpr>) -> (Vec<ScalarExpr>, ScalarExpr) {
    let split = |operand: ScalarExpr| {
        let mut conjuncts = Vec::new();
        operand.split_conjuncts(&mut conjuncts);
        conjuncts
    };
    let mut branches: Vec<Vec<ScalarExpr>> = operands.into_iter().map(split).collect();
    let mut common = branches.first().cloned().unwrap_or_default();
    common.retain(|conjunct| branches.iter().all(|branch| branch.contains(conjunct)));
    branches.iter_mut().for_each(|branch| branch.retain(|conjunct| !common.contains(conjunct)));
    let mut disjunction = merge_equalities(&branches)
        .unwrap_or_else(|| ScalarExpr::Or(branches.into_iter().map(ScalarExpr::And).collect()));
    disjunction.fold();
    (common, disjunction)
}

fn merge_equalities(branches: &[Vec<ScalarExpr>]) -> Option<ScalarExpr> {
    let mut shared_subject = None;
    let mut values = Vec::new();
    for branch in branches {
        let [predicate] = branch.as_slice() else { return None };
        let (subject, Constraint::Compare(Comparison::Eq, value)) = Constraint::from_predicate(predicate)? else {
            return None;
        };
        if *shared_subject.get_or_insert(subject) != subject || value.can_fail() {
            return None;
        }
        values.push(value);
    }
    let array = ScalarExpr::new_call(Function::MakeArray, values);
    Some(Constraint::InArray(array).to_predicate(shared_subject?.clone()))
}
