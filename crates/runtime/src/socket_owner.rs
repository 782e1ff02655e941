//! The Unix user at the other end of a local TCP connection, according to Linux's `sock_diag(7)`.

use std::io;
use std::net::SocketAddr;

use anyhow::{Context, bail, ensure};
use netlink_packet_core::{NLM_F_REQUEST, NetlinkMessage, NetlinkPayload};
use netlink_packet_sock_diag::SockDiagMessage;
use netlink_packet_sock_diag::constants::{AF_INET, AF_INET6, IPPROTO_TCP};
use netlink_packet_sock_diag::inet::{ExtensionFlags, InetRequest, SocketId, StateFlags};
use netlink_sys::protocols::NETLINK_SOCK_DIAG;

const ROOT_USER_ID: u32 = 0;
/// The description of one socket without extensions has less than 200 bytes.
const MAX_RESPONSE_BYTES: usize = 4096;
/// `INET_DIAG_NOCOOKIE`: the addresses alone select the socket.
const NO_COOKIE: [u8; 8] = [0xff; 8];

/// Fails unless root or this process's user owns the socket that is bound to `source` and connected to `destination`.
pub(crate) fn check_socket_owner(source: SocketAddr, destination: SocketAddr) -> anyhow::Result<()> {
    let user_id = find_socket_owner(source, destination).context("cannot query the kernel's sock_diag interface")?;
    let user_id = user_id.with_context(|| format!("no local process has the socket {source}"))?;
    // SAFETY: `geteuid` has no preconditions.
    ensure!([ROOT_USER_ID, unsafe { libc::geteuid() }].contains(&user_id), "the peer has the user id {user_id}");
    Ok(())
}

/// Returns `None` if no process in this network namespace has such a socket open.
fn find_socket_owner(source: SocketAddr, destination: SocketAddr) -> anyhow::Result<Option<u32>> {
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
        check_socket_owner(source, destination).unwrap();
        drop(client);
        let unbound_source = SocketAddr::from(([127, 0, 0, 2], source.port()));
        for source in [source, destination, unbound_source] {
            let error = check_socket_owner(source, destination).unwrap_err();
            assert_eq!(error.to_string(), format!("no local process has the socket {source}"));
        }
    }
}
