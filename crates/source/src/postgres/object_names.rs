//! Finds streamed values, such as a `regclass`, that name an object which no longer exists.
//!
//! The stream prints the name of its own time, where a query now prints a number. The description covers the names of all objects, but
//! misses one that is created, used and dropped between two checks. So the upstream must parse each new value once, after a check.

use std::collections::{BTreeMap, BTreeSet};

use postgres_protocol::escape::escape_literal;
use tidemark_repr::{CollectionId, SqlResult, SqlState};

use super::client::{Client, SILENCE_TIMEOUT};
use super::messages::Value;
use super::watched_relations::may_name_watched_relation;

/// The most text that is kept of each kind. With more unchecked text, a table gets a snapshot instead.
const MAX_TEXT_BYTES: usize = 1 << 20;

/// Streamed values, each after its table and the name of its type.
#[derive(Default)]
struct Casts {
    entries: BTreeSet<(CollectionId, String, String)>,
    byte_count: usize,
}

#[derive(Default)]
pub struct ObjectNames {
    unchecked: Casts,
    checked: Casts,
}

impl ObjectNames {
    /// Records the `values` of a new row of `table`, for each of `columns` with its index and its type. Returns false if the table
    /// needs a snapshot instead.
    pub fn record_row(&mut self, table: CollectionId, columns: &[(usize, String)], values: &[Value<'_>]) -> bool {
        for (index, type_name) in columns {
            let Some(Value::Text(bytes)) = values.get(*index) else { continue };
            let text = String::from_utf8_lossy(bytes);
            if self.unchecked.byte_count + text.len() > MAX_TEXT_BYTES || may_name_watched_relation(&text) {
                return false;
            }
            let entry = (table, type_name.clone(), escape_literal(&text));
            let byte_count = entry.1.len() + entry.2.len();
            if !self.checked.entries.contains(&entry) && self.unchecked.entries.insert(entry) {
                self.unchecked.byte_count += byte_count;
            }
        }
        true
    }

    pub fn has_unchecked_values(&self) -> bool {
        !self.unchecked.entries.is_empty()
    }

    /// Returns a table with a value that the upstream can no longer parse.
    pub async fn find_stale_table(&mut self, client: &mut Client) -> SqlResult<Option<CollectionId>> {
        if self.checked.byte_count > MAX_TEXT_BYTES {
            self.checked = Casts::default();
        }
        let mut casts = std::mem::take(&mut self.unchecked);
        let mut unparsed_values = BTreeMap::<_, Vec<&str>>::new();
        for (table, type_name, literal) in &casts.entries {
            match client.query_rows(&format!("SELECT {literal}::{type_name} IS NULL")).await {
                Ok(_) => {}
                // The name is in a schema that the role may not use, or is overloaded. This receives the end of the query.
                Err(error)
                    if [SqlState::INSUFFICIENT_PRIVILEGE, SqlState::AMBIGUOUS_FUNCTION].contains(&error.state) =>
                {
                    client.receiver.receive_row(SILENCE_TIMEOUT).await?;
                    unparsed_values.entry((*table, type_name)).or_default().push(literal);
                }
                Err(error) if matches!(&error.state.0[..2], b"42" | b"3F" | b"22" | b"23") => return Ok(Some(*table)),
                Err(error) => return Err(error),
            }
        }
        for ((table, type_name), literals) in unparsed_values {
            if !are_names_current(client, type_name, &literals).await? {
                return Ok(Some(table));
            }
        }
        self.checked.entries.append(&mut casts.entries);
        self.checked.byte_count += casts.byte_count;
        Ok(None)
    }
}

/// Returns whether the catalog prints every name in `literals`, which needs no privilege. Returns false if `type_name` is neither the
/// type of an object's name nor an array of that.
async fn are_names_current(client: &mut Client, type_name: &str, literals: &[&str]) -> SqlResult<bool> {
    let element_type = type_name.trim_end_matches("[]");
    let catalog = match element_type {
        "regclass" => "pg_class",
        "regtype" => "pg_type",
        "regproc" | "regprocedure" => "pg_proc",
        "regoper" | "regoperator" => "pg_operator",
        "regcollation" => "pg_collation",
        "regconfig" => "pg_ts_config",
        "regdictionary" => "pg_ts_dict",
        _ => return Ok(false),
    };
    let name = if element_type == type_name { "value" } else { "unnest(value::text[])" };
    let sql = format!(
        "SELECT NOT EXISTS (
             SELECT name FROM (SELECT {name} FROM unnest(ARRAY[{}]) AS value) AS names (name) WHERE name !~ '^([0-9]+|-)$'
             EXCEPT SELECT oid::{element_type}::text FROM {catalog}
         )",
        literals.join(", ")
    );
    Ok(client.query_row(&sql).await? == ["t"])
}
