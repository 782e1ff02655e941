//! DDL of secrets, connections and sources. It needs a superuser, because it makes the frontends connect to any address.

use tidemark_catalog::{Catalog, CatalogOp, Envelope, SourceOp, TableRequest, TableSelection, Upstream};
use tidemark_repr::{SqlError, SqlResult, SqlState};

use super::Binder;
use super::catalog_reader::CatalogReader;
use super::ddl::{Changes, generate_name};
use super::table::{check_columns, resolve_key_columns, to_column};
use crate::ast::{ColumnDefinition, Constraint, ObjectName, SourceAction, SourceDdl, SourceObject, TableList};

/// Returns `alterations`, with which a source changes its tables, together with the operations that keep the views of those equal
/// to their queries.
pub fn append_view_changes(catalog: &Catalog, alterations: Vec<CatalogOp>) -> SqlResult<Vec<CatalogOp>> {
    let (mut catalog, context, mut operations) = (catalog.without_sources(), crate::BindContext::default(), Vec::new());
    for alteration in alterations {
        let (CatalogOp::AlterTable { id, .. } | CatalogOp::AddColumn { table: id, .. }) = alteration else {
            unreachable!("a source only adds and widens columns");
        };
        let (guards, mut changes) = (catalog.list_guards(&alteration), vec![alteration]);
        let binder = Binder::new(CatalogReader::new(&catalog, &context), &context, "");
        binder.append_dependent_changes(id, &mut changes)?;
        operations
            .extend(binder.catalog.get_read_set().list_conditions().cloned().map(CatalogOp::Require).chain(guards));
        drop(binder);
        catalog.apply_all(&changes, 0)?;
        operations.extend(changes);
    }
    Ok(operations)
}

/// Returns the two tables of the source `name` of a topic.
fn list_topic_tables(name: &str) -> TableList {
    let build_name = |name: &str| ObjectName { schema: None, name: name.into() };
    let tables = [("records", name), ("errors", &generate_name(name, "errors", |_| false))];
    tables.map(|(upstream_name, own_name)| (build_name(upstream_name), Some(build_name(own_name)))).into()
}

fn declare_columns(
    request: &mut TableRequest,
    columns: &[ColumnDefinition],
    constraints: &[Constraint],
) -> SqlResult<()> {
    request.columns = columns.iter().map(to_column).collect();
    check_columns(&request.columns)?;
    request.key_columns = match constraints {
        _ if columns.iter().any(|column| column.default.is_some()) => {
            return Err(SqlError::unsupported("DEFAULT in a source"));
        }
        [] => Vec::new(),
        [Constraint::PrimaryKey { columns, .. }] => resolve_key_columns(&request.columns, columns, "the primary key")?,
        _ => return Err(SqlError::unsupported("a constraint of a source other than one primary key")),
    };
    let envelope = match request.upstream {
        Upstream::Kafka { envelope, .. } => envelope,
        Upstream::KeyValue => Envelope::Upsert,
        Upstream::Postgres { .. } | Upstream::Counter => Envelope::None,
    };
    if (envelope == Envelope::None) != request.key_columns.is_empty() {
        let message = "ENVELOPE UPSERT and DEBEZIUM need a primary key, and ENVELOPE NONE cannot have one";
        return Err(SqlError::new(SqlState::INVALID_TABLE_DEFINITION, message));
    }
    // Debezium can omit the value of a column that is NOT NULL upstream.
    request.columns.iter_mut().for_each(|column| column.nullable |= envelope == Envelope::Debezium);
    Ok(())
}

impl Binder<'_> {
    pub(super) fn bind_source_ddl(&self, ddl: &SourceDdl) -> SqlResult<Changes> {
        self.check_superuser(&format!("run {}", ddl.tag))?;
        let (name, sources) = (&ddl.name, self.catalog.read_all().get_sources());
        let (kind, exists) = match ddl.object {
            SourceObject::Secret => ("secret", sources.list_secret_names().any(|other| other == name)),
            SourceObject::Connection => ("connection", sources.resolve_connection(name).is_ok()),
            SourceObject::Source => ("source", sources.require_source(name).is_ok()),
        };
        if ddl.skip_if_exists == Some(exists) {
            let state = if exists { "already exists" } else { "does not exist" };
            return Ok(Changes::new_skipped(format_args!("{kind} \"{name}\" {state}")));
        }
        let add_tables = |request| SourceOp::AddTables { name: name.clone(), request, tables: Vec::new() }.into();
        let operations = match &ddl.action {
            SourceAction::Apply(operation) => vec![operation.clone().into()],
            SourceAction::AddTables(tables) => {
                let upstream = &sources.require_source(name)?.upstream;
                if upstream.is_topic() {
                    return Err(SqlError::unsupported("ADD TABLES for the source of a topic"));
                }
                vec![add_tables(self.bind_source_tables(name, upstream, Some(tables))?)]
            }
            SourceAction::Create { upstream, tables, columns, constraints } => {
                let progress_table = self
                    .resolve_new_name(&ObjectName { schema: None, name: generate_name(name, "progress", |_| false) })?;
                let owner = self.context.user.name.clone();
                let creation = SourceOp::Create {
                    name: name.clone(),
                    upstream: upstream.clone(),
                    progress_table,
                    owner,
                    token: 0,
                };
                let topic_tables = upstream.is_topic().then(|| list_topic_tables(name));
                let mut request = self.bind_source_tables(name, upstream, tables.as_ref().or(topic_tables.as_ref()))?;
                declare_columns(&mut request, columns, constraints)?;
                vec![creation.into(), add_tables(request)]
            }
        };
        Ok(Changes { operations, ..Changes::default() })
    }

    fn bind_source_tables(
        &self,
        name: &str,
        upstream: &Upstream,
        tables: Option<&TableList>,
    ) -> SqlResult<TableRequest> {
        let bind_selection = |(ObjectName { schema, name }, alias): (ObjectName, Option<ObjectName>)| {
            Ok(TableSelection { schema, name, alias: alias.map(|alias| self.resolve_new_name(&alias)).transpose()? })
        };
        Ok(TableRequest {
            upstream: upstream.clone(),
            schema: self.resolve_new_name(&ObjectName { schema: None, name: name.into() })?.schema,
            owner: self.context.user.name.clone(),
            selections: tables
                .map(|tables| tables.iter().cloned().map(bind_selection).collect::<SqlResult<_>>())
                .transpose()?,
            columns: Vec::new(),
            key_columns: Vec::new(),
        })
    }
}
