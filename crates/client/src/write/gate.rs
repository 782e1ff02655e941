//! Admission of the attempts of one commit, which bounds when it can take effect.
//!
//! # Invariant
//!
//! Let `t` be a read timestamp from after a session was terminated, or after the replacement or removal of its frontend was
//! published. Then no attempt of that session has a deadline above `t` plus its lifetime, however long any step was paused.
//!
//! An attempt first chooses its deadline from a base timestamp. The gate waits until that timestamp and its metadata are
//! known to be published, and only then checks the session and the registration. If both are intact, the base precedes `t`.
//! The same holds for a client of a transaction pool, whose termination is part of that metadata.

use parking_lot::Mutex;
use tidemark_catalog::metadata::Metadata;
use tidemark_repr::{SqlError, SqlResult, SqlState, Timestamp};
use tokio::time::{Instant, timeout_at};

use crate::ControlClient;

#[derive(Default)]
struct GateState {
    last_deadline: Option<Timestamp>,
    is_closed: bool,
}

/// Admits the attempts of one commit of a session, and records their deadlines.
pub struct CommitGate {
    is_terminated: Box<dyn Fn(&Metadata) -> bool + Send + Sync>,
    state: Mutex<GateState>,
}

impl CommitGate {
    /// Creates a gate that admits no attempt once the session `is_terminated`.
    pub fn new(is_terminated: impl Fn(&Metadata) -> bool + Send + Sync + 'static) -> Self {
        Self { is_terminated: Box::new(is_terminated), state: Mutex::default() }
    }

    /// Refuses all further attempts, and returns the deadline of the last one, if any has started. An attempt starts only
    /// when the earlier ones cannot commit, so no cut after that deadline has the transaction.
    pub fn close_admission(&self) -> Option<Timestamp> {
        let mut state = self.state.lock();
        state.is_closed = true;
        state.last_deadline
    }

    /// Admits an attempt whose `deadline` derives from `base_timestamp`, or fails with 57P03. It waits at most until `expiry`.
    pub(crate) async fn admit_attempt(
        &self,
        control: &ControlClient,
        base_timestamp: Timestamp,
        deadline: Timestamp,
        expiry: Instant,
    ) -> SqlResult<()> {
        let build_error = |cause: &str| SqlError::new(SqlState::CANNOT_CONNECT_NOW, format!("cannot commit: {cause}"));
        let metadata = timeout_at(expiry, async {
            control.wait_for_metadata(control.wait_until_published(base_timestamp).await.metadata_version).await
        });
        let metadata = metadata.await.map_err(|_| {
            build_error(&format!("this frontend has not received the publication of timestamp {base_timestamp}"))
        })?;
        if metadata.get_node(control.get_node_id()).is_none_or(|node| node.incarnation > control.get_incarnation()) {
            return Err(build_error("this frontend has left the deployment").with_hint("Connect to another frontend."));
        }
        let mut state = self.state.lock();
        if state.is_closed || (self.is_terminated)(&metadata) {
            return Err(build_error("the session has ended"));
        }
        state.last_deadline = Some(deadline);
        Ok(())
    }
}
