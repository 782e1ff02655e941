//! Completes the DDL of sources with what only the upstream knows: its tables and their columns.

use std::collections::BTreeMap;

use tidemark_catalog::{
    Catalog, CatalogOp, DEFAULT_SCHEMA, QualifiedName, SourceOp, TableRequest, Upstream, build_source_table,
};
use tidemark_repr::{Column, SqlError, SqlResult, SqlState};
use tidemark_sql::limits::MAX_IDENTIFIER_BYTES;

use crate::{Progress, counter, postgres};

/// The columns of a table of a source.
#[derive(Clone)]
pub struct TableLayout {
    pub columns: Vec<Column>,
    /// Empty if rows can repeat.
    pub key_columns: Vec<usize>,
}

/// The tables that an upstream offers, each with its layout or the reason why no source can follow it.
pub type OfferedTables = BTreeMap<QualifiedName, SqlResult<TableLayout>>;

/// Truncates an upstream's `name` as the parser truncates every identifier. It can be longer in UTF-8 than in the upstream's encoding.
pub fn truncate_name(name: &str) -> &str {
    &name[..name.floor_char_boundary(MAX_IDENTIFIER_BYTES)]
}

/// Returns the operations that the coordinator must apply for `operations`, which the binder has produced for `catalog`.
pub async fn expand_operations(operations: &[CatalogOp], catalog: &Catalog) -> SqlResult<Vec<CatalogOp>> {
    let mut expanded = Vec::new();
    for operation in operations {
        let CatalogOp::Source(operation) = operation else {
            expanded.push(operation.clone());
            continue;
        };
        let mut operation = SourceOp::clone(operation);
        match &mut operation {
            SourceOp::Create { progress_table, owner, token, .. } => {
                *token = rand::random();
                expanded.push(build_source_table(progress_table, owner, Progress::list_columns(), vec![0])?);
            }
            SourceOp::Refresh { token, .. } => *token = rand::random(),
            SourceOp::SetConnection { name, connection, is_new: false }
                if !catalog.get_sources().resolve_connection(name)?.connection.is_same_server(connection) =>
            {
                expanded.push(SourceOp::RecordFormerUpstream { name: name.clone() }.into());
            }
            SourceOp::Resume { name } => {
                let (source, name) = (catalog.get_sources().require_source(name)?, name.clone());
                if source.is_restored && source.state.is_none() {
                    // There is no offset from which a slot could be taken over.
                    operation = SourceOp::Refresh { name, token: rand::random() };
                } else if source.upstream.get_connection().is_some() {
                    operation = SourceOp::Restart { name };
                }
            }
            SourceOp::AddTables { request, tables, .. } => {
                let offered = Box::pin(list_offered_tables(&request.upstream, catalog)).await?;
                *tables = select_tables(request, &offered)?;
                for (upstream_name, name) in tables {
                    let TableLayout { columns, key_columns } = offered[upstream_name].clone()?;
                    expanded.push(build_source_table(name, &request.owner, columns, key_columns)?);
                }
            }
            _ => {}
        }
        expanded.push(operation.into());
    }
    Ok(expanded)
}

async fn list_offered_tables(upstream: &Upstream, catalog: &Catalog) -> SqlResult<OfferedTables> {
    match upstream {
        Upstream::Postgres { connection, publication } => {
            Ok(postgres::list_tables(&catalog.get_sources().resolve_connection(connection)?, publication).await?)
        }
        Upstream::Counter => {
            let name = QualifiedName { schema: DEFAULT_SCHEMA.into(), item: counter::TABLE_NAME.into() };
            Ok([(name, Ok(counter::build_layout()))].into())
        }
    }
}

/// Returns the upstream name and the own name of each requested table.
fn select_tables(request: &TableRequest, offered: &OfferedTables) -> SqlResult<Vec<(QualifiedName, QualifiedName)>> {
    let build_name =
        |name: &QualifiedName| QualifiedName { schema: request.schema.clone(), item: truncate_name(&name.item).into() };
    let report = |message: String| SqlError::new(SqlState::UNDEFINED_TABLE, message);
    if offered.is_empty() {
        return Err(report("the publication has no tables".into()));
    }
    let Some(selections) = &request.selections else {
        return Ok(offered.keys().map(|name| (name.clone(), build_name(name))).collect());
    };
    let selected = selections.iter().map(|selection| {
        let mut candidates = offered.keys().filter(|name| {
            truncate_name(&name.item) == selection.name
                && selection.schema.as_ref().is_none_or(|schema| schema == truncate_name(&name.schema))
        });
        match (candidates.next(), candidates.next()) {
            (Some(name), None) => Ok((name.clone(), selection.alias.clone().unwrap_or_else(|| build_name(name)))),
            (None, _) => Err(report(format!("the upstream does not publish a table \"{}\"", selection.name))),
            _ => Err(report(format!("several upstream schemas have a table \"{}\"", selection.name))
                .with_hint("Qualify the name with its schema.")),
        }
    });
    selected.collect()
}
