//! The loss of all nodes of one zone.

use anyhow::{Context, ensure};
use futures::future::try_join_all;
use rand::RngExt;
use tokio::time::{Instant, sleep};

use super::{FAILOVER_WAIT, Injector};
use crate::harness::cluster::list_links;
use crate::harness::http::fetch_page;
use crate::harness::network::{Condition, HTTP_PORT, Link};
use crate::workload::RECOVERY_TIMEOUT;

impl Injector<'_> {
    /// Kills the node's zone or cuts it off, until the other zones have served writes and reads.
    pub(super) async fn lose_zone(&mut self) -> anyhow::Result<()> {
        let (cluster, topology) = (self.cluster, self.topology);
        self.wait_until_zones_are_redundant().await?;
        let (lost, others): (Vec<usize>, Vec<usize>) =
            cluster.list_nodes().partition(|node| topology.get_zone(*node) == topology.get_zone(self.node));
        let frontend_index = topology.list_frontends().position(|node| others.contains(&node));
        let frontend_index = frontend_index.context("all frontends are in one zone")?;
        if self.random.random() {
            try_join_all(lost.iter().map(|node| cluster.kill_node(*node))).await?;
            self.check_service(frontend_index).await.context("a zone is down")?;
            // Long enough for the replacement of its log replicas.
            sleep(self.duration + 4 * FAILOVER_WAIT).await;
            return lost.into_iter().try_for_each(|node| cluster.start_node(node));
        }
        let links = self.cut_off_nodes(&lost);
        self.check_service(frontend_index).await.context("a zone is cut off")?;
        self.block_links(&links).await;
        Ok(())
    }

    /// Blocks and returns the links between `nodes` and all others.
    pub(super) fn cut_off_nodes(&self, nodes: &[usize]) -> Vec<Link> {
        let others = self.cluster.list_nodes().filter(|other| !nodes.contains(other));
        let links = Vec::from_iter(nodes.iter().flat_map(|node| list_links(*node, others.clone()).concat()));
        self.cluster.network.set_condition(&links, Some(Condition::Blocked));
        links
    }

    /// Fails unless the frontend `frontend_index` writes every log, and then reads a replicated view.
    pub(super) async fn check_service(&self, frontend_index: usize) -> anyhow::Result<()> {
        let started_at = Instant::now();
        // A new session needs a read timestamp, and each attempt has a short timeout.
        while let Err(error) = self.workload.connect(frontend_index, RECOVERY_TIMEOUT).await {
            ensure!(started_at.elapsed() < RECOVERY_TIMEOUT, "frontend-{frontend_index} accepts no session: {error}");
            sleep(FAILOVER_WAIT / 10).await;
        }
        self.workload.write_every_log(frontend_index).await?;
        self.workload
            .connect(frontend_index, RECOVERY_TIMEOUT)
            .await?
            .query_integer("SELECT count(*) FROM totals")
            .await?;
        Ok(())
    }

    /// Waits until the coordinators and the ingest workers have rejoined their groups after earlier faults.
    pub(super) async fn wait_until_members_rejoined(&self) -> anyhow::Result<()> {
        for node in self.topology.list_coordinators().chain(self.topology.list_ingest_workers()) {
            self.wait_until_node_ready(node, 0).await?;
        }
        Ok(())
    }

    /// Waits for the end of the alert that an earlier replacement of log replicas has raised.
    async fn wait_until_zones_are_redundant(&self) -> anyhow::Result<()> {
        let (address, started_at) = (self.cluster.network.get_address(0, HTTP_PORT), Instant::now());
        loop {
            self.wait_until_members_rejoined().await?;
            let metrics = fetch_page(&*self.cluster.platform, address, "/metrics").await?;
            // The views of that cluster have one replica, so their zones are always indispensable.
            let is_expected = |alert: &&str| alert.contains("group=\"cluster-unreplicated\"");
            let alerts = Vec::from_iter(metrics.lines().filter(|line| line.starts_with("tidemark_indispensable_zone")));
            if !alerts.is_empty() && alerts.iter().all(is_expected) {
                return Ok(());
            }
            ensure!(
                started_at.elapsed() < RECOVERY_TIMEOUT,
                "the indispensable zones are {alerts:?}, expected those of the unreplicated cluster"
            );
            sleep(FAILOVER_WAIT / 4).await;
        }
    }
}
