# C24: failed web logins and silent sockets block a frontend

**Found by** the independent tester of guards.

**How it shows.** Failed web logins stall the frontend's sessions. Sockets that send nothing block logins and `/readyz`.

**Cause.** The web page hashes passwords on a network thread. Both listeners count a socket against their limit before it has
sent a byte.

**Fix.** Web logins hash on blocking threads, one at a time. Verifiers with more than the server's 4,096 iterations have a queue of their own, so
a role cannot slow the logins of others. Refusing such verifiers would break roles that are copied from PostgreSQL.

A listener that waits for a permit evicts overdue connections. For SQL the grace period applies to each wait for the client, not to the whole
handshake: in a reconnect storm, or without coordinators, handshakes are slow because of the server, and closing them would only add work. The
HTTP port closes any connection of 0.5 s, so that queued logins cannot fill it either.

**Cost.** Below the limits, none. At the HTTP limit, a request that takes over 0.5 s can be cut off. A peer that opens thousands of connections per
second still delays others.

**Tests.** `expensive_web_logins_block_neither_sessions_nor_other_roles`, `silent_sockets_are_evicted_for_a_login`,
`incomplete_requests_are_evicted_for_a_readiness_probe`.

## A disconnect behind full socket buffers

The client's kernel sends its close only after its unsent data, so a waiting statement kept its holds for minutes.

**Fix.** After 3 s of waiting with a full input buffer, the session sends an unchanged `ParameterStatus`, which the protocol allows at any time. A closed socket answers with a reset.

**Test.** `a_disconnect_behind_full_socket_buffers_ends_the_session`.

**No expected failure.** The remaining delay of logins depends on the speed of the machine, and needs a client that opens connections faster than the server closes them.
