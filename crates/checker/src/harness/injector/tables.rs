//! Moves of tables, and the removal of logs.

use rand::seq::IteratorRandom;
use tokio::time::sleep;

use super::{FAILOVER_WAIT, Injector};
use crate::model::Table;
use crate::workload::RECOVERY_TIMEOUT;

const MAX_PARTITION_COUNT: i64 = 5;
/// A table keeps at most eight generations, and the retained history of a run needs them all.
const MAX_MOVE_COUNT: usize = 6;
/// Longer than the time for which an unused log stays.
const LOG_REMOVAL_WAIT: std::time::Duration = std::time::Duration::from_secs(12);

impl Injector<'_> {
    /// Gives two tables another number of partitions, and waits until both have moved. They keep it in later steps.
    pub(super) async fn repartition_tables(&mut self) -> anyhow::Result<()> {
        if self.workload.record_table_move() > MAX_MOVE_COUNT {
            return Ok(());
        }
        for name in [Table::Partitioned, Table::Unpartitioned].map(Table::get_name) {
            let sql = format!(
                "SELECT partition_count FROM tidemark.objects WHERE name = '{name}' AND schema = current_schema"
            );
            let old_count = self.query_until(&sql, |_| true).await?;
            let counts = (1..=MAX_PARTITION_COUNT).filter(|count| *count != old_count);
            let expected = counts.choose(&mut self.random).expect("there is another count");
            self.query_until(&format!("ALTER TABLE {name} SET (PARTITIONS = {expected}); SELECT 1"), |_| true).await?;
            self.query_until(&sql, |count| count == expected).await?;
        }
        Ok(())
    }

    /// Drops a table and creates it again after the removal of its logs, while the ingest worker is down.
    pub(super) async fn replace_logs(&mut self) -> anyhow::Result<()> {
        let run_sql = async |sql: &str| self.workload.connect(0, RECOVERY_TIMEOUT).await?.query_integer(sql).await;
        let create_table = async |row_count: i64| {
            let partition_count = MAX_PARTITION_COUNT + 2;
            run_sql(&format!(
                "CREATE TABLE transient (id bigint PRIMARY KEY) PARTITION BY HASH (id) PARTITIONS {partition_count}; \
                 INSERT INTO transient SELECT generate_series(1, {row_count}); SELECT 1"
            ))
            .await
        };
        self.wait_until_members_rejoined().await?;
        create_table(100).await?;
        self.cluster.kill_node(self.node).await?;
        run_sql("DROP TABLE transient; SELECT 1").await?;
        sleep(LOG_REMOVAL_WAIT + 4 * FAILOVER_WAIT).await;
        create_table(50).await?;
        self.cluster.start_node(self.node)?;
        self.wait_until_members_rejoined().await?;
        let row_count = run_sql("SELECT count(*) FROM transient").await?;
        anyhow::ensure!(row_count == 50, "the table in the new logs has {row_count} rows instead of 50");
        Ok(run_sql("DROP TABLE transient; SELECT 1").await.map(drop)?)
    }
}
