//! Aggregate calls and grouping.

use tidemark_expr::{AggregateExpr, AggregateKind, ScalarExpr, SortDirection, resolve_aggregate};
use tidemark_repr::{ScalarType, SqlError, SqlResult, SqlState};

use super::scope::{Clause, Scope, Step};
use super::{Binder, Typed, list_types};
use crate::ast::FunctionCall;
use crate::logical::{ColumnId, ColumnSet};

impl Binder<'_> {
    /// Adds `call` to the aggregates of the innermost query, and returns its column.
    pub(super) fn bind_aggregate(&mut self, call: &FunctionCall) -> SqlResult<Typed> {
        let clause = self.get_frame().clause;
        if !clause.allows_aggregates {
            let message = format!("aggregate functions are not allowed in {}", clause.name);
            return Err(SqlError::new(SqlState::GROUPING_ERROR, message));
        }
        let outer_steps = self.take_steps();
        let (aggregate, scalar_type) = self
            .bind_in_clause(Clause::new("the arguments of an aggregate"), |binder| binder.bind_aggregate_call(call))?;
        let frame = self.get_frame();
        let steps = std::mem::replace(&mut frame.steps, outer_steps);
        if steps.is_empty() && reads_only_outer_columns(&aggregate, &frame.scope) {
            return Err(SqlError::unsupported("an aggregate of only the columns of an outer query"));
        }
        frame.input_steps.extend(steps);
        let existing = frame.aggregates.iter().find(|(_, existing)| *existing == aggregate).map(|(id, _)| *id);
        let id = existing.unwrap_or_else(|| {
            let id = self.allocate_column(aggregate.function.kind != AggregateKind::Count);
            self.get_frame().aggregates.push((id, aggregate));
            id
        });
        Ok(Typed::new(ScalarExpr::Column(id), scalar_type))
    }

    pub(super) fn bind_aggregate_call(&mut self, call: &FunctionCall) -> SqlResult<(AggregateExpr, ScalarType)> {
        if call.name == "count" && call.arguments.is_empty() && !call.has_star {
            let message = "count(*) must be used to call a parameterless aggregate function";
            return Err(SqlError::new(SqlState::WRONG_OBJECT_TYPE, message));
        }
        let values = self.bind_expressions(&call.arguments)?;
        let mut resolution = resolve_aggregate(&call.name, &list_types(&values), self.context.time_zone)?;
        let mut arguments = self.coerce_all(values, &resolution.argument_types)?;
        let is_ordered = matches!(
            resolution.function.kind,
            AggregateKind::StringAgg
                | AggregateKind::ArrayAgg
                | AggregateKind::JsonbAgg(..)
                | AggregateKind::JsonbObjectAgg(..)
        );
        for item in &call.order_by {
            let key = self.bind_expression(&item.expression)?.expression;
            if call.is_distinct && !arguments.contains(&key) {
                let message = "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list";
                return Err(SqlError::new(SqlState::INVALID_COLUMN_REFERENCE, message));
            }
            // The result of every other aggregate is independent of the order.
            if is_ordered {
                arguments.push(key);
                resolution
                    .function
                    .order
                    .push(SortDirection { descending: item.descending, nulls_first: item.nulls_first });
            }
        }
        let filter = call.filter.as_ref().map(|filter| self.bind_condition(filter, "FILTER")).transpose()?;
        let aggregate =
            AggregateExpr { function: resolution.function, arguments, is_distinct: call.is_distinct, filter };
        Ok((aggregate, resolution.result_type))
    }
}

/// Returns whether the aggregate belongs to an outer query by the rules of SQL.
fn reads_only_outer_columns(aggregate: &AggregateExpr, scope: &Scope) -> bool {
    let read: ColumnSet = aggregate.list_scalars().into_iter().flat_map(ScalarExpr::list_columns).collect();
    let mut own = scope.relations.iter().flat_map(|relation| &relation.columns).chain(&scope.columns);
    !read.is_empty() && !own.any(|column| read.contains(&column.id))
}

/// Rewrites expressions over the input of a `GROUP BY` to expressions over its output.
pub(super) struct Grouping<'a> {
    pub scope: &'a Scope,
    pub input_columns: ColumnSet,
    pub keys: Vec<(ColumnId, ScalarExpr)>,
}

impl Grouping<'_> {
    pub fn rewrite(&mut self, expression: &mut ScalarExpr) -> SqlResult<()> {
        if let Some((id, _)) = self.keys.iter().find(|(_, key)| key == expression) {
            // A constant needs no column, and in a subquery a column would add a correlation.
            if !matches!(expression, ScalarExpr::Literal(_)) {
                *expression = ScalarExpr::Column(*id);
            }
            return Ok(());
        }
        if let Some(id) = expression.as_column().filter(|id| self.input_columns.contains(id)) {
            return self.add_dependent_column(id);
        }
        let mut result = Ok(());
        expression.visit_children_mut(|child| {
            if result.is_ok() {
                result = self.rewrite(child);
            }
        });
        result
    }

    pub fn rewrite_step(&mut self, step: &mut Step) -> SqlResult<()> {
        let mut scalars = Vec::new();
        match step {
            Step::Subquery(node) => node.collect_scalars_mut(&mut scalars),
            Step::Window(window) => {
                scalars.extend(window.order.iter_mut().map(|(key, _)| key).chain(&mut window.partition_key));
                scalars.extend(window.functions.iter_mut().flat_map(|(_, function)| function.list_scalars_mut()));
            }
            Step::TableFunction(call) => scalars.extend(&mut call.arguments),
        }
        scalars.into_iter().try_for_each(|scalar| self.rewrite(scalar))
    }

    /// Adds the ungrouped column `id` to the keys if the primary key of its table is grouped.
    fn add_dependent_column(&mut self, id: ColumnId) -> SqlResult<()> {
        let is_grouped = |id: &ColumnId| self.keys.iter().any(|(key, _)| key == id);
        let owner = self.scope.relations.iter().find_map(|relation| {
            relation.columns.iter().find(|column| column.id == id).map(|column| (relation, column))
        });
        let name = match owner {
            Some((relation, _)) if relation.primary_key.as_ref().is_some_and(|key| key.iter().all(is_grouped)) => {
                self.keys.push((id, ScalarExpr::Column(id)));
                return Ok(());
            }
            Some((relation, column)) => format!("{}.{}", relation.name.name, column.name),
            None => {
                self.scope.columns.iter().filter(|column| column.id == id).map(|column| column.name.as_str()).collect()
            }
        };
        let message =
            format!("column \"{name}\" must appear in the GROUP BY clause or be used in an aggregate function");
        Err(SqlError::new(SqlState::GROUPING_ERROR, message))
    }
}
