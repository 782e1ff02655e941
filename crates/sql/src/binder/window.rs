//! Window functions, and table functions in a select list. Both are computed after grouping.

use tidemark_expr::{
    ColumnOrder, FrameBound, Function, JoinKind, ScalarExpr, TableFunction, WindowExpr, WindowFrame, is_aggregate,
    resolve_table_function,
};
use tidemark_repr::{Column, ScalarType, SqlError, SqlResult, SqlState};

use super::function::refuse_aggregate_clauses;
use super::scope::{Clause, Step, attach_steps};
use super::{Binder, Typed, list_types};
use crate::ast::{Expr, FunctionCall, WindowSpec};
use crate::catalog::check_column_count;
use crate::logical::{ColumnId, ColumnSet, Node, Operator, Window, reads_any};

pub(super) const WHOLE_FRAME: WindowFrame = WindowFrame { start: FrameBound::Unbounded, end: FrameBound::Unbounded };
const DEFAULT_FRAME: WindowFrame = WindowFrame { start: FrameBound::Unbounded, end: FrameBound::Peers };

/// A bound call of a table function.
pub(super) struct TableCall {
    pub function: TableFunction,
    pub arguments: Vec<ScalarExpr>,
    /// The result columns, then the ordinality column if there is one.
    pub columns: Vec<ColumnId>,
    /// In a select list, the column that holds all results as one record.
    pub record: Option<ColumnId>,
}

impl TableCall {
    pub fn attach(self, input: Node) -> Node {
        let fields = self.columns[..self.function.get_arity()].iter().copied().map(ScalarExpr::Column);
        let record = self.record.map(|id| (id, ScalarExpr::new_call(Function::MakeArray, fields.collect())));
        let operator = Operator::FlatMap { function: self.function, arguments: self.arguments, columns: self.columns };
        input.apply(operator).map(record.into_iter().collect())
    }
}

fn build_windowing_error(message: String) -> SqlError {
    SqlError::new(SqlState::WINDOWING_ERROR, message)
}

impl Binder<'_> {
    pub(super) fn bind_window_function(&mut self, call: &FunctionCall, spec: &WindowSpec) -> SqlResult<Typed> {
        let clause = self.get_frame().clause;
        if !clause.allows_windows {
            return Err(build_windowing_error(format!("window functions are not allowed in {}", clause.name)));
        }
        let spec = resolve_window(spec, &self.get_frame().named_windows)?;
        if let Some(value) = self.bind_distribution(call, &spec)? {
            return Ok(value);
        }
        let inner_clause = Clause { allows_aggregates: true, ..Clause::new("a window function call") };
        let (mut window, (function, scalar_type)) = self.bind_in_clause(inner_clause, |binder| {
            Ok((binder.bind_window(&spec)?, binder.bind_window_call(call, spec.frame.unwrap_or(DEFAULT_FRAME))?))
        })?;
        let id = self.allocate_column(true);
        match self.get_frame().steps.last_mut() {
            Some(Step::Window(last)) if last.partition_key == window.partition_key && last.order == window.order => {
                if let Some((existing, _)) = last.functions.iter().find(|(_, existing)| *existing == function) {
                    return Ok(Typed::new(ScalarExpr::Column(*existing), scalar_type));
                }
                last.functions.push((id, function));
                check_column_count(last.functions.len())?;
            }
            _ => {
                self.count_relation()?;
                window.functions.push((id, function));
                self.get_frame().steps.push(Step::Window(window));
            }
        }
        Ok(Typed::new(ScalarExpr::Column(id), scalar_type))
    }

    fn bind_window(&mut self, spec: &WindowSpec) -> SqlResult<Window> {
        let partition_key = self.bind_expressions(&spec.partition_by)?.into_iter().map(|key| key.expression).collect();
        let order = spec.order_by.iter().map(|item| {
            let direction = ColumnOrder { column: 0, descending: item.descending, nulls_first: item.nulls_first };
            Ok((self.bind_expression(&item.expression)?.expression, direction))
        });
        Ok(Window { partition_key, order: order.collect::<SqlResult<_>>()?, functions: Vec::new() })
    }

    fn bind_window_call(&mut self, call: &FunctionCall, frame: WindowFrame) -> SqlResult<(WindowExpr, ScalarType)> {
        let name = call.name.as_str();
        if is_aggregate(name) {
            if call.is_distinct || !call.order_by.is_empty() || call.within_group.is_some() {
                return Err(SqlError::unsupported("DISTINCT or ORDER BY in the arguments of a window function"));
            }
            let (aggregate, scalar_type) = self.bind_aggregate_call(call)?;
            return Ok((WindowExpr::Aggregate(aggregate, frame), scalar_type));
        }
        refuse_aggregate_clauses(call)?;
        match (name, call.arguments.as_slice()) {
            ("row_number", []) => Ok((WindowExpr::RowNumber, ScalarType::Int8)),
            ("rank", []) => Ok((WindowExpr::Rank, ScalarType::Int8)),
            ("dense_rank", []) => Ok((WindowExpr::DenseRank, ScalarType::Int8)),
            ("lag" | "lead", [value, rest @ ..]) if rest.len() <= 2 => self.bind_shift(name, value, rest),
            ("first_value" | "last_value", [value]) => {
                let value = self.bind_expression(value)?;
                let value = self.resolve_unknown(value)?;
                let build = if name == "first_value" { WindowExpr::FirstValue } else { WindowExpr::LastValue };
                Ok((build(value.expression, frame), value.scalar_type.without_modifier()))
            }
            (_, arguments) => Err(SqlError::unsupported(format_args!(
                "the window function {name} with {} arguments",
                arguments.len()
            ))),
        }
    }

    fn bind_shift(&mut self, name: &str, value: &Expr, rest: &[Expr]) -> SqlResult<(WindowExpr, ScalarType)> {
        let operands = self.bind_expressions([value, rest.get(1).unwrap_or(&Expr::Null)])?;
        let (mut operands, scalar_type) = self.unify_types(name, operands)?;
        let offset = self.bind_expression(rest.first().unwrap_or(&Expr::Number("1".to_owned())))?;
        let offset = self.coerce_argument(offset, ScalarType::Int4, name)?;
        let (value, default) = (operands[0].take(), operands[1].take());
        Ok((WindowExpr::Shift { is_lead: name == "lead", value, offset, default }, scalar_type))
    }

    /// Binds the arguments of a table function, and returns the call and its columns.
    pub(super) fn bind_table_call(
        &mut self,
        name: &str,
        arguments: &[Expr],
        with_ordinality: bool,
    ) -> SqlResult<(TableCall, Vec<Column>)> {
        self.count_relation()?;
        let arguments = self.bind_expressions(arguments)?;
        let resolution = resolve_table_function(name, &list_types(&arguments), self.context.time_zone)?;
        let arguments = self.coerce_all(arguments, &resolution.argument_types)?;
        let mut columns = resolution.columns;
        columns.extend(with_ordinality.then(|| Column::new("ordinality", ScalarType::Int8)));
        let ids = columns.iter().map(|_| self.allocate_column(true)).collect();
        Ok((TableCall { function: resolution.function, arguments, columns: ids, record: None }, columns))
    }

    pub(super) fn bind_table_function_value(&mut self, call: &FunctionCall) -> SqlResult<Typed> {
        let clause = self.get_frame().clause;
        if !clause.allows_table_functions {
            return Err(SqlError::unsupported(format_args!(
                "the set-returning function {} in {}",
                call.name, clause.name
            )));
        }
        let inner_clause = Clause { name: "a set-returning function", allows_table_functions: false, ..clause };
        let (mut bound, mut columns) =
            self.bind_in_clause(inner_clause, |binder| binder.bind_table_call(&call.name, &call.arguments, false))?;
        let value = if columns.len() == 1 {
            Typed::new(ScalarExpr::Column(bound.columns[0]), columns.swap_remove(0).scalar_type)
        } else {
            let id = self.allocate_column(true);
            bound.record = Some(id);
            self.record_fields.insert(id, columns);
            Typed::new(ScalarExpr::Column(id), ScalarType::Record)
        };
        self.get_frame().steps.push(Step::TableFunction(bound));
        Ok(value)
    }

    /// Attaches the `steps` of a select list. Table functions come after all windows, and advance in lockstep.
    pub(super) fn attach_select_steps(&mut self, mut node: Node, steps: Vec<Step>) -> Node {
        let (mut calls, mut late_steps, mut late_columns) = (Vec::new(), Vec::new(), ColumnSet::new());
        for step in steps {
            match step {
                Step::TableFunction(call) => {
                    late_columns.extend(call.columns.iter().chain(&call.record));
                    calls.push(call);
                }
                Step::Subquery(ref subquery) if !subquery.list_free_columns().is_disjoint(&late_columns) => {
                    late_columns.extend(subquery.list_columns());
                    late_steps.push(step);
                }
                Step::Value(id, ref expression) if reads_any(expression, &late_columns) => {
                    late_columns.insert(id);
                    late_steps.push(step);
                }
                _ => node = step.attach(node),
            }
        }
        if !calls.is_empty() {
            node = node.join(JoinKind::Inner, self.zip_table_calls(calls), Vec::new());
        }
        attach_steps(node, late_steps)
    }

    /// Returns the rows of `calls` side by side, with NULLs after the end of a shorter result.
    fn zip_table_calls(&mut self, mut calls: Vec<TableCall>) -> Node {
        if calls.len() == 1 {
            return calls.swap_remove(0).attach(Node::new_unit());
        }
        let (mut zipped, mut ordinals) = (None::<Node>, Vec::new());
        for mut call in calls {
            let ordinal = self.allocate_column(true);
            call.columns.push(ordinal);
            let on = ScalarExpr::new_equality(ScalarExpr::Coalesce(ordinals.clone()), ScalarExpr::Column(ordinal));
            ordinals.push(ScalarExpr::Column(ordinal));
            let next = call.attach(Node::new_unit());
            zipped = Some(match zipped {
                Some(previous) => previous.join(JoinKind::Full, next, vec![on]),
                None => next,
            });
        }
        zipped.unwrap_or_else(Node::new_unit)
    }
}

/// Returns `spec` with the clauses of the window that it extends. `named` holds windows that extend none.
pub(super) fn resolve_window(spec: &WindowSpec, named: &[(String, WindowSpec)]) -> SqlResult<WindowSpec> {
    let Some(name) = &spec.base else { return Ok(spec.clone()) };
    let Some((_, base)) = named.iter().find(|(candidate, _)| candidate == name) else {
        return Err(SqlError::new(SqlState::UNDEFINED_OBJECT, format!("window \"{name}\" does not exist")));
    };
    let has_clauses = !spec.order_by.is_empty() || spec.frame.is_some();
    let overrides_order = !spec.order_by.is_empty() && !base.order_by.is_empty();
    if !spec.partition_by.is_empty() || overrides_order || (has_clauses && base.frame.is_some()) {
        return Err(build_windowing_error(format!("cannot override a clause of window \"{name}\"")));
    }
    Ok(WindowSpec {
        base: None,
        partition_by: base.partition_by.clone(),
        order_by: [&base.order_by[..], &spec.order_by[..]].concat(),
        frame: spec.frame.or(base.frame),
    })
}
