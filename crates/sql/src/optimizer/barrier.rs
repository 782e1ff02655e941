//! Predicate pushdown into a plan whose discarded rows must not cause errors.
//!
//! Invariant: whether a statement fails, and with which error, does not depend on how a predicate above the barrier
//! evaluates on a row that is discarded below it. That includes a timeout, so a predicate that can be slow stays above.

use tidemark_expr::clock::uses_mz_now;
use tidemark_expr::{Comparison, ContextValue, Function, JoinKind, RelationExpr, ScalarExpr};
use tidemark_repr::ScalarType;

use super::predicates::Pushdown;
use super::properties::trace_column;
use super::scalar::{Constraint, is_constant};
use super::variable_width::has_variable_width_call;
use crate::binder::has_one_representation;
use crate::logical::gate::has_scalar;

/// The largest literal that any function may get below a barrier. It covers usual patterns and lists, and bounds the work of
/// `LIKE`, `btrim` or `@>` for each byte of a stored value.
const MAX_LITERAL_BYTES: usize = 256;
/// The most `= ANY(constant)` terms in one predicate below a barrier. It covers a search by several indexed columns.
const MAX_ARRAY_SEARCH_COUNT: usize = 8;
/// The functions whose work and result are bounded by the size of their first argument.
const LOOKUP_FUNCTIONS: [&str; 4] = ["->", "?", "^@", "starts_with"];

/// The predicates that may pass a barrier.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BarrierPushdown {
    /// All that can neither fail nor be slow.
    Leakproof,
    /// Equalities with constants that together fix every column of a key.
    WholeKeys,
    /// None.
    Nothing,
}

impl Pushdown<'_> {
    /// Returns a plan for the rows of `plan` that pass `comparisons`, which compare its columns with constants.
    pub(super) fn push_comparisons(&mut self, plan: RelationExpr, comparisons: Vec<ScalarExpr>) -> RelationExpr {
        let (remaining, pushed) =
            comparisons.into_iter().partition(|comparison| self.must_stay_above(&plan, comparison));
        self.push_predicates(plan, pushed).filter(remaining)
    }

    /// Returns whether `predicate`, which the query does not state for `plan`, must see only the final rows of `plan`.
    ///
    /// Further down, a column's expression could fail on a row that a join discards, or split a group of equal values such
    /// as `1.5` and `1.50`.
    pub(super) fn must_stay_above(&self, plan: &RelationExpr, predicate: &ScalarExpr) -> bool {
        let is_unsafe =
            |definition: &ScalarExpr, input: &RelationExpr| definition.can_fail() || can_split_group(definition, input);
        !is_single_scan(plan)
            && (can_split_group(predicate, plan)
                || self.has_definition(plan, Vec::from_iter(predicate.list_columns()), is_unsafe))
    }

    /// Returns a copy of the implied `predicate` that may move into `plan`, if only a column that can fail keeps the
    /// predicate itself above it. Stored views rely on the copy: the rows that it rejects raise no error in other columns.
    pub(super) fn copy_as_guard(&self, plan: &RelationExpr, predicate: &ScalarExpr) -> Option<ScalarExpr> {
        let is_unsafe = predicate.can_fail()
            || can_split_group(predicate, plan)
            || self.has_definition(plan, Vec::from_iter(predicate.list_columns()), can_split_group);
        let is_copied = !is_unsafe && self.budget.charge_expressions([predicate]).is_some();
        is_copied.then(|| ScalarExpr::TrueOnError(Box::new(predicate.clone())))
    }

    /// Returns a plan for the rows of the barrier around `input` that pass `predicates`.
    pub(super) fn push_into_barrier(
        &mut self,
        input: RelationExpr,
        is_leakproof: bool,
        mut predicates: Vec<ScalarExpr>,
    ) -> RelationExpr {
        let is_single_scan = is_single_scan(&input);
        if !is_single_scan && !is_gate_input(&input) {
            // Outside a disjunction, a setting is lazy only in a subquery that may not be evaluated.
            let disjunctions = predicates.iter_mut().filter(|predicate| matches!(predicate, ScalarExpr::Or(_)));
            disjunctions.for_each(evaluate_settings_eagerly);
        }
        let is_temporal = is_leakproof && self.keeps_temporal_barriers && hides_rows_by_time(&input);
        // A gate hides no row.
        let is_gate = is_gate_input(&input);
        let is_cheap = |predicate: &ScalarExpr| {
            is_cheap_predicate(predicate) && (is_gate || !self.depends_on_value_size(&input, predicate))
        };
        let equated_columns = Vec::from_iter(predicates.iter().filter_map(find_equated_column));
        let (pushed, remaining): (_, Vec<_>) = predicates.into_iter().partition(|predicate| match predicate {
            _ if self.barrier_pushdown == BarrierPushdown::Nothing => false,
            _ if self.barrier_pushdown == BarrierPushdown::WholeKeys => find_equated_column(predicate)
                .is_some_and(|column| self.is_in_equated_key(&input, column, &equated_columns)),
            _ if self.keeps_barriers && uses_mz_now(predicate) => false,
            _ if is_temporal => {
                let subject = Constraint::from_predicate(predicate).map_or(predicate, |(subject, _)| subject);
                is_cheap(predicate) && subject.is_leakproof() && !uses_mz_now(predicate)
            }
            _ => !is_leakproof || is_single_scan || is_cheap(predicate),
        });
        let plan = self.push_through_barrier(input, is_leakproof, pushed, Self::push_predicates);
        if self.keeps_barriers || is_temporal { plan.add_barrier() } else { plan }.filter(remaining)
    }

    /// Returns whether the duration of `predicate`, once pushed into `plan`, can grow with the size of a value of the row.
    fn depends_on_value_size(&self, plan: &RelationExpr, predicate: &ScalarExpr) -> bool {
        let columns = Vec::from_iter(predicate.list_columns());
        has_variable_width_call(predicate)
            || self.has_definition(plan, columns, |definition, _| has_variable_width_call(definition))
    }

    /// Returns whether `column` of `plan` copies a part of a collection's key or of a group key, and `equated_columns` copy
    /// all of that key.
    fn is_in_equated_key(&self, plan: &RelationExpr, column: usize, equated_columns: &[usize]) -> bool {
        let (source, column) = find_source_column(plan, column);
        let key = match source {
            RelationExpr::Get { .. } | RelationExpr::Reduce { .. } => self.analyzer.find_unique_key(source),
            RelationExpr::TopK { group_key, .. } => Some(group_key.clone()),
            _ => None,
        };
        let equated = equated_columns.iter().map(|column| find_source_column(plan, *column));
        let equated =
            Vec::from_iter(equated.filter_map(|(other, column)| std::ptr::eq(other, source).then_some(column)));
        key.is_some_and(|key| key.contains(&column) && key.iter().all(|column| equated.contains(column)))
    }

    /// Passes the `predicates` that cannot fail to `push`, and applies the others to the rows of `plan`. With
    /// `is_leakproof`, reaching the limit on a row's computed values counts as a failure.
    pub(super) fn push_through_barrier(
        &mut self,
        plan: RelationExpr,
        is_leakproof: bool,
        predicates: Vec<ScalarExpr>,
        push: fn(&mut Self, RelationExpr, Vec<ScalarExpr>) -> RelationExpr,
    ) -> RelationExpr {
        // All predicates end in one `Filter`, in which a rejected row raises no error.
        if is_single_scan(&plan) {
            return push(self, plan, predicates);
        }
        let can_fail: fn(&ScalarExpr, &RelationExpr) -> bool = match is_leakproof {
            true => |expression, _| !expression.is_leakproof(),
            false => |expression, _| expression.can_fail(),
        };
        let (mut pushed, mut remaining, mut constants) = (Vec::new(), Vec::new(), Vec::new());
        for predicate in predicates {
            let (row_part, constant) = match Constraint::from_predicate(&predicate) {
                Some((subject, Constraint::Compare(_, value) | Constraint::InArray(value))) => (subject, Some(value)),
                None => (&predicate, None),
            };
            if can_fail(row_part, &plan)
                || self.has_definition(&plan, Vec::from_iter(row_part.list_columns()), can_fail)
            {
                remaining.push(predicate);
            } else {
                constants.extend(constant.filter(|_| can_fail(&predicate, &plan)));
                pushed.push(predicate);
            }
        }
        force_evaluation(push(self, plan, pushed), constants).filter(remaining)
    }

    /// Returns whether an expression that pushdown would substitute for one of `columns` of `plan` satisfies `is_unsafe`,
    /// which also gets the input of that expression.
    fn has_definition(
        &self,
        plan: &RelationExpr,
        mut columns: Vec<usize>,
        is_unsafe: fn(&ScalarExpr, &RelationExpr) -> bool,
    ) -> bool {
        columns.sort_unstable();
        columns.dedup();
        match plan {
            _ if columns.is_empty() => false,
            RelationExpr::Map { input, expressions } => {
                let input_arity = input.get_arity();
                for (index, expression) in expressions.iter().enumerate().rev() {
                    if !columns.contains(&(input_arity + index)) {
                        continue;
                    }
                    if is_unsafe(expression, input) {
                        return true;
                    }
                    columns.extend(expression.list_columns());
                }
                columns.retain(|column| *column < input_arity);
                self.has_definition(input, columns, is_unsafe)
            }
            RelationExpr::Reduce { input, group_key, .. } => {
                let keys = columns.iter().filter_map(|column| group_key.get(*column));
                keys.clone().any(|key| is_unsafe(key, input))
                    || self.has_definition(input, keys.flat_map(ScalarExpr::list_columns).collect(), is_unsafe)
            }
            RelationExpr::Let { id, value, body } if self.correlated_inputs.contains(id) => {
                let (value_columns, body_columns) = columns.iter().partition(|column| **column < value.get_arity());
                self.has_definition(value, value_columns, is_unsafe)
                    || self.has_definition(body, body_columns, is_unsafe)
            }
            RelationExpr::Join { inputs, .. } => {
                let mut start = 0;
                for input in inputs {
                    let range = start..start + input.get_arity();
                    let own_columns = columns.iter().filter(|column| range.contains(column));
                    if self.has_definition(input, own_columns.map(|column| column - start).collect(), is_unsafe) {
                        return true;
                    }
                    start = range.end;
                }
                false
            }
            RelationExpr::Union { .. } | RelationExpr::Negate { .. } | RelationExpr::Threshold { .. } => {
                plan.list_inputs().into_iter().any(|input| self.has_definition(input, columns.clone(), is_unsafe))
            }
            _ => plan.list_inputs().into_iter().any(|input| {
                let origins = columns.iter().filter_map(|column| trace_column(plan, *column));
                let origins = origins.filter(|origin| std::ptr::eq(origin.input, input));
                self.has_definition(input, origins.map(|origin| origin.column).collect(), is_unsafe)
            }),
        }
    }
}

/// Returns the column that `predicate` equates with one constant.
fn find_equated_column(predicate: &ScalarExpr) -> Option<usize> {
    match Constraint::from_predicate(predicate)? {
        (subject, Constraint::Compare(Comparison::Eq, _)) => subject.as_column(),
        _ => None,
    }
}

/// Follows `column` of `plan` down to the first operator that groups its rows or produces that column.
fn find_source_column(plan: &RelationExpr, column: usize) -> (&RelationExpr, usize) {
    let origin = match plan {
        RelationExpr::Reduce { .. } | RelationExpr::TopK { .. } => None,
        RelationExpr::Join { inputs, .. } => {
            inputs.iter().flat_map(|input| std::iter::repeat(input).zip(0..input.get_arity())).nth(column)
        }
        _ => trace_column(plan, column).map(|origin| (origin.input, origin.column)),
    };
    origin.map_or((plan, column), |(input, column)| find_source_column(input, column))
}

/// Returns whether the barrier around `input` is that of a gate.
fn is_gate_input(input: &RelationExpr) -> bool {
    matches!(input, RelationExpr::BinaryJoin { kind: JoinKind::Semi, right, .. }
        if matches!(**right, RelationExpr::LocalGet { arity: 0, .. }))
}

/// Returns whether the `input` of a barrier reads `mz_now()`, and the barrier is not that of a gate.
fn hides_rows_by_time(input: &RelationExpr) -> bool {
    has_scalar(input, uses_mz_now) && !is_gate_input(input)
}

/// Makes the undefined settings with which `predicate` compares columns fail the statement before it reads a row, as
/// PostgreSQL's planner does. The comparisons then cannot fail, so they can pass a barrier.
fn evaluate_settings_eagerly(predicate: &mut ScalarExpr) {
    match predicate {
        ScalarExpr::And(operands) | ScalarExpr::Or(operands) => operands.iter_mut().for_each(evaluate_settings_eagerly),
        ScalarExpr::Call { function: Function::Compare(_), arguments }
            if arguments.iter().any(|argument| argument.as_column().is_some()) =>
        {
            for argument in arguments {
                if let ScalarExpr::Coalesce(operands) = &*argument
                    && let Some(ScalarExpr::Context(ContextValue::Setting { name, .. })) = operands.first()
                    && *argument == ScalarExpr::new_lazy_setting(name)
                {
                    *argument = ScalarExpr::Context(ContextValue::Setting { name: name.clone(), missing_ok: false });
                }
            }
        }
        _ => {}
    }
}

/// Returns whether the work of `predicate` for one row is at most linear in the size of the statement and its constants.
fn is_cheap_predicate(predicate: &ScalarExpr) -> bool {
    count_array_searches(predicate).is_some_and(|count| count <= MAX_ARRAY_SEARCH_COUNT)
}

/// Returns how many constant arrays of any size `predicate` searches, or `None` if another part of it can be slow.
fn count_array_searches(predicate: &ScalarExpr) -> Option<usize> {
    match (predicate, Constraint::from_predicate(predicate)) {
        (ScalarExpr::And(operands) | ScalarExpr::Or(operands), _) => operands.iter().map(count_array_searches).sum(),
        _ if is_cheap_operand(predicate) => Some(0),
        (_, Some((subject, Constraint::InArray(_)))) => is_cheap_operand(subject).then_some(1),
        _ => None,
    }
}

/// A constant is evaluated once for each execution, whatever the rows are.
fn is_cheap_operand(operand: &ScalarExpr) -> bool {
    is_constant(operand) || has_bounded_cost(operand)
}

/// Returns whether no choice of constants makes a node of `expression` slow or its result large.
fn has_bounded_cost(expression: &ScalarExpr) -> bool {
    match expression {
        ScalarExpr::Column(_) => true,
        ScalarExpr::Literal(row) => row.as_bytes().len() <= MAX_LITERAL_BYTES,
        ScalarExpr::Context(_) => uses_mz_now(expression),
        ScalarExpr::And(operands) | ScalarExpr::Or(operands) => operands.iter().all(is_cheap_operand),
        ScalarExpr::Coalesce(operands) => operands.iter().all(has_bounded_cost),
        ScalarExpr::If { condition, then, otherwise } => {
            is_cheap_operand(condition) && has_bounded_cost(then) && has_bounded_cost(otherwise)
        }
        ScalarExpr::Call { function, arguments } => match (function, arguments.as_slice()) {
            // A comparison ends with its shorter operand.
            (Function::Compare(_) | Function::IsNotDistinct, _) => arguments.iter().all(is_cheap_operand),
            (
                Function::Any(operator) | Function::All(operator),
                [subject, ScalarExpr::Call { function: Function::MakeArray, arguments: elements }],
            ) if matches!(**operator, Function::Compare(_)) => {
                has_bounded_cost(subject) && elements.iter().all(is_cheap_operand)
            }
            (Function::Builtin(builtin), [subject, key]) if LOOKUP_FUNCTIONS.contains(&builtin.get_name()) => {
                has_bounded_cost(subject) && is_cheap_operand(key)
            }
            _ => arguments.iter().all(has_bounded_cost),
        },
        _ => false,
    }
}

/// Returns whether `expression` can tell values apart that an operator of `input` treats as one.
fn can_split_group(expression: &ScalarExpr, input: &RelationExpr) -> bool {
    use RelationExpr::{Distinct, Reduce, TopK, Window};
    let mut has_groups = false;
    if expression.contains(can_distinguish_equal_values) {
        input.visit(&mut |node| {
            has_groups |= matches!(node, Reduce { .. } | Distinct { .. } | TopK { .. } | Window { .. })
        });
    }
    has_groups
}

/// Returns whether the root of `expression` is a cast or a function that can tell values such as `1.0` and `1.00` apart.
fn can_distinguish_equal_values(expression: &ScalarExpr) -> bool {
    let argument_types = match expression {
        ScalarExpr::Call { function: Function::Cast(cast), .. } => vec![cast.from],
        ScalarExpr::Call { function: Function::Builtin(builtin), .. } => builtin.list_argument_types(),
        _ => return false,
    };
    !argument_types.into_iter().map(ScalarType::without_modifier).all(has_one_representation)
        && !is_constant(expression)
}

/// Returns whether `plan` only filters one collection, and then maps and projects its rows.
pub fn is_single_scan(plan: &RelationExpr) -> bool {
    match plan {
        RelationExpr::Map { input, .. } | RelationExpr::Project { input, .. } => is_single_scan(input),
        _ => is_filtered_collection(plan),
    }
}

fn is_filtered_collection(plan: &RelationExpr) -> bool {
    match plan {
        RelationExpr::Get { .. } => true,
        RelationExpr::Filter { input, predicates } => {
            !predicates.iter().any(ScalarExpr::is_volatile) && is_filtered_collection(input)
        }
        RelationExpr::Project { input, .. } | RelationExpr::Barrier { input, .. } => is_filtered_collection(input),
        _ => false,
    }
}

/// Returns `plan` with a step that evaluates `constants` whatever its rows are. A constant such as `$1::int` can
/// then select an index range, although it can fail.
fn force_evaluation(plan: RelationExpr, constants: Vec<ScalarExpr>) -> RelationExpr {
    if constants.is_empty() {
        return plan;
    }
    let checks = constants.into_iter().map(|constant| ScalarExpr::new_call(Function::IsNotDistinct, vec![constant; 2]));
    let right = Box::new(RelationExpr::new_unit().filter(checks.collect()).distinct());
    RelationExpr::BinaryJoin {
        kind: JoinKind::Left,
        left: Box::new(plan),
        right,
        keys: Vec::new(),
        residual: Vec::new(),
    }
}
