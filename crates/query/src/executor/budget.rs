//! Limits on the work and memory of local steps.

use std::panic::AssertUnwindSafe;

use futures::FutureExt;
use tidemark_dataflow::Limits;
use tidemark_repr::memory::{MemoryClass, MemoryReservation, SMALL_RESERVATION_BYTES, run_within_memory};
use tidemark_repr::panic_scope::contain_panics;
use tidemark_repr::{SqlError, SqlResult, SqlState};
use tidemark_runtime::pool::{self, Priority};

/// A dataflow operator is expected to need this multiple of its input.
const OPERATOR_BYTES_FACTOR: usize = 2;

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

    /// Returns the limits for a dataflow operator with `input_bytes` of input. It may use what is left.
    ///
    /// An operator does not report its growth, so the process reserves an estimate of its state and output.
    pub(super) fn build_limits(self, input_bytes: usize) -> SqlResult<Limits> {
        let Self { used_bytes, limit_bytes, reservation } = self;
        reservation.grow_to(limit_bytes.min(used_bytes + OPERATOR_BYTES_FACTOR * input_bytes))?;
        let attainable_bytes = reservation.get_attainable_bytes().saturating_sub(used_bytes);
        Ok(Limits::new((limit_bytes - used_bytes).min(attainable_bytes.max(SMALL_RESERVATION_BYTES))))
    }
}

#[cold]
fn report_memory_limit(limit_bytes: usize) -> SqlError {
    let message = format!("the query exceeds the memory limit of {limit_bytes} bytes");
    SqlError::new(SqlState::OUT_OF_MEMORY, message)
        .with_hint("Select fewer rows, or maintain the query as a materialized view.")
}

/// Runs `work` in the background of the CPU pool. Dropping the future stops it at the end of its quota.
pub(super) async fn run_on_pool<T: Send + 'static>(
    work: impl FnOnce() -> SqlResult<T> + Send + 'static,
) -> SqlResult<T> {
    let job = pool::run_job(Priority::Background, || contain_panics(|| run_within_memory(MemoryClass::Serving, work)?));
    let result = AssertUnwindSafe(job).catch_unwind().await;
    result.unwrap_or_else(|_| Err(SqlError::internal("query execution failed: a step has panicked")))
}

/// Runs `work` on the pool, with the limits for a dataflow that has `input_bytes` of input and may use `limit_bytes`.
pub(crate) async fn run_dataflow_on_pool(
    input_bytes: usize,
    limit_bytes: usize,
    work: impl FnOnce(Limits) -> SqlResult<()> + Send + 'static,
) -> SqlResult<()> {
    run_on_pool(move || {
        let memory = MemoryAccount { used_bytes: 0, limit_bytes, reservation: &MemoryReservation::default() };
        work(memory.build_limits(input_bytes)?)
    })
    .await
}
