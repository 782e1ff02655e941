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
use std::sync::atomic::{AtomicUsize, Ordering};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use smallvec::SmallVec;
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

/// The most that a current row takes beyond its encoding, with its primary index.
pub(crate) const ROW_OVERHEAD_BYTES: usize = 32;

/// The cost of an admitted write, which counts against the grants of its replicas until this is dropped.
pub(crate) struct WriteCharge {
    grants: Arc<MemoryGrants>,
    nodes: SmallVec<[NodeId; 4]>,
    byte_count: usize,
}

impl Drop for WriteCharge {
    fn drop(&mut self) {
        let mut credits = self.grants.credits.lock();
        for node in &self.nodes {
            credits.entry(*node).and_modify(|credit| credit.release_bytes(self.byte_count));
        }
    }
}

/// The memory that a large write of a cut has yet to take on this worker. No grant covers it until this is dropped.
pub(crate) struct MemoryClaim<'a> {
    total_bytes: &'a AtomicUsize,
    byte_count: usize,
}

impl MemoryClaim<'_> {
    pub fn set_bytes(&mut self, byte_count: usize) {
        let added_bytes = byte_count.wrapping_sub(std::mem::replace(&mut self.byte_count, byte_count));
        self.total_bytes.fetch_add(added_bytes, Ordering::Relaxed);
    }
}

impl Drop for MemoryClaim<'_> {
    fn drop(&mut self) {
        self.set_bytes(0);
    }
}

/// The grants that one worker gives and holds.
pub(crate) struct MemoryGrants {
    control: ControlClient,
    /// The value of `--write-memory-limit-bytes`.
    upsert_limit_bytes: Option<usize>,
    started_at: Instant,
    grantor: Mutex<Grantor>,
    credits: Mutex<BTreeMap<NodeId, Credit>>,
    /// The sum of all [`MemoryClaim`]s.
    claimed_bytes: AtomicUsize,
}

impl MemoryGrants {
    pub fn new(control: ControlClient, upsert_limit_bytes: Option<usize>) -> Self {
        let started_at = Instant::now();
        Self {
            control,
            upsert_limit_bytes,
            started_at,
            grantor: Mutex::default(),
            credits: Mutex::default(),
            claimed_bytes: AtomicUsize::new(0),
        }
    }

    /// Returns an empty claim.
    pub fn create_claim(&self) -> MemoryClaim<'_> {
        MemoryClaim { total_bytes: &self.claimed_bytes, byte_count: 0 }
    }

    /// Returns the memory that this worker has left for writes and for new replicas.
    pub fn get_free_bytes(&self) -> WriteBytes {
        let pool = MemoryPool::get_current();
        // The pool's usage also counts memory that other processes have taken, which the flag does not.
        let configured_bytes = self
            .upsert_limit_bytes
            .map_or(usize::MAX, |limit_bytes| limit_bytes.saturating_sub(read_resident_bytes().unwrap_or(0) as usize));
        WriteBytes {
            upsert_bytes: pool
                .get_free_bytes(MemoryClass::Growth)
                .min(configured_bytes)
                .saturating_sub(self.claimed_bytes.load(Ordering::Relaxed)),
            delete_bytes: pool.get_free_bytes(MemoryClass::Release),
        }
    }

    /// Subtracts `cost` from the grants of all replicas of `log`. If one does not cover it, nothing is subtracted, the
    /// result is 53200, and the next renewal asks for `cost`.
    pub fn admit_write(self: &Arc<Self>, log: LogId, cost: WriteCost) -> SqlResult<WriteCharge> {
        let (metadata, mut credits) = (self.control.get_metadata(), self.credits.lock());
        let replicas = metadata.logs.get(&log).map_or(&[][..], |log| &log.replicas);
        let is_checked =
            |node: &&NodeId| **node == self.control.get_node_id() || !planted::is_active("leader-only-admission");
        let lacks_memory = |node: &&NodeId| credits.get_mut(node).is_some_and(|credit| !credit.request_cost(cost));
        let Some(&full_node) = replicas.iter().filter(is_checked).filter(lacks_memory).min() else {
            return Ok(self.spend_credits(&mut credits, replicas, cost.byte_count));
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

    /// Like [`Self::admit_write`] for a write that an earlier leader has admitted, whatever the grants cover.
    pub fn charge_write(self: &Arc<Self>, log: LogId, cost: WriteCost) -> WriteCharge {
        let metadata = self.control.get_metadata();
        let replicas = metadata.logs.get(&log).map_or(&[][..], |log| &log.replicas);
        self.spend_credits(&mut self.credits.lock(), replicas, cost.byte_count)
    }

    fn spend_credits(
        self: &Arc<Self>,
        credits: &mut BTreeMap<NodeId, Credit>,
        nodes: &[NodeId],
        byte_count: usize,
    ) -> WriteCharge {
        nodes.iter().for_each(|node| credits.entry(*node).or_default().spend_bytes(byte_count));
        WriteCharge { grants: self.clone(), nodes: nodes.into(), byte_count }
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
