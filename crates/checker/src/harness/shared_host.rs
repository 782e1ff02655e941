//! Lets several nodes advertise one host, so that frontends use one of them as the gateway of the others.

use std::net::SocketAddr;

use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::task::JoinSet;

/// Forwards the connections of `listener` to a node's `proxy_address`.
pub async fn forward_to_proxy(listener: TcpListener, proxy_address: SocketAddr) {
    let mut connections = JoinSet::new();
    while let Ok((inbound, source)) = listener.accept().await {
        connections.spawn(forward_connection(inbound, source, proxy_address));
        while connections.try_join_next().is_some() {}
    }
}

async fn forward_connection(mut inbound: TcpStream, source: SocketAddr, target: SocketAddr) -> std::io::Result<()> {
    let socket = TcpSocket::new_v4()?;
    // The proxy identifies the dialer by its IP address.
    socket.bind(SocketAddr::new(source.ip(), 0))?;
    let mut outbound = socket.connect(target).await?;
    inbound.set_nodelay(true)?;
    outbound.set_nodelay(true)?;
    tokio::io::copy_bidirectional(&mut inbound, &mut outbound).await.map(drop)
}
