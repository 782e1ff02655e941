# C778: a slot stays on the server that its connection has left

**Found by** a later test of sources.

**How it showed.** After `ALTER CONNECTION` to another server and `REFRESH`, the first server kept the slot.

**Cause.** The drop looked only on the present server, and counted finding nothing as success.

**Fix.** `ALTER CONNECTION` to another host or port records the former credentials for its sources, at most four each. A drop ends when it has found
the slot, or has reached all these servers.

**Cost.** A drop that waits for a server that is gone for good logs a warning every 5 s.

**Test.** `a_slot_is_dropped_on_the_server_that_its_connection_has_left` in `crates/tidemark/tests/sources/ownership.rs`. It fails on 86331099.
