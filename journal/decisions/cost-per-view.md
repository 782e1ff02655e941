# The cost of a view per cut

## Problem

With 4,500 views and only 5,000 changes/s, the compute workers used 7.1 cores. In a profile of that case, 42 % of their
time was in the kernel (one send per edge between views, and wake-ups), about 15 % delivered progress to about 19,000
streams, and about 16 % polled views that had nothing to do.

## Roofline

A view runs once in 10 ms, on whichever core is free, so none of its memory is in that core's cache. Its cost is the
number of dependent misses, at an assumed 100 to 200 ns each on this VM.

| | Needed | Bound | Measured afterwards |
|---|---|---|---|
| Idle view | Its consumer, its upper and its downstream streams: 3 levels | About 0.5 µs | 0.8 to 2 µs to advance, besides the delivery |
| Changed view, a few rows | Its structures (3 levels), and bucket, entry and row in 2 to 3 tables | About 3 µs with the rows' work | 14 to 24 µs for the step and the advance |

Wrong guess: most of 4,500 views were expected to be idle. At the write rate of `host`, about 70 % of them change in every
cut, so the idle path decides only the case with few writes.

## Changes

The full size saturated the shared 32-core VM, so these runs use two workers with 375 views each, as at 4,500 views:
`--clusters=2 --workers-per-cluster=1`, and `--views=750 --view-clusters=2 --rows=670000 --batch-changes=85
--reads-per-second=1300 --sessions=300 --subscribers=64 --analysts=0`. Each row includes those above it. Figures are
cores over 5 s, in two rounds over all rows, at a load average of 15 to 68. Runs with fewer than 90 cuts/s are in parentheses.

| Change | Compute, 33,000 changes/s | Compute, 850 changes/s | Caches, 33,000 | Caches, 850 |
|---|---|---|---|---|
| 9d0eb8f | 3.05, 3.27 | 1.97, 1.84 | 1.02, 1.10 | 0.57, 0.55 |
| Shared catch-up (`shared-catch-up.md`) | (2.65), 3.15 | 1.69, 1.96 | (0.90), 1.02 | 0.53, 0.59 |
| The messages of one read are delivered together, with prefetching | 3.13, 3.55 | 1.53, 1.77 | 1.03, 1.12 | 0.42, 0.48 |
| The network thread advances idle views and copies | 3.21, 3.45 | (0.32), 0.85 | 1.08, 1.13 | (0.12), 0.28 |
| The views of a cut share their writes | (0.91), 2.79 | (0.62), 0.69 | (0.31), 1.04 | (0.22), 0.23 |
| The thread that became idle last is woken first | 2.94, 2.98 | 0.86, 0.79 | 1.13, 1.14 | 0.29, 0.26 |
| Working sets and the ends of logs are prefetched | 2.35, (1.72) | 0.65, 0.75 | 0.95, (0.69) | 0.22, 0.26 |
| Small advances of a copy are applied by its connection's task | 2.42, 2.73 | 0.60, 0.67 | 0.70, 0.79 | 0.22, 0.23 |

The first delivery change shows no gain at the high write rate, and the order of wake-ups none at all. That order is kept
because the threads that a hydration adds could otherwise never expire.

Differences of 10 % are within the noise of those runs. Prefetching was therefore also measured inside one run, by
switching it at random for each call. Figures are means without the slowest 2 %.

| Call | Without | With |
|---|---|---|
| Step and advance of a changed view | 20.2 µs | 16.1 µs |
| Advance of an idle view | 1.8 µs | 1.3 µs |
| Advance of a cached copy | 4.8 µs | 4.1 µs |

## At full size

| Load | Compute cores before | After |
|---|---|---|
| 4,500 views, 5,000 changes/s, with analysts | 9.4, 8.0 | 4.2 |
| 4,500 views, 200,000 changes/s | 11.7 at 193,000 changes/s | 11.2 at 217,000 |
| `host` | (4.87), 6.83, 6.40 | 6.44, 6.39, 6.27 |

The first two rows start from the shared catch-up, without which the cluster did not restart. The second saturated the machine
with either build, so it shows no latency. On `host` each view has ten times the rows per step, and the gain is within the noise.

## Not built

| Option | Why |
|---|---|
| One progress message per partition and connection, without stream ids | The ids take about 2 bytes each. The cost was in finding each consumer, which must happen once per cut anyway. |
| One upper that all idle views of a worker share | Every reader of an upper would change, and at the target load few views are idle. |
| Maintenance that skips idle partitions | It uses 0.15 to 0.25 cores at 4,500 views. |

The remaining profile is flat. Misses in operator state are about 9 %, wake-ups about 10 % and allocation about 5 %.
Views and their connections on fixed cores would keep them in the cache, but would give up the pool's isolation.
