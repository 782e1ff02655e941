//! `ALTER TABLE ... ADD PRIMARY KEY`.
//!
//! A table is stored by its key. So one transaction supersedes it with a new table, copies the rows, moves the indexes and the
//! views, and drops the old table. The columns keep their indexes, so no text is printed or rewritten.

use std::sync::Arc;

use tidemark_catalog::{
    CatalogCondition, CatalogOp, Index, Item, ItemKind, Privilege, QualifiedName, RelationScope, Table,
};
use tidemark_expr::{Finishing, ScalarExpr};
use tidemark_repr::{CollectionId, Row, SqlError, SqlResult, SqlState};

use super::Binder;
use super::ddl::{Changes, generate_name};
use super::dependents::{build_redefinition, check_has_environment, has_failing_plan};
use super::table::resolve_key_columns;
use super::upgrade::rebind_definition;
use crate::ast::{AlterAction, Constraint, Step};
use crate::definition::format_create_index;
use crate::plan::{DdlStep, InsertPlan, OnConflict};

/// Returns `table` with the primary key `key_columns` instead of its hidden one, and without a history.
fn build_keyed_table(table: &Table, key_columns: Vec<usize>, key_name: String) -> Table {
    let mut keyed = Table {
        key_columns,
        key_name,
        hidden_key: None,
        padding: Row::default(),
        column_timestamps: Vec::new(),
        formerly_nullable_columns: Default::default(),
        ..table.clone()
    };
    if let Some(index) = table.hidden_key.filter(|index| index + 1 < table.columns.len()) {
        keyed.dropped_columns.insert(index);
        keyed.columns[index].nullable = true;
    } else {
        keyed.columns.pop();
        keyed.defaults.pop();
    }
    keyed.key_columns.iter().for_each(|index| keyed.columns[*index].nullable = false);
    keyed
}

impl Binder<'_> {
    /// Appends what gives the table `id` the only one of `keys`, after the other `changes` of the statement.
    pub(super) fn append_key_steps(
        &self,
        id: CollectionId,
        keys: &[&AlterAction],
        changes: &mut Changes,
    ) -> SqlResult<()> {
        let mut catalog = self.catalog.read_all().clone();
        let stored = catalog.require_item(id)?;
        self.catalog
            .record_condition(CatalogCondition::Retention { id, retain_history_ms: stored.get_retain_history_ms() });
        self.record_definition_conditions(stored, keys[0]);
        catalog.apply_all(&changes.operations, 0)?;
        let item = catalog.require_item(id)?;
        catalog.check_no_source(id)?;
        let (Some(table), [AlterAction::AddConstraint(Constraint::PrimaryKey { name: key_name, columns })]) =
            (item.as_table().filter(|table| table.hidden_key.is_some()), keys)
        else {
            let message = format!("multiple primary keys for table \"{}\" are not allowed", item.name.item);
            return Err(SqlError::new(SqlState::INVALID_TABLE_DEFINITION, message));
        };
        if table.retain_history_ms > 0 {
            let error = SqlError::unsupported("ADD PRIMARY KEY on a table with retained history");
            return Err(error.with_hint("The table's history would be lost. RESET (RETAIN HISTORY) first."));
        }
        // PostgreSQL needs this privilege for the index of the key.
        self.check_schema_privilege(&item.name.schema, Privilege::Create)?;
        let (indexes, visible): (Vec<_>, Vec<_>) =
            item.list_visible_columns().map(|(index, column)| (index, column.clone())).unzip();
        let positions = resolve_key_columns(&visible, columns, "the primary key")?;
        let key_name = key_name.clone().unwrap_or_else(|| generate_name(&item.name.item, "pkey", |_| false));
        let table =
            build_keyed_table(table, positions.into_iter().map(|position| indexes[position]).collect(), key_name);
        let is_used = |name: &str| self.catalog.find_item(&item.name.schema, name).is_some();
        let temporary_name = generate_name(&item.name.item, "without_key", is_used);
        let supersession = CatalogOp::SupersedeTable { id, temporary_name, table: Box::new(table) };
        let removal = CatalogOp::DropItems { ids: vec![id], if_exists: false, cascade: false };
        // The validations of the other actions come first, while the table has the name that its checks use.
        changes.steps.extend([
            DdlStep::Ddl(Step::Apply(supersession).into()),
            DdlStep::Insert(Step::CopyRows { source: id, target: item.name.clone() }.into()),
            DdlStep::Ddl(Step::MoveDependents { source: id, target: item.name.clone() }.into()),
            DdlStep::Ddl(Step::Apply(removal).into()),
        ]);
        Ok(())
    }

    /// Binds [`Step::CopyRows`].
    pub(super) fn bind_row_copy(&mut self, source: CollectionId, target: &QualifiedName) -> SqlResult<InsertPlan> {
        let source = self.resolve_step_table(&self.catalog.read_all().require_item(source)?.name)?;
        let mut target = Item::clone(self.resolve_step_table(target)?);
        let ItemKind::Table(table) = &mut target.kind else {
            return Err(SqlError::internal(format!("{} is not a table", target.name)));
        };
        // The rows have passed the checks, perhaps in another time zone.
        table.checks.clear();
        let null_index = source.get_columns().len();
        let columns = Vec::from_iter(
            (0..table.columns.len()).map(|index| if table.is_visible(index) { index } else { null_index }),
        );
        Ok(InsertPlan {
            finishing: Finishing::new_identity(columns.len()),
            source: source.build_get().map(vec![ScalarExpr::new_null()]).project(columns),
            table: Arc::new(target),
            on_conflict: OnConflict::Fail,
            returning: Vec::new(),
        })
    }

    /// Binds [`Step::MoveDependents`].
    pub(super) fn bind_dependent_moves(&mut self, source: CollectionId, target: &QualifiedName) -> SqlResult<Changes> {
        let (before, target) = (self.catalog.read_all(), self.resolve_step_table(target)?.id);
        self.record_dependent_conditions(source);
        self.catalog.record_condition(before.build_scope_condition(RelationScope::Indexes(source)));
        let (mut after, mut operations) = (before.clone(), Vec::new());
        for stored in before.list_transitive_dependents([source]).into_iter().filter(|item| item.id != source) {
            let mut item = Item::clone(stored);
            if item.dependencies.remove(&source) {
                check_has_environment(stored)?;
                item.dependencies.insert(target);
            }
            let inputs = item.list_inputs_mut().iter_mut().flat_map(|input| &mut input.item);
            inputs.filter(|input| input.id == source).for_each(|input| input.id = target);
            let operation = match &item.kind {
                ItemKind::Index(Index { on, columns }) if *on == source => {
                    self.catalog.record_condition(before.build_name_condition(item.name.clone()));
                    CatalogOp::ReplaceView {
                        name: item.name.clone(),
                        ordinal: item.get_ordinal(),
                        create_sql: format_create_index(&item, after.require_item(target)?, columns),
                        dependencies: item.dependencies.clone(),
                        kind: Box::new(ItemKind::Index(Index { on: target, columns: columns.clone() })),
                    }
                }
                ItemKind::MaterializedView(view)
                    if let Some(environment) = view.environment.as_ref().filter(|_| !has_failing_plan(&item))
                        && (item != **stored || view.plan.list_collections().contains(&source)) =>
                {
                    let mut rebound = rebind_definition(&after, &item, view, environment)?;
                    // The query is the same, so the key on which its readers rely is still unique.
                    if !view.key_columns.is_empty() {
                        rebound.key_columns.clone_from(&view.key_columns);
                    }
                    build_redefinition(&item, ItemKind::MaterializedView(rebound))
                }
                _ if item != **stored => build_redefinition(&item, item.kind.clone()),
                _ => continue,
            };
            after.apply(&operation, 0)?;
            operations.push(operation);
        }
        Ok(Changes { operations, ..Changes::default() })
    }
}
