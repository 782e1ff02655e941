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
