//! `openraft`'s outgoing requests.

use std::sync::Arc;

use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendResult, SnapshotResponse, TransferLeaderRequest, TransferLeaderResponse, VoteRequest,
    VoteResponse,
};
use openraft::type_config::alias::{SnapshotOf, VoteOf};
use openraft::{EmptyNode, RaftNetworkFactory, RaftNetworkV2};
use tidemark_repr::NodeId;

use super::{SnapshotData, Types};
use crate::replica::Replica;
use crate::transport::{Request, Response};

pub struct NetworkFactory(pub Arc<Replica>);

impl RaftNetworkFactory<Types> for NetworkFactory {
    type Network = Peer;

    async fn new_client(&mut self, target: NodeId, _: &EmptyNode) -> Peer {
        Peer { replica: self.0.clone(), target }
    }
}

pub struct Peer {
    replica: Arc<Replica>,
    target: NodeId,
}

impl Peer {
    async fn send_request(&self, request: Request) -> Result<Response, Unreachable<Types>> {
        let result = self.replica.call_peer(self.target, request).await;
        result.map_err(|error| Unreachable::new(&error))
    }

    async fn request_vote(
        &self,
        request: VoteRequest<Types>,
        is_pre_vote: bool,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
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
        match self.send_request(Request::Append(request)).await? {
            Response::Append(result, advice) => {
                if let Some(advice) = advice {
                    self.replica.advice.lock().insert(self.target, advice);
                }
                Ok(result.map_err(Into::into))
            }
            other => Err(Unreachable::new(&other.into_mismatch_error()).into()),
        }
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
