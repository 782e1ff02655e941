//! Runs the sources that the metadata assigns to this frontend. The assignment only avoids wasted work: the
//! [committer](crate::committer) keeps the tables right even if several frontends run one source.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;

use tidemark_catalog::metadata::{Metadata, NodeStatus, Role};
use tidemark_catalog::{Catalog, Credentials, Source, SourceOp, Upstream};
use tidemark_client::{ControlClient, PeekClient, ReadCoordinator, WriteAdmission, WriteClient};
use tidemark_repr::{NodeId, SqlResult, SqlState, Timestamp};
use tidemark_runtime::pool::{self, Priority, Task, TaskControl};
use tidemark_runtime::process::read_wall_clock;
use tidemark_runtime::task::JoinSet;
use tidemark_runtime::timing::{LONG_CALL_TIMEOUT, MAINTENANCE_INTERVAL, WARNING_INTERVAL};
use tidemark_timeline::Backoff;
use tokio::time::{Instant, sleep};

use crate::batch::BatchQueue;
use crate::committer::Committer;
use crate::error::SourceResult;
use crate::{Progress, counter, postgres};

const RESTART_BACKOFF: Backoff = Backoff::new(MAINTENANCE_INTERVAL, WARNING_INTERVAL);

/// The parts of a frontend that sources use.
pub struct Clients {
    /// The source of the catalog and of publications.
    pub control: ControlClient,
    /// The source of read timestamps.
    pub reads: ReadCoordinator,
    /// Reads the progress tables.
    pub peeks: PeekClient,
    /// Commits the batches.
    pub writes: WriteClient,
    /// Applies backpressure to them.
    pub admission: WriteAdmission,
}

/// What a connector starts from.
pub(crate) struct Epoch<'a> {
    pub source: &'a Source,
    pub catalog: &'a Catalog,
    pub progress: Progress,
    pub queue: BatchQueue,
}

/// The sources of one frontend. Dropping it stops them.
pub struct Sources {
    clients: Arc<Clients>,
    markers: Arc<postgres::MarkerWriter>,
    _supervisor: JoinSet<()>,
}

impl Sources {
    /// Starts following the metadata on the current runtime.
    pub fn start(clients: Clients) -> Self {
        let (clients, mut supervisor) = (Arc::new(clients), JoinSet::new());
        supervisor.spawn(supervise_sources(clients.clone()));
        let markers = Arc::<postgres::MarkerWriter>::default();
        supervisor.spawn(markers.clone().close_idle_connections());
        Self { clients, markers, _supervisor: supervisor }
    }

    /// Returns the latest progress of `source`, and its age in milliseconds.
    pub async fn read_progress(&self, source: &Source) -> SqlResult<(Progress, Option<i64>)> {
        let snapshot = self.clients.reads.acquire_read_snapshot().await;
        let progress = Progress::read_table(&self.clients.peeks, source.progress_table, snapshot.timestamp).await?;
        let lag_ms = progress.upstream_time_us.map(|time_us| (read_clock_us() - time_us).max(0) / 1000);
        Ok((progress, lag_ms))
    }

    /// Returns a published timestamp at which `source` has everything that its upstream committed before this call.
    pub async fn wait_for_upstream(&self, source: &Source) -> SqlResult<Timestamp> {
        let Clients { control, reads, peeks, .. } = &*self.clients;
        source.check_not_stopped()?;
        let Some(credentials) = find_credentials(&control.get_metadata().catalog, source) else { return Ok(0) };
        let first_marker = self.markers.write_marker(&credentials).await?;
        let (mut last_marker, mut written_at) = (first_marker.clone(), Instant::now());
        loop {
            let snapshot = reads.acquire_read_snapshot().await;
            let (timestamp, source) =
                (snapshot.timestamp, snapshot.catalog.get_sources().require_source(&source.name)?.clone());
            source.check_not_stopped()?;
            let progress = match Progress::read_table(peeks, source.progress_table, timestamp).await {
                // The hold has expired while this frontend was paused or cut off. The statement has no snapshot yet.
                Err(error) if error.state == SqlState::SNAPSHOT_TOO_OLD => Progress::default(),
                result => result?,
            };
            if first_marker.is_reached(&progress, &source) || last_marker.is_reached(&progress, &source) {
                return Ok(timestamp);
            }
            // The upstream may have become unreachable, or have been replaced by one that lacks the first marker.
            if written_at.elapsed() >= LONG_CALL_TIMEOUT {
                let credentials = find_credentials(&snapshot.catalog, &source);
                drop(snapshot);
                if let Some(credentials) = credentials {
                    last_marker = self.markers.write_marker(&credentials).await?;
                }
                written_at = Instant::now();
            }
            control.wait_until_published(timestamp + 1).await;
        }
    }
}

/// Returns the wall clock as the value of a `timestamptz`.
pub(crate) fn read_clock_us() -> i64 {
    read_wall_clock().as_micros() as i64
}

fn find_credentials(catalog: &Catalog, source: &Source) -> Option<Credentials> {
    catalog.get_sources().resolve_connection(source.upstream.get_connection()?).ok()
}

/// Selects a live frontend by rendezvous hashing, so the failure of one moves only its own sources.
fn select_owner(metadata: &Metadata, token: u64) -> Option<NodeId> {
    let compute_weight = |name: &str| {
        let digest = ring::digest::digest(&ring::digest::SHA256, format!("{token} {name}").as_bytes());
        digest.as_ref().first_chunk::<8>().copied()
    };
    let frontends =
        metadata.list_nodes(Role::Frontend).filter(|node| node.status == NodeStatus::Up && !node.is_backup());
    frontends.max_by_key(|node| (!node.is_draining, compute_weight(&node.name))).map(|node| node.id)
}

/// A task restarts when this changes: the version of its source, or `None` after a drop, and the credentials.
type TaskInputs = (Option<u64>, Option<Credentials>);

async fn supervise_sources(clients: Arc<Clients>) {
    let mut receiver = clients.control.watch_metadata();
    let mut tasks = BTreeMap::<u64, (TaskInputs, Task<()>)>::new();
    loop {
        let metadata = receiver.borrow_and_update().clone();
        let (sources, mut previous_tasks) = (metadata.catalog.get_sources(), std::mem::take(&mut tasks));
        let running = sources.list_sources().filter(|source| source.error.is_none());
        let running =
            running.map(|source| (source.token, Some(source.clone()), find_credentials(&metadata.catalog, source)));
        let dropped =
            sources.list_dropped_sources().map(|(token, credentials)| (token, None, Some(credentials.clone())));
        for (token, source, credentials) in Vec::from_iter(running.chain(dropped)) {
            if select_owner(&metadata, token) != Some(clients.control.get_node_id()) {
                continue;
            }
            let inputs = (source.as_ref().map(|source| source.version), credentials.clone());
            let kept = previous_tasks.remove(&token).filter(|(previous_inputs, _)| *previous_inputs == inputs);
            let clients = clients.clone();
            let work = async move {
                match (source, credentials) {
                    (Some(source), _) => run_source(&clients, &source).await,
                    (None, Some(credentials)) => release_upstream(&clients, token, &credentials).await,
                    (None, None) => {}
                }
            };
            tasks.insert(
                token,
                kept.unwrap_or_else(|| (inputs, pool::spawn_task(TaskControl::new(Priority::Foreground), work))),
            );
        }
        drop(previous_tasks);
        if receiver.changed().await.is_err() {
            return;
        }
    }
}

async fn run_source(clients: &Arc<Clients>, source: &Source) {
    clients.control.wait_until_published(clients.control.get_metadata().timestamp).await;
    let mut backoff = RESTART_BACKOFF;
    loop {
        if let Err(error) = Box::pin(run_epoch(clients, source, &mut backoff)).await {
            tracing::warn!(source = source.name, %error, "cannot write the progress of a source");
        }
        sleep(backoff.record_failure()).await;
    }
}

/// Runs `source` until its first failure, which it stores. Any progress resets `backoff`.
async fn run_epoch(clients: &Arc<Clients>, source: &Source, backoff: &mut Backoff) -> SqlResult<()> {
    let (mut committer, catalog) = Committer::start_epoch(clients, source).await?;
    let source = catalog.get_sources().require_version(&source.name, source.version)?;
    let progress = committer.get_progress().clone();
    tracing::info!(source = source.name, epoch = progress.epoch, offset = progress.offset, "started a source");
    let epoch = Epoch { source, catalog: &catalog, progress, queue: BatchQueue::default() };
    let mut connector_error = None;
    let connector = async {
        let Err(error) = produce_batches(&epoch).await;
        connector_error = Some(error);
        // The batches before the failure still commit.
        epoch.queue.close_queue();
        std::future::pending().await
    };
    let result = tokio::select! {
        biased;
        result = committer.commit_batches(&epoch.queue) => result,
        result = connector => result,
    };
    if committer.get_progress().offset != epoch.progress.offset {
        *backoff = RESTART_BACKOFF;
    }
    let error = result.err().or(connector_error).expect("only a failure closes the queue").stop_if_repeatable();
    // The text can quote a row, which does not belong in a log file.
    tracing::warn!(source = source.name, "a source has failed; tidemark.sources has the cause");
    metrics::counter!("tidemark_source_failures_total", "source" => source.name.clone()).increment(1);
    committer.report_error(&error).await
}

async fn produce_batches(epoch: &Epoch<'_>) -> SourceResult<Infallible> {
    match &epoch.source.upstream {
        Upstream::Postgres { connection, publication } => {
            postgres::produce_batches(epoch, &epoch.catalog.get_sources().resolve_connection(connection)?, publication)
                .await
        }
        Upstream::Counter => counter::produce_batches(epoch).await,
    }
}

/// Drops the slots with `token` on the server of `stored`, or else on one that its connection has named before.
async fn drop_released_slots(catalog: &Catalog, token: u64, stored: &Credentials) -> SqlResult<()> {
    let mut result = Ok(());
    for credentials in Vec::from_iter([stored].into_iter().chain(catalog.get_sources().get_former_upstreams(token))) {
        match drop_slots_on_server(catalog, token, credentials).await {
            Ok(0) => {}
            Ok(_) => return Ok(()),
            Err(error) => result = Err(error),
        }
    }
    result
}

/// Drops the slots with `token`, and returns their number. The `stored` credentials may be outdated, so this first tries each current
/// connection that can be their successor.
async fn drop_slots_on_server(catalog: &Catalog, token: u64, stored: &Credentials) -> SqlResult<usize> {
    let (sources, old) = (catalog.get_sources(), &stored.connection);
    for (name, new) in Vec::from_iter(sources.list_connections()) {
        let current = sources.resolve_connection(name)?;
        if current != *stored
            && (new.is_same_server(old) || new.database == old.database)
            && let Ok(slot_count) = postgres::drop_all_slots(&current, token).await
            && (new.is_same_server(old) || slot_count > 0)
        {
            return Ok(slot_count);
        }
    }
    postgres::drop_all_slots(stored, token).await
}

/// Drops the slots of the dropped source with `token`, however long its upstream is unreachable.
async fn release_upstream(clients: &Clients, token: u64, credentials: &Credentials) {
    // A drop that is not published can still be undone.
    clients.control.wait_until_published(clients.control.get_metadata().timestamp).await;
    let mut backoff = RESTART_BACKOFF;
    loop {
        let result = match drop_released_slots(&clients.control.get_metadata().catalog, token, credentials).await {
            Ok(()) => clients.control.execute_ddl(vec![SourceOp::RecordRelease { token }.into()]).await,
            Err(error) => Err(error),
        };
        let Err(error) = result else { return };
        tracing::warn!(%error, "cannot drop the replication slot of a dropped source");
        sleep(backoff.record_failure()).await;
    }
}

#[cfg(test)]
mod tests {
    use tidemark_catalog::metadata::{BACKUP_NAME_PREFIX, NodeDescriptor};

    use super::*;

    #[test]
    fn a_backup_gets_no_source_while_all_frontends_drain() {
        let build_node = |(id, name): (u32, String)| {
            let fields = serde_json::json!({
                "id": id, "name": name, "role": "Frontend", "address": "", "incarnation": 1, "status": "Up", "is_draining": true
            });
            (NodeId(id), Arc::new(serde_json::from_value::<NodeDescriptor>(fields).unwrap()))
        };
        let nodes = [(100, "frontend-0".into()), (101, format!("{BACKUP_NAME_PREFIX}1"))].map(build_node);
        let metadata = Metadata { nodes: Arc::new(nodes.into()), ..Metadata::default() };
        (0..20).for_each(|token| assert_eq!(select_owner(&metadata, token), Some(NodeId(100))));
    }
}
