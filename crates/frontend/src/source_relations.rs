//! The system relations about sources.

use futures::future::join_all;
use tidemark_catalog::{Catalog, RoleIdentity};
use tidemark_repr::{Datum, Row};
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

/// Returns the rows of `tidemark.connections`, which only superusers see.
pub fn build_connection_rows(catalog: &Catalog) -> Vec<Row> {
    let rows = catalog.get_sources().list_connections().map(|(name, connection)| {
        Row::pack([
            Datum::Text(name),
            Datum::Text(&connection.host),
            Datum::Int(connection.port.into()),
            Datum::Text(&connection.database),
            Datum::Text(&connection.user),
            connection.password_secret.as_deref().into(),
        ])
    });
    rows.collect()
}

/// Returns the rows of `tidemark.secrets`, which only superusers see.
pub fn build_secret_rows(catalog: &Catalog) -> Vec<Row> {
    catalog.get_sources().list_secret_names().map(|name| Row::pack([Datum::Text(name)])).collect()
}
