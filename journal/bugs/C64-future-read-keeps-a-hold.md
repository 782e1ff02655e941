# C64: a statement that waits for a future timestamp keeps a snapshot hold

**Found by** the second tester of the core.

**How it shows.** `AS OF` one hour ahead, or a read under such a `min_timestamp`, holds every collection at the statement's start.

**Cause.** `select_snapshot` kept its copy of the oracle's answer during the wait.

**Fix.** It drops that copy first.

**Cost.** None.

**Test.** `a_read_that_awaits_a_future_timestamp_has_no_hold`.
