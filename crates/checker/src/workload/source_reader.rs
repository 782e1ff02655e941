//! Checks that a source applies each upstream transaction exactly once, together with its offset.
//!
//! At the offset `n`, the table of `LOAD GENERATOR COUNTER` has each of the last 100 numbers through `n` once.

use super::connection::{Connection, Failure};
use super::reader::UNDEFINED_TABLE;
use super::session::Session;
use crate::history::Promise;

const ROW_COUNT: i64 = 100;
const MAX_PAUSE_MS: u64 = 20;

impl Session {
    /// Reads the source of the run, or creates it. While the workload `is_idle`, it drops the source instead, which writes by itself.
    pub async fn check_source(&mut self, connection: &Connection, is_idle: bool) -> Result<(), Failure> {
        self.pause_randomly(MAX_PAUSE_MS).await;
        let name = &self.recorder.schema;
        if is_idle {
            return connection.execute_sql(&format!("DROP SOURCE IF EXISTS {name}")).await;
        }
        let sql = format!("SELECT \"offset\"::bigint, value FROM generated_values, {name}_progress ORDER BY value");
        let rows = match connection.query_integers(&sql).await {
            Err(failure) if failure.code == UNDEFINED_TABLE => {
                return connection
                    .execute_sql(&format!(
                        "CREATE SOURCE IF NOT EXISTS {name} FROM LOAD GENERATOR COUNTER FOR TABLES (counter AS generated_values)"
                    ))
                    .await;
            }
            result => result?,
        };
        let offset = rows.first().map_or(1, |[offset, _]| *offset);
        if !rows.iter().copied().eq((1.max(offset - ROW_COUNT + 1)..=offset).map(|value| [offset, value])) {
            let values = Vec::from_iter(rows.iter().map(|[_, value]| value));
            self.report_violation(
                Promise::Durability,
                format!("at offset {offset}, the source has the rows {values:?}"),
            );
        }
        if std::mem::replace(&mut self.source_offset, offset) != offset {
            self.record_success();
        }
        Ok(())
    }
}
