//! Writes a table faster than its views can process it.

use std::cell::Cell;
use std::time::Duration;

use anyhow::Context;
use futures::TryFutureExt;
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
/// Writers that exceed the capacity by half build a backlog of 2 s in this time, and a limit starts below 1.5 s.
const ESCALATION_INTERVAL: Duration = Duration::from_secs(4);
/// One commit of this size per cut is several times the capacity, at the longest tick.
const MAX_BATCH_ROW_COUNT: i64 = 8;
const POLL_INTERVAL: Duration = Duration::from_millis(50);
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

    /// Doubles `batch_row_count` until a limit starts, and returns once a limit has drained the backlog of both views.
    ///
    /// With single rows, pacing or `--max-uncut-bytes` can keep the writers below the capacity.
    async fn wait_for_drained_backlog(&self, batch_row_count: &Cell<i64>) -> anyhow::Result<()> {
        let mut escalation = Instant::now() + ESCALATION_INTERVAL;
        let connection = self.workload.connect(0, RECOVERY_TIMEOUT).await?;
        loop {
            let max_backlog = batch_row_count.get() * WRITER_COUNT as i64 / 4;
            let drained_sql = format!("{THROTTLES_SQL} AND duration_ms > 2000 AND backlog_rows < {max_backlog}");
            if connection.query_integer(&drained_sql).await? == 2 {
                return Ok(());
            }
            if connection.query_integer(THROTTLES_SQL).await? > 0 {
                escalation = Instant::now() + ESCALATION_INTERVAL;
            } else if Instant::now() >= escalation {
                batch_row_count.set(MAX_BATCH_ROW_COUNT.min(2 * batch_row_count.get()));
                escalation += ESCALATION_INTERVAL;
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Checks that a limit drains the backlog while the writers continue, that every write commits exactly once, and that the
    /// limit ends under a light load.
    pub(super) async fn overload_views(&self) -> anyhow::Result<()> {
        let connection = &self.workload.connect(0, RECOVERY_TIMEOUT).await?;
        // Without the `id`, the equal rows of a cut would be one change with the cost of one row.
        connection.execute_sql("CREATE TABLE overloaded (id bigint, cost int)").await?;
        for name in ["overloaded_first", "overloaded_second"] {
            let sql = format!(
                "CREATE MATERIALIZED VIEW {name} IN CLUSTER {} WITH (PARTITIONS = 1) AS \
                 SELECT count(id) FROM overloaded, {EXPENSIVE_JOIN}",
                choose_clusters(connection).await?[1]
            );
            connection.execute_sql(&sql).await?;
            connection.query_integer(&format!("TABLE {name}")).await?;
        }
        let cost = self.calibrate_cost().await?;
        let (is_stopped, written_count, batch_row_count) = (&Cell::new(false), &Cell::new(0), &Cell::new(1));
        let next_id = &Cell::new(0);
        let write_rows = async |index, cost, pause| {
            let connection = self.workload.connect(index, RECOVERY_TIMEOUT).await?;
            while !is_stopped.get() {
                let format_row = |_| format!("({}, {cost})", next_id.replace(next_id.get() + 1));
                let rows = Vec::from_iter((0..batch_row_count.get()).map(format_row));
                connection.execute_sql(&format!("INSERT INTO overloaded VALUES {}", rows.join(", "))).await?;
                written_count.set(written_count.get() + rows.len() as i64);
                sleep(pause).await;
            }
            anyhow::Ok(())
        };
        let stop_after = async |condition: LocalBoxFuture<'_, anyhow::Result<()>>, max_wait, failure| {
            let result = timeout(max_wait, condition).await;
            is_stopped.set(true);
            result.context(failure)?
        };
        let writers = try_join_all((0..WRITER_COUNT).map(|index| write_rows(index, cost, OVERLOAD_PAUSE)));
        let bounded_backlog = Box::pin(self.wait_for_drained_backlog(batch_row_count));
        tokio::try_join!(
            writers,
            stop_after(bounded_backlog, RECOVERY_TIMEOUT, "no limit drains the backlog of overloaded views")
        )?;
        is_stopped.set(false);
        batch_row_count.set(1);
        let limit_end = Box::pin(self.query_until(THROTTLES_SQL, |count| count == 0).map_ok(drop));
        tokio::try_join!(
            write_rows(0, 0, NORMAL_PAUSE),
            stop_after(limit_end, LIMIT_END_TIMEOUT, "a limit outlasts its overload")
        )?;
        let row_count = connection.query_integer("TABLE overloaded_first").await?;
        if row_count != written_count.get() {
            return self.report_wrong_answer(format!("throttled commits of {written_count:?} rows wrote {row_count}"));
        }
        Ok(connection.execute_sql("DROP TABLE overloaded CASCADE").await?)
    }
}
