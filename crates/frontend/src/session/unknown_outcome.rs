//! Commits whose outcome the session does not know.
//!
//! # Invariant
//!
//! After 40003, every statement of the session that uses a timestamp or the catalog sees the final outcome of that commit.
//!
//! No cut after the deadline of the last [admitted](CommitGate) attempt commits it, so the outcome is final at that
//! timestamp. The statement waits until the deadline is published, and raises the session floor to it. Elapsed time is no
//! substitute: a cut from before the deadline can be published after any delay. The attempt keeps running meanwhile, and if
//! it reports its outcome, the wait ends early.

use std::future::{pending, poll_fn};
use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, OptionFuture};
use tidemark_client::{CommitGate, ControlClient};
use tidemark_protocol::sessions::{Signal, SignalAuthority};
use tidemark_repr::{SqlError, SqlResult, SqlState, Timestamp, planted};
use tokio::sync::oneshot;

use super::Session;
use crate::server::Frontend;

/// Returns the timestamp of a commit once it is published.
type RunningCommit = BoxFuture<'static, SqlResult<Timestamp>>;

impl Session {
    /// Runs the commit that `start_commit` creates. The inner error is a refusal, and the outer one 40003 or an interruption
    /// before the first attempt.
    pub(super) async fn run_commit(
        &mut self,
        start_commit: impl FnOnce(Arc<Frontend>, Arc<CommitGate>) -> RunningCommit,
    ) -> SqlResult<SqlResult<()>> {
        assert!(self.timeline.pending_floor.is_none(), "a commit has a snapshot, which resolves the previous commit");
        let handle = self.connection.share_handle();
        let gate = Arc::new(CommitGate::new(move || handle.has_signal(Signal::Terminate)));
        let mut running = Some(start_commit(self.frontend.clone(), gate.clone()));
        // An interruption can unwind a poll. `running` keeps the future only if it may be polled again.
        let outcome = self.connection.wait_for(poll_fn(|context| {
            let mut commit = running.take().expect("a finished commit is not polled");
            let poll = commit.as_mut().poll(context);
            running = poll.is_pending().then_some(commit);
            poll
        }));
        let cause = match outcome.await {
            Ok(Ok(timestamp)) => {
                self.timeline.record_commit(timestamp);
                return Ok(Ok(()));
            }
            Ok(Err(refusal)) if refusal.state != SqlState::STATEMENT_COMPLETION_UNKNOWN => return Ok(Err(refusal)),
            Ok(Err(cause)) | Err(cause) => cause,
        };
        let Some(deadline) = gate.close_admission() else { return Err(cause) };
        let ((sender, receiver), control) = (oneshot::channel(), self.frontend.node.control.clone());
        tidemark_runtime::spawn(resolve_outcome(running, deadline, control, sender));
        self.timeline.pending_floor = Some((deadline, receiver));
        self.timeline.discard_oracle_answer();
        let message = format!("the outcome of the commit is unknown until timestamp {deadline}: {}", cause.message);
        let mut error = SqlError::new(SqlState::STATEMENT_COMPLETION_UNKNOWN, message);
        if let Some(detail) = &cause.detail {
            error = error.with_detail(detail.clone());
        }
        Err(error.with_hint(format!(
            "The next query of this session waits for the outcome. In another session, query AS OF {deadline}."
        )))
    }

    /// After 40003, waits until the outcome of that commit is published, and raises the floor to it.
    pub(super) async fn wait_for_unknown_outcome(&mut self) -> SqlResult<()> {
        let Some((deadline, receiver)) = &mut self.timeline.pending_floor else { return Ok(()) };
        let floor = Box::pin(self.connection.wait_for(receiver)).await.map_err(|error| {
            error.with_detail(format!(
                "The statement was waiting for the outcome of the previous commit, whose deadline is {deadline}."
            ))
        })?;
        self.timeline.pending_floor = None;
        self.timeline.raise_floor(floor.map_err(|_| SqlError::internal("the task of a commit has ended"))?);
        Ok(())
    }

    /// Terminates the session `process_id`, and returns whether it existed. In both cases its attempts have deadlines within
    /// one lifetime of this session's next read timestamp.
    pub(super) async fn terminate_session(&mut self, process_id: i32, authority: SignalAuthority) -> SqlResult<bool> {
        // The metadata must include the frontend of that session.
        self.ask_oracle().await?;
        let delivery = self.frontend.sessions.send_signal(process_id, Signal::Terminate, authority);
        let is_found = self.connection.wait_for(delivery).await??;
        if !is_found {
            // A paused process can still have the session. It starts attempts until its replacement or removal is published.
            self.wait_until_published(self.frontend.node.control.get_metadata().timestamp).await?;
        }
        self.timeline.discard_oracle_answer();
        Ok(is_found)
    }
}

/// Sends a published timestamp that reflects the final outcome of `commit`, unless its session ends first.
async fn resolve_outcome(
    commit: Option<RunningCommit>,
    deadline: Timestamp,
    control: ControlClient,
    mut floor_sender: oneshot::Sender<Timestamp>,
) {
    let lifetime = Duration::from_millis(deadline.saturating_sub(control.get_published().timestamp));
    let wait_for_report = async {
        match OptionFuture::from(commit).await {
            Some(Ok(timestamp)) => timestamp,
            Some(Err(refusal)) if refusal.state != SqlState::STATEMENT_COMPLETION_UNKNOWN => 0,
            _ => pending().await,
        }
    };
    let floor = tokio::select! {
        biased;
        () = floor_sender.closed() => return,
        floor = wait_for_report => floor,
        _ = control.wait_until_published(deadline) => deadline,
        () = tokio::time::sleep(lifetime), if planted::is_active("deadline-by-elapsed-time") => 0,
    };
    floor_sender.send(floor).ok();
}
