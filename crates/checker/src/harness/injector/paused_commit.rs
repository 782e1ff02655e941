//! A commit that a paused frontend starts only after its client has given up.

use std::time::Duration;

use tokio::time::{sleep, timeout};

use super::Injector;
use crate::harness::network::Link;
use crate::history::Promise;
use crate::workload::RECOVERY_TIMEOUT;

/// Longer than an unanswered termination and the lifetime of a write together.
const PAUSE_DURATION: Duration = Duration::from_secs(14);
const RETRY_DELAY: Duration = Duration::from_millis(200);

impl Injector<'_> {
    /// Runs the check for a lost connection during the pause. Its result must be final. `closed_links` lose their connections.
    pub(super) async fn pause_before_commit(&self, closed_links: &[Link]) -> anyhow::Result<()> {
        let frontend_index = self.node - self.topology.list_frontends().start;
        let writer = self.workload.connect(frontend_index, RECOVERY_TIMEOUT).await?;
        let reader = self.workload.connect(frontend_index + 1, RECOVERY_TIMEOUT).await?;
        let table = format!("paused_{}", self.workload.get_elapsed().as_micros());
        let count_sql = format!("SELECT count(*) FROM {table}");
        writer.execute_sql(&format!("CREATE TABLE {table} (id bigint)")).await?;
        let process_id = writer.query_integer("SELECT pg_backend_pid()").await?;
        writer.execute_sql(&format!("BEGIN; INSERT INTO {table} VALUES (1)")).await?;

        self.cluster.pause_node(self.node).await?;
        self.reset_links(closed_links).await;
        let resume_frontend = async {
            sleep(PAUSE_DURATION).await;
            self.cluster.resume_node(self.node)
        };
        let check_outcome = timeout(RECOVERY_TIMEOUT, async {
            loop {
                match reader.terminate_and_query(process_id, 0, &count_sql).await {
                    Ok(row_count) => return row_count,
                    Err(_) => sleep(RETRY_DELAY).await,
                }
            }
        });
        let (_, resumed, checked_count) = tokio::join!(writer.execute_sql("COMMIT"), resume_frontend, check_outcome);
        resumed?;
        let (checked_count, final_count) = (checked_count?, reader.query_integer(&count_sql).await?);
        if checked_count != final_count {
            let description = format!("{table} had {checked_count} rows in the check, and has {final_count} now");
            self.workload.report_violation(Promise::Atomicity, description);
        }
        Ok(reader.execute_sql(&format!("DROP TABLE {table}")).await?)
    }
}
