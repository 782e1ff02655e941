# C80: the reservations of several sessions stop a table's feed

**Found by** a tester of the fix of K26 (`retried_blocks_stall_feed.py`). It is a regression of that fix.

**How it shows.** Twelve sessions retry a block that reads a table by `mz_now()`. An upsert of that table waits for 30 s and gets 40003 or 57P03.

**Cause.** The gap of C35 belongs to a session. Reservations of several sessions overlap, so one is always present. Autocommit statements could do the same.

**Fix.** The log's leader measures, for each partition, the time from the first delayed write to the last reservation. From 1 s it declines new
reservations, until the writes have had as much time. A write then waits for at most 1 s plus one reservation's lifetime. The gap ends at a multiple of 2 s,
so that the logs of a partitioned table tend to accept a transaction together.

**Rejected.** Admitting only the writes that wait in the leader misses those that span logs, which wait in their frontends.

**Cost.** Large statements lose the time that small ones gain. In one run of 30 s, 12 sessions that update 300 rows committed 298 statements instead
of 598, the slowest in 3.9 s instead of 1.3 s. Four sessions that update single rows beside them committed 2,376 instead of 631.

**Test.** `overlapping_reservations_of_failing_blocks_let_the_feed_commit`.
