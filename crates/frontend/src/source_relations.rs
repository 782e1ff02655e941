//! The system relations about sources.

use futures::future::join_all;
use tidemark_catalog::{Catalog, Connection, RoleIdentity};
use tidemark_repr::{Datum, Row, SqlResult};
use tidemark_runtime::timing::CALL_TIMEOUT;
use tokio::time::timeout;

use crate::server::Frontend;

/// Returns the rows of `tidemark.sources`. An error can quote a value, so only roles that may read all tables of its source see it.
pub async fn build_source_rows(frontend: &Frontend, catalog: &Catalog, user: &RoleIdentity) -> Vec<Row> {
    let sources = Vec::from_iter(catalog.get_sources().list_sources());
    let reads =
        Vec::from_iter(sources.iter().map(|source| timeout(CALL_TIMEOUT, frontend.sources.read_progress(source))));
    let results = join_all(reads).await;
    let current_catalog = &frontend.node.control.get_metadata().catalog;
    let rows = sources.iter().zip(results).map(|(source, result)| {
        let result = result.ok().and_then(Result::ok);
        let status = match &result {
            _ if source.error.is_some() => "stopped",
            None => "unknown",
            Some((progress, _)) if progress.error.is_some() => "stalled",
            Some(_) if source.needs_snapshot() => "snapshotting",
            Some(_) => "running",
        };
        let (progress, lag_ms) = result.unwrap_or_default();
        let may_read_error = source.list_table_ids().all(|id| current_catalog.may_read_rows(user, id));
        let error = source.error.as_deref().or(progress.error.as_deref()).filter(|_| may_read_error);
        Row::pack([
            Datum::Text(&source.name),
            Datum::Text(status),
            error.into(),
            progress.offset.as_deref().into(),
            lag_ms.map_or(Datum::Null, Datum::Int),
            source.upstream.get_connection().into(),
        ])
    });
    rows.collect()
}

/// Returns the rows of `tidemark.source_errors`: those of the error tables that `user` may read.
pub async fn build_source_error_rows(
    frontend: &Frontend,
    catalog: &Catalog,
    user: &RoleIdentity,
) -> SqlResult<Vec<Row>> {
    let (current_catalog, mut rows) = (frontend.node.control.get_metadata().catalog.clone(), Vec::new());
    for source in catalog.get_sources().list_sources() {
        let Some(table) = source.get_error_table().filter(|id| current_catalog.may_read_rows(user, *id)) else {
            continue;
        };
        for (row, _) in frontend.sources.read_latest_rows(table).await?.iter().flatten() {
            let (visible_columns, _hidden_key) = row.split_at(row.count_columns() - 1);
            rows.push(Row::pack([Datum::Text(&source.name)].into_iter().chain(visible_columns)));
        }
    }
    Ok(rows)
}

/// Returns the rows of `tidemark.connections`, which only superusers see.
pub fn build_connection_rows(catalog: &Catalog) -> Vec<Row> {
    let rows = catalog.get_sources().list_connections().map(|(name, connection)| {
        let (type_name, host, port, database, user) = match connection {
            Connection::Postgres(options) => (
                "postgres",
                &options.host,
                Datum::Int(options.port.into()),
                Datum::Text(&options.database),
                Some(&options.user),
            ),
            Connection::Kafka(options) => {
                ("kafka", &options.brokers, Datum::Null, Datum::Null, options.sasl.as_ref().map(|sasl| &sasl.user))
            }
        };
        let (user, secret) = (user.map(String::as_str).into(), connection.get_password_secret().into());
        Row::pack([Datum::Text(name), Datum::Text(host), port, database, user, secret, Datum::Text(type_name)])
    });
    rows.collect()
}

/// Returns the rows of `tidemark.secrets`, which only superusers see.
pub fn build_secret_rows(catalog: &Catalog) -> Vec<Row> {
    catalog.get_sources().list_secret_names().map(|name| Row::pack([Datum::Text(name)])).collect()
}
