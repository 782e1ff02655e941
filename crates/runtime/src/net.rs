//! TCP sockets.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::{AsFd, BorrowedFd};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpSocket;

use crate::dial::{connect_to_any, create_socket};
#[cfg(feature = "simulation")]
use crate::simulation::network;

pub(crate) type ReadHalf = Box<dyn AsyncRead + Unpin + Send + Sync>;
pub(crate) type WriteHalf = Box<dyn AsyncWrite + Unpin + Send + Sync>;

/// Splits a stream whose halves must share a lock.
pub(crate) fn split_stream(stream: impl AsyncRead + AsyncWrite + Send + Sync + 'static) -> (ReadHalf, WriteHalf) {
    let (reader, writer) = tokio::io::split(stream);
    (Box::new(reader), Box::new(writer))
}

enum ListenerBackend {
    System(tokio::net::TcpListener),
    #[cfg(feature = "simulation")]
    Simulated(network::Listener),
}

/// A listening socket, which the runtime that has created it watches.
pub struct TcpListener(ListenerBackend);

impl TcpListener {
    /// Listens on `address`. Accepted sockets inherit the options that `set_options` sets.
    pub fn bind(address: SocketAddr, backlog: u32, set_options: fn(&TcpSocket) -> io::Result<()>) -> io::Result<Self> {
        return_if_simulated!(Ok(Self(ListenerBackend::Simulated(network::Listener::bind(address)?))));
        let socket = create_socket(address)?;
        socket.set_reuseaddr(true)?;
        set_options(&socket)?;
        socket.bind(address)?;
        Ok(Self(ListenerBackend::System(socket.listen(backlog)?)))
    }

    /// Waits for a connection, and returns it with the address of the peer.
    pub async fn accept(&self) -> io::Result<(TcpStream, SocketAddr)> {
        match &self.0 {
            ListenerBackend::System(listener) => listener.accept().await.map(|(stream, peer)| (stream.into(), peer)),
            #[cfg(feature = "simulation")]
            ListenerBackend::Simulated(listener) => {
                let (stream, peer) = listener.accept().await;
                Ok((TcpStream::new(Backend::Simulated(stream)), peer))
            }
        }
    }

    /// Returns the bound address.
    pub fn local_addr(&self) -> io::Result<SocketAddr> {
        match &self.0 {
            ListenerBackend::System(listener) => listener.local_addr(),
            #[cfg(feature = "simulation")]
            ListenerBackend::Simulated(listener) => Ok(listener.address),
        }
    }

    /// Returns the file descriptor, which a simulated socket lacks.
    pub fn get_descriptor(&self) -> Option<BorrowedFd<'_>> {
        match &self.0 {
            ListenerBackend::System(listener) => Some(listener.as_fd()),
            #[cfg(feature = "simulation")]
            ListenerBackend::Simulated(_) => None,
        }
    }
}

enum Backend {
    System(tokio::net::TcpStream),
    #[cfg(feature = "simulation")]
    Simulated(network::Stream),
}

/// A connected socket.
pub struct TcpStream {
    backend: Backend,
    /// See [`TcpStream::delay_acknowledgments`].
    delays_acknowledgments: bool,
}

impl From<tokio::net::TcpStream> for TcpStream {
    fn from(stream: tokio::net::TcpStream) -> Self {
        Self::new(Backend::System(stream))
    }
}

impl TcpStream {
    fn new(backend: Backend) -> Self {
        Self { backend, delays_acknowledgments: false }
    }

    /// Acknowledges every second message instead of each. The peer must have turned Nagle's algorithm off.
    ///
    /// Linux does that by itself only while data flows both ways. Update streams flow one way, so half of their packets
    /// would be acknowledgments, and a packet costs both machines about the same whatever its size.
    pub(crate) fn delay_acknowledgments(self) -> Self {
        Self { delays_acknowledgments: true, ..self }
    }

    /// Dials `address`, which is `host:port`, from the node that listens on `own_ip`. Nagle's algorithm is off.
    pub(crate) async fn connect(address: &str, own_ip: IpAddr) -> anyhow::Result<Self> {
        return_if_simulated!(Ok(Self::new(Backend::Simulated(network::Stream::connect(address.parse()?).await?))));
        let stream = connect_to_any(tokio::net::lookup_host(address).await?, own_ip).await?;
        stream.set_nodelay(true)?;
        Ok(stream.into())
    }

    /// Splits a connection between nodes, whose reads [delay acknowledgments](TcpStream::delay_acknowledgments).
    pub(crate) fn into_split(self) -> (ReadHalf, WriteHalf) {
        match self.backend {
            Backend::System(stream) => {
                let (reader, writer) = stream.into_split();
                (Box::new(DelayingReader(reader)), Box::new(writer))
            }
            #[cfg(feature = "simulation")]
            Backend::Simulated(stream) => split_stream(stream),
        }
    }

    /// Returns the file descriptor, which a simulated socket lacks.
    pub fn get_descriptor(&self) -> Option<BorrowedFd<'_>> {
        match &self.backend {
            Backend::System(stream) => Some(stream.as_fd()),
            #[cfg(feature = "simulation")]
            Backend::Simulated(_) => None,
        }
    }

    /// Makes the current runtime watch the socket for readiness. After an error, the previous one still does.
    pub fn move_to_current_runtime(&mut self) -> io::Result<()> {
        if let Some(descriptor) = self.get_descriptor() {
            *self = tokio::net::TcpStream::from_std(descriptor.try_clone_to_owned()?.into())?.into();
        }
        Ok(())
    }
}

/// Waits until `stream` is readable, and keeps the next read from acknowledging a single segment.
fn prepare_delayed_read(stream: &tokio::net::TcpStream, context: &mut Context) -> Poll<io::Result<()>> {
    ready!(stream.poll_read_ready(context))?;
    // The kernel clears the option whenever a delay expires. Without the option, the read only costs a packet more.
    #[cfg(target_os = "linux")]
    stream.set_quickack(false).ok();
    Poll::Ready(Ok(()))
}

struct DelayingReader(tokio::net::tcp::OwnedReadHalf);

impl AsyncRead for DelayingReader {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        ready!(prepare_delayed_read(self.0.as_ref(), context))?;
        Pin::new(&mut self.0).poll_read(context, buffer)
    }
}

impl AsyncRead for TcpStream {
    #[inline]
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        if let (Backend::System(stream), true) = (&self.backend, self.delays_acknowledgments) {
            ready!(prepare_delayed_read(stream, context))?;
        }
        dispatch!(&mut self.backend, stream => Pin::new(stream).poll_read(context, buffer))
    }
}

impl AsyncWrite for TcpStream {
    #[inline]
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        dispatch!(&mut self.backend, stream => Pin::new(stream).poll_write(context, bytes))
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        dispatch!(&mut self.backend, stream => Pin::new(stream).poll_flush(context))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        dispatch!(&mut self.backend, stream => Pin::new(stream).poll_shutdown(context))
    }
}
