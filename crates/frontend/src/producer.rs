//! Runs a stream so that an interrupted statement loses none of its items.
//!
//! An interruption unwinds whatever its session is polling. So each item is produced by a task of its own, which belongs to
//! the cursor and not to the `FETCH` that has started it.

use std::panic::AssertUnwindSafe;
use std::task::Poll;

use futures::stream::BoxStream;
use futures::{Stream, StreamExt};
use tidemark_repr::memory::{MemoryClass, run_within_memory};
use tidemark_repr::panic_scope::contain_panics;
use tidemark_repr::{SqlError, SqlResult};
use tidemark_runtime::pool::{self, Priority, Task, TaskControl};

type Items<T> = BoxStream<'static, SqlResult<T>>;

/// A stream with at most one item in production. Dropping it stops that.
pub enum Producer<T> {
    Idle(Items<T>),
    Running(Task<(Option<SqlResult<T>>, Items<T>)>),
    /// Every further call repeats the outcome, so a failure never looks like the end.
    Finished(SqlResult<()>),
}

impl<T: Send + 'static> Producer<T> {
    pub fn new(items: impl Stream<Item = SqlResult<T>> + Send + 'static) -> Self {
        let mut items = items.boxed();
        let items = futures::stream::poll_fn(move |context| {
            let poll = contain_panics(|| run_within_memory(MemoryClass::Serving, || items.poll_next_unpin(context)));
            poll.unwrap_or_else(|error| Poll::Ready(Some(Err(error))))
        });
        let report_panic = |_| Err(SqlError::internal("the production of a streamed result has panicked"));
        Self::Idle(AssertUnwindSafe(items).catch_unwind().map(move |item| item.unwrap_or_else(report_panic)).boxed())
    }

    /// Starts to produce the next item, unless that has begun.
    pub fn start_item(&mut self) {
        *self = match std::mem::replace(self, Self::Finished(Ok(()))) {
            Self::Idle(items) => {
                Self::Running(pool::spawn_task(TaskControl::new(Priority::Background), items.into_future()))
            }
            state => state,
        };
    }

    /// Returns the next item, or `None` at the end. Cancel safe.
    pub async fn receive_item(&mut self) -> SqlResult<Option<T>> {
        loop {
            match self {
                Self::Idle(_) => self.start_item(),
                Self::Running(task) => match task.await {
                    (Some(Ok(item)), items) => {
                        *self = Self::Idle(items);
                        return Ok(Some(item));
                    }
                    (end, _) => *self = Self::Finished(end.transpose().map(drop)),
                },
                Self::Finished(outcome) => return outcome.clone().map(|()| None),
            }
        }
    }
}
