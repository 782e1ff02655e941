# A cache of partitions in the frontend

## Problem

On `host`, single-view reads had a p99 of 4.8 to 5.4 ms against a target of 3 ms, and the cause was unknown. A scheduler trace
(`perf record -e sched:sched_waking -e sched:sched_switch`, 1.5 s) showed it:

| Thread | Wake-ups/s | Wait p50, p99 (µs) | Run p50 (µs) |
|---|--:|---|--:|
| Compute network threads | 36,100 | 35, 809 | 66 |
| Session threads | 19,500 | 35, 742 | 90 |
| Driver | 15,400 | 34, 706 | 52 |
| Coordinators | 12,000 | 34, 638 | 52 |

About 2 % of wake-ups waited for more than 0.5 ms, mostly behind a running thread while four or more cores were idle. A read was a
chain of eight wake-ups, and a dashboard waited for the slowest of nine workers. So the number of exchanges set both the tail and the CPU time.

## Options

| Option | Estimate or result |
|---|---|
| Share results between readers of one key and timestamp | Not built. A frontend has 40 reads per timestamp over 450 views, so almost none would meet. |
| Cache keys and invalidate them | Not built. Reads favour the keys that change at every tick. |
| Copy whole partitions through their update streams | Built. The stream protocol and the store's checks already make it exact. |
| The same, with pacing waiting for the copies | Not built. It removes the misses just after a publication, but lets a paused frontend delay every writer. |

`host`, 14 s, three alternating runs of 55113ac with and without `--cache-bytes 0`. Host waits were 57, 6 and 89 s without, and 9, 19 and 48 s with it.

| p99 in ms | Without | With |
|---|---|---|
| Dashboard | 10.6, 5.8, 12.5 | 3.9, 4.5, 5.0 |
| Single view | 7.0, 4.4, 8.8 | 4.2, 4.5, 5.1 |
| Round-trip statement | 4.3, 2.9, 5.2 | 2.0, 2.1, 2.1 |
| Cores, compute and frontends | 7.7 to 8.1, 6.0 to 6.4 | 6.6 to 6.9, 6.4 to 6.7 |

Single-view reads did not improve, because a tenth of them are ranges and top-k reads, which still went to a worker and set the p99. They are
answered from the copies too since 4afa2ed. That change was measured only together with those of `thread-priorities.md`: 3.4 to 3.7 ms before, 2.6 to 3.0 ms after.

## Copies must be current at publication

Workers delayed their writes to frontends by 4 ms, which would make a copy miss for a third of each tick. Without any delay, 450 views would
cost 90,000 sends/s. The cache's connections wait 1 ms, and a worker flushes them before it reports its upper. Ingest workers did not at first: of 300
lookups that each followed a write, 153, 99 and 74 hit before they did, and 300, 299 and 300 after.

## What to admit

My first model put a change at 4 ns per byte and a remote lookup at 100 µs, so 24,000 bytes per lookup. At the reference load it copied all
450 views to each of 12 frontends, 99 MB/s for 22,000 lookups/s. One run of 14 to 24 s each:

| Reference load | Dashboard p50, p99 (ms) | Frontend cores | Packets/s on a frontend |
|---|---|--:|--:|
| No cache | 19, 59 | 16 | 35,000 |
| All views | 9.8, 107 and 10, 143 | 31 to 33 | 21,000 |

Both figures were wrong. A change costs 16 to 24 ns per byte, because 450 small indexes do not stay in the processor's caches, and an average remote
lookup 30 to 55 µs, because a dashboard's lookups share exchanges. The break-even is near 2,500 bytes. Using that per partition would leave `host` with a few
unpopular views uncached, and one of them costs a dashboard the whole round trip. Hence two coverages: complete while it pays in total (`host`, 600 bytes
per lookup), and selective otherwise (the reference load, 4,500), where about 50 views are copied.

The trade-off is real: complete coverage halved the median there and used fewer packets. 55113ac to bfd8c22 have that behaviour.

## Cheaper copies

Applying a retraction and its insertion with one probe, comparing short keys without a call, and thin LTO were measured together, on `host`, three alternating runs:
compute 6.4 to 6.9 cores before and 6.1 to 6.3 after, frontends 6.2 to 6.7 and 5.7 to 6.0.

## Against PostgreSQL

With the cache, a profile of the comparison showed a third of two cores in Raft, the write-ahead log and the workers, although nothing was written: an idle cluster cut 100
times per second. It now cuts every 40 ms when idle, and a busy oracle round asks two registers instead of three. With 16 clients on 2 CPUs, the ratios for one SELECT, the
pipeline and the join went from 0.6, 1.4 and 1.3 to 1.1, 2.8 and 3.1. The three changes were not measured apart on a quiet machine. One SELECT still misses 1.5: removing the
oracle's round would need leases, and so clocks.
