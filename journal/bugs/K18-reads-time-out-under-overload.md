# K18: all reads time out under the operations mix at 1.5 million changes/s

**Open. Found by** the benchmark on 39 machines.

**How it shows.** After a minute, every dashboard times out.

**Cause,** by reading. Probably C4: overloaded views fall behind without bound, and each dashboard reads one of them.

**Tried.** The fix of C4 ends the outage after the load. In one run on a busy machine, 150 views on one core got 100,000 changes/s for 130 s.
There were 27 rebuilds, and no view lagged 20 s after the driver had ended. During the load 97 % of the dashboards still failed: pacing ignores lagging
views, so nothing slows the writers. The case on many machines was not repeated.

**Fixed for several views** by [backpressure](../decisions/backpressure.md). One view must not stop a feed, so it still lags without bound until views can skip a backlog.

**Test.** An expected failure in `tests/known_issues`: `one_view_lags_without_bound.py`. Its backlog is 10^11 rows, so the result does not depend on the machine.
