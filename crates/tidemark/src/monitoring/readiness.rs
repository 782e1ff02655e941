//! Whether a node does its share of the work.
//!
//! A rolling restart waits for readiness before it stops the next node, and a load balancer sends
//! sessions only to ready frontends. Neither one slow view nor a lagging input makes a worker unready.

use std::sync::atomic::Ordering;
use std::time::Duration;

use tidemark_catalog::metadata::{NodeStatus, Role};
use tidemark_client::ControlClient;
use tidemark_protocol::write::{LogAdminRequest, LogReplicaStatus};
use tidemark_runtime::{RpcClient, Service};

use super::{Monitor, STATUS_TIMEOUT};
use crate::lag::{self, Lag, LagCause};

/// Longer than a coordinator election, during which reads continue.
pub(super) const MAX_STALL_DURATION: Duration = Duration::from_secs(3);
/// A worker that is, as a whole, further behind its inputs is not ready.
const MAX_WORKER_LAG_MS: u64 = 1000;

impl Monitor {
    /// Returns the reason why the node is not ready, if there is one. It names no user object.
    pub(super) async fn check_readiness(&self) -> Result<(), String> {
        require(!self.is_stopping.load(Ordering::Relaxed), "stopping")?;
        let control = self.control.get().ok_or("waiting to register with the coordinators")?;
        require(control.get_published().timestamp > 0, "waiting for a publication; see `tidemark status`")?;
        let stall_duration = self.get_stall_duration();
        if stall_duration > MAX_STALL_DURATION {
            return Err(format!("the read timestamp has not advanced for {} s", stall_duration.as_secs()));
        }
        let metadata = control.get_metadata();
        let node = metadata.get_node(control.get_node_id()).ok_or("removed from the deployment")?;
        require(node.status == NodeStatus::Up, "the coordinator leader receives no reports from this node")?;
        match self.role {
            Role::Coordinator => self.check_coordinator().await,
            Role::Frontend => {
                require(!node.is_draining, "draining")?;
                let has_witness = !metadata.witnesses.members.is_empty();
                require(has_witness, "waiting for the first ingest worker")?;
                let frontend = self.frontend.get().ok_or("not serving SQL yet")?;
                // Without the leader's feed, the read timestamp can advance here while `metadata` is stale.
                let result = tokio::time::timeout(STATUS_TIMEOUT, frontend.wait_for_read_snapshot()).await;
                require(result.is_ok(), "cannot get a read timestamp and its catalog from the coordinators")
            }
            Role::Ingest => self.check_ingest_worker(control, metadata.count_replicas(node.id)).await,
            Role::Compute | Role::Serving => check_worker(control),
        }
    }

    async fn check_coordinator(&self) -> Result<(), String> {
        let address = self.network.get_address();
        let fetch_unready_reason = async {
            // The oracle's service is registered only once the register has been recovered.
            self.network.connect::<(), ()>(address, Service::Oracle).await.ok()?;
            RpcClient::<(), Option<String>>::new(&self.network, address, Service::Admin).call(()).await.ok()
        };
        let response = tokio::time::timeout(STATUS_TIMEOUT, fetch_unready_reason).await.ok().flatten();
        response.ok_or("catching up with the other coordinators")?.map_or(Ok(()), Err)
    }

    /// Another replica of a log may be stopped only once this one votes, and has its tables and its history on disk.
    async fn check_ingest_worker(&self, control: &ControlClient, expected_count: usize) -> Result<(), String> {
        let client =
            RpcClient::<_, Vec<LogReplicaStatus>>::new(&self.network, self.network.get_address(), Service::Admin);
        let result = tokio::time::timeout(STATUS_TIMEOUT, client.call(LogAdminRequest::ListReplicas)).await;
        let replicas = result.ok().and_then(Result::ok).filter(|replicas| replicas.len() >= expected_count);
        let replicas = replicas.ok_or("opening its logs")?;
        for replica in &replicas {
            let log = replica.log;
            require(replica.storage_error.is_none(), &format!("log {log} has a storage error; see `tidemark logs`"))?;
            require(replica.awaited_peers.is_empty(), &format!("log {log} waits for its other replicas"))?;
            require(replica.is_voter && replica.applied_timestamp > 0, &format!("log {log} is catching up"))?;
            require(replica.is_recoverable, &format!("log {log} cannot recover from this worker's disk yet"))?;
        }
        check_worker(control)?;
        if let Some(log) = control.get_metadata().find_log_awaiting_zone(control.get_node_id()) {
            return Err(format!("log {log} has yet to move to this zone; see tidemark.operations"));
        }
        for LogReplicaStatus { log, has_complete_history, .. } in replicas {
            let reason = format!("log {log} is copying history from its other replicas, or waits for a transaction");
            require(has_complete_history, &reason)?;
        }
        Ok(())
    }
}

fn check_worker(control: &ControlClient) -> Result<(), String> {
    let (node, summary) = (control.get_node_id(), control.get_summary());
    let local = summary.exceptions.iter().filter(|((_, worker), _)| *worker == node);
    // No wait repairs a stopped view. It is reported as a lag of its own.
    let hydrating = local.filter(|(_, exception)| !exception.is_hydrated && !exception.is_stopped);
    let metadata = control.get_metadata();
    // A hydrated peer answers reads at past times while an input is down, and would not after its restart.
    let is_awaited =
        |id| !metadata.is_hydration_blocked(&summary, id, node) || metadata.has_hydrated_replica(&summary, id);
    let hydrating_count = hydrating.filter(|((id, _), _)| is_awaited(*id)).count();
    if hydrating_count > 0 {
        return Err(format!("{hydrating_count} replicas are hydrating"));
    }
    let awaited_count = tidemark_coordinator::count_awaited_replicas(&metadata, &summary, node);
    if awaited_count > 0 {
        return Err(format!("{awaited_count} replicas are not placed yet; see tidemark.operations"));
    }
    // The restart of another worker would stop the last replica of such a view.
    let stopped_replicas = lag::list_stopped_replicas(&control.get_metadata(), &summary);
    let stopped_count = stopped_replicas.iter().filter(|(_, worker)| *worker == node).count();
    if stopped_count > 0 {
        return Err(format!("{stopped_count} views have stopped here and run on other workers; see `tidemark status`"));
    }
    let published = control.get_published().timestamp;
    let lag_ms = summary.lagging_nodes.get(&node).map_or(0, |upper| published.saturating_sub(*upper));
    let is_current = lag_ms <= MAX_WORKER_LAG_MS || lag_ms <= compute_input_lag_ms(control) + MAX_WORKER_LAG_MS;
    require(is_current, "catching up with the read timestamp")?;
    match summary.incomplete_counts.get(&node) {
        Some(count) => Err(format!("{count} replicas start after a held time; see tidemark.holds")),
        None => Ok(()),
    }
}

/// Returns the least lag that lagging inputs cause among this worker's views. It is 0 if the worker
/// has no views, or if the inputs of one of them are current.
fn compute_input_lag_ms(control: &ControlClient) -> u64 {
    let (node, metadata) = (control.get_node_id(), control.get_metadata());
    let lags = lag::find_lags(control, &metadata);
    let local_views = metadata.list_view_partitions().filter(|(_, nodes)| nodes.contains(&node));
    let input_lags = local_views.map(|(partition, _)| match lags.get(&partition.collection) {
        Some(Lag { lag_ms, cause: LagCause::Input(_) }) => *lag_ms,
        _ => 0,
    });
    input_lags.min().unwrap_or(0)
}

fn require(condition: bool, reason: &str) -> Result<(), String> {
    if condition { Ok(()) } else { Err(reason.into()) }
}
