//! The node's port: accepting, dialing and the handshake.

use std::collections::HashMap;
use std::marker::PhantomData;
use std::net::SocketAddr;
use std::sync::{Arc, Weak};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::mpsc;
use tokio::task::AbortHandle;

use super::sender::Outbox;
use super::{Message, NodeCredentials, Receiver, RpcError, Sender, Service};

const PROTOCOL_VERSION: u32 = 1;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(2);
/// Further connections are closed at once. Otherwise, in a storm, every handshake would time out.
pub(super) const MAX_CONCURRENT_HANDSHAKES: usize = 256;
const ACCEPT_BACKLOG: usize = 4096;

/// The settings of a node's port.
#[derive(Clone)]
pub struct NetworkConfig {
    /// The address to bind. Port 0 selects a free port.
    pub listen_address: SocketAddr,
    /// The `host:port` that peers dial; by default the bound address.
    pub advertised_address: Option<String>,
    /// The node's name, for the peers' logs.
    pub name: String,
    /// Connections between different deployments are refused.
    pub deployment_id: String,
    /// Enables mutual TLS.
    pub credentials: Option<NodeCredentials>,
}

impl NetworkConfig {
    /// Returns the settings for a free loopback port without TLS.
    pub fn for_loopback(name: &str, deployment_id: &str) -> Self {
        Self {
            listen_address: SocketAddr::from(([127, 0, 0, 1], 0)),
            advertised_address: None,
            name: name.into(),
            deployment_id: deployment_id.into(),
            credentials: None,
        }
    }
}

#[derive(Serialize, Deserialize)]
struct Hello {
    protocol_version: u32,
    deployment_id: String,
    name: String,
    service: Service,
}

/// A socket after the TLS handshake, if there is one.
struct Socket {
    reader: Box<dyn AsyncRead + Unpin + Send + Sync>,
    writer: Box<dyn AsyncWrite + Unpin + Send + Sync>,
}

impl Socket {
    fn from_tcp(stream: TcpStream) -> Self {
        let (reader, writer) = stream.into_split();
        Self { reader: Box::new(reader), writer: Box::new(writer) }
    }

    fn from_tls(stream: impl AsyncRead + AsyncWrite + Send + Sync + 'static) -> Self {
        let (reader, writer) = tokio::io::split(stream);
        Self { reader: Box::new(reader), writer: Box::new(writer) }
    }

    async fn write_handshake(&mut self, message: &impl Serialize) -> anyhow::Result<()> {
        let body = postcard::to_stdvec(message)?;
        let length = u16::try_from(body.len())?.to_be_bytes();
        self.writer.write_all(&[&length[..], &body].concat()).await?;
        Ok(self.writer.flush().await?)
    }

    async fn read_handshake<T: Message>(&mut self) -> anyhow::Result<T> {
        let mut body = vec![0; self.reader.read_u16().await?.into()];
        self.reader.read_exact(&mut body).await?;
        Ok(postcard::from_bytes(&body)?)
    }

    fn into_connection<Out: Message, In: Message>(self, service: Service) -> Connection<Out, In> {
        let labels = [("service", format!("{service:?}"))];
        let outbox = Arc::new(Outbox::new(self.writer, metrics::counter!("tidemark_rpc_sent_bytes_total", &labels)));
        let received_bytes = metrics::counter!("tidemark_rpc_received_bytes_total", &labels);
        (Sender::spawn(outbox.clone()), Receiver::new(outbox, self.reader, received_bytes))
    }
}

/// A connection that sends `Out` and receives `In`. Its I/O runs on the runtime that created it.
pub type Connection<Out, In> = (Sender<Out>, Receiver<In>);

struct NetworkState {
    config: NetworkConfig,
    address: String,
    services: Mutex<HashMap<Service, mpsc::Sender<Socket>>>,
    accept_task: AbortHandle,
}

impl Drop for NetworkState {
    fn drop(&mut self) {
        self.accept_task.abort();
    }
}

/// A node's port. It closes when the last clone is dropped.
#[derive(Clone)]
pub struct Network(Arc<NetworkState>);

impl Network {
    /// Binds the port and starts accepting connections.
    pub async fn bind(config: NetworkConfig) -> anyhow::Result<Self> {
        let socket = create_socket(config.listen_address)?;
        socket.set_reuseaddr(true)?;
        socket.bind(config.listen_address).with_context(|| format!("cannot listen on {}", config.listen_address))?;
        let listener = socket.listen(ACCEPT_BACKLOG as u32)?;
        let bound_address = listener.local_addr()?.to_string();
        Ok(Self(Arc::new_cyclic(|state| NetworkState {
            address: config.advertised_address.clone().unwrap_or(bound_address),
            config,
            services: Mutex::default(),
            accept_task: tokio::spawn(accept_connections(listener, state.clone())).abort_handle(),
        })))
    }

    /// Returns the `host:port` that peers dial.
    pub fn get_address(&self) -> &str {
        &self.0.address
    }

    /// Starts serving `service`, replacing an earlier listener. Until then, and after the listener is
    /// dropped, connections to it are refused.
    pub fn listen<Out: Message, In: Message>(&self, service: Service) -> Listener<Out, In> {
        let (sender, sockets) = mpsc::channel(ACCEPT_BACKLOG);
        self.0.services.lock().insert(service, sender);
        Listener { service, sockets, message_types: PhantomData }
    }

    /// Opens a connection to `service` at `address`, within 2 s.
    pub async fn connect<Out: Message, In: Message>(
        &self,
        address: &str,
        service: Service,
    ) -> Result<Connection<Out, In>, RpcError> {
        match tokio::time::timeout(HANDSHAKE_TIMEOUT, self.dial(address, service)).await {
            Ok(Ok(socket)) => Ok(socket.into_connection(service)),
            Ok(Err(error)) => Err(RpcError::NotSent(format!("{address}: {error:#}"))),
            Err(_) => Err(RpcError::NotSent(format!("{address}: no handshake within {HANDSHAKE_TIMEOUT:?}"))),
        }
    }

    async fn dial(&self, address: &str, service: Service) -> anyhow::Result<Socket> {
        let config = &self.0.config;
        let peer = tokio::net::lookup_host(address).await?.next().context("no address found")?;
        let socket = create_socket(peer)?;
        // A node on its own loopback address also dials from it, so that packet filters and proxies
        // on one machine can tell the nodes apart.
        let own_ip = config.listen_address.ip();
        if [own_ip, peer.ip()].iter().all(|ip| ip.is_ipv4() && ip.is_loopback())
            && own_ip != std::net::Ipv4Addr::LOCALHOST
        {
            socket.bind(SocketAddr::new(own_ip, 0))?;
        }
        let stream = socket.connect(peer).await?;
        stream.set_nodelay(!service.coalesces_requests())?;
        let mut socket = match &config.credentials {
            Some(credentials) => {
                let server_name = NodeCredentials::SERVER_NAME.try_into()?;
                Socket::from_tls(credentials.connector.connect(server_name, stream).await?)
            }
            None => Socket::from_tcp(stream),
        };
        let hello = Hello {
            protocol_version: PROTOCOL_VERSION,
            deployment_id: config.deployment_id.clone(),
            name: config.name.clone(),
            service,
        };
        socket.write_handshake(&hello).await?;
        match socket.read_handshake::<Result<(), String>>().await? {
            Ok(()) => Ok(socket),
            Err(reason) => bail!(reason),
        }
    }
}

fn create_socket(address: SocketAddr) -> std::io::Result<TcpSocket> {
    if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }
}

impl NetworkState {
    async fn accept_connection(&self, stream: TcpStream) -> anyhow::Result<()> {
        stream.set_nodelay(true)?;
        let mut socket = match &self.config.credentials {
            Some(credentials) => Socket::from_tls(credentials.acceptor.accept(stream).await?),
            None => Socket::from_tcp(stream),
        };
        let hello: Hello = socket.read_handshake().await?;
        let admission = self.admit_peer(&hello);
        socket.write_handshake(&admission.as_ref().map(|_| ()).map_err(|e| e.to_string())).await?;
        admission.with_context(|| format!("refused {}", hello.name))?.send(socket);
        Ok(())
    }

    fn admit_peer(&self, hello: &Hello) -> anyhow::Result<mpsc::OwnedPermit<Socket>> {
        let NetworkConfig { name, deployment_id, .. } = &self.config;
        ensure!(
            hello.protocol_version == PROTOCOL_VERSION,
            "{name} speaks protocol version {PROTOCOL_VERSION}, not {}",
            hello.protocol_version
        );
        ensure!(
            hello.deployment_id == *deployment_id || hello.service == Service::Discovery,
            "{name} belongs to deployment {deployment_id:?}, not {:?}",
            hello.deployment_id
        );
        let listener = self.services.lock().get(&hello.service).cloned();
        listener
            .and_then(|listener| listener.try_reserve_owned().ok())
            .with_context(|| format!("{name} does not serve {:?} now", hello.service))
    }
}

async fn accept_connections(listener: TcpListener, state: Weak<NetworkState>) {
    let handshakes = Arc::new(tokio::sync::Semaphore::new(MAX_CONCURRENT_HANDSHAKES));
    loop {
        let (stream, peer) = match listener.accept().await {
            Ok(accepted) => accepted,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(Duration::from_millis(50)).await;
                continue;
            }
        };
        let (Some(state), Ok(permit)) = (state.upgrade(), handshakes.clone().try_acquire_owned()) else {
            continue;
        };
        tokio::spawn(async move {
            let _permit = permit;
            let handshake = state.accept_connection(stream);
            if let Ok(Err(error)) = tokio::time::timeout(HANDSHAKE_TIMEOUT, handshake).await {
                tracing::debug!(%peer, "handshake failed: {error:#}");
            }
        });
    }
}

/// The incoming connections of one service.
pub struct Listener<Out, In> {
    service: Service,
    sockets: mpsc::Receiver<Socket>,
    message_types: PhantomData<fn(Out) -> In>,
}

impl<Out: Message, In: Message> Listener<Out, In> {
    /// Waits for a connection. Returns `None` once the network is dropped. Cancel safe.
    pub async fn accept(&mut self) -> Option<Connection<Out, In>> {
        let (sender, mut receiver) = self.sockets.recv().await?.into_connection(self.service);
        receiver.answers_every_read = self.service.coalesces_requests();
        Some((sender, receiver))
    }
}
