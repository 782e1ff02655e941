//! Admits each write by the fullest replica of its log.
//!
//! A follower must apply whatever its leader appends. So each worker *grants* parts of its free memory to the workers with
//! which it shares a log, itself included, and a leader admits a write only if the grants of all replicas cover its cost.
//!
//! # Invariant
//!
//! When a worker gives a grant, all its grants and the writes in flight sum to at most its free memory. A worker that does
//! not answer limits nothing, because its logs must continue. If their rows then do not fit, its replica
//! [stops](crate::replica) instead of its process.

mod ledger;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tidemark_client::ControlClient;
use tidemark_protocol::memory_grant::{GrantRequest, WriteBytes};
use tidemark_repr::memory::{MemoryClass, MemoryPool};
use tidemark_repr::{LogId, NodeId, SqlError, SqlResult, SqlState, planted};
use tidemark_runtime::process::read_resident_bytes;
use tidemark_runtime::timing::{MAINTENANCE_INTERVAL, STATUS_TIMEOUT, sleep_until_tick};
use tidemark_runtime::{Network, RpcPool, Service, serve_requests};
use tokio::time::Instant;

pub(crate) use self::ledger::WriteCost;
use self::ledger::{Credit, Grantor};

/// The grants that one worker gives and holds.
pub(crate) struct MemoryGrants {
    control: ControlClient,
    /// The value of `--write-memory-limit-bytes`.
    upsert_limit_bytes: Option<usize>,
    started_at: Instant,
    grantor: Mutex<Grantor>,
    credits: Mutex<BTreeMap<NodeId, Credit>>,
}

impl MemoryGrants {
    pub fn new(control: ControlClient, upsert_limit_bytes: Option<usize>) -> Self {
        let started_at = Instant::now();
        Self { control, upsert_limit_bytes, started_at, grantor: Mutex::default(), credits: Mutex::default() }
    }

    /// Returns the memory that this worker has left for writes and for new replicas.
    pub fn get_free_bytes(&self) -> WriteBytes {
        let pool = MemoryPool::get_current();
        // The pool's usage also counts memory that other processes have taken, which the flag does not.
        let configured_bytes = self
            .upsert_limit_bytes
            .map_or(usize::MAX, |limit_bytes| limit_bytes.saturating_sub(read_resident_bytes().unwrap_or(0) as usize));
        WriteBytes {
            upsert_bytes: pool.get_free_bytes(MemoryClass::Growth).min(configured_bytes),
            delete_bytes: pool.get_free_bytes(MemoryClass::Release),
        }
    }

    /// Subtracts `cost` from the grants of all replicas of `log`. If one does not cover it, nothing is subtracted, the
    /// result is 53200, and the next renewal asks for `cost`.
    pub fn admit_write(&self, log: LogId, cost: WriteCost) -> SqlResult<()> {
        let (metadata, mut credits) = (self.control.get_metadata(), self.credits.lock());
        let replicas = metadata.logs.get(&log).map_or(&[][..], |log| &log.replicas);
        let is_checked =
            |node: &&NodeId| **node == self.control.get_node_id() || !planted::is_active("leader-only-admission");
        let lacks_memory = |node: &&NodeId| credits.get_mut(node).is_some_and(|credit| !credit.request_cost(cost));
        let Some(&full_node) = replicas.iter().filter(is_checked).filter(lacks_memory).min() else {
            replicas.iter().for_each(|node| credits.entry(*node).or_default().spend_bytes(cost.byte_count));
            return Ok(());
        };
        let name = metadata.get_node(full_node).map_or("a removed worker", |node| &node.name);
        let hint = match cost.has_upsert {
            true => {
                "Delete rows, drop tables or indexes, write fewer rows at once, or add memory to the ingest workers."
            }
            false => "Delete fewer rows at once, or drop the table.",
        };
        Err(SqlError::new(SqlState::OUT_OF_MEMORY, format!("cannot append to the log: {name} has no memory left"))
            .with_detail("The write exceeds its --memory-limit-bytes or --write-memory-limit-bytes.")
            .with_hint(hint))
    }

    fn get_elapsed_ms(&self) -> u64 {
        self.started_at.elapsed().as_millis() as u64
    }

    fn grant_bytes(&self, request: GrantRequest) -> WriteBytes {
        let limits = (self.credits.lock().len(), 4 * MemoryPool::get_current().get_step_bytes());
        self.grantor.lock().grant_bytes(request, self.get_free_bytes(), limits, self.get_elapsed_ms())
    }

    /// Gives grants and renews its own for as long as the node runs.
    pub async fn exchange_grants(self: &Arc<Self>, network: &Network) {
        let grantor = self.clone();
        let handle_request = move |request| std::future::ready(grantor.grant_bytes(request));
        tokio::join!(serve_requests(network, Service::MemoryGrant, handle_request), self.renew_grants(network));
    }

    async fn renew_grants(&self, network: &Network) {
        let clients = RpcPool::new(network, Service::MemoryGrant);
        let mut renewals = FuturesUnordered::new();
        loop {
            let requests = self.take_requests().into_iter();
            renewals.extend(requests.map(|(node, request)| self.renew_grant(&clients, node, request)));
            let mut tick = std::pin::pin!(sleep_until_tick(MAINTENANCE_INTERVAL));
            tokio::select! {
                _ = renewals.by_ref().count() => tick.await,
                () = &mut tick => {}
            }
        }
    }

    fn take_requests(&self) -> Vec<(NodeId, GrantRequest)> {
        let (metadata, own_node, now_ms) =
            (self.control.get_metadata(), self.control.get_node_id(), self.get_elapsed_ms());
        let logs = metadata.logs.values().filter(|log| log.list_members().any(|member| member == own_node));
        let grantors: BTreeSet<NodeId> = logs.flat_map(|log| log.replicas.iter().copied()).collect();
        let mut credits = self.credits.lock();
        credits.retain(|node, _| grantors.contains(node));
        let take_request = |node| Some((node, credits.entry(node).or_default().take_request(own_node, now_ms)?));
        grantors.into_iter().filter_map(take_request).collect()
    }

    async fn renew_grant(&self, clients: &RpcPool<GrantRequest, WriteBytes>, node: NodeId, request: GrantRequest) {
        let fetch_grant = async {
            if node == request.leader {
                return Some(self.grant_bytes(request));
            }
            let client = clients.get_client(&self.control.get_metadata().get_node(node)?.address);
            tokio::time::timeout(STATUS_TIMEOUT, client.call(request)).await.ok()?.ok()
        };
        let granted = fetch_grant.await;
        self.credits.lock().entry(node).and_modify(|credit| credit.record_grant(granted));
    }
}
