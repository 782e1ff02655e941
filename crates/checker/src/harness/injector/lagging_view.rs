//! Overloads one view, and reads it and its dependent beyond their uppers.

use std::cell::Cell;
use std::time::Duration;

use anyhow::Context;
use futures::future::try_join_all;
use tokio::time::{sleep, timeout};

use super::Injector;
use super::overload::EXPENSIVE_JOIN;
use crate::workload::RECOVERY_TIMEOUT;
use crate::workload::schema::choose_clusters;

/// Each writer updates one row. The others make a step over the backlog cheaper than a recomputation.
const WRITER_COUNT: usize = 2;
const ROW_COUNT: usize = 6;
/// The cost of a row, as a multiple of that of the overload of several views. Five commits per second exceed the capacity.
const COST_FACTOR: u32 = 4;
const WRITE_PAUSE: Duration = Duration::from_millis(50);
/// The reads beyond the upper that each reader must complete.
const MIN_READ_COUNT: usize = 3;
/// A time this long before a result is probably inside its step, with a later commit.
const SKIPPED_TIME_AGE_MS: i64 = 50;
const TABLE_SQL: &str = "SELECT sum(version) FROM versions";
const UPPER_SQL: &str = "SELECT max(upper) FROM tidemark.frontiers WHERE name = 'version_sum'";

impl Injector<'_> {
    /// Reads `view` until it has answered [`MIN_READ_COUNT`] times beyond its upper. Unless `is_first_statement`, each
    /// transaction reads the table before.
    async fn read_beyond_upper(
        &self,
        view: &str,
        is_first_statement: bool,
        commit_count: &Cell<i64>,
    ) -> anyhow::Result<()> {
        let (connection, mut read_count) = (self.workload.connect(view.len(), RECOVERY_TIMEOUT).await?, 0);
        while read_count < MIN_READ_COUNT {
            let acknowledged = commit_count.get();
            connection.execute_sql("BEGIN").await?;
            let earlier = if is_first_statement { None } else { Some(connection.query_integer(TABLE_SQL).await?) };
            let sql = format!("SELECT (TABLE {view}), ({TABLE_SQL}), mz_now(); COMMIT");
            let [actual, expected, timestamp] = *connection.query_integers(&sql).await?.first().context("no row")?;
            if actual != expected || expected < acknowledged || earlier.is_some_and(|earlier| earlier != expected) {
                return self.report_wrong_answer(format!(
                    "{view} has {actual} at {timestamp} and its table {expected}, after {earlier:?} and {acknowledged} commits"
                ));
            }
            let sql = format!("SELECT (TABLE {view}) - ({TABLE_SQL}) AS OF {}", timestamp - SKIPPED_TIME_AGE_MS);
            if read_count > 0 && connection.query_integer(&sql).await? != 0 {
                return self.report_wrong_answer(format!("{sql} is not 0"));
            }
            read_count += usize::from(connection.query_integer(UPPER_SQL).await? <= timestamp);
            sleep(WRITE_PAUSE).await;
        }
        Ok(())
    }

    /// Checks that a view whose backlog keeps growing stays readable, exact and fresh.
    pub(super) async fn overload_one_view(&self) -> anyhow::Result<()> {
        let connection = &self.workload.connect(0, RECOVERY_TIMEOUT).await?;
        let (cost, clusters) = (COST_FACTOR * self.calibrate_cost().await?, choose_clusters(connection).await?);
        for sql in [
            "CREATE TABLE versions (id int PRIMARY KEY, version int, cost int)".into(),
            format!("INSERT INTO versions SELECT id, 0, {cost} FROM generate_series(1, {ROW_COUNT}) id"),
            format!(
                "CREATE MATERIALIZED VIEW version_sum IN CLUSTER {} WITH (PARTITIONS = 1) AS \
                 SELECT sum(version) FROM versions, {EXPENSIVE_JOIN}",
                clusters[1]
            ),
            format!("CREATE MATERIALIZED VIEW version_sum_copy IN CLUSTER {} AS TABLE version_sum", clusters[0]),
            "TABLE version_sum_copy".into(),
        ] {
            connection.execute_sql(&sql).await?;
        }
        let (is_stopped, commit_count) = (&Cell::new(false), &Cell::new(0));
        let update_row = async |id| {
            let connection = self.workload.connect(id, RECOVERY_TIMEOUT).await?;
            while !is_stopped.get() {
                connection.execute_sql(&format!("UPDATE versions SET version = version + 1 WHERE id = {id}")).await?;
                commit_count.set(commit_count.get() + 1);
                sleep(WRITE_PAUSE).await;
            }
            anyhow::Ok(())
        };
        let read_views = async {
            let readers = [("version_sum", true), ("version_sum_copy", true), ("version_sum", false)];
            let readers = readers
                .map(|(view, is_first_statement)| self.read_beyond_upper(view, is_first_statement, commit_count));
            let result = timeout(RECOVERY_TIMEOUT, try_join_all(readers)).await;
            is_stopped.set(true);
            result.context("an overloaded view answers no read beyond its upper")?
        };
        // Pacing keeps so few writers at the view's rate until it lags.
        let backlog = format!("INSERT INTO versions SELECT -id, 0, {cost} + id FROM generate_series(1, 1000) id");
        for sql in [&backlog, "DELETE FROM versions WHERE id < 0"] {
            connection.execute_sql(sql).await?;
        }
        tokio::try_join!(try_join_all((1..=WRITER_COUNT).map(update_row)), read_views)?;
        Ok(connection.execute_sql("DROP TABLE versions CASCADE").await?)
    }
}
