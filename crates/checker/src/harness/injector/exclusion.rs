//! The restart of an ingest worker while another member of its logs is unreachable.

use anyhow::Context;
use rand::seq::IteratorRandom;
use tokio::time::sleep;

use super::{FAILOVER_WAIT, Injector};
use crate::harness::cluster::*;
use crate::harness::network::Condition;

impl Injector<'_> {
    /// Cuts the node off and restarts another ingest worker, with an older disk if `should_roll_back`.
    pub(super) async fn restart_without_peer(&mut self, should_roll_back: bool) -> anyhow::Result<()> {
        let (cluster, node) = (self.cluster, self.node);
        let others = self.topology.list_ingest_workers().filter(|other| *other != node);
        let restarted = others.choose(&mut self.random).context("there is no other ingest worker")?;
        if should_roll_back {
            self.save_disk(restarted).await?;
        }
        // Each step leaves time for writes: entries that no cut names, and then some that only these two workers have.
        let other_members = self.topology.list_ingest_workers().filter(|other| *other != restarted).collect();
        let peer_sets: [Vec<usize>; 3] =
            [self.topology.list_coordinators().collect(), other_members, cluster.list_nodes().collect()];
        for peers in peer_sets {
            cluster.network.set_condition(&list_links(node, peers).concat(), Some(Condition::Blocked));
            sleep(self.duration / 100).await;
        }
        cluster.kill_node(restarted).await?;
        if should_roll_back {
            super::restore_disk(cluster, restarted)?;
        }
        cluster.start_node(restarted)?;
        // The node timeout and an election.
        sleep(3 * FAILOVER_WAIT).await;
        // After a rollback, an acknowledged write may be on the unreachable node alone, and its log must then wait.
        let result = if should_roll_back { Ok(()) } else { self.workload.write_every_log(0).await };
        cluster.kill_node(node).await?;
        cluster.network.set_condition(&list_links(node, cluster.list_nodes()).concat(), None);
        cluster.start_node(node)?;
        result.context("the logs have not resumed without their unreachable member")
    }
}
