//! A client's byte stream, split into frames.

use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::{Buf, BytesMut};
use tidemark_repr::memory::{MemoryReservation, SMALL_RESERVATION_BYTES};
use tidemark_repr::{SqlError, SqlResult, SqlState};
use tidemark_runtime::net::TcpStream;
use tidemark_runtime::task::Handle;
use tidemark_runtime::timing::CLOSE_TIMEOUT;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;

use super::{Frame, Request, StartupRequest, build_violation};

/// A `ParameterStatus` that changes nothing. The protocol allows one between any two messages.
const PROBE_MESSAGE: &[u8] = b"S\0\0\0\x19integer_datetimes\0on\0";
/// The capacity of an idle connection's input buffer.
const INPUT_BUFFER_BYTES: usize = 8 << 10;
/// The largest single growth of the input buffer, so that memory follows the bytes received and
/// not the length that a frame declares.
const MAX_READ_BYTES: usize = 1 << 20;
/// The largest frame that a client may send before it is authenticated.
const MAX_STARTUP_BYTES: usize = 10_000;

/// A byte stream to a client.
pub trait Stream: AsyncRead + AsyncWrite + Send + Sync + Unpin {
    /// Makes the current runtime watch the stream for readiness. After an error, the previous one still does.
    fn register_with_current_runtime(&mut self) -> io::Result<()>;

    /// Applies [`set_tcp_user_timeout`] to the socket below any encryption.
    fn set_user_timeout(&self, timeout: Option<Duration>) -> io::Result<()>;

    /// Returns whether the kernel knows that the client has closed or reset the stream, even behind unread input.
    fn has_hung_up(&self) -> bool;
}

#[cfg(target_os = "linux")]
fn has_peer_hung_up(socket: BorrowedFd<'_>) -> bool {
    let mut request =
        libc::pollfd { fd: std::os::fd::AsRawFd::as_raw_fd(&socket), events: libc::POLLRDHUP, revents: 0 };
    // SAFETY: `request` is one valid entry. Besides its events, `poll` reports only hang-ups and errors of the socket.
    unsafe { libc::poll(&mut request, 1, 0) > 0 }
}

/// Only Linux reports a hang-up behind unread input.
#[cfg(not(target_os = "linux"))]
fn has_peer_hung_up(_socket: BorrowedFd<'_>) -> bool {
    false
}

/// Makes the kernel close `socket` once sent data has been pending for `timeout`. Only Linux supports this.
#[cfg_attr(not(target_os = "linux"), expect(unused_variables))]
pub fn set_tcp_user_timeout(socket: &impl AsFd, timeout: Option<Duration>) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    socket2::SockRef::from(socket).set_tcp_user_timeout(timeout)?;
    Ok(())
}

impl Stream for TcpStream {
    fn register_with_current_runtime(&mut self) -> io::Result<()> {
        self.move_to_current_runtime()
    }

    fn set_user_timeout(&self, timeout: Option<Duration>) -> io::Result<()> {
        self.get_descriptor().map_or(Ok(()), |descriptor| set_tcp_user_timeout(&descriptor, timeout))
    }

    fn has_hung_up(&self) -> bool {
        self.get_descriptor().is_some_and(has_peer_hung_up)
    }
}

impl Stream for TlsStream<Box<dyn Stream>> {
    fn register_with_current_runtime(&mut self) -> io::Result<()> {
        self.get_mut().0.register_with_current_runtime()
    }

    fn set_user_timeout(&self, timeout: Option<Duration>) -> io::Result<()> {
        self.get_ref().0.set_user_timeout(timeout)
    }

    fn has_hung_up(&self) -> bool {
        self.get_ref().0.has_hung_up()
    }
}

/// A plain or TLS stream with an input buffer. Reads are cancellation safe.
pub struct Socket {
    stream: Box<dyn Stream>,
    input: BytesMut,
    max_frame_bytes: usize,
    has_large_buffer: bool,
    /// Covers a large message.
    memory: MemoryReservation,
    receive_count: u64,
    /// The rest of a [`PROBE_MESSAGE`], which must precede all later output.
    unsent_probe: &'static [u8],
}

impl Socket {
    /// Wraps an accepted stream.
    pub fn new(stream: impl Stream + 'static) -> Self {
        Self {
            stream: Box::new(stream),
            input: BytesMut::new(),
            max_frame_bytes: MAX_STARTUP_BYTES,
            has_large_buffer: false,
            memory: MemoryReservation::default(),
            receive_count: 0,
            unsent_probe: &[],
        }
    }

    /// Raises the frame size limit, once the client is authenticated.
    pub fn set_max_frame_bytes(&mut self, max_frame_bytes: usize) {
        self.max_frame_bytes = max_frame_bytes;
    }

    /// Makes `runtime` watch the socket for readiness. After an error, the previous runtime still does.
    pub fn register_with_runtime(&mut self, runtime: &Handle) -> io::Result<()> {
        let _context = runtime.enter();
        self.stream.register_with_current_runtime()
    }

    /// Returns a counter that increases whenever input arrives.
    pub fn get_receive_count(&self) -> u64 {
        self.receive_count
    }

    /// Performs the TLS handshake.
    pub async fn accept_tls(self, acceptor: &TlsAcceptor) -> SqlResult<Self> {
        // Bytes that arrived before the handshake would later count as encrypted input.
        if !self.input.is_empty() {
            return Err(build_violation("received plain text after a TLS request"));
        }
        let stream = acceptor.accept(self.stream).await;
        Ok(Self::new(stream.map_err(convert_io_error)?))
    }

    /// Reads a message without a type byte, as a connection starts with.
    pub async fn read_startup(&mut self) -> SqlResult<StartupRequest> {
        let length = self.buffer_frame(0).await?;
        StartupRequest::decode(&self.input.split_to(length)[4..])
    }

    /// Reads the next frame.
    pub async fn read_frame(&mut self) -> SqlResult<Frame> {
        let length = self.buffer_frame(1).await?;
        Ok(self.split_frame(length))
    }

    /// Returns the next frame if it has already been received.
    pub fn take_buffered_frame(&mut self) -> SqlResult<Option<Frame>> {
        let length = self.get_frame_length(1)?;
        let length = length.filter(|&length| length <= self.input.len());
        Ok(length.map(|length| self.split_frame(length)))
    }

    /// Lists the messages that have been received whole, up to the first invalid one, without consuming them.
    pub fn list_buffered_requests(&self) -> impl Iterator<Item = Request<'_>> + Send {
        let mut remaining = &self.input[..];
        std::iter::from_fn(move || {
            let [tag, length @ ..] = *remaining.first_chunk::<5>()?;
            let frame = remaining.split_off(..=u32::from_be_bytes(length) as usize)?;
            Request::decode(tag, frame.get(5..)?).ok()
        })
    }

    /// Returns whether `Sync` follows, after any `Close` and `Flush`, and consumes nothing. A client sends `Sync` or `Flush`
    /// before it waits, so this waits for input only until it has seen a `Flush`.
    pub async fn peek_sync(&mut self) -> SqlResult<bool> {
        loop {
            let (mut offset, mut has_flush) = (0, false);
            for request in self.list_buffered_requests() {
                match request {
                    Request::Flush => has_flush = true,
                    Request::Close(_) => {}
                    _ => return Ok(matches!(request, Request::Sync)),
                }
                offset += 1 + (&self.input[offset + 1..]).get_u32() as usize;
            }
            let is_undecided = match self.input[offset..] {
                [] => true,
                [b'S' | b'H' | b'C', ref frame @ ..] => {
                    frame.first_chunk().is_none_or(|length| frame.len() < u32::from_be_bytes(*length) as usize)
                }
                _ => false,
            };
            // The size bounds the input that is buffered and scanned for one statement.
            if !is_undecided || has_flush || self.is_input_full() {
                return Ok(false);
            }
            self.receive(0).await?;
        }
    }

    /// Returns whether [`Self::poll_closed`] has stopped reading. Only [`Self::has_hung_up`] then detects a disconnect.
    pub fn is_input_full(&self) -> bool {
        self.input.len() >= INPUT_BUFFER_BYTES
    }

    /// Applies [`Stream::has_hung_up`] to the stream.
    pub fn has_hung_up(&self) -> bool {
        self.stream.has_hung_up()
    }

    /// Buffers input until the client closes the stream. Stays pending once the buffer is full.
    pub fn poll_closed(&mut self, context: &mut Context<'_>) -> Poll<()> {
        while !self.is_input_full() {
            let receive = std::pin::pin!(self.receive(0));
            if std::task::ready!(receive.poll(context)).is_err() {
                return Poll::Ready(());
            }
        }
        Poll::Pending
    }

    /// Sends a message without an effect, as far as that needs no wait. The close of a client is not delivered before its unread
    /// input, but its kernel answers this with a reset. All earlier output must be whole messages.
    pub fn send_probe(&mut self, context: &mut Context<'_>) {
        let probe = if self.unsent_probe.is_empty() { PROBE_MESSAGE } else { self.unsent_probe };
        // The next read or write returns an error too.
        if let Poll::Ready(Ok(byte_count)) = Pin::new(&mut self.stream).poll_write(context, probe) {
            self.unsent_probe = &probe[byte_count..];
            _ = Pin::new(&mut self.stream).poll_flush(context);
        }
    }

    /// Sends all of `bytes`.
    pub async fn send(&mut self, bytes: &[u8]) -> SqlResult<()> {
        let stream = &mut self.stream;
        stream.write_all(std::mem::take(&mut self.unsent_probe)).await.map_err(convert_io_error)?;
        stream.write_all(bytes).await.map_err(convert_io_error)?;
        stream.flush().await.map_err(convert_io_error)
    }

    /// Applies [`set_tcp_user_timeout`] to the stream.
    pub fn set_tcp_user_timeout(&self, timeout: Option<Duration>) -> SqlResult<()> {
        self.stream.set_user_timeout(timeout).map_err(convert_io_error)
    }

    /// Ends the output. Over TLS this sends `close_notify`, without which a client reports a truncated stream.
    pub async fn close(&mut self) {
        // A failure means that the client is gone or does not read, so there is nobody to tell.
        let _ = tokio::time::timeout(CLOSE_TIMEOUT, self.stream.shutdown()).await;
    }

    fn split_frame(&mut self, length: usize) -> Frame {
        let tag = self.input[0];
        self.input.advance(5);
        let body = self.input.split_to(length - 5).freeze();
        Frame { tag, body }
    }

    /// Receives until a whole frame is buffered, and returns its length.
    async fn buffer_frame(&mut self, tag_bytes: usize) -> SqlResult<usize> {
        loop {
            let missing_bytes = match self.get_frame_length(tag_bytes)? {
                Some(length) if length <= self.input.len() => return Ok(length),
                Some(length) => length - self.input.len(),
                None => 0,
            };
            self.receive(missing_bytes).await?;
        }
    }

    /// Returns the length of the next frame with its header, if the header is buffered.
    fn get_frame_length(&self, tag_bytes: usize) -> SqlResult<Option<usize>> {
        let Some(mut header) = self.input.get(tag_bytes..tag_bytes + 4) else {
            return Ok(None);
        };
        let length = header.get_u32() as usize;
        if length < 4 {
            return Err(build_violation(format!("invalid message length {length}")));
        }
        if length > self.max_frame_bytes {
            return Err(SqlError::new(
                SqlState::PROGRAM_LIMIT_EXCEEDED,
                format!("message of {length} bytes exceeds the message size limit of {} bytes", self.max_frame_bytes),
            ));
        }
        Ok(Some(length + tag_bytes))
    }

    async fn receive(&mut self, missing_bytes: usize) -> SqlResult<()> {
        if self.has_large_buffer && self.input.is_empty() {
            self.input = BytesMut::new();
            self.has_large_buffer = false;
            self.memory = MemoryReservation::default();
        }
        // A refusal ends the connection, so smaller messages are never refused.
        if missing_bytes > SMALL_RESERVATION_BYTES {
            self.memory.grow_to(self.input.len() + missing_bytes)?;
        }
        self.has_large_buffer |= missing_bytes > INPUT_BUFFER_BYTES;
        let spare_bytes = self.input.capacity() - self.input.len();
        if spare_bytes < missing_bytes.clamp(INPUT_BUFFER_BYTES / 2, MAX_READ_BYTES) {
            let additional_bytes = missing_bytes.clamp(INPUT_BUFFER_BYTES, MAX_READ_BYTES);
            self.input.reserve(additional_bytes);
        }
        match self.stream.read_buf(&mut self.input).await {
            Ok(0) => Err(convert_io_error(io::ErrorKind::UnexpectedEof.into())),
            Ok(_) => {
                self.receive_count += 1;
                Ok(())
            }
            Err(error) => Err(convert_io_error(error)),
        }
    }
}

fn convert_io_error(error: io::Error) -> SqlError {
    SqlError::new(SqlState::CONNECTION_FAILURE, format!("connection to the client failed: {error}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    impl Stream for tokio::io::DuplexStream {
        fn register_with_current_runtime(&mut self) -> io::Result<()> {
            Ok(())
        }

        fn set_user_timeout(&self, _timeout: Option<Duration>) -> io::Result<()> {
            Err(io::ErrorKind::Unsupported.into())
        }

        fn has_hung_up(&self) -> bool {
            false
        }
    }

    #[tokio::test]
    async fn reassembles_frames_from_single_bytes() {
        let (mut client, server) = tokio::io::duplex(1);
        tokio::spawn(async move { client.write_all(b"Q\0\0\0\x06a\0S\0\0\0\x04").await });
        let mut socket = Socket::new(server);
        let frame = socket.read_frame().await.unwrap();
        assert_eq!((frame.tag, &frame.body[..]), (b'Q', &b"a\0"[..]));
        assert_eq!(socket.peek_sync().await, Ok(true));
        assert!(socket.read_frame().await.unwrap().body.is_empty());
        let error = socket.read_frame().await.unwrap_err();
        assert_eq!(error.state, SqlState::CONNECTION_FAILURE);
    }

    #[tokio::test]
    async fn finds_sync_after_close_and_flush_and_never_waits_after_flush() {
        let [close, flush, sync]: [&[u8]; 3] = [b"C\0\0\0\x06P\0", b"H\0\0\0\x04", b"S\0\0\0\x04"];
        let (describe, invalid_close): (&[u8], &[u8]) = (b"D\0\0\0\x06P\0", b"C\0\0\0\x06?\0");
        for (messages, packet_bytes, expected) in [
            (vec![close, close, sync], 1, true),
            (vec![flush, close, sync], 64, true),
            (vec![close, flush], 1, false),
            (vec![close, describe, sync], 1, false),
            (vec![invalid_close, sync], 64, false),
        ] {
            let ((mut client, server), input) = (tokio::io::duplex(packet_bytes), messages.concat());
            let sender = tokio::spawn(async move { client.write_all(&input).await.map(|()| client) });
            assert_eq!(Socket::new(server).peek_sync().await, Ok(expected), "{messages:?}");
            drop(sender);
        }
    }

    #[test]
    fn receives_on_another_runtime_after_the_first_has_stopped() {
        let [first, second] = [(); 2].map(|()| {
            tidemark_runtime::task::Runtime::start(tokio::runtime::Builder::new_current_thread().enable_io()).unwrap()
        });
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let stream = first.block_on(tokio::net::TcpStream::connect(listener.local_addr().unwrap())).unwrap();
        let mut socket = Socket::new(TcpStream::from(stream));
        // These bytes arrive before the registration, so only the registration can report them.
        let mut client = listener.accept().unwrap().0;
        io::Write::write_all(&mut client, b"S\0\0\0\x04").unwrap();
        socket.register_with_runtime(second.handle()).unwrap();
        drop(first);
        assert_eq!(second.block_on(socket.read_frame()).unwrap().tag, b'S');
    }

    #[tokio::test]
    async fn refuses_an_oversized_frame_from_its_header() {
        let (mut client, server) = tokio::io::duplex(16);
        client.write_all(b"Q\x7f\0\0\0").await.unwrap();
        let error = Socket::new(server).read_frame().await.unwrap_err();
        assert_eq!(error.state, SqlState::PROGRAM_LIMIT_EXCEEDED);
    }
}
