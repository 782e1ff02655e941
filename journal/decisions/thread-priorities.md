# Thread priorities on a shared machine

## Problem

The trace in `partition-cache.md` showed woken threads waiting behind running ones. The second with twice the write rate also saturates the machine, and then views are late,
the pace limit passes and strict reads wait.

## Options

`host` at c6f49ac, 9 s per case, three runs with a host wait of at most 3 s. A script changed the threads' attributes from outside. p99 in ms.

| Variant | Dashboard | Single view | Statement | `SELECT 1` | Write |
|---|---|---|---|---|---|
| Unchanged | 3.4, 3.2, 3.3 | 3.7, 3.4, 3.6 | 1.8, 1.7, 1.7 | 2.7, 2.8, 2.8 | 37, 33, 32 |
| 200 µs slices for threads that answer reads, and the driver's readers | 3.6, 2.9, 2.9 | 3.8, 3.2, 3.2 | 1.9, 1.6, 1.6 | 2.1, 2.1, 2.3 | 48, 33, 34 |
| `SCHED_IDLE` for views, scans and subscribers | 23, 2.8, 2.7 | 4.7, 2.9, 2.8 | 1.6, 1.2, 1.2 | 2.7, 1.4, 1.9 | 65, 60, 48 |
| Nice 10 for the same | 3.4, 2.9, 4.1 | 3.6, 3.1, 3.9 | 1.6, 1.5, 1.6 | 2.4, 2.1, 3.5 | 41, 39, 60 |
| 11 cores reserved for the reading threads | 2.6, 2.7, 2.9 | 3.0, 3.1, 3.2 | 1.0, 1.0, 1.0 | 2.5, 2.2, 1.4 | 40, 36, 36 |

Short slices are in use: they need no privilege and no knowledge of the machine. Lowering the views delays writes, and through the pace limit reads too. Reserved cores are
the best, but only an operator can choose them. They also showed that the single-view tail was no longer scheduling, which led to caching ranges and top-k reads.

## Who yields when the machine saturates

Subscribers have 60 ms of slack, and analysts no deadline, but both competed equally with the views. They now run at nice 5, and so do large queries and recomputations. Beside
an expensive view, the dashboards' p99 was 18 ms before, in the one run with a host wait of 3 s, and 4.2, 4.5 and 3.8 ms after. The two were not timed alternately.

Wrong guess: that a pace limit of 60 ms would hide the late views. It gave 7.3, 3.7 and 3.7 ms against those, and raised the write p99 beside a paused worker from 36 to 40 ms to 54 to 59 ms.

## The driver

The driver generated batches and parsed 400 streams on the runtime of its readers, so its own queueing counted as latency. Those have their own threads now, and its readers have
short slices. With the servers of c3abb49, the new driver measures a dashboard p99 of 5.1 ms in two quiet runs, where the old one measured 5.6 to 6.4 ms on another day. Comparisons
therefore run both builds under one driver.

## Hydration

Beside a loop of `CREATE` and `DROP` of a large view, the dashboards' p99 is also raised outside the second with twice the writes. One profile had the session threads at
3.4 cores against 2.75 in an earlier undisturbed one, with 0.16 cores in the binder and the optimizer themselves and 0.13 more in the allocator: any DDL invalidates every plan, and a 30-way join
is compiled again on the session thread, in front of other sessions. `plan-invalidation.md` has the remedy.

## Reconnect storms

A session's first request and its closing now stay off the session threads, and the driver keeps its prepared messages. The storm's p99 went from 34 ms in one earlier run to 23 ms
on a quiet host, and to 28 and 44 ms on a busy one, so the gain is not established. Until the first sessions are back, nothing can carry a request.
