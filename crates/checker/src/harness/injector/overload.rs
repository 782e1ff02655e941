//! Writes a table faster than its views can process it.

use std::cell::Cell;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures::future::try_join_all;
use tokio::time::{Instant, sleep, timeout};

use super::Injector;
use crate::workload::RECOVERY_TIMEOUT;
use crate::workload::schema::choose_clusters;

const WRITER_COUNT: usize = 16;
/// The time that each view takes for one written row.
const ROW_DURATION: Duration = Duration::from_millis(30);
/// A query of this duration is long compared with its round trips.
const CALIBRATION_DURATION: Duration = Duration::from_millis(500);
/// It selects one step of each row. The simulator charges a call for the size of its argument, and so needs little real time.
const EXPENSIVE_JOIN: &str =
    "generate_series(0, cost) step WHERE octet_length(repeat('x', 30000 + least(step, 1))) = 30000";
/// The pause of each writer. It keeps the overload to a few times the capacity.
const OVERLOAD_PAUSE: Duration = Duration::from_millis(150);
const NORMAL_PAUSE: Duration = Duration::from_secs(1);
/// An unused limit ends 2 s after its backlog.
const LIMIT_END_TIMEOUT: Duration = Duration::from_secs(15);
const THROTTLES_SQL: &str = "SELECT count(*) FROM tidemark.throttles WHERE name = 'overloaded'";

impl Injector<'_> {
    /// Returns the `cost` with which [`EXPENSIVE_JOIN`] takes [`ROW_DURATION`] on this platform.
    async fn calibrate_cost(&self) -> anyhow::Result<u32> {
        let (connection, mut cost) = (self.workload.connect(0, RECOVERY_TIMEOUT).await?, 4096);
        loop {
            let started_at = Instant::now();
            connection
                .query_integer(&format!("SELECT count(*) FROM (SELECT {cost} AS cost) costs, {EXPENSIVE_JOIN}"))
                .await?;
            if started_at.elapsed() >= CALIBRATION_DURATION {
                return Ok((f64::from(cost) * ROW_DURATION.div_duration_f64(started_at.elapsed())) as u32);
            }
            cost *= 2;
        }
    }

    /// Checks that the table is throttled, that its backlog drains while the writers continue, that every write commits
    /// exactly once, and that the limit ends under a light load.
    pub(super) async fn overload_views(&self) -> anyhow::Result<()> {
        let connection = &self.workload.connect(0, RECOVERY_TIMEOUT).await?;
        connection.execute_sql("CREATE TABLE overloaded (cost int)").await?;
        for name in ["overloaded_first", "overloaded_second"] {
            let sql = format!(
                "CREATE MATERIALIZED VIEW {name} IN CLUSTER {} WITH (PARTITIONS = 1) AS \
                 SELECT count(*) FROM overloaded, {EXPENSIVE_JOIN}",
                choose_clusters(connection).await?[1]
            );
            connection.execute_sql(&sql).await?;
            connection.query_integer(&format!("TABLE {name}")).await?;
        }
        let cost = self.calibrate_cost().await?;
        let (is_stopped, commit_count) = (&Cell::new(false), &Cell::new(0));
        let write_rows = async |index, cost, pause| {
            let connection = self.workload.connect(index, RECOVERY_TIMEOUT).await?;
            while !is_stopped.get() {
                connection.execute_sql(&format!("INSERT INTO overloaded VALUES ({cost})")).await?;
                commit_count.set(commit_count.get() + 1);
                sleep(pause).await;
            }
            anyhow::Ok(())
        };
        let stop_at_count = async |sql: &str, expected, max_wait, failure| {
            let result = timeout(max_wait, self.query_until(sql, |count| count == expected)).await;
            is_stopped.set(true);
            result.context(failure)?
        };
        let drained_sql = format!("{THROTTLES_SQL} AND duration_ms > 2000 AND backlog_rows < {}", WRITER_COUNT / 4);
        let writers = try_join_all((0..WRITER_COUNT).map(|index| write_rows(index, cost, OVERLOAD_PAUSE)));
        tokio::try_join!(
            writers,
            stop_at_count(&drained_sql, 2, RECOVERY_TIMEOUT, "no limit drains the backlog of overloaded views")
        )?;
        is_stopped.set(false);
        tokio::try_join!(
            write_rows(0, 0, NORMAL_PAUSE),
            stop_at_count(THROTTLES_SQL, 0, LIMIT_END_TIMEOUT, "a limit outlasts its overload")
        )?;
        let row_count = connection.query_integer("TABLE overloaded_first").await?;
        ensure!(row_count == commit_count.get(), "{} throttled commits wrote {row_count} rows", commit_count.get());
        Ok(connection.execute_sql("DROP TABLE overloaded CASCADE").await?)
    }
}
