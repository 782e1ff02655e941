//! `openraft`'s Tokio runtime, except that `tidemark_runtime` starts its tasks, that the groups of a node share wake-ups,
//! and that its timers follow [`crate::clock`].

use std::time::Duration;

use openraft::{AsyncRuntime, Instant as _, TokioRuntime};
use tidemark_runtime::timing::find_next_tick;
use tokio::time::Instant;

use crate::clock::{RaftInstant, to_real_duration};

/// Longer timers expire at a multiple of this. It is a fifth of the heartbeat interval, and leaves a follower 15 different
/// election timeouts to draw from.
const TIMER_PERIOD: Duration = Duration::from_millis(10);

#[derive(Debug)]
pub struct RaftRuntime(TokioRuntime);

impl AsyncRuntime for RaftRuntime {
    type JoinError = tokio::task::JoinError;
    type JoinHandle<T: openraft::OptionalSend + 'static> = tokio::task::JoinHandle<T>;
    type Sleep = tokio::time::Sleep;
    type Instant = RaftInstant;
    type TimeoutError = tokio::time::error::Elapsed;
    type Timeout<R, F: Future<Output = R> + openraft::OptionalSend> = tokio::time::Timeout<F>;
    type ThreadLocalRng = <TokioRuntime as AsyncRuntime>::ThreadLocalRng;
    type Mpsc = <TokioRuntime as AsyncRuntime>::Mpsc;
    type Watch = <TokioRuntime as AsyncRuntime>::Watch;
    type Oneshot = <TokioRuntime as AsyncRuntime>::Oneshot;
    type Mutex<T: openraft::OptionalSend + 'static> = <TokioRuntime as AsyncRuntime>::Mutex<T>;

    fn spawn<F: Future<Output: Send + 'static> + Send + 'static>(future: F) -> Self::JoinHandle<F::Output> {
        tidemark_runtime::spawn(future)
    }

    fn sleep(duration: Duration) -> Self::Sleep {
        TokioRuntime::sleep(to_real_duration(duration))
    }

    fn sleep_until(deadline: Self::Instant) -> Self::Sleep {
        let duration = to_real_duration(deadline.saturating_duration_since(Self::Instant::now()));
        if duration <= TIMER_PERIOD {
            return TokioRuntime::sleep(duration);
        }
        tokio::time::sleep_until(find_next_tick(Instant::now() + duration, TIMER_PERIOD))
    }

    fn timeout<R, F: Future<Output = R> + Send>(duration: Duration, future: F) -> Self::Timeout<R, F> {
        TokioRuntime::timeout(to_real_duration(duration), future)
    }

    fn timeout_at<R, F: Future<Output = R> + Send>(deadline: Self::Instant, future: F) -> Self::Timeout<R, F> {
        Self::timeout(deadline.saturating_duration_since(Self::Instant::now()), future)
    }

    fn is_panic(error: &Self::JoinError) -> bool {
        error.is_panic()
    }

    fn thread_rng() -> Self::ThreadLocalRng {
        TokioRuntime::thread_rng()
    }

    fn new(thread_count: usize) -> Self {
        Self(TokioRuntime::new(thread_count))
    }

    fn block_on<F: Future<Output = T>, T>(&mut self, future: F) -> T {
        self.0.block_on(future)
    }
}
