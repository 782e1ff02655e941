//! Queries: set operations, `VALUES`, `ORDER BY` and `LIMIT`.

use tidemark_catalog::check_column_count;
use tidemark_expr::{CastContext, ColumnOrder, RelationExpr, ScalarExpr, find_common_type};
use tidemark_repr::{Column, ScalarType, SqlError, SqlResult, SqlState};

use super::order::convert_to_positions;
use super::postponement::Postponement;
use super::scope::{Clause, Frame, Scope, ScopeColumn, Step, attach_steps, list_ids};
use super::select::{Source, Target, find_target};
use super::{Binder, Typed, build_syntax_error};
use crate::ast::{Expr, OrderItem, Query, QueryBody, SetOperator};
use crate::logical::{ColumnId, Node, Operator, TopK};

/// A query whose `ORDER BY`, `LIMIT` and `OFFSET` are not applied yet.
pub(super) struct BoundQuery {
    pub node: Node,
    /// The result columns. Their identifiers are distinct.
    pub columns: Vec<ScopeColumn>,
    pub order: Vec<ColumnOrder>,
    pub limit: Option<ScalarExpr>,
    pub offset: Option<ScalarExpr>,
}

impl BoundQuery {
    pub fn new(node: Node, columns: Vec<ScopeColumn>) -> Self {
        Self { node, columns, order: Vec::new(), limit: None, offset: None }
    }

    /// Returns whether the select list, or a subquery in it that the sort does not read, can reject a value.
    pub fn has_fallible_outputs(&self) -> bool {
        let sort_columns = self.order.iter().map(|item| item.column);
        self.node.list_scalars().into_iter().any(ScalarExpr::can_reject_row)
            || (Postponement::has_candidate(&self.node)
                && !Postponement::extract_below_limit(&mut self.node.clone(), sort_columns).steps.is_empty())
    }
}

/// Returns the index in `columns` of each column of a unique key of `node`.
pub(super) fn find_key_indexes(node: &Node, columns: &[ScopeColumn]) -> Option<Vec<usize>> {
    let ids = list_ids(columns);
    node.find_key(&ids)?.iter().map(|key| ids.iter().position(|id| id == key)).collect()
}

fn get_keyword(operator: SetOperator) -> &'static str {
    match operator {
        SetOperator::Union => "UNION",
        SetOperator::Intersect => "INTERSECT",
        SetOperator::Except => "EXCEPT",
    }
}

/// A node and the columns that it contributes to a set operation.
type Operand = (Node, Vec<ColumnId>);

impl Binder<'_> {
    /// Binds `query`. A column that is a bare literal or parameter keeps the type `unknown`.
    pub(super) fn bind_query(&mut self, query: &Query) -> SqlResult<BoundQuery> {
        let outer_table_count = self.common_tables.len();
        self.bind_with(&query.with)?;
        let mut bound = self.bind_body(&query.body, &query.order_by)?;
        if query.limit.is_some() || query.offset.is_some() {
            if bound.limit.is_some() || bound.offset.is_some() {
                return Err(build_syntax_error("multiple LIMIT or OFFSET clauses not allowed"));
            }
            bound.limit = self.bind_row_count(query.limit.as_ref(), "LIMIT")?;
            bound.offset = self.bind_row_count(query.offset.as_ref(), "OFFSET")?;
            if bound.limit == Some(ScalarExpr::new_literal(0i64)) {
                bound.node = bound.node.filter(vec![ScalarExpr::new_literal(false)]);
            }
        }
        self.common_tables.truncate(outer_table_count);
        Ok(bound)
    }

    /// Applies the `ORDER BY`, `LIMIT` and `OFFSET` of `query`, which is the input of another query.
    pub(super) fn finish_query(&mut self, query: BoundQuery) -> (Node, Vec<ScopeColumn>) {
        let BoundQuery { mut node, columns, order, limit, offset } = query;
        let has_limit = limit.is_some() || offset.is_some();
        if order.is_empty() && !has_limit {
            return (node, columns);
        }
        let order = self.complete_order(&mut node, &order, has_limit);
        if has_limit {
            let postponed = Postponement::extract_below_limit(&mut node, order.columns.iter().map(|item| item.column));
            let mut needed = list_ids(&columns);
            needed.retain(|id| !postponed.defined_columns.contains(id));
            let mut operands = node.list_columns();
            operands.retain(|id| postponed.read_columns.contains(id) && !needed.contains(id));
            needed.extend(operands);
            convert_to_positions(&mut order.columns.clone(), &mut needed);
            let top_k = TopK { columns: needed, group_key: Vec::new(), order: order.columns.clone(), limit, offset };
            node = attach_steps(node.apply(Operator::TopK(Box::new(top_k))), postponed.steps);
        }
        (node.declare_order(order), columns)
    }

    /// Binds `query` as the input of another query.
    pub(super) fn bind_relation(&mut self, query: &Query) -> SqlResult<(Node, Vec<ScopeColumn>)> {
        let bound = self.bind_typed_query(query)?;
        if query.has_finishing() {
            self.stored.type_lookup.remove_outputs(&bound.columns);
        }
        Ok(self.finish_query(bound))
    }

    /// Binds `query` and gives columns without a type the type `text`.
    pub(super) fn bind_typed_query(&mut self, query: &Query) -> SqlResult<BoundQuery> {
        let mut bound = self.bind_query(query)?;
        let types = bound.columns.iter().map(|column| match column.scalar_type {
            ScalarType::Unknown => ScalarType::Text,
            known => known,
        });
        let types: Vec<_> = types.collect();
        bound.node = self.convert_columns(bound.node, &mut bound.columns, &types)?;
        Ok(bound)
    }

    /// Replaces each of `columns` with its conversion to its type in `types`.
    pub(super) fn convert_columns(
        &mut self,
        node: Node,
        columns: &mut [ScopeColumn],
        types: &[ScalarType],
    ) -> SqlResult<Node> {
        let mut conversions = Vec::new();
        for (column, target) in columns.iter_mut().zip(types).filter(|(column, target)| column.scalar_type != **target)
        {
            let source = column.to_value();
            let converted = self.coerce_value(source.clone(), *target, CastContext::Assignment)?;
            (column.id, column.scalar_type) = (self.allocate_column(true), *target);
            self.derived_names.copy_collation(&source, column.id);
            conversions.push((column.id, converted));
        }
        Ok(node.map(conversions))
    }

    fn bind_row_count(&mut self, count: Option<&Expr>, clause: &'static str) -> SqlResult<Option<ScalarExpr>> {
        let Some(count) = count else { return Ok(None) };
        let count =
            self.bind_constant(count, clause, |binder, value| binder.coerce_argument(value, ScalarType::Int8, clause))?;
        match count.as_literal().map(|datum| datum.as_int()) {
            Some(None) => Ok(None),
            Some(Some(..0)) => {
                let state = SqlState(if clause == "LIMIT" { *b"2201W" } else { *b"2201X" });
                Err(SqlError::new(state, format!("{clause} must not be negative")))
            }
            _ => Ok(Some(count)),
        }
    }

    pub(super) fn bind_body(&mut self, body: &QueryBody, order_by: &[OrderItem]) -> SqlResult<BoundQuery> {
        let bound = match body {
            QueryBody::Select(select) => return self.bind_select(select, order_by),
            QueryBody::Values(rows) => self.bind_values(rows)?,
            QueryBody::Nested(query) => self.bind_query(query)?,
            QueryBody::SetOperation { operator, is_all, left, right } => {
                let (left, right) = (self.bind_body(left, &[])?, self.bind_body(right, &[])?);
                self.apply_set_operation(*operator, *is_all, left, right)?
            }
        };
        if order_by.is_empty() { Ok(bound) } else { self.bind_output_order(bound, order_by) }
    }

    /// Binds an `ORDER BY` that sees only the result columns of `bound`.
    fn bind_output_order(&mut self, bound: BoundQuery, order_by: &[OrderItem]) -> SqlResult<BoundQuery> {
        let (node, columns) = self.finish_query(bound);
        let targets =
            columns.iter().map(|column| Target { name: column.name.clone(), source: Source::Bound(column.to_value()) });
        let targets: Vec<_> = targets.collect();
        let (mut order, mut keys) = (Vec::new(), Vec::new());
        let frame =
            Frame::new(Scope::new_derived(columns.clone(), None)?, Clause::new_scalar("ORDER BY of a set operation"));
        self.bind_in_frame(frame, |binder| {
            for item in order_by {
                let column = match find_target(&targets, &item.expression, "ORDER BY")? {
                    Some(index) => columns[index].id,
                    None => {
                        let id = binder.allocate_column(true);
                        keys.push((id, binder.bind_expression(&item.expression)?.expression));
                        id
                    }
                };
                order.push(ColumnOrder { column, descending: item.descending, nulls_first: item.nulls_first });
            }
            Ok(())
        })?;
        Ok(BoundQuery { order, ..BoundQuery::new(node.map(keys), columns) })
    }

    fn bind_values(&mut self, rows: &[Vec<Expr>]) -> SqlResult<BoundQuery> {
        let arity = check_row_lengths(rows)?;
        let (bound, _) = self.bind_in_frame(Frame::new(Scope::default(), Clause::new("VALUES")), |binder| {
            let bound_rows = rows.iter().map(|row| Ok((binder.bind_expressions(row)?, binder.take_steps())));
            let bound_rows: Vec<(Vec<Typed>, _)> = bound_rows.collect::<SqlResult<_>>()?;
            let mut columns = Vec::new();
            for index in 0..arity {
                let types: Vec<_> = bound_rows.iter().map(|(row, _)| row[index].scalar_type).collect();
                binder.record_types.check_operands(&types)?;
                columns.push(Column::new(format!("column{}", index + 1), find_common_type("VALUES", &types)?));
            }
            let types: Vec<_> = columns.iter().map(|column| column.scalar_type).collect();
            let has_name =
                |index: &usize| bound_rows.iter().any(|(row, _)| binder.derived_names.contains_value(&row[*index]));
            let name_indexes = Vec::from_iter((0..arity).filter(has_name));
            let rows = bound_rows.into_iter().map(|(row, mut steps)| {
                let row = binder.coerce_all(row, &types)?;
                steps.extend(binder.take_steps());
                Ok((row, steps))
            });
            let rows = rows.collect::<SqlResult<_>>()?;
            let columns = binder.allocate_scope_columns(&columns);
            name_indexes.into_iter().for_each(|index| binder.derived_names.insert_column(columns[index].id));
            Ok(BoundQuery::new(binder.build_values(rows, list_ids(&columns)), columns))
        })?;
        Ok(bound)
    }

    /// Returns the relation of `rows`, each of which comes with the subqueries that it reads.
    pub(super) fn build_values(&mut self, rows: Vec<(Vec<ScalarExpr>, Vec<Step>)>, columns: Vec<ColumnId>) -> Node {
        let reads_column = |value: &ScalarExpr| value.contains(|node| node.as_column().is_some());
        if !rows.iter().flat_map(|(row, _)| row).any(reads_column) {
            let mut rows: Vec<_> = rows.into_iter().map(|(row, _)| row).collect();
            rows.iter_mut().flatten().for_each(ScalarExpr::fold);
            let key = (rows.len() == 1).then(Vec::new);
            return Node::new_leaf(RelationExpr::Values { rows, arity: columns.len() }, columns, key);
        }
        // Unlike a union, a map lets a condition on its columns become a join key of the inputs that it reads.
        let rows = match <[_; 1]>::try_from(rows) {
            Ok([(row, steps)]) => {
                return attach_steps(Node::new_unit(), steps).map(columns.into_iter().zip(row).collect());
            }
            Err(rows) => rows,
        };
        let inputs = rows.into_iter().map(|(row, steps)| {
            let ids: Vec<_> = row.iter().map(|_| self.allocate_column(true)).collect();
            (attach_steps(Node::new_unit(), steps).map(ids.iter().copied().zip(row).collect()), ids)
        });
        Node::Union { inputs: inputs.collect(), columns }
    }

    /// Converts both operands to their common types, and returns them with the result columns.
    pub(super) fn align_operands(
        &mut self,
        keyword: &str,
        left: BoundQuery,
        right: BoundQuery,
    ) -> SqlResult<([Operand; 2], Vec<Column>)> {
        if left.columns.len() != right.columns.len() {
            return Err(build_syntax_error(format!("each {keyword} query must have the same number of columns")));
        }
        let mut columns = Vec::new();
        for (left, right) in left.columns.iter().zip(&right.columns) {
            self.record_types.check_operands(&[left.scalar_type, right.scalar_type])?;
            columns.push(Column::new(&left.name, find_common_type(keyword, &[left.scalar_type, right.scalar_type])?));
        }
        Ok(([self.convert_operand(left, &columns)?, self.convert_operand(right, &columns)?], columns))
    }

    fn convert_operand(&mut self, operand: BoundQuery, targets: &[Column]) -> SqlResult<Operand> {
        let (node, mut columns) = self.finish_query(operand);
        let types: Vec<_> = targets.iter().map(|column| column.scalar_type).collect();
        Ok((self.convert_columns(node, &mut columns, &types)?, list_ids(&columns)))
    }

    fn apply_set_operation(
        &mut self,
        operator: SetOperator,
        is_all: bool,
        left: BoundQuery,
        right: BoundQuery,
    ) -> SqlResult<BoundQuery> {
        let ([mut left, right], columns) = self.align_operands(get_keyword(operator), left, right)?;
        let columns = self.allocate_scope_columns(&columns);
        let ids = list_ids(&columns);
        [&left, &right].into_iter().for_each(|(_, sources)| self.derived_names.copy_collations(sources, &ids));
        if operator != SetOperator::Union && !is_all {
            left.0 = left.0.apply(Operator::Distinct(left.1.clone()));
        }
        let node = match operator {
            SetOperator::Union => Node::Union {
                inputs: [left, right].into_iter().flat_map(list_union_operands).collect(),
                columns: ids.clone(),
            },
            SetOperator::Except => subtract_operands(left, right, ids.clone()),
            // The intersection of A and B is A - (A - B).
            SetOperator::Intersect => {
                left.0 = self.share_union_input(left.0, left.1.clone())?;
                let copy = (self.copy_node(&left.0)?, left.1.clone());
                let difference_ids: Vec<_> = ids.iter().map(|_| self.allocate_column(true)).collect();
                subtract_operands(
                    left,
                    (subtract_operands(copy, right, difference_ids.clone()), difference_ids),
                    ids.clone(),
                )
            }
        };
        let needs_distinct = operator == SetOperator::Union && !is_all;
        Ok(BoundQuery::new(if needs_distinct { node.apply(Operator::Distinct(ids)) } else { node }, columns))
    }
}

/// Returns the operands of `operand` if it is itself a `UNION ALL`, so that one column numbers all of them.
fn list_union_operands(operand: Operand) -> Vec<Operand> {
    match operand {
        (Node::Union { inputs, columns }, contributed) if columns == contributed => inputs,
        other => vec![other],
    }
}

/// Returns the multiset difference, as `EXCEPT ALL` does.
fn subtract_operands(left: Operand, right: Operand, columns: Vec<ColumnId>) -> Node {
    Node::Union { inputs: vec![left, (right.0.apply(Operator::Negate), right.1)], columns }.apply(Operator::Threshold)
}

/// Returns the common length of the rows of a `VALUES` list.
pub(super) fn check_row_lengths(rows: &[Vec<Expr>]) -> SqlResult<usize> {
    let arity = rows.first().map_or(0, Vec::len);
    if rows.iter().any(|row| row.len() != arity) {
        return Err(build_syntax_error("VALUES lists must all be the same length"));
    }
    check_column_count(arity).map(|()| arity)
}
