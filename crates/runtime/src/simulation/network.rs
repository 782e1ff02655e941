//! Machines, links and listening sockets.

use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc};

pub use super::connection::Stream;
use super::connection::{Connection, Side};
use super::{Process, get_config};

/// Linux's least retransmission timeout.
const RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);
const FIRST_EPHEMERAL_PORT: u16 = 32_768;

/// The machines of a sender and of a receiver.
pub type Link = (IpAddr, IpAddr);

/// What happens to the packets of a link.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum LinkFault {
    /// They are dropped, and TCP delivers their bytes once the fault has ended.
    Blocked,
    /// They arrive this much later.
    Delayed(Duration),
    /// This share of them is dropped and retransmitted.
    Lossy(f64),
    /// Their connections are reset, and new ones hang.
    Reset,
    /// The connections that the sender has dialed are reset, and new ones are refused.
    Refused,
    /// The same, but new connections hang.
    Unaccepted,
}

type Backlog = mpsc::UnboundedSender<(Stream, SocketAddr)>;

struct Network {
    faults: BTreeMap<Link, LinkFault>,
    aliases: BTreeMap<SocketAddr, SocketAddr>,
    listeners: BTreeMap<SocketAddr, (&'static Process, Backlog)>,
    connections: Vec<Weak<Connection>>,
}

static NETWORK: Mutex<Network> = Mutex::new(Network {
    faults: BTreeMap::new(),
    aliases: BTreeMap::new(),
    listeners: BTreeMap::new(),
    connections: Vec::new(),
});
static HAVE_FAULTS_CHANGED: Notify = Notify::const_new();

impl Network {
    fn find_listener(&self, address: SocketAddr) -> Option<(&'static Process, Backlog)> {
        self.listeners.get(&address).filter(|(process, backlog)| !process.has_exited() && !backlog.is_closed()).cloned()
    }
}

fn list_connections() -> Vec<Arc<Connection>> {
    let mut network = NETWORK.lock();
    network.connections.retain(|connection| connection.strong_count() > 0);
    network.connections.iter().filter_map(Weak::upgrade).collect()
}

/// Sets the fault of `links`, or removes it.
pub fn set_fault(links: &[Link], fault: Option<LinkFault>) {
    for link in links {
        match fault {
            Some(fault) => NETWORK.lock().faults.insert(*link, fault),
            None => NETWORK.lock().faults.remove(link),
        };
    }
    for connection in list_connections() {
        let [is_forward, is_reverse] = Side::ALL.map(|side| links.contains(&connection.get_link(side)));
        match fault {
            _ if !is_forward && !is_reverse => {}
            Some(LinkFault::Reset) => connection.reset(),
            Some(LinkFault::Refused | LinkFault::Unaccepted) if is_forward => connection.reset(),
            _ => connection.wake_tasks(),
        }
    }
    HAVE_FAULTS_CHANGED.notify_waiters();
}

/// Leads new connections to `address` to `target`, which may be an alias too.
pub fn set_alias(address: SocketAddr, target: SocketAddr) {
    NETWORK.lock().aliases.insert(address, target);
}

pub(super) fn close_sockets(process: &'static Process) {
    list_connections().iter().for_each(|connection| connection.close_sides_of(process));
}

fn get_fault(link: Link) -> Option<LinkFault> {
    NETWORK.lock().faults.get(&link).copied()
}

pub(super) fn is_blocked(link: Link) -> bool {
    matches!(get_fault(link), Some(LinkFault::Blocked | LinkFault::Reset))
}

/// Returns the time that a packet takes on `link`, unless it arrives at once.
pub(super) fn draw_delay(link: Link) -> Option<Duration> {
    let added_delay = match get_fault(link) {
        Some(LinkFault::Delayed(delay)) => Some(delay),
        Some(LinkFault::Lossy(probability)) => rand::random_bool(probability).then_some(RETRANSMISSION_TIMEOUT),
        _ => None,
    };
    added_delay.into_iter().chain(get_config().network_delay.draw_delay()).reduce(|sum, delay| sum + delay)
}

/// Waits until the TCP handshake of a connection over `link` is complete.
async fn shake_hands(link: Link) -> io::Result<()> {
    let reverse = (link.1, link.0);
    for delay in [link, reverse].into_iter().filter_map(draw_delay) {
        tokio::time::sleep(delay).await;
    }
    while is_blocked(link) || is_blocked(reverse) || get_fault(link) == Some(LinkFault::Unaccepted) {
        HAVE_FAULTS_CHANGED.notified().await;
    }
    match get_fault(link) {
        Some(LinkFault::Refused) => Err(io::ErrorKind::ConnectionRefused.into()),
        _ => Ok(()),
    }
}

impl Stream {
    /// Dials `address` from the calling process.
    pub async fn connect(mut address: SocketAddr) -> io::Result<Self> {
        let dialer = Process::get_current();
        while let Some(target) = NETWORK.lock().aliases.get(&address) {
            address = *target;
        }
        // A real socket is never connected or refused in the first poll.
        tokio::task::yield_now().await;
        shake_hands((dialer.ip, address.ip())).await?;
        let (acceptor, backlog) = NETWORK.lock().find_listener(address).ok_or(io::ErrorKind::ConnectionRefused)?;
        let connection = Arc::new(Connection::new(dialer, acceptor));
        NETWORK.lock().connections.push(Arc::downgrade(&connection));
        let [dialed, accepted] = Side::ALL.map(|side| Self::new(connection.clone(), side));
        backlog.send((accepted, SocketAddr::new(dialer.ip, FIRST_EPHEMERAL_PORT))).ok();
        Ok(dialed)
    }
}

/// A listening socket.
pub(crate) struct Listener {
    pub address: SocketAddr,
    backlog: Mutex<mpsc::UnboundedReceiver<(Stream, SocketAddr)>>,
}

impl Listener {
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        let mut network = NETWORK.lock();
        let ports = if address.port() == 0 { FIRST_EPHEMERAL_PORT..=u16::MAX } else { address.port()..=address.port() };
        let mut addresses = ports.map(|port| SocketAddr::new(address.ip(), port));
        let address = addresses.find(|address| network.find_listener(*address).is_none());
        let (address, (sender, backlog)) = (address.ok_or(io::ErrorKind::AddrInUse)?, mpsc::unbounded_channel());
        network.listeners.insert(address, (Process::get_current(), sender));
        Ok(Self { address, backlog: Mutex::new(backlog) })
    }

    pub async fn accept(&self) -> (Stream, SocketAddr) {
        let connection = std::future::poll_fn(|context| self.backlog.lock().poll_recv(context)).await;
        connection.expect("the address of a live listener is not bound again")
    }
}
