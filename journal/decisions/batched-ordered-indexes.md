# Ordered indexes in batches

## The problem

The profile is of a32ec70, with `demo --profile host --mix operations` scaled to 1 M rows, 100,000 changes/s and 200 reads/s. It covers 12 s on a busy 32-core VM. The unit is a thousandth of a core.

| Compute workers | 2,860 | Ingest workers | 1,170 |
|---|--:|---|--:|
| Dataflow and expressions | 910 | Raft and the log's file | 320 |
| Network threads: kernel 285, Tokio and the allocator 250, stream client 66 | 740 | Network threads | 180 |
| **Store: ordered indexes** | **260** | Fan-out: filters, projections and messages | 160 |
| Store: all else | 240 | Store | 160 |
| Kernel on the pool: wake-ups and sends | 220 | Kernel on the pool | 160 |
| The allocator, copies and the rest | 490 | The allocator, copies and the rest | 190 |

Only 20 of the 450 views have an ordered index, and those cost more than the fan-out to all 450. In frontends' caches they were 24 % of the time. So they went first, although the plan had them third.

A replaced row descends the tree three times: to add an item, to end one, and to remove it a second later. A child took 120 bytes, so a search of 32 children missed the cache five times in sequence.
The leaf and its array of lifetimes missed twice more. With all misses overlapped, about 30 lines per descent at 20 ns give a roofline near 1.8 µs per replacement without any cached level.

## Changes

- A write descends for 32 items one level at a time, prefetching, and then applies them. Compaction does the same.
- A branch has its children's starts in one array of integers. A key of up to 8 bytes is compared as an integer even if other keys are longer.
- A leaf stores only the lifetimes that have ended, two of them inline. Its first ended item had allocated and filled 500 bytes.
- The latest end is computed again only above a node in which it fell.

`store_benchmark lists`: 20 views of 200,000 rows, 20 replaced rows per view and cut. Nanoseconds per replacement, compaction included, in three concurrent runs of both builds. The four changes were not timed apart.

| Rows | Before | After |
|---|--:|--:|
| Integer keys | 3,769, 4,685, 6,121 | 2,212, 2,239, 1,931 |
| One row per cut | 4,687, 6,100, 6,127 | 3,448, 4,517, 5,444 |
| Text keys with a common prefix of 9 bytes | 8,376, 8,486, 8,542 | 5,137, 4,269, 4,813 |
| 41 columns | 5,278, 4,279, 4,586 | 2,524, 2,215, 2,323 |

An item takes 24 bytes instead of 22, because a leaf has up to 47 items instead of 61, so that one word is the mask of its lifetimes.

## What did not pay

- **Batches for the initial contents.** A load took 560 to 660 ns per row instead of 440 to 570: its tree stays in the cache, and the second search is pure cost. An index build gained nothing either. Both add one item at a time.
- **Sorting a batch** was not built. A view gets tens of items per cut in thousands of leaves, so no two share one.

## Why streams and the store still take rows

The plan had columns in the fan-out, on streams and into the store. None was built, because a profile with the columnar operators bounds their gain. It has 450 views at 47,000 changes/s, and 3.4 server cores.

| Step | What it could remove | Cores |
|---|---|--:|
| Fan-out on batches | All filters and projections at the source | 0.08 |
| Chunks on streams | The dataflow's decoding of rows | 0.03 |
| Batches into the store | The encoding of keys | 0.02 |

A stream gets about ten rows per cut there, and twenty in `host`. A chunk of that size takes 25 ns per row to encode and decode, against the 30 that it saves, and a single row takes 220.

The compute workers' network threads take 0.6 cores at any rate of changes. A worker sends about 17 packets per cut and receives as many: from 4 ingest workers and the coordinator, to both frontends, and
to and from each worker with a dependent view, itself included. One network thread instead of four saved 0.08 cores. The next steps are therefore longer cuts, a stream within one worker without a socket
(a fifth of its packets), and dependent views on the workers of their inputs.
