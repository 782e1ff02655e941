//! `FROM` clauses: relations, derived tables, table functions and joins.

use std::borrow::Cow;
use std::ops::Range;

use tidemark_catalog::{Item, ItemKind, Privilege, RowOrder, View, ViewInput};
use tidemark_expr::{JoinKind, RelationExpr, ScalarExpr, is_table_function};
use tidemark_repr::{Column, ScalarType, SqlError, SqlResult, SqlState};

use super::catalog_reader::Relation;
use super::function::refuse_aggregate_clauses;
use super::scope::{Clause, Frame, Scope, ScopeColumn, ScopeRelation, Step, attach_steps, find_column, list_ids};
use super::{Binder, ColumnFacts, count_plan_nodes};
use crate::ast::{Alias, Expr, FunctionCall, Join, JoinCondition, JoinOperator, ObjectName, Query, TableRef};
use crate::logical::{ColumnId, ColumnSet, Node};

/// The bound condition of a join.
#[derive(Default)]
struct Condition {
    conjuncts: Vec<ScalarExpr>,
    steps: Vec<Step>,
    /// The columns that `USING` merges, where they are not simply those of one input.
    merged: Vec<(ColumnId, ScalarExpr)>,
}

impl Binder<'_> {
    pub(super) fn bind_from(&mut self, tables: &[TableRef]) -> SqlResult<(Node, Scope)> {
        let Some((first, rest)) = tables.split_first() else { return Ok((Node::new_unit(), Scope::default())) };
        let first = self.bind_table_ref(first)?;
        self.bind_cross_joins(first, rest)
    }

    pub(super) fn bind_cross_joins(&mut self, first: (Node, Scope), rest: &[TableRef]) -> SqlResult<(Node, Scope)> {
        rest.iter().try_fold(first, |(left, scope), table| {
            let ((right, right_scope), mut scope) = self.bind_lateral(scope, table)?;
            scope.append(right_scope)?;
            Ok((left.join(JoinKind::Inner, right, Vec::new()), scope))
        })
    }

    /// Binds `table` with `left` visible to its `LATERAL` parts, and returns `left` too.
    fn bind_lateral(&mut self, left: Scope, table: &TableRef) -> SqlResult<((Node, Scope), Scope)> {
        let frame = Frame { is_lateral: true, ..Frame::new(left, Clause::new("FROM")) };
        let (right, frame) = self.bind_in_frame(frame, |binder| binder.bind_table_ref(table))?;
        Ok((right, frame.scope))
    }

    fn bind_table_ref(&mut self, table: &TableRef) -> SqlResult<(Node, Scope)> {
        match table {
            TableRef::Named { name, alias, number } => {
                let (node, scope) = self.bind_named_table(name, alias.as_ref())?;
                self.stored.analysis.iter_mut().for_each(|analysis| analysis.record_entry(*number, &scope));
                Ok((node, scope))
            }
            TableRef::Derived { query, is_lateral, alias } => {
                self.bind_derived_table(query, *is_lateral, alias.as_ref())
            }
            TableRef::Function { call, with_ordinality, alias } => {
                self.bind_function_table(call, *with_ordinality, alias.as_ref())
            }
            TableRef::Join(join) => self.bind_join(join),
        }
    }

    /// Returns a leaf for `plan` with new identifiers. `key` holds indexes into `columns`.
    pub(super) fn build_leaf(
        &mut self,
        plan: RelationExpr,
        columns: &[Column],
        key: Option<&[usize]>,
    ) -> (Node, Vec<ScopeColumn>) {
        let columns = self.allocate_scope_columns(columns);
        let key = key.map(|key| key.iter().map(|index| columns[*index].id).collect());
        (Node::new_leaf(plan, list_ids(&columns), key), columns)
    }

    fn bind_named_table(&mut self, name: &ObjectName, alias: Option<&Alias>) -> SqlResult<(Node, Scope)> {
        self.count_relation()?;
        let common_table = if name.schema.is_none() { self.instantiate_common_table(&name.name)? } else { None };
        if let Some((node, columns)) = common_table {
            return Ok((node, Scope::new(ScopeRelation { name: name.clone(), columns, primary_key: None }, alias)?));
        }
        match self.resolve_relation_name(name)? {
            Relation::Item(item) => {
                let input = self.catalog.find_input(name);
                let is_view_input = input.is_some_and(|input| input.is_read);
                if !(self.stored.is_existing_view && is_view_input) {
                    self.catalog.check_item_privilege(item, Privilege::Select)?;
                }
                self.bind_item(item, input, alias)
            }
            Relation::System(relation) => {
                let name = ObjectName { schema: Some(relation.schema.to_owned()), name: name.name.clone() };
                self.record_system_use(relation, name.clone());
                let mut plan = relation.build_plan();
                if let RelationExpr::System { name, .. } = &mut plan
                    && self.catalog.fills_new_table
                    && self.macro_arguments.is_some()
                {
                    name.push_str(crate::LOOKUP_SUFFIX);
                }
                let (node, columns) = self.build_leaf(plan, &relation.columns, relation.get_key());
                self.stored.type_lookup.record_entry(relation, &columns);
                self.stored.system_oids.insert(columns[0].id, relation.oid);
                Ok((node, self.build_input_scope(ScopeRelation { name, columns, primary_key: None }, alias)?))
            }
        }
    }

    /// Returns a read of `item`. The node has all stored columns, and the scope has the visible ones.
    /// Inside a stored definition, they have the names of `input`.
    pub(super) fn bind_item(
        &mut self,
        item: &Item,
        input: Option<&ViewInput>,
        alias: Option<&Alias>,
    ) -> SqlResult<(Node, Scope)> {
        self.dependencies.insert(item.id);
        let item = &*if self.catalog.is_ddl { item.without_changed_constraints() } else { Cow::Borrowed(item) };
        let key = item.get_key_columns();
        let (node, columns) = match &item.kind {
            ItemKind::Index(_) => {
                return Err(SqlError::new(SqlState::WRONG_OBJECT_TYPE, format!("\"{}\" is an index", item.name.item)));
            }
            ItemKind::View(_) => {
                let View { mut plan, key_columns, order, .. } = self.rebind_view(item)?;
                self.count_copies(count_plan_nodes(&plan))?;
                self.lowering.renumber_local_ids(&mut plan);
                let key = Some(&key_columns[..]).filter(|key| !key.is_empty());
                let (node, columns) = self.build_leaf(plan, item.get_columns(), key);
                for index in self.stored.derived_name_columns.get(&item.id).into_iter().flatten() {
                    self.derived_names.insert_column(columns[*index].id);
                }
                (self.declare_leaf_order(node, &order), columns)
            }
            _ => self.build_leaf(item.build_get(), item.get_columns(), Some(key).filter(|key| !key.is_empty())),
        };
        self.stored.record_item_use(item, &columns);
        let primary_key = item.as_table().map(|_| key.iter().map(|index| columns[*index].id).collect());
        let name = ObjectName::from(input.map_or(&item.name, |input| &input.name));
        Ok((node, self.build_item_scope(item, input, ScopeRelation { name, columns, primary_key }, alias)?))
    }

    fn bind_derived_table(
        &mut self,
        query: &Query,
        is_lateral: bool,
        alias: Option<&Alias>,
    ) -> SqlResult<(Node, Scope)> {
        self.count_relation()?;
        let bind_query = |binder: &mut Self| binder.bind_relation(query);
        let (node, columns) = if is_lateral { bind_query(self) } else { self.bind_without_lateral(bind_query) }?;
        Ok((node, Scope::new_derived(columns, alias)?))
    }

    fn bind_function_table(
        &mut self,
        call: &FunctionCall,
        with_ordinality: bool,
        alias: Option<&Alias>,
    ) -> SqlResult<(Node, Scope)> {
        if let Some(query) = super::catalog_function::find_table_macro(call)? {
            let default_alias = Alias { name: call.name.clone(), columns: Vec::new() };
            return self.bind_derived_table(&query, false, alias.or(Some(&default_alias)));
        }
        let frame = Frame::new(Scope::default(), Clause::FROM_FUNCTION);
        let ((node, mut columns), _) =
            self.bind_in_frame(frame, |binder| binder.bind_function_rows(call, with_ordinality))?;
        // The alias of a function also names its only column.
        let only_column = columns.first_mut().filter(|first| first.name == call.name && !is_parallel_unnest(call));
        if let (Some(alias), Some(first)) = (alias, only_column) {
            first.name.clone_from(&alias.name);
        }
        let name = ObjectName { schema: None, name: call.name.clone() };
        let mut scope = Scope::new(ScopeRelation { name, columns, primary_key: None }, alias)?;
        if let [only] = &scope.columns[..] {
            scope.scalar_relations.push(ScopeColumn { name: scope.relations[0].name.name.clone(), ..only.clone() });
        }
        Ok((node, scope))
    }

    fn bind_function_rows(
        &mut self,
        call: &FunctionCall,
        with_ordinality: bool,
    ) -> SqlResult<(Node, Vec<ScopeColumn>)> {
        if is_table_function(&call.name) && call.over.is_none() {
            refuse_aggregate_clauses(call)?;
            if is_parallel_unnest(call) {
                return self.bind_parallel_unnest(&call.arguments, with_ordinality);
            }
            let (bound, columns) = self.bind_table_call(&call.name, &call.arguments, with_ordinality)?;
            let columns = name_results(columns, &bound.columns);
            return Ok((bound.attach(attach_steps(Node::new_unit(), self.take_steps())), columns));
        }
        if with_ordinality {
            return Err(SqlError::unsupported("WITH ORDINALITY on a scalar function"));
        }
        self.count_relation()?;
        let value = self.bind_expression(&Expr::Function(call.clone().into()))?;
        let columns = self.allocate_scope_columns(&[Column::new(&call.name, value.scalar_type)]);
        self.derived_names.copy_collation(&value, columns[0].id);
        Ok((attach_steps(Node::new_unit(), self.take_steps()).map(vec![(columns[0].id, value.expression)]), columns))
    }

    fn bind_parallel_unnest(&mut self, arrays: &[Expr], with_ordinality: bool) -> SqlResult<(Node, Vec<ScopeColumn>)> {
        let (mut calls, mut columns) = (Vec::new(), Vec::new());
        for array in arrays {
            let (call, results) = self.bind_table_call("unnest", std::slice::from_ref(array), false)?;
            columns.extend(name_results(results, &call.columns));
            calls.push(call);
        }
        let ordinal = self.allocate_column(true);
        if with_ordinality {
            columns.push(ScopeColumn { name: "ordinality".to_owned(), id: ordinal, scalar_type: ScalarType::Int8 });
        }
        let input = attach_steps(Node::new_unit(), self.take_steps());
        let node = input.join(JoinKind::Inner, self.zip_table_calls(calls, ordinal), Vec::new());
        Ok((node.declare_order(RowOrder::new_numbered(ordinal)), columns))
    }

    fn bind_join(&mut self, join: &Join) -> SqlResult<(Node, Scope)> {
        let left_start = self.columns.len();
        let (left, left_scope) = self.bind_table_ref(&join.left)?;
        let right_start = self.columns.len();
        let ((right, right_scope), left_scope) = self.bind_lateral(left_scope, &join.right)?;
        let (left_ids, right_ids) = (left_start..right_start, right_start..self.columns.len());
        let preserves_right = matches!(join.operator, JoinOperator::Right | JoinOperator::Full);
        if preserves_right && right.list_free_columns().iter().any(|id| left_ids.contains(id)) {
            let message = "the combining JOIN type must be INNER or LEFT for a LATERAL reference";
            return Err(SqlError::new(SqlState::INVALID_COLUMN_REFERENCE, message));
        }
        let (condition, mut scope) = self.bind_join_condition(join, left_scope, right_scope)?;
        let filtered_ids = match join.operator {
            JoinOperator::Inner => left_ids.start..right_ids.end,
            JoinOperator::Left => right_ids.clone(),
            JoinOperator::Right => left_ids.clone(),
            JoinOperator::Full => 0..0,
        };
        self.stored.type_lookup.record_filter(&condition.conjuncts, |id| filtered_ids.contains(id));
        if preserves_right {
            self.mark_nullable(left_ids);
        }
        if matches!(join.operator, JoinOperator::Left | JoinOperator::Full) {
            self.mark_nullable(right_ids);
        }
        if let Some(alias) = &join.alias {
            // A column that is added to the left input shifts the aliases of the right one.
            scope.columns.iter().take(alias.columns.len()).for_each(|column| self.record_column_use(column.id));
            self.stored.analysis.iter_mut().for_each(|analysis| analysis.record_join_alias(alias, &scope));
            scope = Scope::new_derived(scope.columns, Some(alias))?;
        }
        Ok((build_join(join.operator, left, right, condition)?, scope))
    }

    fn mark_nullable(&mut self, ids: Range<ColumnId>) {
        self.columns[ids]
            .iter_mut()
            .for_each(|column| *column = ColumnFacts { is_nullable: true, is_null_extended: true });
    }

    fn bind_join_condition(&mut self, join: &Join, mut left: Scope, right: Scope) -> SqlResult<(Condition, Scope)> {
        match &join.condition {
            JoinCondition::Cross => left.append(right).map(|()| (Condition::default(), left)),
            JoinCondition::On(expression) => {
                left.append(right)?;
                self.bind_without_lateral(|binder| binder.bind_on(expression, left))
            }
            JoinCondition::Using { columns, alias } => {
                let (condition, mut scope) = self.bind_using(join.operator, columns, left, right)?;
                if let Some(name) = alias {
                    let alias = Alias { name: name.clone(), columns: Vec::new() };
                    let merged = Scope::new_derived(scope.columns[..columns.len()].to_vec(), Some(&alias))?;
                    scope.append(Scope { columns: Vec::new(), ..merged })?;
                }
                Ok((condition, scope))
            }
            JoinCondition::Natural => {
                self.catalog.get_read_set().reads_column_names = true;
                let shared =
                    left.columns.iter().filter(|column| right.columns.iter().any(|other| other.name == column.name));
                let names: Vec<_> = shared.map(|column| column.name.clone()).collect();
                self.bind_using(join.operator, &names, left, right)
            }
        }
    }

    fn bind_on(&mut self, expression: &Expr, scope: Scope) -> SqlResult<(Condition, Scope)> {
        let frame = Frame::new(scope, Clause::new("JOIN conditions"));
        let (predicate, frame) = self.bind_in_frame(frame, |binder| binder.bind_condition(expression, "JOIN/ON"))?;
        let mut condition = Condition { steps: frame.steps, ..Condition::default() };
        predicate.split_conjuncts(&mut condition.conjuncts);
        Ok((condition, frame.scope))
    }

    fn bind_using(
        &mut self,
        operator: JoinOperator,
        names: &[String],
        mut left: Scope,
        mut right: Scope,
    ) -> SqlResult<(Condition, Scope)> {
        let (mut condition, mut merged_columns) = (Condition::default(), Vec::new());
        for name in names {
            let sides =
                vec![remove_using_column(&mut left, name, "left")?, remove_using_column(&mut right, name, "right")?];
            sides.iter().filter_map(|side| side.expression.as_column()).for_each(|id| self.record_column_use(id));
            condition.conjuncts.push(self.apply_operator("=", sides.clone())?.expression);
            let types = super::list_types(&sides);
            let (mut sides, scalar_type) = self.unify_types("JOIN/USING", sides)?;
            // PostgreSQL prefers the side that needs no cast, which shows if the values are `1` and `1.00`.
            let prefers_right = operator == JoinOperator::Inner
                && types[0] != scalar_type
                && types[1] == scalar_type
                && !super::has_one_representation(scalar_type);
            let right_value = prefers_right.then(|| sides[1].clone());
            let value = match operator {
                JoinOperator::Inner | JoinOperator::Left => sides.swap_remove(0),
                JoinOperator::Right => sides.swap_remove(1),
                JoinOperator::Full => ScalarExpr::Coalesce(sides),
            };
            let id = value.as_column().filter(|_| !prefers_right).unwrap_or_else(|| {
                let id = self.allocate_column(true);
                let merged =
                    super::grouping::MergedColumn { fallback: value.clone(), value: right_value.unwrap_or(value) };
                condition.merged.push((id, merged.value.clone()));
                self.merged_columns.insert(id, merged);
                id
            });
            merged_columns.push(ScopeColumn { name: name.clone(), id, scalar_type });
        }
        left.append(right)?;
        left.columns.splice(..0, merged_columns);
        Ok((condition, left))
    }
}

/// Returns whether `call` is `unnest` of several arrays, which has a column for each.
fn is_parallel_unnest(call: &FunctionCall) -> bool {
    call.name == "unnest" && call.arguments.len() > 1
}

fn name_results(results: Vec<Column>, ids: &[ColumnId]) -> Vec<ScopeColumn> {
    let pairs = results.into_iter().zip(ids);
    pairs.map(|(column, id)| ScopeColumn { name: column.name, id: *id, scalar_type: column.scalar_type }).collect()
}

fn remove_using_column(scope: &mut Scope, name: &str, side: &str) -> SqlResult<super::Typed> {
    let Some(column) = find_column(&scope.columns, name)?.map(ScopeColumn::to_value) else {
        let message = format!("column \"{name}\" specified in USING clause does not exist in {side} table");
        return Err(SqlError::new(SqlState::UNDEFINED_COLUMN, message));
    };
    scope.columns.retain(|column| column.name != name);
    Ok(column)
}

fn build_join(operator: JoinOperator, left: Node, right: Node, condition: Condition) -> SqlResult<Node> {
    let (kind, mut left, mut right) = match operator {
        JoinOperator::Inner if !condition.steps.is_empty() => {
            let product = left.join(JoinKind::Inner, right, Vec::new());
            return Ok(attach_steps(product, condition.steps).filter(condition.conjuncts));
        }
        JoinOperator::Inner => (JoinKind::Inner, left, right),
        JoinOperator::Left => (JoinKind::Left, left, right),
        JoinOperator::Right => (JoinKind::Left, right, left),
        JoinOperator::Full => (JoinKind::Full, left, right),
    };
    // A subquery in the condition is computed by the input that it reads. If it reads both, the right input does.
    for step in condition.steps {
        let free = match &step {
            Step::Subquery(subquery, guards) => {
                subquery.list_free_columns().into_iter().chain(guards.clone()).collect()
            }
            Step::Guard(_, condition) => condition.list_columns(),
            _ => {
                return Err(SqlError::unsupported(
                    "a volatile operand of CASE or IN in the condition of an outer join",
                ));
            }
        };
        let reads = |input: &Node| !free.is_disjoint(&ColumnSet::from_iter(input.list_columns()));
        match (reads(&left), reads(&right)) {
            (_, false) => left = step.attach(left),
            (true, true) if kind == JoinKind::Full => {
                return Err(SqlError::unsupported("a subquery that reads both inputs of a FULL JOIN"));
            }
            (_, true) => right = step.attach(right),
        }
    }
    Ok(left.join(kind, right, condition.conjuncts).map(condition.merged))
}
