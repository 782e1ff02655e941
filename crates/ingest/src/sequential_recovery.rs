//! Lets the logs that have not fitted the memory at a worker's start recover alone, one after the other. It does no I/O.
//!
//! A recovery needs the memory of the largest state since the checkpoint. Other logs may have taken what later deletions have
//! freed, so that all logs fit at present, but not during their replays. A log that has recovered alone takes a checkpoint of its
//! current rows. This happens at most once in a process, because it stops the worker's other replicas.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use tidemark_repr::LogId;
use tokio::time::Instant;

/// How long the other replicas may keep loading after the first failure. More may fail, and none should lose its turn.
const START_TIMEOUT: Duration = Duration::from_secs(10);
/// A turn ends after this long without progress, as when the replica waits for its peers.
const LOADING_TIMEOUT: Duration = Duration::from_secs(20);
const CHECKPOINT_TIMEOUT: Duration = Duration::from_secs(120);

/// How far a running replica has come since its start.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RecoveryState {
    /// `progress` grows with each row and each cut.
    Loading { progress: u64 },
    /// It serves, and a restart would need more memory than its rows.
    Checkpointing,
    /// It serves.
    Complete,
}

/// The turns of one worker.
#[derive(Default)]
pub struct SequentialRecovery {
    /// The logs of the worker's start that are neither complete nor have failed. `None` until they are known.
    loading_logs: Option<BTreeSet<LogId>>,
    /// The first has the turn, once they have begun.
    failed_logs: VecDeque<LogId>,
    first_failure_at: Option<Instant>,
    /// The state of the replica that has the turn, and since when it has had that state.
    turn: Option<(Option<RecoveryState>, Instant)>,
}

impl SequentialRecovery {
    /// Records that the replica of `log` has stopped in `state`.
    pub fn record_failure(&mut self, log: LogId, state: RecoveryState, lacks_memory: bool) {
        if self.turn.is_some() {
            if self.failed_logs.front() == Some(&log) {
                self.end_turn();
            }
        } else if self.loading_logs.as_mut().is_some_and(|logs| logs.remove(&log))
            && lacks_memory
            && matches!(state, RecoveryState::Loading { .. })
        {
            self.failed_logs.push_back(log);
            self.first_failure_at.get_or_insert_with(Instant::now);
        }
    }

    fn end_turn(&mut self) {
        self.failed_logs.pop_front();
        self.turn = (!self.failed_logs.is_empty()).then(|| (None, Instant::now()));
    }

    /// Returns the only log that may have a replica now, if there is such a restriction. `states` has the running replicas.
    pub fn choose_exclusive_log(
        &mut self,
        assigned: &BTreeSet<LogId>,
        states: &BTreeMap<LogId, RecoveryState>,
    ) -> Option<LogId> {
        let loading_logs = self.loading_logs.get_or_insert_with(|| assigned.clone());
        let is_complete = |log: &LogId| states.get(log) == Some(&RecoveryState::Complete);
        let is_serving =
            |log: &LogId| states.get(log).is_some_and(|state| !matches!(state, RecoveryState::Loading { .. }));
        loading_logs.retain(|log| assigned.contains(log) && !is_complete(log));
        let Some((known_state, known_at)) = &mut self.turn else {
            let is_due = loading_logs.is_empty() || self.first_failure_at?.elapsed() >= START_TIMEOUT;
            self.failed_logs.retain(|log| assigned.contains(log) && assigned.len() > 1 && !is_serving(log));
            let log = *self.failed_logs.front().filter(|_| is_due)?;
            // Their next start could need more memory than they have now.
            self.failed_logs.extend(std::mem::take(loading_logs));
            self.turn = Some((None, Instant::now()));
            return Some(log);
        };
        let log = self.failed_logs[0];
        let state = states.get(&log).copied();
        if std::mem::replace(known_state, state) != state {
            *known_at = Instant::now();
        }
        let is_over = match state {
            Some(RecoveryState::Complete) => true,
            // The last replica keeps running.
            Some(RecoveryState::Checkpointing) => {
                self.failed_logs.len() == 1 || known_at.elapsed() >= CHECKPOINT_TIMEOUT
            }
            _ => known_at.elapsed() >= LOADING_TIMEOUT || !assigned.contains(&log),
        };
        if is_over {
            self.end_turn();
        }
        self.failed_logs.front().copied()
    }
}

#[cfg(test)]
mod tests {
    use super::RecoveryState::*;
    use super::*;

    const LOADING: RecoveryState = Loading { progress: 0 };

    fn choose_log(recovery: &mut SequentialRecovery, states: &[(u32, RecoveryState)]) -> Option<u32> {
        let states = states.iter().map(|&(log, state)| (LogId(log), state)).collect();
        recovery.choose_exclusive_log(&(0..3).map(LogId).collect(), &states).map(|log| log.0)
    }

    #[tokio::test(start_paused = true)]
    async fn a_log_that_is_stopped_before_its_checkpoint_gets_a_turn_too() {
        let mut recovery = SequentialRecovery::default();
        assert_eq!(choose_log(&mut recovery, &[]), None);
        recovery.record_failure(LogId(2), LOADING, true);
        assert_eq!(choose_log(&mut recovery, &[(0, Checkpointing), (1, Complete)]), None);
        tokio::time::sleep(START_TIMEOUT).await;
        assert_eq!(choose_log(&mut recovery, &[(0, Checkpointing), (1, Complete)]), Some(2));
        assert_eq!(choose_log(&mut recovery, &[(2, Complete)]), Some(0));
        assert_eq!(choose_log(&mut recovery, &[(0, Checkpointing)]), None);
    }

    #[tokio::test(start_paused = true)]
    async fn each_log_that_fails_at_the_start_gets_one_turn() {
        let mut recovery = SequentialRecovery::default();
        assert_eq!(choose_log(&mut recovery, &[]), None);
        recovery.record_failure(LogId(1), LOADING, true);
        assert_eq!(choose_log(&mut recovery, &[(0, LOADING), (2, Complete)]), None);
        recovery.record_failure(LogId(0), LOADING, true);
        assert_eq!(choose_log(&mut recovery, &[(2, Complete)]), Some(1));
        assert_eq!(choose_log(&mut recovery, &[(1, Checkpointing)]), Some(1));
        assert_eq!(choose_log(&mut recovery, &[(1, Complete)]), Some(0));
        assert_eq!(choose_log(&mut recovery, &[(0, LOADING)]), Some(0));
        tokio::time::sleep(LOADING_TIMEOUT).await;
        assert_eq!(choose_log(&mut recovery, &[(0, LOADING)]), None);
        (0..3).for_each(|log| recovery.record_failure(LogId(log), LOADING, true));
        assert_eq!(choose_log(&mut recovery, &[]), None);
    }
}
