//! `tidemark drain`.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::Context;
use tidemark_catalog::metadata::{Metadata, NodeStatus, Role};
use tidemark_client::ControlClient;
use tidemark_repr::{NodeId, SqlError};
use tidemark_timeline::FrontierSummary;

use crate::deployment::TargetOptions;

/// The other replicas get this long to complete their history before each request to discard it.
const DISCARD_INTERVAL: Duration = Duration::from_secs(2);

/// The options of `tidemark drain`.
#[derive(clap::Args)]
pub struct DrainOptions {
    /// The node's name.
    node: String,
    /// How long to wait for the node to become empty. Draining continues afterwards.
    #[arg(long, default_value = "10min", value_parser = humantime::parse_duration)]
    timeout: Duration,
    /// For an ingest worker that is down for good: give up the retained history that only it has. No row of a table is
    /// discarded.
    #[arg(long)]
    discard_history: bool,
    #[command(flatten)]
    target: TargetOptions,
}

/// Marks the node as draining and waits until it holds no replica and is no witness.
pub async fn drain_node(
    DrainOptions { node: name, timeout, discard_history, target }: DrainOptions,
) -> anyhow::Result<()> {
    let (_, control) = target.connect().await?;
    control.drain_node(&name).await?;
    let count_replicas =
        |metadata: &Metadata| metadata.find_node(&name).map_or(0, |node| metadata.count_replicas(node.id));
    println!("draining {name}: {} replicas to move", count_replicas(&control.get_metadata()));
    let mut metadata = control.watch_metadata();
    let is_empty =
        metadata.wait_for(|metadata| count_replicas(metadata) == 0 && !metadata.witnesses.contains_node(&name));
    let mut refusal = None;
    let result = tokio::select! {
        result = tokio::time::timeout(timeout, is_empty) => result,
        never = request_discards(&control, &name, &mut refusal), if discard_history => match never {},
    };
    result.with_context(|| {
        let metadata = control.get_metadata();
        let reason = refusal
            .map_or_else(|| describe_wait(&metadata, &control.get_summary(), &name), |error| error.message.to_string());
        format!("{name} still holds {} replicas after {timeout:?}; {reason}", count_replicas(&metadata))
    })??;
    println!("{name} is empty; it leaves the deployment once it is stopped");
    Ok(())
}

/// Asks the coordinators again and again to discard the history of the node `name`, and keeps their last `refusal`.
async fn request_discards(control: &ControlClient, name: &str, refusal: &mut Option<SqlError>) -> Infallible {
    loop {
        tokio::time::sleep(DISCARD_INTERVAL).await;
        *refusal = control.discard_history(name).await.err();
    }
}

/// Returns why the node `name` still has replicas.
fn describe_wait(metadata: &Metadata, summary: &FrontierSummary, name: &str) -> String {
    let reason = metadata.find_node(name).and_then(|node| match node.role {
        _ if metadata.count_replicas(node.id) == 0 => Some("it is still a witness; see `tidemark status`".into()),
        Role::Ingest => describe_log_wait(metadata, node.id),
        _ => describe_view_wait(metadata, summary, node.id),
    });
    reason.unwrap_or_else(|| "another live worker must be able to take them".into())
}

fn describe_log_wait(metadata: &Metadata, drained: NodeId) -> Option<String> {
    let (id, _) = metadata.logs.iter().find(|(_, log)| log.retiring.contains(&drained))?;
    let is_down = metadata.get_node(drained)?.status == NodeStatus::Down;
    let hint = if is_down { ". If the node is lost for good, pass --discard-history" } else { "" };
    Some(format!("log {id} or its history is still being copied; see `tidemark logs` and /readyz of its workers{hint}"))
}

fn describe_view_wait(metadata: &Metadata, summary: &FrontierSummary, drained: NodeId) -> Option<String> {
    let partitions = metadata.list_view_partitions().filter(|(_, nodes)| nodes.contains(&drained));
    let mut replicas = partitions.flat_map(|(partition, nodes)| nodes.iter().map(move |node| (partition, *node)));
    replicas.find_map(|(partition, id)| {
        let node = metadata.get_node(id).filter(|node| !node.is_draining && node.status == NodeStatus::Up)?;
        let (view, worker) = (&metadata.catalog.get_item(partition.collection)?.name, &node.name);
        Some(match summary.exceptions.get(&(partition, id)) {
            Some(exception) if exception.is_stopped => format!("{view} has stopped on {worker}; see that worker's log"),
            Some(exception) if !exception.is_hydrated => format!("{view} is hydrating on {worker}"),
            _ if summary.get_lagging_upper(partition, id).is_some() => format!("{view} is catching up on {worker}"),
            _ if summary.incomplete_counts.contains_key(&id) => {
                format!("replicas on {worker} start after a held time; see tidemark.holds")
            }
            _ => return None,
        })
    })
}
