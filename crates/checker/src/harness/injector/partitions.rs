//! Changes of the views' partitions under load.

use std::time::Duration;

use anyhow::ensure;
use rand::seq::IteratorRandom;
use tokio::time::{Instant, sleep};

use super::Injector;
use crate::model::Relation;
use crate::workload::RECOVERY_TIMEOUT;

const MAX_PARTITION_COUNT: i64 = 4;
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

impl Injector<'_> {
    /// Gives every view another number of partitions, and waits until all have switched. They keep it in later steps.
    pub(super) async fn repartition_views(&mut self) -> anyhow::Result<()> {
        let views = Relation::list_relations().filter(|view| self.workload.can_split(*view));
        let mut counts = Vec::new();
        for name in views.map(Relation::get_name) {
            let sql = format!("SELECT partitions FROM tidemark.view_statistics WHERE name = '{name}'");
            let old_count = self.query_until(&sql, |_| true).await?;
            let new_count = (1..=MAX_PARTITION_COUNT).filter(|count| *count != old_count).choose(&mut self.random);
            counts.extend(new_count.map(|count| (name, count, sql)));
        }
        for (name, count, _) in &counts {
            self.query_until(&format!("ALTER MATERIALIZED VIEW {name} SET (PARTITIONS = {count}); SELECT 1"), |_| true)
                .await?;
        }
        for (_, expected, sql) in &counts {
            self.query_until(sql, |count| count == *expected).await?;
        }
        Ok(())
    }

    /// Repeats `sql` until its result `is_expected`. Another fault of the step can fail any statement, and a generation
    /// can wait for a transaction that is older than its predecessor.
    pub(super) async fn query_until(&self, sql: &str, is_expected: impl Fn(i64) -> bool) -> anyhow::Result<i64> {
        let started_at = Instant::now();
        loop {
            match async { self.workload.connect(0, RECOVERY_TIMEOUT).await?.query_integer(sql).await }.await {
                Ok(value) if is_expected(value) => return Ok(value),
                result => ensure!(started_at.elapsed() < 2 * RECOVERY_TIMEOUT, "{sql} returns {result:?}"),
            }
            sleep(RETRY_INTERVAL).await;
        }
    }
}
