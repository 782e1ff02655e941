# D8: a restore overwrites another deployment's rows

**Found by** an independent tester who followed leads (`restore_writes_to_other_deployment.py`).

**How it showed.** One of the target's ingest workers was down, and a worker of another deployment had its address. `tidemark restore`
wrote the backup's rows there and reported success. `logs`, `drain` and `force-rejoin` reached foreign nodes in the same way.

**Cause.** Tools sent no identity in their handshakes, and a node admitted a peer without one.

**Fix.** Every tool fetches the identity from the coordinators before it does anything else. A node that has an identity now refuses
a peer without one, except for discovery and for the identity itself, so a future tool cannot repeat the mistake.

The same mistake existed one level up: the coordinators' addresses in `deployment.json` can also have been taken over. A tool now
compares their identity with the `identity.json` of `--data-dir`, or dials the node at `--address` with it.

**Cost.** One or two more handshakes per command.

**Tests.** `a_tool_reaches_no_node_of_another_deployment_at_a_reused_address` (fencing), `a_peer_without_an_identity_may_only_ask_for_it`.
