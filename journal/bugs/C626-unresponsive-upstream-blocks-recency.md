# C626: one silent upstream blocks real_time_recency for all sources

**Found by** a test of the assumptions about PostgreSQL and TLS.

**How it showed.** Eight reads of a silent upstream never ended, and blocked a read of a healthy one.

**Cause.** A marker had no timeout, and held one of 8 permits that all upstreams shared.

**Fix.** Each upstream has its own queue and connection, and a marker has 10 s. A reader that still waits for the source writes another marker every
10 s, so it also fails if the upstream vanishes later.

**Cost.** A read can wait for one earlier marker.

**Test.** `a_read_does_not_wait_forever_for_a_connection_that_has_stopped_answering` in `crates/tidemark/tests/sources/connections.rs`. It fails on
86331099.
