//! Aggregate calls and grouping.

use tidemark_catalog::check_column_count;
use tidemark_expr::{AggregateExpr, AggregateKind, ScalarExpr, SortDirection, resolve_aggregate};
use tidemark_repr::{ScalarType, SqlError, SqlResult, SqlState};

use super::guard::{Precondition, test_true};
use super::scope::{Clause, Frame};
use super::{Binder, Typed, list_types};
use crate::ast::{Expr, FunctionCall};
use crate::logical::ColumnSet;

impl Binder<'_> {
    /// Adds `call` to the aggregates of the query that it belongs to, and returns its column.
    pub(super) fn bind_aggregate(&mut self, call: &FunctionCall) -> SqlResult<Typed> {
        let first_reference = self.references.len();
        let outer_steps = self.take_steps();
        let (aggregate, scalar_type) = self
            .bind_in_clause(Clause::new("the arguments of an aggregate"), |binder| binder.bind_aggregate_call(call))?;
        let steps = std::mem::replace(&mut self.get_frame().steps, outer_steps);
        let new_id = self.allocate_column(aggregate.function.kind != AggregateKind::Count);
        let frame = self.find_aggregating_frame(first_reference)?;
        check_column_count(frame.aggregates.len())?;
        frame.input_steps.extend(steps);
        let is_volatile = aggregate.list_scalars().into_iter().any(ScalarExpr::is_volatile);
        let id = frame
            .aggregates
            .iter()
            .find(|(_, existing)| *existing == aggregate && !is_volatile)
            .map_or(new_id, |(id, _)| *id);
        if id == new_id {
            frame.aggregates.push((id, aggregate));
        }
        self.record_reference(id, scalar_type)?;
        Ok(Typed::new(ScalarExpr::Column(id), scalar_type))
    }

    /// Returns the query of an aggregate whose arguments made the references from `first_reference` on: the
    /// innermost one that has any of those columns.
    pub(super) fn find_aggregating_frame(&mut self, first_reference: usize) -> SqlResult<&mut Frame> {
        let columns: ColumnSet = self.references[first_reference..].iter().copied().collect();
        let reads_aggregate = |frame: &Frame| frame.aggregates.iter().any(|(id, _)| columns.contains(id));
        let is_read =
            |frame: &Frame| reads_aggregate(frame) || columns.iter().any(|id| frame.scope.contains_column(*id));
        let index = self.frames.iter().rposition(is_read).unwrap_or(self.frames.len() - 1);
        let frame = &mut self.frames[index];
        if !frame.clause.allows_aggregates {
            let message = format!("aggregate functions are not allowed in {}", frame.clause.name);
            return Err(SqlError::new(SqlState::GROUPING_ERROR, message));
        }
        if reads_aggregate(frame) {
            return Err(SqlError::new(SqlState::GROUPING_ERROR, "aggregate function calls cannot be nested"));
        }
        Ok(frame)
    }

    /// Binds the condition of `FILTER`, and makes it guard the steps from `first_step` on, which the arguments need.
    fn bind_aggregate_filter(&mut self, filter: &Expr, first_step: usize) -> SqlResult<ScalarExpr> {
        let argument_steps = self.get_frame().steps.split_off(first_step);
        let filter = self.bind_condition(filter, "FILTER")?;
        let precondition =
            Precondition { operands: std::slice::from_ref(&filter), is_decisive: test_true, needs_last: true };
        self.bind_guarded(precondition, |binder| {
            binder.get_frame().steps.extend(argument_steps);
            Ok(())
        })?;
        Ok(filter)
    }

    pub(super) fn bind_aggregate_call(&mut self, call: &FunctionCall) -> SqlResult<(AggregateExpr, ScalarType)> {
        if call.name == "count" && call.arguments.is_empty() && !call.has_star {
            let message = "count(*) must be used to call a parameterless aggregate function";
            return Err(SqlError::new(SqlState::WRONG_OBJECT_TYPE, message));
        }
        let is_ordered_set = matches!(call.name.as_str(), "percentile_cont" | "percentile_disc" | "mode");
        if is_ordered_set != call.within_group.is_some()
            || (is_ordered_set && (call.is_distinct || !call.order_by.is_empty()))
        {
            let message =
                format!("WITHIN GROUP is required for ordered-set aggregates only, in the call of {}", call.name);
            return Err(SqlError::new(SqlState::WRONG_OBJECT_TYPE, message));
        }
        let first_step = self.get_frame().steps.len();
        let values =
            self.bind_expressions(call.within_group.iter().map(|item| &item.expression).chain(&call.arguments))?;
        if is_ordered_set
            && values[1..]
                .iter()
                .any(|value| !value.expression.list_columns().is_empty() || value.expression.is_volatile())
        {
            return Err(SqlError::unsupported(format_args!("{} with a fraction that is not a constant", call.name)));
        }
        let mut resolution = resolve_aggregate(&call.name, &list_types(&values), self.context.time_zone)?;
        let mut arguments = self.coerce_all(values.clone(), &resolution.argument_types)?;
        if let AggregateKind::OrderedSet { is_descending, .. } = &mut resolution.function.kind {
            *is_descending = call.within_group.as_ref().is_some_and(|item| item.descending);
        }
        if !call.order_by.is_empty() {
            resolution.function.kind = resolution.function.kind.to_sequential();
        }
        let is_ordered = resolution.function.kind.is_order_sensitive();
        for item in &call.order_by {
            let key = self.bind_expression(&item.expression)?.expression;
            if call.is_distinct
                && !matches!(item.expression, Expr::RowField { .. })
                && !values.iter().any(|value| value.expression == key)
            {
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
        let filter = call.filter.as_ref().map(|filter| self.bind_aggregate_filter(filter, first_step)).transpose()?;
        let aggregate =
            AggregateExpr { function: resolution.function, arguments, is_distinct: call.is_distinct, filter };
        Ok((aggregate, resolution.result_type))
    }
}
