//! Faults that stop the timeline, because no two coordinators can commit a cut.

use std::time::Duration;

use anyhow::Context;
use rand::RngExt;
use tokio::time::{Instant, sleep};

use super::Injector;
use crate::harness::cluster::*;
use crate::harness::network::Condition;
use crate::history::Promise;
use crate::model::Timestamp;
use crate::workload::{Connection, RECOVERY_TIMEOUT};

/// Above the pace limit, and below the smallest staleness bound of the workload.
const VIEW_LAG: Duration = Duration::from_millis(200);
/// Long enough for the frontends to learn of a lag, and for stale reads to follow it.
const LAG_WAIT: Duration = Duration::from_secs(1);
/// Twice the smallest staleness bound of the workload.
const MIN_PARTITION_DURATION: Duration = Duration::from_secs(2);
/// With this delay between the coordinators, a cut is almost always in flight.
const COORDINATOR_DELAY: Duration = Duration::from_millis(50);
/// Longer than the statement timeout and the lifetime of a write together.
const PUBLICATION_STALL: Duration = Duration::from_secs(16);
const RETAINED_HISTORY: Duration = Duration::from_secs(6);
/// The running time for which that history is checked. The rest allows for the time to detect an outage.
const CHECKED_HISTORY: Duration = Duration::from_secs(4);
const HISTORY_READ_INTERVAL: Duration = Duration::from_millis(100);

impl Injector<'_> {
    pub(super) fn set_view_lag(&self, is_lagging: bool) {
        let links = self
            .topology
            .list_unreplicated_workers()
            .flat_map(|worker| self.topology.list_ingest_workers().map(move |source| (source, worker)));
        self.cluster.network.set_condition(&Vec::from_iter(links), is_lagging.then_some(Condition::Delayed(VIEW_LAG)));
    }

    /// The registers still answer, so reads continue at a read timestamp that no longer advances.
    pub(super) async fn partition_coordinators(&mut self) {
        self.set_view_lag(true);
        sleep(LAG_WAIT).await;
        self.duration += MIN_PARTITION_DURATION;
        self.block_links(&list_links_among(self.topology.list_coordinators())).await;
        self.set_view_lag(false);
    }

    /// The cuts in flight are published only after the stall, although their timestamps precede it.
    pub(super) async fn stall_publication(&mut self) {
        let links = list_links_among(self.topology.list_coordinators());
        self.cluster.network.set_condition(&links, Some(Condition::Delayed(COORDINATOR_DELAY)));
        sleep(LAG_WAIT).await;
        self.duration = PUBLICATION_STALL;
        self.block_links(&links).await;
    }

    pub(super) async fn stop_other_coordinators(&mut self) -> anyhow::Result<()> {
        let table = format!("retained_{}", self.workload.get_elapsed().as_micros());
        let connection = self.workload.connect(0, RECOVERY_TIMEOUT).await?;
        let retention = format!("RETAIN HISTORY FOR '{}s'", RETAINED_HISTORY.as_secs());
        connection.execute_sql(&format!("CREATE TABLE {table} (id bigint) WITH ({retention})")).await?;
        let (insert, started_at) = (format!("INSERT INTO {table} VALUES (1)"), Instant::now());
        connection.execute_sql(&insert).await?;
        let timestamp = connection.query_integer("SHOW last_commit_timestamp").await?;

        let others: Vec<usize> = self.topology.list_coordinators().filter(|other| *other != self.node).collect();
        let (should_kill, outage) = (self.random.random(), RETAINED_HISTORY + self.duration);
        for &other in &others {
            if should_kill { self.cluster.kill_node(other).await? } else { self.cluster.pause_node(other).await? }
        }
        sleep(outage).await;
        for &other in &others {
            if should_kill { self.cluster.start_node(other)? } else { self.cluster.resume_node(other)? }
        }

        connection.execute_sql(&insert).await.context("cannot write after the outage")?;
        self.check_retained_row(&connection, &table, timestamp, started_at + outage + CHECKED_HISTORY).await?;
        Ok(connection.execute_sql(&format!("DROP TABLE {table}")).await?)
    }

    /// Checks that `table` has one row at `timestamp` in every response that arrives before `deadline`.
    async fn check_retained_row(
        &self,
        connection: &Connection,
        table: &str,
        timestamp: Timestamp,
        deadline: Instant,
    ) -> anyhow::Result<()> {
        let sql = format!("SELECT count(*) FROM {table} AS OF {timestamp}");
        loop {
            match connection.query_integer(&sql).await {
                _ if Instant::now() >= deadline => return Ok(()),
                Ok(1) => sleep(HISTORY_READ_INTERVAL).await,
                Err(failure) if failure.code != "72000" => return Err(failure.into()),
                result => {
                    self.workload.report_violation(Promise::Retention, format!("after an outage, {sql}: {result:?}"));
                    return Ok(());
                }
            }
        }
    }
}
