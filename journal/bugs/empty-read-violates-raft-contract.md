# An unreadable log entry gives a result that openraft forbids

**Cause.** `limited_get_log_entries` returned no entries after a failed read or a purge. The trait forbids that. Version 0.10.2 sends a heartbeat instead and logs
a warning, and the network then guessed from the request that it should end the stream.

| Option | Why not |
|---|---|
| Return the error | It stops the replica, whose state in memory is the intact one. |
| Wait for the snapshot | `try_purge_log` postpones the purge while a stream uses the entries. |
| Return a placeholder that the network drops | One missed check would replicate a false entry. |

**Fix.** The read never completes. It sets a task-local flag, on which the network, which polls it, drops that one stream and reports an RPC error.

**Test.** `leader_replaces_unreadable_entries_with_a_snapshot` now fails on openraft's warning.
