//! A state machine that is driven by the committed entries of a group.
#![allow(unused_variables)]

use bytes::Bytes;
use tidemark_repr::{LogPosition, NodeId};
use tokio::sync::watch;

use crate::{Group, Result, Term};

/// Deterministic state. The methods run on one task of the caller's runtime and must not block.
pub trait StateMachine: Send + 'static {
    /// The result of a command, returned to its proposer.
    type Output: Send + 'static;

    /// Applies a committed command. Commands arrive once each, in log order.
    fn apply_command(&mut self, position: LogPosition, command: &[u8]) -> Self::Output;

    /// Serializes the state.
    fn save_snapshot(&mut self) -> Vec<u8>;

    /// Replaces the state with the result of an earlier [`StateMachine::save_snapshot`].
    fn restore_snapshot(&mut self, snapshot: &[u8]) -> anyhow::Result<()>;
}

/// Who leads a [`ReplicatedMachine`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Leadership {
    /// The last known leader.
    pub leader: Option<NodeId>,
    /// Set while this replica leads and has applied all commands of earlier terms.
    pub leading_term: Option<Term>,
}

/// Applies a group's commands to a [`StateMachine`] with the output type `Output`, and snapshots
/// it. Clones share the machine.
pub struct ReplicatedMachine<Output> {
    output: std::marker::PhantomData<fn() -> Output>,
}

impl<Output> Clone for ReplicatedMachine<Output> {
    fn clone(&self) -> Self {
        todo!()
    }
}

impl<Output: Send + 'static> ReplicatedMachine<Output> {
    /// Restores `machine` from the group's snapshot and applies commands until the group is
    /// closed. It takes a snapshot after every `snapshot_interval` entries.
    pub async fn start(
        group: Group,
        machine: impl StateMachine<Output = Output>,
        snapshot_interval: u64,
    ) -> Result<Self> {
        todo!()
    }

    /// Appends `command` if this replica still leads in `term`, in call order and before the
    /// future is polled. The future resolves once the command has been applied locally.
    pub fn propose(
        &self,
        term: Term,
        command: Bytes,
    ) -> impl Future<Output = Result<Output>> + Send + use<Output> {
        async { todo!() }
    }

    /// Waits until the local machine has applied every command that was committed before the call.
    /// It works on any replica, and retries until a leader answers or the group is closed.
    pub async fn wait_until_current(&self) -> Result<()> {
        todo!()
    }

    /// Watches the leadership.
    pub fn watch_leadership(&self) -> watch::Receiver<Leadership> {
        todo!()
    }

    /// Returns the underlying group.
    pub fn get_group(&self) -> &Group {
        todo!()
    }
}
