//! DDL of secrets, connections and sources. It needs a superuser, because it makes the frontends connect to any address.

use tidemark_catalog::{Catalog, CatalogOp, SourceOp, TableRequest, TableSelection, Upstream};
use tidemark_repr::SqlResult;

use super::Binder;
use super::catalog_reader::CatalogReader;
use super::ddl::{Changes, generate_name};
use crate::ast::{ObjectName, SourceAction, SourceDdl, SourceObject, TableList};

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
        let operations = match &ddl.action {
            SourceAction::Apply(operation) => vec![operation.clone().into()],
            SourceAction::AddTables(tables) => {
                vec![self.bind_source_tables(name, &sources.require_source(name)?.upstream, Some(tables))?]
            }
            SourceAction::Create { upstream, tables } => {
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
                vec![creation.into(), self.bind_source_tables(name, upstream, tables.as_ref())?]
            }
        };
        Ok(Changes { operations, ..Changes::default() })
    }

    fn bind_source_tables(&self, name: &str, upstream: &Upstream, tables: Option<&TableList>) -> SqlResult<CatalogOp> {
        let bind_selection = |(ObjectName { schema, name }, alias): (ObjectName, Option<ObjectName>)| {
            Ok(TableSelection { schema, name, alias: alias.map(|alias| self.resolve_new_name(&alias)).transpose()? })
        };
        let request = TableRequest {
            upstream: upstream.clone(),
            schema: self.resolve_new_name(&ObjectName { schema: None, name: name.into() })?.schema,
            owner: self.context.user.name.clone(),
            selections: tables
                .map(|tables| tables.iter().cloned().map(bind_selection).collect::<SqlResult<_>>())
                .transpose()?,
        };
        Ok(SourceOp::AddTables { name: name.into(), request, tables: Vec::new() }.into())
    }
}
