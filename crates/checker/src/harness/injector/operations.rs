//! An operator's commands under load.

use std::time::Duration;

use anyhow::Context;

use super::Injector;
use crate::harness::schedule::FaultKind;
use crate::workload::RECOVERY_TIMEOUT;

impl Injector<'_> {
    /// Drains the node, stops it until it has left the deployment, and adds it again with an empty disk.
    pub(super) async fn replace_node(&self) -> anyhow::Result<()> {
        let (cluster, node) = (self.cluster, self.node);
        cluster.run_tool(&["drain", &self.topology.get_node_name(node)]).await?;
        cluster.kill_node(node).await?;
        cluster.platform.remove_path(&cluster.get_data_directory(node))?;
        cluster.wait_for_nodes("SELECT name FROM tidemark.nodes", |nodes| !nodes.contains(&node)).await?;
        cluster.start_node(node)
    }

    /// The disk has space for the node's identity, but not for a log.
    pub(super) async fn replace_disk_with_full_one(mut self) -> anyhow::Result<()> {
        self.restart_node(FaultKind::EmptyDisk).await?;
        let path = self.cluster.get_data_directory(self.node).join("deployment.json");
        let registration = async {
            while self.cluster.platform.read_file(&path).is_err() {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
        };
        tokio::time::timeout(RECOVERY_TIMEOUT, registration).await.context("the node does not register")?;
        Box::pin(self.inject_fault(FaultKind::FullDisk)).await
    }

    /// Restores a backup into another deployment, which must then have the state at the backup's timestamp.
    pub(super) async fn restore_backup(&self) -> anyhow::Result<()> {
        let name = format!("restore-{}", self.workload.get_elapsed().as_micros());
        let directory = self.cluster.get_data_directory(self.node).with_file_name(name);
        let backup = directory.join("backup");
        self.cluster.run_tool(&["backup", &backup.to_string_lossy()]).await?;
        let manifest = self.cluster.platform.read_file(&backup.join("manifest.json"))?;
        let timestamp = serde_json::from_slice::<serde_json::Value>(&manifest)?["timestamp"].as_i64();
        let timestamp = timestamp.context("the backup has no timestamp")?;

        let restored = self.cluster.start_other_deployment(&directory).await?;
        restored.run_tool(&["restore", &backup.to_string_lossy()]).await?;
        let connection = restored.get_frontends()?.connect(0, self.workload.get_schema(), RECOVERY_TIMEOUT).await?;
        self.workload.record_restored_state(&connection, timestamp).await.context("cannot read the restored state")
    }
}
