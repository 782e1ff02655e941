# C639: A streamed read of a lagging view waits although its tables are unchanged

**Found by** a test of drivers. `SELECT` answered at once, but `COPY TO` and a cursor timed out, without naming the view.

**Cause.** Only the path of whole queries set `unchanged_since` and wrote a wait report.

**Fix.** `ClusterScan` sets it for every scan of a view, and starts again if it becomes known before the first page. It writes the report while it waits, because a cursor's task outlives the statement that times out.

**Test.** `a_streamed_read_of_an_unchanged_view_does_not_wait` and `the_timeout_of_a_streamed_read_names_the_view`.

**Cost.** One timer per page. A cursor's timeout during a lookup of a chunk still names no view.
