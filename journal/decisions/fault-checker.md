# The history checker

## Problem

The promises have to be checked from outside, on histories of 100,000 and more operations in which some commits have
unknown outcomes. The checker was written by a model instance that wrote no server code.

## Options

| Option | Decision |
|---|---|
| Search for a linearization of the history | Not built. The search is exponential in concurrent and unknown operations, and says nothing about views or subscriptions. |
| Infer dependencies from list appends, and look for cycles | Not built. It finds serializability anomalies, but has no notion of "the view at timestamp t". |
| Take the server's timestamps as a claim, replay the commits, and compare everything with the replay | Chosen. It is linear, and a wrong claim contradicts either real time or some read. |

The replay needs two things that the client does not see.

- **The outcome and timestamp of a commit whose response was lost.** Each write inserts a receipt in the same log, and
  one `SUBSCRIBE` over the receipts' retained history returns them at the end. A single receipt table would have made
  every transaction a cross-log one and left the single-log path untested, so there is one per table, partitioned alike.
- **The order within one timestamp.** No transaction sees another of its timestamp, so readers precede writers, and a
  cycle is a violation. That leaves only blind writes of one key, which the workload avoids: a feed owns its keys and
  abandons them after an unknown outcome.

## What the planted bugs showed about the checker

The first version detected six of eight.

| Missed bug | Cause | Change |
|---|---|---|
| `resume-off-by-one` | A cut stamps its changes `t` and is published as `t + 1`, so the progress rows that clients received had no change at their own time. The wrong guess was that enough resumes would hit one. | Half of the resumes start at the timestamp of the last change. The bug is then detected. |
| `stale-disk-vote` | The coordinators lost entries, the final state was unreadable, and without receipts no check ran. The run failed, but only as unavailable. | Real-time order is checked without receipts too, and a missing acknowledged view counts as lost data. |

## What the logs showed about coverage

A passing run says nothing about paths that it never takes, so the nodes' log messages were counted.

- The first workload wrote a few megabytes per run, and a log keeps 64 MiB before its checkpoint. No empty disk could
  therefore need a checkpoint from a peer. With a feed of 3 MiB/s, 110 faults gave 6 snapshot installs, 84 checkpoint
  loads, 36 membership changes and 2 rebuilds of a view from a newer snapshot.
- Every table changed at every cut, so a strict read of a lagging but unchanged view was right trivially or never
  taken. A table with about two writes per second, and a temporal filter, were added for that path.

## Covering the cache and the other read shortcuts

The workload had no key range, no top-k read, no idle period, and no changing input above the 30,000 rows and 2 MiB at
which snapshots are shared and parallel. Sessions and a fault were added for each. The cache's metric has no label for
the kind of read, so a temporary build of `bfd8c22` counted each path, in 60 faults:

| Path | Count |
|---|---|
| Hits of lookups, ranges and top-k | At least 4,000 of each on each relation; the temporal view's key allows no range on `bucket` |
| Admissions, evictions, drops of a cached view | 406, 55, 259 |
| `serializable` selections that a cached upper lowered; range holds of stale reads | 500; 200 |
| Oracle rounds to a majority only | 34,870 of 187,820 |
| Shortcuts into version chains; idle cuts; shared scans | 31,110; 170; 29 |
| Parallel snapshots | 0 |

The last row was a wrong guess about row sizes: 170,000 projected rows of small integers stay below 2 MiB. With values of
2^40, 13 faults gave 3 parallel snapshots. The cache metric alone would have hidden this, as it would a kind of read that
is never cached.

The same build had seven mutations, each run once for 13 faults:

| Mutation | Violations | Detected as |
|---|--:|---|
| A lookup reads the copy's latest time if the copy is behind | 32 | Wrong results, commits whose reads had changed |
| The same for ranges | 32 | Wrong results |
| The same for top-k | 30 | Wrong results |
| A copy's upper is 2 ms ahead | 7 | Wrong results |
| A copy loses one advance in 500 | 11,328 | Wrong results, XX000 |
| Selection ignores the session floor | 62 | A session's timestamp decreases |
| A shortcut is used for a later timestamp | 713 | Only XX000 and lost availability |

## The harness measured its own fork

`gaps` missed the coordinators' 50 ms only for kills, and the kill of a compute worker stalled table reads and all writers
alike. The harness started nodes with a `pre_exec` hook, which makes the standard library use `fork`. The checker held
1.2 GiB of history halfway through the run, and a fork of 0.5 to 2 GiB took 24 to 74 ms in a separate test. Nodes now
start through `setsid` and `setpriv`, which allows `posix_spawn`.

| Longest gap of table reads under a kill, in ms | `fork` | `posix_spawn` |
|---|--:|--:|
| Coordinator leader | 119 | 14 |
| Coordinator follower | 179 | 69 |
| Ingest worker | 129 | 84 |
| Compute worker, RF 2 | 207 | 28 |
| Compute worker, RF 1 | 238 | 20 |
| Coordinator leader and follower, without bulk writes | 118, 79 | 12, 15 |

Each column is one run with three repetitions. The second ran only the kills, so its history was a quarter of the size.

## Statements that outlive DDL

The workload prepared its statements again after each `CREATE`, and ran an old one only after a `DROP`, where a stale plan
mostly fails with the expected 42P01 anyway. A session now keeps a query or an upsert prepared across 18 or 7 steps of DDL.
Two temporary mutations of the frontend ran for four steps each:

| A prepared statement keeps its plan | Violations before | One statement per scenario | One more after each step |
|---|--:|--:|--:|
| Always | 3 | 420 | Not run |
| While the relations that it names exist | 0 | 0 | 434 |

The middle column was a wrong guess. The second step drops the first view, so the only statement was compiled again at every
later execution. A plan that ignores a new index returns the right rows, so no check of results can find it.

## Why reads without AS OF got 72000

The three affected seeds each have a kill of the worker that takes over a dead worker's views, and the distance between the
read and the since was the length of that outage less the 3 s of history. A rebuilt view starts at its since or 5 s before
the present, so a waiting read needs a range hold. Five processes and `psql` showed three ways to lack one:

| Scenario | Cause |
|---|---|
| The view moves to a worker that has just died, with 3 s of history | The view's hold follows its current placement only. A read that was in flight at the first kill is below the dead worker's upper, so it took no hold of its own, and neither does a statement that is not the last of its transaction. |
| The only worker is down for 7 or 9 s, with the default 10 s of history | A hold within the default history is not listed, and a view restores only listed history. Outages of 5.5 and 12 s ended without that error. |
| The only worker is down for 12 s | The view's hold ends when it has caught up, which can precede the next attempt of a waiting peek. |

The first guess was the lookback of 5 s alone. It cannot explain the fault runs, whose statements time out after 5 s.

The frontend now repeats a first statement, and the checker treats 72000 for one as a violation. With that, 16 kills during
hydration and seeds 14 and 15 gave that error 12 times, all in transactions that had already read.

## Where two stalls spend their time

**A partial partition.** The nodes' logs give these timers. A temporary build avoided a replica at once if its delay was
500 ms while the best was below 100 ms, checked for a takeover every 100 ms, and probed every 50 to 150 ms. It was not run
under `saturate`, and I did not measure the three changes apart.

| Unreachable from | Timers | Longest write gap of 5 | In the temporary build |
|---|---|--:|--:|
| The coordinator leader | 100 ms of lag, 15 samples of 100 ms, up to 250 ms until the takeover check | 1,847 ms | 666 ms |
| A frontend | Up to 350 ms until a probe, its 500 ms timeout, the same samples and check, the search for the leader | 2,465 ms | 791 ms |

**Strict reads beside transactions of 3 MiB.** I expected a follower that waits for its entries, but reading them took 1 ms at
the 90th percentile. Applying them took 1 ms at the median and up to 109 ms, and the slowest peeks ended with those applies.
The slow ones were nearly all system time, some with only four page faults, which points to the first write to huge pages.
Each setting ran twice for 30 s, alternately, on a 32-core VM at a load of 39 to 72:

| Environment of the nodes | Applies of 15 ms or more, of 201 | Longest strict read gap |
|---|--:|--:|
| Default | 41, 53 | 79, 51 ms |
| `MIMALLOC_PURGE_DELAY=-1` | 13, 31 | 56, 94 ms |
| `MIMALLOC_ALLOW_THP=0` | 4, 3 | 25, 16 ms |

The cost in throughput of running without huge pages was not measured.

## Planted bugs that were missed at times

| Bug | Missed | Wrong guess | Cause and fix |
|---|---|---|---|
| `skipped-reply-upper-check` | 2 of 3 runs | Random delays on a frontend's links: still 1 of 4 | A lagging view gets no prefetch, and DDL discards replies. Its fault now delays only the oracle requests, without DDL: 53 to 87 violations. |
| `skipped-since-check` | 4 of about 24 runs | That the race was absent, so I allowed three histories per bug | The streams deleted keys that did not exist, which counted as a loss of availability. It now counts as a wrong answer, and each bug has one history again. |
