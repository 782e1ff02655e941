//! The queue between [`Group::append`](crate::Group::append) and Raft.
//!
//! Invariant: proposals reach Raft in call order, and each holds permits for its size until its
//! outcome is known, which bounds the queue and the uncommitted part of the log.

use std::sync::Arc;

use bytes::Bytes;
use openraft::errors::ClientWriteError;
use openraft::raft::ClientWriteResult;
use tidemark_repr::LogPosition;
use tidemark_runtime::task::Handle;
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
    replica: Arc<Replica>,
    sender: mpsc::UnboundedSender<Proposal>,
    capacity: Arc<Semaphore>,
    limit_bytes: u64,
}

impl ProposalQueue {
    pub fn start(runtime: &Handle, replica: Arc<Replica>) -> Self {
        let limit_bytes = replica.options.pending_bytes.min(u32::MAX.into());
        let (sender, receiver) = mpsc::unbounded_channel();
        runtime.spawn(submit_proposals(replica.clone(), receiver));
        Self { replica, sender, capacity: Arc::new(Semaphore::new(limit_bytes as usize)), limit_bytes }
    }

    /// Queues the proposal at once, and returns the future of its outcome.
    pub fn enqueue(&self, term: Term, payload: Bytes) -> impl Future<Output = Result<LogPosition>> + use<> {
        let queued = self.send_proposal(term, payload);
        let (mut status, election_timeout) = (self.replica.status.subscribe(), self.replica.get_election_timeout());
        // Raft usually reports the true outcome soon after a leader change, but not while it is
        // waiting for a failing disk.
        let expiry = async move {
            status.wait_for(|status| status.leading_term != Some(term)).await.ok();
            tokio::time::sleep(election_timeout).await;
        };
        async move {
            tokio::select! {
                biased;
                outcome = queued? => outcome.unwrap_or(Err(Error::OutcomeUnknown)),
                () = expiry => Err(Error::OutcomeUnknown),
            }
        }
    }

    fn send_proposal(&self, term: Term, payload: Bytes) -> Result<oneshot::Receiver<Result<LogPosition>>> {
        let status = self.replica.status.borrow();
        if status.leading_term != Some(term) {
            return Err(Error::NotLeader { leader: status.leader });
        }
        let permit = self.reserve_capacity(payload.len() as u64)?;
        let (outcome, receiver) = oneshot::channel();
        self.sender.send(Proposal { term, payload, outcome, permit }).map_err(|_| Error::Closed)?;
        Ok(receiver)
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
