//! `WITH` queries. An uncorrelated one is computed once, however often it is read.

use std::ops::Range;
use std::rc::Rc;

use tidemark_catalog::RowOrder;
use tidemark_expr::{JoinKind, LocalId, RelationExpr, ScalarExpr, find_common_type};
use tidemark_repr::{Column, SqlError, SqlResult, SqlState};

use super::Binder;
use super::order::convert_to_positions;
use super::query::find_key_indexes;
use super::scope::{ScopeColumn, list_ids, rename_columns};
use crate::ast::{self, QueryBody, SetOperator, With};
use crate::logical::gate::has_scalar;
use crate::logical::{ColumnId, ColumnSet, Lowering, Node, Operator, Recursive};

/// A visible `WITH` query.
pub(super) struct CommonTable {
    name: String,
    definition: Definition,
    reference_count: usize,
}

#[derive(Clone)]
enum Definition {
    /// A shared plan. `key` and `order` hold indexes into its columns, which are `sources` inside the plan.
    Shared { id: LocalId, sources: Vec<ColumnId>, columns: Vec<Column>, key: Option<Vec<usize>>, order: RowOrder },
    /// A correlated query, which is bound again at each reference in the first `frame_count` frames. `first_plans` holds the
    /// indexes of the `shared_plans` that its first instance has added.
    Correlated {
        table: Rc<ast::CommonTable>,
        is_recursive: bool,
        frame_count: usize,
        is_volatile: bool,
        first_plans: Option<Range<usize>>,
    },
    /// Inside the recursive term, one row of the previous iteration. With `has_nested_reader`, a `WITH` query of the term
    /// reads it. As in PostgreSQL, that query may then appear several times and at any position.
    WorkingRow { columns: Vec<ScopeColumn>, has_nested_reader: bool },
    /// A query under `WITH RECURSIVE` whose columns are not known yet.
    Incomplete,
    /// A query under `WITH RECURSIVE` that follows the one being bound. It hides a table of the same name.
    Later,
}

impl Binder<'_> {
    /// Makes the queries of `with` visible until `common_tables` is truncated.
    pub(super) fn bind_with(&mut self, with: &With) -> SqlResult<()> {
        for table in with.tables.iter().filter(|_| with.is_recursive) {
            self.common_tables.push(CommonTable {
                name: table.alias.name.clone(),
                definition: Definition::Later,
                reference_count: 0,
            });
        }
        let first = self.common_tables.len();
        for table in &with.tables {
            let name = table.alias.name.clone();
            if self.common_tables[first..].iter().any(|existing| existing.name == name) {
                let message = format!("WITH query name \"{name}\" specified more than once");
                return Err(SqlError::new(SqlState::DUPLICATE_ALIAS, message));
            }
            self.count_relation()?;
            let earlier_counts = self.list_reference_counts();
            let (mut node, columns) =
                if with.is_recursive { self.bind_recursive_table(table)? } else { self.bind_common_table(table)? };
            let definition = if node.is_correlated() {
                self.defer_references(earlier_counts);
                node.mark_unread_calls(&list_ids(&columns));
                Definition::Correlated {
                    table: Rc::new(table.clone()),
                    is_recursive: with.is_recursive,
                    frame_count: self.frames.len(),
                    // Earlier releases did not look into views and `VALUES`, and their definitions must stay valid.
                    is_volatile: node.has_scalar(ScalarExpr::is_volatile)
                        || (!self.stored.is_existing_view && node.is_volatile()),
                    first_plans: None,
                }
            } else {
                let key = find_key_indexes(&node, &columns);
                let (mut order, mut ids) = (self.derive_order(&mut node, false), list_ids(&columns));
                convert_to_positions(&mut order.columns, &mut ids);
                let (id, plan) = (self.lowering.allocate_local_id(), self.lowering.lower(node, &ids)?);
                self.shared_plans.push((id, plan));
                Definition::Shared { id, sources: ids, columns: self.describe_columns(&columns), key, order }
            };
            self.common_tables.push(CommonTable { name, definition, reference_count: 0 });
        }
        Ok(())
    }

    fn list_reference_counts(&self) -> Vec<usize> {
        self.common_tables.iter().map(|table| table.reference_count).collect()
    }

    /// Discounts the references that a correlated definition has added to `earlier_counts`, because each of its instances
    /// makes them again. A recursive reference instead counts only in the definition.
    fn defer_references(&mut self, earlier_counts: Vec<usize>) {
        for (table, earlier_count) in self.common_tables.iter_mut().zip(earlier_counts) {
            match &mut table.definition {
                Definition::WorkingRow { has_nested_reader, .. } => {
                    *has_nested_reader |= table.reference_count > earlier_count
                }
                _ => table.reference_count = earlier_count,
            }
        }
    }

    fn describe_columns(&self, columns: &[ScopeColumn]) -> Vec<Column> {
        let describe = |column: &ScopeColumn| Column {
            nullable: self.columns[column.id].is_nullable,
            ..Column::new(&column.name, column.scalar_type)
        };
        columns.iter().map(describe).collect()
    }

    fn bind_common_table(&mut self, table: &ast::CommonTable) -> SqlResult<(Node, Vec<ScopeColumn>)> {
        let (node, mut columns) = self.bind_relation(&table.query)?;
        rename_columns(&mut columns, &table.alias)?;
        Ok((if table.is_materialized { node.apply(Operator::Barrier) } else { node }, columns))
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
        let mut working = Vec::new();
        for column in &initial.columns {
            working.push(Column::new(&column.name, find_common_type("UNION", &[column.scalar_type])?));
        }
        let working = self.allocate_scope_columns(&working);
        self.derived_names.copy_collations(&list_ids(&initial.columns), &list_ids(&working));
        self.common_tables[index].definition =
            Definition::WorkingRow { columns: working.clone(), has_nested_reader: false };
        let step = self.bind_body(terms[1], &[])?;
        match self.common_tables[index].reference_count {
            0 => return Ok(None),
            1 => {}
            _ => return Err(build_recursion_error(&alias.name, "must not appear more than once")),
        }
        let (mut terms, columns) = self.align_operands("UNION", initial, step)?;
        check_recursive_types(&working, &columns)?;
        let working_columns = list_ids(&working);
        let mut working_table = None;
        let working_set = ColumnSet::from_iter(working_columns.iter().copied());
        let has_nested_reader =
            matches!(self.common_tables[index].definition, Definition::WorkingRow { has_nested_reader: true, .. });
        // `UNION` does not remove the duplicates of a row if a volatile function has made them differ.
        let is_distinct = !is_all && !terms[1].0.is_volatile();
        if !self.is_inferring_types && (has_nested_reader || !is_linear(&terms[1].0, &working_set, is_distinct)) {
            let id = *working_table.insert(self.lowering.allocate_local_id());
            let plan = RelationExpr::LocalGet { id, arity: working_columns.len() };
            let table = Node::new_leaf(plan, working_columns.clone(), None);
            if !replace_working_row(&mut terms[1].0, &working_set, &table, has_nested_reader) {
                let requirement = "must not appear within an aggregate, a subquery, an outer join, INTERSECT or EXCEPT";
                return Err(build_recursion_error(&alias.name, requirement));
            }
        }
        let columns = self.allocate_scope_columns(&columns);
        terms.iter().for_each(|(_, sources)| self.derived_names.copy_collations(sources, &list_ids(&columns)));
        let recursive =
            Recursive { terms, working_columns, columns: list_ids(&columns), is_distinct: !is_all, working_table };
        Ok(Some((Node::Recursive(Box::new(recursive)), columns)))
    }

    /// Keeps `node`, a further instance of the correlated query `name`, from repeating a volatile call. It fails if the rows
    /// or their order depend on one. Otherwise each volatile column becomes an error, which is pruned unless it is read.
    fn reject_volatile_reads(
        &mut self,
        name: &str,
        node: Node,
        mut columns: Vec<ScopeColumn>,
    ) -> SqlResult<(Node, Vec<ScopeColumn>)> {
        let error = build_second_reference_error(name);
        let reads_volatile_call = |ids: &[ColumnId]| {
            let mut copy = node.clone();
            copy.mark_unread_calls(ids);
            copy.is_volatile()
        };
        let mut sort_columns = Vec::new();
        node.visit(&mut |node| {
            if let Node::Unary { operator: Operator::Order(order), .. } = node {
                sort_columns.extend(order.columns.iter().map(|item| item.column));
            }
        });
        if reads_volatile_call(&sort_columns) {
            return Err(error);
        }
        let mut errors = Vec::new();
        for column in columns.iter_mut().filter(|column| reads_volatile_call(&[column.id])) {
            column.id = self.allocate_column(true);
            errors.push((column.id, ScalarExpr::Error(error.clone())));
        }
        Ok((node.map(errors), columns))
    }

    /// Makes the volatile `shared_plans` from `start` on, which an instance of the correlated query at `index` has added, read
    /// those of its first instance. Each instance binds the same text in the same scope, so their plans correspond by position.
    fn reuse_volatile_plans(&mut self, index: usize, start: usize) -> SqlResult<()> {
        let CommonTable { name, definition, .. } = &mut self.common_tables[index];
        let Definition::Correlated { first_plans, .. } = definition else { return Ok(()) };
        let Some(first_plans) = first_plans else {
            *first_plans = Some(start..self.shared_plans.len());
            return Ok(());
        };
        let (earlier_plans, added_plans) = self.shared_plans.split_at_mut(start);
        for (position, (_, plan)) in added_plans.iter_mut().enumerate() {
            if !has_scalar(plan, ScalarExpr::is_volatile) {
                continue;
            }
            match earlier_plans[first_plans.clone()].get(position) {
                Some((id, first)) if normalize_local_ids(first) == normalize_local_ids(plan) => {
                    *plan = RelationExpr::LocalGet { id: *id, arity: plan.get_arity() };
                }
                // A stored definition must stay valid.
                _ if self.stored.is_existing_view => {}
                _ => return Err(build_second_reference_error(name)),
            }
        }
        Ok(())
    }

    /// Returns a new instance of the `WITH` query `name`, if one is visible.
    pub(super) fn instantiate_common_table(&mut self, name: &str) -> SqlResult<Option<(Node, Vec<ScopeColumn>)>> {
        let Some(index) = self.common_tables.iter().rposition(|table| table.name == name) else { return Ok(None) };
        self.common_tables[index].reference_count += 1;
        match self.common_tables[index].definition.clone() {
            Definition::Shared { id, sources, columns, key, order } => {
                let arity = order.columns.iter().map(|item| item.column + 1).fold(columns.len(), usize::max);
                let (leaf, columns) = self.build_leaf(RelationExpr::LocalGet { id, arity }, &columns, key.as_deref());
                self.derived_names.copy_collations(&sources, &list_ids(&columns));
                Ok(Some((self.declare_leaf_order(leaf, &order), columns)))
            }
            Definition::Later => {
                Err(SqlError::unsupported(format_args!("a reference to the later WITH query \"{name}\""))
                    .with_hint("Define it before the queries that read it."))
            }
            Definition::Correlated { table, is_recursive, frame_count, is_volatile, .. } => {
                let plan_count = self.shared_plans.len();
                let (inner_frames, later_tables) =
                    (self.frames.split_off(frame_count), self.common_tables.split_off(index));
                let earlier_counts = self.list_reference_counts();
                let (node, columns) =
                    if is_recursive { self.bind_recursive_table(&table)? } else { self.bind_common_table(&table)? };
                for (other, earlier_count) in self.common_tables.iter_mut().zip(earlier_counts) {
                    if matches!(other.definition, Definition::WorkingRow { .. }) {
                        other.reference_count = earlier_count;
                    }
                }
                self.frames.extend(inner_frames);
                self.common_tables.extend(later_tables);
                self.reuse_volatile_plans(index, plan_count)?;
                let node = if table.reference_count > 1 { node.keep_tie_breakers(&list_ids(&columns)) } else { node };
                if is_volatile && self.common_tables[index].reference_count > 1 {
                    return self.reject_volatile_reads(name, node, columns).map(Some);
                }
                Ok(Some((node, columns)))
            }
            Definition::WorkingRow { columns: working, has_nested_reader } => {
                let (mut columns, mut values) = (Vec::new(), Vec::new());
                for column in working {
                    self.record_reference(column.id, column.scalar_type)?;
                    let id = self.allocate_column(true);
                    self.derived_names.copy_collation(&column.to_value(), id);
                    values.push((id, ScalarExpr::Column(column.id)));
                    columns.push(ScopeColumn { id, ..column });
                }
                // In a subquery, the key of the unit would claim one row, and `EXISTS` would remove a map at the root.
                let node = match has_nested_reader {
                    true => {
                        Node::new_leaf(RelationExpr::new_unit(), Vec::new(), None).map(values).apply(Operator::Barrier)
                    }
                    false => Node::new_unit().map(values),
                };
                Ok(Some((node, columns)))
            }
            Definition::Incomplete => Err(build_recursion_error(name, "must appear in the second term of a UNION")),
        }
    }
}

/// Returns a copy of `plan` whose bindings are numbered in the order of their first occurrence.
fn normalize_local_ids(plan: &RelationExpr) -> RelationExpr {
    let mut copy = plan.clone();
    Lowering::default().renumber_local_ids(&mut copy);
    copy
}

fn build_second_reference_error(name: &str) -> SqlError {
    SqlError::unsupported(format_args!("a second reference to the volatile, correlated WITH query \"{name}\""))
}

fn build_recursion_error(name: &str, requirement: &str) -> SqlError {
    SqlError::new(SqlState(*b"42P19"), format!("recursive reference to query \"{name}\" {requirement}"))
}

fn check_recursive_types(working: &[ScopeColumn], overall: &[Column]) -> SqlResult<()> {
    for (ScopeColumn { name, scalar_type, .. }, Column { scalar_type: overall, .. }) in working.iter().zip(overall) {
        if scalar_type != overall {
            let message = format!(
                "recursive column \"{name}\" has type {scalar_type} in non-recursive term but type {overall} overall"
            );
            return Err(SqlError::new(SqlState::DATATYPE_MISMATCH, message));
        }
    }
    Ok(())
}

/// Makes `term` read `table` instead of one row of the `working` columns. Returns false if PostgreSQL does not allow
/// a recursive reference at that position.
fn replace_working_row(term: &mut Node, working: &ColumnSet, table: &Node, allows_any_position: bool) -> bool {
    let reads_working = |node: &Node| !node.list_free_columns().is_disjoint(working);
    if !reads_working(term) {
        return true;
    }
    let is_allowed = match term {
        Node::Unary { input, operator: Operator::Map(_) } if !reads_working(input) => {
            **input = table.clone();
            return true;
        }
        Node::Unary { operator: Operator::Reduce { aggregates, .. }, .. } => aggregates.is_empty(),
        Node::Unary { operator: Operator::Threshold, .. } | Node::Join { kind: JoinKind::Full, .. } => false,
        Node::Join { kind, right, .. } => *kind == JoinKind::Inner || !reads_working(right),
        _ => true,
    };
    (is_allowed || allows_any_position)
        && term
            .list_inputs_mut()
            .into_iter()
            .all(|input| replace_working_row(input, working, table, allows_any_position))
}

/// Returns whether the result of `term` for a table is the union of its results for each `working` row.
fn is_linear(term: &Node, working: &ColumnSet, is_distinct: bool) -> bool {
    let reads_working = |node: &Node| !node.list_free_columns().is_disjoint(working);
    match term {
        Node::Unary { input, operator: Operator::Map(_) } if !reads_working(input) => true,
        Node::Unary {
            input,
            operator:
                Operator::Map(_)
                | Operator::Filter(_)
                | Operator::FlatMap { .. }
                | Operator::Order(_)
                | Operator::NumberCopies { .. },
        } => is_linear(input, working, is_distinct),
        Node::Unary { input, operator: Operator::Distinct(_) } => is_distinct && is_linear(input, working, is_distinct),
        Node::Join { kind: JoinKind::Inner, right, .. } if reads_working(right) => {
            is_linear(right, working, is_distinct)
        }
        Node::Join { kind, left, .. } => {
            *kind != JoinKind::Full && reads_working(left) && is_linear(left, working, is_distinct)
        }
        _ => false,
    }
}
