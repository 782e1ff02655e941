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
