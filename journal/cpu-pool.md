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

