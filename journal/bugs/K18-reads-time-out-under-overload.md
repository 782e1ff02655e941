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

## The mechanism, on one core

Four views of one table share a core with two processes that spin, and four writers run in a closed loop. All reads timed out, and the lag grew by 1 s per second.

- A view that is behind runs at `--expensive-view-priority`, which gets about a tenth of the time of each busy thread beside it. So its capacity falls just when the limit has been derived from it.
- Its step then outlasts the stall timeout, and the throttle raises a limit whose views make no progress. It rose from 17 to 41 rows/s while the backlog grew from 440 to 740 rows.

**Not changed.** Both rules are what keeps one bad view from stopping others. At normal priority a lagging view slows every current one on its worker. A limit that stays during a stall lets two
views with an endless step throttle their table for good, and the reports do not tell such a step from a starved one. Neither change would remove the backlog from before the limit, which alone was over 10 s of work.
Whether this is the cause on 32 cores was not confirmed.

**Expected failure.** `tests/known_issues/busy_cores_starve_lagging_views.py`.
