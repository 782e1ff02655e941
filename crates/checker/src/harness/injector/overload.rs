//! Writes a table faster than its views can process it.

use std::cell::Cell;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures::future::{LocalBoxFuture, try_join_all};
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
pub(super) const EXPENSIVE_JOIN: &str =
    "generate_series(0, cost) step WHERE octet_length(repeat('x', 30000 + least(step, 1))) = 30000";
/// The pause of each writer. It keeps the overload to a few times the capacity.
const OVERLOAD_PAUSE: Duration = Duration::from_millis(150);
const NORMAL_PAUSE: Duration = Duration::from_secs(1);
/// After this long, writers that exceed the capacity by a tenth have built a backlog of [`MAX_VIEW_DELAY`].
const OVERLOAD_DURATION: Duration = Duration::from_secs(20);
/// A limit starts above a delay of 12 intervals between cuts, which is at most 1.5 s. The rest is for the read.
const MAX_VIEW_DELAY: Duration = Duration::from_secs(2);
/// An unused limit ends 2 s after its backlog.
const LIMIT_END_TIMEOUT: Duration = Duration::from_secs(15);
const THROTTLES_SQL: &str = "SELECT count(*) FROM tidemark.throttles WHERE name = 'overloaded'";

impl Injector<'_> {
    /// Returns the `cost` with which [`EXPENSIVE_JOIN`] takes [`ROW_DURATION`] on this platform.
    pub(super) async fn calibrate_cost(&self) -> anyhow::Result<u32> {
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

    /// Returns once a limit has drained the backlog, or the views keep up with `commit_count` after [`OVERLOAD_DURATION`].
    ///
    /// The first does not occur in every configuration. Pacing or `--max-uncut-bytes` can keep the writers below the
    /// capacity without a limit, and at a long `--tick` a limit tolerates a greater backlog.
    async fn wait_for_bounded_backlog(&self, commit_count: &Cell<i64>) -> anyhow::Result<i64> {
        let drained_sql = format!("{THROTTLES_SQL} AND duration_ms > 2000 AND backlog_rows < {}", WRITER_COUNT / 4);
        let wait_for_current_views = async || {
            sleep(OVERLOAD_DURATION).await;
            let sql = "SELECT least(a.count, b.count) FROM overloaded_first a, overloaded_second b";
            loop {
                let expected = commit_count.get();
                if let Ok(result) = timeout(MAX_VIEW_DELAY, self.query_until(sql, |count| count >= expected)).await {
                    return result;
                }
            }
        };
        tokio::select! {
            biased;
            result = self.query_until(&drained_sql, |count| count == 2) => result,
            result = wait_for_current_views() => result,
        }
    }

    /// Checks that the backlog is bounded while the writers continue, that every write commits exactly once, and that the
    /// limit ends under a light load.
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
        let stop_after = async |condition: LocalBoxFuture<'_, anyhow::Result<i64>>, max_wait, failure| {
            let result = timeout(max_wait, condition).await;
            is_stopped.set(true);
            result.context(failure)?
        };
        let writers = try_join_all((0..WRITER_COUNT).map(|index| write_rows(index, cost, OVERLOAD_PAUSE)));
        let bounded_backlog = Box::pin(self.wait_for_bounded_backlog(commit_count));
        tokio::try_join!(
            writers,
            stop_after(bounded_backlog, RECOVERY_TIMEOUT, "no limit drains the backlog of overloaded views")
        )?;
        is_stopped.set(false);
        let limit_end = Box::pin(self.query_until(THROTTLES_SQL, |count| count == 0));
        tokio::try_join!(
            write_rows(0, 0, NORMAL_PAUSE),
            stop_after(limit_end, LIMIT_END_TIMEOUT, "a limit outlasts its overload")
        )?;
        let row_count = connection.query_integer("TABLE overloaded_first").await?;
        ensure!(row_count == commit_count.get(), "{} throttled commits wrote {row_count} rows", commit_count.get());
        Ok(connection.execute_sql("DROP TABLE overloaded CASCADE").await?)
    }
}
