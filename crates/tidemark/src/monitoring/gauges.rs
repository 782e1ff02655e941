//! The metrics that are computed for each scrape, so that no series outlives its subject.
//!
//! Every node reports its process. Coordinators that follow a leader also report the state of the whole deployment.

use std::collections::{BTreeMap, BTreeSet};

use metrics::{counter, gauge};
use metrics_exporter_prometheus::PrometheusBuilder;
use tidemark_catalog::metadata::{Metadata, NodeStatus, Role};
use tidemark_client::ControlClient;
use tidemark_protocol::control::ClusterDescription;
use tidemark_repr::memory::{MemoryKind, NodeMemory};

use super::Monitor;
use super::label_escapes::EscapingRecorder;
use super::readiness::MAX_STALL_DURATION;
use crate::lag;

/// Returns the metrics in Prometheus's text format.
pub async fn render_gauges(monitor: &Monitor) -> String {
    let is_ready = monitor.check_readiness().await.is_ok();
    // Alerts aggregate over the coordinators, so the frozen metadata of one would override what the others report.
    let is_current = monitor.get_stall_duration() <= MAX_STALL_DURATION;
    let control = monitor.control.get().filter(|_| monitor.role == Role::Coordinator && is_current);
    let description = if monitor.role == Role::Coordinator { monitor.describe_cluster().await } else { None };
    let recorder = EscapingRecorder(PrometheusBuilder::new().build_recorder());
    metrics::with_local_recorder(&recorder, || {
        gauge!("tidemark_build_info", "role" => monitor.role.to_string(), "version" => env!("CARGO_PKG_VERSION"))
            .set(1);
        gauge!("tidemark_ready").set(u8::from(is_ready));
        gauge!("tidemark_timeline_stall_seconds").set(monitor.get_stall_duration());
        record_process(monitor);
        record_memory_accounts();
        if monitor.role == Role::Frontend {
            let reserved_bytes = NodeMemory::get_current().get_pool().get_statement_bytes();
            gauge!("tidemark_sql_reserved_bytes").set(reserved_bytes as f64);
        }
        // The leader's answer is current also while the timeline stalls.
        if let Some(description) = &description {
            gauge!("tidemark_awaited_witnesses").set(description.awaited_witnesses.len() as f64);
        }
        if let Some(control) = control {
            let metadata = control.get_metadata();
            record_nodes(&metadata);
            record_collections(control, &metadata);
            if let Some(description) = &description {
                record_leader_state(control, &metadata, description);
            }
        }
    });
    recorder.0.handle().render()
}

fn record_process(monitor: &Monitor) {
    if let Some(resident_bytes) = tidemark_runtime::process::read_resident_bytes() {
        gauge!("process_resident_memory_bytes").set(resident_bytes as f64);
    }
    counter!("process_cpu_seconds_total").absolute(tidemark_runtime::process::read_cpu_time().as_secs());
    if let Ok(disk) = rustix::fs::statvfs(&monitor.data_directory) {
        gauge!("tidemark_disk_available_bytes").set(disk.f_bavail as f64 * disk.f_frsize as f64);
        gauge!("tidemark_disk_total_bytes").set(disk.f_blocks as f64 * disk.f_frsize as f64);
    }
}

fn record_memory_accounts() {
    let usages = NodeMemory::get_current().list_usage();
    for kind in MemoryKind::ALL {
        let byte_count: u64 = usages.iter().filter(|usage| usage.kind == kind).map(|usage| usage.byte_count).sum();
        gauge!("tidemark_memory_bytes", "kind" => kind.get_name()).set(byte_count as f64);
    }
}

fn record_nodes(metadata: &Metadata) {
    for node in metadata.nodes.values().filter(|node| !node.is_draining) {
        let is_up = node.status == NodeStatus::Up;
        gauge!("tidemark_node_up", "node" => node.name.clone(), "role" => node.role.to_string()).set(u8::from(is_up));
    }
    for (group, zone) in metadata.list_indispensable_zones() {
        gauge!("tidemark_indispensable_zone", "group" => group, "zone" => zone.to_owned()).set(1);
    }
    for (log, descriptor) in metadata.logs.iter() {
        let missing_count = descriptor.replicas.len() - count_live_nodes(metadata, &descriptor.replicas);
        gauge!("tidemark_log_missing_replicas", "log" => log.to_string()).set(missing_count as f64);
    }
}

fn count_live_nodes(metadata: &Metadata, nodes: &[tidemark_repr::NodeId]) -> usize {
    nodes.iter().filter_map(|id| metadata.get_node(*id)).filter(|node| node.status == NodeStatus::Up).count()
}

fn record_collections(control: &ControlClient, metadata: &Metadata) {
    let catalog = &metadata.catalog;
    gauge!("tidemark_read_timestamp_seconds").set(control.get_published().timestamp as f64 / 1e3);
    gauge!("tidemark_collections").set(catalog.list_collections().count() as f64);
    for source in catalog.get_sources().list_sources() {
        gauge!("tidemark_source_stopped", "source" => source.name.clone()).set(u8::from(source.error.is_some()));
    }
    let lags = lag::find_lags(control, metadata);
    gauge!("tidemark_lagging_collections").set(lags.len() as f64);
    for (item, lag) in lags.iter().filter_map(|(id, lag)| Some((catalog.get_item(*id)?, lag))) {
        gauge!("tidemark_collection_lag_seconds", "collection" => item.name.to_string(), "cause" => lag.cause.get_label())
            .set(lag.lag_ms as f64 / 1e3);
    }
    let stopped_replicas = lag::list_stopped_replicas(metadata, &control.get_summary());
    let degraded_views = BTreeSet::from_iter(stopped_replicas.into_iter().map(|(view, _)| view));
    for cluster in catalog.list_clusters() {
        let views = catalog
            .list_items()
            .filter(|item| item.as_materialized_view().is_some_and(|view| view.cluster == cluster.id));
        let lacks_replica = |partition| {
            count_live_nodes(metadata, metadata.get_replicas(partition)) < cluster.replication_factor as usize
        };
        let view_count = views
            .filter(|view| degraded_views.contains(&view.id) || metadata.list_partitions(view.id).any(lacks_replica))
            .count();
        gauge!("tidemark_underreplicated_views", "cluster" => cluster.name.clone()).set(view_count as f64);
    }
}

fn record_leader_state(control: &ControlClient, metadata: &Metadata, description: &ClusterDescription) {
    gauge!("tidemark_coordinator_is_leader").set(u8::from(description.leader == control.get_node_id()));
    for log in metadata.logs.keys() {
        let has_leader = description.nodes.iter().any(|node| node.led_logs.contains(log));
        gauge!("tidemark_log_has_leader", "log" => log.to_string()).set(u8::from(has_leader));
    }
    for (state, is_waiting) in [("running", false), ("waiting", true)] {
        let operations = description.operations.iter().filter(|operation| operation.wait.is_some() == is_waiting);
        gauge!("tidemark_operations", "state" => state).set(operations.count() as f64);
    }
    let unplaceable = description.operations.iter().filter(|operation| operation.is_unplaceable());
    gauge!("tidemark_unplaceable_replicas").set(unplaceable.count() as f64);
    for throttle in &description.throttles {
        let Some(table) = metadata.catalog.get_item(throttle.table).map(|item| item.name.to_string()) else { continue };
        gauge!("tidemark_throttle_rows_per_second", "table" => table.clone()).set(throttle.rows_per_second);
        for view in throttle.views.iter().filter_map(|view| metadata.catalog.get_item(*view)) {
            gauge!("tidemark_throttling_view", "table" => table.clone(), "view" => view.name.to_string()).set(1);
        }
    }
    let mut oldest = BTreeMap::new();
    for hold in &description.holds {
        oldest.entry(&hold.kind).and_modify(|time| *time = hold.timestamp.min(*time)).or_insert(hold.timestamp);
    }
    for (kind, timestamp) in oldest {
        gauge!("tidemark_oldest_hold_age_seconds", "kind" => kind.clone())
            .set(description.published.saturating_sub(timestamp) as f64 / 1e3);
    }
}
