//! The session whose views have a common join, which the coordinator turns into a shared stage.
//!
//! It keeps creating, dropping, replacing and splitting them, so stages are added, widened and removed under every fault. Each
//! check compares a view with its own query at one timestamp, so no unknown outcome ends the series.

use rand::RngExt;
use rand::seq::IndexedRandom;

use super::connection::{Connection, Failure};
use super::session::Session;
use crate::history::Promise;
use crate::model::Timestamp;

const FACT_COUNT: usize = 60;
const DIMENSION_COUNT: usize = 20;
const MAX_PAUSE_MS: u64 = 100;
const MAX_TIMESTAMP_COUNT: usize = 32;
const RETENTION: &str = "WITH (RETAIN HISTORY FOR '24h')";
/// The views with an even index retain their history. The last one has another join than the others.
const QUERIES: [&str; 6] = [
    "SELECT region, sum(amount) FROM facts JOIN dimensions d ON dimension = d.id GROUP BY 1",
    "SELECT region, max(amount) FROM dimensions d JOIN facts ON dimension = d.id GROUP BY 1",
    "SELECT amount % 3, min(region) FROM facts JOIN dimensions d ON dimension = d.id GROUP BY 1",
    "SELECT DISTINCT region, amount % 2 FROM facts JOIN dimensions d ON dimension = d.id",
    "SELECT facts.id, amount + region FROM facts JOIN dimensions d ON dimension = d.id",
    "SELECT facts.id, amount FROM facts JOIN dimensions d ON dimension = d.id WHERE region > 0",
];

/// What the session knows about its relations.
#[derive(Default)]
pub struct SharingSeries {
    has_tables: bool,
    /// For each view, some times at which it was read. A view without any may not exist.
    read_timestamps: [Vec<Timestamp>; QUERIES.len()],
}

fn format_definition(index: usize) -> String {
    let options = if index.is_multiple_of(2) { RETENTION } else { "" };
    format!("sharing_{index} (a, b) {options} AS {}", QUERIES[index])
}

impl Session {
    async fn create_sharing_views(&mut self, connection: &Connection) -> Result<(), Failure> {
        let series = &mut self.sharing_series;
        if !series.has_tables {
            for sql in [
                format!("CREATE TABLE IF NOT EXISTS facts (id int PRIMARY KEY, dimension int, amount int) {RETENTION}"),
                format!("CREATE TABLE IF NOT EXISTS dimensions (id int PRIMARY KEY, region int) {RETENTION}"),
                format!(
                    "INSERT INTO facts SELECT id, id % {DIMENSION_COUNT}, id FROM generate_series(1, {FACT_COUNT}) id ON CONFLICT DO NOTHING"
                ),
                format!(
                    "INSERT INTO dimensions SELECT id, id % 3 FROM generate_series(1, {DIMENSION_COUNT}) id ON CONFLICT DO NOTHING"
                ),
            ] {
                connection.execute_sql(&sql).await?;
            }
            series.has_tables = true;
        }
        for (index, timestamps) in series.read_timestamps.iter_mut().enumerate() {
            if timestamps.is_empty() && (index < 4 || self.random.random_ratio(1, 3)) {
                connection
                    .execute_sql(&format!("CREATE MATERIALIZED VIEW IF NOT EXISTS {}", format_definition(index)))
                    .await?;
                timestamps.push(connection.query_integer("SELECT mz_now()").await?);
            }
        }
        Ok(())
    }

    async fn check_sharing_view(&mut self, connection: &Connection, index: usize) -> Result<(), Failure> {
        let timestamps = &mut self.sharing_series.read_timestamps[index];
        let Some(&earlier) = timestamps.choose(&mut self.random) else { return Ok(()) };
        timestamps.truncate(MAX_TIMESTAMP_COUNT);
        timestamps.push(connection.query_integer("SELECT mz_now()").await?);
        let (view, query) = (format!("TABLE sharing_{index}"), QUERIES[index]);
        let difference =
            format!("SELECT count(*) FROM (({view} EXCEPT ALL {query}) UNION ALL ({query} EXCEPT ALL {view})) d");
        let historical = index.is_multiple_of(2).then(|| format!("{difference} AS OF {earlier}"));
        for sql in historical.into_iter().chain([difference]) {
            if let row_count @ 1.. = connection.query_integer(&sql).await? {
                self.report_violation(Promise::Recomputation, format!("{sql} returned {row_count}, expected 0"));
            }
        }
        Ok(())
    }

    /// Changes rows, checks one view, and sometimes changes that view.
    pub async fn change_and_read_sharing_views(&mut self, connection: &Connection) -> Result<(), Failure> {
        self.create_sharing_views(connection).await?;
        let [index, residue] = [QUERIES.len(), 5].map(|count| self.random.random_range(0..count));
        let sql = format!(
            "UPDATE facts SET amount = amount + 1, dimension = amount % {DIMENSION_COUNT} WHERE id % 5 = {residue}; \
             UPDATE dimensions SET region = (region + 1) % 3 WHERE id % 7 = {residue}"
        );
        connection.execute_sql(&sql).await?;
        self.check_sharing_view(connection, index).await?;
        self.record_success();
        let timestamps = &mut self.sharing_series.read_timestamps[index];
        let statement = match self.random.random_range(0..20) {
            _ if timestamps.is_empty() => None,
            0 => {
                timestamps.clear();
                Some(format!("DROP MATERIALIZED VIEW sharing_{index}"))
            }
            1 => Some(format!(
                "CREATE OR REPLACE MATERIALIZED VIEW {} LIMIT {}",
                format_definition(index),
                FACT_COUNT + residue
            )),
            2 => Some(format!("ALTER MATERIALIZED VIEW sharing_{index} SET (PARTITIONS = {})", 1 + residue % 2)),
            _ => None,
        };
        if let Some(sql) = statement {
            connection.execute_sql(&sql).await?;
        }
        self.pause_randomly(MAX_PAUSE_MS).await;
        Ok(())
    }
}
