//! TCP proxies that partition and delay the traffic between nodes.
//!
//! Each node has a loopback IP address of its own, from which it also dials, and advertises the proxy
//! on that address. A proxy therefore knows both ends of each connection.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicU16, Ordering};
use std::time::Duration;

use anyhow::{Context, ensure};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::Instant;

use super::platform::Network;
use super::shared_host::forward_to_proxy;

/// The node port. All these ports are below the ephemeral range, so they stay free while a node is down.
pub const NODE_PORT: u16 = 7400;
/// The port of the proxy, which a node advertises.
pub const PROXY_PORT: u16 = 7401;
/// The SQL port of a frontend.
pub const SQL_PORT: u16 = 7402;
/// The HTTP port of a node.
pub const HTTP_PORT: u16 = 7403;
/// A second process of a node adds this to each port.
pub const DUPLICATE_PORT_OFFSET: u16 = 10;
/// The mean number of packets per lost one on a lossy link.
pub const LOSS_INTERVAL: u32 = 20;
/// The least that Linux uses.
const RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);
const CHUNK_BYTES: usize = 32 << 10;
const MAX_QUEUED_CHUNKS: usize = 256;

/// The indexes of a sender and a receiver.
pub type Link = (usize, usize);

/// What happens to the bytes on a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Condition {
    /// They are held back, as TCP would retransmit them after a partition.
    Blocked,
    /// They arrive this much later.
    Delayed(Duration),
    /// One packet in [`LOSS_INTERVAL`] is lost, and delays the later ones until it is retransmitted.
    Lossy,
    /// Their connections are closed, and what was in flight is lost.
    Reset,
    /// The connections that the sender dials are closed. Those that the receiver dials work in both directions.
    Refused,
    /// The same, but a new connection hangs, as in the backlog of a process without file descriptors.
    Unaccepted,
}

type Conditions = watch::Receiver<BTreeMap<Link, Condition>>;

/// The proxies of one cluster.
pub struct ProxyNetwork {
    subnet: [u8; 2],
    conditions: watch::Sender<BTreeMap<Link, Condition>>,
    /// For each node, the port to which its [`PROXY_PORT`] leads.
    target_ports: Vec<Arc<AtomicU16>>,
    proxies: JoinSet<()>,
}

impl ProxyNetwork {
    /// Starts the proxies of `node_count` nodes in an unused subnet of 127.0.0.0/8.
    pub async fn start(node_count: usize) -> anyhow::Result<Self> {
        let mut result = Self::bind_subnet(node_count).await;
        for _ in 0..10 {
            if result.is_err() {
                result = Self::bind_subnet(node_count).await;
            }
        }
        result.context("cannot listen on any subnet of 127.0.0.0/8")
    }

    async fn bind_subnet(node_count: usize) -> std::io::Result<Self> {
        let subnet = [rand::random_range(100..250), rand::random_range(1..250)];
        let mut network =
            Self { subnet, conditions: watch::Sender::default(), target_ports: Vec::new(), proxies: JoinSet::new() };
        for node in 0..node_count {
            let target_port = network.start_proxy(node, 0).await?;
            network.target_ports.push(target_port);
            network.start_proxy(node, DUPLICATE_PORT_OFFSET).await?;
        }
        Ok(network)
    }

    /// Returns the port to which the proxy forwards.
    async fn start_proxy(&mut self, node: usize, port_offset: u16) -> std::io::Result<Arc<AtomicU16>> {
        let listener = TcpListener::bind(self.get_address(node, PROXY_PORT + port_offset)).await?;
        let target_port = Arc::new(AtomicU16::new(NODE_PORT + port_offset));
        self.proxies.spawn(serve_proxy(listener, self.subnet, node, target_port.clone(), self.conditions.subscribe()));
        Ok(target_port)
    }
}

impl Network for ProxyNetwork {
    fn add_alias(&mut self, address: SocketAddr, node: usize) -> anyhow::Result<()> {
        let listener = std::net::TcpListener::bind(address)?;
        listener.set_nonblocking(true)?;
        self.proxies.spawn(forward_to_proxy(TcpListener::from_std(listener)?, self.get_address(node, PROXY_PORT)));
        Ok(())
    }

    fn redirect_address(&self, node: usize, port_offset: u16) {
        self.target_ports[node].store(NODE_PORT + port_offset, Ordering::Relaxed);
    }

    fn get_address(&self, node: usize, port: u16) -> SocketAddr {
        (Ipv4Addr::new(127, self.subnet[0], self.subnet[1], node as u8 + 1), port).into()
    }

    fn set_condition(&self, links: &[Link], condition: Option<Condition>) {
        self.conditions.send_modify(|conditions| {
            for link in links {
                match condition {
                    Some(condition) => conditions.insert(*link, condition),
                    None => conditions.remove(link),
                };
            }
        });
    }
}

async fn serve_proxy(
    listener: TcpListener,
    own_subnet: [u8; 2],
    node: usize,
    target_port: Arc<AtomicU16>,
    conditions: Conditions,
) {
    let mut connections = JoinSet::new();
    while let Ok((stream, SocketAddr::V4(source))) = listener.accept().await {
        let dialer = match source.ip().octets() {
            [_, subnet @ .., host] if subnet == own_subnet => usize::from(host.wrapping_sub(1)),
            // An operator's tool, whose links have no faults.
            [127, 0, 0, 1] => usize::MAX,
            // Any other connection would be attributed to the wrong node, so it is closed.
            _ => continue,
        };
        connections.spawn(forward_connection(
            stream,
            (dialer, node),
            target_port.load(Ordering::Relaxed),
            conditions.clone(),
        ));
        while connections.try_join_next().is_some() {}
    }
}

async fn forward_connection(
    inbound: TcpStream,
    link: Link,
    target_port: u16,
    mut conditions: Conditions,
) -> anyhow::Result<()> {
    let reverse = (link.1, link.0);
    // The TCP handshake needs both directions.
    wait_until_open(&mut conditions, link).await?;
    wait_until_open(&mut conditions, reverse).await?;
    conditions.wait_for(|all| all.get(&link) != Some(&Condition::Unaccepted)).await?;
    ensure!(conditions.borrow().get(&link) != Some(&Condition::Refused), "the link {link:?} refuses connections");
    let outbound = TcpStream::connect((inbound.local_addr()?.ip(), target_port)).await?;
    inbound.set_nodelay(true)?;
    outbound.set_nodelay(true)?;
    let ((inbound_reader, inbound_writer), (outbound_reader, outbound_writer)) =
        (inbound.into_split(), outbound.into_split());
    let requests = forward_bytes(inbound_reader, outbound_writer, link, conditions.clone());
    let responses = forward_bytes(outbound_reader, inbound_writer, reverse, conditions.clone());
    let is_reset = |all: &BTreeMap<_, _>| [link, reverse].iter().any(|link| all.get(link) == Some(&Condition::Reset));
    let is_refused = |all: &BTreeMap<_, _>| matches!(all.get(&link), Some(Condition::Refused | Condition::Unaccepted));
    tokio::select! {
        result = requests => result,
        result = responses => result,
        _ = conditions.wait_for(|all| is_reset(all) || is_refused(all)) => Ok(()),
    }
}

async fn wait_until_open(conditions: &mut Conditions, link: Link) -> anyhow::Result<()> {
    conditions.wait_for(|all| !matches!(all.get(&link), Some(Condition::Blocked | Condition::Reset))).await?;
    Ok(())
}

async fn forward_bytes(
    mut reader: OwnedReadHalf,
    mut writer: OwnedWriteHalf,
    link: Link,
    mut conditions: Conditions,
) -> anyhow::Result<()> {
    let (sender, mut receiver) = mpsc::channel(MAX_QUEUED_CHUNKS);
    let delays = conditions.clone();
    let read_chunks = async move {
        let mut buffer = vec![0; CHUNK_BYTES];
        while let Ok(length @ 1..) = reader.read(&mut buffer).await {
            let due_at = match delays.borrow().get(&link) {
                Some(Condition::Delayed(delay)) => Some(Instant::now() + *delay),
                Some(Condition::Lossy) if rand::random_ratio(1, LOSS_INTERVAL) => {
                    Some(Instant::now() + RETRANSMISSION_TIMEOUT)
                }
                _ => None,
            };
            sender.send((due_at, buffer[..length].to_vec())).await?;
        }
        Ok(())
    };
    let write_chunks = async {
        while let Some((due_at, chunk)) = receiver.recv().await {
            if let Some(due_at) = due_at {
                // Tokio's own timers round up to a millisecond.
                tokio_timerfd::Delay::new(due_at.into_std())?.await?;
            }
            wait_until_open(&mut conditions, link).await?;
            writer.write_all(&chunk).await?;
        }
        // A partition also hides the end of the stream.
        wait_until_open(&mut conditions, link).await
    };
    tokio::try_join!(read_chunks, write_chunks).map(drop)
}
