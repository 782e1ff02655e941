# C628: a source never passes a large filtered transaction

**Found by** a test of the assumptions about PostgreSQL and TLS.

**How it showed.** With `wal_sender_timeout = 10min`, the source restarted every 60 s.

**Cause.** While it skips changes, PostgreSQL answers only after half of that setting.

**Fix.** The connections set it to 60 s. The source's own timeout counts from the last byte, and not from the last whole message.

**Cost.** None.

**Test.** `a_snapshot_waits_for_a_long_writer_under_any_timeouts_of_the_upstream` in `crates/tidemark/tests/sources/connections.rs`. It covers C623,
C624 and C628 together, and fails on 86331099. It shows only that the setting is overridden; the long decoding takes 80 s, and was run by hand.
