//! A TCP connection: in each direction, a bounded queue of bytes that arrive in order.

use std::collections::VecDeque;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Instant, Sleep};

use super::network::{Link, draw_delay, is_blocked};
use super::{Process, get_config, record_event};

/// The share of the writes that are short. They split frames at arbitrary offsets.
const SHORT_WRITE_PROBABILITY: f64 = 0.01;

/// One end of a connection.
#[derive(Clone, Copy)]
pub(super) enum Side {
    Dialer,
    Acceptor,
}

impl Side {
    pub const ALL: [Self; 2] = [Self::Dialer, Self::Acceptor];

    fn get_peer(self) -> Self {
        Self::ALL[1 - self as usize]
    }
}

struct Segment {
    /// `None` if it has no delay of its own.
    arrival_time: Option<Instant>,
    /// Empty for the end of the stream.
    bytes: Bytes,
}

/// The bytes that one side has written and the other has not read.
#[derive(Default)]
struct Pipe {
    segments: VecDeque<Segment>,
    byte_count: usize,
    is_writer_closed: bool,
    is_reader_closed: bool,
    reader: Option<Waker>,
    writer: Option<Waker>,
}

impl Pipe {
    fn push_segment(&mut self, link: Link, bytes: &[u8]) {
        let arrival_time = draw_delay(link).map(|delay| Instant::now() + delay);
        self.segments.push_back(Segment { arrival_time, bytes: Bytes::copy_from_slice(bytes) });
        self.byte_count += bytes.len();
        self.reader.take().into_iter().for_each(Waker::wake);
    }

    fn close_writer(&mut self, link: Link) {
        if !self.is_writer_closed {
            self.push_segment(link, &[]);
        }
        self.is_writer_closed = true;
    }
}

#[derive(Default)]
struct State {
    /// By the side that writes.
    pipes: [Pipe; 2],
    is_reset: bool,
    is_untraced: bool,
}

pub(super) struct Connection {
    processes: [&'static Process; 2],
    state: Mutex<State>,
}

impl Connection {
    pub fn new(dialer: &'static Process, acceptor: &'static Process) -> Self {
        Self { processes: [dialer, acceptor], state: Mutex::default() }
    }

    /// Returns the link over which `side` sends.
    pub fn get_link(&self, side: Side) -> Link {
        [side, side.get_peer()].map(|side| self.processes[side as usize].ip).into()
    }

    pub fn wake_tasks(&self) {
        for pipe in &mut self.state.lock().pipes {
            pipe.reader.take().into_iter().chain(pipe.writer.take()).for_each(Waker::wake);
        }
    }

    pub fn reset(&self) {
        self.state.lock().is_reset = true;
        self.wake_tasks();
    }

    fn close_side(&self, side: Side) {
        let mut state = self.state.lock();
        state.pipes[side as usize].close_writer(self.get_link(side));
        state.pipes[side.get_peer() as usize].is_reader_closed = true;
        drop(state);
        self.wake_tasks();
    }

    pub fn close_sides_of(&self, process: &'static Process) {
        let sides = Side::ALL.into_iter().filter(|side| std::ptr::eq(self.processes[*side as usize], process));
        sides.for_each(|side| self.close_side(side));
    }
}

/// A connected socket.
pub struct Stream {
    connection: Arc<Connection>,
    side: Side,
    /// Expires when the next segment arrives.
    arrival: Pin<Box<Sleep>>,
}

impl Stream {
    pub(super) fn new(connection: Arc<Connection>, side: Side) -> Self {
        Self { connection, side, arrival: Box::pin(tokio::time::sleep_until(Instant::now())) }
    }

    /// Makes the rest of the run independent of the bytes of this connection, for those that depend on the host, such as
    /// HTTP responses. They are not traced or split.
    pub fn exclude_from_trace(&self) {
        self.connection.state.lock().is_untraced = true;
    }
}

impl AsyncRead for Stream {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let budget = ready!(tokio::task::coop::poll_proceed(context));
        let Self { connection, side, arrival } = self.get_mut();
        let mut state = connection.state.lock();
        if state.is_reset {
            return Poll::Ready(Err(io::ErrorKind::ConnectionReset.into()));
        }
        let pipe = &mut state.pipes[side.get_peer() as usize];
        pipe.reader = Some(context.waker().clone());
        let Some(first) = pipe.segments.front().filter(|_| !is_blocked(connection.get_link(side.get_peer()))) else {
            return Poll::Pending;
        };
        let now = Instant::now();
        if let Some(arrival_time) = first.arrival_time.filter(|time| *time > now) {
            arrival.as_mut().reset(arrival_time);
            ready!(arrival.as_mut().poll(context));
        }
        while let Some(segment) = pipe.segments.front_mut()
            && segment.arrival_time <= Some(now)
            && let byte_count @ 1.. = segment.bytes.len().min(buffer.remaining())
        {
            buffer.put_slice(&segment.bytes.split_to(byte_count));
            pipe.byte_count -= byte_count;
            pipe.segments.pop_front_if(|segment| segment.bytes.is_empty());
        }
        pipe.writer.take().into_iter().for_each(Waker::wake);
        budget.made_progress();
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Stream {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let link = self.connection.get_link(self.side);
        let State { pipes, is_reset, is_untraced } = &mut *self.connection.state.lock();
        let pipe = &mut pipes[self.side as usize];
        let has_seen_close = pipe.is_reader_closed && !is_blocked(link) && !is_blocked((link.1, link.0));
        if *is_reset || has_seen_close || pipe.is_writer_closed {
            return Poll::Ready(Err(io::ErrorKind::BrokenPipe.into()));
        }
        let free_bytes = if *is_untraced { usize::MAX } else { get_config().window_bytes - pipe.byte_count };
        if free_bytes == 0 {
            pipe.writer = Some(context.waker().clone());
            return Poll::Pending;
        }
        let mut byte_count = bytes.len().min(free_bytes);
        if byte_count == 0 {
            return Poll::Ready(Ok(0));
        }
        if !*is_untraced {
            if rand::random_bool(SHORT_WRITE_PROBABILITY) {
                byte_count = rand::random_range(1..=byte_count);
            }
            record_event((link, crc32fast::hash(&bytes[..byte_count])));
        }
        pipe.push_segment(link, &bytes[..byte_count]);
        Poll::Ready(Ok(byte_count))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        self.connection.state.lock().pipes[self.side as usize].close_writer(self.connection.get_link(self.side));
        Poll::Ready(Ok(()))
    }
}

impl Drop for Stream {
    fn drop(&mut self) {
        self.connection.close_side(self.side);
    }
}
