//! The queue between [`Group::append`](crate::Group::append) and Raft.
//!
//! Invariant: proposals reach Raft in call order, and each holds permits for its size until its
//! outcome is known, which bounds the queue and the uncommitted part of the log.

use std::sync::Arc;

use bytes::Bytes;
use openraft::errors::ClientWriteError;
use openraft::raft::ClientWriteResult;
use tidemark_repr::LogPosition;
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};

use crate::raft::{Payload, Responder, Types, to_leader_id, to_position};
use crate::replica::Replica;
use crate::wal::ENTRY_OVERHEAD_BYTES;
use crate::{Error, Result, Term};

/// The maximum size of an entry's payload.
pub const MAX_ENTRY_BYTES: u64 = 256 << 20;

struct Proposal {
    term: Term,
    payload: Bytes,
    outcome: oneshot::Sender<Result<LogPosition>>,
    permit: OwnedSemaphorePermit,
}

#[derive(Clone)]
pub struct ProposalQueue {
    sender: mpsc::UnboundedSender<Proposal>,
    capacity: Arc<Semaphore>,
    limit_bytes: u64,
}

impl ProposalQueue {
    pub fn start(runtime: &Handle, replica: Arc<Replica>) -> Self {
        let limit_bytes = replica.options.pending_bytes.min(u32::MAX.into());
        let (sender, receiver) = mpsc::unbounded_channel();
        runtime.spawn(submit_proposals(replica, receiver));
        Self { sender, capacity: Arc::new(Semaphore::new(limit_bytes as usize)), limit_bytes }
    }

    pub fn enqueue(&self, term: Term, payload: Bytes) -> oneshot::Receiver<Result<LogPosition>> {
        let (outcome, receiver) = oneshot::channel();
        let (outcome, error) = match self.reserve_capacity(payload.len() as u64) {
            Ok(permit) => match self.sender.send(Proposal { term, payload, outcome, permit }) {
                Ok(()) => return receiver,
                Err(unsent) => (unsent.0.outcome, Error::Closed),
            },
            Err(error) => (outcome, error),
        };
        outcome.send(Err(error)).ok();
        receiver
    }

    fn reserve_capacity(&self, size_bytes: u64) -> Result<OwnedSemaphorePermit> {
        if size_bytes > MAX_ENTRY_BYTES {
            return Err(Error::EntryTooLarge { size_bytes, limit_bytes: MAX_ENTRY_BYTES });
        }
        // An entry above the limit is admitted when it is the only one.
        let permit_count = (size_bytes + ENTRY_OVERHEAD_BYTES).min(self.limit_bytes) as u32;
        let permit = self.capacity.clone().try_acquire_many_owned(permit_count);
        permit.map_err(|_| Error::Overloaded { limit_bytes: self.limit_bytes })
    }
}

async fn submit_proposals(replica: Arc<Replica>, mut proposals: mpsc::UnboundedReceiver<Proposal>) {
    while let Ok(Some(proposal)) = replica.run_until_closed(proposals.recv()).await {
        let Proposal { term, payload, outcome, permit } = proposal;
        let Some(raft) = replica.raft.borrow().clone() else {
            outcome.send(Err(Error::NotLeader { leader: None })).ok();
            continue;
        };
        let responder = Responder(Box::new(move |result| {
            drop(permit);
            outcome.send(convert_outcome(result)).ok();
        }));
        // A failure drops the responder, which the proposer sees as an unknown outcome.
        raft.write(Payload(payload)).with_leader(to_leader_id(term)).responder(responder).await.ok();
    }
}

fn convert_outcome(result: ClientWriteResult<Types>) -> Result<LogPosition> {
    match result {
        Ok(response) => Ok(to_position(response.log_id)),
        Err(ClientWriteError::ForwardToLeader(forward)) => Err(Error::NotLeader { leader: forward.leader_id }),
        Err(_) => Err(Error::OutcomeUnknown),
    }
}
