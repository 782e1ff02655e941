# C623: a snapshot never starts beside overlapping writers

**Found by** a test of sources.

**How it showed.** With two sessions that repeated transactions of 24 s, the source had 7 lock timeouts in 100 s.

**Cause.** `lock_timeout = 10s` also ended the creation of the slot, and each retry waited for newer writers.

**Fix.** That statement has no lock timeout. An epoch also ends the temporary slots of earlier ones, which could now wait without a client.

**Cost.** None.

**Test.** `a_snapshot_waits_for_a_long_writer_under_any_timeouts_of_the_upstream` in `crates/tidemark/tests/sources/connections.rs`. It covers C623,
C624 and C628 together, and fails on 86331099.
