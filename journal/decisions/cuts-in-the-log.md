# Checkpoints only for disk space

## Problem

The coordinators kept a log's cuts until its next checkpoint, so cuts forced checkpoints: 200 MB for 2.5 MB of log.
[A shared budget of cuts](resource-limits.md#checkpoints-for-cuts) helped one busy log and not thirteen.

## Options

| Option | Verdict |
|---|---|
| Incremental checkpoints | Per table they still rewrite a large table for one row. Per row they need a merge policy, and a transfer of several files in Raft. |
| A file of cuts on each replica | Needs its own fsyncs, recovery from damage, and a transfer to new replicas. |
| **Entries in the log** | Raft already stores, checks and copies them. |

The leader appends the last 256 cuts as one entry. A replica counts it only once a later cut names it, so it is as durable as an acknowledged write.
A leader that has just loaded a checkpoint may not know the cuts since the last entry. The others then take one checkpoint, which was simpler than
fetching those cuts. The two rules for cuts are gone from the checkpoint policy, and the coordinators keep fewer than 600 cuts per log instead
of 20,000 to 250,000.

The cost: a restart can replay more cuts. The limit on a worker's log entries still bounds them, at 524,288 or one per KiB of the checkpoint.

## Dropped tables

A drop that makes half of a log's files obsolete now triggers a checkpoint, which also closes the open segment and purges the entries kept for followers.
The first test left one log of four on disk. I fixed the two causes that I could find, without confirming which applied: a follower that learns of the drop
before it applies the rows never counts them, and one later entry keeps a whole segment.

The empty logs stay. Their identifiers are partition numbers, so removing one means that a later table creates another Raft group under the same name, which a
paused member of the old group could join.
