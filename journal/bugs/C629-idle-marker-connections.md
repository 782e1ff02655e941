# C629: the connections of real_time_recency never close

**Found by** a test of the assumptions about PostgreSQL and TLS.

**How it showed.** Eight idle sessions exhausted the role's connection limit, blocked `REFRESH`, and outlived the source.

**Cause.** Each frontend kept them without an idle timeout.

**Fix.** Concurrent readers share a marker that starts after they arrive, on one connection per upstream. It closes after 2 to 4 s without use.

**Cost.** A read after a pause opens a connection.

**Test.** `concurrent_readers_share_one_connection_that_is_closed_when_idle` in `crates/tidemark/tests/sources/connections.rs`. It fails on 86331099.
