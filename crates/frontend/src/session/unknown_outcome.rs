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
use tidemark_catalog::metadata::{Metadata, Termination};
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
        let (handle, is_terminated) = (self.connection.share_handle(), self.build_termination_test());
        let gate =
            Arc::new(CommitGate::new(move |metadata| handle.has_signal(Signal::Terminate) || is_terminated(metadata)));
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
            Ok(Err(refusal)) if refusal.state != SqlState::STATEMENT_COMPLETION_UNKNOWN => {
                return Box::pin(self.end_terminated_client()).await.map(|()| Err(refusal));
            }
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

    /// Terminates the session `process_id`, adds the call to `terminations`, and returns whether the session existed.
    pub(super) async fn terminate_session(
        &mut self,
        process_id: i32,
        authority: SignalAuthority,
        terminations: &mut Vec<Termination>,
    ) -> SqlResult<bool> {
        // The metadata must include the frontend of that session.
        self.ask_oracle().await?;
        let role_oid = if let SignalAuthority::Role(role) = &authority { Some(role.oid) } else { None };
        terminations.push(Termination { process_id, role_oid });
        // A client is known by its session user, which the caller could become with `SET ROLE NONE`.
        let (user, metadata) =
            (self.settings.bind_context.user.get_session_user(), self.frontend.node.control.get_metadata());
        if role_oid.is_some_and(|oid| oid != user.oid) {
            let is_superuser = metadata.catalog.contains_role(user) && metadata.catalog.is_superuser(&user.name);
            terminations.push(Termination { process_id, role_oid: (!is_superuser).then_some(user.oid) });
        }
        let delivery = self.frontend.sessions.send_signal(process_id, Signal::Terminate, authority);
        self.connection.wait_for(delivery).await?
    }

    /// Publishes `terminations`. The attempts of their sessions, and of those sessions' clients elsewhere in a transaction
    /// pool, then have deadlines within one lifetime of this session's next read timestamp.
    ///
    /// A paused process can still have a session that was not found. Its replacement or removal is in an earlier cut.
    pub(super) async fn publish_terminations(&mut self, terminations: &[Termination]) -> SqlResult<()> {
        let recording = self.frontend.node.control.record_terminations(terminations);
        self.connection.wait_for(recording).await?.map_err(|cause| {
            SqlError::new(SqlState::CANNOT_CONNECT_NOW, format!("cannot record the termination: {}", cause.message))
        })?;
        self.timeline.discard_oracle_answer();
        Ok(())
    }

    /// Returns a test of whether a metadata version terminates the present client through another session of its pool.
    fn build_termination_test(&self) -> impl Fn(&Metadata) -> bool + Send + Sync + use<> {
        let own_id = self.connection.get_handle().process_id;
        // A signal reaches a client that has identified only this session.
        let identity = self.settings.client_identity.filter(|identity| identity.process_ids != [own_id; 2]);
        let client = identity.map(|identity| (identity, self.settings.bind_context.user.get_session_user().clone()));
        move |metadata| {
            client.as_ref().is_some_and(|(identity, user)| {
                metadata.terminations.may_contain(&identity.process_ids, user, identity.start_timestamp)
            })
        }
    }

    /// Ends the session if its client is terminated. The pool then disconnects that client, which could never commit again.
    async fn end_terminated_client(&mut self) -> SqlResult<()> {
        if !self.build_termination_test()(&self.frontend.node.control.get_metadata()) {
            return Ok(());
        }
        let process_id = self.connection.get_handle().process_id;
        self.frontend.sessions.send_signal(process_id, Signal::Terminate, SignalAuthority::Superuser).await?;
        self.connection.check_interruptions()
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
