//! The coordinator role: catalog, placement, cuts and the oracle.
//!
//! The coordinators form one Raft group. Its leader commits a cut every tick, broadcasts it, and
//! publishes it to the oracle's registers once pacing allows. Every coordinator holds one register,
//! so reads need no leader. Row data never passes through here.

#![cfg_attr(not(test), warn(clippy::disallowed_methods, clippy::disallowed_types))]

mod backpressure;
mod cluster_version;
mod config;
mod copies;
mod ddl_admission;
mod drains;
mod exclusions;
mod generations;
mod handover;
mod history;
mod lanes;
mod leader;
mod loads;
mod locations;
mod log_balance;
mod log_leaders;
mod lost_times;
mod machine;
mod membership;
mod metadata_draft;
mod node_loads;
mod node_monitor;
mod partition_count;
mod peers;
mod placement;
mod reconciler;
mod register;
mod replacements;
mod retirement;
mod serving_ranges;
mod serving_zones;
mod slow_replicas;
mod stage_planning;
mod stalled_views;
mod state;
mod stored;
mod term;
#[cfg(test)]
mod tests;
mod upgrade;
mod view_placement;
mod witness_placement;
mod witnesses;
mod worker_memory;

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use parking_lot::RwLock;
use tidemark_client::{CoordinatorAddresses, FeedHub, OracleClient};
use tidemark_consensus::{
    Group, GroupConfig, GroupId, GroupOptions, HostConfig, IncarnationSource, RaftHost, ReplicatedMachine,
};
use tidemark_protocol::control::{ControlRequest, ControlResponse, FeedRequest};
use tidemark_repr::NodeId;
use tidemark_repr::memory::MemoryPart;
use tidemark_runtime::timing::{MAINTENANCE_INTERVAL, RETRY_INTERVAL};
use tidemark_runtime::{Network, Service, serve_requests};
use tokio::time::Instant;

pub use config::Config;
pub use stage_planning::PlanStages;
use stage_planning::StagePlanner;
use state::State;
use term::LeaderTerm;
pub use view_placement::count_awaited_replicas;

/// The number of commands between two snapshots of the replicated state.
const SNAPSHOT_INTERVAL: u64 = 6000;

/// Greater identifiers belong to the nodes of other roles.
pub const MAX_COORDINATOR_COUNT: u32 = 16;

/// What a coordinator needs from its process.
pub struct CoordinatorContext {
    /// This coordinator's index in `coordinator_addresses`.
    pub index: u32,
    /// The addresses of all coordinators.
    pub coordinator_addresses: Vec<String>,
    /// An existing directory for this node alone.
    pub data_directory: PathBuf,
    /// Identifies the deployment in files.
    pub deployment_id: String,
    /// The node's port.
    pub network: Network,
    /// The planner of stored views.
    pub list_upgrade_operations: upgrade::ListUpgradeOperations,
    /// The planner of partitioned views.
    pub plan_stages: PlanStages,
}

/// What outlives a term.
struct Coordinator {
    config: Config,
    addresses: Vec<String>,
    machine: ReplicatedMachine<bool>,
    state: Arc<RwLock<State>>,
    network: Network,
    hub: FeedHub,
    oracle: OracleClient,
    peers: Arc<peers::Peers>,
    started_at: Instant,
    /// A random number, from which the epochs of this process are derived.
    epoch_seed: u64,
    /// Whether a leader has released a cut to this process. Any outage of all nodes then precedes that leader's epoch.
    has_seen_release: AtomicBool,
    list_upgrade_operations: upgrade::ListUpgradeOperations,
    planner: StagePlanner,
}

impl Coordinator {
    fn get_now_ms(&self) -> u64 {
        config::to_millis(self.started_at.elapsed())
    }

    fn read_wall_clock_ms(&self) -> u64 {
        let offset_file = self.config.clock_offset_file.as_ref();
        let offset_ms =
            offset_file.and_then(|path| tidemark_runtime::fs::read_to_string(path).ok()?.trim().parse().ok());
        config::to_millis(tidemark_runtime::process::read_wall_clock()).saturating_add_signed(offset_ms.unwrap_or(0))
    }

    async fn sleep_until(&self, deadline_ms: u64) {
        tokio::time::sleep_until(self.started_at + Duration::from_millis(deadline_ms)).await;
    }
}

type CurrentTerm = Arc<RwLock<Option<Arc<LeaderTerm>>>>;

/// Runs a coordinator until its Raft group fails or another process supersedes it.
pub async fn run(context: CoordinatorContext, config: Config) -> anyhow::Result<()> {
    let shared = machine::SharedState::default();
    let (host, machine) = start_machine(&context, &config, shared.clone()).await?;
    let network = &context.network;
    let coordinator = Arc::new(Coordinator {
        config,
        addresses: context.coordinator_addresses.clone(),
        peers: peers::Peers::start(
            network,
            &context.coordinator_addresses,
            NodeId(context.index),
            machine.get_group().clone(),
        ),
        machine,
        state: shared.state,
        network: network.clone(),
        hub: FeedHub::default(),
        oracle: OracleClient::start(network, &CoordinatorAddresses::new(context.coordinator_addresses.clone())),
        started_at: Instant::now(),
        epoch_seed: rand::random(),
        has_seen_release: AtomicBool::new(false),
        list_upgrade_operations: context.list_upgrade_operations,
        planner: StagePlanner::new(context.plan_stages),
    });
    let current = CurrentTerm::default();
    let (for_reports, for_requests) = (current.clone(), current.clone());
    tidemark_runtime::spawn(coordinator.hub.serve(network, Service::Feed, move |request| {
        let Some(term) = &*for_reports.read() else { return false };
        match request {
            FeedRequest::Reports(reports) => term.record_reports(reports),
            FeedRequest::Witness(report) => term.record_witness_report(&report),
            _ => {}
        }
        true
    }));
    tidemark_runtime::spawn(serve_requests(network, Service::Control, move |(epoch, request): (Option<u64>, _)| {
        let is_refusal = matches!(request, ControlRequest::ReportLostCut { .. });
        let term = for_requests.read().clone().filter(|term| is_refusal || epoch == Some(term.get_epoch()));
        async move {
            let Some(term) = term else { return ControlResponse::NotLeader };
            term.handle_request(request).await.unwrap_or(ControlResponse::NotLeader)
        }
    }));
    let (group, node) = (coordinator.machine.get_group().clone(), NodeId(context.index));
    tidemark_runtime::spawn(serve_requests(network, Service::Admin, move |()| {
        std::future::ready(find_unready_reason(&group, node).map(String::from))
    }));
    let describer =
        register::Describer { node, incarnations: host.watch_incarnations(), described: Default::default() };
    let register = tidemark_runtime::spawn(register::serve_register(network.clone(), coordinator.clone(), describer));
    let group = coordinator.machine.get_group().clone();
    tokio::select! {
        superseded = host.wait_until_superseded() => Err(superseded.into()),
        () = group.wait_until_closed() => {
            anyhow::bail!("the Raft group has stopped: {}", group.get_status().storage_error.unwrap_or_default())
        }
        result = register => result?,
        result = watch_membership(coordinator.clone(), context.coordinator_addresses.len()) => result,
        result = tidemark_runtime::spawn(follow_leadership(coordinator, current)) => result?,
    }
}

fn find_unready_reason(group: &Group, node: NodeId) -> Option<&'static str> {
    match group.get_status().storage_error {
        Some(_) => Some("the coordinator cannot write to the disk"),
        None => (!group.list_stable_voters().contains(&node)).then_some("the coordinator does not vote yet"),
    }
}

/// Exports the number of voters, and fails once a member is not among the `listed_count` addresses.
async fn watch_membership(coordinator: Arc<Coordinator>, listed_count: usize) -> anyhow::Result<()> {
    let group = coordinator.machine.get_group();
    loop {
        let status = group.get_status();
        metrics::gauge!("tidemark_coordinator_voters").set(status.voters.len() as f64);
        let known_counts = status.voters.iter().chain(&status.awaited_peers).map(|node| node.0 as usize + 1);
        let member_count = known_counts.fold(coordinator.state.read().metadata.coordinator_count, Ord::max);
        anyhow::ensure!(
            member_count <= listed_count,
            "--coordinators has {listed_count} addresses, but the deployment has at least {member_count} coordinators; \
             list all coordinators"
        );
        tokio::time::sleep(MAINTENANCE_INTERVAL).await;
    }
}

async fn start_machine(
    context: &CoordinatorContext,
    config: &Config,
    shared: machine::SharedState,
) -> anyhow::Result<(RaftHost, ReplicatedMachine<bool>)> {
    let addresses = context.coordinator_addresses.clone();
    let members = (0..addresses.len() as u32).map(NodeId).collect();
    let host = RaftHost::start(HostConfig {
        node_id: NodeId(context.index),
        incarnations: IncarnationSource::Negotiated,
        deployment_id: context.deployment_id.clone(),
        network: context.network.clone(),
        resolve_address: Arc::new(move |node| addresses.get(node.0 as usize).cloned()),
    })?;
    let group_config = GroupConfig {
        id: GroupId::Coordinator,
        directory: context.data_directory.join("coordinator"),
        members,
        former_members: Vec::new(),
        may_initialize: config.initialize,
        is_founder: false,
        known_committed: None,
        options: GroupOptions {
            segment_bytes: 4 << 20,
            retained_bytes: 4 << 20,
            cache_bytes: MemoryPart::LogCache.bound_bytes(GroupOptions::default().cache_bytes as usize) as u64,
            has_variable_voters: true,
            ..GroupOptions::default()
        },
    };
    let open_group = || async {
        host.open_group(group_config.clone()).await.map_err(|error| match error {
            tidemark_consensus::Error::Storage(cause) => cause.into(),
            other => other.into(),
        })
    };
    let group = tidemark_runtime::fs::retry_while_disk_is_full(open_group).await?;
    if config.force_coordinator_rejoin {
        group.force_rejoin();
    }
    Ok((host, ReplicatedMachine::start(group, shared, SNAPSHOT_INTERVAL).await?))
}

async fn follow_leadership(coordinator: Arc<Coordinator>, current: CurrentTerm) -> anyhow::Result<()> {
    let mut leadership = coordinator.machine.watch_leadership();
    loop {
        let Some(term) = leadership.wait_for(|state| state.leading_term.is_some()).await?.leading_term else {
            continue;
        };
        tracing::info!(term = term.number, "leading the coordinators");
        metrics::counter!("tidemark_coordinator_terms_led_total").increment(1);
        let leader = Arc::new(LeaderTerm::new(coordinator.clone(), term));
        *current.write() = Some(leader.clone());
        let result = tokio::select! {
            result = leader.lead() => result,
            _ = leadership.wait_for(|state| state.leading_term != Some(term)) => Ok(()),
        };
        *current.write() = None;
        leader.end_term();
        tracing::info!(term = term.number, ?result, "stopped leading the coordinators");
        if leadership.borrow().leading_term == Some(term) {
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
    }
}
