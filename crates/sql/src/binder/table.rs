//! `CREATE TABLE` and `CREATE TABLE AS`.

use tidemark_catalog::{
    Check, HIDDEN_KEY_NAME, ItemKind, Privilege, StoredExpr, Table, ViewEnvironment, check_column_count,
    check_partition_count,
};
use tidemark_expr::ScalarExpr;
use tidemark_repr::{Column, Row, ScalarType, SqlError, SqlResult, SqlState};

use super::Binder;
use super::ddl::{Changes, generate_name};
use super::scope::{Clause, Frame, Scope, ScopeRelation, rename_columns};
use super::statement::to_result_columns;
use super::write::to_positional;
use crate::ast::{Alias, ColumnDefinition, Constraint, CreateTable, CreateTableAs, Expr, ObjectName, SourceExpr, Step};
use crate::parser::format_default;
use crate::plan::DdlStep;

fn build_definition_error(message: String) -> SqlError {
    SqlError::new(SqlState::INVALID_TABLE_DEFINITION, message)
}

/// Fails if `columns` cannot be those of a relation.
pub(super) fn check_columns(columns: &[Column]) -> SqlResult<()> {
    check_column_count(columns.len())?;
    for (index, Column { name, scalar_type, .. }) in columns.iter().enumerate() {
        if columns[..index].iter().any(|earlier| earlier.name == *name) {
            return Err(SqlError::new(
                SqlState::DUPLICATE_COLUMN,
                format!("column \"{name}\" specified more than once"),
            ));
        }
        if matches!(scalar_type, ScalarType::Record | ScalarType::Void | ScalarType::Unknown) {
            return Err(build_definition_error(format!("column \"{name}\" has pseudo-type {scalar_type}")));
        }
    }
    Ok(())
}

pub(super) fn to_column(definition: &ColumnDefinition) -> Column {
    Column { nullable: !definition.is_not_null, ..Column::new(&definition.name, definition.scalar_type) }
}

/// Returns the index of each of `names`, the distinct columns of `clause`.
pub(super) fn resolve_key_columns(columns: &[Column], names: &[String], clause: &str) -> SqlResult<Vec<usize>> {
    let mut indexes = Vec::new();
    for name in names {
        let index = columns.iter().position(|column| column.name == *name).ok_or_else(|| {
            SqlError::new(SqlState::UNDEFINED_COLUMN, format!("column \"{name}\" named in {clause} does not exist"))
        })?;
        if indexes.contains(&index) {
            return Err(SqlError::new(
                SqlState::DUPLICATE_COLUMN,
                format!("column \"{name}\" appears twice in {clause}"),
            ));
        }
        indexes.push(index);
    }
    Ok(indexes)
}

/// Sets the primary key of `table`, or appends a hidden key.
fn set_key(table: &mut Table, definition: &CreateTable) -> SqlResult<()> {
    for constraint in &definition.constraints {
        let Constraint::PrimaryKey { name, columns } = constraint else { continue };
        if !table.key_columns.is_empty() {
            return Err(build_definition_error(format!(
                "multiple primary keys for table \"{}\" are not allowed",
                definition.name
            )));
        }
        table.key_columns = resolve_key_columns(&table.columns, columns, "the primary key")?;
        if let Some(name) = name {
            table.key_name.clone_from(name);
        }
    }
    if table.key_columns.is_empty() {
        table.hidden_key = Some(table.columns.len());
        table.key_columns.push(table.columns.len());
        table.columns.push(Column::new(HIDDEN_KEY_NAME, ScalarType::Uuid));
        table.defaults.push(None);
    }
    table.key_columns.iter().for_each(|index| table.columns[*index].nullable = false);
    Ok(())
}

fn set_partitioning(table: &mut Table, names: &[String], partition_count: u32) -> SqlResult<()> {
    table.partition_count = Some(check_partition_count(partition_count)?);
    table.partition_columns = resolve_key_columns(&table.columns, names, "the partition key")?;
    match table.partition_columns.iter().find(|index| !table.key_columns.contains(index)) {
        Some(index) => {
            let name = &table.columns[*index].name;
            Err(build_definition_error(format!("partition column \"{name}\" must be part of the primary key")))
        }
        None => Ok(()),
    }
}

impl Binder<'_> {
    pub(super) fn bind_create_table(&mut self, definition: &CreateTable) -> SqlResult<Changes> {
        let name = self.resolve_new_name(&definition.name)?;
        let columns: Vec<_> = definition.columns.iter().map(to_column).collect();
        check_columns(&columns)?;
        let mut table = Table {
            defaults: definition
                .columns
                .iter()
                .map(|column| self.bind_default(column.default.as_ref(), &to_column(column)))
                .collect::<SqlResult<_>>()?,
            checks: Vec::new(),
            dropped_columns: Default::default(),
            formerly_nullable_columns: Default::default(),
            columns,
            key_columns: Vec::new(),
            hidden_key: None,
            partition_columns: Vec::new(),
            partition_count: None,
            key_name: generate_name(&name.item, "pkey", |_| false),
            padding: Row::default(),
            column_timestamps: Vec::new(),
            retain_history_ms: definition.retain_history_ms,
        };
        for constraint in &definition.constraints {
            if let Constraint::Check { name, predicate } = constraint {
                table.checks.push(self.bind_check(&definition.name, &table, name.as_deref(), predicate)?);
            }
        }
        set_key(&mut table, definition)?;
        // PostgreSQL looks the new table up by name to create the index of its key.
        if table.hidden_key.is_none() {
            self.check_schema_privilege(&name.schema, Privilege::Usage)?;
        }
        if let Some((names, partition_count)) = &definition.partitioning {
            set_partitioning(&mut table, names, *partition_count)?;
        }
        // A `regclass` literal in a default is a number, not a dependency: a table reads no other collection.
        self.dependencies.clear();
        Ok(self.build_create_item(name, ItemKind::Table(table), definition.if_not_exists))
    }

    /// The table is created first, and an `INSERT` in the same transaction fills it.
    pub(super) fn bind_create_table_as(&mut self, definition: &CreateTableAs) -> SqlResult<Changes> {
        let environment = ViewEnvironment::new(self.context.time_zone, Vec::new());
        let (mut columns, inputs) = self.bind_nested(self.context, &environment, |binder| {
            Ok((binder.bind_typed_query(&definition.query)?.columns, binder.list_view_inputs()?))
        })?;
        rename_columns(
            &mut columns,
            &Alias { name: definition.name.name.clone(), columns: definition.columns.clone() },
        )?;
        let define_column = |Column { name, scalar_type, .. }| ColumnDefinition {
            name,
            scalar_type,
            is_not_null: false,
            default: None,
        };
        let mut changes = self.bind_create_table(&CreateTable {
            name: definition.name.clone(),
            if_not_exists: definition.if_not_exists,
            columns: to_result_columns(&columns).into_iter().map(define_column).collect(),
            constraints: Vec::new(),
            partitioning: None,
            retain_history_ms: definition.retain_history_ms,
        })?;
        if definition.with_data && !changes.operations.is_empty() {
            // The new table can hide an input in the search path.
            let (table, query) = (self.resolve_new_name(&definition.name)?, definition.query.clone());
            changes.steps.push(DdlStep::Insert(Step::InsertQuery { table, query, inputs }.into()));
        }
        Ok(changes)
    }

    pub(super) fn bind_default(
        &mut self,
        default: Option<&SourceExpr>,
        column: &Column,
    ) -> SqlResult<Option<StoredExpr>> {
        let Some(SourceExpr { expression, sql }) = default else { return Ok(None) };
        let expression =
            self.bind_stored_expression(expression, |binder, syntax| binder.bind_default_value(syntax, column))?;
        Ok(Some(StoredExpr { expression, sql: format_default(sql), time_zone: Some(self.context.time_zone) }))
    }

    pub(super) fn bind_default_value(&mut self, value: &Expr, column: &Column) -> SqlResult<ScalarExpr> {
        self.bind_constant(value, "DEFAULT", |binder, value| binder.assign_value(value, column))
    }

    /// Binds a further constraint of `table`.
    pub(super) fn bind_check(
        &mut self,
        table_name: &ObjectName,
        table: &Table,
        name: Option<&str>,
        predicate: &SourceExpr,
    ) -> SqlResult<Check> {
        let expression = self.bind_stored_expression(&predicate.expression, |binder, syntax| {
            binder.bind_check_predicate(syntax, table_name.clone(), table)
        })?;
        let stem = match Vec::from_iter(expression.list_columns())[..] {
            [index] => format!("{}_{}", table_name.name, table.columns[index].name),
            _ => table_name.name.clone(),
        };
        let is_used = |name: &str| table.checks.iter().any(|check| check.name == name);
        let name = name.map_or_else(|| generate_name(&stem, "check", is_used), str::to_owned);
        if is_used(&name) {
            let message = format!("check constraint \"{name}\" already exists");
            return Err(SqlError::new(SqlState::DUPLICATE_OBJECT, message));
        }
        self.count_relation()?;
        let time_zone = Some(self.context.time_zone);
        Ok(Check { name, predicate: StoredExpr { expression, sql: predicate.sql.clone(), time_zone } })
    }

    /// Binds `predicate` over the stored row of the table `name`.
    pub(super) fn bind_check_predicate(
        &mut self,
        predicate: &Expr,
        name: ObjectName,
        table: &Table,
    ) -> SqlResult<ScalarExpr> {
        let first = self.columns.len();
        let mut columns = self.allocate_scope_columns(&table.columns);
        columns.retain(|column| table.is_visible(column.id - first));
        let scope = Scope::new(ScopeRelation { name, columns, primary_key: None }, None)?;
        let frame = Frame::new(scope, Clause::new_scalar("check constraints"));
        let (condition, _) = self.bind_in_frame(frame, |binder| binder.bind_condition(predicate, "CHECK"))?;
        Ok(to_positional(condition, first))
    }
}
