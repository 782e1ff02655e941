//! Unix sockets between the nodes of one Unix user on `127.0.0.1`. They skip TCP's segments and acknowledgments.
//!
//! A node that has bound such a port also listens on an abstract socket that is named after it. Like the port, that name
//! belongs to one network namespace and is released when the process ends. Any user can take the name first, so both ends
//! check `SO_PEERCRED`, and a dialer uses TCP after any failure. Other loopback addresses always use TCP, so that packet
//! filters apply to them.

use std::io;
use std::net::{Ipv4Addr, Shutdown, SocketAddr};
use std::os::unix::net::UnixStream;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use socket2::SockRef;
use tokio::io::unix::AsyncFd;
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf};

use crate::net::{ReadHalf, WriteHalf};
use crate::task::Handle;

/// A Unix socket has no receive buffer, and its send buffer does not grow by itself. Linux doubles this value after
/// limiting it to `net.core.wmem_max`.
const SEND_BUFFER_BYTES: usize = 2 << 20;

/// Returns the abstract name for the TCP port `address`, if it has one.
fn format_socket_name(address: SocketAddr) -> Option<String> {
    return_if_simulated!(None);
    (cfg!(target_os = "linux") && address.ip() == Ipv4Addr::LOCALHOST).then(|| format!("\0tidemark/{address}"))
}

/// The abstract socket of a node's port.
#[derive(Default)]
pub(crate) struct LocalListener(Option<tokio::net::UnixListener>);

impl LocalListener {
    /// The caller must have bound the TCP port `address`. If that has no free name, the listener accepts nothing.
    pub fn bind(address: SocketAddr) -> Self {
        Self(format_socket_name(address).and_then(|name| tokio::net::UnixListener::bind(name).ok()))
    }

    /// Waits for a connection of this process's user. Cancel safe.
    pub async fn accept(&self) -> io::Result<(ReadHalf, WriteHalf)> {
        let Some(listener) = &self.0 else { return std::future::pending().await };
        loop {
            if let Ok(halves) = split_trusted_stream(listener.accept().await?.0) {
                return Ok(halves);
            }
        }
    }
}

/// Connects to the abstract socket of the port `address`, if a process of this user listens on it.
pub(crate) async fn try_connect(address: &str) -> Option<(ReadHalf, WriteHalf)> {
    let stream = tokio::net::UnixStream::connect(format_socket_name(address.parse().ok()?)?).await;
    stream.and_then(split_trusted_stream).ok()
}

/// Fails unless the peer of `stream` has this process's user.
fn split_trusted_stream(stream: tokio::net::UnixStream) -> io::Result<(ReadHalf, WriteHalf)> {
    // SAFETY: `geteuid` has no preconditions.
    if stream.peer_cred()?.uid() != unsafe { libc::geteuid() } {
        return Err(io::ErrorKind::PermissionDenied.into());
    }
    SockRef::from(&stream).set_send_buffer_size(SEND_BUFFER_BYTES)?;
    let socket = Arc::new(register_socket(stream.into_std()?, Interest::READABLE)?);
    let writer = Writer { socket: socket.clone(), blocked_socket: None, runtime: Handle::current() };
    Ok((Box::new(Reader(socket)), Box::new(writer)))
}

fn register_socket(socket: UnixStream, interest: Interest) -> io::Result<AsyncFd<UnixStream>> {
    // SAFETY: `socket` owns its descriptor, and is never replaced inside the result.
    Ok(unsafe { AsyncFd::register_with_interest(socket, interest) }?)
}

struct Reader(Arc<AsyncFd<UnixStream>>);

impl AsyncRead for Reader {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        loop {
            let mut readiness = ready!(self.0.poll_read_ready(context))?;
            // SAFETY: `recv` only writes initialized bytes.
            let receive = |socket: &AsyncFd<_>| SockRef::from(socket).recv(unsafe { buffer.unfilled_mut() });
            let Ok(result) = readiness.try_io(receive) else { continue };
            let byte_count = result?;
            // A short read has emptied the socket, which saves the system call that would report it.
            if (1..buffer.remaining()).contains(&byte_count) {
                readiness.clear_ready();
            }
            // SAFETY: `recv` has written `byte_count` bytes.
            unsafe { buffer.assume_init(byte_count) };
            buffer.advance(byte_count);
            return Poll::Ready(Ok(()));
        }
    }
}

/// Unlike TCP, a Unix socket reports that it is writable each time that the peer reads. A permanent registration for that,
/// as in Tokio's `UnixStream`, would wake the sender's runtime once per message.
struct Writer {
    socket: Arc<AsyncFd<UnixStream>>,
    /// A duplicate of `socket` that is registered for writing. It exists from a write that would block to a complete one.
    blocked_socket: Option<AsyncFd<UnixStream>>,
    runtime: Handle,
}

impl AsyncWrite for Writer {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let send = |socket: &AsyncFd<_>| SockRef::from(socket).send_with_flags(bytes, libc::MSG_NOSIGNAL);
        let byte_count = loop {
            if let Some(socket) = &self.blocked_socket {
                let Ok(result) = ready!(socket.poll_write_ready(context))?.try_io(send) else { continue };
                break result?;
            }
            match send(&self.socket) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                result => break result?,
            }
            let Self { socket, blocked_socket, runtime } = &mut *self;
            let _runtime_guard = runtime.enter();
            *blocked_socket = Some(register_socket(socket.get_ref().try_clone()?, Interest::WRITABLE)?);
        };
        self.blocked_socket.take_if(|_| byte_count == bytes.len());
        Poll::Ready(Ok(byte_count))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(self.socket.get_ref().shutdown(Shutdown::Write))
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        self.socket.get_ref().shutdown(Shutdown::Write).ok();
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    fn reserve_port() -> (std::net::TcpListener, SocketAddr) {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        (listener, address)
    }

    #[tokio::test]
    async fn bytes_beyond_the_send_buffer_arrive_before_the_end_of_the_stream() {
        let (_port, address) = reserve_port();
        assert!(try_connect(&address.to_string()).await.is_none());
        let listener = LocalListener::bind(address);
        let (_own_reader, mut writer) = try_connect(&address.to_string()).await.unwrap();
        let (mut reader, _peer_writer) = listener.accept().await.unwrap();
        let expected = &Vec::from_iter((0..5 * SEND_BUFFER_BYTES).map(|index| (index % 251) as u8));
        let mut actual = Vec::new();
        tokio::try_join!(async move { writer.write_all(expected).await }, reader.read_to_end(&mut actual)).unwrap();
        assert!(actual == *expected);
    }

    #[tokio::test]
    async fn a_socket_of_another_user_is_neither_dialed_nor_accepted() {
        let [(_own_port, own_address), (_foreign_port, foreign_address)] = [(); 2].map(|()| reserve_port());
        let (listener, runtime) = (LocalListener::bind(own_address), tokio::runtime::Handle::current());
        let open_foreign_sockets = move || {
            rustix::thread::set_thread_uid(rustix::thread::Uid::from_raw(65534)).ok()?;
            let stream = runtime.block_on(tokio::net::UnixStream::connect(format_socket_name(own_address)?));
            Some((stream.unwrap(), runtime.block_on(async { LocalListener::bind(foreign_address) })))
        };
        let thread = std::thread::spawn(open_foreign_sockets);
        let Some((mut stream, _listener)) = tokio::task::spawn_blocking(|| thread.join().unwrap()).await.unwrap()
        else {
            return eprintln!("skipped: only root can change the user of a thread");
        };
        assert!(try_connect(&foreign_address.to_string()).await.is_none());
        tokio::select! {
            _ = listener.accept() => panic!("the connection of another user was accepted"),
            result = stream.read_u8() => assert_eq!(result.unwrap_err().kind(), io::ErrorKind::UnexpectedEof),
        }
    }
}
