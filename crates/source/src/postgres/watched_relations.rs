//! Notices when a stored `regclass` value loses the name of a temporary or TOAST relation.
//!
//! The description of a table covers the names of all other relations. These come and go too often for that, so a table watches only the
//! schemas of them that its snapshot names. A streamed value that names one causes a new snapshot.

use postgres_protocol::escape::{escape_identifier, escape_literal};
use serde::{Deserialize, Serialize};
use tidemark_catalog::Credentials;
use tidemark_repr::SqlResult;

use super::client::Client;
use super::schema::TableDescription;
use super::snapshot::format_table;

/// Covers the names of some rows of `pg_class`. An `xmin` also shows a rename that was reverted.
const DIGEST_SQL: &str = "md5(string_agg(oid || relname::text || coalesce((SELECT xmin::text FROM pg_type WHERE oid = reltype), ''), ',' ORDER BY oid))";

/// Returns whether the text of `value` may name a relation that must be watched.
pub fn may_name_watched_relation(value: &str) -> bool {
    value.contains("pg_temp_") || value.contains("pg_toast")
}

/// The temporary and TOAST relations that the snapshot of one table may name.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct WatchedRelations {
    /// The text of an `oid[]`.
    oids: String,
    digest: String,
}

impl WatchedRelations {
    /// Finds them in the snapshot of `client`. It must precede the read of `table`, because a value prints the current name.
    pub async fn fetch_relations(
        client: &mut Client,
        credentials: &Credentials,
        table: &TableDescription,
    ) -> SqlResult<Option<Self>> {
        let columns = table.columns.iter().filter(|column| column.object_name_type.is_some());
        let columns = Vec::from_iter(columns.map(|column| escape_identifier(&column.name))).join(", ");
        if columns.is_empty() {
            return Ok(None);
        }
        let (name, filter) = (format_table(table), table.row_filter.as_deref().unwrap_or("true"));
        let sql = format!(
            "SELECT array_agg(oid), {DIGEST_SQL} FROM pg_class WHERE relnamespace IN (
                 SELECT oid FROM pg_namespace WHERE nspname::text = ANY (ARRAY(
                     SELECT DISTINCT (regexp_matches(concat({columns}) COLLATE \"C\", '(pg_toast|pg_(?:toast_)?temp_[0-9]+)[.]', 'g'))[1]
                     FROM {name} WHERE ({filter})
                 ))
             ) HAVING count(*) > 0"
        );
        let row = client.query_slow_rows(&sql, credentials).await?.pop();
        Ok(row.and_then(|row| <[String; 2]>::try_from(row).ok()).map(|[oids, digest]| Self { oids, digest }))
    }

    /// Returns whether all still exist under their names.
    pub async fn are_unchanged(&self, client: &mut Client) -> SqlResult<bool> {
        let sql = format!("SELECT {DIGEST_SQL} FROM pg_class WHERE oid = ANY ({}::oid[])", escape_literal(&self.oids));
        Ok(client.query_row(&sql).await? == [self.digest.as_str()])
    }
}
