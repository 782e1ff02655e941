//! `ALTER` of the names, owners and options of relations and schemas.

use tidemark_catalog::{
    CatalogCondition, CatalogOp, GrantTarget, Item, ItemKind, ItemType, Privilege, QualifiedName, RelationScope,
};
use tidemark_repr::{SqlError, SqlResult, SqlState};

use super::Binder;
use super::alter_table::{rename_column, resolve_column, rewrite_checks};
use super::ddl::Changes;
use super::dependents::{build_redefinition, check_has_environment};
use super::names::build_permission_error;
use crate::ast::{AlterAction, ColumnAction, CommentTarget, Constraint, ObjectName, SchemaAction};

/// The suffix of the name that the stock materializations of dbt give the relation which they replace.
const DBT_BACKUP_SUFFIX: &str = "__dbt_backup";

/// Returns when `action` runs among those of one statement. The order is PostgreSQL's, and within a pass that of the text.
fn get_pass(action: &AlterAction) -> u8 {
    match action {
        AlterAction::DropConstraint { .. } => 0,
        AlterAction::AlterColumn { action, .. } => match action {
            ColumnAction::Drop { .. } | ColumnAction::SetDefault(None) | ColumnAction::SetNullable(true) => 0,
            ColumnAction::SetType(_) => 1,
            _ => 3,
        },
        AlterAction::AddColumn { .. } => 2,
        _ => 3,
    }
}

impl Binder<'_> {
    pub(super) fn bind_alter_item(
        &mut self,
        item_type: ItemType,
        name: &ObjectName,
        actions: &[AlterAction],
    ) -> SqlResult<Changes> {
        // As in PostgreSQL, `ALTER TABLE` renames and transfers any relation.
        let is_generic = |action: &AlterAction| {
            use AlterAction::*;
            matches!(
                action,
                Rename(_) | SetSchema(_) | SetOwner(_) | AlterColumn { action: ColumnAction::Rename(_), .. }
            )
        };
        let item = match item_type == ItemType::Table && actions.iter().all(is_generic) {
            true => self.resolve_item(name)?,
            false => self.resolve_typed_item(name, item_type)?,
        };
        self.check_item_ownership(item)?;
        let (mut changes, mut catalog) = (Changes::default(), self.catalog.read_all().clone());
        let (keys, mut actions): (Vec<_>, Vec<_>) = actions
            .iter()
            .partition(|action| matches!(action, AlterAction::AddConstraint(Constraint::PrimaryKey { .. })));
        actions.sort_by_key(|action| get_pass(action));
        for action in actions {
            self.record_definition_conditions(item, action);
            let next = self.bind_alter_action(catalog.require_item(item.id)?, action)?;
            catalog.apply_all(&next.operations, 0)?;
            changes.append(next);
            if let AlterAction::AlterColumn { name, action: ColumnAction::Drop { cascade, .. } } = action {
                let drops = self.bind_column_dependents(&catalog, item.id, name, *cascade)?;
                catalog.apply_all(&drops.operations, 0)?;
                changes.append(drops);
            }
        }
        let altered = catalog.require_item(item.id)?;
        let is_transferred_view = altered.owner != item.owner && item.get_view_parts().is_some();
        if altered.revision != item.revision || altered.get_columns() != item.get_columns() || is_transferred_view {
            self.catalog.record_condition(item.build_revision_condition());
            self.append_dependent_changes(item.id, &mut changes.operations)?;
        }
        if !keys.is_empty() {
            self.append_key_steps(item.id, &keys, &mut changes)?;
        }
        Ok(changes)
    }

    /// Requires the definition of `item` if it decides what `action` does, which can be nothing.
    pub(super) fn record_definition_conditions(&self, item: &Item, action: &AlterAction) {
        use AlterAction::*;
        if !matches!(action, SetRetainHistory(_) | SetPartitionCount(_) | Rename(_) | SetSchema(_) | SetOwner(_)) {
            self.catalog.record_condition(item.build_revision_condition());
            for (table, column_count) in self.catalog.read_all().list_column_counts([item.id]) {
                self.catalog.record_condition(CatalogCondition::ColumnCount { table, column_count });
            }
        }
    }

    /// `item` has the effects of the statement's earlier actions.
    fn bind_alter_action(&mut self, item: &Item, action: &AlterAction) -> SqlResult<Changes> {
        let (id, mut kind) = (item.id, item.kind.clone());
        Ok(match (action, &mut kind) {
            (&AlterAction::SetRetainHistory(retain_history_ms), _) => {
                CatalogOp::SetRetainHistory { id, retain_history_ms }.into()
            }
            (&AlterAction::SetPartitionCount(partition_count), _) => {
                CatalogOp::SetPartitionCount { id, partition_count }.into()
            }
            (AlterAction::Rename(name), _) => {
                self.bind_rename(item, QualifiedName { item: name.clone(), ..item.name.clone() })?
            }
            (_, ItemKind::Index(_)) => {
                let message =
                    format!("index \"{}\" has the schema, the owner and the columns of its relation", item.name.item);
                return Err(SqlError::new(SqlState::WRONG_OBJECT_TYPE, message));
            }
            (AlterAction::SetSchema(schema), _) if *schema == item.name.schema => Changes::default(),
            (AlterAction::SetSchema(schema), _) => {
                self.bind_rename(item, QualifiedName { schema: schema.clone(), ..item.name.clone() })?
            }
            (AlterAction::SetOwner(owner), _) => {
                self.bind_set_owner(GrantTarget::Item(id), &item.owner, owner.as_deref(), Some(&item.name.schema))?
            }
            (AlterAction::SetCluster(name), ItemKind::MaterializedView(view)) => {
                view.cluster = self.resolve_cluster(name)?.id;
                if kind == item.kind { Changes::default() } else { build_redefinition(item, kind).into() }
            }
            (_, ItemKind::Table(table)) => self.bind_table_action(item, table, action)?,
            (
                AlterAction::AlterColumn { name, action: ColumnAction::Rename(new_name) },
                ItemKind::View(tidemark_catalog::View { columns, .. })
                | ItemKind::MaterializedView(tidemark_catalog::MaterializedView { columns, .. }),
            ) => {
                rename_column(item, &mut columns[resolve_column(item, name)?], new_name)?;
                build_redefinition(item, kind).into()
            }
            _ => {
                return Err(SqlError::new(
                    SqlState::WRONG_OBJECT_TYPE,
                    format!("\"{}\" is not a table", item.name.item),
                ));
            }
        })
    }

    fn bind_rename(&self, item: &Item, name: QualifiedName) -> SqlResult<Changes> {
        self.check_schema_privilege(&name.schema, Privilege::Create)?;
        if name.item != item.name.item {
            self.check_dbt_backup(item, &name.item)?;
        }
        let mut changes = self.prepare_rename(item, &name.item)?;
        changes.operations.push(CatalogOp::RenameItem { id: item.id, name });
        Ok(changes)
    }

    /// Fails with 55000 if `new_name` announces that dbt will drop `item`, and that would discard retained history. dbt commits
    /// the rename before its `DROP ... CASCADE`, so only a refused rename leaves the relations as they were.
    fn check_dbt_backup(&self, item: &Item, new_name: &str) -> SqlResult<()> {
        if !new_name.ends_with(DBT_BACKUP_SUFFIX) {
            return Ok(());
        }
        let dropped_items = self.catalog.read_all().list_transitive_dependents([item.id]);
        let Some(retained) = dropped_items.iter().find(|item| item.get_retain_history_ms() > 0) else { return Ok(()) };
        let message = format!("dbt would drop {}, and with it the retained history of {}", item.name, retained.name);
        Err(SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
            .with_detail(format!("dbt drops a relation with CASCADE after renaming it to *{DBT_BACKUP_SUFFIX}."))
            .with_hint("Exclude the model. To discard that history, run ALTER ... RESET (RETAIN HISTORY) first."))
    }

    /// Returns the changes after which no stored text needs the schema of `item`, or another name than `new_name`.
    fn prepare_rename(&self, item: &Item, new_name: &str) -> SqlResult<Changes> {
        self.catalog.read_all().list_dependents(item.id).try_for_each(|view| check_has_environment(view))?;
        let Some(stored) = item.as_table() else { return Ok(Changes::default()) };
        let mut table = Box::new(stored.clone());
        rewrite_checks(item, &mut table, new_name, None)?;
        self.catalog.record_condition(item.build_revision_condition());
        Ok(if *table == *stored { Changes::default() } else { CatalogOp::AlterTable { id: item.id, table }.into() })
    }

    /// Transfers `target` to `owner`, or else to the current role. An item is in `schema`.
    fn bind_set_owner(
        &self,
        target: GrantTarget,
        previous_owner: &str,
        owner: Option<&str>,
        schema: Option<&str>,
    ) -> SqlResult<Changes> {
        let user = self.context.user.name.clone();
        let owner = owner.unwrap_or(&user).to_owned();
        if owner == previous_owner {
            return Ok(Changes::default());
        }
        self.catalog.read_all().require_role(&owner)?;
        if self.check_superuser("").is_err() {
            let membership = self.catalog.check_condition(CatalogCondition::Ownership { user, owner: owner.clone() });
            membership.map_err(|_| build_permission_error(format!("must be member of role \"{owner}\"")))?;
            if let Some(schema) = schema.map(str::to_owned) {
                let (user, privilege) = (owner.clone(), Privilege::Create);
                self.catalog.check_condition(CatalogCondition::SchemaPrivilege { user, schema, privilege })?;
            }
        }
        Ok(CatalogOp::SetOwner { target, owner }.into())
    }

    pub(super) fn bind_comment(&self, target: &CommentTarget, comment: Option<String>) -> SqlResult<Changes> {
        let (item, column) = match target {
            CommentTarget::Item(item_type, name) => (self.resolve_typed_item(name, *item_type)?, None),
            CommentTarget::Column(name, column) => (self.resolve_item(name)?, Some(column)),
            CommentTarget::Schema(name) => {
                self.check_schema_ownership(name)?;
                return Ok(
                    CatalogOp::SetComment { target: GrantTarget::Schema(name.clone()), column: None, comment }.into()
                );
            }
        };
        self.check_item_ownership(item)?;
        let column = column.map(|name| resolve_column(item, name)).transpose()?;
        Ok(CatalogOp::SetComment { target: GrantTarget::Item(item.id), column, comment }.into())
    }

    pub(super) fn bind_alter_schema(&self, name: &str, action: &SchemaAction) -> SqlResult<Changes> {
        self.check_schema_ownership(name)?;
        let catalog = self.catalog.read_all();
        let (renamed_schemas, operation) = match action {
            SchemaAction::SetOwner(owner) => {
                let previous_owner = &catalog.require_schema(name)?.owner;
                let (schema, guarded_owner) = (name.to_owned(), previous_owner.clone());
                self.catalog.record_condition(CatalogCondition::SchemaOwner { schema, owner: guarded_owner });
                return self.bind_set_owner(
                    GrantTarget::Schema(name.to_owned()),
                    previous_owner,
                    owner.as_deref(),
                    None,
                );
            }
            SchemaAction::Rename(new_name) => {
                // The new name can be in the search path of another role.
                self.check_superuser("rename a schema")?;
                (vec![name], CatalogOp::RenameSchema { name: name.to_owned(), new_name: new_name.clone() })
            }
            SchemaAction::Swap(other) => {
                self.check_schema_ownership(other)?;
                (vec![name, other], CatalogOp::SwapSchemas(name.to_owned(), other.clone()))
            }
        };
        let mut changes = Changes::default();
        for schema in renamed_schemas {
            self.catalog.find_schema_oid(schema);
            self.catalog.record_condition(catalog.build_scope_condition(RelationScope::Schema(schema.to_owned())));
            for (name, id) in &catalog.require_schema(schema)?.items {
                changes.append(self.prepare_rename(catalog.require_item(*id)?, name)?);
            }
        }
        changes.operations.push(operation);
        Ok(changes)
    }
}
