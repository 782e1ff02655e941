# Bounded waits for an overloaded view

## Problem

One view must not throttle its feed, so its lag had no bound, and every strict read of it timed out (K18). At five times its capacity, a read that starts
after `t` seconds waits for `4t`. The target is three recomputations plus 100 ms, while subscribers and retained history keep every timestamp.

## Options

Both requirements together need two dataflows: one that has every timestamp, and one that is near the present. The question is which of them is the replica.
Only the last option was built. The others were rejected by reading the code.

| Option | Consequences |
|---|---|
| The replica skips. A skip is a span in the store and in streams, and held times come from a replay | Spans reach the store, spills, archives, the fan-out, the merger, copies, caches and prefetches, and each can give a wrong answer. A stream that changes replicas must diff a snapshot. One hiccup makes a gap in every dependent, which then needs a replay for its subscribers |
| The replica rebuilds whenever it is behind | No new state, but each rebuild also rebuilds all dependents and copies, and restarts the replay, which then never advances |
| The replica stays exact. A second dataflow computes the times that readers wait for | Streams have no gaps, so copies and caches simply miss. It costs nothing without readers. The upper, and so `lag_ms` and `serializable` reads, stay behind until the backlog is processed or its hold expires |

The rules of the span design still apply, in one place each:

- A time inside a step is unreadable. The second store is not registered, and is reachable only through a result for one time.
- Only a first statement moves, to a published time, and it repeats all its reads.
- Two skipping views need a common time. The frontend chooses it, as a multiple of a power of two, so workers need no cut numbers. A dependent asks its input for a
  snapshot at that time, which is one more waiting reader. Stages of a partitioned view work in the same way.

## Details that changed the design

- **Rounding the timestamp up before the read would slow reads that need no skip**, such as lookups that the frontend recomputes by key. So a statement first runs at its own
  time, and moves only if it still waits when the aligned time is published.
- **The worker then sees unaligned times that are about to move.** It computes one only after its reader could have moved.
- **Snapshots of lagging views caused the collapse on 39 machines.** So lag alone never starts a skip. The view must have spent the estimated cost itself, without waiting for
  input. The estimate includes the present size of the inputs, because a view that was created on an empty table hydrated in milliseconds.
- **A bulk load must not be computed twice.** A backlog without retractions waits 1 s longer, and a skip that loses its race doubles the required lag. It cannot be excluded:
  a view that is stuck in an insertion has not yet received the deletion that makes a recomputation free.
- **A step can cost two recomputations**, if every row has changed. The first version learned that by trying, and raised the interval in the middle of that step, which made its
  readers move. Its p99 was 1,468 ms for a recomputation of 285 ms. A step now needs fewer net changes than rows in every input.

## Checks

The fault `LaggingView` compares a skipping view and its dependent with their table. Its planted bugs are `read-inside-skip`, `skip-loses-change` and
`later-statement-moves`. The first was missed until a reader asked for a time shortly before each result. The simulator had no CPU time, so no view would have skipped there.
Its processes now have two cores, and report the estimated work as CPU time.

## Measurements

`benchmarks/lagging_view.py`, a release build on 4 shared cores of a busy machine, one run. The view hydrated in 377 ms. Latencies are p50/p99/max in ms.

| Phase | Commits/s | Slow view, 8 readers | Healthy views | Writes |
|---|---|---|---|---|
| Before | 12 | 1.0/5.0/16 | 1.3/5.4/7.9 | 39/70/71 |
| 60 s at five times the capacity | 198 of 198 | 486/1,304/1,528 | 1.3/5.3/19 | 14/31/102 |

That is 3.5 and 4 times the hydration. In another run, recomputations under load took about 500 ms, and the longest read 1,552. A subscription had all 4,547 updates up to the upper.

Two later changes came from reading traces, and were not measured alone:

- Eight throttled views on one core all skipped whenever their delay reached 300 ms, and mostly lost the race. Views that share a core now need that many times the work.
- A reader that cannot move waited for one interval first. It now does so only after a reader has moved.

## Limits and next steps

- Readers that cannot move cost one computation each, so many transactions that read the view late queue up. One pass in ascending order with steps would be cheaper.
- The upper stays behind until the backlog is processed or `--resume-history` has passed. Without a subscriber or an archive, the second dataflow could replace the first.
- That rebuild restarts the skipping. Reads then took up to 2.7 s, at recomputations of 0.6 to 0.9 s.
- Eight closed-loop writers with 7 ms of work per commit never exceeded the least lag bound, so pacing held them at the view's capacity, at 52 ms per write. That was left: releasing
  a saturated view from pacing would turn every closed-loop load into an overload of its most expensive view.
- A snapshot above the budget of 256 MiB waits for the changes of its inputs, so a large dependent of a skipping view does not skip.
- The second dataflow is freed one step below the node's memory limit. A growing view beside it still stopped after 44 inserts, as it did without that rule, and after 50 without any skip
  (one run each, with a limit of 256 MiB). Pages that the allocator keeps may be the reason; that was not examined.
