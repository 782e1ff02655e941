# W652: `mz_now()` in an argument of `EXECUTE` is ahead of its transaction

**Found by** the tests of dashboards.

**Cause.** The argument took the oracle's time, and a stale mode then selected an earlier one for the statement.

**Fix.** Such an argument raises the session floor. In a block or with `real_time_recency`, it takes the transaction's snapshot.

**Cost.** That statement is a strict read, also in a stale mode.

**Test.** `the_clock_in_an_argument_of_execute_is_the_time_of_a_stale_read`.
