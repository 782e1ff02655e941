# Backpressure per table

## Problem

With eight join views on one core, 30 s at 1.5 and 3 times the capacity stopped dashboards for 52 and 119 s. Pacing was the only throttle. It is global, so it must
give up after 1 s, and writers then become faster just when their views are behind. Meanwhile another table of the same log had a median write of 335 ms.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| A longer lag bound | It delays every table's writers |
| A queue at the log leader | A submitted write has a deadline, and a cancelled one has an unknown outcome. A cross-log write would wait with prepares in other logs |
| A wait at the commit | The snapshot ages, so a waiting `UPDATE` conflicts and queues again |
| A fixed window of unprocessed bytes | In the benchmark 25 rows take 30 ms, and a rollup processes megabytes in that time. No size suits both |
| A rate from the views' delay, enforced before the snapshot | Chosen |

The rate is in rows, because views spend their time per change. Pacing and its divergence rule stay: they still decide when one view lags.

## What changed the first design

- **A constant 80 % is too slow for a large backlog.** It takes five times the backlog to drain, and reads wait throughout. Above 0.5 s of work the share is 50 %.
  The views are saturated either way, so the admitted total is the same.
- **80 % of the achieved rate converges to zero once the views are not saturated.** So the capacity is measured only while they are behind, and rises otherwise.
  A delay that the limit does not change, as of a slow network, ends the limit.
- **The first measurement can come too late.** It needs two steps, and at a tenfold overload each step is ten times the last. A provisional limit holds writers at their earlier rate.
- **A constant delay for 2 s does not prove that a limit is useless.** In the simulator a limit ended in the middle of a drain, at a delay of 1,350 ms. The views' rate had fallen from
  150 to 47 rows/s, and they were still processing what had been admitted at about 47. The period now grows with the delay.
- **Real work is too expensive in the simulator.** With `generate_series` as the load, 40 CPU seconds simulated 9 to 11 s. With `repeat`, which is charged by its bytes, 35 s simulated 16 to 17 s.
- **The fault check expected a limit without an overload.** With `--max-uncut-bytes=256` and `--tick=50ms`, 16 writers committed 20 rows/s, one per cut, and the views could process 33.
  No limit started, which is correct. The check now also passes if, after 20 s of writes, both views contain all earlier commits within 2 s. Writers that exceed the capacity by more than a tenth still need a limit for that.
  In 9 of 13 drawn configurations the views kept up for those 20 s without a limit, including all with a tick of 25 or 50 ms. The fault does not exercise limits there.

## Measurement

`benchmarks/overload.py`, a release build on 4 cores of a busy machine (load average 65), one run. Latencies are p50/p99/max in ms.

| Phase | Commits/s of offered | Compute cores | Dashboard | Other writer |
|---|---|---|---|---|
| Before | 20 of 19 | 0.58 | 1.7/40/108 | 22/124/208 |
| 60 s at three times the capacity of 34 | 31 of 102 | 0.89 | 1.8/66/261 | 34/125/484 |
| The next 5 s | 26 of 20 | 0.66 | 1.6/13/27 | 21/80/86 |

The other writer's maximum misses the target of 250 ms. Probably pacing still makes all writers wait until the limit has started or the views lag.

## Limits

- The simulator reports no CPU time, so only unit tests cover the rule for views that have become expensive.
- A new leader has no healthy costs or rates, so it can throttle for views that were already expensive.
- Two tables that overload the same views are limited independently, and nothing makes their shares equal.
- A change of leader under a five- to tenfold overload ended the throttling for the remaining 75 s of a test: each step of the views then outlasted the stall timeout.
