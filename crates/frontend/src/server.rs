//! The listener, and the state that all sessions share.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use socket2::{SockRef, TcpKeepalive};
use tidemark_dataplane::{IntrospectionClient, PartitionCache, PeekClient, StreamClient};
use tidemark_query::ClusterSource;
use tidemark_repr::memory::PROCESS_MEMORY;
use tidemark_rpc::write::WriteClient;
use tidemark_rpc::{NodeContext, ReadCoordinator, ThreadPriority};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

use crate::activity::SessionRegistry;
use crate::security::Security;
use crate::statement::StatementCache;
use crate::threads::{OwnedRuntime, SessionThread, spawn_movable};
use crate::{Config, FrontendHandle, handshake};

/// The connections that may be in their handshake at once. Others wait in the listen backlog.
const MAX_HANDSHAKE_COUNT: usize = 4096;
/// The kernel lowers this to `net.core.somaxconn`.
const LISTEN_BACKLOG: u32 = 16_384;
/// The pause after a failed `accept`, such as when no file descriptor is free.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// A client that vanishes is detected after this idle time and three unanswered probes.
const KEEPALIVE_IDLE_TIME: Duration = Duration::from_secs(30);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(10);
/// A worker gathers the changes for subscribers for at most this long.
const SUBSCRIPTION_WRITE_DELAY: Duration = Duration::from_millis(4);

/// The state that all sessions of a frontend share.
pub struct Frontend {
    pub config: Config,
    pub node: NodeContext,
    pub node_runtime: Handle,
    pub background_runtime: OwnedRuntime,
    pub cache: PartitionCache,
    _cache_runtime: OwnedRuntime,
    pub security: Security,
    pub sessions: Arc<SessionRegistry>,
    pub statements: StatementCache,
    pub reads: ReadCoordinator,
    /// Serves sessions while they are away from their thread.
    pub source: ClusterSource,
    pub streams: StreamClient,
    pub workers: IntrospectionClient,
    pub writes: WriteClient,
    /// The time from the start of a batch of reads to its last result.
    pub read_seconds: metrics::Histogram,
    /// The time from sending a commit to its publication.
    pub commit_seconds: metrics::Histogram,
}

/// Starts serving SQL on the current runtime, and returns once the listener is bound.
pub async fn start(node: NodeContext, config: Config) -> anyhow::Result<FrontendHandle> {
    PROCESS_MEMORY.set_limit_bytes(config.max_memory_bytes);
    let security = Security::load(&config, &node.control.get_metadata().catalog)?;
    let listener =
        bind_listener(config.sql_listen).with_context(|| format!("cannot listen on {}", config.sql_listen))?;
    let node_runtime = Handle::current();
    let worker_count = node_runtime.metrics().num_workers();
    let background_runtime = OwnedRuntime::start_pool("background", worker_count, config.subscription_priority)?;
    let streams = {
        let _context = background_runtime.handle.enter();
        StreamClient::with_write_delay(&node, SUBSCRIPTION_WRITE_DELAY)
    };
    let cache_runtime = OwnedRuntime::start_pool("cache", worker_count, ThreadPriority::Interactive)?;
    let cache = {
        let _context = cache_runtime.handle.enter();
        PartitionCache::start(&node, config.cache)
    };
    let frontend = Arc::new(Frontend {
        node_runtime,
        background_runtime,
        security,
        sessions: SessionRegistry::start(&node),
        statements: StatementCache::default(),
        reads: ReadCoordinator::start(&node.network, &node.control),
        source: ClusterSource::new(PeekClient::new(&node), cache.clone(), node.control.clone()),
        cache,
        _cache_runtime: cache_runtime,
        streams,
        workers: IntrospectionClient::new(&node),
        writes: WriteClient::new(node.network.clone(), node.control.clone()),
        read_seconds: metrics::histogram!("tidemark_sql_read_seconds"),
        commit_seconds: metrics::histogram!("tidemark_sql_commit_seconds"),
        config,
        node,
    });
    tracing::info!(address = %listener.local_addr()?, "serving SQL");
    let thread_count = frontend.config.session_threads.map_or(worker_count, usize::from);
    let threads = (0..thread_count).map(|_| SessionThread::start(&frontend).map(Arc::new));
    let threads = threads.collect::<Result<_, _>>().context("cannot start a session thread")?;
    let listener_task = tokio::spawn(accept_clients(frontend.clone(), threads, listener)).abort_handle();
    Ok(FrontendHandle { frontend, listener_task })
}

async fn accept_clients(frontend: Arc<Frontend>, threads: Vec<Arc<SessionThread>>, listener: TcpListener) {
    let handshake_permits = Arc::new(Semaphore::new(MAX_HANDSHAKE_COUNT));
    while let Ok(permit) = handshake_permits.clone().acquire_owned().await {
        // Each session owns one reference to its thread.
        let Some(thread) = threads.iter().min_by_key(|thread| Arc::strong_count(thread)) else { return };
        match accept_client(&listener, thread).await {
            Ok((stream, peer)) => {
                let handshake = Box::pin(handshake::open_session(frontend.clone(), thread.clone(), stream, peer));
                spawn_movable(async move {
                    let session = handshake.await;
                    drop(permit);
                    if let Some(session) = session {
                        session.run().await;
                    }
                });
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a SQL connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

async fn accept_client(listener: &TcpListener, thread: &SessionThread) -> std::io::Result<(TcpStream, SocketAddr)> {
    let (stream, peer) = listener.accept().await?;
    if let Err(error) = configure_stream(&stream) {
        tracing::debug!(%peer, %error, "cannot set the socket options of a client");
    }
    Ok((thread.register_stream(stream)?, peer))
}

fn bind_listener(address: SocketAddr) -> std::io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

fn configure_stream(stream: &TcpStream) -> std::io::Result<()> {
    stream.set_nodelay(true)?;
    let keepalive = TcpKeepalive::new().with_time(KEEPALIVE_IDLE_TIME).with_interval(KEEPALIVE_INTERVAL);
    SockRef::from(stream).set_tcp_keepalive(&keepalive.with_retries(3))
}
