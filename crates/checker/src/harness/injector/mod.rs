//! Applies a fault to a cluster and undoes it.

mod burst;
mod coordinators;
mod cursor;
mod exclusion;
mod fork;
mod history;
mod identity;
mod lagging_view;
mod memory;
mod operations;
mod overload;
mod partitions;
mod paused_commit;
mod quorum;
mod rollback;
mod serving;
mod upgrade;
mod zones;

use std::cell::Cell;
use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures::FutureExt;
use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use tokio::time::{Instant, sleep};

use super::cluster::*;
use super::http::fetch_page;
use super::network::{Condition, HTTP_PORT, Link};
use super::schedule::{FaultKind, Target};
use super::topology::{LANE_COUNT, Topology};
use super::witness::Witness;
use crate::history::Promise;
use crate::workload::{RECOVERY_TIMEOUT, Workload};

const HOUR_MS: i64 = 3_600_000;
/// Longer than an election.
const FAILOVER_WAIT: Duration = Duration::from_millis(1500);
/// Longer than the silence after which views move.
const REPLACEMENT_WAIT_MS: Range<u64> = 2000..2300;
/// Longer than the last operations of the writers and the second after which the idle tick starts.
const IDLE_WAIT: Duration = Duration::from_millis(2500);
const SLOW_NETWORK_DELAY: Duration = Duration::from_millis(100);
/// How long a slow processor is paused, and how long it runs.
const SLOW_PROCESSOR_CYCLE: (Duration, Duration) = (Duration::from_millis(225), Duration::from_millis(25));
const MAX_LEADER_CHANGES: usize = 8;
const LEADERS_SQL: &str = "SELECT name FROM tidemark.nodes WHERE is_leader";

/// Returns a node for `target`. If that is among `excluded`, it returns another one of the same role.
pub async fn choose_node(
    cluster: &Cluster,
    target: Target,
    excluded: &[usize],
    random: &mut StdRng,
) -> anyhow::Result<usize> {
    let (nodes, sql) = match target {
        Target::CoordinatorLeader => (cluster.topology.list_coordinators(), LEADERS_SQL),
        Target::CoordinatorFollower => {
            (cluster.topology.list_coordinators(), "SELECT name FROM tidemark.nodes WHERE NOT is_leader")
        }
        Target::Ingest => (cluster.topology.list_ingest_workers(), LEADERS_SQL),
        Target::ReplicatedCompute => {
            (cluster.topology.list_replicated_workers(), "SELECT node FROM tidemark.placements WHERE name = 'totals'")
        }
        Target::UnreplicatedCompute => (
            cluster.topology.list_unreplicated_workers(),
            "SELECT node FROM tidemark.placements WHERE name = 'backlog'",
        ),
        Target::Frontend => (cluster.topology.list_frontends(), "SELECT name FROM tidemark.nodes"),
        Target::Serving => (cluster.topology.list_serving_workers(), "SELECT name FROM tidemark.nodes"),
    };
    let started_at = Instant::now();
    loop {
        let result = cluster.query_nodes(0, sql).await;
        match result.iter().flatten().filter(|node| nodes.contains(node)).choose(random) {
            Some(&node) if !excluded.contains(&node) => return Ok(node),
            Some(_) => return nodes.filter(|node| !excluded.contains(node)).choose(random).context("no other node"),
            None => ensure!(started_at.elapsed() < RECOVERY_TIMEOUT, "no node is {target:?}: {result:?}"),
        }
        sleep(Duration::from_millis(50)).await;
    }
}

/// One fault on one node.
pub struct Injector<'a> {
    pub cluster: &'a Cluster,
    pub workload: &'a Workload,
    pub coverage: &'a super::Coverage,
    pub topology: Topology,
    pub node: usize,
    pub duration: Duration,
    pub random: StdRng,
}

impl Injector<'_> {
    /// Returns once the fault is undone.
    pub async fn inject_fault(mut self, kind: FaultKind) -> anyhow::Result<()> {
        let (cluster, node) = (self.cluster, self.node);
        let [outbound, inbound] = list_links(node, cluster.list_nodes());
        let mut links = [outbound.as_slice(), &inbound].concat();
        match kind {
            FaultKind::NoFault => sleep(self.duration).await,
            FaultKind::Pause => {
                cluster.pause_node(node).await?;
                sleep(self.duration).await;
                cluster.resume_node(node)?;
            }
            FaultKind::Partition => self.block_links(&links).await,
            FaultKind::InboundPartition => self.block_links(&inbound).await,
            FaultKind::OutboundPartition => self.block_links(&outbound).await,
            FaultKind::PartialPartition => {
                links.retain(|_| self.random.random());
                self.block_links(&links).await;
            }
            FaultKind::Delay => {
                let delays = links.iter().map(|link| (vec![*link], self.random.random_range(0..200))).collect();
                self.delay_links(delays).await;
            }
            FaultKind::ConnectionReset => {
                for _ in 0..10 {
                    self.reset_links(&links).await;
                    sleep(self.duration / 10).await;
                }
            }
            FaultKind::Kill
            | FaultKind::EmptyDisk
            | FaultKind::RolledBackDisk
            | FaultKind::TornTail
            | FaultKind::CorruptTail => self.restart_node(kind).await?,
            FaultKind::CorruptLog => self.restart_with_corrupt_files("wal").await?,
            FaultKind::CorruptCheckpoint => self.restart_with_corrupt_files("snapshot").await?,
            FaultKind::CrashLoop => {
                for _ in 0..5 {
                    cluster.kill_node(node).await?;
                    cluster.start_node(node)?;
                    sleep(self.duration.mul_f64(self.random.random_range(0.0..0.4))).await;
                }
            }
            FaultKind::FullDisk => {
                cluster.get_process(node)?.set_disk_full(true)?;
                sleep(self.duration).await;
                cluster.get_process(node)?.set_disk_full(false)?;
            }
            FaultKind::ClockForward => {
                cluster.shift_clock(node, HOUR_MS)?;
                sleep(self.duration).await;
                self.topology
                    .list_coordinators()
                    .filter(|other| *other != node)
                    .try_for_each(|other| cluster.shift_clock(other, HOUR_MS))?;
            }
            FaultKind::ClockBackward => {
                cluster.shift_clock(node, -HOUR_MS)?;
                sleep(self.duration).await;
                cluster.shift_clock(node, HOUR_MS)?;
            }
            FaultKind::DamagedSpills => self.damage_spills().await?,
            FaultKind::FullHistoryDisks => self.fill_history_disks().await?,
            FaultKind::LaggingView => self.overload_one_view().await?,
            FaultKind::OverloadedViews => self.overload_views().await?,
            FaultKind::Repartition => self.repartition_views().await?,
            FaultKind::RegainedLeadership => self.rotate_leadership().await?,
            FaultKind::OracleSkew => self.skew_oracle().await,
            FaultKind::StaleRegister => {
                let (follower, near, far) = (
                    (node + 1) % self.topology.list_coordinators().end,
                    self.topology.list_frontends().start,
                    self.topology.list_frontends().start + 1,
                );
                self.delay_links(vec![(vec![(node, follower), (near, follower), (node, far)], 150)]).await;
            }
            FaultKind::DelayedOracleRequests => {
                // The writers of the other frontend keep their rate.
                let [links, _] = list_links(self.topology.list_frontends().end - 1, self.topology.list_coordinators());
                self.workload.set_ddl_suspended(true);
                self.delay_links(vec![(links, 100)]).await;
                self.workload.set_ddl_suspended(false);
            }
            FaultKind::DelayedFeed => {
                let [_, links] = list_links(node, self.topology.list_coordinators());
                let set_feed_blocked =
                    |is_blocked: bool| cluster.network.set_condition(&links, is_blocked.then_some(Condition::Blocked));
                let frontend_index = node - self.topology.list_frontends().start;
                self.workload.write_with_outdated_plans(frontend_index, self.duration, set_feed_blocked).await?;
            }
            FaultKind::StaleMajority => {
                let (leader_links, ()) = self.create_stale_majority(async { Ok(()) }).await?;
                self.block_links(&leader_links).await;
            }
            FaultKind::StaleCatalog => {
                let (leader_links, witness) = self.create_stale_majority(Witness::create(self.workload)).await?;
                cluster.kill_node(self.topology.list_frontends().start).await?;
                cluster.start_node(self.topology.list_frontends().start)?;
                tokio::join!(self.block_links(&leader_links), witness.check_visibility(0)).1?;
            }
            FaultKind::CoordinatorPartition => self.block_link_to_leader().await?,
            FaultKind::IngestPartition => {
                self.impair_links(&list_links(node, self.topology.list_ingest_workers()).concat(), Condition::Blocked)
                    .await?;
            }
            FaultKind::SlowNetwork if self.topology.list_coordinators().contains(&node) => {
                self.impair_links(&outbound, Condition::Delayed(SLOW_NETWORK_DELAY)).await?;
            }
            FaultKind::FrontendPartition => {
                let peer = self.random.random_range(self.topology.list_frontends());
                self.impair_links(&list_links(node, [peer]).concat(), Condition::Blocked).await?;
            }
            FaultKind::SlowNetwork => {
                let links = list_links(
                    node,
                    cluster.list_nodes().filter(|peer| !self.topology.list_ingest_workers().contains(peer)),
                )
                .concat();
                self.impair_links(&links, Condition::Delayed(SLOW_NETWORK_DELAY)).await?;
            }
            FaultKind::SlowProcessor => self.slow_processor().await?,
            FaultKind::RefusedConnections => self.impair_links(&inbound, Condition::Refused).await?,
            FaultKind::UnacceptedConnections => self.impair_links(&inbound, Condition::Unaccepted).await?,
            FaultKind::KillDuringHydration => {
                cluster.kill_node(node).await?;
                sleep(Duration::from_millis(self.random.random_range(REPLACEMENT_WAIT_MS))).await;
                let others = self.topology.list_unreplicated_workers().filter(|other| *other != node);
                self.restart_nodes(others.collect()).await?;
                cluster.start_node(node)?;
            }
            FaultKind::KillInEachLane => {
                let other_lane =
                    self.topology.list_replicated_workers().filter(|other| other % LANE_COUNT != node % LANE_COUNT);
                let other = other_lane.choose(&mut self.random).context("the other lane has no worker")?;
                self.restart_nodes(vec![node, other]).await?;
            }
            FaultKind::KillWhileIdle => {
                self.workload.set_idle(true);
                sleep(IDLE_WAIT).await;
                let result = self.restart_node(FaultKind::Kill).await;
                sleep(FAILOVER_WAIT).await;
                self.workload.set_idle(false);
                result?;
            }
            FaultKind::ClusterRestart => self.restart_nodes(cluster.list_nodes().collect()).await?,
            FaultKind::PowerLoss => self.cut_power(node..node + 1).await?,
            FaultKind::ClusterPowerLoss => self.cut_power(cluster.list_nodes()).await?,
            FaultKind::PacketLoss => {
                cluster.network.set_condition(&links, Some(Condition::Lossy));
                sleep(self.duration).await;
                cluster.network.set_condition(&links, None);
            }
            FaultKind::Overload => {
                cluster.get_process(node)?.set_overloaded(true)?;
                sleep(self.duration).await;
                cluster.get_process(node)?.set_overloaded(false)?;
            }
            FaultKind::EmptyFullDisk => self.replace_disk_with_full_one().await?,
            FaultKind::StartOnFullDisk => {
                self.restart_node(FaultKind::EmptyDisk).await?;
                Box::pin(self.inject_fault(FaultKind::FullDisk)).await?;
            }
            FaultKind::Burst => self.inject_burst().await?,
            FaultKind::Replacement => self.replace_node().await?,
            FaultKind::Restore => self.restore_backup().await?,
            FaultKind::Fork => self.fork_deployment().await?,
            FaultKind::DuplicateProcess => self.duplicate_process(false).await?,
            FaultKind::DuplicateOfPausedProcess => self.duplicate_process(true).await?,
            FaultKind::ForeignDirectory => self.start_with_foreign_directory().await?,
            FaultKind::DelayedInputs => {
                self.set_view_lag(true);
                sleep(self.duration).await;
                self.set_view_lag(false);
            }
            FaultKind::KillOtherServingWorkers => self.restart_serving_workers(Some(node)).await?,
            FaultKind::KillAllServingWorkers => self.restart_serving_workers(None).await?,
            FaultKind::QuorumPartition => self.partition_coordinators().await,
            FaultKind::ScarceMemory => self.fill_memory().await?,
            FaultKind::InterruptedCursor => self.interrupt_cursor().await?,
            FaultKind::PausedCommit => {
                // A termination that waits in an open connection usually reaches the resumed frontend before its commit.
                let closes_connections = self.random.random_bool(0.75);
                let links = list_links(node, self.topology.list_frontends().filter(|_| closes_connections)).concat();
                self.pause_before_commit(&links).await?;
            }
            FaultKind::StalledPublication => self.stall_publication().await,
            FaultKind::RestartWithoutPeer => self.restart_without_peer(false).await?,
            FaultKind::RollbackWithoutPeer => self.restart_without_peer(true).await?,
            FaultKind::RestartWithoutVoter => self.restart_without_voter().await?,
            FaultKind::DuplicateWithoutVoter => self.duplicate_without_voter().await?,
            FaultKind::CoordinatorGrowth => self.add_coordinators().await?,
            FaultKind::RollingUpgrade => self.upgrade_nodes().await?,
            FaultKind::ZoneLoss => self.lose_zone().await?,
            FaultKind::WitnessReplacement => self.replace_witnesses().await?,
            FaultKind::RollbackWithoutWitnesses
            | FaultKind::RollbackWithEmptyWitness
            | FaultKind::RollbackWithPausedFrontend => self.roll_back_coordinators(kind).await?,
            FaultKind::QuorumLoss => self.stop_other_coordinators().await?,
        }
        Ok(())
    }

    /// Records a wrong answer, and ends the fault. An error alone would count as a loss of availability.
    fn report_wrong_answer(&self, description: String) -> anyhow::Result<()> {
        self.workload.report_violation(Promise::Recomputation, description);
        anyhow::bail!("the fault has ended at a wrong answer")
    }

    /// Afterwards, the bytes that were held back either arrive or are lost with their connections.
    async fn block_links(&mut self, links: &[Link]) {
        self.cluster.network.set_condition(links, Some(Condition::Blocked));
        sleep(self.duration).await;
        if self.random.random() {
            self.reset_links(links).await;
        }
        self.cluster.network.set_condition(links, None);
    }

    async fn reset_links(&self, links: &[Link]) {
        self.cluster.network.set_condition(links, Some(Condition::Reset));
        sleep(Duration::from_millis(10)).await;
        self.cluster.network.set_condition(links, None);
    }

    async fn delay_links(&self, delays_ms: Vec<(Vec<Link>, u64)>) {
        for (links, delay_ms) in &delays_ms {
            self.cluster.network.set_condition(links, Some(Condition::Delayed(Duration::from_millis(*delay_ms))));
        }
        sleep(self.duration).await;
        delays_ms.iter().for_each(|(links, _)| self.cluster.network.set_condition(links, None));
    }

    async fn impair_links(&self, links: &[Link], condition: Condition) -> anyhow::Result<()> {
        self.cluster.network.set_condition(links, Some(condition));
        let result = self.wait_for_service(true).await;
        self.cluster.network.set_condition(links, None);
        result
    }

    async fn slow_processor(&self) -> anyhow::Result<()> {
        let is_done = Cell::new(false);
        let pause_repeatedly = async {
            while !is_done.get() {
                self.cluster.pause_node(self.node).await?;
                sleep(SLOW_PROCESSOR_CYCLE.0).await;
                self.cluster.resume_node(self.node)?;
                sleep(SLOW_PROCESSOR_CYCLE.1).await;
            }
            Ok(())
        };
        let (paused, replaced) =
            tokio::join!(pause_repeatedly, self.wait_for_service(true).inspect(|_| is_done.set(true)));
        replaced.and(paused)
    }

    /// Waits until each frontend has written each log, the node leads none if it `must_be_replaced`, every session has
    /// succeeded since, and the duration has passed.
    async fn wait_for_service(&self, must_be_replaced: bool) -> anyhow::Result<()> {
        let started_at = Instant::now();
        // After earlier faults all writers can be on one frontend, and an idle one is no reason to move a leader.
        for index in 0..self.topology.list_frontends().len() {
            self.workload.write_every_log(index).await.with_context(|| format!("frontend-{index} cannot write"))?;
        }
        ensure!(started_at.elapsed() < RECOVERY_TIMEOUT, "writing every log took {:?}", started_at.elapsed());
        while must_be_replaced
            && !self.cluster.query_nodes(0, LEADERS_SQL).await.is_ok_and(|leaders| !leaders.contains(&self.node))
        {
            ensure!(started_at.elapsed() < RECOVERY_TIMEOUT, "{} still leads", self.topology.get_node_name(self.node));
            sleep(Duration::from_millis(50)).await;
        }
        self.workload.wait_until_recovered().await.context("the fault has not ended")?;
        sleep(self.duration.saturating_sub(started_at.elapsed())).await;
        Ok(())
    }

    async fn restart_nodes(&self, nodes: Vec<usize>) -> anyhow::Result<()> {
        futures::future::try_join_all(nodes.iter().map(|node| self.cluster.kill_node(*node))).await?;
        sleep(self.duration).await;
        nodes.into_iter().try_for_each(|node| self.cluster.start_node(node))
    }

    /// A machine without power closes no connection, so its peers notice only its silence.
    async fn cut_power(&self, nodes: Range<usize>) -> anyhow::Result<()> {
        let cluster = self.cluster;
        let links: Vec<Link> = nodes.clone().flat_map(|node| list_links(node, cluster.list_nodes()).concat()).collect();
        cluster.network.set_condition(&links, Some(Condition::Blocked));
        futures::future::try_join_all(nodes.clone().map(|node| cluster.kill_node(node))).await?;
        nodes.clone().for_each(|node| cluster.platform.lose_unsynced_writes(&cluster.get_data_directory(node)));
        sleep(self.duration).await;
        self.reset_links(&links).await;
        nodes.into_iter().try_for_each(|node| cluster.start_node(node))
    }

    async fn restart_node(&mut self, kind: FaultKind) -> anyhow::Result<()> {
        let directory = self.cluster.get_data_directory(self.node);
        if kind == FaultKind::RolledBackDisk {
            self.save_disk(self.node).await?;
            sleep(Duration::from_millis(self.random.random_range(200..2000))).await;
        }
        self.cluster.kill_node(self.node).await?;
        match kind {
            FaultKind::EmptyDisk => self.cluster.platform.remove_path(&directory)?,
            FaultKind::RolledBackDisk => restore_disk(self.cluster, self.node)?,
            FaultKind::TornTail => self.cluster.platform.damage_log_tails(&directory, true, &mut self.random)?,
            FaultKind::CorruptTail => self.cluster.platform.damage_log_tails(&directory, false, &mut self.random)?,
            _ => {}
        }
        sleep(self.duration).await;
        self.cluster.start_node(self.node)
    }

    async fn restart_with_corrupt_files(&mut self, extension: &str) -> anyhow::Result<()> {
        let directory = self.cluster.get_data_directory(self.node);
        self.cluster.kill_node(self.node).await?;
        self.cluster
            .platform
            .list_files_with_extension(&directory, "corrupt")?
            .iter()
            .try_for_each(|path| self.cluster.platform.remove_path(path))?;
        let changed_count = self.cluster.platform.corrupt_files(&directory, extension, &mut self.random)?;
        self.cluster.platform.corrupt_files(&directory, "history", &mut self.random)?;
        // A worker that is down for longer loses its replicas, and deletes them unread.
        self.cluster.start_node(self.node)?;
        self.wait_until_ready(0).await?;
        let copies = self.cluster.platform.list_files_with_extension(&directory, "corrupt")?;
        if changed_count > 0 && copies.iter().all(|path| path.ends_with("history.corrupt")) {
            let description = format!("{directory:?} has no copy of its {changed_count} corrupt .{extension} files");
            self.workload.report_violation(Promise::Retention, description);
        }
        Ok(())
    }

    /// Waits for `/readyz` of the node's process that has `port_offset`.
    async fn wait_until_ready(&self, port_offset: u16) -> anyhow::Result<()> {
        self.wait_until_node_ready(self.node, port_offset).await
    }

    async fn wait_until_node_ready(&self, node: usize, port_offset: u16) -> anyhow::Result<()> {
        let (address, started_at) = (self.cluster.network.get_address(node, HTTP_PORT + port_offset), Instant::now());
        while let Err(error) = fetch_page(&*self.cluster.platform, address, "/readyz").await {
            // A worker gives this reason only if it has no other.
            if !self.cluster.has_space_for_archives() && error.to_string().contains("is copying history") {
                break;
            }
            ensure!(
                started_at.elapsed() < RECOVERY_TIMEOUT,
                "{} is not ready: {error:#}",
                self.topology.get_node_name(node)
            );
            sleep(Duration::from_millis(50)).await;
        }
        Ok(())
    }

    async fn save_disk(&self, node: usize) -> anyhow::Result<()> {
        let directory = self.cluster.get_data_directory(node);
        self.cluster.pause_node(node).await?;
        self.cluster.platform.copy_directory(&directory, &directory.with_extension("saved"))?;
        self.cluster.resume_node(node)
    }

    async fn rotate_leadership(&mut self) -> anyhow::Result<()> {
        let mut leader = self.node;
        for _ in 0..MAX_LEADER_CHANGES {
            self.cluster.pause_node(leader).await?;
            sleep(FAILOVER_WAIT).await;
            self.cluster.resume_node(leader)?;
            sleep(FAILOVER_WAIT / 4).await;
            leader = choose_node(self.cluster, Target::CoordinatorLeader, &[], &mut self.random).await?;
            if leader == self.node {
                break;
            }
        }
        Ok(())
    }

    /// The near frontend's quorums include the leader, and the far frontend's do not.
    async fn skew_oracle(&self) {
        let (near, far) = (self.topology.list_frontends().start, self.topology.list_frontends().start + 1);
        let followers = self.topology.list_coordinators().filter(|other| *other != self.node);
        let [to_followers, _] = list_links(self.node, followers.clone());
        let [near_to_followers, _] = list_links(near, followers);
        self.delay_links(vec![(to_followers, 80), (near_to_followers, 20), (vec![(self.node, far)], 150)]).await;
    }

    /// With four ingest workers, this hits the logs whose replicas are the three chosen ones. The other
    /// logs have at most one rolled-back replica too.
    ///
    /// `last_write` runs just before the leader is cut off. Returns its result, and the leader's links, which
    /// are still blocked.
    async fn create_stale_majority<T>(
        &mut self,
        last_write: impl Future<Output = anyhow::Result<T>>,
    ) -> anyhow::Result<(Vec<Link>, T)> {
        let (cluster, leader) = (self.cluster, self.node);
        let group = if self.topology.list_coordinators().contains(&leader) {
            self.topology.list_coordinators()
        } else {
            self.topology.list_ingest_workers()
        };
        let mut choose_other = |excluded| {
            group
                .clone()
                .filter(|node| *node != leader && *node != excluded)
                .choose(&mut self.random)
                .context("no peer")
        };
        let rolled_back = choose_other(leader)?;
        let lagging_links = list_links(choose_other(rolled_back)?, group.clone()).concat();
        cluster.network.set_condition(&lagging_links, Some(Condition::Blocked));
        self.save_disk(rolled_back).await?;
        sleep(FAILOVER_WAIT).await;
        let result = last_write.await?;
        let leader_links = list_links(leader, cluster.list_nodes()).concat();
        cluster.network.set_condition(&leader_links, Some(Condition::Blocked));
        cluster.kill_node(rolled_back).await?;
        restore_disk(self.cluster, rolled_back)?;
        let healed: Vec<Link> = lagging_links.into_iter().filter(|link| !leader_links.contains(link)).collect();
        self.reset_links(&healed).await;
        cluster.start_node(rolled_back)?;
        self.duration += FAILOVER_WAIT;
        Ok((leader_links, result))
    }
}

fn restore_disk(cluster: &Cluster, node: usize) -> anyhow::Result<()> {
    let directory = cluster.get_data_directory(node);
    cluster.platform.remove_path(&directory)?;
    let saved_directory = directory.with_extension("saved");
    // A node that had just started with an empty disk had no file to copy.
    if !cluster.platform.list_files(&saved_directory)?.is_empty() {
        cluster.platform.rename_path(&saved_directory, &directory)?;
    }
    Ok(())
}
