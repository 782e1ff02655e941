//! `tidemark drain`.

use std::time::Duration;

use anyhow::Context;

use crate::deployment::TargetOptions;

/// The options of `tidemark drain`.
#[derive(clap::Args)]
pub struct DrainOptions {
    /// The node's name.
    node: String,
    /// How long to wait for the node to become empty. Draining continues afterwards.
    #[arg(long, default_value = "10min", value_parser = humantime::parse_duration)]
    timeout: Duration,
    #[command(flatten)]
    target: TargetOptions,
}

/// Marks the node as draining and waits until it holds no replica.
pub async fn drain_node(DrainOptions { node: name, timeout, target }: DrainOptions) -> anyhow::Result<()> {
    let (_, control) = target.connect().await?;
    control.drain_node(&name).await?;
    let count_replicas = |metadata: &tidemark_catalog::metadata::Metadata| {
        metadata.find_node(&name).map_or(0, |node| metadata.count_replicas(node.id))
    };
    println!("draining {name}: {} replicas to move", count_replicas(&control.get_metadata()));
    let mut metadata = control.watch_metadata();
    let is_empty = metadata.wait_for(|metadata| count_replicas(metadata) == 0);
    tokio::time::timeout(timeout, is_empty).await.with_context(|| {
        let replica_count = count_replicas(&control.get_metadata());
        format!("{name} still holds {replica_count} replicas after {timeout:?}; another live worker must be able to take them")
    })??;
    println!("{name} is empty; it leaves the deployment once it is stopped");
    Ok(())
}
