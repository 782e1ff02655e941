//! Limits on the work and memory of local steps, and the pool that runs large ones.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tidemark_dataflow::Limits;
use tidemark_repr::memory::{MemoryReservation, SMALL_RESERVATION_BYTES};
use tidemark_repr::panic_scope::contain_panics;
use tidemark_repr::{SqlError, SqlResult, SqlState};
use tidemark_runtime::task::Runtime;
use tidemark_runtime::{ProcessLocal, ThreadPriority};
use tokio::runtime::Builder;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::Instant;

/// The number of rows that one round may process on the calling task, some hundred microseconds of work.
pub(super) const INLINE_ROW_COUNT: usize = 4096;
/// How long a step on the pool runs before it lets a waiting one run.
const TIME_SLICE: Duration = Duration::from_millis(5);
/// How many steps may have started for each one that runs. Each has a thread and holds memory.
const STARTED_PER_RUNNING: usize = 8;
/// A dataflow operator is expected to need this multiple of its input.
const OPERATOR_BYTES_FACTOR: usize = 2;
/// Evaluation recurses over plans and expressions, so the pool's stacks are as large as those of sessions.
const STACK_BYTES: usize = 32 << 20;

/// The pool takes a quarter of the cores, so small queries keep the rest. Its steps take turns, so an
/// endless query slows the other large ones and does not stop them.
struct Pool {
    started_permits: Semaphore,
    running_permits: Semaphore,
    /// Used for its blocking threads only. They have batch priority, so that session threads preempt them.
    runtime: std::io::Result<Runtime>,
}

static POOL: ProcessLocal<Pool> = ProcessLocal::new(|| {
    let running_count = (tidemark_runtime::thread::get_core_count() / 4).max(1);
    Pool {
        started_permits: Semaphore::new(STARTED_PER_RUNNING * running_count),
        running_permits: Semaphore::new(running_count),
        runtime: Runtime::start(
            Builder::new_current_thread()
                .thread_name("query")
                .thread_stack_size(STACK_BYTES)
                .on_thread_start(|| ThreadPriority::Batch(5).apply_to_current_thread()),
        ),
    }
});

/// The state of a step on the pool.
struct PoolTurn {
    is_canceled: Arc<AtomicBool>,
    permit: Option<SemaphorePermit<'static>>,
    started_at: Instant,
}

impl PoolTurn {
    /// Returns when the step may continue, and whether its caller still waits for it.
    fn wait_for_turn(&mut self) -> bool {
        if self.permit.is_none() || self.started_at.elapsed() >= TIME_SLICE {
            // The semaphore is fair, so the released permit goes to the step that has waited longest.
            self.permit = None;
            self.permit = tidemark_runtime::thread::block_on(POOL.running_permits.acquire()).ok();
            self.started_at = Instant::now();
        }
        !self.is_canceled.load(Ordering::Relaxed)
    }
}

/// What the running step may still consume.
pub(super) struct Budget {
    /// The rows left until the next check.
    remaining_row_count: usize,
    /// `None` on the calling task.
    turn: Option<PoolTurn>,
    is_exhausted: bool,
}

impl Budget {
    /// Accounts for processing `row_count` rows.
    #[inline]
    pub(super) fn charge_rows(&mut self, row_count: usize) -> SqlResult<()> {
        match self.remaining_row_count.checked_sub(row_count) {
            Some(remaining) => {
                self.remaining_row_count = remaining;
                Ok(())
            }
            None => self.renew_rows(),
        }
    }

    /// Returns the limits for a dataflow operator with `input_bytes` of input. It may use what `memory` has left.
    ///
    /// An operator does not report its growth, so the process reserves an estimate of its state and output.
    pub(super) fn build_limits(&self, memory: MemoryAccount<'_>, input_bytes: usize) -> SqlResult<Limits> {
        let MemoryAccount { used_bytes, limit_bytes, reservation } = memory;
        reservation.grow_to(limit_bytes.min(used_bytes + OPERATOR_BYTES_FACTOR * input_bytes))?;
        let attainable_bytes = reservation.get_attainable_bytes().saturating_sub(used_bytes);
        Ok(Limits {
            memory_limit_bytes: (limit_bytes - used_bytes).min(attainable_bytes.max(SMALL_RESERVATION_BYTES)),
            is_cancelled: self.turn.as_ref().map(|turn| turn.is_canceled.clone()).unwrap_or_default(),
        })
    }

    #[cold]
    fn renew_rows(&mut self) -> SqlResult<()> {
        if self.turn.as_mut().is_some_and(PoolTurn::wait_for_turn) {
            self.remaining_row_count = INLINE_ROW_COUNT;
            return Ok(());
        }
        self.is_exhausted = true;
        Err(SqlError::new(SqlState::QUERY_CANCELED, "the query was canceled"))
    }
}

/// The memory that the intermediate results of one query occupy.
#[derive(Clone, Copy)]
pub(super) struct MemoryAccount<'a> {
    pub(super) used_bytes: usize,
    pub(super) limit_bytes: usize,
    /// The query's part of the process's limit. It keeps its peak until the query ends.
    pub(super) reservation: &'a MemoryReservation,
}

impl MemoryAccount<'_> {
    /// Fails if `byte_size` further bytes would exceed the limit of the query or that of the process.
    #[inline]
    pub(super) fn check_room(&self, byte_size: usize) -> SqlResult<()> {
        let total_bytes = self.used_bytes.saturating_add(byte_size);
        if total_bytes <= self.limit_bytes {
            return self.reservation.grow_to(total_bytes);
        }
        Err(report_memory_limit(self.limit_bytes))
    }

    pub(super) fn charge_bytes(&mut self, byte_size: usize) -> SqlResult<()> {
        self.check_room(byte_size)?;
        self.used_bytes += byte_size;
        Ok(())
    }
}

#[cold]
fn report_memory_limit(limit_bytes: usize) -> SqlError {
    let message = format!("the query exceeds the memory limit of {limit_bytes} bytes");
    SqlError::new(SqlState::OUT_OF_MEMORY, message)
        .with_hint("Select fewer rows, or maintain the query as a materialized view.")
}

/// Runs `work` on the calling task. Returns `None` if it is too large for that.
pub(super) fn run_inline(work: impl FnOnce(&mut Budget) -> SqlResult<()>) -> Option<SqlResult<()>> {
    let mut budget = Budget { remaining_row_count: INLINE_ROW_COUNT, turn: None, is_exhausted: false };
    let result = work(&mut budget);
    (!budget.is_exhausted).then_some(result)
}

struct CancelOnDrop(Arc<AtomicBool>);

impl Drop for CancelOnDrop {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

/// Runs `work` on the pool. Dropping the future stops it at its next budget check.
pub(super) async fn run_on_pool<T: Send + 'static>(
    work: impl FnOnce(&mut Budget) -> SqlResult<T> + Send + 'static,
) -> SqlResult<T> {
    let report = |error: &dyn std::fmt::Display| SqlError::internal(format!("query execution failed: {error}"));
    let permit = POOL.started_permits.acquire().await.map_err(|error| report(&error))?;
    let guard = CancelOnDrop(Arc::default());
    let turn = PoolTurn { is_canceled: guard.0.clone(), permit: None, started_at: Instant::now() };
    let task = POOL.runtime.as_ref().map_err(|error| report(error))?.spawn_blocking(move || {
        let _permit = permit;
        let mut budget = Budget { remaining_row_count: 0, turn: Some(turn), is_exhausted: false };
        budget.renew_rows()?;
        contain_panics(|| work(&mut budget))
    });
    task.await.map_err(|error| report(&error))?
}

/// Runs `work` on the pool, with the limits for a dataflow that has `input_bytes` of input and may use `limit_bytes`.
pub(crate) async fn run_dataflow_on_pool(
    input_bytes: usize,
    limit_bytes: usize,
    work: impl FnOnce(Limits) -> SqlResult<()> + Send + 'static,
) -> SqlResult<()> {
    run_on_pool(move |budget| {
        let memory = MemoryAccount { used_bytes: 0, limit_bytes, reservation: &MemoryReservation::default() };
        work(budget.build_limits(memory, input_bytes)?)
    })
    .await
}
