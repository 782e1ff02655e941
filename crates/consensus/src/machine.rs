//! A state machine that is driven by the committed entries of a group.
//!
//! Each entry is an eight-byte token followed by the command. The token routes the output to the
//! proposer, which may not know the entry's position yet when it is applied.

use std::collections::HashMap;
use std::io::{self, Read, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use parking_lot::Mutex;
use tidemark_repr::{LogPosition, NodeId};
use tidemark_runtime::timing::RETRY_INTERVAL;
use tokio::sync::{oneshot, watch};
use tokio::task::JoinHandle;

use crate::replica::run_blocking;
use crate::{Entry, Error, Group, Result, Snapshot, Term};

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
    group: Group,
    state: Arc<MachineState<Output>>,
}

struct MachineState<Output> {
    next_token: AtomicU64,
    waiters: Mutex<HashMap<u64, oneshot::Sender<Output>>>,
    applied: watch::Sender<Option<LogPosition>>,
    leadership: watch::Sender<Leadership>,
}

/// Unregisters a proposer when its future is dropped.
struct WaiterGuard<Output> {
    state: Arc<MachineState<Output>>,
    token: u64,
}

impl<Output> Drop for WaiterGuard<Output> {
    fn drop(&mut self) {
        self.state.waiters.lock().remove(&self.token);
    }
}

impl<Output> Clone for ReplicatedMachine<Output> {
    fn clone(&self) -> Self {
        Self { group: self.group.clone(), state: self.state.clone() }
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
        let state = Arc::new(MachineState {
            // A random start keeps the tokens of different processes apart.
            next_token: AtomicU64::new(rand::random()),
            waiters: Mutex::default(),
            applied: watch::Sender::new(None),
            leadership: watch::Sender::default(),
        });
        let mut applier = Applier {
            group: group.clone(),
            state: state.clone(),
            machine,
            snapshot_interval,
            snapshot_index: 0,
            snapshot_task: None,
        };
        applier.restore_snapshot().await?;
        tidemark_runtime::spawn(applier.apply_until_closed());
        Ok(Self { group, state })
    }

    /// Appends `command` if this replica still leads in `term`, in call order and before the
    /// future is polled. The future resolves once the command has been applied locally.
    pub fn propose(&self, term: Term, command: Bytes) -> impl Future<Output = Result<Output>> + Send + use<Output> {
        let token = self.state.next_token.fetch_add(1, Ordering::Relaxed);
        let (sender, output) = oneshot::channel();
        self.state.waiters.lock().insert(token, sender);
        let waiter = WaiterGuard { state: self.state.clone(), token };
        let commit = self.group.append(term, [&token.to_le_bytes(), &command[..]].concat().into());
        let replica = self.group.replica.clone();
        async move {
            let _waiter = waiter;
            commit.await?;
            replica.run_until_closed(output).await.ok().and_then(Result::ok).ok_or(Error::OutcomeUnknown)
        }
    }

    /// Waits until the local machine has applied every command that was committed before the call.
    /// It works on any replica, and retries until a leader answers or the group is closed.
    pub async fn wait_until_current(&self) -> Result<()> {
        let catch_up = async {
            let position = loop {
                match self.group.confirm_committed().await {
                    Ok(position) => break position,
                    Err(_) => tokio::time::sleep(RETRY_INTERVAL).await,
                }
            };
            self.state.applied.subscribe().wait_for(|applied| *applied >= Some(position)).await.ok();
        };
        self.group.replica.run_until_closed(catch_up).await
    }

    /// Watches the leadership.
    pub fn watch_leadership(&self) -> watch::Receiver<Leadership> {
        self.state.leadership.subscribe()
    }

    /// Returns the underlying group.
    pub fn get_group(&self) -> &Group {
        &self.group
    }
}

/// The task that owns the machine.
struct Applier<Machine: StateMachine> {
    group: Group,
    state: Arc<MachineState<Machine::Output>>,
    machine: Machine,
    snapshot_interval: u64,
    /// The index of the last snapshot that was restored or started.
    snapshot_index: u64,
    snapshot_task: Option<JoinHandle<()>>,
}

impl<Machine: StateMachine> Applier<Machine> {
    async fn apply_until_closed(mut self) {
        let replica = self.group.replica.clone();
        if let Ok(Err(error)) = replica.run_until_closed(self.apply_commits()).await {
            replica.fail(format!("cannot apply the log: {error}"));
        }
        self.state.leadership.send_replace(Leadership::default());
    }

    async fn apply_commits(&mut self) -> Result<()> {
        let mut committed = self.group.watch_committed();
        let mut status = self.group.watch_status();
        loop {
            self.publish_leadership();
            let through = *committed.borrow_and_update();
            let applied = *self.state.applied.borrow();
            let Some(through) = through.filter(|_| through > applied) else {
                tokio::select! {
                    _ = committed.changed() => continue,
                    _ = status.changed() => continue,
                }
            };
            let first_index = applied.map_or(0, |applied| applied.index + 1);
            match self.group.read_entries(first_index, through).await {
                Err(Error::Compacted { .. }) => self.restore_snapshot().await?,
                result => self.apply_entries(&result?),
            }
            tokio::task::consume_budget().await;
        }
    }

    fn publish_leadership(&self) {
        let applied_term = self.state.applied.borrow().map(Term::from_position);
        let status = self.group.replica.status.borrow();
        let leading_term = status.leading_term.filter(|term| Some(*term) == applied_term);
        let leadership = Leadership { leader: status.leader, leading_term };
        self.state.leadership.send_if_modified(|current| std::mem::replace(current, leadership) != leadership);
    }

    fn apply_entries(&mut self, entries: &[Entry]) {
        for Entry { position, payload } in entries {
            let Some((token, command)) = payload.as_ref().and_then(|payload| payload.split_first_chunk()) else {
                continue;
            };
            let output = self.machine.apply_command(*position, command);
            if let Some(waiter) = self.state.waiters.lock().remove(&u64::from_le_bytes(*token)) {
                waiter.send(output).ok();
            }
        }
        if let Some(last) = entries.last() {
            self.state.applied.send_replace(Some(last.position));
            let is_due = last.position.index - self.snapshot_index >= self.snapshot_interval
                || self.group.is_snapshot_corrupt()
                || self.group.is_snapshot_requested();
            if is_due && self.snapshot_task.as_ref().is_none_or(JoinHandle::is_finished) {
                self.start_snapshot(last.position);
            }
        }
    }

    fn start_snapshot(&mut self, position: LogPosition) {
        self.snapshot_index = position.index;
        let (group, bytes) = (self.group.clone(), self.machine.save_snapshot());
        self.snapshot_task = Some(tidemark_runtime::spawn(async move {
            if let Err(error) = save_snapshot(&group, position, bytes).await {
                tracing::warn!(group = %group.replica.id, %error, "cannot save a snapshot");
            }
        }));
    }

    async fn restore_snapshot(&mut self) -> Result<()> {
        let Some(Snapshot { position, mut file }) = self.group.open_snapshot().await? else {
            return Ok(());
        };
        let bytes = run_blocking(move || {
            let mut bytes = Vec::new();
            file.read_to_end(&mut bytes).map(|_| bytes)
        })
        .await?;
        self.machine.restore_snapshot(&bytes).map_err(|error| {
            io::Error::other(format!("cannot restore the snapshot at index {}: {error:#}", position.index))
        })?;
        // The snapshot may cover their commands, whose outputs are then never computed.
        self.state.waiters.lock().clear();
        self.snapshot_index = position.index;
        self.state.applied.send_replace(Some(position));
        Ok(())
    }
}

async fn save_snapshot(group: &Group, position: LogPosition, bytes: Vec<u8>) -> Result<()> {
    let mut file = group.create_snapshot_file().await?;
    let file = run_blocking(move || file.write_all(&bytes).map(|()| file)).await?;
    group.register_snapshot(position, file).await
}
