//! `ALTER TABLE` of columns and constraints.
//!
//! No action rewrites a stored row. A new constraint is validated by a query in the same transaction, so a concurrent write that
//! violates it conflicts with the commit. A write that commits later has the table's revision among its conditions.

use tidemark_catalog::{Catalog, CatalogOp, Check, Item, StoredExpr, Table};
use tidemark_expr::{RelationExpr, ScalarExpr, quote_identifier};
use tidemark_repr::{CollectionId, Column, ScalarType, SqlError, SqlResult, SqlState};

use super::Binder;
use super::ddl::Changes;
use super::dependents::{bind_for_analysis, check_has_environment};
use super::literal_casts::{add_real_casts, has_widened_real};
use super::table::{check_columns, to_column};
use super::widening::is_widening;
use crate::ast::{AlterAction, ColumnAction, ColumnDefinition, Constraint, Expr, ObjectName, Step, Violation};
use crate::parser::{Reference, parse_expression, rewrite_references};
use crate::plan::DdlStep;

/// Returns the index in the stored row of the column `name` of `item`.
pub(super) fn resolve_column(item: &Item, name: &str) -> SqlResult<usize> {
    item.find_column(name)
        .ok_or_else(|| build_member_error(SqlState::UNDEFINED_COLUMN, "column", name, item, "does not exist"))
}

pub(super) fn rename_column(item: &Item, column: &mut Column, name: &str) -> SqlResult<()> {
    if item.find_column(name).is_some() {
        return Err(build_member_error(SqlState::DUPLICATE_COLUMN, "column", name, item, "already exists"));
    }
    name.clone_into(&mut column.name);
    Ok(())
}

fn build_member_error(state: SqlState, kind: &str, name: &str, item: &Item, predicate: &str) -> SqlError {
    SqlError::new(state, format!("{kind} \"{name}\" of relation \"{}\" {predicate}", item.name.item))
}

/// Rewrites the checks in `table`, a copy of the definition of `item`, for the `rename` of a column and for `table_name`. A column
/// loses its qualifier, and a whole-row reference becomes `table_name.*`, which no column can hide.
pub(super) fn rewrite_checks(
    item: &Item,
    table: &mut Table,
    table_name: &str,
    rename: Option<(&str, &str)>,
) -> SqlResult<()> {
    for check in &mut table.checks {
        check.predicate.sql = rewrite_references(&check.predicate.sql, false, |reference| {
            let Reference::Column(relation, name) = reference else { return None };
            let Some(name) = name.as_ref().filter(|name| item.find_column(name).is_some()) else {
                return Some(format!("{}.*", quote_identifier(table_name)));
            };
            let new_name = rename.filter(|(old, _)| old == name).map(|(_, new)| new);
            Some(quote_identifier(new_name.or(relation.as_ref().map(|_| name.as_str()))?).to_string())
        })?;
    }
    Ok(())
}

fn names_column(expression_sql: &str, column: &str) -> bool {
    let remove_column = |reference: &Reference| {
        matches!(reference, Reference::Column(_, Some(name)) if name == column).then(String::new)
    };
    rewrite_references(expression_sql, false, remove_column).is_ok_and(|rest| rest != expression_sql)
}

/// Returns the step that fails if the column `index` of `item`, which is called `name`, has a NULL.
fn build_null_validation(item: &Item, index: usize, name: &str) -> DdlStep {
    let error = build_member_error(SqlState::NOT_NULL_VIOLATION, "column", name, item, "contains null values");
    DdlStep::Validate(item.id, Step::FindViolation { table: item.id, violation: Violation::Null(index) }.into(), error)
}

/// Returns the step that fails if a row of `item` violates its check `name`.
fn build_check_validation(item: &Item, name: &str) -> DdlStep {
    let error =
        build_member_error(SqlState::CHECK_VIOLATION, "check constraint", name, item, "is violated by some row");
    let violation = Violation::Check(name.to_owned());
    DdlStep::Validate(item.id, Step::FindViolation { table: item.id, violation }.into(), error)
}

fn find_constraint_name<'a>(table: &'a mut Table, name: &str) -> Option<&'a mut String> {
    let key_name = table.hidden_key.is_none().then_some(&mut table.key_name);
    table.checks.iter_mut().map(|check| &mut check.name).chain(key_name).find(|other| *other == name)
}

impl Binder<'_> {
    /// Applies `action` to `table`, a copy of the definition of `item`.
    pub(super) fn bind_table_action(
        &mut self,
        item: &Item,
        table: &mut Table,
        action: &AlterAction,
    ) -> SqlResult<Changes> {
        let build_constraint_error =
            |state, name, predicate| build_member_error(state, "constraint", name, item, predicate);
        let mut steps = Vec::new();
        match action {
            AlterAction::AddColumn { column, if_not_exists } => {
                return self.bind_add_column(item, table, column, *if_not_exists);
            }
            AlterAction::AlterColumn { name, action } => match (resolve_column(item, name), action) {
                (Err(error), ColumnAction::Drop { if_exists: true, .. }) => {
                    return Ok(Changes::new_skipped(&error.message));
                }
                (index, _) => steps.extend(self.bind_column_action(item, table, index?, action)?),
            },
            AlterAction::AddConstraint(Constraint::Check { name, predicate }) => {
                let check = self.bind_check(&ObjectName::from(&item.name), table, name.as_deref(), predicate)?;
                steps.push(build_check_validation(item, &check.name));
                table.checks.push(check);
            }
            AlterAction::DropConstraint { name, .. } | AlterAction::RenameConstraint { name, .. }
                if find_constraint_name(table, name).is_none() =>
            {
                let error = build_constraint_error(SqlState::UNDEFINED_OBJECT, name, "does not exist");
                let is_skipped = matches!(action, AlterAction::DropConstraint { if_exists: true, .. });
                return if is_skipped { Ok(Changes::new_skipped(&error.message)) } else { Err(error) };
            }
            AlterAction::DropConstraint { name, .. } => {
                let position = table.checks.iter().position(|check| check.name == *name);
                table.checks.remove(position.ok_or_else(|| SqlError::unsupported("dropping a primary key"))?);
            }
            AlterAction::RenameConstraint { name, new_name } => {
                if find_constraint_name(table, new_name).is_some() {
                    return Err(build_constraint_error(SqlState::DUPLICATE_OBJECT, new_name, "already exists"));
                }
                find_constraint_name(table, name).into_iter().for_each(|stored| stored.clone_from(new_name));
            }
            _ => return Err(SqlError::internal(format!("{action:?} is no action on a table"))),
        }
        Ok(Changes { steps, ..CatalogOp::AlterTable { id: item.id, table: Box::new(table.clone()) }.into() })
    }

    /// Applies `action` to the column `index` of `table`, and returns the validations that it needs.
    fn bind_column_action(
        &mut self,
        item: &Item,
        table: &mut Table,
        index: usize,
        action: &ColumnAction,
    ) -> SqlResult<Vec<DdlStep>> {
        let (name, is_key) = (&item.get_columns()[index].name, table.key_columns.contains(&index));
        match action {
            ColumnAction::Rename(new_name) => {
                rename_column(item, &mut table.columns[index], new_name)?;
                rewrite_checks(item, table, &item.name.item, Some((name, new_name)))?;
            }
            ColumnAction::Drop { .. } if is_key => {
                return Err(SqlError::unsupported("dropping a column of the primary key"));
            }
            ColumnAction::Drop { .. } => {
                table.dropped_columns.insert(index);
                (table.columns[index].nullable, table.defaults[index]) = (true, None);
                table.checks.retain(|check| !names_column(&check.predicate.sql, name));
            }
            ColumnAction::SetType(target) => return self.widen_column(item, table, index, *target),
            ColumnAction::SetDefault(default) => {
                table.defaults[index] = self.bind_default(default.as_ref(), &table.columns[index])?
            }
            ColumnAction::SetNullable(true) if is_key => {
                let message = format!("column \"{name}\" is in a primary key");
                return Err(SqlError::new(SqlState::INVALID_TABLE_DEFINITION, message));
            }
            ColumnAction::SetNullable(is_nullable) => {
                if std::mem::replace(&mut table.columns[index].nullable, *is_nullable) && !is_nullable {
                    return Ok(vec![build_null_validation(item, index, name)]);
                }
            }
        }
        Ok(Vec::new())
    }

    /// Returns the validations of the checks on the column, whose operators can change with its type.
    fn widen_column(
        &mut self,
        item: &Item,
        table: &mut Table,
        index: usize,
        target: ScalarType,
    ) -> SqlResult<Vec<DdlStep>> {
        let before = table.clone();
        let source = std::mem::replace(&mut table.columns[index].scalar_type, target);
        if !is_widening(source, target) {
            let hint = "Add a column of the new type, fill it with UPDATE, drop the old one and rename the new one.";
            return Err(
                SqlError::unsupported(format_args!("changing a column from {source} to {target}")).with_hint(hint)
            );
        }
        if has_widened_real(&before.columns, &table.columns) {
            self.keep_table_literal_types(item, &before, table, index)?;
        }
        let checks = self.rebind_table(item, table)?.checks.into_iter();
        let checks =
            checks.filter(|check| source != target && check.predicate.expression.list_columns().contains(&index));
        Ok(checks.map(|check| build_check_validation(item, &check.name)).collect())
    }

    /// Keeps the values of the literals in `table`, which is `before` with `double precision` for the `real` column `index`.
    fn keep_table_literal_types(&self, item: &Item, before: &Table, table: &mut Table, index: usize) -> SqlResult<()> {
        let bind_check = |table: &Table, sql: &str| {
            let mut binder = Binder::new(self.catalog.create_nested(self.context, &[]), self.context, "");
            let predicate =
                binder.bind_check_predicate(&parse_expression(sql).ok()?, ObjectName::from(&item.name), table);
            Some(RelationExpr::new_unit().map(vec![predicate.ok()?]))
        };
        let after = table.clone();
        for Check { name, predicate: StoredExpr { sql, .. } } in &mut table.checks {
            let owner = format_args!("check constraint \"{name}\"");
            if let Some(rewritten) =
                add_real_casts(sql, owner, |sql| bind_check(before, sql), |sql| bind_check(&after, sql))?
            {
                *sql = rewritten;
            }
        }
        // As in PostgreSQL, a string has taken the column's type, whereas a number is converted at each assignment.
        if let Some(StoredExpr { sql, .. }) = &mut table.defaults[index]
            && matches!(parse_expression(sql), Ok(Expr::String(_)))
        {
            sql.push_str("::real");
        }
        Ok(())
    }

    fn bind_add_column(
        &mut self,
        item: &Item,
        stored: &Table,
        definition: &ColumnDefinition,
        if_not_exists: bool,
    ) -> SqlResult<Changes> {
        let mut column = to_column(definition);
        if let Err(error) = rename_column(item, &mut column, &definition.name) {
            return if if_not_exists { Ok(Changes::new_skipped(&error.message)) } else { Err(error) };
        }
        let default = self.bind_default(definition.default.as_ref(), &column)?;
        check_columns(std::slice::from_ref(&column))?;
        let existing_value =
            match default.as_ref().map_or_else(ScalarExpr::new_null, |default| default.expression.clone()) {
                ScalarExpr::Literal(row) => row,
                ScalarExpr::Error(error) => return Err(error),
                _ => return Err(SqlError::unsupported("ADD COLUMN with a DEFAULT that is not a constant")),
            };
        let needs_empty_table = !column.nullable && existing_value.get_datum(0).is_null();
        let mut table = Box::new(stored.clone());
        if column.name == item.name.item {
            rewrite_checks(item, &mut table, &item.name.item, None)?;
        }
        let rewrite = (*table != *stored).then(|| CatalogOp::AlterTable { id: item.id, table: table.clone() });
        let mut changes = Changes::default();
        if needs_empty_table {
            // The rows of earlier times have NULL, so the column gets its constraint in a second step.
            table.columns.push(column.clone());
            table.defaults.push(default.clone());
            column.nullable = true;
            changes = Changes {
                steps: vec![build_null_validation(item, item.get_columns().len(), &column.name)],
                ..CatalogOp::AlterTable { id: item.id, table }.into()
            };
        }
        let addition = CatalogOp::AddColumn { table: item.id, column, default, existing_value };
        changes.operations.splice(..0, rewrite.into_iter().chain([addition]));
        Ok(changes)
    }

    /// With `cascade`, drops the views that use the column `name`, which `catalog` has dropped from `table`.
    pub(super) fn bind_column_dependents(
        &self,
        catalog: &Catalog,
        table: CollectionId,
        name: &str,
        cascade: bool,
    ) -> SqlResult<Changes> {
        let (item, mut ids) = (catalog.require_item(table)?, Vec::new());
        for dependent in catalog.list_dependents(table) {
            check_has_environment(dependent)?;
            if dependent.as_index().is_none()
                && bind_for_analysis(catalog, self.context, dependent)?.1.stored.uses_dropped_column
            {
                if !cascade {
                    let description = format!("column {name} of table {}", item.name.item);
                    return Err(tidemark_catalog::build_dependency_error(&description, dependent));
                }
                ids.push(dependent.id);
            }
        }
        Ok(if ids.is_empty() {
            Changes::default()
        } else {
            CatalogOp::DropItems { ids, if_exists: false, cascade }.into()
        })
    }
}
