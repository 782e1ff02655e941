//! Accepts SQL connections. Their handshakes run in the background of the CPU pool, behind established sessions.
//!
//! Only a few handshakes run at once, and further connections wait in the listen backlog. When
//! thousands of clients connect together, the first sessions are therefore usable within
//! milliseconds, instead of all at the end. A slow client occupies one of those few slots only
//! briefly. `journal/decisions/reconnect-storms.md` has the measurements.

use std::net::SocketAddr;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::sync::Arc;
use std::time::Duration;

use socket2::{SockRef, TcpKeepalive};
use tidemark_runtime::net::TcpListener;
use tidemark_runtime::timing::RETRY_INTERVAL;
use tokio::sync::Semaphore;

use crate::handshake::open_session;
use crate::protocol::set_tcp_user_timeout;
use crate::server::Frontend;
use crate::threads::SessionThread;

/// The connections that may be in their handshake at once, slow ones included.
const MAX_HANDSHAKE_COUNT: usize = 4096;
/// The handshakes younger than [`SLOW_HANDSHAKE_TIME`] that may run at once.
const MAX_FAST_HANDSHAKE_COUNT: usize = 64;
/// An older handshake waits mostly for its client, so it no longer keeps another from starting.
const SLOW_HANDSHAKE_TIME: Duration = Duration::from_millis(20);
/// The kernel lowers this to `net.core.somaxconn`.
const LISTEN_BACKLOG: u32 = 16_384;
/// A client that vanishes is detected after this idle time and three unanswered probes.
const KEEPALIVE_IDLE_TIME: Duration = Duration::from_secs(30);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(10);
/// Keepalive probes are not sent while data is pending, as for a subscriber. This gives such a client the same time.
pub const DEFAULT_TCP_USER_TIMEOUT: Duration = Duration::from_secs(60);
/// The descriptor table is grown in advance to at most this size, which takes 8 bytes per entry.
const MAX_RESERVED_DESCRIPTOR_COUNT: usize = 1 << 17;

/// Listens on `address`. Accepted sockets inherit the listener's options.
pub fn bind_listener(address: SocketAddr) -> std::io::Result<TcpListener> {
    TcpListener::bind(address, LISTEN_BACKLOG, |socket| {
        socket.set_nodelay(true)?;
        let keepalive = TcpKeepalive::new().with_time(KEEPALIVE_IDLE_TIME).with_interval(KEEPALIVE_INTERVAL);
        SockRef::from(socket).set_tcp_keepalive(&keepalive.with_retries(3))?;
        set_tcp_user_timeout(socket, Some(DEFAULT_TCP_USER_TIMEOUT))
    })
}

/// Grows the process's descriptor table to `descriptor_count` entries, or as far as its limit allows.
///
/// Linux doubles the table on demand, and each doubling blocks `accept` for an RCU grace period.
pub fn grow_descriptor_table(listener: &TcpListener, descriptor_count: usize) {
    let Some(listener) = listener.get_descriptor() else { return };
    let mut min_descriptor = descriptor_count.min(MAX_RESERVED_DESCRIPTOR_COUNT) as libc::c_int;
    while min_descriptor > 0 {
        // SAFETY: `F_DUPFD_CLOEXEC` takes an integer, and the listener's descriptor is open.
        let duplicate = unsafe { libc::fcntl(listener.as_raw_fd(), libc::F_DUPFD_CLOEXEC, min_descriptor) };
        if duplicate >= 0 {
            // SAFETY: nothing else owns the new descriptor.
            return drop(unsafe { OwnedFd::from_raw_fd(duplicate) });
        }
        min_descriptor /= 2;
    }
}

/// Starts a session for each connection, and assigns it to the one of `threads` that has the fewest.
/// At most `max_socket_count` connections are open at once.
pub async fn accept_clients(
    frontend: Arc<Frontend>,
    threads: Vec<Arc<SessionThread>>,
    listener: TcpListener,
    max_socket_count: usize,
) {
    let socket_permits = Arc::new(Semaphore::new(max_socket_count.min(Semaphore::MAX_PERMITS)));
    let handshake_permits = Arc::new(Semaphore::new(MAX_HANDSHAKE_COUNT));
    let fast_permits = Arc::new(Semaphore::new(MAX_FAST_HANDSHAKE_COUNT));
    while let Ok(socket_permit) = frontend.eviction.acquire_permit(&socket_permits).await
        && let Ok(permit) = frontend.eviction.acquire_permit(&handshake_permits).await
        && let Ok(fast_permit) = fast_permits.clone().acquire_owned().await
    {
        let (stream, peer) = match listener.accept().await {
            Ok(connection) => connection,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a SQL connection");
                tokio::time::sleep(RETRY_INTERVAL).await;
                continue;
            }
        };
        // Each session owns one reference to its thread.
        let Some(thread) = threads.iter().min_by_key(|thread| Arc::strong_count(thread)) else { return };
        let mut handshake = Box::pin(open_session(frontend.clone(), thread.clone(), stream, peer));
        frontend.background.spawn_movable(Box::pin(async move {
            let fast_result = tokio::time::timeout(SLOW_HANDSHAKE_TIME, &mut handshake).await;
            drop(fast_permit);
            let session = match fast_result {
                Ok(session) => session,
                Err(_) => handshake.await,
            };
            drop(permit);
            if let Some(session) = session {
                session.run().await;
            }
            drop(socket_permit);
        }));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn accepted_sockets_inherit_the_options() {
        let listener = bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
        let _client = tokio::net::TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (stream, _) = listener.accept().await.unwrap();
        let descriptor = stream.get_descriptor().unwrap();
        let socket = SockRef::from(&descriptor);
        assert!(socket.tcp_nodelay().unwrap() && socket.keepalive().unwrap());
        assert_eq!(socket.tcp_keepalive_time().unwrap(), KEEPALIVE_IDLE_TIME);
        assert_eq!(socket.tcp_keepalive_interval().unwrap(), KEEPALIVE_INTERVAL);
        #[cfg(target_os = "linux")]
        assert_eq!(socket.tcp_user_timeout().unwrap(), Some(DEFAULT_TCP_USER_TIMEOUT));
    }

    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn descriptor_table_grows_when_the_count_exceeds_the_limit() {
        grow_descriptor_table(&bind_listener(([127, 0, 0, 1], 0).into()).unwrap(), usize::MAX);
        let status = std::fs::read_to_string("/proc/self/status").unwrap();
        let table_size = status.lines().find_map(|line| line.strip_prefix("FDSize:")).unwrap();
        assert!(table_size.trim().parse::<usize>().unwrap() > 512, "FDSize: {table_size}");
    }
}
