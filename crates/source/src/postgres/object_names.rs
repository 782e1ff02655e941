//! Finds streamed values, such as a `regclass`, that name an object which no longer exists.
//!
//! The stream prints the name of its own time, where a query now prints a number. The description covers the names of all objects, but
//! misses one that is created, used and dropped between two checks. So the upstream must parse each new value once, after a check.

use std::collections::BTreeSet;

use postgres_protocol::escape::escape_literal;
use tidemark_repr::{CollectionId, SqlResult, SqlState};

use super::client::{Client, SILENCE_TIMEOUT};
use super::messages::Value;

/// The most text that is kept of each kind. With more unchecked text, a table gets a snapshot instead.
const MAX_TEXT_BYTES: usize = 1 << 20;

/// Casts of streamed values to their types, each with its table.
#[derive(Default)]
struct Casts {
    entries: BTreeSet<(CollectionId, String)>,
    byte_count: usize,
}

#[derive(Default)]
pub struct ObjectNames {
    unchecked: Casts,
    checked: Casts,
}

impl ObjectNames {
    /// Records the `values` of a new row of `table`, for each of `columns` with its index and its type. Returns false if there are too many.
    pub fn record_row(&mut self, table: CollectionId, columns: &[(usize, String)], values: &[Value<'_>]) -> bool {
        for (index, type_name) in columns {
            let Some(Value::Text(bytes)) = values.get(*index) else { continue };
            if self.unchecked.byte_count + bytes.len() > MAX_TEXT_BYTES {
                return false;
            }
            let entry =
                (table, format!("SELECT {}::{type_name} IS NULL", escape_literal(&String::from_utf8_lossy(bytes))));
            let byte_count = entry.1.len();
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
        for (table, sql) in &casts.entries {
            match client.query_rows(sql).await {
                Ok(_) => {}
                // The name is in a schema that the role may not use, or is overloaded. This receives the end of the query.
                Err(error)
                    if [SqlState::INSUFFICIENT_PRIVILEGE, SqlState::AMBIGUOUS_FUNCTION].contains(&error.state) =>
                {
                    client.receiver.receive_row(SILENCE_TIMEOUT).await?;
                }
                Err(error) if matches!(&error.state.0[..2], b"42" | b"3F" | b"22" | b"23") => return Ok(Some(*table)),
                Err(error) => return Err(error),
            }
        }
        self.checked.entries.append(&mut casts.entries);
        self.checked.byte_count += casts.byte_count;
        Ok(None)
    }
}
