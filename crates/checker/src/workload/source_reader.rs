//! Checks that a source applies each upstream transaction exactly once, together with its offset, and loses none.
//!
//! At the offset `n`, the table of `LOAD GENERATOR COUNTER` has each of the last 100 numbers through `n` once.

use super::connection::{Connection, Failure};
use super::session::Session;
use crate::history::Promise;

const ROW_COUNT: i64 = 100;
const MAX_PAUSE_MS: u64 = 20;

/// What a session knows about its source.
#[derive(Default)]
pub struct SourceState {
    /// Part of the names. A `DROP` with an unknown outcome can take effect late, so no name is used after one.
    number: usize,
    phase: Phase,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Phase {
    #[default]
    Absent,
    Creating,
    /// The `CREATE` is acknowledged, and the last read had this offset.
    Running(i64),
    Dropping,
}

impl Session {
    /// Reads the source of the run, or creates it. While the workload `is_idle`, it drops the source instead, which writes by itself.
    pub async fn check_source(&mut self, connection: &Connection, is_idle: bool) -> Result<(), Failure> {
        self.pause_randomly(MAX_PAUSE_MS).await;
        let name = format!("{}_{}", self.recorder.schema, self.source.number);
        match self.source.phase {
            Phase::Absent if is_idle => {}
            phase if is_idle || phase == Phase::Dropping => {
                self.source.phase = Phase::Dropping;
                connection.execute_sql(&format!("DROP SOURCE IF EXISTS {name}")).await?;
                self.source = SourceState { number: self.source.number + 1, phase: Phase::Absent };
            }
            Phase::Running(last_offset) => self.read_source(connection, &name, last_offset).await?,
            _ => {
                self.source.phase = Phase::Creating;
                let definition = format!("FROM LOAD GENERATOR COUNTER FOR TABLES (counter AS {name}_values)");
                connection.execute_sql(&format!("CREATE SOURCE IF NOT EXISTS {name} {definition}")).await?;
                self.source.phase = Phase::Running(0);
            }
        }
        Ok(())
    }

    async fn read_source(&mut self, connection: &Connection, name: &str, last_offset: i64) -> Result<(), Failure> {
        let sql = format!("SELECT \"offset\"::bigint, value FROM {name}_values, {name}_progress ORDER BY value");
        let rows = connection.query_integers(&sql).await?;
        let offset = rows.first().map_or(1, |[offset, _]| *offset);
        let expected = (1.max(offset - ROW_COUNT + 1)..=offset).map(|value| [offset, value]);
        if offset < last_offset || !rows.iter().copied().eq(expected) {
            let values = Vec::from_iter(rows.iter().map(|[_, value]| value));
            let description = format!("at offset {offset}, after {last_offset}, the source has the rows {values:?}");
            self.report_violation(Promise::Durability, description);
        }
        self.source.phase = Phase::Running(offset);
        if offset > last_offset {
            self.record_success();
        }
        Ok(())
    }
}
