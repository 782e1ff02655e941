# Writes in fewer trips

## Problem

With 30 ms between nodes, a write through views four deep took 12.1 round trips at p95. The target is 8.5 plus 20 ms, or 277 ms.

## Each step by itself

`latency requests --round-trip-ms 30` (measured: 30.1 to 30.3 ms), 16 writers, 12 s, three runs on an otherwise idle 32-core VM, five
clusters at a time. An experimental build, which was not kept, had a switch for each step. Figures are of the prepared upsert, in ms;
`COPY` was within 7 ms.

| Steps | p50 | p95 | Gain at p95 |
|---|---|---|---|
| None | 323, 321, 317 | 364, 365, 362 | |
| Cuts with work do not wait two round trips | 312, 313, 311 | 348, 348, 344 | 0.6 trips |
| Pipelined appends | 292, 292, 291 | 323, 321, 320 | 1.4 |
| No oracle round | 289, 289, 283 | 327, 337, 322 | 1.2 |
| The first two | 279, 279, 276 | 298, 298, 296 | 2.2 |
| All three (kept) | 242, 240, 241 | 262, 257, 257 | 3.5 |
| And two publications in flight (dropped) | 241, 243, 240 | 260, 262, 259 | No more |

With all four, the p95 fell from 333 to 341 ms to 254 to 262 ms for a lone writer, from 38 to 39 ms to 34 to 36 ms at 2.5 ms, and from 19 to 21 ms
to 19 ms at 0.4 ms. Dashboards did not change. The effect on a log's throughput and CPU time was not measured.

## Decisions

- **Only the cost per cut limits cuts with work.** One cut commits at a time, so they follow each other by a round trip. Empty cuts keep to two
  round trips, which leaves a lone write a gap, and timeouts are still multiples of that interval.
- **Appends stay in order.** I expected the least from pipelining, and it gained the most: after each commit an empty request carries the commit
  index, so the one slot was nearly always taken. Empty requests used the heartbeats' connection and could now overtake entries, so those within a
  stream use the entries' connection. The follower queues an append in Raft before it spawns its task. The window is 8 requests and 8 MiB;
  other sizes were not tried.
- **Writes that read skip the oracle too.** The log validates reads up to the commit timestamp, so their snapshot need not be current if the
  statement commits. That covers the key check of a plain `INSERT`. `UPDATE` and `DELETE` still ask: when they match no row they would run twice.
- **One catalog version per cut, as before.** It now rises with all DDL except new names and clusters, where it rose only with drops. So a `GRANT`
  costs each commit in flight one retry, and the record needs no flag.
- **Writes to several logs confirm with the oracle.** The coordinator refuses a decision by letting it expire, which takes 2 s.
- **An unprepared `INSERT` asks when it is parsed,** because its literals take their types from the catalog.

Follower reports, acknowledgments from the registers and overlapping cuts were not built.

## A mistake in the benchmark

A chain across clusters was no slower than one within a cluster, which it had to be. The benchmark also delayed the connections of a node to
itself, so in the figures above every level of the chain costs a one-way trip, as with `--split-chain`.
