# W626: behind pgbouncer, the check after a lost connection misses a later commit

**Found by** a test of suspected wrong answers.

**Cause.** The guide said to store `pg_backend_pid()` at the connect. Behind a transaction pool, that names an arbitrary session.

**A wrong conclusion.** The first response was a paragraph in the guide, because a write that waits in the pool's queue seemed indistinguishable from another client's new statement.
But pgbouncer restores `DateStyle` for each client, which the fix of [W625](W625-pooled-strict-client-gets-a-stale-mode.md) already uses.

**Fix.** After `pg_backend_pid()`, the reported `DateStyle` has the client's first and latest identifier, and the timestamp of the metadata at the first. So each session knows for
which identifiers it acts. `pg_terminate_backend` records its argument in the metadata, and its statement waits for the publication after it has sent all its signals.
The commit gate refuses a client with an identifier that was terminated after that time, and its session ends. The gate already reads the metadata of an
attempt's base timestamp, so the bound on the deadline is that of a removed frontend. The list has 4,096 entries, and a client that is older than an evicted one of its role counts as terminated.

| Rejected | Reason |
|---|---|
| Refuse the writes of such a client in every other session | It needs no state, but a pooled client that only logs its identifier could no longer write. |
| Refuse them once the named session has ended | A pool replaces its sessions every hour. |
| One time of the latest termination for all identifiers | Each disconnected client would run the check, and so disconnect the others again. |
| Keep the list in the frontend's memory | A restart loses it, and each commit would need a call to that frontend. |

**Cost.** A new field of the metadata, and a new message. A statement with `pg_terminate_backend` takes one cut for each 256 calls, and does not return while cuts are not
published, although its signals have taken effect. A pooled client that has read its identifier costs pgbouncer a `SET` when it
changes sessions, and is disconnected at its next commit if anyone terminates that identifier. A direct session never checks the list.

**Limits.** The pool must restore `DateStyle`. The server tells pgbouncer's `SET DateStyle='...'` from a client's own by that spelling; any other keeps the identifiers.
An identifier between a client's first and latest is not kept.

**Tests.** `a_terminated_client_of_pgbouncer_commits_in_no_other_session` (access), and a unit test of the list. Both original scripts pass.
