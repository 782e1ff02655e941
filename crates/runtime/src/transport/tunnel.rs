//! Tunnels: connections through a third node, to a peer that this node cannot reach directly.
//!
//! The third node passes the dialer's hello to the target and then copies bytes. So the target admits or refuses the dialer as on a
//! direct connection, and a tunnel differs from one only in its delay.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, ensure};
use futures::FutureExt;
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{Instant, sleep, timeout};

use super::handshake::{Answer, Endpoint};
use super::network::Socket;
use super::sender::Outbox;
use super::{Network, Service};
use crate::dial::run_staggered_attempts;
use crate::net::{ReadHalf, WriteHalf};
use crate::task::JoinSet;
use crate::timing::{BACKGROUND_INTERVAL, CALL_TIMEOUT, OPERATION_TIMEOUT};

/// The services between frontends and workers. Coordinators have detours, and Raft needs only a majority of its links.
const TUNNELED_SERVICES: [Service; 8] = [
    Service::Peek,
    Service::Scan,
    Service::PagedPeek,
    Service::Stream,
    Service::SnapshotAdmission,
    Service::History,
    Service::Write,
    Service::Frontend,
];
/// Tunnels are tried once a peer has answered no dial for this long. The coordinators have marked a dead one as down by then.
const TUNNEL_DELAY: Duration = CALL_TIMEOUT;
/// The third nodes that one dial tries. They are random, so later dials find one that reaches the peer.
const TUNNELS_PER_DIAL: usize = 3;
/// The tunnels through one node. Each takes two file descriptors and two buffers.
const MAX_TUNNEL_COUNT: usize = 256;
const BUFFER_BYTES: usize = 64 << 10;
/// All recorded addresses are forgotten when there are this many.
const MAX_UNREACHABLE_ADDRESSES: usize = 8192;

/// Lists the addresses of the other nodes that are up and serve tunnels.
pub(super) type TunnelPeers = Box<dyn Fn() -> Vec<String> + Send + Sync>;

/// The addresses whose last direct dial is unanswered, each with the time from which tunnels are tried.
#[derive(Default)]
pub(super) struct UnreachableAddresses(Mutex<BTreeMap<String, Instant>>);

impl UnreachableAddresses {
    /// Records the start of a dial, which its caller may cancel. Returns whether it should try tunnels.
    fn record_dial(&self, address: &str) -> bool {
        let (mut addresses, now) = (self.0.lock(), Instant::now());
        if addresses.len() >= MAX_UNREACHABLE_ADDRESSES {
            addresses.clear();
        }
        *addresses.entry(address.to_owned()).or_insert(now + TUNNEL_DELAY) <= now
    }

    fn record_answer(&self, address: &str) {
        self.0.lock().remove(address);
    }

    fn delay_tunnels(&self, address: &str) {
        if let Some(start_time) = self.0.lock().get_mut(address) {
            *start_time = Instant::now() + BACKGROUND_INTERVAL;
        }
    }
}

impl Service {
    pub(super) fn is_tunneled(self) -> bool {
        TUNNELED_SERVICES.contains(&self)
    }
}

impl Network {
    /// Lets this node reach each of its peers through the others, and returns the future that serves the tunnels to
    /// them. `list_peers` lists the addresses of the other nodes that are up and have called this method.
    pub fn serve_tunnels<ListPeers>(&self, list_peers: ListPeers) -> impl Future<Output = ()> + Send + use<ListPeers>
    where
        ListPeers: Fn() -> Vec<String> + Send + Sync + 'static,
    {
        assert!(self.state.tunnel_peers.set(Box::new(list_peers)).is_ok(), "a node has one list of peers");
        let (network, mut sockets) = (self.clone(), self.listen_for_sockets(Service::Tunnel));
        async move {
            let mut connections = JoinSet::new();
            while let Some((socket, _)) = sockets.recv().await {
                while connections.try_join_next().is_some() {}
                if connections.len() < MAX_TUNNEL_COUNT {
                    let network = network.clone();
                    connections.spawn(async move {
                        if let Err(error) = network.serve_tunnel(socket).await {
                            tracing::debug!("a tunnel has failed: {error:#}");
                        }
                    });
                }
            }
        }
    }

    /// Returns whether the last direct dial of `address` is unanswered, so that an open connection to it is probably a tunnel.
    pub fn is_unreachable(&self, address: &str) -> bool {
        self.state.unreachable_addresses.0.lock().contains_key(address)
    }

    fn list_tunnel_peers(&self) -> Vec<String> {
        self.state.tunnel_peers.get().map(|list_peers| list_peers()).unwrap_or_default()
    }

    /// Sends the hello directly, and then through tunnels if earlier dials have failed. Also returns whether a tunnel is used.
    pub(super) async fn send_hello_with_tunnels(
        &self,
        address: &str,
        service: Service,
    ) -> anyhow::Result<(Socket, Answer, bool)> {
        let unreachable = &self.state.unreachable_addresses;
        let mut third_nodes = if unreachable.record_dial(address) { self.list_tunnel_peers() } else { Vec::new() };
        match third_nodes.iter().position(|peer| peer == address) {
            Some(index) => drop(third_nodes.swap_remove(index)),
            None => third_nodes.clear(),
        }
        third_nodes.shuffle(&mut rand::rng());
        third_nodes.truncate(TUNNELS_PER_DIAL);
        let direct = async {
            let (socket, answer) = self.send_hello(address, service).await?;
            unreachable.record_answer(address);
            Ok((socket, answer, false))
        };
        if third_nodes.is_empty() {
            return direct.await;
        }
        let mut attempts = vec![direct.boxed()];
        for third_node in &third_nodes {
            let attempt = async move {
                let result = self.send_hello_through_tunnel(third_node, address, service).await;
                let (socket, answer) = result.with_context(|| format!("through {third_node}"))?;
                tracing::warn!(address, ?service, third_node, "the peer is reachable only through a tunnel");
                Ok((socket, answer, true))
            };
            attempts.push(attempt.boxed());
        }
        run_staggered_attempts(attempts).await.inspect_err(|_| unreachable.delay_tunnels(address))
    }

    pub(super) async fn send_hello_through_tunnel(
        &self,
        third_node: &str,
        address: &str,
        service: Service,
    ) -> anyhow::Result<(Socket, Answer)> {
        let (mut socket, answer) = self.send_hello(third_node, Service::Tunnel).await?;
        self.check_answer(third_node, Service::Tunnel, answer)?;
        socket.write_handshake(address.as_bytes()).await?;
        let answer = socket.exchange_hello(self.state.build_endpoint(), service).await?;
        Ok((socket, answer))
    }

    /// Closes the tunnel of `outbox` once `address` answers directly. Its user then dials again.
    pub(super) fn close_when_reachable(&self, address: &str, service: Service, outbox: &Arc<Outbox>) {
        let (state, address, outbox) = (Arc::downgrade(&self.state), address.to_owned(), Arc::downgrade(outbox));
        crate::spawn(async move {
            loop {
                sleep(BACKGROUND_INTERVAL).await;
                let Some(state) = state.upgrade().filter(|_| outbox.strong_count() > 0) else { return };
                let network = Network { state, uses_tunnels: false };
                if let Ok(Ok(_)) = timeout(CALL_TIMEOUT, network.send_hello(&address, service)).await {
                    network.state.unreachable_addresses.record_answer(&address);
                    tracing::info!(address, ?service, "the peer is reachable without a tunnel again");
                    return outbox.upgrade().iter().for_each(|outbox| outbox.close());
                }
            }
        });
    }

    async fn serve_tunnel(&self, mut dialer: Socket) -> anyhow::Result<()> {
        let target = timeout(CALL_TIMEOUT, self.dial_target(&mut dialer)).await??;
        let has_traffic = AtomicBool::new(true);
        let copies = futures::future::try_join(
            copy_bytes(dialer.reader, target.writer, &has_traffic),
            copy_bytes(target.reader, dialer.writer, &has_traffic),
        );
        // Both ends send heartbeats, so this ends only a connection that has lost both.
        let silence = async {
            while has_traffic.swap(false, Ordering::Relaxed) {
                sleep(OPERATION_TIMEOUT).await;
            }
        };
        tokio::select! {
            biased;
            result = copies => Ok(result.map(drop)?),
            () = silence => anyhow::bail!("no byte within {OPERATION_TIMEOUT:?}"),
        }
    }

    /// Reads the address and the hello from `dialer`, and sends that hello to that address.
    async fn dial_target(&self, dialer: &mut Socket) -> anyhow::Result<Socket> {
        let address = String::from_utf8(dialer.read_handshake().await?)?;
        let (endpoint, service_index) = Endpoint::decode_hello(&dialer.read_handshake().await?)?;
        let service = TUNNELED_SERVICES.into_iter().find(|service| *service as u32 == service_index);
        let service = service.with_context(|| format!("the service with index {service_index} has no tunnels"))?;
        ensure!(self.list_tunnel_peers().contains(&address), "no worker or frontend is up at {address}");
        let mut target = self.open_socket(&address).await?;
        let name = format!("{} (a tunnel of {})", self.get_name(), endpoint.name);
        target.write_handshake(&Endpoint { name, ..endpoint }.encode_hello(service)?).await?;
        Ok(target)
    }
}

/// Copies `reader` to `writer` until its end, and sets `has_traffic` after each write.
async fn copy_bytes(mut reader: ReadHalf, mut writer: WriteHalf, has_traffic: &AtomicBool) -> std::io::Result<()> {
    let mut buffer = vec![0; BUFFER_BYTES];
    while let length @ 1.. = reader.read(&mut buffer).await? {
        writer.write_all(&buffer[..length]).await?;
        writer.flush().await?;
        has_traffic.store(true, Ordering::Relaxed);
    }
    writer.shutdown().await
}
