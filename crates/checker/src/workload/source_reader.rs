//! Checks that a source applies each upstream transaction exactly once, together with its offset.
//!
//! At the offset `n`, the table of `LOAD GENERATOR COUNTER` has each of the last 100 numbers through `n` once.
//! The record `n` of `LOAD GENERATOR KEY VALUE` sets the key `n % 10` to `n`, and has the offset `n` in partition `n % 3`.

use super::connection::{Connection, Failure};
use super::reader::UNDEFINED_TABLE;
use super::session::Session;
use crate::history::Promise;

const ROW_COUNT: i64 = 100;
const KEY_COUNT: i64 = 10;
const MAX_PAUSE_MS: u64 = 20;

impl Session {
    /// Runs `sql` on the source `name`, or creates that with `definition`. While the workload `is_idle`, it drops the source instead,
    /// which writes by itself.
    async fn query_source<const N: usize>(
        &mut self,
        connection: &Connection,
        (name, definition): (&str, &str),
        sql: &str,
        is_idle: bool,
    ) -> Result<Option<Vec<[i64; N]>>, Failure> {
        self.pause_randomly(MAX_PAUSE_MS).await;
        if is_idle {
            return connection.execute_sql(&format!("DROP SOURCE IF EXISTS {name}")).await.map(|()| None);
        }
        match connection.query_integers(sql).await {
            Err(failure) if failure.code == UNDEFINED_TABLE => {
                connection.execute_sql(&format!("CREATE SOURCE IF NOT EXISTS {name} {definition}")).await.map(|()| None)
            }
            result => result.map(Some),
        }
    }

    fn record_source_offset(&mut self, offset: i64) {
        if std::mem::replace(&mut self.source_offset, offset) != offset {
            self.record_success();
        }
    }

    /// Compares the source of a topic with its offsets.
    pub async fn check_topic_source(&mut self, connection: &Connection, is_idle: bool) -> Result<(), Failure> {
        let name = format!("{}_topic", self.recorder.schema);
        let definition = "(key int PRIMARY KEY, value bigint) FROM LOAD GENERATOR KEY VALUE";
        let sql = format!(
            "SELECT offsets[1], offsets[2], offsets[3], value
             FROM {name}, (SELECT \"offset\"::bigint[] AS offsets FROM {name}_progress) AS progress ORDER BY key"
        );
        let rows = self.query_source::<4>(connection, (&name, definition), &sql, is_idle).await?.unwrap_or_default();
        let Some([offsets @ .., _]) = rows.first() else { return Ok(()) };
        let end_offset = offsets.iter().copied().fold(0, i64::max);
        let find_last_record =
            |key| (0..end_offset).rfind(|number| number % KEY_COUNT == key && *number < offsets[*number as usize % 3]);
        let values = Vec::from_iter(rows.iter().map(|[.., value]| *value));
        if values != Vec::from_iter((0..KEY_COUNT).filter_map(find_last_record)) {
            self.report_violation(
                Promise::Durability,
                format!("at offsets {offsets:?}, the source has the values {values:?}"),
            );
        }
        self.record_source_offset(end_offset);
        Ok(())
    }

    /// Compares the source of a counter with its offset.
    pub async fn check_source(&mut self, connection: &Connection, is_idle: bool) -> Result<(), Failure> {
        let name = self.recorder.schema.clone();
        let definition = "FROM LOAD GENERATOR COUNTER FOR TABLES (counter AS generated_values)";
        let sql = format!("SELECT \"offset\"::bigint, value FROM generated_values, {name}_progress ORDER BY value");
        let Some(rows) = self.query_source(connection, (&name, definition), &sql, is_idle).await? else {
            return Ok(());
        };
        let offset = rows.first().map_or(1, |[offset, _]| *offset);
        if !rows.iter().copied().eq((1.max(offset - ROW_COUNT + 1)..=offset).map(|value| [offset, value])) {
            let values = Vec::from_iter(rows.iter().map(|[_, value]| value));
            self.report_violation(
                Promise::Durability,
                format!("at offset {offset}, the source has the rows {values:?}"),
            );
        }
        self.record_source_offset(offset);
        Ok(())
    }
}
