//! The slots of one priority: who has them, who waits for them, and which thread wakes.
//!
//! A cut wakes most views of a worker at once, and most steps take microseconds, so a thread that has a slot keeps it for
//! the next poll in the queue. Threads without a task are *spare*.
//!
//! **Invariant:** while a claim is queued, one spare thread is the *standby* or has been asked to be. The standby serves
//! the next claim when [`State::find_due_time`] says so, and appoints a successor if that claim needs its thread.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use tokio::time::Instant;

use super::PoolConfig;
use super::task::Runnable;
use crate::thread::Condvar;

/// How long a spare thread lives, unless it is the last.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);

/// If no slot has changed hands for the time of several quotas, their holders wait for a lock or for a core, or are in an
/// indivisible operation. One more task then runs, so that the pool cannot deadlock and no claim waits without a bound.
const STALL_TIMEOUT: Duration = Duration::from_millis(5);

/// While this many polls are suspended, others keep their slot. A burst of thousands of steps of a few quotas each would
/// otherwise start a thread for every one.
const MAX_SUSPENDED_COUNT: usize = 256;

/// A priority keeps this fraction of its slots, and at least one, however many the preceding one uses.
const RESERVED_SLOT_DIVISOR: usize = 4;

/// A thread that waits for a slot in the middle of a poll.
#[derive(Default)]
struct SuspendedPoll {
    has_slot: AtomicBool,
    signal: Condvar,
}

enum Claimant {
    New(Runnable),
    Suspended(Arc<SuspendedPoll>),
}

/// A request for a slot.
struct Claim {
    claimant: Claimant,
    /// Orders the claims of both queues.
    sequence_number: u64,
    queued_at: Instant,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Standby {
    Vacant,
    Requested,
    Present,
}

struct State {
    max_slot_count: usize,
    /// The `shared_running_count` of the priority to which this one leaves its slots.
    preceding_running_count: Option<Arc<AtomicUsize>>,
    batch_delay: Duration,
    /// The threads that have a slot. It exceeds `max_slot_count` only after [`STALL_TIMEOUT`].
    running_count: usize,
    /// A copy of `running_count`. Its reader is not notified of a decrease, and sees it within [`STALL_TIMEOUT`].
    shared_running_count: Arc<AtomicUsize>,
    prompt_claims: VecDeque<Claim>,
    batched_claims: VecDeque<Claim>,
    claim_count: u64,
    suspended_count: usize,
    standby: Standby,
    /// Includes the threads that are starting.
    spare_count: usize,
    /// Whether the start of a spare thread has failed and must be repeated.
    has_refused_start: bool,
    /// The signal of each idle thread. The latest is woken first: its stack and its allocator's pages are
    /// still in the cache, and the threads that a burst has added can expire.
    idle_signals: Vec<Arc<Condvar>>,
    last_grant_at: Instant,
    last_growth_at: Instant,
}

impl State {
    fn get_slot_count(&self) -> usize {
        let preceding_count = self.preceding_running_count.as_ref().map_or(0, |count| count.load(Ordering::Relaxed));
        self.max_slot_count.saturating_sub(preceding_count).max(self.max_slot_count.div_ceil(RESERVED_SLOT_DIVISOR))
    }

    fn occupy_slot(&mut self) {
        self.running_count += 1;
        self.shared_running_count.store(self.running_count, Ordering::Relaxed);
    }

    fn vacate_slot(&mut self) {
        self.running_count -= 1;
        self.shared_running_count.store(self.running_count, Ordering::Relaxed);
    }

    fn has_claims(&self) -> bool {
        !self.prompt_claims.is_empty() || !self.batched_claims.is_empty()
    }

    fn push_claim(&mut self, claimant: Claimant) {
        let is_batched = matches!(&claimant, Claimant::New(runnable) if runnable.metadata().is_batched());
        let queue = if is_batched { &mut self.batched_claims } else { &mut self.prompt_claims };
        queue.push_back(Claim { claimant, sequence_number: self.claim_count, queued_at: Instant::now() });
        self.claim_count += 1;
    }

    /// Returns the queue that is served next. Prompt claims go first, so that a read does not wait for a backlog of
    /// views. The last free slot goes to the oldest claim, so that neither kind can starve the other.
    fn select_queue(&mut self) -> &mut VecDeque<Claim> {
        let is_last_slot = self.running_count + 1 >= self.get_slot_count();
        let is_batched_next = match (self.prompt_claims.front(), self.batched_claims.front()) {
            (Some(prompt), Some(batched)) => is_last_slot && batched.sequence_number < prompt.sequence_number,
            (prompt, _) => prompt.is_none(),
        };
        if is_batched_next { &mut self.batched_claims } else { &mut self.prompt_claims }
    }

    /// Gives a slot to the next claim, if there is one. Returns its poll if the calling thread must run it.
    fn grant_slot(&mut self) -> Option<Runnable> {
        let claim = self.select_queue().pop_front()?;
        self.occupy_slot();
        self.last_grant_at = Instant::now();
        match claim.claimant {
            Claimant::New(runnable) => Some(runnable),
            Claimant::Suspended(poll) => {
                poll.has_slot.store(true, Ordering::Relaxed);
                poll.signal.notify_one();
                None
            }
        }
    }

    /// Returns when the standby must serve a claim, or `None` if there is none.
    fn find_due_time(&self) -> Option<Instant> {
        let oldest_claims = self.prompt_claims.front().into_iter().chain(self.batched_claims.front());
        let queued_at = oldest_claims.map(|claim| claim.queued_at).min()?;
        Some(if self.running_count >= self.get_slot_count() {
            queued_at.max(self.last_grant_at) + STALL_TIMEOUT
        } else if self.running_count == 0 || !self.prompt_claims.is_empty() {
            queued_at
        } else {
            // A backlog of short polls adds one thread per `batch_delay`, not all at once.
            let backlog_start = queued_at.max(self.last_growth_at);
            self.last_grant_at.min(backlog_start) + self.batch_delay
        })
    }
}

/// A poll that has a slot.
pub(super) struct Assignment {
    pub runnable: Runnable,
    /// Whether no other claim is queued.
    pub is_last: bool,
}

pub(super) struct SlotSet {
    state: Mutex<State>,
    standby_signal: Condvar,
    refusal_signal: Condvar,
}

impl SlotSet {
    /// Each slot that `preceding` uses takes one from the new set.
    pub fn new(config: &PoolConfig, preceding: Option<&Self>) -> Self {
        let now = Instant::now();
        let state = State {
            max_slot_count: config.slot_count,
            preceding_running_count: preceding.map(|slots| slots.state.lock().shared_running_count.clone()),
            batch_delay: config.batch_delay,
            running_count: 0,
            shared_running_count: Arc::default(),
            prompt_claims: VecDeque::new(),
            batched_claims: VecDeque::new(),
            claim_count: 0,
            suspended_count: 0,
            standby: Standby::Vacant,
            spare_count: 0,
            has_refused_start: false,
            idle_signals: Vec::new(),
            last_grant_at: now,
            last_growth_at: now,
        };
        Self { state: Mutex::new(state), standby_signal: Condvar::new(), refusal_signal: Condvar::new() }
    }

    pub fn submit_poll(&self, runnable: Runnable) {
        self.change_state(&mut self.state.lock(), |state| state.push_claim(Claimant::New(runnable)));
    }

    /// Applies `change`, and restores the invariant.
    fn change_state<T>(&self, state: &mut State, change: impl FnOnce(&mut State) -> T) -> T {
        let previous_due_time = state.find_due_time();
        let result = change(state);
        let Some(due_time) = state.find_due_time() else { return result };
        match state.standby {
            Standby::Vacant => {
                state.standby = Standby::Requested;
                // Without an idle thread, one is starting.
                state.idle_signals.pop().inspect(|signal| _ = signal.notify_one());
            }
            Standby::Present if previous_due_time.is_none_or(|previous| due_time < previous) => {
                self.standby_signal.notify_one();
            }
            Standby::Present | Standby::Requested => {}
        }
        result
    }

    /// Counts a spare thread that the caller will start, unless there is one.
    pub fn reserve_spare_thread(&self) -> bool {
        let mut state = self.state.lock();
        let is_needed = state.spare_count == 0;
        state.spare_count += usize::from(is_needed);
        is_needed
    }

    /// Undoes [`Self::reserve_spare_thread`].
    pub fn cancel_spare_thread(&self) {
        let mut state = self.state.lock();
        state.spare_count -= 1;
        state.has_refused_start = true;
        self.refusal_signal.notify_one();
    }

    /// Waits until [`Self::cancel_spare_thread`] has been called since the last return.
    pub fn wait_for_refused_start(&self) {
        let mut state = self.state.lock();
        self.refusal_signal.wait_while(&mut state, |state| !state.has_refused_start);
        state.has_refused_start = false;
    }

    /// Waits, as a spare thread, for a poll and a slot. Returns `None` if the thread should end.
    pub fn wait_for_assignment(&self) -> Option<Assignment> {
        let mut state = self.state.lock();
        loop {
            if state.standby == Standby::Requested {
                state.standby = Standby::Present;
                let runnable = self.serve_due_claims(&mut state);
                self.change_state(&mut state, |state| state.standby = Standby::Vacant);
                if let Some(runnable) = runnable {
                    state.spare_count -= 1;
                    return Some(Assignment { runnable, is_last: !state.has_claims() });
                }
            }
            let idle_signal = Arc::new(Condvar::new());
            state.idle_signals.push(idle_signal.clone());
            let result = idle_signal.wait_for(&mut state, IDLE_TIMEOUT);
            if result.timed_out() {
                state.idle_signals.retain(|signal| !Arc::ptr_eq(signal, &idle_signal));
                if state.standby != Standby::Requested && state.spare_count > 1 {
                    state.spare_count -= 1;
                    return None;
                }
            }
        }
    }

    /// Returns the first poll that needs a thread, or `None` once no claim is queued.
    fn serve_due_claims(&self, state: &mut MutexGuard<State>) -> Option<Runnable> {
        loop {
            let (due_time, now) = (state.find_due_time()?, Instant::now());
            if now < due_time {
                self.standby_signal.wait_until(state, due_time);
                continue;
            }
            if state.running_count > 0 {
                state.last_growth_at = now;
            }
            let runnable = state.grant_slot();
            if runnable.is_some() {
                return runnable;
            }
        }
    }

    /// Passes the caller's slot to the next claim after a poll. The caller is a spare thread if this returns `None`.
    pub fn take_next_assignment(&self) -> Option<Assignment> {
        self.change_state(&mut self.state.lock(), |state| {
            state.vacate_slot();
            let runnable = if state.running_count < state.get_slot_count() { state.grant_slot() } else { None };
            state.spare_count += usize::from(runnable.is_none());
            runnable.map(|runnable| Assignment { runnable, is_last: !state.has_claims() })
        })
    }

    /// Gives up the caller's slot in the middle of a poll.
    pub fn release_slot(&self) {
        self.change_state(&mut self.state.lock(), Self::release_locked_slot);
    }

    fn release_locked_slot(state: &mut State) {
        state.vacate_slot();
        // A suspended poll has its own thread, so the standby need not wake for it.
        let next_claimant = state.select_queue().front().map(|claim| &claim.claimant);
        if matches!(next_claimant, Some(Claimant::Suspended(_))) && state.running_count < state.get_slot_count() {
            state.grant_slot();
        }
    }

    /// Waits for a slot in the middle of a poll.
    pub fn acquire_slot(&self) {
        let mut state = self.state.lock();
        let reserved_count = usize::from(state.has_claims());
        if state.running_count + reserved_count < state.get_slot_count() || state.spare_count == 0 {
            state.occupy_slot();
            return;
        }
        self.wait_for_slot(state, |_| ());
    }

    /// Lets the queued claims go first, if they lack a slot.
    pub fn yield_slot(&self) {
        let state = self.state.lock();
        let is_contended = state.running_count + usize::from(state.has_claims()) > state.get_slot_count();
        // There is no spare thread only if the system has refused one. Nobody would then serve the queue.
        if is_contended && state.spare_count > 0 && state.suspended_count < MAX_SUSPENDED_COUNT {
            self.wait_for_slot(state, Self::release_locked_slot);
        }
    }

    fn wait_for_slot(&self, mut state: MutexGuard<State>, prepare: fn(&mut State)) {
        let poll = Arc::<SuspendedPoll>::default();
        self.change_state(&mut state, |state| {
            prepare(state);
            state.push_claim(Claimant::Suspended(poll.clone()));
        });
        state.suspended_count += 1;
        poll.signal.wait_while(&mut state, |_| !poll.has_slot.load(Ordering::Relaxed));
        state.suspended_count -= 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_set_leaves_all_but_a_quarter_of_its_slots_to_the_preceding_one() {
        let config = PoolConfig { slot_count: 8, ..PoolConfig::default() };
        let preceding = SlotSet::new(&config, None);
        let following = SlotSet::new(&config, Some(&preceding));
        let list_slot_counts = |change: fn(&SlotSet)| {
            [(); 8].map(|()| {
                change(&preceding);
                following.state.lock().get_slot_count()
            })
        };
        assert_eq!(list_slot_counts(SlotSet::acquire_slot), [7, 6, 5, 4, 3, 2, 2, 2]);
        assert_eq!(list_slot_counts(SlotSet::release_slot), [2, 2, 3, 4, 5, 6, 7, 8]);
    }
}
