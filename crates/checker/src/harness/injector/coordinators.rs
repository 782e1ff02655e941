//! Faults of the routes to the coordinators, and of their membership.

use rand::seq::IndexedRandom;
use tokio::time::sleep;

use super::{FAILOVER_WAIT, Injector, choose_node};
use crate::harness::cluster::list_links;
use crate::harness::network::Condition;
use crate::harness::schedule::Target;

impl Injector<'_> {
    /// The node must keep working on a detour, without being marked as down for good.
    pub(super) async fn block_link_to_leader(&mut self) -> anyhow::Result<()> {
        let leader = choose_node(self.cluster, Target::CoordinatorLeader, &[], &mut self.random).await?;
        let [outbound, inbound] = list_links(self.node, [leader]);
        let choices = [[outbound.as_slice(), &inbound].concat(), outbound, inbound];
        let links = choices.choose(&mut self.random).expect("there are three choices");
        // A sole coordinator offers no detour, so the node's logs need another leader.
        if self.topology.coordinator_count == 1 {
            self.cluster.network.set_condition(&choices[0], Some(Condition::Blocked));
            // A log leader with a relay needs no link to the coordinator leader.
            self.wait_for_service(self.topology.spare_count == 0).await?;
        } else {
            self.cluster.network.set_condition(links, Some(Condition::Blocked));
            sleep(2 * FAILOVER_WAIT).await;
            self.cluster.wait_until_all_up().await?;
            self.wait_for_service(false).await?;
        }
        self.cluster.network.set_condition(&choices[0], None);
        Ok(())
    }
}
