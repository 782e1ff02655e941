//! Changes to the catalog. [`Catalog::apply`](tidemark_catalog::Catalog::apply) checks names and dependencies again.

use tidemark_catalog::{CatalogCondition, CatalogOp, Index, ItemKind, ItemType, Privilege, QualifiedName};
use tidemark_repr::{SqlError, SqlResult, SqlState};

use super::Binder;
use super::size::check_definition_size;
use super::write::resolve_column_names;
use crate::ast::{Ddl, ObjectName, ObjectType};
use crate::limits::MAX_IDENTIFIER_BYTES;
use crate::plan::{DdlPlan, DdlStep};

/// The operations and notices of a statement.
#[derive(Default)]
pub(super) struct Changes {
    pub operations: Vec<CatalogOp>,
    pub notices: Vec<String>,
    pub steps: Vec<DdlStep>,
}

impl From<CatalogOp> for Changes {
    fn from(operation: CatalogOp) -> Self {
        Self { operations: vec![operation], ..Self::default() }
    }
}

impl Changes {
    pub fn new_skipped(reason: impl std::fmt::Display) -> Self {
        Self { notices: vec![format!("{reason}, skipping")], ..Self::default() }
    }

    pub fn append(&mut self, other: Self) {
        self.operations.extend(other.operations);
        self.notices.extend(other.notices);
        self.steps.extend(other.steps);
    }
}

fn get_tag(ddl: &Ddl) -> &'static str {
    match ddl {
        Ddl::Source(ddl) => ddl.tag,
        Ddl::CreateTable(_) => "CREATE TABLE",
        Ddl::CreateView(view) if view.is_materialized => "CREATE MATERIALIZED VIEW",
        Ddl::CreateView(_) => "CREATE VIEW",
        Ddl::CreateIndex { .. } => "CREATE INDEX",
        Ddl::CreateSchema { .. } => "CREATE SCHEMA",
        Ddl::CreateCluster { .. } => "CREATE CLUSTER",
        Ddl::CreateRole { .. } => "CREATE ROLE",
        Ddl::AlterRole { .. } => "ALTER ROLE",
        Ddl::AlterCluster { .. } => "ALTER CLUSTER",
        Ddl::AlterItem { item_type: ItemType::Table, .. } => "ALTER TABLE",
        Ddl::AlterItem { item_type: ItemType::View, .. } => "ALTER VIEW",
        Ddl::AlterItem { item_type: ItemType::Index, .. } => "ALTER INDEX",
        Ddl::AlterSchema { .. } => "ALTER SCHEMA",
        Ddl::CreateTableAs(_) => "CREATE TABLE AS",
        Ddl::Comment(..) => "COMMENT",
        Ddl::Lock(_) => crate::plan::LOCK_TAG,
        Ddl::Refresh(_) => "REFRESH MATERIALIZED VIEW",
        Ddl::AlterItem { .. } => "ALTER MATERIALIZED VIEW",
        Ddl::Drop { object_type, .. } => match object_type {
            ObjectType::Item(ItemType::Table) => "DROP TABLE",
            ObjectType::Item(ItemType::MaterializedView) => "DROP MATERIALIZED VIEW",
            ObjectType::Item(ItemType::View) => "DROP VIEW",
            ObjectType::Item(ItemType::Index) => "DROP INDEX",
            ObjectType::Schema => "DROP SCHEMA",
            ObjectType::Cluster => "DROP CLUSTER",
            ObjectType::Role => "DROP ROLE",
        },
        Ddl::AlterDefaultPrivileges(_) => "ALTER DEFAULT PRIVILEGES",
        Ddl::GrantDatabase { can_create_schemas: Some(false), .. } => "REVOKE",
        Ddl::GrantDatabase { .. } | Ddl::Grant { is_granted: true, .. } => "GRANT",
        Ddl::Grant { .. } => "REVOKE",
        Ddl::GrantRole { is_granted: true, .. } => "GRANT ROLE",
        Ddl::GrantRole { .. } => "REVOKE ROLE",
    }
}

/// Returns `stem_suffix`, shortened to a valid identifier, with the smallest number that makes it unused.
pub(crate) fn generate_name(stem: &str, suffix: &str, is_used: impl Fn(&str) -> bool) -> String {
    let build = |number: usize| {
        let ending = if number == 0 { format!("_{suffix}") } else { format!("_{suffix}{number}") };
        format!("{}{ending}", &stem[..stem.floor_char_boundary(MAX_IDENTIFIER_BYTES - ending.len())])
    };
    (0..usize::MAX).map(build).find(|name| !is_used(name)).unwrap_or_default()
}

impl Binder<'_> {
    pub(super) fn bind_ddl(&mut self, ddl: &Ddl) -> SqlResult<DdlPlan> {
        self.catalog.is_ddl = true;
        let changes = self.bind_changes(ddl)?;
        self.finish_ddl(changes, get_tag(ddl))
    }

    pub(super) fn finish_ddl(&self, changes: Changes, tag: &'static str) -> SqlResult<DdlPlan> {
        let Changes { operations, notices, steps } = changes;
        if self.has_parameters {
            return Err(SqlError::new(SqlState::UNDEFINED_PARAMETER, format!("{tag} cannot have parameters")));
        }
        check_definition_size(&operations, self.statement_text)?;
        let conditions = self.catalog.get_read_set().list_conditions().cloned().collect();
        Ok(DdlPlan { operations, conditions, tag, notices, steps })
    }

    fn bind_changes(&mut self, ddl: &Ddl) -> SqlResult<Changes> {
        match ddl {
            Ddl::Source(ddl) => self.bind_source_ddl(ddl),
            Ddl::CreateTable(table) => self.bind_create_table(table),
            Ddl::CreateTableAs(table) => self.bind_create_table_as(table),
            Ddl::AlterSchema { name, action } => self.bind_alter_schema(name, action),
            Ddl::Comment(target, comment) => self.bind_comment(target, comment.clone()),
            Ddl::Lock(names) => {
                names.iter().try_for_each(|name| {
                    self.catalog.check_item_privilege(self.resolve_item(name)?, Privilege::Select)
                })?;
                Ok(Changes::default())
            }
            Ddl::Refresh(name) => {
                let item = self.resolve_typed_item(name, ItemType::MaterializedView)?;
                self.check_item_ownership(item)?;
                Ok(Changes { steps: vec![DdlStep::WaitForView(item.id)], ..Changes::default() })
            }
            Ddl::CreateView(view) => self.bind_create_view(view),
            Ddl::CreateIndex { name, on, columns, if_not_exists } => {
                self.bind_create_index(name.as_deref(), on, columns, *if_not_exists)
            }
            Ddl::AlterDefaultPrivileges(statement) => self.bind_default_privileges(statement),
            Ddl::GrantDatabase { name, grantees, can_create_schemas } => {
                self.bind_grant_database(name, grantees, *can_create_schemas)
            }
            Ddl::CreateSchema { name, owner, if_not_exists } => {
                self.catalog
                    .check_condition(CatalogCondition::SchemaCreator { user: self.context.user.name.clone() })?;
                let owner = self.resolve_own_role(owner.as_deref())?;
                if *if_not_exists {
                    self.record_schema_name(name);
                }
                Ok(CatalogOp::CreateSchema { name: name.clone(), owner, if_not_exists: *if_not_exists }.into())
            }
            &Ddl::CreateCluster { ref name, replication_factor, if_not_exists } => {
                self.check_superuser("create a cluster")?;
                if if_not_exists {
                    self.find_cluster(name);
                }
                Ok(CatalogOp::CreateCluster { name: name.clone(), replication_factor, if_not_exists }.into())
            }
            &Ddl::AlterCluster { ref name, replication_factor } => {
                self.check_superuser("alter a cluster")?;
                Ok(CatalogOp::AlterCluster { id: self.resolve_cluster(name)?.id, replication_factor }.into())
            }
            Ddl::AlterItem { name, if_exists: true, .. } if self.catalog.find_relation(name).is_none() => {
                Ok(Changes::new_skipped(format_args!("relation \"{name}\" does not exist")))
            }
            Ddl::AlterItem { item_type, name, actions, .. } => self.bind_alter_item(*item_type, name, actions),
            Ddl::Drop { object_type: ObjectType::Item(item_type), names, if_exists, cascade } => {
                self.bind_drop_items(*item_type, names, *if_exists, *cascade)
            }
            Ddl::Drop { object_type, names, if_exists, cascade } => {
                let mut changes = Changes::default();
                for name in names {
                    changes.append(self.bind_drop_object(*object_type, &name.name, *if_exists, *cascade)?);
                }
                Ok(changes)
            }
            Ddl::CreateRole { name, options, member_of } => self.bind_create_role(name, options, member_of),
            Ddl::AlterRole { name, options } => self.bind_alter_role(name, options),
            Ddl::Grant { privileges, objects, grantees, is_granted } => {
                self.bind_grant(privileges.as_ref(), objects, grantees, *is_granted)
            }
            Ddl::GrantRole { roles, members, is_granted } => self.bind_grant_role(roles, members, *is_granted),
        }
    }

    /// Returns the operation that creates an item with the dependencies that were bound so far.
    pub(super) fn build_create_item(&self, name: QualifiedName, kind: ItemKind, if_not_exists: bool) -> Changes {
        if if_not_exists && self.catalog.find_item(&name.schema, &name.item).is_some() {
            return Changes::new_skipped(format_args!("relation \"{}\" already exists", name.item));
        }
        Changes::from(CatalogOp::CreateItem {
            name,
            owner: self.find_index_owner(&kind).unwrap_or(&self.context.user.name).to_owned(),
            create_sql: self.statement_text.to_owned(),
            dependencies: self.dependencies.clone(),
            kind: Box::new(kind),
            if_not_exists,
        })
    }

    fn bind_create_index(
        &mut self,
        name: Option<&str>,
        on: &ObjectName,
        columns: &[String],
        if_not_exists: bool,
    ) -> SqlResult<Changes> {
        let item = self.resolve_item(on)?;
        if !item.is_collection() {
            let message = format!("cannot create an index on {} \"{on}\"", item.kind.get_type());
            let hint = "Only tables and materialized views store rows. Index the tables that the view reads, \
                        or create it with CREATE MATERIALIZED VIEW.";
            return Err(SqlError::new(SqlState::WRONG_OBJECT_TYPE, message).with_hint(hint));
        }
        self.check_item_ownership(item)?;
        self.check_schema_privilege(&item.name.schema, Privilege::Create)?;
        self.dependencies.insert(item.id);
        self.catalog.record_condition(item.build_revision_condition());
        let schema = item.name.schema.clone();
        let is_used = |name: &str| self.catalog.find_item(&schema, name).is_some();
        let name = name.map_or_else(
            || generate_name(&format!("{}_{}", item.name.item, columns.join("_")), "idx", is_used),
            str::to_owned,
        );
        let index = Index { on: item.id, columns: resolve_column_names(item, columns)? };
        Ok(self.build_create_item(QualifiedName { schema, item: name }, ItemKind::Index(index), if_not_exists))
    }

    fn bind_drop_items(
        &self,
        item_type: ItemType,
        names: &[ObjectName],
        if_exists: bool,
        cascade: bool,
    ) -> SqlResult<Changes> {
        let (mut changes, mut ids) = (Changes::default(), Vec::new());
        for name in names {
            let message = format!("{item_type} \"{name}\" does not exist");
            match self.find_typed_item(name, item_type)? {
                Some(item) => ids.push(self.check_item_ownership(item).map(|()| item.id)?),
                None if if_exists => changes.append(Changes::new_skipped(message)),
                None if item_type == ItemType::Index => return Err(SqlError::new(SqlState::UNDEFINED_OBJECT, message)),
                None => return Err(SqlError::new(SqlState::UNDEFINED_TABLE, message)),
            }
        }
        changes.operations.extend((!ids.is_empty()).then_some(CatalogOp::DropItems { ids, if_exists, cascade }));
        Ok(changes)
    }

    fn bind_drop_object(
        &self,
        object_type: ObjectType,
        name: &str,
        if_exists: bool,
        cascade: bool,
    ) -> SqlResult<Changes> {
        let operation = match object_type {
            ObjectType::Schema => {
                self.record_schema_name(name);
                self.check_schema_ownership(name).map(|()| CatalogOp::DropSchema { name: name.to_owned(), cascade })
            }
            ObjectType::Cluster => {
                self.check_superuser("drop a cluster")?;
                self.resolve_cluster(name).map(|cluster| CatalogOp::DropCluster { id: cluster.id, cascade })
            }
            _ => self.bind_drop_role(name),
        };
        match operation {
            Err(error)
                if if_exists && matches!(error.state, SqlState::UNDEFINED_OBJECT | SqlState::INVALID_SCHEMA_NAME) =>
            {
                Ok(Changes::new_skipped(&error.message))
            }
            other => other.map(Changes::from),
        }
    }
}
