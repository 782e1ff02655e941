//! A streamed result whose workers lose their connections to its frontend.

use super::Injector;
use crate::harness::cluster::list_links;
use crate::model::PARTITION_COUNT;
use crate::workload::RECOVERY_TIMEOUT;

const ROW_COUNT: i64 = 2000;
/// Together the rows exceed the default `--max-buffered-result-bytes`.
const PAYLOAD_BYTES: usize = 2200;
const FETCH_ROW_COUNT: i64 = 700;

impl Injector<'_> {
    /// Checks that a cursor delivers each row of its snapshot once, although its scan restarts while rows are deleted.
    pub(super) async fn interrupt_cursor(&self) -> anyhow::Result<()> {
        let frontend_index = self.node - self.topology.list_frontends().start;
        let reader = self.workload.connect(frontend_index, RECOVERY_TIMEOUT).await?;
        let writer = self.workload.connect(frontend_index + 1, RECOVERY_TIMEOUT).await?;
        let sql = format!(
            "CREATE TABLE scanned (id bigint PRIMARY KEY) PARTITION BY HASH (id) PARTITIONS {PARTITION_COUNT}; \
             INSERT INTO scanned SELECT generate_series(1, {ROW_COUNT})"
        );
        writer.execute_sql(&sql).await?;
        let query = format!("SELECT id, repeat('p', {PAYLOAD_BYTES} + (id % 2)::int) FROM scanned");
        reader.execute_sql(&format!("BEGIN; DECLARE scan CURSOR FOR {query}")).await?;
        let (links, mut ids) = (list_links(self.node, self.topology.list_ingest_workers()).concat(), Vec::new());
        let mut is_revoked = false;
        for remainder in 0..=ROW_COUNT / FETCH_ROW_COUNT {
            let rows = match reader.query_text(&format!("FETCH {FETCH_ROW_COUNT} scan")).await {
                // A worker above its history budget revokes the holds of transactions.
                Err(failure) if failure.code == "72000" && self.cluster.exceeds_history_budget() => {
                    is_revoked = true;
                    break;
                }
                result => result?,
            };
            ids.extend(rows.iter().flat_map(|row| row[0].parse::<i64>()));
            self.reset_links(&links).await;
            writer.execute_sql(&format!("DELETE FROM scanned WHERE id % 100 = {remainder}")).await?;
        }
        reader.execute_sql("COMMIT").await?;
        ids.sort_unstable();
        let has_no_repetition = ids.is_sorted_by(|left, right| left < right);
        if !(ids.iter().copied().eq(1..=ROW_COUNT) || is_revoked && has_no_repetition) {
            return self.report_wrong_answer(format!("{query} returned the ids {ids:?}"));
        }
        Ok(writer.execute_sql("DROP TABLE scanned").await?)
    }
}
