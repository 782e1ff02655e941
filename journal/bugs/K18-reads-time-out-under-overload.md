# K18: all reads time out under the operations mix at 1.5 million changes/s

**Found by** the benchmark on 39 machines.

**How it shows.** After a minute, every dashboard times out.

**Cause,** by reading. Probably C4: overloaded views fall behind without bound, and each dashboard reads one of them.

**Tried.** The fix of C4 ends the outage after the load. In one run on a busy machine, 150 views on one core got 100,000 changes/s for 130 s.
There were 27 rebuilds, and no view lagged 20 s after the driver had ended. During the load 97 % of the dashboards still failed: pacing ignores lagging
views, so nothing slows the writers. The case on many machines was not repeated.

**Fixed for several views** by [backpressure](../decisions/backpressure.md). One view must not stop a feed, so it [skips its backlog for its readers](../decisions/bounded-lag.md).

**Test.** `skipping_views.rs`, and the fault `LaggingView`. The test's backlog is 4 * 10^10 rows, so the result does not depend on the machine.

**Seen again** on one machine of 32 cores, with three times the normal load (`dense`): 376,000 of 600,000 changes/s were admitted, and
[most dashboards timed out](../decisions/where-the-time-goes.md#past-the-normal-load). The cause was not determined.

**No expected failure.** It needs all cores of a large machine, and depends on their speed.
