//! `CREATE TABLE` and `ADD COLUMN`.

use tidemark_catalog::{
    CatalogOp, Check, Item, ItemKind, Privilege, StoredExpr, Table, check_column_count, check_partition_count,
};
use tidemark_expr::ScalarExpr;
use tidemark_repr::{Column, Row, ScalarType, SqlError, SqlResult, SqlState};

use super::Binder;
use super::catalog_reader::CatalogReader;
use super::ddl::{Changes, generate_name};
use super::scope::{Clause, Frame, Scope, ScopeRelation};
use super::write::to_positional;
use crate::ast::{ColumnDefinition, Constraint, CreateTable, Expr, ObjectName, SourceExpr};

/// The name of the key column of a table without a primary key. SQL cannot refer to the column.
const HIDDEN_KEY_NAME: &str = "tidemark_row_id";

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

fn to_column(definition: &ColumnDefinition) -> Column {
    Column { nullable: !definition.is_not_null, ..Column::new(&definition.name, definition.scalar_type) }
}

/// Returns the index of each of `names`, the distinct columns of `clause`.
fn resolve_key_columns(columns: &[Column], names: &[String], clause: &str) -> SqlResult<Vec<usize>> {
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
            defaults: definition.columns.iter().map(|column| self.bind_default(column)).collect::<SqlResult<_>>()?,
            checks: self.bind_checks(definition, &columns)?,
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

    fn bind_default(&mut self, definition: &ColumnDefinition) -> SqlResult<Option<StoredExpr>> {
        let Some(SourceExpr { expression, sql }) = &definition.default else { return Ok(None) };
        let expression = self.bind_stored_expression(expression, |binder, syntax| {
            binder.bind_default_value(syntax, &to_column(definition))
        })?;
        Ok(Some(StoredExpr { expression, sql: sql.clone(), time_zone: Some(self.context.time_zone) }))
    }

    pub(super) fn bind_default_value(&mut self, value: &Expr, column: &Column) -> SqlResult<ScalarExpr> {
        self.bind_constant(value, "DEFAULT", |binder, value| binder.assign_value(value, column))
    }

    fn bind_checks(&mut self, definition: &CreateTable, columns: &[Column]) -> SqlResult<Vec<Check>> {
        let mut checks: Vec<Check> = Vec::new();
        for constraint in &definition.constraints {
            let Constraint::Check { name, predicate } = constraint else { continue };
            let expression = self.bind_stored_expression(&predicate.expression, |binder, syntax| {
                binder.bind_check_predicate(syntax, definition.name.clone(), columns, None)
            })?;
            let stem = match Vec::from_iter(expression.list_columns())[..] {
                [index] => format!("{}_{}", definition.name.name, columns[index].name),
                _ => definition.name.name.clone(),
            };
            let is_used = |name: &str| checks.iter().any(|check| check.name == name);
            let name = name.clone().unwrap_or_else(|| generate_name(&stem, "check", is_used));
            if is_used(&name) {
                let message = format!("check constraint \"{name}\" already exists");
                return Err(SqlError::new(SqlState::DUPLICATE_OBJECT, message));
            }
            self.count_relation()?;
            let time_zone = Some(self.context.time_zone);
            checks.push(Check { name, predicate: StoredExpr { expression, sql: predicate.sql.clone(), time_zone } });
        }
        Ok(checks)
    }

    /// Binds `predicate` over the stored row of the table `name`.
    pub(super) fn bind_check_predicate(
        &mut self,
        predicate: &Expr,
        name: ObjectName,
        columns: &[Column],
        hidden_key: Option<usize>,
    ) -> SqlResult<ScalarExpr> {
        let first = self.columns.len();
        let mut columns = self.allocate_scope_columns(columns);
        if let Some(hidden_key) = hidden_key {
            columns.remove(hidden_key);
        }
        let scope = Scope::new(ScopeRelation { name, columns, primary_key: None }, None)?;
        let frame = Frame::new(scope, Clause::new_scalar("check constraints"));
        let (condition, _) = self.bind_in_frame(frame, |binder| binder.bind_condition(predicate, "CHECK"))?;
        Ok(to_positional(condition, first))
    }

    pub(super) fn bind_add_column(&mut self, table: &Item, definition: &ColumnDefinition) -> SqlResult<CatalogOp> {
        let (column, default) = (to_column(definition), self.bind_default(definition)?);
        check_columns(std::slice::from_ref(&column))?;
        let existing_value =
            match default.as_ref().map_or_else(ScalarExpr::new_null, |default| default.expression.clone()) {
                ScalarExpr::Literal(row) => row,
                ScalarExpr::Error(error) => return Err(error),
                _ => return Err(SqlError::unsupported("ADD COLUMN with a DEFAULT that is not a constant")),
            };
        if !column.nullable && existing_value.get_datum(0).is_null() {
            return Err(SqlError::unsupported("ADD COLUMN with NOT NULL and without a DEFAULT"));
        }
        let operation = CatalogOp::AddColumn { table: table.id, column, default, existing_value };
        self.check_materialized_views_unchanged(table, &operation)?;
        Ok(operation)
    }

    /// Fails if `operation`, which adds a column to `table`, would change the result of a materialized view's query.
    /// A dataflow never changes, so the view would no longer equal its query.
    fn check_materialized_views_unchanged(&self, table: &Item, operation: &CatalogOp) -> SqlResult<()> {
        let mut catalog = self.catalog.read_all().clone();
        catalog.apply(operation, table.created_at)?;
        let mut binder = Binder::new(CatalogReader::new(&catalog, self.context), self.context, "");
        for item in catalog.list_items() {
            let reads_table =
                item.as_materialized_view().is_some_and(|view| view.plan.list_collections().contains(&table.id));
            if !reads_table {
                continue;
            }
            binder.rebind_view_query(item)?;
            if binder.stored.widened_inputs.contains(&table.name) {
                let construct = format!("ADD COLUMN on a table whose whole rows materialized view {} reads", item.name);
                let hint = "Drop the view first, or list the columns in it, as with jsonb_build_object.";
                return Err(SqlError::unsupported(construct).with_hint(hint));
            }
        }
        Ok(())
    }
}
