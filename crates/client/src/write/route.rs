//! Finding the leader of a log, and delivering submissions to it across leader changes.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tidemark_protocol::write::{Submission, SubmissionKind, WriteOperation, WriteRequest, WriteResponse};
use tidemark_repr::{LogId, NodeId, Timestamp};
use tidemark_runtime::timing::{CALL_TIMEOUT, RETRY_INTERVAL};
use tidemark_runtime::{RpcClient, RpcError, RpcPool};
use tidemark_timeline::TransactionId;
use tokio::sync::{Notify, watch};
use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::ControlClient;

/// The connections to all ingest workers.
pub(super) struct Workers {
    pub control: ControlClient,
    pub pool: RpcPool<WriteRequest, WriteResponse>,
}

impl Workers {
    pub async fn call_node(&self, node: NodeId, request: WriteRequest) -> Result<WriteResponse, RpcError> {
        let client = self.find_client(node);
        client.ok_or_else(|| RpcError::NotSent(format!("node {node} is not registered")))?.call(request).await
    }

    fn find_client(&self, node: NodeId) -> Option<Arc<RpcClient<WriteRequest, WriteResponse>>> {
        self.control.get_metadata().get_node(node).map(|node| self.pool.get_client(&node.address))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Leader {
    term: u64,
    node: NodeId,
}

/// Tracks whether an unanswered copy of a submission may still take effect.
///
/// A copy can only be appended in the term that it names, and the leader of a later term knows every
/// entry of earlier terms that will ever commit. So that leader's rejection is final, while a
/// rejection in the same term is not: the lost copy may still be on its way.
#[derive(Debug, Default)]
struct UnansweredCopies {
    latest_term: Option<u64>,
}

impl UnansweredCopies {
    fn record_copy(&mut self, term: u64) {
        self.latest_term = self.latest_term.max(Some(term));
    }

    /// Returns what `response` from the leader of `term` proves about all copies.
    fn interpret_response(&self, response: WriteResponse, term: u64) -> Delivery {
        match response {
            WriteResponse::Forgotten if self.latest_term.is_none() => Delivery::Answered(WriteResponse::Aborted),
            WriteResponse::Forgotten => Delivery::Unknown,
            WriteResponse::Conflict | WriteResponse::Refused(_) | WriteResponse::StageLost
                if self.latest_term >= Some(term) =>
            {
                Delivery::Unknown
            }
            response => Delivery::Answered(response),
        }
    }
}

/// The result of [`LogRoute::deliver_submission`].
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Delivery {
    /// A response that holds for every copy that was sent.
    Answered(WriteResponse),
    /// No leader was found in time, and no copy can take effect.
    Undelivered,
    /// A copy may have been appended.
    Unknown,
}

struct RouteState {
    log: LogId,
    workers: Arc<Workers>,
    leader: watch::Sender<Option<Leader>>,
    search_request: Notify,
}

/// The path to the current leader of one log.
pub(super) struct LogRoute {
    state: Arc<RouteState>,
    search_task: AbortHandle,
}

impl Drop for LogRoute {
    fn drop(&mut self) {
        self.search_task.abort();
    }
}

impl LogRoute {
    pub fn new(log: LogId, workers: Arc<Workers>) -> Self {
        let leader = watch::Sender::new(None);
        let state = Arc::new(RouteState { log, workers, leader, search_request: Notify::new() });
        Self { search_task: tidemark_runtime::spawn(state.clone().run_searches()).abort_handle(), state }
    }

    /// Sends `submission` to each successive leader until one answers or `expiry` passes.
    pub async fn deliver_submission(&self, submission: &Submission, expiry: Instant) -> Delivery {
        // Only a commit takes effect without a further request of this client.
        let deadline = (submission.kind == SubmissionKind::Commit).then_some(submission.id.deadline);
        let build_operation = |term| WriteOperation::Submit { term, submission: submission.clone() };
        self.deliver_operation(build_operation, deadline, expiry).await
    }

    /// With a `deadline`, it sends the operation again after a rejection that is not final. The cut that passes the
    /// deadline decides every copy, and the leader then answers with that outcome.
    async fn deliver_operation(
        &self,
        build_operation: impl Fn(u64) -> WriteOperation,
        deadline: Option<Timestamp>,
        expiry: Instant,
    ) -> Delivery {
        let state = &self.state;
        let mut unanswered = UnansweredCopies::default();
        while Instant::now() < expiry {
            let Some(leader) = *state.leader.borrow() else {
                state.search_request.notify_one();
                timeout(state.get_search_interval(), state.leader.subscribe().wait_for(Option::is_some)).await.ok();
                continue;
            };
            let result = tokio::select! {
                biased;
                result = state.call_node(leader.node, build_operation(leader.term)) => Some(result),
                () = state.wait_for_successor(leader, expiry) => None,
            };
            match result {
                Some(Ok(WriteResponse::NotLeader) | Err(RpcError::NotSent(_))) => state.forget_leader(leader),
                Some(Ok(WriteResponse::Interrupted) | Err(RpcError::Disconnected(_))) => {
                    unanswered.record_copy(leader.term);
                    state.forget_leader(leader);
                }
                None => unanswered.record_copy(leader.term),
                Some(Ok(response)) => {
                    let is_forgotten = response == WriteResponse::Forgotten;
                    match (unanswered.interpret_response(response, leader.term), deadline) {
                        (Delivery::Unknown, Some(deadline)) if !is_forgotten => {
                            timeout_at(expiry, state.workers.control.wait_until_published(deadline)).await.ok();
                            sleep(RETRY_INTERVAL).await;
                        }
                        (delivery, _) => return delivery,
                    }
                }
            }
        }
        unanswered.latest_term.map_or(Delivery::Undelivered, |_| Delivery::Unknown)
    }

    /// Releases the prepare `id`, also for later leaders. If that fails until `expiry`, the prepare's deadline does it.
    pub async fn abort_prepare(&self, id: TransactionId, expiry: Instant) {
        self.deliver_operation(|_| WriteOperation::Abort(id), None, expiry).await;
    }
}

impl RouteState {
    async fn call_node(&self, node: NodeId, operation: WriteOperation) -> Result<WriteResponse, RpcError> {
        self.workers.call_node(node, WriteRequest { log: self.log, operation }).await
    }

    /// Returns how long a submission or a probe stays unanswered before the next search for a leader starts.
    fn get_stall_timeout(&self) -> Duration {
        Duration::from_millis(self.workers.control.get_pace().get_stall_timeout_ms())
    }

    /// Returns the pause between two searches.
    fn get_search_interval(&self) -> Duration {
        Duration::from_millis(self.workers.control.get_pace().interval_ms)
    }

    fn forget_leader(&self, leader: Leader) {
        self.leader.send_if_modified(|current| current.take_if(|current| *current == leader).is_some());
    }

    /// Returns once another leader than `leader` is known, or after `expiry`.
    async fn wait_for_successor(&self, leader: Leader, expiry: Instant) {
        let mut leaders = self.leader.subscribe();
        while Instant::now() < expiry {
            let successor = leaders.wait_for(|current| current.is_some_and(|current| current != leader));
            if timeout(self.get_stall_timeout(), successor).await.is_ok() {
                return;
            }
            self.search_request.notify_one();
        }
    }

    /// Searches on request, so any number of waiting submissions cause one probe per replica. A slow
    /// probe outlives its search: it does not delay the next one, and its answer still counts.
    async fn run_searches(self: Arc<Self>) {
        loop {
            self.search_request.notified().await;
            let metadata = self.workers.control.get_metadata();
            let logs = metadata.logs.get(&self.log).into_iter();
            let nodes = logs.flat_map(|log| log.replicas.iter().chain(&log.retiring));
            let probes =
                nodes.map(|&node| tidemark_runtime::spawn(timeout(CALL_TIMEOUT, self.clone().probe_node(node))));
            timeout(self.get_stall_timeout(), probes.collect::<FuturesUnordered<_>>().count()).await.ok();
            sleep(self.get_search_interval()).await;
        }
    }

    async fn probe_node(self: Arc<Self>, node: NodeId) {
        // In a queue of probes, each would start its dial just before its timeout, and none would complete a slow handshake.
        if self.workers.find_client(node).is_some_and(|client| client.is_connecting()) {
            return;
        }
        if let Ok(WriteResponse::Leading(term)) = self.call_node(node, WriteOperation::GetLeadingTerm).await {
            self.leader.send_if_modified(|current| {
                let is_newer = current.is_none_or(|current| current.term < term);
                if is_newer {
                    *current = Some(Leader { term, node });
                }
                is_newer
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rejection_is_final_only_from_a_term_after_every_unanswered_copy() {
        let mut unanswered = UnansweredCopies::default();
        let conflict = Delivery::Answered(WriteResponse::Conflict);
        assert_eq!(unanswered.interpret_response(WriteResponse::Conflict, 5), conflict);
        unanswered.record_copy(5);
        unanswered.record_copy(3);
        assert_eq!(unanswered.interpret_response(WriteResponse::Conflict, 4), Delivery::Unknown);
        assert_eq!(unanswered.interpret_response(WriteResponse::Conflict, 5), Delivery::Unknown);
        assert_eq!(unanswered.interpret_response(WriteResponse::Conflict, 6), conflict);
    }

    #[test]
    fn a_forgotten_outcome_is_unknown_only_after_an_unanswered_copy() {
        let mut unanswered = UnansweredCopies::default();
        let aborted = Delivery::Answered(WriteResponse::Aborted);
        assert_eq!(unanswered.interpret_response(WriteResponse::Forgotten, 5), aborted);
        unanswered.record_copy(5);
        assert_eq!(unanswered.interpret_response(WriteResponse::Forgotten, 6), Delivery::Unknown);
        assert_eq!(unanswered.interpret_response(WriteResponse::Aborted, 5), aborted);
    }
}
