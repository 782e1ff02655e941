//! The frontend's side of a commit.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;
use tidemark_catalog::metadata::Metadata;
use tidemark_catalog::{Catalog, CatalogDependencies, CatalogMemory, CatalogOp};
use tidemark_protocol::control::{CommitDecision, CommitOutcome};
use tidemark_protocol::write::{
    CommitError, CommitRequest, MAX_SUBMISSION_BYTES, Submission, SubmissionKind, WriteResponse,
};
use tidemark_repr::memory::MemoryReservation;
use tidemark_repr::{LogId, LogPosition, PartitionId, SqlError, SqlState, Timestamp};
use tidemark_runtime::timing::{CALL_TIMEOUT, OPERATION_TIMEOUT, RETRY_INTERVAL};
use tidemark_runtime::{Network, RpcPool, Service};
use tidemark_timeline::TransactionId;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::CommitGate;
use super::round_trips::report_round_trips;
use super::route::{Delivery, LogRoute, Workers};
use super::staging::{extract_content, needs_stage};
use crate::ControlClient;

/// The time from the published timestamp to the deadline of a single-log transaction.
pub(super) const SINGLE_LOG_LIFETIME_MS: u64 = 10_000;
/// The same for the first attempt of a cross-log transaction. It is also how long the prepare of a
/// dead frontend delays conflicting writes.
const CROSS_LOG_LIFETIME_MS: u64 = 2_000;
/// Timeouts and lifetimes grow by one millisecond for this many bytes.
const BYTES_PER_MS: usize = 5_000;
/// The limit of that growth. Clients rely on the longest lifetime, 60 s, after a lost connection.
const MAX_ALLOWANCE_MS: u64 = 50_000;
/// A large transaction fails once the logs have lost its chunks this often.
const MAX_STAGE_COUNT: usize = 8;

/// The route of each log that has been written.
pub(super) type Routes = Mutex<HashMap<LogId, Arc<LogRoute>>>;

/// One log's part of a transaction.
struct Part {
    log: LogId,
    route: Arc<LogRoute>,
    request: Arc<CommitRequest>,
}

/// What all parts and attempts of a transaction have in common.
#[derive(Clone, Copy)]
struct CommitOptions {
    is_blind: bool,
    deadline: Timestamp,
    is_scheduled: bool,
}

/// Why one attempt did not commit.
enum AttemptError {
    /// The identifier expired unused, so the transaction can be submitted under a new one.
    Expired,
    /// A relation was dropped, perhaps not one of the transaction's.
    CatalogChanged,
    /// The dependencies did not hold in the cut with this timestamp.
    Refused(Timestamp),
    /// The chunks must be sent again.
    StageLost,
    Failed(CommitError),
}

/// Commits transactions. Clones share connections and the knowledge of leaders.
#[derive(Clone)]
pub struct WriteClient {
    pub(super) workers: Arc<Workers>,
    routes: Arc<Routes>,
}

impl WriteClient {
    /// Creates a client without connecting, and starts its background task on the current runtime.
    pub fn new(network: Network, control: ControlClient) -> Self {
        let create_workers =
            |network: &Network| Workers { control: control.clone(), pool: RpcPool::new(network, Service::Write) };
        let routes = Arc::default();
        // A leader that all frontends reach directly is better than a tunnel.
        let probed_workers = create_workers(&network.clone_without_tunnels());
        tidemark_runtime::spawn(report_round_trips(probed_workers, Arc::downgrade(&routes)));
        Self { workers: Arc::new(create_workers(&network)), routes }
    }

    /// Commits `request` atomically and durably, and returns its timestamp. The caller must wait until
    /// that timestamp is published before it acknowledges the write. A request without writes and DDL
    /// commits at its read timestamp.
    ///
    /// Leader changes are retried internally and never apply a transaction twice. If the future is
    /// dropped, the outcome is unknown: the current attempt can commit until its deadline, and no other starts.
    pub async fn commit(&self, request: CommitRequest) -> Result<Timestamp, CommitError> {
        self.commit_with_gate(request, None).await
    }

    /// Like [`WriteClient::commit`], but starts only the attempts that `gate` admits.
    pub async fn commit_with_gate(
        &self,
        mut request: CommitRequest,
        gate: Option<Arc<CommitGate>>,
    ) -> Result<Timestamp, CommitError> {
        request.writes.retain(|writes| !writes.changes.is_empty());
        if !request.has_changes() && request.dependencies.operations.is_empty() {
            // The result of a scheduled transaction holds only at its deadline.
            return if request.is_scheduled { Err(CommitError::Conflict) } else { Ok(request.read_timestamp) };
        }
        let memory = MemoryReservation::reserve_bytes(request.get_byte_size()).map_err(CommitError::Refused)?;
        let options = CommitOptions {
            is_blind: request.reads.is_empty(),
            deadline: request.deadline.unwrap_or(Timestamp::MAX),
            is_scheduled: request.is_scheduled,
        };
        let dependencies = std::mem::take(&mut request.dependencies);
        let metadata = self.wait_and_check_dependencies(&dependencies).await?;
        let content = needs_stage(&request).then(|| Arc::new(extract_content(&mut request)));
        let mut parts = split_request(request, &dependencies, &metadata.catalog).map_err(CommitError::Refused)?;
        let has_ddl = !dependencies.operations.is_empty();
        if has_ddl {
            // A cut records the outcome of a transaction only for its logs.
            let last_log = parts.keys().next_back().copied().unwrap_or(Metadata::DEFAULT_LOG);
            parts.entry(last_log).or_default();
            self.workers.control.wait_for_stages(&dependencies.operations).await;
            Box::pin(self.request_missing_logs(last_log, &metadata)).await?;
        }
        let Some(content) = content else {
            let timestamp = self.submit_parts(parts, dependencies, options, gate, Some(memory)).await?;
            return timestamp.ok_or_else(|| CommitError::Unknown("a log has reported the loss of no stage".into()));
        };
        for _ in 0..MAX_STAGE_COUNT {
            Box::pin(self.stage_content(content.clone(), &mut parts)).await?;
            let commit = self.submit_parts(parts.clone(), dependencies.clone(), options, gate.clone(), None);
            if let Some(timestamp) = Box::pin(commit).await? {
                return Ok(timestamp);
            }
        }
        let message = format!("the logs have lost the chunks of the transaction {MAX_STAGE_COUNT} times");
        Err(CommitError::Refused(SqlError::new(SqlState::CANNOT_CONNECT_NOW, message)))
    }

    /// Commits `parts`. Returns `None` if nothing was written because a log has lost their stage.
    async fn submit_parts(
        &self,
        parts: BTreeMap<LogId, CommitRequest>,
        dependencies: CatalogDependencies,
        options: CommitOptions,
        gate: Option<Arc<CommitGate>>,
        memory: Option<MemoryReservation>,
    ) -> Result<Option<Timestamp>, CommitError> {
        let has_ddl = !dependencies.operations.is_empty();
        let parts: Vec<Part> = parts.into_iter().map(|(log, request)| self.build_part(log, request)).collect();
        if parts.len() == 1 && !has_ddl && !options.is_scheduled {
            return self.commit_parts(&parts, &dependencies, options, gate, || false).await;
        }
        // A task of its own finishes or aborts the prepares of the current attempt even if the caller is cancelled.
        let (client, (sender, receiver)) = (self.clone(), oneshot::channel());
        tidemark_runtime::spawn(async move {
            let _memory = memory;
            let result = client.commit_parts(&parts, &dependencies, options, gate, || sender.is_closed()).await;
            sender.send(result).ok();
        });
        receiver.await.unwrap_or_else(|_| Err(CommitError::Unknown("the task of the commit has ended".into())))
    }

    /// Makes the coordinator create the logs through `last_log`, which a table of the transaction's own DDL can need.
    async fn request_missing_logs(&self, last_log: LogId, metadata: &Metadata) -> Result<(), CommitError> {
        if metadata.logs.contains_key(&last_log) {
            return Ok(());
        }
        let result =
            self.workers.control.execute_ddl(vec![CatalogOp::ReserveLogs { partition_count: last_log.0 }]).await;
        result.map(drop).map_err(|error| {
            let message = format!("cannot create log {last_log}: {}", error.message);
            CommitError::Refused(SqlError::new(SqlState::CANNOT_CONNECT_NOW, message))
        })
    }

    /// Returns the latest metadata if `dependencies` hold in it. Otherwise it fails once that metadata is published, because
    /// the error reveals it.
    async fn wait_and_check_dependencies(
        &self,
        dependencies: &CatalogDependencies,
    ) -> Result<Arc<Metadata>, CommitError> {
        let control = &self.workers.control;
        let metadata = control.get_metadata();
        let Err(error) = dependencies.predict_catalog(&metadata.catalog).map(drop) else { return Ok(metadata) };
        let publication = timeout(OPERATION_TIMEOUT, control.wait_until_published(metadata.timestamp)).await;
        Err(publication.map_or_else(|_| build_timeout_error(), |_| CommitError::Refused(error)))
    }

    pub(super) fn ensure_route(&self, log: LogId) -> Arc<LogRoute> {
        self.routes.lock().entry(log).or_insert_with(|| Arc::new(LogRoute::new(log, self.workers.clone()))).clone()
    }

    fn build_part(&self, log: LogId, request: CommitRequest) -> Part {
        Part { log, route: self.ensure_route(log), request: Arc::new(request) }
    }

    async fn commit_parts(
        &self,
        parts: &[Part],
        dependencies: &CatalogDependencies,
        options @ CommitOptions { deadline, is_scheduled, .. }: CommitOptions,
        gate: Option<Arc<CommitGate>>,
        is_cancelled: impl Fn() -> bool,
    ) -> Result<Option<Timestamp>, CommitError> {
        let control = &self.workers.control;
        let byte_size: usize = parts.iter().map(|part| part.request.get_byte_size()).sum();
        let allowance_ms = MAX_ALLOWANCE_MS.min((byte_size / BYTES_PER_MS) as u64);
        let expiry = Instant::now() + OPERATION_TIMEOUT + Duration::from_millis(allowance_ms);
        let mut needs_coordinator = parts.len() > 1 || !dependencies.operations.is_empty() || is_scheduled;
        let mut lifetime_ms = if needs_coordinator { CROSS_LOG_LIFETIME_MS } else { SINGLE_LOG_LIFETIME_MS };
        while Instant::now() < expiry && !is_cancelled() {
            let published = control.get_published().timestamp;
            let max_deadline = if is_scheduled { deadline } else { published + lifetime_ms + allowance_ms };
            let id = TransactionId { deadline: deadline.min(max_deadline), nonce: rand::random() };
            if let Some(gate) = &gate {
                gate.admit_attempt(control, published, id.deadline, expiry).await.map_err(CommitError::Refused)?;
            }
            let result = match parts {
                [part] if !needs_coordinator => commit_in_one_log(part, id, expiry).await,
                _ => self.commit_across_logs(parts, dependencies, id, options, expiry).await,
            };
            match result {
                Ok(timestamp) => return Ok(Some(timestamp)),
                Err(AttemptError::StageLost) => return Ok(None),
                Err(AttemptError::Failed(error)) => return Err(error),
                Err(AttemptError::Expired) if id.deadline == deadline => {
                    return Err(CommitError::DeadlinePassed(deadline));
                }
                Err(AttemptError::Expired) => {
                    lifetime_ms = SINGLE_LOG_LIFETIME_MS.min(2 * lifetime_ms);
                    timeout(RETRY_INTERVAL, control.wait_until_published(id.deadline)).await.ok();
                }
                Err(AttemptError::Refused(timestamp)) => {
                    timeout_at(expiry, control.wait_until_published(timestamp)).await.ok();
                    let metadata = self.wait_and_check_dependencies(dependencies).await?;
                    // The leader names no reason, and concurrent DDL can have used up the memory for the catalog.
                    let admission = CatalogMemory::default().admit_operations(&metadata, &dependencies.operations);
                    admission.map_err(CommitError::Refused)?;
                    sleep(RETRY_INTERVAL).await;
                }
                Err(AttemptError::CatalogChanged) => (needs_coordinator, lifetime_ms) = (true, CROSS_LOG_LIFETIME_MS),
            }
            self.wait_and_check_dependencies(dependencies).await?;
        }
        Err(build_timeout_error())
    }

    async fn commit_across_logs(
        &self,
        parts: &[Part],
        dependencies: &CatalogDependencies,
        id: TransactionId,
        CommitOptions { is_blind, is_scheduled, .. }: CommitOptions,
        expiry: Instant,
    ) -> Result<Timestamp, AttemptError> {
        let prepares = match try_join_all(parts.iter().map(|part| prepare_part(part, id, is_blind, expiry))).await {
            Ok(prepares) => prepares,
            Err(error) => return Err(abort_prepares(parts, id, error, expiry).await),
        };
        let writes = parts.iter().flat_map(|part| &part.request.writes);
        let mut tables: Vec<_> = writes.map(|writes| writes.partition.collection).collect();
        tables.sort_unstable();
        tables.dedup();
        let decision = CommitDecision { id, is_scheduled, prepares, tables, dependencies: dependencies.clone() };
        match self.workers.control.commit_transaction(decision).await {
            CommitOutcome::Committed(timestamp) => Ok(timestamp),
            CommitOutcome::Expired => Err(abort_prepares(parts, id, AttemptError::Expired, expiry).await),
            CommitOutcome::Refused(timestamp) => {
                Err(abort_prepares(parts, id, AttemptError::Refused(timestamp), expiry).await)
            }
            CommitOutcome::Unknown => {
                Err(AttemptError::Failed(CommitError::Unknown("the coordinator did not report its decision".into())))
            }
        }
    }
}

/// Releases the prepares of the attempt `id`, which has ended with `error` and can never commit. Returns `error`.
async fn abort_prepares(parts: &[Part], id: TransactionId, error: AttemptError, expiry: Instant) -> AttemptError {
    if matches!(error, AttemptError::Failed(_)) {
        for route in parts.iter().map(|part| part.route.clone()) {
            tidemark_runtime::spawn(async move { route.abort_prepare(id, Instant::now() + CALL_TIMEOUT).await });
        }
    } else {
        // The next attempt would conflict with a prepare that a log still has, also after its deadline.
        join_all(parts.iter().map(|part| part.route.abort_prepare(id, expiry))).await;
    }
    error
}

async fn commit_in_one_log(part: &Part, id: TransactionId, expiry: Instant) -> Result<Timestamp, AttemptError> {
    let submission = Submission { id, kind: SubmissionKind::Commit, request: part.request.clone() };
    match part.route.deliver_submission(&submission, expiry).await {
        Delivery::Answered(WriteResponse::Committed(timestamp)) => Ok(timestamp),
        Delivery::Unknown => {
            Err(AttemptError::Failed(CommitError::Unknown(format!("the leader of log {} did not answer", part.log))))
        }
        delivery => Err(build_attempt_error(delivery, part.log)),
    }
}

/// Every failure is definite, because the coordinator has not been asked to commit `id`.
async fn prepare_part(
    part: &Part,
    id: TransactionId,
    is_blind: bool,
    expiry: Instant,
) -> Result<(LogId, LogPosition), AttemptError> {
    let submission = Submission { id, kind: SubmissionKind::Prepare { is_blind }, request: part.request.clone() };
    match part.route.deliver_submission(&submission, expiry).await {
        Delivery::Answered(WriteResponse::Prepared(position)) => Ok((part.log, position)),
        Delivery::Unknown => Err(AttemptError::Expired),
        delivery => Err(build_attempt_error(delivery, part.log)),
    }
}

pub(super) fn build_timeout_error() -> CommitError {
    let message = format!("no cut committed the write within {OPERATION_TIMEOUT:?}");
    CommitError::Refused(SqlError::new(SqlState::CANNOT_CONNECT_NOW, message))
}

fn build_attempt_error(delivery: Delivery, log: LogId) -> AttemptError {
    AttemptError::Failed(match delivery {
        Delivery::Answered(WriteResponse::Aborted) => return AttemptError::Expired,
        Delivery::Answered(WriteResponse::CatalogChanged) => return AttemptError::CatalogChanged,
        Delivery::Answered(WriteResponse::StageLost) => return AttemptError::StageLost,
        Delivery::Answered(WriteResponse::Conflict) => CommitError::Conflict,
        Delivery::Answered(WriteResponse::Refused(error)) => CommitError::Refused(error),
        Delivery::Undelivered => CommitError::Refused(
            SqlError::new(SqlState::CANNOT_CONNECT_NOW, format!("log {log} had no leader for {OPERATION_TIMEOUT:?}"))
                .with_hint("Check the ingest workers with `tidemark status`."),
        ),
        delivery => CommitError::Unknown(format!("unexpected answer from log {log}: {delivery:?}")),
    })
}

/// Splits `request` by log and checks the size of each part.
pub(super) fn split_request(
    request: CommitRequest,
    dependencies: &CatalogDependencies,
    catalog: &Catalog,
) -> Result<BTreeMap<LogId, CommitRequest>, SqlError> {
    // The transaction can read a table that it drops, and write one that it creates.
    let next_catalog = dependencies.predict_catalog(catalog)?;
    let get_log = |partition: PartitionId| {
        catalog.get_log(partition).or_else(|| next_catalog.get_log(partition)).ok_or_else(|| {
            let message = format!("the table with id {} was dropped during the transaction", partition.collection);
            SqlError::new(SqlState::UNDEFINED_TABLE, message)
        })
    };
    let create_part = || CommitRequest {
        read_timestamp: request.read_timestamp,
        reservation: request.reservation,
        catalog_version: catalog.get_version(),
        ..CommitRequest::default()
    };
    let mut parts = BTreeMap::new();
    for reads in request.reads {
        parts.entry(get_log(reads.partition)?).or_insert_with(create_part).reads.push(reads);
    }
    for writes in request.writes {
        parts.entry(get_log(writes.partition)?).or_insert_with(create_part).writes.push(writes);
    }
    match parts.values().map(CommitRequest::get_byte_size).find(|&byte_size| byte_size > MAX_SUBMISSION_BYTES) {
        None => Ok(parts),
        Some(byte_size) => Err(SqlError::new(
            SqlState::PROGRAM_LIMIT_EXCEEDED,
            format!("the transaction sends {byte_size} bytes to one log; the limit is {MAX_SUBMISSION_BYTES} bytes"),
        )
        .with_hint("Split it into smaller transactions.")),
    }
}
