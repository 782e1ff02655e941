//! Requests and responses, multiplexed over one connection.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{Semaphore, oneshot};

use super::{Connection, Message, Network, Receiver, RpcError, Sender, Service};
use crate::task::JoinSet;

/// A server reads no further request from a connection that has this many in progress.
const MAX_REQUESTS_PER_CONNECTION: usize = 16_384;
/// A pool forgets its clients when it has seen this many addresses.
const MAX_POOLED_ADDRESSES: usize = 8192;

struct PendingCalls<Response> {
    next_id: u64,
    responders: HashMap<u64, oneshot::Sender<Response>>,
}

type SharedCalls<Response> = Arc<Mutex<PendingCalls<Response>>>;

struct Channel<Request, Response> {
    sender: Sender<(u64, Request)>,
    calls: SharedCalls<Response>,
}

/// Forgets a call whose future was dropped.
struct CallGuard<'a, Response>(&'a SharedCalls<Response>, u64);

impl<Response> Drop for CallGuard<'_, Response> {
    fn drop(&mut self) {
        self.0.lock().responders.remove(&self.1);
    }
}

/// Calls one service of one peer. It connects on first use and again after a failure.
pub struct RpcClient<Request, Response> {
    network: Network,
    address: String,
    service: Service,
    channel: Mutex<Option<Arc<Channel<Request, Response>>>>,
    connect_lock: tokio::sync::Mutex<()>,
}

impl<Request: Message, Response: Message> RpcClient<Request, Response> {
    /// Creates a client without connecting.
    pub fn new(network: &Network, address: &str, service: Service) -> Self {
        Self {
            network: network.clone(),
            address: address.to_owned(),
            service,
            channel: Mutex::default(),
            connect_lock: tokio::sync::Mutex::default(),
        }
    }

    /// Sends `request` once and waits for its response. The caller sets the timeout; dropping the
    /// future abandons the call.
    pub async fn call(&self, request: Request) -> Result<Response, RpcError> {
        let channel = match self.get_open_channel() {
            Some(channel) => channel,
            None => Box::pin(self.open_channel()).await?,
        };
        let (responder, response) = oneshot::channel();
        let id = {
            let mut calls = channel.calls.lock();
            let id = calls.next_id;
            calls.next_id += 1;
            calls.responders.insert(id, responder);
            id
        };
        let _guard = CallGuard(&channel.calls, id);
        channel.sender.send(&(id, request))?;
        response.await.map_err(|_| RpcError::Disconnected(format!("{}: no response", self.address)))
    }

    /// Opens the connection for later calls, unless it is open.
    pub async fn ensure_connection(&self) -> Result<(), RpcError> {
        self.open_channel().await.map(drop)
    }

    /// Closes the connection once its calls have ended. A later call opens another.
    pub fn disconnect(&self) {
        self.channel.lock().take();
    }

    /// Returns whether a call is opening the connection. Further calls wait for it, and dial again in turn if it fails.
    pub fn is_connecting(&self) -> bool {
        self.connect_lock.try_lock().is_err()
    }

    fn get_open_channel(&self) -> Option<Arc<Channel<Request, Response>>> {
        self.channel.lock().clone().filter(|channel| !channel.sender.is_closed())
    }

    async fn open_channel(&self) -> Result<Arc<Channel<Request, Response>>, RpcError> {
        let _connecting = self.connect_lock.lock().await;
        if let Some(channel) = self.get_open_channel() {
            return Ok(channel);
        }
        let (sender, receiver) = self.network.connect(&self.address, self.service).await?;
        let calls = Arc::new(Mutex::new(PendingCalls { next_id: 0, responders: HashMap::new() }));
        crate::spawn(dispatch_responses(receiver, calls.clone()));
        Ok(self.channel.lock().insert(Arc::new(Channel { sender, calls })).clone())
    }
}

async fn dispatch_responses<Response: Message>(mut receiver: Receiver<(u64, Response)>, calls: SharedCalls<Response>) {
    while let Ok((id, response)) = receiver.receive().await {
        if let Some(responder) = calls.lock().responders.remove(&id) {
            responder.send(response).ok();
        }
    }
    // The sender is closed by now, so a call that registers later fails when it sends.
    calls.lock().responders.clear();
}

/// One [`RpcClient`] per address for one service.
pub struct RpcPool<Request, Response> {
    network: Network,
    service: Service,
    clients: Mutex<HashMap<String, Arc<RpcClient<Request, Response>>>>,
}

impl<Request: Message, Response: Message> RpcPool<Request, Response> {
    /// Creates an empty pool.
    pub fn new(network: &Network, service: Service) -> Self {
        Self { network: network.clone(), service, clients: Mutex::default() }
    }

    /// Returns the client for `address`.
    pub fn get_client(&self, address: &str) -> Arc<RpcClient<Request, Response>> {
        let mut clients = self.clients.lock();
        if let Some(client) = clients.get(address) {
            return client.clone();
        }
        if clients.len() >= MAX_POOLED_ADDRESSES {
            clients.clear();
        }
        let client = Arc::new(RpcClient::new(&self.network, address, self.service));
        clients.insert(address.to_owned(), client.clone());
        client
    }
}

/// Registers `service` at once and returns the future that serves it; dropping that future closes
/// its connections.
///
/// `handler` is called in the order in which a connection's requests arrive. Each future that it
/// returns runs as a task of its own, to completion even if the caller disconnects.
pub fn serve_requests<Request, Response, Handler, Reply>(
    network: &Network,
    service: Service,
    handler: Handler,
) -> impl Future<Output = ()> + Send + use<Request, Response, Handler, Reply>
where
    Request: Message,
    Response: Message,
    Handler: Fn(Request) -> Reply + Clone + Send + 'static,
    Reply: Future<Output = Response> + Send + 'static,
{
    let mut listener = network.listen(service);
    async move {
        let mut connections = JoinSet::new();
        while let Some(connection) = listener.accept().await {
            while connections.try_join_next().is_some() {}
            connections.spawn(serve_connection(connection, handler.clone()));
        }
    }
}

async fn serve_connection<Request: Message, Response: Message, Reply>(
    (sender, mut receiver): Connection<(u64, Response), (u64, Request)>,
    handler: impl Fn(Request) -> Reply,
) where
    Reply: Future<Output = Response> + Send + 'static,
{
    let capacity = Arc::new(Semaphore::new(MAX_REQUESTS_PER_CONNECTION));
    while let Ok(permit) = capacity.clone().acquire_owned().await {
        let Ok((id, request)) = receiver.receive().await else {
            break;
        };
        let (reply, sender) = (handler(request), sender.clone());
        crate::spawn(async move {
            if sender.send(&(id, reply.await)).is_err() {
                // The caller must not wait for a response that cannot be encoded.
                sender.close();
            }
            drop(permit);
        });
    }
}
