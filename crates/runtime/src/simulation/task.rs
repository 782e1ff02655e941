//! Tasks and threads.
//!
//! Each poll of a task runs as a coroutine on a stack of its own. If it blocks, the coroutine is suspended, and the next
//! poll resumes it. A thread is thus a task with one long poll.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::pin::{Pin, pin};
use std::ptr::NonNull;
use std::task::{Context, Poll, Waker, ready};

use corosensei::stack::DefaultStack;
use corosensei::{Coroutine, CoroutineResult, Yielder};
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::{Mutex, MutexGuard};
use tidemark_repr::work::suspend_metering;
use tokio::sync::oneshot;
use tokio::time::{Instant, Sleep};

use super::{POLL_TIME, Process, record_event};

/// The largest stack that the server asks for.
const STACK_BYTES: usize = 32 << 20;

type YielderPointer = NonNull<Yielder<Waker, ()>>;

thread_local! {
    /// The stacks of finished polls.
    static FREE_STACKS: RefCell<Vec<DefaultStack>> = const { RefCell::new(Vec::new()) };
    /// The yielder of the running coroutine, and the waker of its task.
    static RUNNING: Cell<Option<(YielderPointer, Waker)>> = const { Cell::new(None) };
}

/// One poll of a future. It returns the future with the result.
type PollCoroutine<T> = Coroutine<Waker, (), (BoxFuture<'static, T>, Poll<T>)>;

enum State<T: 'static> {
    Idle(BoxFuture<'static, T>),
    Blocked(PollCoroutine<T>),
    Finished,
}

/// A future that runs as part of a [`Process`].
pub(crate) struct Task<T: Send + 'static> {
    process: &'static Process,
    state: State<T>,
    /// Delays the next poll.
    stall: Option<Pin<Box<Sleep>>>,
}

// SAFETY: a task is spawned on the simulation's runtime, which has one thread, so a coroutine never changes threads.
unsafe impl<T: Send> Send for Task<T> {}

impl<T: Send> Task<T> {
    /// Makes `future` part of the calling process.
    pub fn new(future: BoxFuture<'static, T>) -> Self {
        Self { process: Process::get_current(), state: State::Idle(future), stall: None }
    }

    fn poll_stall(&mut self, context: &mut Context) -> Poll<()> {
        if self.stall.is_none() {
            self.stall = self.process.draw_task_delay().map(|delay| Box::pin(tokio::time::sleep(delay)));
        }
        if let Some(stall) = &mut self.stall {
            ready!(stall.as_mut().poll(context));
        }
        self.stall = None;
        Poll::Ready(())
    }
}

fn start_poll<T: 'static>(mut future: BoxFuture<'static, T>) -> PollCoroutine<T> {
    let stack = FREE_STACKS.with_borrow_mut(Vec::pop);
    let stack = stack.unwrap_or_else(|| DefaultStack::new(STACK_BYTES).expect("cannot map a stack"));
    Coroutine::with_stack(stack, move |yielder, waker: Waker| {
        RUNNING.set(Some((NonNull::from(yielder), waker.clone())));
        let result = future.as_mut().poll(&mut Context::from_waker(&waker));
        RUNNING.set(None);
        (future, result)
    })
}

impl<T: Send> Future for Task<T> {
    type Output = T;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<T> {
        let process = self.process;
        ready!(process.poll_running(context));
        ready!(self.poll_stall(context));
        // The clock moves in the first poll of this future.
        tokio::time::advance(POLL_TIME).now_or_never();
        let mut coroutine = match std::mem::replace(&mut self.state, State::Finished) {
            State::Idle(future) => start_poll(future),
            State::Blocked(coroutine) => coroutine,
            State::Finished => unreachable!("a finished task was polled"),
        };
        let result = process.run_as_current(|| {
            record_event(process.ip);
            coroutine.resume(context.waker().clone())
        });
        let CoroutineResult::Return((future, result)) = result else {
            self.state = State::Blocked(coroutine);
            return Poll::Pending;
        };
        FREE_STACKS.with_borrow_mut(|stacks| stacks.push(coroutine.into_stack()));
        self.state = State::Idle(future);
        result
    }
}

impl<T: Send> Unpin for Task<T> {}

impl<T: Send> Drop for Task<T> {
    fn drop(&mut self) {
        let process = self.process;
        match std::mem::replace(&mut self.state, State::Finished) {
            State::Blocked(coroutine) => _ = tokio::spawn(AbortedPoll { process, coroutine }),
            state => process.run_as_current(|| drop(state)),
        }
    }
}

/// The rest of a poll that was blocked when its task was aborted. As on a real thread, the abort takes effect after it.
struct AbortedPoll<T: 'static> {
    process: &'static Process,
    coroutine: PollCoroutine<T>,
}

// SAFETY: as for `Task`.
unsafe impl<T: Send> Send for AbortedPoll<T> {}

impl<T> Unpin for AbortedPoll<T> {}

impl<T> Future for AbortedPoll<T> {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<()> {
        ready!(self.process.poll_running(context));
        self.process.run_as_current(|| match self.coroutine.resume(context.waker().clone()) {
            CoroutineResult::Yield(()) => Poll::Pending,
            CoroutineResult::Return(_) => Poll::Ready(()),
        })
    }
}

/// Waits for `future` while the other tasks run.
pub(crate) fn block_on<F: Future>(future: F) -> F::Output {
    let (mut future, mut has_blocked) = (pin!(future), false);
    let (yielder, mut waker) = RUNNING.take().expect("only a task of a simulated process can block");
    loop {
        RUNNING.set(Some((yielder, waker.clone())));
        if let Poll::Ready(output) = future.as_mut().poll(&mut Context::from_waker(&waker)) {
            // A wake-up may have been meant for a future of the caller, which must then be polled again.
            if has_blocked {
                waker.wake();
            }
            return output;
        }
        RUNNING.set(None);
        // The current memory account and the quota of work are thread-local, so the other tasks must not see them.
        let _memory_scope = Process::get_current().memory.enter();
        // SAFETY: the yielder is on the stack of the running coroutine, below this frame.
        waker = suspend_metering(|| unsafe { yielder.as_ref() }.suspend(()));
        has_blocked = true;
    }
}

/// The waiters of a condition variable, in the order of their arrival.
#[derive(Default)]
pub(crate) struct WaitQueue(Mutex<VecDeque<oneshot::Sender<()>>>);

impl WaitQueue {
    pub fn notify_one(&self) -> bool {
        std::iter::from_fn(|| self.0.lock().pop_front()).any(|waiter| waiter.send(()).is_ok())
    }

    /// Returns whether a notification has arrived before `deadline`.
    pub fn wait_until<T>(&self, guard: &mut MutexGuard<'_, T>, deadline: Option<Instant>) -> bool {
        let (waiter, notification) = oneshot::channel();
        self.0.lock().retain(|waiter| !waiter.is_closed());
        self.0.lock().push_back(waiter);
        MutexGuard::unlocked(guard, || match deadline {
            Some(deadline) => block_on(tokio::time::timeout_at(deadline, notification)).is_ok(),
            None => block_on(notification).is_ok(),
        })
    }
}
