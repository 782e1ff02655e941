//! The receiving half of a connection.

use std::marker::PhantomData;
use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use serde::de::DeserializeOwned;
use tidemark_repr::memory::{MemoryClass, MemoryPool, OverdraftPermit};
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::time::{Instant, Interval, MissedTickBehavior};

use super::receive_buffer::ReceiveBuffer;
use super::sender::Outbox;
use super::{MAX_FRAME_BYTES, RpcError};
use crate::timing::BACKGROUND_INTERVAL;

/// The connection fails after this many consecutive checks without a byte. Counting checks instead
/// of elapsed time keeps a pause of this process from being blamed on the peer.
const MAX_SILENT_CHECKS: u32 = 5;
/// The longest that a frame waits for the frame of another connection, whose peer may be paused.
const MEMORY_TIMEOUT: Duration = Duration::from_secs(2);
const MEMORY_POLL_INTERVAL: Duration = Duration::from_millis(5);

/// Reads messages. Nothing is read unless [`Receiver::receive`] is polled, so a slow consumer
/// applies backpressure through TCP.
pub struct Receiver<T> {
    stream: Box<dyn AsyncRead + Unpin + Send + Sync>,
    buffer: ReceiveBuffer,
    received_bytes: metrics::Counter,
    outbox: Arc<Outbox>,
    closed: Pin<Box<dyn Future<Output = ()> + Send + Sync>>,
    failure: Option<RpcError>,
    silence_check: Interval,
    silent_check_count: u32,
    /// Lets the incomplete frame exceed the node's free memory.
    overdraft: Option<OverdraftPermit>,
    /// When the incomplete frame stops waiting for memory.
    memory_deadline: Option<Instant>,
    message_type: PhantomData<fn() -> T>,
}

impl<T: DeserializeOwned> Receiver<T> {
    pub(super) fn new(
        outbox: Arc<Outbox>,
        stream: Box<dyn AsyncRead + Unpin + Send + Sync>,
        received_bytes: metrics::Counter,
    ) -> Self {
        let mut silence_check = tokio::time::interval(BACKGROUND_INTERVAL);
        silence_check.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let watched = outbox.clone();
        Self {
            stream,
            buffer: ReceiveBuffer::default(),
            received_bytes,
            outbox,
            closed: Box::pin(async move { watched.wait_until_closed().await }),
            failure: None,
            silence_check,
            silent_check_count: 0,
            overdraft: None,
            memory_deadline: None,
            message_type: PhantomData,
        }
    }

    pub(super) fn get_outbox(&self) -> &Arc<Outbox> {
        &self.outbox
    }

    /// Waits for the next message. Cancel safe. An error is final and closes the sending half too.
    pub async fn receive(&mut self) -> Result<T, RpcError> {
        loop {
            if let Some(message) = self.try_receive()? {
                return Ok(message);
            }
            while self.needs_memory() {
                tokio::time::sleep(MEMORY_POLL_INTERVAL).await;
            }
            let cause = tokio::select! {
                biased;
                result = self.stream.read_buf(self.buffer.reserve_frame()) => match result {
                    Ok(0) => "closed by the peer".to_owned(),
                    Ok(byte_count) => {
                        self.received_bytes.increment(byte_count as u64);
                        self.silent_check_count = 0;
                        continue;
                    }
                    Err(error) => error.to_string(),
                },
                () = &mut self.closed => "closed by this node".to_owned(),
                _ = self.silence_check.tick() => {
                    self.silent_check_count += 1;
                    if self.silent_check_count < MAX_SILENT_CHECKS {
                        continue;
                    }
                    format!("no heartbeat for {:?}", BACKGROUND_INTERVAL * MAX_SILENT_CHECKS)
                }
            };
            return Err(self.record_failure(cause));
        }
    }

    /// Returns whether the incomplete frame must wait before it is allocated. The connections of a node receive large frames
    /// that do not fit one at a time, so that the consumer of each can refuse and free it before the next.
    #[inline]
    fn needs_memory(&mut self) -> bool {
        let Some(byte_count) = self.buffer.find_unallocated_frame_bytes() else { return false };
        let pool = MemoryPool::get_current();
        if self.overdraft.is_some()
            || byte_count < pool.get_step_bytes() / 2
            || pool.check_allocation(MemoryClass::Query, byte_count).is_ok()
        {
            return false;
        }
        let now = Instant::now();
        let remaining_wait = *self.memory_deadline.get_or_insert(now + MEMORY_TIMEOUT) - now;
        // The frames that did fit may still be arriving.
        if remaining_wait < MEMORY_TIMEOUT / 2 || pool.check_allocation(MemoryClass::Cut, byte_count).is_ok() {
            self.overdraft = pool.try_acquire_overdraft();
        }
        self.overdraft.is_none() && !remaining_wait.is_zero()
    }

    /// Returns the next message if it was already read from the socket.
    pub fn try_receive(&mut self) -> Result<Option<T>, RpcError> {
        if let Some(error) = &self.failure {
            return Err(error.clone());
        }
        while let Some(length) = self.buffer.get_frame_length() {
            if length > MAX_FRAME_BYTES {
                let cause = format!("a frame has {length} bytes; the limit is {MAX_FRAME_BYTES}");
                return Err(self.record_failure(cause));
            }
            if !self.buffer.has_frame(length) {
                break;
            }
            (self.overdraft, self.memory_deadline) = (None, None);
            match self.buffer.decode_frame(length) {
                Ok(None) => {}
                Ok(message) => return Ok(message),
                Err(error) => {
                    let message_type = std::any::type_name::<T>();
                    tracing::warn!(%error, message_type, "cannot decode a frame");
                    return Err(self.record_failure(format!("cannot decode a frame: {error}")));
                }
            }
        }
        Ok(None)
    }

    fn record_failure(&mut self, cause: String) -> RpcError {
        self.overdraft = None;
        self.outbox.close();
        self.failure.insert(RpcError::Disconnected(cause)).clone()
    }
}
