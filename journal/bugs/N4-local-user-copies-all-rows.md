# N4: another local user backs up all rows

**How it showed.** On loopback without certificates, `tidemark backup --address` as uid 65534 copied every row, although `postgres` had a password and the
data directory was private.

**Fix.** Without certificates, a node asks `sock_diag` who owns the peer's socket, and accepts its own user and root. The refusal names neither node nor deployment.

| Option | Why not |
|---|---|
| A secret in the data directory | Nodes have separate directories, and `--address` has none. Existing commands would break. |
| Unix sockets with `SO_PEERCRED` | Every stored and documented address is `host:port`. |
| `/proc/net/tcp` | It lists all sockets for each accept, which is quadratic in a reconnection storm. |

Two responses must not be trusted. A closed socket can report uid 0, so the inode must be nonzero. Without a connected socket the kernel describes a
listener on that address, so the destination port must match. A peer without a local socket is refused.

**The HTTP port** gives another user the page only while SQL is open too. `/metrics` has names and counters but no rows. It stays open, because Prometheus usually has its own user.

**Other systems** do not report the owner, and at first accepted every peer. They now refuse every connection without certificates. Tidemark is documented for Linux only, and that branch has run
on no other system, so it has no test. The dialing side is [X21](X21-dialer-trusts-any-listener.md).

**Tests.** `a_node_port_without_certificates_refuses_another_unix_user`, which needs root, and `only_an_open_local_connection_has_an_owner`.
