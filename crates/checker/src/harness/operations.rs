//! Checks the coordinator's operations from outside, through `tidemark.operations`.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::ensure;
use tokio::time::{Instant, sleep};

use crate::history::Promise;
use crate::workload::{RECOVERY_TIMEOUT, Workload};

/// Half of the interval between two reviews of the placement, so that most operations are seen.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);

/// Reports a violation whenever operations that could have waited run in both lanes. A fault can fail any sample.
pub async fn watch_operations(workload: &Workload) -> Infallible {
    let sql = "SELECT lane, min(reason) FROM tidemark.operations WHERE state = 'running' AND lane IS NOT NULL \
               AND kind NOT IN ('build', 'rebuild') AND reason <> 'overload' GROUP BY lane";
    loop {
        let connection = workload.connect(0, RECOVERY_TIMEOUT).await;
        while let Ok(connection) = &connection
            && let Ok(rows) = connection.query_text(sql).await
        {
            if rows.len() > 1 {
                workload.report_violation(Promise::Availability, format!("operations disturb both lanes: {rows:?}"));
            }
            sleep(SAMPLE_INTERVAL).await;
        }
        sleep(SAMPLE_INTERVAL).await;
    }
}

/// Waits until no rebuild, drain or requested repartitioning is left waiting. Each has a reserved share of the cores.
pub async fn wait_until_reconciled(workload: &Workload) -> anyhow::Result<()> {
    let sql = "SELECT reason, coalesce(name, 'log-' || log), waits_for FROM tidemark.operations WHERE state = 'waiting' \
               AND reason IN ('no replica', 'lost redundancy', 'missing lane', 'drain', 'partitions option')";
    let (connection, started_at) = (workload.connect(0, RECOVERY_TIMEOUT).await?, Instant::now());
    loop {
        let rows = connection.query_text(sql).await?;
        if rows.is_empty() {
            return Ok(());
        }
        ensure!(started_at.elapsed() < RECOVERY_TIMEOUT, "operations do not start: {rows:?}");
        sleep(SAMPLE_INTERVAL).await;
    }
}
