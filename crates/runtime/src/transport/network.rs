//! The node's port: accepting, dialing and the handshake.

use std::collections::HashMap;
use std::marker::PhantomData;
use std::net::SocketAddr;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use anyhow::{Context, bail};
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::{mpsc, watch};
use tokio::task::AbortHandle;
use tokio::time::Instant;

use super::handshake::{Admission, Answer, Endpoint, format_results_version};
use super::sender::Outbox;
use super::tunnel::{TunnelPeers, UnreachableAddresses};
use super::{Message, NodeCredentials, Receiver, RpcError, Sender, Service};
use crate::DeploymentIdentity;
use crate::net::{ReadHalf, TcpListener, TcpStream, WriteHalf, split_stream};
use crate::timing::{CALL_TIMEOUT, WARNING_INTERVAL};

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
    /// Whose ports may be dialed without `credentials`.
    pub trusted_users: TrustedUsers,
}

/// The Unix users whose ports a process of root dials without TLS. Any other process dials only its own user and root.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum TrustedUsers {
    /// No further user.
    #[default]
    Own,
    /// Also the user with this id.
    Other(u32),
    /// Every local user. Such a process must neither send nor store rows.
    All,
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
            trusted_users: TrustedUsers::Own,
        }
    }
}

/// A socket after the TLS handshake, if there is one.
pub(super) struct Socket {
    pub reader: ReadHalf,
    pub writer: WriteHalf,
}

impl Socket {
    fn from_tcp(stream: TcpStream) -> Self {
        let (reader, writer) = stream.into_split();
        Self { reader, writer }
    }

    fn from_tls(stream: impl AsyncRead + AsyncWrite + Send + Sync + 'static) -> Self {
        let (reader, writer) = split_stream(stream);
        Self { reader, writer }
    }

    pub async fn write_handshake(&mut self, body: &[u8]) -> anyhow::Result<()> {
        let length = u16::try_from(body.len())?.to_be_bytes();
        self.writer.write_all(&[&length[..], body].concat()).await?;
        Ok(self.writer.flush().await?)
    }

    pub async fn read_handshake(&mut self) -> anyhow::Result<Vec<u8>> {
        let mut body = vec![0; self.reader.read_u16().await?.into()];
        self.reader.read_exact(&mut body).await?;
        Ok(body)
    }

    pub async fn exchange_hello(&mut self, endpoint: Endpoint, service: Service) -> anyhow::Result<Answer> {
        self.write_handshake(&endpoint.encode_hello(service)?).await?;
        Ok(postcard::from_bytes(&self.read_handshake().await?)?)
    }

    fn into_connection<Out: Message, In: Message>(self, service: Service, version: u32) -> Connection<Out, In> {
        let labels = [("service", format!("{service:?}"))];
        let sent_bytes = metrics::counter!("tidemark_rpc_sent_bytes_total", &labels);
        let outbox = Arc::new(Outbox::new(self.writer, version, sent_bytes));
        let received_bytes = metrics::counter!("tidemark_rpc_received_bytes_total", &labels);
        (Sender::spawn(outbox.clone()), Receiver::new(outbox, self.reader, received_bytes))
    }
}

/// A socket after the hello, with its negotiated protocol version.
type AdmittedSocket = (Socket, u32);

/// A connection that sends `Out` and receives `In`. Its I/O runs on the runtime that created it.
pub type Connection<Out, In> = (Sender<Out>, Receiver<In>);

/// The terms of the coordinators that a node has seen. A clone of all directories has the deployment's identity and the
/// addresses of its workers, but its coordinators draw epochs of their own.
#[derive(Default)]
pub struct KnownEpochs {
    /// The random identifiers of the terms, oldest first.
    pub epochs: Vec<u64>,
    /// Whether a peer whose last epoch is none of them is refused.
    pub refuses_others: bool,
}

pub(super) struct NetworkState {
    config: NetworkConfig,
    address: String,
    identity: OnceLock<DeploymentIdentity>,
    known_epochs: watch::Sender<KnownEpochs>,
    /// The listeners by the index of their service.
    services: Mutex<HashMap<u32, mpsc::Sender<AdmittedSocket>>>,
    refusal_logged_at: Mutex<Option<Instant>>,
    accept_task: AbortHandle,
    pub tunnel_peers: OnceLock<TunnelPeers>,
    pub unreachable_addresses: UnreachableAddresses,
}

impl Drop for NetworkState {
    fn drop(&mut self) {
        self.accept_task.abort();
    }
}

/// A node's port. It closes when the last clone is dropped.
#[derive(Clone)]
pub struct Network {
    pub(super) state: Arc<NetworkState>,
    pub(super) uses_tunnels: bool,
}

impl Network {
    /// Binds the port and starts accepting connections.
    pub async fn bind(config: NetworkConfig) -> anyhow::Result<Self> {
        let listener =
            TcpListener::bind(config.listen_address, ACCEPT_BACKLOG as u32, |socket| socket.set_nodelay(true));
        let listener = listener.with_context(|| format!("cannot listen on {}", config.listen_address))?;
        let bound_address = listener.local_addr()?.to_string();
        let state = Arc::new_cyclic(|state| NetworkState {
            address: config.advertised_address.clone().unwrap_or(bound_address),
            config,
            identity: OnceLock::new(),
            known_epochs: watch::Sender::default(),
            services: Mutex::default(),
            refusal_logged_at: Mutex::default(),
            accept_task: crate::spawn(accept_connections(listener, state.clone())).abort_handle(),
            tunnel_peers: OnceLock::new(),
            unreachable_addresses: UnreachableAddresses::default(),
        });
        Ok(Self { state, uses_tunnels: true })
    }

    /// Returns a handle to the same port that opens only direct connections. See [`Network::serve_tunnels`].
    pub fn clone_without_tunnels(&self) -> Self {
        Self { state: self.state.clone(), uses_tunnels: false }
    }

    /// Returns the `host:port` that peers dial.
    pub fn get_address(&self) -> &str {
        &self.state.address
    }

    /// From now on refuses connections from and to the nodes of a deployment other than `identity`.
    pub fn set_deployment_identity(&self, identity: DeploymentIdentity) {
        let current = *self.state.identity.get_or_init(|| identity);
        assert_eq!(current, identity, "a process belongs to one deployment");
    }

    /// Sets the epochs that later handshakes send and check.
    pub fn set_epochs(&self, known_epochs: KnownEpochs) {
        self.state.known_epochs.send_replace(known_epochs);
    }

    /// Starts serving `service`, replacing an earlier listener. Until then, and after the listener is
    /// dropped, connections to it are refused.
    pub fn listen<Out: Message, In: Message>(&self, service: Service) -> Listener<Out, In> {
        Listener { service, sockets: self.listen_for_sockets(service), message_types: PhantomData }
    }

    pub(super) fn listen_for_sockets(&self, service: Service) -> mpsc::Receiver<AdmittedSocket> {
        let (sender, sockets) = mpsc::channel(ACCEPT_BACKLOG);
        self.state.services.lock().insert(service as u32, sender);
        sockets
    }

    /// Returns the name of this node.
    pub fn get_name(&self) -> &str {
        &self.state.config.name
    }

    /// Opens a connection to `service` at `address`, within 2 s.
    pub async fn connect<Out: Message, In: Message>(
        &self,
        address: &str,
        service: Service,
    ) -> Result<Connection<Out, In>, RpcError> {
        match tokio::time::timeout(CALL_TIMEOUT, self.dial(address, service)).await {
            Ok(Ok(connection)) => Ok(connection),
            Ok(Err(error)) => Err(RpcError::NotSent(format!("{address}: {error:#}"))),
            Err(_) => Err(RpcError::NotSent(format!("{address}: no handshake within {CALL_TIMEOUT:?}"))),
        }
    }

    async fn dial<Out: Message, In: Message>(
        &self,
        address: &str,
        service: Service,
    ) -> anyhow::Result<Connection<Out, In>> {
        let (socket, answer, is_tunneled) = if self.uses_tunnels && service.is_tunneled() {
            self.send_hello_with_tunnels(address, service).boxed().await?
        } else {
            self.send_hello(address, service).await.map(|(socket, answer)| (socket, answer, false))?
        };
        let (sender, receiver) = socket.into_connection(service, self.check_answer(address, service, answer)?);
        if is_tunneled {
            self.close_when_reachable(address, service, receiver.get_outbox());
        }
        Ok((sender, receiver))
    }

    pub(super) async fn send_hello(&self, address: &str, service: Service) -> anyhow::Result<(Socket, Answer)> {
        let mut socket = self.open_socket(address).await?;
        let answer = socket.exchange_hello(self.state.build_endpoint(), service).await?;
        Ok((socket, answer))
    }

    pub(super) async fn open_socket(&self, address: &str) -> anyhow::Result<Socket> {
        let config = &self.state.config;
        let stream = TcpStream::connect(address, config.listen_address.ip()).await?;
        Ok(match &config.credentials {
            Some(credentials) => {
                let server_name = NodeCredentials::SERVER_NAME.try_into()?;
                Socket::from_tls(credentials.connector.connect(server_name, stream).await?)
            }
            None => {
                stream
                    .check_listener_user(config.trusted_users)
                    .context("without --certificates-dir, this process dials only its own Unix user and root; run a command as the nodes' user, or as root with their --data-dir")
                    .inspect_err(|error| self.state.log_refusal(address, &format!("{error:#}")))?;
                Socket::from_tcp(stream)
            }
        })
    }

    /// Returns the protocol version if the peer at `address` has accepted the connection.
    pub(super) fn check_answer(&self, address: &str, service: Service, answer: Answer) -> anyhow::Result<u32> {
        match answer {
            Ok(Admission::Accepted { version }) => Ok(version),
            Ok(Admission::ServiceUnavailable) => bail!("the node does not serve {service:?} now"),
            Err(reason) => {
                self.state.log_refusal(address, &reason);
                bail!(reason)
            }
        }
    }
}

impl NetworkState {
    pub fn build_endpoint(&self) -> Endpoint {
        Endpoint {
            versions: super::VersionRange::get_own(),
            name: self.config.name.clone(),
            deployment_id: self.config.deployment_id.clone(),
            identity: self.identity.get().copied(),
            results_version: format_results_version(),
            epoch: self.known_epochs.borrow().epochs.last().copied(),
        }
    }

    /// Returns the protocol version for `peer`, once this node has seen its epoch, or the reason for a refusal.
    async fn wait_and_admit_peer(&self, peer: &Endpoint, service_index: u32) -> Result<u32, String> {
        let version = self.build_endpoint().admit_peer(peer, service_index)?;
        let Some(epoch) = peer.epoch else { return Ok(version) };
        let mut known_epochs = self.known_epochs.subscribe();
        let admission = known_epochs.wait_for(|known| !known.refuses_others || known.epochs.contains(&epoch));
        // A peer can learn of an election first. The refusal must still arrive within its own timeout.
        tokio::time::timeout(CALL_TIMEOUT / 2, admission).await.map(|_| version).map_err(|_| {
            format!(
                "{} has not seen the coordinator leader of {}; it is cut off, or one of them runs in a clone of the deployment",
                self.config.name, peer.name
            )
        })
    }

    fn log_refusal(&self, peer: &str, reason: &str) {
        let mut logged_at = self.refusal_logged_at.lock();
        if logged_at.is_none_or(|time| time.elapsed() >= WARNING_INTERVAL) {
            *logged_at = Some(Instant::now());
            tracing::warn!(peer, reason, "a peer is incompatible");
        }
    }

    async fn accept_connection(&self, stream: TcpStream) -> anyhow::Result<()> {
        let (authentication, mut socket) = match &self.config.credentials {
            Some(credentials) => (Ok(()), Socket::from_tls(credentials.acceptor.accept(stream).await?)),
            None => (stream.check_peer_user(), Socket::from_tcp(stream)),
        };
        let (peer, service_index) = Endpoint::decode_hello(&socket.read_handshake().await?)?;
        let admission = match authentication {
            Ok(()) => self.wait_and_admit_peer(&peer, service_index).await,
            Err(error) => {
                Err(format!("without --certificates-dir, a node accepts only its own Unix user and root: {error:#}"))
            }
        };
        let listener = self.services.lock().get(&service_index).cloned();
        let permit = listener.and_then(|listener| listener.try_reserve_owned().ok());
        let (answer, permit): (Answer, _) = match admission {
            Ok(version) if permit.is_some() => (Ok(Admission::Accepted { version }), permit),
            Ok(_) => (Ok(Admission::ServiceUnavailable), None),
            Err(reason) => {
                self.log_refusal(&peer.name, &reason);
                (Err(reason), None)
            }
        };
        socket.write_handshake(&postcard::to_stdvec(&answer)?).await?;
        if let (Some(permit), Ok(Admission::Accepted { version })) = (permit, answer) {
            permit.send((socket, version));
        }
        Ok(())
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
        crate::spawn(async move {
            let _permit = permit;
            let handshake = state.accept_connection(stream);
            if let Ok(Err(error)) = tokio::time::timeout(CALL_TIMEOUT, handshake).await {
                tracing::debug!(%peer, "handshake failed: {error:#}");
            }
        });
    }
}

/// The incoming connections of one service.
pub struct Listener<Out, In> {
    service: Service,
    sockets: mpsc::Receiver<AdmittedSocket>,
    message_types: PhantomData<fn(Out) -> In>,
}

impl<Out: Message, In: Message> Listener<Out, In> {
    /// Waits for a connection. Returns `None` once the network is dropped. Cancel safe.
    pub async fn accept(&mut self) -> Option<Connection<Out, In>> {
        let (socket, version) = self.sockets.recv().await?;
        Some(socket.into_connection(self.service, version))
    }
}
