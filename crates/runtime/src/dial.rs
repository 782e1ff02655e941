//! Opens a TCP connection to a host that may have several addresses.

use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::net::{TcpSocket, TcpStream};

/// An address that has not answered for this long no longer delays the next. RFC 8305 recommends the value.
const ATTEMPT_DELAY: Duration = Duration::from_millis(250);

pub(crate) fn create_socket(address: SocketAddr) -> io::Result<TcpSocket> {
    if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }
}

/// Dials `addresses` in order, from the node that listens on `own_ip`, and returns the first connection.
pub(crate) async fn connect_to_any(
    addresses: impl IntoIterator<Item = SocketAddr>,
    own_ip: IpAddr,
) -> anyhow::Result<TcpStream> {
    let connect = |address| async move {
        connect_to_address(address, own_ip).await.map_err(|error| anyhow::anyhow!("{error} at {address}"))
    };
    run_staggered_attempts(addresses.into_iter().map(connect).collect()).await
}

/// Starts each of `attempts` when an earlier one has failed or after [`ATTEMPT_DELAY`], and returns the first success.
pub(crate) async fn run_staggered_attempts<T>(
    attempts: Vec<impl Future<Output = anyhow::Result<T>>>,
) -> anyhow::Result<T> {
    let mut attempts = attempts.into_iter();
    let mut running = FuturesUnordered::new();
    let mut failures = Vec::new();
    loop {
        running.extend(attempts.next());
        tokio::select! {
            result = running.next() => match result {
                Some(Ok(output)) => return Ok(output),
                Some(Err(error)) => failures.push(format!("{error:#}")),
                None if failures.is_empty() => anyhow::bail!("the host has no address"),
                None => anyhow::bail!(failures.join(", ")),
            },
            () = tokio::time::sleep(ATTEMPT_DELAY), if attempts.len() > 0 => {}
        }
    }
}

async fn connect_to_address(peer: SocketAddr, own_ip: IpAddr) -> io::Result<TcpStream> {
    let socket = create_socket(peer)?;
    // A node on its own loopback address also dials from it, so that packet filters and proxies
    // on one machine can tell the nodes apart.
    if [own_ip, peer.ip()].iter().all(|ip| ip.is_ipv4() && ip.is_loopback()) && own_ip != Ipv4Addr::LOCALHOST {
        socket.bind(SocketAddr::new(own_ip, 0))?;
    }
    socket.connect(peer).await
}

#[cfg(test)]
mod tests {
    use super::*;

    fn bind_socket() -> (TcpSocket, SocketAddr) {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind((Ipv4Addr::LOCALHOST, 0).into()).unwrap();
        let address = socket.local_addr().unwrap();
        (socket, address)
    }

    #[tokio::test]
    async fn every_address_is_dialed_and_every_failure_is_reported() {
        let [(_first_socket, first), (_second_socket, second), (socket, listening)] = [(); 3].map(|()| bind_socket());
        let _listener = socket.listen(1).unwrap();
        let stream = connect_to_any([first, second, listening], first.ip()).await.unwrap();
        assert_eq!(stream.peer_addr().unwrap(), listening);
        let error = connect_to_any([first, second], first.ip()).await.unwrap_err().to_string();
        assert!(error.contains(&first.to_string()) && error.contains(&second.to_string()), "{error}");
    }
}
