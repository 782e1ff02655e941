# Where the time goes

## Problem

Before anything is made faster, each phase of the main job needs its time, the hardware's limit and the reason for its tail.

**This is not the full size.** `hiloft` needs about 39 machines, and none were available. The job is `host --mix operations`: 450 views, 4 million rows, 200,000 changes/s and 8,000 reads/s, on
one otherwise idle 32-core AMD EPYC VM with 128 GiB. Its 21 node processes stand for machines. They share the cores and the disk with each other and with the driver, and their network is the loopback device.

## Method

```sh
cargo build --release --locked
benchmarks/time_breakdown.py target/release/tidemark --profile=host
```

The server is that of `f5b7a5d5`, unchanged. The script takes the phases from the logs and `/metrics`, the cuts from uprobes, and the shares from `perf` (scheduler events, and stacks at 199 Hz). Requests are measured
for 40 s without a trace. The tables show the one of three traced runs in which the VM's host took the least, at most 0.2 % of the cores' time. [The others](#other-runs) follow.

That run measured an fsync of 0.235 ms, 2,170 MB/s of durable writes, a round trip of 0.083 ms between two Python processes, and 4 ms to launch the binary.

## The table

Times are measured. **Limits are computed** from the costs above. Those that use the operators' CPU time assume today's operators, so the hardware's own limit is lower.

| Phase | 50 % | 90 % | Last | Limit | Last / limit | How the limit is counted | Why the last were last |
|---|--:|--:|--:|--:|--:|---|---|
| Start: 21 nodes registered | 0.31 s | 0.31 s | 0.44 s | 0.005 s | 90 | One launch, and three Raft rounds with an fsync | **Waiting.** `tidemark up` starts 11 compute workers only after the election and the first one's registration. In 5 of 12 runs the last ones then took 0.11 to 0.15 s longer, for an unknown reason |
| Load: 15 log replicas have all rows | 2.56 s | 2.62 s | 2.62 s | 0.57 s | 4.6 | 1,229 MB of logs on one disk | No tail. The driver has only 16 `COPY` statements in flight, and 10 of 32 cores run |
| Hydration: 450 views | 2.39 s | 4.57 s | 6.23 s | 0.39 s | 16 | The views' 12.6 CPU seconds on 32 cores | **Waiting, then more work.** The driver creates one view per 11 ms, about a cut, so the last began at 5.15 s. The four joins of whole feeds come last and take 1 s; the median view takes 0.13 s |
| The same by compute worker | 5.47 s | 6.13 s | 6.23 s | | | | The workers of those joins |
| Median cut: commit to 450 views | 4.5 ms | 7.3 ms | 10.4 ms | 0.73 ms | 14 | 2,000 changes at [8.4 µs](../../docs/benchmarks.md#the-cost-of-a-views-operators) on 32 cores, and five one-way trips | **Waiting for others.** No view is last in more than 5 % of the cuts, and most of the frequent ones read other views. On average the last one's inputs took 9.1 of its 12.7 ms |
| The same by compute worker | 8.5 ms | 9.7 ms | 10.4 ms | | | | None is last in more than 16 % |
| Cuts at p99 | 11.7 ms | 21.5 ms | 40.7 ms | 1.3 ms | 32 | The same with the 4,000 changes of a burst | **More work, and no core.** Often a view with a row per shipment: each of the four joins costs 11 times the mean view. See [below](#the-last-view-of-a-cut) |

All base tables have applied the median cut after 1.9 ms, and it is published after 11.1 ms (42.7 ms at p99).

| Request | Typical (p50) | Slowest 1 % (p99) | Target at p99 | Limit | p50 / limit | How the limit is counted |
|---|--:|--:|--:|--:|--:|---|
| Dashboard | 1.15 ms | 12.8 ms | 10 ms | 0.17 ms | 7 | Two round trips: the client's and the oracle's |
| Single-view read | 0.90 ms | 11.9 ms | 3 ms | 0.17 ms | 5 | The same |
| Write to its acknowledgment | 24.7 ms | 71 ms | 50 ms | 1.7 ms | 14 | 6.5 round trips, two fsyncs and a cut's limit. The 10 ms tick adds 5 ms on average |
| Write to its progress row | 27.8 ms | 79 ms | 100 ms | 1.7 ms | 16 | The same |

The slowest requests are those of the two seconds in which the write rate doubles. There the dashboards' p99 is 22 and 70 ms, and that of writes 78 and 100 ms. In the median second they are 4.1 and 36 ms.
The server uses 19.9 cores, of which the operators alone would need 1.7. **Nothing is within twice its limit.**

## Shares up to the 90 %

Each figure is a percentage of a node's wall time, as the mean of its role. A node runs if one of its threads does, and that time is divided by its stack samples. Otherwise it waits for a core if a thread is runnable,
or else for the disk if a thread is in an uninterruptible wait. An idle interval is named after the role that ended it, which can be a heartbeat and not the awaited message.

| Phase | Role | Computing | Sending and receiving | Disk | Other kernel time | Waiting for a core | Idle, and until a wake-up by | Cores of the role |
|---|---|--:|--:|--:|--:|--:|---|--:|
| Start | Coordinators | 7 | 4 | 6 | 4 | 7 | 73: timer 25, another node 29, not started or other 17 | 0.5 |
| | Ingest | 4 | 0 | 1 | 2 | 2 | 91: timer 53, coordinator 34, not started 4 | 0.3 |
| | Compute | 5 | 0 | 1 | 1 | 1 | 92: not started 70, coordinator 18, timer 5 | 0.8 |
| | Frontends | 1 | 1 | 1 | 3 | 2 | 92: timer 53, coordinator 30, not started 9 | 0.1 |
| Load | Coordinators | 7 | 7 | 9 | 4 | 22 | 51: coordinator 17, frontend 16, timer 12, ingest 6 | 0.6 |
| | Ingest | 54 | 4 | 10 | 8 | 13 | 11: coordinator 5, timer 3, ingest 2 | 5.5 |
| | Compute | 1 | 0 | 0 | 1 | 3 | 95: coordinator 69, timer 26 (no view exists) | 0.2 |
| | Frontends | 53 | 4 | 0 | 5 | 12 | 25: timer 14, coordinator 6, ingest 2, driver 2 | 2.4 |
| Hydration | Coordinators | 19 | 6 | 9 | 5 | 17 | 44: coordinator 25, frontend 9, timer 9 | 1.1 |
| | Ingest | 75 | 3 | 2 | 7 | 3 | 10: coordinator 6, timer 2 | 12.8 |
| | Compute | 24 | 2 | 0 | 4 | 14 | 56: ingest 27, coordinator 19, timer 7 | 4.6 |
| | Frontends | 11 | 1 | 0 | 5 | 11 | 72: timer 46, coordinator 25 | 0.4 |
| Cut | Coordinators | 12 | 18 | 6 | 6 | 28 | 31: frontend 27 | 1.2 |
| | Ingest | 32 | 5 | 13 | 9 | 21 | 19: ingest 6, frontend 5, timer 4, coordinator 3 | 3.3 |
| | Compute | 40 | 5 | 0 | 8 | 18 | 28: ingest 13, compute 6, timer 4, coordinator 4 | 10.0 |
| | Frontends | 68 | 18 | 0 | 10 | 3 | 1 | 7.1 |

Computing includes page faults, and the other kernel time includes futexes, `epoll` and the probes. The start has only about 5 to 45 samples per role, so its first four columns are rough. The cut's rows cover all intervals from a commit to
90 % of its views, which are 14.6 of 20 s, and include the reads and writes of that time. The scheduler's trace slowed the median cut from 10.4 to 11.7 ms.

- **Hydration costs the sources more than the views.** The ingest workers take 12.8 cores, and the compute workers 4.6. All its CPU time would fill 32 cores for 3.6 s.
- **The steady state waits for cores while cores are idle.** On average 18 threads are runnable without a core, and 9.6 cores are idle, 7.6 of them at the same moment as a waiting thread.
  Without a trace, `schedstat` shows 12 such threads of the server and 30 % idle time. The server pins no thread. Whether the cause is the guest's scheduler or the time to wake a halted virtual core was not measured.
- **No module dominates.** The largest in user space are `dataflow::operator` (0.65 cores) and `dataplane::peek` (0.50) on compute workers, and `store::partition` (0.52) and `store::table` (0.40) on frontends.

## The last view of a cut

These are means in ms from the commit, in the trace with scheduler events. The states are those of the thread that completed the view, and include its work for other views.

| Cuts | Inputs complete | View complete | Running | Waiting for a core | Idle or blocked |
|---|--:|--:|--:|--:|--:|
| All | 9.2 | 14.3 | 2.1 | 3.2 | 8.9 |
| The slowest 1 % (19 cuts) | 6.3 | 56.9 | 9.5 | 15.3 | 32.1 |
| All, with `dense` | 75.5 | 197.9 | 18.1 | 89.3 | 90.5 |

A view with a row per shipment was last in 16 of those 19 cuts. In the trace before it, the last views of the slowest cuts mostly read other views, whose inputs took 21 of 45 ms. So that attribution is weak.

## Past the normal load

Each row is one run of 40 s, with 24 writers per 100,000 changes/s. Latencies are p50 and p99 in ms. No checked answer was wrong.

| Offered changes/s, reads/s | Achieved | Dashboard | Write | Idle cores | Taken by the host |
|---|---|---|---|--:|--:|
| 200,000, 8,000 | All | 1.15, 12.8 | 25, 71 | 31 % | 0.2 % |
| 200,000, 16,000 | All | 1.75, 23 | 28, 141 | 26 % | 0.2 % |
| 300,000, 8,000 | All | 9.1, 109 | 73, 627 | 21 % | 1.0 % |
| 400,000, 8,000 | All, with throttling | 19, 317 | 381, 1,655 | 20 % | 0.4 % |
| The same | 304,000, 7,800 | 5,210, 7,307 | 12,845, 15,466 | 20 % | 9.9 % |
| `dense`: 600,000, 25,000 | 376,000, 10,150 | Most fail | 17,564, failed | 18 % | 0.4 % |

**The write rate gives first, and takes the reads with it.** Twice the reads cost 1.2 to 1.5 more server cores, but 1.5 times the changes raise the dashboards' p99 to eleven times its target. At 400,000 changes/s, 36 threads of the server
wait for a core on average, although a fifth of the machine stays idle. The frontends' threads are closest to saturation: the busiest `cache` thread runs for 44 % of the time and waits for a core for 41 %,
and the busiest `session` thread for 34 % and 46 %.

With `dense`, the median cut is published after 110 ms and reaches its last view after 178 ms. Reads then wait for views: their mean time in a frontend rises from 0.4 to 185 ms. Backpressure throttles the
writers, but does not keep the reads within the driver's timeout of 20 s.

## Other runs

The start took 0.28 to 0.63 s in all twelve runs, the load 2.55 to 3.13 s and the hydration 5.5 to 7.6 s. The two other traced runs had median cuts of 14.5 and 19.3 ms. The host took 4 % in the second, and was also contended in the first.
These are all runs at the normal load, with p50 and p99 in ms:

| Taken by the host | Dashboard | Single view | Write | Progress row |
|--:|---|---|---|---|
| 0.1 % | 1.10, 6.6 | 0.86, 6.1 | 24, 80 | 28, 86 |
| 0.2 % (above) | 1.15, 12.8 | 0.90, 11.9 | 25, 71 | 28, 79 |
| 0.3 % | 1.15, 8.9 | 0.91, 8.0 | 25, 75 | 28, 79 |
| 0.3 % | 1.41, 10.2 | 1.12, 9.1 | 29, 124 | 33, 130 |
| 1.0 % | 1.58, 12.4 | 1.28, 11.5 | 31, 196 | 35, 200 |
| 2.0 % | 2.34, 29 | 1.94, 28 | 40, 194 | 44, 199 |
| 10.5 % | 2.98, 27 | 2.59, 26 | 48, 479 | 53, 483 |

## What stands in the way

Nothing was changed. The measurements suggest this order, and no gain is estimated.

1. **Threads wait for cores.** That is a fifth of a worker's time in a cut, and it grows with the load. It may be an effect of 21 nodes on one VM, so first repeat the trace on separate machines.
2. **A median cut takes longer than the tick**, and chains of views end it. [Fewer wake-ups per cut](cores-of-the-main-job.md#the-three-changes-that-would-save-the-most) would address both points.
3. **Overload by writes reaches the reads**, once cuts are published before their views.
4. **Hydration is paced by serial DDL**, and next by the sources' CPU time.

**Not measured:** the full size, a real network, two replicas, more rows or nodes, faults, and the shares within a single request.
