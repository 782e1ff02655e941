//! `openraft`'s outgoing requests.

use std::sync::Arc;

use futures::future::BoxFuture;
use futures::stream::BoxStream;
use futures::{Stream, StreamExt};
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendResult, SnapshotResponse, TransferLeaderRequest, TransferLeaderResponse, VoteRequest,
    VoteResponse,
};
use openraft::type_config::alias::{SnapshotOf, VoteOf};
use openraft::{EmptyNode, EntryPayload, RaftNetworkFactory, RaftNetworkV2};
use tidemark_repr::NodeId;
use tokio::sync::Semaphore;
use tokio::time::Instant;

use super::cancelled_read::{ReadCancelled, catch_cancelled_read};
use super::commit_merging::merge_empty_requests;
use super::{SnapshotData, Types, to_term};
use crate::GroupId;
use crate::readmission::is_being_removed;
use crate::replica::Replica;
use crate::transport::{Request, Response};
use crate::wal::READ_BATCH_BYTES;

/// The requests in flight to one follower. With more writes per round trip than this, entries share requests.
const MAX_PIPELINED_REQUESTS: usize = 8;
/// Two full requests keep both the link and the follower's disk busy. More would time out in the queue of a slow link.
const MAX_PIPELINED_BYTES: usize = 2 * READ_BATCH_BYTES as usize;

pub struct NetworkFactory(pub Arc<Replica>);

impl RaftNetworkFactory<Types> for NetworkFactory {
    type Network = Peer;

    async fn new_client(&mut self, target: NodeId, _: &EmptyNode) -> Peer {
        Peer { replica: self.0.clone(), target, window: Semaphore::new(MAX_PIPELINED_BYTES) }
    }
}

pub struct Peer {
    replica: Arc<Replica>,
    target: NodeId,
    /// One permit per payload byte that may still be sent. Requests get theirs in order.
    window: Semaphore,
}

impl Peer {
    async fn send_request(&self, request: Request) -> Result<Response, Unreachable<Types>> {
        let result = self.replica.call_peer(self.target, request).await;
        result.map_err(|error| Unreachable::new(&error))
    }

    /// Fails while this leader must let its followers campaign.
    fn admit_append(&self, request: &AppendEntriesRequest<Types>) -> Result<(), Unreachable<Types>> {
        let (mut liveness, now) = (self.replica.liveness.lock(), Instant::now());
        liveness.record_sent_append(to_term(request.vote.leader_id), self.target, now);
        if !liveness.may_send_appends(&self.replica.status.borrow().voters, now) {
            return Err(Unreachable::from_string("no majority has answered within the election timeout"));
        }
        Ok(())
    }

    async fn send_append(
        &self,
        request: AppendEntriesRequest<Types>,
        is_first: bool,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        let sizes = request.entries.iter().map(|entry| match &entry.payload {
            EntryPayload::Normal(payload) => payload.0.len(),
            _ => 0,
        });
        // An entry above the limit is sent alone.
        let _permits = self.window.acquire_many(sizes.sum::<usize>().min(MAX_PIPELINED_BYTES) as u32).await;
        self.admit_append(&request)?;
        let request = if is_first { Request::Append(request) } else { Request::AppendNext(request) };
        match self.send_request(request).await? {
            Response::Append(result, advice) => {
                self.replica.liveness.lock().record_answer(self.target);
                if let Some(advice) = advice {
                    self.replica.advice.lock().insert(self.target, advice);
                }
                Ok(result.map_err(Into::into))
            }
            other => Err(Unreachable::new(&other.into_mismatch_error()).into()),
        }
    }

    async fn request_vote(
        &self,
        request: VoteRequest<Types>,
        is_pre_vote: bool,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        if is_pre_vote && !self.replica.liveness.lock().may_campaign(Instant::now()) {
            return Err(Unreachable::from_string("the leader was heard within the election timeout").into());
        }
        if is_being_removed(&self.replica) {
            return Err(Unreachable::from_string("a voter that is being removed does not campaign").into());
        }
        self.replica.check_floor(&request).map_err(|error| Unreachable::new(&error))?;
        match self.send_request(Request::Vote { request, is_pre_vote }).await? {
            Response::Vote(response) => Ok(response),
            other => Err(Unreachable::new(&other.into_mismatch_error()).into()),
        }
    }
}

impl RaftNetworkV2<Types> for Peer {
    type SnapshotData = SnapshotData;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        self.send_append(request, true).await
    }

    /// Sends each request without waiting for the previous response, and yields the responses in order. `openraft`
    /// ignores all after a failure, so a request that is lost or overtaken only costs a new stream.
    fn stream_append<'s, S>(
        &'s mut self,
        input: S,
        _: RPCOption,
    ) -> BoxFuture<'s, Result<BoxStream<'s, Result<AppendResult<Types>, RPCError<Types>>>, RPCError<Types>>>
    where
        S: Stream<Item = AppendEntriesRequest<Types>> + Send + Unpin + 'static,
    {
        let peer = &*self;
        // A coordinator applies its entries when it learns of their commit.
        let is_log = matches!(peer.replica.id, GroupId::Log(_));
        let is_mergeable = move |request: &Result<AppendEntriesRequest<Types>, ReadCancelled>| {
            is_log && request.as_ref().is_ok_and(|request| request.entries.is_empty())
        };
        // With half the heartbeat interval, a delayed request still makes the next heartbeat unnecessary.
        let max_delay = peer.replica.options.election_timeout / 18;
        let requests = merge_empty_requests(catch_cancelled_read(input), is_mergeable, max_delay);
        let responses = requests.enumerate().map(move |(index, request)| async move {
            peer.send_append(request.map_err(|error| Unreachable::new(&error))?, index == 0).await
        });
        Box::pin(std::future::ready(Ok(responses.buffered(MAX_PIPELINED_REQUESTS).boxed())))
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.request_vote(request, false).await
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.request_vote(request, true).await
    }

    async fn full_snapshot(
        &mut self,
        vote: VoteOf<Types>,
        snapshot: SnapshotOf<Types, SnapshotData>,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        let SnapshotData::Outgoing(snapshot) = snapshot.snapshot else {
            return Err(Unreachable::from_string("the snapshot is not installed").into());
        };
        let descriptor = self.replica.snapshots.transfers.start_transfer(snapshot);
        tokio::select! {
            closed = cancel => Err(closed.into()),
            response = self.send_request(Request::InstallSnapshot { vote, descriptor }) => match response? {
                Response::InstallSnapshot(response) => Ok(response),
                other => Err(Unreachable::new(&other.into_mismatch_error()).into()),
            },
        }
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Result<TransferLeaderResponse<Types>, RPCError<Types>> {
        match self.send_request(Request::TransferLeader(request)).await? {
            Response::TransferLeader(response) => Ok(response),
            other => Err(Unreachable::new(&other.into_mismatch_error()).into()),
        }
    }
}
