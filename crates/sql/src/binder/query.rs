//! Queries: `WITH`, set operations, `VALUES`, `ORDER BY` and `LIMIT`.

use std::rc::Rc;

use tidemark_expr::{CastContext, ColumnOrder, LocalId, RelationExpr, ScalarExpr, find_common_type};
use tidemark_repr::{Column, ScalarType, SqlError, SqlResult, SqlState};

use super::scope::{Clause, Frame, Scope, ScopeColumn, Step, attach_steps, list_ids, rename_columns};
use super::select::{Source, Target, find_target};
use super::{Binder, Typed, build_syntax_error};
use crate::ast::{self, Expr, OrderItem, Query, QueryBody, SetOperator, With};
use crate::catalog::check_column_count;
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

    /// Returns the result columns followed by the sort columns that are not among them.
    pub fn list_needed_columns(&self) -> Vec<ColumnId> {
        let mut columns = list_ids(&self.columns);
        for item in &self.order {
            if !columns.contains(&item.column) {
                columns.push(item.column);
            }
        }
        columns
    }

    /// Returns the rows as a multiset, in which the order matters only for the limit and the offset.
    pub fn into_relation(self) -> (Node, Vec<ScopeColumn>) {
        if self.limit.is_none() && self.offset.is_none() {
            return (self.node, self.columns);
        }
        let columns = self.list_needed_columns();
        let top_k = TopK { columns, group_key: Vec::new(), order: self.order, limit: self.limit, offset: self.offset };
        (self.node.apply(Operator::TopK(Box::new(top_k))), self.columns)
    }
}

/// A visible `WITH` query.
pub(super) struct CommonTable {
    name: String,
    definition: Definition,
    reference_count: usize,
}

#[derive(Clone)]
enum Definition {
    /// A shared plan or the working table of a recursion. `key` holds indexes into `columns`.
    Shared { id: LocalId, columns: Vec<Column>, key: Option<Vec<usize>> },
    /// A correlated query, which is bound again at each reference in the first `frame_count` frames.
    Correlated { table: Rc<ast::CommonTable>, frame_count: usize },
    /// A query under `WITH RECURSIVE` whose columns are not known yet.
    Incomplete,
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
        }
        self.common_tables.truncate(outer_table_count);
        Ok(bound)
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
    fn convert_columns(&mut self, node: Node, columns: &mut [ScopeColumn], types: &[ScalarType]) -> SqlResult<Node> {
        let mut conversions = Vec::new();
        for (column, target) in columns.iter_mut().zip(types).filter(|(column, target)| column.scalar_type != **target)
        {
            let converted = self.coerce(column.to_value(), *target, CastContext::Assignment)?;
            (column.id, column.scalar_type) = (self.allocate_column(true), *target);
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

    fn bind_body(&mut self, body: &QueryBody, order_by: &[OrderItem]) -> SqlResult<BoundQuery> {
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
        let (node, columns) = bound.into_relation();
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
                columns.push(Column::new(format!("column{}", index + 1), find_common_type("VALUES", &types)?));
            }
            let types: Vec<_> = columns.iter().map(|column| column.scalar_type).collect();
            let rows = bound_rows.into_iter().map(|(row, mut steps)| {
                let row = binder.coerce_all(row, &types)?;
                steps.extend(binder.take_steps());
                Ok((row, steps))
            });
            let rows = rows.collect::<SqlResult<_>>()?;
            let columns = binder.allocate_scope_columns(&columns);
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
        let inputs = rows.into_iter().map(|(row, steps)| {
            let ids: Vec<_> = row.iter().map(|_| self.allocate_column(true)).collect();
            (attach_steps(Node::new_unit(), steps).map(ids.iter().copied().zip(row).collect()), ids)
        });
        Node::Union { inputs: inputs.collect(), columns }
    }

    /// Converts both operands to their common types, and returns them with the result columns.
    fn align_operands(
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
            columns.push(Column::new(&left.name, find_common_type(keyword, &[left.scalar_type, right.scalar_type])?));
        }
        Ok(([self.convert_operand(left, &columns)?, self.convert_operand(right, &columns)?], columns))
    }

    fn convert_operand(&mut self, operand: BoundQuery, targets: &[Column]) -> SqlResult<Operand> {
        let (node, mut columns) = operand.into_relation();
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
        if operator != SetOperator::Union && !is_all {
            left.0 = left.0.apply(Operator::Distinct(left.1.clone()));
        }
        let node = match operator {
            SetOperator::Union => Node::Union { inputs: vec![left, right], columns: ids.clone() },
            SetOperator::Except => subtract(left, right, ids.clone()),
            // The intersection of A and B is A - (A - B).
            SetOperator::Intersect => {
                if !left.0.is_correlated() {
                    left.0 = self.share_node(left.0, left.1.clone())?;
                }
                let copy = (self.copy_node(&left.0)?, left.1.clone());
                let difference_ids: Vec<_> = ids.iter().map(|_| self.allocate_column(true)).collect();
                subtract(left, (subtract(copy, right, difference_ids.clone()), difference_ids), ids.clone())
            }
        };
        let needs_distinct = operator == SetOperator::Union && !is_all;
        Ok(BoundQuery::new(if needs_distinct { node.apply(Operator::Distinct(ids)) } else { node }, columns))
    }

    /// Makes the queries of `with` visible until `common_tables` is truncated.
    pub(super) fn bind_with(&mut self, with: &With) -> SqlResult<()> {
        let first = self.common_tables.len();
        for table in &with.tables {
            let name = table.alias.name.clone();
            if self.common_tables[first..].iter().any(|existing| existing.name == name) {
                let message = format!("WITH query name \"{name}\" specified more than once");
                return Err(SqlError::new(SqlState::DUPLICATE_ALIAS, message));
            }
            self.count_relation()?;
            let (node, columns) =
                if with.is_recursive { self.bind_recursive_table(table)? } else { self.bind_common_table(table)? };
            let definition = if node.is_correlated() {
                Definition::Correlated { table: Rc::new(table.clone()), frame_count: self.frames.len() }
            } else {
                let key = find_key_indexes(&node, &columns);
                let (id, plan) = (self.lowering.allocate_local_id(), self.lowering.lower(node, &list_ids(&columns))?);
                self.shared_plans.push((id, plan));
                Definition::Shared { id, columns: self.describe_columns(&columns), key }
            };
            self.common_tables.push(CommonTable { name, definition, reference_count: 0 });
        }
        Ok(())
    }

    fn describe_columns(&self, columns: &[ScopeColumn]) -> Vec<Column> {
        let describe = |column: &ScopeColumn| Column {
            nullable: self.columns[column.id].is_nullable,
            ..Column::new(&column.name, column.scalar_type)
        };
        columns.iter().map(describe).collect()
    }

    fn bind_common_table(&mut self, table: &ast::CommonTable) -> SqlResult<(Node, Vec<ScopeColumn>)> {
        let (node, mut columns) = self.bind_typed_query(&table.query)?.into_relation();
        rename_columns(&mut columns, &table.alias)?;
        Ok((node, columns))
    }

    fn bind_recursive_table(&mut self, table: &ast::CommonTable) -> SqlResult<(Node, Vec<ScopeColumn>)> {
        let index = self.common_tables.len();
        self.common_tables.push(CommonTable {
            name: table.alias.name.clone(),
            definition: Definition::Incomplete,
            reference_count: 0,
        });
        let recursion = match &table.query.body {
            QueryBody::SetOperation { operator: SetOperator::Union, is_all, left, right }
                if !table.query.has_finishing() =>
            {
                self.bind_with(&table.query.with)?;
                self.bind_recursion(index, &table.alias, [left, right], *is_all)?
            }
            _ => None,
        };
        self.common_tables.truncate(index + 1);
        self.common_tables[index].definition = Definition::Incomplete;
        let result = recursion.map_or_else(|| self.bind_common_table(table), Ok);
        self.common_tables.truncate(index);
        result
    }

    /// Binds the two `terms` of the common table at `index`. Returns `None` if the second does not read the table.
    fn bind_recursion(
        &mut self,
        index: usize,
        alias: &ast::Alias,
        terms: [&QueryBody; 2],
        is_all: bool,
    ) -> SqlResult<Option<(Node, Vec<ScopeColumn>)>> {
        let mut initial = self.bind_body(terms[0], &[])?;
        rename_columns(&mut initial.columns, alias)?;
        let working_columns = initial
            .columns
            .iter()
            .map(|column| Ok(Column::new(&column.name, find_common_type("UNION", &[column.scalar_type])?)));
        let working_columns = working_columns.collect::<SqlResult<Vec<_>>>()?;
        let (id, first_shared) = (self.lowering.allocate_local_id(), self.shared_plans.len());
        self.common_tables[index].definition = Definition::Shared { id, columns: working_columns.clone(), key: None };
        let step = self.bind_body(terms[1], &[])?;
        match self.common_tables[index].reference_count {
            0 => return Ok(None),
            1 => {}
            _ => return Err(build_recursion_error(&alias.name, "must not appear more than once")),
        }
        let ([initial, step], columns) = self.align_operands("UNION", initial, step)?;
        let mut pairs = columns.iter().zip(&working_columns);
        if let Some((overall, working)) =
            pairs.find(|(overall, working)| overall.scalar_type.get_oid() != working.scalar_type.get_oid())
        {
            let (name, initial_type, overall_type) = (&working.name, working.scalar_type, overall.scalar_type);
            let message = format!(
                "recursive column \"{name}\" has type {initial_type} in non-recursive term but type {overall_type} overall"
            );
            return Err(SqlError::new(SqlState::DATATYPE_MISMATCH, message));
        }
        if initial.0.is_correlated() || step.0.is_correlated() {
            return Err(SqlError::unsupported("a correlated WITH RECURSIVE query"));
        }
        let (initial, step) = (self.lowering.lower(initial.0, &initial.1)?, self.lowering.lower(step.0, &step.1)?);
        let step = Box::new(self.attach_shared_plans(step, first_shared));
        let columns = self.allocate_scope_columns(&columns);
        let plan = RelationExpr::Recursive { id, initial: Box::new(initial), step, is_distinct: !is_all };
        Ok(Some((Node::new_leaf(plan, list_ids(&columns), None), columns)))
    }

    /// Returns a new instance of the `WITH` query `name`, if one is visible.
    pub(super) fn instantiate_common_table(&mut self, name: &str) -> SqlResult<Option<(Node, Vec<ScopeColumn>)>> {
        let Some(index) = self.common_tables.iter().rposition(|table| table.name == name) else { return Ok(None) };
        self.common_tables[index].reference_count += 1;
        match self.common_tables[index].definition.clone() {
            Definition::Shared { id, columns, key } => {
                let plan = RelationExpr::LocalGet { id, arity: columns.len() };
                Ok(Some(self.build_leaf(plan, &columns, key.as_deref())))
            }
            Definition::Correlated { table, frame_count } => {
                let (inner_frames, later_tables) =
                    (self.frames.split_off(frame_count), self.common_tables.split_off(index));
                let instance = self.bind_common_table(&table)?;
                self.frames.extend(inner_frames);
                self.common_tables.extend(later_tables);
                Ok(Some(instance))
            }
            Definition::Incomplete => Err(build_recursion_error(name, "must appear in the second term of a UNION")),
        }
    }
}

fn build_recursion_error(name: &str, requirement: &str) -> SqlError {
    SqlError::new(SqlState(*b"42P19"), format!("recursive reference to query \"{name}\" {requirement}"))
}

/// Returns the multiset difference, as `EXCEPT ALL` does.
fn subtract(left: Operand, right: Operand, columns: Vec<ColumnId>) -> Node {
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
