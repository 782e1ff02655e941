# Computing a large snapshot

## Problem

At 5 million rows, `benchmarks/other_paths.py` needed 3.6 s to create a join view and 6.3 s to answer it after a
restart. On the day of this work the same binary needed 8 to 11 s and 10 to 13 s.

The wrong first guess was the transfer. The log gave 0.17 s for it and 7.0 s for one thread of the compute worker. `perf`
showed 3.4 s of that in the kernel, clearing new pages; 1.3 s in the join and its projection; 0.46 s in the consolidation
of the output; and most of the rest in the store.

## Roofline

On this VM, the first write to a GiB of memory takes 0.66 to 1.89 s, with huge pages, and a second write 0.05 to 0.07 s.
So the bytes that a thread touches for the first time cost as much as its instructions. That rate varies, and is the
likely cause of the difference between the two days.

| Part of the join, 5 million rows | New memory, from the sizes of the types | Needed? |
|---|---|---|
| Input | 80 MB | Yes |
| Join state | 450 MB | Yes, but it divides by key |
| Output buffer and its consolidation | 270 MB | No: the store sums diffs itself |
| Undo records of the store | 320 MB | No: nothing reads before the snapshot |
| Entries and primary index of the store | 530 MB | Yes, on one thread |

The stages can overlap, so the bound is the transfer plus the slowest stage, which is the store: 0.2 s, plus 0.35 to
0.95 s for its pages, plus 0.77 s of measured instructions and cache misses. That is 1.3 to 1.9 s.

## Changes

Each row adds one change to the row above. The binaries ran alternately, at a machine load of 12 to 23.

| Change | Create the join (s) | Create the aggregate (s) | Restart until the join answers (s) | Peak of the worker |
|---|---|---|---|---|
| Before | 9.41, 10.67, 8.02 | 1.81, 1.97, 1.68 | 9.62, 10.91, 9.90 | 1,290 MB |
| No undo record for initial contents | 8.37, 9.15, 6.29 | 2.23, 1.55, 1.27 | 7.99, 9.14, 6.70 | 1,070 MB |
| A writer thread takes unconsolidated chunks | 5.54, 4.23, 4.48 | 1.73, 1.62, 1.33 | 5.54, 5.77, 5.43 | 1,090 MB |
| Four shards per keyed operator | 2.82, 2.25, 2.27 | 1.28, 1.01, 0.75 | 4.46, 3.37, 3.54 | 1,110 MB |

Merging the shards then copied every slot, on one thread: the last 0.3 s of the aggregate. With slots in pages, the
merge moves pointers. In six alternating runs the aggregate went from 0.95 to 1.12 s to 0.81 to 0.94 s, and its peak from
279 to 311 MB to 212 to 248 MB. The extra load per access does not show in the `maintenance` example:

| ns per change, five runs | Sum and count | Join and sum | Min and max |
|---|---|---|---|
| One vector | 195 to 262 | 548 to 626 | 1,118 to 1,376 |
| Pages | 167 to 269 | 467 to 581 | 791 to 1,196 |

## Why shards inside one operator

Two other designs were rejected without being built:

- Running the plan stage by stage on all threads stores each intermediate result. A join with a large fan-out under an
  aggregate would then exceed the memory limit, although its state is small.
- Keeping the shards after the snapshot avoids the merge, but adds routing to every later change, and divides the groups
  of 32 updates whose cache misses overlap.

## Cost to other work

The threads inherit the priority of their view, and two views of a worker use them at a time. With the whole cluster on 8
cores, one client wrote a row and read 8 small views 250 times while the join was created:

| Three runs, ms | Write median | Write maximum | Read median | Read maximum |
|---|---|---|---|---|
| Before | 5.9, 7.1, 6.0 | 31, 44, 37 | 0.76, 0.93, 0.81 | 38, 34, 28 |
| After | 6.4, 6.8, 7.9 | 38, 31, 34 | 0.78, 0.84, 0.97 | 4, 18, 49 |

## What remains

The writer is the slowest stage: 1.7 s in a profile, of which 1.0 s clears pages. An entry has 80 bytes for a row of about 13,
so a smaller entry is the next step. The transfer, 0.2 s, does not overlap with the operators, because a client discards a
partial snapshot when it switches replicas. A restart adds about 0.55 s for the coordinators' election and 0.55 s for
replaying the logs.
