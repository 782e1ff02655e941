//! The messages between replicas, and the connections that all groups of a node share.
//!
//! Each peer has three connections, so that a heartbeat never queues behind entries, nor entries
//! behind a snapshot.

use std::time::Duration;

use bytes::Bytes;
use openraft::raft::{
    AppendEntriesRequest, SnapshotResponse, StreamAppendResult, TransferLeaderRequest, TransferLeaderResponse,
    VoteRequest, VoteResponse,
};
use openraft::type_config::alias::VoteOf;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidemark_repr::{Incarnation, LogPosition, NodeId};
use tidemark_runtime::timing::{CALL_TIMEOUT, LONG_CALL_TIMEOUT};
use tidemark_runtime::{Network, RpcPool, Service};

use crate::incarnation::{IncarnationError, IncarnationSource, IncarnationTable};
use crate::raft::Types;
use crate::rejoin::Report;
use crate::snapshot::SnapshotDescriptor;
use crate::succession::{Advice, Reachability};
use crate::{AddressResolver, Error, GroupId, Result};

const CONTROL_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
pub enum Request {
    Append(AppendEntriesRequest<Types>),
    Vote {
        request: VoteRequest<Types>,
        is_pre_vote: bool,
    },
    TransferLeader(TransferLeaderRequest<Types>),
    /// The follower downloads the snapshot with [`Request::ReadChunk`] before it responds.
    InstallSnapshot {
        vote: VoteOf<Types>,
        descriptor: SnapshotDescriptor,
    },
    StartTransfer,
    ReadChunk {
        id: u64,
        offset: u64,
    },
    /// Asks for a report, and makes the sender the current process of its node.
    Announce,
    GetReport,
    ConfirmCommitted,
    /// An `Append` that must not overtake the previous one, even if it has no entries.
    AppendNext(AppendEntriesRequest<Types>),
    /// The answer to [`Response::Announcement`].
    OfferReport {
        nonce: u64,
        report: Report,
    },
    /// Announces every process that the leader of `term` accepts, its own included, and asks for a report.
    ShareIncarnations {
        term: crate::Term,
        incarnations: crate::Incarnations,
    },
    /// Measures the round trip.
    Ping,
    /// Asks for the entries of a replica that cannot write its log.
    RelayAppend {
        first_index: u64,
    },
    /// Asks a peer to send a snapshot in place of the entries after `applied`, for which the sender has no space.
    PrepareSnapshot {
        applied: Option<LogPosition>,
        free_bytes: u64,
    },
}

#[derive(Serialize, Deserialize)]
pub enum Response {
    Append(StreamAppendResult<Types>, Option<Advice>),
    Vote(VoteResponse<Types>),
    TransferLeader(TransferLeaderResponse<Types>),
    InstallSnapshot(SnapshotResponse<Types>),
    Descriptor(Option<SnapshotDescriptor>),
    Chunk(Bytes),
    Report(Report),
    Committed(LogPosition),
    /// Makes the sender the current process of its node, and asks for a report. See [`crate::offered_reports`].
    Announcement {
        nonce: u64,
    },
    ReportReceived,
    Pong,
    RelayedAppend(Option<AppendEntriesRequest<Types>>),
    /// Whether the peer has such a snapshot, and discards the entries below it.
    SnapshotPrepared(bool),
}

impl Response {
    /// Returns the error for a response that does not belong to its request.
    pub fn into_mismatch_error(self) -> Error {
        Error::Unavailable("the peer's response has a different type than the request".into())
    }
}

/// A request and its destination. An address can pass to another node, so the receiver checks it.
#[derive(Serialize, Deserialize)]
pub struct Envelope {
    pub sender: NodeId,
    pub incarnation: Incarnation,
    pub target: NodeId,
    pub group: GroupId,
    pub request: Request,
}

/// Why a peer sends no response.
#[derive(Debug, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error(transparent)]
    Incarnation(#[from] IncarnationError),
    #[error("{0}")]
    Failed(String),
}

/// The answer to an [`Envelope`].
#[derive(Serialize, Deserialize)]
pub struct Reply {
    pub sender: NodeId,
    pub incarnation: Incarnation,
    pub result: Result<Response, Refusal>,
}

pub struct Transport {
    pub incarnations: IncarnationTable,
    pub reachability: Mutex<Reachability>,
    node_id: NodeId,
    network: Network,
    resolve_address: AddressResolver,
    control: RpcPool<Envelope, Reply>,
    entries: RpcPool<Envelope, Reply>,
    snapshots: RpcPool<Envelope, Reply>,
}

impl Transport {
    pub fn new(
        node_id: NodeId,
        source: IncarnationSource,
        network: &Network,
        resolve_address: AddressResolver,
    ) -> Self {
        let create_pool = || RpcPool::new(network, Service::Raft);
        Self {
            incarnations: IncarnationTable::new(node_id, source),
            reachability: Mutex::default(),
            node_id,
            network: network.clone(),
            resolve_address,
            control: create_pool(),
            entries: create_pool(),
            snapshots: create_pool(),
        }
    }

    /// Answers `envelope` with `handle_request`, if its sender is the current process of its node.
    pub async fn answer_envelope<Handling: Future<Output = Result<Response, String>>>(
        &self,
        envelope: Envelope,
        handle_request: impl FnOnce(Envelope) -> Handling,
    ) -> Reply {
        let Envelope { sender, incarnation, target, .. } = envelope;
        let result = async {
            if target != self.node_id {
                return Err(Refusal::Failed(format!("its address belongs to node {}", self.node_id)));
            }
            if let Request::Announce = envelope.request {
                self.incarnations.record_announcement(sender, incarnation);
            }
            if !matches!(envelope.request, Request::ShareIncarnations { .. }) {
                self.incarnations.admit_peer(sender, incarnation)?;
            }
            let response = handle_request(envelope).await.map_err(Refusal::Failed)?;
            // A successor that was announced meanwhile may have got a report without this request's effect.
            self.incarnations.admit_peer(sender, incarnation)?;
            Ok(response)
        }
        .await;
        Reply { sender: self.node_id, incarnation: self.incarnations.get_own(), result }
    }

    /// Opens a new connection to `peer`, and returns whether it was accepted.
    pub async fn probe_peer(&self, peer: NodeId) -> bool {
        let Some(address) = (self.resolve_address)(peer) else { return false };
        self.network.connect::<(), ()>(&address, Service::Raft).await.is_ok()
    }

    /// Returns the time in which `peer`, which has a replica of `group`, answers.
    pub async fn measure_round_trip(&self, peer: NodeId, group: GroupId) -> Option<Duration> {
        let start = tokio::time::Instant::now();
        self.exchange_messages(peer, group, Request::Ping).await.ok().map(|_| start.elapsed())
    }

    /// Sends `request` to the current process of `target`, for a replica of `group` that `is_rejoining` or runs Raft.
    pub async fn call(&self, target: NodeId, group: GroupId, request: Request, is_rejoining: bool) -> Result<Response> {
        let result = self.exchange_messages(target, group, request).await;
        if let Err(Refusal::Incarnation(IncarnationError::Superseded(successor))) = result {
            self.incarnations.record_successor(successor, is_rejoining);
        }
        result.map_err(|cause| Error::Unavailable(format!("request to node {target} failed: {cause}")))
    }

    async fn exchange_messages(&self, target: NodeId, group: GroupId, request: Request) -> Result<Response, Refusal> {
        let (pool, timeout) = match &request {
            Request::Append(request) if !request.entries.is_empty() => (&self.entries, LONG_CALL_TIMEOUT),
            Request::AppendNext(_) => (&self.entries, LONG_CALL_TIMEOUT),
            Request::ReadChunk { .. } | Request::RelayAppend { .. } => (&self.snapshots, LONG_CALL_TIMEOUT),
            // Bounded by the timeouts of the follower's chunk requests and by connection heartbeats.
            Request::InstallSnapshot { .. } => (&self.snapshots, Duration::MAX),
            // On a slow link, only this request leaves enough time to open the connection.
            Request::Ping => (&self.control, CALL_TIMEOUT + CONTROL_TIMEOUT),
            _ => (&self.control, CONTROL_TIMEOUT),
        };
        let address = (self.resolve_address)(target).ok_or_else(|| Refusal::Failed("its address is unknown".into()))?;
        let client = pool.get_client(&address);
        let is_announcement = matches!(request, Request::Announce);
        let envelope =
            Envelope { sender: self.node_id, incarnation: self.incarnations.get_own(), target, group, request };
        let reply = match tokio::time::timeout(timeout, client.call(envelope)).await {
            Ok(result) => result.map_err(|error| Refusal::Failed(error.to_string()))?,
            Err(_) => return Err(Refusal::Failed(format!("no response within {timeout:?}"))),
        };
        if (is_announcement && reply.result.is_ok()) || matches!(reply.result, Ok(Response::Announcement { .. })) {
            self.incarnations.record_announcement(reply.sender, reply.incarnation);
        }
        if let Err(error) = self.incarnations.admit_peer(reply.sender, reply.incarnation) {
            // The address may lead to the current process by now.
            client.disconnect();
            return Err(Refusal::Failed(format!("the answer is from another process: {error}")));
        }
        reply.result
    }
}
