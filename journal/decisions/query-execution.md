# One-shot query execution

## Problem

The main job is a join of 10 to 30 views by key, or as many pipelined lookups, at 8,000 transactions/s on one
machine. DataFusion took 9 to 13 ms from a cached plan to rows for that join, and PostgreSQL serves a 20-way join
2,400 to 2,800 times per core-second. The executor must add only microseconds and no extra round trips.

## Design

| Option | Outcome |
|---|---|
| An async iterator per operator | Rejected on paper. A left-deep join awaits its inputs one after the other, or needs a boxed future and a request per input. |
| A dataflow per query | Rejected on paper for joins: it builds state for 30 inputs to produce one row. It is used for top-k, windows, `DISTINCT` and set differences, so those exist once. |
| A static program of rounds with fused pipelines | Chosen. The round of each fetch is known at plan time. |

- A left-deep chain of joins is one pipeline over one register array. Materializing each join would copy and decode
  the growing row 30 times.
- Lookup joins do not break the pipeline. The keys of a dependent lookup come straight from the fetched rows of the
  input that has them. That can look up keys which an earlier join would have discarded, but needs no intermediate
  result.
- Context values such as `mz_now()` become extra parameters at plan time, so a lookup copies no expression.
- A lookup by a unique key sends no plan to the worker and filters the one row on the frontend.
- Without statistics, size decides at run time: a step starts inline with a budget of 4,096 rows and restarts on the
  pool if it runs out.

## Measurements

`examples/dashboard_cost.rs`, release build, on a shared 32-core machine at a load average of about 80. Each figure is
the median of five alternating runs, in microseconds, with the allocations per execution in parentheses.

| Change, cumulative | One lookup | One lookup, projected | Inner join of 30 | Left join of 30 | The same, two rounds |
|---|---|---|---|---|---|
| First version | 0.38 (7) | 0.55 (14) | 7.03 (79) | 7.20 (79) | 7.63 (82) |
| Thread-local packers and registers | 0.42 (4) | 0.53 (5) | 7.23 (7) | 7.20 (7) | 7.53 (10) |
| A direct path for one parameter as the key | 0.34 (4) | 0.43 (5) | 5.48 (7) | 5.51 (7) | 6.67 (10) |
| No read-set lock in read-only transactions, inline slots, no `Arc` clone | 0.25 (3) | 0.38 (4) | 4.37 (6) | 4.37 (6) | 5.63 (8) |

The worst runs were 8.9, 11.0, 6.7 and 5.6 µs for a one-round join.

Wrong guess: removing 72 of 79 allocations gained nothing in this single-threaded loop. It stayed because allocator
functions were 8 % of a loaded frontend's profile; its gain there was not measured separately. In that profile the
kernel was 45 %, mostly wake-ups, and no function of this crate exceeded 1.5 %.

### Pipelines

Each statement of a pipeline first had its own future, peek call, timer and request. Running the programs in lockstep
makes that one call per round. CPU time per transaction of 20 pipelined lookups (pgbench, 8 clients, 12,000
transactions, three workers, three alternating runs, same loaded machine):

| | Frontend (µs) | Workers (µs) |
|---|---|---|
| A call per statement | 524, 547, 559 | 175, 194, 198 |
| One call | 357, 270, 317 | 169, 132, 150 |

After this change the one-round join measured 5.0 µs in the loop above, at another time and load.

The second binary also had a few unrelated commits, none of them on the lookup path. The cost of batching: if the call fails,
the round is repeated per statement to find the one that failed, and a timeout is reported for the first statement.

### The pool

The first pool was a semaphore that a step held until it ended, so as many endless queries as permits stopped every
other large query. Steps now return their permit every 5 ms. Dataflow operators do not; the memory limit bounds them.

## Not done

- No statistics, and no implied per-input predicates for a disjunction that spans inputs.
- No sharing of results between sessions that read the same key at the same timestamp, except for lagging views.
- A restriction to join keys does not pass `UNION`, a shared `Let`, or the right input of a nested join.
