//! The sessions of all frontends: what they are doing, and the signals that interrupt them.
//!
//! A process identifier names its frontend, so a cancel request that a load balancer sends to
//! another frontend is forwarded.

use std::collections::{BTreeSet, HashMap};
use std::net::SocketAddr;
use std::sync::atomic::{AtomicU8, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::join_all;
use futures::task::AtomicWaker;
use parking_lot::Mutex;
use tidemark_catalog::RoleIdentity;
use tidemark_catalog::metadata::{Metadata, NodeStatus, PROCESS_ID_RANGE, Role};
use tidemark_client::NodeContext;
use tidemark_protocol::sessions::{Activity, PeerRequest, PeerResponse, SessionDescription, Signal, SignalAuthority};
use tidemark_repr::{NodeId, SqlError, SqlResult, SqlState, planted};
use tidemark_runtime::timing::{BACKGROUND_INTERVAL, STATUS_TIMEOUT};
use tidemark_runtime::{RpcPool, Service, serve_requests};

const EMPTY_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// The part of a session that other tasks can reach.
pub struct SessionHandle {
    pub process_id: i32,
    pub secret_key: i32,
    pub activity: Mutex<Activity>,
    /// Woken after each signal.
    pub waker: AtomicWaker,
    user: RoleIdentity,
    client_address: SocketAddr,
    start_us: i64,
    /// The bits of the pending [`Signal`]s.
    signals: AtomicU8,
}

impl SessionHandle {
    /// Returns whether `signal` is pending.
    pub fn has_signal(&self, signal: Signal) -> bool {
        self.signals.load(Ordering::Acquire) & signal as u8 != 0
    }

    fn raise_signal(&self, signal: Signal) {
        self.signals.fetch_or(signal as u8, Ordering::AcqRel);
        self.waker.wake();
    }

    /// Clears a pending cancel signal, and returns whether there was one.
    pub fn take_cancel(&self) -> bool {
        let is_pending = self.has_signal(Signal::Cancel);
        if is_pending {
            self.signals.fetch_and(!(Signal::Cancel as u8), Ordering::AcqRel);
        }
        is_pending
    }
}

/// Keeps a session listed until it is dropped.
pub struct Registration {
    registry: Arc<SessionRegistry>,
    handle: Arc<SessionHandle>,
    is_listed: bool,
}

impl Registration {
    /// Returns another reference to the session's handle.
    pub fn share_handle(&self) -> Arc<SessionHandle> {
        self.handle.clone()
    }

    /// Removes the session from the registry, unless that has been done.
    pub fn unregister(&mut self) {
        if std::mem::take(&mut self.is_listed) {
            self.registry.table.lock().handles.remove(&self.handle.process_id);
            metrics::gauge!("tidemark_sql_sessions").decrement(1);
        }
    }
}

impl std::ops::Deref for Registration {
    type Target = SessionHandle;

    fn deref(&self) -> &SessionHandle {
        &self.handle
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        self.unregister();
    }
}

#[derive(Default)]
struct SessionTable {
    handles: HashMap<i32, Arc<SessionHandle>>,
    last_offset: i32,
    /// Whether the frontend is stopping.
    is_closed: bool,
}

/// The sessions of this frontend, and the connections to the other frontends.
pub struct SessionRegistry {
    node: NodeContext,
    /// The first process identifier of this frontend. One that was removed while it started has none, and admits no session.
    range_start: Option<i32>,
    peers: RpcPool<PeerRequest, PeerResponse>,
    table: Mutex<SessionTable>,
    /// The frontends that are down for the coordinators, and have not answered the last probe either.
    dead_peers: Mutex<BTreeSet<NodeId>>,
}

impl SessionRegistry {
    /// Creates the registry and serves it to the other frontends.
    pub fn start(node: &NodeContext) -> Arc<Self> {
        let range_start = find_range_start(&node.control.get_metadata(), node.control.get_node_id());
        let peers = RpcPool::new(&node.network, Service::Frontend);
        // After a restart, clients terminate their lost sessions by identifier. Those must not name the new ones.
        let table = SessionTable { last_offset: rand::random_range(0..PROCESS_ID_RANGE), ..SessionTable::default() };
        let (table, dead_peers) = (Mutex::new(table), Mutex::default());
        let registry = Arc::new(Self { node: node.clone(), range_start, peers, table, dead_peers });
        tidemark_runtime::spawn(probe_down_peers(Arc::downgrade(&registry)));
        tidemark_runtime::spawn(maintain_peer_connections(Arc::downgrade(&registry)));
        let served = registry.clone();
        let handler = move |request| std::future::ready(served.answer_request(request));
        let (server, control) = (serve_requests(&node.network, Service::Frontend, handler), node.control.clone());
        tidemark_runtime::spawn(async move {
            // An earlier process of this node can commit for its sessions until this registration is published.
            control.wait_until_published(control.get_metadata().timestamp).await;
            server.await
        });
        registry
    }

    /// Adds a session, unless there are already `max_session_count`.
    pub fn register(
        self: &Arc<Self>,
        user: &RoleIdentity,
        client_address: SocketAddr,
        max_session_count: usize,
    ) -> Option<Registration> {
        let mut table = self.table.lock();
        if table.handles.len() >= max_session_count {
            return None;
        }
        let range_start = self.range_start?;
        let mut offsets = (table.last_offset + 1..PROCESS_ID_RANGE).chain(1..=table.last_offset);
        table.last_offset = offsets.find(|offset| !table.handles.contains_key(&(range_start + offset)))?;
        let handle = Arc::new(SessionHandle {
            process_id: range_start + table.last_offset,
            secret_key: rand::random(),
            activity: Mutex::default(),
            waker: AtomicWaker::new(),
            user: user.clone(),
            client_address,
            start_us: crate::read_clock_us(),
            signals: AtomicU8::new(if table.is_closed { Signal::Terminate as u8 } else { 0 }),
        });
        table.handles.insert(handle.process_id, handle.clone());
        metrics::gauge!("tidemark_sql_sessions").increment(1);
        Some(Registration { registry: self.clone(), handle, is_listed: true })
    }

    /// Sends `signal` to every local session. Sessions that register later are terminated.
    pub fn close_sessions(&self, signal: Signal) {
        let mut table = self.table.lock();
        table.is_closed = true;
        table.handles.values().for_each(|handle| handle.raise_signal(signal));
    }

    /// Waits until there is no local session.
    pub async fn wait_until_empty(&self) {
        while !self.table.lock().handles.is_empty() {
            tokio::time::sleep(EMPTY_POLL_INTERVAL).await;
        }
    }

    /// Lists the sessions of every frontend that answers.
    pub async fn list_sessions(&self) -> Vec<SessionDescription> {
        let responses = self.ask_frontends(PeerRequest::ListSessions, |_| true).await.into_iter();
        let lists = responses.filter_map(|response| match response {
            PeerResponse::Sessions(sessions) => Some(sessions),
            PeerResponse::Signaled(_) => None,
        });
        lists.flatten().collect()
    }

    /// Sends `signal` to the session `process_id` of any frontend. Returns whether it was found, and fails with 57P03 if
    /// its frontend does not answer.
    pub async fn send_signal(&self, process_id: i32, signal: Signal, authority: SignalAuthority) -> SqlResult<bool> {
        let (metadata, range_start) = (self.node.control.get_metadata(), process_id - process_id % PROCESS_ID_RANGE);
        let is_owner = |node| match node == self.node.control.get_node_id() {
            true => self.range_start == Some(range_start),
            false => find_range_start(&metadata, node) == Some(range_start),
        };
        let responses = self.ask_frontends(PeerRequest::Signal { process_id, signal, authority }, is_owner).await;
        match (responses.into_iter().next(), metadata.list_nodes(Role::Frontend).find(|node| is_owner(node.id))) {
            (Some(PeerResponse::Signaled(result)), _) => result,
            (_, Some(owner)) if !planted::is_active("unconfirmed-termination") => {
                let message =
                    format!("cannot signal process {process_id}: its frontend {} does not answer", owner.name);
                Err(SqlError::new(SqlState::CANNOT_CONNECT_NOW, message)
                    .with_hint("Retry once that frontend has restarted, or remove it with `tidemark drain`."))
            }
            _ => Ok(false),
        }
    }

    async fn ask_frontends(&self, request: PeerRequest, is_selected: impl Fn(NodeId) -> bool) -> Vec<PeerResponse> {
        let (metadata, own_id) = (self.node.control.get_metadata(), self.node.control.get_node_id());
        let mut calls = Vec::new();
        for peer in metadata.list_nodes(Role::Frontend) {
            // Each list would wait for the timeout of a dead frontend.
            let is_dead = peer.status == NodeStatus::Down && self.dead_peers.lock().contains(&peer.id);
            let is_called = !is_dead || matches!(request, PeerRequest::Signal { .. });
            if peer.id != own_id && is_called && is_selected(peer.id) {
                let (client, request) = (self.peers.get_client(&peer.address), request.clone());
                calls.push(tokio::time::timeout(STATUS_TIMEOUT, async move { client.call(request).await }));
            }
        }
        let local_response = is_selected(own_id).then(|| self.answer_request(request));
        join_all(calls).await.into_iter().flatten().flatten().chain(local_response).collect()
    }

    fn answer_request(&self, request: PeerRequest) -> PeerResponse {
        match request {
            PeerRequest::ListSessions => {
                let handles: Vec<_> = self.table.lock().handles.values().cloned().collect();
                PeerResponse::Sessions(handles.iter().map(|handle| self.describe_session(handle)).collect())
            }
            PeerRequest::Signal { process_id, signal, authority } => {
                let handle = self.table.lock().handles.get(&process_id).cloned();
                PeerResponse::Signaled(handle.map_or(Ok(false), |handle| deliver_signal(&handle, signal, &authority)))
            }
        }
    }

    fn describe_session(&self, handle: &SessionHandle) -> SessionDescription {
        SessionDescription {
            frontend: self.node.name.clone(),
            process_id: handle.process_id,
            user: handle.user.clone(),
            client_address: handle.client_address,
            start_us: handle.start_us,
            activity: handle.activity.lock().clone(),
        }
    }
}

/// Updates `dead_peers` until `registry` is dropped. A frontend that is only cut off from the coordinators still has sessions.
async fn probe_down_peers(registry: Weak<SessionRegistry>) {
    while let Some(registry) = registry.upgrade() {
        let (metadata, network) = (registry.node.control.get_metadata(), &registry.node.network);
        let down_peers = metadata.list_nodes(Role::Frontend).filter(|peer| peer.status == NodeStatus::Down);
        let probes = down_peers.map(|peer| {
            let (id, connection) = (peer.id, network.connect::<(), ()>(&peer.address, Service::Frontend));
            async move { (!matches!(tokio::time::timeout(STATUS_TIMEOUT, connection).await, Ok(Ok(_)))).then_some(id) }
        });
        let dead_peers = join_all(probes.collect::<Vec<_>>()).await.into_iter().flatten().collect();
        *registry.dead_peers.lock() = dead_peers;
        tokio::time::sleep(BACKGROUND_INTERVAL).await;
    }
}

/// Keeps a connection to each other frontend that is up, until `registry` is dropped. A signal has one attempt, and only a
/// repeated dial gets a tunnel around a broken link.
async fn maintain_peer_connections(registry: Weak<SessionRegistry>) {
    while let Some(registry) = registry.upgrade() {
        let (metadata, own_id) = (registry.node.control.get_metadata(), registry.node.control.get_node_id());
        let peers =
            metadata.list_nodes(Role::Frontend).filter(|peer| peer.id != own_id && peer.status != NodeStatus::Down);
        let clients = Vec::from_iter(peers.map(|peer| registry.peers.get_client(&peer.address)));
        drop(metadata);
        join_all(clients.iter().map(|client| client.ensure_connection())).await;
        tokio::time::sleep(BACKGROUND_INTERVAL).await;
    }
}

fn find_range_start(metadata: &Metadata, node: NodeId) -> Option<i32> {
    Some(metadata.get_node(node)?.process_id_range? as i32 * PROCESS_ID_RANGE)
}

fn deliver_signal(handle: &SessionHandle, signal: Signal, authority: &SignalAuthority) -> SqlResult<bool> {
    let is_permitted = match authority {
        SignalAuthority::SecretKey(secret_key) => *secret_key == handle.secret_key,
        SignalAuthority::Role(user) => *user == handle.user,
        SignalAuthority::Superuser => true,
    };
    if !is_permitted {
        let message =
            format!("permission denied to signal process {}, which belongs to another role", handle.process_id);
        return Err(SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, message));
    }
    handle.raise_signal(signal);
    Ok(true)
}
