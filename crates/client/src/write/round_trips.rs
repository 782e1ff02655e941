//! Measures a frontend's round trips to the ingest workers of the logs that it writes.
//!
//! The coordinator moves a log's leadership away from a worker that some frontend reaches much later than
//! the other replicas, or not at all.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::join_all;
use tidemark_protocol::control::Report;
use tidemark_protocol::write::{WriteOperation, WriteRequest};
use tidemark_repr::{LogId, NodeId};
use tidemark_runtime::timing::CALL_TIMEOUT;
use tokio::time::{Instant, sleep, timeout};

use super::client::Routes;
use super::route::Workers;

/// The interval is random, so that the probes do not follow the period of a worker's stalls.
const PROBE_INTERVAL_MS: Range<u64> = 150..350;
/// A worker that answers later is reported as unreachable.
const MAX_ROUND_TRIP: Duration = Duration::from_millis(500);
/// Shorter round trips are omitted, so that a healthy frontend sends no changes.
const MIN_REPORTED_MS: u32 = 25;

/// Runs until `routes` is dropped. `workers` must not share its connections with submissions, behind
/// which a probe would wait.
pub(super) async fn report_round_trips(workers: Workers, routes: Weak<Routes>) {
    let (workers, mut reported) = (Arc::new(workers), BTreeMap::new());
    while let Some(logs) = routes.upgrade().map(|routes| routes.lock().keys().copied().collect::<Vec<_>>()) {
        let metadata = workers.control.get_metadata();
        let descriptors = logs.into_iter().filter_map(|log| Some((log, metadata.logs.get(&log)?)));
        let targets: BTreeMap<NodeId, LogId> = descriptors
            .flat_map(|(log, descriptor)| descriptor.replicas.iter().map(move |node| (*node, log)))
            .collect();
        let probes =
            targets.into_iter().map(async |(node, log)| (node, measure_round_trip_ms(&workers, node, log).await));
        let slow: BTreeMap<_, _> =
            join_all(probes).await.into_iter().filter(|(_, round_trip_ms)| *round_trip_ms >= MIN_REPORTED_MS).collect();
        if slow != reported {
            workers.control.send_report(Report::RoundTrips(slow.clone()));
            reported = slow;
        }
        sleep(Duration::from_millis(rand::random_range(PROBE_INTERVAL_MS))).await;
    }
}

async fn measure_round_trip_ms(workers: &Arc<Workers>, node: NodeId, log: LogId) -> u32 {
    let (workers, started_at) = (workers.clone(), Instant::now());
    // The call outlives the measurement, so that a slow handshake completes for the next one.
    let call = tidemark_runtime::spawn(async move {
        let request = WriteRequest { log, operation: WriteOperation::GetLeadingTerm };
        timeout(CALL_TIMEOUT, workers.call_node(node, request)).await.is_ok_and(|response| response.is_ok())
    });
    match timeout(MAX_ROUND_TRIP, call).await {
        Ok(Ok(true)) => started_at.elapsed().as_millis() as u32,
        _ => u32::MAX,
    }
}
