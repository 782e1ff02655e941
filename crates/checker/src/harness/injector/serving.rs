//! Faults that last until the key ranges of the serving workers have moved.

use std::time::Duration;

use anyhow::{Context, ensure};
use futures::future::try_join_all;
use tokio::time::{Instant, sleep};

use super::Injector;
use crate::harness::coverage::{fetch_copy_subscription_count, fetch_lookup_count};
use crate::model::{BUCKET_COUNT, Query, Relation};
use crate::workload::RECOVERY_TIMEOUT;

const POLL_INTERVAL: Duration = Duration::from_millis(50);

impl Injector<'_> {
    /// Kills all serving workers except `survivor`, which must take over their ranges. After the restart, each must
    /// get a range again.
    pub(super) async fn restart_serving_workers(&self, survivor: Option<usize>) -> anyhow::Result<()> {
        let nodes: Vec<usize> = self.topology.list_serving_workers().filter(|node| Some(*node) != survivor).collect();
        self.wait_for_lookups(self.topology.list_serving_workers()).await.context("before the kill")?;
        self.wait_for_copy_subscriptions().await?;
        try_join_all(nodes.iter().map(|node| self.cluster.kill_node(*node))).await?;
        let are_all_down = |down_nodes: &[usize]| nodes.iter().all(|node| down_nodes.contains(node));
        self.cluster.wait_for_nodes("SELECT name FROM tidemark.nodes WHERE status <> 'up'", are_all_down).await?;
        self.workload.wait_until_recovered().await.context("while serving workers are down")?;
        self.wait_for_lookups(survivor).await.context("as the only serving worker")?;
        sleep(self.duration).await;
        nodes.into_iter().try_for_each(|node| self.cluster.start_node(node))?;
        self.cluster.wait_until_all_up().await?;
        self.wait_for_lookups(self.topology.list_serving_workers()).await.context("after the restart")
    }

    /// Waits until some subscription follows a copy.
    async fn wait_for_copy_subscriptions(&self) -> anyhow::Result<()> {
        let started_at = Instant::now();
        for frontend in self.topology.list_frontends().cycle() {
            if fetch_copy_subscription_count(self.cluster, frontend).await? > 0 {
                break;
            }
            ensure!(started_at.elapsed() < RECOVERY_TIMEOUT, "no subscription follows a serving copy");
            sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// Waits until each of `nodes` has received another lookup.
    async fn wait_for_lookups(&self, nodes: impl IntoIterator<Item = usize>) -> anyhow::Result<()> {
        let started_at = Instant::now();
        for node in nodes {
            let earlier_count = fetch_lookup_count(self.cluster, node).await?;
            while fetch_lookup_count(self.cluster, node).await? == earlier_count {
                ensure!(
                    started_at.elapsed() < RECOVERY_TIMEOUT,
                    "{} receives no lookup",
                    self.topology.get_node_name(node)
                );
                self.look_up_all_buckets().await;
                sleep(POLL_INTERVAL).await;
            }
        }
        Ok(())
    }

    /// A light workload alone has too few lookups for a copy. These go to the frontend without a cache.
    async fn look_up_all_buckets(&self) {
        let Ok(connection) = self.workload.connect(self.topology.frontend_count - 1, RECOVERY_TIMEOUT).await else {
            return;
        };
        let queries = (0..BUCKET_COUNT).map(|bucket| Query::for_bucket(Relation::Totals, bucket));
        // The caller checks whether they have arrived.
        self.workload.record_reads(&connection, queries).await.ok();
    }
}
