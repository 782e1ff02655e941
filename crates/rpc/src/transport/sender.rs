//! The sending half of a connection.

use std::marker::PhantomData;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use serde::Serialize;
use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio::sync::Notify;

use super::{FRAME_HEADER_BYTES, MAX_FRAME_BYTES, RpcError};

/// An idle connection sends an empty frame this often.
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(500);
/// A write buffer above this capacity is freed when its connection is idle.
const RETAINED_BUFFER_BYTES: usize = 1 << 18;

#[derive(Default)]
struct Queue {
    buffer: Vec<u8>,
    writing_bytes: usize,
    is_closed: bool,
    is_finished: bool,
}

/// State shared by the senders, the writer task and the receiver of one connection.
#[derive(Default)]
pub(super) struct Outbox {
    queue: Mutex<Queue>,
    has_data: Notify,
    has_drained: Notify,
    has_closed: Notify,
}

impl Outbox {
    pub(super) fn close(&self) {
        let mut queue = self.queue.lock();
        queue.is_closed = true;
        queue.buffer = Vec::new();
        drop(queue);
        self.has_drained.notify_waiters();
        self.has_closed.notify_waiters();
    }

    pub(super) async fn wait_until_closed(&self) {
        let notified = self.has_closed.notified();
        if !self.queue.lock().is_closed {
            notified.await;
        }
    }

    async fn write_frames(&self, stream: &mut (impl AsyncWrite + Unpin)) -> std::io::Result<()> {
        let mut buffer = Vec::new();
        let mut heartbeat = tokio::time::interval(HEARTBEAT_INTERVAL);
        heartbeat.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        let mut has_written = true;
        loop {
            let is_finished = {
                let mut queue = self.queue.lock();
                std::mem::swap(&mut queue.buffer, &mut buffer);
                queue.writing_bytes = buffer.len();
                queue.is_finished
            };
            self.has_drained.notify_waiters();
            if !buffer.is_empty() {
                stream.write_all(&buffer).await?;
                stream.flush().await?;
                buffer.clear();
                has_written = true;
                continue;
            }
            if is_finished {
                return stream.shutdown().await;
            }
            tokio::select! {
                biased;
                () = self.has_data.notified() => {}
                _ = heartbeat.tick() => if !std::mem::take(&mut has_written) {
                    buffer.shrink_to(RETAINED_BUFFER_BYTES);
                    let mut queue = self.queue.lock();
                    queue.buffer.shrink_to(RETAINED_BUFFER_BYTES);
                    queue.buffer.extend_from_slice(&[0; FRAME_HEADER_BYTES]);
                },
            }
        }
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

/// A message that is encoded once and sent over many connections.
pub struct Frame<T>(Bytes, PhantomData<fn(T)>);

impl<T: Serialize> Frame<T> {
    /// Encodes `message`.
    pub fn encode(message: &T) -> Result<Self, RpcError> {
        let mut buffer = Vec::new();
        append_frame(&mut buffer, message)?;
        Ok(Self(buffer.into(), PhantomData))
    }

    /// Returns the encoded size.
    pub fn get_byte_count(&self) -> usize {
        self.0.len()
    }
}

fn append_frame<T: Serialize>(buffer: &mut Vec<u8>, message: &T) -> Result<(), RpcError> {
    let start = buffer.len();
    buffer.extend_from_slice(&[0; FRAME_HEADER_BYTES]);
    // The leading byte keeps a zero-sized message distinct from a heartbeat.
    if let Err(error) = postcard::to_io(&(0u8, message), &mut *buffer) {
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
    pub(super) fn spawn(outbox: Arc<Outbox>, mut stream: impl AsyncWrite + Unpin + Send + 'static) -> Self {
        let sender = Self(Arc::new(FinishOnDrop(outbox.clone())), PhantomData);
        tokio::spawn(async move {
            let result = tokio::select! {
                biased;
                result = outbox.write_frames(&mut stream) => result,
                () = outbox.wait_until_closed() => Ok(()),
            };
            if let Err(error) = result {
                tracing::debug!(%error, "write failed");
                outbox.close();
            }
        });
        sender
    }

    /// Queues `message`. A connection with more than 1 GiB queued is closed.
    pub fn send(&self, message: &T) -> Result<(), RpcError> {
        self.enqueue(|buffer| append_frame(buffer, message))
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
        let is_writer_idle = queue.buffer.is_empty() && queue.writing_bytes == 0;
        append(&mut queue.buffer)?;
        let queued_bytes = queue.buffer.len();
        if queued_bytes > MAX_FRAME_BYTES {
            queue.buffer = Vec::new();
            queue.is_closed = true;
            drop(queue);
            outbox.close();
            return Err(RpcError::NotSent(format!("{queued_bytes} bytes are queued; the limit is {MAX_FRAME_BYTES}")));
        }
        drop(queue);
        if is_writer_idle {
            outbox.has_data.notify_one();
        }
        Ok(())
    }

    /// Returns the number of bytes that the socket has not accepted yet.
    pub fn get_queued_bytes(&self) -> usize {
        let queue = self.0.0.queue.lock();
        queue.buffer.len() + queue.writing_bytes
    }

    /// Waits until at most `limit_bytes` are queued or the connection is closed.
    pub async fn wait_for_capacity(&self, limit_bytes: usize) {
        loop {
            let notified = self.0.0.has_drained.notified();
            if self.is_closed() || self.get_queued_bytes() <= limit_bytes {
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
