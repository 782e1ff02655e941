//! Scalar expressions.

use tidemark_expr::{
    CastContext, Comparison, ContextValue, Function, Resolution, ScalarExpr, find_common_type, resolve_operator,
};
use tidemark_repr::memory::check_copy_growth;
use tidemark_repr::work::try_retain_constant;
use tidemark_repr::{Arena, Datum, Numeric, ScalarType, SqlError, SqlResult, SqlState};

use super::guard::{Precondition, test_false, test_not_null, test_true};
use super::scope::{Clause, Frame, Scope, Step};
use super::{Binder, Typed, build_syntax_error, list_types};
use crate::ast::{Expr, QueryBody};

impl Binder<'_> {
    pub(super) fn bind_expression(&mut self, expression: &Expr) -> SqlResult<Typed> {
        check_copy_growth();
        let has_sibling = std::mem::take(&mut self.derived_names.has_operand);
        let earlier_count = self.stable_call_count;
        // With grouping sets, PostgreSQL's second evaluation of a subquery shows: it is not NULL where the key is.
        let has_sets = self.frames.last().is_some_and(|frame| frame.has_grouping_sets);
        let value = match self
            .find_subquery_key(expression)
            .filter(|key| key.is_catalog_lookup || key.is_required || !has_sets)
        {
            Some(key) => Ok(key.column.clone()),
            None => self
                .bind_syntax(expression)
                .map(|value| self.replace_set_key(value, self.stable_call_count > earlier_count)),
        };
        value.inspect(|value| self.record_collation(value, has_sibling))
    }

    fn bind_syntax(&mut self, expression: &Expr) -> SqlResult<Typed> {
        match expression {
            Expr::Null => Ok(Typed::new(ScalarExpr::new_null(), ScalarType::Unknown)),
            Expr::Bool(value) => Ok(Typed::new_bool(ScalarExpr::new_literal(*value))),
            Expr::Number(text) => bind_number(text),
            Expr::String(text) => Ok(Typed::new(ScalarExpr::new_literal(text.as_str()), ScalarType::Unknown)),
            Expr::Parameter(index) => self.bind_parameter(*index),
            Expr::Default => Err(build_syntax_error("DEFAULT is not allowed in this context")),
            Expr::Column { relation, name } => self.resolve_column(relation.as_ref(), name),
            Expr::CollatedColumn(name) => self.resolve_collated_column(name),
            Expr::RowField { relation, index } => self.bind_row_field(relation, *index),
            Expr::Wildcard(_) => Err(SqlError::unsupported("a whole-row reference inside an expression")),
            Expr::Prefix { operator, operand } => self.bind_operator(operator, &[operand]),
            Expr::Binary { operator, left, right } => self.bind_binary(operator, left, right),
            Expr::Subscript { operand, index, end, is_chained } => {
                self.bind_subscript(operand, index, end.as_deref(), *is_chained)
            }
            Expr::And(operands) => self.bind_connective(operands, "AND", ScalarExpr::And, test_false),
            Expr::Or(operands) => self.bind_connective(operands, "OR", ScalarExpr::Or, test_true),
            Expr::Not(operand) => self.bind_negation(operand),
            Expr::IsNull { operand, is_negated } => self.bind_is_null(operand, *is_negated),
            Expr::IsBool { operand, value: Some(true) } => self.bind_test(operand, "IS TRUE", Function::IsTrue),
            Expr::IsBool { operand, value: Some(false) } => self.bind_test(operand, "IS FALSE", Function::IsFalse),
            Expr::IsBool { operand, value: None } => self.bind_test(operand, "IS UNKNOWN", Function::IsNull),
            Expr::IsDistinct { left, right } => self.bind_is_distinct(left, right),
            Expr::Between { operand, low, high, is_symmetric } => {
                self.bind_between(operand, [low, high], *is_symmetric)
            }
            Expr::InList { operand, list, end } => self.bind_in_list(operand, list, *end),
            Expr::QuantifiedArray { operator, left, array, is_all } => {
                self.bind_quantified_array(operator, left, array, *is_all)
            }
            Expr::QuantifiedQuery { operator, left, query, is_all } => {
                self.bind_quantified_query(operator, left, query, *is_all)
            }
            Expr::Exists(query) => self.bind_exists(query),
            Expr::Subquery(query) => self.bind_scalar_subquery(query),
            Expr::ArraySubquery(query) => self.bind_array_subquery(query),
            Expr::Case { operand, branches, otherwise } => {
                self.bind_case(operand.as_deref(), branches, otherwise.as_deref())
            }
            Expr::Cast { operand, target } => self.bind_cast(operand, *target),
            Expr::Function(call) => self.bind_function(call),
            Expr::Array(elements) => self.bind_array(elements),
            Expr::Row(fields) => self.bind_row(fields),
            Expr::SetConfig(arguments) => self.bind_set_config(arguments),
            Expr::Field { operand, name } => self.bind_field(operand, name),
        }
    }

    pub(super) fn bind_expressions<'e>(&mut self, list: impl IntoIterator<Item = &'e Expr>) -> SqlResult<Vec<Typed>> {
        list.into_iter().map(|expression| self.bind_expression(expression)).collect()
    }

    /// Binds the Boolean argument of `subject`.
    pub(super) fn bind_condition(&mut self, expression: &Expr, subject: &str) -> SqlResult<ScalarExpr> {
        let value = self.bind_expression(expression)?;
        self.coerce_argument(value, ScalarType::Bool, subject)
    }

    /// Binds an expression of `clause` that reads no column, and converts it with `convert`.
    pub(super) fn bind_constant(
        &mut self,
        expression: &Expr,
        clause: &'static str,
        convert: impl FnOnce(&mut Self, Typed) -> SqlResult<ScalarExpr>,
    ) -> SqlResult<ScalarExpr> {
        let (mut bound, _) =
            self.bind_in_frame(Frame::new(Scope::default(), Clause::new_scalar(clause)), |binder| {
                let value = binder.bind_expression(expression)?;
                convert(binder, value)
            })?;
        if !bound.list_columns().is_empty() {
            return Err(SqlError::unsupported(format_args!("a column reference in {clause}")));
        }
        bound.fold();
        Ok(bound)
    }

    fn bind_parameter(&mut self, index: usize) -> SqlResult<Typed> {
        if let Some(argument) = self.macro_arguments.as_ref().and_then(|arguments| arguments.get(index)) {
            return self.copy_value(&argument.clone());
        }
        self.has_parameters = true;
        if self.parameter_types.len() <= index {
            self.parameter_types.resize(index + 1, ScalarType::Unknown);
        }
        Ok(Typed::new(ScalarExpr::Parameter(index), self.parameter_types[index]))
    }

    pub(super) fn bind_operator(&mut self, operator: &str, operands: &[&Expr]) -> SqlResult<Typed> {
        let operands = self.bind_expressions(operands.iter().copied())?;
        self.apply_operator(operator, operands)
    }

    pub(super) fn apply_operator(&mut self, operator: &str, operands: Vec<Typed>) -> SqlResult<Typed> {
        let (operator, mut operands) = self.apply_name_collation(operator, operands)?;
        if let [left, right] = &mut operands[..]
            && Comparison::from_symbol(operator).is_some()
        {
            mark_shifted_clock(left, right.scalar_type);
            mark_shifted_clock(right, left.scalar_type);
        }
        let types = list_types(&operands);
        self.record_types.check_operands(&types)?;
        let resolution =
            resolve_operator(operator, &types, self.context.time_zone).map_err(|error| match types[..] {
                [ScalarType::MzTimestamp, ScalarType::Interval] => error.with_hint(
                    "Add the interval to the other operand, as in mz_now() < scanned_at + INTERVAL '15 minutes'.",
                ),
                _ => error,
            })?;
        // PostgreSQL has these for every pair of integer types, so it adds no cast that could be part of a grouping key.
        if matches!(operator, "=" | "<>" | "<" | "<=" | ">" | ">=" | "+" | "-" | "*" | "/")
            && types
                .iter()
                .chain(&resolution.argument_types)
                .all(|scalar_type| matches!(scalar_type, ScalarType::Int2 | ScalarType::Int4 | ScalarType::Int8))
        {
            operands
                .iter_mut()
                .zip(&resolution.argument_types)
                .for_each(|(operand, target)| operand.scalar_type = *target);
        }
        self.apply_resolution(resolution, operands)
    }

    pub(super) fn apply_resolution(&mut self, resolution: Resolution, mut arguments: Vec<Typed>) -> SqlResult<Typed> {
        for (argument, target) in arguments.iter_mut().zip(&resolution.argument_types) {
            self.mark_integer_cast(argument, *target);
        }
        self.count_stable_call(&resolution, &arguments);
        let ignores_lower_bound = match &resolution.function {
            Function::Builtin(builtin) => {
                builtin.get_name() == "array_slice" || resolution.result_type.get_element_type().is_none()
            }
            _ => false,
        };
        let arguments = match ignores_lower_bound {
            true => self.coerce_elements(arguments, &resolution.argument_types)?,
            false => self.coerce_all(arguments, &resolution.argument_types)?,
        };
        Ok(Typed::new(ScalarExpr::new_call(resolution.function, arguments), resolution.result_type))
    }

    /// Converts `values`, the alternatives of `construct`, to their common type.
    pub(super) fn unify_types(
        &mut self,
        construct: &str,
        mut values: Vec<Typed>,
    ) -> SqlResult<(Vec<ScalarExpr>, ScalarType)> {
        self.record_types.check_operands(&list_types(&values))?;
        let common = find_common_type(construct, &list_types(&values))?;
        values.iter_mut().for_each(|value| self.mark_integer_cast(value, common));
        let targets = vec![common; values.len()];
        Ok((self.coerce_all(values, &targets)?, common))
    }

    fn bind_connective(
        &mut self,
        operands: &[Expr],
        keyword: &str,
        build: fn(Vec<ScalarExpr>) -> ScalarExpr,
        is_decisive: fn(ScalarExpr) -> ScalarExpr,
    ) -> SqlResult<Typed> {
        let mut bound = Vec::new();
        for operand in operands {
            let precondition = Precondition { operands: &bound, is_decisive, needs_last: false };
            bound.push(self.bind_guarded_operand(precondition, |binder| binder.bind_condition(operand, keyword))?);
        }
        Ok(Typed::new_bool(build(bound)))
    }

    fn resolve_collated_column(&mut self, name: &str) -> SqlResult<Typed> {
        let value = self.resolve_column(None, name)?;
        if !value.scalar_type.get_element_type().unwrap_or(value.scalar_type).is_string() {
            let message = format!("collations are not supported by type {}", value.scalar_type);
            return Err(SqlError::new(SqlState::DATATYPE_MISMATCH, message));
        }
        Ok(value)
    }

    fn bind_negation(&mut self, operand: &Expr) -> SqlResult<Typed> {
        if matches!(
            operand,
            Expr::Function(_)
                | Expr::Cast { .. }
                | Expr::Case { .. }
                | Expr::IsDistinct { .. }
                | Expr::Exists(_)
                | Expr::Subquery(_)
                | Expr::QuantifiedQuery { .. }
        ) {
            return self.bind_test(operand, "NOT", Function::Not);
        }
        // PostgreSQL merges `NOT` into an operator, as in `NOT IN`. So that operator is not a key of a grouping set.
        let value = self.bind_syntax(operand)?;
        Ok(Typed::new_bool(ScalarExpr::new_call(
            Function::Not,
            vec![self.coerce_argument(value, ScalarType::Bool, "NOT")?],
        )))
    }

    fn bind_test(&mut self, operand: &Expr, keyword: &str, function: Function) -> SqlResult<Typed> {
        Ok(Typed::new_bool(ScalarExpr::new_call(function, vec![self.bind_condition(operand, keyword)?])))
    }

    /// Binds the operand of a `CASE`, which every branch reads.
    fn bind_case_operand(&mut self, operand: &Expr) -> SqlResult<Typed> {
        let value = self.bind_expression(operand)?;
        let value = self.resolve_unknown(value)?;
        self.evaluate_once(value)
    }

    /// Returns `value` in a form that may be copied: if it is volatile, as a column with one value for each row.
    pub(super) fn evaluate_once(&mut self, value: Typed) -> SqlResult<Typed> {
        if !value.expression.is_volatile() {
            return Ok(value);
        }
        let clause = self.get_frame().clause;
        if !clause.allows_subqueries {
            return Err(SqlError::unsupported(format_args!("a volatile operand of CASE or IN in {}", clause.name)));
        }
        self.count_relation()?;
        let id = self.allocate_column(true);
        self.get_frame().steps.push(Step::Value(id, value.expression));
        self.read_column(id, value.scalar_type)
    }

    /// Binds a part of a `CASE` that follows `conditions`, of which the last must be true if `is_result` is.
    fn bind_case_part(&mut self, part: &Expr, conditions: &[ScalarExpr], is_result: bool) -> SqlResult<Typed> {
        let precondition = Precondition { operands: conditions, is_decisive: test_true, needs_last: is_result };
        self.bind_guarded(precondition, |binder| binder.bind_expression(part))
    }

    /// Binds the operands of `COALESCE`.
    pub(super) fn bind_alternatives(&mut self, operands: &[Expr]) -> SqlResult<Vec<Typed>> {
        let (mut values, mut types) = (Vec::new(), Vec::new());
        for operand in operands {
            let precondition = Precondition { operands: &values, is_decisive: test_not_null, needs_last: false };
            let value = self.bind_guarded(precondition, |binder| binder.bind_expression(operand))?;
            values.push(value.expression);
            types.push(value.scalar_type);
        }
        Ok(values.into_iter().zip(types).map(|(value, scalar_type)| Typed::new(value, scalar_type)).collect())
    }

    fn bind_case(
        &mut self,
        operand: Option<&Expr>,
        branches: &[(Expr, Expr)],
        otherwise: Option<&Expr>,
    ) -> SqlResult<Typed> {
        let operand = operand.map(|operand| self.bind_case_operand(operand)).transpose()?;
        let (mut conditions, mut results) = (Vec::new(), Vec::new());
        for (condition, result) in branches {
            let mut condition = self.bind_case_part(condition, &conditions, false)?;
            if let Some(operand) = &operand {
                let operands = vec![self.copy_value(operand)?, condition];
                condition = self.apply_operator("=", operands)?;
            }
            conditions.push(self.coerce_argument(condition, ScalarType::Bool, "CASE/WHEN")?);
            results.push(self.bind_case_part(result, &conditions, true)?);
        }
        // PostgreSQL considers the type of ELSE first.
        results.insert(0, self.bind_case_part(otherwise.unwrap_or(&Expr::Null), &conditions, false)?);
        let (mut results, scalar_type) = self.unify_types("CASE", results)?;
        let otherwise = results.remove(0);
        let expression = self.build_case(conditions.into_iter().zip(results).collect(), otherwise)?;
        // Only CASE makes an expression much higher than its syntax.
        super::check_expression_height(&expression).map(|()| Typed::new(expression, scalar_type))
    }

    /// Nests `branches` as conditionals. A long list is halved, which keeps the height logarithmic.
    fn build_case(
        &mut self,
        mut branches: Vec<(ScalarExpr, ScalarExpr)>,
        otherwise: ScalarExpr,
    ) -> SqlResult<ScalarExpr> {
        const MAX_CHAIN_LENGTH: usize = 32;
        if branches.len() <= MAX_CHAIN_LENGTH {
            let chain = branches.into_iter().rev();
            return Ok(chain.fold(otherwise, |rest, (condition, result)| ScalarExpr::new_if(condition, result, rest)));
        }
        let second_half = branches.split_off(branches.len() / 2);
        self.count_copies(super::count_nodes(branches.iter().map(|(condition, _)| condition)))?;
        let is_in_first_half = ScalarExpr::Or(branches.iter().map(|(condition, _)| condition.clone()).collect());
        let first_half = self.build_case(branches, ScalarExpr::new_null())?;
        Ok(ScalarExpr::new_if(is_in_first_half, first_half, self.build_case(second_half, otherwise)?))
    }

    pub(super) fn bind_cast(&mut self, operand: &Expr, target: ScalarType) -> SqlResult<Typed> {
        if let (Expr::Array(elements), Some(element_type)) = (operand, target.get_element_type()) {
            let mut converted = Vec::new();
            for element in self.bind_expressions(elements)? {
                if matches!(element.scalar_type, ScalarType::Array(_)) {
                    return Err(SqlError::unsupported("a multidimensional array"));
                }
                converted.push(self.coerce_value(element, element_type, CastContext::Explicit)?);
            }
            return Ok(Typed::new(ScalarExpr::new_call(Function::MakeArray, converted), target));
        }
        let value = self.bind_expression(operand)?;
        self.cast_value(value, target)
    }

    fn cast_value(&mut self, mut value: Typed, target: ScalarType) -> SqlResult<Typed> {
        self.mark_integer_cast(&mut value, target);
        Ok(Typed::new(self.coerce_value(value, target, CastContext::Explicit)?, target))
    }

    /// Returns what replaces the conversion of the `int2vector` `value` to an array, which would lose its lower bound.
    pub(super) fn refuse_lower_bound(&self, value: ScalarExpr) -> SqlResult<ScalarExpr> {
        let error = SqlError::unsupported("an array with the lower bound 0")
            .with_hint("Use the int2vector without a cast, or ARRAY(SELECT unnest(...)) for its elements.");
        // Only a view of format 1 can have one, and it must keep its rows.
        if self.stored.is_existing_view {
            return Ok(value);
        }
        let is_new_definition = self.stored.literal_zone.is_some();
        if is_new_definition {
            return Err(error);
        }
        // psql has this cast in queries of empty catalogs, so only a value fails.
        Ok(ScalarExpr::new_if(ScalarExpr::new_is_null(value), ScalarExpr::new_null(), ScalarExpr::Error(error)))
    }

    /// Binds an array whose elements or bounds are read. An `int2vector` that is cast to `smallint[]` keeps its
    /// type, which stands for its lower bound of 0.
    pub(super) fn bind_array_operand(&mut self, expression: &Expr) -> SqlResult<Typed> {
        match expression {
            Expr::Cast { operand, target }
                if target.get_element_type() == Some(ScalarType::Int2) && !matches!(**operand, Expr::Array(_)) =>
            {
                let value = self.bind_expression(operand)?;
                if value.scalar_type == ScalarType::Int2Vector { Ok(value) } else { self.cast_value(value, *target) }
            }
            other => self.bind_expression(other),
        }
    }

    /// Binds the arguments of the scalar or table function `name`.
    pub(super) fn bind_arguments(&mut self, name: &str, arguments: &[Expr]) -> SqlResult<Vec<Typed>> {
        match name {
            "coalesce" => self.bind_alternatives(arguments),
            "array_length"
            | "array_lower"
            | "array_upper"
            | "array_position"
            | "array_to_string"
            | "cardinality"
            | "generate_subscripts"
            | "unnest" => arguments.iter().map(|argument| self.bind_array_operand(argument)).collect(),
            _ => self.bind_expressions(arguments),
        }
    }

    fn bind_array(&mut self, elements: &[Expr]) -> SqlResult<Typed> {
        if elements.is_empty() {
            return Err(SqlError::new(SqlState::INDETERMINATE_DATATYPE, "cannot determine type of empty array")
                .with_hint("Explicitly cast to the desired type, for example ARRAY[]::integer[]."));
        }
        let elements = self.bind_expressions(elements)?;
        self.record_types.check_operands(&list_types(&elements))?;
        let element_type = find_common_type("ARRAY", &list_types(&elements))?.without_modifier();
        let targets = vec![element_type; elements.len()];
        let elements = self.coerce_all(elements, &targets)?;
        Ok(Typed::new(ScalarExpr::new_call(Function::MakeArray, elements), element_type.to_array()?))
    }

    fn bind_subscript(
        &mut self,
        operand: &Expr,
        index: &Expr,
        end: Option<&Expr>,
        is_chained: bool,
    ) -> SqlResult<Typed> {
        let mut operands = vec![self.bind_array_operand(operand)?];
        let is_array = operands[0].scalar_type.get_element_type().is_some();
        if is_array && is_chained {
            return Err(SqlError::unsupported("a multidimensional array subscript"));
        }
        for mut bound in self.bind_expressions([index].into_iter().chain(end))? {
            if is_array {
                bound =
                    Typed::new(self.coerce_argument(bound, ScalarType::Int4, "an array subscript")?, ScalarType::Int4);
            }
            operands.push(bound);
        }
        if operands[0].scalar_type == ScalarType::Name && end.is_none() {
            return self.expand_macro(
                "CASE WHEN $2 BETWEEN 0 AND 63 THEN substr($1::text, $2 + 1, 1)::\"char\" END",
                operands,
            );
        }
        if end.is_some() { self.apply_function("array_slice", operands) } else { self.apply_operator("[]", operands) }
    }

    fn bind_field(&mut self, operand: &Expr, name: &str) -> SqlResult<Typed> {
        let record = self.bind_expression(operand)?.expression;
        let fields = record.as_column().and_then(|id| self.record_fields.get(&id));
        let fields = fields.ok_or_else(|| SqlError::unsupported("field selection from this expression"))?;
        let Some(index) = fields.iter().position(|field| field.name == name) else {
            let message = format!("could not identify column \"{name}\" in record data type");
            return Err(SqlError::new(SqlState::UNDEFINED_COLUMN, message));
        };
        // A record is stored like an array, so a subscript reads its field.
        let array = Typed::new(record, fields[index].scalar_type.to_array()?);
        self.apply_operator("[]", vec![array, Typed::new(ScalarExpr::new_literal(index as i64 + 1), ScalarType::Int4)])
    }
}

/// Makes `value` comparable with a date or a timestamp of `other_type` if it is `mz_now()` plus or minus integers.
fn mark_shifted_clock(value: &mut Typed, other_type: ScalarType) {
    use ScalarType::{Date, Int8, MzTimestamp, Timestamp, TimestampTz};
    let mut operand = &value.expression;
    while let ScalarExpr::Call { function: Function::Builtin(builtin), arguments } = operand
        && let ("+" | "-", [left, _]) = (builtin.get_name(), &arguments[..])
    {
        operand = left;
    }
    if matches!(
        (operand, value.scalar_type, other_type.without_modifier()),
        (ScalarExpr::Context(ContextValue::MzNow), Int8, Date | Timestamp | TimestampTz)
    ) {
        value.scalar_type = MzTimestamp;
    }
}

fn bind_number(text: &str) -> SqlResult<Typed> {
    let arena = Arena::new();
    let (datum, scalar_type) = match text.parse::<i64>() {
        Ok(value) if i32::try_from(value).is_ok() => (Datum::Int(value), ScalarType::Int4),
        Ok(value) => (Datum::Int(value), ScalarType::Int8),
        Err(_) => (Numeric::parse(text, &arena)?.into(), ScalarType::NUMERIC),
    };
    // An exponent can give a short literal over 100,000 digits.
    if !try_retain_constant(arena.get_row_bytes()) {
        return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, "the constants of the statement are too large"));
    }
    Ok(Typed::new(ScalarExpr::new_literal(datum), scalar_type))
}

/// Returns the name of the result column for `expression` without an alias.
pub(super) fn derive_column_name(expression: &Expr) -> &str {
    find_name(expression).unwrap_or(match expression {
        Expr::Cast { target, .. } => target.get_name(),
        Expr::Case { .. } => "case",
        _ => "?column?",
    })
}

/// Returns the name that `expression` also passes to a cast or `CASE` around it.
fn find_name(expression: &Expr) -> Option<&str> {
    match expression {
        Expr::Column { name, .. } | Expr::Field { name, .. } => Some(name),
        Expr::Function(call) => Some(&call.name),
        Expr::Cast { operand, .. } | Expr::Subscript { operand, .. } => find_name(operand),
        Expr::Case { otherwise, .. } => find_name(otherwise.as_deref()?),
        Expr::Array(_) | Expr::ArraySubquery(_) => Some("array"),
        Expr::Row(_) => Some("row"),
        Expr::Exists(_) => Some("exists"),
        Expr::Subquery(query) => find_first_column_name(&query.body),
        _ => None,
    }
}

fn find_first_column_name(body: &QueryBody) -> Option<&str> {
    match body {
        QueryBody::Select(select) => {
            let item = select.items.first()?;
            Some(item.alias.as_deref().unwrap_or_else(|| derive_column_name(&item.expression)))
        }
        QueryBody::Values(_) => Some("column1"),
        QueryBody::Nested(query) => find_first_column_name(&query.body),
        QueryBody::SetOperation { left, .. } => find_first_column_name(left),
    }
}
