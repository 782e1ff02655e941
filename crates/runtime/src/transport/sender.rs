//! The sending half of a connection.
//!
//! Frames are appended to a buffer. Whoever takes the [`Writer`] out of the queue writes them: usually
//! the connection's task, or the sending thread itself at the end of [`batch_writes`]. There is one
//! writer, so bytes leave in order.

use std::cell::RefCell;
use std::marker::PhantomData;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use serde::Serialize;
use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio::sync::Notify;

use super::turns::Turns;
use super::version::{encode_body, get_shared_version};
use super::{FRAME_HEADER_BYTES, MAX_FRAME_BYTES, RpcError};
use crate::pool::Priority;
use crate::timing::HEARTBEAT_INTERVAL;

/// A write buffer keeps this capacity however little its connection sends.
const RETAINED_BUFFER_BYTES: usize = 1 << 18;

/// This much queued data is written without waiting for [`Sender::replace_write_delay`].
const MAX_DELAYED_BYTES: usize = 1 << 16;

/// [`Sender::send_in_turn`] waits while more than this is queued.
const MAX_BULK_QUEUED_BYTES: usize = 1 << 18;

struct Writer {
    stream: Box<dyn AsyncWrite + Unpin + Send + Sync>,
    /// Bytes that precede the queue's buffer.
    buffer: Vec<u8>,
    /// Whether `stream` may hold back bytes, as TLS does.
    needs_flush: bool,
}

impl Writer {
    /// Writes as much as the socket takes at once. An error is left for the task to encounter.
    fn write_without_waiting(&mut self) {
        let context = &mut Context::from_waker(Waker::noop());
        if let Poll::Ready(Ok(byte_count)) = Pin::new(&mut self.stream).poll_write(context, &self.buffer) {
            self.buffer.drain(..byte_count);
        }
        self.needs_flush =
            !self.buffer.is_empty() || !matches!(Pin::new(&mut self.stream).poll_flush(context), Poll::Ready(Ok(())));
    }
}

#[derive(Default)]
struct Queue {
    buffer: Vec<u8>,
    /// `None` while someone writes, and after the connection has ended.
    writer: Option<Writer>,
    writing_bytes: usize,
    /// The largest `writing_bytes` since the last [`Queue::shrink_buffers`].
    peak_bytes: usize,
    write_delay: Duration,
    /// Whether the task has been told of `buffer`, or is writing and will see it.
    is_task_notified: bool,
    /// Whether the end of some [`batch_writes`] will write `buffer`.
    is_batched: bool,
    has_sent_since_heartbeat: bool,
    is_closed: bool,
    is_finished: bool,
}

impl Queue {
    /// Takes the writer with the next bytes, if it is free and there is work for it.
    fn take_writer(&mut self) -> Option<Writer> {
        let mut writer = self.writer.take_if(|writer| writer.needs_flush || !self.buffer.is_empty())?;
        if writer.buffer.is_empty() {
            std::mem::swap(&mut self.buffer, &mut writer.buffer);
        }
        self.writing_bytes = writer.buffer.len();
        self.peak_bytes = self.peak_bytes.max(self.writing_bytes);
        self.has_sent_since_heartbeat = true;
        Some(writer)
    }

    /// Returns whether work is left.
    fn return_writer(&mut self, writer: Writer) -> bool {
        let has_work = writer.needs_flush || !self.buffer.is_empty() || self.is_finished;
        self.writing_bytes = writer.buffer.len();
        self.writer = Some(writer).filter(|_| !self.is_closed);
        has_work
    }

    /// Frees what one large message has left allocated. A buffer is at most half empty after it grows, so four times the
    /// recent peak is never the result of steady traffic.
    fn shrink_buffers(&mut self) {
        let required_bytes = std::mem::take(&mut self.peak_bytes).max(RETAINED_BUFFER_BYTES);
        for buffer in self.writer.iter_mut().map(|writer| &mut writer.buffer).chain([&mut self.buffer]) {
            if buffer.capacity() / 4 > required_bytes.max(buffer.len()) {
                buffer.shrink_to(required_bytes);
            }
        }
    }

    fn queue_heartbeat_if_idle(&mut self) {
        let has_sent = std::mem::take(&mut self.has_sent_since_heartbeat);
        if !has_sent && self.writer.is_some() {
            self.buffer.extend_from_slice(&[0; FRAME_HEADER_BYTES]);
        }
    }
}

/// State shared by the senders, the writer task and the receiver of one connection.
pub(super) struct Outbox {
    id: usize,
    protocol_version: u32,
    queue: Mutex<Queue>,
    turns: Mutex<Turns>,
    /// Held by the first waiter of each [`Priority`], so a drained buffer wakes no other.
    turn_locks: [tokio::sync::Mutex<()>; Priority::ALL.len()],
    sent_bytes: metrics::Counter,
    has_data: Notify,
    has_drained: Notify,
    has_closed: Notify,
}

impl Outbox {
    pub(super) fn new(
        stream: Box<dyn AsyncWrite + Unpin + Send + Sync>,
        protocol_version: u32,
        sent_bytes: metrics::Counter,
    ) -> Self {
        static NEXT_ID: AtomicUsize = AtomicUsize::new(0);
        let writer = Some(Writer { stream, buffer: Vec::new(), needs_flush: false });
        Self {
            id: NEXT_ID.fetch_add(1, Ordering::Relaxed),
            protocol_version,
            queue: Mutex::new(Queue { writer, has_sent_since_heartbeat: true, ..Queue::default() }),
            turns: Mutex::default(),
            turn_locks: Default::default(),
            sent_bytes,
            has_data: Notify::new(),
            has_drained: Notify::new(),
            has_closed: Notify::new(),
        }
    }

    pub(super) fn close(&self) {
        let mut queue = self.queue.lock();
        queue.is_closed = true;
        queue.buffer = Vec::new();
        let writer = queue.writer.take();
        drop((queue, writer));
        self.has_drained.notify_waiters();
        self.has_closed.notify_waiters();
    }

    pub(super) async fn wait_until_closed(&self) {
        let notified = self.has_closed.notified();
        if !self.queue.lock().is_closed {
            notified.await;
        }
    }

    async fn write_frames(&self) -> std::io::Result<()> {
        let mut heartbeat = tokio::time::interval(HEARTBEAT_INTERVAL);
        heartbeat.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        loop {
            let (writer, is_finished) = {
                let mut queue = self.queue.lock();
                let writer = queue.take_writer();
                queue.is_task_notified = writer.is_some();
                let is_finished = writer.is_none() && queue.is_finished;
                (if is_finished { queue.writer.take() } else { writer }, is_finished)
            };
            match writer {
                Some(mut writer) if is_finished => return writer.stream.shutdown().await,
                Some(writer) => self.write_buffer(writer).await?,
                None => tokio::select! {
                    biased;
                    () = self.has_data.notified() => self.wait_for_write_delay().await,
                    _ = heartbeat.tick() => {
                        let mut queue = self.queue.lock();
                        queue.shrink_buffers();
                        queue.queue_heartbeat_if_idle();
                    }
                },
            }
        }
    }

    async fn wait_for_write_delay(&self) {
        let delay = Some(self.queue.lock())
            .filter(|queue| queue.buffer.len() < MAX_DELAYED_BYTES)
            .map(|queue| queue.write_delay);
        if let Some(delay) = delay.filter(|delay| !delay.is_zero()) {
            tokio::time::sleep(delay).await;
        }
    }

    async fn write_buffer(&self, mut writer: Writer) -> std::io::Result<()> {
        writer.stream.write_all(&writer.buffer).await?;
        writer.stream.flush().await?;
        self.sent_bytes.increment(writer.buffer.len() as u64);
        writer.buffer.clear();
        writer.needs_flush = false;
        self.queue.lock().return_writer(writer);
        self.has_drained.notify_waiters();
        Ok(())
    }

    /// Makes the current [`batch_writes`] write this connection, whose `queue` the caller has locked.
    fn add_to_batch(self: &Arc<Self>, queue: &mut Queue) {
        if !std::mem::replace(&mut queue.is_batched, true) {
            BATCH.with_borrow_mut(|batch| batch.iter_mut().for_each(|batch| batch.push(self.clone())));
        }
    }

    /// Writes the queued frames on the calling thread, and leaves to the task what would block.
    fn write_batch(&self) {
        let mut queue = self.queue.lock();
        queue.is_batched = false;
        // A busy writer is returned by someone who then checks the buffer.
        let Some(mut writer) = queue.take_writer() else { return };
        drop(queue);
        let byte_count = writer.buffer.len();
        writer.write_without_waiting();
        self.sent_bytes.increment((byte_count - writer.buffer.len()) as u64);
        if self.queue.lock().return_writer(writer) {
            self.has_data.notify_one();
        }
        self.has_drained.notify_waiters();
    }
}

thread_local! {
    /// The connections that the current [`batch_writes`] has sent to; `None` outside of it.
    static BATCH: RefCell<Option<Vec<Arc<Outbox>>>> = const { RefCell::new(None) };
}

/// Runs `send_messages`, and then writes what it sent with one system call per connection, on the
/// calling thread. That saves waking the runtime from a thread outside it. Calls may nest.
pub fn batch_writes<T>(send_messages: impl FnOnce() -> T) -> T {
    struct WriteOnDrop;

    impl Drop for WriteOnDrop {
        fn drop(&mut self) {
            BATCH.take().into_iter().flatten().for_each(|outbox| outbox.write_batch());
        }
    }

    let _outermost = BATCH.with_borrow_mut(|batch| {
        batch.is_none().then(|| {
            *batch = Some(Vec::new());
            WriteOnDrop
        })
    });
    send_messages()
}

/// Connections whose queued messages wait for [`DeferredWrites::flush`], which any thread may call. A
/// series of jobs shares its system calls that way, even if one of them blocks its thread.
#[derive(Default)]
pub struct DeferredWrites(Mutex<Vec<Arc<Outbox>>>);

impl DeferredWrites {
    /// Like [`batch_writes`], but leaves the writes to the next flush. Any other write to one of the
    /// connections takes the messages along.
    pub fn defer_writes(&self, send_messages: impl FnOnce()) {
        batch_writes(|| {
            send_messages();
            for outbox in BATCH.with_borrow_mut(|batch| batch.as_mut().map(std::mem::take)).into_iter().flatten() {
                outbox.queue.lock().is_batched = false;
                let mut outboxes = self.0.lock();
                if !outboxes.iter().any(|deferred| Arc::ptr_eq(deferred, &outbox)) {
                    outboxes.push(outbox);
                }
            }
        });
    }

    /// Writes the deferred messages on the calling thread.
    pub fn flush(&self) {
        let outboxes = std::mem::take(&mut *self.0.lock());
        outboxes.iter().for_each(|outbox| outbox.write_batch());
    }
}

/// Ends the connection, after the queued frames, when the last sender is dropped.
struct FinishOnDrop(Arc<Outbox>);

impl Drop for FinishOnDrop {
    fn drop(&mut self) {
        self.0.queue.lock().is_finished = true;
        self.0.has_data.notify_one();
    }
}

/// Closes the connection if its task fails or is dropped with the runtime.
struct CloseOnDrop(Option<Arc<Outbox>>);

impl CloseOnDrop {
    /// Leaves the receiving half open, after the sending half has finished.
    fn keep_open(&mut self) {
        self.0 = None;
    }
}

impl Drop for CloseOnDrop {
    fn drop(&mut self) {
        self.0.iter().for_each(|outbox| outbox.close());
    }
}

/// A message that is encoded once and sent over many connections.
pub struct Frame<T>(Bytes, PhantomData<fn(T)>);

impl<T: Serialize> Frame<T> {
    /// Encodes `message` in the cluster version.
    pub fn encode(message: &T) -> Result<Self, RpcError> {
        let mut buffer = Vec::new();
        append_frame(&mut buffer, message, get_shared_version())?;
        Ok(Self(buffer.into(), PhantomData))
    }

    /// Returns the encoded size.
    pub fn get_byte_count(&self) -> usize {
        self.0.len()
    }
}

fn append_frame<T: Serialize>(buffer: &mut Vec<u8>, message: &T, version: u32) -> Result<(), RpcError> {
    let start = buffer.len();
    buffer.extend_from_slice(&[0; FRAME_HEADER_BYTES]);
    if let Err(error) = encode_body(buffer, message, version) {
        buffer.truncate(start);
        return Err(RpcError::NotSent(format!("cannot encode the message: {error}")));
    }
    let length = (buffer.len() - start - FRAME_HEADER_BYTES) as u32;
    buffer[start..start + FRAME_HEADER_BYTES].copy_from_slice(&length.to_le_bytes());
    Ok(())
}

/// Queues messages without blocking, from any thread. All messages that are queued while a write is
/// in progress leave in the next system call.
///
/// The connection ends when every clone is dropped, after the queued messages are written.
pub struct Sender<T>(Arc<FinishOnDrop>, PhantomData<fn(T)>);

impl<T> Clone for Sender<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone(), PhantomData)
    }
}

impl<T: Serialize> Sender<T> {
    pub(super) fn spawn(outbox: Arc<Outbox>) -> Self {
        let sender = Self(Arc::new(FinishOnDrop(outbox.clone())), PhantomData);
        let mut task = CloseOnDrop(Some(outbox.clone()));
        crate::spawn(async move {
            tokio::select! {
                biased;
                result = outbox.write_frames() => match result {
                    Ok(()) => task.keep_open(),
                    Err(error) => tracing::debug!(%error, "write failed"),
                },
                () = outbox.wait_until_closed() => {}
            }
        });
        sender
    }

    /// Queues `message`. A connection with more than 1 GiB queued is closed.
    pub fn send(&self, message: &T) -> Result<(), RpcError> {
        self.enqueue(|buffer| append_frame(buffer, message, self.get_protocol_version()))
    }

    /// Queues a bulk `message` once the buffer is nearly empty, so that it delays those of [`Sender::send`] by little more
    /// than its own size. Waiting messages of [`Priority::CatchUp`] take seven turns for each of [`Priority::Background`].
    pub async fn send_in_turn(&self, priority: Priority, message: &T) -> Result<(), RpcError> {
        assert_ne!(priority, Priority::Foreground, "foreground messages do not wait");
        let (outbox, index) = (&self.0.0, priority as usize);
        outbox.turns.lock().waiter_counts[index] += 1;
        scopeguard::defer! {
            outbox.turns.lock().waiter_counts[index] -= 1;
            outbox.has_drained.notify_waiters();
        }
        let _first_waiter = outbox.turn_locks[index].lock().await;
        let has_turn =
            || self.get_queued_bytes() <= MAX_BULK_QUEUED_BYTES && outbox.turns.lock().try_take_turn(priority);
        self.wait_for_drain(has_turn).await;
        self.send(message)
    }

    /// Queues an encoded message.
    pub fn send_frame(&self, frame: &Frame<T>) -> Result<(), RpcError> {
        self.enqueue(|buffer| {
            buffer.extend_from_slice(&frame.0);
            Ok(())
        })
    }

    fn enqueue(&self, append: impl FnOnce(&mut Vec<u8>) -> Result<(), RpcError>) -> Result<(), RpcError> {
        let outbox = &self.0.0;
        let mut queue = outbox.queue.lock();
        if queue.is_closed {
            return Err(RpcError::NotSent("the connection is closed".into()));
        }
        append(&mut queue.buffer)?;
        let queued_bytes = queue.buffer.len();
        if queued_bytes > MAX_FRAME_BYTES {
            queue.buffer = Vec::new();
            queue.is_closed = true;
            drop(queue);
            outbox.close();
            return Err(RpcError::NotSent(format!("{queued_bytes} bytes are queued; the limit is {MAX_FRAME_BYTES}")));
        }
        if queue.write_delay.is_zero() && BATCH.with_borrow(Option::is_some) {
            outbox.add_to_batch(&mut queue);
        } else if !std::mem::replace(&mut queue.is_task_notified, true) {
            drop(queue);
            outbox.has_data.notify_one();
        }
        Ok(())
    }

    /// Makes an idle connection wait for `delay` before it writes, so that more messages share a system
    /// call. It suits messages that are not urgent. Returns the previous delay.
    pub fn replace_write_delay(&self, delay: Duration) -> Duration {
        std::mem::replace(&mut self.0.0.queue.lock().write_delay, delay)
    }

    /// Writes the queued messages at the end of the current [`batch_writes`], without the write delay.
    pub fn flush(&self) {
        batch_writes(|| self.0.0.add_to_batch(&mut self.0.0.queue.lock()));
    }

    /// Returns a number that is greater for a later connection of this process.
    pub fn get_connection_id(&self) -> usize {
        self.0.0.id
    }

    /// Returns the protocol version that both ends agreed on. No message of a later one may be sent.
    pub fn get_protocol_version(&self) -> u32 {
        self.0.0.protocol_version
    }

    /// Returns the number of bytes that the socket has not accepted yet.
    pub fn get_queued_bytes(&self) -> usize {
        let queue = self.0.0.queue.lock();
        queue.buffer.len() + queue.writing_bytes
    }

    /// Waits until at most `limit_bytes` are queued or the connection is closed.
    pub async fn wait_for_capacity(&self, limit_bytes: usize) {
        self.wait_for_drain(|| self.get_queued_bytes() <= limit_bytes).await;
    }

    async fn wait_for_drain(&self, is_ready: impl Fn() -> bool) {
        loop {
            let notified = self.0.0.has_drained.notified();
            if self.is_closed() || is_ready() {
                return;
            }
            notified.await;
        }
    }

    /// Returns whether the connection has failed or was closed.
    pub fn is_closed(&self) -> bool {
        self.0.0.queue.lock().is_closed
    }

    /// Closes both directions at once and discards the queued messages.
    pub fn close(&self) {
        self.0.0.close();
    }
}
