//! A rolling upgrade to a build with the next protocol version, as the manual describes it.

use std::time::Duration;

use anyhow::{Context, ensure};
use futures::future::try_join_all;
use rand::seq::SliceRandom;
use tokio::time::sleep;

use super::Injector;
use crate::workload::{Connection, RECOVERY_TIMEOUT};

const READ_INTERVAL: Duration = Duration::from_millis(50);

impl Injector<'_> {
    /// In a deployment that is upgraded already, this is a rolling restart.
    pub(super) async fn upgrade_nodes(&mut self) -> anyhow::Result<()> {
        let (cluster, mut nodes) = (self.cluster, Vec::from_iter(self.cluster.list_nodes()));
        nodes.shuffle(&mut self.random);
        self.wait_until_all_ready().await?;
        if cluster.has_upgraded_node() {
            return self.restart_in_turn(&nodes[..nodes.len() / 2], true).await;
        }
        let connection = self.workload.connect(0, RECOVERY_TIMEOUT).await?;
        let version =
            connection.query_integer("SELECT max(protocol_version) + 1 FROM tidemark.nodes").await?.to_string();
        let activation = ["activate-version", &version];
        let first_half = &nodes[..nodes.len() / 2];
        self.restart_in_turn(first_half, true).await?;
        let result = cluster.run_tool(&activation).await;
        ensure!(
            result.as_ref().is_err_and(|error| error.to_string().contains("cannot activate")),
            "an activation beside nodes of the old build has ended with {result:?}"
        );
        self.restart_in_turn(first_half, false).await.context("in the rollback")?;
        self.restart_in_turn(&nodes, true).await?;
        cluster.run_tool(&activation).await?;

        self.restart_with_build(self.node, false).await?;
        self.expect_failed_exit("lacks the activated version").await?;
        cluster.set_upgraded(self.node, true);
        cluster.start_node(self.node)
    }

    async fn restart_with_build(&self, node: usize, is_upgraded: bool) -> anyhow::Result<()> {
        self.cluster.kill_node(node).await?;
        self.cluster.set_upgraded(node, is_upgraded);
        self.cluster.start_node(node)
    }

    async fn wait_until_all_ready(&self) -> anyhow::Result<()> {
        for node in self.cluster.list_nodes() {
            self.wait_until_node_ready(node, 0).await?;
        }
        Ok(())
    }

    /// Another replica can hide such a failure from the clients.
    async fn watch_for_undecodable_frames(&self) -> anyhow::Result<()> {
        loop {
            for node in self.cluster.list_nodes().filter(|node| !self.cluster.is_upgraded(*node)) {
                let name = self.topology.get_node_name(node);
                ensure!(!self.cluster.read_log(node).contains("cannot decode a frame"), "{name} cannot decode a frame");
            }
            sleep(super::FAILOVER_WAIT).await;
        }
    }

    async fn restart_in_turn(&self, nodes: &[usize], is_upgraded: bool) -> anyhow::Result<()> {
        for &node in nodes {
            let restart = async {
                self.restart_with_build(node, is_upgraded).await?;
                self.wait_until_node_ready(node, 0).await?;
                self.wait_until_all_ready().await
            };
            let others = self.topology.list_frontends().enumerate().filter(|(_, frontend)| *frontend != node);
            let connections =
                try_join_all(others.map(|(index, _)| self.workload.connect(index, RECOVERY_TIMEOUT))).await?;
            let result = tokio::select! {
                result = restart => result,
                result = self.watch_for_undecodable_frames() => result,
                result = try_join_all(connections.iter().map(read_until_failure)) => result.map(drop),
            };
            result.with_context(|| format!("while {} restarts", self.topology.get_node_name(node)))?;
        }
        Ok(())
    }
}

async fn read_until_failure(connection: &Connection) -> anyhow::Result<()> {
    loop {
        let read = connection.query_integer("SELECT (SELECT count(*) FROM totals) + (SELECT count(*) FROM counter)");
        read.await.context("a read on another frontend has failed")?;
        sleep(READ_INTERVAL).await;
    }
}
