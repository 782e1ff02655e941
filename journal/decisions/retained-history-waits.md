# Retained history waits or stores an error

## Problem

`RETAIN HISTORY` promised every time of its duration, and six paths gave times up while all nodes stayed ready.

| Path at a32ec70 | Evidence |
|---|---|
| An archive skipped a damaged spill of a view | 18 of 37 sampled times gave 72000 ([D42](../bugs/D42-damaged-spill-loses-retained-history.md)) |
| The quota, by default a quarter of the disk, deleted archives and the spills under `archive` holds | [N3](../bugs/N3-quota-deletes-retained-history.md) |
| Changes that fit no file were dropped above 1 GiB | [K4](../bugs/K4-checkpoint-omits-retained-history.md) |
| A replay gave up after 10 minutes of failures | K4 |
| A replay bisected a failing interval after 60 s, and always for some temporal views | [D15](../bugs/D15-replay-gives-up.md) |
| A replay whose last file could not be written counted as done, although memory may refuse or free those changes | By reading |

Each was a bound that protected something else: the disk, the memory, or the delay of the archive. This replaces the rows on a full quota in
[History on disk](history-on-disk.md).

## Decision

An archive advances only over rows, a stored error interval, or times that an input refuses as compacted. Nothing revokes an `archive` hold. The disk and the
memory are bounded by refusing the writes that would add to that history. The delay has no bound other than the retention.

Only the chosen options were built.

| Question | Chosen | Rejected |
|---|---|---|
| A damaged spill | The replica replays its held times beside the live dataflow. The mark is in the same immutable list as the files, so no reader sees the gap without it. | Rebuilding the view does the same replay, and also stops current reads. A flag on the replica is read before the files, which leaves a race. |
| The form of an error interval | A third kind of file, which states no changes and is read only if no node has rows | See below |
| The end of a failure | One snapshot per change of an input or of a temporal filter | Storing the error up to the next live build, or probing only after an input has changed by some fraction. Both can replace rows that a client has read by an error. |
| `--history-quota-bytes` | No default. If set, it refuses files and then writes. | Deleting only if the flag is set keeps the truncation, its watermark in the copier, and the exemption of restores. |
| Who refuses writes | The log's leader, if its own disk is at the reserve, or a `full archive` hold names the table | The leader's disk alone: a view's archive is on other workers, and its inputs may be far smaller than its changes. The hold alone: it takes seconds to arrive, and the inputs of a view that is down have no archive. |
| When the leader's disk counts as full | Free space below the reserve plus twice the retained changes that are in no file | At the reserve itself, checkpoints of those changes fill the disk and stop all tables. |
| Spills that no retained history needs | Still deleted above a quarter of the disk | Deleting them only when space is low lets a stray file end subscriptions. |

Neither refusal applies to a worker with at most 4 MiB of history. It is then not the history that fills the disk.

## Wrong guesses

- **That an error interval is a snapshot with an error, followed by empty changes.** That needs no new kind of file. But the limit depends on the worker, so one
  copy can have rows where another has the error. Files may overlap and come from any node, so a subscriber would have got real changes, then the false empty ones,
  then real ones: a wrong answer. I found this before building it.
- **That the next wakeup of a failing temporal view must be predicted from its inputs.** The failed dataflow already has it. A failed step depends on the time only
  through the rows that reached a temporal filter before the failure, so it repeats until the first update that those have scheduled. That deleted the prediction
  and covers filters over joins and aggregates.
- **That unbounded waiting costs only the archive.** During a replay, a replica made every older time wait, also the archived ones. Those now go to the archive.
  A compute worker also reserved three times its rows for logs that it does not have, which would now have stopped a replay for good.

## Cost

- A view that exceeded its limit under steady writes needs one failing snapshot per commit of that interval. Its archive and its backups wait, and its inputs keep their
  changes. A higher limit replays the interval in one pass.
- A replay needs disk space on its compute worker for all changes that the archive lacks.
- Retained history can stop writes that a32ec70 accepted. On a disk with less than 256 MiB free, one view may now take three quarters instead of one.
- The quota counts the load of a restore again ([D33](../bugs/D33-restore-exceeds-history-quota.md)). Above it, writes are refused and nothing is deleted.
- A write looks up one hold per table, and an ingest worker measures its free space every 100 ms. I did not measure either.

## Measurements

A development build on a busy machine, one run each. Three ingest workers had default flags and a small disk each. A client alternated updates of 480 kB to a
retained relation with updates of 32 kB to another table, until the former had been refused for 25 s.

| Retained relation | Disk | Accepted updates | Archive | Free | Unreadable times | Failed writes to the other table | Writes resumed after |
|---|--:|--:|--:|--:|--:|--:|---|
| A table | 64 MiB | 35 | 25 to 30 MiB | 21 MiB | 0 | 0 of 280 | A shorter retention, in 2 s |
| A table | 200 MiB | 126 | 114 to 123 MiB | 46 MiB | 0 | 0 of 458 | The same, in 1 s |
| A view | 64 MiB | 35 | 31 to 33 MiB | 22 MiB | 0 | 0 of 366 | The same, in 1 s |
| A view that is down | 64 MiB | 23 | None | 47 MiB | 0 | 0 of 191 | Its rebuild, in 4 s |

A view with 4 MB of input exceeded its limit for 20 s and 392 commits. Its archive was current 37 s after the recovery, which is about 90 ms per commit. Exactly those
392 times gave 53200, also after a restore.

## Tests

The fault checker and the simulator have `DamagedSpills` and `FullHistoryDisks`. Each run ends with a subscription over all times of each retained relation, because
the sessions only sample them. The planted bugs are `skipped-damaged-spill` and `quota-deletes-archives`. Neither has memory limits, so only end-to-end tests cover error intervals.
