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
use serde::{Deserialize, Serialize};
use tidemark_repr::{LogPosition, NodeId};
use tidemark_rpc::{Network, RpcPool, Service};

use crate::raft::Types;
use crate::rejoin::Report;
use crate::snapshot::SnapshotDescriptor;
use crate::{AddressResolver, Error, GroupId, Result};

const CONTROL_TIMEOUT: Duration = Duration::from_secs(1);
const BULK_TIMEOUT: Duration = Duration::from_secs(10);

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
    GetReport,
    ConfirmCommitted,
    YieldLeadership {
        target: NodeId,
    },
}

#[derive(Serialize, Deserialize)]
pub enum Response {
    Append(StreamAppendResult<Types>),
    Vote(VoteResponse<Types>),
    TransferLeader(TransferLeaderResponse<Types>),
    InstallSnapshot(SnapshotResponse<Types>),
    Descriptor(Option<SnapshotDescriptor>),
    Chunk(Bytes),
    Report(Report),
    Committed(LogPosition),
    Yielded,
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
    pub target: NodeId,
    pub group: GroupId,
    pub request: Request,
}

/// A response, or the text of the peer's error.
pub type Reply = Result<Response, String>;

pub struct Transport {
    resolve_address: AddressResolver,
    control: RpcPool<Envelope, Reply>,
    entries: RpcPool<Envelope, Reply>,
    snapshots: RpcPool<Envelope, Reply>,
}

impl Transport {
    pub fn new(network: &Network, resolve_address: AddressResolver) -> Self {
        let create_pool = || RpcPool::new(network, Service::Raft);
        Self { resolve_address, control: create_pool(), entries: create_pool(), snapshots: create_pool() }
    }

    pub async fn call(&self, envelope: Envelope) -> Result<Response> {
        let (pool, timeout) = match &envelope.request {
            Request::Append(request) if !request.entries.is_empty() => (&self.entries, BULK_TIMEOUT),
            Request::ReadChunk { .. } => (&self.snapshots, BULK_TIMEOUT),
            // Bounded by the timeouts of the follower's chunk requests and by connection heartbeats.
            Request::InstallSnapshot { .. } => (&self.snapshots, Duration::MAX),
            _ => (&self.control, CONTROL_TIMEOUT),
        };
        let target = envelope.target;
        let reply = match (self.resolve_address)(target) {
            None => Err("its address is unknown".to_owned()),
            Some(address) => match tokio::time::timeout(timeout, pool.get_client(&address).call(envelope)).await {
                Ok(result) => result.unwrap_or_else(|error| Err(error.to_string())),
                Err(_) => Err(format!("no response within {timeout:?}")),
            },
        };
        reply.map_err(|cause| Error::Unavailable(format!("request to node {target} failed: {cause}")))
    }
}
