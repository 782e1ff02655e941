//! The Unix user at the other end of a local TCP connection, according to Linux's `sock_diag(7)` or else `/proc/net/tcp`.

use std::io;
use std::net::{IpAddr, SocketAddr};

use anyhow::{Context, bail, ensure};
use netlink_packet_core::{NLM_F_REQUEST, NetlinkMessage, NetlinkPayload};
use netlink_packet_sock_diag::SockDiagMessage;
use netlink_packet_sock_diag::constants::{AF_INET, AF_INET6, IPPROTO_TCP};
use netlink_packet_sock_diag::inet::{ExtensionFlags, InetRequest, SocketId, StateFlags};
use netlink_sys::protocols::NETLINK_SOCK_DIAG;

use crate::TrustedUsers;

const ROOT_USER_ID: u32 = 0;
/// The description of one socket without extensions has less than 200 bytes.
const MAX_RESPONSE_BYTES: usize = 4096;
/// `INET_DIAG_NOCOOKIE`: the addresses alone select the socket.
const NO_COOKIE: [u8; 8] = [0xff; 8];

/// Fails unless root or this process's user owns the socket at `peer` whose connection `local` has accepted.
pub(crate) fn check_dialer_owner(peer: SocketAddr, local: SocketAddr) -> anyhow::Result<()> {
    check_user(choose_owner_lookup(peer, local)(peer, local)?, peer, TrustedUsers::Own)
}

/// Fails unless a trusted user receives what `local` sends to `peer`, which it has dialed.
///
/// A connection has no owner until it is accepted, and is reset if its listener closes before that. One that has no owner
/// in the second lookup therefore belongs to the listener of the first, or no process can read it.
pub(crate) fn check_listener_owner(peer: SocketAddr, local: SocketAddr, trusted: TrustedUsers) -> anyhow::Result<()> {
    let find_owner = choose_owner_lookup(peer, local);
    let listener_owner = find_owner(peer, SocketAddr::new(local.ip(), 0))?;
    check_user(find_owner(peer, local)?.or(listener_owner), peer, trusted)
}

fn check_user(user_id: Option<u32>, peer: SocketAddr, trusted: TrustedUsers) -> anyhow::Result<()> {
    let user_id = user_id.with_context(|| format!("no local process has the socket {peer}"))?;
    // SAFETY: `geteuid` has no preconditions.
    let own_user_id = unsafe { libc::geteuid() };
    let is_trusted = [ROOT_USER_ID, own_user_id].contains(&user_id)
        || own_user_id == ROOT_USER_ID && [TrustedUsers::All, TrustedUsers::Other(user_id)].contains(&trusted);
    ensure!(is_trusted, "the peer has the user id {user_id}");
    Ok(())
}

/// Returns the owner of the socket with a source and a destination, whose port is 0 for a listener. It returns `None` if no
/// process in this network namespace has such a socket open.
type OwnerLookup = fn(SocketAddr, SocketAddr) -> anyhow::Result<Option<u32>>;

/// Prefers `sock_diag` if it finds this process's socket at `local`. Without the module for TCP, it finds no socket.
fn choose_owner_lookup(peer: SocketAddr, local: SocketAddr) -> OwnerLookup {
    if matches!(query_socket_owner(local, peer), Ok(Some(_))) { query_socket_owner } else { scan_socket_tables }
}

/// An [`OwnerLookup`] whose cost is linear in the number of sockets.
fn scan_socket_tables(source: SocketAddr, destination: SocketAddr) -> anyhow::Result<Option<u32>> {
    let mut table =
        std::fs::read_to_string("/proc/net/tcp").context("neither sock_diag nor /proc/net/tcp is available")?;
    // A kernel without IPv6 lacks this file.
    table += &std::fs::read_to_string("/proc/net/tcp6").unwrap_or_default();
    let is_match = |field, expected: SocketAddr| {
        parse_table_address(field).is_some_and(|(ip, port)| {
            port == expected.port() && (ip.is_unspecified() || ip == expected.ip().to_canonical())
        })
    };
    Ok(table.lines().find_map(|line| match Vec::from_iter(line.split_whitespace())[..] {
        [_, local, remote, _, _, _, _, user_id, _, inode, ..]
            if inode != "0" && is_match(local, source) && is_match(remote, destination) =>
        {
            user_id.parse().ok()
        }
        _ => None,
    }))
}

/// Parses `ADDRESS:PORT` in hexadecimal. The address consists of 32-bit words in the host's byte order.
fn parse_table_address(field: &str) -> Option<(IpAddr, u16)> {
    let (address, port) = field.split_once(':')?;
    let mut bytes = u128::from_str_radix(address, 16).ok()?.to_be_bytes();
    bytes.as_chunks_mut().0.iter_mut().for_each(|word| *word = u32::from_be_bytes(*word).to_ne_bytes());
    let ip = if address.len() == 8 { IpAddr::from(*bytes.last_chunk::<4>()?) } else { IpAddr::from(bytes) };
    Some((ip.to_canonical(), u16::from_str_radix(port, 16).ok()?))
}

/// An [`OwnerLookup`] through `sock_diag`.
fn query_socket_owner(source: SocketAddr, destination: SocketAddr) -> anyhow::Result<Option<u32>> {
    let mut request = NetlinkMessage::from(SockDiagMessage::InetRequest(InetRequest {
        family: if source.is_ipv4() { AF_INET } else { AF_INET6 },
        protocol: IPPROTO_TCP,
        extensions: ExtensionFlags::empty(),
        states: StateFlags::all(),
        socket_id: SocketId {
            source_address: source.ip(),
            source_port: source.port(),
            destination_address: destination.ip(),
            destination_port: destination.port(),
            interface_id: 0,
            cookie: NO_COOKIE,
        },
    }));
    request.header.flags = NLM_F_REQUEST;
    request.finalize();
    let mut request_bytes = vec![0; request.buffer_len()];
    request.serialize(&mut request_bytes);

    // The kernel queues the response during the send, so neither call blocks.
    let socket = netlink_sys::Socket::new(NETLINK_SOCK_DIAG)?;
    socket.send(&request_bytes, 0)?;
    let mut response_bytes = Vec::with_capacity(MAX_RESPONSE_BYTES);
    socket.recv(&mut response_bytes, libc::MSG_DONTWAIT)?;
    match NetlinkMessage::deserialize(&response_bytes)?.payload {
        NetlinkPayload::InnerMessage(SockDiagMessage::InetResponse(response)) => {
            // A closed socket has no inode, and can report root as its owner. Without a connected socket, the kernel
            // describes a listener on `source` instead, whose destination port is 0.
            let header = response.header;
            Ok((header.inode != 0 && header.socket_id.destination_port == destination.port()).then_some(header.uid))
        }
        NetlinkPayload::Error(error) if error.to_io().kind() == io::ErrorKind::NotFound => Ok(None),
        NetlinkPayload::Error(error) => Err(error.to_io().into()),
        payload => bail!("unexpected response {payload:?}"),
    }
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn only_an_open_local_connection_has_an_owner() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let destination = listener.local_addr().unwrap();
        let client = TcpStream::connect(destination).unwrap();
        let (_server, source) = listener.accept().unwrap();
        check_dialer_owner(source, destination).unwrap();
        drop(client);
        let unbound_source = SocketAddr::from(([127, 0, 0, 2], source.port()));
        for source in [source, destination, unbound_source] {
            let error = check_dialer_owner(source, destination).unwrap_err();
            assert_eq!(error.to_string(), format!("no local process has the socket {source}"));
        }
    }

    #[test]
    fn both_lookups_find_the_listener_and_then_the_accepted_socket() {
        // SAFETY: `geteuid` has no preconditions.
        let expected = Some(unsafe { libc::geteuid() });
        // The machine may lack IPv6.
        let ipv6_listeners = ["[::1]:0", "[::ffff:127.0.0.1]:0"].into_iter().flat_map(TcpListener::bind);
        for listener in ipv6_listeners.chain([TcpListener::bind("127.0.0.1:0").unwrap()]) {
            for find_owner in [query_socket_owner, scan_socket_tables] {
                let peer = listener.local_addr().unwrap();
                let client = TcpStream::connect(peer).unwrap();
                let local = client.local_addr().unwrap();
                check_listener_owner(peer, local, TrustedUsers::Own).unwrap();
                assert_eq!(find_owner(peer, SocketAddr::new(local.ip(), 0)).unwrap(), expected, "{peer}");
                assert_eq!(find_owner(peer, local).unwrap(), None, "{peer}");
                let _server = listener.accept().unwrap();
                assert_eq!(find_owner(peer, local).unwrap(), expected, "{peer}");
            }
        }
    }
}
