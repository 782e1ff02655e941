//! `tidemark logs` and `tidemark force-rejoin`.

use anyhow::{Context, ensure};
use tidemark_catalog::metadata::{Metadata, NodeDescriptor, NodeStatus, Role};
use tidemark_protocol::write::{LogAdminRequest, LogReplicaStatus};
use tidemark_repr::NodeId;
use tidemark_runtime::timing::CALL_TIMEOUT;
use tidemark_runtime::{Network, RpcClient, Service};

use crate::deployment::TargetOptions;
use crate::status::print_table;

/// The options of `tidemark force-rejoin`.
#[derive(clap::Args)]
pub struct ForceRejoinOptions {
    /// An ingest worker that is down and will not return with its disk. Repeat the flag for several. One that has left
    /// the deployment is named by the number that `tidemark logs` shows.
    #[arg(long, value_name = "NODE", required = true)]
    without: Vec<String>,
    #[command(flatten)]
    target: TargetOptions,
}

/// Prints every replica of every log.
pub async fn print_logs(target: TargetOptions) -> anyhow::Result<()> {
    let (network, control) = target.connect().await?;
    let (metadata, published) = (control.get_metadata(), control.get_published().timestamp);
    let format_age = |timestamp: u64| match timestamp {
        0 => "-".to_owned(),
        _ => format!("{} ms", published.saturating_sub(timestamp)),
    };
    let replicas = call_workers(&network, &metadata, &LogAdminRequest::ListReplicas).await;
    ensure!(!replicas.is_empty(), "no ingest worker with a log replica answers; see `tidemark status`");
    let rows = replicas.into_iter().map(|(worker, replica)| {
        let (lag, checkpoint_age) = (format_age(replica.applied_timestamp), format_age(replica.checkpoint_timestamp));
        vec![replica.log.to_string(), worker.name.clone(), lag, checkpoint_age, describe_state(&replica, &metadata)]
    });
    print_table("Log replicas", &["log", "node", "lag", "checkpoint age", "state"], rows.collect());
    Ok(())
}

/// Lets the log replicas that wait only for lost workers continue without them.
pub async fn force_rejoin(ForceRejoinOptions { without, target }: ForceRejoinOptions) -> anyhow::Result<()> {
    let (network, control) = target.connect().await?;
    let metadata = control.get_metadata();
    let find_lost_node = |name: &String| {
        // Earlier releases could remove a worker from the deployment while it was still a voter.
        let removed = name.parse().ok().map(NodeId).filter(|id| metadata.get_node(*id).is_none());
        if let Some(id) = removed.filter(|_| metadata.find_node(name).is_none()) {
            return Ok(id);
        }
        let node = metadata.find_node(name).filter(|node| node.role == Role::Ingest);
        let node = node.with_context(|| format!("no ingest worker is named {name}"))?;
        ensure!(node.status == NodeStatus::Down, "{name} is up; the override is only for a worker that is down");
        Ok(node.id)
    };
    let lost_nodes: Vec<_> = without.iter().map(find_lost_node).collect::<Result<_, _>>()?;
    let stopped_logs = metadata.logs.iter().filter(|(_, log)| !log.may_have_quorum(|node| !lost_nodes.contains(&node)));
    let stopped_logs: Vec<_> = stopped_logs.map(|(id, _)| format!("log {id}")).collect();
    let replicas = call_workers(&network, &metadata, &LogAdminRequest::ForceRejoin { lost_nodes }).await;
    let lost_names = without.join(", ");
    for (worker, replica) in &replicas {
        println!("log {} on {} rejoins without {lost_names}", replica.log, worker.name);
    }
    ensure!(
        stopped_logs.is_empty(),
        "without {lost_names}, no majority is left of {}; start these workers under their names, with empty data \
         directories if their disks are lost",
        stopped_logs.join(", ")
    );
    ensure!(!replicas.is_empty(), "no log replica waits only for {lost_names}; see `tidemark logs`");
    Ok(())
}

/// Sends `request` to all ingest workers, and returns the replicas that they list, sorted by log.
async fn call_workers<'a>(
    network: &Network,
    metadata: &'a Metadata,
    request: &LogAdminRequest,
) -> Vec<(&'a NodeDescriptor, LogReplicaStatus)> {
    let call_worker = async |worker: &'a NodeDescriptor| {
        let client = RpcClient::<_, Vec<LogReplicaStatus>>::new(network, &worker.address, Service::Admin);
        let result = tokio::time::timeout(CALL_TIMEOUT, client.call(request.clone())).await;
        let replicas = result.map_err(anyhow::Error::from).and_then(|result| Ok(result?));
        let replicas = replicas.inspect_err(|error| eprintln!("{} does not answer: {error}", worker.name));
        let replicas = replicas.unwrap_or_default();
        if replicas.iter().any(|replica| replica.node != worker.id) {
            eprintln!("{} does not answer: another worker has its address {}", worker.name, worker.address);
        }
        replicas.into_iter().filter_map(|replica| Some((metadata.get_node(replica.node)?, replica)))
    };
    let answers = futures::future::join_all(metadata.list_nodes(Role::Ingest).map(call_worker)).await;
    let mut replicas: Vec<_> = answers.into_iter().flatten().collect();
    replicas.sort_by_key(|(worker, replica)| (replica.log, &worker.name));
    replicas.dedup_by_key(|(worker, replica)| (replica.log, worker.id));
    replicas
}

fn describe_state(replica: &LogReplicaStatus, metadata: &Metadata) -> String {
    let get_name = |id: &NodeId| metadata.get_node(*id).map_or_else(|| format!("node {id}"), |node| node.name.clone());
    match replica {
        LogReplicaStatus { storage_error: Some(error), .. } => error.clone(),
        LogReplicaStatus { awaited_peers, .. } if !awaited_peers.is_empty() => {
            format!("waiting for {}", awaited_peers.iter().map(get_name).collect::<Vec<_>>().join(", "))
        }
        LogReplicaStatus { is_leader: true, .. } => "leader".into(),
        LogReplicaStatus { is_voter: true, .. } => "follower".into(),
        _ => "learner".into(),
    }
}
