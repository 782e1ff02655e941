# Serving copies, direct lookups and the cache

The set-up and notation are those of lanes.md. Four of the twelve frontends' machines became serving workers, so the core count is the same.

## Options

| Path | One cluster | Another, 60 s (direct: 20 s) |
|---|---|---|
| Serving copies and the frontends' cache | 8.8/41.2, 9.7/31.6 | |
| **Serving copies alone** | 7.8/28.7 | 6.5/20.9 |
| All serving workers killed, with the cache | 21.5/248 | |
| All serving workers killed, direct lookups | | 13.2/41.2 |

The cache is a cliff between machines. Once lookups are frequent enough it copies every view, so every frontend receives every change. On one machine
it avoids all exchanges with workers (partition-cache.md). So a frontend now caches only partitions on its own machine. `bf941ea` is a commit with both.
Deleting the cache needs serving workers that are as fast on one machine, which was not shown.

## Design

- A copy is one more partition of its collection, with a range of key hashes. Streams, frontiers, errors, pacing and prefetches needed no second mechanism.
- All copies of a lane use the same ranges. A dashboard over one key asks one worker in each lane, whatever the number of views.
- Frontends report the collections and columns that they look up. Nothing is configured.
- A change of membership splits a lane's ranges again and rebuilds its copies, while the other lane answers. Moving single ranges would copy less, but
  needs a handover.

## Failures under load

One serving worker was killed at second 10 and restarted at 20, and all four were killed at 32. No read failed. The dashboards' p99 was 43 ms in the second
after the first kill, 26 to 54 ms without serving workers, and 13 to 36 ms otherwise. The p99.9 of the run was 48 ms.

## Where the rest of the tail is

| Variation, on a third cluster | Dashboard |
|---|---|
| Default | 5.5/23.6 |
| A gap of 0.15 round trips instead of 0.4 | 6.1/23.7 |
| Frontends with `--threads 3` | 5.9/17.7 |
| No subscribers and no analysts | 5.1/14.6 |

`SELECT 1` alone has a p99 of 6 ms there. The frontends' machines also run the drivers and all subscribers, and their hosts withhold half a core.
The next gain is in the frontends' scheduling, not in the protocol.

## Not built

Subscriptions to one key from a copy, spreading a hot key over more workers, copies of partitioned tables, and a memory limit for copies.

## Repeated runs

docs/benchmarks.md has them. Serving copies took the dashboards' p99 from 37 ms to 21 to 26, and the writes' p99 from 200 to 244 ms to 261 to 354: pacing
waits for one more hop, on four machines that receive the output of every view. The same layout had 51 to 55 ms ten minutes earlier, at a commit with the same
read path. A comparison of single runs that differ by less than a factor of two, as several above do, therefore shows little.

One run of failures killed two coordinators by mistake: the script asked each whether it led, and the second had won the election by then. Reads stopped until one returned, as they must.

## With online ranges, subscriptions from copies and the CPU pool

The items under "Not built" now exist (moving-ranges.md, copy-selection.md). At 5c78ac4, on hosts with an idle round trip p99 of 4 ms, copies gave 14 to 16 ms and
direct lookups 18 to 27, against 9 to 12 and 12 to 13 in the traffic model. Writes no longer differ between the two. The roofline halved with the quieter hosts
and our figures fell by less, so the ratio to it got worse: most of the apparent gain since the section above is the hosts'.
