//! The adapter between the Raft group and the replicated state.

use std::sync::Arc;

use parking_lot::RwLock;
use tidemark_consensus::StateMachine;
use tidemark_repr::LogPosition;

use crate::cluster_version::adopt_version;
use crate::state::State;
use crate::stored::decode_command;

/// Applies commands to a state that the rest of the coordinator reads.
#[derive(Clone, Default)]
pub(crate) struct SharedState {
    pub(crate) state: Arc<RwLock<State>>,
}

/// A replica that cannot apply a committed command must not continue with a different state.
fn exit_on_divergence<T>(result: anyhow::Result<T>, action: std::fmt::Arguments) -> T {
    result.unwrap_or_else(|error| {
        tracing::error!("cannot {action}: {error:#}");
        tidemark_runtime::process::exit(1)
    })
}

impl StateMachine for SharedState {
    type Output = bool;

    fn apply_command(&mut self, position: LogPosition, command: &[u8]) -> bool {
        let result = decode_command(command).and_then(|command| {
            let mut state = self.state.write();
            let is_applied = state.apply_command(&command)?;
            adopt_version(&state.metadata).map(|()| is_applied)
        });
        exit_on_divergence(result, format_args!("apply the command at index {}", position.index))
    }

    fn save_snapshot(&mut self) -> Vec<u8> {
        exit_on_divergence(self.state.read().encode(), format_args!("encode a snapshot"))
    }

    fn restore_snapshot(&mut self, snapshot: &[u8]) -> anyhow::Result<()> {
        let state = State::decode(snapshot)?;
        adopt_version(&state.metadata)?;
        *self.state.write() = state;
        Ok(())
    }
}
