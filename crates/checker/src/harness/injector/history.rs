//! Faults of the history files. They hit all replicas at once, so that none can stand in for another.

use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::Injector;
use crate::harness::cluster::ProcessOptions;

/// Longer than a restart, the time after which a change is spilled, and the interval at which an archive copies a view.
const MIN_FAULT_DURATION: Duration = Duration::from_secs(8);
const DAMAGE_INTERVAL: Duration = Duration::from_millis(500);

impl Injector<'_> {
    pub(super) async fn damage_spills(&self) -> anyhow::Result<()> {
        let (platform, workers) = (&self.cluster.platform, self.list_view_workers());
        self.restart_with_options(&workers, |options| options.history_budget_bytes = Some(1)).await?;
        let deadline = Instant::now() + MIN_FAULT_DURATION.max(self.duration);
        while Instant::now() < deadline {
            sleep(DAMAGE_INTERVAL).await;
            for &node in &workers {
                let directory = self.cluster.get_data_directory(node);
                // The worker deletes files meanwhile.
                for path in platform.list_files_with_extension(&directory, "history").unwrap_or_default() {
                    let Ok(mut bytes) = platform.read_file(&path) else { continue };
                    let index = bytes.len() / 2;
                    bytes[index] = bytes[index].wrapping_add(1);
                    platform.write_file(&path, &bytes)?;
                }
            }
        }
        for &node in &workers {
            self.coverage.save_counters(self.cluster, node).await;
        }
        self.restart_with_options(&workers, |_| {}).await
    }

    pub(super) async fn fill_history_disks(&self) -> anyhow::Result<()> {
        let workers = Vec::from_iter(self.topology.list_ingest_workers().chain(self.list_view_workers()));
        self.restart_with_options(&workers, |options| options.history_quota_bytes = Some(1)).await?;
        sleep(MIN_FAULT_DURATION.max(self.duration)).await;
        self.restart_with_options(&workers, |_| {}).await
    }

    fn list_view_workers(&self) -> Vec<usize> {
        self.topology.list_replicated_workers().chain(self.topology.list_unreplicated_workers()).collect()
    }

    async fn restart_with_options(
        &self,
        nodes: &[usize],
        change_options: fn(&mut ProcessOptions),
    ) -> anyhow::Result<()> {
        for &node in nodes {
            let mut options = self.cluster.get_process_options(node);
            change_options(&mut options);
            self.cluster.kill_node(node).await?;
            self.cluster.start_node_with_options(node, &options)?;
        }
        Ok(())
    }
}
