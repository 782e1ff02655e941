# The CPU time per change

## Problem

At `hiloft`, writes had a p99 of 260 to 350 ms, set by the second with twice the rate. The workers had to become about
twice as cheap.

## Roofline

A change of the rollups mix becomes 1.03 diffs of its table, 8.9 input diffs of views and 5.5 output diffs. The VM has no performance
counters, so the unit costs below are assumptions, except for the `fdatasync`: 100 ns per dependent cache miss, 10 ns per
prefetched line, and 20 µs per wake-up or small send.

| Role | Needed | Bound, µs per change | Measured before |
|---|---|--:|--:|
| Frontend | Parse 13 fields at 15 ns; 6 wake-ups and sends per 1,000 changes | 0.3 | 1.5 |
| Ingest: three logs | Per entry of 1,000 changes, 3 `fdatasync` calls at 300 µs and 12 wake-ups and sends | 1.1 | 4.0 |
| Ingest: three tables | Per replica, 6 prefetched lines and 2 row copies | 0.4 | 3.2 |
| Ingest: fan-out to one lane | Locate 11 columns, search once, write 6.6 rows at 10 ns | 0.12 | 0.5 |
| Compute: operators and stores of one lane | Per input diff, 6 prefetched lines and 40 ns; per output diff, 50 ns | 1.2 | 10.9 |
| Compute: network | Per worker and cut, one wake-up per peer and two for the feed | 0.1 | 2.0 |

The last column is from 200,000 changes/s over 2 partitions, 6 compute workers and a cut every 60 ms, on a VM with a load average of 39.

## Method

The VM was shared, and the same binary took between 7.8 and 11.9 µs on the ingest workers. `perf record` at 5 kHz slowed its
target by half. Only comparisons that ran at the same time could be trusted:

- **Rows.** A single-threaded program ran the driver's 450 views and its changes through the store, the fan-out and the operators:
  1 M rows, 30,000 changes per cut. All builds ran at once on one core, so they had the same neighbours, and had equal checksums of their output.
- **Messages.** One build with a switch per change ran as six clusters side by side on an idle 32-core VM: `benchmarks/write_cost.py` with 125,000
  changes/s, one partition, 3 ingest and 6 compute workers. Figures are from five runs; a sixth, the first, was starved by its host.

## Rows

Nanoseconds per change, in two runs. Each row includes those above it.

| Change | Operators | Fan-out of tables | Stores of views |
|---|---|---|---|
| `b22c3a9` with shared buffers | 4,219, 3,706 | 517, 434 | 715, 616 |
| Short rows are copied and compared without `memcpy` and `memcmp` (`c0ed74f`) | 3,789, 3,330 | 453, 402 | 566, 532 |
| Prefetchable hash tables (`7c020df`), and aggregates absorb their neighbours (`d5aa93a`) | 2,487, 2,336 | 437, 384 | 561, 559 |
| One projection at a time over a chunk of rows (`ef7a63d`) | 2,495, 2,355 | 259, 251 | 544, 529 |
| Datums are decoded and compared in place (`6f01bda`) | 2,378, 2,298 | 242, 235 | 541, 603 |

The two changes of the third row were built together. They mostly reach different views, here from the first run:

| Views | Before | After | Change that reaches them |
|---|--:|--:|---|
| `count(DISTINCT)` | 295 | 96 | Mostly the hash table, which also saves two allocations per diff |
| Top 3 | 417 | 202 | Mostly the hash table |
| `min` and `max` | 313 | 192 | Mostly the hash table |
| Joins with a dimension | 973 | 664 | Both |
| Views of views | 876 | 551 | The absorbed map, which runs once per group instead of twice |
| Sums, and joins of two feeds | 915 | 781 | No consolidation of an aggregate's output |

With the operations mix, one run from the second to the last row took the operators from 6,087 to 4,906 and the fan-out from 1,232 to 940.
Its joins of whole feeds gained only 10 %.

Parsing `COPY` a word at a time (`7c9e717`), together with the short copies, took the frontend's user time for a million rows of 13 columns from
1.73, 1.72 and 1.84 s to 1.11, 1.22 and 1.10 s.

### The state of `min`, `max` and top-k

| Option | Verdict |
|---|---|
| A B-tree | Three to five dependent misses per update |
| A B-tree with a round of prefetches per level | About 30 cache lines per update. Not built |
| A sorted front and an append-only rest | One line per update, but its compactions are unbounded. Not built |
| **Sorted ends around a hash table** | One round of prefetches. Above 65,536 values a group stays a tree, which bounds the pause of a split |

The price is a sliding window of ascending values, which keeps emptying one end. With everything in the cache, an update then takes 80 to
109 ns for windows of 20 to 60,000 values, against 19 to 46 ns in a B-tree.

## Messages

| Variant | Ingest workers, µs per change | Their Raft threads | Write p50, ms | |
|---|---|---|---|---|
| An empty append after each commit | 6.09 to 6.29 | 1.33 to 1.42 | 70, 50, 41, 49, 43 | |
| **The commit travels with the next entries** (`8c081e6`) | 5.79 to 6.05 | 1.07 to 1.15 | 68, 50, 42, 53, 43 | Kept |
| That, and bulk writes are appended at most every 8 ms | 5.53 to 5.75 | 0.92 to 1.03 | 79, 54, 47, 56, 46 | Rejected: 4 % of CPU time for 3 to 11 ms |

`log-throughput.md` had rejected answering the empty append locally, because that fakes an acknowledgment. Omitting it fakes nothing.

## The whole cluster

A build near `b22c3a9` and `5cd593f` ran side by side, at a load average of about 120. The later one also has the packed store, the memory accounts and the
CPU pool. Microseconds per change:

| Load | Compute before | After | Ingest before | After |
|---|---|---|---|---|
| 80,000 changes/s, a cut every 20 ms, three runs | 14.8, 15.4, 14.3 | 8.6, 12.2, 12.0 | 5.9, 6.2, 6.0 | 5.4, 6.3, 6.4 |
| 100,000 changes/s, a cut every 60 ms, one run | 11.6 | 9.2 | 5.8 | 6.4 |

The first run fell behind its rate with both builds. **The goal of halving both roles is missed:** compute gains about a fifth, and ingest nothing.
These loads give a view a twentieth to a fifth of the rows per cut that `hiloft` does, so they weigh the unchanged cost per cut more. What offsets the ingest
workers' savings was not isolated; they have four times the page faults, and more wake-ups of their network threads.

## Idle logs

A default cluster with a table of 64 partitions used 1.06 cores while idle, and 0.78 later. Little of that is due to aligning the logs' timers
(`891fb37`): the Raft threads went from 0.38 to 0.37, and the rest followed from replacing each log's thread by the CPU pool, between the same two builds.
What costs is each group's heartbeat, not the wake-up. Without the table the cluster uses 0.32 cores, half of it for committing 25 empty cuts per
second. The goal of 0.05 needs cuts that pause, and one heartbeat per pair of workers.

## Wrong guesses

- **"Half of the packets of a stream are acknowledgments."** True for a fresh socket: clearing `TCP_QUICKACK` before each read took it from 1.0 to
  0.5 per message. But a cluster's one-way connections had 0.49 already, and 0.47 with the option, at no less CPU time. `4a3dc64` was reverted.
- **"The write-ahead log pays for the page cache."** An 80 KB write with `fdatasync` took 455 to 470 µs of CPU time, 400 to 449 after `fallocate`, 347 to 449 with
  `O_DIRECT`, and 158 to 298 as a direct overwrite of a recycled file. Each has four or five context switches. The best would save about 7 % of the ingest workers, and was not built.
- **"One codegen unit inlines more."** The operators took 2,595 and 2,904 ns, against 2,536 and 2,813.
- **"One network thread saves wake-ups."** It had a third fewer than two threads, and 4 % less CPU time, in one run.
- **"The copies of batches matter."** See `shared-buffers.md`.

## Not built

| Option | Why |
|---|---|
| Send a change once per worker | With 11 views per worker, 0.16 of them want a given change, so there is almost nothing to share |
| One frontier per connection | Delivering and merging are about 3 % of a compute worker, even when most streams have only a few rows |
| Followers apply lazily | Two lanes read two of the three replicas, and the third must be ready to take over |

## What remains

The profiles are flat. On the ingest workers, half of the time is per entry: wake-ups, Raft and `fdatasync`. On the compute workers, the network
threads take a quarter to a third, mostly for being woken once per peer and cut. The operators are within a factor of three of their bound.
