# The frontend's cost per read

## Problem

Frontends took 7.7 of the 21 cores of `host --mix operations`. The benchmark's mix cost 88 to 130 µs per transaction on a saturated frontend, against a roofline of 21
and a target of 45. Saturated readers also delayed writes by seconds.

All figures here are from a machine with a load average of 40 to 80 on 32 cores, without LTO. Its other jobs evict the shared cache, so the same build costs 135 to 250 µs from one
minute to the next. Only builds that ran at the same time are compared, and differences below 10 % are noise.

## Where the time goes

One frontend with 3,000 reads/s, 200 subscribers and 60,000 changes/s of the operations mix:

| Threads | Cores | Largest shares |
|---|--:|---|
| Sessions | 1.42 | Kernel 40 % under `perf`, mostly context switches and wake-ups; allocator 12 %; the frontend crate 8 %; store 7 %; executor 6 % |
| Cache and replies | 0.85 | Store 60 %, of which the ordered indexes of the lists are 24 % |
| Subscribers | 0.25 to 0.42 | Kernel 30 % |
| Writers and the node's runtime | 0.35 | |

A saturated session thread has a flat profile: cache lookups 20 %, system calls 18 %, local steps 15 %, the allocator 12 %. The hottest functions do almost nothing,
as `get_key_columns` and `mi_malloc` show. They are cache misses.

1.4 to 3.6 % of lookups find their copy behind the published timestamp. That is above 1 %, so the p99 is that of the path through the workers.

## Changes

µs per transaction on one saturated session thread, three intervals of 4 s.

| Change | Without | With |
|---|---|---|
| All together | 236, 250, 236 | 194, 189, 196 |
| Stacks of freed blocks in front of mimalloc | 247, 246, 282 | 198, 237, 239 |
| Prefetching each plan's memory from a list of its addresses | 251, 331, 308 | 228, 238, 271 |
| Prefetching the partitions, index groups and cells of all lookups in three passes | 268, 281, 245 | 228, 238, 271 |

Not measured alone: a flat summary of each fetch, with one key encoding per parameter; boxing the cold branches of the read's future, which is copied for every batch;
and a pool of its own for the cache, so that no reply waits behind a cut ([noisy-host](noisy-host.md) had 0.2 ms at p99 for that, with rollups).

Later, and not measured either: an idle copy sleeps instead of polling, the versions of a prefetched list share a result while its stored rows are equal, and the worker's peek server uses the stacks of freed blocks.

**Writers.** A writer's socket was watched by its session thread, and its task returned there after each transaction. A write is two requests, so it waited in that queue several times.
A session now stays on the pool with its socket after a commit. Beside one saturated session thread:

| | Changes/s of 5,000 | Write p50, p99 in ms |
|---|--:|---|
| Before | 1,767 | 4,358, 5,898 |
| After | 4,767 | 9, 18 |

## What did not pay

| Idea | Result |
|---|---|
| Huge pages for the frontend's heap | 3.12 cores with and without |
| Two session threads instead of eight | 1.16 cores instead of 1.56, and a p99 of 98 ms instead of 17 |
| One allocation for equal bind contexts, and reading each request into the start of the buffer | With the next row, 152, 136, 154 against 144, 133, 140 without. Removed. |
| Reusing the look-ahead's plan for an unprepared statement | Within that noise. It stays, because it removes a second scan of the text and two plan lookups, 3 % of the profile. |
| Memoizing lists and top-k reads | Not built. A list's key changes about a hundred times per read. |
| Asking only two registers | Not built. It saves one `sendto`, but the slower of two then sets the tail. |
| Smaller futures on the pipeline's path | Not built. Copying them is 15 % of a profile without LTO, but 5 % with it. |

## With packed copies

[The cache's own structure](packed-cache-copies.md) left this profile of a session thread with the operations mix, at 1,500 reads/s and 6 % misses:

| Share | Work |
|--:|---|
| 29 % | The kernel, of which `sendto` is 17 |
| 12 % | Local steps. The list's `string_agg` is most of it, and the joins are below 1 |
| 11 % | The cache, of which top-k is 5 |
| 8 % | The requests of misses |
| 5 % | `Bind` |
| 2 % | Checking that plans are valid |

I had expected the 30-way join to need a precompiled form. It does not. A list is sorted three times instead: by its top-k, by the consolidation after it, and by the aggregate.

| Change | Result |
|---|---|
| A query that only projects one fetched row skips its pipeline and finishing | Not measured alone. The profile bounds it at 3 % of the mix. |
| The unnamed statement has a field of its own, and short names are inline | Not measured alone. The name lookups were 2 % of the profile. |
| Prefetching the plans of all buffered `Bind` messages, one level of pointers at a time | 0.437 and 0.424 cores with it, 0.437 and 0.418 without. Removed. |

Those runs had one session thread per frontend at 2,500 reads/s, which is **170 µs per transaction**, unsaturated, without LTO, at a load average of 50 to 85.
`compare_postgres.py --clients 64` then gave 7.4 for the join, 3.5 for the pipeline and 1.04 for one `SELECT`, against targets of 12, 8 and 2. Single runs
differed by a factor of two, and other jobs used the same cores, so these ratios do not replace those of an idle machine.

## Next steps

The target of 45 µs is not met.

- Measure the saturated cost and the ratios on an idle host with LTO.
- Let the lowering skip a `TopK` and an aggregate's sort whose input one partition has already ordered.
- Cache each plan's routes. `resolve_partition` and `get_replicas` are 11 % of a read that goes to the workers, which also sets three timers.
- A subscriber's thread spends 45 % in the kernel, mostly for one `sendto` per cut. Only fewer cuts reduce that.
