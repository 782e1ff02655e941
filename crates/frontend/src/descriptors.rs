//! Divides the process's file descriptors between clients and the frontend itself.

use anyhow::Context;

/// The descriptors kept for each node of the deployment, which has several connections in each direction.
const DESCRIPTORS_PER_NODE: usize = 16;
/// The descriptors kept for nodes that join later, HTTP requests and files.
const BASE_RESERVE_COUNT: usize = 1024;
/// The client sockets beyond the sessions. They serve superusers, cancel requests and the refusals with 53300.
const EXTRA_SOCKET_COUNT: usize = 128;

/// How many client connections a frontend accepts.
#[derive(Debug, PartialEq)]
pub struct ConnectionLimits {
    /// The effective `max_connections`.
    pub session_count: usize,
    /// The sessions and the handshakes together.
    pub socket_count: usize,
}

impl ConnectionLimits {
    /// Fits `max_connections` into the descriptors that this process can still open.
    pub fn for_process(max_connections: usize, node_count: usize) -> anyhow::Result<Self> {
        let descriptor_limit = rlimit::Resource::NOFILE.get_soft().context("cannot read RLIMIT_NOFILE")?;
        let open_count = tidemark_runtime::fs::list_directory("/dev/fd").map_or(0, |paths| paths.len());
        let free_count = usize::try_from(descriptor_limit).unwrap_or(usize::MAX).saturating_sub(open_count);
        let limits = Self::new(max_connections, node_count, free_count);
        if limits.session_count < max_connections {
            tracing::warn!(
                "max_connections is {} instead of {max_connections}, because the process may open only \
                 {descriptor_limit} files; raise its hard RLIMIT_NOFILE for more",
                limits.session_count
            );
        }
        Ok(limits)
    }

    fn new(max_connections: usize, node_count: usize, free_count: usize) -> Self {
        // Under a low limit the reserves shrink, so that sessions still get a share.
        let reserve_count = BASE_RESERVE_COUNT.min(free_count / 8) + node_count * DESCRIPTORS_PER_NODE;
        let socket_count = free_count - reserve_count.min(free_count / 2);
        let session_count = max_connections.min(socket_count - EXTRA_SOCKET_COUNT.min(socket_count / 8));
        Self { session_count, socket_count }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sessions_leave_descriptors_for_refusals_and_peers() {
        assert_eq!(ConnectionLimits::new(20_000, 10, 65_536).session_count, 20_000);
        assert_eq!(ConnectionLimits::new(20_000, 10, 960), ConnectionLimits { session_count: 595, socket_count: 680 });
        assert_eq!(ConnectionLimits::new(20_000, 500, 960), ConnectionLimits { session_count: 420, socket_count: 480 });
    }
}
