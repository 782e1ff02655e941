//! Subqueries in expressions, and `WHERE` clauses.
//!
//! A subquery becomes a join whose right input may read the left one. `EXISTS`, `IN` and their negations are semi
//! and anti joins when they are conjuncts of `WHERE`. Elsewhere a subquery is a left join with at most one row.

use tidemark_expr::{AggregateExpr, AggregateFunction, AggregateKind, Comparison, Function, JoinKind, ScalarExpr};
use tidemark_repr::{ScalarType, SqlError, SqlResult};

use super::postponement::Postponement;
use super::scope::{Clause, ScopeColumn, Step, attach_steps, list_ids};
use super::{Binder, Typed, build_syntax_error};
use crate::ast::{Expr, Query};
use crate::logical::{ColumnSet, Node, Operator, reads_any};

/// The question whether `node` has a row for which all of `conditions` are true.
struct Existence {
    node: Node,
    conditions: Vec<ScalarExpr>,
}

impl Existence {
    /// Applies the conjuncts of `condition` that read only `node` to it directly.
    fn new(node: Node, condition: ScalarExpr) -> Self {
        let (own_columns, mut conditions) = (ColumnSet::from_iter(node.list_columns()), Vec::new());
        condition.split_conjuncts(&mut conditions);
        let own = conditions.extract_if(.., |condition| condition.list_columns().is_subset(&own_columns)).collect();
        Self { node: node.filter(own), conditions }
    }
}

/// `left operator ANY (query)`: true if `is_true` holds, else NULL if any of `is_unknown` holds, else false.
struct AnyTest {
    is_true: Existence,
    is_unknown: Vec<Existence>,
}

/// Appends the conjuncts of `expression` to `conjuncts`.
fn split_conjuncts<'a>(expression: &'a Expr, conjuncts: &mut Vec<&'a Expr>) {
    match expression {
        Expr::And(operands) => operands.iter().for_each(|operand| split_conjuncts(operand, conjuncts)),
        other => conjuncts.push(other),
    }
}

/// Returns `expression` without the `NOT`s around it, and whether their number is odd.
fn strip_negations(mut expression: &Expr) -> (&Expr, bool) {
    let mut is_negated = false;
    while let Expr::Not(operand) = expression {
        (expression, is_negated) = (operand, !is_negated);
    }
    (expression, is_negated)
}

/// Returns a node that is empty exactly if `node` is. The select list does not matter, and must not raise errors.
fn remove_select_list(node: Node) -> Node {
    let is_positive = |limit: &ScalarExpr| limit.as_literal().and_then(|value| value.as_int()) > Some(0);
    match node {
        Node::Unary { input, operator: Operator::Map(_) | Operator::Order(_) | Operator::Distinct(_) } => {
            remove_select_list(*input)
        }
        Node::Unary { input, operator: Operator::TopK(top_k) }
            if top_k.offset.is_none() && top_k.limit.iter().all(is_positive) =>
        {
            remove_select_list(*input)
        }
        other => other,
    }
}

fn build_aggregate(function: AggregateFunction, arguments: Vec<ScalarExpr>) -> AggregateExpr {
    AggregateExpr { function, arguments, is_distinct: false, filter: None }
}

fn get_only_column<T>(mut columns: Vec<T>) -> SqlResult<T> {
    let column = columns.pop().filter(|_| columns.is_empty());
    column.ok_or_else(|| build_syntax_error("subquery must return only one column"))
}

impl Binder<'_> {
    /// Filters `input`, whose columns are in the innermost frame, by `condition`.
    pub(super) fn bind_where(&mut self, input: Node, condition: Option<&Expr>) -> SqlResult<Node> {
        let mut conjuncts = Vec::new();
        condition.into_iter().for_each(|condition| split_conjuncts(condition, &mut conjuncts));
        // Conjuncts without a subquery come first, so that subqueries run only for the rows that pass them.
        let (mut plain, mut joins, mut dependent) = (Vec::new(), Vec::new(), Vec::new());
        self.bind_in_clause(Clause::new("WHERE"), |binder| {
            for conjunct in conjuncts {
                let (mut predicates, own_joins) = (Vec::new(), binder.bind_filtering_joins(conjunct)?);
                if own_joins.is_empty() {
                    binder.bind_condition(conjunct, "WHERE")?.split_conjuncts(&mut predicates);
                }
                match binder.take_steps() {
                    steps if steps.is_empty() && own_joins.is_empty() => plain.extend(predicates),
                    steps if own_joins.is_empty() => dependent.push((steps, predicates)),
                    steps => joins.push((steps, own_joins)),
                }
            }
            Ok(())
        })?;
        self.stored.type_lookup.record_filter(&plain, |id| input.list_columns().contains(id));
        self.protect_correlated_filter(&input, &mut plain)?;
        let mut node = input.filter(plain);
        for (steps, own_joins) in joins {
            node = attach_steps(node, steps);
            node = own_joins.into_iter().fold(node, |node, (kind, test)| node.join(kind, test.node, test.conditions));
        }
        node =
            dependent.into_iter().fold(node, |node, (steps, predicates)| attach_steps(node, steps).filter(predicates));
        let mut postponed = Postponement::extract_below_filters(&mut node);
        self.extract_document_fields(&mut node, &mut postponed.steps)?;
        Ok(attach_steps(node, postponed.steps))
    }

    /// Returns the semi or anti joins that are equivalent to filtering by `conjunct`, or none.
    fn bind_filtering_joins(&mut self, conjunct: &Expr) -> SqlResult<Vec<(JoinKind, Existence)>> {
        match strip_negations(conjunct) {
            (Expr::Exists(query), is_negated) => {
                Ok(vec![(if is_negated { JoinKind::Anti } else { JoinKind::Semi }, self.bind_existence(query)?)])
            }
            (Expr::QuantifiedQuery { operator, left, query, is_all }, is_negated) => {
                let is_anti = is_negated != *is_all;
                let test = self.bind_any_test(operator, left, query, *is_all, is_anti)?;
                let kind = if is_anti { JoinKind::Anti } else { JoinKind::Semi };
                Ok(std::iter::once(test.is_true).chain(test.is_unknown).map(|test| (kind, test)).collect())
            }
            _ => Ok(Vec::new()),
        }
    }

    fn bind_unordered_subquery(&mut self, query: &Query) -> SqlResult<(Node, Vec<ScopeColumn>)> {
        self.bind_subquery(query).map(|(node, columns)| (node.discard_order(), columns))
    }

    fn bind_subquery(&mut self, query: &Query) -> SqlResult<(Node, Vec<ScopeColumn>)> {
        let clause = self.get_frame().clause;
        if !clause.allows_subqueries {
            return Err(SqlError::unsupported(format_args!("a subquery in {}", clause.name)));
        }
        self.count_relation()?;
        self.bind_relation(query)
    }

    fn bind_existence(&mut self, query: &Query) -> SqlResult<Existence> {
        let node = remove_select_list(self.bind_subquery(query)?.0);
        Ok(Existence { node, conditions: Vec::new() })
    }

    /// Binds `left operator ANY (query)`, or the negation of `left operator ALL (query)`.
    fn bind_any_test(
        &mut self,
        operator: &str,
        left: &Expr,
        query: &Query,
        is_all: bool,
        needs_unknown: bool,
    ) -> SqlResult<AnyTest> {
        let left = self.bind_fields(left)?.into_iter().map(|value| self.evaluate_once(value));
        let left = left.collect::<SqlResult<Vec<_>>>()?;
        let (mut node, columns) = self.bind_unordered_subquery(query)?;
        if left.len() != columns.len() {
            let quantity = if left.len() < columns.len() { "many" } else { "few" };
            return Err(build_syntax_error(format!("subquery has too {quantity} columns")));
        }
        let negated_operator =
            Comparison::from_symbol(operator).filter(|_| is_all).map(|symbol| symbol.negate().get_symbol());
        let right = columns.iter().map(ScopeColumn::to_value).collect();
        let mut condition = self.compare_rows(negated_operator.unwrap_or(operator), left, right)?;
        if is_all && negated_operator.is_none() {
            condition = ScalarExpr::new_not(condition);
        }
        // A comparison is NULL exactly if an operand is, and each operand can be tested without a nested loop.
        let nullable_parts = match condition.as_comparison() {
            _ if !needs_unknown => Vec::new(),
            Some((_, left, right)) => [left, right].into_iter().filter(|operand| self.is_nullable(operand)).collect(),
            None => vec![&condition],
        };
        if !nullable_parts.is_empty() && node.is_correlated() && node.is_volatile() {
            return Ok(self.count_comparisons(node, condition));
        }
        // The comparison can make `node` correlated, but all outer rows must see the same rows of a volatile one.
        if (!nullable_parts.is_empty() || (needs_unknown && node.is_volatile())) && !node.is_correlated() {
            node = self.share_node(node, list_ids(&columns))?;
        }
        let mut is_unknown = Vec::new();
        for part in nullable_parts {
            self.count_copies(super::count_nodes([part]))?;
            self.count_relation()?;
            is_unknown.push(Existence::new(self.copy_node(&node)?, ScalarExpr::new_is_null(part.clone())));
        }
        Ok(AnyTest { is_true: Existence::new(node, condition), is_unknown })
    }

    /// Tests `condition` in one pass over `node`, whose copies would have different rows.
    fn count_comparisons(&mut self, node: Node, condition: ScalarExpr) -> AnyTest {
        let count = build_aggregate(AggregateKind::Count.into(), Vec::new());
        let aggregates = [condition.clone(), ScalarExpr::new_is_null(condition)]
            .map(|filter| (self.allocate_column(false), AggregateExpr { filter: Some(filter), ..count.clone() }));
        let [is_true, is_unknown] = aggregates.each_ref().map(|(id, _)| {
            let (count, zero) = (ScalarExpr::Column(*id), ScalarExpr::new_literal(0i64));
            Existence {
                node: Node::new_unit(),
                conditions: vec![ScalarExpr::new_comparison(Comparison::Gt, count, zero)],
            }
        });
        let counts = node.apply(Operator::Reduce { keys: Vec::new(), aggregates: aggregates.into() });
        self.get_frame().steps.push(Step::Subquery(counts, Vec::new()));
        AnyTest { is_true, is_unknown: vec![is_unknown] }
    }

    /// Returns the answer to `test` as a Boolean that is never NULL.
    fn evaluate_existence(&mut self, mut test: Existence) -> ScalarExpr {
        let own_columns = ColumnSet::from_iter(test.node.list_columns());
        let outer_conditions = test.conditions.extract_if(.., |condition| !reads_any(condition, &own_columns));
        let mut conjuncts: Vec<_> =
            outer_conditions.map(|condition| ScalarExpr::new_call(Function::IsTrue, vec![condition])).collect();
        let marker = self.allocate_column(true);
        let node = test.node.filter(test.conditions).apply(Operator::Distinct(Vec::new()));
        self.get_frame()
            .steps
            .push(Step::Subquery(node.map(vec![(marker, ScalarExpr::new_literal(true))]), Vec::new()));
        conjuncts.push(ScalarExpr::new_not(ScalarExpr::new_is_null(ScalarExpr::Column(marker))));
        ScalarExpr::And(conjuncts)
    }

    pub(super) fn bind_exists(&mut self, query: &Query) -> SqlResult<Typed> {
        let test = self.bind_existence(query)?;
        Ok(Typed::new_bool(self.evaluate_existence(test)))
    }

    pub(super) fn bind_quantified_query(
        &mut self,
        operator: &str,
        left: &Expr,
        query: &Query,
        is_all: bool,
    ) -> SqlResult<Typed> {
        let test = self.bind_any_test(operator, left, query, is_all, true)?;
        let is_true = self.evaluate_existence(test.is_true);
        let is_unknown = test.is_unknown.into_iter().map(|test| self.evaluate_existence(test)).collect();
        let any =
            ScalarExpr::Or(vec![is_true, ScalarExpr::And(vec![ScalarExpr::Or(is_unknown), ScalarExpr::new_null()])]);
        Ok(Typed::new_bool(if is_all { ScalarExpr::new_not(any) } else { any }))
    }

    pub(super) fn bind_scalar_subquery(&mut self, query: &Query) -> SqlResult<Typed> {
        get_only_column(self.bind_row_subquery(query)?)
    }

    /// Returns the fields of the only row of `query`, which are NULL if it has no row.
    pub(super) fn bind_row_subquery(&mut self, query: &Query) -> SqlResult<Vec<Typed>> {
        let (mut node, columns) = self.bind_unordered_subquery(query)?;
        let values = columns.iter().map(|column| self.read_column(column.id, column.scalar_type));
        let mut values = values.collect::<SqlResult<Vec<_>>>()?;
        columns.iter().for_each(|column| self.columns[column.id].is_nullable = true);
        if let Some((grouped, results)) = self.split_aggregate_subquery(&mut node, &values) {
            (node, values) = (grouped, results);
        } else if node.find_key(&[]).is_none() {
            // The error is part of the expression, so it is not raised in a branch of CASE that is not taken.
            let row_count = self.allocate_column(true);
            let mut aggregates = vec![(row_count, build_aggregate(AggregateKind::Count.into(), Vec::new()))];
            for value in &mut values {
                let id = self.allocate_column(true);
                aggregates.push((id, build_aggregate(AggregateKind::Min.into(), vec![value.expression.take()])));
                value.expression = check_row_count(row_count, self.read_column(id, value.scalar_type)?.expression);
            }
            node = node.apply(Operator::Reduce { keys: Vec::new(), aggregates });
        } else {
            self.postpone_select_list(&mut node, &mut values);
        }
        self.get_frame().steps.push(Step::Subquery(node, Vec::new()));
        Ok(values)
    }

    /// Moves the outputs of the one-row `node` that can reject a value into `values`, which the outer query
    /// evaluates only when it needs them.
    fn postpone_select_list(&mut self, node: &mut Node, values: &mut [Typed]) {
        let Node::Unary { operator: Operator::Map(outputs), .. } = node else { return };
        for value in values {
            let output = outputs.iter_mut().find(|(id, _)| value.expression.as_column() == Some(*id));
            if let Some((_, output)) = output.filter(|(_, output)| output.can_reject_row() && !output.is_volatile()) {
                // The column remains, and tells whether the subquery has a row.
                let postponed = std::mem::replace(output, ScalarExpr::new_literal(true));
                value.expression = ScalarExpr::new_if(value.expression.take(), postponed, ScalarExpr::new_null());
            }
        }
    }

    /// If `node` is a correlated aggregation without `GROUP BY`, returns one that has no row for an empty input, and
    /// `values` in terms of its aggregates. The left join that adds the subquery then supplies the missing rows,
    /// which saves a second join. An uncorrelated one is split if its select list can reject a value, as
    /// `1 / count(*)` can, so that the list is evaluated only when an outer row needs it.
    fn split_aggregate_subquery(&mut self, node: &mut Node, values: &[Typed]) -> Option<(Node, Vec<Typed>)> {
        let Node::Unary { input, operator: Operator::Map(outputs) } = node else { return None };
        let is_correlated = input.is_correlated();
        let Node::Unary { operator: Operator::Reduce { keys, aggregates }, .. } = &mut **input else { return None };
        let output_ids: ColumnSet = outputs.iter().map(|(id, _)| *id).collect();
        let can_reject = outputs.iter().any(|(_, output)| output.can_reject_row());
        if !(is_correlated || can_reject)
            || !keys.is_empty()
            || outputs.iter().any(|(_, output)| reads_any(output, &output_ids) || output.is_volatile())
        {
            return None;
        }
        let is_count =
            |id| aggregates.iter().any(|(other, call)| *other == id && call.function.kind == AggregateKind::Count);
        let mut results = Vec::new();
        for value in values {
            let (_, output) = outputs.iter().find(|(id, _)| value.expression.as_column() == Some(*id))?;
            let mut result = output.clone();
            result.replace_columns(|id| match ScalarExpr::Column(id) {
                count if is_correlated && is_count(id) => {
                    ScalarExpr::Coalesce(vec![count, ScalarExpr::new_literal(0i64)])
                }
                other => other,
            });
            results.push(Typed::new(result, value.scalar_type));
        }
        if is_correlated {
            keys.push((self.allocate_column(true), ScalarExpr::new_literal(true)));
        }
        Some((std::mem::replace(input, Node::new_unit()), results))
    }

    pub(super) fn bind_array_subquery(&mut self, query: &Query) -> SqlResult<Typed> {
        let (mut node, columns) = self.bind_subquery(query)?;
        let column = get_only_column(columns)?;
        let element = self.coerce_all(vec![column.to_value()], &[column.scalar_type.without_modifier()])?;
        let mut aggregate = build_aggregate(AggregateKind::ArrayAgg.into(), element);
        aggregate.extend_order(&self.derive_order(&mut node, false).columns);
        let id = self.allocate_column(true);
        let aggregates = vec![(id, aggregate)];
        self.get_frame()
            .steps
            .push(Step::Subquery(node.apply(Operator::Reduce { keys: Vec::new(), aggregates }), Vec::new()));
        let empty_array = ScalarExpr::new_call(Function::MakeArray, Vec::new());
        let array_type: ScalarType = column.scalar_type.to_array()?;
        let array = self.read_column(id, array_type)?.expression;
        Ok(Typed::new(ScalarExpr::Coalesce(vec![array, empty_array]), array_type))
    }
}

/// Returns `value`, or error 21000 if the column `row_count` exceeds one.
fn check_row_count(row_count: usize, value: ScalarExpr) -> ScalarExpr {
    let message = "more than one row returned by a subquery used as an expression";
    ScalarExpr::new_if(
        ScalarExpr::new_comparison(Comparison::Gt, ScalarExpr::Column(row_count), ScalarExpr::new_literal(1i64)),
        ScalarExpr::Error(SqlError::new(tidemark_repr::SqlState::CARDINALITY_VIOLATION, message)),
        value,
    )
}
