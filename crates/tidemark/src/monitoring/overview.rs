//! The document that the web page polls. It shows what its role can read in the `tidemark` schema.
//!
//! A part that needs an unreachable node is left empty, and the rest is still returned.

use std::collections::HashMap;
use std::sync::Arc;

use futures::future::join_all;
use serde_json::{Map, Value, json};
use tidemark_catalog::metadata::{Metadata, NodeDescriptor, NodeStatus};
use tidemark_catalog::{DEFAULT_SCHEMA, Item, RoleIdentity};
use tidemark_client::ControlClient;
use tidemark_frontend::FrontendHandle;
use tidemark_protocol::control::ClusterDescription;
use tidemark_protocol::node::NodeHealth;
use tidemark_repr::{CollectionId, Datum, Row};
use tokio::time::Instant;

use super::exporter::BUCKET_BOUNDS_SECONDS;
use super::{Monitor, STATUS_TIMEOUT};
use crate::lag::{self, Lag, LagCause};

/// The limit is per kind, because every subscribed collection has an older hold than most transactions.
const MAX_LISTED_HOLDS_PER_KIND: usize = 5;

const HIDDEN_CAUSE: &str = "the cause is shown to roles that may read its tables";

type Record = Map<String, Value>;

/// Returns the health of the local node.
pub async fn collect_health(monitor: Arc<Monitor>) -> NodeHealth {
    NodeHealth {
        name: monitor.network.get_name().into(),
        unready_reason: monitor.check_readiness().await.err(),
        histograms: monitor.exporter.read_histograms(),
    }
}

/// Returns the state of the deployment as `user` may see it.
pub async fn build_overview(
    monitor: &Monitor,
    control: &ControlClient,
    frontend: &FrontendHandle,
    user: &RoleIdentity,
) -> Value {
    let metadata = control.get_metadata();
    let (timestamp, lags) = (control.get_published().timestamp, lag::find_lags(control, &metadata));
    let (frontiers, mut holds, description, healths) = tokio::join!(
        read_relation(frontend, "tidemark.frontiers", user),
        read_relation(frontend, "tidemark.holds", user),
        monitor.describe_cluster(),
        join_all(metadata.nodes.values().map(|node| fetch_health(monitor, node))),
    );
    let frontiers: HashMap<CollectionId, &Record> =
        frontiers.iter().filter_map(|record| Some((find_collection(&metadata, record)?, record))).collect();
    let collections = metadata.catalog.list_collections().filter_map(|item| {
        Some(describe_collection(&metadata, user, item, frontiers.get(&item.id)?, lags.get(&item.id)))
    });
    let nodes = metadata.nodes.values().zip(healths);
    let hold_count = holds.len();
    holds.sort_by_key(|hold| hold.get("timestamp").and_then(Value::as_u64));
    let mut listed_counts = HashMap::<Option<Value>, usize>::new();
    holds.retain(|hold| {
        let count = listed_counts.entry(hold.get("kind").cloned()).or_default();
        *count += 1;
        *count <= MAX_LISTED_HOLDS_PER_KIND
    });
    json!({
        "timestamp": timestamp,
        "stall_ms": monitor.get_stall_duration().as_millis(),
        "has_leader": description.is_some(),
        "bucket_bounds_seconds": BUCKET_BOUNDS_SECONDS,
        "collections": collections.collect::<Value>(),
        "nodes": nodes.map(|(node, health)| describe_node(&metadata, user, node, description.as_ref(), health)).collect::<Value>(),
        "hold_count": hold_count,
        "holds": holds,
    })
}

async fn read_relation(frontend: &FrontendHandle, name: &str, user: &RoleIdentity) -> Vec<Record> {
    let result = tokio::time::timeout(2 * STATUS_TIMEOUT, frontend.read_system_relation(name, user)).await;
    let columns = tidemark_sql::get_system_columns(name).unwrap_or_default();
    let convert_row = |row: &Row| {
        columns.iter().zip(row.iter()).map(|(column, datum)| (column.name.clone(), convert_datum(datum))).collect()
    };
    result.ok().and_then(Result::ok).unwrap_or_default().iter().map(convert_row).collect()
}

fn convert_datum(datum: Datum<'_>) -> Value {
    match datum {
        Datum::Null => Value::Null,
        Datum::Bool(value) => value.into(),
        Datum::Int(value) => value.into(),
        Datum::Text(value) => value.into(),
        _ => datum.to_string().into(),
    }
}

fn find_collection(metadata: &Metadata, frontier: &Record) -> Option<CollectionId> {
    let (schema, name) = (frontier.get("schema")?.as_str()?, frontier.get("name")?.as_str()?);
    Some(metadata.catalog.find_item(schema, name)?.id)
}

fn describe_collection(
    metadata: &Metadata,
    user: &RoleIdentity,
    item: &Item,
    frontier: &Record,
    lag: Option<&Lag>,
) -> Value {
    let cluster = item.as_materialized_view().and_then(|view| metadata.catalog.get_cluster(view.cluster));
    let may_inspect = metadata.catalog.may_inspect_collection(user, item.id);
    let mut nodes: Vec<&str> = (metadata.list_partitions(item.id).flat_map(|id| metadata.get_replicas(id)))
        .filter(|_| may_inspect)
        .filter_map(|node| Some(metadata.get_node(*node)?.name.as_str()))
        .collect();
    nodes.sort_unstable();
    nodes.dedup();
    json!({
        "id": item.id,
        "name": if item.name.schema == DEFAULT_SCHEMA { item.name.item.clone() } else { item.name.to_string() },
        "cluster": cluster.map(|cluster| &cluster.name),
        "inputs": lag::list_inputs(item),
        "nodes": nodes,
        "since": frontier.get("since"),
        "upper": frontier.get("upper"),
        "history_bytes": frontier.get("history_bytes"),
        "lag": lag.map(|lag| json!({
            "lag_ms": lag.lag_ms,
            "cause": if may_inspect { lag.cause.format_description(metadata) } else { HIDDEN_CAUSE.into() },
            "input": if let LagCause::Input(input) = lag.cause { Some(input) } else { None },
        })),
    })
}

/// Returns the health of `node` and the round-trip time of the request in milliseconds.
async fn fetch_health(monitor: &Monitor, node: &NodeDescriptor) -> Option<(NodeHealth, f64)> {
    let client = (node.status == NodeStatus::Up).then(|| monitor.peers.get_client(&node.address))?;
    let started_at = Instant::now();
    let health = tokio::time::timeout(STATUS_TIMEOUT, client.call(())).await.ok()?.ok()?;
    Some((health, started_at.elapsed().as_secs_f64() * 1e3))
}

fn describe_node(
    metadata: &Metadata,
    user: &RoleIdentity,
    node: &NodeDescriptor,
    description: Option<&ClusterDescription>,
    health: Option<(NodeHealth, f64)>,
) -> Value {
    let report = description.and_then(|description| description.nodes.iter().find(|report| report.id == node.id));
    let (mut health, round_trip_ms) = health.unzip();
    let may_read_totals = metadata.catalog.may_read_all_data(user);
    if let Some(health) = health.as_mut().filter(|_| !may_read_totals) {
        health.histograms.clear();
    }
    json!({
        "name": node.name,
        "role": node.role.to_string(),
        "cluster": node.cluster,
        "status": node.get_status_name(),
        "is_coordinator_leader": description.is_some_and(|description| description.leader == node.id),
        "led_logs": report.map(|report| &report.led_logs),
        "memory_bytes": report.filter(|_| may_read_totals).map(|report| report.memory_bytes),
        "replica_count": may_read_totals.then(|| metadata.count_replicas(node.id)),
        "round_trip_ms": round_trip_ms,
        "health": health,
    })
}
