# One rule for copies, and which read paths stay

## Problem

The coordinator chose serving copies from a rate of lookups, with no limit on memory. The frontend's cache had its own counters, its own questions to the workers and two
modes of admission, and answered only lookups by primary key. Every dashboard of the operations mix has a list, so every one waited for a worker.

## Decision

One monitor per frontend counts lookups and fetches sizes, and one pure function selects for both. The cache's selective mode is gone: it existed for
separate machines, where the cache is off. 8095c25 has both old policies.

Serving copies remain views, and cached ones remain a stream into a store. In a profile of a serving worker, the identity dataflow's own functions had about 2 % of the samples, and
it now passes batches through. A second kind of task on workers would have needed its own quotas, accounts and rebuilds.

The first version reported the columns of the latest round's majority. The simulator showed a table with two popular keys being copied again every second.
The monitor now counts each list of columns over about 25 s, and a copy keeps its columns for a minute.

## How much to cache

`host`, operations, before the store halved the size of rows. One run of 20 s each, with a host wait of at most 5 s.

| Path | Collections per frontend | Dashboard p50, p99 | Write p99 | Frontend cores |
|---|--:|---|--:|--:|
| Compute workers | | 1.95, 9.9 | 94 | 6.5 |
| Two serving workers | | 1.83, 20.6 | 397 | 5.6 |
| A cache of 200 MB | 439 | 1.25, 5.6 | 63 | 6.8 |
| 512 MiB | 445 | 1.24, 7.0 | 152 | 6.7 |
| 3 GB | 450 | 1.01, 3.9 | 50 | 6.6 |

I expected the eight views with a row per shipment to cost more than they save. They add 0.2 cores of applying changes, and save as much on the session threads. With the new
store the mix needs 470 MiB, so the default is now 1 GiB.

## Result

Three alternating runs, of 40 s for operations and 20 s for rollups. The new build is 609186d before its rebase. It also has the new store, the CPU pool and cheaper
changes, which account for an unknown part of the gain, above all in the bursts.

| p99 in ms | b22c3a9 | New |
|---|---|---|
| Operations, dashboard | 14.8, 11.8, 12.7 | 4.5, 4.7, 4.3 |
| Operations, single view | 8.9, 8.5, 8.8 | 4.0, 4.0, 3.7 |
| Operations, write | 272, 116, 127 | 57, 64, 58 |
| Rollups, dashboard | 2.48, 2.56, 2.56 | 2.35, 2.22, 2.29 |
| Rollups, write | 28, 29, 30 | 26, 27, 26 |

`docs/benchmarks.md` compares the three paths. On one machine the cache wins on both mixes, in latency and in CPU time. Serving workers add 3 to 4 cores there, and with the operations
mix their tail comes from the burst. They win between machines (`serving-copies.md`), and compute workers are the fallback of both. So all three stay. The session threads' oracle clients
stay on the evidence of `noisy-host.md`, which was not measured again.

## What remains

Operations still has twice the p99 of rollups. Its servers use 17.8 cores against 12.8, and `SELECT 1` alone goes from 1.7 to 2.9 ms. Its session threads have 17 % more samples,
with no dominant cause: 18 % of them are reads of the cache, 21 % local steps, and 5 % were a second top-k over a list that was limited already, which is now skipped.
No scheduler trace was taken.
