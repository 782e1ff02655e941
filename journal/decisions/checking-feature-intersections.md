# Checking where features meet

## Problem

More than a thousand random faults had found nothing at `a4d2dbe`, yet targeted scenarios broke four promises. The workload never
made a view fail, never read after its own write and never wrote after a temporal filter. Every fault was an accident of one node,
never an operator's mistake. A model instance that wrote no server code extended the checker, and then read the server for more.

## The checks

| Check | Options | Choice |
|---|---|---|
| The timestamp of a failed read | Bracket it between two reads; or keep the transaction alive | A savepoint, then `mz_now()`. A bracket would accept an error that is a few milliseconds off. |
| When a subscription may fail | At any failed time after its start; or only at its start and while it runs | The second. The first accepts a resume that fails for ever on a corrected error. |
| The staleness bound | The distance between timestamps; or the checker's clock | The checker's clock, without tolerance. Timestamps stop with the timeline, which was the server's own mistake. |
| Reads of the clock | A check of its own; or the serial replay | The replay already evaluates each read just before the commit. Only the workload was missing. |
| Own writes | A second model in the session; or an overlay | An overlay on the one model, so those reads are validated at the commit too. |

The writer of the divisors reads the failing views after its own write. That found a lookup which ignored an error that the
transaction had caused under another key.

## Results on `a4d2dbe`

Each row is one run of `faults --seed-count 1 --kinds ...`.

| Faults | Violations |
|---|---|
| Any | Own writes missing from views; commits after a temporal filter had changed; resumes that failed on a corrected error |
| `quorum-partition` | Reads that exceeded a bound of 1 s |
| `quorum-loss` | 72000 within 6 s of retained history |
| `corrupt-log` | A coordinator kept no copy of its corrupt segment |
| `foreign-directory` | No exit, and the foreign logs were changed |
| `duplicate-of-paused-process` | No exit. With the coordinator leader, acknowledged DDL was undone. |
| `unaccepted-connections` | 57P03 after 30 s |

## Wrong guesses

- With fencing, the planted `stale-disk-vote` no longer gave a wrong answer, because the nodes exit on the lost cuts. I restarted the
  witness's frontend with an empty directory so that it could not notice. It never finished registering. The harness now reports that
  exit as a loss.
- The first readers of failing views used simple queries. Those ask the oracle while they are planned, so they never take the prefetch
  path. They are prepared now, and a long run needs a prefetch hit.
- A transaction of four reads of a lagging view often includes a scan and waits for it, which leaves few recomputed lookups. A session
  with one read per transaction and the fault `delayed-inputs` cover that path.

## Reading the server

Each suspicion ran on a real cluster, at `a4d2dbe` or at the commit that had just added the feature. These were confirmed:

| Steps | Result |
|---|---|
| Restart all ingest workers on their directories under new names | Each deleted all its logs |
| Give a frontend one of three coordinators, and pause that one | A strict read missed an acknowledged row |
| Count a table's rows, let another session insert, then drop the table in the same block | The block committed |
| Read a view and write; another session replaces the view; commit | The commit succeeded after a reader had seen the new view without the write |
| Write, pause the frontend, drop and recreate the table elsewhere, commit | Acknowledged in 5 of 6 runs, and the row was nowhere |
| Back up and restore a `regclass` column | It named no table |
| Pause a restore, finish it with a second process, delete rows, resume the first | 100,000 deleted rows returned |
| Order by an expression of `mz_now()`, then write | Neither validated nor refused |
| Guard the bound of a temporal filter with `CASE`, then write | The write failed with 22P02 |
| Put back older copies of every directory, and resume a subscription | The resume succeeded on another history |

These gave the right answer or a clean refusal:

| Area | Tried |
|---|---|
| Validation | Filters on added defaults, `now()` and `current_user`; join keys, `LIMIT`, `NOT EXISTS`, cursors; leaving read-only mode; keys with two spellings in six types |
| DDL | `ADD COLUMN` beside open writes, subscriptions, indexes and `AS OF`; its non-constant defaults and constraints |
| Determinism | 29 views with ties, unordered aggregates and equal values of different spelling. Each was compared between its stored rows, own writes, a subscription to its query, a rebuild after new indexes and columns, and a restore; 17 also with a recomputed key. |
| Clock reads | 17 of 22 forms: `HAVING`, `FILTER`, outer joins, subqueries, windows, `BETWEEN` |
| Partial upserts | 400 random transactions with savepoints, indexes, views, added columns and restarts, against a model |
| Operators | `--initialize` or a forced rejoin on empty coordinators; swapped directories and ports; two workers with one address; draining all ingest workers, live or dead; spares while all replicas are down; a lower `--log-replicas`; an empty duplicate of a log's only replica; all three standbys taking over on old disks |

## Lanes and prefetches

- The planted `minimum-of-majority` was first detected only in the last of four generic faults, after 27 s. The fault `stale-register`
  puts a delayed register into one frontend's quorum, and two runs then detected it after 3 and 4 s.
- The proxies identify a dialer by its IP address, so workers cannot share one. Two replicated workers instead advertise a forwarder on
  another worker's address, which costs their inbound traffic one more hop.
- The session that writes after a clock read first counted only commits as successes. On an overloaded machine nearly all of them rightly miss
  their deadline, so it now counts the reads. A long run still needs a commit and an abort.
