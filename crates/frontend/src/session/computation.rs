//! Keeps expensive expressions off the session threads.
//!
//! Planning folds constants and a read may evaluate a view's definition, and neither cost is known in advance. So they
//! start on the session thread under a quota. One that exceeds it is abandoned, and repeated on the CPU pool.

use std::future::poll_fn;
use std::pin::Pin;
use std::task::Poll;

use tidemark_repr::SqlResult;
use tidemark_repr::work::{INLINE_QUOTA, QUOTA, try_outside_pool};

use super::Session;
use crate::threads::move_task;

impl Session {
    /// Runs `compute`, which must be repeatable, until it ends or the statement is interrupted. If it is expensive, the
    /// session first moves to the pool.
    pub(super) async fn run_computation<T>(&mut self, mut compute: impl FnMut(&Self) -> T) -> SqlResult<T> {
        loop {
            let result = self.connection.run_interruptibly(|| try_outside_pool(INLINE_QUOTA, || compute(self)))?;
            match result {
                Some(result) => return Ok(result),
                None => move_task(&self.frontend.foreground).await,
            }
        }
    }
}

/// Waits for `future`. Returns `None` if one of its polls exceeds a quota on a session thread.
pub(super) fn try_polls<F: Future>(mut future: Pin<&mut F>) -> impl Future<Output = Option<F::Output>> {
    poll_fn(move |context| match try_outside_pool(QUOTA, || future.as_mut().poll(context)) {
        Some(poll) => poll.map(Some),
        None => Poll::Ready(None),
    })
}
