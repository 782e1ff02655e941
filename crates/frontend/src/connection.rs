//! A session's client: its messages, and everything that can interrupt a wait.
//!
//! A session waits, and computes for long, only through this type, so no statement outlives a cancel request,
//! its timeout or its client. An interruption drops the awaited future, which releases whatever it holds.

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use futures::FutureExt;
use tidemark_protocol::sessions::Signal;
use tidemark_repr::memory::{MemoryClass, run_within_memory};
use tidemark_repr::work::{self, Interrupt};
use tidemark_repr::{SqlError, SqlResult, SqlState};
use tidemark_runtime::timing::CLOSE_TIMEOUT;
use tokio::time::{Instant, Sleep, sleep, sleep_until};

use crate::activity::{Registration, SessionHandle};
use crate::protocol::{Frame, Output, Request, Severity, Socket};
use crate::threads::{Destination, move_task};

/// Output is sent before the next `Sync` once it reaches this size.
const FLUSH_THRESHOLD_BYTES: usize = 64 << 10;
/// The work of encoding and sending one byte of a result.
const OUTPUT_BYTE_WORK: u64 = 4;
/// A statement keeps waiting this long after its client closes the stream, because a client may
/// close right after it has sent a write.
const DISCONNECT_DELAY: Duration = Duration::from_secs(1);
/// How often a statement that waits with a full input buffer asks the kernel for a hang-up, which wakes no task.
const HANG_UP_CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// After this many such checks without any output, the statement [probes](Socket::send_probe) the client.
const HANG_UP_CHECKS_PER_PROBE: u32 = 6;
const STATEMENT_TIMEOUT_MESSAGE: &str = "canceling statement due to statement timeout";

/// The connection of an authenticated client.
pub struct Connection {
    /// The messages to send at the next flush.
    pub output: Output,
    /// The longest wait for the client to send or to receive. It is set while a transaction is open.
    pub idle_timeout: Option<Duration>,
    /// Whether [`Signal::Drain`] ends the session during its current wait.
    pub is_drainable: bool,
    socket: Socket,
    registration: Registration,
    statement_timeout: Option<Duration>,
    /// The end of the statement's time, once the statement has waited.
    deadline: Option<Instant>,
    /// The end of the statement's time, once it has found the stream closed. It spans all its waits and attempts.
    disconnect_deadline: Option<Instant>,
    /// The earliest time of the next check for a hang-up. It spans waits, because each can be shorter than the interval.
    next_hang_up_check: Instant,
    /// The checks for a hang-up since the last output.
    silent_check_count: u32,
    /// Whether the last error ends the session.
    is_fatal: bool,
    /// Whether a send was abandoned, possibly in the middle of a message.
    is_desynchronized: bool,
    /// Its runtime watches the socket. At first the node's runtime does.
    socket_location: Option<Destination>,
}

impl Connection {
    /// Takes over after the handshake.
    pub fn new(socket: Socket, output: Output, registration: Registration) -> Self {
        Self {
            output,
            idle_timeout: None,
            is_drainable: false,
            socket,
            registration,
            statement_timeout: None,
            deadline: None,
            disconnect_deadline: None,
            silent_check_count: 0,
            next_hang_up_check: Instant::now(),
            is_fatal: false,
            is_desynchronized: false,
            socket_location: None,
        }
    }

    /// Returns the part of the session that other tasks can reach.
    pub fn get_handle(&self) -> &SessionHandle {
        &self.registration
    }

    /// Returns an owned reference to the same handle.
    pub fn share_handle(&self) -> Arc<SessionHandle> {
        self.registration.share_handle()
    }

    /// Returns on `destination`, whose runtime then watches the socket.
    pub async fn move_with_socket(&mut self, destination: &Destination) {
        // The registration fails if no descriptor is free, and is then repeated at the next call.
        if self.socket_location.as_ref() != Some(destination)
            && self.socket.register_with_runtime(destination.get_runtime()).is_ok()
        {
            self.socket_location = Some(destination.clone());
        }
        move_task(destination).await;
    }

    /// Removes the session from the registry, so that it no longer counts toward `max_connections`.
    pub fn unregister_session(&mut self) {
        self.registration.unregister();
    }

    /// Sets how long sent data may stay pending before the connection is closed.
    pub fn set_tcp_user_timeout(&self, timeout: Option<Duration>) -> SqlResult<()> {
        self.socket.set_tcp_user_timeout(timeout)
    }

    /// Tells the client that no further message follows.
    pub async fn close_socket(&mut self) {
        self.socket.close().await;
    }

    /// Returns a counter that increases whenever input arrives.
    pub fn get_receive_count(&self) -> u64 {
        self.socket.get_receive_count()
    }

    /// Returns whether the last error ends the session.
    pub fn is_fatal(&self) -> bool {
        self.is_fatal
    }

    /// Gives the waits from now on a common time limit.
    pub fn restart_timeout(&mut self, statement_timeout: Option<Duration>) {
        (self.statement_timeout, self.deadline, self.disconnect_deadline) = (statement_timeout, None, None);
    }

    /// Returns the next frame if it has already been received.
    pub fn take_buffered_frame(&mut self) -> SqlResult<Option<Frame>> {
        self.socket.take_buffered_frame().inspect_err(|_| self.is_fatal = true)
    }

    /// Lists the messages that have been received and not yet taken.
    pub fn list_buffered_requests(&self) -> impl Iterator<Item = Request<'_>> + Send {
        self.socket.list_buffered_requests()
    }

    /// Waits for the next frame.
    pub async fn read_frame(&mut self) -> SqlResult<Frame> {
        let result =
            wait_for_client(&self.registration, self.idle_timeout, self.is_drainable, self.socket.read_frame()).await;
        result.inspect_err(|_| self.is_fatal = true)
    }

    /// Returns whether only messages that cannot fail precede the next `Sync`.
    /// The wait for the client does not count against `statement_timeout`.
    pub async fn is_sync_next(&mut self) -> SqlResult<bool> {
        let start_time = Instant::now();
        let result =
            wait_for_client(&self.registration, self.idle_timeout, self.is_drainable, self.socket.peek_sync()).await;
        self.deadline = self.deadline.map(|deadline| deadline + start_time.elapsed());
        result.inspect_err(|_| self.is_fatal = true)
    }

    /// Returns the result of [`Self::is_sync_next`] if that needs no wait.
    pub fn try_is_sync_next(&mut self) -> SqlResult<Option<bool>> {
        self.socket.peek_sync().now_or_never().transpose().inspect_err(|_| self.is_fatal = true)
    }

    /// Sends the pending output.
    pub async fn flush(&mut self) -> SqlResult<()> {
        let send = self.socket.send(self.output.as_bytes());
        let result = wait_for_client(&self.registration, self.idle_timeout, self.is_drainable, send).await;
        self.output.clear();
        self.silent_check_count = 0;
        result.inspect_err(|_| (self.is_fatal, self.is_desynchronized) = (true, true))
    }

    /// Returns whether the output should be sent without waiting for `Sync`.
    pub fn is_output_full(&self) -> bool {
        self.output.get_byte_size() >= FLUSH_THRESHOLD_BYTES
    }

    /// Sends a part of a large result, and fails if the statement is interrupted.
    pub async fn flush_partial_result(&mut self) -> SqlResult<()> {
        work::charge_work(OUTPUT_BYTE_WORK * self.output.get_byte_size() as u64);
        Box::pin(self.flush()).await?;
        self.check_interruptions()
    }

    /// Sends the `error` that closes the connection, if the client can still receive it.
    pub async fn send_fatal_error(&mut self, error: &SqlError) {
        if !self.is_desynchronized && error.state != SqlState::CONNECTION_FAILURE {
            self.output.write_error(Severity::Fatal, error);
            let _ = tokio::time::timeout(CLOSE_TIMEOUT, self.socket.send(self.output.as_bytes())).await;
        }
    }

    /// Fails if the statement is cancelled or timed out, or the session is terminated or its client has gone.
    pub fn check_interruptions(&mut self) -> SqlResult<()> {
        check_termination(&self.registration, self.is_drainable).inspect_err(|_| self.is_fatal = true)?;
        if self.disconnect_deadline.is_some_and(|deadline| deadline <= Instant::now()) {
            return Err(self.report_disconnect());
        }
        take_cancel_error(&self.registration)?;
        if let Some(timeout) = self.statement_timeout {
            let now = Instant::now();
            if *self.deadline.get_or_insert(now + timeout) <= now {
                return Err(build_timeout_error());
            }
        }
        Ok(())
    }

    fn report_disconnect(&mut self) -> SqlError {
        self.is_fatal = true;
        SqlError::new(SqlState::CONNECTION_FAILURE, "the client disconnected")
    }

    /// Runs `compute`, and abandons it at the end of a quota if the statement is interrupted or its values do not fit the
    /// node. A session thread does not check, because nothing may compute that long there.
    pub fn run_interruptibly<T>(&self, compute: impl FnOnce() -> T) -> SqlResult<T> {
        if !work::is_supervised() {
            return Ok(compute());
        }
        let deadline = self.deadline.or_else(|| self.statement_timeout.map(|timeout| Instant::now() + timeout));
        let interrupt = Arc::new(StatementInterrupt { handle: self.registration.share_handle(), deadline });
        let result = run_within_memory(MemoryClass::Serving, || work::run_interruptibly(interrupt, compute))?;
        if result.is_none() {
            check_termination(&self.registration, false)?;
            take_cancel_error(&self.registration)?;
        }
        result.ok_or_else(build_timeout_error)
    }

    /// Waits for a subscription, which never ends by itself and so does not delay a stopping frontend.
    pub async fn wait_for_subscription<T>(&mut self, future: impl Future<Output = T>) -> SqlResult<T> {
        self.is_drainable = true;
        let result = self.wait_for(future).await;
        self.is_drainable = false;
        result
    }

    /// Waits for `future`, unless the statement is interrupted.
    pub async fn wait_for<T>(&mut self, future: impl Future<Output = T>) -> SqlResult<T> {
        self.check_interruptions()?;
        let mut future = pin!(future);
        let mut statement_timer = pin!(self.deadline.map(sleep_until));
        let mut disconnect_timer = pin!(None);
        let mut hang_up_timer = pin!(None);
        poll_fn(|context| {
            let poll = self.run_interruptibly(|| future.as_mut().poll(context));
            let poll = poll.inspect_err(|error| self.is_fatal |= error.state == SqlState::ADMIN_SHUTDOWN)?;
            if let Poll::Ready(value) = poll {
                return Poll::Ready(Ok(value));
            }
            self.registration.waker.register(context.waker());
            self.check_interruptions()?;
            if has_elapsed(statement_timer.as_mut(), context) {
                return Poll::Ready(Err(build_timeout_error()));
            }
            if disconnect_timer.is_none() && self.poll_disconnect(hang_up_timer.as_mut(), context).is_ready() {
                let deadline = self.disconnect_deadline.get_or_insert(Instant::now() + DISCONNECT_DELAY);
                disconnect_timer.set(Some(sleep_until(*deadline)));
            }
            if has_elapsed(disconnect_timer.as_mut(), context) {
                return Poll::Ready(Err(self.report_disconnect()));
            }
            Poll::Pending
        })
        .await
    }

    /// Is ready once the client has closed the stream. While the input buffer is full, `timer` schedules the checks.
    fn poll_disconnect(&mut self, mut timer: Pin<&mut Option<Sleep>>, context: &mut Context<'_>) -> Poll<()> {
        let poll = self.socket.poll_closed(context);
        if poll.is_ready() || !self.socket.is_input_full() {
            return poll;
        }
        if timer.is_none() {
            timer.set(Some(sleep_until(self.next_hang_up_check)));
        }
        while has_elapsed(timer.as_mut(), context) {
            if self.socket.has_hung_up() {
                return Poll::Ready(());
            }
            self.silent_check_count += 1;
            if self.silent_check_count.is_multiple_of(HANG_UP_CHECKS_PER_PROBE) && !self.is_desynchronized {
                self.socket.send_probe(context);
            }
            self.next_hang_up_check = Instant::now() + HANG_UP_CHECK_INTERVAL;
            timer.set(Some(sleep_until(self.next_hang_up_check)));
        }
        Poll::Pending
    }
}

/// What ends a computation of a statement.
struct StatementInterrupt {
    handle: Arc<SessionHandle>,
    deadline: Option<Instant>,
}

impl Interrupt for StatementInterrupt {
    fn is_raised(&self) -> bool {
        self.handle.has_signal(Signal::Cancel)
            || self.handle.has_signal(Signal::Terminate)
            || self.deadline.is_some_and(|deadline| deadline <= Instant::now())
    }
}

/// Fails if a cancel request is pending, and clears it.
fn take_cancel_error(handle: &SessionHandle) -> SqlResult<()> {
    let is_cancelled = handle.take_cancel();
    if is_cancelled {
        return Err(SqlError::new(SqlState::QUERY_CANCELED, "canceling statement due to user request"));
    }
    Ok(())
}

/// Waits for I/O with the client. A cancel request cannot interrupt it, because that could split a message.
async fn wait_for_client<T>(
    handle: &SessionHandle,
    idle_timeout: Option<Duration>,
    is_drainable: bool,
    operation: impl Future<Output = SqlResult<T>>,
) -> SqlResult<T> {
    let mut operation = pin!(operation);
    let mut idle_timer = pin!(None);
    poll_fn(|context| {
        if let Poll::Ready(result) = operation.as_mut().poll(context) {
            return Poll::Ready(result);
        }
        handle.waker.register(context.waker());
        check_termination(handle, is_drainable)?;
        if idle_timer.is_none() {
            idle_timer.set(idle_timeout.map(sleep));
        }
        if has_elapsed(idle_timer.as_mut(), context) {
            let message = "terminating connection due to idle-in-transaction timeout";
            return Poll::Ready(Err(SqlError::new(SqlState::IDLE_IN_TRANSACTION_SESSION_TIMEOUT, message)));
        }
        Poll::Pending
    })
    .await
}

fn has_elapsed(timer: Pin<&mut Option<Sleep>>, context: &mut Context<'_>) -> bool {
    timer.as_pin_mut().is_some_and(|timer| timer.poll(context).is_ready())
}

fn check_termination(handle: &SessionHandle, is_drainable: bool) -> SqlResult<()> {
    match handle.has_signal(Signal::Terminate) || (is_drainable && handle.has_signal(Signal::Drain)) {
        true => Err(SqlError::new(SqlState::ADMIN_SHUTDOWN, "terminating connection due to administrator command")),
        false => Ok(()),
    }
}

fn build_timeout_error() -> SqlError {
    SqlError::new(SqlState::QUERY_CANCELED, STATEMENT_TIMEOUT_MESSAGE)
}

/// Returns whether `statement_timeout` has caused `error`. A cancel request has the same SQLSTATE.
pub fn is_statement_timeout(error: &SqlError) -> bool {
    error.state == SqlState::QUERY_CANCELED && error.message.starts_with(STATEMENT_TIMEOUT_MESSAGE)
}
