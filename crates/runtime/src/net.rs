//! TCP sockets.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::{AsFd, BorrowedFd};
use std::pin::Pin;
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpSocket;

use crate::dial::{connect_to_any, create_socket};
#[cfg(feature = "simulation")]
use crate::simulation::network;

#[cfg(not(target_os = "linux"))]
const UNKNOWN_USER_MESSAGE: &str = "this system does not report the Unix user of a peer; use --certificates-dir";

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
                Ok((TcpStream(Backend::Simulated(stream)), peer))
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
pub struct TcpStream(Backend);

impl From<tokio::net::TcpStream> for TcpStream {
    fn from(stream: tokio::net::TcpStream) -> Self {
        Self(Backend::System(stream))
    }
}

impl TcpStream {
    /// Dials `address`, which is `host:port`, from the node that listens on `own_ip`. Nagle's algorithm is off.
    pub async fn connect(address: &str, own_ip: IpAddr) -> anyhow::Result<Self> {
        return_if_simulated!(Ok(Self(Backend::Simulated(network::Stream::connect(address.parse()?).await?))));
        let stream = connect_to_any(tokio::net::lookup_host(address).await?, own_ip).await?;
        stream.set_nodelay(true)?;
        Ok(stream.into())
    }

    /// Fails unless the peer is a local process of this process's Unix user or of root. Only Linux reports the user, so
    /// every peer fails on other systems.
    pub(crate) fn check_peer_user(&self) -> anyhow::Result<()> {
        match &self.0 {
            #[cfg(target_os = "linux")]
            Backend::System(stream) => {
                crate::socket_owner::check_dialer_owner(stream.peer_addr()?, stream.local_addr()?)
            }
            #[cfg(not(target_os = "linux"))]
            Backend::System(_) => anyhow::bail!(UNKNOWN_USER_MESSAGE),
            #[cfg(feature = "simulation")]
            Backend::Simulated(_) => Ok(()),
        }
    }

    /// Like [`Self::check_peer_user`], for a connection that this process has dialed. Root also accepts `_trusted`.
    pub(crate) fn check_listener_user(&self, _trusted: crate::TrustedUsers) -> anyhow::Result<()> {
        match &self.0 {
            #[cfg(target_os = "linux")]
            Backend::System(stream) => {
                crate::socket_owner::check_listener_owner(stream.peer_addr()?, stream.local_addr()?, _trusted)
            }
            #[cfg(not(target_os = "linux"))]
            Backend::System(_) => anyhow::bail!(UNKNOWN_USER_MESSAGE),
            #[cfg(feature = "simulation")]
            Backend::Simulated(_) => Ok(()),
        }
    }

    pub(crate) fn into_split(self) -> (ReadHalf, WriteHalf) {
        match self.0 {
            Backend::System(stream) => {
                let (reader, writer) = stream.into_split();
                (Box::new(reader), Box::new(writer))
            }
            #[cfg(feature = "simulation")]
            Backend::Simulated(stream) => split_stream(stream),
        }
    }

    /// Returns the file descriptor, which a simulated socket lacks.
    pub fn get_descriptor(&self) -> Option<BorrowedFd<'_>> {
        match &self.0 {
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

impl AsyncRead for TcpStream {
    #[inline]
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        dispatch!(&mut self.0, stream => Pin::new(stream).poll_read(context, buffer))
    }
}

impl AsyncWrite for TcpStream {
    #[inline]
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        dispatch!(&mut self.0, stream => Pin::new(stream).poll_write(context, bytes))
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        dispatch!(&mut self.0, stream => Pin::new(stream).poll_flush(context))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        dispatch!(&mut self.0, stream => Pin::new(stream).poll_shutdown(context))
    }
}
