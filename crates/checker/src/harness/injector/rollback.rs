//! All coordinators return on older copies, while the witnesses that have seen the lost cuts are down.
//!
//! A deployment does not recover from that by itself, so each of these faults runs on a second one and discards it.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures::future::try_join_all;
use tokio::time::{sleep, timeout};

use super::Injector;
use crate::harness::cluster::Cluster;
use crate::harness::schedule::FaultKind;
use crate::harness::topology::Topology;
use crate::history::Promise;
use crate::workload::{Connection, RECOVERY_TIMEOUT};

/// Longer than an election, the node timeout and a change of the witnesses together.
const PUBLICATION_TIMEOUT: Duration = Duration::from_secs(6);
/// Covers the changes of the witnesses after the last registration.
const SETTLING_WAIT: Duration = Duration::from_secs(1);
const COUNT_SCHEMAS_SQL: &str = "SELECT count(*) FROM pg_namespace WHERE nspname = 'acknowledged'";

impl Injector<'_> {
    /// Gives each ingest worker an empty disk in turn, after a downtime in which another can replace it as a witness.
    pub(super) async fn replace_witnesses(&mut self) -> anyhow::Result<()> {
        self.duration = Duration::from_millis(super::REPLACEMENT_WAIT_MS.end);
        for node in self.topology.list_ingest_workers() {
            // No log may lose a second disk before it has replaced the first.
            for other in self.topology.list_ingest_workers() {
                self.node = other;
                self.wait_until_ready(0).await?;
            }
            self.node = node;
            self.restart_node(FaultKind::EmptyDisk).await?;
            self.wait_until_ready(0).await?;
            self.workload.write_every_log(0).await.context("cannot write after the replacement of a witness")?;
        }
        Ok(())
    }

    /// Reports a violation if the restored coordinators serve a catalog without an acknowledged schema.
    pub(super) async fn roll_back_coordinators(&self, kind: FaultKind) -> anyhow::Result<()> {
        let name = format!("rollback-{}", self.workload.get_elapsed().as_micros());
        let directory = self.cluster.get_data_directory(self.node).with_file_name(name);
        // All five workers are witnesses.
        let topology = Topology { ingest_count: 5, replicated_count: 0, unreplicated_count: 1, ..Topology::DEFAULT };
        let cluster = &self.cluster.start_deployment_with_topology(&directory, topology).await?;
        sleep(SETTLING_WAIT).await;
        let (coordinators, workers) = (topology.list_coordinators(), topology.list_ingest_workers());
        let reader = topology.list_frontends().end - 1;
        // The workers that miss the schema, and those that run after the rollback.
        let (lagging_count, returning_count) = match kind {
            FaultKind::RollbackWithoutWitnesses => (3, 3),
            FaultKind::RollbackWithEmptyWitness => (2, 3),
            _ => (0, 0),
        };
        let session = match kind {
            FaultKind::RollbackWithPausedFrontend => {
                Some(timeout(RECOVERY_TIMEOUT, connect_with_retry(cluster, 1)).await??)
            }
            _ => None,
        };

        kill_nodes(cluster, workers.start..workers.start + lagging_count).await?;
        if session.is_some() {
            // An open connection would deliver the later cuts once the reader resumes.
            kill_nodes(cluster, coordinators.clone()).await?;
            cluster.pause_node(reader).await?;
        } else {
            try_join_all(coordinators.clone().map(|node| cluster.pause_node(node))).await?;
            cluster.kill_node(reader).await?;
        }
        for node in coordinators.clone() {
            let directory = cluster.get_data_directory(node);
            cluster.platform.copy_directory(&directory, &directory.with_extension("saved"))?;
            if session.is_some() { cluster.start_node(node)? } else { cluster.resume_node(node)? }
        }
        let writer = timeout(RECOVERY_TIMEOUT, connect_with_retry(cluster, 0)).await??;
        let has_majority = 2 * lagging_count < workers.len();
        let creation_timeout = if has_majority { RECOVERY_TIMEOUT } else { PUBLICATION_TIMEOUT };
        let result = timeout(creation_timeout, writer.execute_sql("CREATE SCHEMA acknowledged")).await;
        if !matches!(result, Ok(Ok(()))) {
            ensure!(!has_majority, "a majority of the witnesses does not suffice for DDL: {result:?}");
            return Ok(());
        }

        kill_nodes(cluster, coordinators.clone()).await?;
        kill_nodes(cluster, workers.start + lagging_count..reader).await?;
        coordinators.clone().try_for_each(|node| super::restore_disk(cluster, node))?;
        for node in workers.clone().take(returning_count).skip(lagging_count) {
            cluster.platform.remove_path(&cluster.get_data_directory(node))?;
        }
        coordinators.chain(workers.take(returning_count)).try_for_each(|node| cluster.start_node(node))?;
        if session.is_some() {
            cluster.resume_node(reader)?
        } else {
            cluster.start_node(reader)?
        }
        let read = async {
            let session = match session {
                Some(session) => session,
                None => connect_with_retry(cluster, 1).await?,
            };
            anyhow::Ok(session.query_integer(COUNT_SCHEMAS_SQL).await?)
        };
        if let Ok(Ok(0)) = timeout(PUBLICATION_TIMEOUT, read).await {
            self.workload
                .report_violation(Promise::Durability, format!("an acknowledged schema is missing after {kind:?}"));
        }
        Ok(())
    }
}

async fn kill_nodes(cluster: &Cluster, nodes: Range<usize>) -> anyhow::Result<()> {
    try_join_all(nodes.map(|node| cluster.kill_node(node))).await.map(drop)
}

/// The caller bounds the retries with a timeout.
pub(super) async fn connect_with_retry(cluster: &Cluster, frontend_index: usize) -> anyhow::Result<Connection> {
    loop {
        match cluster.get_frontends()?.connect(frontend_index, "public", RECOVERY_TIMEOUT).await {
            Ok(connection) => return Ok(connection),
            Err(_) => sleep(Duration::from_millis(50)).await,
        }
    }
}
