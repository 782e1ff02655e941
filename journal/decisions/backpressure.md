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
  In 9 of 13 drawn configurations the views kept up for those 20 s without a limit, including all with a tick of 25 or 50 ms. The real cause was [equal rows](restored-checks.md#why-the-overload-started-no-limit), and the check now requires a limit again.

## Measurement

`benchmarks/overload.py`, a release build on 4 cores of a busy machine (load average 65), one run. Latencies are p50/p99/max in ms.

| Phase | Commits/s of offered | Compute cores | Dashboard | Other writer |
|---|---|---|---|---|
| Before | 20 of 19 | 0.58 | 1.7/40/108 | 22/124/208 |
| 60 s at three times the capacity of 34 | 31 of 102 | 0.89 | 1.8/66/261 | 34/125/484 |
| The next 5 s | 26 of 20 | 0.66 | 1.6/13/27 | 21/80/86 |

The other writer's maximum misses the target of 250 ms. Probably pacing still makes all writers wait until the limit has started or the views lag.

## Limits

- A new leader has no healthy costs or rates, so it can throttle for views that were already expensive.
- Two tables that overload the same views are limited independently, and nothing makes their shares equal.
- A tester saw four views with a capacity of about 8 rows/s limited to 1 row/s for the first 20 s of a steep overload. The cause was not examined.

## Latency is not a backlog

On 39 machines, a step to 1.5 M changes/s admitted 819,000, and 470,000 in a second run, while the compute machines used 3 to 4 of 8 cores. Limits lasted for
a minute with 5,000 to 10,000 rows of backlog, and named 42 to 80 views. The throttle took every delay above five cuts for a queue, although the
network alone caused that much. It then measured the rate that it had admitted itself, and took 80 % of that. The rule for constant delays did not apply, because the delay
dipped below the target now and then. The lower rate also made the views too cheap to split, so the state was stable.

Workers now report the share of the time in which a view has input to process, including its wait for a core. CPU time would miss a host that steals cores.
The model has 1.5 times the capacity, a latency of 30 to 150 ms, and up to 250 ms of jitter.

| Rule | Admitted share of the capacity |
|---|---|
| Delay alone | 0.18 to 0.32 in 12 seeds |
| A delay counts only above a momentary utilization of 70 % | 0.60 in the first seed. Input that arrives in bursts saturates a view for moments at any rate |
| It counts above a mean of 85 % over one second, and the limit rises fast below 65 % | 0.80 to 0.85, with one seed just below 0.8 |
| Chosen: the same with a fast rise below 75 % | At least 0.8 in all 12 |

An idle view still counts beyond 600 ms, because a saturated source shows only in that way. With the idle views gone from the causes, ten saturated joins among 150 views
would have been outliers, so four causes now always suffice. A saturated view with half a core of cost is overloaded, and its split does not wait for a limit to lower that cost.

Workers first reported a moving average, which needs 300 ms to rise from idle. Thirty closed-loop writers committed 400 times before their limit started, which was 10 s of work.
They now report each 100 ms alone. That took the model just below 0.8 again, so an estimate no longer decays below the write rate divided by the utilization.
