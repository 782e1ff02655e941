//! `tidemark status`.

use comfy_table::{Table, presets};
use tidemark_catalog::metadata::Metadata;
use tidemark_protocol::backpressure::ThrottleDescription;
use tidemark_protocol::control::ClusterDescription;
use tidemark_protocol::operation::{OperationDescription, Subject};

use crate::deployment::TargetOptions;
use crate::lag;
use crate::witnesses::{describe_wait, format_names};

/// The number of lagging views, of operations and of holds that are listed.
const MAX_LISTED_ROWS: usize = 10;

/// Prints the witnesses, the nodes, the lagging views, the throttled tables, the operations and the oldest holds.
pub async fn print_status(target: TargetOptions) -> anyhow::Result<()> {
    let (_, control) = target.connect().await?;
    let description = control.describe_cluster().await?;
    let metadata = control.get_metadata();
    println!("Read timestamp {}, {} materialized views", description.published, metadata.layouts.len());
    println!("{}", crate::versions::describe_versions(&metadata));
    print_witnesses(&metadata, &description);
    let node_header = ["name", "role", "cluster", "status", "address", "replicas", "memory", "leads"];
    print_table("Nodes", &node_header, list_nodes(&metadata, &description));

    let lagging = lag::find_lags(&control, &metadata).into_iter().filter_map(|(id, lag)| {
        let name = metadata.catalog.get_item(id)?.name.to_string();
        Some((lag.lag_ms, vec![name, lag.cause.format_description(&metadata)]))
    });
    print_oldest("Lagging views", &["name", "cause", "lag"], lagging.collect());

    let throttles = description.throttles.iter().filter_map(|throttle| format_throttle(&metadata, throttle));
    print_first_rows("Throttled tables", &["name", "limit", "backlog", "slowest views"], throttles.collect());

    let stopped = lag::list_stopped_replicas(&metadata, &control.get_summary()).into_iter().filter_map(|(id, node)| {
        Some(vec![metadata.catalog.get_item(id)?.name.to_string(), metadata.get_node(node)?.name.clone()])
    });
    print_table("Stopped replicas of running views", &["name", "worker"], stopped.collect());

    // An error can quote a row, so only `tidemark.sources` shows it.
    let stopped_sources = metadata.catalog.get_sources().list_sources().filter(|source| source.error.is_some());
    print_table("Stopped sources", &["name"], stopped_sources.map(|source| vec![source.name.clone()]).collect());

    let (unplaceable, others): (Vec<_>, Vec<_>) =
        description.operations.iter().partition(|operation| operation.is_unplaceable());
    for (title, operations) in [("Replicas that fit on no worker", unplaceable), ("Operations", others)] {
        let rows = operations.into_iter().filter_map(|operation| format_operation(&metadata, operation));
        print_first_rows(title, &["name", "kind", "reason", "memory", "state"], rows.collect());
    }

    // Range holds are routinely older than any transaction, and would push those off one common list.
    for (title, is_range) in [("Oldest holds of frontends", false), ("Oldest holds of collections", true)] {
        let holds = description.holds.iter().filter(|hold| hold.collection.is_some() == is_range).map(|hold| {
            let item = hold.collection.and_then(|id| metadata.catalog.get_item(id));
            let owner = item.map_or_else(|| hold.owner.clone(), |item| item.name.to_string());
            (description.published.saturating_sub(hold.timestamp), vec![owner, hold.kind.clone()])
        });
        print_oldest(title, &["owner", "kind", "age"], holds.collect());
    }
    Ok(())
}

fn print_witnesses(Metadata { witnesses, .. }: &Metadata, description: &ClusterDescription) {
    let change = witnesses.previous.as_ref().map(|previous| format!(" (changing from {})", format_names(previous)));
    println!("Witnesses: {}{}", format_names(&witnesses.members), change.unwrap_or_default());
    if let Some(message) = describe_wait(description) {
        println!("{message}");
    }
}

fn list_nodes(metadata: &Metadata, description: &ClusterDescription) -> Vec<Vec<String>> {
    let rows = description.nodes.iter().filter_map(|reported| {
        let node = metadata.get_node(reported.id)?;
        let coordinators = (node.id == description.leader).then(|| "coordinators".to_owned());
        let leads: Vec<String> = reported.led_logs.iter().map(|log| format!("log-{log}")).chain(coordinators).collect();
        Some(vec![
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

fn format_throttle(metadata: &Metadata, throttle: &ThrottleDescription) -> Option<Vec<String>> {
    let find_name = |id| Some(metadata.catalog.get_item(id)?.name.to_string());
    Some(vec![
        find_name(throttle.table)?,
        format!("{:.0} rows/s", throttle.rows_per_second),
        format!("{} rows", throttle.backlog_row_count),
        Vec::from_iter(throttle.views.iter().copied().filter_map(find_name).take(MAX_LISTED_ROWS)).join(" "),
    ])
}

fn format_operation(metadata: &Metadata, operation: &OperationDescription) -> Option<Vec<String>> {
    let name = match operation.subject {
        Subject::Log(log) => format!("log-{log}"),
        Subject::View(view, _) => metadata.catalog.get_item(view)?.name.to_string(),
    };
    let state = operation.wait.map_or("running".into(), |(reason, node)| {
        let location = node.and_then(|node| metadata.get_node(node)).map(|node| format!(" on {}", node.name));
        format!("waits for {}{}", reason.get_label(), location.unwrap_or_default())
    });
    let (kind, reason) = operation.cause.get_labels();
    Some(vec![name, kind.into(), reason.into(), format!("{} MiB", operation.memory_bytes.div_ceil(1 << 20)), state])
}

/// Prints the rows with the greatest durations, each with its duration as the last column.
fn print_oldest(title: &str, header: &[&str], mut rows: Vec<(u64, Vec<String>)>) {
    rows.sort_by_key(|(duration_ms, _)| std::cmp::Reverse(*duration_ms));
    let rows = rows.into_iter().map(|(duration_ms, row)| [row, vec![format!("{duration_ms} ms")]].concat());
    print_first_rows(title, header, rows.collect());
}

fn print_first_rows(title: &str, header: &[&str], mut rows: Vec<Vec<String>>) {
    let title = match rows.len() {
        row_count if row_count > MAX_LISTED_ROWS => format!("{title} ({MAX_LISTED_ROWS} of {row_count})"),
        _ => title.into(),
    };
    rows.truncate(MAX_LISTED_ROWS);
    print_table(&title, header, rows);
}

/// Prints `rows` under `title`.
pub fn print_table(title: &str, header: &[&str], rows: Vec<Vec<String>>) {
    if rows.is_empty() {
        return println!("\n{title}: none");
    }
    let rows = rows.iter().map(|row| row.iter().map(|cell| crate::terminal::escape_control_characters(cell)));
    println!("\n{title}\n{}", Table::new().load_preset(presets::NOTHING).set_header(header).add_rows(rows).trim_fmt());
}
