//! Window functions, and table functions in a select list. Both are computed after grouping.

use std::cmp::Reverse;

use tidemark_catalog::check_column_count;
use tidemark_expr::{
    CastContext, ColumnOrder, FrameBound, Function, JoinKind, ScalarExpr, TableFunction, WindowExpr, WindowFrame,
    is_aggregate, resolve_table_function,
};
use tidemark_repr::work::charge_rows;
use tidemark_repr::{Column, ScalarType, SqlError, SqlResult, SqlState};

use super::function::refuse_aggregate_clauses;
use super::scope::{Clause, Step, attach_steps};
use super::{Binder, Typed, list_types};
use crate::ast::{Expr, FunctionCall, WindowSpec};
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
        let mut spec = resolve_window(spec, &self.get_frame().named_windows)?;
        if self.is_inferring_types {
            self.deferred_windows.push(spec.clone());
            (spec.partition_by, spec.order_by) = (Vec::new(), Vec::new());
        }
        if let Some(value) = self.bind_distribution(call, &spec)? {
            return Ok(value);
        }
        let inner_clause = Clause { allows_aggregates: true, ..Clause::new("a window function call") };
        // A window reads all rows, so no `CASE` around the call guards the subqueries of its arguments.
        let outer_steps = self.take_steps();
        let (mut window, (mut function, scalar_type)) = self.bind_in_clause(inner_clause, |binder| {
            Ok((binder.bind_window(&spec)?, binder.bind_window_call(call, spec.frame.unwrap_or(DEFAULT_FRAME))?))
        })?;
        if let WindowExpr::Aggregate(aggregate, _) = &mut function
            && !window.order.is_empty()
        {
            aggregate.function.kind = aggregate.function.kind.to_sequential();
        }
        let function = self.bind_frame_offsets(function, &spec)?;
        let id = self.allocate_column(true);
        let frame = self.get_frame();
        frame.window_steps.extend(std::mem::replace(&mut frame.steps, outer_steps));
        let same_window = frame.window_steps.iter_mut().find_map(|step| match step {
            Step::Window(other) if other.partition_key == window.partition_key && other.order == window.order => {
                Some(other)
            }
            _ => None,
        });
        if let Some(Window { functions, .. }) = same_window {
            let is_volatile = function.list_scalars().into_iter().any(ScalarExpr::is_volatile);
            if let Some((existing, _)) = functions.iter().find(|(_, existing)| *existing == function && !is_volatile) {
                return Ok(Typed::new(ScalarExpr::Column(*existing), scalar_type));
            }
            functions.push((id, function));
            check_column_count(functions.len())?;
        } else {
            window.functions.push((id, function));
            frame.window_steps.push(Step::Window(window));
            self.count_relation()?;
        }
        self.read_column(id, scalar_type)
    }

    fn bind_frame_offsets(&mut self, function: WindowExpr, spec: &WindowSpec) -> SqlResult<WindowExpr> {
        let mut factors = [1i64, 1].map(ScalarExpr::new_literal);
        for (factor, offset) in factors.iter_mut().zip(&spec.frame_offsets) {
            if let Some(offset) = offset {
                let convert = |binder: &mut Self, value| binder.coerce_argument(value, ScalarType::Int8, "ROWS");
                *factor = self.bind_constant(offset, "ROWS", convert)?;
            }
        }
        let is_constant = factors.iter().all(|factor| factor.as_literal().is_some());
        let function = WindowExpr::VariableFrame { function: Box::new(function), factors };
        if is_constant { function.resolve_frame() } else { Ok(function) }
    }

    fn bind_window(&mut self, spec: &WindowSpec) -> SqlResult<Window> {
        check_column_count(spec.partition_by.len() + spec.order_by.len())?;
        let partition_key = spec.partition_by.iter().map(|key| self.bind_window_key(key)).collect::<SqlResult<_>>()?;
        let order = spec.order_by.iter().map(|item| {
            let direction = ColumnOrder { column: 0, descending: item.descending, nulls_first: item.nulls_first };
            Ok((self.bind_window_key(&item.expression)?, direction))
        });
        Ok(Window {
            partition_key,
            order: order.collect::<SqlResult<_>>()?,
            peer_order: Vec::new(),
            functions: Vec::new(),
        })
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
                let result_type = value.scalar_type.without_modifier();
                Ok((build(self.coerce_value(value, result_type, CastContext::Implicit)?, frame), result_type))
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
        let arguments = self.bind_arguments(name, arguments)?;
        let (name, arguments) = self.apply_name_collation(name, arguments)?;
        let has_name = arguments.iter().any(|argument| self.derived_names.contains_value(argument));
        let resolution = resolve_table_function(name, &list_types(&arguments), self.context.time_zone)?;
        let arguments = self.coerce_elements(arguments, &resolution.argument_types)?;
        let mut columns = resolution.columns;
        columns.extend(with_ordinality.then(|| Column::new("ordinality", ScalarType::Int8)));
        let ids: Vec<_> = columns.iter().map(|_| self.allocate_column(true)).collect();
        if has_name {
            ids.iter().for_each(|id| self.derived_names.insert_column(*id));
        }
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
            self.read_column(bound.columns[0], columns.swap_remove(0).scalar_type)?
        } else {
            let id = self.allocate_column(true);
            bound.record = Some(id);
            self.record_fields.insert(id, columns);
            self.read_column(id, ScalarType::Record)?
        };
        self.get_frame().steps.push(Step::TableFunction(bound));
        Ok(value)
    }

    /// Attaches the windows in `steps` after the other steps, in PostgreSQL's sequence, which decides the order of
    /// peers and of the result. `leading_keys` are the expressions of `ORDER BY` and `DISTINCT ON`.
    pub(super) fn attach_windows(&mut self, mut node: Node, steps: Vec<Step>, leading_keys: Vec<ScalarExpr>) -> Node {
        let (mut windows, mut keys) = (Vec::new(), leading_keys);
        for step in steps {
            match step {
                Step::Window(window) => {
                    keys.extend(window.order.iter().map(|(key, _)| key).chain(&window.partition_key).cloned());
                    windows.push(window);
                }
                _ => node = step.attach(node),
            }
        }
        // The window whose keys appear first in the query comes last, and one that needs a prefix of the sort of
        // another follows it.
        windows.sort_by_cached_key(|window| {
            let find_index = |key: &ScalarExpr| keys.iter().inspect(|_| charge_rows(1)).position(|other| other == key);
            let partition_key = window.partition_key.iter().map(|key| (find_index(key), false, false));
            let order = window.order.iter().map(|(key, item)| (find_index(key), item.descending, item.nulls_first));
            Reverse(partition_key.chain(order).collect::<Vec<_>>())
        });
        for mut window in windows {
            window.peer_order = self.derive_order(&mut node, !window.order.is_empty()).columns;
            node = node.apply(Operator::Window(window));
        }
        node
    }

    /// Attaches the table functions of a select list, which advance in lockstep, and the steps that read them.
    pub(super) fn attach_expansion(&mut self, mut node: Node, expansion: Expansion) -> Node {
        let Expansion { mut calls, steps, .. } = expansion;
        if calls.len() > 1 {
            let ordinal = self.allocate_column(true);
            let order = self.derive_total_order(&mut node).append_ordinal(ordinal);
            node = node.join(JoinKind::Inner, self.zip_table_calls(calls, ordinal), Vec::new()).declare_order(order);
        } else if let Some(call) = calls.pop() {
            node = call.attach(node);
        }
        attach_steps(node, steps)
    }

    /// Returns the rows of `calls` side by side, with NULLs after the end of a shorter result. The column
    /// `row_ordinal` numbers them.
    pub(super) fn zip_table_calls(&mut self, calls: Vec<TableCall>, row_ordinal: ColumnId) -> Node {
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
        zipped.unwrap_or_else(Node::new_unit).map(vec![(row_ordinal, ScalarExpr::Coalesce(ordinals))])
    }
}

/// The table functions of a select list, and the steps that read their results.
#[derive(Default)]
pub(super) struct Expansion {
    calls: Vec<TableCall>,
    steps: Vec<Step>,
    /// The columns that `calls` and `steps` define.
    pub columns: ColumnSet,
}

impl Expansion {
    /// Moves the table functions and the steps that depend on them out of `steps`.
    pub fn extract_from(steps: &mut Vec<Step>) -> Self {
        let mut expansion = Self::default();
        for step in std::mem::take(steps) {
            match step {
                Step::TableFunction(call) => {
                    expansion.columns.extend(call.columns.iter().chain(&call.record));
                    expansion.calls.push(call);
                }
                Step::Subquery(ref subquery, ref guards)
                    if subquery.list_free_columns().iter().chain(guards).any(|id| expansion.columns.contains(id)) =>
                {
                    expansion.columns.extend(subquery.list_columns());
                    expansion.steps.push(step);
                }
                Step::Value(id, ref value) | Step::Guard(id, ref value) if reads_any(value, &expansion.columns) => {
                    expansion.columns.insert(id);
                    expansion.steps.push(step);
                }
                _ => steps.push(step),
            }
        }
        expansion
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
        frame_offsets: if spec.frame.is_some() { spec } else { base }.frame_offsets.clone(),
    })
}
