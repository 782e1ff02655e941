# Work quotas and one CPU pool

## Problem

No step, scan or expression could be suspended. Each user of CPU time therefore had threads of its own, sized and prioritized by its own
constants, and three of them measured slices by the wall clock, which a simulation cannot repeat. A filter on 512 rows ran on the network
thread whatever it cost, and nothing could stop a pattern match.

| | At a4d2dbe | Now |
|---|---|---|
| Kinds of thread | 19: the role's, Tokio's blocking threads, `raft`, `wal`, `log`, `checkpoint`, `maintenance`, `scan`, `view`, `view-background`, `view-shard`, `view-writer`, `session`, `cache`, `handshake`, `background`, `query`, `copy`, `metrics` | 8: the role's, Tokio's blocking threads, `raft`, `wal`, `session`, `read`, `pool`, `pool-background` |
| Not in that count | `main`, and the reader of standard input | `main` |
| Kinds of Tokio runtime | 8: the role's, `raft`, `scan`, `query`, `session`, `cache`, `handshake`, `background` | 4: the role's, `raft`, `session`, `read` |

## How a computation stops

Only the third option was built.

| Option | Assessment |
|---|---|
| A state machine in each operator | Rows pass between operators by nested calls, so a join's fan-out would need a buffer on every edge, for all views. It does nothing for a regular expression or a sort. |
| Stackful coroutines | A suspended step must be able to move to a thread of lower priority. Its stack holds `Rc`s from thread-local caches, and the compiler may keep the address of a thread-local, so that is unsound. |
| **A suspended computation keeps its thread, and gives up its slot** | A switch of threads per quota, and only under contention. An operator only calls `charge_work`. To demote a step, its thread lowers its own priority and stays in the background. |

Cancellation unwinds. An error would be wrong: `AND`, `OR` and guarded predicates discard errors, and a view would store one as its contents.
The same unwinding keeps network and session threads free. They attempt the work under a small quota, and repeat it on the pool if it exceeds that.

Tasks that charge nothing, such as one that waits for a lock, cannot stop the pool: if no slot changes hands for 5 ms, one more task runs. That timer
and the 500 µs for which one thread steps views alone are the only clocks, and neither ends a slice.

## Bulk writes

Slicing alone gains nothing, because the log's next cut still waits for the last slice. The partition must fall behind its log. It is therefore
detached: it keeps its upper, a job applies the write, and later writes to it are deferred. Peeks and streams need no new rule, since they check the upper.
The leader cannot validate against such a partition, so transactions that touch it wait, as they did when the whole replica was busy.
The seeded simulation of the write protocol detaches a tenth of its cuts.

## Measurements

`docs/benchmarks.md` has the scenarios of `benchmarks/isolation.py` against a4d2dbe, which include all other changes since then. For the pool by itself,
`host` ran for 10 s on f23aef8, and on that commit with only the four commits that move work to the pool. Three alternating runs, with a host wait below 4 s:

| | Before | With the pool |
|---|---|---|
| Dashboard p99 (ms) | 3.12, 2.42, 2.58 | 2.00, 2.19, 2.43 |
| Single-view p99 (ms) | 2.81, 2.35, 2.54 | 1.98, 2.16, 2.32 |
| Write p99 (ms) | 39.7, 26.0, 27.4 | 25.9, 27.1, 31.0 |
| Cores of the compute workers | 4.9, 4.6, 5.0 | 5.0, 5.2, 5.5 |
| Cores of the frontends | 5.3, 5.2, 5.7 | 5.6, 5.8, 6.2 |
| `COPY` of 1 million rows on 6 cores (ms) | 673, 578, 691 | 674, 609, 805 |
| Creating a join view of them (ms) | 243, 245, 256 | 267, 250, 291 |

A profile put 3.3 % of a frontend and 1.7 % of a worker into reading the thread's CPU clock after each poll. Short polls now count their elapsed time.

With that change too, three more alternating runs of 12 s. The second with the pool had a host wait of 15 s, the others below 5 s.

| | Before | With the pool |
|---|---|---|
| Dashboard p99 (ms) | 3.58, 2.40, 2.75 | 2.45, 2.50, 2.59 |
| Write p99 (ms) | 41.5, 26.0, 28.3 | 27.1, 27.6, 28.9 |
| Cores of the compute workers | 4.9, 4.7, 5.2 | 5.0, 5.0, 5.2 |
| Cores of the frontends | 5.4, 5.3, 5.8 | 5.7, 5.7, 6.0 |
| A session's reconnection in a storm, p50 (ms) | 78, 73, 75 | 64, 72, 58 |
| Dashboard p99 in that second (ms) | 10, 8, 11 | 13, 18, 14 |

The frontends' 5 % more CPU time is not explained. A session on the pool is woken by a thread of another runtime, which is the likely cause.
Handshakes now use all cores instead of four, which probably explains both figures of the storm.

The background's priority on compute workers stays `batch+10`. Lower ones gain little, and would slow hydration further on a busy machine:

| `--expensive-view-priority` | Read p99 in `five-workers` (ms) |
|---|---|
| `batch+10` | 2.4, 2.4, 2.0 |
| `batch+19` | 1.4, 1.6, 2.5 |
| `idle` | 1.5, 1.1, 2.2 |

After a restart with 7,000 filtered views of one table of 200,000 rows, all were hydrated within 6 s, in one run on a machine at a load of 50 to 100.

## Wrong guesses

- **That a suspended step could be abandoned like an awaited future.** A cancelled `FETCH` must lose no row, and half a step leaves the dataflow inconsistent.
  The first version failed the cursor. A subscription's step is now a job that outlives the statement.
- **That constant folding could skip what exceeds a quota.** The constant would then be evaluated for every row. Planning starts again on the pool instead.
- **That a view should be admitted before it opens its inputs.** It would hold its admission while it waits for an input that waits for admission, and views
  would no longer share scans. Each side now admits only work that can run at once.
- **That the pool would keep a slow view from delaying writers.** The first measurement had them wait 1 s, against 40 ms at a4d2dbe. A worker reported only
  when its least upper moved, so the leader saw its median stand still and raised the lag bound. A report is now also due when the median has passed two cuts.

## What remains

- Work is an estimate. Compaction inside the store, planning and the encoding of messages charge nothing.
- A bulk write still occupies its log while it is replicated.
- A stream that is behind catches up in the background, beside hydration, even if its view is current.
