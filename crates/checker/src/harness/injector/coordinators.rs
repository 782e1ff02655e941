//! Faults of the routes to the coordinators, and of their membership.

use anyhow::{Context, ensure};
use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};
use tokio::time::{Instant, sleep, timeout};

use super::{FAILOVER_WAIT, Injector, choose_node, restore_disk};
use crate::harness::cluster::{ProcessOptions, list_links};
use crate::harness::http::fetch_page;
use crate::harness::network::{Condition, DUPLICATE_PORT_OFFSET, HTTP_PORT, Link};
use crate::harness::schedule::Target;
use crate::history::Promise;
use crate::model::Timestamp;
use crate::workload::{Connection, RECOVERY_TIMEOUT};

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

    /// Cuts the node off from the other coordinators until they have removed it. Returns one of them, and the blocked links.
    async fn remove_voter(&mut self, should_save_disk: bool) -> anyhow::Result<(usize, Vec<Link>)> {
        self.wait_until_coordinators_ready().await?;
        let others = self.topology.list_coordinators().filter(|other| *other != self.node);
        let other = others.choose(&mut self.random).context("there is no other coordinator")?;
        if should_save_disk {
            self.save_disk(other).await?;
        }
        let links = list_links(self.node, self.topology.list_coordinators()).concat();
        self.cluster.network.set_condition(&links, Some(Condition::Blocked));
        let (address, started_at) = (self.cluster.network.get_address(other, HTTP_PORT), Instant::now());
        let expected = format!("\ntidemark_coordinator_voters {}", self.topology.coordinator_count - 1);
        while !fetch_page(&*self.cluster.platform, address, "/metrics").await.is_ok_and(|page| page.contains(&expected))
        {
            ensure!(started_at.elapsed() < RECOVERY_TIMEOUT, "the unreachable coordinator is still a voter");
            sleep(FAILOVER_WAIT / 4).await;
        }
        Ok((other, links))
    }

    async fn wait_until_coordinators_ready(&self) -> anyhow::Result<()> {
        for coordinator in self.topology.list_coordinators() {
            self.wait_until_node_ready(coordinator, 0).await?;
        }
        Ok(())
    }

    pub(super) async fn restart_without_voter(&mut self) -> anyhow::Result<()> {
        let should_roll_back = self.random.random();
        let (restarted, links) = self.remove_voter(should_roll_back).await?;
        self.cluster.kill_node(restarted).await?;
        if should_roll_back {
            restore_disk(self.cluster, restarted)?;
        }
        self.cluster.start_node(restarted)?;
        self.check_service(0).await.context("the coordinators have not resumed without the removed one")?;
        self.block_links(&links).await;
        self.wait_until_coordinators_ready().await
    }

    pub(super) async fn duplicate_without_voter(&mut self) -> anyhow::Result<()> {
        let (cluster, network) = (self.cluster, &self.cluster.network);
        // An isolated frontend that has missed a catalog waits, whatever timestamp it gets.
        self.workload.set_ddl_suspended(true);
        let (duplicated, voter_links) = self.remove_voter(true).await?;
        let (frontend, connection, frontend_links) = self.isolate_frontend().await?;
        let directory = cluster.get_data_directory(duplicated);
        let options = ProcessOptions {
            data_directory: directory.with_extension("saved"),
            port_offset: DUPLICATE_PORT_OFFSET,
            ..cluster.get_process_options(duplicated)
        };
        // The reads of the other frontends would keep the removed register current.
        let register_links = list_links(self.node, self.topology.list_frontends()).concat();
        network.set_condition(&register_links, Some(Condition::Blocked));
        cluster.pause_node(duplicated).await?;
        network.redirect_address(duplicated, DUPLICATE_PORT_OFFSET);
        // An open feed would tell the first process of its successor.
        let peers = cluster.list_nodes().filter(|peer| ![self.node, frontend].contains(peer));
        self.reset_links(&list_links(duplicated, peers).concat()).await;
        let duplicate = cluster.spawn_process(duplicated, &options)?;
        self.wait_until_node_ready(duplicated, DUPLICATE_PORT_OFFSET).await?;
        if self.random.random() {
            let others = self.topology.list_coordinators().filter(|other| *other != duplicated);
            self.reset_links(&list_links(self.node, others).concat()).await;
            sleep(2 * FAILOVER_WAIT).await;
            network.set_condition(&voter_links, Some(Condition::Blocked));
        }
        let timestamp = self.write_and_read_timestamp().await?;
        duplicate.kill().await?;
        network.redirect_address(duplicated, 0);
        self.reset_links(&[voter_links, frontend_links, register_links].concat()).await;
        let links = self.cut_off_nodes(&[self.node, duplicated, frontend]);
        cluster.resume_node(duplicated)?;
        self.check_isolated_read(&connection, timestamp).await;
        // The first process may have exited as superseded.
        cluster.stop_node(duplicated).await?;
        cluster.platform.remove_path(&directory)?;
        cluster.platform.rename_path(&options.data_directory, &directory)?;
        self.reset_links(&links).await;
        cluster.start_node(duplicated)?;
        self.workload.set_ddl_suspended(false);
        self.wait_until_coordinators_ready().await
    }

    pub(super) async fn add_coordinators(&mut self) -> anyhow::Result<()> {
        let (cluster, added) = (self.cluster, self.cluster.list_future_coordinators());
        ensure!(!added.is_empty(), "CoordinatorGrowth is not the first fault of its schedule");
        cluster.append_future_coordinators();
        for founder in 0..added.start {
            cluster.kill_node(founder).await?;
            cluster.start_node(founder)?;
            self.wait_until_node_ready(founder, 0).await?;
        }
        let (frontend, connection, frontend_links) = self.isolate_frontend().await?;
        added.into_iter().try_for_each(|coordinator| cluster.start_node(coordinator))?;
        self.wait_until_coordinators_ready().await?;
        let minority = [self.node, (self.node + 1) % 3, frontend];
        self.reset_links(&frontend_links).await;
        let links = self.cut_off_nodes(&minority);
        let timestamp = self.write_and_read_timestamp().await.context("two of five coordinators are cut off")?;
        self.check_isolated_read(&connection, timestamp).await;
        self.block_links(&links).await;
        self.wait_until_coordinators_ready().await
    }

    /// Cuts the second frontend off from all nodes. Returns it with an open session and the blocked links.
    async fn isolate_frontend(&self) -> anyhow::Result<(usize, Connection, Vec<Link>)> {
        let (frontend, connection) =
            (self.topology.list_frontends().start + 1, self.workload.connect(1, RECOVERY_TIMEOUT).await?);
        connection.query_integer("SELECT mz_now()").await?;
        let links = list_links(frontend, self.cluster.list_nodes()).concat();
        self.cluster.network.set_condition(&links, Some(Condition::Blocked));
        Ok((frontend, connection, links))
    }

    async fn write_and_read_timestamp(&self) -> anyhow::Result<Timestamp> {
        self.check_service(0).await?;
        Ok(self.workload.connect(0, RECOVERY_TIMEOUT).await?.query_integer("SELECT mz_now()").await?)
    }

    /// A strict read on `connection` may wait or fail, but must not precede `min_timestamp`.
    async fn check_isolated_read(&self, connection: &Connection, min_timestamp: Timestamp) {
        let result = timeout(3 * FAILOVER_WAIT, connection.query_integer("SELECT mz_now()")).await;
        self.cluster.log_event(&format!("the isolated read has returned {result:?}")).ok();
        if let Ok(Ok(timestamp)) = result
            && timestamp < min_timestamp
        {
            let description =
                format!("a minority of the coordinators has answered {timestamp} after a read at {min_timestamp}");
            self.workload.report_violation(Promise::RealTimeOrder, description);
        }
    }
}
