//! The receiving half of a connection to an upstream. Every wait has a timeout, and every large message a memory reservation.

use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use fallible_iterator::FallibleIterator;
use postgres_protocol::message::backend::{DataRowBody, Header, Message};
use tidemark_repr::memory::{MemoryPart, MemoryReservation};
use tidemark_repr::{SqlError, SqlResult, SqlState};
use tidemark_runtime::timing::{LONG_CALL_TIMEOUT, RETRY_INTERVAL};
use tokio::io::{AsyncReadExt, ReadHalf};
use tokio::time::{Instant, sleep, timeout};

use super::client::{SILENCE_TIMEOUT, Transport, build_connection_error, build_timeout_error, convert_error};

const READ_BUFFER_BYTES: usize = 64 << 10;
/// The buffers of a longer message are reserved before it is read, and freed after it.
pub const MAX_UNRESERVED_BYTES: usize = 1 << 20;
/// A value is in the message, in the packed row and in the batch at once.
const COPY_COUNT: usize = 3;
const COPY_BOTH_RESPONSE_TAG: u8 = b'W';
/// The position of the kind of a replication message in its `CopyData`.
const KIND_OFFSET: usize = 30;
/// The bytes of a `CopyData` up to and including the table of its change.
const CHANGE_HEADER_BYTES: usize = KIND_OFFSET + 1 + size_of::<u32>();

pub struct Receiver {
    stream: ReadHalf<Box<dyn Transport>>,
    buffer: BytesMut,
    /// Covers the message that is being received, or that was returned last.
    reservation: MemoryReservation,
    /// What has not arrived yet of a message that is discarded.
    discarded_bytes: usize,
    process_id: i32,
    column_origins: Vec<(u32, i16)>,
    has_timed_out: bool,
}

impl Receiver {
    pub(super) fn new(stream: ReadHalf<Box<dyn Transport>>) -> Self {
        let (buffer, reservation) = (BytesMut::new(), MemoryReservation::default());
        Self {
            stream,
            buffer,
            reservation,
            discarded_bytes: 0,
            process_id: 0,
            column_origins: Vec::new(),
            has_timed_out: false,
        }
    }

    /// Returns the identifier of the upstream's process.
    pub fn get_process_id(&self) -> i32 {
        self.process_id
    }

    /// Returns the object identifier of the table and the attribute number of each column of the last result.
    pub fn get_column_origins(&self) -> &[(u32, i16)] {
        &self.column_origins
    }

    /// Returns whether the last receive has failed by its timeout. It can then be repeated.
    pub fn has_timed_out(&self) -> bool {
        self.has_timed_out
    }

    /// Returns the tag and the length of the next message, if its header has arrived.
    fn parse_header(&self) -> SqlResult<Option<(u8, usize)>> {
        let header = Header::parse(&self.buffer).map_err(build_connection_error)?;
        Ok(header.map(|header| (header.tag(), header.len() as usize + 1)))
    }

    /// Returns whether all of the next message has arrived.
    pub fn has_buffered_message(&self) -> bool {
        matches!(self.parse_header(), Ok(Some((_, length))) if length <= self.buffer.len())
    }

    async fn read_bytes(&mut self, silence_timeout: Duration) -> SqlResult<()> {
        tidemark_runtime::pool::yield_if_quota_used().await;
        self.buffer.reserve(READ_BUFFER_BYTES);
        let result = timeout(silence_timeout, self.stream.read_buf(&mut self.buffer)).await;
        self.has_timed_out = result.is_err();
        if result.map_err(|_| build_timeout_error(silence_timeout))?.map_err(build_connection_error)? == 0 {
            return Err(build_connection_error("the upstream has closed it"));
        }
        self.discard_buffered_bytes();
        Ok(())
    }

    fn discard_buffered_bytes(&mut self) {
        let byte_count = self.discarded_bytes.min(self.buffer.len());
        self.buffer.advance(byte_count);
        self.discarded_bytes -= byte_count;
    }

    /// Makes room for a large message of `length` bytes. Other connections and statements may release their memory meanwhile.
    async fn reserve_message(&mut self, length: usize) -> SqlResult<()> {
        let max_bytes = MemoryPart::Statements.bound_bytes(usize::MAX) / COPY_COUNT;
        if length > max_bytes {
            let message =
                format!("an upstream row of {length} bytes exceeds the limit of {max_bytes} bytes of this frontend");
            let remedy = "Raise --memory-limit-bytes of the frontends and run ALTER SOURCE ... RESUME, or change the row upstream and \
                          run ALTER SOURCE ... REFRESH.";
            return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message).with_hint(remedy));
        }
        let started_at = Instant::now();
        while let Err(error) = self.reservation.resize(COPY_COUNT * length) {
            self.reservation.resize(0)?;
            if started_at.elapsed() >= LONG_CALL_TIMEOUT {
                return Err(error);
            }
            sleep(RETRY_INTERVAL).await;
        }
        self.buffer.reserve((length + READ_BUFFER_BYTES).saturating_sub(self.buffer.len()));
        Ok(())
    }

    /// Receives the next message that is not informational. `None` is `CopyBothResponse`, which the codec does not know. Cancel safe.
    pub(super) async fn receive_message(&mut self, silence_timeout: Duration) -> SqlResult<Option<Message>> {
        self.receive_filtered_message(silence_timeout, |_| false).await
    }

    /// Discards the rows of the change of `length` bytes that starts the buffer, and returns its message without them.
    fn discard_rows(&mut self, length: usize) -> SqlResult<Option<Message>> {
        let mut header = BytesMut::from(&self.buffer[..CHANGE_HEADER_BYTES]);
        header[1..5].copy_from_slice(&(CHANGE_HEADER_BYTES as u32 - 1).to_be_bytes());
        self.discarded_bytes = length;
        self.discard_buffered_bytes();
        Message::parse(&mut header).map_err(build_connection_error)
    }

    async fn receive_filtered_message(
        &mut self,
        silence_timeout: Duration,
        is_ignored: impl Fn(u32) -> bool,
    ) -> SqlResult<Option<Message>> {
        self.has_timed_out = false;
        loop {
            let (tag, length) = self.parse_header()?.unwrap_or_default();
            let is_large = length > MAX_UNRESERVED_BYTES && self.buffer.len() >= CHANGE_HEADER_BYTES;
            let kind = (is_large && (tag, self.buffer[5]) == (b'd', b'w')).then(|| self.buffer[KIND_OFFSET]);
            // Any upstream role can emit a logical message of 1 GB. A marker is never that large.
            if kind == Some(b'M') {
                self.discarded_bytes = length;
                self.discard_buffered_bytes();
                continue;
            } else if matches!(kind, Some(b'I' | b'U' | b'D'))
                && is_ignored((&self.buffer[KIND_OFFSET + 1..]).get_u32())
            {
                return self.discard_rows(length);
            } else if is_large {
                Box::pin(self.reserve_message(length)).await?;
            } else {
                self.reservation.resize(0)?;
            }
            if length == 0 || length > self.buffer.len() {
                self.read_bytes(silence_timeout).await?;
                continue;
            } else if tag == COPY_BOTH_RESPONSE_TAG {
                self.buffer.advance(length);
                return Ok(None);
            }
            let message = Message::parse(&mut self.buffer).map_err(build_connection_error)?;
            if is_large {
                self.buffer = BytesMut::from(&self.buffer[..]);
            }
            match message.expect("the message is complete") {
                Message::ErrorResponse(body) => return Err(convert_error(&body)),
                Message::BackendKeyData(body) => self.process_id = body.process_id(),
                Message::RowDescription(body) => {
                    let origins = body.fields().map(|field| Ok((field.table_oid(), field.column_id())));
                    self.column_origins = origins.collect().map_err(build_connection_error)?;
                }
                Message::NoticeResponse(_) | Message::ParameterStatus(_) => {}
                message => return Ok(Some(message)),
            }
        }
    }

    /// Receives the next row of a query, or `None` at its end. Fails if no byte arrives for `silence_timeout`.
    pub async fn receive_row(&mut self, silence_timeout: Duration) -> SqlResult<Option<DataRowBody>> {
        loop {
            match self.receive_message(silence_timeout).await? {
                Some(Message::DataRow(row)) => return Ok(Some(row)),
                Some(Message::ReadyForQuery(_)) | None => return Ok(None),
                Some(_) => {}
            }
        }
    }

    /// Receives the next message of a replication stream. A large change has no rows if the object identifier of its table
    /// `is_ignored`. Cancel safe.
    pub async fn receive_copy_data(&mut self, is_ignored: impl Fn(u32) -> bool) -> SqlResult<Bytes> {
        match self.receive_filtered_message(SILENCE_TIMEOUT, is_ignored).await? {
            Some(Message::CopyData(body)) => Ok(body.into_bytes()),
            _ => Err(build_connection_error("the upstream has ended the replication stream")),
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncWriteExt, DuplexStream};

    use super::*;

    fn create_receiver() -> (Receiver, DuplexStream) {
        let (own, upstream) = tokio::io::duplex(READ_BUFFER_BYTES);
        (Receiver::new(tokio::io::split(Box::new(own) as Box<dyn Transport>).0), upstream)
    }

    fn encode_copy_data(kind: u8, content_bytes: usize) -> Vec<u8> {
        let body = [&b"w"[..], &[0; 24], &[kind], &vec![0; content_bytes]].concat();
        [&b"d"[..], &(body.len() as u32 + 4).to_be_bytes(), &body].concat()
    }

    #[tokio::test(start_paused = true)]
    async fn a_silent_upstream_times_out_and_a_slow_one_does_not() {
        let (mut receiver, mut upstream) = create_receiver();
        let write_slowly = async {
            for byte in encode_copy_data(b'I', 0) {
                sleep(SILENCE_TIMEOUT / 2).await;
                upstream.write_u8(byte).await.unwrap();
            }
        };
        assert_eq!(tokio::join!(receiver.receive_copy_data(|_| false), write_slowly).0.unwrap()[25], b'I');
        assert!(receiver.receive_row(SILENCE_TIMEOUT).await.is_err() && receiver.has_timed_out());
    }

    #[tokio::test]
    async fn a_large_logical_message_is_discarded_without_being_buffered() {
        let (mut receiver, mut upstream) = create_receiver();
        let bytes = [encode_copy_data(b'M', 4 * MAX_UNRESERVED_BYTES), encode_copy_data(b'I', 0)].concat();
        assert_eq!(
            tokio::join!(receiver.receive_copy_data(|_| false), upstream.write_all(&bytes)).0.unwrap()[25],
            b'I'
        );
        assert!(receiver.buffer.capacity() < MAX_UNRESERVED_BYTES);
    }
}
