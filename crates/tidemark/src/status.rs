//! `tidemark status`.

use comfy_table::{Table, presets};
use tidemark_repr::Timestamp;
use tidemark_rpc::Metadata;
use tidemark_rpc::control::ClusterDescription;

use crate::deployment::TargetOptions;

/// The number of lagging views and of holds that are listed.
const MAX_LISTED_ROWS: usize = 10;

/// Prints the nodes, the lagging views and the oldest holds.
pub async fn print_status(target: TargetOptions) -> anyhow::Result<()> {
    let control = target.connect().await?;
    let description = control.describe_cluster().await?;
    let metadata = control.get_metadata();
    println!("Read timestamp {}, {} materialized views", description.published, metadata.placements.len());
    let node_header = ["name", "role", "cluster", "status", "address", "replicas", "memory", "leads"];
    print_table("Nodes", node_header, list_nodes(&metadata, &description));

    let summary = control.get_summary();
    let mut lagging = Vec::new();
    for (&view, replicas) in metadata.placements.iter() {
        for (partition, &node) in metadata.list_partitions(view).flat_map(|id| replicas.iter().map(move |n| (id, n))) {
            let (Some(item), Some(worker)) = (metadata.catalog.get_item(view), metadata.get_node(node)) else {
                continue;
            };
            let state = if summary.is_hydrating(partition, node) { "hydrating" } else { "lagging" };
            let upper = summary.get_lagging_upper(partition, node).map(|upper| upper.max(item.created_at));
            lagging.extend(upper.map(|upper| (upper, [item.name.to_string(), worker.name.clone(), state.into()])));
        }
    }
    print_table("Lagging views", ["view", "node", "state", "lag"], list_oldest(lagging, description.published));

    let holds = description.holds.iter().map(|hold| {
        let item = hold.collection.and_then(|id| metadata.catalog.get_item(id));
        let collection = item.map_or("all".into(), |item| item.name.to_string());
        (hold.timestamp, [hold.owner.clone(), hold.kind.clone(), collection])
    });
    print_table(
        "Oldest holds",
        ["owner", "kind", "collection", "age"],
        list_oldest(holds.collect(), description.published),
    );
    Ok(())
}

fn list_nodes(metadata: &Metadata, description: &ClusterDescription) -> Vec<[String; 8]> {
    let rows = description.nodes.iter().filter_map(|reported| {
        let node = metadata.get_node(reported.id)?;
        let coordinators = (node.id == description.leader).then(|| "coordinators".to_owned());
        let leads: Vec<String> = reported.led_logs.iter().map(|log| format!("log-{log}")).chain(coordinators).collect();
        Some([
            node.name.clone(),
            node.role.to_string(),
            node.cluster.clone().unwrap_or_default(),
            node.get_status_name().into(),
            node.address.clone(),
            metadata.count_replicas(node.id).to_string(),
            format!("{} MiB", reported.memory_bytes >> 20),
            leads.join(" "),
        ])
    });
    let mut rows: Vec<_> = rows.collect();
    rows.sort();
    rows
}

fn list_oldest(mut rows: Vec<(Timestamp, [String; 3])>, published: Timestamp) -> Vec<[String; 4]> {
    rows.sort();
    let oldest = rows.into_iter().take(MAX_LISTED_ROWS);
    oldest.map(|(time, [a, b, c])| [a, b, c, format!("{} ms", published.saturating_sub(time))]).collect()
}

fn print_table<const N: usize>(title: &str, header: [&str; N], rows: Vec<[String; N]>) {
    if rows.is_empty() {
        return println!("\n{title}: none");
    }
    println!("\n{title}\n{}", Table::new().load_preset(presets::NOTHING).set_header(header).add_rows(rows).trim_fmt());
}
