//! The operations that change the name, the owner or the columns of an object and keep its identifier.

use tidemark_repr::{SqlError, SqlResult, SqlState, Timestamp};

use crate::history::ObjectVersion;
use crate::*;

/// The name of one schema during a swap. No identifier is empty.
const TEMPORARY_SCHEMA_NAME: &str = "";

impl Catalog {
    /// Applies [`CatalogOp::RenameItem`].
    pub(crate) fn rename_item(
        &mut self,
        id: CollectionId,
        name: &QualifiedName,
        timestamp: Timestamp,
    ) -> SqlResult<()> {
        self.require_item(id)?;
        let indexes = self.list_indexes(id).map(|(index, _)| index).filter(|index| index.name.schema != name.schema);
        let move_index =
            |index: &Arc<Item>| (index.id, QualifiedName { item: index.name.item.clone(), ..name.clone() });
        let names = Vec::from_iter(indexes.map(move_index).chain([(id, name.clone())]));
        let mut new_names = BTreeSet::new();
        for (_, name) in &names {
            self.check_unused_name(name)?;
            // An earlier release can have left the indexes of one relation in different schemas.
            if !new_names.insert(name) {
                return Err(build_duplicate_error(name));
            }
        }
        names.into_iter().for_each(|(id, name)| self.write_name(id, name, timestamp));
        Ok(())
    }

    fn write_name(&mut self, id: CollectionId, name: QualifiedName, timestamp: Timestamp) {
        self.identify_view_inputs(id);
        self.write_version(ObjectVersion::Name(id, name, self.to_change_timestamp(timestamp)), timestamp);
    }

    /// Fails unless the schema of `name` exists and has no such item.
    pub(crate) fn check_unused_name(&self, name: &QualifiedName) -> SqlResult<()> {
        if self.require_schema(&name.schema)?.items.contains_key(&name.item) {
            return Err(build_duplicate_error(name));
        }
        Ok(())
    }

    pub(crate) fn check_unused_schema_name(&self, name: &str) -> SqlResult<()> {
        if self.schemas.contains_key(name) || SYSTEM_SCHEMAS.contains(&name) {
            return Err(SqlError::new(SqlState::DUPLICATE_SCHEMA, format!("schema \"{name}\" already exists")));
        }
        Ok(())
    }

    /// Applies [`CatalogOp::RenameSchema`].
    pub(crate) fn rename_schema(&mut self, name: &str, new_name: &str, timestamp: Timestamp) -> SqlResult<()> {
        let mut schema = self.require_schema(name)?.clone();
        self.check_unused_schema_name(new_name)?;
        let items = std::mem::take(&mut schema.items);
        self.write_version(ObjectVersion::Schema(new_name.to_owned(), Some(Arc::new(schema))), timestamp);
        for (item, id) in items {
            self.write_name(id, QualifiedName { schema: new_name.to_owned(), item }, timestamp);
        }
        self.write_version(ObjectVersion::Schema(name.to_owned(), None), timestamp);
        Ok(())
    }

    /// Applies [`CatalogOp::SwapSchemas`].
    pub(crate) fn swap_schemas(&mut self, first: &str, second: &str, timestamp: Timestamp) -> SqlResult<()> {
        self.require_schema(second)?;
        if first == second {
            let message = format!("cannot swap schema \"{first}\" with itself");
            return Err(SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message));
        }
        let steps = [(first, TEMPORARY_SCHEMA_NAME), (second, first), (TEMPORARY_SCHEMA_NAME, second)];
        steps.into_iter().try_for_each(|(name, new_name)| self.rename_schema(name, new_name, timestamp))
    }

    /// Applies [`CatalogOp::SetOwner`]. As in PostgreSQL, the previous owner keeps no privilege.
    pub(crate) fn set_owner(&mut self, target: &GrantTarget, owner: &str, timestamp: Timestamp) -> SqlResult<()> {
        self.require_role(owner)?;
        let transfer_ownership = |previous_owner: &mut String, grants: &mut Grants| {
            grants.retain(|grantee, _| grantee != previous_owner && grantee != owner);
            owner.clone_into(previous_owner);
        };
        match target {
            GrantTarget::Item(id) => {
                let indexes = Vec::from_iter(self.list_indexes(*id).map(|(index, _)| index.id));
                for id in [*id].into_iter().chain(indexes) {
                    self.alter_item(id, timestamp, |item| {
                        transfer_ownership(&mut item.owner, &mut item.grants);
                        Ok(())
                    })?;
                }
            }
            GrantTarget::Schema(name) => {
                let mut schema = self.require_schema(name)?.clone();
                transfer_ownership(&mut schema.owner, &mut schema.grants);
                self.write_version(ObjectVersion::Schema(name.clone(), Some(Arc::new(schema))), timestamp);
            }
        }
        Ok(())
    }

    /// Applies [`CatalogOp::SetComment`].
    pub(crate) fn set_comment(
        &mut self,
        target: &GrantTarget,
        column: Option<usize>,
        comment: Option<String>,
        timestamp: Timestamp,
    ) -> SqlResult<()> {
        match target {
            // Tools repeat all comments at each run, which must not fill the history.
            GrantTarget::Item(id) if self.require_item(*id)?.comments.get(&column) == comment.as_ref() => {}
            GrantTarget::Item(id) => self.alter_item(*id, timestamp, |item| {
                item.comments.remove(&column);
                item.comments.extend(comment.map(|comment| (column, comment)));
                Ok(())
            })?,
            GrantTarget::Schema(name) => {
                let schema = Schema { comment, ..self.require_schema(name)?.clone() };
                self.write_version(ObjectVersion::Schema(name.clone(), Some(Arc::new(schema))), timestamp);
            }
        }
        Ok(())
    }

    /// Applies [`CatalogOp::AlterTable`].
    pub(crate) fn alter_table(&mut self, id: CollectionId, table: &Table, timestamp: Timestamp) -> SqlResult<()> {
        self.check_no_added_column(id, table.columns.len())?;
        let has_dropped_column =
            |(_, index): &(_, &Index)| index.columns.iter().any(|column| !table.is_visible(*column));
        for index in Vec::from_iter(self.list_indexes(id).filter(has_dropped_column).map(|(item, _)| item.id)) {
            self.write_version(ObjectVersion::Item(index, None), timestamp);
        }
        self.identify_view_inputs(id);
        let changed_at = self.to_change_timestamp(timestamp);
        self.alter_item(id, timestamp, |item| {
            let ItemKind::Table(stored) = &mut item.kind else {
                return Err(SqlError::internal(format!("item {id} is not a table")));
            };
            item.revision.number += 1;
            if (&stored.columns, &stored.dropped_columns) != (&table.columns, &table.dropped_columns) {
                item.revision.record_definition(changed_at);
            }
            let is_constrained = |index: &usize| stored.columns[*index].nullable && !table.columns[*index].nullable;
            stored.formerly_nullable_columns.extend((0..table.columns.len()).filter(is_constrained));
            stored.columns.clone_from(&table.columns);
            stored.dropped_columns.clone_from(&table.dropped_columns);
            stored.defaults.clone_from(&table.defaults);
            stored.checks.clone_from(&table.checks);
            stored.key_name.clone_from(&table.key_name);
            Ok(())
        })
    }

    /// Applies [`CatalogOp::SupersedeTable`].
    pub(crate) fn supersede_table(
        &mut self,
        id: CollectionId,
        temporary_name: &str,
        table: &Table,
        timestamp: Timestamp,
    ) -> SqlResult<()> {
        let old = self.require_item(id)?.clone();
        let mut new = Item {
            id: CollectionId(self.next_item_id),
            inherited_ordinal: Some(old.get_ordinal()),
            created_at: timestamp,
            retention_start: 0,
            renamed_at: 0,
            revision: Revision::default(),
            kind: ItemKind::Table(table.clone()),
            ..Item::clone(&old)
        };
        new.create_sql = format_create_table(&new, table);
        let mut next = self.clone();
        next.rename_item(id, &QualifiedName { item: temporary_name.to_owned(), ..old.name.clone() }, timestamp)?;
        next.create_item(new).map(|()| *self = next)
    }

    /// Returns error 40001 if the missing item `id` is a table that another one has superseded. A retry then finds that.
    pub(crate) fn find_superseded_error(&self, id: CollectionId) -> Option<SqlError> {
        let is_successor = |item: &&Arc<Item>| item.as_table().is_some() && item.id != id && item.get_first_id() == id;
        let successor = self.list_items().find(is_successor)?;
        Some(build_concurrent_ddl_error(format_args!("table {} got a primary key", successor.name)))
    }

    /// Applies [`CatalogOp::SetViewEnvironment`].
    pub(crate) fn set_view_environment(
        &mut self,
        id: CollectionId,
        environment: &ViewEnvironment,
        timestamp: Timestamp,
    ) -> SqlResult<()> {
        self.alter_item(id, timestamp, |item| {
            // DDL that has copied the previous environment must not commit.
            item.revision.number += 1;
            let source = item.get_view_source_mut();
            *source.ok_or_else(|| SqlError::internal(format!("item {id} is not a view")))?.1 =
                Some(environment.clone());
            Ok(())
        })
    }

    /// Returns the time of a change at `timestamp`. A catalog that only predicts a commit passes an earlier one, such as 0.
    pub(crate) fn to_change_timestamp(&self, timestamp: Timestamp) -> Timestamp {
        timestamp.max(self.get_change_timestamp()).max(1)
    }
}

fn build_duplicate_error(name: &QualifiedName) -> SqlError {
    SqlError::new(SqlState::DUPLICATE_TABLE, format!("relation \"{}\" already exists", name.item))
}
