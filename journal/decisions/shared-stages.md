# Shared stages

## Problem

Thirty views of one join stored it thirty times. In the operations mix, eight views of one join took 16 % of the operators' time and 28 % of their state.
A prototype with shared subplans cut the state from 3.3 to 2.3 GB, but not the CPU time of the columnar engine: 5.2 against 5.0 µs per change. One unfiltered
join for 37 filtered ones did not pay at all. So the aim is memory, and only equal filters are shared.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Share within a worker, without the catalog | Views are spread over the workers, and one dataflow for all makes a slow view delay the others |
| Share the join's indexes, as differential dataflow does | Readers at different times need versions in every index, and each reader still does the join |
| A stage of the first view's generation | Dropping, replacing or splitting that view disturbs all others |
| An ordinary catalog item in a hidden schema | About forty listings, `DROP ... RESTRICT`, backups and the catalog's history must each exclude it, and a forgotten one leaks |
| **A view that only `get_item` finds** | Chosen. Placement, layouts and backpressure opt in. Streams, skips and copies needed no change |

| Question | Choice | Reason |
|---|---|---|
| Views read different columns | Compare plans without projections, and store the union | Exactly equal plans are rare. All columns would store wide rows that nobody reads |
| When may columns be added? | For joins of up to eight tables | Stored rows have at most 16 MiB, so the union cannot reach the limit of a computed row, and one view's columns cannot fail another |
| Many-to-many joins | Not shared | A stage stores its rows, and a private join does not |
| History | A reader replays it with the stage's plan inlined, although each range of a split reader then computes the whole join | The first version replayed from the stage. That has a reader's holds only after the reader has joined, and 3 of the first 16 simulated seeds lost retained history |
| Statistics | Each reader counts the whole stage | A share would reveal the number of other readers |

## Measurements

A release build on a busy 32-core VM. In one run of `benchmarks/shared_join.py`, one rollup of a join took 10.6 MB of rows and operators. Thirty, which read seven
different columns, took 37.5 MB after 19 s, and 124 MB at the highest sample. **That is 3.5 times, so the target of three is missed.** Views that read equal columns were not measured.

`tidemark demo --profile host --mix operations` ran with 1 million rows, 20,000 changes/s, 500 reads/s and two compute workers, alternately with the default
`--min-shared-view-bytes` and with one that no view reaches. No answer was wrong. The full profile was not run.

| | Shared | Private |
|---|---|---|
| Compute cores | 0.86, 0.92 | 0.94, 1.04 |
| Compute memory in MiB | 1,253, 1,263 | 1,378, 1,480 |
| Write p50 in ms | 50, 60 | 51, 196 |
| Write p99 in ms | 242, 160 | 107, 537 |
| Dashboard p99 in ms | 9.6, 138 | 8.8, 416 |

The latencies follow the machine's load. In the first pair the other roles also differed by 8 %, so only the memory is a clear gain.

## Limits and next steps

- A private join does not store its rows, and the stage does. Serving snapshots from the join's state would remove them.
- A view that needs a new column, or starts with several partitions, is private first. A series of such views has its private peak for some 20 s.
- A wider stage rebuilds every reader. Copying their downstream operators would avoid that.
- If only the stage exceeds the memory limit, its readers fail until they are private. That is the one visible difference from private plans.
