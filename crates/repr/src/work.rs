//! Quotas of work: the one measure by which computations are scheduled, cancelled and kept off network threads.
//!
//! Every loop whose length depends on a user's data or expressions calls [`charge_work`]. Charges depend only on the
//! computation, never on a clock, so a simulation repeats them exactly. What happens at the end of a quota depends on the
//! caller of the computation, and the computation itself has no code for it:
//!
//! | Enclosing call | At the end of the quota |
//! |---|---|
//! | [`try_within_quota`] | The computation unwinds, and its caller repeats it on the CPU pool |
//! | [`run_supervised`] | The [`Supervisor`] may suspend the thread, which keeps the computation's stack, or cancel it |
//! | [`run_interruptibly`] | The computation unwinds if its [`Interrupt`] is raised |
//! | [`run_within_memory`](crate::memory::run_within_memory) | The computation unwinds if it has grown beyond the node's memory |
//!
//! A computation is stopped by unwinding, not by an error, because SQL evaluation discards errors or turns them into the
//! contents of a view. Unwinding calls no panic hook.
//!
//! **Rule:** a thread holds no lock while it charges work, except inside [`try_within_quota`] or [`run_without_waiting`].
//!
//! ```
//! use tidemark_repr::work::{ROW_WORK, charge_rows, try_within_quota};
//!
//! let sum_rows = |row_count| (0..row_count).inspect(|_| charge_rows(1)).sum::<u64>();
//! assert_eq!(try_within_quota(100 * ROW_WORK, || sum_rows(100)), Some(4950));
//! assert_eq!(try_within_quota(100 * ROW_WORK, || sum_rows(u64::MAX)), None);
//! ```

use std::cell::{Cell, RefCell};
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::rc::Rc;
use std::sync::Arc;

use crate::memory::guard::{check_usage, replace_guard};

/// An amount of computation. One unit is roughly a nanosecond of one core.
pub type Work = u64;

/// The work of passing one short row through one operator.
pub const ROW_WORK: Work = 64;

/// The work of comparing two short values.
pub const COMPARISON_WORK: Work = 4;

/// The work between two decisions of a [`Supervisor`] or checks of an [`Interrupt`]. A switch of threads costs about a
/// hundredth of it.
pub const QUOTA: Work = 1_000_000;

/// The most work for one request on a thread that answers reads. A hand-off to the CPU pool and back takes as long.
pub const INLINE_QUOTA: Work = QUOTA / 4;

/// Larger charges all have the same effect. The cap keeps sums of charges from overflowing.
const MAX_CHARGE: Work = 1 << 30;

/// The size of the constants from which a computation keeps no further large one. It is that of two of the largest values.
const MAX_CONSTANT_BYTES: usize = 2 * crate::limits::MAX_VALUE_BYTES;

/// A constant of at most this size needs no more memory than the call that it replaces.
const SMALL_CONSTANT_BYTES: usize = 256;

/// Schedules the computation of one thread.
pub trait Supervisor {
    /// Waits until the computation, which has used `used_work` so far, may use another [`QUOTA`]. Returns false to
    /// cancel it.
    fn wait_for_quota(&self, used_work: Work) -> bool;

    /// Lets other computations use the core while `wait` blocks the thread.
    fn run_blocking(&self, wait: &mut dyn FnMut());

    /// Returns whether the computation has the higher of the two priorities.
    fn is_foreground(&self) -> bool;
}

/// A reason to stop a statement, such as its timeout.
pub trait Interrupt: Send + Sync {
    /// Returns whether the computation must stop.
    fn is_raised(&self) -> bool;
}

/// The payload with which a computation unwinds.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Stop {
    QuotaExceeded,
    Interrupted,
    Cancelled,
    OutOfMemory,
}

#[derive(Clone)]
struct Meter {
    used_work: Cell<Work>,
    /// The quota ends when `used_work` exceeds this.
    limit: Cell<Work>,
    /// Whether the quota is that of [`try_within_quota`].
    is_final: Cell<bool>,
    /// The sum that [`try_retain_constant`] has allowed. It is `None` outside a supervised or interruptible computation.
    constant_bytes: Cell<Option<usize>>,
}

impl Meter {
    const fn new_unlimited() -> Self {
        Self {
            used_work: Cell::new(0),
            limit: Cell::new(Work::MAX),
            is_final: Cell::new(false),
            constant_bytes: Cell::new(None),
        }
    }

    fn swap(&self, other: &Self) {
        self.used_work.swap(&other.used_work);
        self.limit.swap(&other.limit);
        self.is_final.swap(&other.is_final);
        self.constant_bytes.swap(&other.constant_bytes);
    }

    fn compute_limit(&self, quota: Work) -> Work {
        self.used_work.get().saturating_add(quota)
    }
}

#[derive(Clone, Default)]
struct Observers {
    supervisor: Option<Rc<dyn Supervisor>>,
    interrupt: Option<Arc<dyn Interrupt>>,
}

thread_local! {
    /// It has no destructor, so an access needs no check.
    static METER: Meter = const { Meter::new_unlimited() };
    static OBSERVERS: RefCell<Observers> = RefCell::default();
}

/// Accounts for `work` on the calling thread. Charge an indivisible operation, such as a sort, before it starts.
#[inline]
pub fn charge_work(work: Work) {
    let is_quota_used = METER.with(|meter| {
        meter.used_work.set(meter.used_work.get().wrapping_add(work.min(MAX_CHARGE)));
        meter.used_work.get() > meter.limit.get()
    });
    if is_quota_used {
        end_quota();
    }
}

/// Accounts for passing `row_count` short rows through one operator.
#[inline]
pub fn charge_rows(row_count: usize) {
    charge_work(ROW_WORK.saturating_mul(row_count as Work));
}

/// Returns the work of passing `row_count` rows, of `byte_count` bytes in all, through one operator.
#[inline]
pub fn estimate_row_work(row_count: usize, byte_count: usize) -> Work {
    // A row is copied or hashed a few times, each at over 10 bytes per nanosecond.
    ROW_WORK * row_count as Work + byte_count as Work / 4
}

/// Accounts for sorting `row_count` rows.
pub fn charge_sort(row_count: usize) {
    charge_work(COMPARISON_WORK * row_count as Work * Work::from(row_count.max(1).ilog2()));
}

/// Sorts `items`, and charges each comparison, so that a quota can end during the sort.
pub fn sort_with_charges(items: &mut [impl Ord]) {
    items.sort_unstable_by(|left, right| {
        charge_work(COMPARISON_WORK);
        left.cmp(right)
    });
}

/// Returns whether the enclosing computation may keep another folded constant of `byte_count` bytes, and counts it if so.
pub fn try_retain_constant(byte_count: usize) -> bool {
    byte_count <= SMALL_CONSTANT_BYTES
        || METER.with(|meter| {
            let retained_bytes = meter.constant_bytes.get();
            meter.constant_bytes.set(retained_bytes.map(|sum| sum.saturating_add(byte_count)));
            retained_bytes.is_none_or(|sum| sum < MAX_CONSTANT_BYTES)
        })
}

/// Returns the work of the enclosing [`run_supervised`] so far.
#[inline]
pub fn get_used_work() -> Work {
    METER.with(|meter| meter.used_work.get())
}

/// Returns the result of `compute` and the work that it has charged.
#[inline]
pub fn measure_work<T>(compute: impl FnOnce() -> T) -> (T, Work) {
    let start = get_used_work();
    let result = compute();
    (result, get_used_work().wrapping_sub(start))
}

#[cold]
#[inline(never)]
fn end_quota() {
    if std::thread::panicking() {
        return;
    }
    let Meter { used_work, is_final, .. } = METER.with(Meter::clone);
    if is_final.get() {
        resume_unwind(Box::new(Stop::QuotaExceeded));
    }
    let Observers { supervisor, interrupt } = OBSERVERS.with_borrow(Observers::clone);
    let may_continue =
        supervisor.is_none_or(|supervisor| suspend_metering(|| supervisor.wait_for_quota(used_work.get())));
    METER.with(|meter| meter.limit.set(meter.compute_limit(QUOTA)));
    if !may_continue {
        resume_unwind(Box::new(Stop::Cancelled));
    }
    if interrupt.is_some_and(|interrupt| interrupt.is_raised()) {
        resume_unwind(Box::new(Stop::Interrupted));
    }
    check_usage();
}

/// Returns `None` if `compute` unwinds with `stop`.
#[inline]
pub(crate) fn catch_stop<T>(stop: Stop, compute: impl FnOnce() -> T) -> Option<T> {
    match catch_unwind(AssertUnwindSafe(compute)) {
        Ok(result) => Some(result),
        Err(payload) if payload.downcast_ref() == Some(&stop) => None,
        Err(payload) => resume_unwind(payload),
    }
}

/// Runs `compute` without ever waiting, and abandons it as soon as it has charged more than `quota`. Whatever it has
/// changed by then stays changed, as after an early return. An enclosing quota is charged too, at most with `quota`.
#[inline]
pub fn try_within_quota<T>(quota: Work, compute: impl FnOnce() -> T) -> Option<T> {
    let limit = METER.with(|meter| meter.compute_limit(quota));
    let (outer_limit, was_final) = METER.with(|meter| (meter.limit.replace(limit), meter.is_final.replace(true)));
    let outer_guard = replace_guard(None);
    scopeguard::defer! {
        replace_guard(outer_guard);
        METER.with(|meter| {
            meter.used_work.set(meter.used_work.get().min(limit));
            meter.limit.set(outer_limit);
            meter.is_final.set(was_final);
        });
    }
    catch_stop(Stop::QuotaExceeded, compute)
}

/// Runs `compute`, which may hold locks, without ever waiting or unwinding. Its work counts towards the enclosing quota.
pub fn run_without_waiting<T>(compute: impl FnOnce() -> T) -> T {
    try_within_quota(Work::MAX, compute).expect("no work exceeds Work::MAX")
}

/// Runs `compute`, and abandons it within one [`QUOTA`] after `interrupt` is raised.
pub fn run_interruptibly<T>(interrupt: Arc<dyn Interrupt>, compute: impl FnOnce() -> T) -> Option<T> {
    METER.with(|meter| meter.limit.set(meter.limit.get().min(meter.compute_limit(QUOTA))));
    let outer_interrupt = OBSERVERS.with_borrow_mut(|observers| observers.interrupt.replace(interrupt));
    let outer_constant_bytes = METER.with(|meter| meter.constant_bytes.replace(Some(0)));
    scopeguard::defer! {
        METER.with(|meter| meter.constant_bytes.set(outer_constant_bytes));
        OBSERVERS.with_borrow_mut(|observers| observers.interrupt = outer_interrupt);
    }
    catch_stop(Stop::Interrupted, compute)
}

/// Returns `compute` for another thread, where the caller's interrupt abandons it too.
pub fn inherit_interrupt<T>(compute: impl FnOnce() -> T + Send) -> impl FnOnce() -> Option<T> + Send {
    let interrupt = OBSERVERS.with_borrow(|observers| observers.interrupt.clone());
    move || match interrupt {
        Some(interrupt) => run_interruptibly(interrupt, compute),
        None => Some(compute()),
    }
}

/// Runs `compute` under `supervisor`, and returns its result and its work. If it is cancelled, this call unwinds.
pub fn run_supervised<T>(supervisor: Rc<dyn Supervisor>, compute: impl FnOnce() -> T) -> (T, Work) {
    suspend_metering(|| {
        OBSERVERS.with_borrow_mut(|observers| observers.supervisor = Some(supervisor));
        METER.with(|meter| {
            meter.limit.set(QUOTA);
            meter.constant_bytes.set(Some(0));
        });
        measure_work(compute)
    })
}

/// Like [`try_within_quota`], but a supervised computation has no limit, because it is on the CPU pool already.
#[inline]
pub fn try_outside_pool<T>(quota: Work, compute: impl FnOnce() -> T) -> Option<T> {
    if is_supervised() { Some(compute()) } else { try_within_quota(quota, compute) }
}

/// Returns whether the caller runs under a [`Supervisor`].
pub fn is_supervised() -> bool {
    OBSERVERS.with_borrow(|observers| observers.supervisor.is_some())
}

/// Returns whether the caller is a supervised computation of the higher priority.
pub fn is_foreground() -> bool {
    OBSERVERS
        .with_borrow(|observers| observers.supervisor.as_ref().is_some_and(|supervisor| supervisor.is_foreground()))
}

/// Runs `wait`, which blocks the thread on a disk or on another thread. A supervised computation gives up its core
/// meanwhile, so it may hold no lock.
pub fn run_blocking<T>(wait: impl FnOnce() -> T) -> T {
    let Some(supervisor) = OBSERVERS.with_borrow(|observers| observers.supervisor.clone()) else { return wait() };
    let (mut wait, mut result) = (Some(wait), None);
    suspend_metering(|| supervisor.run_blocking(&mut || result = wait.take().map(|wait| wait())));
    result.expect("a supervisor calls `wait` exactly once")
}

/// Runs `run` outside of all enclosing quotas. A simulator switches between its threads inside this.
pub fn suspend_metering<T>(run: impl FnOnce() -> T) -> T {
    let (saved_meter, saved_observers, saved_guard) = (Meter::new_unlimited(), OBSERVERS.take(), replace_guard(None));
    METER.with(|meter| meter.swap(&saved_meter));
    scopeguard::defer! {
        METER.with(|meter| meter.swap(&saved_meter));
        OBSERVERS.set(saved_observers);
        replace_guard(saved_guard);
    }
    run()
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, Ordering};

    use super::*;

    /// Cancels the computation at the end of its third quota.
    #[derive(Default)]
    struct RecordingSupervisor(RefCell<Vec<Work>>);

    impl Supervisor for RecordingSupervisor {
        fn wait_for_quota(&self, used_work: Work) -> bool {
            self.0.borrow_mut().push(used_work);
            self.0.borrow().len() < 3
        }

        fn run_blocking(&self, wait: &mut dyn FnMut()) {
            wait();
        }

        fn is_foreground(&self) -> bool {
            true
        }
    }

    impl Interrupt for AtomicBool {
        fn is_raised(&self) -> bool {
            self.load(Ordering::Relaxed)
        }
    }

    fn compute_endlessly() {
        loop {
            charge_work(QUOTA / 2);
        }
    }

    #[test]
    fn a_supervisor_decides_after_each_quota_and_can_cancel() {
        let supervisor = Rc::new(RecordingSupervisor::default());
        let compute = || run_interruptibly(Arc::new(AtomicBool::new(false)), compute_endlessly);
        assert!(catch_stop(Stop::Cancelled, || run_supervised(supervisor.clone(), compute)).is_none());
        assert_eq!(supervisor.0.take(), [3, 6, 9].map(|count| count * QUOTA / 2));
        charge_work(10 * QUOTA);
        assert_eq!(supervisor.0.take(), []);
    }

    #[test]
    fn an_attempt_never_reaches_the_supervisor_and_counts_towards_its_quota() {
        let supervisor = Rc::new(RecordingSupervisor::default());
        run_supervised(supervisor.clone(), || {
            assert_eq!(try_within_quota(5 * QUOTA, compute_endlessly), None);
            assert!(supervisor.0.borrow().is_empty());
            charge_work(1);
        });
        assert_eq!(supervisor.0.take(), [5 * QUOTA + 1]);
    }

    #[test]
    fn an_interrupt_stops_only_its_own_computation() {
        assert_eq!(run_interruptibly(Arc::new(AtomicBool::new(true)), compute_endlessly), None);
        assert_eq!(measure_work(|| charge_work(10 * QUOTA)).1, 10 * QUOTA);
    }

    #[test]
    fn another_thread_can_inherit_an_interrupt() {
        let compute = run_interruptibly(Arc::new(AtomicBool::new(true)), || inherit_interrupt(compute_endlessly));
        assert_eq!(std::thread::spawn(compute.unwrap()).join().unwrap(), None);
    }

    #[test]
    #[should_panic = "a bug"]
    fn an_attempt_does_not_hide_a_panic() {
        try_within_quota(QUOTA, || panic!("a bug"));
    }
}
