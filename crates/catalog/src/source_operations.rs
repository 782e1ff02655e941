//! Changes to [secrets, connections and sources](crate::SourceCatalog).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidemark_repr::{CollectionId, Column, Row, ScalarType, SqlError, SqlResult, SqlState, Timestamp};

use crate::sources::build_undefined_error;
use crate::*;

/// The most servers on which the drop of a source looks for its slot, besides that of its connection.
const MAX_FORMER_UPSTREAM_COUNT: usize = 4;

/// The tables that a statement adds to a source.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TableRequest {
    /// What the source follows.
    pub upstream: Upstream,
    /// The schema of the tables without an alias.
    pub schema: String,
    /// The owner of all.
    pub owner: String,
    /// `None` for `FOR ALL TABLES`.
    pub selections: Option<Vec<TableSelection>>,
}

/// One element of `FOR TABLES`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TableSelection {
    /// The schema in the upstream.
    pub schema: Option<String>,
    /// The name in the upstream.
    pub name: String,
    /// The name of the new table.
    pub alias: Option<QualifiedName>,
}

/// A change to a secret, a connection or a source. The first field is always its name.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant describes its fields")]
pub enum SourceOp {
    /// Creates a secret if it `is_new`, and otherwise replaces its value.
    SetSecret { name: String, value: Secret, is_new: bool },
    /// The same for a connection.
    SetConnection { name: String, connection: PostgresConnection, is_new: bool },
    /// Drops a secret, and with `cascade` its connections.
    DropSecret { name: String, cascade: bool },
    /// Drops a connection, and with `cascade` its sources.
    DropConnection { name: String, cascade: bool },
    /// Creates a source. The frontend chooses `token`, and first creates `progress_table` for `owner`.
    Create { name: String, upstream: Upstream, progress_table: QualifiedName, owner: String, token: u64 },
    /// Adds `tables`, each an upstream name with its own name. The frontend derives them from `request`, and first creates them.
    AddTables { name: String, request: TableRequest, tables: Vec<(QualifiedName, QualifiedName)> },
    /// Lets a stopped source continue from its offset.
    Resume { name: String },
    /// Makes a source start over under `token`, which the frontend chooses.
    Refresh { name: String, token: u64 },
    /// Drops a source with its tables, and with `cascade` their views.
    Drop { name: String, cascade: bool },
    /// Stores the `state` of the connector that runs `version` of a source, and applies its `operations` to the tables.
    RecordState { name: String, version: u64, state: String, operations: Vec<CatalogOp> },
    /// Stops `version` of a source.
    Stop { name: String, version: u64, error: String },
    /// Forgets a dropped source whose slots are gone.
    RecordRelease { token: u64 },
    /// Like `Resume`, but a slot of another deployment stays that deployment's until `SetSlotOwnership`.
    Restart { name: String },
    /// Records whether `version` of a source owns its slots.
    SetSlotOwnership { name: String, version: u64, is_owner: bool },
    /// Stores where the deployment runs. If it `is_copy`, it gives up all slots, and stops the sources that have one.
    RecordLocations { locations: Vec<String>, is_copy: bool },
    /// Remembers the server of the connection `name` for its sources, before the connection names another one.
    RecordFormerUpstream { name: String },
}

impl From<SourceOp> for CatalogOp {
    fn from(operation: SourceOp) -> Self {
        Self::Source(Box::new(operation))
    }
}

/// Returns the operation that creates a table for a source. Without `key_columns`, it gets a hidden key.
pub fn build_source_table(
    name: &QualifiedName,
    owner: &str,
    mut columns: Vec<Column>,
    mut key_columns: Vec<usize>,
) -> SqlResult<CatalogOp> {
    check_column_count(columns.len())?;
    let hidden_key = key_columns.is_empty().then_some(columns.len());
    key_columns.extend(hidden_key);
    columns.extend(hidden_key.map(|_| Column::new(HIDDEN_KEY_NAME, ScalarType::Uuid)));
    key_columns.iter().for_each(|index| columns[*index].nullable = false);
    let table = Table {
        defaults: vec![None; columns.len()],
        columns,
        key_columns,
        hidden_key,
        partition_columns: Vec::new(),
        partition_count: None,
        checks: Vec::new(),
        key_name: format!("{}_pkey", name.item),
        padding: Row::default(),
        column_timestamps: Vec::new(),
        dropped_columns: BTreeSet::new(),
        formerly_nullable_columns: BTreeSet::new(),
        retain_history_ms: 0,
    };
    Ok(CatalogOp::CreateItem {
        name: name.clone(),
        owner: owner.to_owned(),
        create_sql: String::new(),
        dependencies: BTreeSet::new(),
        kind: Box::new(ItemKind::Table(table)),
        if_not_exists: false,
    })
}

fn set_object<T>(objects: &mut BTreeMap<String, T>, kind: &str, name: &str, value: T, is_new: bool) -> SqlResult<()> {
    match objects.insert(name.to_owned(), value) {
        Some(_) if is_new => {
            Err(SqlError::new(SqlState::DUPLICATE_OBJECT, format!("{kind} \"{name}\" already exists")))
        }
        None if !is_new => Err(build_undefined_error(kind, name)),
        _ => Ok(()),
    }
}

impl Catalog {
    /// Returns the secrets, connections and sources.
    pub fn get_sources(&self) -> &SourceCatalog {
        &self.sources
    }

    /// Returns a copy in which the tables of sources are ordinary ones.
    pub fn without_sources(&self) -> Self {
        Self { sources: Arc::default(), ..self.clone() }
    }

    /// Fails with 42809 if a source writes the table `id`.
    pub fn check_no_source(&self, id: CollectionId) -> SqlResult<()> {
        let Some(source) = self.sources.find_writer(id) else { return Ok(()) };
        let message = format!(
            "cannot change table {}, because source \"{}\" writes it",
            self.require_item(id)?.name,
            source.name
        );
        Err(SqlError::new(SqlState::WRONG_OBJECT_TYPE, message).with_hint("Change the upstream, or use DROP SOURCE."))
    }

    /// Refuses an `operation` that would take a table from its source.
    pub(crate) fn check_source_tables(&self, operation: &CatalogOp) -> SqlResult<()> {
        match operation {
            CatalogOp::AddColumn { table: id, .. } | CatalogOp::AlterTable { id, .. } => self.check_no_source(*id),
            CatalogOp::DropItems { ids, .. } => {
                let mut progress_tables = self.sources.list_sources().map(|source| source.progress_table);
                progress_tables.find(|id| ids.contains(id)).map_or(Ok(()), |id| self.check_no_source(id))
            }
            _ => Ok(()),
        }
    }

    /// Removes the tables that the last operation has dropped from their sources. A source ends with its progress table.
    pub(crate) fn forget_dropped_source_tables(&mut self, timestamp: Timestamp) {
        for name in Vec::from_iter(self.sources.sources.keys().cloned()) {
            // The drop of one source also runs this function.
            let Ok(source) = self.sources.require_source(&name).cloned() else { continue };
            let result = if self.get_item(source.progress_table).is_none() {
                self.change_sources(&SourceOp::Drop { name, cascade: true }, timestamp)
            } else if source.tables.iter().any(|table| self.get_item(table.id).is_none()) {
                let tables = source.tables.iter().filter(|table| self.get_item(table.id).is_some()).cloned().collect();
                self.restart_source(&name).map(|source| source.tables = tables)
            } else {
                continue;
            };
            result.expect("the source exists");
        }
    }

    pub(crate) fn apply_source_operation(&mut self, operation: &SourceOp, timestamp: Timestamp) -> SqlResult<()> {
        let mut next = self.clone();
        next.change_sources(operation, timestamp).map(|()| *self = next)
    }

    fn modify_source(&mut self, name: &str) -> SqlResult<&mut Source> {
        let source = Arc::make_mut(&mut self.sources).sources.get_mut(name);
        source.map(Arc::make_mut).ok_or_else(|| build_undefined_error("source", name))
    }

    fn restart_source(&mut self, name: &str) -> SqlResult<&mut Source> {
        let version = self.version + 1;
        let source = self.modify_source(name)?;
        source.version = version;
        Ok(source)
    }

    /// Returns the table `name`, which an earlier operation has created, and gives it the text of its definition.
    fn adopt_table(&mut self, name: &QualifiedName) -> SqlResult<CollectionId> {
        let item = self.find_item(&name.schema, &name.item);
        let (item, table) = item
            .zip(item.and_then(|item| item.as_table()))
            .ok_or_else(|| build_undefined_error("table", &name.item))?;
        let (id, create_sql) = (item.id, format_create_table(item, table));
        self.modify_item(id)?.create_sql = create_sql;
        Ok(id)
    }

    /// Has the slots of `source` dropped, unless they belong to the deployment of a backup.
    fn release_upstream(&mut self, source: &Source) -> SqlResult<()> {
        if let Some(connection) = source.upstream.get_connection().filter(|_| !source.is_restored) {
            let credentials = self.sources.resolve_connection(connection)?;
            Arc::make_mut(&mut self.sources).dropped_sources.insert(source.token, credentials);
        } else {
            Arc::make_mut(&mut self.sources).former_upstreams.remove(&source.token);
        }
        Ok(())
    }

    /// Applies the drops of the `dependents` of the object `description`, which requires `cascade`.
    fn drop_dependents(
        &mut self,
        description: String,
        dependents: Vec<SourceOp>,
        cascade: bool,
        timestamp: Timestamp,
    ) -> SqlResult<()> {
        if !cascade && !dependents.is_empty() {
            let message = format!("cannot drop {description} because other objects depend on it");
            return Err(SqlError::new(SqlState::DEPENDENT_OBJECTS_STILL_EXIST, message)
                .with_hint("Use DROP ... CASCADE to drop the dependent objects too."));
        }
        dependents.iter().try_for_each(|operation| self.change_sources(operation, timestamp))
    }

    fn change_sources(&mut self, operation: &SourceOp, timestamp: Timestamp) -> SqlResult<()> {
        let sources = Arc::make_mut(&mut self.sources);
        match operation.clone() {
            SourceOp::SetSecret { name, value, is_new } => {
                set_object(&mut sources.secrets, "secret", &name, value, is_new)?
            }
            SourceOp::SetConnection { name, connection, is_new } => {
                set_object(&mut sources.connections, "connection", &name, connection, is_new)?;
                sources.resolve_connection(&name)?;
            }
            SourceOp::DropSecret { name, cascade } => {
                let users = sources
                    .list_connections()
                    .filter(|(_, connection)| connection.password_secret.as_ref() == Some(&name));
                let drops = users.map(|(name, _)| SourceOp::DropConnection { name: name.into(), cascade }).collect();
                self.drop_dependents(format!("secret {name}"), drops, cascade, timestamp)?;
                Arc::make_mut(&mut self.sources)
                    .secrets
                    .remove(&name)
                    .ok_or_else(|| build_undefined_error("secret", &name))?;
            }
            SourceOp::DropConnection { name, cascade } => {
                sources.resolve_connection(&name)?;
                let users = sources.list_sources().filter(|source| source.upstream.get_connection() == Some(&name));
                let drops = users.map(|source| SourceOp::Drop { name: source.name.clone(), cascade }).collect();
                self.drop_dependents(format!("connection {name}"), drops, cascade, timestamp)?;
                Arc::make_mut(&mut self.sources).connections.remove(&name);
            }
            SourceOp::Create { name, upstream, progress_table, token, .. } => {
                let source = Source {
                    name: name.clone(),
                    upstream,
                    token,
                    is_restored: false,
                    version: self.version + 1,
                    progress_table: self.adopt_table(&progress_table)?,
                    tables: Vec::new(),
                    state: None,
                    error: None,
                };
                set_object(&mut Arc::make_mut(&mut self.sources).sources, "source", &name, Arc::new(source), true)?;
            }
            SourceOp::AddTables { name, tables, .. } => {
                for (upstream_name, own_name) in tables {
                    let (id, source) = (self.adopt_table(&own_name)?, self.restart_source(&name)?);
                    if source.tables.iter().any(|table| table.upstream_name == upstream_name) {
                        let message = format!("source \"{name}\" already follows the upstream table {upstream_name}");
                        return Err(SqlError::new(SqlState::DUPLICATE_OBJECT, message));
                    }
                    source.tables.push(SourceTable { id, upstream_name, loaded_at: None });
                    source.error.take_if(|_| !source.is_restored);
                }
            }
            SourceOp::Resume { name } => {
                let source = self.restart_source(&name)?;
                (source.error, source.is_restored) = (None, false);
            }
            SourceOp::Refresh { name, token } => {
                let source = sources.require_source(&name)?.clone();
                self.release_upstream(&source)?;
                let source = self.restart_source(&name)?;
                (source.token, source.state, source.error, source.is_restored) = (token, None, None, false);
            }
            SourceOp::Drop { name, cascade } => {
                let source = sources.sources.remove(&name).ok_or_else(|| build_undefined_error("source", &name))?;
                self.release_upstream(&source)?;
                self.apply(
                    &CatalogOp::DropItems { ids: source.list_table_ids().collect(), if_exists: true, cascade },
                    timestamp,
                )?;
            }
            SourceOp::RecordState { name, version, state, operations } => {
                let mut source = Source::clone(sources.require_version(&name, version)?);
                // Its tables are not protected while it is absent.
                sources.sources.remove(&name);
                operations.iter().try_for_each(|operation| self.apply(operation, timestamp))?;
                source.tables.iter_mut().for_each(|table| table.loaded_at = table.loaded_at.or(Some(timestamp)));
                source.state = Some(state);
                Arc::make_mut(&mut self.sources).sources.insert(name, Arc::new(source));
            }
            SourceOp::Stop { name, version, error } => {
                sources.require_version(&name, version)?;
                self.modify_source(&name)?.error = Some(error);
            }
            SourceOp::RecordRelease { token } => {
                sources.dropped_sources.remove(&token);
                sources.former_upstreams.remove(&token);
            }
            SourceOp::RecordFormerUpstream { name } => {
                let credentials = sources.resolve_connection(&name)?;
                for source in sources.sources.values().filter(|source| source.upstream.get_connection() == Some(&name))
                {
                    let upstreams = sources.former_upstreams.entry(source.token).or_default();
                    upstreams.retain(|other| !other.connection.is_same_server(&credentials.connection));
                    // The slot was created on the first one.
                    upstreams.truncate(MAX_FORMER_UPSTREAM_COUNT - 1);
                    upstreams.push(credentials.clone());
                }
            }
            SourceOp::Restart { name } => self.restart_source(&name)?.error = None,
            SourceOp::SetSlotOwnership { name, version, is_owner } => {
                sources.require_version(&name, version)?;
                self.modify_source(&name)?.is_restored = !is_owner;
            }
            SourceOp::RecordLocations { locations, is_copy } => {
                sources.locations = locations;
                if is_copy {
                    sources.dropped_sources.clear();
                    sources.former_upstreams.clear();
                    let copied = sources.list_sources().filter(|source| source.upstream.get_connection().is_some());
                    for name in Vec::from_iter(copied.map(|source| source.name.clone())) {
                        self.restart_source(&name)?
                            .stop_as_copy("copied or moved with the directories of its deployment");
                    }
                }
            }
        }
        Ok(())
    }
}
