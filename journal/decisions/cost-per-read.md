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

## Next steps

The target of 45 µs is not met.

- Measure on an idle host with LTO: the saturated cost, the cores and the p99 of `host --mix operations`, and whether serving copies save more than they cost with that mix.
- Cache each plan's routes. `resolve_partition` and `get_replicas` are 11 % of a read that goes to the workers, which also sets three timers.
- Make the ordered indexes of the cache cheaper to maintain, so that fewer than 1 % of lookups find their copy behind.
