//! Comparisons of values and of rows: operators, `BETWEEN`, `IN`, `ANY`, `ALL` and the `IS` tests.

use tidemark_expr::{CastContext, Comparison, Function, ScalarExpr, find_common_type, resolve_operator};
use tidemark_repr::{ScalarType, SqlError, SqlResult, SqlState};

use super::scope::Clause;
use super::{Binder, Typed, build_syntax_error, list_types};
use crate::ast::{Expr, TextOffset};
use crate::logical::ColumnId;

/// Returns the conjunction of `operands`, without a wrapper around a single one.
fn build_conjunction(mut operands: Vec<ScalarExpr>) -> ScalarExpr {
    if operands.len() == 1 { operands.swap_remove(0) } else { ScalarExpr::And(operands) }
}

/// Builds `record IS NULL`, which holds if every field is NULL, or `record IS NOT NULL`, which holds if none is.
fn test_record_fields(record: ScalarExpr, is_negated: bool) -> ScalarExpr {
    let quantify = if is_negated { Function::Any } else { Function::All };
    let has_nulls =
        ScalarExpr::new_call(quantify(Box::new(Function::IsNotDistinct)), vec![ScalarExpr::new_null(), record]);
    let has_nulls = ScalarExpr::Coalesce(vec![has_nulls, ScalarExpr::new_literal(true)]);
    if is_negated { ScalarExpr::new_not(has_nulls) } else { has_nulls }
}

fn pair_fields(left: Vec<Typed>, right: Vec<Typed>) -> SqlResult<impl DoubleEndedIterator<Item = (Typed, Typed)>> {
    if left.len() != right.len() {
        return Err(build_syntax_error("unequal number of entries in row expressions"));
    }
    Ok(left.into_iter().zip(right))
}

impl Binder<'_> {
    /// Binds the fields of a row constructor, or any other expression as a row of one field.
    pub(super) fn bind_fields(&mut self, expression: &Expr) -> SqlResult<Vec<Typed>> {
        match expression {
            Expr::Row(fields) => {
                // PostgreSQL folds only some tests of rows.
                self.stable_call_count += 1;
                self.bind_expressions(fields)
            }
            other => self.bind_expressions([other]),
        }
    }

    pub(super) fn copy_values(&mut self, values: &[Typed]) -> SqlResult<Vec<Typed>> {
        values.iter().map(|value| self.copy_value(value)).collect()
    }

    pub(super) fn bind_binary(&mut self, operator: &str, left: &Expr, right: &Expr) -> SqlResult<Typed> {
        let (left, right) = match (left, right) {
            (Expr::Row(_), Expr::Row(_)) => (self.bind_fields(left)?, self.bind_fields(right)?),
            (Expr::Row(_), Expr::Subquery(query)) => (self.bind_fields(left)?, self.bind_row_subquery(query)?),
            _ => return self.bind_operator(operator, &[left, right]),
        };
        self.compare_rows(operator, left, right).map(Typed::new_bool)
    }

    fn compare_values(&mut self, operator: &str, left: Typed, right: Typed) -> SqlResult<ScalarExpr> {
        let result = self.apply_operator(operator, vec![left, right])?;
        self.coerce_argument(result, ScalarType::Bool, "a comparison")
    }

    /// Compares two rows field by field.
    pub(super) fn compare_rows(
        &mut self,
        operator: &str,
        left: Vec<Typed>,
        right: Vec<Typed>,
    ) -> SqlResult<ScalarExpr> {
        let field_count = left.len();
        let pairs = pair_fields(left, right)?;
        let strict_operator = match Comparison::from_symbol(operator) {
            Some(Comparison::Lt | Comparison::LtEq) if field_count > 1 => "<",
            Some(Comparison::Gt | Comparison::GtEq) if field_count > 1 => ">",
            None if field_count > 1 => return Err(SqlError::unsupported(format_args!("operator {operator} on rows"))),
            _ => {
                let results = pairs.map(|(left, right)| self.compare_values(operator, left, right));
                let results = results.collect::<SqlResult<Vec<_>>>()?;
                return Ok(if operator == "<>" && field_count > 1 {
                    ScalarExpr::Or(results)
                } else {
                    build_conjunction(results)
                });
            }
        };
        // One alternative for each field: all earlier fields are equal and this one decides.
        let (mut alternatives, mut equalities) = (Vec::new(), Vec::new());
        for (index, (left, right)) in pairs.enumerate() {
            let (left_copy, right_copy) = (self.copy_value(&left)?, self.copy_value(&right)?);
            let decider = if index + 1 == field_count { operator } else { strict_operator };
            self.count_copies(super::count_nodes(&equalities))?;
            let conjuncts = [equalities.clone(), vec![self.compare_values(decider, left, right)?]];
            alternatives.push(build_conjunction(conjuncts.concat()));
            equalities.push(self.compare_values("=", left_copy, right_copy)?);
        }
        Ok(ScalarExpr::Or(alternatives))
    }

    pub(super) fn bind_is_null(&mut self, operand: &Expr, is_negated: bool) -> SqlResult<Typed> {
        let tests = self.bind_fields(operand)?.into_iter().map(|field| {
            if field.scalar_type == ScalarType::Record && !matches!(operand, Expr::Row(_)) {
                return test_record_fields(field.expression, is_negated);
            }
            let is_null = ScalarExpr::new_is_null(field.expression);
            if is_negated { ScalarExpr::new_not(is_null) } else { is_null }
        });
        Ok(Typed::new_bool(build_conjunction(tests.collect())))
    }

    pub(super) fn bind_is_distinct(&mut self, left: &Expr, right: &Expr) -> SqlResult<Typed> {
        let mut matches = Vec::new();
        for (left, right) in pair_fields(self.bind_fields(left)?, self.bind_fields(right)?)? {
            self.record_types.check_operands(&[left.scalar_type, right.scalar_type])?;
            let equality = resolve_operator("=", &[left.scalar_type, right.scalar_type], self.context.time_zone)?;
            let operands = self.coerce_all(vec![left, right], &equality.argument_types)?;
            matches.push(ScalarExpr::new_call(Function::IsNotDistinct, operands));
        }
        Ok(Typed::new_bool(ScalarExpr::new_not(build_conjunction(matches))))
    }

    pub(super) fn bind_between(&mut self, operand: &Expr, bounds: [&Expr; 2], is_symmetric: bool) -> SqlResult<Typed> {
        let operand = self.bind_fields(operand)?;
        let compare_bound = |binder: &mut Self, operator: &str, bound: &[Typed]| {
            let (left, right) = (binder.repeat_values(&operand)?, binder.repeat_values(bound)?);
            binder.compare_rows(operator, left, right)
        };
        // The first comparison can decide the type of a parameter that the second bound reads.
        let low = self.bind_fields(bounds[0])?;
        let is_above_low = compare_bound(self, ">=", &low)?;
        let high = self.bind_fields(bounds[1])?;
        let test = ScalarExpr::And(vec![is_above_low, compare_bound(self, "<=", &high)?]);
        if !is_symmetric {
            return Ok(Typed::new_bool(test));
        }
        let reversed = ScalarExpr::And(vec![compare_bound(self, ">=", &high)?, compare_bound(self, "<=", &low)?]);
        Ok(Typed::new_bool(ScalarExpr::Or(vec![test, reversed])))
    }

    pub(super) fn bind_in_list(&mut self, operand: &Expr, list: &[Expr], end: TextOffset) -> SqlResult<Typed> {
        let operand = self.bind_fields(operand)?;
        // As in PostgreSQL, the items that name no column of this query have one common type with the operand.
        let (mut rows, mut invariant_indexes) = (Vec::new(), Vec::new());
        for (index, item) in list.iter().enumerate() {
            let first_reference = self.references.len();
            rows.push(self.bind_fields(item)?);
            if rows[index].len() == 1 && !self.has_local_reference(first_reference) {
                invariant_indexes.push(index);
            }
        }
        let values = operand.iter().chain(invariant_indexes.iter().map(|index| &rows[*index][0]));
        let types: Vec<_> = values.map(|value| value.scalar_type).collect();
        if operand.len() == 1
            && invariant_indexes.len() > 1
            && let Ok(common) = find_common_type("IN", &types)
            && common.to_array().is_ok()
        {
            self.record_common_items(end, &invariant_indexes);
            let is_constant = |row: &Vec<Typed>| row[0].expression.list_columns().is_empty();
            if invariant_indexes.len() == rows.len() && rows.iter().all(is_constant) {
                let values: Vec<_> = operand.into_iter().chain(rows.into_iter().flatten()).collect();
                return self.build_membership_test(values).map(Typed::new_bool);
            }
            for index in invariant_indexes {
                let item = self.coerce_value(rows[index].remove(0), common, CastContext::Implicit)?;
                rows[index].push(Typed::new(item, common));
            }
        }
        let mut tests = Vec::new();
        for row in rows {
            let operand = self.copy_values(&operand)?;
            tests.push(self.compare_rows("=", operand, row)?);
        }
        Ok(Typed::new_bool(if tests.len() == 1 { tests.swap_remove(0) } else { ScalarExpr::Or(tests) }))
    }

    /// Returns whether one of the references from `first_reference` on is to a column of the innermost query.
    fn has_local_reference(&self, first_reference: usize) -> bool {
        let Some((innermost, outer)) = self.frames.split_last() else { return false };
        // The arguments of a function in `FROM` belong to the same query as the earlier entries.
        let is_in_from = innermost.clause.name == Clause::FROM_FUNCTION.name;
        let frames = outer.iter().rev().take_while(|frame| is_in_from && frame.is_lateral).chain([innermost]);
        let is_local = |id: &ColumnId| frames.clone().any(|frame| frame.scope.contains_column(*id));
        self.references[first_reference..].iter().any(is_local)
    }

    /// Builds `values[0] = ANY (ARRAY[values[1..]])`.
    fn build_membership_test(&mut self, mut values: Vec<Typed>) -> SqlResult<ScalarExpr> {
        self.record_types.check_operands(&list_types(&values))?;
        let common = find_common_type("IN", &list_types(&values))?;
        let equality = resolve_operator("=", &[values[0].scalar_type, common], self.context.time_zone)?;
        let operand = self.coerce_value(values.remove(0), equality.argument_types[0], CastContext::Implicit)?;
        let mut elements = Vec::new();
        for value in values {
            let element = Typed::new(self.coerce_value(value, common, CastContext::Implicit)?, common);
            elements.push(self.coerce_value(element, equality.argument_types[1], CastContext::Implicit)?);
        }
        let arguments = vec![operand, ScalarExpr::new_call(Function::MakeArray, elements)];
        Ok(ScalarExpr::new_call(Function::Any(Box::new(equality.function)), arguments))
    }

    pub(super) fn bind_quantified_array(
        &mut self,
        operator: &str,
        left: &Expr,
        array: &Expr,
        is_all: bool,
    ) -> SqlResult<Typed> {
        let build_error =
            |message| SqlError::new(SqlState::WRONG_OBJECT_TYPE, format!("op ANY/ALL (array) requires {message}"));
        let (left, array) = (self.bind_expression(left)?, self.bind_array_operand(array)?);
        self.record_types.check_operands(&[left.scalar_type, array.scalar_type])?;
        let left = self.guard_name(operator, left)?;
        let element_type = match array.scalar_type {
            ScalarType::Unknown => ScalarType::Unknown,
            other => other.get_element_type().ok_or_else(|| build_error("array on right side"))?,
        };
        let resolution = resolve_operator(operator, &[left.scalar_type, element_type], self.context.time_zone)?;
        if resolution.result_type != ScalarType::Bool {
            return Err(build_error("operator to yield boolean"));
        }
        let targets = [resolution.argument_types[0], resolution.argument_types[1].to_array()?];
        let quantify = if is_all { Function::All } else { Function::Any };
        let arguments = self.coerce_elements(vec![left, array], &targets)?;
        Ok(Typed::new_bool(ScalarExpr::new_call(quantify(Box::new(resolution.function)), arguments)))
    }
}
