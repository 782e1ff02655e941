# X21: nodes and commands dial the ports of any local user

**Cause.** [N4](N4-local-user-copies-all-rows.md) checked only accepted connections. Another user could listen on a stopped node's port and receive rows.

**Fix.** The dialer checks the owner before it sends anything. A connection has no owner until it is accepted, so the listener's owner stands in for it.

| Option | Why not |
|---|---|
| Check after the handshake | A peer that closes at once has no owner, and the hello is already sent. |
| Poll until the connection is accepted | It delays every dial. |
| Let root's commands dial only root | `sudo tidemark status` would fail. Only `backup` and `restore` transfer rows, and `--data-dir` names a user. |

A kernel without `sock_diag` for TCP refused every peer, so `tidemark up` could not have started there. A process that does not find its own socket now reads `/proc/net/tcp`.
A unit test covers that lookup, but no run had such a kernel.

**The first fix missed `backup`,** because it considered only disclosure. Root's `backup --address` sends no rows, but it stored those of whoever listened,
and a later restore would have loaded them. It now follows the rule of `restore`.

**Tests.** `no_node_backup_or_restore_dials_the_port_of_another_unix_user`, which needs root, and `both_lookups_find_the_listener_and_then_the_accepted_socket`.
