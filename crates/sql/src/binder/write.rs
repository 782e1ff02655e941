//! `INSERT`, `UPDATE` and `DELETE`.

use std::sync::Arc;

use tidemark_catalog::{Item, ItemKind, Privilege, Table};
use tidemark_expr::{CastContext, Finishing, ScalarExpr};
use tidemark_repr::{Column, SqlError, SqlResult, SqlState};

use super::order::convert_to_positions;
use super::query::check_row_lengths;
use super::scope::{Clause, Frame, Scope, attach_steps};
use super::statement::{Described, refuse_object_names, to_stored_type};
use super::{Binder, Typed, build_syntax_error, has_one_representation};
use crate::ast::{Alias, Assignment, ConflictClause, Expr, ObjectName, Query, QueryBody, TableRef, Write, WriteAction};
use crate::logical::{ColumnId, Node, Operator, TopK};
use crate::plan::{DeletePlan, InsertPlan, OnConflict, Plan, UpdatePlan};

/// The table that a statement writes.
#[derive(Clone, Copy)]
pub(super) struct Destination<'a> {
    pub item: &'a Arc<Item>,
    pub table: &'a Table,
}

impl<'a> Destination<'a> {
    /// Wraps the result of [`Binder::resolve_destination`].
    pub fn new(item: &'a Arc<Item>) -> Self {
        Self { item, table: item.as_table().expect("a destination is a table") }
    }

    /// Returns the stored index of each of `names`, or of every visible column if `names` is empty.
    pub fn resolve_columns(&self, names: &[String]) -> SqlResult<Vec<usize>> {
        if names.is_empty() {
            return Ok(self.item.list_visible_columns().map(|(index, _)| index).collect());
        }
        resolve_column_names(self.item, names)
    }

    fn get_default(&self, index: usize) -> ScalarExpr {
        let default = self.table.defaults[index].as_ref();
        default.map_or_else(ScalarExpr::new_null, |default| default.expression.clone())
    }

    /// Returns the stored row that has `values` in the columns `indexes` and defaults in the others.
    fn complete_row(&self, indexes: &[usize], values: Vec<ScalarExpr>) -> Vec<ScalarExpr> {
        let mut row = vec![None; self.table.columns.len()];
        indexes.iter().zip(values).for_each(|(index, value)| row[*index] = Some(value));
        row.into_iter().enumerate().map(|(index, value)| value.unwrap_or_else(|| self.get_default(index))).collect()
    }
}

/// Returns the stored index of each of `names`, which must be distinct columns of `item`.
pub(super) fn resolve_column_names<'n>(
    item: &Item,
    names: impl IntoIterator<Item = &'n String>,
) -> SqlResult<Vec<usize>> {
    let mut indexes = Vec::new();
    for name in names {
        let Some((index, _)) = item.list_visible_columns().find(|(_, column)| column.name == *name) else {
            let message = format!("column \"{name}\" of relation \"{}\" does not exist", item.name.item);
            return Err(SqlError::new(SqlState::UNDEFINED_COLUMN, message));
        };
        if indexes.contains(&index) {
            return Err(SqlError::new(
                SqlState::DUPLICATE_COLUMN,
                format!("column \"{name}\" specified more than once"),
            ));
        }
        indexes.push(index);
    }
    Ok(indexes)
}

/// Converts an expression over consecutively allocated columns, starting at `first`, to a positional one.
pub(super) fn to_positional(mut expression: ScalarExpr, first: ColumnId) -> ScalarExpr {
    expression.map_columns(|id| id - first);
    expression.fold();
    expression
}

fn check_value_count(value_count: usize, column_count: usize, has_column_list: bool) -> SqlResult<()> {
    if value_count > column_count {
        Err(build_syntax_error("INSERT has more expressions than target columns"))
    } else if value_count < column_count && has_column_list {
        Err(build_syntax_error("INSERT has more target columns than expressions"))
    } else {
        Ok(())
    }
}

impl Binder<'_> {
    /// Returns the table `name`, with its defaults and constraints bound for this session.
    pub(super) fn resolve_destination(&mut self, name: &ObjectName, privileges: &[Privilege]) -> SqlResult<Arc<Item>> {
        let item = self.resolve_item(name)?;
        let table = item.as_table().ok_or_else(|| {
            SqlError::new(SqlState::WRONG_OBJECT_TYPE, format!("cannot change {} \"{name}\"", item.kind.get_type()))
        })?;
        privileges.iter().try_for_each(|privilege| self.catalog.check_item_privilege(item, *privilege))?;
        self.catalog.check_no_source(item)?;
        self.dependencies.insert(item.id);
        if table.checks.is_empty() && table.defaults.iter().all(Option::is_none) {
            return Ok(Arc::clone(item));
        }
        Ok(Arc::new(Item { kind: ItemKind::Table(self.rebind_table(item, table)?), ..Item::clone(item) }))
    }

    pub(super) fn bind_write(&mut self, write: &Write) -> SqlResult<Described> {
        let item = self.resolve_destination(&write.table, &list_privileges(write))?;
        let destination = Destination::new(&item);
        let alias = write.alias.clone().map(|name| Alias { name, columns: Vec::new() });
        let (table, alias) = (Arc::clone(destination.item), alias.as_ref());
        self.bind_with(&write.with)?;
        let mut plan = match &write.action {
            WriteAction::Insert { columns, source, on_conflict } => {
                let (node, mut ids, mut finishing) =
                    self.bind_insert_source(destination, columns, source.as_deref())?;
                convert_to_positions(&mut finishing.order, &mut ids);
                let on_conflict = match on_conflict {
                    Some(clause) => self.bind_on_conflict(destination, alias, clause)?,
                    None => OnConflict::Fail,
                };
                Plan::Insert(InsertPlan {
                    table,
                    source: self.finish_plan(node, &ids)?,
                    finishing,
                    on_conflict,
                    returning: Vec::new(),
                })
            }
            WriteAction::Update { assignments, from, filter } => {
                if self.is_inferring_types {
                    // PostgreSQL visits `SET` after `WHERE` and `RETURNING`.
                    self.bind_selection(destination, alias, from, filter.as_ref(), &[])?;
                    self.bind_returning(destination, alias, write)?;
                }
                let (node, ids) = self.bind_selection(destination, alias, from, filter.as_ref(), assignments)?;
                Plan::Update(UpdatePlan { table, selection: self.finish_plan(node, &ids)?, returning: Vec::new() })
            }
            &WriteAction::Delete { ref using, ref filter, is_truncate } => {
                let (node, ids) = self.bind_selection(destination, alias, using, filter.as_ref(), &[])?;
                let selection = self.finish_plan(node, &ids)?;
                Plan::Delete(DeletePlan { table, selection, returning: Vec::new(), is_truncate })
            }
        };
        if write.returning.is_empty() {
            return Ok((plan, None));
        }
        let (expressions, columns) = self.bind_returning(destination, alias, write)?;
        if let Plan::Insert(InsertPlan { returning, .. })
        | Plan::Update(UpdatePlan { returning, .. })
        | Plan::Delete(DeletePlan { returning, .. }) = &mut plan
        {
            *returning = expressions;
        }
        Ok((plan, Some(columns)))
    }

    /// Converts `value` for storage in `column`.
    pub(super) fn assign_value(&mut self, value: Typed, column: &Column) -> SqlResult<ScalarExpr> {
        let source = value.scalar_type.without_modifier();
        self.coerce_value(value, column.scalar_type, CastContext::Assignment).map_err(|error| {
            if error.state != SqlState::CANNOT_COERCE {
                return error;
            }
            let (name, target) = (&column.name, column.scalar_type.without_modifier());
            SqlError::new(
                SqlState::DATATYPE_MISMATCH,
                format!("column \"{name}\" is of type {target} but expression is of type {source}"),
            )
            .with_hint("You will need to rewrite or cast the expression.")
        })
    }

    /// Binds the `values` of the columns `indexes`. All are bound before any is converted, so that no column gives
    /// its type to a parameter that another column stores too.
    fn bind_column_values<'e>(
        &mut self,
        destination: Destination<'_>,
        indexes: &[usize],
        values: impl Iterator<Item = &'e Expr>,
    ) -> SqlResult<Vec<ScalarExpr>> {
        let values = values.map(|value| (*value != Expr::Default).then(|| self.bind_expression(value)).transpose());
        let values = values.collect::<SqlResult<Vec<_>>>()?;
        let assigned = values.into_iter().zip(indexes).map(|(value, index)| match value {
            Some(value) => self.assign_value(value, &destination.table.columns[*index]),
            None => Ok(destination.get_default(*index)),
        });
        assigned.collect()
    }

    fn bind_insert_source(
        &mut self,
        destination: Destination<'_>,
        names: &[String],
        source: Option<&Query>,
    ) -> SqlResult<(Node, Vec<ColumnId>, Finishing)> {
        let indexes = destination.resolve_columns(names)?;
        let ids: Vec<_> = destination.table.columns.iter().map(|_| self.allocate_column(true)).collect();
        // A `VALUES` list needs no sort columns, because the executor produces its rows in order.
        let mut finishing = Finishing::new_identity(ids.len());
        let node = match source {
            None if !names.is_empty() => return Err(build_syntax_error("DEFAULT VALUES takes no column list")),
            None => self.build_values(vec![(destination.complete_row(&[], Vec::new()), Vec::new())], ids.clone()),
            Some(query @ Query { body: QueryBody::Values(rows), .. })
                if !query.has_finishing() && query.with.tables.is_empty() =>
            {
                let value_count = check_row_lengths(rows)?;
                check_value_count(value_count, indexes.len(), !names.is_empty())?;
                self.bind_insert_values(destination, &indexes, rows, ids.clone())?
            }
            Some(query) => {
                let bound = self.bind_query(query)?;
                let (mut node, columns) = self.finish_query(bound);
                finishing.order = self.derive_result_order(&mut node, &[], false);
                check_value_count(columns.len(), indexes.len(), !names.is_empty())?;
                let pairs = columns.iter().zip(&indexes);
                let values = pairs
                    .map(|(column, index)| self.assign_value(column.to_value(), &destination.table.columns[*index]));
                let row = destination.complete_row(&indexes, values.collect::<SqlResult<_>>()?);
                node.map(ids.iter().copied().zip(row).collect())
            }
        };
        Ok((node, ids, finishing))
    }

    fn bind_insert_values(
        &mut self,
        destination: Destination<'_>,
        indexes: &[usize],
        rows: &[Vec<Expr>],
        ids: Vec<ColumnId>,
    ) -> SqlResult<Node> {
        // Defaults are copied into every row, so a short statement could otherwise grow without a bound.
        let default_count = rows.len() * (ids.len() - rows[0].len());
        self.count_copies(default_count / 32)?;
        let (rows, _) = self.bind_in_frame(Frame::new(Scope::default(), Clause::new("VALUES")), |binder| {
            let bind_row = |row: &Vec<Expr>| {
                let values = binder.bind_column_values(destination, indexes, row.iter())?;
                Ok((destination.complete_row(indexes, values), binder.take_steps()))
            };
            rows.iter().map(bind_row).collect::<SqlResult<_>>()
        })?;
        Ok(self.build_values(rows, ids))
    }

    /// Returns the new value of every stored column. The old values start at the column `first`.
    fn bind_assignments(
        &mut self,
        destination: Destination<'_>,
        assignments: &[Assignment],
        first: ColumnId,
    ) -> SqlResult<Vec<ScalarExpr>> {
        let indexes = resolve_column_names(destination.item, assignments.iter().map(|assignment| &assignment.column))?;
        let mut row: Vec<_> = (first..first + destination.table.columns.len()).map(ScalarExpr::Column).collect();
        let values = assignments.iter().map(|assignment| &assignment.value);
        for (index, value) in indexes.iter().zip(self.bind_column_values(destination, &indexes, values)?) {
            row[*index] = value;
        }
        Ok(row)
    }

    fn bind_on_conflict(
        &mut self,
        destination: Destination<'_>,
        alias: Option<&Alias>,
        clause: &ConflictClause,
    ) -> SqlResult<OnConflict> {
        check_conflict_target(destination, clause)?;
        if clause.assignments.is_empty() {
            return Ok(OnConflict::DoNothing);
        }
        let (first, table) = (self.columns.len(), destination.table);
        let (_, mut scope) = self.bind_item(destination.item, None, alias)?;
        scope.append(
            self.bind_item(destination.item, None, Some(&Alias { name: "excluded".to_owned(), columns: Vec::new() }))?
                .1,
        )?;
        let ((new_row, filter), _) =
            self.bind_in_frame(Frame::new(scope, Clause::new_scalar("ON CONFLICT")), |binder| {
                let new_row = binder.bind_assignments(destination, &clause.assignments, first)?;
                let filter = clause.filter.as_ref().map(|filter| binder.bind_condition(filter, "WHERE")).transpose()?;
                Ok((new_row, filter))
            })?;
        let new_row: Vec<_> = new_row.into_iter().map(|value| to_positional(value, first)).collect();
        // Equal keys of some types, such as 1.0 and 1.00, differ in their text. Those keep the stored key.
        let is_replaced = |(index, value): (usize, &ScalarExpr)| match value.as_column() {
            _ if table.dropped_columns.contains(&index) => true,
            Some(source) if source == index => {
                table.key_columns.contains(&index) && has_one_representation(table.columns[index].scalar_type)
            }
            source => source == Some(table.columns.len() + index),
        };
        if filter.is_none() && new_row.iter().enumerate().all(is_replaced) {
            return Ok(OnConflict::Replace);
        }
        Ok(OnConflict::DoUpdate { new_row, filter: filter.map(|filter| to_positional(filter, first)) })
    }

    /// Returns the old rows that a statement changes, followed by the new rows if there are `assignments`.
    fn bind_selection(
        &mut self,
        destination: Destination<'_>,
        alias: Option<&Alias>,
        from: &[TableRef],
        filter: Option<&Expr>,
        assignments: &[Assignment],
    ) -> SqlResult<(Node, Vec<ColumnId>)> {
        let first = self.columns.len();
        let target = self.bind_item(destination.item, None, alias)?;
        let mut ids = target.0.list_columns();
        let (node, scope) = self.bind_cross_joins(target, from)?;
        let (mut node, _) = self.bind_in_frame(Frame::new(scope, Clause::new("UPDATE")), |binder| {
            let node = binder.bind_where(node, filter)?;
            if assignments.is_empty() {
                return Ok(node);
            }
            let new_row = binder.bind_assignments(destination, assignments, first)?;
            let new_columns: Vec<_> = new_row.into_iter().map(|value| (binder.allocate_column(true), value)).collect();
            ids.extend(new_columns.iter().map(|(id, _)| *id));
            Ok(attach_steps(node, binder.take_steps()).map(new_columns))
        })?;
        if !from.is_empty() {
            // A row that joins several rows is changed once.
            let group_key = destination.table.key_columns.iter().map(|index| first + index).collect();
            let limit = Some(ScalarExpr::new_literal(1i64));
            node = node.apply(Operator::TopK(Box::new(TopK {
                columns: ids.clone(),
                group_key,
                order: Vec::new(),
                limit,
                offset: None,
            })));
        }
        Ok((node, ids))
    }

    fn bind_returning(
        &mut self,
        destination: Destination<'_>,
        alias: Option<&Alias>,
        write: &Write,
    ) -> SqlResult<(Vec<ScalarExpr>, Vec<Column>)> {
        let has_other_tables = matches!(&write.action, WriteAction::Update { from, .. } | WriteAction::Delete { using: from, .. } if !from.is_empty());
        if has_other_tables && write.returning.iter().any(|item| item.expression == Expr::Wildcard(None)) {
            return Err(SqlError::unsupported("RETURNING the columns of FROM or USING"));
        }
        let first = self.columns.len();
        let (_, scope) = self.bind_item(destination.item, None, alias)?;
        let ((values, columns), _): ((_, Vec<_>), _) =
            self.bind_in_frame(Frame::new(scope, Clause::new_scalar("RETURNING")), |binder| {
                let targets = binder.expand_targets(&write.returning)?.into_iter().map(|target| {
                    let value = binder.bind_source(&target.source)?;
                    let value = binder.resolve_unknown(value)?;
                    Ok((
                        to_positional(value.expression, first),
                        Column::new(target.name, to_stored_type(value.scalar_type)),
                    ))
                });
                targets.collect()
            })?;
        refuse_object_names(&columns, "RETURNING")?;
        Ok((values, columns))
    }
}

/// Returns the privileges that `write` needs on its table. Reading old rows needs `SELECT`.
fn list_privileges(write: &Write) -> Vec<Privilege> {
    let (mut privileges, reads_rows) = match &write.action {
        WriteAction::Insert { on_conflict: Some(clause), .. } if !clause.assignments.is_empty() => {
            (vec![Privilege::Insert, Privilege::Update], true)
        }
        WriteAction::Insert { .. } => (vec![Privilege::Insert], false),
        WriteAction::Update { .. } => (vec![Privilege::Update], true),
        WriteAction::Delete { using, filter, .. } => (vec![Privilege::Delete], filter.is_some() || !using.is_empty()),
    };
    privileges.extend((reads_rows || !write.returning.is_empty()).then_some(Privilege::Select));
    privileges
}

fn check_conflict_target(destination: Destination<'_>, clause: &ConflictClause) -> SqlResult<()> {
    let table = destination.table;
    if let Some(name) = clause.constraint.as_ref().filter(|name| **name != table.key_name || table.hidden_key.is_some())
    {
        let message = format!("constraint \"{name}\" for table \"{}\" does not exist", destination.item.name.item);
        return Err(SqlError::new(SqlState::UNDEFINED_OBJECT, message));
    }
    let columns = resolve_column_names(destination.item, &clause.columns)?;
    let is_key =
        columns.len() == table.key_columns.len() && columns.iter().all(|index| table.key_columns.contains(index));
    if !columns.is_empty() && !is_key {
        let message = "there is no unique or exclusion constraint matching the ON CONFLICT specification";
        return Err(SqlError::new(SqlState::INVALID_COLUMN_REFERENCE, message));
    }
    if columns.is_empty() && clause.constraint.is_none() && !clause.assignments.is_empty() {
        return Err(build_syntax_error("ON CONFLICT DO UPDATE requires inference specification or constraint name"));
    }
    Ok(())
}
